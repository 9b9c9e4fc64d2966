use pagefold_protocol::rows::LockMode::{Exclusive, Shared};

use super::*;

#[test]
fn a_lock_keeps_out_only_those_whose_keys_and_mode_clash() {
    let mut db = Database::with(1..=6);
    assert_eq!(db.lock(1, 1..=2, Exclusive), Granted);
    assert_eq!(db.lock(2, 3..=4, Shared), Granted);
    assert_eq!(db.lock(3, 4..=5, Shared), Granted);
    assert_eq!(db.lock(4, 2..=2, Shared), Waiting);
    assert_eq!(db.lock(5, 5..=6, Exclusive), Waiting);
    assert_eq!(db.lock(6, 7..=8, Exclusive), Granted);
}

#[test]
fn a_lock_passes_on_only_once_its_holders_commit_is_durable() {
    let mut db = Database::with(1..=3);
    assert_eq!([1, 2, 3].map(|writer| db.lock(writer, 1..=1, Exclusive)), [Granted, Waiting, Waiting]);
    assert_eq!(db.commit(1, db.increment(1)), Committed);
    assert_eq!(db.outcome(2), Waiting);
    db.flush();
    assert_eq!([2, 3].map(|writer| db.outcome(writer)), [Granted, Waiting]);
    db.roll_back(2);
    assert_eq!(db.outcome(3), Granted);
}

#[test]
fn a_commit_waits_rather_than_make_a_locks_holder_lose() {
    let mut db = Database::with(1..=2);
    assert_eq!(db.lock(1, 1..=1, Exclusive), Granted);
    assert_eq!(db.commit(2, db.increment(1)), Waiting);
    assert_eq!(db.commit(1, db.increment(1)), Committed);
    assert_eq!(db.outcome(2), Lost);
}

#[test]
fn a_wait_that_would_close_a_cycle_is_skipped_and_validation_decides() {
    let mut db = Database::with(1..=3);
    assert_eq!(
        [1, 2, 3].map(|writer| db.lock(writer, writer.into()..=writer.into(), Exclusive)),
        [Granted; 3]
    );
    assert_eq!([db.lock(1, 2..=2, Exclusive), db.lock(2, 3..=3, Exclusive)], [Waiting; 2]);
    assert_eq!(db.lock(3, 1..=1, Exclusive), Granted);
    let stale = db.increment(1);
    assert_eq!(db.commit(3, both(db.increment(3), db.increment(1))), Committed);
    db.flush();
    assert_eq!(db.outcome(2), Granted);
    db.roll_back(2);
    assert_eq!(db.commit(1, stale), Lost);
}

#[test]
fn the_one_that_goes_on_in_a_deadlock_is_the_one_that_has_lost_most() {
    let mut db = Database::with(2..=2);
    db.retry(1, 1);
    assert_eq!([db.lock(1, 1..=1, Exclusive), db.lock(2, 2..=2, Exclusive)], [Granted; 2]);
    assert_eq!([db.lock(1, 2..=2, Exclusive), db.lock(2, 1..=1, Exclusive)], [Waiting; 2]);
    assert_eq!(db.outcome(1), Granted);
}

#[test]
fn shared_locks_pass_a_waiting_writer_only_for_a_while() {
    let mut db = Database::with(1..=4);
    assert_eq!([db.lock(1, 1..=1, Shared), db.lock(2, 1..=1, Exclusive)], [Granted, Waiting]);
    assert_eq!(db.lock(3, 1..=1, Shared), Granted);
    db.pass(LEASE);
    assert_eq!(db.lock(4, 1..=1, Shared), Waiting);
    db.roll_back(1);
    db.roll_back(3);
    assert_eq!([2, 4].map(|writer| db.outcome(writer)), [Granted, Waiting]);
}

#[test]
fn where_all_wait_long_a_waiter_may_be_passed_for_longer_but_not_for_ever() {
    let mut db = Database::with(1..=4);
    for _ in 0..50 {
        assert_eq!([1, 2].map(|writer| db.lock(writer, 1..=1, Exclusive)), [Granted, Waiting]);
        db.pass(4 * LEASE);
        (1..=2).for_each(|writer| db.roll_back(writer));
    }
    assert_eq!([db.lock(1, 1..=1, Shared), db.lock(2, 1..=1, Exclusive)], [Granted, Waiting]);
    db.pass(LEASE);
    assert_eq!(db.lock(3, 1..=1, Shared), Granted);
    db.pass(20 * LEASE);
    assert_eq!(db.lock(4, 1..=1, Shared), Waiting);
}

#[test]
fn only_the_earliest_among_rivals_keeps_free_rows_for_itself() {
    let mut db = Database::with(1..=5);
    assert_eq!([db.lock(1, 1..=1, Exclusive), db.lock(2, 1..=2, Exclusive)], [Granted, Waiting]);
    db.pass(LEASE);
    assert_eq!(db.lock(3, 2..=4, Exclusive), Waiting);
    db.pass(LEASE);
    assert_eq!(db.lock(4, 4..=5, Exclusive), Granted);
    db.roll_back(1);
    db.roll_back(2);
    // The third is now the earliest.
    assert_eq!([db.outcome(3), db.lock(5, 3..=3, Exclusive)], [Waiting; 2]);
    db.roll_back(4);
    assert_eq!([3, 5].map(|writer| db.outcome(writer)), [Granted, Waiting]);
}

