//! Sending the answers that have been decided, once the owner's lock has been released. Most are completed by its
//! [`Served`](crate::served::Served).

use std::cell::Cell;
use std::sync::Arc;

use pagefold_format::btree::{Kind, Node};
use pagefold_format::row::Chain;
use pagefold_format::tree::LONGEST_ROW;
use pagefold_format::{PageNo, Version};
use pagefold_protocol::Refusal;
use pagefold_protocol::rows;
use pagefold_protocol::transaction::{AbortReason, Answer, LockHints, Snapshot};
use pagefold_sequencer::Request;

use super::Owner;
use super::loading::load_rows;
use super::reservations::Undelivered;
use super::serial::questions::TakeIfFree;
use super::serial::{Decided, Input};
use super::turns::now;
use super::waiter::{Cargo, Waiter, WaitingStatement};
use crate::access::caller::Caller;
use crate::access::throttle::give_way;
use crate::owner::mailbox::Mailbox;
use crate::reader::GrantedTurn;
use crate::served::{Asker, Decider, Decision};

/// A request that needs more pages than this from packs, apart from the rest of a long row, loses. They will be in memory for its next attempt.
pub const MOST_LOADS: u16 = 512;

thread_local! {
    static IS_DELIVERING: Cell<bool> = const { Cell::new(false) };
}

/// Marks a thread that is putting answers together, until it is dropped.
struct Delivery;

impl Delivery {
    /// `None` if the thread is inside a delivery already.
    fn start() -> Option<Self> {
        if IS_DELIVERING.replace(true) { None } else { Some(Self) }
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        IS_DELIVERING.set(false);
    }
}

/// An answer that is decided, and not yet sent.
pub enum Due {
    Begin(Option<LockHints>),
    GrantedTurn(GrantedTurn),
    /// With its place among the grants, unless it is a predicate lock that is converted, and whether there are other writers.
    Locked(Option<u64>, bool),
    /// With that place, and the version in which its statement was found valid.
    PredicateLocked(u64, Version),
    /// With the snapshot that it may move to, if that is newer.
    Acquired(Option<Snapshot>, rows::GrantedLocks),
    Missing(PageNo, Version, Request<Cargo>),
    Verdict(Result<Answer, Refusal>),
}

/// One answer can make the next due: a writer that turns out to have lost passes its locks on. That next one is left to
/// a task, or the stack would grow with the length of the line.
pub fn deliver_all(owner: &Arc<Owner>, mut decided: Decided) {
    let (mut due, delivery) = (std::mem::take(&mut decided.due).into_iter(), Delivery::start());
    while delivery.is_some() && (due.len() == 1 || decided.has_time()) {
        let Some((waiter, answer)) = due.next() else { return };
        deliver(owner, waiter, answer);
    }
    if due.len() > 0 {
        tokio::spawn(deliver_in_turns(owner.clone(), due));
    }
}

/// Has each answer put together by the reactor that its request has come through.
pub fn post_all(owner: &Arc<Owner>, due: Vec<(Waiter, Due)>) {
    let (owner, due) =
        (owner.clone(), due.into_iter().map(|(mut waiter, answer)| (waiter.home.take(), (waiter, answer))));
    Mailbox::post_all(due, move |due| owner.contain(|| deliver_all(&owner, Decided::of(due, now()))));
}

/// An answer can take long to put together, and one release can make thousands due.
async fn deliver_in_turns(owner: Arc<Owner>, due: impl Iterator<Item = (Waiter, Due)>) {
    for (waiter, answer) in due {
        give_way(waiter.reply.throttle.as_deref()).await;
        deliver(&owner, waiter, answer);
    }
}

