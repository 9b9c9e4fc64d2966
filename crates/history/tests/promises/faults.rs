//! Crashes, outages and damage cost time, never a right answer.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagefold_format::{Locator, PageNo, PageSize, Version};
use pagefold_history::{Archive, Error, Pressure, Stored};
use pagefold_store::PackStore;

use crate::world::{DAY, Database, World};

/// A database with something to fold, to merge and to collect, and a fork that borrows from it.
async fn untidy(world: &World) -> (Database, Database) {
    let mut db = world.create(1).await;
    db.history.close();
    db.load(200).await;
    db.load(200).await;
    let fork = db.fork(Version(1), 2, world.server()).await;
    fork.history.close();
    db.history.fold().await.unwrap();
    world.clock.pass(40 * DAY);
    for page in 1..10 {
        db.edit([page]).await;
        db.history.fold().await.unwrap();
    }
    db.edit([1]).await;
    (db, fork)
}

#[tokio::test]
async fn fold_and_collection_survive_a_failure_at_every_step() {
    for restart in [false, true] {
        for step in 1.. {
            let world = World::new();
            let (mut db, fork) = untidy(&world).await;
            world.stores.changes_left.store(step, SeqCst);
            let finished = db.history.collect_now().await.is_ok();
            world.stores.changes_left.store(i64::MAX, SeqCst);
            if restart {
                db.move_to(world.server()).await;
            }
            db.check_window().await;
            db.edit([2]).await;
            db.history.collect_now().await.unwrap();
            db.move_to(world.server()).await;
            db.check_window().await;
            fork.check_window().await;
            world.server().destroy(fork.id, None).await.unwrap();
            assert_eq!(world.pack_bytes().await, db.history.usage().pack_bytes, "step {step}");
            if finished {
                assert!(step > 15 && db.history.versions().pin(Version(1)).is_err(), "nothing was collected");
                break;
            }
        }
    }
}

#[tokio::test]
async fn a_drop_that_fails_at_any_step_is_finished_by_the_next() {
    for step in 1.. {
        let world = World::new();
        let (db, fork) = untidy(&world).await;
        world.stores.changes_left.store(step, SeqCst);
        let finished = world.server().destroy(db.id, None).await.is_ok()
            && world.server().destroy(fork.id, None).await.is_ok();
        world.stores.changes_left.store(i64::MAX, SeqCst);
        world.server().destroy(db.id, None).await.unwrap();
        world.server().destroy(fork.id, None).await.unwrap();
        assert_eq!(world.pack_bytes().await, 0);
        assert!(world.keys().await.iter().all(|key| key.ends_with("/fence")));
        if finished {
            break;
        }
    }
}

#[tokio::test]
async fn a_deposed_owner_deletes_nothing_that_its_successor_needs() {
    let world = World::new();
    let (old, _fork) = untidy(&world).await;
    old.history.fold().await.unwrap();
    let mut new = old.clone();
    new.move_to(world.server()).await;
    new.load(200).await;
    new.history.fold().await.unwrap();

    assert!(matches!(old.history.collect_now().await, Err(Error::Deposed)));
    new.move_to(world.server()).await;
    new.check_window().await;
}

/// Reads a page of the head from its pack, with a request that arrives only after `meanwhile`.
async fn slow_read(world: &World, db: &Database, meanwhile: impl Future) -> Result<Option<Stored>, Error> {
    // Readers of one block share a request, so the index must not be what is held up.
    db.history.versions().read(PageNo(200), db.head().version).await.unwrap();
    let (release, held) = tokio::sync::oneshot::channel();
    *world.stores.next_read.lock() = Some(held);
    let mut read = pin!(db.history.versions().read(PageNo(100), db.head().version));
    assert!(futures::poll!(&mut read).is_pending());
    meanwhile.await;
    release.send(()).unwrap();
    read.await
}

#[tokio::test]
async fn a_read_survives_a_fork_deleting_the_layer_that_its_own_database_has_just_rewritten() {
    let world = World::new();
    let (db, fork) = untidy(&world).await;
    let other = db.fork(db.head().version, 3, world.server()).await;
    let page = slow_read(&world, &db, async {
        db.history.collect_now().await.unwrap();
        for fork in [fork, other] {
            world.server().destroy(fork.id, None).await.unwrap();
        }
    });
    assert_eq!(page.await.unwrap().unwrap().page, db.versions.last().unwrap().1[&100]);
}

#[tokio::test]
async fn packs_that_a_successor_or_a_drop_has_deleted_are_not_reported_as_damage() {
    let world = World::new();
    let (old, _fork) = untidy(&world).await;
    let mut new = old.clone();
    let outcome = slow_read(&world, &old, async {
        new.move_to(world.server()).await;
        new.history.collect_now().await.unwrap();
    });
    assert!(matches!(outcome.await, Err(Error::Deposed)));

    new.move_to(world.server()).await;
    let outcome = slow_read(&world, &new, async { world.server().destroy(new.id, None).await.unwrap() });
    assert!(matches!(outcome.await, Err(Error::Dropped)));
}

