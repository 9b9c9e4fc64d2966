//! Who holds a database's lock, and ending that hold.
//!
//! An owner ends none itself, since it can't know whether rows that rest on the lock are out. It asks the holder's process,
//! as that [shows itself](crate::transaction::HeldLock::Endable), and counts only [its word](crate::transaction::Request::LetGo).

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// What an owner can be asked about its locks. Each is answered with [`Locks`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Describes them without saying who holds them, for any token.
    Outline,
    /// Describes them.
    Show,
    /// Ends the hold with this number, and succeeds only once its holder has said that it will save nothing.
    End(u64),
    /// Has any hold ended that is idle for so long, or none.
    SetIdleLimit(Option<Duration>),
}

/// One database's locks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locks {
    /// The holder of the exclusive lock, or those of predicate locks. The oldest is first.
    pub holds: Vec<Hold>,
    /// How many writers wait.
    pub waiters: u64,
    /// The setting `idle-lock`.
    pub idle_limit: Option<Duration>,
}

/// One connection's hold on a lock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// No other hold in its database has the same.
    pub number: u64,
    /// Whether the lock is on the whole database, and not on one statement's rows.
    pub is_exclusive: bool,
    /// That of its token.
    pub subject: Option<String>,
    /// Where its connection comes from.
    pub address: Option<String>,
    /// How long this owner has known of it.
    pub age: Duration,
    /// For how long it has begun no statement and read no page. Only a holder that can be ended says.
    pub idle: Option<Duration>,
}
