//! Snapshots and pages. Nobody reads a commit that is not durable.

use std::sync::Arc;

use pagefold_format::{PageNo, PageSet, Version};
use pagefold_history::{Commit, Stored};
use pagefold_protocol::transaction::{Answer, Changes, Fetched, LockHints, Lookup};
use pagefold_protocol::{At, Refusal};

use super::{Reader, snapshot_of};
use crate::access::budget::Budget;
use crate::access::caller::Caller;
use crate::request::refusal;

/// A client that has missed more pages than this is told to forget all. The list then takes under a megabyte, which is less than the
/// interior pages that it saves. The busiest database changes as many in most of a minute.
const MOST_TO_LIST: u64 = 256 * 1024;
/// Every thread of every process asks, so the answer must not grow with the size of a commit. Beyond this it grows only with their number.
const ALWAYS_LISTED: u64 = 16 * 1024;
const LISTED_FOR_A_COMMIT: u64 = 16;

impl Reader {
    /// Begins a transaction at the newest version. A writer comes here with its `lock_hints`, once its turn has come.
    pub async fn begin(
        &self,
        seen: Option<Version>,
        lock_hints: Option<LockHints>,
        lookups: Vec<Lookup>,
    ) -> Result<Answer, Refusal> {
        self.check_known(seen)?;
        self.begun(&self.pin_head()?, seen, lock_hints, lookups).await
    }

    /// Begins one in the past, and pins its snapshot at the expense of `budget`.
    pub async fn begin_at(
        &self,
        caller: Caller,
        at: At,
        seen: Option<Version>,
        lookups: Vec<Lookup>,
        budget: &Arc<Budget>,
    ) -> Result<Answer, Refusal> {
        self.check_known(seen)?;
        // Only one whose head is the newest may say that a version is in the future.
        self.authority.confirm()?;
        let commit = self.authority.locate(at).await?;
        self.pin_snapshot(caller, commit.version, budget)?;
        self.begun(&commit, seen, None, lookups).await
    }

    /// The newest durable commit, kept for long enough that a short transaction needs no pin of its own.
    pub fn pin_head(&self) -> Result<Commit, Refusal> {
        let mut pins = self.pins_while_serving()?;
        let head = self.versions.head();
        pins.pin_snapshot_briefly(|| self.versions.pin(head.version)).map_err(refusal::of)?;
        Ok(head)
    }

    async fn begun(
        &self,
        commit: &Commit,
        seen: Option<Version>,
        lock_hints: Option<LockHints>,
        mut lookups: Vec<Lookup>,
    ) -> Result<Answer, Refusal> {
        let wants_roots = lookups.pop_if(|lookup| seen.is_none() && lookup.from == PageNo::FIRST).is_none();
        let (changes, first_pages) = self.catch_up_to(commit, seen, wants_roots).await;
        let found = self.look_up(lookups, commit.version, Some(&changes)).await;
        // The snapshot is already chosen, so a pause before this point cannot make it stale unnoticed.
        self.authority.confirm()?;
        Ok(Answer::Begun {
            snapshot: snapshot_of(commit),
            epoch: self.authority.epoch(),
            changes,
            lock_hints,
            first_pages,
            found: found.into_iter().map(Into::into).collect(),
        })
    }

    /// What brings a client's cache from `seen` to a commit, or the pages to start with if it has seen nothing.
    pub async fn catch_up_to(
        &self,
        commit: &Commit,
        seen: Option<Version>,
        wants_roots: bool,
    ) -> (Changes, Vec<(PageNo, Fetched)>) {
        let (mut changes, mut first_pages) = (self.changes(seen, commit.version), Vec::new());
        if seen.is_none() {
            first_pages = Box::pin(self.first_pages(commit, wants_roots)).await;
        } else if changes.from.is_none() {
            changes = Box::pin(self.look_up_changes(seen, commit.version)).await;
        }
        (changes, first_pages)
    }

    /// What brings a client's cache from `seen` to `to`, as far as memory tells.
    pub fn changes(&self, seen: Option<Version>, to: Version) -> Changes {
        let remembered = seen.and_then(|seen| self.invalidations.changes(seen, to));
        remembered
            .unwrap_or_else(|| listed(seen, to, seen.and_then(|seen| self.versions.changed_lately(seen, to))))
    }

    pub(super) async fn look_up_changes(&self, seen: Option<Version>, to: Version) -> Changes {
        let pages = match seen.filter(|seen| *seen < to) {
            // Without them the client only loses its cache.
            Some(seen) => self.versions.changed(seen, to).await.unwrap_or(None),
            None => None,
        };
        listed(seen, to, pages)
    }

    pub async fn fetch(&self, snapshot: Version, page: PageNo) -> Result<Answer, Refusal> {
        self.check_known(snapshot)?;
        self.page(page, snapshot).await.map(Answer::Page)
    }

    pub async fn search(&self, snapshot: Version, lookups: Vec<Lookup>) -> Result<Answer, Refusal> {
        self.check_known(snapshot)?;
        let found = self.look_up(lookups, snapshot, None).await;
        Ok(Answer::Pages(found.into_iter().map(Into::into).collect()))
    }

    pub async fn free_pages(&self, snapshot: Version) -> Result<Answer, Refusal> {
        self.check_known(snapshot)?;
        let pages = self.versions.free_pages(snapshot).await.map_err(|error| self.refusal(error))?;
        Ok(Answer::FreePages(PageSet::clone(&pages)))
    }

    pub(super) async fn page(&self, page: PageNo, snapshot: Version) -> Result<Option<Fetched>, Refusal> {
        let stored = self.versions.read(page, snapshot).await.map_err(|error| self.refusal(error))?;
        Ok(stored.map(|stored| self.fetched(page, snapshot, stored)))
    }

    /// A process's cache may be ahead of one transaction's snapshot. It can keep the page if that is still live.
    pub(super) fn fetched(
        &self,
        page: PageNo,
        snapshot: Version,
        Stored { written, page: content }: Stored,
    ) -> Fetched {
        let head = self.versions.head().version;
        let is_live = head > snapshot
            && self.versions.cached(page, head).flatten().is_some_and(|live| live.written == written);
        Fetched { written, until: if is_live { head } else { snapshot }, content }
    }
}

fn listed(seen: Option<Version>, to: Version, pages: Option<PageSet>) -> Changes {
    let commits = seen.map_or(0, |seen| to.0.saturating_sub(seen.0));
    let most = commits.saturating_mul(LISTED_FOR_A_COMMIT).clamp(ALWAYS_LISTED, MOST_TO_LIST);
    let pages = pages.filter(|pages| pages.len() <= most);
    let from = seen.filter(|_| pages.is_some());
    Changes { from, to, pages: pages.iter().flatten().map(PageNo).collect(), patches: Vec::new() }
}
