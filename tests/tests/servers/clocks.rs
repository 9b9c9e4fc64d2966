//! Servers whose clocks disagree.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures::executor::block_on;
use pagefold_history::{Clock, SystemClock, Watermark};
use pagefold_store::CommitStore;
use pagefold_tests::{Ports, Sql, WrongClock, binary, connect, output};

use crate::own_etcd::small_etcd;
use crate::rack::Rack;
use crate::{admin, eventually, uri};

fn command(rack: &Rack, arguments: &[&str]) -> String {
    output(Command::new(binary()).env("PAGEFOLD_URL", rack.address(0)).args(arguments))
}

#[test]
fn the_time_of_a_lost_commit_is_refused_though_its_owners_clock_was_behind_the_last_ones() {
    let mut rack = Rack::of(1);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    command(&rack, &["gc", "shop"]);
    rack.clock.seconds_passed.store(3600, SeqCst);
    eventually("a watermark ran ahead", || {
        let watermarks = block_on(Watermark::read_all(&*rack.packs)).unwrap();
        watermarks.values().flatten().any(|(watermark, _)| watermark.through > SystemClock.wall())
    });
    rack.clock = Arc::default();
    rack.add();
    rack.cable(0).cut.store(true, SeqCst);
    let db = connect(&uri("shop", rack.address(1))).unwrap();
    db.run("INSERT INTO t VALUES (1)");
    let time = db.text("PRAGMA pagefold_time");
    assert!(time.parse::<jiff::Timestamp>().unwrap() <= jiff::Timestamp::now(), "the wrong clock has spread");

    let mut new = Rack::of(0);
    new.packs = rack.packs.clone();
    new.add();
    command(&new, &["recover", "--accept-two-histories"]);
    // On a very slow machine the commit has been folded, and so is not lost.
    if let Ok(past) = connect(&format!("{}&at={time}", uri("shop", new.address(0)))) {
        assert_eq!(past.number("SELECT count(*) FROM t"), 1);
    }
    connect(&uri("shop", new.address(0))).unwrap().run("INSERT INTO t VALUES (2)");
}

#[test]
fn two_machines_overrule_a_third_whose_date_steps_just_after_its_start() {
    let mut rack = Rack::of(0);
    for machine in 1..=3 {
        (rack.host, rack.clock) = ([127, 0, 0, machine], Arc::default());
        rack.add();
    }
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    command(&rack, &["move", "shop", rack.address(2)]);
    let db = connect(&uri("shop", rack.address(2))).unwrap();
    rack.clock.seconds_ahead.store(400 * 86_400, SeqCst);
    db.run("INSERT INTO t VALUES (1)");
    let time: jiff::Timestamp = db.text("PRAGMA pagefold_time").parse().unwrap();
    assert!(time.as_second() <= jiff::Timestamp::now().as_second() + 60, "the commit is dated {time}");
}

#[test]
fn servers_whose_dates_are_all_put_right_at_once_go_on_hearing_each_other() {
    let mut rack = Rack::of(0);
    rack.clock.seconds_ahead.store(40 * 86_400, SeqCst);
    for machine in 1..=3 {
        rack.host = [127, 0, 0, machine];
        rack.add();
    }
    let reports = || block_on(rack.store.scan("member/".into().."member0".into(), 9)).unwrap();
    let hear_each = |times: usize| {
        for _ in 0..times {
            let before = reports();
            eventually("each server reported", || {
                let now = reports();
                assert_eq!(now.len(), 3, "a live server's report has been deleted");
                now.iter().all(|report| !before.contains(report))
            });
        }
    };
    hear_each(2);
    rack.clock.seconds_ahead.store(0, SeqCst);
    hear_each(2);
    for server in 0..3 {
        let name = format!("shop{server}");
        let db = connect(&uri(&name, rack.address(server))).unwrap();
        db.run("CREATE TABLE t(x)");
        let admin = admin(rack.address(server));
        eventually("it was moved", || admin.move_to(&name, rack.address((server + 1) % 3)).is_ok());
    }
}

/// A server that ends with the test.
struct Machine(Child);

impl Drop for Machine {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// Runs a test with the clock of the last of three machines, and a way to run commands through it with a token for an hour.
/// That was issued so many seconds ago.
fn on_third_machine(test: impl FnOnce(&WrongClock, &dyn Fn(i64, &[&str]) -> Command)) {
    let (etcd, folder, ports) = (small_etcd(), tempfile::tempdir().unwrap(), Ports::claim());
    let (clock, issuer) = (WrongClock::right(), WrongClock::right());
    let keys = output(Command::new(binary()).args(["token", "keygen", "key"]).current_dir(&folder));
    std::fs::write(folder.path().join("keys"), keys).unwrap();
    let _machines = [(1, binary()), (2, binary()), (3, clock.program())].map(|(number, program)| {
        let words = format!(
            "serve --data {number} --listen 127.0.0.{number}:{} --etcd {} --token-keys keys --packs",
            ports.first, etcd.url
        );
        let mut serve = Command::new(program);
        serve.args(words.split(' ')).arg(folder.path().join("packs")).current_dir(&folder);
        let mut machine = Machine(serve.stdout(Stdio::piped()).spawn().unwrap());
        BufReader::new(machine.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        machine
    });
    test(&clock, &|age, arguments| {
        issuer.set_ahead_by(-age);
        let words = "token --key key --database * --access admin --expires 1h".split(' ');
        let token = output(Command::new(issuer.program()).args(words).current_dir(&folder));
        let mut command = Command::new(binary());
        command.env("PAGEFOLD_URL", format!("pagefold://127.0.0.3:{}", ports.first));
        command.env("PAGEFOLD_TOKEN", token.trim()).args(arguments);
        command
    });
}

#[test]
fn an_overruled_date_does_not_decide_whether_a_token_has_expired() {
    on_third_machine(|clock, command| {
        for seconds in [-86_400, 86_400] {
            clock.set_ahead_by(seconds);
            let errors = String::from_utf8(command(7200, &["list"]).output().unwrap().stderr).unwrap();
            assert!(errors.contains("the token has expired"), "{seconds}: {errors}");
            output(&mut command(0, &["list"]));
        }
    });
}

#[test]
fn a_query_by_time_has_a_database_that_was_created_under_an_overruled_date() {
    on_third_machine(|clock, command| {
        clock.set_ahead_by(1800);
        output(&mut command(0, &["create", "t/one"]));
        clock.set_ahead_by(0);
        let later = jiff::Timestamp::now().to_string();
        let rows = output(&mut command(0, &["query", "t/*", "SELECT 4711", "--at", &later]));
        assert!(rows.contains("4711"), "{rows}");
    });
}
