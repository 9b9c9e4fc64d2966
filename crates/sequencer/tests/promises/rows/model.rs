//! A model of Quayline's writes with exact ids, which drives the real sequencer. It has no processors and no pages to fetch.
//!
//! Times are in milliseconds. journal/spacing-of-ids.md has its figures.

use std::collections::VecDeque;
use std::fmt;

use fastrand::Rng;

use super::*;

/// A booking's row is among the keys of its first day, of which each day has so many.
const KEYS_OF_A_DAY: i64 = 1 << 24;
const TICK: usize = 10;
const FIRST_HEARTBEAT: usize = 200;
const LOSSES_BEFORE_ALONE: u8 = 4;

/// The machines and their load.
#[derive(Clone, Copy)]
pub struct Conditions {
    pub processes: usize,
    pub threads: usize,
    /// The processes are dealt out to so many machines.
    pub hosts: usize,
    pub relays: usize,
    pub resources: usize,
    /// Writes a second. Without it, every thread is always busy.
    pub rate: Option<f64>,
    /// The time from an answer to the next request, apart from freezes.
    pub step: fn(&mut Rng) -> f64,
    /// It is this many times longer on a host, by its number.
    pub slowness: fn(usize) -> f64,
    pub log_write: usize,
    /// The share of its time for which a host or a relay is frozen, by its number.
    pub frozen_share: [fn(usize) -> f64; 2],
    pub freeze: fn(&mut Rng) -> f64,
    /// All processes are frozen then.
    pub stop: [usize; 2],
    pub span: usize,
    pub seed: u64,
}

/// What has come of the second half of a run.
#[derive(Default)]
pub struct Figures {
    pub commits: usize,
    pub commits_a_second: usize,
    pub losses: usize,
    /// How long each write has taken since it was due, in rising order.
    latencies: Vec<usize>,
    /// For each booking of the busiest resource: how long it held its slots before it asked to commit, and how long that waited.
    busiest: Vec<[usize; 2]>,
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { commits, commits_a_second, losses, latencies, busiest } = self;
        let [own, ids] =
            [0, 1].map(|part| busiest.iter().map(|it| it[part]).sum::<usize>() / busiest.len().max(1));
        let [median, p99] = [50, 99].map(|it| latencies.get(latencies.len() * it / 100).unwrap_or(&0));
        write!(f, "{commits_a_second} commits a second, {losses} attempts lost for {commits}, ")?;
        write!(f, "median {median}, p99 {p99}, busiest rows held {own} + {ids} for earlier ids")
    }
}

