//! Keeping reservations through a new link or a failover, with no durable write for each transaction.
//!
//! A holder *reclaims* its reservation over each new link. An owner that has it under an older link moves it.
//!
//! The manifest says only that reservations are in use, by holding a random *generation*. An owner that finds one there
//! lets nobody write during a *grace period*, in which the holders find it.
//!
//! The exclusive lock is named by the generation and by the version at which it was granted. A commit therefore retires the
//! name. If a holder neither commits nor gives the lock back, it may still believe that it has it, so the next reservation
//! at that version gets a new generation. At most one claim is good, and the grace period ends with it.
//!
//! The holder of a predicate lock is asked to describe it, and it is checked anew. Nobody knows how many there are, so
//! the grace period then runs its time. If two claims exclude each other, one lock had ended before the other was granted.
//! The one that was confirmed later wins, whichever comes first, and so none is confirmed during the grace period.
//! One whose ids may have been used since it lapsed is not given back at all: see `lapses`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_format::{PageNo, Version};
use pagefold_history::IdLock;
use pagefold_protocol::rows::PredicateLock;
use pagefold_protocol::transaction::{AbortReason, Answer, HeldLock, LockName, SURELY_HELD};
use pagefold_protocol::{Handle, Refusal};
use pagefold_sequencer::{LONGEST_GAP, RESERVATION_TIMEOUT, Rejection, Sequencer, WriterId};

use super::delivery::MOST_LOADS;
use super::holders::Holder;
use super::lapses::id_lock;
use super::turns::{InMemory, moving, now};
use super::{Owner, Phase, State};
use crate::caller::Caller;

/// A holder may be silent for as long across a failover as under one owner.
const GRACE_PERIOD: Duration = RESERVATION_TIMEOUT;
/// It lasts at least this long after a page has had to be read for a claim, or the owner has been out of reach.
const GRACE_EXTENSION: Duration = Duration::from_millis(1500);
/// All claims together lengthen it by no more than this, whatever clients send.
const MOST_TIME_FOR_CLAIMS: Duration = Duration::from_secs(30);
/// Only so many gaps in the owner's own time lengthen it, so that a server that is always late still gets to the end.
const MOST_STALLS: usize = 8;
/// After this long without a reservation, the generation is removed, and a failover has no grace period.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// But no more often than this, since that and storing the next one each cost a write of the manifest.
const REMOVAL_INTERVAL: Duration = Duration::from_secs(10);
/// More than can have predicate locks at once.
const MOST_INVITED: usize = 4096;

/// Who could reclaim a reservation.
pub struct LockRecovery {
    /// `None` if a new one has to be stored before the next reservation is granted.
    generation: Option<u64>,
    /// The last exclusive lock, unless it was given back.
    last_grant: Option<Grant>,
    grace: Option<Grace>,
    /// Those who have been asked to describe their predicate locks.
    invited: HashMap<Caller, EarlierLock>,
    last_use: Instant,
    /// A version that no holder's commit comes after. `None` until a tick has found that there are no holders.
    holders_done_by: Option<Version>,
    next_removal: Instant,
}

#[derive(Clone, Copy)]
struct Grant {
    /// `None` if an earlier owner may have granted it.
    holder: Option<Caller>,
    version: Version,
}

/// What is known of a predicate lock from the last owner.
#[derive(Clone, Copy)]
pub struct EarlierLock {
    /// When an owner last said that it was held, by this one's clock.
    confirmed: Instant,
}

/// A grace period. It does not run out while no holder could reach the owner.
struct Grace {
    ends: Instant,
    /// When the owner was last known to be listening.
    checked: Instant,
    stalls: usize,
    /// By how much claims may still lengthen it.
    time_for_claims: Duration,
    /// When each predicate lock that has been given back was last confirmed, and its name if it has one.
    restored: HashMap<WriterId, (Instant, Option<IdLock>)>,
}

impl Grace {
    fn new(now: Instant) -> Self {
        Self {
            ends: now + GRACE_PERIOD,
            checked: now,
            stalls: 0,
            time_for_claims: MOST_TIME_FOR_CLAIMS,
            restored: HashMap::new(),
        }
    }

