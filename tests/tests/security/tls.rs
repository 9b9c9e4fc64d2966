//! TLS between SQLite and a server.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::time::Duration;
use std::{fs, io, thread};

use pagefold_protocol::frame;
use pagefold_protocol::identity::{Introduction, ProcessId};
use pagefold_tests::*;

use crate::guarded::{Keys, attempt, eventually};

/// Writes a self-signed certificate, which is its own authority, and its key.
pub fn certify(keys: &Keys, name: &str, host: &str) {
    let made = rcgen::generate_simple_self_signed([host.to_owned()]).unwrap();
    fs::write(keys.path(&format!("{name}.key")), made.signing_key.serialize_pem()).unwrap();
    fs::write(keys.path(&format!("{name}.pem")), made.cert.pem()).unwrap();
}

pub fn guard(keys: &Keys) -> [String; 3] {
    let options = [("--tls-cert", "server.pem"), ("--tls-key", "server.key"), ("--token-keys", "trusted")];
    options.map(|(option, file)| keys.option(option, file))
}

fn serve(keys: &Keys, host: &str) -> Pagefold {
    certify(keys, "server", host);
    Pagefold::serve_with(&guard(keys).each_ref().map(String::as_str))
}

pub fn client(pagefold: &Pagefold, keys: &Keys, authority: &str, arguments: &str) -> Command {
    let mut command = pagefold.client(binary());
    command.env("PAGEFOLD_TOKEN", keys.token("*", "admin")).env("PAGEFOLD_CA", keys.path(authority));
    command.args(arguments.split(' '));
    command
}

#[test]
fn threads_that_share_a_connection_get_right_answers_over_tls() {
    let keys = Keys::new();
    let pagefold = serve(&keys, "127.0.0.1");
    assert!(pagefold.url.starts_with("pagefolds://"));
    let bench =
        format!("bench blobs --mb=5 --processes=2 --threads=4 --warmup=0 --seconds=1 --on={}", pagefold.url);
    output(&mut client(&pagefold, &keys, "server.pem", &bench));
}

#[test]
fn a_region_is_followed_and_promoted_over_tls_with_each_clusters_own_token_and_no_lesser_one() {
    let keys = [Keys::new(), Keys::new()];
    let [source, follower] = keys.each_ref().map(|keys| serve(keys, "127.0.0.1"));
    let between = |arguments: &str, token: &str| {
        let mut command = client(&follower, &keys[1], "server.pem", arguments);
        command.env("PAGEFOLD_SOURCE_TOKEN", token).env("PAGEFOLD_SOURCE_CA", keys[0].path("server.pem"));
        command
    };
    let (admin, follow) = (keys[0].token("*", "admin"), format!("follow --from {}", source.url));
    output(&mut client(&source, &keys[0], "server.pem", "create shop"));
    fs::write(source.path("script"), "CREATE TABLE t AS SELECT 77").unwrap();
    output(&mut client(&source, &keys[0], "server.pem", "sql shop script"));
    for lesser in [keys[0].token("*", "write"), keys[0].token("shop", "admin"), String::new()] {
        let complaint = attempt(&mut between(&follow, &lesser)).unwrap_err();
        assert!(complaint.contains("the source") && complaint.contains("token"), "{complaint}");
    }
    Following::start_as(&mut between("follow", &admin), &source.url).catch_up();
    let tenant = keys[1].token("shop", "admin");
    attempt(between("promote", &admin).env("PAGEFOLD_TOKEN", tenant)).unwrap_err();
    attempt(&mut between("promote", &keys[0].token("shop", "admin"))).unwrap_err();
    output(&mut between("promote", &admin));
    fs::write(follower.path("script"), "SELECT * FROM t; DELETE FROM t").unwrap();
    assert!(output(&mut client(&follower, &keys[1], "server.pem", "sql shop script")).contains("77"));
}

/// A release build does with 32 KB. The one that is tested has larger frames.
#[test]
fn a_thread_with_a_small_stack_writes_over_tls_before_and_after_a_fork() {
    let keys = Keys::new();
    let pagefold = serve(&keys, "127.0.0.1");
    let program = "if True:
        import os, sqlite3, threading
        def write():
            db = sqlite3.connect('app.db')
            db.executescript('CREATE TABLE IF NOT EXISTS t(n); INSERT INTO t VALUES (1)')
            print(*db.execute('SELECT count(*) FROM t').fetchone(), flush=True)
            db.close()
        def write_and_fork():
            write()
            if os.fork() == 0:
                write()
                os._exit(0)
            os.wait()
        threading.stack_size(40 * 1024)
        threading.Thread(target=write_and_fork).start()";
    let mut run = client(&pagefold, &keys, "server.pem", "run --files app.db=shop -- /usr/bin/python3 -c");
    assert_eq!(output(run.arg(program)).trim(), "1\n2");
}

