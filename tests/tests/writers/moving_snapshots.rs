//! A snapshot never moves under pages that its transaction has changed.

use pagefold_tests::{Pagefold, Sql, is_busy};

use crate::{overlap, up_to};

const ORDERS: &str = "SELECT group_concat(state, '/') FROM orders WHERE id <= 3";

/// A transaction reads and updates order 1, another commits `theirs`, and the first goes on to its `last` statement.
/// Returns whether it committed, and the first orders.
fn update_beside(theirs: &str, last: &str) -> (bool, String) {
    let pagefold = Pagefold::serve();
    let (db, other) = (pagefold.open("db"), pagefold.open("db"));
    db.run(&format!(
        "CREATE TABLE orders(id INTEGER PRIMARY KEY, state); CREATE TABLE events(id INTEGER PRIMARY KEY, what);
         CREATE TABLE totals(n); INSERT INTO totals VALUES (0);
         INSERT INTO orders {} SELECT i, 'new' FROM n; INSERT INTO events {} SELECT i, hex(randomblob(50)) FROM n",
        up_to(10),
        up_to(60_000)
    ));
    (0..2).for_each(|_| overlap(&db, &other));
    // A query that the process has never begun a transaction with is shown the file without padding.
    db.run("BEGIN");
    assert_eq!(db.text(&format!("SELECT state AS at_{} FROM orders WHERE id = 1", pagefold.port())), "new");
    db.run("UPDATE orders SET state = 'sent to the customer' WHERE id = 1");
    other.run(theirs);
    let outcome = db.execute_batch(&format!("{last}; COMMIT"));
    assert!(outcome.as_ref().err().is_none_or(is_busy), "{outcome:?}");
    let reader = pagefold.open("db");
    reader.check();
    (outcome.is_ok(), reader.text(ORDERS))
}

fn assert_neighbour_survives(last: &str) {
    let (is_saved, orders) = update_beside("UPDATE orders SET state = 'paid in full' WHERE id = 2", last);
    assert_eq!(orders, format!("{}/paid in full/new", if is_saved { "sent to the customer" } else { "new" }));
}

#[test]
fn a_large_write_after_an_update_undoes_no_commit_to_the_same_leaf() {
    assert_neighbour_survives("UPDATE events SET what = lower(what)");
}

#[test]
fn a_change_of_the_schema_after_an_update_corrupts_no_leaf() {
    assert_neighbour_survives("CREATE TABLE refunds(id INTEGER PRIMARY KEY)");
}

#[test]
fn a_commit_to_another_table_costs_such_a_transaction_nothing() {
    let outcome = update_beside("UPDATE totals SET n = 1", "UPDATE events SET what = lower(what)");
    assert_eq!(outcome, (true, "sent to the customer/new/new".into()));
}
