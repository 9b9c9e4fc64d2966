//! What a process sends while it waits, whom it blames, and how long its threads stay where nothing is served.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::thread;
use std::time::{Duration, Instant};

use pagefold_format::Version;
use pagefold_protocol::admin::Cluster;
use pagefold_protocol::transaction::Request as Step;
use pagefold_protocol::{Handle, Request};
use pagefold_server::CommitStores;
use pagefold_store::Objects;
use pagefold_tests::{Pagefold, Sql, code, connect, extension, is_busy, output};
use rusqlite::Connection;
use rusqlite::ffi::{SQLITE_BUSY, SQLITE_IOERR_READ};
use rustix::process::{Pid, Signal, kill_process};

use crate::addresses::add_behind;
use crate::overload::Jammable;
use crate::rack::{Cable, Rack};
use crate::tunnel::Tunnel;
use crate::{admin, eventually, uri};

const COUNT: &str = "SELECT count(*) FROM t";
const INSERT: &str = "INSERT INTO t VALUES (1)";
const HASTY: Duration = Duration::from_millis(1);

/// Adds a server that is reached only through a tunnel.
fn add_watched(rack: &mut Rack) -> Tunnel {
    // Another test may take the port first.
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let tunnel = Tunnel::to(port);
    if add_behind(rack, port, &tunnel.address).is_err() {
        return add_watched(rack);
    }
    tunnel
}

fn open(name: &str, url: &str) -> Connection {
    let db = connect(&uri(name, url)).unwrap();
    db.run("CREATE TABLE IF NOT EXISTS t(x); PRAGMA busy_timeout = 120000");
    db
}

/// Runs a statement on each connection at once. Returns the requests that are sent in a second once all are waiting, and then
/// has `release` let them through.
fn sent_each_second(tunnel: &Tunnel, connections: Vec<Connection>, sql: &str, release: impl FnOnce()) -> f64 {
    thread::scope(|scope| {
        connections.into_iter().for_each(|db| drop(scope.spawn(move || db.run(sql))));
        thread::sleep(Duration::from_secs(3));
        let (before, began) = (tunnel.requests().len(), Instant::now());
        thread::sleep(Duration::from_secs(2));
        let rate = (tunnel.requests().len() - before) as f64 / began.elapsed().as_secs_f64();
        release();
        rate
    })
}

#[test]
fn threads_that_wait_for_a_lock_share_their_probes() {
    let mut rack = Rack::of(0);
    let tunnel = add_watched(&mut rack);
    let waiters = (0..40).map(|_| open("shop", &tunnel.address)).collect();
    let holder = open("shop", &tunnel.address);
    holder.run("BEGIN EXCLUSIVE");
    let rate = sent_each_second(&tunnel, waiters, INSERT, || holder.run("COMMIT"));
    assert!(rate < 40.0, "{rate}, of which the holder sends 20");
}

#[test]
fn threads_and_databases_take_turns_at_an_owner_that_has_lost_its_store() {
    let mut rack = Rack::of(0);
    let tunnel = add_watched(&mut rack);
    let waiters = (0..60).map(|number| open(&format!("shop{}", number % 30), &tunnel.address)).collect();
    let hasty = open("shop0", &tunnel.address);
    hasty.busy_timeout(HASTY).unwrap();
    rack.cable(0).cut.store(true, SeqCst);
    eventually("the lease had run out", || hasty.execute_batch(COUNT).is_err());
    let rate = sent_each_second(&tunnel, waiters, COUNT, || rack.cable(0).cut.store(false, SeqCst));
    assert!(rate < 30.0, "{rate}");
}

/// What each connection had seen, by the first of its requests to begin.
fn first_seen(requests: &[Request]) -> HashMap<Handle, Version> {
    let seen = |request: &Request| match request {
        Request::Transaction(
            _,
            handle,
            Step::Begin { seen: Some(seen), .. } | Step::BeginWriting { seen, .. },
        ) => Some((*handle, *seen)),
        _ => None,
    };
    requests.iter().rev().filter_map(seen).collect()
}

