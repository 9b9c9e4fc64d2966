//! What follows a panic in one database's work.

use std::panic::{AssertUnwindSafe, catch_unwind};

use super::*;

async fn reopen(node: &Arc<Node>, database: DatabaseId) {
    node.route(database, None::<String>.into_iter().collect(), false, Access::Read).await.unwrap();
}

fn panic_under_the_lock(node: &Node, database: DatabaseId) {
    let owner = node.owner(database).unwrap();
    catch_unwind(AssertUnwindSafe(|| owner.panic_under_the_lock())).unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_has_panicked_judges_no_commit_and_its_successor_does() {
    let (node, database) = start_with_database().await;
    let mut client = Client::connect(&node, Arc::default());
    let other = client.create("other").await;
    panic_under_the_lock(&node, database);

    client.send(Request::Transaction(database, Handle(0), Step::Commit(resize(1, 1))));
    assert_eq!(client.receive().await.unwrap_err(), Refusal::NotOwner);
    client.commit(other, resize(1, 1)).await;
    reopen(&node, database).await;
    client.commit(database, Commit { epoch: Epoch(2), ..resize(1, 1) }).await;
}

#[tokio::test(start_paused = true)]
async fn a_database_that_keeps_panicking_is_set_aside_for_a_while() {
    let (node, database) = start_with_database().await;
    for _ in 0..3 {
        panic_under_the_lock(&node, database);
        reopen(&node, database).await;
    }
    assert!(node.owner(database).is_none());
    assert!(node.quarantine.get(database).unwrap().refusal.to_string().contains("keeps meeting a bug"));
    sleep(Duration::from_secs(3)).await;
    reopen(&node, database).await;
    assert!(node.owner(database).is_some());
}

#[tokio::test(start_paused = true)]
async fn after_a_panic_in_a_fold_the_log_is_folded_all_the_same() {
    let stores = Stores::new();
    let node = start_on(&stores, "here:1").await;
    let database = Client::connect(&node, Arc::default()).create("shop").await;
    *stores.packs.panics_at_put_for.lock() = Some(database);
    sleep(Duration::from_secs(900)).await;
    assert_eq!(*stores.packs.panics_at_put_for.lock(), None, "nothing has panicked");

    reopen(&node, database).await;
    let history = node.owner(database).unwrap().history().clone();
    let commit = Commit { epoch: history.epoch(), ..resize(1, 1) };
    Client::connect(&node, Arc::default()).commit(database, commit).await;
    sleep(Duration::from_secs(900)).await;
    assert_eq!(history.checkpoints().recovery_lag(), Duration::ZERO);
}

/// A client whose first answer meets a bug.
struct Unlucky(AtomicBool);

impl Peer for Unlucky {
    fn send(&self, _: &[u8]) {
        assert!(self.0.swap(true, Relaxed), "a bug");
    }
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_an_acknowledgement_leaves_the_log_to_the_others() {
    let (node, database) = start_with_database().await;
    let mut client = Client::connect(&node, Arc::default());
    let (other, unlucky) = (client.create("other").await, Arc::new(Unlucky(false.into())));
    let mut session = ClientSession::new(node.clone(), unlucky.clone(), Arc::default(), &Security::default());
    send(&mut session, Request::Transaction(database, Handle(0), Step::Commit(resize(1, 1))));
    sleep(Duration::from_secs(5)).await;
    assert!(unlucky.0.load(Relaxed));

    client.commit(other, resize(1, 1)).await;
    reopen(&node, database).await;
    assert_eq!(node.owner(database).unwrap().history().head().version, Version(2));
}
