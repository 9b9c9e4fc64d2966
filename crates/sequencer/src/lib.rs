//! Orders one database's commits. It does no I/O and reads no clock: requests and the time go in, and
//! answers come out.
//!
//! The [`Validator`] decides what may commit. `scheduling` decides who goes when, so that little is refused.
//! Validation is a crate of its own, and so can know nothing of scheduling; scheduling only borrows its ways to compare ranges. They meet here.

mod scheduling;

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use pagefold_format::btree::{Kind, Node, Tree};
use pagefold_format::tree::{Action, ColumnSet};
use pagefold_format::{Epoch, PageNo, PageSet, Version};
use pagefold_protocol::rows::{
    AllocationKind, GrantedLocks, IdRequest, LockMode, MOST_COUNTERS, MOST_NEEDS, MaxRowid, Need, Needs,
    PredicateLock, RangeRead, RowidAllocation, Rows, Sequence,
};
pub use pagefold_protocol::transaction::Position;
use pagefold_protocol::transaction::{AbortReason, AdvisoryLock, LockHints, TreeReport, Want, WriterHints};

pub use self::scheduling::Gauges;
use self::scheduling::tuning::exclusive::FEW_READS;
use self::scheduling::tuning::rows::MOST_EARLIER_READS;
use self::scheduling::{Class, Interference, Lock, Prospect, Scheduler};
pub use pagefold_validator::{
    Effects, LONGEST_GAP, MOST_EDITED_BYTES, Past, Precheck, Proposal, RESERVATION_TIMEOUT, Rejection,
    Repairs, Rewrite, Validator, WriterId, check_ranges,
};

use pagefold_validator::{CheckedRows, PredicateSet, RangeLock};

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
    /// To turn a predicate lock into one that keeps all other commits out.
    ConvertLock,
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
            Self::Lock(position) => position.as_ref().map(|position| position.snapshot),
            Self::Begin(_) | Self::ConvertLock | Self::Commit(..) => None,
        }
    }

    fn is_for_reservation(&self) -> bool {
        matches!(self, Self::Lock(_) | Self::PredicateLock(_))
    }
}

/// A statement's request for range locks and rowid allocations, and how far it has got.
#[derive(Debug)]
pub struct Acquisition {
    locks: Vec<Lock>,
    /// The ranges that its transaction has read last.
    earlier_reads: Vec<Lock>,
    ids: Vec<IdRequest>,
    position: Position,
    /// That of the owner, which loose allocations carry.
    epoch: Epoch,
    /// The first tree that its transaction has read, or is about to.
    class: Option<PageNo>,
    /// Whether its transaction has read and changed no rows yet.
    is_first: bool,
    has_awaited_permit: bool,
    /// The tree in which it has first had to wait for a lock.
    waited_in: Option<PageNo>,
    allocations: Vec<RowidAllocation>,
}

impl Acquisition {
    /// What the sequencer has to grant of a statement's needs.
    pub fn new(needs: &Needs, position: Position, epoch: Epoch) -> Self {
        let keys = needs.keys.iter().take(MOST_NEEDS);
        let locks = keys
            .filter_map(|need| {
                Some(RangeLock::new(&need.tree, need.range.clone(), need.lock?.mode)?.on(need.lock?.columns))
            })
            .map(Lock::from)
            .collect();
        let is_short =
            |request: &&IdRequest| request.counter.sequence.as_ref().is_none_or(Sequence::is_short);
        let ids = needs.ids.iter().take(MOST_COUNTERS).filter(is_short).rev().cloned().collect();
        let class = needs.keys.first().map(|need| need.tree.root);
        Self {
            locks,
            earlier_reads: Vec::new(),
            ids,
            position,
            epoch,
            class,
            is_first: true,
            has_awaited_permit: false,
            waited_in: None,
            allocations: Vec::new(),
        }
    }

