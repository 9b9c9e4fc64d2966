//! A command that succeeds has done all that it says, and to the database that was meant.

use std::fs;

use pagefold_tests::{Pagefold, Sql, binary};
use rustix::process::Signal;

use crate::{attempt, complaint, id_of, lose_commit_store, names, serve_on};

/// A server with `shop`, and the path of its backup.
fn backed_up() -> (Pagefold, String) {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t AS SELECT randomblob(400000)");
    let backup = pagefold.path("backup").display().to_string();
    pagefold.command(&["backup", "--to", &backup]);
    (pagefold, backup)
}

fn lose_packs(pagefold: &mut Pagefold) {
    pagefold.stop();
    let packs = pagefold.data().join("packs");
    fs::remove_dir_all(&packs).and_then(|()| fs::create_dir(&packs)).unwrap();
    pagefold.start();
}

#[test]
fn an_erasure_that_is_run_again_spares_an_earlier_database_of_that_name() {
    let pagefold = Pagefold::serve();
    ["create", "drop", "create"].iter().for_each(|verb| _ = pagefold.command(&[verb, "shop"]));
    for _ in 0..2 {
        assert!(complaint(&pagefold, &["drop", "shop", "--forever", "--yes"]).contains("--id"));
    }
    pagefold.command(&["undrop", "shop"]);
}

#[test]
fn an_undrop_that_is_run_again_does_not_bring_back_what_it_has_replaced() {
    let pagefold = Pagefold::serve();
    pagefold.command(&["create", "shop"]);
    let real = id_of(&pagefold, "shop");
    ["drop", "create"].iter().for_each(|verb| _ = pagefold.command(&[verb, "shop"]));
    // The first two steps of `undrop --replace`.
    complaint(&pagefold, &["undrop", "shop"]);
    pagefold.command(&["drop", "shop"]);
    assert!(complaint(&pagefold, &["undrop", "shop", "--replace"]).contains(&real));
    pagefold.command(&["undrop", "shop", "--id", &real]);
}

#[test]
fn an_undrop_that_is_run_again_after_it_has_succeeded_changes_nothing() {
    for steps in [&["drop", "create"][..], &["drop", "create", "drop"]] {
        let pagefold = Pagefold::serve();
        pagefold.command(&["create", "shop"]);
        steps.iter().for_each(|verb| _ = pagefold.command(&[verb, "shop"]));
        pagefold.command(&["undrop", "shop", "--replace"]);
        let real = id_of(&pagefold, "shop");
        assert!(complaint(&pagefold, &["undrop", "shop", "--replace"]).contains("brought back already"));
        assert_eq!(id_of(&pagefold, "shop"), real);

        // It is another matter once it has been dropped again.
        ["drop", "create"].iter().for_each(|verb| _ = pagefold.command(&[verb, "shop"]));
        pagefold.command(&["undrop", "shop", "--replace"]);
        assert_eq!(id_of(&pagefold, "shop"), real);
    }
}

#[test]
fn a_backup_fails_at_once_after_a_loss_of_the_commit_store() {
    let (mut pagefold, backup) = backed_up();
    lose_commit_store(&mut pagefold);
    assert!(complaint(&pagefold, &["backup", "--to", &backup]).contains("shop is lost"));
}

#[test]
fn a_backup_has_a_database_that_is_renamed_before_its_turn() {
    let pagefold = Pagefold::serve();
    let all = Vec::from_iter((0..40).map(|number| format!("shop{number}")));
    all.iter().for_each(|name| pagefold.open(name).run("CREATE TABLE t AS SELECT randomblob(1000000)"));
    let (last, place) =
        (all.iter().max_by_key(|name| id_of(&pagefold, name)).unwrap(), pagefold.path("backup"));
    let mut backup = pagefold.client(binary()).args(["backup", "--to"]).arg(&place).spawn().unwrap();
    while !place.join("backup/runs").exists() && backup.try_wait().unwrap().is_none() {}
    let signal =
        |signal| _ = rustix::process::kill_process(rustix::process::Pid::from_child(&backup), signal);
    signal(Signal::STOP);
    pagefold.command(&["fork", last, "renamed"]);
    pagefold.command(&["drop", last, "--forever", "--yes"]);
    signal(Signal::CONT);
    assert!(backup.wait().unwrap().success());
    let fresh = Pagefold::serve();
    fresh.command(&["recover", "--from", place.to_str().unwrap()]);
    let found = [names(&fresh, &[]), names(&fresh, &["--dropped"])].concat();
    assert!(found.iter().any(|name| name == last || name == "renamed"));
}

#[test]
fn a_backup_in_a_folder_of_the_pack_store_does_not_make_that_a_backup() {
    let (mut pagefold, _) = backed_up();
    pagefold.command(&["backup", "--to", pagefold.data().join("packs/backup").to_str().unwrap()]);
    lose_commit_store(&mut pagefold);
    pagefold.command(&["recover", "--yes"]);
    assert_eq!(names(&pagefold, &[]), ["shop"]);
}

#[test]
fn nothing_is_recovered_in_place_in_a_backup() {
    let (source, backup) = backed_up();
    assert!(complaint(&serve_on(backup.as_ref()), &["recover", "--yes"]).contains("is a backup"));
    source.command(&["backup", "--to", &backup]);
}

#[test]
fn only_a_recovery_that_repairs_takes_an_empty_pack_store() {
    let (mut pagefold, backup) = backed_up();
    lose_packs(&mut pagefold);
    assert!(!attempt(&pagefold, &["recover", "--from", &backup]).0);
    pagefold.command(&["recover", "--from", &backup, "--new-pack-store"]);
    assert!(!pagefold.packs().is_empty());
}

#[test]
fn a_repair_names_a_dropped_database_that_the_backup_lacks() {
    let (mut pagefold, backup) = backed_up();
    pagefold.open("wiki").run("CREATE TABLE t AS SELECT randomblob(400000)");
    pagefold.command(&["drop", "wiki"]);
    lose_packs(&mut pagefold);
    assert!(
        complaint(&pagefold, &["recover", "--from", &backup, "--verify", "--new-pack-store"])
            .contains("wiki")
    );
}

#[test]
fn a_checkpoint_from_before_a_recovery_does_not_pass_for_one_that_is_missing() {
    let (_first, backup) = backed_up();
    let [second, third] = [(); 2].map(|()| Pagefold::serve());
    second.command(&["recover", "--from", &backup]);
    second.open("shop").run("INSERT INTO t VALUES (1)");
    second.command(&["backup", "--to", &backup]);
    fs::remove_dir_all(format!("{backup}/checkpoints/{}", id_of(&second, "shop"))).unwrap();
    assert!(complaint(&third, &["recover", "--from", &backup]).contains("--history"));
}
