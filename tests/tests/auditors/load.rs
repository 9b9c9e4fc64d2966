//! Authors, digests, `diff` and `blame` while many writers commit and the server is killed.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use pagefold_tests::*;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{each, json, run};

const WRITERS: u64 = 8;
const ACCOUNTS: u64 = 2000;
/// Every tenth commit is to this account.
const WATCHED: u64 = 7;
const CRASHES: usize = 4;
const COMMITS_BETWEEN_CRASHES: usize = 300;

#[test]
fn the_record_of_who_did_what_survives_crashes_under_load() {
    check_through(Pagefold::serve(), |pagefold| {
        pagefold.kill();
        pagefold.start();
    });
}

#[test]
fn and_the_deaths_of_its_owners_in_a_cluster() {
    let packs = tempfile::tempdir().unwrap();
    check_through(Pagefold::cluster(&["--packs", packs.path().to_str().unwrap()]), |pagefold| {
        let owner = json(pagefold, "info shop")["owner"].clone();
        let node = pagefold.nodes().into_iter().find(|node| node["address"] == owner).unwrap();
        kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    });
}

fn check_through(mut pagefold: Pagefold, crash_owner: impl Fn(&mut Pagefold)) {
    let uri = pagefold.uri("shop");
    pagefold.open("shop").run(&format!(
        "CREATE TABLE accounts(id INTEGER PRIMARY KEY, last, padding); CREATE TABLE entries(id INTEGER PRIMARY KEY, note);
         WITH RECURSIVE s(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s LIMIT {ACCOUNTS})
         INSERT INTO accounts SELECT n, '', zeroblob(300) FROM s"
    ));
    let (acknowledged, is_over) = (Mutex::new(BTreeMap::new()), AtomicBool::new(false));
    let mut seen = Vec::new();
    thread::scope(|scope| {
        let _stop = Stop(&is_over);
        for writer in 0..WRITERS {
            let (db, acknowledged, is_over) = (connect(&uri).unwrap(), &acknowledged, &is_over);
            scope.spawn(move || {
                for count in (0..).take_while(|_| !is_over.load(SeqCst)) {
                    let account = if count % 10 == 0 { WATCHED } else { fastrand::u64(..ACCOUNTS) };
                    let (note, entry) = (format!("{account} {writer} {count}"), fastrand::u32(..));
                    let saved = db.execute_batch(&format!(
                        "PRAGMA pagefold_note = '{note}'; BEGIN IMMEDIATE; UPDATE accounts SET last = '{note}' WHERE id = {account};
                         INSERT INTO entries VALUES (({count} * {WRITERS} + {writer}) | ({entry} << 30), '{note}'); COMMIT"
                    ));
                    match saved {
                        Ok(()) => drop(acknowledged.lock().unwrap().insert(db.version(), note)),
                        Err(_) => drop(db.execute_batch("ROLLBACK")),
                    }
                }
            });
        }
        for crash in 1..=CRASHES {
            while acknowledged.lock().unwrap().len() < crash * COMMITS_BETWEEN_CRASHES {
                thread::sleep(Duration::from_millis(20));
            }
            run(&pagefold, if crash % 2 == 0 { "gc shop" } else { "verify shop" });
            seen.push((
                json(&pagefold, "log shop -n 50"),
                json(&pagefold, &format!("blame shop accounts {WATCHED}")),
            ));
            crash_owner(&mut pagefold);
        }
    });

    let log = json(&pagefold, "log shop --since 4");
    let commits: BTreeMap<_, _> =
        log.as_array().unwrap().iter().map(|it| (it["version"].as_u64().unwrap(), it)).collect();
    for (version, note) in acknowledged.into_inner().unwrap() {
        assert_eq!(commits[&version]["note"], note, "at {version}");
    }
    let blame = json(&pagefold, &format!("blame shop accounts {WATCHED}"));
    let (_, updates) = blame.as_array().unwrap().split_last().unwrap();
    let is_watched = |note: &Value| note.as_str().unwrap().starts_with(&format!("{WATCHED} "));
    assert!(
        updates
            .iter()
            .map(|it| it["row"]["last"].clone())
            .eq(each(&log, "note").into_iter().filter(is_watched))
    );
    assert!(updates.iter().all(|it| it["row"]["last"] == it["note"]));
    for (earlier_log, earlier_blame) in seen {
        assert!(
            earlier_log.as_array().unwrap().iter().all(|it| it == commits[&it["version"].as_u64().unwrap()])
        );
        assert!(blame.as_array().unwrap().ends_with(earlier_blame.as_array().unwrap()));
        run(&pagefold, &format!("verify shop --digest {}", earlier_log[0]["digest"].as_str().unwrap()));
    }
    for (version, commit) in commits.iter().step_by(commits.len() / 40) {
        let diff = json(&pagefold, &format!("diff shop --from {} --to {version}", version - 1));
        let after = each(&diff["rows"], "after");
        assert!(
            after.len() == 2 && after[0]["last"] == commit["note"] && after[1]["note"] == commit["note"],
            "{diff}"
        );
    }
    run(&pagefold, "export shop file --force");
    run(&pagefold, "verify shop --file file");
}

/// Ends the writers, even if a check fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
