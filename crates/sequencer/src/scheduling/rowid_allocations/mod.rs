//! Handing out the ids that SQLite assigns, so that inserts into one table need not wait for each other.
//!
//! SQLite gives a new row the highest id plus one, and the application may see that id long before it commits.
//! So the owner foretells it. A table's allocations stand in a [`line`], each for the ids after the one before, and their
//! holders commit in that order. If all goes as foretold, every exact id is the one that a single SQLite would have
//! picked. If not, validation refuses the commit, so a wrong allocation costs an attempt and nothing else.

mod counts;
mod line;
mod window;

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use pagefold_format::{PageNo, Version};
use pagefold_protocol::rows::{Counter, IdRequest, MOST_COUNTERS};

use self::line::{Line, News, VacancySet};
use super::WriterId;
use super::frequency::Frequency;
use super::tuning::ids::{DEADLOCKS, LONG_WAITS, WINDOW_BEFORE_TURNS};

/// A client chooses these.
const MOST_TABLES: usize = 4096;
const MOST_ENTANGLED: usize = 64;

/// The allocations of exact and ordered ids of all of a database's tables, by their roots. Loose ones are validation's.
#[derive(Default)]
pub struct RowidAllocations {
    lines: HashMap<PageNo, Line>,
    writers: HashMap<WriterId, Holdings>,
    last_arrival: u64,
    /// The tables that writers come to in different orders, so that their lines have been in a deadlock. These share one
    /// queue, and give out their ids in the order of the writers' arrivals.
    entangled: Vec<(PageNo, Frequency)>,
    news: News,
    /// How long writers have waited behind holders with no limit, and for which table's ids they did last.
    waited: (Duration, Option<PageNo>),
    has_told_of_waits: bool,
}

struct Holdings {
    /// The tables in which a writer has an allocation, in the order in which it took them.
    tables: Vec<PageNo>,
    /// Those who took their first allocation earlier have lower ones.
    arrival: u64,
    /// A table in which its ids have turned out to be wrong.
    dropped_from: Option<PageNo>,
    /// The number of a set of vacancies whose first it has taken.
    set: Option<u64>,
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

/// Whose turn it is to take an allocation.
impl RowidAllocations {
    /// The table in whose queue writers wait for this one's ids.
    pub fn queue_for(&self, table: PageNo) -> PageNo {
        self.entangled_tables().next().filter(|_| self.is_entangled(table)).unwrap_or(table)
    }

    pub fn is_entangled(&self, table: PageNo) -> bool {
        self.entangled_tables().any(|it| it == table)
    }

    fn entangled_tables(&self) -> impl Iterator<Item = PageNo> {
        self.entangled.iter().filter(|(_, deadlocks)| deadlocks.exceeds(DEADLOCKS)).map(|(table, _)| *table)
    }

    /// Notes that a table's line has been part of a deadlock with other lines.
    pub fn note_deadlock(&mut self, table: PageNo) {
        if self.entangled.len() < MOST_ENTANGLED && self.entangled.iter().all(|(other, _)| *other != table) {
            self.entangled.push((table, Frequency::default()));
        }
        let known = self.entangled.iter_mut().filter(|(other, _)| *other == table);
        known.for_each(|(_, deadlocks)| deadlocks.note_event(DEADLOCKS));
    }

