//! Not waiting long for one silent writer while it holds up a crowd.
//!
//! Commits are in the order of their ids, so a process that is frozen for a moment stalls all who insert into its table. The leases
//! that have been learned for slow writers are far too long for that. So a busy database spends a few attempts to pass such a
//! *straggler*, whose ids go to the next writer. journal/relays-speed.md has the measurements.
//!
//! The holder of a busy row does the same in overload, since that row's line takes the others' places in the intake
//! (journal/ids-in-overload.md).

use std::time::{Duration, Instant};

use super::tuning::stragglers::{
    COMMITS_FOR_EACH, CROWD, MOST_SAVED, ONE_IN, UNTIL_HEARTBEAT, USUAL_SILENCES,
};
use super::writer::{State, Writer};
use super::{Scheduler, WriterId};

const MOST_CREDIT: u32 = MOST_SAVED * COMMITS_FOR_EACH;

#[derive(Default)]
pub struct Stragglers {
    /// Commits earn this, and passing a straggler spends it.
    credit: u32,
    count: u32,
}

impl Stragglers {
    pub fn note_commit(&mut self) {
        self.credit = MOST_CREDIT.min(self.credit + 1);
    }

    /// It grows as the credit falls, so that what is left goes to the longest stalls. `None` if there is too little.
    fn time_allowed(&self, least: Duration) -> Option<Duration> {
        (self.credit >= COMMITS_FOR_EACH).then(|| least * MOST_CREDIT / self.credit)
    }
}

impl Scheduler {
    pub(super) fn pass_stragglers(&mut self, now: Instant) {
        if super::trials::is_on("TRY_NO_PASSING") {
            return;
        }
        let least = self.lease.max(self.usual_silence * USUAL_SILENCES);
        for id in self.find(|_, writer| writer.silence(now) > least) {
            let Some(time_allowed) = self.stragglers.time_allowed(least) else { return };
            let writer = &self.writers[&id];
            let State::Running { heard } = writer.state else { continue };
            if now <= heard + time_allowed || !self.is_straggler(id, writer) {
                continue;
            }
            if super::trials::is_on("TRY_PASS_MORE") {
            } else if !writer.may_be_alive && writer.last_heartbeat <= heard {
                // A slow writer that tries again on a new connection looks the same, until its first heartbeat comes.
                self.stragglers.count = (self.stragglers.count + 1) % ONE_IN;
                if self.stragglers.count == 0 {
                    self.writers.entry(id).and_modify(|it| it.may_be_alive = true);
                    continue;
                }
            } else if now <= heard.max(writer.last_heartbeat) + UNTIL_HEARTBEAT {
                continue;
            }
            self.stragglers.credit -=
                if super::trials::is_on("TRY_PASS_MORE") { 24 } else { COMMITS_FOR_EACH };
            self.trace.passes += 1;
            self.lapse(id, heard, now);
        }
    }

    fn is_straggler(&self, id: WriterId, writer: &Writer) -> bool {
        let has_much_to_lose = writer.is_reserved || self.is_sole(id) || self.is_protected(id);
        let finished = self.allocations.behind(id).filter(|other| self.is_committing(*other));
        let holds_up_crowd =
            finished.take(CROWD).count() == CROWD || self.are_lines_long() && self.has_line_for_lock(id);
        // Those behind it would have to wait for the vacancies before it anyway.
        let is_early = self.allocations.is_behind_spacing(id);
        holds_up_crowd
            && !is_early
            && writer.losses <= u8::from(super::trials::is_on("TRY_PASS_MORE"))
            && !has_much_to_lose
            && !self.ready.contains(&id)
    }
}
