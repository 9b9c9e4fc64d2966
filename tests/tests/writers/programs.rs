//! The dry run follows the program that SQLite runs, and what it finds always fits in a message.

use pagefold_tests::Sql;

use crate::row_hazards::two_writers;
use crate::up_to;

#[test]
fn a_transaction_commits_however_long_the_keys_at_which_its_scans_stop() {
    // One such key is too long for a statement, and the others only for a transaction.
    for (keys, length) in [(20, 1_000_000), (200, 100_000)] {
        let (_pagefold, db, _) = two_writers(&format!(
            "CREATE TABLE doc(owner, body); CREATE INDEX same ON doc(owner, body); CREATE TABLE log(n);
             INSERT INTO doc {} SELECT i, zeroblob({length}) FROM n",
            up_to(keys)
        ));
        db.run("BEGIN IMMEDIATE");
        for owner in 1..=keys {
            db.number(&format!("SELECT rowid FROM doc WHERE owner = {owner} LIMIT 1"));
        }
        db.run("INSERT INTO log VALUES (1); COMMIT");
        assert_eq!(db.stat("row_commits"), 1);
    }
}
