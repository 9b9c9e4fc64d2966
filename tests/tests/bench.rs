//! `pagefold bench`: every scenario keeps its invariants, and the checks notice when one is broken.

use std::process::Command;

use pagefold_tests::*;
use serde_json::Value;

const BRIEFLY: [&str; 4] = ["--mb=1", "--processes=4", "--warmup=0", "--json"];

/// Runs the benchmark, which must find nothing wrong, and returns how many runs it made.
fn bench(arguments: &str) -> usize {
    let printed = output(Command::new(binary()).arg("bench").args(arguments.split(' ')).args(BRIEFLY));
    for line in printed.lines() {
        let report: Value = line.parse().unwrap();
        assert_eq!([&report["violations"], &report["errors"], &report["unknown"]], [0; 3], "{report}");
    }
    printed.lines().count()
}

#[test]
fn quayline_keeps_its_invariants_with_every_style_of_keys() {
    assert_eq!(bench("hot slow peak --keys=random,serial,autoincrement --on=server --seconds=1"), 9);
}

#[test]
fn the_general_mixes_keep_their_invariants() {
    assert_eq!(bench("text-keys blobs triggers queue fts5 orm autocommit log --on=server --seconds=1"), 8);
}

#[test]
fn the_mixes_that_go_partly_as_pages_keep_their_invariants() {
    assert_eq!(bench("files files-without-rowid fts5-neighbour --on=server --seconds=1"), 3);
}

#[test]
fn the_mixes_of_hot_rows_keep_their_invariants() {
    assert_eq!(
        bench("lone-counter mixed cache stock sellout --validation=columns --on=server --seconds=1"),
        5
    );
}

#[test]
fn the_mixes_of_shared_leaves_keep_their_invariants_under_schema_changes() {
    for place in ["--on=server", "--on=server --validation=pages --begin=deferred", "--on=file"] {
        let mixes = "summaries settings counter returning --schema-changes=100ms --seconds=1";
        assert_eq!(bench(&format!("{mixes} {place}")), 4);
    }
}

#[test]
fn ids_are_as_promised_when_the_time_before_a_commit_varies() {
    for ids in ["exact", "loose"] {
        let mixes = "hot orm log returning --keys=autoincrement --app-ms=3 --app-spread=1";
        assert_eq!(bench(&format!("{mixes} --ids={ids} --on=server --seconds=1")), 4);
    }
}

#[test]
fn a_run_sets_its_databases_settings_and_notices_a_skipped_id() {
    let pagefold = Pagefold::serve();
    let (name, on) = ("bench-returning-1000kb-0", format!("--on={}", pagefold.url));
    let run = |more: &[&str]| {
        pagefold.command(&[&["bench", "returning", &on, "--seconds=1"], more, &BRIEFLY].concat())
    };
    run(&["--ids=loose"]);
    assert!(pagefold.command(&["info", name]).contains("loose"));

    run(&["--save=before"]);
    assert!(pagefold.command(&["info", name]).contains("exact"));
    pagefold.open(name).run("UPDATE sqlite_sequence SET seq = seq + 3");
    run(&["--steps=run", "--save=after"]);
    let result = pagefold.client(binary()).args(["bench", "merge", "before", "after"]).output().unwrap();
    assert!(String::from_utf8_lossy(&result.stderr).contains("events: 3 ids were skipped"), "{result:?}");
}

#[test]
fn invariants_hold_beside_a_migration_an_auditor_and_a_writer_that_stalls_or_dies() {
    assert_eq!(bench("migration bank stall crash --on=server --seconds=4.5"), 4);
}

#[test]
fn a_fleet_keeps_its_invariants_on_a_distant_cluster() {
    let packs = tempfile::tempdir().unwrap();
    let place = format!("--round-trip=1ms --packs={}", packs.path().display());
    assert_eq!(bench(&format!("fleet --databases=6 --rate=300 --seconds=2 {place}")), 1);
}

#[test]
fn the_same_work_runs_on_a_local_file() {
    assert_eq!(bench("hot --on=file --begin=deferred --seconds=1"), 1);
}

#[test]
fn the_same_work_runs_on_postgresql() {
    assert_eq!(bench("hot peak --keys=random,serial --on=postgres --seconds=1"), 4);
}

#[test]
fn row_locks_keep_the_invariants_at_read_committed() {
    let mixes = "hot counter lone-counter mixed cache stock sellout";
    assert_eq!(bench(&format!("{mixes} --on=postgres --isolation=read-committed --seconds=0.5")), 7);
}

#[test]
fn the_standard_workloads_keep_their_invariants_on_every_engine() {
    let workloads = "tpcc tpcc-rowids tpcb smallbank tatp sysbench saas saas-search --seconds=0.5";
    for place in ["server", "file", "postgres", "postgres --isolation=read-committed"] {
        assert_eq!(bench(&format!("{workloads} --on={place}")), 8);
    }
}

