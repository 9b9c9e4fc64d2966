//! Keeping the exclusive lock through a failover, with no durable write for each transaction.
//!
//! The manifest says only that locks are in use, by holding a random *generation*. An owner that finds one there lets
//! nobody write during a *grace period*, in which the holder finds it and reclaims the lock.
//!
//! A lock is named by the generation and by the version at which it was granted. A commit therefore retires the name. If
//! a holder neither commits nor gives the lock back, it may still believe that it has it, so the next one at that version
//! gets a new generation. At most one claim is good, and the grace period ends with it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_format::Version;
use pagefold_protocol::transaction::{Answer, LockName};
use pagefold_protocol::{ProtocolVersion, Refusal};
use pagefold_sequencer::RESERVATION_TIMEOUT;

use super::turns::{InMemory, moving, now};
use super::{Owner, Phase, State};
use crate::reply::Caller;
use crate::throttle::Throttle;

/// A holder may be silent for as long across a failover as under one owner.
const GRACE_PERIOD: Duration = RESERVATION_TIMEOUT;
/// After this long without a lock, the generation is removed, and a failover has no grace period.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Who could reclaim the exclusive lock.
pub struct LockRecovery {
    /// `None` if a new one has to be stored before the next lock is granted.
    generation: Option<u64>,
    /// The last lock, unless it was given back.
    last_grant: Option<Grant>,
    grace_ends: Option<Instant>,
    last_use: Instant,
}

#[derive(Clone, Copy)]
struct Grant {
    /// `None` if an earlier owner may have granted it.
    holder: Option<Caller>,
    version: Version,
}

impl LockRecovery {
    /// For an owner that has found this in the manifest, and this newest version.
    pub fn new(generation: Option<u64>, head: Version, now: Instant) -> Self {
        Self {
            generation,
            last_grant: Some(Grant { holder: None, version: head }),
            grace_ends: generation.map(|_| now + GRACE_PERIOD),
            last_use: now,
        }
    }

    /// Whether all writers are to be kept out for a holder who may yet come.
    pub fn is_in_grace(&self, now: Instant) -> bool {
        self.grace_ends.is_some_and(|end| now < end)
    }

    /// A writer has said that it holds nothing any more.
    pub fn note_release(&mut self, caller: Caller) {
        self.last_grant.take_if(|grant| grant.holder == Some(caller));
    }

    /// Whether this is the name of the lock that the grace period is for.
    fn accepts(&self, name: LockName, now: Instant) -> bool {
        self.is_in_grace(now)
            && self.generation == Some(name.generation)
            && self.last_grant.is_some_and(|grant| grant.version == name.version)
    }

    /// Notes a new holder, and returns the generation of its lock, unless that has to be a new one.
    fn note_grant(&mut self, caller: Caller, version: Version, now: Instant) -> Option<u64> {
        let last = self.last_grant.replace(Grant { holder: Some(caller), version });
        if last.is_some_and(|last| last.version == version && last.holder != Some(caller)) {
            self.generation = None;
        }
        self.last_use = now;
        self.generation
    }

    fn note_reclaim(&mut self, caller: Caller, version: Version) {
        (self.last_grant, self.grace_ends) = (Some(Grant { holder: Some(caller), version }), None);
    }
}

impl State {
    /// Whether some writer has a lock that it could reclaim, or may have.
    pub(super) fn has_reclaimable_lock(&self) -> bool {
        let holder = self.lock_recovery.last_grant.and_then(|grant| grant.holder);
        self.lock_recovery.is_in_grace(now())
            || holder.is_some_and(|holder| self.sequencer.has_reservation(holder.into()))
    }

    /// An owner that no longer serves has forgotten its holder.
    fn grants_no_lock(&self) -> bool {
        self.phase == Phase::Serving && !self.has_reclaimable_lock()
    }
}

impl Owner {
    /// Makes the lock that a caller was granted at `version` reclaimable. `None` if it has been lost already, or if the
    /// next owner may be of a release that knows nothing of this.
    pub(super) async fn name_lock(
        &self,
        caller: Caller,
        version: Version,
    ) -> Result<Option<LockName>, Refusal> {
        let _alone = self.storing_generation.lock().await;
        let known = {
            let mut state = self.serving()?;
            if !state.sequencer.has_reservation(caller.into())
                || !self.upgrade.is_complete(ProtocolVersion::V4)
            {
                return Ok(None);
            }
            state.lock_recovery.note_grant(caller, version, now())
        };
        let generation = known.unwrap_or_else(|| fastrand::u64(..));
        if known.is_none() {
            self.history.set_lock_generation(Some(generation)).await.map_err(|error| self.failed(error))?;
            self.state.lock().lock_recovery.generation = Some(generation);
        }
        Ok(Some(LockName { generation, version }))
    }

