//! Interior pages, compared and merged by what they mean.
//!
//! An interior page is a row of slots: a child, and the dividers on either side of it. Every transaction
//! passes through a few such pages, and every split changes one, but a transaction depends only on the slots
//! that it went through. A page's edge counts as a divider: what lies beyond it is checked in the parent.

use std::ops::Range;

use foldhash::HashMap;
use pagefold_format::PageNo;
use pagefold_format::btree::Interior;

/// What became of an interior page.
pub struct Edit<'a> {
    base: &'a Interior<'a>,
    edited: &'a Interior<'a>,
    hunks: Vec<Hunk>,
}

/// A run of slots that was replaced, between two dividers that stayed. Both ranges index children.
struct Hunk {
    old: Range<usize>,
    new: Range<usize>,
}

impl<'a> Edit<'a> {
    /// Compares two versions of a page, if they are the same sort of page.
    pub fn between(base: &'a Interior<'a>, edited: &'a Interior<'a>) -> Option<Self> {
        if base.tree != edited.tree {
            return None;
        }
        // Only dividers can anchor a hunk. Balancing hands the same page numbers out in another order.
        let places: HashMap<&[u8], usize> = edited.dividers.iter().copied().zip(0..).collect();
        let kept = base.dividers.iter().zip(0..).filter_map(|(divider, i)| Some((i, *places.get(divider)?)));
        let mut hunks = Vec::new();
        let (mut old_start, mut new_start) = (0, 0);
        for (i, j) in kept.chain([(base.dividers.len(), edited.dividers.len())]) {
            if j < new_start {
                return None;
            }
            let (old, new) = (old_start..i + 1, new_start..j + 1);
            if old.len() > 1 || base.children[old.clone()] != edited.children[new.clone()] {
                hunks.push(Hunk { old, new });
            }
            (old_start, new_start) = (i + 1, j + 1);
        }
        Some(Self { base, edited, hunks })
    }

    /// The children that left the page, or now stand for another range of keys.
    pub fn moved_children(&self) -> impl Iterator<Item = PageNo> {
        self.hunks.iter().flat_map(|hunk| &self.base.children[hunk.old.clone()]).copied()
    }

    /// Each run of dividers that left the page, with the children that now cover their keys.
    pub fn lost_dividers(&self) -> impl Iterator<Item = (&[&'a [u8]], &[PageNo])> {
        self.hunks.iter().filter(|hunk| hunk.old.len() > 1).map(|hunk| {
            (&self.base.dividers[hunk.old.start..hunk.old.end - 1], &self.edited.children[hunk.new.clone()])
        })
    }

    /// The page with both edits of one base, unless they replace the same slot.
    pub fn merge(&self, other: &Self) -> Option<Interior<'a>> {
        let mut hunks: Vec<(&Hunk, &Interior<'a>)> = [self, other]
            .into_iter()
            .flat_map(|edit| edit.hunks.iter().map(|hunk| (hunk, edit.edited)))
            .collect();
        hunks.sort_by_key(|(hunk, _)| hunk.old.start);
        if hunks.windows(2).any(|pair| pair[0].0.old.end > pair[1].0.old.start) {
            return None;
        }
        let mut merged = self.base.clone();
        for (Hunk { old, new }, edited) in hunks.into_iter().rev() {
            merged.children.splice(old.clone(), edited.children[new.clone()].iter().copied());
            let dividers = &edited.dividers[new.start..new.end - 1];
            merged.dividers.splice(old.start..old.end - 1, dividers.iter().copied());
        }
        Some(merged)
    }
}

#[cfg(test)]
mod tests {
    use pagefold_format::btree::Tree;

    use super::*;

    /// `"1 a 2"` is child 1, divider `a`, child 2.
    fn page(text: &str) -> Interior<'_> {
        Interior {
            tree: Tree::Index,
            children: text.split(' ').step_by(2).map(|child| PageNo(child.parse().unwrap())).collect(),
            dividers: text.split(' ').skip(1).step_by(2).map(str::as_bytes).collect(),
        }
    }

    fn moved(base: &str, edited: &str) -> Vec<u32> {
        Edit::between(&page(base), &page(edited)).unwrap().moved_children().map(|child| child.0).collect()
    }

    fn merges(base: &str, mine: &str, theirs: &str, expected: Option<&str>) {
        let (base, mine, theirs) = (page(base), page(mine), page(theirs));
        let merged = Edit::between(&base, &mine).unwrap().merge(&Edit::between(&base, &theirs).unwrap());
        assert_eq!(merged, expected.map(page));
    }

    #[test]
    fn a_child_moves_when_a_divider_beside_it_changes() {
        assert_eq!(moved("1 a 2 c 3 e 4", "1 a 2 d 3 e 4"), [2, 3]);
        assert_eq!(moved("1 a 2 c 3", "1 a 2 c 3"), []);
    }

    #[test]
    fn the_last_child_moves_when_one_is_added_after_it() {
        assert_eq!(moved("1 a 2", "1 a 2 b 3"), [2]);
    }

    #[test]
    fn children_that_swap_places_move() {
        assert_eq!(moved("1 a 2 c 3", "2 a 1 c 3"), [1, 2]);
    }

    #[test]
    fn splits_of_neighbours_merge() {
        merges("1 b 2 d 3", "1 a 7 b 2 d 3", "1 b 2 c 8 d 3", Some("1 a 7 b 2 c 8 d 3"));
    }

    #[test]
    fn edits_of_one_slot_do_not_merge() {
        merges("1 b 2 d 3", "1 a 2 d 3", "1 b 2 c 8 d 3", None);
    }
}
