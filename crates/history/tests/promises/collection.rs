//! Collection frees what nobody needs, and nothing else.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagefold_format::{PageNo, PageSize, Version};
use pagefold_history::{DiskCache, Error};

use crate::world::{DAY, Stores, World};

#[tokio::test]
async fn space_levels_off_and_ends_near_that_of_a_fresh_load() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.history.times().set_retention(5 * DAY).await.unwrap();
    db.load(1000).await;
    let fresh = world.pack_bytes().await;
    let mut space = Vec::new();
    for day in 0..60 {
        for commit in 0..20 {
            db.edit((1..=50).map(|n| (day * 7 + commit * 50 + n) % 1000 + 1)).await;
            world.clock.pass(DAY / 20);
        }
        db.history.collect_now().await.unwrap();
        space.push(world.pack_bytes().await);
    }
    // Every three weeks all pages are stored whole again on one day, and each half has such a day.
    let [early, late] = [&space[..30], &space[30..]].map(|days| *days.iter().max().unwrap());
    assert!(late * 10 <= early * 11 && late <= 3 * fresh, "{space:?}");
    // Apart from such a day, none is over a tenth above the first ten.
    let limit = space[..10].iter().max().unwrap() * 11 / 10;
    assert!(space.windows(20).all(|days| days.iter().filter(|it| **it > limit).count() <= 1), "{space:?}");
    db.check_window().await;

    world.clock.pass(6 * DAY);
    db.history.collect_now().await.unwrap();
    assert!(world.pack_bytes().await * 10 <= fresh * 13);
    db.check_window().await;
}

#[tokio::test]
async fn a_little_churn_does_not_rewrite_a_large_database() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(20_000).await;
    let loaded = world.stores.bytes_put.load(SeqCst);
    for page in 1..50 {
        db.edit([page]).await;
        world.clock.pass(40 * DAY);
        db.history.collect_now().await.unwrap();
    }
    assert!(world.stores.bytes_put.load(SeqCst) - loaded < loaded / 50);
    assert!(db.history.usage().layers < 12);
}

#[tokio::test]
async fn nor_does_a_refusal_for_a_limit_that_no_collection_can_meet() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.history.close();
    // The second load makes the first garbage, so that there is a base.
    db.load(2000).await;
    db.load(2000).await;
    world.clock.pass(40 * DAY);
    db.history.collect_now().await.unwrap();
    let (loaded, live) = (world.stores.bytes_put.load(SeqCst), db.history.usage().pack_bytes);
    for page in 1..20 {
        db.history.note_over_limit(live / 10 * 9);
        db.edit([page]).await;
        world.clock.pass(40 * DAY);
        db.history.collect_now().await.unwrap();
    }
    assert!(world.stores.bytes_put.load(SeqCst) - loaded < live / 2);

    // A limit that can be met is, whatever lower one is noted after it.
    let limit = db.history.usage().pack_bytes - 1;
    db.history.note_over_limit(limit);
    db.history.note_over_limit(1);
    db.history.collect_now().await.unwrap();
    assert!(db.history.usage().pack_bytes <= limit);
}

#[tokio::test]
async fn a_pinned_version_outlives_the_window_and_then_gives_an_error() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(100).await;
    let pin = db.history.versions().pin(Version(1)).unwrap();
    db.load(100).await;
    world.clock.pass(40 * DAY);
    db.history.collect_now().await.unwrap();
    db.check(Version(1)).await;

    drop(pin);
    db.history.collect_now().await.unwrap();
    assert!(matches!(db.history.versions().read(PageNo(1), Version(1)).await, Err(Error::OutOfRange(_))));
    assert_eq!(db.history.versions().changed(Version(1), Version(2)).await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_gives_readers_time_to_pin_again() {
    let mut world = World::new();
    world.options.pin_grace = Duration::from_secs(15);
    let mut db = world.create(1).await;
    db.load(100).await;
    db.load(100).await;
    let _pin = db.history.versions().pin(Version(1)).unwrap();
    world.clock.pass(40 * DAY);
    db.history.fold().await.unwrap();

    db.move_to(world.server()).await;
    let history = db.history.clone();
    let collection = tokio::spawn(async move { history.collect_now().await });
    tokio::time::sleep(Duration::from_secs(14)).await;
    let _pin = db.history.versions().pin(Version(1)).unwrap();
    collection.await.unwrap().unwrap();
    db.check(Version(1)).await;
}

#[tokio::test(start_paused = true)]
async fn maintenance_runs_by_itself_and_then_makes_no_requests() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(1000).await;
    let fresh = world.pack_bytes().await;
    db.load(1000).await;
    world.clock.pass(40 * DAY);
    tokio::time::sleep(Duration::from_secs(600)).await;
    assert!(world.pack_bytes().await * 10 <= fresh * 13);

    let requests = world.stores.requests.load(SeqCst);
    world.clock.pass(40 * DAY);
    tokio::time::sleep(DAY).await;
    assert_eq!(world.stores.requests.load(SeqCst), requests);
}

