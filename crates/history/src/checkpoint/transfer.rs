//! Checking a checkpoint's packs, and copying those that are missing or damaged from wherever they are sound.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagefold_format::{DatabaseId, Epoch};
use pagefold_store::{PackEntry, PackError, PackStore};
use xxhash_rust::xxh3::xxh3_64;

use super::Checkpoint;
use crate::Error;
use crate::layer::{Checker, Layer, LayerId};

/// How many of one layer's packs are copied at once.
const PARALLEL_PACKS: usize = 4;

/// A layer that was found not to be whole.
#[derive(Clone, Debug)]
pub struct Damage {
    pub(super) fingerprint: u64,
    /// What is wrong with which pack, and the versions that it has.
    pub reason: String,
}

/// The folder of one layer's packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LayerFolder(pub(super) LayerId);

impl LayerFolder {
    /// The database in whose folder it is.
    pub fn home(&self) -> DatabaseId {
        self.0.home
    }

    /// The name of that database's folder, in the cell that has this.
    pub fn parent(&self) -> String {
        self.0.parent_folder()
    }

    /// That of a pack in `home`'s folder.
    pub fn of_pack(home: DatabaseId, name: &str) -> Option<Self> {
        LayerId::of_pack(home, None, name).map(Self)
    }

    /// A number that puts folders in an order which has nothing to do with their age or their database.
    pub fn rank(&self) -> u64 {
        xxh3_64(self.0.to_string().as_bytes())
    }
}

/// Where sound packs may be had.
#[derive(Clone, Copy)]
pub struct Supply<'a> {
    /// The store.
    pub store: &'a dyn PackStore,
    /// What it has, under whatever names.
    pub checkpoints: &'a [&'a Checkpoint],
    /// Is told the size of each pack that is copied.
    pub copied: &'a dyn Fn(u64),
}

/// What [`Checkpoint::fill`] found.
#[derive(Debug, Default)]
pub struct Filled {
    /// What was wrong with each pack that it has replaced.
    pub mended: Vec<String>,
    /// What is still wrong, oldest first.
    pub damage: Vec<Damage>,
}

/// The sizes of the packs in the folders of some layers' homes.
struct Sizes(BTreeMap<String, u64>);

impl Sizes {
    async fn list<'a>(store: &dyn PackStore, layers: impl Iterator<Item = &'a Layer>) -> Result<Self, Error> {
        let mut sizes = BTreeMap::new();
        for folder in layers.map(|layer| layer.id.parent_folder()).collect::<BTreeSet<_>>() {
            let packs = store.list(&folder).await?;
            sizes.extend(packs.into_iter().map(|PackEntry { name, size, .. }| (name, size)));
        }
        Ok(Self(sizes))
    }

    fn is_whole(&self, layer: &Layer) -> bool {
        let sizes = layer.packs().map(|pack| self.0.get(&layer.id.pack_name(pack)));
        layer.inline.is_some() || sizes.sum::<Option<u64>>() == Some(layer.bytes)
    }
}

/// One store's copy of a layer.
#[derive(Clone, Copy)]
struct Replica<'a> {
    store: &'a dyn PackStore,
    layer: &'a Layer,
    sizes: &'a Sizes,
}

/// A pack as it was read.
enum Pack {
    Sound(Bytes),
    Damaged(Bytes, String),
    Missing(String),
}

impl<'a> Replica<'a> {
    /// Reads and checks a pack. The last has the root, from which it makes the checker if there is none yet.
    async fn read(
        &self,
        pack: u32,
        checker: Option<&Checker<'_>>,
    ) -> Result<(Pack, Option<Checker<'a>>), Error> {
        let name = self.layer.id.pack_name(pack);
        let missing = || Ok((Pack::Missing(format!("the pack {name} is missing")), None));
        let Some(size) = self.sizes.0.get(&name) else { return missing() };
        let content = match self.store.get_range(&name, 0..*size).await {
            Err(PackError::Missing(_)) => return missing(),
            content => content?,
        };
        let made = checker.is_none().then(|| Checker::new(self.layer, &content).ok()).flatten();
        let is_sound = checker.or(made.as_ref()).is_some_and(|it| it.check(pack, &content).is_ok());
        let damaged = |content| Pack::Damaged(content, format!("the pack {name} fails its checksum"));
        Ok((if is_sound { Pack::Sound(content) } else { damaged(content) }, made))
    }
}