/// No new thread gets to its work meanwhile, so the handshake must not wait for one for ever.
#[test]
fn a_librarys_constructor_opens_a_database_over_tls_on_a_small_stack() {
    let keys = Keys::new();
    let pagefold = serve(&keys, "127.0.0.1");
    let source = r#"int sqlite3_open(const char *, void **), sqlite3_exec(void *, const char *, void *, void *, void *);
        int code = -1;
        __attribute__((constructor)) static void start(void) {
            void *db;
            code = sqlite3_open("app.db", &db) || sqlite3_exec(db, "CREATE TABLE t(n)", 0, 0, 0);
        }"#;
    fs::write(pagefold.path("early.c"), source).unwrap();
    output(pagefold.client("cc").args("-shared -fPIC early.c -o early.so -l:libsqlite3.so.0".split(' ')));
    let program = "if True:
        import ctypes, signal, threading
        signal.alarm(120)
        threading.stack_size(80 * 1024)
        threading.Thread(target=lambda: print(ctypes.c_int.in_dll(ctypes.CDLL('./early.so'), 'code').value)).start()";
    let mut run = client(&pagefold, &keys, "server.pem", "run --files app.db=shop -- /usr/bin/python3 -c");
    assert_eq!(output(run.arg(program)).trim(), "0");
}

/// That comes out of every new thread's stack.
#[test]
fn a_program_with_much_thread_local_data_opens_a_database_over_tls_on_a_small_stack() {
    let keys = Keys::new();
    let pagefold = serve(&keys, "127.0.0.1");
    let source = r#"#include <pthread.h>
        int sqlite3_open(const char *, void **), sqlite3_exec(void *, const char *, void *, void *, void *), code = 1;
        __thread volatile char data[2 << 20];
        void *work(void *db) {
            data[0] = 1;
            code = sqlite3_open("app.db", &db) || sqlite3_exec(db, "CREATE TABLE t(n)", 0, 0, 0);
            return 0;
        }
        int main(void) {
            pthread_attr_t attributes;
            pthread_t thread;
            pthread_attr_init(&attributes);
            pthread_attr_setstacksize(&attributes, sizeof data + 76 * 1024);
            return pthread_create(&thread, &attributes, work, 0) || pthread_join(thread, 0) || code;
        }"#;
    fs::write(pagefold.path("program.c"), source).unwrap();
    output(pagefold.client("cc").args("program.c -o program -pthread -l:libsqlite3.so.0".split(' ')));
    output(&mut client(&pagefold, &keys, "server.pem", "run --files app.db=shop -- ./program"));
}

#[test]
fn a_clusters_servers_find_files_that_are_named_relative_to_where_it_was_started() {
    let keys = Keys::new();
    certify(&keys, "server", "127.0.0.1");
    // The cluster starts in a folder beside that of the keys.
    let temporary = std::env::temp_dir().display().to_string();
    let relative = guard(&keys).map(|option| option.replacen(&temporary, "../", 1));
    let [certificate, key, trusted] = relative.each_ref().map(String::as_str);
    let pagefold = Pagefold::cluster(&["--servers=1", "--packs=packs", certificate, key, trusted]);
    output(&mut client(&pagefold, &keys, "server.pem", "status"));
}

#[test]
fn a_server_is_believed_only_for_its_own_name_and_on_a_trusted_word() {
    let keys = Keys::new();
    let pagefold = serve(&keys, "elsewhere.example");
    let list = |authority| attempt(&mut client(&pagefold, &keys, authority, "list"));
    assert!(list("server.pem").unwrap_err().contains("not valid for name"));

    certify(&keys, "server", "127.0.0.1");
    eventually(|| list("server.pem").is_ok());
    certify(&keys, "stranger", "127.0.0.1");
    assert!(list("stranger.pem").unwrap_err().contains("invalid peer certificate"));
    assert!(list("missing.pem").unwrap_err().contains("PAGEFOLD_CA"));
}

#[test]
fn the_wrong_scheme_is_explained_either_way() {
    let keys = Keys::new();
    let (secure, plain) = (serve(&keys, "127.0.0.1"), Pagefold::serve());
    let list_at =
        |url: String| attempt(client(&secure, &keys, "server.pem", "list").env("PAGEFOLD_URL", url));
    assert!(list_at(secure.url.replace("pagefolds", "pagefold")).unwrap_err().contains("pagefolds://"));
    assert!(list_at(plain.url.replace("pagefold", "pagefolds")).unwrap_err().contains("server uses TLS"));
}