#[tokio::test(start_paused = true)]
async fn an_owner_with_a_disk_neither_reads_back_nor_lists_the_packs_that_it_wrote() {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    world.options.disk = Some(DiskCache::open(folder.path().into(), 1 << 30).unwrap());
    world.options.cache_bytes = 64 << 10;
    let mut db = world.create(1).await;
    db.load(1000).await;
    // A commit and a cold read each second, for an hour.
    for _ in 0..3600 {
        world.clock.pass(Duration::from_secs(1));
        tokio::time::sleep(Duration::from_secs(1)).await;
        let pages = [(); 2].map(|()| db.rng.u32(1..=1000));
        db.edit([pages[0]]).await;
        db.history.versions().read(PageNo(pages[1]), db.head().version).await.unwrap();
    }
    let Stores { requests, gets, lists, .. } = &*world.stores;
    println!("{requests:?} requests, and {} layers", db.history.usage().layers);
    assert_eq!([gets, lists].map(|count| count.load(SeqCst)), [0, 0]);
    assert!(db.history.usage().layers < 20 && world.packs().await.len() < 30);
}

#[tokio::test]
async fn forks_share_packs_and_outlive_their_parents() {
    let world = World::new();
    let mut parent = world.create(1).await;
    parent.load(1000).await;
    for page in 1..5 {
        parent.edit([page]).await;
    }
    parent.history.fold().await.unwrap();
    let written = world.stores.bytes_put.load(SeqCst);
    let child = parent.fork(Version(3), 2, world.server()).await;
    let mut grandchild = child.fork(Version(2), 3, world.server()).await;
    assert_eq!(world.stores.bytes_put.load(SeqCst), written);

    world.server().destroy(parent.id, None).await.unwrap();
    child.check_window().await;
    world.server().destroy(child.id, None).await.unwrap();
    grandchild.edit([3, 4]).await;
    grandchild.move_to(world.server()).await;
    grandchild.check_window().await;

    // Once it has rewritten what it borrowed, nothing of its ancestors is left.
    grandchild.load(1000).await;
    world.clock.pass(40 * DAY);
    grandchild.history.collect_now().await.unwrap();
    assert!(world.packs().await.iter().all(|pack| pack.name.starts_with(&grandchild.id.to_string())));
    assert!(!world.keys().await.iter().any(|key| key.contains("/hold/")));
}

#[tokio::test]
async fn abandoned_staging_is_swept_but_not_while_it_may_be_logged() {
    let world = World::new();
    let mut db = world.create(1).await;
    let size = PageSize::new(512).unwrap();
    let mut staging = db.history.stage(Version(0), size).await.unwrap();
    staging.push(vec![(PageNo(1), Some(db.random_page(size)))]).await.unwrap();
    let staged = staging.finish(1).await.unwrap();
    db.history.collect_now().await.unwrap();
    assert_eq!(world.packs().await.len(), 1);
    drop(staged);
    db.history.collect_now().await.unwrap();
    assert_eq!(world.packs().await.len(), 0);

    let pages = [(1, Some(db.random_page(size)))].into();
    let _in_flight = db.clone().history.log_write(&[db.prepare(size, 1, pages, [].into()).await.record]);
    db.history.collect_now().await.unwrap();
    assert_eq!(world.packs().await.len(), 1);
    db.move_to(world.server()).await;
    db.history.collect_now().await.unwrap();
    assert_eq!(world.packs().await.len(), 0);
}
