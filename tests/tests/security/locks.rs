//! The exclusive lock has no time limit, so whoever waits for its holder must take nothing from other databases.
//! And nobody but its holder can reclaim it after a failover.

use std::iter::repeat_n;
use std::thread;
use std::time::{Duration, Instant};

use pagefold_format::tree::{Action, BTree, Change};
use pagefold_format::{CommitId, DatabaseId, PageNo, Version};
use pagefold_protocol::identity::ProcessId;
use pagefold_protocol::rows::{Counter, MaxRowid, PredicateLock, Rows};
use pagefold_protocol::transaction::{
    Answer as Reply, Commit, Footprint, HeldLock, LockName, Request as Step,
};
use pagefold_protocol::{Answer, Handle, Refusal, Request};
use pagefold_tests::{Pagefold, Sql};

use crate::guarded::Guarded;
use crate::raw::Raw;

/// Locks a new database, and has commits wait for that, each of which deletes so many rows.
fn queue_behind_lock(server: &Guarded, name: &str, commits: impl Iterator<Item = i64>) -> Raw {
    let token = server.keys.token("ours/*", "write");
    server.open(name, &token).unwrap().run("CREATE TABLE t(a)");
    let mut client = Raw::connect(&server.pagefold, Some(&token));
    let database = client.id_of(name);
    let request = |writer, step| Request::Transaction(database, Handle(writer), step);
    let locked = client.ask(&request(0, Step::Lock { seen: None, position: None, is_reclaimable: false }));
    let Ok(Answer::Transaction(Reply::Locked { snapshot, epoch, .. })) = locked else { panic!("{locked:?}") };
    let (page_size, page_count) = (snapshot.shape.page_size, snapshot.shape.page_count);
    let footprint = Footprint {
        snapshot: snapshot.version,
        reads: [1].into(),
        page_size,
        page_count,
        ..Footprint::default()
    };
    let delete = |rowid| Change {
        tree: BTree::table(PageNo(2)),
        action: Action::Delete,
        rowid,
        record: Default::default(),
    };
    for (writer, changes) in (1..).zip(commits) {
        let (id, footprint) = (CommitId(u128::from(writer)), footprint.clone());
        let commit = Commit { id, epoch, seen: None, footprint, writes: Vec::new(), batches: 0 };
        let rows = Rows { changes: (0..changes).map(delete).collect(), ..Rows::default() };
        client.send(2, &request(writer, Step::CommitRows(commit, rows))).unwrap();
    }
    client.ask(&Request::Probe(Some(database))).unwrap();
    client
}

#[test]
fn commits_that_wait_for_a_lock_do_not_overload_the_server() {
    let server = Guarded::start_with(&["--turn-lease=60s"]);
    // Four databases with these many would fill the server's backlog.
    let commits = 64 * thread::available_parallelism().unwrap().get().div_ceil(4);
    let _clients = ["ours/a", "ours/b", "ours/c", "ours/d"]
        .map(|name| queue_behind_lock(&server, name, repeat_n(1, commits)));
    server.check_neighbour();
}

#[test]
fn commits_that_wait_for_a_lock_keep_no_room_in_the_log() {
    let server = Guarded::start_with(&["--turn-lease=60s"]);
    // A change counts for a page. The large ones would take all of the log, and the small ones whatever is left.
    let _client = queue_behind_lock(&server, "ours/a", repeat_n(256, 400).chain(repeat_n(1, 300)));
    server.check_neighbour();
}

/// One writer of the database `db`.
struct Writer(Raw, DatabaseId);

impl Writer {
    fn connect(pagefold: &Pagefold) -> Self {
        let mut client = Raw::connect(pagefold, None);
        let database = client.id_of("db");
        Self(client, database)
    }

    fn ask(&mut self, step: Step) -> Result<Answer, Refusal> {
        self.0.ask(&Request::Transaction(self.1, Handle(0), step))
    }

    fn lock(&mut self) -> LockName {
        match self.ask(Step::Lock { seen: None, position: None, is_reclaimable: true }) {
            Ok(Answer::Transaction(Reply::Locked { name, .. })) => name.unwrap(),
            // It sends no heartbeat, and so is passed over if it has had to wait.
            Err(Refusal::Later(_) | Refusal::AwaitingHolder) => self.lock(),
            other => panic!("{other:?}"),
        }
    }

    fn give_back(&mut self) {
        self.0.send(0, &Request::Transaction(self.1, Handle(0), Step::End { blamed: None })).unwrap();
        self.0.ask(&Request::Probe(None)).unwrap();
    }

