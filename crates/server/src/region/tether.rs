//! The pledges of a `pagefold follow` that can have no term, since it or either cluster is of 0.2.0. This does no I/O.
//!
//! One that ends says farewell. One that falls silent, or whose connection is closed, may be beyond a partition, and so stops the
//! source. No promotion rests on that.

use std::collections::{HashMap, VecDeque};

use pagefold_protocol::region::Pledge;
use parking_lot::Mutex;

use crate::access::caller::PeerId;

/// So many farewells are remembered, for the signs that they have overtaken.
const FAREWELLS: usize = 16;

/// What one server has heard of `follow`.
#[derive(Default)]
pub struct Tether(Mutex<Heard>);

#[derive(Default)]
struct Heard {
    state: State,
    signs: HashMap<PeerId, Sign>,
    farewells: VecDeque<Pledge>,
}

/// The last sign of life on a connection.
#[derive(Clone, Copy)]
struct Sign {
    read: u64,
    /// It may have lain unread for long, but was sent after the one before it had been read.
    sent_after: u64,
    pledge: Pledge,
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

fn ends(farewell: Pledge, pledge: Pledge) -> bool {
    pledge.secret == farewell.secret && pledge.serial <= farewell.serial
}

impl Tether {
    /// Takes note of a sign of life, and forgets the other connections that have had none `since`.
    pub fn hear(&self, peer: PeerId, pledge: Pledge, now: u64, since: u64) {
        let Heard { state, signs, farewells } = &mut *self.0.lock();
        if farewells.iter().any(|it| ends(*it, pledge)) {
            return;
        }
        let sent_after = signs.get(&peer).map_or(now, |last| last.read);
        signs.insert(peer, Sign { read: now, sent_after, pledge });
        signs.retain(|_, sign| sign.read >= since);
        *state =
            State::Heard(if let State::Heard(last) = *state { last.max(sent_after) } else { sent_after });
    }

    /// Unless one of its signs was sent `since`, `follow` may have been cut off for long. If another has come since, that goes on.
    pub fn hear_farewell(&self, farewell: Pledge, since: u64) {
        let Heard { state, signs, farewells } = &mut *self.0.lock();
        let ended = signs.extract_if(|_, sign| ends(farewell, sign.pledge));
        let Some(last) = ended.map(|(_, it)| it.sent_after).max() else { return };
        if last >= since && signs.values().all(|sign| sign.read < since) && matches!(state, State::Heard(_)) {
            *state = State::Ended;
        }
        farewells.push_front(farewell);
        farewells.truncate(FAREWELLS);
    }

    pub fn release(&self) {
        self.0.lock().state = State::Ended;
    }

    /// Takes note that the others have been told of an end.
    pub fn forget_end(&self) {
        let state = &mut self.0.lock().state;
        if *state == State::Ended {
            *state = State::Unheard;
        }
    }

    pub fn state(&self) -> State {
        self.0.lock().state
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Pledge = Pledge { secret: [1; 16], serial: 0 };

    #[test]
    fn only_its_own_timely_farewell_ends_a_pledge() {
        let (tether, peer) = (Tether::default(), PeerId(1));
        tether.hear(peer, FIRST, 10, 0);
        tether.hear_farewell(Pledge { secret: [2; 16], ..FIRST }, 0);
        assert!(tether.state() == State::Heard(10));
        tether.hear_farewell(FIRST, 0);
        tether.hear(peer, FIRST, 11, 0);
        assert!(tether.state() == State::Ended);

        let second = Pledge { serial: 1, ..FIRST };
        tether.hear(peer, second, 12, 0);
        tether.hear_farewell(FIRST, 0);
        tether.hear_farewell(second, 13);
        assert!(tether.state() == State::Heard(12));
    }
}
