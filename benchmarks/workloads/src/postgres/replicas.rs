//! A primary and two standbys on this machine. As with Pagefold, a commit is acknowledged once two of the three have
//! synced it.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use postgres::{Client, NoTls};
use rustix::process::{Pid, Signal, geteuid, kill_process};

use crate::Process;

const STANDBYS: [&str; 2] = ["first_standby", "second_standby"];
const TO_START: Duration = Duration::from_secs(300);
/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

/// What a careful operator would change for this work. journal/postgres.md says why.
const SETTINGS: &[&str] = &[
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "fsync=on",
    "synchronous_commit=on",
    "shared_buffers=4GB",
    "wal_buffers=64MB",
    "wal_compression=lz4",
    "wal_keep_size=512MB",
    "max_wal_size=8GB",
    "checkpoint_timeout=15min",
    "random_page_cost=1.1",
    "jit=off",
    "max_pred_locks_per_transaction=4096",
    "max_pred_locks_per_page=64",
    "deadlock_timeout=100ms",
    "autovacuum_naptime=5s",
    "autovacuum_vacuum_cost_limit=2000",
    "log_min_messages=fatal",
    "log_min_error_statement=fatal",
];

/// The servers stop when this is dropped, or its thread ends.
pub struct Replicas {
    /// The primary's.
    pub url: String,
    programs: PathBuf,
    folder: PathBuf,
    connections: usize,
    servers: Vec<Child>,
}

impl Replicas {
    /// Starts them, with room for so many clients. A folder that has been used before keeps its data.
    pub fn start(folder: &Path, clients: usize) -> anyhow::Result<Self> {
        fs::create_dir_all(folder)?;
        if geteuid().is_root() {
            std::os::unix::fs::chown(folder, Some(NOBODY), Some(NOBODY))?;
        }
        let port = free_port()?;
        let mut this = Self {
            url: format!("postgresql://postgres@127.0.0.1:{port}/postgres"),
            programs: find_programs()?,
            folder: folder.canonicalize()?,
            connections: clients + 200,
            servers: Vec::new(),
        };
        this.create(
            "primary",
            "initdb",
            &["--username=postgres", "--auth=trust", "--encoding=UTF8", "--locale=C"],
        )?;
        // A relay's connections come from another loopback address than the one that `initdb` trusts.
        let trusted = "host all,replication postgres 127.0.0.0/8 trust\n";
        fs::write(this.folder.join("primary/pg_hba.conf"), trusted)?;
        this.serve("primary", port)?;
        this.wait_until("true")?;
        for name in STANDBYS {
            this.create(name, "pg_basebackup", &["--checkpoint=fast", "--dbname", &this.url])?;
            File::create(this.folder.join(name).join("standby.signal"))?;
            this.serve(name, free_port()?)?;
        }
        this.wait_until(
            "count(*) = 2 FROM pg_stat_replication WHERE state = 'streaming' AND sync_state = 'quorum'",
        )?;
        Ok(this)
    }

    /// The three servers, each of which has a process for every connection.
    pub fn processes(&self) -> Vec<Process> {
        let process =
            |server: &Child| Process { role: "postgres".into(), pid: Some(server.id()), forks: true };
        self.servers.iter().map(process).collect()
    }

    fn command(&self, program: &str, node: &str) -> Command {
        let mut command = Command::new("setpriv");
        if geteuid().is_root() {
            command.args([format!("--reuid={NOBODY}"), format!("--regid={NOBODY}")]).arg("--clear-groups");
        }
        command.arg("--pdeathsig=INT").arg(self.programs.join(program)).args(["-D", node]);
        command.current_dir(&self.folder).stdin(Stdio::null());
        command
    }

    fn create(&self, node: &str, program: &str, arguments: &[&str]) -> anyhow::Result<()> {
        if !self.folder.join(node).exists() {
            let output =
                self.command(program, node).args(arguments).output().context("cannot run setpriv")?;
            ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr));
        }
        Ok(())
    }

    fn serve(&mut self, node: &str, port: u16) -> anyhow::Result<()> {
        let own = [
            format!("port={port}"),
            format!("cluster_name={node}"),
            format!("max_connections={}", self.connections),
            format!("primary_conninfo={}", self.url),
            format!("synchronous_standby_names=ANY 1 ({})", STANDBYS.join(", ")),
        ];
        let settings = SETTINGS.iter().copied().chain(own.iter().map(String::as_str));
        let mut command = self.command("postgres", node);
        command.args(settings.flat_map(|setting| ["-c", setting]));
        self.servers.push(command.stdout(Stdio::null()).stderr(self.log()?).spawn()?);
        Ok(())
    }

    fn log(&self) -> std::io::Result<File> {
        File::options().create(true).append(true).open(self.folder.join("log"))
    }

    fn wait_until(&mut self, condition: &str) -> anyhow::Result<()> {
        let deadline = Instant::now() + TO_START;
        let ask =
            |url| Client::connect(url, NoTls)?.query_one(&format!("SELECT {condition}"), &[])?.try_get(0);
        while !ask(&self.url).unwrap_or(false) {
            let all_run = self.servers.iter_mut().all(|server| matches!(server.try_wait(), Ok(None)));
            let log = || fs::read_to_string(self.folder.join("log")).unwrap_or_default();
            ensure!(all_run && Instant::now() < deadline, "PostgreSQL did not start:\n{}", log());
            sleep(Duration::from_millis(100));
        }
        Ok(())
    }
}

impl Drop for Replicas {
    fn drop(&mut self) {
        // The primary goes first, so that the standbys get all of its log. Each call fails only if one has ended already.
        for server in &mut self.servers {
            let _ = kill_process(Pid::from_child(server), Signal::INT);
            let _ = server.wait();
        }
    }
}

fn free_port() -> std::io::Result<u16> {
    Ok(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?.port())
}

/// The folder of the `initdb` on the path, or else that of Debian's newest PostgreSQL.
fn find_programs() -> anyhow::Result<PathBuf> {
    let on_path =
        which::which("initdb").ok().and_then(|initdb| Some(initdb.canonicalize().ok()?.parent()?.into()));
    let debian = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let newest =
        debian.map(|version| version.path().join("bin")).filter(|bin| bin.join("initdb").exists()).max();
    on_path.or(newest).context("PostgreSQL is not installed; on Debian, install the package postgresql")
}
