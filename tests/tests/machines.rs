//! `pagefold node`: three machines that share nothing but a configuration file and a secret.

use std::fs::{self, File};
use std::net::TcpStream;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::thread::sleep;
use std::time::{Duration, Instant};

use pagefold_tests::{MixedLoad, Ports, Release, Sql, binary, connect, repository};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const NAMES: [&str; 3] = ["a", "b", "c"];
const PORT: u16 = 5000;
const ETCD_PORT: u16 = PORT + 210;

struct Machines {
    /// The first three numbers of loopback addresses that only this test uses.
    network: String,
    _ports: Ports,
    running: [Option<Child>; 3],
    folder: TempDir,
}

impl Machines {
    /// Sets up the example that the documents give, with each machine on an address of its own.
    fn new() -> Self {
        // Their number is one that no other test has, in this process or another.
        let ports = Ports::claim();
        let [low, high] = ports.first.to_le_bytes();
        let machines = Self {
            network: format!("127.{high}.{low}"),
            _ports: ports,
            running: [None, None, None],
            folder: TempDir::new().unwrap(),
        };
        let mut config = fs::read_to_string(repository().join("deploy/cluster.toml")).unwrap();
        config = config.replace("10.0.0", &machines.network).replace("7433", &PORT.to_string());
        for name in NAMES {
            let line = format!("name = \"{name}\"");
            config = config.replace(&line, &format!("{line}\ndata = {:?}", machines.path(name)));
        }
        fs::write(machines.path("cluster.toml"), config).unwrap();
        fs::write(machines.path("secret"), "a secret that is long enough for this test").unwrap();
        machines
    }

    /// The same, with packs in a folder.
    fn without_ceph() -> Self {
        let machines = Self::new();
        machines.configure(|config| {
            let lines =
                config.lines().filter(|line| !line.starts_with("monitor") && !line.starts_with("osds"));
            format!("packs = {:?}\n{}", machines.path("packs"), lines.collect::<Vec<_>>().join("\n"))
        });
        machines
    }

    fn configure(&self, change: impl FnOnce(String) -> String) {
        let path = self.path("cluster.toml");
        fs::write(&path, change(fs::read_to_string(&path).unwrap())).unwrap();
    }

    fn start_all(&mut self) {
        (0..3).for_each(|machine| self.start(machine));
        self.until_it_succeeds(&["status"]);
    }

    fn until_it_commits(&self) {
        let commit = || {
            connect(&self.uri())?.execute_batch("CREATE TABLE IF NOT EXISTS t(x); INSERT INTO t VALUES (1)")
        };
        until(|| commit().err());
    }

