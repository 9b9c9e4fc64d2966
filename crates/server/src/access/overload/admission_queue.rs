//! Where new transactions wait while a server is busy. Each reactor has an admission queue.
//!
//! A reactor works in rounds: it looks at its sockets, and answers all that has come. Only a few transactions may
//! begin in a round. That costs nothing, as the next round starts at once, but it keeps rounds short: the queue
//! is here, where it can be fair and can be cut, and not in the sockets, where it would delay every request.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use pagefold_protocol::At;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::absence::Absence;
use super::lines::{Applicant, Lines};
use super::{Arrival, refuse};
use crate::access::caller::Caller;
use crate::access::throttle::measure;
use crate::metrics::counters::HELD_IN_QUEUE;
use crate::request::{Read, Step, Turn};

const BEGINS_IN_A_ROUND: usize = 16;
/// How often to look again, while only a backlog keeps the admission queue closed.
const LOOK_AGAIN: Duration = Duration::from_millis(1);

/// One reactor's waiting transactions.
#[derive(Default)]
pub struct AdmissionQueue {
    lines: Mutex<Lines<Arrival>>,
    begun_this_round: AtomicUsize,
    knock: Notify,
    absence: Mutex<Absence>,
}

impl AdmissionQueue {
    /// Begins a transaction now, or has it wait.
    pub fn enter(&self, arrival: Arrival) {
        let applicant = Applicant {
            database: arrival.handler.served().listing.id,
            caller: arrival.caller,
            writes: matches!(arrival.step, Step::Turn(_)),
            is_new: is_first(&arrival.step),
        };
        let mut lines = self.lines.lock();
        if !lines.has_like(&applicant)
            && arrival.has_room()
            && self.begun_this_round.fetch_add(1, Relaxed) < BEGINS_IN_A_ROUND
        {
            drop(lines);
            return arrival.proceed();
        }
        lines.push(applicant, Instant::now(), arrival);
        HELD_IN_QUEUE.inc();
        self.knock.notify_one();
    }

    /// Refuses callers that have run out of time, or have gone.
    pub fn withdraw(&self, is_meant: impl Fn(Caller) -> bool) {
        let withdrawn = self.lines.lock().remove(is_meant);
        self.refuse(withdrawn);
    }

    fn refuse(&self, arrivals: Vec<Arrival>) {
        if !arrivals.is_empty() {
            let absence = self.absence.lock().after_refusing(arrivals.len(), Instant::now());
            refuse(arrivals, absence);
        }
    }

    /// The reactor calls this before it looks at its sockets.
    pub fn start_round(&self) {
        self.begun_this_round.store(0, Relaxed);
    }

    /// Lets the waiting in. It must run on the reactor.
    pub async fn keep(&self) {
        loop {
            if self.lines.lock().is_empty() {
                self.knock.notified().await;
            }
            // This returns once the reactor has looked at its sockets.
            tokio::task::yield_now().await;
            let admitted = self.lines.lock().take(BEGINS_IN_A_ROUND, may_enter);
            let (is_shut, overdue) = (admitted.is_empty(), self.lines.lock().expire(Instant::now()));
            self.begun_this_round.store(admitted.len(), Relaxed);
            admitted.into_iter().for_each(let_in);
            self.refuse(overdue);
            if is_shut {
                sleep(LOOK_AGAIN).await;
            }
        }
    }
}

/// Whether a transaction is its process's first in the database. A process keeps what it has seen across a failover.
fn is_first(step: &Step) -> bool {
    matches!(
        step,
        Step::Read(Read::Begin { at: At::Latest, seen: None, .. })
            | Step::Turn(
                Turn::Begin { seen: None, .. }
                    | Turn::Lock { seen: None, .. }
                    | Turn::LockFor { seen: None, .. }
            )
    )
}

fn may_enter(arrival: &Arrival) -> bool {
    arrival.has_room() && arrival.reply.throttle.as_ref().is_none_or(|throttle| throttle.delay().is_none())
}

/// Begins a transaction that has waited. Its connection has moved on, so the time is counted here.
fn let_in(arrival: Arrival) {
    let proceed = || measure(arrival.reply.throttle.clone().as_deref(), || arrival.proceed());
    // A panic must not end the queue for everybody. Dropping the reply tells its own client.
    _ = catch_unwind(AssertUnwindSafe(proceed));
}
