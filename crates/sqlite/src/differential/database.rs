//! An ordinary database in memory, whose statements can be both given a dry run and run.

use std::collections::BTreeMap;
use std::ffi::{c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};

use bytes::Bytes;
use pagefold_bytecode::{AccessSet, Program, Unsupported, dry_run};
use pagefold_callbacks::StatementView;
use pagefold_format::tree::{self, Action, BTree, Bound, Change, KeyRange, Pages, Projection};
use pagefold_format::{Page, PageNo, record};
use rusqlite::functions::FunctionFlags;
use rusqlite::types::Value;
use rusqlite::{Connection, StatementStatus, ffi, params_from_iter};

use super::grammar::Sql;
use crate::api::Api;
use crate::host::{self, Host, Statement};
use crate::internals::{Listing, is_explained_by};
use crate::programs::{self, Compiled, Surroundings};
use crate::query::Query;

const PAGE_SIZE: usize = 512;
const LAST_INSERT_ROWID: i64 = 3;

pub struct Database {
    connection: Connection,
    pub api: Api,
    /// Whether its dry runs follow columns.
    pub is_by_columns: bool,
}

/// All of a database's pages at one moment.
pub struct Image(Bytes);

/// All that an application can tell of a statement, and what it changes.
#[derive(Debug, PartialEq)]
pub struct Outcome {
    rows: Vec<Vec<Value>>,
    error: Option<String>,
    breaks_a_deferred_key: bool,
    pub changes: Vec<Change>,
}

/// A row by its key: its rowid, or else 0, and its record.
type Rows = BTreeMap<Bytes, (i64, Bytes)>;

