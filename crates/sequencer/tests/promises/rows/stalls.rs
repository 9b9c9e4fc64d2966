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

/// Whether a silent holder of the next id is waited for, while ten have finished behind it. They all commit in the end.
fn is_awaited_by_crowd(db: &mut Database, holder: Writer, losses: u8, time: Duration) -> bool {
    let take_one =
        |db: &mut Database, writer| db.allocation(writer, ORDERS, AllocationKind::InOrder, Some(1));
    let first = db.rows(ORDERS).len() as i64;
    db.retry(holder, losses);
    assert_eq!(take_one(db, holder), After(first));
    for writer in 1..=10 {
        assert_eq!(take_one(db, writer), After(first + i64::from(writer)));
        assert_eq!(db.commit(writer, insert(ORDERS, first + i64::from(writer))), Waiting);
    }
    db.silent.insert(holder);
    let is_passed = (0..time.as_millis()).any(|_| {
        db.pass(STEP);
        let is_vacant = take_one(db, 11) == After(first);
        if !is_vacant {
            db.roll_back(11);
        }
        is_vacant
    });
    db.silent.remove(&holder);
    assert_eq!(db.commit(if is_passed { 11 } else { holder }, insert(ORDERS, first)), Committed);
    if is_passed {
        lose(db, holder);
    }
    assert!((1..=10).all(|writer| db.outcome(writer) == Committed));
    db.flush();
    !is_passed
}

#[test]
fn a_crowd_soon_passes_a_frozen_holder_of_ids_but_a_slow_one_still_gets_through() {
    let mut db = Database::with_wide_window(1..=11);
    // The table is known to have slow writers, and the database is busy.
    for _ in 0..2 {
        take_id(&mut db, 1);
        pause(&mut db, 1, SECOND);
        lose(&mut db, 1);
    }
    for _ in 0..1024 {
        assert_eq!(db.commit(0, db.increment(1)), Committed);
        db.flush();
    }
    db.frozen.extend(20..30);
    assert!(is_awaited_by_crowd(&mut db, 20, 1, 4 * LEASE), "a retry was passed");
    assert!(is_awaited_by_crowd(&mut db, 30, 0, 8 * LEASE), "a live one was passed");
    // On new connections, and until their first heartbeats.
    let awaited = [21, 22, 23, 24].map(|holder| is_awaited_by_crowd(&mut db, holder, 0, 4 * LEASE));
    assert_eq!(awaited, [false, false, false, true]);
    assert!((25..29).all(|holder| !is_awaited_by_crowd(&mut db, holder, 0, 8 * LEASE)));
}

#[test]
fn a_frozen_holder_of_a_busy_row_is_passed_sooner_while_the_lines_are_long() {
    for (writers, outcome) in [(20, Waiting), (200, Granted)] {
        let mut db = Database::with(1..=1);
        for _ in 0..1024 {
            db.begin(0, false);
            assert_eq!(db.commit(0, db.increment(8)), Committed);
            db.flush();
        }
        // A slow writer of the same table has lengthened its lease.
        for writer in [1001, 1002] {
            db.begin(writer, false);
            db.lock(writer, 8..=8, LockMode::Exclusive);
            pause(&mut db, writer, SECOND);
            lose(&mut db, writer);
        }
        for writer in 1..=writers {
            db.begin(writer, false);
            db.lock(writer, 1..=1, LockMode::Exclusive);
        }
        db.frozen.insert(1);
        pause(&mut db, 1, 3 * LEASE);
        assert_eq!(db.outcome(2), outcome);
    }
}

#[test]
fn beside_a_backlog_even_retries_are_passed_but_a_slow_writer_still_gets_through() {
    let mut db = Database::with_wide_window(1..=11);
    for _ in 0..2 {
        take_id(&mut db, 1);
        pause(&mut db, 1, SECOND);
        lose(&mut db, 1);
    }
    for _ in 0..1024 {
        assert_eq!(db.commit(0, db.increment(1)), Committed);
        db.flush();
    }
    for writer in 40..50 {
        db.begin(writer, false);
        db.lock(writer, 2..=2, LockMode::Exclusive);
    }
    db.pass(LEASE / 2);
    for holder in [20, 21] {
        assert_eq!(db.commit(holder, db.increment(1)), Committed);
        db.flush();
    }
    let awaited = [0, 1, 2, 3].map(|losses| is_awaited_by_crowd(&mut db, 20, losses, 3 * LEASE));
    assert_eq!(awaited, [false, false, false, true]);
    // Each attempt comes on a new connection of a process whose other thread keeps committing.
    let attempts = (1..20).find(|connection| {
        assert_eq!(db.commit(21, db.increment(1)), Committed);
        db.flush();
        is_awaited_by_crowd(&mut db, 21 | connection << 16, 0, 8 * LEASE)
    });
    assert!(attempts.is_some_and(|it| (5..=8).contains(&it)), "{attempts:?}");
}
