//! Statements with `RETURNING` outside a transaction, whose drivers take the first row and ignore all that follows.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::{CStr, c_int, c_uint, c_void};
use std::sync::Barrier;
use std::thread;

use pagefold_tests::{Pagefold, Sql, is_busy};
use rusqlite::{Connection, Params, ffi};

const WRITERS: usize = 6;
const ROUNDS: usize = 60;
const INSERT: &str = "INSERT INTO orders(who) VALUES (?1) RETURNING id";
const COUNT: &str = "UPDATE counts SET n = n + 1 WHERE id = ?1 RETURNING n";

/// A lease that is this long does not run out on a crowded machine.
fn shop(ids: &str) -> Pagefold {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "10s"]);
    pagefold.open("db").run(
        "CREATE TABLE orders(id INTEGER PRIMARY KEY AUTOINCREMENT, who); CREATE INDEX by_who ON orders(who);
         CREATE TABLE counts(id INTEGER PRIMARY KEY, n, note); INSERT INTO counts(id, n) VALUES (1, 0), (2, 0)",
    );
    pagefold.command(&["set", "db", "ids", ids]);
    pagefold
}

/// Takes the first row, and resets the statement without asking how that went.
fn first_row(db: &Connection, sql: &str, values: impl Params + Copy) -> i64 {
    loop {
        match db.prepare_cached(sql).and_then(|mut statement| statement.query_row(values, |row| row.get(0))) {
            Err(error) if is_busy(&error) => {}
            result => return result.unwrap(),
        }
    }
}

/// What each of some writers returns, and how many of their commits went as rows.
fn race<T: Send>(pagefold: &Pagefold, work: impl Fn(&Connection, i64) -> T + Sync) -> (Vec<T>, u64) {
    let run = |writer: usize| {
        let db = pagefold.open("db");
        let results: Vec<_> = (0..ROUNDS).map(|round| work(&db, (writer * ROUNDS + round) as i64)).collect();
        (results, db.stat("row_commits"))
    };
    let (results, row_commits): (Vec<_>, Vec<_>) = thread::scope(|scope| {
        let threads: Vec<_> = (0..WRITERS).map(|writer| scope.spawn(move || run(writer))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).unzip()
    });
    (results.into_iter().flatten().collect(), row_commits.into_iter().sum())
}

fn orders(db: &Connection) -> BTreeSet<(i64, i64)> {
    let mut all = db.prepare("SELECT id, who FROM orders").unwrap();
    all.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect()
}

#[test]
fn every_id_that_racing_inserts_return_is_saved() {
    for ids in ["exact", "loose"] {
        let pagefold = shop(ids);
        let (given, row_commits) = race(&pagefold, |db, who| (first_row(db, INSERT, [who]), who));
        let db = pagefold.open("db");
        assert_eq!(orders(&db), given.into_iter().collect(), "{ids}");
        assert!(ids == "loose" || db.number("SELECT max(id) = count(*) FROM orders") == 1);
        assert!(
            row_commits > (WRITERS * ROUNDS / 4) as u64,
            "{row_commits} had a predicate lock, with {ids} ids"
        );
        db.check();
    }
}

#[test]
fn racing_updates_return_each_number_once_beside_changes_of_the_schema() {
    let pagefold = shop("exact");
    let (given, row_commits) = race(&pagefold, |db, turn| {
        if turn % 50 == 49 {
            pagefold_tests::retry(db, || db.execute_batch(&format!("CREATE TABLE t{turn}(a)")));
        }
        (turn % 2, first_row(db, COUNT, [1 + turn % 2]))
    });
    let each = (WRITERS * ROUNDS / 2) as i64;
    let expected = (0..2).flat_map(|row| (1..=each).map(move |number| (row, number)));
    assert_eq!(BTreeSet::from_iter(given), expected.collect());
    assert_eq!(pagefold.open("db").number("SELECT sum(n) FROM counts"), 2 * each);
    assert!(row_commits > 0);
}