#[test]
fn a_token_is_not_sent_in_the_clear_to_a_server_that_wants_tls() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut list = Command::new(binary());
    list.arg("list").env("PAGEFOLD_URL", format!("pagefold://{}", listener.local_addr().unwrap()));
    let mut list = list.env("PAGEFOLD_TOKEN", "secret").stderr(std::process::Stdio::null()).spawn().unwrap();
    let (mut socket, _) = listener.accept().unwrap();
    drop(listener);
    socket.write_all(&frame::WANTS_TLS).unwrap();
    let mut sent = Vec::new();
    let _ = socket.read_to_end(&mut sent);
    assert!(!list.wait().unwrap().success());
    let process = ProcessId(*sent.last_chunk().unwrap());
    assert_eq!(sent, frame::greeting_with(&Introduction { known: Vec::new(), process }));
}

#[test]
fn a_cluster_passes_its_guard_on_to_every_server() {
    let keys = Keys::new();
    certify(&keys, "server", "127.0.0.1");
    let options = [&guard(&keys)[..], &[keys.option("--packs", "packs")]].concat();
    let pagefold = Pagefold::cluster(&options.iter().map(String::as_str).collect::<Vec<_>>());
    eventually(|| attempt(&mut client(&pagefold, &keys, "server.pem", "status")).is_ok());
    assert!(attempt(client(&pagefold, &keys, "server.pem", "list").env_remove("PAGEFOLD_TOKEN")).is_err());
}

#[test]
fn a_process_makes_one_handshake_for_all_its_threads_and_waits_for_a_slow_one() {
    let keys = Keys::new();
    let pagefold = serve(&keys, "127.0.0.1");
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let script = "import sqlite3, sys
from concurrent.futures import ThreadPoolExecutor
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1])
read = lambda _: sqlite3.connect('file:shop?vfs=pagefold', uri=True).execute('PRAGMA user_version').fetchall()
list(ThreadPoolExecutor(8).map(read, range(8)))";
    let mut python = pagefold.client("/usr/bin/python3");
    python
        .args(["-c", script])
        .arg(extension())
        .env("PAGEFOLD_URL", format!("pagefolds://{}", relay.local_addr().unwrap()));
    python.env("PAGEFOLD_TOKEN", keys.token("*", "admin")).env("PAGEFOLD_CA", keys.path("server.pem"));
    let mut python = python.spawn().unwrap();
    let (client, _) = relay.accept().unwrap();
    // Longer than a caller waits at a time, and than a new process tries an address where nothing listens.
    thread::sleep(Duration::from_millis(2500));
    relay.set_nonblocking(true).unwrap();
    let is_alone = relay.accept().is_err();
    let server = TcpStream::connect(("127.0.0.1", pagefold.port())).unwrap();
    for (from, to) in [(&client, &server), (&server, &client)] {
        let [mut from, mut to] = [from, to].map(|it| it.try_clone().unwrap());
        thread::spawn(move || io::copy(&mut from, &mut to));
    }
    assert!(python.wait().unwrap().success() && is_alone);
}

#[test]
fn a_recovery_stops_an_old_server_that_wants_tls_and_is_cut_off_from_the_pack_store() {
    let keys = Keys::new();
    let old = serve(&keys, "127.0.0.1");
    let ask = |arguments: &str| client(&old, &keys, "server.pem", arguments);
    fs::write(old.path("insert.sql"), "INSERT INTO t VALUES (2)").unwrap();
    let insert = || ask("sql shop insert.sql").output().unwrap();
    output(ask("run --files app.db=shop -- sqlite3 app.db").arg("CREATE TABLE t AS SELECT 1"));
    output(&mut ask("gc shop"));
    let (packs, moved) = (old.data().join("packs"), old.path("moved"));
    eventually(|| packs.join("servers").exists());
    fs::rename(&packs, &moved).unwrap();
    eventually(|| {
        fs::remove_dir_all(&packs).ok();
        fs::write(&packs, "").is_ok()
    });
    assert!(insert().status.success());
    Pagefold::serve_with(&["--packs", moved.to_str().unwrap()])
        .command(&["recover", "--accept-two-histories"]);
    let refused = insert();
    assert!(String::from_utf8_lossy(&refused.stdout).contains("recovered elsewhere"), "{refused:?}");
}
