//! The large rewrites, one at a time: which is due.

use pagefold_format::{Epoch, Timestamp, Version};
use tokio::time::Instant;

use crate::Collector;
use crate::Error;
use crate::clock::micros;
use crate::collect::{Occasion, Plan};
use crate::layer::{Layer, LayerId};
use crate::manifest::Manifest;
use crate::merge::Closing;

/// An operator's word to one server reaches the others within this.
const TO_STOP_SPARING: std::time::Duration = std::time::Duration::from_secs(8);

/// While nothing else changes, a database is judged this many times in a window.
const JUDGEMENTS_PER_WINDOW: u64 = 32;
/// What is being merged is stored twice, so a merge takes no more than one part in this many of a large history.
const MERGES_PER_HISTORY: u64 = 8;
const LEAST_SHARE: u64 = 64 << 20;

/// Who wants a rewrite.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wanted {
    InBackground,
    Now,
    ToPurge,
}

/// What spares trying a collection again that came to nothing.
#[derive(Default)]
pub(crate) struct Judged {
    /// The last layer and the occasion when none was worthwhile.
    needless: Option<(Option<LayerId>, Occasion)>,
    /// The last version of the expired layers, and any limit, when one met damage.
    damaged: Option<(Option<Version>, Option<u64>)>,
    /// A layer that could not be moved to another cell, since it is damaged.
    unmovable: Option<LayerId>,
}

enum Rewrite {
    Move(Layer),
    Collect(Plan),
    Merge(Vec<Layer>, Closing),
}

