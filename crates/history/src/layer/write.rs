//! Writing a layer of any size in bounded memory.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use pagefold_format::{PageSet, Timestamp, Version};
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

use super::block::{PageBlockBuilder, encode};
use super::{CommitBlock, Cut, Directory, Entry, Extent, Key, Kind, Layer, LayerId, Packs, Root, Shares};
use crate::layer_refs::{LayerRef, LayerRefs};
use crate::offload::{Breaks, offload};
use crate::put_notes::PutNotes;
use crate::record::CommitMetadata;
use crate::revision::Revision;
use crate::spare_time::give_way;
use crate::{Archive, Error, History};

/// A pack's first bytes. The last is the format's version.
pub(super) const MAGIC: &[u8; 8] = b"PGFPACK1";
/// Sizes before compression. A cold read of one page fetches and decompresses one block, so that ends after an image.
const BLOCK_IMAGE_BYTES: usize = 2 << 10;
const BLOCK_BYTES: usize = 8 << 10;
/// The older versions of one page compress well together, so they may fill a larger one.
const PAST_BLOCK_BYTES: usize = 48 << 10;
pub(crate) const PACK_BYTES: usize = 8 << 20;
/// Opening an old version decodes one commit block.
const COMMIT_BLOCKS_PER_PACK: usize = 32;
const COMMITS_PER_BLOCK: usize = 2048;
/// A reader goes through a block's commits without a pause, and each can touch a billion pages.
const TOUCHED_PER_BLOCK: u64 = 1 << 28;
/// How many packs are compressed and stored at once.
const PARALLEL_PACKS: usize = 4;
/// Less is not worth an entry in the manifest.
const FEW_NEWEST_BYTES: u64 = 256 << 10;
const ZSTD_LEVEL: i32 = 3;

/// Where blocks end. Readers need not know, but a layer is rebuilt only by writing the very same bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Blocking {
    Current,
    /// That of formats 2 to 4.
    Wide,
}

impl Blocking {
    /// Whether a block ends before some revisions that need no others of its.
    fn is_full(self, block: &PageBlockBuilder, is_new_page: bool, are_newest: bool) -> bool {
        match self {
            Self::Current if is_new_page || are_newest => {
                block.len() >= BLOCK_BYTES || (is_new_page && block.image_bytes >= BLOCK_IMAGE_BYTES)
            }
            Self::Current => block.len() >= PAST_BLOCK_BYTES,
            Self::Wide => block.len() >= if is_new_page { 16 << 10 } else { 64 << 10 },
        }
    }
}

/// What a block is found by.
enum Label {
    /// With the shares of its bytes before compression.
    Pages(Key, Shares),
    Commits(Version, Timestamp),
}

/// The next pack's blocks, end to end.
#[derive(Default)]
struct Blocks {
    raw: Vec<u8>,
    places: Vec<(Label, Range<usize>)>,
}

impl Blocks {
    fn push(&mut self, label: Label, raw: &[u8]) {
        let end = self.raw.len() + raw.len();
        if end > self.raw.capacity().max(PACK_BYTES / 16) {
            self.raw.reserve_exact((PACK_BYTES + PACK_BYTES / 16).saturating_sub(self.raw.len()));
        }
        self.places.push((label, self.raw.len()..end));
        self.raw.extend_from_slice(raw);
    }
}

/// Takes revisions in key order and commits in version order. Dropping it leaves garbage for the sweep.
pub(crate) struct LayerWriter {
    store: Arc<Packs>,
    notes: Option<PutNotes>,
    layer_refs: Arc<LayerRefs>,
    id: LayerId,
    reference: LayerRef,
    root: Root,
    blocking: Blocking,
    pack_bytes: usize,
    pages: PageBlockBuilder,
    /// The last revisions, which must share a block, and whether they are the first of their page.
    chain: Vec<Entry>,
    chain_starts_page: bool,
    breaks: Breaks,
    /// Revisions up to this version count among the oldest images.
    oldest: Option<Version>,
    /// A manifest has no shares until every server can read them.
    counts_newest: bool,
    /// Those of the block that is being filled, and those of the packs that are stored.
    block_shares: Shares,
    shares: Shares,
    raw_bytes: u64,
    commits: CommitBlock,
    /// How many pages those have touched, and the memory that they take.
    commit_pages: u64,
    commit_bytes: usize,
    /// The free pages after the last commit, once there is one.
    free: Option<PageSet>,
    blocks: Blocks,
    packs: u32,
    storing: JoinSet<Result<Pack, Error>>,
    stored_bytes: u64,
}

impl LayerWriter {
    pub fn new(history: &History) -> Self {
        let (id, reference) = history.new_layer();
        Self {
            notes: PutNotes::of(history),
            layer_refs: history.layer_refs.clone(),
            reference,
            pack_bytes: history.archive.options.pack_bytes,
            counts_newest: (history.archive.options.may_reshape)(),
            ..Self::apart(history.archive.packs.clone(), id, Blocking::Current)
        }
    }

