//! A socket to a server, with or without TLS.

use std::io::{self, ErrorKind, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use pagefold_access::tls::Session;
use pagefold_protocol::frame::{self, Decoder};
use pagefold_protocol::{Request, Token};
use rustix::buffer::{Buffer, spare_capacity};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};

use super::outbox::Outbox;
use super::socket::Socket;
use crate::lock;

/// The longest that one write blocks.
pub const WRITE_SLICE: Duration = Duration::from_millis(150);
/// How long a server may take no bytes at all.
const WRITE_TIMEOUT: Duration = Duration::from_secs(4);

/// When bytes leave.
#[derive(Clone, Copy, PartialEq)]
pub enum Departure {
    Now,
    /// In one packet with the next that leave now, or else after about 0.2 s. A packet and its wake-up cost a server more than
    /// a notice does.
    WithNext,
}

/// One thread may read while others write.
pub struct Wire {
    socket: Socket,
    session: Option<Mutex<Box<Session>>>,
    writing: Mutex<()>,
    outbox: Mutex<Outbox>,
}

impl Wire {
    pub fn new(socket: Socket, session: Option<Box<Session>>) -> Self {
        Self { socket, session: session.map(Mutex::new), writing: Mutex::new(()), outbox: Mutex::default() }
    }

    /// Call it only once the server has answered. If the URL says no TLS by mistake, that keeps the token from being exposed.
    pub fn show_token(&self, token: Token) -> io::Result<()> {
        let request = <Request>::Authenticate(token);
        self.write(
            &frame::encode(frame::ONE_WAY, &request).map_err(io::Error::other)?,
            Departure::Now,
            &|| false,
        )
    }

    /// Whenever the server takes no bytes for a while, this asks `is_replaced`, which must not wait for anything.
    ///
    /// Bytes may be left to a thread that is writing. They still go before those of any later call, and that thread gets the error.
    pub fn write(
        &self,
        bytes: &[u8],
        departure: Departure,
        is_replaced: &dyn Fn() -> bool,
    ) -> io::Result<()> {
        if lock(&self.outbox).leave(bytes, departure) {
            return Ok(());
        }
        let _writing = lock(&self.writing);
        lock(&self.outbox).open_behind(bytes);
        let mut result = self.write_all(bytes, departure, is_replaced);
        let next = || lock(&self.outbox).take();
        while let Some((bytes, departure)) = next() {
            result = result.and_then(|()| self.write_all(&bytes, departure, is_replaced));
        }
        result
    }

