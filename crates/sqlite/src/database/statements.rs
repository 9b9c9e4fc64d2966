//! What the trace callback tells of each statement, and what is done when it tells nothing.

use pagefold_callbacks::{During, Event, FORBID_WRITES, Failure, HostView, Recovery, StatementView};
use pagefold_client::{Error, Obstacle, Purpose, Statements, Writers, may_show_sequences};

use super::Database;
use crate::attached::PADDED;
use crate::calls::is_applications_statement;
use crate::file::Contents;
use crate::hearing;
use crate::host::{Host, Statement};
use crate::{ffi, obstacle, purpose, runtime};

const UNHEARD_SPELL: &str = "the trace callback was replaced inside a transaction on a database that is attached to one \
    with no file, so its snapshot may be out of date; roll back, and set the callback between transactions";

impl Database {
    /// Sees to it that statements are heard from now on, though the application may have replaced our trace callback.
    pub fn listen_again(&mut self) {
        self.watch_begins(false);
        if let Some(host) = self.host.filter(Host::listen_again) {
            self.dry_runs.follows_relayed = false;
            // Only a cursor keeps a snapshot from one transaction to the next.
            let is_same = self.machine.is_locked() && !host.running().any(Statement::is_waiting_query);
            self.named =
                self.beginnings.take_unheard(&host).or(is_same.then_some(self.named)).unwrap_or_default();
            self.note_unwatched_use();
            self.note_unheard_spell();
            self.machine.note_relay(&host);
            if let Some(begin) = host.running().find(|it| it.begins() && host.autocommit()) {
                self.follow_application(&host, begin);
            }
            if self.hearing.note_spell(&host) {
                // So the statement comes to the file for its pages.
                host.release_memory();
            }
        }
    }

    /// Sees to it that Python's own `BEGIN` can be told, though the application may have set or removed an authorizer.
    fn watch_begins(&mut self, has_ended: bool) {
        if let Some(host) = self.host.filter(|_| runtime::is_python()) {
            let is_idle = has_ended && is_applications_statement() && host.running().next().is_none();
            host.watch_begins(&mut self.begin_source, is_idle);
        }
    }

    /// Fails a transaction in which statements may have gone unheard, as one of its statements reads a page or commits.
    pub(super) fn fail_if_unheard(&mut self) {
        if self.host.is_some_and(|host| self.hearing.take_doubt(&host)) {
            self.machine.heed(Err(Error::Busy(hearing::UNHEARD_TRANSACTION.into())));
        }
    }

    /// Whether a full-text index is being written by a statement whose reset might undo the transaction unheard.
    fn may_miss_reset(&self, host: &Host, starting: Statement<'_>) -> bool {
        self.may_keep_by_version
            && starting.writes()
            && !host.autocommit()
            && host.running().any(|it| it.answers_before_it_ends() && it.sql().is_some())
            && !host.insist_on_resets()
            && host.flushes_at_resets()
            && starting.looks_like_a_modules()
            && host.running().any(|it| it.answers_before_it_ends() && !it.may_be_at_a_row())
    }

    /// The tripwire has found a step that is unheard, or that may be a blob's. SQLite traces none that misses its row.
    /// Says whether to interrupt it.
    pub fn note_step(&mut self, has_blob: bool) -> bool {
        self.listen_again();
        self.has_missed_step |= self.host.is_some_and(|host| !host.is_heard());
        if has_blob && self.machine.tracker.has_run() {
            self.note_unwatched_use();
        }
        self.machine.has_unheard_ending()
    }

    /// Statements may have gone unheard. If they set `locking_mode=EXCLUSIVE`, ended the transaction and set the mode back,
    /// nothing would show that SQLite has kept its snapshot. The end of a write always comes to the file.
    fn note_unheard_spell(&mut self) {
        self.host.inspect(|host| self.machine.note_unheard_spell(host, !host.may_have_missed_steps()));
        let has_missed_step = std::mem::take(&mut self.has_missed_step);
        if let Some(host) = self.host.filter(|_| self.machine.is_locked() && !self.machine.is_writing())
            && (has_missed_step || !host.has_tripwire())
        {
            self.leftover.note_unheard_spell(&host);
        }
        if let Some(host) = self.host {
            self.suspect_made_up_answer(&host);
            self.limit_unheard_leniency(&host);
        }
        self.follow_check(None);
        (self.may_reach_sequences, self.may_have_asked_version) = (true, true);
        self.connection.set_hides_sequences(false);
        if self.may_be_held_exclusively() && !self.machine.is_writing() {
            self.machine.doubt_snapshot(UNHEARD_SPELL);
        }
    }

