//! A socket to a server, with or without TLS.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream, ToSocketAddrs};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use pagefold_access::tls::{Session, Trust};
use pagefold_protocol::frame::{self, Decoder};
use pagefold_protocol::{Request, Token};
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};

use super::socket::Socket;
use super::stack;
use crate::{Error, Settings, fill_standard_streams, lock};

/// The longest that one read blocks. It is fixed, because changing it would cost a system call.
const READ_SLICE: Duration = Duration::from_millis(40);
const CONNECT_TIMEOUT: Duration = Duration::from_millis(700);
/// How long a caller waits for a handshake at a time, before it may turn to another server.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// A server closes a connection that has shown no token for a little longer than this.
const LONGEST_HANDSHAKE: Duration = Duration::from_secs(8);
/// The same for one write.
const WRITE_SLICE: Duration = Duration::from_millis(150);
/// How long a server may take no bytes at all.
const WRITE_TIMEOUT: Duration = Duration::from_secs(4);

/// How a process proves itself to servers, and has them prove themselves.
pub struct Credentials {
    trust: Option<Trust>,
    token: Option<Token>,
}

impl Credentials {
    pub fn new(settings: &Settings) -> Result<Self, Error> {
        let trust = settings.uses_tls().then(|| Trust::new(settings.authorities.as_deref())).transpose();
        let trust = trust.map_err(|error| Error::Invalid(format!("{error}; check PAGEFOLD_CA")))?;
        Ok(Self { trust, token: settings.token.as_ref().map(|token| Token(token.trim().into())) })
    }
}

/// A new socket, and how far its TLS has come.
pub struct Handshake {
    socket: Socket,
    /// Boxed, or each function that passes a wire on would keep copies of it on the application's stack.
    session: Option<Box<Session>>,
    began: Instant,
}

impl Handshake {
    fn start(address: &str) -> io::Result<Self> {
        Ok(Self { socket: Socket::new(connect(address)?)?, session: None, began: Instant::now() })
    }

    /// Goes on for a while, and says whether it is done. Not inlined, so that its frame is only on a stack that has room.
    #[inline(never)]
    fn go_on(mut self, trust: &Trust, address: &str) -> io::Result<(Self, bool)> {
        let session = match &mut self.session {
            Some(session) => session,
            none => none.insert(Box::new(trust.connect(address)?)),
        };
        let is_done =
            session.shake_hands(self.socket.get()?, Instant::now() + HANDSHAKE_TIMEOUT).map_err(|error| {
                io::Error::other(format!(
                    "TLS failed: {error}; check PAGEFOLD_CA, and that the server uses TLS"
                ))
            })?;
        Ok((self, is_done))
    }
}

/// One thread may read while others write.
pub struct Wire {
    socket: Socket,
    session: Option<Mutex<Box<Session>>>,
    writing: Mutex<()>,
}

impl Wire {
    /// Connects. A handshake that is slow is left in `unfinished`, and the next
    /// call goes on with it. To start again would cost the server as much again, and lose the place in its line.
    pub fn open(
        address: &str,
        credentials: &Credentials,
        unfinished: &mut Option<Handshake>,
    ) -> io::Result<Self> {
        let handshake = match unfinished.take().filter(|it| it.began.elapsed() < LONGEST_HANDSHAKE) {
            Some(handshake) => handshake,
            None => Handshake::start(address)?,
        };
        let (handshake, is_done) = match (credentials.trust.clone(), address.to_owned()) {
            (Some(trust), address) => stack::with_room(move || handshake.go_on(&trust, &address))?,
            (None, _) => (handshake, true),
        };
        if !is_done {
            *unfinished = Some(handshake);
            return Err(io::Error::other("the server is slow to shake hands"));
        }
        let (socket, session) = (handshake.socket, handshake.session.map(Mutex::new));
        Ok(Self { socket, session, writing: Mutex::new(()) })
    }

    /// Call it only once the server has answered. If the URL says no TLS by mistake, that keeps the token from being exposed.
    pub fn show_token(&self, credentials: &Credentials) -> io::Result<()> {
        let Some(token) = &credentials.token else { return Ok(()) };
        let request = <Request>::Authenticate(token.clone());
        self.write(&frame::encode(frame::ONE_WAY, &request).map_err(io::Error::other)?, &|| false)
    }

    /// Whenever the server takes no bytes for a while, this asks `is_replaced`, which must not wait for anything.
    pub fn write(&self, bytes: &[u8], is_replaced: &dyn Fn() -> bool) -> io::Result<()> {
        let _writing = lock(&self.writing);
        let ciphertext = self.session.as_ref().map(|session| lock(session).encrypt(bytes)).transpose()?;
        let (mut left, mut stalled) = (ciphertext.as_deref().unwrap_or(bytes), Duration::ZERO);
        while !left.is_empty() {
            let began = Instant::now();
            match self.socket.get()?.write(left) {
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
        let mut ciphertext = vec![0; 16 << 10];
        let count = self.read_some(&mut ciphertext)?;
        lock(session).open(&ciphertext[..count], |plain| decoder.extend(plain))?;
        Ok(count > 0)
    }

    /// Stays awake until there is something to read, or for `limit`.
    pub fn watch(&self, limit: Duration) {
        let start = Instant::now();
        while start.elapsed() < limit && self.is_empty() {
            std::thread::yield_now();
        }
    }

    /// Whether there is nothing to read.
    pub fn is_empty(&self) -> bool {
        let peek = |socket| recv(socket, &mut [0; 1], RecvFlags::DONTWAIT | RecvFlags::PEEK);
        self.socket.get().is_ok_and(|socket| peek(socket) == Err(Errno::AGAIN))
    }

    /// Resets the connection. A server of version 4 takes one that is closed in good order for the death of its process.
    pub fn close(&self) {
        let Ok(socket) = self.socket.get() else { return };
        #[cfg(target_os = "linux")]
        let _ = rustix::net::connect_unspec(socket);
        // An error means that it is closed already.
        let _ = socket.shutdown(Shutdown::Both);
    }

    fn read_some(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let quiet = [ErrorKind::WouldBlock, ErrorKind::TimedOut, ErrorKind::Interrupted];
        match self.socket.get()?.read(buffer) {
            Ok(0) => Err(io::Error::other("the server closed it")),
            Err(error) if quiet.contains(&error.kind()) => Ok(0),
            result => result,
        }
    }
}

fn connect(address: &str) -> io::Result<TcpStream> {
    fill_standard_streams();
    let mut result = Err(io::Error::other("the name has no address"));
    for address in address.to_socket_addrs()? {
        result = result.or_else(|_| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT));
    }
    let socket = result?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(READ_SLICE))?;
    socket.set_write_timeout(Some(WRITE_SLICE))?;
    Ok(socket)
}
