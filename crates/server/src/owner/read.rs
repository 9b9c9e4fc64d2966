//! Snapshots and pages. Nobody reads a commit that is not durable.

use std::sync::Arc;

use pagefold_format::{PageNo, PageSet, Version};
use pagefold_history::{Commit, Stored};
use pagefold_protocol::transaction::{Answer, Changes, Fetched, LockHints, Lookup, WriterHints};
use pagefold_protocol::{At, Refusal};
use pagefold_sequencer::Request;

use super::change_feed::MOST_TO_LIST;
use super::turns::Waiter;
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
        writer_hints: Option<WriterHints>,
        lookups: Vec<Lookup>,
        reply: Reply,
    ) {
        match (at, writer_hints) {
            _ if seen > Some(self.history.head().version) => reply.refuse(behind()),
            (At::Latest, None) => {
                self.state.lock().note_seen(caller, seen);
                self.begin_at_head(seen, None, lookups, reply);
            }
            (At::Latest, Some(writer_hints)) => {
                self.submit(
                    Request::Begin(writer_hints),
                    Waiter { lookups, ..Waiter::new(caller, reply, seen) },
                );
            }
            _ => {
                let budget =
                    reply.charge.as_ref().expect("opening the past is always charged").budget().clone();
                self.later(reply, async move |owner| {
                    // Only the owner may say that a version is in the future.
                    owner.lease.check()?;
                    let commit = locate(&owner.history, at).await?;
                    owner.pin_snapshot(caller, commit.version, &budget)?;
                    owner.begun(&commit, seen, None, lookups).await
                })
            }
        }
    }

    pub(super) fn begin_at_head(
        self: &Arc<Self>,
        seen: Option<Version>,
        lock_hints: Option<LockHints>,
        lookups: Vec<Lookup>,
        reply: Reply,
    ) {
        match self.pin_head() {
            Ok(head) => {
                self.promptly(reply, async move |owner| owner.begun(&head, seen, lock_hints, lookups).await)
            }
            Err(refusal) => reply.refuse(refusal),
        }
    }

    /// The newest durable commit, kept for long enough that a short transaction needs no pin of its own.
    pub(super) fn pin_head(&self) -> Result<Commit, Refusal> {
        let mut pins = self.pins_while_serving()?;
        let head = self.history.head();
        pins.pin_snapshot_briefly(|| self.history.versions().pin(head.version)).map_err(refusal::of)?;
        Ok(head)
    }

    async fn begun(
        &self,
        commit: &Commit,
        seen: Option<Version>,
        lock_hints: Option<LockHints>,
        lookups: Vec<Lookup>,
    ) -> Result<Answer, Refusal> {
        let (changes, first_pages) = self.catch_up_to(commit, seen).await;
        let found = self.look_up(lookups, commit.version, Some(&changes)).await;
        // The snapshot is already chosen, so a pause before this point cannot make it stale unnoticed.
        self.lease.check()?;
        Ok(Answer::Begun {
            snapshot: snapshot_of(commit),
            epoch: self.history.epoch(),
            changes,
            lock_hints,
            first_pages,
            found: found.into_iter().map(Into::into).collect(),
        })
    }

    /// What brings a client's cache from `seen` to a commit, or the pages to start with if it has seen nothing.
    pub(super) async fn catch_up_to(
        &self,
        commit: &Commit,
        seen: Option<Version>,
    ) -> (Changes, Vec<(PageNo, Fetched)>) {
        let (mut changes, mut first_pages) = (self.changes(seen, commit.version), Vec::new());
        if seen.is_none() {
            first_pages = Box::pin(self.first_pages(commit)).await;
        } else if changes.from.is_none() {
            changes = Box::pin(self.look_up_changes(seen, commit.version)).await;
        }
        (changes, first_pages)
    }

    /// What brings a client's cache from `seen` to `to`, as far as memory tells.
    pub(super) fn changes(&self, seen: Option<Version>, to: Version) -> Changes {
        let remembered = seen.and_then(|seen| self.change_feed.changes(seen, to));
        remembered.unwrap_or_else(|| {
            listed(seen, to, seen.and_then(|seen| self.history.versions().changed_lately(seen, to)))
        })
    }

    pub(super) async fn look_up_changes(&self, seen: Option<Version>, to: Version) -> Changes {
        let pages = match seen.filter(|seen| *seen < to) {
            // Without them the client only loses its cache.
            Some(seen) => self.history.versions().changed(seen, to).await.unwrap_or(None),
            None => None,
        };
        listed(seen, to, pages)
    }

    pub(super) fn fetch(self: &Arc<Self>, snapshot: Version, page: PageNo, reply: Reply) {
        if snapshot > self.history.head().version {
            return reply.refuse(behind());
        }
        self.promptly(reply, async move |owner| owner.page(page, snapshot).await.map(Answer::Page));
    }

    pub(super) fn search(self: &Arc<Self>, snapshot: Version, lookups: Vec<Lookup>, reply: Reply) {
        if snapshot > self.history.head().version {
            return reply.refuse(behind());
        }
        self.promptly(reply, async move |owner| {
            let found = owner.look_up(lookups, snapshot, None).await;
            Ok(Answer::Pages(found.into_iter().map(Into::into).collect()))
        });
    }

    pub(super) async fn free_pages(&self, snapshot: Version) -> Result<Answer, Refusal> {
        if snapshot > self.history.head().version {
            return Err(behind());
        }
        let pages = self.history.versions().free_pages(snapshot).await.map_err(|error| self.failed(error))?;
        Ok(Answer::FreePages(PageSet::clone(&pages)))
    }

    pub(super) async fn page(&self, page: PageNo, snapshot: Version) -> Result<Option<Fetched>, Refusal> {
        let stored =
            self.history.versions().read(page, snapshot).await.map_err(|error| self.failed(error))?;
        Ok(stored.map(|stored| self.fetched(page, snapshot, stored)))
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
            && self
                .history
                .versions()
                .cached(page, head)
                .flatten()
                .is_some_and(|live| live.written == written);
        Fetched { written, until: if is_live { head } else { snapshot }, content }
    }
}

fn listed(seen: Option<Version>, to: Version, pages: Option<PageSet>) -> Changes {
    let pages = pages.filter(|pages| pages.len() <= MOST_TO_LIST);
    let from = seen.filter(|_| pages.is_some());
    Changes { from, to, pages: pages.iter().flatten().map(PageNo).collect(), patches: Vec::new() }
}
