//! Starting and stopping a page server.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use pagefold_history::Options;
use pagefold_protocol::Refusal;
use pagefold_store::{PackStore, vital};
use tokio::net::{TcpListener, UnixListener};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::access::authorization::Security;
use crate::admin::examiner::Examiner;
use crate::commit_store::groups::{CommitStores, Groups, Host};
use crate::node::Node;
use crate::owner::TurnSettings;
use crate::provenance::contact::host_name;
use crate::provenance::marks::Marked;
use crate::provenance::newcomers::Newcomer;
use crate::provenance::sole_use::SoleUse;
use crate::provenance::whereabouts::Places;
use crate::recovery::Contacts;
use crate::{RelayCount, Usage, metrics::gauge, metrics::monitor, net};

/// Long enough for a commit store that was started at the same moment to elect a leader.
const START_TIMEOUT: Duration = Duration::from_secs(30);

/// After this long without the first group or its home, a server starts with any group that answers.
const START_WITHOUT_AFTER: Duration = Duration::from_secs(3);

/// A server starts without its pack store after this long. It stores nothing there until it has checked it.
const FIRST_CHECK_OF_PACKS: Duration = Duration::from_secs(1);
const FIRST_CONTACT: Duration = Duration::from_secs(2);

/// How long a server that stops waits for a reactor that is stuck.
const REACTORS_STOP_WITHIN: Duration = Duration::from_secs(5);

/// What a server needs to run.
pub struct Config {
    /// Where to accept clients. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// The `host:port` at which others reach this server, if that is not where it listens.
    pub advertise: Option<String>,
    /// The `host:port` of the supervisor that started it, which `pagefold status` is pointed to.
    pub supervisor: Option<String>,
    /// Whether that supervisor was given the pack store, and does not run it itself.
    pub packs_are_given: bool,
    /// Where commits are kept.
    pub commits: CommitStores,
    /// The number of the group in which it reports, and whose databases it is given first.
    pub home: u16,
    /// Where packs are kept. All servers must share it.
    pub packs: Arc<dyn PackStore>,
    /// Where the stores are, so that a copy of them can be told.
    pub places: Places,
    /// The sizes of the caches.
    pub options: Options,
    /// How long a silent writer may keep others waiting.
    pub turn_lease: Duration,
    /// For tests: whether even a lone writer is validated by rows, wherever it can be.
    pub forces_rows: bool,
    /// For tests: whether the scheduler often answers at random.
    pub schedules_at_random: bool,
    /// What clients must prove.
    pub security: Security,
}

/// Why a server could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The address is taken, or is not this machine's.
    #[error("cannot listen on {0}: {1}; choose another address or port")]
    Listen(SocketAddr, io::Error),
    /// Another server advertises the same address.
    #[error("{0}")]
    Address(String),
    /// The commit store is misnamed or down.
    #[error("cannot use the commit store: {0}")]
    Store(String),
}

/// A running page server. Dropping it stops it as a crash would.
pub struct Server {
    node: Arc<Node>,
    reactors: net::ReactorThreads,
    tasks: Tasks,
}

/// The loops that all databases share. If one panics, the process ends.
#[derive(Default)]
struct Tasks(JoinSet<()>);

impl Tasks {
    fn spawn(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(vital(task));
    }
}

