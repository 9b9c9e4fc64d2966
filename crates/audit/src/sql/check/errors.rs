//! Errors are the documented ones: nothing is called corrupt, and a conflict is never an I/O error.

use rusqlite::ffi::{
    SQLITE_ABORT, SQLITE_BUSY, SQLITE_CONSTRAINT, SQLITE_ERROR, SQLITE_INTERRUPT, SQLITE_IOERR,
    SQLITE_IOERR_FSYNC, SQLITE_READONLY,
};

use crate::record::Mark;
use crate::sql::attempt::Attempt;
use crate::sql::call::{Error, Kind};
use crate::sql::record::{Exchange, Session};

/// What SQLite says to a client that has lost track of its transaction.
const OUT_OF_STEP: [&str; 3] = ["no transaction is active", "within a transaction", "no such savepoint"];

pub fn check(attempts: &[Attempt], marks: &[Mark]) -> Vec<String> {
    let mut violations = Vec::new();
    for attempt in attempts {
        for exchange in attempt.exchanges {
            let Some(reply) = &exchange.reply else { continue };
            if let Some(error) = reply.output.failure() {
                if let Some(wrong) = objection(attempt, exchange, error, marks) {
                    violations.push(format!("{attempt} got {wrong} from {}: {error:?}", exchange.call));
                }
            } else if exchange.call.uses_data() && reply.version.is_none() {
                violations.push(format!("{attempt} was not told its version after {}", exchange.call));
            }
        }
    }
    violations
}

fn objection(attempt: &Attempt, exchange: &Exchange, error: &Error, marks: &[Mark]) -> Option<&'static str> {
    let gave_up = |call: &Exchange| call.end() - call.start >= attempt.session.timeout;
    let suspects = calls_that_may_explain(attempt.session, exchange);
    let is_outage = suspects.iter().any(gave_up)
        || marks.iter().any(|mark| mark.overlaps(suspects[0].start, exchange.end()));
    let was_busy = |call: &Exchange| {
        call.output().and_then(|output| output.failure()).is_some_and(|error| error.is(SQLITE_BUSY))
    };
    let is_traced_write = attempt.session.is_traced && attempt.is_transaction() && exchange.call.writes();
    let has_failed = |call: &Exchange| {
        call.output().is_some_and(|output| {
            output.failure().is_some_and(|error| !error.is(SQLITE_CONSTRAINT)) || output.ignored.is_some()
        })
    };
    let is_blob_after_failure = matches!(exchange.call.kind, Kind::Blob { .. })
        && attempt.is_transaction()
        && error.text.contains("has undone the whole transaction")
        && (is_outage || suspects.iter().any(was_busy))
        && suspects.iter().any(|call| call.start < exchange.start && has_failed(call));
    // `sqlite3_blob_open` passes on the words of an error in loading the schema, but not its code. If it was a
    // later page of the schema that could not be read, SQLite has no words either.
    let code = match (exchange.call.kind, error.code) {
        (Kind::Blob { .. }, SQLITE_ERROR) if error.text.starts_with("disk I/O error") => SQLITE_IOERR,
        (Kind::Blob { .. }, SQLITE_ERROR) if error.text.starts_with("database is locked") => SQLITE_BUSY,
        (Kind::Blob { .. }, SQLITE_ERROR) if error.text.starts_with("SQL logic error") => SQLITE_IOERR,
        (_, code) => code & 0xff,
    };
    match code {
        _ if error.text.contains("is damaged") => Some("word of damage, though good copies exist"),
        // The replay decides whether a constraint was really broken.
        SQLITE_BUSY | SQLITE_CONSTRAINT => None,
        SQLITE_ERROR if OUT_OF_STEP.iter().any(|words| error.text.contains(words)) => None,
        // This is how a client hears that it goes on with a transaction that has lost.
        SQLITE_INTERRUPT | SQLITE_READONLY if is_outage || suspects.iter().any(was_busy) => None,
        // And this of a module's failed read, where a busy error might hide a rollback.
        SQLITE_ABORT if is_outage && is_traced_write => None,
        // A blob is refused in a transaction that has failed, with a code that leaves that open.
        SQLITE_ABORT if is_blob_after_failure => None,
        _ if error.code == SQLITE_IOERR_FSYNC && !attempt.commits_in(exchange) => {
            Some("an unknown outcome before its commit")
        }
        _ if error.code == SQLITE_IOERR_FSYNC => {
            (!gave_up(exchange)).then_some("an unknown outcome before its timeout")
        }
        SQLITE_IOERR => (!is_outage).then_some("an error from a healthy cluster"),
        _ => Some("an error that is not documented"),
    }
}

/// A call, and those before it whose trouble it may be the one to report: all since the connection was last
/// outside a transaction with no failure unheard.
fn calls_that_may_explain<'a>(session: &'a Session, exchange: &Exchange) -> &'a [Exchange] {
    let so_far = session.exchanges.partition_point(|other| other.start <= exchange.start);
    let is_settled = |call: &Exchange| {
        let is_heard = call.output().is_some_and(|output| output.ignored.is_none());
        !call.left_open() && is_heard
    };
    let first = session.exchanges[..so_far - 1].iter().rposition(is_settled).map_or(0, |settled| settled + 1);
    &session.exchanges[first..so_far]
}
