//! Making SQLite pick the ids that an allocation names, and recording what those rest on.
//!
//! SQLite takes the highest id that it sees, and adds one. To have it start from an allocation's maximum rowid instead, it
//! is shown a *mark* for the length of one statement: a higher value in `sqlite_sequence`, or else an empty row at the
//! maximum rowid. The dry run has shown that the statement looks at that row for nothing else.
//!
//! A loose id must be above every row that its transaction sees. So a loose allocation lasts until it is used up, or
//! until the snapshot moves to a version with higher ids. The transaction then takes another.
//!
//! An ordered id must be above every row that commits before it. So a transaction has one allocation for each table, as
//! with exact ids. But it counts on no other commit, as a loose one does not.

use pagefold_bytecode::{AccessSet, Assignment, Unsupported};
use pagefold_format::row::Value;
use pagefold_format::tree::{self, Action, BTree, Bound, Change, KeyRange, Pages, SequenceRow};
use pagefold_format::{PageNo, record};
use pagefold_protocol::rows::{
    AllocationKind, Counter, IdRequest, MOST_COUNTERS, MaxRowid, RowidAllocation, Sequence,
};

/// A transaction's allocations, and the ids that it has taken.
#[derive(Default)]
pub struct IdState {
    /// Whether the ids that are not loose need only rise in the order of commits.
    are_ordered: bool,
    tables: Vec<Table>,
    max_rowids: Vec<MaxRowid>,
    has_gap: bool,
    /// Whether an id that makes a gap is an exact one.
    has_exact_gap: bool,
    /// Whether it has an exact id, or has left a sequence alone, which is right only if others commit first.
    counts_on_others: bool,
}

struct Table {
    root: PageNo,
    /// The first statement that took an id here.
    statement: u64,
    allocation: Option<RowidAllocation>,
    /// How many ids its statements have taken.
    taken: u32,
    /// How many of them are on this allocation.
    taken_lately: u32,
    /// Whether it has needed more than one loose allocation.
    has_run_out: bool,
}

/// What SQLite would find in one version of the database.
#[derive(Clone, Copy)]
pub struct Highest {
    last_rowid: i64,
    sequence: Option<SequenceRow>,
}

/// What must be done to the transaction's pages before a statement, and after it.
#[derive(Default)]
pub struct Marks {
    /// Whether the statement can bear one in the table at hand.
    pub are_allowed: bool,
    pub before: Vec<Change>,
    pub after: Vec<Change>,
}

impl Highest {
    pub fn of(counter: &Counter, pages: &mut impl Pages) -> Result<Self, tree::Error> {
        let last_rowid = BTree::table(counter.table).last_rowid(pages)?.unwrap_or(0);
        let sequence =
            counter.sequence.as_ref().map(|it| SequenceRow::find(it.root, &it.name, pages)).transpose()?;
        Ok(Self { last_rowid, sequence: sequence.flatten() })
    }

    pub fn max_rowid(self) -> i64 {
        self.sequence.map_or(self.last_rowid, |row| row.value.max(self.last_rowid))
    }
}

/// The value to which some changes raise a stored sequence.
pub fn raised_value(stored: SequenceRow, changes: &[Change]) -> i64 {
    let raises = changes.iter().filter(|it| it.action == Action::Raise && it.rowid == stored.rowid);
    raises.fold(stored.value, |highest, raise| match record::values(&raise.record).nth(1) {
        Some(Value::Integer(value)) => highest.max(value),
        _ => highest,
    })
}

/// Where the maximum rowid of a statement's new rowids is kept.
pub fn counter_of(assignment: &Assignment, sequence_root: Option<PageNo>) -> Counter {
    let sequence = sequence_root.zip(assignment.sequence.clone()).map(|(root, name)| Sequence { root, name });
    Counter { table: assignment.table, sequence }
}

impl IdState {
    pub(crate) fn new(are_ordered: bool) -> Self {
        Self { are_ordered, ..Self::default() }
    }