    fn crash(&self, machine: usize, role: &str) {
        let nodes = fs::read(self.path(NAMES[machine]).join("nodes.json")).unwrap();
        let nodes: Vec<Value> = serde_json::from_slice(&nodes).unwrap();
        let pid = nodes.iter().find(|node| node["role"] == role).unwrap()["pid"].as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn url(&self) -> String {
        format!("pagefold://{0}.1:{PORT},{0}.2:{PORT},{0}.3:{PORT}", self.network)
    }

    fn start(&mut self, machine: usize) {
        self.start_release(machine, &Release::current());
    }

    fn start_release(&mut self, machine: usize, release: &Release) {
        let mut node = Command::new("setpriv");
        node.args(["--pdeathsig", "KILL"]).arg(&release.binary);
        node.args(["node", "--name", NAMES[machine], "--config"]).arg(self.path("cluster.toml"));
        // A test may put stand-ins there.
        node.env("PATH", format!("{}:{}", self.path("programs").display(), std::env::var("PATH").unwrap()));
        let log = File::options().create(true).append(true).open(self.path("log")).unwrap();
        self.running[machine] = Some(node.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap());
    }

    /// As `systemctl stop` does.
    fn stop(&mut self, machine: usize) {
        let mut node = self.running[machine].take().unwrap();
        kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
        node.wait().unwrap();
    }

    /// Its nodes die with it.
    fn kill(&mut self, machine: usize) {
        if let Some(mut node) = self.running[machine].take() {
            node.kill().unwrap();
            node.wait().unwrap();
        }
    }

    fn command(&self, arguments: &[&str]) -> Output {
        Command::new(binary()).args(arguments).env("PAGEFOLD_URL", self.url()).output().unwrap()
    }

    fn until_it_succeeds(&self, arguments: &[&str]) {
        until(|| Some(self.command(arguments)).filter(|output| !output.status.success()));
    }

    /// Waits until the first machine's supervisor says this in a node's row.
    fn until_a_is_told(&self, name: &str, words: &str) {
        until(|| {
            let supervisor = format!("{}.1:{}", self.network, PORT + 1);
            let said = self.command(&["status", "--json", "--supervisor", &supervisor]).stdout;
            let rows: Vec<Value> = serde_json::from_slice(&said).unwrap_or_default();
            let is_told = rows.iter().any(|row| row["name"] == name && row.to_string().contains(words));
            (!is_told).then_some(rows)
        });
    }

    fn pause_owners_gateway(&self) -> Pid {
        let info: Value = serde_json::from_slice(&self.command(&["info", "shop", "--json"]).stdout).unwrap();
        let lists = NAMES.map(|name| fs::read(self.path(name).join("nodes.json")).unwrap());
        let mut lists = lists.iter().map(|list| serde_json::from_slice::<Vec<Value>>(list).unwrap());
        let nodes = lists.find(|nodes| nodes.iter().any(|node| node["address"] == info["owner"])).unwrap();
        let gateway = nodes.iter().find(|node| node["role"] == "gateway").unwrap();
        let pid = Pid::from_raw(gateway["pid"].as_i64().unwrap() as i32).unwrap();
        kill_process(pid, Signal::STOP).unwrap();
        pid
    }

    fn uri(&self) -> String {
        format!("file:shop?vfs=pagefold&url={}", self.url())
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        (0..3).for_each(|machine| self.kill(machine));
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.path("log")).unwrap_or_default());
        }
    }
}

/// Waits until there is no complaint.
fn until<T: std::fmt::Debug>(complaint: impl Fn() -> Option<T>) {
    let deadline = Instant::now() + Duration::from_secs(300);
    while let Some(complaint) = complaint() {
        assert!(Instant::now() < deadline, "{complaint:#?}");
        sleep(Duration::from_millis(500));
    }
}

#[test]
fn a_machine_is_replaced_and_all_lose_power_without_an_operator_or_a_lost_row() {
    let mut machines = Machines::new();
    (0..3).for_each(|machine| machines.start(machine));
    machines.until_it_succeeds(&["status"]);
    strangers_are_kept_out(&machines);
    other_users_can_read_nothing(&machines);
    let db = connect(&machines.uri()).unwrap();
    db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, filler); INSERT INTO t VALUES (1, randomblob(500000))");
    // Whichever server owns the database must now store its packs through another machine's gateway.
    let gateway = machines.pause_owners_gateway();
    machines.until_it_succeeds(&["gc", "shop"]);
    kill_process(gateway, Signal::CONT).unwrap();

    machines.kill(1);
    until(|| db.execute("INSERT OR REPLACE INTO t VALUES (2, 'while b is down')", []).err());
    let status = machines.command(&["status"]);
    assert!(!status.status.success());
    assert!(String::from_utf8_lossy(&status.stdout).contains("machine b gives no report"), "{status:?}");

    until(|| fs::remove_dir_all(machines.path("b")).err());
    machines.start(1);
    machines.until_it_succeeds(&["status"]);

    (0..3).for_each(|machine| machines.kill(machine));
    (0..3).for_each(|machine| machines.start(machine));
    machines.until_it_succeeds(&["status"]);

    // The machine that came back empty must now be half of every majority.
    machines.kill(0);
    machines.until_it_succeeds(&["verify", "shop"]);
    assert_eq!(connect(&machines.uri()).unwrap().number("SELECT sum(id) FROM t"), 3);
    assert!(!fs::read_to_string(machines.path("log")).unwrap().contains("long enough"));
}

