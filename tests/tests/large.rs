//! Transactions that fit neither in memory nor in the log are still all or nothing.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use pagefold_tests::{Pagefold, Sql, extension, retry};

/// About 60 MB, which is several times what a client keeps in memory and what one pack holds.
const INSERT: &str = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 60000)
    INSERT INTO t(hits, body) SELECT 0, randomblob(900) FROM n";
const SETUP: &str =
    "CREATE TABLE t(id INTEGER PRIMARY KEY, hits INT, body BLOB); INSERT INTO t VALUES (1, 0, 'a')";

/// Finished or not. The pack store also holds checkpoints and the like, which come and go by themselves.
fn pack_bytes(pagefold: &Pagefold) -> u64 {
    pagefold.packs().iter().map(|pack| pack.metadata().map_or(0, |file| file.len())).sum()
}

/// A stock shell that makes the large insert, and says "saved" if that succeeds.
fn start_insert(pagefold: &Pagefold) -> Child {
    let mut shell = pagefold.client("sqlite3");
    let mut shell = shell.arg("-bail").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (library, uri) = (extension(), pagefold.uri("shop"));
    let script = format!(".load {}\n.open {uri}\n{INSERT};\nSELECT 'saved';\n", library.display());
    shell.stdin.take().unwrap().write_all(script.as_bytes()).unwrap();
    shell
}

/// Waits until the packs have grown by this much, or the shell has ended.
fn await_packs(pagefold: &Pagefold, shell: &mut Child, growth: u64) {
    let deadline = Instant::now() + Duration::from_secs(120);
    let before = pack_bytes(pagefold);
    while pack_bytes(pagefold) < before + growth && shell.try_wait().unwrap().is_none() {
        assert!(Instant::now() < deadline, "nothing is being staged");
        thread::sleep(Duration::from_millis(1));
    }
}

/// Checks that only whole inserts are there and nothing else takes space, and returns their number.
fn whole_inserts(pagefold: &Pagefold) -> i64 {
    let db = pagefold.open("shop");
    db.check();
    let (rows, deadline) =
        (db.number("SELECT count(*) - 1 FROM t"), Instant::now() + Duration::from_secs(120));
    assert_eq!(rows % 60_000, 0);
    loop {
        pagefold.command(&["gc", "shop"]);
        let info: serde_json::Value = pagefold.command(&["info", "shop", "--json"]).parse().unwrap();
        if info["stored"] == pack_bytes(pagefold) {
            return rows / 60_000;
        }
        assert!(Instant::now() < deadline, "the staged packs were not collected");
        thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn a_client_killed_while_it_stages_leaves_nothing_behind() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(SETUP);
    for growth in [1, 20_000_000, 50_000_000] {
        let mut shell = start_insert(&pagefold);
        await_packs(&pagefold, &mut shell, growth);
        shell.kill().unwrap();
        shell.wait().unwrap();
        whole_inserts(&pagefold);
    }
}

#[test]
fn a_server_killed_while_it_stages_saves_the_commit_once_or_not_at_all() {
    let mut pagefold = Pagefold::serve();
    pagefold.open("shop").run(SETUP);
    let mut saved = 0;
    for growth in [1, 30_000_000, 54_000_000] {
        let mut shell = start_insert(&pagefold);
        await_packs(&pagefold, &mut shell, growth);
        pagefold.kill();
        pagefold.start();
        saved += BufReader::new(shell.stdout.take().unwrap()).lines().count() as i64;
        shell.wait().unwrap();
        assert_eq!(whole_inserts(&pagefold), saved);
    }
}

#[test]
fn large_transactions_commit_beside_writers_of_the_same_table() {
    let pagefold = Pagefold::serve();
    let (db, done) = (pagefold.open("shop"), AtomicBool::new(false));
    db.run(SETUP);
    db.busy_timeout(Duration::from_secs(60)).unwrap();
    let updates: i64 = thread::scope(|scope| {
        let update = || {
            let (db, mut updates) = (pagefold.open("shop"), 0);
            while !done.load(Relaxed) {
                retry(&db, || db.execute_batch("UPDATE t SET hits = hits + 1 WHERE id = 1"));
                updates += 1;
            }
            updates
        };
        let writers: Vec<_> = (0..4).map(|_| scope.spawn(update)).collect();
        let outcomes = [INSERT, "CREATE INDEX by_body ON t(body)", "VACUUM"].map(|sql| db.execute_batch(sql));
        done.store(true, Relaxed);
        assert_eq!(outcomes, [Ok(()), Ok(()), Ok(())]);
        writers.into_iter().map(|writer| writer.join().unwrap()).sum()
    });
    assert_eq!(db.number("SELECT sum(hits) FROM t"), updates);
    db.check();
    pagefold.command(&["verify", "shop"]);
}

#[test]
fn spilled_writes_can_be_read_back_rewritten_and_rolled_back() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(&format!("{SETUP}; BEGIN; {INSERT}; UPDATE t SET hits = id"));
    db.run("SAVEPOINT s; UPDATE t SET hits = -1; DELETE FROM t WHERE id % 2; ROLLBACK TO s; COMMIT");
    db.run(&format!("BEGIN; DELETE FROM t; {INSERT}; ROLLBACK"));
    assert_eq!(pagefold.open("shop").number("SELECT count(*) FROM t WHERE hits = id"), 60_001);
    db.check();
}

