//! On a machine that lacks a listed file, no program takes a database for new that has data.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use pagefold_tests::{Pagefold, Sql, binary, extension, output, repository};

use crate::listed_files::{rows, set_up, shell};
use crate::run::complaint;

/// What each program here does to the file `$0` if it is missing.
const SET_UP: &str = "DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 AS n";

/// A program that starts in a folder of its own, with the pattern `*.db=t/*`.
fn on(pagefold: &Pagefold, machine: &str, program: &[&str]) -> Command {
    fs::create_dir_all(pagefold.path(machine)).unwrap();
    let mut command = pagefold.client(binary());
    command.args(["run", "--looks-inside", "--files", "*.db=t/*"]).args(program);
    command.current_dir(pagefold.path(machine)).env("SET_UP", SET_UP);
    command
}

/// A shell that sets the file up unless `look` succeeds, and then adds a row.
fn order(pagefold: &Pagefold, machine: &str, look: &str, file: &str) -> Command {
    let script = format!("{look} || sqlite3 $0 \"$SET_UP\"; sqlite3 $0 'INSERT INTO t VALUES (2)'");
    on(pagefold, machine, &["sh", "-ec", &script, file])
}

fn listing(pagefold: &Pagefold, folder: &str) -> String {
    output(pagefold.client("sh").args(["-ec", "cd $0; find * -type f | LC_ALL=C sort | xargs", folder]))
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
fn run_does_not_start_while_a_database_with_data_has_no_file_and_its_advice_works_as_typed() {
    let mut pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann", "other"]);
    pagefold.open("t/empty").number("SELECT count(*) FROM sqlite_schema");
    let run = |pagefold: &Pagefold, machine: &str, files: &str, options: &[&str]| {
        fs::create_dir_all(pagefold.path(machine)).unwrap();
        let mut command = pagefold.client(binary());
        command.args(["run", "--files", files]).args(options).arg("true");
        command.current_dir(pagefold.path(machine)).env("PAGEFOLD_TIMEOUT", "2");
        command
    };
    for (machine, files) in [("named", "ann.db=t/ann"), ("star", "*.db=t/*,!it's")] {
        let said = complaint(&mut run(&pagefold, machine, files, &[]));
        assert!(said.contains("t/ann has data") && said.contains("--looks-inside"), "{said}");
        assert_eq!(fs::read_dir(pagefold.path(machine)).unwrap().count(), 0);

        output(&mut run(&pagefold, &format!("{machine}-1"), files, &["--looks-inside"]));
        output(&mut run(&pagefold, &format!("{machine}-2"), files, &["--never-asks"]));
        output(run(&pagefold, &format!("{machine}-3"), files, &[]).env("PAGEFOLD_LOOKS_INSIDE", "1"));
        complaint(run(&pagefold, &format!("{machine}-4"), files, &[]).env("PAGEFOLD_LOOKS_INSIDE", "0"));
        let nested = ["--looks-inside", &binary().display().to_string(), "run"];
        output(&mut run(&pagefold, &format!("{machine}-5"), files, &nested));

        let advice = said.split('`').find_map(|it| it.strip_prefix("pagefold link")).unwrap();
        let mut link = pagefold.client("sh");
        link.args(["-ec", &format!("$0 link {advice}")]).arg(binary());
        output(link.current_dir(pagefold.path(machine)));
        output(&mut run(&pagefold, machine, files, &[]));
    }
    // A first start has nothing to lose.
    output(&mut run(&pagefold, "first", "a.db=new,b.db=t/empty,*.db=none/*", &[]));

    pagefold.stop();
    output(&mut run(&pagefold, "named", "ann.db=t/ann", &[]));
    assert!(complaint(&mut run(&pagefold, "star", "*.db=t/*", &[])).contains("has not said"));
}

#[test]
fn a_program_finds_its_file_though_it_has_yet_to_make_the_files_folder() {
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
    for name in ["data", "data/app.db"] {
        assert_eq!(owner(name), (54321, 54322), "{name}");
    }
    assert_eq!(owner("by-program").0, 0);
    symlink("by-program", site.join("planted.db")).unwrap();
    run("planted.db", "true");
    assert_eq!(owner("by-program").0, 0);
}

#[test]
fn the_cluster_answers_however_a_program_asks_for_a_file_that_a_star_matches() {
    let pagefold = Pagefold::serve();
    let python = |test: &str| {
        format!("/usr/bin/python3 -c \"import os, sys; file = sys.argv[1]; exit(not {test})\" $0")
    };
    let node = |test: &str| format!("node -e \"const file = process.argv[1]; {test}\" $0");
    let looks = [
        "test -e $0".into(),
        "bash -c 'test -r $0' $0".into(),
        "ls $0".into(),
        "cat $0".into(),
        "realpath -e $0".into(),
        "{ touch $0; test -s $0; }".into(),
        "! (set -C; : >$0)".into(),
        python("os.path.lexists(file)"),
        python("os.access(file, os.F_OK)"),
        python("os.stat(file, dir_fd=os.open('.', 0))"),
        node("fs.statSync(file)"),
        node("fs.promises.stat(file)"),
        node("fs.promises.lstat(file)"),
        node("process.exitCode = +!fs.existsSync(file)"),
    ];
    for (case, look) in looks.iter().enumerate() {
        for machine in ["first", "second"] {
            output(&mut order(&pagefold, machine, look, &format!("{case}.db")));
        }
        assert_eq!(rows(&pagefold, &format!("t/{case}")), 3, "{look}");
    }
}

#[test]
fn a_program_that_never_asks_opens_a_database_that_a_star_matches() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann"]);
    let program = "import sqlite3; print(*sqlite3.connect('ann.db').execute('SELECT n FROM t'))";
    assert_eq!(output(&mut on(&pagefold, "new", &["/usr/bin/python3", "-c", program])), "(1,)\n");
}

