//! Keeping reservations through a new link or a failover, with no durable write for each transaction.
//!
//! A holder *reclaims* its reservation over each new link. An owner that has it under an earlier link moves it. `names` says which
//! hold is meant, and `courses` which link is the earlier.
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
use std::time::{Duration, Instant};

use pagefold_format::Version;
use pagefold_history::IdLock;
use pagefold_protocol::Refusal;
use pagefold_protocol::rows::PredicateLock;
use pagefold_protocol::transaction::{CourseNo, HeldLock, LockName, SURELY_HELD};
use pagefold_sequencer::{LONGEST_GAP, RESERVATION_TIMEOUT, Rejection, Sequencer, WriterId};

use super::courses::{Courses, LinkOrder};
use super::{Holder, Phase, Question, State, Visit, id_lock};
use crate::access::caller::Caller;
use crate::owner::turns::{InMemory, moving};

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
    /// Whether the status has yet to learn who those are.
    has_changed_invitations: bool,
    last_use: Instant,
    /// A version that no holder's commit comes after. `None` until a tick has found that there are no holders.
    holders_done_by: Option<Version>,
    next_removal: Instant,
    courses: Courses,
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
            has_changed_invitations: false,
            last_use: now,
            holders_done_by: None,
            next_removal: now,
            courses: Courses::default(),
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
    pub fn extend_grace_for_claim(&mut self, now: Instant) {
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
    pub fn note_release(&mut self, id: WriterId) {
        self.last_grant.take_if(|grant| grant.holder.map(WriterId::from) == Some(id));
    }

    /// A writer's reservation has gone to another link.
    pub fn note_transfer(&mut self, old: WriterId, new: Caller) {
        if let Some(Grant { holder: Some(holder), .. }) = &mut self.last_grant
            && WriterId::from(*holder) == old
        {
            *holder = new;
        }
        if let Some(Grace { restored, .. }) = &mut self.grace
            && let Some(confirmed) = restored.remove(&old)
        {
            restored.insert(new.into(), confirmed);
        }
    }

    pub fn note_stored(&mut self, generation: u64) {
        self.generation = Some(generation);
    }

    /// Who has been invited, if that has changed since the last call.
    pub fn changed_invitations(&mut self) -> Option<impl Iterator<Item = Caller>> {
        std::mem::take(&mut self.has_changed_invitations).then(|| self.invited.keys().copied())
    }

    /// Of several claims by one caller, the weakest counts. Only its heartbeat knows how old its lock is.
    fn invite(&mut self, caller: Caller, claim: EarlierLock) {
        self.has_changed_invitations = true;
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

    /// Whether a claim is for the kind of reservation that a writer has, and for its very lock if that is the exclusive one.
    fn is_claim_to<T, C>(&self, claim: HeldLock, holder: WriterId, sequencer: &Sequencer<T, C>) -> bool {
        match claim {
            HeldLock::Nothing => false,
            HeldLock::Predicate { .. } => sequencer.validator().reservations.has_predicate_lock(holder),
            HeldLock::Exclusive(name) | HeldLock::Endable(name, _) => {
                self.is_last_name(name)
                    && self.last_grant.and_then(|grant| grant.holder).map(WriterId::from) == Some(holder)
            }
        }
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

/// Are all writers kept out for a holder who may yet come?
pub struct IsInGrace;

impl Question for IsInGrace {
    type Answer = bool;

    fn answer(self, visit: &mut Visit) -> bool {
        visit.state.lock_recovery.is_in_grace(visit.now)
    }
}

/// Does a caller's request for a predicate lock describe one that it has from the last owner?
pub struct TakeInvitation(pub Caller);

impl Question for TakeInvitation {
    type Answer = Option<EarlierLock>;

    fn answer(self, visit: &mut Visit) -> Option<EarlierLock> {
        let recovery = &mut visit.state.lock_recovery;
        recovery.has_changed_invitations = true;
        recovery.invited.remove(&self.0)
    }
}

/// Notes the reservation that a caller was granted at a version, so that it can be reclaimed. Under which generation?
pub struct NoteGrant(pub Caller, pub Version);

pub enum Naming {
    /// The reservation has ended already.
    Lost,
    Under(u64),
    /// A new generation has to be stored first.
    Anew,
}

impl Question for NoteGrant {
    type Answer = Result<Naming, Refusal>;

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        let (Self(caller, version), state) = (self, visit.state.serving()?);
        if !state.sequencer.has_reservation(caller.into()) {
            return Ok(Naming::Lost);
        }
        let is_exclusive = !state.sequencer.validator().reservations.has_predicate_lock(caller.into());
        let known = state.lock_recovery.note_grant(is_exclusive.then_some(caller), version, visit.now);
        Ok(known.map_or(Naming::Anew, Naming::Under))
    }
}

/// May the generation be removed from the manifest? If so, the next reservation gets a new one.
pub struct RetireGeneration(pub Occasion);

#[derive(Clone, Copy)]
pub enum Occasion {
    Idle,
    /// The owner has drained, and knows whether a holder may come to the next.
    Leaving {
        has_holder: bool,
    },
}

impl Question for RetireGeneration {
    type Answer = bool;

    fn answer(self, Visit { state, owner, .. }: &mut Visit) -> bool {
        let is_safe = match self.0 {
            Occasion::Idle => state.grants_no_lock(),
            Occasion::Leaving { has_holder } => !has_holder && state.phase == Phase::Draining,
        };
        if owner.history.lock_generation().is_none() || !is_safe || state.has_unstored_lapses() {
            return false;
        }
        state.lock_recovery.generation = None;
        true
    }
}

/// Has a holder its reservation, once that has been given back if it is due? A large transaction that has none claims its
/// trees in this way.
pub struct Reclaim {
    pub caller: Caller,
    pub claim: HeldLock,
    pub course: Option<CourseNo>,
    pub holder: Holder,
}

pub enum Reclaimed {
    /// It is to describe its predicate lock.
    Invited,
    /// It has its predicate lock, but another claim may yet displace that.
    Provisional,
    Held,
    NotHeld,
    /// An operator wants its hold ended, be that one which has lapsed.
    ToEnd,
}

impl Question for Reclaim {
    /// With whether anything has been given back.
    type Answer = Result<(Reclaimed, bool), Refusal>;

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        let (Self { caller, claim, course, holder }, now) = (self, visit.now);
        visit.state.serving()?;
        let unconfirmed =
            if let HeldLock::Predicate { unconfirmed } = claim { Some(unconfirmed) } else { None };
        let name = holder.name(caller.handle);
        if !visit.advance_to(name) {
            return Ok((Reclaimed::NotHeld, false));
        }
        let order = visit.state.lock_recovery.courses.note(name.connection, caller.peer, course, now);
        let has_returned = visit.give_back(caller, order, &holder, claim)?;
        let is_held = visit.state.has_hold(caller, name);
        let is_to_end = matches!(claim, HeldLock::Endable(..)) && visit.state.passes_order_on(caller, name);
        let State { sequencer, lock_recovery, holders, .. } = &mut *visit.state;
        if !is_held
            && let Some(unconfirmed) = unconfirmed
            && lock_recovery.is_in_grace(now)
            && lock_recovery.invited.len() < MOST_INVITED
        {
            let confirmed = now.checked_sub(unconfirmed).ok_or_else(in_grace)?;
            lock_recovery.invite(caller, EarlierLock { confirmed });
            return Ok((Reclaimed::Invited, false));
        }
        let outcome = match is_held {
            _ if is_to_end => Reclaimed::ToEnd,
            true if unconfirmed.is_some() && lock_recovery.is_in_grace(now) => Reclaimed::Provisional,
            true => Reclaimed::Held,
            false => Reclaimed::NotHeld,
        };
        if is_held {
            // Its holder takes this answer to be good for `SURELY_HELD`.
            sequencer.renew(caller.into(), now);
            holders.note_return(caller, holder, now);
        }
        if claim == HeldLock::Nothing && order != LinkOrder::Left {
            if order == LinkOrder::Latest {
                sequencer.follow_to_any_link(caller.into(), now);
            }
            sequencer.claim_protection(caller.into(), now);
        }
        if claim == HeldLock::Nothing || has_returned {
            visit.proceed();
        }
        Ok((outcome, has_returned))
    }
}

/// Gives a caller the predicate lock that it had from the last owner, if its statement is still valid.
pub struct RestorePredicateLock<'a> {
    pub caller: Caller,
    pub claim: EarlierLock,
    pub holder: Holder,
    pub wanted: &'a PredicateLock,
}

