//! `pagefold follow`, for the length of one test.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use pagefold_format::{Timestamp, words};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::binary;

/// Generous, since a loaded machine must not fail a test.
const TIMEOUT: Duration = Duration::from_secs(120);

/// Dropping it kills it.
pub struct Following {
    child: Child,
    lines: Receiver<Value>,
}

impl Following {
    /// Has the cluster at one URL follow that at another.
    pub fn start(source: &str, follower: &str) -> Self {
        Self::start_as(Command::new(binary()).env("PAGEFOLD_URL", follower).arg("follow"), source)
    }

    /// The same, with a `follow` command whose environment leads to the follower.
    pub fn start_as(command: &mut Command, source: &str) -> Self {
        let mut child = command.args(["--json", "--from", source]).stdout(Stdio::piped()).spawn().unwrap();
        let (output, (sender, lines)) = (BufReader::new(child.stdout.take().unwrap()), mpsc::channel());
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|it| sender.send(it.parse().unwrap()))
        });
        Self { child, lines }
    }

    /// Sends it a signal.
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Waits for a line of its output.
    #[track_caller]
    pub fn until(&self, is_wanted: impl Fn(&Value) -> bool) -> Value {
        let (deadline, mut last) = (Instant::now() + TIMEOUT, Value::Null);
        loop {
            match self.lines.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(line) if is_wanted(&line) => return line,
                Ok(line) => last = line,
                Err(error) => panic!("{error}; its last line was {last}"),
            }
        }
    }

    /// Waits until it says that the follower has all that has been committed so far.
    #[track_caller]
    pub fn catch_up(&self) -> Value {
        let now = words::time(Timestamp(UNIX_EPOCH.elapsed().unwrap().as_micros() as u64));
        self.until(|line| line["through"].as_str() >= Some(&now))
    }

    /// Waits until it ends by itself, and says whether it has succeeded.
    #[track_caller]
    pub fn end(mut self) -> bool {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.lines.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(_) => {}
                Err(RecvTimeoutError::Disconnected) => return self.child.wait().unwrap().success(),
                Err(RecvTimeoutError::Timeout) => panic!("it has not ended"),
            }
        }
    }
}

impl Drop for Following {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
