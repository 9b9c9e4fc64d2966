//! A live holder keeps its reservation through a reset connection, a paused server and a failover.

use std::cell::Cell;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, WrongClock, connect, extension, retry};
use rusqlite::Connection;
use rustix::process::{Pid, Signal, kill_process};

const INSERT: &str = "INSERT INTO orders(who) VALUES (?1) RETURNING id";

/// Stands between the clients and their server.
#[derive(Default)]
struct Relay {
    sockets: Mutex<Vec<TcpStream>>,
    /// Whether it passes requests on at about 100 kB a second.
    is_slow: AtomicBool,
    /// Whether it turns new connections away.
    is_shut: AtomicBool,
}

impl Relay {
    fn accept(self: Arc<Self>, listener: &TcpListener, port: u16) {
        for client in listener.incoming().map_while(Result::ok).filter(|_| !self.is_shut.load(SeqCst)) {
            let Ok(server) = TcpStream::connect(("127.0.0.1", port)) else { continue };
            let copies = || [&client, &server].map(|socket| socket.try_clone().unwrap());
            self.sockets.lock().unwrap().extend(copies());
            let (relay, [from, to]) = (self.clone(), copies());
            thread::spawn(move || forward(from, to, &relay.is_slow));
            thread::spawn(|| forward(server, client, &AtomicBool::new(false)));
        }
    }

    fn reset(&self) {
        self.reset_from(0);
    }

    /// Closes the server's side of each connection in good order.
    fn close(&self) {
        for server in self.sockets.lock().unwrap().drain(..).skip(1).step_by(2) {
            let _ = server.shutdown(Shutdown::Write);
        }
    }

    /// Spares so many of the oldest sockets.
    fn reset_from(&self, first: usize) {
        self.sockets.lock().unwrap().drain(first..).for_each(|socket| reset(&socket));
    }
}

fn reset(socket: &TcpStream) {
    let _ = rustix::net::connect_unspec(socket);
}

fn forward(mut from: TcpStream, mut to: TcpStream, is_slow: &AtomicBool) {
    let mut buffer = [0; 4096];
    let _ = to.set_nodelay(true);
    while let Ok(count @ 1..) = from.read(&mut buffer)
        && to.write_all(&buffer[..count]).is_ok()
    {
        if is_slow.load(SeqCst) {
            thread::sleep(Duration::from_micros(10 * count as u64));
        }
    }
    reset(&to);
}

struct Shop {
    pagefold: Pagefold,
    relay: Arc<Relay>,
    uri: String,
}

impl Shop {
    fn new(ids: &str) -> Self {
        Self::served_by(ids, Pagefold::serve_with)
    }

