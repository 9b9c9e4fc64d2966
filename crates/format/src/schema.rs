//! Just enough of `sqlite_schema` to tell a user which table or index a page belongs to.

use std::collections::{HashSet, VecDeque};
use std::fmt;

use crate::btree::{Kind, Node, Tree};
use crate::collation::Encoding;
use crate::row::{Row, Value};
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
    let is_sound = node.kind() == Kind::Leaf(Tree::Table) && node.cells().is_some();
    let count = if is_sound { node.cell_count() } else { 0 };
    (0..count).filter_map(|index| entry(node.row(index)?)).collect()
}

/// After its rowid, a row has `type, name, tbl_name, rootpage, sql`. One with no tree has 0 for its root.
fn entry(row: Row<'_>) -> Option<Entry<'_>> {
    let mut values = row.values();
    match (values.nth(1)?, values.next()?, values.nth(1)?) {
        (
            Value::Text(kind) | Value::Blob(kind),
            Value::Text(name) | Value::Blob(name),
            Value::Integer(root @ 2..),
        ) => Some(Entry { root: PageNo(root.try_into().ok()?), kind, name }),
        _ => None,
    }
}
