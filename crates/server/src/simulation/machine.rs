//! One simulated server, and what can happen to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use pagefold_access::Scope;
use pagefold_format::Timestamp;
use pagefold_history::{Clock, Options};
use pagefold_protocol::frame::Frame;
use pagefold_protocol::identity::ProcessId;
use pagefold_protocol::stopwatch::Reading;
use pagefold_protocol::{ProtocolVersion, Request};
use pagefold_store::CommitStore;
use parking_lot::Mutex;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::stores::Cable;
use super::{CLIENTS, NOW, Relaying, SERVERS, STEP, World, millis, paused_runtime, step};
use crate::access::authorization::Security;
use crate::access::overload::AdmissionQueue;
use crate::commit_store::groups::{CommitStores, Groups, Host};
use crate::commit_store::log::Log;
use crate::node::{ClientSession, Node};
use crate::owner::TurnSettings;
use crate::ownership::{OwnershipState, RelayCount};
use crate::request::reply::Peer;

/// Where the clocks start, in microseconds.
const DAWN: u64 = 1_800_000_000_000_000;
const TURNS: TurnSettings =
    TurnSettings { lease: Duration::from_millis(50), forces_rows: false, schedules_at_random: false };

/// What others can see of a machine.
#[derive(Default)]
pub struct Wiring {
    process: Mutex<Option<(Arc<Node>, Handle)>>,
    /// Until when it is cut off from the stores.
    pub stores_cut: Mutex<Duration>,
    /// Until when it is cut off from each client.
    pub clients_cut: Mutex<[Duration; CLIENTS]>,
    /// Until when nothing that it sends reaches each other server.
    pub trunks_cut: Mutex<[Duration; SERVERS]>,
    /// How wrong its clock is, in microseconds.
    skew: AtomicU64,
    /// The name of its stopwatch, which is new at each start.
    stopwatch: AtomicU64,
}

impl Wiring {
    /// `None` while it is dead.
    pub fn process(&self) -> Option<(Arc<Node>, Handle)> {
        self.process.lock().clone()
    }

    /// Opens a connection, unless the server is dead.
    pub fn connect(
        &self,
        client: usize,
        peer: Arc<dyn Peer>,
    ) -> Option<mpsc::UnboundedSender<Frame<Request>>> {
        let (node, runtime) = self.process.lock().clone()?;
        let (sender, mut requests) = mpsc::unbounded_channel();
        runtime.spawn(async move {
            let admission_queue = Arc::<AdmissionQueue>::default();
            let mut client_session =
                ClientSession::new(node, peer, admission_queue.clone(), &Security::default());
            client_session.process = Some(ProcessId([client as u8; 16]));
            while let Some(frame) = requests.recv().await {
                admission_queue.start_round();
                client_session.handle(frame, ProtocolVersion::CURRENT);
            }
        });
        Some(sender)
    }

    /// What its stopwatch shows.
    pub fn reading(&self) -> Reading {
        let stopwatch = self.stopwatch.load(Relaxed);
        Reading { stopwatch, millis: stopwatch % 100_000 }.after(NOW.get())
    }
}

impl Clock for Wiring {
    fn wall(&self) -> Timestamp {
        Timestamp(true_time().0 + self.skew.load(Relaxed))
    }

    fn steady(&self) -> Duration {
        NOW.get()
    }
}

pub fn true_time() -> Timestamp {
    Timestamp(DAWN + NOW.get().as_micros() as u64)
}

pub struct Machine {
    number: usize,
    world: Arc<World>,
    /// Absent while it is dead.
    runtime: Option<Runtime>,
    /// Until when it stays paused or dead.
    still_until: Duration,
    draining: Option<JoinHandle<()>>,
}

impl Machine {
    pub fn new(number: usize, world: Arc<World>) -> Self {
        Self { number, world, runtime: None, still_until: Duration::ZERO, draining: None }
    }

    pub fn step(&mut self) {
        if NOW.get() < self.still_until {
            return;
        }
        if self.runtime.is_none() {
            self.start();
        }
        crate::request::expiry::SIMULATED.set(Some(self.wiring().reading()));
        // Its timers run up to a twentieth fast, as a real crystal never would.
        let tick = NOW.get().div_duration_f64(STEP).round() as usize;
        let steps = if tick % 40 < self.number { 2 } else { 1 };
        self.runtime.iter().for_each(|runtime| (0..steps).for_each(|_| step(runtime)));
        if self.draining.as_ref().is_some_and(JoinHandle::is_finished) {
            self.kill();
        }
    }

