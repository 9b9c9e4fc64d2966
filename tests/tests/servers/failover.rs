//! Owners that are killed, paused and told to leave, each a process on a real cluster.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, connect, is_busy};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::ledger::Ledger;
use crate::{admin, eventually, uri};

/// A cluster whose packs are in a folder, which starts sooner than Ceph.
pub struct Cluster {
    pub pagefold: Pagefold,
    pub packs: TempDir,
}

impl Cluster {
    pub fn with(more: &[&str]) -> Self {
        let packs = TempDir::new().unwrap();
        Self {
            pagefold: Pagefold::cluster(&[&["--packs", packs.path().to_str().unwrap()], more].concat()),
            packs,
        }
    }

    pub fn owner(&self, name: &str) -> String {
        admin(&self.pagefold.url).info(name).unwrap().owner
    }

    /// Signals the server at `address`, and returns its process.
    pub fn signal(&self, address: &str, signal: Signal) -> Pid {
        let node = || self.pagefold.nodes().into_iter().find(|node| node["address"] == address).unwrap();
        eventually("the server was up", || node()["ready"] == true);
        let pid = Pid::from_raw(node()["pid"].as_i64().unwrap() as i32).unwrap();
        kill_process(pid, signal).unwrap();
        if signal == Signal::STOP {
            eventually("the server stopped", || has_stopped(pid));
        }
        pid
    }

    /// Ends the server at `address`, and waits until the supervisor has seen that.
    fn end(&self, address: &str, signal: Signal) {
        let pid = self.signal(address, signal).as_raw_nonzero().get();
        let alive = |node: &serde_json::Value| node["pid"] == pid && node["running"] == true;
        eventually("the server ended", || !self.pagefold.nodes().iter().any(alive));
    }
}

/// Each thread goes on answering until it is next scheduled.
fn has_stopped(pid: Pid) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero())).unwrap().flatten();
    threads.all(|thread| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|it| it.contains("State:\tT"))
    })
}

#[test]
fn commits_happen_exactly_once_while_owners_are_killed() {
    let cluster = Cluster::with(&[]);
    Ledger::run(&cluster.pagefold.uri("shop"), 4, |ledger| {
        for _ in 0..4 {
            cluster.end(&cluster.owner("shop"), Signal::KILL);
            ledger.progress();
        }
    });
}

#[test]
fn a_holder_that_is_thinking_keeps_the_lock_when_its_owner_is_paused_or_killed() {
    let cluster = Cluster::with(&[]);
    let holder = connect(&format!("{}&writers=one", cluster.pagefold.uri("shop"))).unwrap();
    holder.run("CREATE TABLE t(who); BEGIN IMMEDIATE; INSERT INTO t VALUES ('holder')");
    // Under another URL, so that it shares no link with the holder.
    let servers = cluster.pagefold.url.trim_start_matches("pagefold://");
    let rival = connect(&uri("shop", &format!("{servers},{servers}"))).unwrap();
    rival.busy_timeout(Duration::from_millis(200)).unwrap();
    let rival_is_kept_out =
        || rival.execute_batch("INSERT INTO t VALUES ('rival')").is_err_and(|error| is_busy(&error));

    let first = cluster.owner("shop");
    let paused = cluster.signal(&first, Signal::STOP);
    let was_kept_out = rival_is_kept_out();
    kill_process(paused, Signal::CONT).unwrap();
    assert!(was_kept_out);
    let second = cluster.owner("shop");
    assert_ne!(second, first);
    cluster.end(&second, Signal::KILL);
    assert!(rival_is_kept_out());

    holder.run("COMMIT");
    assert!(!rival_is_kept_out());
    assert_eq!(holder.text("SELECT group_concat(who) FROM t"), "holder,rival");
}

#[test]
fn a_holder_keeps_the_lock_though_its_commit_blocks_on_the_way_to_a_paused_owner() {
    let cluster = Cluster::with(&[]);
    let holder = connect(&format!("{}&writers=one", cluster.pagefold.uri("shop"))).unwrap();
    holder.run("CREATE TABLE t(body); BEGIN IMMEDIATE; INSERT INTO t VALUES (randomblob(30000000))");
    let servers = cluster.pagefold.url.trim_start_matches("pagefold://");
    let rival = connect(&uri("shop", &format!("{servers},{servers}"))).unwrap();
    rival.busy_timeout(Duration::from_secs(120)).unwrap();
    let paused = cluster.signal(&cluster.owner("shop"), Signal::STOP);
    let rival = std::thread::spawn(move || rival.run("INSERT INTO t VALUES (0)"));
    let committed = holder.execute_batch("COMMIT");
    kill_process(paused, Signal::CONT).unwrap();
    rival.join().unwrap();
    committed.unwrap();
}

