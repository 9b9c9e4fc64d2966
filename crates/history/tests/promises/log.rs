//! The log has one writer, no gaps and no forks.

use pagefold_format::{PageNo, Version};
use pagefold_history::Error;
use pagefold_store::CommitStore;

use crate::world::World;

#[tokio::test]
async fn a_deposed_owner_can_neither_log_nor_fold() {
    let world = World::new();
    let mut old = world.create(1).await;
    old.load(10).await;
    let mut new = old.clone();
    new.move_to(world.server()).await;

    let write = old.clone().history.log_write(&[old.prepare_edit([1]).await.record]);
    assert_eq!(world.stores.write(vec![write]).await.unwrap(), [false]);
    assert!(matches!(old.history.logged().await, Err(Error::Deposed)));
    assert!(matches!(old.history.fold().await, Err(Error::Deposed)));
    new.edit([2]).await;
    new.check_window().await;
}

#[tokio::test]
async fn a_write_that_is_early_or_repeated_changes_nothing() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    let first = db.prepare_edit([1]).await.record;
    let mut second = first.clone();
    second.commit.version = Version(3);
    let [first, second] = [first, second].map(|record| db.history.log_write(&[record]));

    for (write, held) in [(&second, false), (&first, true), (&first, false), (&second, true), (&first, false)]
    {
        assert_eq!(world.stores.write(vec![write.clone()]).await.unwrap(), [held]);
    }
    assert_eq!(db.history.logged().await.unwrap(), Version(3));
}

#[tokio::test]
async fn fold_empties_the_log_and_keeps_commit_ids() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    let commit = db.edit([3]).await;
    db.history.fold().await.unwrap();
    assert!(!world.keys().await.iter().any(|key| key.contains("/log/")));

    db.move_to(world.server()).await;
    assert_eq!(db.history.find(commit.id, Version(1)).await.unwrap(), Some(commit));
}

#[tokio::test]
async fn a_busy_page_does_not_push_live_pages_out_of_the_cache() {
    let mut world = World::new();
    world.options.cache_bytes = 1 << 20;
    let mut db = world.create(1).await;
    db.load(100).await;
    db.check(Version(1)).await;
    for _ in 0..5000 {
        db.edit([1]).await;
    }
    let head = db.head().version;
    assert!((1..=100).all(|page| db.history.cached(PageNo(page), head).is_some()));
    assert!(db.history.cached(PageNo(1), Version(head.0 - 1)).is_some());
}

#[tokio::test]
async fn a_dropped_database_stays_dropped() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    world.server().destroy(db.id).await.unwrap();
    assert!(matches!(db.history.logged().await, Err(Error::Dropped)));
    assert!(matches!(world.server().take_over(db.id).await, Err(Error::Dropped)));
    assert_eq!(world.pack_bytes().await, 0);
}
