//! Clients that ask the way to a database whose group is slow.

use std::sync::atomic::AtomicUsize;

use pagefold_protocol::admin::Destination;

use super::*;

const CROWD: usize = 40;

/// A way to the commit store that counts the reads of ownership records, and can delay them.
#[derive(Default)]
struct SlowReads {
    store: Arc<Memory>,
    delay: Mutex<Duration>,
    reads: AtomicUsize,
    reads_of_names: AtomicUsize,
}

#[async_trait::async_trait]
impl CommitStore for SlowReads {
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        self.reads_of_names.fetch_add(key.starts_with(b"name/").into(), Relaxed);
        if key.starts_with(b"deed/") {
            self.reads.fetch_add(1, Relaxed);
            let delay = *self.delay.lock();
            sleep(delay).await;
        }
        self.store.get(key).await
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.store.scan(range, limit).await
    }

    async fn write(&self, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
        self.store.write(writes).await
    }
}

/// The owner of `shop`, its id, and another server with its way to the store.
async fn shop_and_guide() -> (Arc<Node>, DatabaseId, Arc<SlowReads>, Arc<Node>) {
    let stores = Stores::new();
    let owner = start_on(&stores, "owner").await;
    let database = Client::connect(&owner, Arc::default()).create("shop").await;
    let way = Arc::new(SlowReads { store: stores.commits.clone(), ..SlowReads::default() });
    let guide = unannounced(&stores, "guide", vec![way.clone()]);
    guide.announce().await.unwrap();
    (owner, database, way, guide)
}

#[tokio::test(start_paused = true)]
async fn a_slow_group_gets_few_lookups_until_it_answers_quickly_again() {
    let (_owner, database, way, guide) = shop_and_guide().await;

    // How many reads a crowd causes, and how many of it are shown the way.
    let ask = async |delay: u64, question: Cluster| {
        *way.delay.lock() = Duration::from_millis(delay);
        way.reads.store(0, Relaxed);
        let mut clients = [(); CROWD].map(|()| Client::connect(&guide, Arc::default()));
        let answers = join_all(clients.iter_mut().map(|it| it.ask(Request::Cluster(question.clone())))).await;
        let mut shown = 0;
        for answer in answers {
            match answer {
                Ok(Answer::Admin(admin::Answer::Routed(directions))) => {
                    assert!(matches!(directions.destination, Destination::Owner(it) if it == "owner"));
                    shown += 1;
                }
                Err(Refusal::Later(why)) => assert!(why.contains("it took over"), "{why}"),
                other => panic!("{other:?}"),
            }
        }
        (way.reads.load(Relaxed), shown)
    };
    let route = |chosen| Cluster::Route { database, suspects: Vec::new(), chosen };
    let holder = Cluster::RouteHolder { database, suspects: Vec::new(), chosen: false };

    assert_eq!(ask(1200, route(false)).await, (CROWD, CROWD));
    assert_eq!(ask(5000, route(false)).await, (CROWD, 0));
    assert_eq!(ask(5000, route(false)).await, (2, 0));
    // Neither a takeover nor the holder of a lock is held back.
    assert_eq!(ask(1200, route(true)).await, (CROWD, CROWD));
    assert_eq!(ask(1200, holder).await, (CROWD, CROWD));
    // A late answer is passed on, and lets no crowd in.
    assert_eq!(ask(1200, route(false)).await, (2, 2));
    // The first quick one does, or most of these would wait too long.
    assert_eq!(ask(200, route(false)).await, (CROWD, CROWD));
    assert_eq!(ask(1200, route(false)).await, (CROWD, CROWD));
}

#[tokio::test(start_paused = true)]
async fn an_open_that_is_tried_again_does_not_read_the_name_again() {
    let (_owner, database, way, guide) = shop_and_guide().await;

    let name = "shop".parse().unwrap();
    *way.delay.lock() = Duration::from_secs(5);
    guide.open(&name, None).await.unwrap_err();
    assert_eq!(way.reads_of_names.swap(0, Relaxed), 1);
    guide.open(&name, None).await.unwrap_err();
    *way.delay.lock() = Duration::ZERO;
    assert_eq!(guide.open(&name, None).await.unwrap().0, database);
    assert_eq!(way.reads_of_names.load(Relaxed), 0);
}
