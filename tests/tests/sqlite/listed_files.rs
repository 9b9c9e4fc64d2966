//! One listed file is one database, and no other file is. Nothing that is done to the file is ignored in silence.

use std::fs;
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

pub fn shell(pagefold: &Pagefold, files: &str, script: &str) -> Command {
    let mut command = pagefold.client(binary());
    command.args(["run", "--looks-inside", "--files", files, "--", "sh", "-ec", script]);
    command
}

pub fn rows(pagefold: &Pagefold, name: &str) -> i64 {
    pagefold.open(name).number("SELECT count(*) FROM t")
}

#[test]
fn a_file_of_the_same_name_in_another_folder_is_never_the_database() {
    let pagefold = moved();
    let backup = "sqlite3 shop.db '.backup backups/shop.db'";
    for files in ["shop.db=shop", "shop.db=shop,!*.db"] {
        assert!(complaint(&mut shell(&pagefold, files, backup)).contains("/backups/shop.db=DATABASE"));
    }
    let drill = format!(
        "{backup}; cd backups; sqlite3 shop.db 'DELETE FROM t'; sqlite3 ../shop.db 'SELECT n FROM t'"
    );
    let files = format!("shop.db=shop,!{}/*", pagefold.path("backups").display());
    assert_eq!(output(&mut shell(&pagefold, &files, &drill)), "1\n");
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
    assert!(complaint(&mut count(&with_extension, "tenants/ann.db")).contains("moved to tenants/ann,"));
    let by_folder = format!("{}/*/pay.db=tenants/*", pagefold.path("tenants").display());
    assert!(complaint(&mut count(&by_folder, "tenants/acme/pay.db")).contains("moved to tenants/acme/pay,"));
    assert!(complaint(&mut count("shop.db=shpo", "shop.db")).contains("moved to shop,"));
    let list = pagefold.command(&["list"]);
    assert!(!list.contains("ann.db") && !list.contains("shpo"), "{list}");

    // A deployment that has such a database can be told to go on with it, and another to start with none.
    pagefold.command(&["fork", "tenants/ann", "tenants/ann.db"]);
    fs::write(pagefold.path("tenants/ann.db"), "moved\n").unwrap();
    assert_eq!(output(&mut count(&with_extension, "tenants/ann.db")), "1\n");
    output(&mut shell(&pagefold, &by_folder, "rm tenants/acme/pay.db"));
    assert_eq!(output(&mut count(&by_folder, "tenants/acme/pay.db")), "0\n");
}

#[test]
fn a_local_database_in_a_listed_files_place_is_refused_until_it_is_retired_or_moved_away() {
    let pagefold = moved();
    let layout =
        "for file in left copied; do sqlite3 tenants/$file.db 'CREATE TABLE t AS SELECT 7 AS n'; done";
    output(pagefold.client("sh").args(["-ec", layout]));
    pagefold.command(&["import", "tenants/copied.db", "tenants/copied"]);
    let read = |name| {
        shell(&pagefold, &patterns(&pagefold), &format!("sqlite3 tenants/{name}.db 'SELECT n FROM t'"))
    };
    for name in ["left", "copied"] {
        assert!(complaint(&mut read(name)).contains("is a local file"), "{name}");
    }
    assert!(!pagefold.command(&["list"]).contains("left"));
    pagefold.command(&["import", "--retire", "tenants/left.db", "tenants/left"]);
    output(&mut shell(&pagefold, &patterns(&pagefold), "mv tenants/copied.db backups/old"));
    assert_eq!(["left", "copied"].map(|name| output(&mut read(name))), ["7\n", "7\n"]);
}

#[test]
fn a_file_that_a_program_outside_run_has_made_is_reported_at_the_next_open() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["old"]);
    output(&mut shell(&pagefold, "*.db=*", "true"));
    for file in ["named.db", "old.db", "new.db"] {
        output(pagefold.client("sqlite3").args([file, "CREATE TABLE t AS SELECT 7 AS n"]));
        let mut program =
            shell(&pagefold, "named.db=named,*.db=*", &format!("sqlite3 {file} 'DELETE FROM t'"));
        assert!(complaint(&mut program).contains("is a local file"), "{file}");
        assert_eq!(output(pagefold.client("sqlite3").args([file, "SELECT n FROM t"])), "7\n");
    }
    assert_eq!(rows(&pagefold, "old"), 1);
}

