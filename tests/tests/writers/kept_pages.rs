//! Beside a cursor that is open across a commit, a connection uses only the pages that are proved to be of the new version.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, connect, extension, is_busy};
use rusqlite::types::FromSql;
use rusqlite::{Connection, Result};

use crate::{LONG_LEASE, up_to};

/// Stands between the clients and their server.
#[derive(Default)]
struct Link {
    /// Whether the connection that next carries a page or more is to break before the answer.
    loses_answer: AtomicBool,
    holds_uploads: AtomicBool,
    has_held_upload: AtomicBool,
}

impl Link {
    fn before_a_server() -> (Arc<Self>, Pagefold) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE, "--advertise", &address]);
        let (link, port) = (Arc::<Self>::default(), pagefold.port());
        let shared = link.clone();
        thread::spawn(move || {
            for client in listener.incoming().map_while(std::io::Result::ok) {
                let link = shared.clone();
                thread::spawn(move || {
                    TcpStream::connect(("127.0.0.1", port)).map(|it| link.join(&client, &it))
                });
            }
        });
        (link, pagefold)
    }

    fn join(&self, client: &TcpStream, server: &TcpStream) {
        let (is_doomed, mut sent) = (AtomicBool::new(false), 0);
        thread::scope(|scope| {
            scope.spawn(|| forward(server, client, |_| !is_doomed.load(SeqCst)));
            forward(client, server, |count| {
                sent += if self.holds_uploads.load(SeqCst) { count } else { 0 };
                while sent > 500_000 && self.holds_uploads.load(SeqCst) {
                    self.has_held_upload.store(true, SeqCst);
                    thread::sleep(Duration::from_millis(5));
                }
                is_doomed.fetch_or(count > 3000 && self.loses_answer.swap(false, SeqCst), SeqCst);
                true
            });
        });
    }
}

fn forward(mut from: &TcpStream, mut to: &TcpStream, mut passes: impl FnMut(usize) -> bool) {
    let mut buffer = vec![0; 1 << 16];
    _ = to.set_nodelay(true);
    while let Ok(count @ 1..) = from.read(&mut buffer)
        && passes(count)
        && to.write_all(&buffer[..count]).is_ok()
    {}
    _ = [from, to].map(|socket| socket.shutdown(Shutdown::Both));
}

fn shop(pagefold: &Pagefold) -> Connection {
    let db = pagefold.open("db");
    db.busy_timeout(Duration::from_secs(60)).unwrap();
    db.run(&format!(
        "CREATE TABLE events(id INTEGER PRIMARY KEY AUTOINCREMENT, what); CREATE TABLE todo(id INTEGER PRIMARY KEY);
         CREATE TABLE docs(id INTEGER PRIMARY KEY AUTOINCREMENT, body);
         INSERT INTO events {} SELECT i, hex(randomblob(60)) FROM n;
         INSERT INTO docs SELECT id, 'draft of a document' FROM events LIMIT 20; INSERT INTO todo SELECT id FROM docs LIMIT 6",
        up_to(30_000)
    ));
    db
}

fn beside_cursor<T>(db: &Connection, work: impl FnOnce() -> T) -> T {
    let mut query = db.prepare("SELECT id FROM todo").unwrap();
    let mut cursor = query.query([]).unwrap();
    assert!(cursor.next().unwrap().is_some());
    work()
}

#[track_caller]
fn assert_right_or_busy<T: FromSql + PartialEq>(db: &Connection, query: &str, expected: &T) {
    let found: Result<T> = db.prepare_cached(query).and_then(|mut it| it.query_row([], |row| row.get(0)));
    assert!(found.as_ref().map_or_else(is_busy, |found| found == expected), "{query}: {:?}", found.err());
}

/// Lengthens documents beside a cursor until one is busy, and checks what is then stored. Returns how many it has saved.
fn lengthen(pagefold: &Pagefold, before_each: impl Fn(), afterwards: impl FnOnce()) -> usize {
    let db = connect(&format!("{}&writers=one", pagefold.uri("db"))).unwrap();
    db.busy_timeout(Duration::from_secs(60)).unwrap();
    let (body, query) =
        (|id| format!("{id:07} ").repeat(1200), |id| format!("SELECT body FROM docs WHERE id = {id}"));
    let saves = |id: &i64| {
        before_each();
        let outcome = db.execute("UPDATE docs SET body = ? WHERE id = ?", (body(*id), id));
        assert!(outcome.as_ref().err().is_none_or(is_busy), "{outcome:?}");
        outcome.is_ok()
    };
    let saved = beside_cursor(&db, || {
        let saved: Vec<_> = (1..=6).take_while(saves).collect();
        db.run("PRAGMA shrink_memory");
        saved.iter().for_each(|id| assert_right_or_busy(&db, &query(*id), &body(*id)));
        saved
    });
    afterwards();
    let reader = pagefold.open("db");
    reader.check();
    saved.iter().for_each(|id| assert!(reader.text(&query(*id)) == body(*id)));
    saved.len()
}