fn deliver(owner: &Arc<Owner>, mut waiter: Waiter, answer: Due) {
    let Waiter { caller, seen, .. } = waiter;
    let grant = match answer {
        Due::Locked(Some(count), _) | Due::PredicateLocked(count, _) => {
            Some(Undelivered::new(owner, caller, count))
        }
        _ => None,
    };
    // All that have such an answer are safe to repeat.
    if !matches!(answer, Due::Verdict(_) | Due::Missing(..)) && !waiter.reply.charge_for_answer() {
        return waiter.reply.refuse(Refusal::NoRoom);
    }
    let decision = match answer {
        Due::Begin(lock_hints) => Decision::Begin(lock_hints),
        Due::GrantedTurn(grant) => Decision::Turn(grant),
        Due::Acquired(newest, grant) => match waiter.statement.expect("only a statement acquires") {
            WaitingStatement::First { needs, lock_hints, validation_mode, .. } => {
                Decision::FirstStatement { needs, lock_hints, validation_mode, grant }
            }
            WaitingStatement::Later(acquire) => Decision::LaterStatement { acquire, newest, grant },
        },
        Due::Missing(page, version, request) => {
            return drop(tokio::spawn(load_and_submit(owner.clone(), page, version, request, waiter)));
        }
        Due::Locked(_, has_other_writers) => {
            let validation_mode = owner.validation_mode().filter(|_| has_other_writers);
            return owner.promptly(waiter.reply, async move |owner| {
                let answer =
                    owner.locked(caller, waiter.limits, seen, validation_mode, waiter.is_reclaimable).await;
                Undelivered::settle(grant, answer)
            });
        }
        Due::PredicateLocked(_, version) => {
            return owner.promptly(waiter.reply, async move |owner| {
                Undelivered::settle(grant, owner.predicate_locked(caller, version).await)
            });
        }
        Due::Verdict(verdict) => return waiter.reply.send(verdict),
    };
    let asker = Asker { caller, seen, lookups: waiter.lookups };
    owner.served.complete(decision, asker, owner.clone(), waiter.reply);
}

impl Decider for Owner {
    fn take_if_free(&self, caller: Caller, leaves: &[(PageNo, PageNo)], snapshot: Version) -> bool {
        self.ask(TakeIfFree { caller, leaves, snapshot })
    }

    fn lose(&self, caller: Caller, reason: AbortReason) {
        self.tell(Input::Lose(caller, reason));
    }
}

/// The sequencer does no I/O, so a page that it lacks is brought into memory before it is asked again.
async fn load_and_submit(
    owner: Arc<Owner>,
    page: PageNo,
    version: Version,
    request: Request<Cargo>,
    waiter: Waiter,
) {
    let rows = match &request {
        Request::Commit(proposal, _) => Some(&proposal.rows),
        Request::PredicateLock(wanted) => Some(&wanted.rows),
        _ => None,
    };
    if let Some(rows) = rows.filter(|_| waiter.loads == 0) {
        // A page that can't be read may not be needed after all.
        _ = load_rows(owner.history.versions(), version, rows, page).await;
    }
    match load(&owner, page, version).await {
        Ok(()) if waiter.loads < MOST_LOADS => {
            let _turn = owner.resubmitting.lock().await;
            owner.submit(request, Waiter { loads: waiter.loads + 1, ..waiter });
            tokio::task::yield_now().await;
        }
        Ok(()) => waiter.reply.answer(Answer::Lost(AbortReason::Unchecked(page))),
        Err(error) => waiter.reply.refuse(owner.failed(error)),
    }
}

/// Reads a page, and if it is part of a long row the rest of that too.
async fn load(owner: &Owner, mut page: PageNo, version: Version) -> Result<(), pagefold_history::Error> {
    let shape = owner.history.head().shape;
    for _ in 0..=LONGEST_ROW / shape.page_size.bytes() as u64 {
        let stored = owner.history.versions().read(page, version).await?;
        let overflow =
            stored.filter(|it| Node::new(page, &it.page, PageNo(shape.page_count)).kind() == Kind::Overflow);
        let Some(next) = overflow.and_then(|it| Chain::next(&it.page)) else { break };
        page = next;
    }
    Ok(())
}
