//! Sockets. The task that reads a request also carries it out, unless that needs I/O.

mod lanes;
mod liveness;
mod outbox;
mod strangers;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pagefold_access::tls;
use pagefold_protocol::ProtocolVersion;
use pagefold_protocol::frame::{self, Decoder};
use rustix::net::sockopt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

pub use self::lanes::{LaneThreads, Lanes};
pub use self::liveness::answer_probes;
use self::outbox::Outbox;
use self::strangers::{Stranger, Strangers};
use crate::budget::Charge;
use crate::groups::WATCHING;
use crate::node::{Node, Visitor};
use crate::overload::Door;
use crate::pass::Security;
use crate::reply::Peer;
use crate::tenant::{Tenant, Tenants};
use crate::throttle::measure;

/// Every client of a failed server arrives at once.
const BACKLOG: u32 = 4096;
/// When the kernel starts to ask whether a silent client's machine is still there.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// How long a connection may go without a good token, where one is needed.
const STRANGERS_STAY: Duration = Duration::from_secs(10);
/// How much is read from a client that should have used TLS.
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
    let strangers = Strangers::new();
    loop {
        let (node, security) = (node.clone(), security.clone());
        let accepted = listener.accept().await.and_then(|(socket, client)| {
            let socket = socket.into_std()?;
            let is_guarded = security.identity.is_some() || security.keyring.is_some();
            let stranger = is_guarded.then(|| strangers.admit(client.ip()));
            lanes.spawn(move |lane, door| {
                let socket = TcpStream::from_std(socket);
                async move {
                    if let Err(error) =
                        async { serve(socket?, stranger, node, (lane, door), security).await }.await
                    {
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
    mut stranger: Option<Stranger>,
    node: Arc<Node>,
    (lane, door): (usize, Arc<Door>),
    security: Security,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE)?;
    let mut session = None;
    if let Some(identity) = &security.identity {
        as_stranger(&mut stranger, insist_on_tls(&mut socket, &node)).await?;
        session = Some(identity.borrow().accept()?);
    }
    // Or the greeting, which tells a client of another version what is wrong, could be lost with the connection.
    socket.writable().await?;
    let (socket, writer) = socket.into_split();
    let sealed = session.is_some().then(|| vec![0; 16 << 10]);
    let outbox = Arc::new(Outbox::new(writer, session, Tenants::stranger_budget()));
    outbox.send(frame::MAGIC.into());
    let visitor = Visitor::new(node.clone(), outbox.clone(), door, &security);
    let charge = visitor.pass.budget.charge(CONNECTION_BYTES).ok_or_else(no_room)?;
    let tenant = visitor.pass.tenant.clone();
    let inbox =
        Inbox { socket, sealed, decoder: Decoder::default(), charge, visitor, outbox: &outbox, lane, tenant };
    let result = tokio::select! {
        biased;
        // First, or a client that never stops sending would use up each of this task's turns.
        error = outbox.flush() => Err(error),
        result = inbox.read(stranger, &node) => result,
    };
    outbox.close();
    result
}

/// Does `work`, unless that takes longer than a stranger may stay, or its place is needed.
async fn as_stranger(
    stranger: &mut Option<Stranger>,
    work: impl Future<Output = io::Result<()>>,
) -> io::Result<()> {
    let Some(stranger) = stranger else { return work.await };
    tokio::select! {
        biased;
        result = timeout(STRANGERS_STAY, work) => result?,
        () = stranger.evicted() => Err(io::Error::other("too many connections have yet to show a token")),
    }
}

async fn insist_on_tls(socket: &mut TcpStream, node: &Node) -> io::Result<()> {
    let mut first = [0];
    socket.peek(&mut first).await?;
    if first == [tls::FIRST_BYTE] {
        return Ok(());
    }
    look_for_watcher(first, node);
    socket.write_all(&frame::WANTS_TLS).await?;
    // Closing with bytes unread would reset the connection, and the client might never see why.
    tokio::io::copy(&mut socket.take(STRANGERS_BUFFER as u64), &mut tokio::io::sink()).await?;
    Err(io::Error::other("the client does not use TLS"))
}

/// Looks at the first byte of a connection.
fn look_for_watcher(first: [u8; 1], node: &Node) {
    if first == [WATCHING] {
        node.groups.note_watcher();
    }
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
    lane: usize,
    /// Whose time it uses. It follows the visitor's pass.
    tenant: Arc<Tenant>,
}

impl Inbox<'_> {
    async fn read(mut self, mut stranger: Option<Stranger>, node: &Node) -> io::Result<()> {
        let introduction = async {
            if self.sealed.is_none() {
                let mut first = [0];
                self.socket.peek(&mut first).await?;
                look_for_watcher(first, node);
            }
            while self.visitor.pass.is_stranger() {
                if !self.handle_one().await? {
                    self.receive().await?;
                }
            }
            Ok(())
        };
        as_stranger(&mut stranger, introduction).await?;
        drop(stranger);
        self.tenant = self.visitor.pass.tenant.clone();
        self.outbox.charge_to(self.visitor.pass.budget.clone());
        loop {
            for count in 1.. {
                if !self.handle_one().await? {
                    if count == 1 {
                        self.visitor.note_progress();
                    }
                    break;
                }
                if count % REQUESTS_IN_A_ROUND == 0 {
                    tokio::task::yield_now().await;
                }
            }
            self.receive().await?;
        }
    }

    /// Waits for more bytes.
    async fn receive(&mut self) -> io::Result<()> {
        // This is what grows or shrinks the buffer.
        self.decoder.space();
        if !self.charge.set(&self.visitor.pass.budget, CONNECTION_BYTES + self.decoder.capacity()) {
            return Err(no_room());
        }
        let count = self.socket.read(self.sealed.as_deref_mut().unwrap_or(self.decoder.space())).await?;
        match &self.sealed {
            _ if count == 0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            Some(sealed) => {
                let slice = self.tenant.slice(self.lane).await;
                let opened = self.outbox.open(&sealed[..count], &mut self.decoder);
                slice.end().await;
                opened?;
            }
            None => self.decoder.filled(count),
        }
        Ok(())
    }

    /// Carries out the next request in its tenant's time, and says whether there was one.
    async fn handle_one(&mut self) -> io::Result<bool> {
        let slice = self.tenant.slice(self.lane).await;
        let known = self.decoder.version();
        // This is counted before the request is passed on, since another thread may answer that at once.
        let frame = measure(self.tenant.throttle.as_deref(), || self.decoder.frame());
        let version = self.decoder.version();
        // A client of version 2 is sent no frame that it has not asked for.
        if known.is_none() && version > Some(ProtocolVersion::V2) {
            self.outbox.send(frame::GREETING[frame::MAGIC.len()..].into());
        }
        let handled = frame
            .map(|frame| frame.map(|frame| self.visitor.handle(frame, version.expect("a frame has come"))));
        slice.end().await;
        Ok(handled.map_err(io::Error::other)?.is_some())
    }
}

fn no_room() -> io::Error {
    io::Error::other("its tenant has used up its share of memory")
}
