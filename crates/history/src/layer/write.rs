//! Writing a layer of any size in bounded memory.

use std::sync::Arc;

use pagefold_format::{PageSet, Timestamp, Version};
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

use super::block::{PageBlockBuilder, encode};
use super::{CommitBlock, Directory, Extent, Key, Kind, Layer, LayerId, Packs, Root};
use crate::layer_refs::{LayerRef, LayerRefs};
use crate::offload::offload;
use crate::record::CommitMetadata;
use crate::revision::Revision;
use crate::{Error, History};

/// A pack's first bytes. The last is the format's version.
pub(super) const MAGIC: &[u8; 8] = b"PGFPACK1";
/// Sizes before compression. A cold read of one page fetches and decompresses one block.
const BLOCK_BYTES: usize = 16 << 10;
/// The versions of one page compress well together, so they may fill a larger one.
const BUSY_BLOCK_BYTES: usize = 64 << 10;
const PACK_BYTES: usize = 8 << 20;
const COMMITS_PER_BLOCK: usize = 2048;
/// A reader goes through a block's commits without a pause, and each can touch a billion pages.
const TOUCHED_PER_BLOCK: u64 = 1 << 28;
/// How many packs are compressed and stored at once.
const PARALLEL_PACKS: usize = 4;
const ZSTD_LEVEL: i32 = 3;

/// What a block is found by.
enum Label {
    Pages(Key),
    Commits(Version, Timestamp),
}

/// Takes revisions in key order and commits in version order. Dropping it leaves garbage for the sweep.
pub(crate) struct LayerWriter {
    store: Arc<Packs>,
    layer_refs: Arc<LayerRefs>,
    id: LayerId,
    reference: LayerRef,
    root: Root,
    pages: PageBlockBuilder,
    commits: CommitBlock,
    /// How many pages those have touched.
    commit_pages: u64,
    /// The free pages after the last commit, once there is one.
    free: Option<PageSet>,
    /// The next pack's blocks, and their size.
    blocks: Vec<(Label, Vec<u8>)>,
    block_bytes: usize,
    packs: u32,
    storing: JoinSet<Result<Pack, Error>>,
    stored_bytes: u64,
}

impl LayerWriter {
    pub fn new(history: &History) -> Self {
        let (id, reference) = history.layer_refs.create(history.id, history.epoch);
        Self {
            layer_refs: history.layer_refs.clone(),
            reference,
            ..Self::apart(history.archive.packs.clone(), id)
        }
    }

    /// Writes a layer that is no history's.
    pub fn apart(store: Arc<Packs>, id: LayerId) -> Self {
        Self {
            store,
            layer_refs: Arc::default(),
            id,
            reference: LayerRef::default(),
            root: Root::default(),
            pages: PageBlockBuilder::default(),
            commits: CommitBlock::default(),
            commit_pages: 0,
            free: None,
            blocks: Vec::new(),
            block_bytes: 0,
            packs: 0,
            storing: JoinSet::new(),
            stored_bytes: 0,
        }
    }

    pub async fn push(&mut self, key: Key, revision: &Revision) -> Result<(), Error> {
        let (page, version) = (key.0.0, key.1);
        let new_page = self.root.pages.try_push(page).is_ok();
        let full = if new_page { BLOCK_BYTES } else { BUSY_BLOCK_BYTES };
        if self.pages.len() >= full && (new_page || revision.stands_alone()) {
            self.end_page_block();
            self.store_if_full().await?;
        }
        if revision.stands_alone() {
            self.root.replaced.insert(page);
        }
        if matches!(revision, Revision::Free) {
            self.root.freed.insert(page);
        }
        self.root.newest = self.root.newest.max(version);
        self.pages.push(key, revision);
        Ok(())
    }

    /// `free` is the set of free pages before the first of these commits.
    pub async fn push_commits(&mut self, free: &PageSet, commits: &[CommitMetadata]) -> Result<(), Error> {
        for metadata in commits {
            let free = self.free.get_or_insert_with(|| free.clone());
            if self.commits.commits.is_empty() {
                self.commits.free = free.clone();
                self.commits.free.optimize();
            }
            metadata.flipped.flip_in(free);
            metadata.touched.add_to(&mut self.root.touched);
            self.commits.commits.push(metadata.clone());
            self.commit_pages += u64::from(metadata.touched.page_count());
            if self.commits.commits.len() == COMMITS_PER_BLOCK || self.commit_pages > TOUCHED_PER_BLOCK {
                self.end_commit_block();
                self.store_if_full().await?;
            }
        }
        Ok(())
    }

