//! A server's lease in one group, which covers all of its databases there.
//!
//! The lease is a counter. Its holder trusts it for [`TERM`] from *before* it last raised it. Anyone else
//! may delete it once it has stood still for longer than that, counted from *after* they read it. So the
//! two clocks need to agree only in rate, and never on the time.
//!
//! A holder that reaches the store but none of its clients would renew for ever. So the counter is odd after a
//! renewal since which no request has come, and someone who sees that while a client waits asks it to resign.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::flight::Flights;
use crate::keys::{Key, Records};

/// Longer than the commit store takes to replace its leader, and most of what a failover takes.
const TERM: Duration = Duration::from_millis(2000);
/// Allows for one clock running a tenth faster than another.
const WAIT_OUT: Duration = Duration::from_millis(2200);
const RENEW_EVERY: Duration = Duration::from_millis(400);
/// A holder that has failed to renew for this long sends its clients to look for another server.
const AILING_AFTER: Duration = Duration::from_millis(600);
/// A holder whose requests have all stood still for this long stops renewing.
const HUNG_AFTER: Duration = Duration::from_secs(5);
const POLL_EVERY: Duration = Duration::from_millis(50);
/// A lease that is not used for this many renewals is left to lapse, so that an idle server costs nothing.
/// It is still the holder's, and can be renewed again, until somebody revokes it.
const IDLE_RENEWALS: u32 = 25;
/// After this many more such renewals in a row, a holder that is suspected is asked to resign.
const UNUSED_RENEWALS: u32 = 2;
/// The counter that asks for that. The holder can no longer renew, and spares others the wait if it can.
const RESIGN: u64 = u64::MAX;
const NEVER: u64 = u64::MAX;

/// Names one lease. It is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseId(u64);

fn key(records: &Records, id: LeaseId) -> Key<'_, u64> {
    Key::new(records, format!("lease/{:016x}", id.0))
}

/// A lease, as its holder sees it. Times are microseconds of uptime.
pub struct Lease {
    pub id: LeaseId,
    uptime: fn() -> Duration,
    valid_until: AtomicU64,
    /// When the renewal now being tried was first tried.
    trying_since: AtomicU64,
    lost: AtomicBool,
    used: AtomicBool,
    wake: Arc<Notify>,
}

impl Lease {
    /// Succeeds only if no other server can yet have taken over a database whose deed names this lease.
    pub fn check(&self) -> Result<(), Refusal> {
        self.note_use();
        if self.is_lost() {
            return Err(Refusal::NotOwner);
        }
        if self.now() < self.valid_until.load(Relaxed) {
            return Ok(());
        }
        self.health().and(Err(Refusal::Later("the owner is renewing its lease".into())))
    }

    /// Fails if the holder has lost touch with the commit store.
    pub fn health(&self) -> Result<(), Refusal> {
        if self.now().saturating_sub(self.trying_since.load(Relaxed)) > AILING_AFTER.as_micros() as u64 {
            return Err(Refusal::Ailing("the server cannot write to the commit store".into()));
        }
        Ok(())
    }

    /// Keeps the lease from lapsing.
    pub fn note_use(&self) {
        if !self.used.load(Relaxed) && !self.used.swap(true, Relaxed) {
            self.wake.notify_one();
        }
    }

    pub fn is_lost(&self) -> bool {
        self.lost.load(Relaxed)
    }

    fn now(&self) -> u64 {
        (self.uptime)().as_micros() as u64
    }

