//! A server that finds another folder where its pack store should be.

use pagefold_store::{CommitStore, Embedded, Etcd, Op, Write};
use pagefold_tests::Sql;
use rustix::process::{Pid, Signal, kill_process};

use crate::*;

const WRONG: &str = "it is not this cluster's";

/// Leaves a bare mount point.
fn unmount(pagefold: &Pagefold) {
    // A running server may make the folder again at any moment.
    fs::rename(packs_of(pagefold), pagefold.path("real")).unwrap();
    fs::create_dir_all(packs_of(pagefold)).unwrap();
}

fn mount(pagefold: &mut Pagefold) {
    pagefold.kill();
    fs::remove_dir_all(packs_of(pagefold)).unwrap();
    fs::rename(pagefold.path("real"), packs_of(pagefold)).unwrap();
    pagefold.start();
}

#[test]
fn commits_stay_in_the_log_while_the_mount_is_missing() {
    for is_restarted in [true, false] {
        let mut pagefold = Pagefold::serve();
        pagefold.open("shop").run("CREATE TABLE t AS SELECT 7");
        if is_restarted {
            pagefold.open("new").run("CREATE TABLE t AS SELECT 8");
            pagefold.kill();
        }
        unmount(&pagefold);
        if is_restarted {
            pagefold.start();
            // For all that it knows, its commit store is an old copy, and the real pack store has this name.
            let refused = refusal(&pagefold, &["fork", "shop", "other"]);
            assert!(refused.contains(WRONG), "{refused}");
            rusqlite::Connection::open(pagefold.path("local.db")).unwrap().run("CREATE TABLE t(a)");
            let refused = refusal(&pagefold, &["import", "local.db", "other"]);
            assert!(refused.contains("no database can be created"), "{refused}");
        } else {
            pagefold.open("new").run("CREATE TABLE t AS SELECT 8");
        }
        assert!(refusal(&pagefold, &["gc", "new"]).contains(WRONG));
        assert!(!attempt(&pagefold, &["status"]).0);
        mount(&mut pagefold);
        for (name, value) in [("shop", 7), ("new", 8)] {
            pagefold.command(&["gc", name]);
            assert_eq!(pagefold.open(name).number("SELECT * FROM t"), value);
        }
        pagefold.command(&["status"]);
    }
}

#[test]
fn a_bare_mount_point_does_not_get_the_first_mark_of_a_cluster_that_has_packs() {
    let mut pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t AS SELECT 7");
    pagefold.command(&["gc", "shop"]);
    pagefold.open("new").run("CREATE TABLE t AS SELECT 8");
    pagefold.stop();
    // As an earlier release leaves it.
    fs::remove_dir_all(packs_of(&pagefold).join("marks")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let store = Embedded::open(&pagefold.data().join("commits")).unwrap();
        store.write(forget_mark()).await.unwrap();
    });
    unmount(&pagefold);
    pagefold.start();
    assert!(refusal(&pagefold, &["gc", "new"]).contains(WRONG));
    mount(&mut pagefold);
    pagefold.command(&["gc", "new"]);
    pagefold.command(&["verify", "shop"]);
}

#[test]
fn a_group_without_packs_does_not_mark_a_bare_mount_point() {
    upgrade_on_a_bare_mount_point(false);
}

#[test]
fn nor_does_it_while_the_group_with_packs_is_down() {
    upgrade_on_a_bare_mount_point(true);
}

fn upgrade_on_a_bare_mount_point(is_other_down: bool) {
    let folder = tempfile::tempdir().unwrap();
    let (packs, real) = (folder.path().join("packs"), folder.path().join("real"));
    fs::create_dir(&packs).unwrap();
    let mut pagefold = Pagefold::cluster(&["--servers", "1", "--groups", "2", "--packs", text(&packs)]);
    pagefold.open("shop").run("CREATE TABLE t AS SELECT 7");
    pagefold.command(&["gc", "shop"]);
    let used = json(&pagefold, &["info", "shop"])["group"].as_u64().unwrap() as usize;
    pagefold.stop();
    fs::rename(&packs, &real).unwrap();
    fs::create_dir(&packs).unwrap();
    pagefold.start();
    // As an earlier release leaves the groups.
    let members: Vec<_> = pagefold.nodes().into_iter().filter(|node| node["role"] == "etcd").collect();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for group in [used, 1 - used] {
        let url = format!("http://{}", members[3 * group]["address"].as_str().unwrap());
        let forget = async || Etcd::new(&url).unwrap().write(forget_mark()).await;
        eventually("the group forgot its mark", || runtime.block_on(forget()).is_ok());
        if is_other_down && group == used {
            // Or the supervisor would start them again.
            pagefold.signal(Signal::STOP);
            for member in &members[3 * used..][..3] {
                let pid = Pid::from_raw(member["pid"].as_i64().unwrap() as i32).unwrap();
                kill_process(pid, Signal::KILL).unwrap();
            }
        }
    }
    if is_other_down {
        // The server looks for its marks every 3 s, and must give up on the other group twice.
        sleep(Duration::from_secs(25));
        pagefold.signal(Signal::CONT);
        assert_eq!(files(&packs), Vec::<PathBuf>::new());
    }
    pagefold.stop();
    pagefold.start();
    pagefold.stop();
    fs::remove_dir_all(&packs).unwrap();
    fs::rename(&real, &packs).unwrap();
    pagefold.start();
    pagefold.open("shop").run("INSERT INTO t VALUES (8)");
    pagefold.command(&["gc", "shop"]);
}

