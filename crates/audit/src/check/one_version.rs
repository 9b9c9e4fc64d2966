//! Promise 3: every transaction, even one that later fails, sees exactly one committed version, which
//! holds every commit acknowledged before it began. A reader that accepts staleness may miss the latest of
//! those, but none of its own process's.

use std::collections::HashMap;

use super::history::{History, Misread, newest_before, running_maximum};
use crate::record::{CLIENTS_PER_PROCESS, Micros, Mode};

pub fn check(history: &History) -> Vec<String> {
    let (mut violations, own_commits) = (Vec::new(), commits_by_process(history));
    for (&transaction, span) in history.transactions.iter().zip(&history.spans) {
        let span = match span {
            Ok(span) => *span,
            Err(Misread::OwnWrites(what) | Misread::Diverged(what)) => {
                violations.push(format!("{transaction} saw no committed version: it {what}"));
                continue;
            }
        };
        let (start, process) = (transaction.request.start, transaction.request.client / CLIENTS_PER_PROCESS);
        let due = match transaction.request.mode {
            Mode::Stale(staleness) if history.record.takes_writes(transaction) => {
                let own = own_commits.get(&process).map_or(0, |commits| newest_before(commits, start));
                history.known_before(start - staleness).max(own)
            }
            _ if history.is_current(transaction) => history.known_before(start),
            _ => 0,
        };
        let saw = transaction.answer.saw.map(|stamp| stamp.version);
        if span.first > span.last {
            violations.push(format!("{transaction} saw a mix of versions: it {span}"));
        } else if let Some(saw) = saw.filter(|&saw| !span.contains(saw)) {
            violations.push(format!("{transaction} was told that it read version {saw}, but it {span}"));
        } else if let Some(saw) = saw.filter(|&saw| saw < due) {
            violations
                .push(format!("{transaction} read version {saw}, though {due} was known before it began"));
        } else if let Some(made) = transaction.made().filter(|made| made.version <= due) {
            violations.push(format!("{transaction} made {made:?}, though {due} was known before it began"));
        }
    }
    violations
}

/// For each process, the newest version that it had made, as each of its commits ended.
fn commits_by_process(history: &History) -> HashMap<u32, Vec<(Micros, u64)>> {
    let mut commits = HashMap::<_, Vec<_>>::new();
    for transaction in &history.transactions {
        let made = transaction.answer.end.zip(transaction.made().map(|stamp| stamp.version));
        commits.entry(transaction.request.client / CLIENTS_PER_PROCESS).or_default().extend(made);
    }
    commits.values_mut().for_each(|commits| running_maximum(commits));
    commits
}
