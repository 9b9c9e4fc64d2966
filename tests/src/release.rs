//! The programs of this release, and of the previous one, which it works with.

use std::path::PathBuf;
use std::process::Command;

use pagefold_protocol::ProtocolVersion;

use crate::{binary, extension, repository, skip};

/// One release's programs.
#[derive(Clone)]
pub struct Release {
    /// What it speaks.
    pub version: ProtocolVersion,
    /// The `pagefold` command.
    pub binary: PathBuf,
    /// `libpagefold.so`.
    pub extension: PathBuf,
}

impl Release {
    /// The tree that is being tested.
    pub fn current() -> Self {
        Self { version: ProtocolVersion::CURRENT, binary: binary(), extension: extension() }
    }

    /// The previous release, which is built from git's history the first time. In a checkout without that history
    /// this says that the test is skipped, and returns `None`.
    pub fn previous() -> Option<Self> {
        const NO_HISTORY: i32 = 3;
        let result = Command::new(repository().join("scripts/build-previous-release")).output().unwrap();
        if result.status.code() == Some(NO_HISTORY) {
            skip("this checkout lacks the history from which the previous release is built");
            return None;
        }
        assert!(result.status.success(), "{}", String::from_utf8_lossy(&result.stderr));
        let folder = PathBuf::from(String::from_utf8(result.stdout).unwrap().trim_end());
        Some(Self {
            version: ProtocolVersion::OLDEST,
            binary: folder.join("pagefold"),
            extension: folder.join("libpagefold.so"),
        })
    }
}

/// Makes a test out of each function that takes the previous release.
#[macro_export]
macro_rules! test_previous_release {
    ($($test:ident),+ $(,)?) => {
        mod previous_release {
            $(#[test]
            fn $test() {
                if let Some(release) = $crate::Release::previous() {
                    super::$test(release);
                }
            })+
        }
    };
}
