//! Histories that lie in other cells than their logs.

use std::fs;
use std::io::{self, Read};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Ports, Release, Sql, connect, files_in};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde_json::Value;

use crate::eventually;
use crate::own_etcd::{OwnEtcd, small_etcd};

fn packs_in(folder: &Path) -> usize {
    files_in(folder).iter().filter(|file| file.extension().is_some_and(|it| it == "pack")).count()
}

#[test]
fn a_history_moves_to_another_cell_under_load_and_is_backed_up_recovered_and_dropped_from_there() {
    let groups = [small_etcd(), small_etcd()];
    let folder = tempfile::tempdir().unwrap();
    let cells = ["first", "second"].map(|name| folder.path().join(name));
    let packs = format!("{}\n{}", cells[0].display(), cells[1].display());
    let mut pagefold =
        Pagefold::serve_with(&["--etcd", &groups[0].url, "--etcd", &groups[1].url, "--packs", &packs]);
    let info = |pagefold: &Pagefold| pagefold.command(&["info", "shop", "--json"]).parse::<Value>().unwrap();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(x); INSERT INTO t VALUES (randomblob(20000000))");
    pagefold.command(&["fork", "shop", "trial"]);
    let own = info(&pagefold)["cell"].as_u64().unwrap() as usize;
    let other = (1 - own).to_string();

    let is_moved = &AtomicBool::new(false);
    let rows = thread::scope(|scope| {
        let write = move || (2..).find(|_| (db.run("INSERT INTO t VALUES (1)"), is_moved.load(SeqCst)).1);
        let writer = scope.spawn(write);
        let moves = scope
            .spawn(|| ["shop", "trial"].map(|name| pagefold.command(&["move", name, "--cell", &other])))
            .join();
        is_moved.store(true, SeqCst);
        moves.and(writer.join()).unwrap().unwrap()
    });
    assert_eq!((packs_in(&cells[own]), &info(&pagefold)["packs_in_cells"]), (0, &other.into()));
    assert!(pagefold.command(&["status"]).contains("cell 1"));

    let backup = pagefold.path("backup");
    pagefold.command(&["backup", "--to", backup.to_str().unwrap()]);
    let elsewhere = Pagefold::serve();
    elsewhere.command(&["recover", "--from", backup.to_str().unwrap()]);
    pagefold.kill();
    pagefold.start();
    for each in [&pagefold, &elsewhere] {
        assert_eq!(["shop", "trial"].map(|name| each.open(name).number("SELECT count(*) FROM t")), [rows, 1]);
        each.command(&["verify", "shop"]);
    }
    for name in ["shop", "trial"] {
        pagefold.command(&["drop", name, "--forever", "--yes"]);
    }
    assert_eq!(packs_in(folder.path()), 0);
}

/// Two cells, each with an etcd group and a folder.
pub struct TwoCells {
    groups: [OwnEtcd; 2],
    folder: tempfile::TempDir,
}

impl TwoCells {
    pub fn new() -> Self {
        Self { groups: [small_etcd(), small_etcd()], folder: tempfile::tempdir().unwrap() }
    }

    fn cell(&self, number: usize) -> String {
        format!("{}/{number}", self.folder.path().display())
    }

    /// A server that knows only of the first group.
    pub fn serve_first(&self) -> Pagefold {
        Pagefold::serve_with(&["--etcd", &self.groups[0].url, "--packs", &self.cell(0)])
    }

    /// A server that has the packs of the two groups in these cells.
    pub fn serve(&self, cells: [usize; 2]) -> Pagefold {
        self.serve_at(Ports::claim(), cells, &[])
    }

    fn serve_at(&self, ports: Ports, cells: [usize; 2], more: &[&str]) -> Pagefold {
        let (groups, packs) = (&self.groups, cells.map(|it| self.cell(it)).join("\n"));
        let usual =
            ["--etcd", &groups[0].url, "--etcd", &groups[1].url, "--packs", &packs, "--disk-cache=1GB"];
        Pagefold::serve_at(ports, &Release::current(), &[&usual, more].concat())
    }
}