impl Collector<'_> {
    async fn unless_sparing(self) -> Result<(), Error> {
        let began = Instant::now();
        while self.is_sparing() {
            if began.elapsed() > TO_STOP_SPARING {
                return Err(Error::Invalid(
                    "nothing is purged, since this cluster has started again on new disks alone, and may be a copy. If the \
                     earlier servers will never start again, add --forget-stopped-servers"
                        .into(),
                ));
            }
            tokio::time::sleep(TO_STOP_SPARING / 50).await;
        }
        Ok(())
    }

    /// Collects, moves a layer or merges, if any is due. Says whether one was. Nothing after `horizon` counts as expired.
    pub(crate) async fn rewrite(self, wanted: Wanted, horizon: Timestamp) -> Result<bool, Error> {
        if wanted == Wanted::ToPurge {
            self.unless_sparing().await?;
        }
        let (mut judged, is_sparing) = (self.0.maintenance.rewriting.lock().await, self.is_sparing());
        let is_in_grace = is_sparing || Instant::now() < *self.0.maintenance.grace_ends.lock();
        if !is_in_grace {
            Box::pin(self.tidy_pinned(wanted == Wanted::ToPurge)).await?;
        }
        let (room, excess) = (self.0.whereabouts().room(), self.copied_excess().await?);
        let occasion = Occasion {
            horizon: if is_in_grace { Timestamp(0) } else { self.0.times().horizon().min(horizon) },
            spared: self.0.versions.pins.highest_horizon(true),
            pinned: self.0.versions.pins.highest_horizon(false),
            limit: self.0.passed_limit().filter(|_| !is_sparing),
            is_full: self.0.whereabouts().is_short_of_room(),
            is_asked: wanted != Wanted::InBackground,
            is_purge: wanted == Wanted::ToPurge,
            is_moving: excess.is_some() || self.0.whereabouts().choose_to_move(&self.0.manifest()).is_some(),
        };
        let mut reserved = self.0.maintenance.folding.lock().await;
        *reserved = None;
        let manifest = self.0.settled().await.map(|_| self.0.manifest())?;
        let expired = manifest
            .layers
            .iter()
            .take_while(|it| it.last_time <= occasion.horizon && it.last <= occasion.pinned);
        let expired = Some((expired.last().map(|layer| layer.last), occasion.limit));
        let outline = Some((manifest.layers.last().map(|layer| layer.id), coarse(occasion, &manifest)));
        let mut plan = None;
        if occasion.is_purge || judged.damaged != expired && (occasion.is_asked || judged.needless != outline)
        {
            plan = self.0.versions.reread(|| Box::pin(self.plan(&manifest, occasion))).await.inspect_err(
                |error| {
                    if let Error::Damaged(_) = error {
                        judged.damaged = expired;
                    }
                },
            )?;
            judged.needless = outline.filter(|_| plan.is_none());
        }
        let most_bytes = self.0.merger().largest_merge().min(room / 2);
        let share = (self.0.usage().pack_bytes / MERGES_PER_HISTORY).max(LEAST_SHARE);
        let rewrite = if let Some(plan) = plan {
            Rewrite::Collect(plan)
        } else if let Some(layer) = self
            .0
            .whereabouts()
            .choose_to_move(&manifest)
            .filter(|it| occasion.is_asked || judged.unmovable != Some(it.id))
        {
            // No purge of a fork's parent would find a copy of its later versions.
            match self.0.merger().can_shed_excess(&layer).await {
                Ok(true) if !manifest.is_damaged(&layer) => Rewrite::Merge(vec![layer], Closing::IfCheap),
                Ok(_) | Err(Error::Damaged(_)) => Rewrite::Move(layer),
                Err(error) => return Err(error),
            }
        } else if let Some(layer) =
            manifest.layers.iter().find(|it| Some(it.id) == excess && it.bytes <= room / 2)
            && self.0.merger().can_shed_excess(layer).await?
        {
            Rewrite::Merge(vec![layer.clone()], Closing::IfCheap)
        } else if let Some(layers) = self.0.choose_merge(&manifest, 0, most_bytes.min(share)) {
            Rewrite::Merge(layers, Closing::IfCheap)
        } else if let Some(layers) = self.0.merger().choose_to_close(&manifest, most_bytes, occasion).await? {
            Rewrite::Merge(layers, Closing::Always)
        } else {
            return Ok(false);
        };
        *reserved = match &rewrite {
            Rewrite::Move(layer) => Some(layer.id),
            Rewrite::Collect(plan) => Some(plan.through),
            Rewrite::Merge(layers, _) => layers.last().map(|layer| layer.id),
        };
        drop((reserved, manifest));

        let _permit = self.0.archive.cell(self.0.whereabouts().cell()).rewrites.acquire().await;
        match rewrite {
            Rewrite::Move(layer) => {
                let (id, moved) = (layer.id, Box::pin(self.0.whereabouts().move_layer(layer)).await);
                if let Err(error) = moved {
                    judged.unmovable = Some(id).filter(|_| matches!(error, Error::Damaged(_)));
                    return Err(self.0.versions.unless_deposed(error).await);
                }
            }
            Rewrite::Merge(layers, closing) => self.0.merge_unless_damaged(layers, closing).await?,
            Rewrite::Collect(plan) => {
                if let Err(error) = Box::pin(self.collect(plan)).await {
                    // Trying again before more has expired would only read the same packs.
                    if let Error::Damaged(_) = error {
                        judged.damaged = expired;
                    }
                    return Err(self.0.versions.unless_deposed(error).await);
                }
            }
        }
        Ok(true)
    }

    /// A layer that came from another region with later versions of this fork's parent, whose purge would not find those.
    async fn copied_excess(self) -> Result<Option<LayerId>, Error> {
        let manifest = self.0.manifest();
        let is_copy = |it: &&Layer| {
            manifest.extras.mirror.is_some() && (it.id.home, it.id.epoch) == (self.0.id, Epoch(0))
        };
        let ends_at_fork = |it: &&Layer| self.0.origins().iter().any(|origin| origin.last == it.last);
        for layer in
            manifest.layers.iter().filter(is_copy).filter(ends_at_fork).filter(|it| !manifest.is_damaged(it))
        {
            match self.has_excess(std::slice::from_ref(layer)).await {
                Ok(true) => return Ok(Some(layer.id)),
                Ok(false) | Err(Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}

/// An occasion without what changes all the time and makes little difference.
fn coarse(occasion: Occasion, manifest: &Manifest) -> Occasion {
    let step = (micros(manifest.retention) / JUDGEMENTS_PER_WINDOW).max(1);
    let horizon = match occasion.horizon {
        horizon if horizon >= manifest.folded.time => manifest.folded.time,
        horizon => Timestamp(horizon.max(manifest.gc_horizon.time).0 / step * step),
    };
    let reached = manifest.layers.iter().rfind(|layer| layer.first_time <= occasion.horizon);
    let reached = reached.map_or(Version(0), |layer| layer.last);
    Occasion {
        horizon,
        spared: occasion.spared.min(reached),
        pinned: occasion.pinned.min(reached),
        ..occasion
    }
}
