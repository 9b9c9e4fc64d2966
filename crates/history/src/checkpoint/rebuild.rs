//! Rebuilding a damaged layer from another checkpoint, which has the same page versions in other layers.
//!
//! The same revisions and commits are always written as the same bytes. So the layer is written again, as the merge or
//! the collection wrote it, and is used only if it has the hash that the manifest has for it. Nothing else is trusted.

use std::sync::Arc;

use pagefold_format::{PageSet, Version, pages_above};
use pagefold_store::PackStore;

use super::{Checkpoint, Damage, Supply};
use crate::collect::flatten::{write_commits, write_pages};
use crate::commits::{block_with_last, free_in_layers};
use crate::error::unless_damaged;
use crate::images::{Images, Source, WithImages};
use crate::layer::{Blocking, Checker, CommitBlock, Kind, Layer, LayerWriter, Packs, Scan, since_base};
use crate::read::VERIFY_CACHE_BYTES;
use crate::{Commit, Error};

/// Some neighbouring layers, and where they are.
#[derive(Clone, Copy)]
struct Layers<'a> {
    packs: &'a Packs,
    layers: &'a [Layer],
}

impl Layers<'_> {
    fn have(&self, version: Version) -> bool {
        self.layers.iter().any(|layer| (layer.first..=layer.last).contains(&version))
    }

    /// Writes those of their commits that are `wanted` and can be read.
    async fn write_commits(
        &self,
        writer: &mut LayerWriter,
        wanted: impl Fn(Version) -> bool,
    ) -> Result<(), Error> {
        for layer in self.layers {
            let root = unless_damaged(self.packs.root(layer).await)?.unwrap_or_default();
            for (.., extent) in &root.commits {
                let block = unless_damaged(self.packs.block::<CommitBlock>(layer, *extent).await)?;
                let block = block.unwrap_or_default();
                let mut free = block.free.clone();
                for each in block.commits.iter().filter(|each| each.commit.version <= layer.last) {
                    if wanted(each.commit.version) {
                        writer.push_commits(&free, std::slice::from_ref(each)).await?;
                    }
                    each.flipped.flip_in(&mut free);
                }
            }
        }
        Ok(())
    }
}

impl Checkpoint {
    /// Makes a layer that is damaged in `store` again, from the versions that `other` has in `other_store`, and says
    /// whether it could. It is written whole to `scratch`, and then to `target_store` under its name in `target`.
    pub async fn rebuild(
        &self,
        store: Arc<dyn PackStore>,
        damage: &Damage,
        (other, other_store): (&Self, Arc<dyn PackStore>),
        scratch: Arc<dyn PackStore>,
        (target, target_store): (&Self, &dyn PackStore),
    ) -> Result<bool, Error> {
        let is_it = |layer: &Layer| layer.fingerprint() == damage.fingerprint;
        let Some(layer) = self.manifest.layers.iter().find(|it| is_it(it)) else { return Ok(false) };
        let layer = &layer.as_written();
        let [ours, theirs, written] = [&store, &other_store, &scratch]
            .map(|it| Arc::new(Packs::new(it.clone(), None, VERIFY_CACHE_BYTES)));
        let damaged = Layers { packs: &ours, layers: std::slice::from_ref(layer) };
        let runs = other.layers_with_versions_of(layer);
        // Nothing says how it was written, so each way is tried.
        let mut ways = vec![(Blocking::Current, false), (Blocking::Wide, false)];
        ways.extend((layer.kind == Kind::Changes).then_some((Blocking::Current, true)));
        ways.sort_by_key(|(_, is_closed)| *is_closed != (layer.shares.fresh > 0));
        for (layers, (blocking, is_closed)) in
            ways.into_iter().flat_map(|way| runs.iter().map(move |it| (it, way)))
        {
            let mut writer = LayerWriter::apart(written.clone(), layer.id, blocking);
            let from = Layers { packs: &theirs, layers };
            let write = match layer.kind {
                Kind::Base | Kind::Part => {
                    write_base(&mut writer, layer, from, self.manifest.gc_horizon).await
                }
                Kind::Changes | Kind::Staged | Kind::Full | Kind::Pinned => {
                    let source = Source::Layers(&theirs, &other.manifest.layers);
                    async {
                        write_changes(
                            &mut writer,
                            damaged,
                            from,
                            other.images_of(layer, from, is_closed).await?,
                            source,
                        )
                        .await
                    }
                    .await
                }
            };
            let is_written = unless_damaged(write)?.is_some();
            let (rebuilt, _) = writer.finish(layer.kind).await?;
            if is_written && (rebuilt.root, rebuilt.bytes) == (layer.root, layer.bytes) {
                let supply = Supply { store: &*scratch, checkpoints: &[self], copied: &|_| () };
                return target.put_back(target_store, damage, supply).await;
            }
        }
        Ok(false)
    }

