//! SQLite's b-tree pages: what kind a page is, its cells, and the pages that it links to.
//!
//! A page doesn't say what it is. A b-tree page starts with a flag byte, and an overflow page with the
//! number of the next one, after which come a row's own bytes, which can look like anything. The two are
//! told apart only when those first four bytes can't be a page number. All else is [`Kind::Uncertain`].

use std::ops::Range;

use crate::integer::{push_varint, read_u16, read_u32, read_varint};
use crate::row::{Chain, Row};
use crate::{Page, PageNo, header};

/// SQLite's own limit on the depth of a tree.
pub const DEEPEST: usize = 20;

const INDEX_INTERIOR: u8 = 2;
pub(crate) const TABLE_INTERIOR: u8 = 5;
const INDEX_LEAF: u8 = 10;
const TABLE_LEAF: u8 = 13;
pub(crate) const LEAF_HEADER: usize = 8;
pub(crate) const INTERIOR_HEADER: usize = 12;
pub(crate) const LINK: usize = 4;
/// A cell takes at least the room of the free block that it may become.
pub(crate) const SMALLEST_CELL: usize = 4;

/// A page that is not what the page before it promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("page {0} is malformed; `PRAGMA integrity_check` says more")]
pub struct Malformed(pub PageNo);

/// What a page is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Children, and the dividers between them.
    Interior(Tree),
    /// Rows or index entries.
    Leaf(Tree),
    /// The tail of a long row.
    Overflow,
    /// Anything else. Only its bytes mean something.
    Uncertain,
}

/// The two sorts of b-tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tree {
    /// Keyed by rowid. Its dividers are bare keys.
    Table,
    /// An index or a WITHOUT ROWID table. Its dividers are whole entries, found nowhere else.
    Index,
}

/// A page, with what is needed to read it.
#[derive(Clone, Copy, Debug)]
pub struct Node<'a> {
    bytes: &'a [u8],
    /// Where the b-tree header is.
    start: usize,
    kind: Kind,
    count: u16,
}

/// One cell, without its child's number or any padding.
struct Cell {
    body: Range<usize>,
    /// Whether the body ends in the number of an overflow page.
    overflows: bool,
    rowid: Option<u64>,
    /// Where its record starts, and how long all of that is.
    record_start: usize,
    size: u64,
}

impl<'a> Node<'a> {
    /// Looks at a page of a file that has no page above `highest` and no reserved bytes.
    #[inline]
    pub fn new(number: PageNo, bytes: &'a [u8], highest: PageNo) -> Self {
        let start = if number == PageNo::FIRST { header::LENGTH } else { 0 };
        let may_overflow = start == 0 && read_u32(bytes, 0).is_some_and(|next| next <= highest.0);
        let kind = match (bytes.get(start), may_overflow) {
            // The smallest page, without the most bytes that it can reserve.
            _ if bytes.len() < 480 => Kind::Uncertain,
            (Some(&TABLE_INTERIOR), false) => Kind::Interior(Tree::Table),
            (Some(&INDEX_INTERIOR), false) => Kind::Interior(Tree::Index),
            (Some(&TABLE_LEAF), false) => Kind::Leaf(Tree::Table),
            (Some(&INDEX_LEAF), false) => Kind::Leaf(Tree::Index),
            (Some(&(TABLE_INTERIOR | INDEX_INTERIOR | TABLE_LEAF | INDEX_LEAF)), true) => Kind::Uncertain,
            (_, true) => Kind::Overflow,
            (_, false) => Kind::Uncertain,
        };
        let count = read_u16(bytes, start + 3).filter(|_| matches!(kind, Kind::Interior(_) | Kind::Leaf(_)));
        Self { bytes, start, kind, count: count.unwrap_or(0) as u16 }
    }

    /// Takes a page for what its first byte says. That is right for one that was reached through a b-tree. For
    /// any other it is a guess, which will do for scheduling and prefetching, but never for validation.
    #[inline]
    pub fn guess(number: PageNo, bytes: &'a [u8]) -> Self {
        Self::new(number, bytes, PageNo(0))
    }

    /// What the page is.
    #[inline]
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// Whether the page has children.
    #[inline]
    pub fn is_interior(&self) -> bool {
        matches!(self.kind, Kind::Interior(_))
    }

