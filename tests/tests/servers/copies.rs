//! A copy of a store has all of its original's ids, and gives the same versions and epochs out again. Nothing mixes the two.

use std::net::TcpListener;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::executor::block_on;
use pagefold_client::{Admin, At, Client, Connection as Line, Settings, Target};
use pagefold_format::Version;
use pagefold_server::{Config, Options};
use pagefold_store::{CommitStore, Entries, Op, Write};
use pagefold_tests::{Pagefold, Ports, Sql, WrongClock, binary, connect, extension, output};
use rusqlite::Connection;
use rustix::process::Signal;

use crate::rack::{Cable, Rack};
use crate::{admin, uri};

const SCHEMA: &str =
    "CREATE TABLE t(id INTEGER PRIMARY KEY, who); CREATE INDEX by_who ON t(who); CREATE TABLE visits(n);
    INSERT INTO t(who) VALUES ('ann')";

pub fn book(db: &Connection, who: &str) {
    db.run(&format!("INSERT INTO t(who) VALUES ('{who}')"));
}

pub fn booked(db: &Connection) -> String {
    db.text("SELECT group_concat(who) FROM (SELECT who FROM t ORDER BY id)")
}

pub fn with_ann(db: Connection) -> Connection {
    db.run(SCHEMA);
    db
}

/// A connection that shares no socket and no cache with those to the plain URL, as another process's would.
pub fn afresh(url: &str) -> Connection {
    connect(&format!("{}&token={}", uri("shop", url), fastrand::u64(..))).unwrap()
}

pub fn copy(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    output(Command::new("cp").arg("-aT").args([from, to]));
}

/// What a snapshot of a running server's disk has.
pub fn copy_running(pagefold: &Pagefold, to: &Path) {
    pagefold.signal(Signal::STOP);
    copy(&pagefold.data(), to);
    pagefold.signal(Signal::CONT);
}

pub fn restart_on(pagefold: &mut Pagefold, folder: &Path) {
    pagefold.stop();
    copy(folder, &pagefold.data());
    pagefold.start();
}

fn entries(rack: &Rack) -> Entries {
    block_on(rack.store.scan("a".into().."z".into(), 10_000)).unwrap()
}

fn put_back(rack: &Rack, entries: Entries) {
    let puts = entries.into_iter().map(|(key, value)| Op::Put(key, value)).collect();
    for ops in [vec![Op::Delete("a".into().."z".into())], puts] {
        block_on(rack.store.write(vec![Write { guards: Vec::new(), ops }])).unwrap();
    }
}

#[track_caller]
fn assert_refused(db: &Connection, sql: &str) {
    assert!(db.execute_batch(sql).is_err(), "{sql}");
    let why = db.text("PRAGMA pagefold_error");
    assert!(why.contains("put back from a copy"), "{why}");
}

#[test]
fn a_copy_of_a_running_server_never_leads_to_the_original() {
    let (original, mut rehearsal) = (Pagefold::serve(), Pagefold::serve());
    let real = with_ann(original.open("shop"));
    with_ann(original.open("archive"));
    copy_running(&original, &original.path("copy"));
    restart_on(&mut rehearsal, &original.path("copy"));

    // Older clients check nothing, so it must not even name the original.
    assert!(!rehearsal.command(&["status"]).contains(&original.port().to_string()));
    assert_eq!(admin(&rehearsal.url).info("shop").unwrap().owner, format!("127.0.0.1:{}", rehearsal.port()));
    rehearsal.command(&["drop", "archive", "--forever", "--yes"]);
    book(&rehearsal.open("shop"), "copy");
    assert_eq!(booked(&real), "ann");
    assert_eq!(booked(&original.open("archive")), "ann");
}

#[test]
fn a_copy_of_a_running_cluster_takes_the_databases_over_and_leaves_the_original_alone() {
    let (original, mut rehearsal) = (Rack::of(2), Rack::of(0));
    let real = with_ann(connect(&uri("shop", original.address(0))).unwrap());
    put_back(&rehearsal, entries(&original));
    copy_packs(&original, &rehearsal);
    rehearsal.add();

    let db = connect(&uri("shop", rehearsal.address(0))).unwrap();
    book(&db, "copy");
    book(&real, "bob");
    assert_eq!([booked(&real), booked(&db)], ["ann,bob", "ann,copy"]);
}

