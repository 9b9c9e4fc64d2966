//! Orders one database's commits. It does no I/O and reads no clock: requests and the time go in, and
//! answers come out.
//!
//! The [`Validator`] decides what may commit. `scheduling` decides who goes when, so that little is refused.
//! Validation is a crate of its own, and so can know nothing of scheduling; scheduling only borrows its ways to compare ranges. They meet here.

mod acquisition;
mod commit;
mod handover;
mod passing;
mod protection;
mod scheduling;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::btree::Node;
use pagefold_format::{PageNo, PageSet, Version};
use pagefold_protocol::protection::Protection;
use pagefold_protocol::rows::{GrantedLocks, MaxRowid, PredicateLock};
pub use pagefold_protocol::transaction::Position;
use pagefold_protocol::transaction::{AbortReason, AdvisoryLock, LockHints, TreeReport, Want, WriterHints};

pub use self::acquisition::Acquisition;
pub use self::handover::Handover;
use self::scheduling::tuning::exclusive::FEW_READS;
use self::scheduling::{Class, Interference, Prospect, Scheduler};
pub use self::scheduling::{DatabaseLock, Gauges};
pub use pagefold_validator::{
    Effects, LONGEST_GAP, MOST_EDITED_BYTES, OrderedPages, Past, Precheck, Proposal, RESERVATION_TIMEOUT,
    Rejection, Repairs, Rewrite, Validator, WriterId, check_ranges,
};

use pagefold_validator::PredicateSet;

/// How many changed pages the validator remembers while there are writers, and how many in between.
const BUSY_MEMORY: usize = 128 * 1024;
const IDLE_MEMORY: usize = 512;

/// Something that a writer may have to wait for.
#[derive(Debug)]
pub enum Request<C = ()> {
    /// To start a transaction.
    Begin(WriterHints),
    /// To go on with one.
    AdvisoryLock {
        /// What it wants, and what it has read.
        advisory_lock: AdvisoryLock,
        /// Whether it wants a leaf.
        is_leaf: bool,
    },
    /// To run a statement whose keys are known.
    Acquire(Box<Acquisition>),
    /// To run a statement that must not meet a conflict.
    PredicateLock(Box<PredicateLock>),
    /// For the exclusive lock, with which to start a transaction or to go on with one.
    Lock(Option<Position>),
    /// The same, for one statement that writes only the trees with these roots.
    LockFor(PageSet),
    /// To turn a predicate lock into one that keeps all other commits out.
    ConvertLock,
    /// To have other commits keep out of its trees.
    Protect(Box<Protection>),
    /// To finish a transaction. The `C` comes back if it is to be saved.
    Commit(Box<Proposal>, C),
}

impl<C> Request<C> {
    /// The snapshot of the transaction that wants to go on with this request.
    pub fn running_snapshot(&self) -> Option<Version> {
        match self {
            Self::AdvisoryLock { advisory_lock, .. } => Some(advisory_lock.snapshot),
            Self::Acquire(acquisition) => Some(acquisition.position.snapshot),
            Self::PredicateLock(wanted) => Some(wanted.snapshot),
            Self::Protect(wanted) => Some(wanted.snapshot),
            Self::Lock(position) => position.as_ref().map(|position| position.snapshot),
            Self::Begin(_) | Self::LockFor(_) | Self::ConvertLock | Self::Commit(..) => None,
        }
    }

    fn is_for_reservation(&self) -> bool {
        matches!(self, Self::Lock(_) | Self::LockFor(_) | Self::PredicateLock(_))
    }
}

