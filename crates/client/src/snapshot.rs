//! Beginning and ending a transaction: which version it reads, and in which view.

use std::time::Duration;

use pagefold_format::{Epoch, Timestamp, Version};
use pagefold_protocol::ProtocolVersion;
use pagefold_protocol::rows::ValidationMode;
use pagefold_protocol::transaction::{AbortReason, Answer, LockHints, Request, Snapshot, WriterHints};

use crate::ahead::Ahead;
use crate::cache::{Head, Moment};
use crate::post_commit::PostCommitCursor;
use crate::rows::{Opening, RowTransaction};
use crate::statement_prefetch::Occasion;
use crate::turn::Turn;
use crate::view::View;
use crate::write_set::WriteSet;
use crate::{At, BusyHandler, Connection, Error, Purpose, Writers};

impl Connection {
    /// Lets a reader take a snapshot that is up to this old, and so make no round trip. It still sees every
    /// commit of this process.
    pub fn accept_staleness(&mut self, staleness: Duration) {
        self.staleness = staleness;
    }

    /// Takes a snapshot.
    pub fn begin(&mut self, purpose: Purpose, busy_handler: &mut dyn BusyHandler) -> Result<(), Error> {
        self.follow_fork()?;
        let opening = self.opening.take();
        self.end();
        if self.fixed {
            self.purpose = Some(Purpose::Read);
            return Ok(());
        }
        let (purpose, writer_hints) = self.standing_for(purpose);
        if writer_hints.is_none()
            && !self.staleness.is_zero()
            && !self.is_unproven
            && let Some((snapshot, epoch)) = self.process.cache.head(self.remote.database(), self.staleness)
        {
            self.epoch = epoch;
            self.start(snapshot, purpose, None, None);
            return Ok(());
        }
        let is_locking = purpose == Purpose::Exclusive && writer_hints.is_some();
        let may_use_rows = self.writers == Writers::Many && !is_locking;
        let seen = self.process.cache.seen(self.remote.database());
        if let Some((writer_hints, seen)) =
            writer_hints.zip(seen).filter(|_| !self.is_unproven && may_use_rows)
            && self.server_version() >= ProtocolVersion::V3
        {
            let begun = self.begin_writing(purpose, writer_hints, seen, opening, busy_handler);
            // During an upgrade the database may just have moved to a server that is still old.
            if begun.is_ok() || self.server_version() >= ProtocolVersion::V3 {
                return begun;
            }
        }
        let was_new = seen.is_none() || self.is_unproven;
        let mut take_snapshot = |this: &mut Self| match is_locking {
            true => this.begin_locked(busy_handler),
            false => this.take_snapshot(At::Latest, purpose, writer_hints, busy_handler),
        };
        match take_snapshot(self) {
            Err(Error::NotFound(_)) if self.is_unproven => {
                self.remote.find_or_create()?;
                self.is_unproven = false;
                take_snapshot(self)?;
            }
            result => result?,
        }
        self.is_unproven = false;
        // A connection's first request can't ask for rows. Among other writers, those are worth a second one.
        if was_new
            && may_use_rows
            && self.turn.recent().is_some()
            && self.server_version() >= ProtocolVersion::V3
        {
            self.purpose = None;
            return self.begin(purpose, busy_handler);
        }
        Ok(())
    }

    /// What a transaction is to begin as, and what it tells the owner unless it begins as a reader.
    fn standing_for(&mut self, purpose: Purpose) -> (Purpose, Option<WriterHints>) {
        let (purpose, writer_hints) = match (self.writers, purpose) {
            (Writers::Many, _) => (purpose, self.retry_state.begin(purpose, &self.process.write_predictor)),
            (Writers::One, Purpose::Read) => (purpose, None),
            // It waits for nobody, and among other writers is shown a view that can move when it takes the lock.
            (Writers::One, Purpose::Unsure { .. }) => {
                (purpose, Some(WriterHints { tentative: true, ..WriterHints::default() }))
            }
            (Writers::One, _) => (Purpose::Exclusive, Some(WriterHints::default())),
        };
        (purpose, writer_hints.filter(|_| !self.read_only))
    }

