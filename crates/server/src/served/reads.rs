//! The steps of a transaction that need no owner.

use std::sync::Arc;

use pagefold_format::Version;
use pagefold_protocol::{At, Handle};

use super::Served;
use crate::access::caller::Caller;
use crate::metrics::stages::Path;
use crate::request::Read;
use crate::request::reply::Reply;

impl Served {
    /// Answers a read, or starts to. It does not wait.
    pub fn read(self: &Arc<Self>, caller: Caller, read: Read, reply: Reply) {
        self.work_time.count(|| self.start_read(caller, read, reply));
    }

    fn start_read(self: &Arc<Self>, caller: Caller, read: Read, mut reply: Reply) {
        if let Read::Begin { at: At::Latest, .. } = read
            && let Err(refusal) = self.reader.admit_snapshot(caller.peer)
        {
            return reply.refuse(refusal);
        }
        reply.timer.set_out(Path::Read);
        let this = self.clone();
        match read {
            Read::Begin { seen, .. } if let Err(refusal) = self.reader.check_known(seen) => {
                reply.refuse(refusal)
            }
            Read::Begin { at: At::Latest, seen, lookups } => {
                self.cache_progress.note(caller, seen);
                self.promptly(reply, async move { this.reader.begin(seen, None, lookups).await })
            }
            Read::Begin { at, seen, lookups } => {
                let budget =
                    reply.charge.as_ref().expect("opening the past is always charged").budget().clone();
                self.later(
                    reply,
                    async move { this.reader.begin_at(caller, at, seen, lookups, &budget).await },
                )
            }
            Read::LookUp { snapshot, lookups } => {
                self.promptly(reply, async move { this.reader.search(snapshot, lookups).await })
            }
            Read::Fetch { snapshot, page } => {
                self.promptly(reply, async move { this.reader.fetch(snapshot, page).await })
            }
            Read::Prefetch { snapshot, chains } => {
                self.later(reply, async move { this.reader.prefetch(snapshot, chains).await })
            }
            Read::FreePages(snapshot) => {
                self.later(reply, async move { this.reader.free_pages(snapshot).await })
            }
        }
    }

    /// Lets go of a caller's snapshot, or of those that its process has not pinned.
    pub fn end(&self, caller: Caller) {
        match caller.handle {
            Handle::PROCESS => self.reader.settle(caller.peer),
            _ => self.reader.unpin(caller),
        }
    }
}

impl Read {
    /// The newest version that its client is known to have been shown.
    pub fn known(&self) -> Option<Version> {
        match *self {
            Self::Begin { seen, .. } => seen,
            Self::Fetch { snapshot, .. }
            | Self::Prefetch { snapshot, .. }
            | Self::LookUp { snapshot, .. }
            | Self::FreePages(snapshot) => Some(snapshot),
        }
    }
}
