//! What a commit counts on, and changes, apart from its pages.

use pagefold_format::zeroing::zero_unused;
use pagefold_format::{Checksum, Page, PageNo, PageSet};
use serde::{Deserialize, Serialize};

use crate::protection::SequenceUse;
use crate::rows::Rows;

/// All of that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Conditions {
    /// What it has read and changed as rows.
    pub rows: Rows,
    /// What it depends on of `sqlite_sequence`, if that is less than the pages that it has read.
    pub sequences: Option<Box<SequenceUse>>,
    /// Present if its staged pages are all new: those that it has no use for.
    pub discarded: Option<Box<PageSet>>,
    /// Whether it must fail if the writer has lost the exclusive lock and another has committed.
    pub is_exclusive: bool,
    /// What the pages that it rewrites or frees were made from, apart from those that it has staged.
    pub bases: Bases,
}

/// The content of a page from which SQLite has worked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    /// The hash of all its bytes.
    Whole(Checksum),
    /// The same with its unused bytes cleared, for a page that SQLite has kept from its own commit.
    InUse(Checksum),
}

impl Base {
    /// That of a page as it was read.
    pub fn whole(number: PageNo, page: &[u8]) -> Self {
        Self::Whole(hash(number, page))
    }

    /// That of a page as it was committed, which the owner may have zeroed.
    pub fn in_use(number: PageNo, page: &[u8]) -> Self {
        Self::InUse(hash(number, zero_unused(number, page, PageNo::FIRST).as_deref().unwrap_or(page)))
    }

    fn is_of(self, number: PageNo, page: &[u8]) -> bool {
        self == match self {
            Self::Whole(_) => Self::whole(number, page),
            Self::InUse(_) => Self::in_use(number, page),
        }
    }
}

fn hash(number: PageNo, page: &[u8]) -> Checksum {
    let mut checksum = Checksum::default();
    checksum.toggle(number, page);
    checksum
}

/// The bases of some pages, in rising order. The owner refuses a change to one of which its snapshot has another content.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bases(#[serde(deserialize_with = "crate::bounded::list")] pub Vec<(PageNo, Base)>);

impl Bases {
    /// False if it names another content for a page than the one that is `stored`.
    pub fn allows(&self, number: PageNo, stored: Option<&Page>) -> bool {
        let place = self.0.binary_search_by_key(&number, |(number, _)| *number).ok();
        place.is_none_or(|place| stored.is_some_and(|page| self.0[place].1.is_of(number, page)))
    }

    /// How much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}
