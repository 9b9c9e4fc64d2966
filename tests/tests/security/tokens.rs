//! What each kind of token allows, through SQLite and the command.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use pagefold_protocol::Refusal;
use pagefold_tests::*;
use rusqlite::ffi::{SQLITE_AUTH, SQLITE_CANTOPEN, SQLITE_READONLY};

use crate::guarded::{Guarded, Keys, attempt, eventually};
use crate::lines::{Writers, lock};

const COUNT: &str = "SELECT count(*) FROM t";

#[test]
fn nothing_opens_without_a_good_token_for_that_database() {
    let server = Guarded::start();
    assert_eq!(code(connect(&server.pagefold.uri("ours/shop"))), SQLITE_AUTH);
    let expired = server.keys.sign("first", &["--database=*", "--expires=0s"]);
    for token in ["nonsense", &expired, &Keys::new().token("*", "admin"), &server.keys.token("ours", "admin")]
    {
        assert_eq!(code(server.open("ours/shop", token)), SQLITE_AUTH);
        assert!(server.command(token, "info ours/shop").unwrap_err().contains("token"));
    }
    // Whether a database exists is not for outsiders to learn.
    let ours = server.keys.token("ours/*", "admin");
    assert_eq!(server.command(&ours, "info theirs/shop"), server.command(&ours, "info theirs/none"));
}

#[test]
fn an_auditor_reads_history_and_changes_nothing() {
    let server = Guarded::start();
    let token = server.keys.token("ours/*", "read");
    let db = server.open("ours/shop", &token).unwrap();
    assert_eq!(db.number(COUNT), 1);
    assert_eq!(server.open("ours/shop", &format!("{token}&version=1")).unwrap().number(COUNT), 0);
    assert_eq!(code(db.execute("DELETE FROM t", [])), SQLITE_READONLY);
    assert_eq!(code(server.open("ours/new", &token)), SQLITE_CANTOPEN);
    for allowed in
        ["log ours/shop", "info ours/shop", "verify ours/shop", "export ours/shop file --version 1"]
    {
        server.command(&token, allowed).unwrap();
    }
    server.command(&token, "import file ours/new").unwrap_err();
}

#[test]
fn only_an_admin_destroys_or_copies_history_and_only_in_scope() {
    let server = Guarded::start();
    let [writer, admin] = ["write", "admin"].map(|access| server.keys.token("ours/*", access));
    assert!(server.command(&admin, "fork ours/shop theirs/copy").unwrap_err().contains("only for ours/*"));
    assert!(server.command(&admin, "fork theirs/shop ours/copy").unwrap_err().contains("only for ours/*"));
    for command in [
        "fork ours/shop ours/copy",
        "retention ours/shop 1d",
        "set ours/shop ids loose",
        "gc ours/shop",
        "drop ours/shop",
    ] {
        assert!(server.command(&writer, command).unwrap_err().contains("admin access"));
        server.command(&admin, command).unwrap();
    }
}

#[test]
fn a_listing_shows_exactly_the_scope() {
    let server = Guarded::start();
    let all = server.keys.token("*", "write");
    for name in ["a", "ours", "ours/shop2", "ours0"] {
        server.open(name, &all).unwrap();
    }
    let names = |scope| -> Vec<String> {
        let listed = server.command(&server.keys.token(scope, "read"), "list").unwrap();
        listed.lines().skip(1).map(|row| row.split(' ').next().unwrap().into()).collect()
    };
    assert_eq!(names("ours/*"), ["ours/shop", "ours/shop2"]);
    assert_eq!(names("ours/shop"), ["ours/shop"]);
    assert_eq!(names("ours*"), ["ours", "ours/shop", "ours/shop2", "ours0"]);
    assert_eq!(names("*").len(), 6);
}

