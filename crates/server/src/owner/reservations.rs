//! Requests for the exclusive lock and for guarantees, and letting their holders finish before a planned move.
//!
//! Reservations are kept in memory alone, so the next owner knows nothing of them.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::Version;
use pagefold_protocol::Refusal;
use pagefold_protocol::rows::{Guarantee, Terms};
use pagefold_protocol::transaction::{Answer, Loss, Position};
use pagefold_sequencer::Request;

use super::turns::{Waiter, now};
use super::{Owner, snapshot_of};
use crate::limits::Limits;
use crate::reply::{Caller, Reply};

const POLL: Duration = Duration::from_millis(2);

/// While this lives, an owner grants no reservations. All other writers go on as usual.
pub struct Suspension<'a>(&'a Owner);

impl<'a> Suspension<'a> {
    pub fn of(owner: &'a Owner) -> Self {
        owner.state.lock().sequencer.suspend_reservations();
        Self(owner)
    }

    /// Waits for the reservations that are out, and says whether all have ended in time.
    pub async fn outlasts_holders(&self, timeout: Duration) -> bool {
        let deadline = now() + timeout;
        while self.0.state.lock().sequencer.has_reservations() {
            if now() >= deadline {
                return false;
            }
            tokio::time::sleep(POLL).await;
        }
        true
    }
}

impl Drop for Suspension<'_> {
    fn drop(&mut self) {
        self.0.state.lock().sequencer.resume_reservations();
    }
}

impl Owner {
    /// Has a writer wait for the exclusive lock, unless its commit is already sure to be refused.
    pub(super) fn lock(
        self: &Arc<Self>,
        caller: Caller,
        limits: Limits,
        seen: Option<Version>,
        position: Option<Position>,
        reply: Reply,
    ) {
        if let Err(refusal) = self.admit_commit(limits) {
            return reply.refuse(refusal);
        }
        let known = seen.max(position.as_ref().map(|position| position.snapshot)).unwrap_or_default();
        self.submit_unless_behind(Request::Lock(position), known, Waiter::new(caller, reply, seen));
    }

    /// The same for a statement that wants a guarantee.
    pub(super) fn guarantee(
        self: &Arc<Self>,
        caller: Caller,
        limits: Limits,
        terms: Box<Guarantee>,
        reply: Reply,
    ) {
        if let Err(refusal) = self.admit_commit(limits) {
            return reply.refuse(refusal);
        }
        if self.terms(reply.version).is_none() || self.first_lapsed(&terms.rows, reply.version).is_some() {
            return reply.answer(Answer::Lost(Loss::NoTurn));
        }
        let snapshot = terms.snapshot;
        self.submit_unless_behind(Request::Guarantee(terms), snapshot, Waiter::new(caller, reply, None));
    }

    /// The answer to a writer that has been granted the lock.
    pub(super) async fn locked(
        &self,
        caller: Caller,
        seen: Option<Version>,
        terms: Option<Terms>,
    ) -> Result<Answer, Refusal> {
        let head = self.pin_head()?;
        let (changes, first_pages) = self.catch_up_to(&head, seen).await;
        // If it has the lock still, then that head is the one at which it was granted.
        if !self.serving()?.sequencer.has_reservation(caller.into()) {
            return Ok(Answer::Lost(Loss::NoTurn));
        }
        self.lease.check()?;
        Ok(Answer::Locked {
            snapshot: snapshot_of(&head),
            epoch: self.history.epoch(),
            changes,
            terms,
            first_pages,
        })
    }
}
