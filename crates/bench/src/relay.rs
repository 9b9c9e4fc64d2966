//! A TCP relay that gives loopback the round trip of a real network.
//!
//! Between clients and servers the whole delay is put on the way back, which takes one timer for each exchange in
//! place of two. Replicas may answer on another connection than they were asked on, as etcd's do, so a relay for
//! every link puts half in each direction. The timers are the kernel's, because tokio's own tick only once a
//! millisecond.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::unix::pipe;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;

const THREADS: usize = 4;
/// Where an intercepting relay's own connections come from, so that the firewall can leave them alone.
const OWN_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 256;
const BACKLOG: u32 = 4096;
const PROBES: usize = 101;

/// Forwards connections until it is dropped.
pub struct Relay {
    runtime: Runtime,
    delay: Delay,
}

#[derive(Clone, Copy)]
struct Delay {
    total: Duration,
    is_split: bool,
}

impl Relay {
    /// A relay through which a client's exchange with a server takes `round_trip`, the relay's own time included.
    pub fn new(round_trip: Duration) -> io::Result<Self> {
        Self::start(THREADS, Delay { total: round_trip, is_split: false })
    }

    /// The same for any exchange, with a thread for each core that this process may use.
    pub fn for_every_link(round_trip: Duration) -> io::Result<Self> {
        Self::start(std::thread::available_parallelism()?.get(), Delay { total: round_trip, is_split: true })
    }

    fn start(threads: usize, wanted: Delay) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(threads).enable_io().build()?;
        let mut relay =
            Self { runtime, delay: Delay { total: wanted.total.min(Duration::from_millis(1)), ..wanted } };
        let overhead = relay.probe()?.saturating_sub(relay.delay.total);
        relay.delay.total = wanted.total.saturating_sub(overhead);
        Ok(relay)
    }

    /// Passes connections to `listen` on to `target`, and returns the address that it listens on.
    pub fn forward(&self, listen: SocketAddr, target: SocketAddr) -> io::Result<SocketAddr> {
        self.listen(listen, Some(target))
    }

    /// Takes the connections that the firewall redirects to `listen`, and passes each on to where it was going, from
    /// 127.0.0.2.
    pub fn intercept(&self, listen: SocketAddr) -> io::Result<SocketAddr> {
        self.listen(listen, None)
    }

    fn listen(&self, listen: SocketAddr, target: Option<SocketAddr>) -> io::Result<SocketAddr> {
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

async fn accept(listener: TcpListener, target: Option<SocketAddr>, delay: Delay) -> io::Result<()> {
    loop {
        let (client, _) = listener.accept().await?;
        tokio::spawn(carry(client, target, delay));
    }
}

/// An error on either side ends both, as it would without a relay.
async fn carry(mut client: TcpStream, target: Option<SocketAddr>, delay: Delay) -> io::Result<()> {
    let mut server = match target {
        Some(target) => TcpStream::connect(target).await?,
        None => {
            let socket = TcpSocket::new_v4()?;
            socket.bind((OWN_ADDRESS, 0).into())?;
            socket.connect(rustix::net::sockopt::ip_original_dst(&client)?.into()).await?
        }
    };
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (from_client, to_client) = client.split();
    let (from_server, to_server) = server.split();
    let out = if delay.is_split { delay.total / 2 } else { Duration::ZERO };
    tokio::try_join!(pass(from_client, to_server, out), pass(from_server, to_client, delay.total - out))
        .map(drop)
}

/// Carries one direction until it is closed.
async fn pass(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, delay: Duration) -> io::Result<()> {
    if delay.is_zero() {
        tokio::io::copy(&mut from, &mut to).await?;
        return to.shutdown().await;
    }
    let (queue, mut in_flight) = mpsc::channel(CHUNKS_IN_FLIGHT);
    let mut timer = Timer::new()?;
    let hold = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        loop {
            let length = from.read(&mut buffer).await?;
            if length == 0 || queue.send((Instant::now() + delay, buffer[..length].to_vec())).await.is_err() {
                return Ok(());
            }
        }
    };
    let release = async {
        while let Some((due, chunk)) = in_flight.recv().await {
            timer.wait_until(due).await?;
            to.write_all(&chunk).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(hold, release).map(drop)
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
