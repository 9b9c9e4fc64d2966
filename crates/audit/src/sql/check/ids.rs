//! `AUTOINCREMENT` never gives an id twice, and `sqlite_sequence` never falls. Ordered ids also rise in the order of
//! their commits, and exact ones skip none besides.
//! In every table, and loose or not, a transaction's ids rise above those that it has added.
//!
//! This reads only what the clients were told and the copies, so it holds where the replay has lost its way. A commit of
//! unknown outcome has taken the ids that its version has and the one before lacks. That the id seen is the id saved is
//! the replay's to show, and so is the rest about a table without `AUTOINCREMENT`, which may rightly repeat.

use std::collections::BTreeMap;
use std::fmt::Display;

use anyhow::Result;
use pagefold_protocol::Ids;

use super::plain::Plain;
use crate::sql::attempt::{Attempt, Outcome};
use crate::sql::call::Kind;
use crate::sql::record::Record;

pub fn check(record: &Record, attempts: &[Attempt]) -> Vec<String> {
    let makers = attempts.iter().filter_map(|attempt| match attempt.outcome() {
        Outcome::Made(version) => Some((version, attempt)),
        _ => None,
    });
    let walked = walk(record, &makers.collect());
    let mut violations = walked.unwrap_or_else(|error| vec![format!("a copy can't be read: {error:#}")]);
    violations.extend(attempts.iter().filter_map(falling_id));
    violations
}

/// An id that is no higher than a row which the same attempt has added, and so can see.
fn falling_id(attempt: &Attempt) -> Option<String> {
    let mut highest = BTreeMap::new();
    for step in attempt.steps() {
        if step.call.kind == Kind::Savepoint || step.call.sql.starts_with("DELETE") {
            highest.clear();
        }
        let has_succeeded = step.output().is_some_and(|output| output.failure().is_none());
        let Some((table, id)) = step.call.assigns_id_in().zip(step.id()).filter(|_| has_succeeded) else {
            continue;
        };
        if let Some(earlier) = highest.insert(table, id).filter(|earlier| *earlier >= id) {
            return Some(format!("{attempt} was given id {id} in {table}, after it had added {earlier}"));
        }
    }
    None
}

fn walk(record: &Record, makers: &BTreeMap<u64, &Attempt>) -> Result<Vec<String>> {
    let mut violations = Vec::new();
    let (Some((&first, copy)), Some(&last)) =
        (record.copies.first_key_value(), record.copies.keys().next_back())
    else {
        return Ok(violations);
    };
    let tables = Plain::open(copy)?.autoincrement_tables()?;
    let mut sequences =
        Vec::from_iter(tables.into_iter().map(|table| Sequence { table, ..Sequence::default() }));
    let mut previous: Option<Plain> = None;
    for version in first..=last {
        let copy = record.copies.get(&version).map(|copy| Plain::open(copy)).transpose()?;
        for sequence in &mut sequences {
            match (makers.get(&version), &previous, &copy) {
                (Some(maker), ..) => {
                    for id in kept_ids(maker, &sequence.table) {
                        violations.extend(sequence.take(id, maker, record.ids_of(&sequence.table)));
                    }
                }
                (None, Some(before), Some(after)) => {
                    let maker = format!("the unacknowledged commit of version {version}");
                    for id in &after.rowids(&sequence.table)? - &before.rowids(&sequence.table)? {
                        // It may have deleted rows that it had made, so a gap proves nothing.
                        sequence.is_known = false;
                        violations.extend(sequence.take(id, &maker, record.ids_of(&sequence.table)));
                    }
                }
                (None, ..) => sequence.is_known = false,
            }
            if let Some(copy) = &copy {
                violations.extend(sequence.compare(copy.sequence(&sequence.table)?, version));
            }
        }
        previous = copy;
    }
    Ok(violations)
}

/// What is known of one table's ids, up to some version.
#[derive(Default)]
struct Sequence {
    table: String,
    /// Each id that was committed, and by whom.
    given: BTreeMap<i64, String>,
    highest: i64,
    /// False from a version that nobody was told of making, until it is seen what that took.
    is_known: bool,
}

impl Sequence {
    fn take(&mut self, id: i64, maker: impl Display, ids: Ids) -> Option<String> {
        let what = format!("{maker} was given id {id} in {}", self.table);
        let (highest, was_known) = (self.highest, self.is_known);
        (self.highest, self.is_known) = (highest.max(id), true);
        if let Some(other) = self.given.insert(id, maker.to_string()) {
            return Some(format!("{what}, and so was {other}"));
        }
        let is_out_of_turn = match ids {
            Ids::Exact | Ids::Declared => id <= highest || was_known && id > highest + 1,
            Ids::Ordered => id <= highest,
            Ids::Loose => false,
        };
        is_out_of_turn.then(|| format!("{what}, after {highest}"))
    }

    fn compare(&mut self, stored: i64, version: u64) -> Option<String> {
        let (table, highest) = (&self.table, std::mem::replace(&mut self.highest, stored));
        self.is_known = true;
        (stored < highest)
            .then(|| format!("version {version} has {stored} for {table}'s sequence, after {highest}"))
    }
}

/// The ids that an attempt was given in a table, except those that it undid. Savepoints are not nested.
fn kept_ids(attempt: &Attempt, table: &str) -> Vec<i64> {
    let (mut ids, mut at_savepoint) = (Vec::new(), 0);
    for step in attempt.steps().filter(|step| step.output().is_some_and(|output| output.failure().is_none()))
    {
        match step.call.kind {
            Kind::Savepoint if step.call.sql.starts_with("SAVEPOINT") => at_savepoint = ids.len(),
            Kind::Savepoint if step.call.sql.starts_with("ROLLBACK") => ids.truncate(at_savepoint),
            _ if step.call.assigns_id_in() == Some(table) => ids.extend(step.id()),
            _ => {}
        }
    }
    ids
}