impl Database {
    pub fn new() -> Self {
        static ROUTINES: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
        extern "C" fn keep(
            _: *mut ffi::sqlite3,
            _: *mut *mut c_char,
            all: *const ffi::sqlite3_api_routines,
        ) -> c_int {
            ROUTINES.store(all.cast_mut().cast(), Relaxed);
            ffi::SQLITE_OK
        }
        // SAFETY: the entry point only keeps the table of functions, which lasts for ever.
        let (connection, api) = unsafe {
            rusqlite::auto_extension::register_auto_extension(keep).unwrap();
            (Connection::open_in_memory().unwrap(), Api::new(ROUTINES.load(Relaxed)).unwrap())
        };
        let identity = |call: &mut rusqlite::functions::Context<'_>| call.get::<Value>(0);
        connection
            .create_scalar_function("opaque", 1, FunctionFlags::SQLITE_DETERMINISTIC, identity)
            .unwrap();
        connection.create_scalar_function("arbitrary", 1, FunctionFlags::default(), identity).unwrap();
        connection.create_collation("backwards", |a, b| b.cmp(a)).unwrap();
        connection.execute_batch(include_str!("schema.sql")).unwrap();
        Self { connection, api, is_by_columns: false }
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    pub fn script(&self, sql: &str) {
        self.connection.execute_batch(sql).unwrap();
    }

    /// Whether it has changed a row.
    pub fn try_to(&self, sql: &Sql) -> bool {
        let mut statement = self.connection.prepare_cached(&sql.text).unwrap();
        statement.execute(params_from_iter(&sql.values)).is_ok_and(|count| count > 0)
    }

    pub fn image(&self) -> Image {
        let mut size = 0;
        // SAFETY: SQLite gives a copy of that size, which is ours to free.
        unsafe {
            let copy = ffi::sqlite3_serialize(self.connection.handle(), c"main".as_ptr(), &mut size, 0);
            let image = Image(Bytes::copy_from_slice(std::slice::from_raw_parts(copy, size as usize)));
            self.api.free(copy.cast());
            image
        }
    }

    /// Whether SQLite's count of broken foreign keys is above 0, and whether it would be with one more. Other writers
    /// don't share that count, so writes that stand for theirs must not change it. It can fall below 0.
    pub fn violations(&self) -> [bool; 2] {
        self.script("SAVEPOINT probe; INSERT INTO child(id, c) VALUES (-1000, -1001)");
        let with_one_more = self.has_violations();
        self.script("ROLLBACK TO probe; RELEASE probe");
        [self.has_violations(), with_one_more]
    }

    fn has_violations(&self) -> bool {
        self.as_host(|host| host.has_violations())
    }

    pub fn dry_run(
        &self,
        sql: &Sql,
        pages: &mut impl Pages,
    ) -> Result<(Arc<Compiled>, AccessSet), Unsupported> {
        let (_prepared, statement, compiled) = self.compile(sql);
        let compiled = compiled?;
        // SAFETY: the connection is open.
        unsafe { self.api.set_last_insert_rowid(self.connection.handle().cast(), LAST_INSERT_ROWID) };
        self.as_host(|host| {
            let surroundings = &mut Surroundings { host, statement, calculator: &mut host.calculator() };
            let access_set = dry_run(&compiled.program, surroundings, &[], self.is_by_columns, pages)?;
            Ok((compiled, access_set))
        })
    }

    /// A statement with its values bound, and the program that it runs with those.
    fn compile(
        &self,
        sql: &Sql,
    ) -> (rusqlite::Statement<'_>, Statement<'_>, Result<Arc<Compiled>, Unsupported>) {
        self.script("SAVEPOINT compiling");
        let (mut prepared, statement) = self.prepare_both(sql);
        // Its plan rests on a bound value, and SQLite makes that plan only as it is stepped.
        if statement.is_expired() {
            let _ = prepared.raw_query().next();
        }
        let compiled = self.as_host(|host| {
            assert_eq!(host.obstacle(), None);
            programs::compile(host, statement)
        });
        self.script("ROLLBACK TO compiling; RELEASE compiling");
        (prepared, statement, compiled)
    }

    /// The second is the first as the extension sees it, and must not outlive it.
    pub fn prepare_both(&self, sql: &Sql) -> (rusqlite::Statement<'_>, Statement<'_>) {
        let prepared = self.prepare(sql);
        // SAFETY: the statement that was prepared last comes first.
        (prepared, unsafe {
            Statement::new(self.api, self.api.next_stmt(self.connection.handle().cast(), null_mut()))
        })
    }

    /// Whether `EXPLAIN` lists the same for a statement and its values.
    pub fn explains(&self, sql: &Sql, listing: &Listing) -> bool {
        let text = format!("EXPLAIN {}", sql.text);
        // SAFETY: the connection outlives the query.
        let mut explain =
            unsafe { Query::prepare(self.api, self.connection.handle().cast(), text.as_bytes()) }.unwrap();
        for (value, index) in sql.values.iter().zip(1..) {
            let value = match value.clone() {
                Value::Null => pagefold_bytecode::Value::Null,
                Value::Integer(number) => pagefold_bytecode::Value::Integer(number),
                Value::Real(number) => pagefold_bytecode::Value::Real(number),
                Value::Text(text) => pagefold_bytecode::Value::Text(text.into()),
                Value::Blob(blob) => pagefold_bytecode::Value::Blob(blob.into()),
            };
            assert!(explain.bind(index, &value));
        }
        is_explained_by(listing, &mut explain)
    }

    /// Runs a statement and takes it back. Also returns its count of opcodes.
    pub fn try_out(&self, sql: &Sql, program: &Program) -> (Outcome, u32) {
        self.script("SAVEPOINT trial");
        let (mut before, mut statement, mut rows) = (self.image(), self.prepare(sql), Vec::new());
        let (columns, had_violations) = (statement.column_count(), self.has_violations());
        let mut results = statement.raw_query();
        let error = loop {
            match results.next() {
                Ok(Some(row)) => rows.push((0..columns).map(|at| row.get_unwrap(at)).collect()),
                end => break end.err().map(|error| error.to_string()),
            }
        };
        drop(results);
        let steps = statement.get_status(StatementStatus::VmStep) as u32;
        let (mut after, breaks_a_deferred_key) = (self.image(), !had_violations && self.has_violations());
        self.script("ROLLBACK TO trial; RELEASE trial");
        let changes = program.written_trees().flat_map(|tree| difference(tree, &mut before, &mut after));
        (Outcome { rows, error, breaks_a_deferred_key, changes: changes.collect() }, steps)
    }

    fn prepare(&self, sql: &Sql) -> rusqlite::Statement<'_> {
        let mut statement = self.connection.prepare(&sql.text).unwrap();
        sql.values.iter().zip(1..).for_each(|(value, at)| statement.raw_bind_parameter(at, value).unwrap());
        // SAFETY: the connection is open.
        unsafe { self.api.set_last_insert_rowid(self.connection.handle().cast(), LAST_INSERT_ROWID) };
        statement
    }

