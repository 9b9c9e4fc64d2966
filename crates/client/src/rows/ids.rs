//! Making SQLite pick the ids that an allocation names, and recording what those rest on.
//!
//! SQLite takes the highest id that it sees, and adds one. To have it start from an allocation's maximum rowid instead, it
//! is shown a *mark* for the length of one statement: a higher value in `sqlite_sequence`, or else an empty row at the
//! maximum rowid. The dry run has shown that the statement looks at that row for nothing else.

use pagefold_bytecode::{AccessSet, Assignment, Read, Unsupported};
use pagefold_format::row::Value;
use pagefold_format::tree::{self, Action, BTree, Bound, Change, KeyRange, Pages, SequenceRow};
use pagefold_format::{PageNo, record};
use pagefold_protocol::Ids;
use pagefold_protocol::rows::{
    AllocationKind, Counter, IdRequest, MOST_COUNTERS, MaxRowid, RowidAllocation, Sequence,
};

use super::statement_stats::IdStats;

/// A transaction's allocations, and the ids that it has taken.
#[derive(Default)]
pub struct IdState {
    tables: Vec<Table>,
    max_rowids: Vec<MaxRowid>,
    /// Whether it has an id that is right only if others commit first.
    has_gap: bool,
    /// Whether that id is an exact one.
    counts_on_others: bool,
}

struct Table {
    root: PageNo,
    /// The first statement that took an id here.
    statement: u64,
    allocation: Option<RowidAllocation>,
    /// How many ids its statements have taken.
    taken: u32,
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
    /// Whether the statement can bear one for exact ids in the table at hand.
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

/// Where the maximum rowid of a statement's new rowids is kept.
pub fn counter_of(assignment: &Assignment, sequence_root: Option<PageNo>) -> Counter {
    let sequence = sequence_root.zip(assignment.sequence.clone()).map(|(root, name)| Sequence { root, name });
    Counter { table: assignment.table, sequence }
}

impl IdState {
    pub fn max_rowids(&self) -> &[MaxRowid] {
        &self.max_rowids
    }

    pub fn counts_on_others(&self) -> bool {
        self.counts_on_others
    }

    pub fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// Whether its ids can be found wrong even though nobody has committed since its snapshot.
    pub fn rests_on_allocations(&self) -> bool {
        self.has_gap
            || self.counts_on_others
            || self.max_rowids.iter().any(|it| matches!(it, MaxRowid::Loose(..)))
    }

    /// A table in which others have by now taken its ids, or gone beyond them, if there is one.
    pub fn overtaken(&self, pages: &mut impl Pages) -> Option<PageNo> {
        self.max_rowids.iter().find_map(|max_rowid| match max_rowid {
            MaxRowid::Exactly(counter, own) => {
                Highest::of(counter, pages).is_ok_and(|now| now.max_rowid() > *own).then_some(counter.table)
            }
            MaxRowid::Loose(Counter { table, .. }, RowidAllocation { max_rowid, count, .. }) => {
                let after = |id| Bound::new([Value::Integer(id)], true);
                let ids = KeyRange {
                    low: after(*max_rowid),
                    high: after(max_rowid.saturating_add(count.unwrap_or(0).into())),
                };
                let mut is_taken = false;
                let looked = BTree::table(*table).each_in(&ids, pages, |_, _| {
                    is_taken = true;
                    Ok(())
                });
                (looked.is_ok() && is_taken).then_some(*table)
            }
            MaxRowid::AtLeast(..) => None,
        })
    }

    /// The snapshot is moving to these pages. If a highest row has gone from them, its ids now count on others too.
    pub fn note_move(&mut self, pages: &mut impl Pages) {
        self.counts_on_others |= self.max_rowids.iter().any(|max_rowid| match max_rowid {
            MaxRowid::Exactly(counter, own) => {
                !Highest::of(counter, pages).is_ok_and(|now| now.max_rowid() >= *own)
            }
            MaxRowid::AtLeast(..) | MaxRowid::Loose(..) => false,
        });
    }

    /// For each table with an allocation, the maximum rowid that SQLite is to be shown.
    pub fn allocation_max_rowids(&self) -> Vec<(PageNo, i64)> {
        self.tables.iter().filter_map(|table| Some((table.root, table.allocation?.max_rowid))).collect()
    }

    /// For each table, the first statement that took an id there, and how many were taken in all.
    pub fn usage(&self) -> impl Iterator<Item = (u64, PageNo, u32)> {
        self.tables
            .iter()
            .filter(|table| table.taken > 0)
            .map(|table| (table.statement, table.root, table.taken))
    }

