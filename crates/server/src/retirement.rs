//! Retiring a cell's pack store.
//!
//! Once it is closed and its databases have moved, only what nobody writes is left: dropped databases, signposts, fences, marks and
//! the log of actions. That is copied to another cell, which the operator can then name for the same commit groups.
//! The pack store itself passes on what comes later, such as the rest of a large commit that was under way.

use std::collections::BTreeSet;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_access::{Access, Grant};
use pagefold_protocol::Refusal;
use pagefold_protocol::storage::Retirement;
use pagefold_store::gauge::{ABOUT_THE_BUCKET, ASK_EVERY, CLOSED};
use pagefold_store::{PackError, PackStore};

use crate::authorization::denied;
use crate::sole_use::has;

const PARALLEL_COPIES: usize = 8;

pub async fn take_step(store: &dyn PackStore, grant: &Grant, step: Retirement) -> Result<(), Refusal> {
    if !grant.databases.is_everything() || grant.access < Access::Admin {
        return Err(denied("retiring a cell needs an admin's token for all databases, *"));
    }
    let store_of = |cell: u16| {
        let why = || format!("cell {cell} is not one of several; this cluster has {}", store.cell_count());
        store.cell(cell.into()).ok_or_else(|| Refusal::Invalid(why()))
    };
    if let Retirement::Close { cell, into } | Retirement::Copy { cell, into } = step
        && (cell == into || has(store_of(into)?, CLOSED).await.map_err(later)?)
    {
        return Err(Refusal::Invalid(format!("cell {into} can't both be retired and take another's place")));
    }
    match step {
        Retirement::Close { cell, into } => {
            let group = store.group_in(into.into()).expect("every cell has a group");
            store_of(cell)?.put(CLOSED, group.to_string().into()).await.map_err(later)?;
            tokio::time::sleep(ASK_EVERY).await;
            Ok(())
        }
        Retirement::Copy { cell, .. } if !has(store_of(cell)?, CLOSED).await.map_err(later)? => {
            Err(Refusal::Invalid(format!("cell {cell} has been opened again")))
        }
        Retirement::Copy { cell, into } => copy(store_of(cell)?, store_of(into)?).await.map_err(later),
        Retirement::Reopen(cell) => store_of(cell)?.delete(CLOSED).await.map_err(later),
    }
}

async fn copy(from: &dyn PackStore, to: &dyn PackStore) -> Result<(), PackError> {
    let present: BTreeSet<_> = to.list("").await?.into_iter().map(|it| it.name).collect();
    let mut objects = from.list("").await?;
    objects.retain(|it| {
        !it.is_unfinished() && !ABOUT_THE_BUCKET.contains(&&*it.name) && !present.contains(&it.name)
    });
    let copy_one = async |name: String| match from.get(&name).await {
        Err(PackError::Missing(_)) => Ok(()),
        content => to.put(&name, content?).await,
    };
    let copies: Vec<_> = objects.into_iter().map(|object| copy_one(object.name).boxed()).collect();
    stream::iter(copies).buffer_unordered(PARALLEL_COPIES).try_collect().await
}

fn later(error: PackError) -> Refusal {
    Refusal::Later(error.to_string())
}
