//! Just enough of `sqlite_schema` to tell a user which table or index a page belongs to.

use std::collections::{HashSet, VecDeque};
use std::fmt;

use crate::btree::Node;
use crate::collation::Encoding;
use crate::integer::read_varint;
use crate::{Page, PageNo};

/// No more of a schema than this is searched.
const MOST_BYTES: usize = 16 << 20;
/// A longer name is cut short.
const LONGEST_NAME: usize = 200;

/// A table or an index. It is shown in words such as `table bookings`.
pub struct Entry<'a> {
    /// Its tree's root.
    pub root: PageNo,
    kind: &'a [u8],
    name: &'a [u8],
}

impl fmt::Display for Entry<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The kind is a word in ASCII, so it shows the encoding where page 1 is not at hand.
        let encoding = match self.kind {
            [_, 0, ..] => Encoding::Utf16Le,
            [0, ..] => Encoding::Utf16Be,
            _ => Encoding::Utf8,
        };
        let [kind, name] =
            [self.kind, self.name].map(|text| encoding.decode(&text[..text.len().min(LONGEST_NAME)]));
        write!(f, "{} {}", String::from_utf8_lossy(&kind), String::from_utf8_lossy(&name))
    }
}

/// A walk through the schema's tree, for a caller that reads the pages. It names no page twice, and comes to an
/// end however large or tangled the tree is.
pub struct Walk {
    unread: VecDeque<PageNo>,
    seen: HashSet<PageNo>,
}

impl Default for Walk {
    fn default() -> Self {
        Self { unread: [PageNo::FIRST].into(), seen: [PageNo::FIRST].into() }
    }
}

impl Walk {
    /// The next page to read.
    pub fn next_page(&mut self) -> Option<PageNo> {
        self.unread.pop_front()
    }

    /// Takes a page that was named, and returns its entries.
    pub fn visit<'a>(&mut self, number: PageNo, page: &'a [u8]) -> Vec<Entry<'a>> {
        let node = Node::guess(number, page);
        let room = (MOST_BYTES / page.len().max(1)).saturating_sub(self.seen.len());
        self.unread.extend(node.children().filter(|child| self.seen.insert(*child)).take(room));
        entries(&node)
    }
}

/// The tree whose root is `root`, in words, if `read` has the pages that say so.
pub fn describe(root: PageNo, mut read: impl FnMut(PageNo) -> Option<Page>) -> Option<String> {
    if root == PageNo::FIRST {
        return Some("the schema".into());
    }
    let mut walk = Walk::default();
    loop {
        let number = walk.next_page()?;
        let Some(page) = read(number) else { continue };
        if let Some(entry) = walk.visit(number, &page).iter().find(|entry| entry.root == root) {
            return Some(entry.to_string());
        }
    }
}

/// The tables and indexes that one page of the schema names.
pub fn entries<'a>(node: &Node<'a>) -> Vec<Entry<'a>> {
    let rows = node.cells().filter(|_| !node.is_interior()).unwrap_or_default();
    rows.into_iter().filter_map(parse_row).collect()
}

/// A row's columns are `type, name, tbl_name, rootpage, sql`.
fn parse_row(cell: &[u8]) -> Option<Entry<'_>> {
    let (_, after_size) = read_varint(cell, 0)?;
    let (_, after_rowid) = read_varint(cell, after_size)?;
    let record = &cell[after_rowid..];
    let (header_size, mut at) = read_varint(record, 0)?;
    let mut values = record.get(usize::try_from(header_size).ok()?..)?;
    let mut column = || {
        let serial_type;
        (serial_type, at) = read_varint(record, at)?;
        let size = match serial_type {
            1..=4 => serial_type,
            13.. => (serial_type - 12) / 2,
            _ => return None,
        };
        values.split_off(..usize::try_from(size).ok()?)
    };
    let (kind, name, _, root) = (column()?, column()?, column()?, column()?);
    let root = root.iter().fold(0u32, |number, byte| number << 8 | u32::from(*byte));
    Some(Entry { root: PageNo(root), kind, name })
}
