//! The work of `diff` and `blame` follows what changed. It is counted here in bytes sent.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;

use pagefold_tests::*;

use crate::{each, json, run};

/// A server behind a relay that counts what it sends.
fn metered() -> (Pagefold, Arc<AtomicU64>) {
    struct Counted(TcpStream, Arc<AtomicU64>);
    impl io::Read for Counted {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.0.read(buffer).inspect(|length| _ = self.1.fetch_add(*length as u64, SeqCst))
        }
    }
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let pagefold = Pagefold::serve_with(&[&format!("--advertise={}", relay.local_addr().unwrap())]);
    let (port, sent) = (pagefold.port(), Arc::new(AtomicU64::new(0)));
    let counter = sent.clone();
    thread::spawn(move || {
        for client in relay.incoming().flatten() {
            let Ok(server) = TcpStream::connect(("127.0.0.1", port)) else { return };
            let ways = [(&client, &server, Arc::default()), (&server, &client, counter.clone())];
            for (from, to, count) in ways {
                to.set_nodelay(true).unwrap();
                let (mut from, mut to) = (Counted(from.try_clone().unwrap(), count), to.try_clone().unwrap());
                thread::spawn(move || {
                    io::copy(&mut from, &mut to).and(to.shutdown(std::net::Shutdown::Both))
                });
            }
        }
    });
    (pagefold, sent)
}

#[test]
fn a_small_change_to_a_large_database_takes_little_reading() {
    let (pagefold, sent) = metered();
    let db = pagefold.open("shop");
    db.create_collation("backwards", |a: &str, b: &str| b.cmp(a)).unwrap();
    db.run(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, v); CREATE INDEX by_length ON t(length(v));
         CREATE TABLE w(k TEXT PRIMARY KEY COLLATE NOCASE, v) WITHOUT ROWID;
         CREATE TABLE own(k TEXT PRIMARY KEY COLLATE backwards, v) WITHOUT ROWID;
         WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 40000)
         INSERT INTO t SELECT 10 * n, printf('%.*c', iif(n % 1000, 400, 30000), 'a') FROM s;
         INSERT INTO w SELECT 'Key' || id, v FROM t; INSERT INTO own SELECT 'Key' || id, v FROM t",
    );
    let in_place = "SET v = substr(v, 1, length(v) - 1) || 'z'";
    let changes = [
        (format!("UPDATE t {in_place} WHERE id = 123450"), 1),
        (format!("UPDATE t {in_place} WHERE id = 200000"), 1),
        (format!("UPDATE w {in_place} WHERE k = 'key123450'"), 1),
        (format!("UPDATE w {in_place} WHERE k = 'key200000'"), 1),
        (format!("UPDATE own {in_place} WHERE k = 'Key123450'"), 1),
        // Its overflow pages are far from its leaf, and then it moves to another leaf.
        ("UPDATE t SET v = printf('%.*c', 30000, 'b') WHERE id = 50050".into(), 1),
        ("INSERT INTO t SELECT id + 1, v FROM t WHERE id BETWEEN 49900 AND 50040 AND id != 50000".into(), 14),
        (format!("UPDATE t {in_place} WHERE id = 50050"), 1),
        ("ALTER TABLE t ADD COLUMN c DEFAULT 5".into(), 0),
        ("ALTER TABLE w RENAME COLUMN v TO value".into(), 0),
    ];
    for (sql, rows) in changes {
        let from = db.version();
        db.run(&sql);
        run(&pagefold, "gc shop");
        sent.store(0, SeqCst);
        assert_eq!(
            each(&json(&pagefold, &format!("diff shop --from {from}"))["rows"], "key").len(),
            rows,
            "{sql}"
        );
        // A tree that only the application can search has all of its interior read, in both versions.
        let most = if sql.starts_with("UPDATE own") { 16 << 20 } else { 3 << 20 };
        assert!(sent.load(SeqCst) < most, "{sql} took {sent:?} bytes of a database of 60 MB");
        if sql.contains("ADD COLUMN") {
            assert!(run(&pagefold, &format!("diff shop --from {from} --sql")).len() < 300);
        }
    }
    sent.store(0, SeqCst);
    assert_eq!(each(&json(&pagefold, "blame shop t 50050"), "version").len(), 4);
    assert!(sent.load(SeqCst) < 1 << 20);
}
