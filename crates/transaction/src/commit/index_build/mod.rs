//! The commit of an index that SQLite has built on a snapshot, while others went on writing its table.
//!
//! An index is a function of its table's rows, and the statement tells the application only that it has succeeded. So it may
//! commit at a later version, with the index that SQLite would have built there. Each *catch-up* finds the rows that differ
//! (`table`), has SQLite make their entries (`entries`), and removes and adds those.
//!
//! A staged page can't be altered. So the pages on the way to a changed entry move to new numbers, and are staged again. The
//! commit discards the old ones, and carries the root itself.
//!
//! The commit names the last version caught up with as its snapshot, and all of the table's pages there as read. So the owner
//! validates it like any other, and the table's lock at the end is only advice.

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
use pagefold_protocol::protection::{MOST_BYTES_BESIDE_DISCARDED, MOST_DISCARDABLE, MOST_DISCARDED};
use pagefold_protocol::transaction::{AbortReason, Footprint, Snapshot};

pub use self::entries::{EntryMaker, IndexRecipe};
use self::stop::Stop;
use self::table::Table;
use super::Plan;
use crate::blocks::Blocks;
use crate::file::read_trees;
use crate::{Context, Error, FileState, Transaction};

/// This many bytes of rows go into one scratch database.
const SCRATCH_BYTES: usize = 4 << 20;
/// The most memory for the entries that one catch-up removes and adds, and what each row or entry takes besides its bytes.
const MOST_ENTRY_BYTES: usize = 256 << 20;
const OVERHEAD: usize = 64;
/// One change takes no more new pages than this, apart from those of long entries.
const PAGES_FOR_A_CHANGE: usize = 48;

/// A new index, by the numbers that its pages will be stored under.
pub struct IndexBuild<'a> {
    maker: &'a EntryMaker,
    plan: &'a Plan,
    file: &'a FileState,
    table: Table,
    index: BTree,
    /// The pages of the snapshot's schema.
    schema: PageSet,
    /// The commit's writes to the schema.
    inline: Vec<(PageNo, Delta)>,
    /// The index's pages, but for its root.
    pages: PageSet,
    /// Those that differ from the plan's.
    edited: Blocks,
    /// Those that this catch-up has read or written. The way to each of them is among them too.
    visited: PageSet,
    /// All that have been staged, including those that are no longer in the index.
    staged: PageSet,
    /// All numbers that have been set aside for it, and those of them that are yet to be used.
    held: PageSet,
    spare: PageSet,
}

impl<'a> IndexBuild<'a> {
    /// Fails unless the transaction has only read the table and the schema, and has only added the index.
    pub fn new(
        maker: &'a EntryMaker,
        plan: &'a mut Plan,
        transaction: &'a mut Transaction,
        context: &mut dyn Context,
    ) -> Result<Self, Error> {
        plan.relocate(transaction, context)?;
        let (plan, file, page_size) = (&*plan, &transaction.file, plan.header.page_size);
        file.status.check()?;
        let (before, schema) = read_schema(page_size, |number| file.stored_page(number, context))?;
        let (mut after, own_schema) =
            read_schema(page_size, |number| match plan.staged_page(file, number)? {
                None => file.stored_page(number, context),
                own => Ok(own),
            })?;
        let added = after.pop().filter(|row| after == before && row.name() == maker.name());
        let root = added.and_then(|row| row.root()).ok_or(Stop::Unsure)?;

        let Footprint { reads, allocated, freed, reshapes, .. } = &plan.footprint;
        let mut pages = &plan.written - &own_schema;
        let roots_read = before.iter().filter_map(SchemaRow::root).filter(|root| reads.contains(root.0));
        let inline = plan.encode(transaction, &(&plan.written & own_schema), context)?;
        let is_as_said = roots_read.eq([maker.table()])
            && plan.rows.ranges.is_empty()
            && !reshapes
            && freed.is_empty()
            && pages.is_subset(allocated)
            && pages.remove(root.0)
            && (inline.len() + 2) * page_size.bytes() <= MOST_BYTES_BESIDE_DISCARDED;
        if !is_as_said {
            return Err(Stop::Unsure.into());
        }
        let (table, held) = (Table::new(file.snapshot, reads - &schema), allocated.clone());
        let (index, edited) = (
            BTree { root, order: maker.recipe.order.clone() },
            Blocks::new(page_size, file.write_set.blocks.open_spill_file()),
        );
        let [visited, staged, spare] = Default::default();
        Ok(Self {
            maker,
            plan,
            file,
            table,
            index,
            schema,
            inline,
            pages,
            edited,
            visited,
            staged,
            held,
            spare,
        })
    }