#[test]
fn two_machines_start_though_the_third_cannot_write_or_has_a_flipped_bit_in_its_mark() {
    let mut machines = Machines::without_ceph();
    machines.start_all();
    machines.until_it_commits();
    (0..3).for_each(|machine| machines.kill(machine));
    fs::write(machines.path("c/cell"), "1").unwrap();
    // Not even root can make a file where a folder is.
    let obstacle = machines.path("c/keys/machine.new");
    fs::create_dir(&obstacle).unwrap();
    (0..3).for_each(|machine| machines.start(machine));
    machines.until_it_commits();
    let supervisor = format!("{}.3:{}", machines.network, PORT + 1);
    let status = machines.command(&["status", "--supervisor", &supervisor]);
    assert!(String::from_utf8_lossy(&status.stdout).contains("cannot write"), "{status:?}");

    fs::remove_dir(obstacle).unwrap();
    machines.until_it_succeeds(&["status"]);
}

#[test]
fn servers_run_and_restart_after_their_logs_are_removed() {
    let mut machines = Machines::without_ceph();
    machines.start_all();
    fs::remove_dir_all(machines.path("a/logs")).unwrap();
    machines.until_it_succeeds(&["status"]);
    machines.crash(0, "server");
    until(|| Some("it has not started again").filter(|_| !machines.path("a/logs/a-server.out").exists()));
    machines.until_it_succeeds(&["status"]);
}

#[test]
fn status_fails_while_packs_cannot_be_stored() {
    let mut machines = Machines::without_ceph();
    machines.start_all();
    fs::rename(machines.path("packs"), machines.path("away")).unwrap();
    fs::write(machines.path("packs"), "").unwrap();
    let status = machines.command(&["status"]);
    assert!(String::from_utf8_lossy(&status.stderr).contains("packs"), "{status:?}");
}

#[test]
fn idle_strangers_do_not_keep_a_supervisor_from_answering() {
    let mut machines = Machines::without_ceph();
    machines.start_all();
    let supervisor = format!("{}.1:{}", machines.network, PORT + 1);
    let _idle: Vec<_> = (0..600).map(|_| TcpStream::connect(&supervisor).unwrap()).collect();
    let status = machines.command(&["status", "--supervisor", &supervisor]);
    assert!(String::from_utf8_lossy(&status.stdout).contains("a-etcd0"), "{status:?}");
}

/// In the order that docs/repairs.md gives: the new machine first, and then the others in turn.
#[test]
fn a_dead_machine_is_replaced_at_a_new_address_while_commits_go_on() {
    let mut machines = Machines::without_ceph();
    machines.start_all();
    machines.kill(2);
    until(|| fs::remove_dir_all(machines.path("c")).err());
    machines.configure(|config| {
        config.replace(&format!("{}.3", machines.network), &format!("{}.33", machines.network))
    });
    machines.start(2);
    for machine in 0..2 {
        machines.until_it_succeeds(&[
            "status",
            "--supervisor",
            &format!("{}.33:{}", machines.network, PORT + 1),
        ]);
        machines.stop(machine);
        machines.until_it_commits();
        machines.start(machine);
    }
}

#[test]
fn a_machine_that_moves_to_a_new_address_keeps_its_etcd_members_folder() {
    let mut machines = Machines::without_ceph();
    machines.start_all();
    machines.stop(2);
    let mark = machines.path("c/c-etcd0/mark");
    fs::write(&mark, "").unwrap();
    let [old, new] = [3, 33].map(|host| format!("{}.{host}", machines.network));
    machines.configure(|config| config.replace(&old, &new));
    machines.start(2);
    machines.until_it_succeeds(&["status", "--supervisor", &format!("{new}:{}", PORT + 1)]);
    assert!(mark.exists());
}

#[test]
fn an_etcd_that_refuses_its_flags_or_is_of_an_unknown_release_costs_no_folder() {
    let mut machines = Machines::without_ceph();
    machines.start_all();
    machines.stop(0);
    let mark = machines.path("a/a-etcd0/mark");
    fs::write(&mark, "").unwrap();
    let [script, starts] = ["programs/etcd", "starts"].map(|name| machines.path(name));
    let install = |version: &str| {
        let text = format!("#!/bin/sh\n[ $1 = --version ] && exec {version}\necho >>{starts:?}\nexit 2\n");
        fs::write(&script, text).unwrap();
        fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    };
    fs::create_dir(machines.path("programs")).unwrap();
    install(&format!("env PATH={:?} etcd --version", std::env::var("PATH").unwrap()));
    machines.start(0);
    until(|| Some(fs::read(&starts).unwrap_or_default().len()).filter(|starts| *starts < 7));
    install("echo etcd Version: 3.99.0");
    machines.until_a_is_told("a-etcd0", "knows the files of etcd 3.4 to");
    fs::remove_file(&script).unwrap();
    machines.until_it_succeeds(&["status"]);
    assert!(mark.exists());
}