    /// The children in key order, as far as they can be read.
    #[inline]
    pub fn children(&self) -> impl Iterator<Item = PageNo> + use<'a> {
        let (bytes, (pointers, lowest)) = (self.bytes, self.pointers());
        let mut last = self.last_child().filter(|_| pointers.len() == self.cell_count());
        let mut pointers = if self.is_interior() { pointers.iter() } else { [].iter() };
        std::iter::from_fn(move || match pointers.next().map(|pair| u16::from_be_bytes(*pair).into()) {
            Some(at) => read_u32(bytes, at).filter(|_| at >= lowest).map(PageNo),
            None => last.take(),
        })
    }

    /// The offsets of its cells as far as they lie in the page, and the lowest that can be right.
    #[inline]
    fn pointers(&self) -> (&'a [[u8; 2]], usize) {
        let array = self.start + if self.is_interior() { INTERIOR_HEADER } else { LEAF_HEADER };
        let end = array + 2 * self.cell_count();
        (self.bytes.get(array..end.min(self.bytes.len())).unwrap_or_default().as_chunks().0, end)
    }

    /// How many cells a leaf has in common with a later version of it at their start, and then at their end.
    pub(crate) fn common_ends(&self, later: &Self) -> (usize, usize) {
        // Most cells stay where they are, in parts of the page that are untouched, and so need not be parsed.
        let (length, shift) = (self.bytes.len(), self.bytes.len().div_ceil(64).next_power_of_two().ilog2());
        let parts = self.bytes.chunks(1 << shift).zip(later.bytes.chunks(1 << shift));
        let touched = parts.enumerate().fold(0u64, |all, (part, (a, b))| all | u64::from(a != b) << part);
        let is_untouched = |at: usize| {
            let parts = (touched >> (at >> shift)).trailing_zeros() as usize;
            // After a size of one byte come at most a rowid, so many bytes, and a link.
            let end =
                if self.bytes[at] < 0x80 { at + 1 + 9 + usize::from(self.bytes[at]) + LINK } else { length };
            end <= ((at >> shift) + parts) << shift
        };
        let (old, new) = (self.pointers().0, later.pointers().0);
        let is_same = |&(a, b): &(usize, usize)| {
            let at = u16::from_be_bytes(old[a]).into();
            old[a] == new[b] && at < length && is_untouched(at) || self.has_same_cell(a, later, b)
        };
        if length != later.bytes.len() {
            return (0, 0);
        }
        let head = (0..old.len()).zip(0..new.len()).take_while(is_same).count();
        (head, (head..old.len()).rev().zip((head..new.len()).rev()).take_while(is_same).count())
    }

    #[inline(never)]
    fn has_same_cell(&self, index: usize, other: &Self, other_index: usize) -> bool {
        self.body(index).is_some_and(|body| other.has_body(other_index, body))
    }

    /// The child that holds the highest keys.
    pub fn last_child(&self) -> Option<PageNo> {
        read_u32(self.bytes, self.start + LEAF_HEADER).filter(|_| self.is_interior()).map(PageNo)
    }

    /// Each cell's body in key order: a row, an index entry or a divider. `None` if one is malformed, or if
    /// together they are longer than the page. So whatever is done to each byte of each cell is bounded.
    ///
    /// An index entry has the same body in a leaf as in an interior page.
    pub fn cells(&self) -> Option<Vec<&'a [u8]>> {
        let mut room = self.bytes.len();
        let body = |at| {
            let body = &self.bytes[self.cell(at)?.body];
            room = room.checked_sub(body.len())?;
            Some(body)
        };
        self.cell_offsets().map(body).collect()
    }

    /// The rowid in the body of a table leaf's cell, as it would stand in a divider.
    pub fn rowid_of(cell: &[u8]) -> Option<&[u8]> {
        let (_, start) = read_varint(cell, 0)?;
        cell.get(start..read_varint(cell, start)?.1)
    }

    /// How many cells the page says that it has.
    #[inline]
    pub fn cell_count(&self) -> usize {
        self.count.into()
    }

    /// Whether a leaf probably has no room for one more cell like those that it has. It is a guess, for prefetching.
    pub fn seems_full(&self) -> bool {
        let count = self.cell_count();
        count > 0 && 4 * self.free_bytes() * count < 5 * self.bytes.len()
    }

    /// How many bytes a leaf's header says are free, apart from fragments.
    pub fn free_bytes(&self) -> usize {
        let field = |at| read_u16(self.bytes, at).unwrap_or(0);
        let free_blocks = std::iter::successors(Some(field(self.start + 1)), |at| {
            Some(field(*at)).filter(|next| next > at)
        });
        let in_blocks: usize = free_blocks.take_while(|at| *at > 0).map(|at| field(at + 2)).sum();
        field(self.start + 5).saturating_sub(self.start + LEAF_HEADER + 2 * self.cell_count()) + in_blocks
    }

    /// The child before divider `index`, or the last one.
    #[inline]
    pub fn child(&self, index: usize) -> Option<PageNo> {
        if index >= self.cell_count() || !self.is_interior() {
            return self.last_child();
        }
        read_u32(self.bytes, self.cell_offset(index)).map(PageNo)
    }

    /// One of [`Node::cells`].
    #[inline]
    pub fn body(&self, index: usize) -> Option<&'a [u8]> {
        Some(&self.bytes[self.body_range(index)?])
    }

    /// Whether one of its cells has the body of a cell from a page of the same kind and size. A body says where it ends,
    /// so this one need not be parsed.
    #[inline]
    pub(crate) fn has_body(&self, index: usize, body: &[u8]) -> bool {
        let start = self.cell_offset(index) + if self.is_interior() { LINK } else { 0 };
        index < self.cell_count() && self.bytes.get(start..).is_some_and(|rest| rest.starts_with(body))
    }

    #[inline]
    pub(crate) fn body_range(&self, index: usize) -> Option<Range<usize>> {
        Some(self.cell(self.cell_offset(index)).filter(|_| index < self.cell_count())?.body)
    }

    /// A b-tree's page with zeros wherever it has neither a cell nor what SQLite needs to find those and its free space.
    pub fn without_remains(&self) -> Option<Vec<u8>> {
        matches!(self.kind, Kind::Interior(_) | Kind::Leaf(_)).then_some(())?;
        let mut page = vec![0; self.bytes.len()];
        let mut keep =
            |range: Range<usize>| self.bytes.get(range.clone()).map(|it| page[range].copy_from_slice(it));
        keep(
            0..self.start
                + if self.is_interior() { INTERIOR_HEADER } else { LEAF_HEADER }
                + 2 * self.cell_count(),
        )?;
        self.cell_offsets().try_for_each(|at| keep(at..self.cell(at)?.body.end))?;
        // Each free block begins with the place of the next, and its own length.
        let mut block = read_u16(self.bytes, self.start + 1)?;
        while block > 0 {
            keep(block..block + 4)?;
            block = read_u16(self.bytes, block).filter(|next| *next == 0 || *next > block)?;
        }
        Some(page)
    }

    /// A table's divider may be the rowid of a row that is gone. This is its place in the page, and bytes of the same length that
    /// do as well and tell only of `last`, which is the highest rowid before it.
    pub fn plain_divider(&self, index: usize, last: i64) -> Option<(usize, Vec<u8>)> {
        let place = self.body_range(index).filter(|_| self.kind == Kind::Interior(Tree::Table))?;
        let old = read_varint(self.bytes, place.start)?.0 as i64;
        let least_of_its_length = match place.len() {
            _ if old < 0 => i64::MIN,
            1 => 0,
            length => 1 << (7 * (length - 1)),
        };
        let (new, mut bytes) = (last.max(least_of_its_length), Vec::new());
        push_varint(&mut bytes, new as u64);
        (new <= old).then_some((place.start, bytes))
    }

    /// What one cell holds.
    #[inline]
    pub fn row(&self, index: usize) -> Option<Row<'a>> {
        let Cell { body, overflows, rowid, record_start, size } =
            self.cell(self.cell_offset(index)).filter(|_| index < self.cell_count())?;
        let end = if overflows { body.end - LINK } else { body.end };
        let overflow = overflows.then(|| {
            let pages = (size - (end - record_start) as u64).div_ceil((self.bytes.len() - LINK) as u64);
            Chain { first: self.follow(end), length: pages as u32 }
        });
        Some(Row { rowid: rowid.map(|id| id as i64), record: &self.bytes[record_start..end], size, overflow })
    }

    /// A binary search of some cells for the first whose row is not below a key. In an interior page that is also the
    /// place of the child to search next. `None` if it meets a malformed cell.
    #[inline]
    pub(crate) fn search<E>(
        &self,
        cells: Range<usize>,
        mut is_below: impl FnMut(Row<'a>) -> Result<bool, E>,
    ) -> Result<Option<usize>, E> {
        let Range { start: mut low, end: mut high } = cells;
        while low < high {
            let middle = low.midpoint(high);
            let Some(row) = self.row(middle) else { return Ok(None) };
            if is_below(row)? { low = middle + 1 } else { high = middle }
        }
        Ok(Some(low))
    }

    /// Where the page holds the number of another page. `None` if that can't be known.
    pub fn links(&self) -> Option<Vec<usize>> {
        match self.kind {
            Kind::Uncertain => None,
            Kind::Overflow => Some(vec![0]),
            Kind::Interior(_) | Kind::Leaf(_) => {
                let mut links: Vec<usize> = self.child_links().collect();
                for at in self.cell_offsets() {
                    let cell = self.cell(at)?;
                    links.extend(cell.overflows.then(|| cell.body.end - LINK));
                }
                Some(links)
            }
        }
    }

    /// The page that a link from [`Node::links`] leads to.
    pub fn follow(&self, link: usize) -> PageNo {
        PageNo(read_u32(self.bytes, link).unwrap_or(0))
    }

    /// The page taken apart, if it is a well-formed interior page other than page 1.
    pub fn interior(&self) -> Option<Interior<'a>> {
        let (Kind::Interior(tree), 0) = (self.kind, self.start) else { return None };
        let (children, dividers): (Vec<_>, _) = (self.children().collect(), self.cells()?);
        (children.len() == dividers.len() + 1).then_some(Interior { tree, children, dividers })
    }

    fn child_links(&self) -> impl Iterator<Item = usize> + use<'a> {
        let links = self.is_interior().then(|| self.cell_offsets().chain([self.start + LEAF_HEADER]));
        links.into_iter().flatten()
    }

    fn cell_offsets(&self) -> impl Iterator<Item = usize> + use<'a> {
        let (node, count) = (*self, self.cell_count());
        (0..count).map(move |index| node.cell_offset_among(count, index))
    }

    #[inline]
    fn cell_offset(&self, index: usize) -> usize {
        self.cell_offset_among(self.cell_count(), index)
    }

    /// A pointer array that runs off the page yields an offset that no cell can have.
    #[inline]
    fn cell_offset_among(&self, count: usize, index: usize) -> usize {
        let array = self.start + if self.is_interior() { INTERIOR_HEADER } else { LEAF_HEADER };
        read_u16(self.bytes, array + 2 * index)
            .filter(|at| *at >= array + 2 * count)
            .unwrap_or(self.bytes.len())
    }

    #[inline(always)]
    fn cell(&self, at: usize) -> Option<Cell> {
        let start = if self.is_interior() { at + LINK } else { at };
        let (size, end) = read_varint(self.bytes, start)?;
        let (tree, rowid, record_start) = match self.kind {
            Kind::Interior(Tree::Table) => {
                return Some(Cell {
                    body: start..end,
                    overflows: false,
                    rowid: Some(size),
                    record_start: end,
                    size,
                });
            }
            Kind::Leaf(Tree::Table) => {
                read_varint(self.bytes, end).map(|(rowid, end)| (Tree::Table, Some(rowid), end))?
            }
            _ => (Tree::Index, None, end),
        };
        let local = local_length(tree, size, self.bytes.len());
        let overflows = (local as u64) < size;
        let end = record_start + if overflows { local + LINK } else { local };
        (end <= self.bytes.len()).then_some(Cell { body: start..end, overflows, rowid, record_start, size })
    }
}

