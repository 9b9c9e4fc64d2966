//! Keeping a copy of a lone server out of its original's pack store.
//!
//! A copy of the folder that is started with the same `--packs` finds its [mark](crate::marks) there, and would delete packs
//! that the original needs. So a server whose folder is not the one that last used the pack store first *asks*: it puts an
//! object beside the mark, which a server that is using that mark soon deletes. If none does, the folder has only moved.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pagefold_store::{PackError, PackStore};
use tokio::time::{Instant, sleep};

use crate::groups::Group;
use crate::keys::Key;

/// How often a server looks for a question.
pub const LISTEN_EVERY: Duration = Duration::from_secs(2);
const TO_ANSWER: Duration = Duration::from_secs(7);
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A lone server's claim to a pack store outside its folder.
pub struct SoleUse {
    /// See [`Config::folder_id`](crate::Config::folder_id).
    folder_id: String,
    /// It stays so when the original stops, which still needs its packs.
    is_copy: AtomicBool,
}

fn key(group: &Group) -> Key<'_, String> {
    Key::new(&group.records, "folder".into())
}

fn question(mark: &str) -> String {
    format!("{mark}.asked")
}

/// Tells whoever asks that this server is using a mark.
pub async fn answer(store: &dyn PackStore, mark: &str) -> Result<(), PackError> {
    if has(store, &question(mark)).await? { store.delete(&question(mark)).await } else { Ok(()) }
}

/// Whether there is an object.
pub async fn has(store: &dyn PackStore, name: &str) -> Result<bool, PackError> {
    match store.get(name).await {
        Err(PackError::Missing(_)) => Ok(false),
        found => found.map(|_| true),
    }
}

impl SoleUse {
    pub fn new(folder_id: String) -> Self {
        Self { folder_id, is_copy: false.into() }
    }

    /// Notes that this folder is the one which uses the pack store.
    pub async fn take(&self, group: &Group) -> Result<(), PackError> {
        key(group).set(Some(&self.folder_id)).await.map_err(|why| PackError::Unavailable(why.to_string()))
    }

    /// The same, unless another server is using the mark. Says whether none is.
    pub async fn claim(&self, group: &Group, store: &dyn PackStore, mark: &str) -> Result<bool, PackError> {
        if self.is_copy.load(Relaxed) {
            return Ok(false);
        } else if key(group).get().await.is_ok_and(|last| last.as_ref() == Some(&self.folder_id)) {
            return Ok(true);
        }
        store.put(&question(mark), "A Pagefold server asks whether another is using this.\n".into()).await?;
        let asked = Instant::now();
        while asked.elapsed() < TO_ANSWER {
            sleep(LOOK_EVERY).await;
            if !has(store, &question(mark)).await? {
                // A mount that has gone takes both with it.
                store.get(mark).await.map_err(|error| PackError::Unavailable(error.to_string()))?;
                self.is_copy.store(true, Relaxed);
                return Ok(false);
            }
        }
        store.delete(&question(mark)).await?;
        self.take(group).await.map(|()| true)
    }
}