    /// Fails if the statement that is being stepped goes unheard.
    pub(super) fn check_hearing(&mut self) -> Result<(), Failure> {
        let unheard = self.host.filter(|host| self.hearing.is_step_unheard(host));
        unheard.map_or(Ok(()), |host| self.listen_again_or_refuse(&host))
    }

    /// The same for a pragma that is being prepared, and may then be answered with no call that could fail.
    pub fn check_hearing_now(&mut self) -> Result<(), Failure> {
        let unheard = self.host.filter(|host| self.machine.is_locked() && host.is_unheard() == Some(true));
        unheard.map_or(Ok(()), |host| self.listen_again_or_refuse(&host))
    }

    /// A read has failed. If it was for a reset that goes unheard it must wait, and without SQLite's memory only a probe tells.
    pub(super) fn look_for_unheard_reset(&mut self) {
        let is_open =
            |it: Statement<'_>| it.answers_before_it_ends() && it.may_be_at_a_row() && it.sql().is_some();
        let is_at_risk =
            |host: Host| !host.can_listen_again() && !host.autocommit() && host.running().any(is_open);
        if self.machine.stepping().is_some() && self.host.is_some_and(is_at_risk) {
            // A connection that has to be refused is so at its next snapshot.
            _ = self.check_hearing_now();
        }
    }

    /// A read has failed. If its statement goes unheard, SQLite could end the transaction for that unnoticed.
    pub(super) fn look_for_unheard_failure(&mut self) {
        let is_at_risk = |host: Host| !host.can_listen_again() && !host.autocommit();
        if self.machine.is_writing() && self.host.is_some_and(is_at_risk) {
            // As above.
            _ = self.check_hearing();
        }
    }

    fn listen_again_or_refuse(&mut self, host: &Host) -> Result<(), Failure> {
        if host.learn_to_listen_again() {
            self.listen_again();
            if host.is_unheard() == Some(false) {
                return Ok(());
            }
        }
        self.note_unheard_spell();
        Err(hearing::refusal(host))
    }

    /// The application may have used the connection unheard. A statement that is open goes by pages, and is not run again.
    pub fn note_unwatched_use(&mut self) {
        self.rerun.forbid();
        self.connection.set_hides_sequences(false);
        if let Some(host) = self.host.filter(|_| self.machine.tracker.has_run()) {
            let account = self.machine.tracker.note_overlap(&host, self.connection.is_predicate_locked());
            self.account(account);
        }
    }

    /// Says of a writer's new transaction whether only SQLite itself can be looking at `sqlite_sequence`.
    pub(super) fn vouch_for_sequences(&mut self, purpose: Purpose) {
        let hides_them = |host: Host| {
            host.other_main_file().is_none()
                && !host.has_own_trace()
                && host.can_listen_again()
                && !host.running().any(|it| it.sql().is_none_or(may_show_sequences))
        };
        if purpose != Purpose::Read && !self.may_reach_sequences && self.host.is_some_and(hides_them) {
            self.connection.set_hides_sequences(true);
            if self.has_savepoint {
                self.connection.note_savepoint();
            }
            if self.spares_tables {
                self.connection.allow_sparing();
            }
        }
    }

    /// Tells a transaction that may spare tables which trees each statement uses.
    fn watch_for_spared(&mut self, host: &Host, event: Event, statement: Statement<'_>) {
        match event {
            Event::Start | Event::NestedStart => {
                self.connection.note_start(host.trees(), event != Event::Start)
            }
            Event::End => self.connection.note_end(|| {
                host.release_memory();
                host.recipe_of(statement).map(|recipe| recipe.table)
            }),
            Event::Row => {}
        }
    }

    /// Takes back what [`Self::vouch_for_sequences`] has said, for a statement that is starting, if need be.
    fn watch_for_sequences(&mut self, event: Event, statement: Statement<'_>) {
        let is_new = event == Event::Start
            || event == Event::NestedStart && self.machine.stepping() != Some(statement.id());
        if is_new && !statement.writes() && statement.has_verb(&["savepoint"]) {
            self.has_savepoint = true;
            self.connection.note_savepoint();
        }
        // Those with no text load the schema, or open a blob, which an integer is not. `sqlite3_serialize` asks for the length.
        if is_new
            && statement.sql().is_some_and(|text| may_show_sequences(text) || text.ends_with(b".page_count"))
        {
            self.may_reach_sequences |= statement.has_verb(&["create"]);
            self.connection.set_hides_sequences(false);
        }
    }

    /// A statement is starting inside a transaction. A commit that has nothing to save never comes to the file.
    fn watch_for_unsaved(&mut self, host: &Host, statement: Statement<'_>) {
        if self.machine.is_writing() && host.schema().is_some_and(|it| it.has_journal()) {
            self.unsaved_transaction.get_or_insert(self.transaction);
            self.has_watched_write = true;
        } else if statement.commits() && self.machine.check().is_ok() && !self.machine.has_stand_in(host) {
            self.unsaved_transaction.take_if(|it| *it == self.transaction);
        }
    }

