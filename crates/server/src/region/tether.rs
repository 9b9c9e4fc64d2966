//! Telling a `pagefold follow` that has ended from one that can't get through. This does no I/O.
//!
//! One that ends, however that happens, closes its connection. One that only falls silent may be beyond a partition, where the
//! follower can be promoted without this cluster hearing of it.

use parking_lot::Mutex;

use crate::caller::PeerId;

/// The connection on which `follow` was last heard, and when, while more is expected on it.
#[derive(Default)]
pub struct Tether(Mutex<Option<(PeerId, u64)>>);

impl Tether {
    pub fn hear(&self, peer: PeerId, now: u64) {
        *self.0.lock() = Some((peer, now));
    }

    /// Takes note that a connection has ended. Unless it was heard `since`, the kernel may only have given it up.
    pub fn hang_up(&self, peer: PeerId, since: u64) {
        self.0.lock().take_if(|(last, heard)| *last == peer && *heard >= since);
    }

    pub fn release(&self) {
        *self.0.lock() = None;
    }

    pub fn last_heard(&self) -> Option<u64> {
        self.0.lock().map(|(_, heard)| heard)
    }
}
