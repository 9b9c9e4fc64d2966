//! Rebuilding a damaged layer from another checkpoint, which has the same page versions in other layers.
//!
//! The same revisions and commits are always written as the same bytes. So the layer is written again, as the merge or
//! the collection wrote it, and is used only if it has the hash that the manifest has for it. Nothing else is trusted.

use std::sync::Arc;

use pagefold_format::{PageSet, Version};
use pagefold_store::PackStore;

use super::salvage::unless_damaged;
use super::{Checkpoint, Damage, Supply};
use crate::Error;
use crate::collect::{base_commit, write_by_scan};
use crate::layer::{Checker, CommitBlock, Kind, Layer, LayerWriter, Packs, Scan};
use crate::read::VERIFY_CACHE_BYTES;
use crate::record::CommitMetadata;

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

    /// Writes those of their commits that are `wanted` and can be read, each as `rewrite` makes it.
    async fn write_commits(
        &self,
        writer: &mut LayerWriter,
        wanted: impl Fn(Version) -> bool,
        rewrite: impl Fn(CommitMetadata, &mut PageSet) -> CommitMetadata,
    ) -> Result<(), Error> {
        for layer in self.layers {
            let root = unless_damaged(self.packs.root(layer).await)?.unwrap_or_default();
            for (.., extent) in &root.commits {
                let block = unless_damaged(self.packs.block::<CommitBlock>(layer.id, *extent).await)?;
                let block = block.unwrap_or_default();
                let mut free = block.free.clone();
                for each in block.commits.iter().filter(|each| each.commit.version <= layer.last) {
                    if wanted(each.commit.version) {
                        let rewritten = rewrite(each.clone(), &mut free);
                        writer.push_commits(&free, std::slice::from_ref(&rewritten)).await?;
                        rewritten.flipped.flip_in(&mut free);
                    } else {
                        each.flipped.flip_in(&mut free);
                    }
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
        let [ours, theirs, written] = [&store, &other_store, &scratch]
            .map(|it| Arc::new(Packs::new(it.clone(), None, VERIFY_CACHE_BYTES)));
        let damaged = Layers { packs: &ours, layers: std::slice::from_ref(layer) };
        for layers in other.layers_with_versions_of(layer) {
            let mut writer = LayerWriter::apart(written.clone(), layer.id);
            let from = Layers { packs: &theirs, layers: &layers };
            let write = match layer.kind {
                Kind::Base => write_base(&mut writer, layer, from).await,
                Kind::Changes | Kind::Staged => write_changes(&mut writer, damaged, from).await,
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

    /// The runs of its layers that `layer` may have been made of. There are several if it begins or ends at a staged
    /// commit, since it may have either half of that.
    fn layers_with_versions_of(&self, layer: &Layer) -> Vec<Vec<Layer>> {
        let mut all: Vec<_> =
            self.manifest.layers.iter().filter(|it| it.first <= layer.last).cloned().collect();
        all.iter_mut().for_each(|it| it.last = it.last.min(layer.last));
        if layer.kind == Kind::Base {
            return vec![all];
        }
        all.retain(|it| it.kind != Kind::Base && it.last >= layer.first);
        let is_parted = |pair: &[Layer]| pair[0].last == pair[1].first;
        let starts = 0..=usize::from(all.windows(2).next().is_some_and(is_parted));
        let cuts = 0..=usize::from(all.windows(2).next_back().is_some_and(is_parted));
        let ranges = starts.flat_map(|start| cuts.clone().map(move |cut| (start, cut)));
        ranges.map(|(start, cut)| all[start..all.len() - cut].to_vec()).filter(|it| !it.is_empty()).collect()
    }
}

/// Takes each version from `from` if that has it, and otherwise from what can still be read of the `damaged` layer.
async fn write_changes(writer: &mut LayerWriter, damaged: Layers<'_>, from: Layers<'_>) -> Result<(), Error> {
    let is_theirs = |version| damaged.have(version) && from.have(version);
    let mut theirs = Scan::around_damage(from.packs, from.layers).await?;
    let mut ours = Scan::around_damage(damaged.packs, damaged.layers).await?;
    let (mut their_next, mut our_next) = (theirs.next().await?, ours.next().await?);
    loop {
        let takes_theirs =
            their_next.as_ref().is_some_and(|it| our_next.as_ref().is_none_or(|our| it.0 <= our.0));
        let (scan, next) =
            if takes_theirs { (&mut theirs, &mut their_next) } else { (&mut ours, &mut our_next) };
        let Some((key, revision)) = std::mem::replace(next, scan.next().await?) else { break };
        if is_theirs(key.1) == takes_theirs {
            writer.push(key, &revision).await?;
        }
    }
    let first = from.layers[0].first;
    damaged.write_commits(writer, |version| version < first, |it, _| it).await?;
    from.write_commits(writer, is_theirs, |it, _| it).await?;
    damaged.write_commits(writer, |version| version >= first && !is_theirs(version), |it, _| it).await
}

async fn write_base(writer: &mut LayerWriter, base: &Layer, from: Layers<'_>) -> Result<(), Error> {
    let Some(last) = from.layers.last() else { return Ok(()) };
    let commit = Checker::commit(&*from.packs.store, last, base.last).await?;
    write_by_scan(from.packs, writer, from.layers, &commit).await?;
    let as_base = |it: CommitMetadata, free: &mut PageSet| {
        it.flipped.flip_in(free);
        base_commit(it.summary())
    };
    Layers { layers: std::slice::from_ref(last), ..from }
        .write_commits(writer, |it| it == base.last, as_base)
        .await
}
