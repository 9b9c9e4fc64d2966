//! The extension of version 3 can leave a change out of a commit of rows, so a new owner validates it by pages.

use std::io::{Read, Write};
use std::net::TcpStream;

use pagefold_format::row::Value;
use pagefold_format::tree::{Action, BTree, Change};
use pagefold_format::{CommitId, Epoch, PageNo, Version, record};
use pagefold_protocol::admin::{self, Cluster};
use pagefold_protocol::frame::{self, Decoder};
use pagefold_protocol::rows::{PredicateLock, Rows};
use pagefold_protocol::transaction::{Answer as Reply, Commit, Footprint, Request as Step};
use pagefold_protocol::{Answer, Handle, ProtocolVersion, Request, Response};
use pagefold_tests::{MixedLoad, Pagefold, Release, Sql, output};

/// Sends one request as a client of `version`.
fn ask(server: &Pagefold, version: ProtocolVersion, request: &Request) -> Answer {
    let (mut greeting, mut decoder) = (frame::GREETING, Decoder::default());
    greeting[greeting.len() - 1] = version.0;
    let mut socket = TcpStream::connect(("127.0.0.1", server.port())).unwrap();
    socket.write_all(&[&greeting[..], &frame::encode(1, request).unwrap()].concat()).unwrap();
    loop {
        if let Some(frame) = decoder.frame::<Response>().unwrap() {
            return frame.message.unwrap();
        }
        let count = socket.read(decoder.space()).unwrap();
        assert_ne!(count, 0);
        decoder.filled(count);
    }
}

/// How many commits a database's owner has taken as rows.
fn row_commits(server: &Pagefold, name: &str) -> u64 {
    let report = server.command(&["hot", name]);
    let counts = report.lines().find_map(|line| line.strip_prefix("Commits: "));
    counts.map_or(0, |counts| counts.split(' ').next().unwrap().parse().unwrap())
}

#[test]
fn rows_and_predicate_locks_are_taken_only_from_a_client_of_version_4() {
    let server = Pagefold::serve();
    let db = server.open("shop");
    db.run("CREATE TABLE t(a); INSERT INTO t VALUES (1)");
    let open = Cluster::Open { name: "shop".parse().unwrap(), create: false, may_recall: false };
    let Answer::Admin(admin::Answer::Opened { database, .. }) =
        ask(&server, ProtocolVersion::V4, &Request::Cluster(open))
    else {
        panic!("it was not opened")
    };
    let snapshot = Version(db.version());
    let predicate_lock =
        PredicateLock { snapshot, reads: [1].into(), rows: Rows::default(), writes: Vec::new() };
    let footprint = Footprint { snapshot, reads: [1].into(), ..Footprint::default() };
    let commit =
        Commit { id: CommitId(1), epoch: Epoch(1), seen: None, footprint, writes: Vec::new(), batches: 0 };
    let record = record::encode([Value::Integer(2)]);
    let changes = vec![Change { tree: BTree::table(PageNo(2)), action: Action::Insert, rowid: 2, record }];

    for step in [
        Step::PredicateLock(predicate_lock.into()),
        Step::CommitRows(commit, Rows { changes, ..Rows::default() }),
    ] {
        let request = Request::Transaction(database, Handle(0), step);
        let is_lost =
            |version| matches!(ask(&server, version, &request), Answer::Transaction(Reply::Lost(_)));
        assert_eq!([ProtocolVersion::V3, ProtocolVersion::V4].map(is_lost), [true, false]);
    }
    assert_eq!(db.number("SELECT count(*) FROM t"), 2);
}

#[test]
fn the_extension_of_version_3_is_told_to_use_pages_and_still_works() {
    let Some(old) = Release::earlier(ProtocolVersion::V3) else { return };
    let script = "CREATE TABLE t(id INTEGER PRIMARY KEY, a); INSERT INTO t(a) VALUES (1);
        INSERT INTO t(a) VALUES (2) RETURNING id; UPDATE t SET a = 3 WHERE id = 1; SELECT sum(a) FROM t";
    let current = Release::current();
    for (server, client, uses_rows) in
        [(&old, &old, true), (&current, &old, false), (&current, &current, true)]
    {
        let server = Pagefold::serve_release(server, &["--force-rows"]);
        let load = format!(".load {}", client.extension.display());
        let arguments = [":memory:", &load, ".open file:shop?vfs=pagefold", script];
        assert_eq!(output(server.client("sqlite3").args(arguments)).trim(), "2\n5");
        assert_eq!(row_commits(&server, "shop") > 0, uses_rows);
    }
}

#[test]
fn old_writers_by_pages_and_new_ones_by_rows_are_serializable_together() {
    let Some(old) = Release::earlier(ProtocolVersion::V3) else { return };
    let server = Pagefold::serve_with(&["--force-rows"]);
    let mut load = MixedLoad::start(&old, &server.url, &["shop"]);
    for validation in ["rows", "columns"] {
        server.command(&["set", "shop", "validation", validation]);
        (0..10).for_each(|_| load.progress());
    }
    load.check();
}
