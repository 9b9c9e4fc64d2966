//! The process that tells the source when `follow` has ended, even by SIGKILL.
//!
//! It reads a secret and the source's servers from a pipe, which only `follow` has open for writing. So the end of that pipe proves
//! that `follow` attests no more, as the end of a connection does not. journal/two-histories.md has the reasons.

use std::fs::File;
use std::io::{self, BufRead, PipeReader, PipeWriter, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use pagefold_recovery::Cluster;
use pagefold_recovery::region::{Survivor, say_farewell};

use super::{block_on, other_region};
use crate::daemon::stop_signal;

/// A container's processes all end with its first. So `follow` waits this long for the farewell, if it can.
const TO_SAY_FAREWELL: Duration = Duration::from_secs(3);

/// Our hold on it.
pub struct Helper {
    /// This keeps its input open, whatever becomes of the [`Pipe`].
    input: PipeWriter,
    /// This ends when it does.
    output: PipeReader,
}

/// What `follow` tells it through.
pub struct Pipe {
    writer: PipeWriter,
    secret: [u8; 16],
}

/// Runs this program as the first or the second `generation`.
fn command(source: &str, generation: &str) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("pagefold").args(["follow", "--survivor", generation, "--from", source]);
    command
}

impl Helper {
    pub fn start(source: &str) -> Result<(Self, Pipe)> {
        let ((stdin, mut writer), (output, stdout), mut secret) = (io::pipe()?, io::pipe()?, [0; 16]);
        File::open("/dev/urandom")?.read_exact(&mut secret)?;
        writer.write_all(&secret)?;
        // In a group of its own, and with nothing open that a reader of our output would wait for.
        let status = command(source, "1")
            .process_group(0)
            .stdin(stdin)
            .stdout(stdout)
            .stderr(Stdio::null())
            .status()?;
        ensure!(status.success(), "it has ended with {status}");
        Ok((Self { input: writer.try_clone()?, output }, Pipe { writer, secret }))
    }

    /// For a `follow` that attests no more, and is dropping the [`Pipe`].
    pub fn await_farewell(self) {
        let (Self { input, mut output }, (ended, end)) = (self, mpsc::channel());
        drop(input);
        thread::spawn(move || ended.send(output.read_to_end(&mut Vec::new())));
        _ = end.recv_timeout(TO_SAY_FAREWELL);
    }
}

impl Survivor for Pipe {
    fn secret(&self) -> [u8; 16] {
        self.secret
    }

    fn add(&mut self, server: &str) {
        // If it has been killed, the source stops when `follow` does.
        _ = self.writer.write_all(format!("{server}\n").as_bytes());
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
        let (mut pipe, mut secret) = (io::stdin().lock(), [0; 16]);
        pipe.read_exact(&mut secret)?;
        say_farewell(&source, secret, &pipe.lines().collect::<io::Result<Vec<_>>>()?).await;
        Ok(())
    })
}
