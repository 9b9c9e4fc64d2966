//! What a server writes to the commit store, and when.

use std::sync::atomic::AtomicUsize;

use super::*;
use crate::heartbeat::MOST_REPORTED;

#[derive(Default)]
struct Counted {
    store: Memory,
    writes: AtomicUsize,
}

#[async_trait::async_trait]
impl CommitStore for Counted {
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        self.store.get(key).await
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.store.scan(range, limit).await
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        self.writes.fetch_add(1, Relaxed);
        self.store.write(writes).await
    }
}

#[tokio::test(start_paused = true)]
async fn databases_that_are_only_read_cost_no_writes_however_many_they_are() {
    let (store, stores) = (Arc::<Counted>::default(), Stores::new());
    let node = unannounced(&stores, "a", vec![store.clone()]);
    node.announce().await.unwrap();
    let conditions = node.groups.conditions().clone();
    tokio::spawn(async move { conditions.lag.keep_sampling(async || ()).await });
    tokio::spawn(node.clone().keep_house());
    let (mut client, mut counts) = (Client::connect(&node, Arc::default()), Vec::new());
    for number in 0..2 * MOST_REPORTED {
        client.create(&format!("shop-{number}")).await;
    }
    // A lone server reviews no standbys.
    let other = unannounced(&stores, "b", vec![store.clone()]);
    other.announce().await.unwrap();
    tokio::spawn(other.keep_house());
    for in_use in [MOST_REPORTED, 2 * MOST_REPORTED] {
        for tenth in 0..800 {
            // The first folds and appointments are over by then.
            if tenth == 600 {
                store.writes.store(0, Relaxed);
            }
            node.owners.serving_entries()[..in_use].iter().for_each(|entry| entry.count_request());
            sleep(Duration::from_millis(100)).await;
        }
        counts.push(store.writes.load(Relaxed));
    }
    assert!(counts[1] < counts[0] + MOST_REPORTED, "{counts:?}");
}
