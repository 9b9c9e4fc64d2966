//! What a connection asked, and what it was told.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hasher};

use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, Result};

/// One statement and its answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub sql: String,
    /// Sorted, since `RETURNING` promises no order.
    pub rows: Vec<String>,
    /// How many rows it changed, or why it failed.
    pub end: Result<u64, ErrorCode>,
}

/// One transaction, committed or not, without its `BEGIN` and `COMMIT`.
#[derive(Debug)]
pub struct Attempt {
    pub steps: Vec<Step>,
    pub place: Place,
    /// Whether a cursor was open, so that a read may be cut short by a busy error.
    pub may_read_post_commit: bool,
}

/// Where an attempt belongs in the serial order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// It made this version.
    Made(u64),
    /// It read this version, and left no trace.
    Read(u64),
}

impl Step {
    pub fn run(db: &Connection, sql: &str) -> Self {
        Self::run_until(db, sql, usize::MAX)
    }

    /// Stops after `most_rows`.
    pub fn run_until(db: &Connection, sql: &str, most_rows: usize) -> Self {
        let (mut rows, changes_before) = (Vec::new(), db.total_changes());
        let mut run = || -> Result<()> {
            let mut statement = db.prepare(sql)?;
            let mut answer = statement.query([])?;
            while rows.len() < most_rows
                && let Some(row) = answer.next()?
            {
                rows.push((0..).map_while(|column| row.get_ref(column).ok()).map(show).collect());
            }
            Ok(())
        };
        let end = match run() {
            // An autocommit statement may have been run more than once, which only the total shows.
            Ok(()) => Ok(if db.total_changes() > changes_before && is_edit(sql) { db.changes() } else { 0 }),
            Err(error) => Err(error.sqlite_error_code().unwrap_or(ErrorCode::Unknown)),
        };
        rows.sort();
        Self { sql: sql.into(), rows, end }
    }

    pub fn is_busy(&self) -> bool {
        self.end == Err(ErrorCode::DatabaseBusy)
    }
}

fn is_edit(sql: &str) -> bool {
    ["INSERT", "REPLACE", "UPDATE", "DELETE"].iter().any(|verb| sql.starts_with(verb))
}

fn show(value: ValueRef<'_>) -> String {
    match value {
        ValueRef::Null => "null ".into(),
        ValueRef::Integer(number) => format!("{number} "),
        ValueRef::Real(number) => format!("{number} "),
        ValueRef::Text(text) => format!("{} ", String::from_utf8_lossy(text).trim_end_matches('_')),
        ValueRef::Blob(bytes) => {
            let mut hasher = DefaultHasher::new();
            hasher.write(bytes);
            format!("{}B:{:x} ", bytes.len(), hasher.finish())
        }
    }
}

/// How often things happened, to show that the rounds reach what they are meant to.
#[derive(Default)]
pub struct Counts(BTreeMap<&'static str, u64>);

impl Counts {
    pub fn add(&mut self, what: &'static str, count: u64) {
        *self.0.entry(what).or_default() += count;
    }

    pub fn absorb(&mut self, other: Self) {
        other.0.into_iter().for_each(|(what, count)| self.add(what, count));
    }

    pub fn get(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    pub fn assert_some(&self, events: &[&str]) {
        for what in events {
            assert!(self.get(what) > 0, "there were no {what}");
        }
    }
}

impl fmt::Display for Counts {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts: Vec<_> = self.0.iter().map(|(what, count)| format!("{count} {what}")).collect();
        out.write_str(&parts.join(", "))
    }
}
