//! Waiting for a turn for as long as the application's busy handler says.
//!
//! SQLite's own handler, the one behind `busy_timeout`, sleeps and then says "try again". Sleeping
//! would miss the turn when it comes, so while we call the handler our `xSleep` only notes how long
//! it was asked for, and the client spends that time listening instead. A handler that sleeps in some other
//! way is called again and again, as on a local file, and the client listens between the calls.
//!
//! In a runtime such as Ruby's, such a handler is the only place where the process's other threads can run, and the one that is
//! waited for may be among them. So it is called as soon as an answer is late, if the process has other connections.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagefold_client::BusyHandler;

use crate::file::Handler;

/// How long an application with no busy handler waits. On a local file it would not wait at all, but
/// here even an idle database makes a writer wait now and then.
const WITHOUT_HANDLER: Duration = Duration::from_secs(2);

/// It is handed out in pieces, since a transaction may wait several times.
const SLICE: Duration = Duration::from_millis(20);

/// Keeps a handler that neither sleeps nor asks to from being called in a spin.
const SHORTEST: Duration = Duration::from_millis(1);

/// A handler that sleeps for longer than this at a time would delay more answers than it would hasten.
const BRIEF: Duration = Duration::from_millis(12);
/// It is not judged by its first calls, which last for as long as the threads that it lets run go on waiting.
const TRIAL_CALLS: u32 = 16;

/// How many files the process has open.
static WAITERS: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// The sleep that has been skipped so far, while this thread is in a call to a busy handler.
    static SKIPPED: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Whether to skip this sleep, because it comes from a busy handler that we called.
pub fn skip_sleep(length: Duration) -> bool {
    SKIPPED.get().map(|so_far| SKIPPED.set(Some(so_far + length))).is_some()
}

/// This thread is using a file, so any handler that it has called is not SQLite's own. That may have been left by a jump.
pub fn stop_skipping() {
    SKIPPED.set(None);
}

/// How long a commit waits for an outage to end.
#[derive(Clone, Copy, Default)]
pub enum CommitWait {
    #[default]
    Usual,
    Long,
    /// It is made by a statement that has given rows.
    LongUnlessReported,
}

#[derive(Default)]
pub struct Waiter {
    pub handler: Handler,
    pub commit_wait: CommitWait,
    /// The waiting that has been allowed since [`Waiter::renew`].
    allowed: Duration,
    /// Whether a handler has allowed any of it. One that refuses at once cannot be told from none.
    has_handler: bool,
    /// Earlier waiting that has yet to be taken out of what the handler allows.
    spent: Duration,
    /// The shortest call of the handler, unless that leaves its sleeping to SQLite.
    own_pause: Option<Duration>,
    calls: u32,
    _counted: Counted,
}

struct Counted;

impl Default for Counted {
    fn default() -> Self {
        WAITERS.fetch_add(1, Relaxed);
        Self
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        WAITERS.fetch_sub(1, Relaxed);
    }
}

impl Waiter {
    /// Starts afresh, for a new transaction.
    pub fn renew(&mut self) {
        (self.allowed, self.has_handler, self.spent) = (Duration::ZERO, false, Duration::ZERO);
    }

    /// Shortens the next wait by `time`, without asking the handler now. Sleep that it really takes can't be shortened.
    pub fn note_spent(&mut self, time: Duration) {
        self.spent = time;
    }

    /// Whether the application is willing to have waited for `time`.
    pub fn allows(&mut self, time: Duration) -> bool {
        while self.allowed < time {
            if self.more().is_none() {
                return false;
            }
        }
        true
    }

    /// For how much of `time` it is.
    pub fn allows_of(&mut self, time: Duration) -> Duration {
        if self.allows(time) { time } else { self.allowed }
    }

    fn ask(&mut self) -> Option<Duration> {
        let called = Instant::now();
        SKIPPED.set(Some(Duration::ZERO));
        let go_on = self.handler.call();
        let skipped = SKIPPED.take().unwrap_or_default();
        self.has_handler |= go_on;
        if go_on {
            let pause = called.elapsed().min(self.own_pause.unwrap_or(Duration::MAX));
            (self.own_pause, self.calls) = (skipped.is_zero().then_some(pause), self.calls.saturating_add(1));
        }
        let more = match go_on {
            true => skipped.max(SHORTEST.saturating_sub(called.elapsed())),
            false if !self.has_handler && self.allowed < WITHOUT_HANDLER => SLICE,
            false => return None,
        };
        // A handler of the application's own may really have slept.
        self.allowed += called.elapsed() + more;
        Some(more)
    }
}

impl BusyHandler for Waiter {
    fn more(&mut self) -> Option<Duration> {
        loop {
            let more = self.ask()?;
            let spent = more.min(self.spent);
            self.spent -= spent;
            if spent.is_zero() || spent < more {
                return Some(more - spent);
            }
        }
    }

    fn bounds_outages(&self) -> bool {
        true
    }

    fn outwaits_outages(&self) -> bool {
        match self.commit_wait {
            CommitWait::Usual => false,
            CommitWait::Long => true,
            CommitWait::LongUnlessReported => !crate::caller::reports_every_row(),
        }
    }

    fn lets_others_run(&self) -> bool {
        self.own_pause.is_some_and(|pause| pause < BRIEF || self.calls < TRIAL_CALLS)
            && WAITERS.load(Relaxed) > 1
    }
}
