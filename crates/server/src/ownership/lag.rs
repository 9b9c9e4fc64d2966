//! How late this server's threads run.
//!
//! From outside, a server that is starved of processor time looks like one that has stopped. Only the server can
//! know that it has been slow lately, and so it says in its leases how long a grace period they need.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

const SAMPLE_EVERY: Duration = Duration::from_millis(100);
/// What is kept of a delay at each later sample. Half is gone in 14 s.
const DECAY: f64 = 0.995;
/// A longer delay is a pause, which says nothing of the time after it. A starved server has shorter ones too.
const LONGEST_REMEMBERED: Duration = Duration::from_millis(600);

/// What a server that is crowded out expects until it has seen worse. One beside a busy etcd always is, and may die like any other.
const EXPECTED: Duration = Duration::from_millis(175);

/// The delays that have been seen.
pub struct Lag {
    uptime: fn() -> Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    worst: Duration,
    expected: Duration,
    /// When the sample under way should end.
    due: Option<Duration>,
    samples: u32,
}

impl Lag {
    pub fn new(uptime: fn() -> Duration) -> Self {
        Self { uptime, state: Mutex::default() }
    }

    /// The worst recent delay, or the one that is going on now.
    pub fn worst(&self) -> Duration {
        let State { worst, expected, due, .. } = *self.state.lock();
        worst.max(expected).max(due.map_or(Duration::ZERO, |due| (self.uptime)().saturating_sub(due)))
    }

    /// Says whether the server lacks the time to keep up. Its first long delay would then come before it could warn of any.
    pub fn expect_delays(&self, is_crowded_out: bool) {
        self.state.lock().expected = if is_crowded_out { EXPECTED } else { Duration::ZERO };
    }

    /// How much of the time since the last call was not spent in delays.
    pub fn take_punctual_time(&self) -> Duration {
        SAMPLE_EVERY * std::mem::take(&mut self.state.lock().samples)
    }

    /// Samples until it is cancelled. `visit` must end once every other thread that serves requests has run.
    pub async fn keep_sampling<F: Future>(&self, visit: impl Fn() -> F) {
        loop {
            let due = (self.uptime)() + SAMPLE_EVERY;
            self.state.lock().due = Some(due);
            sleep(SAMPLE_EVERY).await;
            visit().await;
            let delay =
                Some((self.uptime)().saturating_sub(due)).filter(|delay| *delay <= LONGEST_REMEMBERED);
            let mut state = self.state.lock();
            state.worst = state.worst.mul_f64(DECAY).max(delay.unwrap_or_default());
            state.samples = state.samples.saturating_add(1);
        }
    }
}