    /// Whether they need only rise in the order of commits.
    pub fn are_ordered(&self) -> bool {
        self.are_ordered
    }

    pub(crate) fn max_rowids(&self) -> &[MaxRowid] {
        &self.max_rowids
    }

    pub(crate) fn counts_on_others(&self) -> bool {
        self.counts_on_others
    }

    /// Whether it has an id that is higher than SQLite would have picked at its snapshot.
    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    pub(crate) fn has_exact_gap(&self) -> bool {
        self.has_exact_gap
    }

    /// Whether its ids can be found wrong even though nobody has committed since its snapshot.
    pub(crate) fn rests_on_allocations(&self) -> bool {
        self.has_gap
            || self.counts_on_others
            || self.max_rowids.iter().any(|it| matches!(it, MaxRowid::Loose(..) | MaxRowid::AtMost(..)))
    }

    /// A table in which others have by now taken its ids, or gone beyond them, if there is one.
    pub(crate) fn overtaken(&self, pages: &mut impl Pages) -> Option<PageNo> {
        self.max_rowids.iter().find_map(|max_rowid| match max_rowid {
            MaxRowid::Exactly(counter, own) | MaxRowid::AtMost(counter, own) => {
                Highest::of(counter, pages).is_ok_and(|now| now.max_rowid() > *own).then_some(counter.table)
            }
            MaxRowid::Loose(Counter { table, .. }, allocation) => {
                (BTree::table(*table).has_row_in(&allocation.ids(), pages) == Ok(true)).then_some(*table)
            }
            MaxRowid::AtLeast(..) | MaxRowid::Hidden(_) => None,
        })
    }

    /// The snapshot is moving to these pages. If a highest row has gone from them, or a sequence has fallen, its ids now
    /// count on others too.
    pub(crate) fn note_move(&mut self, pages: &mut impl Pages) {
        self.counts_on_others |= self.max_rowids.iter().any(|max_rowid| match max_rowid {
            MaxRowid::Exactly(counter, own) => {
                !Highest::of(counter, pages).is_ok_and(|now| now.max_rowid() >= *own)
            }
            MaxRowid::AtLeast(Sequence { root, name }, least) => !SequenceRow::find(*root, name, pages)
                .is_ok_and(|now| now.is_some_and(|it| it.value >= *least)),
            MaxRowid::AtMost(..) | MaxRowid::Loose(..) | MaxRowid::Hidden(_) => false,
        });
    }

    /// For each table with an allocation, the maximum rowid that SQLite is to be shown.
    pub(crate) fn allocation_max_rowids(&self) -> Vec<(PageNo, i64)> {
        self.tables.iter().filter_map(|table| Some((table.root, table.allocation?.max_rowid))).collect()
    }

    /// For each table, the first statement that took an id there, and how many were taken in all.
    pub fn usage(&self) -> impl Iterator<Item = (u64, PageNo, u32)> {
        self.tables
            .iter()
            .filter(|table| table.taken > 0)
            .map(|table| (table.statement, table.root, table.taken))
    }

    /// Whether a table's allocation is a loose one.
    pub fn is_loose(&self, root: PageNo) -> bool {
        self.table(root).is_some_and(Table::is_loose)
    }

    /// The last id of the latest loose allocation that it has used in a table.
    pub(crate) fn last_loose_id(&self, root: PageNo) -> Option<i64> {
        self.max_rowids.iter().rev().find_map(|max_rowid| match max_rowid {
            MaxRowid::Loose(counter, allocation) if counter.table == root => Some(allocation.last_id()),
            _ => None,
        })
    }

    /// The tables in which it has taken loose ids, and still has a loose allocation.
    pub fn loose_counters(&self) -> Vec<Counter> {
        let counter = |table: &Table| {
            self.max_rowids.iter().find_map(|max_rowid| match max_rowid {
                MaxRowid::Loose(counter, _) if counter.table == table.root => Some(counter.clone()),
                _ => None,
            })
        };
        self.tables.iter().filter(|table| table.is_loose()).filter_map(counter).collect()
    }