    fn write_all(
        &self,
        bytes: &[u8],
        departure: Departure,
        is_replaced: &dyn Fn() -> bool,
    ) -> io::Result<()> {
        let ciphertext = self.session.as_ref().map(|session| lock(session).encrypt(bytes)).transpose()?;
        let (mut left, mut stalled) = (ciphertext.as_deref().unwrap_or(bytes), Duration::ZERO);
        while !left.is_empty() {
            let began = Instant::now();
            match write_some(self.socket.get()?, left, departure) {
                Ok(count) => (left, stalled) = (&left[count..], Duration::ZERO),
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                    // A signal cuts a slice short, and a pause of this process is not the server's fault.
                    stalled += began.elapsed().min(WRITE_SLICE);
                    if stalled > WRITE_TIMEOUT || (stalled >= WRITE_SLICE && is_replaced()) {
                        return Err(io::Error::other("the server does not read"));
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Reads for up to one slice, and says whether anything came.
    pub fn read(&self, decoder: &mut Decoder) -> io::Result<bool> {
        let Some(session) = &self.session else {
            let count = self.read_some(decoder.space())?;
            decoder.filled(count);
            return Ok(count > 0);
        };
        // Not on the stack, which is the application's and may be small.
        let mut ciphertext = Vec::with_capacity(16 << 10);
        let count = self.read_some(spare_capacity(&mut ciphertext))?;
        lock(session).open(&ciphertext, |plain| decoder.extend(plain))?;
        Ok(count > 0)
    }

    /// Stays awake until there is something to read, or for `limit`.
    pub fn watch(&self, limit: Duration) {
        let start = Instant::now();
        while start.elapsed() < limit && self.is_empty() {
            std::thread::yield_now();
        }
    }

    /// Sleeps until a read would not block, or for `limit`. Says whether it is the first.
    pub fn fills_within(&self, limit: Duration) -> bool {
        let (Ok(socket), Ok(limit)) = (self.socket.get(), limit.try_into()) else { return true };
        !matches!(poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&limit)), Ok(0) | Err(Errno::INTR))
    }

    /// Whether there is nothing to read.
    pub fn is_empty(&self) -> bool {
        let peek = |socket| recv(socket, &mut [0; 1], RecvFlags::DONTWAIT | RecvFlags::PEEK);
        self.socket.get().is_ok_and(|socket| peek(socket) == Err(Errno::AGAIN))
    }

    /// Resets the connection. What is still unsent is dropped.
    pub fn close(&self) {
        let Ok(socket) = self.socket.get() else { return };
        #[cfg(target_os = "linux")]
        let _ = rustix::net::connect_unspec(socket);
        // An error means that it is closed already.
        let _ = socket.shutdown(Shutdown::Both);
    }

    fn read_some(&self, buffer: impl Buffer<u8, Output = usize>) -> io::Result<usize> {
        let quiet = [ErrorKind::WouldBlock, ErrorKind::TimedOut, ErrorKind::Interrupted];
        match recv(self.socket.get()?, buffer, RecvFlags::empty())
            .map(|(count, _)| count)
            .map_err(io::Error::from)
        {
            Ok(0) => Err(io::Error::other("the server closed it")),
            Err(error) if quiet.contains(&error.kind()) => Ok(0),
            result => result,
        }
    }
}

fn write_some(mut socket: &TcpStream, bytes: &[u8], departure: Departure) -> io::Result<usize> {
    match departure {
        #[cfg(target_os = "linux")]
        Departure::WithNext => {
            use rustix::net::{SendFlags, send};
            Ok(send(socket, bytes, SendFlags::MORE | SendFlags::NOSIGNAL)?)
        }
        _ => socket.write(bytes),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn bytes_that_wait_for_the_next_keep_their_order_and_leave_though_none_follow() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (wire, (mut server, _)) =
            (Wire::new(Socket::new(socket).unwrap(), None), listener.accept().unwrap());
        for (byte, departure) in [(1, Departure::WithNext), (2, Departure::Now), (3, Departure::WithNext)] {
            wire.write(&[byte], departure, &|| false).unwrap();
        }
        let mut received = [0; 3];
        server.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        server.read_exact(&mut received).unwrap();
        assert_eq!(received, [1, 2, 3]);
    }

    #[test]
    fn the_writes_of_many_threads_all_arrive_whole_and_each_threads_in_order() {
        const THREADS: u8 = 8;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (wire, (mut server, _)) =
            (&Wire::new(Socket::new(socket).unwrap(), None), listener.accept().unwrap());
        let message = |thread, number: u8| [thread, number].repeat(if number % 50 == 7 { 40_000 } else { 9 });
        server.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        std::thread::scope(|scope| {
            for thread in 0..THREADS {
                let write = move |number| wire.write(&message(thread, number), Departure::Now, &|| false);
                scope.spawn(move || (0..u8::MAX).try_for_each(write).unwrap());
            }
            let mut next = [0; THREADS as usize];
            while next != [u8::MAX; THREADS as usize] {
                let mut thread = [0];
                server.read_exact(&mut thread).unwrap();
                let number = &mut next[usize::from(thread[0])];
                let expected = message(thread[0], *number);
                let mut rest = vec![0; expected.len() - 1];
                server.read_exact(&mut rest).unwrap();
                assert!(rest == expected[1..]);
                *number += 1;
            }
        });
    }
}