    /// Writes a layer that another server's owner has named.
    pub fn for_job(archive: &Archive, id: LayerId, notes: PutNotes) -> Self {
        Self {
            notes: Some(notes),
            pack_bytes: archive.options.pack_bytes,
            counts_newest: (archive.options.may_reshape)(),
            ..Self::apart(archive.packs.clone(), id, Blocking::Current)
        }
    }

    /// Writes a layer that is no history's.
    pub fn apart(store: Arc<Packs>, id: LayerId, blocking: Blocking) -> Self {
        Self {
            store,
            notes: None,
            layer_refs: Arc::default(),
            id,
            reference: LayerRef::default(),
            root: Root::default(),
            blocking,
            pack_bytes: PACK_BYTES,
            pages: PageBlockBuilder::default(),
            chain: Vec::new(),
            chain_starts_page: true,
            breaks: Breaks::default(),
            oldest: None,
            counts_newest: false,
            block_shares: Shares::default(),
            shares: Shares::default(),
            raw_bytes: 0,
            commits: CommitBlock::default(),
            commit_pages: 0,
            commit_bytes: 0,
            free: None,
            blocks: Blocks::default(),
            packs: 0,
            storing: JoinSet::new(),
            stored_bytes: 0,
        }
    }

    pub fn count_as_oldest(&mut self, version: Version) {
        self.oldest = Some(version);
    }

    /// The weight of the revisions so far.
    pub fn raw_bytes(&self) -> u64 {
        self.raw_bytes
    }

    pub async fn push(&mut self, key: Key, revision: &Revision) -> Result<(), Error> {
        let (page, version) = (key.0.0, key.1);
        let new_page = self.root.pages.try_push(page).is_ok();
        self.raw_bytes += revision.weight() as u64;
        // A fresh image shares the block of its delta, or damage could leave it looking like a revision.
        if new_page || revision.stands_alone() && !is_fresh(self.chain.last(), key) {
            self.end_chain(new_page).await?;
            self.chain_starts_page = new_page;
        }
        if revision.stands_alone() {
            self.root.replaced.insert(page);
        }
        if matches!(revision, Revision::Free) {
            self.root.freed.insert(page);
        }
        self.root.newest = self.root.newest.max(version);
        self.chain.push((key, revision.clone()));
        Ok(())
    }

    /// A page's newest revisions are kept apart from many older ones, so that the present is read without its past.
    async fn end_chain(&mut self, is_newest: bool) -> Result<(), Error> {
        if !self.chain.is_empty() && self.blocking.is_full(&self.pages, self.chain_starts_page, is_newest) {
            self.breaks.before(self.pages.len()).await;
            self.end_page_block();
            self.store_if_full().await?;
        }
        for (at, (key, revision)) in self.chain.iter().enumerate() {
            if is_fresh(self.chain[..at].last(), *key) {
                self.block_shares.fresh += revision.weight() as u64;
            } else if Some(key.1) <= self.oldest {
                self.block_shares.oldest += revision.weight() as u64;
            } else if is_newest && self.counts_newest && matches!(revision, Revision::Image(_)) {
                self.block_shares.newest += revision.weight() as u64;
            }
            self.pages.push(*key, revision);
        }
        self.chain.clear();
        Ok(())
    }

    /// `free` is the set of free pages before the first of these commits.
    pub async fn push_commits(&mut self, free: &PageSet, commits: &[CommitMetadata]) -> Result<(), Error> {
        self.end_chain(true).await?;
        for metadata in commits {
            self.breaks.before(metadata.weight()).await;
            let free = self.free.get_or_insert_with(|| free.clone());
            if self.commits.commits.is_empty() {
                self.commits.free = free.clone();
                self.commits.free.optimize();
            }
            metadata.flipped.flip_in(free);
            metadata.touched.add_to(&mut self.root.touched);
            self.commits.commits.push(metadata.clone());
            self.commit_pages += u64::from(metadata.touched.page_count());
            self.commit_bytes += metadata.weight();
            // Each block repeats the free pages, which must stay a small part of it.
            let is_heavy = self.blocking == Blocking::Current
                && self.commit_bytes >= self.pack_bytes / COMMIT_BLOCKS_PER_PACK
                && self.commit_bytes >= 4 * self.commits.free.serialized_size();
            if is_heavy
                || self.commits.commits.len() == COMMITS_PER_BLOCK
                || self.commit_pages > TOUCHED_PER_BLOCK
            {
                self.end_commit_block();
                self.store_if_full().await?;
            }
        }
        Ok(())
    }

    /// Gives a commit a block of its own.
    pub async fn push_lone_commit(&mut self, free: &PageSet, commit: CommitMetadata) -> Result<(), Error> {
        self.free = None;
        self.push_commits(free, &[commit]).await?;
        self.end_commit_block();
        self.store_if_full().await
    }

    /// Stores the rest. The caller dates the layer.
    pub async fn finish(self, kind: Kind) -> Result<(Layer, Root), Error> {
        self.finish_or_inline(kind, false).await
    }

