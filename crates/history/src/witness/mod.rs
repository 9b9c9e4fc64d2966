//! Two clocks date each commit: its owner's gives the time, and its writer's is a witness.
//!
//! [`disputes`] decides which times can't be trusted when the two disagree, and [`confirmations`] which other machines have borne
//! the owner out. This module reads the clocks for them, and keeps what they decide. journal/two-clocks.md has the reasons.

mod confirmations;
mod disputes;
#[cfg(test)]
mod sweep;

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use pagefold_format::{DatabaseId, Timestamp, Version, words};
use parking_lot::Mutex;

pub use self::confirmations::{AGREEMENT, MOST_OF_A_KIND as MOST_CONFIRMING};
use self::confirmations::{Confirmations, Look, Source};
pub use self::disputes::Disagreement;
pub(crate) use self::disputes::Disputes;
use self::disputes::{Judge, Testimony};
use crate::clock::{after, micros};
use crate::manifest::Manifest;
use crate::misdating::Misdated;
use crate::state::State;
use crate::{Archive, Commit, Error, History};

/// What a writer's clock showed as it sent a commit.
#[derive(Clone, Copy, Debug)]
pub struct WriterDate {
    /// The date that it read.
    pub date: Timestamp,
    /// It read that no earlier than this.
    pub not_before: Instant,
    /// And no later than this.
    pub not_after: Instant,
    /// It had had word from this server after this time. Unlike `not_before`, that holds across a freeze of this machine.
    pub told: Instant,
    /// Its machine, if that is known to be another than this one.
    pub machine: Option<u64>,
}

/// The other servers' last word counts for so long, if it was against the date. They are compared again much sooner.
const DISSENT_LASTS: Duration = Duration::from_secs(120);

/// What a server's databases share: the machines that have borne its date out.
pub(crate) struct Shared {
    /// Those of servers, and of writers that may write to every database.
    confirmations: Mutex<Confirmations>,
    /// While none of the servers bears it out, what their clocks showed at some count.
    dissent: Mutex<Option<(u64, Testimony)>>,
    /// Whether a dispute waits for a new one.
    is_wanted: AtomicBool,
    /// Without a name for the boot, the count is this process's alone.
    boot: u64,
}

impl Shared {
    pub fn new(clock: &dyn crate::Clock) -> Self {
        let boot = clock.uptime().map_or_else(|| fastrand::u64(..), |(boot, _)| boot);
        Self {
            confirmations: Mutex::default(),
            dissent: Mutex::default(),
            is_wanted: AtomicBool::new(false),
            boot,
        }
    }

    fn ask_for(&self, judge: &Judge) {
        if judge.wants_confirmation() {
            self.is_wanted.store(true, Ordering::Relaxed);
        }
    }
}

/// The other servers' word on this one's date.
pub struct OtherServers<'a>(pub &'a Archive);

impl OtherServers<'_> {
    /// Takes note that a machine's clock has just been seen to be within [`AGREEMENT`] of the date, by a report of at most this age.
    pub fn confirm(&self, machine: u64, age: impl FnOnce() -> Duration) {
        let now = look(self.0);
        self.0.witnesses.confirmations.lock().add(Source::Server(machine), now, count_before(now, age()));
    }

    /// Takes note that it has been seen not to be. Says whether it had confirmed the date.
    pub fn retract(&self, machine: u64) -> bool {
        self.0.witnesses.confirmations.lock().retract(Source::Server(machine))
    }

    /// Takes the range in which all of their clocks are now, unless one of them has confirmed the date.
    pub fn dissent(&self, range: Option<RangeInclusive<Timestamp>>) {
        let (source, count) = (Source::Server(0), look(self.0).count);
        let word = |(earliest, latest)| (count, Testimony { source, earliest, latest, read_after: count });
        *self.0.witnesses.dissent.lock() = range.map(RangeInclusive::into_inner).map(word);
    }

    /// Whether a dispute has waited for their word since the last call.
    pub fn take_request(&self) -> bool {
        self.0.witnesses.is_wanted.swap(false, Ordering::Relaxed)
    }

    /// The date less the oscillator's count, in microseconds. A confirmation holds only while that stays the same.
    pub fn course(&self) -> i64 {
        look(self.0).course()
    }
}

