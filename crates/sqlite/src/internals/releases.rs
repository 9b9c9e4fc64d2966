//! The releases of SQLite whose instructions may be followed.
//!
//! Opcodes change from one release to the next, now and then in what they mean. No proof at run time would show that, so a
//! release is refused until `scripts/certify-sqlite` has passed on it, here or on the operator's machine.

use std::env;
use std::ffi::c_int;
use std::sync::OnceLock;

/// The last release that we have certified, with its patches.
const NEWEST_CERTIFIED: c_int = 3_055_999;

// Gains validation by rows on a newer SQLite. That was not measured for this setting. Empty by default, since
// an untested release could hide a conflict. Name a release once `scripts/certify-sqlite` has passed on it.
// See journal/obstacles.md.
/// The environment variable that lists those which the operator has.
const CERTIFIED: &str = "PAGEFOLD_SQLITE_CERTIFIED";

/// `release` is as `sqlite3_libversion_number` gives it.
pub fn is_certified(release: c_int) -> bool {
    release <= NEWEST_CERTIFIED || certified_by_operator().is_ok_and(|all| all.contains(&release))
}

/// What [`CERTIFIED`] said when the extension was first loaded.
pub fn certified_by_operator() -> Result<Vec<c_int>, String> {
    static SETTING: OnceLock<Option<Vec<c_int>>> = OnceLock::new();
    let releases = SETTING.get_or_init(|| parse(env::var_os(CERTIFIED).unwrap_or_default().to_str()?));
    releases.clone().ok_or_else(|| format!("{CERTIFIED} must list releases of SQLite, as in 3.56.0,3.56.1"))
}

fn parse(list: &str) -> Option<Vec<c_int>> {
    let number = |release: &str| {
        let part = |part: &str| part.parse().ok().filter(|part| (0..1000).contains(part));
        match release.trim().split('.').map(part).collect::<Option<Vec<c_int>>>()?[..] {
            [major, minor, patch] => Some(major * 1_000_000 + minor * 1000 + patch),
            _ => None,
        }
    };
    list.split_terminator(',').map(number).collect()
}

#[cfg(test)]
mod tests {
    use super::parse;

    #[test]
    fn an_operator_names_each_release_in_full() {
        assert_eq!(parse(""), Some(vec![]));
        assert_eq!(parse("3.56.0, 3.57.12"), Some(vec![3_056_000, 3_057_012]));
        for vague in ["3.56", "all", "3.56.*", "3.56.0.1", "3.55.1000", "3.56.-1", ","] {
            assert_eq!(parse(vague), None, "{vague}");
        }
    }
}