impl Server {
    /// Starts serving on the current tokio runtime.
    pub async fn start(config: Config) -> Result<Self, StartError> {
        let cannot_listen = |error| StartError::Listen(config.listen, error);
        let listener = net::listen(config.listen).map_err(cannot_listen)?;
        let address = config.advertise.map_or_else(|| own_address(&listener), Ok).map_err(cannot_listen)?;
        let groups = Groups::new(config.commits, config.options.locator.clone(), Host::REAL)
            .map_err(|error| StartError::Store(error.to_string()))?;
        let no_home = || StartError::Store(format!("there is no group {} to be its home", config.home));
        let home = groups.numbered(config.home).ok_or_else(no_home)?;
        groups.mark_cells(|number| !config.packs.is_in_first_cell(number));
        let Config { supervisor, packs, options, turn_lease, forces_rows, schedules_at_random, .. } = config;
        let turns = TurnSettings { lease: turn_lease, forces_rows, schedules_at_random };
        // The supervisors' own Ceph may be founded anew.
        let may_be_wrong = supervisor.is_none() || config.packs_are_given || packs.may_be_unmounted();
        let may_be_shared = config.places.folder_id.is_some() || !home.records.is_exclusive();
        let disk = config.places.disk.clone();
        let sole_use = may_be_shared
            .then(|| Arc::new(SoleUse::new(address.clone(), config.places, groups.first(), home.number)));
        let marked =
            may_be_wrong.then(|| Marked::new(packs.clone(), groups.clone(), home.number, sole_use.clone()));
        let packs = marked.clone().map_or(packs, |marked| marked as _);
        let node = Node::new(address, supervisor, groups, home, packs, options, turns);

        *node.heartbeat.gauge.lock() = gauge::of_this_process(node.supervisor.is_some(), None);
        disk.into_iter().for_each(|name| node.heartbeat.cache.name_disk(&name));
        _ = node.members.security.set(config.security.clone());
        _ = node
            .relays
            .dial
            .set(crate::relay::over_sockets(node.groups.clone(), config.security.identity.is_some()));
        node.actions.allowances.set_limits(config.security.limits);
        node.clocks.compare().await;
        let began = Instant::now();
        let place = format!("{} ({})", host_name(), listener.local_addr().map_err(cannot_listen)?);
        let claim_address = || node.run.claim_address(&place);
        while let Err(refusal) = claim_address().and_then(|()| node.announce()).await {
            if let Refusal::Invalid(why) = refusal {
                return Err(StartError::Address(why));
            }
            if matches!(refusal, Refusal::Later(_))
                && began.elapsed() > START_WITHOUT_AFTER
                && node.groups.learn_stage_near(&node.members.home).await.is_ok()
                && node.run.note_anywhere(&place).await.is_ok()
            {
                tracing::warn!(%refusal, "started without one of the commit store's groups");
                break;
            }
            if began.elapsed() > START_TIMEOUT {
                return Err(StartError::Store(refusal.to_string()));
            }
            // A whole fleet may be starting, and all of it asks the first group.
            sleep((began.elapsed() / 4).clamp(Duration::from_millis(100), Duration::from_secs(2))).await;
        }
        let mut tasks = Tasks::default();
        if let Some(sole_use) = sole_use {
            tasks.spawn(sole_use.clone().keep_places_noted(node.groups.clone()));
            let (node, place) = (node.clone(), place.clone());
            tasks.spawn(async move {
                sole_use.met_original.notified().await;
                node.run.forget_copied(&place).await;
            });
        }
        let mut has_packs = true;
        if let Some(marked) = marked {
            has_packs = timeout(FIRST_CHECK_OF_PACKS, marked.check_all()).await.is_ok();
            tasks.spawn(marked.clone().keep_answering_copies());
            tasks.spawn(marked.clone().keep_stamping());
            tasks.spawn(node.marked.get_or_init(|| marked).clone().keep_checking());
        } else {
            tasks.spawn(crate::provenance::marks::note_supervised(node.members.home.clone()));
        }
        node.groups.all().into_iter().for_each(|group| tasks.spawn(async move { group.leave_memo().await }));
        if has_packs {
            // Before it has any database that another cluster could recover.
            _ = timeout(FIRST_CONTACT, Contacts::of(&node).store_contact()).await;
        }
        Newcomer::new(&node.groups, &node.heartbeat.cache).before_serving().await;
        tasks.spawn(node.clone().keep_house());
        let noted = node.clone();
        tasks.spawn(async move { noted.run.keep_noted(&place).await });
        let reactors = net::Reactors::default();
        let threads = reactors.threads();
        let (conditions, sampled) = (node.groups.conditions().clone(), threads.clone());
        tasks.spawn(async move { conditions.lag.keep_sampling(|| sampled.visit_all()).await });
        tasks.spawn(net::accept(listener, reactors, node.clone(), config.security));
        Ok(Self { node, reactors: threads, tasks })
    }

    /// The address that clients are given, as `host:port`.
    pub fn address(&self) -> &str {
        &self.node.address
    }

    /// Names the rack that this server's machine is in, so that its databases get standbys in others.
    pub fn set_rack(&self, rack: String) {
        *self.node.heartbeat.rack.lock() = Some(rack);
    }

    /// Says how many relays its databases get.
    pub fn set_relay_count(&self, count: RelayCount) {
        *self.node.handovers.relay_count.lock() = count;
    }

    /// Numbers its leases from this id on. Whoever has chosen that may delete them once this process has ended.
    pub fn set_first_lease(&self, id: u64) {
        *self.node.groups.conditions().ids.lock() = Some(id..=u64::MAX);
    }

    /// Says how many bytes a second the machine's link carries, where its network card does not.
    pub fn set_link_speed(&self, bytes: u64) {
        *self.node.heartbeat.gauge.lock() =
            gauge::of_this_process(self.node.supervisor.is_some(), Some(bytes.max(1) as f32));
    }

