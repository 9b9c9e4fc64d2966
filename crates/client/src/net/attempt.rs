//! One try at a connection to one address: TCP, then TLS, then the meeting. It can be put down and taken up again.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use pagefold_access::tls::{Session, Trust};
use pagefold_protocol::identity::{Identity, Introduction};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use socket2::{Domain, SockRef, TcpKeepalive, Type};

use super::meeting::Meeting;
use super::socket::Socket;
use super::wire::{WRITE_SLICE, Wire};
use super::{SLICE, stack};
use crate::fill_standard_streams;

/// Tunnels, firewalls and address translators forget a connection that is idle, some after half a minute.
const KEEPALIVE: Duration = Duration::from_secs(20);

pub struct Attempt {
    pub address: SocketAddr,
    stage: Stage,
    /// When that stage began.
    began: Instant,
}

enum Stage {
    Connecting(Socket),
    /// Boxed, or each function that passes it on would keep copies of it on the application's stack.
    Shaking(Socket, Option<Box<Session>>),
    Meeting(Box<Meeting>),
}

pub enum Advance {
    Unfinished(Attempt),
    Met(Box<(Meeting, Identity)>),
}

impl Attempt {
    pub fn start(address: SocketAddr) -> io::Result<Self> {
        fill_standard_streams();
        let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        match socket.connect(&address.into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => return Err(error),
            _ => {}
        }
        Ok(Self { address, stage: Stage::Connecting(Socket::new(socket.into())?), began: Instant::now() })
    }

    /// Whether it had taken so long by `time` that the caller should try another server meanwhile.
    pub fn is_overdue(&self, time: Instant) -> bool {
        let usual = if let Stage::Shaking(..) = self.stage { 1000 } else { 300 };
        time > self.began + Duration::from_millis(usual)
    }

    /// Whether something has accepted the connection.
    pub fn has_connected(&self) -> bool {
        !matches!(self.stage, Stage::Connecting(_))
    }

    /// Goes on for a moment. The server's certificate has to be for `name`.
    ///
    /// A slow stage is not started again for seconds, since that would cost the server as much again, and lose the place in
    /// its line. But TCP retransmits ever more rarely, and a server closes a connection that shows no token in 10 s.
    pub fn go_on(
        self,
        name: &str,
        trust: Option<&Trust>,
        introduction: impl FnOnce() -> Introduction,
    ) -> io::Result<Advance> {
        let Self { address, stage, began } = self;
        let waited = began.elapsed();
        let next = |stage| Ok(Advance::Unfinished(Self { address, stage, began: Instant::now() }));
        let same = |stage, longest| match waited < Duration::from_millis(longest) {
            true => Ok(Advance::Unfinished(Self { address, stage, began })),
            false => Err(io::ErrorKind::TimedOut.into()),
        };
        let meet = |wire| next(Stage::Meeting(Meeting::start(wire, introduction())?.into()));
        match (stage, trust) {
            (Stage::Connecting(socket), _) if !finish_connecting(socket.get()?)? => {
                same(Stage::Connecting(socket), 2000)
            }
            (Stage::Connecting(socket), Some(_)) => next(Stage::Shaking(socket, None)),
            (Stage::Connecting(socket) | Stage::Shaking(socket, _), None) => meet(Wire::new(socket, None)),
            (Stage::Shaking(socket, session), Some(trust)) => {
                let (trust, name) = (trust.clone(), name.to_owned());
                match stack::with_room(move || shake_hands(socket, session, &trust, &name))? {
                    (socket, session, true) => meet(Wire::new(socket, Some(session))),
                    (socket, session, false) => same(Stage::Shaking(socket, Some(session)), 8000),
                }
            }
            (Stage::Meeting(mut meeting), _) => match meeting.go_on()? {
                Some(identity) => Ok(Advance::Met((*meeting, identity).into())),
                None => same(Stage::Meeting(meeting), 5000),
            },
        }
    }
}

/// Waits a moment for the connection, and says whether it is made.
fn finish_connecting(socket: &TcpStream) -> io::Result<bool> {
    let limit = SLICE.try_into().expect("a slice is short");
    match poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&limit)) {
        Ok(0) | Err(Errno::INTR) => return Ok(false),
        result => result?,
    };
    socket.take_error()?.map_or(Ok(()), Err)?;
    socket.set_nonblocking(false)?;
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE))?;
    socket.set_read_timeout(Some(SLICE))?;
    socket.set_write_timeout(Some(WRITE_SLICE))?;
    Ok(true)
}

/// Says whether it is done. Not inlined, so that its frame is only on a stack that has room.
#[inline(never)]
fn shake_hands(
    socket: Socket,
    session: Option<Box<Session>>,
    trust: &Trust,
    name: &str,
) -> io::Result<(Socket, Box<Session>, bool)> {
    let mut session = session.map_or_else(|| trust.connect(name).map(Box::new), Ok)?;
    let is_done = session.shake_hands(socket.get()?, Instant::now()).map_err(|error| {
        io::Error::other(format!("TLS failed: {error}; check PAGEFOLD_CA, and that the server uses TLS"))
    })?;
    Ok((socket, session, is_done))
}
