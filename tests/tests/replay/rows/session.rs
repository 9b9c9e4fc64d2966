//! A connection that notes all that it is told. The actors and the judge do the same things through it.

use std::cell::Cell;
use std::fmt::{self, Write};
use std::hash::{DefaultHasher, Hasher};
use std::sync::{Arc, Mutex};

use pagefold_tests::Sql;
use rusqlite::functions::FunctionFlags;
use rusqlite::hooks::Action;
use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, Error, Result, Rows, Statement, ffi};

use super::preupdate;

/// Something that an application does.
#[derive(Clone, Debug)]
pub enum Operation {
    Run(Query),
    /// Starts a query that stays open until `Close`.
    Open(Query),
    /// Takes up to so many of its rows.
    Fetch(usize),
    Close,
    /// Reads a row's payload as a blob, and perhaps sets its last byte.
    Blob {
        table: String,
        rowid: i64,
        byte: Option<u8>,
    },
}

#[derive(Clone)]
pub struct Query {
    pub sql: String,
    pub values: Vec<Value>,
    /// It is reset after so many rows.
    pub most_rows: usize,
    /// Whether it stays prepared.
    pub is_kept: bool,
}

/// All that an application can know of an operation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answer {
    pub rows: Vec<String>,
    /// The extended result code.
    pub error: Option<i32>,
    /// What the update hook heard.
    pub edits: Vec<Edit>,
    /// The rows that the pre-update hook was shown, if there was one.
    pub old_rows: Vec<String>,
    /// What a trigger said, if one has raised the error.
    pub message: Option<String>,
    pub changes: u64,
    pub total_changes: u64,
    pub last_insert_rowid: i64,
    pub is_in_transaction: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edit {
    pub is_insert: bool,
    pub table: String,
    pub rowid: i64,
}

pub struct Session {
    pub db: Connection,
    pub hooks: Arc<Mutex<Hooks>>,
    has_deferred_keys: Cell<bool>,
}

/// What the hooks have heard during one operation.
#[derive(Default)]
pub struct Hooks {
    pub edits: Vec<Edit>,
    /// Those before a rollback that nothing has followed. A statement outside a transaction is run again after a conflict.
    undone: Vec<Edit>,
    undone_old_rows: Vec<String>,
}

pub const DEFER_KEYS: &str = "PRAGMA defer_foreign_keys = on";
pub const PURE: FunctionFlags = FunctionFlags::SQLITE_DETERMINISTIC.union(FunctionFlags::SQLITE_INNOCUOUS);

impl Query {
    pub fn plain(sql: &str) -> Self {
        Self { sql: sql.into(), values: Vec::new(), most_rows: usize::MAX, is_kept: false }
    }

    pub fn is_edit(&self) -> bool {
        ["INSERT", "UPDATE", "DELETE"].iter().any(|verb| self.sql.starts_with(verb))
    }

    fn start<'a>(&self, statement: &'a mut Statement<'_>) -> Result<Rows<'a>> {
        for (value, index) in self.values.iter().zip(1..=statement.parameter_count()) {
            statement.raw_bind_parameter(index, value)?;
        }
        Ok(statement.raw_query())
    }
}

impl fmt::Debug for Query {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let values: String = self.values.iter().map(|value| show(value.into())).collect();
        write!(out, "{:.600} [{values}] for {} rows", self.sql, self.most_rows.min(999))
    }
}

impl Answer {
    /// Whether it has ended early, for a reason that the judge does not share.
    pub fn is_cut_short(&self) -> bool {
        self.is_busy() || self.error == Some(ffi::SQLITE_INTERRUPT)
    }

    pub fn is_busy(&self) -> bool {
        self.error.is_some_and(|code| code & 0xff == ffi::SQLITE_BUSY)
    }
}

impl Drop for Session {
    /// rusqlite frees a hook before it closes the connection, which rolls back what a panic has left open.
    fn drop(&mut self) {
        _ = self.db.rollback_hook(None::<fn()>);
    }
}

