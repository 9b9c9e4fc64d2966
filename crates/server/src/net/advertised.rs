//! Telling from the address that clients are given whether a proxy may stand between them and this server.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

/// A server that has just started may be reached before its name has followed it.
const RESOLVE_EVERY: Duration = Duration::from_secs(60);

/// The address that clients are given.
pub struct Advertised {
    address: String,
    /// What it last resolved to. Empty, if it never has.
    hosts: Mutex<Vec<IpAddr>>,
}

impl Advertised {
    pub fn new(address: &str) -> Arc<Self> {
        Arc::new(Self { address: address.into(), hosts: Mutex::default() })
    }

    /// Follows changes of a name, until it is cancelled.
    pub async fn keep_resolving(self: Arc<Self>) {
        loop {
            self.resolve().await;
            sleep(RESOLVE_EVERY).await;
        }
    }

    /// If this fails, the last answer will do.
    async fn resolve(&self) {
        let (address, (answer, answered)) = (self.address.clone(), oneshot::channel());
        // A runtime waits for its own threads as it stops, and a name server can be silent for long.
        _ = thread::Builder::new()
            .name("resolve".into())
            .spawn(move || answer.send(address.to_socket_addrs()));
        if let Ok(Ok(found)) = answered.await {
            *self.hosts.lock() = found.map(|address| address.ip().to_canonical()).collect();
        }
    }

    /// Whether a connection that has come in at `own` was made to another address.
    pub fn is_relayed(&self, own: SocketAddr) -> bool {
        let (hosts, own_host) = (self.hosts.lock(), own.ip().to_canonical());
        // Many machines take their own name for a loopback address, which is not what others take it for.
        let is_for_this_machine_only = |host: &IpAddr| {
            host.is_loopback() && !own_host.is_loopback() && self.address.parse::<SocketAddr>().is_err()
        };
        let may_be_own =
            |host: &IpAddr| *host == own_host || host.is_unspecified() || is_for_this_machine_only(host);
        let is_other_host = !hosts.is_empty() && !hosts.iter().any(may_be_own);
        is_other_host || !self.address.ends_with(&format!(":{}", own.port()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_connection_is_relayed_only_if_it_comes_in_at_another_address_than_is_advertised() {
        for own in ["10.0.0.1:7433", "[::ffff:10.0.0.1]:7433"].map(|it| it.parse().unwrap()) {
            for (address, is_relayed) in [
                ("10.0.0.1:7433", false),
                ("0.0.0.0:7433", false),
                ("[::]:7433", false),
                ("10.0.0.2:7433", true),
                ("127.0.0.1:7433", true),
                ("10.0.0.1:17433", true),
            ] {
                let advertised = Advertised::new(address);
                advertised.resolve().await;
                assert_eq!(advertised.is_relayed(own), is_relayed, "{address}");
            }
        }
    }

    #[test]
    fn a_name_is_resolved_on_no_thread_that_a_stopping_server_waits_for() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let (started, threads) = std::sync::mpsc::channel();
        runtime.on_thread_start(move || started.send(()).unwrap());
        // It takes the resolver to tell that this is 127.0.0.2.
        let advertised = Advertised::new("127.2:7433");
        runtime.build().unwrap().block_on(advertised.resolve());
        assert!(advertised.is_relayed("127.0.0.1:7433".parse().unwrap()));
        assert_eq!(threads.try_iter().count(), 0);
    }

    #[test]
    fn a_name_shows_a_proxy_by_its_port_or_by_the_hosts_that_it_stands_for() {
        let is_relayed = |port: u16, hosts: &[&str]| {
            let hosts = Mutex::new(hosts.iter().map(|host| host.parse().unwrap()).collect());
            Advertised { address: format!("db1.example.com:{port}"), hosts }
                .is_relayed("10.0.0.1:7433".parse().unwrap())
        };
        assert!(!is_relayed(7433, &[]) && is_relayed(17433, &[]));
        assert!(!is_relayed(7433, &["fd00::1", "10.0.0.1"]) && !is_relayed(7433, &["127.0.1.1"]));
        assert!(is_relayed(7433, &["10.0.0.2"]));
    }
}
