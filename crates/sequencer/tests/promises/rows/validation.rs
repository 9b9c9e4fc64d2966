//! Reservations and loose ids hold with no scheduler at all: here the validator is asked directly.

use pagefold_sequencer::{Precheck, Rejection};

use super::*;

pub struct Unscheduled {
    pub validator: Validator,
    pub past: Versions,
}

impl Unscheduled {
    /// Each of [`KEYS`] has a count of 0.
    pub fn new() -> Self {
        let (past, validator) = empty_tables();
        let mut this = Self { validator, past };
        let changes = KEYS.map(|key| change(COUNTS, Action::Insert, key, 0)).collect();
        this.commit(0, Rows { changes, ..Rows::default() }).unwrap();
        this
    }

    pub fn commit(&mut self, writer: Writer, rows: Rows) -> Result<(), Rejection> {
        self.commit_prechecked(writer, rows, Precheck::default())
    }

    pub fn commit_prechecked(
        &mut self,
        writer: Writer,
        rows: Rows,
        precheck: Precheck,
    ) -> Result<(), Rejection> {
        self.save(writer, Proposal { rows, precheck, ..self.past.propose(self.validator.saved(), &[], &[]) })
    }

    fn save(&mut self, writer: Writer, proposal: Proposal) -> Result<(), Rejection> {
        let effects = self.validator.commit(id(writer), proposal, &self.past)?;
        self.past.append(&effects);
        self.validator.mark_saved(effects.version);
        self.validator.check_invariants();
        Ok(())
    }

    pub fn increment(&self, key: i64) -> Rows {
        increment(&self.past, self.validator.saved(), key)
    }

    fn lock(&mut self, writer: Writer) -> Result<(), Rejection> {
        self.validator.lock(id(writer), None, &self.past, Instant::now())
    }

    fn predicate_lock(&mut self, writer: Writer, rows: &Rows) -> Result<(), Rejection> {
        let writes = rows.changes.iter().map(|it| need(it.tree.root, it.rowid..=it.rowid)).collect();
        let rows = Rows { changes: Vec::new(), ..rows.clone() };
        let wanted = PredicateLock { snapshot: self.validator.saved(), reads: [1].into(), rows, writes };
        self.validator.predicate_lock(id(writer), &wanted, &self.past, Instant::now())
    }

    /// A commit of pages, which rewrites one as it is.
    fn touch(&mut self, writer: Writer, page: PageNo) -> Result<(), Rejection> {
        let content = self.past.page(page, self.validator.saved()).unwrap();
        self.save(writer, self.past.propose(self.validator.saved(), &[], &[(page.0, content)]))
    }

    /// The maximum rowid of a rowid allocation for one event.
    fn allocation(&mut self) -> i64 {
        let counter = Counter { table: EVENTS, sequence: None };
        self.validator.issue_loose_ids(&counter, 1, &self.past).unwrap().unwrap().0
    }
}

fn events(action: Action, rowid: i64) -> Rows {
    Rows { changes: vec![change(EVENTS, action, rowid, 0)], ..Rows::default() }
}

#[test]
fn beside_the_lock_nothing_is_committed_or_reserved() {
    let mut db = Unscheduled::new();
    db.lock(1).unwrap();
    let attempts = [
        db.commit(2, db.increment(1)),
        db.touch(2, ITEMS),
        db.lock(2),
        db.predicate_lock(2, &db.increment(1)),
    ];
    assert_eq!(attempts, [Err(Rejection::Reserved(id(1))); 4]);
    assert_eq!([db.touch(1, ITEMS), db.touch(2, ITEMS)], [Ok(()); 2]);
}

#[test]
fn beside_a_predicate_lock_nothing_that_might_break_it_is_committed_or_reserved() {
    let mut db = Unscheduled::new();
    let rows = db.increment(1);
    db.predicate_lock(1, &rows).unwrap();
    let attempts = [db.commit(2, rows.clone()), db.touch(2, ITEMS), db.lock(2), db.predicate_lock(2, &rows)];
    assert_eq!(attempts, [Err(Rejection::Reserved(id(1))); 4]);
    assert_eq!([db.predicate_lock(2, &db.increment(2)), db.commit(3, db.increment(3))], [Ok(()); 2]);
    assert_eq!(db.commit(2, rows.clone()), Err(Rejection::Reserved(id(1))), "that is not what it foretold");
    assert_eq!(db.commit(1, rows), Ok(()));
}