    /// The transaction that has built it.
    pub fn file(&self) -> &'a FileState {
        self.file
    }

    /// The version whose table it is the index of.
    pub fn snapshot(&self) -> Snapshot {
        self.table.snapshot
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
        if !changed.is_disjoint(&self.schema) {
            return Err(self.file.refusal(AbortReason::Stale(PageNo::FIRST), context));
        }
        let mut entries: Vec<_> = self.differing_entries(later, changed, context)?.into_iter().collect();
        // All go before any comes, since one row may have taken over another's unique key.
        entries.sort_unstable_by(|(one, its), (other, theirs)| (its, one).cmp(&(theirs, other)));
        let count = entries.len();
        for (done, (record, balance)) in entries.into_iter().enumerate() {
            let needed = PAGES_FOR_A_CHANGE + 2 * record.len() / self.plan.header.page_size.bytes();
            self.find_spare(needed, (count - done) / 16, context)?;
            let action = if balance < 0 { Action::Delete } else { Action::Insert };
            self.apply(&Change { tree: self.index.clone(), action, rowid: 0, record })?;
        }
        Ok(self.move_visited(context)?)
    }

    /// Whether more of what has been staged is outdated than a commit may discard. It must then start over.
    pub fn has_too_much_to_discard(&self) -> bool {
        let discarded = &self.staged - &self.pages;
        discarded.len() > MOST_DISCARDED
            || discarded.max().is_some_and(|last| self.staged.rank(last) > MOST_DISCARDABLE)
    }

    /// Takes it that nothing has been staged.
    pub fn start_over(&mut self) {
        self.staged.clear();
    }

    /// The pages that the caller is now to stage. They lie above all earlier ones.
    pub fn take_unstaged(&mut self) -> PageSet {
        let unstaged = &self.pages - &self.staged;
        self.staged |= &unstaged;
        unstaged
    }

    /// One of the index's pages.
    pub fn page(&self, number: PageNo) -> Result<Page, Error> {
        self.edited.get(number)?.map_or_else(|| self.plan.page(self.file, number), Ok)
    }

    /// Once all is staged: the commit's footprint and its pages. It discards those that it does not allocate.
    pub fn finish(mut self) -> Result<(Footprint, super::Parcel), Error> {
        self.inline.push((self.index.root, Delta::image(&self.page(self.index.root)?)));
        self.inline.sort_unstable_by_key(|(number, _)| *number);
        let inline: PageSet = self.inline.iter().map(|(number, _)| number.0).collect();
        let Snapshot { version, shape, .. } = self.table.snapshot;
        let footprint = Footprint {
            snapshot: version,
            reads: self.schema | self.table.pages,
            allocated: (inline & &self.plan.footprint.allocated) | &self.pages,
            page_size: shape.page_size,
            page_count: shape.page_count.max(self.held.max().unwrap_or(0)),
            ..Footprint::default()
        };
        Ok((footprint, super::Parcel { inline: self.inline, staged: self.staged }))
    }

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

    fn apply(&mut self, change: &Change) -> Result<(), Stop> {
        let mut read = Vec::new();
        let source = |number: PageNo| {
            let page = (number == self.index.root || self.pages.contains(number.0))
                .then(|| self.page(number))
                .transpose()?;
            read.extend(page.clone().map(|page| (number, page)));
            Ok(page)
        };
        let edits = read_trees(source, |read| {
            let mut pages = RowsUpTo(u64::MAX, WorkBudget::UNLIMITED.on(read));
            if let Some(rivals) = self.rivals_of(change)
                && self.index.has_row_in(&rivals, &mut pages)?
            {
                return Err(tree::Error::Mismatch);
            }
            let mut draft = Draft::new(pages, self.plan.header.page_size, self.spare.iter().map(PageNo));
            draft.apply(change).map(|()| draft.finish())
        })?;
        let Edits { written, freed } = edits.ok_or(Stop::Unsure)?;
        for (number, page) in
            read.into_iter().chain(written.into_iter().map(|(number, (_, page))| (number, page)))
        {
            self.spare.remove(number.0);
            self.visited.insert(number.0);
            self.pages.extend((number != self.index.root).then_some(number.0));
            self.edited.insert(number, page)?;
        }
        for number in freed.into_keys() {
            self.pages.remove(number.0);
            self.visited.remove(number.0);
        }
        Ok(())
    }

    /// The entries that a UNIQUE index must not have beside a new one. A key with a NULL is like no other.
    fn rivals_of(&self, Change { action, record, .. }: &Change) -> Option<KeyRange> {
        let columns = self.maker.recipe.unique_columns.filter(|_| *action == Action::Insert)?;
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
