//! Turning what a server measures each second into its headroom.
//!
//! It errs on the side of leaving databases where they are. Only idle time counts as room, though a scheduler would give a
//! newcomer its share of a busy core. But a server counts as overloaded only if it wants much time itself.

use std::collections::VecDeque;

use super::{Headroom, Strain};

/// How much of a smoothed figure comes from the last second.
const LATEST_WEIGHT: f32 = 0.4;
/// The same for one that is to ride out a neighbour's bursts.
const LATEST_WEIGHT_IN_USUAL: f32 = 0.08;
/// A request takes at most this many times its owner's own work, with its socket, its log and its fold. The rest of the
/// server's time is not for requests, and would not move with them.
const MOST_OVERHEAD: f32 = 5.0;
/// The most seconds that a byte has been seen to take outside the server, which was in a tunnel.
const DEAREST_BYTE: f32 = 25e-9;
/// A machine with this much of a core idle has no program that takes whatever it can.
const LEISURE: f32 = 0.05;
/// A host that slows its machine down by more has made it smaller.
const MOST_SLOWED: f32 = 2.0;
/// A machine that is all but idle counts as having this part of its cores busy, since any host takes a moment to wake a core.
const LEAST_BUSY: f32 = 0.15;
/// How much of the stolen part comes from the last second, and what is left of a bad spell after one. Half is gone in two minutes.
const LATEST_WEIGHT_IN_STOLEN: f32 = 0.15;
const STOLEN_KEPT: f32 = 0.994;
/// A processor's speed is known after the first of these seconds, and is that of the second.
const SECONDS_FOR_SPEED: [usize; 2] = [8, 32];
const NEARLY_FULL: f32 = 0.85;
/// These say for what part of the time the busiest reactor is running or waiting for a core.
const IN_DEMAND: f32 = 0.3;
const LIMITING: f32 = 0.5;
const NEVER_RESTING: f32 = 0.9;
const MOSTLY_WAITING: f32 = 0.6;
/// A reactor that waits for a core so many times as long as it runs, on a machine that has little idle, is held up by other work.
/// That is a strain only once it has lasted for so many of sixteen seconds.
const CROWDED: f32 = 2.0;
const SECONDS_OF_A_CROWD: u32 = 10;
/// A server that is often late, and yet uses less than this, is not late for work of its own.
const STARVED_CORES: f32 = 0.25;
/// A pause makes a server late once.
const SECONDS_UNTIL_SHUNNED: u8 = 2;
const SECONDS_UNTIL_STARVED: u8 = 9;
const MOST_LATE_SECONDS: u8 = 15;

/// What a server and its machine have done in the last second or so, in cores.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    /// The cores that the server may run on.
    pub cores: f32,
    /// Tells those from any other cores of its machine.
    pub core_set: u64,
    /// What all of its threads have used.
    pub used: f32,
    /// What no program has used.
    pub idle: f32,
    /// What its busiest reactor has used.
    pub running: f32,
    /// How much that one has waited for a core.
    pub waiting: f32,
    /// The bytes a second that the machine's link can carry each way, or infinity if that is not known.
    pub link_speed: f32,
    /// Those that it has carried for all programs, in the busier direction.
    pub carried: f32,
    /// What the kernel and programs other than the cluster's have used.
    pub foreign: f32,
    /// The part of the time that its machine's programs wanted, which the host has given to others.
    pub stolen: f32,
    /// How many times a second one core could do a set piece of work.
    pub speed: Option<f32>,
}

impl Usage {
    /// That of a machine of one core with nothing to do.
    pub const IDLE: Self = Self {
        cores: 1.0,
        core_set: 0,
        used: 0.0,
        idle: 1.0,
        running: 0.0,
        waiting: 0.0,
        link_speed: f32::INFINITY,
        carried: 0.0,
        foreign: 0.0,
        stolen: 0.0,
        speed: None,
    };

