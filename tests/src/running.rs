//! A server or a cluster, in processes of its own, for the length of one test.

use std::env;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use rusqlite::Connection;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::TempDir;

use crate::{Ports, Release, binary, connect};

/// Generous, since a loaded machine must not fail a test.
const TO_START: Duration = Duration::from_secs(180);
const TO_STOP: Duration = Duration::from_secs(60);

/// `pagefold serve` or `pagefold cluster up`. Dropping it stops it and deletes its data.
pub struct Pagefold {
    /// What it printed as `PAGEFOLD_URL`.
    pub url: String,
    program: PathBuf,
    arguments: Vec<String>,
    variables: Vec<(&'static str, String)>,
    child: Option<Child>,
    folder: TempDir,
    ports: Ports,
}

impl Pagefold {
    /// Starts one server on its embedded stores.
    pub fn serve() -> Self {
        Self::serve_with(&[])
    }

    /// Starts one server with more arguments.
    pub fn serve_with(more: &[&str]) -> Self {
        Self::serve_release(&Release::current(), more)
    }

    /// The same, of any release.
    pub fn serve_release(release: &Release, more: &[&str]) -> Self {
        Self::serve_at(Ports::claim(), release, more)
    }

    /// The same, at the first of these ports. The test may use the others.
    pub fn serve_at(ports: Ports, release: &Release, more: &[&str]) -> Self {
        Self::serve_in(&env::temp_dir(), ports, release, more)
    }

    /// The same, with its data in memory. That is for a test that commits thousands of times, and is not about disks.
    pub fn serve_in_memory(ports: Ports, more: &[&str]) -> Self {
        Self::serve_in(Path::new("/dev/shm"), ports, &Release::current(), more)
    }

    fn serve_in(place: &Path, ports: Ports, release: &Release, more: &[&str]) -> Self {
        let address = format!("127.0.0.1:{}", ports.first);
        Self::launch(place, release, &[&["serve", "--listen", &address], more].concat(), &[], ports)
    }

    /// Starts a replicated cluster, with more arguments such as `--servers 1`.
    pub fn cluster(more: &[&str]) -> Self {
        Self::cluster_release(&Release::current(), more)
    }

    /// The same, of any release.
    pub fn cluster_release(release: &Release, more: &[&str]) -> Self {
        Self::cluster_of(release, &[], more)
    }

