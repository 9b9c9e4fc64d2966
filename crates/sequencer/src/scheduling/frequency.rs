//! Telling what happens often from what happens now and then.

/// How often something must happen to count as frequent.
#[derive(Clone, Copy)]
pub struct Threshold {
    /// More than once in this many occasions.
    pub once_in: u32,
    /// It stops counting as that after this many occasions without it, at the latest.
    pub memory: u32,
}

/// A leaky bucket. Each event fills it, and each occasion for one drains it a little. One event alone is never frequent.
#[derive(Clone, Copy, Default)]
pub struct Frequency(u32);

impl Frequency {
    pub fn note_event(&mut self, threshold: Threshold) {
        self.0 = (self.0 + threshold.once_in).min(threshold.once_in + threshold.memory);
    }

    pub fn note_occasion(&mut self) {
        self.0 = self.0.saturating_sub(1);
    }

    pub fn exceeds(self, threshold: Threshold) -> bool {
        self.0 > threshold.once_in
    }

    pub fn is_forgotten(self) -> bool {
        self.0 == 0
    }
}
