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
    let store = Arc::<Counted>::default();
    let node = unannounced(&Stores::new(), "a", vec![store.clone()]);
    node.announce().await.unwrap();
    let conditions = node.groups.conditions().clone();
    tokio::spawn(async move { conditions.lag.keep_sampling(async || ()).await });
    tokio::spawn(node.clone().keep_house());
    let (mut client, mut counts) = (Client::connect(&node, Arc::default()), Vec::new());
    for round in 0..2 {
        for number in 0..MOST_REPORTED {
            client.create(&format!("shop-{round}-{number}")).await;
        }
        // Their first folds are then over.
        sleep(Duration::from_secs(60)).await;
        assert_eq!(node.owners.count(), (round + 1) * MOST_REPORTED);
        store.writes.store(0, Relaxed);
        for _ in 0..200 {
            node.owners.serving_entries().iter().for_each(|entry| entry.count_request());
            sleep(Duration::from_millis(100)).await;
        }
        counts.push(store.writes.load(Relaxed));
    }
    assert!(counts[1] < counts[0] + MOST_REPORTED, "{counts:?}");
}
