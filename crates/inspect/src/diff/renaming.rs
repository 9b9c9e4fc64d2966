//! Telling a renamed column from one that was dropped while another was added.
//!
//! Two versions can't tell, so a column counts as renamed only with proof. Without it the column is shown as dropped and another
//! as added, which is true of the two versions however they came about.
//!
//! The table is followed through the schemas between them, and every commit on the
//! way must show what became of each column. The schema's cookie proves nothing: a restore raises it as a renaming does.

use std::collections::HashSet;
use std::ops::ControlFlow;

use pagefold_client::{At, Inspector};
use pagefold_format::Version;
use pagefold_format::search::Datum;

use super::{Diff, TableDiff};
use crate::reader::Reader;
use crate::schema::Schema;
use crate::{Error, Row, Table};

/// A renamed column's indexes in two versions of its table.
pub(super) type Renaming = [usize; 2];

/// The columns that have another name in the second of two versions, which may be the earlier one.
pub(super) fn find(inspector: &Inspector, ends: [(Version, &Table); 2]) -> Vec<Renaming> {
    // A version between the two may be damaged.
    prove(inspector, ends).ok().flatten().unwrap_or_default()
}

/// `None` if any commit between the two leaves a doubt.
fn prove(inspector: &Inspector, mut ends: [(Version, &Table); 2]) -> Result<Option<Vec<Renaming>>, Error> {
    let is_backwards = ends[0].0 > ends[1].0;
    ends.sort_by_key(|(version, _)| *version);
    let [(oldest, first), (newest, last)] = ends;
    let lost = lacking(first, last);
    // Each new name's index in the version that the walk has reached, and in the last.
    let mut followed: Vec<Renaming> = lacking(last, first).into_iter().map(|at| [at, at]).collect();
    if lost.is_empty() || followed.is_empty() {
        return Ok(None);
    }
    let mut reader = Reader::open(inspector.duplicate(), newest)?;
    let gaps = reader.inspector.gaps()?;
    let (mut later, mut later_since, mut version) = (last.clone(), newest, newest);
    let mut later_names = HashSet::new();
    loop {
        reader.reopen(version)?;
        let schema = Schema::read(&mut reader)?;
        // No version in a gap can be read.
        let gap = gaps.iter().rfind(|gap| gap.resumes <= version);
        let since = reader.unchanged_since().max(gap.map_or(oldest, |gap| gap.resumes));
        // A table that is being rebuilt may be absent for a while.
        if let Some(table) = schema.table(&last.name)? {
            // A name that goes and comes back may be the same column, restored, or another.
            later_names.extend(later.column_names().map(str::to_ascii_lowercase));
            let comes_back = |at: &usize| later_names.contains(&table.columns[*at].name.to_ascii_lowercase());
            if lacking(&table, &later).iter().any(comes_back) {
                return Ok(None);
            }
            let Some(renamed) = in_one_step(inspector, [(version, &table), (later_since, &later)])? else {
                return Ok(None);
            };
            let earlier =
                |at: usize| table.index_of(&later.columns[at].name).or(renamed.contains(&at).then_some(at));
            followed = followed.into_iter().filter_map(|[at, end]| Some([earlier(at)?, end])).collect();
            (later, later_since) = (table, since);
        }
        if since <= oldest {
            break;
        }
        version = gap.filter(|gap| gap.resumes == since).map_or(Version(since.0 - 1), |gap| gap.after);
        version = version.max(oldest);
    }
    followed.retain(|[at, _]| lost.contains(at));
    let in_order = |[old, new]: Renaming| if is_backwards { [new, old] } else { [old, new] };
    Ok(Some(followed.into_iter().map(in_order).collect()))
}

/// The indexes of the columns that were renamed between two versions with no other definition between them.
///
/// Columns may have been dropped, or else renamed and added. A renamed one must keep all its values, and have one to keep.
/// An added one must hold only its default, or a restore may have brought it back. Anything else gives `None`.
fn in_one_step(
    inspector: &Inspector,
    [(from, old), (to, new)]: [(Version, &Table); 2],
) -> Result<Option<Vec<usize>>, Error> {
    let (renamed, mut added) = (lacking(old, new), lacking(new, old));
    if added.is_empty() {
        return Ok(Some(Vec::new()));
    }
    if !renamed.iter().all(|at| added.contains(at) && old.columns[*at].default == new.columns[*at].default) {
        return Ok(None);
    }
    added.retain(|at| !renamed.contains(at));
    let mut step =
        Diff::of_pages(inspector.duplicate(), At::Version(from), At::Version(to), Some(&new.name))?;
    // A column that has just been added would hold these too.
    let has_value =
        |row: &Row, at: usize| ![&Datum::Null, &old.columns[at].default].contains(&&row.values[at]);
    let only_if = |goes_on| Ok(if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) });

    let pairs: Vec<_> = renamed.iter().map(|at| [*at, *at]).collect();
    let mut is_plain = true;
    step.rows(&TableDiff::new(Some(old.clone()), Some(new.clone()), &pairs), |change| {
        let is_kept = |at: &usize| match (&change.before, &change.after) {
            (Some(before), Some(after)) => before.values[*at] == after.values[*at],
            (Some(deleted), None) => !has_value(deleted, *at),
            (None, _) => true,
        };
        let is_unset =
            |at: &usize| change.after.as_ref().is_none_or(|row| row.values[*at] == new.columns[*at].default);
        is_plain &= renamed.iter().all(is_kept) && added.iter().all(is_unset);
        only_if(is_plain)
    })?;
    if !is_plain {
        return Ok(None);
    }

    let mut unproven = renamed.clone();
    step.rows(&TableDiff::new(Some(old.clone()), None, &[]), |change| {
        unproven.retain(|at| !change.before.as_ref().is_some_and(|row| has_value(row, *at)));
        only_if(!unproven.is_empty())
    })?;
    Ok(unproven.is_empty().then_some(renamed))
}

/// The indexes of a table's columns whose names the other does not have.
fn lacking(table: &Table, other: &Table) -> Vec<usize> {
    (0..table.columns.len()).filter(|at| other.index_of(&table.columns[*at].name).is_none()).collect()
}
