//! Following by what the owner pushes.

use std::sync::Arc;

use pagefold_format::Version;
use pagefold_history::{Archive, Error, Follower, Pushed};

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
                12..14 => db.history.set_retention(DAY * rng.u32(1..100)).await.unwrap(),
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
