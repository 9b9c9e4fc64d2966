//! Where new transactions wait while a server is busy. Each lane has a door.
//!
//! A lane works in rounds: it looks at its sockets, and answers all that has come. Only a few transactions may
//! begin in a round. That costs nothing, as the next round starts at once, but it keeps rounds short: the queue
//! is here, where it can be fair and can be cut, and not in the sockets, where it would delay every request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::{Arrival, Share};
use crate::monitor::{HELD_AT_DOOR, REFUSED};
use crate::reply::{Caller, PeerId};

const BEGINS_IN_A_ROUND: usize = 16;
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// How often to look again, while only a backlog keeps the door shut.
const LOOK_AGAIN: Duration = Duration::from_millis(1);

/// One lane's waiting transactions.
#[derive(Default)]
pub struct Door {
    /// Databases take turns, and so do the processes of each.
    lines: Mutex<VecDeque<Line>>,
    begun_this_round: AtomicUsize,
    knock: Notify,
}

/// One database's waiting readers, or its writers. Neither it nor a process's queue is ever empty.
struct Line {
    share: Arc<Share>,
    is_writer: bool,
    processes: VecDeque<(PeerId, VecDeque<(Instant, Arrival)>)>,
}

impl Door {
    /// Begins a transaction now, or has it wait.
    pub fn enter(&self, arrival: Arrival) {
        let (mut lines, is_writer) = (self.lines.lock(), arrival.is_writer());
        let place = lines
            .iter()
            .position(|line| Arc::ptr_eq(&line.share, &arrival.share) && line.is_writer == is_writer);
        if place.is_none()
            && arrival.share.has_room(is_writer)
            && self.begun_this_round.fetch_add(1, Relaxed) < BEGINS_IN_A_ROUND
        {
            drop(lines);
            return arrival.proceed();
        }
        let place = place.unwrap_or_else(|| {
            lines.push_back(Line { share: arrival.share.clone(), is_writer, processes: VecDeque::new() });
            lines.len() - 1
        });
        lines[place].push(arrival);
        HELD_AT_DOOR.inc();
        self.knock.notify_one();
    }

    /// Refuses callers that have run out of patience, or have gone.
    pub fn withdraw(&self, is_meant: impl Fn(Caller) -> bool) {
        self.refuse(|(_, arrival)| is_meant(arrival.caller));
    }

    /// The lane calls this before it looks at its sockets.
    pub fn start_round(&self) {
        self.begun_this_round.store(0, Relaxed);
    }

    /// Lets the waiting in. It must run on the lane.
    pub async fn keep(&self) {
        let mut swept = Instant::now();
        loop {
            if self.lines.lock().is_empty() {
                self.knock.notified().await;
            }
            // This returns once the lane has looked at its sockets.
            tokio::task::yield_now().await;
            let mut begun = 0;
            while begun < BEGINS_IN_A_ROUND
                && let Some(arrival) = self.next()
            {
                arrival.proceed();
                begun += 1;
            }
            self.begun_this_round.store(begun, Relaxed);
            if swept.elapsed() > LONGEST_WAIT / 10 {
                swept = Instant::now();
                self.refuse(|(since, _)| *since + LONGEST_WAIT < swept);
            }
            if begun == 0 {
                sleep(LOOK_AGAIN).await;
            }
        }
    }

    fn next(&self) -> Option<Arrival> {
        let mut lines = self.lines.lock();
        let place = lines.iter().position(|line| line.share.has_room(line.is_writer))?;
        let mut line = lines.remove(place)?;
        let (peer, mut queue) = line.processes.pop_front()?;
        let (_, arrival) = queue.pop_front()?;
        line.processes.extend((!queue.is_empty()).then_some((peer, queue)));
        lines.extend((!line.processes.is_empty()).then_some(line));
        Some(arrival)
    }

    fn refuse(&self, is_meant: impl Fn(&(Instant, Arrival)) -> bool) {
        self.lines.lock().retain_mut(|line| {
            line.processes.retain_mut(|(_, queue)| {
                while let Some((_, arrival)) =
                    queue.iter().position(&is_meant).and_then(|at| queue.remove(at))
                {
                    arrival.refuse();
                }
                !queue.is_empty()
            });
            !line.processes.is_empty()
        });
    }
}

impl Line {
    fn push(&mut self, arrival: Arrival) {
        let (peer, waiting) = (arrival.caller.peer, (Instant::now(), arrival));
        match self.processes.iter_mut().find(|(other, _)| *other == peer) {
            Some((_, queue)) => queue.push_back(waiting),
            None => self.processes.push_back((peer, [waiting].into())),
        }
    }
}

impl Arrival {
    pub(super) fn refuse(self) {
        REFUSED.inc();
        self.reply.refuse(Refusal::Overloaded);
    }
}
