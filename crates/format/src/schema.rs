//! Just enough of `sqlite_schema` to tell a user which table or index a page belongs to.

use crate::btree::{Node, read_varint};
use crate::{Page, PageNo};

/// A schema with a cycle in it is searched no further than this.
const MOST_PAGES: usize = 10_000;

/// The tree whose root is `root`, in words such as `table bookings`, if `read` has the pages that say so.
pub fn describe(root: PageNo, mut read: impl FnMut(PageNo) -> Option<Page>) -> Option<String> {
    if root == PageNo::FIRST {
        return Some("the schema".into());
    }
    let mut unread = vec![PageNo::FIRST];
    for _ in 0..MOST_PAGES {
        let number = unread.pop()?;
        let Some(page) = read(number) else { continue };
        let node = Node::guess(number, &page);
        unread.extend(node.children());
        let rows = node.cells().filter(|_| !node.is_interior()).unwrap_or_default();
        if let Some((_, words)) = rows.into_iter().filter_map(parse_row).find(|(page, _)| *page == root) {
            return Some(words);
        }
    }
    None
}

/// The roots that one page of the schema names.
pub fn roots(node: &Node<'_>) -> Vec<PageNo> {
    let rows = node.cells().filter(|_| !node.is_interior()).unwrap_or_default();
    rows.into_iter().filter_map(parse_row).map(|(root, _)| root).collect()
}

/// A row's columns are `type, name, tbl_name, rootpage, sql`.
fn parse_row(cell: &[u8]) -> Option<(PageNo, String)> {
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
    Some((PageNo(root), format!("{} {}", String::from_utf8_lossy(kind), String::from_utf8_lossy(name))))
}
