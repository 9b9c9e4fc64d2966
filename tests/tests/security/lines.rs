//! Lines of thousands of writers. One connection stands for all of their processes.

use std::io::Write;
use std::ops::Range;
use std::time::Duration;

use pagefold_format::row::Value;
use pagefold_format::tree::{Action, BTree, Bound, Change, KeyRange, Projection};
use pagefold_format::{CommitId, DatabaseId, Delta, Epoch, PageNo};
use pagefold_protocol::rows::{
    Acquire, AllocationKind, Counter, IdRequest, LockMode, MaxRowid, Need, Needs, RangeRead, Rows,
};
use pagefold_protocol::transaction::{
    AdvisoryLock, Answer as Reply, Commit, Footprint, Position, Request as Step, Route, Snapshot, Want,
};
use pagefold_protocol::{Answer, At, Handle, Refusal, Request, frame};
use pagefold_tests::{Sql, is_busy};

use crate::guarded::{Guarded, eventually};
use crate::raw::Raw;
use crate::rows::digest_of;

const TABLE: PageNo = PageNo(2);
const WAITERS: u32 = 2000;

/// A connection to a database whose table has one row.
pub struct Writers {
    pub client: Raw,
    pub database: DatabaseId,
    pub snapshot: Snapshot,
    pub epoch: Epoch,
}

impl Writers {
    pub fn connect(server: &Guarded, token: &str) -> Self {
        let mut client = Raw::connect(&server.pagefold, Some(token));
        let database = client.id_of("ours/shop");
        let mut this = Self { client, database, snapshot: Snapshot::default(), epoch: Epoch(0) };
        let begun =
            this.ask(Step::Begin { at: At::Latest, seen: None, writer_hints: None, lookups: Vec::new() });
        let Ok(Reply::Begun { snapshot, epoch, .. }) = begun else { panic!("{begun:?}") };
        Self { snapshot, epoch, ..this }
    }

    pub fn send(&mut self, writer: u32, step: Step) {
        self.client.send(1, &Request::Transaction(self.database, Handle(writer), step)).unwrap();
    }

    pub fn receive(&mut self) -> Result<Reply, Refusal> {
        match self.client.receive().unwrap()? {
            Answer::Transaction(reply) => Ok(reply),
            other => panic!("{other:?}"),
        }
    }

    pub fn ask(&mut self, step: Step) -> Result<Reply, Refusal> {
        self.send(0, step);
        self.receive()
    }

    /// Returns once the server has read all that was sent, and fails if it has answered any of that.
    pub fn assert_all_wait(&mut self) {
        let first = self.client.ask(&Request::Probe(None));
        assert!(matches!(first, Ok(Answer::Done)), "{first:?}");
    }

    /// A request for a statement's needs, from a transaction that has read some ranges.
    pub fn acquire(&self, needs: Needs, ranges: Vec<RangeRead>) -> Step {
        Step::Acquire(Box::new(Acquire {
            needs,
            snapshot: self.snapshot.version,
            seen: None,
            reads: [1].into(),
            ranges,
            changed: Vec::new(),
            ceiling: u32::MAX,
            losses: 0,
        }))
    }

    /// A commit that has read the table's page, and writes nothing.
    pub fn commit(&self, id: u32) -> Commit {
        let Snapshot { version, shape, .. } = self.snapshot;
        let footprint = Footprint {
            snapshot: version,
            reads: [1, TABLE.0].into(),
            page_size: shape.page_size,
            page_count: shape.page_count,
            ..Footprint::default()
        };
        let id = CommitId(u128::from(version.0) << 64 | u128::from(id));
        Commit { id, epoch: self.epoch, seen: None, footprint, writes: Vec::new(), batches: 0 }
    }

    fn delete_the_row(&self) -> Step {
        let (tree, mut commit) = (BTree::table(TABLE), self.commit(0));
        let changes = vec![Change { tree, action: Action::Delete, rowid: 1, record: Default::default() }];
        commit.footprint.reads = [1].into();
        Step::CommitRows(commit, Rows { changes, ..Rows::default() })
    }
}

fn row(rowid: i64) -> KeyRange {
    let [low, high] = [false, true].map(|is_after| Bound::new([Value::Integer(rowid)], is_after));
    KeyRange { low, high }
}

fn lock_on_row() -> Needs {
    let lock = Some(LockMode::Exclusive.into());
    Needs {
        keys: vec![Need { tree: BTree::table(TABLE), range: row(1), lock, leads_to: None }],
        ..Needs::default()
    }
}

pub fn next_id(kind: AllocationKind) -> Needs {
    let counter = Counter { table: TABLE, sequence: None };
    Needs { ids: vec![IdRequest { counter, count: Some(1), kind }], ..Needs::default() }
}

