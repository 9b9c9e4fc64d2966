//! Places in a line of ids that are kept for the holders of busy rows.

use pagefold_protocol::rows::AllocationKind::InOrder;

use super::*;

/// It holds the busy row, and those after it wait for that in turn.
const AWAITED: Writer = 100;

fn take(db: &mut Database, writer: Writer) -> Outcome {
    db.allocation(writer, ORDERS, InOrder, Some(1))
}

/// So many wait for a row, whose holder has committed the first of eight ids. Writer 1 has asked for the next.
fn backlog(waiters: Writer) -> Database {
    let mut db = Database::with_wide_window(1..=30);
    for writer in AWAITED..=AWAITED + waiters {
        db.begin(writer, false);
        db.now += STEP;
        db.lock(writer, 1..=1, LockMode::Exclusive);
    }
    db.pass(STEP);
    let first = [AWAITED].into_iter().chain(21..28);
    first.clone().for_each(|writer| _ = take(&mut db, writer));
    assert_eq!(take(&mut db, 1), After(if waiters < 8 { 8 } else { 9 }));
    first.zip(0..).for_each(|(writer, id)| assert_eq!(db.commit(writer, insert(ORDERS, id)), Committed));
    db.flush();
    db
}

#[test]
fn under_a_backlog_the_next_holder_of_a_busy_row_does_not_wait_for_others_who_asked_for_ids_before_it() {
    for (waiters, own_id, outcome) in [(4, 10, Waiting), (10, 8, Committed)] {
        let mut db = backlog(waiters);
        take(&mut db, 2);
        assert_eq!([db.outcome(AWAITED + 1), take(&mut db, AWAITED + 1)], [Granted, After(own_id)]);
        assert_eq!(db.commit(AWAITED + 1, both(insert(ORDERS, own_id), db.increment(1))), outcome);
    }
}

#[test]
fn a_kept_place_goes_to_any_newcomer_once_many_stand_behind_it() {
    let mut db = backlog(10);
    let ids = Vec::from_iter((2..=17).map(|writer| take(&mut db, writer)));
    assert_eq!(ids, Vec::from_iter((10..=23).chain([8, 24]).map(After)));
}

#[test]
fn a_kept_place_that_nobody_takes_is_given_up_and_no_id_is_skipped() {
    let mut db = backlog(10);
    assert_eq!(db.commit(1, insert(ORDERS, 9)), Waiting);
    db.pass(10 * LEASE);
    assert_eq!([db.outcome(1), take(&mut db, 1)], [Lost, After(8)]);
}