#[test]
fn a_paused_owner_is_replaced_and_serves_nothing_stale_when_it_wakes() {
    let cluster = Cluster::with(&[]);
    Ledger::run(&cluster.pagefold.uri("shop"), 4, |ledger| {
        let owner = cluster.owner("shop");
        let bystander = connect(&uri("shop", &owner)).unwrap();
        bystander.number("SELECT count(*) FROM ledger");

        let paused = cluster.signal(&owner, Signal::STOP);
        ledger.progress();
        ledger.progress();
        let acknowledged = cluster.pagefold.open("shop").number("SELECT count(*) FROM ledger");
        kill_process(paused, Signal::CONT).unwrap();
        assert!(bystander.number("SELECT count(*) FROM ledger") >= acknowledged);
    });
}

#[test]
fn a_server_drains_with_no_failed_transaction() {
    let cluster = Cluster::with(&[]);
    let busy = Ledger::run(&cluster.pagefold.uri("shop"), 1, |ledger| {
        for _ in 0..4 {
            cluster.end(&cluster.owner("shop"), Signal::TERM);
            ledger.progress();
        }
    });
    assert_eq!(busy, 0);
}

#[test]
fn open_transactions_carry_on_under_the_next_owner() {
    let cluster = Cluster::with(&[]);
    let writer = cluster.pagefold.open("shop");
    writer.run(
        "CREATE TABLE items(price INT, padding); CREATE TABLE notes(text);
         WITH RECURSIVE n(i) AS (VALUES(1) UNION ALL SELECT i + 1 FROM n WHERE i < 500)
         INSERT INTO items SELECT 1, randomblob(1000) FROM n",
    );
    // Its one address is about to die, so it must have learned of the others.
    let owner = cluster.owner("shop");
    let reader = connect(&uri("shop", &owner)).unwrap();
    reader.run("BEGIN; SELECT * FROM notes");
    writer.run("UPDATE items SET price = 2; BEGIN IMMEDIATE; INSERT INTO notes VALUES ('before')");

    cluster.signal(&owner, Signal::STOP);
    assert_eq!(reader.number("SELECT sum(price) FROM items"), 500);
    writer.run("INSERT INTO notes VALUES ('after'); COMMIT");
    reader.run("COMMIT");
    assert_eq!(reader.number("SELECT sum(price) + (SELECT count(*) FROM notes) FROM items"), 1002);
    cluster.signal(&owner, Signal::CONT);
}

#[test]
fn a_dead_servers_databases_go_to_many_survivors() {
    let cluster = Cluster::with(&["--servers", "4", "--groups", "2"]);
    let names: Vec<_> = (0..120).map(|number| format!("shop{number}")).collect();
    let open: Vec<_> = names.iter().map(|name| cluster.pagefold.open(name)).collect();
    open.iter().for_each(|db| db.run("CREATE TABLE t(x)"));
    let groups = admin(&cluster.pagefold.url).list().unwrap().into_iter().map(|listing| listing.group);
    assert_eq!(groups.collect::<BTreeSet<_>>().len(), 2);

    let victim = cluster.owner(&names[0]);
    let orphans: Vec<_> = (0..names.len()).filter(|at| cluster.owner(&names[*at]) == victim).collect();
    cluster.signal(&victim, Signal::STOP);
    orphans.iter().for_each(|at| open[*at].run("INSERT INTO t VALUES (1)"));
    cluster.signal(&victim, Signal::CONT);
    let successors: BTreeSet<_> = orphans.iter().map(|at| cluster.owner(&names[*at])).collect();
    assert!(successors.len() > 1 && !successors.contains(&victim), "{successors:?}");
}

#[test]
fn status_names_a_server_that_does_not_answer() {
    let cluster = Cluster::with(&[]);
    let admin = admin(&cluster.pagefold.url);
    let unwell =
        || admin.status().unwrap().nodes.into_iter().filter(|node| !node.healthy).map(|node| node.name);
    eventually("all was well", || unwell().count() == 0);
    let victim = cluster.pagefold.url.rsplit(',').next().unwrap();
    cluster.signal(victim, Signal::STOP);
    assert!(unwell().any(|name| name == victim));
    cluster.signal(victim, Signal::CONT);
    eventually("all was well again", || unwell().count() == 0);
}
