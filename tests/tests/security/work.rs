//! Requests whose keys are chosen to be dear to compare. A server counts that work, and stops when it is too much.

use std::io::Write;
use std::net::Shutdown;
use std::thread;

use pagefold_format::collation::Encoding;
use pagefold_format::row::Value;
use pagefold_format::search::Datum;
use pagefold_format::tree::{BTree, Collation, Column, KeyRange, Projection};
use pagefold_format::{DatabaseId, PageNo, Version};
use pagefold_protocol::admin::{self, Manage};
use pagefold_protocol::audit::{Finding, Inquiry, Trace};
use pagefold_protocol::rows::{Acquire, LockMode, MOST_NEEDS, Need, Needs, PredicateLock, RangeRead, Rows};
use pagefold_protocol::transaction::{Answer as Reply, Lookup, Request as Step, Table};
use pagefold_protocol::{Answer, Handle, Refusal, Request, frame};
use pagefold_tests::*;

use crate::guarded::Guarded;
use crate::raw::Raw;
use crate::rows::digest_of_nothing;

const ROOT: PageNo = PageNo(2);
/// With these many writers, a tree has nearly as many locks as it may.
const HOARDERS: u32 = 60;
/// Keys that are the same for this many bytes are as dear as a lock's may be.
const LONG: usize = 490;

/// A client of this release, with a database whose one table is sorted by a text.
struct Attacker {
    server: Guarded,
    client: Raw,
    database: DatabaseId,
    head: Version,
}

impl Attacker {
    fn start(access: &str, statements: &str) -> Self {
        let server = Guarded::start_with(&["--turn-lease=60s", "--metrics=+1"]);
        let db = server.open("ours/evil", &server.keys.token("ours/*", "write")).unwrap();
        db.run(&format!("CREATE TABLE t(k TEXT COLLATE NOCASE PRIMARY KEY, n) WITHOUT ROWID; {statements}"));
        let mut client = Raw::connect(&server.pagefold, Some(&server.keys.token("ours/*", access)));
        Self { database: client.id_of("ours/evil"), head: Version(db.version()), client, server }
    }

    /// Follows a key of this length back, and returns the oldest version that the answer reaches.
    fn blame(&mut self, length: usize) -> Result<Version, Refusal> {
        let sort = Column { collation: Collation::NoCase, is_descending: false };
        let trace = Trace {
            root: ROOT,
            key: vec![(Datum::Text(b"0\0".repeat(length / 2)), sort)],
            table: None,
            encoding: Encoding::Utf16Le,
            reserved_bytes: 0,
            newest: self.head,
            oldest: Version(2),
        };
        match self.client.ask(&Request::Manage(self.database, Manage::Inquire(Inquiry::Trace(trace))))? {
            Answer::Admin(admin::Answer::Finding(Finding::Trace(states))) => Ok(states.last().unwrap().0),
            other => panic!("{other:?}"),
        }
    }

    /// Whether a writer gets what it asks for without waiting.
    fn gets_at_once(&mut self, writer: u32, step: Step) -> bool {
        let [request, give_up] =
            [step, Step::GiveUp].map(|it| Request::Transaction(self.database, Handle(writer), it));
        self.client.send(1, &request).unwrap();
        self.client.send(0, &give_up).unwrap();
        match self.client.receive().unwrap() {
            Ok(Answer::Transaction(Reply::Acquired { .. } | Reply::PredicateLocked)) => true,
            Ok(Answer::Transaction(Reply::Lost(_))) => false,
            other => panic!("{other:?}"),
        }
    }

    fn lock(&mut self, writer: u32, keys: Vec<Need>) -> bool {
        let acquire = Acquire {
            needs: Needs { keys, ..Needs::default() },
            snapshot: self.head,
            seen: None,
            reads: [1].into(),
            ranges: Vec::new(),
            changed: Vec::new(),
            ceiling: u32::MAX,
            losses: 0,
        };
        self.gets_at_once(writer, Step::Acquire(acquire.into()))
    }

    fn predicate_lock(&mut self, writer: u32, writes: Vec<Need>) -> bool {
        let digest = digest_of_nothing();
        let read = |it: &Need| RangeRead {
            tree: it.tree.clone(),
            range: it.range.clone(),
            projection: Projection::Rows,
            digest,
        };
        let rows = Rows { ranges: writes.iter().map(read).collect(), ..Rows::default() };
        let predicate_lock = PredicateLock { snapshot: self.head, reads: [1].into(), rows, writes };
        self.gets_at_once(writer, Step::PredicateLock(predicate_lock.into()))
    }
}