impl Session {
    pub fn new(mut db: Connection) -> Self {
        let hooks = Arc::new(Mutex::new(Hooks::default()));
        let [on_edit, on_commit, on_rollback] = [(); 3].map(|()| hooks.clone());
        let note_edit = move |action, _: &str, table: &str, rowid| {
            let edit = Edit { is_insert: action == Action::SQLITE_INSERT, table: table.into(), rowid };
            on_edit.lock().unwrap().edits.push(edit);
        };
        let note_rollback = move || {
            let mut hooks = on_rollback.lock().unwrap();
            hooks.undone = std::mem::take(&mut hooks.edits);
            hooks.undone_old_rows = preupdate::take_shown();
        };
        let note_commit = move || {
            let mut hooks = on_commit.lock().unwrap();
            (hooks.undone, hooks.undone_old_rows) = Default::default();
            false
        };
        db.trust_hooks();
        db.commit_hook(Some(note_commit)).unwrap();
        db.update_hook(Some(note_edit)).unwrap();
        db.rollback_hook(Some(note_rollback)).unwrap();
        db.create_collation("backwards", |left, right| right.cmp(left)).unwrap();
        db.create_scalar_function("twice", 1, PURE, |call| Ok(call.get::<i64>(0).ok().map(|it| 2 * it)))
            .unwrap();
        db.set_prepared_statement_cache_capacity(400);
        Self { db, hooks, has_deferred_keys: Cell::new(false) }
    }

    /// Rolls back whatever an attempt has left open.
    pub fn end_attempt(&self) {
        if !self.db.is_autocommit() {
            self.db.run("ROLLBACK");
        }
        // SQLite would go on using the statements that it prepared meanwhile, in which RESTRICT does nothing.
        if self.has_deferred_keys.take() {
            self.db.run("PRAGMA defer_foreign_keys = off");
        }
        *self.hooks.lock().unwrap() = Hooks::default();
    }

    /// Has SQLite plan by what the database holds, as a new connection would.
    ///
    /// Preparing `CREATE INDEX` raises SQLite's estimate of an analyzed table to 1,000 rows, in this connection alone and
    /// even if the statement fails. `DROP INDEX` leaves the estimate as it was. Only loading the schema sets it right.
    pub fn reload_statistics(&self) {
        self.db.run("PRAGMA writable_schema = RESET");
    }

    pub fn run(&self, query: &Query) -> Answer {
        self.has_deferred_keys.update(|has| has || query.sql == DEFER_KEYS);
        let mut answer = self.observe(|rows| {
            let mut run =
                |statement: &mut Statement<'_>| take(&mut query.start(statement)?, query.most_rows, rows);
            match query.is_kept {
                true => run(&mut *self.db.prepare_cached(&query.sql)?),
                false => run(&mut self.db.prepare(&query.sql)?),
            }
        });
        if query.is_edit() && answer.error.is_none() {
            answer.changes = self.db.changes();
        }
        answer
    }

    /// How SQLite would now run a statement.
    pub fn plan(&self, query: &Query) -> Result<Vec<String>> {
        let mut statement = self.db.prepare(&format!("EXPLAIN QUERY PLAN {}", query.sql))?;
        query.start(&mut statement)?.mapped(|row| row.get("detail")).collect()
    }

