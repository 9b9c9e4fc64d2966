//! How long a relay waits between two batches. journal/relays-speed.md has the measurements.
//!
//! Each batch costs the owner a read and a write. But each of a writer's steps waits half a gap for one, and may hold locks
//! meanwhile. An owner that falls behind reads several batches at once, so a short gap can't overload it.

use std::time::Duration;

/// What one core spends on all relays' batches, at about 0.1 ms each, is then a fifth of its time.
const FOR_EACH_RELAY: Duration = Duration::from_micros(500);
/// Beyond this a busy row's writers jam, though the owner has time for them.
const LONGEST: Duration = Duration::from_millis(4);

pub fn gap(relays: usize, cores: usize) -> Duration {
    (FOR_EACH_RELAY * relays as u32 / cores as u32).min(LONGEST)
}
