//! Collections and moves that stop halfway, in layers of many packs.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use pagefold_format::{PageSize, Version};
use pagefold_history::{Checkpoint, Clock, Copies, Error, Supply};
use pagefold_store::{Objects, PackStore};

use crate::checkpoints::{check_recovery, create, freeze, label, newest, take_over};
use crate::world::{DAY, Database, HOUR, World};

/// Adds a database to a backup that has `last` of it.
async fn back_up(world: &World, db: &Database, backup: &Objects, last: Option<&Checkpoint>) -> Checkpoint {
    let lent = db.history.checkpoints().lend().await.unwrap();
    let copy = Copies::of(last.into_iter()).name(&lent).0.for_backup(last, world.clock.wall());
    let supply = Supply { store: &world.stores.packs, checkpoints: &[&lent], copied: &|_| () };
    let damage = copy.fill(backup, Some(supply), &|_| false).await.unwrap().damage;
    assert!(damage.is_empty(), "{damage:?}");
    db.history.checkpoints().renew_loan(lent.sequence(), false);
    Checkpoint::decode(&copy.encode()).unwrap()
}

#[tokio::test]
async fn a_layer_keeps_its_commits_when_a_collection_has_passed_all_of_its_pages() {
    let mut world = World::new();
    (world.options.merge_bytes, world.options.pack_bytes) = (8 << 20, 16 << 10);
    let mut db = world.create(1).await;
    db.history.close();
    db.load(400).await;
    db.load(400).await;
    world.clock.pass(40 * DAY);
    for commit in 0..300 {
        db.edit([1 + commit % 20]).await;
    }
    db.history.collect_now().await.unwrap();
    assert!(db.history.versions().pin(Version(1)).is_err());
    db.move_to(world.server()).await;
    db.check_window().await;
}

/// `SEEDS=0..1000` tries more.
#[tokio::test(start_paused = true)]
async fn readers_forks_backups_and_recoveries_are_exact_wherever_maintenance_has_stopped() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        Box::pin(interrupt_again_and_again(seed)).await;
    }
}

async fn interrupt_again_and_again(seed: u64) {
    let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(seed));
    world.options.merge_bytes = [64 << 10, 1 << 20][rng.usize(..2)];
    world.options.pack_bytes = [2 << 10, 16 << 10][rng.usize(..2)];
    let (mut first, backup) = (create(&world).await, Arc::new(Objects::memory()));
    first.rng = rng.fork();
    first.history.close();
    first.history.times().set_retention(HOUR).await.unwrap();
    first.load(100).await;
    first.history.collect_now().await.unwrap();
    // Each with its readers, and its last backup.
    let (mut databases, mut to_recover) = (vec![(first, Vec::new(), None)], Vec::new());
    for _ in 0..60 {
        let (at, next_id) = (rng.usize(..databases.len()), databases.len() as u64 + 1);
        let (db, pins, last) = &mut databases[at];
        for _ in 0..rng.u32(..25) {
            world.clock.pass(HOUR / rng.u32(30..200));
            db.churn().await;
        }
        let old =
            Version(rng.u64(db.history.times().oldest().await.unwrap().version.0..=db.head().version.0));
        pins.retain(|_| rng.u32(..6) > 0);
        pins.extend(rng.bool().then(|| db.history.versions().pin_alone(old).unwrap()));

        world.stores.changes_left.store(rng.i64(1..150), SeqCst);
        let outcome = match rng.u32(..6) {
            0 => db.history.whereabouts().move_to_cell(rng.usize(..3)).await,
            1 | 2 => db.history.purger().purge().await,
            _ => db.history.collect_now().await,
        };
        assert!(matches!(outcome, Ok(()) | Err(Error::Unavailable(_))), "{outcome:?}");
        world.stores.changes_left.store(i64::MAX, SeqCst);
        if rng.u32(..12) == 0 {
            to_recover.push((freeze(&world).await, newest(&world.stores.packs, db.id).await, db.clone()));
        }
        if rng.bool() {
            take_over(&world, db).await;
            db.history.close();
            *pins = pins.iter().map(|pin| db.history.versions().pin_alone(pin.version()).unwrap()).collect();
        }
        for pin in &*pins {
            db.check_in(db.history.versions(), pin.version()).await;
        }
        db.check_in(db.history.versions(), old).await;
        db.history.verifier().verify(old).await.unwrap();
        db.history.verifier().verify_indexes().await.unwrap();
        match rng.u32(..12) {
            0..3 => {
                let copy = back_up(&world, db, &backup, last.as_ref()).await;
                to_recover.extend(rng.bool().then(|| (backup.clone(), copy.clone(), db.clone())));
                *last = Some(copy);
            }
            3 => db.history.times().set_retention(HOUR * rng.u32(1..6) / 2).await.unwrap(),
            4 if next_id < 5 => {
                let mut fork = db.fork(old, next_id, world.server()).await;
                take_over(&world, &mut fork).await;
                fork.history.close();
                fork.history.checkpoints().checkpoint().await.unwrap();
                databases.push((fork, Vec::new(), None));
            }
            _ => {}
        }
    }
    for (db, pins, _) in databases {
        drop(pins);
        db.history.collect_now().await.unwrap();
        db.check_window().await;
        world.server().destroy(db.id, Some(label())).await.unwrap();
    }
    assert_eq!(world.packs().await, []);
    for (packs, checkpoint, db) in to_recover {
        let (mut world, copy) = (World::new(), Objects::memory());
        world.clock.pass(std::time::Duration::from_micros(checkpoint.through.0 - world.clock.wall().0));
        world.options.merge_bytes = 1 << 20;
        for object in packs.list("").await.unwrap() {
            copy.put(&object.name, packs.get(&object.name).await.unwrap()).await.unwrap();
        }
        check_recovery(&world, Arc::new(copy), &db, checkpoint, &[]).await;
    }
}

