//! Keeping a statement that could not report a conflict from meeting one.
//!
//! Such a statement has its reads validated *before* it runs. From then until it commits, every commit that might
//! change them waits. Unlike a range lock, a guarantee is never passed over to end a deadlock, and it can't cause one,
//! since its holder waits for nobody.

use std::time::{Duration, Instant};

use pagefold_format::row::Value;
use pagefold_format::tree::{Action, BTree, Bound, KeyRange};
use pagefold_protocol::rows::{Floor, Guarantee, LockMode, MOST_NEEDS, Rows, Sequence};

use super::range_locks::RangeLock;
use super::writer::Wait;
use super::{Scheduler, WriterId};

/// A guarantee lasts no longer than this, however lively its holder. A change of schema may be waiting.
pub const LONGEST: Duration = Duration::from_secs(10);
/// Each commit is compared with all that are out.
const MOST_AT_ONCE: usize = 512;

/// What a transaction relies on, and what it may change.
#[derive(Clone, Debug, Default)]
pub struct Reach {
    reads: Vec<RangeLock>,
    floors: Vec<Floor>,
    /// All but those that only raise a sequence.
    writes: Vec<RangeLock>,
    /// Whether it may change anything at all.
    is_unbounded: bool,
}

/// The guarantees that are out, and the commits that wait for them.
#[derive(Default)]
pub struct Guarantees {
    given: Vec<(WriterId, Reach)>,
    waiting: Vec<(WriterId, Reach)>,
}

impl Reach {
    /// That of a statement that is about to run, unless it is too wide to be guaranteed.
    pub fn of_statement(Guarantee { rows, writes, .. }: &Guarantee) -> Option<Self> {
        if rows.ranges.len().max(rows.floors.len()).max(writes.len()) > MOST_NEEDS {
            return None;
        }
        let reads = rows.ranges.iter().map(|it| RangeLock::new(&it.tree, it.range.clone(), LockMode::Shared));
        let writes = writes.iter().map(|it| RangeLock::new(&it.tree, it.range.clone(), LockMode::Exclusive));
        Some(Self {
            reads: reads.collect::<Option<_>>()?,
            floors: rows.floors.clone(),
            writes: writes.collect::<Option<_>>()?,
            is_unbounded: false,
        })
    }

    /// That of a commit. One with no changes to rows writes pages.
    pub fn of_commit(rows: &Rows) -> Self {
        let is_bounded = (1..=MOST_NEEDS).contains(&rows.changes.len()) && rows.floors.len() <= MOST_NEEDS;
        let changes = rows.changes.iter().filter(|change| change.action != Action::Raise);
        let writes = changes.map(|it| RangeLock::new(&it.tree, it.key(), LockMode::Exclusive));
        match is_bounded.then(|| writes.collect()).flatten() {
            Some(writes) => Self { writes, floors: rows.floors.clone(), ..Self::default() },
            None => Self { is_unbounded: true, ..Self::default() },
        }
    }

    /// Whether this transaction's commit might make the other's fail.
    fn disturbs(&self, other: &Self) -> bool {
        self.is_unbounded
            || other.reads.iter().any(|read| self.writes_in(read))
            || other.floors.iter().any(|floor| self.may_move(floor))
    }

    fn writes_in(&self, range: &RangeLock) -> bool {
        self.writes.iter().any(|write| write.overlaps(range))
    }

    fn may_move(&self, floor: &Floor) -> bool {
        let sequence = sequence_of(floor);
        if sequence.is_some_and(|it| self.writes.iter().any(|write| write.root() == it.root)) {
            return true;
        }
        let is_loose_too =
            |table| self.floors.iter().any(|it| matches!(it, Floor::Loose(own, _) if own.table == table));
        let (table, lowest) = match floor {
            Floor::AtLeast(..) => return false,
            Floor::Loose(counter, _) if is_loose_too(counter.table) => return false,
            Floor::Loose(counter, ticket) => (counter.table, ticket.floor),
            Floor::Exactly(counter, highest) => (counter.table, *highest),
        };
        // The floor of a table with no rows is 0, and a row below that would lower it.
        let low = if lowest > 0 { Bound::new([Value::Integer(lowest)], false) } else { Bound::START };
        let top = RangeLock::new(&BTree::table(table), KeyRange { low, high: Bound::END }, LockMode::Shared);
        top.is_none_or(|top| self.writes_in(&top))
            || sequence.is_some() && self.floors.iter().any(|own| sequence_of(own) == sequence)
    }
}

