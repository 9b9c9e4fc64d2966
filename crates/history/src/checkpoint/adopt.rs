//! Making a database out of a checkpoint.
//!
//! It gets a new id, and borrows the checkpoint's layers as a fork would. So nothing that it writes can overwrite the
//! old database's packs, and no client's cache or snapshot of that one can be taken for this one's.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use pagefold_format::{CommitId, DatabaseId, Epoch, Timestamp, Version};
use pagefold_store::{Guard, Op, Write};

use super::{Checkpoint, DatabaseLabel, Folder};
use crate::clock::{TOLERANCE, after};
use crate::extras::{Backdated, CopyKind};
use crate::hold::held;
use crate::keys::{self, Fence, Keys};
use crate::lived::Lived;
use crate::manifest::Manifest;
use crate::mirror::Mirror;
use crate::time::Believed;
use crate::{Archive, Commit, Error, Gap, log};

/// More manifests than an owner publishes in the seconds that it takes to hear of a fence.
const LATE_CHECKPOINTS: u64 = 1_000_000;
/// In microseconds, and so in versions. It dates the recovery ahead by up to twice as much.
const LONGEST_LEAP: u64 = 10_000_000;
/// No true time, version or sequence number comes near this. One that wrapped around would make a database unusable.
const HIGHEST_NUMBER: u64 = 1 << 62;

/// What the stores say of an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// The commit store has never heard of it.
    Unused,
    /// The commit store has all that the pack store has of it.
    Current,
    /// The commit store has an older state, or a recovery has replaced it.
    Stale,
    /// Its data has been deleted.
    Destroyed,
}

impl Archive {
    /// Compares what the two stores have of a database. It fails for a pack store that may be a bare mount point.
    pub async fn presence(&self, id: DatabaseId) -> Result<Presence, Error> {
        self.presence_in(id, self.own_folder(id).await?).await
    }

    /// The same in any pack store, for a repair, which must be able to look at one that is lost.
    pub async fn apparent_presence(&self, id: DatabaseId) -> Result<Presence, Error> {
        self.presence_in(id, Folder::list(self.pack_store(), id).await?).await
    }

    pub(crate) async fn own_folder(&self, id: DatabaseId) -> Result<Folder, Error> {
        Folder::list_own(self.pack_store(), id).await?.and_elsewhere(self.pack_store(), None).await
    }

    /// The folder is listed first, since a manifest is published before its checkpoint.
    async fn presence_in(&self, id: DatabaseId, mut folder: Folder) -> Result<Presence, Error> {
        let (store, keys) = ((self.placement)(id), Keys::of(id));
        folder.search(self.pack_store()).await?;
        let sequence = Manifest::get(&*store, &keys).await?.map(|manifest| manifest.sequence);
        Ok(match keys::get(&*store, &keys.fence).await? {
            Some(Fence::Dropped) => Presence::Destroyed,
            _ if folder.is_fenced() => Presence::Stale,
            None => Presence::Unused,
            Some(_) if folder.newest_sequence() > sequence => Presence::Stale,
            Some(_) => Presence::Current,
        })
    }

    /// Whether the pack store has anything under an id. A commit store forgets the ids from before a recovery, though
    /// their packs are still in use.
    pub async fn has_trace_of(&self, id: DatabaseId) -> Result<bool, Error> {
        let store = self.pack_store();
        Ok(!Folder::list(store, id).await?.is_empty() || !store.list(&id.to_string()).await?.is_empty())
    }

    /// Fails unless no owner can ever write, or has yet to list, a layer that a checkpoint from outside names. Whoever
    /// could claim such a layer could have it mended, or swept, under its owner.
    ///
    /// `uploaded_to` is the id whose folder was filled for this recovery, if there is one.
    pub async fn check_layers(
        &self,
        checkpoint: &Checkpoint,
        uploaded_to: Option<DatabaseId>,
    ) -> Result<(), Error> {
        let (store, mut doubtful) = (self.pack_store(), checkpoint.manifest.layers.clone());
        doubtful.retain(|layer| !(layer.id.is_copy() && Some(layer.id.home) == uploaded_to));
        for home in doubtful.iter().map(|layer| layer.id.home).collect::<BTreeSet<_>>() {
            if Folder::list(store, home).await?.is_fenced() {
                doubtful.retain(|layer| layer.id.home != home);
            }
        }
        // A fork may be lost without its parent.
        for id in checkpoint.ancestors().iter().chain([&checkpoint.id]).rev() {
            if !doubtful.is_empty() {
                let stored = Folder::list(store, *id).await?.read(store).await?.checkpoints;
                let layers = stored.iter().flat_map(|it| &it.manifest.layers);
                let listed: HashSet<_> = layers.map(|layer| (layer.id, layer.root)).collect();
                doubtful.retain(|layer| !listed.contains(&(layer.id, layer.root)));
            }
        }
        doubtful.first().map_or(Ok(()), |layer| {
            Err(Error::Invalid(format!("the layer {} is not, or is no longer, this database's", layer.id)))
        })
    }

