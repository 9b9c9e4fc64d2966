//! One writer that takes long holds up only those who need what it has, and for no longer than slow ones have needed.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn take_id(db: &mut Database, writer: Writer) -> Outcome {
    db.allocation(writer, ORDERS, AllocationKind::InOrder, None)
}

fn pause(db: &mut Database, writer: Writer, time: Duration) {
    db.silent.insert(writer);
    db.pass(time);
    db.silent.remove(&writer);
}

fn lose(db: &mut Database, writer: Writer) {
    assert_eq!(db.commit(writer, insert(ORDERS, 1000)), Lost);
}

/// Whether a writer that takes an id and falls silent is waited for beyond the usual lease.
fn is_lease_lengthened(db: &mut Database) -> bool {
    for writer in [8, 9] {
        db.begin(writer, false);
        take_id(db, writer);
    }
    pause(db, 8, 2 * LEASE);
    let is_waiting = db.outcome(9) == Waiting;
    db.roll_back(8);
    db.roll_back(9);
    is_waiting
}

#[test]
fn those_who_wait_for_a_predicate_lock_do_not_keep_the_writers_of_other_rows_from_a_permit() {
    let mut db = Database::with(1..=100);
    db.lock(1, 1..=1, LockMode::Exclusive);
    assert_eq!(db.predicate_lock(1, &db.increment(1)), PredicateLocked);
    (2..100).for_each(|writer| assert_eq!(db.lock(writer, 1..=1, LockMode::Exclusive), Waiting));
    db.lock(100, 8..=8, LockMode::Exclusive);
    db.pass(SECOND);
    assert_eq!(db.outcome(100), Granted);
    assert_eq!(db.commit(100, db.increment(8)), Committed);
    assert_eq!(db.commit(1, db.increment(1)), Committed);
}

#[test]
fn short_pauses_do_not_keep_a_long_lease_alive() {
    let mut db = Database::with(1..=1);
    take_id(&mut db, 1);
    pause(&mut db, 1, SECOND);
    lose(&mut db, 1);
    assert!(is_lease_lengthened(&mut db));
    let keys = vec![Need { lock: Some(LockMode::Exclusive.into()), ..need(ORDERS, 1..=1) }];
    let needs = Needs { keys, ..Needs::default() };
    db.pass(40 * SECOND);
    db.begin(1, false);
    db.acquire(1, &needs);
    pause(&mut db, 1, LEASE + 5 * STEP);
    lose(&mut db, 1);
    db.pass(40 * SECOND);
    assert!(!is_lease_lengthened(&mut db));
}

#[test]
fn a_pause_is_not_blamed_for_the_loss_of_a_later_transaction() {
    let mut db = Database::with(1..=1);
    take_id(&mut db, 1);
    pause(&mut db, 1, SECOND);
    db.roll_back(1);
    db.ask(1, Request::Begin(WriterHints { tentative: true, ..WriterHints::default() }));
    lose(&mut db, 1);
    assert!(!is_lease_lengthened(&mut db));
}

#[test]
fn a_deadlock_is_seen_though_one_in_it_has_lost_its_ids_and_taken_others() {
    let take_one =
        |db: &mut Database, writer| db.allocation(writer, ORDERS, AllocationKind::InOrder, Some(1));
    let mut db = Database::with(1..=4);
    assert_eq!([1, 2].map(|writer| take_one(&mut db, writer)), [After(0), After(1)]);
    // Nobody takes the first id, so the holder of the second loses that.
    db.roll_back(1);
    db.pass(10 * STEP);
    assert_eq!(take_one(&mut db, 2), Lost);
    assert_eq!([3, 4].map(|writer| take_one(&mut db, writer)), [After(0), After(1)]);
    db.lock(4, 1..=1, LockMode::Exclusive);
    db.roll_back(3);
    db.commit(4, insert(ORDERS, 1));
    assert_eq!(take_one(&mut db, 2), After(0));
    assert_eq!(db.lock(2, 1..=1, LockMode::Exclusive), Granted);
}

#[test]
fn a_live_writer_gets_through_however_slow_and_a_frozen_one_is_not_waited_for() {
    let mut db = Database::with(1..=2);
    let attempts = (1..10).find(|_| {
        [1, 2].into_iter().for_each(|writer| _ = (db.begin(writer, false), take_id(&mut db, writer)));
        pause(&mut db, 1, 20 * SECOND);
        let is_waited_for = db.outcome(2) == Waiting;
        db.roll_back(2);
        lose(&mut db, 1);
        is_waited_for
    });
    assert_eq!(attempts, Some(4));

    assert_eq!([1, 2].map(|writer| take_id(&mut db, writer)), [After(0), Waiting]);
    db.frozen.insert(1);
    pause(&mut db, 1, SECOND);
    assert_eq!(db.outcome(2), After(0));
}

#[test]
fn a_predicate_lock_outlasts_its_holders_earlier_commit() {
    let mut db = Database::with(1..=1);
    assert_eq!(db.commit(1, db.increment(1)), Committed);
    assert_eq!(db.predicate_lock(1, &db.increment(2)), PredicateLocked);
    db.flush();
    assert_eq!(db.commit(2, db.increment(2)), Waiting);
}
