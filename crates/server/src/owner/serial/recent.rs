//! What an owner remembers of each connection for a while, whichever link it uses, so that a late message changes nothing.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use pagefold_protocol::Handle;
use pagefold_protocol::identity::ProcessId;

/// Longer than a message can lie in a relay, since a silent trunk is closed.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);
/// Beyond so many connections a late message can cost time, until its sender's next heartbeat or a timeout.
const MOST_REMEMBERED: usize = 16_384;

/// One SQLite connection, on all of its links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Connection {
    process: Option<[u8; 16]>,
    pub handle: Handle,
}

impl Connection {
    pub fn new(process: Option<ProcessId>, handle: Handle) -> Self {
        Self { process: process.map(|it| it.0), handle }
    }
}

/// The highest value that each connection has lately shown.
pub struct Recent<T> {
    highest: HashMap<Connection, (T, Instant)>,
    next_sweep: Option<Instant>,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { highest: HashMap::new(), next_sweep: None }
    }
}

impl<T: Copy + Ord> Recent<T> {
    /// Notes a value, and returns the highest.
    pub fn raise(&mut self, connection: Connection, value: T, now: Instant) -> T {
        if self.next_sweep.is_none_or(|due| now >= due) {
            self.next_sweep = Some(now + REMEMBERED_FOR);
            self.highest.retain(|_, (_, heard)| now < *heard + REMEMBERED_FOR);
        }
        match self.highest.get(&connection) {
            Some((highest, _)) if value < *highest => return *highest,
            None if self.highest.len() >= MOST_REMEMBERED => {}
            _ => _ = self.highest.insert(connection, (value, now)),
        }
        value
    }
}
