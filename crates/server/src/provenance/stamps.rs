//! Telling that a commit store is a copy whose original went on, though that is silent now.
//!
//! Now and then, and as it stops, a server raises a count in its group, and then *stamps* its mark with that. So the pack store is
//! ahead of no commit store but a copy.

use pagefold_protocol::Refusal;
use pagefold_store::{PackError, PackStore};

use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;

fn count(group: &Group) -> Key<'_, u64> {
    Key::new(&group.records, "stamp".into())
}

fn unavailable(why: Refusal) -> PackError {
    PackError::Unavailable(why.to_string())
}

/// Each with its object's name.
async fn stamps(store: &dyn PackStore, mark: &str) -> Result<Vec<(u64, String)>, PackError> {
    let names = store.list(&format!("{mark}.stamps")).await?.into_iter().map(|it| it.name);
    Ok(names.filter_map(|name| Some((name.rsplit('/').next()?.parse().ok()?, name))).collect())
}

/// Whether the mark has a stamp that the group never made.
pub async fn is_behind(group: &Group, store: &dyn PackStore, mark: &str) -> Result<bool, PackError> {
    let Some((last, _)) = stamps(store, mark).await?.into_iter().max() else { return Ok(false) };
    match count(group).get().await {
        Err(Refusal::Damaged(_)) => Ok(false),
        own => Ok(own.map_err(unavailable)? < Some(last)),
    }
}

/// Puts every other state of the group behind.
pub async fn stamp(group: &Group, store: &dyn PackStore, mark: &str) -> Result<(), PackError> {
    let (earlier, key) = (stamps(store, mark).await?, count(group));
    let own = match key.get().await {
        Err(Refusal::Damaged(_)) => key.set(None).await.map(|()| None),
        own => own,
    };
    let own = own.map_err(unavailable)?;
    let next = earlier.iter().map(|it| it.0).chain(own).max().unwrap_or(0).saturating_add(1);
    if key.swap(own.as_ref(), Some(&next)).await.map_err(unavailable)? {
        store
            .put(&format!("{mark}.stamps/{next}"), "A commit store with a lower count is a copy.\n".into())
            .await?;
        for (_, name) in earlier {
            store.delete(&name).await?;
        }
    }
    Ok(())
}
