//! What a long history, a small disk and a forgotten reader cost.

use std::sync::atomic::Ordering::SeqCst;

use pagefold_format::{PageNo, PageSize, Version};
use pagefold_history::DiskCache;

use crate::world::{DAY, Database, HOUR, World};

/// A database that is looked after only on request.
async fn loaded(world: &World, pages: u32) -> Database {
    let mut db = world.create(1).await;
    db.history.close();
    db.load(pages).await;
    db
}

/// Some commits, mostly to the lower pages.
async fn churn(db: &mut Database, commits: u32, pages_each: u32) {
    let count = db.head().shape.page_count;
    for _ in 0..commits {
        let pages: Vec<_> =
            (0..pages_each).map(|_| 1 + (db.rng.f64().powi(3) * f64::from(count)) as u32).collect();
        db.edit(pages).await;
    }
}

async fn requests_to_read(world: &World, db: &Database, page: u32, version: Version) -> u64 {
    let before = world.stores.gets.load(SeqCst);
    let stored = db.history.versions().read(PageNo(page), version).await.unwrap().unwrap();
    assert_eq!(stored.page, db.versions[version.0 as usize].1[&page]);
    world.stores.gets.load(SeqCst) - before
}

#[tokio::test]
async fn a_cold_page_takes_one_request_and_two_in_the_past() {
    let mut world = World::new();
    let mut db = loaded(&world, 1000).await;
    // A page that is not cached is stored whole, which would make this easy.
    db.check(Version(1)).await;
    for _ in 0..60 {
        churn(&mut db, 5, 20).await;
        world.clock.pass(DAY / 3);
        db.history.collect_now().await.unwrap();
    }
    world.options.cache_bytes = 0;
    db.move_to(world.server()).await;
    db.history.close();
    for (version, most) in [(db.head().version, 1), (Version(298), 2), (Version(150), 2), (Version(3), 2)] {
        db.check(version).await;
        for page in 1..=1000 {
            assert!(requests_to_read(&world, &db, page, version).await <= most, "page {page} at {version}");
        }
    }
}

#[tokio::test]
async fn a_first_read_needs_the_roots_of_few_layers_however_many_there_are() {
    let mut world = World::new();
    world.options.merge_bytes = 128 << 10;
    let mut db = loaded(&world, 40).await;
    for _ in 0..640 {
        // The last page never changes, so only the oldest layer would have it.
        for _ in 0..20 {
            db.edit(1..=4).await;
        }
        world.clock.pass(HOUR);
        db.history.collect_now().await.unwrap();
    }
    assert!(db.history.usage().layers > 60, "{:?}", db.history.usage());
    for version in [db.head().version, Version(7000)] {
        db.move_to(world.server()).await;
        assert!(requests_to_read(&world, &db, 40, version).await < 25);
        db.check(version).await;
    }
    db.history.verifier().verify_indexes().await.unwrap();
    for _ in 0..4 {
        world.clock.pass(7 * DAY);
        db.history.collect_now().await.unwrap();
        db.check(db.history.times().oldest().await.unwrap().version).await;
    }
    assert!(db.history.usage().layers < 30);
}

#[tokio::test]
async fn fresh_images_stay_a_small_part_of_a_history_that_dwarfs_its_database() {
    let mut stored = Vec::new();
    for may_reshape in [false, true] {
        let mut world = World::new();
        (world.options.merge_bytes, world.options.may_reshape) =
            (32 << 10, std::sync::Arc::new(move || may_reshape));
        let mut db = loaded(&world, 200).await;
        for _ in 0..400 {
            db.edit(1..=40).await;
            world.clock.pass(HOUR);
            db.history.collect_now().await.unwrap();
        }
        db.check(Version(200)).await;
        stored.push(world.pack_bytes().await);
    }
    assert!(stored[1] * 2 < stored[0] * 3, "{stored:?}");
}

