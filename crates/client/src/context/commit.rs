//! Saving a transaction exactly once.
//!
//! An attempt is sent once. If its answer is lost, the client asks what became of it, and only when it is
//! sure that nothing was saved does it make another attempt, under a new id.
//!
//! An attempt expires, by its owner's stopwatch, before the client stops asking. So once its outcome is called unknown, that
//! can no longer change, whoever looks.

use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use pagefold_format::{PageNo, PageSet, Timestamp, Version};
use pagefold_protocol::conditions::Conditions;
use pagefold_protocol::rows::MOST_RANGES;
use pagefold_protocol::stopwatch::{Dated, Reading};
use pagefold_protocol::transaction::{
    AbortReason, Answer, Batch, Changes, Commit, Fetched, Request, Snapshot,
};
use pagefold_transaction::{Conversion, FileState, OnlineChange, Parcel, Plan, Saved, Transaction};

use super::TransactionContext;
use super::upload::Upload;
use crate::busy::{WaitForRoom, longest_outage};
use crate::net::{Deadline, Network, Outcome, Retry};
use crate::unsettled::Sent;
use crate::{At, BusyHandler, Error, Voucher, cache};

/// The holder of a predicate lock saves more bytes of changes than this as pages.
const MOST_UNCONVERTED_BYTES: usize = 512 << 10;

/// An owner reads all that a commit cuts off the file before it answers. It gets the usual time for each so many bytes.
const CUT_OFF_PART_BYTES: u64 = 4 << 20;

/// A refusal of the question may pass too, as when the token is renewed.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(500);

/// What one commit's attempts share.
struct Attempts {
    wait_for_room: WaitForRoom,
    /// How long the next may take to be ordered.
    life: Duration,
    /// When the first outage was not over in the usual time.
    outage: Option<Instant>,
}

impl Attempts {
    /// Whether to go on after this error, for a caller who might not hear of it. If so, it has paused.
    fn outwaits(&mut self, error: &Error, network: &Network, busy_handler: &dyn BusyHandler) -> bool {
        let goes_on = matches!(error, Error::Unavailable(_) | Error::Busy(_))
            && self.outage.get_or_insert_with(Instant::now).elapsed() < longest_outage(network)
            && busy_handler.outwaits_outages();
        if goes_on {
            thread::sleep(PAUSE_AFTER_REFUSAL);
        }
        goes_on
    }
}