/// The answer to a [`Request`].
#[derive(Debug)]
pub enum Answer<C = ()> {
    /// Start at the saved version.
    Begin(Option<LockHints>),
    /// Go on.
    Proceed {
        /// What the writer wanted.
        want: Want,
        /// The snapshot that it had.
        from: Version,
        /// The same, or the saved version.
        to: Version,
    },
    /// Run the statement.
    Acquired {
        /// The newest snapshot that its pages allow. Its ranges are yet to be checked there.
        newest: Version,
        /// Its rowid allocations, and whether it has waited.
        grant: GrantedLocks,
    },
    /// Run it: it is valid, and will be kept so.
    PredicateLocked,
    /// Go on at the saved version. Nobody else commits meanwhile.
    Locked,
    /// No reservation is granted for now. Ask again later, and perhaps elsewhere.
    Suspended,
    /// Its turn for a reservation has come, but it has fallen silent. If it is still there, it is to ask again.
    PassedOver,
    /// Bring this page of the saved version into the [`Past`], and then submit the request again.
    Missing(PageNo, Request<C>),
    /// The commit's turn has come, but its caller has no room to save it. It may be submitted again.
    NoRoom,
    /// It would have to wait, and its caller has no room for that. It may be submitted again.
    CannotWait,
    /// Another has converted its lock. This holder keeps its own, and is to ask again. If it waited here, it would
    /// keep memory that the other may need.
    BehindConverter,
    /// Make this durable, and then call [`Sequencer::saved`].
    Save {
        /// What it does.
        effects: Effects,
        /// Whether many are queueing for one of its pages.
        is_awaited: bool,
        /// What came with the request.
        cargo: C,
    },
    /// The transaction can't commit.
    Lost(AbortReason),
    /// The commit makes no sense.
    Malformed(&'static str),
    /// The commit would grow the file past this many bytes.
    TooLarge(u64),
}

/// One database's validator and scheduler, and the requests that wait on them. A `T` says whom to answer.
pub struct Sequencer<T, C = ()> {
    validator: Validator,
    scheduler: Scheduler,
    waiting: HashMap<WriterId, (Request<C>, T)>,
    decided: VecDeque<(T, Answer<C>)>,
    /// Whether the last commit had reserved bytes, and so pages that can't be renumbered.
    is_opaque: bool,
    /// How long the holder of a reservation may be silent.
    reservation_timeout: Duration,
    /// The numbers that writers have been given for their new pages.
    set_aside: Vec<(WriterId, PageSet)>,
}

impl<T, C> Sequencer<T, C> {
    /// Starts with nobody writing. A writer that is silent for `lease` loses its turns.
    pub fn new(validator: Validator, lease: Duration) -> Self {
        Self {
            validator,
            scheduler: Scheduler::new(lease),
            waiting: HashMap::default(),
            decided: VecDeque::new(),
            is_opaque: false,
            reservation_timeout: lease.max(RESERVATION_TIMEOUT),
            set_aside: Vec::new(),
        }
    }

    /// Treats even a lone writer as a concurrent one, so that tests reach what only such writers do.
    pub fn always_expect_other_writers(&mut self) {
        self.scheduler.always_expect_other_writers();
    }

    /// Has the scheduler often answer at random, so that tests can show that no promise rests on it.
    pub fn schedule_at_random(&mut self, seed: u64) {
        self.scheduler.answer_at_random(seed);
    }

    /// What has been ordered so far.
    pub fn validator(&self) -> &Validator {
        &self.validator
    }

    /// Takes a request. Each gets exactly one answer from [`Sequencer::poll`], now or later.
    pub fn submit(
        &mut self,
        id: WriterId,
        mut request: Request<C>,
        token: T,
        past: &impl Past,
        now: Instant,
    ) {
        self.withdraw(id, now);
        self.follow_to_link(id, now);
        match &request {
            // Either is the start of something new, which must not rest on what was reserved for the old.
            Request::Begin(_) | Request::Lock(_) | Request::LockFor(_) => {
                self.validator.reservations.release(id)
            }
            _ => self.validator.reservations.renew(id, now),
        }
        self.scheduler.note_request(id, now);
        match &mut request {
            Request::Begin(WriterHints { tentative: true, .. }) => {
                self.scheduler.start_afresh(id, now);
                let answer = Answer::Begin(self.lock_hints(id, now));
                return self.decided.push_back((token, answer));
            }
            Request::Begin(writer_hints) => self.scheduler.begin(id, *writer_hints, now),
            // It would wait in vain.
            Request::Lock(Some(position))
                if let Err(stale) = self.validator.check_move_to_head(position, past) =>
            {
                self.scheduler.expect_other_writers(now);
                let answer = self.reject(id, stale, now);
                return self.decided.push_back((token, answer));
            }
            Request::Lock(Some(_)) if self.scheduler.keep_turn_for_lock(id, now) => {}
            Request::Lock(_) => self.scheduler.queue_for_lock(id, now),
            Request::LockFor(roots) => {
                self.scheduler.queue_for_lock(id, now);
                self.scheduler.foretell(id, roots.iter().map(PageNo));
            }
            Request::Commit(proposal, _) => {
                self.scheduler.ask_to_commit(id, now);
                proposal
                    .rows
                    .ranges
                    .first()
                    .inspect(|read| self.scheduler.classify(id, Class::Rows(read.tree.root), now));
            }
            // Others wait for a reservation's holder whatever it waits for, so it must not wait at all.
            Request::AdvisoryLock { advisory_lock, .. } if self.has_reservation(id) => {
                let answer = Answer::Proceed {
                    want: advisory_lock.want,
                    from: advisory_lock.snapshot,
                    to: advisory_lock.snapshot,
                };
                return self.decided.push_back((token, answer));
            }
            Request::Protect(wanted) if self.has_reservation(id) => {
                let answer =
                    Answer::Proceed { want: Want::Protection, from: wanted.snapshot, to: wanted.snapshot };
                return self.decided.push_back((token, answer));
            }
            Request::Protect(wanted) => self.ask_for_protection(id, wanted, now),
            Request::Acquire(acquisition) if self.has_reservation(id) => {
                let answer = Answer::Acquired {
                    newest: acquisition.position.snapshot,
                    grant: GrantedLocks::default(),
                };
                return self.decided.push_back((token, answer));
            }
            Request::Acquire(acquisition) => match (acquisition.class, acquisition.position.losses) {
                (Some(class), losses) if acquisition.is_first => {
                    acquisition.has_awaited_permit |=
                        self.scheduler.admit(id, Class::Rows(class), losses, now)
                }
                (class, losses) => {
                    self.scheduler.enrol(id, losses, now);
                    class.inspect(|class| self.scheduler.classify(id, Class::Rows(*class), now));
                    self.scheduler.lock_earlier_reads(id, std::mem::take(&mut acquisition.earlier_reads));
                }
            },
            Request::PredicateLock(_) | Request::ConvertLock => self.scheduler.enrol(id, 0, now),
            Request::AdvisoryLock { advisory_lock, is_leaf } => match advisory_lock.want {
                Want::Admission => {
                    _ = self.scheduler.admit(id, Class::Pages(advisory_lock.class), advisory_lock.losses, now)
                }
                // It would only keep others waiting.
                _ if let Err(reason) = self.snapshot_for(advisory_lock, *is_leaf, past) => {
                    self.scheduler.lose(id, reason.page().unwrap_or(PageNo::FIRST), now);
                    return self.decided.push_back((token, Answer::Lost(reason)));
                }
                Want::Page { route, .. } => {
                    let AdvisoryLock { class, losses, ref reads, ceiling, .. } = *advisory_lock;
                    // Many may have begun at once, before their class was known to be crowded.
                    match !self.scheduler.has_asked_for_pages(id) && self.can_afford_to_wait(reads, ceiling) {
                        true => _ = self.scheduler.admit(id, Class::Pages(class), losses, now),
                        false => self.scheduler.enrol(id, losses, now),
                    }
                    self.scheduler.approach_page(id, class, losses, route, *is_leaf, now)
                }
                Want::Protection if self.can_afford_to_wait(&advisory_lock.reads, advisory_lock.ceiling) => {
                    self.scheduler.protect_after_drain(id, advisory_lock.losses, now)
                }
                Want::Protection => self.scheduler.protect(id, advisory_lock.losses, now),
            },
        }
        if request.is_for_reservation() {
            self.scheduler.note_heartbeat(id, now);
        }
        self.waiting.insert(id, (request, token));
    }

