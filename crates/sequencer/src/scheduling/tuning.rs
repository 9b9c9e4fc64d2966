//! Every setting of the scheduler. None of them can make a commit wrong: a bad value costs waits or attempts.
//!
//! The limits on what a hostile client can make the scheduler remember are not here, but beside what they bound.
//! journal/scheduling.md and journal/rows.md say where the values come from.

use std::time::Duration;

use super::frequency::Threshold;

/// The database counts as contended for this long after two writers overlap, or two processes have committed.
pub const OVERLAP_MEMORY: Duration = Duration::from_secs(10 * 60);
/// Unless one process has since made so many commits in a row, and none beside another writer.
pub const LONE_COMMITS: u32 = 128;
/// For this long after a change of the schema among other writers, whoever may write passes the entry queue.
pub const SCHEMA_MEMORY: Duration = Duration::from_secs(5);
/// The database counts as contended for this long after it has got a new owner.
pub const CONTENTION_MEMORY: Duration = Duration::from_secs(2);
/// Or after two processes have begun transactions that may write, within this time of each other.
pub const AT_ONCE: Duration = Duration::from_millis(250);
/// A page that has not been written for this long is unlikely to be written in the next moment.
pub const RECENT: Duration = Duration::from_millis(500);
/// The head start in a line for each loss, and for holding a page that others may be waiting for.
pub const HEAD_START: Duration = Duration::from_millis(100);
/// The same in a line for a permit or for ids, where all of a class may be waiting.
pub const LONG_HEAD_START: Duration = Duration::from_secs(1);
/// A transaction that has waited this long in all has that as a head start in each further line.
pub const OVERLONG_WAIT: Duration = Duration::from_millis(500);

/// How far a view is padded beyond the end of the file, so that its snapshot can move.
pub mod headroom {
    pub const LEAST_PAGES: u32 = 256;
    /// And this many for each writer that is under way, since it may have to wait for them all.
    pub const FOR_EACH_WRITER: usize = 16;
    /// It has room for what this many commits allocate, by the average of the last `MEMORY`.
    pub const COMMITS: f32 = 4096.0;
    pub const MEMORY: f32 = 256.0;
    /// A new page that can't be moved leaves the padding behind it as holes.
    pub const MOST_BYTES: usize = 256 << 20;
    pub const MOST_PAGES: usize = 1 << 16;
}

/// How long a writer may be silent. The usual time is the server's `--turn-lease`.
pub mod silence {
    use super::Duration;

    /// It is this many times the average of about `SILENCE_MEMORY` silences, if that is longer. None counts for more than
    /// the usual time.
    pub const USUAL_SILENCES: u32 = 8;
    pub const SILENCE_MEMORY: u32 = 32;
    /// Each loss in a row doubles it, so a slow application gets through too.
    pub const MOST_DOUBLINGS: u8 = 5;
    /// The least for one that is alone without the lock. It grows with the work done.
    pub const WHEN_EXCLUSIVE: Duration = Duration::from_millis(500);
    /// However lively, any other writer keeps nothing for longer than this many of those times.
    pub const MOST_LEASES: u32 = 100;
    /// After a slow writer has lost, the lease of its trees is this many times its silence. But it is at most
    /// `LEASE_GROWTH` times the lease that it had.
    pub const MARGIN: u32 = 2;
    pub const LEASE_GROWTH: u32 = 8;
    pub const LONGEST_LEASE: Duration = Duration::from_secs(5 * 60);
    /// Such a lease is only for a process that is alive. A heartbeat comes every 100 ms.
    pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(500);
    /// How long it is remembered, beyond the time for one more attempt.
    pub const LEASE_MEMORY: Duration = Duration::from_secs(60);
}

/// Silent writers behind whom a crowd waits. journal/relays-speed.md and journal/passing-sooner.md say where the values come from.
pub mod stragglers {
    use super::Duration;

    /// So many holders of later ids must be waiting to commit.
    pub const CROWD: usize = 8;
    /// One is waited for this many times as long as writers are usually silent, and at least for the `--turn-lease`.
    pub const USUAL_SILENCES: u32 = 3;
    /// While so many wait for rows, it is half that lease, or the second number times the median silence.
    pub const BACKLOG: usize = 8;
    pub const MEDIAN_SILENCES: u32 = 2;
    /// But not for a process of which so many writers have been passed, and not heard of again.
    pub const MOST_UNHEARD: usize = 4;
    /// Each silence moves the median by this fraction of itself.
    pub const MEDIAN_STEPS: u32 = 64;
    /// No more than so many commits are saved up to pay for passing.
    pub const MOST_CREDIT: u32 = 1024;
    /// The first heartbeat comes after 200 ms at the latest.
    pub const UNTIL_HEARTBEAT: Duration = Duration::from_millis(250);

