//! A fork, a restore and an export each equal the version that they were asked for.

use super::history::{History, Misread};
use crate::record::Mode;

pub fn check(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    for (transaction, span) in history.transactions.iter().zip(&history.spans) {
        let Mode::Copy(_, original) = transaction.request.mode else { continue };
        match span {
            Ok(span) if span.contains(original.version) => {}
            Ok(span) => violations.push(format!("{transaction} {span}")),
            Err(Misread::Diverged(what) | Misread::OwnWrites(what)) => {
                violations.push(format!("{transaction} {what}"));
            }
        }
    }
    violations
}