#[test]
fn threads_that_have_waited_at_the_gate_ask_only_for_commits_that_are_still_unknown() {
    const THREADS: usize = 40;
    let mut rack = Rack::of(0);
    let mut tunnels = [(); 2].map(|()| add_watched(&mut rack));
    let url = tunnels[0].address.clone();
    // Under another URL, so that its commits are news to the rest.
    let other = open("shop", &format!("pagefold://{url}"));
    admin(&url).move_to("shop", &url).unwrap();
    let mut connections = Vec::from_iter((0..THREADS).map(|_| open("shop", &url)));
    for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
        // Each thread makes its request for the old owner, and repeats it at the new one, whose gate is narrow.
        // One that starts late shows nothing, so a busy machine may need several moves.
        eventually("most threads had brought a request up to date", || {
            let [old, new] = &tunnels;
            admin(&url).move_to("shop", &new.address).unwrap();
            other.run(INSERT);
            let (rows, before) = (other.number(COUNT), [old, new].map(|it| it.requests().len()));
            thread::scope(|scope| {
                let _blocked = old.sent.lock().unwrap();
                for db in &mut connections {
                    scope.spawn(move || {
                        db.run(begin);
                        assert_eq!(db.number(COUNT), rows);
                        db.run("COMMIT");
                    });
                }
                thread::sleep(Duration::from_millis(50));
            });
            let [made, repeated] = [0, 1].map(|it| first_seen(&tunnels[it].requests()[before[it]..]));
            tunnels.reverse();
            made.iter().filter(|(handle, seen)| repeated.get(handle) > Some(seen)).count() > THREADS / 2
        });
    }
}

#[test]
fn a_failover_that_waits_for_a_dead_holder_of_the_lock_fails_no_writer() {
    let mut rack = Rack::of(2);
    let url = format!("{},{}", rack.address(0), rack.address(1));
    let db = open("shop", &url);
    let mut shell = Command::new("sqlite3");
    let mut holder =
        shell.env("PAGEFOLD_URL", url).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let script =
        format!(".load {}\n.open file:shop?vfs=pagefold\nBEGIN EXCLUSIVE; SELECT 1;", extension().display());
    writeln!(holder.stdin.as_ref().unwrap(), "{script}").unwrap();
    holder.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&holder), Signal::STOP).unwrap();
    rack.servers.remove(rack.owner("shop"));
    db.busy_timeout(Duration::from_secs(1)).unwrap();
    let written = db.execute_batch(INSERT);
    holder.kill().and_then(|()| holder.wait()).unwrap();
    // On a machine that is very busy, the takeover itself may be long.
    assert!(written.is_ok() || !db.text("PRAGMA pagefold_error").contains("the last owner"));
}

/// One server with two groups, and the names of some databases in each. The second group's cable comes with them.
fn two_groups() -> (Rack, Arc<Cable>, [Vec<String>; 2]) {
    let (mut rack, second) = (Rack::of(0), Arc::<Cable>::default());
    let groups = CommitStores::Given(vec![Arc::<Cable>::default(), second.clone()]);
    rack.try_to_add(Cable::default(), |config| config.commits = groups).unwrap();
    // Under another URL, so that the names are new to the client under test.
    let (url, mut names) = (format!("pagefold://{}", rack.address(0)), [Vec::new(), Vec::new()]);
    for name in (0..16).map(|number| format!("shop{number}")) {
        let is_in_first = open(&name, &url).text("PRAGMA pagefold_database").starts_with("0000");
        names[usize::from(!is_in_first)].push(name);
    }
    (rack, second, names)
}

/// Cuts a cable, and returns once `db` has found that its database is stuck.
fn cut_until_stuck(cable: &Cable, db: &Connection) {
    db.busy_timeout(HASTY).unwrap();
    cable.cut.store(true, SeqCst);
    let mut began = Instant::now();
    eventually("the lease had run out", || {
        began = Instant::now();
        db.execute_batch(COUNT).inspect_err(|error| assert!(is_busy(error), "{error}")).is_err()
    });
    assert!(began.elapsed() > Duration::from_secs(2), "a failover would have failed it too");
    assert_eq!(db.text("PRAGMA pagefold_hindrance"), "stuck");
}

#[test]
fn every_database_of_a_stuck_group_is_busy_and_the_other_group_serves() {
    let (rack, cable, [well, stuck]) = two_groups();
    let [other, first, second] = [&well[0], &stuck[0], &stuck[1]].map(|name| open(name, rack.address(0)));
    cut_until_stuck(&cable, &first);
    let unseen = connect(&uri(&stuck[2], rack.address(0))).unwrap();
    for db in [&second, &unseen] {
        db.busy_timeout(HASTY).unwrap();
        for sql in [COUNT, INSERT, "BEGIN EXCLUSIVE"] {
            assert_eq!(code(db.execute_batch(sql)), SQLITE_BUSY, "{sql}");
            assert!(db.text("PRAGMA pagefold_error").contains("has not served"));
        }
    }
    other.run(INSERT);
    open(&well[1], rack.address(0)).run(INSERT);

    cable.cut.store(false, SeqCst);
    for db in [first, second, unseen] {
        db.run("PRAGMA busy_timeout = 120000; BEGIN EXCLUSIVE; INSERT INTO t VALUES (1); COMMIT");
        assert_eq!(db.number(COUNT), 1);
        assert_eq!(db.text("PRAGMA pagefold_hindrance"), "");
    }
}

