//! Collection: flattening the layers that have left the window into one image of each page.
//!
//! That rewrites the whole database, so it waits until a fixed share of what it would read is garbage or
//! new. Its work then grows with the churn, whatever the size, and the space stays near the least possible.

use pagefold_format::{PageNo, Version, pages_above, truncate_set};

use crate::layer::{Kind, Layer, LayerWriter, Packs, Scan, since_base};
use crate::manifest::Manifest;
use crate::read::BATCH_BYTES;
use crate::record::{CommitMetadata, Runs};
use crate::revision::{Chain, Revision};
use crate::{Commit, Error, History, Summary};

/// Expired layers are flattened once they take this many times the space that is known to be needed.
const WASTE: f64 = 1.2;

impl History {
    /// The oldest layers, as far as neither the window nor a reader needs any version in them but the last.
    pub(crate) fn expired<'a>(&self, manifest: &'a Manifest) -> &'a [Layer] {
        let (horizon, pinned) = (self.horizon(), self.versions.pins.oldest().unwrap_or(Version(u64::MAX)));
        let layers = &manifest.layers;
        let count = layers.partition_point(|layer| layer.last_time <= horizon && layer.last <= pinned);
        &layers[..manifest.whole_commits(count)]
    }

    /// Whether flattening these layers would free enough to pay for itself, or may bring the packs within a `limit` that they are over.
    pub(crate) async fn is_wasteful(&self, layers: &[Layer], limit: Option<u64>) -> Result<bool, Error> {
        let Some(last) = layers.last() else { return Ok(false) };
        if self.has_damage_in(layers) {
            return Ok(true);
        }
        let flat = layers.iter().enumerate().filter(|(_, layer)| layer.kind != Kind::Changes);
        let Some((at, largest)) = flat.max_by_key(|(_, layer)| layer.bytes) else { return Ok(true) };

        let root = self.archive.packs.root(largest).await?;
        let mut needed = &root.pages - &root.freed;
        let stored = needed.len();
        let shape = self.versions.commit(last.last).await?.shape;
        truncate_set(&mut needed, shape.page_count);
        let mut untouched = needed.clone();
        for layer in &layers[at + 1..] {
            let root = self.archive.packs.root(layer).await?;
            needed -= &root.replaced;
            untouched -= &root.pages;
        }
        let needed_bytes = largest.bytes as f64 * needed.len() as f64 / stored.max(1) as f64;
        let total: u64 = layers.iter().map(|layer| layer.bytes).sum();
        // A page that has changed may have shrunk to nothing. What a staged layer takes as a base is not known.
        let gone = (stored - untouched.len()) * shape.page_size.bytes() as u64;
        let stays = if largest.kind == Kind::Base { largest.bytes.saturating_sub(gone) } else { 0 };
        let may_fit =
            limit.is_some_and(|limit| self.usage().pack_bytes + stays <= limit.saturating_add(total));
        Ok((layers.len() > 1 || largest.kind != Kind::Base)
            && (may_fit || total as f64 >= WASTE * needed_bytes))
    }

    /// Replaces the oldest layers with a base of their last version, unless a reader has come for an older one.
    pub(crate) async fn flatten(&self, layers: Vec<Layer>) -> Result<(), Error> {
        let gc_horizon = self.versions.commit(layers[layers.len() - 1].last).await?;
        if self.hold().is_some() || !self.versions.pins.raise_gc_horizon(gc_horizon.version) {
            return Ok(());
        }
        let mut writer = LayerWriter::new(self);
        if self.has_damage_in(&layers) {
            self.write_by_page(&mut writer, &gc_horizon).await?;
        } else {
            write_by_scan(&self.archive.packs, &mut writer, &layers, &gc_horizon).await?;
        }

        let metadata = base_commit(self.versions.summary(gc_horizon.version).await?);
        writer.push_commits(&*self.versions.free_pages(gc_horizon.version).await?, &[metadata]).await?;
        let (mut base, _) = writer.finish(Kind::Base).await?;
        base.date(&gc_horizon, &gc_horizon);
        self.announce(&base).await;
        self.publish(|manifest| {
            if self.hold().is_some() {
                // It was placed while the base was being written.
                return self.versions.pins.restore_gc_horizon(manifest.gc_horizon.version);
            }
            manifest.layers.splice(manifest.place_of(&layers), [base]);
            manifest.forget_old_damage();
            manifest.gc_horizon = gc_horizon;
        })
        .await
    }

    fn has_damage_in(&self, layers: &[Layer]) -> bool {
        let manifest = self.manifest();
        layers.iter().any(|layer| manifest.is_damaged(layer))
    }

    /// Like [`write_by_scan`] with many more requests, but it reads only what that version needs.
    async fn write_by_page(&self, writer: &mut LayerWriter, gc_horizon: &Commit) -> Result<(), Error> {
        let pages: Vec<_> = self.versions.used_above(0, gc_horizon).await?.into_iter().map(PageNo).collect();
        for batch in pages.chunks(BATCH_BYTES / gc_horizon.shape.page_size.bytes()) {
            for (page, built) in self.versions.build(&self.archive.packs, batch, gc_horizon.version).await? {
                writer.push((page, built.stored.written), &Revision::Image(built.stored.page)).await?;
            }
        }
        Ok(())
    }
}

/// A commit as a base has it. With nothing before it, it has written every page.
pub(crate) fn base_commit(Summary { commit, author, proof, .. }: Summary) -> CommitMetadata {
    let touched = Runs::of(&pages_above(0, commit.shape.page_count));
    CommitMetadata {
        commit,
        touched,
        flipped: Runs::default(),
        author,
        proof: proof.map(Into::into).unwrap_or_default(),
    }
}

/// Writes the pages of `gc_horizon`, with which the layers end, by reading all that those have.
pub(crate) async fn write_by_scan(
    packs: &Packs,
    writer: &mut LayerWriter,
    layers: &[Layer],
    gc_horizon: &Commit,
) -> Result<(), Error> {
    let mut scan = Scan::new(packs, since_base(layers, gc_horizon.version)).await?;
    let (mut page, mut revisions) = (PageNo::FIRST, Vec::new());
    while let Some(((next, version), revision)) = scan.next().await?
        && next.0 <= gc_horizon.shape.page_count
    {
        if next != page {
            write_image(writer, page, &mut revisions).await?;
            page = next;
        } else if revision.stands_alone() {
            revisions.clear();
        }
        revisions.push((version, revision));
    }
    write_image(writer, page, &mut revisions).await
}

/// Writes what a page's revisions, oldest first, add up to, and empties them.
async fn write_image(
    writer: &mut LayerWriter,
    page: PageNo,
    revisions: &mut Vec<(Version, Revision)>,
) -> Result<(), Error> {
    let mut chain = Chain::default();
    chain.extend(revisions.drain(..).rev());
    match chain.build()? {
        Some(built) => writer.push((page, built.stored.written), &Revision::Image(built.stored.page)).await,
        None => Ok(()),
    }
}
