//! Limits on what a token may store. The server enforces them, so they hold for any client.

use std::thread;

use pagefold_protocol::admin::Cluster;
use pagefold_protocol::rows::{PredicateLock, Rows};
use pagefold_protocol::transaction::{Answer as Reply, Request as Step};
use pagefold_protocol::{Refusal, Request};
use pagefold_tests::*;
use rusqlite::Connection;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};

use crate::guarded::{Guarded, Keys, eventually};
use crate::lines::Writers;
use crate::raw::Raw;

fn token_with(keys: &Keys, limit: &str) -> String {
    keys.sign("first", &["--database", "ours/*", "--access", "admin", limit])
}

/// Why a statement, which must fail, did.
#[track_caller]
fn complaint(db: &Connection, sql: &str) -> String {
    db.execute_batch(sql).unwrap_err();
    db.query_row("PRAGMA pagefold_error", [], |row| row.get(0)).unwrap()
}

#[test]
fn a_database_stops_growing_at_its_limit_and_stays_usable() {
    let server = Guarded::start_with(&["--max-database-size=1MiB"]);
    let db = server.open("ours/shop", &server.keys.token("ours/*", "write")).unwrap();
    db.run("INSERT INTO t VALUES (randomblob(800000))");
    // One that is sent whole, and one that is staged.
    for size in [300_000, 3_000_000] {
        assert!(
            complaint(&db, &format!("INSERT INTO t VALUES (randomblob({size}))"))
                .contains("limit of 1.0 MiB")
        );
    }
    let larger = server.open("ours/shop", &token_with(&server.keys, "--max-database-size=5MiB")).unwrap();
    larger.run("INSERT INTO t VALUES (randomblob(3000000))");
    db.run("DELETE FROM t WHERE rowid > 1; INSERT INTO t VALUES (randomblob(2000000))");
    assert_eq!(db.query_row("SELECT count(*) FROM t", [], |row| row.get(0)), Ok(2));
}

#[test]
fn at_the_limit_a_statement_fails_before_its_first_row_or_is_saved() {
    let server = Guarded::start_with(&["--max-database-size=1MiB"]);
    let db = server.open("ours/shop", &server.keys.token("ours/*", "write")).unwrap();
    let add =
        || db.query_row("INSERT INTO t VALUES (randomblob(300000)) RETURNING rowid", [], |row| row.get(0));
    let given: Vec<i64> = (0..6).map_while(|_| add().ok()).collect();
    assert_eq!(given.len(), 4);
    assert_eq!(db.query_row("SELECT max(rowid) FROM t", [], |row| row.get(0)), Ok(given[3]));
    db.run("DELETE FROM t");
    add().unwrap();
}

#[test]
fn a_statement_that_would_go_far_past_the_limit_fails_before_its_first_row() {
    let server = Guarded::start_with(&["--max-database-size=1MiB"]);
    let db = server.open("ours/shop", &server.keys.token("ours/*", "write")).unwrap();
    let count = || db.number("SELECT count(*) FROM t");
    let before = count();
    db.query_row("INSERT INTO t VALUES (zeroblob(80000000)) RETURNING rowid", [], |_| Ok(())).unwrap_err();
    assert_eq!(count(), before);
}

#[test]
fn a_row_that_is_given_far_past_the_limit_is_saved_and_no_further_one_is_given() {
    let server = Guarded::start_with(&["--max-database-size=1MiB"]);
    let refuse_pragmas = |context: AuthContext<'_>| match context.action {
        AuthAction::Pragma { .. } => Authorization::Deny,
        _ => Authorization::Allow,
    };
    let cases = ["PRAGMA cache_size = -200000", "ATTACH '' AS other; PRAGMA other.cache_spill = OFF"];
    for (number, settings) in cases.into_iter().enumerate() {
        let mut db = server.open(&format!("ours/{number}"), &server.keys.token("ours/*", "write")).unwrap();
        db.run(&format!("CREATE TABLE big(a); {settings}"));
        db.authorizer(Some(refuse_pragmas)).unwrap();
        let add = |bytes| {
            db.query_row("INSERT INTO big VALUES (zeroblob(?1)) RETURNING rowid", [bytes], |_| Ok(()))
        };
        add(70 << 20).unwrap();
        assert_eq!(db.number("SELECT count(*) FROM big"), 1, "{settings}");
        add(10).unwrap_err();
        db.execute_batch("INSERT INTO big VALUES (zeroblob(100000))").unwrap_err();
    }
}

