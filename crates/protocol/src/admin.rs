//! Messages that find, describe and manage databases. None is on a transaction's path.

use std::time::Duration;

use pagefold_format::proof::Digest;
use pagefold_format::{DatabaseId, Epoch, PageSet, Timestamp, Version};
use serde::{Deserialize, Serialize};

pub use crate::audit::LogEntry;
use crate::audit::{Action, Bookmark, Finding, Inquiry, LogPart};
pub use crate::name::Listing;
pub use crate::settings::ExactTables;
use crate::transaction::TreeReport;
use crate::{At, DatabaseSettings, Name, Setting, feed, recovery};

/// The most entries in one answer to [`Cluster::List`] or [`Manage::Log`].
pub const MAX_ENTRIES: usize = 1000;

/// What any server can do. Each is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Cluster {
    /// Looks a name up.
    Open {
        /// The database's name.
        name: Name,
        /// Whether to create it if it is missing.
        create: bool,
        /// Whether an answer from the server's memory will do.
        may_recall: bool,
    },
    /// Finds a database's owner, and replaces one that is gone.
    Route {
        /// Which database.
        database: DatabaseId,
        /// Servers that have just failed this client.
        #[serde(deserialize_with = "crate::bounded::list")]
        suspects: Vec<String>,
        /// Whether this server was named as the [`Destination::Candidate`].
        chosen: bool,
    },
    /// Lists databases in order of name.
    List {
        /// The last name of the previous answer.
        after: Option<Name>,
    },
    /// Reports on the stores, and names the servers.
    Status,
    /// Says what this one server is doing, or refuses if it is unwell.
    Describe,
    /// Reports on the databases that this one server owns.
    Activity,
    /// An older name for `ActionLog`, and answered as that is.
    Actions {
        /// The earliest that is wanted.
        since: Timestamp,
        /// Where the previous answer ended.
        after: Option<Bookmark>,
    },
    /// Looks after databases that have been dropped.
    Dropped(recovery::Dropped),
    /// Takes a step of a backup or a recovery.
    Recovery(recovery::Request),
    /// Lists some of what admins have done to the databases in the token's scope, in no order, and in the parts in which
    /// it is stored. A batch lacks the entries that were not asked for.
    ActionLog {
        /// The earliest that is wanted.
        since: Timestamp,
        /// Where the previous answer ended.
        after: Option<Bookmark>,
    },
    /// Puts every entry so far into the chain of the cluster's log, and gives its digest.
    DigestActionLog,
    /// As `Route`, from a process that has a reservation in the database. It waits only behind others like it.
    RouteHolder {
        /// Which database.
        database: DatabaseId,
        /// Servers that have just failed this client.
        #[serde(deserialize_with = "crate::bounded::list")]
        suspects: Vec<String>,
        /// Whether this server was named as the [`Destination::Candidate`].
        chosen: bool,
    },
    /// Waits for commits in the databases that this one server owns, as far as they are in the token's scope.
    Watch(feed::Watch),
    /// Says how full this one server is, and why its databases are there.
    Placement,
    /// Has this server check what it runs on. Gives [`Answer::Examined`].
    Examine {
        /// Whether that includes the stores.
        with_stores: bool,
    },
    /// Has this one server delete what a purge has left in its disk cache.
    Forget(crate::storage::Forget),
    /// Reports on those of this one server's databases that are in the token's scope, and whose names start with this.
    Usage(String),
    /// Takes a step of following or promoting.
    Region(crate::region::Request),
    /// Takes a step in retiring a cell.
    Retire(crate::storage::Retirement),
    /// Asks this server's date. Any token may.
    Present,
    /// Logs that a database of this name is about to be made as a copy, so that it is unfinished for as long as it is empty.
    AnnounceCopy(Name),
    /// Asks for the names of the pack stores, with no secret in them.
    PackStores,
    /// Names the relays of those of this one server's databases that are in the token's scope, and whose names start with this.
    Relays(String),
    /// Makes an empty database, and is refused if another has the name. Gives [`Answer::Opened`].
    Create {
        /// Its name.
        name: Name,
        /// A random number, by which a repeat knows its own work.
        nonce: u64,
    },
}

impl Cluster {
    /// Whether it may change a name or undo a retirement, and so is sent as a [`Request::Counted`](crate::Request::Counted).
    pub fn needs_count(&self) -> bool {
        use recovery::Dropped::{Forget, Purge, Undo};
        matches!(self, Self::Open { create: true, .. } | Self::Dropped(Undo { .. } | Purge(_) | Forget(_)))
            || matches!(self, Self::Create { .. } | Self::Retire(crate::storage::Retirement::Reopen(_)))
    }
}

