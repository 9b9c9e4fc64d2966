//! The rows of `sqlite_schema`, whole, and changing the roots that they name.
//!
//! Its root is page 1, which begins with the file's header. So the code for trees is shown that page without the header,
//! and under the number of the lock page, which no tree can have.

use bytes::Bytes;

use crate::btree::{INTERIOR_HEADER, LEAF_HEADER, Node, TABLE_INTERIOR, Tree, leaf_page, write_link};
use crate::row::Value;
use crate::tree::{
    Action, BTree, Bound, Change, Direction, Draft, Edits, Error, Pages, RowsUpTo, WorkBudget,
};
use crate::{Page, PageNo, PageSize, header, record};

/// A row has `type, name, tbl_name, rootpage, sql`.
const ROOT_COLUMN: usize = 3;

/// A table, an index, a view or a trigger. Its texts are in the database's encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SchemaRow {
    rowid: i64,
    record: Bytes,
}

impl SchemaRow {
    /// `ALTER TABLE` keeps it, and `VACUUM` may lower it.
    pub fn rowid(&self) -> i64 {
        self.rowid
    }

    /// Which of the four it is.
    pub fn kind(&self) -> &[u8] {
        self.text(0)
    }

    /// Its name.
    pub fn name(&self) -> &[u8] {
        self.text(1)
    }

    /// The name of the table that it belongs to.
    pub fn table(&self) -> &[u8] {
        self.text(2)
    }

    /// The statement that makes it. It is empty for an index that a constraint has made.
    pub fn sql(&self) -> &[u8] {
        self.text(4)
    }

    /// The root of its tree, if it has one.
    pub fn root(&self) -> Option<PageNo> {
        let Value::Integer(root @ 2..) = record::values(&self.record).nth(ROOT_COLUMN)? else { return None };
        Some(PageNo(root.try_into().ok()?))
    }

    /// The same row with another root.
    pub fn with_root(&self, root: PageNo) -> Self {
        let replace =
            |(place, value)| if place == ROOT_COLUMN { Value::Integer(root.0.into()) } else { value };
        Self {
            rowid: self.rowid,
            record: record::encode(record::values(&self.record).enumerate().map(replace)),
        }
    }

    fn text(&self, column: usize) -> &[u8] {
        match record::values(&self.record).nth(column) {
            Some(Value::Text(text) | Value::Blob(text)) => text,
            _ => &[],
        }
    }
}

/// All rows of the schema, in a database with no reserved bytes.
pub fn rows(
    page_size: PageSize,
    read: impl FnMut(PageNo) -> Result<Page, Error>,
) -> Result<Vec<SchemaRow>, Error> {
    let (tree, mut pages, _) = open(page_size, read)?;
    let (mut scan, mut rows) = (tree.scan(&Bound::START, Direction::Forward, &mut pages)?, Vec::new());
    while let Some(entry) = scan.next(&mut pages)? {
        let rowid =
            entry.row().rowid.filter(|it| rows.last().is_none_or(|last: &SchemaRow| last.rowid < *it));
        rows.push(SchemaRow { rowid: rowid.ok_or(Error::Malformed)?, record: entry.record(&mut pages)? });
    }
    Ok(rows)
}

/// The pages that it takes to replace some of those rows. New ones are numbered from `vacancies`.
pub fn replace(
    rows: &[SchemaRow],
    page_size: PageSize,
    read: impl FnMut(PageNo) -> Result<Page, Error>,
    mut vacancies: impl Iterator<Item = PageNo>,
) -> Result<Edits, Error> {
    let (tree, pages, first) = open(page_size, read)?;
    let mut draft = Draft::new(pages, page_size, &mut vacancies).leaving_sparse_pages();
    for SchemaRow { rowid, record } in rows {
        draft.apply(&Change {
            tree: tree.clone(),
            action: Action::Update,
            rowid: *rowid,
            record: record.clone(),
        })?;
    }
    let mut edits = draft.finish();
    if let Some((_, root)) = edits.written.remove(&page_size.lock_page()) {
        let page = match behind_header(&root, &first) {
            Some(page) => page,
            None => {
                let child = vacancies.next().ok_or(Error::TooLarge)?;
                edits.written.insert(child, (None, root));
                above(child, &first)
            }
        };
        edits.written.insert(PageNo::FIRST, (Some(first), page));
    }
    Ok(edits)
}

/// The schema as an ordinary tree, its pages, and page 1 as it really is.
fn open(
    page_size: PageSize,
    mut read: impl FnMut(PageNo) -> Result<Page, Error>,
) -> Result<(BTree, impl Pages, Page), Error> {
    let (first, alias) = (read(PageNo::FIRST)?, page_size.lock_page());
    let node = Node::guess(PageNo::FIRST, &first);
    let (mut bare, length) = (first.to_vec(), pointers_end(&node));
    if first.len() != page_size.bytes() || header::LENGTH + length > first.len() {
        return Err(Error::Malformed);
    }
    bare.copy_within(header::LENGTH..header::LENGTH + length, 0);
    bare[length..][..header::LENGTH].fill(0);
    let (bare, root) =
        (Page::from(bare), node.last_child().filter(|_| node.cell_count() == 0).unwrap_or(alias));
    let pages =
        WorkBudget::UNLIMITED.on(move |number| if number == alias { Ok(bare.clone()) } else { read(number) });
    Ok((BTree::table(root), RowsUpTo(u64::MAX, pages), first))
}

/// How many bytes a page's own header and the pointers to its cells take.
fn pointers_end(node: &Node<'_>) -> usize {
    2 * node.cell_count() + if node.is_interior() { INTERIOR_HEADER } else { LEAF_HEADER }
}

/// A page 1 with the file's header from `first` and the cells of `root`, if there is room for both.
fn behind_header(root: &Page, first: &Page) -> Option<Page> {
    let node = Node::guess(PageNo(0), root);
    let packed = match node.interior() {
        Some(interior) => interior.to_page(root.len() - header::LENGTH).and(interior.to_page(root.len())),
        None => {
            let cells = node.cells()?;
            leaf_page(Tree::Table, &cells, root.len() - header::LENGTH).and(leaf_page(
                Tree::Table,
                &cells,
                root.len(),
            ))
        }
    }?;
    let length = pointers_end(&node);
    Some([&first[..header::LENGTH], &packed[..length], &packed[length + header::LENGTH..]].concat().into())
}

/// A page 1 with no cell and one child, as SQLite makes it when the header leaves too little room.
fn above(child: PageNo, first: &Page) -> Page {
    let mut page = first[..header::LENGTH].to_vec();
    page.resize(first.len(), 0);
    page[header::LENGTH] = TABLE_INTERIOR;
    // The cells begin at the page's end, which is written as 0 in the largest pages.
    page[header::LENGTH + 5..][..2].copy_from_slice(&(first.len() as u16).to_be_bytes());
    write_link(&mut page, header::LENGTH + LEAF_HEADER, child);
    page.into()
}
