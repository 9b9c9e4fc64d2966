//! Writers that remember what they were told, whatever becomes of their cluster.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, connect};
use rusqlite::{Connection, Result};

use crate::eventually;

const WRITERS: usize = 2;
const SAMPLES: usize = 12;

/// An acknowledged commit, which added the row `number`.
#[derive(Clone, Debug)]
pub struct Saved {
    pub number: i64,
    token: i64,
    pub version: u64,
    /// Times in this form sort as text.
    pub time: String,
}

/// The commits of each database.
pub struct Record(BTreeMap<String, Mutex<Vec<Saved>>>);

impl Record {
    /// Creates the databases.
    pub fn new(pagefold: &Pagefold, names: &[&str]) -> Self {
        for name in names {
            pagefold
                .open(name)
                .run("CREATE TABLE ledger(number INTEGER PRIMARY KEY, token INT, filling BLOB)");
        }
        Self(names.iter().map(|name| (name.to_string(), Mutex::default())).collect())
    }

    /// Runs `events` under load. The writers give up a connection when it fails.
    pub fn under_load<T>(&self, url: &str, events: impl FnOnce() -> T) -> T {
        let done = AtomicBool::new(false);
        thread::scope(|scope| {
            let _stop = Stop(&done);
            for (name, saved) in self.0.iter().flat_map(|database| [database; WRITERS]) {
                let db = connect(&format!("file:{name}?vfs=pagefold&url={url}")).unwrap();
                let done = &done;
                scope.spawn(move || {
                    while !done.load(SeqCst) {
                        match append(&db) {
                            Ok(commit) => saved.lock().unwrap().push(commit),
                            Err(_) => _ = db.execute_batch("ROLLBACK"),
                        }
                        thread::sleep(Duration::from_millis(5));
                    }
                });
            }
            self.progress();
            events()
        })
    }

    /// Waits until every database has had more commits.
    pub fn progress(&self) {
        for saved in self.0.values() {
            let target = saved.lock().unwrap().len() + 10;
            eventually("commits went on", || saved.lock().unwrap().len() >= target);
        }
    }

    /// Makes one commit.
    pub fn add(&self, pagefold: &Pagefold, name: &str) -> Saved {
        let commit = append(&pagefold.open(name)).unwrap();
        self.0[name].lock().unwrap().push(commit.clone());
        commit
    }

    /// A database's commits so far, oldest first.
    pub fn of(&self, name: &str) -> Vec<Saved> {
        let mut saved = self.0[name].lock().unwrap().clone();
        saved.sort_by_key(|commit| commit.version);
        saved
    }

    /// Asserts that a database has exactly the commits up to `through`, at its head and at times since `since`, and
    /// that it refuses the times and versions of the others. Those are then forgotten.
    pub fn check(&self, pagefold: &Pagefold, name: &str, since: &str, through: &str) {
        let (kept, lost): (Vec<_>, Vec<_>) = self.of(name).into_iter().partition(|it| *it.time <= *through);
        let db = pagefold.open(name);
        let mut query = db.prepare("SELECT number, token FROM ledger").unwrap();
        let rows = query.query_map([], |row| Ok((row.get(0)?, row.get(1)?))).unwrap();
        let rows: BTreeMap<i64, i64> = rows.map(Result::unwrap).collect();
        assert!(rows.keys().copied().eq(1..=rows.len() as i64), "{name} has a hole");
        let has = |commit: &Saved| rows.get(&commit.number) == Some(&commit.token);
        assert!(kept.iter().all(has), "{name} lacks a commit from before {through}");
        assert!(!lost.iter().any(has), "{name} has a commit from after {through}");
        db.check();
        pagefold.command(&["verify", name]);

        let recent: Vec<_> = kept.iter().filter(|commit| *commit.time >= *since).cloned().collect();
        for commit in sample(&recent) {
            for when in [format!("at={}", commit.time), format!("version={}", commit.version)] {
                let past = connect(&format!("{}&{when}", pagefold.uri(name))).expect(&when);
                assert_eq!(past.number("SELECT max(number) FROM ledger"), commit.number);
                assert_eq!(past.version(), commit.version);
            }
        }
        for commit in sample(&lost) {
            for when in [["--at", &commit.time], ["--version", &commit.version.to_string()]] {
                let complaint = crate::complaint(pagefold, &[&["verify", name], &when[..]].concat());
                assert!(complaint.contains("was lost"), "{complaint}");
            }
        }
        let highest = kept.iter().chain(&lost).map(|commit| commit.version).max();
        *self.0[name].lock().unwrap() = kept;
        assert!(Some(self.add(pagefold, name).version) > highest, "a version was given out again");
    }
}

fn sample(commits: &[Saved]) -> impl Iterator<Item = &Saved> {
    commits.iter().step_by(commits.len() / SAMPLES + 1).chain(commits.last())
}

fn append(db: &Connection) -> Result<Saved> {
    let token = fastrand::i64(..);
    db.execute_batch("BEGIN IMMEDIATE")?;
    let number: i64 = db.query_row("SELECT ifnull(max(number), 0) + 1 FROM ledger", [], |row| row.get(0))?;
    db.execute("INSERT INTO ledger VALUES (?, ?, randomblob(300))", [number, token])?;
    db.execute_batch("COMMIT")?;
    Ok(Saved { number, token, version: db.version(), time: db.text("PRAGMA pagefold_time") })
}

/// Stops the writers, after a panic too.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