/// Leaves `use_it` with three commits that the server then loses, and has others make this many in their place.
fn lose_commits<T>(pagefold: &mut Pagefold, others: usize, use_it: impl FnOnce(&Pagefold) -> T) -> T {
    with_ann(afresh(&pagefold.url));
    pagefold.stop();
    let folder = pagefold.path("copy");
    copy(&pagefold.data(), &folder);
    pagefold.start();
    let db = pagefold.open("shop");
    ["bob", "cyd", "dee"].iter().for_each(|who| book(&db, who));
    let kept = use_it(pagefold);
    restart_on(pagefold, &folder);
    let other = afresh(&pagefold.url);
    book(&other, "eve");
    (1..others).for_each(|_| other.run("INSERT INTO visits VALUES (1)"));
    kept
}

fn warm(pagefold: &Pagefold) -> Connection {
    let db = pagefold.open("shop");
    assert_eq!(booked(&db), "ann,bob,cyd,dee");
    db
}

fn assert_goes_on(pagefold: &Pagefold) {
    let new = pagefold.open("shop");
    book(&new, "fay");
    assert_eq!([booked(&new), booked(&afresh(&pagefold.url))], ["ann,eve,fay"; 2]);
    afresh(&pagefold.url).check();
}

#[test]
fn connections_that_saw_a_lost_history_fail_for_good_and_new_ones_work() {
    // The new history is behind the old one, level with it, and ahead of it.
    for others in [1, 3, 5] {
        let mut pagefold = Pagefold::serve();
        let (reader, writer) = lose_commits(&mut pagefold, others, |it| (warm(it), warm(it)));
        assert_refused(&reader, "SELECT * FROM t");
        assert_goes_on(&pagefold);
        assert_refused(&writer, "INSERT INTO t(who) VALUES ('gil')");
        assert_refused(&reader, "SELECT * FROM t");
    }
}

#[test]
fn an_open_transaction_is_not_saved_in_another_history() {
    for (begin, rows) in [("BEGIN", 1), ("BEGIN IMMEDIATE", 1), ("BEGIN EXCLUSIVE", 1), ("BEGIN", 1000)] {
        let mut pagefold = Pagefold::serve();
        let db = lose_commits(&mut pagefold, 3, |pagefold| {
            let db = warm(pagefold);
            db.run(&format!(
                "{begin}; WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < {rows})
                 INSERT INTO t(who) SELECT hex(randomblob(1000)) FROM r"
            ));
            // A server that is asked to stop waits for those who have its locks.
            pagefold.signal(Signal::KILL);
            db
        });
        assert!(db.execute_batch("COMMIT").is_err(), "{begin}");
        assert_goes_on(&pagefold);
    }
}

#[test]
fn histories_are_told_apart_under_a_clock_that_is_behind_both() {
    let clock = WrongClock::right();
    let mut pagefold = clock.serve(&[]);
    with_ann(afresh(&pagefold.url));
    pagefold.stop();
    clock.set_ahead_by(-3600);
    let folder = pagefold.path("copy");
    copy(&pagefold.data(), &folder);
    pagefold.start();
    let db = pagefold.open("shop");
    book(&db, "bob");
    restart_on(&mut pagefold, &folder);
    book(&afresh(&pagefold.url), "eve");
    assert_refused(&db, "SELECT * FROM t");
}

#[test]
fn a_forked_child_does_not_take_what_its_parent_saw_into_another_history() {
    let mut pagefold = Pagefold::serve();
    with_ann(pagefold.open("shop"));
    pagefold.stop();
    let copied = pagefold.path("copy");
    copy(&pagefold.data(), &copied);
    let mut python = pagefold.client("/usr/bin/python3");
    python.args(["-c", include_str!("copies.py")]).args([extension(), binary(), pagefold.data(), copied]);
    output(&mut python);
}

