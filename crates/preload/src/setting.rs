//! `PAGEFOLD_FILES`, as it was when the program started.

use std::env;
use std::ffi::{CString, OsStr, OsString};
use std::path::PathBuf;
use std::sync::OnceLock;

use pagefold_client::{Files, Resolved};

use crate::library::own_path;

/// The patterns and their home, for a child that has been given no `PAGEFOLD_FILES`. It is only kept from those files.
pub const GUARDED_FILES: &str = "PAGEFOLD_GUARDED_FILES";
const GUARDED_HOME: &str = "PAGEFOLD_GUARDED_HOME";

pub static FILES: OnceLock<Files> = OnceLock::new();
pub static GUARD: OnceLock<Guard> = OnceLock::new();

/// What keeps a child from the listed files, whatever environment it is given.
pub struct Guard {
    /// Whether this process is such a child itself.
    pub is_inherited: bool,
    pub library: CString,
    pub patterns: OsString,
    /// For a child that has no patterns, each as `NAME=value`.
    pub variables: Vec<CString>,
    /// The same for one that has these patterns but not their home. It would take its own working directory for that.
    pub home_variables: Vec<CString>,
    /// The same for any child that would not share this process's doubts.
    pub doubts_variable: Option<CString>,
}

/// `open` may be called from a signal handler, or before `malloc` works, so the setting is read as the program starts.
#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: extern "C" fn() = {
    extern "C" fn at_start() {
        read_setting();
    }
    at_start
};

fn read_setting() -> Option<()> {
    let read = |name| env::var_os(name).filter(|it| !it.is_empty());
    let is_inherited = read("PAGEFOLD_FILES").is_none();
    let (files, home) =
        if is_inherited { (GUARDED_FILES, GUARDED_HOME) } else { ("PAGEFOLD_FILES", Files::HOME) };
    let (files, home) = (read(files)?, PathBuf::from(read(home).unwrap_or_default()));
    let link = Files::link_from_env();
    // The extension reports one that is wrong.
    FILES.set(Files::new(&files.to_string_lossy(), &home, link.as_deref()).ok()?).ok()?;

    let variable = |name: &str, value: &OsStr| {
        CString::new([name.as_bytes(), b"=", value.as_encoded_bytes()].concat()).ok()
    };
    let (has_home, home) = (home.is_absolute(), Resolved::new(&home.join(".")).path);
    let link = link.and_then(|link| variable(Files::HOME_LINK, link.as_os_str()));
    let with_link = |name| variable(name, home.as_os_str()).into_iter().chain(link.clone());
    let variables = variable(GUARDED_FILES, &files).into_iter().chain(with_link(GUARDED_HOME)).collect();
    let home_variables = with_link(Files::HOME).filter(|_| has_home).collect();
    let doubts = read(Files::DOUBTS).inspect(|it| _ = crate::doubts::keep_at(it.as_ref()));
    let doubts_variable = doubts.and_then(|it| variable(Files::DOUBTS, it.as_os_str()));
    let library = own_path()?.into();
    GUARD
        .set(Guard { is_inherited, library, patterns: files, variables, home_variables, doubts_variable })
        .ok()
}