    /// The next answer that is due. Call it until there is none, after every other call.
    pub fn poll(&mut self, past: &impl Past, now: Instant) -> Option<(T, Answer<C>)> {
        self.poll_while(past, now, || true, |_| true)
    }

    /// The same, but it asks before it judges each request whether there is time for that. Thousands may be due at
    /// once. If it stops early, [`Sequencer::is_behind`] says so. And it asks for room before it orders a commit.
    pub fn poll_while(
        &mut self,
        past: &impl Past,
        now: Instant,
        mut has_time: impl FnMut() -> bool,
        mut find_room: impl FnMut(&mut T) -> bool,
    ) -> Option<(T, Answer<C>)> {
        while self.scheduler.has_ready()
            && has_time()
            && let Some(id) = self.scheduler.next_ready()
        {
            let Some((request, mut token)) = self.waiting.remove(&id) else { continue };
            match self.answer(id, request, || find_room(&mut token), past, now) {
                Ok(answer) => return Some((token, answer)),
                Err(request) => drop(self.waiting.insert(id, (request, token))),
            }
        }
        self.decided.pop_front()
    }

    /// Whether there are requests to judge, for which [`Sequencer::poll_while`] had no time.
    pub fn is_behind(&self) -> bool {
        self.scheduler.has_ready()
    }

    /// Whether a writer has been promised that its commit will meet no conflict.
    pub fn has_reservation(&self, id: WriterId) -> bool {
        self.validator.reservations.is_held_by(id)
    }

    /// Gives a writer the exclusive lock that it had from the last owner, before any other has been let in. It fails
    /// while reservations are suspended.
    pub fn restore_lock(&mut self, id: WriterId, past: &impl Past, now: Instant) -> Result<(), Rejection> {
        // The last owner had none beside it, so a predicate lock that has been claimed was one that had lapsed.
        self.scheduler.reserved_writers().into_iter().for_each(|other| self.end(other, None, now));
        // Nor may it wait for anybody. A large transaction locks its trees anew.
        Vec::from_iter(self.scheduler.large_writers()).into_iter().for_each(|other| self.release(other, now));
        self.validator.lock(id, None, past, now)?;
        self.scheduler.queue_for_lock(id, now);
        self.scheduler.enter(id, now);
        self.scheduler.note_reservation(id, now);
        Ok(())
    }

    /// The same for a predicate lock, which is checked anew.
    pub fn restore_predicate_lock(
        &mut self,
        id: WriterId,
        wanted: &PredicateLock,
        past: &impl Past,
        now: Instant,
    ) -> Result<(), Rejection> {
        self.validator.restore_predicate_lock(id, wanted, past, now)?;
        self.scheduler.note_reservation(id, now);
        Ok(())
    }

