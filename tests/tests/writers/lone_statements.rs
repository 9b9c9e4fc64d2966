//! Under `writers=one`, a statement outside a transaction does without the lock where nobody can tell.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, is_busy};
use rusqlite::Connection;

use crate::one_writer::open_one;

const ADD: &str = "INSERT INTO t(n) SELECT n + 1 FROM t ORDER BY id DESC LIMIT 1";
const EACH: i64 = 40;

fn numbers() -> Pagefold {
    let pagefold = Pagefold::serve_with(&["--force-rows"]);
    pagefold
        .open("db")
        .run("CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, n); INSERT INTO t VALUES (1, 1)");
    pagefold.command(&["set", "db", "ids", "loose"]);
    pagefold
}

/// Returns how many of the commits went as rows, which none does under the lock.
fn race(pagefold: &Pagefold, set_up: impl Fn(&mut Connection) + Sync) -> u64 {
    let write = || {
        let mut db = open_one(pagefold);
        set_up(&mut db);
        (0..EACH).for_each(|_| assert_eq!(db.execute(ADD, []), Ok(1)));
        assert_eq!(db.total_changes(), EACH as u64);
        db.stat("row_commits")
    };
    let as_rows = thread::scope(|scope| [(); 4].map(|()| scope.spawn(write)).map(|it| it.join().unwrap()));
    assert_eq!(pagefold.open("db").number("SELECT count(*) FROM t WHERE id = n"), 1 + 4 * EACH);
    as_rows.iter().sum()
}

#[test]
fn they_are_never_busy_for_each_other_and_take_exact_ids() {
    assert!(race(&numbers(), |_| ()) > 0);
}

#[test]
fn a_commit_hook_is_called_once_for_each() {
    let calls = Arc::new(AtomicI64::new(0));
    let hook = |db: &mut Connection| {
        let calls = calls.clone();
        db.commit_hook(Some(move || calls.fetch_add(1, SeqCst) < 0)).unwrap();
    };
    assert_eq!((race(&numbers(), hook), calls.load(SeqCst)), (0, 4 * EACH));
}

#[test]
fn they_wait_for_a_holder_of_the_lock() {
    let pagefold = numbers();
    let (holder, other) = (open_one(&pagefold), open_one(&pagefold));
    [&holder, &other].into_iter().for_each(|db| db.run(ADD));
    holder.run("BEGIN IMMEDIATE");
    other.busy_timeout(Duration::from_millis(50)).unwrap();
    assert!(other.execute_batch(ADD).is_err_and(|error| is_busy(&error)));
    holder.run(&format!("{ADD}; COMMIT"));
}