#[test]
fn a_spill_that_fails_says_why_and_saves_nothing() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(SETUP);
    let (load, open) =
        (format!(".load {}", extension().display()), format!(".open {}", pagefold.uri("shop")));
    let mut shell = pagefold.client("sqlite3");
    let shell = shell.env("TMPDIR", "/nonexistent").args([":memory:", ".log stderr", &load, &open, INSERT]);
    let errors = String::from_utf8(shell.output().unwrap().stderr).unwrap();
    assert!(errors.contains("set TMPDIR"), "{errors}");
    assert_eq!(whole_inserts(&pagefold), 0);
}

#[test]
fn a_row_that_has_been_returned_is_saved_though_its_last_pages_cannot_be_spilled() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run(SETUP);
    let (load, open) =
        (format!(".load {}", extension().display()), format!(".open {}", pagefold.uri("shop")));
    // Only what SQLite still has in its cache at the commit takes this past what a client keeps in memory.
    let insert = "INSERT INTO t(body) VALUES (zeroblob(17 << 20)) RETURNING id";
    let mut shell = pagefold.client("sqlite3");
    let output =
        shell.env("TMPDIR", "/nonexistent").args([":memory:", &load, &open, insert]).output().unwrap();
    assert_eq!(output.stdout, b"2\n");
    let db = pagefold.open("shop");
    assert_eq!(db.number("SELECT total(length(body)) = 17 << 20 FROM t WHERE id = 2"), 1);
    db.check();
}

#[test]
fn a_row_that_has_been_returned_is_saved_though_its_journal_cannot_be_spilled() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, hits, body);
         WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1100)
         INSERT INTO t SELECT i, 2, zeroblob(3000) FROM n",
    );
    let (load, open) =
        (format!(".load {}", extension().display()), format!(".open {}", pagefold.uri("shop")));
    // For one of these, only the page that SQLite adds at the commit takes the journal past what is kept in memory.
    for pages in 1018..1025 {
        let update = format!("UPDATE t SET hits = {pages} WHERE id <= {pages} RETURNING hits");
        let mut shell = pagefold.client("sqlite3");
        let output =
            shell.env("TMPDIR", "/nonexistent").args([":memory:", &load, &open, &update]).output().unwrap();
        let is_saved = db.number("SELECT hits FROM t WHERE id = 1") == pages;
        assert_eq!(is_saved, !output.stdout.is_empty(), "{pages} pages");
    }
    db.check();
}

#[test]
fn a_row_that_has_been_returned_is_saved_though_the_disk_under_its_journal_then_fills_up() {
    const SCRIPT: &str = "
import resource, sqlite3, sys
loader = sqlite3.connect(':memory:'); loader.enable_load_extension(True); loader.load_extension(sys.argv[1])
rows = sqlite3.connect(sys.argv[2], uri=True, isolation_level=None).execute('UPDATE t SET hits = 3 RETURNING hits')
rows.fetchone(); resource.setrlimit(resource.RLIMIT_FSIZE, [1 << 20] * 2); rows.close()";
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(
        "CREATE TABLE t AS WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1500)
         SELECT 2 AS hits, zeroblob(3000) FROM n",
    );
    let mut python = pagefold.client("/usr/bin/python3");
    assert!(
        python.args(["-c", SCRIPT]).arg(extension()).arg(pagefold.uri("shop")).status().unwrap().success()
    );
    assert_eq!(db.number("SELECT min(hits) FROM t"), 3);
}