#[test]
fn only_a_few_threads_wait_out_their_timeouts_at_a_stuck_group_unless_there_is_one_writer() {
    let (rack, cable, [well, stuck]) = two_groups();
    let crowd_with = |writers| std::iter::repeat_n(format!("{}&writers={writers}", rack.address(0)), 20);
    let crowds = ["many", "one"].map(|it| Vec::from_iter(crowd_with(it).map(|url| open(&stuck[0], &url))));
    open(&well[0], rack.address(0));
    cut_until_stuck(&cable, &open(&stuck[0], rack.address(0)));
    let is_refused_early = |db: Connection| {
        let (began, timeout) = (Instant::now(), Duration::from_secs(3));
        db.busy_timeout(timeout).unwrap();
        assert_eq!(code(db.execute_batch(INSERT)), SQLITE_BUSY);
        let is_early = db.text("PRAGMA pagefold_hindrance") == "crowded";
        assert!(is_early || began.elapsed() >= timeout);
        is_early
    };
    let [many, one] = crowds.map(|crowd| {
        let threads = Vec::from_iter(crowd.into_iter().map(|db| thread::spawn(move || is_refused_early(db))));
        threads.into_iter().map(|it| usize::from(it.join().unwrap())).sum::<usize>()
    });
    assert!((1..=12).contains(&many) && one == 0, "{many} and {one}");
}

#[test]
fn a_stuck_database_holds_only_half_of_a_small_pool_of_threads() {
    let (rack, cable, [well, stuck]) = two_groups();
    let pool = [(); 4].map(|()| open(&stuck[0], rack.address(0)));
    let other = open(&well[0], rack.address(0));
    cut_until_stuck(&cable, &open(&stuck[0], rack.address(0)));
    let (refused, all_are_done) = (AtomicUsize::new(0), Barrier::new(pool.len()));
    thread::scope(|scope| {
        for db in pool {
            let (refused, all_are_done) = (&refused, &all_are_done);
            scope.spawn(move || {
                db.busy_timeout(Duration::from_secs(1)).unwrap();
                while refused.load(SeqCst) == 0 {
                    let is_early = db.execute_batch(INSERT).is_err()
                        && db.text("PRAGMA pagefold_hindrance") == "crowded";
                    refused.fetch_add(is_early.into(), SeqCst);
                }
                all_are_done.wait();
            });
        }
        eventually("a thread was set free", || other.number(COUNT) == 0 && refused.load(SeqCst) > 0);
    });
}

/// A rack whose pack store can be jammed, with a database that no running server has read.
fn with_cold_database() -> (Rack, Arc<Jammable>) {
    let packs = Arc::new(Jammable { packs: Objects::memory(), jam: Default::default() });
    let mut rack = Rack::of(0);
    rack.packs = packs.clone();
    rack.add();
    open("shop", rack.address(0)).run(
        "CREATE TABLE other AS SELECT randomblob(4000000) AS x; CREATE TABLE big AS SELECT randomblob(4000000) AS x",
    );
    admin(rack.address(0)).collect("shop").unwrap();
    rack.servers.clear();
    (rack, packs)
}

#[test]
fn reads_of_a_stuck_pack_store_end_at_the_busy_timeout_and_what_is_in_memory_is_served() {
    const BIG: &str = "SELECT length(hex(x)) FROM big";
    let (mut rack, packs) = with_cold_database();
    rack.add();
    let [early, late] = [(); 2].map(|()| open("shop", rack.address(0)));
    assert_eq!(late.number(COUNT), 0);
    [&early, &late].iter().for_each(|db| db.busy_timeout(HASTY).unwrap());
    let jam = packs.jam.blocking_write();
    let under_way = thread::spawn(move || early.number(BIG));
    thread::sleep(Duration::from_secs(5));
    assert_eq!(code(late.execute_batch(BIG)), SQLITE_IOERR_READ);
    assert!(late.text("PRAGMA pagefold_error").contains("cannot read the pages"));
    assert_eq!(late.number(COUNT), 0);
    drop(jam);
    assert_eq!([under_way.join().unwrap(), late.number(BIG)], [8_000_000; 2]);

    // Those answers have ended the outage, so the next one is not known as this begins.
    let jam = packs.jam.blocking_write();
    let next = thread::spawn(move || late.number("SELECT length(hex(x)) FROM other"));
    thread::sleep(Duration::from_secs(4));
    drop(jam);
    assert_eq!(next.join().unwrap(), 8_000_000);
}