    fn served_by(ids: &str, serve: impl FnOnce(&[&str]) -> Pagefold) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        Self::behind(listener, serve(&["--force-rows", "--advertise", &address]), ids)
    }

    fn behind(listener: TcpListener, pagefold: Pagefold, ids: &str) -> Self {
        let (relay, port) = (Arc::<Relay>::default(), pagefold.port());
        let accepting = relay.clone();
        thread::spawn(move || accepting.accept(&listener, port));
        let shop = Self { uri: pagefold.uri("db"), pagefold, relay };
        shop.open().run("CREATE TABLE orders(id INTEGER PRIMARY KEY AUTOINCREMENT, who)");
        shop.pagefold.command(&["set", "db", "ids", ids]);
        shop
    }

    fn open(&self) -> Connection {
        let db = connect(&self.uri).unwrap();
        db.busy_timeout(Duration::from_secs(120)).unwrap();
        db
    }

    /// A connection whose `INSERT` gets a predicate lock.
    fn practised(&self) -> Connection {
        let db = self.open();
        (0..5).for_each(|_| db.query_row(INSERT, ["practice"], |_| Ok(())).unwrap());
        db
    }

    /// Runs a script that has a connection `db`, and `insert`. Its own arguments start at the fourth.
    fn python(&self, script: &str, arguments: &[&str]) -> Child {
        const PRELUDE: &str = "
import sqlite3, sys
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1])
db, insert = sqlite3.connect(sys.argv[2], uri=True, isolation_level=None, timeout=120), sys.argv[3]
";
        let mut python = self.pagefold.client("/usr/bin/python3");
        python.args(["-c", &format!("{PRELUDE}{script}")]).arg(extension());
        python.args([&self.uri, &INSERT.replace("?1", "?")]).args(arguments);
        python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    }

    /// Returns once the database has a new owner.
    fn restart(&mut self) {
        self.pagefold.kill();
        self.pagefold.start();
        self.open().number("SELECT count(*) FROM orders");
    }

    /// For longer than a client waits before it connects anew.
    fn pause(&mut self) {
        self.pagefold.signal(Signal::STOP);
        thread::sleep(Duration::from_secs(7));
        self.pagefold.signal(Signal::CONT);
    }

    /// Has a rival try to write all through a fault, and for longer than any grace period after it. Then `finish` must
    /// let it in.
    fn keeps_out_a_rival(&mut self, fault: impl FnOnce(&mut Self), finish: impl FnOnce()) {
        let db = self.open();
        let rival = thread::spawn(move || {
            retry(&db, || {
                db.execute_batch("BEGIN EXCLUSIVE; INSERT INTO orders(who) VALUES ('rival'); COMMIT")
            })
        });
        fault(self);
        thread::sleep(Duration::from_secs(4));
        let has_got_in = rival.is_finished();
        finish();
        rival.join().unwrap();
        assert!(!has_got_in, "another writer has committed");
    }

    fn keeps_the_lock(&mut self, fault: impl FnOnce(&mut Self)) {
        let db = self.open();
        db.run("BEGIN EXCLUSIVE; INSERT INTO orders(who) VALUES ('holder')");
        self.keeps_out_a_rival(fault, || db.run("COMMIT"));
    }

    /// Has each connection take a row from `INSERT` before a fault, and reset it afterwards.
    fn keeps_the_rows(&mut self, holders: &[Connection], fault: impl FnOnce(&mut Self)) {
        let mut inserts: Vec<_> = holders.iter().map(|db| db.prepare(INSERT).unwrap()).collect();
        let mut cursors: Vec<_> =
            inserts.iter_mut().map(|insert| insert.query(["holder"]).unwrap()).collect();
        let ids: Vec<i64> =
            cursors.iter_mut().map(|it| it.next().unwrap().unwrap().get(0).unwrap()).collect();
        self.keeps_out_a_rival(fault, || drop(cursors));
        for id in ids {
            assert_eq!(
                self.open()
                    .number(&format!("SELECT count(*) FROM orders WHERE id = {id} AND who = 'holder'")),
                1
            );
        }
    }
}

#[test]
fn a_holder_keeps_the_lock_through_a_reset_connection() {
    Shop::new("exact").keeps_the_lock(|shop| shop.relay.reset());
}

#[test]
fn a_holder_keeps_the_lock_when_a_proxy_closes_its_connection_in_good_order() {
    Shop::new("exact").keeps_the_lock(|shop| shop.relay.close());
}

#[test]
fn a_holder_keeps_the_lock_when_a_proxy_that_the_server_does_not_know_of_closes_its_connection() {
    // The server sees the same as from a holder that has died.
    const SCRIPT: &str = "
import socket
db.execute('BEGIN EXCLUSIVE'); db.execute('INSERT INTO orders(who) VALUES (1)'); print(flush=True); input()
for number in range(3, 64):
    try: socket.fromfd(number, socket.AF_INET, socket.SOCK_STREAM).shutdown(socket.SHUT_WR)
    except OSError: pass
input(); db.execute('COMMIT')";
    let mut shop = Shop::served_by("exact", |_| Pagefold::serve());
    let mut holder = shop.python(SCRIPT, &[]);
    next_line(&mut holder);
    let go_on = || writeln!(holder.stdin.as_ref().unwrap()).unwrap();
    let close = |_: &mut Shop| {
        thread::sleep(Duration::from_millis(500));
        go_on();
    };
    shop.keeps_out_a_rival(close, go_on);
    assert!(holder.wait().unwrap().success());
}

