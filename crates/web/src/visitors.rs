//! A listener for HTTP that idle strangers can't fill.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use axum::serve::Listener;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;

/// Well below the 1,024 descriptors that a process has by default.
const MOST_VISITORS: usize = 256;

/// Keeps a bounded number of connections. The one that has been idle longest makes way for a new one.
pub struct Visitors {
    tcp: TcpListener,
    most: usize,
    open: VecDeque<Weak<Mutex<Connection>>>,
}

/// One of the connections of [`Visitors`].
pub struct Visitor(Arc<Mutex<Connection>>);

struct Connection {
    socket: TcpStream,
    /// When it was made, or last sent anything of ours. What a stranger sends does not count.
    served: Instant,
}

impl Visitors {
    /// Takes over a listener.
    pub fn new(tcp: TcpListener) -> Self {
        Self::up_to(MOST_VISITORS, tcp)
    }

    /// The same, for a process that has descriptors for so many.
    pub fn up_to(most: usize, tcp: TcpListener) -> Self {
        Self { tcp, most, open: VecDeque::new() }
    }

    fn make_room(&mut self) {
        self.open.retain(|connection| connection.strong_count() > 0);
        if self.open.len() < self.most {
            return;
        }
        let served = |n: &usize| self.open[*n].upgrade().map(|connection| connection.lock().served);
        let idlest = (0..self.open.len()).min_by_key(served).and_then(|n| self.open.remove(n)?.upgrade());
        if let Some(connection) = idlest {
            // Whoever serves it then reads its end, and drops it.
            let _ = rustix::net::shutdown(&connection.lock().socket, rustix::net::Shutdown::Both);
        }
    }
}

impl Listener for Visitors {
    type Io = Visitor;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Visitor, SocketAddr) {
        let (socket, address) = Listener::accept(&mut self.tcp).await;
        self.make_room();
        let connection = Arc::new(Mutex::new(Connection { socket, served: Instant::now() }));
        self.open.push_back(Arc::downgrade(&connection));
        (Visitor(connection), address)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.tcp.local_addr()
    }
}

impl AsyncRead for Visitor {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Visitor {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut connection = self.0.lock();
        connection.served = Instant::now();
        Pin::new(&mut connection.socket).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn an_idle_stranger_makes_way_before_a_visitor_that_is_being_served() {
        let mut visitors = Visitors::new(TcpListener::bind("127.0.0.1:0").await.unwrap());
        let mut ends = Vec::new();
        for number in 0..=MOST_VISITORS {
            let theirs = TcpStream::connect(visitors.local_addr().unwrap()).await.unwrap();
            ends.push((theirs, visitors.accept().await.0));
            if number == 10 {
                ends[0].1.write_u8(1).await.unwrap();
            }
        }
        assert_eq!(ends[1].0.read(&mut [0]).await.unwrap(), 0);
        ends[0].1.write_u8(2).await.unwrap();
        assert_eq!(ends[0].0.read_u16().await.unwrap(), 0x0102);
    }
}
