//! Simulated clients. The real one blocks, so these speak the protocol themselves.
//!
//! Each of the first pages is a table with one row, which holds the id of the commit that wrote it. A plain transaction reads two
//! and writes one, as pages or as rows. The transactions that take turns are in `turns`.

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
use pagefold_protocol::conditions::{Base, Bases, Conditions};
use pagefold_protocol::identity::Comparison;
use pagefold_protocol::rows::{MaxRowid, RangeRead, Rows};
use pagefold_protocol::transaction::{self, AbortReason, Batch, Commit, Footprint, Snapshot, WriterHints};
use pagefold_protocol::{Answer, At, Handle, Ids, Refusal, Request, Response, Setting};
use tokio::time::{sleep, timeout};

use super::link::Link;
use super::machine::true_time;
use super::record::{Database, NewRow, Saved};
use super::{CLIENTS, DATABASES, FAULTS_FOR, NOW, RETENTION, Relaying, SERVERS, Workload, World, millis};

/// How many pages have one row.
pub const PAGES: u32 = 6;
/// The roots of two tables that grow, by a row for each id that is taken.
pub const EXACT_IDS: PageNo = PageNo(PAGES + 1);
pub const LOOSE_IDS: PageNo = PageNo(PAGES + 2);
const PAGE_SIZE: usize = 512;
/// Once the faults are over, no request waits this long. It is less than a forgotten reservation would last.
const LONGEST_CALM_WAIT: Duration = Duration::from_millis(1400);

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
    // Whatever is still on its way arrives first.
    sleep(Duration::from_secs(12)).await;
    if world.workload == Workload::TakingTurns {
        join_all(clients.iter_mut().map(Client::work_in_calm)).await;
    }
    join_all(clients.iter_mut().take(DATABASES).map(Client::read_back)).await;
}

pub struct Client {
    pub number: usize,
    pub world: Arc<World>,
    database: DatabaseId,
    /// That of the transaction in hand.
    pub handle: Handle,
    /// The server that it takes for the owner, or for a relay.
    server: usize,
    /// The last that it has chosen as a relay.
    relay: Option<usize>,
    link: Option<Link>,
    suspects: Vec<String>,
    /// The last commit that it was told of.
    seen: Option<Snapshot>,
    /// Whether nothing is wrong any more, so that each request must be answered.
    pub is_calm: bool,
    /// After how long it gives up waiting for a turn.
    pub gives_up_after: Option<Duration>,
}

/// A transaction so far.
#[derive(Default)]
pub struct Transaction {
    pub snapshot: Snapshot,
    pub epoch: Epoch,
    pub reads: Vec<(PageNo, Page)>,
    pub writes: Vec<PageNo>,
    /// The row that it adds, and what that row's id rests on.
    pub new_row: Option<(NewRow, MaxRowid)>,
    pub form: Form,
    /// Whether it must fail if it has lost the exclusive lock.
    pub is_exclusive: bool,
}

/// How a commit is sent.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Form {
    #[default]
    Pages,
    Rows,
    /// As pages, each in a batch of its own.
    Staged,
}

/// What has come of an attempt to commit.
#[derive(PartialEq)]
pub enum Outcome {
    /// It is not saved, and another attempt is worthwhile.
    Again,
    Lost(AbortReason),
    /// It is saved, was refused, or will never be known of.
    Over,
}

impl Client {
    fn new(number: usize, world: Arc<World>) -> Self {
        Self {
            number,
            world,
            database: DatabaseId(0),
            handle: Handle(0),
            server: 0,
            relay: None,
            link: None,
            suspects: Vec::new(),
            seen: None,
            is_calm: false,
            gives_up_after: None,
        }
    }

    pub fn note<T>(&self, note: impl FnOnce(&mut Database) -> T) -> T {
        note(&mut self.world.record.lock().databases[self.number % DATABASES])
    }

    pub fn count(&self, event: &'static str) {
        *self.world.record.lock().events.entry(event).or_default() += 1;
    }