#[test]
fn the_limit_on_history_bounds_what_a_holder_adds_past_the_limit_on_size() {
    let server = Guarded::start_with(&["--max-database-size=1MiB", "--max-history-size=1MiB"]);
    let db = server.open("ours/shop", &server.keys.token("ours/*", "write")).unwrap();
    db.run("PRAGMA cache_spill = OFF");
    db.execute_batch("INSERT INTO t VALUES (zeroblob(70 << 20)) RETURNING rowid").ok();
    let other = server.open("ours/shop", &server.keys.token("ours/*", "write")).unwrap();
    assert_eq!(other.number("SELECT count(*) FROM t WHERE length(a) > 100"), 0);
}

#[test]
fn a_holder_cannot_pass_the_limit_by_more_than_the_margin_with_pages_that_it_does_not_write() {
    let server = Guarded::start_with(&["--max-database-size=1MiB"]);
    let mut writer = Writers::connect(&server, &server.keys.token("ours/*", "write"));
    let mut grows = || {
        writer.ask(Step::Lock { seen: None, position: None, is_reclaimable: true }).unwrap();
        let mut commit = writer.commit(0);
        (commit.footprint.reads, commit.footprint.exact) = ([1].into(), true);
        commit.footprint.page_count += 10_000;
        let Ok(Reply::Saved { snapshot, .. }) = writer.ask(Step::Commit(commit)) else { return false };
        writer.snapshot = snapshot;
        true
    };
    assert_eq!([grows(), grows()], [true, false]);
}

#[test]
fn what_another_statement_writes_far_past_the_limit_does_not_cost_a_row_that_is_out() {
    let server = Guarded::start_with(&["--max-database-size=1MiB"]);
    let db = server.open("ours/shop", &server.keys.token("ours/*", "write")).unwrap();
    let mut add = db.prepare("INSERT INTO t VALUES ('first') RETURNING rowid").unwrap();
    let mut rows = add.raw_query();
    rows.next().unwrap().unwrap();
    db.run("INSERT INTO t VALUES (zeroblob(70 << 20))");
    drop(rows);
    assert_eq!(db.number("SELECT count(*) FROM t WHERE a = 'first'"), 1);
}

#[test]
fn rows_that_are_out_are_saved_though_together_they_go_far_past_the_limit() {
    let server = Guarded::start_with(&["--max-database-size=1MiB", "--force-rows", "--turn-lease=60s"]);
    let open = || server.open("ours/shop", &server.keys.token("ours/*", "write")).unwrap();
    let writers: Vec<_> = (0..40).map(|_| open()).collect();
    let columns: Vec<_> = (0..500).map(|it| format!("c{it}")).collect();
    writers[0].run(&format!("CREATE TABLE wide(id INTEGER PRIMARY KEY, {})", columns.join(", ")));
    let add = format!("INSERT INTO wide VALUES (?1{}) RETURNING id", ", ?2".repeat(columns.len()));
    for (db, id) in writers.iter().flat_map(|db| [db; 4]).zip(1000..) {
        db.query_row(&add, (id, 0), |_| Ok(())).unwrap();
    }
    let mut statements: Vec<_> = writers.iter().map(|db| db.prepare(&add).unwrap()).collect();
    let mut open_rows = Vec::new();
    for (statement, id) in statements.iter_mut().zip(1..) {
        let mut rows = statement.query((id, vec![1u8; 4000])).unwrap();
        rows.next().unwrap().unwrap();
        open_rows.push(rows);
    }
    drop(open_rows);
    assert_eq!(open().number("SELECT count(*) FROM wide WHERE length(c499) = 4000"), 40);
}

#[test]
fn a_row_that_is_out_is_saved_though_the_history_passes_its_limit_meanwhile() {
    let server = Guarded::start();
    let token = token_with(&server.keys, "--max-history-size=1MB");
    let db = server.open("ours/shop", &token).unwrap();
    db.run(&"UPDATE t SET a = randomblob(400000);".repeat(4));
    let mut update = db.prepare("UPDATE t SET a = 7 RETURNING a").unwrap();
    let mut rows = update.raw_query();
    rows.next().unwrap().unwrap();
    server.command(&token, "gc ours/shop").unwrap();
    drop(rows);
    assert_eq!(db.number("SELECT a FROM t"), 7);
    assert!(complaint(&db, "UPDATE t SET a = 1 RETURNING a").contains("history is over its limit"));
}

