//! One table's allocations, in the order in which their holders are to commit.
//!
//! An *exact* allocation is right only if every id before it gets used. So one that is given back ahead of it stays as a
//! *vacancy*, until somebody takes it. An *ordered* one is right as long as no higher id is committed first, so it needs no
//! vacancies. No exact allocation can count on an ordered one, and so all that have been told their ids come first.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use pagefold_format::{PageNo, Version};
use pagefold_protocol::rows::{AllocationKind, Counter, IdRequest};

use super::Obstacle;
use super::counts::Counts;
use super::window::Window;
use crate::WriterId;
use crate::scheduling::tuning::ids::{CASUALTY_GROWTH, CROWD, HELD_UP_HOLDERS};

/// What changes of the lines mean for their writers.
#[derive(Default)]
pub struct News {
    /// Those who should ask again.
    pub nudged: Vec<WriterId>,
    /// Those whose ids have turned out to be wrong, each with the table.
    pub dropped: Vec<(WriterId, PageNo)>,
}

pub struct Line {
    pub counter: Counter,
    slots: VecDeque<Slot>,
    /// The last commit of a holder.
    last_commit: Version,
    /// How many holders to give up on next, if the allocation at the front stays vacant.
    casualties: usize,
    /// Those to nudge at its next change.
    watchers: Vec<WriterId>,
    counts: Counts,
    window: Window,
    /// A bit for each of the latest holders, which is set if it had no limit. The last one's is the lowest.
    unlimited: u8,
}

struct Slot {
    holder: Holder,
    is_exact: bool,
    /// `None` until its holder has been told.
    max_rowid: Option<i64>,
    /// `None` if it has no limit, so that no allocation can come after it.
    count: Option<u32>,
    /// How many ids its holder has said that it will take, whether or not it was believed.
    foretold: Option<u32>,
    /// While it is vacant, the set that it is in.
    set: Option<VacancySet>,
    /// Whether a holder has given it back that others counted on.
    was_given_back: bool,
}

