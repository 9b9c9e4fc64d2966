//! One listed file is one database, and no other file is. Nothing that is done to the file is ignored in silence.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use pagefold_tests::{Pagefold, Sql, binary, connect, extension, output};

use crate::run::complaint;

/// A server, and retired files for `shop`, `tenants/ann` and `tenants/acme/pay`, each with one row.
fn moved() -> Pagefold {
    let pagefold = Pagefold::serve();
    let layout = "mkdir -p tenants/acme tenants/jobs backups
        for file in shop.db tenants/ann.db tenants/acme/pay.db; do sqlite3 $file 'CREATE TABLE t AS SELECT 1 AS n'; done";
    output(pagefold.client("sh").args(["-ec", layout]));
    pagefold.command(&["import", "--retire", "shop.db", "shop"]);
    pagefold.command(&["import", "--retire", "tenants", "tenants/*"]);
    pagefold
}

fn patterns(pagefold: &Pagefold) -> String {
    format!("shop.db=shop,{}/*.db=tenants/*", pagefold.path("tenants").display())
}

fn shell(pagefold: &Pagefold, files: &str, script: &str) -> Command {
    let mut command = pagefold.client(binary());
    command.args(["run", "--files", files, "--", "sh", "-ec", script]);
    command
}

fn rows(pagefold: &Pagefold, name: &str) -> i64 {
    pagefold.open(name).number("SELECT count(*) FROM t")
}

#[test]
fn a_file_of_the_same_name_in_another_folder_is_never_the_database() {
    let pagefold = moved();
    let backup = "sqlite3 shop.db '.backup backups/shop.db'";
    assert!(complaint(&mut shell(&pagefold, "shop.db=shop", backup)).contains("not in PAGEFOLD_FILES"));
    let drill = format!(
        "{backup}; cd backups; sqlite3 shop.db 'DELETE FROM t'; sqlite3 ../shop.db 'SELECT n FROM t'"
    );
    assert_eq!(output(&mut shell(&pagefold, "shop.db=shop,!*.db", &drill)), "1\n");
    assert_eq!(rows(&pagefold, "shop"), 1);
}

#[test]
fn a_name_that_may_be_meant_for_a_file_in_another_folder_is_refused_with_the_pattern_to_write() {
    let pagefold = Pagefold::serve();
    let create = "mkdir -p db; sqlite3 db/shop.db 'CREATE TABLE IF NOT EXISTS t(n)'";
    for _ in ["while it is missing", "and once it is a database"] {
        assert!(complaint(&mut shell(&pagefold, "shop.db=shop,!*", create)).contains("/db/shop.db=DATABASE"));
        output(pagefold.client("sh").args(["-c", create]));
    }
}

#[test]
fn a_pattern_that_names_files_otherwise_than_their_import_creates_no_empty_database() {
    let pagefold = moved();
    let count = |files: &str, file: &str| {
        let script = format!("sqlite3 {file} 'CREATE TABLE IF NOT EXISTS t(n); SELECT count(*) FROM t'");
        shell(&pagefold, files, &script)
    };
    let with_extension = format!("{}/*=tenants/*", pagefold.path("tenants").display());
    assert!(complaint(&mut count(&with_extension, "tenants/ann.db")).contains("imported as tenants/ann,"));
    let by_folder = format!("{}/*/pay.db=tenants/*", pagefold.path("tenants").display());
    assert!(
        complaint(&mut count(&by_folder, "tenants/acme/pay.db")).contains("imported as tenants/acme/pay,")
    );
    assert!(!pagefold.command(&["list"]).contains("ann.db"));

    // A deployment that has such a database goes on with it, and one can be told to start with none.
    pagefold.command(&["fork", "tenants/ann", "tenants/ann.db"]);
    assert_eq!(output(&mut count(&with_extension, "tenants/ann.db")), "1\n");
    fs::write(pagefold.path("tenants/acme/pay.db"), "moved\n").unwrap();
    assert_eq!(output(&mut count(&by_folder, "tenants/acme/pay.db")), "0\n");
}

#[test]
fn a_file_that_was_never_imported_does_not_open_as_an_empty_database_in_silence() {
    let pagefold = moved();
    let layout = "for file in left copied; do sqlite3 tenants/acme/$file.db 'CREATE TABLE t(n)'; done";
    output(pagefold.client("sh").args(["-ec", layout]));
    pagefold.command(&["import", "tenants/acme/copied.db", "tenants/acme/copied"]);
    for (file, is_warned) in
        [("left", true), ("left", false), ("copied", false), ("pay", false), ("new", false)]
    {
        let script = format!("sqlite3 tenants/acme/{file}.db 'CREATE TABLE IF NOT EXISTS t(n)'");
        let result = shell(&pagefold, &patterns(&pagefold), &script).output().unwrap();
        let said = String::from_utf8_lossy(&result.stderr);
        assert!(
            result.status.success() && said.contains("its data is not in") == is_warned,
            "{file}: {said}"
        );
    }
}

#[test]
fn nor_does_one_that_was_imported_under_another_name() {
    let pagefold = moved();
    let result = shell(&pagefold, "shop.db=shpo", "sqlite3 shop.db 'PRAGMA user_version'").output().unwrap();
    assert!(String::from_utf8_lossy(&result.stderr).contains("was imported as shop,"), "{result:?}");
}

#[test]
fn a_file_that_is_kept_local_among_databases_can_be_written() {
    let pagefold = moved();
    let files = format!("!*.cache,{}/*=all/*", pagefold.path("tenants/jobs").display());
    let script = "cd tenants/jobs; for mode in delete truncate persist wal; do
            sqlite3 $mode.cache \"PRAGMA journal_mode = $mode; CREATE TABLE t(n); INSERT INTO t VALUES (1)\" >/dev/null
            sqlite3 $mode.cache 'BEGIN; DELETE FROM t; ROLLBACK; INSERT INTO t VALUES (2)'
        done
        sqlite3 delete.cache \"ATTACH 'truncate.cache' AS b; BEGIN; CREATE TABLE u(n); CREATE TABLE b.u(n); COMMIT\"
        sqlite3 ann-journal 'CREATE TABLE t AS SELECT 1 AS n'; LC_ALL=C ls | xargs";
    let left = "ann-journal ann-journal.noted delete.cache persist.cache truncate.cache wal.cache\n";
    assert_eq!(output(&mut shell(&pagefold, &files, script)), left);
    for mode in ["delete", "truncate", "persist", "wal"] {
        let file = format!("tenants/jobs/{mode}.cache");
        assert_eq!(output(pagefold.client("sqlite3").args([&file, "SELECT sum(n) FROM t"])), "3\n");
    }
    assert_eq!(rows(&pagefold, "all/ann-journal"), 1);
    assert!(
        complaint(&mut shell(&pagefold, &files, "rm tenants/jobs/ann-journal")).contains("pagefold drop")
    );
}

