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
/// Applications try again at once, so with a shorter wait the refusals would take much of the server's time.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// Once anyone has waited this long, not all will get in, and the newest go first. Otherwise all who did get in
/// would have waited the longest time, and less patient callers would never reach the front.
const HOPELESS: Duration = Duration::from_millis(80);
const SWEEP_EVERY: Duration = Duration::from_millis(10);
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
            if swept.elapsed() > SWEEP_EVERY {
                swept = Instant::now();
                self.refuse(|(since, _)| *since + LONGEST_WAIT < swept);
            }
            if begun == 0 {
                sleep(LOOK_AGAIN).await;
            }
        }
    }

    /// Every other turn goes to the dominant lines, and those in between to the rest.
    fn next(&self, is_for_the_rest: bool) -> Option<Arrival> {
        let (mut lines, now) = (self.lines.lock(), Instant::now());
        let waiting: usize = lines.iter().map(|line| line.length).sum();
        let open = || lines.iter().enumerate().filter(|(_, line)| line.share.has_room(line.is_writer));
        let is_due = |line: &Line| (line.length * DOMINANT > waiting) != is_for_the_rest;
        let is_anyone_due = open().any(|(_, line)| is_due(line));
        let due = || open().filter(|(_, line)| is_due(line) == is_anyone_due);
        let (mut place, oldest) = due().min_by_key(|(_, line)| line.next().front().map(|it| it.0))?;
        let is_hopeless = oldest.next().front()?.0 + HOPELESS < now;
        if is_hopeless {
            (place, _) = due().max_by_key(|(_, line)| line.next().back().map(|it| it.0))?;
        }
        let arrival = lines[place].pop(is_hopeless);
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
    /// The queue of the process whose turn it is.
    fn next(&self) -> &VecDeque<(Instant, Arrival)> {
        &self.processes[0].1
    }

    fn pop(&mut self, newest: bool) -> Option<Arrival> {
        let (peer, mut queue) = self.processes.pop_front()?;
        let (_, arrival) = if newest { queue.pop_back() } else { queue.pop_front() }?;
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
