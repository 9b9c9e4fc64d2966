//! A small database's versions, and proposals to change it.

use std::collections::BTreeMap;

use pagefold_format::btree::{Interior, Tree};
use pagefold_format::{Checksum, Delta, Page, PageNo, PageSet, PageSize, Shape, Version};
use pagefold_protocol::transaction::Footprint;
use pagefold_sequencer::{Effects, Past, Proposal, Rewrite, Validator};

const SIZE: usize = 512;

/// Every version's pages.
pub struct Versions {
    /// By its number and the version that wrote or freed it.
    pages: BTreeMap<(u32, Version), Option<Page>>,
    /// The pages that each version wrote or freed.
    touched: Vec<PageSet>,
}

impl Versions {
    /// A database whose version 0 has these pages, from 2 on, and no others but page 1.
    pub fn new(pages: impl IntoIterator<Item = Page>, page_count: u32) -> (Self, Validator) {
        let pages = [vec![0; SIZE].into()].into_iter().chain(pages);
        let pages = (1..).zip(pages).map(|(number, page)| ((number, Version(0)), Some(page))).collect();
        let versions = Self { pages, touched: vec![PageSet::new()] };
        let shape = Shape { page_size: page_size(), page_count, ..Shape::default() };
        (versions, Validator::new(Version(0), shape, PageSet::new(), Checksum::default()))
    }

    pub fn append(&mut self, effects: &Effects) {
        let version = Version(self.touched.len() as u64);
        self.pages.extend(effects.freed.iter().map(|page| ((page, version), None)));
        self.pages.extend(effects.writes.iter().map(|it| ((it.number.0, version), Some(it.after.clone()))));
        self.touched.push(effects.writes.iter().map(|it| it.number.0).chain(&effects.freed).collect());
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
        self.touched.get(version.0 as usize)?;
        self.pages.range((number.0, Version(0))..=(number.0, version)).next_back()?.1.clone()
    }

    fn changed(&self, from: Version, to: Version) -> Option<PageSet> {
        let touched = self.touched[from.min(to).0 as usize..=from.max(to).0 as usize].iter().flatten();
        Some(touched.filter(|page| self.page(PageNo(*page), from) != self.page(PageNo(*page), to)).collect())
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
