//! Snapshots and pages. Nobody reads a commit that is not durable.

use std::sync::Arc;

use pagefold_format::{PageNo, PageSet, Version};
use pagefold_history::{Commit, Stored};
use pagefold_protocol::transaction::{Advice, Answer, Changes, Fetched, Standing};
use pagefold_protocol::{At, Refusal};
use pagefold_sequencer::Request;

use super::turns::{Errand, Waiter};
use super::{Owner, behind, snapshot_of};
use crate::manage::locate;
use crate::refusal;
use crate::reply::{Caller, Reply};

impl Owner {
    pub(super) fn begin(
        self: &Arc<Self>,
        caller: Caller,
        at: At,
        seen: Option<Version>,
        standing: Option<Standing>,
        reply: Reply,
    ) {
        match (at, standing) {
            _ if seen > Some(self.history.head().version) => reply.refuse(behind()),
            (At::Latest, None) => self.begin_at_head(seen, None, reply),
            (At::Latest, Some(standing)) => {
                self.submit(caller, Request::Begin(standing), Waiter { reply, seen, errand: Errand::Begin });
            }
            _ => self.later(reply, async move |owner| {
                // Only the owner may say that a version is in the future.
                owner.lease.check()?;
                let commit = locate(&owner.history, at).await?;
                owner.hold(caller, commit.version)?;
                owner.catch_up(&commit, seen, None).await
            }),
        }
    }

    pub(super) fn begin_at_head(
        self: &Arc<Self>,
        seen: Option<Version>,
        advice: Option<Advice>,
        reply: Reply,
    ) {
        let head = match self.pin_head() {
            Ok(head) => head,
            Err(refusal) => return reply.refuse(refusal),
        };
        match self.changes(seen, head.version) {
            Changes { from: None, .. } => {
                self.later(reply, async move |owner| owner.catch_up(&head, seen, advice).await)
            }
            changes => reply.send(self.begun(&head, changes, advice, Vec::new())),
        }
    }

    /// Begins for a process that is new, or further behind than memory reaches.
    async fn catch_up(
        &self,
        commit: &Commit,
        seen: Option<Version>,
        advice: Option<Advice>,
    ) -> Result<Answer, Refusal> {
        let first_pages = if seen.is_none() { self.first_pages(commit).await } else { Vec::new() };
        self.begun(commit, self.look_up_changes(seen, commit.version).await, advice, first_pages)
    }

    /// The newest durable commit, kept for long enough that a short transaction needs no pin of its own.
    fn pin_head(&self) -> Result<Commit, Refusal> {
        let mut state = self.serving()?;
        let head = self.history.head();
        state.pins.hold_briefly(|| self.history.pin(head.version)).map_err(refusal::of)?;
        Ok(head)
    }

    fn begun(
        &self,
        commit: &Commit,
        changes: Changes,
        advice: Option<Advice>,
        first_pages: Vec<(PageNo, Fetched)>,
    ) -> Result<Answer, Refusal> {
        // The snapshot is already chosen, so a pause before this point cannot make it stale unnoticed.
        self.lease.check()?;
        Ok(Answer::Begun {
            snapshot: snapshot_of(commit),
            epoch: self.history.epoch(),
            changes,
            advice,
            first_pages,
        })
    }

    /// What brings a client's cache from `seen` to `to`, as far as memory tells.
    pub(super) fn changes(&self, seen: Option<Version>, to: Version) -> Changes {
        let remembered = seen.and_then(|seen| self.state.lock().sequencer.ledger().changes(seen, to));
        remembered
            .unwrap_or_else(|| listed(seen, to, seen.and_then(|seen| self.history.changed_lately(seen, to))))
    }

    async fn look_up_changes(&self, seen: Option<Version>, to: Version) -> Changes {
        let pages = match seen.filter(|seen| *seen < to) {
            // Without them the client only loses its cache.
            Some(seen) => self.history.changed(seen, to).await.unwrap_or(None),
            None => None,
        };
        listed(seen, to, pages)
    }

    pub(super) fn fetch(self: &Arc<Self>, snapshot: Version, page: PageNo, reply: Reply) {
        if snapshot > self.history.head().version {
            return reply.refuse(behind());
        }
        self.with_page(page, snapshot, reply, Answer::Page);
    }

    pub(super) async fn free_pages(&self, snapshot: Version) -> Result<Answer, Refusal> {
        if snapshot > self.history.head().version {
            return Err(behind());
        }
        let pages = self.history.free_pages(snapshot).await.map_err(|error| self.failed(error))?;
        Ok(Answer::FreePages(PageSet::clone(&pages)))
    }

    /// Answers with a page: at once if it is in memory, and otherwise from a task of its own.
    pub(super) fn with_page(
        self: &Arc<Self>,
        page: PageNo,
        snapshot: Version,
        reply: Reply,
        answer: impl FnOnce(Option<Fetched>) -> Answer + Send + 'static,
    ) {
        match self.history.cached(page, snapshot) {
            Some(stored) => reply.answer(answer(stored.map(|stored| self.fetched(page, snapshot, stored)))),
            None => self.later(reply, async move |owner| {
                let stored = owner.history.read(page, snapshot).await.map_err(|error| owner.failed(error))?;
                Ok(answer(stored.map(|stored| owner.fetched(page, snapshot, stored))))
            }),
        }
    }

    /// A process's cache may be ahead of one transaction's snapshot. It can keep the page if that is still live.
    pub(super) fn fetched(
        &self,
        page: PageNo,
        snapshot: Version,
        Stored { written, page: content }: Stored,
    ) -> Fetched {
        let head = self.history.head().version;
        let is_live = head > snapshot
            && self.history.cached(page, head).flatten().is_some_and(|live| live.written == written);
        Fetched { written, until: if is_live { head } else { snapshot }, content }
    }
}

fn listed(seen: Option<Version>, to: Version, pages: Option<PageSet>) -> Changes {
    // A longer list would not fit in a frame, and a cache would keep little after it anyway.
    let pages = pages.filter(|pages| pages.len() <= 1 << 20);
    let from = seen.filter(|_| pages.is_some());
    Changes { from, to, pages: pages.iter().flatten().map(PageNo).collect(), patches: Vec::new() }
}
