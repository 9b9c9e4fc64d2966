//! The first transactions of a process, which has yet to learn what its statements lead to.

use pagefold_tests::{Sql, is_busy};

use crate::row_hazards::two_writers;

const TABLE: &str =
    "CREATE TABLE t(id INTEGER PRIMARY KEY, n, body); INSERT INTO t VALUES (1, 0, ''), (2, 0, '')";
const FREE_PAGES: &str = "INSERT INTO t VALUES (3, 0, zeroblob(40000)); DELETE FROM t WHERE id = 3";
const LOOK_UP: &str = "BEGIN; SELECT n FROM t WHERE id = 1";

#[test]
fn a_report_that_begins_with_a_lookup_sees_the_true_file() {
    let (_pagefold, writer, db) = two_writers(&format!("{TABLE}; {FREE_PAGES}"));
    db.run(LOOK_UP);
    for measure in ["PRAGMA page_count", "PRAGMA freelist_count"] {
        assert_eq!(db.number(measure), writer.number(measure));
    }
    db.check();
}

#[test]
fn a_write_that_begins_with_a_lookup_is_validated_by_its_rows() {
    for (history, changed_row) in [("", 2), (FREE_PAGES, 2), (FREE_PAGES, 1)] {
        let (_pagefold, other, db) = two_writers(&format!("{TABLE}; {history}"));
        db.run(&format!("{LOOK_UP}; INSERT INTO t VALUES (10, 0, zeroblob(20000))"));
        other.run(&format!("UPDATE t SET n = 1, body = zeroblob(30000) WHERE id = {changed_row}"));
        let has_lost = db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error));
        let length = other.number("SELECT sum(length(body)) FROM t");
        assert_eq!((has_lost, length), if changed_row == 1 { (true, 30000) } else { (false, 50000) });
        other.check();
    }
}
