//! Old versions, while connections break and other writers get in the way.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use pagefold_client::At;
use pagefold_format::Version;
use pagefold_tests::{Pagefold, Sql, connect, retry};

use crate::{admin, uri};

const FILL: &str = "CREATE TABLE IF NOT EXISTS t(id INTEGER PRIMARY KEY, body BLOB);
    WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
    REPLACE INTO t SELECT i, randomblob(1000) FROM n";

#[test]
fn a_restore_equals_the_old_commit_even_if_writers_get_past_its_turn() {
    // So short a turn lapses between any two of the restorer's requests.
    let pagefold = Pagefold::serve_with(&["--turn-lease", "1ms"]);
    let db = pagefold.open("shop");
    db.run(&format!("CREATE TABLE other(n); INSERT INTO other VALUES (0); {FILL}"));
    let admin = admin(&pagefold.url);
    for millis in [1, 2, 4, 6, 8, 12, 16, 24, 32, 48, 64, 128] {
        let (old, count) = (Version(db.version()), db.number("SELECT n FROM other"));
        db.run(FILL);
        let restored = thread::scope(|scope| {
            let restore = scope.spawn(|| admin.restore("shop", At::Version(old)));
            thread::sleep(Duration::from_millis(millis));
            retry(&db, || db.execute_batch("UPDATE other SET n = n + 1"));
            restore.join().unwrap().unwrap()
        });
        let restored = connect(&format!("{}&version={restored}", pagefold.uri("shop"))).unwrap();
        assert_eq!(restored.number("SELECT n FROM other"), count);
    }
}

#[test]
fn an_open_snapshot_stays_pinned_when_its_connection_is_reset() {
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = relay.local_addr().unwrap().to_string();
    let pagefold = Pagefold::serve_with(&["--advertise", &address]);
    let (port, sockets) = (pagefold.port(), Arc::new(Mutex::new(Vec::new())));
    let accepted = sockets.clone();
    thread::spawn(move || {
        for client in relay.incoming().map_while(Result::ok) {
            let Ok(server) = TcpStream::connect(("127.0.0.1", port)) else { return };
            for (from, to) in [(&client, &server), (&server, &client)] {
                let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut from, &mut to));
            }
            accepted.lock().unwrap().extend([client, server]);
        }
    });
    let db = pagefold.open("shop");
    db.run(FILL);
    let snapshot = connect(&format!("{}&version={}", uri("shop", &address), db.version())).unwrap();
    pagefold.command(&["gc", "shop"]);
    db.run(FILL);
    pagefold.command(&["retention", "shop", "1s"]);
    thread::sleep(Duration::from_secs(2));
    // This waits for the pins that every snapshot is given unasked.
    pagefold.command(&["gc", "shop"]);

    sockets.lock().unwrap().iter().for_each(|socket| _ = socket.shutdown(Shutdown::Both));
    pagefold.command(&["gc", "shop"]);
    assert_eq!(snapshot.number("SELECT count(hex(body)) FROM t"), 2000);
}
