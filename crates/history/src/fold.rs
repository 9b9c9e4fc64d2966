//! Fold: rewriting the memtable as layers, so that the log can be trimmed.

use pagefold_format::{PageNo, PageSet, Version};

use crate::layer::{Kind, Layer, LayerWriter};
use crate::memtable::Segment;
use crate::offload::offload;
use crate::revision::Revision;
use crate::{Error, History};

impl History {
    /// Moves every commit so far from the commit store to the pack store.
    pub async fn fold(&self) -> Result<(), Error> {
        self.fold_through(self.head().version).await
    }

    pub(crate) async fn fold_through(&self, version: Version) -> Result<(), Error> {
        self.start_chain_if_small().await?;
        let _folding = self.maintenance.folding.lock().await;
        loop {
            drop(self.settled().await?);
            let folded = self.manifest().folded.version;
            if folded >= version {
                return Ok(());
            }
            self.list_checkpoints().await?;
            // Sealing as late as possible keeps an outage from leaving a small segment for each attempt.
            let segment = {
                let mut state = self.versions.state.write();
                if state.memtable.sealed_after(folded).is_none() {
                    state.memtable.seal();
                }
                state.memtable.sealed_after(folded).expect("what is not folded is in the memtable")
            };
            let (first, last) =
                (segment.commits[0].commit, segment.commits[segment.commits.len() - 1].commit);
            let anchor = self.anchor_for_fold(last.version).await?;
            let permit = self.archive.cell(self.id).folds.acquire().await;
            let mut layer = self.write_segment(&segment).await?;
            drop(permit);
            layer.date(&first, &last);
            self.announce(&layer).await;
            self.publish(|manifest| {
                manifest.layers.extend(segment.staged.as_ref().map(|staged| staged.layer.clone()));
                manifest.layers.push(layer);
                (manifest.folded, manifest.anchor) = (last, anchor);
            })
            .await?;
            self.forget_memtable_through(folded).await?;
        }
    }

    async fn write_segment(&self, segment: &Segment) -> Result<Layer, Error> {
        let mut pages: Vec<_> = segment.pages.iter().collect();
        pages.sort_unstable_by_key(|(page, _)| **page);
        let mut writer = LayerWriter::new(self);
        let first = segment.commits[0].commit.version;
        let mut hidden = self.stored_among(&segment.unwritten).await?.into_iter().map(PageNo).peekable();
        for (page, revisions) in pages {
            while let Some(hidden) = hidden.next_if(|hidden| hidden <= page) {
                writer.push((hidden, first), &Revision::Free).await?;
            }
            for (version, revision) in revisions {
                writer.push((*page, *version), revision).await?;
            }
        }
        for hidden in hidden {
            writer.push((hidden, first), &Revision::Free).await?;
        }
        writer.push_commits(&segment.free, &segment.commits).await?;
        Ok(writer.finish(Kind::Changes).await?.0)
    }

    /// Those of `pages` that have a revision in some layer. The others read as free without one.
    async fn stored_among(&self, pages: &PageSet) -> Result<PageSet, Error> {
        if pages.is_empty() {
            return Ok(PageSet::new());
        }
        self.versions
            .reread(|| async {
                let mut stored = PageSet::new();
                let manifest = self.manifest();
                if manifest.damaged_layers().next().is_some() {
                    return Ok(pages.clone());
                }
                for layer in &manifest.layers {
                    stored |= &self.archive.packs.root(layer).await?.pages & pages;
                }
                Ok(stored)
            })
            .await
    }

    /// Frees the memory of commits that are folded.
    pub(crate) async fn forget_memtable_through(&self, version: Version) -> Result<(), Error> {
        let segments = self.versions.state.write().memtable.drain_through(version);
        if !segments.is_empty() {
            // That takes milliseconds, for which commits should not wait.
            offload(move || drop(segments)).await?;
        }
        Ok(())
    }
}
