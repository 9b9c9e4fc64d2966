//! A server on an etcd that an operator runs: its limits, its quota and its certificates.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use pagefold_store::etcd::{Credentials, MemberClient};
use pagefold_store::{CommitStore, Etcd, Guard, Op, Write};
use pagefold_tests::*;
use rustix::fs::{CWD, RenameFlags};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::eventually;
use crate::tunnel::Tunnel;

const DOCUMENTED: &str = "--max-request-bytes=9437184 --max-txn-ops=4096 --heartbeat-interval=30 \
    --election-timeout=300 --auto-compaction-mode=periodic --auto-compaction-retention=5s";

/// A group of one member.
pub struct OwnEtcd {
    pub url: String,
    command: Command,
    child: Child,
    _own: (TempDir, Ports),
}

impl OwnEtcd {
    fn start(scheme: &str, flags: &str) -> Self {
        let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::claim());
        let url = format!("{scheme}://127.0.0.1:{}", ports.first);
        let peer = format!("http://127.0.0.1:{}", ports.first + 1);
        let mut command = Command::new("etcd");
        command.args(["--listen-client-urls", &url, "--advertise-client-urls", &url]);
        command.args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer]);
        command.arg(format!("--initial-cluster=default={peer}")).args(flags.split_whitespace());
        command.current_dir(&folder).stderr(Stdio::null());
        Self { url, child: command.spawn().unwrap(), command, _own: (folder, ports) }
    }

    pub fn signal(&self, signal: rustix::process::Signal) {
        rustix::process::kill_process(rustix::process::Pid::from_child(&self.child), signal).unwrap();
    }

    fn kill(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }

    /// Calls a method through etcd's JSON gateway, with a request that Python evaluates.
    fn ask(&self, method: &str, request: &str) -> bool {
        self.ask_often(method, request, 1)
    }

    fn ask_often(&self, method: &str, request: &str, times: usize) -> bool {
        let program = format!(
            "import json, urllib.request as r; \
             body = json.dumps({request}).encode(); \
             [r.build_opener(r.ProxyHandler({{}})).open('{}/v3/{method}', body) for _ in range({times})]",
            self.url
        );
        Command::new("python3").args(["-c", &program]).output().unwrap().status.success()
    }
}

impl Drop for OwnEtcd {
    fn drop(&mut self) {
        self.kill();
    }
}

pub fn small_etcd() -> OwnEtcd {
    OwnEtcd::start("http", &format!("{DOCUMENTED} --quota-backend-bytes={}", 32 << 20))
}

#[test]
fn an_etcd_with_default_limits_is_named_and_takes_a_large_step_in_parts() {
    let etcd = OwnEtcd::start("http", "");
    let pagefold = Pagefold::serve_with(&["--etcd", &etcd.url]);
    let advice = "start it with --max-request-bytes=9437184 --max-txn-ops=4096";
    assert!(pagefold.command(&["status"]).contains(advice));
    let doctor = pagefold.client(binary()).arg("doctor").output().unwrap();
    let said = String::from_utf8(doctor.stdout).unwrap();
    assert!(!doctor.status.success() && said.contains(advice) && said.contains("--quota-backend"), "{said}");

    let write = |number: u8| {
        let guard =
            Guard { key: vec![0xff, number].into(), value: (number % 3 == 1).then(|| "other".into()) };
        Write { ops: vec![Op::Put(guard.key.clone(), vec![0; 30_000].into())], guards: vec![guard] }
    };
    let client = Etcd::new(&etcd.url).unwrap();
    let held = Runtime::new().unwrap().block_on(client.write((0..200).map(write).collect())).unwrap();
    assert!(held.into_iter().eq((0..200).map(|number| number % 3 != 1)));
}

#[test]
fn a_full_etcd_refuses_commits_serves_reads_and_resumes() {
    let etcd = small_etcd();
    let mut pagefold = Pagefold::serve_with(&["--etcd", &etcd.url.replace("127.0.0.1", "localhost")]);
    let shop = pagefold.open("shop");
    shop.run("CREATE TABLE t(a)");
    let [packs, away] = ["packs", "away"].map(|name| pagefold.data().join(name));
    // In one step, or the server may make the folder anew in between.
    let swap = || rustix::fs::renameat_with(CWD, &packs, CWD, &away, RenameFlags::EXCHANGE).unwrap();
    fs::write(&away, "").unwrap();
    swap();

    let insert = || shop.execute("INSERT INTO t VALUES (randomblob(500000))", []);
    let (runtime, member) = (Runtime::new().unwrap(), MemberClient::new(&etcd.url, &Credentials::default()));
    let size = || runtime.block_on(member.as_ref().unwrap().size()).unwrap();
    let mut saved = 0;
    eventually("commits are refused", || match insert() {
        Ok(_) => {
            saved += 1;
            assert!(saved < 67, "commits have gone past the quota");
            false
        }
        Err(error) => is_busy(&error) && size().in_use > 24 << 20,
    });
    assert!(!size().has_alarm);
    assert_eq!(shop.number("SELECT count(*) FROM t"), saved);

    swap();
    eventually("commits are taken again", || insert().is_ok());
    pagefold.kill();
    pagefold.start();
    assert_eq!(shop.number("SELECT count(*) FROM t"), saved + 1);
}

