//! `pagefold migrate`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{fs, thread};

use pagefold_client::{Admin, At, Client, Settings};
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
        let path = self.pagefold.path("steps").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, sql).unwrap();
    }

    fn delete(&self, name: &str) {
        fs::remove_file(self.pagefold.path("steps").join(name)).unwrap();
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
    fleet.assert_refused(
        "fork tenants/0 tenants/0.pagefold-rehearsal",
        "are kept for Pagefold's working copies",
    );
    let settings = Settings { token: Some(fleet.token.clone()), ..Settings::new(&fleet.pagefold.url) };
    let admin = Admin::new(Client::new(settings).unwrap());
    admin.fork_for_same_tenant("tenants/0", "tenants/0.5e7c1.pagefold-rehearsal", At::Latest).unwrap();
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

#[test]
fn a_file_that_may_not_be_a_step_or_not_all_of_one_is_refused_by_name() {
    const WIPE: &str = "DELETE FROM prices";
    let fleet = Fleet::serve().with_tenants(1);
    fleet.write("10_cents_up.sql", CENTS);
    for (name, sql, words) in [
        ("10_units_down.sql", WIPE, "no number sets"),
        ("10_zurueck.sql", WIPE, "no number sets"),
        ("11_gone_down.sql", WIPE, "as if it undid"),
        ("11_prices.revert.sql", WIPE, "as if it undid"),
        ("reset.sql", WIPE, "not numbered in the same way"),
        ("afterMigrateError.sql", WIPE, "callback"),
        ("B11__start.sql", WIPE, "baseline"),
        ("R__view.sql", WIPE, "repeats it"),
        ("later/11_more.sql", WIPE, "subfolder"),
        ("11_code.py", "", "only .sql files"),
        ("11_both.sql", "SELECT 1;\n-- rambler down\nDELETE FROM prices", "would be applied too"),
        ("11_mac.sql", "-- note\rDELETE FROM log;\n", "end in CR alone"),
        ("11_open.sql", "/* note\nDELETE FROM log;\n", "no */"),
        ("11_marked.sql", "\u{feff}", "it is empty"),
        ("11_test.sql", "--changeset ada:1 context:test\nDELETE FROM prices", "would not be obeyed"),
    ] {
        fleet.write(name, sql);
        [name, words].iter().for_each(|words| fleet.assert_refused(MIGRATE, words));
        fleet.delete(name);
    }
    assert_eq!(fleet.prices(), [7]);
    fleet.write("11_unbound.sql", "UPDATE prices SET price = :price");
    fleet.assert_refused(MIGRATE, "has a parameter");
    assert_eq!(fleet.prices(), [700]);
}

#[test]
fn steps_go_by_the_value_of_their_numbers_unless_their_dates_disagree() {
    let fleet = Fleet::serve();
    for (number, (first, second, price)) in [
        ("999999999_a.sql", "1000000000_b.sql", "701"),
        ("1_a.sql", "1.1_b.sql", "701"),
        ("V1_1__a.sql", "V1.2__b.sql", "701"),
        ("2027/V1__a.sql", "V2__b.sql", "701"),
        ("1_a/UP.SQL", "2_b/up.sql", "701"),
        ("2_a_upgrade.sql", "2_a_downgrade.sql", "700"),
        ("20270101120000_a.sql", "20270102_b.sql", "7"),
        ("15-01-2027_a.sql", "01-02-2027_b.sql", "7"),
    ]
    .into_iter()
    .enumerate()
    {
        let db = fleet.open(&format!("tenants/{number}"));
        db.run("CREATE TABLE prices(price); INSERT INTO prices VALUES (7)");
        fleet.write(first, CENTS);
        fleet.write(second, "UPDATE prices SET price = price + 1");
        let done = fleet.command(&format!("migrate tenants/{number} steps")).output().unwrap();
        assert_eq!(
            (&*db.text("SELECT price || '' FROM prices"), done.status.success()),
            (price, price != "7"),
            "{first}"
        );
        [first, second].iter().for_each(|name| fleet.delete(name));
    }
}

#[test]
fn a_step_whose_file_is_deleted_keeps_its_place_and_is_missed_after_a_restore() {
    let fleet = Fleet::serve().with_tenants(2);
    fleet.write("11_cents.sql", CENTS);
    fleet.run(MIGRATE);
    ["9_start.sql", "11_cents.sql"].iter().for_each(|name| fleet.delete(name));
    fleet.write("10_fee.sql", "UPDATE prices SET price = price + 1");
    fleet.assert_refused(MIGRATE, "sorts before 11_cents.sql");
    fleet.delete("10_fee.sql");
    fleet.write("12_fee.sql", "UPDATE prices SET price = price + 1");
    fleet.run("restore tenants/0 --at 1");
    for command in [
        MIGRATE,
        "migrate tenants/* steps --status",
        "migrate tenants/* steps --canary 1",
        "migrate tenants/0 steps",
    ] {
        fleet.assert_refused(command, "it lacks 11_cents.sql");
    }
    assert_eq!(fleet.prices(), [7, 701]);
    fleet.write("11_cents.sql", CENTS);
    fleet.run(MIGRATE);
    assert_eq!(fleet.prices(), [701, 701]);
}

#[test]
fn a_step_is_not_applied_to_a_record_that_has_changed_since_it_was_read() {
    let fleet = Fleet::serve().with_tenants(1);
    fleet.write("10_other_run.sql", "INSERT INTO pagefold_migrations VALUES ('12_later.sql', '', '')");
    fleet.write("11_cents.sql", CENTS);
    fleet.assert_refused(MIGRATE, "its record of 12_later.sql has changed");
    assert_eq!(fleet.prices(), [7]);
}

#[test]
fn a_step_can_attach_and_detach_a_file_which_a_rehearsal_leaves_alone() {
    let fleet = Fleet::serve().with_tenants(1);
    let archive = rusqlite::Connection::open(fleet.pagefold.path("archive.db")).unwrap();
    archive.run("CREATE TABLE old(price)");
    for sql in [
        "ATTACH './new.db' AS x",
        "ATTACH './archive.db' AS x; INSERT INTO old SELECT * FROM prices; DETACH x",
    ] {
        fleet.write("10_archive.sql", &format!("{sql};\n-- Rollback:\n/*\nDELETE FROM old;\n*/"));
        fleet.assert_refused(&format!("{MIGRATE} --dry-run"), "a rehearsal cannot");
    }
    assert!(!fleet.pagefold.path("new.db").exists());
    fleet.run(MIGRATE);
    assert_eq!(archive.text("SELECT group_concat(price) FROM old"), "7");
    fleet.write("11_more.sql", "ATTACH './archive.db' AS x; DETACH x; DROP TABLE old");
    fleet.assert_refused(MIGRATE, "no such table: old");
    fleet.write("11_more.sql", "ATTACH './archive.db' AS x; SELECT price FROM old; DETACH x; DROP TABLE old");
    fleet.assert_refused(MIGRATE, "has detached");
    let seed = "ATTACH './archive.db' AS x; CREATE TABLE main.old AS SELECT * FROM x.old; DETACH x";
    fleet.write("11_more.sql", &format!("{seed}; DROP TABLE main.old; PRAGMA table_info(old)"));
    fleet.assert_refused(MIGRATE, "has detached");
    fleet.write("11_more.sql", "ATTACH 'tenants/' || 'new' AS x");
    fleet.assert_refused(MIGRATE, "ATTACH needs a path");
    assert!(!fleet.run("list").contains("tenants/new"));
}

#[test]
fn a_first_step_shapes_an_empty_database() {
    let fleet = Fleet::serve();
    fleet.run("create tenants/0");
    fleet.write(
        "1_a.sql",
        "PRAGMA page_size = 8192; PRAGMA auto_vacuum = 2; PRAGMA encoding = 'UTF-16le'; CREATE TABLE t(a)",
    );
    fleet.run(MIGRATE);
    let shape = "SELECT page_size || auto_vacuum || encoding FROM pragma_page_size, pragma_auto_vacuum, pragma_encoding";
    assert_eq!(fleet.open("tenants/0").text(shape), "81922UTF-16le");
    assert_eq!(fleet.lines("changes tenants/0 --from 0").len(), 1);
}

#[test]
fn a_tenant_whose_copy_is_unfinished_is_left_for_its_next_try() {
    let fleet = Fleet::serve().with_tenants(1);
    fleet.open("tenants/0").run("UPDATE prices SET price = 8");
    fleet.run("retention tenants/0 3d");
    // This token can make the name, and fails at the template's settings.
    let writer = fleet.token("--database tenants/* --access write");
    for name in ["tenants/1", "tenants/2"] {
        let mut create = fleet.command(&format!("create {name} --from tenants/0"));
        crate::assert_fails(create.env("PAGEFOLD_TOKEN", &writer), "the template's settings");
    }
    fleet.assert_refused(MIGRATE, "has not finished");
    for command in ["create tenants/1 --from tenants/0", "drop tenants/2", "create tenants/2", MIGRATE] {
        fleet.run(command);
    }
    assert_eq!(fleet.prices(), [8, 8, 7]);
}

#[test]
fn ordinary_names_and_comments_are_applied_in_order() {
    let fleet = Fleet::serve();
    for (number, (first, second, comment)) in [
        ("v1.1_cents.sql", "v1.2fix.sql", "Backward compatibility"),
        ("1_01_a.sql", "1_02add.sql", "Round down"),
        ("2027-01-04-users.sql", "2027-01-05rooms.sql", "Undo history"),
        ("20270104_900_b.sql", "20270104_1000_c.sql", "'up' or 'down'"),
        ("2027Q1_a.sql", "2027Q2_b.sql", "Down payments of each order"),
    ]
    .into_iter()
    .enumerate()
    {
        let db = fleet.open(&format!("tenants/{number}"));
        db.run("CREATE TABLE prices(price); INSERT INTO prices VALUES (7)");
        fleet.write(first, CENTS);
        fleet.write(second, &format!("SELECT 1;\n-- {comment}\nUPDATE prices SET price = price + 1"));
        fleet.run(&format!("migrate tenants/{number} steps"));
        assert_eq!(db.number("SELECT price FROM prices"), 701, "{first}");
        [first, second].iter().for_each(|name| fleet.delete(name));
    }
}

#[test]
fn doubtful_files_that_one_database_has_had_are_given_to_the_others_in_its_order() {
    let fleet = Fleet::serve().with_tenants(1);
    fleet.write("10_a.sql", CENTS);
    fleet.write("11_b.sql", "UPDATE prices SET price = price + 1");
    fleet.run(MIGRATE);
    let (db, steps) = (fleet.open("tenants/0"), fleet.pagefold.path("steps"));
    for (old, new) in
        [("9_start.sql", "init.sql"), ("10_a.sql", "u3_dns_forward.sql"), ("11_b.sql", "u3_dns_reverse.sql")]
    {
        fs::rename(steps.join(old), steps.join(new)).unwrap();
        db.run(&format!("UPDATE pagefold_migrations SET name = '{new}' WHERE name = '{old}'"));
    }
    fleet.run("create tenants/1");
    fleet.run("migrate tenants/1 steps");
    fleet.write("u4_more.sql", "UPDATE prices SET price = price * 2");
    fleet.run(MIGRATE);
    assert_eq!(fleet.prices(), [1402, 1402]);
    fleet.delete("init.sql");
    fleet.run("create tenants/2");
    fleet.assert_refused(MIGRATE, "it lacks init.sql");
}

#[test]
fn one_tenants_step_is_skipped_by_the_others_only_if_the_folder_says_so() {
    let fleet = Fleet::serve().with_tenants(3);
    fleet.write("9.1_fix.sql", "UPDATE prices SET price = 8");
    fleet.run("migrate tenants/0 steps");
    fleet.delete("9.1_fix.sql");
    fleet.write("10_cents.sql", CENTS);
    fleet.run("fork tenants/0 tenants/3");
    for command in [MIGRATE, "migrate tenants/1 steps"] {
        fleet.assert_refused(command, "an empty 9.1_fix.sql.skip");
    }
    assert_eq!(fleet.prices(), [800, 7, 7, 800]);
    fleet.write("9.1_fix.sql.skip", "");
    fleet.run(MIGRATE);
    assert_eq!(fleet.prices(), [800, 700, 700, 800]);
}

#[test]
fn a_step_that_seems_to_undo_itself_runs_only_if_the_folder_says_so() {
    let fleet = Fleet::serve().with_tenants(1);
    fleet.write(
        "10_even.sql",
        "UPDATE prices SET price = price / 2;\n-- Even\nUPDATE prices SET price = price * 2",
    );
    fleet.assert_refused(MIGRATE, "10_even.sql.whole");
    fleet.write("10_even.sql.whole", "");
    fleet.run(MIGRATE);
    assert_eq!(fleet.prices(), [6]);
}

#[test]
fn a_record_in_an_earlier_releases_order_is_followed_though_two_of_its_steps_tie() {
    let fleet = Fleet::serve().with_tenants(1);
    let names = ["10.1_a.sql", "10_b.sql", "11_c.sql", "11_d.sql"];
    (0..4).for_each(|at| {
        fleet.write(&format!("2{at}.sql"), &format!("UPDATE prices SET price = price * 10 + {at}"))
    });
    fleet.run(MIGRATE);
    let (db, steps) = (fleet.open("tenants/0"), fleet.pagefold.path("steps"));
    for (at, new) in names.iter().enumerate() {
        fs::rename(steps.join(format!("2{at}.sql")), steps.join(new)).unwrap();
        db.run(&format!("UPDATE pagefold_migrations SET name = '{new}' WHERE name = '2{at}.sql'"));
    }
    for command in [MIGRATE, "create tenants/1", "create tenants/2", "migrate tenants/1 steps"] {
        fleet.run(command);
    }
    fleet.write("12_cents.sql", CENTS);
    fleet.run(MIGRATE);
    assert_eq!(fleet.prices(), [7_012_300; 3]);
}

#[test]
fn a_name_is_attached_again_unless_its_file_has_unsaved_changes() {
    let fleet = Fleet::serve().with_tenants(1);
    let add = |fee| {
        let file = rusqlite::Connection::open(fleet.pagefold.path(&format!("{fee}.db"))).unwrap();
        file.run(&format!("CREATE TABLE fees AS SELECT {fee} AS fee"));
        format!(
            "ATTACH './{fee}.db' AS old; UPDATE prices SET price = price + (SELECT fee FROM old.fees); DETACH old;"
        )
    };
    fleet.write("10_fees.sql", &([10, 200, 3000].map(add).concat() + "PRAGMA table_info(prices)"));
    fleet.run(MIGRATE);
    fleet.write("11_again.sql", "ATTACH './10.db' AS x; DELETE FROM x.fees; DETACH x; ATTACH './10.db' AS x");
    fleet.assert_refused(MIGRATE, "not yet saved");
    assert_eq!(fleet.prices(), [3217]);
}

#[test]
fn a_name_can_be_attached_again_if_nothing_has_used_it() {
    let fleet = Fleet::serve().with_tenants(1);
    fleet
        .write("10_cents.sql", &format!("ATTACH ':memory:' AS m; DETACH m; ATTACH ':memory:' AS m; {CENTS}"));
    fleet.run(MIGRATE);
    assert_eq!(fleet.prices(), [700]);
}