/// Whether each of `copies` is the layer beside it in `originals`, or has the same bytes. A pack may differ only by being
/// sound where the original is not.
pub(super) async fn are_copies(
    store: &dyn PackStore,
    copies: &[Layer],
    originals: &[Layer],
) -> Result<bool, Error> {
    let pairs: Vec<_> =
        copies.iter().zip(originals).filter(|(copy, original)| copy.id != original.id).collect();
    let layers: Vec<_> = pairs.iter().flat_map(|(copy, original)| [*copy, *original]).collect();
    let sizes = &Sizes::list(store, layers.into_iter()).await?;
    for (copy, original) in pairs {
        let [copy, original] = [copy, original].map(|layer| Replica { store, layer, sizes });
        let mut checker = None;
        // The last has the root.
        for pack in original.layer.packs().rev() {
            let (theirs, made) = original.read(pack, checker.as_ref()).await?;
            let (ours, also_made) = copy.read(pack, checker.as_ref()).await?;
            checker = checker.or(made).or(also_made);
            match (ours, theirs) {
                (
                    Pack::Sound(ours) | Pack::Damaged(ours, _),
                    Pack::Sound(theirs) | Pack::Damaged(theirs, _),
                ) if ours == theirs => {}
                (Pack::Sound(_), Pack::Damaged(..)) | (_, Pack::Missing(_)) => {}
                _ => return Ok(false),
            }
        }
    }
    Ok(true)
}

/// Makes one copy of a layer whole from another.
struct Mender<'a> {
    copy: Replica<'a>,
    original: Option<Replica<'a>>,
    /// Whether the original is known to be damaged, and is wanted for what can still be read of it.
    takes_damage: bool,
    copied: &'a dyn Fn(u64),
}

/// What is wrong with a pack, and whether that has been put right.
type Fault = Option<(String, bool)>;

impl<'a> Mender<'a> {
    async fn mend(&self, filled: &mut Filled) -> Result<(), Error> {
        let Layer { first, last, .. } = self.copy.layer;
        let with_root = self.copy.layer.packs().end - 1;
        let (fault, checker) = self.mend_pack(with_root, None).await?;
        let mut faults = vec![fault];
        if let Some(checker) = &checker {
            let others = stream::iter(self.copy.layer.packs().start..with_root)
                .map(|pack| self.mend_pack(pack, Some(checker)));
            faults.extend(
                others.buffered(PARALLEL_PACKS).map_ok(|(fault, _)| fault).try_collect::<Vec<_>>().await?,
            );
        }
        let (mended, left): (Vec<_>, Vec<_>) =
            faults.into_iter().flatten().partition(|(_, is_mended)| *is_mended);
        filled.mended.extend(mended.into_iter().map(|(why, _)| why));
        if !left.is_empty() {
            let why = left.into_iter().map(|(why, _)| why).collect::<Vec<_>>().join(" and ");
            let reason = format!("{why}, with versions {first} to {last}");
            filled.damage.push(Damage { fingerprint: self.copy.layer.fingerprint(), reason });
        }
        Ok(())
    }

    async fn mend_pack(
        &self,
        pack: u32,
        checker: Option<&Checker<'_>>,
    ) -> Result<(Fault, Option<Checker<'a>>), Error> {
        let (ours, made) = self.copy.read(pack, checker).await?;
        let (was_there, why) = match ours {
            Pack::Sound(_) => return Ok((None, made)),
            Pack::Damaged(_, why) => (true, why),
            Pack::Missing(why) => (false, why),
        };
        let Some(original) = &self.original else { return Ok((Some((why, false)), made)) };
        let (theirs, also_made) = original.read(pack, checker).await?;
        let put = async |content: Bytes| {
            let length = content.len() as u64;
            self.copy.store.put(&self.copy.layer.id.pack_name(pack), content).await?;
            (self.copied)(length);
            Ok::<_, Error>(())
        };
        let fault = match theirs {
            Pack::Sound(content) => put(content).await.map(|()| was_there.then_some((why, true)))?,
            Pack::Damaged(content, why) if self.takes_damage && !was_there => {
                put(content).await.map(|()| Some((why, false)))?
            }
            Pack::Damaged(_, theirs) | Pack::Missing(theirs) => {
                Some((if was_there { why } else { theirs }, false))
            }
        };
        Ok((fault, made.or(also_made)))
    }
}

impl Checkpoint {
    /// The folders of its layers.
    pub fn layers(&self) -> impl Iterator<Item = LayerFolder> {
        self.sized_layers().map(|(folder, _)| folder)
    }

    /// The same, each with the size of its packs.
    pub fn sized_layers(&self) -> impl DoubleEndedIterator<Item = (LayerFolder, u64)> {
        self.manifest
            .layers
            .iter()
            .filter(|layer| layer.inline.is_none())
            .map(|layer| (LayerFolder(layer.id), layer.bytes))
    }

    pub(crate) fn layer_ids(&self) -> impl Iterator<Item = LayerId> {
        self.manifest.layers.iter().map(|layer| layer.id)
    }

    /// Looks that every pack is there at its full length, and reads as many as `budget` bytes allow, newest first, and
    /// those that are marked as damaged. It mends what it can from `supply`.
    pub async fn inspect(
        &self,
        store: &dyn PackStore,
        mut budget: u64,
        supply: Option<Supply<'_>>,
    ) -> Result<Filled, Error> {
        let mut to_read: BTreeSet<_> = self.manifest.damaged_layers().map(|it| LayerFolder(it.id)).collect();
        for (layer, bytes) in self.sized_layers().rev() {
            if let Some(left) = budget.checked_sub(bytes) {
                budget = left;
                to_read.insert(layer);
            }
        }
        // Without this much, the database could not even be opened.
        if let Some(last) =
            self.manifest.layers.last().filter(|last| !to_read.contains(&LayerFolder(last.id)))
            && Checker::commit(store, last, last.last).await.is_err()
        {
            to_read.insert(LayerFolder(last.id));
        }
        self.fill(store, supply, &|layer| to_read.contains(&layer)).await
    }

