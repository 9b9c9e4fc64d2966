//! One pass of a backup.
//!
//! For each database it copies the packs that are new, then stores a checkpoint, and only then deletes the one before.
//! Packs that no checkpoint lists go last of all. So whenever it stops, each database is there whole, old or new.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagefold_client::Listing;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Checkpoint, Clock, Folder, LayerFolder, SystemClock, Watermark};
use pagefold_protocol::recovery::{Request, State};
use pagefold_store::PackStore;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::lock::{self, Activity, Lock};
use crate::survey::{BACKUP_MARKER, Survey};
use crate::{Cluster, Error, Progress, copy_shared};

const PARALLEL_DATABASES: usize = 16;
const PARALLEL_DELETES: usize = 16;
/// A pack can vanish under a backup when its database changes owner, or a fork lets go of it.
const ATTEMPTS: usize = 5;
const RENEW_LOAN_EVERY: Duration = Duration::from_secs(15);
const WAIT_FOR_LOCK: Duration = Duration::from_millis(500);

/// What a backup did.
#[derive(Debug, Default)]
pub struct BackedUp {
    /// How many databases the cluster has, dropped ones included.
    pub databases: usize,
    /// What the backup lacks, in words. It is complete only if this is empty.
    pub problems: Vec<String>,
}

struct Pass<'a> {
    cluster: &'a Cluster,
    to: &'a dyn PackStore,
    lock: &'a Lock<'a>,
    /// What the backup had before.
    before: Survey,
    /// Held while copying to a folder, so that what a database and its forks share is copied once.
    homes: RefCell<BTreeMap<DatabaseId, Arc<Mutex<()>>>>,
    progress: &'a Progress,
}

/// Brings the backup in `to` up to date. `description` is what `pagefold status` will call it.
pub async fn backup(
    cluster: &Cluster,
    to: &dyn PackStore,
    description: &str,
    progress: &Progress,
) -> Result<BackedUp, Error> {
    let began = Instant::now();
    let lock = Lock::take(to, Activity::Copying).await?;
    let copy = async {
        while lock.is_opposed().await? {
            sleep(WAIT_FOR_LOCK).await;
        }
        let before = Survey::of(to).await?;
        let is_own = cluster.list(lock::FOLDER).await?.iter().any(|it| it.name == lock.name());
        if is_own || before.is_in_use() {
            return Err(Error::Refused(
                "that is a cluster's pack store; a backup needs a place of its own".into(),
            ));
        }
        to.put(BACKUP_MARKER, Bytes::from_static(b"This is a backup. `pagefold recover` reads it.\n"))
            .await?;
        Pass { cluster, to, lock: &lock, before, homes: RefCell::default(), progress }.run().await
    };
    let mut done = lock.during(copy).await?;
    if done.problems.is_empty() {
        cluster.step(Request::NoteBackup { destination: description.into(), age: began.elapsed() }).await?;
    }
    let lock = Lock::take(to, Activity::Deleting).await?;
    done.problems.extend(lock.during(prune(to, &lock)).await?);
    Ok(done)
}

