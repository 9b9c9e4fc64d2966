//! Following the statements of a transaction that may leave the tables of its new indexes to other writers.

use pagefold_format::PageNo;

use super::Connection;
use crate::TreeSet;

impl Connection {
    /// Lets the open transaction do that. It must then be told of each statement, apart from the start of its first.
    pub fn allow_sparing(&mut self) {
        if let Some((_, context)) = self.active_or_inherited() {
            context.advice.turn.protection.may_spare = true;
        }
    }

    /// As [`Transaction::note_start`](pagefold_transaction::Transaction::note_start).
    pub fn note_start(&mut self, trees: Option<TreeSet>, is_nested: bool) {
        self.allow_sparing();
        if let Some((transaction, _)) = self.active_or_inherited() {
            transaction.note_start(trees, is_nested);
        }
    }

    /// As [`Transaction::note_end`](pagefold_transaction::Transaction::note_end).
    pub fn note_end(&mut self, release: impl FnOnce() -> Option<PageNo>) {
        if let Some((transaction, _)) = self.active_or_inherited() {
            transaction.note_end(release);
        }
    }
}