#[test]
fn a_running_program_finds_a_database_that_was_set_up_after_it_started() {
    let pagefold = Pagefold::serve();
    let mut late = order(&pagefold, "late", "test ! -e $0; echo; read go; test -e $0", "ann.db");
    let mut late = late.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(late.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    output(&mut order(&pagefold, "early", "test -e $0", "ann.db"));
    writeln!(late.stdin.take().unwrap()).unwrap();
    assert!(late.wait().unwrap().success());
    assert_eq!(rows(&pagefold, "t/ann"), 3);
}

#[test]
fn a_program_that_asks_in_an_outage_waits_for_the_answer() {
    let mut pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann", "t/bob"]);
    output(&mut on(&pagefold, "new", &["test", "-e", "bob.db"]));
    pagefold.stop();
    // A machine that has a file needs no answer.
    output(&mut on(&pagefold, "new", &["test", "-e", "bob.db"]));
    let mut program = order(&pagefold, "new", "test -e $0", "ann.db");
    let mut program = program.env("PAGEFOLD_TIMEOUT", "2").stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(program.stderr.take().unwrap()).lines();
    assert!(said.next().unwrap().unwrap().contains("waiting for the cluster"));
    pagefold.start();
    assert!(program.wait().unwrap().success(), "{:?}", said.collect::<Vec<_>>());
    assert_eq!(rows(&pagefold, "t/ann"), 2);
}

#[test]
fn a_signal_that_the_program_handles_ends_that_wait_with_no_answer() {
    let mut pagefold = Pagefold::serve();
    pagefold.stop();
    let script = "import os, signal; signal.signal(signal.SIGTERM, print); signal.alarm(50); print(os.path.exists('ann.db'))";
    let mut program = on(&pagefold, "new", &["/usr/bin/python3", "-uc", script]);
    program.env("PAGEFOLD_TIMEOUT", "2").stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut program = program.spawn().unwrap();
    let mut said = BufReader::new(program.stderr.take().unwrap()).lines();
    assert!(said.next().unwrap().unwrap().contains("waiting for the cluster"));
    output(Command::new("kill").arg(program.id().to_string()));
    let ended = program.wait_with_output().unwrap();
    assert_eq!((ended.status.to_string(), ended.stdout), ("signal: 15 (SIGTERM)".into(), vec![]));
}

#[test]
fn a_program_that_asks_before_it_has_its_settings_is_refused_the_database() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann"]);
    let program = "if True:
        import os, sqlite3
        url, os.environ['PAGEFOLD_URL'] = os.environ['PAGEFOLD_URL'], 'no://url'
        assert not os.path.exists('ann.db')
        os.environ['PAGEFOLD_URL'] = url
        sqlite3.connect('ann.db').executescript('DROP TABLE t')";
    let said = complaint(&mut on(&pagefold, "new", &["/usr/bin/python3", "-c", program]));
    assert!(said.contains("taken it for new"), "{said}");
    assert_eq!(rows(&pagefold, "t/ann"), 1);
}

