//! Real drivers among other writers, used as their own guides show and with no thought for conflicts.
//!
//! Each program in `drivers/` books guests in several *habits*, and prints `ID GUEST` for each booking that it
//! was told had succeeded, with `-` for an id that it was not given. Its SQL function `race` has a second
//! connection commit in the middle of the first booking of each habit, so that there is sure to be a conflict.

use std::collections::BTreeMap;
use std::process::Command;
use std::{env, thread};

use pagefold_tests::{Pagefold, Sql, extension, output, repository};

use crate::packages;

const SCHEMA: &str = "
    CREATE TABLE rooms(taken);
    INSERT INTO rooms VALUES (0);
    CREATE TABLE bookings(id INTEGER PRIMARY KEY, guest)";

/// A row whose blob was never written has no guest.
const SAVED: &str = "SELECT CAST(guest AS TEXT), id FROM bookings WHERE guest <> zeroblob(length(guest))";

/// A number that the environment can raise, for a longer run by hand.
fn scale(variable: &str, default: usize) -> usize {
    env::var(variable).map_or(default, |value| value.parse().unwrap())
}

fn driver(pagefold: &Pagefold, program: &[&str], script: &str) -> Command {
    let mut command = pagefold.client(program[0]);
    command.args(&program[1..]).arg(repository().join("tests/tests/clients/drivers").join(script));
    command.arg(extension()).env("PAGEFOLD_FILES", "hotel.db=hotel").env("PAGEFOLD_WRITERS", "many");
    command
}

/// Runs one writer and then many, first with the scheduler and then with nothing to keep them from conflicting.
fn saves_exactly_what_it_acknowledges(program: &[&str], script: &str) {
    let node_modules = packages().join("node_modules");
    let rounds = scale("PAGEFOLD_TEST_ROUNDS", 20);
    for (lease, writers) in [("50ms", 1), ("0", 1), ("50ms", 4), ("0", scale("PAGEFOLD_TEST_WRITERS", 4))] {
        let pagefold = Pagefold::serve_with(&["--turn-lease", lease]);
        let db = pagefold.open("hotel");
        db.run(SCHEMA);
        let write = |writer: usize| {
            let mut command = driver(&pagefold, program, script);
            output(command.env("NODE_PATH", &node_modules).args([writer, rounds].map(|n| n.to_string())))
        };
        let printed: String = thread::scope(|scope| {
            let threads: Vec<_> = (0..writers).map(|writer| scope.spawn(move || write(writer))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });

        let mut statement = db.prepare(SAVED).unwrap();
        let rows = statement.query_map([], |row| Ok((row.get(0)?, row.get(1)?))).unwrap();
        let rows: Vec<(String, i64)> = rows.map(Result::unwrap).collect();
        let saved: BTreeMap<_, _> = rows.iter().map(|(guest, id)| (guest.as_str(), id.to_string())).collect();
        let is_lost = |line: &&str| {
            let (id, guest) = line.split_once(' ').unwrap();
            saved.get(guest).is_none_or(|saved| id != "-" && id != saved)
        };
        let (acknowledged, lost) = (printed.lines().count(), printed.lines().filter(is_lost));
        let lost: Vec<_> = lost.collect();
        let summary = format!("{script}, {writers} writers, lease {lease}: {acknowledged} acknowledged");
        println!("{summary}");
        assert!(lost.is_empty(), "{summary}, and {} lost: {lost:?}", lost.len());
        assert_eq!(rows.len(), acknowledged, "{summary}, but more were saved");
        assert!(acknowledged >= rounds, "{summary}, which is too few to prove anything");
        db.check();
    }
}

#[test]
fn knex_saves_exactly_what_it_acknowledges() {
    saves_exactly_what_it_acknowledges(&["node"], "knex.js");
}

#[test]
fn drizzle_saves_exactly_what_it_acknowledges() {
    saves_exactly_what_it_acknowledges(&["node"], "drizzle.js");
}

#[test]
fn pdo_saves_exactly_what_it_acknowledges() {
    let folder = format!("sqlite3.extension_dir={}", extension().parent().unwrap().display());
    saves_exactly_what_it_acknowledges(&["php", "-d", &folder], "pdo.php");
}

#[test]
fn python_saves_exactly_what_it_acknowledges() {
    saves_exactly_what_it_acknowledges(&["/usr/bin/python3"], "python.py");
}

#[test]
fn a_backup_into_a_busy_database_ends_and_is_saved_if_it_says_so() {
    for lease in ["50ms", "0"] {
        let pagefold = Pagefold::serve_with(&["--turn-lease", lease]);
        let rounds = scale("PAGEFOLD_TEST_ROUNDS", 5).to_string();
        print!("{}", output(driver(&pagefold, &["/usr/bin/python3"], "restore.py").arg(rounds)));
    }
}

#[test]
fn pdo_saves_no_write_before_its_late_rollback_and_then_goes_on() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", "0"]);
    let db = pagefold.open("shop");
    db.run("CREATE TABLE stock AS SELECT 3 AS n");
    let program = r#"
        [$db, $rival] = [new PDO("sqlite:shop.db"), new PDO("sqlite:shop.db")];
        $db->exec("BEGIN DEFERRED");
        $db->exec("UPDATE stock SET n = n * n");
        $rival->exec("UPDATE stock SET n = 50");
        try { $db->exec("COMMIT"); exit(1); } catch (PDOException) {}
        for ($try = 0; $try < 3; $try++) try { $db->exec("UPDATE stock SET n = 7"); } catch (PDOException) {}
        $db->exec("ROLLBACK");
        $db->exec("UPDATE stock SET n = n + 1");
        $db->beginTransaction();
        $db->exec("UPDATE stock SET n = n * n");
        $db->commit();"#;
    let mut php = pagefold.client(pagefold_tests::binary());
    output(
        php.args(["run", "--looks-inside", "--files", "shop.db=shop", "--", "php", "-r", program])
            .env("PAGEFOLD_WRITERS", "many"),
    );
    assert_eq!(db.number("SELECT n FROM stock"), 51 * 51);
}

#[test]
fn typeorm_goes_on_committing_after_its_lost_transaction_was_rolled_back_for_it() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", "0"]);
    let db = pagefold.open("hotel");
    db.run(SCHEMA);
    output(driver(&pagefold, &["node"], "typeorm.js").env("NODE_PATH", packages().join("node_modules")));
    assert_eq!(db.number("SELECT count(*) FROM bookings"), 1);
}
