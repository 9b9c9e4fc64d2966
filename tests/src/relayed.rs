//! A cluster whose databases have relays, and the means to see that clients go through them.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use crate::Pagefold;

/// How far a server's metrics are from its own port. The cluster uses the ports below.
const METRICS: u16 = 49;

impl Pagefold {
    /// Starts four servers with their packs in a folder. Each database that is in use gets two relays.
    pub fn with_relays(more: &[&str]) -> Self {
        let variables = [("PAGEFOLD_RELAYS", "2".into()), ("PAGEFOLD_METRICS", format!("+{METRICS}"))];
        Self::cluster_with_variables(&variables, &[&["--servers=4", "--packs=packs"], more].concat())
    }

    /// Each server's address, with its count of the `snapshots` or `commits` that it has relayed. None may be paused.
    pub fn relayed(&self, what: &str) -> Vec<(String, u64)> {
        let prefix = format!("pagefold_relayed_{what}_total ");
        let count = |address: &str| {
            let port: u16 = address.rsplit(':').next()?.parse().ok()?;
            let (mut socket, mut metrics) =
                (TcpStream::connect(("127.0.0.1", port + METRICS)).ok()?, String::new());
            socket
                .write_all(b"GET /metrics HTTP/1.0\r\n\r\n")
                .and_then(|()| socket.read_to_string(&mut metrics))
                .ok()?;
            metrics.lines().find_map(|line| line.strip_prefix(&prefix))?.parse().ok()
        };
        let servers = self.nodes().into_iter().filter(|node| node["role"] == "server");
        let addresses = servers.map(|node| node["address"].as_str().unwrap().to_owned());
        addresses
            .map(|address| (count(&address).unwrap_or(0), address))
            .map(|(count, it)| (it, count))
            .collect()
    }

    /// Repeats `work` until some server has relayed more of those meanwhile, and returns that one's address.
    #[track_caller]
    pub fn until_relayed(&self, what: &str, mut work: impl FnMut()) -> String {
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            let before = self.relayed(what);
            work();
            if let Some(((relay, _), _)) =
                self.relayed(what).into_iter().zip(before).find(|(new, old)| new.1 > old.1)
            {
                return relay;
            }
            assert!(Instant::now() < deadline, "no {what} went through a relay");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}
