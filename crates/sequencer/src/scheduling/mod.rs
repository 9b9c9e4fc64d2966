//! Whose turn it is. All of this is advice: it avoids work that would be wasted, and decides nothing.
//! Losing all of it costs only conflicts.
//!
//! One [`lock_table`] has the locks on the database, on trees, on key ranges and on pages, with one order of service. Exact ids stand
//! in lines of their own, since each depends on the one before ([`rowid_allocations`]). Whatever a writer waits for, it
//! waits behind one other in one [`wait_graph`]. Before it holds anything, it may wait for a permit of its class's
//! [`concurrency_limit`]. Locks pass on when the holder's commit is durable, or when it has been silent for a lease.

mod admission;
mod concurrency_limit;
mod contention;
mod database_lock;
mod escalation;
mod exclusive_budget;
mod frequency;
mod ids;
mod intake;
mod large_writers;
mod lock_table;
mod page_locks;
mod passing;
mod piggybacks;
mod protection;
mod random;
mod reserved;
mod respite;
mod rowid_allocations;
mod rows;
mod saving;
mod slow_writers;
mod stragglers;
mod tree_locks;
mod trees;
pub mod tuning;
mod wait_graph;
mod wait_queue;
mod writer;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::{PageNo, PageSize, Version};
use pagefold_protocol::transaction::{LockHints, TreeReport};

pub use self::concurrency_limit::Class;
use self::concurrency_limit::{ConcurrencyLimit, LossRate, Outcome};
use self::contention::Contention;
use self::database_lock::BESIDE_OTHERS;
pub use self::database_lock::DatabaseLock;
use self::escalation::EscalatedLocks;
use self::exclusive_budget::ExclusiveBudget;
use self::intake::Intake;
pub use self::lock_table::Lock;
use self::lock_table::{LockTable, Resource};
use self::piggybacks::Piggybacks;
use self::protection::Protected;
pub use self::random::Interference;
use self::random::RandomAdvice;
pub use self::reserved::Prospect;
use self::reserved::Reserved;
use self::rowid_allocations::RowidAllocations;
use self::slow_writers::SlowWriters;
use self::stragglers::Stragglers;
use self::trees::Trees;
use self::tuning::silence::{HEARTBEAT_TIMEOUT, SILENCE_MEMORY, USUAL_SILENCES};
use self::tuning::{AT_ONCE, HEAD_START, headroom};
use self::writer::{Place, State, Wait, Writer};
use pagefold_validator::{LONGEST_GAP, WriterId};

/// A client chooses its handles, and some of the work for each writer grows with their number.
const MOST_WRITERS: usize = 8192;
/// About what a writer, a class or a line for ids takes.
const ITEM_BYTES: usize = 512;

/// What a scheduler is doing at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauges {
    /// The transactions that may write and are under way.
    pub writers: usize,
    /// Those of them that are waiting.
    pub waiting: usize,
    /// Those that have range locks, or wait for one.
    pub lockers: usize,
    /// Those that have an allocation of exact ids.
    pub allocation_holders: usize,
    /// The interior pages that are locked as if they were leaves.
    pub escalated_locks: usize,
    /// The lowest concurrency limit at which writers are waiting. 0 if none are.
    pub lowest_concurrency_limit: usize,
}

