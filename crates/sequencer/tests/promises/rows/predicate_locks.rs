use pagefold_protocol::rows::AllocationKind::{Certain, Loose};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Writer 1 has a predicate lock for the rows that are returned.
fn predicate_locked(writers: Writer) -> (Database, Rows) {
    let mut db = Database::with(1..=writers);
    let rows = db.increment(1);
    assert_eq!(db.predicate_lock(1, &rows), PredicateLocked);
    (db, rows)
}

#[test]
fn only_commits_that_might_change_what_was_predicate_locked_wait() {
    let (mut db, rows) = predicate_locked(4);
    assert_eq!([db.commit(2, db.increment(1)), db.commit_pages(3, 2)], [Waiting; 2]);
    assert_eq!(db.commit(4, db.increment(3)), Committed);
    assert_eq!(db.commit(1, rows), Committed);
    assert_eq!([2, 3].map(|writer| db.outcome(writer)), [Lost; 2]);
}

#[test]
fn a_row_that_is_out_is_kept_for_a_short_time_though_its_link_is_closed_in_good_order() {
    let (mut db, _) = predicate_locked(2);
    assert_eq!(db.commit(2, db.increment(1)), Waiting);
    db.silent.insert(1);
    db.sequencer.disconnect(id(1).link, db.now);
    db.pass(SECOND);
    assert_eq!(db.outcome(2), Waiting);
    db.pass(SECOND);
    assert_eq!(db.outcome(2), Committed);
}

#[test]
fn what_has_changed_already_is_not_predicate_locked() {
    let mut db = Database::with(1..=2);
    assert_eq!(db.commit(2, db.increment(1)), Committed);
    assert_eq!(db.predicate_lock(1, &db.increment(1)), Lost);
}

#[test]
fn predicate_locks_that_clash_are_given_one_at_a_time() {
    let (mut db, rows) = predicate_locked(3);
    assert_eq!(
        [db.predicate_lock(2, &rows), db.predicate_lock(3, &db.increment(2))],
        [Waiting, PredicateLocked]
    );
    db.roll_back(1);
    assert_eq!(db.outcome(2), PredicateLocked);
}

#[test]
fn a_holder_commits_past_range_locks_and_page_locks() {
    let (mut db, rows) = predicate_locked(3);
    assert_eq!([db.lock(2, 1..=1, LockMode::Exclusive), db.advisory_lock(3, COUNTS)], [Granted; 2]);
    assert_eq!(db.commit(1, rows), Committed);
}

#[test]
fn a_holder_cannot_make_itself_wait_for_one_who_waits_for_it() {
    let (mut db, rows) = predicate_locked(2);
    assert_eq!([db.lock(2, 2..=2, LockMode::Exclusive), db.advisory_lock(2, ITEMS)], [Granted; 2]);
    assert_eq!(db.allocation(2, ORDERS, Certain, None), After(0));
    assert_eq!([db.lock(1, 2..=2, LockMode::Exclusive), db.advisory_lock(1, ITEMS)], [Granted; 2]);
    assert_eq!(db.allocation(1, ORDERS, Certain, None), Granted);
    assert_eq!(db.commit_pages(2, 1), Waiting);
    assert_eq!(db.commit(1, rows), Committed);
}

#[test]
fn a_holder_with_many_changes_in_a_range_that_it_foretold_does_not_wait() {
    let (mut db, _) = predicate_locked(3);
    let mut rows = db.increment(2);
    rows.changes.extend((1..=100).map(|rowid| change(ITEMS, Action::Insert, rowid, 0)));
    let writes = vec![need(COUNTS, 2..=2), need(ITEMS, 1..=100)];
    assert_eq!(db.predicate_lock_with(2, &rows, writes), PredicateLocked);
    assert_eq!(db.commit(3, db.increment(2)), Waiting);
    assert_eq!(db.commit(2, rows), Committed);
}

