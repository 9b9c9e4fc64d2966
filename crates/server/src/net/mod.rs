//! Sockets. The task that reads a request also carries it out, unless that needs I/O.

mod outbox;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pagefold_protocol::frame::{self, Decoder};
use rustix::net::sockopt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedReadHalf;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;

use self::outbox::Outbox;
use crate::node::{Node, Visitor};

/// Every client of a failed server arrives at once.
const BACKLOG: u32 = 4096;
/// When the kernel starts to ask whether a silent client's machine is still there.
const KEEPALIVE: Duration = Duration::from_secs(60);

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Serves clients until it is cancelled, which closes their connections.
pub async fn accept(listener: TcpListener, node: Arc<Node>) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((socket, client)) => {
                let node = node.clone();
                connections.spawn(async move {
                    if let Err(error) = serve(socket, node).await {
                        tracing::debug!(%client, %error, "closed a connection");
                    }
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; is the limit on open files too low?");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn serve(mut socket: TcpStream, node: Arc<Node>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE)?;
    socket.write_all(&frame::GREETING).await?;
    let (reader, writer) = socket.into_split();
    let outbox = Arc::new(Outbox::new(writer));
    let result = tokio::select! {
        biased;
        result = read(reader, Visitor::new(node, outbox.clone())) => result,
        error = outbox.flush() => Err(error),
    };
    outbox.close();
    result
}

async fn read(mut socket: OwnedReadHalf, mut visitor: Visitor) -> io::Result<()> {
    let mut decoder = Decoder::default();
    loop {
        match socket.read(decoder.space()).await? {
            0 => return Ok(()),
            count => decoder.filled(count),
        }
        while let Some(frame) = decoder.frame().map_err(io::Error::other)? {
            visitor.handle(frame.id, frame.message);
        }
    }
}
