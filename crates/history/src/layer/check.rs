//! Holding whole packs against the hashes that their layer has for them, without decompressing any page.

use pagefold_format::Version;
use pagefold_store::PackStore;
use xxhash_rust::xxh3::xxh3_64;

use super::block::Block;
use super::packs::decode;
use super::write::MAGIC;
use super::{CommitBlock, Directory, Extent, Layer, Root};
use crate::{Commit, Error};

pub(crate) struct Checker<'a> {
    layer: &'a Layer,
    root: Root,
}

impl<'a> Checker<'a> {
    /// `last` is the layer's last pack, which has the root.
    pub fn new(layer: &'a Layer, last: &[u8]) -> Result<Self, Error> {
        let root = within(last, &layer.root).and_then(|stored| decode(stored, &layer.root));
        Ok(Self { layer, root: root.ok_or_else(|| damaged(layer, &layer.root))? })
    }

    /// Fails unless every byte of a pack is as it was written.
    pub fn check(&self, pack: u32, content: &[u8]) -> Result<(), Error> {
        let directories = self.root.directories.iter().map(|(_, extent)| *extent);
        let mut extents: Vec<_> = directories.filter(|extent| extent.pack == pack).collect();
        if let Some(extent) = extents.first() {
            let directory = within(content, extent).and_then(|stored| decode::<Directory>(stored, extent));
            let directory = directory.ok_or_else(|| damaged(self.layer, extent))?;
            extents.extend(directory.0.into_iter().map(|(_, extent)| extent));
        }
        let others = self.root.commits.iter().map(|(.., extent)| *extent).chain([self.layer.root]);
        extents.extend(others.filter(|extent| extent.pack == pack));
        let is_right = |extent: &Extent| within(content, extent).is_some_and(|it| xxh3_64(it) == extent.hash);
        if let Some(extent) = extents.iter().find(|extent| !is_right(extent)) {
            return Err(damaged(self.layer, extent));
        }
        let end = extents.iter().map(|extent| extent.offset as usize + extent.length as usize).max();
        if !content.starts_with(MAGIC) || end != Some(content.len()) {
            return Err(damaged(self.layer, &Extent { pack, offset: 0, ..self.layer.root }));
        }
        Ok(())
    }

    /// One of a layer's commits.
    pub async fn commit(store: &dyn PackStore, layer: &Layer, version: Version) -> Result<Commit, Error> {
        let root: Root = read(store, layer, &layer.root).await?;
        let lacking = || Error::Damaged(format!("the layer {} lacks version {version}", layer.id));
        let (.., extent) = root.commits.iter().rfind(|(first, ..)| *first <= version).ok_or_else(lacking)?;
        let block: CommitBlock = read(store, layer, extent).await?;
        block.commits.into_iter().map(|each| each.commit).find(|it| it.version == version).ok_or_else(lacking)
    }
}

async fn read<B: Block>(store: &dyn PackStore, layer: &Layer, extent: &Extent) -> Result<B, Error> {
    if let Some(pack) = &layer.inline {
        return read_inline(layer, pack, extent);
    }
    let (name, start) = (layer.id.pack_name(extent.pack), u64::from(extent.offset));
    let stored = store.get_range(&name, start..start + u64::from(extent.length)).await?;
    decode(&stored, extent).ok_or_else(|| damaged(layer, extent))
}

pub(super) fn read_inline<B: Block>(layer: &Layer, pack: &[u8], extent: &Extent) -> Result<B, Error> {
    within(pack, extent).and_then(|stored| decode(stored, extent)).ok_or_else(|| damaged(layer, extent))
}

fn within<'a>(pack: &'a [u8], extent: &Extent) -> Option<&'a [u8]> {
    pack.get(extent.offset as usize..)?.get(..extent.length as usize)
}

fn damaged(layer: &Layer, extent: &Extent) -> Error {
    extent.damaged(&layer.id.pack_name(extent.pack))
}
