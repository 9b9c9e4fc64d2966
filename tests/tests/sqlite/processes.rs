//! Threads, forks, signals, descriptors, and the lifetime of the extension.

use std::thread;

use pagefold_tests::{Pagefold, Sql, extension, output, retry};

use crate::{count, counter};

#[test]
fn threads_with_their_own_connections_lose_no_update() {
    let (pagefold, db, _) = counter();
    db.run("CREATE TABLE log(id INTEGER PRIMARY KEY, body); CREATE INDEX by_body ON log(body)");
    let insert = "INSERT INTO log(body) VALUES (randomblob(abs(random()) % 6000))";
    thread::scope(|scope| {
        for begin in ["BEGIN", "BEGIN IMMEDIATE", "BEGIN EXCLUSIVE", "SAVEPOINT s"].repeat(2) {
            // Opened here and used there, as a pool would.
            let db = pagefold.open("db");
            scope.spawn(move || {
                for _ in 0..25 {
                    retry(&db, || {
                        db.execute_batch(begin)?;
                        let n: i64 = db.query_row("SELECT n FROM counter", [], |row| row.get(0))?;
                        db.execute_batch(&format!("UPDATE counter SET n = {n} + 1; {insert}; COMMIT"))
                    });
                    retry(&db, || db.execute_batch(insert));
                }
            });
        }
    });
    assert_eq!((count(&db), db.number("SELECT count(*) FROM log")), (200, 400));
    db.check();
}

#[test]
fn a_process_can_fork_after_using_the_extension() {
    let (pagefold, db, _) = counter();
    output(pagefold.client("/usr/bin/python3").args(["-c", include_str!("fork.py")]).arg(extension()));
    assert_eq!(count(&db), 1000 + 4 * 20 + 20);
}

#[test]
fn the_extension_stays_loaded_and_can_be_loaded_again() {
    let (pagefold, db, _) = counter();
    let load = format!(".load {}", extension().with_extension("").display());
    let open = ".open file:db?vfs=pagefold";
    let update = "UPDATE counter SET n = n + 1";
    let arguments = ["-bail", ":memory:", &load, open, update, &load, open, update, ".vfsname"];
    assert_eq!(output(pagefold.client("sqlite3").args(arguments)), "pagefold\n");
    assert_eq!(count(&db), 2);
}

/// Runs one of the programs of `guest.py`, and ends it if it hangs.
fn run_guest(pagefold: &Pagefold, program: &str, timeout: &str) {
    let mut python = pagefold.client("timeout");
    python.args(["120", "/usr/bin/python3", "-c", include_str!("guest.py")]).arg(extension());
    output(python.args([program, &pagefold.pid().to_string()]).env("PAGEFOLD_TIMEOUT", timeout));
}

#[test]
fn a_forked_child_never_waits_for_its_parents_threads() {
    run_guest(&counter().0, "fork_beside_threads", "20s");
}

#[test]
fn a_forked_child_keeps_none_of_its_parents_sockets() {
    run_guest(&counter().0, "fork_and_keep_no_socket", "20s");
}

#[test]
fn forked_children_do_not_draw_the_same_random_numbers() {
    run_guest(&counter().0, "fork_and_draw_random_numbers", "20s");
}

#[test]
fn a_signal_that_the_program_has_blocked_waits_for_it() {
    let (pagefold, db, _) = counter();
    run_guest(&pagefold, "block_a_signal", "20s");
    assert_eq!(count(&db), 1);
}

#[test]
fn descriptors_that_the_program_has_closed_are_neither_used_nor_closed_again() {
    let (pagefold, db, _) = counter();
    run_guest(&pagefold, "close_all_descriptors", "20s");
    assert_eq!(count(&db), 2);
}

#[test]
fn a_timers_signals_defeat_no_timeout() {
    let mut pagefold = Pagefold::serve();
    run_guest(&pagefold, "shake_hands_under_a_timer", "1s");
    run_guest(&pagefold, "commit_under_a_timer", "3s");
    pagefold.kill();
}
