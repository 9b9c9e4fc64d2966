//! A socket whose descriptor the application may close behind our back.

use std::io;
use std::net::TcpStream;
use std::os::fd::{AsRawFd, IntoRawFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// How many sockets a process keeps track of.
pub const MOST: usize = 1024;

/// The descriptor and the inode of each open socket, or 0. A forked child reads this, so it has no lock.
/// Any that find no place here are left open in the child.
static OPEN: [AtomicU64; MOST] = [const { AtomicU64::new(0) }; _];

/// The descriptors of this process's sockets, each with the low half of its inode, for a child to close just after a fork.
pub fn take_inherited_sockets() -> impl Iterator<Item = (RawFd, u32)> {
    let entries = OPEN.iter().filter(|slot| slot.load(Relaxed) != 0).map(|slot| slot.swap(0, Relaxed));
    entries.map(|entry| ((entry >> 32) as RawFd, entry as u32))
}

pub fn count() -> usize {
    OPEN.iter().filter(|slot| slot.load(Relaxed) != 0).count()
}

fn replace_entry(old: u64, new: u64) {
    OPEN.iter().any(|slot| slot.compare_exchange(old, new, Relaxed, Relaxed).is_ok());
}

/// Sockets outlive SQLite's connections, and a daemon closes all its descriptors as it starts. The number then soon
/// belongs to one of the daemon's own files, which must be neither used nor closed.
pub struct Socket {
    /// Present until it is dropped.
    stream: Option<TcpStream>,
    identity: (u64, u64),
    /// What stands for it in [`OPEN`].
    entry: u64,
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        let identity = identity(&stream)?;
        let entry = (stream.as_raw_fd() as u64) << 32 | u64::from(identity.1 as u32);
        replace_entry(0, entry);
        Ok(Self { identity, entry, stream: Some(stream) })
    }

    /// The stream, if its descriptor is still ours.
    pub fn get(&self) -> io::Result<&TcpStream> {
        let own = self.stream.as_ref().filter(|stream| identity(stream).is_ok_and(|it| it == self.identity));
        own.ok_or_else(|| io::Error::other("the application closed its descriptor"))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        replace_entry(self.entry, 0);
        if self.get().is_err() {
            _ = self.stream.take().map(IntoRawFd::into_raw_fd);
        }
    }
}

/// The device and the inode.
fn identity(stream: &TcpStream) -> io::Result<(u64, u64)> {
    let status = rustix::fs::fstat(stream)?;
    Ok((status.st_dev, status.st_ino))
}
