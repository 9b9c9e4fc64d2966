//! The programs of this release, and of the earlier ones that it works with.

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

    /// An earlier release, which is built from git's history the first time. In a checkout without that history
    /// this says that the test is skipped, and returns `None`.
    pub fn earlier(version: u8) -> Option<Self> {
        let version = ProtocolVersion(version);
        const NO_HISTORY: i32 = 3;
        let result = Command::new(repository().join("scripts/build-previous-release"))
            .arg(version.to_string())
            .output()
            .unwrap();
        if result.status.code() == Some(NO_HISTORY) {
            skip("this checkout lacks the history from which the previous release is built");
            return None;
        }
        assert!(result.status.success(), "{}", String::from_utf8_lossy(&result.stderr));
        let folder = PathBuf::from(String::from_utf8(result.stdout).unwrap().trim_end());
        Some(Self { version, binary: folder.join("pagefold"), extension: folder.join("libpagefold.so") })
    }
}

/// Makes two tests out of each function that takes an earlier release: one for each that this release works with.
///
/// `version_4 = 4: a, b` makes them for that protocol version alone, in a module of that name.
#[macro_export]
macro_rules! test_previous_release {
    ($module:ident = $version:literal: $($test:ident),+ $(,)?) => {
        mod $module {
            $(#[test]
            fn $test() {
                if let Some(release) = $crate::Release::earlier($version) {
                    super::$test(release);
                }
            })+
        }
    };
    ($($test:ident),+ $(,)?) => {
        $crate::test_previous_release!(oldest_release = 4: $($test),+);
        $crate::test_previous_release!(previous_release = 5: $($test),+);
    };
}
