//! How much of each thing the SQL clients did, so that an empty check cannot pass for a clean one.

use rusqlite::ffi::{SQLITE_BUSY, SQLITE_CONSTRAINT, SQLITE_IOERR};

use super::attempt::{Attempt, Outcome};
use super::call::Kind;
use super::record::{Exchange, Record};

type Filter = fn(&Attempt) -> bool;

const KINDS: [(&str, Filter); 11] = [
    ("attempts in SQL", |_| true),
    ("made a version", |attempt| matches!(attempt.outcome(), Outcome::Made(_))),
    ("made none, and are replayed at their snapshot", |attempt| {
        !matches!(attempt.outcome(), Outcome::Made(_)) && attempt.snapshot().is_some()
    }),
    ("have an unknown outcome", |attempt| attempt.outcome() == Outcome::Unknown),
    ("broke a constraint", |attempt| attempt.steps().any(|step| failed(step, SQLITE_CONSTRAINT))),
    ("had a busy commit", |attempt| {
        attempt.exchanges.iter().any(|exchange| attempt.commits_in(exchange) && failed(exchange, SQLITE_BUSY))
    }),
    ("had an I/O error inside a transaction", |attempt| {
        attempt.is_transaction() && attempt.steps().any(|step| failed(step, SQLITE_IOERR))
    }),
    ("repeated a failed COMMIT", |attempt| after_commit(attempt).any(|next| next.call.kind == Kind::Commit)),
    ("wrote after a failed COMMIT", |attempt| after_commit(attempt).any(|next| next.call.writes())),
    ("took one row of a write, or closed a blob, outside a transaction", |attempt| {
        let only = &attempt.exchanges[0];
        only.call.hasty && only.output().is_some_and(|output| !output.rows.is_empty())
    }),
    ("ignored an error", |attempt| {
        attempt.steps().any(|step| step.output().is_some_and(|output| output.ignored.is_some()))
    }),
];

pub fn describe(records: &[Record]) -> String {
    if records.is_empty() {
        return String::new();
    }
    let attempts: Vec<_> = records.iter().flat_map(Attempt::all).collect();
    let lines = KINDS.map(|(name, is)| format!("{:9} {name}\n", attempts.iter().filter(|a| is(a)).count()));
    let copies: usize = records.iter().map(|record| record.copies.len()).sum();
    format!("{}{copies:9} versions were copied and compared\n\n", lines.concat())
}

fn failed(exchange: &Exchange, code: i32) -> bool {
    exchange.output().and_then(|output| output.failure()).is_some_and(|error| error.is(code))
}

/// The calls that followed an attempt's first `COMMIT`, which must then have failed.
fn after_commit<'a>(attempt: &Attempt<'a>) -> impl Iterator<Item = &'a Exchange> {
    attempt.exchanges.iter().skip_while(|exchange| exchange.call.kind != Kind::Commit).skip(1)
}
