//! Peers that are not what they should be.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use pagefold_client::{Admin, Client, Error, Settings};
use pagefold_protocol::admin::Cluster;
use pagefold_protocol::{Request, frame};
use pagefold_tests::{Pagefold, Ports, Sql, connect};
use rustix::process::{Pid, Signal, kill_process};

use crate::{admin, uri};

fn impatient(url: &str) -> Admin {
    Admin::new(Client::new(Settings { timeout: Duration::from_secs(2), ..Settings::new(url) }).unwrap())
}

#[test]
fn a_bad_message_closes_its_connection_and_nothing_else() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(x); BEGIN; INSERT INTO t VALUES (1)");
    let greeted = |rest: &[u8]| [&frame::GREETING, rest].concat();
    let bad_name = frame::encode(1, &(3u8, 0u8, "no spaces", true)).unwrap();
    for bad in [
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        b"pagefold\xff".to_vec(),
        greeted(&[0xff; 8]),
        greeted(&[3, 0, 0, 0, 1, 0, 0, 0, 99, 99, 99]),
        greeted(&bad_name),
    ] {
        let mut socket = TcpStream::connect(("127.0.0.1", pagefold.port())).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        socket.write_all(&bad).unwrap();
        let mut answer = Vec::new();
        socket.read_to_end(&mut answer).unwrap();
        assert_eq!(
            answer,
            if bad.starts_with(&frame::GREETING) { &frame::GREETING[..] } else { &frame::MAGIC }
        );
    }
    db.run("COMMIT");
}

#[test]
fn a_client_that_never_reads_is_disconnected() {
    let pagefold = Pagefold::serve();
    for number in 0..20 {
        pagefold.open(&format!("{number:0200}"));
    }
    let mut socket = TcpStream::connect(("127.0.0.1", pagefold.port())).unwrap();
    socket.write_all(&frame::GREETING).unwrap();
    let requests = frame::encode(1, &<Request>::Cluster(Cluster::List { after: None })).unwrap().repeat(100);
    assert!((0..100_000).any(|_| socket.write_all(&requests).is_err()));
    assert_eq!(admin(&pagefold.url).list().unwrap().len(), 20);
}

#[test]
fn a_server_that_is_absent_silent_or_a_stranger_gives_an_error_that_says_so() {
    let absent = Ports::claim();
    let [silent, stranger] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let cases = [
        (format!("127.0.0.1:{}", absent.first), "cannot connect"),
        (silent.local_addr().unwrap().to_string(), "answer"),
        (stranger.local_addr().unwrap().to_string(), "not Pagefold"),
    ];
    thread::spawn(move || {
        let mut kept = Vec::new();
        for mut socket in stranger.incoming().map_while(Result::ok) {
            let _ = socket.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n");
            kept.push(socket);
        }
    });
    for (address, reason) in cases {
        let error = impatient(&address).list().unwrap_err();
        assert!(matches!(&error, Error::Unavailable(why) if why.contains(reason)), "{error}");
    }
}

#[test]
fn a_cluster_whose_log_is_on_a_full_disk_carries_on() {
    let (data, ports) = (tempfile::tempdir().unwrap(), Ports::claim());
    let mut command = Command::new(pagefold_tests::binary());
    command.args(["cluster", "up", "--port", &ports.first.to_string(), "--data"]).arg(data.path());
    command.arg("--packs").arg(data.path().join("packs"));
    let mut cluster =
        command.stdout(Stdio::piped()).stderr(File::create("/dev/full").unwrap()).spawn().unwrap();
    let mut line = String::new();
    BufReader::new(cluster.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    let url = line.trim().strip_prefix("PAGEFOLD_URL=").unwrap_or("none/");
    let written = connect(&uri("shop", url)).and_then(|db| db.execute_batch("CREATE TABLE t(x)"));
    kill_process(Pid::from_child(&cluster), Signal::TERM).unwrap();
    assert!(cluster.wait().unwrap().success());
    written.unwrap();
}

#[test]
fn a_server_whose_log_is_not_read_carries_on_and_writes_it_before_it_ends() {
    let (mut reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let data = tempfile::tempdir().unwrap();
    let mut server = Command::new(pagefold_tests::binary())
        .args(["serve", "--listen", "127.0.0.1:0", "--data"])
        .arg(data.path())
        .env("PAGEFOLD_LOG", "info")
        .stdout(Stdio::piped())
        .stderr(OwnedFd::from(log))
        .spawn()
        .unwrap();
    let (mut output, (done, written)) = (BufReader::new(server.stdout.take().unwrap()), mpsc::channel());
    thread::spawn(move || {
        let mut line = String::new();
        output.read_line(&mut line).unwrap();
        let url = line.trim().strip_prefix("PAGEFOLD_URL=").unwrap_or("none/");
        done.send(connect(&uri("shop", url)).and_then(|db| db.execute_batch("CREATE TABLE t(x)")))
    });
    let written = written.recv_timeout(Duration::from_secs(60));
    let reading = thread::spawn(move || std::io::read_to_string(&mut reader).unwrap());
    kill_process(Pid::from_child(&server), Signal::TERM).unwrap();
    assert!(server.wait().unwrap().success());
    written.unwrap().unwrap();
    assert!(reading.join().unwrap().contains("shop"));
}

#[test]
fn a_name_that_is_dropped_and_made_again_serves_no_old_page() {
    drop_and_make_again(&["drop", "shop"]);
    drop_and_make_again(&["drop", "shop", "--forever", "--yes"]);
}

fn drop_and_make_again(drop: &[&str]) {
    let pagefold = Pagefold::serve();
    let old = pagefold.open("shop");
    old.run("CREATE TABLE t(x); INSERT INTO t VALUES ('old')");
    pagefold.command(drop);
    let elsewhere = connect(&uri("shop", &format!("{}/", pagefold.url))).unwrap();
    elsewhere.run("CREATE TABLE t(x); INSERT INTO t VALUES ('new')");
    assert_eq!(pagefold.open("shop").text("SELECT x FROM t"), "new");
    assert!(old.execute("INSERT INTO t VALUES ('lost')", []).is_err());
}
