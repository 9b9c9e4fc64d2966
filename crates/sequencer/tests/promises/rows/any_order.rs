//! Requests of every kind in any order, as no honest client would send them.

use pagefold_protocol::protection::{Protection, TreeSet};
use pagefold_protocol::rows::AllocationKind::{Certain, InOrder};
use pagefold_protocol::rows::LockMode::{Exclusive, Shared, Speculative};

use super::*;

const TABLES: [PageNo; 3] = [COUNTS, ORDERS, ITEMS];

fn some_needs(rng: &mut fastrand::Rng) -> Needs {
    let mut needs = Needs::default();
    for _ in 0..rng.usize(1..3) {
        let (table, key) = (TABLES[rng.usize(..3)], rng.i64(1..4));
        if table == COUNTS || rng.bool() {
            let lock = rng.choice([Shared, Speculative, Exclusive]).map(Into::into);
            needs.keys.push(Need { lock, ..need(table, key..=key + rng.i64(0..2)) });
        } else {
            let (count, kind) = (rng.bool().then_some(1), if rng.u8(..4) == 0 { Certain } else { InOrder });
            needs.ids.push(IdRequest { counter: Counter { table, sequence: None }, count, kind });
        }
    }
    needs
}

fn take_a_step(db: &mut Database, writer: Writer, rng: &mut fastrand::Rng) {
    let (table, class) = (TABLES[rng.usize(..3)], TABLES[rng.usize(..2)]);
    match rng.u8(..26) {
        0..3 => {
            let hints = WriterHints { losses: rng.u8(..4), alone: rng.u8(..8) == 0, tentative: false };
            db.ask(writer, Request::Begin(hints));
        }
        3..11 => _ = db.acquire(writer, &some_needs(rng)),
        11..14 => _ = db.ask(writer, db.request_for(page_want(table), class)),
        14..16 => _ = db.ask(writer, db.request_for(Want::Admission, class)),
        16 => _ = db.ask(writer, db.request_for(Want::Protection, class)),
        17 if rng.u8(..3) == 0 => _ = db.lock_database(writer),
        18 => _ = db.predicate_lock(writer, &db.increment(rng.i64(1..4))),
        19..22 if table == COUNTS => _ = db.commit(writer, db.increment(rng.i64(1..4))),
        19..22 => _ = db.commit(writer, insert(table, db.rows(table).len() as i64)),
        22 => _ = db.commit_pages(writer, 1),
        23 => db.roll_back(writer),
        24 => db.flush(),
        _ => db.pass(STEP * rng.u32(..30)),
    }
}

fn take_a_step_among_large_transactions(db: &mut Database, writer: Writer, rng: &mut fastrand::Rng) {
    let mut trees = TreeSet::default();
    (0..2).for_each(|_| trees.add(TABLES[rng.usize(..3)], rng.bool()));
    match rng.u8(..24) {
        0..4 => {
            if rng.u8(..3) == 0 {
                trees.add(PageNo::FIRST, true);
            }
            let (snapshot, is_large) = (db.saved(), rng.bool());
            let wanted = Protection { trees, snapshot, is_large, ceiling: u32::MAX, ..Protection::default() };
            db.ask(writer, Request::Protect(wanted.into()));
        }
        4 => _ = db.ask(writer, Request::LockFor(trees.written)),
        5 => _ = db.change_schema(writer),
        _ => take_a_step(db, writer, rng),
    }
}

#[test]
fn the_invariants_hold_and_all_is_given_back_once_everyone_falls_silent() {
    check_runs_of(take_a_step);
}

#[test]
fn so_it_is_among_large_transactions_and_changes_of_the_schema() {
    check_runs_of(take_a_step_among_large_transactions);
}

fn check_runs_of(take_a_step: fn(&mut Database, Writer, &mut fastrand::Rng)) {
    for seed in 0..2000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut db, writers) = (Database::with(1..=1), rng.u32(2..9));
        for _ in 0..rng.usize(5..150) {
            let writer = rng.u32(1..=writers);
            match db.outcomes.get(&writer) {
                Some(Waiting) if rng.u8(..20) == 0 => {
                    db.sequencer.give_up(id(writer), db.now);
                    db.poll();
                }
                Some(Waiting) => {}
                Some(Committed) => {
                    db.flush();
                    take_a_step(&mut db, writer, &mut rng);
                }
                _ => take_a_step(&mut db, writer, &mut rng),
            }
        }
        let has_drained = (0..2000).any(|_| {
            db.flush();
            db.now += 2 * LEASE;
            db.sequencer.tick(db.now);
            db.poll();
            db.sequencer.is_idle()
        });
        assert!(has_drained, "with seed {seed}, somebody waits for ever");
    }
}
