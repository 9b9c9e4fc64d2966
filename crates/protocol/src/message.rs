//! The outermost layer of every request and response.

use std::time::Duration;

use pagefold_format::{DatabaseId, Label, Version};
use serde::{Deserialize, Serialize};

use crate::identity::{Comparison, Identity, OwnerId};
use crate::placement::RelayList;
use crate::stopwatch::Reading;
use crate::{Handle, admin, transaction};

/// What a client sends. `T` lets it encode a transaction's message from a reference.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request<T = transaction::Request> {
    /// To a database's owner: one step of a transaction.
    Transaction(DatabaseId, Handle, T),
    /// To a database's owner: keep this handle's snapshot readable for a while longer.
    #[serde(rename = "Hold")]
    Pin(DatabaseId, Handle, Version),
    /// To a database's owner: look after the database.
    Manage(DatabaseId, admin::Manage),
    /// To any server.
    Cluster(admin::Cluster),
    /// Sent during a long wait, and answered at once: is the server alive, and fit to serve this database?
    Probe(Option<DatabaseId>),
    /// Sent once, first, by a client that has a token. It needs no answer: each request gets the verdict.
    Authenticate(Token),
    /// As `Transaction`, from a connection that has a note. Whatever commit the step makes keeps it.
    Noted(DatabaseId, Handle, Label, T),
    /// To a database's owner, before a link's first step there: does its history have these commits?
    Compare(DatabaseId, #[serde(deserialize_with = "crate::bounded::list")] Vec<transaction::Snapshot>),
    /// A change, with the count of the name that it is to, or nothing at first. It is carried out only while the name has that
    /// count, and raises it. Otherwise it gets [`Refusal::Recount`]. So a server that reads it late does nothing.
    Counted(Option<u64>, Change),
    /// As `Compare`, from a client that may reach the owner by several links. A relay serves no other.
    CompareVia(DatabaseId, #[serde(deserialize_with = "crate::bounded::list")] Vec<transaction::Snapshot>),
    /// As `Transaction` or `Noted`, for a step that asks for one hold, claims it, commits under it or ends it.
    Named(DatabaseId, Handle, transaction::HoldNo, Option<Label>, T),
}

impl<T> Request<T> {
    /// The oldest request that says all this of a step.
    pub fn step(
        database: DatabaseId,
        handle: Handle,
        hold: Option<transaction::HoldNo>,
        note: Option<Label>,
        step: T,
    ) -> Self {
        match (hold, note) {
            (Some(hold), note) => Self::Named(database, handle, hold, note, step),
            (None, Some(note)) => Self::Noted(database, handle, note, step),
            (None, None) => Self::Transaction(database, handle, step),
        }
    }
}

/// A request that may change a name or a database, and is no part of a transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// As [`Request::Manage`].
    Manage(DatabaseId, admin::Manage),
    /// As [`Request::Cluster`].
    Cluster(admin::Cluster),
    /// As `Manage`, unless the server's stopwatch has passed this. It then gets [`Refusal::Recount`].
    ManageBy(DatabaseId, admin::Manage, Reading),
    /// The same for `Cluster`.
    ClusterBy(admin::Cluster, Reading),
}

impl Change {
    /// The same change, which expires at `limit`.
    pub fn expiring(self, limit: Reading) -> Self {
        match self {
            Self::Manage(id, request) | Self::ManageBy(id, request, _) => Self::ManageBy(id, request, limit),
            Self::Cluster(request) | Self::ClusterBy(request, _) => Self::ClusterBy(request, limit),
        }
    }

    /// The request that carries it. It has no count if it can change nothing.
    pub fn request<T>(&self, count: Option<u64>) -> Request<T> {
        let needs_count = match self {
            Self::Manage(_, request) | Self::ManageBy(_, request, _) => request.needs_count(),
            Self::Cluster(request) | Self::ClusterBy(request, _) => request.needs_count(),
        };
        if needs_count { Request::Counted(count, self.clone()) } else { self.uncounted() }
    }

