//! The exclusive lock on the database. Its holder's commit meets no conflict.
//!
//! The owner enforces it, and says so when it grants it. It lasts for as long as this process's heartbeat reaches that
//! owner. If it is lost, the commit is validated like any other, unless the transaction has insisted on the lock.

use std::str::FromStr;

use pagefold_protocol::ProtocolVersion;
use pagefold_protocol::transaction::{
    AbortReason, Answer, Position, RESERVED_MARGIN_BYTES, Request, WriterHints,
};

use crate::cache::{Head, Moment};
use crate::{At, BusyHandler, Connection, Error, Purpose};

const FULL: &str = "the database is over its limit, so no statement may give rows or open a blob before it \
    commits; use a transaction, delete rows, or raise --max-database-size";

/// The nearest that a server before version 4 has to a lock.
const ALONE: WriterHints = WriterHints { losses: 0, alone: true, tentative: false };

/// How many connections may write a database beside this one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Writers {
    /// Any number. A transaction may lose a conflict as it commits.
    #[default]
    Many,
    /// None, as on a local file. A transaction takes the lock before it writes.
    One,
}

impl FromStr for Writers {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match text {
            "many" => Ok(Self::Many),
            "one" => Ok(Self::One),
            _ => Err(Error::Invalid(format!("writers= and PAGEFOLD_WRITERS take one or many, not {text:?}"))),
        }
    }
}

impl Connection {
    /// Chooses that, before the first transaction. With [`Writers::One`], one that is sure to write begins under the
    /// lock, and any other has to call [`Connection::make_exclusive`] before it does.
    pub fn set_writers(&mut self, writers: Writers) {
        self.writers = writers;
        self.last_validation_mode.take_if(|_| writers == Writers::One);
    }

    /// What has been chosen.
    pub fn writers(&self) -> Writers {
        self.writers
    }

    /// Has the transaction fail if it loses the lock to another writer, even one that changes nothing that it has read.
    pub fn insist_on_lock(&mut self) {
        self.turn.insists_on_lock = true;
    }

    /// Fails if the lock's holder could not count on its commit being saved, because there is no room.
    /// It then gives the lock up, since SQLite unlocks nothing for as long as a query is open.
    pub fn check_room(&mut self) -> Result<(), Error> {
        if !self.turn.is_database_full {
            return Ok(());
        }
        self.release_turn();
        Err(Error::Invalid(FULL.into()))
    }

    /// Fails a write that takes the file far past its limit, while no row is out. A statement that is so large spills
    /// pages before its first row. The rest of the owner's margin is for what it writes after that.
    pub(crate) fn check_growth(&self, size: u64) -> Result<(), Error> {
        let is_too_long = self.turn.longest_file.is_some_and(|longest| size > longest);
        if is_too_long && !self.turn.insists_on_lock && !self.remote.has_answered() {
            return Err(Error::Invalid(FULL.into()));
        }
        Ok(())
    }

    /// Tells that the transaction has handed out rows. For as long as it keeps its reservation, it
    /// will wait out any failure that passes.
    pub fn owe_commit(&mut self) {
        if !self.turn.insists_on_lock {
            self.remote.owe_commit();
        }
    }

    /// Waits for the lock, and takes a snapshot under it.
    pub(crate) fn begin_locked(&mut self, busy_handler: &mut dyn BusyHandler) -> Result<(), Error> {
        self.take_lock(None, busy_handler)
    }

