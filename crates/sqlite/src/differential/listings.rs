//! What is read from a statement's memory is its program, and goes on being so for exactly as long as it runs that.

use fastrand::Rng;
use pagefold_bytecode::P4;

use pagefold_callbacks::StatementView;

use super::database::Database;
use super::grammar::{STATEMENTS, Sql};
use super::{TRIALS_FOR_EACH_SEED, filled, seeds};
use crate::programs::{self, Programs};

fn plain(text: &str) -> Sql {
    Sql { text: text.into(), values: Vec::new() }
}

#[test]
fn a_statements_instructions_are_those_that_explain_lists_however_far_it_has_run() {
    for seed in seeds() {
        let rng = &mut Rng::with_seed(seed);
        let db = filled(rng);
        for sql in (0..TRIALS_FOR_EACH_SEED).map(|_| Sql::random(STATEMENTS, rng)) {
            db.script("SAVEPOINT trial");
            let (mut prepared, statement) = db.prepare_both(&sql);
            let mut earlier = (!statement.is_expired()).then(|| statement.listing());
            let mut rows = prepared.raw_query();
            for _ in 0..3 {
                let _ = rows.next();
                assert_eq!(
                    *earlier.get_or_insert_with(|| statement.listing()),
                    statement.listing(),
                    "{sql:?}"
                );
            }
            drop(rows);
            let listing = statement.listing().unwrap();
            assert!(db.explains(&sql, &listing), "seed {seed}: {sql:?} is not {listing:?}");
            db.script("ROLLBACK TO trial; RELEASE trial");
        }
    }
}

#[test]
fn a_program_that_is_kept_is_not_given_to_another_at_the_same_address() {
    let (db, mut kept) = (Database::new(), Programs::default());
    db.script("CREATE TABLE bare(x)");
    let query = plain("SELECT * FROM bare WHERE x = 1");
    let (mut prepared, statement) = db.prepare_both(&query);
    let first = db.as_host(|host| kept.get(host, statement)).unwrap();
    assert!(prepared.raw_query().next().unwrap().is_none());
    assert!(first.is_program_of(statement));

    db.script("CREATE INDEX bare_x ON bare(x)");
    assert!(prepared.raw_query().next().unwrap().is_none());
    assert!(!first.is_program_of(statement));
    assert!(db.as_host(|host| kept.get(host, statement)).unwrap().is_program_of(statement));
}

#[test]
fn a_table_that_may_have_been_freed_is_not_looked_at() {
    // Neither tells the statement. It finds out only as it runs.
    for freeing in ["DROP TABLE typed", "PRAGMA writable_schema = RESET"] {
        let db = Database::new();
        let (_prepared, statement) = db.prepare_both(&plain("INSERT INTO typed(id) VALUES (1)"));
        let has_table =
            || statement.listing().unwrap().routines[0].iter().any(|it| matches!(it.p4, P4::Table(_)));
        assert!(has_table());
        let compiled = db.as_host(|host| programs::compile(host, statement)).unwrap();
        db.script(freeing);
        assert!(!has_table(), "{freeing}");
        assert!(compiled.is_program_of(statement));
    }
}