/// A read that no version agrees with.
fn stale_read() -> Vec<RangeRead> {
    let digest = digest_of(&row(1));
    vec![RangeRead { tree: BTree::table(TABLE), range: row(7), projection: Projection::Rows, digest }]
}

pub fn lock() -> Step {
    Step::Lock { seen: None, position: None, is_reclaimable: false }
}

/// Has one writer take something, thousands wait, and the first then delete the row that they have all read.
fn all_lose(hold: impl Fn(&Writers) -> Step, wait: impl Fn(&Writers, u32) -> Step) {
    let server = Guarded::start_with(&["--turn-lease=60s"]);
    let token = server.keys.token("*", "write");
    let [mut holder, mut line] = [(); 2].map(|()| Writers::connect(&server, &token));
    holder.ask(hold(&holder)).unwrap();
    (1..=WAITERS).for_each(|writer| line.send(writer, wait(&line, writer)));
    line.assert_all_wait();
    let saved = holder.ask(holder.delete_the_row());
    assert!(matches!(saved, Ok(Reply::Saved { .. })), "{saved:?}");
    for _ in 0..WAITERS {
        let answer = line.receive();
        assert!(matches!(answer, Ok(Reply::Lost(_))), "{answer:?}");
    }
    server.check_neighbour();
}

#[test]
fn a_server_outlives_a_line_of_losers_at_a_row() {
    all_lose(|it| it.acquire(lock_on_row(), Vec::new()), |it, _| it.acquire(lock_on_row(), stale_read()));
}

#[test]
fn a_server_outlives_a_line_of_losers_at_a_rowid_allocation() {
    let needs = || next_id(AllocationKind::Certain);
    all_lose(|it| it.acquire(needs(), Vec::new()), |it, _| it.acquire(needs(), stale_read()));
}

#[test]
fn a_server_outlives_a_line_of_losers_at_a_page() {
    let ask_for_page = |it: &Writers| {
        let route = Route { page: TABLE, tree: TABLE, parent: None, is_last_child: false };
        let advisory_lock = AdvisoryLock {
            want: Want::Page { route, is_cached: true },
            snapshot: it.snapshot.version,
            reads: [1, TABLE.0].into(),
            ceiling: u32::MAX,
            seen: None,
            class: TABLE,
            losses: 0,
        };
        Step::AdvisoryLock(advisory_lock, Vec::new())
    };
    all_lose(ask_for_page, |it, _| ask_for_page(it));
}

#[test]
fn a_server_outlives_a_line_of_losers_at_the_exclusive_lock() {
    let wait = |it: &Writers, writer| {
        let (snapshot, reads) = (it.snapshot.version, [1, TABLE.0].into());
        let position = Some(Position { snapshot, reads, ceiling: u32::MAX, losses: 0 });
        match writer % 2 {
            0 => Step::Commit(it.commit(writer)),
            _ => Step::Lock { seen: None, position, is_reclaimable: false },
        }
    };
    all_lose(|_| lock(), wait);
}

/// The megabytes that a server has charged to its clients.
pub fn charged(server: &Guarded) -> u64 {
    let metrics = server.pagefold.monitor("/metrics");
    let bytes = metrics.lines().find_map(|line| line.strip_prefix("pagefold_client_bytes ")).unwrap();
    bytes.parse::<f64>().unwrap() as u64 >> 20
}

pub fn start_with_metrics() -> (Guarded, String) {
    let server = Guarded::start_with(&["--turn-lease=60s", "--metrics=+1"]);
    let token = server.keys.token("ours/*", "write");
    (server, token)
}

#[test]
fn a_writer_that_waits_is_not_charged_for_its_answer() {
    let (server, token) = start_with_metrics();
    let [mut holder, mut line] = [(); 2].map(|()| Writers::connect(&server, &token));
    holder.ask(holder.acquire(lock_on_row(), Vec::new())).unwrap();
    (1..=3000).for_each(|writer| line.send(writer, line.acquire(lock_on_row(), Vec::new())));
    line.assert_all_wait();
    assert!(charged(&server) < 32);
}

/// Sends a commit for each of some writers. It is short, and is charged for this many pages.
fn send_commits(line: &mut Writers, writers: Range<u32>, pages: u32) {
    let pages = 3..3 + pages;
    for writer in writers {
        let mut commit = line.commit(writer);
        commit.footprint.allocated = pages.clone().collect();
        commit.writes = pages.clone().map(|page| (PageNo(page), Delta::image(&[0; 4096]))).collect();
        line.send(writer, Step::Commit(commit));
    }
}

