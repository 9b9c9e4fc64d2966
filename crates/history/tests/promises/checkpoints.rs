//! At every moment, the pack store alone is enough to bring a database back.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagefold_format::{DatabaseId, Timestamp, Version};
use pagefold_history::{Archive, Checkpoint, Clock, DatabaseLabel, Error, Folder, Now, Supply};
use pagefold_store::{CommitStore, Memory, Objects, PackStore};

use crate::world::{DAY, Database, HOUR, World};

pub fn label() -> DatabaseLabel {
    DatabaseLabel { name: "shop".into(), created: Timestamp(1) }
}

pub async fn take_over(world: &World, db: &mut Database) {
    db.history = world.server().take_over(db.id, Some(label())).await.unwrap();
}

pub async fn create(world: &World) -> Database {
    let mut db = world.create(1).await;
    take_over(world, &mut db).await;
    db
}

pub async fn newest(packs: &dyn PackStore, id: DatabaseId) -> Checkpoint {
    Folder::list(packs, id).await.unwrap().read(packs).await.unwrap().checkpoints.remove(0)
}

/// A copy of the pack store as it is at one instant.
pub async fn freeze(world: &World) -> Arc<Objects> {
    let (packs, copy) = (&world.stores.packs, Objects::memory());
    let copy_all = async {
        for object in packs.list("").await.unwrap() {
            copy.put(&object.name, packs.get(&object.name).await.unwrap()).await.unwrap();
        }
    };
    tokio::task::unconstrained(copy_all).await;
    Arc::new(copy)
}