    fn extend(&mut self, now: Instant) {
        self.ends = self.ends.max(now + GRACE_EXTENSION);
    }

    fn is_over(&mut self, now: Instant) -> bool {
        if now > std::mem::replace(&mut self.checked, now) + LONGEST_GAP && self.stalls < MOST_STALLS {
            self.stalls += 1;
            self.extend(now);
        }
        now >= self.ends
    }
}

impl LockRecovery {
    /// For an owner that has found this in the manifest, and this newest version.
    pub fn new(generation: Option<u64>, head: Version, now: Instant) -> Self {
        Self {
            generation,
            last_grant: Some(Grant { holder: None, version: head }),
            grace: generation.map(|_| Grace::new(now)),
            invited: HashMap::new(),
            last_use: now,
            holders_done_by: None,
            next_removal: now,
        }
    }

    /// Whether all writers are to be kept out for a holder who may yet come. Once it has said no, it always does.
    pub fn is_in_grace(&mut self, now: Instant) -> bool {
        self.grace.take_if(|grace| grace.is_over(now));
        self.grace.is_some()
    }

    /// Whether it has yet to say no.
    pub fn has_grace(&self) -> bool {
        self.grace.is_some()
    }

    /// Leaves holders time to come, if it is not too late for that.
    pub fn extend_grace(&mut self, now: Instant) {
        self.grace.iter_mut().for_each(|grace| grace.extend(now));
    }

    /// Leaves time to read a page for a claim, unless claims have had all of theirs.
    fn extend_grace_for_claim(&mut self, now: Instant) {
        if self.is_in_grace(now)
            && let Some(grace) = &mut self.grace
        {
            let added =
                (now + GRACE_EXTENSION).saturating_duration_since(grace.ends).min(grace.time_for_claims);
            grace.ends += added;
            grace.time_for_claims -= added;
        }
    }

    /// A writer has said that it holds nothing any more.
    pub fn note_release(&mut self, caller: Caller) {
        self.last_grant.take_if(|grant| grant.holder == Some(caller));
    }

    /// Whether a caller's request for a predicate lock describes one that it has from the last owner.
    pub fn take_invitation(&mut self, caller: Caller) -> Option<EarlierLock> {
        self.invited.remove(&caller)
    }

    /// Of several claims by one caller, the weakest counts. Only its heartbeat knows how old its lock is.
    fn invite(&mut self, caller: Caller, claim: EarlierLock) {
        let known = self.invited.entry(caller).or_insert(claim);
        known.confirmed = known.confirmed.min(claim.confirmed);
    }

    fn is_last_name(&self, name: LockName) -> bool {
        self.generation == Some(name.generation)
            && self.last_grant.is_some_and(|grant| grant.version == name.version)
    }

    /// Whether this is the name of the lock that the grace period is for.
    fn accepts(&mut self, name: LockName, now: Instant) -> bool {
        self.is_in_grace(now) && self.is_last_name(name)
    }

    /// The writer that has the reservation which a caller claims, if that is the caller itself over an older link.
    fn earlier_self<T, C>(
        &self,
        caller: Caller,
        claim: HeldLock,
        sequencer: &Sequencer<T, C>,
        is_of_its_process: impl Fn(WriterId) -> bool,
    ) -> Option<WriterId> {
        let (new, reservations) = (WriterId::from(caller), &sequencer.validator().reservations);
        let is_named = |old: WriterId| match claim {
            HeldLock::Nothing => false,
            HeldLock::Predicate { .. } => reservations.has_predicate_lock(old),
            HeldLock::Exclusive(name) => {
                self.is_last_name(name)
                    && self.last_grant.and_then(|grant| grant.holder).map(WriterId::from) == Some(old)
            }
        };
        // Clients that have not introduced themselves all count as one process. Of those, only a random handle is proof enough while the older link still seems sound.
        let is_same = |old: WriterId| {
            old.handle == new.handle
                && is_of_its_process(old)
                && (old.handle >= Handle::LEAST_RANDOM || reservations.has_lost_link(old))
        };
        reservations.holders().find(|old| old.link < new.link && is_same(*old) && is_named(*old))
    }

