//! A class of pages that keeps losing takes its trees, and holds up only those who share them.

use pagefold_protocol::transaction::AbortReason;

use super::*;

fn ask_for_admission(db: &mut Database, writer: Writer) -> Outcome {
    assert_eq!(db.begin(writer, false), Granted);
    let (want, snapshot, reads) = (Want::Admission, db.saved(), PageSet::new());
    let advisory_lock =
        AdvisoryLock { want, snapshot, reads, ceiling: u32::MAX, seen: None, class: COUNTS, losses: 0 };
    db.ask(writer, Request::AdvisoryLock { advisory_lock, is_leaf: false })
}

/// Writers of pages that start with the counts, and go on to the orders, have lost again and again.
pub fn lose_often(db: &mut Database) {
    for _ in 0..100 {
        assert_eq!(ask_for_admission(db, 1), Granted);
        assert_eq!([COUNTS, ORDERS].map(|page| db.advisory_lock(1, page)), [Granted; 2]);
        db.sequencer.lose(id(1), AbortReason::Stale(COUNTS), db.now);
    }
}

fn after_many_losses() -> Database {
    let mut db = Database::with(1..=1);
    lose_often(&mut db);
    db
}

#[test]
fn only_those_who_would_change_its_trees_wait_for_it() {
    let mut db = after_many_losses();
    assert_eq!(ask_for_admission(&mut db, 1), Granted);
    assert_eq!(db.lock(2, 2..=2, LockMode::Exclusive), Granted);
    assert_eq!(db.commit(2, db.increment(2)), Waiting);
    assert_eq!(db.allocation(3, ORDERS, AllocationKind::InOrder, Some(1)), Waiting);
    assert_eq!(db.allocation(4, ITEMS, AllocationKind::InOrder, Some(1)), After(0));
    assert_eq!(db.commit(4, insert(ITEMS, 0)), Committed);
    assert_eq!(db.commit_pages(1, 1), Committed);
    assert_eq!([2, 3].map(|writer| db.outcome(writer)), [Committed, After(0)]);
}

#[test]
fn commits_that_have_waited_go_before_the_next_holder_and_it_reads_them() {
    let mut db = after_many_losses();
    assert_eq!([1, 2].map(|writer| ask_for_admission(&mut db, writer)), [Granted, Waiting]);
    assert_eq!([3, 4].map(|writer| db.commit(writer, db.increment(writer.into()))), [Waiting; 2]);
    assert_eq!(db.commit_pages(1, 1), Committed);
    assert_eq!([2, 3, 4].map(|writer| db.outcome(writer)), [Waiting, Committed, Committed]);
    db.flush();
    assert_eq!(db.outcome(2), Granted);
}

#[test]
fn it_waits_for_those_who_have_been_given_ids_there() {
    let mut db = after_many_losses();
    assert_eq!(db.allocation(2, ORDERS, AllocationKind::InOrder, Some(1)), After(0));
    assert_eq!(ask_for_admission(&mut db, 1), Waiting);
    assert_eq!(db.allocation(3, ORDERS, AllocationKind::InOrder, Some(1)), Waiting);
    assert_eq!(db.commit(2, insert(ORDERS, 0)), Committed);
    db.flush();
    assert_eq!([1, 3].map(|writer| db.outcome(writer)), [Granted, Waiting]);
}

#[test]
fn a_transaction_that_keeps_losing_takes_its_trees_though_its_class_does_not() {
    for (losses, outcome) in [(1, Committed), (2, Waiting)] {
        let mut db = Database::with(1..=1);
        assert_eq!([COUNTS, ORDERS].map(|page| db.advisory_lock(1, page)), [Granted; 2]);
        db.retry(1, losses);
        assert_eq!(db.advisory_lock(1, COUNTS), Granted);
        assert_eq!(db.commit(2, insert(ORDERS, 0)), outcome);
    }
}

/// A retry that has lost often enough to ask for the counts and the orders whole.
fn ask_for_trees(db: &mut Database, writer: Writer) -> Outcome {
    db.retry(writer, 2);
    db.advisory_lock(writer, COUNTS)
}

#[test]
fn a_long_wait_for_one_tree_does_not_hold_up_the_writers_of_the_others() {
    let mut db = Database::with(1..=3);
    assert_eq!([COUNTS, ORDERS].map(|page| db.advisory_lock(1, page)), [Granted; 2]);
    db.roll_back(1);
    assert_eq!(db.allocation(2, ORDERS, AllocationKind::InOrder, None), After(0));
    assert_eq!(ask_for_trees(&mut db, 1), Waiting);
    assert_eq!(db.allocation(3, COUNTS, AllocationKind::InOrder, Some(1)), Waiting);
    db.pass(20 * LEASE);
    assert_eq!([1, 3].map(|writer| db.outcome(writer)), [Waiting, After(8)]);
    [2, 3].into_iter().for_each(|writer| db.roll_back(writer));
    assert_eq!(db.outcome(1), Granted);
}

#[test]
fn two_whose_commits_found_no_room_do_not_yield_to_each_other_for_ever() {
    let mut db = Database::with(1..=1);
    assert_eq!([COUNTS, ORDERS].map(|page| db.advisory_lock(1, page)), [Granted; 2]);
    db.roll_back(1);
    for writer in [1, 2] {
        db.retry(writer, 2);
        let mut proposal = db.past.propose(db.saved(), &[], &[]);
        proposal.rows = db.increment(writer.into());
        db.sequencer.submit(id(writer), Request::Commit(proposal.into(), ()), writer, &db.past, db.now);
        let answer = db.sequencer.poll_while(&db.past, db.now, || true, |_| false);
        assert!(matches!(answer, Some((_, Answer::NoRoom))));
    }
    for writer in [1, 2] {
        db.sequencer.submit(id(writer), db.request_for(page_want(COUNTS), COUNTS), writer, &db.past, db.now);
    }
    let mut steps = 0..100;
    assert!(db.sequencer.poll_while(&db.past, db.now, || steps.next().is_some(), |_| true).is_some());
}
