//! Clearing the bytes of a page that mean nothing, where SQLite leaves what has been deleted.
//!
//! None of this is for a file with reserved bytes or pointer maps.

use crate::btree::{INTERIOR_HEADER, Kind, LEAF_HEADER, LINK, Node};
use crate::{Page, PageNo, header};

/// A b-tree page with only its header, its cells and its list of free blocks, unless it has nothing else. `highest` is as in
/// [`Node::new`]. A page of any other kind is left alone, and so is one that is malformed.
pub fn zero_unused(number: PageNo, page: &[u8], highest: PageNo) -> Option<Page> {
    let node = Node::new(number, page, highest);
    let (header, link) = match node.kind() {
        Kind::Interior(_) => (INTERIOR_HEADER, LINK),
        Kind::Leaf(_) => (LEAF_HEADER, 0),
        Kind::Overflow | Kind::Uncertain => return None,
    };
    let start = if number == PageNo::FIRST { header::LENGTH } else { 0 };
    let mut zeroed = vec![0; page.len()];
    let mut keep =
        |from: usize, to: usize| page.get(from..to).map(|bytes| zeroed[from..to].copy_from_slice(bytes));
    keep(0, start + header + 2 * node.cell_count())?;
    node.cells()?;
    for index in 0..node.cell_count() {
        let body = node.body_range(index)?;
        keep(body.start - link, body.end)?;
    }
    let field = |at: usize| usize::from(u16::from_be_bytes([page[at], page[at + 1]]));
    let (mut last, mut free_block) = (0, field(start + 1));
    while free_block > 0 {
        // It begins with the place of the next, and its own length.
        keep(free_block, free_block + 4).filter(|()| free_block > last)?;
        (last, free_block) = (free_block, field(free_block));
    }
    (zeroed != page).then(|| zeroed.into())
}

/// The last page of each of a b-tree page's overflow chains, and how many of its bytes are in use, if the others are not
/// all zero. It passes over the chains of which `read` lacks a page.
pub fn unclean_ends<E>(
    node: Node,
    mut read: impl FnMut(PageNo) -> Result<Option<Page>, E>,
) -> Result<Vec<(PageNo, usize)>, E> {
    let mut ends = Vec::new();
    for row in (0..node.cell_count()).filter_map(|index| node.row(index)) {
        let Some(chain) = row.overflow else { continue };
        let (mut number, mut left) = (chain.first, row.size as usize - row.record.len());
        while let Some(page) = read(number)? {
            if LINK + left <= page.len() {
                ends.extend(
                    page[LINK + left..].iter().any(|byte| *byte != 0).then_some((number, LINK + left)),
                );
                break;
            }
            (number, left) = (Node::guess(number, &page).follow(0), left - (page.len() - LINK));
        }
    }
    Ok(ends)
}

/// A page with only its first bytes.
pub fn zero_after(page: &[u8], used: usize) -> Page {
    let mut zeroed = page[..used].to_vec();
    zeroed.resize(page.len(), 0);
    zeroed.into()
}