impl Question for RestorePredicateLock<'_> {
    type Answer = Result<Result<(), Rejection>, Refusal>;

    fn answer(self, visit: &mut Visit) -> Self::Answer {
        let state = visit.state.serving()?;
        // Or a lock that has timed out in this grace period would be struck off after it has come back.
        state.has_unstored_lapses();
        let State { sequencer, lock_recovery, holders, lapses, .. } = &mut *state;
        let is_in_grace = lock_recovery.is_in_grace(visit.now);
        let Some(Grace { restored, .. }) = lock_recovery.grace.as_mut().filter(|_| is_in_grace) else {
            return Ok(Err(Rejection::Unreservable));
        };
        restored.retain(|holder, _| sequencer.has_reservation(*holder));
        loop {
            match sequencer.restore_predicate_lock(
                self.caller.into(),
                self.wanted,
                &InMemory(visit.owner),
                visit.now,
            ) {
                Ok(()) => break,
                Err(Rejection::Reserved(other))
                    if restored
                        .get(&other)
                        .is_some_and(|(theirs, _)| *theirs + SURELY_HELD < self.claim.confirmed) =>
                {
                    restored.remove(&other).and_then(|(_, lock)| lock).inspect(|it| lapses.note_lapsed(*it));
                    sequencer.end(other, None, visit.now);
                }
                Err(rejection) => return Ok(Err(rejection)),
            }
        }
        let lock =
            id_lock(self.caller.into(), &self.wanted.rows.max_rowids).inspect(|it| lapses.note_restored(*it));
        restored.insert(self.caller.into(), (self.claim.confirmed, lock));
        holders.note(self.caller, self.holder, visit.now);
        Ok(Ok(()))
    }
}