    /// The same on a machine whose programs have had `busy` cores, and whose host has `stolen` more from them. Some kernels
    /// have `counted` a part of that as the programs' own.
    ///
    /// A host steals only from a core that has work. So that time would move with a database, and counts as part of its demand.
    /// Otherwise any machine that is idle would look larger than one that is at work.
    pub fn slowed(self, busy: f32, stolen: f32, counted: f32) -> Self {
        let slowness = ((busy + stolen) / (busy + counted).max(f32::EPSILON)).clamp(1.0, MOST_SLOWED);
        let [used, running, foreign] = [self.used, self.running, self.foreign].map(|it| it * slowness);
        let stolen = stolen / (stolen + busy.max(LEAST_BUSY * self.cores));
        Self { used, running, foreign, stolen, ..self }
    }
}

/// What is carried from one second to the next.
#[derive(Clone, Default)]
pub struct Assessor {
    supply: Option<f32>,
    usual_supply: Option<f32>,
    capacity: Option<f32>,
    others_traffic: Option<f32>,
    /// Other programs' time and the machine's bytes, in the seconds that had idle time. No program wanted all that it could get then.
    at_leisure: [Option<f32>; 2],
    /// A bit for each second, the latest lowest.
    nearly_full: u16,
    never_resting: u16,
    crowded_out: u8,
    /// The seconds in which it has been full, whatever has filled it.
    troubled: u16,
    late_seconds: u8,
    /// The stolen part of the last few seconds, and what is remembered of its peak.
    stolen: [f32; 2],
    /// That of each of the last seconds.
    stolen_each_second: [f32; 11],
    /// That of each of the last seconds, the latest last.
    speeds: VecDeque<f32>,
}

/// Takes one second's figure into an average, and returns that.
pub fn smooth(average: &mut Option<f32>, latest: f32) -> f32 {
    *average.insert(average.map_or(latest, |before| before + (latest - before) * LATEST_WEIGHT))
}

/// The middle one, or the mean of the two in the middle. It is 0 if there are none.
pub(super) fn median(values: impl Iterator<Item = f32>) -> f32 {
    let mut all = Vec::from_iter(values);
    all.sort_by(f32::total_cmp);
    all.get(all.len() / 2).map_or(0.0, |upper| (upper + all[(all.len() - 1) / 2]) / 2.0)
}

/// It is 0 if there are none.
pub(super) fn upper_quartile(values: impl Iterator<Item = f32>) -> f32 {
    let mut all = Vec::from_iter(values);
    all.sort_by(f32::total_cmp);
    all.get(all.len() * 3 / 4).copied().unwrap_or_default()
}

impl Assessor {
    /// The cores that a database uses for each core of its own work, if all databases' work was `worked`, with this `traffic`.
    /// That includes what the machine spends on their packets, which moves with them. A neighbour's time does not, so a byte
    /// is never taken to cost more than it did while the machine had time to spare.
    pub fn overhead(&mut self, usage: Usage, worked: f32, traffic: f32) -> f32 {
        let [foreign, carried] = &mut self.at_leisure;
        if usage.idle >= LEISURE {
            smooth(foreign, usage.foreign);
            smooth(carried, usage.carried);
        }
        let each_byte = |foreign: f32, carried: f32| foreign / carried.max(1.0);
        let known =
            foreign.zip(*carried).map_or(DEAREST_BYTE, |(foreign, carried)| each_byte(foreign, carried));
        let cost = each_byte(usage.foreign, usage.carried).min(known).min(DEAREST_BYTE);
        let on_packets = traffic.min(usage.carried) * cost;
        (usage.used.min(MOST_OVERHEAD * worked) + on_packets) / worked.max(f32::EPSILON)
    }

