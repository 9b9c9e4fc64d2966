//! Reading blocks from packs, through a cache.

use std::any::Any;
use std::cell::RefCell;
use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use pagefold_store::{PackError, PackStore};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::block::Block;
use super::{Extent, Layer, LayerId, Root};
use crate::cache::{Bounded, Weighed, bounded};

use crate::{DiskCache, Error};

/// Blocks this close together are fetched in one request, with whatever lies between them.
const MAX_GAP: u32 = 64 << 10;
/// The most that one request fetches, and the most that it may decompress to.
const MAX_SPAN: u32 = 1 << 20;
const MAX_RAW_SPAN: u32 = 2 << 20;

thread_local! {
 static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

/// The pack store, and the blocks lately read from it.
pub(crate) struct Packs {
    pub store: Arc<dyn PackStore>,
    disk: Option<Arc<DiskCache>>,
    blocks: Bounded<(LayerId, Extent), Cached>,
    /// The layers that a recovery found damaged.
    damaged: Mutex<HashSet<LayerId>>,
}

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
        Self { store, disk, blocks: bounded(cache_bytes, 32 << 10, 0.7), damaged: Mutex::default() }
    }

    /// From now on, what cannot be read of these layers is refused as lost.
    pub fn expect_damage<'a>(&self, layers: impl Iterator<Item = &'a Layer>) {
        self.damaged.lock().extend(layers.map(|layer| layer.id));
    }

    pub async fn root(&self, layer: &Layer) -> Result<Arc<Root>, Error> {
        self.block(layer.id, layer.root).await
    }

    /// Readers that want the same block at once share one request.
    pub async fn block<B: Block>(&self, layer: LayerId, extent: Extent) -> Result<Arc<B>, Error> {
        let fetch = async {
            Ok::<_, Error>(Cached::new(self.fetch_and_warm::<B>(layer, &[extent]).await?.remove(0), &extent))
        };
        Ok(self.blocks.get_or_insert_async(&(layer, extent), fetch).await?.block())
    }

    /// The blocks of one of [`spans`], in at most one request.
    pub(super) async fn span<B: Block>(&self, layer: LayerId, span: &[Extent]) -> Result<Vec<Arc<B>>, Error> {
        let mut found: Vec<_> = span.iter().map(|extent| self.blocks.get(&(layer, *extent))).collect();
        let missing: Vec<_> = (0..span.len()).filter(|at| found[*at].is_none()).collect();
        let extents: Vec<_> = missing.iter().map(|at| span[*at]).collect();
        if let [extent] = extents[..] {
            let block: Arc<B> = self.block(layer, extent).await?;
            found[missing[0]] = Some(Cached { block, weight: 0 });
        } else {
            for (at, block) in missing.into_iter().zip(self.fetch_and_warm::<B>(layer, &extents).await?) {
                let cached = Cached::new(block, &span[at]);
                self.blocks.insert((layer, span[at]), cached.clone());
                found[at] = Some(cached);
            }
        }
        Ok(found.into_iter().flatten().map(Cached::block).collect())
    }

    /// Reads blocks of one pack in one request, past the cache in memory.
    pub(crate) async fn fetch<B: Block>(&self, layer: LayerId, span: &[Extent]) -> Result<Vec<B>, Error> {
        let (Some(first), Some(last)) = (span.first(), span.last()) else { return Ok(Vec::new()) };
        let (name, range) = (layer.pack_name(first.pack), first.offset.into()..last.end().into());
        if let Some(disk) = &self.disk
            && let Some(copy) = disk.read(&name, range.clone()).await
        {
            match decode_span(&name, span, &copy).await {
                Ok(blocks) => return Ok(blocks),
                Err(_) => disk.forget(&name),
            }
        }
        let read = async { decode_span(&name, span, &self.store.get_range(&name, range).await?).await };
        read.await.map_err(|error| match error {
            Error::Damaged(why) if self.damaged.lock().contains(&layer) => {
                Error::Damaged(format!("this version was lost before the database was recovered: {why}"))
            }
            error => error,
        })
    }

    /// The same for a reader, who is likely to want more of the pack. A rewrite is about to replace it.
    async fn fetch_and_warm<B: Block>(&self, layer: LayerId, span: &[Extent]) -> Result<Vec<B>, Error> {
        let blocks = self.fetch(layer, span).await?;
        if let (Some(disk), Some(first)) = (&self.disk, span.first()) {
            disk.want(layer.pack_name(first.pack), &self.store);
        }
        Ok(blocks)
    }

    pub async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        self.store.put(name, content.clone()).await?;
        if let Some(disk) = &self.disk {
            disk.keep(name, content).await;
        }
        Ok(())
    }

    /// Has a pack on the server's disk by the time it returns, if there is a disk.
    pub async fn copy_to_disk(&self, name: String) -> Result<(), Error> {
        let Some(disk) = &self.disk else { return Ok(()) };
        disk.fetch(&name, &*self.store).await
    }

    /// Deletes the disk's copy of a layer.
    pub fn forget_copy(&self, layer: &Layer) {
        if let Some(disk) = &self.disk {
            (0..layer.pack_count()).for_each(|pack| disk.forget(&layer.id.pack_name(pack)));
        }
    }

    pub async fn delete(&self, name: &str) -> Result<(), PackError> {
        self.disk.iter().for_each(|disk| disk.forget(name));
        self.store.delete(name).await
    }
}

/// `bytes` are those of the pack `name` from the first block to the last.
///
/// This stays on the caller's thread. Blocks live on in the cache, and an allocator that is given them by a
/// large pool of threads keeps hundreds of megabytes in reserve.
async fn decode_span<B: Block>(name: &str, span: &[Extent], bytes: &[u8]) -> Result<Vec<B>, Error> {
    let (start, mut blocks) = (span[0].offset, Vec::with_capacity(span.len()));
    for extent in span {
        if !blocks.is_empty() {
            tokio::task::yield_now().await;
        }
        let stored = bytes.get((extent.offset - start) as usize..(extent.end() - start) as usize);
        blocks.push(stored.and_then(|stored| decode(stored, extent)).ok_or_else(|| extent.damaged(name))?);
    }
    Ok(blocks)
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
        self.offset + self.length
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