    fn reclaim(&mut self, name: LockName) -> bool {
        matches!(
            self.ask(Step::Reclaim(HeldLock::Exclusive(name))).unwrap(),
            Answer::Transaction(Reply::Reserved(true))
        )
    }
}

fn serve_db() -> Pagefold {
    let pagefold = Pagefold::serve();
    pagefold.open("db").run("CREATE TABLE t(a)");
    pagefold
}

#[test]
fn a_writer_that_has_lost_the_lock_cannot_take_it_from_its_holder_after_a_failover() {
    let mut pagefold = serve_db();
    let lost = Writer::connect(&pagefold).lock();
    let mut holder = Writer::connect(&pagefold);
    let held = holder.lock();
    assert_eq!(lost.version, held.version);
    pagefold.kill();
    pagefold.start();
    let [mut loser, mut holder, mut copier] = [(); 3].map(|()| Writer::connect(&pagefold));
    assert!(!loser.reclaim(lost));
    assert!(holder.reclaim(held));
    assert!(!copier.reclaim(held));
}

#[test]
fn a_claim_that_is_refused_again_and_again_does_not_keep_writers_out() {
    let mut pagefold = serve_db();
    let mut holder = Writer::connect(&pagefold);
    let snapshot = holder.lock().version;
    pagefold.kill();
    pagefold.start();
    let mut claimant = Writer::connect(&pagefold);
    // The table is empty.
    let max_rowids = vec![MaxRowid::Exactly(Counter { table: PageNo(2), sequence: None }, 7)];
    let rows = Rows { max_rowids, ..Rows::default() };
    let claim = PredicateLock { snapshot, reads: [1].into(), rows, writes: Vec::new() };
    let start = Instant::now();
    // A claimant is asked to describe its lock only during the grace period.
    while let Answer::Transaction(Reply::NotSaved(_)) =
        claimant.ask(Step::Reclaim(HeldLock::PREDICATE)).unwrap()
    {
        let answer = claimant.ask(Step::PredicateLock(claim.clone().into()));
        assert!(matches!(answer, Ok(Answer::Transaction(Reply::Lost(_)))), "{answer:?}");
        assert!(start.elapsed() < Duration::from_secs(30), "the grace period does not end");
        thread::sleep(Duration::from_millis(100));
    }
    pagefold.open("db").run("INSERT INTO t VALUES (1)");
}

#[test]
fn a_database_whose_lock_has_been_free_for_some_seconds_needs_no_grace_period() {
    let pagefold = serve_db();
    let mut writer = Writer::connect(&pagefold);
    let generation = writer.lock().generation;
    let mut is_removed = || {
        writer.give_back();
        thread::sleep(Duration::from_secs(4));
        writer.lock().generation != generation
    };
    assert!((0..10).any(|_| is_removed()));
}

#[test]
fn nothing_is_stored_for_each_lock_and_a_planned_stop_leaves_no_grace_period() {
    let mut pagefold = serve_db();
    let [mut first, mut second] = [(); 2].map(|()| Writer::connect(&pagefold));
    let generation = first.lock().generation;
    first.give_back();
    assert_eq!(second.lock().generation, generation);
    second.give_back();
    pagefold.open("db").run("BEGIN EXCLUSIVE; INSERT INTO t VALUES (1); COMMIT");
    assert_eq!(first.lock().generation, generation);
    first.give_back();
    pagefold.stop();
    pagefold.start();
    // A grace period would refuse this.
    assert_ne!(Writer::connect(&pagefold).lock().generation, generation);
}

#[test]
fn a_predicate_lock_is_moved_only_to_a_link_of_the_same_process() {
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    pagefold.open("db").run("CREATE TABLE t(a)");
    let connect = |process| {
        let mut client = Raw::connect_as(&pagefold, ProcessId([process; 16]));
        let database = client.id_of("db");
        move |step| client.ask(&Request::Transaction(database, Handle(Handle::LEAST_RANDOM), step)).unwrap()
    };
    let [mut holder, mut other, mut again] = [1, 2, 1].map(connect);
    let wanted =
        PredicateLock { snapshot: Version(1), reads: [1].into(), rows: Rows::default(), writes: Vec::new() };
    let granted = holder(Step::PredicateLock(wanted.into()));
    assert!(matches!(granted, Answer::Transaction(Reply::PredicateLocked)), "{granted:?}");
    let is_held = |answer| matches!(answer, Answer::Transaction(Reply::Reserved(true)));
    assert!(!is_held(other(Step::Reclaim(HeldLock::PREDICATE))));
    assert!(is_held(again(Step::Reclaim(HeldLock::PREDICATE))));
}
