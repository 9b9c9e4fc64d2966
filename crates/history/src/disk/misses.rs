//! Which packs are missed so often that a full cache should copy them whole.
//!
//! A copy pushes other blocks out. So it pays only if the pack's share of all misses is well above the share of the cache that
//! it would take. Where reads are spread evenly over more than the cache holds, no pack's is.

use std::collections::HashMap;

/// A pack is judged after this many misses, so that chance does not decide.
const SAMPLE: u64 = 16;
const MARGIN: u64 = 3;
const TYPICAL_PACK: u64 = 4 << 20;
/// In a smaller cache, one copy would push out too much.
const LEAST_CAPACITY: u64 = 8 * TYPICAL_PACK;
const MOST_PACKS: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Misses {
    all: u64,
    /// How many there had been in all before a pack's first, and how many it has had.
    packs: HashMap<String, (u64, u64)>,
}

impl Misses {
    /// Counts one, and says whether its pack is now to be copied.
    pub fn count(&mut self, pack: &str, capacity: u64) -> bool {
        if self.packs.len() >= MOST_PACKS {
            self.packs.clear();
        }
        let (before, own) = self.packs.entry(pack.into()).or_insert((self.all, 0));
        (self.all, *own) = (self.all + 1, *own + 1);
        if *own < SAMPLE {
            return false;
        }
        let meanwhile = self.all - *before;
        self.packs.remove(pack);
        capacity >= LEAST_CAPACITY && meanwhile * MARGIN * TYPICAL_PACK / SAMPLE <= capacity
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pack_with_far_more_than_its_share_of_misses_is_copied() {
        let (mut misses, mut rng) = (Misses::default(), fastrand::Rng::with_seed(1));
        let mut copied = Vec::new();
        for _ in 0..100_000 {
            let pack = if rng.u32(..10) == 0 { 0 } else { rng.u32(1..200) };
            copied.extend(misses.count(&pack.to_string(), 100 * TYPICAL_PACK).then_some(pack));
        }
        copied.dedup();
        assert_eq!(copied, [0]);
    }
}
