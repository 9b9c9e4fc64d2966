//! Looking up hosts' names, so that a slow or failing resolver stops nothing.
//!
//! Only a name's first use waits. Later ones get the addresses that it had last, while it is looked up again.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

/// A name is looked up at most this often.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// An address that is silent for this long is joined by the next, as RFC 8305 advises.
const HEAD_START: Duration = Duration::from_millis(250);

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Default)]
struct Name(watch::Sender<Known>);

#[derive(Default)]
struct Known {
    addresses: Vec<IpAddr>,
    failure: String,
    is_asking: bool,
    answered: Option<Instant>,
}

impl Name {
    fn of(host: &str) -> Self {
        NAMES.lock().unwrap_or_else(PoisonError::into_inner).entry(host.into()).or_default().clone()
    }

    async fn addresses(
        &self,
        look_up: impl FnOnce() -> io::Result<Vec<IpAddr>> + Send + 'static,
    ) -> Result<Vec<IpAddr>, String> {
        let name = self.clone();
        let look_up = || {
            catch_unwind(AssertUnwindSafe(look_up))
                .unwrap_or_else(|_| Err(io::Error::other("the lookup met a bug")))
        };
        self.0.send_modify(|known| {
            if !known.is_asking && known.answered.is_none_or(|at| at.elapsed() > FRESH_FOR) {
                // A thread outlives a caller that gives up, and unlike a runtime's it holds up no exit.
                known.is_asking = std::thread::Builder::new().spawn(move || name.learn(look_up())).is_ok();
            }
        });
        _ = self.0.subscribe().wait_for(|known| !known.addresses.is_empty() || !known.is_asking).await;
        let known = self.0.borrow();
        if known.addresses.is_empty() { Err(known.failure.clone()) } else { Ok(known.addresses.clone()) }
    }

    fn learn(&self, answer: io::Result<Vec<IpAddr>>) {
        self.0.send_modify(|known| {
            (known.is_asking, known.answered) = (false, Some(Instant::now()));
            match answer {
                Ok(addresses) => known.addresses = addresses,
                Err(error) => known.failure = error.to_string(),
            }
        });
    }
}

/// The addresses of a name, or the one that is given. They are sorted, with IPv4 first, and there is at least one.
pub async fn addresses(host: &str) -> io::Result<Vec<IpAddr>> {
    if let Ok(address) = host.trim_matches(['[', ']']).parse() {
        return Ok(vec![address]);
    }
    let asked = (host.to_owned(), 0);
    let look_up = move || {
        let mut found: Vec<_> = asked.to_socket_addrs()?.map(|address| address.ip()).collect();
        found.sort_unstable();
        found.dedup();
        Ok(found)
    };
    Name::of(host)
        .addresses(look_up)
        .await
        .map_err(|why| io::Error::other(format!("cannot look up {host}: {why}")))
}

/// Gives a name an address from an earlier run, for as long as the resolver gives none.
pub fn assume(host: &str, address: IpAddr) {
    Name::of(host).0.send_modify(|known| {
        if known.addresses.is_empty() {
            known.addresses.push(address);
        }
    });
}

/// Connects to `HOST:PORT`, at the first of its addresses that accepts.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    connect_from(address, 0).await
}

/// The same, beginning so many places further round its addresses.
pub(crate) async fn connect_from(address: &str, first: usize) -> io::Result<TcpStream> {
    if let Ok(address) = address.parse::<SocketAddr>() {
        return TcpStream::connect(address).await;
    }
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?)));
    let (host, port) = parts.ok_or_else(|| io::Error::other(format!("{address} is not HOST:PORT")))?;
    let addresses = addresses(host).await?;
    let (mut untried, mut attempts) = (first..first + addresses.len(), FuturesUnordered::new());
    loop {
        attempts.extend(untried.next().map(|at| TcpStream::connect((addresses[at % addresses.len()], port))));
        match timeout(HEAD_START, attempts.next()).await {
            Ok(Some(outcome)) if outcome.is_ok() || attempts.is_empty() && untried.is_empty() => {
                return outcome;
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_name_keeps_its_addresses_while_the_resolver_hangs_or_fails_and_then_follows_it() {
        let (name, [old, new]) = (Name::default(), [1, 2].map(|last| vec![IpAddr::from([127, 0, 0, last])]));
        assert_eq!(name.addresses(|| Err(io::Error::other("unknown"))).await, Err("unknown".into()));
        name.learn(Ok(old.clone()));
        for (answer, after) in [(Err(io::Error::other("down")), &old), (Ok(new.clone()), &new)] {
            name.0.send_modify(|known| known.answered = None);
            let (resolver, answers) = mpsc::channel();
            assert_eq!(name.addresses(move || answers.recv().unwrap()).await.as_ref(), Ok(&old));
            resolver.send(answer).unwrap();
            assert_eq!(name.0.subscribe().wait_for(|it| !it.is_asking).await.unwrap().addresses, *after);
        }
    }

    #[tokio::test]
    async fn a_lookup_that_panics_fails() {
        let name = Name::default();
        let answer = tokio::time::timeout(Duration::from_secs(60), name.addresses(|| panic!("a bug"))).await;
        assert_eq!(answer.expect("it waits for ever"), Err("the lookup met a bug".into()));
    }
}
