//! Keeping long computations away from the threads that answer requests.

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::{JoinError, spawn_blocking};

use crate::spare_time::as_part_of_job;

/// Does `work` on another thread. A runtime of one thread stays that way, so that a simulation replays. It belongs to the
/// caller's background job, if there is one, even if another task awaits it.
pub fn offload<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = Result<T, JoinError>> {
    let work = as_part_of_job(work);
    async {
        match Handle::current().runtime_flavor() {
            RuntimeFlavor::CurrentThread => Ok(work()),
            _ => spawn_blocking(work).await,
        }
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