    /// Whether a database has commits that only the commit store has.
    pub async fn has_unfolded(&self, id: DatabaseId) -> Result<bool, Error> {
        Ok(!(self.placement)(id).scan(Keys::of(id).log_from(Version(0)), 1).await?.is_empty())
    }

    /// The same, not counting a recovery's own commit.
    pub async fn has_unfolded_writes(&self, id: DatabaseId) -> Result<bool, Error> {
        let (store, keys) = ((self.placement)(id), Keys::of(id));
        let manifest = Manifest::get(&*store, &keys).await?;
        let recovered =
            manifest.and_then(|it| it.extras.gaps.last().map(|gap| gap.resumes)).unwrap_or_default();
        Ok(!store.scan(keys.log_from(recovered.next()), 1).await?.is_empty())
    }

    /// Lists a database's checkpoints for its new owner, and fails if they are ahead of the commit store. A database
    /// that is being created does not wait for that.
    pub(crate) async fn checkpoints_to_go_on_from(
        &self,
        id: DatabaseId,
        epoch: Epoch,
        label: &DatabaseLabel,
    ) -> Result<Option<Folder>, Error> {
        let Some(manifest) = Manifest::get(&*(self.placement)(id), &Keys::of(id)).await? else {
            return Ok(None);
        };
        if epoch == Epoch(1) && manifest.layers.is_empty() {
            return Ok(None);
        }
        let folder = self.list_for_owner(id, epoch, &manifest).await?;
        if folder.newest_sequence() > Some(manifest.sequence) {
            return Err(Error::Damaged(format!(
                "the commit store has gone back to an older state of {} than the pack store has; run \
                 `pagefold recover`",
                label.name
            )));
        }
        Ok(Some(folder))
    }

    /// All of a database's checkpoints, even if the commit store has forgotten that they have gone to another cell.
    pub(crate) async fn list_for_owner(
        &self,
        id: DatabaseId,
        epoch: Epoch,
        manifest: &Manifest,
    ) -> Result<Folder, Error> {
        let (store, host) = (self.pack_store(), manifest.extras.cells.current);
        let mut folder = Folder::list_own(store, id).await?.and_elsewhere(store, host).await?;
        // A new database has none, and its creation must not cost a request to every cell.
        if epoch > Epoch(1) {
            folder.search(store).await?;
        }
        Ok(folder)
    }

