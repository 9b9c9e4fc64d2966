//! Which tables a transaction of Python's driver has changed, and would lose if it failed.
//!
//! After a failure that driver's statements run in an empty transaction, so that a program which never rolls back comes to its
//! `commit()`. No answer may be given there that the lost changes could have had a part in.

use pagefold_callbacks::StatementView;
use pagefold_format::PageSet;

use crate::host::{Host, Statement};

#[derive(Default)]
pub struct LostWrites {
    /// The roots of their trees.
    trees: PageSet,
    /// Whether there are others: of the schema, in another database, or by a program that can't be read.
    is_incomplete: bool,
}

impl LostWrites {
    /// A write has ended, and has left the transaction open.
    pub fn add(&mut self, host: &Host, write: Statement<'_>) {
        let is_here = host.others().next().is_none();
        match host.trees_of(write).filter(|it| is_here && !it.changes_schema() && !has_virtual_table(write)) {
            Some(trees) => self.trees |= trees.written,
            None => self.is_incomplete = true,
        }
    }

    /// Whether a statement's rows might lack them.
    pub fn may_be_missed_by(&self, host: &Host, statement: Statement<'_>) -> bool {
        let may_use_any = || {
            statement.has_verb(&["pragma"])
                || statement.foreign_code().is_none_or(|it| it.has_virtual_table || it.has_arbitrary_function)
                || host.trees_of(statement).is_none_or(|it| !it.used.is_disjoint(&self.trees))
        };
        statement.returns_rows()
            && !statement.is_pragma("pagefold_error")
            && (self.is_incomplete || !self.trees.is_empty() && may_use_any())
    }
}

fn has_virtual_table(statement: Statement<'_>) -> bool {
    statement.foreign_code().is_none_or(|it| it.has_virtual_table)
}
