//! Each tenant's share of a server: of its memory, of the threads that read sockets, and of the commit store's time.
//! A tenant is whoever holds tokens of one scope.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use pagefold_access::Scope;
use tokio::sync::{Mutex, MutexGuard, Semaphore};

use crate::budget::Budget;

/// The most threads that read sockets.
pub const MOST_LANES: usize = 16;
const SERVER_BYTES: usize = 2 << 30;
const TENANT_BYTES: usize = SERVER_BYTES / 4;
/// For each connection that has yet to show a good token.
const STRANGER_BYTES: usize = 128 << 10;
/// After a tenant has kept a lane busy for this long, over all its connections, the lane's other work goes first.
const TIME_SLICE: Duration = Duration::from_millis(1);
/// How many of a tenant's requests to find, list or look after databases are carried out at once.
const CHORES_AT_ONCE: usize = 64;

/// What all of a tenant's connections to one server share.
pub struct Tenant {
    pub budget: Arc<Budget>,
    pub chores: Semaphore,
    /// Held while it adds a database to the catalog.
    pub creating: Mutex<()>,
    /// For each lane, how much of the time slice it has used. The cluster's own token has no slices.
    slices: Option<[Mutex<Duration>; MOST_LANES]>,
}

/// One connection's use of its tenant's time on a lane. The tenant's other connections there wait in line.
pub struct Slice<'a>(Option<(MutexGuard<'a, Duration>, Instant)>);

impl Tenant {
    fn new(budget: Arc<Budget>) -> Self {
        let slices = Some(Default::default());
        Self { budget, chores: Semaphore::new(CHORES_AT_ONCE), creating: Mutex::default(), slices }
    }

    /// Waits until a connection may do some work on a lane. Follow the work with [`Slice::end`].
    pub async fn slice(&self, lane: usize) -> Slice<'_> {
        match &self.slices {
            Some(slices) => Slice(Some((slices[lane].lock().await, Instant::now()))),
            None => Slice(None),
        }
    }
}

impl Slice<'_> {
    /// Counts the time. If nobody else needs the lane, giving way takes none.
    pub async fn end(self) {
        let Some((mut used, began)) = self.0 else { return };
        *used += began.elapsed();
        if *used >= TIME_SLICE {
            *used = Duration::ZERO;
            tokio::task::yield_now().await;
        }
    }
}

/// A server's tenants.
pub struct Tenants {
    /// For a token that covers every database. Its budget includes the other tenants'.
    pub everything: Arc<Tenant>,
    /// For the connections that have yet to show a good token.
    pub strangers: Arc<Tenant>,
    scoped: parking_lot::Mutex<HashMap<Scope, Known>>,
}

/// Requests can outlive their connections, and must still count when the tenant comes back.
#[derive(Clone, Default)]
struct Known {
    tenant: Weak<Tenant>,
    budget: Weak<Budget>,
}

impl Default for Tenants {
    fn default() -> Self {
        let everything = Tenant {
            chores: Semaphore::new(Semaphore::MAX_PERMITS),
            slices: None,
            ..Tenant::new(Budget::new(SERVER_BYTES, None))
        };
        let strangers = Tenant::new(Budget::new(0, None)).into();
        Self { everything: everything.into(), strangers, scoped: Default::default() }
    }
}

impl Tenants {
    pub fn of(&self, scope: &Scope) -> Arc<Tenant> {
        if scope.is_everything() {
            return self.everything.clone();
        }
        let mut scoped = self.scoped.lock();
        let Known { tenant, budget } = scoped.get(scope).cloned().unwrap_or_default();
        tenant.upgrade().unwrap_or_else(|| {
            let fresh = || Budget::new(TENANT_BYTES, Some(self.everything.budget.clone()));
            let tenant = Arc::new(Tenant::new(budget.upgrade().unwrap_or_else(fresh)));
            scoped.retain(|_, known| known.budget.strong_count() > 0);
            scoped.insert(
                scope.clone(),
                Known { tenant: Arc::downgrade(&tenant), budget: Arc::downgrade(&tenant.budget) },
            );
            tenant
        })
    }

    /// A budget of its own for a new connection. Whatever strangers shared, some could use up.
    pub fn stranger_budget() -> Arc<Budget> {
        Budget::new(STRANGER_BYTES, None)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn a_tenant_that_has_used_its_share_leaves_room_for_others() {
        let tenants = Tenants::default();
        let of = |name: &str| tenants.of(&Scope(name.into())).budget.clone();
        let mut all = of("greedy").charge(TENANT_BYTES).unwrap();
        assert!(of("greedy").charge(1).is_none());
        assert!(of("modest").charge(TENANT_BYTES).is_some());
        assert!(all.set(&of("greedy"), 7));
        assert_eq!(tenants.everything.budget.used(), 7);
        drop(all);
        assert_eq!(tenants.everything.budget.used(), 0);
    }

    #[test]
    fn so_do_eight_of_them() {
        let tenants = Tenants::default();
        let charge = |tenant: usize| tenants.of(&Scope(tenant.to_string())).budget.charge(1 << 20);
        let _held: Vec<_> = (0..8).flat_map(|tenant| std::iter::from_fn(move || charge(tenant))).collect();
        assert!(charge(8).is_some());
    }

    #[tokio::test]
    async fn a_thousand_connections_of_one_tenant_hold_up_another_no_longer_than_one_does() {
        let (tenants, done) = (Tenants::default(), Arc::new(AtomicUsize::new(0)));
        let request = |tenant: &str| {
            let (tenant, done) = (tenants.of(&Scope(tenant.into())), done.clone());
            tokio::spawn(async move {
                let slice = tenant.slice(0).await;
                std::thread::sleep(TIME_SLICE);
                let before = done.fetch_add(1, Relaxed);
                slice.end().await;
                before
            })
        };
        let _flood: Vec<_> = (0..1000).map(|_| request("greedy")).collect();
        assert!(request("modest").await.unwrap() < 50);
    }
}