    async fn open(&mut self) {
        let name = format!("shop{}", self.number % DATABASES).parse().unwrap();
        let opened =
            self.ask(Request::Cluster(Cluster::Open { name, create: true, may_recall: false })).await;
        let Ok(Answer::Admin(admin::Answer::Opened { database, .. })) = opened else { panic!("{opened:?}") };
        self.database = database;
        if self.number < DATABASES {
            self.ask(Request::Manage(database, Manage::Retain(RETENTION))).await.unwrap();
            if self.world.workload == Workload::TakingTurns {
                self.ask(Request::Manage(database, Manage::Set(Setting::Ids(Ids::Loose)))).await.unwrap();
            }
            let mut first = self.begin(At::Latest).await.unwrap();
            (first.writes, first.snapshot.shape.page_count) =
                ((1..=LOOSE_IDS.0).map(PageNo).collect(), LOOSE_IDS.0);
            self.commit(&mut first).await;
        }
    }

    async fn work(&mut self) {
        while self.world.stormy.load(Relaxed) {
            sleep(millis(0..200)).await;
            self.perhaps_try_a_relay().await;
            match fastrand::u8(..20) {
                0 => drop(
                    self.send(Request::Manage(self.database, Manage::Collect(Timestamp(u64::MAX)))).await,
                ),
                1..4 => drop(self.look_back().await),
                _ if self.world.workload == Workload::TakingTurns => self.take_turn().await,
                _ if self.world.workload == Workload::Passing => self.pass_or_reserve().await,
                _ => drop(self.transact().await),
            }
        }
    }

    /// A timeout and a repeat would hide a writer that the owner has forgotten to wake.
    async fn work_in_calm(&mut self) {
        self.is_calm = true;
        for _ in 0..12 {
            self.perhaps_try_a_relay().await;
            self.take_turn().await;
        }
        self.is_calm = false;
    }

    pub async fn transact(&mut self) -> Option<()> {
        let mut transaction = self.begin(At::Latest).await?;
        let pages = two_pages();
        self.read_into(&mut transaction, &pages).await?;
        loop {
            transaction.writes = vec![pages[fastrand::usize(..2)]];
            transaction.form = if fastrand::bool() { Form::Rows } else { Form::Pages };
            if self.commit(&mut transaction).await != Outcome::Again {
                return Some(());
            }
        }
    }

    async fn look_back(&mut self) -> Option<()> {
        let time = Timestamp(true_time().0 - fastrand::u64(..2) * fastrand::u64(..5_000_000));
        let snapshot = self.begin(At::Time(time)).await?.snapshot.version;
        self.note(|record| record.times.push((time, snapshot)));
        sleep(millis(0..2000)).await;
        if snapshot > Version(0) {
            self.read(snapshot, PageNo(fastrand::u32(1..=PAGES))).await?;
        }
        Some(())
    }

    async fn read_back(&mut self) {
        self.ask(Request::Manage(self.database, Manage::Collect(Timestamp(u64::MAX)))).await.unwrap();
        self.ask(Request::Manage(self.database, Manage::Verify(At::Latest))).await.unwrap();
        let Transaction { snapshot: Snapshot { version: head, .. }, epoch, .. } =
            self.begin(At::Latest).await.unwrap();
        self.note(|record| (record.head, record.epochs) = (head, epoch.0));
        for page in 1..=PAGES {
            self.read(head, PageNo(page)).await.unwrap();
        }
        self.read_ids_back(head).await;
    }

    /// It does not say what it has seen, so that freshness rests on the lease alone.
    pub async fn begin(&mut self, at: At) -> Option<Transaction> {
        let writer_hints = (at == At::Latest && fastrand::bool()).then(WriterHints::default);
        let request = transaction::Request::Begin { at, seen: None, writer_hints, lookups: Vec::new() };
        let answer =
            if at == At::Latest { self.take_snapshot(request).await } else { self.step(request).await };
        let transaction::Answer::Begun { snapshot, epoch, .. } = answer? else { return None };
        Some(Transaction { snapshot, epoch, ..Transaction::default() })
    }