#[test]
fn every_spelling_of_a_listed_file_reaches_its_database() {
    let pagefold = moved();
    let script =
        "ln -s ann.db tenants/current.db; ln -s tenants/jobs jobs; ln -s . tenants/again; cd tenants/jobs
        for file in ../ann.db ../../tenants/.//ann.db ../current.db ../../jobs/../ann.db ../again/ann.db; do
            sqlite3 $file 'INSERT INTO t VALUES (2)'
        done
        rm ../current.db";
    output(&mut shell(&pagefold, &patterns(&pagefold), script));
    assert_eq!(rows(&pagefold, "tenants/ann"), 6);
}

#[test]
fn a_link_out_of_a_pattern_is_a_database_only_if_it_was_imported_as_that() {
    let pagefold = moved();
    let layout = "sqlite3 far 'CREATE TABLE t(n)'; ln -s ../far tenants/big.db";
    output(pagefold.client("sh").args(["-ec", layout]));
    let insert =
        |file| shell(&pagefold, &patterns(&pagefold), &format!("sqlite3 {file} 'INSERT INTO t VALUES (1)'"));
    assert!(complaint(&mut insert("tenants/big.db")).contains("list that path"));
    pagefold.command(&["import", "--retire", "tenants", "tenants/*"]);
    output(&mut insert("tenants/big.db"));
    assert_eq!(rows(&pagefold, "tenants/big"), 1);
    output(pagefold.client("ln").args(["-s", "../far", "tenants/twin.db"]));
    assert!(complaint(&mut insert("tenants/twin.db")).contains("list that path"));
}

#[test]
fn no_name_reaches_another_tenants_database() {
    let pagefold = moved();
    for file in ["acme\u{2215}pay.db", "ann~1.db", "../tenants/../shop/x.db"] {
        complaint(&mut shell(
            &pagefold,
            &patterns(&pagefold),
            &format!("sqlite3 tenants/{file} 'SELECT n FROM t'"),
        ));
    }
    for name in ["tenants/acme\u{2215}pay", "tenants/acme\u{2215}pay~1", "tenants/ann~1"] {
        assert!(connect(&pagefold.uri(name)).is_err(), "{name}");
    }
}

#[test]
fn a_program_cannot_remove_or_replace_a_listed_file() {
    let pagefold = moved();
    let files = patterns(&pagefold);
    let prepare = "sqlite3 tenants/jobs/new.db 'CREATE TABLE t(n)'; mkdir old; cp shop.db.imported old/a.db";
    output(&mut shell(&pagefold, &files, prepare));
    for script in [
        "rm -f shop.db",
        "unlink tenants/ann.db",
        "rm -r tenants/jobs",
        "mv old/a.db tenants/ann.db",
        "mv tenants/ann.db tenants/bob.db",
        "mv tenants/acme gone",
        "mv old tenants/old",
        ": >shop.db",
        "tee shop.db",
        "cp old/a.db shop.db",
        "/usr/bin/python3 -c \"import shutil; shutil.copy('old/a.db', 'shop.db')\"",
    ] {
        assert!(complaint(&mut shell(&pagefold, &files, script)).contains("pagefold drop"), "{script}");
    }
    let others = "mkdir tenants/a; echo >tenants/a/b; mv tenants/a tenants/c; mv old/a.db old/shop.db; rm -r tenants/c old";
    output(&mut shell(&pagefold, &files, others));
}

#[test]
fn a_file_that_somebody_else_has_removed_or_replaced_is_not_opened_as_if_nothing_had_happened() {
    let pagefold = moved();
    fs::remove_file(pagefold.path("shop.db")).unwrap();
    fs::copy(pagefold.path("shop.db.imported"), pagefold.path("tenants/ann.db")).unwrap();
    for (file, what) in [("shop.db", "removed"), ("tenants/ann.db", "replaced")] {
        let mut sqlite = pagefold.client("sqlite3");
        sqlite.args([":memory:", &format!(".load {}", extension().display()), &format!(".open {file}")]);
        let said = complaint(sqlite.arg("SELECT n FROM t").env("PAGEFOLD_FILES", patterns(&pagefold)));
        assert!(said.contains(&format!("has been {what}")), "{said}");
    }
}

#[test]
fn a_child_that_misses_pagefold_cannot_make_a_listed_file_on_a_new_machine() {
    let pagefold = Pagefold::serve();
    let create = "sqlite3 shop.db 'PRAGMA journal_mode = OFF; CREATE TABLE t(n)'";
    // Until it is opened, a program must still learn that its database is new.
    let script =
        format!("test ! -e shop.db; env -i {create} || {create}; ! env -i sqlite3 shop.db 'DROP TABLE t'");
    output(&mut shell(&pagefold, "shop.db=shop", &script));
    assert_eq!(rows(&pagefold, "shop"), 0);
    assert!(!pagefold.path("shop.db-wal").exists());
}

#[test]
fn a_program_on_a_new_machine_finds_its_file_if_and_only_if_its_database_has_been_set_up() {
    let pagefold = Pagefold::serve();
    let on = |machine: &str, script: &str| {
        fs::create_dir(pagefold.path(machine)).unwrap();
        let mut command = shell(&pagefold, "shop.db=shop", script);
        command.current_dir(pagefold.path(machine));
        command
    };
    let order = "test -e shop.db || sqlite3 shop.db 'DROP TABLE IF EXISTS t; CREATE TABLE t(n)'
        sqlite3 shop.db 'INSERT INTO t VALUES (1)'";
    output(&mut on("only-opens", "sqlite3 shop.db 'SELECT * FROM sqlite_schema'"));
    output(&mut on("first", order));
    output(&mut on("second", order));
    assert_eq!(rows(&pagefold, "shop"), 2);

    // The cluster could be back by the time that the program had decided.
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("pagefold://{}", silent.local_addr().unwrap());
    let mut cut_off = on("cut-off", "touch started");
    assert!(complaint(cut_off.env("PAGEFOLD_URL", url).env("PAGEFOLD_TIMEOUT", "1")).contains("echo moved"));
    assert!(!pagefold.path("cut-off/started").exists());
}

