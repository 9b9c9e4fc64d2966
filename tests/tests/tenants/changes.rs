//! The change feed. `auditors/random.rs` holds its rows against brute force.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use pagefold_tests::Sql;
use serde_json::{Value, json};

use crate::{Fleet, Running, eventually};

const FEED: &str = "changes tenants/* --cursor cursor";
const TABLE: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, v)";

/// Some fields of each line.
fn brief(lines: &[Value], fields: &[&str]) -> Value {
    lines.iter().map(|line| Value::from_iter(fields.iter().map(|field| line[field].clone()))).collect()
}

#[test]
fn a_line_has_the_rows_the_schema_and_the_author_and_can_be_filtered() {
    let fleet = Fleet::serve();
    let ada =
        fleet.open_with("tenants/a", &fleet.token("--database * --access write --subject ada")).unwrap();
    fleet.open_with("other", &fleet.token("--database * --access write")).unwrap().run(TABLE);
    fleet.open("tenants/a").run("CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, v); CREATE TABLE u(a)");
    ada.run("PRAGMA pagefold_note = 'why'; INSERT INTO t(v) VALUES ('x')");
    fleet
        .open("tenants/a")
        .run("UPDATE t SET v = x'00'; INSERT INTO u VALUES (1.5); ALTER TABLE t ADD w DEFAULT 7");

    let lines = fleet.lines("changes * --from 0");
    assert_eq!(
        brief(&lines, &["database", "version"]),
        Value::from_iter((1..=6).map(|it| json!(["tenants/a", it])))
    );
    let (old, new) = (json!({"id": 1, "v": "x"}), json!({"id": 1, "v": {"blob": "00"}}));
    assert_eq!(lines[2]["changes"], json!([{"table": "t", "key": {"id": 1}, "before": null, "after": old}]));
    assert_eq!(lines[3]["changes"], json!([{"table": "t", "key": {"id": 1}, "before": old, "after": new}]));
    assert_eq!(lines[4]["changes"][0]["key"], json!({"rowid": 1}));
    assert_eq!(lines[5]["schema"][0]["columns"][2], json!({"name": "w", "default": 7}));

    let versions = |options: &str| brief(&fleet.lines(&format!("changes tenants/a {options}")), &["version"]);
    assert_eq!(fleet.lines("changes tenants/a --from 0 --subject ada"), lines[2..3]);
    assert_eq!(brief(&lines[2..3], &["subject", "note"]), json!([["ada", "why"]]));
    assert_eq!(versions("--from 0 --table U"), json!([[2], [5]]));
    assert_eq!(versions(&format!("--from {}", lines[3]["time"].as_str().unwrap())), json!([[5], [6]]));
    assert!(fleet.run("changes tenants/a --from 3").contains("update t(1) v: x → x'00'"));
    fleet.assert_refused("changes tenants/a --from 99", "no such version");
    fleet.assert_refused("changes other --from 0", "no database matches");
}

