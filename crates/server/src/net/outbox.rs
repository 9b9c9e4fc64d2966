//! The sending half of a connection, which any thread may use without waiting.

use std::io::{self, ErrorKind};

use bytes::{Buf, BytesMut};
use pagefold_protocol::frame::MAX_BODY;
use parking_lot::Mutex;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;

use crate::reply::Peer;

/// A client that leaves this much unread is disconnected.
const MAX_OVERFLOW: usize = 2 * MAX_BODY;

/// Writes straight to the socket, and keeps what does not fit for [`Outbox::flush`].
pub struct Outbox {
    socket: OwnedWriteHalf,
    /// `None` once the connection is closed.
    overflow: Mutex<Option<BytesMut>>,
    overflowed: Notify,
}

impl Outbox {
    pub fn new(socket: OwnedWriteHalf) -> Self {
        Self { socket, overflow: Mutex::new(Some(BytesMut::new())), overflowed: Notify::new() }
    }

    /// Sends whatever overflows, until the connection fails.
    pub async fn flush(&self) -> io::Error {
        loop {
            match self.write_overflow() {
                Ok(true) => self.overflowed.notified().await,
                Ok(false) => tokio::select! {
                    // The next write will report any error.
                    _ = self.socket.writable() => {}
                    () = self.overflowed.notified() => {}
                },
                Err(error) => return error,
            }
        }
    }

    pub fn close(&self) {
        *self.overflow.lock() = None;
    }

    /// Says whether all of it has gone.
    fn write_overflow(&self) -> io::Result<bool> {
        let mut overflow = self.overflow.lock();
        let overflow =
            overflow.as_mut().ok_or_else(|| io::Error::other("the client does not read its answers"))?;
        while !overflow.is_empty() {
            match self.socket.try_write(overflow) {
                Ok(count) => overflow.advance(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        *overflow = BytesMut::new();
        Ok(true)
    }
}

impl Peer for Outbox {
    fn send(&self, frame: Vec<u8>) {
        let mut guard = self.overflow.lock();
        let Some(overflow) = &mut *guard else { return };
        let sent = if overflow.is_empty() { self.socket.try_write(&frame).unwrap_or(0) } else { 0 };
        if sent < frame.len() {
            overflow.extend_from_slice(&frame[sent..]);
            guard.take_if(|overflow| overflow.len() > MAX_OVERFLOW);
            self.overflowed.notify_one();
        }
    }
}
