//! `pagefold migrate` applies each file whole, in order and exactly once, though it is killed or runs twice at once.

use std::collections::HashSet;

use super::history::{History, newest_before, running_maximum};
use crate::record::{Exit, Migrated, MigrationRun};

/// What SQLite says of a file that is applied again, or without the one before it.
const OUT_OF_ORDER: [&str; 3] = ["already exists", "no such table", "no such index"];

pub fn check(history: &History) -> Vec<String> {
    let mut sightings = Vec::from_iter(
        (history.transactions.iter())
            .filter_map(|&t| Some((t.answer.saw?.version, t.answer.migrated.as_ref()?, t))),
    );
    if sightings.is_empty() {
        return Vec::new();
    }
    sightings.sort_by_key(|(version, migrated, _)| (*version, std::cmp::Reverse(migrated.files.len())));
    let successes = history.record.migration_runs.iter().filter(|run| run.exit == Exit::Succeeded);
    let mut done = Vec::from_iter(successes.map(|run| (run.end, u64::from(run.files))));
    running_maximum(&mut done);

    let (mut violations, mut most) = (check_runs(history), 0);
    for (version, migrated, transaction) in sightings {
        let count = migrated.files.len() as u32;
        let due =
            if history.is_current(transaction) { newest_before(&done, transaction.request.start) } else { 0 };
        if *migrated != Migrated::by(count) {
            violations
                .push(format!("{transaction} found a file missing, doubled or half applied: {migrated:?}"));
        } else if count < most {
            violations.push(format!("{transaction} found {count} files in version {version}, after {most}"));
        } else if u64::from(count) < due {
            violations
                .push(format!("{transaction} found {count} files, though {due} were said to be applied"));
        }
        most = most.max(count);
    }
    violations
}

fn check_runs(history: &History) -> Vec<String> {
    let (mut violations, mut claimed) = (Vec::new(), HashSet::new());
    for MigrationRun { applied, exit, start, end, .. } in &history.record.migration_runs {
        let what = format!("{}: the `migrate` that began at {start}", history.database);
        for (_, file) in
            applied.iter().filter(|(database, file)| database == history.database && !claimed.insert(*file))
        {
            violations.push(format!("{what} was the second to apply file {file}"));
        }
        if let Exit::Failed(words) = exit
            && (history.record.is_calm(*start, *end) || OUT_OF_ORDER.iter().any(|it| words.contains(it)))
        {
            violations.push(format!("{what} failed, and no fault explains it: {words}"));
        }
    }
    violations
}