#[test]
fn a_holder_that_goes_beyond_its_predicate_lock_does_not_break_anothers() {
    let (mut db, rows) = predicate_locked(2);
    assert_eq!(db.predicate_lock(2, &db.increment(2)), PredicateLocked);
    assert_eq!(db.commit(2, both(db.increment(2), db.increment(1))), Waiting);
    assert_eq!(db.commit(1, rows), Committed);
}

#[test]
fn a_predicate_locked_id_is_taken_by_nobody_else() {
    for (kind, rows) in [(Certain, insert(EVENTS, 0)), (Loose, insert_loose(EVENTS, 0))] {
        let mut db = Database::with(1..=3);
        assert_eq!(db.allocation(1, EVENTS, kind, Some(1)), After(0));
        assert_eq!(db.predicate_lock(1, &rows), PredicateLocked);
        let given = Rows { max_rowids: Vec::new(), ..insert(EVENTS, 0) };
        assert_eq!(db.commit(2, given.clone()), Waiting);
        // The same id, beside a row that has a loose allocation of its own.
        let After(max_rowid) = db.allocation(3, EVENTS, Loose, Some(1)) else { panic!() };
        assert_eq!(db.commit(3, both(insert_loose(EVENTS, max_rowid), given)), Waiting);
        assert_eq!(db.commit(1, rows), Committed);
    }
}

#[test]
fn predicate_locked_inserts_with_loose_ids_run_side_by_side() {
    let mut db = Database::with(1..=2);
    for (writer, max_rowid) in [(1, 0), (2, 1)] {
        assert_eq!(db.allocation(writer, EVENTS, Loose, Some(1)), After(max_rowid));
        assert_eq!(db.predicate_lock(writer, &insert_loose(EVENTS, max_rowid)), PredicateLocked);
    }
    assert_eq!(
        [db.commit(2, insert_loose(EVENTS, 1)), db.commit(1, insert_loose(EVENTS, 0))],
        [Committed; 2]
    );
}

#[test]
fn a_commit_of_pages_goes_before_predicate_locks_that_come_after_it() {
    let (mut db, _) = predicate_locked(3);
    assert_eq!([db.commit_pages(2, 2), db.predicate_lock(3, &db.increment(3))], [Waiting; 2]);
    db.roll_back(1);
    assert_eq!([2, 3].map(|writer| db.outcome(writer)), [Committed, PredicateLocked]);
}

#[test]
fn one_who_wants_to_be_alone_waits_for_predicate_locks_but_not_for_a_stream_of_them() {
    const ALONE: Writer = 100;
    let (mut db, _) = predicate_locked(1);
    assert_eq!(db.begin(ALONE, true), Waiting);
    // Each asks without beginning, and while the one before still has its own.
    let mut holder = 1;
    while db.predicate_lock(holder + 1, &db.increment(i64::from(holder % 2) + 1)) == PredicateLocked {
        db.roll_back(holder);
        db.pass(SECOND / 4);
        holder += 1;
        assert!(holder < 20, "it is starved");
    }
    db.pass(4 * SECOND);
    assert_eq!(db.outcome(ALONE), Waiting);
    db.roll_back(holder);
    assert_eq!(db.outcome(ALONE), Granted);
}

#[test]
fn a_predicate_lock_lapses_in_silence_and_never_otherwise() {
    let (mut db, rows) = predicate_locked(2);
    assert_eq!(db.commit_pages(2, 1), Waiting);
    db.pass(400 * SECOND);
    db.silent.insert(1);
    db.pass(3 * SECOND);
    assert_eq!(db.outcome(2), Waiting);
    db.pass(2 * STEP);
    assert_eq!([db.outcome(2), db.commit(1, rows)], [Committed, Lost]);
}

