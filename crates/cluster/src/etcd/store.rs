//! What a member's store of keys, the file beside its log, says about damage.
//!
//! etcd keeps no checksums there. It crashes on most damage, but a flipped bit in a key or a value it just serves.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::structure::{BUCKET, LEAF, PAGE_SIZES};

/// The file is bbolt's. Its first two pages each name the root of a recent version.
pub const PAGE_BYTES: usize = 4096;
const MAGIC: (usize, [u8; 4]) = (16, 0xED0C_DAED_u32.to_le_bytes());
pub const ROOT_OFFSET: usize = 32;
/// In each page's header.
const KIND_AND_COUNT: Range<usize> = 8..12;
/// The last bucket is small enough to lie within the root's page, where this key comes just before its value.
const APPLIED_KEY: &[u8] = b"consistent_index";
/// Enough for nearly any store, and little enough to answer a peer in time.
const SEARCHED_PAGES: u64 = (1 << 30) / PAGE_BYTES as u64;

/// How far a stopped member had applied its log.
pub struct Applied {
    /// Up to here it was committed. No flipped bit can make it claim too much.
    pub proved: u64,
    /// Whether the store says that it has more than the log, although it was at rest. One of the two is then damaged.
    pub contradicts_log: bool,
}

/// The roots of a store's last two versions.
pub struct Roots {
    file: File,
    /// How many times [`PAGE_BYTES`] its pages are. All that we look for is at a page's start.
    stride: u64,
    /// Only one if the other is gone. The next version's pages overwrite the older root, so a power loss can do that.
    numbers: Vec<u64>,
    /// The lower of their figures.
    index: u64,
}

impl Roots {
    pub fn read(folder: &Path) -> Option<Self> {
        let file = File::open(folder.join("member/snap/db")).ok()?;
        let stride = super::structure::page_size(&file).map_or(1, |size| size / PAGE_BYTES as u64);
        let root = |version: u64| {
            let meta = page(&file, version * stride).filter(|meta| meta[MAGIC.0..].starts_with(&MAGIC.1))?;
            let number = u64::from_le_bytes(*meta[ROOT_OFFSET..].first_chunk()?);
            Some((number, figure_in(&page(&file, number.checked_mul(stride)?)?)?))
        };
        let (numbers, figures): (_, Vec<_>) = (0..2).filter_map(root).unzip();
        Some(Self { file, stride, numbers, index: figures.into_iter().min()? })
    }

    /// `logged` is the last index in the member's log.
    pub fn applied(&self, logged: u64) -> Applied {
        let is_at_rest = matches!(self.numbers[..], [first, second] if first == second);
        let contradicts_log = is_at_rest && self.index > logged;
        let is_doubted = contradicts_log || self.numbers.len() == 1 && self.may_be_flipped(logged);
        let proved = if is_doubted { self.earlier_figure().unwrap_or(0) } else { u64::MAX };
        Applied { proved: proved.min(self.index), contradicts_log }
    }

    /// Whether one flipped bit would explain why the figure lies beyond the log.
    fn may_be_flipped(&self, logged: u64) -> bool {
        let lowered = (0..u64::BITS).map(|bit| self.index & !(1 << bit));
        let fitting = lowered.filter(|figure| self.index > logged && *figure <= logged).max();
        fitting.is_some_and(|figure| Some(figure) >= self.earlier_figure())
    }

    /// Where there is only one root, a second figure must come from an earlier root that has been freed.
    fn earlier_figure(&self) -> Option<u64> {
        let root = page(&self.file, self.numbers[0] * self.stride)?;
        let others = (2..SEARCHED_PAGES / self.stride).filter(|number| *number != self.numbers[0]);
        let pages = others.map_while(|number| page(&self.file, number * self.stride));
        pages.filter(|it| it[KIND_AND_COUNT] == root[KIND_AND_COUNT]).filter_map(|it| figure_in(&it)).max()
    }
}

/// How far a store had applied its log, if its first two pages no longer lead to a root. Roots are known by their
/// look: a leaf that bears its own number and lists buckets.
pub fn applied_by_any_root(folder: &Path) -> Option<u64> {
    let file = File::open(folder.join("member/snap/db")).ok()?;
    let figure = |at: u64| {
        let page = page(&file, at)?;
        let number = u64::from_le_bytes(*page.first_chunk()?);
        let is_in_place =
            PAGE_SIZES.iter().any(|size| number.checked_mul(*size) == Some(at * PAGE_BYTES as u64));
        let lists_buckets = page[8..10] == [LEAF as u8, 0] && page[16..20] == [BUCKET as u8, 0, 0, 0];
        if is_in_place && lists_buckets { figure_in(&page) } else { None }
    };
    (2..SEARCHED_PAGES.min(file.metadata().ok()?.len() / PAGE_BYTES as u64)).filter_map(figure).max()
}