    /// A step whose answer has the newest version, if it has any.
    pub async fn take_snapshot(&mut self, request: transaction::Request) -> Option<transaction::Answer> {
        let (sent, acknowledged) = (NOW.get(), self.note(|record| record.acknowledged()));
        let shown = self.note(|record| record.shown);
        let answer = self.step(request).await?;
        if let Some(Snapshot { version, .. }) = answer.snapshot() {
            assert!(version >= acknowledged, "one version: a stale snapshot");
            assert!(version >= shown, "one version: a snapshot is older than one that was shown before");
            self.note(|record| record.shown = record.shown.max(version));
            self.note(|record| record.begins.push((sent, version)));
            if self.relay == Some(self.server) {
                self.count("snapshots at relays");
            }
        }
        Some(answer)
    }

    pub async fn read_into(&mut self, transaction: &mut Transaction, pages: &[PageNo]) -> Option<()> {
        for page in pages {
            transaction.reads.push((*page, self.read(transaction.snapshot.version, *page).await?));
        }
        Some(())
    }

    pub async fn read(&mut self, snapshot: Version, page: PageNo) -> Option<Page> {
        match self.step(transaction::Request::Fetch { snapshot, page }).await {
            Some(transaction::Answer::Page(Some(fetched))) => {
                self.note_read(snapshot, page, &fetched.content);
                Some(fetched.content)
            }
            Some(other) => panic!("page {page} at {snapshot}: {other:?}"),
            None => {
                self.note(|record| record.expired.push((snapshot, NOW.get())));
                None
            }
        }
    }

    /// The tables of ids are checked only in the end.
    pub fn note_read(&self, snapshot: Version, page: PageNo, content: &Page) {
        if page.0 <= PAGES {
            self.note(|record| record.reads.push((snapshot, (page, writer(content)))));
        }
    }

    /// Makes one attempt.
    pub async fn commit(&mut self, transaction: &mut Transaction) -> Outcome {
        let id = CommitId(fastrand::u128(..));
        let (commit, conditions) = transaction.commit(id);
        let (snapshot, epoch) = (transaction.snapshot.version, transaction.epoch);
        // It goes on though a batch is lost or refused, so all or nothing rests on the owner alone.
        for (batch, bases) in transaction.batches(id) {
            // One that is lost on the way ends its link, and with that the upload. This is as if it had been refused.
            if self.world.strikes(12) {
                continue;
            }
            let answer = self.send(self.request(transaction::Request::StageFrom(batch, bases))).await;
            assert!(!matches!(answer, Some(Err(Refusal::Invalid(_)))), "{answer:?}");
            if let Some(Err(Refusal::OutOfRange(_))) = answer {
                self.note(|record| record.expired.push((snapshot, NOW.get())));
                return Outcome::Over;
            }
        }
        if transaction.form == Form::Staged && self.world.strikes(8) {
            // The next attempt finds this one's batches in the owner's hands.
            return Outcome::Again;
        }
        let is_hasty = self.world.workload == Workload::TakingTurns && self.world.strikes(3);
        let (sent, life) = (NOW.get(), if is_hasty { millis(0..60) } else { Duration::from_secs(120) });
        let limit = self.world.wiring[self.server].reading().after(life);
        let answer = match self
            .send(self.request(transaction::Request::CommitBy(commit, conditions.into(), limit)))
            .await
        {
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
            Some(Err(Refusal::NotOwner | Refusal::Detached)) => {
                self.find_owner().await;
                return Outcome::Again;
            }
            Some(_) => None,
        };
        match answer {
            Some(transaction::Answer::NotSaved(epoch)) => {
                transaction.epoch = epoch;
                Outcome::Again
            }
            Some(transaction::Answer::Expired) => {
                self.count("commits expired");
                Outcome::Again
            }
            Some(transaction::Answer::Lost(reason)) => Outcome::Lost(reason),
            Some(transaction::Answer::Saved { snapshot: Snapshot { version, time, .. }, .. }) => {
                assert!(
                    !transaction.is_exclusive || version == snapshot.next(),
                    "exclusion: a commit came before the holder's"
                );
                self.world.record.lock().row_commits += u64::from(transaction.form == Form::Rows);
                if self.relay == Some(self.server) {
                    self.count("commits through relays");
                }
                if transaction.form == Form::Staged {
                    self.count("staged commits");
                }
                let new_row = transaction.new_row.as_ref().map(|(row, _)| *row);
                new_row.inspect(|(table, _)| {
                    self.count(if *table == EXACT_IDS { "exact ids" } else { "loose ids" })
                });
                let reads =
                    transaction.reads.iter().map(|(page, content)| (*page, writer(content))).collect();
                let (expiry, answered, writes) = (sent + life, NOW.get(), transaction.writes.clone());
                self.note(|record| {
                    record.save(version, Saved { id, sent, expiry, answered, time, reads, writes, new_row })
                });
                Outcome::Over
            }
            _ => Outcome::Over,
        }
    }

