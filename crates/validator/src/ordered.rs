//! The pages that are ordered and not yet durable.
//!
//! The validator needs them, since the [`Past`](super::Past) has only durable versions. Prechecks on other threads may read a
//! copy. Without it, each tree that one of the last few milliseconds' commits has edited is edited again in the commit's turn.
//! No client is ever shown these pages. journal/commit-pipeline.md has the measurements.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use foldhash::HashMap;
use pagefold_format::{Page, PageNo, PageSet, Version};

use super::Rewrite;

const SHARDS: usize = 64;
/// A commit that frees or stages more pages than this suspends the copy until it is durable.
const MOST_HIDDEN: u64 = 64;

/// `None` for a page that has been freed or staged, and so has no content at hand.
type Content = Option<Page>;

/// Its alignment keeps it out of its neighbours' cache lines.
#[derive(Default)]
#[repr(align(64))]
struct Shard(Mutex<HashMap<PageNo, Content>>);

/// The copy that any thread may read.
///
/// Take the [`version`](Self::version) first. A [`page`](Self::page) that is read afterwards has its content as of that version,
/// unless a later commit has changed it. The validator discards whatever was worked out from such a page.
#[derive(Default)]
pub struct OrderedPages {
    /// 0 while the copy is incomplete.
    version: AtomicU64,
    /// A database whose writers never meet has none.
    shards: OnceLock<Box<[Shard]>>,
}

/// The validator's own.
#[derive(Default)]
pub struct UnsavedPages {
    /// Each with the last version that has changed it.
    pages: HashMap<PageNo, (Version, Content)>,
    copy: Arc<OrderedPages>,
    /// If the copy is kept, the last version that it lacks pages of.
    copied_after: Option<Version>,
}

impl OrderedPages {
    /// The last commit that has been ordered, unless the copy is incomplete.
    pub fn version(&self) -> Option<Version> {
        Some(Version(self.version.load(Acquire))).filter(|it| it.0 > 0)
    }

    /// A page's newest content, if that is at hand. `durable` must read the version that is the last durable one when it is called.
    pub fn page(&self, number: PageNo, durable: impl FnOnce() -> Option<Page>) -> Option<Page> {
        let ordered = self.shard(number).get(&number).cloned();
        ordered.unwrap_or_else(durable)
    }

    fn shard(&self, number: PageNo) -> MutexGuard<'_, HashMap<PageNo, Content>> {
        let shards = self.shards.get_or_init(|| (0..SHARDS).map(|_| Shard::default()).collect());
        shards[number.0 as usize % SHARDS].0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl UnsavedPages {
    pub fn copy(&self) -> &Arc<OrderedPages> {
        &self.copy
    }

    /// Keeps the copy from the commit after `head` on.
    pub fn start_copying(&mut self, head: Version) {
        self.copied_after.get_or_insert(head);
    }

    pub fn get(&self, number: PageNo) -> Option<Page> {
        self.pages.get(&number)?.1.clone()
    }

    /// Adds the next commit, which has also freed or staged the `unseen` pages.
    pub fn push(&mut self, version: Version, writes: &[Rewrite], unseen: &PageSet, saved: Version) {
        if unseen.len() > MOST_HIDDEN {
            self.copied_after = self.copied_after.and(Some(version));
            self.copy.version.store(0, Release);
            let written = self.pages.iter_mut().filter(|(number, _)| unseen.contains(number.0));
            written.for_each(|(_, entry)| *entry = (version, None));
        } else {
            unseen.iter().for_each(|number| self.insert(PageNo(number), version, None));
        }
        writes.iter().for_each(|write| self.insert(write.number, version, Some(write.after.clone())));
        self.publish(version, saved);
    }

    /// Forgets the pages that have not changed since `saved`.
    pub fn forget_through(&mut self, saved: Version, head: Version) {
        for (number, _) in self.pages.extract_if(|_, (version, _)| *version <= saved) {
            if self.copied_after.is_some() {
                self.copy.shard(number).remove(&number);
            }
        }
        self.publish(head, saved);
    }

    /// Gives back memory.
    pub fn shrink(&mut self) {
        self.pages.shrink_to_fit();
        if self.pages.is_empty() && self.copied_after.take().is_some() {
            self.copy.version.store(0, Release);
            (0..SHARDS as u32).for_each(|number| self.copy.shard(PageNo(number)).shrink_to_fit());
        }
    }

    fn insert(&mut self, number: PageNo, version: Version, content: Content) {
        if self.copied_after.is_some() {
            // What it replaces is dropped once the shard is free again.
            let _replaced = self.copy.shard(number).insert(number, content.clone());
        }
        self.pages.insert(number, (version, content));
    }

    fn publish(&self, head: Version, saved: Version) {
        if self.copied_after.is_some_and(|lacking| lacking <= saved) {
            self.copy.version.store(head.0, Release);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(byte: u8) -> Page {
        vec![byte; 512].into()
    }

    fn write(number: u32, byte: u8) -> [Rewrite; 1] {
        [Rewrite::new(PageNo(number), None, page(byte))]
    }

    fn newest(unsaved: &UnsavedPages, number: u32) -> Option<Page> {
        unsaved.copy().page(PageNo(number), || Some(page(0)))
    }

    #[test]
    fn the_copy_has_no_version_until_the_commits_that_it_lacks_are_durable() {
        let (mut unsaved, none) = (UnsavedPages::default(), PageSet::new());
        unsaved.push(Version(2), &write(5, 2), &none, Version(1));
        unsaved.start_copying(Version(2));
        unsaved.push(Version(3), &write(6, 3), &none, Version(1));
        assert_eq!(unsaved.copy().version(), None);
        unsaved.forget_through(Version(2), Version(3));
        assert_eq!(unsaved.copy().version(), Some(Version(3)));
        assert_eq!([5, 6].map(|it| newest(&unsaved, it)), [Some(page(0)), Some(page(3))]);
    }

    #[test]
    fn a_page_that_is_freed_or_staged_never_shows_its_old_content() {
        for unseen in [PageSet::from([5, 6]), (5..1000).collect()] {
            let mut unsaved = UnsavedPages::default();
            unsaved.start_copying(Version(1));
            unsaved.push(Version(2), &write(5, 2), &PageSet::new(), Version(1));
            unsaved.push(Version(3), &[], &unseen, Version(1));
            for saved in [1, 2] {
                unsaved.forget_through(Version(saved), Version(3));
                assert_eq!(unsaved.get(PageNo(5)), None);
                assert!(
                    unsaved.copy().version().is_none()
                        || [5, 6].map(|it| newest(&unsaved, it)) == [None, None]
                );
            }
            unsaved.forget_through(Version(3), Version(3));
            assert_eq!((unsaved.copy().version(), newest(&unsaved, 5)), (Some(Version(3)), Some(page(0))));
        }
    }
}
