//! Writers whose clocks disagree with their server's.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use pagefold_tests::{Following, Pagefold, Sql, WrongClock, binary, extension, output};

use crate::rack::Rack;
use crate::{eventually, uri};

const DISPUTED: &str = "no other machine tells which";

/// An application's machine, whose date is ahead by so many seconds.
fn machine(seconds: i64) -> WrongClock {
    let clock = WrongClock::right();
    clock.reboot();
    clock.set_ahead_by(seconds);
    clock
}

/// Runs a statement in SQLite's shell, and returns all that it prints.
fn shell(command: &mut Command, uri: &str, sql: &str) -> String {
    command.arg(":memory:").arg(format!(".load {}", extension().display())).arg(".log stderr");
    let printed = command.args([&format!(".open {uri}"), sql]).output().unwrap();
    String::from_utf8([printed.stdout, printed.stderr].concat()).unwrap().trim().into()
}

/// Commits one more row from a machine. Returns a time after that, and before any later commit.
fn write(machine: &WrongClock, uri: &str) -> String {
    let sql = "BEGIN; CREATE TABLE IF NOT EXISTS t(a); INSERT INTO t VALUES (1); COMMIT";
    assert_eq!(shell(Command::new("sqlite3").env("LD_PRELOAD", machine.library()), uri, sql), "");
    jiff::Timestamp::now().to_string()
}

fn rows_at(uri: &str, time: &str) -> String {
    shell(&mut Command::new("sqlite3"), &format!("{uri}&at={time}"), "SELECT count(*) FROM t")
}

#[track_caller]
fn assert_disputed(uri: &str, time: &str) {
    let answer = rows_at(uri, time);
    assert!(answer.contains(DISPUTED), "{answer}");
}

#[test]
fn a_dispute_and_its_lifting_reach_restarts_forks_recoveries_and_followers() {
    let (mut source, follower, wrong) = (Pagefold::serve(), Pagefold::serve(), machine(3600));
    let shop = source.uri("shop");
    source.open("shop").run("CREATE TABLE t(a)");
    let before = jiff::Timestamp::now().to_string();
    let during = write(&wrong, &shop);
    let exact = write(&wrong, &shop);
    source.kill();
    source.start();
    let following = Following::start(&source.url, &follower.url);
    let answers = |source: &Pagefold, fork: &str| {
        let (copy, backup) = (Pagefold::serve(), source.path("backup").display().to_string());
        source.command(&["fork", "shop", fork, "--same-tenant"]);
        source.command(&["backup", "--to", &backup]);
        copy.command(&["recover", "--from", &backup]);
        following.catch_up();
        [&shop, &source.uri(fork), &copy.uri("shop"), &follower.uri("shop")].map(|uri| rows_at(uri, &during))
    };
    answers(&source, "early").iter().for_each(|answer| assert!(answer.contains(DISPUTED), "{answer}"));
    assert_eq!(rows_at(&shop, &before), "0");

    // This dispute is one that the follower gets with its commit.
    let other = source.uri("other");
    source.open("other").run("CREATE TABLE t(a)");
    following.catch_up();
    let later = write(&wrong, &other);
    eventually("the follower refused it", || rows_at(&follower.uri("other"), &later).contains(DISPUTED));

    source.command(&["trust-dates", "shop", "--from", &before, "--to", &exact]);
    eventually("the follower opened it", || rows_at(&follower.uri("shop"), &during) == "1");
    assert_eq!(answers(&source, "late"), ["1"; 4]);
    assert!(source.command(&["log", "--cluster", "shop"]).contains("trust-dates"));
    source.kill();
    source.start();
    assert_eq!(rows_at(&shop, &during), "1");
    assert_disputed(&shop, &jiff::Timestamp::now().to_string());
    assert_disputed(&source.uri("early"), &during);
    source.command(&["trust-dates", "*", "--from", "-1h", "--to", "+2h"]);
    assert_eq!(rows_at(&source.uri("early"), &during), "1");
}

#[test]
fn a_writer_only_raises_the_alarm_once_another_machine_bears_the_server_out() {
    let (server, right, wrong) = (Pagefold::serve_with(&["--metrics=+1"]), machine(0), machine(3600));
    let shop = server.uri("shop");
    let first = write(&wrong, &shop);
    assert_disputed(&shop, &first);
    // The server's own machine is no witness.
    server.open("other").run("CREATE TABLE t(a)");
    assert_disputed(&shop, &first);

    // A commit that is held up confirms nothing.
    eventually("it was borne out", || {
        write(&right, &server.uri("other"));
        rows_at(&shop, &first) == "1"
    });
    assert_eq!(rows_at(&shop, &write(&machine(-3600), &shop)), "2");
    let counts = ["clock_disagreements", "clock_disputes"];
    assert_eq!(counts.map(|name| server.counter(name)), [2, 1]);

    // A right writer would be ahead too, had the server been frozen for an hour since. Only a later word tells.
    let last = write(&wrong, &shop);
    assert_disputed(&shop, &last);
    eventually("it was borne out again", || {
        write(&right, &server.uri("other"));
        rows_at(&shop, &last) == "3"
    });
}

#[test]
fn a_dispute_with_a_lone_writer_ends_when_its_clock_is_put_right() {
    let (server, writer) = (Pagefold::serve(), machine(0));
    let shop = server.uri("shop");
    write(&writer, &shop);
    writer.set_ahead_by(3600);
    let time = write(&writer, &shop);
    assert_disputed(&shop, &time);
    writer.set_ahead_by(0);
    eventually("it was borne out", || {
        write(&writer, &shop);
        rows_at(&shop, &time) == "2"
    });
}

#[test]
fn no_writer_bars_a_time_where_two_servers_bear_each_other_out() {
    let (mut rack, writer) = (Rack::of(0), machine(0));
    for host in 1..=2 {
        rack.host = [127, 0, 0, host];
        rack.add();
    }
    let shop = uri("shop", rack.address(0));
    output(Command::new(binary()).env("PAGEFOLD_URL", rack.address(0)).args(["create", "shop"]));
    writer.set_ahead_by(3600);
    let first = write(&writer, &shop);
    eventually("the servers had compared their clocks", || rows_at(&shop, &first) == "1");
    for (seconds, rows) in [1, -1, 30, -30, 400 * 86_400, -400 * 86_400].into_iter().zip(2..) {
        writer.set_ahead_by(seconds);
        let (before, after) = (jiff::Timestamp::now().to_string(), write(&writer, &shop));
        assert_eq!(
            [before, after].map(|time| rows_at(&shop, &time)),
            [rows - 1, rows].map(|it| it.to_string())
        );
    }
}

#[test]
fn a_server_that_is_paused_in_a_commit_disputes_nothing() {
    let (server, writer) = (Pagefold::serve_with(&["--metrics=+1"]), machine(0));
    let db = server.open("shop");
    db.run("CREATE TABLE t(a); BEGIN; INSERT INTO t VALUES (1)");
    server.signal(rustix::process::Signal::STOP);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            sleep(Duration::from_millis(1500));
            server.signal(rustix::process::Signal::CONT);
        });
        db.run("COMMIT");
    });
    write(&writer, &server.uri("shop"));
    assert_eq!(server.counter("clock_disagreements"), 0);
}
