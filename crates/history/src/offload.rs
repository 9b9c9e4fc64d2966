//! Keeping long computations away from the threads that answer requests.

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::{JoinError, spawn_blocking};

/// Does `work` on another thread. A runtime of one thread stays that way, so that a simulation replays.
pub async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T, JoinError> {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::CurrentThread => Ok(work()),
        _ => spawn_blocking(work).await,
    }
}

/// Breaks up work that takes no I/O, since requests may be waiting for its thread.
#[derive(Default)]
pub(crate) struct Breaks(usize);

impl Breaks {
    /// About a tenth of a millisecond of decompressing.
    const EVERY_BYTES: usize = 64 << 10;

    /// Call it before working on this many more bytes.
    pub async fn before(&mut self, bytes: usize) {
        if self.0 >= Self::EVERY_BYTES {
            self.0 = 0;
            tokio::task::yield_now().await;
        }
        self.0 += bytes;
    }
}
