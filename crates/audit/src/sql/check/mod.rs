//! The checkers of the SQL clients' record.

mod errors;
mod freshness;
mod ids;
mod plain;
mod replay;
mod silent_loss;

use std::thread;

use super::attempt::Attempt;
use super::record::Record;
use crate::check::Verdict;
use crate::record::Mark;

const PROMISES: [&str; 6] = [
    "serial replay",
    "sound files",
    "no silent loss",
    "fresh snapshots in SQL",
    "honest errors in SQL",
    "ids",
];

/// Holds each database's record against every promise. `marks` are the round's faults.
pub fn check(records: &[Record], marks: &[Mark]) -> Vec<Verdict> {
    let mut verdicts = Vec::from(PROMISES.map(|promise| Verdict { promise, violations: Vec::new() }));
    thread::scope(|scope| {
        let threads: Vec<_> =
            records.iter().map(|record| (record, scope.spawn(|| check_database(record, marks)))).collect();
        for (record, thread) in threads {
            for (verdict, found) in verdicts.iter_mut().zip(thread.join().expect("a checker panicked")) {
                verdict.violations.extend(found.iter().map(|what| format!("{}: {what}", record.database)));
            }
        }
    });
    verdicts
}

fn check_database(record: &Record, marks: &[Mark]) -> [Vec<String>; PROMISES.len()] {
    let attempts = Attempt::all(record);
    [
        replay::check(record, &attempts),
        plain::check_copies(&record.copies),
        silent_loss::check(record, &attempts, marks),
        freshness::check(&attempts),
        errors::check(&attempts, marks),
        ids::check(record, &attempts),
    ]
}
