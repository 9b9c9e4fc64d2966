//! A transaction that can no longer commit, though SQLite still has it open.
//!
//! That happens when a commit is refused, and when a read fails where SQLite might hide the error from the
//! application. Such a transaction has to stay open: if SQLite rolled it back unseen, the application's next
//! statements would each commit by themselves, and its last `commit()` would find nothing to complain of. But
//! nothing more may succeed in it. SQLite answers from its cache without calling the file, so it is *sealed*
//! with two of SQLite's own settings. journal/failed-operations.md has the reasons.

use pagefold_client::Error;

use crate::failure::Failure;
use crate::host::{Host, Statement};
use crate::{ffi, sql};

/// Makes SQLite call `xFetch`, which can fail, for each page that a query reads from its cache.
pub const CHECK_EVERY_READ: &str = "mmap_size = 1";

const ABANDONED: &str =
    "a transaction that had failed was left open, and has now been rolled back; this statement has not run";

/// How to end a sealed transaction that the application has left open. Either way the statement that is starting
/// fails with one of the codes after which SQLite may have rolled back. A busy error would invite a retry of
/// that statement alone, and so save the second half of a transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Recovery {
    /// The statement then gets its error from the file.
    RollBack,
    /// For a statement that may not come to the file.
    RollBackAndInterrupt,
}

/// Why the open transaction can't commit, and what has been done to SQLite about that.
#[derive(Default)]
pub struct Abort {
    reason: Option<Error>,
    /// A failure that the application may not have heard of. It outlasts the transaction.
    unreported: Option<Failure>,
    /// Why `RELEASE` failed, for as long as the empty transaction that it left may be open.
    failed_release: Option<Error>,
    wanted: Seal,
    applied: Seal,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Seal {
    reads: bool,
    writes: bool,
}

impl Abort {
    pub fn reason(&self) -> Option<&Error> {
        self.reason.as_ref()
    }

    /// Notes a failure that the transaction will hear of at its next read, or at its commit.
    pub fn defer(&mut self, reason: Error) {
        self.reason.get_or_insert(reason);
    }

    /// Notes a failure after which the application may carry on. One that has not written needs no seal on
    /// its writes, since the first would ask for a lock.
    pub fn seal(&mut self, reason: Error, has_written: bool) {
        self.defer(reason);
        self.wanted = Seal { reads: true, writes: self.wanted.writes || has_written };
    }

    /// After any error but a busy one from the outermost `RELEASE`, SQLite rolls back and yet stays out of
    /// autocommit mode. What followed would never be committed, and a second `RELEASE` would succeed.
    pub fn note_failed_release(&mut self, reason: Error) {
        self.failed_release = Some(reason);
    }

    /// Fails a statement that takes a snapshot in what may be that empty transaction, and so has SQLite end it.
    /// With the trace callback it has been ended before.
    pub fn end_failed_release(&mut self, host: &Host) -> Result<(), Failure> {
        match self.failed_release.take().filter(|_| !host.autocommit()) {
            Some(reason) => Err(Failure::new(ffi::IOERR_LOCK, format!("{ABANDONED}: {reason}"))),
            None => Ok(()),
        }
    }

    /// The transaction has been rolled back.
    pub fn clear(&mut self) {
        self.reason = None;
        self.wanted = Seal::default();
    }

    /// Has the application's next use of the database fail in this way.
    pub fn report_later(&mut self, failure: Failure) {
        self.unreported = Some(failure);
    }

    pub fn unreported(&self) -> Option<&Failure> {
        self.unreported.as_ref()
    }

    pub fn mark_reported(&mut self) {
        self.unreported = None;
    }

    /// The pragmas that bring SQLite into line. They come back to the file, so it is for the caller to run
    /// them, once it has let go of that.
    pub fn take_pragmas(&mut self) -> Vec<&'static str> {
        let now = Seal { reads: self.wanted.reads || self.unreported.is_some(), ..self.wanted };
        let was = std::mem::replace(&mut self.applied, now);
        let mut pragmas = Vec::new();
        if was.reads != now.reads {
            pragmas.push(if now.reads { CHECK_EVERY_READ } else { "mmap_size = 0" });
        }
        if was.writes != now.writes {
            pragmas.push(if now.writes { "query_only = 1" } else { "query_only = 0" });
        }
        pragmas
    }

    /// What to do about a statement that is starting, if it shows that the application is not going to roll back.
    ///
    /// Beside an open cursor nothing is done, since an interruption would last until that is reset.
    pub fn recover(&mut self, host: &Host, starting: Statement<'_>) -> Option<(Recovery, Failure)> {
        self.failed_release.take_if(|_| host.autocommit());
        let reason = self.reason.as_ref().filter(|_| self.wanted.reads).or(self.failed_release.as_ref())?;
        // A module may write as the transaction commits, and the commit should then be busy and not read-only.
        self.wanted.writes &= !starting.commits();
        let is = |verbs| starting.verb().is_some_and(|verb| sql::is_any(verb, verbs));
        if host.autocommit()
            || host.only_running().is_none()
            || is(&["rollback"])
            || is(&["commit", "end", "release"]) && self.failed_release.is_none()
            || is(&["pragma"]) && !starting.writes()
        {
            return None;
        }
        // A conflict is never an I/O error.
        let is_conflict = matches!(reason, Error::Conflict { .. } | Error::Busy(_));
        let code = if is_conflict { ffi::INTERRUPT } else { ffi::IOERR_LOCK };
        let failure = Failure::new(code, format!("{ABANDONED}: {reason}"));
        let misses_this_file = is(&["begin", "savepoint", "commit", "end", "release"]);
        if !misses_this_file {
            // An interruption alone is forgotten if the statement is prepared again, as after a change of schema.
            self.report_later(failure.clone());
        }
        let may_miss_this_file = misses_this_file || host.others().next().is_some();
        Some((if may_miss_this_file { Recovery::RollBackAndInterrupt } else { Recovery::RollBack }, failure))
    }
}