pub fn page(file: &File, number: u64) -> Option<[u8; PAGE_BYTES]> {
    let mut page = [0; PAGE_BYTES];
    file.read_exact_at(&mut page, number.checked_mul(PAGE_BYTES as u64)?).ok()?;
    Some(page)
}

fn figure_in(root: &[u8; PAGE_BYTES]) -> Option<u64> {
    let key = root.windows(APPLIED_KEY.len()).rposition(|window| window == APPLIED_KEY)?;
    Some(u64::from_be_bytes(*root[key + APPLIED_KEY.len()..].first_chunk()?))
}

/// The index of a member's latest snapshot. It can send the entries after that, and otherwise sends its whole store.
pub fn snapshot_index(folder: &Path) -> io::Result<u64> {
    let mut latest = 0;
    for entry in fs::read_dir(folder.join("member/snap"))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "snap") {
            latest = latest.max(super::wal::index_in_name(&path).unwrap_or(0));
        }
    }
    Ok(latest)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn applied_at_rest(figures: [u64; 2], logged: u64) -> (u64, bool) {
        applied([2, 2], figures, logged)
    }

    /// A store whose versions name these roots. Pages 2 and 3 have the figures, and page 4 is no root.
    fn applied(roots: [u8; 2], figures: [u64; 2], logged: u64) -> (u64, bool) {
        let mut pages = [[0; PAGE_BYTES]; 5];
        for (version, figure) in figures.into_iter().enumerate() {
            pages[version][MAGIC.0..][..4].copy_from_slice(&MAGIC.1);
            pages[version][ROOT_OFFSET] = roots[version];
            pages[2 + version][100..124].copy_from_slice(&[APPLIED_KEY, &figure.to_be_bytes()].concat());
        }
        applied_in(&pages, logged)
    }

    fn applied_in(pages: &[[u8; PAGE_BYTES]], logged: u64) -> (u64, bool) {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir_all(folder.path().join("member/snap")).unwrap();
        fs::write(folder.path().join("member/snap/db"), pages.concat()).unwrap();
        let applied = Roots::read(folder.path()).unwrap().applied(logged);
        (applied.proved, applied.contradicts_log)
    }

    #[test]
    fn a_store_from_a_kernel_with_larger_pages_proves_its_commits_too() {
        let mut pages = vec![[0; PAGE_BYTES]; 4 * 4];
        for (version, figure) in [50_u64, 48].into_iter().enumerate() {
            let meta = &mut pages[4 * version];
            meta[MAGIC.0..][..4].copy_from_slice(&MAGIC.1);
            meta[24..28].copy_from_slice(&(4 * PAGE_BYTES as u32).to_le_bytes());
            meta[ROOT_OFFSET] = 2 + version as u8;
            let checksum = super::super::structure::checksum(meta);
            meta[72..80].copy_from_slice(&checksum.to_le_bytes());
            pages[4 * (2 + version)][100..124]
                .copy_from_slice(&[APPLIED_KEY, &figure.to_be_bytes()].concat());
        }
        assert_eq!(applied_in(&pages, 50), (48, false));
    }

    #[test]
    fn a_flipped_bit_in_a_store_at_rest_proves_no_commit_but_a_log_that_was_cut_is_found_out() {
        assert_eq!(applied_at_rest([50, 48], 50), (50, false));
        assert_eq!(applied_at_rest([50 | 1 << 24, 48], 50), (48, true));
        assert_eq!(applied_at_rest([50, 48], 10), (48, true));
    }

    #[test]
    fn a_store_that_lost_power_in_a_write_still_proves_its_commits_and_no_more() {
        for roots in [[2, 4], [4, 2]] {
            for (logged, earlier) in [(3, 48), (3, 5), (20, 19), (50, 48)] {
                assert_eq!(applied(roots, [50, earlier], logged), (50, false));
            }
            for bit in 0..u64::BITS {
                assert!(applied(roots, [50 ^ 1 << bit, 48], 50).0 <= 50);
            }
        }
    }
}
