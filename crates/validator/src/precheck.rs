//! Doing most of a commit's work on rows before it is ordered.
//!
//! Commits are ordered one at a time, and hashing ranges and editing leaves would be most of that time. So any thread
//! may first do both on a recent version, noting the pages that each part reads. A part whose pages are unchanged in
//! the newest version would come out the same there, and is not done again. The version is a durable one, or that of the
//! [`OrderedPages`](super::OrderedPages).

use pagefold_format::tree::{self, Draft, Pages, WorkBudget};
use pagefold_format::{Delta, Page, PageNo, PageSize, Version};
use pagefold_protocol::rows::{MOST_ROWS, RangeRead, Rows};
use pagefold_protocol::trunk;

use super::outcome::{Rewrite, RowEdits};
use super::{MOST_EDITED_BYTES, Past};

/// A commit that asks for pages more often than this has the rest of its work done in its turn.
const MOST_PAGE_READS: usize = 1024;
/// And so has one with changes in more trees than this.
const MOST_TREES: usize = 32;

/// What a commit's ranges and changes come to in one version.
#[derive(Clone, Debug, Default)]
pub struct Precheck {
    version: Version,
    /// For each range that was found to hold its rows: its place in the commit's list, and the pages that show it.
    ranges: Vec<(usize, Vec<PageNo>)>,
    trees: Vec<EditedTree>,
    /// Pages of `sqlite_sequence` as of the commit's snapshot, which the [`Past`] may no longer have.
    pub sequence_pages: Vec<(PageNo, Page)>,
}

/// All of a commit's changes to one tree, which took no new page.
#[derive(Clone, Debug)]
pub struct EditedTree {
    pub root: PageNo,
    pub edits: RowEdits,
    pages: Vec<PageNo>,
}

/// A version, and the pages of it that have been read since the list was last taken.
struct Recorder<'a, P> {
    past: &'a P,
    version: Version,
    pages: Vec<PageNo>,
    reads_left: usize,
    work_budget: WorkBudget,
}

impl Precheck {
    /// Does what can be done with the pages of a version that are in memory. A page that has changed since may have any content.
    pub fn new(rows: &Rows, version: Version, page_size: PageSize, past: &impl Past) -> Self {
        let mut recorder = Recorder {
            past,
            version,
            pages: Vec::new(),
            reads_left: MOST_PAGE_READS,
            work_budget: WorkBudget::TRANSACTION,
        };
        let mut precheck = Self { version, ..Self::default() };
        let mut rows_left = MOST_ROWS;
        for (place, RangeRead { tree, range, projection, digest }) in rows.ranges.iter().enumerate() {
            let found = tree.digest(range, projection, &mut rows_left, &mut &mut recorder);
            let pages = recorder.take();
            if found == Ok(*digest) {
                precheck.ranges.push((place, pages));
            }
        }
        let mut roots: Vec<_> = rows.changes.iter().map(|change| change.tree.root).collect();
        roots.sort_unstable();
        roots.dedup();
        let mut pages_left = MOST_EDITED_BYTES / page_size.bytes();
        for root in roots.into_iter().take(MOST_TREES) {
            let mut draft = Draft::new(&mut recorder, page_size, std::iter::empty());
            let mut changes = rows.changes.iter().filter(|change| change.tree.root == root);
            let is_done = changes.all(|change| draft.apply(change).is_ok() && draft.weight() <= pages_left);
            pages_left = pages_left.saturating_sub(draft.weight());
            let edits = is_done.then(|| RowEdits::from(draft.finish()));
            let pages = recorder.take();
            precheck.trees.extend(edits.map(|edits| EditedTree { root, edits, pages }));
        }
        precheck
    }

    /// What a relay sends of it: no page, only deltas. A tree that frees a page is left out.
    pub fn into_sent(self) -> trunk::Precheck {
        let sent = |EditedTree { root, edits, pages }| trunk::EditedTree {
            root,
            pages,
            writes: edits.writes.into_iter().map(|it| (it.number, it.delta)).collect(),
        };
        let trees = self.trees.into_iter().filter(|tree| tree.edits.freed.is_empty()).map(sent).collect();
        trunk::Precheck { version: self.version, ranges: self.ranges, trees }
    }

    /// The same again at the owner. A tree is left out if one of the pages that it rewrites is not in memory.
    pub fn from_sent(trunk::Precheck { version, ranges, trees }: trunk::Precheck, past: &impl Past) -> Self {
        let rewrite = |(number, delta): (PageNo, Delta)| {
            let before = past.page(number, version)?;
            Some(Rewrite { number, after: delta.apply(&before).ok()?, before: Some(before), delta })
        };
        let trees = trees.into_iter().filter_map(|trunk::EditedTree { root, pages, writes }| {
            let writes = writes.into_iter().map(rewrite).collect::<Option<_>>()?;
            Some(EditedTree { root, edits: RowEdits::new(writes, Vec::new()), pages })
        });
        Self { version, ranges, trees: trees.collect(), ..Self::default() }
    }

    /// The version that it was made on.
    pub(super) fn version(&self) -> Version {
        self.version
    }

    /// Forgets each part that has read a page which has changed since.
    pub(super) fn keep_unchanged(&mut self, has_changed: impl Fn(PageNo) -> bool) {
        let is_current = |pages: &[PageNo]| !pages.iter().any(|page| has_changed(*page));
        self.ranges.retain(|(_, pages)| is_current(pages));
        self.trees.retain(|tree| is_current(&tree.pages));
    }

    /// Whether the range at this place in the commit's list is known to hold its rows.
    pub(super) fn has_range(&self, place: usize) -> bool {
        self.ranges.binary_search_by_key(&place, |(own, _)| *own).is_ok()
    }

    pub(super) fn trees(&self) -> &[EditedTree] {
        &self.trees
    }
}

impl<P> Recorder<'_, P> {
    fn take(&mut self) -> Vec<PageNo> {
        self.pages.sort_unstable();
        self.pages.dedup();
        std::mem::take(&mut self.pages)
    }
}

impl<P: Past> Pages for &mut Recorder<'_, P> {
    fn page(&mut self, number: PageNo) -> Result<Page, tree::Error> {
        self.reads_left = self.reads_left.checked_sub(1).ok_or(tree::Error::TooLarge)?;
        self.pages.push(number);
        self.past.page(number, self.version).ok_or(tree::Error::Missing(number))
    }

    fn spend(&mut self, steps: usize) -> Result<(), tree::Error> {
        self.work_budget.spend(steps)
    }
}
