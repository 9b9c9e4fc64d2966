//! Each tenant's share of a server: of its memory, of the threads that read sockets, and of the commit store's time.
//! A tenant is whoever holds tokens of one scope.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use pagefold_access::Scope;
use tokio::sync::{Mutex, MutexGuard, Semaphore};

use crate::budget::Budget;
use crate::throttle::{Stopwatch, Throttle};

/// The most threads that read sockets.
pub const MOST_REACTORS: usize = 16;
const SERVER_BYTES: usize = 2 << 30;
const TENANT_BYTES: usize = SERVER_BYTES / 4;
/// For each connection that has yet to show a good token.
const UNAUTHENTICATED_BYTES: usize = 128 << 10;
/// After a tenant has kept a reactor busy for this long, over all its connections, the reactor's other work goes first.
const TIME_SLICE: Duration = Duration::from_millis(1);
/// How many of a tenant's requests to find, list or look after databases are carried out at once.
const CHORES_AT_ONCE: usize = 64;

/// What all of a tenant's connections to one server share.
pub struct Tenant {
    pub budget: Arc<Budget>,
    pub chores: Semaphore,
    /// Held while it adds a database to the catalog.
    pub creating: Mutex<()>,
    /// For each reactor, how much of the time slice it has used. The cluster's own token has no slices.
    slices: Option<[Mutex<Duration>; MOST_REACTORS]>,
    /// Nor has it these two. Unauthenticated peers have none either, since one could then keep all others waiting.
    pub throttle: Option<Arc<Throttle>>,
    /// Held while one of its requests to look after a database runs on a shared thread.
    thread: Option<Mutex<()>>,
}

/// One connection's use of its tenant's time on a reactor. The tenant's other connections there wait in line.
pub struct Slice<'a>(Option<(MutexGuard<'a, Duration>, Stopwatch, Option<&'a Throttle>)>);

impl Tenant {
    fn new(budget: Arc<Budget>) -> Self {
        Self {
            budget,
            chores: Semaphore::new(CHORES_AT_ONCE),
            creating: Mutex::default(),
            slices: Some(Default::default()),
            throttle: None,
            thread: None,
        }
    }

    /// Waits until a connection may do some work on a reactor. Follow the work with [`Slice::end`].
    pub async fn slice(&self, reactor: usize) -> Slice<'_> {
        let Some(slices) = &self.slices else { return Slice(None) };
        let (used, throttle) = (slices[reactor].lock().await, self.throttle.as_deref());
        if let Some(throttle) = throttle {
            throttle.wait().await;
        }
        Slice(Some((used, Stopwatch::start(), throttle)))
    }

    /// Does some work such that all of the tenant's that is done in this way takes one thread at a time. So even work
    /// that never gives way leaves the other threads to the neighbours.
    pub async fn on_one_thread<T>(&self, work: impl Future<Output = T>) -> T {
        let Some(thread) = &self.thread else { return work.await };
        let mut work = pin!(work);
        loop {
            let turn = thread.lock().await;
            if let Poll::Ready(result) = futures::poll!(work.as_mut()) {
                return result;
            }
            drop(turn);
            futures::pending!();
        }
    }
}

impl Slice<'_> {
    /// Counts the time. If nobody else needs the reactor, giving way takes none.
    pub async fn end(self) {
        let Some((mut used, watch, throttle)) = self.0 else { return };
        *used += watch.elapsed();
        if let Some(throttle) = throttle {
            throttle.count(watch);
        }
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
    pub unauthenticated_peers: Arc<Tenant>,
    scoped: parking_lot::Mutex<HashMap<Scope, Known>>,
}

/// Requests can outlive their connections, and must still count when the tenant comes back.
#[derive(Clone, Default)]
struct Known {
    tenant: Weak<Tenant>,
    budget: Weak<Budget>,
    throttle: Arc<Throttle>,
}

impl Default for Tenants {
    fn default() -> Self {
        let everything = Tenant {
            chores: Semaphore::new(Semaphore::MAX_PERMITS),
            slices: None,
            ..Tenant::new(Budget::new(SERVER_BYTES, None))
        };
        let unauthenticated_peers = Tenant::new(Budget::new(0, None)).into();
        Self { everything: everything.into(), unauthenticated_peers, scoped: Default::default() }
    }
}

impl Tenants {
    pub fn of(&self, scope: &Scope) -> Arc<Tenant> {
        if scope.is_everything() {
            return self.everything.clone();
        }
        let mut scoped = self.scoped.lock();
        let Known { tenant, budget, throttle } = scoped.get(scope).cloned().unwrap_or_default();
        tenant.upgrade().unwrap_or_else(|| {
            let fresh = || Budget::new(TENANT_BYTES, Some(self.everything.budget.clone()));
            let budget = budget.upgrade().unwrap_or_else(fresh);
            let tenant = Arc::new(Tenant {
                throttle: Some(throttle.clone()),
                thread: Some(Mutex::default()),
                ..Tenant::new(budget)
            });
            scoped.retain(|_, known| known.budget.strong_count() > 0 || !known.throttle.is_paid());
            scoped.insert(
                scope.clone(),
                Known { tenant: Arc::downgrade(&tenant), budget: Arc::downgrade(&tenant.budget), throttle },
            );
            tenant
        })
    }

    /// A budget of its own for a new connection. Whatever unauthenticated peers shared, some could use up.
    pub fn unauthenticated_budget() -> Arc<Budget> {
        Budget::new(UNAUTHENTICATED_BYTES, None)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::FutureExt;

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

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_tenants_chores_take_one_thread_though_they_never_give_way() {
        let (tenants, running) = (Tenants::default(), Arc::new(AtomicUsize::new(0)));
        let chores = [(); 20].map(|()| {
            let (tenant, running) = (tenants.of(&Scope("greedy".into())), running.clone());
            let chore = async move {
                tokio::task::yield_now().await;
                assert_eq!(running.fetch_add(1, Relaxed), 0);
                std::thread::sleep(5 * TIME_SLICE);
                running.fetch_sub(1, Relaxed);
            };
            tokio::spawn(async move { tenant.on_one_thread(chore).await })
        });
        futures::future::try_join_all(chores).await.unwrap();
    }

    #[tokio::test]
    async fn a_tenant_that_has_overdrawn_its_time_waits_on_every_reactor_and_its_neighbour_does_not() {
        let tenants = Tenants::default();
        let [greedy, modest] = ["greedy", "modest"].map(|name| tenants.of(&Scope(name.into())));
        greedy.throttle.as_ref().unwrap().charge(Duration::from_secs(100));
        assert!(greedy.slice(3).now_or_never().is_none());
        drop(greedy);
        tenants.of(&Scope("new".into()));
        assert!(tenants.of(&Scope("greedy".into())).slice(0).now_or_never().is_none(), "it came back afresh");
        assert!(modest.slice(3).now_or_never().is_some());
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