    /// Takes the news of a statement. What is returned comes back to the file, and so is for the caller to do.
    pub fn hear(&mut self, event: Event, statement: Statement<'_>) -> Option<Recovery> {
        let host = self.host?;
        host.arm_tripwire();
        if event != Event::Row && statement.writes() && statement.returns_rows() {
            host.watch_resets((event == Event::End).then(|| statement.id()));
        }
        if event == Event::Start && host.autocommit() {
            self.named = self.beginnings.hear(statement);
            self.transaction += 1;
            (self.has_savepoint, self.spares_tables) = (false, false);
            if self.writer_rule.chosen() == Writers::One && !self.machine.is_locked() {
                self.choose_writers();
            }
        }
        if self.is_watched && event == Event::Start && !host.autocommit() {
            self.watch_for_unsaved(&host, statement);
        }
        let is_start = matches!(event, Event::Start | Event::NestedStart);
        if self.is_only_checking && is_start && statement.writes() && !host.is_checking_index() {
            self.follow_check((event == Event::Start).then_some(statement));
        }
        if is_start && self.may_keep_by_version && statement.is_pragma("data_version") {
            self.may_have_asked_version |= event == Event::NestedStart || statement.looks_like_a_modules();
            self.is_version_watched |= !statement.looks_like_a_modules();
        }
        if is_start && is_applications_statement() && statement.has_verb(&["pragma"]) {
            self.look_for_made_up_answer(&host);
        }
        if event == Event::Start && self.connection.is_unsure() && !statement.looks_like_a_modules() {
            let fingerprint = pagefold_callbacks::sql::fingerprint(statement.sql().unwrap_or_default());
            self.connection
                .note_unsure_statement(fingerprint, statement.writes() || self.machine.is_writing());
        }
        self.backoff.hear(event, statement);
        self.costs.hear(event, statement, &mut self.connection);
        self.watch_for_sequences(event, statement);
        if self.spares_tables {
            self.watch_for_spared(&host, event, statement);
        }
        match event {
            Event::End => {
                self.watch_begins(true);
                self.image = None;
                self.doomed_query.take_if(|id| *id == statement.id() && !statement.is_expired());
                self.blank_at.take_if(|id| *id == statement.id());
                if self.interrupted.take_if(|id| *id == statement.id()).is_some() {
                    host.take_back_interruption();
                }
                let was_stopped = self.failing.take_if(|id| *id == statement.id()).is_some();
                if was_stopped {
                    statement.set_failure(None);
                }
                if statement.writes() {
                    if self.machine.may_become_lenient() && !host.autocommit() && !was_stopped {
                        self.lost_writes.add(&host, statement);
                    }
                    self.heed_mailbox();
                }
                if self.machine.is_locked() && !self.machine.is_writing() && !host.autocommit() {
                    self.needs_every_read |= self.leftover.note_end(&host) && !self.hears_every_read;
                }
                // A commit that was busy may go on with no new start.
                if !host.autocommit() && !host.running().any(Statement::commits) {
                    self.connection.note_between_commits();
                }
                self.machine.look_for_stall(&host, statement);
                let recovery = self.machine.note_end(statement);
                if recovery.is_some() && is_applications_statement() {
                    self.machine.note_loss(statement);
                }
                return recovery.or_else(|| {
                    is_applications_statement()
                        .then(|| self.machine.keep_stand_in(&host, statement, was_stopped))?
                });
            }
            Event::Row => {}
            Event::NestedStart => {
                self.is_shared |= self.machine.stepping() != Some(statement.id());
                self.rerun.note_nested(statement);
            }
            Event::Start => {
                self.hearing.note_start(&host, statement);
                // A transaction in `temp` would keep this file's from being validated by rows.
                if statement.writes()
                    && purpose::is_begin_immediate(statement)
                    && host.others().any(|it| it.is_temp())
                {
                    statement.leave_temp_alone();
                }
                self.is_shared = true;
                if self.machine.is_writing() && statement.writes() {
                    self.look_for_bulk();
                    self.is_joined |= host.autocommit()
                        && host.only_writer().is_none()
                        && !self.connection.has_reservation();
                }
                // What was refused between two statements has harmed neither.
                self.mailbox.take_refusal();
                if self.is_reserved() || self.is_joined || self.machine.forbids_writes() {
                    // `PRAGMA temp.query_only` allows writes again, and no file of ours is shown it.
                    self.machine.put_back_pragma(FORBID_WRITES);
                }
                self.earlier_files_have_journals =
                    self.earlier_files_have_journals && !statement.is_pragma("journal_mode");
                // With `:memory:` for a main database there is no file to hear of it from.
                self.may_lack_journal |=
                    self.is_unguarded && statement.asks_for_journal_mode(&["o", "of", "off"]);
                if self.stop_if_hold_is_over(&host, statement) || self.stop_if_untold(&host, statement) {
                    return None;
                }
                self.limit_leniency(&host, statement);
                let (failure, recovery) = self.machine.note_start(&host, statement)?;
                self.failed(failure);
                return Some(recovery);
            }
        }
        None
    }

