//! Histories that lie in other cells than their logs.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use pagefold_tests::{Pagefold, Sql, files_in};
use serde_json::Value;

use crate::own_etcd::small_etcd;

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
