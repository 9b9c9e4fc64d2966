//! Where the time comes from.

use std::fs::read_to_string;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use pagefold_format::Timestamp;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::lived::Runtime;

/// A machine's two clocks.
pub trait Clock: Send + Sync + 'static {
    /// The date and time. It may be wrong, and may jump either way.
    fn wall(&self) -> Timestamp;

    /// The time since some moment in this process. It never jumps.
    fn steady(&self) -> Duration;

    /// A number for this boot of the machine, and the time since, if that is known. It never jumps either.
    fn uptime(&self) -> Option<(u64, Duration)> {
        None
    }

    /// What the oscillator has counted in that boot. Unlike the others, it is never slewed.
    fn unadjusted(&self) -> Duration {
        self.uptime().map_or_else(|| self.steady(), |(_, uptime)| uptime)
    }
}

/// The operating system's clocks.
pub struct SystemClock;

impl Clock for SystemClock {
    fn wall(&self) -> Timestamp {
        Timestamp(micros(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()))
    }

    fn steady(&self) -> Duration {
        static START: LazyLock<Instant> = LazyLock::new(Instant::now);
        START.elapsed()
    }

    fn uptime(&self) -> Option<(u64, Duration)> {
        // A container may have a `/proc/uptime` of its own, or a clock with an offset, and yet the machine's boot id.
        static BOOT: LazyLock<Option<u64>> = LazyLock::new(|| {
            let mut boot = read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
            let offsets = read_to_string("/proc/self/timens_offsets").unwrap_or_default();
            if offsets.contains(|it| ('1'..='9').contains(&it)) {
                boot += &offsets;
            }
            Some(xxh3_64(boot.as_bytes()))
        });
        Some(((*BOOT)?, clock_gettime(ClockId::Boottime).try_into().ok()?))
    }

    fn unadjusted(&self) -> Duration {
        clock_gettime(ClockId::MonotonicRaw).try_into().unwrap_or_default()
    }
}

/// Clocks that are in step differ by less than this.
pub(crate) const SKEW: Duration = Duration::from_secs(1);
/// How old another machine's word of the time can be.
const OLDEST_WORD: Duration = Duration::from_secs(30);
/// A wall clock that is further than this from most machines' is overruled.
pub const TOLERANCE: Duration = Duration::from_secs(2);
/// Reports that are held up make a right clock look ahead. So one that has not stepped must seem wrong for this long.
const TO_CONVICT: Duration = Duration::from_secs(10);
/// One that has stepped waits only until the others would have reported the same step.
const TO_CONVICT_STEP: Duration = Duration::from_secs(6);
/// Either is overruled well within this, unless the reports are held up.
pub(crate) const TO_OVERRULE: Duration = Duration::from_secs(60);
/// One that is further off than this is overruled at once.
pub const MOST_DISAGREEMENT: Duration = Duration::from_secs(60);
/// The start of 2026. An earlier date is that of a clock which has been reset, as by a flat battery.
const EARLIEST_DATE: Timestamp = Timestamp(1_767_225_600_000_000);

/// A time that was heard of once, and is counted on by the steady clock.
#[derive(Clone, Copy)]
pub(crate) struct Count {
    time: Timestamp,
    at: Duration,
}

impl Count {
    pub fn new(time: Timestamp, clock: &dyn Clock) -> Self {
        Self { time, at: clock.steady() }
    }

    pub fn now(self, clock: &dyn Clock) -> Timestamp {
        after(self.time, self.age(clock))
    }

    fn age(self, clock: &dyn Clock) -> Duration {
        clock.steady().saturating_sub(self.at)
    }
}

/// How the date stands to a steady clock. Only a step changes that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Course {
    /// Tells one steady clock from another.
    pub steady_clock: u64,
    /// The date less that clock's time, in microseconds.
    pub offset: i64,
}

