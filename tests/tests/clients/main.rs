//! Each example, and other people's drivers, run as a new user would run them.

mod bookings;
mod drivers;
mod gateway;
mod newest;
mod packages;

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use pagefold_tests::{Pagefold, Sql, binary, extension, output, repository};

fn example(name: &str) -> PathBuf {
    repository().join("examples").join(name)
}

fn visits(pagefold: &Pagefold) -> String {
    pagefold.open("shop").text("SELECT group_concat(client) FROM visits")
}

/// The folder with other people's Python and Node packages.
fn packages() -> PathBuf {
    output(&mut Command::new(repository().join("scripts/install-clients")));
    repository().join("target/clients")
}

/// Builds our wheel, installs it in the test's folder, and returns a way to run a Python that has it.
fn install_wheel(pagefold: &Pagefold) -> impl Fn() -> Command {
    install(pagefold, &packages(), repository().join("clients/python").display().to_string())
}

fn install<'a>(pagefold: &'a Pagefold, packages: &Path, source: String) -> impl Fn() -> Command + use<'a> {
    let python = packages.join("python/bin/python");
    let mut pip = pagefold.client(&python);
    pip.args(["-m", "pip", "install", "--no-index", "--no-build-isolation", "--target", "site"]);
    output(pip.arg(source).env("PAGEFOLD_BUILT", binary().parent().unwrap()));
    move || {
        let mut command = pagefold.client(&python);
        command.env("PYTHONPATH", pagefold.path("site")).env("PYTHONDONTWRITEBYTECODE", "1");
        command
    }
}

#[test]
fn the_shell_example_runs() {
    let pagefold = Pagefold::serve();
    let mut shell = pagefold.client("sqlite3");
    shell.args(["-bail", "-cmd", &format!(".load {}", extension().display())]);
    assert!(output(shell.stdin(File::open(example("shop.sql")).unwrap())).starts_with("1 visits\n"));
    assert_eq!(visits(&pagefold), "shell");
}

#[test]
fn the_c_example_runs() {
    let pagefold = Pagefold::serve();
    output(pagefold.client("cc").arg(example("shop.c")).args([
        "-Wall",
        "-Werror",
        "-lsqlite3",
        "-o",
        "shop",
    ]));
    output(pagefold.client(pagefold.path("shop")).arg(extension()));
    assert_eq!(visits(&pagefold), "c");
}

#[test]
fn the_php_example_runs_and_so_does_a_program_that_is_unchanged() {
    let pagefold = Pagefold::serve();
    let folder = format!("sqlite3.extension_dir={}", extension().parent().unwrap().display());
    output(pagefold.client("php").args(["-d", &folder]).arg(example("shop.php")));
    let unchanged = r#"(new PDO("sqlite:app.db"))->exec("INSERT INTO visits VALUES ('unchanged')");"#;
    pagefold.command(&["run", "--looks-inside", "--files", "app.db=shop", "--", "php", "-r", unchanged]);
    assert_eq!(visits(&pagefold), "php,unchanged");
}

#[test]
fn the_rust_example_runs() {
    let pagefold = Pagefold::serve();
    output(&mut pagefold.client(pagefold_tests::rust_example("shop")));
    assert_eq!(visits(&pagefold), "rust");
}

/// Puts our package in the test's folder, and returns a Node that has it.
fn node(pagefold: &Pagefold) -> Command {
    node_with(pagefold, Path::new("node"), &packages())
}

fn node_with(pagefold: &Pagefold, program: &Path, packages: &Path) -> Command {
    if fs::create_dir(pagefold.path("site")).is_ok() {
        output(pagefold.client("cp").arg("-r").arg(repository().join("clients/node")).arg("site/pagefold"));
        symlink(extension(), pagefold.path("site/pagefold/libpagefold.so")).unwrap();
    }
    let modules = std::env::join_paths([pagefold.path("site"), packages.join("node_modules")]).unwrap();
    let mut command = pagefold.client(program);
    command.env("NODE_PATH", modules);
    command
}

/// Their rivals run while a transaction is stalled, and so must not wait for its turn to end.
fn serve_for_rivals() -> Pagefold {
    Pagefold::serve_with(&["--turn-lease", "0"])
}

fn suite(name: &str) -> PathBuf {
    repository().join("tests/tests/clients").join(name)
}

#[test]
fn the_node_example_runs() {
    let pagefold = Pagefold::serve();
    output(node(&pagefold).arg(example("shop.js")));
    assert_eq!(visits(&pagefold), "node");
}

#[test]
fn the_node_package_loads_or_says_why_not() {
    output(node(&Pagefold::serve()).arg(suite("node/loading.js")));
}

#[test]
fn in_node_a_write_that_joins_a_transaction_is_not_lost_to_a_conflict() {
    output(node(&Pagefold::serve()).arg(suite("node/joined.js")));
}

#[test]
fn a_function_in_node_runs_once_and_may_use_up_its_inputs() {
    for writers in ["many", "one"] {
        output(node(&serve_for_rivals()).env("PAGEFOLD_WRITERS", writers).arg(suite("node/inputs.js")));
    }
}

#[test]
fn a_repeatable_function_in_node_is_called_until_it_commits() {
    output(node(&serve_for_rivals()).arg(suite("node/function.js")));
}

#[test]
fn in_node_a_caller_is_told_what_was_saved() {
    output(node(&serve_for_rivals()).arg(suite("node/outcomes.js")));
}

#[test]
fn each_of_typeorms_callers_has_its_own_transaction() {
    output(node(&serve_for_rivals()).arg(suite("node/typeorm.js")));
}