#[test]
fn a_database_that_comes_back_over_the_same_link_is_compared_again() {
    let mut rack = Rack::of(1);
    with_ann(afresh(rack.address(0)));
    let (before, db) = (entries(&rack), connect(&uri("shop", rack.address(0))).unwrap());
    book(&db, "bob");
    assert_eq!(booked(&db), "ann,bob");

    rack.cable(0).cut.store(true, SeqCst);
    put_back(&rack, before);
    rack.add();
    let other = afresh(rack.address(1));
    ["eve", "fay"].iter().for_each(|who| book(&other, who));
    rack.cable(0).cut.store(false, SeqCst);
    crate::eventually("it moved back", || admin(rack.address(1)).move_to("shop", rack.address(0)).is_ok());
    assert_refused(&db, "SELECT * FROM t");
    assert_eq!(booked(&connect(&uri("shop", rack.address(0))).unwrap()), "ann,eve,fay");
}

#[test]
fn a_server_that_has_moved_with_its_folder_costs_no_connection_and_no_cache() {
    let mut pagefold = Pagefold::serve();
    let db = with_ann(pagefold.open("shop"));
    booked(&db);
    let folder = pagefold.path("copy");
    copy_running(&pagefold, &folder);
    restart_on(&mut pagefold, &folder);
    let misses = db.stat("cache_misses");
    assert_eq!((booked(&db), db.stat("cache_misses")), ("ann".into(), misses));
    // Only the first step after a new link is preceded by a comparison.
    let round_trips = db.stat("round_trips");
    assert_eq!((booked(&db), db.stat("round_trips")), ("ann".into(), round_trips + 1));
    book(&db, "bob");
}

/// Adds a server that collects as soon as it is asked to.
fn add_prompt(rack: &mut Rack) {
    rack.add_with(Options { pin_grace: Duration::ZERO, ..Options::default() });
}

pub fn collect(url: &str, version: u64) {
    admin(url).set_retention("shop", Duration::from_secs(1)).unwrap();
    crate::eventually("the version was collected", || {
        admin(url).collect("shop").unwrap();
        let target =
            Target { name: "shop".into(), at: At::Version(Version(version)), create: false, read_only: true };
        Line::open(Client::new(Settings::new(url)).unwrap(), target).is_err()
    });
}

#[test]
fn a_connection_that_was_idle_for_longer_than_history_is_kept_goes_on_without_its_cache() {
    let mut rack = Rack::of(0);
    (0..2).for_each(|_| add_prompt(&mut rack));
    let (url, db) = (rack.address(0), with_ann(connect(&uri("shop", rack.address(0))).unwrap()));
    let (second, other) = (connect(&uri("shop", url)).unwrap(), afresh(url));
    assert_eq!([booked(&db), booked(&second)], ["ann"; 2]);
    ["bob", "cyd"].iter().for_each(|who| book(&other, who));
    admin(url).move_to("shop", rack.address(1 - rack.owner("shop"))).unwrap();
    collect(url, db.version());
    book(&db, "dee");
    second.run("BEGIN IMMEDIATE; INSERT INTO t(who) VALUES ('eve'); COMMIT");
    assert_eq!(booked(&db), "ann,bob,cyd,dee,eve");
    db.check();
}

#[test]
fn a_connection_whose_last_commit_has_been_collected_keeps_no_schema_of_a_lost_history() {
    let mut rack = Rack::of(0);
    add_prompt(&mut rack);
    with_ann(afresh(rack.address(0)));
    let (before, db) = (entries(&rack), connect(&uri("shop", rack.address(0))).unwrap());
    db.run("CREATE TABLE lost(a); SELECT * FROM lost");
    add_prompt(&mut rack);
    rack.cable(0).cut.store(true, SeqCst);
    put_back(&rack, before);
    afresh(rack.address(1))
        .run("CREATE TABLE kept(a); INSERT INTO kept VALUES (1); INSERT INTO kept VALUES (2)");
    rack.cable(0).cut.store(false, SeqCst);
    collect(rack.address(1), db.version());
    let refused = db.execute("INSERT INTO lost VALUES (3)", []).unwrap_err().to_string();
    assert!(refused.contains("no such table"), "{refused}");
    assert_eq!(db.number("SELECT sum(a) FROM kept"), 3);
}

