//! What a stream's statements go to: its connection, or what stands in for that once a failure has ended it.
//!
//! libSQL's clients take an HTTP error or a missing baton for the end of their transaction, and open a new stream unasked. The
//! rest of the transaction would then be saved alone. So a stream that has ended goes on answering, and refuses each statement,
//! until its caller has ended the transaction too.

use crate::answer::{Room, Rows};
use crate::baton::Position;
use crate::connection::Connection;
use crate::failure::{Failure, Kind};
use crate::request::Arguments;
use crate::verb::{Verb, only_rolls_back};

pub enum Session {
    Open(Connection),
    /// With what each statement is told.
    Ended(Position, Failure),
}

impl Session {
    pub fn ended(position: Position) -> Self {
        let why = "this was not run, since the stream has ended, and any transaction of it was rolled back";
        Self::Ended(position, Kind::StreamEnded.because(why))
    }

    pub fn position(&self) -> Position {
        match self {
            Self::Open(db) if db.is_in_transaction() => Position::Transaction,
            Self::Open(_) => Position::NoTransaction,
            Self::Ended(position, _) => *position,
        }
    }

    pub fn is_autocommit(&self) -> bool {
        self.position() == Position::NoTransaction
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
        let (position, failure) = match self {
            Self::Open(db) => return work(db),
            Self::Ended(position, failure) => (position, failure),
        };
        let before = *position;
        *position = match Verb::of(sql) {
            _ if before == Position::NoTransaction || only_rolls_back(sql) => Position::NoTransaction,
            Verb::Begin | Verb::Commit => Position::NoTransaction,
            Verb::Rollback | Verb::Other => Position::FailedTransaction,
        };
        // The stream's pragmas are gone too, so a caller who has not been told of that is told now.
        match before == Position::FailedTransaction && only_rolls_back(sql) {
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
            let position =
                if db.is_in_transaction() { Position::FailedTransaction } else { Position::NoTransaction };
            *self = Self::ended(position);
        }
        failure
    }
}
