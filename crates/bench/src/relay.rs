//! A TCP relay that gives loopback the round trip of a real network.
//!
//! The whole delay is put on the way back. Neither end can tell that from half in each direction,
//! and it takes one timer for each exchange in place of two. The timers are the kernel's, because
//! tokio's own tick only once a millisecond.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;

const THREADS: usize = 4;
const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 256;
const BACKLOG: u32 = 4096;
const PROBES: usize = 101;

/// Forwards connections until it is dropped.
pub struct Relay {
    runtime: Runtime,
    delay: Duration,
}

impl Relay {
    /// A relay through which an exchange takes `round_trip`, the relay's own time included.
    pub fn new(round_trip: Duration) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(THREADS).enable_io().build()?;
        let mut relay = Self { runtime, delay: round_trip.min(Duration::from_millis(1)) };
        let overhead = relay.probe()?.saturating_sub(relay.delay);
        relay.delay = round_trip.saturating_sub(overhead);
        Ok(relay)
    }

    /// Passes connections to `listen` on to `target`, and returns the address that it listens on.
    pub fn forward(&self, listen: SocketAddr, target: SocketAddr) -> io::Result<SocketAddr> {
        let _runtime = self.runtime.enter();
        let socket = if listen.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(listen)?;
        let listener = socket.listen(BACKLOG)?;
        let address = listener.local_addr()?;
        self.runtime.spawn(accept(listener, target, self.delay));
        Ok(address)
    }

    /// The median time of an exchange through this relay with a server that answers at once.
    pub fn probe(&self) -> io::Result<Duration> {
        let any_port = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let echo = std::net::TcpListener::bind(any_port)?;
        let mut client = std::net::TcpStream::connect(self.forward(any_port, echo.local_addr()?)?)?;
        let (server, _) = echo.accept()?;
        std::thread::spawn(move || io::copy(&mut &server, &mut &server));
        let exchange = |_| {
            let sent = Instant::now();
            client.write_all(&[0])?;
            client.read_exact(&mut [0])?;
            Ok(sent.elapsed())
        };
        let mut times = (0..PROBES).map(exchange).collect::<io::Result<Vec<_>>>()?;
        times.sort();
        Ok(times[PROBES / 2])
    }
}

async fn accept(listener: TcpListener, target: SocketAddr, delay: Duration) -> io::Result<()> {
    loop {
        let (client, _) = listener.accept().await?;
        tokio::spawn(carry(client, target, delay));
    }
}

/// An error on either side ends both, as it would without a relay.
async fn carry(mut client: TcpStream, target: SocketAddr, delay: Duration) -> io::Result<()> {
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut from_client, mut to_client) = client.split();
    let (mut from_server, mut to_server) = server.split();
    let (queue, mut in_flight) = mpsc::channel(CHUNKS_IN_FLIGHT);
    let mut timer = Timer::new()?;

    let requests = async {
        tokio::io::copy(&mut from_client, &mut to_server).await?;
        to_server.shutdown().await
    };
    let hold_replies = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        loop {
            let length = from_server.read(&mut buffer).await?;
            if length == 0 || queue.send((Instant::now() + delay, buffer[..length].to_vec())).await.is_err() {
                return Ok(());
            }
        }
    };
    let release_replies = async {
        while let Some((due, chunk)) = in_flight.recv().await {
            timer.wait_until(due).await?;
            to_client.write_all(&chunk).await?;
        }
        to_client.shutdown().await
    };
    tokio::try_join!(requests, hold_replies, release_replies).map(drop)
}

/// A timerfd, which reads like a pipe that gets eight bytes when the time has come.
struct Timer(pipe::Receiver);

impl Timer {
    fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        pipe::Receiver::from_owned_fd_unchecked(timer).map(Self)
    }

    async fn wait_until(&mut self, due: Instant) -> io::Result<()> {
        let left = due.saturating_duration_since(Instant::now());
        if !left.is_zero() {
            let it_value = Timespec::try_from(left).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
            self.0.read_exact(&mut [0; 8]).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_arrives_in_order_and_then_the_end() -> io::Result<()> {
        let any_port = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let echo = std::net::TcpListener::bind(any_port)?;
        let relay = Relay::new(Duration::from_millis(2))?;
        let client = std::net::TcpStream::connect(relay.forward(any_port, echo.local_addr()?)?)?;
        let (server, _) = echo.accept()?;
        let sent: Vec<u8> = std::iter::repeat_with(|| fastrand::u8(..)).take(3 << 20).collect();
        let mut received = Vec::new();
        std::thread::scope(|scope| {
            scope.spawn(move || io::copy(&mut &server, &mut &server));
            scope.spawn(|| {
                (&client).write_all(&sent).and_then(|()| client.shutdown(std::net::Shutdown::Write))
            });
            (&client).read_to_end(&mut received)
        })?;
        assert!(received == sent);
        Ok(())
    }
}