    /// Makes its layers whole in `store`, as far as `supply` can. It reads those whose packs do not all have their
    /// lengths, and those that are `to_read`. It never replaces a sound pack, and stores no damaged one that is not
    /// marked as such.
    pub async fn fill(
        &self,
        store: &dyn PackStore,
        supply: Option<Supply<'_>>,
        to_read: &dyn Fn(LayerFolder) -> bool,
    ) -> Result<Filled, Error> {
        let present = Sizes::list(store, self.manifest.layers.iter()).await?;
        let offered = supply.iter().flat_map(|it| it.checkpoints).flat_map(|it| &it.manifest.layers);
        let offered: BTreeMap<_, _> = offered.map(|it| ((it.fingerprint(), it.cut.first_pack), it)).collect();
        // One of which more has been cut off may still have what is lacking.
        let original_of = |layer: &Layer| {
            let up_to = |pack| offered.range((layer.fingerprint(), 0)..=(layer.fingerprint(), pack));
            up_to(layer.cut.first_pack).next_back().or(up_to(u32::MAX).next()).map(|(_, it)| *it)
        };
        let due = self
            .manifest
            .layers
            .iter()
            .filter(|it| !present.is_whole(it) || it.inline.is_none() && to_read(LayerFolder(it.id)));
        let due: Vec<_> = due.map(|layer| (layer, original_of(layer))).collect();
        let mut sizes = Sizes(BTreeMap::new());
        if let Some(supply) = supply {
            sizes = Sizes::list(supply.store, due.iter().filter_map(|(_, original)| *original)).await?;
        }
        let mut filled = Filled::default();
        for (layer, original) in due {
            let mender = Mender {
                copy: Replica { store, layer, sizes: &present },
                original: supply.zip(original).map(|(it, layer)| Replica {
                    store: it.store,
                    layer,
                    sizes: &sizes,
                }),
                takes_damage: self.manifest.is_damaged(layer),
                copied: supply.map_or(&|_| (), |it| it.copied),
            };
            mender.mend(&mut filled).await?;
        }
        Ok(filled)
    }

    /// This checkpoint, with its layers given names in the folder of `home`.
    pub fn moved_to(&self, home: DatabaseId) -> Self {
        let mut moved = self.clone();
        for layer in &mut moved.manifest.layers {
            // No owner has this epoch, and a repeated copy picks the same names. A damaged copy has a name of its own,
            // so that it is never taken for a sound one.
            let serial = layer.fingerprint() ^ u64::from(self.manifest.is_damaged(layer));
            layer.id = LayerId { home, epoch: Epoch(0), serial, host: None };
        }
        moved
    }

    /// Replaces a pack that is missing or damaged, if `content` is what all of these checkpoints say that it was.
    /// Returns the name of a database that has it, unless there was nothing to do.
    pub async fn mend_pack<'a>(
        store: &dyn PackStore,
        checkpoints: &'a [Self],
        name: &str,
        content: Bytes,
    ) -> Result<Option<&'a str>, Error> {
        let refuse = |why: &str| Error::Invalid(format!("{name} is not replaced: {why}"));
        let (folder, file) = name.rsplit_once('/').unwrap_or_default();
        let layers =
            checkpoints.iter().flat_map(|it| it.manifest.layers.iter().map(move |layer| (it, layer)));
        let layers: Vec<_> = layers.filter(|(_, layer)| layer.id.to_string() == folder).collect();
        let (checkpoint, layer) = *layers.first().ok_or_else(|| refuse("no database has it"))?;
        let pack = file.strip_suffix(".pack").and_then(|number| number.parse().ok());
        let pack = pack.filter(|pack| layer.packs().contains(pack) && layer.id.pack_name(*pack) == name);
        let pack = pack.ok_or_else(|| refuse("no database has it"))?;
        // Or whoever can have a checkpoint adopted could have another database's pack replaced.
        if layers.iter().any(|(_, other)| other.root != layer.root) {
            return Err(refuse("checkpoints disagree about it"));
        }
        let sizes = Sizes::list(store, [layer].into_iter()).await?;
        let (stored, with_root) = (Replica { store, layer, sizes: &sizes }, layer.packs().end - 1);
        let checker = match pack == with_root {
            true => Checker::new(layer, &content).ok(),
            false => stored.read(with_root, None).await?.1,
        };
        let checker = checker.filter(|it| it.check(pack, &content).is_ok());
        let checker = checker.ok_or_else(|| refuse("that is not what it had"))?;
        if let (Pack::Sound(_), _) = stored.read(pack, Some(&checker)).await? {
            return Ok(None);
        }
        store.put_back(name, content).await?;
        Ok(Some(&checkpoint.label.name))
    }
}
