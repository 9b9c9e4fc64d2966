//! Having a class of pages lock its trees whole.
//!
//! A class that loses although it runs one transaction at a time is losing to other classes, and no limit of its own can
//! help. It has no concurrency left to give up either. So its transactions lock the trees that it has been seen to use.
//! The same goes for a class whose commits all write one page, as those of a full-text table do, once they lose or meet in deadlocks.

use pagefold_format::PageNo;

use super::Outcome;
use crate::scheduling::frequency::Frequency;
use crate::scheduling::tuning::page_locks::MOST_WRITES;
use crate::scheduling::tuning::tree_locks::{
    COMMITS_IN_LONG_FILE, COMMITS_IN_SINGLE_FILE, LOSSES, MOST_TREES, TREE_MEMORY, WEIGHT_IN_LONG_FILE,
    WEIGHT_OF_DEADLOCK,
};

#[derive(Default)]
pub struct TreeEscalation {
    losses: Frequency,
    /// By their roots, each with the number of attempts since it was last used.
    trees: Vec<(PageNo, u32)>,
    /// The pages that each of its last commits has written, and how many commits those are.
    common_pages: (Vec<PageNo>, u32),
}

impl TreeEscalation {
    pub fn is_on(&self) -> bool {
        self.losses.exceeds(LOSSES)
    }

    pub fn trees(&self) -> impl Iterator<Item = PageNo> {
        self.trees.iter().map(|(root, _)| *root)
    }

    pub fn note_trees(&mut self, roots: impl Iterator<Item = PageNo>) {
        self.trees.iter_mut().for_each(|(_, age)| *age += 1);
        self.trees.retain(|(_, age)| *age < TREE_MEMORY);
        for root in roots {
            match self.trees.iter().position(|(known, _)| *known == root) {
                Some(place) => self.trees[place].1 = 0,
                None if self.trees.len() < MOST_TREES => self.trees.push((root, 0)),
                None => {}
            }
        }
    }

    /// Notes the pages that one of its commits has written.
    pub fn note_writes(&mut self, wrote: &[PageNo]) {
        let (pages, commits) = &mut self.common_pages;
        pages.retain(|page| wrote.contains(page));
        if pages.is_empty() {
            (*pages, *commits) = (wrote.iter().take(MOST_WRITES).copied().collect(), 0);
        }
        *commits = commits.saturating_add(1);
    }

    /// Notes that one of its transactions has been in a deadlock of page locks.
    pub fn note_deadlock(&mut self) {
        if self.common_pages.1 >= COMMITS_IN_SINGLE_FILE {
            self.note_victims(WEIGHT_OF_DEADLOCK);
        }
    }

    /// The losses that the class causes count as its own do.
    pub fn note_victims(&mut self, count: usize) {
        (0..count).for_each(|_| self.losses.note_event(LOSSES));
    }

    /// Notes an attempt that has ended while the class had this concurrency limit.
    pub fn learn(&mut self, outcome: Outcome, limit: usize) {
        match outcome {
            Outcome::Lost if self.common_pages.1 >= COMMITS_IN_LONG_FILE => {
                self.note_victims(WEIGHT_IN_LONG_FILE)
            }
            Outcome::Lost if limit == 1 => self.losses.note_event(LOSSES),
            Outcome::Committed(_) => self.losses.note_occasion(),
            Outcome::Lost | Outcome::Ended => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_class_that_loses_locks_its_trees_if_all_of_its_commits_write_one_page() {
        for is_single_file in [false, true] {
            let mut class = TreeEscalation::default();
            (10..30).for_each(|page| class.note_writes(&[PageNo(if is_single_file { 2 } else { page })]));
            class.learn(Outcome::Lost, 8);
            assert_eq!(class.is_on(), is_single_file);
        }
    }
}
