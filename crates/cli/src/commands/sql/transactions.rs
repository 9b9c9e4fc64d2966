//! A script's own transactions, all of which run inside one of ours.
//!
//! SQLite checks foreign keys, and lets their setting change, only between transactions. So we follow where it would be.

use std::collections::BTreeSet;
use std::ffi::c_int;

use anyhow::{Context, ensure};
use pagefold_client::IdChoice;
use rusqlite::ffi::{self, SQLITE_IGNORE, SQLITE_OK};

use super::explain;
use crate::library::{Asked, Connection};

/// What the authorizer has learned of a statement.
#[derive(Default)]
pub struct Heard {
    request: Option<Request>,
    reads: bool,
    /// What `PRAGMA pagefold_ids` is to set.
    ids: Option<String>,
}

enum Request {
    Begin,
    Commit,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

impl Heard {
    /// The authorizer's answer, or why the statement is refused.
    pub fn authorize(&mut self, Asked { action, first, second, .. }: Asked) -> Result<c_int, &'static str> {
        let (request, answer) = match (action, first, second) {
            (ffi::SQLITE_TRANSACTION, Some("ROLLBACK"), _) => return Err("ROLLBACK needs --no-transaction"),
            (ffi::SQLITE_TRANSACTION, Some("BEGIN"), _) => (Request::Begin, SQLITE_IGNORE),
            (ffi::SQLITE_TRANSACTION, ..) => (Request::Commit, SQLITE_IGNORE),
            (ffi::SQLITE_SAVEPOINT, Some("BEGIN"), Some(name)) => {
                (Request::Savepoint(name.into()), SQLITE_OK)
            }
            (ffi::SQLITE_SAVEPOINT, Some("RELEASE"), Some(name)) => {
                (Request::Release(name.into()), SQLITE_OK)
            }
            (ffi::SQLITE_SAVEPOINT, _, Some(name)) => (Request::RollbackTo(name.into()), SQLITE_OK),
            // The module `foreign_keys` carries it out.
            (ffi::SQLITE_PRAGMA, Some(name), Some(_)) if name.eq_ignore_ascii_case("foreign_keys") => {
                return Ok(SQLITE_IGNORE);
            }
            // SQLite would refuse it inside our transaction, whose commit is durable whatever it says.
            (ffi::SQLITE_PRAGMA, Some(name), Some(_)) if name.eq_ignore_ascii_case("synchronous") => {
                return Ok(SQLITE_IGNORE);
            }
            // It would take effect at once, and stay if our transaction fails.
            (ffi::SQLITE_PRAGMA, Some(name), Some(ids)) if name.eq_ignore_ascii_case("pagefold_ids") => {
                self.ids = Some(ids.into());
                return Ok(SQLITE_IGNORE);
            }
            _ => {
                self.reads |= action == ffi::SQLITE_READ;
                return Ok(SQLITE_OK);
            }
        };
        self.request = Some(request);
        Ok(answer)
    }
}

/// The state that SQLite would be in, had it run the script as that is written.
#[derive(Default)]
pub struct Transactions {
    has_begun: bool,
    savepoints: Vec<String>,
}

impl Transactions {
    pub fn is_open(&self) -> bool {
        self.has_begun || !self.savepoints.is_empty()
    }

    /// Follows a statement that has been run, and fails where SQLite would have.
    pub fn follow(
        &mut self,
        db: &Connection,
        heard: &Heard,
        writes: bool,
        checks_keys: bool,
    ) -> anyhow::Result<()> {
        heard.ids.iter().try_for_each(|ids| ensure_ids(db, ids))?;
        let was_open = self.is_open();
        match &heard.request {
            Some(Request::Begin) => {
                ensure!(!was_open, "cannot start a transaction within a transaction");
                self.has_begun = true;
            }
            Some(Request::Commit) => {
                ensure!(was_open, "cannot commit - no transaction is active");
                self.has_begun = false;
                self.savepoints.clear();
            }
            Some(Request::Savepoint(name)) => self.savepoints.push(name.clone()),
            Some(Request::Release(name)) => self.savepoints.truncate(self.find(name)?),
            Some(Request::RollbackTo(name)) => self.savepoints.truncate(self.find(name)? + 1),
            None => {}
        }
        if checks_keys && !self.is_open() && (was_open || writes || heard.reads) {
            ensure!(!db.has_violations(), "FOREIGN KEY constraint failed");
            db.execute("PRAGMA defer_foreign_keys = OFF")?;
        }
        Ok(())
    }

    fn find(&self, savepoint: &str) -> anyhow::Result<usize> {
        let found = self.savepoints.iter().rposition(|it| it.eq_ignore_ascii_case(savepoint));
        found.with_context(|| format!("no such savepoint: {savepoint}"))
    }
}

/// Lets a script name the ids that its database has, and no others.
fn ensure_ids(db: &Connection, wanted: &str) -> anyhow::Result<()> {
    let plain = |words: &str| {
        let IdChoice { ids, exact } = words.to_ascii_lowercase().parse()?;
        anyhow::Ok((ids, BTreeSet::from_iter(exact.names)))
    };
    let present = db.text("PRAGMA pagefold_ids").map_err(|error| explain(db, error))?;
    ensure!(
        plain(wanted)? == plain(&present)?,
        "PRAGMA pagefold_ids can't be undone with the rest of the file; run `pagefold set NAME ids {wanted}` first, \
         and then this again"
    );
    Ok(())
}