impl Visit<'_> {
    /// Gives a caller what it had over an older link, or the exclusive lock that it had from the last owner. Says
    /// whether there was either.
    fn give_back(
        &mut self,
        caller: Caller,
        order: LinkOrder,
        holder: &Holder,
        claim: HeldLock,
    ) -> Result<bool, Refusal> {
        if let Some(old) = self.state.find_hold(holder.name(caller.handle))
            && order.follows(old.link, caller.peer.0)
            && self.state.may_move(old)
            && self.state.lock_recovery.is_claim_to(claim, old, &self.state.sequencer)
        {
            self.move_hold(old, caller);
            return Ok(true);
        }
        let State { sequencer, lock_recovery, holders, lapses, .. } = &mut *self.state;
        match claim {
            HeldLock::Exclusive(name) | HeldLock::Endable(name, _)
                if lock_recovery.accepts(name, self.now) =>
            {
                sequencer
                    .restore_lock(caller.into(), &InMemory(self.owner), self.now)
                    .map_err(|_| moving())?;
                lapses.forget_restored();
                lock_recovery.note_reclaim(caller, name.version);
                holders.note(caller, holder.clone(), self.now);
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    /// Lets the grace period run out, and has the generation removed if no reservation has been out for a while.
    pub(super) fn tick_lock_recovery(&mut self) {
        let (state, now) = (&mut *self.state, self.now);
        // Its holders have been told to look for another owner, and may not come back before it is well again.
        if self.owner.lease.fitness().is_err() {
            state.sequencer.excuse_holders(now);
            state.lock_recovery.extend_grace(now);
        }
        if state.lock_recovery.is_in_grace(now) || state.sequencer.has_reservations() {
            return state.lock_recovery.note_use(now);
        }
        state.lock_recovery.holders_done_by.get_or_insert(state.sequencer.validator().head());
        if !state.grants_no_lock() {
            return;
        }
        let LockRecovery { last_use, next_removal, .. } = &mut state.lock_recovery;
        if now >= (*last_use + IDLE_TIMEOUT).max(*next_removal)
            && self.owner.history.lock_generation().is_some()
        {
            *next_removal = now + REMOVAL_INTERVAL;
            self.decided.wakes.remove_generation = true;
        }
    }
}

pub fn in_grace() -> Refusal {
    Refusal::AwaitingHolder
}

#[cfg(test)]
mod tests {
    use pagefold_protocol::Handle;

    use super::*;
    use crate::access::caller::PeerId;
    use crate::owner::turns::now;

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
        recovery.note_release(caller(2).into());
        assert_eq!(recovery.note_grant(Some(caller(3)), Version(7), now()), Some(7));
        recovery.note_release(caller(2).into());
        assert_eq!(recovery.note_grant(Some(caller(4)), Version(7), now()), None);
    }

    #[test]
    fn a_holder_that_missed_the_grace_period_loses_its_name() {
        assert_eq!(after_failover().note_grant(Some(caller(1)), HEAD, now()), None);
    }
}