    /// How freely they are passed.
    pub struct Haste {
        /// So many commits pay for passing one.
        pub price: u32,
        /// One that has lost more often than this is waited for.
        pub most_losses: u8,
        /// One in so many is given the time to send a heartbeat.
        pub one_in: u32,
        /// Whether any other that has sent one is waited for too.
        pub spares_the_living: bool,
    }

    /// A wait then only delays some commits, so under 1.6% of the attempts are spent.
    pub const WHEN_CALM: Haste = Haste { price: 64, most_losses: 0, one_in: 4, spares_the_living: true };
    /// A wait then lowers the database's rate.
    pub const IN_A_BACKLOG: Haste = Haste { price: 12, most_losses: 2, one_in: 64, spares_the_living: false };
}

/// How many writers a database takes in at once. journal/thousand-machines.md says where the values come from.
pub mod intake {
    use super::Duration;

    pub const LOWEST_LIMIT: usize = 256;
    /// The limit falls while this many wait for permits, rows, pages or an allocation of ids.
    pub const LONG_LINES: usize = 128;
    /// So many more may wait for rows while they hold nothing. A longer line outlasts the usual busy timeout.
    pub const MOST_ASIDE: usize = 128;
    /// And so many commits may wait for earlier ids. Each request costs the owner a pass over that line.
    pub const MOST_FINISHED: usize = 512;
    /// Once none of those has committed for this long, each tick makes room for a few more.
    pub const STANDSTILL: Duration = Duration::from_millis(500);
    pub const ROOM_IN_A_TICK: usize = 4;
}

/// Range locks.
pub mod rows {
    use super::{Duration, Threshold};

    /// Every writer locks what it reads in a tree whose rows cost this many attempts, for each commit to the database.
    pub const COSTLY_READS: Threshold = Threshold { once_in: 128, memory: 2048 };
    /// There each request also locks what was read before it, up to this many ranges.
    pub const MOST_EARLIER_READS: usize = 16;
    /// Its shared locks are given as exclusive ones, if this many of them are followed by a write.
    pub const UPGRADES: Threshold = Threshold { once_in: 3, memory: 64 };
    /// A tree's locks are granted in the order of the writers' ids, if this many requests meet a writer in the same line.
    pub const CONFLICTS_IN_LINE: Threshold = Threshold { once_in: 64, memory: 4096 };

    /// A writer may take a lock that another is waiting for, until that one has waited for as long as this many
    /// transactions take. Strict order would make everyone who overlaps the waiter wait for what the waiter waits for.
    pub const SENIORITY: u32 = 4;
    pub const LEAST_SENIORITY: Duration = Duration::from_millis(15);
    pub const MOST_SENIORITY: Duration = Duration::from_millis(250);
    /// Or, if that is longer, for this many times as long as those who wait usually do.
    pub const WAITS_BEFORE_SENIORITY: u32 = 3;
    pub const LATEST_SENIORITY: Duration = Duration::from_secs(1);
    /// The head start for each loss. A retry may have stood in the same line for all of a busy timeout.
    pub const RETRY_HEAD_START: Duration = Duration::from_secs(5);
    /// How long a transaction takes, apart from its waits, is the average of about this many.
    pub const DURATION_MEMORY: u32 = 64;
}

/// Rowid allocations. journal/lines-of-ids.md says where the values come from.
pub mod ids {
    use super::{Duration, Threshold};

    /// A table's exact allocations have no limit, if this many commits take another number of ids than they foretold.
    pub const WRONG_COUNTS: Threshold = Threshold { once_in: 32, memory: 128 };
    /// Nor have those of a process that has left this many costly vacancies in a row.
    pub const RELEASES_BEFORE_DISTRUST: u8 = 2;

    /// A vacancy may wait for a new holder for as long as this many transactions take, before those behind it begin to lose.
    pub const VACANCY_TRANSACTIONS: u32 = 2;
    pub const SHORTEST_VACANCY: Duration = Duration::from_millis(5);
    pub const LONGEST_VACANCY: Duration = Duration::from_millis(100);
    /// Each time that it stays vacant, this many times more of them do.
    pub const CASUALTY_GROWTH: usize = 4;

