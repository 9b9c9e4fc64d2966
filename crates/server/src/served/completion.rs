//! Completing an owner's decision for a writer with the pages and changes that go with it.

use std::sync::Arc;

use pagefold_format::{PageNo, Version};
use pagefold_protocol::rows::{Acquire, AllocationKind, GrantedLocks, Needs, ValidationMode};
use pagefold_protocol::transaction::{AbortReason, Answer, LockHints, Lookup, Snapshot};
use pagefold_protocol::{Refusal, trunk};

use super::Served;
use crate::access::caller::Caller;
use crate::reader::GrantedTurn;
use crate::request::reply::Reply;

/// What an owner has granted a writer. It has no pages.
pub enum Decision {
    /// It may begin.
    Begin(Option<LockHints>),
    Turn(GrantedTurn),
    /// It may begin, and has the locks and ids of its first statement.
    FirstStatement {
        needs: Box<Needs>,
        lock_hints: Option<LockHints>,
        validation_mode: Option<ValidationMode>,
        grant: GrantedLocks,
    },
    /// It has those of a later one, and may move to `newest`, if there is a newer snapshot than its own.
    LaterStatement {
        acquire: Box<Acquire>,
        newest: Option<Snapshot>,
        grant: GrantedLocks,
    },
}

/// The writer that waits for a decision.
pub struct Asker {
    pub caller: Caller,
    /// How far its cache is right.
    pub seen: Option<Version>,
    /// What to look up once it may read.
    pub lookups: Vec<Lookup>,
}

/// The way back to whoever has decided, for what only the pages show.
pub trait Decider: Send + Sync + 'static {
    /// Gives a writer its turn on more leaves, each with its tree, and says whether all were free in that version.
    fn take_if_free(&self, caller: Caller, leaves: &[(PageNo, PageNo)], snapshot: Version) -> bool;

    /// Passes on the locks of a writer whose reads have turned out to be stale.
    fn lose(&self, caller: Caller, reason: AbortReason);

    /// Whether it takes a round trip to ask it for a lock.
    fn is_far(&self) -> bool {
        false
    }

    /// Sees the answer to a writer's statement, whose pages its commit will need.
    fn note_answer(&self, _: &Answer) {}
}

impl Served {
    /// Sends the answer to a decision, or starts to. It does not wait. A writer that is behind a relay gets its pages there.
    pub fn complete(
        self: &Arc<Self>,
        decision: Decision,
        asker: Asker,
        decider: Arc<impl Decider>,
        reply: Reply,
    ) {
        let (this, Asker { caller, seen, lookups }) = (self.clone(), asker);
        // Each has a future of its own, so that a small answer allocates no room for a large one.
        match decision {
            Decision::Begin(lock_hints) if reply.is_relayed() => {
                self.begin_at_relay(trunk::Decision::Begin(lock_hints), reply)
            }
            Decision::FirstStatement { needs, lock_hints, validation_mode, grant } if reply.is_relayed() => {
                let kinds = (!needs.keys.is_empty() || !needs.ids.is_empty()).then(|| kinds_of(&needs));
                self.begin_at_relay(
                    trunk::Decision::FirstStatement { lock_hints, validation_mode, kinds, grant },
                    reply,
                )
            }
            Decision::LaterStatement { acquire, newest, grant } if reply.is_relayed() => reply
                .decide(trunk::Decision::LaterStatement { newest, kinds: kinds_of(&acquire.needs), grant }),
            Decision::Begin(lock_hints) => {
                self.promptly(reply, async move { this.reader.begin(seen, lock_hints, lookups).await })
            }
            Decision::Turn(grant) => self.promptly(reply, async move {
                let take_leaves = |leaves: &[_], snapshot| decider.take_if_free(caller, leaves, snapshot);
                this.reader.grant(grant, seen, lookups, take_leaves).await
            }),
            Decision::FirstStatement { needs, lock_hints, validation_mode, grant } => {
                self.promptly(reply, async move {
                    let begun =
                        this.reader.begun_writing(seen, lock_hints, validation_mode, lookups, &needs, grant);
                    begun.await.inspect(|answer| decider.note_answer(answer))
                })
            }
            Decision::LaterStatement { acquire, newest, grant } => self.promptly(reply, async move {
                let acquired = this.reader.acquired(&acquire, seen, newest, grant).await;
                Ok::<_, Refusal>(acquired.inspect(|answer| decider.note_answer(answer)).unwrap_or_else(
                    |reason| {
                        decider.lose(caller, reason);
                        Answer::Lost(reason)
                    },
                ))
            }),
        }
    }

    /// Vouches for the snapshot that the relay will take, which is the head or a later one.
    fn begin_at_relay(&self, decision: trunk::Decision, reply: Reply) {
        match self.reader.pin_head().and_then(|_| self.reader.authority().confirm()) {
            Ok(()) => reply.decide(decision),
            Err(refusal) => {
                self.reader.heed(&refusal);
                reply.refuse(refusal);
            }
        }
    }
}

fn kinds_of(needs: &Needs) -> Vec<AllocationKind> {
    needs.ids.iter().map(|request| request.kind).collect()
}
