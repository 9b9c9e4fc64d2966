//! The programs of this release, and of the one before it.

use std::io::{Write, stderr};
use std::path::PathBuf;
use std::process::Command;

use crate::{binary, extension, repository};

/// One release's programs.
#[derive(Clone)]
pub struct Release {
    /// The `pagefold` command.
    pub binary: PathBuf,
    /// `libpagefold.so`.
    pub extension: PathBuf,
}

impl Release {
    /// The tree that is being tested.
    pub fn current() -> Self {
        Self { binary: binary(), extension: extension() }
    }

    /// The previous release, which is built from git's history the first time. In a checkout without that history
    /// this says that the test is skipped, and returns `None`.
    pub fn previous() -> Option<Self> {
        const NO_HISTORY: i32 = 3;
        let result = Command::new(repository().join("scripts/build-previous-release")).output().unwrap();
        if result.status.code() == Some(NO_HISTORY) {
            // The test harness would hide what `eprintln!` says in a test that passes.
            stderr().write_all(&result.stderr).unwrap();
            return None;
        }
        assert!(result.status.success(), "{}", String::from_utf8_lossy(&result.stderr));
        let folder = PathBuf::from(String::from_utf8(result.stdout).unwrap().trim_end());
        Some(Self { binary: folder.join("pagefold"), extension: folder.join("libpagefold.so") })
    }
}
