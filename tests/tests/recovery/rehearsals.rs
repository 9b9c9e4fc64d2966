//! A server on a copy of the commit store, whose original can't answer it.

use std::process::{Child, Stdio};

use pagefold_tests::{Ports, Sql, connect};
use rustix::process::{Pid, Signal, kill_process};

use crate::*;

const TAKEN: &str = "another server is using it";

/// An etcd group of one member.
pub struct Etcd {
    child: Child,
    folder: tempfile::TempDir,
    pub url: String,
    ports: Ports,
}

impl Etcd {
    pub fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap())
    }

    fn start_in(folder: tempfile::TempDir) -> Self {
        let ports = Ports::claim();
        let (child, url) = Self::spawn(&folder, &ports, &[]);
        Self { child, folder, url, ports }
    }

    /// The two members of one group instead.
    pub fn pair() -> [Self; 2] {
        let all = [Ports::claim(), Ports::claim()];
        let members = all.each_ref().map(|it| format!("{}=http://127.0.0.1:{}", it.first, it.first + 1));
        all.map(|ports| {
            let folder = tempfile::tempdir().unwrap();
            let flags = ["--name", &ports.first.to_string(), "--initial-cluster", &members.join(",")];
            let (child, url) = Self::spawn(&folder, &ports, &flags);
            Self { child, folder, url, ports }
        })
    }

    fn spawn(folder: &tempfile::TempDir, ports: &Ports, more: &[&str]) -> (Child, String) {
        let [url, peer] = [0, 1].map(|offset| format!("http://127.0.0.1:{}", ports.first + offset));
        let mut etcd = Command::new("etcd");
        etcd.args(["--data-dir", text(folder.path()), "--initial-cluster", &format!("default={peer}")])
            .args(["--listen-client-urls", &url, "--advertise-client-urls", &url])
            .args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer])
            .args(["--max-request-bytes=9437184", "--max-txn-ops=4096"])
            .args(more);
        (etcd.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap(), url)
    }

    /// A copy of its disk.
    pub fn snapshot(&self) -> tempfile::TempDir {
        let folder = tempfile::tempdir().unwrap();
        self.signal(Signal::STOP);
        copy(self.folder.path(), folder.path());
        self.signal(Signal::CONT);
        folder
    }

    /// Another, on a snapshot of this one's disk.
    pub fn copy(&self) -> Self {
        Self::start_in(self.snapshot())
    }

    /// Kills it, and starts it at the same address on another disk.
    pub fn put_back(&mut self, snapshot: tempfile::TempDir) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
        (self.child, self.folder) = (Self::spawn(&snapshot, &self.ports, &[]).0, snapshot);
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn serve(&self, packs: &Path) -> Pagefold {
        fs::create_dir_all(packs).unwrap();
        Pagefold::serve_with(&["--etcd", &self.url, "--packs", text(packs)])
    }

    /// The same, at the address of a server that has stopped.
    fn serve_in_place_of(&self, old: &Pagefold, packs: &Path) -> Successor {
        let successor = Successor::start(old, &["--etcd", &self.url, "--packs", text(packs)]);
        eventually("it started", || attempt(old, &["list"]).0);
        successor
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

struct Successor(Child);

impl Successor {
    fn start(old: &Pagefold, args: &[&str]) -> Self {
        let mut serve = old.client(binary());
        serve.arg("serve").args(args).args(["--data", text(&old.path("next"))]);
        serve.args(["--listen", &format!("127.0.0.1:{}", old.port())]);
        let log = fs::File::create(old.path("next.log")).unwrap();
        Self(serve.stdout(log).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Successor {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn copy(from: &Path, to: &Path) {
    output(Command::new("cp").arg("-aT").args([from, to]));
}

fn with_shop(pagefold: Pagefold) -> Pagefold {
    pagefold.open("shop").run("CREATE TABLE t AS SELECT 1");
    pagefold.command(&["gc", "shop"]);
    pagefold
}

/// A lone server that is yet to be started, on a snapshot of another's folder.
fn lone_copy_of(original: &Pagefold, packs: &Path) -> Pagefold {
    let mut rehearsal = serve_on(packs);
    rehearsal.stop();
    fs::remove_dir_all(rehearsal.data()).unwrap();
    original.signal(Signal::STOP);
    copy(&original.data(), &rehearsal.data());
    original.signal(Signal::CONT);
    rehearsal
}

/// Whether a server deletes any pack when it is told to drop `shop` for good.
fn deletes_packs(pagefold: &Pagefold, packs: &Path) -> bool {
    let (before, mut drop) = (packs_in(packs), pagefold.client(binary()));
    drop.args(["drop", "shop", "--forever", "--yes"]).env("PAGEFOLD_TIMEOUT", "15s").output().unwrap();
    before.iter().any(|pack| !pack.exists())
}

fn waits_for_paused(mut original: Pagefold, packs: &Path, start_copy: impl FnOnce() -> Pagefold) {
    original.signal(Signal::STOP);
    let rehearsal = start_copy();
    assert!(!deletes_packs(&rehearsal, packs));
    eventually("status told of it", || attempt(&rehearsal, &["status"]).1.contains(TAKEN));
    original.kill();
    eventually("it took its place", || attempt(&rehearsal, &["recover"]).0);
    eventually("it went on", || try_shell(&rehearsal, "new", "CREATE TABLE IF NOT EXISTS t(a)").is_ok());
    rehearsal.command(&["gc", "new"]);
}

#[test]
fn a_copy_of_a_paused_lone_server_leaves_the_pack_store_alone_until_that_has_ended() {
    let packs = tempfile::tempdir().unwrap();
    let original = with_shop(serve_on(packs.path()));
    let mut rehearsal = lone_copy_of(&original, packs.path());
    waits_for_paused(original, packs.path(), || {
        rehearsal.start();
        rehearsal
    });
}

#[test]
fn so_does_a_copy_of_a_paused_cluster() {
    let (packs, etcd) = (tempfile::tempdir().unwrap(), Etcd::start());
    let (original, copied) = (with_shop(etcd.serve(packs.path())), etcd.copy());
    waits_for_paused(original, packs.path(), || copied.serve(packs.path()));
}

/// A copy starts while its original is stopped, which must then have lost nothing.
fn spares_stopped(mut original: Pagefold, packs: &Path, start_copy: impl FnOnce() -> Pagefold) {
    original.stop();
    let rehearsal = start_copy();
    assert!(!deletes_packs(&rehearsal, packs));
    eventually("status told of it", || attempt(&rehearsal, &["status"]).1.contains("is in a new place"));
    original.start();
    original.open("shop").run("INSERT INTO t VALUES (2)");
    original.command(&["gc", "shop"]);
    original.command(&["verify", "shop"]);
}

#[test]
fn a_copy_of_a_stopped_lone_server_leaves_the_pack_store_alone() {
    let packs = tempfile::tempdir().unwrap();
    let original = with_shop(serve_on(packs.path()));
    let mut rehearsal = lone_copy_of(&original, packs.path());
    spares_stopped(original, packs.path(), || {
        rehearsal.start();
        rehearsal
    });
}

#[test]
fn so_does_a_copy_of_a_stopped_cluster() {
    let (packs, etcd) = (tempfile::tempdir().unwrap(), Etcd::start());
    let (original, copied) = (with_shop(etcd.serve(packs.path())), etcd.copy());
    spares_stopped(original, packs.path(), || copied.serve(packs.path()));
}

#[test]
fn so_does_a_copy_that_is_reached_through_its_originals_proxy() {
    let (packs, etcd, ports) = (tempfile::tempdir().unwrap(), Etcd::start(), Ports::claim());
    let address = format!("127.0.0.1:{}", ports.first);
    let gateway_to = |to: &Etcd| {
        let mut gateway = std::process::Command::new("etcd");
        gateway.args([
            "gateway",
            "start",
            "--listen-addr",
            &address,
            "--endpoints",
            &to.url,
            "--retry-delay=100ms",
        ]);
        let (child, url) = (gateway.stderr(Stdio::null()).spawn().unwrap(), format!("http://{address}"));
        Etcd { child, url, folder: tempfile::tempdir().unwrap(), ports: Ports::claim() }
    };
    let gateway = gateway_to(&etcd);
    let (mut original, copied) = (with_shop(gateway.serve(packs.path())), etcd.copy());
    original.stop();
    drop(gateway);
    let gateway = gateway_to(&copied);
    let rehearsal = gateway.serve(packs.path());
    assert!(!deletes_packs(&rehearsal, packs.path()));
    eventually("status told of it", || attempt(&rehearsal, &["status"]).1.contains("is in a new place"));
}

#[test]
fn members_that_get_new_urls_under_a_running_server_are_no_copy() {
    let (packs, mut etcd) = (tempfile::tempdir().unwrap(), Etcd::start());
    let mut pagefold = with_shop(etcd.serve(packs.path()));
    etcd.signal(Signal::KILL);
    etcd.child.wait().unwrap();
    let advertised = etcd.url.replace("127.0.0.1", "localhost");
    etcd.child = Etcd::spawn(&etcd.folder, &etcd.ports, &["--advertise-client-urls", &advertised]).0;
    let (runtime, store) =
        (tokio::runtime::Runtime::new().unwrap(), pagefold_store::Etcd::new(&etcd.url).unwrap());
    eventually("it was noted", || {
        let noted =
            runtime.block_on(pagefold_store::CommitStore::get(&store, "reached/packs-members".into()));
        noted.is_ok_and(|it| String::from_utf8_lossy(&it.unwrap_or_default()).contains(&advertised))
    });
    pagefold.stop();
    pagefold.start();
    pagefold.open("shop").run("INSERT INTO t VALUES (2)");
    pagefold.command(&["gc", "shop"]);
}

#[test]
fn a_folder_that_has_its_packs_inside_needs_no_recovery_in_a_new_place() {
    let (mut old, packs) = (Pagefold::serve(), "next/store");
    let mut first = with_shop(serve_on(&old.path(packs)));
    first.stop();
    copy(&first.data(), &old.path("next"));
    old.stop();
    let _moved = Successor::start(&old, &["--packs", text(&old.path(packs))]);
    eventually("it started", || attempt(&old, &["list"]).0);
    eventually("it stored packs", || attempt(&old, &["create", "new"]).0);
    old.command(&["verify", "shop"]);
}

#[test]
fn a_server_whose_only_peer_is_paused_stores_packs() {
    let (packs, etcd) = (tempfile::tempdir().unwrap(), Etcd::start());
    let peer = with_shop(etcd.serve(packs.path()));
    peer.signal(Signal::STOP);
    let second = etcd.serve(packs.path());
    second.open("shop").run("INSERT INTO t VALUES (2)");
    second.command(&["gc", "shop"]);
}

#[test]
fn a_lone_server_that_restarts_finds_that_a_copy_has_taken_its_pack_store() {
    let packs = tempfile::tempdir().unwrap();
    let mut original = with_shop(serve_on(packs.path()));
    let mut moved = lone_copy_of(&original, packs.path());
    original.stop();
    moved.start();
    moved.command(&["recover"]);
    moved.open("new").run("CREATE TABLE t(a)");
    original.start();
    assert!(!deletes_packs(&original, packs.path()));
    assert_eq!(moved.open("shop").number("SELECT * FROM t"), 1);
}

#[test]
fn a_copy_of_a_stopped_cluster_serves_its_clients_only_at_the_addresses_in_their_url() {
    let (folder, etcd) = (tempfile::tempdir().unwrap(), Etcd::start());
    let [packs, copied_packs] = ["packs", "copied"].map(|name| folder.path().join(name));
    let (mut retired, mut named) = (with_shop(etcd.serve(&packs)), etcd.serve(&packs));
    let db = connect(&format!("{}&timeout=5s", named.uri("shop"))).unwrap();
    db.run("INSERT INTO t VALUES (2)");
    retired.stop();
    assert_eq!(db.number("SELECT count(*) FROM t"), 2);
    named.kill();
    let copied = etcd.copy();
    copy(&packs, &copied_packs);

    let _stranger = copied.serve_in_place_of(&retired, &copied_packs);
    assert_eq!(shell(&retired, "shop", "SELECT count(*) FROM t").unwrap(), "2");
    assert!(db.execute_batch("INSERT INTO t VALUES (3)").is_err());
    let _moved = copied.serve_in_place_of(&named, &copied_packs);
    eventually("it followed its URL", || db.execute_batch("INSERT INTO t VALUES (3)").is_ok());
}

fn a_copy_that_starts_without_a_group_is_a_stranger(down: usize) {
    let (folder, groups) = (tempfile::tempdir().unwrap(), [Etcd::start(), Etcd::start()]);
    let [packs, copied_packs] = ["packs", "copied"].map(|name| folder.path().join(name));
    fs::create_dir(&packs).unwrap();
    let args = ["--etcd", &groups[0].url, "--etcd", &groups[1].url, "--packs", text(&packs)];
    let (mut retired, mut named) = (with_shop(Pagefold::serve_with(&args)), Pagefold::serve_with(&args));
    let db = connect(&format!("{}&timeout=5s", named.uri("shop"))).unwrap();
    db.run("INSERT INTO t VALUES (2)");
    retired.stop();
    assert_eq!(db.number("SELECT count(*) FROM t"), 2);
    named.kill();
    let copied = groups.each_ref().map(Etcd::copy);
    copied[down].signal(Signal::STOP);
    copy(&packs, &copied_packs);

    let args = ["--etcd", &copied[0].url, "--etcd", &copied[1].url, "--packs", text(&copied_packs)];
    let _stranger = Successor::start(&retired, &args);
    let log = || fs::read_to_string(retired.path("next.log")).unwrap();
    eventually("it started", || log().contains(&format!(":{}", retired.port())));
    copied[down].signal(Signal::CONT);
    assert_eq!(shell(&retired, "shop", "SELECT count(*) FROM t").unwrap(), "2");
    assert!(db.execute_batch("INSERT INTO t VALUES (3)").is_err());
}

#[test]
fn so_does_a_copy_that_starts_while_its_home_is_down() {
    a_copy_that_starts_without_a_group_is_a_stranger(0);
}

#[test]
fn so_does_a_copy_that_starts_while_another_group_is_down() {
    a_copy_that_starts_without_a_group_is_a_stranger(1);
}

#[test]
fn a_copy_that_finds_its_originals_packs_at_another_path_leaves_them_alone() {
    let (folder, etcd) = (tempfile::tempdir().unwrap(), Etcd::start());
    let [packs, elsewhere] = ["packs", "elsewhere"].map(|name| folder.path().join(name));
    let (mut original, copied) = (with_shop(etcd.serve(&packs)), etcd.copy());
    original.stop();
    fs::rename(&packs, &elsewhere).unwrap();
    let rehearsal = copied.serve(&elsewhere);
    assert!(!deletes_packs(&rehearsal, &elsewhere));
    eventually("status told of it", || attempt(&rehearsal, &["status"]).1.contains("is in a new place"));
}

#[test]
fn an_original_serves_nothing_that_a_copy_in_its_very_place_has_folded_or_deleted() {
    let (packs, mut etcd) = (tempfile::tempdir().unwrap(), Etcd::start());
    let mut pagefold = with_shop(etcd.serve(packs.path()));
    pagefold.open("wiki").run("CREATE TABLE t AS SELECT 1");
    pagefold.command(&["gc", "wiki"]);
    pagefold.stop();
    let original = etcd.snapshot();
    pagefold.start();
    pagefold.command(&["drop", "shop", "--forever", "--yes"]);
    pagefold.open("wiki").run("INSERT INTO t VALUES (2)");
    pagefold.command(&["gc", "wiki"]);
    pagefold.stop();
    etcd.put_back(original);
    pagefold.start();
    for name in ["shop", "wiki"] {
        assert!(try_shell(&pagefold, name, "CREATE TABLE late(a)").is_err(), "{name}");
        let (is_done, said) = attempt(&pagefold, &["info", name]);
        assert!(!is_done && said.contains("pagefold recover"), "{said}");
    }
}

#[test]
fn a_proxy_that_keeps_its_connections_hides_no_restart_of_etcd() {
    let (mut etcd, ports, folder) = (Etcd::start(), Ports::claim(), tempfile::tempdir().unwrap());
    let (address, mut proxy) = (format!("127.0.0.1:{}", ports.first), Command::new("etcd"));
    proxy.args([
        "grpc-proxy",
        "start",
        "--listen-addr",
        &address,
        "--endpoints",
        &etcd.url["http://".len()..],
    ]);
    let url = format!("http://{address}");
    proxy.args(["--advertise-client-url", &url, "--data-dir", text(folder.path())]);
    let proxy = Etcd { child: proxy.stderr(Stdio::null()).spawn().unwrap(), url, folder, ports };
    let (runtime, vigil) =
        (tokio::runtime::Runtime::new().unwrap(), pagefold_store::etcd::Vigil::new(proxy.url.clone()));
    let breaks = || {
        eventually("it answered", || runtime.block_on(vigil.breaks()).is_ok());
        runtime.block_on(vigil.breaks()).unwrap()
    };
    let before = breaks();
    assert_eq!(breaks(), before);
    etcd.put_back(etcd.snapshot());
    assert!(breaks() > before);
}
