//! Leaving vacancies on purpose, so that a line's ids are not handed out in the order in which writers ask.
//!
//! A commit waits for the slowest of all who hold earlier ids, and keeps its rows meanwhile. That costs less in two ways:
//!
//! - Under a backlog the busiest rows set the database's rate, but few writers hold those. So the others *defer*. They leave some
//!   *kept places*, and an *awaited* writer takes the earliest. Those before it have then had their ids for a while, and most have finished.
//! - A writer whose process has lately been much slower than most takes a *lead*: ids so far ahead that it has probably finished
//!   before anybody stands behind it.
//!
//! Such a vacancy that nobody takes costs attempts, as any other does. So
//! they are left only in a long line whose writers are interchangeable, which is to say that few *upsets* happen. journal/spacing-of-ids.md has the measurements.

use std::time::{Duration, Instant};

use pagefold_protocol::rows::IdRequest;

use super::{Holder, Line, News, Slot};
use crate::WriterId;
use crate::scheduling::frequency::Frequency;
use crate::scheduling::tuning::spacing::*;

/// What decides where in a line a writer is to stand.
#[derive(Clone, Copy)]
pub struct Stance {
    pub now: Instant,
    /// Whether others wait for its rows. If so it takes the first vacancy, and has more places be kept.
    pub is_awaited: bool,
    /// It leaves a kept place until more than so many stand behind that.
    pub defers_by: usize,
    /// How long one is kept at most.
    pub longest_deferral: Duration,
    /// How long its process has lately taken from an answer to the next request.
    pub pace: Option<Duration>,
}

/// What a line has learned of those who come to it.
#[derive(Default)]
pub struct Spacing {
    /// How many places are yet to be kept.
    places_due: f32,
    last_arrival: Option<Instant>,
    /// The mean time between two.
    gap: Duration,
    /// About the median of their paces. So at least half of them take no lead, and fill what the others leave.
    usual_pace: Duration,
    upsets: Frequency,
}

impl Spacing {
    pub fn note_commit(&mut self) {
        self.upsets.note_occasion();
    }

    /// A holder has been dropped, or has taken an unusual number of ids. Or it has gone on to another table's ids or to a contended lock,
    /// for which it would have to wait until the vacancies before it are taken.
    pub fn note_upset(&mut self) {
        self.upsets.note_event(UPSETS);
    }

    fn note_arrival(&mut self, &Stance { now, is_awaited, pace, .. }: &Stance) {
        let gap =
            self.last_arrival.replace(now).map_or(Duration::MAX, |last| now.saturating_duration_since(last));
        self.gap = (self.gap * (GAP_MEMORY - 1) + gap.min(LONGEST_GAP)) / GAP_MEMORY;
        match pace {
            Some(pace) if self.usual_pace.is_zero() => self.usual_pace = pace,
            Some(pace) if pace > self.usual_pace => {
                self.usual_pace += self.usual_pace.max(LEAST_LAG) / MEDIAN_STEPS
            }
            Some(_) => self.usual_pace -= self.usual_pace / MEDIAN_STEPS,
            None => {}
        }
        if is_awaited {
            self.places_due = MOST_PLACES_DUE.min(self.places_due + PLACES_FOR_EACH);
        }
    }

    /// How long before its turn a writer should have its ids.
    fn lead_time(&self, stance: &Stance) -> Duration {
        let Some(pace) = stance.pace.filter(|_| !self.usual_pace.is_zero()) else { return Duration::ZERO };
        let lag = pace.saturating_sub(self.usual_pace);
        // The lead of an awaited writer keeps its rows from others. But with none, a very slow one holds up all that are awaited.
        let (least, most) = if stance.is_awaited {
            (LEAST_LAG_IF_AWAITED, pace * PACES_IF_AWAITED)
        } else {
            (LEAST_LAG, LONGEST_LEAD)
        };
        let is_slow = lag > least && pace > self.usual_pace.mul_f32(SLOW);
        if is_slow { (lag * LAGS).min(most).min(LONGEST_LEAD) } else { Duration::ZERO }
    }
}

impl Line {
    /// The vacancy that a writer of so many ids is to take. `None` is the end of the line.
    pub(super) fn place_to_take(&self, count: u32, stance: &Stance) -> Option<usize> {
        let lead = self.lead(count, stance);
        let mut places = self.places_for(count, stance);
        places.nth(lead).or_else(|| self.places_for(count, stance).last().filter(|_| self.room() == 0))
    }

