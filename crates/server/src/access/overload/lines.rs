//! The order in which those who wait in an admission queue get in, and who is turned away.
//!
//! The oldest go first. A caller that has run out of time withdraws, so whoever is at the front can still succeed.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::time::Duration;

use pagefold_format::DatabaseId;
use pagefold_protocol::{OVERLOAD_IS_REPEATED, OVERLOAD_IS_TOLD_AFTER};
use tokio::time::Instant;

use super::DOMINANT;
use crate::access::caller::{Caller, PeerId};

/// Those who are due within this time of each other are refused together.
const REFUSE_EVERY: Duration = Duration::from_millis(25);
/// One who is refused has its old place if it is back within this time. It may be told to stay away for a second.
const PLACE_IS_KEPT: Duration = Duration::from_secs(2);
/// Once so many wait, new processes get a line of their own. Their caches are cold, and thousands can come at once.
const CROWD: usize = 256;
const NEWCOMERS: usize = 4;
/// That line gets one place in this many, while others want the rest.
const NEWCOMERS_SHARE: usize = 8;

/// Who waits.
#[derive(Clone, Copy)]
pub struct Applicant {
    pub database: DatabaseId,
    pub caller: Caller,
    /// Writers may be held back while readers are not, so each kind is counted and told by itself.
    pub writes: bool,
    /// Whether this is its process's first transaction.
    pub is_new: bool,
}

/// A database's writers, or its readers.
type Party = (DatabaseId, bool);

impl Applicant {
    fn party(&self) -> Party {
        (self.database, self.writes)
    }
}

/// Four lines that take turns. Which one an arrival joins depends on whether its party dominates the queue,
/// and on whether its process does. A fifth is for a crowd of new processes.
pub struct Lines<T> {
    lines: [VecDeque<Waiting<T>>; 5],
    parties: HashMap<Party, usize>,
    processes: HashMap<PeerId, usize>,
    /// When each process was last refused for a party.
    told: HashMap<(PeerId, Party), Instant>,
    /// The places of those who were refused, and when that was.
    kept: HashMap<Caller, (Instant, Instant)>,
    last_look: Option<Instant>,
}

struct Waiting<T> {
    applicant: Applicant,
    /// When it first asked, which orders a line, and when it last did.
    place: Instant,
    entered: Instant,
    /// Boxed, since those behind it move as one enters or leaves the middle of a line.
    arrival: Box<T>,
}

impl<T> Default for Lines<T> {
    fn default() -> Self {
        let (lines, parties, processes, told, kept, last_look) = Default::default();
        Self { lines, parties, processes, told, kept, last_look }
    }
}

impl<T> Lines<T> {
    pub fn is_empty(&self) -> bool {
        self.parties.is_empty()
    }

    pub fn has_like(&self, applicant: &Applicant) -> bool {
        self.parties.contains_key(&applicant.party())
    }

    pub fn push(&mut self, applicant: Applicant, now: Instant, arrival: T) {
        let waiting: usize = self.lines.iter().map(VecDeque::len).sum();
        let counts = [
            self.parties.entry(applicant.party()).or_default(),
            self.processes.entry(applicant.caller.peer).or_default(),
        ];
        let [by_party, by_process] = counts.map(|count| {
            *count += 1;
            usize::from((*count - 1) * DOMINANT > waiting)
        });
        let kept = self.kept.remove(&applicant.caller).filter(|(_, refused)| now < *refused + PLACE_IS_KEPT);
        let is_of_crowd = applicant.is_new && (waiting >= CROWD || !self.lines[NEWCOMERS].is_empty());
        let line = &mut self.lines[if is_of_crowd { NEWCOMERS } else { 2 * by_party + by_process }];
        let place = kept.map_or(now, |(place, _)| place);
        line.insert(
            line.partition_point(|other| other.place <= place),
            Waiting { applicant, place, entered: now, arrival: arrival.into() },
        );
    }

    /// The next few of those that may go in.
    pub fn take(&mut self, most: usize, has_room: impl Fn(&T) -> bool) -> Vec<T> {
        let mut taken = Vec::new();
        self.take_in_turns([0, 1, 2, 3].into(), most - most / NEWCOMERS_SHARE, &has_room, &mut taken);
        let with_newcomers = if taken.is_empty() { most } else { taken.len() + most / NEWCOMERS_SHARE };
        self.take_in_turns([NEWCOMERS].into(), with_newcomers, &has_room, &mut taken);
        self.take_in_turns([0, 1, 2, 3].into(), most, &has_room, &mut taken);
        taken
    }

    fn take_in_turns(
        &mut self,
        mut turns: VecDeque<usize>,
        most: usize,
        has_room: impl Fn(&T) -> bool,
        taken: &mut Vec<T>,
    ) {
        while taken.len() < most
            && let Some(turn) = turns.pop_front()
        {
            if let Some(at) = self.lines[turn].iter().position(|waiting| has_room(&waiting.arrival)) {
                let waiting = self.lines[turn].remove(at).expect("it was just found");
                taken.push(self.count_out(waiting));
                turns.push_back(turn);
            }
        }
    }