/// One look at the date.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub date: Timestamp,
    pub course: Course,
    /// The first date that this server saw on that course.
    pub unbroken_since: Timestamp,
    /// Whether the date can be true.
    pub is_possible: bool,
    /// Whether no other machine's clock has been heard.
    pub is_alone: bool,
    /// Whether most machines would have overruled it, were it wrong.
    pub is_agreed: bool,
    /// By how many microseconds the date has stepped since this server started.
    pub stepped: i64,
    /// Whether the other machines' last word is against it, and they have yet to overrule it.
    pub is_disputed: bool,
    /// How late it may be, if the other machines' word is ahead of the date and has not overruled it.
    pub may_be: Option<Timestamp>,
    /// How early it may be, if the date has just stepped and most machines' word is behind it.
    pub may_only_be: Option<Timestamp>,
    /// The date since which it has been agreed on this course.
    agreed_since: Option<Timestamp>,
    /// The course before this one, if most machines bore that out, and the date up to which they did.
    borne_out: Option<(Course, Timestamp)>,
}

impl Reading {
    /// Up to when most machines bore out the date from which this one has stepped `by` so many microseconds.
    pub fn borne_out_before(&self, by: i64) -> Option<Timestamp> {
        let (course, until) = self.borne_out?;
        (course.offset.abs_diff(self.course.offset.wrapping_sub(by)) <= micros(SKEW)).then_some(until)
    }
}

/// What time it is, though this machine's wall clock may be wrong.
///
/// Commits get the [`date`](Self::date). A wait begins at the [`latest`](Self::latest) time that it may be, and is over
/// by the time that it is [`now`](Self::now) for certain, which only steady clocks advance.
pub struct TrustedClock {
    clock: Arc<dyn Clock>,
    /// The wall clock at the server's start. Counted on, it is what that would show if it had not jumped since.
    started: Count,
    /// Tells this from other trusted clocks.
    run: u64,
    evidence: Mutex<Evidence>,
    /// The cluster's, and the steady clock then.
    runtime: Mutex<Option<(Runtime, Duration)>>,
    /// Whether another machine has given evidence.
    is_seconded: AtomicBool,
    last_reading: Mutex<Option<Reading>>,
}

#[derive(Clone, Copy, Default)]
struct Evidence {
    certain: Option<Count>,
    /// The furthest that it was before a date took it back.
    given_up: Option<Count>,
    /// What another clock has shown, even if this one's is not there yet.
    possible: Option<Count>,
    /// The middle one of three or more machines' clocks.
    majority: Option<Count>,
    /// The same before any verdict, or the only other machine's clock.
    word: Option<Count>,
    /// By how much that may be too early.
    age_of_word: Duration,
    /// This machine's clock, when that overruled it. It stays overruled until it steps.
    overruled: Option<Count>,
    /// This machine's clock, when two others' reports last bore it out. Those may have been dead servers' last.
    borne_out: Option<Count>,
    /// While the wall clock seems a little wrong: the steady time from which it is overruled for that.
    suspected: Option<Duration>,
}

impl TrustedClock {
    pub(crate) fn new(clock: Arc<dyn Clock>) -> Self {
        let started = Count::new(clock.wall(), &*clock);
        Self {
            clock,
            started,
            run: fastrand::u64(..),
            evidence: Mutex::default(),
            runtime: Mutex::default(),
            is_seconded: false.into(),
            last_reading: None.into(),
        }
    }

    /// Takes the count of another server, if that is further.
    pub fn catch_up(&self, count: Timestamp) {
        let (count, mut evidence) = (self.unless_ahead(count), self.evidence.lock());
        if evidence.certain.is_none_or(|own| own.now(&*self.clock) < count) {
            evidence.certain = Some(Count::new(count, &*self.clock));
        }
    }

    /// The same in a cluster that has another machine.
    pub fn second(&self, count: Timestamp) {
        self.catch_up(count);
        self.is_seconded.store(true, Relaxed);
    }

    /// Takes what some other clocks have just shown, one for each machine.
    pub fn compare_with(&self, others: Vec<Timestamp>) {
        self.compare_within(others, OLDEST_WORD);
    }

