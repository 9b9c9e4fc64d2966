//! The packages as they are shipped: they install anywhere, and write local files only when they are told to.

use std::fs;
use std::process::Command;

use pagefold_tests::{Pagefold, binary, output, repository};

use crate::{example, packages, suite, visits};

const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Runs a script that builds packages into the folder `built`.
fn build(pagefold: &Pagefold, script: &str) {
    fs::create_dir(pagefold.path("built")).unwrap();
    let mut script = pagefold.client(repository().join("scripts").join(script));
    output(script.arg("built").env("PAGEFOLD_BUILT", binary().parent().unwrap()));
}

#[track_caller]
fn assert_refused(command: &mut Command, why: &str) {
    let result = command.output().unwrap();
    let errors = String::from_utf8_lossy(&result.stderr);
    assert!(!result.status.success() && errors.contains(why), "{command:?} did not say {why:?}:\n{errors}");
}

/// The program must have no extension. It has run once on local files when this returns.
fn assert_local_only_if_told(pagefold: &Pagefold, program: impl Fn() -> Command) {
    assert_refused(program().env_remove("PAGEFOLD_URL"), "set PAGEFOLD_LOCAL to a folder");
    assert_refused(program().env("PAGEFOLD_LOCAL", "."), "PAGEFOLD_URL names a cluster");
    assert_refused(program().env_remove("PAGEFOLD_URL").env("PAGEFOLD_LOCAL", "0"), "is no folder");
    assert!(!pagefold.path("shop.db").exists());

    let result = program().env_remove("PAGEFOLD_URL").env("PAGEFOLD_LOCAL", ".").output().unwrap();
    let errors = String::from_utf8_lossy(&result.stderr);
    assert!(result.status.success() && errors.contains("databases are local files"), "{errors}");
}

fn local_visits(pagefold: &Pagefold) -> String {
    output(pagefold.client("sqlite3").args(["shop.db", "SELECT group_concat(client) FROM visits"]))
}

#[test]
fn a_wheel_installs_on_any_platform_and_has_the_extension_where_that_runs() {
    let pagefold = Pagefold::serve();
    build(&pagefold, "build-wheels");
    let python = |site: &str| {
        let mut command = pagefold.client(packages().join("python/bin/python"));
        command.env("PYTHONPATH", pagefold.path(site));
        command
    };
    let install = |site: &str, more: &[&str]| {
        let pip = ["-m", "pip", "install", "--no-index", "--find-links=built", "--only-binary=:all:"];
        output(python("").args(pip).args(["pagefold", "--target", site]).args(more));
        pagefold.path(site).join("pagefold/libpagefold.so").exists()
    };
    for platform in ["macosx_14_0_arm64", "win_amd64", "musllinux_1_2_x86_64"] {
        assert!(!install(platform, &["--platform", platform]));
    }
    assert_local_only_if_told(&pagefold, || {
        let mut command = python("macosx_14_0_arm64");
        command.arg(suite("python/local.py"));
        command
    });
    assert_eq!(local_visits(&pagefold), "python,sqlalchemy,django\n");

    assert!(install("here", &[]));
    let tags = fs::read_to_string(pagefold.path(&format!("here/pagefold-{VERSION}.dist-info/WHEEL")));
    assert!(tags.unwrap().contains("Tag: py3-none-manylinux_"));
    output(python("here").arg(example("shop.py")));
    assert_eq!(visits(&pagefold), "python");
}

#[test]
fn the_npm_packages_install_on_any_platform_and_have_the_extension_where_that_runs() {
    let pagefold = Pagefold::serve();
    build(&pagefold, "build-npm-packages");
    let project = serde_json::json!({
        "dependencies": { "pagefold": format!("file:built/pagefold-{VERSION}.tgz") },
        "optionalDependencies": { "pagefold-linux-x64": format!("file:built/pagefold-linux-x64-{VERSION}.tgz") },
    });
    fs::write(pagefold.path("package.json"), project.to_string()).unwrap();
    fs::copy(example("shop.js"), pagefold.path("shop.js")).unwrap();
    let install = |more: &[&str]| {
        output(
            pagefold.client("npm").args(["install", "--offline", "--no-audit", "--cache=cache"]).args(more),
        );
    };
    let node = || {
        let mut command = pagefold.client("node");
        command.env("NODE_PATH", packages().join("node_modules")).arg("shop.js");
        command
    };

    install(&["--os=darwin", "--cpu=arm64"]);
    assert_local_only_if_told(&pagefold, node);
    assert_eq!(local_visits(&pagefold), "node\n");

    fs::remove_file(pagefold.path("shop.db")).unwrap();
    install(&[]);
    output(&mut node());
    assert_eq!(visits(&pagefold), "node");
}