#[test]
fn a_holder_keeps_the_lock_through_a_pause_of_its_server() {
    Shop::new("exact").keeps_the_lock(Shop::pause);
}

#[test]
fn a_holder_keeps_the_lock_through_a_pause_that_follows_a_failover() {
    Shop::new("exact").keeps_the_lock(|shop| {
        shop.restart();
        thread::sleep(Duration::from_secs(2));
        shop.pause();
    });
}

#[test]
fn a_commit_straight_after_a_reset_does_not_wait_for_its_own_lock() {
    let shop = Shop::new("exact");
    let db = shop.open();
    for _ in 0..5 {
        db.busy_timeout(Duration::from_secs(120)).unwrap();
        db.run("BEGIN EXCLUSIVE; INSERT INTO orders(who) VALUES ('holder')");
        db.busy_timeout(Duration::ZERO).unwrap();
        shop.relay.reset();
        db.run("COMMIT");
    }
}

#[test]
fn nor_does_one_whose_grant_lay_unread_while_another_connection_replaced_the_link() {
    thread_local!(static MEANWHILE: Cell<Option<Box<dyn FnOnce()>>> = const { Cell::new(None) });
    let shop = Shop::new("exact");
    let (mut db, rival) = (shop.open(), Rc::new(shop.open()));
    db.busy_handler(Some(|_| MEANWHILE.take().map(|work| work()).is_some())).unwrap();
    // At every point between two heartbeats, since one that comes soon reclaims the lock and hides the mistake.
    for pause in (0..100).step_by(5) {
        thread::sleep(Duration::from_millis(pause));
        rival.run("BEGIN EXCLUSIVE");
        let (rival, relay) = (rival.clone(), shop.relay.clone());
        MEANWHILE.set(Some(Box::new(move || {
            rival.run("COMMIT");
            thread::sleep(Duration::from_millis(20));
            rival.run("SELECT count(*) FROM orders");
            relay.reset();
            rival.run("SELECT count(*) FROM orders");
        })));
        // The reset may have come before the grant.
        if db.execute_batch("BEGIN EXCLUSIVE").is_ok() {
            db.run("INSERT INTO orders(who) VALUES ('holder'); COMMIT");
        }
        assert!(MEANWHILE.take().is_none());
    }
}

#[test]
fn a_holder_keeps_the_lock_while_its_renewals_wait_behind_an_upload() {
    let mut shop = Shop::new("exact");
    let (db, uploader) = (shop.open(), shop.pagefold.open("other"));
    uploader.run("CREATE TABLE t(a)");
    db.run("BEGIN EXCLUSIVE; INSERT INTO orders(who) VALUES ('holder')");
    let upload = |shop: &mut Shop| {
        shop.relay.is_slow.store(true, SeqCst);
        uploader.run("INSERT INTO t VALUES (randomblob(440000))");
    };
    shop.keeps_out_a_rival(upload, || db.run("COMMIT"));
}

#[test]
fn a_row_that_is_out_under_the_lock_outlasts_a_failover() {
    let mut shop = Shop::new("exact");
    shop.keeps_the_rows(&[shop.open()], Shop::restart);
}

#[test]
fn a_row_with_an_exact_id_keeps_its_predicate_lock_through_a_failover_and_a_reset() {
    rows_keep_their_predicate_locks("exact", 1);
}

#[test]
fn rows_with_loose_ids_keep_their_predicate_locks_through_a_failover_and_a_reset() {
    rows_keep_their_predicate_locks("loose", 3);
}

