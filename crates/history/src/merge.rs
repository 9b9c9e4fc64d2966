//! Merging neighbouring layers, so that a read has few to look at and the manifest stays small.

use std::ops::Range;

use pagefold_format::Timestamp;

use crate::clock::micros;
use crate::layer::{CommitBlock, Kind, Layer, LayerWriter, Scan};
use crate::manifest::Manifest;
use crate::{Error, History};

/// How many layers are merged at once. The most bounds a merge's memory.
const FAN_IN: Range<usize> = 8..33;
/// A merge must make each of its layers this many times larger, so a byte is rewritten only a few times.
const GROWTH: u64 = 4;
/// Smaller layers count as this large: they cost more in requests than in bytes.
const SMALL_LAYER: u64 = 64 << 10;
/// Collection takes whole layers, so one may span only this fraction of the window, unless it is tiny.
const LAYERS_PER_WINDOW: u64 = 16;

/// The longest run of neighbours that is worth merging into at most `most_bytes`, after the first `skip` layers.
pub(crate) fn choose(
    manifest: &Manifest,
    skip: usize,
    most_bytes: u64,
    horizon: Timestamp,
) -> Option<Vec<Layer>> {
    let layers = &manifest.layers[skip..];
    let longest = micros(manifest.retention) / LAYERS_PER_WINDOW;
    let negligible = manifest.layers.iter().map(|layer| layer.bytes).sum::<u64>() / (2 * LAYERS_PER_WINDOW);
    let worthwhile = |run: &&[Layer]| {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let sizes = || run.iter().map(|layer| layer.bytes.max(SMALL_LAYER));
        let total: u64 = sizes().sum();
        run.iter().all(|layer| layer.kind != Kind::Base)
            && total <= most_bytes
            && sizes().all(|size| size * GROWTH <= total)
            && (last.last_time <= horizon
                || last.last_time.0 - first.first_time.0 <= longest
                || run.iter().map(|layer| layer.bytes).sum::<u64>() <= negligible)
    };
    let mut runs = FAN_IN.rev().flat_map(|count| layers.windows(count).rev());
    runs.find(worthwhile).map(<[Layer]>::to_vec)
}

impl History {
    /// Replaces neighbouring layers with one that says the same.
    pub(crate) async fn merge(&self, layers: Vec<Layer>) -> Result<(), Error> {
        let packs = &self.archive.packs;
        let mut writer = LayerWriter::new(self);
        let mut scan = Scan::new(packs, &layers).await?;
        while let Some((key, revision)) = scan.next().await? {
            writer.push(key, &revision).await?;
        }
        for layer in &layers {
            for (.., extent) in &packs.root(layer).await?.commits {
                let block = packs.fetch::<CommitBlock>(layer.id, &[*extent]).await?.remove(0);
                let count = block.commits.partition_point(|each| each.commit.version <= layer.last);
                writer.push_commits(&block.free, &block.commits[..count]).await?;
            }
        }
        let (Layer { first, first_time, .. }, Layer { last, last_time, .. }) =
            (&layers[0], &layers[layers.len() - 1]);
        let (merged, _) = writer.finish(Kind::Changes).await?;
        let merged =
            Layer { first: *first, first_time: *first_time, last: *last, last_time: *last_time, ..merged };
        self.announce(&merged).await;
        self.publish(|manifest| drop(manifest.layers.splice(manifest.place_of(&layers), [merged]))).await
    }
}
