//! Whether to collect, which layers, and up to which version.

use pagefold_format::{Timestamp, Version};

use crate::Collector;
use crate::layer::{Kind, Layer, LayerId, PACK_BYTES, since_base};
use crate::manifest::Manifest;
use crate::{Commit, Error};

/// The most layers that are read side by side, which bounds the memory.
const MOST_LAYERS: usize = 32;
/// How many layers inside the window count for their fresh images.
const MOST_JUDGED: usize = 256;

/// What a collection goes by, apart from the manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Occasion {
    /// What was superseded at or before this time has expired.
    pub horizon: Timestamp,
    /// No later version may become the oldest, if pinned versions can be kept by themselves, and if they can't.
    pub spared: Version,
    pub pinned: Version,
    /// A limit that the packs are over.
    pub limit: Option<u64>,
    /// Whether the pack store has no room for anything else.
    pub is_full: bool,
    /// Whether somebody waits for it.
    pub is_asked: bool,
    /// Whether every expired byte must go, whatever that costs.
    pub is_purge: bool,
    /// Whether layers are about to be copied to another cell.
    pub is_moving: bool,
}

/// A collection of the oldest layers.
pub(crate) struct Plan {
    /// The first commit of the new base.
    pub horizon: Commit,
    /// The last of the layers.
    pub through: LayerId,
    /// How many of the first have nothing that is still needed.
    pub unread: usize,
    /// The pages below this were done by a collection that stopped.
    pub first_page: u32,
    /// Whether some of the layers are damaged, so that only what the horizon needs may be read.
    pub is_by_page: bool,
    /// Whether it keeps the pinned versions before the horizon.
    pub spares_pins: bool,
}

impl Collector<'_> {
    /// The collection that is worthwhile now, if any is.
    pub(crate) async fn plan(self, manifest: &Manifest, occasion: Occasion) -> Result<Option<Plan>, Error> {
        let (layers, unfinished) = (&manifest.layers[..], manifest.unfinished());
        let is_expired = |it: &&Layer| it.last_time <= occasion.horizon && it.last <= occasion.pinned;
        let expired = &layers[..manifest.whole_commits(layers.iter().take_while(is_expired).count())];
        let is_by_page = expired.iter().any(|layer| manifest.is_damaged(layer));
        if is_by_page || !(self.0.archive.options.may_reshape)() {
            return self.plan_whole(manifest, expired, is_by_page, occasion).await;
        }

        let sound = manifest.whole_commits(layers.iter().take_while(|it| !manifest.is_damaged(it)).count());
        let sound = layers[..sound].iter().rposition(|it| it.kind != Kind::Part).map_or(0, |at| at + 1);
        if sound < unfinished.max(1) {
            return Ok(None);
        }
        // What a pinned version needs is found by reading on from it, and a later base does not say what it left out.
        let spared = occasion.spared.min(layers[run_end(layers, 0) - 1].last).max(occasion.pinned);
        let latest = spared.min(layers[sound - 1].last);
        let mut horizon = manifest.gc_horizon;
        // One that has stopped goes on as it began, unless that is what it had no room for.
        if unfinished == 0 || occasion.is_full {
            let is_early = |version, time| version <= latest && time <= occasion.horizon;
            horizon = self.0.versions.last_commit(is_early).await?.unwrap_or(horizon);
        }
        let spares_pins = occasion.pinned < horizon.version || !manifest.pinned.commits.is_empty();
        let mut unread = layers.len() - since_base(layers, horizon.version).len();
        if spares_pins && unread < run_end(layers, 0) {
            unread = 0;
        }
        let reached = layers.iter().rposition(|it| it.first <= horizon.version).map_or(0, |at| at + 1);
        let bottom = unread + layers[unread..].iter().take_while(|it| it.kind == Kind::Part).count();
        let least = reached.max(unfinished).max(bottom + 1);
        let most = run_end(layers, unread).min(sound).min(least + MOST_JUDGED);
        let ends = (least..=most).filter(|end| manifest.whole_commits(*end) == *end);
        let ends: Vec<_> = ends.collect();

        let is_new = horizon != manifest.gc_horizon;
        let must = unfinished > 0
            || occasion.is_purge && is_new
            || (occasion.is_purge || occasion.is_moving)
                && layers[bottom].kind == Kind::Base
                && self.has_excess(&layers[..=bottom]).await?;
        let end = if must {
            ends.first().copied()
        } else {
            self.best_end(manifest, &ends, &horizon, occasion).await?
        };
        let Some(wanted) = end else { return Ok(None) };

        // A few layers at a time lead there as well, with less memory and room.
        let room = self.0.whereabouts().room_to_collect();
        let ends = (unfinished.max(bottom + 2)..wanted).filter(|end| manifest.whole_commits(*end) == *end);
        let ends: Vec<_> = ends.chain([wanted]).collect();
        let fits = |end: &&usize| {
            **end - bottom <= MOST_LAYERS && room_needed(&layers[bottom..**end]) <= room / 4 * 3
        };
        let end = *ends.iter().rfind(fits).unwrap_or(&ends[0]);
        let last = &layers[end - 1];
        if last.last < horizon.version {
            horizon = self.0.versions.commit_up_to(last.last).await?.unwrap_or(manifest.gc_horizon);
        }
        let is_done =
            |it: &&Layer| it.kind == Kind::Part && (it.first, it.last) == (layers[0].first, last.last);
        let done = layers
            .iter()
            .take_while(is_done)
            .last()
            .filter(|_| unfinished > 0 && horizon == manifest.gc_horizon);
        let first_page = done.map_or(0, |part| part.cut.pages.end);
        Ok(Some(Plan { horizon, through: last.id, unread, first_page, is_by_page, spares_pins: unread == 0 }))
    }

    /// A base of one version in place of layers that have expired altogether, as every release can read it.
    async fn plan_whole(
        self,
        manifest: &Manifest,
        expired: &[Layer],
        is_by_page: bool,
        occasion: Occasion,
    ) -> Result<Option<Plan>, Error> {
        let Some(last) = expired.last() else { return Ok(None) };
        let horizon = self.0.versions.commit(last.last).await?;
        let is_due =
            is_by_page || self.best_end(manifest, &[expired.len()], &horizon, occasion).await?.is_some();
        Ok(is_due.then_some(Plan {
            horizon,
            through: last.id,
            unread: 0,
            first_page: 0,
            is_by_page,
            spares_pins: false,
        }))
    }

    /// Whether the packs of some layers have later versions than those do, as they may in a fork.
    pub(crate) async fn has_excess(self, layers: &[Layer]) -> Result<bool, Error> {
        for layer in layers {
            if self.0.archive.packs.root(layer).await?.newest > layer.last {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Where the layers from `start` on end, or another base begins, as one may after a recovery from a backup.
fn run_end(layers: &[Layer], start: usize) -> usize {
    start + layers[start..].chunk_by(Layer::is_continued_by).next().map_or(0, <[Layer]>::len)
}

/// How far the new base can get ahead of what it frees: by a pack of each layer that is being read.
fn room_needed(layers: &[Layer]) -> u64 {
    layers.iter().map(|layer| layer.bytes.min(PACK_BYTES as u64)).sum()
}
