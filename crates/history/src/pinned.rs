//! The versions that readers still have open after collection has passed them.
//!
//! Such a version shares its unchanged pages with the base, which has each image under the version that wrote it. When
//! collection drops a page version that a pin can see, it puts it in a *pinned* layer: the image, and then a free at the
//! version that replaced it. So a reader keeps at most its own version, however long it stays.
//!
//! The manifest lists those layers, since readers outlive owners. Forks and checkpoints leave them out.

use pagefold_format::{PageNo, PageSet, Version};
use serde::{Deserialize, Serialize};

use crate::Collector;
use crate::layer::{CommitBlock, Kind, Layer, LayerWriter, Packs, Scan};
use crate::manifest::Manifest;
use crate::record::{CommitMetadata, Runs};
use crate::revision::{Chain, Revision};
use crate::{Commit, Error, History};

/// Each step of a collection may add a layer, and they are merged when there are more than this.
const MOST_LAYERS: usize = 24;

/// What a manifest has for the pinned versions before its GC horizon.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Pinned {
    /// Oldest first.
    pub commits: Vec<Commit>,
    /// It has a commit block for each, with its free pages, and those that changed from there to the GC horizon.
    index: Option<Layer>,
    /// In the order of their writing, which is also that of each page's versions.
    pub pages: Vec<Layer>,
}

impl Pinned {
    pub fn commit(&self, version: Version) -> Option<Commit> {
        self.commits.iter().find(|commit| commit.version == version).copied()
    }

    pub fn layers(&self) -> impl Iterator<Item = &Layer> {
        self.index.iter().chain(&self.pages)
    }

    pub fn layers_mut(&mut self) -> impl Iterator<Item = &mut Layer> {
        self.index.iter_mut().chain(&mut self.pages)
    }

    /// The block of one of these versions.
    pub async fn block(
        &self,
        packs: &Packs,
        version: Version,
    ) -> Result<Option<std::sync::Arc<CommitBlock>>, Error> {
        let Some(index) = self.commit(version).and(self.index.as_ref()) else { return Ok(None) };
        let root = packs.root(index).await?;
        let Some((.., extent)) = root.commits.iter().find(|(first, ..)| *first == version) else {
            return Err(Error::Damaged(format!("the layer {} lacks version {version}", index.id)));
        };
        packs.block(index, *extent).await.map(Some)
    }
}

impl Manifest {
    /// The chains of distinct pages, in rising order, at one of the pinned versions.
    pub async fn pinned_chains(
        &self,
        packs: &Packs,
        pages: impl Iterator<Item = PageNo>,
        version: Version,
    ) -> Result<Vec<(PageNo, Chain)>, Error> {
        let mut chains: Vec<_> = pages.map(|page| (page, Chain::default())).collect();
        packs.complete(&self.pinned.pages, version, &mut chains).await?;
        // A free there says only that the image before it is of no use.
        chains
            .iter_mut()
            .filter(|(_, chain)| chain.is_free())
            .for_each(|(_, chain)| *chain = Chain::default());
        // Pages that a collection has not reached yet may still have this very version.
        let oldest = |page: PageNo| {
            let bottom = self.layers.iter().find(|layer| layer.cut.pages.contains(&page.0));
            bottom.map_or(version, |layer| layer.first.max(version))
        };
        let ranges: Vec<_> = chains.chunk_by_mut(|a, b| oldest(a.0) == oldest(b.0)).collect();
        for range in ranges {
            packs.complete(&self.layers, oldest(range[0].0), range).await?;
        }
        // A page that was written later, and of which nothing was kept, was free.
        chains.retain(|(_, chain)| chain.newest() <= Some(version));
        Ok(chains)
    }
}

/// Writes the page versions that only pins still need.
pub(crate) struct PinnedWriter {
    commits: Vec<Commit>,
    writer: LayerWriter,
}

impl PinnedWriter {
    pub fn new(history: &History, pinned: &Pinned) -> Option<Self> {
        let commits = pinned.commits.clone();
        (!commits.is_empty()).then(|| Self { commits, writer: LayerWriter::new(history) })
    }

