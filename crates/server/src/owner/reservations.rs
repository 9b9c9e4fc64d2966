//! Requests for the exclusive lock and for predicate locks, and letting their holders finish before a planned move.
//!
//! Reservations are kept in memory alone, so the next owner knows nothing of them, but see `reclaiming`.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::Version;
use pagefold_protocol::Refusal;
use pagefold_protocol::rows::{PredicateLock, ValidationMode};
use pagefold_protocol::transaction::{AbortReason, Answer, RESERVED_MARGIN_BYTES};
use pagefold_sequencer::Request;

use super::Owner;
use super::admission::admit_commit;
use super::reclaiming::Restoration;
use super::serial::questions::{Confirm, IsHolder, SuspendReservations, SuspendedRequests};
use super::serial::{Holder, Input, TakeInvitation};
use super::turns::now;
use super::waiter::{Cargo, Waiter};
use crate::access::caller::{Caller, PeerId};
use crate::access::limits::Limits;
use crate::metrics::counters;
use crate::reader::snapshot_of;
use crate::request::reply::Reply;

const POLL: Duration = Duration::from_millis(2);

/// While this lives, an owner grants no reservations. All other writers go on as usual.
pub struct Suspension<'a> {
    owner: &'a Owner,
    /// The owner's count of suspended requests as it began.
    earlier_requests: u64,
}

impl<'a> Suspension<'a> {
    pub fn of(owner: &'a Owner) -> Self {
        Self { owner, earlier_requests: owner.ask(SuspendReservations) }
    }

    /// Whether it has kept a writer out.
    pub fn is_in_the_way(&self) -> bool {
        self.owner.ask(SuspendedRequests) > self.earlier_requests
    }

    /// Waits for the reservations that are out, and says whether all have ended in time.
    pub async fn outlasts_holders(&self, timeout: Duration) -> bool {
        let deadline = now() + timeout;
        while self.owner.status().has_holders() {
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
        self.owner.tell(Input::ResumeReservations);
    }
}

/// A grant whose answer is being put together. If that fails or is cancelled, it is taken back as this is dropped. It would
/// otherwise keep all writers out for seconds.
pub(super) struct Undelivered {
    /// Absent once there is an answer.
    owner: Option<Arc<Owner>>,
    caller: Caller,
    count: u64,
}

impl Undelivered {
    pub fn new(owner: &Arc<Owner>, caller: Caller, count: u64) -> Self {
        Self { owner: Some(owner.clone()), caller, count }
    }

    pub fn settle(grant: Option<Self>, answer: Result<Answer, Refusal>) -> Result<Answer, Refusal> {
        if let (Some(mut grant), Ok(_)) = (grant, &answer) {
            grant.owner = None;
        }
        answer
    }
}

impl Drop for Undelivered {
    fn drop(&mut self) {
        // A panic ends the owner.
        if let Some(owner) = self.owner.take().filter(|_| !std::thread::panicking()) {
            owner.tell(Input::TakeBack(self.caller, self.count));
        }
    }
}

impl Owner {
    /// Has a writer wait for the exclusive lock, unless its commit is already sure to be refused.
    pub(super) fn lock(self: &Arc<Self>, request: Request<Cargo>, waiter: Waiter) {
        if let Err(refusal) = admit_commit(&self.history, waiter.limits) {
            return waiter.reply.refuse(refusal);
        }
        let known = waiter.seen.max(request.running_snapshot()).unwrap_or_default();
        self.submit_unless_behind(request, known, waiter);
    }

