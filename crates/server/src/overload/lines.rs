//! The order in which those who wait in an admission queue get in.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::time::Duration;

use pagefold_format::DatabaseId;
use tokio::time::Instant;

use super::DOMINANT;
use crate::caller::PeerId;

/// Once anyone has waited this long, not all will get in, and the newest go first. Otherwise all who did get in
/// would have waited the longest time, and less patient callers would never reach the front.
const HOPELESS: Duration = Duration::from_millis(80);

/// Four lines that take turns. Which one an arrival joins depends on whether its database dominates the queue,
/// and on whether its process does.
pub struct Lines<T> {
    lines: [VecDeque<Waiting<T>>; 4],
    databases: HashMap<DatabaseId, usize>,
    processes: HashMap<PeerId, usize>,
}

struct Waiting<T> {
    database: DatabaseId,
    process: PeerId,
    since: Instant,
    arrival: T,
}

impl<T> Default for Lines<T> {
    fn default() -> Self {
        Self { lines: Default::default(), databases: HashMap::new(), processes: HashMap::new() }
    }
}

impl<T> Lines<T> {
    pub fn is_empty(&self) -> bool {
        self.databases.is_empty()
    }

    pub fn has(&self, database: DatabaseId) -> bool {
        self.databases.contains_key(&database)
    }

    pub fn push(&mut self, database: DatabaseId, process: PeerId, since: Instant, arrival: T) {
        let waiting: usize = self.lines.iter().map(VecDeque::len).sum();
        let counts =
            [self.databases.entry(database).or_default(), self.processes.entry(process).or_default()];
        let [by_database, by_process] = counts.map(|count| {
            *count += 1;
            usize::from((*count - 1) * DOMINANT > waiting)
        });
        self.lines[2 * by_database + by_process].push_back(Waiting { database, process, since, arrival });
    }

    /// The next few of those that may go in.
    pub fn take(&mut self, most: usize, now: Instant, has_room: impl Fn(&T) -> bool) -> Vec<T> {
        let (mut taken, mut turns) = (Vec::new(), VecDeque::from([0, 1, 2, 3]));
        while taken.len() < most
            && let Some(turn) = turns.pop_front()
        {
            let (line, has_room) = (&self.lines[turn], |waiting: &Waiting<T>| has_room(&waiting.arrival));
            let place = match line.front() {
                Some(oldest) if oldest.since + HOPELESS < now => line.iter().rposition(has_room),
                _ => line.iter().position(has_room),
            };
            if let Some(place) = place {
                taken.push(self.leave(turn, place));
                turns.push_back(turn);
            }
        }
        taken
    }

    /// Those that have waited for too long, and with them those that nearly have, to be refused together.
    pub fn expire(&mut self, now: Instant, longest: Duration) -> Vec<T> {
        let mut expired = Vec::new();
        for line in 0..self.lines.len() {
            let has_waited =
                |line: &VecDeque<Waiting<T>>, time| line.front().is_some_and(|it| it.since + time < now);
            let is_due = has_waited(&self.lines[line], longest);
            while is_due && has_waited(&self.lines[line], longest * 9 / 10) {
                expired.push(self.leave(line, 0));
            }
        }
        expired
    }

    pub fn remove(&mut self, is_meant: impl Fn(&T) -> bool) -> Vec<T> {
        let mut removed = Vec::new();
        for line in 0..self.lines.len() {
            while let Some(place) = self.lines[line].iter().position(|waiting| is_meant(&waiting.arrival)) {
                removed.push(self.leave(line, place));
            }
        }
        removed
    }

    fn leave(&mut self, line: usize, place: usize) -> T {
        let waiting = self.lines[line].remove(place).expect("the place was just found");
        count_out(&mut self.databases, waiting.database);
        count_out(&mut self.processes, waiting.process);
        waiting.arrival
    }
}

fn count_out<K: Copy + Eq + Hash>(counts: &mut HashMap<K, usize>, key: K) {
    match counts.get_mut(&key) {
        Some(count) if *count > 1 => *count -= 1,
        _ => drop(counts.remove(&key)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flooded(now: Instant) -> Lines<&'static str> {
        let mut lines = Lines::default();
        (0..1000).for_each(|_| lines.push(DatabaseId(1), PeerId(1), now, "flood"));
        lines
    }

    #[test]
    fn another_database_and_another_process_pass_a_flood() {
        let now = Instant::now();
        let mut lines = flooded(now);
        lines.push(DatabaseId(2), PeerId(1), now, "other database");
        lines.push(DatabaseId(1), PeerId(2), now, "other process");
        let first = lines.take(4, now, |_| true);
        assert!(first.contains(&"other database") && first.contains(&"other process"), "{first:?}");
    }

    #[test]
    fn the_newest_go_first_only_when_not_all_will_get_in() {
        let now = Instant::now();
        let mut lines = flooded(now);
        lines.push(DatabaseId(1), PeerId(1), now + HOPELESS, "newest");
        assert!(!lines.take(4, now + HOPELESS, |_| true).contains(&"newest"));
        assert!(lines.take(4, now + 2 * HOPELESS, |_| true).contains(&"newest"));
        lines.expire(now + 2 * HOPELESS, HOPELESS);
        assert!(lines.is_empty());
    }
}