/// Makes a damaged layer again from the versions that a backup has in other layers.
async fn rebuild(world: &World, damaged: &Checkpoint, from: (&Checkpoint, Arc<Objects>)) -> bool {
    let damage = damaged.inspect(&*world.stores, u64::MAX, None).await.unwrap().damage.remove(0);
    let (scratch, target) = (Arc::new(Objects::memory()), (damaged, &*world.stores as &dyn PackStore));
    damaged.rebuild(world.stores.clone(), &damage, (from.0, from.1), scratch, target).await.unwrap()
}

#[tokio::test]
async fn damage_that_stops_a_collection_halfway_can_be_mended_from_an_earlier_backup() {
    for has_same_layer in [true, false] {
        let (mut world, backup) = (World::new(), Arc::new(Objects::memory()));
        world.options.merge_bytes = 2 << 30;
        let (mut db, size) = (create(&world).await, PageSize::new(65536).unwrap());
        db.history.close();
        // They are merged into one layer of four packs.
        for count in (1..=8).map(|load| load * 50) {
            let pages = (count - 49..=count).map(|page| (page, Some(db.random_page(size)))).collect();
            let prepared = db.prepare(size, count, pages, [].into()).await;
            db.log(prepared).await;
        }
        if has_same_layer {
            db.history.collect_now().await.unwrap();
        }
        let earlier = back_up(&world, &db, &backup, None).await;
        db.history.collect_now().await.unwrap();
        let last = world.packs().await.into_iter().find(|it| it.name.ends_with("/3.pack")).unwrap().name;
        let mut content = world.stores.packs.get(&last).await.unwrap().to_vec();
        content[100] ^= 1;
        world.stores.packs.put(&last, content.into()).await.unwrap();

        world.clock.pass(40 * DAY);
        assert!(matches!(db.history.purger().purge().await, Err(Error::Damaged(_))));
        assert!(world.stores.packs.get(&last.replace("3.pack", "0.pack")).await.is_err(), "nothing was cut");
        let damaged = newest(&world.stores.packs, db.id).await;
        if has_same_layer {
            let supply = Supply { store: &*backup, checkpoints: &[&earlier], copied: &|_| () };
            assert_eq!(
                damaged.inspect(&*world.stores, u64::MAX, Some(supply)).await.unwrap().mended.len(),
                1
            );
        } else {
            assert!(rebuild(&world, &damaged, (&earlier, backup)).await);
        }
        db.history.purger().purge().await.unwrap();
        db.history.verifier().verify(db.head().version).await.unwrap();
    }
}

#[tokio::test]
async fn every_merged_layer_of_a_long_history_can_be_rebuilt_from_the_folds() {
    let (mut world, backup) = (World::new(), Arc::new(Objects::memory()));
    world.options.merge_bytes = 128 << 10;
    let mut db = create(&world).await;
    db.history.close();
    db.load(40).await;
    db.check(Version(1)).await;
    for _ in 0..120 {
        for _ in 0..20 {
            db.edit(1..=4).await;
        }
        world.clock.pass(4 * HOUR);
        db.history.fold().await.unwrap();
    }
    let folds = back_up(&world, &db, &backup, None).await;
    for _ in 0..3 {
        db.history.collect_now().await.unwrap();
    }
    let (merged, unchanged) = (newest(&world.stores.packs, db.id).await, db.versions[1].1[&40].clone());
    let mut with_every_page = 0;
    for pack in world.packs().await {
        let content = world.stores.packs.get(&pack.name).await.unwrap();
        with_every_page += usize::from(content.windows(64).any(|it| *it == unchanged[..64]));
        world.stores.packs.delete(&pack.name).await.unwrap();
        let supply = Supply { store: &*backup, checkpoints: &[&folds], copied: &|_| () };
        let is_copied = merged.inspect(&*world.stores, 0, Some(supply)).await.unwrap().damage.is_empty();
        assert!(is_copied || rebuild(&world, &merged, (&folds, backup.clone())).await, "{}", pack.name);
    }
    assert!(with_every_page > 1, "no layer was full");
}
