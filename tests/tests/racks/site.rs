//! Machines that each have a network namespace of their own, on one bridge with the test.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};
use std::{env, thread};

use pagefold_store::etcd::{Credentials, MemberClient};
use pagefold_tests::{binary, output};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// Set once a test has run itself again, in a network of its own.
const INSIDE: &str = "PAGEFOLD_TEST_OWN_NETWORK";
const TIMEOUT: Duration = Duration::from_secs(300);

pub struct Site {
    machines: Vec<Machine>,
    folder: TempDir,
}

struct Machine {
    /// Keeps the namespace while the machine is off.
    namespace: Child,
    supervisor: Option<Child>,
    host: String,
}

impl Site {
    /// Machine `n` is named `mN` and stands in `racks[n]`. All are off. Gives `None` once the test has been run
    /// elsewhere, or cannot be.
    pub fn new(racks: &[usize], cell_size: usize) -> Option<Self> {
        if env::var_os(INSIDE).is_none() {
            run_again_in_own_network();
            return None;
        }
        shell("ip link set lo up; ip link add site type bridge; ip address add 10.9.0.254/24 dev site");
        shell("ip link set site up");
        let machines = (0..racks.len()).map(Machine::new).collect();
        let site = Self { machines, folder: TempDir::new().unwrap() };
        let line = |(n, rack): (usize, &usize)| format!("m{n} {} r{rack} 4\n", host(n));
        fs::write(site.path("machines"), racks.iter().enumerate().map(line).collect::<String>()).unwrap();
        let mut plan = Command::new(binary());
        plan.args(["cluster", "plan", "--cell-size", &cell_size.to_string()]).arg(site.path("machines"));
        let mut config = output(&mut plan);
        for n in 0..racks.len() {
            let name = format!("name = \"m{n}\"");
            config = config.replace(&name, &format!("{name}\ndata = {:?}", site.path(&format!("m{n}"))));
        }
        fs::write(site.path("cluster.toml"), config).unwrap();
        fs::write(site.path("secret"), "a secret that is long enough for this test").unwrap();
        Some(site)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    /// Makes the configuration one that names no racks or cells, and returns what it was.
    pub fn forget_racks(&self) -> String {
        let config = fs::read_to_string(self.path("cluster.toml")).unwrap();
        let old = config.lines().filter(|line| !line.starts_with("rack") && !line.starts_with("cell"));
        fs::write(self.path("cluster.toml"), old.collect::<Vec<_>>().join("\n")).unwrap();
        config
    }

    /// Gives each machine an IPv6 address, and a name for it, by which the configuration and the test then know it.
    pub fn use_names(&mut self) {
        shell("ip address add fd00::ffff/64 dev site nodad");
        let (mut hosts, mut config) = (String::new(), fs::read_to_string(self.path("cluster.toml")).unwrap());
        for (n, machine) in self.machines.iter_mut().enumerate() {
            output(
                machine.command("sh").args(["-ec", &format!("ip address add fd00::1:{n}/64 dev eth0 nodad")]),
            );
            machine.host = format!("m{n}.test");
            hosts += &format!("fd00::1:{n} {}\n", machine.host);
            config = config.replace(&format!("{:?}", host(n)), &format!("{:?}", machine.host));
        }
        fs::write(self.path("cluster.toml"), config).unwrap();
        for (name, text) in [("hosts", &*hosts), ("nsswitch.conf", "hosts: files\n")] {
            fs::write(self.path(name), text).unwrap();
            output(Command::new("mount").arg("--bind").arg(self.path(name)).arg(format!("/etc/{name}")));
        }
    }

    /// Gives a machine that is off another rack and a new address, which it returns.
    pub fn move_machine(&self, machine: usize, rack: usize) -> String {
        let (old, new) = (host(machine), host(machine + 100));
        let script = format!("ip address flush dev eth0; ip address add {new}/24 dev eth0");
        output(self.machines[machine].command("sh").args(["-ec", &script]));
        let config = fs::read_to_string(self.path("cluster.toml")).unwrap();
        let (before, after) = config.split_once(&format!("host = \"{old}\"\nrack = ")).unwrap();
        let (_, after) = after.split_once('\n').unwrap();
        fs::write(
            self.path("cluster.toml"),
            format!("{before}host = \"{new}\"\nrack = \"r{rack}\"\n{after}"),
        )
        .unwrap();
        new
    }

    pub fn power_on(&mut self, machine: usize) {
        self.plug(machine, true);
        let mut node = self.machines[machine].command("setpriv");
        node.args(["--pdeathsig", "KILL"]).arg(binary());
        node.args(["node", "--insecure", "--name", &format!("m{machine}"), "--config"]);
        let log =
            File::options().create(true).append(true).open(self.path(&format!("m{machine}.log"))).unwrap();
        node.arg(self.path("cluster.toml")).stdout(log.try_clone().unwrap()).stderr(log);
        self.machines[machine].supervisor = Some(node.spawn().unwrap());
    }

    /// Its peers hear nothing more, not even that their connections have closed.
    pub fn power_off(&mut self, machine: usize) {
        self.plug(machine, false);
        if let Some(mut supervisor) = self.machines[machine].supervisor.take() {
            supervisor.kill().unwrap();
            supervisor.wait().unwrap();
        }
    }

    /// Its nodes run on.
    pub fn pause_supervisor(&self, machine: usize) {
        kill_process(Pid::from_child(self.machines[machine].supervisor.as_ref().unwrap()), Signal::STOP)
            .unwrap();
    }

    pub fn plug(&self, machine: usize, is_in: bool) {
        shell(&format!("ip link set m{machine} {}", if is_in { "master site" } else { "nomaster" }));
    }

    /// Silently drops what one machine sends to another, or stops doing so.
    pub fn set_link(&self, from: usize, to: usize, works: bool) {
        let to = host(to);
        let change = match works {
            true => format!("delete {to} dev eth0"),
            false => format!("replace {to} lladdr 02:00:00:00:00:00 dev eth0 nud permanent"),
        };
        output(self.machines[from].command("ip").arg("neighbour").args(change.split(' ')));
    }

    /// Kills a machine's node with this role, which its supervisor then starts again.
    pub fn crash(&self, machine: usize, role: &str) {
        let node = self.nodes(machine).into_iter().find(|node| node["role"] == role).unwrap();
        kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    }

    /// Waits until one machine's etcd member leads, and has it hand over to another's.
    pub fn move_etcd_leader(&self, from: usize, to: usize) {
        let key = |name| Some(self.path(&format!("m{from}/keys/{name}.pem")));
        let credentials =
            Credentials { authority: key("authority"), certificate: key("machine"), key: key("machine-key") };
        let leader = MemberClient::new(&format!("https://{}:7643", host(from)), &credentials).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let members = until(|| runtime.block_on(leader.members()));
        let successor = members.iter().find(|it| it.peer_urls[0].contains(&format!("//{}:", host(to))));
        until(|| runtime.block_on(leader.move_leader(successor.unwrap().id)));
    }

    pub fn nodes(&self, machine: usize) -> Vec<Value> {
        serde_json::from_slice(&fs::read(self.path(&format!("m{machine}/nodes.json"))).unwrap()).unwrap()
    }

    pub fn log(&self, machine: usize) -> String {
        fs::read_to_string(self.path(&format!("m{machine}.log"))).unwrap_or_default()
    }

    /// What each of a machine's nodes has complained of.
    pub fn complaints(&self, machine: usize) -> String {
        let logs = fs::read_dir(self.path(&format!("m{machine}/logs"))).unwrap();
        let logs: String = logs.filter_map(|log| fs::read_to_string(log.ok()?.path()).ok()).collect();
        logs.lines()
            .filter(|line| line.contains(" -1 ") || line.starts_with("failed"))
            .collect::<Vec<_>>()
            .join("\n")
    }

    pub fn url(&self) -> String {
        format!(
            "pagefold://{}",
            self.machines.iter().map(|it| format!("{}:7433", it.host)).collect::<Vec<_>>().join(",")
        )
    }

    pub fn command(&self, arguments: &[&str]) -> Output {
        Command::new(binary()).args(arguments).env("PAGEFOLD_URL", self.url()).output().unwrap()
    }

    /// Returns what it printed.
    pub fn until_it_succeeds(&self, arguments: &[&str]) -> String {
        until(|| match self.command(arguments) {
            output if output.status.success() => Ok(String::from_utf8(output.stdout).unwrap()),
            output => Err(output),
        })
    }

    /// Waits until `status`, asked of one machine, finds fault with exactly these machines, and returns what it says.
    pub fn until_only_troubled(&self, asked: usize, machines: &[usize]) -> String {
        let supervisor = format!("{}:7434", self.machines[asked].host);
        until(|| {
            let status = self.command(&["status", "--json", "--supervisor", &supervisor]).stdout;
            let mut rows: Vec<Value> = serde_json::from_slice(&status).map_err(|error| error.to_string())?;
            rows.retain(|row| row["healthy"] == false);
            let machine_of = |row: &Value| row["name"].as_str()?[1..].split('-').next()?.parse().ok();
            let mut troubled: Vec<usize> = rows.iter().filter_map(machine_of).collect();
            troubled.sort_unstable();
            troubled.dedup();
            let lines: Vec<_> = rows.iter().map(|row| format!("{} {}", row["name"], row["detail"])).collect();
            let text = lines.join("\n").replace('"', "");
            if troubled == machines { Ok(text) } else { Err(text) }
        })
    }

    /// Waits until `status`, asked of one machine, finds the etcd members and the monitors of these machines well.
    pub fn until_voters_are_well(&self, asked: usize, machines: &[usize]) {
        let supervisor = format!("{}:7434", self.machines[asked].host);
        let names: Vec<_> = machines.iter().flat_map(|machine| voters(*machine)).collect();
        until(|| {
            let status = self.command(&["status", "--json", "--supervisor", &supervisor]);
            let mut rows: Vec<Value> = serde_json::from_slice(&status.stdout).unwrap_or_default();
            rows.retain(|row| names.iter().any(|name| row["name"] == **name));
            let well = rows.iter().filter(|row| row["healthy"] == true).count();
            if well == names.len() { Ok(()) } else { Err(rows) }
        });
    }

    /// Runs `ceph` with a machine's settings.
    pub fn ceph(&self, machine: usize, words: &[&str]) -> String {
        let settings = self.path(&format!("m{machine}/ceph.conf"));
        output(Command::new("ceph").arg("--conf").arg(settings).arg("--format=json").args(words))
    }

    /// For each of a cell's placement groups, the machines that hold it.
    pub fn holders(&self, asked: usize) -> Vec<Vec<usize>> {
        let ceph = |words: [&str; 2]| -> Value { serde_json::from_str(&self.ceph(asked, &words)).unwrap() };
        let (tree, groups) = (ceph(["osd", "tree"]), ceph(["pg", "ls"]));
        let machine = |osd: &Value| {
            let has_it = |bucket: &&Value| bucket["children"].as_array().is_some_and(|all| all.contains(osd));
            tree["nodes"].as_array().unwrap().iter().find(has_it).unwrap()["name"].as_str().unwrap()[1..]
                .parse()
        };
        let machines = |group: &Value| group["acting"].as_array().unwrap().iter().flat_map(machine).collect();
        groups["pg_stats"].as_array().unwrap().iter().map(machines).collect()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for machine in self.all() {
            self.power_off(machine);
            let _ = self.machines[machine].namespace.kill();
            let _ = self.machines[machine].namespace.wait();
            if thread::panicking() {
                let log = self.log(machine);
                eprintln!("m{machine}: {:#?}", log.lines().rev().take(8).collect::<Vec<_>>());
            }
        }
    }
}

impl Machine {
    fn new(number: usize) -> Self {
        let mut hold = Command::new("setpriv");
        let namespace =
            hold.args("--pdeathsig KILL unshare --net sleep infinity".split(' ')).spawn().unwrap();
        let (pid, host) = (namespace.id(), host(number));
        let name = || fs::read_to_string(format!("/proc/{pid}/comm")).unwrap();
        until(|| if name() == "sleep\n" { Ok(()) } else { Err(name()) });
        shell(&format!(
            "ip link add m{number} type veth peer name eth0 netns {pid}; ip link set m{number} up"
        ));
        let machine = Self { namespace, supervisor: None, host: host.clone() };
        let script = format!("ip link set lo up; ip address add {host}/24 dev eth0; ip link set eth0 up");
        output(machine.command("sh").args(["-ec", &script]));
        machine
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--net", "--target", &self.namespace.id().to_string(), program]);
        command
    }
}

pub fn host(machine: usize) -> String {
    format!("10.9.0.{}", machine + 1)
}

/// The names of a machine's etcd member and monitor, in the first cell.
pub fn voters(machine: usize) -> [String; 2] {
    ["etcd0", "mon"].map(|role| format!("m{machine}-{role}"))
}

fn shell(script: &str) {
    output(Command::new("sh").args(["-ec", script]));
}

fn run_again_in_own_network() {
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "--mount"]);
        command
    };
    if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
        return pagefold_tests::skip("this machine allows no network namespace");
    }
    let path = format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default());
    let mut again = unshare();
    again.arg(env::current_exe().unwrap()).args(["--nocapture", "--exact"]).args(thread::current().name());
    assert!(again.env(INSIDE, "1").env("PATH", path).status().unwrap().success());
}

/// Tries until it works.
pub fn until<T, E: std::fmt::Debug>(mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(why) => assert!(Instant::now() < deadline, "gave up waiting: {why:#?}"),
        }
        thread::sleep(Duration::from_millis(250));
    }
}
