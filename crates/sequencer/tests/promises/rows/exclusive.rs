//! The exclusive lock on the database, and how writers wait for it.

use pagefold_sequencer::RESERVATION_TIMEOUT;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Writer 1 has the lock.
fn locked() -> Database {
    let mut db = Database::with(0..=0);
    db.roll_back(0);
    assert_eq!(db.lock_database(1), Locked);
    db
}

#[test]
fn nobody_commits_before_the_holder_however_long_it_takes() {
    let mut db = locked();
    assert_eq!([db.commit(2, db.increment(2)), db.commit_pages(3, 3), db.begin(4, true)], [Waiting; 3]);
    db.pass(400 * SECOND);
    assert_eq!([2, 3, 4].map(|writer| db.outcome(writer)), [Waiting; 3]);
    assert_eq!(
        [db.commit_pages(1, 1), {
            db.flush();
            db.outcome(2)
        }],
        [Committed; 2]
    );
}

#[test]
fn the_lock_is_real_after_the_allowance_for_being_alone_has_run_out() {
    let mut db = Database::with(0..=0);
    db.roll_back(0);
    assert_eq!([db.begin(1, true), db.begin(2, false)], [Granted, Waiting]);
    db.pass(301 * SECOND);
    assert_eq!(db.outcome(2), Granted);
    db.roll_back(2);
    assert_eq!([db.lock_database(3), db.commit(4, db.increment(1))], [Locked, Waiting]);
}

#[test]
fn a_holder_that_falls_silent_or_goes_away_loses_it() {
    let mut db = locked();
    db.silent.insert(1);
    assert_eq!([2, 3].map(|writer| db.lock_database(writer)), [Waiting; 2]);
    db.pass(RESERVATION_TIMEOUT);
    assert_eq!(db.outcome(2), Waiting);
    db.pass(2 * STEP);
    assert_eq!([db.outcome(2), db.outcome(3)], [Locked, Waiting]);
    db.silent.insert(2);
    db.sequencer.disconnect(id(2).link, db.now);
    db.pass(RESERVATION_TIMEOUT / 2);
    assert_eq!(db.outcome(3), Waiting);
    db.pass(2 * STEP);
    assert_eq!(db.outcome(3), Locked);
}

#[test]
fn a_holders_successor_goes_first_if_it_asks_soon() {
    for is_prompt in [true, false] {
        let mut db = locked();
        assert_eq!([db.lock_database(2), db.commit_pages(3, 3)], [Waiting; 2]);
        db.sequencer.pass_lock(id(1), id(4), db.now);
        db.poll();
        assert!(!db.sequencer.has_reservations());
        assert_eq!([db.outcome(2), db.outcome(3)], [Waiting; 2]);
        if is_prompt {
            let position = Position { snapshot: db.saved(), reads: PageSet::new(), ceiling: 0, losses: 0 };
            assert_eq!(db.ask(4, Request::Lock(Some(position))), Locked);
            db.roll_back(4);
        } else {
            db.silent.insert(4);
            db.pass(SECOND);
        }
        db.flush();
        assert_eq!([db.outcome(2), db.outcome(3)], [Locked, Committed]);
    }
}

#[test]
fn only_the_holder_has_a_successor_and_one_that_is_in_line_keeps_its_place() {
    let mut db = locked();
    assert_eq!([2, 3].map(|writer| db.lock_database(writer)), [Waiting; 2]);
    db.sequencer.pass_lock(id(2), id(4), db.now);
    assert_eq!(db.lock_database(4), Waiting);
    db.sequencer.pass_lock(id(1), id(3), db.now);
    db.poll();
    assert_eq!([2, 3, 4].map(|writer| db.outcome(writer)), [Locked, Waiting, Waiting]);
}

#[test]
fn waiters_that_have_fallen_silent_are_passed_over() {
    let mut db = locked();
    assert_eq!([2, 3, 4].map(|writer| db.lock_database(writer)), [Waiting; 3]);
    db.silent.extend([1, 2, 3]);
    db.frozen.extend([1, 2, 3]);
    db.pass(RESERVATION_TIMEOUT + 2 * STEP);
    assert_eq!([2, 3, 4].map(|writer| db.outcome(writer)), [PassedOver, PassedOver, Locked]);
}

#[test]
fn a_holder_whose_link_breaks_keeps_the_lock_only_if_it_comes_back_soon() {
    let mut db = locked();
    assert_eq!([db.lock_database(2), db.lock_database(3)], [Waiting; 2]);
    db.silent.extend([1, 2]);
    db.sequencer.disconnect(id(1).link, db.now);
    db.pass(SECOND);
    // Its commit has overtaken its claim.
    assert_eq!(db.commit_pages(4, 1), Waiting);
    db.sequencer.transfer_reservation(id(1), id(4), &db.past, db.now);
    db.flush();
    assert_eq!(db.outcome(4), Committed);
    db.flush();
    assert_eq!([db.outcome(2), db.outcome(3)], [Locked, Waiting]);
    db.sequencer.disconnect(id(2).link, db.now);
    db.pass(2 * SECOND);
    assert_eq!(db.outcome(3), Locked);
}

