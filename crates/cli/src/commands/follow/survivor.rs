//! The process that tells the source when `follow` has been killed.
//!
//! It reads what to say from a pipe, which only `follow` has open for writing. So the end of that pipe proves that `follow` will
//! never give up the last term in it, as the end of a connection does not. journal/two-histories.md has the reasons.

use std::io::{self, BufRead, PipeWriter, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use pagefold_recovery::Cluster;
use pagefold_recovery::region::{Farewell, Survivor};

use super::{block_on, other_region};
use crate::daemon::stop_signal;

/// What `follow` tells it through.
pub struct Pipe {
    writer: PipeWriter,
    /// Nothing is said twice, so that the pipe of one that is paused does not fill.
    last: String,
}

/// Runs this program as the first or the second `generation`.
fn command(source: &str, generation: &str) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("pagefold").args(["follow", "--survivor", generation, "--from", source]);
    command
}

pub fn start(source: &str) -> Result<Pipe> {
    let (stdin, writer) = io::pipe()?;
    // In a group of its own, and with nothing open that a reader of our output would wait for.
    let status = command(source, "1")
        .process_group(0)
        .stdin(stdin)
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .status()?;
    ensure!(status.success(), "it has ended with {status}");
    Ok(Pipe { writer, last: String::new() })
}

impl Survivor for Pipe {
    fn expect(&mut self, farewell: &Farewell) {
        let line = serde_json::to_string(farewell).expect("our own types can be encoded") + "\n";
        if line != self.last {
            // This fails only if it has been killed.
            _ = self.writer.write_all(line.as_bytes());
            self.last = line;
        }
    }
}

pub fn run(source: &str, generation: u8) -> Result<()> {
    if generation == 1 {
        // An orphan is spared by whoever kills `follow` with its children.
        return Ok(command(source, "2").spawn().map(drop)?);
    }
    let source = Cluster::new(other_region("SOURCE", source, Duration::MAX)?);
    block_on(async {
        // A service manager signals all of a service's processes.
        let _ignored = stop_signal()?;
        let mut farewell = Farewell::default();
        for line in io::stdin().lock().lines() {
            // `follow` has not acted on a line that its end has cut short.
            farewell = serde_json::from_str(&line?).unwrap_or(farewell);
        }
        farewell.say(&source).await;
        Ok(())
    })
}
