//! Having the database to oneself.
//!
//! Writers pass the door in order. One that wants to be alone waits there for those inside to finish, and then
//! nobody else enters or commits until it is done. Readers never come here.

use std::time::Instant;

use pagefold_protocol::transaction::Standing;

use super::tuning::exclusive::{DRAIN, LONGEST_DRAIN};
use super::writer::Place;
use super::{Scheduler, WriterId};

impl Scheduler {
    /// A transaction that means to write is beginning.
    pub fn begin(&mut self, id: WriterId, standing: Standing, now: Instant) {
        self.end(id, now);
        self.writer(id, standing.losses, now);
        self.wait(id, Place::Door, now);
        // With no leases, losing earns nothing. But a commit that could not report a conflict must not meet one.
        self.door.push_back((id, standing.alone && (standing.losses == 0 || !self.lease.is_zero())));
        self.open_door(now);
    }

    /// A running transaction has grown too large to be done twice. It gets the database if nobody else has it.
    pub fn protect(&mut self, id: WriterId, losses: u8, now: Instant) {
        self.writer(id, losses, now);
        if !self.lease.is_zero() && self.guarantees.is_empty() && self.allowance.permits(now) {
            self.sole.get_or_insert(id);
        }
        self.wake(id, now);
    }

    /// The same for one that has done little so far, and is about to change the schema. All who are inside would
    /// lose, so it lets them finish first, as if it had only just come.
    pub fn protect_after_drain(&mut self, id: WriterId, losses: u8, now: Instant) {
        if self.sole.is_some() || self.lease.is_zero() {
            return self.protect(id, losses, now);
        }
        self.writer(id, losses, now).since = now;
        self.wait(id, Place::Door, now);
        self.door.push_front((id, true));
        self.open_door(now);
    }

    /// A writer wants to commit.
    pub fn ask_to_commit(&mut self, id: WriterId, now: Instant) {
        self.writer(id, 0, now).is_committing = true;
        self.wake(id, now);
    }

    /// Whether nobody else has the database to itself. Otherwise the writer has been made to wait for that one.
    pub fn may_exit(&mut self, id: WriterId, now: Instant) -> bool {
        let is_barred = self.sole.is_some_and(|sole| sole != id);
        if is_barred {
            self.allowance.start_spending(now);
            self.wait(id, Place::Exit, now);
        }
        !is_barred
    }

    /// Whether the door is shut for one who wants to be alone, and who has waited long enough for those inside.
    pub(super) fn is_door_overdue(&self, now: Instant) -> bool {
        let first = self.door.front().and_then(|(id, _)| self.writers.get(id));
        first.is_some_and(|writer| now >= writer.since + DRAIN)
    }

    pub(super) fn open_door(&mut self, now: Instant) {
        while let (None, Some(&(id, alone))) = (self.sole, self.door.front()) {
            if alone && self.allowance.permits(now) {
                let is_empty = self.writers.len() == self.door.len();
                let is_patient = self.writers.get(&id).is_some_and(|writer| {
                    let progress = self.last_commit.map_or(writer.since, |last| last.max(writer.since));
                    now < (progress + DRAIN).min(writer.since + LONGEST_DRAIN)
                });
                if !is_empty && is_patient || !self.guarantees.is_empty() {
                    break;
                }
                self.sole = Some(id);
                self.allowance.begin_turn(now);
            }
            self.door.pop_front();
            self.wake(id, now);
        }
        if self.sole.is_none() {
            self.allowance.stop_spending(now);
        } else if !self.door.is_empty() {
            self.allowance.start_spending(now);
        }
    }
}
