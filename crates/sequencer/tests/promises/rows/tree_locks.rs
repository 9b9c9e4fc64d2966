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