    /// Until a table has had so many commits, those who come to it with other ids go one at a time, if there are `CROWD` holders.
    /// A new process can only guess how many children it will add, and all behind it lose if that is wrong.
    pub const PROVING_COMMITS: u64 = 6;
    pub const CROWD: usize = 3;
    /// How many may hold a table's ids at first. Were all of a site's workers let in, none would be left to fill a vacancy.
    pub const FIRST_WINDOW: usize = 4;
    /// However short its line, a window grows to this. A new table can afford to drop as many holders.
    pub const USUAL_WINDOW: usize = 32;
    /// A window stops growing at this many times the length of its line.
    pub const WINDOW_HEADROOM: usize = 4;
    /// It shrinks if so many holders right behind a commit are waiting for a lock, or for another table's ids.
    pub const HELD_UP_HOLDERS: usize = 2;
    /// It is halved down to this when a holder commits who has had to take turns in another table. A longer line would gain
    /// nothing, and all of it could lose.
    pub const WINDOW_BEFORE_TURNS: usize = 2;
    /// It shrinks by one for each holder that is dropped. Where that happens more than once in this many commits, it takes as
    /// many to grow again.
    pub const COMMITS_FOR_EACH_DROP: usize = 64;

    /// The server's log tells how to loosen the ids, once writers have waited this long in all for their turns at them.
    pub const LONG_WAITS: Duration = Duration::from_secs(10);

    /// Tables share one queue if their lines are in a deadlock this often, for each commit to any of them.
    pub const DEADLOCKS: Threshold = Threshold { once_in: 512, memory: 16 * 1024 };

    /// Until a table has had `FIRST_BLOCKS` commits, a writer that does not know its needs gets this many ordered ids.
    pub const FIRST_BLOCK: u32 = 16;
    pub const FIRST_BLOCKS: u64 = 16;
    /// After that it gets half as many again as any of the last one or two times this many commits has taken, up to a limit.
    pub const BLOCK_MEMORY: u64 = 512;
    pub const LARGEST_USUAL_BLOCK: u32 = 64;
}

/// Having the database to oneself.
pub mod exclusive {
    use super::Duration;

    /// A client asks for it after four losses. While the lines are long, that takes eight (journal/passing-sooner.md).
    pub const LOSSES_BESIDE_LONG_LINES: std::ops::Range<u8> = 4..8;

    /// How long one who wants it waits for the next of those inside to commit, and for all of them. Whoever is still
    /// inside after that is likely to lose.
    pub const DRAIN: Duration = Duration::from_millis(500);
    pub const LONGEST_DRAIN: Duration = Duration::from_secs(3);
    /// One that has waited to come in is left this long to ask for a predicate lock, however long the next has waited.
    pub const FIRST_MOMENT: Duration = Duration::from_millis(100);
    /// One that is inside already goes before all who wait to come in.
    pub const UPGRADE_HEAD_START: Duration = LARGEST_BUDGET;
    /// A running transaction that asks for it with no more reads than this does so for a change of the schema.
    pub const FEW_READS: u64 = 64;
    /// A turn that is shorter than this costs none of the budget. Writers enter in order, so each gets its own soon.
    pub const FREE: Duration = Duration::from_millis(100);
    pub const SMALLEST_BUDGET: Duration = Duration::from_secs(5 * 60);
    /// About three times what `VACUUM` has taken on a busy cluster.
    pub const BUDGET_FOR_EACH_GIB: Duration = Duration::from_secs(2 * 60);
    pub const LARGEST_BUDGET: Duration = Duration::from_secs(3600);
}

/// Large transactions and changes of the schema, beside the writers of other trees.
pub mod protection {
    /// One who wants to be alone after this many losses is a small transaction, which does not wait for the large ones.
    pub const LOSSES_OF_THE_STARVED: u8 = 4;
    /// While pages are set aside, other commits are left the lowest vacant ones, so that they need not leave a gap. About one
    /// of them is made in the time that this many pages take to be staged.
    pub const PAGES_FOR_EACH_COMMIT: f32 = 4.0;
    pub const MOST_LEFT_BYTES: usize = 16 << 20;
}

/// Locks on whole trees, for a class of pages.
pub mod tree_locks {
    use super::Threshold;

