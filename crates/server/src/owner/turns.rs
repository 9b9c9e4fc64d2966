//! The sequencer's side of the owner: what goes into it, and what is done about its answers.
//!
//! Decisions are made under the owner's lock. Answers are put together and sent after it is released.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefold_format::btree::{Kind, Node};
use pagefold_format::{CommitId, Page, PageNo, PageSet, Version};
use pagefold_history::{History, Staged};
use pagefold_protocol::Refusal;
use pagefold_protocol::transaction::{Advice, Answer, Claim, Lookup, Snapshot, Want};
use pagefold_sequencer::{Answer as Decision, Past, Request, WriterId};
use parking_lot::MutexGuard;

use super::{Owner, Phase, State, behind, snapshot_of, start_here};
use crate::limits::too_large;
use crate::log::Urgency;
use crate::reply::{Caller, Reply};

/// How often leases on turns are looked at, while anyone is waiting.
const TICK: Duration = Duration::from_millis(10);

/// A request that is with the sequencer.
pub struct Waiter {
    pub caller: Caller,
    pub reply: Reply,
    /// How far the client's cache is right.
    pub seen: Option<Version>,
    /// What to look up once it may read.
    pub lookups: Vec<Lookup>,
}

/// What the log needs of a commit and the sequencer does not.
pub struct Cargo {
    pub id: CommitId,
    pub staged: Option<Staged>,
}

/// An answer that is decided, and not yet sent.
enum Due {
    Begin(Option<Advice>),
    Grant(Grant),
    Verdict(Result<Answer, Refusal>),
}

/// A turn, with the snapshot before it, and the one after if that has moved.
struct Grant {
    want: Want,
    from: Version,
    to: Option<Snapshot>,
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
    pub(super) fn claim(self: &Arc<Self>, caller: Caller, claim: Claim, lookups: Vec<Lookup>, reply: Reply) {
        let (head, owner) = (self.history.head().version, self.clone());
        if claim.seen.max(Some(claim.snapshot)) > Some(head) {
            return reply.refuse(behind());
        }
        start_here(async move {
            let wanted = match claim.want {
                Want::Page { route, .. } => owner.history.read(route.page, head).await,
                Want::Admission | Want::Protection => Ok(None),
            };
            let kind = match wanted {
                Ok(wanted) => wanted.map(|stored| Node::guess(PageNo(0), &stored.page).kind()),
                Err(error) => return reply.refuse(owner.failed(error)),
            };
            let (seen, is_leaf) = (claim.seen, matches!(kind, Some(Kind::Leaf(_))));
            owner.submit(Request::Claim { claim, is_leaf }, Waiter { caller, reply, seen, lookups });
        });
    }

