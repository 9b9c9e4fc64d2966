//! The commit of indexes that SQLite has built on a snapshot, while others went on writing their tables.
//!
//! An index is a function of its table's rows, and the statement tells the application only that it has succeeded. So it may
//! commit at a later version, with the index that SQLite would have built there. Each *catch-up* finds the rows that differ
//! (`table`), has SQLite make their entries (`entries`), and removes and adds those.
//!
//! A staged page can't be altered. So the pages on the way to a changed entry move to new numbers, and are staged again. The
//! commit discards the old ones, and carries the root itself.
//!
//! The commit names the last version caught up with as its snapshot, and all of the table's pages there as read. So the owner
//! validates it like any other, and the table's lock at the end is only advice. Whatever else the transaction has read must be
//! the same in that version, apart from the rows of `sqlite_sequence` that it has not used.

mod dropping;
mod entries;
mod stop;
mod table;

use bytes::Bytes;
use foldhash::HashMap;
use pagefold_format::btree::{Node, write_link};
use pagefold_format::row::Value;
use pagefold_format::schema_table::{self, SchemaRow};
use pagefold_format::tree::{
    self, Action, BTree, Bound, Change, Draft, Edits, KeyRange, RowsUpTo, WorkBudget,
};
use pagefold_format::{Delta, Page, PageNo, PageSet, PageSize, record};
use pagefold_protocol::protection::{
    MOST_BYTES_BESIDE_DISCARDED, MOST_DISCARDABLE, SequenceUse, may_discard,
};
use pagefold_protocol::transaction::{AbortReason, Footprint, Snapshot};

pub use self::dropping::IndexDrop;
pub use self::entries::EntryMaker;
use self::stop::Stop;
use self::table::Table;
use super::Plan;
use crate::blocks::Blocks;
use crate::file::read_trees;
use crate::{Context, Error, Event, FileState, Transaction};

/// This many bytes of rows go into one scratch database.
const SCRATCH_BYTES: usize = 4 << 20;
/// The most memory for the entries that one catch-up removes and adds, and what each row or entry takes besides its bytes.
const MOST_ENTRY_BYTES: usize = 256 << 20;
const OVERHEAD: usize = 64;
/// One change takes no more new pages than this, apart from those of long entries.
const PAGES_FOR_A_CHANGE: usize = 48;

/// A commit with new indexes, by the numbers that its pages will be stored under.
pub struct IndexBuild<'a> {
    plan: &'a Plan,
    file: &'a FileState,
    indexes: Vec<Index<'a>>,
    /// The version whose tables they are the indexes of.
    snapshot: Snapshot,
    /// The pages that must be the same there as in the transaction's own snapshot.
    footing: PageSet,
    /// Whether `sqlite_sequence` is not.
    has_new_sequences: bool,
    /// The pages that keep their numbers, and so go with the commit itself: new roots, and those that are not new.
    inline: PageSet,
    /// All its other pages.
    pages: PageSet,
    /// Those that differ from the plan's.
    edited: Blocks,
    /// Those that this catch-up has read or written. The way to each of them is among them too.
    visited: PageSet,
    /// All that have been staged, including those that are no longer in an index.
    staged: PageSet,
    /// All numbers that have been set aside for it, and those of them that are yet to be used.
    held: PageSet,
    spare: PageSet,
}

struct Index<'a> {
    maker: &'a EntryMaker,
    table: Table,
    tree: BTree,
}

/// What is left to send once all is staged.
pub struct IndexCommit {
    /// It names the last version caught up with.
    pub footprint: Footprint,
    /// The pages that go with it.
    pub writes: Vec<(PageNo, Delta)>,
    /// The new pages that it has staged and leaves free, if it has built indexes.
    pub discarded: Option<PageSet>,
    /// As [`Plan::sequences`].
    pub sequences: Option<SequenceUse>,
}

