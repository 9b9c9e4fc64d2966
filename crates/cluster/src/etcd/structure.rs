//! Whether the pages of a stopped member's store still form a tree, and where its values are.
//!
//! A wrong page number, or a wrong key in a branch, leaves every record as it was, so no comparison shows it. etcd
//! crashes on it only when it next changes that page. By then it may have sent the file to another member, which crashes too.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::store::{PAGE_BYTES, ROOT_OFFSET, page};
use crate::files;

/// Of a page's header, of each entry in the list that follows it, and of a bucket's header.
const HEADER_BYTES: u64 = 16;
const BRANCH: u64 = 1;
pub const LEAF: u64 = 2;
/// Marks an entry of a leaf whose value begins with the number of another tree's root, or 0.
pub const BUCKET: u64 = 1;
/// A page is as large as those of the kernel that made the store.
pub const PAGE_SIZES: [u64; 3] = [4 << 10, 16 << 10, 64 << 10];
const MAX_KEY_BYTES: u64 = 32 << 10;
/// In each of the first two pages.
const CHECKED: Range<usize> = 16..72;
const PAGE_SIZE: Range<usize> = 24..28;
const PAGE_COUNT: Range<usize> = 56..64;
const VERSION: Range<usize> = 64..72;
const CHECKSUM: Range<usize> = 72..80;

/// A store that is missing or names no root is left for etcd to judge.
pub fn is_broken(folder: &Path) -> io::Result<bool> {
    let Ok(file) = File::open(folder.join("member/snap/db")) else { return Ok(false) };
    let Some(mut walk) = Walk::start(&file, |_| false)? else { return Ok(false) };
    while let Some(subtree) = walk.pending.pop() {
        match walk.visit(subtree) {
            Err(error) if shows_damage(&error) => return Ok(true),
            visited => visited?,
        }
    }
    Ok(false)
}

/// Where the values with the wanted names are, in all parts of a store that can be read.
pub fn values(file: &File, is_wanted: fn(&[u8]) -> bool) -> io::Result<Vec<Range<u64>>> {
    let Some(mut walk) = Walk::start(file, is_wanted)? else { return Ok(Vec::new()) };
    while let Some(subtree) = walk.pending.pop() {
        walk.visit(subtree).or_else(|error| if shows_damage(&error) { Ok(()) } else { Err(error) })?;
    }
    Ok(walk.values)
}

/// Whether an error in reading a store is the store's fault.
pub fn shows_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) || files::is_damage(error)
}

/// The newer of a store's first two pages, as far as they are sound.
fn newest_meta(file: &File) -> Option<[u8; PAGE_BYTES]> {
    let places = PAGE_SIZES.into_iter().flat_map(|size| [(0, size), (size / PAGE_BYTES as u64, size)]);
    let metas =
        places.filter_map(|(at, size)| page(file, at).filter(|meta| number(&meta[PAGE_SIZE]) == size));
    metas.filter(|meta| checksum(meta) == number(&meta[CHECKSUM])).max_by_key(|meta| number(&meta[VERSION]))
}

pub fn page_size(file: &File) -> Option<u64> {
    newest_meta(file).map(|meta| number(&meta[PAGE_SIZE]))
}

/// It is FNV-1a.
pub fn checksum(meta: &[u8; PAGE_BYTES]) -> u64 {
    let step = |sum: u64, byte: &u8| (sum ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
    meta[CHECKED].iter().fold(0xcbf2_9ce4_8422_2325, step)
}

/// A page, and what its parent says of its keys.
struct Subtree {
    page: u64,
    /// bbolt finds a page in its parent by this key, so a lower one will not do.
    first: Option<Vec<u8>>,
    limit: Option<Vec<u8>>,
}

impl Subtree {
    fn root(page: u64) -> Self {
        Self { page, first: None, limit: None }
    }
}

struct Walk<'a> {
    file: &'a File,
    page_bytes: u64,
    pages: u64,
    seen: HashSet<u64>,
    pending: Vec<Subtree>,
    is_wanted: fn(&[u8]) -> bool,
    values: Vec<Range<u64>>,
}

