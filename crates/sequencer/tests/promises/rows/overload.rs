//! A model of a busy database with exact ids, whose applications' machines keep freezing. journal/ids-in-overload.md explains it.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;

use super::*;

const PROCESSES: usize = 200;
/// How many of a process's transactions are under way at most. The others wait in it.
const AT_ONCE: usize = 8;
const RESOURCES: usize = 600;
const DAYS: i64 = 400;

fn knob(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// All times are in milliseconds.
struct Load {
    seed: u64,
    /// Transactions a second.
    rate: usize,
    /// Those that are due at the start.
    backlog: usize,
    /// How many of the processes are frozen half of the time.
    freezing: usize,
    log_write: usize,
    span: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Begin,
    LockSlots(i64, i64),
    TakeId(PageNo),
    Commit,
}

struct Transaction {
    came: usize,
    process: usize,
    steps: Vec<Step>,
    done: usize,
    /// When its next request arrives, unless it waits for an answer.
    due: Option<usize>,
    began: usize,
    losses: u8,
    max_rowid: Option<(PageNo, i64)>,
}

/// Quayline's four writes.
fn steps(rng: &mut Rng, popularity: &[f64]) -> Vec<Step> {
    let drawn = rng.f64() * popularity[RESOURCES - 1];
    let days = if rng.bool() { 30 } else { 358 };
    let first = popularity.partition_point(|it| *it < drawn) as i64 * DAYS + rng.i64(0..days);
    let slots = Step::LockSlots(first, first + rng.i64(0..7));
    match rng.u8(..100) {
        0..52 => vec![Step::Begin, slots, Step::TakeId(ORDERS), Step::Commit],
        52..66 => vec![Step::Begin, Step::TakeId(ITEMS), Step::Commit],
        66..78 => vec![Step::Begin, slots, Step::Commit],
        _ => vec![Step::Begin, Step::Commit],
    }
}

fn run(load: &Load) {
    let mut rng = Rng::with_seed(load.seed);
    let popularity = Vec::from_iter((1..=RESOURCES).scan(0.0, |sum, rank| {
        *sum += (rank as f64).powf(-0.9);
        Some(*sum)
    }));
    let mut db = Database::with(1..=0);
    let (mut frozen, mut next_change) = ([false; PROCESSES], [0; PROCESSES]);
    let mut backlogs = vec![VecDeque::from(vec![0; load.backlog / PROCESSES]); PROCESSES];
    let (mut under_way, mut admission) = ([0; PROCESSES], VecDeque::new());
    let (mut transactions, mut last) = (BTreeMap::<Writer, Transaction>::new(), 0);
    let (mut writing, mut sequenced) = ((Vec::<Effects>::new(), Vec::new()), Vec::new());
    let (mut took, mut losses) = (Vec::new(), 0);
    let (long, unknown, stall) = (knob("LONG", 0), knob("UNKNOWN", 0), knob("STALL", 0));
    let mut stat = [0usize; 8];
    let mut seconds = vec![0; load.span / 2000 + 1];
    for now in 0..load.span {
        db.now += STEP;
        for process in 0..PROCESSES {
            if process < load.freezing && now >= next_change[process] {
                (frozen[process], next_change[process]) = (!frozen[process], now + if rng.usize(..100) < long { rng.usize(300..1500) } else { rng.usize(50..=300) });
            }
            if rng.usize(..1000 * PROCESSES) < load.rate {
                backlogs[process].push_back(now);
            }
            if under_way[process] < AT_ONCE && let Some(came) = backlogs[process].pop_front() {
                (under_way[process], last) = (under_way[process] + 1, last + 1);
                let (steps, due) = (steps(&mut rng, &popularity), Some(now));
                let new = Transaction { came, process, steps, done: 0, due, began: now, losses: 0, max_rowid: None };
                transactions.insert(last * 256 + process as Writer, new);
            }
        }
        while !db.sequencer.is_full() && let Some(writer) = admission.pop_front() {
            let it: &mut Transaction = transactions.get_mut(&writer).unwrap();
            it.began = now;
            db.retry(writer, it.losses);
        }
        transactions.retain(|&writer, it| {
            if it.due.is_some() && !frozen[it.process] && it.done > 0 && now > it.began + 100 && (now + it.process) % 100 == 0 {
                db.sequencer.note_heartbeat(id(writer), db.now);
            }
            if it.due.take_if(|due| *due <= now && !frozen[it.process]).is_some() {
                match it.steps[it.done] {
                    Step::Begin => {
                        db.outcomes.insert(writer, Waiting);
                        admission.push_back(writer)
                    }
                    Step::LockSlots(first, last) => _ = db.lock(writer, first..=last, LockMode::Exclusive),
                    Step::TakeId(table) => _ = db.allocation(writer, table, AllocationKind::InOrder, Some(1).filter(|_| rng.usize(..1000) >= unknown)),
                    Step::Commit => {
                        let key = i64::from(writer) + 100;
                        let other = || Rows { changes: vec![change(EVENTS, Action::Insert, key, 0)], ..Rows::default() };
                        _ = db.commit(writer, it.max_rowid.map_or_else(other, |(table, max)| insert(table, max)))
                    }
                }
            }
            if it.due.is_some() {
                stat[4] += usize::from(it.done > 0);
                return true;
            }
            match (db.outcome(writer), it.steps[it.done]) {
                (Waiting, step) => {
                    stat[match step { Step::Begin => 0, Step::LockSlots(..) => 1, Step::TakeId(_) => 2, Step::Commit => 3 }] += 1;
                    return true
                }
                (Committed, _) => {
                    sequenced.push((it.came, it.process));
                    return false;
                }
                (Lost, _) => (it.done, it.losses, it.max_rowid, losses) = (0, it.losses + 1, None, losses + 1),
                (After(max), Step::TakeId(table)) => (it.done, it.max_rowid) = (it.done + 1, Some((table, max))),
                _ => it.done += 1,
            }
            it.due = Some(now + rng.usize(8..=13));
            true
        });
        if now % load.log_write == 0 && !(4000..4000 + stall).contains(&now) {
            for effects in std::mem::take(&mut writing.0) {
                db.past.append(&effects);
                db.sequencer.saved(effects.version, db.now);
            }
            for (came, process) in writing.1 {
                under_way[process] -= 1;
                seconds[now / 2000] += 1;
                took.push((now - came, process, now));
            }
            writing = (std::mem::take(&mut db.log), std::mem::take(&mut sequenced));
        }
        if now % 10 == 0 {
            db.sequencer.tick(db.now);
        }
        if now % 1000 == 999 && knob("V", 0) > 0 { println!("{now} {:?} {}", db.sequencer.gauges(), db.sequencer.dbg()); }
        db.poll();
    }
    let total = took.len();
    let mut sound: Vec<_> = took.iter().filter(|it| it.1 >= load.freezing && it.2 > load.span / 2).map(|it| it.0).collect();
    sound.sort();
    let late = took.iter().filter(|it| it.2 > load.span / 2).count();
    println!("MODEL {}/s late {}/s p50 {} p99 {} lost {:.2}% | admit,lock,id,commit,run {:?} | {:?}", total * 1000 / load.span, late * 2000 / load.span,
        sound[sound.len() / 2], sound[sound.len() * 99 / 100], 100.0 * losses as f64 / total as f64, stat[..5].iter().map(|it| it / load.span).collect::<Vec<_>>(), seconds.iter().map(|it| it / 2).collect::<Vec<_>>());
}

#[test]
fn model() {
    run(&Load { seed: knob("SEED", 1) as u64, rate: knob("RATE", 800), backlog: knob("BACKLOG", 0), freezing: knob("FROZEN", 40), log_write: knob("LOG", 25), span: knob("SPAN", 16000) });
}
