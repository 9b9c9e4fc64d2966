use pagefold_protocol::rows::AllocationKind::{Certain, InOrder, Loose};

use super::*;

/// Each of some writers has a rowid allocation for one order, in turn.
fn line_of(writers: Writer) -> Database {
    let mut db = Database::with_wide_window(1..=writers + 2);
    for writer in 1..=writers {
        assert_eq!(db.allocation(writer, ORDERS, InOrder, Some(1)), After(i64::from(writer) - 1));
    }
    db
}

#[test]
fn holders_run_side_by_side_and_commit_in_the_order_of_their_rowid_allocations() {
    let mut db = line_of(3);
    assert_eq!([db.commit(3, insert(ORDERS, 2)), db.commit(2, insert(ORDERS, 1))], [Waiting; 2]);
    assert_eq!(db.commit(1, insert(ORDERS, 0)), Committed);
    assert_eq!([2, 3].map(|writer| db.outcome(writer)), [Committed; 2]);
    db.flush();
    assert_eq!(db.rows(ORDERS), [(1, 0), (2, 0), (3, 0)]);
}

#[test]
fn a_rowid_allocation_that_is_given_back_goes_to_the_next_who_asks_for_as_many() {
    let mut db = line_of(2);
    db.roll_back(1);
    assert_eq!(db.commit(2, insert(ORDERS, 1)), Waiting);
    assert_eq!(
        [db.allocation(3, ORDERS, InOrder, Some(2)), db.allocation(4, ORDERS, InOrder, Some(1))],
        [After(2), After(0)]
    );
    assert_eq!(db.commit(4, insert(ORDERS, 0)), Committed);
    assert_eq!(db.outcome(2), Committed);
}

#[test]
fn a_rowid_allocation_that_nobody_takes_costs_the_last_in_line_an_attempt_and_saves_the_rest() {
    let mut db = line_of(4);
    db.roll_back(1);
    assert_eq!(
        [2, 3, 4].map(|writer| db.commit(writer, insert(ORDERS, i64::from(writer) - 1))),
        [Waiting; 3]
    );
    db.pass(6 * STEP);
    assert_eq!([2, 3, 4].map(|writer| db.outcome(writer)), [Waiting, Waiting, Lost]);
    assert_eq!(db.allocation(4, ORDERS, InOrder, Some(1)), After(0));
    assert_eq!(db.commit(4, insert(ORDERS, 0)), Committed);
    assert_eq!([2, 3].map(|writer| db.outcome(writer)), [Committed; 2]);
}

#[test]
fn if_nobody_ever_takes_it_all_behind_it_lose_and_no_id_is_skipped() {
    let mut db = line_of(20);
    db.silent.insert(1);
    (2..=20).for_each(|writer| assert_eq!(db.commit(writer, insert(ORDERS, i64::from(writer) - 1)), Waiting));
    db.pass(2 * LEASE);
    assert!((2..=20).all(|writer| db.outcome(writer) == Lost));
    assert_eq!(db.allocation(21, ORDERS, InOrder, Some(1)), After(0));
}

#[test]
fn a_holder_that_lapsed_cannot_take_the_id_from_its_successor() {
    let mut db = line_of(1);
    db.silent.insert(1);
    db.pass(2 * LEASE);
    assert_eq!(db.allocation(2, ORDERS, InOrder, Some(1)), After(0));
    assert_eq!([1, 2].map(|writer| db.commit(writer, insert(ORDERS, 0))), [Lost, Committed]);
}

#[test]
fn one_who_uses_fewer_ids_than_foretold_makes_those_behind_lose() {
    let mut db = Database::with(1..=2);
    assert_eq!([1, 2].map(|writer| db.allocation(writer, ORDERS, InOrder, Some(2))), [After(0), After(2)]);
    assert_eq!([db.commit(2, insert(ORDERS, 2)), db.commit(1, insert(ORDERS, 0))], [Waiting, Committed]);
    assert_eq!(db.outcome(2), Lost);
}