/// The turns of one database's writers.
#[derive(Default)]
pub struct Scheduler {
    /// How long a writer may be silent. If that is no time at all, nobody holds anything or waits for anyone.
    lease: Duration,
    writers: HashMap<WriterId, Writer>,
    /// Those whose wait is over.
    ready: VecDeque<WriterId>,
    locks: LockTable,
    /// Who has the lock on the database to itself.
    sole: Option<WriterId>,
    sole_since: Option<Instant>,
    /// Those that have ended, until the owner counts them.
    ended_locks: Vec<DatabaseLock>,
    /// Whether the one who is alone came for the lock, and so is not bound by the budget.
    is_sole_for_lock: bool,
    exclusive_budget: ExclusiveBudget,
    concurrency_limits: HashMap<Class, ConcurrencyLimit>,
    intake: Intake,
    losses: LossRate,
    slow_writers: SlowWriters,
    stragglers: Stragglers,
    /// Who has trees to itself, each with the last commit before it got them.
    tree_lockers: Vec<(WriterId, Version)>,
    protected: Protected,
    /// The last commit.
    head: Version,
    /// How many writers wait for a page.
    page_waiters: usize,
    piggybacks: Piggybacks,
    allocations: RowidAllocations,
    reserved: Reserved,
    escalated_locks: EscalatedLocks,
    /// Interior pages in which a commit that is not yet durable has changed an entry.
    dirty_interior_pages: Vec<(Version, PageNo)>,
    trees: Trees,
    contention: Contention,
    /// The last transaction that began as one that may yet write, and when.
    last_prospect: Option<(WriterId, Instant)>,
    /// The last writer whose lease ran out, until it ends or another comes. It holds nothing, but may yet commit.
    lapsed: Option<WriterId>,
    last_commit: Option<Instant>,
    last_tick: Option<Instant>,
    /// How long a transaction takes until it is durable, apart from its waits for others.
    usual_duration: Duration,
    /// How long one who has to wait for a range lock does.
    usual_wait: Duration,
    /// How long a writer takes from an answer to its next request.
    usual_silence: Duration,
    is_always_contended: bool,
    /// Those that are `Saving`, and those that wait at `Place::Log`.
    at_log: Vec<WriterId>,
    /// The saved versions of one to two `RECENT` ago and of up to one ago, and when the second was taken.
    marks: [Version; 2],
    marked: Option<Instant>,
    /// How many pages a commit usually allocates.
    growth: f32,
    random: RandomAdvice,
}

impl Scheduler {
    pub fn new(lease: Duration) -> Self {
        Self { lease, ..Self::default() }
    }

    /// The next writer that may go on.
    pub fn next_ready(&mut self) -> Option<WriterId> {
        self.ready.pop_front()
    }

    pub fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn expect_other_writers(&mut self, now: Instant) {
        self.contention.suspect(now);
    }

    /// A transaction has begun that will write beside others, if it writes at all. Two such at once are as good as an overlap.
    pub fn note_prospect(&mut self, id: WriterId, now: Instant) {
        if self
            .last_prospect
            .replace((id, now))
            .is_some_and(|(other, then)| other.link != id.link && now < then + AT_ONCE)
        {
            self.expect_other_writers(now);
        }
    }

    pub fn always_expect_other_writers(&mut self) {
        self.is_always_contended = true;
    }

    /// Whether nobody is writing.
    pub fn is_idle(&self) -> bool {
        self.writers.is_empty()
    }

    pub fn has_room_for(&self, id: WriterId) -> bool {
        self.writers.len() < MOST_WRITERS || self.writers.contains_key(&id)
    }

    pub fn is_writing(&self, id: WriterId) -> bool {
        self.writers.contains_key(&id)
    }

    pub fn is_only_writer(&self, id: WriterId) -> bool {
        self.writers.keys().all(|other| *other == id)
    }

    /// Notes that pages are set aside for a writer, for as long as it is counted in.
    pub fn note_set_aside(&mut self, id: WriterId, now: Instant) {
        self.writer(id, 0, now).has_pages_set_aside = true;
        self.renew(id, now);
    }

    pub fn has_pages_set_aside(&self, id: WriterId) -> bool {
        self.writers.get(&id).is_some_and(|writer| writer.has_pages_set_aside) && !self.has_committed(id)
    }

    /// How many pages a commit usually allocates.
    pub fn growth(&self) -> f32 {
        self.growth
    }

    pub fn is_sole(&self, id: WriterId) -> bool {
        self.sole == Some(id)
    }

    pub fn is_contended(&self, now: Instant) -> bool {
        self.is_always_contended || self.contention.is_expected(now)
    }

    /// What a writer that has passed the entry queue should do, if there are other writers.
    pub fn lock_hints(&mut self, id: WriterId, page_size: PageSize, now: Instant) -> Option<LockHints> {
        let max_headroom = (headroom::MOST_BYTES / page_size.bytes()).min(headroom::MOST_PAGES) as u32;
        let mut hints = (self.is_contended(now) && !self.is_sole(id)).then(|| LockHints {
            headroom: headroom::LEAST_PAGES
                + max_headroom.min(
                    (headroom::COMMITS * self.growth) as u32
                        + (headroom::FOR_EACH_WRITER * self.writers.len()) as u32,
                ),
            recent: self.marks[0],
            crowded: self
                .concurrency_limits
                .iter()
                .filter(|(_, w)| w.is_crowded(self.writers.len()))
                .map(|(class, _)| class.root())
                .chain(self.trees.with_costly_reads())
                .chain(self.contention.expects_schema_change(now).then_some(PageNo::FIRST))
                .collect(),
            escalated_locks: self.escalated_locks(),
        })?;
        self.random.falsify(&mut hints);
        Some(hints)
    }

