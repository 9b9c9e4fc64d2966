use pagefold_format::tree::{ColumnSet, Columns, Merge};
use pagefold_protocol::rows::LockMode::{Exclusive, Shared, Speculative};
use pagefold_protocol::rows::LockRequest;

use super::*;

/// The one column of [`COUNTS`], and one that nobody changes.
const COUNT: usize = 0;
const OTHER: usize = 1;

impl Database {
    /// What it takes to add to the first count, if that compares with `limit` as it now does.
    fn add(&self, amount: i64, limit: Option<i64>) -> Rows {
        let (tree, range, mut columns) = (BTree::table(COUNTS), KeyRange::rowid(1), Columns::default());
        limit.into_iter().for_each(|limit| columns.add_guard(COUNT, limit));
        let projection = Projection::Columns(columns);
        let digest = tree.digest(&range, &projection, &mut 1, &mut self.pages()).unwrap();
        let merge = Merge { set: ColumnSet::NONE, added: ColumnSet::of(COUNT) };
        Rows {
            ranges: vec![RangeRead { tree, range, projection, digest }],
            max_rowids: Vec::new(),
            changes: vec![change(COUNTS, Action::Merge(merge), 1, amount)],
        }
    }

    fn lock_column(&mut self, writer: Writer, column: usize, mode: LockMode) -> Outcome {
        let lock = Some(LockRequest { mode, columns: ColumnSet::of(column) });
        self.acquire(writer, &Needs { keys: vec![Need { lock, ..need(COUNTS, 1..=1) }], ..Needs::default() })
    }

    fn count(&mut self) -> i64 {
        self.flush();
        self.rows(COUNTS)[0].1
    }
}

#[test]
fn merges_wait_neither_for_each_other_nor_for_the_log() {
    let mut db = Database::with(1..=3);
    assert_eq!([1, 2, 3].map(|writer| db.commit(writer, db.add(writer.into(), None))), [Committed; 3]);
    assert_eq!(db.count(), 6);
}

#[test]
fn a_guard_is_checked_against_merges_that_are_not_yet_durable() {
    let mut db = Database::with(1..=4);
    assert_eq!(db.commit(4, db.add(2, None)), Committed);
    db.flush();
    let outcomes = [1, 2, 3].map(|writer| db.commit(writer, db.add(-1, Some(0))));
    assert_eq!((outcomes, db.count()), ([Committed, Committed, Lost], 0));
}

#[test]
fn a_lock_keeps_out_only_the_merges_and_locks_that_are_about_its_columns() {
    let mut db = Database::with(1..=5);
    assert_eq!(db.lock_column(1, OTHER, Exclusive), Granted);
    assert_eq!(db.commit(2, db.add(1, None)), Committed);
    db.flush();
    assert_eq!(db.lock_column(3, COUNT, Shared), Granted);
    assert_eq!([db.commit(4, db.add(1, None)), db.lock(5, 1..=1, Shared)], [Waiting; 2]);
}

#[test]
fn a_speculative_lock_counts_only_if_one_of_its_columns_has_lately_changed() {
    let mut db = Database::with(1..=5);
    db.pass(Duration::from_secs(30));
    assert_eq!(db.commit(1, db.add(1, None)), Committed);
    db.flush();
    assert_eq!([2, 3].map(|writer| db.lock_column(writer, OTHER, Speculative)), [Granted; 2]);
    assert_eq!([4, 5].map(|writer| db.lock_column(writer, COUNT, Speculative)), [Granted, Waiting]);
}

#[test]
fn a_lock_on_one_column_does_not_stand_for_its_holders_lock_on_another() {
    let mut db = Database::with(1..=2);
    assert_eq!([OTHER, COUNT].map(|column| db.lock_column(1, column, Exclusive)), [Granted; 2]);
    assert_eq!(db.commit(2, db.add(1, None)), Waiting);
}

#[test]
fn a_stream_of_merges_does_not_starve_a_writer_who_reads_the_row() {
    const READER: Writer = 0;
    let mut db = Database::with(READER..=1);
    assert_eq!(db.commit(1, db.add(1, None)), Committed);
    assert_eq!(db.lock_column(READER, COUNT, Exclusive), Waiting);
    // Each merge arrives before the last is durable, so the row is never free by chance.
    let mut merger = 1;
    while db.outcome(READER) == Waiting {
        merger += 1;
        assert!(STEP * merger < LEASE, "it starves");
        db.begin(merger, false);
        db.commit(merger, db.add(1, None));
        let oldest = db.log.remove(0);
        db.past.append(&oldest);
        db.sequencer.saved(oldest.version, db.now);
        db.pass(STEP);
    }
    assert_eq!([db.outcome(READER), db.outcome(merger)], [Granted, Waiting]);
    assert_eq!(db.commit(READER, db.increment(1)), Committed);
    assert_eq!((db.count(), db.outcome(merger)), (i64::from(merger) + 1, Committed));
}
