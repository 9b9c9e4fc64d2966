//! Running a script's statements one by one, so that nothing that they find is lost and nothing is computed on a guess.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ffi::c_int;
use std::rc::Rc;

use anyhow::{anyhow, bail, ensure};
use rusqlite::ffi;

use super::attachments::{Attachments, ensure_unused, note_own_names};
use super::foreign_keys::{Choice, Effects, ForeignKeys};
use super::transactions::{Heard, Transactions};
use super::{Passing, aliases, execute, explain};
use crate::computed;
use crate::each::Rows;
use crate::library::{Connection, Statement};

/// What the authorizer has learned that a statement changes, through triggers and foreign keys too.
#[derive(Default)]
struct Changes {
    tables: BTreeSet<String>,
    /// The table that gets a new index.
    indexed: Option<String>,
    reindexed: Vec<String>,
    dropped: Option<String>,
    redefines: bool,
}

impl Changes {
    fn note(&mut self, action: c_int, first: Option<&str>, second: Option<&str>) {
        let (first, second) = (first.map(String::from), second.map(String::from));
        self.redefines |= [ffi::SQLITE_CREATE_TABLE, ffi::SQLITE_ALTER_TABLE].contains(&action);
        match action {
            ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE => self.tables.extend(first),
            ffi::SQLITE_ALTER_TABLE => self.tables.extend(second),
            ffi::SQLITE_CREATE_INDEX => self.indexed = second,
            ffi::SQLITE_REINDEX => self.reindexed.extend(first),
            ffi::SQLITE_DROP_TABLE => self.dropped = first,
            _ => {}
        }
    }
}

/// One run of a script.
pub struct Script {
    /// Whether the operator has said which SQLite the applications use.
    is_named: bool,
    /// The tables that every SQLite writes alike, as they are defined now.
    plain: BTreeSet<String>,
    rows: Rows,
}

impl Script {
    pub fn new(is_named: bool) -> Self {
        Self { is_named, plain: BTreeSet::new(), rows: Rows::default() }
    }

    /// Returns the rows that it gives. If a transaction is open, the script's own run inside that one.
    pub fn run(
        mut self,
        db: &mut Connection,
        script: &str,
        attachments: Attachments,
        foreign_keys: Option<Choice>,
    ) -> anyhow::Result<Rows> {
        let mut nested = (!db.is_autocommit()).then(Transactions::default);
        let mut keys = ForeignKeys::new(db, foreign_keys)?;
        let shared = Rc::new(RefCell::new((Heard::default(), Changes::default(), Effects::default())));
        let (theirs, is_nested) = (shared.clone(), nested.is_some());
        let (refusal, attachments) = (Rc::new(Cell::new(None)), Rc::new(RefCell::new(attachments)));
        let (refused, attached) = (refusal.clone(), attachments.clone());
        db.set_authorizer(Some(Box::new(move |asked| {
            let (heard, changes, effects) = &mut *theirs.borrow_mut();
            effects.note(asked);
            changes.note(asked.action, asked.first, asked.second);
            if !is_nested {
                return ffi::SQLITE_OK;
            }
            let answer = attached.borrow_mut().authorize(asked).transpose();
            let answer = answer.unwrap_or_else(|| heard.authorize(asked));
            answer.inspect_err(|why| refused.set(Some(*why))).unwrap_or(ffi::SQLITE_DENY)
        })));
        let mut run = |statement: Result<Statement, _>, keys: &mut ForeignKeys| {
            let statement = statement.map_err(|error| explain(db, error))?;
            ensure!(
                !statement.has_parameters(),
                "it has a parameter, such as :name or ?, which would be NULL; write the value"
            );
            let ((heard, changes, effects), writes) = (shared.take(), statement.writes());
            if statement.is_explain() {
                self.finish(db, statement)?;
            } else {
                ensure_unused(&attachments, db, &statement)?;
                let sql = statement.sql();
                keys.run(db, (&sql, writes), &effects, is_nested, || {
                    self.change(db, statement, changes).map(|()| shared.take().2)
                })?;
                nested
                    .iter_mut()
                    .try_for_each(|nested| nested.follow(db, &heard, writes, keys.are_chosen()))?;
                if nested.as_ref().map_or(db.is_autocommit(), |nested| !nested.is_open()) {
                    keys.follow(db, &effects)?;
                }
            }
            note_own_names(&attachments, db)?;
            // Our own statements are heard too, and so is one that is prepared again as it runs.
            shared.take();
            Ok(())
        };
        let script = &if is_nested { aliases::set_apart(script) } else { script.into() };
        for (offset, statement) in db.statements(script) {
            let outcome = run(statement, &mut keys);
            let outcome = outcome
                .map_err(|error| refusal.take().map_or_else(|| keys.advise(error), |why| anyhow!(why)));
            outcome.map_err(|error| with_line(error, script, offset))?;
        }
        let is_open = nested.map_or(!db.is_autocommit(), |nested| nested.is_open());
        ensure!(!is_open, "the file ends inside a transaction, which was rolled back");
        db.set_authorizer(None);
        keys.finish(db).map(|()| self.rows)
    }

