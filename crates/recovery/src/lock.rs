//! Keeping one backup from deleting packs that another, to the same place, counts on.
//!
//! Any number may copy at once, and one deletes only while none copies. Each stores an object to say what it is doing,
//! and then looks for the other kind. The objects are stored again and again, and one that has stood still is taken
//! for that of a killed run, going by the store's clock alone.
//!
//! It may only be paused, so nothing rests on that. A run that copies also stores a *badge*, once. Whoever takes it for
//! dead deletes that, and then reads the checkpoints. The run stores a checkpoint, and then looks for its badge before it
//! counts on that checkpoint. For a run that is paused as it deletes, see `prune`.

use std::cell::Cell;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use pagefold_store::{PackError, PackStore};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::Error;

pub const FOLDER: &str = "backup/locks";
/// Something to read, by which a cluster finds the lock in its own pack store.
const CONTENT: Bytes = Bytes::from_static(b"\n");
const BADGE: &str = "badge";
const RENEW_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Activity {
    Copying,
    Deleting,
}

impl Activity {
    const ALL: [Self; 2] = [Self::Copying, Self::Deleting];

    fn name(self) -> &'static str {
        match self {
            Self::Copying => "copying",
            Self::Deleting => "deleting",
        }
    }

    /// After this long, others ignore a lock. Its holder trusts it for half as long. A lock for copying may have to
    /// share a slow link with packs, and delays nothing that is urgent.
    fn term(self) -> Duration {
        Duration::from_secs(if self == Self::Copying { 120 } else { 20 })
    }
}

pub struct Lock<'a> {
    store: &'a dyn PackStore,
    activity: Activity,
    name: String,
    /// When the last renewal began, unless one came too late.
    renewed: Cell<Option<(Instant, SystemTime)>>,
}

impl<'a> Lock<'a> {
    pub async fn take(store: &'a dyn PackStore, activity: Activity) -> Result<Self, Error> {
        let name = format!("{FOLDER}/{}-{:016x}", activity.name(), fastrand::u64(..));
        let lock = Self { store, activity, name, renewed: Some((Instant::now(), SystemTime::now())).into() };
        lock.renew().await?;
        if activity == Activity::Copying {
            store.put(&badge_of(&lock.name), CONTENT).await?;
        }
        Ok(lock)
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    async fn renew(&self) -> Result<(), Error> {
        let began = (Instant::now(), SystemTime::now());
        self.store.put(&self.name, CONTENT).await?;
        self.renewed.set(self.check().ok().map(|()| began));
        Ok(())
    }

    /// Fails if others may have taken this lock's holder for dead.
    pub fn check(&self) -> Result<(), Error> {
        // The steady clock does not count a suspend, and others take a jump of the date for time that has passed.
        let age =
            |(steady, wall): (Instant, SystemTime)| steady.elapsed().max(wall.elapsed().unwrap_or_default());
        let is_fresh = self.renewed.get().is_some_and(|at| age(at) < self.activity.term() / 2);
        is_fresh
            .then_some(())
            .ok_or(Error::Refused("the backup stood still for too long; run it again".into()))
    }

    /// Fails unless whoever deletes packs has yet to read the checkpoints, and so will find all that this run has stored.
    pub async fn confirm(&self) -> Result<(), Error> {
        match self.store.get(&badge_of(&self.name)).await {
            Err(PackError::Missing(_)) => {
                Err(Error::Refused("another run has taken this one for dead; run it again".into()))
            }
            found => Ok(found.map(drop)?),
        }
    }

    /// Whether another run is doing what this one must not overlap with.
    pub async fn is_opposed(&self) -> Result<bool, Error> {
        let locks = self.store.list(FOLDER).await?;
        let own = locks.iter().find(|lock| lock.name == self.name);
        let now = own.ok_or(Error::Refused("the backup's lock has vanished; run it again".into()))?.stored;
        let mut is_opposed = false;
        for lock in &locks {
            let Some(activity) = Activity::ALL.into_iter().find(|it| lock.name.contains(it.name())) else {
                continue;
            };
            if now.duration_since(lock.stored).is_ok_and(|age| age > activity.term()) {
                self.store.delete(&lock.name).await?;
            } else {
                if lock.stored > now + activity.term() {
                    // The store's clock was ahead. Its term begins again, whether or not its holder is alive.
                    self.store.put(&lock.name, CONTENT).await?;
                }
                is_opposed |= activity != self.activity;
            }
        }
        if self.activity == Activity::Deleting && !is_opposed {
            for badge in locks.iter().filter(|it| it.name.contains(BADGE)) {
                self.store.delete(&badge.name).await?;
            }
        }
        Ok(is_opposed)
    }

    /// Keeps the lock for as long as `work` takes, and then gives it up.
    pub async fn during<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let done = Notify::new();
        // A renewal is never cut short, or it could land after the lock has been given up.
        let renew = async {
            while timeout(RENEW_EVERY, done.notified()).await.is_err() {
                // `check` fails if this goes on failing.
                let _ = self.renew().await;
            }
        };
        let (outcome, ()) = tokio::join!(work.inspect(|_| done.notify_one()), renew);
        // One that is left behind only runs out.
        let _ = self.store.delete(&self.name).await;
        if self.activity == Activity::Copying {
            let _ = self.store.delete(&badge_of(&self.name)).await;
        }
        outcome
    }
}

fn badge_of(lock: &str) -> String {
    lock.replace(Activity::Copying.name(), BADGE)
}
