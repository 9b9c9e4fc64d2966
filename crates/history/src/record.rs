//! A commit, as the owner hands it over and as it is remembered.

use std::ops::RangeInclusive;
use std::sync::OnceLock;

use pagefold_format::proof::{Digest, Proof};
use pagefold_format::{Author, Checksum, CommitId, Delta, Page, PageNo, PageSet, Shape, Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::Staged;

/// The most that a record's `changes` may weigh, by [`Change::weight`]. A larger commit is staged.
pub const MAX_INLINE_BYTES: usize = 1 << 20;

/// A record that frees more pages than this logs them as a bitmap. Make none until every server can read format 5.
pub const MOST_LISTED_FREE: usize = 96 << 10;

/// What is known of a commit, apart from its pages. Version 0 stands for the database's creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The version that it made.
    pub version: Version,
    /// From [`crate::Times::stamp`].
    pub time: Timestamp,
    /// What its client can ask for it by.
    pub id: CommitId,
    /// The database's dimensions after it.
    pub shape: Shape,
    /// The whole database's checksum after it.
    pub checksum: Checksum,
}

/// What a commit did to one page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// From [`Delta::image`].
    Image(Delta),
    /// Against the page's previous version, which must have content.
    Delta(Delta),
    /// The page has no content any more.
    Free,
}

impl Change {
    /// At least the bytes that this takes in the log, with its page number.
    pub fn weight(&self) -> usize {
        match self {
            Self::Image(delta) | Self::Delta(delta) => 9 + delta.as_bytes().len(),
            Self::Free => 6,
        }
    }
}

/// One entry of the log.
///
/// A smaller page count drops the pages above it, and a new page size drops them all. A page that enters
/// the file without being written is free.
#[derive(Clone, Debug)]
pub struct Record {
    /// The commit.
    pub commit: Commit,
    /// Each page at most once, in any order. One that `staged` has too overrides it, and is not a delta.
    pub changes: Vec<(PageNo, Change)>,
    /// The pages that are too many for the log.
    pub staged: Option<Staged>,
    /// Who made it. It must be anonymous until every server can read an author.
    pub author: Author,
}

/// A page's content, and the version that wrote it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    /// The version that wrote it.
    pub written: Version,
    /// The content.
    pub page: Page,
}

/// One line of a database's log, as users see it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The commit.
    pub commit: Commit,
    /// How many pages it wrote, freed or dropped.
    pub pages: u32,
    /// Who made it.
    pub author: Author,
    /// Its digests, if they have been computed. See [`crate::Proofs::prove`].
    pub proof: Option<Proof>,
}

impl Summary {
    /// The digest of the history up to this commit.
    pub fn digest(&self) -> Option<Digest> {
        Some(self.proof?.digest(self.commit.version, self.commit.time, &self.author))
    }
}

/// All that is kept of a commit apart from its pages' contents, which are filed by page.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommitMetadata {
    pub commit: Commit,
    /// The pages that it wrote, freed or dropped.
    pub touched: Runs,
    /// The pages that joined or left the set of free pages.
    pub flipped: Runs,
    /// This and the proof are stored at the end of the commit block.
    #[serde(skip)]
    pub author: Author,
    /// Set some time after the commit, and before it is folded.
    #[serde(skip)]
    pub proof: OnceLock<Proof>,
}

impl CommitMetadata {
    pub fn summary(&self) -> Summary {
        Summary {
            commit: self.commit,
            pages: self.touched.page_count(),
            author: self.author.clone(),
            proof: self.proof.get().copied(),
        }
    }

    /// Roughly the memory that it takes.
    pub fn weight(&self) -> usize {
        let labels = [&self.author.subject, &self.author.note].into_iter().flatten();
        let text: usize = labels.map(|label| label.as_str().len()).sum();
        size_of::<Self>() + self.touched.weight() + self.flipped.weight() + text
    }
}

/// A set of pages as runs of first page and length. Unlike a bitmap, it is small when the set is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Runs(Vec<(u32, u32)>);

impl Runs {
    pub fn from_sorted(pages: impl IntoIterator<Item = u32>) -> Self {
        let mut runs: Vec<(u32, u32)> = Vec::new();
        for page in pages {
            match runs.last_mut() {
                Some((first, length)) if *first + *length == page => *length += 1,
                _ => runs.push((page, 1)),
            }
        }
        Self(runs)
    }

    /// This takes time for each run, and not for each page.
    pub fn of(pages: &PageSet) -> Self {
        let mut pages = pages.iter();
        let runs = std::iter::from_fn(|| pages.next_range());
        Self(runs.map(|run| (*run.start(), run.end() - run.start() + 1)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, page: PageNo) -> bool {
        self.ranges().any(|run| run.contains(&page.0))
    }

    pub fn page_count(&self) -> u32 {
        self.0.iter().map(|(_, length)| length).sum()
    }

    pub fn weight(&self) -> usize {
        size_of_val(&self.0[..])
    }

    pub fn add_to(&self, set: &mut PageSet) {
        for run in self.ranges() {
            if run.start() == run.end() {
                set.insert(*run.start());
            } else {
                set.insert_range(run);
            }
        }
    }

    pub fn flip_in(&self, set: &mut PageSet) {
        /// Flipping a whole set costs about as much as flipping this many pages one by one.
        const FEW_PAGES: u32 = 64;
        if self.page_count() <= FEW_PAGES {
            return self.pages().for_each(|page| flip(set, page));
        }
        let mut pages = PageSet::new();
        self.add_to(&mut pages);
        *set ^= pages;
    }

    pub fn pages(&self) -> impl Iterator<Item = u32> {
        self.ranges().flatten()
    }

    fn ranges(&self) -> impl Iterator<Item = RangeInclusive<u32>> {
        self.0.iter().map(|&(first, length)| first..=first + (length - 1))
    }
}

pub(crate) fn flip(set: &mut PageSet, page: u32) {
    if !set.insert(page) {
        set.remove(page);
    }
}
