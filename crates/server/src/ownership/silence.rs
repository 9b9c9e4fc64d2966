//! Whether a lease has gone without requests for so long that its holder may be cut off from its clients.
//!
//! A tenth of a second says that of a server which is asked all the time. It says nothing of one that is asked a few times a
//! second, or whose threads are behind. Those would lose a database whenever one client's link was slow.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const SHORTEST: Duration = Duration::from_millis(100);
const LONGEST: Duration = Duration::from_millis(1500);
/// Gaps between requests count for this long after they have ended.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

pub struct Silence {
    /// When a look last found that there had been a request.
    pub began: Instant,
    last_look: Instant,
    /// When each earlier silence ended, and how long it had lasted at least.
    gaps: VecDeque<(Instant, Duration)>,
}

impl Silence {
    pub fn new(now: Instant) -> Self {
        Self { began: now, last_look: now, gaps: VecDeque::new() }
    }

    /// Notes whether there has been a request since the last look.
    pub fn look(&mut self, now: Instant, was_asked: bool) {
        if was_asked {
            // A longer one is no gap, but the time before its clients came.
            let gap = Some(self.last_look - self.began).filter(|gap| !gap.is_zero() && *gap < LONGEST);
            self.gaps.retain(|(ended, _)| now - *ended < REMEMBERED_FOR);
            self.gaps.extend(gap.map(|gap| (now, gap)));
            self.began = now;
        }
        self.last_look = now;
    }

    /// Whether it is too long for a server whose threads have been late by `lag`.
    pub fn is_unusual(&self, lag: Duration) -> bool {
        let gaps: Duration = self.gaps.iter().map(|(_, gap)| *gap).sum();
        self.last_look - self.began >= ((2 * lag).max(SHORTEST) + gaps).min(LONGEST)
    }
}

#[cfg(test)]
#[test]
fn a_server_that_is_seldom_asked_or_is_behind_must_be_silent_for_longer() {
    let until_unusual = |asked_every: u32, lag: u64| {
        let (start, step) = (Instant::now(), Duration::from_millis(50));
        let mut silence = Silence::new(start);
        (1..=600).for_each(|look| silence.look(start + look * step, look % asked_every == 0));
        let is_unusual = |looks: &u32| {
            silence.look(start + (600 + looks) * step, false);
            silence.is_unusual(Duration::from_millis(lag))
        };
        (1..).find(is_unusual).unwrap() * 50
    };
    assert_eq!([until_unusual(1, 0), until_unusual(1, 300), until_unusual(4, 0)], [100, 600, 1500]);
}
