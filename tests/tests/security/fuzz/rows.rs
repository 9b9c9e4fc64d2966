//! The requests of a writer that is validated by rows, nearly right for the sample's trees.

use pagefold_format::row::Value;
use pagefold_format::tree::{
    Action, BTree, Bound, Change, Column, ColumnSet, Columns, KeyRange, Merge, Projection,
};
use pagefold_format::{Epoch, PageNo, PageSet, record};
use pagefold_protocol::rows::*;
use pagefold_protocol::transaction::{Commit, Footprint, LockName, Request, WriterHints};

use super::{Forger, mutate};
use crate::rows::digest_of_nothing;

/// The sample's roots, with the columns of each one's key.
const TREES: [(u32, usize); 5] = [(2, 0), (3, 2), (4, 1), (5, 0), (SEQUENCE, 0)];
const SEQUENCE: u32 = 6;

impl Forger {
    pub(super) fn row_step(&mut self) -> Request {
        let (snapshot, losses) = (self.version(), self.near(0) as u8);
        let reads = if self.rarely() { self.pages(2) } else { PageSet::from([1]) };
        match self.rng.u8(..16) {
            0..2 => Request::BeginWriting {
                seen: snapshot,
                writer_hints: WriterHints { losses, alone: self.rng.u8(..) == 0, tentative: self.rarely() },
                lookups: self.lookups(),
                needs: self.needs().into(),
            },
            2..5 => Request::Acquire(Box::new(Acquire {
                needs: self.needs(),
                snapshot,
                seen: Some(self.version()),
                reads,
                ranges: self.some(1, Self::range_read),
                changed: self.some(2, Self::need),
                ceiling: self.near(u32::MAX.into()) as u32,
                losses,
            })),
            5 => {
                let changes = usize::from(self.rarely());
                let (rows, writes) = (self.rows(changes), self.some(2, Self::need));
                Request::PredicateLock(PredicateLock { snapshot, reads, rows, writes }.into())
            }
            6 if self.rng.u8(..4) == 0 => self.lock(),
            6 if self.rng.u8(..4) == 0 => Request::ConvertLock { seen: Some(snapshot) },
            6 if self.rng.u8(..8) == 0 => Request::ConfirmReservation,
            6 if self.rng.u8(..8) == 0 => {
                Request::Reclaim(pagefold_protocol::transaction::HeldLock::Exclusive(LockName {
                    generation: self.rng.u64(..),
                    version: snapshot,
                }))
            }
            6 => Request::End { blamed: None },
            _ => {
                let mut commit = self.commit();
                if self.rng.u16(..256) < self.row_steps {
                    let (allocated, freed) = Default::default();
                    let [exact, reshapes, opaque] = [false; 3];
                    let footprint =
                        Footprint { reads, allocated, freed, exact, reshapes, opaque, ..commit.footprint };
                    commit = Commit { footprint, writes: Vec::new(), ..commit };
                }
                if commit.batches > 0 {
                    commit.id = self.staged_attempt();
                }
                let mut rows = self.rows(1);
                rows.changes.push(self.change());
                if self.rarely() {
                    Request::CommitLocked(commit, rows)
                } else {
                    Request::CommitRows(commit, rows)
                }
            }
        }
    }

    /// Up to `most` of something, or once in a while more than any limit allows.
    fn some<T>(&mut self, most: usize, make: impl Fn(&mut Self) -> T) -> Vec<T> {
        let most = if self.rng.u16(..1000) == 0 { 2 * MOST_RANGES } else { most };
        (0..self.rng.usize(..=most)).map(|_| make(self)).collect()
    }

    fn tree(&mut self) -> BTree {
        let (root, columns) = self.rng.choice(TREES).unwrap();
        let root = if self.rarely() { self.page() } else { PageNo(root) };
        let columns = if self.rarely() { self.rng.usize(..6).pow(3) } else { columns };
        let column = Column { is_descending: self.rarely(), ..Column::default() };
        BTree { root, order: std::iter::repeat_n(column, columns).collect() }
    }

    fn key(&mut self) -> i64 {
        let extremes = [i64::MIN, -1, i64::MAX - 1, i64::MAX];
        if self.rarely() { self.rng.choice(extremes).unwrap() } else { self.rng.i64(0..200) }
    }

