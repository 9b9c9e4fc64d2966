//! A server or a cluster that `bench` or `demo` starts for itself, in processes of its own.

use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use pagefold_bench::{Process, Relay};
use rustix::process::{Pid, Signal, kill_process};

/// How many ports a rig may use. Its relay uses as many again, just above them.
const PORTS: u16 = 200;

/// What to start.
#[derive(Clone, Copy)]
pub enum Layout {
    Server,
    Cluster { servers: usize, groups: usize },
}

/// It stops when this is dropped.
pub struct Rig {
    pub url: String,
    child: Child,
    data: PathBuf,
    _relay: Option<Relay>,
}

impl Rig {
    pub fn start(layout: Layout, data: &Path, round_trip: Option<Duration>) -> anyhow::Result<Self> {
        let relay = round_trip.map(Relay::new).transpose()?;
        let offset = if relay.is_some() { PORTS } else { 0 };
        let first = free_ports()?;
        let mut command = this_program()?;
        match layout {
            Layout::Server => command.args([
                "serve".into(),
                format!("--listen={}", loopback(first)),
                format!("--advertise={}", loopback(first + offset)),
            ]),
            Layout::Cluster { servers, groups } => command.args(["cluster", "up"]).args([
                format!("--port={first}"),
                format!("--servers={servers}"),
                format!("--groups={groups}"),
                format!("--advertise-offset={offset}"),
            ]),
        };
        if let Some(relay) = &relay {
            for port in first..first + PORTS {
                relay.forward(loopback(port + offset), loopback(port))?;
            }
        }
        if std::env::var_os("PAGEFOLD_LOG").is_none() {
            command.env("PAGEFOLD_LOG", "warn");
        }
        let mut child = command.arg("--data").arg(data).stdout(Stdio::piped()).spawn()?;
        let mut lines =
            BufReader::new(child.stdout.take().expect("it was piped")).lines().map_while(Result::ok);
        let url = lines.find_map(|line| line.strip_prefix("PAGEFOLD_URL=").map(String::from));
        std::thread::spawn(move || lines.count());
        let rig = Self { url: url.unwrap_or_default(), child, data: data.into(), _relay: relay };
        ensure!(!rig.url.is_empty(), "the servers did not start; the lines above say why");
        Ok(rig)
    }

    /// The nodes, as they are now.
    pub fn processes(&self) -> anyhow::Result<Vec<Process>> {
        match std::fs::read(self.data.join("nodes.json")) {
            Ok(nodes) => Ok(serde_json::from_slice(&nodes)?),
            Err(_) => Ok(vec![Process { role: "server".into(), pid: Some(self.child.id()) }]),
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

pub fn this_program() -> anyhow::Result<Command> {
    Ok(Command::new(std::env::current_exe().context("cannot find the pagefold program")?))
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

/// The first of a range of free ports, below those that the kernel gives to outgoing connections.
fn free_ports() -> anyhow::Result<u16> {
    let is_free =
        |&first: &u16| (first..first + 2 * PORTS).all(|port| TcpListener::bind(loopback(port)).is_ok());
    (0..100).map(|_| fastrand::u16(10_000..32_000)).find(is_free).context("cannot find a range of free ports")
}
