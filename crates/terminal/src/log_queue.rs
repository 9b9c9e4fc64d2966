//! The log's way to standard error. That can stall, as when journald or its disk does, and nothing else may stall with it.
//!
//! One thread writes. Whoever logs a line waits for that a short while, so a sound log has every line even if the process
//! is killed next. Once a wait has run out, nobody waits until the log has caught up.

use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

const WAIT_FOR_LINE: Duration = Duration::from_millis(250);
const WAIT_AT_EXIT: Duration = Duration::from_secs(10);
/// With this much queued, further lines are dropped and counted.
const MOST_BYTES: usize = 4 << 20;

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { lines: Vec::new(), queued_bytes: 0, written_bytes: 0, dropped: 0, is_behind: false });
static QUEUED: Condvar = Condvar::new();
static WRITTEN: Condvar = Condvar::new();

struct Queue {
    lines: Vec<Vec<u8>>,
    /// Both count from the start.
    queued_bytes: usize,
    written_bytes: usize,
    dropped: u64,
    is_behind: bool,
}

fn lock() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Takes a whole line with each write.
pub struct Writer;

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = lock();
        if queue.queued_bytes - queue.written_bytes >= MOST_BYTES {
            queue.dropped += 1;
            return Ok(line.len());
        }
        queue.lines.push(line.to_vec());
        queue.queued_bytes += line.len();
        QUEUED.notify_one();
        if !queue.is_behind {
            let end = queue.queued_bytes;
            let waited = WRITTEN.wait_timeout_while(queue, WAIT_FOR_LINE, |it| it.written_bytes < end);
            let (mut queue, wait) = waited.unwrap_or_else(PoisonError::into_inner);
            queue.is_behind |= wait.timed_out();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts the thread that writes.
pub fn start() -> io::Result<()> {
    std::thread::Builder::new().name("log".into()).spawn(write_for_ever).map(drop)
}

fn write_for_ever() {
    loop {
        let waited = QUEUED.wait_while(lock(), |queue| queue.lines.is_empty());
        let lines = std::mem::take(&mut waited.unwrap_or_else(PoisonError::into_inner).lines);
        // Line by line, since other processes may write to the same pipe. An error has nowhere to be reported.
        lines.iter().for_each(|line| _ = io::stderr().write_all(line));
        let mut queue = lock();
        queue.written_bytes += lines.iter().map(Vec::len).sum::<usize>();
        let has_room = queue.queued_bytes - queue.written_bytes < MOST_BYTES;
        let dropped = if has_room { std::mem::take(&mut queue.dropped) } else { 0 };
        // This thread must not wait for its own line.
        queue.is_behind = dropped > 0 || queue.is_behind && !queue.lines.is_empty();
        drop(queue);
        if dropped > 0 {
            tracing::warn!(dropped, "left lines out of the log while it was not being read");
        }
        WRITTEN.notify_all();
    }
}

/// When it is dropped, as by a panic too, it gives a log that is behind some time to take the last lines.
pub struct LastLines;

impl Drop for LastLines {
    fn drop(&mut self) {
        drop(WRITTEN.wait_timeout_while(lock(), WAIT_AT_EXIT, |it| it.written_bytes < it.queued_bytes));
    }
}
