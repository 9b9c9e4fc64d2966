//! The `sqlite3` shell's `.import`, which sends `BEGIN` and `COMMIT` by itself and ignores what they return.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagefold_callbacks::{HostView, StatementView};

use crate::host::{Host, Statement};

/// Whether a bare `BEGIN` that is starting is that command's. It has just prepared its `INSERT`, whatever the program's name.
pub fn is_importing(host: &Host) -> bool {
    let is_its_insert = |it: Statement<'_>| {
        let text = it.sql().unwrap_or_default();
        let columns = text.iter().rev().take_while(|byte| b"?,)".contains(byte)).count();
        it.runs() == 0
            && text.starts_with(b"INSERT INTO \"")
            && text[..text.len() - columns].ends_with(b"\" VALUES(")
    };
    host.prepared().nth(1).is_some_and(is_its_insert)
}

/// Its `COMMIT` has failed. The shell then ends with the status that it has after any error of which it knows.
#[allow(unsafe_code)]
pub fn note_lost_import() {
    extern "C" fn fail() {
        // SAFETY: the process is ending, and a null stream stands for all.
        unsafe {
            libc::fflush(std::ptr::null_mut());
            libc::_exit(1)
        }
    }
    static IS_DUE: AtomicBool = AtomicBool::new(false);
    let program = std::env::current_exe().unwrap_or_default();
    let is_shell = program.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"sqlite"));
    if is_shell && !IS_DUE.swap(true, Relaxed) {
        // SAFETY: this library is never unloaded.
        unsafe { libc::atexit(fail) };
    }
}
