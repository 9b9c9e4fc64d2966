//! Damaged blocks. A hash keeps them from the parsers, and this checks that the parsers would not mind.
//! `FUZZ_SCALE=100` makes the run a hundred times as long.

use bytes::Bytes;
use pagefold_format::{Delta, PageNo, Timestamp, Version};
use xxhash_rust::xxh3::xxh3_64;

use super::block::{Block, PageBlock, PageBlockBuilder, encode};
use super::directory::PackedDirectory;
use super::packs::decode;
use super::{CommitBlock, Directory, Extent, Root};
use crate::record::{CommitMetadata, Runs};
use crate::revision::Revision;

fn page_block() -> Vec<u8> {
    let (first, second) = ([[1; 40], [2; 40]].concat(), [[2; 40], [3; 40]].concat());
    let mut builder = PageBlockBuilder::default();
    for page in [1, 2, 300].map(PageNo) {
        builder.push((page, Version(1)), &Revision::Image(first.clone().into()));
        builder.push((page, Version(2)), &Revision::Delta(Delta::between(&first, &second)));
        builder.push((page, Version(200)), &Revision::Free);
    }
    builder.take().unwrap().1
}

fn fuzz<B: Block>(sound: &[u8], read: impl Fn(B)) {
    let stored = zstd::bulk::compress(sound, 1).unwrap();
    let (length, raw_length) = (stored.len() as u32, sound.len() as u32);
    let extent = Extent { pack: 0, offset: 0, length, raw_length, hash: xxh3_64(&stored) };
    read(decode(&stored, &extent).unwrap());

    let mut rng = fastrand::Rng::with_seed(1);
    let mut damage = |sound: &[u8]| {
        let mut bytes = sound.to_vec();
        for _ in 0..rng.usize(1..4) {
            let at = rng.usize(..bytes.len());
            let with: Vec<u8> = (0..rng.usize(..6)).map(|_| [0, 0xff, rng.u8(..)][rng.usize(..3)]).collect();
            let end = if rng.bool() { at + with.len() } else { at + 1 };
            bytes.splice(at..end.min(bytes.len()), with);
        }
        bytes
    };
    for _ in 0..5000 * std::env::var("FUZZ_SCALE").map_or(1, |scale| scale.parse().unwrap()) {
        let damaged = damage(&stored);
        assert!(damaged == stored || decode::<B>(&damaged, &extent).is_none());
        decode::<B>(&damaged, &Extent { hash: xxh3_64(&damaged), ..extent }).map(&read);
        B::decode(Bytes::from(damage(sound))).map(&read);
    }
}

#[test]
fn a_damaged_page_block_gives_pages_or_an_error() {
    fuzz(&page_block(), |block: PageBlock| {
        for ((page, version), _) in &block.0 {
            let _ = block.chain(*page, *version, |version| version).build();
        }
    });
}

#[test]
fn a_damaged_table_of_contents_is_parsed_or_refused() {
    let extent = Extent { pack: 1, offset: 4000, length: 300, raw_length: 900, hash: u64::MAX / 3 };
    let children = vec![((PageNo(1), Version(1)), extent); 3];
    let pages = || (1..5000).step_by(700).collect();
    let commits = vec![(Version(1), Timestamp(1 << 50), extent)];
    let root =
        Root { pages: pages(), touched: pages(), directories: children.clone(), commits, ..Root::default() };
    fuzz(&encode(&root), |root: Root| _ = root.pages.contains(1));
    fuzz(&encode(&Directory(children)), |it: PackedDirectory| _ = it.find((PageNo(700), Version(9))));

    let runs = Runs::from_sorted([1, 2, 3, 90]);
    let mut metadata = CommitMetadata { touched: runs.clone(), flipped: runs, ..CommitMetadata::default() };
    metadata.author.note = Some(pagefold_format::Label::truncated("a note"));
    fuzz(&CommitBlock { free: pages(), commits: vec![metadata; 2] }.encode(), drop::<CommitBlock>);
}
