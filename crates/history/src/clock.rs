//! Where the time comes from.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use pagefold_format::Timestamp;
use parking_lot::Mutex;

/// A machine's two clocks.
pub trait Clock: Send + Sync + 'static {
    /// The date and time. It may be wrong, and may jump either way.
    fn wall(&self) -> Timestamp;

    /// The time since some moment in this process. It never jumps.
    fn steady(&self) -> Duration;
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
}

/// Clocks that are in step differ by less than this.
pub(crate) const SKEW: Duration = Duration::from_secs(1);
/// How old another machine's word of the time can be.
const OLDEST_WORD: Duration = Duration::from_secs(30);
/// A wall clock that is further than this from most machines' is overruled.
const MOST_DISAGREEMENT: Duration = Duration::from_secs(60);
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

/// What time it is, though this machine's wall clock may be wrong.
///
/// Commits get the [`date`](Self::date). A wait begins at the [`latest`](Self::latest) time that it may be, and is over
/// by the time that it is [`now`](Self::now) for certain.
pub struct TrustedClock {
    clock: Arc<dyn Clock>,
    /// The wall clock at the server's start. Counted on, it is what that would show if it had not jumped since.
    started: Count,
    evidence: Mutex<Evidence>,
    /// Whether another machine has given evidence.
    is_seconded: AtomicBool,
}

#[derive(Clone, Copy, Default)]
struct Evidence {
    certain: Option<Count>,
    /// What another clock has shown, even if this one's is not there yet.
    possible: Option<Count>,
    /// The middle one of three or more machines' clocks.
    majority: Option<Count>,
    /// This machine's clock, when two others' reports last bore it out. Those may have been dead servers' last.
    borne_out: Option<Count>,
}

impl TrustedClock {
    pub(crate) fn new(clock: Arc<dyn Clock>) -> Self {
        let started = Count::new(clock.wall(), &*clock);
        Self { clock, started, evidence: Mutex::default(), is_seconded: false.into() }
    }

    /// Takes a time that another machine's clock has shown.
    pub fn second(&self, time: Timestamp) {
        self.set(time.min(self.clock.wall()));
        self.is_seconded.store(true, Relaxed);
    }

    /// Takes what some other clocks have just shown, one for each machine.
    pub fn compare_with(&self, mut others: Vec<Timestamp>) {
        // Of two clocks, either may be the wrong one.
        let is_majority = others.len() > 1;
        others.extend(is_majority.then(|| self.clock.wall()));
        others.sort_unstable();
        if let Some(middle) = others.get(others.len() / 2).map(|time| Count::new(*time, &*self.clock)) {
            // One look may miss a machine.
            if is_majority || self.majority().is_none() {
                // Word that is ahead of the wall clock, old as it is, shows that to be behind by even more.
                let age =
                    if middle.time > after(self.clock.wall(), SKEW) { OLDEST_WORD } else { Duration::ZERO };
                let possible = Count { time: after(middle.time, age), ..middle };
                let mut evidence = self.evidence.lock();
                (evidence.possible, evidence.majority) = (Some(possible), is_majority.then_some(middle));
            }
        }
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
        self.if_recent(self.evidence.lock().majority?)
    }

    fn if_recent(&self, count: Count) -> Option<Timestamp> {
        (count.age(&*self.clock) < MOST_DISAGREEMENT).then(|| count.now(&*self.clock))
    }

    /// Whether the wall clock is too far from a time for both to be of the present.
    pub fn disagrees_with(&self, time: Timestamp) -> bool {
        are_far_apart(time, self.clock.wall())
    }

    /// The wall clock, unless most machines agree that it is far off.
    pub fn date(&self) -> Timestamp {
        let wall = self.clock.wall();
        let agreed = self.majority().or_else(|| self.if_recent(self.evidence.lock().borne_out?));
        agreed.filter(|time| are_far_apart(*time, wall)).unwrap_or(wall)
    }

    /// The date, unless it cannot be true.
    pub(crate) fn possible_date(&self) -> Option<Timestamp> {
        Some(self.date()).filter(|date| *date >= EARLIEST_DATE)
    }

    /// The date, less any jump ahead that it has made since the server started.
    pub(crate) fn date_before_jumps(&self) -> Timestamp {
        self.date().min(self.started.now(&*self.clock))
    }

    /// The wall clock at the server's start, and the microseconds that have passed since.
    pub(crate) fn run(&self) -> (Timestamp, u64) {
        (self.started.time, micros(self.started.age(&*self.clock)))
    }

    /// The latest that it may be, even if the wall clock is behind.
    pub fn latest(&self) -> Timestamp {
        let Evidence { certain, possible, .. } = *self.evidence.lock();
        // Only machines that are known to be alive rule the wall clock out.
        let wall = self.majority().is_none().then(|| self.clock.wall());
        let counted = certain.into_iter().chain(possible).map(|it| it.now(&*self.clock));
        // A small jump back shows in no other evidence. It may have put the clock right, so it counts only so far.
        let date = self.date();
        let unjumped = self.started.now(&*self.clock).min(after(date, MOST_DISAGREEMENT));
        counted.chain(wall).fold(date.max(unjumped), Ord::max)
    }

    /// The wall clock, but no later than the other machines' clocks, if there are any.
    pub fn agreed(&self) -> Timestamp {
        self.now().filter(|_| !self.is_alone()).unwrap_or_else(|| self.clock.wall())
    }

    /// Whether it has only this machine's clock to go by.
    pub(crate) fn is_alone(&self) -> bool {
        !self.is_seconded.load(Relaxed)
    }

    /// Goes back to a time, if it is past it.
    pub(crate) fn go_back_to(&self, time: Timestamp) {
        self.set(time.min(self.now().unwrap_or_else(|| self.clock.wall())));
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
        let wall = self.clock.wall();
        if wall < EARLIEST_DATE { time } else { time.min(wall) }
    }

    /// A time that has certainly come: that one, plus what has passed since.
    pub fn now(&self) -> Option<Timestamp> {
        let certain = self.evidence.lock().certain?;
        Some(certain.now(&*self.clock).min(self.clock.wall()))
    }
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