    /// Moves a reservation to the link over which its holder has come back. What that has asked for over the old link
    /// is abandoned, and what it has asked for over the new one no longer waits for itself.
    pub fn transfer_reservation(&mut self, old: WriterId, new: WriterId, past: &impl Past, now: Instant) {
        self.validator.reservations.transfer(old, new, now);
        self.scheduler.transfer_reservation(old, new, now);
        self.withdraw(old, now);
        if let Some((request, token)) = self.waiting.remove(&new) {
            self.submit(new, request, token, past, now);
        }
    }

    /// The holder of the exclusive lock gives it up, and `successor` is the next to get it if its running transaction asks
    /// soon. From any other writer this is ignored.
    ///
    /// A commit ends the lock, so writers that pass it round keep others out only as one that keeps it does.
    pub fn pass_lock(&mut self, holder: WriterId, successor: WriterId, now: Instant) {
        if !self.has_reservation(holder) || !self.scheduler.is_sole(holder) {
            return;
        }
        self.end(holder, None, now);
        if !self.waiting.contains_key(&successor) {
            self.scheduler.protect_successor(successor, now);
        }
    }

    /// Counts nobody's silence so far, for an owner that its clients may have left for a while.
    pub fn excuse_holders(&mut self, now: Instant) {
        self.validator.reservations.excuse_all(now);
        self.scheduler.excuse_large_writers(|_| true, now);
    }

    /// The holders of the predicate locks that have timed out since the last call, and the ids that they counted on.
    pub fn take_lapsed(&mut self) -> Vec<(WriterId, Vec<MaxRowid>)> {
        self.validator.reservations.take_lapsed()
    }

    /// Whether any writer has a reservation.
    pub fn has_reservations(&self) -> bool {
        !self.validator.reservations.is_empty()
    }

    /// If a writer's request is waiting, asks whether it may, and otherwise ends its transaction and returns false. The
    /// holder of a reservation always may.
    pub fn let_wait_if(&mut self, id: WriterId, may_wait: impl FnOnce(&mut T) -> bool, now: Instant) -> bool {
        if self.waiting.get_mut(&id).is_none_or(|(_, token)| may_wait(token)) || self.has_reservation(id) {
            return true;
        }
        self.decided.extend(self.waiting.remove(&id).map(|(_, token)| (token, Answer::CannotWait)));
        self.release(id, now);
        false
    }

    /// Grants no reservation until each call of this has had its [`Sequencer::resume_reservations`].
    pub fn suspend_reservations(&mut self) {
        self.validator.reservations.suspend();
    }

    /// Undoes one [`Sequencer::suspend_reservations`].
    pub fn resume_reservations(&mut self) {
        self.validator.reservations.resume();
    }

    /// Panics if a promise could be broken, or a writer could wait for a reservation that has ended. It is for tests,
    /// once there is nothing more to poll.
    pub fn check_invariants(&self) {
        self.validator.check_invariants();
        self.scheduler.check_invariants();
        let scheduled = self.scheduler.reserved_writers();
        assert_eq!(scheduled.len(), self.validator.reservations.holders().count());
        for holder in self.validator.reservations.holders() {
            assert!(scheduled.contains(&holder), "the scheduler has forgotten {holder:?}");
            let may_wait = self.validator.reservations.converter() == Some(holder);
            assert!(
                may_wait || !self.waiting.contains_key(&holder),
                "{holder:?} has a reservation, and waits"
            );
        }
    }

    /// Every version up to this one is durable, and in the [`Past`].
    pub fn saved(&mut self, version: Version, now: Instant) {
        self.validator.mark_saved(version);
        self.validator.trim(BUSY_MEMORY);
        self.scheduler.saved(version, now);
    }

    /// A writer is still at work.
    pub fn renew(&mut self, id: WriterId, now: Instant) {
        self.validator.reservations.renew(id, now);
        self.scheduler.renew(id, now);
        if self.waiting.get(&id).is_some_and(|(request, _)| request.is_for_reservation()) {
            self.scheduler.note_heartbeat(id, now);
        }
    }

    /// Part of a long request has come over a link. Its holders' renewals may be behind that.
    pub fn renew_link(&mut self, link: u64, now: Instant) {
        let reservations = &mut self.validator.reservations;
        let is_on_link = |id: &WriterId| id.link == link && !reservations.has_lost_link(*id);
        let holders: Vec<_> = reservations.holders().filter(is_on_link).collect();
        holders.into_iter().for_each(|id| reservations.renew(id, now));
        self.scheduler.excuse_large_writers(|id| id.link == link, now);
    }

    /// A writer's process is alive, though it may not be at work.
    pub fn note_heartbeat(&mut self, id: WriterId, now: Instant) {
        self.scheduler.note_heartbeat(id, now);
    }

