//! Clients of the previous release are served in full, and older ones are told to upgrade.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use pagefold_tests::{MixedLoad, Pagefold, Release, output};

/// What the extension of each protocol version sends to open or create `shop`. All but the first two were recorded.
const OPENINGS: [(u8, &[u8]); 4] = [
    (2, b"pagefold\x02\x09\0\0\0\x01\0\0\0\x03\0\x04shop\x01\0"),
    (3, b"pagefold\x02\x0a\0\0\0\0\0\0\0\x01\0\0\0hello\x03\x09\0\0\0\x01\0\0\0\x03\0\x04shop\x01\0"),
    (4, b"pagefold\x02\x0a\0\0\0\0\0\0\0\x01\0\0\0hello\x04\x09\0\0\0\x01\0\0\0\x03\0\x04shop\x01\x01"),
    (
        5,
        b"pagefold\x02\x0a\0\0\0\0\0\0\0\x01\0\0\0hello\x05\
          \x19\0\0\0\0\0\0\0\x01\0\0\0meet\0\x26\x72\x66\x6a\x9b\x5d\x18\xba\x06\x45\x39\x1a\x47\x8d\x68\xee\
          \x0b\0\0\0\x01\0\0\0\x08\0\x01\0\x04shop\x01\x01",
    ),
];

/// Sends bytes, and returns the bodies of the frames that come unasked, and then that of the answer to request 1.
fn exchange(server: &Pagefold, bytes: &[u8]) -> (Vec<Vec<u8>>, Vec<u8>) {
    let mut socket = TcpStream::connect(("127.0.0.1", server.port())).unwrap();
    socket.write_all(bytes).unwrap();
    let mut read = |length: usize| {
        let mut bytes = vec![0; length];
        socket.read_exact(&mut bytes).unwrap();
        bytes
    };
    assert_eq!(read(9), b"pagefold\x02");
    let mut unasked = Vec::new();
    loop {
        let [length, id] = [(); 2].map(|()| u32::from_le_bytes(read(4).try_into().unwrap()));
        match (id, read(length as usize)) {
            (1, answer) => return (unasked, answer),
            (_, body) => unasked.push(body),
        }
    }
}

/// How many commits a database's owner has taken as rows.
fn row_commits(server: &Pagefold, name: &str) -> u64 {
    let report = server.command(&["hot", name]);
    let counts = report.lines().find_map(|line| line.strip_prefix("Commits: "));
    counts.map_or(0, |counts| counts.split(' ').next().unwrap().parse().unwrap())
}

#[test]
fn clients_before_version_7_are_told_to_upgrade_in_words_that_they_show() {
    const IDENTITY: [u8; 2] = [0, 3];
    const INVALID: [u8; 2] = [1, 7];
    let server = Pagefold::serve();
    // Later versions may say the same as version 4, after their own greeting.
    let opening_of = |version: u8| [&OPENINGS[2].1[..26], &[version], &OPENINGS[2].1[27..]].concat();
    let recorded = OPENINGS.map(|(version, opening)| (version, opening.to_vec()));
    for (version, opening) in recorded.into_iter().chain([(6, opening_of(6))]) {
        let (unasked, answer) = exchange(&server, &opening);
        let words = String::from_utf8_lossy(&answer);
        assert!(
            answer.starts_with(&INVALID) && words.contains(&format!("protocol version {version},")),
            "{words}"
        );
        assert!(words.contains("upgrade libpagefold and the pagefold command"), "{words}");
        // Any frame that it can't read would end its connection. It knows a greeting, and version 5 an identity too.
        let is_known = |body: &Vec<u8>| {
            version >= 3 && body.starts_with(b"\x01\0\0\0hello")
                || version == 5 && body.starts_with(&IDENTITY)
        };
        assert!(unasked.iter().all(is_known), "{unasked:?}");
    }
    assert!(!server.command(&["list"]).contains("shop"));

    exchange(&server, &opening_of(7));
    assert!(server.command(&["list"]).contains("shop"), "the same bytes are served under version 7");
}

pagefold_tests::test_previous_release!(
    an_old_extension_refuses_a_copy_that_has_overtaken_it,
    an_old_extension_that_was_ahead_of_a_copy_stays_refused_when_that_draws_level,
    the_releases_validate_each_other_by_rows,
    old_writers_and_new_ones_are_serializable_together,
    old_writers_stay_with_the_owner_while_new_ones_use_its_relays,
    old_writers_keep_ordered_ids_in_order,
    old_writers_leave_no_gap_in_a_table_that_keeps_exact_ids,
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

fn old_writers_stay_with_the_owner_while_new_ones_use_its_relays(old: Release) {
    let cluster = Pagefold::with_relays(&[]);
    let mut load = MixedLoad::start(&old, &cluster.url, &["shop"]);
    // Each time the old ones keep their link to a server that may become a relay.
    for _ in 0..2 {
        let relay = cluster.until_relayed("commits", || load.progress());
        cluster.command(&["move", "shop", &relay]);
    }
    cluster.until_relayed("commits", || load.progress());
    load.check();
}

fn old_writers_keep_ordered_ids_in_order(old: Release) {
    let server = Pagefold::serve_with(&["--force-rows"]);
    let mut load = MixedLoad::start(&old, &server.url, &["shop"]);
    server.command(&["set", "shop", "ids", "ordered"]);
    (0..10).for_each(|_| load.progress());
    load.check();
}

fn old_writers_leave_no_gap_in_a_table_that_keeps_exact_ids(old: Release) {
    let server = Pagefold::serve_with(&["--force-rows"]);
    let mut load = MixedLoad::start(&old, &server.url, &["shop"]);
    server.command(&["set", "shop", "ids", "loose", "--exact", "notes"]);
    (0..10).for_each(|_| load.progress());
    load.check();
    let gaps = server.open("shop").query_row("SELECT max(id) - count(*) FROM notes", [], |row| row.get(0));
    assert_eq!(gaps, Ok(0));
}
