//! Promise 4: a snapshot at a time inside the window is the last commit at or before that time, whenever
//! it is asked for. An expired or future time is refused, and the error says so.

use std::collections::{BTreeMap, HashMap};

use super::history::{History, stamps};
use crate::record::{Micros, Mode, SECOND, Transaction};

/// The retention of a database that was given none.
const DEFAULT_WINDOW: Micros = 30 * 24 * 3600 * SECOND;
/// How long after its expiry a time may still be answered.
const GRACE: Micros = 5 * SECOND;
/// No clock is ever this far ahead, so no commit time is.
const FAR_AHEAD: Micros = 1800 * SECOND;

pub fn check(history: &History) -> Vec<String> {
    let mut violations = Vec::new();
    let stamps = history.transactions.iter().flat_map(|transaction| stamps(transaction));
    let times: BTreeMap<u64, Micros> = stamps.map(|stamp| (stamp.version, stamp.time)).collect();
    for (earlier, later) in times.iter().zip(times.iter().skip(1)).filter(|(a, b)| a.1 > b.1) {
        violations.push(format!("{}: time ran backwards from {earlier:?} to {later:?}", history.database));
    }

    let mut answers = HashMap::new();
    for (transaction, span) in history.placed().filter(|(transaction, _)| transaction.is_snapshot()) {
        let Some(saw) = transaction.answer.saw else { continue };
        let next = times.range(saw.version + 1..).next();
        let wrong = match transaction.request.mode {
            _ if !span.contains(saw.version) => format!("but it {span}"),
            Mode::AtVersion(version) if version != saw.version => "which it did not ask for".into(),
            Mode::AtTime(time) if saw.time > time => "which is later".into(),
            Mode::AtTime(time) if next.is_some_and(|(_, &next)| next <= time) => format!("and not {next:?}"),
            Mode::AtTime(time) if *answers.entry(time).or_insert(saw) != saw => {
                format!("after {:?}", answers[&time])
            }
            _ => continue,
        };
        violations.push(format!("{transaction} got {saw:?}, {wrong}"));
    }
    violations.extend(check_expiry(history, &times));
    violations
}

fn check_expiry(history: &History, times: &BTreeMap<u64, Micros>) -> Vec<String> {
    let record = history.record;
    let window = record.windows.get(history.database).copied().unwrap_or(DEFAULT_WINDOW);
    let created =
        history.transactions.iter().filter_map(|t| t.made()).map(|stamp| stamp.time).min().unwrap_or(0);
    // Only what is refused can be blamed on a wrong clock, and only while that clock is wrong.
    let clocks_were_right = |transaction: &Transaction, end| {
        !record
            .marks
            .iter()
            .any(|mark| mark.wrong_clock && mark.start <= end && transaction.request.start <= mark.recovered)
    };
    let mut violations = Vec::new();
    for &transaction in &history.transactions {
        let time = match transaction.request.mode {
            Mode::AtTime(time) => Some(time),
            Mode::AtVersion(version) => times.get(&version).copied(),
            Mode::Copy(_, original) => Some(original.time),
            _ => None,
        };
        let (Some(time), Some(end)) = (time, transaction.answer.end) else { continue };
        let age = |moment: Micros| moment + record.wall_clock - time;
        let says_expired =
            transaction.answer.failure.as_ref().filter(|failure| failure.text.contains("expired"));
        if !clocks_were_right(transaction, end) || time < created {
            continue;
        }
        if let Some(failure) = says_expired.filter(|_| (0..window - record.clock_error).contains(&age(end))) {
            violations.push(format!(
                "{transaction} was refused at an age of {} µs: {}",
                age(end),
                failure.text
            ));
        }
        let by_time = matches!(transaction.request.mode, Mode::AtTime(_));
        let is_outside = age(transaction.request.start) > window + GRACE || age(end) < -FAR_AHEAD;
        if by_time && transaction.answer.saw.is_some() && is_outside {
            violations.push(format!("{transaction} was answered at an age of {} µs", age(end)));
        }
    }
    violations
}
