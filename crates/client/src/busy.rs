//! How long a caller waits, which its busy handler decides.
//!
//! The handler bounds the wait for other writers. It also bounds a new transaction's wait for a database that is overloaded or
//! stuck, so that the application's threads stay free for its other databases. It does not bound a failover.

use std::thread;
use std::time::{Duration, Instant};

use pagefold_format::DatabaseId;
use pagefold_protocol::Crowding;

use crate::Error;
use crate::net::{Hindrance, Network, Permit};

/// An answer that comes this soon doesn't trouble the application's busy handler.
pub const GRACE: Duration = Duration::from_millis(40);

/// The longest that a thread sleeps at a gate without a look at its busy handler.
const LONGEST_NAP: Duration = Duration::from_secs(1);

/// How long the caller will wait for a turn.
pub trait BusyHandler {
    /// Asked once a wait has lasted a while: how much longer from when it returns, or `None` to stop waiting.
    fn more(&mut self) -> Option<Duration>;

    /// Whether it also bounds the wait for a database that is stuck. Otherwise the client's timeout does.
    fn bounds_outages(&self) -> bool {
        false
    }

    /// Whether to ask it as soon as an answer is late, since whoever is waited for may be unable to run until then.
    fn lets_others_run(&self) -> bool {
        false
    }

    /// Whether a commit's error might not be heard, so that it had better outwait a long outage.
    fn outwaits_outages(&self) -> bool {
        false
    }
}

/// For how long that is done. By default it is ten minutes.
pub(crate) fn longest_outage(network: &crate::net::Network) -> Duration {
    network.timeout.saturating_mul(30)
}

impl<F: FnMut() -> Option<Duration>> BusyHandler for F {
    fn more(&mut self) -> Option<Duration> {
        self()
    }
}

/// It waits for nothing but a failover.
pub struct NoWait;

impl BusyHandler for NoWait {
    fn more(&mut self) -> Option<Duration> {
        None
    }

    fn bounds_outages(&self) -> bool {
        true
    }
}

/// For how long one call of a busy handler keeps a request for a reservation alive.
const LONGEST_HANDLER_CALL: Duration = Duration::from_secs(1);

/// The busy handler of a connection that waits for a reservation.
///
/// A handler may never return, as when Ruby's `Timeout` jumps out of it. Nobody would then use the reservation or give it back,
/// so the heartbeat leaves it to lapse. If the handler does return, the connection finds that out and asks again.
pub struct WatchedHandler<'a, F> {
    pub handler: &'a mut dyn BusyHandler,
    /// Sets the time at which the heartbeat falls silent.
    pub renew_until: F,
}

impl<F: Fn(Option<Instant>)> BusyHandler for WatchedHandler<'_, F> {
    fn more(&mut self) -> Option<Duration> {
        (self.renew_until)(Some(Instant::now() + LONGEST_HANDLER_CALL));
        let more = self.handler.more();
        (self.renew_until)(None);
        more
    }

    fn bounds_outages(&self) -> bool {
        self.handler.bounds_outages()
    }

    fn lets_others_run(&self) -> bool {
        self.handler.lets_others_run()
    }
}

/// One request's account with the busy handler, over all of its tries.
pub struct BusyWait<'a> {
    handler: &'a mut dyn BusyHandler,
    began: Instant,
    /// What the handler has allowed in all, and how much of that is still to be handed on.
    allowed: Duration,
    unused: Duration,
    /// Whether the handler has given up, and whether it does its own sleeping.
    is_used_up: bool,
    sleeps: bool,
    /// Its database, if it may be refused before its time.
    refusable_at: Option<DatabaseId>,
    permit: Option<Permit>,
    /// The word of `PRAGMA pagefold_hindrance` for what has ended it, or nothing.
    pub ended_by: &'static str,
}

impl<'a> BusyWait<'a> {
    pub fn new(handler: &'a mut dyn BusyHandler) -> Self {
        let (allowed, unused, is_used_up, sleeps, refusable_at, permit, ended_by) = Default::default();
        Self {
            handler,
            began: Instant::now(),
            allowed,
            unused,
            is_used_up,
            sleeps,
            refusable_at,
            permit,
            ended_by,
        }
    }

    /// The same for one that may be refused early.
    pub fn refusable(handler: &'a mut dyn BusyHandler, database: DatabaseId) -> Self {
        Self { refusable_at: Some(database), ..Self::new(handler) }
    }

    /// Fails once the caller should stop waiting for what hinders it.
    pub fn check(
        &mut self,
        hindrance: &Hindrance,
        network: &Network,
        has_other_work: impl FnOnce() -> bool,
    ) -> Result<(), Error> {
        let waited = self.began.elapsed();
        let (reason, is_bounded, is_lasting) = match hindrance {
            _ if waited < GRACE => return Ok(()),
            Hindrance::Stuck(why) => (
                format!("the database has not served for seconds ({why})"),
                self.handler.bounds_outages(),
                true,
            ),
            Hindrance::Overload { is_lasting } => (Crowding::Requests.to_string(), true, *is_lasting),
        };
        self.permit = self.permit.take().or_else(|| is_lasting.then(|| network.crowd.join())?);
        if is_lasting
            && self.permit.is_none()
            && let Some(database) = self.refusable_at.take()
            && network.crowd.do_refusals_help()
            && has_other_work()
            // SQLite would try again for as long as the handler allows, so that has to be used up. An application that allows
            // more than the client's own timeout means to wait.
            && !self.allows(network.timeout + GRACE)
        {
            self.ended_by = "crowded";
            network.crowd.note_refusal(database);
            return Err(Error::Busy(format!(
                "{reason}, and enough of this process's threads are waiting already"
            )));
        }
        if is_bounded && !self.allows(waited) {
            self.ended_by = if let Hindrance::Stuck(_) = hindrance { "stuck" } else { "overloaded" };
            return Err(Error::Busy(reason));
        }
        self.unused = self.allowed.saturating_sub(self.began.elapsed());
        Ok(())
    }

