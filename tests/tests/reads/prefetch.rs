use pagefold_tests::{Pagefold, Sql, connect, is_busy};
use rusqlite::backup::Backup;
use serde_json::Value;

use crate::{cost, fill, shell, stranger};

#[test]
fn cold_queries_stay_within_their_round_trips_and_bytes() {
    let pagefold = Pagefold::serve();
    let costs = pagefold.command(&["bench", "cold", "--on", &pagefold.url, "--json"]);
    let costs: Vec<Value> = serde_json::from_str(&costs).unwrap();
    let count = |case: &str, what: &str| {
        costs.iter().find(|cost| cost["case"] == case).unwrap()[what].as_u64().unwrap()
    };
    for (cases, most) in [
        (&["scan", "scan-down", "scan-without-rowid", "writer-scan", "values-1MB", "values-10KB"][..], 50),
        (&["index", "index-down", "index-without-rowid", "values-by-index", "join"], 60),
        (&["index-nocase-key", "index-desc-key", "in-select", "join-computed"], 60),
    ] {
        for case in cases {
            assert!(count(case, "round_trips") <= most, "{case}: {costs:#?}");
            assert!((4850..5500).contains(&count(case, "pages_fetched")), "{case}: {costs:#?}");
        }
    }
    for case in ["point", "limit-10"] {
        assert!(
            count(case, "round_trips") <= 5 && count(case, "bytes_received") <= 256_000,
            "{case}: {costs:#?}"
        );
    }
    assert!(
        count("in-select-sparse", "round_trips") <= 30 && count("in-select-sparse", "pages_fetched") < 1200
    );
    assert!(count("values-unread", "pages_fetched") < 1200, "tails were fetched that nobody read");
    assert_eq!(count("warm-point", "round_trips"), 1);
    assert!(count("warm-scan", "bytes_received") <= 64_000);
}

#[test]
fn a_scan_that_stops_anywhere_has_fetched_at_most_twice_what_it_used() {
    let pagefold = Pagefold::serve();
    fill(&pagefold.open("db"), "t", 12_000);
    let stops = [10, 17, 30, 60, 110, 210, 400, 770, 1400, 1830, 1900, 2500];
    for (number, rows) in (1..).zip(stops) {
        let db = stranger(&pagefold, number, "");
        let order = if number % 2 == 0 { "ASC" } else { "DESC" };
        let sql = format!("SELECT count(*) FROM (SELECT n FROM t ORDER BY id {order} LIMIT {rows})");
        let fetched = cost(&db, "cache_misses", || assert_eq!(db.number(&sql), rows));
        let unused = db.stat("prefetched") - db.stat("prefetch_hits");
        assert!(2 * unused <= fetched, "{rows} rows: {unused} of {fetched} pages were not used");
    }
}

#[test]
fn a_prefetched_page_conflicts_only_once_it_is_read() {
    let pagefold = Pagefold::serve();
    let other = pagefold.open("db");
    fill(&other, "t", 4000);
    for (number, changed, conflicts) in [(1, 520, false), (2, 490, true)] {
        let db = stranger(&pagefold, number, "");
        db.run("BEGIN");
        db.number("SELECT sum(n) FROM t WHERE id <= 500");
        assert!(db.stat("prefetched") > db.stat("prefetch_hits") + 5, "row 520's page was not prefetched");
        other.run(&format!("UPDATE t SET n = 3 WHERE id = {changed}"));
        let result = db.execute_batch("UPDATE t SET n = n + 1 WHERE id = 1; COMMIT");
        assert_eq!(result.map_err(|error| is_busy(&error)), if conflicts { Err(true) } else { Ok(()) });
        drop(db);
        assert_eq!(
            stranger(&pagefold, number, "").number(&format!("SELECT n FROM t WHERE id = {changed}")),
            3
        );
    }
}

#[test]
fn short_transactions_prefetch_nothing() {
    let pagefold = Pagefold::serve();
    fill(&pagefold.open("db"), "t", 8000);
    let db = stranger(&pagefold, 1, "");
    for id in (1..8000).step_by(97) {
        db.run(&format!(
            "BEGIN IMMEDIATE; UPDATE t SET body = zeroblob(1500) WHERE id = {id};
             DELETE FROM t WHERE id = 8000 - {id}; INSERT INTO t VALUES (NULL, 2, zeroblob(900)); COMMIT"
        ));
    }
    assert_eq!(db.stat("prefetched"), 0);
}

#[test]
fn a_backup_reads_the_file_in_batches() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("db");
    fill(&db, "t", 12_000);
    db.run("DELETE FROM t WHERE id % 400 < 40");
    let (source, mut copy) = (stranger(&pagefold, 1, ""), connect(":memory:").unwrap());
    Backup::new(&source, &mut copy).unwrap().step(-1).unwrap();
    copy.check();
    assert!(source.stat("round_trips") <= 50, "{}", source.stat("round_trips"));
}

#[test]
fn answers_match_a_local_file_at_any_page_size_and_with_a_tiny_cache() {
    const QUERIES: &str = "
        SELECT hex(sha3_query('SELECT * FROM t; SELECT * FROM t ORDER BY id DESC; SELECT * FROM t ORDER BY k;
                               SELECT * FROM w ORDER BY k DESC; SELECT w.* FROM t CROSS JOIN w ON w.name = t.name AND w.id = t.id'));
        PRAGMA integrity_check";
    let pagefold = Pagefold::serve();
    for size in [512, 4096, 65_536] {
        let (name, file) = (format!("db{size}"), pagefold.path(&format!("{size}.db")).display().to_string());
        connect(&file).unwrap().run(&format!(
            "PRAGMA page_size = {size};
             CREATE TABLE t(id INTEGER PRIMARY KEY, k, name, body); CREATE INDEX t_k ON t(k);
             CREATE TABLE w(id, k, name COLLATE NOCASE, body, PRIMARY KEY(name, id DESC)) WITHOUT ROWID;
             CREATE INDEX w_k ON w(k, body);
             WITH RECURSIVE each(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM each LIMIT 1000)
             INSERT INTO t SELECT random(), random() / 7.0, char(65 + i % 50), randomblob(i % 9 * i * 3 % 3000) FROM each;
             INSERT INTO w SELECT * FROM t"
        ));
        pagefold.command(&["import", &file, &name]);
        let (db, expected) = (pagefold.open(&name), shell(&pagefold, "1MB", &file, QUERIES));
        db.number("SELECT count(*) FROM t");
        let past = format!("{}&version={}", pagefold.uri(&name), db.version());
        db.run("DELETE FROM t WHERE id % 3 = 0; UPDATE w SET body = 1 WHERE id % 5 = 0");
        for cache in ["16KB", "256MB"] {
            assert_eq!(shell(&pagefold, cache, &past, QUERIES), expected, "{size}, {cache}");
        }
    }
}
