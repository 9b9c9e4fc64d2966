//! Showing quickly that `integrity_check` would find nothing.
//!
//! SQLite looks each row up in each index, which is most of its time, and a seek for each if the file is not in memory. Here a
//! plain index is read once, in its order, and its entries must add up to the same hash as the table's rows. They must also take
//! just the bytes that those values need, since no query shows a field that an entry has too many.

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use pagefold_format::collation::Column;
use pagefold_format::record;
use pagefold_format::row::Value;
use pagefold_format::search::Datum;
use pagefold_inspect::sort_order;
use pagefold_inspect::value::{datum, identifier};
use rusqlite::Connection;

use super::{finding, open};

const MOST_THREADS: usize = 8;

enum Check {
    /// One of SQLite's.
    Pragma(String),
    Index(Index),
}

/// An index of stored columns, in a table with rowids.
struct Index {
    name: String,
    /// The query for its columns and then the rowid.
    select: String,
    order: Vec<Column>,
    /// Whether each field is stored as an integer if it is a whole real.
    packs_reals: Vec<bool>,
    is_unique: bool,
}

/// Anything but `true` shows nothing, and leaves the verdict to SQLite.
pub fn is_sound(db: &Connection, path: &Path) -> rusqlite::Result<bool> {
    let (checks, next) = (plan(db)?, AtomicUsize::new(0));
    let work = || {
        let mut own = std::iter::from_fn(|| checks.get(next.fetch_add(1, Relaxed)));
        open(path).is_ok_and(|db| own.all(|check| check.passes(&db) == Ok(true)))
    };
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS).min(checks.len());
    Ok(thread::scope(|scope| {
        Vec::from_iter((0..threads).map(|_| scope.spawn(work)))
            .into_iter()
            .all(|it| it.join().unwrap_or(false))
    }))
}

fn plan(db: &Connection) -> rusqlite::Result<Vec<Check>> {
    let mut checks = vec![Check::Pragma("quick_check(1)".into())];
    let mut tables = db.prepare(
        "SELECT name, type != 'virtual' AND NOT wr AND (SELECT * FROM pragma_encoding) = 'UTF-8' AND NOT EXISTS (
             SELECT 1 FROM pragma_table_xinfo(t.name) WHERE hidden OR lower(name) = '_rowid_')
         FROM pragma_table_list t WHERE schema = 'main' AND type != 'view'",
    )?;
    for table in tables.query_map([], |row| <(String, bool)>::try_from(row))? {
        let (table, is_plain) = table?;
        match if is_plain { plain_indexes(db, &table)? } else { None } {
            Some(indexes) => checks.extend(indexes.into_iter().map(Check::Index)),
            None => checks.push(Check::Pragma(super::check_of(&table))),
        }
    }
    Ok(checks)
}

/// `None` unless all of the table's are plain. A query shows only one copy of a column that an entry has twice.
fn plain_indexes(db: &Connection, table: &str) -> rusqlite::Result<Option<Vec<Index>>> {
    let mut list = db.prepare_cached("SELECT name, \"unique\", partial FROM pragma_index_list(?)")?;
    let mut fields = db.prepare_cached(
        "SELECT c.name, coll, desc, (type LIKE '%REAL%' OR type LIKE '%FLOA%' OR type LIKE '%DOUB%') IS 1
         FROM pragma_index_xinfo(?2) i LEFT JOIN pragma_table_info(?1) c
         ON c.cid = i.cid AND (NOT pk OR 'pk' IN (SELECT origin FROM pragma_index_list(?1))) WHERE key ORDER BY seqno",
    )?;
    let mut indexes = Vec::new();
    for index in list.query_map([table], |row| <(String, bool, bool)>::try_from(row))? {
        let ((name, is_unique, is_partial), mut columns, mut order) = (index?, Vec::new(), Vec::new());
        let mut packs_reals = Vec::new();
        for field in
            fields.query_map([table, &name], |row| <(Option<String>, String, bool, bool)>::try_from(row))?
        {
            let (column, collation, is_descending, is_real) = field?;
            let column = column.map(|it| identifier(&it)).filter(|it| !is_partial && !columns.contains(it));
            let Some((column, sort)) = column.zip(sort_order(&collation, is_descending)) else {
                return Ok(None);
            };
            columns.push(column);
            order.push(sort);
            packs_reals.push(is_real);
        }
        order.push(Column::default());
        packs_reals.push(false);
        let select = format!("SELECT {}, _rowid_ FROM {}", columns.join(", "), identifier(table));
        indexes.push(Index { name, select, order, packs_reals, is_unique });
    }
    Ok(Some(indexes))
}

impl Check {
    fn passes(&self, db: &Connection) -> rusqlite::Result<bool> {
        let index = match self {
            Self::Pragma(pragma) => return Ok(finding(db, pragma)?.is_none()),
            Self::Index(index) => index,
        };
        let (hasher, mut is_in_order, mut bytes) = (RandomState::new(), true, 0);
        let entries = format!("{} INDEXED BY {}", index.select, identifier(&index.name));
        let entries = sum(db, &entries, &hasher, |previous, entry| {
            is_in_order &= previous.is_empty() || index.allows(previous, entry);
            bytes += index.size_of(entry) as i64;
        })?;
        let stored = "SELECT payload FROM dbstat WHERE name = ? AND aggregate = 1";
        let stored: i64 = db.query_row(stored, [&index.name], |row| row.get(0))?;
        Ok(is_in_order
            && stored == bytes
            && entries == sum(db, &format!("{} NOT INDEXED", index.select), &hasher, |_, _| {})?)
    }
}