#[test]
fn a_predicate_lock_that_was_converted_before_a_failover_is_converted_again() {
    let mut shop = Shop::new("exact");
    let (db, neighbour) = (shop.open(), shop.practised());
    let columns: Vec<_> = (0..300).map(|it| format!("c{it}")).collect();
    db.run(&format!("CREATE TABLE wide(id INTEGER PRIMARY KEY, {})", columns.join(", ")));
    let sql = format!("INSERT INTO wide VALUES (?1{}) RETURNING id", ", ?2".repeat(300));
    let add =
        move |db: &Connection, id, length| db.query_row(&sql, (id, vec![1u8; length]), |_| Ok(())).unwrap();
    (1..6).for_each(|id| add(&db, id, 0));
    let mut insert = neighbour.prepare(INSERT).unwrap();
    let mut rows = insert.query(["neighbour"]).unwrap();
    rows.next().unwrap().unwrap();

    shop.relay.is_slow.store(true, SeqCst);
    let adding = thread::spawn(move || {
        add(&db, 100, 2000);
        db.stat("converted_commits")
    });
    // Its pages take six seconds to send.
    thread::sleep(Duration::from_secs(2));
    shop.pagefold.kill();
    shop.relay.is_slow.store(false, SeqCst);
    shop.restart();
    drop(rows);
    assert_eq!(adding.join().unwrap(), 1);
    assert_eq!(shop.open().number("SELECT max(id) + (SELECT count(*) FROM orders) FROM wide"), 106);
}

#[test]
fn a_predicate_lock_that_has_lapsed_in_a_freeze_is_not_reclaimed_from_the_next_owner() {
    lapsed_lock_is_not_reclaimed(Shop::new("loose"), true, IN_TWO_COMMITS, || ());
}

#[test]
fn a_predicate_lock_that_has_lapsed_in_a_partition_is_not_reclaimed_from_the_next_owner() {
    lapsed_lock_is_not_reclaimed(Shop::new("loose"), false, IN_TWO_COMMITS, || ());
}

#[test]
fn a_lapsed_predicate_lock_is_not_reclaimed_though_the_last_owners_clock_was_behind() {
    lapsed_lock_is_not_reclaimed_after_a_slow_clock(IN_TWO_COMMITS);
}

#[test]
fn a_lapsed_predicate_lock_is_not_reclaimed_after_a_slow_clock_if_only_the_sequence_has_shown_its_id() {
    lapsed_lock_is_not_reclaimed_after_a_slow_clock(
        "BEGIN EXCLUSIVE; INSERT INTO orders VALUES ($id, 'rival'); DELETE FROM orders WHERE who = 'rival'; COMMIT;
         INSERT INTO orders VALUES ($id + 1000, 'later'); INSERT INTO orders VALUES ($id + 2000, 'later')",
    );
}

#[test]
fn a_lapsed_predicate_lock_is_not_reclaimed_after_a_slow_clock_though_no_version_shows_its_id() {
    lapsed_lock_is_not_reclaimed_after_a_slow_clock(WITHOUT_A_TRACE);
}

#[test]
fn nor_is_one_that_has_missed_a_grace_period() {
    let clock = WrongClock::right();
    clock.set_ahead_by(-3600);
    let mut shop = Shop::served_by("loose", |more| clock.serve(more));
    let mut holder = shop.python(HOLDER, &["", "holder"]);
    let id = next_line(&mut holder);
    // It can't tell this cut from a slow failover, and so goes on claiming.
    shop.pagefold.kill();
    shop.relay.is_shut.store(true, SeqCst);
    shop.relay.reset();
    shop.pagefold.start();
    let direct = format!("file:db?vfs=pagefold&url=pagefold://127.0.0.1:{}", shop.pagefold.port());
    let rival = connect(&direct).unwrap();
    retry(&rival, || rival.execute_batch(&WITHOUT_A_TRACE.replace("$id", &id)));
    shop.pagefold.kill();
    clock.set_ahead_by(0);
    shop.relay.is_shut.store(false, SeqCst);
    shop.restart();
    assert!(holder.wait().unwrap().success());
    assert_eq!(shop.open().number("SELECT count(*) FROM orders WHERE who = 'holder'"), 0);
}