/// Vacancies that one writer has left in several tables. Whoever takes the first gets the others too. Were they to go to
/// different writers, each would be ahead of the other somewhere, and all behind them would lose.
#[derive(Clone, Copy)]
pub struct VacancySet {
    pub number: u64,
    /// Whether this is the one that anybody may take.
    pub is_open: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Holder {
    Writer(WriterId),
    Vacant { since: Instant, left_by: Option<WriterId> },
}

/// Who stands where.
impl Line {
    pub fn new(counter: Counter, saved: Version) -> Self {
        let (slots, watchers, counts, window) = Default::default();
        Self {
            counter,
            slots,
            last_commit: saved,
            casualties: 1,
            watchers,
            counts,
            window,
            unlimited: u8::MAX << 1,
        }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn begins_with_vacancy(&self) -> bool {
        self.slots.front().is_some_and(|slot| slot.writer().is_none())
    }

    pub fn has_vacancy(&self) -> bool {
        self.slots.iter().any(|slot| slot.writer().is_none())
    }

    pub fn place_of(&self, writer: WriterId) -> Option<usize> {
        self.slots.iter().position(|slot| slot.holder == Holder::Writer(writer))
    }

    /// The holders of the allocations before a writer's, the nearest first. A vacancy is `None`.
    pub fn ahead_of(&self, writer: WriterId) -> impl Iterator<Item = Option<WriterId>> {
        self.slots.range(..self.place_of(writer).unwrap_or(0)).rev().map(Slot::writer)
    }

    /// The holders behind a writer, the nearest first.
    pub fn behind(&self, writer: WriterId) -> impl Iterator<Item = WriterId> {
        self.slots
            .range(self.place_of(writer).map_or(self.len(), |place| place + 1)..)
            .filter_map(Slot::writer)
    }

    /// What keeps a holder from being first. This looks past vacancies, which would otherwise hide a deadlock.
    pub fn obstacle_to(&self, writer: WriterId) -> Option<Obstacle> {
        let mut ahead = self.ahead_of(writer).peekable();
        ahead.peek()?;
        Some(ahead.flatten().next().map_or(Obstacle::ReleasedAllocation, Obstacle::Writer))
    }

    pub fn last_holder(&self) -> Option<WriterId> {
        self.slots.iter().rev().find_map(Slot::writer)
    }

    pub fn holder_without_limit(&self) -> Option<WriterId> {
        self.slots.back().filter(|last| last.count.is_none())?.writer()
    }

    /// Whether its last holder had no limit, so that nobody could be beside it, and that is no rare exception.
    pub fn is_one_at_a_time(&self) -> bool {
        self.unlimited & 1 == 1 && self.unlimited > 1
    }

    pub fn is_unproven(&self) -> bool {
        self.counts.is_unproven()
    }

    pub fn first_holder_if_full(&self) -> Option<WriterId> {
        self.slots.iter().find_map(Slot::writer).filter(|_| self.len() >= self.window.size())
    }

    pub fn watch(&mut self, writer: WriterId) {
        if !self.watchers.contains(&writer) {
            self.watchers.push(writer);
        }
    }

    /// The number of the set that a vacancy is in.
    pub fn set_at(&self, place: usize) -> Option<u64> {
        self.slots[place].set.map(|set| set.number)
    }

    /// Lets anybody take what is left of a set.
    pub fn open(&mut self, number: u64, news: &mut News) {
        if self.slots.iter_mut().filter_map(|slot| slot.set.take_if(|set| set.number == number)).count() > 0 {
            news.nudged.append(&mut self.watchers);
        }
    }

    /// The first vacancy that suits a request, and that has nobody behind it whom its writer `must_follow`.
    pub fn vacancy_for(
        &self,
        writer: WriterId,
        request: &IdRequest,
        own_set: Option<u64>,
        must_follow: impl Fn(WriterId) -> bool,
    ) -> Option<usize> {
        let count =
            self.counts.to_grant(writer, request).filter(|_| request.kind == AllocationKind::InOrder)?;
        let fits = |slot: &Slot| slot.writer().is_none() && slot.count == Some(count);
        let own = self
            .slots
            .iter()
            .position(|it| fits(it) && it.set.is_some_and(|set| Some(set.number) == own_set));
        let place = own
            .or_else(|| self.slots.iter().position(|it| fits(it) && it.set.is_none_or(|set| set.is_open)))?;
        (!self.slots.range(place..).filter_map(Slot::writer).any(must_follow)).then_some(place)
    }
}

/// Coming and going.
impl Line {
    /// Gives a writer a vacancy, or else a place at the end.
    pub fn join(
        &mut self,
        writer: WriterId,
        request: &IdRequest,
        vacancy: Option<usize>,
        max_rowid: i64,
        news: &mut News,
    ) -> Option<usize> {
        let holder = Holder::Writer(writer);
        if let Some(place) = vacancy {
            (self.slots[place].holder, self.slots[place].set) = (holder, None);
            self.nudge_from(place + 1, news);
            return Some(place);
        }
        let max_rowid = match self.slots.back() {
            Some(last) => last.max_rowid?.checked_add(last.count?.into())?,
            None => max_rowid,
        };
        let is_exact = !matches!(request.kind, AllocationKind::Ordered { .. });
        let must_be_first = request.kind == AllocationKind::Certain
            || is_exact && self.slots.back().is_some_and(|last| !last.is_exact);
        let max_rowid = (!must_be_first).then_some(max_rowid);
        self.slots.push_back(Slot {
            holder,
            is_exact,
            max_rowid,
            count: None,
            foretold: None,
            set: None,
            was_given_back: false,
        });
        Some(self.len() - 1)
    }

    /// The maximum rowid and the number of ids for the holder of a place, unless it is too early to say.
    pub fn tell(
        &mut self,
        place: usize,
        writer: WriterId,
        request: &IdRequest,
        max_rowid: i64,
        saved: Version,
    ) -> Result<(i64, Option<u32>), Obstacle> {
        if self.slots[place].max_rowid.is_none() {
            self.obstacle_to(writer).map_or(Ok(()), Err)?;
            if self.last_commit > saved {
                return Err(Obstacle::Log);
            }
        }
        let next = self.slots.get(place + 1).and_then(|next| next.max_rowid);
        let slot = &mut self.slots[place];
        let own = *slot.max_rowid.get_or_insert(max_rowid);
        if slot.count.is_some() {
            self.counts.break_habit();
        }
        slot.count = match next {
            Some(next) => Some(u32::try_from(next.abs_diff(own)).unwrap_or(u32::MAX)),
            // The last in line may change its mind about how many it needs.
            None => self.counts.to_grant(writer, request).or_else(|| {
                // A holder with no limit would stop the whole crowd until it has committed.
                self.counts.by_habit(writer, request).filter(|_| place >= CROWD)
            }),
        };
        self.unlimited = self.unlimited << 1 | u8::from(slot.count.is_none());
        // It asks again only if it has run out.
        if std::mem::replace(&mut slot.foretold, request.count).is_some() {
            self.counts.note_shortfall(request);
        }
        Ok((own, slot.count))
    }

