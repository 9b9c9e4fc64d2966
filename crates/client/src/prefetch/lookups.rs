//! A scan of one tree, the *source*, each of whose rows holds a key that is then looked up in another.
//!
//! That is an index and its table, and also a join. Which columns make the key is not read from the schema,
//! but found by trying: the right ones lead from one row to the page that was missed, and from the rows before
//! it to pages that were just read.

use std::cmp::Ordering;

use foldhash::HashSet;
use pagefold_format::PageNo;
use pagefold_format::btree::{DEEPEST, Kind, Tree};
use pagefold_format::row::Value;

use super::SHORTEST_STREAK;
use super::order::KeyOrder;
use super::scan::Scan;
use super::seen::{Leaf, node};
use super::walk::{Cell, Direction, Sight, Streak, Walk};

/// Bounds on the search: the columns of a row, of a key, and the choices of them that are tried.
const WIDEST_ROW: usize = 32;
const LONGEST_KEY: usize = 4;
const MOST_CHOICES: usize = 32;
/// Each row behind costs a search, so only the best choice is followed further back than this many leaves.
const LEAVES_TO_JUDGE: usize = 6;
const MOST_ROWS_BEHIND: usize = 4096;

pub struct Lookups<'a> {
    pub streak: Streak,
    sight: &'a Sight<'a>,
    /// The source's row that is being looked up.
    at: Cell,
    direction: Direction,
    /// Which of its values make the key.
    columns: Vec<usize>,
    /// The root of the tree that is searched.
    target: PageNo,
    order: KeyOrder,
}

/// Where a search for a key ends.
pub enum Found {
    Row(Cell),
    /// At a page that is not at hand.
    Page(PageNo),
}

impl<'a> Lookups<'a> {
    /// The lookups that have led to a page.
    pub fn find(sight: &'a Sight<'a>, page: PageNo) -> Option<Self> {
        let target = sight.seen.root(page);
        let bounds = Direction::BOTH.map(|direction| Walk::pages(sight, page, direction).divider());
        let order = KeyOrder::of(sight, page, LONGEST_KEY);
        let mut best: Option<Self> = None;
        for source in sight.seen.leaves().filter(|leaf| leaf.root != target && target != page) {
            let cells = rows_around(sight, source);
            for (columns, fitting) in choices(&cells, &bounds, &order) {
                for direction in Direction::BOTH {
                    let at = if direction == Direction::Up { fitting[0] } else { fitting[fitting.len() - 1] };
                    let (at, columns) = (cells[at].clone(), columns.clone());
                    let mut lookups = Self {
                        streak: Streak::default(),
                        sight,
                        at,
                        direction,
                        columns,
                        target,
                        order: order.clone(),
                    };
                    lookups.streak = lookups.look_back(page, LEAVES_TO_JUDGE);
                    let is_better = best.as_ref().is_none_or(|best| lookups.streak > best.streak);
                    if lookups.streak.length >= SHORTEST_STREAK && is_better {
                        best = Some(lookups);
                    }
                }
            }
        }
        best.map(|best| Self { streak: best.look_back(page, usize::MAX), ..best })
    }

    fn look_back(&self, page: PageNo, most_leaves: usize) -> Streak {
        let behind = leaves(self.found(self.direction.back()).take(MOST_ROWS_BEHIND));
        self.sight.streak(behind.filter(|leaf| *leaf != page).take(most_leaves))
    }

    /// Those of the next pages that are not at hand, in both trees.
    pub fn ahead(&self) -> Vec<PageNo> {
        let missing = leaves(self.found(self.direction)).filter(|page| self.sight.page(*page).is_none());
        let source = Scan::find(self.sight, self.at.number).map(|scan| scan.ahead()).unwrap_or_default();
        let reach = self.sight.reach(self.streak.length);
        missing.take(reach - 1).chain(source.into_iter().take(reach / 4)).collect()
    }

    /// What the source's further rows lead to.
    pub fn found(&self, direction: Direction) -> impl Iterator<Item = Found> {
        Walk::rows(self.sight, &self.at, direction).filter_map(|cell| {
            let values: Vec<_> = cell.row()?.values().take(WIDEST_ROW).collect();
            search(self.sight, self.target, &self.order, &key(&values, &self.columns)?)
        })
    }
}

