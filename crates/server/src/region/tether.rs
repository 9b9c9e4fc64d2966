//! Telling a `pagefold follow` that has ended from one that can't get through. This does no I/O.
//!
//! One that ends says farewell. One that falls silent may be beyond a partition, where the follower can be promoted without this
//! cluster hearing of it. So may one whose connection is closed, as by a tunnel. Only a `follow` of 0.1.0 ends that way, and
//! it attests nothing.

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
    pledge: Option<Pledge>,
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

fn ends(farewell: Pledge, pledge: Option<Pledge>) -> bool {
    pledge.is_some_and(|it| it.secret == farewell.secret && it.serial <= farewell.serial)
}

impl Heard {
    /// Forgets some signs, and says whether there were any. Unless one was sent `since`, `follow` may have been cut off for long.
    /// If another has come since, `follow` goes on there.
    fn end(&mut self, since: u64, is_ended: impl Fn(&PeerId, &Sign) -> bool) -> bool {
        let last =
            self.signs.extract_if(|peer, sign| is_ended(peer, sign)).map(|(_, it)| it.sent_after).max();
        let is_last = self.signs.values().all(|sign| sign.read < since);
        if last >= Some(since) && is_last && matches!(self.state, State::Heard(_)) {
            self.state = State::Ended;
        }
        last.is_some()
    }
}

impl Tether {
    /// Takes note of a sign of life, and forgets the other connections that have had none `since`.
    pub fn hear(&self, peer: PeerId, pledge: Option<Pledge>, now: u64, since: u64) {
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

    /// Takes note that a connection has ended.
    pub fn hang_up(&self, peer: PeerId, since: u64) {
        self.0.lock().end(since, |it, sign| *it == peer && sign.pledge.is_none());
    }

    pub fn hear_farewell(&self, farewell: Pledge, since: u64) {
        let mut heard = self.0.lock();
        if heard.end(since, |_, sign| ends(farewell, sign.pledge)) {
            heard.farewells.push_front(farewell);
            heard.farewells.truncate(FAREWELLS);
        }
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
        tether.hear(peer, Some(FIRST), 10, 0);
        tether.hang_up(peer, 0);
        tether.hear_farewell(Pledge { secret: [2; 16], ..FIRST }, 0);
        assert!(tether.state() == State::Heard(10));
        tether.hear_farewell(FIRST, 0);
        tether.hear(peer, Some(FIRST), 11, 0);
        assert!(tether.state() == State::Ended);

        let second = Pledge { serial: 1, ..FIRST };
        tether.hear(peer, Some(second), 12, 0);
        tether.hear_farewell(FIRST, 0);
        tether.hear_farewell(second, 13);
        assert!(tether.state() == State::Heard(12));
    }
}
