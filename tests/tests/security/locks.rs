//! The exclusive lock has no time limit, so whoever waits for its holder must take nothing from other databases.

use std::iter::repeat_n;
use std::thread;

use pagefold_format::tree::{Action, BTree, Change};
use pagefold_format::{CommitId, PageNo};
use pagefold_protocol::rows::Rows;
use pagefold_protocol::transaction::{Answer as Reply, Commit, Footprint, Request as Step};
use pagefold_protocol::{Answer, Handle, Request};
use pagefold_tests::Sql;

use crate::guarded::Guarded;
use crate::raw::Raw;

/// Locks a new database, and has commits wait for that, each of which deletes so many rows.
fn queue_behind_lock(server: &Guarded, name: &str, commits: impl Iterator<Item = i64>) -> Raw {
    let token = server.keys.token("ours/*", "write");
    server.open(name, &token).unwrap().run("CREATE TABLE t(a)");
    let mut client = Raw::connect(&server.pagefold, Some(&token));
    let database = client.id_of(name);
    let request = |writer, step| Request::Transaction(database, Handle(writer), step);
    let locked = client.ask(&request(0, Step::Lock { seen: None, position: None }));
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