    /// The interior pages that a writer should lock before it reads them.
    pub fn escalated_locks(&self) -> Vec<PageNo> {
        self.escalated_locks.pages().chain(self.dirty_interior_pages.iter().map(|(_, page)| *page)).collect()
    }

    /// A writer shows that it is still at work.
    pub fn renew(&mut self, id: WriterId, now: Instant) {
        if let Some(Writer { state: State::Running { heard }, .. }) = self.writers.get_mut(&id) {
            *heard = now;
        }
    }

    /// A writer has made its next request.
    pub fn note_request(&mut self, id: WriterId, now: Instant) {
        self.writers
            .entry(id)
            .and_modify(|it| it.has_locked_reads = self.locks.trees_of(id).next().is_some());
        if let Some(State::Running { heard }) = self.state_of(id) {
            let silence = now.saturating_duration_since(heard);
            self.stragglers.note_silence(silence);
            let silence = silence.min(self.lease);
            self.usual_silence = (self.usual_silence * (SILENCE_MEMORY - 1) + silence) / SILENCE_MEMORY;
        }
    }

    pub fn note_heartbeat(&mut self, id: WriterId, now: Instant) {
        self.writers.entry(id).and_modify(|writer| writer.last_heartbeat = now);
    }

    /// For how long a writer's process has given no sign of life.
    pub fn silence_of(&self, id: WriterId, now: Instant) -> Duration {
        self.writers.get(&id).map_or(Duration::ZERO, |it| now.saturating_duration_since(it.last_heartbeat))
    }

    /// A writer has lost, because this page changed under it.
    pub fn lose(&mut self, id: WriterId, page: PageNo, now: Instant) {
        // Fewer writers at a time would not have helped against a change of schema.
        let counts = page != PageNo::FIRST;
        if counts {
            self.escalated_locks.blamed(page, now);
            self.trees.cost_an_attempt(page, now);
            self.slow_writers.lost(id, now);
            self.contention.note_overlap(now);
        }
        self.forget(id, counts, now);
    }

    /// A writer has committed, rolled back or gone away.
    pub fn end(&mut self, id: WriterId, now: Instant) {
        self.forget(id, false, now);
    }

    /// Passes on all that a writer held.
    fn forget(&mut self, id: WriterId, has_lost: bool, now: Instant) {
        self.lapsed.take_if(|lapsed| *lapsed == id);
        let Some(state) = self.writers.get(&id).map(|writer| writer.state) else { return };
        match state {
            State::Waiting { at: Place::ConcurrencyLimit(class), .. } => {
                self.concurrency_limits.entry(class).and_modify(|it| it.load.line.leave(id));
            }
            State::Waiting { at: Place::Behind(leader, _), .. } => {
                self.writers.entry(leader).and_modify(|it| it.followers.retain(|other| *other != id));
            }
            _ => {}
        }
        self.set_state(id, State::Running { heard: now });
        self.leave_class(id, if has_lost { Outcome::Lost } else { Outcome::Ended }, now);
        self.ready.retain(|other| *other != id);
        let pages: Vec<_> = self.locks.pages_of(id).collect();
        self.locks.release_all(id);
        self.tree_lockers.retain(|(other, _)| *other != id);
        for page in pages.into_iter().filter(|page| self.locks.is_free(Resource::Page(*page))) {
            self.piggybacks.forget(page);
        }
        self.end_reservation(id, now);
        self.allocations.release(id, None, now);
        self.leave_database(id, now);
        self.end_protection(id, now);
        self.wake_followers(id, |_| true, now);
        self.writers.remove(&id);
        self.wake_nudged(now);
    }

