//! Writers that remember what they were told, so that it can be held against what was saved.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::thread;

use pagefold_tests::{Sql, connect, is_busy};
use rusqlite::{Connection, Result};

use crate::eventually;

/// Each transaction reads the highest number in a table, and adds the next with a token of its own.
#[derive(Default)]
pub struct Ledger {
    tokens: AtomicI64,
    /// The highest number that has been acknowledged.
    highest: AtomicI64,
    saved: Mutex<BTreeSet<i64>>,
    busy: AtomicI64,
    done: AtomicBool,
}

impl Ledger {
    /// Runs `faults` under `writers`, and asserts that exactly the acknowledged commits were saved, that no
    /// read was stale and that no error but a busy one was seen. Returns how many of those there were.
    pub fn run(uri: &str, writers: usize, faults: impl FnOnce(&Self)) -> i64 {
        let (db, ledger) = (connect(uri).unwrap(), Self::default());
        db.run("CREATE TABLE ledger(number INTEGER PRIMARY KEY, token INT)");
        thread::scope(|scope| {
            let _stop = Stop(&ledger.done);
            for _ in 0..writers {
                scope.spawn(|| ledger.write(&connect(uri).unwrap()));
            }
            ledger.progress();
            faults(&ledger);
            ledger.progress();
        });
        let mut query = db.prepare("SELECT token FROM ledger ORDER BY token").unwrap();
        let tokens: Vec<i64> = query.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect();
        assert!(
            tokens.iter().eq(ledger.saved.lock().unwrap().iter()),
            "saved and acknowledged commits differ"
        );
        db.check();
        ledger.busy.load(SeqCst)
    }

    /// Waits until more commits have been acknowledged than can have been under way.
    pub fn progress(&self) {
        let target = self.highest.load(SeqCst) + 20;
        eventually("commits went on", || self.highest.load(SeqCst) >= target || self.done.load(SeqCst));
    }

    fn write(&self, db: &Connection) {
        let _stop = Stop(&self.done);
        while !self.done.load(SeqCst) {
            match self.attempt(db) {
                Ok(()) => {}
                Err(error) if is_busy(&error) => {
                    self.busy.fetch_add(1, SeqCst);
                    if !db.is_autocommit() {
                        db.run("ROLLBACK");
                    }
                }
                Err(error) => panic!("{error}: {}", db.text("PRAGMA pagefold_error")),
            }
        }
    }

    fn attempt(&self, db: &Connection) -> Result<()> {
        let (token, acknowledged) = (self.tokens.fetch_add(1, SeqCst), self.highest.load(SeqCst));
        db.execute_batch("BEGIN IMMEDIATE")?;
        let highest: i64 = db.query_row("SELECT ifnull(max(number), 0) FROM ledger", [], |row| row.get(0))?;
        assert!(highest >= acknowledged, "a transaction missed a commit that was acknowledged before it");
        db.execute("INSERT INTO ledger VALUES (?, ?)", [highest + 1, token])?;
        db.execute_batch("COMMIT")?;
        self.saved.lock().unwrap().insert(token);
        self.highest.fetch_max(highest + 1, SeqCst);
        Ok(())
    }
}

/// Stops the writers, after a panic too.
pub struct Stop<'a>(pub &'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