/// A connection that has run a statement often enough for it to be given a predicate lock, if it can be.
pub fn practised(pagefold: &Pagefold, sql: &str, values: impl Params + Copy) -> Connection {
    let db = pagefold.open("db");
    (0..5).for_each(|_| _ = first_row(&db, sql, values));
    db
}

#[test]
fn others_commit_beside_a_predicate_locked_statement() {
    let pagefold = shop("loose");
    let (db, other) = (practised(&pagefold, INSERT, [0]), practised(&pagefold, INSERT, [0]));
    let mut insert = db.prepare(INSERT).unwrap();
    let mut rows = insert.query([1]).unwrap();
    let id: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
    let others = first_row(&other, INSERT, [2]);
    other.run("UPDATE counts SET n = 1 WHERE id = 1");
    // Nor does a change of the rules come between a statement and its commit.
    pagefold.command(&["set", "db", "ids", "exact"]);
    drop(rows);
    assert!(orders(&other).is_superset(&[(id, 1), (others, 2)].into()));
}

thread_local! {
    static LOG: RefCell<Vec<String>> = RefCell::default();
}

/// This can be done while a statement is open.
#[allow(unsafe_code)]
fn log_sql(db: &Connection) {
    unsafe extern "C" fn log(_: c_uint, _: *mut c_void, _: *mut c_void, text: *mut c_void) -> c_int {
        // SAFETY: this event comes with a text.
        let text = unsafe { CStr::from_ptr(text.cast()) };
        LOG.with_borrow_mut(|log| log.push(text.to_string_lossy().into()));
        0
    }
    // SAFETY: the connection is open, and the callback needs no context.
    unsafe { ffi::sqlite3_trace_v2(db.handle(), ffi::SQLITE_TRACE_STMT, Some(log), std::ptr::null_mut()) };
}

#[test]
fn others_commit_beside_a_returned_row_though_the_application_logs_its_sql() {
    let pagefold = shop("exact");
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    let count = "UPDATE counts SET n = n + 1 WHERE id = 1";
    [&db, &other].into_iter().for_each(log_sql);
    other.run(count);
    (0..6).for_each(|_| _ = first_row(&db, INSERT, [0]));
    LOG.take();
    beside_an_open_insert(&pagefold, &db, 1, || other.run(count));
    assert_eq!(LOG.take(), [INSERT, count]);
}

#[test]
fn every_id_that_racing_inserts_return_is_saved_though_the_application_keeps_setting_its_trace_callback() {
    for ids in ["exact", "loose"] {
        let pagefold = shop(ids);
        let (given, _) = race(&pagefold, |db, who| {
            let take_row = |row: &rusqlite::Row<'_>| {
                (who % 3 == 0).then(|| log_sql(db));
                row.get::<_, i64>(0)
            };
            (who % 7 == 0).then(|| log_sql(db));
            loop {
                match db.prepare_cached(INSERT).and_then(|mut insert| insert.query_row([who], take_row)) {
                    Err(error) if is_busy(&error) => {}
                    id => return (id.unwrap(), who),
                }
            }
        });
        let db = pagefold.open("db");
        assert_eq!(orders(&db), given.into_iter().collect(), "{ids}");
        db.check();
    }
}

#[test]
fn a_statement_that_suddenly_writes_much_loses_nothing() {
    const GROW: &str = "UPDATE counts SET n = n + 1, note = zeroblob(?1) WHERE id = 1 RETURNING n";
    let pagefold = shop("exact");
    let (db, other) = (practised(&pagefold, GROW, [1]), pagefold.open("db"));
    other.busy_timeout(std::time::Duration::from_millis(100)).unwrap();
    let mut grow = db.prepare(GROW).unwrap();
    let mut rows = grow.query([600_000]).unwrap();
    let given: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
    // This is in the same leaf, and may have to wait.
    let _ = other.execute_batch("UPDATE counts SET n = 1 WHERE id = 2");
    drop(rows);
    assert_eq!(other.number("SELECT n FROM counts WHERE id = 1"), given);
}

