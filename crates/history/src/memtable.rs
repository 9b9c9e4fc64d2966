//! The newest commits, in memory and indexed by page.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use pagefold_format::{PageNo, PageSet, Version};

use crate::record::CommitMetadata;
use crate::revision::{Chain, Revision};
use crate::{Commit, Staged};

/// Consecutive commits that will be folded together.
#[derive(Clone, Default)]
pub(crate) struct Segment {
    /// The staged pages of the first commit. They lie under everything else here.
    pub staged: Option<Staged>,
    /// The pages that the first commit added to the file without writing them, if they are many. They are free,
    /// whatever older layers hold for them.
    pub unwritten: PageSet,
    /// The free pages before the first commit.
    pub free: Arc<PageSet>,
    pub commits: Vec<CommitMetadata>,
    /// Oldest first.
    pub pages: HashMap<PageNo, Vec<(Version, Revision)>>,
    /// Roughly the memory that this takes, which is more than its records take in the log.
    pub weight: u64,
}

impl Segment {
    pub fn last(&self) -> Option<&Commit> {
        self.commits.last().map(|metadata| &metadata.commit)
    }

    fn ends_after(&self, version: Version) -> bool {
        self.last().is_some_and(|last| last.version > version)
    }

    /// What a commit did to a page, unless it staged or dropped it.
    pub fn revision(&self, page: PageNo, version: Version) -> Option<&Revision> {
        self.split(page, version)[0].last().filter(|(written, _)| *written == version).map(|(_, it)| it)
    }

    /// The pages that have only deltas here.
    pub fn open_pages(&self) -> PageSet {
        let open =
            self.pages.iter().filter(|(_, revisions)| !revisions.iter().any(|(_, it)| it.stands_alone()));
        open.map(|(page, _)| page.0).collect()
    }

    /// A copy of the commits after one version and up to another, if `parts` begin with those and they can be one segment.
    pub fn join(parts: &[Arc<Self>], after: Version, last: Version) -> Option<Self> {
        let Self { staged, unwritten, free, .. } =
            &**parts.first().filter(|it| it.commits[0].commit.version == after.next())?;
        let mut all = Self {
            staged: staged.clone(),
            unwritten: unwritten.clone(),
            free: free.clone(),
            ..Self::default()
        };
        for part in parts.iter().take_while(|it| it.commits[0].commit.version <= last) {
            if !all.commits.is_empty() && (part.staged.is_some() || !part.unwritten.is_empty()) {
                return None;
            }
            all.commits.extend(part.commits.iter().take_while(|it| it.commit.version <= last).cloned());
            for page in part.pages.keys() {
                if let [revisions @ [_, ..], _] = part.split(*page, last) {
                    all.pages.entry(*page).or_default().extend_from_slice(revisions);
                }
            }
        }
        Some(all).filter(|it| it.last().is_some_and(|it| it.version == last))
    }

    /// Takes out the commits after a version, which is one of its own.
    fn split_off(&mut self, version: Version) -> Self {
        let commits = self.commits.split_off(self.commits.partition_point(|it| it.commit.version <= version));
        let (mut free, mut pages) = (PageSet::clone(&self.free), HashMap::new());
        self.commits.iter().for_each(|it| it.flipped.flip_in(&mut free));
        self.pages.retain(|page, revisions| {
            if revisions.last().is_some_and(|(written, _)| *written > version) {
                pages.insert(*page, revisions.split_off(revisions.partition_point(|it| it.0 <= version)));
            }
            !revisions.is_empty()
        });
        let weight = self.weight * commits.len() as u64 / (self.commits.len() + commits.len()) as u64;
        self.weight -= weight;
        Self { staged: None, unwritten: PageSet::new(), free: free.into(), commits, pages, weight }
    }

    /// A page's revisions up to a version, and those after it.
    fn split(&self, page: PageNo, version: Version) -> [&[(Version, Revision)]; 2] {
        let revisions = self.pages.get(&page).map_or(&[][..], Vec::as_slice);
        revisions.split_at(revisions.partition_point(|(written, _)| *written <= version)).into()
    }
}

/// Every commit that is not folded yet. The last ones folded linger, for snapshots that are a moment old.
pub(crate) struct Memtable {
    /// The version before the first commit here.
    start: Version,
    /// Oldest first, and never empty ones. Fold reads them without a lock.
    sealed: VecDeque<Arc<Segment>>,
    pub open: Segment,
}

impl Memtable {
    pub fn after(start: Version) -> Self {
        Self { start, sealed: VecDeque::new(), open: Segment::default() }
    }

    pub fn start(&self) -> Version {
        self.start
    }

