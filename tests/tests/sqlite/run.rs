//! `pagefold run` moves a program in with no change to it, or says why not. Nothing quietly writes a local file.

use std::fs;
use std::process::Command;

use pagefold_tests::{Pagefold, Sql, binary, extension, output};

fn run(pagefold: &Pagefold, program: &[&str]) -> Command {
    let mut command = pagefold.client(binary());
    command.args(["run", "--looks-inside", "--files", "app.db=shop", "--"]).args(program);
    command
}

/// What a program that must fail has said.
#[track_caller]
pub fn complaint(command: &mut Command) -> String {
    let result = command.output().unwrap();
    assert!(result.status.code().is_some_and(|code| code != 0), "{result:?}");
    String::from_utf8(result.stderr).unwrap()
}

fn compile(pagefold: &Pagefold, source: &str, options: &[&str]) {
    fs::write(pagefold.path("source.c"), source).unwrap();
    output(pagefold.client("cc").arg("source.c").args(options));
}

#[test]
fn a_program_that_configures_sqlite_before_it_opens_a_file_runs_unchanged() {
    let pagefold = Pagefold::serve();
    let script = "sqlite3 app.db 'CREATE TABLE t AS SELECT 7 AS n; SELECT n FROM t' 2>&1; exit 3";
    let result = run(&pagefold, &["sh", "-c", script]).output().unwrap();
    assert_eq!((result.status.code(), &*result.stdout), (Some(3), &b"7\n"[..]));
    assert_eq!(pagefold.open("shop").number("SELECT n FROM t"), 7);
    assert!(fs::read_to_string(pagefold.path("app.db")).unwrap().contains("moved to Pagefold, as shop."));
}

#[test]
fn an_interpreter_that_loads_sqlite_later_runs_unchanged_and_its_writers_take_turns() {
    let pagefold = Pagefold::serve();
    let program = "if True:
        import sqlite3
        own_look = open('app.db', 'a')
        one, other = (sqlite3.connect('app.db', timeout=60, isolation_level=None) for _ in range(2))
        one.executescript('CREATE TABLE t(n); BEGIN IMMEDIATE; INSERT INTO t VALUES (7)')
        try:
            other.executescript('PRAGMA busy_timeout = 1; BEGIN IMMEDIATE')
        except sqlite3.OperationalError as error:
            print(error)
        one.commit()";
    assert_eq!(output(&mut run(&pagefold, &["/usr/bin/python3", "-c", program])), "database is locked\n");
    assert_eq!(pagefold.open("shop").number("SELECT n FROM t"), 7);
}

#[test]
fn a_program_with_its_own_sqlite_is_told_what_to_do_and_writes_no_file() {
    let pagefold = Pagefold::serve();
    let source = "#include <sqlite3.h>\nint main() { sqlite3 *db; return sqlite3_open(\"app.db\", &db); }";
    for (linked, reason) in [("-l:libsqlite3.a", "its own copy of SQLite"), ("-static", "linked statically")]
    {
        compile(&pagefold, source, &[linked, "-Wl,--as-needed", "-lsqlite3", "-lm"]);
        let complaint = complaint(&mut run(&pagefold, &["./a.out"]));
        assert!(complaint.contains(reason) && complaint.contains("load libpagefold.so"), "{complaint}");
        assert!(!pagefold.path("app.db").exists());
    }
}

#[test]
fn a_module_that_brings_another_sqlite_is_not_given_the_systems() {
    let pagefold = Pagefold::serve();
    let brought = "int sqlite3_open(const char *name, void **db) { return 1234; }";
    compile(&pagefold, brought, &["-shared", "-fPIC", "-o", "libbrought.so"]);
    let module =
        "int sqlite3_open(const char *, void **); int f() { void *db; return sqlite3_open(\"\", &db); }";
    compile(&pagefold, module, &["-shared", "-fPIC", "-o", "module.so", "./libbrought.so"]);
    let program = "import ctypes, sqlite3; sqlite3.connect('app.db'); print(ctypes.CDLL('./module.so').f())";
    assert_eq!(output(&mut run(&pagefold, &["/usr/bin/python3", "-c", program])), "1234\n");
}

