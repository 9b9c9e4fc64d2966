//! Finding the rows of a table that differ between two versions, from the list of all pages that do.
//!
//! A page that has not changed can still have left the table or joined it: one commit may free it, and give it the same bytes in
//! another tree. Such a page shows as a child on only one side, and is then counted as changed. Once there is none, a changed
//! page whose parent has not changed is still in the table, and all its other changed pages are found by going down from those.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use pagefold_format::btree::{Kind, Node, Tree};
use pagefold_format::row::Chain;
use pagefold_format::tree::{Entry, RowsUpTo, WorkBudget};
use pagefold_format::{Page, PageNo, PageSet};
use pagefold_protocol::transaction::Snapshot;

use super::stop::Stop;
use crate::Context;
use crate::file::read_trees;

/// This many bytes of pages are fetched at a time.
const BATCH_BYTES: usize = 1 << 20;
/// These bound the memory. Beyond them, the index is built under the table's lock.
const LONGEST_ROW: u64 = 32 << 20;
const MOST_OWNERS: usize = 4 << 20;

/// A table as of one version, or an index that is being dropped.
#[derive(Clone)]
pub struct Table {
    pub snapshot: Snapshot,
    /// All pages of its tree, and the overflow pages that have been read for its entries. The others make no difference to those.
    pub pages: PageSet,
    /// For some of those overflow pages, the page that has their cell.
    owners: HashMap<PageNo, PageNo>,
}

/// Is shown each row that has gone or come: whether it has come, its rowid if it has one, and its record. A row may do both.
pub type Visit<'a> = &'a mut dyn FnMut(bool, i64, Bytes) -> Result<(), Stop>;

/// A table's share of some changed pages.
struct Difference {
    /// The pages of its tree in the earlier version, and its overflow pages there.
    old: PageSet,
    unexplained: PageSet,
    /// The pages of its tree in the later one.
    new: PageSet,
    /// The unchanged pages that have left the tree or joined it. The rest is true only if there are none.
    moved: PageSet,
}

/// One step from a version to a later one.
struct Step<'a> {
    table: &'a mut Table,
    later: Snapshot,
    context: &'a mut dyn Context,
    visit: Visit<'a>,
    /// The table's changed overflow pages whose rows have yet to be found.
    unexplained: PageSet,
    /// Whether there were any, so that a row may have changed though its cell has not.
    doubts_cells: bool,
    /// The pages that have been found to be the table's in the later version.
    found: PageSet,
    /// The overflow pages of the rows that have gone. They may be another table's now, with the same bytes.
    gone: PageSet,
}

impl Table {
    pub fn new(snapshot: Snapshot, pages: PageSet) -> Self {
        Self { snapshot, pages, owners: HashMap::default() }
    }

    /// Goes on to a later version with the same schema. `changed` has at least the pages that have been written or freed since.
    pub fn advance(
        &mut self,
        later: Snapshot,
        changed: &PageSet,
        context: &mut dyn Context,
        visit: Visit<'_>,
    ) -> Result<(), Stop> {
        let mut changed = changed.clone();
        let Difference { old, unexplained, new, .. } = loop {
            let difference = self.difference(later, &changed, context)?;
            if difference.moved.is_empty() {
                break difference;
            }
            changed |= difference.moved;
        };
        let changed = &changed;
        let (doubts_cells, found) = (!unexplained.is_empty(), new.clone());
        let mut step = Step {
            table: self,
            later,
            context,
            visit,
            unexplained,
            doubts_cells,
            found,
            gone: PageSet::new(),
        };
        step.compare(&old, &new)?;
        // An update can change an overflow page and leave the page with its cell alone.
        let owners = step.owners_of_unexplained(changed)?;
        step.compare(&owners, &owners)?;
        let Step { gone, unexplained, found, .. } = step;
        (&gone - &found).iter().for_each(|page| _ = self.owners.remove(&PageNo(page)));
        (self.snapshot, self.pages) = (later, (&self.pages - changed - gone) | found);
        if unexplained.is_empty() && owners.is_disjoint(changed) { Ok(()) } else { Err(Stop::Unsure) }
    }

    fn difference(
        &self,
        later: Snapshot,
        changed: &PageSet,
        context: &mut dyn Context,
    ) -> Result<Difference, Stop> {
        let [mut old, mut unexplained, mut old_children, mut new_children]: [PageSet; 4] = Default::default();
        each_page(self.snapshot, &(&self.pages & changed), context, |number, node, _| {
            (if node.kind() == Kind::Overflow { &mut unexplained } else { &mut old }).insert(number.0);
            old_children.extend(node.children().map(|child| child.0));
            Ok(())
        })?;
        let (mut new, mut level) = (PageSet::new(), &old - &old_children);
        while !level.is_empty() {
            each_page(later, &level, context, |_, node, _| {
                new_children.extend(node.children().map(|child| child.0));
                Ok(())
            })?;
            new |= level;
            level = (&new_children & changed) - &new;
        }
        Ok(Difference { old, unexplained, new, moved: (old_children ^ new_children) - changed })
    }
}