    /// From now on SQLite picks a table's ids unaided.
    pub(crate) fn forgo(&mut self, root: PageNo) {
        self.tables.iter_mut().filter(|table| table.root == root).for_each(|table| table.allocation = None);
    }

    fn table(&self, root: PageNo) -> Option<&Table> {
        self.tables.iter().find(|table| table.root == root)
    }

    /// The first statement that took an id in a table, and how many have been taken there in all.
    pub fn usage_of(&self, root: PageNo) -> Option<(u64, u32)> {
        self.usage().find(|(_, table, _)| *table == root).map(|(statement, _, count)| (statement, count))
    }

    /// What to ask for, unless the transaction has all the ids that a statement takes. `stored` is what its snapshot has, and
    /// `own` what it now sees.
    pub(crate) fn request(
        &self,
        counter: Counter,
        count: u32,
        [stored, own]: [Option<Highest>; 2],
        wish: Wish,
    ) -> Option<IdRequest> {
        // One that has been passed starts afresh. If it asked as if its ids had run out, all others would wait for its commit.
        let known = self.table(counter.table).filter(|table| !stored.is_some_and(|it| table.is_passed(it)));
        // Until it has taken one of its loose ids, it can still do without them.
        let known = known.filter(|table| wish.is_loose || !table.is_loose() || table.taken > 0);
        let used = match known.map(|table| table.allocation) {
            Some(Some(allocation)) if own.is_none_or(|own| covers(&allocation, own, count)) => return None,
            Some(Some(allocation)) => own.map_or(0, |own| {
                own.max_rowid().saturating_sub(allocation.max_rowid).clamp(0, 1 << 16) as u32
            }),
            // It has asked, and been given none.
            Some(None) => return None,
            None if self.tables.len() >= MOST_COUNTERS => return None,
            None => 0,
        };
        let (kind, count) = if known.map_or(wish.is_loose, Table::is_loose) {
            let foreseen = known.map_or(wish.lately_most, Table::foreseen_count);
            (AllocationKind::Loose, Some(if wish.is_last_statement { count } else { count.max(foreseen) }))
        } else if self.are_ordered && !wish.needs_certainty {
            let (needed, is_first) = (used + count, known.is_none());
            let usual = wish.foretold.filter(|total| is_first && wish.is_proven && *total >= count);
            let sure = wish.is_last_statement.then_some(needed).or(usual);
            let likely = wish.lately_most.max(if is_first { needed } else { 2 * needed });
            (AllocationKind::Ordered { is_sure: sure.is_some() }, sure.or(Some(likely + likely / 2)))
        } else {
            let foretold = wish.foretold.filter(|total| known.is_none() && *total >= count);
            let foretold = foretold.filter(|_| wish.is_proven || !self.are_ordered);
            let kind = if wish.needs_certainty { AllocationKind::Certain } else { AllocationKind::InOrder };
            (kind, if wish.is_last_statement { Some(used + count) } else { foretold })
        };
        Some(IdRequest { counter, count, kind })
    }

    /// What to add to a request that is being made anyway, since it may move the snapshot past the loose ids that the
    /// transaction has left. That is worth it where the statement takes ids, and where they have run out before.
    pub(crate) fn renewals(&self, asked: &[IdRequest], assignments: &[Assignment]) -> Vec<IdRequest> {
        let renewal = |counter: Counter| {
            let table = self.table(counter.table)?;
            let needed = assignments.iter().find(|it| it.table == table.root).map(|it| it.count);
            let count = needed.or(table.has_run_out.then_some(1))?.max(table.foreseen_count());
            Some(IdRequest { counter, count: Some(count), kind: AllocationKind::Loose })
        };
        let is_unasked = |counter: &Counter| asked.iter().all(|request| request.counter != *counter);
        self.loose_counters().into_iter().filter(is_unasked).filter_map(renewal).collect()
    }

