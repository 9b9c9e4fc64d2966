//! What a server counts only for its metrics. `monitor` shows them.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;

use pagefold_sequencer::Repairs;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

/// How long each write to the commit store took, in seconds.
pub static LOG_WRITES: LazyLock<Histogram> =
    LazyLock::new(|| Histogram::new(exponential_buckets(0.00025, 2.0, 16)));

/// For how many seconds the owners' serial parts have been at work.
pub static SERIAL_TIME: LazyLock<Counter<f64, AtomicU64>> = LazyLock::new(Counter::default);

/// For how long one writer had a whole database, in seconds: alone by advice, and under the exclusive lock.
pub static DATABASE_LOCKS: LazyLock<[Histogram; 2]> =
    LazyLock::new(|| [(); 2].map(|()| Histogram::new(exponential_buckets(0.001, 4.0, 10))));

/// Transactions that had to wait before they could begin, and requests that were refused as too much.
pub static HELD_IN_QUEUE: LazyLock<Counter> = LazyLock::new(Counter::default);
pub static REFUSED: LazyLock<Counter> = LazyLock::new(Counter::default);

/// The readers' snapshots that this server has given as a relay, and the commits that it has passed on and seen saved.
pub static RELAYED_SNAPSHOTS: LazyLock<Counter> = LazyLock::new(Counter::default);
pub static RELAYED_COMMITS: LazyLock<Counter> = LazyLock::new(Counter::default);

/// Requests that counted against their tenant's throttle.
pub static LONG_REQUESTS: LazyLock<Counter> = LazyLock::new(Counter::default);

/// Times that the holder of a reservation has asked whether it still has that, because its commit could not go through.
pub static OVERDUE_COMMIT_TRIES: LazyLock<Counter> = LazyLock::new(Counter::default);

/// The ways in which validation spares a commit a conflict, and how often each has applied.
pub static REPAIRS: LazyLock<[(&str, &str, Counter); 5]> = LazyLock::new(|| {
    [
        ("passed_pages", "Interior pages that had changed under a commit, in slots that it did not use"),
        ("displaced_pages", "Passed pages whose index entries were found again in their children"),
        ("merged_pages", "Passed pages that the commit had rewritten too"),
        ("renumbered_pages", "New pages that were given another number"),
        ("applied_row_commits", "Commits that came as rows, and whose pages the owner made"),
    ]
    .map(|(name, help)| (name, help, Counter::default()))
});

/// Adds one commit to [`REPAIRS`].
pub fn count(Repairs { passed, displaced, merged, renumbered, is_from_rows, .. }: &Repairs) {
    let counts = [*passed, *displaced, *merged, *renumbered, u64::from(*is_from_rows)];
    for ((.., counter), count) in REPAIRS.iter().zip(counts) {
        if count > 0 {
            counter.inc_by(count);
        }
    }
}
pub static FAILED_TAKEOVERS: LazyLock<Counter> = LazyLock::new(Counter::default);