    /// Takes the lock for a transaction that has begun. It fails if what that has read has changed, or if anything has
    /// and its snapshot can't move.
    pub fn make_exclusive(&mut self, busy_handler: &mut dyn BusyHandler) -> Result<(), Error> {
        if self.turn.is_exclusive() || self.read_only || self.post_commit.is_some() {
            return Ok(());
        }
        // The lock vouches only for the snapshot. Ids outlast a rollback if a cursor stays open.
        if self.rows.as_ref().is_some_and(|rows| rows.rests_on_allocations()) {
            return Err(Error::Busy("a statement that was open at a rollback must be reset first".into()));
        }
        self.follow_fork()?;
        // A view that is not padded fits another version only if that has the same length, and neither has a free list.
        let may_fit =
            self.writers == Writers::One && self.view.is_exact() && self.view.shape().free_count == 0;
        let can_move = (self.turn.can_move() || may_fit && !self.turn.is_writing) && self.rows.is_none();
        let position = Position {
            snapshot: self.snapshot.version,
            reads: if can_move { self.read_set.reads().clone() } else { Default::default() },
            ceiling: if can_move { self.view.shape().page_count } else { 0 },
            losses: 0,
        };
        self.take_lock(Some(position), busy_handler)
    }

    fn take_lock(
        &mut self,
        position: Option<Position>,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), Error> {
        let is_running = position.is_some();
        // During an upgrade the database can move between old and new servers at any time.
        let result = loop {
            let result = self.ask_for_lock(position.clone(), busy_handler);
            if result.is_ok() || !self.remote.is_before(ProtocolVersion::V4) {
                break result;
            }
            let result = self.ask_to_be_alone(is_running, busy_handler);
            if result.is_err() || self.server_version() < ProtocolVersion::V4 {
                break result;
            }
        };
        match result {
            Ok(()) => self.keep_exclusive(),
            Err(_) => {
                self.turn.note_request();
                self.release_turn();
                if !is_running {
                    self.end();
                }
            }
        }
        result
    }

    fn ask_for_lock(
        &mut self,
        position: Option<Position>,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), Error> {
        let (database, is_running) = (self.remote.database(), position.is_some());
        let (seen, asked) = (self.process.cache.seen(database), Moment::now(database));
        let answer = self.await_turn(&Request::Lock { seen, position }, busy_handler)?;
        let Answer::Locked { snapshot, epoch, changes, validation_mode, first_pages, is_full, size_limit } =
            answer
        else {
            return Err(match answer {
                Answer::Lost(AbortReason::Stale(_)) => overtaken(),
                Answer::Lost(_) => Error::no_turn(),
                _ => Error::unexpected_answer(),
            });
        };
        self.process.cache.advance(database, &changes);
        self.process.cache.confirm(database, Head { snapshot, epoch, asked });
        self.epoch = epoch;
        if !is_running {
            self.start(snapshot, Purpose::Exclusive, Some(ALONE), None);
            self.learn_terms(validation_mode);
        } else if snapshot.version != self.snapshot.version {
            if self.view.is_exact() && snapshot.shape != self.view.shape() {
                return Err(overtaken());
            }
            self.adopt(snapshot);
            self.stats.snapshot_moves += 1;
        }
        self.turn.is_database_full = is_full;
        let allowed = size_limit.max(self.view.shape().file_size());
        self.turn.longest_file = Some(allowed.saturating_add(RESERVED_MARGIN_BYTES / 16));
        first_pages.into_iter().try_for_each(|(number, page)| self.receive_page(number, page).map(drop))
    }

    /// Asks an old server to keep other writers out. It usually does, but does not say.
    fn ask_to_be_alone(&mut self, is_running: bool, busy_handler: &mut dyn BusyHandler) -> Result<(), Error> {
        self.remote.keep_alive()?;
        if !is_running {
            return self.take_snapshot(At::Latest, Purpose::Exclusive, Some(ALONE), busy_handler);
        }
        let seen = self.process.cache.seen(self.remote.database());
        let request = Request::Begin { at: At::Latest, seen, writer_hints: Some(ALONE), lookups: Vec::new() };
        match self.await_turn(&request, busy_handler)? {
            Answer::Begun { snapshot, .. } if snapshot.version == self.snapshot.version => Ok(()),
            Answer::Begun { .. } => Err(overtaken()),
            Answer::Lost(_) => Err(Error::no_turn()),
            _ => Err(Error::unexpected_answer()),
        }
    }
}

fn overtaken() -> Error {
    Error::Busy("another writer has committed since this one began".into())
}