#[test]
fn a_cursor_goes_on_and_takes_in_new_forked_dropped_and_replaced_databases() {
    let fleet = Fleet::serve();
    let a = fleet.open("tenants/a");
    a.run(TABLE);
    assert_eq!(fleet.lines(FEED).len(), 0);
    a.run("INSERT INTO t VALUES (1, 1)");
    let next = || brief(&fleet.lines(FEED), &["database", "version", "snapshot", "dropped"]);
    assert_eq!(next(), json!([["tenants/a", 2, null, null]]));
    fleet.run("fork tenants/a tenants/b");
    fleet.open("tenants/b").run("DELETE FROM t");
    assert_eq!(next(), json!([["tenants/b", 2, "fork", null], ["tenants/b", 3, null, null]]));
    fleet.run("drop tenants/b");
    assert_eq!(next(), json!([["tenants/b", null, null, true]]));
    fleet.run("drop tenants/a");
    fleet.open("tenants/a").run(TABLE);
    assert_eq!(next(), json!([["tenants/a", null, null, true], ["tenants/a", 1, null, null]]));

    let path = fleet.pagefold.path("cursor");
    write!(fs::File::options().append(true).open(&path).unwrap(), r#"{{"database":"tenants/a","vers"#)
        .unwrap();
    assert_eq!(next(), json!([]));
    let (elsewhere, kept) = (Fleet::serve(), fs::read(&path).unwrap());
    elsewhere.assert_refused(&format!("changes tenants/* --cursor {}", path.display()), "was not dropped");
    assert_eq!(fs::read(&path).unwrap(), kept);
    fs::write(&path, "precious").unwrap();
    fleet.assert_refused(FEED, "another kind of file");
    assert_eq!(fs::read(&path).unwrap(), b"precious");
}

#[test]
fn a_follower_finds_new_databases_and_holds_up_no_writer_while_nobody_reads() {
    let fleet = Fleet::serve();
    let mut command = fleet.command(&format!("{FEED} --follow --json"));
    command.env("PAGEFOLD_TOKEN", fleet.token("--database tenants/* --access read"));
    let mut follower = Running(command.stdout(Stdio::piped()).spawn().unwrap());
    eventually("it started", || fs::metadata(fleet.pagefold.path("cursor")).is_ok_and(|it| it.len() > 0));
    fleet.assert_refused(FEED, "is using it");
    let db = fleet.open("tenants/new");
    db.run(TABLE);
    // Far more than a pipe holds.
    (0..100).for_each(|_| db.run("INSERT INTO t(v) VALUES (randomblob(10000))"));
    let lines = BufReader::new(follower.0.stdout.take().unwrap()).lines().take(101);
    let versions = lines.map(|line| line.unwrap().parse::<Value>().unwrap()["version"].as_u64().unwrap());
    assert_eq!(Vec::from_iter(versions), Vec::from_iter(1..=101));
}

#[test]
fn a_follower_that_starts_in_an_outage_waits_for_its_end() {
    let mut fleet = Fleet::serve();
    fleet.open("tenants/a").run(TABLE);
    fleet.pagefold.kill();
    let mut command = fleet.command(&format!("{FEED} --follow --json --from 0"));
    command.env("PAGEFOLD_TIMEOUT", "1s").stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut follower = Running(command.spawn().unwrap());
    let complaint = BufReader::new(follower.0.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
    assert!(complaint.contains("did not serve"), "{complaint}");
    fleet.pagefold.start();
    let line = BufReader::new(follower.0.stdout.take().unwrap()).lines().next().expect("it gave up").unwrap();
    assert_eq!(line.parse::<Value>().unwrap()["version"], 1);
}

#[test]
fn an_expired_cursor_is_said_to_be_so() {
    let fleet = Fleet::serve();
    let db = fleet.open("tenants/a");
    db.run(TABLE);
    fleet.run(FEED);
    db.run("INSERT INTO t VALUES (1, 1); INSERT INTO t VALUES (2, 2)");
    fleet.run("retention tenants/a 1s");
    eventually("it expired", || fleet.lines("info tenants/a")[0]["oldest_version"] == 3);
    fleet.assert_refused(FEED, "the cursor has expired");
    fleet.assert_refused(&format!("{FEED} --follow"), "the cursor has expired");
    fleet.assert_refused("changes tenants/a --from 0", "have expired");
    let lines = fleet.lines(&format!("{FEED} --snapshot"));
    assert_eq!(brief(&lines, &["version", "snapshot"]), json!([[3, "expired"]]));
    assert_eq!(lines[0]["changes"].as_array().unwrap().len(), 2);

    fleet.run("gc tenants/a");
    fleet.run("retention tenants/a 1d");
    fleet.run("drop tenants/a");
    fleet.run(FEED);
    fleet.run("undrop tenants/a");
    assert_eq!(brief(&fleet.lines(FEED), &["version", "snapshot"]), json!([[3, "undrop"]]));
}

#[test]
fn a_recovery_is_reported_whether_or_not_it_takes_back_printed_commits() {
    let mut fleet = Fleet::serve();
    fleet.token = fleet.token("--database * --access admin");
    let backup = fleet.pagefold.path("backup").display().to_string();
    fleet.open("tenants/a").run(&format!("{TABLE}; INSERT INTO t VALUES (1, 1)"));
    fleet.run("changes tenants/* --cursor early");
    fleet.run(&format!("backup --to {backup}"));
    fleet.open("tenants/a").run("INSERT INTO t VALUES (2, 'lost')");
    fleet.run(FEED);
    fleet.pagefold.kill();
    fs::remove_dir_all(fleet.pagefold.data()).unwrap();
    fleet.pagefold.start();
    fleet.assert_refused(FEED, "was not dropped");
    fleet.run(&format!("recover --from {backup}"));

    fleet.assert_refused(FEED, "its history was cut");
    let lines = fleet.lines(&format!("{FEED} --snapshot"));
    assert_eq!(brief(&lines, &["snapshot"]), json!([["cut"]]));
    assert_eq!(lines[0]["changes"].as_array().unwrap().len(), 1);
    assert_eq!(fleet.lines("changes tenants/* --cursor early")[0]["lost"]["after_version"], 2);
}

#[test]
fn a_bulk_change_is_matched_by_key_though_its_rows_have_moved_far() {
    let fleet = Fleet::serve();
    fleet.open("tenants/a").run(
        "CREATE TABLE t(k TEXT PRIMARY KEY, v);
         WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 9000)
         INSERT INTO t SELECT n, printf('%.*c', iif(n % 100, 1, 9000), 'v') FROM s;
         BEGIN; UPDATE t SET rowid = 20000 - rowid, v = v || iif(k % 3 = 1, '!', ''); DELETE FROM t WHERE k % 3 = 2; COMMIT",
    );
    let changes = fleet.lines("changes tenants/a --from 2")[0]["changes"].take();
    assert_eq!(changes.as_array().unwrap().len(), 6000);
    for change in changes.as_array().unwrap() {
        let [key, old] = ["k", "v"].map(|column| change["before"][column].as_str().unwrap());
        let key: usize = key.parse().unwrap();
        assert_eq!(old.len(), if key.is_multiple_of(100) { 9000 } else { 1 });
        assert_eq!(
            change["after"]["v"],
            [json!("unchanged"), json!(format!("{old}!")), Value::Null][key % 3]
        );
    }
}

#[test]
fn a_rowid_is_not_taken_for_a_column_and_a_forks_rows_are_nobodys_changes() {
    let fleet = Fleet::serve();
    fleet.open("tenants/a").run("CREATE TABLE t(RowId); INSERT INTO t VALUES (7)");
    assert_eq!(fleet.lines("changes tenants/a --from 1")[0]["changes"][0]["key"], json!({"_rowid_": 1}));
    fleet.run("fork tenants/a tenants/b");
    assert_eq!(fleet.run("changes tenants/* --from 0 --subject ada"), "");
}

#[test]
fn nothing_comes_twice_or_cut_short_after_a_signal_while_the_consumer_is_slow() {
    let fleet = Fleet::serve();
    let db = fleet.open("tenants/a");
    db.run(TABLE);
    (0..200).for_each(|_| db.run("INSERT INTO t(v) VALUES (randomblob(10000))"));
    let mut feed = Running(
        fleet.command(&format!("{FEED} --from 0 --follow --json")).stdout(Stdio::piped()).spawn().unwrap(),
    );
    let mut lines =
        BufReader::new(feed.0.stdout.take().unwrap()).lines().map(|line| line.unwrap().parse().unwrap());
    let mut all: Vec<Value> = lines.by_ref().take(20).collect();
    pagefold_tests::output(std::process::Command::new("kill").arg(feed.0.id().to_string()));
    assert!(feed.0.wait().unwrap().success());
    all.extend(lines.chain(fleet.lines(FEED)));
    assert_eq!(brief(&all, &["version"]), Value::from_iter((1..=201).map(|it| json!([it]))));
}

#[test]
fn a_table_is_the_applications_unless_the_full_text_module_uses_its_name() {
    let fleet = Fleet::serve();
    fleet.open("tenants/a").run(
        "CREATE TABLE new_stat AS SELECT 1; CREATE TABLE old_data AS SELECT 1;
         CREATE VIRTUAL TABLE new USING fts5(a); CREATE VIRTUAL TABLE old USING fts4(a)",
    );
    let lines = fleet.lines("changes tenants/a --snapshot");
    assert_eq!(
        brief(lines[0]["changes"].as_array().unwrap(), &["table"]),
        json!([["new_stat"], ["old_data"]])
    );
}

#[test]
fn an_undrop_that_replaces_a_database_is_followed() {
    let fleet = Fleet::serve();
    fleet.open("tenants/a").run(&format!("{TABLE}; INSERT INTO t VALUES (1, 1)"));
    fleet.run("drop tenants/a");
    fleet.open("tenants/a").run(TABLE);
    let stray = &fleet.lines(&format!("{FEED} --from 0"))[0];
    let own = json!({"database": "tenants/a", "version": 1, "time": stray["time"]});
    fs::write(fleet.pagefold.path("own"), format!("{}\n{own}\n", json!({"pagefold_cursor": 1}))).unwrap();
    fleet.run("undrop tenants/a --replace");
    for feed in [FEED, "changes tenants/* --cursor own"] {
        assert_eq!(
            brief(&fleet.lines(feed), &["version", "dropped"]),
            json!([[null, true], [1, null], [2, null]])
        );
    }
}

#[test]
fn a_fork_whose_cursor_has_expired_is_not_called_dropped() {
    let fleet = Fleet::serve();
    fleet.open("tenants/a").run(TABLE);
    for command in [
        "fork tenants/a tenants/b",
        "drop tenants/b",
        "fork tenants/a tenants/b",
        FEED,
        "retention tenants/b 1s",
    ] {
        fleet.run(command);
    }
    fleet.open("tenants/b").run("INSERT INTO t VALUES (1, 1); INSERT INTO t VALUES (2, 2)");
    eventually("it expired", || fleet.lines("info tenants/b")[0]["oldest_version"] == 3);
    assert_eq!(brief(&fleet.lines(&format!("{FEED} --snapshot")), &["snapshot"]), json!([["expired"]]));
}

#[test]
fn a_database_is_followed_again_once_its_schema_is_mended() {
    let fleet = Fleet::serve();
    fleet.open("tenants/a").run(&format!(
        "{TABLE}; INSERT INTO t VALUES (1, 1); PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE TABLE t('"
    ));
    let damaged = fleet.command(&format!("{FEED} --from 0 --json")).output().unwrap();
    assert_eq!((damaged.status.success(), damaged.stdout.lines().count()), (false, 2));
    fleet.run("restore tenants/a --at 2");
    fleet.open("tenants/a").run("INSERT INTO t VALUES (2, 2)");
    assert_eq!(brief(&fleet.lines(FEED), &["version", "snapshot"]), json!([[4, "mended"], [5, null]]));
}
