//! Deleting packs that nobody needs.
//!
//! A layer is needed while its home's owner references it, or while a fork has a *reference* to it: a key beside the home's
//! own lists the layers that each fork uses. Whoever lets go of a layer looks for other users afterwards,
//! so of two that let go at once at least one finds none.
//!
//! A layer is also needed while its home's checkpoint lists it, and for as long as another cluster may be using it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::{DatabaseId, Locator, Version};
use pagefold_store::{CommitStore, Guard, Op, PackStore, Write};

use crate::Collector;
use crate::cells::OtherCells;
use crate::checkpoint::Checkpointer;
use crate::keys::{self, Fence, Keys, only};
use crate::layer::{GUESTS, LayerId, folder_of};
use crate::layer_refs::PackNumbers;
use crate::manifest::Manifest;
use crate::{Archive, Checkpoint, DatabaseLabel, Error, Folder, Presence};

const PARALLEL_DELETES: usize = 8;
/// More forks of one database than this would make its sweep wrong, so it stops instead.
pub(crate) const MOST_FORK_REFS: usize = 100_000;
/// How long a cell that a database has left is waited for.
const LEFT_CELL_ANSWERS_WITHIN: Duration = Duration::from_secs(3);

impl Collector<'_> {
    /// Looks in the stores for what earlier owners left behind, and marks it for the sweep.
    pub(crate) async fn find_orphans(self) -> Result<(), Error> {
        // A later epoch's packs are a successor's, which this owner knows nothing about.
        let cells = self.0.manifest().extras.cells.clone();
        let mut layers = self.0.archive.stored_layers(self.0.id, cells).await?;
        layers.retain(|layer| layer.epoch <= self.0.epoch);
        for lender in &self.0.manifest().lenders {
            layers.extend(self.0.archive.held(*lender, self.0.id).await?);
        }
        layers.into_iter().for_each(|layer| self.0.layer_refs.discover(layer));
        Ok(())
    }

    /// Deletes the layers that this owner has finished with, unless a fork or their home needs them.
    pub(crate) async fn sweep(self) -> Result<(), Error> {
        let _sweeping = self.0.maintenance.sweeping.lock().await;
        self.0.checkpointer.iter().for_each(Checkpointer::end_old_loans);
        let (mut abandoned, mut cut_off) =
            (self.0.layer_refs.abandoned(), self.0.layer_refs.abandoned_packs());
        if self.is_sparing() {
            for layers in [&mut abandoned, &mut cut_off] {
                layers.retain(|layer, _| (layer.home, layer.epoch) == (self.0.id, self.0.epoch));
            }
        }
        if abandoned.is_empty() && cut_off.is_empty() {
            return Ok(());
        }
        // The manifest and the log lack these layers, and so will any that a successor starts from.
        self.0.confirm_ownership().await?;
        // So does the checkpoint that any recovery starts from.
        self.0.checkpoints().checkpoint().await?;
        self.0.checkpoints().check_fence().await?;
        for home in abandoned.keys().map(|layer| layer.home).collect::<BTreeSet<_>>() {
            let mut layers = abandoned.clone();
            layers.retain(|layer, _| layer.home == home);
            if home == self.0.id {
                self.0.archive.delete_unused(&*self.0.store, home, layers, None).await?;
            } else {
                self.0.archive.give_back(home, self.0.id, &layers).await?;
            }
        }
        self.0.layer_refs.forget(abandoned.into_keys());
        // Those that a fork has a use for stay until their whole layer goes.
        for (id, packs) in &cut_off {
            let mut packs = BTreeMap::from([(*id, packs.clone())]);
            if id.home != self.0.id {
                packs = self.0.archive.spared_by(&*self.0.store, id.home, &packs).await?;
            }
            self.0.archive.delete_unused(&*self.0.store, id.home, packs, Some(self.0.id)).await?;
        }
        self.0.layer_refs.forget_packs(&cut_off);
        Ok(())
    }
}

