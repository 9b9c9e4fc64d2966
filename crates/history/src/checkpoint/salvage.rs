//! Making do with damaged packs.
//!
//! Damaged layers stay in the manifest, where they are marked, and a read that needs their damaged bytes is refused as
//! lost. Only the head must be whole, so a checkpoint is cut back to the newest version that is.

use std::sync::Arc;

use pagefold_format::{PageNo, Timestamp, Version, pages_above};
use pagefold_store::PackStore;

use super::{Checkpoint, Damage};
use crate::commits::free_in_layers;
use crate::error::unless_damaged;
use crate::layer::{CommitBlock, Layer, Packs};
use crate::proof::Anchor;
use crate::read::{BATCH_BYTES, VERIFY_CACHE_BYTES};
use crate::record::CommitMetadata;
use crate::revision::Chain;
use crate::{Commit, Error};

impl Checkpoint {
    /// Whether it says that some of its layers are damaged.
    pub fn has_damage(&self) -> bool {
        self.manifest.damaged_layers().next().is_some()
    }

    /// This checkpoint with just this damage marked, up to the newest version that needs none of the damaged bytes.
    /// If there is any damage, it reads all of that version.
    pub async fn salvage(&self, store: Arc<dyn PackStore>, damage: &[Damage]) -> Result<Option<Self>, Error> {
        let mut rest = self.clone();
        rest.manifest.extras.damaged = damage.iter().map(|it| it.fingerprint).collect();
        if damage.is_empty() {
            return Ok(Some(rest));
        }
        rest.newest_whole(store, None).await
    }

    /// This up to its newest version that can be read whole. It goes back no further than `floor`, and does not read
    /// that. So the time that it then takes goes by what came after the floor, and not by the database's size.
    pub(super) async fn newest_whole(
        self,
        store: Arc<dyn PackStore>,
        floor: Option<Version>,
    ) -> Result<Option<Self>, Error> {
        if Some(self.head().version) <= floor {
            return Ok(Some(self));
        }
        let packs = Packs::new(store, None, VERIFY_CACHE_BYTES);
        packs.expect_damage(self.manifest.damaged_layers());
        let layers = &self.manifest.layers;
        let later = floor.map(|floor| &layers[layers.partition_point(|layer| layer.last <= floor)..]);
        // The time of the commit after the one that is being tried.
        let mut next = None;
        for layer in layers.iter().rev() {
            let root = unless_damaged(packs.root(layer).await)?.unwrap_or_default();
            for (_, began, extent) in root.commits.iter().rev().filter(|(first, ..)| *first <= layer.last) {
                let block =
                    unless_damaged(packs.block::<CommitBlock>(layer, *extent).await)?.unwrap_or_default();
                // A page that is lost stays lost in the versions before, back to the commit that wrote it.
                let (mut lost, mut is_still_lost) = (None, false);
                for each in block.commits.iter().rev().filter(|each| each.commit.version <= layer.last) {
                    if each.commit.version < self.manifest.gc_horizon.version {
                        return Ok(None);
                    } else if Some(each.commit.version) <= floor {
                        lost = None;
                    } else if !is_still_lost {
                        lost = self.lost_page(&packs, &each.commit, lost, later).await?;
                    }
                    let Some(page) = lost else { return Ok(Some(self.cut_back(each, next))) };
                    (is_still_lost, next) = (!each.touched.contains(page), Some(each.commit.time));
                }
                next = Some(*began);
            }
            next = Some(layer.first_time);
        }
        Ok(None)
    }

    /// A page of this commit's that cannot be read, if there is one. It tries `suspect` first, and then what the
    /// `later` layers have.
    async fn lost_page(
        &self,
        packs: &Packs,
        commit: &Commit,
        suspect: Option<PageNo>,
        later: Option<&[Layer]>,
    ) -> Result<Option<PageNo>, Error> {
        let is_sound = async |layers: &[Layer], pages: &[PageNo]| {
            let mut chains: Vec<_> = pages.iter().map(|page| (*page, Chain::default())).collect();
            let read = packs.complete(layers, commit.version, &mut chains).await;
            unless_damaged(read).map(|read| read.is_some())
        };
        let used = pages_above(0, commit.shape.page_count)
            - free_in_layers(packs, &self.manifest, commit.version).await?;
        if let Some(page) = suspect.filter(|page| used.contains(page.0))
            && !is_sound(&self.manifest.layers, &[page]).await?
        {
            return Ok(Some(page));
        }
        let pages: Vec<_> = used.into_iter().map(PageNo).collect();
        for layers in [later.unwrap_or_default(), &self.manifest.layers] {
            for mut batch in pages.chunks(BATCH_BYTES / commit.shape.page_size.bytes()) {
                if !is_sound(layers, batch).await? {
                    while batch.len() > 1 {
                        let (left, right) = batch.split_at(batch.len() / 2);
                        batch = if is_sound(layers, left).await? { right } else { left };
                    }
                    return Ok(Some(batch[0]));
                }
            }
        }
        Ok(None)
    }

    /// Leaves out what comes after `last`, which began at the time `next`.
    fn cut_back(mut self, last: &CommitMetadata, next: Option<Timestamp>) -> Self {
        let Some(next) = next.filter(|_| last.commit != self.head()) else { return self };
        let manifest = &mut self.manifest;
        manifest.clip_layers(&last.commit);
        manifest.forget_old_damage();
        (manifest.folded, manifest.anchor) = (last.commit, last.summary().digest().map(Anchor::due));
        manifest.closed_time = manifest.closed_time.max(self.through);
        let gap = manifest.extras.gaps.iter().find(|gap| gap.after == last.commit.version);
        self.through = gap.map_or(Timestamp(next.0.saturating_sub(1)), |gap| gap.through);
        manifest.extras.gaps.retain(|gap| gap.resumes <= last.commit.version);
        self
    }
}
