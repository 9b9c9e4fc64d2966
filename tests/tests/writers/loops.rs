//! A loop that writes outside a transaction as it reads a cursor.

use pagefold_tests::{Pagefold, Sql, connect, is_busy};

const TABLES: &str = "CREATE TABLE other(a); CREATE TABLE notes(a); CREATE TABLE invoices(sent);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40) INSERT INTO invoices SELECT 0 FROM n";

#[test]
fn it_finishes_though_it_and_another_writer_grow_the_file_and_reuse_free_pages() {
    for options in [&[][..], &["--force-rows"]] {
        let pagefold = Pagefold::serve_with(options);
        for writers in ["many", "one"] {
            let db = connect(&format!("{}&writers={writers}", pagefold.uri(writers))).unwrap();
            let rival = pagefold.open(writers);
            db.run(TABLES);
            let mut query = db.prepare("SELECT rowid FROM invoices").unwrap();
            for id in query.query_map([], |row| row.get::<_, i64>(0)).unwrap().map(Result::unwrap) {
                let churn = |table: &str, bytes: i64| {
                    format!(
                        "INSERT INTO {table}(rowid, a) VALUES ({id}, printf('%.{bytes}c', 'x'));
                         DELETE FROM {table} WHERE rowid < {id} - {id} % 4"
                    )
                };
                db.run(&format!("UPDATE invoices SET sent = sent + 1 WHERE rowid = {id}"));
                rival.run(&churn("other", 1000 + id * 7919 % 30_000));
                db.run(&churn("notes", 1000 + id * 5003 % 20_000));
            }
            let fresh = pagefold.open(writers);
            assert_eq!(fresh.number("SELECT sum(sent) FROM invoices"), 40);
            assert_eq!(fresh.text("PRAGMA integrity_check"), "ok");
            assert_eq!(fresh.text("SELECT trim(other.a || notes.a, 'x') FROM other, notes"), "");
        }
    }
}

#[test]
fn it_is_busy_if_another_has_changed_a_row_that_its_cursor_holds() {
    let pagefold = Pagefold::serve();
    let (db, rival) = (pagefold.open("db"), pagefold.open("db"));
    db.run(TABLES);
    let mut query = db.prepare("SELECT sent FROM invoices").unwrap();
    let mut rows = query.query([]).unwrap();
    rows.next().unwrap();
    rival.run("UPDATE invoices SET sent = 100 WHERE rowid = 2; INSERT INTO other VALUES (zeroblob(9000))");
    assert!(db.execute_batch("UPDATE invoices SET sent = 1 WHERE rowid = 2").is_err_and(|it| is_busy(&it)));
    assert_eq!(rival.number("SELECT sum(sent) FROM invoices"), 100);
}