#[test]
fn beside_a_converted_lock_nothing_is_committed_reserved_or_converted() {
    let mut db = Unscheduled::new();
    let second = db.increment(2);
    assert_eq!([db.predicate_lock(1, &db.increment(1)), db.predicate_lock(2, &second)], [Ok(()); 2]);
    assert_eq!(db.validator.reservations.convert(id(3)), Err(Rejection::Unreservable));
    db.validator.reservations.convert(id(1)).unwrap();
    let attempts = [
        db.commit(2, second.clone()),
        db.commit(3, db.increment(3)),
        db.predicate_lock(3, &db.increment(3)),
        db.validator.reservations.convert(id(2)),
    ];
    assert_eq!(attempts, [Err(Rejection::Reserved(id(1))); 4]);
    assert_eq!([db.touch(1, ITEMS), db.commit(2, second)], [Ok(()); 2]);
}

#[test]
fn nothing_is_reserved_for_reads_that_are_stale() {
    let mut db = Unscheduled::new();
    let (snapshot, rows) = (db.validator.saved(), db.increment(1));
    db.commit(2, rows.clone()).unwrap();
    let position = Position { snapshot, reads: [1, COUNTS.0].into(), ceiling: u32::MAX, losses: 0 };
    let locked = db.validator.lock(id(1), Some(&position), &db.past, Instant::now());
    assert_eq!([locked, db.predicate_lock(1, &rows)], [Err(Rejection::stale(COUNTS)); 2]);
}

#[test]
fn a_loose_allocation_commits_once_even_if_it_has_left_no_row() {
    let mut db = Unscheduled::new();
    let max_rowid = db.allocation();
    db.commit(1, Rows { max_rowids: insert_loose(EVENTS, max_rowid).max_rowids, ..db.increment(1) }).unwrap();
    assert_eq!(db.commit(2, insert_loose(EVENTS, max_rowid)), Err(Rejection::stale(EVENTS)));
}

#[test]
fn a_loose_allocation_that_was_never_issued_does_not_commit() {
    let mut db = Unscheduled::new();
    let max_rowid = db.allocation();
    assert_eq!(db.commit(1, insert_loose(EVENTS, max_rowid + 1)), Err(Rejection::stale(EVENTS)));
}

#[test]
fn a_loose_id_below_the_maximum_rowid_that_another_has_used_is_refused_even_if_its_row_is_gone() {
    let mut db = Unscheduled::new();
    let (first, second) = (db.allocation(), db.allocation());
    db.commit(2, insert_loose(EVENTS, second)).unwrap();
    db.commit(3, events(Action::Insert, first + 1)).unwrap();
    db.commit(3, events(Action::Delete, first + 1)).unwrap();
    assert_eq!(db.commit(1, insert_loose(EVENTS, first)), Err(Rejection::stale(EVENTS)));
}

#[test]
fn a_loose_id_that_the_maximum_rowid_has_passed_without_a_rowid_allocation_is_refused() {
    let mut db = Unscheduled::new();
    let max_rowid = db.allocation();
    db.commit(2, events(Action::Insert, max_rowid + 2)).unwrap();
    assert_eq!(db.commit(1, insert_loose(EVENTS, max_rowid)), Err(Rejection::stale(EVENTS)));
}

#[test]
fn nobody_else_redeems_a_rowid_allocation_under_a_predicate_lock() {
    let mut db = Unscheduled::new();
    let rows = insert_loose(EVENTS, db.allocation());
    db.predicate_lock(1, &rows).unwrap();
    assert_eq!(
        db.commit(2, Rows { max_rowids: rows.max_rowids, ..db.increment(1) }),
        Err(Rejection::Reserved(id(1)))
    );
}

#[test]
fn loose_ids_start_afresh_from_the_table_after_a_change_of_the_schema() {
    let mut db = Unscheduled::new();
    assert_eq!([db.allocation(), db.allocation()], [0, 1]);
    db.touch(1, PageNo::FIRST).unwrap();
    assert_eq!(db.allocation(), 0);
}