#[test]
fn a_token_that_expires_ends_an_open_transaction_and_nothing_of_it_is_saved() {
    let server = Guarded::start();
    // On a slow machine the token may be gone before it is used, so try longer ones.
    let (db, token) = [2, 10, 40]
        .into_iter()
        .find_map(|seconds| {
            let token = server
                .keys
                .sign("first", &["--database=*", "--access=write", &format!("--expires={seconds}s")]);
            let db = server.open("ours/shop", &token).ok()?;
            db.execute_batch("BEGIN; INSERT INTO t VALUES (2)").ok().map(|()| (db, token))
        })
        .unwrap();
    eventually(|| server.command(&token, "list").is_err());
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_AUTH);
    assert!(db.text("PRAGMA pagefold_error").contains("expired"));
    assert_eq!(server.open("ours/shop", &server.keys.token("*", "read")).unwrap().number(COUNT), 1);
}

#[test]
fn keys_rotate_without_a_restart_and_a_removed_key_ends_open_connections() {
    let server = Guarded::start();
    let trusted = server.keys.path("trusted");
    let old = server.open("ours/shop", &server.keys.token("*", "read")).unwrap();
    let second = server.keys.generate("second");
    let token = server.keys.sign("second", &["--database=*"]);

    fs::write(&trusted, fs::read_to_string(&trusted).unwrap() + &second).unwrap();
    eventually(|| server.command(&token, "list").is_ok());
    assert_eq!(old.number(COUNT), 1);

    fs::write(&trusted, &second).unwrap();
    eventually(|| old.execute_batch("SELECT 1 FROM t WHERE 0").is_err());
    assert_eq!(server.open("ours/shop", &token).unwrap().number(COUNT), 1);

    // The worst mistake to make: the secret in place of the public key. It is not taken up, and not repeated.
    let secret = fs::read_to_string(server.keys.path("second")).unwrap();
    fs::write(&trusted, &secret).unwrap();
    let log = || fs::read_to_string(server.pagefold.path("log")).unwrap();
    eventually(|| log().contains("ignored a change"));
    // For its first 10 s the server goes on with the keys that it had.
    assert!(server.command(&token, "list").is_ok() || log().contains("still unusable"));
    eventually(|| log().contains("still unusable"));
    fs::write(&trusted, &second).unwrap();
    server.command(&token, "list").unwrap();
    assert!(!log().contains(secret.trim()) && !log().contains(&token));
}

#[test]
fn a_server_does_not_face_the_network_unguarded_unless_told_to() {
    let keys = Keys::new();
    let mut serve = std::process::Command::new(binary());
    serve.args(["serve", "--listen=0.0.0.0:0", &keys.option("--data", "data")]);
    assert!(attempt(&mut serve).unwrap_err().contains("--insecure"));
    assert!(attempt(serve.arg(keys.option("--token-keys", "trusted"))).unwrap_err().contains("--insecure"));
}

#[test]
fn only_an_admin_holds_and_undrops_and_only_one_of_the_whole_cluster_backs_up_and_recovers() {
    let server = Guarded::start();
    let [writer, admin, other, reader_of_all, operator] =
        [("ours/*", "write"), ("ours/*", "admin"), ("theirs/*", "admin"), ("*", "read"), ("*", "admin")]
            .map(|(scope, access)| server.keys.token(scope, access));
    for token in [&writer, &admin, &reader_of_all] {
        for command in ["backup --to backup", "recover"] {
            assert!(server.command(token, command).unwrap_err().contains("token"));
        }
    }
    server.command(&operator, "backup --to backup").unwrap();

    server.command(&admin, "drop ours/shop").unwrap();
    assert!(!server.command(&other, "list --dropped").unwrap().contains("ours/shop"));
    for token in [&writer, &other] {
        server.command(token, "undrop ours/shop").unwrap_err();
        server.command(token, "drop ours/shop --forever --yes").unwrap_err();
    }
    server.command(&admin, "undrop ours/shop").unwrap();
    let hold = "hold ours/shop --until 2200-01-01T00:00:00Z";
    server.command(&writer, hold).unwrap_err();
    server.command(&admin, hold).unwrap();
    assert!(server.command(&operator, "drop ours/shop --forever --yes").unwrap_err().contains("held"));
}

