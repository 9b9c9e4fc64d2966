//! SQLite's free list: a chain of trunk pages, each of which names some free leaves.
//!
//! Pagefold stores only the set of free pages, and lays the list out from it on demand: in ascending
//! order, every so many pages a trunk.

use crate::btree::write_link;
use crate::integer::read_u32;
use crate::{Page, PageNo, PageSet, PageSize};

/// The content of a free page in the list that is laid out from `free`.
pub fn page(free: &PageSet, number: PageNo, size: PageSize) -> Page {
    let mut page = vec![0; size.bytes()];
    if is_trunk(free, number, size) {
        let mut later = free.range(number.0..).skip(1);
        let leaves: Vec<u32> = later.by_ref().take(leaves_per_trunk(size)).collect();
        write_link(&mut page, 0, PageNo(later.next().unwrap_or(0)));
        page[4..8].copy_from_slice(&(leaves.len() as u32).to_be_bytes());
        for (i, leaf) in leaves.into_iter().enumerate() {
            write_link(&mut page, 8 + 4 * i, PageNo(leaf));
        }
    }
    page.into()
}

/// Whether a page is a trunk of the list that is laid out from `free`.
pub fn is_trunk(free: &PageSet, number: PageNo, size: PageSize) -> bool {
    free.contains(number.0) && (free.rank(number.0) - 1).is_multiple_of(leaves_per_trunk(size) as u64 + 1)
}

/// Few enough to suit a file with the most reserved bytes, and the oldest SQLite.
fn leaves_per_trunk(size: PageSize) -> usize {
    (size.bytes() - 256) / 4 - 8
}

/// One link of the chain.
#[derive(Debug, PartialEq, Eq)]
pub struct Trunk {
    /// The next trunk.
    pub next: Option<PageNo>,
    /// The free pages that it names.
    pub leaves: Vec<PageNo>,
}

impl Trunk {
    /// Reads a trunk, unless it claims more leaves than it can hold.
    pub fn parse(page: &[u8]) -> Option<Self> {
        let leaves = (0..read_u32(page, 4)? as usize).map(|i| read_u32(page, 8 + 4 * i).map(PageNo));
        Some(Self {
            next: read_u32(page, 0).filter(|next| *next != 0).map(PageNo),
            leaves: leaves.collect::<Option<_>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_chain_names_each_free_page_once(pages in prop::collection::btree_set(2..5000u32, 0..400)) {
            let free: PageSet = pages.iter().collect();
            let mut named = Vec::new();
            let mut next = free.min().map(PageNo);
            while let Some(number) = next {
                let trunk = Trunk::parse(&page(&free, number, PageSize::new(512).unwrap())).unwrap();
                named.push(number.0);
                named.extend(trunk.leaves.iter().map(|leaf| leaf.0));
                next = trunk.next;
            }
            prop_assert_eq!(named, Vec::from_iter(pages));
        }
    }
}