    /// The same, for word that is no older than `age`.
    pub fn compare_within(&self, mut others: Vec<Timestamp>, age: Duration) {
        let (at, wall, date) = (self.clock.steady(), self.clock.wall(), self.date());
        // After a pause, the word is old and those three do not fit together.
        if self.clock.steady() > at + SKEW / 10 {
            return;
        }
        // Of two clocks, either may be the wrong one.
        let is_majority = others.len() > 1;
        others.extend(is_majority.then_some(wall));
        others.sort_unstable();
        let Some(&upper) = others.get(others.len() / 2) else { return };
        // Half of the clocks are no majority.
        let middle = wall.clamp(others[(others.len() - 1) / 2], upper);
        {
            let mut evidence = self.evidence.lock();
            (evidence.word, evidence.age_of_word) = (Some(Count { time: middle, at }), age);
        }
        let has_stepped = self.majority().is_some_and(|time| differ(time, wall));
        let is_overruled = differ(date, wall) && !are_far_apart(date, middle);
        // One look may miss a machine.
        if !is_majority && (is_overruled || self.recent(|it| it.majority).is_some()) {
            return;
        }
        let allows = |time, slack| middle <= after(time, slack) && time <= after(middle, age + slack);
        // Word that is ahead of the wall clock, old as it is, shows that to be behind by even more.
        let possible = if upper > after(wall, SKEW) { after(upper, OLDEST_WORD) } else { upper };
        let mut evidence = self.evidence.lock();
        evidence.possible = Some(Count { time: possible, at });
        let suspected = evidence.suspected.take().filter(|_| is_majority && differ(middle, wall));
        let is_proven = age <= SKEW && suspected.is_some_and(|until| at >= until);
        let time = if is_overruled && allows(date, SKEW) {
            // Word is always a little old, so a count that it allows for is nearer the truth.
            date.max(middle)
        } else if allows(wall, TOLERANCE) {
            // Word that is too old to show a step to be wrong does not bear it out either.
            let is_in_question = is_majority && has_stepped && differ(middle, wall);
            evidence.suspected = suspected.or(is_in_question.then_some(at + TO_CONVICT_STEP));
            wall
        } else if is_overruled || is_proven || are_far_apart(middle, wall) {
            middle
        } else {
            evidence.suspected = suspected
                .or(is_majority.then_some(at + if has_stepped { TO_CONVICT_STEP } else { TO_CONVICT }));
            wall
        };
        evidence.overruled = (is_majority && differ(time, wall)).then_some(Count { time: wall, at });
        let time = if evidence.overruled.is_some() { time } else { wall };
        evidence.majority = is_majority.then_some(Count { time, at });
    }

    /// Takes what some other clocks have shown, one for each machine, however long ago. If two agree with the wall
    /// clock, a step of that is overruled until the machines have been compared.
    pub fn check_against(&self, others: impl IntoIterator<Item = Timestamp>) {
        let wall = self.clock.wall();
        if others.into_iter().filter(|time| !are_far_apart(*time, wall)).count() > 1 {
            self.evidence.lock().borne_out = Some(Count::new(wall, &*self.clock));
        }
    }

    /// Takes a time that some clock showed earlier, unless there is better evidence.
    pub fn recall(&self, time: Timestamp) {
        self.evidence.lock().possible.get_or_insert(Count::new(time, &*self.clock));
    }

    fn majority(&self) -> Option<Timestamp> {
        let (Evidence { majority, overruled, .. }, clock) = (*self.evidence.lock(), &*self.clock);
        let still_is = overruled.is_some_and(|it| !differ(it.now(clock), clock.wall()));
        majority.filter(|it| still_is || it.age(clock) < MOST_DISAGREEMENT).map(|it| it.now(clock))
    }

    fn recent(&self, which: impl Fn(&Evidence) -> Option<Count>) -> Option<Timestamp> {
        let count = which(&self.evidence.lock())?;
        (count.age(&*self.clock) < MOST_DISAGREEMENT).then(|| count.now(&*self.clock))
    }

    /// Whether it has been compared with two live machines.
    pub fn has_majority(&self) -> bool {
        self.majority().is_some()
    }

    /// Whether the wall clock is too far from a time for both to be of the present.
    pub fn disagrees_with(&self, time: Timestamp) -> bool {
        are_far_apart(time, self.clock.wall())
    }

    /// Whether the wall clock is overruled.
    pub fn is_overruled(&self) -> bool {
        differ(self.date(), self.clock.wall())
    }

    /// Whether it may be, once the other machines' word is exact.
    pub fn is_suspected(&self) -> bool {
        self.evidence.lock().suspected.is_some() && self.has_majority()
    }

