//! What many page servers cost on one machine: to start, to sit idle, and to lose a tenth of them at once.
//!
//! `cargo run --release --example servers -- SERVERS GROUPS DATABASES` takes about three minutes, and 12 MB of
//! memory for each server. journal/many-servers.md has the results.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use pagefold_client::{Admin, Client, Settings};
use pagefold_tests::{Pagefold, Sql, binary, connect};
use tempfile::TempDir;

const WATCH: Duration = Duration::from_secs(20);
/// Long enough for every memtable to be folded, and every lease to lapse.
const SETTLE: Duration = Duration::from_secs(75);
const CLIENTS: usize = 32;

/// A page server, which is killed when this is dropped.
struct Server {
    child: Child,
    address: String,
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

struct Fleet {
    servers: Vec<Server>,
    /// The address and the process of each etcd member, group by group.
    etcd: Vec<(String, u32)>,
    _cluster: Pagefold,
    _packs: TempDir,
}

fn main() {
    let numbers: Vec<usize> = std::env::args().skip(1).filter_map(|text| text.parse().ok()).collect();
    let &[servers, groups, databases] = &numbers[..] else { panic!("give SERVERS GROUPS DATABASES") };
    let mut limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    limit.current = limit.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();

    let mut fleet = Fleet::start(servers, groups);
    sleep(WATCH / 2);
    fleet.watch("no databases", || sleep(WATCH));

    let seeds: Vec<_> = fleet.servers.iter().take(10).map(|server| server.address.as_str()).collect();
    let (url, names): (_, Vec<_>) = (seeds.join(","), (0..databases).map(|at| format!("shop{at}")).collect());
    let run = |name: &String, sql: &str| {
        let began = Instant::now();
        connect(&format!("file:{name}?vfs=pagefold&url={url}")).unwrap().run(sql);
        began.elapsed()
    };
    let began = Instant::now();
    each(&names, CLIENTS, |name| run(name, "CREATE TABLE t AS SELECT 1 AS x"));
    println!("created {databases} databases in {:.1?}", began.elapsed());
    let admin = Admin::new(Client::new(Settings::new(&url)).unwrap());
    let places = each(&names, CLIENTS, |name| admin.info(name).unwrap());
    let owned = |server: &Server| places.iter().filter(|place| place.owner == server.address).count();
    println!("databases on a server: {}", spread(fleet.servers.iter().map(owned).collect()));
    let leases: BTreeSet<_> = places.iter().map(|place| (&place.owner, place.listing.group)).collect();
    println!("leases: {}", leases.len());

    sleep(SETTLE);
    fleet.watch("idle databases", || sleep(WATCH));
    fleet.watch("each read every 4 s", || {
        for _ in 0..WATCH.as_secs() / 4 {
            thread::scope(|scope| {
                scope.spawn(|| each(&names, CLIENTS / 4, |name| run(name, "SELECT * FROM t")));
                sleep(Duration::from_secs(4));
            });
        }
    });

    fastrand::shuffle(&mut fleet.servers);
    let mut dead = fleet.servers.split_off(servers - servers.div_ceil(10));
    let is_orphan = |at: &usize| dead.iter().any(|server| server.address == places[*at].owner);
    let (orphans, others): (Vec<_>, Vec<_>) = (0..databases).partition(is_orphan);
    dead.iter_mut().for_each(|server| server.child.kill().unwrap());
    let write = |at: &usize| run(&names[*at], "INSERT INTO t VALUES (2)");
    let (stalls, latencies) = thread::scope(|scope| {
        let others = scope.spawn(|| each(&others, CLIENTS / 4, write));
        (each(&orphans, orphans.len(), write), others.join().unwrap())
    });
    println!(
        "killed {} servers; a write to each of their {} databases: {}",
        dead.len(),
        orphans.len(),
        spread(stalls)
    );
    println!("meanwhile, a write to each of the others: {}", spread(latencies));
    let mut successors = BTreeMap::<_, usize>::new();
    for owner in each(&orphans, CLIENTS, |at| admin.info(&names[*at]).unwrap().owner) {
        *successors.entry(owner).or_default() += 1;
    }
    println!(
        "they went to {} servers, which got: {}",
        successors.len(),
        spread(successors.into_values().collect())
    );
}

impl Fleet {
    fn start(servers: usize, groups: usize) -> Self {
        let packs = TempDir::new().unwrap();
        let folder = packs.path().to_str().unwrap();
        let cluster = Pagefold::cluster(&["--servers=1", &format!("--groups={groups}"), "--packs", folder]);
        let nodes = cluster.nodes();
        let with_role = |role| {
            let nodes = nodes.iter().filter(move |node| node["role"] == role);
            nodes.map(|node| {
                (node["address"].as_str().unwrap().to_owned(), node["pid"].as_u64().unwrap() as u32)
            })
        };
        // The supervisor would restart what is killed, so it keeps only etcd. Its own server soon looks dead.
        let (_, own) = with_role("server").next().unwrap();
        rustix::process::kill_process(
            rustix::process::Pid::from_raw(own as i32).unwrap(),
            rustix::process::Signal::STOP,
        )
        .unwrap();
        let etcd: Vec<_> = with_role("etcd").collect();
        let urls: Vec<_> = etcd.iter().map(|(address, _)| format!("http://{address}")).collect();

        let (began, log) = (Instant::now(), File::create(cluster.path("servers.log")).unwrap());
        let spawn = |number| {
            let mut command = Command::new(binary());
            command.args([
                "serve",
                "--listen=127.0.0.1:0",
                "--cache=16MiB",
                "--packs",
                folder,
                "--data",
                folder,
            ]);
            command.args(urls.chunks(3).map(|group| format!("--etcd={}", group.join(","))));
            command.arg(format!("--home={}", number % groups)).env("TOKIO_WORKER_THREADS", "2");
            let child = command.stdout(Stdio::piped()).stderr(log.try_clone().unwrap()).spawn().unwrap();
            Server { child, address: String::new() }
        };
        let mut servers: Vec<_> = (0..servers).map(spawn).collect();
        for server in &mut servers {
            let line = BufReader::new(server.child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
            server.address = line.rsplit('/').next().unwrap().into();
        }
        println!("started {} servers in {:.2?}", servers.len(), began.elapsed());
        Self { servers, etcd, _cluster: cluster, _packs: packs }
    }

    /// Prints what a server, and what the busiest etcd group, cost during some work.
    fn watch(&self, what: &str, work: impl FnOnce()) {
        let total =
            |figure: &dyn Fn(u32) -> f64| self.servers.iter().map(|it| figure(it.child.id())).sum::<f64>();
        let calls = || -> Vec<f64> {
            self.etcd.chunks(3).map(|group| group.iter().map(|(address, _)| calls(address)).sum()).collect()
        };
        let etcd_cpu = || self.etcd.iter().map(|(_, pid)| cpu_ms(*pid)).sum::<f64>() / self.etcd.len() as f64;
        let (began, cpu_before, calls_before, etcd_before) =
            (Instant::now(), total(&cpu_ms), calls(), etcd_cpu());
        work();
        let (seconds, servers) = (began.elapsed().as_secs_f64(), self.servers.len() as f64);
        let calls: Vec<_> =
            calls().iter().zip(calls_before).map(|(now, then)| (now - then) / seconds).collect();
        let entries = |folder: &'static str| {
            move |pid| fs::read_dir(format!("/proc/{pid}/{folder}")).unwrap().count() as f64
        };
        println!(
            "{what}: a server makes {:.2} calls to etcd and uses {:.2} ms of CPU a second, with {:.0} KB, {:.1} \
             threads and {:.1} files; the busiest group gets {:.0} calls a second, and a member uses {:.0} ms",
            calls.iter().sum::<f64>() / servers,
            (total(&cpu_ms) - cpu_before) / seconds / servers,
            total(&own_kb) / servers,
            total(&entries("task")) / servers,
            total(&entries("fd")) / servers,
            calls.into_iter().fold(0.0, f64::max),
            (etcd_cpu() - etcd_before) / seconds,
        );
    }
}

/// The reads and writes that an etcd member has been sent, by its own count.
fn calls(address: &str) -> f64 {
    let (mut socket, mut metrics) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    socket.read_to_string(&mut metrics).unwrap();
    let counts = metrics
        .lines()
        .filter(|line| line.starts_with("grpc_server_started_total") && line.contains(".KV\""));
    counts.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

fn cpu_ms(pid: u32) -> f64 {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let stats = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("schedstat")).ok());
    stats.map(|stat| stat.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e6).sum()
}

/// A process's memory, without the program that all share.
fn own_kb(pid: u32) -> f64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// Maps on several threads, and keeps the order.
fn each<T: Sync, R: Send>(items: &[T], threads: usize, work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(threads.max(1)).max(1));
        let running: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().map(&work).collect::<Vec<_>>())).collect();
        running.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

fn spread<T: Ord + std::fmt::Debug>(mut values: Vec<T>) -> String {
    values.sort();
    let at = |percent| {
        values.get((values.len().max(1) - 1) * percent / 100).map_or("-".into(), |it| format!("{it:.1?}"))
    };
    format!("least {}, median {}, p99 {}, most {}", at(0), at(50), at(99), at(100))
}