    /// For tests: has placement go by this, which is asked every second, and not by what Linux says of the process.
    pub fn measure_with(&self, mut gauge: impl FnMut() -> Usage + Send + 'static) {
        *self.node.heartbeat.gauge.lock() = Box::new(move || Some(gauge()));
    }

    /// Also serves `/metrics`, `/healthz` and `/readyz` over HTTP. At each scrape, `add` can add metrics.
    pub fn monitor(
        &mut self,
        address: SocketAddr,
        add: impl Fn(&mut prometheus_client::registry::Registry) + Send + Sync + 'static,
    ) -> Result<(), StartError> {
        let listener = net::listen(address).map_err(|error| StartError::Listen(address, error))?;
        self.tasks.spawn(monitor::serve(listener, self.node.clone(), Arc::new(add)));
        Ok(())
    }

    /// Also answers `pagefold doctor`.
    pub fn examine_with(&self, examiner: Examiner) {
        _ = self.node.examiner.set(examiner);
    }

    /// Also shows a supervisor, at an abstract Unix socket of this name, that it has not hung.
    pub fn answer_probes(&mut self, socket: &str) -> io::Result<()> {
        let listener = UnixListener::bind(format!("\0{socket}"))?;
        self.tasks.spawn(net::answer_probes(listener, self.reactors.clone(), self.node.clone()));
        Ok(())
    }

    /// Finishes the commits under way, gives up every database, and stops.
    pub async fn shutdown(mut self) {
        self.node.drain().await;
        self.tasks.0.shutdown().await;
        // Their tasks use this runtime's timers, and would panic if it ended first.
        let _ = timeout(REACTORS_STOP_WITHIN, self.reactors.stopped()).await;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.node.halt();
    }
}

/// Where a listener can be reached. One that listens everywhere is given the machine's name.
fn own_address(listener: &TcpListener) -> io::Result<String> {
    let address = listener.local_addr()?;
    if !address.ip().is_unspecified() {
        return Ok(address.to_string());
    }
    Ok(format!("{}:{}", host_name(), address.port()))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use pagefold_store::{Embedded, Objects};
    use tokio::net::TcpStream;
    use tokio::sync::oneshot;

    use super::*;

    async fn start_in(folder: &tempfile::TempDir) -> Server {
        let commits = Embedded::open(&folder.path().join("commits")).unwrap();
        let config = Config {
            listen: ([127, 0, 0, 1], 0).into(),
            advertise: None,
            supervisor: None,
            packs_are_given: false,
            commits: CommitStores::Given(vec![Arc::new(commits)]),
            home: 0,
            places: Default::default(),
            packs: Arc::new(Objects::folder(&folder.path().join("packs")).unwrap()),
            options: Options::default(),
            turn_lease: Duration::from_millis(50),
            forces_rows: false,
            schedules_at_random: false,
            security: Security::default(),
        };
        Server::start(config).await.unwrap()
    }

    #[tokio::test]
    async fn a_panic_in_a_shared_loop_ends_the_process() {
        const IS_CHILD: &str = "PAGEFOLD_TEST_PANICS";
        let folder = tempfile::tempdir().unwrap();
        if std::env::var_os(IS_CHILD).is_some() {
            let server = start_in(&folder).await;
            server.measure_with(|| panic!("a bug in housekeeping"));
            return sleep(Duration::from_secs(30)).await;
        }
        let mut child = std::process::Command::new(std::env::current_exe().unwrap());
        child
            .args(["a_panic_in_a_shared_loop", "--nocapture"])
            .env(IS_CHILD, "")
            .env("TMPDIR", folder.path());
        let ended = child.output().unwrap();
        assert!(String::from_utf8_lossy(&ended.stderr).contains("a bug in housekeeping"), "{ended:?}");
        assert_eq!(ended.status.code(), Some(101), "it went on without its housekeeping");
    }

    #[tokio::test]
    async fn a_server_that_stops_waits_for_a_busy_reactor_but_not_for_ever() {
        let folder = tempfile::tempdir().unwrap();
        let server = start_in(&folder).await;
        let _client = TcpStream::connect(server.address()).await.unwrap();
        while server.reactors.first().is_none() {
            sleep(Duration::from_millis(10)).await;
        }
        let ((stuck, is_stuck), (_release, released)) = (oneshot::channel(), mpsc::channel::<()>());
        server.reactors.first().unwrap().spawn(async move { (stuck.send(()), released.recv()) });
        is_stuck.await.unwrap();

        let began = Instant::now();
        timeout(Duration::from_secs(120), server.shutdown()).await.expect("it stops all the same");
        assert!(began.elapsed() >= REACTORS_STOP_WITHIN, "it left a reactor running");
    }
}
