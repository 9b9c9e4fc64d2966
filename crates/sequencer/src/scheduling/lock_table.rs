//! All of a database's advisory locks: who holds each, and who waits for it.
//!
//! There is one rule for every kind of lock. A request gives way to those who hold a lock that conflicts with it, and to
//! those who wait for one and have an earlier [`Rank`].
//!
//! Ranges overlap in part, so in strict order each waiter would also wait for all that its rivals wait for, and half of the rows
//! would lie idle. So a request for ranges passes a waiter that holds nothing, unless that is the earliest among its own rivals. Each
//! becomes the earliest in its turn, and nobody starves (journal/busy-rows.md).
//!
//! A client chooses its keys, and so how long they take to compare. Each pass over the locks therefore has a work budget,
//! and once that has run out, it finds no obstacle and records no lock. Validation still finds any conflict.

use std::cell::LazyCell;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;
use pagefold_format::tree::WorkBudget;
use pagefold_protocol::rows::LockMode;
use pagefold_validator::{RangeLock, WriterId};

/// Beyond these, a lock on anything but the database is granted without being recorded. A client chooses them all.
const MOST_IN_A_QUEUE: usize = 4096;
const MOST_BYTES: usize = 8 << 20;
const MOST_QUEUES_OF_A_WRITER: usize = 512;

/// Something that a writer can hold.
#[derive(Clone, Debug)]
pub enum Lock {
    /// The whole database. Every writer has it in some mode.
    Database(Mode),
    /// The table or index that has this root.
    Tree(PageNo, Mode),
    /// Some keys of one tree.
    Range(Box<RangeLock>),
    /// The next place in the line for the exact ids of the table that has this root. It is given back at once.
    NextId(PageNo),
    /// A page of the tree that has this root, for this writer alone.
    Page { page: PageNo, tree: PageNo },
}

/// Whom a lock on something that has parts keeps out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    /// Only one who wants all of it. The holder will lock some parts.
    Intention,
    /// Everybody.
    Exclusive,
}

/// What names the queue in which a lock stands. Locks in different queues never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Resource {
    Database,
    /// By its root.
    Tree(PageNo),
    /// The ranges of the tree that has this root.
    Keys(PageNo),
    NextId(PageNo),
    Page(PageNo),
}

/// A waiter's place in every queue: its time of arrival, less any head start. So urgency counts, but nobody is passed for
/// ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    time: Instant,
    /// Many arrive at one reading of the clock.
    serial: u64,
}

/// Which waiters a request gives way to.
#[derive(Clone, Copy)]
pub struct Precedence {
    rank: Rank,
    /// Unless it is strict, it passes those of a later rank than this, and those who may be passed. But it does not
    /// if it wants all that they do, and so would gain nothing.
    passes: Option<Rank>,
}

