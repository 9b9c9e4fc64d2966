//! Handing out the ids that SQLite assigns, so that inserts into one table need not wait for each other.
//!
//! SQLite gives a new row the highest id plus one, and the application may see that id long before it commits.
//! So the owner foretells it. A table's allocations stand in a line, each for the ids after the one before, and their
//! holders commit in that order. If all goes as foretold, every id is the one that a single SQLite would have
//! picked. If not, validation refuses the commit, so a wrong allocation costs an attempt and nothing else.

use std::collections::VecDeque;
use std::time::Instant;

use foldhash::HashMap;
use pagefold_format::{PageNo, Version};
use pagefold_protocol::rows::{AllocationKind, Counter, IdRequest, MOST_COUNTERS};

use super::WriterId;
use super::frequency::Frequency;
use super::tuning::rows::{
    CASUALTY_GROWTH, RELEASED_ALLOCATION_TIMEOUT, RELEASES_BEFORE_DISTRUST, WRONG_COUNTS,
};

/// A client chooses these.
const MOST_TABLES: usize = 4096;
const MOST_RELEASERS: usize = 64;
const LONGEST_RUN: u32 = 1 << 16;

/// The allocations of exact ids of all of a database's tables, by their roots. Loose ones are validation's.
#[derive(Default)]
pub struct RowidAllocations {
    lines: HashMap<PageNo, WaitQueue>,
    /// The tables in which each writer has an allocation, in the order in which it took them.
    writers: HashMap<WriterId, Vec<PageNo>>,
    /// Writers whose place in a line has changed.
    nudged: Vec<WriterId>,
}

struct WaitQueue {
    counter: Counter,
    slots: VecDeque<Slot>,
    /// The last commit of a holder.
    last_commit: Version,
    /// How many holders to give up on next, if the allocation at the front stays vacant.
    casualties: usize,
    /// How often a holder takes another number of ids than it foretold.
    wrong_counts: Frequency,
    /// How many allocations each link has given back since it last committed one.
    releases: HashMap<u64, u8>,
}

struct Slot {
    holder: Holder,
    /// `None` until its holder has been told.
    max_rowid: Option<i64>,
    /// `None` if it has no limit, so that no allocation can come after it.
    count: Option<u32>,
    /// How many ids its holder has said that it will take, whether or not it was believed.
    foretold: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Holder {
    Writer(WriterId),
    VacantSince(Instant),
}

/// What a writer has to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// For another to commit, or to take an allocation.
    Writer(WriterId),
    /// For somebody to take an allocation that was given back.
    ReleasedAllocation,
    /// For an earlier id to be durable.
    Log,
}

impl RowidAllocations {
    pub fn table_count(&self) -> usize {
        self.lines.len()
    }

    /// One who is ahead of a writer in another line, and has no allocation in this table yet.
    pub fn ahead_and_yet_to_take(&self, writer: WriterId, table: PageNo) -> Option<WriterId> {
        let mut ahead = self.tables_of(writer).filter_map(|other| self.lines.get(&other)?.ahead_of(writer));
        ahead.find(|other| self.tables_of(*other).all(|it| it != table))
    }

    /// The holder of a table's last allocation, if that has no limit, so that no other can be given.
    pub fn holder_without_limit(&self, table: PageNo) -> Option<WriterId> {
        self.lines.get(&table)?.slots.back().filter(|last| last.count.is_none())?.holder.writer()
    }

    /// Gives a writer an allocation, or tells it again of the one that it has: the maximum rowid, and how many ids there
    /// are. `max_rowid` is the table's in the newest version. `Ok(None)` if there is no allocation to be had.
    pub fn take(
        &mut self,
        writer: WriterId,
        request: &IdRequest,
        max_rowid: i64,
        saved: Version,
    ) -> Result<Option<(i64, Option<u32>)>, Obstacle> {
        let (table, foretold) =
            (request.counter.table, request.count.map(|count| count.clamp(1, LONGEST_RUN)));
        if self.lines.len() >= MOST_TABLES {
            self.lines.retain(|_, line| !line.slots.is_empty());
        }
        let others = self.tables_of(writer).filter(|other| *other != table).count();
        if others >= MOST_COUNTERS || self.lines.len() >= MOST_TABLES && !self.lines.contains_key(&table) {
            return Ok(None);
        }
        self.settle(table, max_rowid);
        let new_line = || WaitQueue {
            counter: request.counter.clone(),
            slots: VecDeque::new(),
            last_commit: saved,
            casualties: 1,
            wrong_counts: Frequency::default(),
            releases: HashMap::default(),
        };
        let line = self.lines.entry(table).or_insert_with(new_line);
        // The line may have been started by a statement that was planned before a change of the schema.
        line.counter.clone_from(&request.counter);
        let count = foretold.filter(|_| line.believes(writer));
        let held = line.place_of(writer);
        let Some(place) = held.or_else(|| line.join(writer, request.kind, count, max_rowid)) else {
            return Ok(None);
        };
        let tables = self.writers.entry(writer).or_default();
        if !tables.contains(&table) {
            tables.push(table);
        }
        if held.is_none() {
            self.nudged.extend(line.slots.range(place + 1..).find_map(|behind| behind.holder.writer()));
        }
        if line.slots[place].max_rowid.is_none() {
            line.obstacle_at(place).map_or(Ok(()), Err)?;
            if line.last_commit > saved {
                return Err(Obstacle::Log);
            }
            line.slots[place].max_rowid = Some(max_rowid);
        }
        // The last in line may change its mind about how many it needs.
        let is_last = place + 1 == line.slots.len();
        let slot = &mut line.slots[place];
        if is_last {
            slot.count = count;
        }
        // It asks again only if it has run out.
        if std::mem::replace(&mut slot.foretold, foretold).is_some() {
            line.wrong_counts.note_event(WRONG_COUNTS);
        }
        Ok(slot.max_rowid.map(|max_rowid| (max_rowid, slot.count)))
    }

