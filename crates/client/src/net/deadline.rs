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
    began: Instant,
    spent: Duration,
    skipped: Duration,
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
        let ([spent, skipped, pause, work, withheld], now) = ([Duration::ZERO; 5], Instant::now());
        Self { began: now, spent, skipped, left, checked: now, pause, work, withheld, cause: None }
    }

    pub fn began(&self) -> Instant {
        self.began
    }

    /// How much of its time has been used, as of the last check.
    pub fn spent(&self) -> Duration {
        self.spent
    }

    /// How much of its time is left, as of the last check.
    pub fn left(&self) -> Duration {
        self.left
    }

    /// Why the last try failed.
    pub fn cause(&self) -> Option<&str> {
        self.cause.as_deref()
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
        let now = Instant::now();
        self.skipped += now - std::mem::replace(&mut self.checked, now);
    }

    /// How much time has been left out so.
    pub fn skipped(&self) -> Duration {
        self.skipped
    }

    pub fn passed(&mut self) -> bool {
        let now = Instant::now();
        let step = (now - self.checked).min(LONGEST_STEP);
        (self.left, self.spent, self.checked) = (self.left.saturating_sub(step), self.spent + step, now);
        self.left.is_zero()
    }

    /// Gives up for `reason` if the time is over.
    pub fn check(&mut self, reason: impl FnOnce() -> String) -> Result<(), Error> {
        if !self.passed() {
            return Ok(());
        }
        let (reason, advice) =
            (self.cause.clone().unwrap_or_else(reason), "check PAGEFOLD_URL and `pagefold status`");
        Err(Error::Unavailable(format!("the cluster did not serve in time ({reason}); {advice}")))
    }

    /// Pauses before another try, a little longer each time, or gives up for `reason`.
    pub fn retry(&mut self, reason: &str) -> Result<(), Error> {
        self.check(|| reason.into())?;
        self.cause = Some(reason.into());
        thread::sleep(self.pause);
        self.pause = (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        Ok(())
    }
}
