//! `journal_mode=OFF` lets no half of a statement be committed.

use pagefold_tests::{Pagefold, Sql, connect, is_rerun_with};

fn fail_a_unique_index(may_refuse_attached: bool) {
    let pagefold = Pagefold::serve();
    for schema in ["main", "attached"] {
        let other = pagefold.open(schema);
        other.run(
            "CREATE TABLE steps(name); CREATE TABLE users(mail);
             INSERT INTO users VALUES ('a'), ('b'), ('b'), ('c')",
        );
        let db = if schema == "main" { pagefold.open(schema) } else { connect(":memory:").unwrap() };
        if schema == "attached" {
            db.run(&format!("ATTACH '{}' AS attached", pagefold.uri(schema)));
        }
        assert_eq!(db.text("PRAGMA journal_mode = OFF"), "off");
        db.execute_batch(&format!("BEGIN; CREATE UNIQUE INDEX {schema}.by_mail ON users(mail)")).unwrap_err();
        let outcome = db.execute_batch(
            "INSERT INTO steps VALUES ('skipped'); SAVEPOINT s; DELETE FROM steps; ROLLBACK TO s; COMMIT",
        );
        assert!(outcome.is_ok() || may_refuse_attached && schema == "attached", "{outcome:?}");
        other.check();
        assert_eq!(other.number("SELECT count(*) FROM users WHERE mail > ''"), 4);
        assert_eq!(other.number("SELECT count(*) FROM steps"), i64::from(outcome.is_ok()));
    }
}

#[test]
fn a_statement_that_fails_is_undone_whatever_the_journal_mode() {
    fail_a_unique_index(false);
}

#[test]
fn nor_is_half_of_one_saved_without_sqlites_private_memory() {
    if !is_rerun_with("PAGEFOLD_SQLITE_INTERNALS", "off") {
        fail_a_unique_index(true);
    }
}
