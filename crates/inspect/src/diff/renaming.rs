//! Telling a renamed column from one that was dropped while another was added.
//!
//! Two versions can't tell, so the table is followed through the schemas between them. A new name in an old place is a
//! renaming only if the commit that brought it left all the column's values there, and there was one to leave.
//! `DROP COLUMN` takes them out of every row. The schema's cookie proves nothing: a restore raises it as a renaming does.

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
pub(super) fn find(inspector: &Inspector, mut ends: [(Version, &Table); 2]) -> Result<Vec<Renaming>, Error> {
    let is_backwards = ends[0].0 > ends[1].0;
    ends.sort_by_key(|(version, _)| *version);
    let [(oldest, first), (newest, last)] = ends;
    let lost = lacking(first, last);
    // Each new name's index in the version that the walk has reached, and in the last.
    let mut followed: Vec<Renaming> = lacking(last, first).into_iter().map(|at| [at, at]).collect();
    if lost.is_empty() || followed.is_empty() {
        return Ok(Vec::new());
    }
    let mut reader = Reader::open(inspector.duplicate(), newest)?;
    let gaps = reader.inspector.gaps()?;
    let (mut later, mut later_since, mut version) = (last.clone(), newest, newest);
    while !followed.is_empty() {
        reader.reopen(version)?;
        let schema = Schema::read(&mut reader)?;
        // No version in a gap can be read.
        let gap = gaps.iter().rfind(|gap| gap.resumes <= version);
        let since = reader.unchanged_since().max(gap.map_or(oldest, |gap| gap.resumes));
        // A table that is being rebuilt may be absent for a while.
        if let Some(table) = schema.table(&last.name)? {
            let renamed = in_one_step(inspector, [(version, &table), (later_since, &later)])?;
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
    Ok(followed.into_iter().map(|[old, new]| if is_backwards { [new, old] } else { [old, new] }).collect())
}

/// The indexes of the columns that were renamed between two versions with no other definition between them.
fn in_one_step(
    inspector: &Inspector,
    [(from, old), (to, new)]: [(Version, &Table); 2],
) -> Result<Vec<usize>, Error> {
    if old.sql == new.sql || old.columns.len() > new.columns.len() {
        return Ok(Vec::new());
    }
    let (lost, gained) = (lacking(old, new), lacking(new, old));
    let is_alike = |at: &usize| gained.contains(at) && old.columns[*at].default == new.columns[*at].default;
    let mut renamed: Vec<_> = lost.into_iter().filter(is_alike).collect();
    if renamed.is_empty() {
        return Ok(renamed);
    }
    let mut step =
        Diff::of_pages(inspector.duplicate(), At::Version(from), At::Version(to), Some(&new.name))?;
    // A column that has just been added would hold these too.
    let has_value =
        |row: &Row, at: usize| ![&Datum::Null, &old.columns[at].default].contains(&&row.values[at]);
    let while_any =
        |left: &[usize]| Ok(if left.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) });

    let pairs: Vec<_> = renamed.iter().map(|at| [*at, *at]).collect();
    step.rows(&TableDiff::new(Some(old.clone()), Some(new.clone()), &pairs), |change| {
        match (&change.before, &change.after) {
            (Some(before), Some(after)) => renamed.retain(|at| before.values[*at] == after.values[*at]),
            (Some(deleted), None) => renamed.retain(|at| !has_value(deleted, *at)),
            (None, _) => {}
        }
        while_any(&renamed)
    })?;

    let mut unproven = renamed.clone();
    step.rows(&TableDiff::new(Some(old.clone()), None, &[]), |change| {
        unproven.retain(|at| !change.before.as_ref().is_some_and(|row| has_value(row, *at)));
        while_any(&unproven)
    })?;
    renamed.retain(|at| !unproven.contains(at));
    Ok(renamed)
}

/// The indexes of a table's columns whose names the other does not have.
fn lacking(table: &Table, other: &Table) -> Vec<usize> {
    (0..table.columns.len()).filter(|at| other.index_of(&table.columns[*at].name).is_none()).collect()
}
