//! The bound on one operation's waits and retries.

use std::thread;
use std::time::{Duration, Instant};

use crate::Error;

/// A longer gap between two checks means that this process was stopped. It says nothing of the cluster,
/// and counting it would turn a commit that can be resolved at once into an unknown one.
const LONGEST_STEP: Duration = Duration::from_secs(2);
const FIRST_PAUSE: Duration = Duration::from_micros(500);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// Work on a whole database takes as long as it takes, while its server stays well, up to this.
pub const LONGEST_WORK: Duration = Duration::from_secs(6 * 3600);

/// How much longer an operation may go on.
pub struct Deadline {
    left: Duration,
    checked: Instant,
    pause: Duration,
    /// What is added once the request has reached its owner.
    work: Duration,
    /// What `shorten` has taken away.
    withheld: Duration,
    /// Why the previous try failed. That says more than a last one which the deadline cut short.
    cause: Option<String>,
}

impl Deadline {
    pub fn after(left: Duration) -> Self {
        let [pause, work, withheld] = [Duration::ZERO; 3];
        Self { left, checked: Instant::now(), pause, work, withheld, cause: None }
    }

    /// The same for a request that may take its owner this much longer. Finding the owner may not.
    pub fn with_work(self, work: Duration) -> Self {
        Self { work, ..self }
    }

    /// Notes that the request has been sent.
    pub fn begin_work(&mut self) {
        self.left = self.left.saturating_add(std::mem::take(&mut self.work));
    }

    /// Brings the deadline forward.
    pub fn shorten(&mut self, most: Duration) {
        self.withheld += self.left.saturating_sub(most);
        self.left = self.left.min(most);
    }

    /// Undoes `shorten`.
    pub fn restore(&mut self) {
        self.left = self.left.saturating_add(std::mem::take(&mut self.withheld));
    }

    /// Leaves out the time since the last check, which the caller chose to spend waiting for other writers.
    pub fn skip(&mut self) {
        self.checked = Instant::now();
    }

    pub fn passed(&mut self) -> bool {
        let now = Instant::now();
        self.left = self.left.saturating_sub((now - self.checked).min(LONGEST_STEP));
        self.checked = now;
        self.left.is_zero()
    }

    /// Pauses before another try, a little longer each time, or gives up for `reason`.
    pub fn retry(&mut self, reason: &str) -> Result<(), Error> {
        if self.passed() {
            let reason = self.cause.as_deref().unwrap_or(reason);
            let advice = "check PAGEFOLD_URL and `pagefold status`";
            return Err(Error::Unavailable(format!(
                "the cluster did not serve in time ({reason}); {advice}"
            )));
        }
        self.cause = Some(reason.into());
        thread::sleep(self.pause);
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        Ok(())
    }
}
