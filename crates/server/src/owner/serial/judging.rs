//! Handing a request to the sequencer.

use std::time::Instant;

use pagefold_history::History;
use pagefold_protocol::Refusal;
use pagefold_protocol::transaction::{AbortReason, Answer, WriterHints};
use pagefold_sequencer::Request;

use super::{HoldName, Item, Phase, State, Submission, Visit, in_grace};
use crate::access::throttle::measure;
use crate::metrics::stages::Stage;
use crate::owner::turns::{InMemory, moving, now};
use crate::owner::waiter::{Cargo, Waiter};
use crate::reader::snapshot_of;

impl Visit<'_> {
    /// Takes what was next in line.
    pub(super) fn take(&mut self, item: Item) {
        match item {
            Item::Request(submission) => self.judge(submission),
            Item::Passage(caller, passage) => self.take_passage(caller, passage),
        }
    }

    /// Takes the passages that no request is ahead of. Nobody leads for those.
    pub(super) fn take_leading_passages(&mut self) {
        let mut has_taken = false;
        while let Some(item) = self.owner.serial.submissions.pop_if(|it| matches!(it, Item::Passage(..))) {
            self.take(item);
            has_taken = true;
        }
        if has_taken {
            self.proceed();
        }
    }

    /// The time counts for the request's own tenant, whoever's thread this is.
    pub(super) fn judge(&mut self, (request, mut waiter): Submission) {
        waiter.reply.timer.enter(Stage::Order);
        let (throttle, writer) = (waiter.reply.throttle.clone(), waiter.caller.into());
        measure(throttle.as_deref(), || self.accept(request, waiter));
        self.decided.take_from(self.owner, self.state);
        self.decided.judged += 1;
        self.now = now();
        if !self.state.sequencer.let_wait_if(writer, Waiter::park, self.now) {
            self.decided.take_from(self.owner, self.state);
            self.now = now();
        }
    }

    /// Gives the sequencer a request, unless this owner can't take it.
    fn accept(&mut self, request: Request<Cargo>, waiter: Waiter) {
        if self.state.phase != Phase::Serving {
            return waiter.reply.refuse(Refusal::NotOwner);
        }
        let name = HoldName::of(waiter.caller, &waiter.reply);
        match &request {
            Request::Commit(_, cargo) if self.state.barred.contains(&cargo.id) => {}
            Request::Commit(..) => self.follow_commit(waiter.caller, name),
            // It has been overtaken, and nobody waits for its answer.
            _ if !self.advance_to(name) => return waiter.reply.answer(Answer::Lost(AbortReason::NoTurn)),
            _ => {}
        }
        let (state, owner, now) = (&mut *self.state, self.owner, self.now);
        if state.is_closing
            && matches!(
                request,
                Request::Begin(_) | Request::Lock(_) | Request::LockFor(_) | Request::PredicateLock(_)
            )
        {
            return waiter.reply.refuse(moving());
        }
        // A tentative writer only reads, so far.
        if state.lock_recovery.is_in_grace(now)
            && !matches!(request, Request::Begin(WriterHints { tentative: true, .. }))
        {
            return waiter.reply.refuse(in_grace());
        }
        if matches!(&request, Request::Commit(_, cargo) if state.barred.contains(&cargo.id)) {
            return waiter.reply.answer(Answer::NotSaved(owner.history.epoch()));
        }
        // The settings may have changed while its pages were being read.
        if let Request::Commit(proposal, _) = &request
            && let Some(root) = owner.first_lapsed(&proposal.rows)
            && !state.sequencer.has_reservation(waiter.caller.into())
        {
            return waiter.reply.answer(Answer::Lost(AbortReason::ModeLapsed(root)));
        }
        state.kept.note_writer(waiter.reply.charge.as_ref());
        if state.kept.is_overdrawn()
            && !matches!(request, Request::Commit(..))
            && !state.sequencer.has_reservation(waiter.caller.into())
        {
            return waiter.reply.refuse(Refusal::NoRoom);
        }
        if !state.sequencer.has_room_for(waiter.caller.into()) {
            return waiter.reply.refuse(Refusal::Later("the database has too many writers at once".into()));
        }
        // The history moves on with each commit of a batch, and the log writer tells the sequencer of them all at once.
        let snapshot = match &request {
            Request::Commit(proposal, _) => Some(proposal.footprint.snapshot),
            other => other.running_snapshot(),
        };
        if snapshot.max(waiter.seen) > Some(state.saved.version) {
            state.follow_history(&owner.history, now);
        }
        owner.served.cache_progress.note(waiter.caller, waiter.seen);
        state.throttle.clone_from(&waiter.reply.throttle);
        if matches!(request, Request::Begin(WriterHints { tentative: true, .. }))
            && waiter.statement.is_some()
        {
            state.sequencer.note_prospect(waiter.caller.into(), now);
        }
        state.sequencer.submit(waiter.caller.into(), request, waiter, &InMemory(owner), now);
    }
}

impl State {
    /// Tells the sequencer how far the history has come. Commits are appended to it without the lock, so a
    /// client may already have seen more than the sequencer has.
    pub(super) fn follow_history(&mut self, history: &History, now: Instant) {
        let head = snapshot_of(&history.head());
        if head.version > self.saved.version {
            self.saved = head;
            self.sequencer.saved(head.version, now);
        }
    }
}