/// Leaves a predicate-locked insert open at its row while something else is done, and asserts that the row is then saved.
fn beside_an_open_insert(pagefold: &Pagefold, db: &Connection, who: i64, meanwhile: impl FnOnce()) {
    let other = pagefold.open("db");
    let mut insert = db.prepare(INSERT).unwrap();
    let mut rows = insert.query([who]).unwrap();
    let id: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
    meanwhile();
    drop(rows);
    assert!(orders(&other).contains(&(id, who)));
}

#[test]
fn another_statement_beside_a_predicate_locked_one_fails_alone_and_only_once() {
    for sql in ["SELECT count(*) FROM orders", "UPDATE orders SET who = 9 WHERE id = 2"] {
        let pagefold = shop("exact");
        let (db, other) = (practised(&pagefold, INSERT, [0]), pagefold.open("db"));
        let row_commits = db.stat("row_commits");
        let run = || db.prepare(sql).and_then(|mut it| it.query([])?.next().map(drop));
        beside_an_open_insert(&pagefold, &db, 1, || {
            other.run("UPDATE counts SET n = 1 WHERE id = 1");
            run().expect_err(sql);
        });
        assert_eq!(
            (db.stat("row_commits"), other.number("SELECT sum(who) FROM orders")),
            (row_commits + 1, 1)
        );
        // From then on the statement has the database to itself.
        beside_an_open_insert(&pagefold, &db, 2, || run().expect(sql));
    }
}

#[test]
fn neither_a_blob_nor_a_setting_harms_a_predicate_locked_statement() {
    let pagefold = shop("loose");
    let db = practised(&pagefold, INSERT, [0]);
    db.run("UPDATE counts SET note = 'some text'");
    beside_an_open_insert(&pagefold, &db, 1, || {
        pagefold.open("db").run("UPDATE counts SET note = 'another'");
        for pragma in ["PRAGMA query_only = off", "PRAGMA mmap_size = 0"] {
            db.execute_batch(pragma).expect_err(pragma);
        }
        for is_read_only in [true, false] {
            assert!(db.blob_open("main", "counts", "note", 2, is_read_only).is_err());
        }
    });
}

#[test]
fn a_query_that_stays_open_across_a_predicate_locked_commit_harms_nothing_and_sees_no_stale_page() {
    let pagefold = shop("loose");
    let db = practised(&pagefold, INSERT, [0]);
    let mut query = db.prepare("PRAGMA user_version").unwrap();
    let mut rows = query.query([]).unwrap();
    beside_an_open_insert(&pagefold, &db, 1, || {
        pagefold.open("db").run("UPDATE orders SET who = 7 WHERE id = 2");
        rows.next().unwrap().unwrap();
    });
    let seen = db.query_row("SELECT who FROM orders WHERE id = 2", [], |row| row.get::<_, i64>(0));
    assert!(seen == Ok(7) || seen.as_ref().is_err_and(is_busy), "{seen:?}");
}

#[test]
fn a_statement_that_reads_more_than_it_has_reserved_is_run_again_before_its_first_row() {
    let pagefold = shop("exact");
    let db = practised(&pagefold, INSERT, ["a"]);
    // To find its place in the index, SQLite reads this key's overflow pages.
    db.run("INSERT INTO orders(who) VALUES (printf('%.5000c', 'b'))");
    let id: i64 = db.query_row(INSERT, ["ba"], |row| row.get(0)).unwrap();
    assert_eq!((db.changes(), pagefold.open("db").number("SELECT id FROM orders WHERE who = 'ba'")), (1, id));
}