#[test]
fn a_pause_of_the_owner_is_not_taken_for_the_holders_silence() {
    let mut db = locked();
    db.pass(STEP);
    db.now += 2 * RESERVATION_TIMEOUT;
    db.sequencer.tick(db.now);
    assert!(db.sequencer.has_reservation(id(1)));
}

#[test]
fn a_holder_whose_busy_handler_gives_up_on_a_slow_owner_still_commits() {
    let mut db = locked();
    let proposal = Proposal { rows: db.increment(1), ..db.past.propose(db.saved(), &[], &[]) };
    db.outcomes.insert(1, Waiting);
    db.sequencer.submit(id(1), Request::Commit(proposal.into(), ()), 1, &db.past, db.now);
    db.sequencer.give_up(id(1), db.now);
    db.poll();
    assert_eq!(db.outcome(1), Committed);
}

#[test]
fn lockers_and_optimistic_writers_are_served_in_the_order_in_which_they_came() {
    let mut db = locked();
    assert_eq!(
        [db.lock_database(2), db.begin(3, false), db.lock_database(4), db.begin(5, false)],
        [Waiting; 4]
    );
    for (leaving, next, outcome) in [(1, 2, Locked), (2, 3, Granted), (3, 4, Locked), (4, 5, Granted)] {
        assert!((next..=5).all(|writer| db.outcome(writer) == Waiting));
        assert_eq!(db.commit(leaving, db.increment(1)), Committed);
        db.flush();
        assert_eq!(db.outcome(next), outcome);
    }
}

#[test]
fn a_commit_that_has_waited_goes_before_a_locker_that_has_waited_longer() {
    let mut db = locked();
    assert_eq!(db.lock_database(2), Waiting);
    db.pass(10 * SECOND);
    assert_eq!(db.commit(3, db.increment(1)), Waiting);
    db.roll_back(1);
    db.pass(STEP);
    assert_eq!([db.outcome(3), db.outcome(2)], [Committed, Waiting]);
    db.flush();
    assert_eq!(db.outcome(2), Locked);
}

#[test]
fn the_lock_waits_for_predicate_locks_and_predicate_locks_are_refused_beside_it() {
    let mut db = Database::with(1..=1);
    let rows = db.increment(1);
    assert_eq!([db.predicate_lock(1, &rows), db.lock_database(2)], [PredicateLocked, Waiting]);
    db.pass(10 * SECOND);
    assert_eq!([db.outcome(2), db.commit(1, rows)], [Waiting, Committed]);
    db.flush();
    assert_eq!([db.outcome(2), db.predicate_lock(3, &db.increment(2))], [Locked, Lost]);
}

#[test]
fn a_writer_in_a_long_line_for_the_lock_gets_its_predicate_lock_when_its_turn_comes() {
    for asks in [true, false] {
        let mut db = locked();
        assert_eq!([db.begin(2, false), db.lock_database(3)], [Waiting; 2]);
        db.pass(10 * SECOND);
        db.roll_back(1);
        db.pass(STEP);
        assert_eq!([db.outcome(2), db.outcome(3)], [Granted, Waiting]);
        if asks {
            assert_eq!(db.predicate_lock(2, &db.increment(1)), PredicateLocked);
            db.roll_back(2);
        }
        db.pass(SECOND / 5);
        assert_eq!(db.outcome(3), Locked);
    }
}

#[test]
fn a_running_transaction_gets_the_lock_unless_what_it_has_read_has_changed() {
    let mut db = locked();
    let snapshot = db.saved();
    let reader_of = |page: PageNo, ceiling| {
        Request::Lock(Some(Position { snapshot, reads: [1, page.0].into(), ceiling, losses: 0 }))
    };
    for (writer, page, ceiling) in [(2, COUNTS, u32::MAX), (3, ORDERS, 0), (4, ORDERS, u32::MAX)] {
        assert_eq!(db.ask(writer, reader_of(page, ceiling)), Waiting);
    }
    assert_eq!(db.commit(1, db.increment(1)), Committed);
    db.flush();
    assert_eq!([2, 3, 4].map(|writer| db.outcome(writer)), [Lost, Lost, Locked]);
    assert_eq!(db.ask(5, reader_of(COUNTS, u32::MAX)), Lost, "it need not wait to hear that");
}

#[test]
fn before_a_move_holders_finish_and_nobody_becomes_one() {
    let mut db = locked();
    assert_eq!(db.lock_database(2), Waiting);
    db.sequencer.suspend_reservations();
    assert_eq!(db.commit(1, db.increment(1)), Committed);
    db.flush();
    assert_eq!([db.outcome(2), db.predicate_lock(3, &db.increment(2))], [Suspended; 2]);
    assert_eq!(db.commit(4, db.increment(2)), Committed);
    db.flush();
    db.sequencer.resume_reservations();
    assert_eq!(db.lock_database(2), Locked);
}
