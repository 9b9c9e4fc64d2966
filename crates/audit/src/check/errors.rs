//! Errors are the documented ones, and no outcome is unknown while a majority has stayed up.
//!
//! A client that chose a short timeout may give up, but only after that long.

use rusqlite::ffi::{SQLITE_BUSY, SQLITE_CANTOPEN, SQLITE_IOERR, SQLITE_IOERR_FSYNC, SQLITE_READONLY};

use super::history::{History, stamps};
use crate::record::{
    DEFAULT_TIMEOUT, Failure, Mark, Micros, Mode, OWNER_SKEW, Outcome, SECOND, SKEW, Transaction,
};

/// What the refusal of a snapshot may say when all is well.
const REASONS: [&str; 3] = ["expired", "in the future", "before the database was created"];
/// What it may say in a region that takes no writes, and so lacks the latest commits.
const BEYOND_A_REGION: [&str; 2] = ["has not reached this follower", "fenced"];
/// A pin outlasts this much silence with time to spare, after a takeover too.
const BRIEF: Micros = 10 * SECOND;

pub fn check(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    for &transaction in &history.transactions {
        let answer = &transaction.answer;
        let unreported_read = !answer.reads.is_empty() && answer.saw.is_none();
        if unreported_read || (answer.outcome == Outcome::Committed && answer.committed.is_none()) {
            violations.push(format!("{transaction} was not told its version"));
        }
        let Some(failure) = &answer.failure else { continue };
        let overlaps =
            |mark: &&Mark| mark.overlaps(transaction.request.start, answer.end.unwrap_or(i64::MAX));
        // A server that is asked to stop hands its databases over, so that excuses nothing.
        let is_fault = |mark: &&Mark| mark.kinds != ["Server:Restart"];
        let marks: Vec<_> = history.record.marks.iter().filter(overlaps).filter(is_fault).collect();
        if let Some(wrong) = objection(history, transaction, failure, &marks) {
            let kinds: Vec<_> = marks.iter().flat_map(|mark| &mark.kinds).collect();
            violations.push(format!("{transaction} got {wrong}, during {kinds:?}: {failure:?}"));
        }
    }
    violations
}

/// Whether it asks for a time that promise 4 gives up: one at which a clock was wrong that no other could overrule, or a date
/// that it showed then. Servers of one machine don't overrule each other. A commit's own time must still open it.
fn asks_for_doubtful_time(history: &History, transaction: &Transaction) -> bool {
    let Mode::AtTime(time) = transaction.request.mode else { return false };
    let (moment, is_one_machine) = (time - history.record.wall_clock, history.record.clock_error == 0);
    let [skew, owner_skew] = [SKEW, OWNER_SKEW].map(|seconds| Micros::from(seconds) * SECOND);
    // Each commit's date, with a moment at which it was known.
    let dates = || {
        let all = history.transactions.iter();
        all.flat_map(|it| {
            stamps(it).filter_map(|stamp| Some((stamp.time - history.record.wall_clock, it.answer.end?)))
        })
    };
    let has_dated_ahead = || dates().any(|(date, known)| date > known + SECOND);
    let reach = |kind: &String| match kind.as_str() {
        "AllServers:ClockForward" => Some((0, skew)),
        "AllServers:ClockBack" => Some((skew, 0)),
        "Server:ClockForward" if is_one_machine && has_dated_ahead() => Some((0, owner_skew)),
        "Server:ClockBack" if is_one_machine => Some((skew, 0)),
        _ => None,
    };
    let explains = |mark: &Mark| {
        let covers = |(before, after)| (mark.start - before..=mark.recovered + after).contains(&moment);
        let is_before_a_sound_commit =
            || moment < mark.start && dates().any(|(date, known)| known < mark.start && moment <= date);
        !is_before_a_sound_commit()
            && mark.start <= transaction.request.start
            && mark.kinds.iter().filter_map(reach).any(covers)
    };
    history.record.marks.iter().any(explains)
        && history.transactions.iter().flat_map(|other| stamps(other)).all(|stamp| stamp.time != time)
}

/// Whether it asks for a time between the last that a lost source had passed on, and the promotion.
fn asks_for_lost_time(history: &History, transaction: &Transaction) -> bool {
    let (Mode::AtTime(time), Some(promotion)) = (transaction.request.mode, &history.record.promotion) else {
        return false;
    };
    let is_later = promotion.whole_through.get(history.database).is_some_and(|whole| time > *whole);
    promotion.source_was_down && is_later && time <= promotion.end + history.record.wall_clock
}

fn objection(
    history: &History,
    transaction: &Transaction,
    failure: &Failure,
    marks: &[&Mark],
) -> Option<&'static str> {
    let from_commit_alone = failure.from_commit && transaction.request.mode != Mode::Autocommit;
    let Transaction { request, answer } = transaction;
    let gave_up =
        request.timeout.zip(answer.end).is_some_and(|(timeout, end)| end - request.start >= timeout);
    let is_hasty =
        answer.end.is_some_and(|end| end - request.start < request.timeout.unwrap_or(DEFAULT_TIMEOUT));
    let may_lose_pin = |mark: &&Mark| {
        mark.recovered - mark.start > BRIEF || mark.kinds.iter().any(|kind| kind.starts_with("Clients"))
    };
    let takes_writes = history.record.takes_writes(transaction);
    let says = |words: &str| failure.text.contains(words);
    match failure.code & 0xff {
        _ if says("is damaged") => Some("word of damage, though good copies exist"),
        SQLITE_IOERR if says("has expired") && !marks.iter().any(may_lose_pin) => {
            Some("its open snapshot collected, though it was alive and in touch")
        }
        SQLITE_BUSY => None,
        SQLITE_READONLY if !takes_writes => None,
        SQLITE_CANTOPEN
            if !takes_writes && transaction.is_snapshot() && BEYOND_A_REGION.into_iter().any(says) =>
        {
            None
        }
        SQLITE_CANTOPEN if asks_for_lost_time(history, transaction) => None,
        _ if failure.code == SQLITE_IOERR_FSYNC && !failure.from_commit => {
            Some("an unknown outcome before its commit")
        }
        _ if failure.code == SQLITE_IOERR_FSYNC && !says("expired") && is_hasty => {
            Some("an unknown outcome before its timeout")
        }
        _ if failure.code == SQLITE_IOERR_FSYNC => (!gave_up && !marks.iter().any(|mark| mark.outage))
            .then_some("an unknown outcome though a majority stayed up"),
        SQLITE_IOERR if from_commit_alone => Some("an I/O error from its commit"),
        SQLITE_CANTOPEN if transaction.is_snapshot() && REASONS.into_iter().any(says) => None,
        SQLITE_CANTOPEN if says("clock was wrong") && asks_for_doubtful_time(history, transaction) => None,
        SQLITE_IOERR | SQLITE_CANTOPEN => {
            (!gave_up && marks.is_empty()).then_some("an error from a healthy cluster")
        }
        _ => Some("an error that is not documented"),
    }
}
