//! A server without its sockets, on one thread. Nothing else runs until a test waits, so requests pile up at will.

mod at_risk;
mod lookups;
mod panics;
mod placement;
mod relays;
mod rosters;
mod trunks;
mod writes;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use pagefold_access::{Access, Scope};
use pagefold_format::{CommitId, Delta, Epoch, Label, PageNo, Timestamp, Version};
use pagefold_protocol::admin::{self, Cluster};
use pagefold_protocol::frame::{self, Decoder, Frame};
use pagefold_protocol::transaction::{self, Commit, Footprint, Request as Step};
use pagefold_protocol::{Answer, At, Change, Handle, Request, Response};
use pagefold_store::{CommitStore, Memory, Objects, Op, PackEntry, PackError, StoreError, Write};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::*;
use crate::access::authorization::Security;
use crate::access::overload::AdmissionQueue;
use crate::commit_store::groups::{CommitStores, Host};
use crate::commit_store::log::Log;
use crate::naming::counts::{Counting, Mandate};
use crate::ownership::{OwnershipRecord, OwnershipState, Standby};
use crate::recovery::Recoveries;
use crate::request::reply::Peer;

/// What servers share. Its clock is the runtime's.
struct Stores {
    commits: Arc<Memory>,
    packs: Arc<Packs>,
    made: Instant,
    /// The date, if it has been set to stand still.
    date: parking_lot::Mutex<Option<Timestamp>>,
    /// Where the servers have their disk caches, if they have any.
    disks: OnceLock<tempfile::TempDir>,
}

impl Stores {
    fn new() -> Arc<Self> {
        let (is_hung, hung_folder, refuses_reads, panics_at_put_for) = Default::default();
        let packs =
            Packs { objects: Objects::memory(), is_hung, hung_folder, refuses_reads, panics_at_put_for }
                .into();
        Arc::new(Self {
            commits: Arc::default(),
            packs,
            made: Instant::now(),
            date: None.into(),
            disks: OnceLock::new(),
        })
    }
}

/// A pack store that can hang.
struct Packs {
    objects: Objects,
    is_hung: AtomicBool,
    /// How the folders begin whose listings never end.
    hung_folder: Mutex<Option<&'static str>>,
    refuses_reads: AtomicBool,
    panics_at_put_for: Mutex<Option<DatabaseId>>,
}

impl Packs {
    async fn once_up(&self) -> &Objects {
        while self.is_hung.load(Relaxed) {
            sleep(Duration::from_millis(100)).await;
        }
        &self.objects
    }
}

#[async_trait::async_trait]
impl PackStore for Packs {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        let unlucky = self.panics_at_put_for.lock().take_if(|id| name.contains(&id.to_string()));
        assert_eq!(unlucky, None, "a bug");
        self.once_up().await.put(name, content).await
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        self.once_up().await.get(name).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        if self.refuses_reads.load(Relaxed) {
            return Err(PackError::Missing(name.into()));
        }
        self.once_up().await.get_range(name, range).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        if self.hung_folder.lock().is_some_and(|start| folder.starts_with(start)) {
            std::future::pending::<()>().await;
        }
        self.once_up().await.list(folder).await
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        self.once_up().await.delete(name).await
    }
}

impl Clock for Stores {
    fn wall(&self) -> Timestamp {
        self.date.lock().unwrap_or(Timestamp(1_800_000_000_000_000 + self.steady().as_micros() as u64))
    }

    fn steady(&self) -> Duration {
        self.made.elapsed()
    }
}

pub async fn start() -> Arc<Node> {
    start_on(&Stores::new(), "here").await
}

/// A server that owns a database of one page, at version 1.
pub async fn start_with_database() -> (Arc<Node>, DatabaseId) {
    let node = start().await;
    let database = Client::connect(&node, Arc::default()).create("shop").await;
    (node, database)
}

async fn start_on(stores: &Arc<Stores>, address: &str) -> Arc<Node> {
    let node = unannounced(stores, address, vec![stores.commits.clone()]);
    node.announce().await.unwrap();
    node
}

fn unannounced(stores: &Arc<Stores>, address: &str, groups: Vec<Arc<dyn CommitStore>>) -> Arc<Node> {
    at_home_in(0, stores, address, groups)
}

fn at_home_in(
    home: u16,
    stores: &Arc<Stores>,
    address: &str,
    groups: Vec<Arc<dyn CommitStore>>,
) -> Arc<Node> {
    let host = Host {
        // Its lease never runs out.
        uptime: || Duration::ZERO,
        start_log: |store| {
            let (log, writer) = Log::new(store);
            tokio::spawn(writer);
            log
        },
        start_renewals: |task| drop(tokio::spawn(task)),
        is_refusing: |_| Box::pin(async { false }),
        ..Host::REAL
    };
    let groups = Groups::new(CommitStores::Given(groups), Default::default(), host).unwrap();
    let turns =
        TurnSettings { lease: Duration::from_secs(60), forces_rows: false, schedules_at_random: false };
    let disk = stores
        .disks
        .get()
        .map(|it| pagefold_history::DiskCache::open(it.path().join(address), 1 << 30).unwrap());
    let (home, options) =
        (groups.numbered(home).unwrap(), Options { clock: stores.clone(), disk, ..Options::default() });
    Node::new(address.into(), None, groups, home, stores.packs.clone(), options, turns)
}

struct Client {
    session: ClientSession,
    frames: mpsc::UnboundedReceiver<Vec<u8>>,
}

impl Client {
    fn connect(node: &Arc<Node>, queue: Arc<AdmissionQueue>) -> Self {
        let (sender, frames) = mpsc::unbounded_channel();
        Self {
            session: ClientSession::new(node.clone(), Arc::new(sender), queue, &Security::default()),
            frames,
        }
    }

    /// Puts it in the tenant of this scope.
    fn joining(mut self, node: &Node, scope: &str) -> Self {
        self.session.authorization.budget = node.tenants.of(&Scope(scope.into())).budget.clone();
        self
    }

    fn send(&mut self, message: Request) {
        send(&mut self.session, message);
    }

