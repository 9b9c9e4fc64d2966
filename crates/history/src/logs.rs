//! Listing the logs in a commit store, without reading them.
//!
//! A log's keys lie among its database's others. An idle database has three keys, and a busy one thousands. So the
//! listing takes long steps while it meets no log, and jumps over each that it meets.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use pagefold_format::{DatabaseId, Version};
use pagefold_store::CommitStore;

use crate::Error;
use crate::keys::Keys;

/// How many keys are asked for at once.
const STEP: RangeInclusive<usize> = 8..=1024;

/// For each of some databases, whether its owner has announced a layer, and is waiting for a [step](crate::Follower::step).
pub async fn await_followers(store: &dyn CommitStore, ids: &[DatabaseId]) -> Result<Vec<bool>, Error> {
    Ok(store.have_keys(ids.iter().map(|id| Keys::of(*id).announcements()).collect()).await?)
}

/// The key of the first entry of each log among `ids`. It stays the same until its commits are folded.
pub async fn first_log_entries(
    store: &dyn CommitStore,
    ids: RangeInclusive<DatabaseId>,
) -> Result<BTreeMap<DatabaseId, Bytes>, Error> {
    let (mut at, last) = (ids.start().0, ids.end().0);
    let (mut found, mut from) = (BTreeMap::new(), Keys::all_of(*ids.start()).start);
    // etcd visits every key of a range, whatever the limit. So a range is only a little wider than the last step was.
    let (mut limit, mut width) = (*STEP.start(), last.saturating_sub(at));
    loop {
        let end = last.min(at.saturating_add(width));
        let range = from..Keys::all_of(DatabaseId(end)).end;
        let keys = store.scan_keys(range.clone(), limit).await?;
        for key in &keys {
            if let Some(id) = Keys::database_of_record(key) {
                found.entry(id).or_insert_with(|| key.clone());
            }
        }
        let Some(key) = keys.get(limit - 1) else {
            if end == last {
                return Ok(found);
            }
            (from, at, width) = (range.end, end, width.saturating_mul(4).max(1));
            continue;
        };
        let (after, log) = (Bytes::from([&key[..], &[0]].concat()), Keys::database_of_record(key));
        (from, limit) = match log {
            Some(id) => (after.max(Keys::of(id).log(Version(u64::MAX))), *STEP.start()),
            None => (after, (2 * limit).min(*STEP.end())),
        };
        let reached = Keys::database_of(key).map_or(at, |id| id.0);
        (at, width) = (reached, reached.saturating_sub(at).saturating_mul(2).max(width / 2));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use pagefold_store::{Entries, Memory, Op, StoreError, Write};

    use super::*;

    #[derive(Default)]
    struct Counting {
        store: Memory,
        scans: AtomicUsize,
        keys: AtomicUsize,
    }

    #[async_trait::async_trait]
    impl CommitStore for Counting {
        async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
            self.store.get(key).await
        }

        async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Entries, StoreError> {
            let entries = self.store.scan(range, limit).await?;
            self.scans.fetch_add(1, Relaxed);
            self.keys.fetch_add(entries.len(), Relaxed);
            Ok(entries)
        }

        async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
            self.store.write(writes).await
        }
    }

    /// Lists the middle half of the ids, checks the answer, and returns how many scans and keys that took.
    async fn cost(databases: u64, busy_every: u64, entries: u64) -> (usize, usize) {
        let (store, mut random, mut expected) =
            (Counting::default(), fastrand::Rng::with_seed(1), BTreeMap::new());
        let ids = DatabaseId(1 << 46)..=DatabaseId(3 << 46);
        for number in 0..databases {
            let id = DatabaseId(random.u64(..1 << 48));
            let (keys, count) = (Keys::of(id), if number % busy_every == 0 { entries } else { 0 });
            let log = (1..=count).map(|version| keys.log(Version(version)));
            let all = log.chain([keys.fence.clone(), keys.head.clone(), keys.manifest.clone()]);
            let ops = all.map(|key| Op::Put(key, Bytes::new())).collect();
            store.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
            expected.extend((count > 0 && ids.contains(&id)).then(|| (id, keys.log(Version(1)))));
        }
        assert_eq!(first_log_entries(&store, ids).await.unwrap(), expected);
        (store.scans.into_inner(), store.keys.into_inner())
    }

    #[tokio::test]
    async fn the_cost_depends_on_the_number_of_logs_and_not_on_their_length() {
        let (idle, busy, mixed) =
            (cost(20_000, 20_000, 1).await, cost(400, 1, 500).await, cost(4000, 20, 500).await);
        assert!(idle.0 < 100, "{idle:?}");
        assert!(busy.0 < 400 && busy.1 < 4000, "{busy:?}");
        assert!(mixed.0 < 600 && mixed.1 < 20_000, "{mixed:?}");
        cost(500, 2, 2).await;
    }
}
