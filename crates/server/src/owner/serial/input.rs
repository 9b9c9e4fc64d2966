//! What the serial part can be told. Nobody waits for a result of these.

use std::time::Instant;

use pagefold_format::{PageNo, Version};
use pagefold_protocol::transaction::{AbortReason, Answer};
use pagefold_protocol::{Handle, Refusal};
use pagefold_sequencer::Request;

use super::pending::PendingCommits;
use super::{HoldName, Item, Phase, Question, State, Submission, Visit};
use crate::access::caller::{Caller, PeerId};

/// So many barred ids take too little memory to be worth a new epoch.
const FEW_BARRED: usize = 3000;

/// Something that has happened.
pub enum Input {
    /// A writer is still at work.
    Renew(Caller),
    /// Its process is alive.
    Heartbeat(Caller),
    /// It wants its request answered at once.
    GiveUp(Caller),
    /// It gives the exclusive lock up, for another connection of its process.
    PassLock(Caller, Handle),
    /// Its transaction has ended, and perhaps blames a tree.
    End(Caller, HoldName, Option<PageNo>),
    /// It gives one hold up, and says whether that is because it has been ended.
    LetGo(HoldName, bool),
    /// It has not been told of the grant with this place, and will never claim that.
    TakeBack(Caller, u64),
    /// It can't commit, as was found while its answer was being put together.
    Lose(Caller, AbortReason),
    /// Its deferred request for this snapshot may now be judged.
    Resume(Caller, Version),
    /// Part of a long request has come from a process, with its renewals behind it.
    Progress(PeerId),
    /// A process's connection has ended.
    Disconnect(PeerId),

    /// A second has passed.
    Second {
        /// Whether the database has had no reader for a while.
        is_unread: bool,
    },
    /// The thread has had its break, and can go on with the requests that there was no time for.
    CatchUp,
    SettingsChanged,
    /// The server is short of memory.
    ForgetSome,
    /// One suspension of reservations has ended.
    ResumeReservations,

    /// The manifest has this generation of locks.
    GenerationStored(u64),
    /// A claim to a predicate lock needs a page that is not in memory.
    ClaimNeedsTime,
    /// The manifest has the record of lapses as of so many changes.
    LapsesStored(u64),
    /// The log writer need no longer wait for that record.
    ResumeLog,

    /// New writers are to wait for the next owner.
    Close,
    /// The commit store will never have the commits under way. That is the end of the owner.
    Refused(Refusal),
    /// The owner stops for good. Commits under way are abandoned, and their clients ask the next one.
    Stop,
}

impl Question for Input {
    type Answer = ();

    fn answer(self, visit: &mut Visit) {
        let (owner, now) = (visit.owner, visit.now);
        let state = &mut *visit.state;
        match self {
            Self::Renew(caller) => state.sequencer.renew(caller.into(), now),
            Self::Heartbeat(caller) => state.sequencer.note_heartbeat(caller.into(), now),
            Self::GiveUp(caller) => {
                visit.after_request_of(caller, |state, now| state.sequencer.give_up(caller.into(), now))
            }
            Self::PassLock(caller, handle) => visit.after_request_of(caller, |state, now| {
                state.sequencer.pass_lock(caller.into(), Caller { handle, ..caller }.into(), now)
            }),
            Self::End(caller, name, blamed) => visit.end(caller, name, blamed),
            Self::LetGo(name, is_ended) => {
                if is_ended {
                    state.endings.note_obeyed(name);
                }
                visit.let_go(name);
            }
            Self::TakeBack(caller, count) => {
                let id = caller.into();
                if state.sequencer.has_reservation(id)
                    && state.holders.name_of(id).is_some_and(|it| it.1 == count)
                {
                    state.release(id, now);
                    visit.proceed();
                }
            }
            Self::Lose(caller, reason) => {
                state.sequencer.lose(caller.into(), reason, now);
                visit.proceed();
            }
            Self::Resume(caller, snapshot) => {
                let is_ready = |(request, waiter): &Submission| {
                    waiter.caller == caller && request.running_snapshot() == Some(snapshot)
                };
                owner
                    .serial
                    .deferred
                    .remove(is_ready)
                    .into_iter()
                    .for_each(|ready| owner.serial.submit(ready));
            }
            Self::Progress(peer) => state.sequencer.renew_link(peer.0, now),
            Self::Disconnect(peer) => visit.disconnect(peer),

            Self::Second { is_unread } => visit.pass_second(is_unread),
            Self::CatchUp => {
                state.is_catching_up = false;
                visit.proceed();
            }
            Self::SettingsChanged => {
                let has_lapsed = |request: &Request<_>| matches!(request, Request::Commit(proposal, _) if owner.first_lapsed(&proposal.rows).is_some());
                state.sequencer.give_up_if(has_lapsed, now);
                visit.proceed();
            }
            Self::ForgetSome => {
                state.sequencer.forget_some();
                // Only the next epoch can do without the barred ids.
                if state.barred.len() > FEW_BARRED {
                    visit.stop();
                }
            }
            Self::ResumeReservations => state.sequencer.resume_reservations(),

            Self::GenerationStored(generation) => state.lock_recovery.note_stored(generation),
            Self::ClaimNeedsTime => state.lock_recovery.extend_grace_for_claim(now),
            Self::LapsesStored(changes) => state.lapses.note_stored(changes),
            Self::ResumeLog => visit.resume_log(),

            Self::Close => state.is_closing = true,
            Self::Refused(refusal) => {
                state.unsaved.refuse(&refusal);
                visit.stop();
            }
            Self::Stop => visit.stop(),
        }
    }
}