#[test]
fn a_program_that_has_listed_the_folder_needs_a_note() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann"]);
    fs::create_dir(pagefold.path("all")).unwrap();
    let files = format!("{}/*.db=t/*", pagefold.path("all").display());
    let program = "if True:
        import os, sqlite3, sys
        is_new = 'ann.db' not in os.listdir('all')
        sqlite3.connect('all/ann.db').executescript(sys.argv[1] * is_new + '; INSERT INTO t VALUES (2)')";
    let mut python = shell(&pagefold, &files, "/usr/bin/python3 -c \"$0\" \"$1\"");
    assert!(complaint(python.args([program, SET_UP])).contains("pagefold link"));
    pagefold.command(&["link", &files]);
    output(&mut python);
    assert_eq!(rows(&pagefold, "t/ann"), 2);
}

#[test]
fn a_listing_by_any_process_of_the_run_and_in_any_way_empties_no_database() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann"]);
    let source = r#"#define _GNU_SOURCE
        #include <dirent.h>
        #include <fcntl.h>
        #include <fts.h>
        #include <ftw.h>
        #include <glob.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int visit(const char *path, const struct stat *status, int kind, struct FTW *place) { return 0; }
        int main(int count, char **words) {
            char room[999], *above[] = {"..", 0};
            struct dirent **entries;
            glob_t found;
            switch (*words[1]) {
                case 'a': glob("*.db", 0, 0, &found); break;
                case 'b': glob("../*/ann.db", 0, 0, &found); break;
                case 'c': nftw("..", visit, 9, 0); break;
                case 'd': fts_open(above, FTS_PHYSICAL, 0); break;
                case 'e': scandirat(AT_FDCWD, ".", &entries, 0, 0); break;
                case 'f': getdents64(open(".", O_RDONLY), room, sizeof room); break;
            }
            return 1;
        }"#;
    fs::write(pagefold.path("list.c"), source).unwrap();
    output(pagefold.client("cc").args(["-o", "list", "list.c"]));
    let python = |test: &str| format!("/usr/bin/python3 -c \"import glob, os; exit(not {test})\"");
    let looks = [
        "ls | grep -qx $0".into(),
        "find . | grep -q $0".into(),
        "test $(echo *.db) = $0".into(),
        "env -i ls | grep -qx $0".into(),
        // It has no server to ask.
        "env -i test -e $0".into(),
        python("'$0' in os.listdir()"),
        python("glob.glob('*.db')"),
        "node -e \"process.exitCode = +!fs.readdirSync('.').length\"".into(),
    ];
    for look in looks.into_iter().chain(('a'..='f').map(|how| format!("../list {how}"))) {
        assert!(complaint(&mut order(&pagefold, "new", &look, "ann.db")).contains("pagefold link"), "{look}");
        assert_eq!(rows(&pagefold, "t/ann"), 1, "{look}");
    }
    // A database that really is new needs no note, and another run has no share in those doubts.
    output(&mut order(&pagefold, "new", "ls | grep -qx $0", "bob.db"));
    output(&mut order(&pagefold, "new", "test -e $0", "ann.db"));
    assert_eq!(["t/ann", "t/bob"].map(|name| rows(&pagefold, name)), [2, 2]);
}

