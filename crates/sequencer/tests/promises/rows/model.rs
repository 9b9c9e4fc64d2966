//! A model of Quayline's writes with exact ids, with a slow log, from machines that keep freezing. Times are in milliseconds.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;

use super::*;

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

#[derive(Clone, Copy)]
enum Step {
    Begin,
    LockSlots,
    TakeId(PageNo),
    Commit,
}

struct Transaction {
    process: usize,
    steps: Vec<Step>,
    slots: RangeInclusive<i64>,
    /// The durable version when it read its slots.
    read_at: Option<Version>,
    done: usize,
    offered: usize,
    due: Option<usize>,
    losses: u8,
    rows: Rows,
}

impl Transaction {
    fn new(writer: Writer, process: usize, popularity: &[f64], now: usize, rng: &mut Rng) -> Self {
        let drawn = rng.f64() * popularity[popularity.len() - 1];
        let days = if rng.bool() { 30 } else { 358 };
        let first = popularity.partition_point(|sum| *sum < drawn) as i64 * 365 + rng.i64(0..days);
        let steps = match rng.u8(..100) {
            0..52 => vec![Step::Begin, Step::LockSlots, Step::TakeId(ORDERS), Step::Commit],
            52..66 => vec![Step::Begin, Step::TakeId(ITEMS), Step::Commit],
            66..78 => vec![Step::Begin, Step::LockSlots, Step::Commit],
            _ => vec![Step::Begin, Step::Commit],
        };
        let rows =
            Rows { changes: vec![change(EVENTS, Action::Insert, writer.into(), 0)], ..Rows::default() };
        let slots = first..=first + rng.i64(0..7);
        Self { process, steps, slots, read_at: None, done: 0, offered: now, due: Some(0), losses: 0, rows }
    }
}

#[test]
#[ignore]
fn model() {
    let (span, log, offered) = (setting("SPAN", 20) * 1000, setting("LOG", 50), setting("OFFERED", 0));
    let (machines, freezing) = (100, setting("FREEZING", 20));
    let popularity = Vec::from_iter((1..=setting("RESOURCES", 2000)).scan(0.0, |sum, rank| {
        *sum += (rank as f64).powf(-0.9);
        Some(*sum)
    }));
    let mut rng = Rng::with_seed(setting("SEED", 1) as u64);
    let mut db = Database { checks_invariants: false, ..Database::with(1..=1) };
    let (mut is_frozen, mut next_change) = (vec![false; machines], vec![0; freezing]);
    let (mut writers, stall) = (1.., 5000..5000 + setting("STALL", 0));
    let (mut transactions, mut admission) = (BTreeMap::<Writer, Transaction>::new(), VecDeque::new());
    let mut flights = VecDeque::<(usize, Vec<Effects>)>::new();
    let (mut commits, mut losses, mut written) = (Vec::new(), 0, HashMap::new());
    for now in 0..span {
        db.now += STEP;
        for (is_frozen, next) in is_frozen.iter_mut().zip(&mut next_change).filter(|(_, next)| **next == now) {
            (*is_frozen, *next) = (!*is_frozen, now + rng.usize(50..=300));
        }
        let arrivals = match offered {
            0 => 1600 - transactions.len(),
            _ => (0..10).filter(|_| rng.usize(..10_000) < offered * now.min(2000) / 2000).count(),
        };
        for writer in writers.by_ref().take(arrivals) {
            let process = rng.usize(..machines);
            transactions.insert(writer, Transaction::new(writer, process, &popularity, now, &mut rng));
        }
        while !db.sequencer.is_full() && let Some((writer, losses)) = admission.pop_front() {
            db.retry(writer, losses);
        }
        transactions.retain(|&writer, it| {
            if it.due.take_if(|due| *due <= now && !is_frozen[it.process]).is_some() {
                let is_stale = it.read_at.is_some_and(|at| it.slots.clone().any(|slot| written.get(&slot) > Some(&at)));
                match it.steps[it.done] {
                    Step::Begin => {
                        db.outcomes.insert(writer, Waiting);
                        it.read_at = None;
                        admission.push_back((writer, it.losses));
                    }
                    Step::LockSlots => _ = db.lock(writer, it.slots.clone(), LockMode::Exclusive),
                    _ if is_stale => {
                        db.sequencer.end(id(writer), Some(COUNTS), db.now);
                        db.outcomes.insert(writer, Lost);
                    }
                    Step::TakeId(table) => _ = db.allocation(writer, table, AllocationKind::InOrder, Some(1)),
                    Step::Commit => _ = db.commit(writer, it.rows.clone()),
                }
            }
            match it.due.map_or_else(|| db.outcome(writer), |_| Waiting) {
                Waiting => {}
                Committed => {
                    commits.push((now, now - it.offered, it.process >= freezing));
                    if it.read_at.is_some() {
                        written.extend(it.slots.clone().map(|slot| (slot, db.sequencer.validator().head())));
                    }
                    return false;
                }
                outcome => {
                    losses += usize::from(outcome == Lost);
                    match (outcome, it.steps[it.done]) {
                        (After(max_rowid), Step::TakeId(table)) => it.rows = insert(table, max_rowid),
                        (Granted, Step::LockSlots) => it.read_at = Some(db.saved()),
                        _ => {}
                    }
                    (it.done, it.losses) = if outcome == Lost { (0, it.losses + 1) } else { (it.done + 1, it.losses) };
                    it.due = Some(now + rng.usize(8..=13));
                }
            }
            true
        });
        while let Some((_, effects)) = flights.pop_front_if(|(end, _)| *end <= now && !stall.contains(&now)) {
            let waiting = std::mem::replace(&mut db.log, effects);
            db.flush();
            db.log.splice(..0, waiting);
        }
        if !db.log.is_empty() && flights.len() < if db.is_awaited { 3 } else { 1 } {
            flights.push_back((now + rng.usize(log / 2..=log * 3 / 2), std::mem::take(&mut db.log)));
            db.is_awaited = false;
        }
        if now % 10 == 0 {
            db.sequencer.tick(db.now);
        }
        db.poll();
    }
    let slow = |second| commits.iter().filter(|it| it.0 / 1000 == second && it.2 && it.1 > 400).count() > 100;
    let normal = (0..span / 1000).rfind(|second| slow(*second)).map_or(0, |it| it + 1);
    let late = Vec::from_iter(commits.iter().filter(|it| it.0 >= span / 2));
    let mut times = Vec::from_iter(late.iter().filter(|it| it.2).map(|it| it.1));
    times.sort();
    let (p50, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
    let lost = 100.0 * losses as f64 / commits.len() as f64;
    println!("RESULT {}/s p50 {p50} p99 {p99} lost {lost:.1}% left {} normal from {normal} s", late.len() * 2000 / span, transactions.len());
}
