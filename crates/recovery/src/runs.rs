//! What each run of a backup records: as it begins, the databases that it is to copy, and as it ends, those that are there.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::Clocks;
use pagefold_store::{PackEntry, PackError, PackStore};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;
use crate::scrub::Cursor;

pub const FOLDER: &str = "backup/runs";
/// A record's first bytes. The last is the format's version.
const MAGIC: &[u8; 8] = b"PGFBRUN1";
const COPIES: u8 = 2;
/// A backup that is under way replaces its records while they are being read, but not this often.
const MOST_LISTINGS: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub began: Timestamp,
    /// Whether the backup had every commit from before that.
    pub is_complete: bool,
    pub databases: Vec<(DatabaseId, String)>,
    pub scrubbed: Cursor,
    /// It is stored after the rest, with `servers`, unless both are empty.
    #[serde(skip)]
    pub idle: Idle,
    /// The addresses of the cluster's servers, where a recovery looks for signs of its life.
    #[serde(skip)]
    pub servers: Vec<String>,
}

/// The clocks of the checkpoints that were not stored again for their sake, by [`Checkpoint::substance`](pagefold_history::Checkpoint::substance).
/// Without them a recovery only claims less.
pub type Idle = BTreeMap<u128, Clocks>;

impl Run {
    fn encode(&self) -> Bytes {
        let bytes = postcard::to_extend(self, MAGIC.to_vec());
        let bytes = bytes.and_then(|it| match self.idle.is_empty() && self.servers.is_empty() {
            true => Ok(it),
            false => postcard::to_extend(&(&self.idle, &self.servers), it),
        });
        bytes.expect("our own types can be encoded").into()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (run, rest) = postcard::take_from_bytes(bytes.strip_prefix(MAGIC)?).ok()?;
        let (idle, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        Some(Self { idle, servers: postcard::from_bytes(rest).unwrap_or_default(), ..run })
    }
}

/// The records in a backup, by the names of their objects. `None` is one that is damaged.
#[derive(Clone, Default)]
pub struct Runs(BTreeMap<String, Option<Run>>);

impl Runs {
    pub async fn read(store: &dyn PackStore) -> Result<Self, Error> {
        for _ in 1..MOST_LISTINGS {
            match Self::read_once(store).await {
                Err(PackError::Missing(_)) => {}
                runs => return Ok(runs?),
            }
        }
        Ok(Self::read_once(store).await?)
    }

    async fn read_once(store: &dyn PackStore) -> Result<Self, PackError> {
        let mut runs = BTreeMap::new();
        for PackEntry { name, size, .. } in
            store.list(FOLDER).await?.into_iter().filter(|it| !it.is_unfinished())
        {
            let bytes = store.get_range(&name, 0..size).await?;
            let is_sound = name.contains(&format!("-{:016x}.", xxh3_64(&bytes)));
            runs.insert(name, Run::decode(&bytes).filter(|_| is_sound));
        }
        Ok(Self(runs))
    }

    /// Stores a record, and then deletes those here that it replaces: only a complete one replaces a complete one.
    pub async fn add(&mut self, store: &dyn PackStore, run: Run) -> Result<(), Error> {
        let bytes = run.encode();
        let name = |copy| format!("{FOLDER}/{:016x}-{:016x}.{copy}", run.began.0, xxh3_64(&bytes));
        let names: BTreeSet<_> = (0..COPIES).map(name).collect();
        for name in &names {
            store.put(name, bytes.clone()).await?;
        }
        self.0.retain(|name, _| !names.contains(name));
        let is_replaced = |_: &String, old: &mut Option<Run>| {
            run.is_complete || old.as_ref().is_none_or(|it| !it.is_complete)
        };
        for (name, _) in self.0.extract_if(.., is_replaced).collect::<Vec<_>>() {
            store.delete(&name).await?;
        }
        self.0.extend(names.into_iter().map(|name| (name, Some(run.clone()))));
        Ok(())
    }

    fn all(&self) -> impl Iterator<Item = &Run> {
        self.0.values().flatten()
    }

    pub fn has_complete(&self) -> bool {
        self.all().any(|run| run.is_complete)
    }

    /// The databases that complete runs have left in the backup, and `with_begun` also those that others meant to.
    pub fn databases(&self, with_begun: bool) -> BTreeMap<DatabaseId, &str> {
        let runs = self.all().filter(|run| with_begun || run.is_complete);
        runs.flat_map(|run| &run.databases).map(|(id, name)| (*id, name.as_str())).collect()
    }

    /// What the last run has said of idle databases.
    pub fn idle(&self) -> Idle {
        let last = self.all().max_by_key(|run| (run.began, run.is_complete));
        last.map(|run| run.idle.clone()).unwrap_or_default()
    }

    pub fn last(&self) -> Option<&Run> {
        self.all().max_by_key(|run| run.began)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_keeps_its_bytes() {
        pagefold_samples::check(4, "run", Run::encode, |bytes| Run::decode(bytes).ok_or(()));
        pagefold_samples::check(
            5,
            "idle",
            |idle: &Idle| postcard::to_stdvec(idle).unwrap(),
            |bytes| postcard::from_bytes(bytes),
        );
    }
}
