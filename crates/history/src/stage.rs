//! Commits too large for the log. Their pages go straight to packs, and one small record publishes them.

use std::sync::Arc;

use pagefold_format::proof::ContentHash;
use pagefold_format::{Checksum, Delta, Page, PageNo, PageSet, PageSize, Version};

use crate::layer::{Kind, Layer, LayerWriter, Root};
use crate::offload::offload;
use crate::revision::{Built, Revision};
use crate::{Archive, Commit, Error, History, Pin};

/// A large commit on its way to the pack store. Dropping it abandons it, and its packs are swept.
pub struct Staging {
    history: Arc<History>,
    base: Commit,
    pin: Pin,
    page_size: PageSize,
    writer: LayerWriter,
    last: PageNo,
    checksum_change: Checksum,
    content_change: ContentHash,
    is_altered: bool,
    keeps_deltas: bool,
    new_pages: Option<NewPages>,
    /// The pages of a staging that only frees. They are out of the hashes already, but are written only at the end.
    frees: PageSet,
}

/// What lets pages be discarded again from a staging that replaces none.
struct NewPages {
    numbers: PageSet,
    /// What each of them has added to the checksum, in order.
    parts: Vec<Checksum>,
    most: u64,
}

/// Pages that are durable in the pack store, and invisible until a record names them.
#[derive(Clone, Debug)]
pub struct Staged {
    pub(crate) layer: Layer,
    root: Arc<Root>,
    checksum_change: Checksum,
    /// These pages, less those that they replace. It spares reading them back, and is not logged.
    pub(crate) content_change: Option<ContentHash>,
    is_altered: bool,
}

impl History {
    /// Starts a large commit on top of `base`. It may be logged only if none of its pages has changed since.
    pub async fn stage(self: &Arc<Self>, base: Version, page_size: PageSize) -> Result<Staging, Error> {
        let pin = self.versions.pin(base)?;
        let base = self.versions.commit(base).await?;
        // A new page size replaces every page, so there is no need to read them.
        let checksum_change =
            if page_size == base.shape.page_size { Checksum::default() } else { base.checksum };
        self.whereabouts().find_room().await?;
        self.whereabouts().require_room(1)?;
        let writer = LayerWriter::new(self);
        Ok(Staging {
            history: self.clone(),
            base,
            pin,
            page_size,
            writer,
            last: PageNo(0),
            checksum_change,
            content_change: ContentHash::default(),
            is_altered: false,
            keeps_deltas: false,
            new_pages: None,
            frees: PageSet::new(),
        })
    }
}

impl Staging {
    /// Takes every page for a new one, whatever the base has there. Any of the first `most` can then be discarded.
    pub fn of_new_pages(self, most: u64) -> Self {
        Self { new_pages: Some(NewPages { numbers: PageSet::new(), parts: Vec::new(), most }), ..self }
    }

    /// Keeps a page that differs little from the base's as a delta. The commit's record must then change no staged page again.
    pub fn with_deltas(self) -> Self {
        Self { keeps_deltas: true, ..self }
    }

    /// Takes some of those out of the checksum again. The commit's record must free them.
    pub fn discard(&mut self, pages: &PageSet) -> Result<(), Error> {
        let new_pages = self.new_pages.as_ref().filter(|it| pages.is_subset(&it.numbers));
        let NewPages { numbers, parts, .. } =
            new_pages.ok_or(Error::Invalid("those pages can't be discarded".into()))?;
        for (_, part) in numbers.iter().zip(parts).filter(|(page, _)| pages.contains(*page)) {
            self.checksum_change.0 ^= part.0;
        }
        Ok(())
    }

    /// Notes that some page is not as its writer sent it.
    pub fn note_altered(&mut self) {
        self.is_altered = true;
    }

    /// Adds pages, in rising order over all calls. `None` frees the page.
    pub async fn push(&mut self, pages: Vec<(PageNo, Option<Page>)>) -> Result<(), Error> {
        for (page, content) in &pages {
            if *page <= self.last
                || !self.frees.is_empty()
                || content.as_ref().is_some_and(|content| content.len() != self.page_size.bytes())
            {
                return Err(Error::Invalid(format!(
                    "staged page {page} is out of order or of the wrong size"
                )));
            }
            self.last = *page;
        }
        let replaced =
            Vec::from_iter(pages.iter().map(|(page, _)| *page).filter(|page| page.0 <= self.kept()));
        let replaced = self.history.versions.peek_many(replaced, self.base.version).await?;
        replaced.iter().for_each(|(page, old)| self.checksum_change.toggle(*page, &old.stored.page));
        let keeps_deltas = self.keeps_deltas;
        let (revisions, content_change) = offload(move || compare(pages, &replaced, keeps_deltas)).await?;
        self.content_change.add(&content_change);
        for (page, content, revision) in revisions {
            if let Some(content) = &content {
                let before = self.checksum_change;
                self.checksum_change.toggle(page, content);
                if let Some(new_pages) =
                    self.new_pages.as_mut().filter(|it| (it.parts.len() as u64) < it.most)
                {
                    new_pages.numbers.insert(page.0);
                    new_pages.parts.push(Checksum(before.0 ^ self.checksum_change.0));
                }
            }
            self.writer.push((page, Version(0)), &revision).await?;
        }
        Ok(())
    }