    /// Notes a reservation that was granted at `version`, with its holder if it is the exclusive lock. Returns its
    /// generation, unless that has to be a new one.
    fn note_grant(&mut self, holder: Option<Caller>, version: Version, now: Instant) -> Option<u64> {
        let last = std::mem::replace(&mut self.last_grant, holder.map(|_| Grant { holder, version }));
        if last.is_some_and(|last| last.version == version && (holder.is_none() || last.holder != holder)) {
            self.generation = None;
        }
        self.note_use(now);
        self.generation
    }

    fn note_use(&mut self, now: Instant) {
        (self.last_use, self.holders_done_by) = (now, None);
    }

    fn note_reclaim(&mut self, caller: Caller, version: Version) {
        (self.last_grant, self.grace) = (Some(Grant { holder: Some(caller), version }), None);
    }
}

impl State {
    /// Whether some writer has a reservation that it could reclaim, or may have.
    pub(super) fn has_reclaimable_lock(&self) -> bool {
        self.lock_recovery.grace.is_some() || self.sequencer.has_reservations()
    }

    /// An owner that no longer serves has forgotten its holders. And a reservation ends as its commit is ordered, but its holder
    /// needs it back from the next owner until that commit is durable.
    fn grants_no_lock(&self) -> bool {
        self.phase == Phase::Serving
            && !self.has_reclaimable_lock()
            && self.lock_recovery.holders_done_by.is_some_and(|it| it <= self.sequencer.validator().saved())
    }
}

impl Owner {
    /// Makes the reservation that a caller was granted at `version` reclaimable, and returns the name that it has if it
    /// is the exclusive lock. `None` if it has been lost already.
    pub(super) async fn name_lock(
        &self,
        caller: Caller,
        version: Version,
    ) -> Result<Option<LockName>, Refusal> {
        let _alone = self.storing_generation.lock().await;
        let known = {
            let mut state = self.serving()?;
            if !state.sequencer.has_reservation(caller.into()) {
                return Ok(None);
            }
            let is_exclusive = !state.sequencer.validator().reservations.has_predicate_lock(caller.into());
            state.lock_recovery.note_grant(is_exclusive.then_some(caller), version, now())
        };
        let generation = known.unwrap_or_else(|| fastrand::u64(1..));
        if known.is_none() {
            self.history.set_lock_generation(Some(generation)).await.map_err(|error| self.failed(error))?;
            self.state.lock().lock_recovery.generation = Some(generation);
        }
        Ok(Some(LockName { generation, version }))
    }

    /// Whether a caller has been asked to describe its predicate lock.
    pub fn has_invited(&self, caller: Caller) -> bool {
        self.state.lock().lock_recovery.invited.contains_key(&caller)
    }

    /// Tells a holder whether it has its reservation, after giving it back if that is due. A large transaction that has none
    /// claims its trees in this way.
    pub(super) fn reclaim_lock(
        self: &Arc<Self>,
        caller: Caller,
        claim: HeldLock,
        holder: Holder,
    ) -> Result<Answer, Refusal> {
        let mut state = self.serving()?;
        let unconfirmed =
            if let HeldLock::Predicate { unconfirmed } = claim { Some(unconfirmed) } else { None };
        let has_returned = self.give_back(&mut state, caller, &holder, claim)?;
        let State { sequencer, lock_recovery, holders, .. } = &mut *state;
        let is_held = sequencer.has_reservation(caller.into());
        if !is_held
            && let Some(unconfirmed) = unconfirmed
            && lock_recovery.is_in_grace(now())
            && lock_recovery.invited.len() < MOST_INVITED
        {
            let confirmed = now().checked_sub(unconfirmed).ok_or_else(in_grace)?;
            lock_recovery.invite(caller, EarlierLock { confirmed });
            return Ok(Answer::NotSaved(self.history.epoch()));
        }
        let may_be_displaced = is_held && unconfirmed.is_some() && lock_recovery.is_in_grace(now());
        if is_held {
            holders.note(caller, holder);
        }
        if claim == HeldLock::Nothing {
            sequencer.claim_protection(caller.into(), now());
            self.proceed(state);
        } else if has_returned {
            self.proceed(state);
            tracing::info!(database = %self.ownership.listing.name, "a writer has reclaimed its lock");
        }
        // This is also how a holder learns that its owner has been replaced.
        self.lease.check()?;
        if may_be_displaced { Err(in_grace()) } else { Ok(Answer::Reserved(is_held)) }
    }