    /// Tries once to raise the counter from `count`, and says whether it did.
    async fn renew(&self, records: &Records, count: &mut u64, was_used: bool) -> Result<bool, Refusal> {
        let (key, started) = (key(records, self.id), self.now());
        self.trying_since.fetch_min(started, Relaxed);
        let next = (*count | 1) + 1 + u64::from(!was_used);
        if key.swap(Some(count), Some(&next)).await? {
            *count = next;
            self.valid_until.store(started + TERM.as_micros() as u64, Relaxed);
            self.trying_since.store(NEVER, Relaxed);
            return Ok(true);
        }
        match key.get().await? {
            Some(RESIGN) => {
                tracing::warn!("clients cannot reach this server, so its databases are given up");
                self.lost.store(true, SeqCst);
                key.set(None).await?;
            }
            // An earlier try arrived after all.
            Some(stored) if stored > *count => *count = stored,
            _ => {
                tracing::warn!("a lease was revoked, and its databases are given up");
                self.lost.store(true, Relaxed);
            }
        }
        Ok(false)
    }
}

/// Runs a task on a thread that does nothing but renew leases, so that no request can delay it.
pub fn on_lease_thread(task: BoxFuture<'static, ()>) {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("lease").enable_all().build();
        runtime.expect("leases need a thread and a few file descriptors")
    });
    RUNTIME.spawn(task);
}

/// Tells whether the threads that carry out requests still get round to anything.
struct Pulse {
    workers: Handle,
    /// A task that does nothing, and when they were given it.
    probe: (JoinHandle<()>, Instant),
}

impl Pulse {
    fn of(workers: Handle) -> Self {
        Self { probe: (workers.spawn(async {}), Instant::now()), workers }
    }

    fn has_stopped(&mut self) -> bool {
        if self.probe.0.is_finished() {
            *self = Self::of(self.workers.clone());
        }
        self.probe.1.elapsed() > HUNG_AFTER
    }
}

async fn keep_renewed(lease: Weak<Lease>, records: Records, wake: Arc<Notify>, mut pulse: Pulse) {
    let (mut count, mut idle, mut pause) = (0, 0, RENEW_EVERY);
    loop {
        sleep(pause).await;
        if idle >= IDLE_RENEWALS {
            // The timeout only lets this task see that the lease is gone.
            let _ = timeout(Duration::from_secs(600), wake.notified()).await;
        }
        let Some(lease) = lease.upgrade().filter(|lease| !lease.is_lost()) else { return };
        idle = if lease.used.swap(false, Relaxed) { 0 } else { idle.saturating_add(1) };
        pause = if idle >= IDLE_RENEWALS {
            Duration::ZERO
        } else if pulse.has_stopped() {
            // Its clients are told that it is ailing, and another server can take its databases.
            lease.trying_since.fetch_min(lease.now(), Relaxed);
            idle = 0;
            POLL_EVERY
        } else if lease.renew(&records, &mut count, idle == 0).await == Ok(true) {
            RENEW_EVERY
        } else {
            idle = 0;
            POLL_EVERY
        };
    }
}