#[test]
fn a_predicate_locked_loose_allocation_is_not_forgotten_however_many_others_are_abandoned() {
    let mut db = Database::with(1..=3);
    assert_eq!([1, 2].map(|writer| db.allocation(writer, EVENTS, Loose, Some(1))), [After(0), After(1)]);
    assert_eq!(db.predicate_lock(1, &insert_loose(EVENTS, 0)), PredicateLocked);
    let ids =
        vec![IdRequest { counter: Counter { table: EVENTS, sequence: None }, count: None, kind: Loose }];
    let needs = Needs { ids, ..Needs::default() };
    for _ in 0..40_000 {
        let position = Position { snapshot: db.saved(), reads: PageSet::new(), ceiling: 0, losses: 0 };
        let request = Request::Acquire(Acquisition::new(&needs, position, Epoch(1)).into());
        db.sequencer.submit(id(3), request, 3, &db.past, db.now);
        db.sequencer.poll(&db.past, db.now).unwrap();
    }
    assert_eq!(
        [db.commit(2, insert_loose(EVENTS, 1)), db.commit(1, insert_loose(EVENTS, 0))],
        [Lost, Committed]
    );
}

#[test]
fn what_was_read_as_pages_is_not_predicate_locked() {
    let mut db = Database::with(1..=1);
    let wanted = PredicateLock {
        snapshot: db.saved(),
        reads: [1, COUNTS.0].into(),
        rows: Rows::default(),
        writes: Vec::new(),
    };
    assert_eq!(db.ask(1, Request::PredicateLock(wanted.into())), Lost);
}

#[test]
fn a_holder_whose_commit_is_refused_keeps_its_lock_and_commits_pages_once_it_has_converted_that() {
    let (mut db, mut rows) = predicate_locked(3);
    rows.changes.push(change(COUNTS, Action::Insert, 1, 0));
    assert_eq!(db.commit(1, rows), Lost);
    assert_eq!([db.commit(2, db.increment(1)), db.commit(3, db.increment(2))], [Waiting, Committed]);
    // It can't read a version that is not durable.
    assert_eq!(db.convert(1), Waiting);
    db.flush();
    assert_eq!((db.outcome(1), db.commit_pages(1, 1), db.outcome(2)), (Locked, Committed, Lost));
}

#[test]
fn nobody_gets_past_a_converted_lock_and_other_holders_keep_theirs() {
    let (mut db, _) = predicate_locked(5);
    let (second, third) = (db.increment(2), db.increment(3));
    assert_eq!([db.predicate_lock(2, &second), db.predicate_lock(3, &third)], [PredicateLocked; 2]);
    assert_eq!(db.convert(1), Locked);
    assert_eq!([db.commit(2, second.clone()), db.convert(3)], [BehindConverter; 2]);
    assert_eq!([db.commit(4, db.increment(2)), db.predicate_lock(5, &db.increment(5))], [Waiting; 2]);
    db.pass(SECOND);
    assert_eq!([db.commit_pages(1, 1), db.commit(2, second)], [Committed; 2]);
    db.flush();
    assert_eq!([db.outcome(4), db.convert(3), db.commit_pages(3, 3)], [Lost, Locked, Committed]);
    db.flush();
    assert_eq!(db.rows(COUNTS)[..3], [(1, 1), (2, 1), (3, 1)]);
}

#[test]
fn a_converted_lock_ends_with_its_holders_silence() {
    let (mut db, _) = predicate_locked(2);
    assert_eq!([db.convert(1), db.commit(2, db.increment(2))], [Locked, Waiting]);
    db.silent.insert(1);
    db.pass(4 * SECOND);
    assert_eq!([db.outcome(2), db.convert(1)], [Committed, Lost]);
}

#[test]
fn those_who_wait_make_way_for_a_holder_that_cannot_get_through() {
    let (mut db, rows) = predicate_locked(2);
    assert_eq!(db.commit(2, rows.clone()), Waiting);
    db.sequencer.give_up_if(|_| true, db.now);
    db.poll();
    assert_eq!([db.outcome(2), db.commit(1, rows)], [Lost, Committed]);
}
