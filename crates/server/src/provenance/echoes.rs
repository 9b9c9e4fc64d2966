//! Putting back a name that damage has taken from every replica of the catalog.
//!
//! Its database's group may be down, and so may the signpost's, and reading every ownership record takes long. So the first group
//! repeats each name in an *echo*. Like a signpost, an echo counts only if its database's ownership record agrees.

use std::collections::HashSet;
use std::time::Duration;

use pagefold_format::DatabaseId;
use pagefold_protocol::admin::{Listing, MAX_ENTRIES};
use pagefold_protocol::{Name, Refusal};
use tokio::time::sleep;

use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;
use crate::naming::catalog::{self, is_live};
use crate::naming::counts::Count;
use crate::ownership::OwnershipRecord;

const MEND_WITHIN: Duration = Duration::from_secs(60);
const MEND_EVERY: Duration = Duration::from_secs(3600);

pub type Echo = (Name, DatabaseId);

fn key<'a>(first: &'a Group, name: &str) -> Key<'a, Echo> {
    Key::new(&first.records, format!("echo/{name}"))
}

/// Repeats what the catalog has just said of a name.
pub async fn note(groups: &Groups, name: &Name, database: Option<DatabaseId>) {
    let echo = database.map(|id| (name.clone(), id));
    if let Err(refusal) = key(&groups.first(), name.as_str()).set(echo.as_ref()).await {
        tracing::debug!(%name, %refusal, "could not repeat a name");
    }
}

/// The live database that has a name, by its echo.
pub async fn find(groups: &Groups, name: &Name) -> Result<Option<Listing>, Refusal> {
    let echo = match key(&groups.first(), name.as_str()).get().await {
        Err(Refusal::Damaged(_)) => None,
        echo => echo?,
    };
    let Some((_, id)) = echo else { return Ok(None) };
    let record = OwnershipRecord::of(groups, id).await?.filter(is_live);
    Ok(record.map(|it| it.listing).filter(|it| it.name == *name))
}

/// For a name that every replica lacks. If its echo leads to a live database, lists that again, and says so.
pub async fn put_back(groups: &Groups, name: &Name) -> Result<bool, Refusal> {
    if find(groups, name).await?.is_none() {
        return Ok(false);
    }
    // A name undoes a drop. So the database must be live after the count is read, and the count must not have moved.
    let count = Count::of(groups, name).await?;
    let Some(listing) = find(groups, name).await? else { return Ok(false) };
    if catalog::key(&groups.first(), name.as_str()).create_with(&listing, [count.unmoved()]).await? {
        tracing::warn!(%name, "a name had vanished from the commit store, and has been put back");
    }
    Ok(true)
}

/// Adds the echoes that an earlier release, a recovery or a crash has left out, until it is cancelled.
pub async fn keep_complete(groups: &Groups, catalog: &catalog::Catalog, is_at_home_in_first: bool) {
    loop {
        sleep(MEND_WITHIN.mul_f64(0.5 + fastrand::f64() / 2.0)).await;
        if is_at_home_in_first && groups.numbers().len() > 1 {
            match complete(&groups.first(), catalog).await {
                Ok(()) => sleep(MEND_EVERY).await,
                Err(refusal) => tracing::debug!(%refusal, "could not repeat the names"),
            }
        }
    }
}

async fn complete(first: &Group, catalog: &catalog::Catalog) -> Result<(), Refusal> {
    let (mut echoed, mut after) = (HashSet::new(), Some(String::new()));
    while let Some(name) = after {
        let echoes = key(first, &name).following(MAX_ENTRIES).await?;
        after = echoes.last().map(|(name, _)| name.as_str().into());
        echoed.extend(echoes);
    }
    for listing in catalog.read_all().await?.into_iter().filter(|it| it.group > 0) {
        let (name, echo) = (listing.name.as_str(), (listing.name.clone(), listing.id));
        if !echoed.contains(&echo) && catalog.listed(&listing.name).await? == Some(listing.id) {
            key(first, name).set(Some(&echo)).await?;
        }
    }
    Ok(())
}
