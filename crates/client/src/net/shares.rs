//! How a process shares its transactions out between its two relays. This does no I/O.
//!
//! Relays differ in speed and in their number of clients, and a full one is slow. So each gets less, the longer readers have lately
//! taken to begin there, which includes a trip to the owner. All processes would swing together if they simply took the quicker one.
//! journal/slow-relays.md has the figures.

use std::collections::BTreeMap;
use std::time::Duration;

/// How much of a relay's time comes from the last reader.
const LATEST_WEIGHT: f32 = 0.2;
/// The slower one gets this part at least, or its recovery would not be seen.
const LEAST_SHARE: f32 = 0.1;

#[derive(Default)]
pub struct Shares {
    /// The logarithm of the time at each address, so that one stall is soon forgotten.
    times: BTreeMap<String, f32>,
    /// The part of a transaction that is owed to the second relay.
    owed: f32,
}

impl Shares {
    pub fn note(&mut self, address: &str, took: Duration) {
        let latest = took.as_secs_f32().max(f32::EPSILON).ln();
        match self.times.get_mut(address) {
            Some(time) => *time += (latest - *time) * LATEST_WEIGHT,
            None => _ = self.times.insert(address.into(), latest),
        }
    }

    pub fn retain(&mut self, is_listed: impl Fn(&str) -> bool) {
        self.times.retain(|address, _| is_listed(address));
    }

    /// Which of two gets the next transaction. One that takes twice as long gets a fifth of them.
    pub fn next(&mut self, addresses: [&str; 2]) -> usize {
        let [first, second] = addresses.map(|it| self.times.get(it));
        let slowness = first.zip(second).map_or(1.0, |(first, second)| (second - first).exp());
        self.owed += (1.0 + slowness * slowness).recip().clamp(LEAST_SHARE, 1.0 - LEAST_SHARE);
        let is_second = self.owed >= 1.0;
        self.owed = self.owed.fract();
        is_second.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELAYS: usize = 10;

    /// 300 processes send 20 transactions a second each to relays whose speeds differ by half. A trip takes 2 ms, and a wait that grows
    /// as its relay fills. From 10 s on one relay has half of its speed. Returns the fullest relay's fullness in each tenth of a second.
    fn run(seed: u64, fullness: f32, is_shared: bool) -> Vec<f32> {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut speeds = [(); RELAYS].map(|()| 0.8 + 0.4 * rng.f32());
        let names: [String; RELAYS] = std::array::from_fn(|it| it.to_string());
        let mut processes = Vec::from_iter((0..300).map(|_| {
            let first = rng.usize(..RELAYS);
            (
                [first, (first + rng.usize(1..RELAYS)) % RELAYS],
                Shares { owed: rng.f32(), ..Shares::default() },
            )
        }));
        let mut full = [fullness; RELAYS];
        let step = |tenth| {
            speeds[0] /= if tenth == 100 { 2.0 } else { 1.0 };
            let mut sent = [0.0; RELAYS];
            for (pair, shares) in &mut processes {
                for _ in 0..2 {
                    let relay = pair[if is_shared { shares.next(pair.map(|it| &*names[it])) } else { 0 }];
                    let wait = -2e-3 / (1.0 - full[relay].min(0.98)) * (1.0 - rng.f32()).ln();
                    shares.note(&names[relay], Duration::from_secs_f32(2e-3 + wait));
                    sent[relay] += 1.0;
                }
            }
            full = std::array::from_fn(|at| (full[at] + fullness * sent[at] / 60.0 / speeds[at]) / 2.0);
            full.into_iter().fold(0.0, f32::max)
        };
        (0..300).map(step).collect()
    }

    #[test]
    fn the_fullest_relay_is_less_full_and_one_that_slows_down_is_relieved_within_two_seconds() {
        for (seed, fullness) in (0..8).flat_map(|seed| [0.4, 0.55, 0.7].map(|it| (seed, it))) {
            let [own, shared] = [false, true].map(|is_shared| {
                let all = run(seed, fullness, is_shared);
                [&all[20..100], &all[120..140], &all[140..]]
                    .map(|it| it.iter().sum::<f32>() / it.len() as f32)
            });
            println!(
                "{fullness} full: the fullest has {own:.2?} with the first relay only, and {shared:.2?} with shares"
            );
            assert!(shared[0] < own[0] && shared[1] < own[1] && shared[2] < 0.95);
        }
    }

    #[test]
    fn a_relay_that_was_slow_is_still_tried() {
        let mut shares = Shares::default();
        shares.note("quick", Duration::ZERO);
        shares.note("slow", Duration::from_secs(60));
        assert_eq!((0..105).map(|_| shares.next(["quick", "slow"])).sum::<usize>(), 10);
    }
}
