//! Standard output, to which lines go whole and one at a time, so that the feed can stop between any two.

use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Mutex, TryLockError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nix::fcntl::{FcntlArg, fcntl};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tempfile::SpooledTempFile;

use super::cursor::Place;
use crate::output;

/// More than this waits in a temporary file.
const SPOOL_BYTES: usize = 4 << 20;
/// The consumer can work through half of this while the next commits are fetched. Linux allows any user as much.
const PIPE_BYTES: i32 = 1 << 20;
const LOOK_FOR_ROOM: Timespec = Timespec { tv_sec: 0, tv_nsec: 5_000_000 };
/// How long the end waits for a line that is being printed.
const LAST_LINE: Duration = Duration::from_secs(60);

/// Whole lines that have yet to be printed.
pub struct Spool {
    pub file: BufWriter<SpooledTempFile>,
    /// Where each ends, and the place that it leads to.
    ends: Vec<(u64, Option<Place>)>,
}

impl Spool {
    pub fn new() -> Self {
        Self { file: BufWriter::new(tempfile::spooled_tempfile(SPOOL_BYTES)), ends: Vec::new() }
    }

    /// Keeps what has been written since the last call, or takes it back. Either way `place` comes next.
    pub fn settle(&mut self, is_kept: bool, place: Option<Place>) -> io::Result<()> {
        let start = self.ends.last().map_or(0, |(end, _)| *end);
        let end = self.file.seek(if is_kept { SeekFrom::Current(0) } else { SeekFrom::Start(start) })?;
        self.ends.push((end, place));
        Ok(())
    }
}

pub struct Outlet {
    /// Held while lines are printed, and until the cursor has moved past them.
    printing: Mutex<()>,
    is_closed: AtomicBool,
    /// What a pipe is sure to hold, however its pages are filled.
    capacity: Option<u64>,
}

impl Outlet {
    pub fn open() -> Self {
        _ = fcntl(io::stdout(), FcntlArg::F_SETPIPE_SZ(PIPE_BYTES));
        let capacity = fcntl(io::stdout(), FcntlArg::F_GETPIPE_SZ).ok().map(|bytes| bytes as u64 / 2);
        Self { printing: Mutex::new(()), is_closed: AtomicBool::new(false), capacity }
    }

    /// Tells `advance` of each line's place once that has been written.
    pub fn print(&self, spool: Spool, mut advance: impl FnMut(Option<Place>)) -> anyhow::Result<()> {
        let mut lines = BufReader::new(spool.file.into_inner().map_err(|error| error.into_error())?);
        lines.rewind().context("cannot use a temporary file")?;
        let (_printing, mut out, mut start) = (self.printing.lock(), io::stdout(), 0);
        for (end, place) in spool.ends {
            self.await_room(end - start)?;
            let mut line = lines.by_ref().take(end - start);
            io::copy(&mut line, &mut out).and_then(|_| out.flush()).map_err(output::failed)?;
            advance(place);
            start = end;
        }
        Ok(())
    }

    /// A line is not begun until a pipe can take all of it, or is empty.
    fn await_room(&self, bytes: u64) -> anyhow::Result<()> {
        let out = io::stdout();
        let has_room =
            |most| rustix::io::ioctl_fionread(&out).map_or(true, |held| held == 0 || held + bytes <= most);
        // With no event asked for, only the consumer's end cuts the wait short.
        let is_broken = || poll(&mut [PollFd::new(&out, PollFlags::empty())], Some(&LOOK_FOR_ROOM)) == Ok(1);
        loop {
            ensure!(!self.is_closed.load(SeqCst), "the feed is ending");
            if self.capacity.is_none_or(has_room) || is_broken() {
                return Ok(());
            }
        }
    }

    /// Lets no more lines begin, and waits for one that has.
    pub fn close(&self, is_hurried: impl Fn() -> bool) -> anyhow::Result<()> {
        self.is_closed.store(true, SeqCst);
        let began = Instant::now();
        while matches!(self.printing.try_lock(), Err(TryLockError::WouldBlock)) {
            ensure!(
                began.elapsed() < LAST_LINE && !is_hurried(),
                "its last line is cut short, since the consumer did not take it; the next run prints it whole"
            );
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}
