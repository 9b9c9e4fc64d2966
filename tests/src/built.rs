//! The command and the extension, built from the tree that is being tested.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

/// Cargo builds neither for another package's tests, so this does, once for each test program.
static FOLDER: LazyLock<PathBuf> = LazyLock::new(|| built_already().unwrap_or_else(|| build(&[])));

/// `scripts/test` builds everything first, since each of its tests has a process of its own.
fn built_already() -> Option<PathBuf> {
    env::var_os("PAGEFOLD_TEST_PROGRAMS").map(PathBuf::from)
}

/// The folder of the profile in which this test program was built.
fn own_profile() -> PathBuf {
    let program = env::current_exe().unwrap();
    let parent = program.parent().unwrap();
    let is_below = parent.ends_with("deps") || parent.ends_with("examples");
    if is_below { parent.parent().unwrap() } else { parent }.into()
}

/// Builds in that profile, and returns its folder.
fn build(targets: &[&str]) -> PathBuf {
    let folder = own_profile();
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["build", "--quiet", "--workspace"]).args(targets).current_dir(repository());
    if folder.ends_with("release") {
        cargo.arg("--release");
    }
    // Some build scripts watch these, and would run again at every test.
    for (name, _) in env::vars() {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") {
            cargo.env_remove(name);
        }
    }
    assert!(cargo.status().unwrap().success(), "the workspace does not build");
    folder
}

/// The root of the repository.
pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

/// The `pagefold` command.
pub fn binary() -> PathBuf {
    FOLDER.join("pagefold")
}

/// `libpagefold.so`.
pub fn extension() -> PathBuf {
    FOLDER.join("libpagefold.so")
}

/// A program from examples/ that is written in Rust.
pub fn rust_example(name: &str) -> PathBuf {
    // Examples are built along with the tests.
    let folder = if built_already().is_some() { own_profile() } else { build(&["--example", name]) };
    folder.join("examples").join(name)
}
