//! The databases whose owners here have ended by a panic. One that keeps doing so is set aside, for longer each time.

use std::collections::BTreeMap;
use std::time::Duration;

use pagefold_format::DatabaseId;
use tokio::time::Instant;

/// After so many panics a new owner still starts at once.
const EXCUSED: u32 = 2;
const SHORTEST_REST: Duration = Duration::from_secs(2);
const LONGEST_REST: Duration = Duration::from_secs(600);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1800);

/// How many each has had, and when the last was.
#[derive(Default)]
pub struct Panics(BTreeMap<DatabaseId, (u32, Instant)>);

impl Panics {
    pub fn note(&mut self, database: DatabaseId) {
        self.0.retain(|_, (_, last)| last.elapsed() < FORGOTTEN_AFTER);
        let earlier = self.0.get(&database).map_or(0, |(count, _)| *count);
        self.0.insert(database, (earlier.saturating_add(1), Instant::now()));
    }

    pub fn must_rest(&self, database: DatabaseId) -> bool {
        self.0.get(&database).is_some_and(|(count, last)| {
            let rest =
                |doublings| SHORTEST_REST.saturating_mul(2_u32.saturating_pow(doublings)).min(LONGEST_REST);
            count.checked_sub(EXCUSED + 1).is_some_and(|doublings| last.elapsed() < rest(doublings))
        })
    }
}