    /// Gives a caller what it had over an older link, or the exclusive lock that it had from the last owner. Says
    /// whether there was either.
    fn give_back(
        &self,
        state: &mut State,
        caller: Caller,
        holder: &Holder,
        claim: HeldLock,
    ) -> Result<bool, Refusal> {
        let (State { sequencer, lock_recovery, holders, lapses, .. }, past) = (state, InMemory(self));
        let is_own = |old| holders.process_of(old) == holder.process;
        if let Some(old) = lock_recovery.earlier_self(caller, claim, sequencer, is_own) {
            sequencer.transfer_reservation(old, caller.into(), &past, now());
            if let Some(Grace { restored, .. }) = &mut lock_recovery.grace
                && let Some(confirmed) = restored.remove(&old)
            {
                restored.insert(caller.into(), confirmed);
            }
        } else if let HeldLock::Exclusive(name) = claim
            && lock_recovery.accepts(name, now())
        {
            sequencer.restore_lock(caller.into(), &past, now()).map_err(|_| moving())?;
            lapses.forget_restored();
        } else {
            return Ok(false);
        }
        if let HeldLock::Exclusive(name) = claim {
            lock_recovery.note_reclaim(caller, name.version);
        }
        Ok(true)
    }

    /// Lets the grace period run out, and starts to remove the generation if no reservation has been out for a while.
    pub(super) fn tick_lock_recovery(self: &Arc<Self>, state: &mut State) {
        // Its holders have been told to look for another owner, and may not come back before it is well again.
        if self.lease.fitness().is_err() {
            state.sequencer.excuse_holders(now());
            state.lock_recovery.extend_grace(now());
        }
        if state.lock_recovery.is_in_grace(now()) || state.sequencer.has_reservations() {
            return state.lock_recovery.note_use(now());
        }
        state.lock_recovery.holders_done_by.get_or_insert(state.sequencer.validator().head());
        if !state.grants_no_lock() {
            return;
        }
        let LockRecovery { last_use, next_removal, .. } = &mut state.lock_recovery;
        if now() >= (*last_use + IDLE_TIMEOUT).max(*next_removal) && self.history.lock_generation().is_some()
        {
            *next_removal = now() + REMOVAL_INTERVAL;
            let owner = self.clone();
            tokio::spawn(async move { owner.remove_lock_generation(State::grants_no_lock).await });
        }
    }

