//! The judge: plain SQLite, running one attempt at a time.

use std::collections::BTreeMap;

use pagefold_tests::Sql;
use rusqlite::Connection;

use crate::record::{Attempt, Place, Step};
use crate::workload::define_filler;

pub struct Serial<'a> {
    db: Connection,
    version: u64,
    /// What has not been replayed yet, by version.
    commits: BTreeMap<u64, &'a Attempt>,
    others: BTreeMap<u64, Vec<&'a Attempt>>,
}

impl<'a> Serial<'a> {
    /// Starts at the version that `setup` made.
    pub fn new(setup: &str, version: u64, attempts: &'a [Attempt]) -> Self {
        let db = Connection::open_in_memory().unwrap();
        define_filler(&db);
        db.run(setup);
        let mut serial = Self { db, version, commits: BTreeMap::new(), others: BTreeMap::new() };
        for attempt in attempts {
            match attempt.place {
                Place::Made(version) => {
                    assert!(serial.commits.insert(version, attempt).is_none(), "two commits made {version}");
                }
                Place::Read(version) => serial.others.entry(version).or_default().push(attempt),
            }
        }
        serial
    }

    /// Replays the commit that made the next version, and then all who read that.
    pub fn replay(&mut self, version: u64) {
        if version > self.version {
            let commit = self.commits.remove(&version);
            self.run(
                commit.unwrap_or_else(|| panic!("nobody was told of making version {version}")),
                "COMMIT",
            );
            self.version = version;
        }
        for attempt in self.others.remove(&version).unwrap_or_default() {
            self.run(attempt, "ROLLBACK");
        }
    }

    /// Asserts that a connection sees a sound file, which holds what the replay has come to.
    pub fn compare(&self, other: &Connection, queries: &[String]) {
        other.check();
        for query in queries {
            let (found, expected) = (Step::run(other, query), Step::run(&self.db, query));
            assert!(found == expected, "version {} differs: {}", self.version, difference(&found, &expected));
        }
    }

    pub fn finish(self) {
        assert!(
            self.commits.is_empty() && self.others.is_empty(),
            "somebody saw a version that does not exist"
        );
    }

    fn run(&self, attempt: &Attempt, ending: &str) {
        self.db.run("BEGIN");
        for step in &attempt.steps {
            // A read that was cut short must have given the first rows of the right answer.
            let is_cut_short =
                attempt.may_read_post_commit && step.is_busy() && step.sql.starts_with("SELECT");
            let expected =
                Step::run_until(&self.db, &step.sql, if is_cut_short { step.rows.len() } else { usize::MAX });
            let is_same = step.rows == expected.rows && (step.end == expected.end || step.is_busy());
            let script =
                || attempt.steps.iter().map(|step| step.sql.as_str()).collect::<Vec<_>>().join(";\n");
            assert!(
                is_same,
                "{:?} differs: {}\nin:\n{}",
                attempt.place,
                difference(step, &expected),
                script()
            );
        }
        self.db.run(ending);
    }
}

fn difference(found: &Step, expected: &Step) -> String {
    let only = |one: &Step, other: &Step| {
        let rows: Vec<_> = one.rows.iter().filter(|row| !other.rows.contains(row)).take(5).collect();
        format!("{:?} and {} rows, among them {rows:?}", one.end, one.rows.len())
    };
    format!(
        "{}\n  Pagefold gave {}\n  SQLite gives {}",
        found.sql,
        only(found, expected),
        only(expected, found)
    )
}
