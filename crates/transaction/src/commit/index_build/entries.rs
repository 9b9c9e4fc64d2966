//! Having SQLite itself say which entries some rows have in an index.
//!
//! Their records are put, byte for byte, in a scratch database that has the same table. The same statement then builds the
//! index there. So expressions, affinities, defaults and generated columns need not be understood here.

use bytes::Bytes;
use pagefold_format::btree::{Kind, Node, Tree};
use pagefold_format::header::{self, Header};
use pagefold_format::schema_table::{self, SchemaRow};
use pagefold_format::tree::{
    self, Action, BTree, Bound, Change, Column, Direction, Draft, Order, Pages, RowsUpTo, WorkBudget,
};
use pagefold_format::{Page, PageNo, PageSize, Shape, record};

use crate::{Context, Error, FileState};

/// In a larger file, the links in a page might not be told from its other bytes.
const MOST_PAGES: u32 = 1 << 24;

/// Runs one statement on a copy of a database's file, which may be empty, and returns the file that this leaves.
pub type RunInScratch = Box<dyn Fn(&[u8], &[u8]) -> Option<Vec<u8>> + Send>;

/// A `CREATE INDEX` that is a transaction of its own, and uses nothing of the application's.
pub struct IndexRecipe {
    /// Its text.
    pub sql: Vec<u8>,
    /// The root of its table.
    pub table: PageNo,
    /// How the index is sorted.
    pub order: Order,
    /// If it is UNIQUE, in how many columns.
    pub unique_columns: Option<usize>,
    /// The same SQLite that runs it.
    pub run: RunInScratch,
}

/// A recipe that has been seen to work.
pub struct EntryMaker {
    pub(super) recipe: IndexRecipe,
    /// A database with only the table, which is empty, and that table's root there.
    empty: Image,
    root: PageNo,
    /// The index's name.
    name: Vec<u8>,
}

/// A whole database.
struct Image {
    bytes: Bytes,
    page_size: PageSize,
}

impl EntryMaker {
    /// `None` if the index can't be built in a scratch database, or might come out otherwise there.
    pub fn new(
        recipe: IndexRecipe,
        file: &FileState,
        context: &mut dyn Context,
    ) -> Result<Option<Self>, Error> {
        let (first, shape) = (file.stored_page(PageNo::FIRST, context)?, file.snapshot.shape);
        if !first.is_some_and(|first| is_usual(&first)) || shape.page_count > MOST_PAGES {
            return Ok(None);
        }
        let schema = file.read_stored(context, |read| schema_table::rows(shape.page_size, read))?;
        let table = schema.into_iter().flatten().find(|row| row.root() == Some(recipe.table));
        Ok(table.and_then(|table| {
            let empty = Image::new((recipe.run)(&[], table.sql())?)?;
            let root = empty.root_of(table.name())?;
            let (before, mut after) =
                (empty.schema()?, Image::new((recipe.run)(&empty.bytes, &recipe.sql)?)?.schema()?);
            let name = after.pop().filter(|_| after == before)?.name().to_vec();
            Some(Self { recipe, empty, root, name })
        }))
    }

    /// The root of the table.
    pub fn table(&self) -> PageNo {
        self.recipe.table
    }

    pub(super) fn name(&self) -> &[u8] {
        &self.name
    }

    /// The entries of some rows of one version, each given by its rowid, if it has one, and its record. `None` if SQLite refuses.
    pub(super) fn entries(&self, rows: &[(i64, Bytes)]) -> Option<Vec<Bytes>> {
        let built = Image::new((self.recipe.run)(&self.table_of(rows)?, &self.recipe.sql)?)?;
        let (index, pages) = (
            BTree { root: built.root_of(&self.name)?, order: self.recipe.order.clone() },
            &mut built.pages(),
        );
        let (mut scan, mut entries) =
            (index.scan(&Bound::START, Direction::Forward, pages).ok()?, Vec::new());
        while let Some(entry) = scan.next(pages).ok()? {
            entries.push(Bytes::copy_from_slice(&entry.record(pages).ok()?));
        }
        Some(entries)
    }

    /// A database whose table has these rows.
    fn table_of(&self, rows: &[(i64, Bytes)]) -> Option<Vec<u8>> {
        let (mut bytes, page_size) = (self.empty.bytes.to_vec(), self.empty.page_size);
        // SQLite only goes through the table once, so any order will do. Each record has at least the columns of the key.
        let columns = rows.iter().map(|(_, record)| record::values(record).count()).min()?;
        let has_rowids =
            Node::guess(self.root, &self.empty.page(self.root).ok()?).kind() == Kind::Leaf(Tree::Table);
        let order =
            if has_rowids { Order::ROWID } else { std::iter::repeat_n(Column::default(), columns).collect() };
        let (tree, first_new) =
            (BTree { root: self.root, order }, (bytes.len() / page_size.bytes()) as u32 + 1);
        let mut draft =
            Draft::new(self.empty.pages(), page_size, (first_new..page_size.lock_page().0).map(PageNo));
        for (rowid, record) in rows {
            draft
                .apply(&Change {
                    tree: tree.clone(),
                    action: Action::Insert,
                    rowid: *rowid,
                    record: record.clone(),
                })
                .ok()?;
        }
        for (PageNo(number), (_, page)) in draft.finish().written {
            let end = number as usize * page.len();
            bytes.resize(bytes.len().max(end), 0);
            bytes[end - page.len()..end].copy_from_slice(&page);
        }
        let shape =
            Shape { page_size, page_count: (bytes.len() / page_size.bytes()) as u32, ..Shape::default() };
        header::stamp(&mut bytes, 1, &shape);
        Some(bytes)
    }
}

fn is_usual(first_page: &[u8]) -> bool {
    header::is_plain(first_page) && header::has_newest_format(first_page)
}

impl Image {
    fn new(bytes: Vec<u8>) -> Option<Self> {
        let header = Header::parse(&bytes).filter(|it| !it.is_opaque() && is_usual(&bytes))?;
        Some(Self { bytes: bytes.into(), page_size: header.page_size })
    }

    fn page(&self, PageNo(number): PageNo) -> Result<Page, tree::Error> {
        let end =
            Some(number as usize * self.page_size.bytes()).filter(|end| (1..=self.bytes.len()).contains(end));
        end.map(|end| self.bytes.slice(end - self.page_size.bytes()..end)).ok_or(tree::Error::Malformed)
    }

    fn pages(&self) -> impl Pages {
        RowsUpTo(u64::MAX, WorkBudget::UNLIMITED.on(|number| self.page(number)))
    }

    fn schema(&self) -> Option<Vec<SchemaRow>> {
        schema_table::rows(self.page_size, |number| self.page(number)).ok()
    }

    fn root_of(&self, name: &[u8]) -> Option<PageNo> {
        self.schema()?.iter().find(|row| row.name() == name)?.root()
    }
}