#[test]
fn with_one_machine_dead_another_restarts_only_with_the_disk_that_it_stopped_with() {
    let mut machines = Machines::without_ceph();
    machines.start_all();
    machines.kill(2);
    machines.configure(|config| {
        config.replace(&format!("{}.3", machines.network), &format!("{}.33", machines.network))
    });
    let [disk, old] = ["a/a-etcd0", "old"].map(|name| machines.path(name));
    machines.until_it_commits();
    machines.stop(0);
    assert!(Command::new("cp").arg("-a").args([&disk, &old]).status().unwrap().success());
    machines.start(0);
    machines.until_it_commits();
    machines.until_a_is_told("a-etcd0", "\"healthy\":true");

    machines.stop(0);
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(&old, &disk).unwrap();
    machines.start(0);
    machines.until_a_is_told("a-etcd0", "all three must be present");
}

pagefold_tests::test_previous_release!(machines_are_upgraded_one_at_a_time_under_old_and_new_clients,);

fn machines_are_upgraded_one_at_a_time_under_old_and_new_clients(previous: Release) {
    let mut machines = Machines::new();
    (0..3).for_each(|machine| machines.start_release(machine, &previous));
    machines.until_it_succeeds(&["status"]);
    let mut load = MixedLoad::start(&previous, &machines.url(), &["shop", "mail", "wiki"]);
    for machine in 0..3 {
        machines.until_it_succeeds(&["gc", "shop"]);
        machines.stop(machine);
        machines.start(machine);
        machines.until_it_succeeds(&["status"]);
        load.progress();
    }
    until(|| {
        String::from_utf8(machines.command(&["status"]).stdout).ok().filter(|rows| rows.contains("upgrade"))
    });
    load.check();
    machines.until_it_succeeds(&["verify", "shop"]);
    other_users_can_read_nothing(&machines);
}

fn other_users_can_read_nothing(machines: &Machines) {
    for entry in fs::read_dir(machines.path("a")).unwrap().map(Result::unwrap) {
        // It may have been renamed since.
        let Ok(found) = entry.metadata() else { continue };
        let is_harmless =
            (found.is_file() && found.len() == 0) || entry.path().file_stem().unwrap() == "nodes";
        assert!(is_harmless || found.mode() & 0o077 == 0, "{entry:?} has the mode {:o}", found.mode());
    }
}

fn strangers_are_kept_out(machines: &Machines) {
    let host = format!("{}.1", machines.network);
    // Knows the authority, but has no certificate of its own.
    let call_etcd = "import socket, ssl, sys
context = ssl.create_default_context(cafile=sys.argv[1])
link = context.wrap_socket(socket.create_connection((sys.argv[2], sys.argv[3])), server_hostname=sys.argv[2])
link.recv(1)";
    TcpStream::connect((host.as_str(), ETCD_PORT)).unwrap();
    let mut python = Command::new("python3");
    python
        .args(["-c", call_etcd])
        .arg(machines.path("a/keys/authority.pem"))
        .args([&host, &ETCD_PORT.to_string()]);
    let refusal = String::from_utf8(python.output().unwrap().stderr).unwrap();
    assert!(refusal.contains("ALERT"), "{refusal}");

    let ceph = |more: &[&str]| {
        let mut ceph = Command::new("ceph");
        ceph.arg("--conf").arg(machines.path("a/ceph.conf")).args(more).args(["osd", "ls"]);
        ceph.output().unwrap().status.success()
    };
    assert!(ceph(&[]));
    assert!(!ceph(&["--keyring", "/dev/null", "--auth-client-required", "none", "--connect-timeout", "5"]));
}