    /// What a writer must wait for before it commits, and in which table.
    pub fn obstacle_to_committing(&self, writer: WriterId) -> Option<(Obstacle, PageNo)> {
        self.tables_of(writer).find_map(|table| {
            let line = self.lines.get(&table)?;
            Some((line.obstacle_at(line.place_of(writer)?)?, table))
        })
    }

    /// Whether a writer that takes a table's next id would take it from somebody else.
    pub fn would_trespass(&self, writer: WriterId, table: PageNo) -> bool {
        self.lines.get(&table).is_some_and(|line| !line.slots.is_empty() && line.place_of(writer).is_none())
    }

    /// The counters of the tables in which a writer has an allocation.
    pub fn counters_of(&self, writer: WriterId) -> Vec<Counter> {
        self.tables_of(writer).filter_map(|table| Some(self.lines.get(&table)?.counter.clone())).collect()
    }

    /// Notes where a writer's commit has left a table's maximum rowid, before its allocation is taken back.
    pub fn note_use(&mut self, writer: WriterId, table: PageNo, max_rowid: i64) {
        let Some(line) = self.lines.get_mut(&table) else { return };
        let slot = line.place_of(writer).map(|place| &line.slots[place]);
        match slot.and_then(|slot| slot.max_rowid?.checked_add(slot.foretold?.into())) {
            Some(foretold) if foretold != max_rowid => line.wrong_counts.note_event(WRONG_COUNTS),
            _ => line.wrong_counts.note_occasion(),
        }
    }

    /// Takes a writer's allocations back. If it has committed, [`RowidAllocations::settle`] then says which it used.
    pub fn release(&mut self, writer: WriterId, commit: Option<Version>, now: Instant) {
        for table in self.writers.remove(&writer).unwrap_or_default() {
            let Some(line) = self.lines.get_mut(&table) else { continue };
            line.last_commit = commit.unwrap_or(line.last_commit);
            if let Some(place) = line.place_of(writer) {
                (line.slots[place].holder, line.slots[place].foretold) = (Holder::VacantSince(now), None);
                line.note_release(writer, commit.is_some(), place + 1 < line.slots.len());
            }
            line.trim();
        }
    }

    /// Brings a line up to date with its table's maximum rowid. If that is not as foretold, no allocation is of any use.
    pub fn settle(&mut self, table: PageNo, max_rowid: i64) {
        let Some(line) = self.lines.get_mut(&table) else { return };
        let is_over = |slot: &mut Slot| {
            slot.holder.writer().is_none() && slot.max_rowid.is_none_or(|own| own < max_rowid)
        };
        while line.slots.pop_front_if(is_over).is_some() {
            line.casualties = 1;
            self.nudged.extend(line.slots.front().and_then(|first| first.holder.writer()));
        }
        if line.slots.front().is_some_and(|first| first.max_rowid.is_some_and(|own| own != max_rowid)) {
            // One who has been told nothing yet can't have been told wrong.
            let told = line.slots.iter().take_while(|slot| slot.max_rowid.is_some()).count();
            self.nudged.extend(line.slots.iter().filter_map(|slot| slot.holder.writer()));
            line.slots.drain(..told);
        }
    }

    /// Gives up on some who stand behind an allocation that nobody takes. They lose, and one of them takes it next time.
    pub fn tick(&mut self, now: Instant) {
        for line in self.lines.values_mut() {
            let is_stuck = |first: &Slot| matches!(first.holder, Holder::VacantSince(since) if since + RELEASED_ALLOCATION_TIMEOUT < now);
            if !line.slots.front().is_some_and(is_stuck) {
                continue;
            }
            let waiting = line.slots.pop_back_if(|last| last.max_rowid.is_none());
            let kept = line.slots.len().saturating_sub(line.casualties);
            self.nudged.extend(line.slots.drain(kept..).filter_map(|slot| slot.holder.writer()));
            line.casualties = line.casualties.saturating_mul(CASUALTY_GROWTH);
            line.trim();
            self.nudged.extend(waiting.as_ref().and_then(|slot| slot.holder.writer()));
            line.slots.extend(waiting);
        }
    }

