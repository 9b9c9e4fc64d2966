//! "Now" is the cluster's, and a time keeps all that was typed.

use pagefold_tests::{Sql, WrongClock, extension, output};

use crate::{Fleet, assert_fails};

#[test]
fn the_callers_clock_counts_for_nothing() {
    let (fleet, clock) = (Fleet::serve(), WrongClock::right());
    let run = |arguments: &str| {
        let mut command = fleet.pagefold.client(clock.program());
        output(command.args(arguments.split(' ')).env("PAGEFOLD_TOKEN", &fleet.token))
    };
    let db = fleet.open("tenants/a");
    db.run("CREATE TABLE t(v)");
    clock.set_ahead_by(7200);
    run("changes tenants/* --cursor cursor");
    db.run("INSERT INTO t VALUES (1)");
    assert_eq!(run("changes tenants/* --cursor cursor --json").lines().count(), 1);
    assert_eq!(run("changes tenants/* --from -1h --json").lines().count(), 2);
    fleet.assert_refused("changes tenants/* --from +1h", "in the future");
    clock.set_ahead_by(-7200);
    for at in ["now", "-0s"] {
        assert_eq!(
            run(&format!("query tenants/* SELECT*FROM[t] --csv --at {at}")),
            "database,v\ntenants/a,1\n"
        );
    }
}

#[test]
fn nor_does_it_in_a_hold_or_a_uri() {
    let (fleet, clock) = (Fleet::serve(), WrongClock::right());
    fleet.open("tenants/a").run("CREATE TABLE t(v); INSERT INTO t VALUES (4711)");
    clock.set_ahead_by(-7200);
    let mut hold = fleet.pagefold.client(clock.program());
    let held = output(hold.args(["hold", "tenants/a", "--until", "+3h"]).env("PAGEFOLD_TOKEN", &fleet.token));
    let until: jiff::Timestamp =
        held.trim().trim_end_matches('.').rsplit(' ').next().unwrap().parse().unwrap();
    assert!(until.as_second() > jiff::Timestamp::now().as_second() + 7200, "{held}");

    for seconds in [-7200, 7200] {
        clock.set_ahead_by(seconds);
        let mut shell = fleet.pagefold.client("sqlite3");
        shell.env("LD_PRELOAD", clock.library()).env("PAGEFOLD_TOKEN", &fleet.token);
        shell.arg(":memory:").arg(format!(".load {}", extension().display()));
        shell.args([".open file:tenants/a?vfs=pagefold&at=-0s", "SELECT v FROM t"]);
        assert_eq!(output(&mut shell), "4711\n");
    }
}

#[test]
fn a_time_keeps_its_fraction_and_its_zone() {
    let fleet = Fleet::serve();
    let db = fleet.open("tenants/a");
    db.run("CREATE TABLE t(v); INSERT INTO t VALUES (1)");
    let then = db.text("PRAGMA pagefold_time");
    db.run("UPDATE t SET v = 2");
    let seconds = db.text(&format!("SELECT '@' || unixepoch('{}') || '{}'", &then[..19], &then[19..26]));
    let query = "query tenants/a SELECT*FROM[t] --csv --at";
    assert_eq!(fleet.run(&format!("{query} {seconds}")), "database,v\ntenants/a,1\n");
    assert_fails(fleet.command(query).arg(then.replace('T', " ").replace('Z', " (CET)")), "nor a time");
}
