//! What one transaction does to wait less and lose less. A wrong guess here costs time or an attempt, and no more.

mod prelude;
mod rows;
mod turn;

use pagefold_protocol::transaction::{LockHints, WriterHints};
use pagefold_transaction::FileState;

pub use self::prelude::Prelude;
pub use self::rows::{Opening, RowAdvice};
pub use self::turn::Turn;
use crate::Purpose;
use crate::ahead::Ahead;

/// It is made and dropped with its transaction.
#[derive(Default)]
pub struct TransactionAdvice {
    /// What the transaction is for. A statement that is only being tried out has none.
    pub purpose: Option<Purpose>,
    pub turn: Turn,
    pub ahead: Ahead,
    pub rows: RowAdvice,
    /// Whether a refused commit has been counted, as it is once however often SQLite tries it.
    pub has_counted_loss: bool,
    /// Whether it was given the exact view that had been asked for before it began.
    pub is_exact_by_request: bool,
    /// Whether its process has yet to learn what follows its first query.
    pub is_of_unknown_kind: bool,
    /// Present for as long as it may turn out to be either a reader or a writer.
    pub prelude: Option<Prelude>,
    /// Whether no write has lately followed the queries that it has run.
    pub is_taken_for_reader: bool,
}

impl TransactionAdvice {
    pub fn new(purpose: Purpose, writer_hints: Option<WriterHints>, lock_hints: Option<LockHints>) -> Self {
        Self { purpose: Some(purpose), turn: Turn::new(writer_hints, lock_hints), ..Self::default() }
    }

    /// Whether it may well be a reader, which must wait for nobody. It then asks for nothing but pages.
    pub fn is_likely_reader(&self, file: &FileState) -> bool {
        (self.is_of_unknown_kind || self.is_taken_for_reader) && !file.is_writing()
    }
}
