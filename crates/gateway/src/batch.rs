//! A batch's steps, and the one thing that the gateway repeats: a transaction that begins and commits within one batch.
//!
//! Its caller has seen nothing of the attempt that lost, and so can't have acted on it.

use std::time::{Duration, Instant};

use crate::answer::{Outcome, Room};
use crate::connection::Mark;
use crate::failure::{Failure, Kind};
use crate::request::{Condition, Step};
use crate::session::Session;
use crate::verb::{Verb, begins_with};

const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(64);

/// Where a transaction has begun.
struct Start {
    step: usize,
    mark: Mark,
    room: usize,
}

/// `texts` has each step's SQL.
pub fn run(
    session: &mut Session,
    steps: &[Step],
    texts: &[&str],
    room: &mut Room,
    deadline: Instant,
) -> Vec<Outcome> {
    let last_commit = texts.iter().rposition(|sql| Verb::of(sql) == Verb::Commit);
    let has_pragma = texts.iter().any(|sql| begins_with(sql, &["pragma", "explain"]));
    let (mut outcomes, mut start, mut pause) = (Vec::new(), None, FIRST_PAUSE);
    while let Some(Step { condition, stmt }) = steps.get(outcomes.len()) {
        let (step, sql) = (outcomes.len(), texts[outcomes.len()]);
        if !condition.as_ref().is_none_or(|it| holds(it, &outcomes, session)) {
            outcomes.push(None);
            continue;
        }
        if session.is_autocommit() {
            let db = session.connection().ok().filter(|_| Verb::of(sql) == Verb::Begin);
            start = db.and_then(|db| db.mark(has_pragma)).map(|mark| Start { step, mark, room: room.used() });
        }
        let result = session.execute(sql, &stmt.arguments, stmt.wants_rows, room);
        let kind = result.as_ref().err().map(|failure| failure.kind);
        if let Some(start) = start.as_ref().filter(|_| kind == Some(Kind::Busy) && last_commit >= Some(step))
            && Instant::now() + LONGEST_PAUSE < deadline
            && let Ok(db) = session.connection()
            && db.has_lost_since(&start.mark)
            && db.go_back_to(&start.mark)
        {
            outcomes.truncate(start.step);
            room.go_back_to(start.room);
            std::thread::sleep(pause.mul_f64(fastrand::f64()));
            pause = LONGEST_PAUSE.min(2 * pause);
            continue;
        }
        outcomes.push(Some(result.map_err(|failure| session.note(failure, room))));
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

fn holds(condition: &Condition, outcomes: &[Outcome], session: &Session) -> bool {
    match condition {
        Condition::Ok { step } => matches!(outcomes[*step], Some(Ok(_))),
        Condition::Error { step } => matches!(outcomes[*step], Some(Err(_))),
        Condition::Not { cond } => !holds(cond, outcomes, session),
        Condition::And { conds } => conds.iter().all(|it| holds(it, outcomes, session)),
        Condition::Or { conds } => conds.iter().any(|it| holds(it, outcomes, session)),
        Condition::IsAutocommit => session.is_autocommit(),
    }
}
