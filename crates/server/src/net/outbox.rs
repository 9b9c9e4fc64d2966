//! The sending half of a connection, which any thread may use without waiting.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::{Buf, BytesMut};
use pagefold_access::tls::Session;
use pagefold_protocol::frame::{Decoder, MAX_BODY};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::sync::Notify;

use crate::access::budget::{Budget, Charge};
use crate::request::reply::Peer;

/// A client that leaves this much unread is disconnected.
const MAX_OVERFLOW: usize = 2 * MAX_BODY;

/// Writes straight to the socket, and keeps what does not fit for [`Outbox::flush`].
pub struct Outbox {
    socket: OwnedWriteHalf,
    /// `None` once the connection is closed.
    state: Mutex<Option<State>>,
    overflowed: Notify,
}

struct State {
    /// It is under the same lock as the overflow, since records must go out in the order of encryption.
    session: Option<Session>,
    overflow: BytesMut,
    budget: Arc<Budget>,
    charge: Option<Charge>,
}

impl Outbox {
    pub fn new(socket: OwnedWriteHalf, session: Option<Session>, budget: Arc<Budget>) -> Self {
        let state = State { session, overflow: BytesMut::new(), budget, charge: None };
        Self { socket, state: Mutex::new(Some(state)), overflowed: Notify::new() }
    }

    pub fn socket(&self) -> &TcpStream {
        self.socket.as_ref()
    }

    /// Says whose memory the overflow is from now on.
    pub fn charge_to(&self, budget: Arc<Budget>) {
        if let Some(state) = &mut *self.state.lock() {
            state.budget = budget;
        }
    }

    /// Opens bytes that came over TLS, and sends whatever TLS says in reply.
    pub fn open(&self, ciphertext: &[u8], decoder: &mut Decoder) -> io::Result<()> {
        let opened = match self.state.lock().as_mut().and_then(|state| state.session.as_mut()) {
            Some(session) => session.open(ciphertext, |plain| decoder.extend(plain)),
            None => Err(closed()),
        };
        self.send(&[]);
        opened
    }

    /// See [`Session::binding`].
    pub fn binding(&self) -> io::Result<[u8; 32]> {
        self.state.lock().as_ref().and_then(|state| state.session.as_ref()).ok_or_else(closed)?.binding()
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
        *self.state.lock() = None;
    }

    /// Says whether all of it has gone.
    fn write_overflow(&self) -> io::Result<bool> {
        let mut state = self.state.lock();
        let State { overflow, charge, .. } = state.as_mut().ok_or_else(closed)?;
        while !overflow.is_empty() {
            match self.socket.try_write(overflow) {
                Ok(count) => overflow.advance(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        (*overflow, *charge) = (BytesMut::new(), None);
        Ok(true)
    }

    /// Returns `None` if the connection has to be closed.
    fn write(&self, state: &mut State, frame: &[u8]) -> Option<()> {
        let State { session, overflow, budget, charge } = state;
        let ciphertext = session.as_mut().map(|session| session.encrypt(frame)).transpose().ok()?;
        let bytes = ciphertext.as_deref().unwrap_or(frame);
        let is_next = overflow.is_empty() && !bytes.is_empty();
        let sent = match is_next.then(|| self.socket.try_write(bytes)) {
            // A reset is reported only once. The reader would find an ordinary end, and take it for a death.
            Some(Err(error)) if error.kind() != ErrorKind::WouldBlock => return None,
            Some(Ok(count)) => count,
            _ => 0,
        };
        if sent < bytes.len() {
            overflow.extend_from_slice(&bytes[sent..]);
            self.overflowed.notify_one();
            *charge = None;
            // This may be called under an owner's lock, so it can't ask who is a holder.
            let room = budget.charge_for(overflow.capacity(), || true);
            *charge = Some(room.filter(|_| overflow.len() <= MAX_OVERFLOW)?);
        }
        Some(())
    }
}

impl Peer for Outbox {
    fn address(&self) -> Option<std::net::SocketAddr> {
        self.socket().peer_addr().ok()
    }

    fn send(&self, frame: &[u8]) {
        let mut guard = self.state.lock();
        if guard.take_if(|state| self.write(state, frame).is_none()).is_some() {
            self.overflowed.notify_one();
        }
    }
}

fn closed() -> io::Error {
    io::Error::other("the client has gone, or does not read its answers")
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// The next read then finds an ordinary end, which must not pass for the client's death.
    #[tokio::test]
    async fn a_write_that_hears_of_a_reset_closes_the_outbox() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (reader, writer) = listener.accept().await.unwrap().0.into_split();
        writer.writable().await.unwrap();
        let outbox = Outbox::new(writer, None, Budget::new(1 << 20, None));
        rustix::net::sockopt::set_socket_linger(&client, Some(std::time::Duration::ZERO)).unwrap();
        drop(client);
        reader.readable().await.unwrap();
        outbox.send(&[0]);
        assert!(outbox.state.lock().is_none());
    }
}
