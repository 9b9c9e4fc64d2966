//! Why a question has no answer.

use pagefold_format::btree::Malformed;

/// An error of an inspection.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cluster refused, or could not be reached.
    #[error(transparent)]
    Client(#[from] pagefold_client::Error),
    /// The database is not a sound SQLite file.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// It would take much longer than a sound file of its size does.
    #[error("the database is malformed: many of its tables or rows share the same pages")]
    Repetitive,
    /// A file could not be read, or the answer could not be written.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The question does not fit the database.
    #[error("{0}")]
    Unanswerable(String),
    /// What was to be proved is false.
    #[error("{0}")]
    Disproved(String),
}
