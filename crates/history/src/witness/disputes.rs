//! The times at which a database's owner and its writers have disagreed on the date. It does no I/O, and reads no clock.
//!
//! An answer for a time is wrong only if that lies between some commit's date and the moment at which it was made. One of the
//! two clocks shows that moment. So the times between them are *disputed*, unless a third machine bears the owner out.

use std::time::Duration;

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};

use super::confirmations::{AGREEMENT, Confirmations, Look, Objection, Source};
use crate::clock::{MOST_DISAGREEMENT, after, micros};
use crate::misdating::Misdated;

/// A writer's clock disagrees if it is surely further than this from the date.
pub const DISAGREEMENT: Duration = AGREEMENT.saturating_mul(2);
/// Beyond so many disputes, the closest are joined.
pub const MOST: usize = 32;

/// What a writer's clock showed as the owner looked at its own. A delay only moves the two ends apart.
#[derive(Clone, Copy, Debug)]
pub struct Testimony {
    pub source: Source,
    pub earliest: Timestamp,
    pub latest: Timestamp,
    /// A count of the owner's that the writer had been told of when it read its clock.
    pub read_after: u64,
}

/// What has come of a writer's clock that disagrees with the owner's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Disagreement {
    /// By how many microseconds it is ahead, or else behind, at least.
    pub lead: i64,
    /// Whether times are refused for it, since no other machine bears the owner out.
    pub is_disputed: bool,
}

impl Testimony {
    /// By how much it is ahead of a date at least, if they disagree.
    pub fn lead(self, now: Look) -> Option<i64> {
        let lead = now.date.clamp(self.earliest, self.latest).0 as i128 - now.date.0 as i128;
        (lead.unsigned_abs() > DISAGREEMENT.as_micros())
            .then(|| lead.clamp(-i128::from(i64::MAX), i64::MAX.into()) as i64)
    }

    /// The same, and otherwise it confirms the date, if it is exact enough.
    pub fn compare(self, now: Look, confirmations: &mut Confirmations) -> Option<i64> {
        if let Some(lead) = self.lead(now) {
            confirmations.retract(self.source);
            return Some(lead);
        }
        if now.date <= after(self.earliest, AGREEMENT) && self.latest <= after(now.date, AGREEMENT) {
            confirmations.add(self.source, now, self.read_after);
        }
        None
    }
}

/// Some times that are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Dispute {
    times: Misdated,
    /// The time of the last commit that it is about.
    newest: Timestamp,
    /// `None` once it stands for several that differ, which no one confirmation can overturn.
    objection: Option<Objection>,
}

impl Dispute {
    fn objection_with(&self, other: &Self) -> Option<Objection> {
        self.objection?.and(other.objection?)
    }

    fn join(self, other: Self) -> Self {
        let (times, newest) = (self.times.join(other.times), self.newest.max(other.newest));
        Self { times, newest, objection: self.objection_with(&other) }
    }

    fn gap_to(&self, other: &Self) -> u64 {
        let (one, other) = (self.times, other.times);
        one.after.max(other.after).0.saturating_sub(one.until.min(other.until).0)
    }

    /// What is left of it between two times.
    fn within(self, after: Timestamp, until: Timestamp) -> Option<Self> {
        Some(Self { times: Misdated::new(self.times.after.max(after), self.times.until.min(until))?, ..self })
    }
}

/// What is stored of a database's disputes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disputes {
    /// Rises whenever their times change, so that the log's can be told from the manifest's.
    pub revision: u64,
    list: Vec<Dispute>,
}

impl Disputes {
    pub fn is_unused(&self) -> bool {
        self.revision == 0
    }

    pub fn times(&self) -> Vec<Misdated> {
        self.list.iter().map(|it| it.times).collect()
    }

    /// Takes note that all of their commits were made, and are dated, before a time.
    pub fn end_at(&mut self, end: Timestamp) {
        self.replace(self.list.iter().filter_map(|it| it.within(Timestamp(0), end)).collect());
    }

    fn replace(&mut self, list: Vec<Dispute>) {
        if list != self.list {
            (self.list, self.revision) = (list, self.revision + 1);
        }
    }

    fn add(&mut self, mut new: Dispute) {
        let goes_on = |it: &&mut Dispute| it.gap_to(&new) == 0 && it.objection_with(&new).is_some();
        if let Some(old) = self.list.iter_mut().rfind(goes_on) {
            let has_grown = !new.times.is_within(&[old.times]);
            // The margin spares a write for each commit.
            if new.times.until > old.times.until {
                new.times.until = after(new.times.until, DISAGREEMENT);
            }
            *old = old.join(new);
            self.revision += u64::from(has_grown);
        } else {
            self.list.push(new);
            self.revision += 1;
            self.keep_few(new.objection);
        }
    }

    /// Joins the closest, but none that could then no longer be overturned along with the `present` objection.
    fn keep_few(&mut self, present: Option<Objection>) {
        let is_open = |it: &Dispute| it.objection.zip(present).is_some_and(|(it, now)| it.shares_course(now));
        while self.list.len() > MOST {
            let cost = |&(first, second): &(usize, usize)| {
                let (one, other) = (&self.list[first], &self.list[second]);
                ((is_open(one) || is_open(other)) && one.objection_with(other).is_none(), one.gap_to(other))
            };
            let pairs = (0..self.list.len()).flat_map(|second| (0..second).map(move |first| (first, second)));
            let (first, second) = pairs.min_by_key(cost).expect("there are several");
            let second = self.list.remove(second);
            self.list[first] = self.list[first].join(second);
        }
    }
}