/// What only a database's owner can do. Each is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Manage {
    /// Describes it.
    Info,
    /// Lists commits, newest first.
    Log {
        /// The first to list.
        from: At,
        /// The most to list.
        limit: usize,
    },
    /// Deletes it for good.
    Drop,
    /// Makes a new database that starts as one of its versions.
    Fork {
        /// The new database's name.
        name: Name,
        /// The version.
        at: At,
        /// A random number, by which a repeat knows its own work.
        nonce: u64,
    },
    /// Begins a restore, and lists at least the pages in which two versions differ.
    Differences {
        /// The older.
        from: Version,
        /// The newer.
        to: Version,
    },
    /// Holds a version against its checksum.
    Verify(At),
    /// Sets how long history is kept.
    Retain(Duration),
    /// Folds and collects now. It carries the asker's time, as a check on the owner's clock.
    Collect(Timestamp),
    /// Reports on its writers.
    Activity,
    /// Shows the settings that its writers are told of.
    Settings,
    /// Changes one of them.
    Set(Setting),
    /// Answers an auditor's question.
    Inquire(Inquiry),
    /// Hands it to the server with this address, once that is warm.
    Move(String),
    /// Drops it so that it can be brought back. Follow it with [`recovery::Dropped::Settle`].
    Discard,
    /// Places or lengthens a hold, or only asks about it.
    Hold(Option<Timestamp>),
    /// Gives a checkpoint with every commit so far, and keeps its packs for a minute.
    Lend,
    /// Keeps those packs for another minute, or lets go of them.
    RenewLoan {
        /// The checkpoint's sequence number.
        sequence: u64,
        /// Whether to keep them.
        is_needed: bool,
    },
    /// Reports on how its writers have been validated.
    Validation,
    /// Reads its whole history, and checks the indexes, which no digest covers.
    VerifyIndexes,
    /// Gives its next commits to the consumer of a change feed.
    Feed(feed::Read),
    /// Ends the effect of `Move`, and leaves its place to the planner.
    Unassign,
    /// Describes, purges or moves what is stored of it.
    Storage(crate::storage::Request),
    /// Reports on its load, and on its statements.
    Usage,
    /// Takes a step of following or promoting.
    Region(crate::region::Step),
    /// Says that its servers' dates were right from one time to another, whatever its writers' clocks have shown.
    TrustDates(Timestamp, Timestamp),
    /// Gives every table loose ids, but for those with these names. Any later `Set` of the ids ends that.
    SetExactTables(#[serde(deserialize_with = "crate::bounded::list")] Vec<String>),
    /// Shows those names.
    ExactTables,
    /// Shows or ends the holds on its lock.
    Locks(crate::locks::Request),
    /// Shows all of its settings, with the exact tables named as they are in one version.
    AllSettings(At),
}

impl Manage {
    /// Whether it changes a name or a database, and so is sent as a [`Request::Counted`](crate::Request::Counted).
    pub fn needs_count(&self) -> bool {
        use Manage::*;
        match self {
            Drop | Discard | Fork { .. } | Retain(_) | Set(_) | Hold(Some(_)) | TrustDates(..) => true,
            SetExactTables(_) => true,
            ExactTables | AllSettings(_) => false,
            Locks(request) => matches!(request, crate::locks::Request::SetIdleLimit(_)),
            // A follower has the source to go by, however late a step comes.
            Region(_) => false,
            // The server does these unasked too.
            Collect(_) | Storage(_) | Move(_) | Unassign | Lend | RenewLoan { .. } => false,
            Info | Log { .. } | Differences { .. } | Verify(_) | VerifyIndexes | Inquire(_) => false,
            Activity | Settings | Validation | Hold(None) | Feed(_) | Usage => false,
        }
    }
}