#[tokio::test(start_paused = true)]
async fn a_disk_cache_that_is_too_small_fetches_no_more_than_none() {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    let mut db = loaded(&world, 8000).await;
    db.history.fold().await.unwrap();
    world.options.cache_bytes = 0;
    let mut fetched = Vec::new();
    for disk in [None, Some(DiskCache::open(folder.path().into(), 1 << 20).unwrap())] {
        world.options.disk = disk;
        db.move_to(world.server()).await;
        let (before, mut rng) = (world.stores.bytes_got.load(SeqCst), fastrand::Rng::with_seed(1));
        for _ in 0..3000 {
            requests_to_read(&world, &db, 1 + (rng.f64().powi(4) * 8000.0) as u32, Version(1)).await;
            tokio::time::sleep(HOUR / 100_000).await;
        }
        fetched.push(world.stores.bytes_got.load(SeqCst) - before);
    }
    assert!(fetched[1] < fetched[0] / 2, "{fetched:?}");
}

#[tokio::test]
async fn a_forgotten_reader_keeps_only_its_own_version_under_any_owner() {
    let world = World::new();
    let mut db = loaded(&world, 500).await;
    churn(&mut db, 20, 20).await;
    db.history.collect_now().await.unwrap();
    let (fresh, version) = (world.pack_bytes().await, Version(10));
    let mut _pin = db.history.versions().pin_alone(version).unwrap();
    for round in 0..12 {
        churn(&mut db, 50, 40).await;
        if round % 4 == 3 {
            db.load(500).await;
            db.move_to(world.server()).await;
            _pin = db.history.versions().pin_alone(version).unwrap();
        }
        world.clock.pass(40 * DAY);
        db.history.collect_now().await.unwrap();
        assert!(world.pack_bytes().await <= 2 * fresh);
        assert!(db.history.versions().pin_alone(version.next()).is_err());
        db.check_in(db.history.versions(), version).await;
    }
    assert!(db.history.fork(version, pagefold_format::DatabaseId(2)).await.is_err());
    drop(_pin);
    db.history.collect_now().await.unwrap();
    assert!(world.pack_bytes().await <= fresh && db.history.versions().pin_alone(version).is_err());
}

#[tokio::test]
async fn a_collection_in_many_steps_survives_a_failure_at_each_with_its_readers_and_forks() {
    for step in 1.. {
        let mut world = World::new();
        world.options.merge_bytes = 8 << 20;
        let mut db = loaded(&world, 200).await;
        for days in [1, 1, 20, 20] {
            for _ in 0..4 {
                churn(&mut db, 1, 100).await;
                world.clock.pass(DAY * days / 4);
            }
            db.history.fold().await.unwrap();
        }
        let mut _pin = db.history.versions().pin_alone(Version(3)).unwrap();
        world.stores.changes_left.store(step, SeqCst);
        let finished = db.history.collect_now().await.is_ok();
        world.stores.changes_left.store(i64::MAX, SeqCst);
        if step % 2 == 0 {
            db.move_to(world.server()).await;
            _pin = db.history.versions().pin_alone(Version(3)).unwrap();
        }
        let fork = db.fork(Version(13), 2, world.server()).await;
        for _ in 0..2 {
            db.check_in(db.history.versions(), Version(3)).await;
            for each in [&db, &fork] {
                each.check_window().await;
                each.history.verifier().verify_indexes().await.unwrap();
                each.history.collect_now().await.unwrap();
            }
        }
        drop(_pin);
        db.history.collect_now().await.unwrap();
        world.server().destroy(fork.id, None).await.unwrap();
        assert_eq!(world.pack_bytes().await, db.history.usage().pack_bytes, "step {step}");
        if finished {
            assert!(step > 15 && db.history.versions().pin(Version(4)).is_err(), "nothing was collected");
            break;
        }
    }
}

