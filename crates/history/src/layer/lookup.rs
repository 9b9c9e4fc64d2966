//! Finding pages' revisions in layers, with all the requests of one depth in flight together.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::join_all;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use pagefold_format::{PageNo, Version};

use super::block::PageBlock;
use super::directory::PackedDirectory;
use super::packs::spans;
use super::{Extent, Key, Layer, Packs, Root, since_base};
use crate::Error;
use crate::revision::Chain;

/// How many layers one read works on at once, and how many requests it makes at once to each.
const PARALLEL_LAYERS: usize = 16;
const PARALLEL_REQUESTS: usize = 64;
/// A read of so many pages of one layer is a scan's or a scout's.
const BULK_PAGES: usize = 64;

impl Packs {
    /// Completes the chains of distinct pages, in rising order, from `layers`, which are oldest first.
    pub async fn complete(
        &self,
        layers: &[Layer],
        version: Version,
        chains: &mut [(PageNo, Chain)],
    ) -> Result<(), Error> {
        let mut open: Vec<PageNo> =
            chains.iter().filter(|(_, chain)| !chain.is_complete()).map(|(page, _)| *page).collect();
        // The roots say which layers a page needs, so the layers need not be read one after another.
        let layers = since_base(layers, version).iter().rev().filter(|layer| layer.first <= version);
        let (mut lookups, mut unreadable) = (Vec::new(), None);
        let (layers, mut roots): (Vec<_>, _) = (layers.collect(), VecDeque::new());
        for (at, &layer) in layers.iter().enumerate() {
            if open.is_empty() {
                break;
            }
            let range = &layer.cut.pages;
            let has_any = |it: &Layer| open.iter().any(|page| it.cut.pages.contains(&page.0));
            if !has_any(layer) {
                roots.pop_front();
                continue;
            }
            if roots.is_empty() {
                roots.extend(self.cached_root(layer).map(Ok));
            }
            if roots.is_empty() {
                let wave = layers[at..].iter().take(PARALLEL_LAYERS).take_while(|it| has_any(it));
                let wave = join_all(Vec::from_iter(wave.map(|it| self.root(it))));
                roots.extend(wave.await);
            }
            let root = roots.pop_front().expect("this layer's is the first");
            let Ok(root) = root.map_err(|error| unreadable = Some(error)) else { break };
            let version = version.min(layer.last);
            let here: Vec<_> = open
                .iter()
                .copied()
                .filter(|page| range.contains(&page.0) && root.pages.contains(page.0))
                .collect();
            if root.newest <= version {
                open.retain(|page| !range.contains(&page.0) || !root.replaced.contains(page.0));
            }
            if !here.is_empty() {
                let lookup = self.look_up(layer, root.clone(), here, version);
                lookups.push(lookup.map(move |pieces| (layer, root, pieces)).boxed());
            }
        }
        // More is read than may be needed, and damage to that must not count.
        let mut found = together(lookups, PARALLEL_LAYERS);
        while let Some((layer, root, mut pieces)) = found.next().await {
            if let Err(Error::Damaged(_)) = pieces {
                let needed =
                    chains.iter().filter(|(page, it)| !it.is_complete() && root.pages.contains(page.0));
                let needed =
                    needed.map(|(page, _)| *page).filter(|page| layer.cut.pages.contains(&page.0)).collect();
                pieces = self.look_up(layer, root, needed, version.min(layer.last)).boxed().await;
            }
            for (page, piece) in pieces? {
                if let Ok(at) = chains.binary_search_by_key(&page, |(page, _)| *page) {
                    chains[at].1.append(piece);
                }
            }
        }
        unreadable.filter(|_| chains.iter().any(|(_, chain)| !chain.is_complete())).map_or(Ok(()), Err)
    }

    async fn look_up(
        &self,
        layer: &Layer,
        root: Arc<Root>,
        pages: Vec<PageNo>,
        version: Version,
    ) -> Result<Vec<(PageNo, Chain)>, Error> {
        let directories =
            route(&pages, |page| root.directory_of((page, version))).into_iter().map(|(extent, pages)| {
                async move {
                    let directory = self.block::<PackedDirectory>(layer, extent).await?;
                    Ok::<_, Error>(route(pages, |page| directory.find((page, version))))
                }
                .boxed()
            });
        let directories: Vec<_> = directories.collect();
        let blocks: Vec<_> = together(directories, PARALLEL_REQUESTS).try_concat().await?;

        let (mut rest, is_bulk) = (&blocks[..], pages.len() >= BULK_PAGES);
        let mut reads = Vec::new();
        for span in spans(blocks.iter().map(|(extent, _)| *extent)) {
            let wanted = rest.split_off(..span.len()).unwrap_or_default();
            let read = async move {
                let mut chains = Vec::new();
                for (block, (_, pages)) in
                    self.span::<PageBlock>(layer, &span, is_bulk).await?.iter().zip(wanted)
                {
                    chains.extend(
                        pages
                            .iter()
                            .map(|page| (*page, block.chain(*page, version, |v| layer.version_of(v)))),
                    );
                }
                Ok::<_, Error>(chains)
            };
            reads.push(read.boxed());
        }
        match <[_; 1]>::try_from(reads) {
            Ok([only]) => only.await,
            Err(reads) => stream::iter(reads).buffer_unordered(PARALLEL_REQUESTS).try_concat().await,
        }
    }
}

/// The outcomes of some reads in order, with so many under way at once. Most often there is one, which needs no queue.
fn together<F: Future + Unpin>(reads: Vec<F>, most: usize) -> impl Stream<Item = F::Output> + Unpin {
    match <[F; 1]>::try_from(reads) {
        Ok([only]) => stream::once(only).left_stream(),
        Err(reads) => stream::iter(reads).buffered(most).right_stream(),
    }
}

/// Shares out sorted pages among the children of an index.
fn route(pages: &[PageNo], child_of: impl Fn(PageNo) -> Option<Extent>) -> Vec<(Extent, &[PageNo])> {
    let (children, mut rest) = (Vec::from_iter(pages.iter().copied().map(child_of)), pages);
    let groups = children.chunk_by(PartialEq::eq).map(|same| (same[0], rest.split_off(..same.len())));
    groups.filter_map(|(child, pages)| child.zip(pages)).collect()
}

impl Root {
    /// The last directory that starts at or before a key.
    fn directory_of(&self, key: Key) -> Option<Extent> {
        let count = self.directories.partition_point(|(first, _)| *first <= key);
        Some(self.directories[..count].last()?.1)
    }
}