    pub fn is_loose(&self, root: PageNo) -> bool {
        self.tables
            .iter()
            .any(|table| table.root == root && table.allocation.is_some_and(|it| it.loose.is_some()))
    }

    /// The first statement that took an id in a table, and how many have been taken there in all.
    pub fn usage_of(&self, root: PageNo) -> Option<(u64, u32)> {
        self.usage().find(|(_, table, _)| *table == root).map(|(statement, _, count)| (statement, count))
    }

    /// What to ask for, unless the transaction has all the ids that a statement takes. `own` is what it now sees.
    pub fn request(
        &self,
        counter: Counter,
        count: u32,
        own: Option<Highest>,
        wish: Wish,
    ) -> Option<IdRequest> {
        let known = self.tables.iter().find(|table| table.root == counter.table);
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
        let (kind, count) = if wish.ids == Ids::Loose && counter.sequence.is_some() {
            (
                AllocationKind::Loose,
                Some(if wish.is_last_statement { count } else { count.max(wish.prediction.most()) }),
            )
        } else {
            let foretold = wish.prediction.count(count).filter(|total| known.is_none() && *total >= count);
            let kind = if wish.needs_certainty || wish.prediction.needs_certainty() {
                AllocationKind::Certain
            } else {
                AllocationKind::InOrder
            };
            (kind, if wish.is_last_statement { Some(used + count) } else { foretold })
        };
        Some(IdRequest { counter, count, kind })
    }

    /// Takes the owner's answer to some requests.
    pub fn receive(&mut self, statement: u64, requests: &[IdRequest], allocations: &[RowidAllocation]) {
        for root in requests.iter().map(|request| request.counter.table) {
            let allocation = allocations.iter().find(|allocation| allocation.table == root).copied();
            match self.tables.iter_mut().find(|table| table.root == root) {
                Some(table) => table.allocation = allocation,
                None => self.tables.push(Table { root, statement, allocation, taken: 0 }),
            }
        }
    }

    /// Records what a statement's new ids in one table rest on, and adds the marks that make SQLite pick them.
    pub fn assign(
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
        if !is_in_order {
            return Err(Refusal::Unsupported(Unsupported::Feature(
                "a new rowid after the highest was taken back".into(),
            )));
        }
        let table = self.tables.iter_mut().find(|table| table.root == counter.table);
        let allocation = table.and_then(|table| {
            table.taken += count;
            table.allocation
        });
        if allocation.is_some_and(|allocation| !covers(&allocation, own, count)) {
            return Err(Refusal::TooFew);
        }
        let max_rowid =
            allocation.map_or(stored.max_rowid(), |allocation| allocation.max_rowid.max(stored.max_rowid()));
        if max_rowid > own.max_rowid() {
            // Its result would rest on rows that are yet to come, and might be a failure that nobody validates.
            let (tree, after) = (BTree::table(counter.table), |id| Bound::new([Value::Integer(id)], true));
            let gap = KeyRange { low: after(own.max_rowid()), high: after(max_rowid) };
            let is_in_gap = |read: &Read| read.tree == tree && tree.order.overlap(&read.range, &gap);
            let is_exact = allocation.is_none_or(|it| it.loose.is_none());
            if is_exact && (!marks.are_allowed || access_set.reads.iter().any(is_in_gap)) {
                return Err(Refusal::SeesTheMark);
            }
            marks.add(&counter, own, max_rowid);
        }
        self.has_gap |= max_rowid > stored.max_rowid();
        self.counts_on_others |=
            max_rowid > stored.max_rowid() && allocation.is_some_and(|it| it.loose.is_none());
        self.rest_on(match allocation {
            Some(allocation) if allocation.loose.is_some() => MaxRowid::Loose(counter, allocation),
            _ => MaxRowid::Exactly(counter, max_rowid),
        });
        Ok(())
    }

    /// A statement has not taken the ids that it was assigned.
    pub fn put_back(&mut self, root: PageNo, count: u32) {
        for table in self.tables.iter_mut().filter(|table| table.root == root) {
            table.taken = table.taken.saturating_sub(count);
        }
    }

    pub fn rest_on(&mut self, max_rowid: MaxRowid) {
        if !self.max_rowids.contains(&max_rowid) {
            self.max_rowids.push(max_rowid);
        }
    }
}

/// What a statement would like of an allocation.
#[derive(Clone, Copy)]
pub struct Wish {
    pub ids: Ids,
    pub prediction: IdStats,
    /// Whether the transaction ends with it.
    pub is_last_statement: bool,
    pub needs_certainty: bool,
}

/// Why a statement can't be given its ids as rows.
pub enum Refusal {
    Unsupported(Unsupported),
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