pub fn group_of(pagefold: &Pagefold, name: &str) -> Value {
    pagefold.command(&["info", name, "--json"]).parse::<Value>().unwrap()["group"].clone()
}

#[test]
fn a_cell_is_retired_under_load_with_its_forks_and_dropped_databases() {
    let cells = TwoCells::new();
    let mut old = cells.serve([0, 1]);
    let create =
        |name: &String| old.open(name).run("CREATE TABLE t(x); INSERT INTO t VALUES (randomblob(2000000))");
    let mut names = (0..).map(|number| format!("shop{number}")).inspect(create);
    let [shop, dropped] = [(); 2].map(|()| names.find(|name| group_of(&old, name) == 1).unwrap());
    old.command(&["fork", &shop, "trial"]);
    old.command(&["drop", &dropped, "--yes"]);

    let (db, is_over) = (old.open(&shop), &AtomicBool::new(false));
    let rows = thread::scope(|scope| {
        let write = move || (2..).find(|_| (db.run("INSERT INTO t VALUES (1)"), is_over.load(SeqCst)).1);
        let writer = scope.spawn(write);
        let retired = scope.spawn(|| old.command(&["cluster", "retire-cell", "1", "--into", "0"])).join();
        is_over.store(true, SeqCst);
        retired.and(writer.join()).unwrap().unwrap()
    });
    assert!(names.take(12).all(|name| group_of(&old, &name) == 0));
    assert!(old.command(&["status"]).contains("is being retired"));
    old.stop();
    std::fs::remove_dir_all(cells.cell(1)).unwrap();

    let check = |pagefold: &Pagefold| {
        let count = |name: &str| pagefold.open(name).number("SELECT count(*) FROM t");
        assert_eq!([&*shop, "trial", &dropped].map(count), [rows, 1, 1]);
        [&*shop, "trial", &dropped].map(|name| pagefold.command(&["verify", name]))
    };
    let mut new = cells.serve([0, 0]);
    new.command(&["undrop", &dropped]);
    check(&new);
    new.command(&["gc", &shop]);
    new.stop();
    let last = Pagefold::serve_with(&["--packs", &cells.cell(0)]);
    last.command(&["recover"]);
    check(&last);
}

const RETIRE: [&str; 5] = ["cluster", "retire-cell", "1", "--into", "0"];
const CANCEL: [&str; 4] = ["cluster", "retire-cell", "1", "--cancel"];

/// Retires cell 1, and has `cancel_and_erase` undo that and run a command which erases a dropped database.
fn leaves_no_copy(cancel_and_erase: impl FnOnce(&TwoCells, &Pagefold, &[&str])) {
    let cells = TwoCells::new();
    let pagefold = cells.serve([0, 1]);
    let create = |name: &String| pagefold.open(name).run("CREATE TABLE t AS SELECT randomblob(2000000)");
    let mut names = (0..).map(|number| format!("shop{number}")).inspect(create);
    let [moved, dropped, erased] =
        [(); 3].map(|()| names.find(|name| group_of(&pagefold, name) == 1).unwrap());
    let id = crate::admin(&pagefold.url).info(&erased).unwrap().listing.id.to_string();
    for name in [&dropped, &erased] {
        pagefold.command(&["drop", name, "--yes"]);
    }
    pagefold.command(&RETIRE);
    cancel_and_erase(&cells, &pagefold, &["drop", &erased, "--forever", "--yes"]);
    assert_eq!([0, 1].map(|cell| packs_in(&Path::new(&cells.cell(cell)).join(&id))), [0, 0]);
    pagefold.command(&["undrop", &dropped]);
    for name in [&moved, &dropped] {
        pagefold.command(&["verify", name]);
    }
}

