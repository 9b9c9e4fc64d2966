//! Subjects, notes, and the cluster's log of what admins do.

use std::fs;
use std::time::{Duration, Instant};

use pagefold_client::{Admin, Client, Settings};
use pagefold_tests::*;
use serde_json::{Value, json};

use crate::{complaint, each, guarded, json};

#[test]
fn a_note_lasts_on_its_connection_until_it_is_changed() {
    let mut pagefold = Pagefold::serve();
    let (db, other) = (pagefold.open("shop"), pagefold.open("shop"));
    db.run("PRAGMA pagefold_note = 'Ticket 7, ü'; CREATE TABLE t(a); INSERT INTO t VALUES (1)");
    other.run("INSERT INTO t VALUES (2)");
    assert!(db.execute_batch(&format!("PRAGMA pagefold_note = '{}'", "x".repeat(256))).is_err());
    pagefold.kill();
    pagefold.start();
    assert_eq!(db.text("PRAGMA pagefold_note"), "Ticket 7, ü");
    db.run("INSERT INTO t VALUES (zeroblob(3000000))");
    for note in ["a", "b", "a", ""] {
        db.run("BEGIN; INSERT INTO t VALUES (3)");
        db.prepare_cached(&format!("PRAGMA pagefold_note = '{note}'")).unwrap().execute([]).unwrap();
        db.run("COMMIT");
    }
    let expected = json!([null, "a", "b", "a", "Ticket 7, ü", null, "Ticket 7, ü", "Ticket 7, ü"]);
    assert_eq!(Value::from(each(&json(&pagefold, "log shop"), "note")), expected);
    pagefold.command(&["gc", "shop"]);
    pagefold.kill();
    pagefold.start();
    assert_eq!(Value::from(each(&json(&pagefold, "log shop"), "note")), expected);
}

#[test]
fn the_log_takes_a_range_of_times_or_versions() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(a)");
    (0..1100).for_each(|_| db.run("INSERT INTO t VALUES (1)"));
    let times = each(&json(&pagefold, "log shop --since 0"), "time");
    let time = |version: usize| times[times.len() - version].as_str().unwrap();
    let versions = |range: &str| each(&json(&pagefold, &format!("log shop {range}")), "version");
    assert_eq!(versions(&format!("--since {} --until {}", time(3), time(5))), [5, 4, 3]);
    assert_eq!(versions("--since 1100 --until 2999-01-01T00:00:00Z"), [1101, 1100]);
    assert_eq!(versions("--since 2020-01-01T00:00:00Z --until 2"), [2, 1]);
    assert!(versions("--until 2020-01-01T00:00:00Z").is_empty() && times.len() == 1101);
}

#[test]
fn an_admin_who_destroys_a_history_is_still_in_the_clusters_log() {
    let (mut pagefold, _keys, [ada, mallory, auditor, outsider]) =
        guarded(["ada write ours/*", "mallory admin *", "audit read ours/*", "x admin theirs/*"]);
    let command = |pagefold: &Pagefold, token: &str, arguments: &str| {
        let mut command = pagefold.client(binary());
        command.env("PAGEFOLD_TOKEN", token).args(arguments.split(' '));
        command
    };
    let ask = |pagefold: &Pagefold, token: &str, arguments: &str| -> Value {
        output(command(pagefold, token, arguments).arg("--json")).parse().unwrap()
    };
    let open = |token| connect(&format!("{}&token={token}", pagefold.uri("ours/shop"))).unwrap();
    open(&ada).run("CREATE TABLE prices(id INTEGER PRIMARY KEY, price); INSERT INTO prices VALUES (1, 100)");
    open(&mallory).run("UPDATE prices SET price = 1");
    output(&mut command(&pagefold, &mallory, "restore ours/shop --version 2"));
    let blame = ask(&pagefold, &auditor, "blame ours/shop prices 1");
    assert_eq!(each(&blame, "subject"), ["mallory", "mallory", "ada"]);
    assert_eq!(blame[0]["note"], "restore to version 2");

    complaint(&mut command(&pagefold, &mallory, "fork ours/shop ours/copy --version 99"));
    for arguments in [
        "fork ours/shop ours/copy",
        "set ours/shop ids loose",
        "retention ours/shop 1s",
        "gc ours/shop",
        "drop ours/shop --forever --yes",
    ] {
        output(&mut command(&pagefold, &mallory, arguments));
    }
    let log = ask(&pagefold, &auditor, "log --cluster");
    assert_eq!(each(&log, "action"), ["drop", "gc", "retention", "set", "fork", "fork", "restore"]);
    assert_eq!(
        (each(&log, "subject"), &log[2]["detail"]),
        (vec![json!("mallory"); 7], &json!("from 30d to 1s"))
    );
    assert!(log[0]["outcome"] == "done" && log[5]["outcome"].as_str().unwrap().starts_with("refused"));
    assert_eq!(ask(&pagefold, &outsider, "log --cluster"), json!([]));
    let since = format!("log ours/shop --cluster --since {}", log[1]["time"].as_str().unwrap());

    // It outlives a crash, and then the commit store too.
    pagefold.kill();
    pagefold.start();
    let deadline = Instant::now() + Duration::from_secs(180);
    while !files_in(&pagefold.data().join("packs/actions"))
        .iter()
        .any(|file| !file.to_string_lossy().contains('#'))
    {
        assert_eq!(ask(&pagefold, &auditor, "log --cluster"), log);
        assert!(Instant::now() < deadline, "the log was never archived");
        std::thread::sleep(Duration::from_millis(500));
    }
    assert_eq!(ask(&pagefold, &auditor, &since), json!([log[0], log[1]]));
    pagefold.stop();
    for file in
        files_in(&pagefold.data()).iter().filter(|file| !file.starts_with(pagefold.data().join("packs")))
    {
        fs::remove_file(file).unwrap();
    }
    pagefold.start();
    assert_eq!(ask(&pagefold, &auditor, "log --cluster"), log);
}

#[test]
fn a_reader_of_the_log_whose_link_breaks_still_gets_authors_and_digests() {
    let mut pagefold = Pagefold::serve();
    pagefold.open("shop").run("PRAGMA pagefold_note = 'mine'; CREATE TABLE t(x)");
    let admin = Admin::new(Client::new(Settings::new(&pagefold.url)).unwrap());
    let mut inspector = admin.inspect("shop").unwrap();
    let head = inspector.info().head.version;
    let before = inspector.commit(head).unwrap();
    assert!(before.digest().is_some());
    pagefold.kill();
    pagefold.start();
    let after = inspector.history(head, head).next().unwrap().unwrap();
    assert_eq!((after.digest(), after.author), (before.digest(), before.author));
}