    fn change(&mut self, db: &Connection, statement: Statement, mut changes: Changes) -> anyhow::Result<()> {
        for index in &changes.reindexed {
            let index = index.replace('\'', "''");
            let table = db.text(&format!("SELECT tbl_name FROM main.sqlite_schema WHERE name = '{index}'"));
            changes.tables.insert(table.map_err(|error| explain(db, error))?);
        }
        for table in changes.tables.iter().filter(|it| Some(*it) != changes.dropped.as_ref()) {
            self.allow(db, table)?;
        }
        // What an index is on shows only once it exists, and it must not be saved before that.
        let needs_transaction = changes.indexed.is_some() && db.is_autocommit();
        needs_transaction.then(|| execute(db, "BEGIN IMMEDIATE")).transpose()?;
        self.finish(db, statement)?;
        if changes.redefines || changes.indexed.is_some() {
            self.plain.clear();
        }
        // A new table has no rows to compute anything of.
        changes.indexed.filter(|_| !changes.redefines).map(|table| self.allow(db, &table)).transpose()?;
        needs_transaction.then(|| execute(db, "COMMIT")).transpose().map(drop)
    }

    /// Fails if what is stored in a table depends on which SQLite this is, and nobody has said that it is the right one.
    fn allow(&mut self, db: &Connection, table: &str) -> anyhow::Result<()> {
        if !self.is_named && self.plain.insert(table.into()) {
            let what = db.text(&computed::query(table)).map_err(|error| explain(db, error))?;
            ensure!(
                what.is_empty(),
                "releases of SQLite may compute {what} of {table} differently, which would corrupt it; name the \
                 applications' SQLite with --sqlite, such as --sqlite libsqlite3.so.0 for the system's"
            );
        }
        Ok(())
    }

    /// Runs a statement to its end, and fails if it is one of SQLite's checks and has found something.
    fn finish(&mut self, db: &Connection, statement: Statement) -> anyhow::Result<()> {
        while statement.step().map_err(|error| explain(db, error))? {
            let (columns, row) = statement.row();
            match &Vec::from_iter(columns.iter().map(String::as_str))[..] {
                [check @ ("integrity_check" | "quick_check")] if row[0].as_deref() != Some("ok") => {
                    bail!("{check} found: {}", Rows::line(&row))
                }
                ["table", "rowid", "parent", "fkid"] => {
                    bail!("foreign_key_check found: {}", Rows::line(&row))
                }
                _ => self.rows.push(row),
            }
        }
        Ok(())
    }
}

/// Says where the statement that follows an offset begins, unless the error is the cluster's.
fn with_line(error: anyhow::Error, script: &str, offset: usize) -> anyhow::Error {
    let (before, rest) = script.split_at(offset);
    let remarks = rest.lines().map(str::trim).take_while(|line| line.is_empty() || line.starts_with("--"));
    let line = 1 + before.matches('\n').count() + remarks.count();
    if error.is::<Passing>() { error } else { anyhow!("{error:#} (in the statement from line {line})") }
}
