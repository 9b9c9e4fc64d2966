//! Telling a renamed column from one that was dropped while another was added.
//!
//! Two versions can't tell, so the table is followed through the schemas between them. A new name in an old place is a
//! renaming only if the commit that brought it left the column's values there, or changed nothing else in the schema.
//! `DROP COLUMN` takes them out of every row.

use std::ops::ControlFlow;

use pagefold_client::{At, Inspector};
use pagefold_format::header::schema_cookie;
use pagefold_format::search::Datum;
use pagefold_format::tree::Pages;
use pagefold_format::{PageNo, PageSet, Version};

use super::{Diff, TableDiff};
use crate::reader::{Cells, Reader};
use crate::schema::Schema;
use crate::{Error, Table};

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
    // To drop and add takes two changes of the schema. After only one, whatever was written is an update.
    let [first, second] = step.sides.each_mut().map(|side| side.reader.page(PageNo::FIRST));
    let is_sole_change = schema_cookie(&first?).map(|it| it.wrapping_add(1)) == schema_cookie(&second?);
    for (side, table) in step.sides.iter_mut().zip([old, new]) {
        // An empty table shows nothing, and may be about to be filled from another.
        if !is_sole_change && Cells::new(Some(table.root), PageSet::new()).next(&mut side.reader)?.is_none() {
            return Ok(Vec::new());
        }
    }

    // As their default, this shows which rows store nothing for the columns.
    let unstored = Datum::Blob(b"\0no value is stored\0".to_vec());
    let [before, after] = [old, new].map(|table| {
        let mut table = table.clone();
        renamed.iter().for_each(|at| table.columns[*at].default = unstored.clone());
        Some(table)
    });
    let table = TableDiff::new(before, after, &renamed.iter().map(|at| [*at, *at]).collect::<Vec<_>>());
    step.rows(&table, |change| {
        if let (Some(before), Some(after)) = (change.before, change.after) {
            renamed.retain(|at| match [&before, &after].map(|row| &row.values[*at]) {
                [was, is] if was == is => true,
                [_, is] if *is == unstored => false,
                [was, is] => is_sole_change || (*was == unstored && *is == old.columns[*at].default),
            });
        }
        Ok(if renamed.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    Ok(renamed)
}

/// The indexes of a table's columns whose names the other does not have.
fn lacking(table: &Table, other: &Table) -> Vec<usize> {
    (0..table.columns.len()).filter(|at| other.index_of(&table.columns[*at].name).is_none()).collect()
}