    pub fn as_host<T>(&self, work: impl FnOnce(&Host) -> T) -> T {
        // SAFETY: the connection and its file outlive the host. rusqlite opens a connection with no mutex to hold.
        unsafe {
            let db = self.connection.handle().cast();
            let file = host::files(self.api, db).next().unwrap();
            work(&Host::new(self.api, &raw const db, file).unwrap())
        }
    }
}

impl Image {
    /// The rows of a range, as far as they are projected.
    pub fn rows(&mut self, tree: &BTree, range: &KeyRange, projection: &Projection) -> Rows {
        let mut rows = Rows::new();
        let visit = |entry: &tree::Entry, pages: &mut Self| {
            let (rowid, whole) = (entry.row().rowid, entry.record(pages)?);
            let key = match rowid {
                Some(rowid) => rowid.to_be_bytes().to_vec().into(),
                None => record::encode(record::values(&whole).take(tree.order.key_length())),
            };
            let projected = match projection {
                Projection::Keys => Bytes::new(),
                Projection::Columns(columns) if entry.row().overflow.is_none() => {
                    columns.project(&whole).into()
                }
                _ => whole,
            };
            rows.insert(key, (rowid.unwrap_or(0), projected));
            Ok(())
        };
        tree.each_in(range, self, visit).unwrap();
        rows
    }

    pub fn all_rows(&mut self, tree: &BTree) -> Rows {
        self.rows(tree, &KeyRange { low: Bound::START, high: Bound::END }, &Projection::Rows)
    }

    /// What a change comes to here, unless it is a merge that changes nothing.
    pub fn resolve(&mut self, change: Change) -> Option<Change> {
        let Action::Merge(merge) = change.action else { return Some(change) };
        let (_, (_, old)) = self.rows(&change.tree, &change.key(), &Projection::Rows).pop_first().unwrap();
        let record = merge.apply(&change.record, &old).unwrap();
        (record != old).then_some(Change { action: Action::Update, record, ..change })
    }
}

impl Pages for Image {
    fn page(&mut self, number: PageNo) -> Result<Page, tree::Error> {
        let end = number.0 as usize * PAGE_SIZE;
        Ok(self.0.slice(end - PAGE_SIZE..end))
    }

    fn spend(&mut self, _steps: usize) -> Result<(), tree::Error> {
        Ok(())
    }
}

fn difference(tree: &BTree, before: &mut Image, after: &mut Image) -> Vec<Change> {
    let (mut old, mut changes) = (before.all_rows(tree), Vec::new());
    let mut note =
        |action, (rowid, record)| changes.push(Change { tree: tree.clone(), action, rowid, record });
    for (key, row) in after.all_rows(tree) {
        match old.remove(&key) {
            None => note(Action::Insert, row),
            Some(old_row) if old_row != row => note(Action::Update, row),
            Some(_) => {}
        }
    }
    // A row is deleted by its key, whatever else it holds.
    for (key, (rowid, _)) in old {
        note(Action::Delete, (rowid, if tree.order.is_rowid() { Bytes::new() } else { key }));
    }
    changes
}