#[test]
fn a_program_outside_run_cannot_write_a_named_file_whose_database_is_still_new() {
    let pagefold = Pagefold::serve();
    output(&mut shell(&pagefold, "app.db=app", "test ! -e app.db"));
    for first in ["SELECT 1", "PRAGMA journal_mode = WAL"] {
        complaint(pagefold.client("sqlite3").args(["app.db", first, "CREATE TABLE t AS SELECT 7"]));
    }
    output(&mut shell(
        &pagefold,
        "app.db=app",
        "sqlite3 app.db 'CREATE TABLE t AS SELECT 1'; test ! -L app.db-journal",
    ));
    assert_eq!(rows(&pagefold, "app"), 1);
}

#[test]
fn a_note_cannot_be_emptied_through_a_descriptor() {
    let pagefold = moved();
    output(&mut shell(&pagefold, "shop.db=shop", "touch shop.db; echo moved >empty; truncate -s 0 empty"));
    for way in [
        "truncate -s 0 shop.db",
        r#"node -e 'fs.truncateSync("shop.db")'"#,
        r#"node -e 'fs.copyFileSync("empty", "shop.db")'"#,
    ] {
        assert!(complaint(&mut shell(&pagefold, "shop.db=shop", way)).contains("pagefold drop"), "{way}");
    }
    assert_eq!(output(&mut shell(&pagefold, "shop.db=shop", "sqlite3 shop.db 'SELECT n FROM t'")), "1\n");
}

#[test]
fn a_connections_file_name_opens_its_database_and_lies_in_the_files_folder() {
    let pagefold = moved();
    let program = "if True:
        import os, sqlite3
        sqlite3.enable_shared_cache(True)
        one = sqlite3.connect('tenants/ann.db')
        [(_, _, path)] = one.execute('PRAGMA database_list')
        assert os.path.normpath(path) == os.path.abspath('tenants/ann.db'), path
        one.execute('INSERT INTO t VALUES (2)')
        print(*sqlite3.connect(path).execute('SELECT count(*) FROM t'))";
    let mut python = shell(&pagefold, &patterns(&pagefold), "/usr/bin/python3 -c \"$0\"");
    assert_eq!(output(python.arg(program)), "(1,)\n");
}

#[test]
fn a_listed_file_and_a_local_one_commit_together_among_databases() {
    let pagefold = Pagefold::serve();
    let script = "mkdir all; cd all
        sqlite3 ann \"ATTACH 'a.cache' AS a; BEGIN; CREATE TABLE t AS SELECT 1; CREATE TABLE a.t(n); COMMIT\"
        sqlite3 a.cache .tables; LC_ALL=C ls | xargs";
    let files = format!("!*.cache,{}/*=*", pagefold.path("all").display());
    assert_eq!(output(&mut shell(&pagefold, &files, script)), "t\na.cache ann\n");
    assert_eq!(rows(&pagefold, "ann"), 1);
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
    let left = "ann-journal delete.cache persist.cache truncate.cache wal.cache\n";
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
        ": >shop.db",
        "tee shop.db",
        "cp old/a.db shop.db",
        "/usr/bin/python3 -c \"import shutil; shutil.copy('old/a.db', 'shop.db')\"",
    ] {
        assert!(complaint(&mut shell(&pagefold, &files, script)).contains("pagefold drop"), "{script}");
    }
    let others = "mkdir tenants/a; echo >tenants/a/b; mv tenants/a tenants/c; cp old/a.db old/shop.db; rm -r tenants/c";
    output(&mut shell(&pagefold, &files, others));
    let arrival = "mv old tenants/old; sqlite3 tenants/old/a.db 'SELECT n FROM t'";
    assert!(complaint(&mut shell(&pagefold, &files, arrival)).contains("is a local file"));
}

