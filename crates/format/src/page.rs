//! Pages, their numbers, and the shape of a file made of them.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One page's bytes. Cloning is cheap.
pub type Page = bytes::Bytes;

/// A set of page numbers.
pub type PageSet = roaring::RoaringBitmap;

/// A page's place in the file, counted from 1 as SQLite does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageNo(pub u32);

impl PageNo {
    /// The page that holds the file's header and the root of its schema.
    pub const FIRST: Self = Self(1);
}

impl fmt::Display for PageNo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A page size that SQLite allows: a power of two from 512 to 65,536.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct PageSize(u32);

impl PageSize {
    /// The largest that SQLite allows.
    pub const LARGEST: Self = Self(65_536);

    /// The size, if SQLite allows it.
    pub fn new(bytes: usize) -> Option<Self> {
        (bytes.is_power_of_two() && (512..=65_536).contains(&bytes)).then_some(Self(bytes as u32))
    }

    /// The size in bytes.
    pub fn bytes(self) -> usize {
        self.0 as usize
    }

    /// The page at 1 GiB, which SQLite sets aside for file locks. It is neither used nor free.
    pub fn lock_page(self) -> PageNo {
        PageNo((1 << 30) / self.0 + 1)
    }
}

impl Default for PageSize {
    fn default() -> Self {
        Self(4096)
    }
}

impl TryFrom<u32> for PageSize {
    type Error = &'static str;

    fn try_from(bytes: u32) -> Result<Self, Self::Error> {
        Self::new(bytes as usize).ok_or("a page size is a power of two from 512 to 65536")
    }
}

impl From<PageSize> for u32 {
    fn from(size: PageSize) -> u32 {
        size.0
    }
}

/// The dimensions of a database at one version.
///
/// Every page up to `page_count` has content or is free, the lock page aside. Free pages are not stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// The size of every page.
    pub page_size: PageSize,
    /// The highest page number; 0 for an empty database.
    pub page_count: u32,
    /// How many pages are free.
    pub free_count: u32,
    /// The lowest free page.
    pub first_free: Option<PageNo>,
}

impl Shape {
    /// The length of the database as a file.
    pub fn file_size(&self) -> u64 {
        u64::from(self.page_count) * self.page_size.bytes() as u64
    }

    /// The bytes of its pages that are in use.
    pub fn used_size(self) -> u64 {
        u64::from(self.page_count - self.free_count) * self.page_size.bytes() as u64
    }
}

/// The pages that a file of `to` pages has and one of `from` pages lacks.
pub fn pages_above(from: u32, to: u32) -> PageSet {
    let mut pages = PageSet::new();
    if from < to {
        pages.insert_range(from + 1..=to);
    }
    pages
}

/// Takes the pages above `page_count` out of a set. `remove_range` takes time for the square of their number.
pub fn truncate_set(pages: &mut PageSet, page_count: u32) {
    if pages.max() > Some(page_count) {
        *pages &= pages_above(0, page_count);
    }
}
