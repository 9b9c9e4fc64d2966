//! Where each database stands, by the folder, its own record and those of the others.
//!
//! Once a step's file is deleted, only other databases' records show that one which was restored to before it lacks it.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashSet};

use anyhow::anyhow;
use pagefold_client::{Action, Admin, LogPart, Name, Outcome};
use pagefold_format::{Timestamp, Version};

use super::folder::Step;
use super::ledger::Ledger;
use super::naming::Rank;
use super::precedent;
use crate::pattern::Pattern;
use crate::{output, survey};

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

/// Reads the databases' records, and settles by them what the folder leaves in doubt.
pub fn consult(
    admin: &Admin,
    names: &[Name],
    steps: &mut [Step],
) -> anyhow::Result<Vec<anyhow::Result<Ledger>>> {
    let ledgers = survey::collect(names, Ledger::read);
    let mut read = Vec::from_iter(ledgers.iter().flatten());
    // If those beside them can't be listed, the doubt stays, and is the better thing to report.
    let others = names.first().filter(|_| precedent::is_lacking(steps, &read));
    let others = others.and_then(|name| beside(admin, name, names.iter()).ok()).unwrap_or_default();
    let others = survey::collect(&others, Ledger::read);
    read.extend(others.iter().flatten());
    precedent::follow(steps, &read)?;
    Ok(ledgers)
}

pub fn survey<'a>(
    admin: &Admin,
    names: &[Name],
    ledgers: Vec<anyhow::Result<Ledger>>,
    steps: &'a [Step],
) -> anyhow::Result<Vec<Surveyed<'a>>> {
    let read =
        Vec::from_iter(names.iter().zip(&ledgers).filter_map(|(name, it)| Some((name, it.as_ref().ok()?))));
    let unfinished = unfinished(admin, &read)?;
    let neighbours = neighbours(admin, &read, steps)?;
    let (last, mut deleted) = (Rank::of(&steps[steps.len() - 1].name), BTreeMap::new());
    let all = Vec::from_iter(read.into_iter().chain(neighbours.iter().map(|(name, ledger)| (name, ledger))));
    for &(name, ledger) in &all {
        deleted.extend(ledger.deleted(steps).map(|step| (step.clone(), name.clone())));
    }
    // A later one is of a newer folder, as after a canary.
    deleted.retain(|step, _| Rank::of(step).compare(&last).is_none_or(Ordering::is_lt));
    deleted.retain(|step, name| {
        let is_own = is_one_databases_own(step, steps, &all);
        if is_own {
            output::warn(&[format!(
                "only {name} has had {step}; if the others need it too, put that file in the folder"
            )]);
        }
        !is_own
    });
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

/// Whether just one database has had a step, after some of the folder's, while several that were migrated too have not.
fn is_one_databases_own(step: &str, steps: &[Step], all: &[(&Name, &Ledger)]) -> bool {
    let migrated = all.iter().map(|(_, ledger)| *ledger).filter(|ledger| !ledger.0.is_empty());
    let (with, without): (Vec<_>, Vec<_>) = migrated.partition(|ledger| ledger.0.contains_key(step));
    let [only] = with[..] else { return false };
    let mut before = only.1.iter().take_while(|name| *name != step);
    without.len() > 1 && before.any(|name| steps.iter().any(|it| it.name == *name))
}

/// The databases whose names are as this one's up to its last slash, but for those that are known.
fn beside<'a>(
    admin: &Admin,
    name: &Name,
    known: impl Iterator<Item = &'a Name>,
) -> anyhow::Result<Vec<Name>> {
    let pattern: Pattern = format!("{}*", name.as_str().trim_end_matches(|c| c != '/')).parse()?;
    let known = HashSet::<_>::from_iter(known);
    Ok(pattern.list(admin)?.into_iter().map(|it| it.name).filter(|it| !known.contains(it)).collect())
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
    let names = beside(admin, name, read.iter().map(|(name, _)| *name))?;
    let is_ahead =
        |other: &Ledger| has_first(other) && own.0.iter().all(|(step, hash)| other.0.get(step) == Some(hash));
    let ledgers = survey::collect(&names, |name| Ledger::read(name).ok().filter(is_ahead));
    Ok(names.into_iter().zip(ledgers).filter_map(|(name, ledger)| Some((name, ledger?))).collect())
}
