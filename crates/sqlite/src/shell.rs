//! The `sqlite3` shell, whose commands ignore some errors: `.import` that of its `COMMIT`, `.dump` and `.clone` those of their
//! queries, and `.open` goes on in memory.

use std::io::{self, Write};
use std::sync::OnceLock;

use pagefold_callbacks::{HostView, StatementView};

use crate::host::{Host, Statement};

/// Whether a bare `BEGIN` that is starting is that of `.import`. It has just prepared its `INSERT`, whatever the program's name.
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

/// Has the shell end with the status that it has after any error of which it knows, and say why. Other programs are left alone.
#[allow(unsafe_code)]
pub fn note_failure(why: &str) {
    static FIRST: OnceLock<String> = OnceLock::new();
    extern "C" fn fail() {
        // SAFETY: a null stream stands for all.
        unsafe { libc::fflush(std::ptr::null_mut()) };
        FIRST.get().map(|why| writeln!(io::stderr(), "pagefold: the shell's work is incomplete: {why}"));
        // SAFETY: the process is ending.
        unsafe { libc::_exit(1) }
    }
    let program = std::env::current_exe().unwrap_or_default();
    if program.file_name().is_some_and(|it| it == "sqlite3") && FIRST.set(why.into()).is_ok() {
        // SAFETY: this library is never unloaded.
        unsafe { libc::atexit(fail) };
    }
}
