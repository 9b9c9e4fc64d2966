//! Retiring a cell's pack store.
//!
//! Once it is closed and its databases have moved, only what nobody writes is left: dropped databases, signposts, fences, marks and
//! the log of actions. That is copied to another cell, which the operator can then name for the same commit groups.
//! The pack store itself passes on what comes later, such as the rest of a large commit that was under way.

pub mod copy_notes;
mod late_copies;
mod turn;

use std::collections::BTreeSet;
use std::sync::OnceLock;

use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_access::{Access, Grant};
use pagefold_history::{Archive, Folder};
use pagefold_protocol::storage::Retirement;
use pagefold_protocol::{ProtocolVersion, Refusal};
use pagefold_store::gauge::{ABOUT_THE_BUCKET, ASK_EVERY, CLOSED, note_successor};
use pagefold_store::space::LEFT_BY_COMMITS;
use pagefold_store::{PackError, PackStore};

pub use self::copy_notes::CopyNotes;
use self::late_copies::unneeded;
pub use self::late_copies::{delete_late_copies, keep_deleting_late_copies};
use self::turn::Turn;
use crate::access::authorization::denied;
use crate::commit_store::groups::Groups;
use crate::commit_store::keys::{Key, Upgrade};
use crate::naming::counts::Counting;
use crate::provenance::sole_use::has;

const PARALLEL_COPIES: usize = 8;
/// The folder of the lists of what a cancelled retirement may have left in a successor.
const COPIED: &str = "copied";

pub async fn take_step(
    archive: &Archive,
    groups: &Groups,
    grant: &Grant,
    step: Retirement,
    counting: Counting,
    upgrade: &Upgrade,
) -> Result<(), Refusal> {
    if !grant.databases.is_everything() || grant.access < Access::Admin {
        return Err(denied("retiring a cell needs an admin's token for all databases, *"));
    }
    let (first, Retirement::Close { cell, .. } | Retirement::Copy { cell, .. } | Retirement::Reopen(cell)) =
        (groups.first(), step);
    // A cancel gives the number of retirements that had succeeded when it was asked for, so it undoes no later one.
    let finished = Key::<u64>::new(&first.records, format!("retirements/{cell}"));
    if let Counting::Given(None) = counting {
        return Err(Refusal::Recount(finished.get().await?.unwrap_or(0)));
    }
    let turn = Turn::new(groups.first());
    let work = async {
        let count = finished.get().await?.unwrap_or(0);
        if matches!(counting, Counting::Given(given) if given != Some(count)) {
            return Err(Refusal::Invalid(format!(
                "cell {cell} has been retired since this command began; run it again to undo that"
            )));
        }
        let is_noted = archive.pack_store().may_put_late() && upgrade.is_complete(ProtocolVersion::V8);
        carry_out(archive, groups, step, &turn, is_noted.then_some(CopyNotes { first: &first, archive }))
            .await?;
        if matches!(step, Retirement::Copy { .. }) {
            finished.set(Some(&(count + 1))).await?;
        }
        Ok(())
    };
    turn.run(step, work.boxed()).await
}

