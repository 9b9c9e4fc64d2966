//! Simulated clients. The real one blocks, so these speak the protocol themselves.
//!
//! Each page is a table with one row, which holds the id of the commit that wrote it. A transaction reads two and
//! writes one, as pages or as rows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pagefold_format::btree::{self, Tree};
use pagefold_format::row::Value;
use pagefold_format::tree::{Action, BTree, Change, KeyRange, Projection, WorkBudget};
use pagefold_format::{
    CommitId, DatabaseId, Delta, Epoch, Page, PageNo, PageSize, Timestamp, Version, record,
};
use pagefold_protocol::admin::{self, Cluster, Destination, Manage};
use pagefold_protocol::identity::Comparison;
use pagefold_protocol::rows::{RangeRead, Rows};
use pagefold_protocol::transaction::{self, Commit, Footprint, WriterHints};
use pagefold_protocol::{Answer, At, Handle, Refusal, Request, Response, frame};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::{sleep, timeout};

use super::machine::true_time;
use super::record::{Database, Saved};
use super::{CLIENTS, DATABASES, FAULTS_FOR, NOW, RETENTION, SERVERS, World, millis};
use crate::reply::Peer;

const PAGES: u32 = 6;
const PAGE_SIZE: usize = 512;
/// Where in a page its writer's id is.
const STAMP: std::ops::RangeFrom<usize> = PAGE_SIZE - size_of::<CommitId>()..;

/// Makes the databases, runs the clients through the faults, and reads everything back.
pub async fn run_all(world: Arc<World>) {
    let mut clients: Vec<_> = (0..CLIENTS).map(|number| Client::new(number, world.clone())).collect();
    for client in &mut clients {
        client.open().await;
    }
    world.stormy.store(true, Relaxed);
    let calm = async {
        sleep(FAULTS_FOR.saturating_sub(NOW.get())).await;
        world.stormy.store(false, Relaxed);
    };
    futures::join!(calm, join_all(clients.iter_mut().map(Client::work)));
    join_all(clients.iter_mut().take(DATABASES).map(Client::read_back)).await;
}

struct Client {
    number: usize,
    world: Arc<World>,
    database: DatabaseId,
    /// The server that it takes for the owner.
    server: usize,
    link: Option<Link>,
    suspects: Vec<String>,
    /// The last commit that it was told of.
    seen: Option<transaction::Snapshot>,
}

/// A connection. A client waits for one answer at a time, and hangs up if it does not come.
struct Link {
    server: usize,
    requests: UnboundedSender<Request>,
    responses: UnboundedReceiver<Vec<u8>>,
}

impl Peer for UnboundedSender<Vec<u8>> {
    fn send(&self, frame: &[u8]) {
        let _ = UnboundedSender::send(self, frame.into());
    }
}

impl Client {
    fn new(number: usize, world: Arc<World>) -> Self {
        Self {
            number,
            world,
            database: DatabaseId(0),
            server: 0,
            link: None,
            suspects: Vec::new(),
            seen: None,
        }
    }

    fn note<T>(&self, note: impl FnOnce(&mut Database) -> T) -> T {
        note(&mut self.world.record.lock().databases[self.number % DATABASES])
    }

    async fn open(&mut self) {
        let name = format!("shop{}", self.number % DATABASES).parse().unwrap();
        let opened =
            self.ask(Request::Cluster(Cluster::Open { name, create: true, may_recall: false })).await;
        let Ok(Answer::Admin(admin::Answer::Opened { database, .. })) = opened else { panic!("{opened:?}") };
        self.database = database;
        if self.number < DATABASES {
            self.ask(Request::Manage(database, Manage::Retain(RETENTION))).await.unwrap();
            let (snapshot, epoch) = self.begin(At::Latest).await.unwrap();
            self.commit(snapshot, epoch, &[], (1..=PAGES).map(PageNo).collect()).await;
        }
    }

    async fn work(&mut self) {
        while self.world.stormy.load(Relaxed) {
            sleep(millis(0..200)).await;
            match fastrand::u8(..20) {
                0 => drop(
                    self.send(Request::Manage(self.database, Manage::Collect(Timestamp(u64::MAX)))).await,
                ),
                1..4 => drop(self.look_back().await),
                _ => drop(self.transact().await),
            }
        }
    }

    async fn transact(&mut self) -> Option<()> {
        let (snapshot, mut epoch) = self.begin(At::Latest).await?;
        let first = fastrand::u32(2..PAGES);
        let pages = [first, fastrand::u32(first + 1..=PAGES)].map(PageNo);
        let reads = [self.read(snapshot, pages[0]).await?, self.read(snapshot, pages[1]).await?];
        loop {
            epoch = self.commit(snapshot, epoch, &reads, vec![pages[fastrand::usize(..2)]]).await?;
        }
    }

    async fn look_back(&mut self) -> Option<()> {
        let time = Timestamp(true_time().0 - fastrand::u64(..2) * fastrand::u64(..5_000_000));
        let (snapshot, _) = self.begin(At::Time(time)).await?;
        self.note(|record| record.times.push((time, snapshot)));
        sleep(millis(0..2000)).await;
        if snapshot > Version(0) {
            self.read(snapshot, PageNo(fastrand::u32(1..=PAGES))).await?;
        }
        Some(())
    }