    fn range(&mut self) -> KeyRange {
        let key = self.key();
        let mut bound = |key| {
            let odd = [Value::Null, Value::Real(f64::NAN), Value::Text(&[b' '; 600]), Value::Blob(&[])];
            let value = if self.rarely() { self.rng.choice(odd).unwrap() } else { Value::Integer(key) };
            Bound::new(std::iter::repeat_n(value, self.near(1).min(3) as usize), self.rng.bool())
        };
        KeyRange { low: bound(key), high: bound(key.saturating_add(1)) }
    }

    fn need(&mut self) -> Need {
        let lock = self.rng.choice([None, None, Some(LockMode::Shared), Some(LockMode::Exclusive)]).unwrap();
        Need {
            tree: self.tree(),
            range: self.range(),
            lock: lock.map(|mode| LockRequest { mode, columns: self.columns() }),
            leads_to: self.rng.bool().then(|| self.tree().root),
        }
    }

    fn sequence(&mut self) -> Sequence {
        Sequence { root: if self.rarely() { self.page() } else { PageNo(SEQUENCE) }, name: "s".into() }
    }

    fn counter(&mut self) -> Counter {
        Counter { table: self.tree().root, sequence: self.rng.bool().then(|| self.sequence()) }
    }

    fn count(&mut self) -> Option<u32> {
        self.rng.bool().then(|| self.near(1) as u32)
    }

    fn needs(&mut self) -> Needs {
        let request = |this: &mut Self| IdRequest {
            counter: this.counter(),
            count: this.count(),
            kind: this
                .rng
                .choice([
                    AllocationKind::InOrder,
                    AllocationKind::Certain,
                    AllocationKind::Loose,
                    AllocationKind::Ordered { is_sure: false },
                ])
                .unwrap(),
        };
        Needs { keys: self.some(3, Self::need), ids: self.some(2, request), cached: self.some(4, Self::page) }
    }

    fn columns(&mut self) -> ColumnSet {
        if self.rng.bool() { ColumnSet::ALL } else { (0..4).filter(|_| self.rng.bool()).collect() }
    }

    fn projection(&mut self) -> Projection {
        let mut columns = Columns::new(self.columns());
        (0..self.rng.u8(..10)).for_each(|_| columns.add_guard(self.rng.usize(..5), self.key()));
        self.rng.choice([Projection::Rows, Projection::Keys, Projection::Columns(columns)]).unwrap()
    }

    fn range_read(&mut self) -> RangeRead {
        RangeRead {
            tree: self.tree(),
            range: self.range(),
            projection: self.projection(),
            digest: digest_of_nothing(),
        }
    }

    fn max_rowid(&mut self) -> MaxRowid {
        let (counter, max_rowid) = (self.counter(), self.key());
        let allocation = RowidAllocation {
            table: counter.table,
            max_rowid,
            count: self.count(),
            loose: Some(Epoch(self.near(self.epoch.0))),
        };
        match self.rng.u8(..3) {
            0 => MaxRowid::Exactly(counter, max_rowid),
            1 => MaxRowid::AtLeast(self.sequence(), max_rowid),
            _ => MaxRowid::Loose(counter, allocation),
        }
    }

    /// Its key depends on one number alone, so that a later change can find it again.
    fn change(&mut self) -> Change {
        let (tree, key) = (self.tree(), self.key());
        let padding = vec![b'x'; self.rng.usize(..12).pow(3)];
        let values = match tree.root.0 {
            SEQUENCE => vec![Value::Text(b"s"), Value::Integer(self.key())],
            _ => vec![Value::Integer(key), Value::Integer(key), Value::Text(&padding)],
        };
        let mut record = record::encode(values).to_vec();
        if self.rarely() {
            let length = record.len();
            mutate(&mut self.rng, &mut record, length);
        }
        let merge = Action::Merge(Merge { set: self.columns(), added: self.columns() });
        let actions = [
            Action::Insert,
            Action::Insert,
            Action::Update,
            Action::Delete,
            Action::Delete,
            Action::Raise,
            merge,
        ];
        let rowid = if tree.root.0 == SEQUENCE { key % 3 } else { key };
        Change { tree, action: self.rng.choice(actions).unwrap(), rowid, record: record.into() }
    }

    fn rows(&mut self, most_changes: usize) -> Rows {
        let most = usize::from(self.rng.u8(..4) == 0);
        Rows {
            ranges: self.some(most, Self::range_read),
            max_rowids: self.some(most, Self::max_rowid),
            changes: self.some(most_changes, Self::change),
        }
    }
}
