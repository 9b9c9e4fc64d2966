//! Clients that speak the protocol themselves, and skip every check that ours makes.

use std::io::Write;
use std::time::Duration;

use pagefold_format::btree::{Interior, Tree};
use pagefold_format::row::Value;
use pagefold_format::{CommitId, DatabaseId, Delta, Epoch, PageNo, PageSize, Timestamp, Version};
use pagefold_protocol::admin::{Cluster, Manage};
use pagefold_protocol::protection::{PagesWanted, Protection};
use pagefold_protocol::rows::{Acquire, Needs, PredicateLock, Rows};
use pagefold_protocol::transaction::{
    Answer as Reply, Batch, Commit, Footprint, Lookup, Request as Step, WriterHints,
};
use pagefold_protocol::{Answer, At, Handle, Refusal, Request, frame};
use pagefold_tests::*;

use crate::guarded::Guarded;
use crate::raw::Raw;

const SNAPSHOT: Version = Version(2);

fn reading(database: DatabaseId) -> Vec<Request> {
    let steps = [
        Step::Begin { at: At::Latest, seen: None, writer_hints: None, lookups: Vec::new() },
        Step::LookUp { snapshot: SNAPSHOT, lookups: Vec::new() },
        Step::FreePages(SNAPSHOT),
        fetch(),
    ];
    let mut requests = transact(database, steps);
    requests.extend([
        Request::Pin(database, Handle(0), SNAPSHOT),
        Request::Probe(Some(database)),
        Request::Manage(database, Manage::Info),
        Request::Manage(database, Manage::Activity),
        Request::Manage(database, Manage::Log { from: At::Latest, limit: 1 }),
        Request::Manage(database, Manage::Verify(At::Latest)),
        Request::Cluster(Cluster::Route { database, suspects: Vec::new(), chosen: true }),
    ]);
    requests
}

fn changing(database: DatabaseId) -> Vec<Request> {
    let (id, epoch, writer_hints) =
        (CommitId(1), Epoch(1), Some(WriterHints { losses: 0, alone: true, tentative: false }));
    let commit =
        Commit { id, epoch, seen: None, footprint: Footprint::default(), writes: Vec::new(), batches: 0 };
    let predicate_lock =
        PredicateLock { snapshot: SNAPSHOT, reads: [1].into(), rows: Rows::default(), writes: Vec::new() };
    let acquire = Acquire {
        needs: Needs::default(),
        snapshot: SNAPSHOT,
        seen: None,
        reads: [1].into(),
        ranges: Vec::new(),
        changed: Vec::new(),
        ceiling: 2,
        losses: 0,
    };
    let steps = [
        Step::Begin { at: At::Latest, seen: None, writer_hints, lookups: Vec::new() },
        Step::Stage(Batch {
            attempt: id,
            number: 0,
            snapshot: SNAPSHOT,
            page_size: PageSize::default(),
            pages: Vec::new(),
        }),
        Step::Commit(commit.clone()),
        Step::BeginWriting {
            seen: SNAPSHOT,
            writer_hints: WriterHints::default(),
            lookups: Vec::new(),
            needs: Box::default(),
        },
        Step::Acquire(acquire.into()),
        Step::PredicateLock(predicate_lock.into()),
        Step::CommitRows(commit, Rows::default()),
        Step::Resolve { id, snapshot: SNAPSHOT, epoch },
        Step::SetAside(PagesWanted { snapshot: SNAPSHOT, own: Default::default(), count: 1, is_more: false }),
        Step::Protect(Box::new(Protection { snapshot: SNAPSHOT, ..Protection::default() })),
        Step::Renew,
        Step::Heartbeat,
        Step::PassLock(pagefold_protocol::Handle(1)),
    ];
    let fork = Manage::Fork { name: "ours/loot".parse().unwrap(), at: At::Latest, nonce: 1 };
    let chores = [
        fork,
        Manage::Differences { from: Version(0), to: Version(1) },
        Manage::Retain(Duration::ZERO),
        Manage::Collect(Timestamp(u64::MAX)),
        Manage::Drop,
    ];
    transact(database, steps)
        .into_iter()
        .chain(chores.map(|chore| Request::Manage(database, chore)))
        .collect()
}

fn transact(database: DatabaseId, steps: impl IntoIterator<Item = Step>) -> Vec<Request> {
    steps.into_iter().map(|step| Request::Transaction(database, Handle(0), step)).collect()
}

fn fetch() -> Step {
    Step::Fetch { snapshot: SNAPSHOT, page: PageNo(2) }
}