    /// Ends the leases that have run out, in a database of this many bytes.
    pub fn tick(&mut self, size: u64, now: Instant) {
        if self.exclusive_budget.runs_out(size, now)
            && let Some(sole) = self.sole.filter(|_| !self.is_sole_for_lock)
        {
            self.end(sole, now);
        }
        if self.last_tick.replace(now).is_some_and(|last| now > last + LONGEST_GAP) {
            self.excuse_large_writers(|_| true, now);
        }
        // Where all are slow, as on machines that are short of processors, that is no sign that one has stalled.
        let lease = (self.usual_silence * USUAL_SILENCES).clamp(self.lease, self.lease * USUAL_SILENCES);
        for id in
            self.find(|id, writer| writer.has_lapsed(lease, self.is_sole(id) || self.is_protected(id), now))
        {
            // One whose answer is due is not the one that is silent.
            if !self.ready.contains(&id) {
                self.end_unless_slow(id, now);
            }
        }
        self.pass_stragglers(now);
        self.watch_protected(now);
        self.end_long_drains(now);
        self.pass_stalls_at_trees(now);
        self.end_delays(now);
        self.admit_past_stalls(now);
        self.watch_intake(now);
        self.escalated_locks.expire(now);
        self.allocations.tick(self.vacancy_timeout(), now);
        self.wake_nudged(now);
    }

    /// Ends a writer whose own lease has run out, unless it is alive and the writers of its trees are known to need longer.
    fn end_unless_slow(&mut self, id: WriterId, now: Instant) {
        let Some(writer @ &Writer { state: State::Running { heard }, .. }) = self.writers.get(&id) else {
            return;
        };
        let learned = self.learned_lease(id, writer, now);
        let is_alive = now <= heard.max(writer.last_heartbeat) + HEARTBEAT_TIMEOUT;
        if !is_alive || now > heard.min(writer.since + learned) + learned {
            self.lapse(id, heard, now);
        }
    }

    fn learned_lease(&self, id: WriterId, writer: &Writer, now: Instant) -> Duration {
        // Any writer of a table's ids may be the slow one. But if its rows are, it can be told by its having lost before.
        let for_ids = self.slow_writers.lease(self.allocations.tables_of(id), true, now);
        for_ids.max(self.slow_writers.lease(self.trees_used_by(id, writer), writer.losses > 0, now))
    }

    /// Passes on all that a writer holds, which was last heard of then.
    fn lapse(&mut self, id: WriterId, heard: Instant, now: Instant) {
        let writer = &self.writers[&id];
        let lease = writer.lease(self.lease).max(self.learned_lease(id, writer, now));
        self.slow_writers.lapsed(id, self.trees_used_by(id, writer).collect(), heard, lease);
        self.end(id, now);
        self.lapsed = Some(id);
    }

    fn trees_used_by(&self, id: WriterId, writer: &Writer) -> impl Iterator<Item = PageNo> {
        self.trees_held_by(id).chain(writer.leaves.iter().map(|(_, tree)| *tree))
    }

    /// The trees in which a writer has a rowid allocation, or has or awaits a range lock.
    fn trees_held_by(&self, id: WriterId) -> impl Iterator<Item = PageNo> {
        self.allocations.tables_of(id).chain(self.locks.trees_of(id))
    }

    /// A process has gone.
    pub fn forget_link(&mut self, link: u64) {
        self.contention.forget(link);
        self.stragglers.forget_link(link);
    }

    /// The writers that came over one link.
    pub fn writers_of(&self, link: u64) -> Vec<WriterId> {
        let mut writers = self.find(|id, _| id.link == link);
        writers.extend(self.lapsed.filter(|lapsed| lapsed.link == link));
        writers
    }

    /// Forgets the lines of rowid allocations, since their root pages may now be those of other tables.
    pub fn forget_tables(&mut self, now: Instant) {
        self.contention.note_schema_change(now);
        self.allocations.clear_lines();
        self.wake_nudged(now);
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let items = self.writers.capacity() + self.concurrency_limits.len() + self.allocations.table_count();
        items * ITEM_BYTES
            + self.trees.bytes()
            + self.locks.bytes()
            + self.protected.bytes()
            + self.stragglers.bytes()
    }

    /// Gives back most of that memory, unless somebody is writing.
    pub fn shed(&mut self) {
        if self.is_idle() {
            (self.writers, self.ready, self.locks, self.at_log) = Default::default();
            (self.concurrency_limits, self.allocations) = Default::default();
            self.trees.shrink();
            self.stragglers.shed();
        }
    }

    /// Notes the tree that a client blames for a conflict.
    pub fn blame(&mut self, tree: PageNo) {
        self.trees.lost(tree);
    }

