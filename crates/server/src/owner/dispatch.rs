//! Passes each step of a transaction to the part of the owner that carries it out.

use std::sync::Arc;

use pagefold_protocol::Handle;

use super::Owner;
use super::serial::{HoldName, Holder, Input};
use super::turns::now;
use super::waiter::{Waiter, WaitingStatement};
use crate::access::caller::Caller;
use crate::access::limits::Limits;
use crate::metrics::stages::Path;
use crate::request::reply::Reply;
use crate::request::{CommitStep, Notice, Step, Turn};

impl Owner {
    /// Carries out a step, or starts to. It does not wait.
    pub fn handle(self: &Arc<Self>, caller: Caller, limits: Limits, step: Step, reply: Reply) {
        let work_time = &self.served.work_time;
        match step {
            Step::Read(read) => self.served.read(caller, read, reply),
            Step::Turn(turn) => work_time.count(|| self.handle_turn(caller, limits, turn, reply)),
            Step::Commit(step) => work_time.count(|| self.handle_commit(caller, limits, step, reply)),
            Step::Notice(notice) => {
                work_time.count(|| self.handle_notice(caller, HoldName::of(caller, &reply), notice))
            }
        }
    }

    fn handle_turn(self: &Arc<Self>, caller: Caller, limits: Limits, turn: Turn, mut reply: Reply) {
        match turn {
            Turn::Begin { .. } | Turn::BeginWithRows { .. } => {
                if let Err(refusal) = self.served.reader.admit_snapshot(caller.peer) {
                    return reply.refuse(refusal);
                }
            }
            // The lock is granted only once every earlier commit is settled.
            Turn::Lock { .. } | Turn::LockFor { .. } => self.served.reader.unsettle(caller.peer),
            _ => {}
        }
        reply.timer.set_out(Path::Turn);
        let note = |passage| self.serial.note_passage(caller, passage);
        let unanswered = self.serial.entry.with(now(), |entry| match entry {
            Some(entry) if self.is_serving() => self.served.pass((caller, turn, reply), entry, self, note),
            _ => Some((turn, reply)),
        });
        let Some((turn, reply)) = unanswered else { return };
        match turn {
            Turn::Begin { seen, writer_hints, lookups } => {
                let waiter = Waiter { lookups, ..Waiter::new(caller, reply, seen) };
                self.submit_unless_behind(
                    pagefold_sequencer::Request::Begin(writer_hints),
                    seen.unwrap_or_default(),
                    waiter,
                );
            }
            Turn::BeginWithRows { seen, writer_hints, lookups, needs } => {
                let statement = Some(WaitingStatement::First {
                    needs,
                    writer_hints,
                    lock_hints: None,
                    validation_mode: None,
                });
                let waiter = Waiter { lookups, statement, ..Waiter::new(caller, reply, Some(seen)) };
                self.submit_unless_behind(pagefold_sequencer::Request::Begin(writer_hints), seen, waiter);
            }
            Turn::AdvisoryLock(advisory_lock, lookups) => {
                self.advisory_lock(caller, advisory_lock, lookups, reply)
            }
            Turn::Acquire(acquire) => self.acquire(caller, acquire, reply),
            Turn::PredicateLock(wanted) => self.predicate_lock(caller, limits, wanted, reply),
            Turn::Lock { seen, position, is_reclaimable } => {
                let waiter = Waiter { limits, is_reclaimable, ..Waiter::new(caller, reply, seen) };
                self.lock(pagefold_sequencer::Request::Lock(position), waiter)
            }
            Turn::LockFor { seen, roots } => {
                let waiter = Waiter { limits, is_reclaimable: true, ..Waiter::new(caller, reply, seen) };
                self.lock(pagefold_sequencer::Request::LockFor(roots), waiter)
            }
            Turn::ConvertLock { seen } => self.convert_lock(caller, limits, seen, reply),
            Turn::Protect(wanted) => {
                let (known, waiter) =
                    (wanted.seen.max(Some(wanted.snapshot)), Waiter::new(caller, reply, wanted.seen));
                self.submit_unless_behind(
                    pagefold_sequencer::Request::Protect(wanted),
                    known.unwrap_or_default(),
                    waiter,
                );
            }
            Turn::Confirm => reply.send(self.confirm_reservation(caller)),
            Turn::Reclaim(claim, course) => {
                let answer = self.reclaim_lock(caller, claim, course, Holder::asking(&reply));
                reply.send(answer)
            }
        }
    }

    fn handle_commit(self: &Arc<Self>, caller: Caller, limits: Limits, step: CommitStep, mut reply: Reply) {
        match step {
            CommitStep::SetAside(wanted) => {
                self.later(reply, async move |owner| owner.set_aside(caller, limits, wanted).await)
            }
            CommitStep::Changed(from, to) => {
                self.later(reply, async move |owner| owner.changed(from, to).await)
            }
            CommitStep::Stage(batch, staging) => {
                let charge = reply.charge.take().expect("a batch is always charged");
                self.later(reply, async move |owner| {
                    owner.stage(caller, limits, batch, staging, charge).await
                })
            }
            CommitStep::Save { commit, conditions, expiry, writer_date } => {
                (reply.expiry, reply.writer_date) = (expiry, writer_date);
                reply.timer.set_out(Path::Commit);
                self.commit(caller, limits, commit, conditions, reply)
            }
            CommitStep::Resolve { id, snapshot, epoch } => self.resolve(id, snapshot, epoch, reply),
        }
    }

    fn handle_notice(self: &Arc<Self>, caller: Caller, name: HoldName, notice: Notice) {
        match notice {
            Notice::Renew => {
                // Or an owner that hears only from the lock's holder would seem to be cut off, and be asked to leave.
                self.lease.note_use();
                self.tell(Input::Renew(caller));
            }
            Notice::Heartbeat => self.tell(Input::Heartbeat(caller)),
            Notice::Costs(costs) => self.served.traffic.statements.lock().add(&costs),
            Notice::Report(counts) => self.add_report(&counts),
            Notice::GiveUp => self.tell(Input::GiveUp(caller)),
            Notice::PassLock(handle) => self.tell(Input::PassLock(caller, handle)),
            Notice::LetGo { is_ended } => self.tell(Input::LetGo(name, is_ended)),
            Notice::End { .. } if caller.handle == Handle::PROCESS => self.served.end(caller),
            Notice::End { blamed } => {
                self.tell(Input::End(caller, name, blamed));
                self.served.end(caller);
                self.uploads.take(caller);
            }
        }
    }
}