    /// Drops the buffered writes and the snapshot.
    pub fn end(&mut self) {
        let Some(purpose) = self.purpose.take() else { return };
        if self.process.is_current() {
            if let Purpose::Unsure { statement } = purpose {
                self.process.write_predictor.learn(statement, self.turn.is_writing);
            }
            self.study();
            if let Some(rows) = self.rows.take().filter(|_| !self.turn.is_writing && self.failure.is_none()) {
                rows.learn(self);
            }
            self.remote.pin_snapshot(self.fixed.then_some(self.snapshot.version));
            self.fallbacks.report_if_due(&mut self.remote);
        }
        (self.rows, self.opening) = (None, None);
        self.rollback();
        self.failure = None;
        self.read_set.release();
        self.predictor.rest();
        self.ahead = Ahead::default();
        if let Some(PostCommitCursor { saved, .. }) = self.post_commit.take() {
            self.snapshot = saved;
            self.view = View::open(saved.shape, 0, self.view.change_counter());
        }
    }

    /// Fails if this transaction's view would not pass SQLite's integrity check. The next one's then will,
    /// and so will the next one's if none is open: the check may be what begins it.
    pub fn inspect(&mut self) -> Result<(), Error> {
        if self.post_commit.is_some() {
            return Err(PostCommitCursor::error());
        }
        if self.purpose.is_some() && self.view.is_exact() {
            return Ok(());
        }
        self.wants_exact_view = true;
        if self.purpose.is_none() {
            return Ok(());
        }
        Err(Error::Busy(
            "a transaction that writes beside others cannot see the file's true length and free list".into(),
        ))
    }

    /// Has the next transaction see the file's true length and free list.
    pub fn want_exact_view(&mut self) {
        self.wants_exact_view = true;
    }

    /// Whether the open transaction sees a file that would fail SQLite's integrity check.
    pub fn is_padded(&self) -> bool {
        self.purpose.is_some() && !self.view.is_exact()
    }

    /// Whether no snapshot has been taken yet.
    pub fn is_unread(&self) -> bool {
        self.epoch == Epoch::default()
    }

    /// Learns the newest version, if no snapshot has been taken yet.
    pub fn look(&mut self) -> Result<(), Error> {
        if self.is_unread() {
            self.begin(Purpose::Read, &mut || None)?;
            self.end();
        }
        Ok(())
    }

    /// The version that this connection last read or committed.
    pub fn version(&self) -> Version {
        self.latest().version
    }

    /// When that version was committed.
    pub fn time(&self) -> Timestamp {
        self.latest().time
    }

    /// Makes `snapshot` the version that this connection reads.
    pub(crate) fn adopt(&mut self, snapshot: Snapshot) {
        self.snapshot = snapshot;
        self.remote.pin_snapshot(Some(snapshot.version));
    }

    pub(crate) fn latest(&self) -> Snapshot {
        self.post_commit.as_ref().map_or(self.snapshot, |post_commit| post_commit.saved)
    }

