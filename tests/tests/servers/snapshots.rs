//! Old versions, while connections break and other writers get in the way.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use pagefold_client::At;
use pagefold_format::Version;
use pagefold_tests::{Pagefold, Sql, connect, retry};

use crate::{admin, eventually};

const FILL: &str = "CREATE TABLE IF NOT EXISTS t(id INTEGER PRIMARY KEY, body BLOB);
    WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
    REPLACE INTO t SELECT i, randomblob(1000) FROM n";

/// What lies between a server and its clients.
#[derive(Default)]
struct Relay {
    sockets: Mutex<Vec<TcpStream>>,
    /// While this is set, a client that sends many pages is held up.
    is_narrow: AtomicBool,
    has_held_up: AtomicBool,
}

impl Relay {
    fn before_a_server(more: &[&str]) -> (Arc<Self>, Pagefold) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let pagefold = Pagefold::serve_with(&[&["--advertise", &address], more].concat());
        let (port, this) = (pagefold.port(), Arc::new(Self::default()));
        let relay = this.clone();
        thread::spawn(move || {
            for client in listener.incoming().map_while(Result::ok) {
                let Ok(server) = TcpStream::connect(("127.0.0.1", port)) else { return };
                let copies = || [&client, &server].map(|socket| socket.try_clone().unwrap());
                relay.sockets.lock().unwrap().extend(copies());
                let (relay, [from, to]) = (relay.clone(), copies());
                thread::spawn(move || relay.forward(from, to));
                thread::spawn(move || io::copy(&mut &server, &mut &client));
            }
        });
        (this, pagefold)
    }

    fn forward(&self, mut client: TcpStream, mut server: TcpStream) -> io::Result<()> {
        let mut buffer = vec![0; 1 << 20];
        while let count @ 1.. = client.read(&mut buffer)? {
            while count > 16_000 && self.is_narrow.load(SeqCst) {
                self.has_held_up.store(true, SeqCst);
                thread::sleep(Duration::from_millis(10));
            }
            server.write_all(&buffer[..count])?;
        }
        Ok(())
    }
}

#[test]
fn a_restore_equals_the_old_commit_even_if_a_writer_gets_past_its_turn() {
    let (relay, pagefold) = Relay::before_a_server(&[]);
    let db = pagefold.open("shop");
    db.run(&format!("CREATE TABLE other(n); INSERT INTO other VALUES (0); {FILL}"));
    let (old, admin) = (At::Version(Version(db.version())), admin(&pagefold.url));
    db.run(FILL);

    relay.is_narrow.store(true, SeqCst);
    let restore = thread::spawn(move || admin.restore("shop", old));
    eventually("the restore sent its pages", || relay.has_held_up.load(SeqCst));
    retry(&db, || db.execute_batch("UPDATE other SET n = 1"));
    relay.is_narrow.store(false, SeqCst);
    restore.join().unwrap().unwrap();
    assert_eq!(db.number("SELECT n FROM other"), 0);
}

#[test]
fn a_converted_commit_that_has_lost_its_lock_does_not_follow_a_change_to_what_it_read() {
    let (relay, pagefold) = Relay::before_a_server(&["--force-rows"]);
    // Another address has another socket.
    let (db, other) =
        (pagefold.open("shop"), connect(&pagefold.uri("shop").replace("127.0.0.1", "localhost")).unwrap());
    let columns: Vec<_> = (0..300).map(|it| format!("c{it}")).collect();
    db.run(&format!("CREATE TABLE wide(id INTEGER PRIMARY KEY, saw, {})", columns.join(", ")));
    db.run("CREATE TABLE flag(n); INSERT INTO flag VALUES (0)");
    let sql =
        format!("INSERT INTO wide VALUES (?1, (SELECT n FROM flag){}) RETURNING id", ", ?2".repeat(300));
    let add =
        move |db: &rusqlite::Connection, id, length| db.query_row(&sql, (id, vec![1u8; length]), |_| Ok(()));
    (1..6).for_each(|id| add(&db, id, 0).unwrap());

    relay.is_narrow.store(true, SeqCst);
    let adding = thread::spawn(move || add(&db, 100, 2000));
    eventually("the statement sent its pages", || relay.has_held_up.load(SeqCst));
    retry(&other, || {
        other.execute_batch("UPDATE flag SET n = 1 WHERE NOT EXISTS (SELECT 1 FROM wide WHERE id = 100)")
    });
    relay.is_narrow.store(false, SeqCst);
    adding.join().unwrap().unwrap();
    assert_eq!((other.number("SELECT n FROM flag"), other.number("SELECT max(id) FROM wide")), (1, 5));
}

#[test]
fn an_open_snapshot_stays_pinned_when_its_connection_is_reset() {
    let (relay, pagefold) = Relay::before_a_server(&[]);
    let db = pagefold.open("shop");
    db.run(FILL);
    // Another address has another cache, so these pages must come from the server.
    let uri = pagefold.uri("shop").replace("127.0.0.1", "localhost");
    let snapshot = connect(&format!("{uri}&version={}", db.version())).unwrap();
    pagefold.command(&["gc", "shop"]);
    db.run(FILL);
    pagefold.command(&["retention", "shop", "1s"]);
    thread::sleep(Duration::from_secs(2));
    // This waits for the pins that every snapshot is given unasked.
    pagefold.command(&["gc", "shop"]);

    relay.sockets.lock().unwrap().iter().for_each(|socket| _ = socket.shutdown(Shutdown::Both));
    pagefold.command(&["gc", "shop"]);
    assert_eq!(snapshot.number("SELECT count(hex(body)) FROM t"), 2000);
}