    /// Whether a statement that is starting must be stopped, though it may never come to the file: a write that an
    /// authorizer has kept `query_only` from stopping, a `sqlite3_serialize` that would leave out a page, or a pragma
    /// that would answer wrongly from page 1.
    pub fn must_interrupt(&mut self, event: Event, statement: Statement<'_>) -> bool {
        let Some(host) = self.host else { return false };
        if self.machine.is_locked()
            && let Err(error) = self.read_ahead_for_serialize()
        {
            // Beside a cursor an interruption lasts. That is still better than a false image.
            self.before_interrupting_one(&host, statement, Failure::of(&error, During::Read));
            return true;
        }
        // A write to this file alone is refused as it takes its lock.
        let may_go_elsewhere =
            || event == Event::Start && statement.writes() && host.others().next().is_some();
        let lone_write = || may_go_elsewhere().then(|| self.machine.check_rolled_back(&host).err())?;
        let doomed = || (event == Event::Start).then(|| self.refusal_of_doomed_query(&host, statement))?;
        if let Some(failure) =
            lone_write().or_else(doomed).or_else(|| self.refusal_of_first_page(&host, statement))
        {
            if host.is_sure_to_hear_end() && statement.set_failure(Some(failure.code)) {
                self.failing = Some(statement.id());
                self.machine.note_refusal(&host, &failure);
                self.last_error = failure.message;
                return false;
            }
            self.before_interrupting_one(&host, statement, failure);
            return true;
        }
        if let Some(failure) = self.machine.doubt_of(statement).filter(|_| event == Event::Start) {
            self.before_interrupting(&host, failure);
            return true;
        }
        if self.may_miss_reset(&host, statement) {
            self.before_interrupting(&host, Failure::new(ffi::INTERRUPT, hearing::UNHEARD_RESET));
            return true;
        }
        let is_forbidden =
            event == Event::Start && self.lets_writes_through() && statement.writes() && !host.autocommit();
        if is_forbidden {
            self.machine.note_interrupted_write();
        }
        is_forbidden
    }

    fn before_interrupting_one(&mut self, host: &Host, statement: Statement<'_>, failure: Failure) {
        let takes_back = host.only_running().is_none() && host.can_take_back_interruption();
        self.interrupted = takes_back.then(|| statement.id());
        self.before_interrupting(host, failure);
    }

    /// An interruption that lasts stops even `ROLLBACK`, and the next `COMMIT` would save what was to be undone.
    fn before_interrupting(&mut self, host: &Host, failure: Failure) {
        if self.interrupted.is_none() && !host.autocommit() && host.only_running().is_none() {
            self.machine.fail(Error::Invalid(failure.message.clone()));
        }
        self.failed(failure);
    }

    pub(super) fn lets_writes_through(&self) -> bool {
        self.machine.forbids_writes() && !self.guards.is_query_only
    }

    /// Fails the transaction if another file has refused a pragma for our sake, in what may have been a write.
    pub(super) fn heed_mailbox(&mut self) {
        if self.mailbox.take_refusal() {
            self.machine.fail(Error::Busy(PADDED.into()));
        }
    }

    /// Whether the trace callback has heard this statement start, and every one before it.
    pub(super) fn has_heard_all(&self) -> bool {
        self.machine.stepping().is_some() && !self.host.is_some_and(|host| host.has_own_trace())
    }

    /// Reports the obstacles that only a commit shows, if rows were to be had.
    pub(super) fn look_for_obstacle(&mut self) {
        let is_relayed_late =
            self.host.is_some_and(|host| host.has_own_trace()) && !self.dry_runs.follows_relayed;
        // A callback that is set once costs one transaction, which is not worth a warning.
        let is_retraced = std::mem::replace(&mut self.was_relayed_late, is_relayed_late) && is_relayed_late;
        let Some(host) = self.host.filter(|_| self.connection.expects_rows()) else { return };
        let is_committing = |it: Statement<'_>| it.sql().is_some() && (it.writes() || it.commits());
        if host.other_main_file().is_some() {
            obstacle::report(Obstacle::Attached, &host, &mut self.connection);
        } else if is_retraced && host.running().any(is_committing) {
            obstacle::report(Obstacle::TraceCallback, &host, &mut self.connection);
        }
    }
}
