//! Data that an earlier release wrote. `make_data_folder.py` says what the checked-in folders hold.

use std::fs;

use pagefold_tests::{MixedLoad, Pagefold, Release, Sql, connect, output, repository};
use serde_json::Value;

use crate::rolling::wait_until_upgraded;
use crate::{SHUT_OUT, assert_cannot_start, is_upgraded};

/// The protocol versions whose folders are checked in.
const VERSIONS: [u8; 6] = [2, 3, 4, 5, 6, 7];

/// Serves the folder that a version left, and returns what should be in it.
fn serve_old_folder(version: u8) -> (Pagefold, Value) {
    put_old_folder(Pagefold::serve(), version)
}

fn put_old_folder(mut pagefold: Pagefold, version: u8) -> (Pagefold, Value) {
    pagefold.stop();
    fs::remove_dir_all(pagefold.data()).unwrap();
    let archive = repository().join(format!("tests/tests/upgrade/version-{version}.tar.gz"));
    output(pagefold.client("tar").arg("-xzf").arg(archive));
    pagefold.start();
    let expected = serde_json::from_slice(&fs::read(pagefold.path("expected.json")).unwrap()).unwrap();
    (pagefold, expected)
}

fn json(pagefold: &Pagefold, arguments: &[&str]) -> Vec<Value> {
    serde_json::from_str(&pagefold.command(&[arguments, &["--json"]].concat())).unwrap()
}

/// Holds every version that the old release logged to what it said of it, and to what its writer saw.
fn check_history(pagefold: &Pagefold, expected: &Value) {
    let query = expected["query"].as_str().unwrap();
    for (name, database) in expected["databases"].as_object().unwrap() {
        let log = json(pagefold, &["log", name]);
        for commit in database["log"].as_array().unwrap() {
            let (version, time) = (commit["version"].to_string(), commit["time"].as_str().unwrap());
            let logged = log.iter().find(|logged| logged["version"] == commit["version"]).unwrap();
            for (field, value) in commit.as_object().unwrap() {
                assert_eq!(&logged[field], value, "the {field} of version {version} of {name}");
            }
            pagefold.command(&["verify", name, "--version", &version]);
            // A fork's early versions are its parent's.
            let rows =
                database["rows"].get(&version).unwrap_or(&expected["databases"]["shop"]["rows"][&version]);
            for when in [format!("version={version}"), format!("at={time}")] {
                let past = connect(&format!("{}&{when}", pagefold.uri(name))).unwrap();
                assert_eq!(past.text(query), *rows, "{name} at {when}");
                past.check();
            }
        }
        if let Some(expired) = database["oldest"].as_u64().unwrap().checked_sub(1) {
            assert!(connect(&format!("{}&version={expired}", pagefold.uri(name))).is_err());
        }
    }
}

#[test]
fn an_old_folder_opens_with_all_its_history() {
    for (pagefold, expected) in VERSIONS.into_iter().map(serve_old_folder) {
        let names = json(&pagefold, &["list"]).into_iter().map(|row| row["name"].clone());
        assert_eq!(Vec::from_iter(names), ["collected", "fork", "resized", "shop"]);
        check_history(&pagefold, &expected);
        assert!(is_upgraded(&pagefold), "the killed server of the old release is still waited for");
    }
}

#[test]
fn an_old_folder_keeps_its_history_through_writes_folds_and_a_restart() {
    for (mut pagefold, expected) in VERSIONS.into_iter().map(serve_old_folder) {
        for name in expected["databases"].as_object().unwrap().keys() {
            pagefold.open(name).run("UPDATE notes SET body = 'new' WHERE id % 3 = 0");
            pagefold.command(&["gc", name]);
        }
        pagefold.kill();
        pagefold.start();
        check_history(&pagefold, &expected);
        assert_ne!(pagefold.open("fork").number("SELECT count(*) FROM notes WHERE body = 'new'"), 0);
    }
}

#[test]
fn an_old_folder_keeps_its_settings_holds_digests_and_dropped_databases() {
    for (pagefold, expected) in [3, 4, 5, 6, 7].map(serve_old_folder) {
        assert!(pagefold.command(&["info", "shop"]).contains("loose"));
        assert!(pagefold.command(&["hold", "shop"]).contains("2500"));
        let digest = expected["databases"]["shop"]["log"][0]["digest"].as_str().unwrap();
        pagefold.command(&["export", "shop", "file"]);
        pagefold.command(&["verify", "shop", "--file", "file", "--digest", digest]);
        pagefold.command(&["undrop", "dropped"]);
        assert_ne!(pagefold.open("dropped").number("SELECT count(*) FROM notes"), 0);
    }
}

