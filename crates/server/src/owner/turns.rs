//! The sequencer's side of the owner: what goes into it, and what is done about its answers.
//!
//! Decisions are made under the owner's lock. Answers are put together and sent after it is released.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_format::btree::{Kind, Node};
use pagefold_format::{CommitId, Page, PageNo, PageSet, Version};
use pagefold_history::{History, Staged, Stored};
use pagefold_protocol::Refusal;
use pagefold_protocol::transaction::{Advice, Answer, Claim, Snapshot, Want};
use pagefold_sequencer::{Answer as Decision, Past, Request, WriterId};
use parking_lot::MutexGuard;

use super::{Owner, Phase, State, behind, snapshot_of};
use crate::reply::{Caller, Reply};

/// How often leases on turns are looked at, while there are writers.
const TICK: Duration = Duration::from_millis(10);

/// A request that is with the sequencer.
pub struct Waiter {
    pub reply: Reply,
    /// How far the client's cache is right.
    pub seen: Option<Version>,
    pub errand: Errand,
}

/// What the owner must remember of a request in order to answer it.
pub enum Errand {
    Begin,
    Claim { snapshot: Version, want: Want },
    Commit { id: CommitId, staged: Option<Staged> },
}

/// An answer that is decided, and not yet sent.
enum Due {
    Begin(Option<Advice>),
    Grant(Grant),
    Verdict(Result<Answer, Refusal>),
}

/// A turn, with the snapshot before it, and the one after if that has moved.
struct Grant {
    from: Version,
    to: Option<Snapshot>,
    want: Want,
    companions: Vec<PageNo>,
    gates: Vec<PageNo>,
}

/// The history, as far as it is in memory.
pub struct InMemory<'a>(pub &'a History);

impl Past for InMemory<'_> {
    fn page(&self, number: PageNo, version: Version) -> Option<Page> {
        Some(self.0.cached(number, version)??.page)
    }

    fn changed(&self, from: Version, to: Version) -> Option<PageSet> {
        self.0.changed_lately(from, to)
    }
}

impl Owner {
    /// Has a writer wait its turn. What a page is decides whether it has to, so that is found out first.
    pub(super) fn claim(self: &Arc<Self>, caller: Caller, claim: Claim, reply: Reply) {
        let head = self.history.head().version;
        if claim.seen.max(Some(claim.snapshot)) > Some(head) {
            return reply.refuse(behind());
        }
        let Want::Page { route, .. } = claim.want else {
            return self.submit_claim(caller, claim, None, reply);
        };
        if let Some(stored) = self.history.cached(route.page, head) {
            return self.submit_claim(caller, claim, stored, reply);
        }
        let owner = self.clone();
        tokio::spawn(async move {
            match owner.history.read(route.page, head).await {
                Ok(stored) => owner.submit_claim(caller, claim, stored, reply),
                Err(error) => reply.refuse(owner.failed(error)),
            }
        });
    }

    fn submit_claim(self: &Arc<Self>, caller: Caller, claim: Claim, wanted: Option<Stored>, reply: Reply) {
        let kind = wanted.map(|stored| Node::guess(PageNo(0), &stored.page).kind());
        let errand = Errand::Claim { snapshot: claim.snapshot, want: claim.want };
        let waiter = Waiter { reply, seen: claim.seen, errand };
        self.submit(caller, Request::Claim { claim, is_leaf: matches!(kind, Some(Kind::Leaf(_))) }, waiter);
    }

    /// Hands a request to the sequencer.
    pub(super) fn submit(self: &Arc<Self>, caller: Caller, request: Request, waiter: Waiter) {
        let mut state = match self.serving() {
            Ok(state) => state,
            Err(refusal) => return waiter.reply.refuse(refusal),
        };
        if state.is_closing && matches!(waiter.errand, Errand::Begin) {
            return waiter.reply.refuse(Refusal::Later("the database is moving to another server".into()));
        }
        if matches!(&waiter.errand, Errand::Commit { id, .. } if state.barred.contains(id)) {
            return waiter.reply.answer(Answer::NotSaved(self.history.epoch()));
        }
        self.follow_history(&mut state);
        state.sequencer.submit(caller.into(), request, waiter, &InMemory(&self.history), now());
        if !std::mem::replace(&mut state.is_ticking, true) {
            tokio::spawn(self.clone().keep_time());
        }
        self.proceed(state);
    }

