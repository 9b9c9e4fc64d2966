//! Reading blocks from packs, through a cache.

use std::any::Any;
use std::cell::RefCell;
use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use pagefold_store::{PackError, PackStore};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::block::Block;
use super::check::read_inline;
use super::{Extent, Layer, LayerId, Root};
use crate::cache::{Bounded, SHARDS, Weighed, bounded};
use crate::offload::Breaks;
use crate::{DiskCache, Error};

/// Blocks this close together are fetched in one request, with whatever lies between them.
const MAX_GAP: u32 = 64 << 10;
/// The most that one request fetches, and the most that it may decompress to.
const MAX_SPAN: u32 = 1 << 20;
const MAX_RAW_SPAN: u32 = 2 << 20;
/// Without its indexes a cold page takes three requests, so even the smallest cache has this much for them.
const LEAST_INDEX_BYTES: u64 = 64 << 20;

thread_local! {
 static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// The pack store, and the blocks lately read from it.
pub(crate) struct Packs {
    pub store: Arc<dyn PackStore>,
    disk: Option<Arc<DiskCache>>,
    /// Roots, directories and commits. They are kept apart, or a run of cold reads would push them out.
    indexes: Blocks,
    page_blocks: Blocks,
    /// The layers that a recovery found damaged.
    damaged: Mutex<HashSet<LayerId>>,
    /// Shared by the puts that have [notes](crate::put_notes).
    pub puts: Arc<tokio::sync::RwLock<()>>,
}

type Blocks = Bounded<(LayerId, Extent), Cached>;

#[derive(Clone)]
struct Cached {
    block: Arc<dyn Any + Send + Sync>,
    weight: usize,
}

impl Cached {
    fn new<B: Block>(block: B, extent: &Extent) -> Self {
        Self { weight: block.weight(extent.raw_length as usize), block: Arc::new(block) }
    }

    fn block<B: Block>(self) -> Arc<B> {
        self.block.downcast().expect("an extent names one kind of block")
    }
}

impl Weighed for Cached {
    fn weight(&self) -> usize {
        self.weight
    }
}

impl Packs {
    pub fn new(store: Arc<dyn PackStore>, disk: Option<Arc<DiskCache>>, cache_bytes: u64) -> Self {
        let indexes = bounded(LEAST_INDEX_BYTES + cache_bytes / 4 * 3, 64 << 10, 0.9, 1);
        let page_blocks = bounded(cache_bytes / 4, 8 << 10, 0.7, SHARDS);
        Self { store, disk, indexes, page_blocks, damaged: Mutex::default(), puts: Arc::default() }
    }

    fn cache<B: Block>(&self) -> &Blocks {
        if B::IS_INDEX { &self.indexes } else { &self.page_blocks }
    }

    /// From now on, what cannot be read of these layers is refused as lost.
    pub fn expect_damage<'a>(&self, layers: impl Iterator<Item = &'a Layer>) {
        self.damaged.lock().extend(layers.map(|layer| layer.id));
    }

    pub async fn root(&self, layer: &Layer) -> Result<Arc<Root>, Error> {
        self.block(layer, layer.root).await
    }

    /// Keeps a root that has come by another way than the pack store.
    pub fn keep_root(&self, layer: LayerId, extent: Extent, root: Root) {
        self.indexes.insert((layer, extent), Cached::new(root, &extent));
    }

    pub fn cached_root(&self, layer: &Layer) -> Option<Arc<Root>> {
        self.indexes.get(&(layer.id, layer.root)).map(Cached::block)
    }

    /// Readers that want the same block at once share one request.
    pub async fn block<B: Block>(&self, layer: &Layer, extent: Extent) -> Result<Arc<B>, Error> {
        let fetch = async {
            Ok::<_, Error>(Cached::new(
                Box::pin(self.read::<B>(layer, &[extent], true)).await?.remove(0),
                &extent,
            ))
        };
        Ok(self.cache::<B>().get_or_insert_async(&(layer.id, extent), fetch).await?.block())
    }

    /// The blocks of one of [`spans`], in at most one request. A read that `is_bulk` keeps only those that other pages share,
    /// since the page cache is about to get the content of the rest.
    pub(super) async fn span<B: Block>(
        &self,
        layer: &Layer,
        span: &[Extent],
        is_bulk: bool,
    ) -> Result<Vec<Arc<B>>, Error> {
        let cache = self.cache::<B>();
        let mut found: Vec<_> = span.iter().map(|extent| cache.get(&(layer.id, *extent))).collect();
        let missing: Vec<_> = (0..span.len()).filter(|at| found[*at].is_none()).collect();
        let extents: Vec<_> = missing.iter().map(|at| span[*at]).collect();
        if let [extent] = extents[..]
            && !is_bulk
        {
            let block: Arc<B> = self.block(layer, extent).await?;
            found[missing[0]] = Some(Cached { block, weight: 0 });
        } else if !extents.is_empty() {
            for (at, block) in missing.into_iter().zip(self.read::<B>(layer, &extents, true).await?) {
                let is_kept = !(is_bulk && block.is_of_one_page());
                let cached = Cached::new(block, &span[at]);
                if is_kept {
                    cache.insert((layer.id, span[at]), cached.clone());
                }
                found[at] = Some(cached);
            }
        }
        Ok(found.into_iter().flatten().map(Cached::block).collect())
    }

    /// Reads blocks of one pack in at most one request, and leaves every cache as it is.
    pub(crate) async fn fetch<B: Block>(&self, layer: &Layer, span: &[Extent]) -> Result<Vec<B>, Error> {
        self.read(layer, span, false).await
    }

    /// The disk keeps what is read `for_reader`, who is likely to want it again. A rewrite is about to replace it.
    async fn read<B: Block>(
        &self,
        layer: &Layer,
        span: &[Extent],
        for_reader: bool,
    ) -> Result<Vec<B>, Error> {
        let Some(first) = span.first() else { return Ok(Vec::new()) };
        if let Some(pack) = &layer.inline {
            return span.iter().map(|extent| read_inline(layer, pack, extent)).collect();
        }
        let name = layer.id.pack_name(first.pack);
        let mut blocks: Vec<Option<B>> = span.iter().map(|_| None).collect();
        if let Some(disk) = &self.disk
            && let Some(copied) =
                disk.read(&name, &Vec::from_iter(span.iter().map(Extent::range)), for_reader).await
            && decode_all(span, &copied.blocks, &mut blocks).await.is_err()
        {
            disk.distrust(&name, copied).await;
        }
        self.read_missing(name, span, &mut blocks, for_reader).await.map_err(|error| match error {
            Error::Damaged(why) if self.damaged.lock().contains(&layer.id) => {
                Error::Damaged(format!("this version was lost before the database was recovered: {why}"))
            }
            error => error,
        })?;
        Ok(blocks.into_iter().flatten().collect())
    }

    async fn read_missing<B: Block>(
        &self,
        name: String,
        span: &[Extent],
        blocks: &mut [Option<B>],
        for_reader: bool,
    ) -> Result<(), Error> {
        let ends = blocks.iter().position(Option::is_none).zip(blocks.iter().rposition(Option::is_none));
        let Some((first, last)) = ends else { return Ok(()) };
        let start = span[first].offset;
        let bytes = self.store.get_range(&name, start.into()..span[last].end().into()).await?;
        let cut = |it: &Extent| bytes.get((it.offset - start) as usize..(it.end() - start) as usize);
        let stored = span.iter().zip(&*blocks).map(|(extent, block)| {
            block.is_none().then(|| cut(extent).map(|it| bytes.slice_ref(it)).unwrap_or_default())
        });
        let stored: Vec<_> = stored.collect();
        decode_all(span, &stored, blocks).await.map_err(|extent| extent.damaged(&name))?;
        if let Some(disk) = self.disk.as_ref().filter(|_| for_reader) {
            let fetched = span.iter().zip(stored);
            let fetched =
                fetched.filter_map(|(it, stored)| Some((it.offset, Bytes::copy_from_slice(&stored?))));
            disk.offer(name, fetched.collect(), &self.store);
        }
        Ok(())
    }

    pub async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        self.store.put(name, content.clone()).await?;
        if let Some(disk) = &self.disk {
            disk.keep(name, content).await;
        }
        Ok(())
    }

    /// Has a pack on the server's disk by the time it returns.
    pub async fn copy_to_disk(&self, name: String) -> Result<(), Error> {
        let Some(disk) = &self.disk else { return Ok(()) };
        disk.fetch(&name, &*self.store).await
    }

    /// Deletes the disk's copy of a layer, in the background.
    pub fn forget_copy(&self, layer: &Layer) {
        self.forget_soon(layer.packs().map(|pack| layer.id.pack_name(pack)).collect());
    }

    pub async fn delete(&self, name: &str) -> Result<(), PackError> {
        let deleted = self.store.delete(name).await;
        self.forget_soon(vec![name.into()]);
        deleted
    }

    fn forget_soon(&self, packs: Vec<String>) {
        if let Some(disk) = self.disk.clone() {
            tokio::spawn(async move { disk.forget(packs).await });
        }
    }
}

