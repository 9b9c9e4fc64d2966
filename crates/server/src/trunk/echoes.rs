//! How long a message takes to a relay and back, with all waits for a core at both ends.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// A relay with so many unanswered is sent no more.
const MOST_UNANSWERED: usize = 64;

/// Those of one trunk. They come back in their order.
#[derive(Default)]
pub struct Echoes {
    unanswered: VecDeque<Instant>,
    /// The time that the others have taken, and how many they are.
    answered: (Duration, u32),
}

impl Echoes {
    /// Says whether one is to be sent.
    pub fn send(&mut self, now: Instant) -> bool {
        let has_room = self.unanswered.len() < MOST_UNANSWERED;
        self.unanswered.extend(has_room.then_some(now));
        has_room
    }

    pub fn hear(&mut self, now: Instant) {
        if let Some(sent) = self.unanswered.pop_front() {
            self.answered = (self.answered.0 + (now - sent), self.answered.1 + 1);
        }
    }

    /// The mean since the last call. If none has come back, it is the age of the oldest.
    pub fn take_delay(&mut self, now: Instant) -> Option<Duration> {
        let (all, count) = std::mem::take(&mut self.answered);
        all.checked_div(count).or_else(|| Some(now - *self.unanswered.front()?))
    }
}

#[cfg(test)]
#[test]
fn a_relay_that_stands_still_is_slow_before_it_answers() {
    let (mut echoes, began) = (Echoes::default(), Instant::now());
    let at = |millis| began + Duration::from_millis(millis);
    assert_eq!(echoes.take_delay(at(0)), None);
    assert!(echoes.send(at(0)) && echoes.send(at(20)));
    assert_eq!(echoes.take_delay(at(250)), Some(Duration::from_millis(250)));
    (0..3).for_each(|_| echoes.hear(at(300)));
    assert_eq!([500, 750].map(|it| echoes.take_delay(at(it))), [Some(Duration::from_millis(290)), None]);
}