/// The leaves that searches end at, and the pages that are not at hand, each once.
fn leaves(found: impl Iterator<Item = Found>) -> impl Iterator<Item = PageNo> {
    let mut met = HashSet::default();
    let pages = found.filter_map(|found| match found {
        Found::Row(cell) => (!node(cell.number, &cell.page).is_interior()).then_some(cell.number),
        Found::Page(number) => Some(number),
    });
    pages.filter(move |page| met.insert(*page))
}

/// The rows that a cursor may be at without having read another leaf: an index has one on each side.
fn rows_around(sight: &Sight<'_>, leaf: &Leaf) -> Vec<Cell> {
    let node = node(leaf.number, &leaf.page);
    let [before, after] = Direction::BOTH.map(|direction| {
        Walk::pages(sight, leaf.number, direction)
            .divider()
            .filter(|_| node.kind() == Kind::Leaf(Tree::Index))
    });
    let own =
        (0..node.cell_count()).map(|index| Cell { number: leaf.number, page: leaf.page.clone(), index });
    before.into_iter().chain(own).chain(after).collect()
}

/// Each choice of columns that gives some of `cells` a key between two dividers, and which cells those are.
fn choices(cells: &[Cell], bounds: &[Option<Cell>; 2], order: &KeyOrder) -> Vec<(Vec<usize>, Vec<usize>)> {
    let is_by_rowid = bounds
        .iter()
        .flatten()
        .any(|cell| node(cell.number, &cell.page).kind() == Kind::Interior(Tree::Table));
    let [low, high] = [&bounds[0], &bounds[1]].map(|cell| cell.as_ref().and_then(Cell::row));
    let rows: Vec<Vec<_>> = cells
        .iter()
        .map(|cell| cell.row().iter().flat_map(|row| row.values()).take(WIDEST_ROW).collect())
        .collect();
    let width = rows.iter().map(Vec::len).max().unwrap_or(0);

    let mut choices = Vec::new();
    // A key that equals the start of a divider may lie on either side of it, and needs another column.
    let mut unsettled = vec![(Vec::new(), (0..rows.len()).collect::<Vec<_>>())];
    for tried in 0..MOST_CHOICES {
        let Some((start, candidates)) = unsettled.get(tried).cloned() else { break };
        for column in (0..width).filter(|column| !start.contains(column)) {
            let columns = [&start[..], &[column]].concat();
            let (mut inside, mut ties) = (Vec::new(), Vec::new());
            for &at in &candidates {
                let Some(key) = key(&rows[at], &columns) else { continue };
                let from_low = low.map_or(Ordering::Greater, |row| order.place(&key, row));
                match (from_low, high.map_or(Ordering::Less, |row| order.place(&key, row))) {
                    (Ordering::Less, _) | (_, Ordering::Greater) => {}
                    (Ordering::Greater, Ordering::Less) => inside.push(at),
                    (Ordering::Greater, Ordering::Equal) if is_by_rowid => inside.push(at),
                    _ => ties.push(at),
                }
            }
            if !ties.is_empty() && !is_by_rowid && columns.len() < LONGEST_KEY {
                unsettled.push((columns.clone(), ties));
            }
            choices.extend((!inside.is_empty()).then_some((columns, inside)));
        }
    }
    choices.truncate(MOST_CHOICES);
    choices
}

fn key<'a>(values: &[Value<'a>], columns: &[usize]) -> Option<Vec<Value<'a>>> {
    columns.iter().map(|column| values.get(*column).copied().filter(|value| *value != Value::Null)).collect()
}

/// Goes down a tree as SQLite would.
fn search(sight: &Sight<'_>, root: PageNo, order: &KeyOrder, key: &[Value<'_>]) -> Option<Found> {
    let mut number = root;
    for _ in 0..DEEPEST {
        let Some(page) = sight.page(number) else { return Some(Found::Page(number)) };
        let node = node(number, &page);
        let index = node.seek_by(|row| order.place(key, row))?;
        let is_here = node.kind() == Kind::Interior(Tree::Index)
            && node.row(index).is_some_and(|row| order.place(key, row).is_eq());
        if is_here || !node.is_interior() {
            return Some(Found::Row(Cell { number, page, index }));
        }
        number = node.child(index)?;
    }
    None
}