/// What those requests return.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// For `Open`.
    Opened {
        /// The database that has the name.
        database: DatabaseId,
        /// Where it is.
        directions: Directions,
        /// Whether the client's token lets it write there.
        writable: bool,
        /// Whether this is from memory, so that the database may have been dropped since.
        is_recalled: bool,
    },
    /// For `Route`.
    Routed(Directions),
    /// For `List`.
    Listed(Vec<Listing>),
    /// For `Status`: the stores' health, and the address of every server.
    Status(Status, Vec<String>),
    /// For `Describe`, `Forget` and `Retire`, in words.
    Described(String),
    /// For `Info`.
    Info(Info),
    /// For `Log`.
    Log(Vec<LogEntry>),
    /// For `Verify`.
    Commit(LogEntry),
    /// For `Differences`.
    Pages(PageSet),
    /// For `Activity`.
    Activity(Vec<Activity>),
    /// For `Settings`.
    Settings(DatabaseSettings),
    /// No longer sent. It stays so that those after it keep their numbers.
    Actions(Vec<Action>, Option<Bookmark>),
    /// For `Inquire`.
    Finding(Finding),
    /// For the requests that have to do with drops, holds, backups and recovery.
    Recovery(recovery::Answer),
    /// For `Validation`.
    Validation(crate::fallbacks::ValidationReport),
    /// For `ActionLog`, with where to go on unless these are the last.
    ActionLog(Vec<LogPart>, Option<Bookmark>),
    /// For `DigestActionLog`.
    Digest(Digest),
    /// For `Watch`.
    Heads(feed::Heads),
    /// For `Feed`.
    Fed(Result<feed::Commits, feed::Break>),
    /// For `Placement`.
    Placement(crate::placement::ServerPlacement),
    /// For `Examine`: its machine's date, and the findings, each with the name of its check for a role.
    Examined(Timestamp, Vec<NodeStatus>),
    /// For `Storage`.
    Storage(crate::storage::Report),
    /// For [`Cluster::Usage`].
    Usage(Vec<Usage>),
    /// For [`Manage::Usage`], after the owner's address.
    OwnUsage(String, Usage, crate::usage::Costs),
    /// For both kinds of `Region`.
    Region(crate::region::Answer),
    /// For `Present`.
    Present(Present),
    /// For a purge that has done all that it can, with the reasons why that may not be all.
    Unfinished(crate::storage::Report, Vec<String>),
    /// For `ExactTables`.
    ExactTables(ExactTables),
    /// For `Relays`. A database that has none is left out.
    Relays(Vec<(Name, Vec<crate::placement::RelayReport>)>),
    /// For `Locks`.
    Locks(crate::locks::Locks),
    /// For `AllSettings`.
    AllSettings(crate::AllSettings),
}

/// What time it is in a cluster.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Present {
    /// By one server's clock.
    pub date: Timestamp,
    /// In a follower, up to when it has all of every database.
    pub copied_through: Option<Timestamp>,
}

/// Where a client should go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directions {
    /// For this database.
    pub destination: Destination,
    /// A few servers to ask when that fails.
    pub others: Vec<String>,
}

/// A server's address, and its part in a database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destination {
    /// It owns the database.
    Owner(String),
    /// The database has no owner, and this server should be asked to become it.
    Candidate(String),
}

/// What an owner knows of its database.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Info {
    /// The entry in the catalog.
    pub listing: Listing,
    /// The owner's address.
    pub owner: String,
    /// The owner's epoch.
    pub epoch: Epoch,
    /// The newest commit.
    pub head: LogEntry,
    /// The oldest version that can be opened.
    pub oldest: Version,
    /// How long history is kept.
    pub retention: Duration,
    /// The size of its packs, those shared with forks included.
    pub stored_bytes: u64,
}

/// What has gone on in a database. Waits and conflicts are counted since its owner took over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activity {
    /// Its name.
    pub name: Name,
    /// The owner's epoch.
    pub epoch: Epoch,
    /// The newest version, which is also the count of commits.
    pub version: Version,
    /// That version's size in bytes.
    pub size: u64,
    /// The size of its packs.
    pub stored_bytes: u64,
    /// The commits that are only in the log.
    pub unfolded_commits: u64,
    /// How often a writer waited for a page.
    pub waits: u64,
    /// How long those waits took together.
    pub waited: Duration,
    /// How many transactions lost.
    pub conflicts: u64,
    /// The tables and indexes with most of those, worst first, each in words such as `table bookings`.
    pub trees: Vec<(String, TreeReport)>,
}

/// One database's size and load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// Its name, its size, and what its writers have met with.
    pub activity: Activity,
    /// What it has been asked for.
    pub load: Option<crate::usage::Load>,
}

/// The cluster's health, as one server sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Every node that should be running.
    pub nodes: Vec<NodeStatus>,
    /// The address of a supervisor, which can check each of the stores' replicas.
    pub supervisor: Option<String>,
}

/// One node's health.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its name or address.
    pub name: String,
    /// What it does, such as `server`.
    pub role: String,
    /// Whether it is up and has caught up.
    pub healthy: bool,
    /// What it is doing, or what is wrong, in plain words.
    pub detail: String,
}