pub fn log_normal(rng: &mut Rng, median: f64, sigma: f64) -> f64 {
    let normal = (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos();
    median * (sigma * normal).exp()
}

fn exponential(rng: &mut Rng, mean: f64) -> f64 {
    -mean * (1.0 - rng.f64()).ln()
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Begin,
    LockSlots,
    TakeId(PageNo),
    Commit,
}

struct Transaction {
    arrived: usize,
    steps: &'static [Step],
    slots: RangeInclusive<i64>,
    done: usize,
    /// How many of the relay, the process and the relay again are still to pass on its next request, and when the next can.
    hops: (usize, f64),
    hop_time: f64,
    losses: u8,
    rows: Rows,
    /// The version at which it has read its slots.
    read_at: Version,
    /// When it got its slots, when it got its last answer, and when it made its last request.
    times: [usize; 3],
}

impl Transaction {
    /// A booking, a payment, a cancellation or an edit.
    fn new(arrived: usize, popularity: &[f64], rng: &mut Rng) -> Self {
        use Step::*;
        let drawn = rng.f64() * popularity[popularity.len() - 1];
        let days = if rng.bool() { 30 } else { 358 };
        let first = popularity.partition_point(|sum| *sum < drawn) as i64 * 365 + rng.i64(0..days);
        let steps: &[_] = match rng.u8(..100) {
            0..52 => &[Begin, LockSlots, TakeId(ORDERS), Commit],
            52..66 => &[Begin, TakeId(ITEMS), Commit],
            66..78 => &[Begin, LockSlots, Commit],
            _ => &[Begin, Commit],
        };
        let (slots, hops) = (first..=first + rng.i64(0..7), (2, 0.0));
        let (done, hop_time, losses, rows, read_at, times) = Default::default();
        Self { arrived, steps, slots, done, hops, hop_time, losses, rows, read_at, times }
    }

    fn has_slots(&self) -> bool {
        self.steps.contains(&Step::LockSlots)
    }
}

/// A host or a relay.
struct Machine {
    share: f64,
    is_frozen: bool,
    next_change: f64,
}

struct Model {
    conditions: Conditions,
    rng: Rng,
    db: Database,
    now: usize,
    /// The hosts, and then the relays.
    machines: Vec<Machine>,
    admission: VecDeque<(Writer, u8)>,
    /// The last commit to each slot.
    written: HashMap<i64, Version>,
    last_key: i64,
    figures: Figures,
}

impl Model {
    fn freeze_and_thaw(&mut self, mean_freeze: f64) {
        for it in self.machines.iter_mut().filter(|it| it.share > 0.0 && it.next_change <= self.now as f64) {
            it.is_frozen = !it.is_frozen;
            it.next_change += match it.is_frozen {
                true => (self.conditions.freeze)(&mut self.rng),
                false => exponential(&mut self.rng, mean_freeze * (1.0 - it.share) / it.share),
            };
        }
    }

    /// Whether a process is frozen, and whether its relay is.
    fn are_frozen(&self, process: usize) -> [bool; 2] {
        let Conditions { hosts, relays, stop: [from, to], .. } = self.conditions;
        let relay = hosts + process / 4 % relays;
        [
            self.machines[process % hosts].is_frozen || (from..to).contains(&self.now),
            self.machines[relay].is_frozen,
        ]
    }

    fn ask(&mut self, writer: Writer, it: &mut Transaction) {
        it.times[2] = self.now;
        match it.steps[it.done] {
            Step::Begin => {
                self.db.outcomes.insert(writer, Waiting);
                self.admission.push_back((writer, it.losses));
            }
            Step::LockSlots => {
                let keys = it.slots.start() * KEYS_OF_A_DAY..=(it.slots.end() + 1) * KEYS_OF_A_DAY - 1;
                self.db.lock(writer, keys, LockMode::Exclusive);
            }
            Step::TakeId(table) => _ = self.db.allocation(writer, table, AllocationKind::InOrder, Some(1)),
            Step::Commit => {
                self.last_key += 1;
                let (table, day) = if it.has_slots() { (COUNTS, *it.slots.start()) } else { (EVENTS, 0) };
                it.rows.changes.push(change(table, Action::Insert, day * KEYS_OF_A_DAY + self.last_key, 0));
                self.db.commit(writer, std::mem::take(&mut it.rows));
            }
        }
    }

    /// Whether a commit's slots were still as it had read them. The sequencer is not shown those reads.
    fn note_commit(&mut self, it: &Transaction) -> bool {
        let is_stale = |slot| self.written.get(&slot).is_some_and(|version| *version > it.read_at);
        if it.has_slots() {
            if it.slots.clone().any(is_stale) {
                return false;
            }
            let head = self.db.sequencer.validator().head();
            self.written.extend(it.slots.clone().map(|slot| (slot, head)));
        }
        self.figures.commits += 1;
        self.figures.latencies.push(self.now - it.arrived + self.conditions.log_write * 3 / 2);
        if it.steps.len() == 4 && *it.slots.start() < 30 {
            self.figures.busiest.push([it.times[2] - it.times[0], self.now - it.times[2]]);
        }
        true
    }

    /// Moves a transaction on by a millisecond, and says whether it has committed.
    fn advance(&mut self, writer: Writer, it: &mut Transaction) -> bool {
        if it.hops.0 > 0 {
            let frozen = self.are_frozen(id(writer).link as usize);
            while it.hops.0 > 0 && it.hops.1 <= self.now as f64 && !frozen[it.hops.0 % 2] {
                it.hops = (it.hops.0 - 1, it.hops.1.max(self.now as f64 - 1.0) + it.hop_time);
            }
            if it.hops.0 > 0 {
                let silence = self.now - it.times[1];
                if it.done > 0
                    && silence >= FIRST_HEARTBEAT
                    && silence.is_multiple_of(100)
                    && frozen == [false; 2]
                {
                    self.db.sequencer.note_heartbeat(id(writer), self.db.now);
                }
                return false;
            }
            self.ask(writer, it);
        }
        match (self.db.outcome(writer), it.steps[it.done]) {
            (Waiting, _) => return false,
            (Committed, _) if self.note_commit(it) => return true,
            (Committed | Lost, _) => {
                self.figures.losses += 1;
                (it.done, it.losses, it.rows) = (0, it.losses + 1, Rows::default());
            }
            (outcome, step) => {
                match (outcome, step) {
                    (After(max_rowid), Step::TakeId(table)) => it.rows = insert(table, max_rowid),
                    (_, Step::LockSlots) => (it.read_at, it.times[0]) = (self.db.saved(), self.now),
                    _ => {}
                }
                it.done += 1;
            }
        }
        it.hop_time = (self.conditions.step)(&mut self.rng) / 3.0
            * (self.conditions.slowness)(id(writer).link as usize % self.conditions.hosts);
        (it.hops, it.times[1]) = ((3, self.now as f64 + it.hop_time), self.now);
        false
    }

    fn admit(&mut self) {
        while !self.db.sequencer.is_full()
            && let Some((writer, losses)) = self.admission.pop_front()
        {
            let alone = losses >= LOSSES_BEFORE_ALONE;
            self.db.ask(writer, Request::Begin(WriterHints { losses, alone, ..WriterHints::default() }));
        }
    }
}

pub fn run(conditions: Conditions) -> Figures {
    let Conditions { processes, threads, relays, resources, rate, log_write, span, .. } = conditions;
    let popularity = Vec::from_iter((1..=resources).scan(0.0, |sum, rank| {
        *sum += (rank as f64).powf(-0.9);
        Some(*sum)
    }));
    let mut rng = Rng::with_seed(conditions.seed);
    let mean_freeze = (0..10_000).map(|_| (conditions.freeze)(&mut rng)).sum::<f64>() / 10_000.0;
    let [of_process, of_relay] = conditions.frozen_share;
    let shares = (0..conditions.hosts).map(of_process).chain((0..relays).map(of_relay));
    let machines = shares.map(|share| Machine { share, is_frozen: share > 0.0, next_change: 0.0 }).collect();
    let db = Database { checks_invariants: false, ..Database::with(1..=1) };
    let (admission, written, figures) = Default::default();
    let last_key = *KEYS.end();
    let mut model = Model { conditions, rng, db, now: 0, machines, admission, written, last_key, figures };
    // Each thread's connection, which is new for each transaction, and the writes that are due in each process.
    let mut slots: Vec<(Writer, Option<Transaction>)> = (0..processes * threads)
        .map(|it| ((((it / processes) << 16) | (it % processes)) as Writer, None))
        .collect();
    let (mut due, mut next_arrival, mut writing) = (vec![VecDeque::new(); processes], 0.0, Vec::new());
    for now in 0..span {
        (model.now, model.db.now) = (now, model.db.now + STEP);
        model.freeze_and_thaw(mean_freeze);
        while let Some(rate) = rate.filter(|_| next_arrival <= now as f64) {
            due[model.rng.usize(..processes)].push_back(now);
            next_arrival += exponential(&mut model.rng, 1000.0 / rate);
        }
        model.admit();
        for (writer, transaction) in &mut slots {
            if transaction.is_none() {
                let arrived = due[id(*writer).link as usize].pop_front().or(rate.is_none().then_some(now));
                *transaction = arrived.map(|then| Transaction::new(then, &popularity, &mut model.rng));
            }
            if transaction.take_if(|it| model.advance(*writer, it)).is_some() {
                *writer += (threads << 16) as Writer;
            }
        }
        if now % log_write == 0 {
            // What has come during one write waits for the next.
            let next = std::mem::replace(&mut model.db.log, writing);
            model.db.flush();
            writing = next;
        }
        if now % TICK == 0 {
            model.db.sequencer.tick(model.db.now);
        }
        model.db.poll();
        if now == span / 2 {
            model.figures = Figures::default();
        }
    }
    model.figures.latencies.sort_unstable();
    Figures { commits_a_second: model.figures.commits * 2000 / span, ..model.figures }
}
