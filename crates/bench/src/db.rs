//! A SQLite connection, with the few ways in which scenarios run statements.

use std::time::Duration;

use anyhow::Context;
use rusqlite::{Connection, Params};

use crate::scenario::{Step, Stop};
use crate::tally::Wire;

pub(crate) struct Db(pub Connection);

/// How many rows a query gave, and the leading columns of the first, which are integers.
pub(crate) struct Rows<const N: usize> {
    pub count: i64,
    pub first: [i64; N],
}

impl Db {
    pub fn open(uri: &str, busy_timeout: Duration, pragmas: &str) -> anyhow::Result<Self> {
        let connection = Connection::open(uri).with_context(|| format!("cannot open {uri}"))?;
        connection.set_prepared_statement_cache_capacity(64);
        connection.busy_timeout(busy_timeout)?;
        connection.execute_batch(pragmas)?;
        Ok(Self(connection))
    }

    pub fn script(&self, sql: &str) -> Step {
        Ok(self.0.execute_batch(sql)?)
    }

    /// Runs a statement and returns the number of rows that it changed.
    pub fn change(&self, sql: &str, params: impl Params) -> Step<usize> {
        Ok(self.0.prepare_cached(sql)?.execute(params)?)
    }

    /// Runs a statement that must change exactly one row.
    pub fn change_one(&self, sql: &str, params: impl Params) -> Step {
        crate::scenario::expect(self.change(sql, params)? == 1, "a statement did not change exactly one row")
    }

    /// Runs a statement that may find no row to change, in which case there is nothing to do.
    pub fn change_any(&self, sql: &str, params: impl Params) -> Step {
        if self.change(sql, params)? == 0 { Err(Stop::NothingToDo) } else { Ok(()) }
    }

    /// Steps through all the rows of a query.
    pub fn rows<const N: usize>(&self, sql: &str, params: impl Params) -> Step<Rows<N>> {
        let mut statement = self.0.prepare_cached(sql)?;
        let mut rows = statement.query(params)?;
        let mut found = Rows { count: 0, first: [0; N] };
        while let Some(row) = rows.next()? {
            if found.count == 0 {
                for (column, value) in found.first.iter_mut().enumerate() {
                    *value = row.get(column)?;
                }
            }
            found.count += 1;
        }
        Ok(found)
    }

    /// The row that a query must give.
    pub fn one<const N: usize>(&self, sql: &str, params: impl Params) -> Step<[i64; N]> {
        let rows = self.rows(sql, params)?;
        if rows.count == 1 {
            Ok(rows.first)
        } else {
            Err(Stop::Wrong("a query did not give exactly one row"))
        }
    }

    /// The first row of a query. If there is none, there is nothing to do.
    pub fn find<const N: usize>(&self, sql: &str, params: impl Params) -> Step<[i64; N]> {
        let rows = self.rows(sql, params)?;
        if rows.count > 0 { Ok(rows.first) } else { Err(Stop::NothingToDo) }
    }

    /// The number that a statement gives first. It is then reset, and what the reset says is ignored.
    pub fn first_row(&self, sql: &str, params: impl Params) -> Step<i64> {
        let mut statement = self.0.prepare_cached(sql)?;
        let mut rows = statement.query(params)?;
        Ok(rows.next()?.ok_or(Stop::Wrong("a statement gave no row"))?.get(0)?)
    }

    /// The id of the row that was last inserted.
    pub fn last_id(&self) -> i64 {
        self.0.last_insert_rowid()
    }

    pub fn number(&self, sql: &str) -> Step<i64> {
        self.one(sql, []).map(|[number]| number)
    }

    /// Why the extension last failed an operation of this connection, if it ever has.
    pub fn last_failure(&self) -> Option<String> {
        let reason = self.0.query_row("PRAGMA pagefold_error", [], |row| row.get::<_, String>(0));
        reason.ok().filter(|reason| !reason.is_empty())
    }

    /// What this connection has sent and received. A local file has no such pragma, and gives zeros.
    pub fn wire(&self) -> Wire {
        let json = self.0.query_row("PRAGMA pagefold_stats", [], |row| row.get::<_, String>(0));
        json.ok().and_then(|json| serde_json::from_str(&json).ok()).unwrap_or_default()
    }
}
