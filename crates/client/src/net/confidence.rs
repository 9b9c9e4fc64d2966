//! Whether a holder has reason to think that its reservation has lapsed.
//!
//! A new owner has no record of predicate locks, and takes a claimant's word for one. Others may have had the rows and
//! ids of one that has lapsed, so a holder that is in doubt must not ask for it back.

use std::time::{Duration, Instant};

use pagefold_protocol::transaction::RESERVATION_TIMEOUT;

pub struct Confidence {
    last_beat: Instant,
    confirmed: Instant,
    /// Only the answer to a later question ends the doubt, since an earlier one may have lain unread.
    doubted: Option<Instant>,
    is_committing: bool,
}

impl Confidence {
    pub fn new(now: Instant) -> Self {
        Self { last_beat: now, confirmed: now, doubted: None, is_committing: false }
    }

    pub fn note_grant(&mut self, now: Instant) {
        self.confirmed = now;
    }

    /// For how long no owner has said that the reservation is held.
    pub fn unconfirmed(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.confirmed)
    }

    /// The process is running, and about to renew the reservation.
    pub fn note_beat(&mut self, now: Instant) {
        if self.has_been_frozen(now) {
            self.doubted = Some(now);
        }
        self.last_beat = now;
    }

    /// From now on an owner may have ended the reservation for a commit that a failover can still lose.
    pub fn note_commit(&mut self) {
        self.is_committing = true;
    }

    /// An owner has said whether the reservation is held.
    pub fn note_answer(&mut self, is_held: bool, asked: Instant) {
        if is_held {
            self.confirmed = self.confirmed.max(asked);
            self.doubted.take_if(|doubted| *doubted <= asked);
        } else if !self.is_committing {
            self.doubted = self.doubted.max(Some(asked));
        }
    }

    pub fn is_good(&self, now: Instant) -> bool {
        self.doubted.is_none() && !self.has_been_frozen(now)
    }

    fn has_been_frozen(&self, now: Instant) -> bool {
        now > self.last_beat + RESERVATION_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_that_was_frozen_is_in_doubt_until_an_owner_is_asked_again() {
        let start = Instant::now();
        let (mut confidence, woken) = (Confidence::new(start), start + 2 * RESERVATION_TIMEOUT);
        assert!(!confidence.is_good(woken));
        confidence.note_beat(woken);
        confidence.note_answer(true, start);
        assert!(!confidence.is_good(woken));
        confidence.note_answer(true, woken);
        assert!(confidence.is_good(woken));
    }

    #[test]
    fn a_holder_that_is_told_of_its_loss_is_in_doubt_unless_its_commit_may_be_the_cause() {
        let now = Instant::now();
        let [mut lapsed, mut committing] = [now; 2].map(Confidence::new);
        committing.note_commit();
        lapsed.note_answer(false, now);
        committing.note_answer(false, now);
        assert!(!lapsed.is_good(now) && committing.is_good(now));
    }
}