impl Archive {
    /// Fences out the owner and deletes all that no fork needs. Call it again until it succeeds.
    pub async fn destroy(
        self: &Arc<Self>,
        id: DatabaseId,
        label: Option<DatabaseLabel>,
    ) -> Result<(), Error> {
        let (store, keys) = ((self.placement)(id), Keys::of(id));
        let fence = store.get(keys.fence.clone()).await?;
        // A commit store that has gone back may have forgotten forks, so the packs stay until they are released.
        match self.presence(id).await {
            Ok(Presence::Stale) => Folder::fence(&*self.packs.store, id).await?,
            Ok(_) | Err(Error::Damaged(_)) => {}
            Err(error) => return Err(error),
        }
        // An emptied manifest stays until the end, to say who the lenders are and what the tombstone must say.
        let emptied = loop {
            let (emptied, unchanged) = self.emptied_manifest(id).await?;
            let ops = vec![
                Op::Put(keys.fence.clone(), keys::encode(&Fence::Dropped)),
                Op::Put(keys.manifest.clone(), emptied.encode()),
                Op::Delete(only(&keys.head)),
                Op::Delete(only(&keys.unstored())),
                Op::Delete(keys.log_from(Version(0))),
                Op::Delete(keys.announcements()),
                Op::Delete(keys.put_notes()),
                Op::Delete(only(&keys.job_permit())),
            ];
            let mut guards = vec![Guard { key: keys.fence.clone(), value: fence.clone() }];
            guards.extend(unchanged);
            if keys::write(&*store, Write { guards, ops }).await? {
                break emptied;
            } else if store.get(keys.fence.clone()).await? != fence {
                return Err(Error::Unavailable(
                    "the database changed owner while it was being dropped; try again".into(),
                ));
            }
        };

        self.forget_present_soon(id);
        if let Some(label) = label {
            self.store_tombstone(id, label, &emptied).await?;
        }
        if !Folder::list(&*self.packs.store, id).await?.is_fenced() {
            self.delete_unused(
                &*store,
                id,
                uncounted(self.stored_layers(id, emptied.extras.cells).await?),
                None,
            )
            .await?;
            for lender in emptied.lenders {
                self.give_back(lender, id, &uncounted(self.held(lender, id).await?)).await?;
            }
        }
        keys::write(&*store, Write { guards: Vec::new(), ops: vec![Op::Delete(only(&keys.manifest))] })
            .await?;
        Ok(())
    }

    /// What a drop keeps of a manifest, and a guard against an owner that goes on to another cell meanwhile.
    async fn emptied_manifest(&self, id: DatabaseId) -> Result<(Manifest, Option<Guard>), Error> {
        let (store, keys, packs) = ((self.placement)(id), Keys::of(id), &*self.packs.store);
        let mut emptied = Manifest::new(self.trusted_clock().date());
        let read =
            async { Ok((store.get(keys.manifest.clone()).await?, Manifest::get(&*store, &keys).await?)) };
        match read.await {
            Ok((value, old)) => {
                if let Some(old) = old {
                    (emptied.sequence, emptied.lenders, emptied.extras) =
                        (old.sequence, old.lenders, old.extras);
                }
                Ok((emptied, Some(Guard { key: keys.manifest, value })))
            }
            // Its packs may be in any cell.
            Err(Error::Damaged(_)) => {
                let stored = Folder::list(packs, id).await?.read(packs).await?.checkpoints;
                emptied.lenders = stored.first().map(|it| it.manifest.lenders.clone()).unwrap_or_default();
                emptied.extras.cells = self.all_hosts().await?;
                Ok((emptied, None))
            }
            Err(error) => Err(error),
        }
    }