    /// Hands a request to the sequencer.
    pub(super) fn submit(self: &Arc<Self>, request: Request<Cargo>, waiter: Waiter) {
        let mut state = match self.serving() {
            Ok(state) => state,
            Err(refusal) => return waiter.reply.refuse(refusal),
        };
        if state.is_closing && matches!(request, Request::Begin(_)) {
            return waiter.reply.refuse(Refusal::Later("the database is moving to another server".into()));
        }
        if matches!(&request, Request::Commit(_, cargo) if state.barred.contains(&cargo.id)) {
            return waiter.reply.answer(Answer::NotSaved(self.history.epoch()));
        }
        if !state.sequencer.has_room_for(waiter.caller.into()) {
            return waiter.reply.refuse(Refusal::Later("the database has too many writers at once".into()));
        }
        self.follow_history(&mut state);
        state.note_seen(waiter.caller, waiter.seen);
        state.sequencer.submit(waiter.caller.into(), request, waiter, &InMemory(&self.history), now());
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
        let (now, mut due, mut urgency) = (now(), Vec::new(), Urgency::Low);
        while let Some((waiter, decision)) = state.sequencer.poll(&InMemory(&self.history), now) {
            let answer = match decision {
                Decision::Save { effects, is_awaited, cargo } => {
                    if is_awaited {
                        urgency = Urgency::High;
                    } else if state.unsaved.is_back_to_back(waiter.caller.peer, now) {
                        urgency = urgency.max(Urgency::Usual);
                    }
                    self.enqueue(&mut state, effects, cargo, waiter);
                    continue;
                }
                Decision::Begin(advice) => Due::Begin(advice),
                Decision::Proceed { want, from, to } => {
                    let to = (to > from).then_some(state.saved);
                    let companions = match want {
                        Want::Page { route, .. } if to.is_some() => state.sequencer.companions(route.page),
                        _ => Vec::new(),
                    };
                    Due::Grant(Grant { want, from, to, companions, gates: state.sequencer.gates() })
                }
                Decision::Lost(loss) => Due::Verdict(Ok(Answer::Lost(loss))),
                Decision::TooLarge(limit) => Due::Verdict(Err(too_large(limit))),
                Decision::Malformed(why) => {
                    Due::Verdict(Err(Refusal::Invalid(format!("the commit is malformed: {why}"))))
                }
            };
            // Its process's other threads have kept the cache current meanwhile. If each that had waited were sent
            // all that it had missed, a long line would fill the network, and so grow longer.
            let seen = waiter.seen.max(waiter.seen.and(state.seen_by.get(&waiter.caller.peer).copied()));
            due.push((Waiter { seen, ..waiter }, answer));
        }
        if state.sequencer.has_waiters() {
            urgency = urgency.max(Urgency::Usual);
            if !std::mem::replace(&mut state.is_ticking, true) {
                tokio::spawn(self.clone().keep_time());
            }
        }
        let (needs_submitting, needs_hurrying) =
            (state.unsaved.needs_submitting(), state.unsaved.needs_hurrying(urgency));
        drop(state);
        if needs_submitting {
            self.log.submit(self);
        }
        if needs_hurrying {
            self.log.hurry(urgency);
        }
        for (Waiter { caller, reply, seen, lookups }, answer) in due {
            match answer {
                Due::Begin(advice) => self.begin_at_head(seen, advice, lookups, reply),
                Due::Grant(grant) => {
                    self.promptly(reply, async move |owner| owner.grant(grant, caller, seen, lookups).await)
                }
                Due::Verdict(verdict) => reply.send(verdict),
            }
        }
    }

    async fn grant(
        &self,
        grant: Grant,
        caller: Caller,
        seen: Option<Version>,
        lookups: Vec<Lookup>,
    ) -> Result<Answer, Refusal> {
        let Grant { want, from, to, companions, gates } = grant;
        let version = to.map_or(from, |to| to.version);
        let at_hand = |page| Some((page, self.fetched(page, version, self.history.cached(page, version)??)));
        let mut companions: Vec<_> = companions.into_iter().filter_map(at_hand).collect();
        let moved = to.map(|to| (to, self.changes(seen, to.version)));
        let (wanted, page) = match want {
            Want::Page { route, is_cached } => {
                let page = self.page(route.page, version).await?;
                (Some(route.page), page.filter(|page| !is_cached || page.written > from))
            }
            Want::Admission | Want::Protection => (None, None),
        };
        let mut found = self.look_up(lookups, version, moved.as_ref().map(|(_, changes)| changes)).await;
        found.retain(|it| {
            Some(it.number) != wanted && companions.iter().all(|(other, _)| *other != it.number)
        });
        self.hand_over(caller, version, &mut found);
        companions.extend(found.into_iter().map(Into::into));
        Ok(Answer::Granted { moved, page, companions, gates })
    }

    /// Lets leases run out, until nobody is waiting.
    async fn keep_time(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TICK).await;
            let mut state = self.state.lock();
            if state.phase != Phase::Serving || !state.sequencer.has_waiters() {
                (state.is_ticking, state.seen_by) = Default::default();
                return;
            }
            state.sequencer.tick(now());
            self.proceed(state);
        }
    }
}

impl State {
    /// Notes what a request says of its process's cache, for the answers to those that are waiting.
    pub(super) fn note_seen(&mut self, caller: Caller, seen: Option<Version>) {
        if let Some(seen) = seen.filter(|_| self.is_ticking) {
            let known = self.seen_by.entry(caller.peer).or_default();
            *known = seen.max(*known);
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
