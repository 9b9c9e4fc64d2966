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
    let kin = kin(admin, &read, steps)?;
    let neighbours = ahead(&kin, &read, steps);
    let (last, mut deleted) = (Rank::of(&steps[steps.len() - 1].name), BTreeMap::new());
    let all = Vec::from_iter(read.into_iter().chain(neighbours));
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
    deleted.extend(deleted_of_all(&kin, &all, steps));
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

fn has(ledger: &Ledger, step: &Step) -> bool {
    ledger.0.get(&step.name) == Some(&step.hash)
}

/// If a database has steps to take, these are the ones beside it, outside the pattern, that have had the folder's first.
fn kin(admin: &Admin, read: &[(&Name, &Ledger)], steps: &[Step]) -> anyhow::Result<Vec<(Name, Ledger)>> {
    let behind = read.iter().filter(|(_, ledger)| !has(ledger, &steps[steps.len() - 1]));
    let Some((name, _)) = behind.min_by_key(|(_, ledger)| ledger.0.is_empty()) else { return Ok(Vec::new()) };
    let names = beside(admin, name, read.iter().map(|(name, _)| *name))?;
    let ledgers = survey::collect(&names, |name| Ledger::read(name).ok().filter(|it| has(it, &steps[0])));
    Ok(names.into_iter().zip(ledgers).filter_map(|(name, ledger)| Some((name, ledger?))).collect())
}

/// If a record stops short of the folder's first step, steps may be missing in between. These have come the same way.
fn ahead<'a>(
    kin: &'a [(Name, Ledger)],
    read: &[(&Name, &Ledger)],
    steps: &[Step],
) -> Vec<(&'a Name, &'a Ledger)> {
    let short = read.iter().find(|(_, ledger)| !ledger.0.is_empty());
    let Some((_, own)) = short.filter(|_| !read.iter().any(|(_, ledger)| has(ledger, &steps[0]))) else {
        return Vec::new();
    };
    let is_ahead = |other: &Ledger| own.0.iter().all(|(step, hash)| other.0.get(step) == Some(hash));
    kin.iter().filter(|(_, ledger)| is_ahead(ledger)).map(|(name, ledger)| (name, ledger)).collect()
}

/// The deleted steps before one of the folder's that several of these have had, and that none has gone past without.
fn deleted_of_all(
    kin: &[(Name, Ledger)],
    own: &[(&Name, &Ledger)],
    steps: &[Step],
) -> BTreeMap<String, Name> {
    let mut deleted = BTreeMap::new();
    for (name, ledger) in kin {
        deleted.extend(ledger.deleted(steps).map(|step| (step.clone(), name.clone())));
    }
    deleted.retain(|step: &String, _| {
        let rank = Rank::of(step);
        let next = steps.iter().find(|it| rank.compare(&Rank::of(&it.name)) == Some(Ordering::Less));
        let (with, without): (Vec<_>, Vec<_>) =
            kin.iter().partition(|(_, ledger)| ledger.0.contains_key(step));
        let has_passed =
            |next| own.iter().any(|(_, ledger)| has(ledger, next) && !ledger.0.contains_key(step));
        next.is_some_and(|next| {
            with.len() > 1 && !has_passed(next) && !without.iter().any(|(_, ledger)| has(ledger, next))
        })
    });
    deleted
}