#[test]
fn a_file_that_somebody_else_has_removed_or_replaced_is_not_opened_as_if_nothing_had_happened() {
    let pagefold = moved();
    fs::remove_file(pagefold.path("shop.db")).unwrap();
    fs::copy(pagefold.path("shop.db.imported"), pagefold.path("tenants/ann.db")).unwrap();
    for (file, what) in [("shop.db", "has been removed"), ("tenants/ann.db", "is a local file")] {
        let mut sqlite = pagefold.client("sqlite3");
        sqlite.args([":memory:", &format!(".load {}", extension().display()), &format!(".open {file}")]);
        let said = complaint(sqlite.arg("SELECT n FROM t").env("PAGEFOLD_FILES", patterns(&pagefold)));
        assert!(said.contains(what), "{said}");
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
}

pub fn set_up(pagefold: &Pagefold, names: &[&str]) {
    for name in names {
        pagefold.open(name).run("CREATE TABLE t AS SELECT 1 AS n");
    }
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
fn a_note_does_not_hide_a_wrong_pattern() {
    let pagefold = Pagefold::serve();
    output(pagefold.client("sh").args(["-ec", "mkdir var; sqlite3 var/app.db 'CREATE TABLE t(n)'"]));
    pagefold.command(&["import", "var/app.db", "shop"]);
    for before in ["true", "sqlite3 app.db 'SELECT * FROM t'"] {
        let order = format!("{before}; sqlite3 var/app.db 'INSERT INTO t VALUES (1)'");
        assert!(complaint(&mut shell(&pagefold, "app.db=shop", &order)).contains("=DATABASE"));
    }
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
fn a_note_whose_database_was_dropped_creates_nothing_and_can_be_removed() {
    let pagefold = moved();
    let run = |script: &str| shell(&pagefold, &patterns(&pagefold), script);
    let sign_up = "sqlite3 tenants/ann.db 'CREATE TABLE t(n)'";
    pagefold.command(&["drop", "--yes", "tenants/ann"]);
    assert!(complaint(&mut run(sign_up)).contains("remove the file"));
    assert!(!pagefold.command(&["list"]).contains("tenants/ann"));
    output(&mut run(&format!("rm tenants/ann.db; {sign_up}")));
    assert_eq!(rows(&pagefold, "tenants/ann"), 0);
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
    let deploy = |contents: &str| {
        output(pagefold.client("sh").args(["-ec", &format!("rm -rf app; mkdir app; {contents}")]));
        open()
    };
    output(&mut deploy(""));
    assert!(complaint(&mut deploy("cp seed app/app.db")).contains("is a local file"));
    output(&mut deploy(""));
    assert_eq!(rows(&pagefold, "shop"), 2);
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
        assert!(complaint(&mut open()).contains("is a local file"), "{change}");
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
fn a_template_that_a_program_copies_to_a_new_listed_file_is_not_ignored() {
    let pagefold = moved();
    let files = patterns(&pagefold);
    for (template, file, why) in [
        ("shop.db.imported", "tenants/bob.db", "is a local file"),
        ("tenants/ann.db", "tenants/cy.db", "copied or moved"),
    ] {
        let script = format!("cp -p {template} {file}; sqlite3 {file} 'CREATE TABLE IF NOT EXISTS t(n)'");
        assert!(complaint(&mut shell(&pagefold, &files, &script)).contains(why), "{template}");
    }
    let by_stream =
        "tee tenants/ed.db <shop.db.imported >/dev/null; sqlite3 tenants/ed.db 'CREATE TABLE t(n)'";
    assert!(complaint(&mut shell(&pagefold, &files, by_stream)).contains("is a local file"));
    output(&mut shell(&pagefold, &files, "touch tenants/di.db; sqlite3 tenants/di.db 'CREATE TABLE t(n)'"));
    pagefold.command(&["import", "--retire", "tenants/bob.db", "tenants/bob"]);
    assert_eq!(output(&mut shell(&pagefold, &files, "sqlite3 tenants/bob.db 'SELECT n FROM t'")), "1\n");
}

#[test]
fn a_program_that_was_started_by_way_of_a_link_follows_it_to_the_next_release() {
    let pagefold = moved();
    let layout =
        "chmod o-w .; mkdir 1 2 3 4; cp shop.db 2; ln -s ../shop.db 4; ln -s 1 live; ln -s 1 current";
    output(pagefold.client("sh").args(["-ec", layout]));
    let deployments = "top=${0%/*}; add() { sqlite3 $1/shop.db 'INSERT INTO t VALUES (2)'; }
        for release in 2 3 4; do add .; ln -sfn $release $0; add $0; done
        sqlite3 $0/shop.db \".backup $top/backups/shop.db\"; sqlite3 $top/backups/shop.db 'DELETE FROM t'";
    let files = format!("shop.db=shop,!{}/*", pagefold.path("backups").display());
    // As from a shell, and as from a supervisor.
    for (link, pwd, total) in [("live", pagefold.path("live"), 7), ("current", "".into(), 13)] {
        let mut program = shell(&pagefold, &files, deployments);
        output(program.arg(pagefold.path(link)).current_dir(pagefold.path(link)).env("PWD", pwd));
        assert_eq!(rows(&pagefold, "shop"), total);
    }

    // That link goes wherever the program does.
    let drill = "cd backups; sqlite3 shop.db 'DELETE FROM t'";
    output(shell(&pagefold, &files, drill).env("PWD", "/proc/self/cwd"));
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
    // A whole path has left this release too.
    let files = format!("{}/shop.db=shop,!*", pagefold.path("live").display());
    assert!(
        complaint(&mut shell(&pagefold, &files, &format!("cd 2; {insert}"))).contains("/2/shop.db=DATABASE")
    );
    assert_eq!(output(pagefold.client("sqlite3").args(["2/shop.db", "SELECT count(*) FROM t"])), "1\n");
    assert_eq!(rows(&pagefold, "shop"), 1);
}

#[test]
fn a_file_of_the_same_name_outside_the_programs_folder_stays_local_if_a_whole_path_says_so() {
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
    let local = format!("!{}/*", pagefold.path("").display());
    for files in
        [format!("shop.db=shop,{local}"), format!("{}/*.db=*,{local}", pagefold.path("app").display())]
    {
        assert_eq!(run(&files, drills), "1\n1\n1\n", "{files}");
    }
    assert_eq!(
        run(&format!("shop.db=shop,{local}"), "sqlite3 ../../tmp/app/shop.db 'DELETE FROM t RETURNING n'"),
        "1\n"
    );
    assert_eq!(rows(&pagefold, "shop"), 1);
}

#[test]
fn a_name_that_is_kept_local_before_a_pattern_stays_local_in_every_folder() {
    let pagefold = moved();
    let layout = "mkdir -p mnt/volume/uploads srv/app/uploads; ln -s mnt/volume link; touch srv/app/main.py";
    output(pagefold.client("sh").args(["-ec", layout]));
    let files = format!("!cache.db,{}/*.db=*", pagefold.path("link").display());
    let create = "sqlite3 cache.db 'CREATE TABLE t AS SELECT 1 AS n'";
    output(shell(&pagefold, &files, create).current_dir(pagefold.path("srv/app")));
    assert_eq!(output(pagefold.client("sqlite3").args(["srv/app/cache.db", "SELECT n FROM t"])), "1\n");
}

#[test]
fn another_release_is_never_written_locally() {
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
        ("blue/app", "green/app", "ln -s $1 live", "TOP/live/shop.db=shop", "/"),
        ("blue/app", "green/app", "ln -s $1 live", "TOP/live/*.db=*", "/"),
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
        let content = |file| fs::read(top.join(file)).unwrap();
        assert!(content(format!("{theirs}/shop.db")) == content("../shop.db.imported".into()), "{case}");
    }

    // The link leads to the release for a while, and then leaves it.
    let script = format!(
        "mkdir -p green/app; ln -sfn green/app live; {insert}
        ln -sfn blue/app live; cp shop.db.imported $0/shop.db; {insert}"
    );
    output(pagefold.client("sh").args(["-ec", "mkdir -p blue/app; ln -s blue/app live"]));
    let files = format!("{}/shop.db=shop", pagefold.path("live").display());
    let said = complaint(shell(&pagefold, &files, &script).arg("green/app"));
    assert!(said.contains("/green/app/shop.db=DATABASE"), "{said}");
    assert_eq!(rows(&pagefold, "shop"), 2);
    assert_eq!(output(pagefold.client("sqlite3").args(["green/app/shop.db", "SELECT n FROM t"])), "1\n");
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
    set_up(&pagefold, &["tenants/ann"]);
    let script = "mkdir all; test -e all/ann; /usr/bin/python3 -c \"$0\" 2>&1 | tail -n 1";
    assert_eq!(output(shell(&pagefold, &files, script).arg(program)), "refused\n");
}

#[test]
fn logs_and_lock_files_come_and_go_among_databases_that_still_cannot_be_removed() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["tenants/ann", "tenants/elsewhere", "tenants/touched"]);
    let layout = "mkdir all; cd all; seq 9 >early.log; head -c 1024 /dev/zero >full.log; echo moved >ann; touch touched";
    output(pagefold.client("sh").args(["-ec", layout]));
    let files = format!("{}/*=tenants/*", pagefold.path("all").display());
    let run = |script: &str| shell(&pagefold, &files, &format!("cd all; {script}"));
    let rotate = "for n in 1 2 3; do echo $n >app.log; echo $n >app.log; mv app.log old.log; done
        touch app.lock; rm app.lock; rm -f app.lock
        cat old.log; rm old.log; mv full.log early.log; mv early.log ..; LC_ALL=C ls | xargs";
    assert_eq!(output(&mut run(rotate)), "3\nann touched\n");

    output(&mut run("sqlite3 cy 'CREATE TABLE t(n)'; echo a >app.log"));
    // It may stand for a database that has only been opened on other machines.
    assert!(complaint(&mut run("unlink elsewhere")).contains("pagefold drop"));
    for file in ["ann", "cy", "touched"] {
        for script in [
            format!("rm {file}"),
            format!("mv {file} new"),
            format!("mv app.log {file}"),
            format!(": >{file}"),
        ] {
            assert!(complaint(&mut run(&script)).contains("pagefold drop"), "{script}");
        }
    }
}

#[test]
fn a_child_that_is_given_the_patterns_and_not_their_home_takes_no_copy_for_the_database() {
    let pagefold = moved();
    let drill = "cp shop.db.imported backups/shop.db; cd backups
        env -i PAGEFOLD_URL=$PAGEFOLD_URL PAGEFOLD_FILES=shop.db=shop sh -ec \"
            sqlite3 shop.db 'DELETE FROM t' && exit 1; sqlite3 ../shop.db 'INSERT INTO t VALUES (2)'\"";
    output(&mut shell(&pagefold, "shop.db=shop", drill));
    assert_eq!(rows(&pagefold, "shop"), 2);
}

#[test]
fn copying_or_renaming_a_listed_file_outside_run_is_noticed_at_the_next_open() {
    let pagefold = moved();
    let open =
        |files: &str, file: &str| shell(&pagefold, files, &format!("sqlite3 {file} 'PRAGMA user_version'"));
    set_up(&pagefold, &["restored", "staging/ann", "tenants/bob", "tenants/apex/pay", "tenants/cy"]);
    // A pattern may be given another database.
    output(&mut open("shop.db=restored,*.db=*x", "shop.db"));
    output(&mut open(&format!("{}/*.db=staging/*", pagefold.path("tenants").display()), "tenants/ann.db"));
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
fn what_is_written_locally_after_an_import_is_noticed_on_every_machine_even_if_it_is_only_in_the_log() {
    let pagefold = Pagefold::serve();
    let write_and_die = |sql: &str| {
        let script = "import os, sqlite3, sys; db = sqlite3.connect('app.db'); db.executescript(sys.argv[1]); os._exit(0)";
        output(pagefold.client("/usr/bin/python3").args(["-c", script, sql]));
    };
    write_and_die("PRAGMA journal_mode = WAL; CREATE TABLE t(n)");
    pagefold.command(&["import", "app.db", "shop"]);
    write_and_die("INSERT INTO t VALUES (1)");
    output(pagefold.client("sh").args(["-ec", "mkdir elsewhere; cp app.db* elsewhere"]));
    for machine in [".", "elsewhere"] {
        let mut program = shell(&pagefold, "app.db=shop", "sqlite3 app.db 'SELECT n FROM t'");
        assert!(
            complaint(program.current_dir(pagefold.path(machine))).contains("is a local file"),
            "{machine}"
        );
    }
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
    pagefold.command(&["import", "--retire", "backups/shop.db", "other"]);
    let inner = "cd backups; \"$0\" run sqlite3 ../shop.db 'DELETE FROM t'
        PAGEFOLD_FILES=shop.db=other \"$0\" run sqlite3 shop.db 'INSERT INTO t VALUES (2)'";
    output(shell(&pagefold, "shop.db=shop", inner).arg(binary()));
    assert_eq!((rows(&pagefold, "shop"), rows(&pagefold, "other")), (0, 2));
}
