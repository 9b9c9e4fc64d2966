//! Where an `s3://` location leads, and who hears what the store says.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{fs, thread};

use pagefold_tests::*;

use crate::assert_refused;

const SESSION: &str = "made-up-session";

/// An S3 that refuses every request as Amazon does an expired session, whose token it repeats.
struct Expired {
    endpoint: String,
    requests: Arc<AtomicUsize>,
}

impl Expired {
    fn start() -> Self {
        let (listener, requests) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::<AtomicUsize>::default());
        let this = Self {
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
            requests: requests.clone(),
        };
        let body = format!("<Error><Code>ExpiredToken</Code><Token-0>{SESSION}</Token-0></Error>");
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let mut lines = BufReader::new(&socket).lines().map_while(Result::ok);
                lines.find(String::is_empty);
                requests.fetch_add(1, SeqCst);
                let head = format!(
                    "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Length: {}",
                    body.len()
                );
                _ = write!(&socket, "{head}\r\n\r\n{body}");
                lines.count();
            }
        });
        this
    }
}

/// The command, with keys, and with an environment that names this store.
fn command(pagefold: &Pagefold, store: &Expired) -> Command {
    let mut command = pagefold.client(binary());
    command.envs([
        ("AWS_ACCESS_KEY_ID", "key"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        ("AWS_SESSION_TOKEN", SESSION),
    ]);
    command.env("AWS_ENDPOINT_URL_S3", &store.endpoint).env("NO_PROXY", "127.0.0.1");
    command
}

#[test]
fn the_endpoint_in_a_location_overrules_the_environments() {
    let (pagefold, own) = (Pagefold::serve(), Expired::start());
    for (verb, key) in
        [("backup --to", "endpoint"), ("backup --to", "endpoint_url"), ("recover --from", "endpoint")]
    {
        let named = Expired::start();
        let location = format!("s3://bucket/backup?{key}={}", named.endpoint);
        assert_refused(command(&pagefold, &own).args(verb.split(' ')).arg(location), "ExpiredToken");
        assert!(named.requests.load(SeqCst) > 0 && own.requests.load(SeqCst) == 0, "{verb} {key}");
    }
    assert_refused(command(&pagefold, &own).args(["backup", "--to", "s3://bucket"]), &own.endpoint);
}

#[test]
fn a_location_or_a_key_that_cannot_be_used_is_explained() {
    let (pagefold, store) = (Pagefold::serve(), Expired::start());
    let address = store.endpoint.trim_start_matches("http://");
    let backup = |location: &str| {
        let mut backup = command(&pagefold, &store);
        backup.args(["backup", "--to", location]);
        backup
    };
    assert_refused(&mut backup(&format!("s3://bucket?endpoint={address}")), "http://HOST:PORT");
    assert_refused(&mut backup(&format!("s3://{address}/bucket")), "s3://BUCKET/PREFIX");
    assert_refused(backup("s3://bucket").env("AWS_ENDPOINT_URL_S3", address), "http://HOST:PORT");
    assert_refused(
        backup("s3://bucket").env("AWS_ACCESS_KEY_ID", "key\n"),
        "aws_access_key_id has a line break",
    );
    let mut by_profile = backup("s3://bucket");
    by_profile.env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
    by_profile.env("AWS_PROFILE", "backups").env("AWS_METADATA_ENDPOINT", &store.endpoint);
    assert_refused(&mut by_profile, "AWS_PROFILE is not read");
    assert_eq!(store.requests.load(SeqCst), 0);
}

#[test]
fn only_the_operator_hears_a_stores_error_and_nobody_its_credentials() {
    let (folder, store) = (tempfile::tempdir().unwrap(), Expired::start());
    let [key, trusted] = ["key", "trusted"].map(|name| folder.path().join(name).display().to_string());
    fs::write(&trusted, output(Command::new(binary()).args(["token", "keygen", &key]))).unwrap();
    let keys = format!("access_key_id=key&secret_access_key=secret&session_token={SESSION}");
    let packs = format!("s3://bucket?endpoint={}&{keys}", store.endpoint);
    let pagefold = Pagefold::serve_with(&["--token-keys", &trusted, "--packs", &packs]);
    fs::write(pagefold.path("empty.db"), "").unwrap();
    let [tenant, operator] = ["shop", "*"].map(|scope| {
        let token = pagefold.command(&["token", "--key", &key, "--database", scope, "--access", "write"]);
        let mut import = pagefold.client(binary());
        import
            .args(["import", "empty.db", "shop"])
            .env("PAGEFOLD_TOKEN", token.trim())
            .env("PAGEFOLD_TIMEOUT", "2");
        String::from_utf8(import.output().unwrap().stderr).unwrap()
    });
    assert!(tenant.contains("the pack store failed; the server's log says why"), "{tenant}");
    assert!(!tenant.contains("bucket") && !tenant.contains(SESSION), "{tenant}");
    for heard in [operator, fs::read_to_string(pagefold.path("log")).unwrap()] {
        assert!(heard.contains("ExpiredToken") && !heard.contains(SESSION), "{heard}");
    }
}
