//! Checking a checkpoint's packs, copying them, and making do without those that are damaged.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagefold_format::{DatabaseId, Epoch, Timestamp};
use pagefold_store::{PackEntry, PackStore};
use xxhash_rust::xxh3::xxh3_64;

use super::Checkpoint;
use crate::Error;
use crate::layer::{Checker, Layer, LayerId};
use crate::proof::Anchor;
use crate::record::Footprint;

/// How many of one layer's packs are copied at once.
const PARALLEL_PACKS: usize = 4;

/// The oldest of a checkpoint's layers that was found not to be whole.
#[derive(Clone, Debug)]
pub struct Damage {
    layer: usize,
    /// What is wrong with which pack, and the versions that it has.
    pub reason: String,
}

/// The folder of one layer's packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LayerFolder(LayerId);

impl LayerFolder {
    /// The database in whose folder it is.
    pub fn home(&self) -> DatabaseId {
        self.0.home
    }

    /// That of a pack in `home`'s folder.
    pub fn of_pack(home: DatabaseId, name: &str) -> Option<Self> {
        LayerId::of_pack(home, name).map(Self)
    }
}

/// The sizes of the packs in the folders of some layers' homes.
struct Sizes(BTreeMap<String, u64>);

impl Sizes {
    async fn list(store: &dyn PackStore, layers: &[Layer]) -> Result<Self, Error> {
        let mut sizes = BTreeMap::new();
        for home in layers.iter().map(|layer| layer.id.home).collect::<BTreeSet<_>>() {
            let packs = store.list(&home.to_string()).await?;
            sizes.extend(packs.into_iter().map(|PackEntry { name, size, .. }| (name, size)));
        }
        Ok(Self(sizes))
    }

    /// The size of each of a layer's packs.
    fn of(&self, layer: &Layer) -> Result<Vec<u64>, Error> {
        let size = |pack| {
            let name = layer.id.pack_name(pack);
            self.0.get(&name).copied().ok_or_else(|| Error::Damaged(format!("the pack {name} is missing")))
        };
        (0..layer.pack_count()).map(size).collect()
    }

    fn is_whole(&self, layer: &Layer) -> bool {
        self.of(layer).is_ok_and(|sizes| sizes.iter().sum::<u64>() == layer.bytes)
    }
}

impl Checkpoint {
    /// The folders of its layers.
    pub fn layers(&self) -> impl Iterator<Item = LayerFolder> {
        self.layer_ids().map(LayerFolder)
    }

    pub(crate) fn layer_ids(&self) -> impl Iterator<Item = LayerId> {
        self.manifest.layers.iter().map(|layer| layer.id)
    }

    /// The size of its packs.
    pub fn stored_bytes(&self) -> u64 {
        self.manifest.layers.iter().map(|layer| layer.bytes).sum()
    }

    /// Looks that every pack is there at its full length, and reads as many as `budget` bytes allow, newest first.
    pub async fn inspect(&self, store: &dyn PackStore, mut budget: u64) -> Result<Option<Damage>, Error> {
        let (sizes, mut oldest) = (Sizes::list(store, &self.manifest.layers).await?, None);
        for (at, layer) in self.manifest.layers.iter().enumerate().rev() {
            // Reading a layer of the wrong length tells which of its packs is at fault.
            if layer.bytes <= budget || !sizes.is_whole(layer) {
                budget = budget.saturating_sub(layer.bytes);
                let read = read_layer(store, layer, &sizes, |_| true, async |_, _| Ok(())).await;
                oldest = self.damage(at, read)?.or(oldest);
            } else if at + 1 == self.manifest.layers.len() {
                // Without this much, the database could not even be opened.
                oldest = self.damage(at, Checker::last_commit(store, layer).await.map(drop))?;
            }
        }
        Ok(oldest)
    }

