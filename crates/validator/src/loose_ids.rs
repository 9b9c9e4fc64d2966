//! Rule 9: no loose id is given to two rows.
//!
//! A loose allocation is good if it was issued here, or handed over by the last owner, and is still *open*.
//! It closes when it commits, and when a writer
//! without it uses one of its ids. Looking for that writer's row would not do, since the row may have been deleted again.
//!
//! A writer of pages has no allocation, and takes the id after the highest. That is the very id that the next holder
//! has, time after time. So once that has happened in a table, its allocations leave a *margin* of ids between them.
//!
//! Forgetting an allocation costs its holder an attempt, and nothing else. So all are forgotten when the schema changes,
//! which may give a root page to another table, and so are old ones. That does not hold for one under a predicate lock,
//! whose ids are out. But nobody else can use those, so it stays good whatever is recorded here.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use foldhash::HashMap;
use pagefold_format::PageNo;
use pagefold_format::tree::{Action, Change};
use pagefold_protocol::rows::{Counter, RowidAllocation};
use serde::{Deserialize, Serialize};

/// A client chooses all of these.
const MOST_TABLES: usize = 4096;
const MOST_NAMES_FOR_A_ROOT: usize = 4;
const LONGEST_RUN: u32 = 1 << 16;
/// An allocation stays open until this many others have been issued, and as many are open. Nobody says that one has
/// been abandoned.
const ALLOCATIONS_REMEMBERED: u64 = 16 * 1024;
/// A margin grows by this factor each time that it proves too narrow, up to a limit. It is halved whenever so many
/// allocations have been issued without that.
const MARGIN_GROWTH: u32 = 4;
const WIDEST_MARGIN: u32 = 1024;
const MARGIN_HALF_LIFE: u32 = 64;

/// So many are handed over, of so many tables. Most of any older ones have been abandoned.
const MOST_HANDED_OVER: usize = 2048;
const MOST_TABLES_HANDED_OVER: usize = 128;

/// A table with its name and the first node of its map, and a further entry there.
const TABLE_BYTES: usize = 1024;
const OPEN_BYTES: usize = 64;

/// The open allocations of all tables, by their roots.
///
/// A request that was planned before a change of the schema may name the wrong sequence for a root. It is then about a
/// table of its own here, and can't raise the ids of the real one.
#[derive(Default)]
pub struct LooseIds {
    tables: HashMap<PageNo, Vec<Table>>,
    issued: u64,
}

/// Some open allocations of one table.
#[derive(Serialize, Deserialize)]
pub struct OpenAllocations {
    /// The table.
    pub counter: Counter,
    /// Its maximum rowid when that was last looked at.
    pub max_rowid: i64,
    /// For each, the id before its first, and its last.
    pub runs: Vec<(i64, i64)>,
}

struct Table {
    counter: Counter,
    /// The maximum rowid when it was last looked at.
    max_rowid: i64,
    /// The highest id on any allocation so far.
    last: i64,
    /// By their last ids.
    open: BTreeMap<i64, Open>,
    margin: Margin,
}

/// The ids that are left out before each allocation, for writers who have none.
#[derive(Default)]
struct Margin {
    width: u32,
    /// How many allocations have had this width.
    uses: u32,
}

struct Open {
    /// Its ids come after this.
    max_rowid: i64,
    /// How many allocations were issued before it.
    serial: u64,
    /// The width of the margin before it.
    margin: u32,
}

impl LooseIds {
    /// Sets aside `count` ids of a table whose maximum rowid is now `max_rowid`. Returns the id before them, and how many
    /// they are.
    pub fn issue(&mut self, counter: &Counter, max_rowid: i64, count: u32) -> Option<(i64, u32)> {
        self.track(counter, max_rowid);
        let (serial, count) = (self.issued, count.clamp(1, LONGEST_RUN));
        let table = self.table_mut(counter)?;
        let margin = table.margin.take();
        let max_rowid = max_rowid.max(table.last).checked_add(margin.into())?;
        table.last = max_rowid.checked_add(count.into())?;
        table.open.insert(table.last, Open { max_rowid, serial, margin });
        self.issued += 1;
        Some((max_rowid, count))
    }

