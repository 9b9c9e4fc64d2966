//! `cargo install` copies only programs. So where it builds from a git URL, the command carries the libraries of `pagefold run`.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(carries_libraries)");
    // Cargo leaves this file in a checkout of its own.
    if !Path::new("../../.cargo-ok").exists() {
        return;
    }
    let variable = |name| env::var_os(name).expect("Cargo sets it");
    let target = PathBuf::from(variable("OUT_DIR")).join("libraries");
    let profile = variable("PROFILE");
    let mut cargo = Command::new(variable("CARGO"));
    cargo.args(["build", "--locked", "--package=pagefold-extension", "--package=pagefold-preload"]);
    cargo.args((profile == "release").then_some("--release"));
    cargo.arg("--target").arg(variable("TARGET")).arg("--target-dir").arg(&target);
    assert!(cargo.status().is_ok_and(|it| it.success()), "the libraries could not be built");
    println!("cargo::rustc-cfg=carries_libraries");
    println!("cargo::rustc-env=LIBRARIES={}", target.join(variable("TARGET")).join(profile).display());
}
