//! A socket whose descriptor the application may close behind our back.

use std::io;
use std::net::TcpStream;
use std::os::fd::IntoRawFd;

/// Sockets outlive SQLite's connections, and a daemon closes all its descriptors as it starts. The number then soon
/// belongs to one of the daemon's own files, which must be neither used nor closed.
pub struct Socket {
    /// Present until it is dropped.
    stream: Option<TcpStream>,
    identity: (u64, u64),
}

impl Socket {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        Ok(Self { identity: identity(&stream)?, stream: Some(stream) })
    }

    /// The stream, if its descriptor is still ours.
    pub fn get(&self) -> io::Result<&TcpStream> {
        let own = self.stream.as_ref().filter(|stream| identity(stream).is_ok_and(|it| it == self.identity));
        own.ok_or_else(|| io::Error::other("the application closed its descriptor"))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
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
