//! In a healthy cluster `pagefold move` succeeds, puts the database where it says, and fails no transaction.
//!
//! A move is no fault, so the other checkers excuse nothing during one.

use super::history::History;
use crate::record::Transaction;

/// What an error says if the cluster is its cause, and not another writer.
const NOT_SERVED: [&str; 2] = ["did not serve", "has not served"];

pub fn check(history: &History) -> Vec<String> {
    let record = history.record;
    // A client that chose a short timeout may give up on a busy machine.
    let was_not_served = |Transaction { request, answer }: &&Transaction| {
        answer.failure.as_ref().is_some_and(|it| NOT_SERVED.iter().any(|words| it.text.contains(words)))
            && request.timeout.is_none()
            && answer.end.is_some_and(|end| record.is_calm(request.start, end))
    };
    let unserved = Vec::from_iter(
        history.transactions.iter().copied().filter(was_not_served).filter(|t| record.takes_writes(t)),
    );

    let mut violations = Vec::new();
    let own_moves = record.moves.iter().filter(|it| it.database == history.database);
    for it in own_moves.filter(|it| record.is_calm(it.start, it.end)) {
        let wrong = match (&it.failure, unserved.iter().find(|transaction| it.meets(transaction))) {
            (Some(failure), _) => format!("failed: {failure}"),
            _ if it.found.as_ref() != Some(&it.to) => format!("left it at {:?}", it.found),
            (_, Some(transaction)) => format!("failed {transaction}: {:?}", transaction.answer.failure),
            _ => continue,
        };
        violations
            .push(format!("{}: with no fault, the move at {} to {:?} {wrong}", it.database, it.start, it.to));
    }
    violations
}
