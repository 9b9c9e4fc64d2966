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

use super::{Arrival, DOMINANT, Share};
use crate::monitor::{HELD_AT_DOOR, REFUSED};
use crate::reply::{Caller, PeerId};

const BEGINS_IN_A_ROUND: usize = 16;
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// How often to look again, while only a backlog keeps the door shut.
const LOOK_AGAIN: Duration = Duration::from_millis(1);

/// One lane's waiting transactions.
#[derive(Default)]
pub struct Door {
    lines: Mutex<Vec<Line>>,
    begun_this_round: AtomicUsize,
    knock: Notify,
}

/// One database's waiting readers, or its writers. Neither it nor a process's queue is ever empty.
struct Line {
    share: Arc<Share>,
    is_writer: bool,
    length: usize,
    /// They take turns.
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
            lines.push(Line {
                share: arrival.share.clone(),
                is_writer,
                length: 0,
                processes: VecDeque::new(),
            });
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
                && let Some(arrival) = self.next(begun % 2 == 0)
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

    /// Whoever has waited longest: on every other turn among the dominant lines, and in between among the rest.
    fn next(&self, is_for_the_rest: bool) -> Option<Arrival> {
        let mut lines = self.lines.lock();
        let waiting: usize = lines.iter().map(|line| line.length).sum();
        let rank = |line: &Line| ((line.length * DOMINANT > waiting) == is_for_the_rest, line.since());
        let open = lines.iter().enumerate().filter(|(_, line)| line.share.has_room(line.is_writer));
        let (place, _) = open.min_by_key(|(_, line)| rank(line))?;
        let arrival = lines[place].pop();
        if lines[place].length == 0 {
            lines.swap_remove(place);
        }
        arrival
    }

    fn refuse(&self, is_meant: impl Fn(&(Instant, Arrival)) -> bool) {
        self.lines.lock().retain_mut(|line| {
            line.processes.retain_mut(|(_, queue)| {
                while let Some((_, arrival)) =
                    queue.iter().position(&is_meant).and_then(|at| queue.remove(at))
                {
                    line.length -= 1;
                    arrival.refuse();
                }
                !queue.is_empty()
            });
            !line.processes.is_empty()
        });
    }
}

impl Line {
    /// When the one who is next came.
    fn since(&self) -> Option<Instant> {
        Some(self.processes.front()?.1.front()?.0)
    }

    fn pop(&mut self) -> Option<Arrival> {
        let (peer, mut queue) = self.processes.pop_front()?;
        let (_, arrival) = queue.pop_front()?;
        self.processes.extend((!queue.is_empty()).then_some((peer, queue)));
        self.length -= 1;
        Some(arrival)
    }

    fn push(&mut self, arrival: Arrival) {
        let (peer, waiting) = (arrival.caller.peer, (Instant::now(), arrival));
        self.length += 1;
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