impl Pass<'_> {
    async fn run(&self) -> Result<BackedUp, Error> {
        // In this order, a name without a database is one that is lost, or has been dropped for some minutes.
        let names = self.cluster.call(|admin| admin.list()).await?;
        let inventory = self.cluster.call(|admin| admin.inventory()).await?;
        let known: BTreeSet<_> = inventory.iter().map(|(listing, _)| listing.id).collect();
        let lost = names.iter().filter(|listing| !known.contains(&listing.id));
        let mut problems: Vec<_> =
            lost.map(|it| format!("{} is lost; run `pagefold recover`", it.name)).collect();

        let is_kept = |state: &State| matches!(state, State::Live | State::Dropped { .. });
        let databases: Vec<_> = inventory.into_iter().filter(|(_, state)| is_kept(state)).collect();
        self.progress.expect(databases.len());
        let back_up = async |(listing, state): &(Listing, State)| {
            let outcome = self.back_up(listing, *state).await;
            self.progress.finish_one();
            outcome.err().map(|error| format!("{}: {error}", listing.name))
        };
        let outcomes = stream::iter(&databases).map(back_up).buffer_unordered(PARALLEL_DATABASES);
        problems.extend(outcomes.collect::<Vec<_>>().await.into_iter().flatten());

        let kept: BTreeSet<_> = databases.iter().map(|(listing, _)| listing.id).collect();
        let gone = self.before.newest().filter(|last| !kept.contains(&last.id) && !last.is_tombstone());
        let gone = stream::iter(gone).map(|last| self.note_end(last)).buffer_unordered(PARALLEL_DATABASES);
        gone.try_collect::<()>().await?;
        copy_shared(self.cluster, self.to).await?;
        Ok(BackedUp { databases: databases.len(), problems })
    }

    async fn back_up(&self, listing: &Listing, state: State) -> Result<(), Error> {
        let mut attempt = 1;
        loop {
            let outcome = match self.borrow(listing, state).await? {
                Some(checkpoint) => self.on_loan(listing, &checkpoint).await,
                None => self.copy_dropped(listing.id).await,
            };
            match outcome {
                Err(Error::Store(pagefold_history::Error::Damaged(_))) if attempt < ATTEMPTS => attempt += 1,
                outcome => return outcome,
            }
        }
    }

    /// A checkpoint from the database's owner, unless the database has been dropped.
    async fn borrow(&self, listing: &Listing, state: State) -> Result<Option<Checkpoint>, Error> {
        if state != State::Live {
            return Ok(None);
        }
        let name = listing.name.clone();
        match self.cluster.call(move |admin| admin.borrow_checkpoint(name.as_str())).await {
            Err(pagefold_client::Error::NotFound(_)) => Ok(None),
            bytes => Ok(Some(Checkpoint::decode(&bytes?)?).filter(|checkpoint| checkpoint.id == listing.id)),
        }
    }

    async fn on_loan(&self, listing: &Listing, checkpoint: &Checkpoint) -> Result<(), Error> {
        let renew = async |is_needed| {
            let (name, sequence) = (listing.name.clone(), checkpoint.sequence());
            // Without the loan, the copy may only have to be repeated.
            let _ =
                self.cluster.call(move |admin| admin.renew_loan(name.as_str(), sequence, is_needed)).await;
        };
        let keep_renewing = async {
            loop {
                sleep(RENEW_LOAN_EVERY).await;
                renew(true).await;
            }
        };
        let outcome = tokio::select! {
            outcome = self.copy(checkpoint.clone()) => outcome,
            () = keep_renewing => unreachable!("renewal never ends"),
        };
        renew(false).await;
        outcome
    }

    /// A dropped database has no owner, and all of it is in its checkpoint.
    async fn copy_dropped(&self, id: DatabaseId) -> Result<(), Error> {
        self.cluster.call(move |admin| admin.settle_drop(id)).await?;
        match self.in_cluster(id).await?.filter(|checkpoint| checkpoint.dropped().is_some()) {
            Some(checkpoint) => self.copy(checkpoint).await,
            None => Err(pagefold_history::Error::Damaged(
                "it has neither a name nor a record of its drop".into(),
            ))?,
        }
    }

    /// An id's newest checkpoint in the cluster's pack store.
    async fn in_cluster(&self, id: DatabaseId) -> Result<Option<Checkpoint>, Error> {
        Ok(Folder::list(self.cluster, id).await?.read(self.cluster).await?.checkpoints.into_iter().next())
    }

    async fn copy(&self, checkpoint: Checkpoint) -> Result<(), Error> {
        let last = self.before.newest_of(checkpoint.id);
        let wanted = checkpoint.clone().for_backup(last, SystemClock.wall());
        let mut turns = Vec::new();
        // In one order for all, so that none waits for ever.
        for home in wanted.layers().map(|layer| layer.home()).collect::<BTreeSet<_>>() {
            let folder = self.homes.borrow_mut().entry(home).or_default().clone();
            turns.push(folder.lock_owned().await);
        }
        let copied = |bytes| self.progress.add_copied(bytes);
        let lacks = async |it: &Checkpoint| it.copy(self.cluster, (self.to, it), &copied).await;
        let Some(damage) = lacks(&wanted).await? else { return self.store(&wanted).await };
        if wanted.is_damaged_only_beyond(&checkpoint, &damage) && lacks(&checkpoint).await?.is_none() {
            // History that only the backup had must not keep it from taking new commits.
            self.store(&wanted.without_older_history(&checkpoint)).await?;
            return Err(Error::Refused(format!("the backup has lost older history: {}", damage.reason)));
        }
        Err(pagefold_history::Error::Damaged(damage.reason))?
    }

    /// Starts or ends the wait of a database that the cluster has no more. One that is just missing is kept for good,
    /// since the cluster may have lost it, or be another cluster.
    async fn note_end(&self, last: &Checkpoint) -> Result<(), Error> {
        let now = SystemClock.wall();
        let noted = last.dropped().map(|dropped| dropped.at);
        let ended = match self.in_cluster(last.id).await? {
            Some(tombstone) if tombstone.is_tombstone() => tombstone.for_backup(Some(last), now),
            _ if self.before.has_descendant(last) => last.ended(noted.unwrap_or(now), 0, now),
            _ => return Ok(()),
        };
        self.store(&ended).await
    }

    async fn store(&self, checkpoint: &Checkpoint) -> Result<(), Error> {
        let mut folder = self.before.folder(checkpoint.id);
        self.lock.check()?;
        folder.store(self.to, checkpoint).await?;
        Ok(folder.trim(self.to).await?)
    }
}