#[test]
fn python_may_search_its_folder_for_modules_but_its_own_listing_counts_whatever_follows() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann"]);
    let python = |machine, is_new| {
        let program = format!(
            "import importlib.metadata, os, pkgutil, sqlite3
list(importlib.metadata.distributions()), list(pkgutil.iter_modules())
sql = os.environ['SET_UP'] * ({is_new}) + '; INSERT INTO t VALUES (2)'
assert os.path.exists('ann.db')
sqlite3.connect(os.path.realpath('ann.db')).executescript(sql)"
        );
        on(&pagefold, machine, &["/usr/bin/python3", "-c", &program])
    };
    output(&mut python("asks", "not os.path.exists('ann.db')"));
    assert!(complaint(&mut python("lists", "'ann.db' not in os.listdir()")).contains("pagefold link"));
    assert_eq!(rows(&pagefold, "t/ann"), 2);
}

#[test]
fn a_listing_shows_a_file_that_is_named_in_full_and_was_set_up_after_the_start() {
    let pagefold = Pagefold::serve();
    let script = "echo; read go; ls | grep -qx app.db || sqlite3 app.db \"$0\"; sqlite3 app.db 'INSERT INTO t VALUES (2)'";
    let mut late = shell(&pagefold, "app.db=shop", script);
    let mut late = late.arg(SET_UP).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(late.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    pagefold.open("shop").run("CREATE TABLE t AS VALUES (1), (1)");
    writeln!(late.stdin.take().unwrap()).unwrap();
    assert!(late.wait().unwrap().success());
    assert_eq!(rows(&pagefold, "shop"), 3);
}

#[test]
fn a_program_that_asks_for_a_folder_of_several_databases_finds_that_if_one_has_data() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t", "t0", "t/acme-ltd/pay"]);
    let script = "sh -c \"$2\" $0 || { mkdir -p $0/all/acme; sqlite3 $0/all/acme/pay.db \"$1\"; }
        sqlite3 $0/all/acme/pay.db 'INSERT INTO t VALUES (2)'";
    let looks =
        ["test -d $0/all/acme", "test -d $0/all/acme", "test -d $PWD/$0/all", "test -d $0", "cd $0/all"];
    for (case, look) in looks.iter().enumerate() {
        let machine = format!("machine{case}");
        let files = format!("{}/all/*.db=t/*", pagefold.path(&machine).display());
        output(shell(&pagefold, &files, script).args([&machine, SET_UP, look]));
        assert_eq!(rows(&pagefold, "t/acme/pay"), case as i64 + 2, "{look}");
        assert_eq!(listing(&pagefold, &machine), "all/acme/pay.db\n");
    }
}

#[test]
fn a_program_that_asks_for_a_databases_own_folder_finds_that() {
    let pagefold = Pagefold::serve();
    let script = "test -d $0/ann || { mkdir -p $0/ann/data; sqlite3 $0/ann/data/app.db \"$1\"; }
        sqlite3 $0/ann/data/app.db 'INSERT INTO t VALUES (2)'";
    for machine in ["first", "second"] {
        let files = format!("{}/*/data/app.db=t/*", pagefold.path(machine).display());
        output(shell(&pagefold, &files, script).args([machine, SET_UP]));
    }
    assert_eq!(rows(&pagefold, "t/ann"), 3);
}

#[test]
fn a_program_that_cannot_write_its_folder_is_answered_all_the_same() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann"]);
    // Without this capability root can't write there either.
    let script = "limited='setpriv --bounding-set -dac_override'; $limited true 2>/dev/null || limited=
        chmod a-w .; $limited sh -ec 'test -f ann.db; test ! -e bob.db; grep -q moved ann.db; rm -f ann.db && exit 1
            sqlite3 $(realpath -e ann.db) \"SELECT n FROM t\"'
        ls; chmod u+w .";
    assert_eq!(output(&mut on(&pagefold, "closed", &["sh", "-ec", script])), "1\n");
}

