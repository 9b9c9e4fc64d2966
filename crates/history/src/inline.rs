//! Layers that are too small to be worth a request each.
//!
//! A lightly written database must still fold within a minute, since that bounds what a recovery loses. Such a fold's one
//! pack goes in the manifest, and so in the checkpoint, which is then the only put. Some of them are later merged into an
//! ordinary layer, and there is nothing to delete.

use std::time::Duration;

use crate::layer::{Cut, Layer};
use crate::merge::Closing;
use crate::{Error, History};

/// The weight of the largest memtable that is folded this way.
const MOST_WEIGHT: u64 = 256 << 10;
/// A manifest gets no more once it has this many, or this many bytes of them.
const MOST_LAYERS: usize = 16;
const MOST_BYTES: u64 = 256 << 10;
/// Nor does it keep any for longer, or idle databases would fill the commit store.
pub(crate) const LONGEST_INLINE: Duration = Duration::from_secs(900);

impl History {
    pub(crate) fn may_inline(&self, weight: u64) -> bool {
        let (options, manifest) = (&self.archive.options, self.manifest());
        // A short window is collected too often to gain anything, and a cell that had no room needs small checkpoints.
        weight <= MOST_WEIGHT
            && manifest.retention >= LONGEST_INLINE
            && (manifest.extras.cells.current.is_none() || manifest.extras.cells.gathers)
            && !self.has_enough_inline()
            && (options.may_reshape)()
    }

    pub(crate) fn has_inline(&self) -> bool {
        self.manifest().layers.iter().any(|layer| layer.inline.is_some())
    }

    /// Whether they are to be merged now, as they also are once an ordinary layer follows them.
    pub(crate) fn has_enough_inline(&self) -> bool {
        let manifest = self.manifest();
        let layers = manifest.layers.iter().skip_while(|layer| layer.inline.is_none());
        layers.clone().count() >= MOST_LAYERS
            || layers.clone().any(|layer| layer.inline.is_none())
            || layers.map(|layer| layer.bytes).sum::<u64>() >= MOST_BYTES
    }

    /// Moves them to packs, but for any that a large rewrite is about to replace.
    pub(crate) async fn pack_inline(&self) -> Result<(), Error> {
        while self.has_inline() {
            let reserved = self.maintenance.folding.lock().await;
            let manifest = self.settled().await.map(|_| self.manifest())?;
            let is_due = |layer: &&Layer| layer.inline.is_some() && layer.cut == Cut::default();
            let layers = manifest.layers[manifest.place_after(*reserved)..].iter();
            let run: Vec<_> = layers.skip_while(|it| !is_due(it)).take_while(is_due).cloned().collect();
            drop(manifest);
            if run.is_empty() {
                break;
            }
            let _permit = self.archive.cell(self.whereabouts().cell()).folds.acquire().await;
            Box::pin(self.merger().merge(run, Closing::IfCheap)).await?;
        }
        Ok(())
    }
}