    /// Makes every allocation void.
    pub fn forget_lines(&mut self) {
        self.lines.clear();
        self.nudged.extend(self.writers.drain().map(|(writer, _)| writer));
    }

    /// Whether another's allocation counts on one of this writer's.
    pub fn is_ahead_of_any(&self, writer: WriterId) -> bool {
        let is_ahead =
            |line: &WaitQueue| line.place_of(writer).is_some_and(|place| place + 1 < line.slots.len());
        self.tables_of(writer).any(|table| self.lines.get(&table).is_some_and(is_ahead))
    }

    /// Those who have earlier allocations in a table than a writer has, the nearest first.
    pub fn ahead_of(&self, writer: WriterId, table: PageNo) -> impl Iterator<Item = WriterId> {
        let earlier =
            self.lines.get(&table).and_then(|line| Some(line.slots.range(..line.place_of(writer)?)));
        earlier.into_iter().flatten().rev().filter_map(|slot| slot.holder.writer())
    }

    pub fn share_a_line(&self, writer: WriterId, other: WriterId) -> bool {
        self.tables_of(writer).any(|table| self.tables_of(other).any(|it| it == table))
    }

    pub fn holders(&self) -> impl ExactSizeIterator<Item = WriterId> {
        self.writers.keys().copied()
    }

    /// Whether any line has an allocation that was given back, and waits for a new holder.
    pub fn has_released(&self) -> bool {
        self.lines.values().any(|line| line.slots.iter().any(|slot| slot.holder.writer().is_none()))
    }

    /// The writers whose place in a line has changed since the last call.
    pub fn take_nudged(&mut self) -> Vec<WriterId> {
        std::mem::take(&mut self.nudged)
    }

    /// The tables in which a writer has an allocation.
    pub fn tables_of(&self, writer: WriterId) -> impl Iterator<Item = PageNo> {
        self.writers.get(&writer).into_iter().flatten().copied()
    }
}

impl WaitQueue {
    /// Whether others should be given ids that count on a writer's taking as many as it says. If not, they wait until it
    /// has ended, and lose nothing whatever it does.
    fn believes(&self, writer: WriterId) -> bool {
        !self.wrong_counts.exceeds(WRONG_COUNTS)
            && self.releases.get(&writer.link).is_none_or(|count| *count < RELEASES_BEFORE_DISTRUST)
    }

    fn note_release(&mut self, writer: WriterId, has_committed: bool, was_counted_on: bool) {
        if has_committed {
            self.releases.remove(&writer.link);
        } else if was_counted_on {
            if self.releases.len() >= MOST_RELEASERS {
                self.releases.clear();
            }
            let count = self.releases.entry(writer.link).or_default();
            *count = count.saturating_add(1);
        }
    }

    fn place_of(&self, writer: WriterId) -> Option<usize> {
        self.slots.iter().position(|slot| slot.holder == Holder::Writer(writer))
    }

    fn ahead_of(&self, writer: WriterId) -> Option<WriterId> {
        self.last_before(self.place_of(writer)?)
    }

    /// This looks past released allocations, which would otherwise hide a deadlock.
    fn last_before(&self, place: usize) -> Option<WriterId> {
        self.slots.range(..place).rev().find_map(|slot| slot.holder.writer())
    }

    fn obstacle_at(&self, place: usize) -> Option<Obstacle> {
        (place > 0).then(|| self.last_before(place).map_or(Obstacle::ReleasedAllocation, Obstacle::Writer))
    }

    /// Gives a writer an allocation that was given back, or else one at the end.
    fn join(
        &mut self,
        writer: WriterId,
        kind: AllocationKind,
        count: Option<u32>,
        max_rowid: i64,
    ) -> Option<usize> {
        let (holder, is_certain) = (Holder::Writer(writer), kind == AllocationKind::Certain);
        let suits = |slot: &Slot| slot.holder.writer().is_none() && slot.count == count && !is_certain;
        if let Some(place) = self.slots.iter().position(suits) {
            self.slots[place].holder = holder;
            return Some(place);
        }
        let max_rowid = match self.slots.back() {
            Some(last) => last.max_rowid?.checked_add(last.count?.into())?,
            None => max_rowid,
        };
        let (max_rowid, count) = if is_certain { (None, None) } else { (Some(max_rowid), count) };
        self.slots.push_back(Slot { holder, max_rowid, count, foretold: None });
        Some(self.slots.len() - 1)
    }

    /// Nobody counts on an allocation that has none behind it.
    fn trim(&mut self) {
        while self.slots.pop_back_if(|last| last.holder.writer().is_none()).is_some() {}
    }
}

impl Holder {
    fn writer(self) -> Option<WriterId> {
        if let Self::Writer(writer) = self { Some(writer) } else { None }
    }
}
