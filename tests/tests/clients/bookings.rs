//! One table of cases for each driver that our packages serve, among other writers and over a link that keeps breaking.
//!
//! A program books each guest that it is given, in the way that the guest's name begins with. A booking reads and raises the
//! count of rooms taken, so any two conflict. The program prints `saved`, `busy` or `unknown` for each, as it was told.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;

use pagefold_tests::{Pagefold, Sql, output};

use crate::{install_wheel, node, suite};

#[rustfmt::skip]
const CASES: [&str; 7] = [
    // Our `transaction(fn)`, with a function that uses its input up.
    "once",
    // The same with a repeatable one.
    "function",
    // That, with one of the driver's transactions inside that is saved, and one that is rolled back.
    "nested",
    // That, and the function also charges the guest in a second database.
    "charged",
    // The driver's own callback or block.
    "block",
    // Its explicit begin and commit.
    "handle",
    // A transaction that is followed by one which may lose, in a hook if the driver has those.
    "hook",
];
const WRITERS: usize = 3;
const ROUNDS: usize = 10;
/// Of so many answers, one is lost with its connection.
const ANSWERS_FOR_A_CUT: usize = 37;

fn forward(mut from: TcpStream, mut to: TcpStream, is_cut: impl Fn() -> bool) {
    let mut buffer = vec![0; 1 << 16];
    _ = to.set_nodelay(true);
    while let Ok(count @ 1..) = from.read(&mut buffer)
        && !is_cut()
        && to.write_all(&buffer[..count]).is_ok()
    {}
    _ = (from.shutdown(Shutdown::Both), to.shutdown(Shutdown::Both));
}

/// A server behind that link, and the count of its answers.
fn serve_badly() -> (Pagefold, Arc<AtomicUsize>) {
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = relay.local_addr().unwrap().to_string();
    let pagefold = Pagefold::serve_with(&["--turn-lease", "0", "--advertise", &address]);
    let (real, answers) = (("127.0.0.1", pagefold.port()), Arc::new(AtomicUsize::new(1)));
    let counted = answers.clone();
    thread::spawn(move || {
        for client in relay.incoming().map_while(Result::ok) {
            let Ok(server) = TcpStream::connect(real) else { return };
            let (from, to, answers) =
                (server.try_clone().unwrap(), client.try_clone().unwrap(), answers.clone());
            thread::spawn(|| forward(client, server, || false));
            thread::spawn(move || {
                forward(from, to, || answers.fetch_add(1, SeqCst).is_multiple_of(ANSWERS_FOR_A_CUT))
            });
        }
    });
    (pagefold, counted)
}

fn saves_what_it_confirms_once(driver: &str, script: &str) {
    let (pagefold, answers) = serve_badly();
    let (hotel, billing) = (pagefold.open("hotel"), pagefold.open("billing"));
    hotel.run("CREATE TABLE rooms(taken, cleaned); INSERT INTO rooms VALUES (0, 0); CREATE TABLE bookings(guest, room)");
    billing.run("CREATE TABLE charges(guest)");
    let python = script.ends_with(".py").then(|| install_wheel(&pagefold));
    let command = |writer| -> Command {
        let mut command = python.as_ref().map_or_else(|| node(&pagefold), |python| python());
        let guests = (0..ROUNDS).flat_map(|round| CASES.map(|case| format!("{case}-{writer}-{round}")));
        command.arg(suite(script)).arg(driver).args(guests);
        command
    };
    let commands: Vec<_> = (0..WRITERS).map(command).collect();
    let writers: Vec<_> = commands.into_iter().map(|mut it| thread::spawn(move || output(&mut it))).collect();
    let printed: String = writers.into_iter().map(|it| it.join().unwrap()).collect();

    assert_eq!(printed.lines().count(), WRITERS * ROUNDS * CASES.len());
    for (told, guest) in printed.lines().map(|line| line.split_once(' ').unwrap()) {
        let bookings = hotel.number(&format!("SELECT count(*) FROM bookings WHERE guest = '{guest}'"));
        let charges = billing.number(&format!("SELECT count(*) FROM charges WHERE guest = '{guest}'"));
        let is_right = match told {
            "saved" => bookings == 1 && charges == i64::from(guest.starts_with("charged")),
            "busy" => bookings == 0 && charges <= 1,
            _ => bookings <= 1 && charges <= 1,
        };
        assert!(is_right, "{guest} was told {told}, and has {bookings} bookings and {charges} charges");
    }
    for count in ["count(*)", "count(DISTINCT room)"] {
        assert_eq!(
            hotel.number(&format!("SELECT {count} FROM bookings")),
            hotel.number("SELECT taken FROM rooms")
        );
    }
    for case in CASES {
        assert!(printed.contains(&format!("saved {case}")), "no {case} was saved");
    }
    assert!(answers.load(SeqCst) > 5 * ANSWERS_FOR_A_CUT, "too few answers were lost to prove anything");
}

macro_rules! drivers {
    ($($driver:ident: $script:literal,)*) => {$(
        #[test]
        fn $driver() {
            saves_what_it_confirms_once(stringify!($driver), $script);
        }
    )*};
}

drivers! {
    sqlite3: "python/bookings.py",
    django: "python/bookings.py",
    sqlalchemy: "python/bookings.py",
    better_sqlite3: "node/bookings.js",
    knex: "node/bookings.js",
    typeorm: "node/bookings.js",
}
