//! Commit times, time travel, and how far back the window reaches.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::{Timestamp, Version, words};
use serde::{Deserialize, Serialize};

use crate::ages::Ages;
use crate::clock::{Count, Reading, SKEW, TOLERANCE, after, micros};
use crate::extras::Backdated;
use crate::lived::{Lived, MOST_BEHIND};
use crate::manifest::Manifest;
use crate::misdating::Misdated;
use crate::state::State;
use crate::steps::Steps;
use crate::witness::{Ledger, Writers};
use crate::{Archive, Commit, Error, History, TrustedClock};

/// The shortest window. A reader needs a moment between learning the head and pinning it.
const MIN_RETENTION: Duration = Duration::from_secs(1);
/// How far the date at a server's start is taken at its word when a time is refused. That can be undone, unlike
/// collection, and an ordinary restart should not reopen times that had expired.
pub(crate) const SMALL_STEP: Duration = Duration::from_secs(300);
/// An owner whose clock is behind dates its first commit up to this many microseconds later than it has to.
const MOST_SCATTER: u64 = 100_000;
/// The most that a commit of unknown age is taken to have waited for its fold.
const UNKNOWN_AGE: Duration = Duration::from_secs(45);
/// How long a question about the present waits for commits that are on their way to the log.
const SETTLE_LIMIT: Duration = Duration::from_secs(10);

/// The time as far as collection believes it.
///
/// It advances with the steady clock, or by what the database has [lived](crate::lived) through under no owner, and never past the
/// wall clock or the date that overrules it. A database that has no record of that yet goes by its cluster's tally.
/// A wall clock that is further ahead is never believed on its own word: nobody can tell a wrong clock from a long
/// outage. An operator or the tally can vouch for it, but may have read the same clock. So that counts only once the step
/// has been doubted for a whole window, by when all that came before it has expired either way. And it counts for no more
/// than that step, by which all that came after it is dated ahead. Under a hold nothing expires, so then it does not
/// count at all.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Believed {
    time: Timestamp,
    /// When a step was noticed, and its size in microseconds.
    step: Option<(Timestamp, u64)>,
}

impl Believed {
    pub fn new(time: Timestamp) -> Self {
        Self { time, step: None }
    }

    pub fn time(&self) -> Timestamp {
        self.time
    }

    /// Moves on by time that has been seen to pass.
    fn count(&mut self, elapsed: Duration, wall: Timestamp) {
        self.time = self.time.max(wall.min(after(self.time, elapsed)));
    }

    /// Moves on by time that has not. That comes out of the step, and makes the rest of it no older.
    fn skip(&mut self, gain: u64) {
        self.time.0 += gain;
        let step = self.step.filter(|(_, size)| gain < *size);
        self.step = step.map(|(noticed, size)| (Timestamp(noticed.0 + gain), size - gain));
    }

    /// Moves on to the time that has certainly come, and as far as a step has been `vouched` for.
    pub fn advance(
        &mut self,
        lived: Option<&mut Lived>,
        clock: &TrustedClock,
        vouched: Timestamp,
        retention: Duration,
    ) {
        let wall = clock.earliest();
        match &lived {
            Some(lived) => self.time = self.time.max(wall.min(lived.by(clock.runtime()))),
            None => self.skip(wall.min(clock.now().unwrap_or_default()).0.saturating_sub(self.time.0)),
        }
        if let Some((noticed, size)) = self.step
            && self.time.0 - noticed.0 >= micros(retention)
        {
            let gain = wall.min(vouched).0.saturating_sub(self.time.0).min(size);
            self.skip(gain);
            lived.into_iter().for_each(|lived| lived.time.0 = lived.time.0.saturating_add(gain));
        }
        let lead = wall.0.saturating_sub(self.time.0);
        let (noticed, size) = self.step.unwrap_or((self.time, lead));
        self.step = (lead >= micros(MIN_RETENTION) / 10).then_some((noticed, size.min(lead)));
    }

    /// Takes note of a commit that is `dated` so, `elapsed` after the last advance. A clock that is overruled dates none.
    fn limit_step(&mut self, dated: Timestamp, elapsed: Duration) {
        let lead = dated.0.saturating_sub(after(self.time, elapsed).0);
        self.step = self.step.map(|(noticed, size)| (noticed, size.min(lead)));
    }
}

