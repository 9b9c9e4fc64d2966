//! Erasure: what is still stored of a database, and removing all of it that no kept version has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagefold_format::{DatabaseId, Timestamp, Version};
use tokio::time::{Instant, sleep};

use crate::clock::micros;
use crate::keys::Keys;
use crate::manifest::Manifest;
use crate::origins::last_folded;
use crate::rewrite::Wanted;
use crate::sweep::MOST_FORK_REFS;
use crate::{Error, History};

/// How long a purge waits for the reads that were under way in the layers that it has replaced.
const LAST_READS: Duration = Duration::from_secs(10);

/// What the stores have of a database.
#[derive(Clone, Debug)]
pub struct Storage {
    /// The oldest version of which anything is stored, and its time. Nothing is left of what was deleted up to then.
    pub oldest: (Version, Timestamp),
    /// How many expired versions are kept for readers that have them open.
    pub pinned_versions: usize,
    /// The bytes in each cell.
    pub cells: BTreeMap<usize, u64>,
    /// The databases that wrote its packs, or once did.
    pub homes: Vec<DatabaseId>,
}

/// Erases every byte that no kept version has, and says where bytes are.
#[derive(Clone, Copy)]
pub struct Purger<'a>(pub(crate) &'a History);

impl Purger<'_> {
    /// Removes from the packs, the checkpoints and this server's disk every byte that no kept version has. A pack that a
    /// fork uses stays until that has been purged too.
    pub async fn purge(self) -> Result<(), Error> {
        self.0.mirroring().catch_up_with_source().await?;
        self.purge_unless_deposed().await
    }

    /// The same for a dropped database, which has no readers to wait for, and hears no more of a source.
    pub async fn purge_dropped(self) -> Result<(), Error> {
        *self.0.maintenance.grace_ends.lock() = Instant::now();
        self.purge_unless_deposed().await
    }

    async fn purge_unless_deposed(self) -> Result<(), Error> {
        let Err(error) = Box::pin(self.remove_unkept()).await else { return Ok(()) };
        Err(self.0.versions.unless_deposed(error).await)
    }

    async fn remove_unkept(self) -> Result<(), Error> {
        self.0.fold().await?;
        let mut replaced: BTreeSet<_> = self.0.manifest().all_layers().map(|layer| layer.id).collect();
        Box::pin(self.0.tidy_now(Wanted::ToPurge)).await?;
        crate::jobs::stop_strays(self.0).await?;
        self.0.checkpoints().replace_checkpoints().await?;
        replaced.extend(self.0.checkpointer.iter().flat_map(|it| it.lent_layers()));
        self.0.manifest().all_layers().for_each(|layer| _ = replaced.remove(&layer.id));
        let deadline = Instant::now() + LAST_READS;
        while self.0.layer_refs.knows_any(&replaced) {
            if Instant::now() > deadline {
                let why =
                    "a backup or a long read is still using the old packs; purge again once it has ended";
                return Err(Error::Invalid(why.into()));
            }
            sleep(LAST_READS / 100).await;
            self.0.forget_memtable_through(self.0.manifest().folded.version).await?;
            self.0.collector().sweep().await?;
        }
        self.0.archive.forget_deleted_packs(Some(&self.homes())).await
    }

    /// What the stores have of the database now.
    pub async fn storage(self) -> Result<Storage, Error> {
        let (manifest, mut cells) = (self.0.manifest(), BTreeMap::new());
        for layer in manifest.all_layers().filter(|layer| layer.inline.is_none()) {
            *cells.entry(self.0.whereabouts().cell_of(layer)).or_default() += layer.bytes;
        }
        let oldest = manifest.pinned.commits.first().unwrap_or(&manifest.gc_horizon);
        let firsts = manifest.layers.iter().map(|layer| (layer.first, layer.first_time));
        Ok(Storage {
            oldest: firsts.fold((oldest.version, oldest.time), Ord::min),
            pinned_versions: manifest.pinned.commits.len(),
            cells,
            homes: self.homes(),
        })
    }

    /// The other databases that may use packs which this one has, or once had: those that wrote them, and all their forks.
    pub async fn relatives(self) -> Result<BTreeSet<DatabaseId>, Error> {
        self.relatives_through(self.homes()).await
    }

    /// The same for the packs that some of its homes wrote.
    pub async fn relatives_through(self, homes: Vec<DatabaseId>) -> Result<BTreeSet<DatabaseId>, Error> {
        let (mut relatives, former_ids) = (BTreeSet::new(), self.0.manifest().extras.ancestors.clone());
        for home in homes {
            let keys = Keys::of(home);
            let mut stores = vec![self.0.store.clone()];
            if self.0.store.get(keys.manifest.clone()).await?.is_some() && !former_ids.contains(&home) {
                relatives.insert(home);
            } else if let Some(every_store) = &self.0.archive.options.every_store
                && self.0.last_recovered().is_some()
            {
                // Only a recovery can put the users of a pack in several groups.
                stores = every_store().await?;
            }
            for store in stores {
                let refs = store.scan_confirmed(keys.fork_refs(), MOST_FORK_REFS).await?;
                if refs.len() == MOST_FORK_REFS {
                    return Err(Error::Invalid(format!("a purge can't reach {MOST_FORK_REFS} forks")));
                }
                let holder = |key| str::from_utf8(key).ok()?.rsplit('/').next()?.parse::<DatabaseId>().ok();
                relatives.extend(refs.iter().filter_map(|(key, _)| holder(key)));
            }
        }
        relatives.remove(&self.0.id);
        Ok(relatives)
    }

    /// Whether it came from another region, where its forks may have been copied with packs of their own.
    pub fn was_mirrored(self) -> bool {
        self.0.manifest().extras.mirror.is_some()
    }

    /// Whether a relative keeps packs that `homes` wrote, and that may have bytes which none of its kept versions has.
    pub async fn needs_purge_of(self, relative: DatabaseId, homes: &[DatabaseId]) -> Result<bool, Error> {
        let read = async || Manifest::get(&*(self.0.archive.placement)(relative), &Keys::of(relative)).await;
        let Some(theirs) = read().await? else { return Ok(false) };
        let mut kept =
            BTreeSet::from_iter(theirs.all_layers().filter(|it| it.inline.is_none()).map(|it| it.id));
        for home in homes {
            kept.extend(self.0.archive.held(*home, relative).await?);
        }
        let own = self.0.manifest();
        let stays_anyway = |id| own.all_layers().any(|it| it.id == id && it.cut.first_pack == 0);
        kept.retain(|id| homes.contains(&id.home) && !stays_anyway(*id));
        if kept.is_empty() {
            return Ok(false);
        }
        let used = Vec::from_iter(theirs.layers.iter().filter(|it| kept.contains(&it.id)).cloned());
        let now = self.0.times().believed().time().max(theirs.count(self.0.archive.trusted_clock()));
        let is_expired = |_, time: Timestamp| {
            theirs.extras.hold <= Some(now) && time.0.saturating_add(micros(theirs.retention)) <= now.0
        };
        let judge = async {
            let expired = last_folded(&self.0.archive.packs, &theirs, is_expired).await?;
            Ok(used.len() < kept.len()
                || expired.is_some_and(|it| it.version > theirs.gc_horizon.version)
                || self.0.collector().has_excess(&used).await?)
        };
        match judge.await {
            Err(Error::Damaged(_)) if read().await?.is_none_or(|it| it.encode() != theirs.encode()) => {
                Err(Error::Unavailable("a fork is being rewritten or deleted".into()))
            }
            verdict => verdict,
        }
    }

    /// Whether it has forks that use its packs, or uses another database's.
    pub(crate) async fn shares_packs(self) -> Result<bool, Error> {
        let manifest = self.0.manifest();
        for home in BTreeSet::from_iter(manifest.all_layers().map(|it| it.id.home)) {
            let keys = Keys::of(home);
            if home != self.0.id && !manifest.extras.ancestors.contains(&home)
                || self
                    .0
                    .store
                    .scan(keys.fork_refs(), 2)
                    .await?
                    .iter()
                    .any(|it| it.0 != keys.fork_ref(self.0.id))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The databases that wrote its packs.
    pub fn homes(self) -> Vec<DatabaseId> {
        self.0.manifest().lenders.iter().copied().chain([self.0.id]).collect()
    }
}
