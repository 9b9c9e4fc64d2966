//! The cluster's log: its chain, and what a recovery can add to it.

use std::fs;
use std::path::PathBuf;

use pagefold_client::{Action, Admin, Client, Error, Outcome, Settings};
use pagefold_format::Timestamp;
use pagefold_format::proof::Digest;
use pagefold_protocol::audit::Batch;
use pagefold_protocol::recovery::Request;
use pagefold_tests::*;
use serde_json::{Value, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::{assert_refused, each, guarded, json, run};

fn digest(pagefold: &Pagefold) -> String {
    run(pagefold, "verify --cluster").split_once("is now ").unwrap().1[..64].into()
}

/// Oldest first.
fn objects(pagefold: &Pagefold) -> Vec<PathBuf> {
    let mut all = files_in(&pagefold.data().join("packs/actions"));
    all.sort();
    all
}

/// An object as the previous release wrote it.
fn unchained(actions: &[Action]) -> (String, Vec<u8>) {
    let content = postcard::to_extend(actions, b"PGFACTS1".to_vec()).unwrap();
    (format!("actions/{:016x}-{:016x}", actions[0].time.0, xxh3_64(&content)), content)
}

/// A server with one entry in its log, and that entry with other words.
fn with_twin() -> (Pagefold, Admin, Action) {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(a)");
    run(&pagefold, "retention shop 9d");
    let admin = Admin::new(Client::new(Settings::new(&pagefold.url)).unwrap());
    let entry = admin.action_log(Timestamp(0)).unwrap().iter().flat_map(|it| it.actions()).next().cloned();
    (pagefold, admin, Action { verb: "gc".into(), outcome: Outcome::Done, ..entry.unwrap() })
}

#[test]
fn a_recovery_can_add_only_entries_that_say_so_and_hides_none() {
    let (pagefold, admin, twin) = with_twin();
    let written_down = digest(&pagefold);
    let upload = |(name, content): (String, Vec<u8>)| -> Result<_, Error> {
        admin.recovery_step(Request::Upload { name, part: 0, is_last: true, content: content.into() })
    };
    let refused = Action { verb: "retention".into(), outcome: Outcome::Refused("no".into()), ..twin.clone() };
    (0..2).for_each(|_| drop(upload(unchained(&[twin.clone(), refused.clone()])).unwrap()));
    assert!(upload((unchained(&[twin]).0, b"junk".into())).unwrap_err().to_string().contains("damaged"));

    let log = json(&pagefold, "log --cluster");
    assert_eq!(each(&log, "action"), ["recover", "gc", "retention", "retention"]);
    assert_eq!(Value::from(each(&log, "recovered")), json!([null, true, null, true]));
    assert_eq!(log[2]["outcome"], "done");
    assert!(run(&pagefold, &format!("verify --cluster --digest {written_down}")).contains("added later"));
    assert!(run(&pagefold, "verify --cluster").contains("covers 4 entries, of 4"));
}

/// An object as this release writes it.
fn chained(batch: &Batch) -> Vec<u8> {
    postcard::to_extend(batch, b"PGFACTS2".to_vec()).unwrap()
}

fn recover(admin: &Admin, batch: &Batch) {
    let content = chained(batch);
    let name = format!("actions/0-{:016x}", xxh3_64(&content));
    admin.recovery_step(Request::Upload { name, part: 0, is_last: true, content: content.into() }).unwrap();
}

#[test]
fn a_recovered_batch_is_not_overwritten_by_one_with_the_same_checksum() {
    let (pagefold, admin, twin) = with_twin();
    // In an input of 97 to 128 bytes, XXH3 multiplies the two halves of bytes 32 to 48, each XORed with a part of its
    // public secret. If the first equals its part, the second counts for nothing.
    const SECRET: [u8; 8] = [0x3c, 0x28, 0x52, 0xbb, 0x91, 0xc3, 0x00, 0xcb];
    let template = Action { time: Timestamp(1), nonce: 1, subject: None, detail: String::new(), ..twin };
    let batches = [1, 2].map(|other| {
        let previous = vec![Digest::from([0; 32]); 3];
        let mut content = chained(&Batch { actions: vec![template.clone()], previous });
        content[32..40].copy_from_slice(&SECRET);
        content[40] = other;
        postcard::from_bytes::<Batch>(&content[8..]).unwrap()
    });
    assert_eq!(xxh3_64(&chained(&batches[0])), xxh3_64(&chained(&batches[1])));
    batches.iter().for_each(|batch| recover(&admin, batch));
    let stored = objects(&pagefold).into_iter().map(|it| fs::read(it).unwrap()).collect::<Vec<_>>();
    assert!(batches.iter().all(|batch| stored.contains(&chained(batch))));
}

#[test]
fn a_recovered_batch_that_follows_a_missing_one_does_not_break_the_chain() {
    let (pagefold, admin, twin) = with_twin();
    let first = Batch { actions: vec![twin], previous: Vec::new() };
    let second = Batch { actions: Vec::new(), previous: vec![first.digest()] };
    let third = Batch {
        actions: vec![Action { nonce: 3, ..first.actions[0].clone() }],
        previous: vec![second.digest()],
    };
    [&second, &third].into_iter().for_each(|batch| recover(&admin, batch));
    assert!(run(&pagefold, "verify --cluster").contains("covers 2 entries, of 3"));
    recover(&admin, &first);
    assert!(run(&pagefold, "verify --cluster").contains("covers 5 entries, of 5"));
}

#[test]
fn a_new_digest_covers_what_was_recovered_just_before_a_restart() {
    let (mut pagefold, admin, twin) = with_twin();
    digest(&pagefold);
    recover(&admin, &Batch { actions: vec![twin], previous: Vec::new() });
    pagefold.stop();
    pagefold.start();
    assert!(run(&pagefold, "verify --cluster").contains("covers 3 entries, of 3"));
}

#[test]
fn a_batch_cannot_be_renamed_out_of_the_sight_of_since() {
    let (pagefold, ..) = with_twin();
    let verify = format!("verify --cluster --digest {}", digest(&pagefold));
    let object = objects(&pagefold).pop().unwrap();
    let (_, hash) = object.to_str().unwrap().rsplit_once('-').unwrap();
    fs::rename(&object, object.with_file_name(format!("{:016x}-{hash}", 1))).unwrap();
    assert_refused(&pagefold, &verify, "has been rewritten or damaged");
}

#[test]
fn a_digest_of_the_log_shows_what_was_removed_or_slipped_in() {
    let (pagefold, _, twin) = with_twin();
    let early = digest(&pagefold);
    run(&pagefold, "gc shop");
    let verify = format!("verify --cluster --digest {}", digest(&pagefold));
    assert!(run(&pagefold, &verify).contains("The 2 entries"));
    assert!(run(&pagefold, &format!("verify --cluster --digest {early}")).contains("The 1 entries"));

    let (first, (name, content)) = (objects(&pagefold).remove(0), unchained(&[twin]));
    fs::write(pagefold.data().join("packs").join(name), content).unwrap();
    assert_eq!(each(&json(&pagefold, "log --cluster"), "action"), ["gc", "gc", "retention"]);
    assert!(run(&pagefold, &verify).contains("added later"));

    // Damage costs only the entries in that object.
    fs::write(&first, "damaged").unwrap();
    assert_eq!(each(&json(&pagefold, "log --cluster"), "action"), ["gc", "gc"]);
    assert_refused(&pagefold, &verify, "has been rewritten or damaged");
    fs::remove_file(first).unwrap();
    assert_refused(&pagefold, &verify, "has been rewritten or damaged");
}

#[test]
fn the_chain_takes_in_an_earlier_releases_entries_and_outlives_the_cluster() {
    let (mut old, _, twin) = with_twin();
    let (name, content) = unchained(&[twin]);
    fs::create_dir_all(old.data().join("packs/actions")).unwrap();
    fs::write(old.data().join("packs").join(name), content).unwrap();
    let verify = format!("verify --cluster --digest {}", digest(&old));
    assert!(run(&old, &verify).contains("The 2 entries"));

    let new = Pagefold::serve();
    run(&old, "backup --to backup");
    (0..2).for_each(|_| drop(run(&new, &format!("recover --from {}", old.path("backup").display()))));
    assert!(run(&new, &verify).contains("covers 4 entries, of 4"));

    old.stop();
    let packs = old.data().join("packs");
    files_in(&old.data())
        .iter()
        .filter(|it| !it.starts_with(&packs))
        .for_each(|it| fs::remove_file(it).unwrap());
    old.start();
    assert!(run(&old, &verify).contains("covers 2 entries, of 2"));
}

#[test]
fn a_fork_is_in_the_log_of_the_database_that_it_made() {
    let (pagefold, _keys, [mallory, outsider, auditor]) =
        guarded(["mallory admin *", "x admin other", "audit read shop"]);
    let command = |token: &str, arguments: &str| {
        pagefold.client(binary()).env("PAGEFOLD_TOKEN", token).args(arguments.split(' ')).output().unwrap()
    };
    connect(&format!("{}&token={mallory}", pagefold.uri("other"))).unwrap().run("CREATE TABLE t(a)");
    assert!(!command(&outsider, "fork other shop").status.success());
    assert!(command(&mallory, "fork other shop").status.success());
    let log = serde_json::from_slice(&command(&auditor, "log --cluster shop --json").stdout).unwrap();
    assert_eq!((each(&log, "subject"), &log[0]["action"]), (vec![json!("mallory")], &json!("fork")));
    assert!(!log.to_string().contains("other"), "the parent's name is another scope's: {log}");
    let log: serde_json::Value =
        serde_json::from_slice(&command(&mallory, "log --cluster shop --json").stdout).unwrap();
    assert_eq!(log[0]["database"], "other");
    assert!(!command(&auditor, "verify --cluster").status.success());
}
