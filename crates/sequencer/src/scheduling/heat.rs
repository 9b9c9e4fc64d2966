//! Finding where a busy leaf could be divided.
//!
//! A leaf takes one commit for each durable write, however many rows it holds. If its writers change different
//! rows, two leaves would take two.

use std::ops::RangeInclusive;

use foldhash::HashMap;
use pagefold_format::PageNo;
use pagefold_format::btree::{Kind, Node, Tree};

/// How many commits to a leaf are looked at before deciding.
const SAMPLES: usize = 128;
/// A cut must leave the busier half with at most this share of the commits.
const WORTHWHILE: f32 = 0.8;
/// In an index, the row at the cut moves up into the parent. A commit that changes it there costs everyone who
/// has read the parent their attempt, so it counts this many times.
const DIVIDER_COST: usize = 6;
/// Rows this near to one that was changed are taken to be about as busy.
const MARGIN: usize = 2;
const MOST_LEAVES: usize = 64;

/// For the leaves that writers queue for most, the cells that each recent commit changed.
#[derive(Default)]
pub struct Heat(HashMap<PageNo, Vec<RangeInclusive<usize>>>);

impl Heat {
    /// Notes a commit to a leaf that many wait for. Now and then, says how many cells to cut off its left.
    pub fn contended(&mut self, leaf: PageNo, before: &[u8], after: &[u8]) -> Option<usize> {
        let [before, after] = [before, after].map(|page| Node::guess(leaf, page));
        let Kind::Leaf(tree) = after.kind() else { return None };
        // Where rows come and go, SQLite moves the borders between leaves itself.
        if before.cell_count() != after.cell_count() {
            self.0.remove(&leaf);
            return None;
        }
        let (old, new) = (before.cells()?, after.cells()?);
        let mut changed =
            old.iter().zip(&new).enumerate().filter(|(_, (old, new))| old != new).map(|(i, _)| i);
        let first = changed.next()?;
        if self.0.len() >= MOST_LEAVES {
            self.0.clear();
        }
        let spans = self.0.entry(leaf).or_default();
        spans.push(first..=changed.next_back().unwrap_or(first));
        if spans.len() < SAMPLES {
            return None;
        }
        best_cut(tree, new.len(), &self.0.remove(&leaf)?)
    }

    /// Notes a commit to a leaf that few wait for. One that is busy only now and then is left whole.
    pub fn calm(&mut self, leaf: PageNo) {
        self.0.get_mut(&leaf).and_then(Vec::pop);
    }
}

fn best_cut(tree: Tree, cells: usize, spans: &[RangeInclusive<usize>]) -> Option<usize> {
    let count =
        |test: &dyn Fn(usize, usize) -> bool| spans.iter().filter(|s| test(*s.start(), *s.end())).count();
    let cost = |at: usize| {
        let busier_half = count(&|first, _| first < at).max(count(&|_, last| last >= at));
        match tree {
            Tree::Table => busier_half,
            Tree::Index => {
                busier_half + DIVIDER_COST * count(&|first, last| first <= at + MARGIN && at <= last + MARGIN)
            }
        }
    };
    let cuts = 1..cells.saturating_sub(usize::from(tree == Tree::Index));
    cuts.min_by_key(|at| cost(*at)).filter(|at| cost(*at) as f32 <= WORTHWHILE * spans.len() as f32)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows<const N: usize>(rows: [usize; N]) -> Vec<RangeInclusive<usize>> {
        rows.into_iter().cycle().take(SAMPLES).map(|row| row..=row).collect()
    }

    #[test]
    fn two_busy_rows_of_a_table_are_parted() {
        assert_eq!(best_cut(Tree::Table, 50, &rows([7, 8])), Some(8));
    }

    #[test]
    fn one_busy_row_is_left_alone() {
        assert_eq!(best_cut(Tree::Table, 50, &rows([7])), None);
    }

    #[test]
    fn an_index_is_cut_only_at_a_quiet_row() {
        assert_eq!(best_cut(Tree::Index, 50, &rows([7, 8])), None);
        assert_eq!(best_cut(Tree::Index, 50, &rows([7, 30])), Some(10));
    }
}
