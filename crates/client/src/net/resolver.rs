//! The addresses that a server's name has.
//!
//! The system's resolver can take any time, and can't be interrupted. So it is asked on a thread of its own, and if it is
//! slow or fails, the addresses that it gave last are used.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::task::Poll;
use std::time::{Duration, Instant};

use super::{SLICE, background};
use crate::fill_standard_streams;

/// An answer is used for this long before the resolver is asked again.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// How long to wait for a new answer where there is an old one.
const PROMPT: Duration = Duration::from_millis(100);
/// No thread gets to its work while a library's constructor is running, and that may be our caller.
const LONGEST_START: Duration = Duration::from_millis(200);

type Found = io::Result<Vec<SocketAddr>>;

/// What is known of one name.
#[derive(Default)]
pub struct Resolver {
    last: Option<(Vec<SocketAddr>, Instant)>,
    query: Option<Query>,
}

struct Query {
    answer: mpsc::Receiver<Found>,
    is_taken: Arc<AtomicBool>,
    asked: Instant,
}

impl Resolver {
    /// The addresses of `host:port`. It waits a moment for them.
    pub fn poll(&mut self, name: &str) -> Poll<Found> {
        self.poll_with(name, resolve)
    }

    fn poll_with(&mut self, name: &str, resolve: fn(&str) -> Found) -> Poll<Found> {
        if let Ok(address) = name.parse() {
            return Poll::Ready(Ok(vec![address]));
        }
        if let Some((addresses, _)) = self.last.as_ref().filter(|(_, asked)| asked.elapsed() < FRESH_FOR) {
            return Poll::Ready(Ok(addresses.clone()));
        }
        let query = self.query.take().unwrap_or_else(|| Query::start(name, resolve));
        let is_late = self.last.is_some() && query.asked.elapsed() > PROMPT;
        let found = match query.answer.recv_timeout(if is_late { Duration::ZERO } else { SLICE }) {
            Ok(found) => found,
            Err(mpsc::RecvTimeoutError::Disconnected) => resolve(name),
            Err(_) if query.asked.elapsed() > LONGEST_START && !query.is_taken.swap(true, Relaxed) => {
                resolve(name)
            }
            Err(_) => {
                self.query = Some(query);
                let last = self.last.clone().filter(|_| is_late);
                return last.map_or(Poll::Pending, |(addresses, _)| Poll::Ready(Ok(addresses)));
            }
        };
        let found = found.or_else(|error| self.last.take().map(|(addresses, _)| addresses).ok_or(error));
        Poll::Ready(found.inspect(|addresses| self.last = Some((addresses.clone(), query.asked))))
    }

    /// For how long the resolver has owed an answer.
    pub fn delay(&self) -> Duration {
        self.query.as_ref().map_or(Duration::ZERO, |query| query.asked.elapsed())
    }
}

impl Query {
    fn start(name: &str, resolve: fn(&str) -> Found) -> Self {
        fill_standard_streams();
        let ((sender, answer), is_taken) = (mpsc::channel(), Arc::<AtomicBool>::default());
        let (name, flag) = (name.to_owned(), is_taken.clone());
        // Without a thread the channel closes, and the caller does the work.
        _ = background::spawn(move || flag.swap(true, Relaxed) || sender.send(resolve(&name)).is_ok());
        Self { answer, is_taken, asked: Instant::now() }
    }
}

fn resolve(name: &str) -> Found {
    let (host, port) = name.rsplit_once(':').ok_or(io::ErrorKind::InvalidInput)?;
    let port: u16 = port.parse().map_err(io::Error::other)?;
    // An IPv6 address comes here if it names its interface.
    let mut addresses = Vec::from_iter((host.trim_matches(['[', ']']), port).to_socket_addrs()?);
    addresses.dedup();
    let first = *addresses.first().ok_or_else(|| io::Error::other("the name has no address"))?;
    // Processes should not all start with one server. But the resolver knows which kind of address works here.
    let alike = addresses.iter().take_while(|it| it.is_ipv4() == first.is_ipv4()).count();
    addresses[..alike].rotate_left(getrandom::u32().unwrap_or_default() as usize % alike);
    Ok(addresses)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finish(resolver: &mut Resolver, resolve: fn(&str) -> Found) -> Option<u16> {
        resolver.last.iter_mut().for_each(|(_, asked)| *asked -= FRESH_FOR);
        loop {
            if let Poll::Ready(found) = resolver.poll_with("db.test:1", resolve) {
                return Some(found.ok()?[0].port());
            }
        }
    }

    #[test]
    fn the_last_addresses_are_used_while_the_resolver_fails_or_hangs() {
        let hang = |_: &str| loop {
            std::thread::park();
        };
        let mut resolver = Resolver::default();
        assert_eq!(finish(&mut resolver, |_| Err(io::ErrorKind::NotFound.into())), None);
        assert_eq!(finish(&mut resolver, |_| Ok(vec![([127, 0, 0, 1], 1).into()])), Some(1));
        assert_eq!(finish(&mut resolver, |_| Err(io::ErrorKind::NotFound.into())), Some(1));
        assert_eq!(finish(&mut resolver, hang), Some(1));
    }
}
