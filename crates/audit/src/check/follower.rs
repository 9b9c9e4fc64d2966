//! Promise 9: a follower takes no write and has what `follow` says it has, and a promotion hands over one history.
//!
//! The clients of both regions are in one record. So the other checkers show that what is read on the follower
//! is a version of the source's, and that the promoted region has every acknowledged commit.

use std::borrow::Cow;

use super::history::{newest_before, running_maximum, stamps};
use crate::record::{Mode, Record, Region, Transaction};

/// It alone reads the whole record, with the commits that a lost source took with it.
pub fn check(record: &Record, database: &str) -> Vec<String> {
    let transactions = Vec::from_iter(record.transactions.iter().filter(|t| t.request.database == database));
    let commits = || transactions.iter().filter_map(|&t| Some((t, t.made()?)));
    let in_source = commits().filter(|(t, _)| t.request.region == Region::First);
    let mut by_time = Vec::from_iter(in_source.map(|(_, made)| (made.time, made.version)));
    running_maximum(&mut by_time);
    let version_at = |time| newest_before(&by_time, time + 1);
    let mut copied = Vec::from_iter(record.caught_up.iter().map(|it| (it.said, version_at(it.through))));
    running_maximum(&mut copied);

    let mut violations = Vec::new();
    for &transaction in transactions.iter().filter(|t| t.request.region == Region::Second && t.is_fresh()) {
        let due = newest_before(&copied, transaction.request.start);
        if let Some(saw) = transaction.answer.saw.filter(|saw| saw.version < due) {
            violations
                .push(format!("{transaction} read {saw:?}, though `follow` had said that {due} was there"));
        }
    }
    let promotion = record.promotion.as_ref();
    let handed_over = promotion.and_then(|it| it.versions.get(database).copied());
    for (transaction, made) in commits() {
        let Transaction { request, answer } = transaction;
        let wrong = match (request.region, promotion) {
            (Region::First, Some(it)) if request.start > it.end => "in the source, after the promotion",
            (Region::First, Some(it)) if !it.source_was_down && Some(made.version) > handed_over => {
                "in the source, and `promote` did not take it"
            }
            (Region::First, _) => continue,
            (Region::Second, Some(it)) if answer.end > Some(it.start) && Some(made.version) > handed_over => {
                continue;
            }
            (Region::Second, _) => "in the follower, which was not to take writes yet",
        };
        violations.push(format!("{transaction} made version {} {wrong}", made.version));
    }
    if let Some(promotion) = promotion {
        let whole = promotion.whole_through.get(database).map_or(0, |time| version_at(*time));
        let in_follower = transactions.iter().filter(|t| {
            t.request.region == Region::Second && t.answer.end.is_some_and(|end| end < promotion.start)
        });
        let shown = in_follower.flat_map(|t| stamps(t)).map(|stamp| stamp.version);
        let due = shown.chain([whole, newest_before(&copied, promotion.start)]).max();
        if handed_over < due {
            violations.push(format!(
                "{database} was promoted at {handed_over:?}, though {due:?} was said to be there"
            ));
        }
    }
    violations
}

/// The record without what a lost source took with it, which is all that touched a version beyond those promoted.
pub fn without_lost_commits(record: &Record) -> Cow<'_, Record> {
    let is_lost = |transaction: &Transaction| {
        let last = record.last_version_before_loss(&transaction.request.database);
        let asked_for = match transaction.request.mode {
            Mode::Copy(_, original) => Some(original),
            _ => None,
        };
        let newest = stamps(transaction).chain(asked_for).map(|stamp| stamp.version).max();
        transaction.request.region == Region::First && last.is_some() && newest > last
    };
    let mut kept = Cow::Borrowed(record);
    if record.transactions.iter().any(is_lost) {
        kept.to_mut().transactions.retain(|transaction| !is_lost(transaction));
    }
    kept
}
