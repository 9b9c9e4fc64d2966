//! Work that was done before a commit's turn is used only where doing it again would come to the same.

use pagefold_sequencer::{Precheck, Rejection};

use super::validation::Unscheduled;
use super::*;

fn precheck(db: &Unscheduled, rows: &Rows) -> Precheck {
    Precheck::new(rows, db.validator.saved(), db.validator.shape().page_size, &db.past)
}

fn rows_in(db: &Unscheduled, table: PageNo) -> Vec<(i64, i64)> {
    rows_of(&db.past, db.validator.saved(), table)
}

/// It reads a count, and writes in another table.
fn reader_of(db: &Unscheduled, key: i64) -> Rows {
    Rows { changes: vec![change(ITEMS, Action::Insert, key, 0)], ..db.increment(key) }
}

#[test]
fn a_range_that_changes_after_its_precheck_is_a_conflict_even_once_the_validator_has_forgotten_the_commit() {
    for is_forgotten in [false, true] {
        let mut db = Unscheduled::new();
        let rows = reader_of(&db, 1);
        let precheck = precheck(&db, &rows);
        db.commit(2, db.increment(1)).unwrap();
        if is_forgotten {
            db.validator.trim(0);
        }
        assert_eq!(db.commit_prechecked(1, rows, precheck), Err(Rejection::stale(COUNTS)));
    }
}

#[test]
fn a_range_that_changes_in_a_commit_that_is_not_yet_durable_is_a_conflict() {
    let mut db = Unscheduled::new();
    let rows = reader_of(&db, 1);
    let rival = Proposal { rows: db.increment(1), ..db.past.propose(db.validator.saved(), &[], &[]) };
    db.validator.commit(id(2), rival, &db.past).unwrap();
    let precheck = precheck(&db, &rows);
    assert_eq!(db.commit_prechecked(1, rows, precheck), Err(Rejection::stale(COUNTS)));
}

#[test]
fn a_range_that_fails_its_precheck_is_a_conflict_beside_others_that_pass() {
    let mut db = Unscheduled::new();
    let rows = both(both(reader_of(&db, 1), reader_of(&db, 2)), reader_of(&db, 3));
    db.commit(2, db.increment(2)).unwrap();
    let precheck = precheck(&db, &rows);
    assert_eq!(db.commit_prechecked(1, rows, precheck), Err(Rejection::stale(COUNTS)));
}

#[test]
fn a_leaf_that_changes_after_its_precheck_is_edited_again() {
    let mut db = Unscheduled::new();
    let rows = both(db.increment(1), insert(ORDERS, 0));
    let precheck = precheck(&db, &rows);
    db.commit(2, db.increment(2)).unwrap();
    db.commit_prechecked(1, rows, precheck).unwrap();
    assert_eq!(rows_in(&db, COUNTS)[..3], [(1, 1), (2, 1), (3, 0)]);
    assert_eq!(rows_in(&db, ORDERS), [(1, 0)]);
}

#[test]
fn changes_that_need_a_new_page_are_all_made_in_their_turn() {
    let mut db = Unscheduled::new();
    let changes = (1..=200).map(|rowid| change(ITEMS, Action::Insert, rowid, 0)).collect();
    let rows = Rows { changes, ..Rows::default() };
    let precheck = precheck(&db, &rows);
    db.commit_prechecked(1, rows, precheck).unwrap();
    assert_eq!(rows_in(&db, ITEMS).len(), 200);
}

#[test]
fn a_change_that_fails_its_precheck_is_a_conflict() {
    let mut db = Unscheduled::new();
    let changes = vec![change(COUNTS, Action::Update, 1, 9), change(COUNTS, Action::Insert, 2, 9)];
    let rows = Rows { changes, ..Rows::default() };
    let precheck = precheck(&db, &rows);
    assert_eq!(db.commit_prechecked(1, rows, precheck), Err(Rejection::stale(COUNTS)));
}
