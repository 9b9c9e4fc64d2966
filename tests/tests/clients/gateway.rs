//! libSQL's own clients, unchanged, through `pagefold gateway`. Its limits and faults are in tests/scenarios/gateway.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use pagefold_tests::{Pagefold, Sql, binary, connect, output, repository, skip};

use crate::suite;

struct Gateway {
    pagefold: Pagefold,
    process: Child,
    url: String,
    packages: PathBuf,
    keys: tempfile::TempDir,
}

impl Gateway {
    /// With TLS and tokens, as it must have beyond its machine.
    fn start() -> Self {
        let packages = output(&mut Command::new(repository().join("scripts/install-gateway-clients")));
        let keys = tempfile::tempdir().unwrap();
        let trusted = output(Command::new(binary()).args(["token", "keygen", "signing"]).current_dir(&keys));
        fs::write(keys.path().join("trusted"), trusted).unwrap();
        let with_keys = format!("--token-keys={}/trusted", keys.path().display());
        let pagefold = Pagefold::serve_with(&[&with_keys]);
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
        fs::write(pagefold.path("cert"), identity.cert.pem()).unwrap();
        fs::write(pagefold.path("key"), identity.signing_key.serialize_pem()).unwrap();
        let mut command = pagefold.client(binary());
        command.args(["gateway", "--listen=127.0.0.1:0", "--idle-transaction=5m"]);
        command.args(["--tls-cert=cert", "--tls-key=key", &with_keys]);
        let (mut process, mut line) = (command.stdout(Stdio::piped()).spawn().unwrap(), String::new());
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let url = line.trim().strip_prefix("GATEWAY_URL=").unwrap().to_owned();
        Self { pagefold, process, url, packages: packages.trim().into(), keys }
    }

    /// Each script is given the database's URL and a token, and leaves `guests` bookings.
    fn run(&self, mut program: Command, script: &str, guests: i64) {
        let key = format!("--key={}/signing", self.keys.path().display());
        let token = self.pagefold.command(&["token", &key, "--database=acme/*", "--access=write"]);
        program
            .arg(suite("gateway").join(script))
            .arg(format!("{}/db/acme%2Fhotel/", self.url))
            .arg(token.trim());
        program.envs(["NODE_EXTRA_CA_CERTS", "SSL_CERT_FILE"].map(|name| (name, self.pagefold.path("cert"))));
        output(program.env("NO_PROXY", "127.0.0.1"));
        let db = connect(&format!("{}&token={}", self.pagefold.uri("acme/hotel"), token.trim())).unwrap();
        assert_eq!(db.number("SELECT taken FROM rooms"), guests);
        assert_eq!(db.number("SELECT count(DISTINCT room) FROM bookings"), guests);
    }

    fn node(&self) -> Command {
        let mut node = self.pagefold.client("node");
        node.env("NODE_PATH", self.packages.join("node_modules"));
        node
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        _ = (self.process.kill(), self.process.wait());
    }
}

#[test]
fn libsqls_client_and_drizzle_work() {
    let gateway = Gateway::start();
    gateway.run(gateway.node(), "libsql.js", 40);
}

#[test]
fn prisma_works() {
    let version = output(Command::new("node").args(["--print", "parseInt(process.versions.node)"]));
    if version.trim().parse::<u32>().unwrap() < 20 {
        return skip("Prisma needs Node 20");
    }
    let gateway = Gateway::start();
    symlink(gateway.packages.join("node_modules"), gateway.pagefold.path("node_modules")).unwrap();
    fs::copy(suite("gateway/schema.prisma"), gateway.pagefold.path("schema.prisma")).unwrap();
    let mut prisma = gateway.pagefold.client("node_modules/.bin/prisma");
    // It would otherwise look for a new release, and download an engine that generating does not use.
    output(
        prisma
            .arg("generate")
            .env("CHECKPOINT_DISABLE", "1")
            .env("PRISMA_SCHEMA_ENGINE_BINARY", "/bin/false"),
    );
    gateway.run(gateway.node(), "prisma.js", 20);
}

#[test]
fn a_client_in_pure_python_works() {
    let gateway = Gateway::start();
    gateway.run(gateway.pagefold.client(gateway.packages.join("python/bin/python")), "serverless.py", 20);
}
