//! A writer for each of several databases, which remembers what it was told.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pagefold_tests::{Sql, connect};

use crate::site::{Site, until};

pub struct Load(Vec<Writer>);

struct Writer {
    name: String,
    progress: Arc<Progress>,
    /// Returns the longest time without a commit.
    thread: JoinHandle<Duration>,
}

#[derive(Default)]
struct Progress {
    /// Rows from 1 to this have been acknowledged.
    rows: AtomicI64,
    is_over: AtomicBool,
}

pub fn uri(site: &Site, name: &str) -> String {
    format!("file:{name}?vfs=pagefold&url={}", site.url())
}

impl Load {
    /// Each database starts with rows that are only in packs.
    pub fn start(site: &Site, names: &[String]) -> Self {
        let start = |name: &String| {
            let db = until(|| connect(&uri(site, name)));
            let create = "CREATE TABLE IF NOT EXISTS t(id INTEGER PRIMARY KEY, filler);
                REPLACE INTO t VALUES (0, randomblob(200000))";
            until(|| db.execute_batch(create));
            site.until_it_succeeds(&["gc", name]);
            let progress = Arc::<Progress>::default();
            let shared = progress.clone();
            Writer { name: name.clone(), progress, thread: thread::spawn(move || shared.write(&db)) }
        };
        let start = &start;
        Self(thread::scope(|scope| {
            let starts: Vec<_> = names.iter().map(|name| scope.spawn(move || start(name))).collect();
            starts.into_iter().map(|start| start.join().unwrap()).collect()
        }))
    }

    /// Waits until every database has taken more commits.
    fn progress(&self) {
        for Writer { name, progress, .. } in &self.0 {
            let target = progress.rows.load(SeqCst) + 3;
            until(|| if progress.rows.load(SeqCst) >= target { Ok(()) } else { Err(name) });
        }
    }

    /// The same, and has them stored in packs. An admin's command is logged in the first group, so it needs that.
    pub fn store(&self, site: &Site) {
        self.progress();
        for writer in &self.0 {
            site.until_it_succeeds(&["gc", &writer.name]);
        }
    }

    /// Stops, and checks that every acknowledged row is there and that every pack can be read.
    pub fn check(self, site: &Site) {
        self.progress();
        let mut stalls = Vec::new();
        for Writer { name, progress, thread } in self.0 {
            progress.is_over.store(true, SeqCst);
            stalls.push(thread.join().unwrap());
            let (db, rows) = (connect(&uri(site, &name)).unwrap(), progress.rows.load(SeqCst));
            assert_eq!(db.number(&format!("SELECT count(*) FROM t WHERE id <= {rows}")), rows + 1);
            db.check();
            site.until_it_succeeds(&["verify", &name]);
        }
        eprintln!("each database's longest stall: {stalls:.1?}");
    }
}

impl Progress {
    fn write(&self, db: &rusqlite::Connection) -> Duration {
        let (mut last, mut longest) = (Instant::now(), Duration::ZERO);
        while !self.is_over.load(SeqCst) {
            if db.execute("REPLACE INTO t VALUES (?, randomblob(500))", [self.rows.load(SeqCst) + 1]).is_ok()
            {
                self.rows.fetch_add(1, SeqCst);
                longest = longest.max(std::mem::replace(&mut last, Instant::now()).elapsed());
            }
            thread::sleep(Duration::from_millis(20));
        }
        longest
    }
}