/// Recovers a database in a cluster with a new commit store, and holds it against the record.
/// It must have the versions in `needed`.
pub async fn check_recovery(
    world: &World,
    packs: Arc<dyn PackStore>,
    db: &Database,
    checkpoint: Checkpoint,
    needed: &[Version],
) {
    assert!(checkpoint.inspect(&*packs, u64::MAX, None).await.unwrap().damage.is_empty());
    let (commits, id, last) = (Arc::new(Memory::default()), DatabaseId(99), checkpoint.head());
    let server = Archive::new(Arc::new(move |_| commits.clone()), packs, world.options.clone());
    server.adopt(id, checkpoint, None).await.unwrap();
    let mut recovered = db.clone();
    recovered.history = server.take_over(id, Some(label())).await.unwrap();
    let (history, gaps) = (&recovered.history, recovered.history.gaps());
    assert!(history.head().version > db.head().version);
    assert_eq!(history.verifier().verify(history.head().version).await.unwrap().checksum, last.checksum);
    history.verifier().verify_indexes().await.unwrap();
    for version in (history.times().oldest().await.unwrap().version.0..=last.version.0).map(Version) {
        match gaps.iter().any(|gap| gap.after < version && version < gap.resumes) {
            true => assert!(matches!(history.versions().commit(version).await, Err(Error::OutOfRange(_)))),
            false => recovered.check(version).await,
        }
    }
    for version in needed {
        assert!(*version >= history.times().oldest().await.unwrap().version);
        recovered.check(*version).await;
    }
    // Collection must get across the gaps too.
    world.clock.pass(60 * DAY);
    history.collect_now().await.unwrap();
    history.verifier().verify(history.head().version).await.unwrap();
    history.verifier().verify_indexes().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn whenever_the_commit_store_is_lost_each_database_and_fork_can_be_recovered() {
    for seed in 0..4 {
        let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(seed));
        world.options.fold_bytes = 8 << 10;
        *world.stores.delays.lock() = Some(rng.fork());
        let mut databases = vec![create(&world).await];
        databases[0].history.times().set_retention(HOUR).await.unwrap();
        databases[0].history.checkpoints().checkpoint().await.unwrap();
        for _ in 0..600 {
            world.clock.pass(Duration::from_secs(rng.u64(..60)));
            tokio::time::sleep(Duration::from_millis(rng.u64(..500))).await;
            let (at, next) = (rng.usize(..databases.len()), databases.len() as u64 + 1);
            let db = &mut databases[at];
            match rng.u32(..100) {
                0..2 => take_over(&world, db).await,
                2 if next < 5 => {
                    let mut child = db.fork(db.head().version, next, world.server()).await;
                    take_over(&world, &mut child).await;
                    child.history.checkpoints().checkpoint().await.unwrap();
                    databases.push(child);
                }
                _ => db.churn().await,
            }
            let packs = freeze(&world).await;
            for db in &databases {
                let damage = newest(&*packs, db.id).await.inspect(&*packs, 0, None).await.unwrap().damage;
                assert!(damage.is_empty(), "seed {seed}: {damage:?}");
            }
        }
        let packs = freeze(&world).await;
        let db = &databases[rng.usize(..databases.len())];
        check_recovery(&world, packs.clone(), db, newest(&*packs, db.id).await, &[]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_commit_waits_a_minute_for_its_checkpoint_even_across_takeovers() {
    let world = World::new();
    let mut db = create(&world).await;
    db.load(100).await;
    for second in 1..600 {
        world.clock.pass(Duration::from_secs(1));
        tokio::time::sleep(Duration::from_secs(1)).await;
        db.edit([1]).await;
        if second % 100 == 30 || second % 100 == 60 {
            take_over(&world, &mut db).await;
        }
        if second > 5 {
            let covered = newest(&world.stores.packs, db.id).await.head().version;
            let oldest_lost = db.versions.get(covered.0 as usize + 1).map(|(commit, _)| commit.time);
            assert!(oldest_lost.is_none_or(|time| world.clock.wall().0 - time.0 < 50_000_000), "at {second}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn whenever_the_fence_comes_the_old_owner_deletes_nothing_that_the_recovery_takes() {
    for seed in 0..40 {
        let (world, mut rng) = (World::new(), fastrand::Rng::with_seed(seed));
        let mut db = create(&world).await;
        for _ in 0..2 {
            db.load(20).await;
            db.history.collect_now().await.unwrap();
        }
        world.clock.pass(40 * DAY);
        *world.stores.delays.lock() = Some(rng.fork());
        let recover = async {
            tokio::time::sleep(Duration::from_millis(rng.u64(..150))).await;
            Folder::fence(&*world.stores, db.id).await.unwrap();
            newest(&*world.stores, db.id).await
        };
        let (checkpoint, _) = tokio::join!(recover, db.history.collect_now());
        assert!(matches!(db.history.checkpoints().check_fence().await, Err(Error::Superseded(_))));
        world.server().destroy(db.id, Some(label())).await.unwrap();
        check_recovery(&world, freeze(&world).await, &db, checkpoint, &[]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_kept_for_a_database_in_another_group() {
    let (mut world, groups) =
        (World::new(), [(); 2].map(|()| Arc::new(Memory::default()) as Arc<dyn CommitStore>));
    let mut db = create(&world).await;
    db.load(10).await;
    let (lent, home, other) = (db.history.checkpoints().lend().await.unwrap(), DatabaseId(2), DatabaseId(3));
    let supply = Supply { store: &*world.stores, checkpoints: &[&lent], copied: &|_| () };
    let copy = lent.moved_to(home);
    copy.fill(&*world.stores, Some(supply), &|_| false).await.unwrap();

    let all = groups.to_vec();
    world.options.every_store = Some(Arc::new(move || Box::pin(std::future::ready(Ok(all.clone())))));
    let placement = Arc::new(move |id: DatabaseId| groups[id.0 as usize % 2].clone());
    let server = Archive::new(placement, world.stores.clone(), world.options.clone());
    for id in [other, home] {
        server.adopt(id, copy.clone(), Some(home)).await.unwrap();
    }
    server.destroy(home, Some(label())).await.unwrap();
    server.take_over(other, Some(label())).await.unwrap().verifier().verify(Version(1)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_keeps_all_that_it_has_seen_until_the_old_window_has_passed() {
    for seed in 0..6 {
        let (world, backup, mut rng) =
            (World::new(), Arc::new(Objects::memory()), fastrand::Rng::with_seed(seed));
        let mut db = create(&world).await;
        db.rng = rng.fork();
        let (mut last, mut seen) = (None, Vec::new());
        for round in 0..20 {
            for _ in 0..20 {
                db.churn().await;
            }
            // Whoever shortens the window may put it back before the next backup.
            if round > 1 && rng.bool() {
                db.history.times().set_retention(Duration::from_secs(1)).await.unwrap();
                db.history.fold().await.unwrap();
                world.clock.pass(HOUR);
                db.history.collect_now().await.unwrap();
                db.history.times().set_retention(if rng.bool() { 30 * DAY } else { HOUR }).await.unwrap();
            }
            let lent = db.history.checkpoints().lend().await.unwrap();
            let checkpoint = lent.clone().for_backup(last.as_ref(), world.clock.wall());
            let supply = Supply { store: &*world.stores, checkpoints: &[&lent], copied: &|_| () };
            assert!(checkpoint.fill(&*backup, Some(supply), &|_| false).await.unwrap().damage.is_empty());
            db.history.checkpoints().renew_loan(lent.sequence(), false);
            seen.push(checkpoint.head().version);
            last = Some(Checkpoint::decode(&checkpoint.encode()).unwrap());
        }
        let kept = last.unwrap();
        assert_eq!(kept.retention(), 30 * DAY);
        check_recovery(&world, backup, &db, kept.clone(), &seen).await;

        db.history.times().set_retention(HOUR).await.unwrap();
        let noticed =
            db.history.checkpoints().lend().await.unwrap().for_backup(Some(&kept), world.clock.wall());
        world.clock.pass(31 * DAY);
        let lent = db.history.checkpoints().lend().await.unwrap();
        let later = lent.clone().for_backup(Some(&noticed), world.clock.wall());
        assert!(later.layers().eq(lent.layers()) && later.retention() == HOUR);
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_jumps_ahead_does_not_end_a_hold_and_an_idle_database_stores_nothing() {
    let world = World::new();
    let mut db = create(&world).await;
    db.history.times().set_retention(HOUR).await.unwrap();
    db.history.set_hold(Timestamp(world.clock.wall().0 + 10 * DAY.as_micros() as u64)).await.unwrap();
    db.load(10).await;
    db.load(10).await;
    world.clock.pass(5 * DAY);
    world.clock.jump(100 * DAY.as_micros() as i64);
    db.history.collect_now().await.unwrap();
    db.check(Version(1)).await;
    assert!(matches!(db.history.unless_held(async {}).await, Err(Error::Invalid(_))));

    tokio::time::sleep(HOUR).await;
    let requests = world.stores.requests.load(SeqCst);
    tokio::time::sleep(DAY).await;
    assert_eq!(world.stores.requests.load(SeqCst), requests);
    world.clock.pass(6 * DAY);
    db.history.collect_now().await.unwrap();
    assert!(matches!(db.history.versions().commit(Version(1)).await, Err(Error::OutOfRange(_))));
}

#[tokio::test(start_paused = true)]
async fn a_drop_keeps_out_a_hold_but_no_other_change_of_the_manifest() {
    let world = World::new();
    let history = create(&world).await.history;
    let until = Timestamp(world.clock.wall().0 + DAY.as_micros() as u64);
    let work = async {
        assert!(tokio::time::timeout(HOUR, history.set_lock_generation(Some(1))).await.is_ok());
        assert!(tokio::time::timeout(HOUR, history.set_hold(until)).await.is_err());
    };
    history.unless_held(work).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_operator_can_vouch_a_hold_away_whether_the_clock_jumped_before_it_or_after() {
    for has_jumped_before in [false, true] {
        let world = World::new();
        let mut db = create(&world).await;
        db.load(10).await;
        db.history.times().set_retention(Duration::from_secs(1)).await.unwrap();
        let jump_and_vouch = async || {
            world.clock.jump(730 * DAY.as_micros() as i64);
            for _ in 0..2 {
                world.clock.pass(HOUR);
                db.history.times().vouch_for(world.clock.wall());
                db.history.collect_now().await.unwrap();
            }
        };
        if has_jumped_before {
            jump_and_vouch().await;
            world.clock.jump(-730 * DAY.as_micros() as i64);
        }
        db.history.set_hold(Timestamp(world.clock.wall().0 + 365 * DAY.as_micros() as u64)).await.unwrap();
        jump_and_vouch().await;
        assert!(db.history.hold().is_some());
        world.clock.pass(365 * DAY);
        assert!(db.history.hold().is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_whose_clock_is_wrong_from_the_start_does_not_end_a_hold() {
    let world = World::new();
    let mut db = create(&world).await;
    db.load(10).await;
    db.history.set_hold(Timestamp(world.clock.wall().0 + 365 * DAY.as_micros() as u64)).await.unwrap();
    let (packs, commits, id) = (freeze(&world).await, Arc::new(Memory::default()), DatabaseId(99));
    world.clock.jump(730 * DAY.as_micros() as i64);
    let server = Archive::new(Arc::new(move |_| commits.clone()), packs.clone(), world.options.clone());
    server.trusted_clock().set(world.clock.wall());
    assert!(server.drop_lost(db.id).await.is_err());
    server.adopt(id, newest(&*packs, db.id).await, None).await.unwrap();
    assert!(server.drop_unopened(id).await.is_err());
    world.clock.pass(366 * DAY);
    server.drop_unopened(id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_jumps_ahead_does_not_end_a_window_that_only_the_backup_keeps_to() {
    let world = World::new();
    let mut db = create(&world).await;
    db.load(10).await;
    let kept = db.history.checkpoints().lend().await.unwrap().for_backup(None, world.clock.wall());
    db.history.times().set_retention(Duration::from_secs(1)).await.unwrap();
    db.load(10).await;
    world.clock.pass(HOUR);
    db.history.collect_now().await.unwrap();
    let (lent, certain) = (db.history.checkpoints().lend().await.unwrap(), world.clock.wall());
    assert!(lent.lacks_older_history_of(&kept, Timestamp(0).into()));

    let jumped = Timestamp(certain.0 + 730 * DAY.as_micros() as u64);
    let new = lent.for_backup(Some(&kept), Now { certain, earliest: jumped, latest: jumped });
    assert!(!new.lacks_older_history_of(&kept, certain.into()));
}

#[tokio::test(start_paused = true)]
async fn a_light_database_makes_about_one_put_for_each_fold_and_a_recovery_still_loses_under_a_minute() {
    let world = World::new();
    let mut db = create(&world).await;
    db.load(200).await;
    db.history.collect_now().await.unwrap();
    let paid = || world.stores.puts.load(SeqCst) + world.stores.lists.load(SeqCst);
    let before = paid();
    for _ in 0..1800 {
        world.clock.pass(Duration::from_secs(2));
        tokio::time::sleep(Duration::from_secs(2)).await;
        let page = db.rng.u32(1..=200);
        db.edit([page]).await;
        let checkpoint = newest(&world.stores.packs, db.id).await;
        assert!(db.head().version.0 - checkpoint.head().version.0 < 25);
    }
    let (packs, checkpoint) = (freeze(&world).await, newest(&world.stores.packs, db.id).await);
    assert!(paid() - before <= 100, "{} puts and listings in an hour", paid() - before);

    // Once it is idle, the commit store keeps none of its pages.
    tokio::time::sleep(HOUR).await;
    assert_eq!(world.pack_bytes().await, db.history.usage().pack_bytes);
    check_recovery(&world, packs, &db, checkpoint, &[Version(1), Version(1775)]).await;
}

#[tokio::test]
async fn a_collection_that_stops_anywhere_can_be_recovered_and_so_can_a_backup_that_keeps_more() {
    for (step, is_from_backup) in (1..).flat_map(|step| [(step, false), (step, true)]) {
        let mut world = World::new();
        world.options.merge_bytes = 8 << 20;
        let (mut db, backup) = (create(&world).await, Arc::new(Objects::memory()));
        db.history.close();
        db.load(150).await;
        for _ in 0..6 {
            db.edit(1..150).await;
            world.clock.pass(HOUR);
        }
        let copy = async |checkpoint: &Checkpoint| {
            let supply = Supply { store: &world.stores.packs, checkpoints: &[checkpoint], copied: &|_| () };
            assert!(checkpoint.fill(&*backup, Some(supply), &|_| true).await.unwrap().damage.is_empty());
        };
        let earlier = db.history.checkpoints().lend().await.unwrap().for_backup([], world.clock.wall());
        copy(&earlier).await;
        db.history.checkpoints().renew_loan(earlier.sequence(), false);

        db.history.times().set_retention(HOUR * 7 / 2).await.unwrap();
        world.stores.changes_left.store(step, SeqCst);
        let finished = db.history.purger().purge().await.is_ok();
        let source = newest(&world.stores.packs, db.id).await;
        if !is_from_backup {
            check_recovery(&world, freeze(&world).await, &db, source, &[Version(4), Version(7)]).await;
            continue;
        }
        copy(&source).await;
        let both = source.for_backup([&earlier], world.clock.wall());
        let covers = both.covers(&earlier, world.clock.wall().into());
        check_recovery(&world, backup.clone(), &db, both, &[Version(if covers { 1 } else { 4 })]).await;
        if finished {
            assert!(covers && step > 12);
            break;
        }
    }
}

#[tokio::test]
async fn a_database_calls_for_an_owner_until_its_last_fold_is_in_a_checkpoint() {
    let world = World::new();
    let mut db = create(&world).await;
    db.history.close();
    db.load(4).await;
    db.history.fold().await.unwrap();
    let id = db.id;
    let is_found = async || {
        !pagefold_history::first_log_entries(&world.stores.commits, id..=id).await.unwrap().is_empty()
    };
    assert!(is_found().await);

    take_over(&world, &mut db).await;
    let rest = async {
        while is_found().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), rest).await.unwrap();
    assert_eq!(newest(&world.stores.packs, id).await.head(), db.history.head());
}
