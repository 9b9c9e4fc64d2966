//! Random writers of every kind. They stall, roll back and give up, and the log is slow.

use fastrand::Rng;

use super::*;

const STEPS_OF_TRAFFIC: u32 = 1000;
/// Once no more transactions begin, every wait must end well within this.
const STEPS_TO_DRAIN: u32 = 100_000;

#[test]
fn nobody_waits_for_ever_no_predicate_lock_is_broken_and_no_exact_id_is_skipped() {
    simulate(false, |_, _| {});
}

#[test]
fn the_same_holds_among_writers_that_take_the_lock_and_none_of_those_loses() {
    simulate(true, |_, _| {});
}

#[test]
fn the_same_holds_when_the_scheduler_answers_at_random() {
    simulate(true, |db, seed| db.sequencer.schedule_at_random(seed));
}

#[test]
fn the_same_holds_beside_writers_that_lock_whole_trees() {
    simulate(true, |db, _| super::tree_locks::lose_often(db));
}

fn simulate(has_lockers: bool, prepare: fn(&mut Database, u64)) {
    let seeds = std::env::var("FUZZ_SCALE").map_or(1, |text| text.parse().unwrap()) * 1000;
    let (mut commits, mut predicate_locks) = (0, 0);
    for seed in 0..seeds {
        let mut rng = Rng::with_seed(seed);
        let clients = (0..rng.usize(2..24)).map(|_| None).collect();
        let mut run = Run {
            seed,
            rng,
            has_lockers,
            db: Database::with(0..=0),
            clients,
            increments: 0,
            predicate_locks: 0,
        };
        run.db.roll_back(0);
        prepare(&mut run.db, seed);
        (0..STEPS_OF_TRAFFIC).for_each(|_| run.step(true));
        let is_drained = (0..STEPS_TO_DRAIN).any(|_| {
            run.step(false);
            run.clients.iter().all(Option::is_none) && run.db.sequencer.is_idle()
        });
        assert!(is_drained, "seed {seed}: some wait for ever: {:?}", run.clients);

        // A writer that has begun again is no longer waiting for its last commit to be durable.
        run.db.flush();
        let Run { db, increments, .. } = &run;
        assert_eq!(db.rows(COUNTS).iter().map(|(_, count)| count).sum::<i64>(), *increments, "seed {seed}");
        for table in [ORDERS, ITEMS] {
            assert!(db.rows(table).iter().zip(1..).all(|((id, _), place)| *id == place), "seed {seed}");
        }
        commits += db.saved().0;
        predicate_locks += run.predicate_locks;
    }
    assert!(
        commits > 5000 && predicate_locks > 1000,
        "{commits} commits and {predicate_locks} predicate locks test too little"
    );
}

struct Run {
    seed: u64,
    rng: Rng,
    has_lockers: bool,
    db: Database,
    clients: Vec<Option<Transaction>>,
    /// How many have committed.
    increments: i64,
    /// How many have been kept.
    predicate_locks: u64,
}

#[derive(Debug)]
struct Transaction {
    /// The request that it has made last.
    asked: Step,
    /// Those that it has yet to make, last first.
    steps: Vec<Step>,
    rows: Rows,
    is_predicate_locked: bool,
    stalled_for: u32,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Begin,
    /// Adds one to a count, perhaps under a lock on it and the one after.
    Increment(i64, Option<LockMode>),
    Insert(PageNo, AllocationKind, Option<u32>),
    AdvisoryLock(PageNo),
    PredicateLock,
    Commit,
    CommitPages(i64),
}

impl Run {
    fn step(&mut self, is_traffic: bool) {
        for writer in 0..self.clients.len() {
            let transaction = match self.clients[writer].take() {
                Some(transaction) => self.act(writer as Writer, transaction, is_traffic),
                None => (is_traffic && self.rng.u8(..4) == 0).then(|| self.begin(writer as Writer)),
            };
            self.clients[writer] = transaction;
        }
        if self.rng.u8(..3) == 0 {
            self.db.flush();
        }
        self.db.pass(STEP);
    }

