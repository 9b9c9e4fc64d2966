//! Folds, merges and collections that a relay does for the owner.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use pagefold_history::Workers;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::pushed::Relay;
use crate::world::{DAY, Database, World};

pub type Order = (Bytes, Bytes, oneshot::Sender<Result<Bytes, String>>);

/// Leaves each job to the test.
struct Orders(mpsc::UnboundedSender<Order>);

impl Workers for Orders {
    fn any(&self) -> bool {
        !self.0.is_closed()
    }

    fn run(&self, manifest: Bytes, job: Bytes) -> BoxFuture<'_, Result<Bytes, String>> {
        let (sender, outcome) = oneshot::channel();
        _ = self.0.send((manifest, job, sender));
        Box::pin(async { outcome.await.unwrap_or(Err("it has gone".into())) })
    }
}

pub async fn employ(world: &World, db: &mut Database) -> (Relay, mpsc::UnboundedReceiver<Order>) {
    let (sender, orders) = mpsc::unbounded_channel();
    db.history.use_workers(Arc::new(Orders(sender)));
    (Relay::attach(world, db).await, orders)
}

#[tokio::test(start_paused = true)]
async fn jobs_that_succeed_fail_or_lose_their_owner_keep_every_version_and_digest() {
    for seed in 0..4 {
        let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(seed));
        world.options.fold_bytes = 8 << 10;
        let mut db = world.create(seed).await;
        db.load(20).await;
        db.history.fold().await.unwrap();
        let ((mut relay, mut orders), mut done) = (employ(&world, &mut db).await, 0);
        let mut merges = 0;
        for round in 0.. {
            if done == 30 {
                break;
            }
            assert!(round < 3000, "only {done} jobs were done");
            db.churn().await;
            let Ok(Some((manifest, job, outcome))) = timeout(Duration::from_millis(300), orders.recv()).await
            else {
                continue;
            };
            // So that its memtable goes on beyond the job's.
            db.churn().await;
            relay.push(&mut db).await;
            relay.pushed.adopt_manifest(manifest).await.unwrap();
            relay.follower.step().await.unwrap();
            if rng.bool() {
                relay.follower.prove().await.unwrap();
            }
            let result = Ok(relay.pushed.job(job).await.unwrap());
            match rng.u32(..20) {
                0 => {
                    db.history = relay.server.take_over_from(relay.follower, None).await.unwrap();
                    (relay, orders) = employ(&world, &mut db).await;
                }
                1 => drop(outcome),
                2 => db.check_proof(db.head().version).await,
                _ => {
                    let layers = db.history.usage().layers;
                    done += u32::from(outcome.send(result).is_ok());
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    merges += u32::from(db.history.usage().layers < layers);
                }
            }
        }
        assert!(merges > 0, "no job was a merge");
        drop(orders);
        db.history.collect_now().await.unwrap();
        db.check_window().await;
        db.check_proof(db.head().version).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_fold_of_a_database_is_a_job_too() {
    let mut world = World::new();
    world.options.fold_bytes = 8 << 10;
    let mut db = world.create(1).await;
    let (mut relay, mut orders) = employ(&world, &mut db).await;
    db.load(40).await;
    let (_, job, outcome) = timeout(Duration::from_secs(60), orders.recv()).await.unwrap().unwrap();
    relay.push(&mut db).await;
    outcome.send(Ok(relay.pushed.job(job).await.unwrap())).unwrap();
    drop(orders);
    db.history.collect_now().await.unwrap();
    db.check_window().await;
    db.check_proof(db.head().version).await;
}

#[tokio::test(start_paused = true)]
async fn a_collection_whose_steps_are_jobs_keeps_the_window_whichever_of_them_fail() {
    let mut world = World::new();
    world.options.merge_bytes = 4 << 20;
    let mut db = world.create(1).await;
    for _ in 0..3 {
        db.load(200).await;
    }
    db.history.fold().await.unwrap();
    let (before, (mut relay, mut orders), mut steps) =
        (world.pack_bytes().await, employ(&world, &mut db).await, 0);
    world.clock.pass(40 * DAY);
    while let Ok(Some((manifest, job, outcome))) = timeout(Duration::from_secs(100), orders.recv()).await {
        relay.push(&mut db).await;
        relay.pushed.adopt_manifest(manifest).await.unwrap();
        let done = relay.pushed.job(job).await.unwrap();
        steps += 1;
        outcome.send(if steps % 4 == 0 { Err("it is lost".into()) } else { Ok(done) }).unwrap();
        db.check(db.head().version).await;
    }
    assert!(steps > 4, "{steps}");
    drop(orders);
    db.history.purger().purge().await.unwrap();
    assert!(world.pack_bytes().await < before / 2);
    db.check_window().await;
    db.move_to(world.server()).await;
    db.check_window().await;
}

#[tokio::test(start_paused = true)]
async fn a_job_that_was_given_up_leaves_nothing_after_a_purge() {
    for wakes_before in [true, false] {
        let mut world = World::new();
        world.options.fold_bytes = 8 << 10;
        let mut db = world.create(1).await;
        db.load(20).await;
        db.history.fold().await.unwrap();
        let (mut relay, mut orders) = employ(&world, &mut db).await;
        db.load(40).await;
        let (_, job, _unanswered) = orders.recv().await.unwrap();
        relay.push(&mut db).await;
        drop(orders);
        // This waits until the job's time is up.
        db.history.collect_now().await.unwrap();
        let (packs, puts) = (world.pack_bytes().await, world.stores.puts.load(SeqCst));
        let job = relay.pushed.job(job);
        if wakes_before {
            job.await.unwrap();
            assert!(world.stores.puts.load(SeqCst) > puts);
            db.history.purger().purge().await.unwrap();
        } else {
            db.history.purger().purge().await.unwrap();
            job.await.unwrap_err();
        }
        assert!(world.pack_bytes().await <= packs);
        db.check_window().await;
    }
}
