//! Taking over from what a follower has read.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use pagefold_format::{DatabaseId, PageNo, Version};
use pagefold_history::{Archive, DiskCache, Error, Follower};
use pagefold_store::{CommitStore, Op, PackStore, Write};
use tempfile::TempDir;

use crate::checkpoints;
use crate::world::{DAY, Database, World};

/// A server with a disk of its own.
fn standby(world: &mut World, folder: &TempDir) -> Arc<Archive> {
    world.options.disk = Some(DiskCache::open(folder.path().into(), 1 << 30).unwrap());
    let server = world.server();
    world.options.disk = None;
    server
}

async fn warm(follower: &mut Follower) {
    while !follower.step().await.unwrap() {}
}

async fn promote(db: &mut Database, server: &Arc<Archive>, follower: Follower) {
    db.history = server.take_over_from(follower, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_stops_anywhere_takes_over_every_version_exactly() {
    for seed in 0..8 {
        let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(seed));
        world.options.fold_bytes = [8 << 10, 1 << 20][seed as usize % 2];
        let (mut db, mut server) = (world.create(seed).await, world.server());
        *world.stores.delays.lock() = Some(rng.fork());
        let mut follower = Follower::new(&server, db.id);
        for _ in 0..600 {
            match rng.u32(..100) {
                0..3 => {
                    promote(&mut db, &server, follower).await;
                    db.check(db.head().version).await;
                    server = world.server();
                    follower = Follower::new(&server, db.id);
                }
                3..8 => db.history.fold().await.unwrap(),
                8..10 => db.history.collect_now().await.unwrap(),
                10..14 => db.history.times().set_retention(DAY * rng.u32(1..100)).await.unwrap(),
                14..50 => {
                    drop(tokio::time::timeout(Duration::from_millis(rng.u64(..60)), follower.step()).await)
                }
                50..60 => {
                    drop(tokio::time::timeout(Duration::from_millis(rng.u64(..9)), follower.prove()).await)
                }
                _ => db.churn().await,
            }
        }
        db.check_window().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_has_the_digests_that_it_computed_as_a_follower() {
    let world = World::new();
    let (mut db, server) = (world.create(0).await, world.server());
    let mut follower = Follower::new(&server, db.id);
    db.load(100).await;
    for _ in 0..2 {
        db.history.fold().await.unwrap();
        for page in 1..50 {
            db.edit([page, page + 1]).await;
        }
        warm(&mut follower).await;
        follower.prove().await.unwrap();
    }
    let (proved, later) = (db.head().version, db.edit([1]).await.version);
    promote(&mut db, &server, follower).await;
    let has_proof = async |version| db.history.versions().summary(version).await.unwrap().proof.is_some();
    assert_eq!([has_proof(proved).await, has_proof(later).await], [true, false]);
    db.history.fold().await.unwrap();
    db.check_window().await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_and_an_owner_give_the_same_digests_across_a_leap_of_versions() {
    let world = World::new();
    let (mut db, server) = (checkpoints::create(&world).await, world.server());
    let empty = db.history.checkpoints().lend().await.unwrap();
    db.id = DatabaseId(2);
    server.adopt_as_mirror(db.id, empty).await.unwrap();
    db.move_to(world.server()).await;
    db.load(10).await;
    db.history.fold().await.unwrap();
    let before = [db.edit([1]).await.version, db.edit([2]).await.version];
    db.history.mirroring().promote(None).await.unwrap();

    let mut follower = Follower::new(&server, db.id);
    warm(&mut follower).await;
    follower.prove().await.unwrap();
    let followed = follower.versions().unwrap();
    let leapt = followed.head().version;
    assert!(leapt.0 > before[1].0 + 1);
    db.move_to(world.server()).await;
    db.history.proofs().prove(leapt).await.unwrap();
    let mut previous = None;
    for version in [before[0], before[1], leapt] {
        let summary = followed.summary(version).await.unwrap();
        assert_eq!(summary.proof, db.history.versions().summary(version).await.unwrap().proof);
        assert!(previous.is_none_or(|it| it == summary.proof.unwrap().previous), "at {version}");
        previous = Some(summary.digest().unwrap());
    }
    db.check(before[1]).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_reads_exactly_beside_its_owners_maintenance() {
    let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(1));
    world.options.fold_bytes = 8 << 10;
    let (mut db, server) = (world.create(1).await, world.server());
    let mut follower = Follower::new(&server, db.id);
    warm(&mut follower).await;
    let versions = follower.versions().unwrap().clone();
    for _ in 0..100 {
        db.churn().await;
        if rng.u32(..5) == 0 {
            db.history.fold().await.unwrap();
        }
        let head = db.head().version;
        assert!(matches!(versions.read(PageNo::FIRST, head).await, Err(Error::OutOfRange(_))));
        warm(&mut follower).await;
        for version in [head, Version(rng.u64(..=head.0))] {
            db.check_in(&versions, version).await;
        }
    }
    promote(&mut db, &server, follower).await;
    db.churn().await;
    db.check_in(&versions, db.head().version).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_reads_every_version_exactly_across_folds_and_its_own_takeover() {
    let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(1));
    world.options.fold_bytes = 8 << 10;
    let (mut db, server) = (world.create(1).await, world.server());
    let mut follower = Follower::new(&server, db.id);
    warm(&mut follower).await;
    let versions = follower.versions().unwrap().clone();
    // A follower may refuse a read if the owner deletes a layer between its step and that read.
    db.history.close();
    for _ in 0..100 {
        db.churn().await;
        match rng.u32(..5) {
            0 => db.history.fold().await.unwrap(),
            1 => db.history.collect_now().await.unwrap(),
            _ => {}
        }
        let head = db.head().version;
        assert!(matches!(versions.read(PageNo::FIRST, head).await, Err(Error::OutOfRange(_))));
        warm(&mut follower).await;
        db.check_in(&versions, head).await;
        db.check_in(&versions, Version(rng.u64(..=head.0))).await;
    }
    promote(&mut db, &server, follower).await;
    db.churn().await;
    db.check_in(&versions, db.head().version).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_does_not_take_a_missing_pack_for_damage() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(100).await;
    db.history.fold().await.unwrap();
    let (mut follower, old) = (Follower::new(&world.server(), db.id), db.head().version);
    warm(&mut follower).await;
    for pack in world.stores.list(&db.id.to_string()).await.unwrap() {
        world.stores.delete(&pack.name).await.unwrap();
    }
    let read = follower.versions().unwrap().read(PageNo(50), old).await;
    assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
}

#[tokio::test]
async fn a_takeover_needs_no_pack_store_even_just_after_a_fold() {
    let (mut world, folder) = (World::new(), TempDir::new().unwrap());
    let (mut db, server) = (world.create(1).await, standby(&mut world, &folder));
    db.load(500).await;
    db.history.fold().await.unwrap();
    let mut follower = Follower::new(&server, db.id);
    warm(&mut follower).await;

    db.history.set_followed(true);
    db.edit(1..100).await;
    // The follower takes no step after the one that lets the fold go ahead.
    let answer = async {
        while !world.keys().await.iter().any(|key| key.contains("/next/")) {
            tokio::task::yield_now().await;
        }
        while world.keys().await.iter().any(|key| key.contains("/next/")) {
            follower.step().await.unwrap();
        }
    };
    tokio::join!(db.history.fold(), answer).0.unwrap();
    db.edit(50..150).await;

    world.stores.packs_down.store(true, SeqCst);
    promote(&mut db, &server, follower).await;
    db.edit(400..500).await;
    db.check(db.head().version).await;
}

#[tokio::test]
async fn the_pages_that_are_being_written_are_in_the_new_owners_cache_across_folds() {
    let (world, hot) = (World::new(), 10..20);
    let (mut db, server) = (world.create(1).await, world.server());
    db.load(100).await;
    let mut follower = Follower::new(&server, db.id);
    for _ in 0..3 {
        db.edit(hot.clone()).await;
        warm(&mut follower).await;
        db.history.fold().await.unwrap();
    }
    db.edit(hot.clone()).await;
    promote(&mut db, &server, follower).await;
    assert!(
        hot.into_iter().all(|page| db.history.versions().cached(PageNo(page), db.head().version).is_some())
    );
    db.check(db.head().version).await;
}

#[tokio::test]
async fn a_close_follower_has_all_of_a_small_database_in_its_cache() {
    let world = World::new();
    let (mut db, server) = (world.create(1).await, world.server());
    db.load(20).await;
    db.history.fold().await.unwrap();
    let mut follower = Follower::new(&server, db.id);
    warm(&mut follower).await;
    follower.preload().await.unwrap();
    promote(&mut db, &server, follower).await;
    assert!((1..=20).all(|page| db.history.versions().cached(PageNo(page), db.head().version).is_some()));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_has_died_only_delays_a_fold_and_leaves_no_key_behind() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    db.history.set_followed(true);
    db.history.fold().await.unwrap();
    assert_eq!(db.history.usage().unfolded_commits, 0);
    assert!(!world.keys().await.iter().any(|key| key.contains("/next/")));
}

async fn copy_commit_store(world: &World) -> Vec<(Bytes, Bytes)> {
    world.stores.commits.scan("a".into().."z".into(), 1000).await.unwrap()
}

async fn put_back(world: &World, copy: Vec<(Bytes, Bytes)>) {
    let puts = copy.into_iter().map(|(key, value)| Op::Put(key, value)).collect();
    for ops in [vec![Op::Delete("a".into().."z".into())], puts] {
        world.stores.commits.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_has_seen_nothing_later_than_an_old_copy_of_the_commit_store_does_not_serve_that() {
    for case in [
        "begins afterwards",
        "begins afterwards and can't list yet",
        "was cut off in between",
        "was cut off briefly",
    ] {
        let world = World::new();
        let (mut db, server) = (checkpoints::create(&world).await, world.server());
        db.load(10).await;
        let mut follower = Follower::new(&server, db.id);
        if case.starts_with("was cut off") {
            warm(&mut follower).await;
        }
        let copy = copy_commit_store(&world).await;
        db.edit([2]).await;
        db.history.fold().await.unwrap();
        db.history.checkpoints().checkpoint().await.unwrap();
        db.history.close();
        tokio::time::sleep(Duration::from_secs(if case.ends_with("briefly") { 4 } else { 20 })).await;
        put_back(&world, copy).await;

        if case.ends_with("can't list yet") {
            world.stores.packs_down.store(true, SeqCst);
            assert!(!matches!(follower.step().await, Ok(true)));
            world.stores.packs_down.store(false, SeqCst);
        } else {
            warm(&mut follower).await;
        }
        let outcome = server.take_over_from(follower, Some(checkpoints::label())).await;
        let outcome = outcome.map(|history| history.head().version);
        assert!(
            matches!(&outcome, Err(Error::Damaged(why)) if why.contains("gone back")),
            "{case}: {outcome:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_drops_what_it_has_read_of_a_history_that_the_store_has_lost() {
    // The history that takes its place is behind it, level with it, and ahead of it.
    for new_commits in [0, 2, 4] {
        let world = World::new();
        let (mut db, server) = (world.create(1).await, world.server());
        db.load(10).await;
        let (copy, versions) = (copy_commit_store(&world).await, db.versions.clone());
        db.edit([2]).await;
        db.edit([3]).await;
        let mut follower = Follower::new(&server, db.id);
        warm(&mut follower).await;

        db.history.close();
        put_back(&world, copy).await;
        db.versions = versions;
        db.move_to(world.server()).await;
        for _ in 0..new_commits {
            db.edit([4]).await;
        }
        promote(&mut db, &server, follower).await;
        assert_eq!(db.history.head(), db.head());
        db.check_window().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_waits_for_a_slow_pack_store_if_the_commit_store_has_restarted() {
    let mut world = World::new();
    world.options.last_restart = Arc::new(|_| Box::pin(async { Some(tokio::time::Instant::now()) }));
    let (mut db, server) = (checkpoints::create(&world).await, world.server());
    db.load(10).await;
    let mut follower = Follower::new(&server, db.id);
    warm(&mut follower).await;
    let copy = copy_commit_store(&world).await;
    db.edit([2]).await;
    db.history.fold().await.unwrap();
    db.history.checkpoints().checkpoint().await.unwrap();
    db.history.close();
    put_back(&world, copy).await;
    world.stores.lists_slowly.store(true, SeqCst);
    let outcome = server.take_over_from(follower, Some(checkpoints::label())).await.map(drop);
    assert!(matches!(&outcome, Err(Error::Damaged(why)) if why.contains("gone back")), "{outcome:?}");
}
