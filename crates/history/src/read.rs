//! Reading pages as of any version: from the cache, else from the memtable and the local file of the present or the layers.

use std::collections::VecDeque;

use pagefold_format::proof::ContentHash;
use pagefold_format::{Checksum, PageNo, PageSet, Version, pages_above};

use crate::layer::{Layer, Packs};
use crate::offload::offload;
use crate::present::Present;
use crate::revision::{Built, Chain};
use crate::state::{PublishedHead, State};
use crate::{Commit, Error, Stored, Versions};

/// How much a pass over many pages reads at a time.
pub(crate) const BATCH_BYTES: usize = 8 << 20;
/// `verify` has a cache of its own, so that it really reads the packs.
pub(crate) const VERIFY_CACHE_BYTES: u64 = 64 << 20;

impl Versions {
    /// What [`read`](Self::read) would say, if the cache knows.
    pub fn cached(&self, page: PageNo, version: Version) -> Option<Option<Stored>> {
        let PublishedHead { head, cache_generation, .. } = **self.published.load();
        let cache = &self.archive.pages;
        if version > head.version {
            return None;
        }
        // A live page is the newest as of that head or of a later one, even while a commit is being appended. Either way it
        // has not changed between its writing and `version`.
        let old_enough = |stored: &Stored| stored.written <= version;
        if let Some(live) = cache.live(cache_generation, page).map(|built| built.stored).filter(old_enough) {
            return Some(Some(live));
        }
        let state = self.state.read();
        match state.memtable.next_change(page, version) {
            Some(by) => cache.superseded(state.cache_generation, page, by).filter(old_enough).map(Some),
            None => {
                let absent = page.0 > state.head.shape.page_count || state.free.contains(page.0);
                (absent && state.is_quiet_since(version)).then_some(None)
            }
        }
    }

    /// A page as of a version. `None` if it is free or past the end.
    pub async fn read(&self, page: PageNo, version: Version) -> Result<Option<Stored>, Error> {
        Ok(self.read_many(&[page], version).await?.pop().flatten())
    }

    /// Many pages as of one version, in about the time of one.
    pub async fn read_many(&self, pages: &[PageNo], version: Version) -> Result<Vec<Option<Stored>>, Error> {
        let cached: Vec<_> = pages.iter().map(|page| self.cached(*page, version)).collect();
        let mut missing: Vec<_> =
            pages.iter().zip(&cached).filter(|(_, hit)| hit.is_none()).map(|(page, _)| *page).collect();
        if missing.is_empty() {
            return Ok(cached.into_iter().flatten().collect());
        }
        missing.sort_unstable();
        missing.dedup();
        let built = Box::pin(self.load(missing, version)).await?;
        for (page, built) in &built {
            let state = self.state.read();
            if state.is_quiet_since(version) && state.memtable.next_change(*page, version).is_none() {
                self.archive.pages.set_live(state.cache_generation, *page, built.clone());
            }
        }
        let find = |page| {
            built.binary_search_by_key(page, |(page, _)| *page).ok().map(|at| built[at].1.stored.clone())
        };
        Ok(pages.iter().zip(cached).map(|(page, hit)| hit.unwrap_or_else(|| find(page))).collect())
    }

    /// As [`build`](Self::build), from wherever is quickest. It leaves the page cache alone.
    pub(crate) async fn peek_many(
        &self,
        mut pages: Vec<PageNo>,
        version: Version,
    ) -> Result<Vec<(PageNo, Built)>, Error> {
        let PublishedHead { head, cache_generation, .. } = **self.published.load();
        let live =
            |page| self.archive.pages.peek_live(cache_generation, page).filter(|_| version <= head.version);
        let mut found = Vec::new();
        pages.retain(|page| {
            live(*page).filter(|it| it.stored.written <= version).map(|it| found.push((*page, it))).is_none()
        });
        found.extend(Box::pin(self.load(pages, version)).await?);
        found.sort_unstable_by_key(|(page, _)| *page);
        Ok(found)
    }

    /// As [`build`](Self::build), from the file of the present as far as that can give them.
    async fn load(&self, mut pages: Vec<PageNo>, version: Version) -> Result<Vec<(PageNo, Built)>, Error> {
        let generation = self.published.load().cache_generation;
        let mut found = Present::read(self, &pages, version).await;
        pages.retain(|page| found.binary_search_by_key(page, |(page, _)| *page).is_err());
        if !pages.is_empty() {
            let built = self.build(&self.archive.packs, &pages, version).await?;
            Present::note_miss(self, &built, version, generation);
            found.extend(built);
            found.sort_unstable_by_key(|(page, _)| *page);
        }
        Ok(found)
    }

    /// The pages of a commit, above a length, that are not free.
    pub(crate) async fn used_above(&self, page_count: u32, commit: &Commit) -> Result<PageSet, Error> {
        let pages = pages_above(page_count, commit.shape.page_count);
        Ok(if pages.is_empty() { pages } else { pages - &*self.free_pages(commit.version).await? })
    }

