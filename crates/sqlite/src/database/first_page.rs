//! The pragmas that SQLite answers from its own copy of page 1. One that was prepared earlier makes no call to the file.

use pagefold_callbacks::{Failure, StatementView};

use super::Database;
use crate::calls::is_applications_statement;
use crate::ffi;
use crate::host::{Host, Statement};

const NOT_AS_SAVED: &str =
    "a statement was left open across a commit, and must be reset before the file's header can be read";

const SKEWED: &str =
    "the schema is being loaded again after a failed read; reset any open statement, roll back and try again";

const FROM_HEADER: [&str; 6] =
    ["user_version", "application_id", "schema_version", "data_version", "page_count", "freelist_count"];

impl Database {
    /// Why a statement that is starting must not run, if it is such a pragma and that copy is not true.
    pub(super) fn refusal_of_first_page(&mut self, host: &Host, statement: Statement<'_>) -> Option<Failure> {
        if !self.machine.is_locked() || !statement.has_verb(&["pragma"]) || !is_applications_statement() {
            return None;
        }
        let is_meant = || host.schema().is_some_and(|it| it.may_be_meant_by(statement));
        if statement.is_pragma("schema_version") && is_meant() && self.machine.refuses_cookie_query() {
            return Some(Failure::new(ffi::BUSY, SKEWED));
        }
        let is_untrue = self.connection.is_post_commit()
            && (statement.is_pragma("page_count")
                || statement.is_pragma("freelist_count")
                || statement.is_pragma("schema_version") && self.connection.has_other_cookie());
        let is_in_doubt =
            self.connection.is_in_doubt() && FROM_HEADER.iter().any(|name| statement.is_pragma(name));
        ((is_untrue || is_in_doubt) && is_meant()).then(|| Failure::new(ffi::BUSY, NOT_AS_SAVED))
    }
}