    pub(crate) fn take_snapshot(
        &mut self,
        at: At,
        purpose: Purpose,
        writer_hints: Option<WriterHints>,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), Error> {
        let database = self.remote.database();
        let seen = self.process.cache.seen(database);
        // A writer may have to wait for its pages, and they may change meanwhile.
        let lookups = match seen.filter(|_| writer_hints.is_none_or(|writer_hints| writer_hints.tentative)) {
            Some(seen) => self.lookups(Occasion::Begin, seen),
            None => Vec::new(),
        };
        let request = Request::Begin { at, seen, writer_hints, lookups };
        let asked = Moment::now(database);
        let answer = match writer_hints {
            Some(_) => self.await_turn(&request, busy_handler)?,
            None => self.remote.ask(&request)?,
        };
        match answer {
            Answer::Begun { snapshot, epoch, changes, lock_hints, first_pages, found } => {
                self.process.cache.advance(database, &changes);
                if at == At::Latest {
                    self.process.cache.confirm(database, Head { snapshot, epoch, asked });
                }
                self.epoch = epoch;
                self.start(snapshot, purpose, writer_hints, lock_hints);
                self.keep_ahead(found)?;
                first_pages
                    .into_iter()
                    .try_for_each(|(number, page)| self.receive_page(number, page).map(drop))
            }
            Answer::Lost(AbortReason::NoTurn) => Err(Error::no_turn()),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Takes a writer's snapshot, along with what its first statement is thought to need.
    fn begin_writing(
        &mut self,
        purpose: Purpose,
        writer_hints: WriterHints,
        seen: Version,
        opening: Option<Opening>,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), Error> {
        let database = self.remote.database();
        let needs = Box::new(opening.as_ref().map(|opening| opening.needs.clone()).unwrap_or_default());
        let is_enrolled = !needs.ids.is_empty() || needs.keys.iter().any(|need| need.lock.is_some());
        let lookups = if writer_hints.tentative && opening.is_none() {
            self.lookups(Occasion::Begin, seen)
        } else {
            Vec::new()
        };
        let asked = Moment::now(database);
        let answer =
            self.await_turn(&Request::BeginWriting { seen, writer_hints, lookups, needs }, busy_handler)?;
        let Answer::BegunWriting { snapshot, epoch, changes, lock_hints, validation_mode, pages, grant } =
            answer
        else {
            return Err(if let Answer::Lost(_) = answer {
                Error::no_turn()
            } else {
                Error::unexpected_answer()
            });
        };
        self.process.cache.advance(database, &changes);
        self.process.cache.confirm(database, Head { snapshot, epoch, asked });
        self.epoch = epoch;
        self.start(snapshot, purpose, Some(writer_hints), lock_hints);
        if is_enrolled {
            self.turn.note_request();
        }
        self.learn_terms(validation_mode);
        // Our own pages need the padding, both to move and to have numbers for new ones.
        let may_use_rows = !std::mem::take(&mut self.retries_by_pages) && !self.view.is_exact();
        self.rows = validation_mode
            .filter(|_| may_use_rows)
            .map(|validation_mode| RowTransaction::new(validation_mode).into());
        self.opening = opening.map(|opening| Opening { grant, ..opening });
        self.keep_ahead(pages)
    }

    /// Notes what the owner tells writers about rows, for the next transaction's sake.
    pub(crate) fn learn_terms(&mut self, validation_mode: Option<ValidationMode>) {
        if self.writers == Writers::Many
            && std::mem::replace(&mut self.last_validation_mode, validation_mode) != validation_mode
        {
            self.process.known_validation_modes.set(self.remote.database(), validation_mode);
        }
    }

    pub(crate) fn start(
        &mut self,
        snapshot: Snapshot,
        purpose: Purpose,
        writer_hints: Option<WriterHints>,
        lock_hints: Option<LockHints>,
    ) {
        let wants_exact_view = writer_hints
            .is_some_and(|writer_hints| std::mem::take(&mut self.wants_exact_view) || writer_hints.alone);
        let lock_hints = lock_hints.filter(|_| snapshot.shape.page_count > 0 && !wants_exact_view);

        // SQLite drops its cache when the change counter differs, and we must see every page that a writer
        // reads. Between plain reads of one version the cache may stay, as the read set does: a backup that
        // is made in steps starts over whenever it is dropped.
        let is_unchanged = snapshot == self.snapshot
            && self.view.is_exact()
            // A commit that changed nothing is not saved, but may have added free pages to the view.
            && self.view.shape().page_count == snapshot.shape.page_count;
        if !is_unchanged || purpose != Purpose::Read || self.turn.is_writing {
            // SQLite may have added 1 itself, in a commit that failed.
            let change_counter = self.view.change_counter().wrapping_add(2);
            let view = match &lock_hints {
                Some(lock_hints) => View::open(snapshot.shape, lock_hints.headroom, change_counter),
                None => View::exact(snapshot.shape, change_counter),
            };
            let earlier = std::mem::replace(&mut self.view, view);
            if let Some(free) = earlier.free_pages().filter(|_| is_unchanged && lock_hints.is_none()) {
                self.view.set_free_pages(free.clone());
            }
            (self.read_set, self.predictor) = Default::default();
        }
        self.turn = Turn::new(writer_hints, lock_hints);

        self.write_set = WriteSet::over(self.view.shape());
        self.purpose = Some(purpose);
        self.adopt(snapshot);
    }
}