/// What a commit does to indexes that others may have written since its snapshot.
pub enum OnlineChange {
    /// It adds these.
    Build(Vec<EntryMaker>),
    /// It drops one.
    Drop(Box<IndexDrop>),
}

impl Plan {
    /// `None` if it has spared no tree or could not catch up, and must go like any other commit.
    pub fn online_change(
        &self,
        transaction: &Transaction,
        context: &mut dyn Context,
    ) -> Result<Option<OnlineChange>, Error> {
        if let Some(recipe) = transaction.file.sparing_statements().find(|it| it.is_drop) {
            let dropping = IndexDrop::of(recipe.table, self, transaction, context)?;
            return Ok(dropping.map(|it| OnlineChange::Drop(it.into())));
        }
        let makers = self.online_indexes(&transaction.file, context)?;
        Ok((!makers.is_empty()).then_some(OnlineChange::Build(makers)))
    }

    /// Whether it is small enough, apart from its new pages, to be a commit that discards some of those.
    fn may_discard(&self, indexes: usize) -> bool {
        let Footprint { allocated, freed, reshapes, page_size, .. } = &self.footprint;
        // A root that moves may cost the schema a page.
        let inline = self.written.difference_len(allocated) as usize + 2 * indexes;
        !reshapes && freed.is_empty() && (inline + 1) * page_size.bytes() <= MOST_BYTES_BESIDE_DISCARDED
    }
}

impl<'a> IndexBuild<'a> {
    /// Takes a plan with the makers of its [`OnlineChange::Build`].
    pub fn new(
        makers: &'a [EntryMaker],
        plan: &'a mut Plan,
        transaction: &'a mut Transaction,
        context: &mut dyn Context,
    ) -> Result<Self, Error> {
        plan.relocate(transaction, context)?;
        plan.find_sequences(&transaction.file, context)?;
        // One statement that only adds an index uses no page twice.
        if transaction.file.sparing_statements().any(|it| !it.is_lone) {
            plan.find_unclean_ends(transaction, context)?;
        }
        let (plan, file, page_size) = (&*plan, &transaction.file, plan.header.page_size);
        file.status.check()?;
        let (stored, schema) = read_schema(page_size, |number| file.stored_page(number, context))?;
        let (own, _) = read_schema(page_size, |number| match plan.staged_page(file, number)? {
            None => file.stored_page(number, context),
            own => Ok(own),
        })?;
        let Footprint { reads, allocated, freed, .. } = &plan.footprint;
        let (mut footing, mut inline, mut indexes) = (reads | &schema, &plan.written - allocated, Vec::new());
        for maker in makers {
            let pages = file.spared_pages(|table| table == maker.table) - &schema - &plan.written;
            let roots_read = stored.iter().filter_map(SchemaRow::root).filter(|root| pages.contains(root.0));
            let is_as_said = roots_read.eq([maker.table]) && freed.is_empty();
            let row = own.iter().find(|row| row.kind() == b"index" && row.name() == maker.name);
            let root = row.and_then(SchemaRow::root).filter(|_| is_as_said).ok_or(Stop::Unsure)?;
            footing -= &pages;
            inline.insert(root.0);
            let tree = BTree { root, order: maker.key.order.clone() };
            indexes.push(Index { maker, table: Table::new(file.snapshot, pages), tree });
        }
        plan.sequences.iter().for_each(|used| footing -= &used.pages);
        let [visited, staged, spare] = Default::default();
        Ok(Self {
            plan,
            file,
            indexes,
            snapshot: file.snapshot,
            footing,
            has_new_sequences: false,
            pages: &plan.written - &inline,
            inline,
            edited: Blocks::new(page_size, file.write_set.blocks.open_spill_file()),
            visited,
            staged,
            held: allocated.clone(),
            spare,
        })
    }

