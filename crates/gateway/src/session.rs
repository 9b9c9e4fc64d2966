//! What a stream's statements go to: its connection, or what stands in for that once a failure has ended it.
//!
//! libSQL's clients take an HTTP error or a missing baton for the end of their transaction, and open a new stream unasked. The
//! rest of the transaction would then be saved alone. So a stream that has ended goes on answering, and refuses each statement,
//! until its caller has ended the transaction too.

use crate::answer::{Room, Rows};
use crate::baton::Standing;
use crate::connection::Connection;
use crate::failure::{Failure, Kind};
use crate::request::Arguments;
use crate::verb::{Verb, only_rolls_back};

pub enum Session {
    Open(Connection),
    /// With what each statement is told.
    Ended(Standing, Failure),
}

impl Session {
    pub fn ended(standing: Standing) -> Self {
        let why = "this was not run, since the stream has ended, and any transaction of it was rolled back";
        Self::Ended(standing, Kind::StreamEnded.because(why))
    }

    pub fn standing(&self) -> Standing {
        match self {
            Self::Open(db) if db.is_in_transaction() => Standing::Transaction,
            Self::Open(_) => Standing::NoTransaction,
            Self::Ended(standing, _) => *standing,
        }
    }

    pub fn is_autocommit(&self) -> bool {
        self.standing() == Standing::NoTransaction
    }

    pub fn connection(&mut self) -> Result<&mut Connection, Failure> {
        match self {
            Self::Open(db) => Ok(db),
            Self::Ended(_, failure) => Err(failure.clone()),
        }
    }

    pub fn execute(
        &mut self,
        sql: &str,
        arguments: &Arguments,
        wants_rows: bool,
        room: &mut Room,
    ) -> Result<Rows, Failure> {
        self.run(sql, |db| db.execute(sql, arguments, wants_rows, room))
    }

    pub fn execute_all(&mut self, script: &str, room: &mut Room) -> Result<(), Failure> {
        self.run(script, |db| db.execute_all(script, room))
    }

    fn run<T: Default>(
        &mut self,
        sql: &str,
        work: impl FnOnce(&mut Connection) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let (standing, failure) = match self {
            Self::Open(db) => return work(db),
            Self::Ended(standing, failure) => (standing, failure),
        };
        let before = *standing;
        *standing = match Verb::of(sql) {
            _ if before == Standing::NoTransaction || only_rolls_back(sql) => Standing::NoTransaction,
            Verb::Begin | Verb::Commit => Standing::NoTransaction,
            Verb::Rollback | Verb::Other => Standing::FailedTransaction,
        };
        // The stream's pragmas are gone too, so a caller who has not been told of that is told now.
        match before == Standing::FailedTransaction && only_rolls_back(sql) {
            true => Ok(T::default()),
            false => Err(failure.clone()),
        }
    }

    /// Gives a failure its room in the answer, and closes the connection if it is one that ends a stream.
    pub fn note(&mut self, failure: Failure, room: &mut Room) -> Failure {
        let failure = room.charged(failure);
        if let Self::Open(db) = self
            && failure.kind.ends_stream()
        {
            let standing =
                if db.is_in_transaction() { Standing::FailedTransaction } else { Standing::NoTransaction };
            *self = Self::ended(standing);
        }
        failure
    }
}
