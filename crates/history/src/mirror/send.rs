//! A source's part: giving its commits back as they were logged. That folds nothing. The newest come from the memtable with
//! no I/O, and those that a mirror is too late for from the layers.

use std::collections::HashMap;

use bytes::Bytes;
use pagefold_format::{Delta, PageNo, PageSet, Timestamp, Version, pages_above, truncate_set};

use super::batch::{Batch, Content, Entry, Part, kept};
use crate::Mirroring;
use crate::revision::Revision;
use crate::witness::Writers;
use crate::{Change, Commit, Error, MAX_INLINE_BYTES, Summary};

/// A commit that touches more than this goes in parts, however little it changes. Nor are more pages read at a time.
pub(super) const ROUND_BYTES: u64 = 16 << 20;
/// No more pages are read than could fit if each took this much.
const SMALL_CHANGE: usize = 64;

/// What follows some commit.
pub struct Shipment {
    /// For [`crate::History::receive`].
    pub batch: Bytes,
    /// The weight of its commits or pages.
    pub bytes: usize,
    /// The newest version when it was begun.
    pub head: Version,
    /// Whether it ends before that.
    pub has_more: bool,
}

/// A commit, and the pages that a mirror has to be told of.
type Touched = (Summary, PageSet);

impl Mirroring<'_> {
    /// Up to `most_bytes` of what follows the pinned commit `base`, of whose successor the mirror has the pages up to `after`.
    /// If the head will have no successor up to some time, that is `through`.
    ///
    /// `None` if the next version is not kept.
    pub async fn ship(
        self,
        base: Commit,
        after: PageNo,
        most_bytes: usize,
        through: Option<Timestamp>,
    ) -> Result<Option<Shipment>, Error> {
        let (head, manifest) = (self.0.head().version, self.0.manifest());
        let (sequence, policy) = (manifest.sequence, self.policy(&manifest, through.is_some()));
        let lent = through.map(|_| manifest.extras.lent.for_mirror(base.time)).unwrap_or_default();
        drop(manifest);
        let disputed = Some(Writers(self.0).disputed_times());
        let first = base.version.next();
        let last = head.min(Version(first.0 + (most_bytes / SMALL_CHANGE / 4) as u64));
        let listed = if first <= last { self.0.versions.commits(first..=last).await? } else { Vec::new() };
        let in_a_row = listed.into_iter().zip(first.0..).take_while(|(it, due)| it.commit.version.0 == *due);
        let summaries = Vec::from_iter(in_a_row.map(|(summary, _)| summary));
        if summaries.is_empty() && first <= head {
            return Ok(None);
        }
        let entries =
            if after == PageNo(0) { self.entries(base, &summaries, most_bytes).await? } else { None };
        let (bytes, reached, content) = match entries {
            Some(entries) => {
                let reached = entries.last().map_or(base, |last| last.commit);
                (entries.iter().map(Entry::weight).sum(), reached, Content::Commits(entries))
            }
            None => {
                let part = self.part(base, &summaries[0], after, most_bytes).await?;
                let bytes = part.pages.len() * part.commit.shape.page_size.bytes();
                (bytes, if part.is_last { part.commit } else { base }, Content::Part(part))
            }
        };
        let has_more = reached.version < head;
        let through = through.filter(|_| !has_more);
        let batch = Batch {
            base,
            sequence,
            policy,
            content,
            through,
            lent,
            disputed,
            count: Some(self.0.times().count()),
        };
        Ok(Some(Shipment { batch: batch.encode().await?, bytes, head, has_more }))
    }

    /// As many of some commits as fit. `None` if the first is too large for a log.
    async fn entries(
        self,
        mut before: Commit,
        summaries: &[Summary],
        mut room: usize,
    ) -> Result<Option<Vec<Entry>>, Error> {
        let mut entries = Vec::new();
        while entries.len() < summaries.len() {
            let (mut round, mut pages) = (Vec::new(), 0);
            for summary in &summaries[entries.len()..] {
                pages += u64::from(summary.pages);
                let page_size = summary.commit.shape.page_size.bytes().max(before.shape.page_size.bytes());
                let is_enough = !round.is_empty() && pages > (room / SMALL_CHANGE) as u64;
                if is_enough || pages * page_size as u64 > ROUND_BYTES {
                    break;
                }
                round.push((summary.clone(), self.pages_to_tell(before, summary.commit).await?));
                before = summary.commit;
            }
            let mut is_large = round.is_empty();
            for entry in self.read_round(round).await? {
                is_large = entry.weight() > MAX_INLINE_BYTES;
                match room.checked_sub(entry.weight()) {
                    _ if is_large => break,
                    Some(left) => room = left,
                    None => return Ok(Some(entries)),
                }
                entries.push(entry);
                tokio::task::consume_budget().await;
            }
            if is_large {
                return Ok(Some(entries).filter(|entries| !entries.is_empty()));
            }
        }
        Ok(Some(entries))
    }

    /// The pages that a commit has touched, without those that it cut off the file, or added to it unwritten.
    async fn pages_to_tell(self, before: Commit, commit: Commit) -> Result<PageSet, Error> {
        let pages = self.0.versions.changed(before.version, commit.version).await?;
        let mut pages = pages.ok_or_else(|| self.0.versions.no_such_version(before.version))?;
        truncate_set(&mut pages, commit.shape.page_count);
        let added = pages_above(kept(before.shape, commit.shape), commit.shape.page_count);
        // Naming a few costs less than finding out which they are.
        if added.len() * commit.shape.page_size.bytes() as u64 > ROUND_BYTES {
            pages -= added & &*self.0.versions.free_pages(commit.version).await?;
        }
        Ok(pages)
    }

    /// What some consecutive commits did to their pages.
    async fn read_round(self, round: Vec<Touched>) -> Result<impl Iterator<Item = Entry> + use<>, Error> {
        let mut known = HashMap::<(PageNo, Version), Revision>::new();
        // From the last, since a page's chain has its earlier revisions too. The first that is not in memory reads every page,
        // so that the blocks are fetched together.
        let mut is_fetched = false;
        for (at, (Summary { commit, .. }, pages)) in round.iter().enumerate().rev() {
            let version = commit.version;
            if let Some(segment) =
                self.0.versions.state.read().memtable.segments_after(Version(version.0 - 1)).next()
            {
                let find = |page| Some(((page, version), segment.revision(page, version)?.clone()));
                known.extend(pages.iter().map(PageNo).filter_map(find));
            }
            let mut missing: PageSet =
                pages.iter().filter(|page| !known.contains_key(&(PageNo(*page), version))).collect();
            if missing.is_empty() {
                continue;
            }
            if !std::mem::replace(&mut is_fetched, true) {
                round[..at].iter().for_each(|(_, earlier)| missing.extend(earlier));
            }
            let missing = Vec::from_iter(missing.iter().map(PageNo));
            let chains =
                self.0.versions.chains(&self.0.archive.packs, &missing, version, commit.shape.page_count);
            for (page, chain) in Box::pin(chains).await? {
                for (written, revision) in chain.revisions() {
                    known.entry((page, *written)).or_insert_with(|| revision.clone());
                }
                if pages.contains(page.0) && !known.contains_key(&(page, version)) {
                    let content = chain.build()?.map_or(Revision::Free, |it| Revision::Image(it.stored.page));
                    known.insert((page, version), content);
                }
            }
            tokio::task::consume_budget().await;
        }
        Ok(round.into_iter().map(move |(Summary { commit, author, .. }, pages)| {
            let change = |page| match known.remove(&(page, commit.version)) {
                Some(Revision::Image(image)) => (page, Change::Image(Delta::image(&image))),
                Some(Revision::Delta(delta)) => (page, Change::Delta(delta)),
                Some(Revision::Free) | None => (page, Change::Free),
            };
            Entry { commit, author, changes: pages.iter().map(PageNo).map(change).collect() }
        }))
    }

    async fn part(
        self,
        before: Commit,
        Summary { commit, author, .. }: &Summary,
        after: PageNo,
        most_bytes: usize,
    ) -> Result<Part, Error> {
        let mut all = self.pages_to_tell(before, *commit).await?;
        // A layer has at least one page.
        all.extend(all.is_empty().then_some(PageNo::FIRST.0));
        let mut rest = all.into_range(after.0.saturating_add(1)..).map(PageNo);
        let pages = Vec::from_iter(rest.by_ref().take(most_bytes / commit.shape.page_size.bytes()));
        let built = Box::pin(self.0.versions.build(&self.0.archive.packs, &pages, commit.version)).await?;
        let mut built = HashMap::<_, _>::from_iter(built);
        let pages =
            pages.into_iter().map(|page| (page, built.remove(&page).map(|it| it.stored.page))).collect();
        Ok(Part { commit: *commit, author: author.clone(), after, pages, is_last: rest.next().is_none() })
    }
}