#[test]
fn a_predicate_locked_statement_is_saved_though_its_values_are_cleared_before_it_is_reset() {
    let pagefold = shop("exact");
    let (db, other) = (practised(&pagefold, COUNT, [1]), pagefold.open("db"));
    let mut count = db.prepare(COUNT).unwrap();
    count.raw_bind_parameter(1, 1).unwrap();
    let mut rows = count.raw_query();
    let given: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
    // That leaves the statement at its row.
    std::mem::forget(rows);
    other.run("UPDATE counts SET n = 1 WHERE id = 2");
    count.clear_bindings();
    drop(count);
    assert_eq!(other.number("SELECT n FROM counts WHERE id = 1"), given);
}

#[test]
fn a_predicate_locked_statement_is_saved_though_it_deletes_the_entry_before_a_long_one() {
    const TAKE: &str = "DELETE FROM jobs WHERE id = ?1 RETURNING id";
    let pagefold = shop("exact");
    let other = pagefold.open("db");
    other.run(
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, rank, body); CREATE INDEX by_rank ON jobs(rank, body);
         WITH ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 250)
         INSERT INTO jobs SELECT id, id, iif(id = 101, printf('%.1500c', 'x'), NULL) FROM ids",
    );
    let db = pagefold.open("db");
    (1..=5).for_each(|id| _ = first_row(&db, TAKE, [id]));
    // SQLite's search of the index does not meet the long entry, so its overflow page is never read.
    let mut take = db.prepare(TAKE).unwrap();
    let mut rows = take.query([100]).unwrap();
    rows.next().unwrap().unwrap();
    other.run("UPDATE jobs SET body = 1 WHERE id = 240");
    drop(rows);
    assert_eq!(other.number("SELECT count(*) FROM jobs WHERE id = 100"), 0);
}

#[test]
fn a_predicate_locked_statement_is_saved_though_it_seeks_a_fraction_between_two_leaves() {
    const NEXT: &str = "UPDATE counts SET n = n + 1 WHERE id > ?1 AND id <= ?2 RETURNING n";
    let pagefold = shop("exact");
    let other = pagefold.open("db");
    // A leaf holds three of these.
    (1..=12).for_each(|id| other.run(&format!("REPLACE INTO counts VALUES ({id}, 0, zeroblob(1200))")));
    let db = practised(&pagefold, NEXT, (10.5, 11));
    let mut next = db.prepare(NEXT).unwrap();
    for id in 2..=8 {
        let mut rows = next.query((f64::from(id) - 0.5, id)).unwrap();
        let given: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
        other.run(&format!("UPDATE counts SET n = n + 1 WHERE id = {}", id - 1));
        drop(rows);
        assert_eq!(other.number(&format!("SELECT n FROM counts WHERE id = {id}")), given);
    }
}

#[test]
fn a_statement_that_reads_a_sequence_as_a_table_is_saved_though_another_would_raise_it() {
    const SKIP: &str = "UPDATE sqlite_sequence SET seq = seq + 100 WHERE name = 'orders' RETURNING seq";
    const COPY: &str = "UPDATE counts SET n = n + (SELECT seq FROM sqlite_sequence) WHERE id = 1 RETURNING n";
    let cases = [(SKIP, "SELECT seq FROM sqlite_sequence"), (COPY, "SELECT n FROM counts WHERE id = 1")];
    // The other writer comes with a predicate lock of its own, or with only its commit.
    for raise in [INSERT, "INSERT INTO orders(who) VALUES (?1)"] {
        for (sql, saved) in cases {
            let pagefold = shop("loose");
            let other = practised(&pagefold, INSERT, [0]);
            other.busy_timeout(std::time::Duration::from_millis(100)).unwrap();
            let db = practised(&pagefold, sql, []);
            let mut statement = db.prepare(sql).unwrap();
            let mut rows = statement.query([]).unwrap();
            let given: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
            other.run("UPDATE counts SET n = 1 WHERE id = 2");
            let raised = other.prepare(raise).and_then(|mut it| it.query([1])?.next().map(drop));
            drop(rows);
            assert_eq!(other.number(saved), given, "{sql} beside {raise}");
            assert!(raised.as_ref().is_err_and(is_busy), "{raised:?}");
        }
    }
}

