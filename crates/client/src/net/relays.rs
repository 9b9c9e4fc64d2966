//! Which of a database's relays a process uses.
//!
//! It ranks them by a hash of its own id, and uses the first two that are in different racks and have not failed. So processes
//! spread evenly, and a relay that comes or goes moves only its own share. It sends [more](super::shares) to the quicker of the two. The owner is the last resort.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};

use foldhash::quality::FixedState;
use pagefold_protocol::identity::ProcessId;
use pagefold_protocol::placement::{ListedRelay, RelayList};

use super::lineage::Proof;
use super::link::Link;
use super::relay::{Condition, Relay};
use super::repeats::Repeats;
use super::shares::Shares;
use super::{Lineage, Network, SLICE, background};
use crate::lock;

/// While its relays look for a new owner, a process waits up to this long for them, which outlasts any lease. Then it looks itself.
const TO_FAIL_OVER: Duration = Duration::from_millis(2500);
/// A list that no server has repeated for so long is out of date.
const LIST_LASTS: Duration = RelayList::REPEATED_EVERY.saturating_mul(3);
/// A connection changes to the second relay if that has so many fewer of the process's requests under way.
const WORTH_A_CHANGE: usize = 2;

/// A link over which a database's requests may go.
#[derive(Clone)]
pub struct Way {
    pub link: Arc<Link>,
    /// Absent if it leads to the owner.
    pub via: Option<Via>,
}

/// The relay that a link leads to.
#[derive(Clone)]
pub struct Via {
    pub relay: Arc<Relay>,
    pub proof: Proof,
    /// Whether the request that goes this way asks for a turn or a lock, which has to be given back if the relay is left.
    pub asks_for_turn: bool,
}

/// One database's.
pub struct Relays {
    pub repeats: Repeats,
    lineage: Arc<Lineage>,
    /// It keeps the lock off the path of a database that has none.
    has_any: AtomicBool,
    state: Mutex<State>,
    prepared: Condvar,
}

#[derive(Default)]
struct State {
    /// The list's edition, and when it was last heard.
    heard: Option<(u64, Instant)>,
    ranked: Vec<Arc<Relay>>,
    shares: Shares,
}

impl Way {
    pub fn direct(link: Arc<Link>) -> Self {
        Self { link, via: None }
    }
}

impl Relays {
    pub fn new(lineage: Arc<Lineage>) -> Arc<Self> {
        let (repeats, has_any, state, prepared) = Default::default();
        Arc::new(Self { repeats, lineage, has_any, state, prepared })
    }

    pub fn has_any(&self) -> bool {
        self.has_any.load(Relaxed)
    }

    /// Takes a server's list, unless it has a later one.
    pub fn hear(&self, list: RelayList, process: ProcessId) {
        let mut state = lock(&self.state);
        if state.heard.is_some_and(|(edition, at)| edition > list.edition && at.elapsed() < LIST_LASTS) {
            return;
        }
        let keep = |listed: ListedRelay| {
            let known = state.ranked.iter().find(|it| it.listed == listed).cloned();
            known.unwrap_or_else(|| Relay::new(listed).into())
        };
        let mut ranked = Vec::from_iter(list.relays.into_iter().map(keep));
        ranked.sort_by_cached_key(|it| FixedState::default().hash_one((process.0, &it.listed.address)));
        self.put_owner_last(&mut ranked);
        self.has_any.store(!ranked.is_empty(), Relaxed);
        state.shares.retain(|address| ranked.iter().any(|it| it.listed.address == address));
        (state.heard, state.ranked) = (Some((list.edition, Instant::now())), ranked);
    }

    /// Notes how long a reader has waited to begin at a relay.
    pub fn note_begin(&self, relay: &Relay, took: Duration) {
        lock(&self.state).shares.note(&relay.listed.address, took);
    }

