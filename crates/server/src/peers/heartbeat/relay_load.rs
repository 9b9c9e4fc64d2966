//! What the databases that a server relays take of it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagefold_format::DatabaseId;

use crate::placement::{Relayed, smooth};
use crate::served::Served;

#[derive(Default)]
pub struct RelayLoad(BTreeMap<DatabaseId, Account>);

#[derive(Default)]
struct Account {
    /// Each attachment to an owner counts from 0.
    served: Weak<Served>,
    /// The totals at the last look, and what they had grown by.
    total: (Duration, u64),
    new: (Duration, u64),
    /// The rates, smoothed.
    cores: Option<f32>,
    traffic: Option<f32>,
}

impl RelayLoad {
    /// Looks at all that is being relayed. Returns the work and the bytes since the last call.
    pub fn look(&mut self, relayed: &[Arc<Served>]) -> (Duration, u64) {
        self.0.retain(|id, _| relayed.iter().any(|it| it.listing.id == *id));
        for served in relayed {
            let account = self.0.entry(served.listing.id).or_default();
            let is_same = std::mem::replace(&mut account.served, Arc::downgrade(served)).as_ptr()
                == Arc::as_ptr(served);
            let (worked, bytes) = if is_same { account.total } else { Default::default() };
            account.total = (served.work_time.total(), served.traffic.answer_bytes.load(Relaxed));
            account.new = (account.total.0 - worked, account.total.1 - bytes);
        }
        (self.0.values().map(|it| it.new.0).sum(), self.0.values().map(|it| it.new.1).sum())
    }

    /// Takes in the period that the last look has ended.
    pub fn weigh(&mut self, period: Duration, overhead: f32) {
        for Account { new: (worked, bytes), cores, traffic, .. } in self.0.values_mut() {
            smooth(cores, worked.div_duration_f32(period) * overhead);
            smooth(traffic, *bytes as f32 / period.as_secs_f32());
        }
    }

    pub fn report(&self) -> Vec<Relayed> {
        let report = |(id, it): (&DatabaseId, &Account)| Relayed {
            id: *id,
            cores: it.cores.unwrap_or_default(),
            traffic: it.traffic.unwrap_or_default(),
        };
        self.0.iter().map(report).collect()
    }
}
