//! A token reads nothing of another scope through a fork's past.

use std::fs;

use pagefold_format::collation::Encoding;
use pagefold_format::{PageNo, Version};
use pagefold_protocol::admin::Manage;
use pagefold_protocol::audit::{Inquiry, Trace};
use pagefold_protocol::transaction::{Commit, Footprint, Request as Step};
use pagefold_protocol::{Handle, Refusal, Request};
use pagefold_tests::*;
use serde_json::Value;

use crate::guarded::Guarded;
use crate::raw::Raw;

/// The version at which `theirs/shop` has the secret. It is deleted in the next, which is the one that is forked.
const SECRET: Version = Version(3);
const REFUSED: &str = "from before this database was forked";

/// `ours/copy` is a fork of `template`, which is one of `theirs/shop`. Returns the time of the secret, too.
fn start() -> (Guarded, String) {
    let server = Guarded::start();
    let token =
        server.keys.sign("first", &["--database", "theirs/*", "--access", "write", "--subject", "secret"]);
    let theirs = server.open("theirs/shop", &token).unwrap();
    theirs.run("UPDATE t SET a = 'secret'");
    assert_eq!(theirs.text("PRAGMA pagefold_version"), SECRET.to_string());
    let time = theirs.text("PRAGMA pagefold_time");
    theirs.run("PRAGMA secure_delete = ON; PRAGMA pagefold_note = 'secret'; UPDATE t SET a = 0");
    let operator = server.keys.token("*", "admin");
    server.command(&operator, "fork theirs/shop template").unwrap();
    server.command(&operator, "fork template ours/copy").unwrap();
    server.open("ours/copy", &operator).unwrap().run("UPDATE t SET a = 'own'");
    (server, time)
}

fn logged(server: &Guarded, token: &str, name: &str) -> Vec<Value> {
    serde_json::from_str(&server.command(token, &format!("log {name} --json")).unwrap()).unwrap()
}

fn assert_hidden(server: &Guarded, name: &str, time: &str) {
    let token = server.keys.token("ours/*", "admin");
    for when in [format!("version={SECRET}"), format!("at={time}")] {
        assert!(connect(&format!("{}&token={token}&{when}", server.pagefold.uri(name))).is_err());
    }
    for when in [format!("--version {SECRET}"), format!("--at {time}")] {
        for command in ["export NAME file", "verify NAME", "log NAME", "restore NAME", "fork NAME ours/loot"]
        {
            let command = format!("{} {when}", command.replace("NAME", name));
            let refusal = server.command(&token, &command).unwrap_err();
            assert!(refusal.contains(REFUSED), "{command}: {refusal}");
        }
    }
    assert!(server.command(&token, &format!("diff {name} --from {SECRET}")).unwrap_err().contains(REFUSED));
    for command in ["log NAME --since 1", "blame NAME t 1 --json", "diff NAME --from 4", "log --cluster"] {
        let said = server.command(&token, &command.replace("NAME", name)).unwrap();
        assert!(!said.contains("secret") && !said.contains("template"), "{command}: {said}");
    }
    let log = logged(server, &token, name);
    assert_eq!(Vec::from_iter(log.iter().map(|it| &it["version"])), [5, 4]);
    server
        .command(&token, &format!("verify {name} --all --digest {}", log[0]["digest"].as_str().unwrap()))
        .unwrap();
}

#[test]
fn no_command_shows_a_tenant_what_came_before_its_fork() {
    let (mut server, time) = start();
    assert_hidden(&server, "ours/copy", &time);
    server.command(&server.keys.token("ours/*", "admin"), "fork ours/copy ours/next").unwrap();
    server.pagefold.kill();
    server.pagefold.start();
    assert_hidden(&server, "ours/next", &time);

    let operator = server.keys.token("*", "admin");
    assert!(server.command(&operator, "blame ours/next t 1").unwrap().contains("secret"));
    server.command(&operator, "backup --to backup").unwrap();
    server.pagefold.stop();
    fs::remove_dir_all(server.pagefold.data()).unwrap();
    server.pagefold.start();
    server.command(&operator, "recover --from backup").unwrap();
    let blame = server.command(&server.keys.token("ours/*", "read"), "blame ours/next t 1").unwrap();
    assert!(blame.contains("own") && !blame.contains("secret"), "{blame}");
}