#[test]
fn so_does_one_that_has_yet_to_make_the_files_folder() {
    let pagefold = Pagefold::serve();
    let order = "mkdir -p data
        test -e data/shop.db || sqlite3 data/shop.db 'DROP TABLE IF EXISTS t; CREATE TABLE t(n)'
        sqlite3 data/shop.db 'INSERT INTO t VALUES (1)'";
    for machine in ["first", "second"].map(|name| pagefold.path(name)) {
        fs::create_dir(&machine).unwrap();
        let files = format!("{}/data/shop.db=shop", machine.display());
        output(shell(&pagefold, &files, order).current_dir(machine));
    }
    assert_eq!(rows(&pagefold, "shop"), 2);
}

fn set_up(pagefold: &Pagefold, names: &[&str]) {
    for name in names {
        pagefold.open(name).run("CREATE TABLE t AS SELECT 1 AS n");
    }
}

#[test]
fn so_does_one_whose_files_a_star_matches() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["tenants/ann", "tenants/acme/pay"]);
    pagefold.open("tenants/empty").number("SELECT count(*) FROM sqlite_schema");
    let files = |machine| format!("{}/*.db=tenants/*", pagefold.path(machine).display());
    let order =
        "mkdir -p first/acme; for file in first/ann.db first/acme/pay.db first/empty.db first/new.db; do
        test -e $file || sqlite3 $file 'DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 AS n'
        sqlite3 $file 'INSERT INTO t VALUES (2)'
    done";
    output(&mut shell(&pagefold, &files("first"), order));
    output(&mut shell(&pagefold, &files("second"), &order.replace("first", "second")));
    for name in ["ann", "acme/pay", "empty", "new"] {
        assert_eq!(rows(&pagefold, &format!("tenants/{name}")), 3, "{name}");
    }

    // Only a machine that has its files can start the program in an outage.
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let cut_off = |machine| {
        let mut command = shell(&pagefold, &files(machine), "true");
        command.env("PAGEFOLD_URL", format!("pagefold://{}", silent.local_addr().unwrap()));
        command.env("PAGEFOLD_TIMEOUT", "1");
        command
    };
    assert!(complaint(&mut cut_off("third")).contains("which databases exist"));
    assert!(cut_off("second").output().unwrap().status.success());
}

#[test]
fn no_database_gets_a_second_file_from_another_pattern() {
    let pagefold = moved();
    set_up(&pagefold, &["either", "logs/ann"]);
    let files = format!("*.sqlite=*,*.db=*,{}/*.db=logs/*", pagefold.path("backups").display());
    let result = shell(&pagefold, &files, "ls *.db backups/*.db; ! ls *.sqlite").output().unwrap();
    assert!(result.status.success() && result.stdout == b"backups/ann.db\nshop.db\n", "{result:?}");
    assert!(
        String::from_utf8_lossy(&result.stderr).contains("either exists, but more than one"),
        "{result:?}"
    );

    let files = format!("{0}/all/*.db=*,{0}/logs/*.db=logs/*", pagefold.path("new").display());
    assert_eq!(output(&mut shell(&pagefold, &files, "find new -path '*/logs/*.db'")), "new/logs/ann.db\n");
}

#[test]
fn a_tenant_whose_name_ends_as_a_journals_gets_its_note() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/a.cache-journal", "t/city-journal", "t/city-wal"]);
    let found = |folder: &str, rest: &str| {
        let files = format!("!*.cache,{}/{rest}=t/*", pagefold.path(folder).display());
        output(&mut shell(
            &pagefold,
            &files,
            &format!("find {folder} -name '*.noted' | LC_ALL=C sort | xargs"),
        ))
    };
    assert_eq!(found("a", "*/app.db"), "a/city-journal/app.db.noted a/city-wal/app.db.noted\n");
    assert_eq!(found("b", "*"), "b/city-journal.noted\n");
}

#[test]
fn a_program_starts_in_an_outage_however_deep_its_pattern_puts_its_notes() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann"]);
    let mut start =
        shell(&pagefold, &format!("{}/*/var/lib/app.db=t/*", pagefold.path("srv").display()), "true");
    output(&mut start);
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    start
        .env("PAGEFOLD_URL", format!("pagefold://{}", silent.local_addr().unwrap()))
        .env("PAGEFOLD_TIMEOUT", "1");
    let result = start.output().unwrap();
    assert!(result.status.success(), "{result:?}");
}

#[test]
fn a_program_starts_in_an_outage_on_notes_that_were_written_by_hand() {
    let pagefold = Pagefold::serve();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    for (folder, layout, starts) in [
        ("advised", "echo moved >ann", true),
        ("signed", "echo gone >ann; touch ann.noted", true),
        ("unrelated", "echo started >log", false),
        ("emptied", "touch ann ann.noted", false),
    ] {
        output(pagefold.client("sh").args(["-ec", &format!("mkdir {folder}; cd {folder}; {layout}")]));
        let result = shell(&pagefold, &format!("{}/*=t/*", pagefold.path(folder).display()), "true")
            .env("PAGEFOLD_URL", format!("pagefold://{}", silent.local_addr().unwrap()))
            .env("PAGEFOLD_TIMEOUT", "1")
            .output()
            .unwrap();
        assert_eq!(result.status.success(), starts, "{folder}: {result:?}");
    }
}