#[test]
fn loose_ids_of_version_3_cover_only_autoincrement_until_they_are_set_again() {
    let (pagefold, _) = put_old_folder(Pagefold::serve_with(&["--force-rows"]), 3);
    assert!(is_upgraded(&pagefold));
    let db = pagefold.open("shop");
    db.run("CREATE TABLE plain(id INTEGER PRIMARY KEY); CREATE TABLE counted(id INTEGER PRIMARY KEY AUTOINCREMENT)");
    let leaves_gap = |table: &str| {
        let add = format!("BEGIN IMMEDIATE; INSERT INTO {table} VALUES (NULL)");
        db.run(&format!("{add}; COMMIT; {add}; COMMIT; {add}; ROLLBACK; {add}; COMMIT"));
        db.number(&format!("SELECT max(id) > count(*) FROM {table}")) == 1
    };
    assert_eq!(["plain", "counted"].map(leaves_gap), [false, true]);
    pagefold.command(&["set", "shop", "ids", "loose"]);
    assert!(leaves_gap("plain"));
}

#[test]
fn the_digests_of_an_old_folder_start_at_the_upgrade_and_earlier_files_are_compared_directly() {
    let (pagefold, _) = serve_old_folder(2);
    assert!(is_upgraded(&pagefold));
    pagefold.open("shop").run("UPDATE notes SET body = 'new'");
    let log = json(&pagefold, &["log", "shop"]);
    let (new, old) = (&log[0], &log[log.len() - 3]);
    assert!(old["digest"].is_null());
    pagefold.command(&["export", "shop", "new"]);
    pagefold.command(&["verify", "shop", "--file", "new", "--digest", new["digest"].as_str().unwrap()]);

    let version = old["version"].to_string();
    pagefold.command(&["export", "shop", "old", "--version", &version]);
    let verify = ["verify", "shop", "--file", "old", "--version", &version];
    assert!(pagefold.command(&verify).contains("every page was compared"));
    let mut bytes = fs::read(pagefold.path("old")).unwrap();
    bytes[500] ^= 1;
    fs::write(pagefold.path("old"), bytes).unwrap();
    assert!(!pagefold.client(pagefold_tests::binary()).args(verify).output().unwrap().status.success());
    assert!(pagefold.command(&["diff", "shop", "--from", &version]).contains("Rows of notes"));
}

pagefold_tests::test_previous_release!(
    a_lone_server_is_upgraded_under_load_and_the_old_one_cannot_have_its_folder_back,
    a_local_cluster_of_the_previous_release_starts_again_under_this_one,
    a_lone_server_keeps_a_pack_store_outside_its_folder_through_the_upgrade,
);

fn a_lone_server_is_upgraded_under_load_and_the_old_one_cannot_have_its_folder_back(previous: Release) {
    let mut pagefold = Pagefold::serve_release(&previous, &[]);
    let load = MixedLoad::start(&previous, &pagefold.url, &["shop"]);
    pagefold.stop();
    pagefold.start_release(&Release::current());
    load.check();

    pagefold.stop();
    assert_cannot_start(&previous, &pagefold.data(), &[], SHUT_OUT);
    pagefold.start();
    pagefold.open("shop").check();
}

fn a_local_cluster_of_the_previous_release_starts_again_under_this_one(previous: Release) {
    upgrade_in_place(|packs| Pagefold::cluster_release(&previous, packs));
}

fn a_lone_server_keeps_a_pack_store_outside_its_folder_through_the_upgrade(previous: Release) {
    upgrade_in_place(|packs| Pagefold::serve_release(&previous, packs));
}

/// An upgrade must not be taken for a move of the commit store, after which no pack is stored until a recovery.
fn upgrade_in_place(start_previous: impl FnOnce(&[&str]) -> Pagefold) {
    let packs = tempfile::tempdir().unwrap();
    let mut pagefold = start_previous(&["--packs", packs.path().to_str().unwrap()]);
    pagefold.open("shop").run("CREATE TABLE t(x); INSERT INTO t VALUES (6)");
    pagefold.command(&["fork", "shop", "fork"]);
    pagefold.open("shop").run("UPDATE t SET x = 7");
    pagefold.stop();
    pagefold.start_release(&Release::current());
    assert_eq!(pagefold.open("shop").number("SELECT x FROM t"), 7);
    wait_until_upgraded(&pagefold);

    for name in ["shop", "fork"] {
        pagefold.open(name).run("UPDATE t SET x = 8");
        pagefold.command(&["gc", name]);
        pagefold.command(&["verify", name]);
        let past = connect(&format!("{}&version=2", pagefold.uri(name))).unwrap();
        assert_eq!(past.number("SELECT x FROM t"), 6);
    }
    pagefold.command(&["create", "new"]);
}
