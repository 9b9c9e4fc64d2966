//! Watermarks: how long a checkpoint stayed current.
//!
//! A checkpoint is stored only when something has changed. Without more, a database whose last commit is a week old
//! could not be told from one that has lost a week. So one small object speaks for all that a server owns.
//!
//! A later owner whose clock is behind could give a commit a time that a watermark covers. It first *retracts* all
//! earlier watermarks, by saying so in a checkpoint.

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::{DatabaseId, Locator, Timestamp, Version};
use pagefold_store::{PackEntry, PackError, PackStore};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::{after, micros};
use crate::{Error, keys};

const ROOT: &str = "watermarks";
/// How long the last word of a server that has stopped is kept.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
const PARALLEL_READS: usize = 16;

/// Says that a version, which is in a checkpoint, was a database's newest up to some time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// The database.
    pub id: DatabaseId,
    /// Its name, by which it can be reported if its checkpoints are lost.
    pub name: String,
    /// The version.
    pub version: Version,
    /// The time.
    pub through: Timestamp,
    /// The manifest's sequence number when this was said.
    pub sequence: u64,
}

impl Watermark {
    /// Stores those of a group as one object in its cell, and returns that object's name.
    pub async fn store(store: &dyn PackStore, group: u16, watermarks: &[Self]) -> Result<String, Error> {
        let bytes = keys::encode(&watermarks);
        let name = format!("{ROOT}/{}/{:016x}", Locator::start_of(group), xxh3_64(&bytes));
        store.put(&name, bytes).await?;
        Ok(name)
    }

    /// Deletes all of them.
    pub async fn delete_all(store: &dyn PackStore) -> Result<(), Error> {
        Self::delete_if(store, |_| true).await
    }

    /// Deletes those that were stored long ago.
    pub async fn forget_old(store: &dyn PackStore, now: Timestamp) -> Result<(), Error> {
        Self::delete_if(store, |object| after(stored(object), KEPT_FOR) < now).await
    }

    async fn delete_if(store: &dyn PackStore, is_old: impl Fn(&PackEntry) -> bool) -> Result<(), Error> {
        for object in store.list(ROOT).await? {
            if is_old(&object) {
                store.delete(&object.name).await?;
            }
        }
        Ok(())
    }

    /// All that can be read, by database, each with the time at which it was stored. One that is damaged or gone only
    /// makes a recovery claim less.
    pub async fn read_all(
        store: &dyn PackStore,
    ) -> Result<BTreeMap<DatabaseId, Vec<(Self, Timestamp)>>, Error> {
        let read = async |object: PackEntry| match store.get_range(&object.name, 0..object.size).await {
            Ok(bytes) if object.name.ends_with(&format!("/{:016x}", xxh3_64(&bytes))) => {
                let watermarks = keys::decode::<Vec<Self>>(&bytes).unwrap_or_default();
                Ok(watermarks.into_iter().map(|it| (it, stored(&object))).collect())
            }
            Ok(_) | Err(PackError::Missing(_)) => Ok(Vec::new()),
            Err(error) => Err(error),
        };
        let listed = store.list(ROOT).await?.into_iter().filter(|object| !object.is_unfinished());
        let reads: Vec<_> = listed.map(|object| read(object).boxed()).collect();
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for watermark in stream::iter(reads).buffer_unordered(PARALLEL_READS).try_concat().await? {
            all.entry(watermark.0.id).or_default().push(watermark);
        }
        Ok(all)
    }
}

fn stored(object: &PackEntry) -> Timestamp {
    Timestamp(micros(object.stored.duration_since(UNIX_EPOCH).unwrap_or_default()))
}
