//! Sockets. The task that reads a request also carries it out, unless that needs I/O.

mod lanes;
mod liveness;
mod outbox;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pagefold_access::tls;
use pagefold_protocol::frame::{self, Decoder};
use rustix::net::sockopt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

pub use self::lanes::{LaneThreads, Lanes};
pub use self::liveness::answer_probes;
use self::outbox::Outbox;
use crate::budget::Charge;
use crate::node::{Node, Visitor};
use crate::overload::Door;
use crate::pass::Security;
use crate::reply::Peer;

/// Every client of a failed server arrives at once.
const BACKLOG: u32 = 4096;
/// When the kernel starts to ask whether a silent client's machine is still there.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// How long a connection may go without a good token, where one is needed.
const STRANGERS_STAY: Duration = Duration::from_secs(10);
/// And how large a buffer it may fill.
const STRANGERS_BUFFER: usize = 64 << 10;
/// What a connection is charged apart from its buffers, for its task, its TLS and its small requests.
const CONNECTION_BYTES: usize = 48 << 10;
/// After this many, the other connections of its lane get a turn.
const REQUESTS_IN_A_ROUND: usize = 16;

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Serves clients until it is cancelled, which closes their connections.
pub async fn accept(listener: TcpListener, mut lanes: Lanes, node: Arc<Node>, security: Security) {
    loop {
        let (node, security) = (node.clone(), security.clone());
        let accepted = listener.accept().await.and_then(|(socket, client)| {
            let socket = socket.into_std()?;
            lanes.spawn(move |door| {
                let socket = TcpStream::from_std(socket);
                async move {
                    if let Err(error) = async { serve(socket?, node, door, security).await }.await {
                        tracing::debug!(%client, %error, "closed a connection");
                    }
                }
            })
        });
        if let Err(error) = accepted {
            tracing::warn!(%error, "cannot accept a connection; is the limit on open files too low?");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

async fn serve(
    mut socket: TcpStream,
    node: Arc<Node>,
    door: Arc<Door>,
    security: Security,
) -> io::Result<()> {
    let charge = node.budgets.strangers.charge(CONNECTION_BYTES).ok_or_else(no_room)?;
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE)?;
    let mut session = None;
    if let Some(identity) = &security.identity {
        timeout(STRANGERS_STAY, insist_on_tls(&mut socket)).await??;
        session = Some(identity.borrow().accept()?);
    }
    // Or the greeting, which tells a client of another version what is wrong, could be lost with the connection.
    socket.writable().await?;
    let (socket, writer) = socket.into_split();
    let sealed = session.is_some().then(|| vec![0; 16 << 10]);
    let outbox = Arc::new(Outbox::new(writer, session, node.budgets.strangers.clone()));
    outbox.send(frame::GREETING.into());
    let visitor = Visitor::new(node, outbox.clone(), door, &security);
    let inbox = Inbox { socket, sealed, decoder: Decoder::default(), charge, visitor, outbox: &outbox };
    let result = tokio::select! {
        biased;
        // First, or a client that never stops sending would use up each of this task's turns.
        error = outbox.flush() => Err(error),
        result = inbox.read() => result,
    };
    outbox.close();
    result
}

async fn insist_on_tls(socket: &mut TcpStream) -> io::Result<()> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    if first == [tls::FIRST_BYTE] {
        return Ok(());
    }
    socket.write_all(&frame::WANTS_TLS).await?;
    // Closing with bytes unread would reset the connection, and the client might never see why.
    tokio::io::copy(&mut socket.take(STRANGERS_BUFFER as u64), &mut tokio::io::sink()).await?;
    Err(io::Error::other("the client does not use TLS"))
}

/// The receiving half of a connection.
struct Inbox<'a> {
    socket: OwnedReadHalf,
    /// With TLS, where bytes arrive before they are opened.
    sealed: Option<Vec<u8>>,
    decoder: Decoder,
    charge: Charge,
    visitor: Visitor,
    outbox: &'a Outbox,
}

impl Inbox<'_> {
    async fn read(mut self) -> io::Result<()> {
        let introduction = async {
            while self.visitor.pass.grant().is_err() {
                if self.decoder.capacity() > STRANGERS_BUFFER {
                    return Err(io::Error::other("a client without a token sent a long message"));
                }
                self.read_once().await?;
            }
            Ok(())
        };
        timeout(STRANGERS_STAY, introduction).await??;
        self.outbox.charge_to(self.visitor.pass.budget.clone());
        loop {
            self.read_once().await?;
        }
    }

    async fn read_once(&mut self) -> io::Result<()> {
        // This is what grows or shrinks the buffer.
        self.decoder.space();
        if !self.charge.set(&self.visitor.pass.budget, CONNECTION_BYTES + self.decoder.capacity()) {
            return Err(no_room());
        }
        let count = self.socket.read(self.sealed.as_deref_mut().unwrap_or(self.decoder.space())).await?;
        match &self.sealed {
            _ if count == 0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            Some(sealed) => self.outbox.open(&sealed[..count], &mut self.decoder)?,
            None => self.decoder.filled(count),
        }
        for count in 1.. {
            let Some(frame) = self.decoder.frame().map_err(io::Error::other)? else { break };
            self.visitor.handle(frame, self.decoder.version().expect("a frame has come"));
            if count % REQUESTS_IN_A_ROUND == 0 {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }
}

fn no_room() -> io::Error {
    io::Error::other("its tenant has used up its share of memory")
}
