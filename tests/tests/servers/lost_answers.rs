//! Connections that break at any moment, with a commit or its answer on the way.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;

use pagefold_tests::Pagefold;

use crate::eventually;
use crate::ledger::Ledger;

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