    fn begin(&mut self, writer: Writer) -> Transaction {
        let rng = &mut self.rng;
        let (kind, mut steps) = (rng.u8(..100), Vec::new());
        let mut keys: Vec<_> = KEYS.collect();
        let mut tables = [ORDERS, ITEMS, EVENTS];
        rng.shuffle(&mut keys);
        rng.shuffle(&mut tables);
        for key in &keys[..rng.usize(..3)] {
            let modes = [None, Some(LockMode::Shared), Some(LockMode::Exclusive), Some(LockMode::Exclusive)];
            steps.push(Step::Increment(*key, rng.choice(modes).unwrap()));
        }
        for table in &tables[..rng.usize(usize::from(steps.is_empty())..3)] {
            steps.push(match *table {
                EVENTS => Step::Insert(EVENTS, AllocationKind::Loose, Some(1)),
                table if kind < 30 || rng.u8(..10) == 0 => {
                    Step::Insert(table, AllocationKind::Certain, Some(1))
                }
                table => Step::Insert(
                    table,
                    AllocationKind::InOrder,
                    rng.choice([None, Some(1), Some(1), Some(1), Some(2)]).unwrap(),
                ),
            });
        }
        rng.shuffle(&mut steps);
        match kind {
            ..25 => steps.extend([Step::PredicateLock, Step::Commit]),
            25..30 => steps.extend([Step::PredicateLock, Step::AdvisoryLock(COUNTS), Step::Commit]),
            30..35 => steps.extend([Step::AdvisoryLock(COUNTS), Step::Commit]),
            35..45 => {
                steps = vec![
                    Step::AdvisoryLock(tables[0]),
                    Step::AdvisoryLock(COUNTS),
                    Step::CommitPages(keys[0]),
                ]
            }
            _ => steps.push(Step::Commit),
        }
        if self.has_lockers && rng.u8(..8) == 0 {
            self.db.lock_database(writer);
            let steps = vec![Step::CommitPages(keys[0]), Step::AdvisoryLock(COUNTS)];
            return Transaction {
                asked: Step::Begin,
                steps,
                rows: Rows::default(),
                is_predicate_locked: false,
                stalled_for: 0,
            };
        }
        steps.reverse();
        self.db.begin(writer, rng.u8(..200) == 0);
        Transaction {
            asked: Step::Begin,
            steps,
            rows: Rows::default(),
            is_predicate_locked: false,
            stalled_for: 0,
        }
    }

    /// Returns the transaction unless it is over. Only traffic has a timeout: afterwards, the scheduler
    /// alone must end every wait.
    fn act(&mut self, writer: Writer, mut it: Transaction, is_traffic: bool) -> Option<Transaction> {
        let db = &mut self.db;
        it.stalled_for = it.stalled_for.saturating_sub(1);
        if it.stalled_for > 0 || self.rng.bool() {
            return Some(it);
        }
        db.silent.remove(&writer);
        let fate = if is_traffic { self.rng.u16(..300) } else { u16::MAX };
        match (db.outcome(writer), it.asked) {
            (Waiting, _) => {
                assert!(!it.is_predicate_locked, "seed {}: {it:?} waits", self.seed);
                if fate == 0 {
                    db.sequencer.give_up(id(writer), db.now);
                    db.poll();
                }
                return Some(it);
            }
            (Lost, _) => {
                assert!(!it.is_predicate_locked, "seed {}: {it:?} has lost", self.seed);
                return None;
            }
            (Committed, asked) => {
                self.increments +=
                    it.rows.ranges.len() as i64 + i64::from(matches!(asked, Step::CommitPages(_)));
                self.predicate_locks += u64::from(it.is_predicate_locked);
                return None;
            }
            _ if fate < 5 => {
                db.roll_back(writer);
                return None;
            }
            _ if fate == 5 => {
                db.silent.insert(writer);
                return Some(Transaction { stalled_for: self.rng.u32(..120), ..it });
            }
            (PredicateLocked | Locked, _) => it.is_predicate_locked = true,
            (_, Step::Increment(key, _)) => it.rows = both(it.rows, db.increment(key)),
            (After(max_rowid), Step::Insert(EVENTS, ..)) => {
                it.rows = both(it.rows, insert_loose(EVENTS, max_rowid))
            }
            (After(max_rowid), Step::Insert(table, ..)) => it.rows = both(it.rows, insert(table, max_rowid)),
            // With no rowid allocation, it takes the id that SQLite would.
            (_, Step::Insert(table, ..)) => {
                it.rows = both(it.rows, insert(table, db.rows(table).last().map_or(0, |(id, _)| *id)))
            }
            _ => {}
        }
        it.asked = it.steps.pop().expect("the last step ends it");
        match it.asked {
            Step::Increment(key, Some(mode)) => db.lock(writer, key..=key + 1, mode),
            Step::Begin | Step::Increment(..) => db.acquire(writer, &Needs::default()),
            Step::Insert(table, kind, count) => db.allocation(writer, table, kind, count),
            Step::AdvisoryLock(page) => db.advisory_lock(writer, page),
            Step::PredicateLock => db.predicate_lock(writer, &it.rows),
            Step::Commit => db.commit(writer, it.rows.clone()),
            Step::CommitPages(key) => db.commit_pages(writer, key),
        };
        Some(it)
    }
}
