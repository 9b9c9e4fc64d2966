//! Not waiting long for one silent writer while it holds up a crowd.
//!
//! Commits are in the order of their ids, so a process that is frozen for a moment stalls all who insert into its table. The leases
//! that have been learned for slow writers are far too long for that. So a busy database spends a few attempts to pass such a
//! *straggler*, whose ids go to the next writer. journal/relays-speed.md has the measurements.
//!
//! Those who wait to commit keep their rows. So while writers queue for rows, each stall lowers the database's rate, and it spends
//! more attempts (journal/passing-sooner.md).
//!
//! The holder of a busy row is passed too in overload, since that row's line takes the others' places in the intake
//! (journal/ids-in-overload.md).

use std::time::{Duration, Instant};

use foldhash::HashMap;

use super::tuning::stragglers::*;
use super::writer::{State, Writer};
use super::{Scheduler, WriterId};

#[derive(Default)]
pub struct Stragglers {
    /// Commits earn this, and passing a straggler spends it.
    credit: u32,
    count: u32,
    /// About the median time from an answer to the next request.
    median_silence: Duration,
    /// For each link that has committed beside a backlog, its writers that were passed, and have neither committed nor tried again.
    passes: HashMap<u64, Vec<WriterId>>,
}

impl Stragglers {
    /// A writer has committed, or says that it is trying again after a loss.
    pub fn note_return(&mut self, id: WriterId) {
        self.passes.entry(id.link).and_modify(|unheard| unheard.retain(|other| *other != id));
    }

    pub fn forget_link(&mut self, link: u64) {
        self.passes.remove(&link);
    }

    pub fn bytes(&self) -> usize {
        self.passes.capacity() * size_of::<(u64, Vec<WriterId>, [WriterId; MOST_UNHEARD])>()
    }

    pub fn shed(&mut self) {
        self.passes = HashMap::default();
    }

    pub fn note_silence(&mut self, silence: Duration) {
        let median = &mut self.median_silence;
        let step = (*median).max(Duration::from_millis(1)) / MEDIAN_STEPS;
        *median = if silence > *median { *median + step } else { median.saturating_sub(step) };
    }

    /// It grows as the credit falls, so that what is left goes to the longest stalls. `None` if there is too little.
    fn time_allowed(&self, least: Duration, haste: &Haste) -> Option<Duration> {
        (self.credit >= haste.price).then(|| least * MOST_CREDIT / self.credit)
    }
}

impl Scheduler {
    /// This writer has committed.
    pub(super) fn earn_passes(&mut self, id: WriterId) {
        self.stragglers.credit = MOST_CREDIT.min(self.stragglers.credit + 1);
        if self.empty_handed_waiters() > 0 {
            self.stragglers.passes.entry(id.link).or_default();
        }
        self.stragglers.note_return(id);
    }

    /// The least time for which a writer on this link is waited for, and how freely it is passed.
    fn haste_for(&self, link: u64) -> (Duration, &'static Haste) {
        // A retry on a new connection does not say that it is one, and so would be passed as often as it came.
        let tells_of_retries = || self.stragglers.passes.get(&link).is_some_and(|it| it.len() < MOST_UNHEARD);
        match self.empty_handed_waiters() >= BACKLOG && tells_of_retries() {
            true => ((self.lease / 2).max(self.stragglers.median_silence * MEDIAN_SILENCES), &IN_A_BACKLOG),
            false => (self.lease.max(self.usual_silence * USUAL_SILENCES), &WHEN_CALM),
        }
    }

    pub(super) fn pass_stragglers(&mut self, now: Instant) {
        for id in self.find(|_, writer| writer.silence(now) > self.lease / 2) {
            let (least, haste) = self.haste_for(id.link);
            let Some(time_allowed) = self.stragglers.time_allowed(least, haste) else { continue };
            let writer = &self.writers[&id];
            let State::Running { heard } = writer.state else { continue };
            if writer.losses > haste.most_losses
                || now <= heard + time_allowed * (1 << writer.losses)
                || !self.is_straggler(id, writer)
            {
                continue;
            }
            let is_beating = haste.spares_the_living && writer.last_heartbeat > heard;
            if !writer.may_be_alive && !is_beating {
                // A slow writer that tries again on a new connection looks the same, until its first heartbeat comes.
                self.stragglers.count = self.stragglers.count.wrapping_add(1);
                if self.stragglers.count.is_multiple_of(haste.one_in) {
                    self.writers.entry(id).and_modify(|it| it.may_be_alive = true);
                    continue;
                }
            } else if now <= heard.max(writer.last_heartbeat) + UNTIL_HEARTBEAT {
                continue;
            }
            self.stragglers.credit -= haste.price;
            if let Some(unheard) =
                self.stragglers.passes.get_mut(&id.link).filter(|it| it.len() < MOST_UNHEARD)
            {
                unheard.push(id);
            }
            self.lapse(id, heard, now);
        }
    }

    fn is_straggler(&self, id: WriterId, writer: &Writer) -> bool {
        let has_much_to_lose = writer.is_reserved || self.is_sole(id) || self.is_protected(id);
        let finished = self.allocations.behind(id).filter(|other| self.is_committing(*other));
        let holds_up_crowd =
            finished.take(CROWD).count() == CROWD || self.are_lines_long() && self.has_line_for_lock(id);
        holds_up_crowd && !has_much_to_lose && !self.ready.contains(&id)
    }
}