/// Who stands in the way of a request, each with the lock that was asked for.
#[derive(Default)]
pub struct Obstacles<'a> {
    /// Of those who wait, the last. To queue behind that one makes each release wake one writer, and not all.
    pub waiter: Option<(WriterId, &'a Lock)>,
    pub holders: Vec<(WriterId, &'a Lock)>,
    /// Whether any has an earlier rank and waits for a lock that conflicts, even if that one may be passed.
    pub has_earlier_rival: bool,
}

/// A queue has about one entry for each writer, and nearly all ranges can be told from a new one by their ends' ranks. So
/// a pass over a flat list is as quick as a search of an interval tree would be.
#[derive(Default)]
pub struct LockTable {
    queues: HashMap<Resource, Vec<Entry>>,
    /// Where each writer has an entry.
    writers: HashMap<WriterId, Vec<Resource>>,
    /// The memory that the entries take.
    bytes: usize,
    last_serial: u64,
}

struct Entry {
    /// Bounds on its keys, kept here so that a pass need not follow pointers.
    span: [u64; 2],
    writer: WriterId,
    /// `None` once it has been granted.
    rank: Option<Rank>,
    /// Whether others may pass it, however long it has waited.
    may_be_passed: bool,
    lock: Lock,
}

impl From<RangeLock> for Lock {
    fn from(lock: RangeLock) -> Self {
        Self::Range(lock.into())
    }
}

impl Lock {
    pub fn resource(&self) -> Resource {
        match self {
            Self::Database(_) => Resource::Database,
            Self::Tree(root, _) => Resource::Tree(*root),
            Self::Range(lock) => Resource::Keys(lock.root()),
            Self::NextId(table) => Resource::NextId(*table),
            Self::Page { page, .. } => Resource::Page(*page),
        }
    }

    /// The root of the tree that it is in.
    pub fn tree(&self) -> Option<PageNo> {
        match self {
            Self::Database(_) => None,
            Self::Range(lock) => Some(lock.root()),
            Self::Tree(tree, _) | Self::NextId(tree) | Self::Page { tree, .. } => Some(*tree),
        }
    }

    fn span(&self) -> [u64; 2] {
        if let Self::Range(lock) = self { lock.ranks } else { [0, u64::MAX] }
    }

    fn bytes(&self) -> usize {
        let keys =
            |lock: &RangeLock| size_of::<RangeLock>() + lock.range.low.weight() + lock.range.high.weight();
        size_of::<Entry>() + if let Self::Range(lock) = self { keys(lock) } else { 0 }
    }

    /// Whether two writers can't have this and another lock of the same queue.
    fn conflicts_with(&self, other: &Self, work_budget: &mut WorkBudget) -> bool {
        match (self, other) {
            (Self::Database(one), Self::Database(other)) | (Self::Tree(_, one), Self::Tree(_, other)) => {
                [one, other].contains(&&Mode::Exclusive)
            }
            (Self::Range(one), Self::Range(other)) => {
                one.mode.max(other.mode) > LockMode::Shared
                    && one.shares_columns(other)
                    && work_budget.overlap(&other.tree.order, &one.range, &other.range) == Ok(true)
            }
            _ => true,
        }
    }

    /// Whether one who has this has no need of another lock of the same queue.
    fn covers(&self, other: &Self, work_budget: &mut WorkBudget) -> bool {
        match (self, other) {
            (Self::Database(one), Self::Database(other)) | (Self::Tree(_, one), Self::Tree(_, other)) => {
                one >= other
            }
            (Self::Range(one), Self::Range(other)) => {
                (one.mode > LockMode::Shared || other.mode == LockMode::Shared)
                    && one.columns.includes(other.columns)
                    && work_budget.covers(&other.tree.order, &one.range, &other.range) == Ok(true)
            }
            _ => true,
        }
    }
}

impl Rank {
    /// That of one who passes those who have waited for less than `seniority` by now.
    pub fn passing(self, seniority: Duration, now: Instant) -> Precedence {
        let passes = Self { time: self.time.min(now.checked_sub(seniority).unwrap_or(now)), ..self };
        Precedence { rank: self, passes: Some(passes) }
    }

    /// That of one who passes nobody.
    pub fn strict(self) -> Precedence {
        Precedence { rank: self, passes: None }
    }
}

impl Entry {
    fn is_near(&self, [low, high]: [u64; 2]) -> bool {
        self.span[0] <= high && low <= self.span[1]
    }

    fn is_held_by(&self, writer: WriterId) -> bool {
        self.writer == writer && self.rank.is_none()
    }
}

impl LockTable {
    /// The rank of a writer that arrives now.
    pub fn next_rank(&mut self, head_start: Duration, now: Instant) -> Rank {
        self.last_serial += 1;
        Rank { time: now.checked_sub(head_start).unwrap_or(now), serial: self.last_serial }
    }

    /// The other writers that stand in the way of some locks, among those who count.
    pub fn obstacles<'a>(
        &self,
        writer: WriterId,
        locks: &'a [Lock],
        precedence: Precedence,
        counts: impl Fn(WriterId) -> bool,
    ) -> Obstacles<'a> {
        self.obstacles_among(writer, locks, precedence, |other, _| counts(other))
    }

    /// The same, where it also matters whether the other only waits for the lock that is in the way.
    pub fn obstacles_among<'a>(
        &self,
        writer: WriterId,
        locks: &'a [Lock],
        Precedence { rank, passes }: Precedence,
        counts: impl Fn(WriterId, bool) -> bool,
    ) -> Obstacles<'a> {
        let (mut work_budget, mut last, mut obstacles) = (WorkBudget::RANGES, None, Obstacles::default());
        for lock in locks {
            let (queue, span) = (self.queue(lock.resource()), lock.span());
            let own =
                LazyCell::new(|| queue.iter().filter(|entry| entry.is_held_by(writer)).collect::<Vec<_>>());
            for entry in queue.iter().filter(|entry| entry.writer != writer && entry.is_near(span)) {
                if work_budget.left() == 0 {
                    return obstacles;
                }
                let is_ahead = entry.rank.is_none_or(|theirs| theirs < rank && last < Some(theirs));
                if !is_ahead
                    || !entry.lock.conflicts_with(lock, &mut work_budget)
                    || !counts(entry.writer, entry.rank.is_some())
                {
                    continue;
                }
                obstacles.has_earlier_rival |= entry.rank.is_some();
                let may_pass = passes.is_some() && (entry.rank >= passes || entry.may_be_passed);
                if may_pass && !lock.covers(&entry.lock, &mut work_budget) {
                    continue;
                }
                // One that has to wait for this writer anyway is not passed by it.
                let is_kept_out = |own: &&Entry| {
                    own.is_near(entry.span) && own.lock.conflicts_with(&entry.lock, &mut work_budget)
                };
                match entry.rank {
                    None => obstacles.holders.push((entry.writer, lock)),
                    Some(_) if own.iter().any(is_kept_out) => {}
                    Some(_) => (last, obstacles.waiter) = (entry.rank, Some((entry.writer, lock))),
                }
            }
        }
        obstacles
    }

    /// Whether a writer has locked some of these keys without saying that it would change them.
    pub fn has_read_lock(&self, writer: WriterId, wanted: &RangeLock) -> bool {
        let mut own =
            self.queue(Resource::Keys(wanted.root())).iter().filter(|entry| entry.is_held_by(writer));
        let work_budget = &mut { WorkBudget::RANGES };
        own.any(|entry| {
            matches!(&entry.lock, Lock::Range(held) if held.mode != LockMode::Exclusive && held.overlaps(wanted, work_budget))
        })
    }

    /// Records that a writer waits for some locks.
    pub fn enqueue(&mut self, writer: WriterId, locks: &[Lock], rank: Rank) {
        self.add_all(writer, locks, Some(rank));
    }

    /// Says whether a waiter may be passed, however long it has waited.
    pub fn let_pass(&mut self, writer: WriterId, may_be_passed: bool) {
        for resource in self.writers.get(&writer).into_iter().flatten() {
            let queue = self.queues.get_mut(resource).expect("a writer's resources have queues");
            let awaited = queue.iter_mut().filter(|entry| entry.writer == writer && entry.rank.is_some());
            awaited.for_each(|entry| entry.may_be_passed = may_be_passed);
        }
    }

    /// Gives a writer some locks, whoever else has them.
    pub fn grant(&mut self, writer: WriterId, locks: &[Lock]) {
        self.add_all(writer, locks, None);
    }

    /// Takes a writer out of the queues in which it waits.
    pub fn withdraw(&mut self, writer: WriterId) {
        self.remove(writer, |entry| entry.rank.is_some());
    }

    /// Takes back what a writer has of one resource.
    pub fn release(&mut self, writer: WriterId, resource: Resource) {
        self.remove(writer, |entry| entry.lock.resource() == resource);
    }

    /// Takes back all that a writer has, or waits for.
    pub fn release_all(&mut self, writer: WriterId) {
        self.remove(writer, |_| true);
    }

    /// Where a writer has a lock, or waits for one.
    pub fn resources_of(&self, writer: WriterId) -> impl Iterator<Item = Resource> {
        self.writers.get(&writer).into_iter().flatten().copied()
    }

    /// The roots of the trees in which that is a range.
    pub fn trees_of(&self, writer: WriterId) -> impl Iterator<Item = PageNo> {
        self.resources_of(writer)
            .filter_map(|it| if let Resource::Keys(root) = it { Some(root) } else { None })
    }

    /// The roots of the trees that it has to itself.
    pub fn whole_trees_of(&self, writer: WriterId) -> impl Iterator<Item = PageNo> {
        let trees = self.resources_of(writer).filter(|it| matches!(it, Resource::Tree(_)));
        trees.flat_map(|it| self.queue(it)).filter_map(move |entry| match entry.lock {
            Lock::Tree(root, Mode::Exclusive) if entry.is_held_by(writer) => Some(root),
            _ => None,
        })
    }

    /// The pages among those.
    pub fn pages_of(&self, writer: WriterId) -> impl Iterator<Item = PageNo> {
        self.resources_of(writer)
            .filter_map(|it| if let Resource::Page(page) = it { Some(page) } else { None })
    }

    pub fn holders(&self, resource: Resource) -> impl Iterator<Item = WriterId> {
        self.queue(resource).iter().filter(|entry| entry.rank.is_none()).map(|entry| entry.writer)
    }

    pub fn waiters(&self, resource: Resource) -> impl Iterator<Item = WriterId> {
        self.queue(resource).iter().filter(|entry| entry.rank.is_some()).map(|entry| entry.writer)
    }

    /// Whether nobody has a resource, or waits for it.
    pub fn is_free(&self, resource: Resource) -> bool {
        !self.queues.contains_key(&resource)
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.queues.capacity() * size_of::<(Resource, Vec<Entry>)>()
    }

    /// All who have an entry.
    pub fn writers(&self) -> impl Iterator<Item = WriterId> {
        self.writers.keys().copied()
    }

    fn queue(&self, resource: Resource) -> &[Entry] {
        self.queues.get(&resource).map_or(&[], Vec::as_slice)
    }

    fn add_all(&mut self, writer: WriterId, locks: &[Lock], rank: Option<Rank>) {
        let mut work_budget = WorkBudget::RANGES;
        locks.iter().for_each(|lock| self.add(writer, lock, rank, &mut work_budget));
    }

    fn add(&mut self, writer: WriterId, lock: &Lock, rank: Option<Rank>, work_budget: &mut WorkBudget) {
        let (resource, span) = (lock.resource(), lock.span());
        let resources = self.writers.get(&writer).map_or(&[][..], Vec::as_slice);
        let (queue, is_known) = (self.queue(resource), resources.contains(&resource));
        let has_room = self.bytes < MOST_BYTES
            && resources.len() < MOST_QUEUES_OF_A_WRITER
            && queue.len() < MOST_IN_A_QUEUE
            && work_budget.left() > 0;
        let covers = |entry: &Entry| {
            entry.writer == writer && entry.is_near(span) && entry.lock.covers(lock, work_budget)
        };
        if !has_room && resource != Resource::Database || is_known && queue.iter().any(covers) {
            return;
        }
        self.bytes += lock.bytes();
        let entry = Entry { span, writer, rank, may_be_passed: false, lock: lock.clone() };
        self.queues.entry(resource).or_default().push(entry);
        if !is_known {
            self.writers.entry(writer).or_default().push(resource);
        }
    }

    fn remove(&mut self, writer: WriterId, is_meant: impl Fn(&Entry) -> bool) {
        let Some(resources) = self.writers.get_mut(&writer) else { return };
        resources.retain(|resource| {
            let queue = self.queues.get_mut(resource).expect("a writer's resources have queues");
            let mut has_more = false;
            let removed = queue.extract_if(.., |entry| {
                let is_own = entry.writer == writer;
                has_more |= is_own && !is_meant(entry);
                is_own && is_meant(entry)
            });
            self.bytes -= removed.map(|entry| entry.lock.bytes()).sum::<usize>();
            if queue.is_empty() {
                self.queues.remove(resource);
            }
            has_more
        });
        if resources.is_empty() {
            self.writers.remove(&writer);
        }
    }
}
