//! What a follower has, and what it refuses.

use std::process::Command;

use pagefold_tests::{Following, Pagefold, Sql, binary, connect};

use super::{assert_fails, assert_read_only, attempt, commits, json, now, run, verify};
use crate::copies::{copy_running, restart_on};
use crate::eventually;

/// Commits of every shape: small, staged, freeing, shrinking, and with a new page size.
const ODD_COMMITS: &str = "
    CREATE TABLE t(a, b); CREATE INDEX by_a ON t(a);
    WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 3000) INSERT INTO t SELECT i, randomblob(1900) FROM n;
    UPDATE t SET a = -a WHERE a % 50 = 0;
    DELETE FROM t WHERE a > 100;
    INSERT INTO t VALUES (0, randomblob(300000));
    VACUUM;
    INSERT INTO t VALUES (0, zeroblob(18000000));
    DELETE FROM t WHERE a = 0;
    PRAGMA page_size = 1024; PRAGMA auto_vacuum = FULL; VACUUM;
    PRAGMA pagefold_note = 'the end';
    DELETE FROM t WHERE a > 50;";

#[track_caller]
fn assert_same(source: &Pagefold, follower: &Pagefold, name: &str) {
    assert_eq!(commits(&source.url, name), commits(&follower.url, name));
    verify(&follower.url, name);
    follower.open(name).check();
}

#[test]
fn a_follower_has_the_same_history_whether_that_came_in_packs_from_memory_or_late() {
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    source.open("packed").run(ODD_COMMITS);
    run(&source.url, "gc packed");
    let [live, late, unfolded] = ["live", "late", "unfolded"].map(|name| source.open(name));
    unfolded.run("CREATE TABLE t(a)");
    let following = Following::start(&source.url, &follower.url);
    let copied = following.catch_up()["bytes_copied"].as_u64();
    assert_eq!(crate::admin(&source.url).activity("unfolded").unwrap().unfolded_commits, 1);
    live.run(ODD_COMMITS);
    run(&source.url, "fork packed fork --version 4 --same-tenant");
    source.open("fork").run("DELETE FROM t WHERE a < 0");
    let line = following.catch_up();
    assert_eq!((line["databases"].as_u64(), line["bytes_copied"].as_u64()), (Some(5), copied));
    drop(following);

    late.run(ODD_COMMITS);
    (0..300).for_each(|i| late.run(&format!("INSERT INTO t VALUES ({}, randomblob(90))", i * 7 % 50)));
    run(&source.url, "gc late");
    let reader = follower.open("late");
    assert_eq!(reader.number("SELECT count(*) FROM sqlite_schema"), 0);
    Following::start(&source.url, &follower.url).catch_up();
    assert_eq!(reader.number("SELECT count(*) FROM t"), late.number("SELECT count(*) FROM t"));
    for name in ["packed", "live", "late", "unfolded", "fork"] {
        assert_same(&source, &follower, name);
    }
}

