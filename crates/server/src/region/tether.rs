//! Telling a `pagefold follow` that has ended from one that can't get through. This does no I/O.
//!
//! One that ends, however that happens, closes its connection. One that only falls silent may be beyond a partition, where the
//! follower can be promoted without this cluster hearing of it.

use parking_lot::Mutex;

use crate::caller::PeerId;

/// What one server has heard of `follow`.
#[derive(Default)]
pub struct Tether(Mutex<State>);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum State {
    #[default]
    Unheard,
    /// Last on this connection and at this time, and more is expected.
    Heard(PeerId, u64),
    /// No more is expected, which the other servers have yet to be told.
    Ended,
}

impl Tether {
    pub fn hear(&self, peer: PeerId, now: u64) {
        *self.0.lock() = State::Heard(peer, now);
    }

    /// Takes note that a connection has ended. Unless it was heard `since`, the kernel may only have given it up.
    pub fn hang_up(&self, peer: PeerId, since: u64) {
        let mut state = self.0.lock();
        if matches!(*state, State::Heard(last, heard) if last == peer && heard >= since) {
            *state = State::Ended;
        }
    }

    pub fn release(&self) {
        *self.0.lock() = State::Ended;
    }

    /// Takes note that the others have been told of an end.
    pub fn forget_end(&self) {
        let mut state = self.0.lock();
        if *state == State::Ended {
            *state = State::Unheard;
        }
    }

    pub fn state(&self) -> State {
        *self.0.lock()
    }
}