impl Index {
    /// The bytes of an entry's record.
    fn size_of(&self, entry: &[Datum]) -> usize {
        let stored = entry.iter().zip(&self.packs_reals).map(|(field, packs)| match *field {
            Datum::Real(real) if *packs && real.fract() == 0.0 => Value::Integer(real as i64),
            _ => field.as_value(),
        });
        record::encode(stored).len()
    }

    /// Whether one entry may come right before another.
    fn allows(&self, first: &[Datum], second: &[Datum]) -> bool {
        let compare = |at: usize| self.order[at].compare(&first[at].as_value(), &second[at].as_value());
        let is_twin = |at| self.is_unique && at == first.len() - 1 && !first.contains(&Datum::Null);
        let difference = (0..first.len()).map(|at| (at, compare(at))).find(|(_, order)| order.is_ne());
        difference.is_some_and(|(at, order)| order.is_lt() && !is_twin(at))
    }
}

/// A hash of a query's rows that does not depend on their order. `visit` is shown each after the one before it, or an empty one.
fn sum(
    db: &Connection,
    query: &str,
    hasher: &RandomState,
    mut visit: impl FnMut(&[Datum], &[Datum]),
) -> rusqlite::Result<u64> {
    let mut statement = db.prepare(query)?;
    let (width, mut rows) = (statement.column_count(), statement.query([])?);
    let (mut total, mut previous, mut values) = (0u64, Vec::new(), Vec::new());
    while let Some(row) = rows.next()? {
        values.clear();
        values.extend((0..width).map(|at| datum(row.get_ref_unwrap(at))));
        let hash = &mut hasher.build_hasher();
        values.iter().for_each(|value| match value {
            Datum::Null => 0u8.hash(hash),
            Datum::Integer(number) => (1u8, number).hash(hash),
            Datum::Real(number) => (2u8, number.to_bits()).hash(hash),
            Datum::Text(bytes) => (3u8, bytes).hash(hash),
            Datum::Blob(bytes) => (4u8, bytes).hash(hash),
        });
        total = total.wrapping_add(hash.finish());
        visit(&previous, &values);
        std::mem::swap(&mut previous, &mut values);
    }
    Ok(total)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const SAMPLE: &str = "PRAGMA page_size = 512; PRAGMA synchronous = OFF;
        CREATE TABLE t(id INTEGER PRIMARY KEY, a TEXT COLLATE NOCASE UNIQUE, b REAL, c);
        CREATE INDEX mixed ON t(c DESC, b); CREATE INDEX few ON t(b);
        WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 80)
        INSERT INTO t SELECT n, iif(n % 9, char(65 + n % 2 * 33) || n, NULL), n % 5, iif(n % 3, n * 0.5, zeroblob(n % 4)) FROM s;
        CREATE TABLE u(id INTEGER PRIMARY KEY, a); CREATE INDEX twice ON u(a, id); INSERT INTO u SELECT id, b FROM t;
        CREATE TABLE w(a PRIMARY KEY) WITHOUT ROWID; INSERT INTO w SELECT id FROM t;";

    #[test]
    fn a_file_passes_only_if_sqlites_own_check_finds_nothing() {
        let file = tempfile::NamedTempFile::new().unwrap();
        Connection::open(&file).unwrap().execute_batch(SAMPLE).unwrap();
        let (sound, mut random) = (fs::read(&file).unwrap(), fastrand::Rng::with_seed(1));
        let passes = || open(file.path()).is_ok_and(|db| is_sound(&db, file.path()) == Ok(true));
        assert!(passes());
        for _ in 0..600 {
            let (mut bytes, at) = (sound.clone(), random.usize(512..sound.len()));
            bytes[at] ^= 1 << random.u8(..8);
            fs::write(&file, bytes).unwrap();
            assert!(!passes() || finding(&open(file.path()).unwrap(), "integrity_check") == Ok(None), "{at}");
        }
        for definition in ["UNIQUE INDEX few ON t(b)", "INDEX few ON t(b DESC)", "INDEX few ON t(c)"] {
            fs::write(&file, &sound).unwrap();
            let lie = format!("UPDATE sqlite_schema SET sql = 'CREATE {definition}' WHERE name = 'few'");
            Connection::open(&file)
                .unwrap()
                .execute_batch(&format!("PRAGMA writable_schema = ON; {lie}"))
                .unwrap();
            assert!(!passes(), "{definition}");
        }
    }

    #[test]
    fn an_index_whose_entries_have_a_field_too_many_does_not_pass() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let passes_after = |sql| {
            Connection::open(&file).unwrap().execute_batch(sql).unwrap();
            is_sound(&open(file.path()).unwrap(), file.path()) == Ok(true)
        };
        assert!(passes_after(
            "CREATE TABLE t(a DOUBLE, b); CREATE INDEX early ON t(b, a);
             INSERT INTO t VALUES (0, 1.0), (1, 1), (-0.5, 1 << 40), (1e14, zeroblob(9000)), (1e17, 'x'), (9e999, NULL);
             CREATE INDEX late ON t(a, b); UPDATE t SET a = -a WHERE b != 1; CREATE TABLE empty(a UNIQUE)"
        ));
        assert!(!passes_after(
            "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '(a, b)', '(a)')"
        ));
    }
}
