//! Reservations and loose ids hold with no scheduler at all: here the ledger is asked directly.

use pagefold_sequencer::{Precheck, Rejection};

use super::*;

pub struct Unscheduled {
    pub ledger: Ledger,
    pub past: Versions,
}

impl Unscheduled {
    /// Each of [`KEYS`] has a count of 0.
    pub fn new() -> Self {
        let (past, ledger) = empty_tables();
        let mut this = Self { ledger, past };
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
        self.save(writer, Proposal { rows, precheck, ..self.past.propose(self.ledger.saved(), &[], &[]) })
    }

    fn save(&mut self, writer: Writer, proposal: Proposal) -> Result<(), Rejection> {
        let effects = self.ledger.commit(id(writer), proposal, &self.past)?;
        self.past.append(&effects);
        self.ledger.mark_saved(effects.version);
        self.ledger.check_invariants();
        Ok(())
    }

    pub fn increment(&self, key: i64) -> Rows {
        increment(&self.past, self.ledger.saved(), key)
    }

    fn lock(&mut self, writer: Writer) -> Result<(), Rejection> {
        self.ledger.lock(id(writer), None, &self.past, Instant::now())
    }

    fn guarantee(&mut self, writer: Writer, rows: &Rows) -> Result<(), Rejection> {
        let writes = rows.changes.iter().map(|it| need(it.tree.root, it.rowid..=it.rowid)).collect();
        let rows = Rows { changes: Vec::new(), ..rows.clone() };
        let terms = Guarantee { snapshot: self.ledger.saved(), reads: [1].into(), rows, writes };
        self.ledger.guarantee(id(writer), &terms, &self.past, Instant::now())
    }

    /// A commit of pages, which rewrites one as it is.
    fn touch(&mut self, writer: Writer, page: PageNo) -> Result<(), Rejection> {
        let content = self.past.page(page, self.ledger.saved()).unwrap();
        self.save(writer, self.past.propose(self.ledger.saved(), &[], &[(page.0, content)]))
    }

    /// The floor of a ticket for one event.
    fn ticket(&mut self) -> i64 {
        let counter = Counter { table: EVENTS, sequence: None };
        self.ledger.issue_loose_ids(&counter, 1, &self.past).unwrap().unwrap().0
    }
}

fn events(action: Action, rowid: i64) -> Rows {
    Rows { changes: vec![change(EVENTS, action, rowid, 0)], ..Rows::default() }
}

#[test]
fn beside_the_lock_nothing_is_committed_or_reserved() {
    let mut db = Unscheduled::new();
    db.lock(1).unwrap();
    let attempts =
        [db.commit(2, db.increment(1)), db.touch(2, ITEMS), db.lock(2), db.guarantee(2, &db.increment(1))];
    assert_eq!(attempts, [Err(Rejection::Reserved(id(1))); 4]);
    assert_eq!([db.touch(1, ITEMS), db.touch(2, ITEMS)], [Ok(()); 2]);
}

#[test]
fn beside_a_guarantee_nothing_that_might_break_it_is_committed_or_reserved() {
    let mut db = Unscheduled::new();
    let rows = db.increment(1);
    db.guarantee(1, &rows).unwrap();
    let attempts = [db.commit(2, rows.clone()), db.touch(2, ITEMS), db.lock(2), db.guarantee(2, &rows)];
    assert_eq!(attempts, [Err(Rejection::Reserved(id(1))); 4]);
    assert_eq!([db.guarantee(2, &db.increment(2)), db.commit(3, db.increment(3))], [Ok(()); 2]);
    assert_eq!(db.commit(2, rows.clone()), Err(Rejection::Reserved(id(1))), "that is not what it foretold");
    assert_eq!(db.commit(1, rows), Ok(()));
}

#[test]
fn nothing_is_reserved_for_reads_that_are_stale() {
    let mut db = Unscheduled::new();
    let (snapshot, rows) = (db.ledger.saved(), db.increment(1));
    db.commit(2, rows.clone()).unwrap();
    let position = Position { snapshot, reads: [1, COUNTS.0].into(), ceiling: u32::MAX, losses: 0 };
    let locked = db.ledger.lock(id(1), Some(&position), &db.past, Instant::now());
    assert_eq!([locked, db.guarantee(1, &rows)], [Err(Rejection::Stale(COUNTS)); 2]);
}

#[test]
fn a_loose_ticket_commits_once_even_if_it_has_left_no_row() {
    let mut db = Unscheduled::new();
    let floor = db.ticket();
    db.commit(1, Rows { floors: insert_loose(EVENTS, floor).floors, ..db.increment(1) }).unwrap();
    assert_eq!(db.commit(2, insert_loose(EVENTS, floor)), Err(Rejection::Stale(EVENTS)));
}

#[test]
fn a_loose_ticket_that_was_never_issued_does_not_commit() {
    let mut db = Unscheduled::new();
    let floor = db.ticket();
    assert_eq!(db.commit(1, insert_loose(EVENTS, floor + 1)), Err(Rejection::Stale(EVENTS)));
}

#[test]
fn a_loose_id_below_the_floor_that_another_has_used_is_refused_even_if_its_row_is_gone() {
    let mut db = Unscheduled::new();
    let (first, second) = (db.ticket(), db.ticket());
    db.commit(2, insert_loose(EVENTS, second)).unwrap();
    db.commit(3, events(Action::Insert, first + 1)).unwrap();
    db.commit(3, events(Action::Delete, first + 1)).unwrap();
    assert_eq!(db.commit(1, insert_loose(EVENTS, first)), Err(Rejection::Stale(EVENTS)));
}

#[test]
fn a_loose_id_that_the_floor_has_passed_without_a_ticket_is_refused() {
    let mut db = Unscheduled::new();
    let floor = db.ticket();
    db.commit(2, events(Action::Insert, floor + 2)).unwrap();
    assert_eq!(db.commit(1, insert_loose(EVENTS, floor)), Err(Rejection::Stale(EVENTS)));
}

#[test]
fn nobody_else_redeems_a_guaranteed_ticket() {
    let mut db = Unscheduled::new();
    let rows = insert_loose(EVENTS, db.ticket());
    db.guarantee(1, &rows).unwrap();
    assert_eq!(
        db.commit(2, Rows { floors: rows.floors, ..db.increment(1) }),
        Err(Rejection::Reserved(id(1)))
    );
}

#[test]
fn loose_ids_start_afresh_from_the_table_after_a_change_of_the_schema() {
    let mut db = Unscheduled::new();
    assert_eq!([db.ticket(), db.ticket()], [0, 1]);
    db.touch(1, PageNo::FIRST).unwrap();
    assert_eq!(db.ticket(), 0);
}
