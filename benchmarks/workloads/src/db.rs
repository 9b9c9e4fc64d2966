//! A connection, with the few ways in which scenarios run statements.
//!
//! A query may end in `FOR UPDATE` or `FOR UPDATE SKIP LOCKED`. SQLite needs no such thing, and is not shown it.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Context, ensure};
use rusqlite::backup::{Backup, StepResult};
use rusqlite::{Connection, params_from_iter};

use crate::arguments::Arguments;
use crate::postgres::{self, Session};
use crate::scenario::{Begin, Row, Rows, Step, Stop, Tables};
use crate::tally::Wire;

const NOT_ONE_ROW: Stop = Stop::Wrong("a query did not give exactly one row");

const CACHED_STATEMENTS: usize = 64;

pub(crate) enum Db {
    Sqlite(Connection),
    Postgres(Box<RefCell<Session>>),
}

impl Db {
    pub fn open(uri: &str, busy_timeout: Duration, pragmas: &str) -> anyhow::Result<Self> {
        let connection = Connection::open(uri).with_context(|| format!("cannot open {uri}"))?;
        connection.set_prepared_statement_cache_capacity(CACHED_STATEMENTS);
        connection.busy_timeout(busy_timeout)?;
        connection.execute_batch(pragmas)?;
        Ok(Self::Sqlite(connection))
    }

    /// Prepares statements that are never run, and keeps them.
    pub fn prepare_idle(&self, count: usize) -> anyhow::Result<()> {
        let Self::Sqlite(connection) = self else { return Ok(()) };
        connection.set_prepared_statement_cache_capacity(CACHED_STATEMENTS + count);
        Ok((0..count)
            .try_for_each(|number| connection.prepare_cached(&format!("SELECT {number}")).map(drop))?)
    }

    /// For what only SQLite can do.
    pub fn sqlite(&self) -> Step<&Connection> {
        match self {
            Self::Sqlite(connection) => Ok(connection),
            Self::Postgres(_) => Err(Stop::Wrong("this needs SQLite")),
        }
    }

    /// Whether all the statements of a transaction see the same commits.
    pub fn has_snapshots(&self) -> bool {
        match self {
            Self::Sqlite(_) => true,
            Self::Postgres(session) => session.borrow().is_serializable,
        }
    }

    /// Fills an empty database with a copy of another.
    pub fn copy_from(&mut self, source: &Connection, tables: Option<Tables>) -> anyhow::Result<()> {
        match self {
            Self::Sqlite(connection) => {
                let copied = Backup::new(source, connection)?.step(-1)?;
                ensure!(copied == StepResult::Done, "the database is busy: is another driver loading it?");
                Ok(())
            }
            Self::Postgres(session) => {
                postgres::load(session.get_mut(), source, tables.context("this needs SQLite")?)
            }
        }
    }

    pub fn is_empty(&self) -> Step<bool> {
        let tables = match self {
            Self::Sqlite(_) => "SELECT count(*) FROM sqlite_schema",
            Self::Postgres(_) => {
                "SELECT count(*) FROM pg_tables WHERE schemaname = current_schema AND schemaname != 'public'"
            }
        };
        Ok(self.number(tables)? == 0)
    }

    /// The bytes that the database takes, and those of them that are in free pages.
    pub fn size(&self) -> Step<[i64; 2]> {
        if let Self::Postgres(_) = self {
            return self.one(postgres::BYTES, []);
        }
        let page_size = self.number("PRAGMA page_size")?;
        Ok([page_size * self.number("PRAGMA page_count")?, page_size * self.number("PRAGMA freelist_count")?])
    }

    pub fn begin(&self, how: Begin) -> Step {
        let sql = match (self, how) {
            (_, Begin::Autocommit | Begin::LoneRead) => return Ok(()),
            (Self::Sqlite(_), Begin::Immediate) => "BEGIN IMMEDIATE",
            (Self::Postgres(_), Begin::Read) => "BEGIN READ ONLY",
            _ => "BEGIN",
        };
        self.control(sql, true)
    }

    pub fn commit(&self) -> Step {
        self.control("COMMIT", false)
    }

    /// Ends the transaction, if one is open.
    pub fn roll_back(&self) -> Step {
        let is_open = match self {
            Self::Sqlite(connection) => !connection.is_autocommit(),
            Self::Postgres(session) => session.borrow().is_in_transaction,
        };
        if is_open { self.control("ROLLBACK", false) } else { Ok(()) }
    }

    fn control(&self, sql: &str, opens: bool) -> Step {
        let Self::Postgres(session) = self else { return self.change(sql, []).map(drop) };
        // Even a commit that fails ends PostgreSQL's transaction.
        let mut session = session.borrow_mut();
        session.is_in_transaction = opens;
        session.script(sql)
    }

    pub fn script(&self, sql: &str) -> Step {
        Ok(self.sqlite()?.execute_batch(sql)?)
    }

