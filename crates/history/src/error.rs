//! Why a history gave no answer.

use pagefold_format::{BadDelta, Version};
use pagefold_store::{PackError, StoreError};

/// Why a history gave no answer, sorted by what the caller should do.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// Close this history and find the new owner.
    #[error("another server has taken over the database")]
    Deposed,
    /// Tell the user.
    #[error("the database has been dropped")]
    Dropped,
    /// Tell the user. It has the last version that was committed here.
    #[error(
        "the database was recovered elsewhere, so this copy is fenced; use the recovered one, or run \
         `pagefold recover` here. Its last version here, {0}, can still be exported with --version"
    )]
    Superseded(Version),
    /// Tell the user: the time or version is expired or in the future.
    #[error("{0}")]
    OutOfRange(String),
    /// Try again later.
    #[error("{0}")]
    Unavailable(String),
    /// Tell the operator.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// The request makes no sense.
    #[error("{0}")]
    Invalid(String),
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Damaged(what) => Self::Damaged(format!("in the commit store, {what}")),
            StoreError::Refused(_) | StoreError::Unreached(_) | StoreError::Unknown(_) => {
                Self::Unavailable(error.to_string())
            }
        }
    }
}

impl From<PackError> for Error {
    fn from(error: PackError) -> Self {
        match error {
            PackError::Missing(_) => Self::Damaged(error.to_string()),
            PackError::Unavailable(_) => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<BadDelta> for Error {
    fn from(error: BadDelta) -> Self {
        Self::Damaged(error.to_string())
    }
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::Unavailable(format!("background work was cut short: {error}"))
    }
}

pub(crate) fn unless_damaged<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(Error::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}