    async fn read_back(&mut self) {
        // Whatever is still on its way arrives first.
        sleep(Duration::from_secs(12)).await;
        self.ask(Request::Manage(self.database, Manage::Collect(Timestamp(u64::MAX)))).await.unwrap();
        self.ask(Request::Manage(self.database, Manage::Verify(At::Latest))).await.unwrap();
        let (head, epoch) = self.begin(At::Latest).await.unwrap();
        self.note(|record| (record.head, record.epochs) = (head, epoch.0));
        for page in 1..=PAGES {
            self.read(head, PageNo(page)).await.unwrap();
        }
    }

    /// It does not say what it has seen, so that freshness rests on the lease alone.
    async fn begin(&mut self, at: At) -> Option<(Version, Epoch)> {
        let writer_hints = (at == At::Latest && fastrand::bool()).then(WriterHints::default);
        let acknowledged = self.note(|record| record.acknowledged());
        match self
            .step(transaction::Request::Begin { at, seen: None, writer_hints, lookups: Vec::new() })
            .await?
        {
            transaction::Answer::Begun { snapshot, epoch, .. } => {
                assert!(
                    at != At::Latest || snapshot.version >= acknowledged,
                    "one version: a stale snapshot"
                );
                Some((snapshot.version, epoch))
            }
            _ => None,
        }
    }

    async fn read(&mut self, snapshot: Version, page: PageNo) -> Option<(PageNo, Page)> {
        match self.step(transaction::Request::Fetch { snapshot, page }).await {
            Some(transaction::Answer::Page(Some(fetched))) => {
                self.note(|record| record.reads.push((snapshot, (page, writer(&fetched.content)))));
                Some((page, fetched.content))
            }
            Some(other) => panic!("page {page} at {snapshot}: {other:?}"),
            None => {
                self.note(|record| record.expired.push((snapshot, NOW.get())));
                None
            }
        }
    }

    /// Makes one attempt, and returns the epoch for another if that is worthwhile.
    async fn commit(
        &mut self,
        snapshot: Version,
        epoch: Epoch,
        reads: &[(PageNo, Page)],
        writes: Vec<PageNo>,
    ) -> Option<Epoch> {
        let (id, sent) = (CommitId(fastrand::u128(..)), NOW.get());
        let row = record::encode([Value::Blob(&id.0.to_le_bytes())]);
        let cell = [&[row.len() as u8, 1], &row[..]].concat();
        let content = btree::leaf_page(Tree::Table, &[&cell], PAGE_SIZE).unwrap();
        let delta = |page: &PageNo| match reads.iter().find(|(number, _)| number == page) {
            Some((_, base)) => (*page, Delta::between(base, &content)),
            None => (*page, Delta::image(&content)),
        };
        let footprint = Footprint {
            snapshot,
            reads: reads.iter().map(|(page, _)| page.0).chain([1]).collect(),
            allocated: writes.iter().filter(|_| reads.is_empty()).map(|page| page.0).collect(),
            page_size: PageSize::new(PAGE_SIZE).unwrap(),
            page_count: PAGES,
            exact: true,
            reshapes: reads.is_empty(),
            ..Footprint::default()
        };
        let commit = Commit {
            id,
            epoch,
            seen: None,
            footprint,
            writes: writes.iter().map(delta).collect(),
            batches: 0,
        };
        let is_rows = !reads.is_empty() && id.0 % 2 == 0;
        let step = if is_rows { as_rows(commit, reads, row) } else { transaction::Request::Commit(commit) };
        let answer = match self.send(self.request(step)).await {
            Some(Ok(Answer::Transaction(answer))) => Some(answer),
            None | Some(Err(Refusal::Abandoned)) => {
                let answer = self.step(transaction::Request::Resolve { id, snapshot, epoch }).await;
                self.world.record.lock().resolved += u64::from(answer.is_some());
                if answer.is_none() {
                    self.note(|record| record.unknown.push(id));
                    self.note(|record| record.expired.push((snapshot, NOW.get())));
                }
                answer
            }
            Some(Err(Refusal::Invalid(why))) => panic!("{why}"),
            Some(Err(Refusal::NotOwner)) => {
                self.find_owner().await;
                return Some(epoch);
            }
            Some(_) => None,
        };
        if let Some(transaction::Answer::NotSaved(epoch)) = answer {
            return Some(epoch);
        }
        if let Some(transaction::Answer::Saved { snapshot, .. }) = answer {
            self.world.record.lock().row_commits += u64::from(is_rows);
            let reads = reads.iter().map(|(page, content)| (*page, writer(content))).collect();
            self.note(|record| {
                record.save(snapshot.version, Saved { id, sent, time: snapshot.time, reads, writes })
            });
        }
        None
    }

    fn request(&self, request: transaction::Request) -> Request {
        Request::Transaction(self.database, Handle(0), request)
    }

