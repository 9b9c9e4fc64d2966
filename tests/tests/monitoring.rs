//! What an operator can see: `hot`, `top`, metrics and health.

use pagefold_tests::*;
use serde_json::Value;

/// Makes one transaction lose to another in the table `rooms`, of a schema that is several pages long.
fn lose_a_conflict(pagefold: &Pagefold) {
    let (winner, loser) = (pagefold.open("shop"), pagefold.open("shop"));
    let padding: String = (0..200).map(|number| format!("CREATE TABLE other_{number}(a, b, c);")).collect();
    winner.run(&format!("BEGIN; {padding} CREATE TABLE rooms(free); INSERT INTO rooms VALUES (2); COMMIT"));
    loser.run("BEGIN");
    assert_eq!(loser.number("SELECT free FROM rooms"), 2);
    winner.run("UPDATE rooms SET free = 1");
    assert!(is_busy(&loser.execute_batch("UPDATE rooms SET free = 0; COMMIT").unwrap_err()));
    drop(loser);
    // This follows the loser's last word on the same socket, so that has arrived.
    winner.run("SELECT * FROM rooms");
}

#[test]
fn hot_names_the_table_of_a_conflict_and_what_would_help() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop");
    assert!(pagefold.command(&["hot", "shop"]).contains("No writer"));
    lose_a_conflict(&pagefold);
    let trees: Value = pagefold.command(&["hot", "shop", "--json"]).parse().unwrap();
    assert_eq!((&trees[0]["tree"], &trees[0]["conflicts"]), (&"table rooms".into(), &1.into()));
    assert!(pagefold.command(&["hot", "shop"]).contains("BEGIN IMMEDIATE"));
}

#[test]
fn top_shows_each_open_database_with_its_owner() {
    let pagefold = Pagefold::serve();
    lose_a_conflict(&pagefold);
    let view: Value = pagefold.command(&["top", "--count=1", "--every=10ms", "--json"]).parse().unwrap();
    assert_eq!((&view[0]["database"], &view[0]["commits_per_s"]), (&"shop".into(), &0.into()));
    assert!(pagefold.url.ends_with(view[0]["owner"].as_str().unwrap()));
}

#[test]
fn metrics_count_commits_and_conflicts_and_a_working_server_is_ready() {
    let pagefold = Pagefold::serve_with(&["--metrics=+1"]);
    lose_a_conflict(&pagefold);
    let metrics = pagefold.monitor("/metrics");
    for line in [
        r#"pagefold_commits_total{database="shop"} 2.0"#,
        r#"pagefold_conflicts_total{database="shop"} 1.0"#,
        "pagefold_log_write_seconds_count 2",
        r#"pagefold_stage_seconds_count{request="commit",stage="order"} 3"#,
        r#"pagefold_stage_seconds_count{request="commit",stage="batch"} 2"#,
        r#"pagefold_stage_seconds_count{request="commit",stage="write"} 2"#,
        r#"pagefold_stage_seconds_count{request="commit",stage="apply"} 2"#,
    ] {
        assert!(metrics.lines().any(|found| found == line), "{line} is not in {metrics}");
    }
    let counts = Vec::from_iter(metrics.lines().filter(|it| it.starts_with("pagefold_stage_seconds_count")));
    assert!(counts.len() == 17 && counts.iter().all(|it| !it.ends_with(" 0")), "{counts:?}");
    for path in ["/healthz", "/readyz"] {
        assert!(pagefold.monitor(path).starts_with("HTTP/1.0 200"));
    }
}

#[test]
fn hot_names_the_statements_that_fall_back_to_pages_without_their_values() {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--metrics=+1"]);
    let (db, other) = (pagefold.open("shop"), pagefold.open("shop"));
    db.run(
        "CREATE TABLE guests(id INTEGER PRIMARY KEY, name);
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1000)
         INSERT INTO guests SELECT i, 'Ann' FROM n",
    );
    // Even a connection's first statement is validated by its rows, once its process knows that they are wanted.
    let writer = pagefold.open("shop");
    writer.run("UPDATE guests SET name = 'Bo' WHERE id = 1");
    writer.run("UPDATE guests SET name = 'secret' WHERE name = 'Bo'");
    writer.run("UPDATE guests SET name = 'hidden' WHERE name = 'secret'");
    drop((db, writer));
    // This follows their reports on the same socket, so those have arrived.
    other.run("SELECT * FROM guests WHERE id = 1");

    let shown = pagefold.command(&["hot", "shop"]);
    let fallback =
        "2 times, because it goes through too many rows:\n  UPDATE guests SET name = ? WHERE name = ?\n";
    assert!(shown.contains(fallback) && !shown.contains("secret"), "{shown}");
    let report: Value = pagefold.command(&["hot", "shop", "--statements", "--json"]).parse().unwrap();
    assert_eq!((&report["row_statements"], &report["fallbacks"][0]["count"]), (&1.into(), &2.into()));
    let metrics = pagefold.monitor("/metrics");
    for line in [
        r#"pagefold_commits_as_rows_total{database="shop"} 1.0"#,
        r#"pagefold_commits_as_pages_total{database="shop"} 4.0"#,
    ] {
        assert!(metrics.lines().any(|found| found == line), "{line} is not in {metrics}");
    }
}

