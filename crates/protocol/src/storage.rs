//! Where a database's history is stored, and erasing what has expired.

use pagefold_format::{DatabaseId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Name;

/// What an owner is asked. Each is answered with a [`Report`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Changes nothing.
    Describe,
    /// Removes every byte that no kept version has. It carries the asker's time, as a check on the owner's clock.
    Purge(Timestamp),
    /// Moves the history to the cell with this number.
    MoveToCell(u16),
    /// A purge of one of the databases that another's has named. It names none in its turn.
    PurgeRelative(Timestamp),
    /// Says that the disk caches of the servers which have left the cluster are gone, so that no purge asks them again.
    ForgetStoppedServers,
}

/// What is stored of a database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The time of the oldest version of which anything is stored, unless the token may not see that far back.
    pub oldest_bytes: Option<Timestamp>,
    /// How many expired versions are kept for readers that have them open.
    pub pinned_versions: u32,
    /// Whether what is deleted is overwritten with zeros.
    pub zeroes: bool,
    /// The cell that new layers go to.
    pub cell: u16,
    /// The bytes that each cell has.
    pub cells: Vec<(u16, u64)>,
    /// After a purge, who else may have the same bytes.
    pub copies: Option<Copies>,
}

/// Where bytes may be left after a purge.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Copies {
    /// The databases that share packs with this one through forks, as far as the token covers them.
    pub forks: Vec<Name>,
    /// How many others do, dropped ones included.
    pub other_forks: u32,
    /// The servers, each of which is to be sent a [`Forget`]. A follower is among them by its URL, so that a command
    /// which knows of none fails and names it.
    pub servers: Vec<String>,
    /// What to send them.
    pub homes: Vec<DatabaseId>,
}

impl Copies {
    /// Takes the URL of the cluster's follower out of the servers.
    pub fn take_follower(&mut self) -> Option<String> {
        self.servers.extract_if(.., |it| it.contains("://")).last()
    }
}

/// Has one server delete what its disk cache has of packs that no longer exist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forget {
    /// The database that was purged, for which the token must be an admin's.
    pub database: DatabaseId,
    /// The databases that wrote those packs.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub homes: Vec<DatabaseId>,
}

/// One step in retiring a cell's pack store. Any server takes it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Retirement {
    /// Has the cell count as full, and waits until every server would know.
    Close {
        /// The cell.
        cell: u16,
        /// The one that is to take its place.
        into: u16,
    },
    /// Copies all that is left in a closed cell, under the same names.
    Copy {
        /// The cell.
        cell: u16,
        /// The one that is to take its place.
        into: u16,
    },
    /// Has a closed cell take new data again.
    Reopen(u16),
}