    /// Learns from a holder's commit, which has left this maximum rowid.
    pub fn note_commit(&mut self, writer: WriterId, max_rowid: i64, is_held_up: impl Fn(WriterId) -> bool) {
        let Some(place) = self.place_of(writer) else { return };
        let slot = &self.slots[place];
        let used = slot.max_rowid.and_then(|own| u32::try_from(max_rowid.checked_sub(own)?).ok());
        self.counts.note_use(writer, slot.foretold.filter(|_| slot.is_exact), used.unwrap_or(0));
        let next = self.slots.range(place + 1..).filter_map(Slot::writer).take(HELD_UP_HOLDERS);
        let is_too_long = next.filter(|other| is_held_up(*other)).count() == HELD_UP_HOLDERS;
        self.window.note_commit(self.slots.len(), is_too_long);
    }

    pub fn shorten(&mut self, least: usize) {
        self.window.halve(least);
    }

    /// Says whether that has left a vacancy on which others count. It is then put in the `set`.
    pub fn release(
        &mut self,
        writer: WriterId,
        commit: Option<Version>,
        set: VacancySet,
        now: Instant,
        news: &mut News,
    ) -> bool {
        self.last_commit = commit.unwrap_or(self.last_commit);
        let Some(place) = self.place_of(writer) else { return false };
        let holder = Holder::Vacant { since: now, left_by: Some(writer) };
        (self.slots[place].holder, self.slots[place].foretold) = (holder, None);
        let is_counted_on = commit.is_none() && self.slots.range(place..).any(Slot::counts_on_others);
        if is_counted_on {
            self.slots[place].set = Some(set);
            // Those who take a vacancy and give it back in turn would keep it from ever running out of time.
            if std::mem::replace(&mut self.slots[place].was_given_back, true) {
                self.counts.note_release(writer);
                self.slots[place].holder = Holder::Vacant { since: now, left_by: None };
            }
        }
        self.close_up(news);
        self.nudge_from(place, news);
        is_counted_on
    }

    /// Takes its table's maximum rowid. Those whose ids that proves wrong are dropped.
    pub fn settle(&mut self, max_rowid: i64, news: &mut News) {
        let length = self.len();
        let is_used = |slot: &mut Slot| slot.writer().is_none() && slot.max_rowid < Some(max_rowid);
        while self.slots.pop_front_if(is_used).is_some() {}
        let is_off = self.slots.front().is_some_and(|first| first.max_rowid != Some(max_rowid));
        let is_wrong =
            |slot: &&Slot| slot.max_rowid.is_some_and(|own| own < max_rowid || slot.is_exact && is_off);
        let wrong = self.slots.iter().take_while(is_wrong).count();
        self.drop_holders(0..wrong, news);
        if self.len() < length {
            self.casualties = 1;
            self.nudge_from(0, news);
        }
    }

    /// Gives up on the last of those who stand behind a vacancy that nobody takes. They lose, and one of them takes it
    /// next time.
    pub fn tick(&mut self, timeout: Duration, now: Instant, news: &mut News) {
        let Some(Slot { holder: Holder::Vacant { since, left_by }, .. }) = self.slots.front_mut() else {
            return;
        };
        if now <= *since + timeout {
            return;
        }
        *since = now;
        left_by.take().into_iter().for_each(|writer| self.counts.note_release(writer));
        let end = self.end_of_exact();
        self.drop_holders(end.saturating_sub(self.casualties)..end, news);
        self.close_up(news);
        self.casualties =
            if self.has_vacancy() { self.casualties.saturating_mul(CASUALTY_GROWTH) } else { 1 };
        self.nudge_from(self.end_of_exact(), news);
    }

    pub fn clear(&mut self, news: &mut News) {
        self.slots.clear();
        self.nudge_from(0, news);
    }

    /// The place after the last holder who counts on those before it.
    fn end_of_exact(&self) -> usize {
        self.slots.iter().rposition(Slot::counts_on_others).map_or(0, |last| last + 1)
    }

    /// Removes the vacancies that nobody counts on.
    fn close_up(&mut self, news: &mut News) {
        for place in (self.end_of_exact()..self.len()).rev() {
            if self.slots[place].writer().is_none() {
                self.slots.remove(place);
                news.nudged.extend(self.slots.get(place).and_then(Slot::writer));
            }
        }
    }

    fn drop_holders(&mut self, places: std::ops::Range<usize>, news: &mut News) {
        for writer in self.slots.drain(places).filter_map(|slot| slot.writer()) {
            news.dropped.push((writer, self.counter.table));
            self.window.note_drop();
        }
    }

    /// Nudges the watchers, and the first holder from a place on.
    fn nudge_from(&mut self, place: usize, news: &mut News) {
        news.nudged.extend(self.slots.iter().skip(place).find_map(Slot::writer));
        news.nudged.append(&mut self.watchers);
    }
}

impl Slot {
    fn writer(&self) -> Option<WriterId> {
        if let Holder::Writer(writer) = self.holder { Some(writer) } else { None }
    }

    fn counts_on_others(&self) -> bool {
        self.is_exact && self.max_rowid.is_some() && self.writer().is_some()
    }
}
