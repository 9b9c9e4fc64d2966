//! Connections that break at any moment, with a commit or its answer on the way.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use pagefold_client::Error;
use pagefold_tests::{Pagefold, Sql, code, connect, is_rerun_with};
use rusqlite::ffi::SQLITE_IOERR_FSYNC;

use crate::failover::Cluster;
use crate::ledger::Ledger;
use crate::{admin, eventually, uri};

static CUTS: AtomicU64 = AtomicU64::new(0);

/// Forwards bytes, and now and then closes both sockets instead.
fn forward(mut from: TcpStream, mut to: TcpStream) {
    let mut buffer = vec![0; 1 << 16];
    to.set_nodelay(true).unwrap();
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        if fastrand::u8(..40) == 0 {
            CUTS.fetch_add(1, SeqCst);
            break;
        }
        if to.write_all(&buffer[..count]).is_err() {
            break;
        }
    }
    let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
}

#[test]
fn a_commit_whose_answer_is_lost_is_saved_once_and_never_called_busy() {
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let pagefold = Pagefold::serve_with(&["--advertise", &relay.local_addr().unwrap().to_string()]);
    let real = ("127.0.0.1", pagefold.port());
    thread::spawn(move || {
        for client in relay.incoming().map_while(Result::ok) {
            let Ok(server) = TcpStream::connect(real) else { return };
            let back = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(|| forward(client, server));
            thread::spawn(|| forward(back.0, back.1));
        }
    });
    Ledger::run(&pagefold.uri("shop"), 3, |_| eventually("many were cut", || CUTS.load(SeqCst) >= 500));
}

/// Forwards bytes. If `cut` is set, it clears that and closes both sockets instead.
fn forward_until(cut: &AtomicBool, mut from: TcpStream, mut to: TcpStream) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(count @ 1..) = from.read(&mut buffer)
        && !cut.swap(false, SeqCst)
        && to.write_all(&buffer[..count]).is_ok()
    {}
    let _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
}

#[test]
fn a_drop_whose_request_is_lost_takes_no_credit_for_an_earlier_drop() {
    let cut: &AtomicBool = Box::leak(Box::default());
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = relay.local_addr().unwrap().to_string();
    let pagefold = Pagefold::serve_with(&["--advertise", &address]);
    let real = ("127.0.0.1", pagefold.port());
    thread::spawn(move || {
        for client in relay.incoming().map_while(Result::ok) {
            let Ok(server) = TcpStream::connect(real) else { return };
            let back = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || forward_until(cut, client, server));
            thread::spawn(|| forward_until(&AtomicBool::new(false), back.0, back.1));
        }
    });
    pagefold.open("shop").run("CREATE TABLE t(x)");
    let remembers = admin(&address);
    remembers.activity("shop").unwrap();
    pagefold.command(&["drop", "shop"]);
    cut.store(true, SeqCst);
    let outcome = remembers.drop("shop");
    assert!(matches!(outcome, Err(Error::NotFound(_))), "nothing was deleted, but it gave {outcome:?}");
}

/// Forwards bytes. While `mute` is set it swallows them, and then closes the connection if it `hangs_up`.
fn forward_unless(mute: &AtomicBool, hangs_up: bool, mut from: TcpStream, mut to: TcpStream) {
    let mut buffer = vec![0; 1 << 16];
    to.set_nodelay(true).unwrap();
    while let Ok(count @ 1..) = from.read(&mut buffer)
        && if mute.load(SeqCst) { !hangs_up } else { to.write_all(&buffer[..count]).is_ok() }
    {}
    let _ = to.shutdown(Shutdown::Both);
}

#[test]
fn an_owner_that_reaches_the_store_but_none_of_its_clients_resigns() {
    an_owner_is_replaced_when_its_relay_goes_mute(false);
}

#[test]
fn an_owner_is_replaced_though_a_proxy_accepts_its_connections_and_then_closes_them() {
    an_owner_is_replaced_when_its_relay_goes_mute(true);
}