    /// A writer has run out of time. If it still waits for others, it loses.
    pub fn give_up(&mut self, id: WriterId, now: Instant) {
        if self.scheduler.cut_drain_short(id, now) {
            return;
        }
        // It may well commit without having waited.
        if let Some((Request::Protect(wanted), _)) = self.waiting.get_mut(&id) {
            wanted.ceiling = 0;
            return self.scheduler.enrol(id, 0, now);
        }
        self.withdraw_unless_reserved(id, now);
    }

    fn withdraw_unless_reserved(&mut self, id: WriterId, now: Instant) {
        // One that has a reservation waits only for the log, or for this owner to find the time.
        if !self.has_reservation(id) {
            self.withdraw(id, now);
        }
    }

    /// Ends the transaction of a writer whose request has not been answered.
    fn withdraw(&mut self, id: WriterId, now: Instant) {
        if let Some((_, token)) = self.waiting.remove(&id) {
            self.release(id, now);
            self.decided.push_back((token, Answer::Lost(AbortReason::NoTurn)));
        }
    }

    /// Passes on all that a writer has.
    fn release(&mut self, id: WriterId, now: Instant) {
        self.validator.reservations.release(id);
        self.scheduler.end(id, now);
    }

    /// Has the waiting requests that fit a description give up.
    pub fn turn_away(&mut self, fits: impl Fn(&Request<C>) -> bool, now: Instant) {
        self.find_waiting(fits).into_iter().for_each(|id| self.withdraw(id, now));
    }

    /// The same, but the holders of reservations are spared.
    pub fn give_up_if(&mut self, fits: impl Fn(&Request<C>) -> bool, now: Instant) {
        self.find_waiting(fits).into_iter().for_each(|id| self.withdraw_unless_reserved(id, now));
    }

    fn find_waiting(&self, fits: impl Fn(&Request<C>) -> bool) -> Vec<WriterId> {
        self.waiting.iter().filter(|(_, (request, _))| fits(request)).map(|(id, _)| *id).collect()
    }

    /// A writer has finished without a commit, and perhaps blames a tree for that.
    pub fn end(&mut self, id: WriterId, blamed: Option<PageNo>, now: Instant) {
        self.withdraw(id, now);
        self.follow_to_link(id, now);
        if let Some(tree) = blamed {
            self.scheduler.blame(tree);
            // Some losses are found by the client.
            if self.scheduler.is_writing(id) {
                self.scheduler.lose(id, tree, now);
            }
        }
        self.release(id, now);
    }

    /// A writer can't commit, since rows that it has read have changed, or could not be checked.
    pub fn lose(&mut self, id: WriterId, reason: AbortReason, now: Instant) {
        self.withdraw(id, now);
        self.reject(id, reason.into(), now);
    }

    /// A link has ended, or its token has. Its client may be alive and have a new one, so it has a short time to come back for
    /// its reservations and its trees.
    pub fn disconnect(&mut self, link: u64, now: Instant) {
        self.scheduler.forget_link(link);
        for id in self.scheduler.writers_of(link) {
            if self.has_reservation(id) {
                self.validator.reservations.await_reconnection(id, now);
            } else if self.waiting.contains_key(&id) || !self.scheduler.awaits_reconnection(id, now) {
                self.end(id, None, now);
            }
        }
    }

    /// Takes their turns from writers that have fallen silent. Call it every few milliseconds while any wait.
    pub fn tick(&mut self, now: Instant) {
        for id in self.validator.reservations.expire(self.reservation_timeout, now) {
            self.end(id, None, now);
        }
        self.scheduler.tick(self.validator.shape().file_size(), now);
        self.release_set_aside(None);
    }

    /// Has the next writers take turns, without waiting to see two of them overlap.
    pub fn expect_other_writers(&mut self, now: Instant) {
        self.scheduler.expect_other_writers(now);
    }

    /// A transaction is beginning that has yet to show whether it writes, and would then like to go as rows.
    pub fn note_prospect(&mut self, id: WriterId, now: Instant) {
        self.scheduler.note_prospect(id, now);
    }

    /// Whether two writers have lately overlapped.
    pub fn is_contended(&self, now: Instant) -> bool {
        self.scheduler.is_contended(now) && !self.is_opaque
    }

    /// Whether any request is waiting for its answer.
    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether so many writers are under way that more would only slow them down.
    pub fn is_full(&self) -> bool {
        self.has_waiters() && self.scheduler.is_full()
    }

    /// Whether the writer is known already, or there is room for one more.
    pub fn has_room_for(&self, id: WriterId) -> bool {
        self.scheduler.has_room_for(id)
    }

    /// Whether nobody is writing.
    pub fn is_idle(&self) -> bool {
        self.scheduler.is_idle()
    }

    /// Gives back memory, for a database that has been idle a while.
    pub fn shrink(&mut self) {
        self.validator.shrink(IDLE_MEMORY);
    }

