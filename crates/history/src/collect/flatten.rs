//! Writing a base: one image of each page as of its first commit, and all later revisions as they are.

use pagefold_format::{PageNo, PageSet, Version, pages_above};
use serde::{Deserialize, Serialize};

use crate::layer::{CommitBlock, Kind, Layer, LayerWriter, Packs, Scan};
use crate::pinned::PinnedWriter;
use crate::record::{CommitMetadata, Runs};
use crate::revision::{Chain, Revision};
use crate::{Commit, Error, Summary};

/// One step of a collection. It writes a base's pages from `first_page` on, until it has about `most_bytes` before compression.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Step {
    pub horizon: Commit,
    pub first_page: u32,
    pub most_bytes: u64,
}

impl Step {
    /// The new layer, which its caller dates, and the page at which the next step begins if there is one.
    pub async fn write(
        self,
        packs: &Packs,
        layers: &[Layer],
        mut writer: LayerWriter,
        pinned: Option<&mut PinnedWriter>,
    ) -> Result<(Layer, Option<PageNo>), Error> {
        let (scan, is_full) =
            (Scan::new(packs, layers).starting_at(self.first_page), |_, bytes| bytes >= self.most_bytes);
        let next_page = write_pages(scan, &mut writer, &self.horizon, pinned, is_full).await?;
        if next_page.is_none() {
            write_commits(packs, &mut writer, layers, self.horizon.version).await?;
        }
        let (layer, _) = writer.finish(if next_page.is_some() { Kind::Part } else { Kind::Base }).await?;
        Ok((layer, next_page))
    }
}

/// A commit as a base has its first. With nothing before it, it has written every page.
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

/// Writes what a scan has, without the versions before `horizon`. Returns the first page before which it `stops`, which is
/// asked along with the bytes that have been written.
pub(crate) async fn write_pages(
    mut scan: Scan<'_>,
    writer: &mut LayerWriter,
    horizon: &Commit,
    mut pinned: Option<&mut PinnedWriter>,
    stops: impl Fn(PageNo, u64) -> bool,
) -> Result<Option<PageNo>, Error> {
    writer.count_as_oldest(horizon.version);
    let (mut next, mut expired) = (scan.next().await?, Vec::new());
    while let Some(((page, _), _)) = next {
        if stops(page, writer.raw_bytes() + pinned.as_ref().map_or(0, |it| it.raw_bytes())) {
            return Ok(Some(page));
        }
        while let Some(((_, version), revision)) =
            next.take_if(|(key, _)| key.0 == page && key.1 <= horizon.version)
        {
            if let Some(pinned) = &mut pinned {
                pinned.keep(page, &expired, version).await?;
            }
            if revision.stands_alone() {
                expired.clear();
            }
            expired.push((version, revision));
            next = scan.next().await?;
        }
        if page.0 > horizon.shape.page_count {
            if let Some(pinned) = &mut pinned {
                pinned.keep(page, &expired, horizon.version).await?;
            }
        } else if let Some(built) = Chain::of(&expired).build()? {
            writer.push((page, built.stored.written), &Revision::Image(built.stored.page)).await?;
        }
        expired.clear();
        while let Some((key, revision)) = next.take_if(|(key, _)| key.0 == page) {
            writer.push(key, &revision).await?;
            next = scan.next().await?;
        }
    }
    Ok(None)
}

/// Writes the commits of some layers. With a `horizon`, they begin there, as a base's do.
pub(crate) async fn write_commits(
    packs: &Packs,
    writer: &mut LayerWriter,
    layers: &[Layer],
    horizon: Version,
) -> Result<(), Error> {
    for layer in layers.iter().filter(|layer| layer.has_commits() && layer.last >= horizon) {
        let root = packs.root(layer).await?;
        let start = root.commits.partition_point(|(first, ..)| *first <= horizon).saturating_sub(1);
        for (.., extent) in root.commits[start..].iter().take_while(|(first, ..)| *first <= layer.last) {
            let CommitBlock { mut free, commits } = packs.fetch(layer, &[*extent]).await?.remove(0);
            let commits = &commits[..commits.partition_point(|each| each.commit.version <= layer.last)];
            let (expired, kept) =
                commits.split_at(commits.partition_point(|each| each.commit.version <= horizon));
            flip_all(expired, &mut free);
            if let Some(first) = expired.last().filter(|each| each.commit.version == horizon) {
                writer.push_commits(&free, &[base_commit(first.summary())]).await?;
            }
            writer.push_commits(&free, kept).await?;
        }
    }
    Ok(())
}

fn flip_all(commits: &[CommitMetadata], free: &mut PageSet) {
    commits.iter().for_each(|each| each.flipped.flip_in(free));
}