    pub fn request(&self, request: transaction::Request) -> Request {
        Request::Transaction(self.database, self.handle, request)
    }

    /// Sends a step that gets no answer, if there is a link.
    pub fn tell(&self, notice: transaction::Request) {
        self.link.iter().for_each(|link| link.tell(self.request(notice.clone())));
    }

    /// One step of a transaction that is safe to repeat. `None` if its time or version is out of range.
    pub async fn step(&mut self, request: transaction::Request) -> Option<transaction::Answer> {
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
                Some(Err(Refusal::NotOwner | Refusal::Detached)) => self.find_owner().await,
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
                self.relay = None;
                self.compare().await;
                return self.perhaps_try_a_relay().await;
            }
        }
    }

    /// If this fails, the next step is refused or goes unchecked, and so the promises do not rest on it.
    async fn compare(&mut self) {
        let answer = self.send(Request::Compare(self.database, self.seen.into_iter().collect())).await;
        let has_diverged = matches!(answer, Some(Ok(Answer::Compared(Comparison::Diverged(_)))));
        assert!(!has_diverged, "no forks: an owner lacks what a client has seen");
    }

    /// Goes on at any other server that passes a comparison on, as if a list had named it.
    async fn perhaps_try_a_relay(&mut self) {
        if self.world.relaying == Relaying::Off || fastrand::u8(..3) == 0 {
            return;
        }
        let (server, link) = (self.server, self.link.take());
        self.server = (server + fastrand::usize(1..SERVERS)) % SERVERS;
        match self.send(Request::CompareVia(self.database, self.seen.into_iter().collect())).await {
            Some(Ok(Answer::ComparedBy(comparison, owner))) => {
                assert!(
                    !matches!(comparison, Comparison::Diverged(_)),
                    "no forks: a relay's owner lacks a commit"
                );
                let process = self.world.wiring[self.server].process();
                self.relay = process.filter(|(node, _)| node.run.id() != owner.server).map(|_| self.server);
            }
            _ => (self.server, self.link) = (server, link),
        }
    }

    fn suspect(&mut self) {
        self.suspects.push(self.server.to_string());
        self.server = fastrand::usize(..SERVERS);
    }

    /// Sends a request once. `None` if no response came in time, though the request may still arrive.
    pub async fn send(&mut self, request: Request) -> Option<Response> {
        // A refused connection takes a moment too, or time would stand still for a client that retries.
        sleep(Duration::from_millis(1)).await;
        let link = self.link.take().filter(|link| link.server == self.server);
        let mut link = link.or_else(|| Link::open(self.world.clone(), self.number, self.server))?;
        let is_step = matches!(request, Request::Transaction(..));
        let time_limit = match is_step {
            true if self.is_calm => LONGEST_CALM_WAIT,
            true if self.world.strikes(30) => millis(0..20),
            true => Duration::from_millis(700),
            false => Duration::from_secs(4),
        };
        link.ask(request);
        let give_up = self
            .gives_up_after
            .filter(|_| is_step)
            .map(|after| (after, self.request(transaction::Request::GiveUp)));
        let response = timeout(time_limit, link.response(give_up)).await;
        assert!(response.is_ok() || !self.is_calm, "a request was left waiting, though nothing was wrong");
        let response = response.ok()??;
        self.link = Some(link);
        if let Ok(Answer::Transaction(answer)) = &response {
            self.seen = answer.snapshot().or(self.seen);
        }
        Some(response)
    }
}

