//! A server or a cluster that a benchmark starts for itself, in processes of its own.

use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use pagefold_bench::{Process, Relay};
use rustix::process::{Pid, Signal, kill_process};

use pagefold_terminal::daemon;

/// What to start.
pub enum Layout {
    Server,
    Cluster { servers: u16, groups: u16, packs: Option<String> },
}

/// It stops when this is dropped.
pub struct Rig {
    pub url: String,
    child: Child,
    data: PathBuf,
    relay: Option<Relay>,
}

impl Rig {
    /// `command` is a `pagefold` without arguments.
    pub fn start(
        mut command: Command,
        layout: Layout,
        data: &Path,
        round_trip: Option<Duration>,
    ) -> anyhow::Result<Self> {
        let relay = round_trip.map(Relay::new).transpose()?;
        let mut offset = 0;
        match (layout, &relay) {
            (Layout::Server, None) => _ = command.args(["serve", "--listen=127.0.0.1:0"]),
            (Layout::Server, Some(relay)) => {
                let listen = TcpListener::bind(loopback(0))?.local_addr()?;
                let advertise = relay.forward(loopback(0), listen)?;
                command.arg("serve").args([format!("--listen={listen}"), format!("--advertise={advertise}")]);
            }
            (Layout::Cluster { servers, groups, packs }, relay) => {
                // The relay listens above the ports that the cluster uses itself.
                offset = if relay.is_some() { servers + 10 * groups + 50 } else { 0 };
                command.args(["cluster", "up", "--port=0"]).args([
                    format!("--servers={servers}"),
                    format!("--groups={groups}"),
                    format!("--advertise-offset={offset}"),
                ]);
                command.args(packs.map(|packs| format!("--packs={packs}")));
            }
        }
        command.env(daemon::STOP_WITH_PARENT, std::process::id().to_string());
        if std::env::var_os("PAGEFOLD_LOG").is_none() {
            command.env("PAGEFOLD_LOG", "warn");
        }
        let mut child = command.arg("--data").arg(data).stdout(Stdio::piped()).spawn()?;
        let mut lines =
            BufReader::new(child.stdout.take().expect("it was piped")).lines().map_while(Result::ok);
        let url = lines.find_map(|line| line.strip_prefix("PAGEFOLD_URL=").map(String::from));
        std::thread::spawn(move || lines.count());
        let rig = Self { url: url.unwrap_or_default(), child, data: data.into(), relay };
        ensure!(!rig.url.is_empty(), "the servers did not start; the lines above say why");
        if let Some(relay) = rig.relay.as_ref().filter(|_| offset > 0) {
            for address in rig.url.rsplit("://").next().unwrap_or_default().split(',') {
                let advertised: SocketAddr = address.parse()?;
                let forwarded = relay.forward(advertised, loopback(advertised.port() - offset));
                forwarded.with_context(|| format!("the relay cannot listen on {advertised}"))?;
            }
        }
        Ok(rig)
    }

    /// The nodes, as they are now.
    pub fn processes(&self) -> anyhow::Result<Vec<Process>> {
        match std::fs::read(self.data.join("nodes.json")) {
            Ok(nodes) => Ok(serde_json::from_slice(&nodes)?),
            Err(_) => Ok(vec![Process { role: "server".into(), pid: Some(self.child.id()), forks: false }]),
        }
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        // Both fail only if it has ended already.
        let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        let _ = self.child.wait();
    }
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}
