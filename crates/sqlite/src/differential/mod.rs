//! Holds `pagefold-bytecode` against real SQLite. The tests are here because listing a program takes this crate.
//!
//! A dry run promises that a statement does the same in any database that has the same rows in the foretold ranges.
//! So each trial gives a random statement a dry run, runs it, changes all that it can outside those ranges, and runs it
//! again. `SEEDS=FIRST..END` picks the databases, and `scripts/dry-runs` does that with many versions of SQLite.

#[allow(unsafe_code)]
mod database;
mod grammar;
mod listings;
mod panics;

use std::collections::BTreeMap;
use std::ops::Range;

use fastrand::Rng;
use pagefold_bytecode::{AccessSet, Read, Unsupported};
use pagefold_format::PageNo;
use pagefold_format::tree::{self, Action, BTree, Pages, Projection};
use rusqlite::functions::FunctionFlags;

use self::database::{Database, Image};
use self::grammar::{COMPUTED_KEYS, INSERTS, MERGES, SMALL_WRITES, STATEMENTS, Sql, WRITES_BESIDE_MERGES};

const TRIALS_FOR_EACH_SEED: usize = 100;
const WRITES_IN_BETWEEN: usize = 60;

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("SEEDS") else { return 0..20 };
    let (first, end) = text.split_once("..").expect("SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

/// A database with some rows, in a transaction. Some have statistics, or treat triggers or foreign keys differently.
fn filled(rng: &mut Rng) -> Database {
    let db = Database::new();
    for _ in 0..rng.usize(20..400) {
        db.try_to(&Sql::random(INSERTS, rng));
    }
    db.script("BEGIN");
    for variation in [
        "ANALYZE",
        "PRAGMA recursive_triggers = ON",
        "PRAGMA defer_foreign_keys = ON",
        "PRAGMA case_sensitive_like = ON",
        "PRAGMA reverse_unordered_selects = ON",
        "INSERT INTO child(id, c) VALUES (-1, 15)",
    ] {
        if rng.u8(..5) == 0 {
            db.script(variation);
        }
    }
    db
}

/// All that the owner compares before it lets a statement commit.
fn validated(reads: &[Read], access_set: &AccessSet, image: &mut Image) -> impl PartialEq + use<> {
    let ranges: Vec<_> =
        reads.iter().map(|read| image.rows(&read.tree, &read.range, &read.projection)).collect();
    let max_rowids: Vec<_> =
        access_set.assignments.iter().map(|it| BTree::table(it.table).last_rowid(image)).collect();
    let sequences: Vec<_> =
        access_set.sequences.iter().map(|it| image.all_rows(&BTree::table(it.root))).collect();
    (ranges, max_rowids, sequences)
}

/// Panics if the dry run has missed anything. Otherwise says whether the statement qualifies.
fn trial(db: &Database, sql: &Sql, rng: &mut Rng) -> Result<(), Unsupported> {
    let mut image = db.image();
    let (compiled, access_set) = db.dry_run(sql, &mut image)?;
    let (mut outcome, steps) = db.try_out(sql, &compiled.program);
    let late_reads = access_set.late_reads(&outcome.changes).ok_or(Unsupported::Mismatch)?;
    assert!(access_set.is_complete);
    assert!(access_set.allows_steps(steps), "{sql:?} took {steps} steps: {access_set:?}\n{outcome:?}");
    for change in &outcome.changes {
        assert!(access_set.allows_change(change), "{sql:?} made {change:?}: {access_set:?}");
    }

    let unmerged = access_set.make_merges(&mut outcome.changes);
    let reads = [&access_set.reads[..], &late_reads, &unmerged].concat();
    // A pre-update hook is shown all of a table's row as that is changed or deleted.
    let is_whole =
        |action| action != Action::Insert && !(db.is_by_columns && matches!(action, Action::Merge(_)));
    for change in outcome.changes.iter().filter(|it| is_whole(it.action) && it.tree.order.is_rowid()) {
        let is_read_whole = |read: &Read| {
            read.tree == change.tree
                && read.projection == Projection::Rows
                && read.tree.order.covers(&read.range, &change.key())
        };
        let is_sequence = compiled.program.sequence_root() == Some(change.tree.root);
        assert!(is_sequence || reads.iter().any(is_read_whole), "{sql:?} made {change:?}: {access_set:?}");
    }
    let (expected, violations) = (validated(&reads, &access_set, &mut image), db.violations());
    let mut writes = Vec::new();
    db.script("SAVEPOINT others");
    let kinds_of_write = [SMALL_WRITES, if db.is_by_columns { WRITES_BESIDE_MERGES } else { SMALL_WRITES }];
    for write in (0..WRITES_IN_BETWEEN).map(|number| Sql::random(kinds_of_write[number % 2], rng)) {
        db.script("SAVEPOINT one");
        let is_outside = db.try_to(&write)
            && db.violations() == violations
            && validated(&reads, &access_set, &mut db.image()) == expected;
        db.script(if is_outside { "RELEASE one" } else { "ROLLBACK TO one; RELEASE one" });
        writes.extend(is_outside.then_some(write));
    }
    let mut newest = db.image();
    outcome.changes = outcome.changes.into_iter().filter_map(|change| newest.resolve(change)).collect();
    let (later, _) = db.try_out(sql, &compiled.program);
    db.script("ROLLBACK TO others; RELEASE others");
    assert_eq!(outcome, later, "{sql:?} depends on one of {writes:?}: {access_set:?}");
    Ok(())
}

#[test]
fn no_change_outside_the_foretold_ranges_changes_what_a_statement_does() {
    run_trials(filled, STATEMENTS);
}

#[test]
fn no_change_outside_the_foretold_columns_changes_what_a_statement_does_and_its_merges_fit_any_such_row() {
    let filled = |rng: &mut Rng| {
        let mut db = filled(rng);
        (0..200).for_each(|_| _ = db.try_to(&Sql::random(&WRITES_BESIDE_MERGES[..1], rng)));
        db.is_by_columns = true;
        db
    };
    run_trials(filled, &[STATEMENTS, &MERGES.repeat(10)].concat());
}

#[test]
fn a_key_that_is_computed_with_any_operator_is_the_one_that_sqlite_uses() {
    run_trials(filled, COMPUTED_KEYS);
}

fn run_trials(filled: impl Fn(&mut Rng) -> Database, statements: &[&str]) {
    let (mut qualified, mut fallbacks) = (0, BTreeMap::<_, usize>::new());
    for seed in seeds() {
        println!("seed {seed}");
        let rng = &mut Rng::with_seed(seed);
        let db = filled(rng);
        for _ in 0..TRIALS_FOR_EACH_SEED {
            let sql = Sql::random(statements, rng);
            match trial(&db, &sql, rng) {
                Ok(()) => qualified += 1,
                Err(Unsupported::Malformed) => panic!("{sql:?} was not understood"),
                Err(reason) => *fallbacks.entry(reason.to_string()).or_default() += 1,
            }
        }
    }
    println!(
        "SQLite {}: {qualified} statements qualified, and these did not: {fallbacks:?}",
        rusqlite::version()
    );
    assert!(qualified > 4 * fallbacks.values().sum::<usize>(), "too few statements were put to the test");
    let source_id: String =
        Database::new().connection().query_row("SELECT sqlite_source_id()", [], |row| row.get(0)).unwrap();
    println!("SQLite's certificate: {}", crate::certificate(rusqlite::version_number(), &source_id));
}

#[test]
fn a_missing_page_never_makes_an_access_set_smaller_without_a_word() {
    let rng = &mut Rng::with_seed(1);
    let db = filled(rng);
    let mut image = db.image();
    for sql in (0..1000).map(|_| Sql::random(STATEMENTS, rng)) {
        let Ok((_, whole)) = db.dry_run(&sql, &mut image) else { continue };
        for missing in 0..3 {
            let mut some_pages =
                tree::WorkBudget::UNLIMITED.on(|number: PageNo| match number.0 % 3 == missing {
                    true => Err(tree::Error::Missing(number)),
                    false => image.page(number),
                });
            if let Ok((_, access_set @ AccessSet { is_complete: true, .. })) =
                db.dry_run(&sql, &mut some_pages)
            {
                assert_eq!(format!("{access_set:?}"), format!("{whole:?}"), "{sql:?}");
            }
        }
    }
}

/// A database with a few rows in every table, and the verdict on a statement there.
fn verdict(setup: impl FnOnce(&Database), text: &str) -> Result<(), Unsupported> {
    let db = Database::new();
    for table in ["plain", "counted", "keyed", "typed", "child", "fired"] {
        db.script(&format!(
            "INSERT INTO {table}(id, a, b) VALUES (11, 11, 'x'), (12, 11 + ('{table}' = 'counted'), 'y')"
        ));
    }
    setup(&db);
    db.script("BEGIN");
    trial(&db, &Sql { text: text.into(), values: Vec::new() }, &mut Rng::with_seed(0))
}

#[test]
fn what_ordinary_applications_do_qualifies() {
    for text in [
        "DELETE FROM plain WHERE id = 11",
        "UPDATE plain SET id = 13 WHERE id = 11",
        "INSERT INTO fired(a, b) VALUES (11, 'z') RETURNING id",
        "INSERT INTO fired(a, b) VALUES (11, 'x') ON CONFLICT DO UPDATE SET c = 1",
        "DELETE FROM fired WHERE id = 11",
        "INSERT INTO typed(id, a, b, c) VALUES ('13', '1', 2, 3)",
        "UPDATE counted SET b = 'Z', d = 'Q' WHERE b = 'X'",
        "SELECT * FROM counted WHERE a > 3 AND c = '19.90'",
        "SELECT * FROM plain WHERE b = 'x' AND c < 0.1 AND d <> x'00' AND a < 4294967296",
        "SELECT plain.b FROM wide JOIN plain ON plain.id = wide.c WHERE wide.id = 2 AND wide.d = 2.5",
        "UPDATE wide SET a = a + 1 WHERE id IN (2, 3)",
        "SELECT DISTINCT a FROM plain WHERE a > 0 ORDER BY a LIMIT 5",
        "SELECT * FROM joined WHERE c IS NULL ORDER BY b NULLS LAST LIMIT 1",
        "SELECT a, b FROM plain WHERE a = 11 UNION SELECT a, b FROM child WHERE a = 11 ORDER BY b",
        "SELECT rank() OVER (ORDER BY b) FROM plain WHERE a = 11",
        "UPDATE plain SET d = opaque(d) WHERE id = 11",
        "SELECT arbitrary(b) FROM plain WHERE id = 11",
        "INSERT INTO keyed(id, a, b) VALUES (opaque(1), 1, opaque('new'))",
    ] {
        assert_eq!(verdict(|_| {}, text), Ok(()), "{text}");
    }
}

#[test]
fn a_key_that_is_checked_and_then_not_added_is_never_left_unvalidated() {
    let table = |db: &Database| {
        db.script("CREATE TABLE tagged(id INTEGER PRIMARY KEY, code UNIQUE, tag UNIQUE ON CONFLICT IGNORE)");
        db.script("INSERT INTO tagged VALUES (100, 100, 'taken')");
    };
    for rows in ["(opaque(7), 1, 'taken'), (8, 2, 'mine')", "(8, 2, 'mine'), (opaque(7), 1, 'taken')"] {
        assert!(verdict(table, &format!("INSERT INTO tagged VALUES {rows}")).is_err(), "{rows}");
    }
    assert_eq!(verdict(table, "INSERT INTO tagged VALUES (7, opaque(1), 'a'), (8, opaque(2), 'b')"), Ok(()));
}

#[test]
fn a_deleted_row_is_read_whole_though_the_statement_needs_only_its_key() {
    let table = |db: &Database| db.script("CREATE TABLE bare(x); INSERT INTO bare VALUES (100)");
    assert_eq!(verdict(table, "DELETE FROM bare WHERE rowid = 1"), Ok(()));
}

#[test]
fn a_path_that_sqlite_never_takes_costs_a_bounded_amount() {
    // Each recursion ends after a few rounds, but the dry run can't know that.
    let endless = |first: &str, next: &str| {
        format!(
            "WITH RECURSIVE r(n, s) AS (SELECT 0, {first} UNION ALL SELECT n + 1, {next} FROM r WHERE n < opaque(3))
             SELECT length(s) FROM r"
        )
    };
    assert_eq!(verdict(|_| {}, &endless("'*'", "s || s")), Err(Unsupported::TooLong));
    // These have few instructions and one path, and are dear only for their bytes.
    let long = format!("'{}'", "a".repeat(4000));
    let rounds = |count: u32, work: &str| {
        let text = format!(
            "WITH RECURSIVE r(n, s) AS (SELECT 0, {long} UNION ALL SELECT n + 1, s FROM r WHERE n < {count})
             SELECT {work} FROM r, plain WHERE id = 11"
        );
        let db = Database::new();
        db.script("INSERT INTO plain(id) VALUES (11)");
        db.dry_run(&Sql { text, values: Vec::new() }, &mut db.image()).map(drop)
    };
    assert_eq!(rounds(150, &["n < n"; 30].join(", ")), Ok(()));
    assert_eq!(rounds(10, "replace(s, 'a', s)"), Err(Unsupported::TooLong));
    assert_eq!(rounds(150, &["s < s"; 30].join(", ")), Err(Unsupported::TooLong));
}

#[test]
fn what_the_application_has_defined_is_never_taken_for_sqlites_own() {
    let own_abs = |db: &Database| {
        db.connection()
            .create_scalar_function("ABS", 1, FunctionFlags::SQLITE_DETERMINISTIC, |_| Ok(12))
            .unwrap();
    };
    assert_eq!(verdict(own_abs, "SELECT * FROM plain WHERE id = abs(11)"), Err(Unsupported::UnknownKey));
    assert_eq!(verdict(own_abs, "SELECT abs(a) FROM plain WHERE id = 11"), Ok(()));
    assert!(verdict(|_| {}, "UPDATE plain SET d = arbitrary(d) WHERE id = 11").is_err());
    for name in ["NOCASE", "RTRIM", "BINARY", "B"] {
        let own_collation = |db: &Database| db.connection().create_collation(name, |a, b| a.cmp(b)).unwrap();
        // The index on `b` alone would be used even under a replaced `BINARY`, and then nothing is compared.
        let sorted = format!("SELECT * FROM plain ORDER BY (b || '') COLLATE {name}");
        assert_eq!(verdict(own_collation, &sorted), Err(Unsupported::UnknownKey), "{name}");
        assert_eq!(verdict(own_collation, "SELECT * FROM plain ORDER BY b COLLATE BINARY"), Ok(()), "{name}");
    }
}