    /// Has it free these pages and do nothing else, on top of a `base` that may be later than before. Only those are read that
    /// have come, gone or changed since the last call. The new ones may have `most_bytes`.
    pub async fn free_only(&mut self, pages: PageSet, base: Version, most_bytes: usize) -> Result<(), Error> {
        let versions = &self.history.versions;
        let (pin, later) = (versions.pin(base)?, versions.commit(base).await?);
        let is_sound = self.last == PageNo(0)
            && self.new_pages.is_none()
            && base >= self.base.version
            && [self.base, later].iter().all(|it| it.shape.page_size == self.page_size)
            && pages.range_cardinality(1..=later.shape.page_count.max(1)) == pages.len()
            && pages.difference_len(&self.frees) <= (most_bytes / self.page_size.bytes()) as u64;
        let changed = if is_sound { versions.changed(self.base.version, base).await? } else { None };
        let same =
            (&self.frees & &pages) - changed.ok_or(Error::Invalid("those pages can't be freed".into()))?;
        let kept = self.take_out((&self.frees - &same).into_iter()).await?;
        self.content_change.add(&kept);
        (self.base, self.pin) = (later, pin);
        let freed = self.take_out((&pages - same).into_iter()).await?;
        self.content_change.remove(&freed);
        self.frees = pages;
        Ok(())
    }

    /// Makes the pages durable. `page_count` is the database's length after the commit.
    pub async fn finish(mut self, page_count: u32) -> Result<Staged, Error> {
        for page in self.frees.iter().map(PageNo) {
            self.writer.push((page, Version(0)), &Revision::Free).await?;
            self.last = page;
        }
        if self.last.0 > page_count {
            return Err(Error::Invalid(format!("staged page {} is past the database's end", self.last)));
        }
        if page_count < self.kept() {
            let dropped = self.history.versions.used_above(page_count, &self.base).await?;
            self.take_out(dropped.into_iter()).await?;
        }
        let (layer, root) = self.writer.finish(Kind::Staged).await?;
        Ok(Staged {
            layer,
            root: Arc::new(root),
            checksum_change: self.checksum_change,
            is_altered: self.is_altered,
            content_change: Some(self.content_change),
        })
    }

    /// How many of the base's pages stay unless they are replaced or dropped.
    fn kept(&self) -> u32 {
        if self.page_size == self.base.shape.page_size && self.new_pages.is_none() {
            self.base.shape.page_count
        } else {
            0
        }
    }

    /// Takes some of the base's pages out of the checksum, or puts them back, and returns their hash.
    async fn take_out(&mut self, pages: impl Iterator<Item = u32>) -> Result<ContentHash, Error> {
        let (checksum, content) =
            self.history.versions.hash(&self.history.archive.packs, pages, &self.base).await?;
        self.checksum_change.0 ^= checksum.0;
        Ok(content)
    }
}

/// Each page with its content and what is stored of it, and what they all do to the hash of the pages that they replace.
fn compare(
    pages: Vec<(PageNo, Option<Page>)>,
    replaced: &[(PageNo, Built)],
    keeps_deltas: bool,
) -> (Vec<(PageNo, Option<Page>, Revision)>, ContentHash) {
    let mut change: ContentHash =
        pages.iter().filter_map(|(page, content)| Some((*page, content.clone()?))).collect();
    change.remove(&replaced.iter().map(|(page, old)| (*page, old.stored.page.clone())).collect());
    let delta = |page: PageNo, content: &Page| {
        let old = &replaced
            [replaced.binary_search_by_key(&page, |(page, _)| *page).ok().filter(|_| keeps_deltas)?]
        .1;
        Some(Revision::Delta(Delta::between(&old.stored.page, content)))
            .filter(|delta| old.has_room_for(delta))
    };
    let revise = |(page, content): (PageNo, Option<Page>)| {
        let revision =
            content.as_ref().map(|it| delta(page, it).unwrap_or_else(|| Revision::Image(it.clone())));
        (page, content, revision.unwrap_or(Revision::Free))
    };
    (pages.into_iter().map(revise).collect(), change)
}

impl Staged {
    /// Whether it has a page as a delta from the version before.
    pub(crate) fn has_delta(&self, page: PageNo) -> bool {
        self.root.pages.contains(page.0) && !self.root.replaced.contains(page.0)
    }

    /// The staged pages of a record that was found in the log.
    pub(crate) async fn recover(layer: Layer, archive: &Archive) -> Result<Self, Error> {
        Ok(Self {
            root: archive.packs.root(&layer).await?,
            layer,
            checksum_change: Checksum::default(),
            content_change: None,
            is_altered: false,
        })
    }

    /// What spares a follower the read of the pack store, if it is given to [`Pushed::keep_root`](crate::Pushed::keep_root).
    pub fn root_to_push(&self) -> bytes::Bytes {
        crate::keys::encode(&(self.layer.id, self.layer.root, &*self.root))
    }

    /// The pages written or freed.
    pub fn pages(&self) -> &PageSet {
        &self.root.pages
    }

    /// See [`Staging::note_altered`]. It is not logged.
    pub fn is_altered(&self) -> bool {
        self.is_altered
    }

    /// The pages freed.
    pub fn freed(&self) -> &PageSet {
        &self.root.freed
    }

    /// XOR this into the checksum: it takes out what was replaced or dropped, and puts in the new pages.
    pub fn checksum_change(&self) -> Checksum {
        self.checksum_change
    }
}