    /// Makes one damaged layer whole in `store`, and says whether `supply` had the packs for that.
    pub async fn put_back(
        &self,
        store: &dyn PackStore,
        damage: &Damage,
        supply: Supply<'_>,
    ) -> Result<bool, Error> {
        let mut only = self.clone();
        only.manifest.layers.retain(|layer| layer.fingerprint() == damage.fingerprint);
        Ok(only.fill(store, Some(supply), &|_| true).await?.damage.is_empty())
    }

    /// This checkpoint as it is once a layer has been made whole.
    pub fn without(&self, damage: &Damage) -> Self {
        let mut whole = self.clone();
        whole.manifest.extras.damaged.remove(&damage.fingerprint);
        whole
    }

    /// The images that `layer` repeats, as this has them.
    async fn images_of(&self, layer: &Layer, from: Layers<'_>, is_closed: bool) -> Result<Images, Error> {
        if layer.kind == Kind::Full
            && let Some((block, count @ 1..)) =
                block_with_last(from.packs, &self.manifest, &|it, _| it < layer.first).await?
        {
            let before = block.commits[count - 1].commit;
            let free = free_in_layers(from.packs, &self.manifest, before.version).await?;
            return Ok(Images::Carried(pages_above(0, before.shape.page_count) - free, before.version));
        }
        let mut pages = PageSet::new();
        for each in from.layers {
            pages |= &unless_damaged(from.packs.root(each).await)?.unwrap_or_default().pages;
        }
        Ok(if is_closed { Images::Fresh(pages, layer.last) } else { Images::None })
    }

    /// The runs of its layers that `layer` may have been made of. There are several if it begins or ends at a staged
    /// commit, since it may have either half of that.
    fn layers_with_versions_of(&self, layer: &Layer) -> Vec<Vec<Layer>> {
        let mut all: Vec<_> =
            self.manifest.layers.iter().filter(|it| it.first <= layer.last).cloned().collect();
        all.iter_mut().for_each(|it| it.last = it.last.min(layer.last));
        if matches!(layer.kind, Kind::Base | Kind::Part) {
            return vec![all];
        }
        // A base has only the outcome of its first commit.
        all.retain(|it| {
            it.last >= layer.first && (it.first < layer.first || !matches!(it.kind, Kind::Base | Kind::Part))
        });
        let is_parted = |pair: &[Layer]| pair[0].last == pair[1].first;
        let starts = 0..=usize::from(all.windows(2).next().is_some_and(is_parted));
        let cuts = 0..=usize::from(all.windows(2).next_back().is_some_and(is_parted));
        let ranges = starts.flat_map(|start| cuts.clone().map(move |cut| (start, cut)));
        ranges.map(|(start, cut)| all[start..all.len() - cut].to_vec()).filter(|it| !it.is_empty()).collect()
    }
}

/// Takes each version from `from` if that has it, and otherwise from what can still be read of the `damaged` layer.
async fn write_changes(
    writer: &mut LayerWriter,
    damaged: Layers<'_>,
    from: Layers<'_>,
    images: Images,
    source: Source<'_>,
) -> Result<(), Error> {
    let mut pages = WithImages::new(writer, images, source);
    let is_theirs = |version| damaged.have(version) && from.have(version);
    let mut theirs = Scan::around_damage(from.packs, from.layers);
    let mut ours = Scan::around_damage(damaged.packs, damaged.layers);
    let (mut their_next, mut our_next) = (theirs.next().await?, ours.next().await?);
    loop {
        let takes_theirs =
            their_next.as_ref().is_some_and(|it| our_next.as_ref().is_none_or(|our| it.0 <= our.0));
        let (scan, next) =
            if takes_theirs { (&mut theirs, &mut their_next) } else { (&mut ours, &mut our_next) };
        let fresh = scan.take_fresh();
        let Some((key, revision)) = std::mem::replace(next, scan.next().await?) else { break };
        if damaged.have(key.1) && is_theirs(key.1) == takes_theirs {
            pages.push(key, &revision, fresh).await?;
        }
    }
    pages.finish().await?;
    let first = from.layers[0].first;
    damaged.write_commits(writer, |version| version < first).await?;
    from.write_commits(writer, is_theirs).await?;
    damaged.write_commits(writer, |version| version >= first && !is_theirs(version)).await
}

async fn write_base(
    writer: &mut LayerWriter,
    base: &Layer,
    from: Layers<'_>,
    gc_horizon: Commit,
) -> Result<(), Error> {
    let Some(with_first) = from.layers.iter().rfind(|it| it.first <= base.first) else { return Ok(()) };
    // The base of a database that has given up no version has its first commit as it was made.
    let is_whole = gc_horizon.version == Version(0)
        && base.first == Version(1)
        && base.shares.oldest == 0
        && base.first < base.last;
    let horizon = if is_whole {
        gc_horizon
    } else {
        Checker::commit(&*from.packs.store, with_first, base.first).await?
    };
    let layers = since_base(from.layers, horizon.version);
    let scan = Scan::new(from.packs, layers).starting_at(base.cut.pages.start);
    write_pages(scan, writer, &horizon, None, |page, _| page.0 >= base.cut.pages.end).await?;
    if base.kind == Kind::Base {
        write_commits(from.packs, writer, layers, horizon.version).await?;
    }
    Ok(())
}
