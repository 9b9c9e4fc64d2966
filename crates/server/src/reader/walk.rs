//! Giving a writer whose transaction is validated by rows what its next statement needs.
//!
//! The sequencer grants its locks and rowid allocations. What is done here takes no lock, since all of it is about durable
//! versions: finding the pages that hold its keys, and moving its snapshot if they have changed.

use std::hash::{DefaultHasher, Hash, Hasher};

use pagefold_format::btree::Node;
use pagefold_format::row::Value;
use pagefold_format::tree::{self, BTree, Bound, Direction, KeyRange, Pages, SequenceRow, WorkBudget};
use pagefold_format::{Page, PageNo, Version};
use pagefold_history::{Stored, Versions};
use pagefold_protocol::rows::{AllocationKind, IdRequest, MOST_NEEDS, Need, Needs, RangeRead, Sequence};
use pagefold_protocol::transaction::AbortReason;
use pagefold_protocol::transaction::Changes;
use pagefold_sequencer::{Rejection, check_ranges};

use super::lookup::MOST_PAGES;

/// The most rows of one range that are followed, and the most of those that are looked up in another table.
const MOST_ROWS: usize = 400;
const MOST_FOLLOWED: usize = 16;
/// The most pages that are read from the pack store for one request.
const MOST_LOADS: usize = 4 * MOST_PAGES;
const MOST_LOADED_AHEAD: usize = 23;

/// A durable version, and the pages of it that have been used so far.
pub struct Walk<'a> {
    versions: &'a Versions,
    version: Version,
    /// Those that have had to be read from packs. The cache need not keep them.
    loaded: Vec<(PageNo, Stored)>,
    /// Those to send, in the order of their first use.
    visited: Vec<(PageNo, Stored)>,
    /// Whether pages that are used now are to be sent.
    is_collecting: bool,
    work_budget: WorkBudget,
    /// The same for finding out which other pages are missing.
    probing_budget: WorkBudget,
    /// The places in `visited` of the pages that the current key has led through.
    path: Vec<usize>,
    /// The neighbours of full leaves that lack a wanted key. SQLite reads them if it adds that key.
    neighbours: Vec<PageNo>,
    /// Of the rows that keys have led to, if that is wanted.
    rows: Option<DefaultHasher>,
}

impl<'a> Walk<'a> {
    pub fn new(versions: &'a Versions, version: Version) -> Self {
        Self {
            versions,
            version,
            loaded: Vec::new(),
            visited: Vec::new(),
            is_collecting: true,
            work_budget: WorkBudget::TRANSACTION,
            probing_budget: WorkBudget::TRANSACTION,
            path: Vec::new(),
            neighbours: Vec::new(),
            rows: None,
        }
    }

    /// Finds the pages that a statement will use. One that can't be read is left for it to ask for.
    pub async fn supply(&mut self, needs: &Needs) {
        self.visit(&needs.keys).await;
        self.visit_counters(needs, |_| true).await;
    }

    /// Finds the pages that hold the maximum rowids of the tables in which it asks for some kinds of allocation.
    pub async fn visit_counters(&mut self, needs: &Needs, is_meant: fn(AllocationKind) -> bool) {
        for IdRequest { counter, .. } in needs.ids.iter().take(MOST_NEEDS).filter(|it| is_meant(it.kind)) {
            self.persist(|walk| BTree::table(counter.table).last_rowid(walk).map(drop), &[]).await;
            if let Some(Sequence { root, name }) = &counter.sequence {
                self.persist(|walk| SequenceRow::find(*root, name, walk).map(drop), &[]).await;
            }
        }
    }

    pub async fn visit(&mut self, keys: &[Need]) {
        for (place, need) in keys.iter().enumerate().take(MOST_NEEDS) {
            self.persist(|walk| walk.cover(need), &keys[place + 1..]).await;
        }
    }

