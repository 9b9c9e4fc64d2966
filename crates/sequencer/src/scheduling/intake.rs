//! How many writers a database takes in at once.
//!
//! After a stall, thousands of threads may all begin. Each takes its first locks and then queues for others, or for an id,
//! while its snapshot grows old. Such a crowd commits a small part of what a few hundred do, and so it never clears. While
//! the lines are long, newcomers therefore wait in the server's admission queue, where they hold nothing.
//!
//! That is only for lines that move. One that stands behind a slow holder must not keep out the writers of other rows.
//!
//! Nor must the line for a busy row. Those in it who hold nothing harm nobody, so some of them wait *aside*, and take no
//! places (journal/busy-rows.md).
//!
//! Commits that wait for earlier ids are no line in this sense, up to a number. They all wait for the same few holders, so fewer of them would not wait
//! much less, and their number only follows the rate (journal/spacing-of-ids.md).

use std::time::Instant;

use super::Scheduler;
use super::tuning::intake::{
    LONG_LINES, LOWEST_LIMIT, MOST_ASIDE, MOST_FINISHED, ROOM_IN_A_TICK, STANDSTILL,
};
use super::writer::{Place, State, Wait};

#[derive(Default)]
pub struct Intake {
    /// How far the limit is above the lowest.
    extra: usize,
    /// A limit for this tick alone, while a line of ids stands at a vacancy. Only a newcomer can fill that.
    for_vacancies: usize,
    /// As of the last tick, those who wait for permits, rows, pages or an allocation of ids, and those who wait for a tree or the database.
    in_line: usize,
    outside: usize,
    /// Those who wait aside. They are in neither count.
    aside: usize,
    /// When the last writer committed that had had to wait.
    moved: Option<Instant>,
}

impl Scheduler {
    /// Whether new writers should be held back. Ask only while there are ticks.
    pub fn is_full(&self) -> bool {
        self.taken_in() >= (LOWEST_LIMIT + self.intake.extra).max(self.intake.for_vacancies)
    }

    /// Counts those who wait, and makes room for a few more if their lines stand still or need them.
    pub(super) fn watch_intake(&mut self, now: Instant) {
        let with_room = self.taken_in() + ROOM_IN_A_TICK;
        self.intake.for_vacancies = if self.allocations.stands_at_vacancy() { with_room } else { 0 };
        // No line can move while the log is slow, and that is when a crowd gathers.
        let now = self.last_commit.filter(|_| !self.at_log.is_empty()).unwrap_or(now);
        let beyond = with_room.saturating_sub(LOWEST_LIMIT);
        let Intake { extra, in_line, outside, aside, moved, .. } = &mut self.intake;
        if moved.is_none_or(|moved| now > moved + STANDSTILL) {
            *extra = beyond.max(*extra);
        }
        (*in_line, *outside, *aside) = (0, 0, 0);
        let mut finished = 0;
        for writer in self.writers.values() {
            let State::Waiting { at, .. } = writer.state else { continue };
            match at {
                Place::Behind(_, Wait::Lock(_))
                    if *aside < MOST_ASIDE && writer.queued.is_some_and(|it| it.is_empty_handed) =>
                {
                    *aside += 1
                }
                Place::Behind(_, Wait::Database | Wait::Tree(_) | Wait::Protected(_) | Wait::Reservation) => {
                    *outside += 1
                }
                Place::Behind(_, Wait::RowidAllocation(_)) | Place::ReleasedAllocation
                    if writer.is_committing() && finished < MOST_FINISHED =>
                {
                    finished += 1
                }
                Place::Behind(..) | Place::ConcurrencyLimit(_) | Place::ReleasedAllocation => *in_line += 1,
                Place::Log | Place::Tick => {}
            }
        }
    }

    /// Moves the limit by one for a commit. It rises only for as long as most of it is used.
    pub(super) fn steer_intake(&mut self, has_waited: bool, now: Instant) {
        let is_needed = self.taken_in() >= LOWEST_LIMIT / 2 + self.intake.extra;
        let may_rise = is_needed && self.intake.in_line < LONG_LINES;
        let Intake { extra, moved, .. } = &mut self.intake;
        *extra = if may_rise { *extra + 1 } else { extra.saturating_sub(1) };
        if has_waited {
            *moved = Some(now);
        }
    }

    /// How many waited for rows at the last tick and held nothing, up to the number that may wait aside.
    pub(super) fn empty_handed_waiters(&self) -> usize {
        self.intake.aside
    }

    /// Whether many waited at the last tick, aside or not.
    pub(super) fn are_lines_long(&self) -> bool {
        self.intake.in_line + self.intake.aside >= LONG_LINES
    }

    fn taken_in(&self) -> usize {
        self.writers.len().saturating_sub(self.intake.outside + self.intake.aside)
    }
}
