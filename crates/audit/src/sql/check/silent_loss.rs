//! Promise 8: what the application was told had succeeded is saved, or a later call fails in a way that ordinary
//! drivers report.
//!
//! The replay shows that each acknowledged commit is saved. These are the ways to be misled without one.

use rusqlite::ffi::{SQLITE_BUSY, SQLITE_CONSTRAINT};

use crate::record::Mark;
use crate::sql::attempt::{Attempt, Outcome};
use crate::sql::call::Kind;
use crate::sql::record::{Exchange, Record, Session};

pub fn check(record: &Record, attempts: &[Attempt], marks: &[Mark]) -> Vec<String> {
    let mut violations = Vec::new();
    for attempt in attempts.iter().filter(|attempt| attempt.is_transaction()) {
        violations.extend(write_after_failed_commit(attempt));
        violations.extend(write_after_silent_rollback(attempt));
    }
    for session in &record.sessions {
        violations.extend(unheard_rollbacks(session));
        violations.extend(unheard_failures(session, marks));
    }
    violations
}

/// A driver that sends no `ROLLBACK` takes such a write for one that committed by itself.
fn write_after_failed_commit(attempt: &Attempt) -> Option<String> {
    if matches!(attempt.outcome(), Outcome::Made(_) | Outcome::Unchanged) {
        return None;
    }
    let mut later = attempt.exchanges.iter().skip_while(|exchange| exchange.call.kind != Kind::Commit);
    let write = later.find(|exchange| exchange.seemed_to_write())?;
    Some(format!("{attempt} failed to commit, and then {} succeeded and was never saved", write.call))
}

/// The application believes that it can still undo this write.
fn write_after_silent_rollback(attempt: &Attempt) -> Option<String> {
    let mut later = attempt.exchanges.iter().skip_while(|exchange| exchange.left_open()).peekable();
    let ended_in = &later.peek()?.call;
    let write = later.find(|exchange| exchange.seemed_to_write())?;
    Some(format!("{attempt} was rolled back without an error in {ended_in}, and {} succeeded", write.call))
}

/// A transaction that has written may end only at the application's wish, or with an error that says so. A busy error
/// doesn't: it invites a retry of the one call. The statements after it would then each commit by themselves, and
/// drivers such as Python's report success from a `commit()` that finds no transaction. A new `BEGIN` is such a wish only
/// after the application has been told of a failure in that transaction, not for a constraint, and no write has succeeded since.
fn unheard_rollbacks(session: &Session) -> Vec<String> {
    let (mut violations, mut was_open, mut has_written) = (Vec::new(), false, false);
    let mut has_failed = false;
    for exchange in &session.exchanges {
        let Some(output) = exchange.output() else { break };
        let is_heard = match &output.error {
            Some(error) => !error.is(SQLITE_BUSY) && !error.is(SQLITE_CONSTRAINT),
            None => {
                matches!(exchange.call.kind, Kind::Commit | Kind::Rollback)
                    || exchange.call.kind == Kind::Begin && has_failed
            }
        };
        has_written |= was_open && exchange.seemed_to_write();
        let began_anew = exchange.call.kind == Kind::Begin && output.error.is_none();
        if has_written && (began_anew || !exchange.left_open()) && !is_heard {
            let (what, error) = (describe(session, exchange), output.failure());
            violations.push(format!("{what} rolled back a transaction that had written, and gave {error:?}"));
        }
        was_open = exchange.left_open();
        has_written &= was_open && !began_anew;
        has_failed |= output.error.as_ref().is_some_and(|error| !error.is(SQLITE_CONSTRAINT));
        has_failed &= was_open && !began_anew && !exchange.seemed_to_write();
    }
    violations
}

/// Drivers ignore what `reset`, `finalize` and `blob_close` return. So only a fault excuses a failure that those
/// alone report, and then the connection's next use must fail.
fn unheard_failures(session: &Session, marks: &[Mark]) -> Vec<String> {
    let mut violations = Vec::new();
    for (position, exchange) in session.exchanges.iter().enumerate() {
        let Some(reply) = exchange.reply.as_ref().filter(|_| exchange.call.writes()) else { continue };
        let Some(ignored) = &reply.output.ignored else { continue };
        let what =
            format!("{} seemed to succeed, and only its end gave {ignored:?}", describe(session, exchange));
        let mut later = session.exchanges[position + 1..].iter();
        let next_use = later.find(|next| next.call.uses_data() || !next.seemed_to_succeed());
        if let Some(next) = next_use.filter(|next| next.seemed_to_succeed()) {
            violations.push(format!("{what}. Then {} succeeded", next.call));
        } else if ignored.is(SQLITE_BUSY)
            && !marks.iter().any(|mark| mark.overlaps(exchange.start, reply.end))
        {
            violations.push(format!("{what}, with no fault in force"));
        }
    }
    violations
}

fn describe(session: &Session, exchange: &Exchange) -> String {
    format!("[client {}, start {}] {}", session.client, exchange.start, exchange.call)
}
