//! Promise 2: commits behave as if run one at a time, in the order of their versions, and a transaction
//! that was refused leaves no trace.

use super::history::History;
use crate::record::Outcome;

pub fn check(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    for (transaction, span) in history.placed() {
        if let Some(made) = transaction.made()
            && !span.contains(made.version.saturating_sub(1))
        {
            violations
                .push(format!("{transaction} committed version {} on stale reads: it {span}", made.version));
        }
    }
    for transaction in history.transactions.iter().filter(|t| t.answer.outcome == Outcome::Failed) {
        if let Some((key, element)) =
            transaction.appends().find(|&(key, element)| history.holds(key, element))
        {
            let failure = &transaction.answer.failure;
            violations.push(format!("{transaction} was told {failure:?}, but {element} is in list {key}"));
        }
    }
    for (key, list) in history.lists.iter().flatten() {
        let versions: Vec<_> = list.iter().filter_map(|element| history.versions.get(element)).collect();
        if !versions.is_sorted() {
            violations
                .push(format!("{}: list {key} was appended to by versions {versions:?}", history.database));
        }
    }
    violations
}
