//! Collection: rewriting the oldest layers as one *base*, without the versions that have left the window, and without
//! the fresh images that their merging makes needless.
//!
//! It goes a range of pages at a time. Each step publishes one *part* of the new base, cuts that range off the old layers,
//! and deletes the packs that had nothing else. So it needs little room, and a new owner goes on where the last stopped.
//!
//! ```text
//!   pages   before                  after one step             at the end
//!     |     [ base ][   ][ ][ ]     [    part    ]   [ ]       [    part    ][ ]
//!     v     [      ][   ][ ][ ]     [ base ][   ][ ] [ ]       [    base    ][ ]
//! ```

pub(crate) mod flatten;
mod plan;
mod waste;

use pagefold_format::PageNo;

use self::flatten::{Step, base_commit};
pub(crate) use self::plan::{Occasion, Plan};
use crate::jobs::Delegator;
use crate::layer::{Kind, Layer, LayerId, LayerWriter, Shares};
use crate::pinned::{Pinned, PinnedWriter};
use crate::read::BATCH_BYTES;
use crate::revision::Revision;
use crate::{Commit, Error, History};

/// A large base has about this many parts.
const PARTS: u64 = 32;
/// Before compression, however little room there is.
const SMALLEST_STEP: u64 = 1 << 20;

/// A collection that is under way.
struct Collection {
    horizon: Commit,
    /// The last of the layers that it replaces.
    through: LayerId,
    /// How many of the oldest it need not read.
    unread: usize,
    /// The pages below this are done.
    next_page: u32,
    /// What the manifest is to say of pinned versions, until the first step has said it.
    pinned: Option<Pinned>,
}

/// Rewrites and deletes what has left the window.
#[derive(Clone, Copy)]
pub struct Collector<'a>(pub(crate) &'a History);

/// Says whether another cluster may still need all that earlier owners of a database have stored.
pub type Sparing = Box<dyn Fn() -> bool + Send + Sync>;

impl Collector<'_> {
    /// For as long as this says so, no version is collected, no earlier owner's pack is deleted, and a purge fails.
    pub fn spare_while(self, sparing: Sparing) {
        _ = self.0.maintenance.sparing.set(sparing);
    }

    pub(crate) fn is_sparing(self) -> bool {
        self.0.maintenance.sparing.get().is_some_and(|is_sparing| is_sparing())
    }

    /// Carries out a plan, unless a reader or a hold has come for what it would give up.
    pub(crate) async fn collect(self, plan: Plan) -> Result<(), Error> {
        let Plan { horizon, through, unread, first_page, is_by_page, spares_pins } = plan;
        let mut collection = Collection { horizon, through, unread, next_page: first_page, pinned: None };
        if horizon != self.0.manifest().gc_horizon {
            let raise = || self.0.versions.pins.raise_gc_horizon(horizon.version, spares_pins);
            let Some(pinned) = self.0.hold().is_none().then(raise).flatten() else { return Ok(()) };
            collection.pinned = Some(self.describe_pinned(&pinned, horizon.version).await?);
        }
        while Box::pin(self.collect_range(&mut collection, is_by_page)).await? {
            self.0.forget_memtable_through(self.0.manifest().layers[0].last).await?;
            self.sweep().await?;
        }
        Ok(())
    }

    /// Takes one step, and says whether there is another.
    async fn collect_range(self, collection: &mut Collection, is_by_page: bool) -> Result<bool, Error> {
        let (packs, manifest, horizon) = (&self.0.archive.packs, self.0.manifest(), collection.horizon);
        let end = manifest.layers.iter().rposition(|layer| layer.id == collection.through);
        let replaced = manifest.layers[..=end.expect("reserved layers stay in the manifest")].to_vec();
        let mut pinned = collection.pinned.take().unwrap_or_else(|| manifest.pinned.clone());
        drop(manifest);
        let layers = &replaced[std::mem::take(&mut collection.unread)..];

        let step =
            Step { horizon, first_page: collection.next_page, most_bytes: self.bytes_in_a_step(layers) };
        let mut pinned_writer = PinnedWriter::new(self.0, &pinned);
        // What a relay leaves behind when it fails takes room.
        let is_plain = pinned_writer.is_none() && !self.0.whereabouts().is_short_of_room();
        let (mut new, next_page) = if is_by_page {
            (self.write_by_page(&horizon).await?, None)
        } else if let Some(delegator) = Delegator::of(self.0).filter(|_| is_plain)
            && let Some(written) = Box::pin(delegator.collect(layers, step)).await
        {
            written
        } else {
            Box::pin(step.write(packs, layers, LayerWriter::new(self.0), pinned_writer.as_mut())).await?
        };
        if let Some(pinned_writer) = pinned_writer {
            pinned.pages.extend(pinned_writer.finish(&horizon).await?);
        }

        new.span(&layers[0], &layers[layers.len() - 1]);
        if horizon.version >= new.first {
            (new.first, new.first_time) = (horizon.version, horizon.time);
        }
        if new.first == new.last {
            new.shares = Shares::default();
        }
        new.cut.pages = collection.next_page..next_page.map_or(u32::MAX, |page| page.0);
        let done = layers.iter().filter(|layer| layer.cut.pages.end <= collection.next_page);
        let mut left = Vec::new();
        for layer in layers.iter().filter(|layer| layer.cut.pages.end > new.cut.pages.end) {
            left.push((layer, layer.cut_below(new.cut.pages.end, &*packs.root(layer).await?)));
        }

        self.0.announce(&new).await;
        let mut goes_on = next_page.is_some();
        self.0
            .publish(|manifest| {
                if horizon != manifest.gc_horizon && self.0.hold().is_some() {
                    // It was placed while this was being written.
                    goes_on = false;
                    return self.0.versions.pins.go_by(manifest);
                }
                let left = left.into_iter().map(|(whole, rest)| self.0.layer_refs.cut(whole, rest));
                manifest.layers.splice(..replaced.len(), done.cloned().chain([new]).chain(left));
                manifest.forget_old_damage();
                (manifest.gc_horizon, manifest.pinned) = (horizon, pinned);
            })
            .await?;
        collection.next_page = next_page.map_or(0, |page| page.0);
        Ok(goes_on)
    }

    /// How much one step may write, before compression.
    fn bytes_in_a_step(self, layers: &[Layer]) -> u64 {
        let options = &self.0.archive.options;
        if !(options.may_reshape)() {
            return u64::MAX;
        }
        // Pages compress to about half.
        let share = 2 * layers.iter().map(|layer| layer.bytes).sum::<u64>() / PARTS;
        share
            .max(options.small_merge_bytes())
            .min((self.0.whereabouts().room_to_collect() / 4).max(SMALLEST_STEP))
    }

    /// Writes a base of one version with many more requests than a scan, but reads only what that version needs.
    async fn write_by_page(self, horizon: &Commit) -> Result<Layer, Error> {
        let mut writer = LayerWriter::new(self.0);
        let pages: Vec<_> = self.0.versions.used_above(0, horizon).await?.into_iter().map(PageNo).collect();
        for batch in pages.chunks(BATCH_BYTES / horizon.shape.page_size.bytes()) {
            for (page, built) in self.0.versions.build(&self.0.archive.packs, batch, horizon.version).await? {
                writer.push((page, built.stored.written), &Revision::Image(built.stored.page)).await?;
            }
        }
        let metadata = base_commit(self.0.versions.summary(horizon.version).await?);
        writer.push_commits(&*self.0.versions.free_pages(horizon.version).await?, &[metadata]).await?;
        Ok(writer.finish(Kind::Base).await?.0)
    }
}