#[test]
fn a_folder_among_everybodys_is_left_for_the_program_to_make() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["shop"]);
    fs::create_dir(pagefold.path("site")).unwrap();
    fs::set_permissions(pagefold.path("site"), fs::Permissions::from_mode(0o777)).unwrap();
    let files = format!("{}/data/app.db=shop", pagefold.path("site").display());
    // Only root's program could go on as another user.
    output(&mut shell(&pagefold, &files, "test $(id -u) != 0 || test -z \"$(ls site)\"; test -d site/data"));
    assert_eq!(listing(&pagefold, "site"), "data/app.db\n");
}

#[test]
fn a_machine_gets_only_the_files_that_its_programs_ask_for() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann", "t/bob"]);
    output(&mut order(&pagefold, "new", "test -e $0", "ann.db"));
    assert_eq!(output(&mut on(&pagefold, "new", &["ls"])), "ann.db\n");
    // So it has nothing that would outlast the other's drop.
    pagefold.command(&["drop", "--yes", "t/bob"]);
    output(&mut order(&pagefold, "new", "test -e $0", "bob.db"));
    assert_eq!(rows(&pagefold, "t/bob"), 2);
}

#[test]
fn a_program_in_node_with_its_own_sqlite_finds_its_database() {
    let pagefold = Pagefold::serve();
    output(&mut Command::new(repository().join("scripts/install-clients")));
    let program = "const Database = require('better-sqlite3'), [extension, file] = process.argv.slice(1);
        new Database(':memory:').loadExtension(extension).close();
        fs.stat(file, (isNew) => new Database(file).exec(`${isNew ? process.env.SET_UP : ''}; INSERT INTO t VALUES (2)`));";
    for machine in ["first", "second"] {
        let mut node = on(&pagefold, machine, &["node", "-e", program]);
        node.arg(extension())
            .arg("ann.db")
            .env("NODE_PATH", repository().join("target/clients/node_modules"));
        if cfg!(target_arch = "x86_64") || machine == "first" {
            output(&mut node);
        } else {
            assert!(complaint(&mut node).contains("pagefold link"));
        }
    }
    assert_eq!(rows(&pagefold, "t/ann"), if cfg!(target_arch = "x86_64") { 3 } else { 2 });
}

#[test]
fn a_program_in_go_needs_a_note_and_is_refused_a_database_that_it_may_have_taken_for_new() {
    let pagefold = Pagefold::serve();
    let source = r#"package main

        // #cgo LDFLAGS: -lsqlite3
        // #include <sqlite3.h>
        import "C"
        import ("os"; "os/exec")

        func main() {
            how, file, sql := os.Args[1], os.Args[2], "INSERT INTO t VALUES (2)"
            if _, missing := os.Stat(file); missing != nil && how != "blindly" {
                sql = os.Getenv("SET_UP") + ";" + sql
            }
            if how == "by-child" {
                child := exec.Command("sqlite3", file, sql)
                child.Stderr = os.Stderr
                if child.Run() != nil { os.Exit(1) }
                return
            }
            // As `database/sql` does, it tries again.
            var db *C.sqlite3
            if C.sqlite3_open(C.CString(file), &db) != 0 && C.sqlite3_open(C.CString(file), &db) != 0 { os.Exit(1) }
            os.Exit(int(C.sqlite3_exec(db, C.CString(sql), nil, nil, nil)))
        }"#;
    fs::write(pagefold.path("order.go"), source).unwrap();
    let mut go = pagefold.client("go");
    go.args(["build", "-ldflags=-s -w", "order.go"]).env("GOCACHE", repository().join("target/go-cache"));
    output(go.env("GOFLAGS", "").env("GOPROXY", "off"));
    let program = pagefold.path("order").display().to_string();

    output(&mut on(&pagefold, "first", &[&program, "itself", "ann.db"]));
    output(&mut on(&pagefold, "first", &[&program, "itself", "ann.db"]));
    for how in ["itself", "by-child", "blindly"] {
        assert!(
            complaint(&mut on(&pagefold, "second", &[&program, how, "ann.db"])).contains("pagefold link"),
            "{how}"
        );
    }
    assert_eq!(rows(&pagefold, "t/ann"), 3);

    output(pagefold.client(binary()).args(["link", "*.db=t/*"]).current_dir(pagefold.path("second")));
    output(&mut on(&pagefold, "second", &[&program, "itself", "ann.db"]));
    output(&mut on(&pagefold, "third", &["--never-asks", &program, "blindly", "ann.db"]));
    // A file that is named in full gets its note as the program starts.
    output(shell(&pagefold, "app.db=t/ann", "./order itself app.db").env("SET_UP", SET_UP));
    assert_eq!(rows(&pagefold, "t/ann"), 6);
}

