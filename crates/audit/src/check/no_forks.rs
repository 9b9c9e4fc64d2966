//! Promise 6: two histories of one database never exist.

use std::collections::HashMap;

use super::history::{History, Misread, stamps};

pub fn check(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    let (mut makers, mut times) = (HashMap::new(), HashMap::new());
    for (&transaction, span) in history.transactions.iter().zip(&history.spans) {
        if let Some(made) = transaction.made()
            && let Some(rival) = makers.insert(made.version, transaction)
        {
            violations.push(format!("{rival} and {transaction} both made version {}", made.version));
        }
        for stamp in stamps(transaction) {
            let time = *times.entry(stamp.version).or_insert(stamp.time);
            if time != stamp.time {
                violations
                    .push(format!("{transaction} was told of {stamp:?}, which had the time {time} before"));
            }
        }
        if let Err(Misread::Diverged(what)) = span {
            violations.push(format!("{transaction} saw another history: it {what}"));
        }
    }
    violations
}
