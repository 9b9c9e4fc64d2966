//! What the scheduler knows of one writer, and how long it may stay silent.

use std::time::{Duration, Instant};

use pagefold_format::{PageNo, Version};
use pagefold_validator::RESERVATION_TIMEOUT;

use super::WriterId;
use super::concurrency_limit::Class;
use super::database_lock::Entry;
use super::lock_table::{Lock, Rank, Resource};
use super::tuning::OVERLONG_WAIT;
use super::tuning::silence::{MOST_DOUBLINGS, MOST_LEASES, WHEN_EXCLUSIVE};

/// The leaves that are remembered of one writer. They are only a sample, and it can ask for any number.
const MOST_LEAVES: usize = 1024;

/// A transaction that writes, or may.
pub struct Writer {
    pub losses: u8,
    /// Whether the page that it wanted last is one that appends go through. It is only for the report.
    pub is_at_end: bool,
    /// When it came.
    pub arrived: Instant,
    /// The same, but later by all that it has waited.
    pub since: Instant,
    pub state: State,
    pub last_heartbeat: Instant,
    /// Whether it has been a straggler, and is given the time to send a heartbeat.
    pub may_be_alive: bool,
    pub presence: Presence,
    pub membership: Option<Membership>,
    /// What it wants of the entry queue, until it has passed that.
    pub entry: Option<Entry>,
    /// When it did, if it had had to wait there.
    pub let_in: Option<Instant>,
    /// Present while it has a request in the lock table that has not been granted.
    pub queued: Option<Queued>,
    /// Whether the one that it waits behind has no more than an earlier place in the same queue.
    pub is_behind_waiter: bool,
    /// Whether it has waited for a range whose holder was itself waiting for one.
    pub was_jammed: bool,
    /// Whether it came to its latest request with range locks. Those ahead of it in a line for ids may have to pass them.
    pub has_locked_reads: bool,
    /// The roots of the trees that it has yet to lock, once that has been decided.
    pub trees_to_lock: Option<Vec<PageNo>>,
    /// Whether it has let the commits that were due go first, since it last asked for its trees.
    pub has_yielded: bool,
    /// The leaves that it asked for, each with its tree.
    pub leaves: Vec<(PageNo, PageNo)>,
    /// Those who have been made to wait behind it, in order. Some may have stopped waiting since.
    pub followers: Vec<WriterId>,
    /// Once it has asked to commit, its rank among those who wait for the keys that it changes.
    pub commit_rank: Option<Rank>,
    /// Whether it has a reservation. Validation decides when that lapses.
    pub is_reserved: bool,
    /// When it began to wait for those inside, for the sake of its change of the schema.
    pub drains_since: Option<Instant>,
    pub has_pages_set_aside: bool,
    /// The roots of the only trees that it will write under its reservation. It is empty if they are not known.
    pub foretold: Vec<PageNo>,
}

/// What is known of the process of a writer that has much to lose.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    /// Only its work shows that it is alive.
    Unknown,
    /// It has a heartbeat, and would come back over a new link.
    Beating,
    /// It has no link, and is waited for until then.
    Awaited(Instant),
}

/// A writer's place in the queues of the lock table.
#[derive(Clone, Copy)]
pub struct Queued {
    pub rank: Rank,
    pub since: Instant,
    /// That of the first lock that it has asked for.
    pub resource: Resource,
    /// Whether it has been made to wait for a commit to be durable.
    pub is_behind_commit: bool,
    /// Whether it waits for ranges, and holds nothing meanwhile.
    pub is_empty_handed: bool,
}

/// A writer's place in its class's concurrency limit.
#[derive(Clone, Copy)]
pub struct Membership {
    pub class: Class,
    /// One that began without asking may go on without a permit. It is too late to make it wait.
    pub has_permit: bool,
    /// How long it had run before it was counted in.
    pub outside: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Running { heard: Instant },
    Waiting { at: Place, since: Instant },
    Saving(Version),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// For a permit.
    ConcurrencyLimit(Class),
    /// For the next durable write.
    Log,
    /// For another writer to move on.
    Behind(WriterId, Wait),
    /// For somebody to take the rowid allocation before its own.
    ReleasedAllocation,
    /// For a moment to pass.
    Tick,
}