    /// Who is to commit before a writer because of their other tables, and may yet take ids in this one. If the writer took
    /// its own first, each would wait for the other. Whoever fills a released allocation will be such a one.
    pub fn earlier_taker(
        &mut self,
        writer: WriterId,
        table: PageNo,
        is_committing: impl Fn(WriterId) -> bool,
    ) -> Option<Obstacle> {
        let (writers, own) = (&self.writers, self.writers.get(&writer));
        let lacks_table = |other| writers.get(&other).is_some_and(|it| !it.tables.contains(&table));
        for other_table in own.iter().flat_map(|it| &it.tables) {
            let Some(line) = self.lines.get_mut(other_table) else { continue };
            let nearest = line.ahead_of(writer).find(|holder| !holder.is_some_and(&is_committing));
            match nearest {
                Some(Some(other)) if lacks_table(other) => return Some(Obstacle::Writer(other)),
                Some(None) => {
                    line.watch(writer);
                    return line.obstacle_to(writer);
                }
                Some(Some(_)) | None => {}
            }
        }
        let rivals =
            self.is_entangled(table).then_some(writers).into_iter().flatten().filter(|(other, it)| {
                own.is_none_or(|own| it.arrival < own.arrival)
                    && lacks_table(**other)
                    && it.tables.iter().any(|table| self.is_entangled(*table))
                    && !is_committing(**other)
            });
        let mut rivals = Vec::from_iter(rivals.map(|(other, it)| (it.arrival, *other)));
        rivals.sort_unstable_by_key(|(arrival, _)| Reverse(*arrival));
        // One that came earlier, but stands behind it in some line, can't commit first whatever it takes.
        let followers = if rivals.is_empty() { HashSet::default() } else { self.followers_of(writer) };
        rivals
            .into_iter()
            .find(|(_, other)| !followers.contains(other))
            .map(|(_, other)| Obstacle::Writer(other))
    }

    /// All who must commit after a writer: those behind it in its lines, those behind them in theirs, and so on.
    fn followers_of(&self, writer: WriterId) -> HashSet<WriterId> {
        let (mut followers, mut unvisited) = (HashSet::default(), vec![writer]);
        while let Some(leader) = unvisited.pop() {
            let next = self.lines_of(leader).filter_map(|line| line.behind(leader).next());
            unvisited.extend(next.filter(|other| followers.insert(*other)));
        }
        followers
    }

    /// Whether the first allocation of any line waits to be taken.
    pub fn stands_at_vacancy(&self) -> bool {
        self.lines.values().any(Line::begins_with_vacancy)
    }

    /// Whether a writer would be given an allocation that others are waiting to see taken.
    pub fn would_fill_vacancy(&self, writer: WriterId, request: &IdRequest) -> bool {
        self.vacancy_for(writer, request).is_some()
    }

    fn vacancy_for(&self, writer: WriterId, request: &IdRequest) -> Option<usize> {
        let line = self.lines.get(&request.counter.table)?;
        let own_set = self.writers.get(&writer).and_then(|it| it.set);
        line.vacancy_for(writer, request, own_set, |other| self.is_ahead(other, writer))
    }

    /// The holder that a writer has to wait for, if a table's line has no room for it.
    ///
    /// Only a writer's first allocation waits for the window. After that, others wait with it.
    pub fn holder_in_the_way(
        &mut self,
        writer: WriterId,
        table: PageNo,
        must_be_alone: bool,
    ) -> Option<WriterId> {
        let line = self.lines.get_mut(&table)?;
        let is_first = !self.writers.contains_key(&writer);
        let last = line.last_holder().filter(|_| must_be_alone);
        last.or(line.holder_without_limit()).or_else(|| line.first_holder_if_full().filter(|_| is_first))
    }

    /// A writer has waited for a table's ids.
    pub fn note_wait(&mut self, table: PageNo, time: Duration) {
        if self.is_one_at_a_time(table) {
            self.waited = (self.waited.0 + time, Some(table));
        }
    }

    /// Whether a table's holders take turns.
    pub fn is_one_at_a_time(&self, table: PageNo) -> bool {
        self.lines.get(&table).is_some_and(Line::is_one_at_a_time)
    }

    /// Whether those of any table that it holds do, or of one that shares this queue.
    pub fn takes_turns(&self, holder: WriterId, queue: PageNo) -> bool {
        let sharing = self.entangled_tables().filter(|_| self.is_entangled(queue));
        self.tables_of(holder).chain(sharing).chain([queue]).any(|table| self.is_one_at_a_time(table))
    }

    /// Whether a table's writers have yet to show that they take as many ids as they foretell.
    pub fn is_unproven(&self, table: PageNo) -> bool {
        self.lines.get(&table).is_none_or(Line::is_unproven)
    }

    /// Once, a table in which writers have taken turns for long.
    pub fn take_long_awaited(&mut self) -> Option<PageNo> {
        let table = self.waited.1.filter(|_| self.waited.0 > LONG_WAITS && !self.has_told_of_waits);
        self.has_told_of_waits |= table.is_some();
        table
    }