    /// The transaction that has built it.
    pub fn file(&self) -> &'a FileState {
        self.file
    }

    /// The version whose tables it has the indexes of.
    pub fn snapshot(&self) -> Snapshot {
        self.snapshot
    }

    /// Whether a later version uses one of the numbers that were set aside for it. `changed` is as for [`Self::catch_up`].
    pub fn has_lost_places(
        &self,
        later: Snapshot,
        changed: &PageSet,
        context: &mut dyn Context,
    ) -> Result<bool, Error> {
        let mut touched = changed & &self.held;
        touched.remove_range(later.shape.page_count.saturating_add(1)..);
        Ok(!touched.is_empty() && !touched.is_subset(&context.free_pages(later.version)?))
    }

    /// Makes it the index of a later version. `changed` has the pages that have been written or freed since the last.
    pub fn catch_up(
        &mut self,
        later: Snapshot,
        changed: &PageSet,
        context: &mut dyn Context,
    ) -> Result<(), Error> {
        if let Some(stale) = (changed & &self.footing).min() {
            return Err(self.file.refusal(AbortReason::Stale(PageNo(stale)), context));
        }
        self.has_new_sequences |= self.plan.sequences.iter().any(|used| !used.pages.is_disjoint(changed));
        for place in 0..self.indexes.len() {
            let index = &mut self.indexes[place];
            let mut entries: Vec<_> = index.differing_entries(later, changed, context)?.into_iter().collect();
            // All go before any comes, since one row may have taken over another's unique key.
            entries.sort_unstable_by(|(one, its), (other, theirs)| (its, one).cmp(&(theirs, other)));
            let (count, maker, tree) = (entries.len(), index.maker, index.tree.clone());
            for (done, (record, balance)) in entries.into_iter().enumerate() {
                context.observe(Event::AtWork);
                let needed = PAGES_FOR_A_CHANGE + 2 * record.len() / self.plan.header.page_size.bytes();
                self.find_spare(needed, (count - done) / 16, context)?;
                let action = if balance < 0 { Action::Delete } else { Action::Insert };
                self.apply(
                    &Change { tree: tree.clone(), action, rowid: 0, record },
                    maker.key.unique_columns,
                )?;
            }
        }
        self.snapshot = later;
        Ok(self.move_visited(context)?)
    }

    /// Whether more of what has been staged is outdated than a commit may discard. It must then start over.
    pub fn has_too_much_to_discard(&self) -> bool {
        let discarded = &self.staged - &self.pages;
        !may_discard(&discarded)
            || discarded.max().is_some_and(|last| self.staged.rank(last) > MOST_DISCARDABLE)
    }

    /// Takes it that nothing has been staged.
    pub fn start_over(&mut self) {
        self.staged.clear();
    }

    /// The pages that have yet to be staged. They lie above all earlier ones. A small commit stages none.
    pub fn unstaged(&self) -> PageSet {
        let bytes = (self.inline.len() + self.pages.len()) as usize * self.plan.header.page_size.bytes();
        if self.staged.is_empty() && bytes <= MOST_BYTES_BESIDE_DISCARDED / 2 {
            return PageSet::new();
        }
        &self.pages - &self.staged
    }

    /// The first so many of those, which the caller is now to stage.
    pub fn take_unstaged(&mut self, most: u64) -> PageSet {
        let mut unstaged = self.unstaged();
        unstaged.remove_biggest(unstaged.len().saturating_sub(most));
        self.staged |= &unstaged;
        unstaged
    }

    /// One of its pages.
    pub fn page(&self, number: PageNo) -> Result<Page, Error> {
        self.edited.get(number)?.map_or_else(|| self.plan.page(self.file, number), Ok)
    }

    /// Its commit, once all is staged.
    pub fn finish(self, context: &mut dyn Context) -> Result<IndexCommit, Error> {
        let (mut inline, mut sequences) =
            (&self.inline | (&self.pages - &self.staged), self.plan.sequences.clone());
        let mut pages = Edits::default().written;
        if let Some((used, table)) =
            sequences.as_mut().zip(self.file.sequence_table()).filter(|_| self.has_new_sequences)
        {
            inline -= &used.pages;
            let rebased = table.rebase(self.file, used, self.snapshot, context)?;
            (used.pages, Edits { written: pages, .. }) =
                rebased.ok_or_else(|| self.file.refusal(AbortReason::Stale(used.root), context))?;
        }
        let allocated = (&self.inline & &self.plan.footprint.allocated) | &self.pages;
        for number in inline.iter().map(PageNo) {
            let before = match allocated.contains(number.0) {
                true => None,
                false => Some(self.file.stored_page(number, context)?.ok_or(Stop::Unsure)?),
            };
            pages.insert(number, (before, self.page(number)?));
        }
        let mut writes: Vec<_> = pages
            .into_iter()
            .map(|(number, (before, after))| {
                (
                    number,
                    before.map_or_else(|| Delta::image(&after), |before| Delta::between(&before, &after)),
                )
            })
            .collect();
        writes.sort_unstable_by_key(|(number, _)| *number);
        let read = self.indexes.iter().map(|it| &it.table.pages).chain(sequences.iter().map(|it| &it.pages));
        let Snapshot { version, shape, .. } = self.snapshot;
        let footprint = Footprint {
            snapshot: version,
            reads: read.fold(self.footing, |all, pages| all | pages),
            allocated,
            page_size: shape.page_size,
            page_count: shape.page_count.max(self.held.max().unwrap_or(0)),
            ..Footprint::default()
        };
        Ok(IndexCommit { discarded: Some(self.staged - &footprint.allocated), footprint, writes, sequences })
    }

    /// Sees to it that there are `needed` spare numbers. If it has to ask, it asks for `more` besides.
    fn find_spare(&mut self, needed: usize, more: usize, context: &mut dyn Context) -> Result<(), Stop> {
        if let Some(lack @ 1..) = needed.checked_sub(self.spare.len() as usize) {
            let mut places =
                context.more_places(self.file, &self.held, (lack + more + PAGES_FOR_A_CHANGE) as u32)?;
            places.remove_range(..=self.held.max().unwrap_or(0));
            self.held |= &places;
            self.spare |= places;
        }
        if self.spare.len() < needed as u64 { Err(Stop::Unsure) } else { Ok(()) }
    }

    fn apply(&mut self, change: &Change, unique_columns: Option<usize>) -> Result<(), Stop> {
        let mut read = Vec::new();
        let source = |number: PageNo| {
            let page = (self.inline.contains(number.0) || self.pages.contains(number.0))
                .then(|| self.page(number))
                .transpose()?;
            read.extend(page.clone().map(|page| (number, page)));
            Ok(page)
        };
        let edits = read_trees(source, |read| {
            let mut pages = RowsUpTo(u64::MAX, WorkBudget::UNLIMITED.on(read));
            if let Some(rivals) = Self::rivals_of(change, unique_columns)
                && change.tree.has_row_in(&rivals, &mut pages)?
            {
                return Err(tree::Error::Mismatch);
            }
            let mut draft = Draft::new(pages, self.plan.header.page_size, self.spare.iter().map(PageNo));
            draft.apply(change).map(|()| draft.finish())
        })?;
        // Such a commit can't free a page that the transaction has taken over from another tree.
        let edits = edits.filter(|it| it.freed.keys().all(|number| !self.inline.contains(number.0)));
        let Edits { written, freed } = edits.ok_or(Stop::Unsure)?;
        for (number, page) in
            read.into_iter().chain(written.into_iter().map(|(number, (_, page))| (number, page)))
        {
            self.spare.remove(number.0);
            self.visited.insert(number.0);
            self.pages.extend((!self.inline.contains(number.0)).then_some(number.0));
            self.edited.insert(number, page)?;
        }
        for number in freed.into_keys() {
            self.pages.remove(number.0);
            self.visited.remove(number.0);
        }
        Ok(())
    }

    /// The entries that a UNIQUE index must not have beside a new one. A key with a NULL is like no other.
    fn rivals_of(Change { action, record, .. }: &Change, unique_columns: Option<usize>) -> Option<KeyRange> {
        let columns = unique_columns.filter(|_| *action == Action::Insert)?;
        let key = || record::values(record).take(columns);
        key()
            .all(|value| value != Value::Null)
            .then(|| KeyRange { low: Bound::new(key(), false), high: Bound::new(key(), true) })
    }

    /// Gives new numbers to the visited pages that have been staged, and mends the links to them.
    fn move_visited(&mut self, context: &mut dyn Context) -> Result<(), Stop> {
        let visited = std::mem::take(&mut self.visited);
        let outdated = &visited & &self.staged;
        self.find_spare(outdated.len() as usize, 0, context)?;
        let moves: HashMap<_, _> = outdated.iter().map(PageNo).zip(self.spare.iter().map(PageNo)).collect();
        let highest = PageNo(self.held.max().unwrap_or(0));
        for number in visited.iter().map(PageNo) {
            let page = self.page(number)?;
            let (node, mut mended) = (Node::new(number, &page, highest), page.to_vec());
            for link in node.links().ok_or(Stop::Unsure)? {
                moves.get(&node.follow(link)).inspect(|target| write_link(&mut mended, link, **target));
            }
            self.edited.remove(number);
            self.edited.insert(*moves.get(&number).unwrap_or(&number), mended.into())?;
        }
        self.pages -= outdated;
        self.pages.extend(moves.values().map(|number| number.0));
        // What is staged next must lie above all of these.
        self.spare.remove_range(..=self.pages.max().unwrap_or(0));
        Ok(())
    }
}

