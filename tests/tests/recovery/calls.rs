//! An old cluster that is alive, and can't see the fences in the pack store.

use pagefold_tests::Sql;
use rustix::process::{Pid, Signal, kill_process};

use crate::rehearsals::Etcd;
use crate::*;

const INSERT: &str = "INSERT INTO t VALUES (2)";

/// Makes `shop`, and waits until the server has left its contact.
fn with_shop(old: Pagefold, packs: impl Fn(&Pagefold) -> PathBuf) -> Pagefold {
    old.open("shop").run("CREATE TABLE t AS SELECT 1");
    old.command(&["gc", "shop"]);
    eventually("it left its contact", || !files(&packs(&old).join("servers")).is_empty());
    old
}

/// Moves a pack store, and leaves a file in its place.
fn cut_off(packs: &Path, moved: &Path) {
    fs::rename(packs, moved).unwrap();
    // A running server may make the folder again at any moment.
    eventually("a file was in its place", || {
        fs::remove_dir_all(packs).ok();
        fs::write(packs, "").is_ok()
    });
}

#[test]
fn an_old_server_that_is_cut_off_commits_until_the_recovery_and_no_longer() {
    let old = with_shop(Pagefold::serve(), packs_of);
    let db = old.open("shop");
    cut_off(&packs_of(&old), &old.path("moved"));
    db.run(INSERT);
    let new = serve_on(&old.path("moved"));
    // It would lose that row.
    for words in [&["recover"][..], &["recover", "--yes"]] {
        assert!(complaint(&new, words).contains(ACCEPT));
        db.run(INSERT);
    }
    recover(&new, &[ACCEPT]);
    assert!(db.execute_batch(INSERT).is_err());
    assert!(db.text("PRAGMA pagefold_error").contains("recovered elsewhere"));
    assert_eq!(new.open("shop").number("SELECT count(*) FROM t"), 1);
}

#[test]
fn one_server_that_answers_stops_the_owners_of_its_whole_cluster() {
    let folder = tempfile::tempdir().unwrap();
    let [packs, moved] = ["packs", "moved"].map(|name| folder.path().join(name));
    fs::create_dir(&packs).unwrap();
    let cluster = Pagefold::cluster(&["--servers", "2", "--groups", "1", "--packs", text(&packs)]);
    let old = with_shop(cluster, |_| packs.clone());
    let (db, owner) = (old.open("shop"), json(&old, &["info", "shop"])["owner"].as_str().unwrap().to_owned());
    eventually("both left their contacts", || files(&packs.join("servers")).len() == 2);
    cut_off(&packs, &moved);
    let is_owners = |file: &PathBuf| String::from_utf8_lossy(&fs::read(file).unwrap()).contains(&owner);
    fs::remove_file(files(&moved.join("servers")).into_iter().find(is_owners).unwrap()).unwrap();
    db.run(INSERT);
    recover(&serve_on(&moved), &[ACCEPT]);
    assert!(db.execute_batch(INSERT).is_err());
}

#[test]
fn an_old_server_that_neither_answers_nor_is_down_needs_the_operators_word() {
    let old = with_shop(Pagefold::serve(), packs_of);
    old.signal(Signal::STOP);
    let (new, checkpoints) = (serve_on(&packs_of(&old)), packs_of(&old).join("checkpoints"));
    let before = files(&checkpoints);
    assert!(complaint(&new, &["recover", "--yes"]).contains(ACCEPT));
    assert_eq!(files(&checkpoints), before);
    let (is_done, printed) = attempt(&new, &["recover", ACCEPT]);
    old.signal(Signal::CONT);
    assert!(is_done && printed.contains("does not answer"), "{printed}");
}

#[test]
fn only_an_answer_from_the_old_cluster_itself_shows_that_it_has_stopped() {
    use std::io::{Read, Write};
    let mut old = with_shop(Pagefold::serve(), packs_of);
    old.kill();
    let other = std::net::TcpListener::bind(old.url.trim_start_matches("pagefold://")).unwrap();
    std::thread::spawn(move || {
        for mut socket in other.incoming().flatten() {
            _ = socket.write_all(b"\0done\n").and_then(|()| socket.read_to_end(&mut Vec::new()));
        }
    });
    assert!(complaint(&serve_on(&packs_of(&old)), &["recover", "--yes"]).contains(ACCEPT));
}

