//! Following by what the owner pushes.

use std::sync::Arc;

use pagefold_format::{PageNo, Version};
use pagefold_history::{Archive, Error, Follower, Preload, Preloaded, Pushed};

use crate::world::{DAY, Database, World};

/// A follower that is attached to a database's owner.
pub struct Relay {
    pub server: Arc<Archive>,
    pub follower: Follower,
    pub pushed: Pushed,
    manifest: Option<u64>,
}

impl Relay {
    pub async fn attach(world: &World, db: &mut Database) -> Self {
        let (server, head) = (world.server(), db.head());
        let follower = Follower::new(&server, db.id);
        let pushed = follower.feed().attach((head.version, head.time)).await.unwrap();
        db.logged.clear();
        Self { server, follower, pushed, manifest: None }
    }

    /// Gives it what a trunk would.
    pub async fn push(&mut self, db: &mut Database) {
        let manifest = db.history.versions().manifest_after(self.manifest);
        for value in db.logged.drain(..) {
            self.pushed.append(&value, |_, _| ()).await.unwrap();
        }
        if let Some((sequence, stored)) = manifest {
            self.manifest = Some(sequence);
            self.pushed.adopt_manifest(stored).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_reads_every_version_exactly_across_folds_and_its_own_takeover() {
    for seed in 0..6 {
        let (mut world, mut rng) = (World::new(), fastrand::Rng::with_seed(seed));
        world.options.fold_bytes = [8 << 10, 1 << 20][seed as usize % 2];
        let mut db = world.create(seed).await;
        let mut relay = Relay::attach(&world, &mut db).await;
        for _ in 0..300 {
            match rng.u32(..100) {
                0..2 => {
                    db.history = relay.server.take_over_from(relay.follower, None).await.unwrap();
                    db.churn().await;
                    let late = relay.pushed.append(&db.logged.pop().unwrap(), |_, _| ()).await;
                    assert!(matches!(late, Err(Error::Deposed)));
                    db.history.collect_now().await.unwrap();
                    relay = Relay::attach(&world, &mut db).await;
                }
                2..12 => db.history.fold().await.unwrap(),
                12..14 => db.history.times().set_retention(DAY * rng.u32(1..100)).await.unwrap(),
                14..34 => {
                    relay.push(&mut db).await;
                    let head = db.head().version;
                    db.check_in(relay.pushed.versions(), head).await;
                    db.check_in(relay.pushed.versions(), Version(rng.u64(..=head.0))).await;
                }
                34..40 => {
                    let head = relay.pushed.versions().head();
                    _ = relay.follower.step().await;
                    assert_eq!(relay.pushed.versions().head(), head, "only a push moves the head");
                }
                _ => db.churn().await,
            }
        }
        db.check_window().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_head_from_the_store_is_not_level_until_its_owner_has_pushed_it() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(4).await;
    let named = db.head();
    db.logged.clear();
    db.edit([1]).await;
    let follower = Follower::new(&world.server(), db.id);
    assert!(follower.feed().attach((named.version, db.head().time)).await.is_err());
    let pushed = follower.feed().attach((named.version, named.time)).await.unwrap();
    assert!(!pushed.is_level());
    pushed.append(&db.logged[0], |_, _| panic!("it has that record")).await.unwrap();
    assert!(pushed.is_level());
}

#[tokio::test(start_paused = true)]
async fn a_manifest_whose_log_a_later_fold_has_trimmed_is_no_sign_of_damage() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(4).await;
    let mut relay = Relay::attach(&world, &mut db).await;
    db.history.fold().await.unwrap();
    let (_, late) = db.history.versions().manifest_after(None).unwrap();
    // With a staged commit after it, the relay has to read the log again.
    db.edit_in_bulk(1..=4).await;
    for value in db.logged.drain(..) {
        relay.pushed.append(&value, |_, _| ()).await.unwrap();
    }
    db.history.fold().await.unwrap();
    db.edit([1]).await;
    relay.pushed.adopt_manifest(late).await.unwrap();
    relay.push(&mut db).await;
    for version in 1..=db.head().version.0 {
        db.check_in(relay.pushed.versions(), Version(version)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn pages_that_come_in_bulk_after_a_preload_are_preloaded_too() {
    let mut world = World::new();
    world.options.cache_bytes = 64 << 20;
    let (mut db, mut preload) = (world.create(0).await, Preload::default());
    db.load(600).await;
    for _ in 0..2 {
        let versions = db.history.versions().clone();
        while preload.step(&versions).await.unwrap() == Preloaded::Part {}
        assert!((1..=600).all(|page| versions.cached(PageNo(page), db.head().version).is_some()));
        db.edit_in_bulk(1..=600).await;
        assert!(versions.cached(PageNo(2), db.head().version).is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_takes_over_has_the_digests_of_commits_that_were_folded_before_it_hashed_them() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(4).await;
    let mut relay = Relay::attach(&world, &mut db).await;
    db.edit([1]).await;
    db.history.fold().await.unwrap();
    relay.push(&mut db).await;
    let folded = db.head().version;
    let digest = db.history.versions().summary(folded).await.unwrap().digest().unwrap();
    db.history = relay.server.take_over_from(relay.follower, None).await.unwrap();

    let mut fork = db.fork(folded, 2, world.server()).await;
    fork.edit([2]).await;
    fork.history.proofs().prove(folded.next()).await.unwrap();
    let next = fork.history.versions().summary(folded.next()).await.unwrap();
    assert_eq!(next.proof.unwrap().previous, digest, "the fork goes on with the chain");
    assert_eq!(db.history.versions().summary(folded).await.unwrap().digest(), Some(digest));
}