#[test]
fn a_statement_that_is_refused_at_the_limit_keeps_no_lock_beside_an_open_query() {
    let server = Guarded::start_with(&["--max-database-size=1MiB"]);
    let [db, other] =
        [(); 2].map(|()| server.open("ours/shop", &server.keys.token("ours/*", "write")).unwrap());
    let add = || db.query_row("INSERT INTO t VALUES (randomblob(1200000)) RETURNING rowid", [], |_| Ok(()));
    add().unwrap();
    let mut query = db.prepare("SELECT rowid FROM t").unwrap();
    let mut rows = query.raw_query();
    rows.next().unwrap();
    add().unwrap_err();
    other.run("DELETE FROM t");
}

#[test]
fn a_history_that_is_over_its_limit_takes_no_more_commits() {
    let server = Guarded::start();
    let token = token_with(&server.keys, "--max-history-size=1MB");
    let db = server.open("ours/shop", &token).unwrap();
    db.run(&"UPDATE t SET a = randomblob(400000);".repeat(4));
    server.command(&token, "gc ours/shop").unwrap();
    assert!(complaint(&db, "UPDATE t SET a = 1").contains("history is over its limit"));
    server.check_neighbour();
}

#[test]
fn and_takes_them_again_once_its_history_has_expired_however_little_that_frees() {
    let server = Guarded::start();
    let token = token_with(&server.keys, "--max-history-size=2MB");
    let db = server.open("ours/shop", &token).unwrap();
    db.run("CREATE TABLE big AS SELECT randomblob(1800000)");
    db.run(&"UPDATE t SET a = randomblob(130000);".repeat(2));
    server.command(&token, "gc ours/shop").unwrap();
    assert!(complaint(&db, "DELETE FROM big").contains("history is over its limit"));
    server.command(&token, "retention ours/shop 1s").unwrap();
    eventually(|| db.execute_batch("DELETE FROM big").is_ok());
}

#[test]
fn and_once_its_rows_have_been_thinned_out_to_fit() {
    let server = Guarded::start();
    let token = server.keys.token("ours/*", "admin");
    let db = server.open("ours/shop", &token).unwrap();
    db.run(
        "PRAGMA secure_delete = ON; CREATE TABLE big AS WITH RECURSIVE c(i) AS
            (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 3000) SELECT randomblob(1000) AS a FROM c;
        UPDATE big SET a = randomblob(1000)",
    );
    server.command(&token, "retention ours/shop 1s").unwrap();
    let collect = || server.command(&token, "gc ours/shop").unwrap();
    // The first load is garbage, so a base takes its place.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    (0..2).for_each(|_| drop(collect()));
    let tight = server.open("ours/shop", &token_with(&server.keys, "--max-history-size=2850KB")).unwrap();
    assert!(complaint(&tight, "UPDATE t SET a = 3").contains("history is over its limit"));
    db.run("DELETE FROM big WHERE rowid % 6 = 0");
    eventually(|| {
        collect();
        tight.execute_batch("UPDATE t SET a = 3").is_ok()
    });
}

#[test]
fn a_history_that_is_over_its_limit_ends_no_readers_snapshot() {
    for scope in ["*", "ours/*"] {
        let server = Guarded::start();
        let token = server.keys.token("ours/*", "admin");
        let collect = || server.command(&token, "gc ours/shop").unwrap();
        let db = server.open("ours/shop", &token).unwrap();
        db.run("CREATE TABLE big AS SELECT randomblob(300000) AS a");
        collect();
        let auditor = server.open("ours/shop", &server.keys.token(scope, "read")).unwrap();
        auditor.run("BEGIN; SELECT count(*) FROM sqlite_schema");
        server.command(&token, "retention ours/shop 1s").unwrap();
        db.run("UPDATE t SET a = 2; UPDATE big SET a = randomblob(300001)");
        let tight = server.open("ours/shop", &token_with(&server.keys, "--max-history-size=100KB")).unwrap();
        assert!(complaint(&tight, "UPDATE t SET a = 3").contains("history is over its limit"));
        (0..2).for_each(|_| drop(collect()));
        assert_eq!(auditor.number("SELECT length(hex(big.a)) + t.a FROM big, t"), 600_001);
    }
}

