//! `PAGEFOLD_FILES`, as it was when the program started.

use std::env;
use std::ffi::{CString, OsStr};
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
    /// The two variables, each as `NAME=value`.
    pub variables: [CString; 2],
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
    // The extension reports one that is wrong.
    FILES.set(Files::new(&files.to_string_lossy(), &home).ok()?).ok()?;

    let variable = |name: &str, value: &OsStr| {
        CString::new([name.as_bytes(), b"=", value.as_encoded_bytes()].concat()).ok()
    };
    let home = Resolved::new(&home.join(".")).path;
    let variables = [variable(GUARDED_FILES, &files)?, variable(GUARDED_HOME, home.as_os_str())?];
    GUARD.set(Guard { is_inherited, library: own_path()?.into(), variables }).ok()
}