fn sequence_of(floor: &Floor) -> Option<&Sequence> {
    match floor {
        Floor::Exactly(counter, _) | Floor::Loose(counter, _) => counter.sequence.as_ref(),
        Floor::AtLeast(sequence, _) => Some(sequence),
    }
}

impl Guarantees {
    pub fn is_empty(&self) -> bool {
        self.given.is_empty()
    }

    pub fn is_held_by(&self, id: WriterId) -> bool {
        self.given.iter().any(|(holder, _)| *holder == id)
    }

    pub fn release(&mut self, id: WriterId) {
        self.given.retain(|(holder, _)| *holder != id);
        self.waiting.retain(|(waiter, _)| *waiter != id);
    }
}

/// What comes of asking for a guarantee.
pub enum Prospect {
    /// It can be given, if the statement's reads are still valid.
    Clear,
    /// The writer has been made to wait.
    Waiting,
    Refused,
}

impl Scheduler {
    /// Whether anyone stands in the way of a guarantee.
    pub fn prospect_of_guarantee(&mut self, id: WriterId, reach: &Reach, now: Instant) -> Prospect {
        let Guarantees { given, waiting } = &self.guarantees;
        if self.sole.is_some() || given.len() >= MOST_AT_ONCE || self.guarantees.is_held_by(id) {
            return Prospect::Refused;
        }
        // A commit that waits goes first, or a stream of guarantees would keep it out for ever.
        let obstacle = (waiting.iter().find(|(other, theirs)| *other != id && theirs.disturbs(reach)))
            .or_else(|| given.iter().find(|(_, theirs)| theirs.disturbs(reach) || reach.disturbs(theirs)));
        match obstacle.map(|(other, _)| *other) {
            None => Prospect::Clear,
            Some(other) if self.follow(id, other, Wait::Guarantee, now) => Prospect::Waiting,
            Some(_) => Prospect::Refused,
        }
    }

    pub fn guarantee(&mut self, id: WriterId, reach: Reach, now: Instant) {
        self.guarantees.given.push((id, reach));
        self.writers.entry(id).and_modify(|writer| writer.guaranteed = Some(now));
    }

    pub fn is_guaranteed(&self, id: WriterId) -> bool {
        self.writers.get(&id).is_some_and(|writer| writer.guaranteed.is_some())
    }

    /// Whether a commit leaves every guarantee to others whole. If not, its writer has been made to wait.
    pub fn may_pass_guarantees(&mut self, id: WriterId, rows: &Rows, now: Instant) -> bool {
        if self.guarantees.given.iter().all(|(holder, _)| *holder == id) {
            return true;
        }
        let reach = Reach::of_commit(rows);
        let holder =
            self.guarantees.given.iter().find(|(other, theirs)| *other != id && reach.disturbs(theirs));
        let Some(&(holder, _)) = holder else { return true };
        // One that has gone beyond its own guarantee gives that up, so that no holder ever waits.
        self.end_guarantee(id, now);
        self.guarantees.waiting.push((id, reach));
        self.wait_behind(id, holder, Wait::Guarantee, now);
        false
    }

    pub(super) fn end_guarantee(&mut self, id: WriterId, now: Instant) {
        self.guarantees.release(id);
        if self.writers.get_mut(&id).and_then(|writer| writer.guaranteed.take()).is_some() {
            self.wake_followers(id, |wait| wait == Wait::Guarantee, now);
        }
    }
}
