//! Fold: rewriting the memtable as layers, so that the log can be trimmed.

use std::time::Duration;

use pagefold_format::{PageNo, PageSet, Version};
use tokio::time::Instant;

use crate::images::{Images, Source, WithImages};
use crate::jobs::Delegator;
use crate::layer::{Kind, Layer, LayerWriter};
use crate::memtable::Segment;
use crate::offload::offload;
use crate::revision::Revision;
use crate::{Commit, Error, History, Versions};

/// Reading the pages for fresh images may hold up a fold for this long.
const TIME_FOR_IMAGES: Duration = Duration::from_secs(4);
const A_WHILE: Duration = Duration::from_secs(4);
/// Such a segment may use the reserve for collection, so that a database on a full disk can be dropped.
const SMALL_SEGMENT: u64 = 2 << 20;

impl History {
    /// Moves every commit so far from the commit store to the pack store.
    pub async fn fold(&self) -> Result<(), Error> {
        let _hurry = self.maintenance.hurry();
        self.fold_through(self.head().version).await?;
        self.pack_inline().await
    }

    pub(crate) async fn fold_through(&self, version: Version) -> Result<(), Error> {
        let _hurry = self.maintenance.hurry();
        self.fold_segments(version, false, None).await
    }

    /// Folds as much as it can in a few seconds, so that a checkpoint of that need not wait for the rest. If it `may_inline`, a
    /// small layer stays in the manifest.
    pub(crate) async fn fold_for_a_while(&self, may_inline: bool) -> Result<(), Error> {
        self.fold_segments(self.head().version, may_inline, Some(Instant::now() + A_WHILE)).await
    }

    async fn fold_segments(
        &self,
        version: Version,
        may_inline: bool,
        deadline: Option<Instant>,
    ) -> Result<(), Error> {
        self.proofs().start_chain_if_small().await?;
        let _folding = self.maintenance.folding.lock().await;
        loop {
            drop(self.settled().await?);
            let folded = self.manifest().folded.version;
            if folded >= version {
                return Ok(());
            }
            self.checkpoints().list_checkpoints().await?;
            self.whereabouts().find_room().await?;
            // Sealing as late as possible keeps an outage from leaving a small segment for each attempt.
            let end = {
                let mut state = self.versions.state.write();
                if state.memtable.sealed_after(folded).is_none() {
                    state.memtable.seal();
                }
                // A batch may be half appended, and nothing is folded that readers have yet to be shown.
                self.versions.publish(&state);
                let segment =
                    state.memtable.sealed_after(folded).expect("what is not folded is in the memtable");
                segment.last().expect("no segment is empty").version
            };
            let anchor = Box::pin(self.proofs().anchor_for_fold(end, deadline)).await?;
            let segment =
                self.versions.state.read().memtable.sealed_after(folded).expect("it has been sealed");
            let (first, last) =
                (segment.commits[0].commit, segment.commits[segment.commits.len() - 1].commit);
            let is_inline = may_inline && segment.staged.is_none() && self.may_inline(segment.weight);
            let mut layer = Box::pin(self.write_layer(&segment, &last, is_inline)).await?;
            layer.date(&first, &last);
            self.announce(&layer).await;
            self.publish(|manifest| {
                manifest.layers.extend(segment.staged.as_ref().map(|staged| staged.layer.clone()));
                manifest.layers.push(layer);
                (manifest.folded, manifest.anchor) = (last, anchor);
            })
            .await?;
            self.forget_memtable_through(folded).await?;
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Ok(());
            }
        }
    }

    /// A segment's layer. It gets fresh images if they can be had quickly, since commits depend on the fold.
    async fn write_layer(&self, segment: &Segment, last: &Commit, is_inline: bool) -> Result<Layer, Error> {
        if segment.weight > SMALL_SEGMENT {
            self.whereabouts().require_room(segment.weight)?;
        }
        let open = if is_inline { PageSet::new() } else { segment.open_pages() };
        let has_images = !open.is_empty()
            && self.merger().affords_images(open.len() * last.shape.page_size.bytes() as u64);
        if let Some(delegator) = Delegator::holding_up_folds(self).filter(|_| !is_inline)
            && let Some(layer) = delegator.fold(segment, has_images).await
        {
            return Ok(layer);
        }
        let _permit = self.archive.cell(self.whereabouts().cell()).folds.acquire().await;
        let write = |images| Box::pin(self.versions.write_segment(LayerWriter::new(self), segment, images));
        if has_images {
            match tokio::time::timeout(TIME_FOR_IMAGES, write(Images::Fresh(open, last.version))).await {
                Ok(Ok(writer)) => return Ok(writer.finish(Kind::Changes).await?.0),
                _ => self.merger().note_left_open(),
            }
        }
        Ok(write(Images::None).await?.finish_or_inline(Kind::Changes, is_inline).await?.0)
    }

    /// Frees the memory of commits that are folded.
    pub(crate) async fn forget_memtable_through(&self, version: Version) -> Result<(), Error> {
        let segments = {
            let mut state = self.versions.state.write();
            let segments = state.memtable.drain_through(version);
            self.versions.publish(&state);
            segments
        };
        if !segments.is_empty() {
            // That takes milliseconds, for which commits should not wait.
            offload(move || drop(segments)).await?;
        }
        Ok(())
    }
}

impl Versions {
    /// Gives a writer all of a segment.
    pub(crate) async fn write_segment(
        &self,
        mut writer: LayerWriter,
        segment: &Segment,
        images: Images,
    ) -> Result<LayerWriter, Error> {
        let mut pages: Vec<_> = segment.pages.iter().collect();
        pages.sort_unstable_by_key(|(page, _)| **page);
        let mut out = WithImages::new(&mut writer, images, Source::Versions(self));
        let first = segment.commits[0].commit.version;
        let mut hidden = self.stored_among(&segment.unwritten).await?.into_iter().map(PageNo).peekable();
        for (page, revisions) in pages {
            while let Some(hidden) = hidden.next_if(|hidden| hidden <= page) {
                out.push((hidden, first), &Revision::Free, None).await?;
            }
            for (version, revision) in revisions {
                out.push((*page, *version), revision, None).await?;
            }
        }
        for hidden in hidden {
            out.push((hidden, first), &Revision::Free, None).await?;
        }
        out.finish().await?;
        writer.push_commits(&segment.free, &segment.commits).await?;
        Ok(writer)
    }

    /// Those of `pages` that have a revision in some layer. The others read as free without one.
    async fn stored_among(&self, pages: &PageSet) -> Result<PageSet, Error> {
        if pages.is_empty() {
            return Ok(PageSet::new());
        }
        self.reread(|| async {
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
}