fn an_owner_is_replaced_when_its_relay_goes_mute(hangs_up: bool) {
    const OFFSET: u16 = 80;
    let mutes: &[AtomicBool; 2] = Box::leak(Box::default());
    let cluster = Cluster::with(&["--servers", "2", "--advertise-offset", &OFFSET.to_string()]);
    let first = cluster.pagefold.port();
    for (port, mute) in (first..).zip(mutes) {
        let relay = TcpListener::bind(("127.0.0.1", port + OFFSET)).unwrap();
        // It ends at the first call after the test, and until then only keeps these ports from other tests.
        thread::spawn(move || {
            for client in relay.incoming().map_while(Result::ok) {
                let Ok(server) = TcpStream::connect(("127.0.0.1", port)) else { return };
                let back = (server.try_clone().unwrap(), client.try_clone().unwrap());
                thread::spawn(move || forward_unless(mute, hangs_up, client, server));
                thread::spawn(move || forward_unless(mute, hangs_up, back.0, back.1));
            }
        });
    }
    Ledger::run(&cluster.pagefold.uri("shop"), 2, |ledger| {
        let owner = cluster.owner("shop");
        mutes[usize::from(!owner.ends_with(&format!(":{}", first + OFFSET)))].store(true, SeqCst);
        ledger.progress();
        assert_ne!(cluster.owner("shop"), owner);
    });
}

/// Forwards bytes, but holds them back for as long as `is_held`.
fn forward_later(is_held: impl Fn() -> bool, mut from: TcpStream, mut to: TcpStream) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        while is_held() {
            thread::sleep(Duration::from_millis(10));
        }
        _ = to.write_all(&buffer[..count]);
    }
}

#[test]
fn what_a_process_finds_after_a_commit_with_an_unknown_outcome_is_final() {
    /// The connections with a lower number are held.
    static FIRST_FREE: AtomicU64 = AtomicU64::new(0);
    if is_rerun_with("PAGEFOLD_TIMEOUT", "3s") {
        return;
    }
    for (holds_requests, options) in [(true, ""), (false, "&staleness=10m")] {
        let (relay, pagefold) = (TcpListener::bind("127.0.0.1:0").unwrap(), Pagefold::serve());
        let (address, real) = (relay.local_addr().unwrap().to_string(), ("127.0.0.1", pagefold.port()));
        let dials: &AtomicU64 = Box::leak(Box::default());
        thread::spawn(move || {
            for client in relay.incoming().map_while(Result::ok) {
                let (Ok(server), number) = (TcpStream::connect(real), dials.fetch_add(1, SeqCst)) else {
                    return;
                };
                let is_held = move || number < FIRST_FREE.load(SeqCst);
                let back = (server.try_clone().unwrap(), client.try_clone().unwrap());
                thread::spawn(move || forward_later(|| holds_requests && is_held(), client, server));
                thread::spawn(move || forward_later(is_held, back.0, back.1));
            }
        });
        let direct = pagefold.open("shop");
        direct.run("CREATE TABLE bookings(ref)");
        let db = connect(&(uri("shop", &address) + options)).unwrap();
        db.run("BEGIN IMMEDIATE; INSERT INTO bookings VALUES (1)");
        FIRST_FREE.store(u64::MAX, SeqCst);
        assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_IOERR_FSYNC);
        _ = db.execute_batch("ROLLBACK");

        FIRST_FREE.store(dials.load(SeqCst), SeqCst);
        let (count, mut found) = ("SELECT count(*) FROM bookings", 0);
        eventually("it is served again", || {
            db.query_row(count, [], |row| row.get(0)).map(|it| found = it).is_ok()
        });
        FIRST_FREE.store(0, SeqCst);
        thread::sleep(Duration::from_secs(1));
        assert_eq!(direct.number(count), found, "with {options:?}");
    }
}
