//! A small database's versions, and proposals to change it.

use std::collections::BTreeMap;

use pagefold_format::btree::{Interior, Tree};
use pagefold_format::{Checksum, Delta, Page, PageNo, PageSet, PageSize, Shape, Version};
use pagefold_protocol::transaction::Footprint;
use pagefold_sequencer::{Effects, Past, Proposal, Rewrite, Validator};

const SIZE: usize = 512;

/// Every version's pages.
pub struct Versions(Vec<BTreeMap<u32, Page>>);

impl Versions {
    /// A database whose version 0 has these pages, from 2 on, and no others but page 1.
    pub fn new(pages: impl IntoIterator<Item = Page>, page_count: u32) -> (Self, Validator) {
        let pages = (1..).zip([vec![0; SIZE].into()].into_iter().chain(pages)).collect();
        let shape = Shape { page_size: page_size(), page_count, ..Shape::default() };
        (Self(vec![pages]), Validator::new(Version(0), shape, PageSet::new(), Checksum::default()))
    }

    pub fn append(&mut self, effects: &Effects) {
        let mut pages = self.0[self.0.len() - 1].clone();
        pages.retain(|page, _| !effects.freed.contains(*page));
        pages.extend(effects.writes.iter().map(|write| (write.number.0, write.after.clone())));
        self.0.push(pages);
    }

    /// What a concurrent writer would propose. A page that its snapshot lacks is a new one.
    pub fn propose(&self, snapshot: Version, reads: &[u32], writes: &[(u32, Page)]) -> Proposal {
        let rewrite = |(number, after): &(u32, Page)| {
            let before = self.page(PageNo(*number), snapshot);
            let delta = before.as_ref().map_or(Delta::image(after), |before| Delta::between(before, after));
            Rewrite { number: PageNo(*number), before, after: after.clone(), delta }
        };
        let writes: Vec<_> = writes.iter().map(rewrite).collect();
        let numbers = |is_new| -> PageSet {
            writes
                .iter()
                .filter(|write| write.before.is_none() == is_new)
                .map(|write| write.number.0)
                .collect()
        };
        let footprint = Footprint {
            snapshot,
            reads: numbers(false) | PageSet::from_iter(reads) | PageSet::from([1]),
            allocated: numbers(true),
            page_size: page_size(),
            page_count: 1000,
            ..Footprint::default()
        };
        Proposal {
            sequences: None,
            discarded: Default::default(),
            precheck: Default::default(),
            rows: Default::default(),
            footprint,
            writes,
            staged: PageSet::new(),
            checksum_change: Checksum::default(),
            size_limit: u64::MAX,
            is_exclusive: false,
        }
    }
}

impl Past for Versions {
    fn page(&self, number: PageNo, version: Version) -> Option<Page> {
        self.0.get(version.0 as usize)?.get(&number.0).cloned()
    }

    fn changed(&self, from: Version, to: Version) -> Option<PageSet> {
        let (from, to) = (&self.0[from.0 as usize], &self.0[to.0 as usize]);
        Some(from.keys().chain(to.keys()).filter(|page| from.get(page) != to.get(page)).collect())
    }
}

fn page_size() -> PageSize {
    PageSize::new(SIZE).unwrap()
}

fn entry(key: &str) -> Vec<u8> {
    [&[key.len() as u8], key.as_bytes()].concat()
}

/// An index's interior page. `"3 b 4"` is child 3, entry `b`, child 4.
pub fn interior(text: &str) -> Page {
    let entries: Vec<_> = text.split(' ').skip(1).step_by(2).map(entry).collect();
    let children = text.split(' ').step_by(2).map(|child| PageNo(child.parse().unwrap())).collect();
    let page =
        Interior { tree: Tree::Index, children, dividers: entries.iter().map(Vec::as_slice).collect() };
    page.to_page(SIZE).unwrap()
}

/// An index's leaf with these entries.
pub fn leaf(text: &str) -> Page {
    let (mut page, mut at) = (vec![0; SIZE], SIZE);
    page[0] = 10;
    for (i, entry) in text.split(' ').map(entry).enumerate() {
        at -= entry.len();
        page[at..][..entry.len()].copy_from_slice(&entry);
        page[8 + 2 * i..][..2].copy_from_slice(&(at as u16).to_be_bytes());
        page[4] += 1;
    }
    page.into()
}