    /// Once, the first table for whose ids writers have waited long.
    pub fn take_awaited_ids(&mut self) -> Option<PageNo> {
        self.allocations.take_long_awaited()
    }

    /// The waits and conflicts of each tree so far.
    pub fn report(&self) -> Vec<TreeReport> {
        self.trees.report()
    }

    pub fn gauges(&self) -> Gauges {
        let awaited = self
            .concurrency_limits
            .values()
            .filter(|concurrency_limit| !concurrency_limit.load.line.is_empty());
        Gauges {
            writers: self.writers.len(),
            waiting: self.find(|_, writer| matches!(writer.state, State::Waiting { .. })).len(),
            lockers: self.locks.writers().filter(|id| self.locks.trees_of(*id).next().is_some()).count(),
            allocation_holders: self.allocations.holders().len(),
            escalated_locks: self.escalated_locks.pages().count(),
            lowest_concurrency_limit: awaited.map(ConcurrencyLimit::limit).min().unwrap_or(0),
        }
    }

    /// Counts a writer in, if it is new.
    pub fn enrol(&mut self, id: WriterId, losses: u8, now: Instant) {
        self.writer(id, losses, now);
        self.wake(id, now);
    }

    /// A writer, which is let in without passing the entry queue if it is new.
    fn writer(&mut self, id: WriterId, losses: u8, now: Instant) -> &mut Writer {
        // What it asks for now must not end when its last commit is durable.
        if self.has_committed(id) {
            self.end(id, now);
        }
        if !self.writers.contains_key(&id) {
            self.locks.grant(id, &BESIDE_OTHERS);
        }
        self.writer_outside(id, losses, now)
    }

    fn writer_outside(&mut self, id: WriterId, losses: u8, now: Instant) -> &mut Writer {
        let is_beside_lapsed = self.lapsed.take().is_some_and(|lapsed| lapsed != id);
        if is_beside_lapsed || self.writers.len() > usize::from(self.writers.contains_key(&id)) {
            self.contention.note_overlap(now);
        }
        if losses > 0 && !self.is_writing(id) {
            self.slow_writers.note_retry(id);
            self.stragglers.note_return(id);
        }
        self.writers.entry(id).or_insert_with(|| Writer::new(losses, now))
    }

    fn find(&self, test: impl Fn(WriterId, &Writer) -> bool) -> Vec<WriterId> {
        self.writers.iter().filter(|(id, writer)| test(**id, writer)).map(|(id, _)| *id).collect()
    }

    fn wait(&mut self, id: WriterId, at: Place, now: Instant) {
        self.set_state(id, State::Waiting { at, since: now });
    }

    fn wake(&mut self, id: WriterId, now: Instant) {
        let Some(writer) = self.writers.get_mut(&id) else { return };
        if let State::Waiting { at, since } = writer.state {
            // Time spent waiting doesn't count against a writer.
            writer.since += now - since;
            match at {
                Place::Behind(_, Wait::PageLock { tree, .. }) => {
                    self.trees.waited(tree, now - since, writer.is_at_end)
                }
                Place::Behind(
                    _,
                    Wait::Tree(tree) | Wait::Lock(tree) | Wait::LockOrder(tree) | Wait::Protected(tree),
                ) => self.trees.waited(tree, now - since, false),
                Place::Behind(_, Wait::RowidAllocation(table)) => {
                    self.trees.waited(table, now - since, true);
                    self.allocations.note_wait(table, now - since);
                }
                _ => {}
            }
            self.set_state(id, State::Running { heard: now });
        }
        self.renew(id, now);
        self.ready.push_back(id);
    }

    /// The one place where a writer's state changes, so that the count of the blocked stays true.
    fn set_state(&mut self, id: WriterId, state: State) {
        let Some(writer) = self.writers.get_mut(&id) else { return };
        let is_blocked =
            |state| matches!(state, State::Waiting { at: Place::Behind(_, Wait::PageLock { .. }), .. });
        self.page_waiters =
            self.page_waiters + usize::from(is_blocked(state)) - usize::from(is_blocked(writer.state));
        let permit = writer.membership.filter(|it| it.has_permit);
        if let Some(ConcurrencyLimit { load, .. }) =
            permit.and_then(|it| self.concurrency_limits.get_mut(&it.class))
        {
            load.blocked =
                load.blocked + usize::from(is_blocked(state)) - usize::from(is_blocked(writer.state));
        }
        writer.state = state;
    }
}