    /// The same, but a layer that `may_inline` keeps its pack with it, if it has only one.
    pub async fn finish_or_inline(mut self, kind: Kind, may_inline: bool) -> Result<(Layer, Root), Error> {
        self.end_chain(true).await?;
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
        self.shares.add(pack.shares);
        if self.shares.newest < FEW_NEWEST_BYTES {
            self.shares.newest = 0;
        }
        let bytes = self.stored_bytes + pack.length;
        let inline = match may_inline && number == 0 {
            true => Some(Bytes::copy_from_slice(&pack.bytes)),
            false => pack.store(self.store.clone(), self.notes.clone(), self.id).await.map(|_| None)?,
        };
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
            cut: Cut::default(),
            shares: self.shares,
            inline,
            reference: self.reference,
        };
        self.layer_refs.note_finished(&layer);
        Ok((layer, root))
    }

    fn end_page_block(&mut self) {
        if let Some((first, raw)) = self.pages.take() {
            self.blocks.push(Label::Pages(first, std::mem::take(&mut self.block_shares)), &raw);
        }
    }

    fn end_commit_block(&mut self) {
        let block = std::mem::take(&mut self.commits);
        (self.commit_pages, self.commit_bytes) = (0, 0);
        if let Some(CommitMetadata { commit, .. }) = block.commits.first() {
            let raw = block.encode();
            self.blocks.push(Label::Commits(commit.version, commit.time), &raw);
        }
    }

    async fn store_if_full(&mut self) -> Result<(), Error> {
        if self.blocks.raw.len() >= self.pack_bytes {
            self.wait_until_storing(PARALLEL_PACKS - 1).await?;
            let (store, id, number, blocks) =
                (self.store.clone(), self.id, self.packs, std::mem::take(&mut self.blocks));
            let (notes, pack) = (self.notes.clone(), offload(move || Pack::of(number, blocks)));
            self.storing.spawn(async move { pack.await??.store(store, notes, id).await });
            self.packs += 1;
        }
        Ok(())
    }

    async fn wait_until_storing(&mut self, at_most: usize) -> Result<(), Error> {
        while self.storing.len() > at_most
            && let Some(stored) = self.storing.join_next().await
        {
            let pack = stored??;
            self.stored_bytes += pack.length;
            self.shares.add(pack.shares);
            pack.enter_in(&mut self.root);
        }
        Ok(())
    }
}

/// Whether a revision only repeats what the one before it made of their page.
fn is_fresh(before: Option<&Entry>, key: Key) -> bool {
    matches!(before, Some((last, Revision::Delta(_))) if *last == key)
}

impl Shares {
    fn add(&mut self, more: Self) {
        self.oldest += more.oldest;
        self.fresh += more.fresh;
        self.newest += more.newest;
    }

    /// What they come to once their block is stored, and listed in a directory.
    fn stored_in(self, extent: &Extent) -> Self {
        const LISTING_BYTES: u64 = 16;
        let (raw, stored) = (u64::from(extent.raw_length), u64::from(extent.length) + LISTING_BYTES);
        let [oldest, fresh, newest] =
            [self.oldest, self.fresh, self.newest].map(|bytes| bytes.min(raw) * stored / raw);
        Self { oldest, fresh, newest }
    }
}

/// One pack, and what the root must know of it.
struct Pack {
    number: u32,
    /// Empty once it is stored.
    bytes: Vec<u8>,
    length: u64,
    shares: Shares,
    directory: Option<(Key, Extent)>,
    commits: Vec<(Version, Timestamp, Extent)>,
}

impl Pack {
    fn of(number: u32, blocks: Blocks) -> Result<Self, Error> {
        let mut pack = Self {
            number,
            bytes: MAGIC.to_vec(),
            length: 0,
            shares: Shares::default(),
            directory: None,
            commits: Vec::new(),
        };
        pack.bytes.reserve(blocks.raw.len());
        let mut compressor = compressor()?;
        let mut directory = Directory(Vec::new());
        for (label, place) in blocks.places {
            give_way();
            let extent = pack.add(&mut compressor, &blocks.raw[place])?;
            match label {
                Label::Pages(first, shares) => {
                    directory.0.push((first, extent));
                    pack.shares.add(shares.stored_in(&extent));
                }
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

    async fn store(
        mut self,
        packs: Arc<Packs>,
        notes: Option<PutNotes>,
        layer: LayerId,
    ) -> Result<Self, Error> {
        let (name, content) = (layer.pack_name(self.number), std::mem::take(&mut self.bytes).into());
        PutNotes::around(notes, async move { packs.put(&name, content).await }).await?;
        Ok(self)
    }
}

fn compressor() -> Result<zstd::bulk::Compressor<'static>, Error> {
    zstd::bulk::Compressor::new(ZSTD_LEVEL).map_err(compression_failed)
}

fn compression_failed(error: std::io::Error) -> Error {
    Error::Unavailable(format!("a pack could not be compressed: {error}"))
}