impl Transaction {
    /// The pages that it has read, as ranges.
    pub fn ranges(&self) -> Vec<RangeRead> {
        let read = |(root, page): &(PageNo, Page)| {
            let (tree, range) = (BTree::table(*root), KeyRange::rowid(1));
            let digest = tree
                .digest(
                    &range,
                    &Projection::Rows,
                    &mut 1,
                    &mut WorkBudget::UNLIMITED.on(|_| Ok(page.clone())),
                )
                .unwrap();
            RangeRead { tree, range, projection: Projection::Rows, digest }
        };
        self.reads.iter().map(read).collect()
    }

    fn base_of(&self, page: PageNo) -> Option<&Page> {
        self.reads.iter().find(|(number, _)| *number == page).map(|(_, base)| base)
    }

    fn bases(&self, pages: &[PageNo]) -> Bases {
        Bases(
            pages.iter().filter_map(|page| Some((*page, Base::whole(*page, self.base_of(*page)?)))).collect(),
        )
    }

    fn batches(&self, id: CommitId) -> Vec<(Batch, Bases)> {
        let batch = |(page, number): (&PageNo, u32)| {
            let (snapshot, page_size) = (self.snapshot.version, self.snapshot.shape.page_size);
            let pages = vec![(*page, Some(page_of(id)))];
            (Batch { attempt: id, number, snapshot, page_size, pages }, self.bases(&[*page]))
        };
        self.writes.iter().filter(|_| self.form == Form::Staged).zip(0..).map(batch).collect()
    }

    fn commit(&self, id: CommitId) -> (Commit, Conditions) {
        let is_first = self.snapshot.version == Version(0);
        let footprint = Footprint {
            snapshot: self.snapshot.version,
            reads: self.reads.iter().map(|(page, _)| page.0).chain([1]).collect(),
            allocated: self.writes.iter().filter(|_| is_first).map(|page| page.0).collect(),
            page_size: PageSize::new(PAGE_SIZE).unwrap(),
            page_count: self.snapshot.shape.page_count,
            exact: true,
            reshapes: is_first,
            ..Footprint::default()
        };
        let mut commit =
            Commit { id, epoch: self.epoch, seen: None, footprint, writes: Vec::new(), batches: 0 };
        let mut conditions = Conditions { is_exclusive: self.is_exclusive, ..Conditions::default() };
        match self.form {
            Form::Pages => {
                let content = page_of(id);
                let delta = |page: &PageNo| match self.base_of(*page) {
                    Some(base) => (*page, Delta::between(base, &content)),
                    None => (*page, Delta::image(&content)),
                };
                (commit.writes, conditions.bases) =
                    (self.writes.iter().map(delta).collect(), self.bases(&self.writes));
            }
            Form::Staged => commit.batches = self.writes.len() as u32,
            Form::Rows => {
                let change = |action, (root, rowid)| Change {
                    tree: BTree::table(root),
                    action,
                    rowid,
                    record: row_of(id),
                };
                let updates = self.writes.iter().map(|root| change(Action::Update, (*root, 1)));
                conditions.rows = Rows {
                    ranges: self.ranges(),
                    max_rowids: self.new_row.iter().map(|(_, max_rowid)| max_rowid.clone()).collect(),
                    changes: updates
                        .chain(self.new_row.iter().map(|(row, _)| change(Action::Insert, *row)))
                        .collect(),
                };
                (commit.footprint.reads, commit.footprint.exact) = ([1].into(), false);
            }
        }
        (commit, conditions)
    }
}

/// Two of the pages that have one row, in rising order.
pub fn two_pages() -> [PageNo; 2] {
    let first = fastrand::u32(2..PAGES);
    [first, fastrand::u32(first + 1..=PAGES)].map(PageNo)
}

fn row_of(id: CommitId) -> Bytes {
    record::encode([Value::Blob(&id.0.to_le_bytes())])
}

fn page_of(id: CommitId) -> Page {
    let row = row_of(id);
    let cell = [&[row.len() as u8, 1], &row[..]].concat();
    btree::leaf_page(Tree::Table, &[&cell], PAGE_SIZE).unwrap()
}

/// Who has written a cell, or a page with one.
pub fn writer(bytes: &[u8]) -> CommitId {
    CommitId(u128::from_le_bytes(*bytes.last_chunk().unwrap()))
}