    /// One step of a transaction that is safe to repeat. `None` if its time or version is out of range.
    async fn step(&mut self, request: transaction::Request) -> Option<transaction::Answer> {
        match self.ask(self.request(request)).await {
            Ok(Answer::Transaction(answer)) => Some(answer),
            Err(Refusal::OutOfRange(_)) => None,
            other => panic!("{other:?}"),
        }
    }

    /// Repeats a request, and looks for the owner, until it is answered or refused for good.
    async fn ask(&mut self, request: Request) -> Response {
        loop {
            match self.send(request.clone()).await {
                Some(Err(
                    Refusal::Later(_) | Refusal::AwaitingHolder | Refusal::NoRoom | Refusal::Abandoned,
                )) => sleep(millis(0..50)).await,
                Some(Err(Refusal::NotOwner)) => self.find_owner().await,
                None | Some(Err(Refusal::Ailing(_))) => {
                    self.suspect();
                    self.find_owner().await;
                }
                Some(response) => return response,
            }
        }
    }

    async fn find_owner(&mut self) {
        let mut chosen = false;
        while self.database != DatabaseId(0) {
            let request = Cluster::Route { database: self.database, suspects: self.suspects.clone(), chosen };
            let Some(Ok(Answer::Admin(admin::Answer::Routed(directions)))) =
                self.send(Request::Cluster(request)).await
            else {
                sleep(millis(0..50)).await;
                self.suspect();
                chosen = false;
                continue;
            };
            let (Destination::Owner(server) | Destination::Candidate(server)) = &directions.destination;
            (self.server, chosen) = (server.parse().unwrap(), true);
            if let Destination::Owner(_) = directions.destination {
                self.suspects.clear();
                return self.compare().await;
            }
        }
    }

    /// If this fails, the next step is refused or goes unchecked, and so the promises do not rest on it.
    async fn compare(&mut self) {
        let answer = self.send(Request::Compare(self.database, self.seen.into_iter().collect())).await;
        let has_diverged = matches!(answer, Some(Ok(Answer::Compared(Comparison::Diverged(_)))));
        assert!(!has_diverged, "no forks: an owner lacks what a client has seen");
    }

    fn suspect(&mut self) {
        self.suspects.push(self.server.to_string());
        self.server = fastrand::usize(..SERVERS);
    }

    /// Sends a request once. `None` if no response came in time, though the request may still arrive.
    async fn send(&mut self, request: Request) -> Option<Response> {
        let (world, wiring) = (self.world.clone(), self.world.wiring[self.server].clone());
        let delay = || wiring.clients_cut.lock()[self.number].saturating_sub(NOW.get()) + world.latency();
        // A refused connection takes a moment too, or time would stand still for a client that retries.
        sleep(Duration::from_millis(1)).await;
        let mut link = self.link.take().filter(|link| link.server == self.server).or_else(|| {
            let (peer, responses) = mpsc::unbounded_channel();
            Some(Link { server: self.server, requests: wiring.connect(Arc::new(peer))?, responses })
        })?;
        let time_limit = match request {
            Request::Transaction(..) if world.strikes(30) => millis(0..20),
            Request::Transaction(..) => Duration::from_millis(700),
            _ => Duration::from_secs(4),
        };
        let (requests, outward) = (link.requests.clone(), delay());
        tokio::spawn(async move {
            sleep(outward).await;
            let _ = requests.send(request);
        });
        let arrival = async {
            let frame = link.responses.recv().await;
            sleep(delay()).await;
            frame
        };
        let frame = [&frame::GREETING[..], &timeout(time_limit, arrival).await.ok()??].concat();
        self.link = Some(link);
        let mut decoder = frame::Decoder::default();
        decoder.space()[..frame.len()].copy_from_slice(&frame);
        decoder.filled(frame.len());
        let response: Response = decoder.frame().unwrap()?.message;
        if let Ok(Answer::Transaction(answer)) = &response {
            self.seen = answer.snapshot().or(self.seen);
        }
        Some(response)
    }
}

/// The same commit, but with ranges in place of the pages that it read, and a new row for each that it wrote.
fn as_rows(commit: Commit, reads: &[(PageNo, Page)], row: Bytes) -> transaction::Request {
    let read = |(root, page): &(PageNo, Page)| {
        let (tree, range) = (BTree::table(*root), KeyRange::rowid(1));
        let digest = tree
            .digest(&range, &Projection::Rows, &mut 1, &mut WorkBudget::UNLIMITED.on(|_| Ok(page.clone())))
            .unwrap();
        RangeRead { tree, range, projection: Projection::Rows, digest }
    };
    let change = |(root, _): &(PageNo, Delta)| Change {
        tree: BTree::table(*root),
        action: Action::Update,
        rowid: 1,
        record: row.clone(),
    };
    let rows = Rows {
        ranges: reads.iter().map(read).collect(),
        max_rowids: Vec::new(),
        changes: commit.writes.iter().map(change).collect(),
    };
    let footprint = Footprint { reads: [1].into(), exact: false, ..commit.footprint };
    transaction::Request::CommitRows(Commit { footprint, writes: Vec::new(), ..commit }, rows)
}

fn writer(page: &[u8]) -> CommitId {
    CommitId(u128::from_le_bytes(page[STAMP].try_into().unwrap()))
}