    /// Takes the owner's answer to some requests.
    pub(crate) fn receive(
        &mut self,
        statement: u64,
        requests: &[IdRequest],
        allocations: &[RowidAllocation],
    ) {
        for root in requests.iter().map(|request| request.counter.table) {
            let allocation = allocations.iter().find(|allocation| allocation.table == root).copied();
            match self.tables.iter_mut().find(|table| table.root == root) {
                Some(table) => {
                    table.has_run_out |= table.is_loose();
                    (table.allocation, table.taken_lately) = (allocation, 0);
                }
                None => {
                    let (taken, taken_lately, has_run_out) = Default::default();
                    self.tables.push(Table { root, statement, allocation, taken, taken_lately, has_run_out })
                }
            }
        }
    }

    /// Takes the answer to one of [`IdState::renewals`], unless more is left of the allocation that it has.
    pub(crate) fn renew(&mut self, offered: RowidAllocation, own: Option<Highest>) {
        let Some(table) = self.tables.iter_mut().find(|table| table.root == offered.table) else { return };
        let count = offered.count.unwrap_or(0);
        if !table.allocation.zip(own).is_some_and(|(allocation, own)| covers(&allocation, own, count)) {
            (table.allocation, table.taken_lately) = (Some(offered), 0);
        }
    }

    /// Records what a statement's new ids in one table rest on, and adds the marks that make SQLite pick them.
    pub(crate) fn assign(
        &mut self,
        counter: Counter,
        count: u32,
        [stored, own]: [Highest; 2],
        access_set: &AccessSet,
        marks: &mut Marks,
    ) -> Result<(), Refusal> {
        let is_in_order = match (stored.sequence, own.sequence) {
            (Some(stored_row), Some(own_row)) => {
                stored.last_rowid <= stored_row.value && stored_row.value <= own_row.value
            }
            _ => counter.sequence.is_none() && stored.last_rowid <= own.last_rowid,
        };
        // A loose id rests on no other row. But only a sequence that is in order can be marked.
        let is_loose = self.is_loose(counter.table);
        if !(is_in_order || is_loose && counter.sequence.is_none()) {
            return Err(Refusal::Unsupported(Unsupported::Feature(
                "a new rowid after the highest was taken back".into(),
            )));
        }
        // An id that is given above the allocation would take the next picks out of it. One that is given below would not
        // raise a marked sequence.
        if is_loose && access_set.may_give_rowid(counter.table) {
            return Err(Refusal::SeesTheMark);
        }
        if self.table(counter.table).is_some_and(|table| table.is_passed(stored)) {
            return Err(Refusal::Overtaken);
        }
        let table = self.tables.iter_mut().find(|table| table.root == counter.table);
        let allocation = table.and_then(|table| {
            table.taken += count;
            table.taken_lately += count;
            table.allocation
        });
        if allocation.is_some_and(|allocation| !covers(&allocation, own, count)) {
            return Err(Refusal::TooFew);
        }
        let max_rowid = match allocation {
            Some(allocation) if is_loose => allocation.max_rowid,
            Some(allocation) => allocation.max_rowid.max(stored.max_rowid()),
            None => stored.max_rowid(),
        };
        if max_rowid > own.max_rowid() {
            // It might find the mark. Or its result would rest on rows that are yet to come, and might be a failure that
            // nobody validates.
            let (tree, after) = (BTree::table(counter.table), |id| Bound::new([Value::Integer(id)], true));
            let gap = KeyRange { low: after(own.max_rowid()), high: after(max_rowid) };
            let is_harmless = is_loose && counter.sequence.is_some();
            // No other commit is sure to raise the sequence past an id that is given below the mark.
            let may_give_below = self.are_ordered && access_set.may_give_rowid(counter.table);
            if may_give_below || !is_harmless && (!marks.are_allowed || access_set.may_look_in(&tree, &gap)) {
                return Err(Refusal::SeesTheMark);
            }
            marks.add(&counter, own, max_rowid);
        }
        self.has_gap |= max_rowid > stored.max_rowid();
        let is_exact = !is_loose && !self.are_ordered;
        self.has_exact_gap |= max_rowid > stored.max_rowid() && is_exact;
        self.counts_on_others |= max_rowid > stored.max_rowid() && is_exact;
        self.rest_on(match allocation {
            Some(allocation) if is_loose => MaxRowid::Loose(counter, allocation),
            _ if is_exact => MaxRowid::Exactly(counter, max_rowid),
            _ => MaxRowid::AtMost(counter, max_rowid),
        });
        Ok(())
    }