/// What one owner makes of its writers' clocks.
#[derive(Debug)]
pub struct Judge {
    disputes: Disputes,
    /// Those of slow writers that an earlier confirmation outweighs. They bar nothing, unless that is retracted before another comes.
    /// A fast writer's are among the `disputes`, as [provisional](Objection::is_provisional) ones.
    outweighed: Vec<Dispute>,
    /// A time that had come by the last commit that another machine has confirmed. No later one was made before it.
    reached: Timestamp,
    /// The count at the last disagreement, or else at the takeover.
    quiet_since: u64,
}

impl Judge {
    pub fn new(disputes: Disputes, reached: Timestamp, now: Look) -> Self {
        Self { disputes, outweighed: Vec::new(), reached, quiet_since: now.count }
    }

    pub fn disputes(&self) -> &Disputes {
        &self.disputes
    }

    pub fn reached(&self) -> Timestamp {
        self.reached
    }

    /// Whether another machine's word could end a provisional dispute.
    pub fn wants_confirmation(&self) -> bool {
        self.disputes.list.iter().any(|it| it.objection.is_some_and(Objection::is_provisional))
    }

    /// Whether all that disputes a time is about to be answered by other servers.
    pub fn awaits_servers(&self, time: Timestamp, now: Look, confirmations: &Confirmations) -> bool {
        let mut covering = self.disputes.list.iter().filter(|it| it.times.has(time));
        covering.all(|it| it.objection.is_some_and(|it| confirmations.will_answer(&it, now)))
    }

    /// Takes a writer's word on the commit that has just been `dated`.
    ///
    /// `is_agreed` says whether most servers would have overruled the date, were it far off.
    pub fn hear(
        &mut self,
        (dated, now): (Timestamp, Look),
        writer: Testimony,
        confirmations: &mut Confirmations,
        is_agreed: impl FnOnce() -> bool,
    ) -> Option<Disagreement> {
        let lead = writer.compare(now, confirmations);
        self.review(confirmations);
        let Some(lead) = lead else {
            self.reached = self.reached.max(confirmations.reached(now).unwrap_or_default().min(dated));
            return None;
        };
        let mut objection = Objection::new(now, lead, writer.source);
        let is_outweighed = confirmations.outweigh(&objection);
        objection.was_outweighed = is_outweighed;
        let times =
            Misdated { after: writer.earliest.max(self.reached).min(dated), until: writer.latest.max(dated) };
        let dispute = Dispute { times, newest: dated, objection: Some(objection) };
        self.quiet_since = now.count;
        if objection.is_provisional() {
            self.disputes.add(dispute);
            return Some(Disagreement { lead, is_disputed: !confirmations.will_answer(&objection, now) });
        }
        let is_disputed = !(is_outweighed || lead.unsigned_abs() > micros(MOST_DISAGREEMENT) && is_agreed());
        if is_disputed {
            self.outweighed.drain(..).chain([dispute]).for_each(|it| self.disputes.add(it));
        } else if is_outweighed {
            // There are four kinds for each course, and a course that changes outlives its confirmations.
            match self.outweighed.iter_mut().find(|it| it.objection_with(&dispute).is_some()) {
                Some(earlier) => *earlier = earlier.join(dispute),
                None => self.outweighed.push(dispute),
            }
            self.outweighed.truncate(MOST);
        }
        Some(Disagreement { lead, is_disputed })
    }

    /// Ends the disputes that have been decided since, and begins those whose confirmation has been retracted.
    pub fn review(&mut self, confirmations: &Confirmations) {
        let weigh = |it: &Dispute| match it.objection {
            Some(whole) => {
                let left = confirmations.weigh(whole)?;
                let dispute = Dispute { objection: Some(left), ..*it };
                match left.earliest_date() > whole.earliest_date() {
                    true => dispute.within(left.earliest_date(), Timestamp(u64::MAX)),
                    false => Some(dispute),
                }
            }
            None => Some(*it),
        };
        self.outweighed = self.outweighed.iter().filter_map(weigh).collect();
        let is_bare = |it: &mut Dispute| !it.objection.is_some_and(|it| confirmations.outweigh(&it));
        self.outweighed.extract_if(.., is_bare).for_each(|it| self.disputes.add(it));

        // Whoever was right, the commits had been made by the time of a later confirmation.
        let cut = |it: Dispute| {
            let passed = confirmations.passed(self.quiet_since, it.objection.is_some_and(|it| it.is_local));
            if it.objection.zip(passed).is_some_and(|(objection, passed)| objection.is_belied(passed)) {
                return None;
            }
            it.within(Timestamp(0), passed.map_or(it.times.until, |passed| passed.max(it.newest)))
        };
        let left = || self.disputes.list.iter().filter_map(weigh).filter_map(cut);
        if !left().eq(self.disputes.list.iter().copied()) {
            let left = left().collect();
            self.disputes.replace(left);
        }
    }

    /// Takes an operator's word that the owners' dates were right from one time to another. Says whether any was disputed.
    pub fn lift(&mut self, from: Timestamp, to: Timestamp) -> bool {
        let around = |it: &Dispute| [it.within(Timestamp(0), from), it.within(to, Timestamp(u64::MAX))];
        let left = |all: &[Dispute]| Vec::from_iter(all.iter().flat_map(around).flatten());
        let revision = self.disputes.revision;
        self.outweighed = left(&self.outweighed);
        self.outweighed.truncate(MOST);
        self.disputes.replace(left(&self.disputes.list));
        self.disputes.keep_few(None);
        self.disputes.revision > revision
    }

    /// Takes a mirror's disputes from its source.
    pub fn adopt(&mut self, times: Vec<Misdated>) {
        let dispute = |times: Misdated| Dispute { times, newest: times.until, objection: None };
        self.outweighed.clear();
        self.disputes.replace(times.into_iter().map(dispute).collect());
    }
}