#[test]
fn a_machine_that_has_some_tenants_is_told_how_many_others_it_is_given() {
    let pagefold = moved();
    set_up(&pagefold, &["tenants/bob", "tenants/eve"]);
    pagefold.open("tenants/empty").number("SELECT count(*) FROM sqlite_schema");
    let said = |folder: &str| {
        let files = format!("{}/*.db=tenants/*", pagefold.path(folder).display());
        let result = shell(&pagefold, &files, &format!("test -s {folder}/bob.db")).output().unwrap();
        assert!(result.status.success(), "{result:?}");
        String::from_utf8(result.stderr).unwrap()
    };
    let first = said("tenants");
    assert!(first.contains("Files added: 2"), "{first}");
    for folder in ["tenants", "new"] {
        assert!(!said(folder).contains("Files added"), "{folder}");
    }
}

#[test]
fn no_name_of_a_database_puts_a_note_in_the_way_of_another_file() {
    let pagefold = Pagefold::serve();
    let names =
        ["ann", "ann/x", "bob.noted", "bob-wal/x", "../out", "", "kept", "log", "folder", "link", "a.cache"];
    for name in names {
        set_up(&pagefold, &[&format!("t/{name}")]);
    }
    let layout =
        "mkdir -p t/folder; echo mine >t/log; ln -s ../target t/link; sqlite3 t/kept 'CREATE TABLE mine(n)'";
    output(pagefold.client("sh").args(["-ec", layout]));
    let kept = fs::read(pagefold.path("t/kept")).unwrap();
    let files = format!("!*.cache,{}/*=t/*", pagefold.path("t").display());
    let found =
        output(&mut shell(&pagefold, &files, "find t -mindepth 1 | LC_ALL=C sort | xargs; cat t/log"));
    assert_eq!(found, "t/ann t/ann.noted t/folder t/kept t/link t/log\nmine\n");
    assert_eq!(fs::read(pagefold.path("t/kept")).unwrap(), kept);
    assert!(!pagefold.path("out").exists() && !pagefold.path("target").exists());
}

#[test]
fn a_file_may_be_given_a_fork_though_a_star_matches_its_former_database() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["shop", "fork"]);
    for files in ["app.db=shop,*.db=*", "app.db=fork,*.db=*"] {
        assert_eq!(output(&mut shell(&pagefold, files, "sqlite3 app.db 'SELECT n FROM t'")), "1\n");
    }
}

#[test]
fn a_program_that_has_changed_its_user_can_mark_an_early_note_as_opened() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["shop"]);
    output(&mut shell(&pagefold, "app.db=shop", "mkdir var; chmod a-w app.db.noted"));
    output(pagefold.client("sqlite3").args(["var/app.db", "CREATE TABLE mine(n)"]));
    // Without this capability root can't write the sign either, as if it were another user's.
    let script = "limited='setpriv --bounding-set -dac_override'; $limited true 2>/dev/null || limited=
        $limited sqlite3 app.db 'SELECT n FROM t'; sqlite3 var/app.db 'SELECT count(*) FROM mine'";
    assert_eq!(output(&mut shell(&pagefold, "app.db=shop", script)), "1\n0\n");
}

#[test]
fn another_users_link_does_not_lead_roots_notes_into_a_folder_of_roots() {
    use std::os::unix::fs::{lchown, symlink};

    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["tenants/ann"]);
    fs::create_dir(pagefold.path("etc")).unwrap();
    symlink("etc", pagefold.path("tenants")).unwrap();
    // Only root can give a link away.
    if lchown(pagefold.path("tenants"), Some(54321), None).is_ok() {
        let files = format!("{}/*=tenants/*", pagefold.path("tenants").display());
        assert_eq!(output(&mut shell(&pagefold, &files, "ls etc")), "");
    }
}

#[test]
fn what_root_makes_for_a_note_belongs_to_the_owner_of_the_folder_and_nothing_else_does() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};

    let pagefold = Pagefold::serve();
    output(&mut shell(&pagefold, "shop.db=shop", "sqlite3 shop.db 'CREATE TABLE t(n)'"));
    let site = pagefold.path("site");
    fs::create_dir(&site).unwrap();
    // Only root can give a folder away.
    if chown(&site, Some(54321), Some(54322)).is_err() {
        return;
    }
    fs::set_permissions(site.parent().unwrap(), fs::Permissions::from_mode(0o755)).unwrap();
    let owner = |name| site.join(name).metadata().map(|it| (it.uid(), it.gid())).unwrap();
    let run =
        |name, script| output(&mut shell(&pagefold, &format!("{}/{name}=shop", site.display()), script));
    run("data/app.db", "touch site/by-program");
    for name in ["data", "data/app.db", "data/app.db.noted"] {
        assert_eq!(owner(name), (54321, 54322), "{name}");
    }
    assert_eq!(owner("by-program").0, 0);
    symlink("by-program", site.join("planted.db")).unwrap();
    run("planted.db", "true");
    assert_eq!(owner("by-program").0, 0);
}

#[test]
fn a_note_that_no_program_has_opened_does_not_hide_a_wrong_pattern() {
    let pagefold = Pagefold::serve();
    output(pagefold.client("sh").args(["-ec", "mkdir var; sqlite3 var/app.db 'CREATE TABLE t(n)'"]));
    pagefold.command(&["import", "var/app.db", "shop"]);
    let order = "sqlite3 var/app.db 'INSERT INTO t VALUES (1)'";
    for _ in 0..2 {
        assert!(complaint(&mut shell(&pagefold, "app.db=shop", order)).contains("=DATABASE"));
    }
    // Once the listed file is in use, the other is just another file.
    output(&mut shell(&pagefold, "app.db=shop", &format!("sqlite3 app.db 'SELECT * FROM t'; {order}")));
    assert_eq!(rows(&pagefold, "shop"), 0);
}

#[test]
fn the_connection_that_loaded_the_extension_cannot_write_a_listed_file_locally() {
    let pagefold = Pagefold::serve();
    for sql in ["ATTACH 'shop.db' AS shop; CREATE TABLE shop.t(n)", "VACUUM INTO 'shop.db'"] {
        let mut sqlite = pagefold.client("sqlite3");
        sqlite.args([":memory:", &format!(".load {}", extension().display()), sql]);
        assert!(complaint(sqlite.env("PAGEFOLD_FILES", "shop.db=shop")).contains("no local file"));
        assert!(!pagefold.path("shop.db").exists());
    }
}

