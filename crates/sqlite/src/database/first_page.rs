//! The pragmas that SQLite answers from its own copy of page 1. One that was prepared earlier makes no call to the file.

use pagefold_callbacks::{Failure, StatementView};

use super::Database;
use crate::ffi;
use crate::host::{Host, Statement};

const NOT_AS_SAVED: &str =
    "a statement was left open across a commit, and must be reset before the file's header can be read";

impl Database {
    /// Why a statement that is starting must not run, if it is such a pragma and that copy is not true.
    pub(super) fn refusal_of_first_page(&self, host: &Host, statement: Statement<'_>) -> Option<Failure> {
        let is_untrue = self.connection.is_post_commit()
            && (statement.is_pragma("page_count")
                || statement.is_pragma("freelist_count")
                || statement.is_pragma("schema_version") && self.connection.has_other_cookie());
        (is_untrue && host.schema()?.may_be_meant_by(statement))
            .then(|| Failure::new(ffi::BUSY, NOT_AS_SAVED))
    }
}
