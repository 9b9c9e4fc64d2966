//! Commits reach a checkpoint within a minute, whatever the digests and the relays do, and each gets its digest.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagefold_format::{PageNo, Version};
use pagefold_history::Pressure;
use tokio::time::sleep;

use crate::checkpoints::{create, take_over};
use crate::jobs::employ;
use crate::world::{Database, World};

const PAGES: u32 = 3000;
const TICK: Duration = Duration::from_millis(500);

/// A database that is much larger than its server's caches, whose clock follows the runtime's.
async fn large(world: &mut World) -> Database {
    world.options.cache_bytes = 512 << 10;
    let mut db = create(world).await;
    db.load(PAGES).await;
    db.history.collect_now().await.unwrap();
    let clock = world.clock.clone();
    tokio::spawn(async move {
        loop {
            sleep(TICK).await;
            clock.pass(TICK);
        }
    });
    db
}

/// Commits as a server does, which has read the pages first.
async fn edit_scattered(world: &World, db: &mut Database, count: usize) {
    let pages = Vec::from_iter((0..count).map(|_| db.rng.u32(1..=PAGES)));
    let millis = world.stores.read_millis.swap(0, SeqCst);
    let numbers = Vec::from_iter(pages.iter().copied().map(PageNo));
    db.history.versions().read_many(&numbers, db.head().version).await.unwrap();
    world.stores.read_millis.store(millis, SeqCst);
    db.edit(pages).await;
}

async fn check_some_digests(db: &Database) {
    for version in (1..=db.head().version.0).rev().step_by(17) {
        db.check_proof(Version(version)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_relay_and_no_slow_read_puts_more_than_a_minute_at_risk() {
    for seed in 0..4 {
        let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(seed));
        let mut db = large(&mut world).await;
        let (mut relay, mut orders) = employ(&world, &mut db).await;
        let (mut unanswered, count) = (Vec::new(), rng.usize(5..40));
        world.stores.read_millis.store(rng.u64(40..1500), SeqCst);
        for _ in 0..150 {
            edit_scattered(&world, &mut db, count).await;
            relay.push(&mut db).await;
            match orders.try_recv() {
                Ok((manifest, job, outcome)) if seed > 0 && rng.bool() => {
                    relay.pushed.adopt_manifest(manifest).await.unwrap();
                    let job = relay.pushed.job(job);
                    tokio::spawn(async { outcome.send(job.await) });
                }
                order => unanswered.extend(order),
            }
            sleep(2 * TICK).await;
            let lag = db.history.checkpoints().recovery_lag();
            assert!(lag <= Duration::from_secs(60), "seed {seed}: {lag:?}");
        }
        world.stores.read_millis.store(0, SeqCst);
        check_some_digests(&db).await;
    }
}

#[tokio::test(start_paused = true)]
async fn digests_read_no_pack_for_pages_that_their_commits_had_at_hand() {
    let mut world = World::new();
    let mut db = large(&mut world).await;
    // The first of these reads the whole database.
    edit_scattered(&world, &mut db, 1).await;
    db.check_proof(db.head().version).await;
    let pages = Vec::from_iter((1..=PAGES).step_by(30));
    db.history
        .versions()
        .read_many(&Vec::from_iter(pages.iter().copied().map(PageNo)), db.head().version)
        .await
        .unwrap();
    let records = async {
        for _ in 0..20 {
            db.edit(pages.clone()).await;
        }
    };
    tokio::task::unconstrained(records).await;
    world.stores.packs_down.store(true, SeqCst);
    db.check_proof(db.head().version).await;
}

#[tokio::test(start_paused = true)]
async fn a_prover_that_must_read_the_packs_slows_commits_and_what_it_has_proved_is_folded() {
    let mut world = World::new();
    world.options.fold_bytes = 1 << 30;
    let mut db = large(&mut world).await;
    take_over(&world, &mut db).await;
    world.stores.read_millis.store(20_000, SeqCst);
    // No cache has these pages.
    for _ in 0..40 {
        let pages = Vec::from_iter((0..1000).map(|_| db.rng.u32(1..=PAGES)));
        db.edit(pages).await;
    }
    assert!(matches!(db.history.pressure(), Pressure::Slow(_)));
    let mut seen = Vec::new();
    while seen.last() != Some(&0) {
        sleep(TICK).await;
        seen.push(db.history.usage().unfolded_commits);
    }
    assert!(seen.iter().any(|left| (1..40).contains(left)), "nothing was folded until all was");
    assert_eq!(db.history.pressure(), Pressure::None);
    world.stores.read_millis.store(0, SeqCst);
    take_over(&world, &mut db).await;
    edit_scattered(&world, &mut db, 1).await;
    for version in 1..=db.head().version.0 {
        db.check_proof(Version(version)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_back_of_the_date_hides_no_lag_from_an_owner_or_its_successor() {
    for seconds in [20, 100, 3600, 40 * 86400] {
        let world = World::new();
        let mut db = create(&world).await;
        db.load(10).await;
        db.history.collect_now().await.unwrap();
        world.clock.pass(Duration::from_secs(100));
        db.edit([1]).await;
        world.clock.jump(-seconds * 1_000_000);
        world.clock.pass(Duration::from_secs(40));
        db.edit([2]).await;
        assert_eq!(db.history.checkpoints().recovery_lag(), Duration::from_secs(39), "{seconds} s");
        take_over(&world, &mut db).await;
        assert!(db.history.checkpoints().recovery_lag() >= Duration::from_secs(39), "{seconds} s");
        db.history.collect_now().await.unwrap();
        assert_eq!(db.history.checkpoints().recovery_lag(), Duration::ZERO);
    }
}
