//! What an application may do to a statement after its dry run, without starting another.

use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagefold_tests::{Sql, is_busy};
use rusqlite::hooks::{AuthContext, Authorization};
use rusqlite::{Connection, ErrorCode, ffi};

use crate::row_hazards::{COUNTERS, line_for_ids, two_writers};

/// Has `db` write, step to a query's first row, call `between`, and read the rest. Then `other` changes row 2 of `t`.
fn assert_depends_on_second_row(sql: &str, between: impl Fn(&Connection)) {
    let (_pagefold, db, other) = two_writers(&format!(
        "{COUNTERS}; UPDATE t SET n = -id; CREATE TABLE two(id INTEGER PRIMARY KEY); INSERT INTO two VALUES (1), (2)"
    ));
    db.run("BEGIN IMMEDIATE; UPDATE u SET n = 1");
    set_last_insert_rowid(&db, 1);
    let mut query = db.prepare(sql).unwrap();
    (1..=query.parameter_count()).for_each(|index| query.raw_bind_parameter(index, 0).unwrap());
    let mut rows = query.raw_query();
    assert_eq!(rows.next().unwrap().unwrap().get(0), Ok(-1));
    between(&db);
    assert_eq!(rows.next().unwrap().unwrap().get(0), Ok(-2));
    drop(rows);
    other.run("UPDATE t SET n = (SELECT n FROM u) WHERE id = 2");
    assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)));
}

#[allow(unsafe_code)]
fn set_last_insert_rowid(db: &Connection, id: i64) {
    // SAFETY: the connection is open.
    unsafe { ffi::sqlite3_set_last_insert_rowid(db.handle(), id) }
}

#[test]
fn a_query_depends_on_the_row_that_a_new_last_insert_rowid_leads_it_to() {
    assert_depends_on_second_row("SELECT n FROM two CROSS JOIN t WHERE t.id = last_insert_rowid()", |db| {
        set_last_insert_rowid(db, 2);
    });
}

#[test]
#[allow(unsafe_code)]
fn a_query_depends_on_the_row_that_its_cleared_values_lead_it_to() {
    // It takes as many steps to row 2, with NULL, as to row 1 with an integer.
    const QUERY: &str =
        "SELECT n FROM two CROSS JOIN t WHERE t.id = (10 - length(typeof(CASE WHEN two.id THEN ?1 END))) / 3";
    // SAFETY: the connection is open, and the query is the last statement that it has prepared.
    assert_depends_on_second_row(QUERY, |db| unsafe {
        ffi::sqlite3_clear_bindings(ffi::sqlite3_next_stmt(db.handle(), null_mut()));
    });
}

#[test]
#[allow(unsafe_code)]
fn a_blob_is_validated_though_the_application_resets_the_statistics_of_the_cache() {
    let (_pagefold, db, other) = two_writers(&format!(
        "{COUNTERS}; CREATE TABLE files(id INTEGER PRIMARY KEY, data); INSERT INTO files VALUES (1, 'a'), (2, 'b')"
    ));
    // SAFETY: the connection is open.
    let reset = |which| unsafe { ffi::sqlite3_db_status(db.handle(), which, &mut 0, &mut 0, 1) };
    let take_statistics = || [ffi::SQLITE_DBSTATUS_CACHE_HIT, ffi::SQLITE_DBSTATUS_CACHE_MISS].map(reset);
    db.run("BEGIN IMMEDIATE; UPDATE u SET n = 1");
    take_statistics();
    db.query_row("SELECT data FROM files WHERE id = 1", [], |_| Ok(())).unwrap();
    take_statistics();
    let mut seen = [0];
    db.blob_open("main", "files", "data", 2, false).unwrap().read_at_exact(&mut seen, 0).unwrap();
    assert_eq!(&seen, b"b");
    other.run("UPDATE files SET data = (SELECT n FROM u) WHERE id = 2");
    assert!(db.execute_batch("COMMIT").is_err_and(|error| is_busy(&error)));
}

#[test]
fn a_connection_can_write_again_after_an_insert_has_been_interrupted() {
    let (_pagefold, first, mut second) = line_for_ids("60s");
    let handle = second.get_interrupt_handle();
    second.trust_hooks();
    second.update_hook(Some(move |_, _: &str, _: &str, _| handle.interrupt())).unwrap();
    let outcome = second.execute_batch("BEGIN IMMEDIATE; INSERT INTO t(n) VALUES (0), (0)");
    assert_eq!(outcome.unwrap_err().sqlite_error_code(), Some(ErrorCode::OperationInterrupted));
    second.update_hook(None::<fn(_, &str, &str, _)>).unwrap();
    first.run("COMMIT");
    second.run("UPDATE t SET n = 1 WHERE id = 1");
}

#[test]
fn a_rerun_that_never_came_about_does_not_put_old_counters_back_later() {
    const ADD: &str = "UPDATE t SET n = 1 * n + 1 WHERE id = 1";
    let (_pagefold, mut db, other) = two_writers(COUNTERS);
    let [has_conflicted, refuses] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let [in_hook, in_authorizer] = [(); 2].map(|()| refuses.clone());
    let conflict_once = move |_, _: &str, _: &str, _| {
        if !has_conflicted.swap(true, Relaxed) {
            other.run(ADD);
            in_hook.store(true, Relaxed);
        }
    };
    // This stops the rerun before it has a snapshot, as a wait for its turn may.
    let authorize = move |_: AuthContext<'_>| match in_authorizer.load(Relaxed) {
        true => Authorization::Deny,
        false => Authorization::Allow,
    };
    db.trust_hooks();
    db.update_hook(Some(conflict_once)).unwrap();
    db.authorizer(Some(authorize)).unwrap();
    let mut add = db.prepare(ADD).unwrap();
    assert!(add.execute([]).is_err());
    refuses.store(false, Relaxed);
    db.run("BEGIN; INSERT INTO u VALUES (70, 0); COMMIT");
    let before = db.total_changes();
    add.execute([]).unwrap();
    assert_eq!((db.last_insert_rowid(), db.total_changes()), (70, before + 1));
}