#[test]
fn under_nodes_retry_everything_runs_once_and_nothing_loses() {
    for writers in ["many", "one"] {
        output(node(&serve_for_rivals()).env("PAGEFOLD_WRITERS", writers).arg(suite("node/locked.js")));
    }
}

#[test]
fn both_packages_install_from_a_git_url() {
    let pagefold = Pagefold::serve();
    fs::create_dir(pagefold.path("origin")).unwrap();
    let sources = ["clients", "scripts", "package.json"].map(|it| repository().join(it));
    output(pagefold.client("cp").arg("-r").args(sources).arg("origin"));
    let commit = "git init -q && git add . && git -c user.name=a -c user.email=a@example.com commit -qm all";
    output(pagefold.client("sh").args(["-c", commit]).current_dir(pagefold.path("origin")));
    let url = format!("git+file://{}", pagefold.path("origin").display());

    let python = install(&pagefold, &packages(), format!("{url}#subdirectory=clients/python"));
    output(python().arg(example("shop.py")));
    let mut npm = pagefold.client("npm");
    npm.args(["install", "--offline", "--no-audit", "--cache", "cache", "--prefix", ".", &url]);
    output(npm.env("PAGEFOLD_BUILT", binary().parent().unwrap()));
    fs::copy(example("shop.js"), pagefold.path("shop.js")).unwrap();
    output(pagefold.client("node").env("NODE_PATH", packages().join("node_modules")).arg("shop.js"));
    assert_eq!(visits(&pagefold), "python,node");
}

#[test]
fn orders_placed_through_real_orms_are_saved_as_their_writers_saw_them() {
    for orm in ["django", "sqlalchemy"] {
        for place in [
            "--on=server",
            "--on=server --ids=loose",
            "--on=server --through=transaction",
            "--on=server --through=middleware",
            "--on=file",
        ] {
            let mut bench = Command::new(repository().join("scripts/bench-orders"));
            bench
                .args([orm, "--processes=4", "--products=50", "--warmup=0", "--seconds=1"])
                .args(place.split(' '));
            let printed = output(bench.arg("--programs").arg(binary().parent().unwrap()));
            let report: serde_json::Value = printed.parse().unwrap();
            assert_eq!([&report["violations"], &report["errors"]], [0; 2], "{report}");
        }
    }
}

#[test]
fn the_python_examples_run_from_the_wheel() {
    let pagefold = Pagefold::serve();
    let python = install_wheel(&pagefold);
    for name in ["shop.py", "shop_sqlalchemy.py", "shop_django.py"] {
        output(python().arg(example(name)));
    }
    assert_eq!(visits(&pagefold), "python,sqlalchemy");
    assert_eq!(pagefold.open("shop").text("SELECT client FROM shop_visit"), "django");
    assert!(output(pagefold.client(pagefold.path("site/bin/pagefold")).arg("list")).contains("shop"));
    output(python().arg(suite("python/package.py")));

    assert_eq!(output(python().arg(example("tenants_django.py"))), "ann: 1\nbob: 1\nann: 2\n");
    assert_eq!(pagefold.open("tenants/ann").number("SELECT count(*) FROM shop_visit"), 2);
}

#[test]
fn a_repeatable_function_in_python_is_called_until_it_commits() {
    let pagefold = serve_for_rivals();
    output(install_wheel(&pagefold)().arg(suite("python/function.py")));
}

#[test]
fn in_python_a_caller_is_told_what_was_saved() {
    for repeatable in ["yes", "no"] {
        let pagefold = serve_for_rivals();
        output(install_wheel(&pagefold)().env("REPEATABLE", repeatable).arg(suite("python/outcomes.py")));
    }
}

#[test]
fn a_function_in_python_runs_once_and_may_use_up_its_inputs() {
    let pagefold = serve_for_rivals();
    output(install_wheel(&pagefold)().arg(suite("python/inputs.py")));
}

#[test]
fn djangos_commands_work_on_the_database_or_fail() {
    let pagefold = serve_for_rivals();
    output(install_wheel(&pagefold)().arg(suite("python/commands.py")));
}

#[test]
fn under_pythons_middleware_everything_runs_once_and_nothing_loses() {
    let pagefold = serve_for_rivals();
    output(install_wheel(&pagefold)().arg(suite("python/locked.py")));
}

#[test]
fn djangos_migrations_build_their_indexes_beside_writers() {
    let pagefold = Pagefold::serve();
    output(install_wheel(&pagefold)().arg(suite("python/migrations.py")));
}

#[test]
fn a_stalled_database_keeps_only_a_few_of_pythons_threads() {
    let pagefold = Pagefold::serve();
    output(install_wheel(&pagefold)().arg(suite("python/stalled.py")).arg(pagefold.pid().to_string()));
}

#[test]
fn a_stalled_database_does_not_keep_nodes_one_thread() {
    let pagefold = Pagefold::serve();
    output(node(&pagefold).arg(suite("node/stalled.js")).arg(pagefold.pid().to_string()));
}

#[test]
fn pools_replace_a_connection_whose_token_has_expired() {
    let keys = tempfile::tempdir().unwrap();
    let (key, trusted) = (keys.path().join("signing.key"), keys.path().join("trusted"));
    fs::write(&trusted, output(Command::new(binary()).args(["token", "keygen"]).arg(&key))).unwrap();
    let pagefold = Pagefold::serve_with(&["--token-keys", trusted.to_str().unwrap()]);
    fs::copy(key, pagefold.path("signing.key")).unwrap();
    output(install_wheel(&pagefold)().arg(suite("python/expiry.py")).arg(binary()));
}
