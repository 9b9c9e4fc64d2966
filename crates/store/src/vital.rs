//! Work that a process can't do without.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;

/// That of any Rust program whose main thread panics.
const PANICKED: u8 = 101;

/// Ends the process if `task` panics. A cluster is built to survive that, but not a process that looks well and does half its job.
pub async fn vital<T>(task: impl Future<Output = T>) -> T {
    AssertUnwindSafe(task).catch_unwind().await.unwrap_or_else(|_| {
        tracing::error!("this process ends, since work that it can't do without has met a bug");
        crate::exit_if_rados_runs(PANICKED);
        std::process::exit(PANICKED.into())
    })
}
