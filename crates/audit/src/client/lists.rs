//! Lists of elements, stored in SQL in four ways so that every kind of b-tree page is exercised.
//!
//! A list is the elements of its rows, in order. Each row is padded with bytes that follow from its last
//! element, so that pages split and overflow, and a stale overflow page is noticed.

use rusqlite::{Connection, Error, Result, ffi, params};

use crate::record::{Element, Key, Lists, Migrated};

/// Creates the tables.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS inline(key INTEGER PRIMARY KEY, pad BLOB, elements TEXT);
    CREATE TABLE IF NOT EXISTS serial(id INTEGER PRIMARY KEY, key INTEGER, elements TEXT, pad BLOB);
    CREATE INDEX IF NOT EXISTS serial_by_key ON serial(key);
    CREATE TABLE IF NOT EXISTS clustered(key INTEGER, place INTEGER, elements TEXT, pad BLOB,
        PRIMARY KEY(key, place)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS scattered(id INTEGER PRIMARY KEY, key INTEGER, place INTEGER,
        elements TEXT, pad BLOB, UNIQUE(key, place));";

/// What a tenant has besides, for its migrations to leave their effects in.
pub const TENANT_SCHEMA: &str = "CREATE TABLE IF NOT EXISTS effects(file INTEGER)";

struct Table {
    name: &'static str,
    order: &'static str,
    /// One statement, so that it can run in autocommit mode. It takes the key, the elements and the padding.
    append: &'static str,
}

const TABLES: [Table; 4] = [
    Table {
        name: "inline",
        order: "key",
        append: "INSERT INTO inline VALUES (?1, ?3, ?2)
                 ON CONFLICT DO UPDATE SET elements = elements || ' ' || ?2, pad = ?3",
    },
    Table { name: "serial", order: "key, id", append: "INSERT INTO serial VALUES (NULL, ?1, ?2, ?3)" },
    Table {
        name: "clustered",
        order: "key, place",
        append: "INSERT INTO clustered VALUES (?1, (SELECT count(*) FROM clustered WHERE key = ?1), ?2, ?3)",
    },
    Table {
        name: "scattered",
        order: "key, place",
        append: "INSERT INTO scattered
                 VALUES (random(), ?1, (SELECT count(*) FROM scattered WHERE key = ?1), ?2, ?3)",
    },
];

/// How many keys belong to each table. A range of keys never spans two tables.
pub const KEYS_PER_TABLE: u64 = 1 << 32;
/// One more than the highest key.
pub const KEYS: u64 = KEYS_PER_TABLE * TABLES.len() as u64;

fn table(key: Key) -> &'static Table {
    &TABLES[(key / KEYS_PER_TABLE) as usize]
}

pub fn padding(element: Element, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(element).fill(&mut bytes);
    bytes
}

/// The name of the table that holds a list.
pub fn table_name(key: Key) -> &'static str {
    table(key).name
}

fn error(code: i32, text: String) -> Error {
    Error::SqliteFailure(ffi::Error::new(code), Some(text))
}

pub fn append(db: &Connection, key: Key, elements: &[Element], pad: usize) -> Result<()> {
    let text: Vec<_> = elements.iter().map(Element::to_string).collect();
    let pad = padding(elements.last().copied().unwrap_or_default(), pad);
    db.prepare_cached(table(key).append)?.execute(params![key as i64, text.join(" "), pad]).map(drop)
}

pub fn read(db: &Connection, from: Key, to: Key) -> Result<Lists> {
    let Table { name, order, .. } = table(from);
    let sql = format!("SELECT key, elements, pad FROM {name} WHERE key BETWEEN ?1 AND ?2 ORDER BY {order}");
    let mut statement = db.prepare_cached(&sql)?;
    let mut rows = statement.query([from as i64, to as i64])?;
    let mut lists: Lists = Vec::new();
    while let Some(row) = rows.next()? {
        let (key, text, pad) =
            (row.get::<_, i64>(0)? as Key, row.get::<_, String>(1)?, row.get::<_, Vec<u8>>(2)?);
        let elements: Option<Vec<Element>> = text.split(' ').map(|element| element.parse().ok()).collect();
        let intact =
            |elements: &Vec<Element>| elements.last().is_some_and(|&last| pad == padding(last, pad.len()));
        let Some(elements) = elements.filter(intact) else {
            return Err(error(ffi::SQLITE_CORRUPT, format!("a row of list {key} holds what nobody wrote")));
        };
        match lists.last_mut() {
            Some((last, list)) if *last == key => list.extend(elements),
            _ => lists.push((key, elements)),
        }
    }
    Ok(lists)
}

/// Stores each list as one unpadded row, which empties and merges pages and frees overflow chains.
pub fn repack(db: &Connection, lists: &[(Key, Vec<Element>)]) -> Result<()> {
    for (key, list) in lists {
        db.prepare_cached(&format!("DELETE FROM {} WHERE key = ?1", table(*key).name))?
            .execute([*key as i64])?;
        append(db, *key, list, 0)?;
    }
    Ok(())
}

pub fn read_migrations(db: &Connection) -> Result<Migrated> {
    let numbers =
        |sql: &str| db.prepare_cached(sql)?.query_map([], |row| row.get(0))?.collect::<Result<Vec<u32>>>();
    let effects = numbers(
        "SELECT file FROM effects UNION ALL
         SELECT CAST(substr(name, 8) AS INTEGER) FROM sqlite_schema WHERE name GLOB 'effect_*' ORDER BY 1",
    )?;
    if numbers("SELECT 1 FROM sqlite_schema WHERE name = 'pagefold_migrations'")?.is_empty() {
        return Ok(Migrated { files: Vec::new(), effects });
    }
    Ok(Migrated {
        files: numbers("SELECT CAST(name AS INTEGER) FROM pagefold_migrations ORDER BY 1")?,
        effects,
    })
}

pub fn check_integrity(db: &Connection) -> Result<()> {
    let mut statement = db.prepare("PRAGMA integrity_check")?;
    let findings = statement.query_map([], |row| row.get(0))?.collect::<Result<Vec<String>>>()?.join("; ");
    // SQLite reports a page that it could not fetch as a finding, and then misses all that hangs from it.
    let unread =
        ["unable to get the page", "failed to get page"].iter().any(|words| findings.contains(words));
    match findings.as_str() {
        "ok" => Ok(()),
        _ if unread => Err(error(ffi::SQLITE_IOERR_READ, findings)),
        _ => Err(error(ffi::SQLITE_CORRUPT, findings)),
    }
}
