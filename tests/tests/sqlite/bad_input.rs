//! Mistakes and outages give an error that says what to do, and never a crash or a wait without end.

use std::io::Write;
use std::net::TcpListener;
use std::thread;

use pagefold_tests::{Pagefold, Ports, Sql, code, connect, extension};
use rusqlite::ffi::{SQLITE_BUSY, SQLITE_CANTOPEN, SQLITE_IOERR, SQLITE_IOERR_FSYNC};
use rustix::process::Signal;

use crate::{count, counter, why};

/// Opens `uri` in the shell, and returns what that printed on standard error.
fn complaint(pagefold: &Pagefold, uri: &str) -> String {
    let mut shell = pagefold.client("sqlite3");
    shell.args([":memory:", &format!(".load {}", extension().display()), &format!(".open '{uri}'")]);
    let output = shell.output().unwrap();
    assert!(output.status.code().is_some(), "the shell crashed");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_bad_name_or_time_is_refused_with_its_reason() {
    let (pagefold, ..) = counter();
    let long = "x".repeat(300);
    for (name, parameters, reason) in [
        ("two%20words", "", "letters, digits"),
        ("%ff%fe", "", "letters, digits"),
        (&long, "", "letters, digits"),
        ("/var/shop.db", "", "that is a path"),
        ("missing", "&mode=rw", "missing"),
        ("missing", "&version=1", "missing"),
        ("db", "&at=yesterday", "2027-01-04T09:00:00Z"),
        ("db", "&at=2027-01-04T09:00:00", "2027-01-04T09:00:00Z"),
        ("db", "&at=1960-01-01T00:00:00Z", "since 1970"),
        ("db", "&at=2999-01-01T00:00:00Z", "future"),
        ("db", "&version=-1", "not a number"),
        ("db", "&version=999", "999"),
        ("db", "&version=1&at=2020-01-01T00:00:00Z", "not both"),
        ("db", "&at=2999-01-01", "future"),
        ("db", "&at=2999-01-01%2009:00:00", "future"),
        ("db", "&versoin=1", "did you mean version?"),
        ("db", "&AT=2020-01-01", "did you mean at?"),
        ("db", "&writer=one", "did you mean writers?"),
        ("db", "&uri=pagefold://elsewhere", "did you mean url?"),
        ("db", "&cache=shared", "leave it out"),
        ("db", "&nolock=1", "leave them out"),
    ] {
        let uri = pagefold.uri(name) + parameters;
        assert_eq!(code(connect(&uri)), SQLITE_CANTOPEN, "{uri}");
        let complaint = complaint(&pagefold, &uri);
        assert!(
            complaint.lines().any(|line| line.starts_with("pagefold:") && line.contains(reason)),
            "{complaint}"
        );
    }
    assert!(!pagefold.command(&["list"]).contains("missing"));
}

#[test]
fn a_bad_address_is_refused() {
    for url in ["", "http://127.0.0.1:1", "pagefold://", "pagefold://127.0.0.1:port"] {
        assert_eq!(code(connect(&format!("file:db?vfs=pagefold&url={url}"))), SQLITE_CANTOPEN, "{url}");
    }
}

#[test]
fn a_server_that_is_absent_silent_or_something_else_cannot_be_opened() {
    let ports = Ports::claim();
    let listen = |port| TcpListener::bind(("127.0.0.1", port)).unwrap();
    let (_silent, babbling) = (listen(ports.first + 1), listen(ports.first + 2));
    thread::spawn(move || {
        for mut stream in babbling.incoming().flatten().take(10_000) {
            let _ = stream.write_all(&[0xf7; 4096]);
        }
    });
    thread::scope(|scope| {
        for port in ports.first..ports.first + 3 {
            let uri = format!("file:db?vfs=pagefold&url=pagefold://127.0.0.1:{port}");
            scope.spawn(move || assert_eq!(code(connect(&uri)), SQLITE_CANTOPEN));
        }
    });
}

#[test]
fn a_read_during_an_outage_fails_and_the_connection_recovers() {
    let (mut pagefold, db, _) = counter();
    pagefold.kill();
    let failed = code(db.execute_batch("SELECT n FROM counter"));
    assert!([SQLITE_BUSY, SQLITE_IOERR].contains(&(failed & 0xff)) && failed != SQLITE_IOERR_FSYNC);
    assert!(why(&db).contains("127.0.0.1"), "{}", why(&db));
    pagefold.start();
    assert_eq!(count(&db), 0);
}

#[test]
fn a_commit_that_is_never_answered_says_that_its_outcome_is_unknown() {
    let (pagefold, db, other) = counter();
    db.run("BEGIN; UPDATE counter SET n = n + 1");
    pagefold.signal(Signal::STOP);
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_IOERR_FSYNC);
    assert!(why(&db).contains("may or may not") && db.is_autocommit());
    pagefold.signal(Signal::CONT);
    crate::add(&db, 10);
    assert!([10, 11].contains(&count(&other)));
}
