//! A model of Quayline's writes with exact ids, from machines that keep freezing. journal/ids-in-overload.md has its figures.
//!
//! Times are in milliseconds.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;

use super::*;

const PROCESSES: usize = 200;
/// So many of them are frozen half of the time.
const FREEZING: usize = 80;
/// Each always has this many transactions under way.
const AT_ONCE: usize = 8;
const RESOURCES: usize = 600;
const LOG_WRITE: usize = 25;

#[derive(Clone, Copy)]
enum Step {
    Begin,
    LockSlots(i64, i64),
    TakeId(PageNo),
    Commit,
}

struct Transaction {
    process: usize,
    steps: Vec<Step>,
    done: usize,
    /// When its next request arrives, unless it waits for an answer.
    due: Option<usize>,
    losses: u8,
    rows: Rows,
}

impl Transaction {
    /// A booking, a payment, a cancellation or an edit.
    fn new(writer: Writer, process: usize, popularity: &[f64], rng: &mut Rng) -> Self {
        let drawn = rng.f64() * popularity[RESOURCES - 1];
        let days = if rng.bool() { 30 } else { 358 };
        let first = popularity.partition_point(|sum| *sum < drawn) as i64 * 365 + rng.i64(0..days);
        let slots = Step::LockSlots(first, first + rng.i64(0..7));
        let steps = match rng.u8(..100) {
            0..52 => vec![Step::Begin, slots, Step::TakeId(ORDERS), Step::Commit],
            52..66 => vec![Step::Begin, Step::TakeId(ITEMS), Step::Commit],
            66..78 => vec![Step::Begin, slots, Step::Commit],
            _ => vec![Step::Begin, Step::Commit],
        };
        let rows =
            Rows { changes: vec![change(EVENTS, Action::Insert, writer.into(), 0)], ..Rows::default() };
        Self { process, steps, done: 0, due: Some(0), losses: 0, rows }
    }

    fn ask(&self, writer: Writer, db: &mut Database, admission: &mut VecDeque<(Writer, u8)>) {
        match self.steps[self.done] {
            Step::Begin => {
                db.outcomes.insert(writer, Waiting);
                admission.push_back((writer, self.losses));
            }
            Step::LockSlots(first, last) => _ = db.lock(writer, first..=last, LockMode::Exclusive),
            Step::TakeId(table) => _ = db.allocation(writer, table, AllocationKind::InOrder, Some(1)),
            Step::Commit => _ = db.commit(writer, self.rows.clone()),
        }
    }

    fn take_answer(&mut self, outcome: Outcome) {
        if let (After(max_rowid), Step::TakeId(table)) = (outcome, self.steps[self.done]) {
            self.rows = insert(table, max_rowid);
        }
        (self.done, self.losses) =
            if outcome == Lost { (0, self.losses + 1) } else { (self.done + 1, self.losses) };
    }
}

/// When each commit was made, and how many attempts were lost.
fn run(span: usize) -> (Vec<usize>, usize) {
    let popularity = Vec::from_iter((1..=RESOURCES).scan(0.0, |sum, rank| {
        *sum += (rank as f64).powf(-0.9);
        Some(*sum)
    }));
    let (mut rng, mut db) =
        (Rng::with_seed(1), Database { checks_invariants: false, ..Database::with(1..=1) });
    let (mut is_frozen, mut next_change) = ([false; PROCESSES], [0; FREEZING]);
    let (mut idle, mut writers) = (Vec::from_iter(0..PROCESSES).repeat(AT_ONCE), 1..);
    let (mut transactions, mut admission, mut writing) = (BTreeMap::new(), VecDeque::new(), Vec::new());
    let (mut commits, mut losses) = (Vec::new(), 0);
    for now in 0..span {
        db.now += STEP;
        for (is_frozen, next) in is_frozen.iter_mut().zip(&mut next_change).filter(|(_, next)| **next == now)
        {
            (*is_frozen, *next) = (!*is_frozen, now + rng.usize(50..=300));
        }
        for (process, writer) in idle.drain(..).zip(&mut writers) {
            transactions.insert(writer, Transaction::new(writer, process, &popularity, &mut rng));
        }
        while !db.sequencer.is_full()
            && let Some((writer, losses)) = admission.pop_front()
        {
            db.retry(writer, losses);
        }
        transactions.retain(|&writer, it| {
            if it.due.take_if(|due| *due <= now && !is_frozen[it.process]).is_some() {
                it.ask(writer, &mut db, &mut admission);
            }
            match it.due.map_or_else(|| db.outcome(writer), |_| Waiting) {
                Waiting => {}
                Committed => {
                    commits.push(now);
                    idle.push(it.process);
                    return false;
                }
                outcome => {
                    losses += usize::from(outcome == Lost);
                    it.take_answer(outcome);
                    it.due = Some(now + rng.usize(8..=13));
                }
            }
            true
        });
        if now % LOG_WRITE == 0 {
            // What has come during one write waits for the next.
            let next = std::mem::replace(&mut db.log, writing);
            db.flush();
            writing = next;
        }
        if now % 10 == 0 {
            db.sequencer.tick(db.now);
        }
        db.poll();
    }
    (commits, losses)
}

/// It makes about 1,200 commits a second, and made about 350 while long waits shortened the line.
#[test]
fn a_line_of_ids_does_not_collapse_under_a_backlog() {
    let (commits, losses) = run(10_000);
    let rate = commits.iter().filter(|then| **then >= 5000).count() / 5;
    println!("{rate} commits a second, and {losses} attempts lost for {} commits", commits.len());
    assert!(rate > 700 && losses < commits.len() / 20);
}