fn suspects_in(tunnels: &[Tunnel]) -> Vec<String> {
    let suspects = |request| match request {
        Request::Cluster(Cluster::Route { suspects, .. }) => suspects,
        _ => Vec::new(),
    };
    tunnels.iter().flat_map(Tunnel::requests).flat_map(suspects).collect()
}

#[test]
fn servers_that_wait_for_their_store_are_not_blamed() {
    let mut rack = Rack::of(1);
    let gone = rack.address(0).to_owned();
    let tunnels = [(); 2].map(|()| add_watched(&mut rack));
    let db = open("shop", &format!("{},{}", tunnels[0].address, tunnels[1].address));
    admin(&gone).move_to("shop", &gone).unwrap();
    db.run(INSERT);
    rack.servers.iter().for_each(|(_, cable)| cable.deaf.store(true, SeqCst));
    rack.servers.remove(0);
    let reader = thread::spawn(move || db.number(COUNT));
    eventually("the others had been asked often", || suspects_in(&tunnels).len() >= 8);
    let blamed = suspects_in(&tunnels);
    rack.servers.iter().for_each(|(_, cable)| cable.deaf.store(false, SeqCst));
    assert_eq!(reader.join().unwrap(), 1);
    assert!(blamed.iter().all(|it| *it == gone), "{blamed:?}");
}

#[test]
fn a_dead_owner_is_not_dialled_for_each_of_its_databases() {
    let mut rack = Rack::of(1);
    let (dead, url) = (add_watched(&mut rack), rack.address(0).to_owned());
    let names = Vec::from_iter((0..20).map(|number| format!("shop{number}")));
    let connections = Vec::from_iter(names.iter().map(|name| open(name, &url)));
    names.iter().for_each(|name| admin(&url).move_to(name, &dead.address).unwrap());
    connections.iter().for_each(|db| db.run(INSERT));
    rack.servers.pop();
    names.iter().for_each(|name| assert_eq!(rack.owner(name), 0));
    let before = dead.dials.load(SeqCst);
    connections.iter().for_each(|db| assert_eq!(db.number(COUNT), 1));
    assert!(dead.dials.load(SeqCst) - before < 5);
}

#[test]
fn a_process_leaves_half_of_its_descriptors_free_and_blames_nobody_when_it_has_none() {
    const PROGRAM: &str = "
import os, resource, sqlite3, sys
loader = sqlite3.connect(':memory:')
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
os.closerange(3, 16)
resource.setrlimit(resource.RLIMIT_NOFILE, (16, 16))
files = []
def take_files():
    try:
        while True: files.append(open(os.devnull))
    except OSError: return len(files)
def read(number):
    sqlite3.connect(f'file:shop{number}?vfs=pagefold', uri=True).execute('SELECT * FROM t').fetchall()
for number in range(14): read(number)
assert take_files() >= 5, len(files)
for number in range(14): read(number), take_files()
";
    let mut rack = Rack::of(0);
    let tunnels = [(); 14].map(|()| add_watched(&mut rack));
    for (number, tunnel) in tunnels.iter().enumerate() {
        let name = format!("shop{number}");
        open(&name, &tunnel.address);
        admin(&tunnel.address).move_to(&name, &tunnel.address).unwrap();
    }
    let mut python = Command::new("/usr/bin/python3");
    output(python.args(["-c", PROGRAM]).arg(extension()).env("PAGEFOLD_URL", &tunnels[0].address));
    (0..tunnels.len()).for_each(|number| assert_eq!(rack.owner(&format!("shop{number}")), number));
}

#[test]
fn a_commit_takes_as_long_as_a_slow_tunnel_needs() {
    let pagefold = Pagefold::serve();
    let tunnel = Tunnel::slowly_to(pagefold.port(), Duration::from_micros(10));
    open("shop", &tunnel.address).run("INSERT INTO t VALUES (randomblob(800000))");
    assert_eq!(pagefold.open("shop").number(COUNT), 1);
}