    /// The same for a statement's keys. Returns a hash of the rows there, apart from those that only say which id is next.
    pub async fn visit_and_hash(&mut self, needs: &Needs) -> u64 {
        let mut hashes = DefaultHasher::new();
        for (place, need) in needs.keys.iter().enumerate().take(MOST_NEEDS) {
            let is_its = |IdRequest { counter, .. }: &IdRequest| {
                counter.table == need.tree.root
                    || counter.sequence.as_ref().is_some_and(|it| it.root == need.tree.root)
            };
            let is_for_ids = need.lock.is_none() && needs.ids.iter().take(MOST_NEEDS).any(is_its);
            self.rows = (!is_for_ids).then(DefaultHasher::new);
            self.persist(|walk| walk.cover(need), &needs.keys[place + 1..]).await;
            self.rows.take().map(|rows| rows.finish()).hash(&mut hashes);
        }
        hashes.finish()
    }

    fn note_row(&mut self, entry: &tree::Entry) {
        self.rows.iter_mut().for_each(|rows| entry.body().hash(rows));
    }

    /// Adds the pages that splits would need, if they are in memory and the same in `version`. They are only a guess, and so
    /// no reason to wait for the pack store or to move a snapshot.
    pub fn visit_neighbours(&mut self, version: Version) {
        let known = self.visited.len();
        for page in std::mem::take(&mut self.neighbours) {
            _ = self.page(page);
        }
        self.visited.extract_if(known.., |(_, stored)| stored.written > version).for_each(drop);
    }

    /// Why a transaction has lost, unless each of its ranges is found to hold what it read there.
    pub async fn first_stale(&mut self, ranges: &[RangeRead]) -> Option<AbortReason> {
        (self.is_collecting, self.work_budget) = (false, WorkBudget::TRANSACTION);
        let stale = loop {
            match check_ranges(ranges, self) {
                Ok(()) => break None,
                Err(Rejection::Missing(page)) if self.load(page, &[]).await => {}
                Err(Rejection::Aborted(reason)) => break Some(reason),
                Err(_) => break Some(AbortReason::Unchecked(PageNo::FIRST)),
            }
        };
        self.is_collecting = true;
        stale
    }

    /// Whether any of the pages so far is different in an earlier version.
    pub fn has_changed_since(&self, version: Version) -> bool {
        self.visited.iter().any(|(_, stored)| stored.written > version)
    }

    /// The pages to send to a client that has `cached` as of `from`, and those of these that it can keep as they
    /// are. It mends the rest of them if `changes` has their patches.
    pub fn finish(
        self,
        cached: &[PageNo],
        from: Version,
        changes: Option<&Changes>,
    ) -> (Vec<(PageNo, Stored)>, Vec<PageNo>) {
        let is_patched = |page: &PageNo| {
            changes.is_some_and(|it| {
                it.from.is_some()
                    && it.patches.iter().any(|patch| patch.page == *page)
                    && !it.pages.contains(page)
            })
        };
        let (mut pages, mut kept) = (self.visited, Vec::new());
        pages.retain(|(number, stored)| match cached.contains(number) {
            true if stored.written <= from => {
                kept.push(*number);
                false
            }
            true => !is_patched(number),
            false => true,
        });
        (pages, kept)
    }

    fn cover(&mut self, Need { tree, range, leads_to, lock }: &Need) -> Result<(), tree::Error> {
        let (mut rowids, mut rows_left) = (Vec::new(), MOST_ROWS);
        self.path.clear();
        self.rows.iter_mut().for_each(|rows| *rows = DefaultHasher::new());
        tree.each_in(range, self, |entry, walk| {
            walk.note_row(entry);
            if leads_to.is_some() && rowids.len() < MOST_FOLLOWED {
                rowids.extend(walk.rowid_in(entry)?);
            }
            rows_left = rows_left.checked_sub(1).ok_or(tree::Error::TooLarge)?;
            Ok(())
        })?;
        if rows_left == MOST_ROWS {
            self.neighbours.extend(self.neighbours_if_full().into_iter().flatten());
        }
        // A scan that has not been told where to stop wants at least the nearest row. So does one that has waited for
        // the head of a queue, which has moved on.
        let has_moved_on = rows_left == MOST_ROWS && lock.is_some() && leads_to.is_some();
        if has_moved_on || is_open_ended(range, lock.is_some() || leads_to.is_some()) {
            let direction = if range.low == Bound::END { Direction::Backward } else { Direction::Forward };
            let nearest = tree.scan(&range.low, direction, self)?.next(self)?;
            nearest.iter().for_each(|entry| self.note_row(entry));
            rowids.extend(nearest.map(|entry| self.rowid_in(&entry)).transpose()?.flatten());
        }
        let Some(table) = leads_to.map(BTree::table) else { return Ok(()) };
        rowids.into_iter().take(MOST_FOLLOWED).try_for_each(|rowid| {
            table.find(rowid, self).map(|found| found.iter().for_each(|entry| self.note_row(entry)))
        })
    }