    /// Tells a holder whether it has the lock, after giving it back if that is due.
    pub(super) fn reclaim_lock(
        &self,
        caller: Caller,
        name: LockName,
        throttle: Option<Arc<Throttle>>,
    ) -> Result<Answer, Refusal> {
        let State { sequencer, lock_recovery, holder_throttles, .. } = &mut *self.serving()?;
        if lock_recovery.accepts(name, now()) {
            sequencer.restore_lock(caller.into(), &InMemory(&self.history), now()).map_err(|_| moving())?;
            lock_recovery.note_reclaim(caller, name.version);
            holder_throttles.note(caller, throttle);
            tracing::info!(database = %self.ownership.listing.name, "a writer has reclaimed its lock");
        }
        // This is also how a holder learns that its owner has been replaced.
        self.lease.check()?;
        Ok(Answer::Reserved(sequencer.has_reservation(caller.into())))
    }

    /// Starts to remove the generation if no lock has been out for long.
    pub(super) fn expire_lock_generation(self: &Arc<Self>, state: &mut State) {
        let is_in_use = state.has_reclaimable_lock();
        let is_overdue = now() > state.lock_recovery.last_use + IDLE_TIMEOUT;
        if is_in_use || is_overdue {
            state.lock_recovery.last_use = now();
        }
        if is_overdue && self.history.lock_generation().is_some() {
            let owner = self.clone();
            tokio::spawn(async move { owner.remove_lock_generation(State::grants_no_lock).await });
        }
    }

    /// Spares the next owner its grace period, if `is_safe`. A failure costs only that time.
    pub(super) async fn remove_lock_generation(&self, is_safe: impl FnOnce(&State) -> bool) {
        let _alone = self.storing_generation.lock().await;
        {
            let mut state = self.state.lock();
            if self.history.lock_generation().is_none() || !is_safe(&state) {
                return;
            }
            state.lock_recovery.generation = None;
        }
        let _ = self.history.set_lock_generation(None).await;
    }
}

#[cfg(test)]
mod tests {
    use pagefold_protocol::Handle;

    use super::*;
    use crate::reply::PeerId;

    const HEAD: Version = Version(5);
    const NAME: LockName = LockName { generation: 7, version: HEAD };

    fn caller(number: u64) -> Caller {
        Caller { peer: PeerId(number), handle: Handle(0) }
    }

    fn after_failover() -> LockRecovery {
        LockRecovery::new(Some(NAME.generation), HEAD, now())
    }

    #[test]
    fn one_claim_is_good_if_it_has_the_generation_and_the_newest_version_and_is_in_time() {
        let mut recovery = after_failover();
        assert!(!recovery.accepts(LockName { generation: 6, ..NAME }, now()));
        assert!(!recovery.accepts(LockName { version: Version(4), ..NAME }, now()));
        assert!(!recovery.accepts(NAME, now() + GRACE_PERIOD));
        assert!(recovery.accepts(NAME, now()));
        recovery.note_reclaim(caller(1), HEAD);
        assert!(!recovery.accepts(NAME, now()) && !recovery.is_in_grace(now()));
    }

    #[test]
    fn a_database_without_locks_has_no_grace_period() {
        assert!(!LockRecovery::new(None, HEAD, now()).is_in_grace(now()));
    }

    #[test]
    fn a_generation_lasts_while_each_holder_commits_or_gives_the_lock_back() {
        let mut recovery = after_failover();
        assert_eq!(recovery.note_grant(caller(1), Version(6), now()), Some(7));
        assert_eq!(recovery.note_grant(caller(2), Version(7), now()), Some(7));
        recovery.note_release(caller(2));
        assert_eq!(recovery.note_grant(caller(3), Version(7), now()), Some(7));
        recovery.note_release(caller(2));
        assert_eq!(recovery.note_grant(caller(4), Version(7), now()), None);
    }

    #[test]
    fn a_holder_that_missed_the_grace_period_loses_its_name() {
        assert_eq!(after_failover().note_grant(caller(1), HEAD, now()), None);
    }
}