    /// The wall clock, unless most machines agree that it is off.
    pub fn date(&self) -> Timestamp {
        let wall = self.clock.wall();
        let agreed = self.majority().or_else(|| self.recent(|it| it.borne_out));
        let is_convicted = || self.evidence.lock().overruled.is_some();
        agreed
            .filter(|time| are_far_apart(*time, wall) || differ(*time, wall) && is_convicted())
            .unwrap_or(wall)
    }

    /// The earlier of the date and the wall clock. No count of time goes past it.
    pub fn earliest(&self) -> Timestamp {
        self.date().min(self.clock.wall())
    }

    /// The date, unless it cannot be true.
    pub(crate) fn possible_date(&self) -> Option<Timestamp> {
        Some(self.date()).filter(|date| *date >= EARLIEST_DATE)
    }

    /// The date, less any jump ahead that it has made since the server started.
    pub(crate) fn date_before_jumps(&self) -> Timestamp {
        self.date().min(self.started.now(&*self.clock))
    }

    /// The date, with what shows whether it has stepped.
    pub(crate) fn read(&self) -> Reading {
        let uptime = || self.clock.uptime().unwrap_or_else(|| (self.run, self.started.age(&*self.clock)));
        let mut last = self.last_reading.lock();
        let (date, course) = loop {
            let ((steady_clock, before), date) = (uptime(), self.date());
            // A pause between the two would pass for a step.
            if uptime().1.saturating_sub(before) < SKEW / 10 {
                break (date, Course { steady_clock, offset: date.0.wrapping_sub(micros(before)) as i64 });
            }
        };
        let unbroken = last.filter(|it| it.course.offset.abs_diff(course.offset) <= micros(SKEW));
        let earlier = last.filter(|it| it.course.steady_clock == course.steady_clock);
        let stepped =
            earlier.map_or(0, |it| it.stepped.wrapping_add(course.offset.wrapping_sub(it.course.offset)));
        let majority = self.majority();
        let is_agreed = majority.is_some();
        let borne_out = last.and_then(|it| {
            let until = Timestamp(it.date.0.saturating_sub(micros(TO_OVERRULE)));
            (it.agreed_since? <= until).then_some((it.course, until))
        });
        let unbroken_since = unbroken.map_or(date, |it| it.unbroken_since);
        let is_disputed = majority.is_some_and(|time| differ(time, date)) || self.is_suspected();
        // Without a step, the word may only have been held up.
        let has_just_stepped =
            stepped.unsigned_abs() > micros(SKEW) && date < after(unbroken_since, TO_OVERRULE);
        let word = self.recent(|it| it.word).min(majority);
        *last.insert(Reading {
            date,
            course,
            unbroken_since,
            is_possible: date >= EARLIEST_DATE,
            is_alone: self.is_alone(),
            is_agreed,
            stepped,
            is_disputed,
            may_be: self.may_be(date, majority, stepped),
            may_only_be: word
                .filter(|time| is_disputed && has_just_stepped && after(*time, TOLERANCE) < date),
            agreed_since: is_agreed.then(|| unbroken.and_then(|it| it.agreed_since).unwrap_or(date)),
            borne_out: unbroken.map_or(borne_out, |it| it.borne_out),
        })
    }

    /// See [`Reading::may_be`]. One other machine's word counts only as far as the date has `stepped` back.
    fn may_be(&self, date: Timestamp, majority: Option<Timestamp>, stepped: i64) -> Option<Timestamp> {
        let Evidence { word, age_of_word, .. } = *self.evidence.lock();
        let is_ahead = |time: &Timestamp| *time > after(date, TOLERANCE);
        let word = word.filter(|it| it.age(&*self.clock) < OLDEST_WORD).map(|it| it.now(&*self.clock));
        let said = word.filter(is_ahead).map(|time| after(time, age_of_word));
        let unstepped = Timestamp(date.0.saturating_add_signed(stepped.saturating_neg()));
        let time = match majority {
            Some(_) if self.is_suspected() => said.or(majority),
            Some(_) => said.map(|it| it.min(unstepped)).max(majority),
            None => said.map(|it| it.min(unstepped)),
        };
        // All clocks may have been that far ahead, and be put right one by one.
        time.filter(is_ahead).filter(|time| *time <= after(date, MOST_DISAGREEMENT + OLDEST_WORD))
    }

