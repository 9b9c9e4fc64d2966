//! Snapshots and pages. Nobody reads a commit that is not durable.

use std::sync::Arc;

use pagefold_format::{PageNo, PageSet, Version};
use pagefold_history::{Commit, Stored};
use pagefold_protocol::transaction::Answer;
use pagefold_protocol::{At, Refusal};

use super::{Owner, behind, snapshot_of};
use crate::manage::locate;
use crate::reply::{Caller, Reply};

impl Owner {
    pub(super) fn begin(self: &Arc<Self>, caller: Caller, at: At, seen: Option<Version>, reply: Reply) {
        let head = self.history.head();
        if seen > Some(head.version) {
            return reply.refuse(behind());
        }
        let changed = seen.map(|seen| self.history.changed_lately(seen, head.version));
        if at == At::Latest && changed != Some(None) {
            return reply.send(self.begun(caller, &head, changed.flatten()));
        }
        self.later(reply, async move |owner| {
            // Only the owner may say that a version is in the future.
            owner.lease.check()?;
            let commit = locate(&owner.history, at).await?;
            let changed = match seen.filter(|seen| *seen < commit.version) {
                // Without it the client only loses its cache.
                Some(seen) => owner.history.changed(seen, commit.version).await.unwrap_or(None),
                None => None,
            };
            owner.begun(caller, &commit, changed)
        });
    }

    fn begun(&self, caller: Caller, commit: &Commit, changed: Option<PageSet>) -> Result<Answer, Refusal> {
        // The snapshot is already chosen, so a pause before this point cannot make it stale unnoticed.
        self.lease.check()?;
        self.hold(caller, commit.version)?;
        Ok(Answer::Begun { snapshot: snapshot_of(commit), epoch: self.history.epoch(), changed })
    }

    pub(super) fn fetch(self: &Arc<Self>, snapshot: Version, page: PageNo, reply: Reply) {
        let answer =
            |stored: Option<Stored>| Answer::Page(stored.map(|stored| (stored.written, stored.page)));
        if snapshot > self.history.head().version {
            return reply.refuse(behind());
        }
        match self.history.cached(page, snapshot) {
            Some(stored) => reply.answer(answer(stored)),
            None => self.later(reply, async move |owner| {
                owner.history.read(page, snapshot).await.map(answer).map_err(|error| owner.failed(error))
            }),
        }
    }
}