impl Visit<'_> {
    /// Takes a notice that must not overtake the request that its caller has sent before it.
    ///
    /// A caller has one request at a time. If it has sent more, all but the last are abandoned.
    fn after_request_of(&mut self, caller: Caller, notice: impl FnOnce(&mut State, Instant)) {
        let mut items = self.owner.serial.submissions.remove(|item| item.caller() == caller);
        let last = items.pop();
        items.retain(|item| matches!(item, Item::Passage(..)));
        items.into_iter().chain(last).for_each(|item| self.take(item));
        notice(self.state, self.now);
        self.proceed();
    }

    fn end(&mut self, caller: Caller, name: HoldName, blamed: Option<PageNo>) {
        for (_, waiter) in self.owner.serial.deferred.remove(|(_, waiter)| waiter.caller == caller) {
            waiter.reply.answer(Answer::Lost(AbortReason::NoTurn));
        }
        self.after_request_of(caller, |state, now| {
            state.lock_recovery.note_release(caller.into());
            state.sequencer.end(caller.into(), blamed, now);
        });
        self.let_go(name);
    }

    fn disconnect(&mut self, peer: PeerId) {
        // A client whose grant has ended still listens, and could not ask what became of an abandoned commit.
        let in_line = self.owner.serial.submissions.remove(|item| item.caller().peer == peer);
        let deferred = self.owner.serial.deferred.remove(|(_, waiter)| waiter.caller.peer == peer);
        for (_, waiter) in in_line.into_iter().filter_map(Item::into_request).chain(deferred) {
            waiter.reply.refuse(Refusal::Later("the connection is being closed".into()));
        }
        self.state.sequencer.disconnect(peer.0, self.now);
        self.proceed();
    }

    /// Lets go of what silent clients have left behind.
    fn pass_second(&mut self, is_unread: bool) {
        self.tick_lock_recovery();
        let State { sequencer, kept, holders, .. } = &mut *self.state;
        holders.excuse(sequencer, self.now);
        // With nobody waiting, a writer's lease can run out late, and calls for no answers.
        if !sequencer.has_waiters() {
            sequencer.tick(self.now);
        }
        if is_unread {
            sequencer.shrink();
            self.owner.serial.submissions.shrink();
            self.owner.serial.deferred.shrink();
        }
        kept.settle(sequencer, is_unread && sequencer.is_idle());
        sequencer.take_awaited_ids().inspect(|table| self.owner.tell_of_waits_for_ids(*table));
    }

    pub(super) fn stop(&mut self) {
        let owner = self.owner;
        (self.state.phase, self.state.unsaved) = (Phase::Stopped, PendingCommits::default());
        owner.served.reader.stop();
        self.turn_all_away();
        let unjudged = owner.serial.submissions.remove(|_| true).into_iter().filter_map(Item::into_request);
        unjudged.for_each(|(_, waiter)| waiter.reply.refuse(Refusal::NotOwner));
        owner.uploads.close();
        owner.history.close();
        owner.settled.notify_waiters();
    }

    /// Sends those who wait for a turn to the next owner.
    pub(super) fn turn_all_away(&mut self) {
        self.state.sequencer.abandon().for_each(|waiter| waiter.reply.refuse(Refusal::NotOwner));
    }
}