    /// Those to be refused now. A refusal tells a process of the overload, and has its other threads wait at home. It also costs
    /// the server a good part of what serving would. So a process's first in line stays, if that process knows already.
    pub fn expire(&mut self, now: Instant) -> Vec<T> {
        if self.last_look.is_some_and(|last| now < last + REFUSE_EVERY) {
            return Vec::new();
        }
        self.last_look = Some(now);
        self.told.retain(|_, told| now < *told + OVERLOAD_IS_REPEATED);
        self.kept.retain(|_, (_, refused)| now < *refused + PLACE_IS_KEPT);
        let (mut spared, told) = (HashSet::new(), &self.told);
        let expired = extract(&mut self.lines, |Waiting { applicant, entered, .. }| {
            let key = (applicant.caller.peer, applicant.party());
            now > *entered + OVERLOAD_IS_TOLD_AFTER && !(told.contains_key(&key) && spared.insert(key))
        });
        for Waiting { applicant, place, .. } in &expired {
            self.told.insert((applicant.caller.peer, applicant.party()), now);
            self.kept.insert(applicant.caller, (*place, now));
        }
        expired.into_iter().map(|waiting| self.count_out(waiting)).collect()
    }

    pub fn remove(&mut self, is_meant: impl Fn(Caller) -> bool) -> Vec<T> {
        let removed = extract(&mut self.lines, |waiting| is_meant(waiting.applicant.caller));
        removed.into_iter().map(|waiting| self.count_out(waiting)).collect()
    }

    fn count_out(&mut self, Waiting { applicant, arrival, .. }: Waiting<T>) -> T {
        count_down(&mut self.parties, applicant.party());
        count_down(&mut self.processes, applicant.caller.peer);
        *arrival
    }
}

/// Asks about each once, in order.
fn extract<T>(lines: &mut [VecDeque<T>], mut is_meant: impl FnMut(&T) -> bool) -> Vec<T> {
    let mut extracted = Vec::new();
    for line in lines {
        let mut from = 0;
        while let Some(skipped) = line.range(from..).position(&mut is_meant) {
            from += skipped;
            extracted.extend(line.remove(from));
        }
    }
    extracted
}

fn count_down<K: Copy + Eq + Hash>(counts: &mut HashMap<K, usize>, key: K) {
    match counts.get_mut(&key) {
        Some(count) if *count > 1 => *count -= 1,
        _ => drop(counts.remove(&key)),
    }
}

#[cfg(test)]
mod tests {
    use pagefold_protocol::Handle;

    use super::*;

    const LATE: Duration = OVERLOAD_IS_TOLD_AFTER.saturating_add(REFUSE_EVERY);

    fn applicant(database: u128, process: u64, handle: u32) -> Applicant {
        let caller = Caller { peer: PeerId(process), handle: Handle(handle as _) };
        Applicant { database: DatabaseId(database as _), caller, writes: true, is_new: false }
    }

    fn flooded(now: Instant) -> Lines<&'static str> {
        let mut lines = Lines::default();
        (0..1000).for_each(|handle| lines.push(applicant(1, 1, handle), now, "flood"));
        lines
    }

    #[test]
    fn another_database_and_another_process_pass_a_flood() {
        let now = Instant::now();
        let mut lines = flooded(now);
        lines.push(applicant(2, 1, 0), now, "other database");
        lines.push(applicant(1, 2, 0), now, "other process");
        let first = lines.take(4, |_| true);
        assert!(first.contains(&"other database") && first.contains(&"other process"), "{first:?}");
    }

    #[test]
    fn a_reader_has_no_part_in_the_wait_of_its_databases_writers() {
        let (now, reader) = (Instant::now(), Applicant { writes: false, ..applicant(1, 1, 1000) });
        let mut lines = flooded(now);
        assert!(!lines.has_like(&reader));
        lines.push(reader, now, "reader");
        assert!(lines.take(4, |_| true).contains(&"reader"));
        lines.expire(now + LATE);
        lines.push(reader, now + LATE, "reader");
        assert_eq!(lines.expire(now + 2 * LATE), ["reader"], "only its writers had been told");
    }

    #[test]
    fn the_oldest_go_first_however_long_they_have_waited_and_across_a_refusal() {
        let (now, mut lines) = (Instant::now(), Lines::default());
        (0..2).for_each(|process| lines.push(applicant(1, process, 0), now, process));
        (2..100).for_each(|process| lines.push(applicant(1, process, 0), now + LATE, process));
        assert_eq!(lines.expire(now + LATE), [0, 1]);
        lines.push(applicant(1, 1, 0), now + 2 * LATE, 1);
        assert_eq!(lines.take(100, |_| true), Vec::from_iter(1..100));
        assert!(lines.is_empty());
    }

    #[test]
    fn a_crowd_of_new_processes_gets_a_small_share_and_all_that_is_left() {
        let (now, mut lines) = (Instant::now(), Lines::default());
        for process in 0..5000 {
            lines.push(Applicant { is_new: true, ..applicant(1, process, 0) }, now, "new");
        }
        while lines.lines[..NEWCOMERS].iter().any(|line| !line.is_empty()) {
            lines.take(16, |_| true);
        }
        (5000..5020).for_each(|process| lines.push(applicant(1, process, 0), now, "old"));
        let mut round = || {
            let taken = lines.take(16, |_| true);
            ["old", "new"].map(|kind| taken.iter().filter(|it| **it == kind).count())
        };
        assert_eq!([round(), round(), round()], [[14, 2], [6, 2], [0, 16]]);
    }

    #[test]
    fn a_process_that_knows_of_the_overload_keeps_one_request_waiting_until_it_is_told_again() {
        let (now, mut lines) = (Instant::now(), Lines::default());
        let mut refuse_of_three = |now| {
            for handle in 0..3 {
                lines.push(applicant(1, 1, handle), now, handle);
            }
            assert!(lines.expire(now + REFUSE_EVERY).is_empty());
            lines.expire(now + LATE)
        };
        assert_eq!(refuse_of_three(now), [0, 1, 2]);
        assert_eq!(refuse_of_three(now + LATE), [1, 2]);
        lines.expire(now + 2 * LATE + OVERLOAD_IS_REPEATED);
        assert!(lines.is_empty());
    }
}