    /// Keeps a query open while `meanwhile` runs. That is not called if the query can't be prepared.
    pub fn with_cursor<T>(&self, query: &Query, meanwhile: impl FnOnce(&mut Rows<'_>) -> T) -> Option<T> {
        let mut statement = self.db.prepare_cached(&query.sql).ok()?;
        Some(meanwhile(&mut query.start(&mut statement).unwrap()))
    }

    pub fn fetch(&self, cursor: &mut Rows<'_>, count: usize) -> Answer {
        self.observe(|rows| take(cursor, count, rows))
    }

    pub fn use_blob(&self, table: &str, rowid: i64, byte: Option<u8>) -> Answer {
        self.observe(|rows| {
            let open = || self.db.blob_open("main", table, "v", rowid, byte.is_none());
            // SQLite refuses this by the schema that it has in memory, without a look at the file. The index may have
            // been dropped since, as it may on a local file, so it is the answer under the present schema that counts.
            let mut blob =
                open().or_else(|error| match error.to_string().contains("cannot open indexed column") {
                    true => {
                        self.db.execute_batch("SELECT 1 FROM sqlite_schema LIMIT 0").and_then(|()| open())
                    }
                    false => Err(error),
                })?;
            let mut content = vec![0; blob.len()];
            blob.read_at_exact(&mut content, 0)?;
            rows.push(show(ValueRef::Blob(&content)));
            if let Some((byte, last)) = byte.zip(content.len().checked_sub(1)) {
                blob.write_at(&[byte], last)?;
            }
            blob.close()
        })
    }

    fn observe(&self, work: impl FnOnce(&mut Vec<String>) -> Result<()>) -> Answer {
        let (mut rows, changes_before) = (Vec::new(), self.db.total_changes());
        let mut message = None;
        let error = work(&mut rows).err().map(|error| match error {
            Error::SqliteFailure(error, text)
                if i32::from(error.extended_code) == ffi::SQLITE_CONSTRAINT_TRIGGER =>
            {
                message = text;
                ffi::SQLITE_CONSTRAINT_TRIGGER
            }
            Error::SqliteFailure(error, _) | Error::SqlInputError { error, .. } => error.extended_code.into(),
            other => panic!("{other}"),
        });
        let Hooks { edits, undone, undone_old_rows } = std::mem::take(&mut *self.hooks.lock().unwrap());
        let is_in_transaction = !self.db.is_autocommit();
        let old_rows = preupdate::take_shown();
        Answer {
            rows,
            error,
            message,
            old_rows: if old_rows.is_empty() && !is_in_transaction { undone_old_rows } else { old_rows },
            edits: if edits.is_empty() && !is_in_transaction { undone } else { edits },
            changes: 0,
            total_changes: self.db.total_changes() - changes_before,
            last_insert_rowid: self.db.last_insert_rowid(),
            is_in_transaction,
        }
    }
}

fn take(cursor: &mut Rows<'_>, count: usize, rows: &mut Vec<String>) -> Result<()> {
    while rows.len() < count
        && let Some(row) = cursor.next()?
    {
        rows.push((0..).map_while(|column| row.get_ref(column).ok()).map(show).collect());
    }
    Ok(())
}

/// A short text that differs for any two values.
fn show(value: ValueRef<'_>) -> String {
    match value {
        ValueRef::Null => "null ".into(),
        ValueRef::Integer(number) => format!("{number} "),
        ValueRef::Real(number) => format!("{number:?} "),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => {
            let (start, rest) = bytes.split_at(bytes.len().min(8));
            let mut text = format!("{}'{}' ", value.data_type(), start.escape_ascii());
            if !rest.is_empty() {
                let mut hasher = DefaultHasher::new();
                hasher.write(rest);
                write!(text, "+{}:{:x} ", rest.len(), hasher.finish() as u32).unwrap();
            }
            text
        }
    }
}

/// This is about plain SQLite, and is why the actors and the judge reload their statistics.
#[test]
fn a_failed_index_changes_a_connections_answers_until_it_reloads_its_statistics() {
    let session = Session::new(Connection::open_in_memory().unwrap());
    session.db.run(
        "CREATE TABLE t(id, g, n); CREATE INDEX t_0 ON t(g, n); INSERT INTO t VALUES (40, 3, 9), (99, 0, 9); ANALYZE",
    );
    let first_of_a_tie = || session.run(&Query::plain("SELECT max(n), id FROM t")).rows;
    assert_eq!(first_of_a_tie(), ["9 40 "]);
    session.db.execute_batch("CREATE UNIQUE INDEX t_1 ON t(n)").unwrap_err();
    assert_eq!(first_of_a_tie(), ["9 99 "]);
    session.reload_statistics();
    assert_eq!(first_of_a_tie(), ["9 40 "]);
}
