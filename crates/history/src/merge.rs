//! Merging neighbouring layers, so that a read has few to look at and the manifest stays small.

use std::ops::Range;
use std::time::Duration;

use pagefold_format::{Timestamp, Version};

use crate::clock::micros;
use crate::collect::Occasion;
use crate::collect::flatten::write_commits;
use crate::error::unless_damaged;
use crate::images::{Images, Source, WithImages, open_pages};
use crate::jobs::Delegator;
use crate::layer::{Cut, Kind, Layer, LayerWriter, Scan, since_base};
use crate::manifest::Manifest;
use crate::{Error, History, Options, Versions};

/// How many layers are merged at once. The most bounds a merge's memory.
const FAN_IN: Range<usize> = 8..33;
/// A merge must make each of its layers this many times larger, so a byte is rewritten only a few times.
const GROWTH: u64 = 4;
/// A layer counts as at least one part in this many of a small merge: it then costs more in requests than in bytes.
const SMALL_LAYERS: u64 = 1024;
/// Collection rewrites whole layers, so one may span only this fraction of the window, unless it is tiny.
const LAYERS_PER_WINDOW: u64 = 16;
/// A layer that is too large to be merged again is made full once the history since the last such is this many times the
/// size of the file.
const HISTORY_PER_FULL: u64 = 4;
/// Layers that had to do without fresh images get them once none has for this long.
const CALM: Duration = Duration::from_secs(60);
/// A longer history gets fresh images even while the disk cache has all of it, since making up for them would take hours.
const SHORT_WINDOW: Duration = Duration::from_secs(900);

/// Whether a merge writes fresh images.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Closing {
    IfCheap,
    Always,
}

fn can_merge(layer: &Layer) -> bool {
    matches!(layer.kind, Kind::Changes | Kind::Staged)
        && layer.cut == Cut::default()
        && layer.inline.is_none()
}

/// The longest run of neighbours that is worth merging into at most `most_bytes`, after the first `skip` layers.
pub(crate) fn choose(
    manifest: &Manifest,
    skip: usize,
    most_bytes: u64,
    horizon: Timestamp,
    options: &Options,
) -> Option<Vec<Layer>> {
    let layers = &manifest.layers[skip..];
    let longest = micros(manifest.retention) / LAYERS_PER_WINDOW;
    let negligible = manifest.layers.iter().map(|layer| layer.bytes).sum::<u64>() / (2 * LAYERS_PER_WINDOW);
    let worthwhile = |run: &&[Layer]| {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let sizes = || run.iter().map(|layer| layer.bytes.max(options.small_merge_bytes() / SMALL_LAYERS));
        let total: u64 = sizes().sum();
        run.iter().all(can_merge)
            && total <= most_bytes
            && sizes().all(|size| size * GROWTH <= total)
            && (last.last_time <= horizon
                || last.last_time.0 - first.first_time.0 <= longest
                || run.iter().map(|layer| layer.bytes).sum::<u64>() <= negligible)
    };
    let mut runs = FAN_IN.rev().flat_map(|count| layers.windows(count).rev());
    // Pages compress to about half, and the merged layer has one fresh image of each at most.
    let images = manifest.folded.shape.file_size() / 2;
    let frees_images = |run: &&[Layer]| {
        let total: u64 = run.iter().map(|layer| layer.bytes).sum();
        let freed = run.iter().map(|layer| layer.shares.fresh).sum::<u64>().saturating_sub(images);
        run.iter().all(can_merge)
            && freed >= (total / GROWTH).max(options.few_bytes()).max(1)
            && total <= most_bytes.saturating_add(freed)
    };
    let mut any_runs = (2..FAN_IN.end).rev().flat_map(|count| layers.windows(count).rev());
    runs.find(worthwhile).or_else(|| any_runs.find(frees_images)).map(<[Layer]>::to_vec)
}

/// Merges neighbouring layers.
#[derive(Clone, Copy)]
pub struct Merger<'a>(pub(crate) &'a History);

