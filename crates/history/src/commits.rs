//! Questions about commits: which, when, and what they touched.

use std::ops::RangeInclusive;
use std::sync::Arc;

use pagefold_format::{CommitId, PageSet, Timestamp, Version, pages_above};

use crate::layer::{CommitBlock, Kind, Layer, Packs};
use crate::manifest::Manifest;
use crate::record::CommitMetadata;
use crate::{Commit, Error, Summary, Versions};

/// Past this many commits in one layer, `changed` answers with all that the layer changed.
const MOST_COMMITS_TO_LIST: u64 = 500_000;

impl Versions {
    /// The commit that made a version.
    pub async fn commit(&self, version: Version) -> Result<Commit, Error> {
        let commit = self.commit_up_to(version).await?;
        let commit = commit.filter(|commit| commit.version == version);
        commit.or_else(|| self.manifest().pinned.commit(version)).ok_or_else(|| self.no_such_version(version))
    }

    /// The last kept commit that is no later than a version.
    pub async fn commit_up_to(&self, version: Version) -> Result<Option<Commit>, Error> {
        self.last_commit(|each, _| each <= version).await
    }

    /// All that is kept of the commit that made a version, apart from its pages.
    pub async fn summary(&self, version: Version) -> Result<Summary, Error> {
        match self.commits(version..=version).await?.pop() {
            Some(summary) => Ok(summary),
            None => Ok(Summary { commit: self.commit(version).await?, ..Summary::default() }),
        }
    }

    /// The last kept commit at or before a time, if there is one. Unlike [`version_at`](crate::Times::version_at) this
    /// writes nothing, and so its answer about the present may change.
    pub async fn commit_before(&self, time: Timestamp) -> Result<Option<Commit>, Error> {
        self.last_commit(|_, at| at <= time).await
    }

    /// Those of the commits that are still kept, oldest first.
    pub async fn commits(&self, versions: RangeInclusive<Version>) -> Result<Vec<Summary>, Error> {
        let (from, to) = (Version(versions.start().0.saturating_sub(1)), *versions.end());
        self.reread(|| async {
            let (mut older, mut newer) = (Vec::new(), Vec::new());
            let (manifest, to) = self.visit_memtable(from, to, |each| newer.push(each.summary()));
            let from = from.max(Version(manifest.gc_horizon.version.0.saturating_sub(1)));
            for layer in &manifest.layers {
                visit_layer(&self.archive.packs, layer, from, to, |each| older.push(each.summary())).await?;
            }
            older.append(&mut newer);
            Ok(older)
        })
        .await
    }

    /// The commit with this id, if it came after `after`. `OutOfRange` if that can no longer be known.
    pub async fn find(&self, id: CommitId, after: Version) -> Result<Option<Commit>, Error> {
        self.reread(|| async {
            let mut found = None;
            let mut check = |each: &CommitMetadata| {
                if each.commit.id == id {
                    found = Some(each.commit);
                }
            };
            let (manifest, to) = self.visit_memtable(after, Version(u64::MAX), &mut check);
            for layer in &manifest.layers {
                visit_layer(&self.archive.packs, layer, after, to, &mut check).await?;
            }
            if found.is_none() && after < manifest.gc_horizon.version {
                Err(self.no_such_version(after))
            } else {
                Ok(found)
            }
        })
        .await
    }

    /// Whether [`changed_lately`](Self::changed_lately) has an answer.
    pub fn has_changes_after(&self, version: Version) -> bool {
        self.published.load().memtable_start <= version
    }

    /// What [`changed`](Self::changed) would say, exactly, if that takes no I/O.
    pub fn changed_lately(&self, from: Version, to: Version) -> Option<PageSet> {
        let state = self.state.read();
        state.memtable.covers(from).then(|| {
            let mut pages = PageSet::new();
            state.memtable.commits(from, to).for_each(|each| each.touched.add_to(&mut pages));
            pages
        })
    }

    /// At least the pages written, freed or dropped after `from`, up to `to`. `None` if `from` has been
    /// collected.
    pub async fn changed(&self, from: Version, to: Version) -> Result<Option<PageSet>, Error> {
        if let Some(pages) = self.changed_lately(from, to) {
            return Ok(Some(pages));
        }
        self.reread(|| async {
            let mut pages = PageSet::new();
            let (manifest, to) = self.visit_memtable(from, to, |each| each.touched.add_to(&mut pages));
            if from < manifest.gc_horizon.version {
                let Some(block) = manifest.pinned.block(&self.archive.packs, from).await? else {
                    return Ok(None);
                };
                block.commits.iter().for_each(|each| each.touched.add_to(&mut pages));
            }
            let from = from.max(manifest.gc_horizon.version);
            for layer in manifest
                .layers
                .iter()
                .filter(|layer| layer.has_commits() && layer.last > from && layer.first <= to)
            {
                if layer.kind == Kind::Base && from < layer.first {
                    // A backup has put older layers under it, and no commit lists the pages that were dropped between.
                    let before = self.commit_up_to(from).await?;
                    pages |= pages_above(0, before.map_or(0, |commit| commit.shape.page_count));
                }
                let overlap = to.min(layer.last).0 - from.max(layer.first).0.min(to.0);
                if (from < layer.first && layer.last <= to) || overlap > MOST_COMMITS_TO_LIST {
                    pages |= &self.archive.packs.root(layer).await?.touched;
                } else {
                    visit_layer(&self.archive.packs, layer, from, to, |each| each.touched.add_to(&mut pages))
                        .await?;
                }
            }
            Ok(Some(pages))
        })
        .await
    }

