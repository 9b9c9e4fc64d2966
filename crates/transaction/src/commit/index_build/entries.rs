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

use crate::file::RunInScratch;
use crate::{Context, Error, FileState, IndexKey, IndexRecipe, Plan};

/// In a larger file, the links in a page might not be told from its other bytes.
const MOST_PAGES: u32 = 1 << 24;

/// An index that has been seen to be built in a scratch database.
pub struct EntryMaker {
    run: RunInScratch,
    sql: Vec<u8>,
    /// A database with only the table, which is empty, and that table's root there.
    empty: Image,
    root: PageNo,
    /// The table's real root.
    pub(super) table: PageNo,
    pub(super) name: Vec<u8>,
    pub(super) key: IndexKey,
}

/// A whole database.
struct Image {
    bytes: Bytes,
    page_size: PageSize,
}

impl IndexRecipe {
    /// False if its table is new, or if the index can't be built in a scratch database, or might come out otherwise there.
    pub fn is_promising(&self, file: &FileState, context: &mut dyn Context) -> Result<bool, Error> {
        let (first, shape) = (file.stored_page(PageNo::FIRST, context)?, file.snapshot.shape);
        if !first.is_some_and(|first| is_usual(&first)) || shape.page_count > MOST_PAGES {
            return Ok(false);
        }
        if self.is_drop {
            return Ok(true);
        }
        let schema = file.read_stored(context, |read| schema_table::rows(shape.page_size, read))?;
        let table = schema.into_iter().flatten().find(|row| row.root() == Some(self.table));
        Ok(table.is_some_and(|table| match self.is_lone {
            true => EntryMaker::new(&self.run, &table, &self.sql).is_some(),
            // The transaction may have added a column, which SQLite writes to the file only as it commits.
            false => (self.run)(&[], table.sql()).is_some(),
        }))
    }
}

impl Plan {
    /// Its new indexes of spared tables. There are none if they could not catch up, and it must go like any other commit.
    pub(super) fn online_indexes(
        &self,
        file: &FileState,
        context: &mut dyn Context,
    ) -> Result<Vec<EntryMaker>, Error> {
        let Some(IndexRecipe { run, .. }) = file.sparing_statements().next() else { return Ok(Vec::new()) };
        let page_size = self.header.page_size;
        let stored = file.read_stored(context, |read| schema_table::rows(page_size, read))?;
        let own = file.read_own(context, |read| schema_table::rows(page_size, read))?;
        let (Some(stored), Some(own), Some(spared)) = (stored, own, file.spared()) else {
            return Ok(Vec::new());
        };
        let mut tables: Vec<_> = file.sparing_statements().map(|recipe| recipe.table).collect();
        if !self.may_discard(tables.len()) {
            return Ok(Vec::new());
        }
        let mut makers = Vec::new();
        for index in own.iter().filter(|row| row.kind() == b"index" && !stored.contains(row)) {
            let table = own.iter().find(|row| row.kind() == b"table" && row.name() == index.table());
            let is_spared =
                |it: &&SchemaRow| file.sparing_statements().any(|recipe| Some(recipe.table) == it.root());
            // An older index gets another row when one of its columns is renamed, but keeps its pages.
            let root = index.root().filter(|root| file.write_set.blocks.numbers().contains(root.0));
            let Some((table, root)) = table.filter(is_spared).zip(root) else { continue };
            let statement = tables.iter().position(|root| Some(*root) == table.root());
            match statement.zip(EntryMaker::new(run, table, index.sql())) {
                Some((statement, maker)) if !spared.is_used_otherwise(root) => {
                    tables.swap_remove(statement);
                    makers.push(maker);
                }
                _ => return Ok(Vec::new()),
            }
        }
        // A statement that has left no index may have failed, and so has told the application something of the rows.
        Ok(if tables.is_empty() { makers } else { Vec::new() })
    }
}

impl EntryMaker {
    fn new(run: &RunInScratch, table: &SchemaRow, sql: &[u8]) -> Option<Self> {
        let empty = Image::new(run(&[], table.sql())?.0)?;
        let (root, (built, key)) = (empty.root_of(table.name())?, run(&empty.bytes, sql)?);
        let (before, mut after) = (empty.schema()?, Image::new(built)?.schema()?);
        let name = after.pop().filter(|_| after == before)?.name().to_vec();
        Some(Self { run: run.clone(), sql: sql.to_vec(), empty, root, table: table.root()?, name, key: key? })
    }

    /// The entries of some rows of one version, each given by its rowid, if it has one, and its record. `None` if SQLite refuses.
    pub(super) fn entries(&self, rows: &[(i64, Bytes)]) -> Option<Vec<Bytes>> {
        let built = Image::new((self.run)(&self.table_of(rows)?, &self.sql)?.0)?;
        let (index, pages) =
            (BTree { root: built.root_of(&self.name)?, order: self.key.order.clone() }, &mut built.pages());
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