impl Merger<'_> {
    /// A layer must be able to dwarf its fresh images.
    pub(crate) fn largest_merge(self) -> u64 {
        let options = &self.0.archive.options;
        let least = if self.wants_images() { HISTORY_PER_FULL * self.0.head().shape.file_size() } else { 0 };
        options.merge_bytes.max(least)
    }

    /// The layers to merge so that the present is read from closed layers only, or so that a purge leaves nothing of the
    /// versions that a fork has not got.
    pub(crate) async fn choose_to_close(
        self,
        manifest: &Manifest,
        most_bytes: u64,
        occasion: Occasion,
    ) -> Result<Option<Vec<Layer>>, Error> {
        let (packs, options) = (&self.0.archive.packs, &self.0.archive.options);
        for layer in manifest.layers.iter().filter(|_| occasion.is_purge) {
            if self.can_shed_excess(layer).await? {
                return Ok(Some(vec![layer.clone()]));
            }
        }
        let left_open = *self.0.maintenance.left_open.lock();
        let is_calm = left_open.is_some_and(|when| options.clock.steady() >= when + CALM);
        let is_calm = is_calm && !self.puts_off_images();
        let is_due = occasion.is_asked || is_calm && self.0.archive.closings.spend(0, 0, &*options.clock);
        if !is_due || occasion.limit.is_some() || !self.wants_images() {
            return Ok(None);
        }
        let layers = since_base(&manifest.layers[self.0.sound_from(manifest)..], manifest.folded.version);
        let page_bytes = manifest.folded.shape.page_size.bytes() as u64;
        let (mut run, mut through, mut bytes) = (Vec::new(), 0, 0);
        for layer in layers {
            let mut open = None;
            if can_merge(layer) {
                open = unless_damaged(open_pages(packs, std::slice::from_ref(layer)).await)?;
            }
            let Some(open) = open.map(|pages| pages.len()) else {
                if run.is_empty() { continue } else { break }
            };
            if run.len() + 1 < FAN_IN.end && bytes + layer.bytes + open * page_bytes <= most_bytes {
                if open > 0 || !run.is_empty() {
                    bytes += layer.bytes + open * page_bytes;
                    run.push(layer.clone());
                }
                through = if open > 0 { run.len() } else { through };
            } else if !run.is_empty() {
                break;
            }
        }
        run.truncate(through);
        if run.is_empty() {
            self.0.maintenance.left_open.lock().take_if(|when| Some(*when) == left_open);
        } else if !occasion.is_asked {
            self.0.archive.closings.spend(0, bytes, &*options.clock);
        }
        Ok(Some(run).filter(|run| !run.is_empty()))
    }

    /// Whether merging a layer by itself would rid it of versions that a fork has not got.
    pub(crate) async fn can_shed_excess(self, layer: &Layer) -> Result<bool, Error> {
        let is_whole = matches!(layer.kind, Kind::Changes | Kind::Staged) && layer.cut == Cut::default();
        Ok((is_whole || layer.kind == Kind::Full)
            && self.0.collector().has_excess(std::slice::from_ref(layer)).await?)
    }

    /// Replaces neighbouring layers with one that says the same.
    pub(crate) async fn merge(self, layers: Vec<Layer>, closing: Closing) -> Result<(), Error> {
        let images = self.images_for_merge(&layers, closing).await?;
        let is_optional = closing == Closing::IfCheap && !matches!(images, Images::None);
        let write = |images| self.0.versions.write_merged(LayerWriter::new(self.0), &layers, images);
        let is_small =
            layers.iter().map(|it| it.bytes).sum::<u64>() <= self.0.archive.options.small_merge_bytes();
        let delegator = if is_small { Delegator::holding_up_folds } else { Delegator::of };
        let merged = if let Some(delegator) = delegator(self.0)
            && let Some(merged) = delegator.merge(&layers, images.clone()).await
        {
            merged
        } else {
            match write(images).await {
                // The damage may be in an older layer.
                Err(Error::Damaged(_)) if is_optional => write(Images::None).await?,
                merged => merged?,
            }
        };
        self.0.announce(&merged).await;
        self.0.publish(|manifest| drop(manifest.layers.splice(manifest.place_of(&layers), [merged]))).await
    }

    async fn images_for_merge(self, layers: &[Layer], closing: Closing) -> Result<Images, Error> {
        if !(self.0.archive.options.may_reshape)() {
            return Ok(Images::None);
        }
        let (manifest, bytes) = (self.0.manifest(), layers.iter().map(|it| it.bytes).sum::<u64>());
        let older = since_base(&manifest.layers[..manifest.place_of(layers).start], Version(u64::MAX));
        let history: u64 =
            older.iter().map(|it| it.bytes.saturating_sub(it.flat_bytes() + it.shares.fresh)).sum();
        if bytes > self.largest_merge() / FAN_IN.start as u64
            && older.len() >= FAN_IN.start
            && let Some(before) = older.last().filter(|it| it.last < layers[0].first)
            && let Some(before) = self.0.versions.commit_up_to(before.last).await?
            && before.shape.file_size() <= (history / HISTORY_PER_FULL).min(self.0.whereabouts().room() / 2)
        {
            return Ok(Images::Carried(self.0.versions.used_above(0, &before).await?, before.version));
        }
        let (open, last) = (open_pages(&self.0.archive.packs, layers).await?, layers[layers.len() - 1].last);
        let cost = open.len() * manifest.folded.shape.page_size.bytes() as u64;
        let is_closed = closing == Closing::Always || cost <= bytes / 2 || self.affords_images(cost);
        Ok(if is_closed { Images::Fresh(open, last) } else { Images::None })
    }

    /// A tiny database is read once and then stays in memory, so fresh images would only multiply its size.
    fn wants_images(self) -> bool {
        let options = &self.0.archive.options;
        self.0.head().shape.file_size() >= options.few_bytes() && (options.may_reshape)()
    }

    /// Fresh images spare no request while every pack is on the server's disk. They are many times the size of their deltas,
    /// and so bring on collection that much sooner.
    fn puts_off_images(self) -> bool {
        let disk = self.0.archive.options.disk.as_ref();
        self.0.retention() < SHORT_WINDOW
            && disk.is_some_and(|disk| disk.keeps_whole(self.0.usage().pack_bytes))
    }

    /// Whether this many bytes of fresh images may be written now. If not, they are made up for later.
    pub(crate) fn affords_images(self, bytes: u64) -> bool {
        let options = &self.0.archive.options;
        let is_granted = self.wants_images()
            && !self.puts_off_images()
            && self.0.passed_limit().is_none()
            && bytes <= self.0.whereabouts().room() / 4
            && self.0.archive.images.spend(bytes, bytes, &*options.clock);
        if !is_granted {
            self.note_left_open();
        }
        is_granted
    }

    pub(crate) fn note_left_open(self) {
        *self.0.maintenance.left_open.lock() = Some(self.0.archive.options.clock.steady());
    }
}

impl Versions {
    /// The layer that says the same as some neighbouring ones.
    pub(crate) async fn write_merged(
        &self,
        mut writer: LayerWriter,
        layers: &[Layer],
        images: Images,
    ) -> Result<Layer, Error> {
        let kind = if matches!(images, Images::Carried(..)) { Kind::Full } else { Kind::Changes };
        let packs = &self.archive.packs;
        let mut pages = WithImages::new(&mut writer, images, Source::Versions(self));
        let mut scan = Scan::new(packs, layers);
        while let Some((key, revision)) = scan.next().await? {
            // A purge may rewrite a full layer, whose carried images are older.
            if key.1 >= layers[0].first {
                pages.push(key, &revision, scan.take_fresh()).await?;
            }
        }
        pages.finish().await?;
        write_commits(packs, &mut writer, layers, Version(0)).await?;
        let (mut merged, _) = writer.finish(kind).await?;
        merged.span(&layers[0], &layers[layers.len() - 1]);
        Ok(merged)
    }
}
