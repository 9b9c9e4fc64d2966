//! One run of a backup.
//!
//! For each database it copies the packs that are new, then stores a checkpoint, and only then deletes those that the
//! new one covers. Packs that no checkpoint lists go last of all. So whenever it stops, each database is there whole.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagefold_client::{Listing, Partial};
use pagefold_format::{DatabaseId, words};
use pagefold_history::{
    Checkpoint, Clock, Copies, Damage, Folder, Has, LayerFolder, Now, Supply, SystemClock, Watermark,
};
use pagefold_protocol::recovery::{Request, State};
use pagefold_store::{PackEntry, PackError, PackStore};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::anchored::Anchored;
use crate::histories::describe;
use crate::lock::{Activity, Lock};
use crate::prune::{doomed, prune};
use crate::remembering::Remembering;
use crate::runs::{Idle, Run};
use crate::scrub::{Cursor, is_due, is_small};
use crate::survey::{BACKUP_MARKER, SHUTS_OUT_VERSION_3, SHUTS_OUT_VERSION_4, Survey};
use crate::twins::Successors;
use crate::{Cluster, Error, Progress, SHARED_FOLDERS, clock, copy_shared};

const PARALLEL_DATABASES: usize = 16;
/// A pack can vanish under a backup when its database changes owner, or a fork lets go of it.
const ATTEMPTS: usize = 5;
const RENEW_LOAN_EVERY: Duration = Duration::from_secs(15);
const WAIT_FOR_LOCK: Duration = Duration::from_millis(500);
const OVERDUE_AFTER: Duration = Duration::from_secs(24 * 3600);

/// What a backup did.
#[derive(Debug, Default)]
pub struct BackedUp {
    /// How many databases the cluster has, dropped ones included.
    pub databases: usize,
    /// What the backup lacks, in words. It is complete only if this is empty.
    pub problems: Vec<String>,
    /// What else an operator should know.
    pub warnings: Vec<String>,
}

struct Pass<'a> {
    cluster: &'a Cluster,
    to: &'a dyn PackStore,
    lock: &'a Lock<'a>,
    /// What the backup had before.
    before: &'a Survey,
    copies: Copies,
    now: Now,
    verify: bool,
    /// Whether the cluster has all that was committed in any region before this began.
    is_current: bool,
    /// The layers to read again that have not been found sound yet.
    to_read: RefCell<BTreeSet<LayerFolder>>,
    /// Held while copying to a folder, so that what a database and its forks share is copied once.
    homes: RefCell<BTreeMap<DatabaseId, Arc<Mutex<()>>>>,
    /// The first ids of the databases that the cluster has been seen to have.
    seen: RefCell<BTreeSet<DatabaseId>>,
    idle: RefCell<Idle>,
    has_met_erasure: Cell<bool>,
    progress: &'a Progress,
    done: RefCell<BackedUp>,
}

