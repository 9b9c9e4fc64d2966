//! A history goes on in another cell, and moves there.

use std::sync::atomic::Ordering::SeqCst;

use pagefold_format::Version;
use pagefold_history::{Folder, Presence};
use pagefold_store::{CommitStore, Op, PackStore, Write};

use crate::checkpoints::{check_recovery, create, freeze, label, newest, take_over};
use crate::world::{DAY, World};

const MB: u64 = 1 << 20;

#[tokio::test]
async fn new_layers_go_where_there_is_room_and_collection_drains_the_full_cell() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(300).await;
    *world.stores.disks.lock() = [Some(0), Some(0), Some(1000 * MB)];
    db.edit(1..50).await;
    db.history.fold().await.unwrap();
    db.load(200).await;
    assert_eq!(db.history.whereabouts().cell(), 2);
    db.move_to(world.server()).await;
    db.check_window().await;

    world.clock.pass(40 * DAY);
    db.history.collect_now().await.unwrap();
    assert!(world.packs().await.iter().all(|pack| pack.name.starts_with("guests/0002")));
    db.check_window().await;
    assert!(
        db.history.whereabouts().move_to_cell(1).await.is_err()
            && db.history.whereabouts().move_to_cell(3).await.is_err()
    );
}

#[tokio::test]
async fn a_move_needs_only_its_own_bytes_and_the_reserve() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.history.close();
    db.load(300).await;
    db.history.fold().await.unwrap();
    *world.stores.disks.lock() = [Some(100_000 * MB); 3];
    let fill =
        |cell, bytes| world.stores.sizes.lock().insert(format!("guests/000{cell}000000000000/others"), bytes);
    fill(1, 93_000 * MB);
    fill(2, 99_900 * MB);
    assert!(db.history.whereabouts().move_to_cell(2).await.is_err());
    db.history.whereabouts().move_to_cell(1).await.unwrap();
    assert!(world.packs().await.iter().all(|pack| pack.name.starts_with("guests/0001")));
    db.check_window().await;
}

#[tokio::test]
async fn a_server_that_does_not_know_the_cell_takes_no_pack_for_lost() {
    let mut world = World::new();
    let mut db = world.create(1).await;
    db.load(3).await;
    db.history.whereabouts().move_to_cell(1).await.unwrap();
    world.options.is_out_of_reach = std::sync::Arc::new(|group| group == 1);
    assert!(matches!(
        world.server().take_over(db.id, None).await,
        Err(pagefold_history::Error::Unavailable(_))
    ));
}

#[tokio::test]
async fn nor_does_one_that_has_followed_the_database_since_before_it_moved() {
    let mut world = World::new();
    let mut db = world.create(1).await;
    db.load(3).await;
    db.history.fold().await.unwrap();
    world.options.is_out_of_reach = std::sync::Arc::new(|group| group == 1);
    let server = world.server();
    let mut follower = pagefold_history::Follower::new(&server, db.id);
    follower.step().await.unwrap();
    db.history.whereabouts().move_to_cell(1).await.unwrap();
    let opened = server.take_over_from(follower, None).await;
    assert!(matches!(opened, Err(pagefold_history::Error::Unavailable(_))));
}

#[tokio::test]
async fn a_move_that_fails_at_any_step_loses_nothing_and_leaves_nothing() {
    for step in 1.. {
        let world = World::new();
        let mut db = world.create(1).await;
        db.history.close();
        db.load(100).await;
        db.edit(1..20).await;
        db.edit(10..30).await;
        let mut _pin = db.history.versions().pin_alone(Version(1)).unwrap();
        world.clock.pass(40 * DAY);
        db.edit([5]).await;
        db.history.purger().purge().await.unwrap();
        let fork = db.fork(Version(4), 2, world.server()).await;
        db.load(100).await;

        world.stores.changes_left.store(step, SeqCst);
        let finished = db.history.whereabouts().move_to_cell(1).await.is_ok();
        world.stores.changes_left.store(i64::MAX, SeqCst);
        db.move_to(world.server()).await;
        _pin = db.history.versions().pin_alone(Version(1)).unwrap();
        db.check_window().await;
        // The next owner goes on unasked.
        db.history.collect_now().await.unwrap();
        fork.check_window().await;
        fork.history.whereabouts().move_to_cell(1).await.unwrap();
        assert!(world.packs().await.iter().all(|pack| pack.name.starts_with("guests/0001")), "step {step}");
        db.check_in(db.history.versions(), Version(1)).await;
        for each in [db, fork] {
            each.history.verifier().verify(each.head().version).await.unwrap();
            world.server().destroy(each.id, None).await.unwrap();
        }
        assert_eq!(world.pack_bytes().await, 0);
        if finished {
            break;
        }
    }
}

#[tokio::test]
async fn a_cell_that_refuses_every_put_stops_no_checkpoint_sweep_or_drop_whatever_step_fails() {
    for step in 1.. {
        let world = World::new();
        let mut db = create(&world).await;
        db.history.close();
        db.load(100).await;
        db.history.collect_now().await.unwrap();
        *world.stores.disks.lock() = [Some(0), Some(0), Some(1000 * MB)];
        db.edit(1..100).await;
        world.clock.pass(40 * DAY);
        world.stores.changes_left.store(step, SeqCst);
        let finished = db.history.purger().purge().await.is_ok();
        world.stores.changes_left.store(i64::MAX, SeqCst);
        let (packs, checkpoint) = (freeze(&world).await, newest(&*world.stores, db.id).await);
        assert!(!finished || checkpoint.head() == db.head());
        check_recovery(&world, packs, &db, checkpoint, &[]).await;

        take_over(&world, &mut db).await;
        db.history.purger().purge().await.unwrap();
        let left = world.stores.packs.list("").await.unwrap();
        assert!(left.iter().all(|it| it.name.contains("/0002")), "step {step}: {left:?}");
        world.server().destroy(db.id, Some(label())).await.unwrap();
        assert!(world.packs().await.is_empty() && newest(&*world.stores, db.id).await.is_tombstone());
        if finished {
            break;
        }
    }
}

#[tokio::test]
async fn checkpoints_in_another_cell_show_that_the_commit_store_has_gone_back_and_a_recovery_finds_them() {
    for room_for_signposts in [0, MB] {
        let world = World::new();
        let mut db = create(&world).await;
        db.load(10).await;
        db.history.collect_now().await.unwrap();
        let all = || "db/".into().."db0".into();
        let copy = world.stores.commits.scan(all(), usize::MAX).await.unwrap();
        *world.stores.disks.lock() = [Some(room_for_signposts), Some(1000 * MB), Some(0)];
        db.edit([1]).await;
        db.history.collect_now().await.unwrap();
        db.history.close();

        let puts = copy.into_iter().map(|(key, value)| Op::Put(key, value));
        for ops in [vec![Op::Delete(all())], puts.collect()] {
            world.stores.commits.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
        }
        assert!(world.server().take_over(db.id, Some(label())).await.is_err());
        assert_eq!(world.server().presence(db.id).await.unwrap(), Presence::Stale);
        world.stores.disks.lock()[0] = None;
        Folder::fence(&*world.stores, db.id).await.unwrap();
        assert_eq!(newest(&world.stores.packs, db.id).await.head(), db.head());
    }
}