/// Fails for a time by which the database may have had commits in another cluster.
type TimeLimit = Arc<dyn Fn(Timestamp) -> Result<(), Error> + Send + Sync>;

/// What this owner has said about time.
pub(crate) struct Timeline {
    /// No later commit gets this time or an earlier one.
    spent: Timestamp,
    /// The last version that was given a time.
    stamped: Version,
    believed: Believed,
    lived: Option<Lived>,
    /// The latest time that an operator's machine is known to have shown.
    vouched: Timestamp,
    /// The steady clock when `believed` was last advanced.
    believed_at: Duration,
    backdated: Option<Backdated>,
    /// The steady clock at the last commit that this covers, or else at the takeover.
    backdated_at: Duration,
    /// The date at this owner's last commit, or else at its takeover.
    dated: Count,
    /// The time up to which a backup or a mirror answers, if that was not closed and no commit has followed.
    lent: Option<Timestamp>,
    /// The time of the last version that was given one.
    newest: Timestamp,
    steps: Steps,
    pub ledger: Ledger,
    /// What the manifest believed at the takeover.
    inherited_belief: Timestamp,
    /// The revision of the steps at the last commit, and the first version that had it.
    logged_steps: (u64, Version),
    /// The end of the doubt that this owner has last noted for commits which it dragged along.
    dragged_until: Timestamp,
    /// The same for commits whose dates the other machines dispute.
    disputed_until: Timestamp,
    /// In a mirror, the time up to which this owner has heard that it has every commit.
    pub mirrored_through: Timestamp,
    limit: Option<TimeLimit>,
    pub ages: Ages,
}

impl Timeline {
    pub fn new(state: &State, archive: &Archive) -> Self {
        let State { manifest, head, memtable, .. } = state;
        let (spent, mut believed) = (manifest.closed_time.max(head.time), manifest.believed);
        let (vouched, clock) = (Timestamp::default(), &archive.options.clock);
        // The manifest may have been saved before these were dated.
        let first = memtable.commits(manifest.folded.version, head.version).next().map(|it| it.commit.time);
        if let Some(first) = first {
            believed.limit_step(first, Duration::ZERO);
        }
        let mut lived = manifest.extras.lived;
        believed.advance(lived.as_mut(), archive.trusted_clock(), vouched, manifest.retention);
        let saved = manifest.extras.backdated;
        let backdated = state.backdated.map(|logged| logged.and(saved)).or(saved);
        let dated = Count::new(archive.trusted_clock().date(), &**clock);
        let steps = [&state.steps, &manifest.extras.steps].into_iter().flatten().max_by_key(|it| it.revision);
        let steps = steps.cloned().or_else(|| manifest.extras.leaps.as_ref().map(Steps::from));
        let mut timeline = Self {
            spent,
            stamped: head.version,
            believed,
            lived,
            vouched,
            believed_at: clock.steady(),
            backdated_at: clock.steady(),
            backdated,
            dated,
            lent: None,
            newest: head.time,
            logged_steps: (steps.as_ref().map_or(0, |it| it.revision), Version(0)),
            steps: steps.unwrap_or_default(),
            ledger: Ledger::new(state, archive),
            inherited_belief: manifest.believed.time,
            dragged_until: Timestamp(0),
            disputed_until: Timestamp(0),
            mirrored_through: Timestamp(0),
            limit: None,
            ages: Ages::new(head.version, dated, Duration::ZERO, &**clock),
        };
        timeline.look(&archive.trusted_clock().read(), believed.time);
        // Commits whose dates are in doubt may have waited for any time, so their fold is due.
        let is_ahead = head.time > after(dated.now(&**clock), SKEW);
        let doubted =
            timeline.steps.doubts().chain(manifest.extras.misdated.iter().copied()).map(|it| it.until).max();
        if first.is_some() && (is_ahead || doubted >= first) {
            let presumed = archive.options.fold_after.min(UNKNOWN_AGE);
            timeline.ages = Ages::new(head.version, dated, presumed, &**clock);
        }
        timeline
    }

    /// The reading must have been taken under this timeline's lock, or an older one could pass for a step.
    fn look(&mut self, now: &Reading, believed: Timestamp) {
        self.steps.look(now, believed, self.inherited_belief, self.newest);
    }
}

