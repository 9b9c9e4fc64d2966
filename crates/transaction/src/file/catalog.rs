//! What a large transaction must know of its schema: which pages are roots, and what it has to do with `sqlite_sequence`.
//!
//! SQLite itself uses only the rows of that table whose own tables it inserts into, drops or renames. If nothing else can have
//! looked at it, a commit depends on those rows alone, and other tables' ids may rise meanwhile.

use std::collections::BTreeSet;

use bytes::Bytes;
use pagefold_format::row::Value;
use pagefold_format::schema_table::{self, SchemaRow};
use pagefold_format::tree::{self, BTree, Bound, Direction, Edits, SequenceRow, WorkBudget};
use pagefold_format::{Page, PageNo, PageSet, header};
use pagefold_protocol::protection::{MOST_SEQUENCES, SequenceUse, UsedSequence};
use pagefold_protocol::transaction::Snapshot;

use super::{Context, FileState, read_trees};
use crate::Error;

const NAME: &[u8] = b"sqlite_sequence";
/// Its pages go with the commit itself. A larger table is validated by its pages.
const MOST_BYTES: usize = 256 << 10;

/// The snapshot's tables and indexes.
pub struct Catalog {
    /// Their roots.
    pub roots: PageSet,
    pub(super) sequences: Option<SequenceTable>,
}

/// `sqlite_sequence`, in a schema whose views, triggers and constraints do not use it.
pub struct SequenceTable {
    root: PageNo,
    /// The name and the root of each table that may have a row in it.
    tables: Vec<(Bytes, PageNo)>,
}

/// What makes a transaction's own version of it that of a later snapshot.
pub(super) struct Renewal {
    /// Its pages in both snapshots.
    pages: PageSet,
    edits: Edits,
}

/// One version of it.
#[derive(Default)]
struct Content {
    pages: PageSet,
    /// Each rowid, with its name and value.
    rows: Vec<(i64, (Bytes, i64))>,
}

/// Whether some SQL may show the rows of `sqlite_sequence`: by that name, or through `sqlite_dbpage` and its like.
pub fn may_show_sequences(sql: &[u8]) -> bool {
    // This is asked of every statement, and most have no q.
    let has_q = sql.iter().fold(false, |found, byte| found | byte.eq_ignore_ascii_case(&b'q'));
    has_q && (has_word(sql, NAME) || has_word(sql, b"sqlite_db"))
}

impl Catalog {
    /// `None` if the file's pages are not understood.
    pub(super) fn read(file: &FileState, context: &mut dyn Context) -> Result<Option<Self>, Error> {
        let first =
            if file.snapshot.shape.page_count > 0 { file.stored_page(PageNo::FIRST, context)? } else { None };
        let is_understood = |it: &Page| header::Header::parse(it).is_some_and(|it| !it.is_opaque());
        let Some(first) = first.filter(is_understood) else { return Ok(None) };
        let schema =
            file.read_stored(context, |read| schema_table::rows(file.snapshot.shape.page_size, read))?;
        Ok(schema.map(|schema| {
            let (own, others): (Vec<_>, Vec<_>) = schema.iter().partition(|row| row.name() == NAME);
            let is_private =
                header::is_plain(&first) && !others.iter().any(|row| may_show_sequences(row.sql()));
            let root = own.first().and_then(|row| row.root()).filter(|_| is_private);
            Self {
                roots: schema.iter().filter_map(|row| Some(row.root()?.0)).collect(),
                sequences: root.map(|root| SequenceTable { root, tables: counted_tables(&schema) }),
            }
        }))
    }
}

fn has_word(sql: &[u8], word: &[u8]) -> bool {
    sql.windows(word.len()).any(|it| it.eq_ignore_ascii_case(word))
}

fn counted_tables(schema: &[SchemaRow]) -> Vec<(Bytes, PageNo)> {
    let counted = schema.iter().filter(|row| has_word(row.sql(), b"autoincrement"));
    counted.filter_map(|row| Some((Bytes::copy_from_slice(row.name()), row.root()?))).collect()
}

impl SequenceTable {
    /// Its root.
    pub fn root(&self) -> PageNo {
        self.root
    }

    /// Its pages in the snapshot.
    pub fn pages(&self, file: &FileState, context: &mut dyn Context) -> Result<PageSet, Error> {
        Ok(file.read_stored(context, |read| self.content(read))?.unwrap_or_default().pages)
    }