#[test]
fn knowing_a_databases_id_gives_no_more_than_the_token_does() {
    let server = Guarded::start();
    let connect = |scope, access| Raw::connect(&server.pagefold, Some(&server.keys.token(scope, access)));
    let mut reader = connect("*", "read");
    let theirs = reader.id_of("theirs/shop");
    let everything = [
        reading(theirs),
        changing(theirs),
        [Cluster::Status, Cluster::Activity].map(Request::Cluster).into(),
    ]
    .concat();

    for request in reading(theirs) {
        reader.ask(&request).unwrap();
    }
    let assert_denied = |mut client: Raw, requests: &[Request]| {
        for request in requests {
            let response = client.ask(request);
            assert!(matches!(response, Err(Refusal::Denied(_))), "{request:?} got {response:?}");
        }
    };
    assert_denied(reader, &changing(theirs));
    assert_denied(connect("ours/*", "admin"), &everything);
    assert_denied(Raw::connect(&server.pagefold, None), &everything);
}

#[test]
fn pages_staged_for_one_attempt_never_end_up_in_another() {
    let server = Guarded::start();
    let mut client = Raw::connect(&server.pagefold, Some(&server.keys.token("ours/*", "write")));
    let database = client.id_of("ours/shop");
    let mut ask = |step| match client.ask(&Request::Transaction(database, Handle(0), step)) {
        Ok(Answer::Transaction(reply)) => reply,
        other => panic!("{other:?}"),
    };
    let (abandoned, id, snapshot, page_size) = (CommitId(1), CommitId(2), SNAPSHOT, PageSize::default());
    let batch =
        |attempt, number| Step::Stage(Batch { attempt, number, snapshot, page_size, pages: Vec::new() });
    let footprint = Footprint { snapshot, page_size, ..Footprint::default() };
    let commit = Commit { id, epoch: Epoch(1), seen: None, footprint, writes: Vec::new(), batches: 1 };
    for next in [batch(id, 1), Step::Commit(commit)] {
        assert!(matches!(ask(batch(id, 0)), Reply::Staged));
        // As if it had been waiting for the pack store since before the client gave up on it.
        assert!(matches!(ask(batch(abandoned, 0)), Reply::Staged));
        assert!(matches!(ask(next), Reply::NotSaved(_)));
    }
}

#[test]
fn a_lookup_in_a_tree_that_is_its_own_child_comes_to_an_end() {
    let server = Guarded::start();
    let mut client = Raw::connect(&server.pagefold, Some(&server.keys.token("ours/*", "write")));
    let database = client.id_of("ours/shop");
    let mut ask = |step| match client.ask(&Request::Transaction(database, Handle(0), step)) {
        Ok(Answer::Transaction(reply)) => reply,
        other => panic!("{other:?}"),
    };
    let root = PageNo(2);
    let Reply::Page(Some(before)) = ask(Step::Fetch { snapshot: SNAPSHOT, page: root }) else { panic!() };
    let cycle = Interior { tree: Tree::Table, children: vec![root, root], dividers: vec![&[1]] };
    let writes = vec![(root, Delta::between(&before.content, &cycle.to_page(4096).unwrap()))];
    let footprint = Footprint {
        snapshot: SNAPSHOT,
        reads: [1, 2].into(),
        page_count: 2,
        exact: true,
        ..Footprint::default()
    };
    let commit = Commit { id: CommitId(1), epoch: Epoch(1), seen: None, footprint, writes, batches: 0 };
    let Reply::Saved { snapshot, .. } = ask(Step::Commit(commit)) else { panic!() };
    let key = [Value::Integer(1)].into_iter().collect();
    let lookups = vec![Lookup { tree: root, from: root, is_cached: false, key, table: None }];
    assert!(
        matches!(ask(Step::LookUp { snapshot: snapshot.version, lookups }), Reply::Pages(pages) if pages.len() == 1)
    );
}

/// Gives a leaf of `ours/shop` this many pointers to its one cell.
fn repeat_cell(server: &Guarded, token: &str, root: PageNo, count: u8) {
    let mut client = Raw::connect(&server.pagefold, Some(token));
    let database = client.id_of("ours/shop");
    let mut ask = |step| match client.ask(&Request::Transaction(database, Handle(0), step)) {
        Ok(Answer::Transaction(reply)) => reply,
        other => panic!("{other:?}"),
    };
    let begin = Step::Begin { at: At::Latest, seen: None, writer_hints: None, lookups: Vec::new() };
    let Reply::Begun { snapshot, epoch, .. } = ask(begin) else { panic!() };
    let (page_count, snapshot) = (snapshot.shape.page_count, snapshot.version);
    let Reply::Page(Some(before)) = ask(Step::Fetch { snapshot, page: root }) else { panic!() };
    let mut leaf = before.content.to_vec();
    leaf[4] = count;
    (1..count.into()).for_each(|at: usize| leaf.copy_within(8..10, 8 + 2 * at));
    let writes = vec![(root, Delta::between(&before.content, &leaf))];
    let footprint =
        Footprint { snapshot, reads: [1, root.0].into(), page_count, exact: true, ..Footprint::default() };
    let commit = Commit { id: CommitId(1), epoch, seen: None, footprint, writes, batches: 0 };
    assert!(matches!(ask(Step::Commit(commit)), Reply::Saved { .. }));
}