async fn carry_out(
    archive: &Archive,
    groups: &Groups,
    step: Retirement,
    turn: &Turn,
    notes: Option<CopyNotes<'_>>,
) -> Result<(), Refusal> {
    let store = archive.pack_store();
    let store_of = |cell: u16| {
        let why = || format!("cell {cell} is not one of several; this cluster has {}", store.cell_count());
        store.cell(cell.into()).ok_or_else(|| Refusal::Invalid(why()))
    };
    if let Retirement::Close { cell, into } | Retirement::Copy { cell, into } = step
        && (cell == into || has(store_of(into)?, CLOSED).await.map_err(later)?)
    {
        return Err(Refusal::Invalid(format!("cell {into} can't both be retired and take another's place")));
    }
    let is_of = |cell: u16| {
        move |name: &str| {
            let id = name.rsplit('/').skip(1).filter_map(|part| part.parse().ok()).last();
            id.is_some_and(|id| store.cell_of_group(groups.number_of(id)) == usize::from(cell))
        }
    };
    let cells = match step {
        Retirement::Close { cell, into } | Retirement::Copy { cell, into } => vec![cell, into],
        Retirement::Reopen(cell) => vec![cell],
    };
    for cell in &cells {
        store_of(*cell)?;
        check_mark(store, (*cell).into()).await.map_err(later)?;
    }
    match step {
        Retirement::Close { cell, into } => {
            check_other_retirements(store, cell.into(), into.into()).await?;
            delete_copies(archive, store_of(cell)?, is_of(cell), Some(into.into())).await.map_err(later)?;
            let group = store.group_in(into.into()).expect("every cell has a group");
            note_successor(store_of(cell)?, group).await.map_err(later)?;
            store_of(cell)?.put(CLOSED, group.to_string().into()).await.map_err(later)?;
            tokio::time::sleep(ASK_EVERY).await;
            Ok(())
        }
        Retirement::Copy { cell, into } if successor_of(store, cell.into()).await? != Some(into.into()) => {
            Err(cancelled(cell))
        }
        Retirement::Copy { cell, into } => {
            // The second pass has nothing to do, unless the first has listed a bare mount point for a cell.
            for _ in 0..2 {
                copy(store, [cell, into].map(Into::into), store_of(cell)?, store_of(into)?, turn, notes)
                    .await?;
            }
            // Once the two are one cell, nobody would look for checkpoints without them.
            Folder::complete_signposts(store, &[cell.into(), into.into()])
                .await
                .map_err(crate::request::refusal::of)
        }
        Retirement::Reopen(cell) => {
            let unanswered = if let Some(notes) = notes { notes.objects().await? } else { Vec::new() };
            reopen(store_of(cell)?, is_of(cell), unanswered).await.map_err(later)?;
            delete_copies(archive, store_of(cell)?, is_of(cell), None).await.map_err(|error| {
                Refusal::Unavailable(format!(
                    "cell {cell} takes new data again, but its successor still has copies; run this again once that \
                     answers: {error}"
                ))
            })
        }
    }?;
    if turn.is_cancelled() && !matches!(step, Retirement::Reopen(_)) {
        return Err(cancelled(cells[0]));
    }
    for cell in cells {
        check_mark(store, cell.into()).await.map_err(later)?;
    }
    Ok(())
}

/// Fails if what this server has for a cell is another store than the cluster's, such as a bare mount point, or if
/// this server has only a copy of that cluster's commit store.
async fn check_mark(store: &dyn PackStore, cell: usize) -> Result<(), PackError> {
    let group = store.group_in(cell).expect("every cell has a group");
    store.check_writable(group).await
}

async fn successor_of(store: &dyn PackStore, cell: usize) -> Result<Option<usize>, Refusal> {
    let own = store.cell(cell).ok_or(Refusal::Later(format!("cell {cell} can't be opened")))?;
    let text = match own.get(CLOSED).await {
        Err(PackError::Missing(_)) => return Ok(None),
        text => text.map_err(later)?,
    };
    Ok(String::from_utf8_lossy(&text).parse().ok().map(|group| store.cell_of_group(group)))
}

/// A cell's copies must be in its one successor alone, or no delete and no cancelling would reach them all.
async fn check_other_retirements(store: &dyn PackStore, cell: usize, into: usize) -> Result<(), Refusal> {
    for other in 0..store.cell_count() {
        let Some(successor) = successor_of(store, other).await? else { continue };
        if successor == cell || other == cell && successor != into {
            return Err(Refusal::Invalid(format!(
                "cell {other} is being retired into cell {successor}; finish that with its restarts, or undo it with --cancel"
            )));
        }
    }
    Ok(())
}

/// Opens a cell again, which must not need its successor. It first lists what that may have copies of, since no later
/// delete reaches those.
async fn reopen(
    cell: &dyn PackStore,
    is_its_own: impl Fn(&str) -> bool,
    unanswered: Vec<String>,
) -> Result<(), PackError> {
    let successor = match cell.get(CLOSED).await {
        Err(PackError::Missing(_)) => return Ok(()),
        text => text?,
    };
    if let Ok(group) = String::from_utf8_lossy(&successor).parse::<u16>() {
        let mut names = names_in(cell, &is_its_own).await?;
        // Their originals may have been erased already.
        names.extend(unanswered.into_iter().filter(|name| is_its_own(name)));
        let names = Vec::from_iter(names).join("\n");
        cell.put(&format!("{COPIED}/{group}-{:016x}", fastrand::u64(..)), names.into()).await?;
    }
    cell.delete(CLOSED).await?;
    tokio::time::sleep(ASK_EVERY).await;
    Ok(())
}

