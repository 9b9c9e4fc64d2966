//! Servers of two releases on one commit store.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use pagefold_client::{Admin, At, Client, Connection, Settings, Target};
use pagefold_store::{CommitStore, Etcd, Op, Write};
use pagefold_tests::{MixedLoad, Pagefold, Ports, Release, Sql, binary, connect, output};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::{SHUT_OUT, assert_cannot_start, is_upgraded};

const DATABASES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

/// Two etcd groups of one member each, and a folder of packs.
struct Stores {
    groups: [(Child, String); 2],
    folder: TempDir,
    _ports: Ports,
}

impl Stores {
    fn start() -> Self {
        let (ports, folder) = (Ports::claim(), TempDir::new().unwrap());
        let groups = [0, 1].map(|group| {
            let [url, peers] =
                [0, 1].map(|use_| format!("http://127.0.0.1:{}", ports.first + 2 * group + use_));
            let mut etcd = Command::new("etcd");
            etcd.arg("--data-dir").arg(folder.path().join(format!("etcd{group}")));
            etcd.args([
                "--listen-client-urls",
                &url,
                "--advertise-client-urls",
                &url,
                "--listen-peer-urls",
                &peers,
            ]);
            etcd.arg(format!("--max-txn-ops={}", pagefold_store::MAX_WRITE_OPS));
            etcd.arg("--max-request-bytes=9437184");
            (etcd.stderr(Stdio::null()).spawn().unwrap(), url)
        });
        Self { groups, folder, _ports: ports }
    }

    fn arguments(&self, home: usize) -> Vec<String> {
        let groups = self.groups.iter().map(|(_, url)| format!("--etcd={url}"));
        let packs = self.folder.path().join("packs");
        groups.chain([format!("--home={home}"), format!("--packs={}", packs.display())]).collect()
    }

    fn serve(&self, release: &Release, home: usize) -> Pagefold {
        Pagefold::serve_release(release, &Vec::from_iter(self.arguments(home).iter().map(String::as_str)))
    }

    /// Does to a group's members what an hour of silence would.
    fn forget_members(&self, group: usize) {
        self.write(group, Op::Delete(Bytes::from("member/")..Bytes::from("member0")));
    }

    /// Stores what a server of an earlier version says of itself at a time.
    fn report_as(&self, version: u8, group: usize, at: SystemTime) {
        let micros = at.duration_since(UNIX_EPOCH).unwrap().as_micros() as u64;
        let member = postcard::to_stdvec(&("127.0.0.1:1", 0u64, 0u64, micros, version)).unwrap();
        self.write(group, Op::Put("member/0000000000000001".into(), member.into()));
    }

    #[tokio::main(flavor = "current_thread")]
    async fn write(&self, group: usize, op: Op) {
        let (etcd, deadline) =
            (Etcd::new(&self.groups[group].1).unwrap(), Instant::now() + Duration::from_secs(120));
        // It may still be starting.
        while let Err(error) = etcd.write(vec![Write { guards: Vec::new(), ops: vec![op.clone()] }]).await {
            assert!(Instant::now() < deadline, "{error}");
            sleep(Duration::from_millis(100));
        }
    }
}

impl Drop for Stores {
    fn drop(&mut self) {
        for (etcd, _) in &mut self.groups {
            let _ = etcd.kill();
            let _ = etcd.wait();
        }
    }
}

fn url_of(servers: &[&Pagefold]) -> String {
    let addresses = servers.iter().map(|server| format!("127.0.0.1:{}", server.port()));
    format!("pagefold://{}", Vec::from_iter(addresses).join(","))
}

pub fn wait_until_upgraded(server: &Pagefold) {
    wait_until("the upgrade is complete", || is_upgraded(server));
}

