//! Telling which of a log's databases are very busy.
//!
//! Writers of the same rows wait for each other's commits to be durable. So such a database makes only some twenty commits in the
//! time of one write, and its writes are *pressing*. journal/the-logs-write.md has the figures.

use std::collections::BTreeMap;
use std::time::Duration;

use pagefold_format::DatabaseId;
use tokio::time::Instant;

/// A database is very busy once it has made so many commits in one period.
const COMMITS: usize = 100;
const PERIOD: Duration = Duration::from_millis(500);
/// It stays so for this long, since a slow log hides how much it wants.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Bustle {
    period_ends: Option<Instant>,
    commits: BTreeMap<DatabaseId, usize>,
    busy_until: BTreeMap<DatabaseId, Instant>,
}

impl Bustle {
    /// Counts some commits of a database, and says whether it is very busy.
    pub fn note(&mut self, database: DatabaseId, commits: usize, now: Instant) -> bool {
        if self.period_ends.is_none_or(|end| end <= now) {
            self.period_ends = Some(now + PERIOD);
            self.commits.clear();
            self.busy_until.retain(|_, until| now < *until);
        }
        let count = self.commits.entry(database).or_default();
        *count += commits;
        if *count >= COMMITS {
            self.busy_until.insert(database, now + REMEMBERED_FOR);
        }
        self.busy_until.contains_key(&database)
    }
}

#[cfg(test)]
#[test]
fn one_busy_database_counts_for_a_while_and_many_quiet_ones_do_not() {
    let (mut bustle, start) = (Bustle::default(), Instant::now());
    assert!((1..1000).all(|number| !bustle.note(DatabaseId(number), 20, start)));
    let mut note = |commits, second| bustle.note(DatabaseId(0), commits, start + Duration::from_secs(second));
    assert_eq!(
        [note(60, 0), note(60, 1), note(60, 1), note(1, 20), note(1, 40)],
        [false, false, true, true, false]
    );
}