    /// Whether every commit after `version` is here.
    pub fn covers(&self, version: Version) -> bool {
        self.start <= version
    }

    pub fn seal(&mut self) {
        if !self.open.commits.is_empty() {
            self.sealed.push_back(Arc::new(std::mem::take(&mut self.open)));
        }
    }

    /// Has a sealed segment end with a version, if that is here. A follower learns only afterwards where its owner has sealed.
    pub fn seal_at(&mut self, version: Version) {
        let has = |segment: &Segment| segment.commits.first().is_some_and(|it| it.commit.version <= version);
        let at = self.sealed.partition_point(|segment| !segment.ends_after(version));
        if let Some(segment) = self.sealed.get_mut(at) {
            if has(segment) {
                let rest = Arc::make_mut(segment).split_off(version);
                self.sealed.insert(at + 1, rest.into());
            }
        } else if has(&self.open) {
            let rest = self.open.split_off(version);
            self.seal();
            self.open = rest;
        }
    }

    /// The segments that hold a commit after `version`, to be read without the lock.
    pub fn seal_and_share(&mut self, version: Version) -> Vec<Arc<Segment>> {
        self.seal();
        self.sealed.iter().filter(|segment| segment.ends_after(version)).cloned().collect()
    }

    pub fn sealed_after(&self, folded: Version) -> Option<Arc<Segment>> {
        self.sealed.iter().find(|segment| segment.ends_after(folded)).cloned()
    }

    /// Takes out the segments up to a version, for the caller to free once it has let go of the lock.
    pub fn drain_through(&mut self, version: Version) -> Vec<Arc<Segment>> {
        let count = self.sealed.partition_point(|segment| !segment.ends_after(version));
        let drained: Vec<_> = self.sealed.drain(..count).collect();
        self.start =
            drained.last().and_then(|segment| segment.last()).map_or(self.start, |last| last.version);
        drained
    }

    /// The segments that hold a commit after `version`, oldest first.
    pub fn segments_after(&self, version: Version) -> impl DoubleEndedIterator<Item = &Segment> {
        let first = self.sealed.partition_point(|segment| !segment.ends_after(version));
        let open = Some(&self.open).filter(|open| open.ends_after(version));
        self.sealed.range(first..).map(|segment| &**segment).chain(open)
    }

    /// The commits after `from`, up to `to`.
    pub fn commits(&self, from: Version, to: Version) -> impl Iterator<Item = &CommitMetadata> {
        self.segments_after(from)
            .flat_map(move |segment| {
                &segment.commits[segment.commits.partition_point(|each| each.commit.version <= from)..]
            })
            .take_while(move |each| each.commit.version <= to)
    }

    /// The last commit that is `early`, if that is one of these.
    pub fn last_commit(&self, early: impl Fn(&Commit) -> bool) -> Option<Commit> {
        self.segments_after(Version(0)).rev().find_map(|segment| {
            let count = segment.commits.partition_point(|each| early(&each.commit));
            segment.commits[..count].last().map(|each| each.commit)
        })
    }

    /// The first version after `version` that has a revision of the page here.
    pub fn next_change(&self, page: PageNo, version: Version) -> Option<Version> {
        self.segments_after(version).find_map(|segment| Some(segment.split(page, version)[1].first()?.0))
    }

    /// The part of a page's chain that is newer than every layer that has the page.
    pub fn chain(&self, page: PageNo, version: Version, folded: Version) -> Chain {
        self.chain_until(page, version, folded, |staged| staged.pages().contains(page.0))
    }

    /// The same with the older revisions too, if a large commit that is not folded has a delta of the page.
    pub fn chain_around_staged(&self, page: PageNo, version: Version, folded: Version) -> Option<Chain> {
        let mut staged = self.segments_after(folded).filter_map(|segment| segment.staged.as_ref());
        staged.any(|it| it.has_delta(page)).then(|| self.chain_until(page, version, folded, |_| false))
    }

    fn chain_until(
        &self,
        page: PageNo,
        version: Version,
        folded: Version,
        ends: impl Fn(&Staged) -> bool,
    ) -> Chain {
        let mut chain = Chain::default();
        for segment in self.segments_after(folded).rev() {
            chain.extend(segment.split(page, version)[0].iter().rev().cloned());
            let first = segment.commits[0].commit.version;
            if first <= version && segment.unwritten.contains(page.0) {
                chain.extend([(first, Revision::Free)]);
            }
            let staged = segment.staged.as_ref().filter(|staged| staged.layer.first <= version);
            if chain.is_complete() || staged.is_some_and(&ends) {
                break;
            }
        }
        chain
    }
}