    /// Stores the rest. The caller dates the layer.
    pub async fn finish(mut self, kind: Kind) -> Result<(Layer, Root), Error> {
        self.end_page_block();
        self.end_commit_block();
        self.wait_until_storing(0).await?;
        let (number, blocks, mut root) = (self.packs, self.blocks, self.root);
        let (pack, extent, root) = offload(move || {
            let mut pack = Pack::of(number, blocks)?;
            pack.enter_in(&mut root);
            root.directories.sort_unstable_by_key(|(_, extent)| extent.pack);
            root.commits.sort_unstable_by_key(|(version, ..)| *version);
            for set in [&mut root.pages, &mut root.replaced, &mut root.freed, &mut root.touched] {
                set.optimize();
            }
            pack.add(&mut compressor()?, &encode(&root)).map(|extent| (pack, extent, root))
        })
        .await??;
        let bytes = self.stored_bytes + pack.store(&self.store, self.id).await?.length;
        let (first, first_time, last, last_time) = Default::default();
        let layer = Layer {
            id: self.id,
            kind,
            first,
            first_time,
            last,
            last_time,
            bytes,
            root: extent,
            reference: self.reference,
        };
        self.layer_refs.note_finished(&layer);
        Ok((layer, root))
    }

    fn end_page_block(&mut self) {
        if let Some((first, raw)) = self.pages.take() {
            self.block_bytes += raw.len();
            self.blocks.push((Label::Pages(first), raw));
        }
    }

    fn end_commit_block(&mut self) {
        let block = std::mem::take(&mut self.commits);
        self.commit_pages = 0;
        if let Some(CommitMetadata { commit, .. }) = block.commits.first() {
            let raw = block.encode();
            self.block_bytes += raw.len();
            self.blocks.push((Label::Commits(commit.version, commit.time), raw));
        }
    }

    async fn store_if_full(&mut self) -> Result<(), Error> {
        // Filling a block takes no I/O, and commits may be waiting for this thread.
        tokio::task::yield_now().await;
        if self.block_bytes >= PACK_BYTES {
            self.wait_until_storing(PARALLEL_PACKS - 1).await?;
            let (store, id, number, blocks) =
                (self.store.clone(), self.id, self.packs, std::mem::take(&mut self.blocks));
            self.storing.spawn(async move {
                offload(move || Pack::of(number, blocks)).await??.store(&store, id).await
            });
            (self.packs, self.block_bytes) = (number + 1, 0);
        }
        Ok(())
    }

    async fn wait_until_storing(&mut self, at_most: usize) -> Result<(), Error> {
        while self.storing.len() > at_most
            && let Some(stored) = self.storing.join_next().await
        {
            let pack = stored??;
            self.stored_bytes += pack.length;
            pack.enter_in(&mut self.root);
        }
        Ok(())
    }
}

/// One pack, and what the root must know of it.
struct Pack {
    number: u32,
    /// Empty once it is stored.
    bytes: Vec<u8>,
    length: u64,
    directory: Option<(Key, Extent)>,
    commits: Vec<(Version, Timestamp, Extent)>,
}

impl Pack {
    fn of(number: u32, blocks: Vec<(Label, Vec<u8>)>) -> Result<Self, Error> {
        let mut pack =
            Self { number, bytes: MAGIC.to_vec(), length: 0, directory: None, commits: Vec::new() };
        pack.bytes.reserve(blocks.iter().map(|(_, raw)| raw.len()).sum());
        let mut compressor = compressor()?;
        let mut directory = Directory(Vec::new());
        for (label, raw) in blocks {
            let extent = pack.add(&mut compressor, &raw)?;
            match label {
                Label::Pages(first) => directory.0.push((first, extent)),
                Label::Commits(version, time) => pack.commits.push((version, time, extent)),
            }
        }
        if let Some((first, _)) = directory.0.first() {
            pack.directory = Some((*first, pack.add(&mut compressor, &encode(&directory))?));
        }
        Ok(pack)
    }

    fn add(&mut self, compressor: &mut zstd::bulk::Compressor, raw: &[u8]) -> Result<Extent, Error> {
        let stored = compressor.compress(raw).map_err(compression_failed)?;
        let (offset, length, raw_length) = (self.bytes.len() as u32, stored.len() as u32, raw.len() as u32);
        self.bytes.extend_from_slice(&stored);
        self.length = self.bytes.len() as u64;
        Ok(Extent { pack: self.number, offset, length, raw_length, hash: xxh3_64(&stored) })
    }

    fn enter_in(&self, root: &mut Root) {
        root.directories.extend(self.directory);
        root.commits.extend(&self.commits);
    }

    async fn store(mut self, packs: &Packs, layer: LayerId) -> Result<Self, Error> {
        packs.put(&layer.pack_name(self.number), std::mem::take(&mut self.bytes).into()).await?;
        Ok(self)
    }
}

fn compressor() -> Result<zstd::bulk::Compressor<'static>, Error> {
    zstd::bulk::Compressor::new(ZSTD_LEVEL).map_err(compression_failed)
}

fn compression_failed(error: std::io::Error) -> Error {
    Error::Unavailable(format!("a pack could not be compressed: {error}"))
}