#[test]
fn a_follower_serves_every_kind_of_read_and_refuses_every_kind_of_write() {
    let [source, mut follower] = [(); 2].map(|()| Pagefold::serve());
    let original = source.open("shop");
    original.run("CREATE TABLE t AS SELECT 1 AS a");
    let following = Following::start(&source.url, &follower.url);
    following.catch_up();
    for writers in ["many", "one"] {
        let db = connect(&format!("{}&writers={writers}", follower.uri("shop"))).unwrap();
        for write in [
            "INSERT INTO t VALUES (2)",
            "INSERT INTO t VALUES (2) RETURNING a",
            "BEGIN; SELECT * FROM t; UPDATE t SET a = 2; COMMIT",
            "BEGIN IMMEDIATE; UPDATE t SET a = 2; COMMIT",
            "BEGIN EXCLUSIVE; UPDATE t SET a = 2; COMMIT",
            "INSERT INTO t VALUES (randomblob(9000000))",
            "CREATE INDEX by_a ON t(a)",
            "VACUUM",
        ] {
            assert_read_only(&db, write);
            db.run("BEGIN; SELECT * FROM t");
            assert_eq!(db.number("SELECT sum(a) FROM t"), 1, "{write}");
            db.run("COMMIT");
        }
    }
    for change in ["create new", "fork shop new", "drop shop", "retention shop 1d", "set shop ids loose"] {
        assert_fails(&follower.url, change, "read-only follower");
    }
    assert!(run(&follower.url, "status").contains("with a lag of"));

    // An idle database's past can be read up to a moment ago, and never beyond what has come.
    let at = |follower: &Pagefold, time: &str| connect(&format!("{}&at={time}", follower.uri("shop")));
    let idle = now();
    eventually("that time had come", || at(&follower, &idle).is_ok());
    drop(following);
    original.run("INSERT INTO t VALUES (4)");
    let later = now();
    follower.kill();
    follower.start();
    assert!(at(&follower, &later).is_err());
    assert_eq!(at(&follower, &idle).unwrap().number("SELECT sum(a) FROM t"), 1);
    let _following = Following::start(&source.url, &follower.url);
    eventually("that time had come", || at(&follower, &later).is_ok());
    assert_eq!(at(&follower, &later).unwrap().number("SELECT sum(a) FROM t"), 5);
    assert_fails(&follower.url, "restore shop --at 1", "read-only");

    // Its backup is an ordinary one.
    let (third, backup) = (Pagefold::serve(), follower.path("backup"));
    run(&follower.url, &format!("backup --to {}", backup.display()));
    run(&third.url, &format!("recover --from {}", backup.display()));
    third.open("shop").run("INSERT INTO t VALUES (8)");
    assert_eq!(third.open("shop").number("SELECT sum(a) FROM t"), 13);
}

#[test]
fn a_follower_keeps_up_with_settings_holds_drops_and_names() {
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    let following = Following::start(&source.url, &follower.url);
    let shows = |name: &str, sum: Option<i64>| {
        let db = || connect(&format!("{}&mode=ro", follower.uri(name)));
        eventually("it followed", || {
            db().and_then(|it| it.query_row("SELECT sum(a) FROM t", [], |it| it.get(0))).ok() == sum
        });
    };
    for name in ["shop", "held"] {
        source.open(name).run("CREATE TABLE t AS SELECT 1 AS a");
    }
    following.catch_up();
    for change in ["retention held 3d", "set held ids loose", "hold held --until 2099-01-01"] {
        run(&source.url, change);
    }
    let policy = |url: &str| {
        let admin = crate::admin(url);
        (
            admin.info("held").unwrap().retention,
            admin.settings("held").unwrap(),
            admin.hold("held", None).unwrap(),
        )
    };
    eventually("it had the settings", || policy(&follower.url) == policy(&source.url));

    run(&source.url, "drop shop");
    shows("shop", None);
    assert_fails(&follower.url, "undrop shop", "read-only follower");
    source.open("shop").run("CREATE TABLE t AS SELECT 2 AS a");
    shows("shop", Some(2));
    run(&source.url, "undrop shop --replace");
    source.open("shop").run("INSERT INTO t VALUES (4)");
    shows("shop", Some(5));
    crate::admin(&source.url).drop("shop").unwrap();
    shows("shop", None);
    let dropped = json(&follower.url, "list --dropped");
    for each in [&dropped[0], &dropped[1]] {
        run(&follower.url, &format!("drop shop --forever --yes --id {}", each["id"].as_str().unwrap()));
    }
    assert_eq!(following.catch_up()["problems"], serde_json::json!([]));
}

