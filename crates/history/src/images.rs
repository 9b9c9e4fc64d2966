//! The images that a layer repeats, so that a read need not go on to older layers.
//!
//! A page that has only deltas in a layer gets a *fresh image* after the last of them. A layer in which every page can be
//! read that way is *closed*: the present then takes one block for each page, and the past two. A *full* layer instead
//! *carries* an image of every page from before it, so that no read needs even the roots of older layers.
//!
//! Both only repeat what the revisions add up to, so a merge drops them, and a server that is short of time does without.

use std::collections::VecDeque;
use std::time::Duration;

use pagefold_format::{Page, PageNo, PageSet, Version};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::layer::{Key, Layer, LayerWriter, Packs};
use crate::revision::{Chain, Revision};
use crate::{Clock, Error, Stored, Versions};

/// How many images are read at a time.
const BATCH_PAGES: usize = 256;
/// A server's budget for fresh images. Each is compressed again by a few merges, so this is some percent of a core.
const BYTES_A_SECOND: f64 = (1 << 20) as f64;
const BURST: Duration = Duration::from_secs(64);

/// Which images a layer gets.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Images {
    None,
    /// Fresh ones, as of the layer's last version. These pages are expected to need one that must be read.
    Fresh(PageSet, Version),
    /// These pages, as of the version before the layer.
    Carried(PageSet, Version),
}

/// Where they are read.
#[derive(Clone, Copy)]
pub(crate) enum Source<'a> {
    Versions(&'a Versions),
    Layers(&'a Packs, &'a [Layer]),
}

impl Source<'_> {
    /// The last contents of distinct pages in rising order, even of those that have been cut off the file since.
    pub async fn read(self, pages: &[PageNo], version: Version) -> Result<Vec<(PageNo, Stored)>, Error> {
        let mut found = Vec::new();
        let chains = match self {
            Self::Versions(versions) => {
                let mut missing = Vec::new();
                for &page in pages {
                    match versions.cached(page, version).flatten() {
                        Some(stored) => found.push((page, stored)),
                        None => missing.push(page),
                    }
                }
                versions.chains(&versions.archive.packs, &missing, version, u32::MAX).await?
            }
            Self::Layers(packs, layers) => {
                let mut chains: Vec<_> = pages.iter().map(|page| (*page, Chain::default())).collect();
                packs.complete(layers, version, &mut chains).await.map(|()| chains)?
            }
        };
        for (page, chain) in chains {
            found.extend(chain.build()?.map(|built| (page, built.stored)));
            tokio::task::consume_budget().await;
        }
        found.sort_unstable_by_key(|(page, _)| *page);
        Ok(found)
    }
}

/// Passes revisions on to a writer, with the images among them.
pub(crate) struct WithImages<'a> {
    writer: &'a mut LayerWriter,
    source: Source<'a>,
    /// Less the pages that have been read.
    images: Images,
    read: VecDeque<(PageNo, Stored)>,
    last: Option<Last>,
}

/// The last revision.
struct Last {
    key: Key,
    /// Whether its page has had only deltas.
    is_open: bool,
    image: Option<Page>,
}

impl<'a> WithImages<'a> {
    pub fn new(writer: &'a mut LayerWriter, images: Images, source: Source<'a>) -> Self {
        if let Images::Carried(_, version) = images {
            writer.count_as_oldest(version);
        }
        Self { writer, source, images, read: VecDeque::new(), last: None }
    }

    /// `image` is what the revision makes of its page, if that is at hand.
    pub async fn push(&mut self, key: Key, revision: &Revision, image: Option<Page>) -> Result<(), Error> {
        if self.last.as_ref().is_none_or(|last| last.key.0 != key.0) {
            self.go_on_to(key.0).await?;
        }
        let is_open = !revision.stands_alone() && self.last.as_ref().is_none_or(|last| last.is_open);
        self.last = Some(Last { key, is_open, image });
        self.writer.push(key, revision).await
    }

    pub async fn finish(mut self) -> Result<(), Error> {
        self.go_on_to(PageNo(u32::MAX)).await
    }

    /// Writes the images that come before the first revision of `next`.
    async fn go_on_to(&mut self, next: PageNo) -> Result<(), Error> {
        match (self.last.take(), &mut self.images) {
            (Some(Last { key, is_open: true, image: Some(image) }), Images::Fresh(..)) => {
                self.writer.push(key, &Revision::Image(image)).await?;
            }
            (Some(Last { key, is_open: true, image: None }), Images::Fresh(unread, _)) => {
                if !self.read.iter().any(|(page, _)| *page == key.0) {
                    unread.extend(self.read.drain(..).map(|(page, _)| page.0).chain([key.0.0]));
                    unread.remove_range(..key.0.0);
                }
                while let Some((page, stored)) = self.next_up_to(key.0).await? {
                    if (page, stored.written) == key {
                        self.writer.push(key, &Revision::Image(stored.page)).await?;
                    }
                }
            }
            (_, Images::Carried(..)) => {
                while let Some((page, stored)) = self.next_up_to(next).await? {
                    self.writer.push((page, stored.written), &Revision::Image(stored.page)).await?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    async fn next_up_to(&mut self, last: PageNo) -> Result<Option<(PageNo, Stored)>, Error> {
        while self.read.is_empty()
            && let Images::Fresh(unread, version) | Images::Carried(unread, version) = &mut self.images
            && unread.min().is_some_and(|page| page <= last.0)
        {
            let batch: Vec<_> = unread.iter().take(BATCH_PAGES).map(PageNo).collect();
            unread.remove_smallest(batch.len() as u64);
            self.read = Box::pin(self.source.read(&batch, *version)).await?.into();
        }
        Ok(if self.read.front().is_some_and(|(page, _)| *page <= last) {
            self.read.pop_front()
        } else {
            None
        })
    }
}

/// The pages whose last revision in some neighbouring layers can't be read from its own layer alone.
pub(crate) async fn open_pages(packs: &Packs, layers: &[Layer]) -> Result<PageSet, Error> {
    let mut open = PageSet::new();
    for layer in layers {
        let root = packs.root(layer).await?;
        open = (open | &root.pages) - &root.replaced;
    }
    Ok(open)
}

/// Rations optional work by its bytes. It holds the steady time at which all that has been spent will have been earned.
#[derive(Default)]
pub(crate) struct Ration(Mutex<Duration>);

impl Ration {
    /// Spends `bytes` if `needed` are to be had.
    pub fn spend(&self, needed: u64, bytes: u64, clock: &dyn Clock) -> bool {
        let time = |bytes| Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND);
        let (now, mut earned) = (clock.steady(), self.0.lock());
        let is_granted = now.max(*earned) + time(needed) <= now + BURST;
        if is_granted {
            *earned = now.max(*earned) + time(bytes);
        }
        is_granted
    }
}