#[test]
fn commits_that_wait_leave_their_tenant_room_for_its_other_databases() {
    let (server, token) = start_with_metrics();
    let [mut holder, mut line] = [(); 2].map(|()| Writers::connect(&server, &token));
    holder.ask(lock()).unwrap();
    send_commits(&mut line, 1..1000, 200);
    assert!(matches!(line.receive(), Err(Refusal::NoRoom)));
    server.open("ours/other", &token).unwrap().run("CREATE TABLE t AS SELECT randomblob(5000000)");
}

#[test]
fn a_writer_that_finds_no_memory_to_wait_in_is_busy_when_its_own_timeout_says() {
    let (server, token) = start_with_metrics();
    let [committer, locker] = [(); 2].map(|()| server.open("ours/shop", &token).unwrap());
    committer.run("BEGIN; INSERT INTO t VALUES (randomblob(100000))");
    let [mut holder, mut line] = [(); 2].map(|()| Writers::connect(&server, &token));
    holder.ask(lock()).unwrap();
    // The smaller ones fill what the larger ones leave.
    send_commits(&mut line, 1..400, 200);
    send_commits(&mut line, 400..800, 1);
    (800..810).for_each(|writer| line.send(writer, lock()));
    line.client.send(2, &Request::Probe(None)).unwrap();
    line.client.receive_under(2).unwrap().unwrap();
    for (db, sql) in [(&committer, "COMMIT"), (&locker, "BEGIN EXCLUSIVE")] {
        db.busy_timeout(Duration::from_millis(100)).unwrap();
        assert!(is_busy(&db.execute_batch(sql).unwrap_err()));
        let words = db.text("PRAGMA pagefold_error");
        assert!(!words.contains("did not serve in time"), "{words}");
    }
}

#[test]
fn commits_that_wait_for_ids_keep_no_room_in_the_log() {
    let (server, token) = start_with_metrics();
    let db = server.open("ours/shop", &token).unwrap();
    // A new table's window has room for four, and there are 135 writers.
    let side_tables: [_; 34] = std::array::from_fn(|number| {
        db.run(&format!("CREATE TABLE side{number}(x)"));
        PageNo(db.value(&format!("SELECT rootpage FROM sqlite_schema WHERE name = 'side{number}'")))
    });
    // A line for a table's ids can only grow long once some commits have taken them beside another writer.
    let other = server.open("ours/shop", &token).unwrap();
    other.run("BEGIN IMMEDIATE; INSERT INTO side0 VALUES (0)");
    (0..12).for_each(|_| db.run("INSERT INTO t VALUES (0)"));
    other.run("ROLLBACK");
    let [mut holder, mut line] = [(); 2].map(|()| Writers::connect(&server, &token));
    let take_an_id = holder.acquire(next_id(AllocationKind::InOrder), Vec::new());
    holder.ask(take_an_id.clone()).unwrap();
    // A sixteenth of a byte is reserved for each page by which a commit says that the file grows.
    let large = [200, 100, 32, 16, 8, 4, 2].map(|megabytes| megabytes << 20);
    let sizes: Vec<u32> =
        [&large[..], &[1400 << 10; 24], &[256 << 10; 8], &[8 << 10; 64], &[512; 32]].concat();
    for (writer, table) in (1..=sizes.len() as u32).zip(side_tables.into_iter().cycle()) {
        // A table's window holds back only those who have no ids yet.
        let mut elsewhere = next_id(AllocationKind::InOrder);
        elsewhere.ids[0].counter.table = table;
        for step in [line.acquire(elsewhere, Vec::new()), take_an_id.clone()] {
            line.send(writer, step);
            line.receive().unwrap();
        }
    }
    for (writer, size) in (1..).zip(sizes) {
        let mut commit = line.commit(writer);
        commit.footprint.page_count += 16 * size;
        line.client
            .send(2, &Request::Transaction(line.database, Handle(writer), Step::Commit(commit)))
            .unwrap();
    }
    line.assert_all_wait();
    server.check_neighbour();
}

/// Uses up all the memory that a token can, with unfinished frames and then with idle connections.
pub fn hoard(server: &Guarded, token: &str, megabytes: usize) -> Vec<Raw> {
    let connect = || {
        let mut client = Raw::connect(&server.pagefold, Some(token));
        client.try_ask(&Request::Probe(None)).is_ok().then_some(client)
    };
    let sizes: Vec<usize> =
        [vec![8 << 20; megabytes / 16], (15..23).rev().flat_map(|bits| [1 << bits; 3]).collect()].concat();
    let mut clients: Vec<_> = sizes.iter().map_while(|_| connect()).collect();
    for (client, size) in clients.iter_mut().zip(sizes) {
        let header = [(frame::MAX_BODY as u32).to_le_bytes(), [2; 4]].concat();
        _ = client.socket.write_all(&[header, vec![0; size]].concat());
    }
    clients.extend(std::iter::from_fn(connect).take(500));
    clients
}