impl<'a> Walk<'a> {
    fn start(file: &'a File, is_wanted: fn(&[u8]) -> bool) -> io::Result<Option<Self>> {
        let Some(meta) = newest_meta(file) else { return Ok(None) };
        let page_bytes = number(&meta[PAGE_SIZE]);
        // A right checksum does not make the count true, and every offset is bounded by it.
        let pages = number(&meta[PAGE_COUNT]).min(file.metadata()?.len().div_ceil(page_bytes));
        let pending = vec![Subtree::root(number(&meta[ROOT_OFFSET..][..8]))];
        Ok(Some(Self {
            file,
            page_bytes,
            pages,
            seen: HashSet::new(),
            pending,
            is_wanted,
            values: Vec::new(),
        }))
    }

    fn visit(&mut self, Subtree { page, first, mut limit }: Subtree) -> io::Result<()> {
        require((2..self.pages).contains(&page))?;
        let start = page * self.page_bytes;
        let header = self.read(start, HEADER_BYTES)?;
        let [own, kind, count, overflow] = [0..8, 8..10, 10..12, 12..16].map(|field| number(&header[field]));
        require(own == page && matches!(kind, BRANCH | LEAF) && page + overflow < self.pages)?;
        require((page..=page + overflow).all(|it| self.seen.insert(it)))?;
        let end = start + (overflow + 1) * self.page_bytes;
        // From the last, so that each key is the limit of those before it.
        for at in (1..=count).rev().map(|n| start + n * HEADER_BYTES) {
            let key = self.visit_entry(kind, at..end, &limit)?;
            require(limit.is_none_or(|limit| key < limit))?;
            limit = Some(key);
        }
        require(first.is_none() || first == limit)
    }

    /// Returns the key of the entry with which `room` begins, and notes the page that it names, if any.
    fn visit_entry(&mut self, kind: u64, room: Range<u64>, limit: &Option<Vec<u8>>) -> io::Result<Vec<u8>> {
        let entry = self.read(room.start, HEADER_BYTES)?;
        let field = |n: usize| number(&entry[4 * n..][..4]);
        let (offset, key_bytes, value_bytes) =
            if kind == LEAF { (field(1), field(2), field(3)) } else { (field(0), field(1), 0) };
        let value = room.start + offset + key_bytes;
        require(key_bytes <= MAX_KEY_BYTES && value + value_bytes <= room.end)?;
        let key = self.read(room.start + offset, key_bytes)?;
        if kind == BRANCH {
            let (first, limit) = (Some(key.clone()), limit.clone());
            self.pending.push(Subtree { page: number(&entry[8..]), first, limit });
        } else if field(0) & BUCKET != 0 {
            let root = number(&self.read(value, 8)?);
            self.pending.extend((root != 0).then(|| Subtree::root(root)));
        } else if (self.is_wanted)(&key) {
            self.values.push(value..value + value_bytes);
        }
        Ok(key)
    }

    fn read(&self, at: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, at).map(|()| bytes)
    }
}

fn number(little_endian: &[u8]) -> u64 {
    little_endian.iter().rfold(0, |number, byte| number << 8 | u64::from(*byte))
}

fn require(holds: bool) -> io::Result<()> {
    if holds { Ok(()) } else { Err(ErrorKind::InvalidData.into()) }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_store_whose_root_lies_beyond_any_file_is_broken_though_its_checksum_is_right() {
        for root in [2_u64, 1 << 51, 1 << 52, u64::MAX - 1] {
            let mut meta = [0; PAGE_BYTES];
            meta[PAGE_SIZE].copy_from_slice(&(PAGE_BYTES as u32).to_le_bytes());
            meta[ROOT_OFFSET..][..8].copy_from_slice(&root.to_le_bytes());
            meta[PAGE_COUNT].copy_from_slice(&u64::MAX.to_le_bytes());
            let sum = checksum(&meta);
            meta[CHECKSUM].copy_from_slice(&sum.to_le_bytes());
            let folder = tempfile::tempdir().unwrap();
            fs::create_dir_all(folder.path().join("member/snap")).unwrap();
            fs::write(folder.path().join("member/snap/db"), meta).unwrap();
            assert!(is_broken(folder.path()).unwrap(), "{root}");
        }
    }
}