#[test]
fn the_environments_token_goes_only_to_the_environments_servers() {
    let server = Guarded::start();
    let (token, port) = (server.keys.token("*", "write"), server.pagefold.port());
    let attach = |url: &str, other: &str| {
        let load = format!(".load {}", extension().display());
        let sql = format!("ATTACH 'file:ours/shop?vfs=pagefold&url={other}' AS x; SELECT count(*) FROM x.t");
        let mut shell = server.pagefold.client("sqlite3");
        attempt(shell.env("PAGEFOLD_URL", url).env("PAGEFOLD_TOKEN", &token).args([":memory:", &load, &sql]))
    };
    let own = format!("127.0.0.1:{port}");
    assert_eq!(attach(&format!("pagefold://{own},127.0.0.1:1"), &own).unwrap(), "1\n");
    attach("pagefold://127.0.0.1:1", &own).unwrap_err();
    attach(&format!("pagefolds://{own}"), &own).unwrap_err();
}

#[test]
fn a_token_in_place_of_the_url_is_not_repeated() {
    let server = Guarded::start();
    let token = server.keys.token("*", "admin");
    for url in [token.clone(), format!("pagefold://{token}@a:1"), format!("pagefold://a:1/?token={token}")] {
        let complaint =
            attempt(server.pagefold.client(binary()).env("PAGEFOLD_URL", url).arg("list")).unwrap_err();
        assert!(!complaint.contains(&token), "{complaint}");
    }
}

#[test]
fn a_revoked_token_loses_its_lock_and_its_connections_and_is_told_why() {
    let server = Guarded::start_with(&["--turn-lease=60s"]);
    let stolen = server.keys.token("ours/*", "write");
    let open = [10, 600_000].map(|size| {
        let db = server.open("ours/shop", &stolen).unwrap();
        db.run(&format!("BEGIN; INSERT INTO t VALUES (randomblob({size}))"));
        db
    });
    let mut holder = Writers::connect(&server, &stolen);
    holder.ask(lock()).unwrap();
    fs::write(server.keys.path("trusted"), server.keys.generate("second")).unwrap();
    let good = server.keys.sign("second", &["--database=*", "--access=write"]);
    eventually(|| server.open("ours/shop", &good).is_ok_and(|db| db.execute_batch("DELETE FROM t").is_ok()));
    assert!(holder.client.is_closed_on());
    open.iter().for_each(|db| assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_AUTH));
}

/// Passes connections on to a server, and tells when that has closed one. The client hears of it only once it has sent more.
fn relay_with_late_close(listener: &TcpListener, port: u16, closed: &Sender<()>) {
    for mut client in listener.incoming().map_while(Result::ok) {
        let Ok(mut server) = TcpStream::connect(("127.0.0.1", port)) else { return };
        let ([mut to_client, mut from_server], closed) =
            ([&client, &server].map(|socket| socket.try_clone().unwrap()), closed.clone());
        let answers = thread::spawn(move || {
            _ = io::copy(&mut from_server, &mut to_client);
            _ = closed.send(());
        });
        thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(count @ 1..) = client.read(&mut buffer) {
                _ = server.write_all(&buffer[..count]);
                // Heartbeats and pins are shorter.
                if answers.is_finished() && count > 500 {
                    return;
                }
            }
        });
    }
}

