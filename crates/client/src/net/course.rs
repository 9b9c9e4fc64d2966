//! Where one connection's requests go: to its database's owner, or through one relay.
//!
//! The owner knows a writer by its link, so a transaction keeps its course unless that fails. To change it is like a reset of the
//! link. The threads that keep the connection's lock and its snapshot share it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};
use std::time::Duration;

use pagefold_protocol::Handle;
use pagefold_protocol::transaction::{CourseNo, HeldLock, Request};

use super::link::Link;
use super::relay::Relay;
use super::relays::Way;
use super::route::{Inquiry, Route};
use super::{Deadline, Network};
use crate::{Error, lock};

/// Relays that lack an owner are waited for this long, and longer only while the owner is silent to this process too.
const TO_TRUST_RELAYS: Duration = Duration::from_secs(1);

pub struct Course {
    pub route: Arc<Route>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    relay: Option<Arc<Relay>>,
    /// Whether the next request may take another.
    is_open: bool,
    /// Whether it then has no reason to keep to this one.
    is_free: bool,
    /// Absent until it first takes a relay.
    number: Option<CourseNo>,
}

/// The connection to which a lock has last been passed in this process, and the relay by which it was held.
#[derive(Default)]
pub struct Succession {
    /// It keeps the lock off the path of all other requests.
    is_due: AtomicBool,
    next: Mutex<Option<(Handle, Option<Arc<Relay>>)>>,
}

impl Succession {
    fn set(&self, successor: Handle, relay: Option<Arc<Relay>>) {
        let mut next = lock(&self.next);
        *next = Some((successor, relay));
        self.is_due.store(true, SeqCst);
    }

    fn take(&self, own: Handle) -> Option<Option<Arc<Relay>>> {
        let mut next = self.is_due.load(SeqCst).then(|| lock(&self.next))?;
        let (_, relay) = next.take_if(|(successor, _)| *successor == own)?;
        self.is_due.store(false, SeqCst);
        Some(relay)
    }
}

impl State {
    fn turn_to(&mut self, relay: Option<Arc<Relay>>) {
        static COUNT: AtomicU64 = AtomicU64::new(0);
        if self.relay.as_ref().map(Arc::as_ptr) != relay.as_ref().map(Arc::as_ptr) {
            self.number = Some(CourseNo(COUNT.fetch_add(1, SeqCst)));
        }
        (self.relay, self.is_open, self.is_free) = (relay, false, false);
    }
}

impl Course {
    /// One that leads to the owner, until a transaction begins.
    pub fn along(route: Arc<Route>) -> Arc<Self> {
        Arc::new(Self { route, state: Mutex::default() })
    }

    /// Its link, if there is one already.
    pub fn current(&self) -> Option<Arc<Link>> {
        match &lock(&self.state).relay {
            Some(relay) => relay.link(),
            None => self.route.current(),
        }
    }

    /// Has the next request go wherever is best by then.
    pub fn reconsider(&self) {
        lock(&self.state).is_open = true;
    }

    /// The same for a reader, which goes to the relay whose [share](super::shares) it is. A writer keeps to the last one's, since
    /// the owner may be keeping a place for it there.
    pub fn take_share(&self) {
        let state = &mut *lock(&self.state);
        (state.is_open, state.is_free) = (true, true);
    }

    /// Has the rest of the transaction go to the owner.
    pub fn turn_to_owner(&self) {
        lock(&self.state).turn_to(None);
    }

    /// Comes before a holder passes its lock on. The owner looks for the successor on the holder's own link.
    pub fn leave_to(&self, successor: Handle) {
        let relay = lock(&self.state).relay.clone();
        self.route.succession.set(successor, relay);
    }

    /// Takes the course of a holder that has passed its lock to this connection, if one has.
    pub fn follow_lock(&self, own: Handle) {
        if let Some(relay) = self.route.succession.take(own) {
            lock(&self.state).turn_to(relay);
        }
    }

    /// The request that brings a reservation to its present link. The link must be looked up after this, or one that it has
    /// left could pass for the latest.
    pub fn reclaim(&self, claim: HeldLock) -> Request {
        lock(&self.state).number.map_or(Request::Reclaim(claim), |number| Request::ReclaimOn(claim, number))
    }

    /// The way through its relay, or `None` if it leads to the owner. It waits only a moment.
    pub fn poll_relay(
        &self,
        network: &Arc<Network>,
        deadline: &mut Deadline,
    ) -> Poll<Result<Option<Way>, Error>> {
        let (mut state, Route { relays, outages, .. }) = (lock(&self.state), &*self.route);
        let kept = state.relay.as_ref().map_or(Some(None), |relay| relays.way_through(relay).map(Some));
        if let Some(way) = kept.filter(|_| !state.is_open) {
            return Poll::Ready(Ok(way));
        }
        let due = state.is_free.then(|| relays.next_share()).flatten();
        let choice = relays.choose(network, due.as_ref().or(state.relay.as_ref()));
        // A new owner waits only so long for the holder of a lock.
        if choice.is_pending() && !network.heartbeat.keeps_lock_in(self.route.id) && self.may_await_relays() {
            drop(state);
            relays.await_news();
            outages[0].note_waiting();
            deadline.check(|| "the database's relays do not hear from its owner".into())?;
            return Poll::Pending;
        }
        let way = if let Poll::Ready(way) = choice { way } else { None };
        let relay = way.as_ref().and_then(|way| Some(way.via.as_ref()?.relay.clone()));
        state.turn_to(relay);
        Poll::Ready(Ok(way))
    }

    /// Hundreds of processes that looked for a new owner themselves would swamp it, just as its relays attach. But it may be only
    /// the relays that are cut off.
    fn may_await_relays(&self) -> bool {
        let since = self.route.relays.detached_since().filter(|it| it.elapsed() >= TO_TRUST_RELAYS);
        since.is_none_or(|since| {
            self.route.current().is_some_and(|link| {
                link.read_pending();
                link.look_after(Some(self.route.id), since);
                link.heard() <= since
            })
        })
    }

    /// Its link.
    pub fn link(&self, network: &Arc<Network>, deadline: &mut Deadline) -> Result<Arc<Link>, Error> {
        let mut poll = || match ready!(self.poll_relay(network, deadline))? {
            Some(way) => Poll::Ready(Ok(way.link)),
            None => self.route.poll_link(network, deadline),
        };
        loop {
            if let Poll::Ready(link) = poll() {
                return link;
            }
        }
    }

    /// As [`Route::inquire`]. A relay sees to that itself.
    pub fn inquire(&self, network: &Network, link: &Arc<Link>) -> Inquiry {
        let is_relayed = lock(&self.state).relay.is_some();
        if is_relayed { Inquiry::Over } else { self.route.inquire(network, link, false) }
    }
}
