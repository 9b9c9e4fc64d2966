//! A script's own transactions, all of which run inside one of ours.
//!
//! SQLite checks foreign keys, and lets their setting change, only between transactions. So we follow where it would be.

use anyhow::{Context, ensure};
use rusqlite::hooks::{AuthAction, Authorization, TransactionOperation};
use rusqlite::{Connection, ffi};

/// What the authorizer has learned of a statement.
#[derive(Default)]
pub struct Heard {
    request: Option<Request>,
    reads: bool,
}

enum Request {
    Begin,
    Commit,
    Savepoint(TransactionOperation, String),
    ForeignKeys(String),
}

impl Heard {
    pub fn authorize(&mut self, action: AuthAction<'_>) -> Authorization {
        let (request, answer) = match action {
            AuthAction::Transaction { operation: TransactionOperation::Rollback } => {
                return Authorization::Deny;
            }
            AuthAction::Transaction { operation: TransactionOperation::Begin } => {
                (Request::Begin, Authorization::Ignore)
            }
            AuthAction::Transaction { .. } => (Request::Commit, Authorization::Ignore),
            AuthAction::Savepoint { operation, savepoint_name } => {
                (Request::Savepoint(operation, savepoint_name.into()), Authorization::Allow)
            }
            AuthAction::Pragma { pragma_name, pragma_value: Some(value) }
                if pragma_name.eq_ignore_ascii_case("foreign_keys") =>
            {
                (Request::ForeignKeys(value.into()), Authorization::Ignore)
            }
            // Any other name would create a Pagefold database, whatever became of the transaction.
            AuthAction::Attach { filename } if !filename.starts_with(['/', '.', ':']) => {
                return Authorization::Deny;
            }
            other => {
                self.reads |= matches!(other, AuthAction::Read { .. });
                return Authorization::Allow;
            }
        };
        self.request = Some(request);
        answer
    }
}

/// The state that SQLite would be in, had it run the script as that is written.
#[derive(Default)]
pub struct Transactions {
    pub foreign_keys: bool,
    has_begun: bool,
    savepoints: Vec<String>,
}

impl Transactions {
    pub fn is_open(&self) -> bool {
        self.has_begun || !self.savepoints.is_empty()
    }

    /// Follows a statement that has been run, and fails where SQLite would have.
    pub fn follow(&mut self, db: &Connection, heard: Heard, writes: bool) -> anyhow::Result<()> {
        let was_open = self.is_open();
        match heard.request {
            Some(Request::Begin) => {
                ensure!(!was_open, "cannot start a transaction within a transaction");
                self.has_begun = true;
            }
            Some(Request::Commit) => {
                ensure!(was_open, "cannot commit - no transaction is active");
                self.has_begun = false;
                self.savepoints.clear();
            }
            Some(Request::Savepoint(TransactionOperation::Begin, name)) => self.savepoints.push(name),
            Some(Request::Savepoint(operation, name)) => {
                let found = self.savepoints.iter().rposition(|it| it.eq_ignore_ascii_case(&name));
                let index = found.with_context(|| format!("no such savepoint: {name}"))?;
                self.savepoints.truncate(index + usize::from(operation == TransactionOperation::Rollback));
            }
            Some(Request::ForeignKeys(value)) if !was_open => self.foreign_keys = means_on(&value)?,
            _ => {}
        }
        if !self.is_open() && (was_open || writes || heard.reads) {
            ensure!(!has_violations(db), "FOREIGN KEY constraint failed");
            db.pragma_update(None, "defer_foreign_keys", false)?;
        }
        Ok(())
    }
}

/// SQLite has its own ideas about values such as `1.5` and `256`.
fn means_on(value: &str) -> rusqlite::Result<bool> {
    let scratch = Connection::open_in_memory()?;
    scratch.pragma_update(None, "foreign_keys", value)?;
    scratch.pragma_query_value(None, "foreign_keys", |row| row.get(0))
}

#[allow(unsafe_code)]
fn has_violations(db: &Connection) -> bool {
    let (mut now, mut highest) = (0, 0);
    // SAFETY: the connection is open, and rusqlite has no wrapper for this.
    unsafe {
        ffi::sqlite3_db_status(db.handle(), ffi::SQLITE_DBSTATUS_DEFERRED_FKS, &mut now, &mut highest, 0)
    };
    now != 0
}