impl TransactionContext<'_> {
    /// Carries out a plan.
    pub fn save(
        &mut self,
        transaction: &mut Transaction,
        mut plan: Plan,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<(), Error> {
        self.session.secure_commit()?;
        let is_predicate_locked = transaction.rows().is_some_and(|rows| rows.is_predicate_locked());
        let saved = match is_predicate_locked && !plan.rows().changes.is_empty() {
            true => self.deliver_predicate_locked(transaction, &mut plan, busy_handler)?,
            false => self.deliver(transaction, &mut plan, busy_handler)?,
        };
        let Some(saved) = saved else {
            self.check_unchanging(transaction)?;
            if !is_predicate_locked {
                self.check_lock(transaction)?;
            }
            self.release_turn();
            self.note_success(transaction);
            plan.changed_nothing(transaction);
            return Ok(());
        };
        self.note_success(transaction);
        plan.saved(transaction, saved, self);
        if !transaction.is_post_commit() {
            self.session.remote.pin_snapshot(Some(transaction.latest().version));
        }
        Ok(())
    }

    /// Fails if a transaction that has changed nothing has lost the lock that it insisted on, and another has committed.
    /// It may have used the lock to guard work elsewhere.
    pub fn check_lock(&mut self, transaction: &Transaction) -> Result<(), Error> {
        self.session.secure_commit()?;
        let is_counted_on = self.reservation.is_held && self.reservation.is_insisted_on;
        if !is_counted_on
            || self.session.remote.has_lock_still()?
            || self.newest_snapshot()?.version == transaction.latest().version
        {
            return Ok(());
        }
        Err(transaction.file().refusal(AbortReason::LockLost, self))
    }

    /// Fails unless a write that has changed nothing is as good as a reader.
    ///
    /// It may have set a row to what an old snapshot holds, and so owe a change to the newest version. So it is validated,
    /// unless its snapshot was taken for it. An empty commit would do that too, but would make a version.
    pub fn check_unchanging(&mut self, transaction: &mut Transaction) -> Result<(), Error> {
        if transaction.file().is_writing() && !self.reservation.is_current && !self.reservation.is_held {
            self.check_reads(transaction).inspect_err(|_| self.session.wants_newest = true)?;
            self.reservation.is_current = true;
        }
        transaction.check_as_reader(self)
    }

    /// Fails if what a transaction has read has changed since.
    pub fn check_reads(&mut self, transaction: &mut Transaction) -> Result<(), Error> {
        transaction.file().status().check()?;
        let seen = Some(transaction.file().snapshot().version);
        let request = Request::Begin { at: At::Latest, seen, writer_hints: None, lookups: Vec::new() };
        let Answer::Begun { snapshot, changes, .. } = self.session.remote.ask(&request)? else {
            return Err(Error::unexpected_answer());
        };
        if Some(snapshot.version) == seen {
            return Ok(());
        }
        let pages = changes.pages.iter().chain(changes.patches.iter().map(|patch| &patch.page));
        let changed: Option<PageSet> = (changes.from == seen).then(|| pages.map(|page| page.0).collect());
        transaction.check_reads(snapshot, changed.as_ref(), self)
    }

    /// Has the owner save a plan of changes to rows, be it as pages: see [`Conversion`].
    fn deliver_predicate_locked(
        &mut self,
        transaction: &mut Transaction,
        plan: &mut Plan,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Option<Saved>, Error> {
        self.session.remote.note_commit();
        let fits =
            plan.rows().changes.len() <= MOST_RANGES && plan.rows().changed_bytes() <= MOST_UNCONVERTED_BYTES;
        let mut refusal = match fits.then(|| self.deliver(transaction, plan, busy_handler)) {
            Some(Err(conflict @ Error::Conflict { .. })) => conflict,
            Some(outcome) => return outcome,
            None => Error::no_turn(),
        };
        loop {
            let (conversion, epoch) = (Conversion::new(plan, transaction.file(), self)?, self.session.epoch);
            let newest = self.convert_lock(transaction.file(), busy_handler)?.ok_or(refusal)?;
            // The pages will not say what was read. So if the lock is lost after all, they must follow this very version.
            self.reservation.is_insisted_on = true;
            let (mut converted, mut pages) = conversion.onto(newest, self)?;
            refusal = match self.deliver(&mut converted, &mut pages, busy_handler) {
                // A new owner gives the predicate lock back as it was first granted.
                Err(conflict @ Error::Conflict { .. }) if self.session.epoch > epoch => conflict,
                outcome => return outcome.inspect(|_| self.session.stats.converted_commits += 1),
            };
        }
    }

    /// The version that nobody else can now follow. `None` if the predicate lock has been lost.
    fn convert_lock(
        &mut self,
        file: &FileState,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Option<Snapshot>, Error> {
        let request = Request::ConvertLock { seen: self.session.seen() };
        match self.await_turn(file, &request, busy_handler)? {
            Answer::Locked { snapshot, changes, .. } => {
                self.session.advance(&changes);
                Ok(Some(snapshot))
            }
            Answer::Lost(_) => Ok(None),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Has the owner save a plan, unless that changes nothing.
    fn deliver(
        &mut self,
        transaction: &mut Transaction,
        plan: &mut Plan,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Option<Saved>, Error> {
        self.advice.turn.is_committing = true;
        let online = if self.reservation.is_held { None } else { plan.online_change(transaction, self)? };
        let online = online.as_ref();
        // Which pages an index has is settled only as it catches up.
        let pack = |plan: &mut Plan, transaction: &mut Transaction, this: &mut Self| match online.is_none() {
            true => plan.pack(transaction, this),
            false => Ok(Some(Parcel::default())),
        };
        let Some(mut parcel) = pack(plan, transaction, self)? else { return Ok(None) };
        // The clock starts at the first failure, since a large commit can take any time.
        let (network, mut retries) = (self.session.process.network.clone(), None);
        let retry = |retries: &mut Option<Deadline>, reason: &str| {
            retries.get_or_insert_with(|| network.deadline()).retry(reason)
        };
        let mut attempts = Attempts {
            wait_for_room: WaitForRoom::default(),
            life: network.timeout.saturating_mul(2),
            outage: None,
        };
        let mut holders_wait = None;
        loop {
            let outcome = self.attempt(transaction, plan, &parcel, online, &mut attempts, busy_handler)?;
            let wait_for_room = &mut attempts.wait_for_room;
            let was_cut_off = matches!(
                outcome,
                Outcome::Answered(Answer::NotSaved(_) | Answer::Expired)
                    | Outcome::Again(Retry::Outage(_))
                    | Outcome::Lost(_)
            );
            let may_retry = match outcome {
                Outcome::Answered(Answer::Saved { snapshot, changes, altered, read_no_stale_page }) => {
                    self.session.stats.commits += 1;
                    if let Some(OnlineChange::Build(makers)) = online {
                        self.session.stats.online_indexes += makers.len() as u64;
                    }
                    self.session.stats.count_changes(&plan.rows().changes);
                    cache::count_commit(self.session.remote.database());
                    self.remember(transaction.file(), plan, &parcel, &changes, altered.as_ref());
                    let has_online_indexes = online.is_some();
                    return Ok(Some(Saved { snapshot, altered, read_no_stale_page, has_online_indexes }));
                }
                Outcome::Answered(Answer::Lost(loss)) => {
                    return Err(transaction.file().refusal(loss, self));
                }
                Outcome::Answered(Answer::NotSaved(epoch)) => {
                    // A new owner says so only after the whole upload, which was no time without service.
                    if epoch > self.session.epoch && (!parcel.staged.is_empty() || online.is_some()) {
                        retries.iter_mut().for_each(Deadline::skip);
                    }
                    self.session.epoch = epoch;
                    retry(&mut retries, "the commit was interrupted")
                }
                Outcome::Answered(Answer::Expired) => Ok(()),
                Outcome::Answered(_) | Outcome::Again(Retry::Recount(_)) => {
                    return Err(Error::Unknown(Error::unexpected_answer().to_string()));
                }
                // A holder goes on for as long as in an outage, and then for as long as any other writer.
                Outcome::Again(Retry::NoRoom) if !self.session.must_wait_for_room() => {
                    wait_for_room.has_paused = true;
                    Retry::NoRoom
                        .wait(holders_wait.get_or_insert_with(|| network.deadline()))
                        .or_else(|error| wait_for_room.pause(busy_handler).ok_or(error))
                }
                Outcome::Again(why @ Retry::Crowded(_, after)) => {
                    wait_for_room.pause_for(after, busy_handler).ok_or(why.busy())
                }
                Outcome::Again(why @ Retry::NoRoom) => wait_for_room.pause(busy_handler).ok_or(why.busy()),
                Outcome::Again(Retry::Outage(reason)) | Outcome::Lost(reason) => retry(&mut retries, &reason),
                Outcome::Failed(error) => Err(error),
            };
            if let Err(error) = may_retry.or_else(|error| self.session.remote.wait_out(error))
                && !attempts.outwaits(&error, &network, busy_handler)
            {
                return Err(error);
            }
            if was_cut_off && plan.is_placed() {
                self.advice.turn.protection.is_due = true;
                *plan = Plan::new(transaction, self)?;
                parcel = pack(plan, transaction, self)?.ok_or_else(Error::unexpected_answer)?;
            }
        }
    }

    /// Makes one attempt. Whatever is returned but `Saved` or [`Error::Unknown`], nothing was saved.
    fn attempt(
        &mut self,
        transaction: &mut Transaction,
        plan: &mut Plan,
        parcel: &Parcel,
        online: Option<&OnlineChange>,
        attempts: &mut Attempts,
        busy_handler: &mut dyn BusyHandler,
    ) -> Result<Outcome, Error> {
        let Attempts { wait_for_room, life, .. } = attempts;
        self.session.remote.notice_hang_up();
        let id = self.session.process.commit_id();
        let began = Instant::now();
        let mut sequences = plan.sequences().cloned();
        let staged = match online {
            Some(change) => {
                let staged = self.stage_online(change, plan, transaction, id, wait_for_room.has_paused)?;
                staged.map(|(batches, rest)| {
                    sequences = rest.sequences;
                    (batches, rest.discarded, rest.footprint, rest.writes)
                })
            }
            None => {
                let (file, footprint) = (transaction.file(), plan.footprint().clone());
                let request = |batch: Batch| {
                    let numbers = batch.pages.iter().map(|(number, _)| *number);
                    let bases = file
                        .read_set()
                        .bases(numbers.filter(|it| !plan.footprint().allocated.contains(it.0)));
                    Request::stage(batch, bases)
                };
                let mut upload = Upload::new(
                    &request,
                    id,
                    file.snapshot().version,
                    plan.page_size(),
                    wait_for_room.has_paused,
                );
                let sent = upload.send(self.session, &parcel.staged, |page| plan.staged_page(file, page));
                sent.map(|()| (upload.batches, None, footprint, parcel.inline.clone()))
            }
        };
        wait_for_room.upload_time = began.elapsed();
        let (batches, discarded, footprint, writes) = match staged {
            Ok(staged) => staged,
            Err(interruption) => return Ok(*interruption),
        };
        let (file, epoch, seen) = (transaction.file(), self.session.epoch, self.session.seen());
        let mut replaced: PageSet = writes.iter().map(|(number, _)| number.0).collect();
        replaced.extend(footprint.freed.iter().take_while(|_| batches == 0 && online.is_none()));
        replaced -= &footprint.allocated;
        // An index that has caught up has had its sequences made anew, from a later version.
        sequences.iter().filter(|_| online.is_some()).for_each(|used| replaced -= &used.pages);
        let conditions = Conditions {
            rows: plan.rows().clone(),
            sequences: sequences.map(Box::new),
            is_exclusive: self.reservation.is_insisted_on && online.is_none() || file.has_read_all(),
            discarded: discarded.map(Box::new),
            bases: file.read_set().bases(replaced.iter().map(PageNo)),
        };
        let commit = Commit { id, epoch, seen, footprint, writes, batches };
        let attempt =
            Sent { database: self.session.remote.database(), id, snapshot: file.snapshot().version, epoch };
        if let Some(keep) = &mut self.session.voucher_keeper {
            keep(&Voucher { name: self.session.remote.name().clone(), attempt }).map_err(|error| {
                Error::Invalid(format!(
                    "the commit could not be noted on this machine, so nothing was saved: {error}"
                ))
            })?;
        }
        let network = &self.session.process.network;
        let mut deadline =
            network.deadline().with_work(network.timeout.saturating_mul(parts_cut_off(file, plan)));
        let request = match self.read_stopwatch(attempt.snapshot, &mut deadline) {
            Ok((told, reading)) => {
                // After the stopwatch, so that a pause in between only makes the date less exact.
                let date = Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
                let dated = Dated {
                    date,
                    not_before: reading.millis,
                    told: told.millis,
                    machine: self.session.process.machine,
                };
                Request::CommitDated(commit, conditions.into(), reading.after(*life), dated)
            }
            Err(error) => return Ok(Outcome::Failed(error)),
        };
        let sent = Instant::now();
        self.session.remote.was_abandoned = false;
        let outcome = self.session.await_once(&request, !file.view().is_exact(), busy_handler, &mut deadline);
        self.advice.turn.note_answer();
        match outcome {
            Outcome::Answered(Answer::Expired) => {
                *life = sent.elapsed().max(*life).saturating_mul(2);
                Ok(outcome)
            }
            Outcome::Answered(ref answer) if is_verdict(answer) => Ok(outcome),
            Outcome::Lost(_) | Outcome::Answered(_) | Outcome::Again(Retry::Recount(_)) => {
                let life = life.saturating_sub(sent.elapsed());
                self.resolve(attempt, life, attempts, busy_handler).map(Outcome::Answered)
            }
            Outcome::Again(_) | Outcome::Failed(_) => Ok(outcome),
        }
    }

    /// What the owner's stopwatch last showed, and the least that it shows now. No attempt leaves without it, since that would never expire.
    fn read_stopwatch(
        &mut self,
        snapshot: Version,
        deadline: &mut Deadline,
    ) -> Result<(Reading, Reading), Error> {
        loop {
            if let Some((told, heard)) = self.session.remote.stopwatch(deadline)? {
                return Ok((told, told.after(heard.elapsed())));
            }
            deadline.check(|| "the owner has not shown its stopwatch".into())?;
            // Any answer brings it.
            self.session.remote.ask_until(&Request::Changed(snapshot, snapshot), deadline)?;
        }
    }

    /// Asks what has become of an attempt. Whatever keeps the answer away, that goes on until its `life` is over.
    fn resolve(
        &mut self,
        attempt: Sent,
        life: Duration,
        attempts: &mut Attempts,
        busy_handler: &dyn BusyHandler,
    ) -> Result<Answer, Error> {
        let (began, timeout) = (Instant::now(), self.session.process.network.timeout);
        let mut deadline = Deadline::after(life.max(timeout.saturating_mul(2)).saturating_add(timeout));
        // An owner abandons only what it will never order, or what it leaves to a successor, which settles that before it serves.
        let expiry = match self.session.remote.was_abandoned {
            true => Duration::ZERO,
            // Its stopwatch may run a little slower than ours.
            false => life.saturating_add(timeout / 16),
        };
        loop {
            let error = match self.session.remote.ask_until(&attempt.question(), &mut deadline) {
                Ok(answer) if is_verdict(&answer) => return Ok(answer),
                Ok(_) => Error::unexpected_answer(),
                Err(error) => error,
            };
            let Some(left) = expiry.checked_sub(began.elapsed()) else {
                if attempts.outwaits(&error, &self.session.process.network, busy_handler) {
                    deadline = Deadline::after(timeout);
                    continue;
                }
                self.session.process.unsettled.add(attempt);
                return Err(Error::Unknown(error.to_string()));
            };
            thread::sleep(left.min(PAUSE_AFTER_REFUSAL));
        }
    }

    /// Brings the cache up to the version just saved, so that the next transaction need not fetch it.
    fn remember(
        &self,
        file: &FileState,
        plan: &Plan,
        parcel: &Parcel,
        changes: &Changes,
        altered: Option<&PageSet>,
    ) {
        let (cache, lineage, version) =
            (&self.session.process.cache, self.session.remote.lineage(), changes.to);
        cache.advance(lineage, changes);
        for (number, _) in &parcel.inline {
            if altered.is_some_and(|altered| !altered.contains(number.0))
                && let Ok(content) = plan.page(file, *number)
            {
                let fetched = Fetched { written: version, until: version, content };
                cache.insert(lineage, *number, fetched, !self.session.predictor.is_awake());
            }
        }
    }

    fn note_success(&mut self, transaction: &Transaction) {
        self.study(transaction.file());
        if let Some(rows) = transaction.rows() {
            self.advice.rows.learn(self.session, transaction.file(), rows);
        }
        self.finish_turn();
        self.session.retry_state.end();
    }

    /// Learns from a commit that has failed.
    pub fn note_failure(&mut self, transaction: &Transaction, error: &Error) {
        let Self { session, advice, .. } = self;
        if let (Error::Conflict { page, .. }, Some(rows)) = (error, transaction.rows()) {
            advice.rows.learn_from_loss(session, transaction.file(), rows, *page);
        }
        if let (Error::Conflict { .. } | Error::Busy(_), Some(purpose)) = (error, advice.purpose)
            && !std::mem::replace(&mut advice.has_counted_loss, true)
        {
            session.stats.conflicts += 1;
            if advice.turn.is_large {
                let ranges = transaction.rows().into_iter().flat_map(|rows| rows.ranges());
                session.lost_reads =
                    transaction.file().read_set().reads() | &advice.turn.protection.trees.used;
                session.lost_reads.extend(ranges.map(|(_, read)| read.tree.root.0));
            }
            // An index that could not catch up is next built under its table's lock, which is all that it needs.
            let sparing = &advice.turn.protection.sparing;
            sparing
                .iter()
                .for_each(|statement| session.prediction(*statement, |it| it.needs_its_table = true));
            match advice.turn.has_waited_in_vain {
                true => session.retry_state.waited_in_vain(purpose),
                false => session.retry_state.lost(purpose, advice.turn.is_large && sparing.is_empty()),
            }
        }
    }
}

/// Whether an answer says what has become of an attempt.
fn is_verdict(answer: &Answer) -> bool {
    matches!(answer, Answer::Saved { .. } | Answer::NotSaved(_) | Answer::Lost(_) | Answer::Expired)
}

fn parts_cut_off(file: &FileState, plan: &Plan) -> u32 {
    let shape = file.snapshot().shape;
    let pages = shape.page_count.saturating_sub(plan.footprint().page_count);
    let pages = if plan.footprint().reshapes { u64::from(pages) } else { 0 };
    (pages * shape.page_size.bytes() as u64 / CUT_OFF_PART_BYTES) as u32
}