#[test]
fn a_retirement_that_is_cancelled_leaves_no_copy_of_what_is_erased_later() {
    leaves_no_copy(|_, pagefold, erase| {
        pagefold.command(&CANCEL);
        pagefold.command(erase);
    });
}

fn cancel_while_successor_is_down(cells: &TwoCells, pagefold: &Pagefold) {
    let (successor, away) = (cells.cell(0), cells.cell(9));
    // In the folder's place this link leads to itself, so every call fails.
    std::os::unix::fs::symlink(&successor, &away).unwrap();
    let swap = || renameat_with(CWD, &successor, CWD, &away, RenameFlags::EXCHANGE).unwrap();
    swap();
    let cancel = pagefold.client(pagefold_tests::binary()).args(CANCEL).output().unwrap();
    assert!(!cancel.status.success() && !Path::new(&cells.cell(1)).join("closed").exists(), "{cancel:?}");
    swap();
}

#[test]
fn a_cancel_opens_the_cell_while_its_successor_is_down_and_the_next_deletes_the_copies() {
    leaves_no_copy(|cells, pagefold, erase| {
        cancel_while_successor_is_down(cells, pagefold);
        pagefold.command(erase);
        pagefold.command(&CANCEL);
    });
}

#[test]
fn so_does_the_next_retirement() {
    leaves_no_copy(|cells, pagefold, erase| {
        cancel_while_successor_is_down(cells, pagefold);
        pagefold.command(erase);
        pagefold.command(&RETIRE);
    });
}

#[test]
fn a_copy_that_arrives_after_a_cancel_and_after_its_original_is_erased_is_deleted_too() {
    let cells = TwoCells::new();
    let mut pagefold = cells.serve_at(Ports::claim(), [0, 1], &["--home=1"]);
    let create = |name: &String| pagefold.open(name).run("CREATE TABLE t AS SELECT randomblob(2000000)");
    let mut names = (0..).map(|number| format!("shop{number}")).inspect(create);
    let [kept, erased] = [(); 2].map(|()| names.find(|name| group_of(&pagefold, name) == 1).unwrap());
    let id = crate::admin(&pagefold.url).info(&erased).unwrap().listing.id.to_string();
    for name in [&kept, &erased] {
        pagefold.command(&["gc", name]);
        pagefold.command(&["drop", name]);
    }
    pagefold.command(&RETIRE);
    let folder = Path::new(&cells.cell(0)).join(id);
    let copies = Vec::from_iter(files_in(&folder).into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    pagefold.command(&CANCEL);
    pagefold.command(&["drop", &erased, "--forever", "--yes"]);
    pagefold.kill();
    for (content, file) in copies {
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, content).unwrap();
    }
    assert!(packs_in(&folder) > 0);
    pagefold.start();
    eventually("it deleted the copies", || packs_in(&folder) == 0);
    pagefold.command(&["undrop", &kept]);
    pagefold.command(&["verify", &kept]);
}

/// The address of a link to a port that carries 1 MB a second, from when it has carried 16 MB until `is_slow` is unset.
fn link_that_slows(port: u16, is_slow: Arc<AtomicBool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let Ok(mut server) = TcpStream::connect(("127.0.0.1", port)) else { continue };
            let ([mut to, mut from], is_slow) =
                ([&client, &server].map(|it| it.try_clone().unwrap()), is_slow.clone());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || {
                let mut carry =
                    |bytes| io::copy(&mut (&client).take(bytes), &mut server).is_ok_and(|it| it == bytes);
                is_slow.fetch_or(carry(16 << 20), SeqCst);
                while is_slow.load(SeqCst) && carry(100_000) {
                    thread::sleep(Duration::from_millis(100));
                }
                io::copy(&mut client, &mut server)
            });
        }
    });
    address
}