#[tokio::test]
async fn without_the_pack_store_commits_go_on_then_slow_down_then_stop() {
    let mut world = World::new();
    world.options.log_bytes = 100_000;
    let mut db = world.create(1).await;
    db.load(10).await;
    world.stores.packs_down.store(true, SeqCst);
    let mut pressures = Vec::new();
    while db.history.pressure() != Pressure::Refuse {
        pressures.push(db.history.pressure());
        db.edit([1, 2]).await;
    }
    assert!(matches!(pressures[..], [Pressure::None, .., Pressure::Slow(_)]));
    assert!(matches!(db.history.fold().await, Err(Error::Unavailable(_))));

    world.stores.packs_down.store(false, SeqCst);
    db.history.fold().await.unwrap();
    assert_eq!(db.history.pressure(), Pressure::None);
    db.move_to(world.server()).await;
    db.check_window().await;
}

#[tokio::test]
async fn a_database_that_fills_the_log_is_stopped_before_its_neighbour_is() {
    let mut world = World::new();
    world.options.log_bytes = 1_000_000;
    let server = world.server();
    let (mut greedy, modest) = (world.create_on(server.clone(), 1).await, world.create_on(server, 2).await);
    greedy.load(10).await;
    world.stores.packs_down.store(true, SeqCst);
    while greedy.history.pressure() != Pressure::Refuse {
        assert_eq!(modest.history.pressure(), Pressure::None);
        greedy.edit([1, 2]).await;
    }
    assert_ne!(modest.history.pressure(), Pressure::Refuse);
}

/// Commits new contents for the first `count` pages, without putting a pack.
async fn write_inline(db: &mut Database, count: u32) {
    let size = PageSize::new(512).unwrap();
    let pages = (1..=count).map(|page| (page, Some(db.random_page(size)))).collect();
    let prepared = db.prepare(size, count, Default::default(), pages).await;
    db.log(prepared).await;
}

/// Writes to ten new databases of a group for as long as they are let, and returns them.
async fn fill_log(world: &World, server: &Arc<Archive>, group: u16) -> Vec<Database> {
    let mut all = Vec::new();
    for number in 1..=10 {
        let mut db = world.create_on(server.clone(), Locator::id_in(group, number).0).await;
        while db.history.pressure() != Pressure::Refuse {
            write_inline(&mut db, 4).await;
        }
        all.push(db);
    }
    all
}

#[tokio::test]
async fn a_cell_whose_pack_store_hangs_keeps_no_other_from_folding() {
    let world = World::new();
    let server = world.server();
    for number in 1..=20 {
        let mut db = world.create_on(server.clone(), Locator::id_in(1, number).0).await;
        write_inline(&mut db, 4).await;
        tokio::spawn(async move { db.history.fold().await });
    }
    while world.stores.hung_puts.load(SeqCst) < 8 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let mut healthy = world.create_on(server, 1).await;
    write_inline(&mut healthy, 4).await;
    let collected = tokio::time::timeout(Duration::from_secs(60), healthy.history.collect_now());
    collected.await.expect("it waits for the other cell").unwrap();
}

#[tokio::test]
async fn nor_from_committing_and_the_log_has_a_bound_however_many_hang() {
    let mut world = World::new();
    world.options.log_bytes = 1_000_000;
    let server = world.server();
    let mut healthy = world.create_on(server.clone(), 1).await;
    healthy.history.close();
    write_inline(&mut healthy, 20).await;
    let _first = fill_log(&world, &server, 1).await;
    assert_eq!(healthy.history.pressure(), Pressure::None);
    assert!(healthy.history.reserve(500_000, 0, false).is_some());
    let _second = fill_log(&world, &server, 2).await;
    assert!(healthy.history.reserve(500_000, 0, false).is_none());
}

#[tokio::test]
async fn a_damaged_pack_gives_an_error_and_never_a_wrong_page() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(4).await;
    db.edit([1, 2]).await;
    db.history.fold().await.unwrap();
    let (head, pages) = db.versions.last().unwrap();

    for pack in world.packs().await {
        let whole = world.stores.packs.get(&pack.name).await.unwrap();
        // The first eight bytes only label the file.
        for at in (8..whole.len()).step_by(7) {
            let mut damaged = whole.to_vec();
            damaged[at] ^= 1;
            world.stores.packs.put(&pack.name, damaged.into()).await.unwrap();
            let outcome = async {
                let history = world.server().take_over(db.id, None).await?;
                for (page, content) in pages {
                    assert_eq!(
                        history.versions().read(PageNo(*page), head.version).await?.unwrap().page,
                        content
                    );
                }
                history.verifier().verify(head.version).await
            };
            assert!(matches!(outcome.await, Err(Error::Damaged(_))), "byte {at} of {}", pack.name);
        }
        world.stores.packs.put(&pack.name, whole).await.unwrap();
    }
}

#[tokio::test]
async fn a_lost_pack_does_not_stop_later_layers_from_being_merged() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.history.close();
    db.load(4).await;
    db.history.fold().await.unwrap();
    world.stores.packs.delete(&world.packs().await[0].name).await.unwrap();
    let mut failures = Vec::new();
    for _ in 0..100 {
        db.edit([1]).await;
        failures.extend(db.history.collect_now().await.err());
        assert!(db.history.usage().layers < 25);
    }
    assert!(matches!(failures[..], [Error::Damaged(_)]), "{failures:?}");
}