    /// Has a writer nudged at the next change of a table's line.
    pub fn watch(&mut self, writer: WriterId, table: PageNo) {
        self.lines.entry(table).and_modify(|line| line.watch(writer));
    }
}

impl RowidAllocations {
    pub fn table_count(&self) -> usize {
        self.lines.len()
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
        let table = request.counter.table;
        if self.lines.len() >= MOST_TABLES {
            self.lines.retain(|_, line| !line.is_empty());
        }
        let others = self.tables_of(writer).filter(|other| *other != table).count();
        if others >= MOST_COUNTERS || self.lines.len() >= MOST_TABLES && !self.lines.contains_key(&table) {
            return Ok(None);
        }
        self.settle(table, max_rowid);
        let vacancy = self.vacancy_for(writer, request);
        let line = self.lines.entry(table).or_insert_with(|| Line::new(request.counter.clone(), saved));
        // The line may have been started by a statement that was planned before a change of the schema.
        line.counter.clone_from(&request.counter);
        let held = line.place_of(writer);
        let taken_set = vacancy.filter(|_| held.is_none()).and_then(|place| line.set_at(place));
        let Some(place) = held.or_else(|| line.join(writer, request, vacancy, max_rowid, &mut self.news))
        else {
            return Ok(None);
        };
        self.last_arrival += 1;
        let first =
            Holdings { tables: Vec::new(), arrival: self.last_arrival, dropped_from: None, set: None };
        let Holdings { tables, set, .. } = self.writers.entry(writer).or_insert(first);
        *set = set.or(taken_set);
        if !tables.contains(&table) {
            tables.push(table);
        }
        line.tell(place, writer, request, max_rowid, saved).map(Some)
    }

    /// What a writer must wait for before it commits, and in which table.
    pub fn obstacle_to_committing(&self, writer: WriterId) -> Option<(Obstacle, PageNo)> {
        self.tables_of(writer).find_map(|table| Some((self.lines.get(&table)?.obstacle_to(writer)?, table)))
    }

    /// Whether a writer that commits new ids in a table now would make those of another wrong.
    pub fn would_trespass(&self, writer: WriterId, table: PageNo) -> bool {
        self.lines.get(&table).is_some_and(|line| !line.is_empty() && line.place_of(writer) != Some(0))
    }

    /// A table in which a writer's ids have turned out to be wrong.
    pub fn dropped_from(&self, writer: WriterId) -> Option<PageNo> {
        self.writers.get(&writer)?.dropped_from
    }

    /// The counters of the tables in which a writer has an allocation.
    pub fn counters_of(&self, writer: WriterId) -> Vec<Counter> {
        self.lines_of(writer).map(|line| line.counter.clone()).collect()
    }

    /// Those of the tables in which anybody has one.
    pub fn counters_in_use(&self) -> impl Iterator<Item = &Counter> {
        self.lines.values().filter(|line| !line.is_empty()).map(|line| &line.counter)
    }

    /// Learns from a writer's commit, before its allocations are taken back. `max_rowids` are those that it has left.
    pub fn note_commit(
        &mut self,
        writer: WriterId,
        max_rowids: &[(PageNo, i64)],
        is_held_up: impl Fn(WriterId) -> bool,
    ) {
        for (table, max_rowid) in max_rowids {
            self.lines.entry(*table).and_modify(|line| line.note_commit(writer, *max_rowid, &is_held_up));
        }
        if max_rowids.iter().any(|(table, _)| self.is_one_at_a_time(*table)) {
            for (table, _) in max_rowids {
                let line = self.lines.get_mut(table).filter(|line| !line.is_one_at_a_time());
                line.into_iter().for_each(|line| line.shorten(WINDOW_BEFORE_TURNS));
            }
        }
        if max_rowids.iter().any(|(table, _)| self.entangled.iter().any(|(other, _)| other == table)) {
            self.entangled.iter_mut().for_each(|(_, deadlocks)| deadlocks.note_occasion());
            self.entangled.retain(|(_, deadlocks)| !deadlocks.is_forgotten());
        }
    }

