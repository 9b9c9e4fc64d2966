//! A batch's steps, and the one thing that the gateway repeats: a transaction that begins and commits within one batch.
//!
//! Its caller has seen nothing of the attempt that lost, and so can't have acted on it.

use std::time::{Duration, Instant};

use crate::answer::{Outcome, Room};
use crate::connection::{Connection, Mark, begins_with};
use crate::failure::{Failure, Kind};
use crate::request::{Condition, Step};

const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(64);

/// Where a transaction has begun.
#[derive(Clone, Copy)]
struct Start {
    step: usize,
    mark: Mark,
    room: usize,
}

/// `texts` has each step's SQL. A failure that ends the stream is the last outcome.
pub fn run(
    db: &mut Connection,
    steps: &[Step],
    texts: &[&str],
    room: &mut Room,
    deadline: Instant,
) -> Vec<Outcome> {
    let last_commit = texts.iter().rposition(|sql| begins_with(sql, &["commit", "end"]));
    let (mut outcomes, mut start, mut pause) = (Vec::new(), None, FIRST_PAUSE);
    while let Some(Step { condition, stmt }) = steps.get(outcomes.len()) {
        let (step, sql) = (outcomes.len(), texts[outcomes.len()]);
        if !condition.as_ref().is_none_or(|it| holds(it, &outcomes, db)) {
            outcomes.push(None);
            continue;
        }
        if db.is_autocommit() {
            start = begins_with(sql, &["begin"]).then(|| Start { step, mark: db.mark(), room: room.used() });
        }
        let result = db.execute(sql, &stmt.arguments, stmt.wants_rows, room);
        let kind = result.as_ref().err().map(|failure| failure.kind);
        if let Some(start) = start.filter(|_| kind == Some(Kind::Busy) && last_commit >= Some(step))
            && Instant::now() + LONGEST_PAUSE < deadline
            && db.has_lost_since(start.mark)
            && db.go_back_to(start.mark)
        {
            outcomes.truncate(start.step);
            room.go_back_to(start.room);
            std::thread::sleep(pause.mul_f64(fastrand::f64()));
            pause = LONGEST_PAUSE.min(2 * pause);
            continue;
        }
        let result = result.map_err(|failure| room.charged(failure));
        let is_last = result.as_ref().is_err_and(|failure| failure.kind.ends_stream());
        outcomes.push(Some(result));
        if is_last {
            break;
        }
    }
    outcomes
}

/// A condition may name only the steps before its own.
pub fn check(steps: &[Step]) -> Result<(), Failure> {
    fn is_before(condition: &Condition, own: usize) -> bool {
        match condition {
            Condition::Ok { step } | Condition::Error { step } => *step < own,
            Condition::Not { cond } => is_before(cond, own),
            Condition::And { conds } | Condition::Or { conds } => conds.iter().all(|it| is_before(it, own)),
            Condition::IsAutocommit => true,
        }
    }
    match steps.iter().enumerate().all(|(own, step)| step.condition.iter().all(|it| is_before(it, own))) {
        true => Ok(()),
        false => Err(Kind::Invalid.because("a condition names a step that does not come before it")),
    }
}

fn holds(condition: &Condition, outcomes: &[Outcome], db: &Connection) -> bool {
    match condition {
        Condition::Ok { step } => matches!(outcomes[*step], Some(Ok(_))),
        Condition::Error { step } => matches!(outcomes[*step], Some(Err(_))),
        Condition::Not { cond } => !holds(cond, outcomes, db),
        Condition::And { conds } => conds.iter().all(|it| holds(it, outcomes, db)),
        Condition::Or { conds } => conds.iter().any(|it| holds(it, outcomes, db)),
        Condition::IsAutocommit => db.is_autocommit(),
    }
}
