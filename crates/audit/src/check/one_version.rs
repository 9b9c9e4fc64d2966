//! Promise 3: every transaction, even one that later fails, sees exactly one committed version, which
//! holds every commit acknowledged before it began.

use super::history::{History, Misread};

pub fn check(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    for (&transaction, span) in history.transactions.iter().zip(&history.spans) {
        let span = match span {
            Ok(span) => *span,
            Err(Misread::OwnWrites(what) | Misread::Diverged(what)) => {
                violations.push(format!("{transaction} saw no committed version: it {what}"));
                continue;
            }
        };
        let due = if transaction.is_snapshot() { 0 } else { history.known_before(transaction.request.start) };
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
