//! Every operation, in random order, while fold and collection run.

use std::time::Duration;

use pagefold_format::{CommitId, PageSet, Timestamp, Version};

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
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut databases = vec![world.create(0).await];
    databases[0].rng = rng.fork();
    databases[0].history.set_retention(HOUR).await.unwrap();
    let mut forks = 1..16;
    for _ in 0..STEPS {
        world.clock.pass(Duration::from_millis(rng.u64(..8000)));
        let at = rng.usize(..databases.len());
        let db = &mut databases[at];
        let old = Version(rng.u64(db.history.oldest().await.unwrap().version.0..=db.head().version.0));
        match rng.u32(..1000) {
            0..10 => db.move_to(world.server()).await,
            10..20 => db.history.collect_now().await.unwrap(),
            20..50 => db.history.fold().await.unwrap(),
            50..60 => {
                assert_eq!(db.history.verify(old).await.unwrap().version, old);
                db.history.verify_indexes().await.unwrap();
            }
            60..63 => {
                if let Some(id) = forks.next() {
                    let child = db.fork(old, id, world.server()).await;
                    databases.push(child);
                }
            }
            63..68 if at > 0 || forks.start > 2 && databases.len() > 1 => {
                world.server().destroy(databases.remove(at).id, None).await.unwrap();
            }
            68..120 => check_everything(&databases[at], old).await,
            120..180 => databases[at].check(databases[at].head().version).await,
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

async fn check_everything(db: &Database, version: Version) {
    db.check(version).await;
    let (history, head) = (&db.history, db.head());
    let ((commit, then), (_, now)) =
        (&db.versions[version.0 as usize], &db.versions[head.version.0 as usize]);

    let differing: PageSet =
        then.keys().chain(now.keys()).copied().filter(|n| then.get(n) != now.get(n)).collect();
    assert!(
        history.versions().changed(version, head.version).await.unwrap().unwrap().is_superset(&differing)
    );

    let later: Vec<_> = db.versions[version.0 as usize + 1..].iter().map(|(commit, _)| *commit).collect();
    let listed = history.versions().commits(version.next()..=head.version).await.unwrap();
    assert_eq!(listed.iter().map(|summary| summary.commit).collect::<Vec<_>>(), later);
    assert_eq!(history.versions().find(CommitId(7), version).await.unwrap(), None);
    if let Some(next) = later.first() {
        assert_eq!(history.versions().find(next.id, version).await.unwrap(), Some(*next));
        assert_eq!(history.version_at(next.time).await.unwrap(), *next);
        if version > history.oldest().await.unwrap().version {
            assert_eq!(history.version_at(Timestamp(next.time.0 - 1)).await.unwrap(), *commit);
        }
    }
}