#[test]
fn removing_or_replacing_a_file_that_was_never_imported_is_noticed_at_the_next_open() {
    let pagefold = Pagefold::serve();
    let open = || shell(&pagefold, "shop.db=shop", "sqlite3 shop.db 'CREATE TABLE IF NOT EXISTS t(n)'");
    output(&mut open());
    fs::remove_file(pagefold.path("shop.db")).unwrap();
    assert!(complaint(&mut open()).contains("has been removed"));
    output(pagefold.client("sh").args(["-c", "sqlite3 new 'CREATE TABLE t(n)'; mv new shop.db"]));
    assert!(complaint(&mut open()).contains("has been replaced"));
    output(pagefold.client("rm").args(["shop.db", "shop.db.noted"]));
    assert!(complaint(&mut open()).contains("has been removed"));
    fs::write(pagefold.path("shop.db"), "moved\n").unwrap();
    output(&mut open());
}

#[test]
fn removing_a_whole_folder_is_noticed_until_its_database_is_dropped() {
    let pagefold = moved();
    let open = |file: &str| {
        let script = format!("mkdir -p tenants/acme; sqlite3 tenants/acme/{file} 'CREATE TABLE t(n)'");
        shell(&pagefold, &patterns(&pagefold), &script)
    };
    output(&mut open("new.db"));
    fs::remove_dir_all(pagefold.path("tenants")).unwrap();
    for name in ["new", "pay"] {
        assert!(complaint(&mut open(&format!("{name}.db"))).contains("has been removed"), "{name}");
        pagefold.command(&["drop", "--yes", &format!("tenants/acme/{name}")]);
        output(&mut open(&format!("{name}.db")));
    }
}

#[test]
fn a_deployment_may_make_the_programs_folder_anew() {
    let pagefold = Pagefold::serve();
    output(pagefold.client("sqlite3").args(["seed", "CREATE TABLE t(n)"]));
    let open = || {
        let script = "sqlite3 app.db 'CREATE TABLE IF NOT EXISTS t(n); INSERT INTO t VALUES (1)'";
        let mut program = shell(&pagefold, "app.db=shop", script);
        program.current_dir(pagefold.path("app"));
        program
    };
    for contents in ["", "cp seed app/app.db", "cp seed app/app.db", "", ""] {
        // Files are dated by a coarse clock.
        output(pagefold.client("sh").args(["-ec", &format!("sleep 0.1; rm -rf app; mkdir app; {contents}")]));
        if pagefold.path("app").metadata().unwrap().created().is_err() {
            return eprintln!("this file system does not say when a folder was made");
        }
        output(&mut open());
    }
    assert_eq!(rows(&pagefold, "shop"), 5);
    output(pagefold.client("sh").args(["-c", "rm app/*"]));
    assert!(complaint(&mut open()).contains("has been removed"));
}

#[test]
fn a_record_is_never_written_through_a_link_or_among_another_users_folders() {
    let pagefold = Pagefold::serve();
    output(pagefold.client("sqlite3").args(["app.db", "CREATE TABLE t(n)"]));
    pagefold.command(&["import", "app.db", "a"]);
    let plant = "echo precious >victim; ln -sf $PWD/victim .state/pagefold/files/*";
    output(pagefold.client("sh").args(["-ec", plant]));
    pagefold.command(&["import", "app.db", "b"]);
    assert_eq!(fs::read_to_string(pagefold.path("victim")).unwrap(), "precious\n");

    let home = pagefold.path("ann");
    fs::create_dir(&home).unwrap();
    // Only root can give a folder away, or could write there.
    if std::os::unix::fs::chown(&home, Some(54321), None).is_ok() {
        let mut import = pagefold.client(binary());
        output(import.args(["import", "app.db", "c"]).env_remove("XDG_STATE_HOME").env("HOME", &home));
        assert_eq!(fs::read_dir(home).unwrap().count(), 0);
    }
}

#[test]
fn a_child_that_has_the_server_and_no_patterns_can_open_a_database_by_its_uri() {
    let pagefold = Pagefold::serve();
    let open = |name: &str| {
        let script = format!("env -u PAGEFOLD_FILES sqlite3 '{name}' 'CREATE TABLE t(n)'");
        shell(&pagefold, "*.db=*", &script)
    };
    output(&mut open("file:shop?vfs=pagefold"));
    assert_eq!(rows(&pagefold, "shop"), 0);
    assert!(complaint(&mut open("new.db")).contains("cleared its environment"));
}

#[test]
fn a_file_that_was_imported_and_not_retired_may_be_deleted_but_not_changed() {
    let pagefold = Pagefold::serve();
    for (name, change) in [("a", "mv new a.db"), ("b", "sqlite3 b.db 'CREATE TABLE u(n)'")] {
        let file = format!("{name}.db");
        let open = || shell(&pagefold, "*.db=*", &format!("sqlite3 {file} 'SELECT n FROM t'"));
        let layout =
            format!("for file in {file} new; do rm -f $file; sqlite3 $file 'CREATE TABLE t(n)'; done");
        output(pagefold.client("sh").args(["-ec", &layout]));
        pagefold.command(&["import", &file, name]);
        output(pagefold.client("sh").args(["-ec", change]));
        assert!(complaint(&mut open()).contains("has been replaced or written"), "{change}");
        fs::remove_file(pagefold.path(&file)).unwrap();
        output(&mut open());
    }
}

#[test]
fn a_child_with_an_environment_of_its_own_is_refused_a_listed_file_and_is_given_no_server() {
    let pagefold = Pagefold::serve();
    let python = |call: &str| {
        let words = "words = ['/usr/bin/env', 'sqlite3', 'new.db', 'CREATE TABLE t(n)']";
        format!("/usr/bin/python3 -c \"import os, subprocess; {words}; {call}\"")
    };
    for script in [
        "env -i sqlite3 new.db 'CREATE TABLE t(n)'".into(),
        "env -i sh -c \"env -i LD_PRELOAD=libm.so.6 sqlite3 new.db 'CREATE TABLE t(n)'\"".into(),
        python("subprocess.run(words, env={}, check=True)"),
        python("os.environ.clear(); os.execv(words[0], words)"),
        python("exit(os.waitpid(os.posix_spawn(words[0], words, {}), 0)[1] != 0)"),
    ] {
        assert!(
            complaint(&mut shell(&pagefold, "*.db=*", &script)).contains("cleared its environment"),
            "{script}"
        );
        assert!(!pagefold.path("new.db").exists(), "{script}");
    }
    let others = "env -i sqlite3 unlisted 'CREATE TABLE t(n)'; env -i A=b env";
    let given = output(&mut shell(&pagefold, "*.db=*", others));
    assert!(given.starts_with("A=b\n") && !given.contains("PAGEFOLD_URL"), "{given}");
}