fn wait_until(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_server_does_not_start_beside_one_of_version_3_but_does_once_that_is_silent() {
    start_beside(3);
}

#[test]
fn a_server_does_not_start_beside_one_of_version_4_but_does_once_that_is_silent() {
    start_beside(4);
}

fn start_beside(version: u8) {
    let stores = Stores::start();
    stores.report_as(version, 1, still_reporting());
    assert_cannot_start_beside(&stores, version);

    stores.report_as(version, 1, SystemTime::now() - Duration::from_secs(60));
    let server = stores.serve(&Release::current(), 0);
    server.open("shop").run("CREATE TABLE t(x)");
    server.command(&["set", "shop", "ids", "declared"]);
    wait_until_upgraded(&server);
}

/// The date of a report that stays fresh for as long as a new server tries to start.
fn still_reporting() -> SystemTime {
    SystemTime::now() + Duration::from_secs(600)
}

fn assert_cannot_start_beside(stores: &Stores, version: u8) {
    let (data, words) =
        (stores.folder.path().join("data"), format!("127.0.0.1:1 has protocol version {version}"));
    assert_cannot_start(&Release::current(), &data, &stores.arguments(0), &words);
}

pagefold_tests::test_previous_release!(
    servers_are_upgraded_one_at_a_time_under_old_and_new_clients,
    an_old_server_that_was_given_up_for_dead_can_own_nothing_when_it_wakes,
    a_server_that_starts_after_an_old_one_has_left_gives_it_time_to_stop,
    an_unfinished_upgrade_of_the_previous_release_keeps_this_one_out_until_its_old_server_is_gone,
    a_client_knows_what_its_server_understands,
    tokens_and_tls_work_between_the_releases,
    an_old_extension_is_held_to_the_limit_on_size,
);

fn servers_are_upgraded_one_at_a_time_under_old_and_new_clients(previous: Release) {
    let (stores, current) = (Stores::start(), Release::current());
    let [mut first, mut second, mut last] = [0, 1, 0].map(|home| stores.serve(&previous, home));
    let mut load = MixedLoad::start(&previous, &url_of(&[&first, &second, &last]), &DATABASES);

    // Until the last is upgraded, a server can go back, and must then read all that the new release has stored.
    for release in [&current, &previous, &current] {
        for server in [&mut first, &mut second] {
            server.stop();
            load.progress();
            server.start_release(release);
            load.progress();
        }
        // One that has crashed may be about to come back as it was.
        last.kill();
        load.progress();
        for name in DATABASES {
            output(first.client(&previous.binary).args(["gc", name]));
        }
        assert!(release.binary == previous.binary || !is_upgraded(&first));
        // What the previous release has stays on meanwhile.
        first.command(&["set", DATABASES[0], "ids", "declared"]);
        assert!(first.command(&["info", DATABASES[0]]).contains("declared"));
        last.start();
        load.progress();
    }

    last.kill();
    last.start_release(&current);
    [&first, &second, &last].into_iter().for_each(wait_until_upgraded);
    load.progress();
    // Leases and ownership records that were rewritten under their holders still change hands.
    first.kill();
    load.progress();
    first.start();
    second.stop();
    load.check();

    for name in DATABASES {
        output(first.client(&previous.binary).args(["verify", name]));
    }
    assert_cannot_start(&previous, &second.data(), &stores.arguments(1), SHUT_OUT);
}

fn an_old_server_that_was_given_up_for_dead_can_own_nothing_when_it_wakes(previous: Release) {
    let stores = Stores::start();
    let sleeper = stores.serve(&previous, 1);
    for name in ["moved", "left"] {
        sleeper.open(name).run("CREATE TABLE t(x); INSERT INTO t VALUES (1)");
    }
    let new = stores.serve(&Release::current(), 0);
    sleeper.signal(Signal::STOP);
    new.open("moved").run("UPDATE t SET x = 2");
    assert!(!is_upgraded(&new));

    stores.forget_members(1);
    wait_until_upgraded(&new);
    // Or its orphan scan would soon take the database that was left, and so hide whether the sleeper could have.
    new.signal(Signal::STOP);
    // The sleeper's lease runs out meanwhile.
    sleep(Duration::from_millis(2500));
    sleeper.signal(Signal::CONT);
    for name in ["moved", "left", "created"] {
        assert!(
            connect(&sleeper.uri(name)).and_then(|db| db.execute_batch("CREATE TABLE u(x)")).is_err(),
            "it served {name}"
        );
    }

    new.signal(Signal::CONT);
    drop(sleeper);
    for (name, value) in [("moved", 2), ("left", 1)] {
        assert_eq!(new.open(name).number("SELECT x FROM t"), value);
        assert_eq!(new.open(name).number("SELECT count(*) FROM sqlite_schema"), 1);
    }
}

/// The new server can't tell that the old one has exited: it would find the same while that still answered clients.
fn a_server_that_starts_after_an_old_one_has_left_gives_it_time_to_stop(previous: Release) {
    let stores = Stores::start();
    let mut old = stores.serve(&previous, 0);
    old.open("shop").run("CREATE TABLE t(x)");
    old.stop();
    let left = Instant::now();
    wait_until_upgraded(&stores.serve(&Release::current(), 0));
    assert!(left.elapsed() >= Duration::from_secs(20));
}

fn an_unfinished_upgrade_of_the_previous_release_keeps_this_one_out_until_its_old_server_is_gone(
    previous: Release,
) {
    let stores = Stores::start();
    stores.report_as(6, 1, still_reporting());
    let mut old = stores.serve(&previous, 0);
    let mut load = MixedLoad::start(&previous, &old.url, &["shop"]);
    let waits_for_version_6 = |server: &Pagefold| {
        let status = server.client(&previous.binary).arg("status").output().unwrap();
        String::from_utf8(status.stdout).unwrap().contains("upgrade")
    };
    assert_cannot_start_beside(&stores, 6);
    assert!(waits_for_version_6(&old), "the attempt has shut version 6 out");
    load.progress();

    // The previous release would wait an hour for a server that has crashed.
    stores.report_as(6, 1, SystemTime::now() - Duration::from_secs(60));
    let new = stores.serve(&Release::current(), 1);
    wait_until("version 6 is shut out", || !waits_for_version_6(&old));
    old.kill();
    old.start();
    load.progress();
    assert!(!is_upgraded(&new));
    load.check();
}

fn a_client_knows_what_its_server_understands(previous: Release) {
    for release in [previous, Release::current()] {
        let server = Pagefold::serve_release(&release, &[]);
        let client = Client::new(Settings::new(&server.url)).unwrap();
        let target = Target { name: "shop".into(), at: At::Latest, create: true, read_only: false };
        assert_eq!(Connection::open(client.clone(), target).unwrap().server_version(), release.version);
        assert_eq!(Admin::new(client).list().unwrap().len(), 1);
    }
}

fn tokens_and_tls_work_between_the_releases(previous: Release) {
    let folder = TempDir::new().unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(path("certificate"), identity.cert.pem()).unwrap();
    fs::write(path("private"), identity.signing_key.serialize_pem()).unwrap();
    let token = |arguments: &[&str]| output(Command::new(&previous.binary).arg("token").args(arguments));
    fs::write(path("trusted"), token(&["keygen", &path("signing")])).unwrap();
    let token = token(&["--key", &path("signing"), "--database", "*", "--access", "admin"]);

    let keys = ["--token-keys", &path("trusted")];
    let tls = ["--tls-cert", &path("certificate"), "--tls-key", &path("private")];
    for (server, client) in [(&previous, &binary()), (&Release::current(), &previous.binary)] {
        for arguments in [keys.to_vec(), [&keys[..], &tls].concat()] {
            let server = Pagefold::serve_release(server, &arguments);
            let mut list = server.client(client);
            list.arg("list").env("PAGEFOLD_CA", path("certificate"));
            assert!(String::from_utf8(list.output().unwrap().stderr).unwrap().contains("needs a token"));
            output(list.env("PAGEFOLD_TOKEN", token.trim()));
        }
    }
}

fn an_old_extension_is_held_to_the_limit_on_size(previous: Release) {
    let server = Pagefold::serve_with(&["--max-database-size", "1MB"]);
    let run = |sql: &str| {
        let load = format!(".load {}", previous.extension.display());
        server
            .client("sqlite3")
            .args([":memory:", &load, ".open file:shop?vfs=pagefold", sql])
            .output()
            .unwrap()
    };
    assert!(run("CREATE TABLE t(x); INSERT INTO t VALUES (zeroblob(700000))").status.success());
    // The larger is sent ahead of its commit, in batches.
    for bytes in [700_000, 3_000_000] {
        let refused = run(&format!("INSERT INTO t VALUES (zeroblob({bytes}))"));
        assert!(!refused.status.success(), "{refused:?}");
    }
    assert_eq!(server.open("shop").number("SELECT count(*) FROM t"), 1);
}