    /// Both hashes of some of a commit's pages, which are in rising order. It leaves the page cache alone.
    pub(crate) async fn hash(
        &self,
        packs: &Packs,
        pages: impl Iterator<Item = u32>,
        commit: &Commit,
    ) -> Result<(Checksum, ContentHash), Error> {
        let (mut checksum, mut content) = (Checksum::default(), ContentHash::default());
        let (mut pages, size) = (pages.map(PageNo).peekable(), BATCH_BYTES / commit.shape.page_size.bytes());
        while pages.peek().is_some() {
            let batch: Vec<_> = pages.by_ref().take(size).collect();
            let built = self.build(packs, &batch, commit.version).await?;
            built.iter().for_each(|(page, built)| checksum.toggle(*page, &built.stored.page));
            let built = built.into_iter().map(|(page, built)| (page, built.stored.page));
            content.add(&offload(|| built.collect()).await?);
        }
        Ok((checksum, content))
    }

    /// Those that have content, of distinct pages in rising order.
    pub(crate) async fn build(
        &self,
        packs: &Packs,
        pages: &[PageNo],
        version: Version,
    ) -> Result<Vec<(PageNo, Built)>, Error> {
        let shape = self.commit(version).await?.shape;
        let mut chains = self.chains(packs, pages, version, shape.page_count).await;
        // A free page needs nothing from a layer that is damaged.
        if let Err(Error::Damaged(_)) = chains
            && let Ok(free) = Box::pin(self.free_pages(version)).await
            && pages.iter().any(|page| free.contains(page.0))
        {
            let used: Vec<_> = pages.iter().copied().filter(|page| !free.contains(page.0)).collect();
            chains = Box::pin(self.chains(packs, &used, version, shape.page_count)).await;
        }
        let chains = chains?;
        let mut pages = Vec::with_capacity(chains.len());
        for (page, chain) in chains {
            pages.extend(chain.build()?.map(|built| (page, built)));
            tokio::task::consume_budget().await;
        }
        Ok(pages)
    }

    /// The last few contents that a page had up to a version, oldest first and with none left out between them.
    /// They take about as long to read as the last alone. There are none unless it is in use at that version.
    pub async fn page_history(
        &self,
        page: PageNo,
        version: Version,
        most_bytes: usize,
    ) -> Result<Vec<Stored>, Error> {
        // A page that was cut off the file still has its last content in the layers.
        let page_count = self.commit_up_to(version).await?.map_or(0, |commit| commit.shape.page_count);
        let chain = self.chains(&self.archive.packs, &[page], version, page_count).await?.pop();
        let mut contents = VecDeque::new();
        chain.unwrap_or((page, Chain::default())).1.replay(|stored| {
            if !contents.is_empty() && contents.len() * stored.page.len() >= most_bytes {
                contents.pop_front();
            }
            contents.push_back(stored.clone());
        })?;
        Ok(contents.into())
    }

    pub(crate) async fn chains(
        &self,
        packs: &Packs,
        pages: &[PageNo],
        version: Version,
        page_count: u32,
    ) -> Result<Vec<(PageNo, Chain)>, Error> {
        self.reread(|| async {
            let (manifest, with_staged, around_staged, chains) = {
                let state = self.state.read();
                // Copying the list of layers would make each read cost more as the history grows.
                let with_staged = state.staged_layers().next().map(|_| state.layers());
                let chains = state.has(version).then(|| state.chains(pages, version, page_count));
                let around = |(place, (page, _)): (usize, &(PageNo, Chain))| {
                    Some((
                        place,
                        state.memtable.chain_around_staged(*page, version, state.manifest.folded.version)?,
                    ))
                };
                let among = chains.iter().filter(|_| with_staged.is_some()).flatten();
                let around_staged = Vec::from_iter(among.enumerate().filter_map(around));
                (state.manifest.clone(), with_staged, around_staged, chains)
            };
            let Some(mut chains) = chains else {
                manifest.pinned.commit(version).ok_or_else(|| self.no_such_version(version))?;
                let in_file =
                    Vec::from_iter(pages.iter().copied().filter(|page| (1..=page_count).contains(&page.0)));
                return Box::pin(manifest.pinned_chains(packs, in_file.into_iter(), version)).await;
            };
            packs.complete(with_staged.as_ref().unwrap_or(&manifest.layers), version, &mut chains).await?;
            around_staged.into_iter().for_each(|(place, chain)| chains[place].1.interleave(chain));
            Ok(chains)
        })
        .await
    }
}

impl State {
    /// The manifest's layers and those that are staged in the memtable, oldest first.
    pub fn layers(&self) -> Vec<Layer> {
        self.manifest.layers.iter().chain(self.staged_layers()).cloned().collect()
    }

    fn staged_layers(&self) -> impl Iterator<Item = &Layer> {
        let unfolded = self.memtable.segments_after(self.manifest.folded.version);
        unfolded.filter_map(|segment| segment.staged.as_ref()).map(|staged| &staged.layer)
    }

    /// What the memtable has of those of `pages` that are inside the file, which has this length at `version`.
    pub fn chains(&self, pages: &[PageNo], version: Version, page_count: u32) -> Vec<(PageNo, Chain)> {
        let in_file = pages.iter().filter(|page| (1..=page_count).contains(&page.0));
        in_file
            .map(|page| (*page, self.memtable.chain(*page, version, self.manifest.folded.version)))
            .collect()
    }

    /// Whether the memtable has a revision for every change to a page since `version`. A follower's head can go back
    /// when it starts again from a new manifest.
    pub fn is_quiet_since(&self, version: Version) -> bool {
        self.memtable.covers(version) && (self.reshaped..=self.head.version).contains(&version)
    }
}
