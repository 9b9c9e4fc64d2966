//! Where each database stands, by the folder, its own record and those of the others.
//!
//! Once a step's file is deleted, only other databases' records show that one which was restored to before it lacks it.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashSet};
use std::path::Path;

use anyhow::anyhow;
use pagefold_client::{Action, Admin, LogPart, Name, Outcome};
use pagefold_format::Timestamp;

use super::folder::{self, Step};
use super::ledger::Ledger;
use super::naming::Rank;
use super::{precedent, relatives};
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

/// The records of the pattern's databases, and of their relatives.
pub struct Records<'n> {
    names: &'n [Name],
    ledgers: Vec<anyhow::Result<Ledger>>,
    relatives: Vec<(Name, Ledger)>,
}

impl<'n> Records<'n> {
    /// Reads them, and settles by them what the folder leaves in doubt.
    pub fn consult(admin: &Admin, names: &'n [Name], steps: &mut [Step]) -> anyhow::Result<Self> {
        let mut records =
            Self { names, ledgers: survey::collect(names, Ledger::read), relatives: Vec::new() };
        records.relatives = relatives::read(admin, &records.own(), steps)?;
        let all = records.ledgers.iter().flatten().chain(records.relatives.iter().map(|(_, it)| it));
        precedent::follow(steps, &Vec::from_iter(all))?;
        Ok(records)
    }

    fn own(&self) -> Vec<(&Name, &Ledger)> {
        self.names
            .iter()
            .zip(&self.ledgers)
            .filter_map(|(name, it)| Some((name, it.as_ref().ok()?)))
            .collect()
    }

    pub fn judge<'a>(
        self,
        admin: &Admin,
        dir: &Path,
        steps: &'a [Step],
    ) -> anyhow::Result<Vec<Surveyed<'a>>> {
        let unfinished = unfinished(admin, &self.own())?;
        let within = deleted(self.own().into_iter(), dir, steps);
        let beside = deleted(self.relatives.iter().map(|(name, ledger)| (name, ledger)), dir, steps);
        let judge = |name, ledger: Ledger| {
            if unfinished.contains(name) {
                let why = "it is empty, since a `create --from` or an `import` has not finished; run that again, or drop it";
                return (ledger, Readiness::Unfit(anyhow!(why)));
            }
            // A relative may have come another way, as by a trial.
            let is_ahead = |step: &str| {
                let rank = Rank::of(step);
                !ledger.has(&steps[steps.len() - 1])
                    && !ledger.0.keys().any(|had| Rank::of(had).compare(&rank) == Some(Ordering::Greater))
            };
            let lacks = |(step, _): &(&String, &Name)| !ledger.0.contains_key(*step);
            let lacking =
                within.iter().find(lacks).or_else(|| beside.iter().filter(lacks).find(|it| is_ahead(it.0)));
            let readiness = match (ledger.pending(steps), lacking) {
                (Err(misfit), _) => Readiness::Misfit(misfit),
                (_, Some((step, other))) => Readiness::Unfit(anyhow!(
                    "it lacks {step}, which {other} has had; put that file back in the folder, or an empty \
                     {step}{} if the others are to go without it",
                    folder::SKIP
                )),
                (Ok(pending), None) => Readiness::Due(pending),
            };
            (ledger, readiness)
        };
        Ok(self.names.iter().zip(self.ledgers).map(|(name, it)| it.map(|it| judge(name, it))).collect())
    }
}

/// The steps that these have had and the folder does not account for, each with one that has had it.
fn deleted<'a>(
    records: impl Iterator<Item = (&'a Name, &'a Ledger)>,
    dir: &Path,
    steps: &[Step],
) -> BTreeMap<String, Name> {
    let (last, mut deleted) = (Rank::of(&steps[steps.len() - 1].name), BTreeMap::new());
    for (name, ledger) in records {
        deleted.extend(ledger.deleted(steps).map(|step| (step.clone(), name.clone())));
    }
    // A later one is of a newer folder, as after a canary.
    deleted.retain(|step, _| Rank::of(step).compare(&last).is_none_or(Ordering::is_lt));
    deleted.retain(|step, _| !folder::is_marked(&dir.join(step), folder::SKIP));
    deleted
}

/// The databases that were made for a copy, and have never been written.
fn unfinished(admin: &Admin, read: &[(&Name, &Ledger)]) -> anyhow::Result<HashSet<Name>> {
    let new = Vec::from_iter(
        read.iter().filter(|(_, ledger)| ledger.0.is_empty()).map(|(name, _)| (*name).clone()),
    );
    unfinished_among(admin, &new)
}

/// The same among any.
pub fn unfinished_among(admin: &Admin, names: &[Name]) -> anyhow::Result<HashSet<Name>> {
    let mut empty = BTreeMap::new();
    for info in survey::collect(names, |name| admin.info(name.as_str())) {
        match info {
            // A recovery adds a version that changes nothing.
            Ok(info) if info.head.shape.page_count == 0 => {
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
