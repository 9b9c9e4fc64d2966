//! The versions of one page, and how they add up to its content.

use pagefold_format::{Delta, Page, Version};

use crate::{Error, Stored};

/// A page is stored whole again once the deltas since its last image weigh this many pages.
const CHAIN_PAGES: usize = 4;
/// What a delta weighs on top of its bytes. It bounds a chain's length as well as its size.
const LINK_WEIGHT: usize = 32;

/// One version of one page.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Revision {
    Image(Page),
    /// Against the revision before it.
    Delta(Delta),
    Free,
}

impl Revision {
    /// Whether a reader needs nothing older.
    pub fn stands_alone(&self) -> bool {
        !matches!(self, Self::Delta(_))
    }

    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Image(page) => page,
            Self::Delta(delta) => delta.as_bytes(),
            Self::Free => &[],
        }
    }

    pub fn weight(&self) -> usize {
        LINK_WEIGHT + self.bytes().len()
    }
}

/// A page's content, and what it would cost to read back.
#[derive(Clone)]
pub(crate) struct Built {
    pub stored: Stored,
    /// The weight of the deltas since the last image.
    pub chain: usize,
}

impl Built {
    /// Whether a delta from this page is worth keeping as one. A large delta compresses worse than its page.
    pub fn has_room_for(&self, delta: &Revision) -> bool {
        let size = self.stored.page.len();
        delta.weight() <= size / 2 && self.chain + delta.weight() <= CHAIN_PAGES * size
    }
}

/// The revisions that make up one version of a page, gathered newest first.
#[derive(Default)]
pub(crate) struct Chain(Vec<(Version, Revision)>);

impl Chain {
    /// That of the last of some revisions, which are oldest first.
    pub fn of(revisions: &[(Version, Revision)]) -> Self {
        let mut chain = Self::default();
        chain.extend(revisions.iter().rev().cloned());
        chain
    }

    pub fn revisions(&self) -> &[(Version, Revision)] {
        &self.0
    }

    pub fn newest(&self) -> Option<Version> {
        self.0.first().map(|(version, _)| *version)
    }

    pub fn is_free(&self) -> bool {
        matches!(self.0.first(), Some((_, Revision::Free)))
    }

    pub fn is_complete(&self) -> bool {
        self.0.last().is_some_and(|(_, revision)| revision.stands_alone())
    }

    /// Takes older and older revisions until it needs no more.
    pub fn extend(&mut self, revisions: impl IntoIterator<Item = (Version, Revision)>) {
        let mut revisions = revisions.into_iter();
        while !self.is_complete()
            && let Some(revision) = revisions.next()
        {
            self.0.push(revision);
        }
    }

    pub fn append(&mut self, older: Self) {
        self.extend(older.0);
    }

    /// Takes in revisions that lie among its own. Of two at one version, the other chain's counts.
    pub fn interleave(&mut self, mut other: Self) {
        other.0.append(&mut self.0);
        other.0.sort_by_key(|(version, _)| std::cmp::Reverse(*version));
        other.0.dedup_by_key(|(version, _)| *version);
        self.append(other);
    }

    /// The page, or `None` if it is free.
    pub fn build(self) -> Result<Option<Built>, Error> {
        self.replay(|_| {})
    }

    /// The same for one that has all revisions since some content of the page, though perhaps no image.
    pub fn build_over(mut self, base: Built) -> Result<Option<Built>, Error> {
        self.0.retain(|(version, _)| *version > base.stored.written);
        let below = if self.is_complete() { 0 } else { base.chain };
        self.extend([(base.stored.written, Revision::Image(base.stored.page))]);
        Ok(self.build()?.map(|built| Built { chain: built.chain + below, ..built }))
    }

    /// As [`Chain::build`], and it shows `visit` each content on the way.
    pub fn replay(mut self, mut visit: impl FnMut(&Stored)) -> Result<Option<Built>, Error> {
        let mut stored = match self.0.pop() {
            Some((written, Revision::Image(page))) => Stored { written, page },
            Some((_, Revision::Free)) | None if self.0.is_empty() => return Ok(None),
            _ => return Err(Error::Damaged("a page's deltas have no image under them".into())),
        };
        visit(&stored);
        let mut chain = 0;
        for (version, revision) in self.0.iter().rev() {
            if let Revision::Delta(delta) = revision {
                stored = Stored { written: *version, page: delta.apply_to_own(stored.page)? };
                visit(&stored);
                chain += revision.weight();
            }
        }
        Ok(Some(Built { stored, chain }))
    }
}