    /// Spares the next owner its grace period, if `is_safe`. A failure costs only that time.
    pub(super) async fn remove_lock_generation(&self, is_safe: impl FnOnce(&State) -> bool) {
        // An owner with no grace period would not know that it has to record the earlier owners' locks as lapsed.
        self.store_lapses().await;
        let _alone = self.storing_generation.lock().await;
        {
            let mut state = self.state.lock();
            if self.history.lock_generation().is_none() || !is_safe(&state) || state.has_unstored_lapses() {
                return;
            }
            state.lock_recovery.generation = None;
        }
        let _ = self.history.set_lock_generation(None).await;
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
                self.owner.state.lock().lock_recovery.extend_grace_for_claim(now());
            }
            self.owner.history.versions().read(page, head).await.map_err(|error| self.owner.failed(error))
        };
        // It has read no other page as a page, and this owner may not know what has changed since its snapshot.
        if load(PageNo::FIRST).await?.is_some_and(|first| first.written <= wanted.snapshot) {
            wanted.snapshot = head;
        }
        for _ in 0..MOST_LOADS {
            match self.try_to_restore(&wanted)? {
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

    fn try_to_restore(&self, wanted: &PredicateLock) -> Result<Result<(), Rejection>, Refusal> {
        let mut state = self.owner.serving()?;
        // Or a lock that has timed out in this grace period would be struck off after it has come back.
        state.has_unstored_lapses();
        let State { sequencer, lock_recovery, holders, lapses, .. } = &mut *state;
        let is_in_grace = lock_recovery.is_in_grace(now());
        let Some(Grace { restored, .. }) = lock_recovery.grace.as_mut().filter(|_| is_in_grace) else {
            return Ok(Err(Rejection::Unreservable));
        };
        restored.retain(|holder, _| sequencer.has_reservation(*holder));
        loop {
            match sequencer.restore_predicate_lock(self.caller.into(), wanted, &InMemory(self.owner), now()) {
                Ok(()) => break,
                Err(Rejection::Reserved(other))
                    if restored
                        .get(&other)
                        .is_some_and(|(theirs, _)| *theirs + SURELY_HELD < self.claim.confirmed) =>
                {
                    restored.remove(&other).and_then(|(_, lock)| lock).inspect(|it| lapses.note_lapsed(*it));
                    sequencer.end(other, None, now());
                }
                Err(rejection) => return Ok(Err(rejection)),
            }
        }
        let lock =
            id_lock(self.caller.into(), &wanted.rows.max_rowids).inspect(|it| lapses.note_restored(*it));
        restored.insert(self.caller.into(), (self.claim.confirmed, lock));
        holders.note(self.caller, self.holder.clone());
        Ok(Ok(()))
    }
}

pub fn in_grace() -> Refusal {
    Refusal::AwaitingHolder
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::caller::PeerId;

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
        let mut late = after_failover();
        for second in 1..=GRACE_PERIOD.as_secs() {
            let time = Duration::from_secs(second);
            assert_eq!(late.accepts(NAME, now() + time), time < GRACE_PERIOD);
        }
        assert!(recovery.accepts(NAME, now()));
        recovery.note_reclaim(caller(1), HEAD);
        assert!(!recovery.accepts(NAME, now()) && !recovery.is_in_grace(now()));
    }

    #[test]
    fn a_grace_period_outlasts_a_pause_of_its_owner() {
        assert!(after_failover().accepts(NAME, now() + 2 * GRACE_PERIOD));
    }

    #[test]
    fn claims_lengthen_a_grace_period_only_so_far() {
        let (start, longest) = (now(), GRACE_PERIOD + MOST_TIME_FOR_CLAIMS);
        let mut recovery = LockRecovery::new(Some(NAME.generation), HEAD, start);
        for time in (0..2 * longest.as_secs()).map(Duration::from_secs) {
            recovery.extend_grace_for_claim(start + time);
            assert_eq!(recovery.is_in_grace(start + time), time < longest);
        }
    }

    #[test]
    fn a_predicate_lock_retires_the_name_of_a_lock_that_has_lapsed() {
        let mut recovery = after_failover();
        assert_eq!(recovery.note_grant(Some(caller(1)), Version(6), now()), Some(7));
        assert_eq!(recovery.note_grant(None, Version(6), now()), None);
    }

    #[test]
    fn a_database_without_locks_has_no_grace_period() {
        assert!(!LockRecovery::new(None, HEAD, now()).is_in_grace(now()));
    }

    #[test]
    fn a_generation_lasts_while_each_holder_commits_or_gives_the_lock_back() {
        let mut recovery = after_failover();
        assert_eq!(recovery.note_grant(Some(caller(1)), Version(6), now()), Some(7));
        assert_eq!(recovery.note_grant(Some(caller(2)), Version(7), now()), Some(7));
        recovery.note_release(caller(2));
        assert_eq!(recovery.note_grant(Some(caller(3)), Version(7), now()), Some(7));
        recovery.note_release(caller(2));
        assert_eq!(recovery.note_grant(Some(caller(4)), Version(7), now()), None);
    }

    #[test]
    fn a_holder_that_missed_the_grace_period_loses_its_name() {
        assert_eq!(after_failover().note_grant(Some(caller(1)), HEAD, now()), None);
    }
}
