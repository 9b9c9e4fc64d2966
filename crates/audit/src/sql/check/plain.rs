//! Plain SQLite, on a scratch copy of one of a database's versions.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use pagefold_protocol::Ids;
use rusqlite::Connection;
use tempfile::NamedTempFile;

use crate::sql::call::{Call, Kind, Output};

/// Every table but the modules' own, whose layout is theirs to choose, and the planner's samples.
const TABLES: &str = "SELECT name FROM pragma_table_list WHERE schema = 'main' \
    AND type IN ('table', 'virtual') AND name NOT IN ('sqlite_schema', 'sqlite_stat4')";

/// Each row of each table, and each entry of the schema.
#[derive(PartialEq)]
pub struct Contents(BTreeSet<String>);

impl Contents {
    /// Names a few of the rows that only these contents have.
    pub fn beyond(&self, other: &Self) -> String {
        let rows: Vec<_> = self.0.difference(&other.0).collect();
        format!("{} rows, such as {:?}", rows.len(), &rows[..rows.len().min(4)])
    }

    /// The highest rowid among the rows of a table that only these contents have.
    pub fn new_rowid(&self, other: &Self, table: &str) -> Option<i64> {
        let rowid =
            |row: &String| row.strip_prefix(table)?.strip_prefix(": ")?.split('|').next()?.parse().ok();
        self.0.difference(&other.0).filter_map(rowid).max()
    }
}

pub struct Plain {
    db: Connection,
    _file: NamedTempFile,
}

impl Plain {
    pub fn open(copy: &Path) -> Result<Self> {
        let file = NamedTempFile::new()?;
        fs::copy(copy, &file)?;
        let db = Connection::open(&file)?;
        db.set_prepared_statement_cache_capacity(200);
        db.execute_batch(
            "PRAGMA foreign_keys = ON; PRAGMA synchronous = OFF;
             PRAGMA journal_mode = MEMORY; PRAGMA locking_mode = EXCLUSIVE",
        )?;
        Ok(Self { db, _file: file })
    }

    pub fn run(&self, call: &Call) -> Output {
        call.run(&self.db)
    }

    /// Runs a statement that must succeed, and returns its rows.
    pub fn query(&self, sql: &str) -> Result<Vec<String>> {
        let output = self.run(&Call::new(Kind::Read, sql));
        if let Some(error) = output.error {
            bail!("`{sql}` fails on plain SQLite: {}", error.text);
        }
        Ok(output.rows)
    }

    fn names(&self, sql: &str) -> Result<Vec<String>> {
        Ok(self.db.prepare_cached(sql)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?)
    }

    pub fn autoincrement_tables(&self) -> Result<Vec<String>> {
        self.names("SELECT name FROM sqlite_schema WHERE type = 'table' AND sql LIKE '% AUTOINCREMENT%'")
    }

    /// Whether a setting lets a table's ids be loose.
    pub fn has_loose_ids(&self, table: &str, ids: Ids) -> Result<bool> {
        let other_key = format!("SELECT name FROM pragma_index_list('{table}') WHERE origin = 'pk'");
        Ok(match ids {
            Ids::Exact | Ids::Ordered => false,
            Ids::Declared => !self.names(&other_key)?.is_empty(),
            Ids::Loose => true,
        })
    }

    /// A table's value in `sqlite_sequence`, or 0 if it has none yet.
    pub fn sequence(&self, table: &str) -> Result<i64> {
        let sql = "SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = ?";
        Ok(self.db.query_row(sql, [table], |row| row.get(0))?)
    }

    /// Raises a sequence, but only if the open transaction has itself taken an id beyond the `stored` value.
    pub fn raise_own_sequence(&self, table: &str, stored: i64, value: i64) -> Result<()> {
        let sql = "UPDATE sqlite_sequence SET seq = ?3 WHERE name = ?1 AND seq > ?2 AND seq < ?3";
        Ok(self.db.execute(sql, (table, stored, value)).map(drop)?)
    }

    /// The id that SQLite would give a table's next row.
    pub fn next_id(&self, table: &str) -> Result<i64> {
        let sql = format!("SELECT coalesce(max(rowid), 0) FROM {table}");
        let highest: i64 = self.db.query_row(&sql, [], |row| row.get(0))?;
        let has_sequence = self.autoincrement_tables()?.iter().any(|name| name == table);
        Ok(highest.max(if has_sequence { self.sequence(table)? } else { 0 }) + 1)
    }

    pub fn rowids(&self, table: &str) -> Result<BTreeSet<i64>> {
        let mut query = self.db.prepare(&format!("SELECT rowid FROM {table}"))?;
        Ok(query.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?)
    }

    pub fn contents(&self) -> Result<Contents> {
        let mut contents = BTreeSet::from_iter(self.query("SELECT type, name, sql FROM sqlite_schema")?);
        for table in self.names(TABLES)? {
            // The rowid is part of the row, where there is one.
            let rows = (self.query(&format!("SELECT rowid, * FROM {table}")))
                .or_else(|_| self.query(&format!("SELECT * FROM {table}")))?;
            contents.extend(rows.iter().map(|row| format!("{table}: {row}")));
        }
        Ok(Contents(contents))
    }

    /// Runs SQLite's own checks, and those of each module.
    fn check_integrity(&self) -> Result<()> {
        let using = |module: &str| {
            self.names(&format!("SELECT name FROM sqlite_schema WHERE sql LIKE '% USING {module}(%'"))
        };
        for table in using("fts_")? {
            self.query(&format!("INSERT INTO {table}({table}) VALUES ('integrity-check')"))?;
        }
        let mut checks = vec!["PRAGMA integrity_check".to_owned()];
        checks.extend(using("rtree")?.iter().map(|table| format!("SELECT rtreecheck('{table}')")));
        for check in checks {
            let answer = self.names(&check)?;
            ensure!(answer == ["ok"], "`{check}` says {answer:?}");
        }
        let orphans = self.query("PRAGMA foreign_key_check")?;
        ensure!(orphans.is_empty(), "foreign keys are broken: {orphans:?}");
        Ok(())
    }
}

/// Every copy passes every integrity check. Damage tends to stay, so only its first version is reported.
pub fn check_copies(copies: &BTreeMap<u64, PathBuf>) -> Vec<String> {
    let (mut violations, mut was_sound) = (Vec::new(), true);
    for (version, copy) in copies {
        let checked = Plain::open(copy).and_then(|plain| plain.check_integrity());
        if was_sound && let Err(damage) = &checked {
            violations.push(format!("version {version} is damaged: {damage:#}"));
        }
        was_sound = checked.is_ok();
    }
    violations
}
