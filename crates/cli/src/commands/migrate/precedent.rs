//! Settling what a folder leaves in doubt by what has been applied.
//!
//! A file that a database has had can be neither changed nor renamed. So the others get it as it is, and in the same place.

use std::cmp::Ordering;
use std::collections::{HashMap, HashSet};

use anyhow::bail;

use super::folder::Step;
use super::ledger::{Ledger, ensure_later};
use super::naming::{Rank, flyway_kind, former_order};

/// Fails if the order is still in doubt.
pub fn follow(steps: &mut [Step], ledgers: &[&Ledger]) -> anyhow::Result<()> {
    let places = places(steps, ledgers);
    let by_numbers = HashMap::from_iter(steps.iter().map(|step| step.name.clone()).zip(0..));
    if open_doubt(steps, &HashMap::new()).is_some() || swapped(steps, ledgers, &by_numbers).is_some() {
        steps.sort_by_key(|step| places.get(&step.name).copied().unwrap_or(usize::MAX));
        if let Some(doubt) = open_doubt(steps, &places) {
            bail!(doubt);
        }
        if let Some([first, second]) = swapped(steps, ledgers, &places) {
            bail!(
                "the databases have not all had {first} and {second} in one order; move out the one that is not numbered as the rest are"
            );
        }
        if let (had, [next, ..]) = steps.split_at(places.len()) {
            ensure_later(next, had.iter().map(|step| &step.name))?;
        }
    }
    for step in steps {
        step.flaw.take_if(|_| ledgers.iter().any(|ledger| ledger.0.get(&step.name) == Some(&step.hash)));
    }
    Ok(())
}

/// Two steps that one database has had against these places, while another has yet to take one of them.
fn swapped<'a>(
    steps: &[Step],
    ledgers: &[&'a Ledger],
    places: &HashMap<String, usize>,
) -> Option<[&'a String; 2]> {
    let matters = |pair: &&[&String; 2]| {
        matches!(pair.map(|name| places.get(name)), [Some(a), Some(b)] if a > b)
            && ledgers.iter().any(|ledger| !pair.iter().all(|name| ledger.0.contains_key(*name)))
    };
    trusted(steps, ledgers).into_iter().find_map(|it| order(steps, it).array_windows().find(matters).copied())
}

/// The places of steps in the record that has most of them.
fn places(steps: &[Step], ledgers: &[&Ledger]) -> HashMap<String, usize> {
    let count = |ledger: &Ledger| steps.iter().filter(|it| ledger.0.get(&it.name) == Some(&it.hash)).count();
    let fullest = trusted(steps, ledgers)
        .into_iter()
        .max_by_key(|ledger| count(ledger))
        .filter(|ledger| count(ledger) > 0);
    let place =
        |step: &Step| Some((step.name.clone(), fullest?.1.iter().position(|name| *name == step.name)?));
    steps.iter().filter_map(place).collect()
}

/// The records whose order some release could have given. A tenant can write its own.
fn trusted<'a>(steps: &[Step], ledgers: &[&'a Ledger]) -> Vec<&'a Ledger> {
    let ranks = HashMap::<_, _>::from_iter(steps.iter().map(|step| (&step.name, Rank::of(&step.name))));
    let is_in_order = |ledger: &&Ledger| {
        let mut last = HashMap::new();
        order(steps, ledger).into_iter().all(|name| {
            let rank = &ranks[name];
            last.insert((&rank.series, rank.is_numbered()), name).is_none_or(|earlier: &String| {
                rank.compare(&ranks[earlier]) != Some(Ordering::Less)
                    || doubt(name, earlier).is_some()
                    || former_order(earlier) <= former_order(name)
            })
        })
    };
    ledgers.iter().copied().filter(is_in_order).collect()
}

/// The folder's steps as a record has them.
fn order<'a>(steps: &[Step], ledger: &'a Ledger) -> Vec<&'a String> {
    let names = HashSet::<_>::from_iter(steps.iter().map(|step| &step.name));
    ledger.1.iter().filter(|name| names.contains(name)).collect()
}

fn open_doubt(steps: &[Step], places: &HashMap<String, usize>) -> Option<String> {
    let is_open = |pair: &&[Step; 2]| !pair.iter().all(|step| places.contains_key(&step.name));
    steps.array_windows().filter(is_open).find_map(|[first, second]| {
        // A new step follows all that have been applied, and need only fit those that are numbered as it is.
        let rank = Rank::of(&second.name);
        let is_alike =
            |it: &&Step| places.contains_key(&it.name) && Rank::of(&it.name).compare(&rank).is_some();
        let alike =
            steps.iter().rfind(is_alike).filter(|_| places.contains_key(&first.name) && !is_alike(&first));
        doubt(&alike.unwrap_or(first).name, &second.name)
    })
}

fn doubt(first: &str, second: &str) -> Option<String> {
    let (early, late) = (Rank::of(first), Rank::of(second));
    if early.compare(&late).is_none() {
        Some(format!(
            "{first} and {second} are not numbered in the same way, so their order is unknown; number both alike, or move \
             out what is not a step"
        ))
    } else if late.may_tie_with(&early) {
        Some(format!(
            "no number sets {first} and {second} apart; give each step its own, and end a file that undoes one in .down.sql"
        ))
    } else if flyway_kind(first).is_none() && early.may_be_dated_after(&late) {
        Some(format!(
            "{first} comes before {second} by its number, but perhaps not by its date; write both dates alike, year first"
        ))
    } else {
        None
    }
}