#[test]
fn a_commit_that_crosses_the_closing_of_a_revoked_connection_is_told_why() {
    let (keys, listener) = (Keys::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap().to_string();
    let server = Pagefold::serve_with(&[&keys.option("--token-keys", "trusted"), "--advertise", &address]);
    let (port, (closed, closes)) = (server.port(), channel());
    thread::spawn(move || relay_with_late_close(&listener, port, &closed));
    let db = connect(&format!("{}&token={}", server.uri("shop"), keys.token("shop", "write"))).unwrap();
    db.run("CREATE TABLE t(a); BEGIN; INSERT INTO t VALUES (randomblob(1000))");
    fs::write(keys.path("trusted"), keys.generate("second")).unwrap();
    closes.recv_timeout(Duration::from_secs(120)).unwrap();
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_AUTH);
}

#[test]
fn a_token_that_is_about_to_expire_gets_no_lock() {
    let server = Guarded::start();
    let token = server.keys.sign("first", &["--database=*", "--access=write", "--expires=15s"]);
    let mut writer = Writers::connect(&server, &token);
    let (mut asked, mut last_granted) = (SystemTime::now(), SystemTime::UNIX_EPOCH);
    eventually(|| {
        let answer = writer.ask(lock());
        if answer.is_ok() {
            (last_granted, asked) = (asked, SystemTime::now());
        }
        matches!(answer, Err(Refusal::Denied(_)))
    });
    eventually(|| server.command(&token, "list").is_err());
    assert!(last_granted.elapsed().unwrap() > Duration::from_millis(1500));
}

/// Has a connection do `work` shortly before its token expires, and returns once that has.
fn across_expiry<T>(server: &Guarded, mut work: impl FnMut(&str) -> Option<T>) -> T {
    // On a slow machine the token may be gone before it is used, so try longer ones.
    let (done, expiry) = [5, 15, 40]
        .into_iter()
        .find_map(|seconds| {
            let token = server
                .keys
                .sign("first", &["--database=*", "--access=write", &format!("--expires={seconds}s")]);
            let expiry = SystemTime::now() + Duration::from_secs(seconds);
            Some((work(&token)?, expiry))
        })
        .unwrap();
    std::thread::sleep(expiry.duration_since(SystemTime::now()).unwrap_or_default() + Duration::from_secs(1));
    done
}

#[test]
fn a_row_that_is_out_is_saved_though_its_token_expires_and_nothing_else_is() {
    let server = Guarded::start();
    let (db, other, rows) = across_expiry(&server, |token| {
        let db = &*Box::leak(Box::new(server.open("ours/shop", token).ok()?));
        let other = server.open("ours/shop", token).ok()?;
        let insert = Box::leak(Box::new(db.prepare("INSERT INTO t VALUES (2) RETURNING rowid").ok()?));
        let mut rows = insert.raw_query();
        rows.next().ok()?;
        Some((db, other, rows))
    });
    assert_eq!(code(other.execute_batch("SELECT * FROM t")), SQLITE_AUTH);
    drop(rows);
    assert_eq!(server.open("ours/shop", &server.keys.token("*", "read")).unwrap().number(COUNT), 2);
    assert_eq!(code(db.execute_batch("INSERT INTO t VALUES (3)")), SQLITE_AUTH);
}

#[test]
fn a_transaction_under_the_lock_ends_with_its_token() {
    let server = Guarded::start();
    let db = across_expiry(&server, |token| {
        let db = server.open("ours/shop", token).ok()?;
        db.execute_batch("BEGIN EXCLUSIVE; INSERT INTO t VALUES (2)").ok().map(|()| db)
    });
    let next = server.open("ours/shop", &server.keys.token("*", "write")).unwrap();
    next.busy_timeout(Duration::from_secs(7)).unwrap();
    next.run("BEGIN EXCLUSIVE; COMMIT");
    assert_eq!(code(db.execute_batch("COMMIT")), SQLITE_AUTH);
    assert_eq!(next.number(COUNT), 1);
}