    /// The same for a transaction that has already read and changed some rows.
    pub fn after(self, ranges: &[RangeRead], changed: &[Need]) -> Self {
        let first_tree =
            ranges.iter().map(|it| it.tree.root).chain(changed.iter().map(|it| it.tree.root)).next();
        let latest = ranges.iter().rev().take(MOST_EARLIER_READS);
        let earlier_reads = latest
            .map(|it| (it, it.projection.values()))
            .filter(|(_, values)| *values != ColumnSet::NONE)
            .filter_map(|(it, values)| {
                Some(RangeLock::new(&it.tree, it.range.clone(), LockMode::Shared)?.on(values))
            })
            .map(Lock::from)
            .collect();
        Self { class: first_tree.or(self.class), is_first: first_tree.is_none(), earlier_reads, ..self }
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
        match &request {
            // Either is the start of something new, which must not rest on what was reserved for the old.
            Request::Begin(_) | Request::Lock(_) => self.validator.reservations.release(id),
            _ => self.validator.reservations.renew(id, now),
        }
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
                Want::Page { route, .. } => self.scheduler.approach_page(
                    id,
                    advisory_lock.class,
                    advisory_lock.losses,
                    route,
                    *is_leaf,
                    now,
                ),
                Want::Protection if self.can_afford_to_wait(advisory_lock) => {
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
        let holders: Vec<_> = self.validator.reservations.holders().filter(|id| id.link == link).collect();
        holders.into_iter().for_each(|id| self.validator.reservations.renew(id, now));
    }

    /// A writer's process is alive, though it may not be at work.
    pub fn note_heartbeat(&mut self, id: WriterId, now: Instant) {
        self.scheduler.note_heartbeat(id, now);
    }

    /// A writer has run out of time. If it still waits for others, it loses.
    pub fn give_up(&mut self, id: WriterId, now: Instant) {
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
        self.find_waiting(fits).into_iter().for_each(|id| self.give_up(id, now));
    }

    fn find_waiting(&self, fits: impl Fn(&Request<C>) -> bool) -> Vec<WriterId> {
        self.waiting.iter().filter(|(_, (request, _))| fits(request)).map(|(id, _)| *id).collect()
    }

    /// A writer has finished without a commit, and perhaps blames a tree for that.
    pub fn end(&mut self, id: WriterId, blamed: Option<PageNo>, now: Instant) {
        self.withdraw(id, now);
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

    /// A client may no longer use its link.
    pub fn disconnect(&mut self, link: u64, now: Instant) {
        for id in self.scheduler.writers_of(link) {
            // Its application has been given a row, and it may come back with a new token.
            match self.validator.reservations.has_predicate_lock(id) {
                true => self.validator.reservations.await_reconnection(id, now),
                false => self.end(id, None, now),
            }
        }
    }

    /// A link has ended, in good order or not. Its client may be alive, so it has a short time to come back for its reservations.
    pub fn note_broken_link(&mut self, link: u64, now: Instant) {
        for id in self.scheduler.writers_of(link) {
            match self.has_reservation(id) {
                true => self.validator.reservations.await_reconnection(id, now),
                false => self.end(id, None, now),
            }
        }
    }

    /// Takes their turns from writers that have fallen silent. Call it every few milliseconds while any wait.
    pub fn tick(&mut self, now: Instant) {
        for id in self.validator.reservations.expire(self.reservation_timeout, now) {
            self.end(id, None, now);
        }
        self.scheduler.tick(self.validator.shape().file_size(), now);
    }

    /// Has the next writers take turns, without waiting to see two of them overlap.
    pub fn expect_other_writers(&mut self, now: Instant) {
        self.scheduler.expect_other_writers(now);
    }

    /// Whether two writers have lately overlapped.
    pub fn is_contended(&self, now: Instant) -> bool {
        self.scheduler.is_contended(now) && !self.is_opaque
    }

    /// Whether any request is waiting for its answer.
    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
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
        self.validator.trim(IDLE_MEMORY);
    }

    /// Forgets the oldest quarter of what the last commits changed, but keeps as much as an idle database does.
    pub fn forget_some(&mut self) {
        self.validator.forget_some(IDLE_MEMORY);
    }

    /// About how much memory its clients have made it keep, apart from their requests.
    pub fn kept_bytes(&self) -> usize {
        self.validator.loose_id_bytes() + self.scheduler.bytes()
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

    /// The waits and conflicts of each tree so far.
    pub fn report(&self) -> Vec<TreeReport> {
        self.scheduler.report()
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
    fn can_afford_to_wait(&self, AdvisoryLock { reads, ceiling, .. }: &AdvisoryLock) -> bool {
        let is_quiet = |page| !self.validator.lately_changed(PageNo(page), self.scheduler.recent());
        *ceiling > 0 && reads.len() <= FEW_READS && reads.iter().skip_while(|page| *page == 1).all(is_quiet)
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
            Request::Lock(_) | Request::ConvertLock => saved < self.validator.head(),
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
            | Request::Commit(..) => false,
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
            Request::Lock(position) => self.validator.lock(id, position.as_ref(), past, now).map(|()| {
                self.scheduler.note_reservation(id, now);
                Answer::Locked
            }),
            Request::ConvertLock => Ok(Answer::Locked),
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
        Ok(outcome.unwrap_or_else(|rejection| match rejection {
            Rejection::Missing(page) => Answer::Missing(page, request),
            rejection => self.reject(id, rejection, now),
        }))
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

    /// Grants a statement's locks and then its rowid allocations. `None` if it has been made to wait for one.
    fn acquire(
        &mut self,
        id: WriterId,
        acquisition: &mut Acquisition,
        past: &impl Past,
        now: Instant,
    ) -> Result<Option<Answer<C>>, Rejection> {
        let Acquisition {
            locks,
            ids,
            position,
            epoch,
            class,
            has_awaited_permit,
            waited_in,
            allocations,
            ..
        } = acquisition;
        if !locks.is_empty() && !self.scheduler.lock_ranges(id, locks, waited_in, now) {
            return Ok(None);
        }
        locks.clear();
        while let Some(request) = ids.last() {
            let (table, is_loose) = (request.counter.table, request.kind == AllocationKind::Loose);
            let taken = if is_loose {
                let issued =
                    self.validator.issue_loose_ids(&request.counter, request.count.unwrap_or(1), past);
                unless_missing(issued)?.flatten().map(|(max_rowid, count)| (max_rowid, Some(count)))
            } else {
                if !self.scheduler.may_take_allocation(id, table, now) {
                    return Ok(None);
                }
                let max_rowid = unless_missing(self.validator.max_rowid(&request.counter, past))?;
                let taken = max_rowid.map(|max_rowid| {
                    self.scheduler.take_allocation(id, request, max_rowid, self.validator.saved(), now)
                });
                let Ok(taken) = taken.transpose() else { return Ok(None) };
                taken.flatten()
            };
            let loose = is_loose.then_some(*epoch);
            allocations.extend(taken.map(|(max_rowid, count)| RowidAllocation {
                table,
                max_rowid,
                count,
                loose,
            }));
            ids.pop();
        }
        let Position { snapshot, reads, ceiling, .. } = position;
        let newest = self.newest_snapshot(*snapshot, reads, *ceiling, past).map_err(Rejection::from)?;
        let grant = GrantedLocks {
            allocations: std::mem::take(allocations),
            kept: Vec::new(),
            waited_in: waited_in.or(class.filter(|_| *has_awaited_permit)),
        };
        Ok(Some(Answer::Acquired { newest: newest.unwrap_or(*snapshot), grant }))
    }

    /// Validates a statement that is about to run, and keeps it valid. `None` if it has been made to wait.
    fn predicate_lock(
        &mut self,
        id: WriterId,
        wanted: &PredicateLock,
        past: &impl Past,
        now: Instant,
    ) -> Result<Option<Answer<C>>, Rejection> {
        let obstacle =
            match self.scheduler.prospect_of_predicate_lock(id, || PredicateSet::of_statement(wanted), now) {
                Prospect::Refused => return Err(Rejection::Unreservable),
                Prospect::Behind(other) => other,
                Prospect::Clear => match self.validator.predicate_lock(id, wanted, past, now) {
                    Ok(()) => {
                        self.check_allocations(id, &wanted.rows)?;
                        self.scheduler.note_reservation(id, now);
                        return Ok(Some(Answer::PredicateLocked));
                    }
                    Err(Rejection::Reserved(holder)) => holder,
                    Err(rejection) => return Err(rejection),
                },
            };
        let may_wait = !self.has_reservation(id) && self.scheduler.queue_predicate_lock(id, obstacle, now);
        if may_wait { Ok(None) } else { Err(Rejection::Unreservable) }
    }

    /// Refuses one who would take an id that is on another's rowid allocation, and so make all who have one lose.
    fn check_allocations(&mut self, id: WriterId, rows: &Rows) -> Result<(), Rejection> {
        rows.max_rowids.iter().try_for_each(|max_rowid| match max_rowid {
            MaxRowid::Exactly(counter, _) if self.scheduler.would_trespass(id, counter.table) => {
                Err(AbortReason::WrongIds(counter.table).into())
            }
            _ => Ok(()),
        })
    }

    /// Checks a commit's rows once it is its turn, and lists the keys that it changes. `None` if it has been made
    /// to wait.
    fn prepare_commit(
        &mut self,
        id: WriterId,
        proposal: &mut Proposal,
        past: &impl Past,
        now: Instant,
    ) -> Result<Option<(CheckedRows, Vec<Lock>)>, Rejection> {
        let changes = proposal.rows.changes.iter().filter(|it| it.action != Action::Raise).take(MOST_NEEDS);
        let keys: Vec<_> = changes
            .filter_map(|it| {
                Some(RangeLock::new(&it.tree, it.key(), LockMode::Exclusive)?.on(it.action.columns()))
            })
            .map(Lock::from)
            .collect();
        // It converted its predicate lock under the last owner, and has to do so again.
        if proposal.is_exclusive && self.validator.reservations.may_convert(id) {
            return Err(AbortReason::LockLost.into());
        }
        let is_reserved = self.has_reservation(id);
        if !is_reserved {
            let roots =
                LazyCell::new(|| HashSet::from_iter(proposal.rows.changes.iter().map(|it| it.tree.root)));
            let is_changed = |root| roots.contains(&root);
            if !self.scheduler.may_exit(id, now)
                || !self.scheduler.may_commit_rows(id, &keys, now)
                || !self.scheduler.may_change_trees(id, is_changed, &proposal.footprint.reads, now)
            {
                return Ok(None);
            }
            self.check_allocations(id, &proposal.rows)?;
        }
        let rows = match self.validator.check_rows(id, proposal, past) {
            Err(Rejection::Reserved(holder)) => {
                // One that has gone beyond its own predicate lock gives that up, or two holders could wait for each other.
                self.validator.reservations.release(id);
                self.scheduler.queue_commit(id, &proposal.rows, holder, now);
                return Ok(None);
            }
            rows => rows?,
        };
        Ok((is_reserved || self.scheduler.may_rewrite(id, rows.pages(), now)).then_some((rows, keys)))
    }

    /// Returns the commit's effects, and whether many are queueing for one of its pages.
    fn commit(
        &mut self,
        id: WriterId,
        proposal: Proposal,
        rows: CheckedRows,
        keys: &[Lock],
        past: &impl Past,
        now: Instant,
    ) -> Result<(Effects, bool), Rejection> {
        self.is_opaque = proposal.footprint.opaque;
        // One large commit says nothing of how fast the file grows while writers wait for each other.
        let is_typical = proposal.staged.is_empty();
        let is_of_pages = proposal.rows.changes.is_empty();
        let effects = self.validator.commit_checked(proposal, rows, past)?;
        let new_pages =
            effects.writes.iter().filter(|write| is_typical && write.before.is_none()).count() as u64;
        for write in effects.writes.iter().filter(|write| changes_an_entry(write)) {
            self.scheduler.shake(write.number, effects.version);
        }
        let is_interior =
            |write: &&Rewrite| is_of_pages && Node::guess(write.number, &write.after).is_interior();
        let interior: Vec<_> = effects.writes.iter().filter(is_interior).map(|write| write.number).collect();
        self.scheduler.note_churn(&interior);
        let wrote: Vec<PageNo> = effects.writes.iter().map(|write| write.number).collect();
        let is_awaited = self.scheduler.is_awaited(id);
        self.scheduler.sequenced(id, effects.version, &wrote, new_pages, now);
        let max_rowid_of = |counter: &_| self.validator.max_rowid(counter, past).ok();
        self.scheduler.rows_sequenced(id, effects.version, keys, max_rowid_of, now);
        if self.validator.has_new_schema() {
            self.scheduler.forget_tables(now);
        }
        Ok((effects, is_awaited))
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

/// A table that can't be read gets no rowid allocation, unless a page only has to be loaded.
fn unless_missing<T>(result: Result<T, Rejection>) -> Result<Option<T>, Rejection> {
    match result {
        Err(missing @ Rejection::Missing(_)) => Err(missing),
        result => Ok(result.ok()),
    }
}

/// Whether a write looks like the update of a row that lives in an interior page, rather than like a split.
fn changes_an_entry(Rewrite { number, before, after, .. }: &Rewrite) -> bool {
    let node = |page| Node::guess(*number, page);
    node(after).kind() == Kind::Interior(Tree::Index)
        && before.as_ref().is_some_and(|before| node(before).cell_count() == node(after).cell_count())
}