impl Step<'_> {
    /// Shows the rows that only one side has, of some pages of the earlier version and some of the later.
    fn compare(&mut self, old: &PageSet, new: &PageSet) -> Result<(), Stop> {
        for batch in batches(&(old | new), self.later) {
            let mut sides = [Vec::new(), Vec::new()];
            for (rows, (snapshot, pages)) in
                sides.iter_mut().zip([(self.table.snapshot, old), (self.later, new)])
            {
                each_page(snapshot, &(pages & &batch), self.context, |number, _, page| {
                    add_rows(number, page, rows)
                })?;
            }
            let cells = sides
                .each_ref()
                .map(|rows| rows.iter().map(|it| (it.number, it.body())).collect::<HashSet<_>>());
            for (rows, others, has_come) in [(&sides[0], &cells[1], false), (&sides[1], &cells[0], true)] {
                for row in rows {
                    if !others.contains(&(row.number, row.body()))
                        || self.doubts_cells && row.row().overflow.is_some()
                    {
                        self.show(row, has_come)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn show(&mut self, row: &Entry, has_come: bool) -> Result<(), Stop> {
        let source = |number: PageNo| {
            if has_come {
                self.found.insert(number.0);
                self.table.owners.insert(number, row.number);
            } else {
                self.unexplained.remove(number.0);
                self.gone.insert(number.0);
            }
            self.context.page_of(if has_come { self.later } else { self.table.snapshot }, number)
        };
        let record = read_trees(source, |read| {
            row.record(&mut RowsUpTo(LONGEST_ROW, WorkBudget::UNLIMITED.on(read)))
        })?;
        let record = record.filter(|_| self.table.owners.len() <= MOST_OWNERS).ok_or(Stop::Unsure)?;
        // A copy, or each short row would keep its whole page in memory.
        (self.visit)(has_come, row.row().rowid.unwrap_or(0), Bytes::copy_from_slice(&record))
    }

    /// The unchanged pages whose cells lead to the overflow pages that are left. The first time, that takes a pass over the table.
    fn owners_of_unexplained(&mut self, changed: &PageSet) -> Result<PageSet, Stop> {
        let Self { table: Table { snapshot, pages, owners }, context, unexplained, .. } = self;
        let is_known = unexplained.iter().all(|page| owners.contains_key(&PageNo(page)));
        let (mut chains, mut next) = (Vec::new(), HashMap::default());
        each_page(
            *snapshot,
            &if is_known { PageSet::new() } else { pages.clone() },
            *context,
            |number, node, page| {
                let mut rows = Vec::new();
                match node.kind() {
                    Kind::Overflow => next.extend(Chain::next(page).map(|following| (number, following))),
                    _ if changed.contains(number.0) => {}
                    _ => add_rows(number, page, &mut rows)?,
                }
                chains.extend(rows.iter().filter_map(|row| Some((row.row().overflow?.first, number))));
                if chains.len() + next.len() <= MOST_OWNERS { Ok(()) } else { Err(Stop::Unsure) }
            },
        )?;
        for (first, owner) in chains {
            owners.extend(
                std::iter::successors(Some(first), |page| next.remove(page)).map(|page| (page, owner)),
            );
        }
        unexplained.iter().map(|page| Ok(owners.get(&PageNo(page)).ok_or(Stop::Unsure)?.0)).collect()
    }
}

fn add_rows(number: PageNo, page: &Page, rows: &mut Vec<Entry>) -> Result<(), Stop> {
    let node = Node::guess(number, page);
    for index in (0..node.cell_count()).filter(|_| node.kind() != Kind::Interior(Tree::Table)) {
        rows.push(Entry::new(number, page, index)?);
    }
    Ok(())
}

fn batches(pages: &PageSet, snapshot: Snapshot) -> impl Iterator<Item = PageSet> {
    let (mut pages, count) = (pages.iter(), BATCH_BYTES / snapshot.shape.page_size.bytes());
    std::iter::from_fn(move || {
        Some(pages.by_ref().take(count).collect::<PageSet>()).filter(|it| !it.is_empty())
    })
}

/// Shows `visit` some pages of a version, all of which must have content of a kind that is beyond doubt.
fn each_page(
    snapshot: Snapshot,
    pages: &PageSet,
    context: &mut dyn Context,
    mut visit: impl FnMut(PageNo, Node<'_>, &Page) -> Result<(), Stop>,
) -> Result<(), Stop> {
    for batch in batches(pages, snapshot) {
        let numbers: Vec<_> = batch.iter().map(PageNo).collect();
        context.fetch_ahead(snapshot, &numbers)?;
        for number in numbers {
            let page = context.page_of(snapshot, number)?.ok_or(Stop::Unsure)?;
            let node = Some(Node::new(number, &page, PageNo(snapshot.shape.page_count)));
            visit(number, node.filter(|it| it.kind() != Kind::Uncertain).ok_or(Stop::Unsure)?, &page)?;
        }
    }
    Ok(())
}