#[test]
fn the_holder_of_a_lock_commits_though_its_tenant_has_no_memory_left() {
    let (server, token) = start_with_metrics();
    let holder = server.open("ours/shop", &token).unwrap();
    holder.run("BEGIN EXCLUSIVE; INSERT INTO t VALUES (randomblob(40000000))");
    let _hoard = hoard(&server, &token, 512);
    holder.run("COMMIT");
}

#[test]
fn an_idle_connection_gives_back_the_buffer_of_its_largest_message() {
    let (server, token) = start_with_metrics();
    let large = Request::Authenticate(pagefold_protocol::Token("x".repeat(600_000)));
    let idle = |_| {
        let mut writers = Writers::connect(&server, &token);
        writers.client.send(frame::ONE_WAY, &large).unwrap();
        writers.assert_all_wait();
        writers
    };
    let _idle: Vec<_> = (0..50).map(idle).collect();
    eventually(|| charged(&server) < 8);
}

#[test]
fn no_answer_grows_with_the_size_of_anothers_commit() {
    let (server, token) = start_with_metrics();
    let db = server.open("ours/shop", &token).unwrap();
    db.run("PRAGMA page_size = 512; VACUUM");
    let mut reader = Writers::connect(&server, &token);
    let seen = Some(reader.snapshot.version);
    for statements in [
        "INSERT INTO t VALUES (zeroblob(6000000));".repeat(2),
        "INSERT INTO t VALUES (zeroblob(12000000))".into(),
    ] {
        db.run(&statements);
        let begun = reader.ask(Step::Begin { at: At::Latest, seen, writer_hints: None, lookups: Vec::new() });
        let Ok(Reply::Begun { changes, .. }) = begun else { panic!("{begun:?}") };
        assert_eq!((changes.from, changes.pages.len()), (None, 0));
    }
}

#[test]
fn a_transaction_may_have_read_any_number_of_pages() {
    let (server, token) = start_with_metrics();
    let mut writer = Writers::connect(&server, &token);
    let mut commit = writer.commit(0);
    commit.footprint.reads.insert_range(1..=1 << 29);
    let saved = writer.ask(Step::Commit(commit));
    assert!(matches!(saved, Ok(Reply::Saved { .. })), "{saved:?}");
}

#[test]
fn a_read_token_leaves_room_for_writers() {
    let (server, token) = start_with_metrics();
    let _hoard = hoard(&server, &server.keys.token("ours/*", "read"), 512);
    server.open("ours/shop", &token).unwrap().run("INSERT INTO t VALUES (randomblob(5000000))");
}

#[test]
fn a_commit_that_waits_cannot_use_loose_ids_once_they_have_been_made_exact() {
    let (server, token) = start_with_metrics();
    let admin = server.keys.token("ours/*", "admin");
    server.command(&admin, "set ours/shop ids loose").unwrap();
    let [mut holder, mut writer] = [(); 2].map(|()| Writers::connect(&server, &token));
    let acquired = writer.ask(writer.acquire(next_id(AllocationKind::Loose), Vec::new()));
    let Ok(Reply::Acquired { grant, .. }) = acquired else { panic!("{acquired:?}") };
    writer
        .client
        .send(0, &Request::Transaction(writer.database, Handle(0), Step::End { blamed: None }))
        .unwrap();
    holder.ask(lock()).unwrap();
    let max_rowids = vec![MaxRowid::Loose(Counter { table: TABLE, sequence: None }, grant.allocations[0])];
    writer.send(0, Step::CommitRows(writer.commit(0), Rows { max_rowids, ..Rows::default() }));
    writer.assert_all_wait();
    server.command(&admin, "set ours/shop ids exact").unwrap();
    drop(holder);
    let answer = writer.receive();
    assert!(matches!(answer, Ok(Reply::Lost(_))), "{answer:?}");
}

#[test]
fn a_holder_can_come_back_though_its_tenant_has_no_memory_left() {
    let (server, token) = start_with_metrics();
    let mut first = Writers::connect(&server, &token);
    let holder = Handle::LEAST_RANDOM;
    first.send(holder, Step::Lock { seen: None, position: None, is_reclaimable: true });
    let Ok(Reply::Locked { name: Some(name), .. }) = first.receive() else { panic!("it has no lock") };
    let _hoard = hoard(&server, &token, 512);
    let mut second = Writers { client: Raw::connect(&server.pagefold, Some(&token)), ..first };
    second.client.ask(&Request::Probe(None)).unwrap();
    second.send(holder, Step::Reclaim(pagefold_protocol::transaction::HeldLock::Exclusive(name)));
    assert!(matches!(second.receive(), Ok(Reply::Reserved(true))));
    second.send(holder, Step::Commit(second.commit(0)));
    assert!(matches!(second.receive(), Ok(Reply::Saved { .. })));
}
