//! Keeping what a large transaction has locked, while its application thinks, its link is replaced or its database moves.
//!
//! That is its trees, or else the whole database. Its heartbeat claims them, and so does any request over a newer link. A
//! connection's handle is random, which is proof enough for what is only advice.

use std::time::Instant;

use pagefold_protocol::Handle;
use pagefold_protocol::protection::TreeSet;
use pagefold_validator::{RECONNECT_TIMEOUT, RESERVATION_TIMEOUT};

use super::database_lock::ALONE;
use super::writer::{Presence, Writer};
use super::{Scheduler, WriterId};

/// Stands for a link to the last owner.
const FORMER_LINK: u64 = u64::MAX;

impl Scheduler {
    /// Those who have trees or the database without a reservation, and have yet to commit. The protected come by seniority.
    pub fn large_writers(&self) -> impl Iterator<Item = WriterId> {
        let sole = self.sole.filter(|sole| !self.is_sole_for_lock && !self.is_protected(*sole));
        let is_open = |id: &WriterId| {
            !self.has_committed(*id) && self.writers.get(id).is_some_and(|it| !it.is_reserved)
        };
        self.protected.writers().chain(sole).filter(is_open)
    }

    /// The one of them that is the same connection over an older link.
    pub fn earlier_self(&self, id: WriterId) -> Option<WriterId> {
        let is_older = |old: &WriterId| old.link < id.link || old.link == FORMER_LINK && *old != id;
        self.namesake(id).filter(is_older)
    }

    /// The one of them that is the same connection, over whichever link.
    pub fn namesake(&self, id: WriterId) -> Option<WriterId> {
        self.large_writers().find(|old| old.handle == id.handle && id.handle >= Handle::LEAST_RANDOM)
    }

    /// Gives `new` what `old` has, with its seniority. `old` is then to be ended.
    pub fn transfer_protection(&mut self, old: WriterId, new: WriterId, now: Instant) {
        let Some(&Writer { losses, since, arrived, .. }) = self.writers.get(&old) else { return };
        self.end_protection(new, now);
        let writer = self.writer(new, losses, now);
        (writer.since, writer.arrived) = (since, arrived);
        self.protected.rename(old, new);
        if self.is_sole(old) && !self.is_sole_for_lock {
            self.sole = Some(new);
            self.locks.grant(new, &ALONE);
        }
    }

    /// A writer's heartbeat claims what it has, if that is anything.
    pub fn note_claim(&mut self, id: WriterId, now: Instant) {
        if self.large_writers().any(|it| it == id) {
            self.writers
                .entry(id)
                .and_modify(|it| (it.presence, it.last_heartbeat) = (Presence::Beating, now));
        }
    }

    /// Does not count the silence so far of some whose heartbeats may not have been read.
    pub fn excuse_large_writers(&mut self, is_meant: impl Fn(&WriterId) -> bool, now: Instant) {
        let excused: Vec<_> = self.large_writers().filter(is_meant).collect();
        excused.into_iter().for_each(|id| self.note_heartbeat(id, now));
    }

    /// Gives a writer whose link has ended a short time to come back, and says so, if it would. A link can end twice,
    /// with its token and as it closes, which gives no more time.
    pub fn awaits_reconnection(&mut self, id: WriterId, now: Instant) -> bool {
        let is_large = self.large_writers().any(|it| it == id);
        let Some(writer) = self.writers.get_mut(&id).filter(|_| is_large) else { return false };
        if writer.presence == Presence::Beating {
            writer.presence = Presence::Awaited(now + RECONNECT_TIMEOUT);
        }
        matches!(writer.presence, Presence::Awaited(_))
    }

    /// For the next owner, the handle of each with its trees. One that has none has the whole database.
    pub fn protection_to_hand_over(&self) -> impl Iterator<Item = (u32, Option<&TreeSet>)> {
        self.large_writers()
            .filter(|id| self.is_protected(*id) || self.writers[id].presence != Presence::Unknown)
            .map(|id| (id.handle, self.protected.trees_of(id)))
            .filter(|(handle, _)| *handle >= Handle::LEAST_RANDOM)
    }

    /// Keeps that for a writer of the last owner, for as long as it may take to come.
    pub fn inherit_protection(&mut self, handle: u32, trees: Option<&TreeSet>, now: Instant) {
        let id = WriterId { link: FORMER_LINK, handle };
        self.writer(id, 0, now).presence = Presence::Awaited(now + RESERVATION_TIMEOUT);
        match trees {
            Some(trees) => self.protect_trees(id, trees, now),
            None => self.protect_successor(id, now),
        }
    }
}