    /// What a transaction that has read these pages depends on, and changes. `None` if that can't be said in rows.
    pub(crate) fn used_by(
        &self,
        file: &FileState,
        reads: &PageSet,
        context: &mut dyn Context,
    ) -> Result<Option<SequenceUse>, Error> {
        if !reads.contains(self.root.0) {
            return Ok(None);
        }
        let stored = file.read_stored(context, |read| self.content(read))?;
        let own = file.read_own(context, |read| self.content(read))?;
        let schema =
            file.read_own(context, |read| schema_table::rows(file.snapshot.shape.page_size, read))?;
        let (Some(stored), Some(own), Some(schema)) = (stored, own, schema) else { return Ok(None) };

        // A table that has got or lost a name would have had a row changed, had there been one.
        let tables = counted_tables(&schema);
        let is_used =
            |root: PageNo| reads.contains(root.0) && file.sparing_statements().all(|it| it.table != root);
        let old = self.tables.iter().filter(|it| is_used(it.1) || !tables.contains(it));
        let new = tables.iter().filter(|it| !self.tables.contains(it));
        // An insert of no rows leaves its table unread, and still adds that table's row if it is missing.
        let written = own.rows.iter().filter(|(rowid, row)| stored.row(*rowid) != Some(row));
        let sought: BTreeSet<_> =
            old.chain(new).map(|(name, _)| name).chain(written.map(|(_, (name, _))| name)).collect();
        let mut rows = Vec::new();
        for (rowid, row @ (name, value)) in &stored.rows {
            let after = own.row(*rowid);
            if after != Some(row) || sought.contains(&name) {
                rows.push(UsedSequence { name: name.clone(), before: Some(*value), after: after.cloned() });
            }
        }
        let is_missing = |name: &&Bytes| stored.rows.iter().all(|(_, (other, _))| other != *name);
        let missing = sought.into_iter().filter(is_missing);
        rows.extend(missing.map(|name| UsedSequence { name: name.clone(), before: None, after: None }));
        let added: Vec<_> =
            own.rows.into_iter().filter(|(rowid, _)| stored.row(*rowid).is_none()).map(|it| it.1).collect();
        let is_plain = stored.pages == own.pages && rows.len() + added.len() <= MOST_SEQUENCES;
        Ok(is_plain.then_some(SequenceUse { root: self.root, pages: own.pages, rows, added }))
    }

    /// `None` if a row that the transaction depends on differs in the later snapshot.
    pub(super) fn renewal(
        &self,
        file: &FileState,
        later: Snapshot,
        context: &mut dyn Context,
    ) -> Result<Option<Renewal>, Error> {
        let Some(used) = self.used_by(file, file.read_set.reads(), context)? else { return Ok(None) };
        let rebased = self.rebase(file, &used, later, context)?;
        Ok(rebased.map(|(pages, edits)| Renewal { pages: pages | used.pages, edits }))
    }

    /// Its pages in a later snapshot, and what a transaction's changes make of them. `None` as for [`Self::renewal`].
    pub(crate) fn rebase(
        &self,
        file: &FileState,
        used: &SequenceUse,
        later: Snapshot,
        context: &mut dyn Context,
    ) -> Result<Option<(PageSet, Edits)>, Error> {
        let names = file.read_stored(context, |read| {
            SequenceRow::names(self.root, &mut WorkBudget::UNLIMITED.on(read))
        })?;
        let Some(names) = names else { return Ok(None) };
        read_trees(
            |number| context.page_of(later, number),
            |read| {
                let Content { pages, rows } = self.content(&mut *read)?;
                // A new row that has no table may have the name of one that the transaction has made and dropped.
                if rows
                    .iter()
                    .skip(names.len())
                    .any(|(_, (name, _))| self.tables.iter().all(|it| it.0 != name))
                {
                    return Err(tree::Error::Mismatch);
                }
                Ok((pages, used.edits(&names, WorkBudget::UNLIMITED.on(read), later.shape.page_size)?))
            },
        )
    }

    /// Fails unless each row has a name of its own and an integer, as SQLite leaves them.
    fn content(
        &self,
        mut read: impl FnMut(PageNo) -> Result<Page, tree::Error>,
    ) -> Result<Content, tree::Error> {
        let Content { pages: mut numbers, mut rows } = Content::default();
        let mut pages = WorkBudget::UNLIMITED.on(|number: PageNo| {
            let page = read(number)?;
            numbers.insert(number.0);
            if numbers.len() as usize * page.len() > MOST_BYTES {
                Err(tree::Error::TooLarge)
            } else {
                Ok(page)
            }
        });
        let (mut scan, mut names) = (
            BTree::table(self.root).scan(&Bound::START, Direction::Forward, &mut pages)?,
            foldhash::HashSet::default(),
        );
        while let Some(entry) = scan.next(&mut pages)? {
            let row = entry.row();
            match row.values().collect::<Vec<_>>()[..] {
                [Value::Integer(rowid), Value::Text(name), Value::Integer(value)]
                    if row.overflow.is_none() && names.insert(entry.share(name)) =>
                {
                    rows.push((rowid, (entry.share(name), value)))
                }
                _ => return Err(tree::Error::Malformed),
            }
        }
        drop(pages);
        Ok(Content { pages: numbers, rows })
    }
}

impl Renewal {
    pub(super) fn install(self, file: &mut FileState) -> Result<(), Error> {
        file.read_set.renew(&self.pages);
        self.pages.iter().for_each(|number| file.write_set.blocks.remove(PageNo(number)));
        self.edits
            .written
            .into_iter()
            .try_for_each(|(number, (_, page))| file.write_set.blocks.insert(number, page))
    }
}

impl Content {
    fn row(&self, rowid: i64) -> Option<&(Bytes, i64)> {
        self.rows.binary_search_by_key(&rowid, |(own, _)| *own).ok().map(|place| &self.rows[place].1)
    }
}
