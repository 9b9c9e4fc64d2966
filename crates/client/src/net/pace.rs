//! How often a process, with all of its threads together, repeats something that keeps failing.

use std::time::{Duration, Instant};

const FIRST_PAUSE: Duration = Duration::from_micros(500);

/// Tries come further apart while they fail, and closer together while they don't.
#[derive(Default)]
pub struct Pace {
    next: Option<Instant>,
    pause: Duration,
    has_failed: bool,
}

impl Pace {
    pub fn note_failure(&mut self) {
        self.has_failed = true;
    }

    /// Takes the right to the next try, or says how long it is until there is one.
    pub fn take_turn(&mut self, now: Instant, longest_pause: Duration) -> Result<(), Duration> {
        if let Some(next) = self.next.filter(|next| now < *next) {
            return Err(next - now);
        }
        self.pause = match std::mem::take(&mut self.has_failed) {
            true => (2 * self.pause).max(FIRST_PAUSE).min(longest_pause),
            false => self.pause / 2,
        };
        self.next = Some(now + self.pause);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tries_are_rare_while_they_fail_however_many_ask() {
        let (start, longest, mut pace) = (Instant::now(), Duration::from_millis(100), Pace::default());
        let mut tries_in = |second: u64, do_fail: bool| {
            let times =
                (0..10_000).map(|step| start + Duration::from_micros(second * 1_000_000 + step * 100));
            let mut is_tried =
                |now| pace.take_turn(now, longest).inspect(|()| pace.has_failed = do_fail).is_ok();
            times.filter(|now| is_tried(*now)).count()
        };
        assert!(tries_in(0, true) < 20);
        assert_eq!(tries_in(1, true), 10);
        assert!(tries_in(2, false) > 5000);
    }
}