#[test]
fn a_copy_leaves_the_pack_store_of_its_running_original_alone_and_a_moved_folder_takes_it_over() {
    let packs = tempfile::tempdir().unwrap();
    let shared = ["--packs", packs.path().to_str().unwrap()];
    let [mut original, mut rehearsal] = [(); 2].map(|()| Pagefold::serve_with(&shared));
    with_ann(original.open("shop"));
    original.command(&["gc", "shop"]);
    let folder = original.path("copy");
    copy_running(&original, &folder);
    restart_on(&mut rehearsal, &folder);

    let status = |pagefold: &Pagefold| admin(&pagefold.url).status().unwrap().nodes;
    assert_eq!(booked(&rehearsal.open("shop")), "ann");
    let mut drop = rehearsal.client(binary());
    drop.args(["drop", "shop", "--forever", "--yes"]).env("PAGEFOLD_TIMEOUT", "2s");
    drop.output().unwrap();
    assert!(
        status(&rehearsal).iter().any(|it| !it.healthy && it.detail.contains("another server is using it"))
    );
    original.stop();
    original.start();
    original.command(&["verify", "shop"]);
    assert_eq!(booked(&afresh(&original.url)), "ann");

    original.stop();
    restart_on(&mut rehearsal, &original.data());
    book(&afresh(&rehearsal.url), "bob");
    rehearsal.command(&["recover"]);
    rehearsal.command(&["gc", "shop"]);
    assert_eq!(booked(&afresh(&rehearsal.url)), "ann,bob");
    assert!(status(&rehearsal).iter().all(|it| it.healthy));
}

#[test]
fn a_connection_that_need_not_ask_the_owner_fails_too_once_its_process_knows() {
    let mut pagefold = Pagefold::serve();
    let (plain, quiet) = lose_commits(&mut pagefold, 3, |pagefold| {
        let plain = warm(pagefold);
        let quiet = ["staleness=1h".into(), format!("version={}", plain.version())]
            .map(|how| connect(&format!("{}&{how}", pagefold.uri("shop"))).unwrap());
        quiet.iter().for_each(|db| assert_eq!(booked(db), "ann,bob,cyd,dee"));
        (plain, quiet)
    });
    assert_refused(&plain, "SELECT * FROM t");
    quiet.iter().for_each(|db| assert_refused(db, "SELECT * FROM t"));
}

#[test]
fn a_look_into_the_past_does_not_go_on_in_another_history() {
    let mut pagefold = Pagefold::serve();
    let (mut inspector, newest) = lose_commits(&mut pagefold, 3, |pagefold| {
        let mut inspector = admin(&pagefold.url).inspect("shop").unwrap();
        let newest = inspector.locate(At::Latest).unwrap().version;
        (inspector, newest)
    });
    let refused = inspector.commit(newest).map(drop).unwrap_err().to_string();
    assert!(refused.contains("put back from a copy"), "{refused}");
}

fn copy_packs(original: &Rack, rehearsal: &Rack) {
    for name in objects(original, "") {
        if let Ok(content) = block_on(original.packs.get(&name)) {
            block_on(rehearsal.packs.put(&name, content)).unwrap();
        }
    }
}

fn objects(rack: &Rack, folder: &str) -> Vec<String> {
    block_on(rack.packs.list(folder)).unwrap().into_iter().map(|it| it.name).collect()
}

