//! Letting one cluster at a time recover in a pack store.
//!
//! Each stores an object under its own name, and then looks for others. It gives way to any that *holds* the lock, and to
//! any with a lower name. For one with a higher name it waits, since that either holds the lock soon or gives way. So of
//! several that come at once, exactly one goes on.
//!
//! This keeps two recoveries from sharing out the databases between them. That no database ends up in both does not rest
//! on it, or on any clock: see [`Folder::claim`](pagefold_history::Folder::claim).

use bytes::Bytes;
use pagefold_protocol::Refusal;
use pagefold_protocol::recovery::LOCK_TERM;
use pagefold_store::PackStore;

use super::packs::later;
use crate::commit_store::groups::Groups;

const FOLDER: &str = "recovering";
const HELD: &str = ".held";

/// It is the cluster's and not the command's, so a recovery that was killed can be run again at once. Each run holds it
/// by an object of its own, so that it lasts until the last has ended.
pub struct Lock<'a> {
    store: &'a dyn PackStore,
    name: String,
    held: String,
}

impl<'a> Lock<'a> {
    pub async fn of(groups: &Groups, store: &'a dyn PackStore, run: u64) -> Result<Self, Refusal> {
        let name = format!("{FOLDER}/{:016x}", groups.identity().await?);
        Ok(Self { store, held: format!("{name}.{run:x}{HELD}"), name })
    }

    /// Takes or renews it.
    pub async fn take(&self) -> Result<(), Refusal> {
        self.store.put(&self.name, Bytes::new()).await.map_err(later)?;
        let mut objects = self.store.list(FOLDER).await.map_err(later)?;
        let own = objects.iter().find(|it| it.name == self.name);
        let now = own.ok_or(Refusal::Later("another recovery in this cluster has just ended".into()))?.stored;
        objects.retain(|it| {
            !it.is_unfinished() && !now.duration_since(it.stored).is_ok_and(|age| age > LOCK_TERM)
        });
        // The store's clock was ahead. Their term begins again, whether or not their cluster is alive.
        for object in objects.iter().filter(|it| it.stored > now + LOCK_TERM) {
            self.store.put(&object.name, Bytes::new()).await.map_err(later)?;
        }
        let is_held = objects.iter().any(|it| it.name.starts_with(&self.name) && it.name.ends_with(HELD));
        objects.retain(|it| !it.name.starts_with(&self.name));
        if is_held || objects.is_empty() {
            self.store.put(&self.held, Bytes::new()).await.map_err(later)
        } else if objects.iter().any(|it| it.name < self.name || it.name.ends_with(HELD)) {
            self.release().await?;
            Err(Refusal::Invalid(format!(
                "another cluster is recovering from this pack store, so nothing was done here. If that recovery was \
                 killed, wait {} s",
                LOCK_TERM.as_secs()
            )))
        } else {
            Err(Refusal::Later("another cluster is about to recover from this pack store".into()))
        }
    }

    pub async fn release(&self) -> Result<(), Refusal> {
        self.store.delete(&self.name).await.map_err(later)?;
        self.store.delete(&self.held).await.map_err(later)
    }
}
