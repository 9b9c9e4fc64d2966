//! A cluster under test, driven through the `pagefold` command and `nodes.json` alone.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;

use crate::record::Region;

/// How long a cluster may take to start, to stop, or to recover once all faults are lifted.
pub const TIMEOUT: Duration = Duration::from_secs(180);

/// Polls until `done` or the deadline, and says which came first.
pub fn wait_until(limit: Duration, mut done: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + limit;
    while !done() {
        if Instant::now() > deadline {
            return false;
        }
        thread::sleep(Duration::from_millis(50));
    }
    true
}

/// Runs a command to its end, and returns its standard output.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("cannot run {command:?}"))?;
    let (said, complained) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    let arguments: Vec<_> = command.get_args().collect();
    ensure!(output.status.success(), "{:?} {arguments:?} failed: {said}{complained}", command.get_program());
    Ok(said.into())
}

/// A command that ends with the thread that starts it, even if it is paused then.
pub fn dependent(program: &Path) -> Command {
    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL"]).arg(program);
    command
}

/// An entry of `nodes.json`, or a client.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: Option<u32>,
    pub data: PathBuf,
    pub address: Option<String>,
}

impl Node {
    /// Does nothing if the process has gone, which a fault may well have caused.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid.and_then(|pid| Pid::from_raw(pid as i32)) {
            _ = kill_process(pid, signal);
        }
    }

    fn proc_file(&self, name: &str) -> Option<String> {
        fs::read_to_string(format!("/proc/{}/{name}", self.pid?)).ok()
    }

    /// Whether any of its threads is left, and so could still write to its disk.
    pub fn is_alive(&self) -> bool {
        let is_corpse = |status: &str| status.contains("State:\tZ") && status.contains("Threads:\t1\n");
        self.proc_file("status").is_some_and(|status| !is_corpse(&status))
    }

    pub fn leads_etcd(&self) -> bool {
        self.etcd_metrics().is_some_and(|metrics| metrics.contains("\netcd_server_is_leader 1"))
    }

    fn etcd_metrics(&self) -> Option<String> {
        let command = self.proc_file("cmdline")?;
        let address = command.split_once("--listen-client-urls")?.1.split_once("http://")?.1;
        let mut stream = TcpStream::connect(address.split(['\0', ',']).next()?).ok()?;
        stream.set_read_timeout(Some(Duration::from_secs(2))).ok()?;
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
        let mut metrics = String::new();
        stream.read_to_string(&mut metrics).ok().map(|_| metrics)
    }
}

