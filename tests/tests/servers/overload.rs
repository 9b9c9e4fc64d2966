//! A server with more to do than it can: who is refused, who is not, and what is left afterwards.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use bytes::Bytes;
use pagefold_format::{PageNo, Version};
use pagefold_protocol::frame::{self, Decoder};
use pagefold_protocol::{Handle, Request, Response, transaction};
use pagefold_store::{Objects, PackEntry, PackError, PackStore};
use pagefold_tests::{Sql, connect, is_busy, retry};
use tokio::sync::RwLock;

use crate::rack::Rack;
use crate::{admin, eventually, uri};

/// A pack store whose reads wait while `jam` is held for writing.
pub struct Jammable {
    pub packs: Objects,
    pub jam: RwLock<()>,
}

#[async_trait]
impl PackStore for Jammable {
    async fn put(&self, name: &str, content: Bytes) -> Result<(), PackError> {
        self.packs.put(name, content).await
    }

    async fn get(&self, name: &str) -> Result<Bytes, PackError> {
        drop(self.jam.read().await);
        self.packs.get(name).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, PackError> {
        drop(self.jam.read().await);
        self.packs.get_range(name, range).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<PackEntry>, PackError> {
        drop(self.jam.read().await);
        self.packs.list(folder).await
    }

    async fn delete(&self, name: &str) -> Result<(), PackError> {
        self.packs.delete(name).await
    }
}

/// Asks for thousands of pages at once, and returns when the server has taken all the requests on.
fn flood(server: &str, name: &str) -> TcpStream {
    const PROBE: u32 = u32::MAX;
    let info = admin(server).info(name).unwrap();
    let (mut socket, mut bytes) = (TcpStream::connect(server).unwrap(), frame::GREETING.to_vec());
    for number in 1..4000 {
        let (snapshot, page): (Version, _) = (info.head.version, PageNo(number));
        let fetch = transaction::Request::Fetch { snapshot, page };
        bytes
            .extend(frame::encode(number, &Request::Transaction(info.listing.id, Handle(0), fetch)).unwrap());
    }
    bytes.extend(frame::encode(PROBE, &<Request>::Probe(None)).unwrap());
    socket.write_all(&bytes).unwrap();
    let mut decoder = Decoder::default();
    loop {
        match decoder.frame::<Response>().unwrap() {
            Some(frame) if frame.id == PROBE => return socket,
            Some(_) => {}
            None => {
                let count = socket.read(decoder.space()).unwrap();
                assert!(count > 0, "the server hung up");
                decoder.filled(count);
            }
        }
    }
}

#[test]
fn an_overloaded_database_gets_busy_errors_while_its_neighbour_works_and_then_recovers() {
    let packs = Arc::new(Jammable { packs: Objects::memory(), jam: RwLock::default() });
    let mut rack = Rack::of(0);
    rack.packs = packs.clone();
    rack.add();
    let loader = connect(&uri("abused", rack.address(0))).unwrap();
    loader.run("CREATE TABLE small(x); CREATE TABLE big AS SELECT randomblob(20000000)");
    admin(rack.address(0)).collect("abused").unwrap();
    // The next owner has none of its pages in memory.
    rack.add();
    rack.servers.remove(0);
    let server = rack.address(0);
    let abused = connect(&uri("abused", server)).unwrap();
    abused.run("SELECT * FROM small");
    let quiet = connect(&uri("quiet", server)).unwrap();
    quiet.run("CREATE TABLE t(x)");

    let jam = packs.jam.blocking_write();
    // A server's limit grows with its cores.
    let floods = thread::available_parallelism().unwrap().get().div_ceil(32);
    let _floods: Vec<_> = (0..floods).map(|_| flood(server, "abused")).collect();
    [&abused, &quiet].iter().for_each(|db| db.busy_timeout(Duration::ZERO).unwrap());
    for sql in ["SELECT * FROM small", "INSERT INTO small VALUES (1)"] {
        assert!(is_busy(&abused.execute_batch(sql).unwrap_err()));
        assert!(abused.text("PRAGMA pagefold_error").contains("overloaded"));
    }
    // The process knows of the overload now, and has to withdraw these itself.
    abused.busy_timeout(Duration::from_millis(50)).unwrap();
    for _ in 0..3 {
        assert!(is_busy(&abused.execute_batch("SELECT * FROM small").unwrap_err()));
        assert_eq!(abused.text("PRAGMA pagefold_hindrance"), "overloaded");
    }
    quiet.run("INSERT INTO t VALUES (1); SELECT * FROM t");
    let patient = connect(&uri("abused", server)).unwrap();
    patient.busy_timeout(Duration::from_secs(600)).unwrap();
    let waiting = thread::spawn(move || patient.run("INSERT INTO small VALUES (2)"));

    drop(jam);
    waiting.join().unwrap();
    eventually("it was served again", || abused.execute_batch("SELECT * FROM small").is_ok());
    assert_eq!(abused.text("SELECT group_concat(x) FROM small"), "2");
}

#[test]
fn large_commits_that_make_way_for_a_neighbour_are_all_saved() {
    let rack = Rack::of(1);
    let [quiet, large] = ["quiet", "large"].map(|name| connect(&uri(name, rack.address(0))).unwrap());
    quiet.run("CREATE TABLE t(x)");
    large.run("CREATE TABLE t(x)");
    // A server looks for neighbours once a second.
    let began = Instant::now();
    eventually("the server had looked", || {
        quiet.number("SELECT count(*) FROM t") == 0 && began.elapsed().as_secs() >= 2
    });
    let write = |_| {
        let db = connect(&uri("large", rack.address(0))).unwrap();
        thread::spawn(move || {
            for _ in 0..4 {
                retry(&db, || db.execute_batch("INSERT INTO t VALUES (randomblob(400000))"));
            }
        })
    };
    let writers: Vec<_> = (0..8).map(write).collect();
    while !writers.iter().all(|writer| writer.is_finished()) {
        quiet.run("INSERT INTO t VALUES (1)");
    }
    writers.into_iter().for_each(|writer| writer.join().unwrap());
    assert_eq!(large.number("SELECT sum(length(hex(x))) FROM t"), 8 * 4 * 800_000);
    large.check();
}