    /// If the path's first leaf is full, the children of its parent among which SQLite would share out its cells.
    fn neighbours_if_full(&self) -> Option<Vec<PageNo>> {
        let page = |place: &usize| {
            let (number, stored) = &self.visited[*place];
            (*number, Node::guess(*number, &stored.page))
        };
        let depth = self.path.iter().position(|place| !page(place).1.is_interior())?;
        let ((_, parent), (leaf, node)) = (page(&self.path[depth.checked_sub(1)?]), page(&self.path[depth]));
        let place = node.seems_full().then(|| parent.children().position(|child| child == leaf))??;
        let first = place.saturating_sub(1).min(parent.cell_count().saturating_sub(2));
        Some(parent.children().skip(first).take(3).collect())
    }

    /// The rowid at the end of an index's entry.
    fn rowid_in(&mut self, entry: &tree::Entry) -> Result<Option<i64>, tree::Error> {
        // Each of its bytes may be a value.
        self.spend(8 * entry.body().len())?;
        Ok(if let Some(Value::Integer(rowid)) = entry.row().values().last() { Some(rowid) } else { None })
    }

    /// Does something again for as long as that finds a page missing which can be loaded.
    async fn persist(&mut self, attempt: impl Fn(&mut Self) -> Result<(), tree::Error>, next: &[Need]) {
        while let Err(tree::Error::Missing(page)) = attempt(self)
            && self.load(page, next).await
        {}
    }

    /// Says whether a page could be read. Those that the `next` keys lack are read with it, so that an insert into a table and
    /// its indexes waits for the disk once.
    async fn load(&mut self, page: PageNo, next: &[Need]) -> bool {
        if self.loaded.len() >= MOST_LOADS {
            return false;
        }
        let (loaded, work_budget) = (
            std::mem::take(&mut self.loaded),
            std::mem::replace(&mut self.probing_budget, WorkBudget::TRANSACTION),
        );
        let mut probe =
            Self { loaded, work_budget, is_collecting: false, ..Self::new(self.versions, self.version) };
        let mut pages = vec![page];
        for need in next.iter().take(MOST_LOADED_AHEAD) {
            if let Err(tree::Error::Missing(other)) = probe.cover(need)
                && !pages.contains(&other)
            {
                pages.push(other);
            }
        }
        (self.loaded, self.probing_budget) = (probe.loaded, probe.work_budget);
        let stored = Box::pin(self.versions.read_many(&pages, self.version)).await.unwrap_or_default();
        let is_read = matches!(stored.first(), Some(Some(_)));
        self.loaded.extend(pages.into_iter().zip(stored).filter_map(|(page, stored)| Some((page, stored?))));
        is_read
    }
}

fn is_open_ended(range: &KeyRange, is_read: bool) -> bool {
    range.low == range.high && (is_read || range.low.side().is_lt() || range.low == Bound::END)
}

impl Pages for Walk<'_> {
    fn page(&mut self, number: PageNo) -> Result<Page, tree::Error> {
        if let Some(place) = self.visited.iter().position(|(page, _)| *page == number) {
            self.path.push(place);
            return Ok(self.visited[place].1.page.clone());
        }
        let loaded =
            || self.loaded.iter().find(|(page, _)| *page == number).map(|(_, stored)| Some(stored.clone()));
        let stored =
            self.versions.cached(number, self.version).or_else(loaded).ok_or(tree::Error::Missing(number))?;
        let stored = stored.ok_or(tree::Error::Malformed)?;
        if self.is_collecting {
            if self.visited.len() == MOST_PAGES {
                return Err(tree::Error::TooLarge);
            }
            self.path.push(self.visited.len());
            self.visited.push((number, stored.clone()));
        }
        Ok(stored.page)
    }

    fn spend(&mut self, steps: usize) -> Result<(), tree::Error> {
        self.work_budget.spend(steps)
    }
}
