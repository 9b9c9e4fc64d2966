//! Promise 3: an attempt sees every commit that anyone knew of before it began.

use crate::check::{newest_before, running_maximum};
use crate::sql::attempt::{Attempt, Outcome};

pub fn check(attempts: &[Attempt]) -> Vec<String> {
    let replies =
        attempts.iter().flat_map(|attempt| attempt.exchanges).filter_map(|step| step.reply.as_ref());
    let mut known: Vec<_> = replies.filter_map(|reply| Some((reply.end, reply.version?))).collect();
    running_maximum(&mut known);

    let mut violations = Vec::new();
    for attempt in attempts {
        let due = newest_before(&known, attempt.start());
        if let Some(read) = attempt.snapshot().filter(|&read| read < due) {
            violations.push(format!("{attempt} read version {read}, though {due} was known before it began"));
        } else if matches!(attempt.outcome(), Outcome::Made(made) if made <= due) {
            violations.push(format!("{attempt} began after version {due} was known"));
        }
    }
    violations
}
