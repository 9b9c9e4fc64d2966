//! Whether a connection still belongs to a crowd of new processes, if there is one.
//!
//! A process reads the schema in its first transaction, and only then begins its own work, with a cache that is still cold and
//! perhaps at a relay. So it takes more than one transaction to become an ordinary client.

use std::time::Duration;

use tokio::time::Instant;

/// It has become one after so many requests to begin, or after this long.
const BEGINS: u8 = 32;
const LASTS: Duration = Duration::from_secs(30);

pub struct Novice {
    until: Instant,
    begins: u8,
}

impl Novice {
    pub fn since(now: Instant) -> Self {
        Self { until: now + LASTS, begins: 0 }
    }

    /// Counts a request to begin, and says whether it is a newcomer's.
    pub fn note_begin(&mut self, now: impl FnOnce() -> Instant) -> bool {
        let is_new = self.begins < BEGINS && now() < self.until;
        self.begins = if is_new { self.begins + 1 } else { BEGINS };
        is_new
    }
}

#[cfg(test)]
#[test]
fn a_connection_is_new_until_it_has_begun_often_or_has_lasted() {
    let now = Instant::now();
    let [mut busy, mut quiet] = [(); 2].map(|()| Novice::since(now));
    assert_eq!((0..1000).filter(|_| busy.note_begin(|| now)).count(), BEGINS.into());
    assert_eq!([now, now + LASTS].map(|time| quiet.note_begin(|| time)), [true, false]);
}