/// The dates of a database's commits, and which of them its window covers.
#[derive(Clone, Copy)]
pub struct Times<'a>(pub(crate) &'a History);

impl Times<'_> {
    /// See [`TrustedClock::date`].
    pub fn date(self) -> Timestamp {
        self.0.archive.trusted_clock().date()
    }

    /// The time for the commit that will be `version`. It must then be appended, or the history closed.
    pub fn stamp(self, version: Version) -> Timestamp {
        let (clock, trusted_clock) = (&*self.0.archive.options.clock, self.0.archive.trusted_clock());
        let mut timeline = self.0.timeline.lock();
        let (latest, now) = (trusted_clock.latest().max(timeline.believed.time), trusted_clock.read());
        // A smaller lead comes of a server that had just started, and the next manifest gives it up.
        let lived = timeline.lived.map(|it| it.by(trusted_clock.runtime()));
        let latest = lived.filter(|it| *it > after(latest, MOST_BEHIND)).unwrap_or(latest);
        let date = now.date;
        let lent = timeline.lent.take().filter(|lent| *lent <= after(date, SMALL_STEP));
        timeline.spent = date.max(Timestamp(timeline.spent.max(lent.unwrap_or_default()).0 + 1));
        // Clients tell two histories apart by their commits' times, which a clock that is behind would make the same.
        if timeline.stamped == self.0.inherited && timeline.spent > after(date, SKEW) {
            timeline.spent.0 += fastrand::u64(1..MOST_SCATTER);
        }
        timeline.ages.note(version, clock);
        (timeline.stamped, timeline.dated) = (version, Count::new(date, clock));
        let (dated, elapsed) = (timeline.spent, clock.steady().saturating_sub(timeline.believed_at));
        timeline.believed.limit_step(dated, elapsed);
        let counted = after(timeline.believed.time, elapsed);
        timeline.look(&now, counted);
        timeline.steps.note_commit(dated, date);
        let made_after = date.max(timeline.believed.time);
        if now.is_possible && dated > after(made_after, SKEW).max(timeline.dragged_until) {
            timeline.steps.note_dragged(made_after, dated);
            timeline.dragged_until = after(dated, SKEW);
        }
        let noted = timeline.disputed_until;
        timeline.disputed_until = timeline.steps.note_dispute(dated, &now, noted).unwrap_or(noted);
        if timeline.logged_steps.0 != timeline.steps.revision {
            timeline.logged_steps = (timeline.steps.revision, version);
        }
        timeline.newest = dated;
        // A clock that has gone back may have been put right, so it still dates the commit. But it may be wrong.
        if latest > after(timeline.spent, SKEW) {
            timeline.backdated = Some(Backdated::new(timeline.backdated, timeline.spent, latest));
            timeline.backdated_at = clock.steady();
        }
        timeline.spent
    }

    /// For a mirror's head, which its source has dated.
    pub(crate) fn note_dated(self, head: &Commit) {
        let mut timeline = self.0.timeline.lock();
        let first = timeline.stamped.next();
        timeline.ages.note(first, &*self.0.archive.options.clock);
        (timeline.spent, timeline.stamped) = (timeline.spent.max(head.time), head.version);
    }

    /// Notes that a checkpoint has the commits up to a version, so that their ages no longer matter.
    pub(crate) fn note_stored(self, version: Version) {
        let Timeline { ages, stamped, .. } = &mut *self.0.timeline.lock();
        ages.forget_through(version, *stamped);
    }

    /// As [`Self::spend`], unless the date goes back by much before the next commit.
    pub(crate) fn lend_time(self, time: Timestamp) -> Version {
        let mut timeline = self.0.timeline.lock();
        timeline.lent = timeline.lent.max(Some(time));
        timeline.stamped
    }

    /// What a write to the log that begins with this version has to say of the date, so that a crash loses no doubt.
    /// It can't be left out if it `is_followed` by more.
    pub(crate) fn steps_to_log(self, first: Version, is_followed: bool) -> Option<String> {
        let timeline = self.0.timeline.lock();
        let encode = || serde_json::to_string(&timeline.steps).expect("our own types can be encoded");
        (is_followed || first <= timeline.logged_steps.1).then(encode)
    }

    pub(crate) fn note_dragged(self, made_after: Timestamp, time: Timestamp) {
        self.0.timeline.lock().steps.note_dragged(made_after, time);
    }

    fn steps(self, believed: Timestamp) -> Steps {
        let (manifest, mut timeline) = (self.0.manifest(), self.0.timeline.lock());
        timeline.steps.settled.retain(|it| !it.is_within(&manifest.extras.misdated));
        timeline.look(&self.0.archive.trusted_clock().read(), believed);
        timeline.steps.clone()
    }

    /// The times that are in doubt now, in order.
    pub(crate) fn doubts(self) -> Vec<Misdated> {
        let mut all = self.0.manifest().extras.misdated.clone();
        self.own_steps().doubts().for_each(|it| it.add_to(&mut all));
        all
    }

    /// Those of the date by which the commits are dated. A mirror has none.
    pub(crate) fn own_steps(self) -> Steps {
        match self.0.mirroring().mirrored_through() {
            None => self.steps(self.believed().time),
            Some(_) => Steps::default(),
        }
    }

    /// Those of them that a mirror is to keep, and that the manifest may lack.
    pub(crate) fn doubts_of_commits(self, is_last: bool) -> Vec<Misdated> {
        let steps = self.steps(self.believed().time);
        let newest = self.0.timeline.lock().newest;
        steps.doubts_of_commits(newest, is_last).chain(steps.settled.iter().copied()).collect()
    }

    /// Whether the manifest has other doubts.
    pub(crate) fn has_unsaved_doubts(self) -> bool {
        let (steps, manifest) = (self.steps(self.believed().time), self.0.manifest());
        let saved = manifest.extras.steps.clone().unwrap_or_default();
        let is_kept = (self.0.archive.options.may_prove)();
        self.0.mirroring().mirrored_through().is_none()
            && (steps.settled.iter().any(|it| !it.is_within(&manifest.extras.misdated))
                || is_kept && steps.outdates(&saved))
    }

    /// Writes into a manifest what this owner has seen of the date.
    pub(crate) fn save_steps(self, manifest: &mut Manifest) {
        Writers(self.0).save(manifest);
        // A mirror's own clock dates nothing.
        if self.0.mirroring().mirrored_through().is_some() {
            let (head, mut timeline) = (self.0.head().time, self.0.timeline.lock());
            (timeline.steps, timeline.inherited_belief) = (Steps::default(), manifest.believed.time);
            timeline.newest = timeline.newest.max(head);
            let copied = manifest.extras.steps.take().unwrap_or_default();
            copied
                .doubts_of_commits(manifest.folded.time, false)
                .for_each(|it| it.add_to(&mut manifest.extras.misdated));
            return;
        }
        let mut steps = self.steps(manifest.believed.time);
        steps.settled.drain(..).for_each(|it| it.add_to(&mut manifest.extras.misdated));
        Misdated::keep_few(&mut manifest.extras.misdated);
        // A server of version 2 would refuse the manifest.
        manifest.extras.steps = Some(steps).filter(|_| (self.0.archive.options.may_prove)());
        manifest.extras.leaps = None;
    }

    /// What this owner knows of commits that may be dated too early, unless the manifest says the same.
    pub(crate) fn unsaved_backdating(self) -> Option<Backdated> {
        let backdated = self.0.timeline.lock().backdated;
        backdated.filter(|it| self.0.manifest().extras.backdated != Some(*it))
    }

    /// The count, and what is known of commits that may be dated too early, for a mirror.
    pub(crate) fn count(self) -> (Timestamp, Option<Backdated>) {
        let now = self.believed().time;
        (now, self.backdated(now, self.0.retention()))
    }

    /// In a mirror, goes by its source's, which dates the commits and the holds.
    ///
    /// In the middle of an upgrade it has to go by the tally. It then returns how far that is ahead, and notes the commits as
    /// dated too early by as much.
    pub(crate) fn take_count(self, (time, mut backdated): (Timestamp, Option<Backdated>)) -> Duration {
        let (own, mut lead) = (self.believed().time, Duration::ZERO);
        let (trusted_clock, mut timeline) = (self.0.archive.trusted_clock(), self.0.timeline.lock());
        let steady = self.0.archive.options.clock.steady();
        if let Some(at) = trusted_clock.runtime() {
            timeline.lived = Some(Lived { time, at });
            (timeline.believed, timeline.believed_at) =
                (Believed::new(time.min(trusted_clock.earliest())), steady);
        } else if own > after(time, TOLERANCE) {
            let dated = Timestamp(time.0.saturating_sub(backdated.map_or(0, |it| it.by)));
            backdated = Some(Backdated::new(backdated, dated, own));
            lead = Duration::from_micros(own.0 - time.0);
        }
        if let Some(all) =
            backdated.map(|it| it.and(timeline.backdated)).filter(|it| Some(*it) != timeline.backdated)
        {
            (timeline.backdated, timeline.backdated_at) = (Some(all), steady);
        }
        lead
    }

    /// For a source of protocol version 7, which sends no count, to a mirror that goes by the tally. The time up to which a batch is
    /// complete is a little old, so it serves only if the tally is far ahead of it.
    pub(crate) fn stand_in_for_count(self, through: Timestamp) -> Option<(Timestamp, Option<Backdated>)> {
        let is_far_ahead = self.believed().time > after(through, SMALL_STEP);
        (is_far_ahead && self.0.archive.trusted_clock().runtime().is_none()).then_some((through, None))
    }

    /// Whether the database has a count of its own, and does not go by its cluster's tally.
    pub(crate) fn has_own_count(self) -> bool {
        self.0.timeline.lock().lived.is_some()
    }

    /// Writes the count into a manifest. What may be dated too early is noted until it has left the window by any account.
    pub(crate) fn save_count(self, manifest: &mut Manifest) {
        manifest.believed = self.believed();
        let (trusted_clock, time) = (self.0.archive.trusted_clock(), manifest.believed.time);
        let mut timeline = self.0.timeline.lock();
        if let Some(at) = trusted_clock.runtime() {
            // A count that began on a date which was ahead must not leap with the next such date.
            let latest = trusted_clock.latest().max(time);
            timeline.lived = Some(timeline.lived.map_or(Lived { time, at }, |it| it.renewed(at, latest)));
        }
        manifest.extras.lived = timeline.lived;
        drop(timeline);
        let backdated = self.backdated(manifest.believed.time, manifest.retention);
        // A server of version 2 would refuse the manifest.
        manifest.extras.backdated = backdated.filter(|_| (self.0.archive.options.may_prove)());
    }

    /// What is known of that, unless a whole window has passed since by the time that is `believed` or the steady clock.
    fn backdated(self, believed: Timestamp, retention: Duration) -> Option<Backdated> {
        let mut timeline = self.0.timeline.lock();
        let counted = self.0.archive.options.clock.steady().saturating_sub(timeline.backdated_at);
        timeline.backdated.take_if(|it| after(it.until, retention) <= believed || counted >= retention);
        timeline.backdated
    }

    /// A time that later commits can be kept from having, at no risk that a wrong clock drags them along. It has come,
    /// unless the last commit was dated ahead already.
    pub fn sure_time(self) -> Timestamp {
        let (believed, timeline) = (self.believed().time, self.0.timeline.lock());
        let dated =
            (timeline.stamped > self.0.inherited).then(|| timeline.dated.now(&*self.0.archive.options.clock));
        believed.max(dated.max(self.0.archive.trusted_clock().now()).unwrap_or_default())
    }

    /// The date, unless it has jumped ahead under this owner since its last commit or answer. Unlike [`Self::sure_time`], this
    /// counts a single machine's downtime.
    pub(crate) fn steady_date(self) -> Timestamp {
        let (sure, timeline) = (self.sure_time(), self.0.timeline.lock());
        let counted = after(timeline.dated.now(&*self.0.archive.options.clock).max(sure), SKEW);
        self.0.archive.trusted_clock().date().min(counted.max(timeline.spent))
    }

    /// Closes the time for a backup, and returns up to when that may answer.
    ///
    /// After a restart the date may be far from anything that has been counted, and may be wrong. It then binds the
    /// next commit only if the clock has not gone back by much.
    pub(crate) async fn close_for_loan(self) -> Result<Timestamp, Error> {
        if let Some(through) = self.0.mirroring().mirrored_through() {
            return Ok(through);
        }
        let (date, sure) = (self.steady_date(), self.sure_time());
        let limit = self.0.timeline.lock().limit.clone();
        if limit.is_some_and(|limit| limit(date).is_err()) {
            return Ok(self.0.head().time.max(self.0.manifest().closed_time));
        }
        if date <= after(sure, SMALL_STEP) {
            return self.close_time(date).await.map(|()| date);
        }
        self.0.timeline.lock().lent = Some(date);
        self.close_time(self.sure_time()).await.map(|()| date)
    }

    /// The last commit at or before a time inside the window. The answer never changes.
    pub async fn version_at(self, time: Timestamp) -> Result<Commit, Error> {
        // A commit that is dated too early is kept longer, and its own time names it. No other time opens for longer.
        let (start, end) = self.window(self.doubts().iter().any(|it| it.has(time))).await?;
        if !(start..=end).contains(&time) {
            let why = match time > end {
                true => "is in the future",
                false
                    if start == self.0.manifest().gc_horizon.time
                        && self.0.versions.pins.gc_horizon() == Version(0) =>
                {
                    "is before the database was created"
                }
                false => "has expired",
            };
            let [time, start, end] = [time, start, end].map(words::time);
            return Err(Error::OutOfRange(format!(
                "{time} {why}; times from {start} to {end} can be opened"
            )));
        }
        if let Some(gap) = self.0.gaps().iter().find(|gap| gap.has_time(time)) {
            return Err(gap.refuse(&format!("what happened at {}", words::time(time))));
        }
        self.0.mirroring().unless_unmirrored(time).await?;
        let limit = self.0.timeline.lock().limit.clone();
        limit.filter(|_| time > self.0.head().time).map_or(Ok(()), |limit| limit(time))?;
        self.close_time(time).await?;
        let commit = self.0.versions.last_commit(|_, at| at <= time).await?;
        let commit =
            commit.ok_or_else(|| Error::OutOfRange(format!("{} has just expired", words::time(time))))?;
        self.unless_misdated(time, commit.time).await.map(|()| commit)
    }

    /// Has [`Self::version_at`] answer for a time after the head only if this allows it.
    pub fn limit_times(self, limit: TimeLimit) {
        self.0.timeline.lock().limit = Some(limit);
    }

    /// The oldest commit that the window lets a user open.
    pub async fn oldest(self) -> Result<Commit, Error> {
        let (start, _) = self.window(true).await?;
        Ok(self
            .0
            .versions
            .last_commit(|_, at| at <= start)
            .await?
            .unwrap_or_else(|| self.0.manifest().gc_horizon))
    }

    /// Sets how long a version stays open to users after it has been superseded.
    pub async fn set_retention(self, retention: Duration) -> Result<(), Error> {
        if retention < MIN_RETENTION {
            return Err(Error::Invalid("the retention must be at least one second".into()));
        }
        self.0.publish(|manifest| (manifest.retention, manifest.extras.next_window) = (retention, None)).await
    }

    /// Notes the time on an operator's clock, which can settle a doubt about this one's.
    pub fn vouch_for(self, time: Timestamp) {
        self.0.timeline.lock().vouched = time;
    }

    /// Forgets what was believed or vouched for while the wall clock was further ahead than it is now.
    pub(crate) fn disbelieve_the_future(self) {
        let (wall, mut timeline) = (self.0.archive.trusted_clock().earliest(), self.0.timeline.lock());
        timeline.vouched = Timestamp(0);
        if timeline.believed.time > wall {
            timeline.believed = Believed::new(wall);
        }
        if let Some((lived, now)) = timeline.lived.zip(self.0.archive.trusted_clock().runtime()) {
            timeline.lived = Some(lived.renewed(now, wall));
        }
    }

    /// The first and last times that can be opened. It reaches further back if it `allows_for_backdating`.
    async fn window(self, allows_for_backdating: bool) -> Result<(Timestamp, Timestamp), Error> {
        let (trusted_clock, believed) = (self.0.archive.trusted_clock(), self.believed().time);
        let (date, now) = (trusted_clock.date(), trusted_clock.date_before_jumps());
        let now = now.min(self.steps(believed).before_steps(date));
        let counted = now.clamp(believed, after(believed, SMALL_STEP)).min(date);
        // This cluster's date says nothing of the age of another's commits.
        let mut start = self.less_backdating(if self.has_copied_commits(believed) {
            counted.min(believed)
        } else {
            counted
        });
        if !allows_for_backdating {
            start = start.max(now.min(counted));
        }
        let start = self.start_of_window(start, self.0.hold().is_some());
        let gc_horizon = self.0.versions.pins.gc_horizon();
        let gc_horizon = self
            .0
            .versions
            .last_commit(|version, _| version <= gc_horizon)
            .await?
            .unwrap_or_else(|| self.0.manifest().gc_horizon);
        Ok((start.max(gc_horizon.time), date.max(self.0.timeline.lock().spent)))
    }

    /// Whether the window that ends `now` has commits that another cluster may have dated.
    fn has_copied_commits(self, now: Timestamp) -> bool {
        let Manifest { retention, extras, .. } = &*self.0.manifest();
        let mirrored = extras.mirror.map(|it| if it.last.is_none() { now } else { it.through });
        mirrored.max(extras.gaps.last().map(|it| it.through)).is_some_and(|it| after(it, *retention) > now)
    }

    /// Collection need not keep what was superseded at or before this time.
    ///
    /// A mirror's stands still while it hears nothing, since its source may have got a hold or a longer window.
    pub(crate) fn horizon(self) -> Timestamp {
        let now = self.believed().time;
        let now = self.0.mirroring().mirrored_through().map_or(now, |heard| heard.min(now));
        let is_held = self.0.hold().is_some() || self.0.manifest().extras.hold > Some(now);
        self.start_of_window(self.less_backdating(now), is_held)
    }

    /// Under a hold, the window reaches back to all that there is.
    fn start_of_window(self, now: Timestamp, is_held: bool) -> Timestamp {
        Timestamp(if is_held { 0 } else { now.0.saturating_sub(micros(self.0.retention())) })
    }

    /// The time as the commits would have it that may be dated too early.
    fn less_backdating(self, now: Timestamp) -> Timestamp {
        // By the clock that was further on, `until` has come already. So one that is still behind is not set back twice.
        let backdated = self.backdated(self.believed().time, self.0.retention());
        backdated.map_or(now, |it| Timestamp(now.max(it.until).0.saturating_sub(it.by)).min(now))
    }

    /// Gives no later commit of this owner's `time` or an earlier one. Returns the last version that has a time.
    pub(crate) fn spend(self, time: Timestamp) -> Version {
        let mut timeline = self.0.timeline.lock();
        timeline.spent = timeline.spent.max(time);
        timeline.stamped
    }

    pub(crate) fn believed(self) -> Believed {
        let (retention, hold, is_mirror) = {
            let Manifest { retention, extras, .. } = &*self.0.versions.state.read().manifest;
            (*retention, extras.hold, extras.mirror.is_some_and(|it| it.last.is_none()))
        };
        let clock = &self.0.archive.options.clock;
        let mut timeline = self.0.timeline.lock();
        // Whole microseconds, so that no remainder is lost however often this is called.
        let steady = Duration::from_micros(micros(clock.steady()));
        let elapsed = steady.saturating_sub(std::mem::replace(&mut timeline.believed_at, steady));
        let (trusted_clock, Timeline { believed, lived, vouched, .. }) =
            (self.0.archive.trusted_clock(), &mut *timeline);
        let vouched = trusted_clock.now().max(Some(*vouched)).filter(|_| hold <= Some(believed.time));
        believed.count(elapsed, trusted_clock.earliest());
        believed.advance(lived.as_mut(), trusted_clock, vouched.unwrap_or_default(), retention);
        // This cluster's clocks say nothing of commits that another dates.
        if is_mirror && lived.is_some() {
            believed.step = None;
        }
        timeline.believed
    }

    /// Makes sure that every commit at or before `time` has been appended, under any owner, for ever.
    pub(crate) async fn close_time(self, time: Timestamp) -> Result<(), Error> {
        let stamped = self.spend(time);
        // Polling keeps this rare question off the path of every commit.
        let settled = async {
            while self.0.head().version < stamped && self.0.head().time < time {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::time::timeout(SETTLE_LIMIT, settled).await.map_err(|_| {
            Error::Unavailable("commits made before that time are still being saved; try again".into())
        })?;
        if self.0.head().time < time && self.0.manifest().closed_time < time {
            self.0.publish(|manifest| manifest.closed_time = manifest.closed_time.max(time)).await?;
        }
        Ok(())
    }
}
