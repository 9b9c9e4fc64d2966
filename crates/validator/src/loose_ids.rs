//! Rule 9: no loose id is given to two rows.
//!
//! A loose allocation is good if it was issued here and is still *open*. It closes when it commits, and when a writer
//! without it uses one of its ids. Looking for that writer's row would not do, since the row may have been deleted again.
//!
//! Forgetting an allocation costs its holder an attempt, and nothing else. So all are forgotten when the schema changes,
//! which may give a root page to another table, and so are old ones that no predicate lock counts on.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use foldhash::HashMap;
use pagefold_format::PageNo;
use pagefold_format::tree::{Action, Change};
use pagefold_protocol::rows::{Counter, MaxRowid, RowidAllocation};

/// A client chooses all of these.
const MOST_TABLES: usize = 4096;
const MOST_NAMES_FOR_A_ROOT: usize = 4;
const LONGEST_RUN: u32 = 1 << 16;
/// An allocation stays open until at least this many others have been issued. Nobody says that one has been abandoned.
const ALLOCATIONS_REMEMBERED: u64 = 16 * 1024;

/// The open allocations of all tables, by their roots.
///
/// A request that was planned before a change of the schema may name the wrong sequence for a root. It is then about a
/// table of its own here, and can't raise the ids of the real one.
#[derive(Default)]
pub struct LooseIds {
    tables: HashMap<PageNo, Vec<Table>>,
    issued: u64,
}

struct Table {
    counter: Counter,
    /// The maximum rowid when it was last looked at.
    max_rowid: i64,
    /// The highest id on any allocation so far.
    last: i64,
    /// By their last ids.
    open: BTreeMap<i64, Open>,
}

struct Open {
    /// Its ids come after this.
    max_rowid: i64,
    /// How many allocations were issued before it.
    serial: u64,
}

impl LooseIds {
    /// Sets aside `count` ids of a table whose maximum rowid is now `max_rowid`. Returns the id before them, and how many
    /// they are.
    pub fn issue(&mut self, counter: &Counter, max_rowid: i64, count: u32) -> Option<(i64, u32)> {
        if self.table_mut(counter).is_none() {
            if self.tables.len() >= MOST_TABLES {
                return None;
            }
            let tables = self.tables.entry(counter.table).or_default();
            if tables.len() < MOST_NAMES_FOR_A_ROOT {
                tables.push(Table {
                    counter: counter.clone(),
                    max_rowid,
                    last: max_rowid,
                    open: BTreeMap::new(),
                });
            }
        }
        self.observe(counter, max_rowid);
        let (serial, count) = (self.issued, count.clamp(1, LONGEST_RUN));
        let table = self.table_mut(counter)?;
        let max_rowid = max_rowid.max(table.last);
        table.last = max_rowid.checked_add(count.into())?;
        table.open.insert(table.last, Open { max_rowid, serial });
        self.issued += 1;
        Some((max_rowid, count))
    }

    /// Notes a table's maximum rowid, to which only writers without an allocation can have raised it since it was last
    /// noted.
    pub fn observe(&mut self, counter: &Counter, max_rowid: i64) {
        let Some(table) = self.table_mut(counter) else { return };
        let before = std::mem::replace(&mut table.max_rowid, max_rowid);
        if max_rowid > before {
            table.close(before + 1..=max_rowid);
        }
    }

    pub fn is_open(&self, counter: &Counter, allocation: &RowidAllocation) -> bool {
        let mut tables = self.tables.get(&counter.table).into_iter().flatten();
        let open = tables.find(|it| it.counter == *counter).and_then(|it| it.open.get(&last_id(allocation)));
        open.is_some_and(|open| open.max_rowid == allocation.max_rowid)
    }

    /// Closes an allocation that has committed, and has left its table with this maximum rowid, if all ids up to that are
    /// accounted for.
    pub fn redeem(&mut self, counter: &Counter, allocation: &RowidAllocation, max_rowid: Option<i64>) {
        let Some(table) = self.table_mut(counter) else { return };
        table.open.remove(&last_id(allocation));
        table.max_rowid = max_rowid.unwrap_or(table.max_rowid.max(last_id(allocation)));
    }

    /// Closes the allocations whose ids a commit has given to rows. The maximum rowid does not show an id below it.
    pub fn note_changes(&mut self, changes: &[Change]) {
        for Change { tree, rowid, .. } in changes.iter().filter(|change| change.action == Action::Insert) {
            self.tables.get_mut(&tree.root).into_iter().flatten().for_each(|it| it.close(*rowid..=*rowid));
        }
    }

    /// Whether it is time for [`LooseIds::forget_old`].
    pub fn is_due_to_forget(&self) -> bool {
        self.issued.is_multiple_of(ALLOCATIONS_REMEMBERED)
    }

    /// Closes the allocations that were issued long ago, apart from those in `kept`.
    pub fn forget_old<'a>(&mut self, kept: impl Iterator<Item = &'a MaxRowid>) {
        let now = self.issued;
        for max_rowid in kept {
            if let MaxRowid::Loose(counter, allocation) = max_rowid
                && let Some(open) =
                    self.table_mut(counter).and_then(|it| it.open.get_mut(&last_id(allocation)))
            {
                open.serial = now;
            }
        }
        for table in self.tables.values_mut().flatten() {
            table.open.retain(|_, open| open.serial + ALLOCATIONS_REMEMBERED >= now);
        }
    }

    /// Panics if an id is on two open allocations, or could be put on a second one.
    pub fn check_invariants(&self) {
        for table in self.tables.values().flatten() {
            let mut previous = i64::MIN;
            for (last, open) in &table.open {
                assert!(previous <= open.max_rowid && open.max_rowid < *last, "loose allocations overlap");
                previous = *last;
            }
            assert!(previous <= table.last, "a loose id could be issued again");
        }
    }

    fn table_mut(&mut self, counter: &Counter) -> Option<&mut Table> {
        self.tables.get_mut(&counter.table)?.iter_mut().find(|table| table.counter == *counter)
    }
}

impl Table {
    fn close(&mut self, ids: RangeInclusive<i64>) {
        while let Some((&last, open)) = self.open.range(ids.start()..).next()
            && open.max_rowid < *ids.end()
        {
            self.open.remove(&last);
        }
    }
}

fn last_id(allocation: &RowidAllocation) -> i64 {
    allocation.max_rowid.saturating_add(allocation.count.unwrap_or(0).into())
}
