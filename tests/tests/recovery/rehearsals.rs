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
    _ports: Ports,
}

impl Etcd {
    pub fn start() -> Self {
        Self::start_in(tempfile::tempdir().unwrap())
    }

    fn start_in(folder: tempfile::TempDir) -> Self {
        let ports = Ports::claim();
        let [url, peer] = [0, 1].map(|offset| format!("http://127.0.0.1:{}", ports.first + offset));
        let mut etcd = Command::new("etcd");
        etcd.args(["--data-dir", text(folder.path()), "--initial-cluster", &format!("default={peer}")])
            .args(["--listen-client-urls", &url, "--advertise-client-urls", &url])
            .args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer])
            .args(["--max-request-bytes=9437184", "--max-txn-ops=4096"]);
        let child = etcd.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        Self { child, folder, url, _ports: ports }
    }

    /// Another, on a snapshot of this one's disk.
    pub fn copy(&self) -> Self {
        let (folder, pid) = (tempfile::tempdir().unwrap(), Pid::from_child(&self.child));
        kill_process(pid, Signal::STOP).unwrap();
        copy(self.folder.path(), folder.path());
        kill_process(pid, Signal::CONT).unwrap();
        Self::start_in(folder)
    }

    pub fn serve(&self, packs: &Path) -> Pagefold {
        fs::create_dir_all(packs).unwrap();
        Pagefold::serve_with(&["--etcd", &self.url, "--packs", text(packs)])
    }

    /// The same, at the address of a server that has stopped.
    fn serve_in_place_of(&self, old: &Pagefold, packs: &Path) -> Successor {
        let mut serve = old.client(binary());
        serve.args(["serve", "--etcd", &self.url, "--packs", text(packs), "--data", text(&old.path("next"))]);
        serve.args(["--listen", &format!("127.0.0.1:{}", old.port())]);
        let successor = Successor(serve.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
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
