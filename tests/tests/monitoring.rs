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
    ] {
        assert!(metrics.lines().any(|found| found == line), "{line} is not in {metrics}");
    }
    for path in ["/healthz", "/readyz"] {
        assert!(pagefold.monitor(path).starts_with("HTTP/1.0 200"));
    }
}
