//! Where conflicts are real, writers queue, and one that fails or is slow costs the others little.

use pagefold_protocol::protection::{Protection, TreeSet};
use pagefold_protocol::rows::AllocationKind::InOrder;
use pagefold_protocol::rows::LockMode::Exclusive;

use super::*;

/// Some writers begin and take an id each, in turn. Returns the id before the first.
fn line_up(db: &mut Database, writers: RangeInclusive<Writer>) -> i64 {
    let before = db.rows(ORDERS).len() as i64;
    for (writer, max_rowid) in writers.zip(before..) {
        assert_eq!(db.begin(writer, false), Granted);
        assert_eq!(db.allocation(writer, ORDERS, InOrder, Some(1)), After(max_rowid));
    }
    before
}

/// Commits an order and one more of the first count.
fn order_and_count(db: &mut Database, writer: Writer, max_rowid: i64) {
    assert_eq!(db.commit(writer, both(insert(ORDERS, max_rowid), db.increment(1))), Committed);
    db.flush();
}

#[test]
fn holders_of_ids_that_often_want_one_row_get_it_in_the_order_of_their_ids() {
    let mut db = Database::with(1..=3);
    line_up(&mut db, 1..=3);
    assert_eq!([1, 2, 3].map(|writer| db.lock(writer, 1..=1, Exclusive)), [Granted, Waiting, Waiting]);
    (1..=3).for_each(|writer| order_and_count(&mut db, writer, i64::from(writer) - 1));

    let before = line_up(&mut db, 1..=3);
    assert_eq!([3, 2, 1].map(|writer| db.lock(writer, 1..=1, Exclusive)), [Waiting, Waiting, Granted]);
    for (writer, max_rowid) in (1..=3).zip(before..) {
        assert_eq!(db.outcome(writer), Granted);
        order_and_count(&mut db, writer, max_rowid);
    }
}

#[test]
fn nobody_counts_on_a_writer_that_keeps_giving_its_id_back() {
    let mut db = Database::with(1..=3);
    line_up(&mut db, 1..=2);
    assert_eq!(db.commit(2, insert(ORDERS, 1)), Waiting);
    for _ in 0..20 {
        db.roll_back(1);
        db.allocation(1, ORDERS, InOrder, Some(1));
        db.pass(STEP);
    }
    assert_ne!(db.outcome(2), Waiting);
    db.roll_back(1);
    assert_eq!([1, 2].map(|writer| db.allocation(writer, ORDERS, InOrder, Some(1))), [After(0), Waiting]);
    db.roll_back(1);
    assert_eq!(db.outcome(2), After(0));
}

#[test]
fn nobody_counts_on_a_newcomer_while_the_counts_of_others_prove_wrong() {
    let mut db = Database::with(1..=4);
    for (writer, max_rowid) in [(1, 0), (2, 1)] {
        assert_eq!(db.allocation(writer, ORDERS, InOrder, Some(5)), After(max_rowid));
        assert_eq!(db.commit(writer, insert(ORDERS, max_rowid)), Committed);
        db.flush();
    }
    assert_eq!([3, 4].map(|writer| db.allocation(writer, ORDERS, InOrder, Some(1))), [After(2), Waiting]);
    for max_rowid in 2..100 {
        db.roll_back(4);
        db.allocation(3, ORDERS, InOrder, None);
        assert_eq!(db.commit(3, insert(ORDERS, max_rowid)), Committed);
        db.flush();
    }
    line_up(&mut db, 1..=2);
}

#[test]
fn a_slow_insert_gets_through_on_new_connections_and_delays_no_other_table() {
    let mut db = Database::with(1..=1);
    let is_through = (10..14).any(|slow| {
        let before = line_up(&mut db, slow..=slow);
        db.silent.insert(slow);
        db.allocation(1, ORDERS, InOrder, None);
        db.pass(20 * LEASE);
        let items = db.rows(ITEMS).len() as i64;
        assert_eq!(db.allocation(2, ITEMS, InOrder, Some(1)), After(items));
        assert_eq!(db.commit(2, insert(ITEMS, items)), Committed);
        // The quick writer takes the id once it is free.
        if db.commit(1, insert(ORDERS, before + 1)) == Lost {
            assert_eq!(db.allocation(1, ORDERS, InOrder, Some(1)), After(before));
            assert_eq!(db.commit(1, insert(ORDERS, before)), Committed);
        }
        let outcome = db.commit(slow, insert(ORDERS, before));
        db.flush();
        outcome == Committed
    });
    assert!(is_through);
}

