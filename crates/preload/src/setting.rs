//! `PAGEFOLD_FILES`, as it was when the program started.

use std::sync::OnceLock;

use pagefold_client::Files;

pub static FILES: OnceLock<Files> = OnceLock::new();

/// `open` may be called from a signal handler, or before `malloc` works, so the setting is read as the program starts.
#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: extern "C" fn() = {
    extern "C" fn read_setting() {
        // The extension reports one that is wrong.
        Files::from_env().ok().flatten().map(|files| FILES.set(files));
    }
    read_setting
};