    /// Looks for a step of the date. The sooner one is seen, the fewer times it puts in doubt.
    pub fn watch(&self) {
        self.read();
    }

    /// The latest that it may be, even if the wall clock is behind.
    pub fn latest(&self) -> Timestamp {
        let Evidence { certain, given_up, possible, .. } = *self.evidence.lock();
        // Only machines that are known to be alive rule the wall clock out.
        let wall = self.majority().is_none().then(|| self.clock.wall());
        let counted = certain.into_iter().chain(given_up).chain(possible).map(|it| it.now(&*self.clock));
        // A small jump back shows in no other evidence. It may have put the clock right, so it counts only so far.
        let date = self.date();
        let unjumped = self.started.now(&*self.clock).min(after(date, MOST_DISAGREEMENT));
        counted.chain(wall).fold(date.max(unjumped), Ord::max)
    }

    /// The wall clock, but no later than the count if there are other machines, whose word may be against it.
    pub(crate) fn agreed(&self) -> Timestamp {
        self.now().filter(|_| !self.is_alone()).unwrap_or_else(|| self.clock.wall())
    }

    /// Whether it has only this machine's clock to go by.
    pub(crate) fn is_alone(&self) -> bool {
        !self.is_seconded.load(Relaxed)
    }

    /// For how long the cluster has run, once every server goes by that.
    pub fn runtime(&self) -> Option<Runtime> {
        self.runtime.lock().map(|(runtime, at)| runtime.plus(self.clock.steady().saturating_sub(at)))
    }

    /// Takes another server's count of that, if it is further.
    pub fn catch_up_runtime(&self, stored: Runtime) {
        let (mut own, now) = (self.runtime.lock(), self.clock.steady());
        if own.is_none_or(|(runtime, at)| runtime.plus(now.saturating_sub(at)) < stored) {
            *own = Some((stored, now));
        }
    }

    /// Takes a count that is far ahead of the date back for good. It may have begun on a wrong date, and would leap with
    /// the next one.
    pub fn give_up_lead(&self) {
        let (mut evidence, clock) = (self.evidence.lock(), &*self.clock);
        let Some(count) = evidence.certain else { return };
        let wall = clock.wall();
        if wall >= EARLIEST_DATE && count.now(clock) > after(wall, MOST_DISAGREEMENT) {
            evidence.given_up = evidence.given_up.into_iter().chain([count]).max_by_key(|it| it.now(clock));
            evidence.certain = Some(Count::new(wall, clock));
        }
    }

    /// Takes a time that an earlier trusted clock gave.
    pub fn set(&self, time: Timestamp) {
        self.evidence.lock().certain = Some(Count::new(self.unless_ahead(time), &*self.clock));
    }

    /// What the next trusted clock on this machine is to be [`set`](Self::set) to.
    pub fn tally(&self) -> Option<Timestamp> {
        let certain = self.evidence.lock().certain?;
        Some(self.unless_ahead(certain.now(&*self.clock)))
    }

    /// A count may have begun on a clock that was ahead, so the date takes it back. That is for good, and a date that
    /// cannot be true would keep every later wait from ending.
    fn unless_ahead(&self, time: Timestamp) -> Timestamp {
        let earliest = self.earliest();
        if earliest < EARLIEST_DATE { time } else { time.min(earliest) }
    }

    /// A time that has certainly come: that one, plus what has passed since.
    pub fn now(&self) -> Option<Timestamp> {
        let certain = self.evidence.lock().certain?;
        Some(certain.now(&*self.clock).min(self.earliest()))
    }
}

fn differ(one: Timestamp, other: Timestamp) -> bool {
    one.0.abs_diff(other.0) > micros(TOLERANCE)
}

fn are_far_apart(one: Timestamp, other: Timestamp) -> bool {
    one.0.abs_diff(other.0) > micros(MOST_DISAGREEMENT)
}

pub(crate) fn after(time: Timestamp, wait: Duration) -> Timestamp {
    Timestamp(time.0.saturating_add(micros(wait)))
}

pub(crate) fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}