fn look(archive: &Archive) -> Look {
    let count = || micros(archive.options.clock.unadjusted());
    loop {
        let (before, date) = (count(), archive.trusted_clock().date());
        // A pause between the two would pass for another course.
        if count().saturating_sub(before) < micros(AGREEMENT) / 25 {
            return Look { boot: archive.witnesses.boot, count: before, date };
        }
    }
}

/// A count that had been passed so long before a look. That is by the steady clock, which may have been slewed meanwhile.
fn count_before(now: Look, age: Duration) -> u64 {
    now.count.saturating_sub(micros(age + age / 8))
}

/// What one owner has of its database's disputes.
pub(crate) struct Ledger {
    judge: Judge,
    /// Those of its own writers. Any client can lie, so none speaks for a database that it may not write to.
    confirmations: Confirmations,
    /// Their revision at the last commit, and the first version that had it.
    logged: (u64, Version),
}

impl Ledger {
    pub fn new(State { manifest, disputes, .. }: &State, archive: &Archive) -> Self {
        let (saved, reached) = (&manifest.extras.disputes, manifest.extras.reached.unwrap_or_default());
        let newest = disputes.as_ref().filter(|logged| logged.revision > saved.revision).unwrap_or(saved);
        let judge = Judge::new(newest.clone(), reached, look(archive));
        archive.witnesses.ask_for(&judge);
        Self { judge, confirmations: Confirmations::default(), logged: (newest.revision, Version(0)) }
    }

    fn all_confirmations(&self, archive: &Archive) -> Confirmations {
        archive.witnesses.confirmations.lock().and(&self.confirmations)
    }

    fn hear(
        &mut self,
        archive: &Archive,
        commit: &Commit,
        now: Look,
        word: Testimony,
    ) -> Option<Disagreement> {
        let is_agreed = || archive.trusted_clock().has_majority() && !archive.trusted_clock().is_suspected();
        let mut all = self.all_confirmations(archive);
        let outcome = self.judge.hear((commit.time, now), word, &mut all, is_agreed);
        archive.witnesses.ask_for(&self.judge);
        if self.logged.0 != self.judge.disputes().revision {
            self.logged = (self.judge.disputes().revision, commit.version);
        }
        outcome
    }
}

/// The writers' word on the dates of one database's commits.
pub struct Writers<'a>(pub &'a History);

