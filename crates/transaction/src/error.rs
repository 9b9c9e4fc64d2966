//! Errors, sorted by what the caller should do next.

use pagefold_format::PageNo;
use pagefold_protocol::{BadName, Name, Refusal};

/// Why an operation failed. Only [`Error::Unknown`] leaves any doubt about what was saved.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The transaction has lost to another's commit. Nothing was saved: run it again.
    #[error("{why}; nothing was saved, so roll back and try again")]
    Conflict {
        /// A page that was read and has changed since, or page 1 if it is the file as a whole.
        page: PageNo,
        /// What happened, in words. For a page, they name its table or index.
        why: String,
    },
    /// There was no turn in time, the server is overloaded, or the owner changed. Nothing was saved: run it again.
    #[error("{0}; nothing was saved, so roll back and try again")]
    Busy(String),
    /// An operator has ended the transaction's hold on the lock. Nothing was saved, and it is not to be run again unasked.
    #[error(
        "the transaction's hold on the lock was ended, by `pagefold locks --end` or by the setting idle-lock; \
         nothing was saved, so roll back"
    )]
    Ended,
    /// The cluster cannot be reached or cannot serve. Nothing was saved: try later.
    #[error("{0}")]
    Unavailable(String),
    /// A commit may or may not have been saved: look before repeating it.
    #[error("the commit may or may not have been saved, so check before repeating it: {0}")]
    Unknown(String),
    /// Stored data is damaged. Nothing was saved, and trying again will not help: tell the operator.
    #[error("{0}")]
    Damaged(String),
    /// There is no such database, or the version or time is expired or in the future.
    #[error("{0}")]
    NotFound(String),
    /// The token does not allow this.
    #[error("{0}")]
    Denied(String),
    /// The connection cannot write.
    #[error(
        "this connection is read-only; to write, open the database without `at` or `version`, and with a token that may, \
         in the region that takes writes"
    )]
    ReadOnly,
    /// The request or the settings are wrong, and repeating them will not help.
    #[error("{0}")]
    Invalid(String),
}

impl Error {
    /// Another writer has committed since the transaction began, and so it can't take the exclusive lock.
    pub fn overtaken() -> Self {
        Self::Busy("another writer has committed since this one began".into())
    }

    /// The busy handler has given up.
    pub fn no_turn() -> Self {
        Self::Busy("other writers were ahead for longer than the busy timeout allows".into())
    }

    pub(crate) fn too_large() -> Self {
        Self::Invalid("the offset is beyond the largest database that SQLite allows".into())
    }

    /// The server has answered another question.
    pub fn unexpected_answer() -> Self {
        Self::Unavailable("the server's answer does not fit the request; check that versions match".into())
    }

    /// No database has this name.
    pub fn no_database(name: &Name) -> Self {
        Self::NotFound(format!("there is no database named {name}; `pagefold list` shows those there are"))
    }

    /// The error for a refusal that concerns the database `name`.
    pub fn refused(refusal: Refusal, name: &Name) -> Self {
        match refusal {
            Refusal::NoDatabase => Self::no_database(name),
            other => other.into(),
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        let reason = refusal.to_string();
        match refusal {
            Refusal::NoDatabase | Refusal::OutOfRange(_) => Self::NotFound(reason),
            Refusal::Denied(_) => Self::Denied(reason),
            Refusal::Invalid(_) => Self::Invalid(reason),
            Refusal::Damaged(_) => Self::Damaged(reason),
            Refusal::Overloaded => Self::Busy(reason),
            Refusal::ReadOnly => Self::ReadOnly,
            _ => Self::Unavailable(reason),
        }
    }
}

impl From<BadName> for Error {
    fn from(error: BadName) -> Self {
        Self::Invalid(error.to_string())
    }
}
