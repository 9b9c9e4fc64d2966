//! HTTP, or HTTPS.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use pagefold_access::tls::Identity;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::visitors::{Visitor, Visitors};

const LONGEST_HANDSHAKE: Duration = Duration::from_secs(10);

/// Serves HTTPS if there is a certificate. After `stop` it takes no more requests, and returns once it has answered all.
pub async fn serve(
    tcp: Visitors,
    identity: Option<watch::Receiver<Identity>>,
    routes: Router,
    stop: impl Future<Output = ()> + Send + 'static,
) -> io::Result<()> {
    match identity {
        Some(identity) => {
            let listener = TlsListener { tcp, identity, handshakes: JoinSet::new() };
            axum::serve(listener, routes).with_graceful_shutdown(stop).await
        }
        None => axum::serve(tcp, routes).with_graceful_shutdown(stop).await,
    }
}

/// Shakes hands side by side, so that a slow visitor holds up nobody.
struct TlsListener {
    tcp: Visitors,
    identity: watch::Receiver<Identity>,
    handshakes: JoinSet<Option<(TlsStream<Visitor>, SocketAddr)>>,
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