/// Does that while another process is sending an index, for which the pages at the file's end are set aside.
fn lengthen_beside_an_index(secure_delete: &str, loses_answers: bool) {
    const BUILD: &str = "import sqlite3, sys
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1])
sqlite3.connect(sys.argv[2], uri=True, timeout=120).execute('CREATE INDEX by_what ON events(what)')";
    let (link, mut pagefold) = Link::before_a_server();
    shop(&pagefold);
    pagefold.command(&["set", "db", "secure_delete", secure_delete]);
    // An owner that has not seen the file grow leaves no pages to others.
    pagefold.stop();
    pagefold.start();
    link.holds_uploads.store(true, SeqCst);
    let mut python = pagefold.client("/usr/bin/python3");
    let mut builder = python.args(["-c", BUILD]).arg(extension()).arg(pagefold.uri("db")).spawn().unwrap();
    while !link.has_held_upload.load(SeqCst) {
        assert!(builder.try_wait().unwrap().is_none());
        thread::sleep(Duration::from_millis(5));
    }
    let finish_index = || {
        link.loses_answer.store(false, SeqCst);
        link.holds_uploads.store(false, SeqCst);
        builder.wait().unwrap();
    };
    assert!(lengthen(&pagefold, || link.loses_answer.store(loses_answers, SeqCst), finish_index) > 0);
    assert!(builder.wait().unwrap().success());
}

#[test]
fn a_zeroed_commit_that_was_renumbered_leaves_no_old_numbers_in_use() {
    lengthen_beside_an_index("on", false);
}

#[test]
fn a_renumbered_commit_whose_answer_was_lost_leaves_no_old_numbers_in_use() {
    lengthen_beside_an_index("off", true);
}

#[test]
fn a_lone_writers_loop_finishes_though_its_commits_are_zeroed_or_their_answers_lost() {
    for (secure_delete, loses_answers) in [("on", false), ("off", true), ("on", true)] {
        for last_event in [30_000, 20_000] {
            let (link, pagefold) = Link::before_a_server();
            shop(&pagefold).run(&format!("DELETE FROM events WHERE id > {last_event}"));
            pagefold.command(&["set", "db", "secure_delete", secure_delete]);
            assert_eq!(lengthen(&pagefold, || link.loses_answer.store(loses_answers, SeqCst), || ()), 6);
        }
    }
}

#[test]
fn an_index_that_has_caught_up_leaves_no_old_rows() {
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE]);
    let db = shop(&pagefold);
    db.run("BEGIN IMMEDIATE; PRAGMA pagefold_online_indexes; CREATE INDEX by_what ON events(what)");
    pagefold.open("db").run("UPDATE events SET what = 'paid' WHERE id = 5");
    beside_cursor(&db, || {
        db.run("COMMIT");
        assert_right_or_busy(&db, "SELECT what = 'paid' FROM events WHERE id = 5", &true);
        assert_right_or_busy(&db, "SELECT count(*) FROM events WHERE what = 'paid'", &1);
    });
    assert_eq!((db.stat("online_indexes"), db.number("SELECT id FROM events WHERE what = 'paid'")), (1, 5));
}

#[test]
fn a_commit_whose_sequences_were_merged_leaves_no_old_ones() {
    const SEQUENCE: &str = "SELECT seq FROM sqlite_sequence WHERE name = 'events'";
    let pagefold = Pagefold::serve_with(&["--turn-lease", LONG_LEASE]);
    let db = shop(&pagefold);
    db.run(&format!("BEGIN IMMEDIATE; INSERT INTO docs(body) {} SELECT zeroblob(3000) FROM n", up_to(3000)));
    beside_cursor(&db, || {
        pagefold.open("db").run("INSERT INTO events(what) VALUES (2)");
        db.run("COMMIT");
        assert_right_or_busy(&db, SEQUENCE, &30_001);
    });
    assert_eq!(db.number(SEQUENCE), 30_001);
}

#[test]
fn a_pragma_that_was_prepared_earlier_does_not_measure_the_old_file() {
    const FREE: &str = "PRAGMA freelist_count";
    let pagefold = Pagefold::serve();
    let (db, other) = (shop(&pagefold), pagefold.open("db"));
    let cached = |sql| db.prepare_cached(sql).unwrap().query_row([], |row| row.get::<_, i64>(0)).unwrap();
    db.run("ATTACH ':memory:' AS local");
    assert_eq!((cached(FREE), cached("PRAGMA local.freelist_count")), (other.number(FREE), 0));
    beside_cursor(&db, || {
        other.run("DELETE FROM events");
        db.run("UPDATE docs SET body = 'done' WHERE id = 1");
        assert_right_or_busy(&db, FREE, &other.number(FREE));
        assert_eq!(cached("PRAGMA local.freelist_count"), 0);
    });
    assert_eq!(cached(FREE), other.number(FREE));
}