impl Index<'_> {
    /// Each entry that has gone, with -1, and each that has come, with 1.
    fn differing_entries(
        &mut self,
        later: Snapshot,
        changed: &PageSet,
        context: &mut dyn Context,
    ) -> Result<HashMap<Bytes, i8>, Stop> {
        let (mut balances, mut bytes) = (HashMap::default(), 0);
        let mut count_in = |rows: Vec<(i64, Bytes)>, has_come: bool| {
            let entries =
                if rows.is_empty() { Vec::new() } else { self.maker.entries(&rows).ok_or(Stop::Unsure)? };
            for entry in entries {
                let (sign, weight) = (if has_come { 1 } else { -1 }, entry.len() + OVERHEAD);
                match balances.remove(&entry) {
                    Some(other) if other != sign => bytes -= weight,
                    None if bytes < MOST_ENTRY_BYTES => {
                        bytes += weight;
                        balances.insert(entry, sign);
                    }
                    _ => return Err(Stop::Unsure),
                }
            }
            Ok(())
        };
        let mut sides: [(Vec<_>, usize); 2] = Default::default();
        self.table.advance(later, changed, context, &mut |has_come, rowid, record| {
            let side = &mut sides[usize::from(has_come)];
            side.1 += record.len() + OVERHEAD;
            side.0.push((rowid, record));
            if side.1 > SCRATCH_BYTES { count_in(std::mem::take(side).0, has_come) } else { Ok(()) }
        })?;
        sides
            .into_iter()
            .zip([false, true])
            .try_for_each(|((rows, _), has_come)| count_in(rows, has_come))?;
        Ok(balances)
    }
}

/// A schema's rows, and its pages.
fn read_schema(
    page_size: PageSize,
    mut source: impl FnMut(PageNo) -> Result<Option<Page>, Error>,
) -> Result<(Vec<SchemaRow>, PageSet), Stop> {
    let mut pages = PageSet::new();
    let noting = |number: PageNo| {
        pages.insert(number.0);
        source(number)
    };
    let rows = read_trees(noting, |read| schema_table::rows(page_size, read))?;
    Ok((rows.ok_or(Stop::Unsure)?, pages))
}
