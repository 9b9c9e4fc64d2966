//! Clients of the previous release are served in full, and older ones are told to upgrade.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use pagefold_protocol::admin::Cluster;
use pagefold_protocol::frame::{self, Decoder};
use pagefold_protocol::{ProtocolVersion, Refusal, Request, Response};
use pagefold_tests::{MixedLoad, Pagefold, Release, output};

/// Sends one request as a client of `version`.
fn ask(server: &Pagefold, version: ProtocolVersion, request: &Request) -> Response {
    let (mut greeting, mut decoder) = (frame::GREETING, Decoder::default());
    greeting[greeting.len() - 1] = version.0;
    let mut socket = TcpStream::connect(("127.0.0.1", server.port())).unwrap();
    socket.write_all(&[&greeting[..], &frame::encode(1, request).unwrap()].concat()).unwrap();
    loop {
        if let Some(frame) = decoder.frame::<Response>().unwrap() {
            return frame.message;
        }
        let count = socket.read(decoder.space()).unwrap();
        assert_ne!(count, 0);
        decoder.filled(count);
    }
}

/// How many commits a database's owner has taken as rows.
fn row_commits(server: &Pagefold, name: &str) -> u64 {
    let report = server.command(&["hot", name]);
    let counts = report.lines().find_map(|line| line.strip_prefix("Commits: "));
    counts.map_or(0, |counts| counts.split(' ').next().unwrap().parse().unwrap())
}

#[test]
fn a_client_of_version_3_is_refused_and_told_what_to_upgrade() {
    let server = Pagefold::serve();
    let open =
        Request::Cluster(Cluster::Open { name: "shop".parse().unwrap(), create: true, may_recall: false });
    let refusal = ask(&server, ProtocolVersion::V3, &open).unwrap_err();
    assert!(matches!(&refusal, Refusal::Invalid(why) if why.contains("upgrade libpagefold")), "{refusal}");
    assert!(!server.command(&["list"]).contains("shop"));
    ask(&server, ProtocolVersion::OLDEST, &open).unwrap();
}

pagefold_tests::test_previous_release!(
    an_old_extension_refuses_a_copy_that_has_overtaken_it,
    an_old_extension_that_was_ahead_of_a_copy_stays_refused_when_that_draws_level,
    the_releases_validate_each_other_by_rows,
    old_writers_and_new_ones_are_serializable_together,
    old_writers_keep_ordered_ids_in_order,
);

fn an_old_extension_refuses_a_copy_that_has_overtaken_it(old: Release) {
    assert_eq!(write_after_putting_back(&old, Copy::Overtakes), "refused");
    assert_eq!(write_after_putting_back(&old, Copy::OvertakesAndRestarts), "refused");
}

fn an_old_extension_that_was_ahead_of_a_copy_stays_refused_when_that_draws_level(old: Release) {
    assert_eq!(write_after_putting_back(&old, Copy::IsAskedAndDrawsLevel), "refused");
}

#[derive(PartialEq)]
enum Copy {
    Overtakes,
    OvertakesAndRestarts,
    IsAskedAndDrawsLevel,
}

/// An old extension inserts "bob", which is lost, another process "eve", and the first "fay". Returns what that then reads.
fn write_after_putting_back(old: &Release, copy: Copy) -> String {
    let mut server = Pagefold::serve();
    let sql = |server: &Pagefold, statements: &str| server.open("shop").execute_batch(statements).unwrap();
    sql(&server, "CREATE TABLE t(who); CREATE TABLE visits(n)");
    server.stop();
    output(server.client("cp").args(["-a", "data", "copy"]));
    server.start();
    let mut shell = server.client("sqlite3");
    if copy == Copy::IsAskedAndDrawsLevel {
        shell.env("PAGEFOLD_TIMEOUT", "3s");
    }
    let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, mut lines) =
        (shell.stdin.take().unwrap(), BufReader::new(shell.stdout.take().unwrap()).lines());
    let query = "SELECT group_concat(who) FROM t;";
    let open = format!(".load {}\n.open file:shop?vfs=pagefold", old.extension.display());
    writeln!(input, "{open}\nINSERT INTO t VALUES ('bob'); {query}").unwrap();
    assert_eq!(lines.next().unwrap().unwrap(), "bob");

    server.stop();
    std::fs::remove_dir_all(server.data()).unwrap();
    std::fs::rename(server.path("copy"), server.data()).unwrap();
    server.start();
    if copy == Copy::IsAskedAndDrawsLevel {
        sql(&server, "SELECT * FROM t");
        writeln!(input, "{query}\n.print refused").unwrap();
        assert_eq!(lines.next().unwrap().unwrap(), "refused");
    }
    sql(&server, "INSERT INTO t VALUES ('eve')");
    if copy != Copy::IsAskedAndDrawsLevel {
        sql(&server, "INSERT INTO visits VALUES (1)");
    }
    if copy == Copy::OvertakesAndRestarts {
        server.stop();
        server.start();
    }
    writeln!(input, "INSERT INTO t VALUES ('fay'); {query}\n.print refused").unwrap();
    drop(input);
    let read = lines.next().unwrap().unwrap();
    shell.wait().unwrap();
    read
}

fn the_releases_validate_each_other_by_rows(old: Release) {
    let script = "CREATE TABLE t(id INTEGER PRIMARY KEY, a); INSERT INTO t(a) VALUES (1);
        INSERT INTO t(a) VALUES (2) RETURNING id; UPDATE t SET a = 3 WHERE id = 1; SELECT sum(a) FROM t";
    let current = Release::current();
    for (server, client) in [(&old, &current), (&current, &old)] {
        let server = Pagefold::serve_release(server, &["--force-rows"]);
        let load = format!(".load {}", client.extension.display());
        let arguments = [":memory:", &load, ".open file:shop?vfs=pagefold", script];
        assert_eq!(output(server.client("sqlite3").args(arguments)).trim(), "2\n5");
        assert!(row_commits(&server, "shop") > 0);
    }
}

fn old_writers_and_new_ones_are_serializable_together(old: Release) {
    let server = Pagefold::serve_with(&["--force-rows"]);
    let mut load = MixedLoad::start(&old, &server.url, &["shop"]);
    for validation in ["rows", "columns"] {
        server.command(&["set", "shop", "validation", validation]);
        (0..10).for_each(|_| load.progress());
    }
    load.check();
}

fn old_writers_keep_ordered_ids_in_order(old: Release) {
    let server = Pagefold::serve_with(&["--force-rows"]);
    let mut load = MixedLoad::start(&old, &server.url, &["shop"]);
    server.command(&["set", "shop", "ids", "ordered"]);
    (0..10).for_each(|_| load.progress());
    load.check();
}
