//! `examples/warehouse.py` on a cluster, while servers and the consumer are killed and paused.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::process::CommandExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use std::{env, fs, thread};

use pagefold_tests::{binary, repository};
use rusqlite::Connection;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;

use crate::{Fleet, Running, eventually};

const ROUNDS: u64 = 6;
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS bookings(id INTEGER PRIMARY KEY, guest, price);
    CREATE INDEX IF NOT EXISTS by_guest ON bookings(guest COLLATE NOCASE DESC);
    CREATE TABLE IF NOT EXISTS tags(tag TEXT PRIMARY KEY COLLATE NOCASE, uses) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS events(what)";

fn statement() -> String {
    let (n, length) = (fastrand::u32(..300), [5, 200, 6000][fastrand::usize(..3)]);
    match fastrand::u32(..200) {
        0 => format!("ALTER TABLE bookings ADD c{} DEFAULT {n}", fastrand::u64(..)),
        1 => "ALTER TABLE events ADD later DEFAULT 1; ALTER TABLE events RENAME later TO last; ALTER TABLE events DROP last".into(),
        2 => "VACUUM".into(),
        3..30 => format!("BEGIN; DELETE FROM bookings WHERE id % 50 = {n}; DELETE FROM events WHERE what = {n}; COMMIT"),
        30..90 => format!("REPLACE INTO tags VALUES (iif(random() % 2, 't', 'T') || printf('%080d', {n}), {length})"),
        90..120 => format!("UPDATE bookings SET price = price + 1 WHERE id % 30 = {n} % 30"),
        _ => format!(
            "BEGIN; REPLACE INTO bookings(id, guest, price) VALUES ({n}, hex(randomblob({length})), 1);
             INSERT INTO events(what) VALUES ({n}); COMMIT"
        ),
    }
}

/// Each row as its table and its JSON.
fn rows(db: &Connection, query: &str) -> rusqlite::Result<BTreeSet<(String, String, String)>> {
    db.prepare(query)?.query_map([], |row| row.try_into())?.collect()
}

fn tenant_rows(db: &Connection) -> BTreeSet<(String, String, String)> {
    let query = [("bookings", "id"), ("tags", "tag"), ("events", "rowid")].map(|(table, key)| {
        let list = "SELECT group_concat(quote(name) || ', ' || name) FROM pragma_table_info(?)";
        let columns: String = db.query_row(list, [table], |row| row.get(0)).unwrap();
        format!("SELECT '{table}', json_array({key}), json_object({columns}) FROM {table}")
    });
    rows(db, &query.join(" UNION ALL ")).unwrap()
}

/// The example and its feed, which die together.
struct Consumer(Running);

impl Drop for Consumer {
    fn drop(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.0.0), Signal::KILL);
    }
}

#[test]
fn the_warehouse_stays_exact_and_no_commit_is_missed_under_faults() {
    let fleet = &Fleet::cluster();
    let name = |number: u64| format!("tenants/{number}");
    let consume = || {
        let mut command = fleet.pagefold.client(repository().join("examples/warehouse.py"));
        let path = format!("{}:{}", binary().parent().unwrap().display(), env::var("PATH").unwrap());
        command.args(["tenants/*", "warehouse.db", "--follow"]).env("PAGEFOLD_TOKEN", &fleet.token);
        Consumer(Running(
            command.env("PATH", path).env("TMPDIR", fleet.folder.path()).process_group(0).spawn().unwrap(),
        ))
    };
    let printed = fs::File::create(fleet.pagefold.path("printed")).unwrap();
    let _steady =
        Running(fleet.command("changes tenants/* --from 0 --follow --json").stdout(printed).spawn().unwrap());
    let (tenants, commits, is_over) = (AtomicU64::new(3), AtomicU64::new(0), AtomicBool::new(false));
    let write = || {
        while !is_over.load(SeqCst) {
            let db = fleet.open_with(&name(fastrand::u64(..tenants.load(SeqCst))), &fleet.token);
            // Whatever becomes of it, the warehouse must agree.
            let outcome = db.and_then(|db| db.execute_batch(&format!("{SCHEMA}; {}", statement())));
            commits.fetch_add(outcome.is_ok().into(), SeqCst);
            thread::sleep(Duration::from_millis(5));
        }
    };
    let disturb = || {
        let mut consumer = consume();
        for round in 0..ROUNDS {
            let before = commits.load(SeqCst);
            eventually("the writers went on", || commits.load(SeqCst) > before + 200);
            let owner = fleet.lines("info tenants/0")[0]["owner"].clone();
            let node = || fleet.pagefold.nodes().into_iter().find(|node| node["address"] == owner).unwrap();
            eventually("the server was up", || node()["ready"] == true);
            let pid = Pid::from_raw(node()["pid"].as_i64().unwrap() as i32).unwrap();
            kill_process(pid, [Signal::STOP, Signal::TERM, Signal::KILL][round as usize % 3]).unwrap();
            // The last owner dies with its last commits unreported, and no writer brings about a takeover.
            is_over.store(round == ROUNDS - 1, SeqCst);
            thread::sleep(Duration::from_millis(1500));
            if round % 3 == 0 {
                kill_process(pid, Signal::CONT).unwrap();
            }
            if round % 2 == 0 {
                drop(consumer);
                tenants.fetch_add(1, SeqCst);
                consumer = consume();
            }
        }
        consumer
    };
    let _consumer = thread::scope(|scope| {
        (0..3).for_each(|_| drop(scope.spawn(write)));
        let consumer = scope.spawn(disturb).join();
        is_over.store(true, SeqCst);
        consumer.unwrap()
    });

    let warehouse = Connection::open(fleet.pagefold.path("warehouse.db")).unwrap();
    for name in (0..tenants.load(SeqCst)).map(name) {
        let head = fleet.lines(&format!("info {name}"))[0]["version"].as_i64().unwrap();
        let place = || {
            warehouse.query_row("SELECT version FROM places WHERE database = ?", [&name], |row| row.get(0))
        };
        eventually("the warehouse caught up", || place() == Ok(head));
        let kept = rows(
            &warehouse,
            &format!("SELECT name, json(key), json(row) FROM rows WHERE database = '{name}'"),
        );
        assert_eq!(
            kept.unwrap().symmetric_difference(&tenant_rows(&fleet.open(&name))).next(),
            None,
            "{name}"
        );

        let mut versions = BTreeMap::<String, Vec<i64>>::new();
        eventually("the other feed caught up", || {
            versions.clear();
            for line in fs::read_to_string(fleet.pagefold.path("printed"))
                .unwrap()
                .lines()
                .flat_map(str::parse::<Value>)
            {
                versions
                    .entry(line["database"].as_str().unwrap().into())
                    .or_default()
                    .extend(line["version"].as_i64());
            }
            versions.get(&name).and_then(|versions| versions.last()) == Some(&head)
        });
        assert_eq!(versions[&name], Vec::from_iter(1..=head), "{name}");
    }
}