    /// Makes the unused `id` a database with the history in `checkpoint`. It is safe to repeat.
    ///
    /// The packs must be in this pack store. Either the checkpoint's id is fenced, or they were `copied_to` the folder
    /// of `id`, or of another that is to be adopted after it.
    pub async fn adopt(
        &self,
        id: DatabaseId,
        mut checkpoint: Checkpoint,
        copied_to: Option<DatabaseId>,
    ) -> Result<(), Error> {
        self.keep_hold(&mut checkpoint).await?;
        let (through, last) = (checkpoint.complete_through(), checkpoint.head());
        let Checkpoint { id: former, label, mut manifest, .. } = checkpoint;
        manifest.extras = manifest.extras.copied(CopyKind::Recovery);
        manifest.extras.gaps.retain(|gap| gap.resumes <= last.version);
        self.count_on_from(&mut manifest);
        // Each commit is at least a microsecond after the last, so no version is higher than its time. A version
        // that is the present time is therefore above all that were lost, however often this checkpoint is used.
        let taken =
            [through.0, manifest.closed_time.0, last.time.0, last.version.0].into_iter().fold(0, u64::max);
        if taken.max(manifest.sequence) > HIGHEST_NUMBER {
            return Err(Error::Invalid("the checkpoint leaves no numbers for what is to follow it".into()));
        }
        let date = self.trusted_clock().date();
        // A date that is behind the checkpoint says nothing of the lost versions, so leap over them. The id is
        // random, which keeps two recoveries from one checkpoint apart.
        let leap = taken.saturating_sub(date.0).clamp(1, LONGEST_LEAP);
        let time = date.max(Timestamp(taken + leap + id.0 % leap));
        let commit = Commit { version: Version(time.0), time, id: CommitId::default(), ..last };
        manifest.sequence = time.0.max(manifest.sequence.saturating_add(1));
        manifest.extras.gaps.push(Gap {
            after: last.version,
            through,
            resumes: commit.version,
            resumed: time,
        });
        if !manifest.extras.ancestors.contains(&former) {
            manifest.extras.ancestors.push(former);
        }

        let (store, keys) = ((self.placement)(id), Keys::of(id));
        let mut ops = manifest.borrow_layers(id);
        ops.extend([
            // Not 0, so that the first owner looks for what an interrupted copy has left.
            Op::Put(keys.fence.clone(), keys::encode(&Fence::Owned(Epoch(1)))),
            Op::Put(keys.manifest.clone(), manifest.encode()),
            log::first_write(&keys, commit),
        ]);
        let mut guards = vec![Guard { key: keys.fence.clone(), value: None }];
        for home in manifest.lenders.iter().filter(|home| Some(**home) == copied_to) {
            // It may sweep the copies as soon as it has been adopted itself.
            guards.push(Guard { key: Keys::of(*home).fence, value: None });
        }
        keys::write(&*store, Write { guards, ops }).await?;
        self.store_checkpoint(id, label).await.map(drop)
    }

    /// Makes the unused `id` a mirror of another cluster's database, whose packs were copied to its folder. It is safe to repeat.
    pub async fn adopt_as_mirror(&self, id: DatabaseId, checkpoint: Checkpoint) -> Result<(), Error> {
        let mirror = Some(Mirror { through: checkpoint.complete_through(), last: None });
        let Checkpoint { label, mut manifest, .. } = checkpoint.moved_to(id);
        manifest.extras = manifest.extras.copied(CopyKind::Mirror(manifest.folded.version));
        manifest.extras.mirror = mirror;
        self.count_on_from(&mut manifest);
        manifest.lenders.clear();

        let Keys { fence, manifest: key, .. } = Keys::of(id);
        let guards = vec![Guard { key: fence.clone(), value: None }];
        let ops =
            vec![Op::Put(fence, keys::encode(&Fence::Owned(Epoch(1)))), Op::Put(key, manifest.encode())];
        keys::write(&*(self.placement)(id), Write { guards, ops }).await?;
        self.store_checkpoint(id, label).await.map(drop)
    }

    /// Gives a checkpoint the hold that the pack store knows for any of its ids, since whoever hands it in may have left
    /// that out. It fails if it calls a database dropped that was held instead, or lacks some of a held history.
    async fn keep_hold(&self, checkpoint: &mut Checkpoint) -> Result<(), Error> {
        let mut stored = self.stored_kin([checkpoint.ancestors(), &[checkpoint.id]].concat()).await?;
        checkpoint.hold_until(stored.iter().filter_map(Checkpoint::hold).max());
        // It may call any lost or dropped database its ancestor, and one of those does not speak for another.
        stored.sort_by_key(Checkpoint::sequence);
        let newest: BTreeMap<_, _> = stored.iter().map(|it| (it.origin(), it)).collect();
        // The count goes on from the checkpoint, whatever the date says.
        for held in newest.into_values() {
            if held.dropped().is_none() && held.running_hold().is_some() {
                self.check_replacement(checkpoint, held).await?;
            }
        }
        Ok(())
    }