#[test]
fn a_statement_that_suddenly_splits_many_large_pages_loses_nothing() {
    const ADD: &str = "INSERT INTO t(body) VALUES (?1) RETURNING id";
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    let other = pagefold.open("db");
    other.run(
        "PRAGMA page_size = 65536; CREATE TABLE t(id INTEGER PRIMARY KEY, body);
         WITH ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 2000)
         INSERT INTO t SELECT id, printf('%.100d', id) FROM ids",
    );
    // The leaves of a new index are full.
    (0..44).for_each(|it| other.run(&format!("CREATE INDEX i{it} ON t(body) WHERE body IS NOT NULL")));
    let db = practised(&pagefold, ADD, [None::<&str>]);
    let id = first_row(&db, ADD, [&format!("{:099}xxx", 5)]);
    assert_eq!((other.number("SELECT max(id) FROM t"), db.stat("converted_commits")), (id, 1));
    other.check();
}

#[test]
fn a_statement_whose_splits_are_too_many_bytes_for_the_log_loses_nothing() {
    const ADD: &str = "INSERT INTO t(body) VALUES (?1) RETURNING id";
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    let other = pagefold.open("db");
    // Each index is one full page of bytes that don't compress. The owner can afford to edit these, but not to log them.
    other.run(
        "PRAGMA page_size = 65536; CREATE TABLE t(id INTEGER PRIMARY KEY, body);
         WITH ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 602)
         INSERT INTO t SELECT id, CAST(printf('%.4d', id) || randomblob(96) AS TEXT) FROM ids",
    );
    (0..38).for_each(|it| other.run(&format!("CREATE INDEX i{it} ON t(body) WHERE body IS NOT NULL")));
    let db = practised(&pagefold, ADD, [None::<&str>]);
    let id = first_row(&db, ADD, [&format!("0005{}", "x".repeat(200))]);
    assert_eq!((other.number("SELECT max(id) FROM t"), db.stat("converted_commits")), (id, 1));
    other.check();
}

#[test]
fn a_statement_is_saved_though_a_key_of_megabytes_takes_the_place_of_the_one_that_it_deletes() {
    const TAKE: &str = "DELETE FROM jobs WHERE id = ?1 RETURNING id";
    let pagefold = shop("exact");
    let other = pagefold.open("db");
    // In the index, job 9 is the last of the first leaf, and job 10 is the divider after it.
    other.run(
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, rank, body);
         WITH ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 60)
         INSERT INTO jobs SELECT id, id, zeroblob(iif(id = 9, 9000000, 400)) FROM ids;
         CREATE INDEX by_rank ON jobs(rank, body)",
    );
    let db = pagefold.open("db");
    for id in [60, 59, 58, 57, 56, 10] {
        first_row(&db, TAKE, [id]);
        assert_eq!(
            other.number(&format!("SELECT count(*) FROM jobs WHERE id = {id}")),
            0,
            "{}",
            db.text("PRAGMA pagefold_error")
        );
    }
    assert!(db.stat("converted_commits") > 0);
    other.check();
}

/// Makes a table, and a statement that adds a row to it with `?2` in each of 300 columns.
fn wide_table(db: &Connection) -> String {
    let columns: Vec<_> = (0..300).map(|it| format!("c{it}")).collect();
    db.run(&format!("CREATE TABLE wide(id INTEGER PRIMARY KEY AUTOINCREMENT, who, {})", columns.join(", ")));
    format!("INSERT INTO wide VALUES (NULL, ?1{}) RETURNING id", ", ?2".repeat(columns.len()))
}

