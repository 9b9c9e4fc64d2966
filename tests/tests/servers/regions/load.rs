//! Writers on a source who remember what they were told, and readers on its follower who check what they see.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Sql, connect};
use rusqlite::{Connection, Result, ffi};

use super::open;
use crate::ledger::Stop;
use crate::{eventually, uri};

pub const NAMES: [&str; 3] = ["busy", "quiet", "tenants/rare"];
/// Whose database each writer has.
const WRITERS: [usize; 6] = [0, 0, 0, 0, 1, 2];

/// Each transaction adds a row with a token, and counts it in another table.
#[derive(Default)]
pub struct Load {
    tokens: AtomicI64,
    saved: [Mutex<BTreeSet<i64>>; 3],
    /// The commits whose outcome could not be learned.
    unknown: Mutex<BTreeSet<i64>>,
    /// The most rows that the follower has shown.
    seen: [AtomicI64; 3],
    done: AtomicBool,
}

impl Load {
    pub fn run(source: &str, follower: &str, events: impl FnOnce(&Self)) -> Self {
        let load = Self::default();
        for name in NAMES {
            open(source, name)
                .run("BEGIN; CREATE TABLE t(token, filler); CREATE TABLE total AS SELECT 0 AS n; COMMIT");
        }
        thread::scope(|scope| {
            let (load, _stop) = (&load, Stop(&load.done));
            let keep_on = |url: &str, database: usize, step: fn(&Self, &Connection, usize) -> Result<()>| {
                let uri = format!("{}&mode=rw", uri(NAMES[database], url));
                scope.spawn(move || {
                    let _stop = Stop(&load.done);
                    while !load.done.load(SeqCst) {
                        _ = connect(&uri).and_then(|db| (0..20).try_for_each(|_| step(load, &db, database)));
                        thread::sleep(Duration::from_millis(20));
                    }
                });
            };
            WRITERS.into_iter().for_each(|database| keep_on(source, database, Self::write));
            (0..NAMES.len()).for_each(|database| keep_on(follower, database, Self::read));
            events(load);
        });
        load
    }

    fn write(&self, db: &Connection, database: usize) -> Result<()> {
        let token = self.tokens.fetch_add(1, SeqCst);
        db.execute_batch(if token % 2 == 0 { "BEGIN" } else { "BEGIN IMMEDIATE" })?;
        db.execute("INSERT INTO t VALUES (?1, randomblob(?1 % 700))", [token])?;
        db.execute_batch("UPDATE total SET n = n + 1")?;
        let outcome = db.execute_batch("COMMIT");
        match outcome.as_ref().map_err(|error| error.sqlite_error().map(|it| it.extended_code.into())) {
            Ok(()) => _ = self.saved[database].lock().unwrap().insert(token),
            Err(Some(ffi::SQLITE_IOERR_FSYNC)) => _ = self.unknown.lock().unwrap().insert(token),
            Err(_) => {}
        }
        outcome
    }

    fn read(&self, db: &Connection, database: usize) -> Result<()> {
        let query = "SELECT count(*), (SELECT n FROM total) FROM t";
        let (rows, total): (i64, i64) = db.query_row(query, [], |row| row.try_into())?;
        assert_eq!(rows, total, "the follower has shown a part of a transaction");
        assert!(self.seen[database].swap(rows, SeqCst) <= rows, "the follower has gone back");
        Ok(())
    }

    /// Waits until the follower has shown commits of each database that are made from now on.
    #[track_caller]
    pub fn progress(&self) {
        for (saved, seen) in self.saved.iter().zip(&self.seen) {
            let target = saved.lock().unwrap().len() as i64 + 20;
            eventually("the follower went on", || seen.load(SeqCst) >= target || self.done.load(SeqCst));
        }
    }

    /// Waits until the source has acknowledged more commits to each database.
    #[track_caller]
    pub fn progress_at_source(&self) {
        for saved in &self.saved {
            let target = saved.lock().unwrap().len() + 20;
            eventually("the source went on", || saved.lock().unwrap().len() >= target);
        }
    }

    /// Asserts that a database has every commit that was acknowledged, and none that was refused.
    #[track_caller]
    pub fn assert_all_in(&self, db: &Connection, database: usize) {
        let mut query = db.prepare("SELECT token FROM t").unwrap();
        let tokens: BTreeSet<i64> =
            query.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect();
        assert!(&tokens - &self.unknown.lock().unwrap() == *self.saved[database].lock().unwrap());
        db.check();
    }
}