#[test]
fn a_retired_cells_successor_gets_a_large_commit_that_was_under_way_and_loses_what_is_erased_later() {
    let (cells, ports, is_slow) = (TwoCells::new(), Ports::claim(), Arc::<AtomicBool>::default());
    let link = link_that_slows(ports.first, is_slow.clone());
    let mut old = cells.serve_at(ports, [0, 1], &["--advertise", &link]);
    let create = |name: &String| old.open(name).run("CREATE TABLE t AS SELECT randomblob(2000000) AS x");
    let mut names = (0..).map(|number| format!("shop{number}")).inspect(create);
    let [shop, erased] = [(); 2].map(|()| names.find(|name| group_of(&old, name) == 1).unwrap());
    let erased_id = crate::admin(&old.url).info(&erased).unwrap().listing.id;
    old.command(&["drop", &erased, "--yes"]);

    let db = connect(&crate::uri(&shop, &link)).unwrap();
    let writer = thread::spawn(move || db.run("INSERT INTO t VALUES (randomblob(60000000))"));
    crate::eventually("it was under way", || is_slow.load(SeqCst));
    old.command(&["cluster", "retire-cell", "1", "--into", "0"]);
    is_slow.store(false, SeqCst);
    writer.join().unwrap();
    old.command(&["drop", &erased, "--forever", "--yes"]);
    old.kill();
    std::fs::remove_dir_all(cells.cell(1)).unwrap();

    let new = cells.serve([0, 0]);
    new.command(&["verify", &shop]);
    assert_eq!(new.open(&shop).number("SELECT count(*) FROM t"), 2);
    assert_eq!(packs_in(&Path::new(&cells.cell(0)).join(erased_id.to_string())), 0);
}

#[test]
fn a_moved_database_is_mended_and_is_recovered_from_its_cells() {
    let mut cells = TwoCells::new();
    let mut pagefold = cells.serve([0, 1]);
    pagefold.open("shop").run("CREATE TABLE t(x); INSERT INTO t VALUES (randomblob(2000000))");
    let other = usize::from(group_of(&pagefold, "shop") == 0);
    pagefold.command(&["move", "shop", "--cell", &other.to_string()]);
    pagefold.command(&["backup", "--to", &cells.cell(2)]);
    let size = |file: &std::path::PathBuf| file.metadata().map_or(0, |it| it.len());
    std::fs::write(files_in(cells.cell(other).as_ref()).into_iter().max_by_key(size).unwrap(), "damage")
        .unwrap();
    pagefold.command(&["recover", "--from", &cells.cell(2), "--verify"]);
    pagefold.open("shop").run("INSERT INTO t VALUES (1)");
    pagefold.command(&["gc", "shop"]);
    pagefold.stop();

    let elsewhere = Pagefold::serve();
    elsewhere.command(&["recover", "--from", &[0, 1].map(|it| cells.cell(it)).join("\n")]);
    cells.groups = [small_etcd(), small_etcd()];
    let in_place = cells.serve([0, 1]);
    in_place.command(&["recover"]);
    for each in [elsewhere, in_place] {
        assert_eq!(each.open("shop").number("SELECT count(*) FROM t"), 2);
        each.command(&["verify", "shop"]);
    }
}

#[test]
fn a_purge_reaches_the_disk_of_the_server_that_had_the_database_before() {
    let cells = TwoCells::new();
    let first = cells.serve([0, 0]);
    let db = first.open("shop");
    db.run("CREATE TABLE t(x); INSERT INTO t VALUES (randomblob(2000000))");
    first.command(&["gc", "shop"]);
    let cached = || -> u64 {
        files_in(&first.data().join("cache")).iter().filter_map(|it| Some(it.metadata().ok()?.len())).sum()
    };
    assert!(cached() > 2_000_000);
    let second = cells.serve([0, 0]);
    let address = second.url.rsplit('/').next().unwrap();
    crate::eventually("it moved", || crate::admin(&first.url).move_to("shop", address).is_ok());
    db.run("DELETE FROM t");
    second.command(&["retention", "shop", "1s"]);
    thread::sleep(Duration::from_millis(1100));
    second.command(&["gc", "shop", "--purge"]);
    assert!(cached() < 100_000);
}