#[test]
fn no_rowid_allocation_comes_after_one_that_has_no_limit() {
    let mut db = Database::with(1..=2);
    assert_eq!(
        [db.allocation(1, ORDERS, InOrder, None), db.allocation(2, ORDERS, InOrder, Some(1))],
        [After(0), Waiting]
    );
    let mut rows = insert(ORDERS, 0);
    rows.changes.push(change(ORDERS, Action::Insert, 2, 0));
    assert_eq!(db.commit(1, rows), Committed);
    assert_eq!(db.outcome(2), After(2));
}

#[test]
fn those_who_wait_for_an_allocation_get_it_in_order_and_a_retry_goes_first() {
    let mut db = Database::with(1..=3);
    db.retry(4, 1);
    let outcomes = [1, 2, 3, 4].map(|writer| db.allocation(writer, ORDERS, AllocationKind::InOrder, None));
    assert_eq!(outcomes, [After(0), Waiting, Waiting, Waiting]);
    for (holder, next) in [(1, 4), (4, 2), (2, 3)] {
        assert_eq!(db.outcome(next), Waiting);
        db.roll_back(holder);
        assert_eq!(db.outcome(next), After(0));
    }
}

#[test]
fn writers_stand_in_the_same_order_in_every_table() {
    let mut db = line_of(2);
    assert_eq!(db.allocation(2, ITEMS, InOrder, Some(1)), Waiting);
    assert_eq!(db.allocation(1, ITEMS, InOrder, Some(1)), After(0));
    assert_eq!(db.outcome(2), After(1));
}

#[test]
fn two_who_began_in_different_tables_do_not_wait_for_each_other() {
    let mut db = line_of(1);
    assert_eq!(
        [db.allocation(2, ITEMS, InOrder, Some(1)), db.allocation(1, ITEMS, InOrder, Some(1))],
        [After(0), After(1)]
    );
    assert_eq!(db.allocation(2, ORDERS, InOrder, Some(1)), After(1));
    db.commit(1, both(insert(ORDERS, 0), insert(ITEMS, 1)));
    db.commit(2, both(insert(ORDERS, 1), insert(ITEMS, 0)));
    db.pass(LEASE);
    assert_eq!([1, 2].map(|writer| db.outcome(writer)), [Lost; 2]);
}

#[test]
fn nobody_waits_for_the_lock_of_one_who_has_to_commit_later() {
    let mut db = line_of(2);
    assert_eq!([2, 1].map(|writer| db.lock(writer, 1..=1, LockMode::Exclusive)), [Granted; 2]);
    assert_eq!(db.commit(2, insert(ORDERS, 1)), Waiting);
    assert_eq!(db.commit(1, insert(ORDERS, 0)), Committed);
    assert_eq!(db.outcome(2), Committed);
}

#[test]
fn a_certain_rowid_allocation_waits_until_every_earlier_id_is_durable_or_given_back() {
    let mut db = line_of(2);
    assert_eq!(db.allocation(3, ORDERS, Certain, Some(1)), Waiting);
    assert_eq!(db.commit(1, insert(ORDERS, 0)), Committed);
    db.roll_back(2);
    db.pass(LEASE);
    assert_eq!(db.outcome(3), Waiting);
    db.flush();
    assert_eq!(db.outcome(3), After(1));
}

#[test]
fn loose_allocations_wait_for_nobody_and_are_never_given_twice() {
    let mut db = Database::with(1..=4);
    assert_eq!(
        [1, 2, 3].map(|writer| db.allocation(writer, EVENTS, Loose, Some(1))),
        [After(0), After(1), After(2)]
    );
    db.roll_back(2);
    assert_eq!(
        [db.commit(3, insert_loose(EVENTS, 2)), db.commit(1, insert_loose(EVENTS, 0))],
        [Committed; 2]
    );
    assert_eq!(db.allocation(4, EVENTS, Loose, Some(1)), After(3));
}

#[test]
fn a_loose_id_that_another_has_used_is_refused_even_if_its_row_is_gone() {
    let mut db = Database::with(1..=4);
    assert_eq!(db.allocation(1, EVENTS, Loose, Some(1)), After(0));
    assert_eq!(db.commit(2, insert(EVENTS, 0)), Committed);
    // A higher row stands in for the sequence, which never falls.
    let changes = vec![change(EVENTS, Action::Insert, 2, 0), change(EVENTS, Action::Delete, 1, 0)];
    assert_eq!(db.commit(3, Rows { changes, ..Rows::default() }), Committed);
    assert_eq!(db.commit(1, insert_loose(EVENTS, 0)), Lost);
}

