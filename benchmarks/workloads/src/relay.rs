//! A TCP relay that gives loopback the round trip of a real network.
//!
//! Between clients and servers the whole delay is put on the way back, which takes one timer for each exchange in
//! place of two. Replicas may answer on another connection than they were asked on, as etcd's do, so a relay for
//! every link puts half in each direction. The timers are the kernel's, because tokio's own tick only once a
//! millisecond.
//!
//! An exchange would wake a sleeping relay four times, and on a virtual machine the time that this takes varies
//! with the load. So a relay for every link, which has cores of its own, polls for as long as it is in use.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::unix::pipe;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::task::yield_now;

const THREADS: usize = 4;
/// Where an intercepting relay's own connections come from, so that the firewall can leave them alone.
const OWN_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 256;
const BACKLOG: u32 = 4096;
const PROBES: usize = 101;
/// How long before a delivery, and after it, a relay with cores of its own stays awake.
const POLLING: Duration = Duration::from_millis(3);

/// Forwards connections until it is dropped.
pub struct Relay {
    threads: Arc<[Handle]>,
    delay: Delay,
    /// Each thread ends when its sender is dropped.
    _running: Vec<oneshot::Sender<()>>,
}

#[derive(Clone, Copy)]
struct Delay {
    total: Duration,
    is_split: bool,
    polling: Duration,
}

impl Relay {
    /// A relay through which a client's exchange with a server takes `round_trip`, the relay's own time included.
    pub fn new(round_trip: Duration) -> io::Result<Self> {
        Self::start(&[None; THREADS], Delay { total: round_trip, is_split: false, polling: Duration::ZERO })
    }

    /// The same for any exchange, with a thread on each core that this process may use, which it keeps busy.
    pub fn for_every_link(round_trip: Duration) -> io::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).map(Some).collect();
        Self::start(&cores, Delay { total: round_trip, is_split: true, polling: POLLING })
    }

    fn start(cores: &[Option<usize>], wanted: Delay) -> io::Result<Self> {
        let (threads, _running): (Vec<_>, _) =
            cores.iter().copied().map(start_thread).collect::<io::Result<_>>()?;
        let delay = Delay { total: wanted.total.min(Duration::from_millis(1)), ..wanted };
        let mut relay = Self { threads: threads.into(), delay, _running };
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
        let _runtime = self.threads[0].enter();
        let socket = if listen.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(listen)?;
        let listener = socket.listen(BACKLOG)?;
        let address = listener.local_addr()?;
        self.threads[0].spawn(accept(listener, target, self.delay, self.threads.clone()));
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

/// Each has a runtime of its own, so that none waits for another to notice its sockets.
fn start_thread(core: Option<usize>) -> io::Result<(Handle, oneshot::Sender<()>)> {
    let runtime = Builder::new_current_thread().enable_io().build()?;
    let (handle, (running, stopped)) = (runtime.handle().clone(), oneshot::channel());
    std::thread::Builder::new().spawn(move || {
        if let Some(core) = core {
            let mut only = CpuSet::new();
            only.set(core);
            // If that is refused, it only keeps worse time.
            let _ = sched_setaffinity(None, &only);
        }
        runtime.block_on(stopped)
    })?;
    Ok((handle, running))
}

async fn accept(
    listener: TcpListener,
    target: Option<SocketAddr>,
    delay: Delay,
    threads: Arc<[Handle]>,
) -> io::Result<()> {
    for thread in threads.iter().cycle() {
        let (client, _) = listener.accept().await?;
        thread.spawn(carry(client.into_std()?, target, delay));
    }
    Ok(())
}

/// An error on either side ends both, as it would without a relay.
async fn carry(client: std::net::TcpStream, target: Option<SocketAddr>, delay: Delay) -> io::Result<()> {
    let mut client = TcpStream::from_std(client)?;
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
    tokio::try_join!(
        pass(from_client, to_server, out, delay.polling),
        pass(from_server, to_client, delay.total - out, delay.polling)
    )
    .map(drop)
}

/// Carries one direction until it is closed.
async fn pass(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    delay: Duration,
    polling: Duration,
) -> io::Result<()> {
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
        // While a task yields, its thread polls the sockets and does not sleep.
        while let Some((due, chunk)) = in_flight.recv().await {
            timer.wait_until(due - polling).await?;
            while Instant::now() < due {
                yield_now().await;
            }
            to.write_all(&chunk).await?;
            while in_flight.is_empty() && Instant::now() < due + polling {
                yield_now().await;
            }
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