    /// The relay that is due the next reader. A database that has only two gets more before they are full.
    pub fn next_share(&self) -> Option<Arc<Relay>> {
        self.has_any().then_some(())?;
        let State { ranked, shares, .. } = &mut *lock(&self.state);
        let mut well = wanted(ranked).filter(|it| ranked.len() > 2 && it.condition() == Condition::Well);
        let both = [well.next()?, well.next()?];
        Some(both[shares.next(both.map(|it| &*it.listed.address))].clone())
    }

    /// A relay that takes the database over stays on the list for a moment. It is the first to serve again, so its processes would
    /// bring it their whole backlog, just as all writers and the other relays need it.
    fn put_owner_last(&self, ranked: &mut [Arc<Relay>]) {
        ranked.sort_by_cached_key(|relay| relay.link().is_some_and(|link| self.lineage.is_owner_on(&link)));
    }

    /// The way through a relay, if that can carry on a transaction.
    pub fn way_through(&self, relay: &Arc<Relay>) -> Option<Way> {
        let link = relay.link().filter(|_| relay.condition() != Condition::Down)?;
        let via = Via { relay: relay.clone(), proof: self.lineage.proof(&link)?, asks_for_turn: false };
        Some(Way { link, via: Some(via) })
    }

    fn way_if_ready(&self, relay: &Arc<Relay>) -> Option<Way> {
        self.way_through(relay).filter(|_| relay.condition() == Condition::Well)
    }

    /// Any relay that is ready, other than that on a link.
    pub fn ready_besides(&self, link: Option<&Arc<Link>>) -> Option<Way> {
        self.has_any().then_some(())?;
        let state = lock(&self.state);
        let mut ready = state.ranked.iter().filter_map(|it| self.way_if_ready(it));
        ready.find(|way| link.is_none_or(|link| !Arc::ptr_eq(link, &way.link)))
    }

    pub fn links(&self) -> Vec<Arc<Link>> {
        lock(&self.state).ranked.iter().filter_map(|it| it.link()).collect()
    }

    /// The best way for a connection that would rather use `own`, or `None` for the owner. It is pending during a failover.
    pub fn choose(self: &Arc<Self>, network: &Arc<Network>, own: Option<&Arc<Relay>>) -> Poll<Option<Way>> {
        if !self.has_any() {
            return Poll::Ready(None);
        }
        let state = lock(&self.state);
        let (mut best, mut is_failing_over) = (None::<((bool, usize, bool), Way)>, false);
        for relay in wanted(&state.ranked) {
            let Some(way) = self.way_if_ready(relay) else {
                is_failing_over |= awaits_owner(relay.condition());
                self.start_preparing(network, relay);
                continue;
            };
            let is_own = own.is_some_and(|own| Arc::ptr_eq(own, relay));
            // One thread may be waiting for a relay that has stopped. The rest must not all join it before that is found out.
            let calls = way.link.calls();
            let is_quiet = calls > 0 && way.link.heard().elapsed() > self.repeats.wait();
            let cost = (is_quiet, calls + if is_own { 0 } else { WORTH_A_CHANGE }, is_own);
            if best.as_ref().is_none_or(|(least, _)| cost < *least) {
                best = Some((cost, way));
            }
        }
        // One that is only slow still spares the owner.
        let slow = || {
            state
                .ranked
                .iter()
                .filter(|it| it.condition() == Condition::Slow)
                .find_map(|it| self.way_through(it))
        };
        match best.map(|(_, way)| way).or_else(slow) {
            None if is_failing_over => Poll::Pending,
            way => Poll::Ready(way),
        }
    }

    /// Since when a relay has lacked an owner, if one is still being waited for.
    pub fn detached_since(&self) -> Option<Instant> {
        let since = |relay: &Arc<Relay>| match relay.condition() {
            condition @ Condition::Detached(since) if awaits_owner(condition) => Some(since),
            _ => None,
        };
        lock(&self.state).ranked.iter().filter_map(since).min()
    }

    /// Waits a moment for a relay to become ready.
    pub fn await_news(&self) {
        drop(self.prepared.wait_timeout(lock(&self.state), SLICE).unwrap_or_else(PoisonError::into_inner));
    }