/// Fills in the `blocks` that are `stored`, up to the first that is damaged.
///
/// This stays on the caller's thread. Blocks live on in the cache, and an allocator that is given them by a
/// large pool of threads keeps hundreds of megabytes in reserve.
async fn decode_all<B: Block>(
    span: &[Extent],
    stored: &[Option<Bytes>],
    blocks: &mut [Option<B>],
) -> Result<(), Extent> {
    let mut breaks = Breaks::default();
    for ((extent, stored), block) in span.iter().zip(stored).zip(blocks) {
        if let Some(stored) = stored {
            breaks.before(extent.raw_length as usize).await;
            *block = Some(decode(stored, extent).ok_or(*extent)?);
        }
    }
    Ok(())
}

pub(super) fn decode<B: Block>(stored: &[u8], extent: &Extent) -> Option<B> {
    (xxh3_64(stored) == extent.hash).then_some(())?;
    let raw = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(stored, extent.raw_length as usize));
    B::decode(raw.ok()?.into())
}

impl Extent {
    pub(super) fn damaged(&self, pack: &str) -> Error {
        Error::Damaged(format!("the pack {pack} fails its checksum at byte {}", self.offset))
    }

    fn end(&self) -> u32 {
        self.offset.saturating_add(self.length)
    }

    fn range(&self) -> Range<u32> {
        self.offset..self.end()
    }
}

/// Splits extents, which are in the order of their packs and offsets, into groups for one request each.
pub(super) fn spans(extents: impl IntoIterator<Item = Extent>) -> Vec<Vec<Extent>> {
    let mut spans: Vec<Vec<Extent>> = Vec::new();
    let mut raw = 0;
    for extent in extents {
        let joins = |span: &[Extent]| {
            let (first, last) = (span[0], span[span.len() - 1]);
            first.pack == extent.pack
                && extent.offset - last.end() <= MAX_GAP
                && extent.end() - first.offset <= MAX_SPAN
        };
        raw += extent.raw_length;
        match spans.last_mut() {
            Some(span) if raw <= MAX_RAW_SPAN && joins(span) => span.push(extent),
            _ => {
                raw = extent.raw_length;
                spans.push(vec![extent]);
            }
        }
    }
    spans
}
