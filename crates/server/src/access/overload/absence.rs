//! When those who are refused should come back.
//!
//! The more a reactor has refused lately, the longer it has them stay away. So the refusals take little of its time, however
//! many processes there are.

use std::time::Duration;

use tokio::time::Instant;

/// Each refusal of about the last second adds this much.
const FOR_EACH: Duration = Duration::from_millis(1);
const BOUNDS: [Duration; 2] = [Duration::from_millis(20), Duration::from_secs(1)];

#[derive(Default)]
pub struct Absence {
    /// A count of refusals that fades, and when it was last brought up to date.
    recent: Option<(f64, Instant)>,
}

impl Absence {
    pub fn after_refusing(&mut self, count: usize, now: Instant) -> Duration {
        let earlier = self.recent.map_or(0.0, |(recent, then)| recent * (-(now - then).as_secs_f64()).exp());
        let (recent, _) = *self.recent.insert((earlier + count as f64, now));
        FOR_EACH.mul_f64(recent).clamp(BOUNDS[0], BOUNDS[1])
    }
}

#[cfg(test)]
#[test]
fn the_absence_grows_with_the_crowd_and_fades_after_it() {
    let (now, mut absence) = (Instant::now(), Absence::default());
    let millis = [(1, 0), (299, 0), (5000, 0), (1, 10)]
        .map(|(count, second)| absence.after_refusing(count, now + Duration::from_secs(second)).as_millis());
    assert_eq!(millis, [20, 300, 1000, 20]);
}
