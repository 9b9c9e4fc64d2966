//! Every operation, in random order, while fold and collection run.

use std::time::Duration;

use pagefold_format::{CommitId, DatabaseId, PageSet, Timestamp, Version};
use pagefold_history::Pin;

use crate::world::{Database, HOUR, World};

const STEPS: usize = 2500;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_version_in_the_window_is_what_was_committed() {
    let runs: Vec<_> = (0..12).map(|seed| tokio::spawn(run(World::new(), seed))).collect();
    for (seed, run) in runs.into_iter().enumerate() {
        run.await.unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
}

/// In simulated time, so that background work is caught at every stage. `SEEDS=0..1000` tries more.
#[tokio::test(start_paused = true)]
async fn and_so_it_is_when_any_request_may_take_seconds() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let world = World::new();
        *world.stores.delays.lock() = Some(fastrand::Rng::with_seed(seed));
        tokio::spawn(run(world, seed)).await.unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
}

async fn run(mut world: World, seed: u64) {
    world.options.cache_bytes = [64 << 10, 1 << 20, 32 << 20][seed as usize % 3];
    world.options.fold_bytes = [8 << 10, 1 << 20][seed as usize % 2];
    // With the smaller limits a base has many parts, and some layers are full.
    world.options.merge_bytes = [16 << 30, 1 << 20, 256 << 10, 4 << 20][seed as usize / 2 % 4];
    world.options.fold_after = Duration::from_secs([45, 1][seed as usize / 3 % 2]);
    let mut readers = Vec::<(DatabaseId, Pin)>::new();
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut databases = vec![world.create(0).await];
    databases[0].rng = rng.fork();
    databases[0].history.times().set_retention(HOUR).await.unwrap();
    let mut forks = 1..16;
    for _ in 0..STEPS {
        world.clock.pass(Duration::from_millis(rng.u64(..8000)));
        let count = databases.len();
        let at = rng.usize(..count);
        let db = &mut databases[at];
        let old =
            Version(rng.u64(db.history.times().oldest().await.unwrap().version.0..=db.head().version.0));
        match rng.u32(..1000) {
            0..10 => {
                db.move_to(world.server()).await;
                for (_, pin) in readers.iter_mut().filter(|(id, _)| *id == db.id) {
                    *pin = db.history.versions().pin_alone(pin.version()).unwrap();
                }
            }
            10..20 => db.history.collect_now().await.unwrap(),
            20..50 => db.history.fold().await.unwrap(),
            50..60 => {
                assert_eq!(db.history.verifier().verify(old).await.unwrap().version, old);
                db.history.verifier().verify_indexes().await.unwrap();
            }
            60..63 => {
                if let Some(id) = forks.next() {
                    let child = db.fork(old, id, world.server()).await;
                    databases.push(child);
                }
            }
            63..68 if at > 0 || forks.start > 2 && count > 1 => {
                world.server().destroy(databases.remove(at).id, None).await.unwrap();
            }
            68..120 => check_everything(&databases[at], old).await,
            120..180 => databases[at].check(databases[at].head().version).await,
            180..186 => readers.extend(db.history.versions().pin_alone(old).map(|pin| (db.id, pin))),
            186..190 if !readers.is_empty() => drop(readers.swap_remove(rng.usize(..readers.len()))),
            200..203 => db.history.whereabouts().move_to_cell(rng.usize(..3)).await.unwrap(),
            203..206 => db.history.purger().purge().await.unwrap(),
            190..200 => {
                for (_, pin) in readers.iter().filter(|(id, _)| *id == db.id) {
                    db.check_in(db.history.versions(), pin.version()).await;
                    check_changes(db, pin.version()).await;
                }
            }
            _ => databases[at].churn().await,
        }
    }
    for db in databases {
        db.check_window().await;
        db.history.close();
        db.history.collect_now().await.unwrap();
        world.server().destroy(db.id, None).await.unwrap();
    }
}

async fn check_changes(db: &Database, version: Version) {
    let head = db.head().version;
    let [then, now] = [version, head].map(|it| &db.versions[it.0 as usize].1);
    let differing: PageSet =
        then.keys().chain(now.keys()).copied().filter(|n| then.get(n) != now.get(n)).collect();
    assert!(db.history.versions().changed(version, head).await.unwrap().unwrap().is_superset(&differing));
}

async fn check_everything(db: &Database, version: Version) {
    db.check(version).await;
    check_changes(db, version).await;
    let (history, head, commit) = (&db.history, db.head(), &db.versions[version.0 as usize].0);

    let later: Vec<_> = db.versions[version.0 as usize + 1..].iter().map(|(commit, _)| *commit).collect();
    let listed = history.versions().commits(version.next()..=head.version).await.unwrap();
    assert_eq!(listed.iter().map(|summary| summary.commit).collect::<Vec<_>>(), later);
    assert_eq!(history.versions().find(CommitId(7), version).await.unwrap(), None);
    if let Some(next) = later.first() {
        assert_eq!(history.versions().find(next.id, version).await.unwrap(), Some(*next));
        assert_eq!(history.times().version_at(next.time).await.unwrap(), *next);
        if version > history.times().oldest().await.unwrap().version {
            assert_eq!(history.times().version_at(Timestamp(next.time.0 - 1)).await.unwrap(), *commit);
        }
    }
}