    pub(crate) fn uncounted<T>(&self) -> Request<T> {
        match self.clone() {
            Self::Manage(database, request) | Self::ManageBy(database, request, _) => {
                Request::Manage(database, request)
            }
            Self::Cluster(request) | Self::ClusterBy(request, _) => Request::Cluster(request),
        }
    }
}

/// A client's proof of what it may do.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token(pub String);

impl std::fmt::Debug for Token {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Token(..)")
    }
}

/// What a server sends.
pub type Response = Result<Answer, Refusal>;

/// The response to a request that was carried out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// There is nothing more to say.
    Done,
    /// For [`Request::Transaction`].
    Transaction(transaction::Answer),
    /// For [`Request::Manage`] and [`Request::Cluster`].
    Admin(admin::Answer),
    /// For an [`Introduction`](crate::identity::Introduction). It comes under the id of no request.
    Identity(Identity),
    /// For [`Request::Compare`].
    Compared(Comparison),
    /// Sent under the id of no request, ahead of a link's first answer and then of one every few seconds.
    Stopwatch(Reading),
    /// For [`Request::CompareVia`]. The link's steps are answered only under this owner, until it compares again.
    ComparedBy(Comparison, OwnerId),
    /// Sent under the id of no request, to a client that uses a database with relays: at each change, and every few seconds.
    Relays(DatabaseId, RelayList),
}

impl From<transaction::Answer> for Answer {
    fn from(answer: transaction::Answer) -> Self {
        Self::Transaction(answer)
    }
}

impl From<admin::Answer> for Answer {
    fn from(answer: admin::Answer) -> Self {
        Self::Admin(answer)
    }
}

/// Why a request has no answer, sorted by what the client should do.
///
/// Only [`Refusal::Abandoned`] leaves open whether the request took effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Find the owner, and ask there.
    #[error("the database has moved to another server")]
    NotOwner,
    /// Ask another server to take the database over.
    #[error("{0}")]
    Ailing(String),
    /// Ask again in a moment.
    #[error("{0}")]
    Later(String),
    /// Treat it like a response that was lost on the way.
    #[error("the server stopped working on the request")]
    Abandoned,
    /// Tell the user to try later.
    #[error("{0}")]
    Unavailable(String),
    /// Tell the user that there is no such database.
    #[error("the database does not exist")]
    NoDatabase,
    /// Tell the user that the time or version is expired or in the future.
    #[error("{0}")]
    OutOfRange(String),
    /// Tell the user that the request is wrong.
    #[error("{0}")]
    Invalid(String),
    /// Tell the user to get another token.
    #[error("{0}")]
    Denied(String),
    /// Retired, in favour of [`Refusal::Crowded`].
    #[error("the database's server is overloaded")]
    Overloaded,
    /// Tell the user to call the operator: stored data is damaged, and asking again will not help.
    #[error("{0}")]
    Damaged(String),
    /// Wait as for other writers. This is no outage: the tenant's other requests have its share of the server's memory.
    #[error("the server has no room for more of this tenant's requests")]
    NoRoom,
    /// Send a [`Request::Counted`] again with this count.
    #[error("others keep changing the database or its name")]
    Recount(u64),
    /// Wait as for other writers, and come back no sooner than this.
    #[error("{0}")]
    Crowded(Crowding, Duration),
    /// Ask again in a moment. This is the last part of a failover, and not an outage.
    #[error("a writer may have the lock from the last owner")]
    AwaitingHolder,
    /// Tell the user to write in the other region.
    #[error("this cluster is read-only, since it follows another or has been replaced by its follower")]
    ReadOnly,
    /// Ask another relay, or this one again in a moment.
    #[error("the relay does not hear from the database's owner")]
    Detached,
}

/// What a server has too much of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Crowding {
    /// More come than it can serve.
    #[error("{}", Refusal::Overloaded)]
    Requests,
    /// Commits that the pack store has yet to take.
    #[error("commits are refused until the pack store takes the log; see `pagefold status`")]
    Log,
}
