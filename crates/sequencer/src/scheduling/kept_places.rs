//! Sparing the holder of a busy row the wait for most earlier ids.
//!
//! A commit waits for the slowest of all who hold earlier ids, and keeps its rows meanwhile. Under a backlog the busiest rows set
//! the database's rate, but few writers hold those. So the others *defer*: they leave some places in the line of ids, and an
//! *awaited* writer takes the earliest of these. Those before it have then had their ids for a while, and most have finished.
//!
//! The longer the lines for rows are, the longer a place is kept. After that it goes to any newcomer, as a vacancy does.
//! journal/kept-places.md has the measurements.

use std::time::Instant;

use pagefold_protocol::rows::{AllocationKind, IdRequest};

use super::rowid_allocations::Stance;
use super::tuning::kept_places::{FEWEST_WAITERS, HOLDERS_FOR_EACH_WAITER, RIVALS, USUAL_SILENCES};
use super::{Scheduler, WriterId};

impl Scheduler {
    /// Where in a line a writer is to stand that asks for ids now.
    pub(super) fn stance(&self, id: WriterId, request: &IdRequest, now: Instant) -> Stance {
        let waiters = self.empty_handed_waiters();
        // With ids in another table, it has its place in the order of commits already.
        let is_free = request.kind == AllocationKind::InOrder && !self.allocations.is_holder(id);
        if waiters < FEWEST_WAITERS || !is_free || super::trials::is_on("TRY_NO_KEPT_PLACES") {
            Stance::Plain
        } else if self.locks.keeps_out(id, RIVALS) {
            Stance::Awaited
        } else {
            let by = (waiters as f32 * HOLDERS_FOR_EACH_WAITER) as usize;
            Stance::Deferring { by, until: now + self.usual_silence * USUAL_SILENCES }
        }
    }
}