#[test]
fn a_released_allocation_does_not_hide_a_deadlock() {
    let mut db = line_of(2);
    assert_eq!([3, 1].map(|writer| db.lock(writer, 1..=1, LockMode::Exclusive)), [Granted, Waiting]);
    assert_eq!(db.allocation(3, ORDERS, InOrder, Some(1)), After(2));
    db.roll_back(2);
    assert_eq!([db.commit(3, insert(ORDERS, 2)), db.outcome(1)], [Waiting, Granted]);
}

#[test]
fn one_who_is_alone_waits_for_no_rowid_allocation() {
    let mut db = line_of(1);
    db.begin(2, true);
    db.pass(80 * LEASE);
    assert_eq!([db.outcome(2), db.allocation(2, ORDERS, Certain, None)], [Granted; 2]);
    assert_eq!([1, 2].map(|writer| db.commit(writer, insert(ORDERS, 0))), [Waiting, Committed]);
}

#[test]
fn a_change_of_the_schema_forgets_what_was_kept_by_root_page() {
    let mut db = Database::with(1..=3);
    assert_eq!(db.allocation(1, EVENTS, Loose, Some(1000)), After(0));
    assert_eq!(
        [db.allocation(1, ORDERS, InOrder, Some(1)), db.allocation(3, ORDERS, Certain, None)],
        [After(0), Waiting]
    );
    assert_eq!(db.change_schema(2), Waiting);
    db.sequencer.give_up(id(2), db.now);
    db.poll();
    assert_eq!(db.outcome(2), Committed);
    db.flush();
    assert_eq!([db.outcome(3), db.allocation(2, EVENTS, Loose, Some(1))], [After(0); 2]);
}

#[test]
fn the_ids_that_one_writer_gives_back_in_two_tables_go_to_one_other() {
    let mut db = line_of(2);
    assert_eq!([1, 2].map(|writer| db.allocation(writer, ITEMS, InOrder, Some(1))), [After(0), After(1)]);
    db.roll_back(1);
    assert_eq!(db.allocation(3, ITEMS, InOrder, Some(1)), After(2));
    assert_eq!([ORDERS, ITEMS].map(|table| db.allocation(4, table, InOrder, Some(1))), [After(0); 2]);
    assert_eq!(db.commit(2, both(insert(ORDERS, 1), insert(ITEMS, 1))), Waiting);
    assert_eq!(db.commit(4, both(insert(ORDERS, 0), insert(ITEMS, 0))), Committed);
    assert_eq!(db.outcome(2), Committed);
}

#[test]
fn in_a_crowd_nobody_counts_on_a_first_guess_of_how_many_children_another_adds() {
    let mut db = line_of(8);
    assert_eq!([1, 2].map(|writer| db.allocation(writer, ITEMS, InOrder, Some(1))), [After(0), Waiting]);
    assert_eq!(db.allocation(1, ITEMS, InOrder, None), After(0));
    let mut rows = both(insert(ORDERS, 0), insert(ITEMS, 0));
    rows.changes.push(change(ITEMS, Action::Insert, 2, 0));
    assert_eq!(db.commit(1, rows), Committed);
    assert_eq!(db.outcome(2), After(2));
}

#[test]
fn long_waits_for_a_tables_ids_are_told_once() {
    let mut db = Database::with(1..=12);
    (1..=12).for_each(|writer| _ = db.allocation(writer, ORDERS, InOrder, None));
    assert_eq!(db.sequencer.take_awaited_ids(), None);
    db.pass(40 * LEASE);
    (1..=12).for_each(|writer| db.roll_back(writer));
    assert_eq!([(); 2].map(|()| db.sequencer.take_awaited_ids()), [Some(ORDERS), None]);
}

#[test]
fn writers_that_have_overlapped_are_expected_for_minutes() {
    let db = Database::with(1..=2);
    assert_eq!(
        [1, 60].map(|minutes| db.sequencer.is_contended(db.now + Duration::from_secs(60 * minutes))),
        [true, false]
    );
}

