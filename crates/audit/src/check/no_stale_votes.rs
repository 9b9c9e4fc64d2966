//! Promise 7: a replica that returns with an old or empty disk catches up before it votes or answers.
//!
//! Clients cannot see votes. They can see what a stale one causes: the database goes back to before what
//! was known while the disk was being replaced, for a while or for good.

use super::history::{History, stamps};
use crate::record::{Mode, Op, Transaction};

pub fn check(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    for mark in history.record.marks.iter().filter(|mark| mark.lost_disk) {
        let during =
            history.transactions.iter().filter(|t| (mark.start..=mark.recovered).contains(&t.request.start));
        // A plain `BEGIN` that only waits reads no version, and is told of its connection's last one.
        let only_waits = |t: &Transaction| {
            t.request.mode == Mode::Deferred && t.request.ops.iter().all(|op| matches!(op, Op::Wait(_)))
        };
        for transaction in during.filter(|t| history.is_current(t) && !only_waits(t)) {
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
