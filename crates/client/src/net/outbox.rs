//! The small requests that threads leave to the one that is writing to their socket.
//!
//! To hand a socket from one sleeping thread to the next takes far longer than a write. `journal/gateway.md` has the figures.

use super::wire::Departure;

/// More than this waits for the socket, so a server that does not read still holds its callers up.
const MOST_BYTES: usize = 64 << 10;
/// A writer has a request of its own to get back to.
const MOST_ROUNDS: u32 = 16;

#[derive(Default)]
pub struct Outbox {
    /// How often the writer will still come for bytes. With 0 it takes none.
    rounds: u32,
    bytes: Vec<u8>,
    is_urgent: bool,
}

impl Outbox {
    /// A thread has the socket, and will [`take`](Self::take) until there is nothing. Nobody is left to believe that a request is
    /// on its way while it stands behind a long one.
    pub fn open_behind(&mut self, own: &[u8]) {
        self.rounds = if own.len() <= MOST_BYTES { MOST_ROUNDS } else { 0 };
    }

    /// Whether the writer will send these bytes, before it gives up the socket.
    pub fn leave(&mut self, bytes: &[u8], departure: Departure) -> bool {
        let is_taken = self.rounds > 0 && self.bytes.len() + bytes.len() <= MOST_BYTES;
        if is_taken {
            self.bytes.extend_from_slice(bytes);
            self.is_urgent |= departure == Departure::Now;
        }
        is_taken
    }

    /// What has been left. If that is nothing, it takes no more.
    pub fn take(&mut self) -> Option<(Vec<u8>, Departure)> {
        let Self { rounds, bytes, is_urgent } = std::mem::take(self);
        (!bytes.is_empty()).then(|| {
            self.rounds = rounds - 1;
            (bytes, if is_urgent { Departure::Now } else { Departure::WithNext })
        })
    }
}

#[test]
fn it_takes_only_what_a_writer_will_come_for_and_lets_that_writer_go() {
    let mut outbox = Outbox::default();
    assert!(!outbox.leave(&[1], Departure::Now));
    outbox.open_behind(&[0; MOST_BYTES + 1]);
    assert!(!outbox.leave(&[1], Departure::Now));

    outbox.open_behind(&[0]);
    assert!(outbox.leave(&[1], Departure::Now) && outbox.leave(&[2], Departure::WithNext));
    assert!(!outbox.leave(&[0; MOST_BYTES], Departure::Now));
    assert!(outbox.take() == Some((vec![1, 2], Departure::Now)));
    for _ in 1..MOST_ROUNDS {
        assert!(outbox.leave(&[3], Departure::WithNext));
        assert!(outbox.take() == Some((vec![3], Departure::WithNext)));
    }
    assert!(!outbox.leave(&[4], Departure::Now));

    outbox.open_behind(&[0]);
    assert!(outbox.take().is_none() && !outbox.leave(&[5], Departure::Now));
}