    /// Whether a database that has been destroyed has packs which wait for [`Self::release`], under any id that it has had.
    pub async fn has_unreleased_packs(&self, id: DatabaseId) -> Result<bool, Error> {
        let packs = &*self.packs.store;
        let stored = Folder::list(packs, id).await?.read(packs).await?.checkpoints;
        for home in stored.iter().flat_map(Checkpoint::ancestors).chain([&id]) {
            if Folder::list(packs, *home).await?.is_fenced()
                && !self.stored_layers(*home, self.all_hosts().await?).await?.is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lets go of the packs of an id that a recovery has replaced, now that no other cluster can be using them.
    /// `stores` are all of this cluster's.
    pub async fn release(&self, home: DatabaseId, stores: &[Arc<dyn CommitStore>]) -> Result<(), Error> {
        let (packs, keys) = (&*self.packs.store, Keys::of(home));
        let mut folder = Folder::list(packs, home).await?;
        let mut stored = folder.read(packs).await?.checkpoints;
        let mut place = packs;
        if stored.is_empty()
            && let Some((first, left)) = self.left_in_first_cell(home).await?
        {
            (place, folder) = (first, left);
            stored = folder.read(first).await?.checkpoints;
            packs.check_writable(0).await?;
            // Everything else looks for the fence in the id's own cell.
            Folder::fence(packs, home).await?;
        }
        // Only an admin's word says that all of it has come back, and that must not end a hold.
        if self.unless_held(stored.iter().filter_map(Checkpoint::hold).max()).is_err() {
            return Ok(());
        }
        // A tombstone stays, since that is how a backup learns of a drop.
        if !stored.first().is_some_and(|it| it.is_tombstone()) {
            if !folder.is_fenced() {
                return Ok(());
            }
            folder.keep_last(place, 0).await?;
        }
        let mut holders = Vec::new();
        for store in stores {
            // What a group that went back to an older state has kept of it.
            let ops = [only(&keys.manifest), only(&keys.unstored()), keys.log_from(Version(0))]
                .map(Op::Delete)
                .into();
            if folder.is_fenced() {
                keys::write(&**store, Write { guards: Vec::new(), ops }).await?;
            }
            holders.extend(store.scan(keys.fork_refs(), 1).await?.first().map(|_| store));
        }
        if holders.is_empty() {
            holders.push(&stores[0]);
        }
        for store in &holders {
            let ops = vec![Op::Put(keys.released(), keys::encode(&()))];
            keys::write(&***store, Write { guards: Vec::new(), ops }).await?;
        }
        self.delete_unused(
            &**holders[0],
            home,
            uncounted(self.stored_layers(home, self.all_hosts().await?).await?),
            None,
        )
        .await
    }

    /// The first cell, and its folder of an id that a recovery fenced there before the id's group had another cell.
    async fn left_in_first_cell(&self, home: DatabaseId) -> Result<Option<(&dyn PackStore, Folder)>, Error> {
        let packs = &*self.packs.store;
        let own = packs.cell_of_group(self.options.locator.group_of(home));
        let Some(first) = packs.cell(0).filter(|_| own != 0) else { return Ok(None) };
        let folder = Folder::list(first, home).await?;
        // A bare mount point has no fence.
        packs.check_writable(0).await?;
        Ok(folder.is_fenced().then_some((first, folder)))
    }

    /// Those of these packs and checkpoints that are still of use. If their own cell lacks them, it has lost them.
    pub async fn needed_among(&self, names: &BTreeSet<String>) -> Result<BTreeSet<String>, Error> {
        let mut homes = BTreeMap::<DatabaseId, Vec<&String>>::new();
        for name in names {
            if let Some(home) = name.rsplit('/').skip(1).find_map(|part| part.parse().ok()) {
                homes.entry(home).or_default().push(name);
            }
        }
        let mut needed = BTreeSet::new();
        for (home, mut names) in homes {
            match self.retain_needed(home, &mut names).await {
                Ok(()) | Err(Error::Damaged(_)) => needed.extend(names.into_iter().cloned()),
                Err(error) => return Err(error),
            }
        }
        Ok(needed)
    }

    async fn retain_needed(&self, home: DatabaseId, names: &mut Vec<&String>) -> Result<(), Error> {
        let stores = match &self.options.every_store {
            Some(every_store) => every_store().await?,
            None => vec![(self.placement)(home)],
        };
        let layer_of = |name: &str| {
            let host = name.strip_prefix(GUESTS).and_then(|rest| rest.split('/').nth(1)?.parse().ok());
            LayerId::of_pack(home, host.map(Locator::group_at), name).filter(|_| name.ends_with(".pack"))
        };
        let mut unused = uncounted(names.iter().filter_map(|name| layer_of(name)).collect());
        let mut is_released = false;
        for store in stores {
            spare_referenced(&*store, home, &mut unused, None).await?;
            is_released |= store.get(Keys::of(home).released()).await?.is_some();
        }
        let mut folder = self.own_folder(home).await?;
        let stored = folder.read(&*self.packs.store).await?.checkpoints;
        for layer in stored.iter().flat_map(Checkpoint::layer_ids) {
            unused.remove(&layer);
        }
        names.retain(|name| match layer_of(name) {
            Some(layer) => !unused.contains_key(&layer) || (folder.is_fenced() && !is_released),
            None => !is_released && folder.is_behind(name),
        });
        Ok(())
    }

    /// Those in a database's own cell, and in these. One that it has left need not answer.
    async fn stored_layers(&self, home: DatabaseId, cells: OtherCells) -> Result<BTreeSet<LayerId>, Error> {
        let mut layers = self.layers_in(home, None).await?;
        for host in cells.used {
            layers.extend(self.layers_in(home, Some(host)).await?);
        }
        for host in cells.left {
            let late = tokio::time::timeout(LEFT_CELL_ANSWERS_WITHIN, self.layers_in(home, Some(host))).await;
            layers.extend(late.into_iter().flatten().flatten());
        }
        Ok(layers)
    }

    pub(crate) async fn layers_in(
        &self,
        home: DatabaseId,
        host: Option<u16>,
    ) -> Result<BTreeSet<LayerId>, Error> {
        let packs = self.packs.store.list_own(&folder_of(home, host)).await?;
        Ok(packs.iter().filter_map(|pack| LayerId::of_pack(home, host, &pack.name)).collect())
    }

    /// Each group that has guests, for an id whose manifest is gone. One in each cell is added, which finds out a bare mount point.
    async fn all_hosts(&self) -> Result<OtherCells, Error> {
        let (store, cells) = (&self.packs.store, self.packs.store.cell_count());
        let starts = store.folders_in(GUESTS).await?;
        let mut used =
            BTreeSet::from_iter(starts.iter().filter_map(|start| start.parse().ok().map(Locator::group_at)));
        used.extend((0..cells).filter(|_| cells > 1).filter_map(|cell| store.group_in(cell)));
        Ok(OtherCells { used, ..OtherCells::default() })
    }

    pub(crate) async fn held(
        &self,
        home: DatabaseId,
        holder: DatabaseId,
    ) -> Result<BTreeSet<LayerId>, Error> {
        Ok(keys::get(&*(self.placement)(holder), &Keys::of(home).fork_ref(holder)).await?.unwrap_or_default())
    }

    /// Ends a fork's reference to some layers, and deletes those for which it was the last use.
    async fn give_back(
        &self,
        home: DatabaseId,
        holder: DatabaseId,
        layers: &BTreeMap<LayerId, PackNumbers>,
    ) -> Result<(), Error> {
        // Once the reference is gone nothing remembers these layers, so a crash then must find them deleted.
        let store = (self.placement)(holder);
        self.delete_unused(&*store, home, self.spared_by(&*store, home, layers).await?, Some(holder)).await?;
        let key = Keys::of(home).fork_ref(holder);
        // A former owner may wake here, after its successor has given back more.
        while let Some(stored) = store.get(key.clone()).await? {
            let mut rest: BTreeSet<LayerId> = keys::decode(&stored)?;
            rest.retain(|layer| !layers.contains_key(layer));
            let op = if rest.is_empty() {
                Op::Delete(only(&key))
            } else {
                Op::Put(key.clone(), keys::encode(&rest))
            };
            let guards = vec![Guard { key: key.clone(), value: Some(stored) }];
            if keys::write(&*store, Write { guards, ops: vec![op] }).await? {
                break;
            }
        }
        self.delete_unused(&*store, home, self.spared_by(&*store, home, layers).await?, None).await
    }

    /// Those of a lender's `layers` that no recovery of it needs, and no other cluster.
    async fn spared_by(
        &self,
        store: &dyn CommitStore,
        home: DatabaseId,
        layers: &BTreeMap<LayerId, PackNumbers>,
    ) -> Result<BTreeMap<LayerId, PackNumbers>, Error> {
        let (packs, keys, mut spared) = (&*self.packs.store, Keys::of(home), layers.clone());
        if store.get(keys.released()).await?.is_some() {
            return Ok(spared);
        }
        // The manifest first: what it lacks, no later checkpoint has.
        let mut needed: Vec<_> =
            Manifest::get(store, &keys).await?.iter().flat_map(|it| &it.layers).map(|it| it.id).collect();
        let found = Folder::list(packs, home).await?.read(packs).await?;
        needed.extend(found.checkpoints.iter().flat_map(Checkpoint::layer_ids));
        let is_ours = store.get(keys.fence).await?.is_some() && !Folder::list(packs, home).await?.is_fenced();
        spared.retain(|layer, _| is_ours && !needed.contains(layer));
        Ok(spared)
    }

    /// Deletes those of `layers` that neither their home's manifest nor a fork's reference lists, `holder`'s aside.
    async fn delete_unused(
        &self,
        store: &dyn CommitStore,
        home: DatabaseId,
        mut unused: BTreeMap<LayerId, PackNumbers>,
        holder: Option<DatabaseId>,
    ) -> Result<(), Error> {
        if unused.is_empty() {
            return Ok(());
        }
        spare_referenced(store, home, &mut unused, holder).await?;
        // A fork is in its parent's group. Only a recovery can put the users of a layer in several.
        if let Some(every_store) = self.options.every_store.as_ref().filter(|_| !unused.is_empty())
            && (unused.keys().any(LayerId::is_copy) || store.get(Keys::of(home).released()).await?.is_some())
        {
            for store in every_store().await? {
                spare_referenced(&*store, home, &mut unused, holder).await?;
            }
        }
        let mut names = Vec::new();
        for (layer, packs) in unused {
            match packs {
                Some(packs) => names.extend(packs.map(|pack| layer.pack_name(pack))),
                None => names.extend(
                    self.packs.store.list(&layer.to_string()).await?.into_iter().map(|pack| pack.name),
                ),
            }
        }
        let deletes: Vec<_> = names.iter().map(|name| self.packs.delete(name).boxed()).collect();
        Ok(stream::iter(deletes).buffer_unordered(PARALLEL_DELETES).try_collect().await?)
    }
}

/// Takes out of `unused` the layers that one commit store has a use for, `holder`'s aside.
async fn spare_referenced(
    store: &dyn CommitStore,
    home: DatabaseId,
    unused: &mut BTreeMap<LayerId, PackNumbers>,
    holder: Option<DatabaseId>,
) -> Result<(), Error> {
    let keys = Keys::of(home);
    // In this order: a new reference is only ever to a layer that the manifest or another reference lists.
    let manifest = if holder == Some(home) { None } else { Manifest::get(store, &keys).await? };
    for layer in manifest.iter().flat_map(Manifest::all_layers) {
        unused.remove(&layer.id);
    }
    let fork_refs = store.scan_confirmed(keys.fork_refs(), MOST_FORK_REFS).await?;
    if fork_refs.len() == MOST_FORK_REFS {
        return Err(Error::Invalid(format!(
            "packs cannot be deleted while a database has {MOST_FORK_REFS} forks"
        )));
    }
    for (_, fork_ref) in
        fork_refs.iter().filter(|(key, _)| holder.is_none_or(|holder| *key != keys.fork_ref(holder)))
    {
        let held: BTreeSet<LayerId> = keys::decode(fork_ref)?;
        unused.retain(|layer, _| !held.contains(layer));
    }
    Ok(())
}

fn uncounted(layers: BTreeSet<LayerId>) -> BTreeMap<LayerId, PackNumbers> {
    layers.into_iter().map(|layer| (layer, None)).collect()
}