pub struct Cluster {
    /// Holds `pagefold` and `libpagefold.so`.
    build: PathBuf,
    /// Holds the cluster's data and its supervisor's output.
    folder: PathBuf,
    /// The arguments of `cluster up`, besides its ports and its folder.
    arguments: Vec<String>,
    preload: Vec<(&'static str, String)>,
    supervisor: Option<Child>,
    url: String,
    /// What the names of the round's databases begin with.
    prefix: String,
    pub region: Region,
}

impl Cluster {
    pub fn new(
        build: &Path,
        folder: &Path,
        arguments: Vec<String>,
        preload: Vec<(&'static str, String)>,
    ) -> Self {
        Self {
            build: build.into(),
            folder: folder.into(),
            arguments,
            preload,
            supervisor: None,
            url: String::new(),
            prefix: String::new(),
            region: Region::First,
        }
    }

    /// A cluster that somebody else runs. It has no nodes here, and may hold other people's databases.
    pub fn running(build: &Path, url: &str, prefix: &str) -> Self {
        let mut cluster = Self::new(build, Path::new(""), Vec::new(), Vec::new());
        (cluster.url, cluster.prefix) = (url.into(), prefix.into());
        cluster
    }

    /// The same cluster, for a thread that runs commands on it and neither starts nor stops it.
    pub fn handle(&self) -> Self {
        let mut handle = Self::running(&self.build, &self.url, &self.prefix);
        (handle.folder, handle.region) = (self.folder.clone(), self.region);
        handle
    }

    /// The cluster's name for one of the round's databases.
    pub fn name(&self, database: &str) -> String {
        format!("{}{database}", self.prefix)
    }

    /// Runs `cluster up` on whatever data is there, and waits until it says that it is ready.
    pub fn start(&mut self) -> Result<()> {
        let (output, log) = (self.folder.join("cluster.out"), self.folder.join("cluster.log"));
        let process = Command::new(self.build.join("pagefold"))
            .args(["cluster", "up", "--port", "0", "--data"])
            .arg(self.data())
            .args(&self.arguments)
            .envs(self.preload.clone())
            .stdin(Stdio::null())
            .stdout(File::create(&output)?)
            .stderr(File::options().create(true).append(true).open(&log)?)
            .spawn()
            .with_context(|| format!("cannot run pagefold from {}; build it first", self.build.display()))?;
        let supervisor = self.supervisor.insert(process);
        let mut url = None;
        wait_until(TIMEOUT, || {
            let said = fs::read_to_string(&output).unwrap_or_default();
            url = said
                .split_once("PAGEFOLD_URL=")
                .and_then(|(_, rest)| Some(rest.split_once('\n')?.0.to_owned()));
            url.is_some() || !matches!(supervisor.try_wait(), Ok(None))
        });
        self.url = url.with_context(|| format!("the cluster did not come up; see {}", log.display()))?;
        Ok(())
    }

    /// Kills the supervisor and every node at once.
    pub fn kill(&mut self) {
        let Some(mut supervisor) = self.supervisor.take() else { return };
        _ = kill_process(Pid::from_child(&supervisor), Signal::STOP);
        let nodes = self.nodes();
        nodes.iter().for_each(|node| node.signal(Signal::KILL));
        _ = supervisor.kill();
        _ = supervisor.wait();
        wait_until(TIMEOUT, || !nodes.iter().any(Node::is_alive));
    }

    /// Asks the supervisor to stop everything.
    pub fn stop(&mut self) -> Result<()> {
        let (supervisor, nodes) = (self.supervisor(), self.nodes());
        supervisor.signal(Signal::TERM);
        let stopped = wait_until(TIMEOUT, || !supervisor.is_alive() && !nodes.iter().any(Node::is_alive));
        ensure!(stopped, "the cluster did not stop on SIGTERM");
        self.supervisor.take().map(|mut supervisor| supervisor.wait()).transpose()?;
        Ok(())
    }

    pub fn supervisor(&self) -> Node {
        let pid = self.supervisor.as_ref().map(Child::id);
        Node { name: "supervisor".into(), role: "supervisor".into(), pid, data: self.data(), address: None }
    }

    /// The nodes that are running.
    pub fn nodes(&self) -> Vec<Node> {
        let listed = fs::read(self.data().join("nodes.json")).unwrap_or_default();
        let nodes: Vec<Node> = serde_json::from_slice(&listed).unwrap_or_default();
        nodes.into_iter().filter(Node::is_alive).collect()
    }

    /// What `pagefold info` says of a database.
    pub fn info(&self, database: &str) -> Option<serde_json::Value> {
        serde_json::from_str(&self.command(&["info", database, "--json"]).ok()?).ok()
    }

    /// The address of a database's owner.
    pub fn owner(&self, database: &str) -> Option<String> {
        Some(self.info(database)?["owner"].as_str()?.into())
    }

    /// The addresses of those of its relays that are serving.
    pub fn relays(&self, database: &str) -> Vec<String> {
        let info = self.info(database).unwrap_or_default();
        let relays = info["relays"].as_str().unwrap_or_default().split(", ");
        relays.filter(|it| !it.is_empty() && !it.contains(' ')).map(String::from).collect()
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn data(&self) -> PathBuf {
        self.folder.join("cluster")
    }

    pub fn extension(&self) -> PathBuf {
        self.build.join("libpagefold.so")
    }

    /// What a client of this cluster needs in its environment.
    pub fn environment(&self) -> Vec<(&'static str, String)> {
        self.preload.iter().cloned().chain([("PAGEFOLD_URL", self.url.clone())]).collect()
    }

    /// A `pagefold` subcommand that runs for a bounded time.
    pub fn subcommand(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("timeout");
        command.arg(TIMEOUT.as_secs().to_string()).arg(self.build.join("pagefold")).args(arguments);
        command.env("PAGEFOLD_URL", &self.url);
        command
    }

    /// A `pagefold` subcommand that takes signals itself.
    pub fn interruptible(&self, arguments: &[&str]) -> Command {
        let mut command = dependent(&self.build.join("pagefold"));
        command.args(arguments).env("PAGEFOLD_URL", &self.url).stdin(Stdio::null());
        command
    }

    pub fn command(&self, arguments: &[&str]) -> Result<String> {
        run(&mut self.subcommand(arguments))
    }

    /// Runs subcommands side by side, and fails if any does.
    pub fn commands_at_once<'a, const N: usize>(
        &self,
        commands: impl Iterator<Item = [&'a str; N]>,
    ) -> Result<()> {
        thread::scope(|scope| {
            let threads =
                Vec::from_iter(commands.map(|arguments| scope.spawn(move || self.command(&arguments))));
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("it only runs a command").map(drop))
        })
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill();
    }
}
