//! Whether one transaction's commit might make another's fail, as far as can be told before either has run.

use pagefold_format::PageNo;
use pagefold_format::row::Value;
use pagefold_format::tree::{Action, BTree, Bound, Change, KeyRange, Meter};
use pagefold_protocol::rows::{Floor, Guarantee, LockMode, MOST_COUNTERS, MOST_NEEDS, Rows, Sequence};

use super::RangeLock;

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

impl Reach {
    /// That of a statement that is about to run, unless it is too wide to be guaranteed.
    pub fn of_statement(Guarantee { rows, writes, reads, .. }: &Guarantee) -> Option<Self> {
        // Changes to rows are let by whatever pages they rewrite. Page 1 is the only one that they never do.
        if reads.max() > Some(PageNo::FIRST.0) {
            return None;
        }
        if rows.ranges.len().max(writes.len()) > MOST_NEEDS
            || !are_few(&rows.floors)
            || !rows.changes.is_empty()
        {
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
        let is_bounded = (1..=MOST_NEEDS).contains(&rows.changes.len()) && are_few(&rows.floors);
        let changes = rows.changes.iter().filter(|change| change.action != Action::Raise);
        let writes = changes.map(|it| RangeLock::new(&it.tree, it.key(), LockMode::Exclusive));
        match is_bounded.then(|| writes.collect()).flatten() {
            Some(writes) => Self { writes, floors: rows.floors.clone(), ..Self::default() },
            None => Self::unbounded(),
        }
    }

    pub fn unbounded() -> Self {
        Self { is_unbounded: true, ..Self::default() }
    }

    /// What its ids rest on.
    pub fn floors(&self) -> &[Floor] {
        &self.floors
    }

    /// How many things it has to compare.
    pub fn parts(&self) -> usize {
        self.reads.len() + self.floors.len() + self.writes.len()
    }

    /// Whether a commit does no more than this says, however many changes it has and however long their keys are.
    pub fn includes(&self, rows: &Rows) -> bool {
        let is_foretold = |change: &Change| {
            let key = change.key();
            // Running out would break the guarantee. Only this writer's own ranges and changes are compared.
            self.writes.iter().any(|write| write.covers(&change.tree, &key, &mut { Meter::UNLIMITED }))
        };
        !rows.changes.is_empty()
            && rows.floors.iter().all(|floor| self.floors.contains(floor))
            && rows.changes.iter().all(|change| change.action == Action::Raise || is_foretold(change))
    }

    /// Whether this transaction's commit might make the other's fail. Yes, if the meter runs out.
    pub fn disturbs(&self, other: &Self, meter: &mut Meter) -> bool {
        self.is_unbounded
            || other.reads.iter().any(|read| self.writes_in(read, meter))
            || other.floors.iter().any(|floor| self.may_move(floor, meter))
    }

    fn writes_in(&self, range: &RangeLock, meter: &mut Meter) -> bool {
        self.writes.iter().any(|write| write.overlaps(range, meter))
    }

    fn writes_between(&self, table: PageNo, low: Bound, high: Bound, meter: &mut Meter) -> bool {
        let rows = RangeLock::new(&BTree::table(table), KeyRange { low, high }, LockMode::Shared);
        rows.is_none_or(|rows| self.writes_in(&rows, meter))
    }

    fn may_move(&self, floor: &Floor, meter: &mut Meter) -> bool {
        let sequence = sequence_of(floor);
        if sequence.is_some_and(|it| self.writes.iter().any(|write| write.root() == it.root)) {
            return true;
        }
        let is_loose_too =
            |table| self.floors.iter().any(|it| matches!(it, Floor::Loose(own, _) if own.table == table));
        let (table, lowest) = match floor {
            Floor::AtLeast(..) => return false,
            // Its own ticket has other ids, but the application may have given it one of these as well.
            Floor::Loose(counter, ticket) if is_loose_too(counter.table) => {
                let last = ticket.floor.saturating_add(ticket.count.unwrap_or(0).into());
                let is_same = |own: &Floor| match own {
                    Floor::Loose(it, own) => (it.table, own.floor) == (counter.table, ticket.floor),
                    _ => false,
                };
                return self.floors.iter().any(is_same)
                    || self.writes_between(counter.table, after(ticket.floor), after(last), meter);
            }
            Floor::Loose(counter, ticket) => (counter.table, ticket.floor),
            Floor::Exactly(counter, highest) => (counter.table, *highest),
        };
        // The floor of a table with no rows is 0, and a row below that would lower it.
        let low = if lowest > 0 { Bound::new([Value::Integer(lowest)], false) } else { Bound::START };
        self.writes_between(table, low, Bound::END, meter)
            || sequence.is_some() && self.floors.iter().any(|own| sequence_of(own) == sequence)
    }
}

fn after(rowid: i64) -> Bound {
    Bound::new([Value::Integer(rowid)], true)
}

/// Whether some floors are few and short enough to be kept.
fn are_few(floors: &[Floor]) -> bool {
    floors.len() <= MOST_COUNTERS && floors.iter().filter_map(sequence_of).all(Sequence::is_short)
}

fn sequence_of(floor: &Floor) -> Option<&Sequence> {
    match floor {
        Floor::Exactly(counter, _) | Floor::Loose(counter, _) => counter.sequence.as_ref(),
        Floor::AtLeast(sequence, _) => Some(sequence),
    }
}
