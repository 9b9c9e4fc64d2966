//! One checker for each promise. Each is a pure function of the record.

mod all_or_nothing;
mod copies;
mod durable;
mod errors;
mod exact_history;
mod feed;
mod follower;
mod history;
mod migrations;
mod moves;
mod no_forks;
mod no_stale_votes;
mod one_version;
mod serializable;
mod strict_order;

use std::collections::BTreeSet;
use std::thread;

use crate::record::Record;
use history::History;
pub(crate) use history::{newest_before, running_maximum};

/// Describes each violation that it finds in one database's history.
type Checker = fn(&History) -> Vec<String>;

const CHECKERS: [(&str, Checker); 13] = [
    ("durable", durable::check),
    ("serializable", serializable::check),
    ("strict order (adya)", strict_order::check),
    ("one version", one_version::check),
    ("exact history", exact_history::check),
    ("equal copies", copies::check),
    ("all or nothing", all_or_nothing::check),
    ("no forks", no_forks::check),
    ("no stale votes", no_stale_votes::check),
    ("honest errors", errors::check),
    ("moves", moves::check),
    ("migrations", migrations::check),
    ("exact feed", feed::check),
];

/// What one checker found.
#[derive(Debug)]
pub struct Verdict {
    /// The promise that it checks.
    pub promise: &'static str,
    /// Empty if the promise was kept.
    pub violations: Vec<String>,
}

/// Holds a record against every promise.
pub fn check(record: &Record) -> Vec<Verdict> {
    let databases: BTreeSet<&str> = record.transactions.iter().map(|t| t.request.database.as_str()).collect();
    let surviving = follower::without_lost_commits(record);
    let check_database = |database| {
        let history = History::new(&surviving, database);
        let of_follower = follower::check(record, database);
        CHECKERS.map(|(_, checker)| checker(&history)).into_iter().chain([of_follower])
    };
    let promises = CHECKERS.map(|(promise, _)| promise).into_iter().chain(["a true follower"]);
    let mut verdicts = Vec::from_iter(promises.map(|promise| Verdict { promise, violations: Vec::new() }));
    thread::scope(|scope| {
        let threads: Vec<_> =
            databases.iter().map(|database| scope.spawn(|| check_database(database))).collect();
        for thread in threads {
            for (verdict, found) in verdicts.iter_mut().zip(thread.join().expect("a checker panicked")) {
                verdict.violations.extend(found);
            }
        }
    });
    let mut troubles = record.troubles.clone();
    if databases.is_empty() {
        troubles.push("no transaction ran".into());
    }
    verdicts.push(Verdict { promise: "recovers", violations: troubles });
    verdicts
}