    /// The same for a statement that wants a predicate lock.
    pub(super) fn predicate_lock(
        self: &Arc<Self>,
        caller: Caller,
        limits: Limits,
        wanted: Box<PredicateLock>,
        reply: Reply,
    ) {
        if self.status().has_invited(caller)
            && let Some(claim) = self.ask(TakeInvitation(caller))
        {
            let holder = Holder::asking(&reply);
            return self.later(reply, async move |owner| {
                Restoration { owner: &owner, caller, claim, holder }.run(wanted).await
            });
        }
        if let Err(refusal) = admit_commit(&self.history, limits) {
            return reply.refuse(refusal);
        }
        if self.validation_mode().is_none()
            || self.must_follow_schema_for(&wanted.rows, wanted.snapshot)
            || self.first_lapsed(&wanted.rows).is_some()
        {
            return reply.answer(Answer::Lost(AbortReason::NoTurn));
        }
        let snapshot = wanted.snapshot;
        let waiter = Waiter { limits, ..Waiter::new(caller, reply, None) };
        self.submit_unless_behind(Request::PredicateLock(wanted), snapshot, waiter);
    }

    /// Has the holder of a predicate lock wait until nobody else can commit.
    pub(super) fn convert_lock(
        self: &Arc<Self>,
        caller: Caller,
        limits: Limits,
        seen: Option<Version>,
        reply: Reply,
    ) {
        let waiter = Waiter { limits, ..Waiter::new(caller, reply, seen) };
        self.submit_unless_behind(Request::ConvertLock, seen.unwrap_or_default(), waiter);
    }

    /// Tells a caller whose commit can't go through whether there is a point in trying further.
    pub(super) fn confirm_reservation(&self, caller: Caller) -> Result<Answer, Refusal> {
        counters::OVERDUE_COMMIT_TRIES.inc();
        self.ask(Confirm(caller)).map(Answer::Reserved)
    }

    /// The limits for a caller's commit. A holder's history was within its limit when the reservation was granted, and it
    /// may have handed out rows since. So it is given room for one commit of any size.
    pub(super) fn limits_for(&self, caller: Caller, limits: Limits) -> Limits {
        if self.history.usage().pack_bytes <= limits.history_size || !self.status().has_reservation(caller) {
            return limits;
        }
        let room = limits.database_size.saturating_add(RESERVED_MARGIN_BYTES);
        Limits { history_size: limits.history_size.saturating_add(room), ..limits }
    }

    /// Notes that part of a request has come from a client, with its renewals behind it.
    pub fn note_progress(&self, peer: PeerId) {
        self.lease.note_use();
        self.tell(Input::Progress(peer));
    }

    /// The answer to a writer whose statement is valid in `version`, and has been granted a predicate lock. Its ids may
    /// count on any commit up to there, so no row is handed out until a failover could lose none of them.
    pub(super) async fn predicate_locked(&self, caller: Caller, version: Version) -> Result<Answer, Refusal> {
        self.name_lock(caller, version).await?;
        loop {
            let settled = self.settled.notified();
            if !self.ask(IsHolder(caller))? {
                return Ok(Answer::Lost(AbortReason::NoTurn));
            }
            if self.history.head().version >= version {
                return self.lease.check().map(|()| Answer::PredicateLocked);
            }
            settled.await;
        }
    }

    /// The answer to a writer that has been granted the lock.
    pub(super) async fn locked(
        &self,
        caller: Caller,
        limits: Limits,
        seen: Option<Version>,
        validation_mode: Option<ValidationMode>,
        is_reclaimable: bool,
    ) -> Result<Answer, Refusal> {
        let head = self.served.reader.pin_head()?;
        let name = if is_reclaimable { self.name_lock(caller, head.version).await? } else { None };
        let (changes, first_pages) = self.served.reader.catch_up_to(&head, seen, true).await;
        // If it has the lock still, then that head is the one at which it was granted.
        if !self.ask(IsHolder(caller))? {
            return Ok(Answer::Lost(AbortReason::NoTurn));
        }
        self.lease.check()?;
        let snapshot = snapshot_of(&head);
        Ok(Answer::Locked {
            snapshot,
            epoch: self.history.epoch(),
            changes,
            validation_mode,
            first_pages,
            is_full: limits.is_exceeded_by(snapshot.shape),
            size_limit: limits.database_size,
            name,
        })
    }
}
