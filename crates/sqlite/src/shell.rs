//! The `sqlite3` shell, whose commands ignore some errors: `.import` and `.clone` that of a `COMMIT`, `.dump` and `.clone` those of their
//! queries, and `.open` goes on in memory.

use std::ffi::{c_int, c_void};
use std::io::{self, Write};
use std::ptr::null_mut;
use std::sync::OnceLock;

use pagefold_callbacks::{HostView, StatementView};

use crate::host::{Host, Statement};

/// Whether a bare `BEGIN` that is starting is that of `.import`. It has just prepared its `INSERT`, whatever the program's name.
pub fn is_importing(host: &Host) -> bool {
    let is_its_insert = |it: Statement<'_>| {
        let text = (it.runs() == 0).then(|| it.sql()).flatten().unwrap_or_default();
        let columns = text.iter().rev().take_while(|byte| b"?,)".contains(byte)).count();
        text.starts_with(b"INSERT INTO \"") && text[..text.len() - columns].ends_with(b"\" VALUES(")
    };
    // Those of any module that a trigger uses are newer. Other programs may have thousands, and are not searched through.
    let most = if is_shell() { usize::MAX } else { 32 };
    host.prepared().take(most).any(is_its_insert)
}

fn is_shell() -> bool {
    static KNOWN: OnceLock<bool> = OnceLock::new();
    // Not `get_or_init`, which a fork could leave waiting for ever.
    KNOWN.get().copied().unwrap_or_else(|| {
        let is_it =
            std::env::current_exe().is_ok_and(|it| it.file_name().is_some_and(|name| name == "sqlite3"));
        *KNOWN.get_or_init(|| is_it)
    })
}

/// Has the shell end with the status that it has after any error of which it knows, and say why. Other programs are left alone.
#[allow(unsafe_code)]
pub fn note_failure(why: &str) {
    static FIRST: OnceLock<String> = OnceLock::new();
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn fail(status: c_int, _: *mut c_void) {
        if status == 0 {
            // SAFETY: a null stream stands for all.
            unsafe { libc::fflush(null_mut()) };
            FIRST.get().map(|why| writeln!(io::stderr(), "pagefold: the shell's work is incomplete: {why}"));
            // SAFETY: the process is ending.
            unsafe { libc::_exit(1) }
        }
    }
    if is_shell() && FIRST.set(why.into()).is_ok() {
        // SAFETY: this library is never unloaded.
        unsafe { on_exit(fail, null_mut()) };
    }
}