#[test]
fn an_etcd_whose_file_has_reached_the_quota_is_defragmented_and_its_alarm_cleared() {
    let etcd = small_etcd();
    let pagefold = Pagefold::serve_with(&["--etcd", &etcd.url]);
    let shop = pagefold.open("shop");
    shop.run("CREATE TABLE t(a)");
    // Faster than etcd compacts, which a process for each put is not on a busy machine.
    eventually("etcd is full", || !etcd.ask_often("kv/put", "dict(key='anVuaw==', value='A' * 2000000)", 50));
    assert!(etcd.ask("kv/deleterange", "dict(key='anVuaw==')"));
    eventually("etcd takes puts again", || {
        shop.execute("INSERT INTO t VALUES (1)", []).is_ok()
            && etcd.ask("kv/put", "dict(key='anVuaw==', value='A' * 2000000)")
    });
}

#[test]
fn renewed_certificates_are_used_at_the_next_connection_to_etcd() {
    let (folder, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
    let path = |name: &str| folder.path().join(name);
    let renew = || {
        for name in ["etcd", "server"] {
            let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
            fs::write(path(&format!("{name}.key")), made.signing_key.serialize_pem()).unwrap();
            fs::write(path(&format!("{name}.pem")), made.cert.pem()).unwrap();
        }
    };
    renew();
    let flags =
        "--client-cert-auth --trusted-ca-file=@/server.pem --cert-file=@/etcd.pem --key-file=@/etcd.key";
    let mut etcd = OwnEtcd::start("https", &flags.replace('@', folder.path().to_str().unwrap()));
    let [authority, certificate, key] = ["etcd.pem", "server.pem", "server.key"].map(|name| Some(path(name)));
    let client = Etcd::with_credentials(&etcd.url, &Credentials { authority, certificate, key }).unwrap();
    let writes = || runtime.block_on(client.write(vec![Write::default()])).is_ok();
    eventually("the first certificates work", writes);
    etcd.kill();
    renew();
    etcd.child = etcd.command.spawn().unwrap();
    eventually("the renewed ones work", writes);
}

#[test]
fn a_listed_address_that_leads_to_another_group_is_never_used() {
    let (ours, stranger, runtime) = (small_etcd(), small_etcd(), Runtime::new().unwrap());
    for (etcd, value) in [(&ours, "ours"), (&stranger, "theirs")] {
        let client = Etcd::new(&etcd.url).unwrap();
        let write = || vec![Write { guards: Vec::new(), ops: vec![Op::Put("whose".into(), value.into())] }];
        eventually("etcd starts", || runtime.block_on(client.write(write())).is_ok());
    }
    let whose = |urls: [&str; 3]| {
        let memo = pagefold_store::etcd::Memo { path: "no memo".into(), key: "key".into() };
        let [client] = Etcd::several(&urls.join(","), Some(memo)).unwrap();
        runtime.block_on(client.get("whose".into()))
    };
    // So that the stranger answers first.
    let far = format!("http://{}", Tunnel::slowly_to(ours._own.1.first, Duration::from_micros(100)).address);
    for _ in 0..5 {
        eventually("ours answers", || {
            whose([&stranger.url, &far, &far]).map(|it| assert_eq!(it.unwrap(), "ours")).is_ok()
        });
    }
    let down = format!("http://127.0.0.1:{}", ours._own.1.first + 2);
    assert!(whose([&stranger.url, &far, &down]).is_err());
    assert!(whose([&stranger.url, &down, &down]).is_err());

    let both = format!("{},{}", ours.url, stranger.url);
    let doctor = Command::new(binary()).args(["doctor", "--etcd", &both]).output().unwrap();
    assert!(String::from_utf8(doctor.stdout).unwrap().contains("is of another group"));
}

#[test]
fn an_outage_counts_only_once_against_the_timeout_of_a_writer_in_line() {
    let etcd = small_etcd();
    let pagefold = Pagefold::serve_with(&["--etcd", &etcd.url]);
    let [holder, waiter] =
        [(); 2].map(|()| connect(&format!("{}&writers=one", pagefold.uri("shop"))).unwrap());
    holder.run("CREATE TABLE t(a)");
    waiter.run("PRAGMA busy_timeout = 12500; SELECT * FROM t");
    holder.run("BEGIN EXCLUSIVE");
    let waiter = thread::spawn(move || waiter.run("BEGIN IMMEDIATE; INSERT INTO t VALUES (1); COMMIT"));
    for (millis, signal) in [(200, Signal::STOP), (6500, Signal::CONT)] {
        thread::sleep(Duration::from_millis(millis));
        kill_process(Pid::from_child(&etcd.child), signal).unwrap();
    }
    thread::sleep(Duration::from_secs(1));
    holder.run("ROLLBACK");
    waiter.join().unwrap();
    assert_eq!(holder.number("SELECT count(*) FROM t"), 1);
}

#[test]
fn two_urls_of_one_member_are_one_replica() {
    let (etcd, runtime) = (small_etcd(), Runtime::new().unwrap());
    let alias = Tunnel::slowly_to(etcd._own.1.first, Duration::from_micros(100));
    let client = Etcd::new(&format!("{},http://{}", etcd.url, alias.address)).unwrap();
    eventually("both answer", || {
        let answers = client.scan_replicas("a".into().."b".into(), 1, false);
        let answers: Result<Vec<_>, _> = runtime.block_on(futures::TryStreamExt::try_collect(answers));
        answers.map(|all| assert_eq!(all.len(), 1)).is_ok()
    });
}