    fn start_preparing(self: &Arc<Self>, network: &Arc<Network>, relay: &Arc<Relay>) {
        if !relay.begin_preparing() {
            return;
        }
        let (this, network, own) = (self.clone(), network.clone(), relay.clone());
        if background::spawn(move || this.prepare(&network, &own)).is_err() {
            relay.end_preparing(Condition::Down);
        }
    }

    /// Goes on for as long as the relay's new owner is waited for, and wakes nobody until then.
    fn prepare(&self, network: &Network, relay: &Arc<Relay>) {
        loop {
            let condition = relay.prepare(network, &self.lineage);
            let mut state = lock(&self.state);
            self.put_owner_last(&mut state.ranked);
            let rest = relay.end_preparing(condition);
            if condition == Condition::Down && state.heard.is_some_and(|(_, at)| at.elapsed() > LIST_LASTS) {
                state.ranked.retain(|it| !Arc::ptr_eq(it, relay));
                self.has_any.store(!state.ranked.is_empty(), Relaxed);
            }
            drop(state);
            if !awaits_owner(relay.condition()) {
                return self.prepared.notify_all();
            }
            thread::sleep(rest);
            if !relay.begin_preparing() {
                return;
            }
        }
    }
}

fn awaits_owner(condition: Condition) -> bool {
    matches!(condition, Condition::Detached(since) if since.elapsed() < TO_FAIL_OVER)
}

/// The two to use, after those that come before them in rank and are to be tried again.
fn wanted(ranked: &[Arc<Relay>]) -> impl Iterator<Item = &Arc<Relay>> {
    let has_failed = |relay: &Relay| match relay.condition() {
        Condition::Down => true,
        detached @ Condition::Detached(_) => !awaits_owner(detached),
        Condition::New | Condition::Well | Condition::Slow => false,
    };
    let first = ranked.iter().position(|it| !has_failed(it));
    let second = first.and_then(|first| {
        let rest = (first + 1..ranked.len()).filter(|at| !has_failed(&ranked[*at]));
        rest.min_by_key(|at| ranked[*at].listed.fault_domain == ranked[first].listed.fault_domain)
    });
    let is_wanted = move |at: usize| {
        [first, second].contains(&Some(at)) || second.is_none_or(|it| at < it) && has_failed(&ranked[at])
    };
    (0..ranked.len()).filter(move |at| is_wanted(*at)).map(|at| &ranked[at])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use pagefold_format::DatabaseId;

    use super::*;

    /// Six relays in three racks, as one process ranks them.
    fn ranked_by(process: u16) -> Vec<Arc<Relay>> {
        let listed = (0..6).map(|it| ListedRelay { address: it.to_string(), fault_domain: it / 2 });
        let (relays, mut id) = (Relays::new(Lineage::new(DatabaseId(1))), ProcessId::default());
        id.0[..2].copy_from_slice(&process.to_le_bytes());
        relays.hear(RelayList { edition: 2, relays: listed.collect() }, id);
        relays.hear(RelayList { edition: 1, relays: Vec::new() }, id);
        lock(&relays.state).ranked.clone()
    }

    #[test]
    fn processes_spread_evenly_and_each_uses_two_racks() {
        let mut users = BTreeMap::<_, usize>::new();
        for ranked in (0..3000).map(ranked_by) {
            let [first, second] = Vec::from_iter(wanted(&ranked))[..] else { panic!("not two") };
            assert_ne!(first.listed.fault_domain, second.listed.fault_domain);
            *users.entry(first.listed.address.clone()).or_default() += 1;
        }
        assert!(users.len() == 6 && users.values().all(|count| (400..600).contains(count)), "{users:?}");
    }

    #[test]
    fn a_relay_that_is_down_has_a_substitute_and_is_tried_again() {
        let ranked = ranked_by(0);
        ranked[0].end_preparing(Condition::Down);
        let conditions = Vec::from_iter(wanted(&ranked).map(|it| it.condition()));
        assert_eq!(conditions, [Condition::Down, Condition::New, Condition::New]);
    }
}
