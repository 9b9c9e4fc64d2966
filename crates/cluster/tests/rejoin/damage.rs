//! Ways in which a node's files can be damaged.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Damage lands within this much of a file's start, where its data is.
const FRONT_BYTES: u64 = 8 << 20;
const PAGE_BYTES: usize = 4096;
const BRANCH: [u8; 2] = [1, 0];
const LEAF: [u8; 2] = [2, 0];

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    Remove,
    /// To this length.
    Truncate(u64),
    /// So many bytes, from an offset.
    Zero(u64, usize),
    /// One bit in every so many bytes.
    FlipEvery(usize),
    /// One bit in each place that has this text.
    FlipIn(&'static str),
    /// Every record of this key, from the pages of an etcd member's store.
    Vanish(&'static str),
    /// One bit in the third key of each branch, in an etcd member's store.
    Misroute,
}

impl Damage {
    /// Damages every file in a folder whose name ends so. There must be one.
    pub fn apply(self, folder: &Path, ending: &str) {
        let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let paths: Vec<PathBuf> =
            paths.filter(|it| it.is_file() && it.to_str().unwrap().ends_with(ending)).collect();
        assert!(!paths.is_empty(), "nothing in {folder:?} ends in {ending}");
        paths.iter().for_each(|path| self.apply_to(path));
    }

    fn apply_to(self, path: &Path) {
        let file = File::options().read(true).write(true).open(path).unwrap();
        let mut front = vec![0; file.metadata().unwrap().len().min(FRONT_BYTES) as usize];
        file.read_exact_at(&mut front, 0).unwrap();
        let flip = |at: usize| file.write_all_at(&[front[at] ^ 1], at as u64).unwrap();
        match self {
            Self::Remove => fs::remove_file(path).unwrap(),
            Self::Truncate(length) => file.set_len(length).unwrap(),
            Self::Zero(at, length) => file.write_all_at(&vec![0; length], at).unwrap(),
            Self::FlipEvery(step) => (step / 2..front.len()).step_by(step).for_each(flip),
            Self::FlipIn(text) => {
                let places: Vec<_> =
                    (0..front.len()).filter(|at| front[*at..].starts_with(text.as_bytes())).collect();
                assert!(!places.is_empty(), "{path:?} does not have {text:?}");
                places.into_iter().for_each(flip);
            }
            Self::Vanish(key) => {
                let start = [&[b'\n', key.len() as u8], key.as_bytes()].concat();
                let lost: usize =
                    front.chunks_exact_mut(PAGE_BYTES).map(|page| drop_records(page, &start)).sum();
                assert!(lost > 0, "{path:?} does not have {key:?}");
                file.write_all_at(&front, 0).unwrap();
            }
            Self::Misroute => {
                let number = |at: usize| u32::from_le_bytes(*front[at..].first_chunk().unwrap()) as usize;
                let pages = (0..front.len()).step_by(PAGE_BYTES);
                let branches = pages.filter(|at| front[at + 8..at + 10] == BRANCH && front[at + 10] >= 3);
                // An entry begins with the distance to its key, and the key's length.
                let ends: Vec<_> =
                    branches.map(|at| at + 48).map(|at| at + number(at) + number(at + 4)).collect();
                assert!(!ends.is_empty(), "{path:?} has no branch");
                ends.into_iter().for_each(|end| flip(end - 1));
            }
        }
    }
}

/// Takes the records that start so out of the list in one of bbolt's pages, if it is a leaf, and says how many.
fn drop_records(page: &mut [u8], start: &[u8]) -> usize {
    let count = usize::from(u16::from_le_bytes([page[10], page[11]]));
    if page[8..10] != LEAF || count >= PAGE_BYTES / 16 {
        return 0;
    }
    let mut kept = 0;
    for at in (1..=count).map(|n| 16 * n) {
        // After its flags come the distance to its name, and the name's length.
        let number =
            |field: usize| u32::from_le_bytes(*page[at + 4 * field..].first_chunk().unwrap()) as usize;
        let name = at + number(1);
        if !page.get(name + number(2)..).is_some_and(|record| record.starts_with(start)) {
            kept += 1;
            page.copy_within(at..at + 16, 16 * kept);
            page[16 * kept + 4..][..4].copy_from_slice(&((name - 16 * kept) as u32).to_le_bytes());
        }
    }
    page[10..12].copy_from_slice(&(kept as u16).to_le_bytes());
    count - kept
}
