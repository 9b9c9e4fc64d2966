//! The I/O that keeps reservations through a new link or a failover. `serial/lock_recovery` has the rules.

use pagefold_format::{PageNo, Version};
use pagefold_protocol::Refusal;
use pagefold_protocol::rows::PredicateLock;
use pagefold_protocol::transaction::{AbortReason, Answer, CourseNo, HeldLock, LockName};
use pagefold_sequencer::Rejection;

use super::Owner;
use super::delivery::MOST_LOADS;
use super::serial::{
    EarlierLock, Holder, Input, Naming, NoteGrant, Occasion, Reclaim, Reclaimed, RestorePredicateLock,
    RetireGeneration, UnstoredLapses, id_lock, in_grace,
};
use crate::access::caller::Caller;

/// Rather than list more lapses of its own, an owner stops. The next one's record covers them all with its epoch.
const MOST_LAPSED: usize = 512;

impl Owner {
    /// Makes the reservation that a caller was granted at `version` reclaimable, and returns the name that it has if it
    /// is the exclusive lock. `None` if it has been lost already.
    pub(super) async fn name_lock(
        &self,
        caller: Caller,
        version: Version,
    ) -> Result<Option<LockName>, Refusal> {
        let _alone = self.storing_generation.lock().await;
        let generation = match self.ask(NoteGrant(caller, version))? {
            Naming::Lost => return Ok(None),
            Naming::Under(generation) => generation,
            Naming::Anew => {
                let generation = fastrand::u64(1..);
                self.history
                    .set_lock_generation(Some(generation))
                    .await
                    .map_err(|error| self.failed(error))?;
                self.tell(Input::GenerationStored(generation));
                generation
            }
        };
        Ok(Some(LockName { generation, version }))
    }

    /// Tells a holder whether it has its reservation, after giving it back if that is due.
    pub(super) fn reclaim_lock(
        &self,
        caller: Caller,
        claim: HeldLock,
        course: Option<CourseNo>,
        holder: Holder,
    ) -> Result<Answer, Refusal> {
        let (outcome, has_returned) = self.ask(Reclaim { caller, claim, course, holder })?;
        if has_returned {
            tracing::info!(database = %self.ownership.listing.name, "a writer has reclaimed its lock");
        }
        let answer = match outcome {
            Reclaimed::Invited => return Ok(Answer::NotSaved(self.history.epoch())),
            Reclaimed::Provisional => Err(in_grace()),
            Reclaimed::ToEnd => Ok(Answer::Lost(AbortReason::LockLost)),
            Reclaimed::Held if matches!(claim, HeldLock::Endable(_, idle) if self.is_too_idle(caller, idle)) => {
                Ok(Answer::Lost(AbortReason::LockLost))
            }
            Reclaimed::Held => Ok(Answer::Reserved(true)),
            Reclaimed::NotHeld => Ok(Answer::Reserved(false)),
        };
        // This is also how a holder learns that its owner has been replaced.
        self.lease.check()?;
        answer
    }

    /// Spares the next owner its grace period, if that is safe. A failure costs only that time.
    pub(super) async fn remove_lock_generation(&self, occasion: Occasion) {
        // An owner with no grace period would not know that it has to record the earlier owners' locks as lapsed.
        self.store_lapses().await;
        let _alone = self.storing_generation.lock().await;
        if self.ask(RetireGeneration(occasion)) {
            let _ = self.history.set_lock_generation(None).await;
        }
    }

    /// Stores the record of lapses, unless a grace period is still running. As with a commit, a failure is the end of the owner.
    pub(super) async fn store_lapses(&self) {
        let _alone = self.storing_generation.lock().await;
        let Some((record, changes)) = self.ask(UnstoredLapses) else { return };
        if record.count_lapsed() > MOST_LAPSED {
            return self.stop();
        }
        match self.history.store_lapses(record).await {
            Ok(()) => self.tell(Input::LapsesStored(changes)),
            Err(error) => {
                tracing::warn!(database = %self.ownership.listing.name, %error, "cannot store which locks have lapsed");
                self.stop();
            }
        }
    }
}

/// One caller's claim to a predicate lock from the last owner.
pub struct Restoration<'a> {
    pub owner: &'a Owner,
    pub caller: Caller,
    pub claim: EarlierLock,
    pub holder: Holder,
}

impl Restoration<'_> {
    /// Gives the lock back, if its statement is still valid.
    pub async fn run(&self, mut wanted: Box<PredicateLock>) -> Result<Answer, Refusal> {
        if self.may_reuse_ids(&wanted) {
            return Ok(Answer::Lost(AbortReason::NoTurn));
        }
        // Nobody commits during the grace period.
        let head = self.owner.history.head().version;
        let load = async |page| {
            // A claim that is refused comes again with each heartbeat, and then finds its pages in memory.
            if self.owner.history.versions().cached(page, head).is_none() {
                self.owner.tell(Input::ClaimNeedsTime);
            }
            self.owner.history.versions().read(page, head).await.map_err(|error| self.owner.failed(error))
        };
        // It has read no other page as a page, and this owner may not know what has changed since its snapshot.
        if load(PageNo::FIRST).await?.is_some_and(|first| first.written <= wanted.snapshot) {
            wanted.snapshot = head;
        }
        for _ in 0..MOST_LOADS {
            let Self { caller, claim, .. } = *self;
            match self.owner.ask(RestorePredicateLock {
                caller,
                claim,
                holder: self.holder.clone(),
                wanted: &wanted,
            })? {
                Ok(()) => return Ok(Answer::PredicateLocked),
                Err(Rejection::Missing(page)) => drop(load(page).await?),
                Err(_) => break,
            }
        }
        Ok(Answer::Lost(AbortReason::NoTurn))
    }

    /// Whether a claim's loose `AUTOINCREMENT` ids may have been another row's. All else is checked anew, but a row that
    /// has been deleted leaves no trace.
    fn may_reuse_ids(&self, wanted: &PredicateLock) -> bool {
        let history = &self.owner.history;
        history.head().version > wanted.snapshot
            && id_lock(self.caller.into(), &wanted.rows.max_rowids)
                .is_some_and(|lock| history.has_lapsed(lock))
    }
}