    /// Forgets the oldest quarter of what the last commits changed, but keeps as much as an idle database does.
    pub fn forget_some(&mut self) {
        self.validator.forget_some(IDLE_MEMORY);
    }

    /// About how much memory its clients have made it keep, apart from their requests.
    pub fn kept_bytes(&self) -> usize {
        let set_aside: usize = self.set_aside.iter().map(|(_, pages)| 2 * pages.serialized_size()).sum();
        self.validator.loose_id_bytes() + self.scheduler.bytes() + set_aside
    }

    /// Gives back as much of that as it can. It may cost some writers an attempt.
    pub fn shed(&mut self) {
        self.validator.forget_loose_ids();
        self.scheduler.shed();
        self.waiting.shrink_to_fit();
        self.decided.shrink_to_fit();
    }

    /// The interior pages that writers should lock before they read them.
    pub fn escalated_locks(&self) -> Vec<PageNo> {
        self.scheduler.escalated_locks()
    }

    /// The pages that the holder of this one will probably need too, and that nobody else is changing.
    pub fn piggybacked_pages(&self, page: PageNo) -> Vec<PageNo> {
        let is_settled = |page: &PageNo| !self.validator.lately_changed(*page, self.validator.saved());
        self.scheduler.piggybacked_pages(page).iter().copied().filter(is_settled).collect()
    }

    /// Gives a writer its turn on some leaves, each with its tree's root, that it is about to read as of
    /// `snapshot`. It gets none if it would have to wait for any.
    pub fn take_if_free(&mut self, id: WriterId, leaves: &[(PageNo, PageNo)], snapshot: Version) -> bool {
        leaves.iter().all(|(leaf, _)| !self.validator.lately_changed(*leaf, snapshot))
            && self.scheduler.take_if_free(id, leaves)
    }

    /// Once, a table for whose ids writers have waited long.
    pub fn take_awaited_ids(&mut self) -> Option<PageNo> {
        self.scheduler.take_awaited_ids()
    }

    /// The waits and conflicts of each tree so far.
    pub fn report(&self) -> Vec<TreeReport> {
        self.scheduler.report()
    }

    /// The locks on the whole database that have ended since the last call.
    pub fn take_database_locks(&mut self) -> impl Iterator<Item = DatabaseLock> {
        self.scheduler.take_database_locks()
    }

    /// What the scheduler is doing now.
    pub fn gauges(&self) -> Gauges {
        self.scheduler.gauges()
    }

    /// Every request that still waits, for an owner that is stopping.
    pub fn abandon(&mut self) -> impl Iterator<Item = T> {
        self.scheduler.reserved_writers().into_iter().for_each(|id| self.validator.reservations.release(id));
        self.scheduler = Scheduler::default();
        self.waiting
            .drain()
            .map(|(_, (_, token))| token)
            .chain(self.decided.drain(..).map(|(token, _)| token))
    }

    /// Whether a transaction is likely to be able to move its snapshot past those that are under way.
    fn can_afford_to_wait(&self, reads: &PageSet, ceiling: u32) -> bool {
        let is_quiet = |page| !self.validator.lately_changed(PageNo(page), self.scheduler.recent());
        ceiling > 0 && reads.len() <= FEW_READS && reads.iter().skip_while(|page| *page == 1).all(is_quiet)
    }

    /// Whether a writer has passed the entry queue, and has the page that it asks for. If not, it has been made to wait.
    fn has_turn(&mut self, id: WriterId, request: &Request<C>, now: Instant) -> bool {
        match *request {
            Request::AdvisoryLock {
                advisory_lock: AdvisoryLock { want: Want::Page { route, .. }, losses, .. },
                is_leaf,
            } => {
                self.scheduler.lock_trees_of_class(id, now)
                    && self.scheduler.lock_page(id, losses, route, is_leaf, now)
            }
            Request::AdvisoryLock { advisory_lock: AdvisoryLock { want: Want::Admission, .. }, .. } => {
                self.scheduler.lock_trees_of_class(id, now)
            }
            _ => self.scheduler.enter(id, now),
        }
    }

    /// Nobody reads a commit that isn't durable, so one who needs it has to wait.
    fn needs_log(&self, id: WriterId, request: &Request<C>) -> bool {
        let saved = self.validator.saved();
        match request {
            Request::AdvisoryLock { .. } if self.scheduler.trees_locked_at(id) > Some(saved) => true,
            Request::Begin(_)
            | Request::AdvisoryLock { advisory_lock: AdvisoryLock { want: Want::Protection, .. }, .. } => {
                self.scheduler.is_sole(id) && saved < self.validator.head()
            }
            Request::Lock(_) | Request::LockFor(_) | Request::ConvertLock => saved < self.validator.head(),
            Request::AdvisoryLock {
                advisory_lock: AdvisoryLock { want: Want::Page { route, .. }, .. },
                is_leaf,
            } => {
                self.validator.lately_changed(route.page, saved)
                    && (*is_leaf || self.scheduler.is_dirty_interior(route.page))
            }
            Request::AdvisoryLock { .. }
            | Request::Acquire(_)
            | Request::PredicateLock(_)
            | Request::Protect(_) => false,
            // Its own pages may leave a gap too.
            Request::Commit(..) => {
                self.validator.has_unsaved_gap() && !self.set_aside.is_empty() && !self.has_reservation(id)
            }
        }
    }

