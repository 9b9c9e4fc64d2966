//! The pragmas that SQLite answers from its own copy of page 1. One that was prepared earlier makes no call to the file.

use pagefold_callbacks::{Failure, HostView, StatementView, sql};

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

/// Those whose answers are not stored. They are made up for each snapshot, and any commit may change them.
const MADE_UP: [&str; 3] = ["data_version", "page_count", "freelist_count"];

impl Database {
    /// Has the transaction depend on its whole snapshot, if the application is asking one of those and may go on to write.
    pub(super) fn look_for_made_up_answer(&mut self, host: &Host) {
        let is_asking = |it: Statement<'_>| {
            MADE_UP.iter().any(|name| it.is_pragma(name))
                && !it.may_be_at_a_row()
                && !is_full_text_question(host, it)
                && host.schema().is_some_and(|schema| schema.may_be_meant_by(it))
        };
        if (self.may_keep_by_version || self.may_have_measure || host.other_main_file().is_some())
            && (!host.autocommit() || host.running().any(Statement::writes))
            && host.running().any(is_asking)
        {
            self.connection.note_read_all();
        }
    }

    /// Statements may have gone unheard, and one of those pragmas among them.
    pub(super) fn suspect_made_up_answer(&mut self, host: &Host) {
        let may_have_asked = self.may_keep_by_version || self.may_have_measure;
        if may_have_asked && !host.autocommit() && host.may_have_missed_steps() {
            self.connection.note_read_all();
        }
        self.look_for_made_up_answer(host);
    }

    /// Whether one of them is prepared, and SQLite could keep this snapshot beyond its transaction with no word to the file.
    pub fn may_answer_unheard(&self, host: &Host) -> bool {
        let is_ready =
            |it: Statement<'_>| FROM_HEADER.iter().any(|name| it.is_pragma(name)) && !it.is_expired();
        (self.may_be_held_exclusively() || self.leftover.is_beside_r_tree && self.machine.is_locked())
            && !self.machine.is_writing()
            && !host.autocommit()
            && host.prepared().any(is_ready)
    }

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

/// FTS5 asks for `data_version` only to know whether to read its pages again, and those are validated. It does so inside
/// another statement, or as one is prepared. The function `pragma_data_version` may send the same text.
fn is_full_text_question(host: &Host, pragma: Statement<'_>) -> bool {
    let calls_function = |it: Statement<'_>| {
        sql::tokens(it.sql().unwrap_or_default())
            .any(|word| sql::is_any(sql::unquoted(word), &["pragma_data_version"]))
    };
    pragma.is_pragma("data_version")
        && pragma.looks_like_a_modules()
        && !host.running().any(calls_function)
        && (host.running().any(|it| it.id() != pragma.id() && !it.is_waiting_query())
            || host.may_be_preparing())
}
