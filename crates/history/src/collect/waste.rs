//! What a collection would free.
//!
//! It rewrites the whole database, so it waits until a fixed share of what it would read is garbage. Its work then
//! grows with the churn, whatever the size, and the space stays near the least possible.

use std::ops::Range;

use pagefold_format::{PageSet, truncate_set};

use super::Occasion;
use crate::Collector;
use crate::layer::{Kind, Layer};
use crate::manifest::Manifest;
use crate::{Commit, Error};

/// A collection pays if this share of what it reads has expired, or this share is fresh images, or a mix of the two.
const EXPIRED_SHARE: f64 = 1.0 / 6.0;
const FRESH_SHARE: f64 = 2.0 / 9.0;
/// The same when nothing else can make room.
const SHARE_WHEN_FULL: f64 = 1.0 / 256.0;
/// Up to this many times [`few_bytes`](crate::Options::few_bytes), growth is not told from garbage.
const FEW_EXPIRED: u64 = 8;

/// The bytes that a new horizon would free.
#[derive(Default)]
struct Expired {
    likely: f64,
    at_most: u64,
}

impl Collector<'_> {
    /// How many of the oldest layers to collect, of the numbers in `ends`, if it pays for any of them.
    pub(super) async fn best_end(
        self,
        manifest: &Manifest,
        ends: &[usize],
        horizon: &Commit,
        occasion: Occasion,
    ) -> Result<Option<usize>, Error> {
        let (layers, Some(&least), Some(&most)) = (&manifest.layers, ends.first(), ends.last()) else {
            return Ok(None);
        };
        let bytes = |end| layers[..end].iter().map(|it: &Layer| it.bytes).sum::<u64>();
        let mut expired = match *horizon == manifest.gc_horizon {
            true => Expired::default(),
            false => self.expired(&layers[..least], horizon).await?,
        };
        if !occasion.is_asked && expired.likely > (FEW_EXPIRED * self.0.archive.options.few_bytes()) as f64 {
            expired.likely = (expired.likely - self.growth(&layers[..least], horizon).await?).max(0.0);
        }
        // How many bytes it would pay to read.
        let worth = |end| {
            let fresh: u64 = layers[..end].iter().map(|it: &Layer| it.shares.fresh).sum();
            let is_few = fresh < self.0.archive.options.few_bytes();
            expired.likely / EXPIRED_SHARE + if is_few { 0.0 } else { fresh as f64 / FRESH_SHARE }
        };
        let gain = |end: &usize| worth(*end) - bytes(*end) as f64;
        let best = ends.iter().copied().max_by(|a, b| gain(a).total_cmp(&gain(b)));
        // A long history is not rewritten for what would be a sliver of it.
        let matters = occasion.is_asked || worth(most) >= bytes(layers.len()) as f64;

        let most_freed =
            |end| expired.at_most + layers[least..end].iter().map(|it| it.shares.fresh).sum::<u64>();
        let may_help = |end: &usize| {
            occasion.limit.is_some_and(|limit| bytes(layers.len()) <= limit.saturating_add(most_freed(*end)))
                || occasion.is_full && most_freed(*end) as f64 > bytes(*end) as f64 * SHARE_WHEN_FULL
        };
        Ok(best.filter(|end| matters && gain(end) >= 0.0).or_else(|| ends.iter().copied().find(may_help)))
    }

    /// Of the versions up to the horizon, only the images in the largest flat layer are known to be needed, as far as no
    /// later layer has replaced them.
    async fn expired(self, layers: &[Layer], horizon: &Commit) -> Result<Expired, Error> {
        let later = |it: &Layer| {
            let history =
                it.bytes.saturating_sub(it.flat_bytes() + it.shares.fresh) as f64 * share_after(it, horizon);
            history + if it.last > horizon.version { it.shares.fresh as f64 } else { 0.0 }
        };
        let total: u64 = layers.iter().map(|it| it.bytes).sum();
        let mut expired =
            Expired { likely: total as f64 - layers.iter().map(later).sum::<f64>(), at_most: total };

        let largest = largest_flat(layers);
        let (mut replaced, mut changed) = (PageSet::new(), PageSet::new());
        for layer in &layers[largest.end..] {
            let root = self.0.archive.packs.root(layer).await?;
            changed |= &root.pages;
            if layer.last <= horizon.version {
                // A fresh image has been counted already.
                replaced |= if layer.shares.fresh > 0 { &root.freed } else { &root.replaced };
            }
        }
        for layer in layers[largest].iter().filter(|it| it.flat_bytes() > 0) {
            let root = self.0.archive.packs.root(layer).await?;
            let mut stored =
                if layer.kind == Kind::Staged { &root.pages - &root.freed } else { root.pages.clone() };
            if let Some(first) = self.0.versions.commit_up_to(layer.first).await? {
                truncate_set(&mut stored, first.shape.page_count);
            }
            let mut needed = &stored - &replaced;
            truncate_set(&mut needed, horizon.shape.page_count);
            // A page that has changed may have shrunk to nothing. What a staged layer takes as a base is not known.
            let untouched = (&needed - &changed - &root.freed).len();
            let gone = (stored.len() - untouched) * horizon.shape.page_size.bytes() as u64;
            if layer.kind != Kind::Staged {
                expired.at_most -= layer.flat_bytes().saturating_sub(gone);
            }
            if layer.last <= horizon.version {
                needed -= &root.freed;
            }
            expired.likely -= layer.flat_bytes() as f64 * needed.len() as f64 / stored.len().max(1) as f64;
        }
        Ok(expired)
    }

    /// How much of what [`Self::expired`] takes for garbage is the last image of a page that the largest flat layer lacks.
    /// Without this, a database that is being filled would be rewritten each time that it had grown by a fifth.
    async fn growth(self, layers: &[Layer], horizon: &Commit) -> Result<f64, Error> {
        let (largest, mut counted, mut growth) = (largest_flat(layers), PageSet::new(), 0.0);
        let is_counted = |(at, layer): &(usize, &Layer)| largest.contains(at) && layer.flat_bytes() > 0;
        let (flat, others): (Vec<_>, Vec<_>) = layers.iter().enumerate().partition(is_counted);
        for (_, layer) in flat {
            counted |= &self.0.archive.packs.root(layer).await?.pages;
        }
        for (_, layer) in others.into_iter().rev() {
            let root = self.0.archive.packs.root(layer).await?;
            let mut added = &root.replaced - &root.freed - &counted;
            truncate_set(&mut added, horizon.shape.page_count);
            let images = layer.bytes.min(layer.flat_bytes() + layer.shares.fresh + layer.shares.newest);
            let share = added.len() as f64 / root.replaced.len().max(1) as f64;
            growth += images as f64 * share * (1.0 - share_after(layer, horizon));
            if layer.last <= horizon.version {
                counted |= &root.replaced;
            }
        }
        Ok(growth)
    }
}

/// The place of the layer that has the most images of one version, with its parts.
fn largest_flat(layers: &[Layer]) -> Range<usize> {
    let mut end = 0;
    let wholes = layers.chunk_by(|before, _| before.kind == Kind::Part).map(|whole| {
        end += whole.len();
        end - whole.len()..end
    });
    wholes.max_by_key(|at| layers[at.clone()].iter().map(Layer::flat_bytes).sum::<u64>()).unwrap_or_default()
}

/// The share of a layer's commits that come after the horizon.
fn share_after(layer: &Layer, horizon: &Commit) -> f64 {
    let later = layer.last.0.saturating_sub(horizon.version.0);
    (later as f64 / (layer.last.0 - layer.first.0).max(1) as f64).min(1.0)
}