#[test]
fn rows_that_share_their_overflow_pages_cannot_make_diff_read_more_than_the_file_has() {
    let server = Guarded::start();
    let token = server.keys.token("ours/*", "write");
    server.open("ours/shop", &token).unwrap().run("UPDATE t SET a = zeroblob(100000)");
    assert!(server.command(&token, "diff ours/shop --from 2").unwrap().contains("1 updated"));
    repeat_cell(&server, &token, PageNo(2), 2);
    let complaint = server.command(&token, "diff ours/shop --from 2").unwrap_err();
    assert!(complaint.contains("page 3"), "{complaint}");
}

#[test]
fn nor_can_they_make_blame_read_the_file_once_for_each() {
    let server = Guarded::start();
    let token = server.keys.token("ours/*", "write");
    let db = server.open("ours/shop", &token).unwrap();
    db.run(
        "CREATE TABLE words(word TEXT COLLATE NOCASE, rest, PRIMARY KEY (word, rest)) WITHOUT ROWID;
         INSERT INTO words VALUES ('present', zeroblob(2000000))",
    );
    let blame = || server.command(&token, "blame ours/shop words absent 1").unwrap_err();
    assert!(blame().contains("has no row"), "{}", blame());
    let root = db.number("SELECT rootpage FROM sqlite_master WHERE name = 'words'");
    repeat_cell(&server, &token, PageNo(root as u32), 200);
    assert!(blame().contains("share the same pages"), "{}", blame());
}

#[test]
fn tables_that_share_one_tree_cannot_make_diff_read_the_file_once_for_each() {
    let server = Guarded::start();
    let token = server.keys.token("ours/*", "write");
    let db = server.open("ours/shop", &token).unwrap();
    db.run("UPDATE t SET a = zeroblob(2000000)");
    db.run(
        "PRAGMA writable_schema = ON;
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100)
         INSERT INTO sqlite_master SELECT 'table', 't' || i, 't' || i, 2, 'CREATE TABLE t' || i || '(a)' FROM n",
    );
    let complaint = server.command(&token, "diff ours/shop --from 2").unwrap_err();
    assert!(complaint.contains("share the same pages"), "{complaint}");
}

#[test]
fn an_unauthenticated_peer_can_neither_fill_a_buffer_nor_stay() {
    let server = Guarded::start();
    let (mut silent, mut wordy) =
        (Raw::connect(&server.pagefold, None), Raw::connect(&server.pagefold, None));
    wordy.socket.write_all(&[&(frame::MAX_BODY as u32).to_le_bytes()[..], &[1; 4]].concat()).unwrap();
    assert!(wordy.socket.write_all(&vec![0; frame::MAX_BODY - 1]).is_err());
    assert!(silent.is_closed_on());
}

#[test]
fn a_tenant_that_hoards_memory_is_cut_off_and_others_carry_on() {
    const CONNECTIONS: usize = 48;
    let server = Guarded::start();
    let token = server.keys.token("ours/*", "read");
    let almost_a_frame =
        [&(frame::MAX_BODY as u32).to_le_bytes()[..], &[1; 4], &vec![0; frame::MAX_BODY - 100]].concat();
    let mut hoard: Vec<_> = (0..CONNECTIONS).map(|_| Raw::connect(&server.pagefold, Some(&token))).collect();
    hoard.retain_mut(|client| client.socket.write_all(&almost_a_frame).is_ok());
    assert!(hoard.len() < CONNECTIONS);

    let theirs = server.open("theirs/shop", &server.keys.token("theirs/*", "write")).unwrap();
    theirs.run("INSERT INTO t VALUES (randomblob(3000000))");
}

#[test]
fn a_client_that_never_reads_its_answers_is_cut_off() {
    let server = Guarded::start();
    let mut client = Raw::connect(&server.pagefold, Some(&server.keys.token("ours/*", "read")));
    let request = Request::Transaction(client.id_of("ours/shop"), Handle(0), fetch());
    assert!((0..2_000_000).any(|_| client.send(1, &request).is_err()));
}

#[test]
fn a_short_message_cannot_stand_for_a_huge_list() {
    let server = Guarded::start();
    let mut client = Raw::connect(&server.pagefold, Some(&server.keys.token("ours/*", "read")));
    let route = Cluster::Route {
        database: client.id_of("ours/shop"),
        suspects: vec![String::new(); 1 << 20],
        chosen: false,
    };
    let _ = client.send(1, &Request::Cluster(route));
    assert!(client.is_closed_on());
}