#[test]
fn a_true_holder_keeps_its_row_through_two_failovers_while_its_neighbours_lapse_and_commit() {
    let mut shop = Shop::new("loose");
    let (holder, neighbour) = (shop.practised(), shop.practised());
    let mut dead = shop.python(HOLDER, &["", "dead"]);
    next_line(&mut dead);
    let mut insert = holder.prepare(INSERT).unwrap();
    let mut rows = insert.query(["holder"]).unwrap();
    rows.next().unwrap().unwrap();
    dead.kill().and_then(|()| dead.wait()).unwrap();
    thread::sleep(Duration::from_secs(3));
    for _ in 0..2 {
        retry(&neighbour, || neighbour.query_row(INSERT, ["neighbour"], |_| Ok(())));
        shop.restart();
    }
    drop(rows);
    assert_eq!(shop.open().number("SELECT count(*) FROM orders WHERE who = 'holder'"), 1);
}

/// A row has the holder's id within one transaction, which leaves the sequence higher still.
const WITHOUT_A_TRACE: &str =
    "BEGIN EXCLUSIVE; INSERT INTO orders VALUES ($id, 'rival'), ($id + 1000, 'rival');
    DELETE FROM orders WHERE who = 'rival'; COMMIT";

fn lapsed_lock_is_not_reclaimed_after_a_slow_clock(rivalry: &str) {
    let clock = WrongClock::right();
    clock.set_ahead_by(-3600);
    let shop = Shop::served_by("loose", |more| clock.serve(more));
    lapsed_lock_is_not_reclaimed(shop, false, rivalry, || clock.set_ahead_by(0));
}

/// A process that has been given a row by `INSERT`, and resets the statement once its input ends.
const HOLDER: &str = "
for _ in range(5): db.execute(insert, ['practice']).fetchall()
db.execute(sys.argv[4])
rows = db.execute(insert, [sys.argv[5]])
print(rows.lastrowid, flush=True); sys.stdin.read()
rows.close()";

fn next_line(process: &mut Child) -> String {
    let bytes = std::iter::repeat_with(|| {
        let mut byte = [0];
        process.stdout.as_mut().unwrap().read_exact(&mut byte).unwrap();
        char::from(byte[0])
    });
    bytes.take_while(|it| *it != '\n').collect()
}

fn signal(process: &Child, signal: Signal) {
    kill_process(Pid::from_child(process), signal).unwrap();
}

#[test]
fn a_waiter_that_was_frozen_through_its_turn_does_not_begin_beside_the_holder() {
    frozen_waiter_waits_again("db.execute('BEGIN EXCLUSIVE')");
}

#[test]
fn a_waiter_that_was_frozen_through_its_turn_gets_no_row_beside_the_holder() {
    frozen_waiter_waits_again("rows = db.execute(insert, ['waiter'])");
}

fn frozen_waiter_waits_again(statement: &str) {
    let shop = Shop::new("exact");
    let holder = shop.open();
    holder.run("BEGIN EXCLUSIVE");
    let script = format!(
        "db.execute('SELECT * FROM orders').fetchall(); print(flush=True)\n{statement}\nimport os; os._exit(0)"
    );
    let mut waiter = shop.python(&script, &[]);
    next_line(&mut waiter);
    thread::sleep(Duration::from_millis(500));
    signal(&waiter, Signal::STOP);
    holder.run("COMMIT; BEGIN EXCLUSIVE");
    signal(&waiter, Signal::CONT);
    thread::sleep(Duration::from_secs(1));
    let has_gone_on = waiter.try_wait().unwrap().is_some();
    holder.run("COMMIT");
    assert!(waiter.wait().unwrap().success());
    assert!(!has_gone_on, "two connections have had the lock at once");
}