#[test]
fn keys_and_tokens_that_other_tools_make_are_accepted_and_they_can_read_ours() {
    let folder = tempfile::tempdir().unwrap();
    let ours = output(Command::new(binary()).args(["token", "keygen", "ours"]).current_dir(&folder));
    let program = "
        const crypto = require('crypto'), fs = require('fs'), pem = type => ({type, format: 'pem'});
        const der = Buffer.from(fs.readFileSync('ours', 'utf8').replace('pagefold-secret-', ''), 'base64url');
        const keys = [['EdDSA', crypto.createPrivateKey({key: der, type: 'pkcs8', format: 'der'})]];
        for (const [alg, kind] of [['EdDSA', 'ed25519'], ['ES256', 'ec'], ['RS256', 'rsa']]) {
            const pair = crypto.generateKeyPairSync(kind, {namedCurve: 'P-256', modulusLength: 2048});
            fs.appendFileSync('trusted', pair.publicKey.export(pem('spki')));
            fs.writeFileSync(alg, pair.privateKey.export(pem('pkcs8')));
            keys.push([alg, pair.privateKey]);
        }
        for (const [alg, key] of keys) {
            const parts = [{alg}, {databases: '*', access: 'read', exp: Date.now() / 1000 + 3600}];
            const text = parts.map(it => Buffer.from(JSON.stringify(it)).toString('base64url')).join('.');
            const hash = alg == 'EdDSA' ? null : 'sha256', how = {key, dsaEncoding: 'ieee-p1363'};
            console.log(text + '.' + crypto.sign(hash, Buffer.from(text), how).toString('base64url'));
        }";
    let path = |name: &str| folder.path().join(name).display().to_string();
    fs::write(path("trusted"), ours).unwrap();
    let mut tokens = output(Command::new("node").args(["-e", program]).current_dir(&folder));
    let pagefold = Pagefold::serve_with(&["--token-keys", &path("trusted")]);
    tokens += &pagefold.command(&["token", "--key", &path("EdDSA"), "--database", "*"]);
    assert_eq!(tokens.lines().count(), 5);
    for token in tokens.lines() {
        let list = |token: &str| pagefold.client(binary()).arg("list").env("PAGEFOLD_TOKEN", token).output();
        assert!(list(token).unwrap().status.success(), "{token}");
        let forged = format!("{}AAAAAA", &token[..token.len() - 6]);
        assert!(!list(&forged).unwrap().status.success(), "{forged}");
    }
}

#[test]
fn open_connections_follow_their_token_file() {
    const PROGRAM: &str = "
import os, pathlib, sqlite3, subprocess, sys, time
_, extension, pagefold, key = sys.argv
loader = sqlite3.connect(':memory:')
loader.enable_load_extension(True)
loader.load_extension(extension)
file = pathlib.Path(os.environ['PAGEFOLD_TOKEN_FILE'])
def issue(scope, life):
    file.write_bytes(subprocess.check_output([pagefold, 'token', key, '--database', scope, '--access=write', '--expires', life]))
def is_denied(work):
    try: work()
    except sqlite3.DatabaseError as error: return error.sqlite_errorname == 'SQLITE_AUTH'
connect = lambda more='': sqlite3.connect('file:ours/shop?vfs=pagefold' + more, uri=True, isolation_level=None)
issue('ours/*', '1h')
db = connect()
count = lambda: db.execute('SELECT count(*) FROM t').fetchall()
assert is_denied(lambda: connect('&url=' + os.environ['PAGEFOLD_URL'].replace('127.0.0.1', 'localhost')))
file.write_text('')
time.sleep(1.1)
assert count() == [(1,)]
issue('theirs/*', '1h')
time.sleep(1.1)
assert is_denied(count)
issue('ours/*', '6s')
db.executescript('BEGIN EXCLUSIVE; INSERT INTO t VALUES (2)')
issue('ours/*', '1h')
time.sleep(7)
db.execute('COMMIT')
assert count() == [(2,)]
";
    let server = Guarded::start();
    let with_file = |mut command: std::process::Command| attempt(command.env("PAGEFOLD_TOKEN_FILE", "token"));
    let list = || {
        let mut command = server.pagefold.client(binary());
        command.arg("list");
        with_file(command)
    };
    assert!(list().unwrap_err().contains("PAGEFOLD_TOKEN_FILE"));
    let mut python = server.pagefold.client("/usr/bin/python3");
    python.args(["-c", PROGRAM]).arg(extension()).arg(binary()).arg(server.keys.option("--key", "first"));
    with_file(python).unwrap();
    assert!(list().unwrap().contains("ours/shop"));
}