    /// Has one fault, chosen at random.
    pub fn suffer(&mut self) {
        let (wiring, until) = (self.wiring(), NOW.get() + millis(0..6000));
        let Some((node, runtime)) = wiring.process.lock().clone() else { return };
        match fastrand::u8(..8) {
            0 => self.kill(),
            1 | 2 => self.still_until = until,
            3 => *wiring.stores_cut.lock() = until,
            4 => {
                wiring.clients_cut.lock().iter_mut().filter(|_| fastrand::bool()).for_each(|cut| *cut = until)
            }
            5 => wiring.skew.store(fastrand::u64(..3) * fastrand::u64(..300_000_000), Relaxed),
            6 => self.draining = Some(runtime.spawn(async move { node.drain().await })),
            _ => drop(runtime.spawn(hand_everything_over(node))),
        }
    }

    /// Stands still for about as long as a short lease lasts, as a starved server does.
    pub fn stumble(&mut self) {
        self.still_until = self.still_until.max(NOW.get() + millis(0..700));
    }

    /// Asserts that no lease which it would serve a read under has been revoked.
    pub fn check_leases(&self) {
        let Some((node, _)) = self.wiring().process.lock().clone() else { return };
        for (group, store) in node.groups.all().iter().zip(&self.world.groups) {
            if let Some(lease) = group.leases.own().filter(|lease| lease.is_in_term()) {
                let stored = store.get(lease.id.key_name().into()).now_or_never().unwrap().unwrap();
                assert!(stored.is_some(), "one version: a lease was revoked before its term had ended");
            }
        }
    }

    pub fn is_upgraded(&self) -> bool {
        self.wiring()
            .process
            .lock()
            .as_ref()
            .is_some_and(|(node, _)| node.upgrade.is_complete(ProtocolVersion::CURRENT))
    }

    fn wiring(&self) -> Arc<Wiring> {
        self.world.wiring[self.number].clone()
    }

    fn start(&mut self) {
        let (runtime, wiring) = (paused_runtime(), self.wiring());
        wiring.stopwatch.store(fastrand::u64(..), Relaxed);
        let cable = |store| Arc::new(Cable { world: self.world.clone(), wiring: wiring.clone(), store });
        let stores = self.world.groups.clone().map(|store| cable(store) as Arc<dyn CommitStore>);
        let start_log = |store| {
            let (log, writer) = Log::new(store);
            tokio::spawn(writer);
            log
        };
        let groups = Groups::new(
            CommitStores::Given(stores.into()),
            Default::default(),
            Host {
                uptime: || NOW.get(),
                start_log,
                start_renewals: |task| drop(tokio::spawn(task)),
                // A firewall can refuse connections to a server that is alive and well.
                is_refusing: |_| Box::pin(std::future::ready(fastrand::bool())),
                standby_load: 10,
            },
        );
        let options = Options {
            cache_bytes: 1 << 16,
            fold_after: Duration::from_secs(1),
            pin_grace: Duration::from_secs(2),
            clock: wiring.clone(),
            ..Options::default()
        };
        let packs =
            Cable { world: self.world.clone(), wiring: wiring.clone(), store: self.world.packs.clone() };
        let groups = groups.unwrap();
        let home = groups.numbered(self.number as u16 % 2).unwrap();
        let node = Node::new(self.number.to_string(), None, groups, home, Arc::new(packs), options, TURNS);
        if self.world.relaying != Relaying::Off {
            *node.handovers.relay_count.lock() = RelayCount::Fixed(SERVERS - 1);
            _ = node.relays.dial.set(super::trunks::dialer(self.world.clone(), self.number));
            // Under so many faults, few appointments come about.
            if fastrand::u8(..4) > 0 {
                runtime.spawn(relay_everything(node.clone()));
            }
        }
        *wiring.process.lock() = Some((node.clone(), runtime.handle().clone()));
        let conditions = node.groups.conditions().clone();
        runtime.spawn(async move { conditions.lag.keep_sampling(async || ()).await });
        runtime.spawn(async move {
            let _ = node.announce().await;
            node.keep_house().await;
        });
        self.runtime = Some(runtime);
    }

    fn kill(&mut self) {
        let process = self.wiring().process.lock().take();
        if let Some((node, _)) = process {
            self.world.record.lock().promotions += node.standbys.promotions();
            node.halt();
        }
        (self.runtime, self.draining, self.still_until) = (None, None, NOW.get() + millis(0..3000));
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.kill();
    }
}

async fn relay_everything(node: Arc<Node>) {
    loop {
        for listing in node.catalog.list(&Scope("*".into()), None).await.unwrap_or_default() {
            let node = node.clone();
            tokio::spawn(async move { node.relays.serve(&node, listing.id).await });
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Does what an overloaded server or an operator would.
async fn hand_everything_over(node: Arc<Node>) {
    for listing in node.catalog.list(&Scope("*".into()), None).await.unwrap_or_default() {
        if let Some(owner) = node.owner(listing.id) {
            let successor = fastrand::usize(..SERVERS).to_string();
            if fastrand::bool() {
                let _ = node.handovers.move_to(&owner, &successor).await;
            } else {
                let _ = node
                    .handovers
                    .release(&owner, OwnershipState::Vacant { successor: Some(successor) })
                    .await;
            }
        }
    }
}