    /// A statement has not taken the ids that it was assigned.
    pub(crate) fn put_back(&mut self, root: PageNo, count: u32) {
        for table in self.tables.iter_mut().filter(|table| table.root == root) {
            table.taken = table.taken.saturating_sub(count);
        }
    }

    pub(crate) fn rest_on(&mut self, max_rowid: MaxRowid) {
        if !self.max_rowids.contains(&max_rowid) {
            self.max_rowids.push(max_rowid);
        }
    }
}

impl Table {
    fn is_loose(&self) -> bool {
        self.allocation.is_some_and(|it| it.loose.is_some())
    }

    /// Whether others have used up an allocation of exact or ordered ids before it has taken any.
    fn is_passed(&self, stored: Highest) -> bool {
        self.taken == 0 && !self.is_loose() && self.allocation.is_some_and(|it| !covers(&it, stored, 1))
    }

    /// How many ids its next loose allocation should have. Doubling keeps both the requests and the waste few.
    fn foreseen_count(&self) -> u32 {
        self.taken_lately.max(1).saturating_mul(2)
    }
}

/// What a statement would like of an allocation.
#[derive(Clone, Copy)]
pub struct Wish {
    /// Whether its ids may be loose.
    pub is_loose: bool,
    /// How many ids its transaction is thought to take, if that can be foretold.
    pub foretold: Option<u32>,
    /// Whether it has taken that many often enough to count on it.
    pub is_proven: bool,
    /// The most that such a transaction has taken lately.
    pub lately_most: u32,
    /// Whether the transaction ends with it.
    pub is_last_statement: bool,
    /// Whether its ids must count on no commit that is still to come.
    pub needs_certainty: bool,
}

/// Why a statement can't be given its ids as rows.
pub enum Refusal {
    Unsupported(Unsupported),
    /// Others have by now taken them.
    Overtaken,
    /// It takes more than its allocation has, and others have the next.
    TooFew,
    /// It would look where the rows of earlier allocations are to come, and where the maximum rowid may be marked.
    SeesTheMark,
}

/// Whether an allocation has `count` more ids for a transaction that now sees `own`.
fn covers(allocation: &RowidAllocation, own: Highest, count: u32) -> bool {
    let last = i128::from(own.max_rowid().max(allocation.max_rowid)) + i128::from(count);
    allocation.count.is_none_or(|limit| last <= i128::from(allocation.max_rowid) + i128::from(limit))
}

impl Marks {
    fn add(&mut self, counter: &Counter, own: Highest, max_rowid: i64) {
        if let Some((Sequence { name, .. }, row)) = counter.sequence.as_ref().zip(own.sequence) {
            self.before.push(row.set_to(name, max_rowid));
            self.after.push(row.set_to(name, row.value));
            return;
        }
        let tree = BTree::table(counter.table);
        let insert =
            Change { tree, action: Action::Insert, rowid: max_rowid, record: record::encode([Value::Null]) };
        self.after.push(Change { action: Action::Delete, ..insert.clone() });
        self.before.push(insert);
    }
}