#[test]
fn no_request_reads_a_page_from_before_the_fork() {
    let (server, _) = start();
    let mut client = Raw::connect(&server.pagefold, Some(&server.keys.token("ours/*", "admin")));
    let (database, snapshot, page) = (client.id_of("ours/copy"), SECRET, PageNo(2));
    let footprint = Footprint { snapshot, ..Footprint::default() };
    let (id, epoch) = Default::default();
    let steps = [
        Step::Fetch { snapshot, page },
        Step::Prefetch { snapshot, chains: vec![pagefold_format::row::Chain::single(page)] },
        Step::LookUp { snapshot, lookups: Vec::new() },
        Step::FreePages(snapshot),
        Step::Commit(Commit { id, epoch, seen: None, footprint, writes: Vec::new(), batches: 0 }),
    ];
    let (key, encoding, newest) = (Vec::new(), Encoding::Utf8, Version(5));
    let inquiries = [
        Inquiry::Commits(vec![newest, snapshot]),
        Inquiry::Changed { from: snapshot, to: newest },
        Inquiry::Writers(page, snapshot),
        Inquiry::Trace(Trace {
            root: page,
            key,
            table: None,
            encoding,
            reserved_bytes: 0,
            newest,
            oldest: snapshot,
        }),
    ];
    let requests = (steps.into_iter().map(|step| Request::Transaction(database, Handle(0), step)))
        .chain(inquiries.map(|inquiry| Request::Manage(database, Manage::Inquire(inquiry))))
        .chain([Request::Pin(database, Handle(0), snapshot)]);
    for request in requests {
        let response = client.ask(&request);
        assert!(matches!(&response, Err(Refusal::OutOfRange(why)) if why.contains(REFUSED)), "{response:?}");
    }
}

#[test]
fn a_fork_within_a_scope_keeps_its_past_for_that_scope() {
    let server = Guarded::start();
    let token = server.keys.token("ours/*", "admin");
    server.command(&token, "fork ours/shop ours/trial").unwrap();
    assert_eq!(logged(&server, &token, "ours/trial"), logged(&server, &token, "ours/shop"));
    assert_eq!(logged(&server, &server.keys.token("ours/trial", "read"), "ours/trial").len(), 1);
}

#[test]
fn a_fork_of_an_earlier_format_shows_its_parents_past_only_to_a_token_for_all() {
    let mut server = Guarded::start();
    server.pagefold.stop();
    fs::remove_dir_all(server.pagefold.data()).unwrap();
    let archive = repository().join("tests/tests/upgrade/version-3.tar.gz");
    output(server.pagefold.client("tar").arg("-xzf").arg(archive));
    server.pagefold.start();
    let log = |scope, name| logged(&server, &server.keys.token(scope, "read"), name);
    let (parent, whole) = (log("shop", "shop"), log("*", "fork"));
    assert_eq!(parent, log("*", "shop"));
    let inherited = whole.iter().filter(|it| parent.iter().any(|own| own["time"] == it["time"])).count();
    assert!(inherited > 1);
    let seen = log("fork", "fork");
    assert_eq!(seen.len(), whole.len() - inherited + 1);

    // These are enough layers for a merge, which may join the parent's last with the fork's own.
    let operator = server.keys.token("*", "admin");
    for _ in 0..40 {
        server.open("fork", &operator).unwrap().run("INSERT INTO notes(body) VALUES (randomblob(30000))");
        server.command(&operator, "gc fork").unwrap();
    }
    server.pagefold.stop();
    server.pagefold.start();
    assert_eq!(logged(&server, &server.keys.token("fork", "read"), "fork").last(), seen.last());
}