/// How many of a record's bytes stay in its cell. The rest go to overflow pages.
#[inline]
pub(crate) fn local_length(tree: Tree, record: u64, page_size: usize) -> usize {
    let size = page_size as u64;
    let most = if tree == Tree::Table { size - 35 } else { (size - 12) * 64 / 255 - 23 };
    if record <= most {
        return record as usize;
    }
    let least = (size - 12) * 32 / 255 - 23;
    let local = least + (record - least) % (size - LINK as u64);
    (if local <= most { local } else { least }) as usize
}

/// An interior page as what it means: `children[0] dividers[0] children[1] … children[n]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interior<'a> {
    /// The sort of tree that it belongs to.
    pub tree: Tree,
    /// One more than there are dividers.
    pub children: Vec<PageNo>,
    /// The bodies of its cells.
    pub dividers: Vec<&'a [u8]>,
}

impl Interior<'_> {
    /// Lays the page out, if it fits and has a divider, as SQLite demands.
    pub fn to_page(&self, size: usize) -> Option<Page> {
        let (last_child, children) = self.children.split_last()?;
        let flag = match self.tree {
            Tree::Table => TABLE_INTERIOR,
            Tree::Index => INDEX_INTERIOR,
        };
        let cells = children.iter().map(|child| Some(*child)).zip(self.dividers.iter().copied());
        let mut page = lay_out(flag, INTERIOR_HEADER, cells, size)?;
        write_link(&mut page, LEAF_HEADER, *last_child);
        Some(page.into())
    }
}

