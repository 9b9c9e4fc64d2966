//! HTTPS.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use axum::serve::Listener;
use pagefold_access::tls::Identity;
use pagefold_server::{Visitor, Visitors};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

const LONGEST_HANDSHAKE: Duration = Duration::from_secs(10);

/// Shakes hands side by side, so that a slow visitor holds up nobody.
pub struct TlsListener {
    tcp: Visitors,
    identity: watch::Receiver<Identity>,
    handshakes: JoinSet<Option<(TlsStream<Visitor>, SocketAddr)>>,
}

impl TlsListener {
    pub fn new(tcp: Visitors, identity: watch::Receiver<Identity>) -> Self {
        Self { tcp, identity, handshakes: JoinSet::new() }
    }
}

impl Listener for TlsListener {
    type Io = TlsStream<Visitor>;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Self::Io, SocketAddr) {
        loop {
            tokio::select! {
                (socket, address) = self.tcp.accept() => {
                    let handshake = TlsAcceptor::from(self.identity.borrow().config()).accept(socket);
                    let handshake = tokio::time::timeout(LONGEST_HANDSHAKE, handshake);
                    self.handshakes.spawn(async move { Some((handshake.await.ok()?.ok()?, address)) });
                }
                Some(shaken) = self.handshakes.join_next() => {
                    if let Ok(Some(connection)) = shaken {
                        return connection;
                    }
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.tcp.local_addr()
    }
}