#[test]
fn a_file_can_be_imported_though_a_program_was_run_before_it_was_there() {
    let pagefold = Pagefold::serve();
    output(&mut shell(&pagefold, "shop.db=shop", "true"));
    output(pagefold.client("sh").args(["-ec", "sqlite3 new 'CREATE TABLE t AS SELECT 1'; mv new shop.db"]));
    pagefold.command(&["import", "--retire", "shop.db", "shop"]);
    assert_eq!(output(&mut shell(&pagefold, "shop.db=shop", "sqlite3 shop.db 'SELECT * FROM t'")), "1\n");
}

#[test]
fn the_sign_beside_a_note_never_becomes_a_database() {
    let pagefold = Pagefold::serve();
    for files in ["*=tenants/*", "*.db=tenants/*"] {
        let script =
            "for file in ann.db ann.db.noted; do sqlite3 $file 'CREATE TABLE IF NOT EXISTS t(n)'; done";
        assert!(complaint(&mut shell(&pagefold, files, script)).contains("is no database"), "{files}");
    }
}

#[test]
fn a_template_that_a_program_copies_to_a_new_listed_file_is_not_ignored() {
    let pagefold = moved();
    let files = patterns(&pagefold);
    for (template, file) in [("shop.db.imported", "tenants/bob.db"), ("tenants/ann.db", "tenants/cy.db")] {
        let script = format!("cp -p {template} {file}; sqlite3 {file} 'CREATE TABLE IF NOT EXISTS t(n)'");
        assert!(
            complaint(&mut shell(&pagefold, &files, &script)).contains("has been replaced"),
            "{template}"
        );
    }
    let by_stream =
        "tee tenants/ed.db <shop.db.imported >/dev/null; sqlite3 tenants/ed.db 'CREATE TABLE t(n)'";
    assert!(complaint(&mut shell(&pagefold, &files, by_stream)).contains("has been replaced"));
    output(&mut shell(&pagefold, &files, "touch tenants/di.db; sqlite3 tenants/di.db 'CREATE TABLE t(n)'"));
    assert!(!pagefold.path("tenants/di.db-wal").exists());
    pagefold.command(&["import", "--retire", "tenants/bob.db", "tenants/bob"]);
    assert_eq!(output(&mut shell(&pagefold, &files, "sqlite3 tenants/bob.db 'SELECT n FROM t'")), "1\n");
}

#[test]
fn a_program_that_was_started_by_way_of_a_link_follows_it_to_the_next_release() {
    let pagefold = moved();
    let layout = "chmod o-w .; mkdir 1 2 3 4; cp shop.db.imported 2/shop.db; ln -s ../shop.db 4; ln -s 1 live; ln -s 1 current";
    output(pagefold.client("sh").args(["-ec", layout]));
    let deployments = "top=${0%/*}; add() { sqlite3 $1/shop.db 'INSERT INTO t VALUES (2)'; }
        for release in 2 3 4; do add .; ln -sfn $release $0; add $0; done
        sqlite3 $0/shop.db \".backup $top/backups/shop.db\"; sqlite3 $top/backups/shop.db 'DELETE FROM t'";
    // As from a shell, and as from a supervisor.
    for (link, pwd, total) in [("live", pagefold.path("live"), 7), ("current", "".into(), 13)] {
        let mut program = shell(&pagefold, "shop.db=shop,!*", deployments);
        output(program.arg(pagefold.path(link)).current_dir(pagefold.path(link)).env("PWD", pwd));
        assert_eq!(rows(&pagefold, "shop"), total);
    }

    // That link goes wherever the program does.
    let drill = "cd backups; sqlite3 shop.db 'DELETE FROM t'";
    output(shell(&pagefold, "shop.db=shop,!*", drill).env("PWD", "/proc/self/cwd"));
    assert_eq!(rows(&pagefold, "shop"), 13);
}

#[test]
fn a_release_that_cannot_be_known_as_one_is_refused_its_file_and_never_writes_it_locally() {
    let pagefold = moved();
    let layout = "mkdir 1 2 3; cp shop.db 1; cp shop.db.imported 2/shop.db; chmod 1777 .";
    output(pagefold.client("sh").args(["-ec", layout]));
    let insert = "sqlite3 shop.db 'INSERT INTO t VALUES (2)'";
    for (link, pwd, deployment) in [
        ("live", "".into(), "ln -sfn 2 $0; cd -P $0"),
        // A worker that outlives its release.
        ("live", pagefold.path("live"), "ln -sfn 2 $0; cd -P $0; ln -sfn 3 $0"),
        // Anybody could have made this one.
        ("current", "".into(), "ln -sfn 2 $0; cd -P $0"),
    ] {
        output(pagefold.client("ln").args(["-sfn", "1", link]));
        let mut program = shell(&pagefold, "shop.db=shop,!*", &format!("{deployment}; {insert}"));
        program.arg(pagefold.path(link)).current_dir(pagefold.path(link)).env("PWD", pwd);
        assert!(complaint(&mut program).contains("/2/shop.db=DATABASE"), "{link}: {deployment}");
    }
    // A whole path has left this release too, but a backup beside the releases is just another file.
    let files = format!("{}/shop.db=shop,!*", pagefold.path("live").display());
    assert!(
        complaint(&mut shell(&pagefold, &files, &format!("cd 2; {insert}"))).contains("/2/shop.db=DATABASE")
    );
    output(&mut shell(&pagefold, &files, "cd live; sqlite3 shop.db '.backup ../backups/shop.db'"));
    assert_eq!(output(pagefold.client("sqlite3").args(["2/shop.db", "SELECT count(*) FROM t"])), "1\n");
    assert_eq!(rows(&pagefold, "shop"), 1);
}

