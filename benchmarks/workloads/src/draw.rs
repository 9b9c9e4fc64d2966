//! Random arguments for transactions.

use std::fmt::Write;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::ids::{NewId, Source};

/// The numbers that a database's arguments depend on, such as its count of customers.
pub(crate) type Sizes = [i64; 3];

const WORDS: [&str; 24] = [
    "balcony",
    "birthday",
    "bicycle",
    "cat",
    "check",
    "courtyard",
    "early",
    "extra",
    "family",
    "garden",
    "gluten",
    "harbour",
    "keys",
    "lift",
    "luggage",
    "no",
    "office",
    "pillow",
    "receipt",
    "stairs",
    "taxi",
    "towels",
    "upper",
    "window",
];

/// A source of arguments. A clone gives the same ones again.
#[derive(Clone)]
pub(crate) struct Draw {
    rng: fastrand::Rng,
    pub sizes: Sizes,
    pub writer: Writer,
    /// What SQLite has assigned in this attempt.
    pub new_ids: Vec<NewId>,
    /// What this attempt adds to the database's balance, where that is not the same for all of its kind.
    pub change: i64,
}

/// The thread that runs a transaction. What an attempt changes here lasts if it commits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Writer {
    /// Its place among one driver's threads.
    pub number: i64,
    /// The last id that SQLite assigned in one of its commits to this database.
    pub last_id: Option<i64>,
    /// The kind of its next transaction on this database, if that is not to be drawn.
    pub next: Option<&'static str>,
    /// Keys of rows that it will come back to.
    pub remembered: [[i64; 2]; 2],
}

impl Draw {
    pub fn new(seed: u64, sizes: Sizes, writer: Writer) -> Self {
        Self { rng: fastrand::Rng::with_seed(seed), sizes, writer, new_ids: Vec::new(), change: 0 }
    }

    /// Notes an id that SQLite assigned, which is checked if the attempt commits.
    pub fn was_given(&mut self, table: &'static str, source: Source, id: i64) {
        self.new_ids.push(NewId { table, source, id });
    }

    pub fn below(&mut self, bound: i64) -> i64 {
        self.rng.i64(0..bound)
    }

    /// One of `1..=count`, uniformly.
    pub fn any_of(&mut self, count: i64) -> i64 {
        self.rng.i64(1..=count)
    }

    /// One of `low..=high`, uniformly.
    pub fn between(&mut self, low: i64, high: i64) -> i64 {
        self.rng.i64(low..=high)
    }

    /// True so many times in a hundred.
    pub fn percent(&mut self, times: i64) -> bool {
        self.below(100) < times
    }

    /// One of `1..=count` by the NURand of TPC-C and TATP, which favours numbers whose bits under `mask` are set.
    pub fn uneven(&mut self, mask: i64, count: i64) -> i64 {
        (self.between(0, mask) | self.any_of(count)) % count + 1
    }

    /// One of `1..=count` by Zipf, with the popular ones scattered. The most popular is 1.
    pub fn popular_of(&mut self, count: i64) -> i64 {
        const LARGE_PRIME: i64 = 2_654_435_761;
        1 + zipf_rank(self.rng.f64(), count) * LARGE_PRIME % count
    }

    /// A positive 62-bit key.
    pub fn id(&mut self) -> i64 {
        self.any_of(1 << 62)
    }

    pub fn word(&mut self) -> &'static str {
        WORDS[self.rng.usize(..WORDS.len())]
    }

    /// Words and some numbers, cut to a length.
    pub fn text(&mut self, length: usize) -> String {
        let mut text = String::with_capacity(length + 12);
        while text.len() < length {
            match self.below(5) {
                0 => write!(text, "{}", self.below(100_000)).expect("a String takes any text"),
                _ => text.push_str(self.word()),
            }
            text.push(' ');
        }
        text.truncate(length);
        text
    }

    pub fn letters(&mut self, fewest: usize, most: usize) -> String {
        (0..self.rng.usize(fewest..=most)).map(|_| self.rng.lowercase()).collect()
    }

    pub fn note(&mut self) -> String {
        let length = self.rng.usize(20..=120);
        self.text(length)
    }
}

pub(crate) const USUAL_SKEW: f64 = 0.9;

/// Turns a uniform number into a rank in `0..count` whose weight is near `(rank + 1)^-0.9`, by
/// inverting the integral of the weights. That needs no table, whatever the count.
pub(crate) fn zipf_rank(uniform: f64, count: i64) -> i64 {
    skewed_rank(uniform, count, USUAL_SKEW)
}

/// The same for weights of `(rank + 1)^-skew`.
pub(crate) fn skewed_rank(uniform: f64, count: i64, skew: f64) -> i64 {
    // The integral has another form at exactly 1.
    let power = if skew == 1.0 { 1e-6 } else { 1.0 - skew };
    let (first, last) = (0.5_f64.powf(power), (count as f64 + 0.5).powf(power));
    let place = (first + uniform * (last - first)).powf(power.recip());
    (place.round() as i64 - 1).clamp(0, count - 1)
}

/// A log-normal number whose mean is 1, and whose logarithm has this standard deviation.
pub(crate) fn log_normal(rng: &mut fastrand::Rng, sigma: f64) -> f64 {
    // The transform of Box and Muller.
    let normal = (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos();
    (sigma * normal - sigma * sigma / 2.0).exp()
}

/// Microseconds since 1970.
pub(crate) fn micros_now() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_varying_time_keeps_its_mean() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut factors: Vec<_> = (0..100_000).map(|_| log_normal(&mut rng, 1.0)).collect();
        factors.sort_by(f64::total_cmp);
        assert!((0.98..1.02).contains(&(factors.iter().sum::<f64>() / 1e5)));
        assert!((5.9..6.5).contains(&factors[99_000]));
        assert_eq!(log_normal(&mut rng, 0.0), 1.0);
    }

    #[test]
    fn ranks_follow_zipf() {
        let (count, samples) = (2000, 1_000_000);
        let mut seen = vec![0; count as usize];
        for sample in 0..samples {
            seen[zipf_rank(f64::from(sample) / f64::from(samples), count) as usize] += 1;
        }
        let weight = |rank: usize| (rank as f64 + 1.0).powf(-0.9);
        let total: f64 = (0..seen.len()).map(weight).sum();
        for rank in [0, 1, 10, 1000] {
            let ratio = f64::from(seen[rank]) / f64::from(samples) / (weight(rank) / total);
            assert!((0.9..1.1).contains(&ratio), "rank {rank} came {ratio} times as often as it should");
        }
    }
}
