//! Promise 5: a transaction is saved whole or not at all, and one that crashed or was abandoned never shows.

use std::collections::HashMap;

use super::history::{History, Sighting};
use crate::record::{Element, Outcome, Transaction};

pub fn check(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    for &transaction in &history.transactions {
        let saved = transaction.appends().filter(|&(key, element)| history.holds(key, element)).count();
        let all = transaction.appends().count();
        if saved > 0 && (saved < all || transaction.answer.outcome == Outcome::Abandoned) {
            violations.push(format!("{transaction} had {saved} of its {all} appends saved"));
        }
    }
    for (key, list) in history.lists.iter().flatten() {
        for element in
            list.iter().filter(|element| history.writers.get(element).is_none_or(|(to, _)| to != key))
        {
            violations
                .push(format!("{}: list {key} holds {element}, undone or never sent", history.database));
        }
    }
    violations.extend(check_unknown(history));
    violations
}

/// A commit whose answer was lost has no known version, but must still appear everywhere at a single one.
fn check_unknown(history: &History) -> Vec<String> {
    let unknown: HashMap<Element, &Transaction> = (history.writers.iter())
        .filter(|(_, (_, writer))| writer.answer.outcome == Outcome::Unknown)
        .map(|(&element, &(_, writer))| (element, writer))
        .collect();
    // For each such commit, the last version that lacked some of it and the first that showed some of it.
    let mut bounds: HashMap<String, (u64, u64)> = HashMap::new();
    for &reader in &history.transactions {
        let Some(saw) = reader.answer.saw else { continue };
        _ = history.sightings(reader, |Sighting { seen, unseen }| {
            for (elements, shown) in [(seen, true), (unseen, false)] {
                for writer in elements.iter().filter_map(|element| unknown.get(element)) {
                    let (lacked, showed) = bounds.entry(writer.to_string()).or_insert((0, u64::MAX));
                    if shown {
                        *showed = saw.version.min(*showed)
                    } else {
                        *lacked = saw.version.max(*lacked)
                    }
                }
            }
        });
    }
    let torn = bounds.into_iter().filter(|(_, (lacked, showed))| lacked >= showed);
    torn.map(|(writer, (lacked, showed))| format!("{writer} showed in version {showed} but not in {lacked}"))
        .collect()
}