#[test]
fn a_file_of_the_same_name_outside_the_programs_folder_stays_local() {
    let pagefold = moved();
    let layout =
        "mkdir -p srv/app srv/copies srv/2027 var/backups tmp/app; cp shop.db srv/app; touch srv/app/main.py
        cp shop.db.imported tmp/app/shop.db; ln -s srv/app app; ln -s srv/copies copies";
    output(pagefold.client("sh").args(["-ec", layout]));
    let run = |files: &str, script: &str| {
        output(shell(&pagefold, files, script).current_dir(pagefold.path("srv/app")))
    };
    let drills = "for to in ../copies ../2027 ../../var/backups; do
            sqlite3 shop.db \".backup $to/shop.db\"; rm $to/shop.db; sqlite3 shop.db \"VACUUM INTO '$to/shop.db'\"
            (cd $to; sqlite3 shop.db 'DELETE FROM t RETURNING n'; rm shop.db)
        done";
    for files in ["shop.db=shop,!*".into(), format!("{}/*.db=*,!*", pagefold.path("app").display())] {
        assert_eq!(run(&files, drills), "1\n1\n1\n", "{files}");
    }
    assert_eq!(run("shop.db=shop", "sqlite3 ../../tmp/app/shop.db 'DELETE FROM t RETURNING n'"), "1\n");
    assert_eq!(rows(&pagefold, "shop"), 1);
}

#[test]
fn a_volume_of_backups_is_no_release_for_having_what_any_volume_has() {
    let pagefold = moved();
    let layout =
        "for it in volume backups; do mkdir -p $it/lost+found; touch $it/.gitkeep; done; cp shop.db volume";
    output(pagefold.client("sh").args(["-ec", layout]));
    let backup = "sqlite3 shop.db '.backup ../backups/shop.db'";
    output(shell(&pagefold, "shop.db=shop,!*", backup).current_dir(pagefold.path("volume")));
    assert_eq!(output(pagefold.client("sqlite3").args(["backups/shop.db", "SELECT n FROM t"])), "1\n");
}

#[test]
fn a_program_is_no_release_of_its_volume_of_data_for_having_the_same_folders() {
    let pagefold = moved();
    let layout = "mkdir -p mnt/volume/uploads srv/app/uploads; ln -s mnt/volume link; touch srv/app/main.py";
    output(pagefold.client("sh").args(["-ec", layout]));
    let files = format!("{}/*.db=*,!cache.db", pagefold.path("link").display());
    let create = "sqlite3 cache.db 'CREATE TABLE t AS SELECT 1 AS n'";
    output(shell(&pagefold, &files, create).current_dir(pagefold.path("srv/app")));
    assert_eq!(output(pagefold.client("sqlite3").args(["srv/app/cache.db", "SELECT n FROM t"])), "1\n");
}

#[test]
fn another_release_is_known_by_its_name_its_files_or_a_link_and_is_never_written_locally() {
    let pagefold = moved();
    let insert = "sqlite3 $0/shop.db 'INSERT INTO t VALUES (2)'";
    let program = "touch $1/main.py $2/main.py";
    for (case, (ours, theirs, likeness, pattern, place)) in [
        ("app-1.9/web", "app-1.10.1/web", "", "shop.db=shop", "."),
        ("3cf230c", "e6d37d4", "", "shop.db=shop", "."),
        ("blue", "green", program, "shop.db=shop", "."),
        ("all/blue", "all/green", "ln -s $2 live", "shop.db=shop", "."),
        ("first", "all/second", program, "shop.db=shop", "$0"),
        ("2027/12", "2028/01", "ln -s $2 live; touch $1/main.py $2/main.py", "shop.db=shop", "."),
        // The link has left the release, and the program works elsewhere or the pattern has a `*`.
        ("2", "1", "ln -s $1 live", "TOP/live/shop.db=shop", "/"),
        ("2", "1", "ln -s $1 live", "TOP/live/*.db=*", "$0"),
        ("blue", "green", "ln -s $1 live; touch $1/main.py $2/main.py", "TOP/live/*.db=*", "/"),
        // The releases do not lie side by side.
        (
            "blue/app",
            "green/app",
            "ln -s $1 live; touch $1/main.py $2/main.py",
            "TOP/live/shop.db=shop",
            "$0",
        ),
        ("2028/01", "2027/12", "ln -s $1 live; touch $1/main.py $2/main.py", "TOP/live/*.db=*", "$0"),
    ]
    .into_iter()
    .enumerate()
    {
        let top = pagefold.path(&format!("case{case}"));
        fs::create_dir(&top).unwrap();
        let layout =
            format!("mkdir -p $1 $2; cp ../shop.db $1; cp ../shop.db.imported $2/shop.db; {likeness}");
        output(pagefold.client("sh").args(["-ec", &layout, "sh", ours, theirs]).current_dir(&top));
        let files = pattern.replace("TOP", top.to_str().unwrap());
        let mut program = shell(&pagefold, &files, &format!("cd {place}; {insert}"));
        program.arg(top.join(theirs)).current_dir(top.join(ours));
        assert!(complaint(&mut program).contains(&format!("/{theirs}/shop.db=DATABASE")), "{case}");
    }
}