    /// Runs a statement and returns the number of rows that it changed.
    pub fn change(&self, sql: &str, params: impl Arguments) -> Step<usize> {
        match self {
            Self::Sqlite(connection) => {
                Ok(connection.prepare_cached(sql)?.execute(params_from_iter(params.values()))?)
            }
            Self::Postgres(_) => Ok(self.rows::<0>(sql, params)?.count as usize),
        }
    }

    /// Runs a statement that must change exactly one row.
    pub fn change_one(&self, sql: &str, params: impl Arguments) -> Step {
        crate::scenario::expect(self.change(sql, params)? == 1, "a statement did not change exactly one row")
    }

    /// Inserts a value for each of the table's columns.
    pub fn insert(&self, table: &str, values: impl Arguments) -> Step {
        let others = ", ?".repeat(values.values().count() - 1);
        self.change_one(&format!("INSERT INTO {table} VALUES (?{others})"), values)
    }

    /// Runs a statement that may find no row to change, in which case there is nothing to do.
    pub fn change_any(&self, sql: &str, params: impl Arguments) -> Step {
        if self.change(sql, params)? == 0 { Err(Stop::NothingToDo) } else { Ok(()) }
    }

    /// Steps through all the rows of a query.
    pub fn rows<const N: usize>(&self, sql: &str, params: impl Arguments) -> Step<Rows<N>> {
        let mut statement = match self {
            Self::Sqlite(connection) => connection.prepare_cached(without_lock(sql))?,
            Self::Postgres(session) => return session.borrow_mut().run(sql, params.values()),
        };
        let mut rows = statement.query(params_from_iter(params.values()))?;
        let mut found = Rows { count: 0, first: [0; N] };
        while let Some(row) = rows.next()? {
            if found.count == 0 {
                for (column, value) in found.first.iter_mut().enumerate().take(row.as_ref().column_count()) {
                    *value = row.get(column)?;
                }
            }
            found.count += 1;
        }
        Ok(found)
    }

    /// Every column of every row of a query.
    pub fn all(&self, sql: &str, params: impl Arguments) -> Step<Vec<Row>> {
        let mut statement = match self {
            Self::Sqlite(connection) => connection.prepare_cached(without_lock(sql))?,
            Self::Postgres(session) => return session.borrow_mut().all(sql, params.values()),
        };
        let whole = |row: &rusqlite::Row| {
            (0..row.as_ref().column_count()).map(|column| row.get(column)).collect::<Result<_, _>>().map(Row)
        };
        Ok(statement.query_map(params_from_iter(params.values()), whole)?.collect::<Result<_, _>>()?)
    }

    /// Every column of the row that a query must give.
    pub fn row(&self, sql: &str, params: impl Arguments) -> Step<Row> {
        let [row] = self.all(sql, params)?.try_into().map_err(|_| NOT_ONE_ROW)?;
        Ok(row)
    }

    /// The leading integers of the row that a query must give.
    pub fn one<const N: usize>(&self, sql: &str, params: impl Arguments) -> Step<[i64; N]> {
        let rows = self.rows(sql, params)?;
        if rows.count == 1 { Ok(rows.first) } else { Err(NOT_ONE_ROW) }
    }

    /// The first row of a query. If there is none, there is nothing to do.
    pub fn find<const N: usize>(&self, sql: &str, params: impl Arguments) -> Step<[i64; N]> {
        let rows = self.rows(sql, params)?;
        if rows.count > 0 { Ok(rows.first) } else { Err(Stop::NothingToDo) }
    }

    /// The number that a statement gives first. It is then reset, and what the reset says is ignored.
    pub fn first_row(&self, sql: &str, params: impl Arguments) -> Step<i64> {
        let mut statement = self.sqlite()?.prepare_cached(sql)?;
        let mut rows = statement.query(params_from_iter(params.values()))?;
        Ok(rows.next()?.ok_or(Stop::Wrong("a statement gave no row"))?.get(0)?)
    }

    /// The id of the row that was last inserted. PostgreSQL would have to be asked, and is not.
    pub fn last_id(&self) -> Option<i64> {
        self.sqlite().ok().map(Connection::last_insert_rowid)
    }

    pub fn number(&self, sql: &str) -> Step<i64> {
        self.one(sql, []).map(|[number]| number)
    }

    /// Why the extension last failed an operation of this connection, if it ever has.
    pub fn last_failure(&self) -> Option<String> {
        self.pragma("pagefold_error").filter(|reason| !reason.is_empty())
    }

    /// What this connection has sent and received. A local file has no such pragma, and gives zeros.
    pub fn wire(&self) -> Wire {
        self.pragma("pagefold_stats").and_then(|json| serde_json::from_str(&json).ok()).unwrap_or_default()
    }

    pub fn pragma(&self, name: &str) -> Option<String> {
        self.sqlite().ok()?.pragma_query_value(None, name, |row| row.get(0)).ok()
    }
}

fn without_lock(sql: &str) -> &str {
    let sql = sql.strip_suffix(" SKIP LOCKED").unwrap_or(sql);
    sql.strip_suffix(" FOR UPDATE").unwrap_or(sql)
}
