//! Promise 7: a replica that returns with an old or empty disk catches up before it votes or answers.
//!
//! Clients cannot see votes. They can see what a stale one causes: the database goes back to before what
//! was known while the disk was being replaced, for a while or for good.

use super::history::{History, stamps};

pub fn check(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    for mark in history.record.marks.iter().filter(|mark| mark.lost_disk) {
        let during =
            history.transactions.iter().filter(|t| (mark.start..=mark.recovered).contains(&t.request.start));
        for transaction in during.filter(|transaction| !transaction.is_snapshot()) {
            let due = history.known_before(transaction.request.start);
            let went_back = stamps(transaction).any(|stamp| stamp.version < due);
            let forgotten = history.lists.is_some()
                && transaction.made().is_some()
                && transaction.appends().any(|(key, element)| !history.holds(key, element));
            if went_back || forgotten {
                let what =
                    if went_back { format!("went back to before version {due}") } else { "was lost".into() };
                violations
                    .push(format!("during {:?} on {:?}, {transaction} {what}", mark.kinds, mark.victims));
            }
        }
    }
    violations
}