/// Deletes the copies that a cell's cancelled retirements have left, in any successor or `only` in one that is to be used
/// again. Only then does their list go, since a copy can arrive at any time.
async fn delete_copies(
    archive: &Archive,
    cell: &dyn PackStore,
    is_its_own: impl Fn(&str) -> bool,
    only: Option<usize>,
) -> Result<(), PackError> {
    let store = archive.pack_store();
    for list in cell.list(COPIED).await? {
        let number = successor_in(store, &list.name).filter(|it| only.is_none_or(|only| only == *it));
        let Some((number, successor)) = number.and_then(|it| Some((it, store.cell(it)?))) else { continue };
        check_mark(store, number).await?;
        // The two may be one bucket under two names.
        if !list.is_unfinished() && !has(successor, &list.name).await? {
            let originals = names_in(cell, &is_its_own).await?;
            let listed =
                String::from_utf8_lossy(&cell.get(&list.name).await?).lines().map(String::from).collect();
            let copies = names_in(successor, &is_its_own).await?;
            let lone = unneeded(archive, &(&copies & &listed) - &originals).await?;
            delete_all(successor, &(&copies & &originals) | &lone).await?;
        }
        check_mark(store, number).await?;
        if only.is_some() || list.is_unfinished() {
            cell.delete(&list.name).await?;
        }
    }
    Ok(())
}

/// The cell that a list of copies is about.
fn successor_in(store: &dyn PackStore, list: &str) -> Option<usize> {
    Some(store.cell_of_group(list.split(['/', '-']).nth(1)?.parse().ok()?))
}

async fn names_in(
    store: &dyn PackStore,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<BTreeSet<String>, PackError> {
    let objects = store.list("").await?.into_iter();
    Ok(objects.filter(|it| !it.is_unfinished() && is_wanted(&it.name)).map(|it| it.name).collect())
}

async fn delete_all(store: &dyn PackStore, names: BTreeSet<String>) -> Result<(), PackError> {
    let deletes: Vec<_> = names.iter().map(|name| store.delete(name)).collect();
    stream::iter(deletes).buffer_unordered(PARALLEL_COPIES).try_collect().await
}

async fn copy(
    store: &dyn PackStore,
    cells: [usize; 2],
    from: &dyn PackStore,
    to: &dyn PackStore,
    turn: &Turn,
    notes: Option<CopyNotes<'_>>,
) -> Result<(), Refusal> {
    // A mount can come or go at any time.
    let check_marks = || try_join_all(cells.map(|cell| check_mark(store, cell).boxed()));
    let present: BTreeSet<_> = to.list("").await.map_err(later)?.into_iter().map(|it| it.name).collect();
    let mut objects = from.list("").await.map_err(later)?;
    check_marks().await.map_err(later)?;
    objects.retain(|it| {
        let is_about_bucket = ABOUT_THE_BUCKET.contains(&&*it.name) || it.name.starts_with(COPIED);
        !it.is_unfinished() && !is_about_bucket && !present.contains(&it.name)
    });
    let bytes = objects.iter().map(|it| it.size).sum::<u64>() + LEFT_BY_COMMITS;
    if to.measure_space(0).await.is_some_and(|space| space.for_layers() < bytes) {
        let bytes = bytesize::ByteSize(bytes);
        return Err(Refusal::Invalid(format!(
            "the successor has too little room for the rest, which needs {bytes}"
        )));
    }
    let copy_one = async |name: String| {
        let work = async {
            match from.get(&name).await {
                Err(PackError::Missing(_)) => Ok(()),
                content => {
                    to.put(&name, content?).await?;
                    // A delete may have passed through both in between.
                    if has(from, &name).await? { Ok(()) } else { to.delete(&name).await }
                }
            }
        };
        // The note comes before the read, so a purge that has deleted the original finds it.
        match notes {
            Some(notes) => notes.around(&name, work).await,
            None => work.await,
        }
    };
    // Those that have begun are waited for, so that none arrives after the turn has ended.
    let failure = OnceLock::new();
    let copy_unless_over = async |name: String| {
        if failure.get().is_none()
            && !turn.is_cancelled()
            && let Err(error) = copy_one(name).await.and(check_marks().await)
        {
            _ = failure.set(error);
        }
    };
    let wanted = BTreeSet::from_iter(objects.iter().map(|it| it.name.clone()));
    let copies: Vec<_> = objects.into_iter().map(|object| copy_unless_over(object.name).boxed()).collect();
    stream::iter(copies).buffer_unordered(PARALLEL_COPIES).collect::<()>().await;
    failure.into_inner().map(later).map_or(Ok(()), Err)?;
    if turn.is_cancelled() {
        return Ok(());
    }
    // A mount may have gone and come back between a put and the look at its mark.
    let arrived = names_in(to, |name| wanted.contains(name)).await.map_err(later)?;
    for name in wanted.difference(&arrived) {
        if has(from, name).await.map_err(later)? {
            return Err(Refusal::Later("a copy has not arrived in the successor; check its mount".into()));
        }
    }
    Ok(())
}

fn cancelled(cell: u16) -> Refusal {
    Refusal::Invalid(format!("the retirement of cell {cell} has been cancelled"))
}

fn later(error: PackError) -> Refusal {
    Refusal::Later(error.to_string())
}
