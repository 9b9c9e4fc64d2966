use pagefold_tests::{Pagefold, Sql, extension, output};
use serde_json::Value;

use crate::{cost, fill, shell, stranger};

const SUM: &str = "SELECT sum(n) FROM t";

#[test]
fn a_scan_does_not_evict_the_working_set() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("db");
    fill(&db, "t", 1200);
    fill(&db, "big", 20_000);
    // SQLite's own cache is made too small to hide anything.
    let script = format!(
        "PRAGMA cache_size = 10; {SUM}; {SUM}; SELECT sum(n) FROM big;
         PRAGMA pagefold_stats; {SUM}; PRAGMA pagefold_stats"
    );
    let lines = shell(&pagefold, "4MB", &pagefold.uri("db"), &script);
    let stats = lines.lines().filter_map(|line| line.parse::<Value>().ok()?["cache_misses"].as_u64());
    let [before, after] = stats.collect::<Vec<_>>()[..] else { panic!("{lines}") };
    assert!(before > 5300 && after == before, "{lines}");
}

#[test]
fn a_client_that_was_away_keeps_its_unchanged_pages_under_a_new_owner() {
    let mut pagefold = Pagefold::serve();
    let (writer, reader) = (pagefold.open("db"), stranger(&pagefold, 1, ""));
    fill(&writer, "t", 4000);
    assert_eq!(reader.number(SUM), 8000);
    for round in 1..=2 {
        (0..2500).for_each(|i| writer.run(&format!("UPDATE t SET n = n + 1 WHERE id = {}", 1 + i % 5 * 800)));
        if round == 2 {
            pagefold.command(&["gc", "db"]);
            pagefold.kill();
            pagefold.start();
        }
        let bytes = cost(&reader, "bytes_received", || assert_eq!(reader.number(SUM), 8000 + round * 2500));
        assert!(bytes < 6 * 4096, "{bytes} bytes for five changed pages, in round {round}");
    }
}

#[test]
fn a_new_database_of_an_old_name_never_shows_an_old_page() {
    let pagefold = Pagefold::serve();
    for n in [10, 20, 30] {
        let writer = pagefold.open("db");
        fill(&writer, "t", 400);
        writer.run(&format!("UPDATE t SET n = {n}"));
        assert_eq!(stranger(&pagefold, 1, "&staleness=1h").number(SUM), 400 * n);
        pagefold.command(&["drop", "db"]);
    }
}

#[test]
fn four_thousand_open_databases_share_one_socket_and_need_no_threads() {
    const PROGRAM: &str = "
import os, sqlite3, sys
loader = sqlite3.connect(':memory:')
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
databases = [sqlite3.connect(f'file:db{n}?vfs=pagefold', uri=True) for n in range(4000)]
for database in databases:
    database.execute('SELECT count(*) FROM sqlite_schema').fetchall()
files = [entry.path for entry in os.scandir('/proc/self/fd')]
sockets = [file for file in files if os.path.exists(file) and os.readlink(file).startswith('socket')]
assert len(sockets) == 1 and len(files) < 10 and len(os.listdir('/proc/self/task')) <= 2, files
";
    let pagefold = Pagefold::serve();
    output(pagefold.client("/usr/bin/python3").args(["-c", PROGRAM]).arg(extension()));
}

#[test]
fn opening_a_database_again_takes_no_round_trip_and_still_notices_a_drop() {
    let pagefold = Pagefold::serve();
    // It stays open, since other tests in this process would crowd out a client that is not in use.
    let first = stranger(&pagefold, 1, "");
    first.run("CREATE TABLE t AS SELECT 7 AS n");
    let db = stranger(&pagefold, 1, "");
    assert_eq!(db.number("SELECT n FROM t"), 7);
    assert_eq!(db.stat("round_trips"), 2, "one for the schema and one for the query");
    pagefold.command(&["drop", "db"]);
    assert_eq!(stranger(&pagefold, 1, "&staleness=1h").number("SELECT count(*) FROM sqlite_schema"), 0);
}

#[test]
fn a_cache_that_is_in_use_stays_shared_however_many_others_come_and_go() {
    let pagefold = Pagefold::serve();
    let first = stranger(&pagefold, 1, "");
    first.run("CREATE TABLE t AS SELECT 7 AS n");
    (2..40).for_each(|number| drop(stranger(&pagefold, number, "")));
    let db = stranger(&pagefold, 1, "");
    assert_eq!(db.number("SELECT n FROM t"), 7);
    assert_eq!(db.stat("round_trips"), 2);
}