    /// The newest open allocations.
    pub fn newest(&self) -> Vec<OpenAllocations> {
        let tables = || self.tables.values().flatten();
        let mut serials: Vec<_> = tables().flat_map(|it| it.open.values()).map(|it| it.serial).collect();
        serials.sort_unstable();
        let oldest = serials.get(serials.len().saturating_sub(MOST_HANDED_OVER)).copied().unwrap_or(0);
        let of_table = |Table { counter, max_rowid, open, .. }: &Table| {
            let runs =
                open.iter().filter(|(_, it)| it.serial >= oldest).map(|(last, it)| (it.max_rowid, *last));
            OpenAllocations { counter: counter.clone(), max_rowid: *max_rowid, runs: runs.collect() }
        };
        tables().map(of_table).filter(|it| !it.runs.is_empty()).take(MOST_TABLES_HANDED_OVER).collect()
    }

    /// Opens an allocation that an earlier owner has issued, unless it shares an id with one that is open.
    pub fn adopt(&mut self, counter: &Counter, max_rowid: i64, (before, last): (i64, i64)) {
        self.track(counter, max_rowid);
        let serial = self.issued;
        let Some(table) = self.table_mut(counter).filter(|_| before < last) else { return };
        let next = table.open.range(before + 1..).next();
        if next.is_none_or(|(_, open)| open.max_rowid >= last) {
            table.last = table.last.max(last);
            table.open.insert(last, Open { max_rowid: before, serial, margin: 0 });
            self.issued += 1;
        }
    }

    /// Starts to keep a table's allocations, if there is room, and notes its maximum rowid.
    fn track(&mut self, counter: &Counter, max_rowid: i64) {
        if self.table_mut(counter).is_none() && self.tables.len() < MOST_TABLES {
            let tables = self.tables.entry(counter.table).or_default();
            if tables.len() < MOST_NAMES_FOR_A_ROOT {
                tables.push(Table {
                    counter: counter.clone(),
                    max_rowid,
                    last: max_rowid,
                    open: BTreeMap::new(),
                    margin: Margin::default(),
                });
            }
        }
        self.observe(counter, max_rowid);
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
        let open = tables.find(|it| it.counter == *counter).and_then(|it| it.open.get(&allocation.last_id()));
        open.is_some_and(|open| open.max_rowid == allocation.max_rowid)
    }

    /// Closes an allocation that has committed, and has left its table with this maximum rowid, if all ids up to that are
    /// accounted for.
    pub fn redeem(&mut self, counter: &Counter, allocation: &RowidAllocation, max_rowid: Option<i64>) {
        let Some(table) = self.table_mut(counter) else { return };
        table.open.remove(&allocation.last_id());
        // Only AUTOINCREMENT must not repeat the id of a row that has gone. A row that is still there is found anyway.
        let accounted_for = if counter.sequence.is_some() { i64::MIN } else { allocation.last_id() };
        table.max_rowid = max_rowid.unwrap_or(table.max_rowid.max(accounted_for));
    }

    /// Closes the allocations whose ids a commit has given to rows. The maximum rowid does not show an id below it.
    pub fn note_changes(&mut self, changes: &[Change]) {
        for Change { tree, rowid, .. } in changes.iter().filter(|change| change.action == Action::Insert) {
            self.tables.get_mut(&tree.root).into_iter().flatten().for_each(|it| it.close(*rowid..=*rowid));
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.tables.values().flatten().map(|table| TABLE_BYTES + table.open.len() * OPEN_BYTES).sum()
    }

    /// Whether it is time for [`LooseIds::forget_old`].
    pub fn is_due_to_forget(&self) -> bool {
        let open = || self.tables.values().flatten().map(|table| table.open.len() as u64).sum::<u64>();
        self.issued.is_multiple_of(ALLOCATIONS_REMEMBERED) && open() >= ALLOCATIONS_REMEMBERED
    }

    /// Closes the allocations that were issued long ago.
    pub fn forget_old(&mut self) {
        let now = self.issued;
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
            self.margin.widen_beyond(open.margin);
            self.open.remove(&last);
        }
    }
}

impl Margin {
    /// Its width for the next allocation.
    fn take(&mut self) -> u32 {
        self.uses += 1;
        if self.uses > MARGIN_HALF_LIFE {
            *self = Self { width: self.width / 2, uses: 1 };
        }
        self.width
    }

    /// All the allocations that one writer overruns had much the same margin, so together they widen it once.
    fn widen_beyond(&mut self, too_narrow: u32) {
        let width = (too_narrow.max(1) * MARGIN_GROWTH).min(WIDEST_MARGIN);
        *self = Self { width: width.max(self.width), uses: 0 };
    }
}