#[test]
fn a_module_that_is_loaded_as_php_loads_its_own_or_jumps_to_sqlite_runs_unchanged() {
    let pagefold = Pagefold::serve();
    let module = "#include <sqlite3.h>
        int open_it(const char *name, sqlite3 **db) { return sqlite3_open(name, db); }
        int fill(sqlite3 *db) { return sqlite3_exec(db, \"CREATE TABLE t AS SELECT 7\", 0, 0, 0); }";
    compile(&pagefold, module, &["-O2", "-shared", "-fPIC", "-o", "pdo_sqlite.so", "-lsqlite3"]);
    let program = "if True:
        import ctypes, os
        module, db = ctypes.CDLL('./pdo_sqlite.so', os.RTLD_DEEPBIND), ctypes.c_void_p()
        print(module.open_it(b'app.db', ctypes.byref(db)), module.fill(db))";
    assert_eq!(output(&mut run(&pagefold, &["/usr/bin/python3", "-c", program])), "0 0\n");
    assert_eq!(pagefold.open("shop").number("SELECT * FROM t"), 7);
}

#[test]
fn a_pattern_matches_through_links() {
    let pagefold = Pagefold::serve();
    let layout = "mkdir releases; ln -s releases current; touch releases/real; ln -s releases/real app.db";
    output(pagefold.client("sh").args(["-c", layout]));
    let through_folder = format!("{}=shop", pagefold.path("current/real").display());
    for (files, file) in
        [("app.db=shop", "app.db"), (&through_folder, "current/real"), (&through_folder, "releases/real")]
    {
        let insert = "CREATE TABLE IF NOT EXISTS t(n); INSERT INTO t VALUES (1)";
        pagefold.command(&["run", "--files", files, "--", "sqlite3", file, insert]);
    }
    assert_eq!(pagefold.open("shop").number("SELECT count(*) FROM t"), 3);
}

#[test]
fn a_program_that_escapes_cannot_use_the_file_that_was_imported() {
    let pagefold = Pagefold::serve();
    output(pagefold.client("sqlite3").args(["app.db", "PRAGMA journal_mode = WAL; CREATE TABLE t(n)"]));
    let insert = ["sqlite3", "app.db", "INSERT INTO t VALUES (1)"];
    // A function that is taken from the C library by its name is not ours.
    let script = "import ctypes, os, shlex, sys; os.environ.clear()
exit(ctypes.CDLL('libc.so.6').system(shlex.join(sys.argv[1:]).encode()) != 0)";
    let escaping = [&["/usr/bin/python3", "-c", script][..], &insert].concat();

    let idle = rusqlite::Connection::open(pagefold.path("app.db")).unwrap();
    idle.number("SELECT count(*) FROM t");
    let said = complaint(pagefold.client(binary()).args(["import", "--retire", "app.db", "shop"]));
    assert!(said.contains("stop every program that has it open"), "{said}");
    drop(idle);

    // As if an earlier try had been interrupted.
    fs::hard_link(pagefold.path("app.db"), pagefold.path("app.db.imported")).unwrap();
    // Once it is retired, that goes for a program that was never under `run`, too.
    pagefold.command(&["import", "--retire", "app.db", "shop"]);
    assert!(complaint(&mut run(&pagefold, &escaping)).contains("not a database"));
    assert!(complaint(pagefold.client("env").args(insert)).contains("not a database"));
    output(&mut run(&pagefold, &insert));
    assert_eq!(pagefold.open("shop").number("SELECT count(*) FROM t"), 1);
    assert_eq!(output(pagefold.client("sqlite3").args(["app.db.imported", "SELECT count(*) FROM t"])), "0\n");
}

#[test]
fn no_function_of_the_c_library_starts_a_child_that_can_make_a_listed_file() {
    let pagefold = Pagefold::serve();
    let source = r#"#include <stdio.h>
        #include <stdlib.h>
        #include <sys/wait.h>
        #include <unistd.h>
        #define WORDS "sh", "-c", given[2], "sh", "1", "2", "3", "4", NULL
        int main(int count, char **given) {
            char *own[] = {"A=b", NULL};
            clearenv();
            if (!system(NULL) || execl("/missing", WORDS) != -1) return 99;
            if (*given[1] != 'e') putenv(own[0]);
            switch (*given[1]) {
                case 's': return WEXITSTATUS(system(given[2]));
                case 'o': return WEXITSTATUS(pclose(popen(given[2], "w")));
                case 'l': return execl("/bin/sh", WORDS);
                case 'p': return execlp("sh", WORDS);
                case 'e': return execle("/bin/sh", WORDS, own);
            }
        }"#;
    compile(&pagefold, source, &[]);
    let ways = [("s", ""), ("o", ""), ("l", "1 2 3 4"), ("p", "1 2 3 4"), ("e", "1 2 3 4")];
    for (way, words) in ways.into_iter().filter(|it| it.1.is_empty() || cfg!(target_arch = "x86_64")) {
        let start = |script| {
            let mut command = pagefold.client(binary());
            command.args(["run", "--files", "*.db=*,!it's", "--", "./a.out", way, script]);
            command
        };
        let said = complaint(&mut start("sqlite3 new.db 'CREATE TABLE t(n)'"));
        assert!(
            said.contains("cleared its environment") && !pagefold.path("new.db").exists(),
            "{way}: {said}"
        );
        let result = start("echo \"$0 '$A' $PAGEFOLD_URL$*\"; exit 3").output().unwrap();
        assert_eq!(
            (result.status.code(), result.stdout),
            (Some(3), format!("sh 'b' {words}\n").into()),
            "{way}"
        );
    }
}

#[test]
fn a_mistake_in_the_command_is_reported_before_anything_runs() {
    let pagefold = Pagefold::serve();
    assert!(complaint(&mut run(&pagefold, &["./missing"])).contains("cannot run ./missing"));
    let mut command = pagefold.client(binary());
    assert!(complaint(command.args(["run", "--files", "app.db", "true"])).contains("FILE=DATABASE"));
}

#[test]
fn the_extension_refuses_to_load_once_its_database_is_open_as_a_local_file() {
    let pagefold = Pagefold::serve();
    for (file, files) in [("app.db", "app.db=shop"), ("./file:shop?vfs=pagefold", "")] {
        let mut shell = pagefold.client("sqlite3");
        shell.args([file, &format!(".load {}", extension().display()), "CREATE TABLE t(n)"]);
        assert!(complaint(shell.env("PAGEFOLD_FILES", files)).contains("open as a local file already"));
        assert_eq!(pagefold.path(file).metadata().unwrap().len(), 0);
    }
}

#[test]
fn the_program_starts_with_the_signals_and_descriptors_that_it_would_have_had() {
    let pagefold = Pagefold::serve();
    let look = r#"sh -c 'grep -E "SigIgn|SigBlk" /proc/self/status; test -e /proc/self/fd/0; echo $?'"#;
    for before in ["", "trap '' PIPE; exec <&-;"] {
        let seen = |launcher: &str| {
            output(
                pagefold.client("sh").args(["-c", &format!("{before} exec {launcher} {look}")]).arg(binary()),
            )
        };
        assert_eq!(seen(r#""$0" run --files app.db=shop --"#), seen(""));
    }
}

#[test]
fn what_a_program_prints_to_a_closed_stream_reaches_neither_the_server_nor_its_transaction() {
    let pagefold = Pagefold::serve();
    let program = "if True:
        import os, sqlite3
        def assert_printing_fails():
            try:
                os.write(1, b'progress')
            except OSError:
                return
            raise SystemExit('it went to ' + os.readlink('/proc/self/fd/1'))
        db = sqlite3.connect('app.db', timeout=60)
        db.execute('CREATE TABLE t AS SELECT zeroblob(6e6) AS body')
        assert_printing_fails()
        os.close(1)
        # Its journal is too large for memory.
        db.execute('UPDATE t SET body = randomblob(6e6)')
        assert_printing_fails()
        db.commit()";
    output(&mut run(&pagefold, &["sh", "-c", r#"/usr/bin/python3 -c "$0" >&-"#, program]));
    pagefold.open("shop").check();
}

#[test]
fn whole_paths_need_no_working_directory() {
    let pagefold = Pagefold::serve();
    let run_nowhere = |pattern: &str| {
        let mut command = pagefold.client("sh");
        let script = r#"mkdir gone; cd gone; rmdir ../gone; exec "$0" run --files "$1=shop" -- sqlite3 "$1" 'CREATE TABLE t(n)'"#;
        command.args(["-ec", script]).arg(binary()).arg(pattern);
        command
    };
    assert!(complaint(&mut run_nowhere("app.db")).contains("no working directory"));
    output(&mut run_nowhere(pagefold.path("app.db").to_str().unwrap()));
    assert_eq!(pagefold.open("shop").number("SELECT count(*) FROM t"), 0);
}

/// A release build does with 32 KB. The one that is tested has larger frames.
#[test]
fn a_thread_with_a_small_stack_opens_and_writes_a_database() {
    let pagefold = Pagefold::serve();
    let program = "if True:
        import sqlite3, threading
        threading.stack_size(40 * 1024)
        threading.Thread(target=lambda: sqlite3.connect('app.db').executescript('CREATE TABLE t AS SELECT 7 AS n')).start()";
    output(&mut run(&pagefold, &["/usr/bin/python3", "-c", program]));
    assert_eq!(pagefold.open("shop").number("SELECT n FROM t"), 7);
}