#[test]
fn a_recovery_in_a_copy_of_the_pack_store_stops_the_original_for_no_longer_than_an_outage() {
    let old = with_shop(Pagefold::serve(), packs_of);
    let copies = ["first", "second"].map(|name| old.path(name));
    copies.iter().for_each(|copy| _ = output(Command::new("cp").arg("-aT").arg(packs_of(&old)).arg(copy)));
    let db = old.open("shop");
    recover(&serve_on(&copies[0]), &[ACCEPT]);
    db.run(INSERT);

    cut_off(&packs_of(&old), &old.path("moved"));
    recover(&serve_on(&copies[1]), &[ACCEPT]);
    fs::remove_file(packs_of(&old)).unwrap();
    eventually("the store was back", || fs::rename(old.path("moved"), packs_of(&old)).is_ok());
    eventually("it took commits again", || try_shell(&old, "shop", INSERT).is_ok());
    assert_eq!(old.open("shop").number("SELECT count(*) FROM t"), 3);
}

#[test]
fn a_group_that_is_down_does_not_keep_the_call_from_the_old_clusters_other_groups() {
    let folder = tempfile::tempdir().unwrap();
    let [packs, moved] = ["packs", "moved"].map(|name| folder.path().join(name));
    fs::create_dir(&packs).unwrap();
    let old = Pagefold::cluster(&["--servers", "1", "--groups", "2", "--packs", text(&packs)]);
    let [_, db] = [0, 1].map(|group| {
        let is_in_group = |name: &String| {
            old.open(name).run("CREATE TABLE t AS SELECT 1");
            old.command(&["gc", name]);
            json(&old, &["info", name])["group"] == group
        };
        old.open(&(0..).map(|number| format!("shop{group}{number}")).find(is_in_group).unwrap())
    });
    eventually("it left its contact", || !files(&packs.join("servers")).is_empty());
    let members: Vec<_> = old.nodes().into_iter().filter(|node| node["role"] == "etcd").collect();
    let signal_first_group = |signal| {
        old.signal(signal);
        for member in &members[..3] {
            kill_process(Pid::from_raw(member["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
        }
    };
    cut_off(&packs, &moved);
    signal_first_group(Signal::STOP);
    let before = db.execute_batch(INSERT);
    let (is_done, printed) = attempt(&serve_on(&moved), &["recover", ACCEPT]);
    let after = db.execute_batch(INSERT);
    signal_first_group(Signal::CONT);
    assert!(before.is_ok() && is_done && after.is_err(), "{before:?} {after:?} {printed}");
}

#[test]
fn a_recovery_in_an_old_copy_of_the_commit_store_calls_the_original() {
    let (mut old, mut new) = (Pagefold::serve(), Pagefold::serve());
    old.open("shop").run("CREATE TABLE t AS SELECT 1");
    old.stop();
    new.stop();
    fs::remove_dir_all(new.data()).unwrap();
    output(Command::new("cp").arg("-aT").arg(old.data()).arg(new.data()));
    fs::remove_dir_all(packs_of(&new)).unwrap();
    old.start();
    let db = old.open("shop");
    db.run(INSERT);
    old.command(&["gc", "shop"]);
    eventually("it left its contact", || !files(&packs_of(&old).join("servers")).is_empty());
    cut_off(&packs_of(&old), &packs_of(&new));
    new.start();
    assert!(recover(&new, &[ACCEPT]).contains_key("shop"));
    assert!(db.execute_batch(INSERT).is_err());
}

#[test]
fn a_recovery_in_a_fresh_copy_of_a_clusters_commit_store_calls_the_original() {
    let (folder, etcd) = (tempfile::tempdir().unwrap(), Etcd::start());
    let [packs, moved] = ["packs", "moved"].map(|name| folder.path().join(name));
    let (old, copied) = (with_shop(etcd.serve(&packs), |_| packs.clone()), etcd.copy());
    let db = old.open("shop");
    db.run(INSERT);
    old.command(&["gc", "shop"]);
    cut_off(&packs, &moved);
    let new = copied.serve(&moved);
    assert!(recover(&new, &[ACCEPT]).contains_key("shop"));
    assert!(db.execute_batch(INSERT).is_err());
}