    async fn receive(&mut self) -> Response {
        let (frame, mut decoder) =
            (timeout(Duration::from_secs(600), self.frames.recv()), Decoder::default());
        decoder.extend(&[&frame::GREETING[..], &frame.await.expect("no answer came").unwrap()].concat());
        decoder.frame().unwrap().unwrap().message
    }

    async fn assert_saved(&mut self) {
        let answer = self.receive().await;
        assert!(matches!(answer, Ok(Answer::Transaction(transaction::Answer::Saved { .. }))), "{answer:?}");
    }

    /// Makes a database of one page, at version 1.
    async fn create(&mut self, name: &str) -> DatabaseId {
        self.send(Request::Cluster(Cluster::Open {
            name: name.parse().unwrap(),
            create: true,
            may_recall: false,
        }));
        let Ok(Answer::Admin(admin::Answer::Opened { database, .. })) = self.receive().await else {
            panic!()
        };
        self.write_first_page(database).await;
        database
    }

    async fn write_first_page(&mut self, database: DatabaseId) {
        let mut first = resize(0, 1);
        first.footprint.allocated.insert(1);
        first.writes.push((PageNo::FIRST, Delta::image(&[1; 4096])));
        self.commit(database, first).await;
    }

    async fn commit(&mut self, database: DatabaseId, commit: Commit) {
        self.send(Request::Transaction(database, Handle(0), Step::Commit(commit)));
        self.assert_saved().await;
    }

    /// Makes a database whose owner remembers this many times 16,000 pages, which were cut off its file.
    async fn create_and_cut(&mut self, name: &str, cuts: u32) -> DatabaseId {
        let database = self.create(name).await;
        for (snapshot, left) in (1..).zip((0..=cuts).rev()) {
            self.commit(database, resize(snapshot, 1 + left * 16_000)).await;
        }
        database
    }
}

fn send(session: &mut ClientSession, message: Request) {
    session.handle(Frame { id: 1, length: 0, message }, ProtocolVersion::CURRENT);
}

/// A commit that writes no page, and leaves the file with this many.
fn resize(snapshot: u64, page_count: u32) -> Commit {
    let (snapshot, id) = (Version(snapshot), CommitId(fastrand::u128(..)));
    let footprint = Footprint {
        snapshot,
        reads: [1].into(),
        page_count,
        reshapes: true,
        exact: true,
        ..Footprint::default()
    };
    Commit { id, epoch: Epoch(1), seen: None, footprint, writes: Vec::new(), batches: 0 }
}

#[tokio::test(start_paused = true)]
async fn commits_that_change_nothing_cannot_overfill_a_write_to_the_log() {
    const EACH: usize = 3000;
    let node = start().await;
    let mut clients = [(); 10].map(|()| Client::connect(&node, Arc::default()));
    let (database, note) = (clients[0].create("shop").await, Label::truncated(&"x".repeat(1000)));
    for index in 0..EACH * clients.len() {
        let mut commit = resize(1, 1);
        (commit.footprint.reshapes, commit.footprint.exact) = (false, false);
        let request = Request::Noted(database, Handle(0), note.clone(), Step::Commit(commit));
        clients[index % clients.len()].send(request);
    }
    for index in 0..EACH * clients.len() {
        clients[index % clients.len()].assert_saved().await;
    }
}

/// Has another client send commits while the owner is judging, so that they are left to it.
struct Interloper(Mutex<Client>, DatabaseId);