    /// Up to when the handler has let the request wait so far.
    pub fn allowed_until(&self) -> Instant {
        self.began + self.allowed - self.unused
    }

    /// For how long the handler will probably have nothing to say, if it has lately waited for `known_timeout`.
    pub fn nap(&self, known_timeout: Duration) -> Duration {
        let waited = self.began.elapsed();
        waited.min(known_timeout.saturating_sub(waited)).min(LONGEST_NAP)
    }

    /// How long the handler is known to wait, if it was known to wait for `before`. One that sleeps may count its calls, and
    /// not the time.
    pub fn known_timeout(&self, before: Duration) -> Duration {
        match self {
            Self { sleeps: true, .. } => Duration::ZERO,
            Self { is_used_up: true, .. } => self.allowed,
            _ => self.allowed.max(before),
        }
    }

    /// Whether the handler lets the request have waited so long.
    fn allows(&mut self, time: Duration) -> bool {
        while self.allowed < time {
            let Some(more) = self.ask() else { return false };
            // A handler that does its own sleeping keeps its own count.
            if more.is_zero() {
                break;
            }
        }
        true
    }

    fn ask(&mut self) -> Option<Duration> {
        let asked = Instant::now();
        let more = self.handler.more().inspect(|more| self.allowed += asked.elapsed() + *more);
        (self.is_used_up, self.sleeps) = (more.is_none(), self.sleeps || more == Some(Duration::ZERO));
        more
    }
}

impl BusyHandler for BusyWait<'_> {
    fn more(&mut self) -> Option<Duration> {
        Some(std::mem::take(&mut self.unused)).filter(|it| !it.is_zero()).or_else(|| self.ask())
    }

    fn lets_others_run(&self) -> bool {
        self.handler.lets_others_run()
    }
}

/// A writer's wait for its tenant's memory or for an overloaded owner, which the busy handler bounds as it does any wait for other writers.
pub struct WaitForRoom {
    allowed: Duration,
    /// How long the last try took to send its pages ahead. If that was in vain, it counts as waiting.
    pub upload_time: Duration,
    pub has_paused: bool,
}

impl Default for WaitForRoom {
    fn default() -> Self {
        Self { allowed: GRACE, upload_time: Duration::ZERO, has_paused: false }
    }
}

impl WaitForRoom {
    /// Pauses before the request is sent again. `None` once the busy handler has given up.
    pub fn pause(&mut self, busy_handler: &mut dyn BusyHandler) -> Option<()> {
        let wasted = std::mem::take(&mut self.upload_time);
        while self.allowed <= wasted {
            let more = busy_handler.more()?;
            self.allowed += more;
            // A handler that does its own sleeping keeps its own count.
            if more.is_zero() {
                break;
            }
        }
        (self.allowed, self.has_paused) = (self.allowed.saturating_sub(wasted), true);
        let pause = self.allowed.min(GRACE);
        self.allowed -= pause;
        thread::sleep(pause);
        Some(())
    }

    /// The same, for at least so long.
    pub fn pause_for(&mut self, time: Duration, busy_handler: &mut dyn BusyHandler) -> Option<()> {
        let until = Instant::now() + time;
        self.pause(busy_handler)?;
        // What is left of the handler's time still earns a try.
        while Instant::now() < until && self.pause(busy_handler).is_some() {}
        Some(())
    }
}

#[cfg(test)]
#[test]
fn a_thread_naps_only_within_the_time_that_its_handler_has_last_allowed() {
    let (second, none) = (Duration::from_secs(1), Duration::ZERO);
    let known_timeout = |pieces: &[Duration], waited| {
        let mut pieces = pieces.iter().copied();
        let handler = &mut || pieces.next();
        let mut wait = BusyWait::new(handler);
        wait.allows(waited);
        wait.known_timeout(600 * second).as_secs() / 100
    };
    assert_eq!(known_timeout(&[100 * second; 9], 850 * second), 9);
    assert_eq!(known_timeout(&[100 * second; 9], second), 6);
    assert_eq!(known_timeout(&[100 * second; 2], 850 * second), 2);
    assert_eq!(known_timeout(&[100 * second, none], 850 * second), 0);

    let handler = &mut NoWait;
    let wait = BusyWait { began: Instant::now() - 3 * second, ..BusyWait::new(handler) };
    assert_eq!([none, 3 * second, 600 * second].map(|it| wait.nap(it)), [none, none, LONGEST_NAP]);
}