    /// Fails unless a checkpoint has all of a `held` one. It is not taken at its word on how much time has passed.
    async fn check_replacement(&self, checkpoint: &mut Checkpoint, held: &Checkpoint) -> Result<(), Error> {
        let certain = held.believed().max(self.trusted_clock().now().unwrap_or_default());
        if checkpoint.believed() > certain {
            checkpoint.manifest.believed = Believed::new(certain);
        }
        checkpoint.through = checkpoint.through.max(checkpoint.head().time);
        if let Some(until) = held.running_hold().filter(|_| checkpoint.dropped().is_some()) {
            return Err(crate::hold::held(until));
        }
        if checkpoint.can_replace(held, self.packs.store.clone()).await? {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "{} is held, and the pack store has history of it that this lacks; run `pagefold recover` without --from",
            held.label.name
        )))
    }

    /// The pack store's last word on the database that has or had this id.
    pub async fn last_checkpoint(&self, id: DatabaseId) -> Result<Option<Checkpoint>, Error> {
        let kin = self.stored_kin(vec![id]).await?.into_iter();
        Ok(kin.filter(|it| it.id == id || it.ancestors().contains(&id)).max_by_key(Checkpoint::sequence))
    }

    /// The pack store's checkpoints of some ids, and of those that recoveries have given them.
    async fn stored_kin(&self, mut to_read: Vec<DatabaseId>) -> Result<Vec<Checkpoint>, Error> {
        let (store, mut stored) = (self.pack_store(), Vec::new());
        let mut read = BTreeSet::new();
        while let Some(id) = to_read.pop() {
            if read.insert(id) {
                let mut folder = Folder::list(store, id).await?;
                let found = folder.read(store).await?.checkpoints;
                to_read.extend(found.iter().map(Checkpoint::origin).chain(folder.claims().iter().copied()));
                stored.extend(found);
            }
        }
        Ok(stored)
    }

    /// Has a database that comes from elsewhere go on with its own count. None of the time since its checkpoint is counted, as if
    /// its cluster had been down.
    fn count_on_from(&self, Manifest { believed, extras, retention, .. }: &mut Manifest) {
        let (clock, time) = (self.trusted_clock(), believed.time());
        let now = clock.now().unwrap_or_else(|| self.options.clock.wall());
        let held = extras.hold.filter(|until| *until > time).map(|it| Duration::from_micros(it.0 - time.0));
        extras.dropped =
            extras.dropped.map(|it| it.by_tally(time, now, held.unwrap_or_default().max(*retention)));
        extras.dropped_at = extras.dropped.and(clock.runtime());
        extras.lived = clock.runtime().map(|at| Lived { time, at });
        if let Some(mut lived) = extras.lived {
            *believed = Believed::new(time);
            believed.advance(Some(&mut lived), clock, Timestamp(0), *retention);
        } else if now > time {
            // In the middle of an upgrade it has to go by the tally. What was too early already is then more so.
            let dated = Timestamp(time.0.saturating_sub(extras.backdated.map_or(0, |it| it.by)));
            extras.backdated = Some(Backdated::new(extras.backdated, dated, now));
            extras.hold =
                extras.hold.max(held.filter(|_| now > after(time, TOLERANCE)).map(|left| after(now, left)));
        }
    }

    /// Stores a checkpoint of a database that may have no owner, and returns it.
    pub async fn store_checkpoint(&self, id: DatabaseId, label: DatabaseLabel) -> Result<Checkpoint, Error> {
        let checkpoint = self.current_checkpoint(id, label).await?;
        Folder::empty(id).store(&*self.packs.store, &checkpoint).await?;
        Ok(checkpoint)
    }

    /// Stores a current checkpoint, unless the pack store has one as new that can be read.
    pub async fn store_if_lost(&self, checkpoint: &Checkpoint) -> Result<(), Error> {
        let store = self.pack_store();
        let mut folder = Folder::list(store, checkpoint.id).await?;
        let newest = folder.read(store).await?.checkpoints.into_iter().next();
        // An owner stores none for a manifest that has only a new time.
        let is_same = |it: &Checkpoint| it.layer_ids().eq(checkpoint.layer_ids());
        match newest.is_some_and(|it| it.sequence() >= checkpoint.sequence() || is_same(&it)) {
            true => Ok(()),
            false => folder.store(store, checkpoint).await,
        }
    }

    /// A checkpoint of what the commit store has of a database, apart from its log.
    pub async fn current_checkpoint(
        &self,
        id: DatabaseId,
        label: DatabaseLabel,
    ) -> Result<Checkpoint, Error> {
        let (store, keys) = ((self.placement)(id), Keys::of(id));
        let manifest = Manifest::get(&*store, &keys).await?;
        match (manifest, keys::get(&*store, &keys.fence).await?) {
            (Some(manifest), Some(Fence::Owned(_))) => Ok(Checkpoint::new(id, label, &manifest)),
            (_, Some(Fence::Dropped)) => Err(Error::Dropped),
            _ => Err(Error::Invalid(format!("{} was not adopted; run `pagefold recover` again", label.name))),
        }
    }

    /// Drops a database for good that only the pack store knows, unless it is held. Another cluster may still have it,
    /// so it is fenced, and its packs stay until they are released.
    pub async fn drop_lost(&self, id: DatabaseId) -> Result<(), Error> {
        self.drop_lost_for(id, None).await
    }

    /// The same for a follower's lost copy that is held, if a `new` copy has all of its commits and its hold. Says whether it has.
    pub async fn replace_held_copy(&self, lost: DatabaseId, new: &Checkpoint) -> Result<bool, Error> {
        let store = self.pack_store();
        let stored = Folder::list(store, lost).await?.read(store).await?.checkpoints;
        let is_copy =
            |it: &&Checkpoint| it.is_twin_of(new) && (it.mirrored_through().is_some() || it.is_tombstone());
        let Some(old) = stored.first().filter(is_copy) else {
            return Ok(false);
        };
        // A tombstone is from an earlier try.
        let is_covered = old.is_tombstone()
            || old.hold().is_some()
                && new.hold() >= old.hold()
                && new.continues(store, old).await? == crate::Has::Yes;
        if is_covered {
            self.drop_lost_for(lost, new.hold()).await?;
        }
        Ok(is_covered)
    }

    /// A hold is no obstacle if another copy is `held_until` as late.
    async fn drop_lost_for(&self, id: DatabaseId, held_until: Option<Timestamp>) -> Result<(), Error> {
        let store = self.pack_store();
        let newest_unless_held = async || {
            let mut folder = Folder::list(store, id).await?;
            let found = folder.read(store).await?.checkpoints;
            let is_uncovered = |until: &Timestamp| Some(*until) > held_until;
            self.unless_held(found.iter().filter_map(Checkpoint::hold).max().filter(is_uncovered))?;
            if let Some(until) = found.first().and_then(Checkpoint::running_hold).filter(is_uncovered) {
                return Err(held(until));
            }
            Ok::<_, Error>((folder, found.into_iter().next()))
        };
        newest_unless_held().await?;
        Folder::fence(store, id).await?;
        let (mut folder, Some(mut last)) = newest_unless_held().await? else { return Ok(()) };
        // Above any that an owner may store before it notices the fence.
        let now = self.options.clock.wall();
        last.manifest.sequence = last.sequence().saturating_add(LATE_CHECKPOINTS);
        folder.store(store, &last.tombstone(now)).await?;
        folder.trim(store).await
    }

    /// Records the drop of an id that only a backup has. That would otherwise take it for missing, and keep it for good.
    pub async fn drop_unseen(&self, id: DatabaseId, label: DatabaseLabel) -> Result<(), Error> {
        let (store, now) = (self.pack_store(), self.options.clock.wall());
        let mut folder = Folder::list(store, id).await?;
        if folder.newest_sequence().is_some() {
            return Ok(());
        }
        // Its last sequence number is not known, but none is as high as the time. `given_up_at` knows it by that.
        let last = Checkpoint::new(id, label, &Manifest { sequence: now.0, ..Manifest::new(now) });
        folder.store(store, &last.tombstone(now)).await
    }

    /// Replaces a database's checkpoints with one that says that it is gone. `manifest` is its last.
    pub(crate) async fn store_tombstone(
        &self,
        id: DatabaseId,
        label: DatabaseLabel,
        manifest: &Manifest,
    ) -> Result<(), Error> {
        let store = &*self.packs.store;
        let mut folder = Folder::list(store, id).await?;
        let mut last = Checkpoint::new(id, label, manifest);
        let stored = folder.read(store).await?.checkpoints;
        last.manifest.sequence = manifest.sequence.max(folder.newest_sequence().unwrap_or(0));
        let tombstone = stored.into_iter().find(Checkpoint::is_tombstone);
        folder.store(store, &tombstone.unwrap_or_else(|| last.tombstone(self.options.clock.wall()))).await?;
        folder.trim(store).await
    }
}
