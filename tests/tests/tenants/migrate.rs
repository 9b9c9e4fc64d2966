//! `pagefold migrate`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{fs, thread};

use pagefold_tests::{Sql, retry};
use serde_json::json;

use crate::{Fleet, Running};

const MIGRATE: &str = "migrate tenants/* steps";
const CENTS: &str = "UPDATE prices SET price = price * 100;\n";

impl Fleet {
    fn with_tenants(self, count: usize) -> Self {
        fs::create_dir(self.pagefold.path("steps")).unwrap();
        self.write(
            "9_start.sql",
            "CREATE TABLE prices(price); INSERT INTO prices VALUES (7); CREATE TABLE log(a)",
        );
        (0..count).for_each(|number| drop(self.run(&format!("create tenants/{number}"))));
        assert!(self.run(MIGRATE).ends_with(&format!("{count} applied, 0 done already, 0 failed\n")));
        self
    }

    fn write(&self, name: &str, sql: &str) {
        fs::write(self.pagefold.path("steps").join(name), sql).unwrap();
    }

    fn prices(&self) -> Vec<u64> {
        let rows =
            pagefold_tests::output(self.command("query tenants/* --csv").arg("SELECT price FROM prices"));
        rows.lines().skip(1).map(|row| row.split_once(',').unwrap().1.parse().unwrap()).collect()
    }
}

#[test]
fn each_file_is_applied_once_though_runs_overlap_and_are_killed_while_applications_write() {
    let (fleet, is_over) = (Fleet::cluster().with_tenants(24), AtomicBool::new(false));
    fleet.write("10_cents.sql", CENTS);
    fleet.write("10_cents.down.sql", "DROP TABLE prices");
    fleet.write("11_fee.sql", "BEGIN; ALTER TABLE log ADD b; UPDATE prices SET price = price + 1; COMMIT");
    let migrate = || {
        for _ in 0..4 {
            for mut run in [(); 2].map(|()| {
                Running(fleet.command(MIGRATE).arg("--jobs=4").stdout(Stdio::piped()).spawn().unwrap())
            }) {
                BufReader::new(run.0.stdout.take().unwrap()).lines().next();
            }
        }
        thread::scope(|scope| _ = [(); 2].map(|()| scope.spawn(|| fleet.run(MIGRATE))));
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            let all = Vec::from_iter((0..24).map(|number| fleet.open(&format!("tenants/{number}"))));
            for db in all.iter().cycle().take_while(|_| !is_over.load(SeqCst)) {
                retry(db, || db.execute_batch("INSERT INTO log(a) VALUES (1)"));
            }
        });
        let outcome = scope.spawn(migrate).join();
        is_over.store(true, SeqCst);
        outcome.unwrap();
    });
    assert_eq!(fleet.prices(), [701; 24]);
    assert_eq!(fleet.run(MIGRATE), "0 applied, 24 done already, 0 failed\n");
}

#[test]
fn a_rehearsal_changes_nothing_a_canary_only_the_first_and_the_status_says_who_is_behind() {
    let fleet = Fleet::serve().with_tenants(3);
    fleet.open("tenants/2").run("INSERT INTO log VALUES (1), (1)");
    fleet.write("10_cents.sql", &format!("{CENTS} CREATE UNIQUE INDEX once ON log(a)"));
    fleet.run("fork tenants/0 tenants/0.pagefold-rehearsal");
    fleet.assert_refused(&format!("{MIGRATE} --dry-run"), "2 would be applied, 0 done already, 1 failed");
    assert_eq!((fleet.prices(), fleet.lines("list")[0].as_array().unwrap().len()), (vec![7; 3], 3));
    for _ in 0..2 {
        fleet.run(&format!("{MIGRATE} --canary 1"));
        assert_eq!(fleet.prices(), [700, 7, 7]);
    }
    fleet.assert_refused(MIGRATE, "tenants/2: failed: 10_cents.sql: nothing of it was saved: UNIQUE");
    fleet.assert_refused(MIGRATE, "in the statement from line 2");
    assert_eq!(fleet.prices(), [700, 700, 7]);
    let status = &fleet.lines(&format!("{MIGRATE} --status"))[0];
    assert_eq!(
        json!([status[1]["state"], status[2]["state"], status[2]["next"]]),
        json!(["current", "behind", "10_cents.sql"])
    );
}

#[test]
fn a_file_that_was_changed_renamed_or_slipped_in_is_refused() {
    let fleet = Fleet::serve().with_tenants(2);
    fleet.write("11_cents.sql", CENTS);
    fleet.run("migrate tenants/1 steps");
    for (name, sql, words) in [
        ("10_late.sql", "SELECT 1", "sorts before 11_cents.sql"),
        ("12_both.sql", "SELECT 1;\n-- migrate:down\nDROP TABLE prices", "would be applied too"),
        ("12_mac.sql", "-- note\rDELETE FROM log\r", "end in CR alone"),
        ("12_empty.sql", "\n", "it is empty"),
        ("11_cents.sql", "UPDATE prices SET price = 0", "11_cents.sql was changed"),
        ("11_renamed.sql", CENTS, "has been applied as 11_cents.sql"),
    ] {
        fleet.write(name, sql);
        fleet.assert_refused(MIGRATE, words);
        fs::remove_file(fleet.pagefold.path("steps").join(name)).unwrap();
    }
    assert_eq!(fleet.prices(), [7, 700]);
    fleet.write("11_cents.sql", &format!("\u{feff}{}", CENTS.replace('\n', "\r\n")));
    fleet.run(MIGRATE);
    assert_eq!(fleet.prices(), [700, 700]);
}

#[test]
fn a_step_can_use_an_extension_and_begin_with_the_usual_pragmas() {
    let fleet = Fleet::serve().with_tenants(1);
    let source = r#"#include <sqlite3ext.h>
        SQLITE_EXTENSION_INIT1
        static void fee(sqlite3_context *it, int count, sqlite3_value **values) { sqlite3_result_int(it, 9); }
        int sqlite3_fee_init(sqlite3 *db, char **why, const sqlite3_api_routines *api) {
            SQLITE_EXTENSION_INIT2(api)
            return sqlite3_create_function(db, "fee", 0, SQLITE_UTF8, 0, fee, 0, 0);
        }"#;
    fs::write(fleet.pagefold.path("fee.c"), source).unwrap();
    pagefold_tests::output(fleet.pagefold.client("cc").args("-shared -fPIC fee.c -o fee.so".split(' ')));
    fleet.write(
        "10_fee.sql",
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = 1; UPDATE prices SET price = fee()",
    );
    fleet.assert_refused(&format!("{MIGRATE} --load ./typo.so"), "cannot load ./typo.so");
    fleet.run(&format!("{MIGRATE} --load ./fee.so"));
    assert_eq!(fleet.prices(), [9]);
    fleet.write("11_more.sql", "SELECT load_extension('./fee.so')");
    fleet.assert_refused(&format!("{MIGRATE} --load ./fee.so"), "not authorized");
}