    /// The same, of this release, with more variables in its environment.
    pub fn cluster_with_variables(variables: &[(&'static str, String)], more: &[&str]) -> Self {
        Self::cluster_of(&Release::current(), variables, more)
    }

    fn cluster_of(release: &Release, variables: &[(&'static str, String)], more: &[&str]) -> Self {
        let ports = Ports::claim();
        let port = ports.first.to_string();
        Self::launch(
            &env::temp_dir(),
            release,
            &[&["cluster", "up", "--port", &port], more].concat(),
            variables,
            ports,
        )
    }

    fn launch(
        place: &Path,
        release: &Release,
        arguments: &[&str],
        variables: &[(&'static str, String)],
        ports: Ports,
    ) -> Self {
        let folder = tempfile::Builder::new().prefix("pagefold-test-").tempdir_in(place).unwrap();
        let arguments = arguments.iter().map(ToString::to_string).collect();
        let mut this = Self {
            url: String::new(),
            program: release.binary.clone(),
            arguments,
            variables: variables.into(),
            child: None,
            folder,
            ports,
        };
        this.start();
        this
    }

    /// Starts it again after [`Pagefold::stop`] or [`Pagefold::kill`], on the same data and ports.
    pub fn start(&mut self) {
        assert!(self.child.is_none(), "it is running");
        let log = File::options().create(true).append(true).open(self.path("log")).unwrap();
        let mut command = Command::new(&self.program);
        command.envs(self.variables.clone());
        command.args(&self.arguments).arg("--data").arg(self.data()).current_dir(self.folder.path());
        let child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        let lines = BufReader::new(self.child.insert(child).stdout.take().unwrap()).lines();
        let (ready, url) = mpsc::channel();
        thread::spawn(move || {
            for line in lines.map_while(Result::ok) {
                line.strip_prefix("PAGEFOLD_URL=").map(|url| ready.send(url.to_owned()));
            }
        });
        self.url = url.recv_timeout(TO_START).expect("it did not become ready");
    }

    /// The same, but it runs `release` from now on.
    pub fn start_release(&mut self, release: &Release) {
        self.program = release.binary.clone();
        self.start();
    }

    /// Asks it to stop, and waits until it has.
    pub fn stop(&mut self) {
        if self.child.is_some() {
            self.signal(Signal::CONT);
            self.signal(Signal::TERM);
        }
        let deadline = Instant::now() + TO_STOP;
        while self.child.as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)))
            && Instant::now() < deadline
        {
            thread::sleep(Duration::from_millis(10));
        }
        self.kill();
    }

    /// Ends its process as a crash would. A cluster's nodes are in [`Pagefold::nodes`].
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// Stops a single server, spoils the middle of its largest pack, and starts it again.
    pub fn damage_a_pack(&mut self) {
        self.stop();
        let pack = self.packs().into_iter().max_by_key(|pack| pack.metadata().unwrap().len()).unwrap();
        let mut bytes = fs::read(&pack).unwrap();
        let middle = bytes.len() * 3 / 10..bytes.len() * 7 / 10;
        bytes[middle].iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
        fs::write(pack, bytes).unwrap();
        self.start();
    }

    /// The packs in a single server's pack store, finished or not.
    pub fn packs(&self) -> Vec<PathBuf> {
        let mut files = files_in(&self.data().join("packs"));
        let others = ["actions", "checkpoints", "marks", "servers", "watermarks"]
            .map(|it| self.data().join("packs").join(it));
        files.retain(|file| !others.iter().any(|folder| file.starts_with(folder)));
        files
    }

    /// Its process's id.
    pub fn pid(&self) -> u32 {
        self.child.as_ref().expect("it is not running").id()
    }

    /// Sends its process a signal.
    pub fn signal(&self, signal: Signal) {
        let pid = Pid::from_child(self.child.as_ref().expect("it is not running"));
        if kill_process(pid, signal).is_ok() && signal == Signal::STOP {
            // Its other threads go on answering until the one that takes the signal is scheduled.
            let stopped = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(pid), stopped).unwrap();
        }
    }

    /// The entries of a cluster's `nodes.json`.
    pub fn nodes(&self) -> Vec<serde_json::Value> {
        serde_json::from_slice(&fs::read(self.data().join("nodes.json")).unwrap()).unwrap()
    }

    /// The first port that it listens on.
    pub fn port(&self) -> u16 {
        self.ports.first
    }

    /// Its `--data` folder.
    pub fn data(&self) -> PathBuf {
        self.path("data")
    }

    /// A place for one of the test's own files.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// The URI of a database here. More parameters can follow, each after an `&`.
    pub fn uri(&self, name: &str) -> String {
        format!("file:{name}?vfs=pagefold&url={}", self.url)
    }

    /// Opens a database through the extension, and creates it if it is missing.
    pub fn open(&self, name: &str) -> Connection {
        connect(&self.uri(name)).unwrap()
    }

    /// A program whose `PAGEFOLD_URL` leads here, and which runs in the test's own folder.
    pub fn client(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = Command::new(program);
        command.env("PAGEFOLD_URL", &self.url).current_dir(self.folder.path()).stdin(Stdio::null());
        command
    }

    /// The HTTP response at a path, from a server that was started with `--metrics=+1`.
    pub fn monitor(&self, path: &str) -> String {
        let port: u16 = self.url.rsplit(':').next().unwrap().parse().unwrap();
        let (mut socket, mut response) =
            (TcpStream::connect(("127.0.0.1", port + 1)).unwrap(), String::new());
        write!(socket, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        socket.read_to_string(&mut response).unwrap();
        response
    }

    /// One of that server's counters.
    pub fn counter(&self, name: &str) -> u64 {
        let (metrics, prefix) = (self.monitor("/metrics"), format!("pagefold_{name}_total "));
        metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }

    /// Runs the `pagefold` command, which must succeed, and returns what it printed.
    pub fn command(&self, arguments: &[&str]) -> String {
        output(self.client(binary()).args(arguments))
    }
}

impl Drop for Pagefold {
    fn drop(&mut self) {
        self.stop();
        if thread::panicking() {
            let log = fs::read_to_string(self.path("log")).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("the end of pagefold's log:\n{}", lines[lines.len().saturating_sub(40)..].join("\n"));
        }
    }
}

/// Every file under a folder, if that exists.
pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// Runs a program, which must succeed, and returns its standard output.
#[track_caller]
pub fn output(command: &mut Command) -> String {
    let result = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    let [out, errors] = [&result.stdout, &result.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(result.status.success(), "{command:?} ended with {}:\n{out}\n{errors}", result.status);
    out.into()
}

/// Runs the calling test again in a process that has a variable, unless this one has it. Says whether it has done so.
#[track_caller]
pub fn is_rerun_with(variable: &str, value: &str) -> bool {
    let is_missing = std::env::var_os(variable).is_none();
    if is_missing {
        let (test, mut again) = (std::thread::current(), Command::new(std::env::current_exe().unwrap()));
        print!(
            "{}",
            output(again.args([test.name().unwrap(), "--exact", "--nocapture"]).env(variable, value))
        );
    }
    is_missing
}
