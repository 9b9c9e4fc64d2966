//! Errors are the documented ones, and no outcome is unknown while a majority has stayed up.
//!
//! A client that chose a short timeout may give up, but only after that long.

use rusqlite::ffi::{SQLITE_BUSY, SQLITE_CANTOPEN, SQLITE_IOERR, SQLITE_IOERR_FSYNC, SQLITE_READONLY};

use super::history::{History, stamps};
use crate::record::{
    DEFAULT_TIMEOUT, Failure, Mark, Micros, Mode, OWNER_SKEW, Outcome, Region, SECOND, SKEW, Transaction,
};

/// What the refusal of a snapshot may say when all is well.
const REASONS: [&str; 3] = ["expired", "in the future", "before the database was created"];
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
        let is_fault = |mark: &&Mark| mark.kinds != ["Server:Restart"] && mark.kinds != ["Relay:Restart"];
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
    let explains = |mark: &Mark| {
        let last_sound = dates().filter(|(_, known)| *known < mark.start).map(|(date, _)| date).max();
        // Only commits that it has misdated cost any times for good.
        let dated_since = |lead| {
            dates().filter(move |(date, _)| last_sound < Some(*date) && *date <= mark.recovered + lead)
        };
        let has_dated = || dated_since(0).next().is_some();
        let has_dated_ahead = || dated_since(owner_skew).any(|(date, known)| date > known + SECOND);
        let reach = |kind: &String| match kind.as_str() {
            "AllServers:ClockForward" => Some((0, skew)),
            "AllServers:ClockBack" if has_dated() => Some((skew, 0)),
            "Server:ClockForward" if is_one_machine && has_dated_ahead() => Some((0, owner_skew)),
            "Server:ClockBack" if is_one_machine && has_dated() => Some((skew, 0)),
            _ => None,
        };
        let covers = |(before, after)| (mark.start - before..=mark.recovered + after).contains(&moment);
        (mark.start <= moment || last_sound < Some(moment))
            && mark.start <= transaction.request.start
            && mark.kinds.iter().filter_map(reach).any(covers)
    };
    history.record.marks.iter().filter(|mark| mark.wrong_clock).any(explains)
        && history.transactions.iter().flat_map(|other| stamps(other)).all(|stamp| stamp.time != time)
}

/// Whether it is one of the three refusals of a time in docs/recovery.md, in the region that gives it.
fn is_beyond_its_region(history: &History, transaction: &Transaction, text: &str) -> bool {
    let Mode::AtTime(time) = transaction.request.mode else { return false };
    let (record, promotion) = (history.record, history.record.promotion.as_ref());
    let takes_writes = record.takes_writes(transaction);
    // Between the last time that a lost source had passed on, and the promotion.
    let is_lost = promotion.is_some_and(|it| {
        let is_later = it.whole_through.get(history.database).is_some_and(|whole| time > *whole);
        it.source_was_down && is_later && time <= it.end + record.wall_clock
    });
    match transaction.request.region {
        Region::First => !takes_writes && text.contains("is fenced"),
        Region::Second => {
            !takes_writes && text.contains("has not reached this follower")
                || is_lost && text.contains("was lost")
        }
    }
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
        SQLITE_CANTOPEN if is_beyond_its_region(history, transaction, &failure.text) => None,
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
