//! A supervisor restarts a server that has hung, and no other.

use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use nix::sys::ptrace;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use pagefold_store::etcd::MemberClient;
use pagefold_store::{CommitStore, Etcd};
use pagefold_tests::{Pagefold, Sql, binary, connect};
use rustix::process::{Pid, Signal, kill_process};

use crate::eventually;

/// Longer than a supervisor takes to restart a server that has hung.
const LONG_SPELL: Duration = Duration::from_secs(50);

fn cluster(servers: &str) -> Pagefold {
    Pagefold::cluster(&["--servers", servers, "--packs=packs"])
}

fn pids(cluster: &Pagefold, role: &str) -> Vec<i32> {
    let nodes = cluster.nodes().into_iter().filter(|node| node["role"] == role);
    nodes.map(|node| node["pid"].as_i64().unwrap() as i32).collect()
}

fn signal(pids: &[i32], signal: Signal) {
    pids.iter().for_each(|pid| kill_process(Pid::from_raw(*pid).unwrap(), signal).unwrap());
}

/// The ids of a process's threads whose names begin so, oldest first.
fn threads(pid: i32, name: &str) -> Vec<i32> {
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap().map(Result::unwrap);
    let named = tasks
        .filter(|task| fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.starts_with(name)));
    named.map(|task| task.file_name().to_str().unwrap().parse().unwrap()).collect()
}

/// Holds one thread still, as a debugger would, until its process is killed. The rest of the process runs on.
fn hang(thread: i32) {
    let thread = nix::unistd::Pid::from_raw(thread);
    thread::spawn(move || {
        ptrace::seize(thread, ptrace::Options::empty()).unwrap();
        ptrace::interrupt(thread).unwrap();
        while let Ok(WaitStatus::PtraceEvent(..)) = waitpid(thread, Some(WaitPidFlag::__WALL)) {}
    });
}

fn is_reported_and_restarted(threads_to_hang: impl Fn(i32) -> Vec<i32>) {
    let cluster = cluster("1");
    let db = cluster.open("shop");
    db.run("CREATE TABLE t(a); INSERT INTO t VALUES (1)");
    // They fill the first reactors, so that a new connection is given another.
    let _idle: Vec<_> =
        (0..12).map(|_| std::net::TcpStream::connect(("127.0.0.1", cluster.port())).unwrap()).collect();
    cluster.command(&["status"]);
    let before = pids(&cluster, "server");
    threads_to_hang(before[0]).into_iter().for_each(hang);

    let supervisor = format!("--supervisor=127.0.0.1:{}", cluster.port() + 1);
    let status = || cluster.client(binary()).args(["status", &supervisor]).output().unwrap();
    eventually("status told of the hang", || String::from_utf8_lossy(&status().stdout).contains("hung"));
    eventually("the server was restarted", || pids(&cluster, "server") != before);
    eventually("the cluster was well", || status().status.success());
    assert_eq!(db.number("SELECT a FROM t"), 1);
}

#[test]
fn a_server_with_one_stuck_reactor_is_reported_and_restarted() {
    is_reported_and_restarted(|server| vec![threads(server, "lane")[0]]);
}

#[test]
fn a_server_whose_workers_are_all_stuck_is_reported_and_restarted() {
    is_reported_and_restarted(|server| threads(server, "tokio"));
}

#[test]
fn a_server_that_is_paused_or_has_lost_its_commit_store_is_left_alone() {
    let cluster = cluster("2");
    let db = cluster.open("shop");
    db.run("CREATE TABLE t(a); INSERT INTO t VALUES (1)");
    let servers = pids(&cluster, "server");
    let paused = [&pids(&cluster, "etcd"), &servers[..1]].concat();
    signal(&paused, Signal::STOP);
    let (uri, is_over) = (cluster.uri("shop"), AtomicBool::new(false));
    thread::scope(|scope| {
        // Their requests pile up in the server that runs.
        for _ in 0..32 {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    let _ = connect(&uri).and_then(|db| db.execute("UPDATE t SET a = 1", []));
                    thread::sleep(Duration::from_millis(10));
                }
            });
        }
        thread::sleep(LONG_SPELL);
        is_over.store(true, Relaxed);
        signal(&paused, Signal::CONT);
    });
    eventually("the database answered", || db.execute("UPDATE t SET a = 2", []).is_ok());
    assert_eq!(pids(&cluster, "server"), servers);
}

#[test]
fn a_supervisor_revokes_the_lease_of_a_server_that_has_ended_and_not_that_of_a_paused_one() {
    let (cluster, runtime) = (cluster("2"), tokio::runtime::Runtime::new().unwrap());
    let nodes = cluster.nodes();
    let addresses =
        |role| nodes.iter().filter(move |it| it["role"] == role).map(|it| it["address"].as_str().unwrap());
    cluster.open("shop").run("CREATE TABLE t(a)");
    addresses("server").for_each(|server| _ = cluster.command(&["move", "shop", server]));
    // Both now have a lease, which no other server has a reason to revoke.
    cluster.command(&["drop", "shop"]);
    let etcd =
        Etcd::new(&Vec::from_iter(addresses("etcd").map(|it| format!("http://{it}"))).join(",")).unwrap();
    let leases = || runtime.block_on(etcd.scan_keys("lease/".into().."lease0".into(), 10)).map(|it| it.len());
    eventually("both had a lease", || leases().is_ok_and(|count| count == 2));
    let servers = pids(&cluster, "server");
    signal(&servers[..1], Signal::STOP);
    signal(&servers[1..], Signal::KILL);
    eventually("one was left", || leases().is_ok_and(|count| count == 1));
    signal(&servers[..1], Signal::KILL);
    eventually("none was left", || leases().is_ok_and(|count| count == 0));
}

#[test]
fn a_leader_whose_disk_is_slow_hands_over() {
    // The disk under the other tests may be slow for all three.
    if pagefold_tests::is_rerun_with("TMPDIR", "/dev/shm") {
        return;
    }
    let (cluster, runtime) = (cluster("1"), tokio::runtime::Runtime::new().unwrap());
    let db = cluster.open("shop");
    db.run("CREATE TABLE t(a)");
    let members = Vec::from_iter(cluster.nodes().into_iter().filter(|node| node["role"] == "etcd"));
    let leads = |member: &serde_json::Value| {
        let url = format!("http://{}", member["address"].as_str().unwrap());
        runtime.block_on(async { MemberClient::new(&url, &Default::default())?.leads().await })
    };
    let mut slow = None;
    eventually("one led", || {
        slow = members.iter().find(|member| leads(member).unwrap_or(false));
        slow.is_some()
    });
    let (slow, delay) = (slow.unwrap(), "--inject=fsync,fdatasync:delay_enter=80ms");
    let mut strace = Command::new("strace");
    strace.args(["-fqo/dev/null", "--trace=fsync,fdatasync", delay, &format!("-p{}", slow["pid"])]);
    let mut strace = strace.spawn().unwrap();
    let mut commits = 0;
    eventually("another led", || {
        commits += db.execute("INSERT INTO t VALUES (1)", []).map_or(0, |_| 1);
        leads(slow).is_ok_and(|leads| !leads)
    });
    assert!(strace.try_wait().unwrap().is_none(), "the disk was not slow throughout");
    assert!(db.query_row("SELECT count(*) >= ? FROM t", [commits], |row| row.get::<_, bool>(0)).unwrap());
    strace.kill().unwrap();
    strace.wait().unwrap();
}