    /// Advice brings a padded view, and new pages that stayed behind the padding would lengthen the file for ever.
    fn lock_hints(&mut self, id: WriterId, now: Instant) -> Option<LockHints> {
        self.scheduler.lock_hints(id, self.validator.shape().page_size, now).filter(|_| !self.is_opaque)
    }

    /// Answers a request, or gives it back if its writer has been made to wait again.
    fn answer(
        &mut self,
        id: WriterId,
        mut request: Request<C>,
        find_room: impl FnOnce() -> bool,
        past: &impl Past,
        now: Instant,
    ) -> Result<Answer<C>, Request<C>> {
        if self.validator.reservations.converter().is_some_and(|other| other != id)
            && self.has_reservation(id)
        {
            return Ok(Answer::BehindConverter);
        }
        // Or each silent writer in the line would keep all the others out for a timeout of its own.
        if request.is_for_reservation() && self.scheduler.silence_of(id, now) > self.reservation_timeout / 2 {
            self.release(id, now);
            return Ok(Answer::PassedOver);
        }
        // The others are shut out first, or the log might never catch up.
        if matches!(request, Request::ConvertLock)
            && let Err(rejection) = self.validator.reservations.convert(id)
        {
            return Ok(self.reject(id, rejection, now));
        }
        match self.scheduler.interfere(id, now) {
            Some(Interference::Refused) => return Ok(self.reject(id, Rejection::Unreservable, now)),
            Some(Interference::Delayed) => return Err(request),
            None if !self.has_turn(id, &request, now) => return Err(request),
            None => {}
        }
        if self.needs_log(id, &request) {
            self.scheduler.await_log(id, now);
            return Err(request);
        }
        let outcome = match &mut request {
            Request::Begin(_) => Ok(Answer::Begin(self.lock_hints(id, now))),
            Request::AdvisoryLock { advisory_lock, is_leaf } => {
                let proceed =
                    |to| Answer::Proceed { want: advisory_lock.want, from: advisory_lock.snapshot, to };
                self.snapshot_for(advisory_lock, *is_leaf, past).map(proceed).map_err(Rejection::from)
            }
            Request::Acquire(acquisition) => match self.acquire(id, acquisition, past, now).transpose() {
                Some(outcome) => outcome,
                None => return Err(request),
            },
            Request::PredicateLock(wanted) => match self.predicate_lock(id, wanted, past, now).transpose() {
                Some(outcome) => outcome,
                None => return Err(request),
            },
            Request::Lock(position) => self.lock(id, position.as_ref(), past, now),
            Request::LockFor(_) => self.lock(id, None, past, now),
            Request::ConvertLock => Ok(Answer::Locked),
            Request::Protect(wanted) => match self.protect(id, wanted, past, now).transpose() {
                Some(outcome) => outcome,
                None => return Err(request),
            },
            Request::Commit(proposal, _) => match self.prepare_commit(id, proposal, past, now) {
                Ok(None) => return Err(request),
                Ok(Some((rows, keys))) => {
                    if !find_room() {
                        return Ok(Answer::NoRoom);
                    }
                    let Request::Commit(proposal, cargo) = request else {
                        unreachable!("it has just matched")
                    };
                    let outcome = self.commit(id, *proposal, rows, &keys, past, now);
                    let save = |(effects, is_awaited)| Answer::Save { effects, is_awaited, cargo };
                    return Ok(outcome.map_or_else(|rejection| self.reject_commit(id, rejection, now), save));
                }
                Err(missing @ Rejection::Missing(_)) => Err(missing),
                Err(rejection) => Ok(self.reject_commit(id, rejection, now)),
            },
        };
        match outcome {
            Ok(answer) => Ok(answer),
            // A staged page can't be read until its commit is durable.
            Err(Rejection::Missing(page))
                if self.validator.lately_changed(page, self.validator.saved())
                    && !self.has_reservation(id) =>
            {
                self.scheduler.await_log(id, now);
                Err(request)
            }
            Err(Rejection::Missing(page)) => Ok(Answer::Missing(page, request)),
            Err(rejection) => Ok(self.reject(id, rejection, now)),
        }
    }

    /// The holder of a predicate lock can have met no conflict, only a limit. It keeps the lock, so as to convert it.
    fn reject_commit(&mut self, id: WriterId, rejection: Rejection, now: Instant) -> Answer<C> {
        match rejection {
            Rejection::Aborted(reason) if self.validator.reservations.may_convert(id) => Answer::Lost(reason),
            rejection => self.reject(id, rejection, now),
        }
    }

