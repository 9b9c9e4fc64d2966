//! Each tenant's share of a server: of its memory, of the threads that read sockets, and of the commit store's time.
//! A tenant is whoever holds tokens of one scope. Those with read tokens have a part of that share, and never all of it.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use pagefold_access::Scope;
use tokio::sync::{Mutex, MutexGuard};

use crate::access::budget::Budget;
use crate::access::chores::Chores;
use crate::access::throttle::{Stopwatch, Throttle};

/// The most threads that read sockets.
pub const MOST_REACTORS: usize = 16;
const SERVER_BYTES: usize = 2 << 30;
const TENANT_BYTES: usize = SERVER_BYTES / 4;
/// For each connection that has yet to show a good token.
const UNAUTHENTICATED_BYTES: usize = 128 << 10;
/// After a tenant has kept a reactor busy for this long, over all its connections, the reactor's other work goes first.
pub const TIME_SLICE: Duration = Duration::from_millis(1);

/// What all of a tenant's connections to one server share.
pub struct Tenant {
    pub budget: Arc<Budget>,
    /// The cluster's own token waits in no line.
    pub chores: Option<Arc<Chores>>,
    /// Held while it adds a database to the catalog.
    pub creating: Mutex<()>,
    /// For each reactor, how much of the time slice it has used. The cluster's own token has no slices.
    slices: Option<[Mutex<Duration>; MOST_REACTORS]>,
    /// Nor has it these two. Unauthenticated peers have none either, since one could then keep all others waiting.
    pub throttle: Option<Arc<Throttle>>,
    /// Held while one of its requests to look after a database runs on a shared thread.
    thread: Option<Mutex<()>>,
    /// Those of its connections that can only read. They have time of their own, and half of its memory at most.
    pub readers: Option<Arc<Tenant>>,
    /// The time in which its holders keep their locks, while its other requests wait.
    pub claims: Option<Arc<Tenant>>,
}

/// One connection's use of its tenant's time on a reactor. The tenant's other connections there wait in line.
pub struct Slice<'a>(Option<(MutexGuard<'a, Duration>, Stopwatch, Option<&'a Throttle>)>);

impl Tenant {
    fn new(budget: Arc<Budget>) -> Self {
        Self {
            budget,
            chores: Some(Arc::default()),
            creating: Mutex::default(),
            slices: Some(Default::default()),
            throttle: None,
            thread: None,
            readers: None,
            claims: None,
        }
    }

    /// One whose writers and readers are each made by `part`.
    fn with_readers(budget: Arc<Budget>, part: impl Fn(Arc<Budget>) -> Self) -> Arc<Self> {
        let readers = Some(part(Budget::new(budget.limit / 2, Some(budget.clone()))).into());
        let claims = Some(part(budget.clone())).filter(|it| it.throttle.is_some()).map(Arc::new);
        Arc::new(Self { readers, claims, ..part(budget) })
    }

    /// Whether forgetting it would let it off anything. Requests can outlive their connections.
    fn is_in_use(self: &Arc<Self>) -> bool {
        std::iter::once(self).chain(&self.readers).chain(&self.claims).any(|it| {
            Arc::strong_count(it) > 1
                || it.budget.used() > 0
                || it.throttle.as_ref().is_some_and(|throttle| !throttle.is_paid())
        })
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
    /// Whether there is time for another request.
    pub fn has_time(&self) -> bool {
        self.0.as_ref().is_some_and(|(_, watch, _)| watch.elapsed() < TIME_SLICE)
    }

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
    scoped: parking_lot::Mutex<HashMap<Scope, Arc<Tenant>>>,
}

impl Default for Tenants {
    fn default() -> Self {
        let everything = Tenant::with_readers(Budget::for_writers(SERVER_BYTES, None), |budget| Tenant {
            chores: None,
            slices: None,
            ..Tenant::new(budget)
        });
        let unauthenticated_peers = Tenant::new(Budget::new(0, None)).into();
        Self { everything, unauthenticated_peers, scoped: Default::default() }
    }
}

impl Tenants {
    pub fn of(&self, scope: &Scope) -> Arc<Tenant> {
        if scope.is_everything() {
            return self.everything.clone();
        }
        let mut scoped = self.scoped.lock();
        scoped.get(scope).cloned().unwrap_or_else(|| {
            let budget = Budget::for_writers(TENANT_BYTES, Some(self.everything.budget.clone()));
            let tenant = Tenant::with_readers(budget, |budget| Tenant {
                throttle: Some(Arc::default()),
                thread: Some(Mutex::default()),
                ..Tenant::new(budget)
            });
            scoped.retain(|_, tenant| tenant.is_in_use());
            scoped.insert(scope.clone(), tenant.clone());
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
        let share = of("greedy").limit;
        let mut all = of("greedy").charge(share).unwrap();
        let reserve = of("greedy").charge_for(TENANT_BYTES - share, || true).unwrap();
        assert!(of("greedy").charge_for(1, || true).is_none());
        assert!(of("modest").charge(share).is_some());
        drop(reserve);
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