/// Lays a leaf out from the bodies of its cells, if they fit and there is one.
pub fn leaf_page(tree: Tree, cells: &[&[u8]], size: usize) -> Option<Page> {
    let flag = match tree {
        Tree::Table => TABLE_LEAF,
        Tree::Index => INDEX_LEAF,
    };
    lay_out(flag, LEAF_HEADER, cells.iter().map(|body| (None, *body)), size).map(Page::from)
}

/// A page with no gaps between its cells, each of which is a body and perhaps a child before it.
fn lay_out<'a>(
    flag: u8,
    header: usize,
    cells: impl ExactSizeIterator<Item = (Option<PageNo>, &'a [u8])>,
    size: usize,
) -> Option<Vec<u8>> {
    let (mut page, count, mut at) = (vec![0; size], Some(cells.len()).filter(|count| *count > 0)?, size);
    for (i, (child, body)) in cells.enumerate() {
        let link = child.map_or(0, |_| LINK);
        at = at.checked_sub(SMALLEST_CELL.max(link + body.len())).filter(|at| *at >= header + 2 * count)?;
        page[header + 2 * i..][..2].copy_from_slice(&(at as u16).to_be_bytes());
        child.inspect(|child| write_link(&mut page, at, *child));
        page[at + link..][..body.len()].copy_from_slice(body);
    }
    page[0] = flag;
    page[3..5].copy_from_slice(&(count as u16).to_be_bytes());
    page[5..7].copy_from_slice(&(at as u16).to_be_bytes());
    Some(page)
}

