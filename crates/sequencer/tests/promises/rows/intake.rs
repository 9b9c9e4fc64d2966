//! When a database takes in no more writers.

use std::collections::VecDeque;

use super::*;

/// So many writers have begun, after enough commits for each to get a permit.
fn with_permits(count: Writer) -> Database {
    let mut db = Database::with(1..=1);
    for _ in 0..150 {
        assert_eq!(db.lock(0, 1..=1, LockMode::Exclusive), Granted);
        assert_eq!(db.commit(0, db.increment(1)), Committed);
        db.flush();
    }
    (1..=count).for_each(|writer| assert_eq!(db.begin(writer, false), Granted));
    db
}

/// So many writers hold a row each and want one more, and the first two have committed.
fn line_of(length: Writer) -> Database {
    let mut db = with_permits(length);
    for (writer, own) in (1..=length).zip(100..) {
        assert_eq!(db.lock(writer, own..=own, LockMode::Exclusive), Granted);
    }
    queue(db, length)
}

fn queue(mut db: Database, length: Writer) -> Database {
    (1..=length).for_each(|writer| _ = db.lock(writer, 1..=1, LockMode::Exclusive));
    db.now += STEP;
    commit(&mut db, 1);
    commit(&mut db, 2);
    db.pass(STEP);
    db
}

fn commit(db: &mut Database, writer: Writer) {
    assert_eq!(db.commit(writer, insert(ORDERS, i64::from(writer) - 1)), Committed);
    db.flush();
}

#[test]
fn a_long_line_keeps_newcomers_out_until_it_has_moved_on() {
    let mut db = line_of(300);
    let fullness = Vec::from_iter((3..=60).map(|writer| {
        commit(&mut db, writer);
        db.sequencer.is_full()
    }));
    assert_eq!(fullness, Vec::from_iter((3..=60).map(|gone| 300 - gone >= 256)));
}

#[test]
fn a_line_that_stands_keeps_nobody_out_unless_it_waits_for_the_log() {
    let mut db = line_of(300);
    assert_eq!(db.commit(3, insert(ORDERS, 2)), Committed);
    db.now += Duration::from_secs(1);
    db.pass(STEP);
    assert!(db.sequencer.is_full());
    db.flush();
    db.pass(STEP);
    assert!(!db.sequencer.is_full());
}

#[test]
fn a_vacancy_in_a_line_of_ids_lets_newcomers_in() {
    let mut db = line_of(300);
    for writer in [401, 402] {
        db.allocation(writer, ITEMS, AllocationKind::InOrder, Some(1));
    }
    db.roll_back(401);
    assert!(db.sequencer.is_full());
    db.pass(STEP);
    assert!(!db.sequencer.is_full());
    // The room is gone with the vacancy. Otherwise each that a straggler leaves would raise the limit.
    db.allocation(403, ITEMS, AllocationKind::InOrder, Some(1));
    db.pass(STEP);
    assert!(db.sequencer.is_full());
}

#[test]
fn some_who_wait_for_a_row_and_hold_nothing_keep_nobody_out() {
    let is_full = |length| queue(with_permits(length), length).sequencer.is_full();
    assert_eq!([380, 390].map(is_full), [false, true]);
}

#[test]
fn commits_that_wait_for_earlier_ids_keep_nobody_out() {
    let mut db = Database { checks_invariants: false, ..Database::with(1..=1) };
    let (mut writers, mut asking, mut slow) = (1.., VecDeque::new(), VecDeque::new());
    // One comes in each millisecond, and every twentieth takes 400 of them.
    for now in 0..6000 {
        if let Some(writer) = (!db.sequencer.is_full()).then(|| writers.next()).flatten() {
            db.begin(writer, false);
            db.allocation(writer, ORDERS, AllocationKind::InOrder, Some(1));
            asking.push_back(writer);
        }
        while let Some((writer, After(max_rowid))) = asking.front().map(|it| (*it, db.outcome(*it))) {
            asking.pop_front();
            match writer % 20 == 0 {
                true => slow.push_back((now + 400, writer, max_rowid)),
                false => _ = db.commit(writer, insert(ORDERS, max_rowid)),
            }
        }
        if let Some((_, writer, max_rowid)) = slow.pop_front_if(|(due, ..)| *due <= now) {
            db.commit(writer, insert(ORDERS, max_rowid));
        }
        db.flush();
        db.outcomes.retain(|_, outcome| *outcome != Committed);
        db.pass(STEP);
    }
    let holders = db.sequencer.gauges().allocation_holders;
    assert!(holders > 350, "{holders}");
}