/// Deletes the packs that no checkpoint lists, unless another backup is at work. Returns what is wrong with the rest.
async fn prune(to: &dyn PackStore, lock: &Lock<'_>) -> Result<Vec<String>, Error> {
    let is_opposed = lock.is_opposed().await?;
    let survey = Survey::of(to).await?;
    let watermark = |it: &Checkpoint| Watermark {
        id: it.id,
        name: it.label.name.clone(),
        version: it.head().version,
        through: Timestamp(0),
        sequence: it.sequence(),
    };
    // They let a recovery name a database whose checkpoints are all gone.
    let watermarks: Vec<_> = survey.newest().filter(|it| !it.is_tombstone()).map(watermark).collect();
    let unreadable: BTreeMap<_, _> = survey.unreadable().collect();
    if !unreadable.is_empty() {
        let problem = |(id, name)| {
            format!("the backup has no readable checkpoint of {name} ({id}), so deletes nothing")
        };
        return Ok(unreadable.into_iter().map(problem).collect());
    }
    Watermark::replace_all(to, &watermarks).await?;
    if is_opposed {
        return Ok(Vec::new());
    }
    let needed: BTreeSet<_> = survey.all().flat_map(Checkpoint::layers).collect();
    for home in to.folders().await?.iter().filter_map(|folder| folder.parse::<DatabaseId>().ok()) {
        let is_garbage = |name: &String| {
            LayerFolder::of_pack(home, name)
                .is_some_and(|it| !needed.contains(&it) || !name.ends_with(".pack"))
        };
        let garbage = to.list(&home.to_string()).await?.into_iter().map(|pack| pack.name).filter(is_garbage);
        let delete = async |name: String| {
            lock.check()?;
            Ok::<_, Error>(to.delete(&name).await?)
        };
        stream::iter(garbage).map(delete).buffer_unordered(PARALLEL_DELETES).try_collect::<()>().await?;
    }
    Ok(Vec::new())
}