#[test]
fn hot_suggests_the_kind_of_ids_that_would_help_each_table() {
    let pagefold = Pagefold::serve_with(&["--force-rows", "--turn-lease", "0"]);
    let (one, other) = (pagefold.open("shop"), pagefold.open("shop"));
    pagefold.command(&["set", "shop", "ids", "exact"]);
    one.run(
        "CREATE TABLE counted(id INTEGER PRIMARY KEY AUTOINCREMENT, k); CREATE TABLE plain(id INTEGER PRIMARY KEY, k);
         CREATE TABLE keyless(k); CREATE TABLE named(k TEXT PRIMARY KEY)",
    );
    for table in ["counted", "plain", "keyless", "named"] {
        let insert = |key| format!("INSERT INTO {table}(k) VALUES ('{key}');");
        other.run(&(insert("a") + &insert("b")));
        one.run(&format!("BEGIN IMMEDIATE; {}", insert("c")));
        // It takes the id that the other has been promised.
        other.run(&format!("INSERT INTO {table}(rowid, k) VALUES (3, 'd')"));
        assert!(is_busy(&one.execute_batch("COMMIT").unwrap_err()));
        _ = one.execute_batch("ROLLBACK");
        one.run("SELECT * FROM plain");
    }
    let told = |words: &str| {
        let trees: Vec<Value> = serde_json::from_str(&pagefold.command(&["hot", "shop", "--json"])).unwrap();
        let told = trees.iter().filter(|tree| tree["advice"].as_str().unwrap().contains(words));
        let mut names: Vec<_> = told.map(|tree| tree["tree"].as_str().unwrap().to_owned()).collect();
        names.sort();
        names
    };
    assert_eq!(told("pagefold set shop ids loose"), ["table counted", "table keyless", "table plain"]);
    assert_eq!(told("pagefold set shop ids declared"), ["table named"]);
    pagefold.command(&["set", "shop", "ids", "loose"]);
    assert!(told("pagefold set").is_empty());
    pagefold.command(&["set", "shop", "ids", "loose", "--exact", "counted,named"]);
    assert_eq!(told("keeps exact ids"), ["table counted", "table named"]);
    assert_eq!(told("`pagefold set shop ids loose --exact named`"), ["table counted"]);
}

/// What `obstacles.py` has logged on standard error, and what an operator is then shown.
struct Told {
    log: String,
    server_log: String,
    hot: String,
    causes: Vec<String>,
}

fn told_of(case: &str, environment: &[(&str, &str)], options: &[&str]) -> Told {
    let pagefold = Pagefold::serve_with(&[&["--metrics=+1"], options].concat());
    let mut python = pagefold.client("/usr/bin/python3");
    python.envs(environment.iter().copied()).args(["-c", include_str!("obstacles.py")]);
    let result = python.arg(extension()).arg(case).output().unwrap();
    let log = String::from_utf8(result.stderr).unwrap();
    assert!(result.status.success(), "{case}: {log}");
    let metrics = pagefold.monitor("/metrics");
    let causes = metrics.lines().filter_map(|line| {
        let cause = line.strip_prefix(r#"pagefold_connection_fallbacks_total{database="db",cause=""#)?;
        Some(cause.split_once('"')?.0.to_owned())
    });
    let server_log = std::fs::read_to_string(pagefold.path("log")).unwrap();
    Told { log, server_log, hot: pagefold.command(&["hot", "db"]), causes: causes.collect() }
}

/// The certificate of the system's SQLite, if that says that it is this release.
fn certificate_as(release: i32) -> String {
    let program =
        "import sqlite3; print(*sqlite3.connect('').execute('SELECT sqlite_source_id()').fetchone())";
    let source_id =
        pagefold_tests::output(std::process::Command::new("/usr/bin/python3").args(["-c", program]));
    pagefold_sqlite::certificate(release, source_id.trim())
}

#[test]
fn what_keeps_a_connection_from_rows_is_said_once_in_the_logs_and_in_hot_and_in_a_metric() {
    for (cause, words) in [
        ("trace_callback", "trace callback"),
        ("cache_spill_off", "cache_spill"),
        ("mmap_refused", "mmap_size stays 0"),
        ("attached", "is attached"),
        ("hook", "a progress handler"),
        ("internals_off", "PAGEFOLD_SQLITE_INTERNALS is off"),
        ("newer_sqlite", "scripts/certify-sqlite"),
    ] {
        let internals = if cause == "internals_off" { "off" } else { "on" };
        // Certifying one release allows no other, nor another source, and to name it is not enough.
        let other_source = pagefold_sqlite::certificate(3_999_000, "another source");
        let not_its_own = format!("{},{other_source},3.999.0", certificate_as(3_999_001));
        let environment =
            [("PAGEFOLD_SQLITE_INTERNALS", internals), ("PAGEFOLD_SQLITE_CERTIFIED", &*not_its_own)];
        let Told { log, server_log, hot, causes } = told_of(cause, &environment, &["--force-rows"]);
        assert_eq!(causes, [cause]);
        assert!(log.lines().count() == 1 && log.contains(words), "{cause}: {log}");
        assert_eq!(server_log.matches(words).count(), 1, "{cause}: {server_log}");
        assert!(hot.contains(words), "{cause}: {hot}");
    }
}

#[test]
fn nothing_is_said_of_a_connection_that_loses_nothing() {
    let rows = &["--force-rows"][..];
    for (case, options) in
        [("harmless", rows), ("no_pragmas", rows), ("logged", rows), ("newer_sqlite", rows), ("alone", &[])]
    {
        let told = told_of(case, &[("PAGEFOLD_SQLITE_CERTIFIED", &certificate_as(3_999_000))], options);
        assert_eq!((&*told.log, &*told.causes), ("", &[][..]), "{case}");
        // A connection's first transaction after it has set a callback goes as pages.
        let commits = format!("Commits: {} as rows", if case == "logged" { 8 } else { 10 });
        assert_eq!(told.hot.contains(&commits), options == rows, "{case}: {}", told.hot);
    }
}