impl Writers<'_> {
    /// Whose they are.
    pub fn database(&self) -> DatabaseId {
        self.0.id
    }

    /// Compares a writer's clock with the date, just after [`crate::Times::stamp`] has dated its commit. It
    /// `speaks_for_all` if it may write to every database.
    pub fn hear(&self, commit: &Commit, writer: WriterDate, speaks_for_all: bool) -> Option<Disagreement> {
        let archive = &*self.0.archive;
        let earliest = after(writer.date, writer.not_after.elapsed());
        let now = look(archive);
        let latest = after(writer.date, writer.not_before.elapsed()).max(earliest);
        let (source, read_after) =
            (writer.machine.map_or(Source::Local, Source::Writer), count_before(now, writer.told.elapsed()));
        let testimony = Testimony { source, earliest, latest, read_after };
        let ledger = &mut self.0.timeline.lock().ledger;
        testimony.compare(now, &mut ledger.confirmations);
        if speaks_for_all {
            testimony.compare(now, &mut archive.witnesses.confirmations.lock());
        }
        ledger.hear(archive, commit, now, testimony)
    }

    /// The same for a commit that has no clock of another machine's with it. The other servers' stand in for that.
    pub fn hear_servers(&self, commit: &Commit) -> Option<Disagreement> {
        let archive = &*self.0.archive;
        let (count, word) = (*archive.witnesses.dissent.lock())?;
        let now = look(archive);
        let age =
            Some(Duration::from_micros(now.count.saturating_sub(count))).filter(|it| *it < DISSENT_LASTS)?;
        let word = Testimony { earliest: after(word.earliest, age), latest: after(word.latest, age), ..word };
        // It is too old to confirm anything.
        word.lead(now)?;
        self.0.timeline.lock().ledger.hear(archive, commit, now, word)
    }

    /// Takes an operator's word that the servers' dates were right from one time to another. Says whether any was disputed.
    pub async fn overrule(&self, from: Timestamp, to: Timestamp) -> Result<bool, Error> {
        if from >= to {
            return Err(Error::Invalid("the first time must be before the last".into()));
        }
        let was_disputed = self.0.timeline.lock().ledger.judge.lift(from, to);
        if self.are_unsaved() {
            self.0.publish(|_| ()).await?;
        }
        Ok(was_disputed)
    }

    /// The disputes as they stand. A mirror's are its source's to decide.
    fn disputes(&self) -> Disputes {
        let is_mirror = self.0.manifest().extras.mirror.is_some_and(|it| it.last.is_none());
        let ledger = &mut self.0.timeline.lock().ledger;
        let (all, judge) = (ledger.all_confirmations(&self.0.archive), &mut ledger.judge);
        if !is_mirror {
            judge.review(&all);
            self.0.archive.witnesses.ask_for(judge);
        }
        judge.disputes().clone()
    }

    pub(crate) fn disputed_times(&self) -> Vec<Misdated> {
        self.disputes().times()
    }

    /// What a write to the log that begins with this version has to say of them, so that a crash loses none.
    pub(crate) fn to_log(&self, first: Version) -> Option<String> {
        let Ledger { judge, logged, .. } = &self.0.timeline.lock().ledger;
        (first <= logged.1)
            .then(|| serde_json::to_string(judge.disputes()).expect("our own types can be encoded"))
    }

    pub(crate) fn are_unsaved(&self) -> bool {
        self.disputes().revision != self.0.manifest().extras.disputes.revision
    }

    pub(crate) fn save(&self, manifest: &mut Manifest) {
        manifest.extras.disputes = self.disputes();
        manifest.extras.reached = Some(self.0.timeline.lock().ledger.judge.reached()).filter(|it| it.0 > 0);
    }

    /// In a mirror, takes the source's.
    pub(crate) async fn adopt(&self, times: Vec<Misdated>) -> Result<(), Error> {
        self.0.timeline.lock().ledger.judge.adopt(times);
        if self.are_unsaved() { self.0.publish(|_| ()).await } else { Ok(()) }
    }

    /// Fails for a time that is disputed.
    pub(crate) fn unless_disputed(&self, time: Timestamp) -> Result<(), Error> {
        let covering = self.disputed_times().into_iter().filter(|it| it.has(time));
        let Some(times) = covering.reduce(Misdated::join) else { return Ok(()) };
        let (now, shared) = (look(&self.0.archive), &self.0.archive.witnesses);
        if self.0.timeline.lock().ledger.judge.awaits_servers(time, now, &shared.confirmations.lock()) {
            let why = "a writer's clock is ahead of this server's, and the other servers are being asked; try again";
            return Err(Error::Unavailable(why.into()));
        }
        let [time, after, until] = [time, times.after, times.until].map(words::time);
        Err(Error::OutOfRange(format!(
            "what was newest at {time} is not known: a writer's or a server's clock was wrong, and no other machine \
             tells which, from {after} to {until}; open a version, which `pagefold log` lists, or run \
             `pagefold trust-dates` with those times if the server's clock was right"
        )))
    }
}
