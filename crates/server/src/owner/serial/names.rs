//! The names of holds. The sequencer knows a holder by its link, but a connection may use several, and its messages on one
//! can be lost or overtaken. So each message says which hold it means, and what it says of one hold never touches a later.

use std::time::Instant;

use pagefold_protocol::Handle;
use pagefold_protocol::transaction::HoldNo;
use pagefold_sequencer::WriterId;

use super::recent::Connection;
use super::{State, Visit};
use crate::access::caller::Caller;
use crate::owner::turns::InMemory;
use crate::request::reply::Reply;

/// Which hold a message means, or a reservation was granted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldName {
    pub connection: Connection,
    /// Absent if the client is of release 0.2.0, or a relay could not pass it on.
    pub number: Option<HoldNo>,
}

impl HoldName {
    pub fn of(caller: Caller, reply: &Reply) -> Self {
        Self { connection: Connection::new(reply.process, caller.handle), number: reply.hold }
    }

    /// Whether the two may be of one hold.
    pub fn fits(self, other: Self) -> bool {
        self.connection == other.connection && self.number.zip(other.number).is_none_or(|(a, b)| a == b)
    }
}

impl State {
    /// The reservations of a connection on all of its links, each with its name and its place among the grants.
    fn holds_of(&self, connection: Connection) -> impl Iterator<Item = (WriterId, HoldName, u64)> {
        let holders = self.sequencer.validator().reservations.holders();
        holders.filter(move |id| id.handle == connection.handle.0).filter_map(move |id| {
            let (name, count) = self.holders.name_of(id)?;
            (name.connection == connection).then_some((id, name, count))
        })
    }

    /// The writer that has the hold of this name. Without a number, that is its connection's latest.
    pub(super) fn find_hold(&self, name: HoldName) -> Option<WriterId> {
        let fitting = self.holds_of(name.connection).filter(|(_, other, _)| name.fits(*other));
        let is_exact = |other: &HoldName| name.number.is_some() && *other == name;
        fitting.max_by_key(|(_, other, count)| (is_exact(other), *count)).map(|(id, ..)| id)
    }

    /// Whether a caller has a reservation on its own link, and it is no other than this.
    pub(super) fn has_hold(&self, caller: Caller, name: HoldName) -> bool {
        self.sequencer.has_reservation(caller.into())
            && self.holders.name_of(caller.into()).is_none_or(|(own, _)| own.fits(name))
    }

    /// Notes that a connection has come as far as this hold, and says whether it is not known to have come further.
    pub(super) fn is_live(&mut self, name: HoldName, now: Instant) -> bool {
        name.number.is_none_or(|number| self.first_live.raise(name.connection, number, now) == number)
    }

    /// Clients that have not introduced themselves all count as one process. Of those, only a random handle is proof enough
    /// while the older link still seems sound.
    pub(super) fn may_move(&self, old: WriterId) -> bool {
        old.handle >= Handle::LEAST_RANDOM || self.sequencer.validator().reservations.has_lost_link(old)
    }

    /// Ends the reservation of a writer who will never claim it.
    pub(super) fn release(&mut self, id: WriterId, now: Instant) {
        self.lock_recovery.note_release(id);
        self.sequencer.end(id, None, now);
    }
}

impl Visit<'_> {
    /// Frees what a connection has from before this hold, and says whether the hold may itself be live.
    pub(super) fn advance_to(&mut self, name: HoldName) -> bool {
        let Some(number) = name.number else { return true };
        let is_over = |(_, other, _): &(_, HoldName, _)| other.number.is_some_and(|it| it < number);
        let over = Vec::from_iter(self.state.holds_of(name.connection).filter(is_over));
        over.iter().for_each(|(id, ..)| self.state.release(*id, self.now));
        if !over.is_empty() {
            self.proceed();
        }
        self.state.is_live(name, self.now)
    }

    /// Frees a hold, on whichever link it is.
    pub(super) fn let_go(&mut self, name: HoldName) {
        self.advance_to(HoldName { number: name.number.map(HoldNo::next), ..name });
    }

    /// Brings a hold to the link of its commit, which would otherwise wait for it.
    pub(super) fn follow_commit(&mut self, caller: Caller, name: HoldName) {
        let found = name.number.and_then(|_| self.state.find_hold(name));
        if let Some(old) = found.filter(|old| *old != caller.into() && self.state.may_move(*old)) {
            self.move_hold(old, caller);
        }
    }

    /// Its holder is now known by another link.
    pub(super) fn move_hold(&mut self, old: WriterId, caller: Caller) {
        let state = &mut *self.state;
        state.sequencer.transfer_reservation(old, caller.into(), &InMemory(self.owner), self.now);
        state.holders.transfer(old, caller);
        state.lock_recovery.note_transfer(old, caller);
    }
}