#[test]
fn a_token_adds_databases_only_up_to_its_limit() {
    let server = Guarded::start_with(&["--max-databases=2"]);
    let token = server.keys.token("ours/*", "admin");
    server.open("ours/second", &token).unwrap();
    assert!(server.open("ours/third", &token).is_err());
    assert!(
        server.command(&token, "fork ours/shop ours/third").unwrap_err().contains("limit of 2 databases")
    );
    server.open("ours/second", &token).unwrap();

    server.command(&token, "drop ours/second").unwrap();
    server.command(&token, "fork ours/shop ours/third").unwrap();
    server.open("ours/fourth", &token_with(&server.keys, "--max-databases=3")).unwrap();
    server.open("ours/fifth", &server.keys.token("*", "write")).unwrap();
}

#[test]
fn undrop_replaces_nothing_unless_that_makes_room_under_the_limit() {
    let server = Guarded::start_with(&["--max-databases=1"]);
    let [tight, roomy] = [1, 2].map(|most| token_with(&server.keys, &format!("--max-databases={most}")));
    server.open("ours/second", &roomy).unwrap();
    server.command(&roomy, "drop ours/second").unwrap();
    server.command(&roomy, "fork ours/shop ours/second").unwrap();
    assert!(server.command(&tight, "undrop ours/second --replace").unwrap_err().contains("limit of 1"));
    server.command(&tight, "info ours/second").unwrap();
    server.command(&roomy, "undrop ours/second --replace").unwrap();
}

#[test]
fn racing_through_several_servers_does_not_pass_that_limit() {
    const LIMIT: usize = 300;
    let (keys, packs) = (Keys::new(), tempfile::tempdir().unwrap());
    let packs = format!("--packs={}", packs.path().display());
    let cluster = Pagefold::cluster(&[&packs, &keys.option("--token-keys", "trusted")]);
    let token = token_with(&keys, &format!("--max-databases={LIMIT}"));
    let race = |racer: u16| {
        let mut client = Raw::connect_to(&format!("127.0.0.1:{}", cluster.port() + racer % 3), Some(&token));
        for number in 0.. {
            let name = format!("ours/{racer}-{number}").parse().unwrap();
            let open = Request::Cluster(Cluster::Open { name, create: true, may_recall: false });
            if let Err(Refusal::Denied(_)) = client.ask(&open) {
                return;
            }
        }
    };
    thread::scope(|scope| (0..6).for_each(|racer| drop(scope.spawn(move || race(racer)))));
    let listed = output(cluster.client(binary()).env("PAGEFOLD_TOKEN", &token).args(["list", "--json"]));
    assert_eq!(listed.matches("ours/").count(), LIMIT);
}

#[test]
fn the_margin_of_a_predicate_lock_is_given_once() {
    let server = Guarded::start_with(&["--max-database-size=1MiB", "--turn-lease=60s"]);
    let mut writer = Writers::connect(&server, &server.keys.token("ours/*", "write"));
    let mut grows = || {
        let (snapshot, reads) = (writer.snapshot.version, [1].into());
        let wanted = PredicateLock { snapshot, reads, rows: Rows::default(), writes: Vec::new() };
        writer.ask(Step::PredicateLock(wanted.into())).unwrap();
        let mut commit = writer.commit(0);
        (commit.footprint.reads, commit.footprint.exact) = ([1].into(), true);
        commit.footprint.page_count += 4000;
        let Ok(Reply::Saved { snapshot, .. }) = writer.ask(Step::Commit(commit)) else { return false };
        writer.snapshot = snapshot;
        true
    };
    assert_eq!([grows(), grows()], [true, false]);
}

#[test]
fn a_scope_that_has_filled_its_part_of_the_log_can_still_drop() {
    let server = Guarded::start();
    let token = token_with(&server.keys, "--max-history-size=300");
    eventually(|| {
        server.command(&token, "retention ours/shop 1h").is_err_and(|why| why.contains("cluster's log"))
    });
    server.command(&token, "drop ours/shop --yes").unwrap();
    server.command(&token, "drop ours/shop --forever --yes").unwrap();
}
