//! What can come of a request.

use std::time::Duration;

use pagefold_protocol::{Answer, Crowding, Refusal, transaction};

use crate::Error;
use crate::net::Deadline;

/// How a request ended, sorted by what the caller should do.
pub enum Outcome<A = transaction::Answer> {
    Answered(A),
    /// It had no effect, and may be sent again.
    Again(Retry),
    /// It may have had its effect, or may yet.
    Lost(String),
    /// It had no effect, and sending it again will not help.
    Failed(Error),
}

/// Why a request that had no effect may do better if it is sent again.
#[derive(Debug, PartialEq, Eq)]
pub enum Retry {
    /// The tenant's other requests have its share of the server's memory.
    NoRoom,
    /// The server has more work than it can do, and would not have the request again before this long.
    Crowded(Crowding, Duration),
    /// The owner is moving, is unwell, or lacks one of its stores. This says which, in words.
    Outage(String),
    /// A change must give this count of its name.
    Recount(u64),
}

impl Retry {
    /// Pauses before the next try, or fails if there is to be none. It is for a caller with no better way to wait.
    pub fn wait(self, deadline: &mut Deadline) -> Result<(), Error> {
        match self {
            Self::Crowded(..) => Err(self.busy()),
            Self::NoRoom | Self::Outage(_) | Self::Recount(_) => deadline.retry(&self.words()),
        }
    }

    /// The error for a writer whose busy handler has given up.
    pub fn busy(self) -> Error {
        Error::Busy(self.words())
    }

    fn words(self) -> String {
        match self {
            Self::NoRoom => Refusal::NoRoom.to_string(),
            Self::Crowded(why, _) => why.to_string(),
            Self::Outage(words) => words,
            Self::Recount(due) => Refusal::Recount(due).to_string(),
        }
    }
}

impl Outcome<Answer> {
    pub(super) fn of_transaction(self) -> Outcome {
        match self {
            Self::Answered(Answer::Transaction(answer)) => Outcome::Answered(answer),
            Self::Answered(_) => Outcome::Lost(Error::unexpected_answer().to_string()),
            Self::Again(retry) => Outcome::Again(retry),
            Self::Lost(reason) => Outcome::Lost(reason),
            Self::Failed(error) => Outcome::Failed(error),
        }
    }
}
