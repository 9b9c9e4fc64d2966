//! Vacancies that are left on purpose in a line of ids: for the holders of busy rows, and before slow processes.

use pagefold_protocol::rows::AllocationKind::InOrder;

use super::*;

/// It holds the busy row, and those after it wait for that in turn.
const AWAITED: Writer = 100;
const SLOW: Writer = 99;
/// These stand in the line, with the first of its ids.
const CROWD: RangeInclusive<Writer> = 21..=28;
/// So many orders have been made before that.
const MADE: i64 = 1000;

/// Has a writer take the next order's id, and says how many it has left for others since the crowd came.
fn take(db: &mut Database, writer: Writer) -> i64 {
    let After(max_rowid) = db.allocation(writer, ORDERS, InOrder, Some(1)) else { panic!("it has no id") };
    max_rowid - MADE
}

fn commit(db: &mut Database, writer: Writer, place: i64) -> Outcome {
    db.commit(writer, insert(ORDERS, MADE + place))
}

/// One writer has made an order every two milliseconds, beside others who have begun. `more` is what else it has committed.
fn busy_table(more: impl Fn(&mut Database, i64) -> Rows) -> Database {
    let mut db = Database::with(1..=30);
    for max_rowid in 0..MADE {
        db.begin(1, false);
        db.pass(STEP);
        db.now += STEP;
        take(&mut db, 1);
        let rows = both(insert(ORDERS, max_rowid), more(&mut db, max_rowid));
        assert_eq!(db.commit(1, rows), Committed);
        db.flush();
    }
    db
}

fn nothing_more(_: &mut Database, _: i64) -> Rows {
    Rows::default()
}

/// So many wait for a row, whose last holder has just committed. Writer 1 has asked for an id while the crowd still had theirs.
fn backlog(waiters: Writer) -> Database {
    let mut db = busy_table(nothing_more);
    for writer in AWAITED..=AWAITED + waiters {
        db.begin(writer, false);
        db.now += STEP;
        db.lock(writer, 1..=1, LockMode::Exclusive);
    }
    db.pass(STEP);
    let first = [AWAITED].into_iter().chain(CROWD.skip(1));
    first.clone().for_each(|writer| _ = take(&mut db, writer));
    assert_eq!(take(&mut db, 1), if waiters < 8 { 8 } else { 9 });
    first.zip(0..).for_each(|(writer, place)| assert_eq!(commit(&mut db, writer, place), Committed));
    db.flush();
    db
}

#[test]
fn under_a_backlog_the_next_holder_of_a_busy_row_does_not_wait_for_others_who_asked_for_ids_before_it() {
    for (waiters, place, outcome) in [(4, 10, Waiting), (10, 8, Committed)] {
        let mut db = backlog(waiters);
        take(&mut db, 2);
        assert_eq!(db.outcome(AWAITED + 1), Granted);
        assert_eq!(take(&mut db, AWAITED + 1), place);
        assert_eq!(commit(&mut db, AWAITED + 1, place), outcome);
    }
}

#[test]
fn a_kept_place_goes_to_any_newcomer_once_many_stand_behind_it() {
    let mut db = backlog(10);
    let places = Vec::from_iter((2..=18).map(|writer| take(&mut db, writer)));
    assert_eq!(places, Vec::from_iter((10..=24).chain([8, 25])));
}

#[test]
fn a_kept_place_that_nobody_takes_is_given_up_and_no_id_is_skipped() {
    let mut db = backlog(10);
    assert_eq!(commit(&mut db, 1, 9), Waiting);
    db.pass(10 * LEASE);
    assert_eq!((db.outcome(1), take(&mut db, 1)), (Lost, 8));
}

/// The place of a writer whose process has just taken long for its steps, and which asks right after the crowd.
fn place_of_slow_writer(db: &mut Database) -> i64 {
    db.begin(SLOW, false);
    for _ in 0..4 {
        db.now += LEASE;
        db.lock(SLOW, 8..=8, LockMode::Shared);
    }
    CROWD.for_each(|writer| _ = (db.begin(writer, false), take(db, writer)));
    take(db, SLOW)
}

#[test]
fn those_who_ask_just_after_a_slow_process_do_not_wait_for_it() {
    let mut db = busy_table(nothing_more);
    let place = place_of_slow_writer(&mut db);
    assert!(place > 12, "{place}");
    CROWD.zip(0..).for_each(|(writer, place)| assert_eq!(commit(&mut db, writer, place), Committed));
    for next in 8..place {
        assert_eq!((take(&mut db, 1), commit(&mut db, 1, next)), (next, Committed));
    }
    assert_eq!(commit(&mut db, SLOW, place), Committed);
}

#[test]
fn a_slow_process_loses_only_an_attempt_if_nobody_takes_the_ids_before_its_own() {
    let mut db = busy_table(nothing_more);
    let place = place_of_slow_writer(&mut db);
    CROWD.zip(0..).for_each(|(writer, place)| assert_eq!(commit(&mut db, writer, place), Committed));
    assert_eq!(commit(&mut db, SLOW, place), Waiting);
    db.pass(20 * LEASE);
    assert_eq!((db.outcome(SLOW), take(&mut db, SLOW), commit(&mut db, SLOW, 8)), (Lost, 8, Committed));
}

#[test]
fn no_vacancy_is_left_where_writers_go_on_to_another_tables_ids() {
    let mut db = busy_table(|db, max_rowid| {
        db.allocation(1, ITEMS, InOrder, Some(1));
        insert(ITEMS, max_rowid)
    });
    assert_eq!(place_of_slow_writer(&mut db), 8);
}
