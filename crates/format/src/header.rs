//! The first 100 bytes of a SQLite file.

use crate::{PageNo, PageSize, Shape};

/// The header's length.
pub const LENGTH: usize = 100;

const MAGIC: &[u8; 16] = b"SQLite format 3\0";
const PAGE_SIZE: usize = 16;
const WRITE_FORMAT: usize = 18;
const RESERVED_BYTES: usize = 20;
const CHANGE_COUNTER: usize = 24;
const PAGE_COUNT: usize = 28;
const FIRST_TRUNK: usize = 32;
const FREE_COUNT: usize = 36;
const SCHEMA_COOKIE: usize = 40;
const SCHEMA_FORMAT: usize = 44;
const LARGEST_ROOT: usize = 52;
pub(crate) const TEXT_ENCODING: usize = 56;
/// The first of the bytes that SQLite reserves. It keeps them as they are, but for `VACUUM`.
const MEANT_FOR_AUTO_VACUUM: usize = 72;
const COUNTER_COPY: usize = 92;
const WRITER_VERSION: usize = 96;

/// The oldest SQLite that Pagefold supports stands in for whichever wrote last.
const SQLITE_3_40: u32 = 3_040_000;

/// The fields of the header that a storage layer has to understand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// The size of every page.
    pub page_size: PageSize,
    /// Bytes at the end of each page that belong to an extension, such as a cipher.
    pub reserved_bytes: u8,
    /// Whether the file expects a write-ahead log beside it.
    pub wal: bool,
    /// Whether the file has pointer-map pages and moves pages at commit.
    pub auto_vacuum: bool,
    /// SQLite adds 1 at each commit, and drops its cache when it finds another value than it left.
    pub change_counter: u32,
    /// The highest page number.
    pub page_count: u32,
    /// The head of the free list.
    pub first_trunk: Option<PageNo>,
    /// The length of the free list, trunks included.
    pub free_count: u32,
}

impl Header {
    /// Whether its pages have reserved bytes, such as a checksum, or pointer maps, and so must not be altered.
    pub fn is_opaque(&self) -> bool {
        self.reserved_bytes != 0 || self.auto_vacuum
    }

    /// Reads the header at the start of page 1, if that is a SQLite header.
    pub fn parse(page: &[u8]) -> Option<Self> {
        let bytes = page.first_chunk::<LENGTH>().filter(|bytes| bytes.starts_with(MAGIC))?;
        let field = |at: usize| u32::from_be_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]]);
        let page_size = match u16::from_be_bytes([bytes[PAGE_SIZE], bytes[PAGE_SIZE + 1]]) {
            1 => 65_536,
            size => size.into(),
        };
        Some(Self {
            page_size: PageSize::new(page_size)?,
            reserved_bytes: bytes[RESERVED_BYTES],
            wal: bytes[WRITE_FORMAT] == 2,
            auto_vacuum: field(LARGEST_ROOT) != 0,
            change_counter: field(CHANGE_COUNTER),
            page_count: field(PAGE_COUNT),
            first_trunk: Some(PageNo(field(FIRST_TRUNK))).filter(|trunk| trunk.0 != 0),
            free_count: field(FREE_COUNT),
        })
    }

    /// The pointer maps among so many pages. They belong to no tree, though their bytes can look like an interior page's.
    pub fn pointer_maps(&self, page_count: u32) -> impl Iterator<Item = PageNo> {
        const ENTRY_BYTES: usize = 5;
        let entries = (self.page_size.bytes() - usize::from(self.reserved_bytes)) / ENTRY_BYTES;
        let (last, lock_page) = (if self.auto_vacuum { page_count } else { 0 }, self.page_size.lock_page());
        (2..=last).step_by(entries + 1).map(move |page| PageNo(page + u32::from(page == lock_page.0)))
    }
}

/// The number that changes with the schema.
pub fn schema_cookie(page: &[u8]) -> Option<u32> {
    crate::integer::read_u32(page, SCHEMA_COOKIE)
}

/// Whether the database's texts are in UTF-8, and its pages have no reserved bytes.
pub fn is_plain(page: &[u8]) -> bool {
    page.get(RESERVED_BYTES) == Some(&0) && crate::integer::read_u32(page, TEXT_ENCODING) == Some(1)
}

/// Whether the file has the format that SQLite gives a new one. Older ones ignore `DESC`, and store 0 and 1 otherwise.
pub fn has_newest_format(page: &[u8]) -> bool {
    crate::integer::read_u32(page, SCHEMA_FORMAT) == Some(4)
}

/// Whether the database's program has asked for `auto_vacuum`, and a release that kept no pointer maps has only noted that.
pub fn was_meant_for_auto_vacuum(page: &[u8]) -> bool {
    page.get(MEANT_FOR_AUTO_VACUUM) == Some(&1)
}

/// Fills in the fields of page 1 that change with every commit or allocation.
pub fn stamp(page: &mut [u8], change_counter: u32, shape: &Shape) {
    for (at, value) in [
        (CHANGE_COUNTER, change_counter),
        (PAGE_COUNT, shape.page_count),
        (FIRST_TRUNK, shape.first_free.map_or(0, |page| page.0)),
        (FREE_COUNT, shape.free_count),
        (COUNTER_COPY, change_counter),
        (WRITER_VERSION, SQLITE_3_40),
    ] {
        page[at..at + 4].copy_from_slice(&value.to_be_bytes());
    }
}

/// Puts page 1 in its stored form, which changes only with the schema and its like.
pub fn unstamp(page: &mut [u8]) {
    stamp(page, 0, &Shape::default());
}

/// Makes an old page 1 fit to follow the `present` one. The schema's cookie always goes forward, as with SQLite's backup API.
/// A connection takes a cookie that it has seen before for the schema that it saw then, and keeps its virtual tables, whose
/// own counters may have gone back.
pub fn supersede_schema(old: &mut [u8], present: &[u8; LENGTH]) {
    let (cookie, present) = (&mut old[SCHEMA_COOKIE..][..4], &present[SCHEMA_COOKIE..][..4]);
    let next = u32::from_be_bytes([present[0], present[1], present[2], present[3]]).wrapping_add(1);
    cookie.copy_from_slice(&next.to_be_bytes());
}
