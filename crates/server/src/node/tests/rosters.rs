//! Which servers a busy database's clients are sent to, as its relays slow down and restart.

use std::collections::BTreeMap;

use super::placement::{Running, run};
use super::*;
use crate::ownership::RelayCount;
use crate::simulation::trunks::{be_owners_end, messages};

#[derive(Default)]
struct Wiring {
    owner: Option<Arc<Node>>,
    /// How long a server holds up each message from the owner.
    delays: BTreeMap<String, Duration>,
}

struct Pool {
    servers: Vec<Running>,
    wiring: Arc<Mutex<Wiring>>,
}

impl Pool {
    /// Starts seven more. No relay reaches the owner until it is [connected](Self::connect).
    async fn around(owner: Running, stores: &Arc<Stores>) -> Self {
        let (mut servers, wiring) = (vec![owner], Arc::<Mutex<Wiring>>::default());
        for number in 1..8 {
            let (server, wiring) = (run(stores, &number.to_string()).await, wiring.clone());
            _ = server.0.relays.dial.set(Box::new(move |_, _| {
                let ((up, ups), (down, mut sent)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
                let ((arrive, downs), wiring) = (mpsc::unbounded_channel(), wiring.clone());
                wiring.lock().owner.clone().map(|owner| tokio::spawn(be_owners_end(owner, ups, down)));
                tokio::spawn(async move {
                    while let Some(bytes) = sent.recv().await {
                        let delay = wiring.lock().delays.get(&number.to_string()).copied();
                        sleep(delay.unwrap_or_default()).await;
                        _ = arrive.send(bytes);
                    }
                });
                Box::pin(async { Ok((Arc::new(up) as _, messages(downs))) })
            }));
            servers.push(server);
        }
        Self { servers, wiring }
    }

    fn owner(&self) -> &Arc<Node> {
        &self.servers[0].0
    }

    fn connect(&self) {
        self.wiring.lock().owner = Some(self.owner().clone());
    }

    /// Has a database take a thousand requests a second, and returns the relays that its clients are then told of.
    async fn use_for(&self, seconds: u64, database: DatabaseId) -> Vec<String> {
        let entry = self.owner().owners.entry(database).unwrap();
        for _ in 0..seconds * 10 {
            (0..100).for_each(|_| entry.count_request());
            sleep(Duration::from_millis(100)).await;
        }
        let roster = self.owner().rosters.get(database).unwrap_or_default();
        roster.serving().map(|it| it.address.clone()).collect()
    }
}

/// Eight servers, four of which relay a database.
async fn with_relays(stores: &Arc<Stores>) -> (Pool, DatabaseId, Vec<String>) {
    let owner = run(stores, "0").await;
    let database = Client::connect(&owner.0, Arc::default()).create("shop").await;
    let pool = Pool::around(owner, stores).await;
    pool.connect();
    *pool.owner().handovers.relay_count.lock() = RelayCount::Fixed(4);
    let relays = pool.use_for(15, database).await;
    assert_eq!(relays.len(), 4);
    (pool, database, relays)
}

#[tokio::test(start_paused = true)]
async fn clients_are_not_told_of_a_relay_while_it_is_slow() {
    let (pool, database, relays) = with_relays(&Stores::new()).await;
    pool.wiring.lock().delays.insert(relays[0].clone(), Duration::from_millis(15));
    assert_eq!(pool.use_for(2, database).await, relays[1..]);
    assert_eq!(pool.use_for(20, database).await, relays[1..]);
    pool.wiring.lock().delays.clear();
    assert_eq!(pool.use_for(2, database).await, relays);

    pool.wiring.lock().delays = relays.iter().map(|it| (it.clone(), Duration::from_millis(15))).collect();
    assert_eq!(pool.use_for(10, database).await, relays, "it is the owner that is slow");
}

#[tokio::test(start_paused = true)]
async fn after_a_restart_of_all_servers_the_same_relays_come_back_together() {
    let stores = Stores::new();
    let (pool, database, relays) = with_relays(&stores).await;
    drop(pool);
    sleep(Duration::from_secs(30)).await;

    let pool = Pool::around(run(&stores, "0").await, &stores).await;
    pool.owner().route(database, Vec::new(), true, Access::Admin).await.unwrap();
    // Their caches are cold.
    assert_eq!(pool.use_for(10, database).await, [""; 0]);
    pool.connect();
    assert_eq!(pool.use_for(2, database).await, relays);
}
