//! The releases of SQLite whose instructions may be followed.
//!
//! Opcodes change from one release to the next, now and then in what they mean. No proof at run time would show that, so a
//! release is refused until `scripts/certify-sqlite` has passed on it, here or on the operator's machine.

use std::env;
use std::ffi::c_int;
use std::sync::OnceLock;

use pagefold_client::ProtocolVersion;

/// The last release that we have certified, with its patches.
const NEWEST_CERTIFIED: c_int = 3_055_999;

// Gains validation by rows on a newer SQLite. That was not measured for this setting. Empty by default, since
// an untested release could hide a conflict. Set it as `scripts/certify-sqlite` says, once that has passed.
// See journal/obstacles.md.
/// The environment variable that lists the operator's certificates.
const CERTIFIED: &str = "PAGEFOLD_SQLITE_CERTIFIED";

/// The arguments are as for [`certificate`]. This crate's own tests are what a release has to pass, so they need none.
pub fn is_certified(release: c_int, source_id: &str) -> bool {
    release <= NEWEST_CERTIFIED
        || cfg!(test)
        || certified_by_operator().is_ok_and(|all| all.contains(&certificate(release, source_id)))
}

/// What allows one source of SQLite with this release of Pagefold. The arguments are as `sqlite3_libversion_number` and
/// `sqlite3_sourceid` give them.
pub fn certificate(release: c_int, source_id: &str) -> String {
    let name = format!("{}.{}.{}", release / 1_000_000, release / 1000 % 1000, release % 1000);
    let tested = format!("{name} {source_id} {} {}", env!("CARGO_PKG_VERSION"), ProtocolVersion::CURRENT);
    format!("{name}:{:016x}", xxhash_rust::xxh3::xxh3_64(tested.as_bytes()))
}

/// What [`CERTIFIED`] said when the extension was first loaded.
pub fn certified_by_operator() -> Result<Vec<String>, String> {
    static SETTING: OnceLock<Option<Vec<String>>> = OnceLock::new();
    let listed = SETTING.get_or_init(|| parse(env::var_os(CERTIFIED).unwrap_or_default().to_str()?));
    listed.clone().ok_or_else(|| {
        format!("{CERTIFIED} must list releases of SQLite, as scripts/certify-sqlite prints them")
    })
}

/// A release with no digest is no error, but allows nothing.
fn parse(list: &str) -> Option<Vec<String>> {
    let names_release = |entry: &str| {
        let parts: Vec<_> = entry.split(':').next().unwrap_or_default().split('.').collect();
        parts.len() == 3 && parts.iter().all(|part| part.parse::<u16>().is_ok_and(|part| part < 1000))
    };
    list.split_terminator(',').map(str::trim).map(|it| names_release(it).then(|| it.into())).collect()
}

#[cfg(test)]
mod tests {
    use super::parse;

    #[test]
    fn an_operator_names_each_release_in_full() {
        assert_eq!(parse(""), Some(vec![]));
        assert_eq!(parse("3.56.0:0f, 3.57.12").unwrap(), ["3.56.0:0f", "3.57.12"]);
        for vague in ["3.56", "all", "3.56.*", "3.56.0.1", "3.55.1000", "3.56.-1", ","] {
            assert_eq!(parse(vague), None, "{vague}");
        }
    }
}