#[test]
fn among_a_new_tables_first_writers_some_wait_and_so_can_fill_a_vacancy() {
    let mut db = Database::with(1..=8);
    (1..=8).for_each(|writer| _ = db.allocation(writer, ORDERS, InOrder, Some(1)));
    db.roll_back(1);
    assert_eq!([2, 5].map(|writer| db.outcome(writer)), [After(1), After(0)]);
}

#[test]
fn a_process_that_has_lost_two_ids_to_one_freeze_is_still_counted_on() {
    let mut db = Database::with_wide_window(1..=2);
    for _ in 0..2 {
        assert_eq!(
            [1, 2].map(|writer| db.allocation(writer, ORDERS, InOrder, Some(1))),
            [After(0), After(1)]
        );
        db.silent.insert(1);
        db.pass(LEASE + STEP);
        db.silent.clear();
        db.roll_back(2);
    }
    assert_eq!([1, 2].map(|writer| db.allocation(writer, ORDERS, InOrder, Some(1))), [After(0), After(1)]);
}

#[test]
fn a_process_that_gives_ids_back_is_counted_on_for_as_long_as_others_take_them() {
    for (are_taken, outcome) in [(true, After(1)), (false, Waiting)] {
        let mut db = Database::with_wide_window(1..=3);
        let take = |db: &mut Database, writer| db.allocation(writer, ORDERS, InOrder, Some(1));
        for _ in 0..2 {
            assert_eq!([1, 2].map(|writer| take(&mut db, writer)), [After(0), After(1)]);
            db.roll_back(1);
            match are_taken {
                true => assert_eq!(take(&mut db, 3), After(0)),
                false => db.pass(LEASE),
            }
            [2, 3].into_iter().for_each(|writer| db.roll_back(writer));
        }
        assert_eq!([1, 2].map(|writer| take(&mut db, writer)), [After(0), outcome]);
    }
}

#[test]
fn a_crowd_does_not_wait_with_one_whose_rows_have_gone_to_another() {
    let mut db = Database::with_wide_window(1..=10);
    assert_eq!([1, 10].map(|writer| db.lock(writer, 1..=1, LockMode::Exclusive)), [Granted, Waiting]);
    db.silent.insert(1);
    db.pass(2 * LEASE);
    assert_eq!(db.outcome(10), Granted);
    (1..=9).for_each(|writer| _ = db.allocation(writer, ORDERS, InOrder, Some(1)));
    (2..=9).for_each(|writer| assert_eq!(db.commit(writer, insert(ORDERS, i64::from(writer) - 1)), Waiting));
    db.commit(1, both(insert(ORDERS, 0), db.increment(1)));
    assert!((1..=9).all(|writer| db.outcome(writer) == Committed));
}

#[test]
fn in_a_crowd_a_tables_long_habit_outweighs_one_writers_doubt_until_it_proves_wrong() {
    let mut db = Database::with(1..=7);
    for max_rowid in 0..255 {
        assert_eq!(db.allocation(0, ORDERS, InOrder, Some(1)), After(max_rowid));
        assert_eq!(db.commit(0, insert(ORDERS, max_rowid)), Committed);
        db.flush();
    }
    (1..=3).for_each(|writer| _ = db.allocation(writer, ORDERS, InOrder, Some(1)));
    assert_eq!([4, 5].map(|writer| db.allocation(writer, ORDERS, InOrder, None)), [After(258), After(259)]);
    // It needs more after all.
    assert_eq!(db.allocation(5, ORDERS, InOrder, None), After(259));
    assert_eq!(db.allocation(6, ORDERS, InOrder, Some(1)), Waiting);
}

#[test]
fn one_holder_without_a_limit_is_no_sign_that_writers_take_turns() {
    let mut db = line_of(8);
    (1..=8).for_each(|writer| _ = db.commit(writer, insert(ORDERS, i64::from(writer) - 1)));
    db.flush();
    assert_eq!(db.allocation(9, ORDERS, InOrder, None), After(8));
    (1..=8).for_each(|writer| assert_eq!(db.allocation(writer, ORDERS, InOrder, Some(1)), Waiting));
    db.now += Duration::from_secs(11);
    db.roll_back(9);
    assert_eq!(db.sequencer.take_awaited_ids(), None);
}