fn forget_mark() -> Vec<Write> {
    vec![Write { guards: Vec::new(), ops: vec![Op::Delete("pack-store".into().."pack-storf".into())] }]
}

#[test]
fn a_cold_copy_without_a_mark_takes_its_store_though_its_databases_have_been_purged() {
    let mut pagefold = Pagefold::serve();
    let (commits, cold) = (pagefold.data().join("commits"), pagefold.path("cold"));
    pagefold.open("old").run("CREATE TABLE t AS SELECT 7");
    pagefold.command(&["gc", "old"]);
    let old = packs_of(&pagefold).join(id_of(&pagefold, "old"));
    pagefold.stop();
    output(Command::new("cp").arg("-a").args([&commits, &cold]));
    pagefold.start();
    pagefold.open("new").run("CREATE TABLE t AS SELECT 8");
    pagefold.command(&["gc", "new"]);
    pagefold.command(&["drop", "old", "--forever", "--yes"]);
    eventually("its packs were deleted", || fs::read_dir(&old).map_or(true, |mut it| it.next().is_none()));
    pagefold.stop();
    fs::remove_dir_all(&commits).unwrap();
    fs::rename(&cold, &commits).unwrap();
    let forget = async { Embedded::open(&commits).unwrap().write(forget_mark()).await };
    tokio::runtime::Runtime::new().unwrap().block_on(forget).unwrap();
    pagefold.start();
    try_to_recover(&pagefold, &["--yes"]);
    assert_eq!(pagefold.open("new").number("SELECT * FROM t"), 8);
}

fn add_row(pagefold: &Pagefold) {
    try_shell(pagefold, "shop", "CREATE TABLE IF NOT EXISTS t(x); INSERT INTO t VALUES (1)").unwrap();
}

#[test]
fn a_backup_that_lacks_commits_replaces_the_pack_store_only_on_the_operators_word() {
    let mut pagefold = Pagefold::serve();
    add_row(&pagefold);
    pagefold.command(&["backup", "--to", "backup"]);
    add_row(&pagefold);
    pagefold.command(&["gc", "shop"]);
    pagefold.stop();
    unmount(&pagefold);
    pagefold.start();
    let repair = ["recover", "--from", "backup", "--verify"];
    assert!(complaint(&pagefold, &repair).contains("--new-pack-store"));
    assert_eq!(files(&packs_of(&pagefold)), Vec::<PathBuf>::new());
    mount(&mut pagefold);
    add_row(&pagefold);
    pagefold.command(&["gc", "shop"]);
    assert_eq!(shell(&pagefold, "shop", "SELECT count(*) FROM t").unwrap(), "3");

    pagefold.stop();
    unmount(&pagefold);
    pagefold.start();
    assert!(complaint(&pagefold, &[&repair[..], &["--new-pack-store"]].concat()).contains("shop"));
    pagefold.open("new").run("CREATE TABLE t(x)");
    pagefold.command(&["gc", "new"]);
}

#[test]
fn a_lone_server_that_has_stored_nothing_takes_another_pack_store() {
    let mut pagefold = Pagefold::serve();
    pagefold.stop();
    unmount(&pagefold);
    pagefold.start();
    add_row(&pagefold);
    pagefold.command(&["gc", "shop"]);
    // From then on it keeps to that one.
    mount(&mut pagefold);
    assert!(attempt(&pagefold, &["status"]).1.contains(WRONG));
}

#[test]
fn a_cold_copy_from_before_a_pack_store_was_replaced_takes_the_new_one() {
    let mut pagefold = Pagefold::serve();
    let (commits, cold) = (pagefold.data().join("commits"), pagefold.path("cold"));
    add_row(&pagefold);
    pagefold.command(&["backup", "--to", "backup"]);
    pagefold.stop();
    output(Command::new("cp").arg("-a").args([&commits, &cold]));
    unmount(&pagefold);
    pagefold.start();
    pagefold.command(&["recover", "--from", "backup", "--verify"]);
    add_row(&pagefold);
    pagefold.command(&["gc", "shop"]);
    pagefold.stop();
    fs::remove_dir_all(&commits).unwrap();
    fs::rename(&cold, &commits).unwrap();
    pagefold.start();
    recover(&pagefold, &[]);
    assert_eq!(shell(&pagefold, "shop", "SELECT count(*) FROM t").unwrap(), "2");
}

#[test]
fn a_server_that_restarts_on_a_bare_mount_point_does_not_commit_to_what_was_recovered_elsewhere() {
    let mut old = Pagefold::serve();
    drop(old.open("shop"));
    old.command(&["gc", "shop"]);
    old.open("shop").run("CREATE TABLE t AS SELECT 7");
    old.kill();
    assert_eq!(packs_in(&packs_of(&old)), Vec::<PathBuf>::new());
    unmount(&old);
    assert!(recover(&serve_on(&old.path("real")), &[]).contains_key("shop"));
    old.start();
    let db = pagefold_tests::connect(&format!("{}&timeout=3s", old.uri("shop")));
    assert!(db.and_then(|db| db.execute_batch("INSERT INTO t VALUES (8)")).is_err());
    assert!(refusal(&old, &["gc", "shop"]).contains(WRONG));
}

/// What a command says once it has given up waiting.
fn refusal(pagefold: &Pagefold, arguments: &[&str]) -> String {
    let result = pagefold.client(binary()).env("PAGEFOLD_TIMEOUT", "5s").args(arguments).output().unwrap();
    assert!(!result.status.success(), "{arguments:?} succeeded");
    String::from_utf8(result.stderr).unwrap()
}