#[tokio::test]
async fn a_full_disk_is_collected_although_every_layer_has_pages_in_use_and_no_copy_would_fit() {
    const MB: u64 = 1 << 20;
    let (world, size) = (World::new(), PageSize::new(65536).unwrap());
    *world.stores.disks.lock() = [256 * MB, 0, 0].map(Some);
    let mut db = world.create(1).await;
    db.history.close();
    // 100 MB, and then a random sixth of that at a time.
    for share in std::iter::once(1).chain([6; 7]) {
        let pages: Vec<_> = (1..=1600).filter(|_| db.rng.u32(..share) == 0).collect();
        let pages = pages.into_iter().map(|page| (page, Some(db.random_page(size)))).collect();
        let prepared = db.prepare(size, 1600, pages, [].into()).await;
        db.log(prepared).await;
    }
    assert!(world.pack_bytes().await > 205 * MB);
    world.clock.pass(40 * DAY);
    db.history.collect_now().await.unwrap();
    assert!(world.pack_bytes().await < 101 * MB);
    db.move_to(world.server()).await;
    db.check_window().await;
}

/// Lets the background work run for some seconds.
async fn wait(world: &World, seconds: u32) {
    for _ in 0..seconds {
        world.clock.pass(HOUR / 3600);
        tokio::time::sleep(HOUR / 3600).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_database_that_is_being_filled_is_not_collected_until_it_has_garbage() {
    let (mut world, size) = (World::new(), PageSize::new(4096).unwrap());
    world.options.merge_bytes = 256 << 20;
    let mut db = world.create(1).await;
    db.history.times().set_retention(HOUR / 60).await.unwrap();
    let mut written = Vec::new();
    for load in 0..80 {
        let pages = (1..=50).map(|page| (load % 40 * 50 + page, Some(db.random_page(size)))).collect();
        let prepared = db.prepare(size, 50 * (load + 1).min(40), pages, [].into()).await;
        db.log(prepared).await;
        wait(&world, 90).await;
        written.push(world.stores.bytes_put.load(SeqCst));
    }
    let live = db.head().shape.file_size();
    assert!(written[39] < 3 * live, "{} bytes were written for {live}", written[39]);
    assert!(world.pack_bytes().await * 10 < live * 13);
    db.check_window().await;
}

#[tokio::test(start_paused = true)]
async fn a_short_history_gets_fresh_images_only_once_the_disk_lacks_its_packs() {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    world.options.disk = Some(DiskCache::open(folder.path().into(), 64 << 20).unwrap());
    let mut db = world.create(1).await;
    db.history.times().set_retention(HOUR / 60).await.unwrap();
    db.load(4000).await;
    db.check(Version(1)).await;
    let loaded = world.stores.bytes_put.load(SeqCst);
    for round in 0..20 {
        db.edit((1..=50).map(|page| page * 20 + round)).await;
        wait(&world, 20).await;
    }
    assert!(world.stores.bytes_put.load(SeqCst) - loaded < 1000 * 512 / 2);

    (world.options.disk, world.options.cache_bytes) = (None, 0);
    db.move_to(world.server()).await;
    wait(&world, 90).await;
    db.check(db.head().version).await;
    for page in 1..=1000 {
        assert_eq!(requests_to_read(&world, &db, page, db.head().version).await, 1);
    }
}

#[tokio::test]
async fn a_large_commit_keeps_deltas_that_are_read_over_whatever_is_not_yet_folded() {
    let world = World::new();
    let mut db = loaded(&world, 3000).await;
    db.history.fold().await.unwrap();
    let before = world.pack_bytes().await;
    for round in 0..3 {
        db.edit((1..=3000).step_by(50 + round)).await;
        db.edit_in_bulk(1..=3000).await;
    }
    let kept = world.pack_bytes().await - before;
    assert!(kept < 3 * 3000 * 150, "{kept} bytes for pages of 512, of which 60 have changed");
    for _ in 0..2 {
        db.check_window().await;
        db.move_to(world.server()).await;
        db.check_window().await;
        db.history.collect_now().await.unwrap();
    }
}
