//! What is said while commits are late for the pack store.

use pagefold_protocol::audit::{Finding, Inquiry};

use super::*;

#[tokio::test(start_paused = true)]
async fn a_server_is_not_well_while_a_recovery_would_lose_more_than_a_minute() {
    let stores = Stores::new();
    let node = start_on(&stores, "here:1").await;
    let mut client = Client::connect(&node, Arc::default());
    client.create("shop").await;
    let mut describe = async |wait| {
        sleep(Duration::from_secs(wait)).await;
        client.send(Request::Cluster(Cluster::Describe));
        client.receive().await
    };
    stores.packs.is_hung.store(true, Relaxed);
    describe(55).await.unwrap();
    let refusal = describe(10).await.unwrap_err().to_string();
    assert!(refusal.contains("a recovery would lose the last") && refusal.contains("shop"), "{refusal}");
    stores.packs.is_hung.store(false, Relaxed);
    describe(10).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_commit_is_listed_without_a_digest_that_is_only_late() {
    let stores = Stores::new();
    let node = start_on(&stores, "here:1").await;
    let mut client = Client::connect(&node, Arc::default());
    let database = client.create("shop").await;
    node.owner(database).unwrap().history().fold().await.unwrap();
    let writes = vec![(PageNo::FIRST, Delta::image(&[9; 4096]))];
    client.commit(database, Commit { writes, ..resize(1, 1) }).await;
    // The next owner has to read what that page held.
    node.owners.evict(database);
    node.route(database, None::<String>.into_iter().collect(), false, Access::Read).await.unwrap();
    let mut list = async |is_hung| {
        stores.packs.is_hung.store(is_hung, Relaxed);
        let log = Inquiry::Log { newest: Version(2), oldest: Version(2) };
        client.send(Request::Manage(database, admin::Manage::Inquire(log)));
        client.receive().await
    };
    assert!(matches!(list(true).await, Err(Refusal::Later(why)) if why.contains("digests")));
    let Ok(Answer::Admin(admin::Answer::Finding(Finding::Commits(listed)))) = list(false).await else {
        panic!()
    };
    assert!(listed[0].proof.is_some());
}
