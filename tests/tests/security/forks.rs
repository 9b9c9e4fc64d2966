//! A token reads nothing of another scope through a fork's past.

use std::fs;

use pagefold_format::collation::{Column, Encoding};
use pagefold_format::search::Datum;
use pagefold_format::{PageNo, Version};
use pagefold_protocol::admin::Manage;
use pagefold_protocol::audit::{Inquiry, Trace};
use pagefold_protocol::transaction::{Commit, Footprint, Request as Step};
use pagefold_protocol::{Handle, Refusal, Request};
use pagefold_tests::*;
use serde_json::Value;

use crate::guarded::{Guarded, Keys};
use crate::raw::Raw;

/// The version at which `theirs/shop` has the secret. It is deleted in the next, which is the one that is forked.
const SECRET: Version = Version(3);
const REFUSED: &str = "from before this database was forked";

fn start() -> (Guarded, String) {
    let server = Guarded::start();
    let time = fork_twice(&server);
    (server, time)
}

/// Makes `ours/copy` a fork of `template`, which is one of `theirs/shop`. Returns the time of the secret.
fn fork_twice(server: &Guarded) -> String {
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
    time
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

#[test]
fn no_request_reads_a_page_that_was_cut_off_the_file_before_the_fork() {
    let server = Guarded::start();
    let operator = server.keys.token("*", "admin");
    let theirs = server.open("theirs/shop", &operator).unwrap();
    theirs.run("CREATE TABLE spare(a); CREATE TABLE guests(name); INSERT INTO guests VALUES ('secret')");
    let root = PageNo(
        theirs
            .text("SELECT format('%d', rootpage) FROM sqlite_schema WHERE name = 'guests'")
            .parse()
            .unwrap(),
    );
    let before = Version(theirs.text("PRAGMA pagefold_version").parse().unwrap());
    // The first `VACUUM` moves the table, and cuts its old page off without freeing it.
    theirs.run("DROP TABLE spare; VACUUM; PRAGMA secure_delete = ON; DELETE FROM guests; VACUUM");
    let forked = Version(theirs.text("PRAGMA pagefold_version").parse().unwrap());
    server.command(&operator, "fork theirs/shop ours/copy").unwrap();

    let trace = |token: &str, version| {
        let mut client = Raw::connect(&server.pagefold, Some(token));
        let (key, encoding) = (vec![(Datum::Integer(1), Column::default())], Encoding::Utf8);
        let trace =
            Trace { root, key, table: None, encoding, reserved_bytes: 0, newest: version, oldest: version };
        let database = client.id_of("ours/copy");
        format!("{:?}", client.ask(&Request::Manage(database, Manage::Inquire(Inquiry::Trace(trace)))))
    };
    assert!(trace(&operator, before).contains("secret"));
    let answer = trace(&server.keys.token("ours/*", "read"), forked);
    assert!(!answer.contains("secret"), "{answer}");
}

#[test]
fn a_cache_that_claims_a_hidden_version_is_not_told_what_has_changed_since() {
    let (server, _) = start();
    for (scope, is_told) in [("*", true), ("ours/*", false)] {
        let mut client = Raw::connect(&server.pagefold, Some(&server.keys.token(scope, "read")));
        let (at, lookups) = Default::default();
        let begin = Step::Begin { at, seen: Some(SECRET), writer_hints: None, lookups };
        let database = client.id_of("ours/copy");
        let answer = format!("{:?}", client.ask(&Request::Transaction(database, Handle(0), begin)).unwrap());
        assert_eq!(
            !answer.contains("from: None, to: Version(5), pages: [], patches: []"),
            is_told,
            "{scope}"
        );
    }
}

#[test]
fn a_refused_fork_does_not_name_a_database_outside_the_scope() {
    let server = Guarded::start();
    server.command(&server.keys.token("*", "admin"), "fork ours/shop theirs/shop").unwrap_err();
    let log = server.command(&server.keys.token("ours/*", "admin"), "log --cluster --json").unwrap();
    assert!(log.contains("fork") && !log.contains("theirs"), "{log}");
}

#[test]
fn a_fork_hides_its_past_on_whichever_server_of_a_replicated_cluster_owns_it() {
    let keys = Keys::new();
    let operator = keys.token("*", "admin");
    let server = Guarded::on(
        Pagefold::cluster(&["--servers=2", "--packs=packs", &keys.option("--token-keys", "trusted")]),
        keys,
    );
    let time = fork_twice(&server);
    let status: Value = server.command(&operator, "status --json").unwrap().parse().unwrap();
    let nodes = status.as_array().unwrap().iter().filter(|node| node["role"] == "server");
    let addresses: Vec<_> = nodes.map(|node| node["name"].as_str().unwrap()).collect();
    assert_eq!(addresses.len(), 2, "{status}");
    for address in addresses {
        server.command(&operator, &format!("move ours/copy {address}")).unwrap();
        assert_hidden(&server, "ours/copy", &time);
    }
}

/// Serves one of the folders that `upgrade/make_samples.py` had each earlier release make, with any data that it has.
fn old_forks(folder: &str) -> impl Iterator<Item = Guarded> {
    [4, 5, 6, 7].into_iter().map(move |version| {
        let keys = Keys::new();
        let mut pagefold = Pagefold::serve_with(&[&keys.option("--token-keys", "trusted")]);
        pagefold.stop();
        fs::remove_dir_all(pagefold.data()).unwrap();
        let archive = repository().join(format!("tests/tests/security/forks-{version}.tar.xz"));
        output(
            pagefold
                .client("tar")
                .arg("-xJf")
                .arg(archive)
                .args(["--strip-components=2", &format!("./{folder}")]),
        );
        pagefold.start();
        println!("The sample is of version {version}.");
        Guarded { pagefold, keys }
    })
}

/// Empties the server, and brings back from `backup` the fork alone.
fn recover_fork(server: &mut Guarded) {
    for command in ["recover --from backup", "recover --from backup --only ours/copy"] {
        server.pagefold.stop();
        fs::remove_dir_all(server.pagefold.data()).unwrap();
        server.pagefold.start();
        server.command(&server.keys.token("*", "admin"), command).unwrap();
        let blame = server.command(&server.keys.token("ours/*", "read"), "blame ours/copy t 1").unwrap();
        assert!(blame.contains("own") && !blame.contains("secret"), "{blame}");
    }
}

fn back_up_without_parents(server: &Guarded) {
    let commands =
        ["drop theirs/shop --forever --yes", "drop template --forever --yes", "backup --to backup"];
    commands.iter().for_each(|it| drop(server.command(&server.keys.token("*", "admin"), it).unwrap()));
}

#[test]
fn a_fork_of_an_earlier_release_hides_its_past_after_an_upgrade() {
    for server in old_forks("plain") {
        assert_hidden(&server, "ours/copy", &fs::read_to_string(server.pagefold.path("time")).unwrap());
    }
}

#[test]
fn a_fork_of_an_earlier_release_hides_its_past_when_it_is_recovered_without_its_parent() {
    old_forks("backup").for_each(|mut server| recover_fork(&mut server));
}

#[test]
fn a_fork_of_an_earlier_release_hides_commits_that_were_dated_ahead_though_it_has_merged_them() {
    for (folder, shown) in [("ahead-merged", "0 → own 0"), ("ahead-merged-alone", "own 11")] {
        for server in old_forks(folder) {
            let token = server.keys.token("ours/*", "read");
            let blame = server.command(&token, "blame ours/copy t 1").unwrap();
            assert!(blame.contains(shown) && !blame.contains("secret"), "{blame}");
            let uri = server.pagefold.uri("ours/copy");
            assert!(connect(&format!("{uri}&token={token}&version={SECRET}")).is_err());
        }
    }
}

#[test]
fn a_backup_of_an_earlier_release_hides_commits_that_were_dated_ahead_of_a_fork() {
    old_forks("ahead-backup").for_each(|mut server| recover_fork(&mut server));
}

#[test]
fn a_fork_of_an_earlier_release_hides_commits_that_were_dated_ahead_even_after_a_recovery() {
    for mut server in old_forks("ahead") {
        server.open("ours/copy", &server.keys.token("*", "admin")).unwrap().run("UPDATE t SET a = 'own'");
        back_up_without_parents(&server);
        recover_fork(&mut server);
    }
}