#[test]
fn a_copy_is_made_afresh_if_it_is_too_late_but_never_unasked_if_it_has_what_the_source_has_lost() {
    let [mut source, follower] = [(); 2].map(|()| Pagefold::serve());
    let sum = |name| follower.open(name).number("SELECT sum(a) FROM t");
    for name in ["brief", "shop"] {
        source.open(name).run("CREATE TABLE t AS SELECT 1 AS a");
    }
    run(&source.url, "retention brief 1s");
    Following::start(&source.url, &follower.url).catch_up();
    source.open("brief").run("INSERT INTO t VALUES (2); INSERT INTO t VALUES (4)");
    eventually("it had expired", || attempt(&source.url, "verify brief --version 2").is_err());
    run(&source.url, "gc brief");
    copy_running(&source, &source.path("old"));
    source.open("shop").run("INSERT INTO t VALUES (2)");
    let following = Following::start(&source.url, &follower.url);
    following.catch_up();
    assert_eq!([sum("brief"), sum("shop")], [7, 3]);

    let old = source.path("old");
    restart_on(&mut source, &old);
    crate::copies::afresh(&source.url).run("INSERT INTO t VALUES (8); INSERT INTO t VALUES (16)");
    following.until(|line| line["problems"].to_string().contains("--replace-diverged"));
    assert_fails(&follower.url, "promote", "cannot catch up");
    assert_eq!(sum("shop"), 3);
    drop(following);
    let mut replace = Command::new(binary());
    replace.env("PAGEFOLD_URL", &follower.url).args(["follow", "--replace-diverged"]);
    Following::start_as(&mut replace, &source.url).catch_up();
    assert_eq!(sum("shop"), 25);
}

#[test]
fn a_drop_keeps_a_copy_that_has_what_the_source_has_lost() {
    let [mut source, follower] = [(); 2].map(|()| Pagefold::serve());
    let old = source.path("old");
    source.open("shop").run("CREATE TABLE t AS SELECT 1 AS a");
    Following::start(&source.url, &follower.url).catch_up();
    copy_running(&source, &old);
    source.open("shop").run("INSERT INTO t VALUES (2)");
    Following::start(&source.url, &follower.url).catch_up();
    let copy = crate::admin(&follower.url).info("shop").unwrap().listing.id;
    restart_on(&mut source, &old);
    run(&source.url, "promote --follower-was-not-promoted");
    crate::copies::afresh(&source.url).run("INSERT INTO t VALUES (8); INSERT INTO t VALUES (16)");
    run(&source.url, "drop shop");
    run(&follower.url, "promote");
    for (which, sum) in [(String::new(), 25), (format!(" --replace --id {copy}"), 3)] {
        run(&follower.url, &format!("undrop shop{which}"));
        assert_eq!(follower.open("shop").number("SELECT sum(a) FROM t"), sum);
    }
}

#[test]
fn only_an_empty_cluster_follows_and_only_the_one_source() {
    let [mut source, follower, other] = [(); 3].map(|()| Pagefold::serve());
    let follow = |source: &Pagefold| format!("follow --from {}", source.url);
    source.open("shop").run("CREATE TABLE t AS SELECT 1");
    assert_fails(&source.url, &follow(&source), "the same cluster");
    assert_fails(&source.url, &follow(&other), "only an empty cluster");
    assert_fails(&follower.url, "follow --from http://nowhere", "not a URL");
    assert_fails(&follower.url, "promote --source-is-down", "follows no other");
    let following = Following::start(&source.url, &follower.url);
    following.catch_up();
    assert_fails(&other.url, &follow(&source), "has another follower");
    assert_fails(&other.url, &follow(&follower), "is itself a follower");
    assert_fails(&follower.url, &follow(&other), "follows another");
    assert_fails(&follower.url, "promote --forget-follower", "is the follower");
    other.open("shop").run("CREATE TABLE t(a)");

    // An empty cluster at the source's address is no reason to drop anything, nor is it the one to fence.
    source.kill();
    std::fs::remove_dir_all(source.data()).unwrap();
    source.start();
    following.until(|line| line["problems"].to_string().contains("another cluster"));
    assert_fails(&follower.url, "promote", "another cluster");
    assert_eq!(follower.open("shop").number("SELECT * FROM t"), 1);
}
