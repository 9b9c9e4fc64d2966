//! Telling the application's log what keeps a connection from validation by rows.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use pagefold_client::{Connection, Obstacle};

use crate::ffi;
use crate::host::Host;

/// Counts a fallback for the owner, and logs its cause if this process has not yet done so.
///
/// Few applications listen to `sqlite3_log`, so the line goes to standard error too.
pub fn report(obstacle: Obstacle, host: &Host, connection: &mut Connection) {
    static IS_LOGGED: [AtomicBool; Obstacle::ALL.len()] = [const { AtomicBool::new(false) }; _];
    connection.note_fallback(Obstacle::STATEMENT, obstacle.reason());
    if !IS_LOGGED[obstacle as usize].swap(true, Ordering::Relaxed) {
        let (reason, remedy) = (obstacle.reason(), obstacle.remedy());
        let message = format!(
            "a connection is validated by pages, which is slower beside other writers, because {reason}. {remedy}"
        );
        host.log(ffi::WARNING, &message);
        let _ = writeln!(io::stderr(), "pagefold: {message}");
    }
}
