//! Where the chain of digests starts, and what keeps it whole. `model` checks every link of ordinary histories.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::Version;
use pagefold_store::PackStore;

use crate::world::{Database, World};

/// More than a fold or a fork waits for, in pages of 512 bytes.
const LARGE: u32 = 140_000;

async fn has_proof(db: &Database, version: Version) -> bool {
    db.history.proofs().prove(version).await.unwrap();
    db.history.versions().summary(version).await.unwrap().proof.is_some()
}

#[tokio::test(start_paused = true)]
async fn the_chain_of_older_data_starts_at_the_upgrade() {
    for pages in [100, LARGE] {
        let mut world = World::new();
        world.options.may_prove = Arc::new(|| false);
        let mut db = world.create(0).await;
        db.load(pages).await;
        let old = db.edit([1, 2]).await.version;
        db.history.fold().await.unwrap();
        assert!(!has_proof(&db, old).await);

        world.options.may_prove = Arc::new(|| true);
        db.move_to(world.server()).await;
        let new = db.edit([2, 3]).await.version;
        tokio::time::sleep(Duration::from_secs(if pages == LARGE { 5 } else { 0 })).await;
        db.check_proof(new).await;
        let proof = db.history.versions().summary(new).await.unwrap().proof;

        // An owner that has not heard of the upgrade yet must go on with the same chain.
        world.options.may_prove = Arc::new(|| false);
        db.move_to(world.server()).await;
        db.history.verifier().verify(new).await.unwrap();
        assert_eq!(db.history.versions().summary(new).await.unwrap().proof, proof);
        assert!(!has_proof(&db, old).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_far_from_the_head_goes_on_with_the_chain() {
    let world = World::new();
    let mut db = world.create(0).await;
    db.load(LARGE).await;
    db.load(LARGE).await;
    db.history.fold().await.unwrap();
    let mut child = db.fork(Version(1), 1, world.server()).await;
    let version = child.edit([7]).await.version;
    child.check_proof(version).await;
}

#[tokio::test(start_paused = true)]
async fn damage_stops_the_digests_but_not_the_fold_and_they_resume_when_it_is_gone() {
    let world = World::new();
    let mut db = world.create(0).await;
    db.load(20_000).await;
    db.history.fold().await.unwrap();
    let pack = world.packs().await.into_iter().max_by_key(|pack| pack.size).unwrap().name;
    let content = world.stores.get(&pack).await.unwrap();
    world.stores.delete(&pack).await.unwrap();
    db.move_to(world.server()).await;

    let unproved = db.edit([1]).await.version;
    db.history.fold().await.unwrap();
    assert!(!has_proof(&db, unproved).await);

    world.stores.put(&pack, content).await.unwrap();
    db.move_to(world.server()).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    let version = db.edit([1]).await.version;
    assert!(has_proof(&db, version).await);
    db.history.verifier().verify(version).await.unwrap();
}
