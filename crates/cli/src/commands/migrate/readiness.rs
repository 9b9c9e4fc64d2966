//! Where each database stands, by the folder, its own record and those of the others.
//!
//! Once a step's file is deleted, only other databases' records show that one which was restored to before it lacks it.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashSet};

use anyhow::{anyhow, ensure};
use pagefold_client::{Action, Admin, LogPart, Name, Outcome};
use pagefold_format::{Timestamp, Version};

use super::folder::Step;
use super::ledger::Ledger;
use super::naming::Rank;
use crate::pattern::Pattern;
use crate::survey;

/// A copy is announced at most this many microseconds before its name is made.
const ANNOUNCED_WITHIN: u64 = 86_400_000_000;

pub enum Readiness<'a> {
    /// It has yet to have these, if any.
    Due(&'a [Step]),
    /// The folder does not fit its record, so nothing may be done to any database.
    Misfit(anyhow::Error),
    /// It alone cannot be migrated.
    Unfit(anyhow::Error),
}

pub type Surveyed<'a> = anyhow::Result<(Ledger, Readiness<'a>)>;

pub fn survey<'a>(admin: &Admin, names: &[Name], steps: &'a [Step]) -> anyhow::Result<Vec<Surveyed<'a>>> {
    let ledgers = survey::collect(names, Ledger::read);
    let read =
        Vec::from_iter(names.iter().zip(&ledgers).filter_map(|(name, it)| Some((name, it.as_ref().ok()?))));
    ensure_numbers_differ(steps, &read)?;
    let unfinished = unfinished(admin, &read)?;
    let neighbours = neighbours(admin, &read, steps)?;
    let (last, mut deleted) = (Rank::of(&steps[steps.len() - 1].name), BTreeMap::new());
    for (name, ledger) in read.into_iter().chain(neighbours.iter().map(|(name, ledger)| (name, ledger))) {
        deleted.extend(ledger.deleted(steps).map(|step| (step.clone(), name.clone())));
    }
    // A later one is of a newer folder, as after a canary.
    deleted.retain(|step, _| Rank::of(step).compare(&last).is_some_and(Ordering::is_lt));
    let judge = |name, ledger: Ledger| {
        if unfinished.contains(name) {
            let why = "it is empty, since a `create --from` or an `import` has not finished; run that again, or drop it";
            return (ledger, Readiness::Unfit(anyhow!(why)));
        }
        let readiness =
            match (ledger.pending(steps), deleted.iter().find(|(step, _)| !ledger.0.contains_key(*step))) {
                (Err(misfit), _) => Readiness::Misfit(misfit),
                (_, Some((step, other))) => Readiness::Unfit(anyhow!(
                    "it lacks {step}, which {other} has had; put that file back in the folder"
                )),
                (Ok(pending), None) => Readiness::Due(pending),
            };
        (ledger, readiness)
    };
    Ok(names.iter().zip(ledgers).map(|(name, ledger)| ledger.map(|ledger| judge(name, ledger))).collect())
}

/// The databases that were made for a copy, and have never been written.
fn unfinished(admin: &Admin, read: &[(&Name, &Ledger)]) -> anyhow::Result<HashSet<Name>> {
    let new = Vec::from_iter(
        read.iter().filter(|(_, ledger)| ledger.0.is_empty()).map(|(name, _)| (*name).clone()),
    );
    let mut empty = BTreeMap::new();
    for info in survey::collect(&new, |name| admin.info(name.as_str())) {
        match info {
            Ok(info) if info.head.version == Version(0) => {
                _ = empty.insert(info.listing.name, info.listing.created)
            }
            Ok(_) | Err(pagefold_client::Error::NotFound(_)) => {}
            Err(error) => return Err(error.into()),
        }
    }
    let Some(first) = empty.values().min() else { return Ok(HashSet::new()) };
    let log = admin.action_log(Timestamp(first.0.saturating_sub(ANNOUNCED_WITHIN)))?;
    let mut actions =
        Vec::from_iter(log.iter().flat_map(LogPart::actions).filter(|it| empty.contains_key(&it.database)));
    actions.sort_by_key(|it| it.time);
    let mut unfinished = HashSet::new();
    for action in actions.into_iter().filter(|it| !matches!(it.outcome, Outcome::Refused(_))) {
        match &*action.verb {
            Action::COPY => _ = unfinished.insert(action.database.clone()),
            "drop" if action.time <= empty[&action.database] => _ = unfinished.remove(&action.database),
            _ => {}
        }
    }
    Ok(unfinished)
}

/// One of two files with the same number may undo the other. Those that have been applied can't be renamed, and stay steps.
fn ensure_numbers_differ(steps: &[Step], ledgers: &[(&Name, &Ledger)]) -> anyhow::Result<()> {
    for [Step { name: first, .. }, Step { name: second, .. }] in steps.array_windows() {
        let has_both =
            |(_, ledger): &(_, &Ledger)| ledger.0.contains_key(first) && ledger.0.contains_key(second);
        ensure!(
            Rank::of(first).compare(&Rank::of(second)) != Some(Ordering::Equal)
                || ledgers.iter().any(has_both),
            "no number sets {first} and {second} apart; give each step its own, and end a file that undoes one in .down.sql"
        );
    }
    Ok(())
}

/// If a record stops short of the folder's first step, steps may be missing in between. These are the databases beside
/// it, outside the pattern, that have come the same way and gone on to that step.
fn neighbours(
    admin: &Admin,
    read: &[(&Name, &Ledger)],
    steps: &[Step],
) -> anyhow::Result<Vec<(Name, Ledger)>> {
    let has_first = |ledger: &Ledger| ledger.0.get(&steps[0].name) == Some(&steps[0].hash);
    let short = read.iter().find(|(_, ledger)| !ledger.0.is_empty());
    let Some((name, own)) = short.filter(|_| !read.iter().any(|(_, ledger)| has_first(ledger))) else {
        return Ok(Vec::new());
    };
    let beside: Pattern = format!("{}*", name.as_str().trim_end_matches(|c| c != '/')).parse()?;
    let known = HashSet::<_>::from_iter(read.iter().map(|(name, _)| *name));
    let names =
        Vec::from_iter(beside.list(admin)?.into_iter().map(|it| it.name).filter(|it| !known.contains(it)));
    let is_ahead =
        |other: &Ledger| has_first(other) && own.0.iter().all(|(step, hash)| other.0.get(step) == Some(hash));
    let ledgers = survey::collect(&names, |name| Ledger::read(name).ok().filter(is_ahead));
    Ok(names.into_iter().zip(ledgers).filter_map(|(name, ledger)| Some((name, ledger?))).collect())
}