/// Brings the backup in `to` up to date. `description` is what `pagefold status` will call it. With `verify` it reads
/// all that the backup has, and otherwise a part.
pub async fn backup(
    cluster: &Cluster,
    to: Arc<dyn PackStore>,
    description: &str,
    verify: bool,
    progress: &Progress,
) -> Result<BackedUp, Error> {
    let (began, now, to) =
        (Instant::now(), cluster.now().await?, &Remembering::new(Anchored::if_mounted(to)));
    let shortfall = cluster.shortfall(now.latest).await?;
    let lock = Lock::take(to, Activity::Copying).await?;
    let mut doubt = None;
    let copy = async {
        while lock.is_opposed().await? {
            sleep(WAIT_FOR_LOCK).await;
        }
        // First, since a notice is gone once its packs are.
        let doomed = doomed(to).await?;
        let before = Survey::of(to).await?;
        let is_own = match cluster.get_range(lock.name(), 0..1).await {
            Ok(_) => true,
            Err(PackError::Missing(_)) => false,
            // No cell that is up has it. The place is added to until the others can be asked, and no pack is deleted.
            Err(error) => {
                doubt =
                    Some(format!("the cluster's pack store could not be compared with this place: {error}"));
                false
            }
        };
        if is_own || before.is_in_use() {
            return Err(Error::Refused(
                "that is a cluster's pack store; a backup needs a place of its own".into(),
            ));
        }
        // It would bring back what the other region has dropped.
        if let Some(shortfall) =
            shortfall.as_ref().filter(|it| it.may_be_replaced && before.runs.has_complete())
        {
            let why = &shortfall.why;
            return Err(Error::Refused(format!(
                "{why}. To save what it has all the same, back it up to a new place"
            )));
        }
        to.list_packs(&before).await?;
        to.put(BACKUP_MARKER, Bytes::from_static(b"This is a backup. `pagefold recover` reads it.\n"))
            .await?;
        Folder::fence(to, SHUTS_OUT_VERSION_3).await?;
        to.put(SHUTS_OUT_VERSION_4, Bytes::from_static(b"An older `pagefold` would harm this backup.\n"))
            .await?;
        // The checkpoint of a dropped database is no later than its drop.
        let last_seen = before.all().map(|it| it.through).chain(before.runs.last().map(|it| it.began)).max();
        let now = clock::advance(to, now, last_seen).await?;
        let pass = Pass {
            cluster,
            to,
            lock: &lock,
            before: &before,
            copies: Copies::without(before.all(), doomed),
            now,
            verify,
            is_current: shortfall.is_none(),
            to_read: RefCell::default(),
            homes: RefCell::default(),
            seen: RefCell::default(),
            has_met_erasure: Cell::default(),
            idle: before.runs.idle().into(),
            progress,
            done: BackedUp { problems: Vec::from_iter(shortfall.map(|it| it.why)), ..BackedUp::default() }
                .into(),
        };
        pass.run().await.map(|()| pass.done.into_inner())
    };
    let mut done = lock.during(copy).await?;
    if let Some(doubt) = doubt {
        done.problems.push(doubt);
        return Ok(done);
    }
    if done.problems.is_empty() {
        cluster.step(Request::NoteBackup { destination: description.into(), age: began.elapsed() }).await?;
    }
    let lock = Lock::take(to, Activity::Deleting).await?;
    lock.during(prune(to, &lock)).await?;
    Ok(done)
}

