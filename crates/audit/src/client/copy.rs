//! Copies of one version, made with the `pagefold` command. Each must read exactly as that version does.

use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use rusqlite::{Connection, OpenFlags};
use rustix::process::{Pid, Signal, kill_process};

use super::{Orders, lists};
use crate::cluster::{dependent, run};
use crate::record::{Key, Via, now};

/// A restore that has no turn after this many steps is left to run.
const MOST_STEPS: u32 = 300;
/// A writer that takes this long to begin has waited for the restore.
const HELD_UP: Duration = Duration::from_millis(300);

/// A database or a file of one client's own. Dropping it deletes it.
pub struct Duplicate {
    program: PathBuf,
    source: String,
    name: String,
    file: PathBuf,
    via: Via,
}

impl Duplicate {
    pub fn new(orders: &Orders, client: u32, via: Via) -> Self {
        let name = format!("{}-copy-{client}-{}", orders.name(), now());
        let (program, file) = (orders.extension.with_file_name("pagefold"), orders.record.join(&name));
        Self { program, source: orders.name(), name, file, via }
    }

    /// Makes the copy, and opens it. A rival writes to the list `watched` while a restore is under way.
    pub fn make(&self, version: u64, watched: Key) -> Result<Connection> {
        let version = format!("--version={version}");
        match self.via {
            Via::Export => {
                run(self.command(&["export", &self.source, &version]).arg(&self.file))?;
                Ok(Connection::open_with_flags(&self.file, OpenFlags::SQLITE_OPEN_READ_ONLY)?)
            }
            Via::Fork => {
                run(&mut self.command(&["fork", "--same-tenant", &self.source, &self.name, &version]))?;
                self.open("&mode=ro")
            }
            Via::Restore => {
                run(&mut self.command(&["fork", "--same-tenant", &self.source, &self.name]))?;
                let restored = self.restore_beside_a_writer(&version, watched)?;
                self.open(&format!("&version={restored}"))
            }
        }
    }

    /// Lets the restore run in short steps until it keeps a writer waiting, and commits once its turn has lapsed.
    /// Returns the version that the restore made.
    fn restore_beside_a_writer(&self, version: &str, watched: Key) -> Result<u64> {
        let rival = self.open("")?;
        let mut command = self.command(&["restore", &self.name, version]);
        let mut restore =
            command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        for _ in 0..MOST_STEPS {
            thread::sleep(Duration::from_millis(1));
            _ = kill_process(Pid::from_child(&restore), Signal::STOP);
            let began = Instant::now();
            _ = rival.execute_batch("BEGIN IMMEDIATE; ROLLBACK");
            let was_held_up = began.elapsed() > HELD_UP;
            if was_held_up {
                // Saved or not, before the restore or after it, this is no part of the restored version.
                _ = lists::append(&rival, watched, &[0], 0);
            }
            _ = kill_process(Pid::from_child(&restore), Signal::CONT);
            if was_held_up || restore.try_wait()?.is_some() {
                break;
            }
        }
        let output = restore.wait_with_output()?;
        ensure!(output.status.success(), "restore failed: {}", String::from_utf8_lossy(&output.stderr));
        let said = String::from_utf8_lossy(&output.stdout);
        let number =
            said.split_once("as version ").and_then(|(_, rest)| rest.split('.').next()?.parse().ok());
        number.with_context(|| format!("restore named no version: {said}"))
    }

    fn open(&self, parameters: &str) -> Result<Connection> {
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_URI;
        Ok(Connection::open_with_flags(format!("file:{}?vfs=pagefold{parameters}", self.name), flags)?)
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = dependent(&self.program);
        command.args(arguments);
        command
    }
}

impl Drop for Duplicate {
    fn drop(&mut self) {
        match self.via {
            Via::Export => _ = fs::remove_file(&self.file),
            // Its packs are the source's too, so the source's readers check that this spares them.
            Via::Fork | Via::Restore => _ = run(&mut self.command(&["drop", &self.name])),
        }
    }
}
