//! Each example, and other people's drivers, run as a new user would run them.

mod drivers;

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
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
    let python = packages().join("python/bin/python");
    let mut pip = pagefold.client(&python);
    pip.args(["-m", "pip", "install", "--no-index", "--no-build-isolation", "--target", "site"]);
    output(pip.arg(repository().join("clients/python")).env("PAGEFOLD_BUILT", binary().parent().unwrap()));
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
    pagefold.command(&["run", "--files", "app.db=shop", "--", "php", "-r", unchanged]);
    assert_eq!(visits(&pagefold), "php,unchanged");
}

#[test]
fn the_rust_example_runs() {
    let pagefold = Pagefold::serve();
    output(&mut pagefold.client(pagefold_tests::rust_example("shop")));
    assert_eq!(visits(&pagefold), "rust");
}

#[test]
fn the_node_example_runs_and_its_package_retries_what_is_safe() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", "0"]);
    fs::create_dir(pagefold.path("site")).unwrap();
    output(pagefold.client("cp").arg("-r").arg(repository().join("clients/node")).arg("site/pagefold"));
    symlink(extension(), pagefold.path("site/pagefold/libpagefold.so")).unwrap();
    let modules = std::env::join_paths([pagefold.path("site"), packages().join("node_modules")]).unwrap();
    for program in [example("shop.js"), repository().join("tests/tests/clients/package.js")] {
        output(pagefold.client("node").env("NODE_PATH", &modules).arg(program));
    }
    assert_eq!(visits(&pagefold), "node");
}

#[test]
fn orders_placed_through_real_orms_are_saved_as_their_writers_saw_them() {
    for orm in ["django", "sqlalchemy"] {
        for place in ["--on=server", "--on=server --ids=loose", "--on=file"] {
            let mut bench = Command::new(repository().join("scripts/bench-orders"));
            bench
                .args([orm, "--processes=4", "--products=50", "--warmup=0", "--seconds=1"])
                .args(place.split(' '));
            let report: serde_json::Value =
                output(bench.arg("--programs").arg(binary().parent().unwrap())).parse().unwrap();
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

    output(python().arg(repository().join("tests/tests/clients/package.py")));
}

#[test]
fn the_middleware_serves_a_request_again_while_that_is_safe() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", "0"]);
    output(install_wheel(&pagefold)().arg(repository().join("tests/tests/clients/middleware.py")));
}

#[test]
fn a_function_that_is_run_again_saves_its_objects_once() {
    // Its rival runs in the thread of the attempt, and so can't wait for that one's turn to end.
    let pagefold = Pagefold::serve_with(&["--turn-lease", "0"]);
    output(install_wheel(&pagefold)().arg(repository().join("tests/tests/clients/objects.py")));
}

#[test]
fn what_django_keeps_in_memory_does_not_outlast_a_lost_attempt() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", "0"]);
    output(install_wheel(&pagefold)().arg(repository().join("tests/tests/clients/contrib.py")));
}