    /// Keeps what some revisions, oldest first, add up to, if a pin sees that before it is `replaced`.
    pub async fn keep(
        &mut self,
        page: PageNo,
        revisions: &[(Version, Revision)],
        replaced: Version,
    ) -> Result<(), Error> {
        let Some((written, _)) = revisions.last() else { return Ok(()) };
        let later = &self.commits[self.commits.partition_point(|it| it.version < *written)..];
        if later.iter().take_while(|it| it.version < replaced).any(|it| page.0 <= it.shape.page_count)
            && let Some(built) = Chain::of(revisions).build()?
        {
            self.writer.push((page, *written), &Revision::Image(built.stored.page)).await?;
            self.writer.push((page, replaced), &Revision::Free).await?;
        }
        Ok(())
    }

    pub fn raw_bytes(&self) -> u64 {
        self.writer.raw_bytes()
    }

    pub async fn finish(self, horizon: &Commit) -> Result<Option<Layer>, Error> {
        if self.raw_bytes() == 0 {
            return Ok(None);
        }
        let (mut layer, _) = self.writer.finish(Kind::Pinned).await?;
        layer.date(&self.commits[0], horizon);
        Ok(Some(layer))
    }
}

impl Collector<'_> {
    /// What the manifest must say of these versions once its GC horizon is `horizon`, apart from the pages yet to be kept.
    pub(crate) async fn describe_pinned(
        self,
        versions: &[Version],
        horizon: Version,
    ) -> Result<Pinned, Error> {
        if versions.is_empty() {
            return Ok(Pinned::default());
        }
        let (mut writer, mut commits) = (LayerWriter::new(self.0), Vec::new());
        for &version in versions {
            let (commit, changed) =
                (self.0.versions.commit(version).await?, self.0.versions.changed(version, horizon).await?);
            let changed: PageSet = changed.ok_or_else(|| self.0.versions.no_such_version(version))?;
            let metadata =
                CommitMetadata { commit, touched: Runs::of(&changed), ..CommitMetadata::default() };
            writer.push_lone_commit(&*self.0.versions.free_pages(version).await?, metadata).await?;
            commits.push(commit);
        }
        let (index, _) = writer.finish(Kind::Pinned).await?;
        Ok(Pinned { commits, index: Some(index), pages: self.0.manifest().pinned.pages.clone() })
    }

    /// Lets go of what readers have left, and merges the rest if that is worthwhile. A `thorough` call leaves nothing that
    /// no pin needs. The caller keeps collection from running.
    pub(crate) async fn tidy_pinned(self, is_thorough: bool) -> Result<(), Error> {
        let manifest = self.0.settled().await.map(|_| self.0.manifest())?;
        let (mut pinned, horizon, before) =
            (manifest.pinned.clone(), manifest.gc_horizon, manifest.pinned.commits.len());
        drop(manifest);
        let open = self.0.versions.pins.only_open_before(horizon.version);
        pinned.commits.retain(|commit| open.contains(&commit.version));
        let has_shrunk = pinned.commits.len() < before && (is_thorough || pinned.commits.len() <= before / 2);
        if !has_shrunk && pinned.pages.len() <= MOST_LAYERS {
            return Ok(());
        }
        let Some(mut writer) = PinnedWriter::new(self.0, &pinned) else {
            return self.0.publish(|manifest| manifest.pinned = Pinned::default()).await;
        };
        if !is_thorough && self.0.whereabouts().room() < pinned.pages.iter().map(|layer| layer.bytes).sum() {
            return Ok(());
        }
        let mut scan = Scan::new(&self.0.archive.packs, &pinned.pages);
        while let Some(((page, written), image)) = scan.next().await?
            && let Some(((_, replaced), _)) = scan.next().await?
        {
            writer.keep(page, &[(written, image)], replaced).await?;
        }
        pinned.pages = Vec::from_iter(writer.finish(&horizon).await?);
        self.0.publish(|manifest| manifest.pinned = pinned).await
    }
}
