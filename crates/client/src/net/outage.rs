//! What a process has learned of a database, or a group of them, that does not serve.
//!
//! An *outage* lasts from the first sign of that to the next answer. All threads share it, so that only one of them tries
//! again at a time, and so that each does not have to find out for itself that the place is *stuck*.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use pagefold_format::DatabaseId;

use super::SLICE;
use super::pace::Pace;
use crate::lock;

/// An outage that has lasted this long is more than a failover.
pub const STUCK_AFTER: Duration = Duration::from_secs(3);
/// Of a longer time between two signs, only this much counts. Nobody was looking, or the process was stopped.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// An outage of which there has been no sign for this long may well be over.
const FORGET_AFTER: Duration = Duration::from_secs(10);
/// Tries are at most this part of the outage's length apart, so that pausing adds little to it.
const PAUSES_IN_AN_OUTAGE: u32 = 10;
const PAUSES: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(200)];
/// With fewer databases than this that do not serve, the trouble may well be their own, and not their group's.
const WITNESSES: usize = 2;

/// What is tried again. Each has its own pace, so that neither can crowd the other out.
#[derive(Clone, Copy)]
pub enum Try {
    /// A request to the owner.
    Request,
    /// Finding the owner.
    Search,
}

#[derive(Default)]
pub struct Outage {
    /// Whether there is a state. It keeps the lock off a transaction's path.
    is_on: AtomicBool,
    state: Mutex<Option<State>>,
    ended: Condvar,
}

struct State {
    lasted: Duration,
    last_sign: Instant,
    /// The last failure.
    reason: Option<String>,
    paces: [Pace; 2],
    /// In that of a group, the first few databases that have met it.
    witnesses: Vec<DatabaseId>,
}

impl Outage {
    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    /// Notes that somebody is still waiting, with no failure to show for it.
    pub fn note_waiting(&self) {
        self.note(Instant::now(), |_| ());
    }

    /// Notes that the owner seems unwell.
    pub fn note_reason(&self, reason: &str) {
        self.note(Instant::now(), |state| state.reason = Some(reason.into()));
    }

    pub fn note_failure(&self, kind: Try, reason: &str) {
        self.note(Instant::now(), |state| {
            state.reason = Some(reason.into());
            state.paces[kind as usize].note_failure();
        });
    }

    /// Notes that the wait is part of a failover, which will end by itself.
    pub fn note_progress(&self) {
        lock(&self.state).iter_mut().for_each(|state| state.lasted = Duration::ZERO);
    }

    pub fn end(&self) {
        if self.is_on() {
            let mut state = lock(&self.state);
            *state = None;
            self.is_on.store(false, Relaxed);
            self.ended.notify_all();
        }
    }

    /// Why the place is stuck, if it is.
    pub fn stuck(&self) -> Option<String> {
        self.is_on().then(|| self.stuck_at(Instant::now()))?
    }

    /// The same for a group, unless too few other databases have met the outage. It notes that this one has.
    pub fn stuck_for_others(&self, database: DatabaseId) -> Option<String> {
        let mut guard = self.current(Instant::now());
        let witnesses = &mut guard.as_mut()?.witnesses;
        if witnesses.len() <= WITNESSES && !witnesses.contains(&database) {
            witnesses.push(database);
        }
        let is_shared = witnesses.len() > WITNESSES;
        drop(guard);
        self.stuck().filter(|_| is_shared)
    }

    /// Whether somebody is seeing it go on.
    pub fn has_fresh_sign(&self) -> bool {
        self.is_on() && lock(&self.state).as_ref().is_some_and(|it| it.last_sign.elapsed() < LONGEST_GAP)
    }

    /// The last failure, if there has been one.
    pub fn reason(&self) -> Option<String> {
        self.current(Instant::now()).as_ref()?.reason.clone()
    }

    /// Whether the caller may try now. If not, this has waited a moment for that.
    pub fn await_turn(&self, kind: Try) -> bool {
        let now = Instant::now();
        let mut guard = self.current(now);
        let Some(Err(wait)) = guard.as_mut().map(|state| state.take_turn(kind, now)) else { return true };
        drop(self.ended.wait_timeout(guard, wait.min(SLICE)).unwrap_or_else(PoisonError::into_inner));
        false
    }

    /// The same without waiting.
    pub fn take_turn(&self, kind: Try) -> bool {
        let now = Instant::now();
        self.current(now).as_mut().is_none_or(|state| state.take_turn(kind, now).is_ok())
    }

    fn note(&self, now: Instant, change: impl FnOnce(&mut State)) {
        let mut guard = self.current(now);
        let new = || State {
            lasted: Duration::ZERO,
            last_sign: now,
            reason: None,
            paces: Default::default(),
            witnesses: Vec::new(),
        };
        let state = guard.get_or_insert_with(new);
        state.lasted += now.saturating_duration_since(state.last_sign).min(LONGEST_GAP);
        state.last_sign = state.last_sign.max(now);
        change(state);
        self.is_on.store(true, Relaxed);
    }

    fn stuck_at(&self, now: Instant) -> Option<String> {
        let guard = self.current(now);
        let state = guard.as_ref().filter(|state| state.lasted >= STUCK_AFTER)?;
        Some(state.reason.clone().unwrap_or_else(|| "the cluster is slow to answer".into()))
    }

    fn current(&self, now: Instant) -> MutexGuard<'_, Option<State>> {
        let mut state = lock(&self.state);
        if state.take_if(|state| now > state.last_sign + FORGET_AFTER).is_some() {
            self.is_on.store(false, Relaxed);
        }
        state
    }
}

impl State {
    fn take_turn(&mut self, kind: Try, now: Instant) -> Result<(), Duration> {
        let longest_pause = (self.lasted / PAUSES_IN_AN_OUTAGE).clamp(PAUSES[0], PAUSES[1]);
        self.paces[kind as usize].take_turn(now, longest_pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_is_stuck_only_after_seconds_of_signs_and_until_it_answers_or_is_forgotten() {
        let (start, outage) = (Instant::now(), Outage::default());
        let at = |millis| start + Duration::from_millis(millis);
        let watch = |from, to| (from..=to).step_by(100).for_each(|time| outage.note(at(time), |_| ()));
        watch(0, 2000);
        assert!(outage.stuck_at(at(9000)).is_none(), "nobody has seen it last");
        watch(9000, 9000);
        assert!(outage.stuck_at(at(9000)).is_none(), "the process may have been stopped");
        watch(9000, 9500);
        assert!(outage.stuck_at(at(15_000)).is_some());
        assert!(outage.stuck_at(at(30_000)).is_none());
        watch(30_000, 34_000);
        outage.end();
        assert!(outage.stuck_at(at(34_000)).is_none());
    }
}