#[test]
fn a_copy_of_a_cluster_leaves_its_originals_pack_store_alone_even_if_it_cannot_reach_the_original() {
    for (is_reachable, is_supervised) in [(true, false), (false, false), (true, true)] {
        let (ports, mut original, mut rehearsal) = (Ports::claim(), Rack::of(0), Rack::of(0));
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("127.0.0.1:{}", ports.first);
        let advertise = (!is_reachable).then(|| silent.local_addr().unwrap().to_string());
        let supervisor = format!("127.0.0.1:{}", ports.first + 1);
        let supervise = |it: &mut Config| {
            (it.supervisor, it.packs_are_given) = (is_supervised.then(|| supervisor.clone()), true);
        };
        let configure = |it: &mut Config| {
            (it.listen, it.advertise) = (url.parse().unwrap(), advertise);
            supervise(it);
        };
        original.try_to_add(Cable::default(), configure).unwrap();
        with_ann(afresh(&url));
        admin(&url).collect("shop").unwrap();
        crate::eventually("it left its contact", || !objects(&original, "servers").is_empty());
        let packs: Vec<_> = objects(&original, "").into_iter().filter(|it| it.ends_with(".pack")).collect();
        assert!(!packs.is_empty());

        put_back(&rehearsal, entries(&original));
        rehearsal.packs = original.packs.clone();
        rehearsal.try_to_add(Cable::default(), supervise).unwrap();
        let mut drop = Command::new(binary());
        drop.args(["drop", "shop", "--forever", "--yes"]).env("PAGEFOLD_URL", rehearsal.address(0));
        drop.env("PAGEFOLD_TIMEOUT", "8s").output().unwrap();
        let left = objects(&original, "");
        assert!(packs.iter().all(|it| left.contains(it)), "{packs:?} {left:?}");
        crate::eventually("status told of it", || {
            let nodes = admin(rehearsal.address(0)).status().map(|it| it.nodes).unwrap_or_default();
            nodes.iter().any(|it| !it.healthy && it.detail.contains("another server is using it"))
        });
        book(&afresh(&url), "bob");
        admin(&url).collect("shop").unwrap();
    }
}

#[test]
fn a_server_that_is_started_by_hand_on_a_copy_leaves_the_supervisors_own_pack_store_alone() {
    let (ports, mut original, mut rehearsal) = (Ports::claim(), Rack::of(0), Rack::of(0));
    let supervisor = format!("127.0.0.1:{}", ports.first);
    original.try_to_add(Cable::default(), |it| it.supervisor = Some(supervisor)).unwrap();
    with_ann(afresh(original.address(0)));
    admin(original.address(0)).collect("shop").unwrap();
    let packs: Vec<_> = objects(&original, "").into_iter().filter(|it| it.ends_with(".pack")).collect();
    assert!(!packs.is_empty());

    put_back(&rehearsal, entries(&original));
    rehearsal.packs = original.packs.clone();
    rehearsal.try_to_add(Cable::default(), |_| {}).unwrap();
    let mut drop = Command::new(binary());
    drop.args(["drop", "shop", "--forever", "--yes"]).env("PAGEFOLD_URL", rehearsal.address(0));
    drop.env("PAGEFOLD_TIMEOUT", "3s").output().unwrap();
    let left = objects(&original, "");
    assert!(packs.iter().all(|it| left.contains(it)), "{packs:?} {left:?}");
    crate::eventually("status told of it", || {
        let nodes = admin(rehearsal.address(0)).status().map(|it| it.nodes).unwrap_or_default();
        nodes.iter().any(|it| !it.healthy && it.detail.contains("/accepted"))
    });
}

#[test]
fn a_copy_of_a_running_cluster_is_a_stranger_at_an_address_that_the_original_has_given_up() {
    let (ports, mut original, mut rehearsal) = (Ports::claim(), Rack::of(1), Rack::of(0));
    let at_port = |config: &mut Config| config.listen.set_port(ports.first);
    original.try_to_add(Cable::default(), at_port).unwrap();
    with_ann(afresh(original.address(0)));
    let settings = Settings { timeout: Duration::from_secs(3), ..Settings::new(original.address(0)) };
    let client = Admin::new(Client::new(settings).unwrap());
    crate::eventually("it met both", || client.move_to("shop", original.address(1)).is_ok());
    assert!(client.status().unwrap().nodes.iter().any(|node| node.name == original.address(1)));
    crate::eventually("both left their contacts", || objects(&original, "servers").len() == 2);
    original.servers.pop();

    put_back(&rehearsal, entries(&original));
    copy_packs(&original, &rehearsal);
    crate::eventually("the copy started", || rehearsal.try_to_add(Cable::default(), at_port).is_ok());
    // It has a pack store of its own, and may write there.
    book(&afresh(rehearsal.address(0)), "copy");
    admin(rehearsal.address(0)).collect("shop").unwrap();

    original.servers.clear();
    assert!((0..2).all(|_| client.drop("shop").is_err()));
    assert_eq!(booked(&afresh(rehearsal.address(0))), "ann,copy");
}