impl Pass<'_> {
    async fn run(&self) -> Result<(), Error> {
        let servers = self.cluster.call(|admin| admin.servers()).await;
        // In this order, a name without a database is one that is lost, or has been dropped for some minutes.
        let names = self.cluster.call(|admin| admin.list()).await?;
        let Partial { found: inventory, down } = self.cluster.call(|admin| admin.inventory()).await?;
        down.iter().for_each(|(group, why)| self.problem(format!("group {group} is not backed up: {why}")));
        let known: BTreeSet<_> = inventory.iter().map(|(listing, _)| listing.id).collect();
        let lost: Vec<_> = names.iter().filter(|listing| !known.contains(&listing.id)).collect();
        for listing in lost.iter().filter(|it| !down.iter().any(|(group, _)| *group == it.group)) {
            self.problem(format!("{} is lost; run `pagefold recover`", listing.name));
        }
        let is_kept = |(listing, state): &(Listing, State)| {
            matches!(state, State::Live | State::Dropped { .. })
                && !pagefold_access::Scope::is_working_copy(listing.name.as_str())
        };
        let mut databases: Vec<_> = inventory.into_iter().filter(is_kept).collect();
        self.done.borrow_mut().databases = databases.len();

        let (mut runs, began) = (self.before.runs.clone(), self.now.latest);
        let mut scrubbed = runs.last().map_or(Cursor::new(began), |run| run.scrubbed);
        let wanted = databases.iter().map(|(listing, _)| listing).chain(lost);
        let wanted: Vec<_> = wanted.map(|it| (it.id, it.name.to_string())).collect();
        let idle = self.idle.borrow().clone();
        let servers =
            servers.unwrap_or_else(|_| runs.last().map(|run| run.servers.clone()).unwrap_or_default());
        runs.add(
            self.to,
            Run {
                began,
                is_complete: false,
                databases: wanted.clone(),
                scrubbed,
                idle,
                servers: servers.clone(),
            },
        )
        .await?;
        let layers = self.before.all().flat_map(Checkpoint::sized_layers);
        self.to_read.replace(match self.verify {
            true => layers.map(|(layer, _)| layer).collect(),
            false => scrubbed.advance(layers, began),
        });

        self.progress.expect(databases.len());
        let back_up = async |(listing, state): &(Listing, State)| {
            if let Err(error) = self.back_up(listing, *state).await {
                self.problem(format!("{}: {error}", listing.name));
            }
            self.progress.finish_one();
        };
        stream::iter(&databases).for_each_concurrent(PARALLEL_DATABASES, &back_up).await;
        // One that has been erased before its turn may go on in a fork, which is how a database is renamed.
        let mut rounds = 0..ATTEMPTS;
        while self.has_met_erasure.take() {
            let mut late = self.cluster.call(|admin| admin.inventory()).await?;
            let done = BTreeSet::from_iter(databases.iter().map(|(listing, _)| listing.id));
            late.found.retain(|it| is_kept(it) && !done.contains(&it.0.id));
            if !late.down.is_empty() || rounds.next().is_none() {
                self.problem("it may lack a fork of a database that was dropped for good meanwhile".into());
                break;
            }
            self.progress.expect(late.found.len());
            stream::iter(&late.found).for_each_concurrent(PARALLEL_DATABASES, &back_up).await;
            databases.extend(late.found);
        }
        // These need every cell.
        if down.is_empty() {
            self.keep_the_rest(&databases.iter().map(|(listing, _)| listing.id).collect()).await?;
            self.mend_shared().await?;
            copy_shared(self.cluster, self.to).await?;
        }

        let after = Survey::of(self.to).await?;
        for (id, name) in after.unreadable(false) {
            self.problem(format!(
                "the backup has no readable checkpoint of {name} ({id}), so deletes no pack. To give that database \
                 up, delete checkpoints/{id}, backup/runs and watermarks there"
            ));
        }
        self.warn_if_overdue(&after);
        let is_complete = self.done.borrow().problems.is_empty();
        // By their first ids, which they keep whichever of their histories come and go.
        let held: BTreeMap<_, _> = after.all().map(|it| (it.origin(), it.label.name.clone())).collect();
        let databases = if is_complete { held.into_iter().collect() } else { wanted };
        let mut idle = self.idle.take();
        idle.retain(|substance, _| after.stored_clocks.contains_key(substance));
        runs.add(self.to, Run { began, is_complete, databases, scrubbed, idle, servers }).await?;
        if is_complete {
            // The previous release left them in place of that record.
            Watermark::delete_all(self.to).await?;
        }
        Ok(())
    }

    async fn back_up(&self, listing: &Listing, mut state: State) -> Result<(), Error> {
        let mut attempt = 1;
        loop {
            let outcome = match self.borrow(listing, state).await? {
                Some(checkpoint) => self.on_loan(listing, &checkpoint).await,
                None => self.copy_dropped(listing.id).await,
            };
            match outcome {
                Err(Error::Store(pagefold_history::Error::Damaged(_))) if attempt < ATTEMPTS => {
                    // Its drop may have been undone since the inventory. If not, nobody lends a checkpoint.
                    (attempt, state) = (attempt + 1, State::Live);
                }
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
            bytes => {
                let mut checkpoint = Checkpoint::decode(&bytes?)?;
                checkpoint.doubt_beyond(SystemClock.wall());
                Ok(Some(checkpoint).filter(|checkpoint| checkpoint.id == listing.id))
            }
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
            outcome = self.add(checkpoint) => outcome,
            () = keep_renewing => unreachable!("renewal never ends"),
        };
        renew(false).await;
        outcome
    }

    /// A dropped database has no owner, and all of it is in its checkpoint.
    async fn copy_dropped(&self, id: DatabaseId) -> Result<(), Error> {
        let settled = self.cluster.call(move |admin| admin.settle_drop(id)).await;
        // Even if it lacks some commits, the rest is worth having.
        if let Ok(()) | Err(pagefold_client::Error::Damaged(_)) = settled {
            let copied = self.copy_checkpoint_of_dropped(id).await;
            return settled.map_err(Error::from).and(copied);
        }
        Ok(settled?)
    }

    async fn copy_checkpoint_of_dropped(&self, id: DatabaseId) -> Result<(), Error> {
        let newest = self.cluster.newest_checkpoint(id).await?;
        self.has_met_erasure.update(|has| has || newest.as_ref().is_some_and(Checkpoint::is_tombstone));
        match newest.filter(|checkpoint| checkpoint.dropped().is_some()) {
            Some(tombstone)
                if tombstone.is_tombstone() && self.before.tips(tombstone.origin()).is_empty() =>
            {
                self.replace(tombstone.origin(), &[tombstone]).await
            }
            Some(tombstone) if tombstone.is_tombstone() => {
                self.keep(tombstone.origin(), &[tombstone], None).await
            }
            Some(checkpoint) => self.add(&checkpoint).await,
            None => Err(pagefold_history::Error::Damaged(
                "it has neither a name nor a record of its drop".into(),
            ))?,
        }
    }

    /// The checkpoints with data that the backup had of a database.
    fn kept_of(&self, origin: DatabaseId) -> Vec<Checkpoint> {
        self.before.tips(origin).into_iter().filter(|it| !it.is_tombstone()).cloned().collect()
    }

    /// Adds one of the cluster's checkpoints, and retires those of the same database that it does not cover.
    async fn add(&self, source: &Checkpoint) -> Result<(), Error> {
        let (origin, name) = (source.origin(), &source.label.name);
        self.seen.borrow_mut().insert(origin);
        let mut earlier = Vec::new();
        for old in self.kept_of(origin) {
            earlier.push((source.continues(self.cluster, &old).await?, old));
        }
        let (mut named, to_mend) = self.copies.name(source);
        self.to_read.borrow_mut().extend(to_mend);
        let is_continued = |has: Has| matches!(has, Has::Yes | Has::Collected);
        // A recovery takes its checkpoint on an admin's word, so nothing that a source says under one id makes up for
        // what the backup has under another. That is retired, and is built on only until the new id has its own.
        let is_known = earlier.iter().any(|(has, old)| is_continued(*has) && old.id == source.id);
        let is_built_on = |has: Has, old: &Checkpoint| {
            is_continued(has) && (old.id == source.id || !is_known) && !self.copies.is_at_risk(old)
        };
        // Older history that turns out to be damaged is put together with the new in another way.
        let new = loop {
            let continued = earlier.iter().filter(|(has, old)| is_built_on(*has, old)).map(|(_, old)| old);
            let mut new = named.clone().for_backup(continued, self.now);
            let found = self.fill(&mut new, Some(source)).await?;
            if let Some(damage) = found.iter().find(|it| source.is_unaware_of(it)) {
                return Err(pagefold_history::Error::Damaged(damage.reason.clone()))?;
            } else if found.is_empty() {
                break new;
            }
            for damage in &found {
                self.problem(format!("{name}: the backup has lost older history: {}", damage.reason));
                earlier.iter_mut().map(|(_, old)| old).chain([&mut named]).for_each(|it| it.mark(damage));
            }
        };
        earlier.retain(|(has, old)| !(is_continued(*has) && old.id == new.id && new.covers(old, self.now)));
        let mut kept = vec![new];
        for (has, mut old) in earlier {
            old.retire(has == Has::No, self.now);
            if old.kept_until() <= Some(self.now.certain) {
                continue;
            }
            self.check(&mut old, Some(source)).await?;
            if has == Has::No && !source.includes(self.cluster, &old).await? {
                self.warn_of_other_history(&old);
            }
            kept.push(old);
        }
        self.replace(origin, &kept).await
    }

    /// Sees to the databases that the backup has and the cluster has not. `present` are the cluster's ids.
    async fn keep_the_rest(&self, present: &BTreeSet<DatabaseId>) -> Result<(), Error> {
        let is_absent = |origin: &DatabaseId| {
            !self.seen.borrow().contains(origin)
                && !self.before.ids_of(*origin).any(|id| present.contains(&id))
        };
        let absent: Vec<_> = self.before.origins().filter(is_absent).collect();
        // A database may have been dropped under an id that the backup has never seen, or go on as its twin.
        let (mut source, mut copied) = (Survey::default(), Survey::default());
        if absent.iter().any(|origin| self.kept_of(*origin).iter().any(|it| it.dropped().is_none())) {
            (source, copied) = futures::try_join!(Survey::of(self.cluster), Survey::of(self.to))?;
        }
        let in_cluster = Successors::among(source.origins().flat_map(|origin| source.tips(origin)));
        let in_backup = Successors::among(self.seen.borrow().iter().flat_map(|origin| copied.tips(*origin)));
        let keep = async |origin| {
            let (mut tips, mut successor) = (source.tips(origin), None);
            let undropped = self.before.tips(origin).into_iter().find(|it| it.dropped().is_none());
            if let Some(old) = undropped.filter(|_| tips.is_empty() && self.is_current) {
                tips.extend(in_cluster.of(old));
                successor = in_backup.of(old).filter(|it| !it.is_tombstone());
            }
            let is_ended = tips.iter().all(|it| it.is_tombstone());
            self.keep(origin, &Vec::from_iter(tips.into_iter().filter(|_| is_ended).cloned()), successor)
                .await
        };
        stream::iter(absent).map(keep).buffer_unordered(PARALLEL_DATABASES).try_collect().await
    }

    /// Keeps a database that the cluster has not. Its window begins if the cluster has `tombstones` of it, or if the backup
    /// has a `successor` of it from the cluster. One that is just missing is kept for good, since the cluster may have lost
    /// it, or be another cluster.
    async fn keep(
        &self,
        origin: DatabaseId,
        tombstones: &[Checkpoint],
        successor: Option<&Checkpoint>,
    ) -> Result<(), Error> {
        let mut kept: Vec<_> =
            self.before.tips(origin).into_iter().filter(|it| it.is_tombstone()).cloned().collect();
        for mut old in self.kept_of(origin) {
            match tombstones.iter().find(|tombstone| tombstone.ends(&old)) {
                Some(tombstone) => old.end(tombstone, self.now),
                None if !tombstones.is_empty() && old.dropped().is_none() => {
                    old.retire(true, self.now);
                    self.warn_of_other_history(&old);
                }
                None => {}
            }
            if let Some(successor) = successor.filter(|_| old.dropped().is_none()) {
                let has_diverged = !successor.includes(self.to, &old).await?;
                old.retire(has_diverged, self.now);
                if has_diverged {
                    self.warn_of_other_history(&old);
                }
            }
            let may_go = old.dropped().is_some() || !tombstones.is_empty() || successor.is_some();
            if may_go && old.kept_until() <= Some(self.now.certain) {
                kept.push(old.expired(self.now));
            } else {
                self.check(&mut old, None).await?;
                kept.push(old);
            }
        }
        self.replace(origin, &kept).await
    }

    /// Says so if the backup still has something only because it has not counted all the time that has passed.
    fn warn_if_overdue(&self, survey: &Survey) {
        let overdue = self.now.certain.0..self.now.latest.0.saturating_sub(OVERDUE_AFTER.as_micros() as u64);
        if let Some(kept) = survey.all().find(|it| it.kept_until().is_some_and(|it| overdue.contains(&it.0)))
        {
            self.done.borrow_mut().warnings.push(format!(
                "a history of {} is kept past its time, since the backup is only sure that it is {} or later. If \
                 this machine's date is right and that is the backup's own count, delete {} there",
                kept.label.name,
                words::time(self.now.certain),
                clock::FOLDER
            ));
        }
    }

    fn warn_of_other_history(&self, old: &Checkpoint) {
        let until = words::time(old.kept_until().unwrap_or_default());
        self.done.borrow_mut().warnings.push(format!(
            "{} has two histories: the backup has one that this cluster lacks, and keeps both. That is {}. It stays \
             until {until} at least",
            old.label.name,
            describe(old)
        ));
    }

    /// Makes a checkpoint's layers whole, from `source` where they are not. Returns the damage that it has not marked.
    async fn fill(
        &self,
        checkpoint: &mut Checkpoint,
        source: Option<&Checkpoint>,
    ) -> Result<Vec<Damage>, Error> {
        let mut turns = Vec::new();
        // In one order for all, so that none waits for ever.
        for home in checkpoint.layers().map(|layer| layer.home()).collect::<BTreeSet<_>>() {
            let folder = self.homes.borrow_mut().entry(home).or_default().clone();
            turns.push(folder.lock_owned().await);
        }
        let read: BTreeSet<_> = checkpoint.layers().filter(|it| self.to_read.borrow().contains(it)).collect();
        let (copied, is_read) = (|bytes| self.progress.add_copied(bytes), |layer| read.contains(&layer));
        let supply = Supply { store: self.cluster, checkpoints: source.as_slice(), copied: &copied };
        let filled = checkpoint.fill(self.to, Some(supply), &is_read).await?;
        checkpoint.unmark(&is_read, &filled.damage);
        if filled.damage.is_empty() {
            self.to_read.borrow_mut().retain(|layer| !read.contains(layer));
        }
        let (new, mut known): (Vec<_>, Vec<_>) =
            filled.damage.into_iter().partition(|it| checkpoint.is_unaware_of(it));
        let (name, warnings) = (&checkpoint.label.name, &mut self.done.borrow_mut().warnings);
        warnings.extend(
            filled.mended.iter().map(|why| format!("{name}: in the backup {why}, and was copied again")),
        );
        if self.verify {
            known.retain(|it| !self.before.all().any(|old| old.is_unaware_of(it)));
            warnings.extend(known.iter().map(|it| format!("{name}: as was known, {}", it.reason)));
        }
        Ok(new)
    }

    /// The same for a checkpoint that the cluster has no more, in which damage is marked.
    async fn check(&self, old: &mut Checkpoint, source: Option<&Checkpoint>) -> Result<(), Error> {
        for damage in self.fill(old, source).await? {
            self.problem(format!(
                "{}: in the backup {}, and the cluster has no copy",
                old.label.name, damage.reason
            ));
            old.mark(&damage);
        }
        Ok(())
    }

    /// Makes these the backup's checkpoints of a database. None is deleted before all are stored.
    async fn replace(&self, origin: DatabaseId, kept: &[Checkpoint]) -> Result<(), Error> {
        self.lock.check()?;
        let kept = &Vec::from_iter(kept.iter().map(|checkpoint| self.as_stored(checkpoint)));
        let mut has_stored = false;
        for checkpoint in kept {
            let mut folder = self.before.folder(checkpoint.id);
            if self.is_due(&checkpoint.id.to_string()) || !folder.has(checkpoint) {
                folder.store(self.to, checkpoint).await?;
                has_stored = true;
            }
        }
        if has_stored {
            self.lock.confirm().await?;
        }
        let ancestors = kept.iter().flat_map(|it| it.ancestors().iter().chain([&it.id])).copied();
        for id in self.before.ids_of(origin).chain(ancestors).collect::<BTreeSet<_>>() {
            let found = self.before.found(id);
            for object in found.damaged.iter().chain(&found.damaged_earlier) {
                let warning =
                    format!("the backup's {object} was damaged, so any history that only it had is lost");
                self.done.borrow_mut().warnings.push(warning);
            }
            // Any checkpoint can call another database's id its ancestor.
            let others = found.checkpoints.iter().filter(|it| it.origin() != origin);
            self.before.folder(id).retain(self.to, &kept.iter().chain(others).collect::<Vec<_>>()).await?;
        }
        Ok(())
    }

    /// A checkpoint as it is to be stored. If only its clocks have moved on, they go in the run's record instead.
    fn as_stored(&self, checkpoint: &Checkpoint) -> Checkpoint {
        let (substance, clocks, mut idle) =
            (checkpoint.substance(), checkpoint.clocks(), self.idle.borrow_mut());
        let stored = self.before.stored_clocks.get(&substance).filter(|stored| clocks.follow(stored));
        let Some(stored) = stored.filter(|_| !self.is_due(&checkpoint.id.to_string())) else {
            idle.remove(&substance);
            return checkpoint.clone();
        };
        idle.insert(substance, clocks);
        checkpoint.with_clocks(*stored)
    }

    /// Reads the objects of the [`SHARED_FOLDERS`] that are due. Each has its hash in its name.
    async fn mend_shared(&self) -> Result<(), Error> {
        for folder in SHARED_FOLDERS {
            let listed = self.to.list(folder).await?;
            let is_read_whole = is_small(listed.iter().map(|it| it.size));
            for PackEntry { name, size, .. } in
                listed.iter().filter(|it| !it.is_unfinished() && (is_read_whole || self.is_due(&it.name)))
            {
                let is_sound = |bytes: &Bytes| name.contains(&format!("-{:016x}", xxh3_64(bytes)));
                if is_sound(&self.to.get_range(name, 0..*size).await?) {
                    continue;
                }
                let original = match self.cluster.list(folder).await?.iter().find(|it| it.name == *name) {
                    Some(original) => Some(self.cluster.get_range(name, 0..original.size).await?),
                    None => None,
                };
                match original.filter(is_sound) {
                    Some(original) => {
                        self.to.put(name, original).await?;
                        self.done
                            .borrow_mut()
                            .warnings
                            .push(format!("the backup's {name} was damaged, and was copied again"));
                    }
                    None => {
                        self.problem(format!("the backup's {name} is damaged, and the cluster has no copy"))
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether this run is to see to something small that does not change.
    fn is_due(&self, name: &str) -> bool {
        self.verify || self.before.runs.last().is_some_and(|last| is_due(name, last.began, self.now.latest))
    }

    fn problem(&self, problem: String) {
        self.done.borrow_mut().problems.push(problem);
    }
}