    /// The free pages of a version. At or near the head this takes no I/O.
    pub async fn free_pages(&self, version: Version) -> Result<Arc<PageSet>, Error> {
        self.reread(|| async {
            let (manifest, is_kept) = {
                let state = self.state.read();
                if state.has(version) && state.memtable.covers(version) {
                    let mut free = state.free.clone();
                    for each in state
                        .memtable
                        .commits(version, state.head.version)
                        .filter(|each| !each.flipped.is_empty())
                    {
                        each.flipped.flip_in(Arc::make_mut(&mut free));
                    }
                    return Ok(free);
                }
                (state.manifest.clone(), state.has(version))
            };
            if !is_kept {
                let block = manifest.pinned.block(&self.archive.packs, version).await?;
                return Ok(Arc::new(block.ok_or_else(|| self.no_such_version(version))?.free.clone()));
            }
            Ok(Arc::new(free_in_layers(&self.archive.packs, &manifest, version).await?))
        })
        .await
    }

    /// The last commit that is `early`, which must hold for all commits up to some point and for no others.
    /// `None` if that commit is not kept.
    pub(crate) async fn last_commit(
        &self,
        early: impl Fn(Version, Timestamp) -> bool,
    ) -> Result<Option<Commit>, Error> {
        let is_early = |commit: &Commit| early(commit.version, commit.time);
        self.reread(|| async {
            let manifest = {
                let state = self.state.read();
                if let Some(commit) = state.memtable.last_commit(is_early) {
                    return Ok(Some(commit).filter(|commit| state.has(commit.version)));
                }
                state.manifest.clone()
            };
            if is_early(&manifest.folded) {
                return Ok(Some(manifest.folded));
            }
            // Times rise by at least a microsecond, so this spares a read when the GC horizon itself is asked for.
            let gc_horizon = Some(manifest.gc_horizon).filter(is_early);
            if !early(manifest.gc_horizon.version.next(), Timestamp(manifest.gc_horizon.time.0 + 1)) {
                return Ok(gc_horizon);
            }
            let Some((block, count)) = block_with_last(&self.archive.packs, &manifest, &early).await? else {
                return Ok(gc_horizon);
            };
            Ok(block.commits[..count].last().map(|each| each.commit))
        })
        .await
    }

    /// Shows `visit` the memtable's commits after `from`, up to `to`. Returns where the others are, and the
    /// last of them to look at.
    fn visit_memtable(
        &self,
        from: Version,
        to: Version,
        visit: impl FnMut(&CommitMetadata),
    ) -> (Arc<Manifest>, Version) {
        let state = self.state.read();
        let in_layers = state.memtable.start().max(state.manifest.gc_horizon.version);
        state.memtable.commits(from.max(in_layers), to).for_each(visit);
        (state.manifest.clone(), to.min(in_layers))
    }
}

/// The free pages of a version that has been folded.
pub(crate) async fn free_in_layers(
    packs: &Packs,
    manifest: &Manifest,
    version: Version,
) -> Result<PageSet, Error> {
    let Some((block, count)) = block_with_last(packs, manifest, &|each, _| each <= version).await? else {
        return Ok(PageSet::new());
    };
    let mut free = block.free.clone();
    block.commits[..count].iter().for_each(|each| each.flipped.flip_in(&mut free));
    Ok(free)
}

/// The block with the last folded commit that is `early`, and how many of its commits are.
pub(crate) async fn block_with_last(
    packs: &Packs,
    manifest: &Manifest,
    early: &impl Fn(Version, Timestamp) -> bool,
) -> Result<Option<(Arc<CommitBlock>, usize)>, Error> {
    let Some(layer) = manifest.layers.iter().rfind(|layer| early(layer.first, layer.first_time)) else {
        return Ok(None);
    };
    let early = |version, time| version <= layer.last && early(version, time);
    let root = packs.root(layer).await?;
    let Some((.., extent)) = root.commits[..root.commits.partition_point(|(v, t, _)| early(*v, *t))].last()
    else {
        return Err(Error::Damaged(format!("the layer {} lacks its first commit", layer.id)));
    };
    let block: Arc<CommitBlock> = packs.block(layer, *extent).await?;
    let count = block.commits.partition_point(|each| early(each.commit.version, each.commit.time));
    Ok(Some((block, count)))
}

/// Shows `visit` a layer's commits after `from`, up to `to`.
pub(crate) async fn visit_layer(
    packs: &Packs,
    layer: &Layer,
    from: Version,
    to: Version,
    mut visit: impl FnMut(&CommitMetadata),
) -> Result<(), Error> {
    let to = to.min(layer.last);
    if from >= to || layer.first > to || !layer.has_commits() {
        return Ok(());
    }
    let root = packs.root(layer).await?;
    let start = root.commits.partition_point(|(first, ..)| *first <= from.next()).saturating_sub(1);
    for (first, _, extent) in &root.commits[start..] {
        if *first > to {
            break;
        }
        let block: Arc<CommitBlock> = packs.block(layer, *extent).await?;
        block
            .commits
            .iter()
            .filter(|each| (from.next()..=to).contains(&each.commit.version))
            .for_each(&mut visit);
        // Cached blocks never make this wait, and a window can hold billions of commits.
        tokio::task::yield_now().await;
    }
    Ok(())
}