#[test]
fn statements_whose_changes_are_too_long_for_rows_are_all_saved_though_they_end_at_once() {
    let pagefold = shop("loose");
    let other = pagefold.open("db");
    let (add, all_are_open) = (wide_table(&other), Barrier::new(WRITERS));
    let run = |db: Connection, who: usize| {
        // Some whose pages are sent whole, some whose pages are staged, and some that are short.
        let length = [2000, 4000, 1][who % 3];
        let mut statement = db.prepare(&add).unwrap();
        let mut rows = statement.query((who as i64, vec![1u8; length])).unwrap();
        let id = rows.next().map(|row| row.unwrap().get::<_, i64>(0));
        all_are_open.wait();
        drop(rows);
        assert!(db.stat("converted_commits") == 1 || length == 1, "{}", db.text("PRAGMA pagefold_error"));
        (id.unwrap().unwrap(), who as i64, length as i64)
    };
    let writers = [(); WRITERS].map(|()| practised(&pagefold, &add, (-1, 0)));
    let given: BTreeSet<_> = thread::scope(|scope| {
        let threads: Vec<_> =
            writers.into_iter().zip(0..).map(|(db, who)| scope.spawn(move || run(db, who))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let mut all = other.prepare("SELECT id, who, length(c299) FROM wide WHERE who >= 0").unwrap();
    let saved: BTreeSet<_> = all.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect();
    assert_eq!(saved, given);
    other.check();
    pagefold.command(&["verify", "db"]);
}

#[test]
fn a_converted_statement_keeps_what_others_have_committed_to_its_pages() {
    let pagefold = shop("loose");
    let other = pagefold.open("db");
    let add = wide_table(&other);
    let db = practised(&pagefold, &add, (0, 0));
    let mut statement = db.prepare(&add).unwrap();
    let mut rows = statement.query((1, vec![0u8; 2000])).unwrap();
    rows.next().unwrap().unwrap();
    first_row(&other, &add, (10, 0));
    drop(rows);
    assert_eq!(db.stat("converted_commits"), 1);
    for db in [&db, &other] {
        assert_eq!(db.number("SELECT sum(who) FROM wide"), 11);
        db.check();
    }
}

#[test]
fn a_converted_commit_leaves_the_lower_ids_of_another_holder_open() {
    let pagefold = shop("loose");
    let add = wide_table(&pagefold.open("db"));
    let [db, other] = [(); 2].map(|()| practised(&pagefold, &add, (0, 0)));
    let mut statement = db.prepare(&add).unwrap();
    let mut rows = statement.query((1, 0)).unwrap();
    rows.next().unwrap().unwrap();
    first_row(&other, &add, (10, &vec![0u8; 2000]));
    drop(rows);
    assert_eq!((other.stat("converted_commits"), other.number("SELECT sum(who) FROM wide")), (1, 11));
}

#[test]
fn a_row_that_is_ignored_uses_up_one_of_its_statements_own_loose_ids() {
    const ADD: &str = "INSERT OR IGNORE INTO orders(who) VALUES (?1), (?2) RETURNING id";
    let pagefold = shop("loose");
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    other.run("CREATE UNIQUE INDEX once ON orders(who)");
    (0..5).for_each(|who| _ = first_row(&db, ADD, [who, who + 10]));
    (20..25).for_each(|who| _ = first_row(&other, INSERT, [who]));
    let mut add = db.prepare(ADD).unwrap();
    let mut rows = add.query([0, 30]).unwrap();
    let id: i64 = rows.next().unwrap().unwrap().get(0).unwrap();
    other.run("INSERT INTO orders(who) VALUES (31)");
    drop(rows);
    assert!(orders(&other).contains(&(id, 30)));
}

#[test]
fn a_write_that_is_not_heard_of_beside_a_predicate_locked_statement_fails_alone() {
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    pagefold.open("db").run("CREATE TABLE t(id INTEGER PRIMARY KEY, n)");
    let mut python = pagefold.client("/usr/bin/python3");
    python.args(["-c", include_str!("unheard_write.py")]).arg(pagefold_tests::extension());
    assert_eq!(pagefold_tests::output(&mut python).trim(), "refused\nsaved 1");
}