    /// It takes them if it loses this often, although it runs one transaction at a time.
    pub const LOSSES: Threshold = Threshold { once_in: 48, memory: 1024 };
    /// If so many of its commits in a row have written one page, each deadlock counts as several such losses.
    pub const COMMITS_IN_SINGLE_FILE: u32 = 3;
    pub const WEIGHT_OF_DEADLOCK: usize = 12;
    /// After this many, so does each loss. All who wait for that page lose when its parent changes.
    pub const COMMITS_IN_LONG_FILE: u32 = 8;
    pub const WEIGHT_IN_LONG_FILE: usize = 2;
    /// Any of its transactions takes them once it has lost this many attempts in a row.
    pub const LOSSES_BEFORE_TREES: u8 = 2;
    /// They are on the trees in which one of this many of its last attempts has asked for a leaf.
    pub const TREE_MEMORY: u32 = 64;
    pub const MOST_TREES: usize = 64;
}

/// Page locks.
pub mod page_locks {
    /// Below this share of locked leaves written, a tree is one that writers only look things up in.
    pub const WRITTEN_SHARE: f32 = 0.05;
    pub const WRITTEN_MEMORY: f32 = 64.0;
    /// The most pages that are handed over along with one that is locked.
    pub const MOST_PIGGYBACKED_PAGES: usize = 6;
    /// A commit of more pages than this says little about the next.
    pub const MOST_WRITES: usize = 32;
}

/// The limit on how many transactions of one class, validated by rows, may be under way.
pub mod row_concurrency {
    use super::Duration;

    /// If no holder of a permit commits for this long, those in line go on without one.
    pub const LONGEST_STALL: Duration = Duration::from_millis(500);
    pub const FIRST_LIMIT: f32 = 32.0;
    pub const LOWEST_LIMIT: f32 = 4.0;
    /// As good as none.
    pub const HIGHEST_LIMIT: f32 = 8192.0;
    /// The limit grows quickly after this many commits in a row.
    pub const CALM: u32 = 24;
    pub const QUICK_GROWTH: f32 = 2.0;
    /// A class that has thrashed needs this many such runs first.
    pub const CALM_ROUNDS: u8 = 2;
    /// Otherwise it is adjusted after this many attempts. It grows cautiously unless too many of those were lost.
    pub const ROUND: u32 = 48;
    pub const TOO_MANY_LOSSES: u32 = 6;
    pub const CAUTIOUS_GROWTH: f32 = 1.25;
    /// If they were, there are this many permits for each transaction that was doing useful work.
    pub const PERMITS_FOR_EACH_AT_WORK: f32 = 2.5;
    /// But one round leaves at least this share of the permits that are in use.
    pub const DEEPEST_CUT: f32 = 0.5;
    /// The limit settles where this many of a round's attempts are in a jam. See journal/jams.md.
    pub const JAMS_ALLOWED: f32 = 14.0;
}

/// The limit on how many transactions of one class, validated by pages, may be under way.
pub mod page_concurrency {
    pub const FIRST_LIMIT: f32 = 8.0;
    pub const HIGHEST_LIMIT: f32 = 4096.0;
    /// A class may have this many waiting for pages, or a quarter of those inside if that is more.
    pub const BLOCKED_ALLOWED: usize = 12;
    /// While the whole database loses fewer attempts than this, one class may lose `SHARE_WHEN_WELL` of its own.
    pub const LOSSES_ALLOWED: f32 = 0.035;
    pub const SHARE_WHEN_WELL: f32 = 0.07;
    pub const SHARE_OTHERWISE: f32 = 0.025;
    pub const LOSSES_NEGLIGIBLE: f32 = 0.005;
    /// Long, and the steps small, because losses come in bursts, as when a whole line had read one page.
    pub const LOSS_MEMORY: f32 = 1024.0;
    pub const STEP: f32 = 0.0012;
    /// After this many attempts without a loss, a concurrency limit that holds writers back for no reason opens quickly.
    pub const CALM: u32 = 128;
    pub const QUICK_STEP: f32 = 0.25;
    /// Towards that, and towards the end of its locking of trees, a commit after an overlong wait counts as this many more.
    pub const WEIGHT_OF_OVERDUE_COMMIT: u32 = 7;
}

/// Interior pages that are locked as if they were leaves.
pub mod escalated_locks {
    use super::Duration;

    /// A page that has cost this many attempts has an escalated lock while this share of the last commits have rewritten it.
    pub const CULPRIT_LOSSES: u32 = 4;
    pub const CHURN_SHARE: f32 = 0.1;
    pub const CHURN_MEMORY: f32 = 32.0;
    /// Its losses are forgotten after this long, so that it is tried without.
    pub const SENTENCE: Duration = Duration::from_secs(5);
}
