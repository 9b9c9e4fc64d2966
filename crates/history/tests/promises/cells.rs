//! A history goes on in another cell, and moves there.

use std::sync::atomic::Ordering::SeqCst;

use pagefold_format::Version;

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
    assert_eq!(db.history.cell(), 2);
    db.move_to(world.server()).await;
    db.check_window().await;

    world.clock.pass(40 * DAY);
    db.history.collect_now().await.unwrap();
    assert!(world.packs().await.iter().all(|pack| pack.name.starts_with("guests/0002")));
    db.check_window().await;
    assert!(db.history.move_to_cell(1).await.is_err() && db.history.move_to_cell(3).await.is_err());
}

#[tokio::test]
async fn a_server_that_does_not_know_the_cell_takes_no_pack_for_lost() {
    let mut world = World::new();
    let mut db = world.create(1).await;
    db.load(3).await;
    db.history.move_to_cell(1).await.unwrap();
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
    db.history.move_to_cell(1).await.unwrap();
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
        db.history.purge().await.unwrap();
        let fork = db.fork(Version(4), 2, world.server()).await;
        db.load(100).await;

        world.stores.changes_left.store(step, SeqCst);
        let finished = db.history.move_to_cell(1).await.is_ok();
        world.stores.changes_left.store(i64::MAX, SeqCst);
        db.move_to(world.server()).await;
        _pin = db.history.versions().pin_alone(Version(1)).unwrap();
        db.check_window().await;
        // The next owner goes on unasked.
        db.history.collect_now().await.unwrap();
        fork.check_window().await;
        fork.history.move_to_cell(1).await.unwrap();
        assert!(world.packs().await.iter().all(|pack| pack.name.starts_with("guests/0001")), "step {step}");
        db.check_in(db.history.versions(), Version(1)).await;
        for each in [db, fork] {
            each.history.verify(each.head().version).await.unwrap();
            world.server().destroy(each.id, None).await.unwrap();
        }
        assert_eq!(world.pack_bytes().await, 0);
        if finished {
            break;
        }
    }
}