    /// Takes in a second in which the databases have had this `load` and `traffic`, and the threads were or were not often late.
    pub fn assess(&mut self, usage: Usage, load: f32, traffic: f32, was_late: bool) -> Headroom {
        let busy = usage.running + usage.waiting;
        let mut supply = load + usage.idle.min(usage.cores - usage.used).max(0.0);
        let mut capacity = if busy >= LIMITING { supply.min(load / busy.min(1.0)) } else { supply };
        if usage.waiting > usage.running {
            // As under a quota, where cores are idle and yet not to be had.
            supply = capacity;
        }
        let others = smooth(&mut self.others_traffic, (usage.carried - traffic).max(0.0));
        // Clients on the same machine, or behind another card, take nothing of the link.
        let bandwidth = (usage.link_speed - others + (traffic - usage.carried).max(0.0)).max(traffic);
        let fills_link = traffic.min(usage.carried) >= IN_DEMAND * usage.link_speed;
        if fills_link {
            [supply, capacity] = [supply, capacity].map(|cores| cores.min(load * bandwidth / traffic));
        }
        let is_in_demand = busy >= IN_DEMAND || load >= usage.cores / 2.0 || fills_link;
        let (is_nearly_full, never_rests) =
            (is_in_demand && load >= NEARLY_FULL * capacity, busy >= NEVER_RESTING);
        self.troubled = self.troubled << 1 | u16::from(is_nearly_full || never_rests);
        // A copy of a database crowds a small machine for some seconds, and each move is such a copy.
        let is_crowded = usage.waiting > CROWDED * usage.running && usage.idle < usage.cores / 4.0;
        let counts = !is_crowded || self.troubled.count_ones() >= SECONDS_OF_A_CROWD;
        self.nearly_full = self.nearly_full << 1 | u16::from(counts && is_nearly_full);
        self.never_resting = self.never_resting << 1 | u16::from(counts && never_rests);
        self.crowded_out = self.crowded_out << 1 | u8::from(usage.waiting >= MOSTLY_WAITING);
        // Even a starved server has a good second now and then.
        let change = if was_late && usage.used < STARVED_CORES { 1 } else { -1 };
        self.late_seconds = self.late_seconds.saturating_add_signed(change).min(MOST_LATE_SECONDS);

        let [lately, peak] = &mut self.stolen;
        *lately += (usage.stolen - *lately) * LATEST_WEIGHT_IN_STOLEN;
        *peak = lately.max(*peak * STOLEN_KEPT);
        self.stolen_each_second.rotate_right(1);
        self.stolen_each_second[0] = usage.stolen;
        self.speeds.extend(usage.speed);
        self.speeds.drain(..self.speeds.len().saturating_sub(SECONDS_FOR_SPEED[1]));

        let most = if self.late_seconds >= SECONDS_UNTIL_SHUNNED { load } else { f32::MAX };
        let usual = self.usual_supply.get_or_insert(supply);
        *usual += (supply - *usual) * LATEST_WEIGHT_IN_USUAL;
        Headroom {
            cores: usage.cores,
            usual_supply: *usual,
            bandwidth,
            supply: smooth(&mut self.supply, supply),
            capacity: smooth(&mut self.capacity, capacity),
            strain: self.strain(),
        }
        .at_most(most)
    }

    /// [`Usage::stolen`], as it has been for some ten seconds. It falls over minutes, since a machine that its databases have left
    /// has little to steal.
    pub fn stolen(&self) -> f32 {
        self.stolen[1]
    }

    /// The same in the typical one of the last eleven seconds. It knows nothing of a spell that was short, or is over.
    pub fn stolen_now(&self) -> f32 {
        median(self.stolen_each_second.into_iter())
    }

    /// [`Usage::speed`] in the better of the last seconds. In the others it may have shared a physical core with its own work.
    pub fn speed(&self) -> Option<f32> {
        (self.speeds.len() >= SECONDS_FOR_SPEED[0]).then(|| upper_quartile(self.speeds.iter().copied()))
    }

    /// Whether the last second gave no sign of strain.
    pub fn is_at_ease(&self) -> bool {
        self.troubled & 1 == 0 && self.late_seconds == 0
    }

    /// Whether a reactor has spent most of one of the last eight seconds waiting for a core.
    pub fn is_crowded_out(&self) -> bool {
        self.crowded_out != 0
    }

    /// A fold fills a small machine for a second or two, which is no reason to move anything.
    fn strain(&self) -> Strain {
        let of_last = |seconds: u32, bits: u16| (bits & ((1 << seconds) - 1)).count_ones();
        if self.late_seconds >= SECONDS_UNTIL_STARVED {
            Strain::Starved
        } else if of_last(3, self.never_resting) == 3 {
            Strain::Saturated
        } else if of_last(10, self.nearly_full) >= 7 && of_last(2, self.nearly_full) > 0 {
            Strain::Overloaded
        } else {
            Strain::Calm
        }
    }
}
