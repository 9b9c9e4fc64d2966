//! Telling a `pagefold follow` that has ended from one that can't get through. This does no I/O.
//!
//! One that ends, however that happens, closes its connection. One that only falls silent may be beyond a partition, where the
//! follower can be promoted without this cluster hearing of it.

use std::collections::HashMap;

use parking_lot::Mutex;

use crate::caller::PeerId;

/// What one server has heard of `follow`.
#[derive(Default)]
pub struct Tether(Mutex<(State, HashMap<PeerId, Sign>)>);

/// The last sign of life on a connection.
#[derive(Clone, Copy)]
struct Sign {
    read: u64,
    /// It may have lain unread for long, but was sent after the one before it had been read.
    sent_after: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum State {
    #[default]
    Unheard,
    /// It was in touch at this time, and more is expected.
    Heard(u64),
    /// No more is expected, which the other servers have yet to be told.
    Ended,
}

impl Tether {
    /// Takes note of a sign of life, and forgets the other connections that have had none `since`.
    pub fn hear(&self, peer: PeerId, now: u64, since: u64) {
        let (state, signs) = &mut *self.0.lock();
        let sent_after = signs.get(&peer).map_or(now, |last| last.read);
        signs.insert(peer, Sign { read: now, sent_after });
        signs.retain(|_, sign| sign.read >= since);
        *state =
            State::Heard(if let State::Heard(last) = *state { last.max(sent_after) } else { sent_after });
    }

    /// Takes note that a connection has ended. Unless it was heard `since`, the kernel may only have given it up. If another
    /// was, `follow` goes on there.
    pub fn hang_up(&self, peer: PeerId, since: u64) {
        let (state, signs) = &mut *self.0.lock();
        let was_heard = signs.remove(&peer).is_some_and(|sign| sign.sent_after >= since);
        if was_heard && matches!(state, State::Heard(_)) && signs.values().all(|sign| sign.read < since) {
            *state = State::Ended;
        }
    }

    pub fn release(&self) {
        self.0.lock().0 = State::Ended;
    }

    /// Takes note that the others have been told of an end.
    pub fn forget_end(&self) {
        let state = &mut self.0.lock().0;
        if *state == State::Ended {
            *state = State::Unheard;
        }
    }

    pub fn state(&self) -> State {
        self.0.lock().0
    }
}