impl Peer for Interloper {
    fn send(&self, _: &[u8]) {
        for handle in 0..20 {
            self.0.lock().send(Request::Transaction(self.1, Handle(handle), Step::Commit(resize(1, 1))));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_yet_to_be_judged_when_its_grant_ends_is_told_that_it_had_no_effect() {
    let node = start().await;
    let mut client = Client::connect(&node, Arc::default());
    let (database, barred) = (client.create("shop").await, resize(1, 1));
    let resolve = Step::Resolve { id: barred.id, snapshot: Version(1), epoch: Epoch(1) };
    client.send(Request::Transaction(database, Handle(0), resolve));
    client.receive().await.unwrap();
    let interloper = Arc::new(Interloper(client.into(), database));
    let mut leader = ClientSession::new(node, interloper.clone(), Arc::default(), &Security::default());
    send(&mut leader, Request::Transaction(database, Handle(0), Step::Commit(barred)));
    drop(leader);
    let mut client = Arc::into_inner(interloper).unwrap().0.into_inner();
    client.session.expel();
    let mut refusals = Vec::new();
    for _ in 0..20 {
        refusals.extend(client.receive().await.err());
    }
    assert!(
        !refusals.is_empty() && refusals.iter().all(|it| matches!(it, Refusal::Later(_))),
        "{refusals:?}"
    );
}

/// Stands for any bug on a request's way.
struct Panicking;

impl Peer for Panicking {
    fn send(&self, _: &[u8]) {
        panic!("this is meant to happen");
    }
}

#[tokio::test(start_paused = true)]
async fn a_panic_does_not_end_the_admission_queue() {
    let (node, queue) = (start().await, Arc::<AdmissionQueue>::default());
    let mut client = Client::connect(&node, queue.clone());
    let database = client.create("shop").await;
    let step =
        Step::Begin { at: At::Latest, seen: Some(Version(1)), writer_hints: None, lookups: Vec::new() };
    let begin = Request::Transaction(database, Handle(0), step);
    // More than a round lets in.
    (0..100).for_each(|_| client.send(begin.clone()));
    let mut unlucky =
        ClientSession::new(node.clone(), Arc::new(Panicking), queue.clone(), &Security::default());
    send(&mut unlucky, begin);
    tokio::spawn(async move { queue.keep().await });
    for _ in 0..100 {
        client.receive().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_tenants_owners_remember_no_more_than_its_share_and_its_neighbours_forget_nothing() {
    const LIMIT: usize = 5 << 20;
    let node = start().await;
    let [mut greedy, mut modest] =
        ["greedy/*", "modest/*"].map(|scope| Client::connect(&node, Arc::default()).joining(&node, scope));
    let small = node.owner(modest.create_and_cut("modest/shop", 1).await).unwrap();
    for number in 0..8 {
        greedy.create_and_cut(&format!("greedy/{number}"), 8).await;
    }
    let total = || node.owners.serving().iter().map(|owner| owner.remembered_bytes().1).sum::<usize>();
    let before = small.remembered_bytes();
    assert!(total() > LIMIT * 3 / 4);
    for _ in 0..10 {
        recent_changes::bound(&node.owners.serving(), LIMIT).await;
    }
    assert!(total() < LIMIT * 3 / 5);
    assert_eq!(small.remembered_bytes(), before);
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_has_barred_many_ids_stops_if_its_tenant_has_too_much() {
    let node = start().await;
    let mut client = Client::connect(&node, Arc::default());
    let database = client.create("shop").await;
    for id in 0..5000 {
        let resolve = Step::Resolve { id: CommitId(id), snapshot: Version(1), epoch: Epoch(1) };
        client.send(Request::Transaction(database, Handle(0), resolve));
        client.receive().await.unwrap();
    }
    for (limit, is_serving) in [(recent_changes::SERVER_BYTES, true), (100_000, false)] {
        recent_changes::bound(&node.owners.serving(), limit).await;
        assert_eq!(node.owner(database).is_some(), is_serving);
    }
}

/// Starts a server's chores, with threads that are so late.
fn keep_house_late(node: &Arc<Node>, millis: u64) {
    let (conditions, visit) =
        (node.groups.conditions().clone(), move || sleep(Duration::from_millis(millis)));
    tokio::spawn(async move { conditions.lag.keep_sampling(visit).await });
    tokio::spawn(node.clone().keep_house());
}

/// Whether a database that is in use stays with its owner for so many seconds.
async fn stays_for(owner: &Owner, seconds: u64) -> bool {
    for _ in 0..seconds * 40 {
        owner.lease().note_use();
        sleep(Duration::from_millis(25)).await;
    }
    owner.is_serving()
}

/// Two servers, and the owner of a database on the first.
async fn start_two() -> (Arc<Node>, Arc<Node>, Arc<Owner>) {
    let stores = Stores::new();
    let first = start_on(&stores, "first").await;
    let database = Client::connect(&first, Arc::default()).create("shop").await;
    let owner = first.owner(database).unwrap();
    (first, start_on(&stores, "second").await, owner)
}

#[tokio::test(start_paused = true)]
async fn a_starved_server_hands_its_databases_over_unless_the_others_are_starved_too() {
    for (own_delay, other_delay, stays) in [(20, 0, true), (200, 200, true), (200, 0, false)] {
        let (first, second, owner) = start_two().await;
        keep_house_late(&first, own_delay);
        keep_house_late(&second, other_delay);
        assert_eq!(stays_for(&owner, 60).await, stays);
    }
}

#[tokio::test(start_paused = true)]
async fn a_starved_server_is_known_to_be_up_and_is_handed_nothing_when_it_gains_a_database() {
    let (first, second, owner) = start_two().await;
    keep_house_late(&first, 200);
    keep_house_late(&second, 200);
    assert!(stays_for(&owner, 60).await);
    let is_up = first.planner.find_successor("second").await.unwrap().is_some();
    second.owners.news.notify_one();
    assert_eq!((is_up, stays_for(&owner, 20).await), (true, true));
}

#[tokio::test(start_paused = true)]
async fn a_starved_server_does_not_soon_pass_on_a_database_that_it_was_handed() {
    let (first, second, owner) = start_two().await;
    let database = owner.ownership().listing.id;
    let vacant = OwnershipState::Vacant { successor: Some("second".into()) };
    assert!(first.handovers.release(&owner, vacant).await.unwrap());
    second.route(database, Vec::new(), true, Access::Admin).await.unwrap();
    let owner = second.owner(database).unwrap();
    keep_house_late(&first, 0);
    keep_house_late(&second, 200);
    assert!(stays_for(&owner, 540).await);
    assert!(!stays_for(&owner, 120).await);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_is_handed_a_database_before_it_knows_that_it_is_starved_does_not_keep_it() {
    let (first, second, owner) = start_two().await;
    let database = owner.ownership().listing.id;
    keep_house_late(&first, 0);
    keep_house_late(&second, 200);
    assert!(stays_for(&owner, 5).await && !second.heartbeat.server().is_starved);
    let vacant = OwnershipState::Vacant { successor: Some("second".into()) };
    assert!(first.handovers.release(&owner, vacant).await.unwrap());
    second.route(database, Vec::new(), true, Access::Admin).await.unwrap();
    assert!(!stays_for(&second.owner(database).unwrap(), 60).await);
}

/// Keeps a database busy for so many seconds, and returns its standby.
async fn standby_after(node: &Node, owner: &Owner, seconds: u64) -> Option<String> {
    let database = owner.ownership().listing.id;
    for _ in 0..seconds {
        let entry = node.owners.entry(database).unwrap();
        (0..1000).for_each(|_| entry.count_request());
        assert!(stays_for(owner, 1).await);
    }
    Standby::of(&node.groups.first(), database, owner.ownership().nonce().unwrap()).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_starved_server_stands_by_and_takes_over_from_one_that_leaves_only_if_no_other_can() {
    let stores = Stores::new();
    let first = start_on(&stores, "near:1").await;
    let database = Client::connect(&first, Arc::default()).create("shop").await;
    let (owner, group) = (first.owner(database).unwrap(), first.groups.first());
    keep_house_late(&first, 0);
    keep_house_late(&start_on(&stores, "far:1").await, 200);
    assert_eq!(standby_after(&first, &owner, 30).await.unwrap(), "far:1");
    keep_house_late(&start_on(&stores, "near:2").await, 0);
    assert_eq!(standby_after(&first, &owner, 10).await.unwrap(), "near:2");
    first.drain().await;
    let record = OwnershipRecord::key(&group, database).get().await.unwrap().unwrap();
    assert_eq!(record.state, OwnershipState::Vacant { successor: Some("near:2".into()) });
}

#[tokio::test(start_paused = true)]
async fn a_server_does_not_start_with_only_an_empty_group() {
    let stores = Stores::new();
    let start = |second| unannounced(&stores, "here", vec![Arc::new(Memory::default()), second]);
    start(stores.commits.clone()).announce().await.unwrap();
    let node = start(Arc::new(Memory::default()));
    assert!(node.groups.learn_stage_near(&node.groups.first()).await.is_err());
    let node = start(stores.commits.clone());
    node.groups.learn_stage_near(&node.groups.first()).await.unwrap();
    assert!(node.upgrade.is_complete(ProtocolVersion::CURRENT));
}

#[tokio::test(start_paused = true)]
async fn opens_that_wait_for_the_pack_store_keep_none_of_their_tenants_other_databases_from_being_opened() {
    let stores = Stores::new();
    let node = start_on(&stores, "here").await;
    let [mut waiting, mut other] = [(); 2].map(|()| {
        let mut client = Client::connect(&node, Arc::default()).joining(&node, "acme/*");
        client.session.authorization.tenant = node.tenants.of(&Scope("acme/*".into()));
        client
    });
    let open = |name: &str| {
        Request::Cluster(Cluster::Open { name: name.parse().unwrap(), create: false, may_recall: false })
    };
    let warm = other.create("acme/warm").await;
    let cold: Vec<_> = (0..100).map(|number| format!("acme/{number}")).collect();
    for name in &cold {
        let database = other.create(name).await;
        node.owner(database).unwrap().history().verifier().verify(Version(1)).await.unwrap();
        node.owners.evict(database);
    }
    stores.packs.is_hung.store(true, Relaxed);
    cold.iter().cycle().take(1000).for_each(|name| waiting.send(open(name)));
    sleep(Duration::from_millis(100)).await;

    let route = Request::Cluster(Cluster::Route { database: warm, suspects: Vec::new(), chosen: false });
    for request in [open("acme/warm"), route] {
        other.send(request);
        timeout(Duration::from_millis(100), other.receive()).await.expect("it had to wait").unwrap();
    }
    assert!(waiting.frames.is_empty(), "the others did not need the pack store");
    stores.packs.is_hung.store(false, Relaxed);
    for _ in 0..1000 {
        waiting.receive().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_is_shown_the_way_while_its_tenants_other_clients_wait_in_line() {
    let node = start().await;
    let tenant = node.tenants.of(&Scope("acme/*".into()));
    let [mut other, mut holder] = [(); 2].map(|()| {
        let mut client = Client::connect(&node, Arc::default()).joining(&node, "acme/*");
        client.session.authorization.tenant = tenant.clone();
        client
    });
    let database = holder.create("acme/shop").await;
    for _ in 0..800 {
        let slow = std::future::pending::<Result<(), Refusal>>();
        tokio::spawn(
            tenant.chores.clone().unwrap().run((crate::access::chores::Kind::Finding, Some(0)), slow),
        );
    }
    sleep(Duration::from_millis(100)).await;
    other.send(Request::Cluster(Cluster::Route { database, suspects: Vec::new(), chosen: false }));
    timeout(Duration::from_secs(1), other.receive()).await.expect_err("the line was not full");
    holder.send(Request::Cluster(Cluster::RouteHolder { database, suspects: Vec::new(), chosen: false }));
    timeout(Duration::from_secs(1), holder.receive()).await.expect("it had to wait").unwrap();
}

/// A commit that reads these pages, and rewrites the last of them.
fn rewrite(snapshot: u64, epoch: u64, reads: &[u32], before: u8, after: u8) -> Commit {
    let mut commit = resize(snapshot, 6);
    (commit.epoch, commit.footprint.reads) = (Epoch(epoch), reads.iter().collect());
    (commit.footprint.reshapes, commit.footprint.exact) = (false, false);
    commit.writes.push((PageNo(*reads.last().unwrap()), Delta::between(&[before; 4096], &[after; 4096])));
    commit
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_is_open_while_its_database_is_folded_and_moved_loses_only_for_a_conflict() {
    // Version 2 has six pages. Versions 3 and 4 change pages 2 and 3, and the next owner's first changes page 4.
    for (snapshot, also_read, is_saved) in
        [(2, 5, true), (2, 2, false), (2, 3, false), (2, 4, false), (3, 2, true), (3, 3, false), (4, 3, true)]
    {
        for (asks_for_lock, folds_between) in [(false, false), (false, true), (true, false)] {
            let (first, second, owner) = start_two().await;
            let (mut client, database) =
                (Client::connect(&first, Arc::default()), owner.ownership().listing.id);
            let mut grow = resize(1, 6);
            grow.footprint.allocated.extend(2..=6);
            grow.writes.extend((2..=6).map(|page| (PageNo(page), Delta::image(&[1; 4096]))));
            client.commit(database, grow).await;
            client.commit(database, rewrite(2, 1, &[1, 2], 1, 7)).await;
            if folds_between {
                owner.history().verifier().verify(Version(3)).await.unwrap();
            }
            client.commit(database, rewrite(3, 1, &[1, 3], 1, 7)).await;
            owner.history().verifier().verify(Version(4)).await.unwrap();
            assert!(
                first.handovers.release(&owner, OwnershipState::Vacant { successor: None }).await.unwrap()
            );
            second.route(database, Vec::new(), true, Access::Admin).await.unwrap();
            assert!(
                second
                    .owner(database)
                    .unwrap()
                    .history()
                    .versions()
                    .changed_lately(Version(3), Version(4))
                    .is_none()
            );
            let mut client = Client::connect(&second, Arc::default());
            client.commit(database, rewrite(4, 2, &[1, 4], 1, 7)).await;

            let commit = rewrite(snapshot, 2, &[1, also_read, 6], 1, 8);
            let step = if asks_for_lock {
                let Footprint { snapshot, reads, .. } = commit.footprint;
                let position = Some(transaction::Position { snapshot, reads, ceiling: 6, losses: 0 });
                Step::Lock { seen: None, position, is_reclaimable: false }
            } else {
                Step::Commit(commit)
            };
            client.send(Request::Transaction(database, Handle(0), step));
            let Ok(Answer::Transaction(answer)) = client.receive().await else { panic!() };
            let is_lost = matches!(answer, transaction::Answer::Lost(_));
            assert_eq!(is_lost, !is_saved, "at {snapshot}, with page {also_read}: {answer:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn commits_of_crashed_servers_that_owned_few_databases_reach_the_pack_store_though_nobody_asks() {
    let (stores, mut databases) = (Stores::new(), Vec::new());
    // The last has the address of the server that lives on, as after a restart.
    for address in ["first", "second", "third", "here"] {
        let node = start_on(&stores, address).await;
        let database = Client::connect(&node, Arc::default()).create(address).await;
        let owner = node.owner(database).unwrap();
        owner.stop();
        node.groups.first().leases.abandon();
        databases.push(owner.ownership().listing.clone());
        sleep(Duration::from_secs(11)).await;
    }
    let node = start_on(&stores, "here").await;
    let group = node.groups.first();
    // More than one round reads, in a state that the scan leaves alone.
    for _ in 0..8000 {
        let mut other = OwnershipRecord { listing: databases[0].clone(), state: OwnershipState::Recovering };
        other.listing.id = group.database_id(fastrand::u64(..));
        OwnershipRecord::key(&group, other.listing.id).set(Some(&other)).await.unwrap();
    }
    for listing in &databases {
        assert!(node.archive.has_unfolded(listing.id).await.unwrap());
    }
    keep_house_late(&node, 0);
    sleep(Duration::from_secs(90)).await;
    for listing in &databases {
        assert!(!node.archive.has_unfolded(listing.id).await.unwrap(), "{} is not folded", listing.name);
    }
}

/// A server that has made these many databases, and crashed.
async fn crash_with_commits(node: Arc<Node>, count: usize) -> Vec<DatabaseId> {
    let mut databases = Vec::new();
    for name in 0..count {
        databases.push(Client::connect(&node, Arc::default()).create(&format!("shop{name}")).await);
    }
    databases.iter().for_each(|database| node.owner(*database).unwrap().stop());
    node.groups.all().iter().for_each(|group| _ = group.leases.abandon());
    sleep(Duration::from_secs(11)).await;
    databases
}

#[tokio::test(start_paused = true)]
async fn a_lone_survivor_folds_a_crashed_servers_commits_in_all_of_many_groups() {
    let stores = Stores::new();
    let groups: Vec<_> = (0..16).map(|_| Arc::new(Memory::default()) as Arc<dyn CommitStore>).collect();
    let [first, second] = ["first", "second"].map(|address| unannounced(&stores, address, groups.clone()));
    first.announce().await.unwrap();
    let databases = crash_with_commits(first, 48).await;
    second.announce().await.unwrap();
    keep_house_late(&second, 0);
    sleep(Duration::from_secs(90)).await;
    for database in databases {
        assert!(!second.archive.has_unfolded(database).await.unwrap());
    }
}

fn memory_groups(count: usize) -> Vec<Arc<dyn CommitStore>> {
    (0..count).map(|_| Arc::new(Memory::default()) as _).collect()
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_is_back_at_once_leaves_no_commits_unfolded_in_any_pools_share() {
    let (stores, groups) = (Stores::new(), memory_groups(2));
    let guest = at_home_in(1, &stores, "guest", groups.clone());
    guest.announce().await.unwrap();
    let hosts: Vec<_> =
        (0..20).map(|it| unannounced(&stores, &format!("host{it}"), groups.clone())).collect();
    for host in &hosts {
        host.announce().await.unwrap();
        keep_house_late(host, 0);
    }
    let heartbeat = tokio::spawn(guest.clone().keep_house());
    sleep(Duration::from_secs(30)).await;
    let mut databases = Vec::new();
    for number in 0..200 {
        let group = guest.groups.numbered(number % 2).unwrap();
        let id = group.database_id(fastrand::u64(..));
        guest.reserve(&"shop".parse().unwrap(), &group, id).await.unwrap();
        guest.route(id, Vec::new(), true, Access::Admin).await.unwrap();
        Client::connect(&guest, Arc::default()).write_first_page(id).await;
        assert!(guest.archive.has_unfolded(id).await.unwrap());
        databases.push(id);
    }
    heartbeat.abort();
    guest.halt();
    let guest = at_home_in(1, &stores, "guest", groups);
    guest.announce().await.unwrap();
    keep_house_late(&guest, 0);
    sleep(Duration::from_secs(70)).await;
    for id in databases {
        assert!(!guest.archive.has_unfolded(id).await.unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn takeovers_that_hang_in_one_group_delay_no_folds_in_another() {
    let (stores, groups) = (Stores::new(), memory_groups(2));
    let [first, second] = ["first", "second"].map(|address| unannounced(&stores, address, groups.clone()));
    first.announce().await.unwrap();
    let databases = crash_with_commits(first, 200).await;
    *stores.packs.hung_folder.lock() = Some("checkpoints/0000");
    second.announce().await.unwrap();
    keep_house_late(&second, 0);
    sleep(Duration::from_secs(70)).await;
    for id in databases {
        assert_eq!(second.archive.has_unfolded(id).await.unwrap(), second.groups.number_of(id) == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_owner_keeps_its_database_while_it_cannot_fold() {
    let stores = Stores::new();
    let first = start_on(&stores, "first").await;
    let second = start_on(&stores, "second").await;
    [&first, &second].into_iter().for_each(|node| keep_house_late(node, 0));
    sleep(Duration::from_secs(11)).await;
    let (group, name) = (first.groups.first(), "shop".parse().unwrap());
    let id = first.reserve(&name, &group, group.database_id(fastrand::u64(..))).await.unwrap().id;
    first.route(id, Vec::new(), true, Access::Admin).await.unwrap();
    stores.packs.is_hung.store(true, Relaxed);
    Client::connect(&first, Arc::default()).write_first_page(id).await;
    sleep(Duration::from_secs(200)).await;
    assert!(first.owner(id).is_some_and(|owner| !owner.lease().is_lost()));
}

#[tokio::test(start_paused = true)]
async fn commits_are_folded_unasked_after_a_takeover_that_did_not_get_to_open_them() {
    let stores = Stores::new();
    let database = crash_with_commits(start_on(&stores, "first").await, 1).await[0];
    let node = start_on(&stores, "here").await;
    let group = node.groups.first();
    let key = OwnershipRecord::key(&group, database);
    let old = key.get().await.unwrap().unwrap();
    // So many that the sample does not come upon it.
    for _ in 0..4000 {
        let mut other = old.with(OwnershipState::Recovering);
        other.listing.id = group.database_id(fastrand::u64(..));
        OwnershipRecord::key(&group, other.listing.id).set(Some(&other)).await.unwrap();
    }
    keep_house_late(&node, 0);
    let lease = group.leases.take().await.unwrap().id;
    let claimed = OwnershipState::Held { server: "here".into(), home: group.number, lease, nonce: 1 };
    key.set(Some(&old.with(claimed))).await.unwrap();
    assert!(node.archive.has_unfolded(database).await.unwrap());
    sleep(Duration::from_secs(90)).await;
    assert!(!node.archive.has_unfolded(database).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn no_database_is_handed_over_unasked_while_the_pack_store_is_down() {
    let stores = Stores::new();
    let first = start_on(&stores, "first").await;
    let database = Client::connect(&first, Arc::default()).create("shop").await;
    let (owner, second) = (first.owner(database).unwrap(), start_on(&stores, "second").await);
    stores.packs.is_hung.store(true, Relaxed);
    keep_house_late(&first, 200);
    keep_house_late(&second, 0);
    assert!(stays_for(&owner, 120).await);
    stores.packs.is_hung.store(false, Relaxed);
    assert!(!stays_for(&owner, 60).await);
}

#[tokio::test(start_paused = true)]
async fn a_request_for_the_lock_that_waits_for_the_layers_ends_with_its_transaction_or_its_process() {
    for dies in [true, false] {
        let (first, second, owner) = start_two().await;
        let (mut client, database) = (Client::connect(&first, Arc::default()), owner.ownership().listing.id);
        let mut grow = resize(1, 6);
        grow.footprint.allocated.extend(2..=6);
        grow.writes.extend((2..=6).map(|page| (PageNo(page), Delta::image(&[1; 4096]))));
        client.commit(database, grow).await;
        client.commit(database, rewrite(2, 1, &[1, 2], 1, 7)).await;
        owner.history().verifier().verify(Version(3)).await.unwrap();
        assert!(first.handovers.release(&owner, OwnershipState::Vacant { successor: None }).await.unwrap());
        second.route(database, Vec::new(), true, Access::Admin).await.unwrap();
        let lock = |position| {
            let step = Step::Lock { seen: None, position, is_reclaimable: false };
            Request::Transaction(database, Handle(0), step)
        };

        let [mut leaving, mut next] = [(); 2].map(|()| Client::connect(&second, Arc::default()));
        let reads = [1, 6].into_iter().collect();
        leaving.send(lock(Some(transaction::Position {
            snapshot: Version(2),
            reads,
            ceiling: 6,
            losses: 0,
        })));
        assert!(leaving.frames.is_empty(), "it did not need the layers");
        if dies {
            drop(leaving);
        } else {
            leaving.send(Request::Transaction(database, Handle(0), Step::End { blamed: None }));
        }
        sleep(Duration::from_millis(100)).await;

        next.send(lock(None));
        let answer = timeout(Duration::from_millis(100), next.receive()).await.expect("the lock was held");
        assert!(matches!(answer, Ok(Answer::Transaction(transaction::Answer::Locked { .. }))), "{answer:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_creation_after_a_cold_start_reads_no_checkpoint_of_a_database_that_has_its_name() {
    let stores = Stores::new();
    let node = start_on(&stores, "here").await;
    let mut client = Client::connect(&node, Arc::default()).joining(&node, "*");
    let shop = client.create("shop").await;
    node.owner(shop).unwrap().history().checkpoints().checkpoint().await.unwrap();
    assert!(node.seeder.forget());
    stores.packs.refuses_reads.store(true, Relaxed);
    let first = node.groups.first();
    node.reserve(&"new".parse().unwrap(), &first, first.database_id(1)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn creations_that_wait_for_the_pack_store_keep_none_of_their_tenants_databases_from_being_opened() {
    let stores = Stores::new();
    let node = start_on(&stores, "here").await;
    let [mut waiting, mut other] = [(); 2].map(|()| {
        let mut client = Client::connect(&node, Arc::default()).joining(&node, "acme/*");
        client.session.authorization.tenant = node.tenants.of(&Scope("acme/*".into()));
        client
    });
    let open = |name: &str| {
        Request::Cluster(Cluster::Open { name: name.parse().unwrap(), create: true, may_recall: false })
    };
    other.create("acme/warm").await;
    assert!(node.seeder.forget());
    stores.packs.is_hung.store(true, Relaxed);
    (0..300).for_each(|number| waiting.send(open(&format!("acme/{number}"))));
    sleep(Duration::from_millis(100)).await;

    other.send(open("acme/warm"));
    timeout(Duration::from_millis(100), other.receive()).await.expect("it had to wait").unwrap();
    assert!(waiting.frames.is_empty(), "the others did not need the pack store");
    stores.packs.is_hung.store(false, Relaxed);
    for _ in 0..300 {
        waiting.receive().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_starts_in_an_outage_of_the_pack_store_creates_names_on_the_word_of_one_that_runs() {
    let stores = Stores::new();
    keep_house_late(&start_on(&stores, "first").await, 0);
    sleep(Duration::from_secs(45)).await;
    stores.packs.is_hung.store(true, Relaxed);
    let node = start_on(&stores, "here").await;
    let first = node.groups.first();
    let reserve = async |id| node.reserve(&"new".parse().unwrap(), &first, first.database_id(id)).await;
    timeout(Duration::from_secs(3), reserve(1)).await.expect("it waited for the pack store").unwrap();
    timeout(Duration::from_millis(1), reserve(2)).await.expect("it waited again").unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_name_is_created_beside_an_old_copy_of_the_catalog_until_the_pack_store_has_been_read() {
    for is_restarted in [true, false] {
        let stores = Stores::new();
        let mut node = start_on(&stores, "here").await;
        Client::connect(&node, Arc::default()).create("shop").await;
        let chores = tokio::spawn(node.clone().keep_house());
        let all = Bytes::from("a")..Bytes::from("z");
        let copy = stores.commits.scan(all.clone(), usize::MAX).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        let late = Client::connect(&node, Arc::default()).create("late").await;
        node.owner(late).unwrap().history().checkpoints().checkpoint().await.unwrap();

        stores.packs.is_hung.store(true, Relaxed);
        for ops in [vec![Op::Delete(all)], copy.into_iter().map(|(key, value)| Op::Put(key, value)).collect()]
        {
            stores.commits.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
        }
        if is_restarted {
            chores.abort();
            node.halt();
            node = start_on(&stores, "here").await;
        }
        let (first, name) = (node.groups.first(), "late".parse().unwrap());
        let reserve = || node.reserve(&name, &first, first.database_id(fastrand::u64(..)));
        timeout(Duration::from_secs(120), reserve()).await.expect_err("it went on without the pack store");
        stores.packs.is_hung.store(false, Relaxed);
        reserve().await.unwrap();
        assert_eq!(node.catalog.listed(&name).await.unwrap(), Some(late));
    }
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_is_swapped_for_a_fresh_copy_or_one_that_has_run_on_hides_no_name() {
    for runs_on in [false, true] {
        let (stores, elsewhere, all) = (Stores::new(), Stores::new(), Bytes::from("a")..Bytes::from("z"));
        let copy = async |from: &Stores, to: &Stores| {
            let entries = from.commits.scan(all.clone(), usize::MAX).await.unwrap();
            let puts = entries.into_iter().map(|(key, value)| Op::Put(key, value)).collect();
            for ops in [vec![Op::Delete(all.clone())], puts] {
                to.commits.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
            }
        };
        let node = start_on(&stores, "here").await;
        let mut client = Client::connect(&node, Arc::default());
        client.create("shop").await;
        copy(&stores, &elsewhere).await;
        if runs_on {
            let other = start_on(&elsewhere, "there").await;
            _ = timeout(Duration::from_secs(60), other.seeder.keep_watching(true)).await;
        }
        let late = client.create("late").await;
        node.owner(late).unwrap().history().checkpoints().checkpoint().await.unwrap();
        copy(&elsewhere, &stores).await;

        let (first, name) = (node.groups.first(), "late".parse().unwrap());
        node.reserve(&name, &first, first.database_id(1)).await.unwrap();
        assert_eq!(node.catalog.listed(&name).await.unwrap(), Some(late), "{runs_on}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_that_has_vanished_is_put_back_though_its_database_is_in_another_group() {
    for is_of_earlier_release in [false, true] {
        let (stores, groups) = (Stores::new(), memory_groups(2));
        let erase = async |group: usize, kind: &str| {
            let ops = vec![Op::Delete(format!("{kind}/").into()..format!("{kind}0").into())];
            groups[group].write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
        };
        let node = unannounced(&stores, "here", groups.clone());
        node.announce().await.unwrap();
        let mut names = (0..).map(|number| format!("shop{number}").parse().unwrap());
        let name = names.find(|name| node.catalog.group_for(name).number == 1).unwrap();
        let id = Client::connect(&node, Arc::default()).create(name.as_str()).await;
        if is_of_earlier_release {
            erase(0, "echo").await;
            _ = timeout(
                Duration::from_secs(120),
                crate::provenance::echoes::keep_complete(&node.groups, &node.catalog, true),
            )
            .await;
        }
        erase(0, "name").await;
        // So it is once the name picks a group that has been added.
        erase(1, "sign").await;
        assert!(node.is_used(&name).await.unwrap());
        assert_eq!(node.look_up(&name).await.unwrap(), Some(id));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_waits_for_the_pack_store_does_not_undo_a_drop() {
    let stores = Stores::new();
    let node = start_on(&stores, "here").await;
    let shop = Client::connect(&node, Arc::default()).joining(&node, "*").create("shop").await;
    let (owner, first) = (node.owner(shop).unwrap(), node.groups.first());
    owner.history().checkpoints().checkpoint().await.unwrap();
    stores.packs.is_hung.store(true, Relaxed);
    let drop = async {
        sleep(Duration::from_millis(100)).await;
        // The first two steps of a drop.
        let (key, dropped) = (OwnershipRecord::key(&first, shop), owner.history().drop_now());
        let record = key.get().await.unwrap().unwrap();
        key.set(Some(&record.with(OwnershipState::Discarding(dropped)))).await.unwrap();
        node.catalog.free_name_once(&record.listing, dropped.at).await.unwrap();
        stores.packs.is_hung.store(false, Relaxed);
    };
    let (name, ()) = tokio::join!(Recoveries::of(&node).publish(shop), drop);
    assert_eq!(node.catalog.listed(&name.unwrap()).await.unwrap(), None);
}

/// A commit store that can keep back the next write of a name, as a server does that is paused just before it.
#[derive(Default)]
struct LateName {
    store: Memory,
    is_armed: AtomicBool,
    kept: parking_lot::Mutex<Vec<Write>>,
}

#[async_trait::async_trait]
impl CommitStore for LateName {
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        self.store.get(key).await
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.store.scan(range, limit).await
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        let is_name = |op: &Op| matches!(op, Op::Put(key, _) if key.starts_with(b"name/"));
        if writes.iter().flat_map(|it| &it.ops).any(is_name) && self.is_armed.swap(false, Relaxed) {
            *self.kept.lock() = writes;
            return Err(StoreError::Unknown("paused".into()));
        }
        self.store.write(writes).await
    }
}

impl Client {
    async fn ask(&mut self, request: Request) -> Response {
        self.send(request);
        self.receive().await
    }
}

/// A request's first attempt writes `name` only after a second attempt, and a drop. Says whether the name is back.
async fn is_back_after_a_late_write(name: &str, request: impl Fn(DatabaseId) -> Request) -> bool {
    let commits = Arc::new(LateName::default());
    let node = unannounced(&Stores::new(), "here", vec![commits.clone()]);
    node.announce().await.unwrap();
    let mut client = Client::connect(&node, Arc::default()).joining(&node, "*");
    let shop = client.create("shop").await;
    let name: pagefold_protocol::Name = name.parse().unwrap();
    let drop = async || {
        let (id, _) = node.open(&name, None).await.unwrap();
        node.route(id, Vec::new(), true, Access::Admin).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        node.discard(&node.owner(id).unwrap(), || Ok(())).await.unwrap();
        assert_eq!(node.look_up(&name).await.unwrap(), None);
    };
    if name.as_str() == "shop" {
        drop().await;
    }

    commits.is_armed.store(true, Relaxed);
    client.ask(request(shop)).await.unwrap_err();
    client.ask(request(shop)).await.unwrap();
    drop().await;
    let late = std::mem::take(&mut *commits.kept.lock());
    assert!(!late.is_empty());
    commits.store.write(late).await.unwrap();
    let is_back = node.look_up(&name).await.unwrap().is_some();

    // A new undrop works, but a repeat of the old fork does not.
    assert!(is_back || client.ask(request(shop)).await.is_ok() == (name.as_str() == "shop"));
    is_back
}

#[tokio::test(start_paused = true)]
async fn a_paused_recovery_does_not_undo_a_later_drop() {
    let commits = Arc::new(LateName::default());
    let node = unannounced(&Stores::new(), "here", vec![commits.clone()]);
    node.announce().await.unwrap();
    let (id, first) = (Client::connect(&node, Arc::default()).create("shop").await, node.groups.first());
    // As a recovery leaves it before its last step.
    let (key, record) = (OwnershipRecord::key(&first, id), node.owner(id).unwrap().ownership().clone());
    let name = &record.listing.name;
    node.owners.evict(id);
    key.set(Some(&record.with(OwnershipState::Recovering))).await.unwrap();
    node.catalog.free_name_of(name, id).await.unwrap();

    commits.is_armed.store(true, Relaxed);
    Recoveries::of(&node).publish(id).await.unwrap_err();
    Recoveries::of(&node).publish(id).await.unwrap();
    node.route(id, Vec::new(), true, Access::Admin).await.unwrap();
    node.discard(&node.owner(id).unwrap(), || Ok(())).await.unwrap();
    assert_eq!(node.look_up(name).await.unwrap(), None);
    let late = std::mem::take(&mut *commits.kept.lock());
    assert_eq!(commits.store.write(late).await.unwrap(), [false]);
}

#[tokio::test(start_paused = true)]
async fn a_paused_undrop_does_not_undo_a_later_drop() {
    let undrop = |database| {
        Request::Cluster(Cluster::Dropped(pagefold_protocol::recovery::Dropped::Undo { database, at: None }))
    };
    assert!(!is_back_after_a_late_write("shop", undrop).await);
}

#[tokio::test(start_paused = true)]
async fn a_drop_at_the_date_of_an_earlier_one_stays_dropped() {
    let stores = Stores::new();
    let node = start_on(&stores, "here").await;
    let mut client = Client::connect(&node, Arc::default()).joining(&node, "*");
    let database = client.create("shop").await;
    let now = stores.wall();
    *stores.date.lock() = Some(now);
    for round in 0..3 {
        node.route(database, Vec::new(), true, Access::Admin).await.unwrap();
        node.discard(&node.owner(database).unwrap(), || Ok(())).await.unwrap();
        assert_eq!(node.look_up(&"shop".parse().unwrap()).await.unwrap(), None, "drop {round} was undone");
        let undo = pagefold_protocol::recovery::Dropped::Undo { database, at: None };
        client.ask(Request::Cluster(Cluster::Dropped(undo))).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_fork_does_not_return_after_its_drop() {
    let fork = || admin::Manage::Fork { name: "copy".parse().unwrap(), at: At::Latest, nonce: 7 };
    assert!(!is_back_after_a_late_write("copy", |id| Request::Manage(id, fork())).await);
}

#[tokio::test(start_paused = true)]
async fn a_creation_that_is_paused_before_its_last_write_makes_no_database_after_a_drop() {
    let commits = Arc::new(LateName::default());
    let node = unannounced(&Stores::new(), "here", vec![commits.clone()]);
    node.announce().await.unwrap();
    let (mut client, name) = (Client::connect(&node, Arc::default()), "shop".parse().unwrap());
    let open = Change::Cluster(Cluster::Open { name: Clone::clone(&name), create: true, may_recall: false });
    let Err(Refusal::Recount(count)) = client.ask(open.request(None)).await else { panic!() };
    commits.is_armed.store(true, Relaxed);
    client.ask(open.request(Some(count))).await.unwrap_err();
    client.ask(open.request(Some(count))).await.unwrap();
    // A database that exists is opened at the first request.
    client.ask(open.request(None)).await.unwrap();

    node.discard(&node.owner(node.look_up(&name).await.unwrap().unwrap()).unwrap(), || Ok(())).await.unwrap();
    assert_eq!(node.look_up(&name).await.unwrap(), None);
    let late = std::mem::take(&mut *commits.kept.lock());
    assert_eq!(commits.store.write(late).await.unwrap(), [false]);
}

#[tokio::test(start_paused = true)]
async fn no_number_of_refused_names_takes_more_than_a_fixed_number_of_counts() {
    let stores = Stores::new();
    let node = start_on(&stores, "here").await;
    for number in 0..100_000 {
        let name = format!("acme/{number}").parse().unwrap();
        Mandate::take(&node.groups, Counting::Uncounted, &name).await.unwrap();
    }
    let counts = stores.commits.scan("count/".into().."count0".into(), 100_000).await.unwrap();
    assert!((40_000..=65_536).contains(&counts.len()), "{}", counts.len());
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_is_asked_for_again_after_a_restart_knows_its_own_work() {
    let stores = Stores::new();
    let mut shop = None;
    for _ in 0..2 {
        let node = start_on(&stores, "here").await;
        let mut client = Client::connect(&node, Arc::default());
        if shop.is_none() {
            shop = Some(client.create("shop").await);
        }
        node.route(shop.unwrap(), Vec::new(), true, Access::Admin).await.unwrap();
        let fork = admin::Manage::Fork { name: "copy".parse().unwrap(), at: At::Latest, nonce: 7 };
        client.ask(Request::Manage(shop.unwrap(), fork)).await.unwrap();
        node.halt();
    }
}