/// As many keys as a request may have, which only this writer uses. All have the same first `alike` bytes.
fn keys_of(writer: u32, alike: usize) -> Vec<Need> {
    let order = [Column { collation: Collation::NoCase, is_descending: false }].into_iter().collect();
    let tree = BTree { root: ROOT, order };
    let need = |number| {
        let text = format!("{}{writer:03}{number:03}", "a".repeat(alike));
        let range = KeyRange::prefix([Value::Text(text.as_bytes())]);
        Need { tree: tree.clone(), range, lock: Some(LockMode::Exclusive.into()), leads_to: None }
    };
    (0..MOST_NEEDS).map(need).collect()
}

#[test]
fn blame_counts_the_bytes_of_its_key_at_every_comparison() {
    let history =
        format!("INSERT INTO t VALUES ('a', 0), ('b', 0); {}", "UPDATE t SET n = n + 1;".repeat(300));
    let mut attacker = Attacker::start("read", &history);
    assert_eq!(attacker.blame(10), Ok(Version(2)));
    assert!(attacker.blame(1 << 20).unwrap() > Version(200), "it followed a long key through every commit");
    assert!(matches!(attacker.blame(8 << 20), Err(Refusal::Invalid(_))));
    attacker.server.check_neighbour();
}

#[test]
fn a_request_is_not_compared_with_every_lock_if_that_is_too_much_work() {
    for (alike, is_compared_with_all) in [(0, true), (LONG, false)] {
        let mut attacker = Attacker::start("write", "");
        assert!((0..HOARDERS).all(|writer| attacker.lock(writer, keys_of(writer, alike))));
        // Only its last key is taken. A lock is advice, so it is granted if the search for that is cut short.
        let mut keys = keys_of(HOARDERS, alike);
        keys[MOST_NEEDS - 1] = keys_of(0, alike).remove(0);
        assert_eq!(attacker.lock(HOARDERS, keys), !is_compared_with_all);
        attacker.server.check_neighbour();
    }
}

#[test]
fn a_predicate_lock_is_not_given_if_it_is_too_much_work_to_compare_with_the_others() {
    for (alike, are_all_given) in [(0, true), (LONG, false)] {
        let mut attacker = Attacker::start("write", "");
        assert_eq!(
            (0..HOARDERS).all(|writer| attacker.predicate_lock(writer, keys_of(writer, alike))),
            are_all_given
        );
        attacker.server.check_neighbour();
    }
}

#[test]
fn a_long_request_of_any_kind_counts_against_its_tenant() {
    let mut attacker = Attacker::start("read", "");
    let count = |server: &Guarded| {
        let metrics = server.pagefold.monitor("/metrics");
        metrics
            .lines()
            .find_map(|line| line.strip_prefix("pagefold_long_requests_total ")?.parse::<u64>().ok())
    };
    // No work budget counts the decoding of a message, which here goes byte by byte.
    let before = count(&attacker.server);
    attacker.blame(15 << 20).ok();
    assert!(count(&attacker.server) > before);
}

#[test]
fn a_client_whose_tenant_is_held_back_still_hears_from_the_server() {
    let Attacker { server, database, head, .. } = Attacker::start("read", "");
    let table = Some(Table { root: ROOT, cached: vec![ROOT; 16_384] });
    let lookup = Lookup { tree: ROOT, from: ROOT, is_cached: false, key: Default::default(), table };
    let step = Step::LookUp { snapshot: head, lookups: vec![lookup; 900] };
    let long = frame::encode(2, &Request::Transaction(database, Handle(0), step)).unwrap();
    let token = server.keys.token("ours/*", "read");
    let mut clients = [(); 4].map(|()| Raw::connect(&server.pagefold, Some(&token)));
    thread::scope(|scope| {
        for mut socket in clients.each_ref().map(|client| client.socket.try_clone().unwrap()) {
            let long = &long;
            scope.spawn(move || (0..100).try_for_each(|_| socket.write_all(long)));
        }
        let sign = clients[0].receive_under(frame::ONE_WAY);
        clients.iter().for_each(|client| _ = client.socket.shutdown(Shutdown::Both));
        sign.unwrap().unwrap();
    });
}