#[test]
fn a_program_that_has_had_a_static_helper_look_for_its_file_needs_a_note() {
    let pagefold = Pagefold::serve();
    let source =
        "#include <unistd.h>\nint main(int count, char **words) { return access(words[1], F_OK) != 0; }";
    fs::write(pagefold.path("exists.c"), source).unwrap();
    output(pagefold.client("cc").args(["-static", "-o", "exists", "exists.c"]));
    output(&mut order(&pagefold, "first", "../exists $0", "ann.db"));

    let spawned =
        "python3 -c 'import os, sys; os.posix_spawn(\"../exists\", sys.argv, {}); exit(os.wait()[1] > 0)' $0";
    for look in ["../exists $0", "env PATH=/nowhere:.. exists $0", spawned] {
        assert!(
            complaint(&mut order(&pagefold, "second", look, "ann.db")).contains("pagefold link"),
            "{look}"
        );
    }
    assert_eq!(rows(&pagefold, "t/ann"), 2);

    output(&mut order(&pagefold, "third", "/sbin/ldconfig -p >/dev/null; test -e $0", "ann.db"));
    assert_eq!(rows(&pagefold, "t/ann"), 3);
}

#[test]
fn link_gives_each_database_with_data_one_file() {
    let pagefold = Pagefold::serve();
    set_up(&pagefold, &["t/ann", "t/acme/pay", "t/city-journal", "other"]);
    pagefold.open("t/empty").number("SELECT count(*) FROM sqlite_schema");
    let files = |folder: &str| format!("{}/*.db=t/*", pagefold.path(folder).display());
    for _ in 0..2 {
        pagefold.command(&["link", &files("a")]);
        assert_eq!(listing(&pagefold, "a"), "acme/pay.db ann.db city-journal.db\n");
    }
    pagefold.command(&["link", &format!("{},{}", files("a"), files("b"))]);
    complaint(pagefold.client(binary()).args(["link", &format!("{},{}", files("b"), files("c"))]));
    assert!(!pagefold.path("b").exists() && !pagefold.path("c").exists());
}

#[test]
fn no_name_of_a_database_puts_a_note_in_the_way_of_another_file() {
    let pagefold = Pagefold::serve();
    for name in ["ann", "ann/x", "../out", "", "kept", "log", "folder", "link", "a.cache", "b.cache-journal"]
    {
        set_up(&pagefold, &[&format!("t/{name}")]);
    }
    let layout =
        "mkdir -p t/folder; echo mine >t/log; ln -s ../target t/link; sqlite3 t/kept 'CREATE TABLE mine(n)'";
    output(pagefold.client("sh").args(["-ec", layout]));
    let kept = fs::read(pagefold.path("t/kept")).unwrap();
    let files = format!("!*.cache,{}/*=t/*", pagefold.path("t").display());
    complaint(pagefold.client(binary()).args(["link", &files]));
    assert_eq!(listing(&pagefold, "t"), "ann kept log\n");
    assert_eq!(fs::read(pagefold.path("t/kept")).unwrap(), kept);
    assert_eq!(fs::read_to_string(pagefold.path("t/log")).unwrap(), "mine\n");
    assert!(!pagefold.path("out").exists() && !pagefold.path("target").exists());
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
        complaint(pagefold.client(binary()).args(["link", &files]));
        assert_eq!(fs::read_dir(pagefold.path("etc")).unwrap().count(), 0);
    }
}