#[test]
fn a_retry_goes_to_the_front_of_the_line_even_if_it_has_locked_its_earlier_reads() {
    let mut db = Database::with(1..=2);
    assert_eq!([1, 2].map(|writer| db.lock(writer, 1..=1, Exclusive)), [Granted, Waiting]);
    db.pass(LEASE);
    db.retry(3, 1);
    assert_eq!([db.lock(3, 8..=8, Shared), db.lock(3, 1..=1, Exclusive)], [Granted, Waiting]);
    db.roll_back(1);
    assert_eq!([2, 3].map(|writer| db.outcome(writer)), [Waiting, Granted]);
}

#[test]
fn a_waiter_is_not_passed_for_a_rival_that_waits_for_it() {
    let mut db = Database::with(1..=4);
    assert_eq!([db.lock(1, 1..=1, Exclusive), db.lock(3, 2..=2, Shared)], [Granted; 2]);
    assert_eq!([db.lock(2, 1..=2, Shared), db.lock(1, 2..=2, Exclusive)], [Waiting; 2]);
    db.pass(2 * LEASE);
    assert_eq!(db.lock(4, 2..=2, Shared), Waiting);
}

#[test]
fn a_waiter_is_not_passed_for_the_very_lock_that_it_wants() {
    let mut db = Database::with(1..=3);
    let keys = [1, 2].map(|key| Need { lock: Some(Exclusive.into()), ..need(COUNTS, key..=key) }).into();
    assert_eq!(db.lock(1, 1..=1, Exclusive), Granted);
    assert_eq!(db.acquire(2, &Needs { keys, ..Needs::default() }), Waiting);
    assert_eq!(db.lock(3, 2..=2, Exclusive), Waiting);
}

#[test]
fn a_silent_holder_loses_its_locks_soon_and_a_lively_one_in_the_end() {
    for (is_silent, kept, lost) in [(true, LEASE / 2, LEASE), (false, 90 * LEASE, 20 * LEASE)] {
        let mut db = Database::with(1..=2);
        assert_eq!([1, 2].map(|writer| db.lock(writer, 1..=1, Exclusive)), [Granted, Waiting]);
        db.silent.extend(is_silent.then_some(1));
        db.pass(kept);
        assert_eq!(db.outcome(2), Waiting);
        db.pass(lost);
        assert_eq!(db.outcome(2), Granted);
    }
}

#[test]
fn locks_beyond_a_databases_room_for_them_are_not_kept() {
    let mut db = Database::with(1..=302);
    let long = |root| Need {
        tree: BTree::table(PageNo(root)),
        range: KeyRange::prefix([Value::Blob(&[7; 500])]),
        lock: Some(Exclusive.into()),
        leads_to: None,
    };
    for writer in 3..=302 {
        let keys = (0..64).map(|tree| long(100 * writer + tree)).collect();
        assert_eq!(db.acquire(writer, &Needs { keys, ..Needs::default() }), Granted);
    }
    assert_eq!([1, 2].map(|writer| db.lock(writer, 1..=1, Exclusive)), [Granted; 2]);
    (3..=302).for_each(|writer| db.roll_back(writer));
    assert_eq!([1, 2].map(|writer| db.lock(writer, 1..=1, Exclusive)), [Granted, Waiting]);
}

#[test]
fn requests_that_there_was_no_time_for_are_answered_later_however_late() {
    let mut db = Database::with(1..=3);
    assert_eq!(
        [db.lock(1, 1..=2, Exclusive), db.lock(2, 1..=1, Shared), db.lock(3, 2..=2, Shared)],
        [Granted, Waiting, Waiting]
    );
    db.sequencer.end(id(1), None, db.now);
    assert!(
        db.sequencer.poll_while(&db.past, db.now, || false, |_| true).is_none() && db.sequencer.is_behind()
    );
    db.now += 1000 * LEASE;
    db.pass(STEP);
    assert_eq!([2, 3].map(|writer| db.outcome(writer)), [Granted; 2]);
}

#[test]
fn a_commit_goes_before_a_line_of_waiters_but_a_stream_of_commits_does_not() {
    let mut db = Database::with(1..=5);
    assert_eq!([1, 2, 3].map(|writer| db.lock(writer, 1..=8, Exclusive)), [Granted, Waiting, Waiting]);
    db.pass(LEASE);
    assert_eq!(db.commit(1, db.increment(1)), Committed);
    assert_eq!(db.commit(4, db.increment(4)), Committed);
    // The first waiter's turn would have come with this version, but for the second commit.
    let first = db.log.remove(0);
    db.past.append(&first);
    db.sequencer.saved(first.version, db.now);
    db.poll();
    assert_eq!(db.commit(5, db.increment(5)), Waiting);
    db.flush();
    assert_eq!(db.commit(2, db.increment(2)), Committed);
    assert_eq!([3, 5].map(|writer| db.outcome(writer)), [Waiting, Committed]);
}

#[test]
fn a_cycle_through_a_queue_is_broken_by_passing_a_waiter_and_costs_nobody_a_lock() {
    let mut db = Database::with(1..=3);
    assert_eq!([db.lock(1, 1..=1, Shared), db.lock(3, 2..=2, Exclusive)], [Granted; 2]);
    assert_eq!(db.lock(2, 1..=1, Exclusive), Waiting);
    db.pass(LEASE);
    assert_eq!([db.lock(3, 1..=1, Shared), db.lock(1, 2..=2, Exclusive)], [Waiting; 2]);
    assert_eq!(db.outcome(3), Granted);
}
