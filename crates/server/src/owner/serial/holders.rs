//! What an owner knows of those who have reservations, beyond what the sequencer does.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use pagefold_access::Grant;
use pagefold_protocol::Handle;
use pagefold_protocol::identity::ProcessId;
use pagefold_protocol::locks::{Hold, Locks};
use pagefold_protocol::transaction::HoldNo;
use pagefold_sequencer::{Sequencer, WriterId};

use super::recent::Connection;
use super::{HoldName, Question, Visit};
use crate::access::caller::Caller;
use crate::access::throttle::Throttle;
use crate::request::reply::{Peer, Reply};

/// A hold's number has the owner's epoch above these bits.
pub const COUNT_BITS: u32 = 40;

#[derive(Default)]
pub struct Holders {
    held: HashMap<WriterId, Held>,
    count: u64,
}

#[derive(Clone, Default)]
pub struct Holder {
    process: Option<ProcessId>,
    number: Option<HoldNo>,
    /// Its tenant's. While that is held back, a renewal may lie unread behind large requests, and so silence says nothing.
    throttle: Option<Arc<Throttle>>,
    grant: Option<Arc<Grant>>,
    peer: Option<Weak<dyn Peer>>,
}

struct Held {
    holder: Holder,
    count: u64,
    since: Instant,
    idle: Option<Duration>,
}

impl Holder {
    pub fn asking(reply: &Reply) -> Self {
        let (throttle, grant) = (reply.throttle.clone(), reply.grant.clone());
        Self { process: reply.process, number: reply.hold, throttle, grant, peer: Some(reply.weak_peer()) }
    }

    pub fn name(&self, handle: Handle) -> HoldName {
        HoldName { connection: Connection::new(self.process, handle), number: self.number }
    }
}

impl Holders {
    /// A caller has been granted a reservation. Returns its place among the grants.
    pub fn note(&mut self, caller: Caller, holder: Holder, now: Instant) -> u64 {
        self.count = (self.count + 1) % (1 << COUNT_BITS);
        self.held.insert(caller.into(), Held { holder, count: self.count, since: now, idle: None });
        self.count
    }

    /// It has shown itself, with a reservation that it may have from another owner.
    pub fn note_return(&mut self, caller: Caller, holder: Holder, now: Instant) {
        match self.held.get_mut(&caller.into()) {
            Some(held) => {
                (held.holder, held.idle) =
                    (Holder { number: holder.number.or(held.holder.number), ..holder }, None)
            }
            None => _ = self.note(caller, holder, now),
        }
    }

    /// It has come back over another link.
    pub fn transfer(&mut self, old: WriterId, new: Caller) {
        let held = self.held.remove(&old);
        self.held.extend(held.map(|held| (new.into(), held)));
    }

    /// The name of a writer's last reservation, and its place among the grants.
    pub fn name_of(&self, id: WriterId) -> Option<(HoldName, u64)> {
        self.held.get(&id).map(|held| (held.holder.name(Handle(id.handle)), held.count))
    }

    /// Renews the reservations of those who may not be heard, and forgets those who have none.
    pub fn excuse<T, C>(&mut self, sequencer: &mut Sequencer<T, C>, now: Instant) {
        self.held.retain(|holder, _| sequencer.has_reservation(*holder));
        for (id, Held { holder, .. }) in &self.held {
            if holder.throttle.as_ref().is_some_and(|it| it.delay().is_some()) {
                sequencer.renew(*id, now);
            }
        }
    }
}

impl Visit<'_> {
    fn hold_of(&self, id: WriterId) -> Option<Hold> {
        let reservations = &self.state.sequencer.validator().reservations;
        let Held { holder, count, since, idle, .. } =
            self.state.holders.held.get(&id).filter(|_| reservations.is_held_by(id))?;
        Some(Hold {
            number: self.owner.history.epoch().0 << COUNT_BITS | count,
            is_exclusive: !reservations.has_predicate_lock(id),
            subject: holder.grant.as_ref().and_then(|grant| grant.subject.clone()),
            address: holder.peer.as_ref().and_then(|peer| Some(peer.upgrade()?.address()?.to_string())),
            age: self.now.saturating_duration_since(*since),
            idle: *idle,
        })
    }
}

/// Who has a reservation, and how many writers wait beside them?
pub struct Holds;

impl Question for Holds {
    type Answer = Locks;

    fn answer(self, visit: &mut Visit) -> Locks {
        let sequencer = &visit.state.sequencer;
        let holds =
            Vec::from_iter(sequencer.validator().reservations.holders().filter_map(|id| visit.hold_of(id)));
        let waiters = if holds.is_empty() { 0 } else { sequencer.gauges().waiting as u64 };
        Locks { holds, waiters, idle_limit: None }
    }
}

/// A holder has been idle for so long. What is its hold?
pub struct NoteIdle(pub Caller, pub Duration);

impl Question for NoteIdle {
    type Answer = Option<Hold>;

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        visit.state.holders.held.get_mut(&self.0.into())?.idle = Some(self.1);
        visit.hold_of(self.0.into())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pagefold_format::{Page, PageNo, PageSet, Shape, Version};
    use pagefold_sequencer::{Past, RESERVATION_TIMEOUT, Request, Validator};

    use super::*;
    use crate::access::caller::PeerId;
    use crate::owner::turns::now;

    struct Empty;

    impl Past for Empty {
        fn page(&self, _: PageNo, _: Version) -> Option<Page> {
            None
        }

        fn changed(&self, _: Version, _: Version) -> Option<PageSet> {
            None
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_holder_whose_heartbeat_is_left_unread_keeps_its_lock() {
        for is_held_back in [false, true] {
            let validator = Validator::new(Version(0), Shape::default(), PageSet::new(), Default::default());
            let mut sequencer = Sequencer::<()>::new(validator, Duration::ZERO);
            let (holder, throttle) = (WriterId { link: 0, handle: 0 }, Arc::new(Throttle::default()));
            sequencer.submit(holder, Request::Lock(None), (), &Empty, now());
            sequencer.poll(&Empty, now()).unwrap();
            throttle.charge(Duration::from_secs(if is_held_back { 1000 } else { 0 }));
            let (mut throttles, caller) = (Holders::default(), Caller { peer: PeerId(0), handle: Handle(0) });
            throttles.note(caller, Holder { throttle: Some(throttle), ..Holder::default() }, now());
            for _ in 0..=RESERVATION_TIMEOUT.as_secs() {
                tokio::time::sleep(Duration::from_secs(1)).await;
                throttles.excuse(&mut sequencer, now());
                sequencer.tick(now());
            }
            assert_eq!(sequencer.has_reservation(holder), is_held_back);
        }
    }
}
