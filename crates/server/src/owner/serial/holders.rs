//! What an owner knows of those who have reservations, beyond what the sequencer does.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use pagefold_protocol::identity::ProcessId;
use pagefold_sequencer::{Sequencer, WriterId};

use crate::caller::Caller;
use crate::reply::Reply;
use crate::throttle::Throttle;

#[derive(Default)]
pub struct Holders(HashMap<WriterId, Holder>);

#[derive(Clone)]
pub struct Holder {
    pub process: Option<ProcessId>,
    /// Its tenant's. While that is held back, a renewal may lie unread behind large requests, and so silence says nothing.
    throttle: Option<Arc<Throttle>>,
}

impl Holder {
    pub fn asking(reply: &Reply) -> Self {
        Self { process: reply.process, throttle: reply.throttle.clone() }
    }
}

impl Holders {
    /// A caller has a reservation.
    pub fn note(&mut self, caller: Caller, holder: Holder) {
        self.0.insert(caller.into(), holder);
    }

    pub fn process_of(&self, holder: WriterId) -> Option<ProcessId> {
        self.0.get(&holder)?.process
    }

    /// Renews the reservations of those who may not be heard, and forgets those who have none.
    pub fn excuse<T, C>(&mut self, sequencer: &mut Sequencer<T, C>, now: Instant) {
        self.0.retain(|holder, _| sequencer.has_reservation(*holder));
        for (id, holder) in &self.0 {
            if holder.throttle.as_ref().is_some_and(|it| it.delay().is_some()) {
                sequencer.renew(*id, now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pagefold_format::{Page, PageNo, PageSet, Shape, Version};
    use pagefold_sequencer::{Past, RESERVATION_TIMEOUT, Request, Validator};

    use super::*;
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
            let mut throttles =
                Holders([(holder, Holder { process: None, throttle: Some(throttle) })].into());
            for _ in 0..=RESERVATION_TIMEOUT.as_secs() {
                tokio::time::sleep(Duration::from_secs(1)).await;
                throttles.excuse(&mut sequencer, now());
                sequencer.tick(now());
            }
            assert_eq!(sequencer.has_reservation(holder), is_held_back);
        }
    }
}