    /// Takes a writer's allocations back. If it has committed, [`RowidAllocations::settle`] then says which it used.
    pub fn release(&mut self, writer: WriterId, commit: Option<Version>, now: Instant) {
        let Some(Holdings { tables, arrival, set: taken_set, .. }) = self.writers.remove(&writer) else {
            return;
        };
        let mut set = VacancySet { number: taken_set.unwrap_or(arrival), is_open: true };
        for table in tables {
            let line = self.lines.get_mut(&table);
            set.is_open &= !line.is_some_and(|line| line.release(writer, commit, set, now, &mut self.news));
        }
        if taken_set.is_some() && set.is_open {
            self.lines.values_mut().for_each(|line| line.open(set.number, &mut self.news));
        }
    }

    /// Brings a line up to date with its table's maximum rowid. Returns how many holders that has proved wrong.
    pub fn settle(&mut self, table: PageNo, max_rowid: i64) -> usize {
        self.lines.entry(table).and_modify(|line| line.settle(max_rowid, &mut self.news));
        self.mark_dropped()
    }

    /// Gives up on some who have stood for `timeout` behind an allocation that nobody takes.
    pub fn tick(&mut self, timeout: Duration, now: Instant) {
        self.lines.values_mut().for_each(|line| line.tick(timeout, now, &mut self.news));
        self.mark_dropped();
    }

    fn mark_dropped(&mut self) -> usize {
        let count = self.news.dropped.len();
        for (writer, table) in self.news.dropped.drain(..) {
            self.writers.entry(writer).and_modify(|it| it.dropped_from = Some(table));
            self.news.nudged.push(writer);
        }
        count
    }

    /// Makes every allocation void. What has been learned of each table stays, since most roots outlast a change of the schema.
    pub fn clear_lines(&mut self) {
        self.lines.values_mut().for_each(|line| line.clear(&mut self.news));
        self.news.nudged.extend(self.writers.drain().map(|(writer, _)| writer));
    }

    /// Whether another's allocation comes after one of this writer's.
    pub fn is_ahead_of_any(&self, writer: WriterId) -> bool {
        self.lines_of(writer).any(|line| line.place_of(writer).is_some_and(|place| place + 1 < line.len()))
    }

    /// Whether that is so of one other.
    pub fn is_ahead(&self, writer: WriterId, other: WriterId) -> bool {
        self.lines_of(other).any(|line| line.ahead_of(other).any(|holder| holder == Some(writer)))
    }

    /// Those who have earlier allocations in a table than a writer has, the nearest first.
    pub fn ahead_of(&self, writer: WriterId, table: PageNo) -> impl Iterator<Item = WriterId> {
        self.lines.get(&table).into_iter().flat_map(move |line| line.ahead_of(writer)).flatten()
    }

    /// Those who have later allocations than a writer, in any of its tables.
    pub fn behind(&self, writer: WriterId) -> impl Iterator<Item = WriterId> {
        self.lines_of(writer).flat_map(move |line| line.behind(writer))
    }

    pub fn share_a_line(&self, writer: WriterId, other: WriterId) -> bool {
        self.tables_of(writer).any(|table| self.tables_of(other).any(|it| it == table))
    }

    pub fn holders(&self) -> impl ExactSizeIterator<Item = WriterId> {
        self.writers.keys().copied()
    }

    pub fn is_holder(&self, writer: WriterId) -> bool {
        self.writers.contains_key(&writer)
    }

    /// Whether any line has an allocation that was given back, and waits for a new holder.
    pub fn has_released(&self) -> bool {
        self.lines.values().any(Line::has_vacancy)
    }

    /// The writers who should ask again, because of what has changed in the lines since the last call.
    pub fn take_nudged(&mut self) -> Vec<WriterId> {
        std::mem::take(&mut self.news.nudged)
    }

    /// The tables in which a writer has an allocation.
    pub fn tables_of(&self, writer: WriterId) -> impl Iterator<Item = PageNo> {
        self.writers.get(&writer).into_iter().flat_map(|it| &it.tables).copied()
    }

    fn lines_of(&self, writer: WriterId) -> impl Iterator<Item = &Line> {
        self.tables_of(writer).filter_map(|table| self.lines.get(&table))
    }
}