    /// Copies the packs that `to` lacks, checking each, up to the first that is damaged. `target` is this
    /// checkpoint as `to` is to have it. `copied` is told the size of each.
    pub async fn copy(
        &self,
        from: &dyn PackStore,
        (to, target): (&dyn PackStore, &Self),
        copied: &dyn Fn(u64),
    ) -> Result<Option<Damage>, Error> {
        let present = Sizes::list(to, &target.manifest.layers).await?;
        let pairs = self.manifest.layers.iter().zip(&target.manifest.layers).enumerate();
        let lacking: Vec<_> = pairs.filter(|(_, (_, copy))| !present.is_whole(copy)).collect();
        let layers: Vec<_> = lacking.iter().map(|(_, (layer, _))| Layer::clone(layer)).collect();
        let sizes = Sizes::list(from, &layers).await?;
        for (at, (layer, copy)) in lacking {
            let size = |sizes: &Sizes, layer: &Layer, pack| sizes.0.get(&layer.id.pack_name(pack)).copied();
            let is_lacking = |pack| size(&present, copy, pack) != size(&sizes, layer, pack);
            let put = async |pack, content: Bytes| {
                let length = content.len() as u64;
                to.put(&copy.id.pack_name(pack), content).await?;
                copied(length);
                Ok(())
            };
            if let Some(damage) = self.damage(at, read_layer(from, layer, &sizes, is_lacking, put).await)? {
                return Ok(Some(damage));
            }
        }
        Ok(None)
    }

    /// This checkpoint, with its layers given names in the folder of `home`.
    pub fn moved_to(&self, home: DatabaseId) -> Self {
        let mut moved = self.clone();
        for layer in &mut moved.manifest.layers {
            // No owner has this epoch, and a repeated copy picks the same names.
            layer.id = LayerId { home, epoch: Epoch(0), serial: xxh3_64(layer.id.to_string().as_bytes()) };
        }
        moved
    }

    /// The part of this checkpoint that comes before some damage, if there is any.
    pub async fn before(&self, damage: &Damage, store: &dyn PackStore) -> Result<Option<Self>, Error> {
        let mut rest = self.clone();
        let mut count = damage.layer;
        let Footprint { commit, author, proof, .. } = loop {
            count = self.manifest.whole_commits(count);
            let Some(last) = self.manifest.layers[..count].last() else { return Ok(None) };
            match Checker::last_commit(store, last).await {
                Err(Error::Damaged(_)) => count -= 1,
                footprint => break footprint?,
            }
        };
        let anchor = proof.get().map(|proof| Anchor::due(proof.digest(commit.version, commit.time, &author)));
        (rest.manifest.folded, rest.manifest.anchor) = (commit, anchor);
        let (folded, gaps) = (rest.manifest.folded, &mut rest.manifest.extras.gaps);
        let next = self.manifest.layers[count].first_time;
        let gap = gaps.iter().find(|gap| gap.after == folded.version);
        rest.through = gap.map_or(Timestamp(next.0.saturating_sub(1)), |gap| gap.through);
        gaps.retain(|gap| gap.resumes <= folded.version);
        rest.manifest.layers.truncate(count);
        rest.manifest.sealed = rest.manifest.sealed.max(self.through);
        Ok(Some(rest))
    }

    /// Whether some damage is to a layer that `other` does not have.
    pub fn is_damaged_only_beyond(&self, other: &Self, damage: &Damage) -> bool {
        !other.layer_ids().any(|id| id == self.manifest.layers[damage.layer].id)
    }

    /// Tells damage to a layer from a failure to read it.
    fn damage(&self, layer: usize, read: Result<(), Error>) -> Result<Option<Damage>, Error> {
        let Layer { first, last, .. } = &self.manifest.layers[layer];
        match read {
            Err(Error::Damaged(what)) => {
                Ok(Some(Damage { layer, reason: format!("{what}, with versions {first} to {last}") }))
            }
            read => read.map(|()| None),
        }
    }
}

/// Reads and checks those of a layer's packs that are `wanted`, and hands each to `take`.
async fn read_layer(
    store: &dyn PackStore,
    layer: &Layer,
    sizes: &Sizes,
    wanted: impl Fn(u32) -> bool,
    take: impl AsyncFn(u32, Bytes) -> Result<(), Error>,
) -> Result<(), Error> {
    let sizes = sizes.of(layer)?;
    let read = async |pack: u32| store.get_range(&layer.id.pack_name(pack), 0..sizes[pack as usize]).await;
    let last = layer.pack_count() - 1;
    let content = read(last).await?;
    let checker = Checker::new(layer, &content)?;
    let pass_on = async |pack, content: Bytes| {
        checker.check(pack, &content)?;
        take(pack, content).await
    };
    let others = stream::iter((0..last).filter(|pack| wanted(*pack)));
    let others = others.map(async |pack| pass_on(pack, read(pack).await?).await);
    others.buffer_unordered(PARALLEL_PACKS).try_collect::<()>().await?;
    pass_on(last, content).await
}