/// This server's lease in one group, and its watch on others'.
pub struct Leases {
    records: Records,
    /// The same, over a connection that nothing else delays.
    for_renewals: Records,
    uptime: fn() -> Duration,
    start_renewals: fn(BoxFuture<'static, ()>),
    own: Mutex<Option<Arc<Lease>>>,
    taking: Flights<(), Result<Arc<Lease>, Refusal>>,
    watching: Flights<LeaseId, Result<bool, Refusal>>,
}

impl Leases {
    pub fn new(
        records: Records,
        for_renewals: Records,
        uptime: fn() -> Duration,
        start_renewals: fn(BoxFuture<'static, ()>),
    ) -> Self {
        Self {
            records,
            for_renewals,
            uptime,
            start_renewals,
            own: Mutex::default(),
            taking: Flights::default(),
            watching: Flights::default(),
        }
    }

    /// This server's lease, if it has one.
    pub fn own(&self) -> Option<Arc<Lease>> {
        self.own.lock().clone().filter(|lease| !lease.is_lost())
    }

    /// This server's lease, taken afresh if need be.
    pub async fn take(&self) -> Result<Arc<Lease>, Refusal> {
        let work = async {
            if let Some(lease) = self.own() {
                return Ok(lease);
            }
            let lease = Arc::new(Lease {
                id: LeaseId(fastrand::u64(..)),
                uptime: self.uptime,
                valid_until: AtomicU64::new(((self.uptime)() + TERM).as_micros() as u64),
                trying_since: AtomicU64::new(NEVER),
                lost: AtomicBool::new(false),
                used: AtomicBool::new(false),
                wake: Arc::default(),
            });
            if !key(&self.records, lease.id).swap(None, Some(&0)).await? {
                return Err(Refusal::Later("two leases drew the same id".into()));
            }
            let (records, pulse) = (self.for_renewals.clone(), Pulse::of(Handle::current()));
            (self.start_renewals)(Box::pin(keep_renewed(
                Arc::downgrade(&lease),
                records,
                lease.wake.clone(),
                pulse,
            )));
            Ok(self.own.lock().insert(lease).clone())
        };
        self.taking.share((), work).await
    }

    /// Stops trusting and renewing this server's lease.
    pub fn abandon(&self) -> Option<LeaseId> {
        let lease = self.own.lock().take()?;
        lease.lost.store(true, Relaxed);
        lease.wake.notify_one();
        Some(lease.id)
    }

    /// Gives up this server's lease, which frees all of its databases in one write.
    pub async fn surrender(&self) -> Result<(), Refusal> {
        let Some(id) = self.abandon() else { return Ok(()) };
        key(&self.records, id).set(None).await
    }

    /// Whether a lease has been revoked or given up, which is for good.
    pub async fn is_over(&self, id: LeaseId) -> Result<bool, Refusal> {
        Ok(key(&self.records, id).get().await?.is_none())
    }

    /// Watches a lease until it is renewed and in use, or else revokes it. Says whether it is over.
    pub async fn outlive(&self, id: LeaseId) -> Result<bool, Refusal> {
        let key = key(&self.records, id);
        let work = async {
            let Some(mut count) = key.get().await? else { return Ok(true) };
            let (mut run_out, mut unused) = (Instant::now() + WAIT_OUT, 0);
            while Instant::now() < run_out {
                sleep(POLL_EVERY).await;
                // A failed look costs nothing: the deletion below checks the count again.
                let Ok(now) = key.get().await else { continue };
                match now {
                    None => return Ok(true),
                    Some(now) if now == count => continue,
                    Some(now) if now % 2 == 0 || count % 2 == 0 => return Ok(false),
                    Some(now) => (count, run_out, unused) = (now, Instant::now() + WAIT_OUT, unused + 1),
                }
                if unused >= UNUSED_RENEWALS
                    && count != RESIGN
                    && key.swap(Some(&count), Some(&RESIGN)).await?
                {
                    // It was last renewed before `run_out` was set, and cannot be again.
                    count = RESIGN;
                }
            }
            Ok(key.swap(Some(&count), None).await? || self.is_over(id).await?)
        };
        self.watching.share(id, work).await
    }
}

#[cfg(test)]
mod tests {
    use pagefold_store::Memory;

    use super::*;
    use crate::groups::Host;
    use crate::keys::Upgrade;

    #[test]
    fn a_lease_is_renewed_while_every_worker_is_busy_but_not_for_ever() {
        let records = Records::new(Arc::new(Memory::default()), Upgrade::default());
        let leases = Leases::new(records.clone(), records, Host::REAL.uptime, on_lease_thread);
        // Once this call has returned, nothing runs the workers' tasks.
        let workers = Builder::new_current_thread().enable_all().build().unwrap();
        let lease = workers.block_on(leases.take()).unwrap();
        let first_term = lease.valid_until.load(Relaxed);
        while !matches!(lease.check(), Err(Refusal::Ailing(_))) {
            std::thread::sleep(POLL_EVERY);
        }
        assert!(lease.valid_until.load(Relaxed) > first_term);
    }
}