#[test]
fn a_holder_whose_lock_has_lapsed_does_not_keep_out_the_true_one_after_a_failover() {
    let mut shop = Shop::new("exact");
    shop.open().run("DROP TABLE orders; CREATE TABLE orders(id INTEGER PRIMARY KEY, who)");
    let script = format!("db.execute('SELECT * FROM orders').fetchall(); print(flush=True); input(){HOLDER}");
    let mut holder = shop.python(&script, &["DELETE FROM orders", "true"]);
    next_line(&mut holder);
    let spared = shop.relay.sockets.lock().unwrap().len();
    let mut lapsed = shop.python(HOLDER, &["DELETE FROM orders", "lapsed"]);
    let id = next_line(&mut lapsed);
    shop.relay.is_shut.store(true, SeqCst);
    shop.relay.reset_from(spared);
    writeln!(holder.stdin.as_ref().unwrap()).unwrap();
    assert_eq!(next_line(&mut holder), id);

    shop.pagefold.kill();
    shop.pagefold.start();
    signal(&holder, Signal::STOP);
    shop.relay.is_shut.store(false, SeqCst);
    thread::sleep(Duration::from_millis(700));
    signal(&holder, Signal::CONT);
    // It returns once the grace period is over, and either holder keeps it out.
    let rival = shop.open();
    rival.busy_timeout(Duration::ZERO).unwrap();
    rival.execute_batch("BEGIN EXCLUSIVE").unwrap_err();
    drop(lapsed.stdin.take());
    assert!(holder.wait().unwrap().success() && lapsed.wait().unwrap().success());
    assert_eq!(shop.open().text("SELECT group_concat(who) FROM orders"), "true");
}

/// A row that has the holder's id comes and goes.
const IN_TWO_COMMITS: &str = "
    BEGIN EXCLUSIVE; INSERT INTO orders VALUES ($id, 'rival'); COMMIT;
    BEGIN EXCLUSIVE; DELETE FROM orders WHERE who = 'rival'; COMMIT";

fn lapsed_lock_is_not_reclaimed(
    mut shop: Shop,
    is_frozen: bool,
    rivalry: &str,
    between_owners: impl FnOnce(),
) {
    let rival = shop.open();
    let own_sockets = shop.relay.sockets.lock().unwrap().len();
    let mut sleeper = shop.python(HOLDER, &["", "sleeper"]);
    let id = next_line(&mut sleeper);
    if is_frozen {
        signal(&sleeper, Signal::STOP);
    } else {
        shop.relay.is_shut.store(true, SeqCst);
        shop.relay.reset_from(own_sockets);
        thread::sleep(Duration::from_secs(4));
    }

    // Nothing is left to show that its id has been used.
    rival.run(&rivalry.replace("$id", &id));
    shop.pagefold.kill();
    between_owners();
    shop.relay.is_shut.store(false, SeqCst);
    shop.restart();
    signal(&sleeper, Signal::CONT);
    assert!(sleeper.wait().unwrap().success());
    let reused = shop.open().number(&format!("SELECT count(*) FROM orders WHERE id = {id}"));
    assert_eq!(reused, 0, "AUTOINCREMENT has given {id} twice");
}

fn rows_keep_their_predicate_locks(ids: &str, count: usize) {
    let mut shop = Shop::new(ids);
    let holders: Vec<_> = (0..count).map(|_| shop.practised()).collect();
    let row_commits = || holders.iter().map(|db| db.stat("row_commits")).sum::<u64>();
    let before = row_commits();
    shop.keeps_the_rows(&holders, Shop::restart);
    shop.keeps_the_rows(&holders, |shop| shop.relay.reset());
    assert_eq!(row_commits() - before, 2 * count as u64, "they had no predicate locks");
}