#[test]
fn a_program_keeps_its_lock_on_a_log_that_it_empties_renames_or_removes() {
    let pagefold = Pagefold::serve();
    let program = "
import fcntl, os
def is_locked(log):
    if os.fork() == 0:
        try: fcntl.lockf(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError: os._exit(1)
        os._exit(0)
    return os.wait()[1] != 0
for mode in 'a', 'a+':
    for change in lambda: os.truncate('all/log', 2), lambda: os.rename('all/log', 'all/old'), lambda: os.remove('all/log'):
        with open('all/log', mode) as log:
            print('one', 'two', sep='\\n', file=log, flush=True)
            fcntl.lockf(log, fcntl.LOCK_EX)
            change()
            assert is_locked(log), mode
with open('all/ann', 'r+') as note:
    fcntl.lockf(note, fcntl.LOCK_EX)
    try: os.remove('all/ann')
    except PermissionError: print('refused')
";
    let files = format!("{}/*=tenants/*", pagefold.path("all").display());
    let script = "mkdir all; echo moved >all/ann; /usr/bin/python3 -c \"$0\" 2>&1 | tail -n 1";
    assert_eq!(output(shell(&pagefold, &files, script).arg(program)), "refused\n");
}

#[test]
fn a_log_can_be_rotated_among_databases_that_still_cannot_be_removed() {
    let pagefold = Pagefold::serve();
    let layout =
        "mkdir all; cd all; seq 9 >early.log; head -c 1024 /dev/zero >full.log; echo see the wiki >ann
        sqlite3 bob 'CREATE TABLE t(n)'; seq 9 >shop.db";
    output(pagefold.client("sh").args(["-ec", layout]));
    let files = format!("{0}/shop.db=shop,{0}/*=tenants/*", pagefold.path("all").display());
    let run = |script: &str| shell(&pagefold, &files, &format!("cd all; {script}"));
    let rotate = "for n in 1 2 3; do echo $n >app.log; echo $n >app.log; mv app.log old.log; done
        cat old.log; rm old.log; mv full.log early.log; mv early.log ..; ls -d *log* 2>/dev/null || true";
    assert_eq!(output(&mut run(rotate)), "3\n");

    output(&mut run(
        "sqlite3 cy 'CREATE TABLE t(n)'; touch di; echo moved >ed; echo a >app.log; seq 9 >flo; sqlite3 flo 'CREATE TABLE t(n)'",
    ));
    for file in ["ann", "bob", "cy", "di", "ed", "flo", "shop.db"] {
        for script in [
            format!("rm {file}"),
            format!("mv {file} new"),
            format!("mv app.log {file}"),
            format!(": >{file}"),
        ] {
            assert!(complaint(&mut run(&script)).contains("pagefold drop"), "{script}");
        }
    }
    // It may stand for a database that has only been opened on other machines.
    assert!(complaint(&mut run("unlink missing")).contains("pagefold drop"));
}

#[test]
fn a_child_that_is_given_the_patterns_and_not_their_home_takes_no_copy_for_the_database() {
    let pagefold = moved();
    let drill = "cp shop.db.imported backups/shop.db; cd backups
        env -i PAGEFOLD_URL=$PAGEFOLD_URL PAGEFOLD_FILES=shop.db=shop sh -ec \"
            sqlite3 shop.db 'DELETE FROM t'; sqlite3 ../shop.db 'INSERT INTO t VALUES (2)'\"";
    output(&mut shell(&pagefold, "shop.db=shop", drill));
    assert_eq!(rows(&pagefold, "shop"), 2);
}

#[test]
fn copying_or_renaming_a_listed_file_outside_run_is_noticed_at_the_next_open() {
    let pagefold = moved();
    let open =
        |files: &str, file: &str| shell(&pagefold, files, &format!("sqlite3 {file} 'PRAGMA user_version'"));
    // A pattern may be given another database.
    output(&mut open("shop.db=restored,*.db=*x", "shop.db"));
    output(&mut open(&format!("{}/*.db=*", pagefold.path("tenants").display()), "tenants/ann.db"));
    for (change, file) in [
        ("cp shop.db tenants/bob.db", "tenants/bob.db"),
        ("mv tenants/acme tenants/apex", "tenants/apex/pay.db"),
        ("mv tenants/ann.db tenants/cy.db", "tenants/cy.db"),
    ] {
        output(pagefold.client("sh").args(["-ec", change]));
        assert!(complaint(&mut open(&patterns(&pagefold), file)).contains("copied or moved"), "{change}");
        fs::write(pagefold.path(file), "moved\n").unwrap();
        output(&mut open(&patterns(&pagefold), file));
    }
}

#[test]
fn what_is_written_locally_after_an_import_is_noticed_by_every_user_even_if_it_is_only_in_the_log() {
    let pagefold = Pagefold::serve();
    let write_and_die = |sql: &str| {
        let script = "import os, sqlite3, sys; db = sqlite3.connect('app.db'); db.executescript(sys.argv[1]); os._exit(0)";
        output(pagefold.client("/usr/bin/python3").args(["-c", script, sql]));
    };
    let open = |user: &str| {
        let mut program = shell(&pagefold, "app.db=shop", "sqlite3 app.db 'SELECT n FROM t'");
        program.env("XDG_STATE_HOME", pagefold.path(user));
        program
    };
    write_and_die("PRAGMA journal_mode = WAL; CREATE TABLE t(n)");
    pagefold.command(&["import", "app.db", "shop"]);
    output(&mut open("ann"));
    write_and_die("INSERT INTO t VALUES (1)");
    // Bob has no record of his own, and some sandboxes have no such folder to write.
    let bob = tempfile::tempfile_in("/var/tmp").map(|_| "bob");
    for user in [".state", "ann"].into_iter().chain(bob) {
        assert!(complaint(&mut open(user)).contains("has been replaced or written"), "{user}");
    }
    fs::write(pagefold.path("app.db"), "moved\n").unwrap();
    output(&mut open("bob"));
}

#[test]
fn a_program_starts_though_hundreds_of_files_are_listed_one_by_one() {
    let pagefold = Pagefold::serve();
    let names: Vec<_> = (0..300).map(|number| format!("tenant{number}")).collect();
    names.iter().for_each(|name| fs::write(pagefold.path(name), "moved\n").unwrap());
    let files: Vec<_> = names.iter().map(|name| format!("{name}={name}")).collect();
    // It is seconds of CPU time, so a busy machine makes no difference.
    let mut limited = pagefold.client("sh");
    limited.args(["-c", "ulimit -t 30; exec \"$@\"", "sh"]).arg(binary());
    output(limited.args(["run", "--files", &files.join(","), "true"]));
}

#[test]
fn a_run_within_another_keeps_its_home_only_for_the_same_patterns() {
    let pagefold = moved();
    output(pagefold.client("cp").args(["shop.db.imported", "backups/shop.db"]));
    pagefold.command(&["import", "backups/shop.db", "other"]);
    let inner = "cd backups; \"$0\" run sqlite3 ../shop.db 'DELETE FROM t'
        PAGEFOLD_FILES=shop.db=other \"$0\" run sqlite3 shop.db 'INSERT INTO t VALUES (2)'";
    output(shell(&pagefold, "shop.db=shop", inner).arg(binary()));
    assert_eq!((rows(&pagefold, "shop"), rows(&pagefold, "other")), (0, 2));
}
