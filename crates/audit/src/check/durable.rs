//! Promise 1: an acknowledged commit is saved, exactly once.

use std::collections::HashSet;

use super::history::History;
use crate::record::Outcome;

pub fn check(history: &History) -> Vec<String> {
    let Some(lists) = &history.lists else {
        return vec![format!("{} could not be read at the end", history.database)];
    };
    let mut violations = Vec::new();
    for transaction in history.transactions.iter().filter(|t| t.answer.outcome == Outcome::Committed) {
        if let Some((key, element)) =
            transaction.appends().find(|&(key, element)| !history.holds(key, element))
        {
            let stamp = transaction.answer.committed;
            violations
                .push(format!("{transaction} appended {element} to list {key} as {stamp:?}, and it is lost"));
        }
    }
    let mut found = HashSet::new();
    for (key, list) in lists {
        for element in list.iter().filter(|&element| !found.insert(element)) {
            violations.push(format!("{}: {element} was saved twice, in list {key}", history.database));
        }
    }
    violations
}