#[test]
fn writers_of_a_class_that_thrashes_wait_in_order_and_hold_up_no_other_class() {
    let mut db = Database::with(1..=1);
    let stale = db.increment(1);
    assert_eq!(db.commit(1, stale.clone()), Committed);
    db.flush();
    (0..500).for_each(|_| assert_eq!(db.commit(1, stale.clone()), Lost));

    let outcomes = [1, 2, 3, 4, 5, 6].map(|writer| {
        db.begin(writer, false);
        db.lock(writer, writer.into()..=writer.into(), Exclusive)
    });
    assert_eq!(outcomes, [Granted, Granted, Granted, Granted, Waiting, Waiting]);
    db.begin(7, false);
    assert_eq!(db.acquire(7, &Needs { keys: vec![need(ITEMS, 1..=1)], ..Needs::default() }), Granted);
    db.roll_back(1);
    assert_eq!([5, 6].map(|writer| db.outcome(writer)), [Granted, Waiting]);
}

#[test]
fn one_that_has_waited_long_for_a_row_goes_ahead_of_newcomers_in_its_next_line() {
    let mut db = Database::with(1..=4);
    assert_eq!([1, 2].map(|writer| db.lock(writer, 1..=1, LockMode::Exclusive)), [Granted, Waiting]);
    db.pass(Duration::from_secs(1));
    assert_eq!([3, 4].map(|writer| db.lock(writer, 2..=2, LockMode::Exclusive)), [Granted, Waiting]);
    db.roll_back(1);
    assert_eq!(db.lock(2, 2..=2, LockMode::Exclusive), Waiting);
    db.roll_back(3);
    assert_eq!([2, 4].map(|writer| db.outcome(writer)), [Granted, Waiting]);
}

#[test]
fn a_line_for_ids_stays_as_long_however_long_its_holders_have_waited_for_a_row() {
    for wait in [STEP, Duration::from_secs(1)] {
        let mut db = Database::with_wide_window(1..=34);
        let take_id =
            |db: &mut Database, writer| db.allocation(writer, ORDERS, AllocationKind::InOrder, Some(1));
        (1..=4).for_each(|writer| _ = db.lock(writer, 1..=1, LockMode::Exclusive));
        db.pass(wait);
        db.roll_back(1);
        assert_eq!([take_id(&mut db, 2), db.commit(2, insert(ORDERS, 0))], [After(0), Committed]);
        db.flush();
        assert_eq!((5..=34).filter(|writer| take_id(&mut db, *writer) != Waiting).count(), 30);
    }
}

#[test]
fn batches_take_turns_with_each_other_and_with_the_small_writers_of_their_table() {
    let mut db = Database::with(1..=3);
    let protect = |db: &mut Database, writer| {
        let trees = TreeSet { used: [COUNTS.0].into(), written: [COUNTS.0].into() };
        let wanted = Protection { trees, snapshot: db.saved(), ceiling: u32::MAX, ..Protection::default() };
        db.ask(writer, Request::Protect(wanted.into()))
    };
    assert_eq!([1, 2].map(|batch| protect(&mut db, batch)), [Granted, Waiting]);
    for (batch, next) in [(1, 2), (2, 1), (1, 2)] {
        assert_eq!(db.lock(3, 1..=1, Exclusive), Waiting);
        db.pass(200 * STEP);
        assert_eq!(db.commit(batch, db.increment(2)), Committed);
        db.flush();
        assert_eq!((db.outcome(3), protect(&mut db, batch)), (Granted, Waiting));
        for _ in 0..3 {
            db.pass(25 * STEP);
            assert_eq!([db.lock(3, 1..=1, Exclusive), db.commit(3, db.increment(1))], [Granted, Committed]);
            db.flush();
        }
        db.pass(30 * STEP);
        assert_eq!([next, batch].map(|it| db.outcome(it)), [Granted, Waiting]);
    }
}