/// What one writer has that another waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// The database.
    Database,
    /// The tree that has this root.
    Tree(PageNo),
    /// A range of the tree that has this root.
    Lock(PageNo),
    /// A page of the tree that has this root.
    PageLock { page: PageNo, tree: PageNo },
    /// A rowid allocation for the table that has this root.
    RowidAllocation(PageNo),
    /// An earlier rowid allocation, while it has yet to ask for its own locks in the tree that has this root.
    LockOrder(PageNo),
    /// A page lock on a page that the other's changes would rewrite.
    Rewrite,
    /// A reservation, or a commit that waits for one to end.
    Reservation,
    /// The protection of the tree that has this root.
    Protected(PageNo),
}

impl Wait {
    /// The wait of one who asks for a lock.
    pub fn of(lock: &Lock) -> Self {
        match lock {
            Lock::Database(_) => Self::Database,
            Lock::Tree(root, _) => Self::Tree(*root),
            Lock::NextId(table) => Self::RowidAllocation(*table),
            Lock::Range(lock) => Self::Lock(lock.root()),
            &Lock::Page { page, tree } => Self::PageLock { page, tree },
        }
    }

    /// Whether the writer has a chance to commit if it goes on without.
    pub fn may_be_skipped(self) -> bool {
        matches!(
            self,
            Self::Tree(_) | Self::Lock(_) | Self::PageLock { .. } | Self::LockOrder(_) | Self::Rewrite
        )
    }

    /// Whether the writer is going to read what the other writes. Nobody reads a commit that is not durable.
    pub fn lasts_until_durable(self) -> bool {
        matches!(self, Self::Database | Self::Lock(_) | Self::PageLock { .. } | Self::Protected(_))
    }
}

impl Writer {
    pub fn new(losses: u8, now: Instant) -> Self {
        Self {
            losses,
            is_at_end: false,
            arrived: now,
            since: now,
            state: State::Running { heard: now },
            last_heartbeat: now,
            may_be_alive: false,
            presence: Presence::Unknown,
            membership: None,
            entry: None,
            let_in: None,
            queued: None,
            is_behind_waiter: false,
            was_jammed: false,
            has_locked_reads: false,
            trees_to_lock: None,
            has_yielded: false,
            leaves: Vec::new(),
            followers: Vec::new(),
            commit_rank: None,
            is_reserved: false,
            drains_since: None,
            has_pages_set_aside: false,
            foretold: Vec::new(),
        }
    }

    pub fn is_committing(&self) -> bool {
        self.commit_rank.is_some()
    }

    /// How long it has waited for others so far, if that is so long that it should go ahead of those who have not.
    pub fn overlong_wait(&self) -> Option<Duration> {
        Some(self.since - self.arrived).filter(|waited| *waited > OVERLONG_WAIT)
    }

    /// Remembers a leaf that it has asked for, and that leaf's tree.
    pub fn note_leaf(&mut self, leaf: PageNo, tree: PageNo) {
        if self.leaves.len() < MOST_LEAVES {
            self.leaves.push((leaf, tree));
        }
    }

    /// How long it has run since it was counted in its class, apart from its waits.
    pub fn time_inside(&self, now: Instant) -> Duration {
        (now - self.since).saturating_sub(self.membership.map_or(Duration::ZERO, |it| it.outside))
    }

    /// For how long it has had an answer, and made no request.
    pub fn silence(&self, now: Instant) -> Duration {
        if let State::Running { heard } = self.state {
            now.saturating_duration_since(heard)
        } else {
            Duration::ZERO
        }
    }

    /// How long it may be silent, if that is usually `lease`.
    pub fn lease(&self, lease: Duration) -> Duration {
        lease * (1 << self.losses.min(MOST_DOUBLINGS))
    }

    pub fn has_lapsed(&self, lease: Duration, has_much_to_lose: bool, now: Instant) -> bool {
        let State::Running { heard } = self.state else { return false };
        let lease = self.lease(lease);
        if self.is_reserved {
            false
        } else if has_much_to_lose {
            let is_idle = now > heard + lease.max(WHEN_EXCLUSIVE).max(heard - self.since);
            match self.presence {
                Presence::Unknown => is_idle,
                Presence::Beating => is_idle && now > heard.max(self.last_heartbeat) + RESERVATION_TIMEOUT,
                Presence::Awaited(until) => now > until,
            }
        } else {
            now > heard + lease || now > self.since + lease * MOST_LEASES
        }
    }
}