#[test]
fn status_fails_while_a_change_to_the_keyring_has_not_been_taken_up() {
    let server = Guarded::start();
    let (operator, file) = (server.keys.token("*", "admin"), server.keys.path("trusted"));
    let keys = fs::read_to_string(&file).unwrap();
    fs::write(&file, format!("{keys}\npagefold-revoked-cut-short\n")).unwrap();
    eventually(|| server.command(&operator, "status").is_err_and(|why| why.contains("not well: keyring")));
    fs::write(&file, keys).unwrap();
    eventually(|| server.command(&operator, "status").is_ok());
    let refusal = server.command(&server.keys.token("acme/*", "admin"), "status").unwrap_err();
    assert!(refusal.contains("needs a token for all") && !refusal.contains("no server answers"), "{refusal}");
}

#[test]
fn a_server_that_cannot_read_its_keyring_takes_no_token_until_it_can() {
    let server = Guarded::start();
    let [stolen, good] = [(); 2].map(|()| server.keys.token("ours/*", "write"));
    let open = |token: &str| server.open("ours/shop", token);
    let [thiefs, ours] = [&stolen, &good].map(|token| open(token).unwrap());
    ours.run("BEGIN; INSERT INTO t VALUES (2)");
    let [file, next] = ["trusted", "next"].map(|name| server.keys.path(name));
    fs::rename(&file, &next).unwrap();
    server.command("", &format!("token revoke {stolen} --token-keys {}", next.display())).unwrap();

    let info = || {
        let mut command = server.pagefold.client(binary());
        attempt(
            command.args(["info", "ours/shop"]).env("PAGEFOLD_TOKEN", &stolen).env("PAGEFOLD_TIMEOUT", "2s"),
        )
    };
    eventually(|| info().is_err_and(|why| why.contains("keyring's file")));
    thread::scope(|scope| {
        let theft = scope.spawn(move || thiefs.execute_batch("DELETE FROM t"));
        thread::sleep(Duration::from_secs(1));
        fs::rename(&next, &file).unwrap();
        assert_eq!(code(theft.join().unwrap()), SQLITE_AUTH);
    });
    ours.run("COMMIT");
    assert_eq!(open(&good).unwrap().number(COUNT), 2);
}

#[test]
fn a_keyring_that_is_missing_for_a_moment_costs_no_connection() {
    let server = Guarded::start();
    let mut holder = Writers::connect(&server, &server.keys.token("ours/*", "write"));
    let [file, next] = ["trusted", "next"].map(|name| server.keys.path(name));
    let log = || fs::read_to_string(server.pagefold.path("log")).unwrap();
    fs::rename(&file, &next).unwrap();
    eventually(|| log().contains("ignored a change"));
    fs::rename(&next, &file).unwrap();
    eventually(|| log().contains("took up a change"));
    holder.ask(lock()).unwrap();
}

#[test]
fn the_metrics_name_no_database_unless_that_is_asked_for() {
    for (options, is_named) in
        [(&["--metrics=+1"][..], false), (&["--metrics=+1", "--names-in-metrics"], true)]
    {
        let server = Guarded::start_with(options);
        server.open("ours/shop", &server.keys.token("ours/*", "write")).unwrap().run("DELETE FROM t");
        let metrics = server.pagefold.monitor("/metrics");
        assert!(metrics.contains("{database="));
        assert_eq!(metrics.contains("shop"), is_named);
    }
}