#[test]
fn the_table_of_standard_workloads_has_a_row_for_each() {
    let mut script = Command::new(repository().join("scripts/bench-standard"));
    script.env("PAGEFOLD", binary()).args([
        "--inside",
        "saas",
        "saas --only=comment",
        "--mb=1",
        "--clients=4",
    ]);
    let table = output(script.args(["--rounds=1", "--warmup=0", "--seconds=0.3", "--trial=0.1"]));
    assert_eq!(table.lines().filter(|line| line.starts_with("| `saas")).count(), 2, "{table}");
}

#[test]
fn far_delays_the_link_between_replicas_too() {
    if !rustix::process::geteuid().is_root() {
        return pagefold_tests::skip("only root can make a network");
    }
    let mut far = Command::new(repository().join("scripts/far"));
    far.env("PAGEFOLD", binary()).env("ROUND_TRIP", "20ms").arg(binary());
    let printed =
        output(far.args(["bench", "hot", "--on=postgres", "--only=edit", "--seconds=2"]).args(BRIEFLY));
    let report: Value = printed.parse().unwrap();
    // BEGIN, UPDATE and COMMIT take a round trip each, and a standby's answer takes the fourth.
    assert!(report["write_p50_ms"].as_f64().unwrap() > 3.2 * 20.0, "{report}");
}

#[test]
fn a_broken_invariant_or_an_unexplained_commit_fails_the_check() {
    let pagefold = Pagefold::serve();
    pagefold.command(
        &[&["bench", "hot", "--on", &pagefold.url, "--save=run", "--seconds=1"], &BRIEFLY[..]].concat(),
    );
    pagefold.command(&["bench", "merge", "run"]);

    let db = pagefold.open("bench-quayline-random-1000kb-0");
    db.run("DELETE FROM bookings WHERE id = (SELECT min(booking_id) FROM payments)");
    let result = pagefold.client(binary()).args(["bench", "merge", "run"]).output().unwrap();
    let complaints = String::from_utf8_lossy(&result.stderr);
    assert!(!result.status.success());
    for words in ["slots disagree", "payments disagree", "were acknowledged"] {
        assert!(complaints.contains(words), "{complaints}");
    }
}

#[test]
fn the_check_tells_a_corrupt_file_from_a_failed_read_and_keeps_the_text() {
    let mut pagefold = Pagefold::serve();
    let (name, on) = ("bench-quayline-random-1000kb-0", format!("--on={}", pagefold.url));
    pagefold.command(&[&["bench", "hot", &on, "--save=run", "--seconds=1"], &BRIEFLY[..]].concat());
    let complaints = |pagefold: &Pagefold| {
        let result = pagefold.client(binary()).args(["bench", "merge", "run"]).output().unwrap();
        assert!(!result.status.success());
        String::from_utf8(result.stderr).unwrap()
    };

    // A table that no rule reads, and that holds the middle of the largest pack.
    let db = pagefold.open(name);
    db.run("CREATE TABLE ballast AS SELECT randomblob(5000000); CREATE TABLE orphan(a)");
    db.run("PRAGMA writable_schema = ON; DELETE FROM sqlite_schema WHERE name = 'orphan'");
    let said = complaints(&pagefold);
    assert!(said.contains("found the file corrupt") && said.contains("never used"), "{said}");

    pagefold.command(&["gc", name]);
    pagefold.damage_a_pack();
    let said = complaints(&pagefold);
    assert!(said.contains("could not read every page, because stored data is damaged"), "{said}");
}

#[test]
fn a_check_that_began_before_a_run_had_ended_is_made_again() {
    let pagefold = Pagefold::serve();
    let on = format!("--on={}", pagefold.url);
    for steps in ["load", "check", "run"] {
        let (step, save) = (format!("--steps={steps}"), format!("--save={steps}"));
        pagefold.command(&[&["bench", "hot", &on, &step, &save, "--seconds=1"], &BRIEFLY[..]].concat());
    }
    pagefold.command(&["bench", "merge", "load", "check", "run"]);
}

#[test]
fn drivers_that_share_the_steps_are_merged_into_one_checked_run() {
    let pagefold = Pagefold::serve();
    let drive = |options: &str| {
        let fleet = format!("bench fleet --on={} --databases=5 --mb=1 {options}", pagefold.url);
        pagefold.command(&fleet.split(' ').collect::<Vec<_>>());
    };
    drive("--steps=load --part=1/2 --save=load1");
    drive("--steps=load --part=2/2 --save=load2");
    drive("--steps=run --processes=2 --threads=3 --rate=200 --warmup=0 --seconds=1 --save=run1");
    drive("--steps=run --processes=1 --rate=200 --warmup=0 --seconds=1 --save=run2");
    drive("--steps=check --part=1/2 --save=check1");

    let merged = pagefold.command(&["bench", "merge", "--json", "load1", "load2", "run1", "run2", "check1"]);
    let reports: Vec<Value> = merged.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(reports.len(), 2);
    assert!(reports.iter().all(|report| report["checked"] == true && report["violations"] == 0), "{merged}");
}
