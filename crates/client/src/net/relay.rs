//! What a process knows of one of a database's relays.
//!
//! A transaction is only ever sent to a relay that is *ready*: it has a link, over which the owner has shown its history, and
//! it has not failed since. A short thread makes it so, and so no transaction waits for a relay that may be dead.

use std::sync::{Arc, Mutex, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use pagefold_protocol::placement::ListedRelay;
use pagefold_protocol::{Answer, Refusal, Request, Response};

use super::call::{Call, Progress};
use super::link::Link;
use super::{Lineage, Network, SLICE};
use crate::lock;

/// How long one try at making it ready may take.
const TO_PREPARE: Duration = Duration::from_secs(2);
/// After a failure it rests for the first of these, and twice as long after each further one, up to the second.
const RESTS: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(2)];
/// Failures are forgotten after so long without one.
const FORGIVEN_AFTER: Duration = Duration::from_secs(10);
/// One that lacks an owner is asked again once it has done so for as long again, within these bounds. A planned move is over by
/// the second. In a failover all processes ask, and one of the relays needs its time to take over.
const ASKS_WHILE_DETACHED: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(60)];
/// Later it is asked after this part of that time.
const LATER_ASKS: u32 = 10;

pub struct Relay {
    pub listed: ListedRelay,
    state: Mutex<State>,
}

/// How a relay last behaved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// It has not been tried.
    New,
    Well,
    /// Another has answered a read before it. It keeps the writers that it has.
    Slow,
    /// Since this time it has had no owner, or a new one.
    Detached(Instant),
    /// It is silent, can't be reached, or is no relay.
    Down,
}

struct State {
    /// The network may close a link that is idle.
    link: Weak<Link>,
    condition: Condition,
    is_being_prepared: bool,
    rests_until: Instant,
    /// The last rest after a failure, and when that came.
    last_failure: Option<(Duration, Instant)>,
}

impl Relay {
    pub fn new(listed: ListedRelay) -> Self {
        let state = State {
            link: Weak::new(),
            condition: Condition::New,
            is_being_prepared: false,
            rests_until: Instant::now(),
            last_failure: None,
        };
        Self { listed, state: state.into() }
    }

    pub fn link(&self) -> Option<Arc<Link>> {
        lock(&self.state).link.upgrade().filter(|link| !link.is_broken())
    }

    pub fn condition(&self) -> Condition {
        lock(&self.state).condition
    }

    /// Notes what a request has met with.
    pub fn note(&self, condition: Condition) {
        let mut state = lock(&self.state);
        // Many requests meet the same failure.
        if state.condition == Condition::Well
            || state.condition == Condition::Slow && condition == Condition::Down
        {
            state.enter(condition, Instant::now());
        }
    }

    /// Whether the caller is to [`Relay::prepare`] it now.
    pub fn begin_preparing(&self) -> bool {
        let mut state = lock(&self.state);
        let is_due = !state.is_being_prepared && state.rests_until <= Instant::now();
        state.is_being_prepared |= is_due;
        is_due
    }

    /// Returns how long it is to rest.
    pub fn end_preparing(&self, condition: Condition) -> Duration {
        let mut state = lock(&self.state);
        state.is_being_prepared = false;
        let now = Instant::now();
        state.enter(condition, now);
        state.rests_until - now
    }

    /// Makes one try at making it ready.
    pub fn prepare(&self, network: &Network, lineage: &Lineage) -> Condition {
        let until = Instant::now() + TO_PREPARE;
        let link = loop {
            match network.poll_link(&self.listed.address) {
                Poll::Ready(Ok(link)) => break link,
                Poll::Pending if Instant::now() < until => {}
                _ => return Condition::Down,
            }
        };
        link.be_punctual();
        lock(&self.state).link = Arc::downgrade(&link);
        let (seen, detached) = (lineage.unproven(&link), || Condition::Detached(Instant::now()));
        let request = match seen.clone() {
            Some(seen) => Request::CompareVia(lineage.database, seen),
            None => Request::Probe(Some(lineage.database)),
        };
        match (ask(&link, &request, until), seen) {
            (Some(Ok(Answer::ComparedBy(comparison, owner))), Some(seen)) => {
                match lineage.settle(&link, &seen, comparison, Some(owner)) {
                    true => Condition::Well,
                    false => detached(),
                }
            }
            (Some(Ok(Answer::Done)), None) => Condition::Well,
            (Some(Err(Refusal::NotOwner)), None) => {
                lineage.doubt(&link);
                detached()
            }
            (Some(Err(Refusal::Detached | Refusal::Abandoned | Refusal::Later(_))), _) => detached(),
            (Some(Err(Refusal::Denied(_))), _) => {
                link.retire();
                Condition::Down
            }
            _ => Condition::Down,
        }
    }
}

impl State {
    fn enter(&mut self, condition: Condition, now: Instant) {
        let (condition, rest) = match (self.condition, condition) {
            (_, Condition::New | Condition::Well) => (condition, Duration::ZERO),
            (Condition::Detached(since), Condition::Detached(_)) => {
                let early = (now - since).clamp(ASKS_WHILE_DETACHED[0], ASKS_WHILE_DETACHED[1]);
                (self.condition, ((now - since) / LATER_ASKS).clamp(early, RESTS[1]))
            }
            (_, Condition::Detached(_)) => (condition, Duration::ZERO),
            (_, Condition::Slow | Condition::Down) => {
                let last = self.last_failure.filter(|(_, at)| now < *at + FORGIVEN_AFTER);
                let rest = last.map_or(RESTS[0], |(rest, _)| RESTS[1].min(2 * rest));
                self.last_failure = Some((rest, now));
                (condition, rest)
            }
        };
        (self.condition, self.rests_until) = (condition, now + rest);
    }
}

fn ask(link: &Arc<Link>, request: &Request, until: Instant) -> Option<Response> {
    let mut call = Call::send(link.clone(), None, request, &|| true).ok()?;
    loop {
        match call.wait(SLICE) {
            Progress::Responded(frame) => return Some(frame.message),
            Progress::Waiting if Instant::now() < until => {}
            _ => return None,
        }
    }
}