    /// Learns from a newcomer, and leaves the vacancies that are to come before it.
    pub fn space_out(&mut self, writer: WriterId, request: &IdRequest, stance: &Stance) {
        self.spacing.note_arrival(stance);
        let Some(count) = self.counts.to_grant(writer, request) else { return };
        let lead = self.lead(count, stance);
        if lead > 0 {
            let since = stance.now + self.spacing.lead_time(stance) * 2;
            let lacking = lead.saturating_sub(self.places_for(count, stance).count());
            for _ in 0..lacking.min(self.room().saturating_sub(1)) {
                self.leave(Holder::Vacant { since, left_by: None }, count);
            }
        } else if stance.defers_by > 0
            && self.spacing.places_due >= 1.0
            && self.may_be_spaced(count)
            && self.room() > 1
        {
            let kept = Holder::KeptUntil(stance.now + stance.longest_deferral);
            let first = self.places_for(count, stance).next();
            match first.map(|place| &mut self.slots[place]) {
                None => self.leave(kept, count),
                // It was left for a lead.
                Some(Slot { holder: holder @ Holder::Vacant { left_by: None, .. }, set: None, .. })
                    if !holder.is_overdue(stance.now) =>
                {
                    *holder = kept
                }
                Some(_) => return,
            }
            self.spacing.places_due -= 1.0;
        }
    }

    pub fn is_behind_spacing(&self, writer: WriterId) -> bool {
        let mut ahead = self.slots.range(..self.place_of(writer).unwrap_or(0));
        ahead.any(|slot| matches!(slot.holder, Holder::KeptUntil(_) | Holder::Vacant { left_by: None, .. }))
    }

    pub fn has_overdue_vacancy(&self, moment: Instant) -> bool {
        self.slots.iter().any(|slot| slot.holder.is_overdue(moment))
    }

    pub fn describe(&self) -> (Option<Option<WriterId>>, String) {
        let Spacing { gap, usual_pace, upsets, .. } = &self.spacing;
        let (holders, window) = (self.slots.iter().filter_map(Slot::writer).count(), self.window.size());
        let (is_off, is_closed) = (upsets.exceeds(UPSETS), self.holder_without_limit().is_some());
        let length = self.len();
        (
            self.slots.front().map(Slot::writer),
            format!(
                "length {length} holders {holders} window {window} gap {gap:.1?} usual {usual_pace:.0?} spacing_off {is_off} closed {is_closed}"
            ),
        )
    }

    /// Lets anybody take the places that have been kept for long enough.
    pub(super) fn give_up_kept_places(&mut self, now: Instant, news: &mut News) {
        for slot in &mut self.slots {
            if matches!(slot.holder, Holder::KeptUntil(until) if until <= now) {
                slot.holder = Holder::Vacant { since: now, left_by: None };
                news.nudged.append(&mut self.watchers);
            }
        }
    }

    /// The vacancies that a writer may take, in order.
    fn places_for(&self, count: u32, stance: &Stance) -> impl Iterator<Item = usize> {
        let holders = self.slots.iter().enumerate().rev().filter(|(_, slot)| slot.writer().is_some());
        let deferred_from = holders.map(|(place, _)| place).nth(stance.defers_by).unwrap_or(0);
        let defers = stance.defers_by > 0;
        self.slots.iter().enumerate().filter_map(move |(place, slot)| {
            let is_kept = matches!(slot.holder, Holder::KeptUntil(_)) && defers && place >= deferred_from;
            (slot.has_room_for(count) && slot.set.is_none_or(|set| set.is_open) && !is_kept).then_some(place)
        })
    }

    /// How many of those it leaves to quicker writers.
    fn lead(&self, count: u32, stance: &Stance) -> usize {
        let time = self.spacing.lead_time(stance);
        let has_lead = !time.is_zero() && self.may_be_spaced(count);
        if has_lead { (time.div_duration_f32(self.spacing.gap) as usize).min(MOST_LEAD) } else { 0 }
    }

    fn may_be_spaced(&self, count: u32) -> bool {
        !self.spacing.upsets.exceeds(UPSETS)
            && self.counts.is_usual(count)
            && self.slots.iter().filter_map(Slot::writer).nth(SHORTEST_LINE - 1).is_some()
    }

    /// How many exact allocations may yet be added at its end.
    fn room(&self) -> usize {
        let is_open = self.slots.back().is_none_or(|last| last.is_exact && last.last_id().is_some());
        if is_open { self.window.size().saturating_sub(self.len()) } else { 0 }
    }

    fn leave(&mut self, holder: Holder, count: u32) {
        if let Some(max_rowid) = self.slots.back().and_then(Slot::last_id) {
            self.slots.push_back(Slot { count: Some(count), ..Slot::new(holder, true, Some(max_rowid)) });
        }
    }
}

impl Holder {
    fn is_overdue(self, now: Instant) -> bool {
        matches!(self, Self::Vacant { since, .. } if since <= now)
    }
}