    /// Tells the sequencer how far the history has come. Commits are appended to it without the lock, so a
    /// client may already have seen more than the sequencer has.
    pub(super) fn follow_history(&self, state: &mut State) {
        let head = snapshot_of(&self.history.head());
        if head.version > state.saved.version {
            state.saved = head;
            state.sequencer.saved(head.version, now());
        }
    }

    /// Acts on all that the sequencer has decided. Every change to the sequencer is followed by this.
    pub(super) fn proceed(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let (now, mut due, mut is_urgent) = (now(), Vec::new(), false);
        while let Some((Waiter { reply, seen, errand }, decision)) =
            state.sequencer.poll(&InMemory(&self.history), now)
        {
            let answer = match (decision, errand) {
                (Decision::Save { effects, is_awaited }, Errand::Commit { id, staged }) => {
                    is_urgent |= is_awaited;
                    self.enqueue(&mut state, id, effects, staged, (reply, seen));
                    continue;
                }
                (Decision::Begin(advice), _) => Due::Begin(advice),
                (Decision::Proceed(version), Errand::Claim { snapshot, want }) => {
                    let to = (version > snapshot).then_some(state.saved);
                    let companions = match want {
                        Want::Page { route, .. } if to.is_some() => state.sequencer.companions(route.page),
                        _ => Vec::new(),
                    };
                    Due::Grant(Grant { from: snapshot, to, want, companions, gates: state.sequencer.gates() })
                }
                (Decision::Lost(loss), _) => Due::Verdict(Ok(Answer::Lost(loss))),
                (Decision::Malformed(why), _) => {
                    Due::Verdict(Err(Refusal::Invalid(format!("the commit is malformed: {why}"))))
                }
                (Decision::Save { .. } | Decision::Proceed(_), _) => {
                    unreachable!("an answer fits its request")
                }
            };
            due.push((reply, seen, answer));
        }
        let needs_submitting = state.unsaved.needs_submitting();
        drop(state);
        if needs_submitting {
            self.log.submit(self);
        }
        if is_urgent {
            self.log.hurry();
        }
        for (reply, seen, answer) in due {
            match answer {
                Due::Begin(advice) => self.begin_at_head(seen, advice, reply),
                Due::Grant(grant) => self.grant(grant, seen, reply),
                Due::Verdict(verdict) => reply.send(verdict),
            }
        }
    }

    fn grant(self: &Arc<Self>, grant: Grant, seen: Option<Version>, reply: Reply) {
        let Grant { from, to, want, companions, gates } = grant;
        let version = to.map_or(from, |to| to.version);
        let at_hand = |page| Some((page, self.fetched(page, version, self.history.cached(page, version)??)));
        let companions = companions.into_iter().filter_map(at_hand).collect();
        let moved = to.map(|to| (to, self.changes(seen, to.version)));
        let Want::Page { route, is_cached } = want else {
            return reply.answer(Answer::Granted { moved, page: None, companions, gates });
        };
        self.with_page(route.page, version, reply, move |page| Answer::Granted {
            moved,
            companions,
            gates,
            page: page.filter(|page| !is_cached || page.written > from),
        });
    }

    /// Lets leases run out, until nobody is writing.
    async fn keep_time(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TICK).await;
            let mut state = self.state.lock();
            if state.phase != Phase::Serving || state.sequencer.is_idle() {
                state.is_ticking = false;
                return;
            }
            state.sequencer.tick(now());
            self.proceed(state);
        }
    }
}

impl From<Caller> for WriterId {
    fn from(caller: Caller) -> Self {
        Self { link: caller.peer.0, handle: caller.handle.0 }
    }
}

/// The runtime's clock, which a simulation can replace.
pub fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}