    fn reject(&mut self, id: WriterId, rejection: Rejection, now: Instant) -> Answer<C> {
        self.validator.reservations.release(id);
        match rejection {
            Rejection::Missing(page) => self.reject(id, AbortReason::Unchecked(page).into(), now),
            Rejection::Aborted(reason @ AbortReason::WrongIds(_)) => {
                self.scheduler.lose_ids(id, now);
                Answer::Lost(reason)
            }
            Rejection::Aborted(reason) => {
                self.scheduler.lose(id, reason.page().unwrap_or(PageNo::FIRST), now);
                Answer::Lost(reason)
            }
            Rejection::Malformed(complaint) => {
                self.scheduler.end(id, now);
                Answer::Malformed(complaint)
            }
            Rejection::TooLarge(limit) => {
                self.scheduler.end(id, now);
                Answer::TooLarge(limit)
            }
            Rejection::Reserved(_) | Rejection::Unreservable => {
                self.scheduler.end(id, now);
                Answer::Lost(AbortReason::NoTurn)
            }
            Rejection::Suspended => {
                self.scheduler.end(id, now);
                Answer::Suspended
            }
        }
    }

    fn lock(
        &mut self,
        id: WriterId,
        position: Option<&Position>,
        past: &impl Past,
        now: Instant,
    ) -> Result<Answer<C>, Rejection> {
        self.validator.lock(id, position, past, now)?;
        self.scheduler.note_reservation(id, now);
        Ok(Answer::Locked)
    }

    /// Validates a statement that is about to run, and keeps it valid. `None` if it has been made to wait.
    fn predicate_lock(
        &mut self,
        id: WriterId,
        wanted: &PredicateLock,
        past: &impl Past,
        now: Instant,
    ) -> Result<Option<Answer<C>>, Rejection> {
        let first_written =
            |roots: &PageSet| wanted.writes.iter().map(|it| it.tree.root).find(|root| roots.contains(root.0));
        if !self.has_reservation(id) && !self.scheduler.may_pass_protected(id, first_written, now) {
            return Ok(None);
        }
        let obstacle =
            match self.scheduler.prospect_of_predicate_lock(id, || PredicateSet::of_statement(wanted), now) {
                Prospect::Refused => return Err(Rejection::Unreservable),
                Prospect::Behind(other) => other,
                Prospect::Clear => match self.validator.predicate_lock(id, wanted, past, now) {
                    Ok(()) => {
                        self.check_allocations(id, &wanted.rows)?;
                        self.scheduler.note_reservation(id, now);
                        self.scheduler.foretell(id, wanted.writes.iter().map(|it| it.tree.root));
                        return Ok(Some(Answer::PredicateLocked));
                    }
                    Err(Rejection::Reserved(holder)) => holder,
                    Err(rejection) => return Err(rejection),
                },
            };
        let may_wait = !self.has_reservation(id) && self.scheduler.queue_predicate_lock(id, obstacle, now);
        if may_wait { Ok(None) } else { Err(Rejection::Unreservable) }
    }

    /// The newest snapshot that a writer can go on at, or the page to blame if it is sure to lose.
    fn snapshot_for(
        &self,
        advisory_lock: &AdvisoryLock,
        is_leaf: bool,
        past: &impl Past,
    ) -> Result<Version, AbortReason> {
        let AdvisoryLock { snapshot, reads, ceiling, want, .. } = advisory_lock;
        match (self.newest_snapshot(*snapshot, reads, *ceiling, past)?, want) {
            (Ok(newest), _) => Ok(newest),
            (Err(obstacle), Want::Page { route, .. })
                if is_leaf && self.validator.lately_changed(route.page, *snapshot) =>
            {
                Err(AbortReason::Stale(if obstacle == PageNo::FIRST { route.page } else { obstacle }))
            }
            (Err(_), _) => Ok(*snapshot),
        }
    }

    /// The saved version if a transaction's pages let it move there, or else the page that keeps it where it is.
    /// The outer error is why it is sure to lose.
    fn newest_snapshot(
        &self,
        snapshot: Version,
        reads: &PageSet,
        ceiling: u32,
        past: &impl Past,
    ) -> Result<Result<Version, PageNo>, AbortReason> {
        let newest = self.validator.advance(snapshot, reads, ceiling, past);
        // Behind changed interior pages it stays where it is, and may well commit all the same.
        let is_hopeless = |page: &PageNo| {
            let content = past.page(*page, snapshot);
            *page == PageNo::FIRST
                || content.is_some_and(|content| !Node::guess(*page, &content).is_interior())
        };
        let hopeless = newest
            .err()
            .and_then(|_| self.validator.stale(snapshot, reads, past).into_iter().find(is_hopeless));
        hopeless.map_or(Ok(newest), |page| Err(self.validator.why_stale(page, snapshot, past)))
    }
}