/// Points a link from [`Node::links`] at another page.
pub fn write_link(page: &mut [u8], link: usize, to: PageNo) {
    page[link..link + LINK].copy_from_slice(&to.0.to_be_bytes());
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const HIGHEST: PageNo = PageNo(1000);

    /// Noise with a plausible header, so that the parser gets far into it.
    fn almost_a_page() -> impl Strategy<Value = Vec<u8>> {
        let flag = prop::sample::select(vec![0, 1, INDEX_INTERIOR, TABLE_INTERIOR, INDEX_LEAF, TABLE_LEAF]);
        (flag, vec(any::<u8>(), 512), vec(0..530u16, 0..12)).prop_map(|(flag, mut page, offsets)| {
            let array = if flag < INDEX_LEAF { INTERIOR_HEADER } else { LEAF_HEADER };
            page[0] = flag;
            page[3..5].copy_from_slice(&(offsets.len() as u16).to_be_bytes());
            for (i, offset) in offsets.iter().enumerate() {
                page[array + 2 * i..][..2].copy_from_slice(&offset.to_be_bytes());
            }
            page
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn noise_is_parsed_within_its_bounds(mut page in almost_a_page(), number in 1..3u32) {
            let node = Node::new(PageNo(number), &page, HIGHEST);
            if let Some(interior) = node.interior() && let Some(rebuilt) = interior.to_page(512) {
                prop_assert_eq!(Node::new(PageNo(2), &rebuilt, HIGHEST).interior(), Some(interior));
            }
            for index in 0..=node.cell_count() {
                _ = (node.child(index), node.row(index).map(|row| row.values().count()));
            }
            for link in node.links().unwrap_or_default() {
                write_link(&mut page, link, HIGHEST);
            }
        }

        #[test]
        fn a_row_that_looks_like_a_b_tree_page_is_never_taken_for_one(
            mut page in almost_a_page(),
            next in any::<u32>(),
            above in 0..100u32,
        ) {
            write_link(&mut page, 0, PageNo(next));
            let kind = Node::new(PageNo(2), &page, PageNo(next.saturating_add(above))).kind();
            prop_assert!(matches!(kind, Kind::Overflow | Kind::Uncertain));
        }
    }
}
