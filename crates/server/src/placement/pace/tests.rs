//! Twelve relays that share a load, in steps of a quarter of a second.
//!
//! A trip takes 3 ms, and a wait that grows as its relay fills. A host steals in bursts of 30 ms, and half as often from a
//! relay that is idle. Clients follow the list two steps late.

use fastrand::Rng;

use super::*;

const RELAYS: usize = 12;
const STEPS_IN_A_SECOND: usize = 4;

struct Team {
    rng: Rng,
    paces: Paces,
    steps: usize,
    /// How full each relay is with its equal share, and what its host takes.
    fullness: [f32; RELAYS],
    stolen: [f32; RELAYS],
    /// Those that rested at each step.
    lists: Vec<Vec<String>>,
    spare: usize,
}

impl Team {
    /// Processors differ by `spread` times.
    fn new(seed: u64, fullness: f32, spread: f32) -> Self {
        let mut rng = Rng::with_seed(seed);
        let fullness = [(); RELAYS].map(|()| fullness * spread.powf(rng.f32() - 0.5));
        let spare = RELAYS.saturating_sub((fullness.iter().sum::<f32>() / 0.6).ceil() as usize);
        let lists = vec![Vec::new(); 2];
        Self { rng, paces: Paces::default(), steps: 0, fullness, stolen: [0.07; RELAYS], lists, spare }
    }

    /// Returns the mean delay of the slowest relay that has clients, in ms.
    fn step(&mut self, may_rest: bool) -> f32 {
        self.steps += 1;
        let resting = if may_rest { self.lists[self.lists.len() - 2].clone() } else { Vec::new() };
        let (share, mut slowest) = (RELAYS as f32 / (RELAYS - resting.len()) as f32, 0.0f32);
        let delays = Vec::from_iter((0..RELAYS).map(|at| {
            let (fullness, stolen) = match resting.contains(&at.to_string()) {
                true => (0.1, self.stolen[at] / 2.0),
                false => (self.fullness[at] * share, self.stolen[at]),
            };
            let queue = 1.0 / (1.0 - (fullness / (1.0 - stolen)).min(0.98));
            slowest = slowest.max(if fullness > 0.1 { 3.0 + queue + 30.0 * stolen } else { 0.0 });
            let mut trip = || {
                let stall = if self.rng.f32() < stolen { 30.0 } else { 0.0 };
                3.0 - (queue + stall) * (1.0 - self.rng.f32()).ln()
            };
            (at.to_string(), Some(Duration::from_secs_f32((0..5).map(|_| trip()).sum::<f32>() / 5e3)))
        }));
        let now = Duration::from_secs(self.steps as u64) / STEPS_IN_A_SECOND as u32;
        self.paces.review(now, delays.into_iter(), self.spare);
        self.lists.push(self.paces.resting());
        slowest
    }

    /// The mean of that over some seconds.
    fn run(&mut self, seconds: usize, may_rest: bool) -> f32 {
        let steps = seconds * STEPS_IN_A_SECOND;
        (0..steps).map(|_| self.step(may_rest)).sum::<f32>() / steps as f32
    }

    fn changes(&self) -> usize {
        self.lists.windows(2).filter(|it| it[0] != it[1]).count()
    }
}

#[test]
fn a_robbed_relay_rests_within_two_seconds_and_comes_back_afterwards() {
    for seed in 0..20 {
        let mut team = Team::new(seed, 0.4, 1.0);
        team.run(10, true);
        team.stolen[0] = 0.6;
        team.run(2, true);
        assert!(team.paces.resting().contains(&"0".into()), "seed {seed}");
        assert_eq!(team.paces.slowest(Duration::from_secs(12)), None);
        assert!(team.paces.slowest(Duration::from_secs(22)).is_some());
        team.stolen[0] = 0.0;
        team.run(40, true);
        assert!(!team.paces.resting().contains(&"0".into()), "seed {seed}");
    }
}

#[test]
fn relays_that_are_alike_hardly_ever_rest_however_full_they_are() {
    for (seed, fullness) in (0..8).flat_map(|seed| [0.2, 0.5, 0.8, 1.0].map(|it| (seed, it))) {
        let mut team = Team::new(seed, fullness, 1.0);
        team.run(600, true);
        let rested = team.lists.iter().map(Vec::len).sum::<usize>() as f32 / team.lists.len() as f32;
        println!("{fullness} full: {} changes in ten minutes, {rested:.2} at rest", team.changes());
        assert!(team.changes() < 80 && rested < 0.5);
    }
}

/// Each host takes 50% for some 20 s in two minutes.
#[test]
fn rests_make_the_slowest_relay_quicker_if_the_others_have_room() {
    for (fullness, most) in [(0.25, 0.8), (0.4, 0.8), (0.6, 1.05), (0.75, 1.05)] {
        let run = |seed, may_rest| {
            let (mut team, mut hosts) = (Team::new(seed, fullness, 2.0), Rng::with_seed(seed + 100));
            let second = |_| {
                for stolen in &mut team.stolen {
                    match (*stolen > 0.1, hosts.u8(..100)) {
                        (true, ..5) => *stolen = 0.07,
                        (false, 0) => *stolen = 0.5,
                        _ => {}
                    }
                }
                team.run(1, may_rest)
            };
            ((0..600).map(second).sum::<f32>() / 600.0, team.changes())
        };
        for seed in 0..8 {
            let ((without, _), (with, changes)) = (run(seed, false), run(seed, true));
            println!("{fullness} full: {without:.1} ms without rests, {with:.1} with; {changes} changes");
            assert!(with <= most * without && changes < 600);
        }
    }
}

#[test]
fn two_relays_never_rest_and_most_of_any_number_stay_at_work() {
    for count in 1..=RELAYS {
        let mut paces = Paces::default();
        for _ in 0..MEASUREMENTS {
            let delays = (0..count).map(|at| (at.to_string(), Some(Duration::from_millis(10 << at))));
            paces.review(Duration::ZERO, delays, count);
        }
        assert_eq!(paces.resting().len(), count / 3);
    }
}
