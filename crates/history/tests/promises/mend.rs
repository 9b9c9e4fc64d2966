//! An old copy of the commit store brings back what a log has lost, and nothing else.

use std::collections::BTreeMap;

use bytes::Bytes;
use pagefold_history::mend_logs;
use pagefold_store::{CommitStore, Op, Write};

use crate::world::{Database, World};

type Copy = BTreeMap<Bytes, Bytes>;

async fn copy(world: &World) -> Copy {
    world.stores.scan("db/".into().."db0".into(), usize::MAX).await.unwrap().into_iter().collect()
}

async fn write(world: &World, ops: Vec<Op>) {
    world.stores.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
}

async fn lose(world: &World, db: &Database, version: u64) {
    let key = |version: u64| Bytes::from(format!("db/{}/log/{version:016x}", db.id));
    write(world, vec![Op::Delete(key(version)..key(version + 1))]).await;
}

/// How many gaps it fills.
async fn mend(world: &World, copy: &Copy) -> usize {
    let keys = copy.keys().cloned().collect();
    mend_logs(&*world.stores, &keys, |key| copy.get(key).cloned()).await.unwrap().len()
}

async fn edit(db: &mut Database, times: usize) {
    for _ in 0..times {
        db.edit([1]).await;
    }
}

#[tokio::test]
async fn lost_records_come_back_under_any_later_owner() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    edit(&mut db, 3).await;
    let old = copy(&world).await;
    lose(&world, &db, 4).await;
    assert_eq!(mend(&world, &old).await, 1);

    db.move_to(world.server()).await;
    edit(&mut db, 1).await;
    lose(&world, &db, 2).await;
    lose(&world, &db, 4).await;
    assert_eq!(mend(&world, &old).await, 2);
    db.move_to(world.server()).await;
    db.check_window().await;
}

#[tokio::test]
async fn a_folded_or_dropped_log_stays_gone() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    edit(&mut db, 3).await;
    let old = copy(&world).await;
    db.history.fold().await.unwrap();
    assert_eq!(mend(&world, &old).await, 0);
    world.server().destroy(db.id, None).await.unwrap();
    let before = copy(&world).await;
    assert_eq!(mend(&world, &old).await, 0);
    assert_eq!(copy(&world).await, before);
}

/// Makes two histories with so many commits after version 2, each under the second epoch. Returns a copy of the first.
async fn give_up(world: &World, given_up: usize, new: usize) -> (Database, Copy) {
    let mut db = world.create(1).await;
    db.load(10).await;
    edit(&mut db, 1).await;
    let (common, mut other) = (copy(world).await, db.clone());
    other.move_to(world.server()).await;
    edit(&mut other, given_up).await;
    let old = copy(world).await;
    write(world, vec![Op::Delete("db/".into().."db0".into())]).await;
    write(world, common.into_iter().map(|(key, value)| Op::Put(key, value)).collect()).await;

    db.rng.seed(2);
    db.move_to(world.server()).await;
    edit(&mut db, new).await;
    (db, old)
}

#[tokio::test]
async fn a_history_that_was_given_up_fills_no_gap_though_it_contradicts_no_record_and_has_the_same_epoch() {
    // The gap is at the end, before a record of the same owner, and before one of the next.
    for (new, has_moved) in [(1, false), (2, false), (1, true)] {
        let world = World::new();
        let (mut db, old) = give_up(&world, 1, new).await;
        if has_moved {
            db.move_to(world.server()).await;
            edit(&mut db, 1).await;
        }
        lose(&world, &db, 3).await;
        assert_eq!(mend(&world, &old).await, 0, "{new} {has_moved}");
    }
}

#[tokio::test]
async fn a_history_that_was_given_up_still_gives_the_records_from_before_it_parted() {
    let world = World::new();
    let (mut db, old) = give_up(&world, 2, 2).await;
    lose(&world, &db, 2).await;
    assert_eq!(mend(&world, &old).await, 1);
    db.move_to(world.server()).await;
    db.check_window().await;
}

#[tokio::test]
async fn no_record_comes_from_a_history_that_was_given_up() {
    // How many commits each history has after version 1, and which version the new one then loses.
    for (given_up, new, lost) in [(1, 1, 2), (3, 1, 2), (2, 3, 2), (2, 3, 3)] {
        let world = World::new();
        let mut db = world.create(1).await;
        db.load(10).await;
        let common = copy(&world).await;
        edit(&mut db.clone(), given_up).await;
        let old = copy(&world).await;
        write(&world, vec![Op::Delete("db/".into().."db0".into())]).await;
        write(&world, common.into_iter().map(|(key, value)| Op::Put(key, value)).collect()).await;

        db.rng.seed(2);
        db.move_to(world.server()).await;
        edit(&mut db, new).await;
        lose(&world, &db, lost).await;
        assert_eq!(mend(&world, &old).await, 0, "{given_up} {new} {lost}");
    }
}
