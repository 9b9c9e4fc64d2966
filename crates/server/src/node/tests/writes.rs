//! What a server writes to the commit store, and when.

use std::sync::atomic::AtomicUsize;

use super::*;
use crate::commit_store::log::Urgency;
use crate::peers::heartbeat::MOST_REPORTED;

#[derive(Default)]
struct Counted {
    store: Arc<Memory>,
    writes: AtomicUsize,
    failed: AtomicUsize,
    /// Whether it turns every write away.
    is_down: std::sync::atomic::AtomicBool,
    /// How long each of the next writes is on its way, the last first.
    delays: parking_lot::Mutex<Vec<Duration>>,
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
        if self.is_down.load(Relaxed) {
            return Err(StoreError::Unreached("down".into()));
        }
        self.writes.fetch_add(1, Relaxed);
        let delay = self.delays.lock().pop();
        let Some(delay) = delay else { return self.store.write(writes).await };
        // A write that has been sent arrives, whether or not its sender is looking.
        let store = self.store.clone();
        let arrival = tokio::spawn(async move {
            sleep(delay).await;
            store.write(writes).await
        });
        let held = arrival.await.unwrap()?;
        self.failed.fetch_add(held.contains(&false).into(), Relaxed);
        Ok(held)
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

#[tokio::test(start_paused = true)]
async fn a_write_that_overtakes_another_does_not_make_all_later_ones_fail() {
    const COMMITS: usize = 200;
    let (store, stores) = (Arc::<Counted>::default(), Stores::new());
    let node = unannounced(&stores, "a", vec![store.clone()]);
    node.announce().await.unwrap();
    let mut client = Client::connect(&node, Arc::default());
    let database = client.create("shop").await;
    let log = node.groups.known(database).unwrap().log();
    store.failed.store(0, Relaxed);
    *store.delays.lock() = [3; COMMITS].into_iter().chain([8]).map(Duration::from_millis).collect();
    for _ in 0..COMMITS {
        let mut commit = resize(1, 1);
        (commit.footprint.reshapes, commit.footprint.exact) = (false, false);
        client.send(Request::Transaction(database, Handle(0), Step::Commit(commit)));
        log.hurry(Urgency::High);
        sleep(Duration::from_millis(1)).await;
    }
    for _ in 0..COMMITS {
        client.assert_saved().await;
    }
    assert!(matches!(store.failed.load(Relaxed), 1..=2), "{:?} have failed", store.failed);
}

#[tokio::test(start_paused = true)]
async fn a_lock_can_be_reclaimed_from_the_next_owner_until_its_commit_is_durable() {
    let (store, stores) = (Arc::<Counted>::default(), Stores::new());
    let node = unannounced(&stores, "a", vec![store.clone()]);
    node.announce().await.unwrap();
    let mut client = Client::connect(&node, Arc::default());
    let database = client.create("shop").await;
    let owner = node.owner(database).unwrap();
    let lock = Step::Lock { seen: None, position: None, is_reclaimable: true };
    client.send(Request::Transaction(database, Handle(0), lock));
    client.receive().await.unwrap();
    store.delays.lock().push(Duration::from_millis(4500));
    client.send(Request::Transaction(database, Handle(0), Step::Commit(rewrite(1, 1, &[1], 1, 2))));
    let has_generation_after = async |ticks| {
        for _ in 0..ticks {
            sleep(Duration::from_millis(500)).await;
            owner.tick();
        }
        owner.history().lock_generation().is_some()
    };
    assert!(has_generation_after(8).await);
    assert_eq!(owner.history().head().version, Version(1));
    client.assert_saved().await;
    assert!(!has_generation_after(8).await);
}

#[tokio::test(start_paused = true)]
async fn a_durable_commit_is_acknowledged_while_another_of_its_write_is_sent_again() {
    let (store, stores) = (Arc::<Counted>::default(), Stores::new());
    let node = unannounced(&stores, "a", vec![store.clone()]);
    node.announce().await.unwrap();
    let mut client = Client::connect(&node, Arc::default());
    let [fenced, sound] = [client.create("fenced").await, client.create("sound").await];
    let ops = vec![pagefold_store::Op::Put(format!("db/{fenced}/head").into(), "another's".into())];
    store.store.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
    *store.delays.lock() = [4000, 1].map(Duration::from_millis).into();
    let began = tokio::time::Instant::now();
    for database in [fenced, sound] {
        client.send(Request::Transaction(database, Handle(0), Step::Commit(resize(1, 1))));
    }
    client.assert_saved().await;
    assert_eq!((store.failed.load(Relaxed), began.elapsed().as_secs()), (1, 0));
}

#[tokio::test]
async fn a_commit_that_the_store_never_took_is_to_be_sent_again() {
    let (store, stores) = (Arc::<Counted>::default(), Stores::new());
    let node = unannounced(&stores, "a", vec![store.clone()]);
    node.announce().await.unwrap();
    let mut client = Client::connect(&node, Arc::default());
    let database = client.create("shop").await;
    store.is_down.store(true, Relaxed);
    client.send(Request::Transaction(database, Handle(0), Step::Commit(resize(1, 1))));
    let answer = client.receive().await;
    assert!(matches!(answer, Err(Refusal::Later(_))), "{answer:?}");
}
