//! A machine whose clock jumps, or has always been wrong.

use pagefold_tests::{Sql, WrongClock, connect};

use crate::record::Record;
use crate::*;

pub const TWO_YEARS: i64 = 730 * 86_400;

/// A server, and a `pagefold` command, with the same wrong clock.
struct Machine {
    server: Pagefold,
    clock: WrongClock,
}

impl Machine {
    fn ahead_by(seconds: i64) -> Self {
        let clock = WrongClock::right();
        clock.set_ahead_by(seconds);
        Self { server: clock.serve(&[]), clock }
    }

    fn attempt(&self, arguments: &[&str]) -> bool {
        self.server.client(self.clock.program()).args(arguments).output().unwrap().status.success()
    }

    fn command(&self, arguments: &[&str]) {
        output(self.server.client(self.clock.program()).args(arguments));
    }
}

#[test]
fn a_drop_can_be_undone_whether_the_clock_was_behind_then_or_is_ahead_now() {
    let machine = Machine::ahead_by(0);
    let (pagefold, record) = (&machine.server, Record::new(&machine.server, &["shop"]));
    pagefold.command(&["backup", "--to", "backup"]);
    let last = record.add(pagefold, "shop");
    for (then, now) in [(-TWO_YEARS, 0), (0, TWO_YEARS)] {
        machine.clock.set_ahead_by(then);
        pagefold.command(&["drop", "shop"]);
        machine.clock.set_ahead_by(now);
        machine.attempt(&["recover", "--from", "backup"]);
        machine.clock.set_ahead_by(0);
        pagefold.command(&["undrop", "shop"]);
        assert_eq!(json(pagefold, &["log", "shop"])[0]["version"], last.version);
    }
}

#[test]
fn a_boot_with_a_clock_that_has_been_reset_ends_no_drop_and_keeps_none_from_ending() {
    let mut machine = Machine::ahead_by(0);
    Record::new(&machine.server, &["kept", "brief"]);
    machine.server.stop();
    // The second day of 1970.
    machine.clock.set_ahead_by(86_400 - jiff::Timestamp::now().as_second());
    machine.server.start();
    machine.server.stop();
    machine.server.start();
    machine.server.command(&["drop", "kept"]);
    machine.clock.set_ahead_by(0);
    machine.server.command(&["retention", "brief", "1s"]);
    machine.server.command(&["drop", "brief"]);
    eventually("the drop ended", || names(&machine.server, &["--dropped"]) == ["kept"]);
    machine.server.command(&["undrop", "kept"]);
}

#[test]
fn a_clock_that_is_ahead_while_nothing_is_committed_dates_no_later_commit() {
    let machine = Machine::ahead_by(0);
    let (pagefold, record) = (&machine.server, Record::new(&machine.server, &["idle", "dropped"]));
    pagefold.command(&["gc", "idle"]);
    machine.clock.set_ahead_by(TWO_YEARS);
    let watermarks = packs_of(pagefold).join("watermarks");
    let before = files(&watermarks);
    eventually("the watermarks were raised", || files(&watermarks) != before);
    pagefold.command(&["backup", "--to", "backup"]);
    pagefold.command(&["drop", "dropped"]);
    machine.clock.set_ahead_by(0);
    pagefold.command(&["undrop", "dropped"]);
    for name in ["idle", "dropped"] {
        assert!(record.add(pagefold, name).time < in_seconds(2), "{name}");
    }
}

#[test]
fn a_recovery_on_a_new_machine_whose_clock_is_ahead_expires_nothing() {
    let (real, wrong) = (Pagefold::serve(), Machine::ahead_by(TWO_YEARS));
    let (record, backup) = (Record::new(&real, &["shop", "dropped"]), real.path("backup"));
    let old = record.add(&real, "shop");
    record.add(&real, "shop");
    real.command(&["drop", "dropped"]);
    real.command(&["backup", "--to", text(&backup)]);
    wrong.command(&["recover", "--from", text(&backup)]);
    wrong.command(&["undrop", "dropped"]);
    wrong.command(&["gc", "shop"]);
    wrong.command(&["verify", "shop", "--version", &old.version.to_string()]);
}

#[test]
fn a_clock_that_is_ahead_expires_no_dropped_database_even_in_a_backup_that_it_began() {
    for has_begun_it in [false, true] {
        let (real, wrong) = (Pagefold::serve(), Machine::ahead_by(TWO_YEARS));
        let backup = real.path("backup");
        let back_up = ["backup", "--to", text(&backup)];
        if has_begun_it {
            wrong.command(&back_up);
        }
        real.open("shop").run("CREATE TABLE t(x)");
        real.command(&["drop", "shop"]);
        real.command(&back_up);
        wrong.command(&back_up);
        assert_eq!(names(&recovered(text(&backup)), &["--dropped"]), ["shop"]);
    }
}

#[test]
fn a_clock_that_is_ahead_ends_no_hold_on_another_history() {
    let (real, wrong) = (Pagefold::serve(), Machine::ahead_by(TWO_YEARS));
    let backup = real.path("backup");
    let back_up = ["backup", "--to", text(&backup)];
    real.open("shop").run("CREATE TABLE t(x)");
    real.command(&["retention", "shop", "1s"]);
    real.command(&back_up);
    wrong.command(&["recover", "--from", text(&backup)]);
    real.command(&["hold", "shop", "--until", &in_seconds(365 * 86_400)]);
    real.open("shop").run("INSERT INTO t VALUES ('held')");
    real.command(&back_up);
    wrong.command(&back_up);
    sleep(Duration::from_secs(2));
    wrong.command(&back_up);
    assert_eq!(recovered(text(&backup)).open("shop").number("SELECT count(*) FROM t"), 1);
}

#[test]
fn a_clock_that_is_ahead_expires_no_old_history() {
    let (real, wrong) = (Pagefold::serve(), Machine::ahead_by(TWO_YEARS));
    let (record, backup) = (Record::new(&real, &["shop"]), real.path("backup"));
    let old = record.add(&real, "shop");
    record.add(&real, "shop");
    real.command(&["backup", "--to", text(&backup)]);
    wrong.command(&["recover", "--from", text(&backup)]);
    // The backup never sees the short window, so it has only the clocks to go by.
    wrong.command(&["retention", "shop", "1s"]);
    eventually("it collected", || {
        wrong.command(&["gc", "shop"]);
        !attempt(&wrong.server, &["verify", "shop", "--version", &old.version.to_string()]).0
    });
    wrong.command(&["retention", "shop", "30d"]);
    wrong.command(&["backup", "--to", text(&backup)]);
    let new = recovered(text(&backup));
    assert_eq!(connect(&format!("{}&at={}", new.uri("shop"), old.time)).unwrap().version(), old.version);
}

#[test]
fn a_clock_that_is_behind_begins_no_window_in_the_past() {
    let (real, wrong) = (Pagefold::serve(), Machine::ahead_by(-TWO_YEARS));
    let backup = real.path("backup");
    let back_up = ["backup", "--to", text(&backup)];
    real.open("shop").run("CREATE TABLE t(x)");
    real.command(&back_up);
    wrong.command(&["recover", "--from", text(&backup)]);
    wrong.command(&["drop", "shop", "--forever", "--yes"]);
    wrong.command(&back_up);
    Pagefold::serve().command(&back_up);
    assert_eq!(names(&recovered(text(&backup)), &["--dropped"]), ["shop"]);
}

#[test]
fn an_operator_can_vouch_for_time_that_a_backup_has_not_counted() {
    let (real, wrong) = (Pagefold::serve(), Machine::ahead_by(-TWO_YEARS));
    let backup = real.path("backup");
    let back_up = ["backup", "--to", text(&backup)];
    // From here on the count is two years behind.
    wrong.command(&back_up);
    real.open("shop").run("CREATE TABLE t(x)");
    real.command(&["retention", "shop", "1s"]);
    real.command(&back_up);
    real.command(&["drop", "shop", "--forever", "--yes"]);
    real.command(&back_up);
    sleep(Duration::from_secs(3));
    real.command(&back_up);
    assert!(!packs_in(&backup).is_empty());

    fs::remove_dir_all(backup.join("backup/clock")).unwrap();
    real.command(&back_up);
    assert!(packs_in(&backup).is_empty());
}

/// Here the source's oldest commit has a true date, which by the wrong clock has long left the window.
#[test]
fn a_clock_that_is_ahead_expires_no_history_that_only_the_backup_has() {
    let (real, wrong) = (Pagefold::serve(), Machine::ahead_by(TWO_YEARS));
    let (record, backup) = (Record::new(&real, &["shop"]), real.path("backup"));
    let old = record.add(&real, "shop");
    record.add(&real, "shop");
    real.command(&["backup", "--to", text(&backup)]);
    real.command(&["retention", "shop", "1s"]);
    eventually("it collected", || {
        real.command(&["gc", "shop"]);
        !attempt(&real, &["verify", "shop", "--version", &old.version.to_string()]).0
    });
    real.command(&["retention", "shop", "30d"]);
    real.command(&["gc", "shop"]);
    wrong.command(&["recover", "--from", text(&packs_of(&real)), "--accept-two-histories"]);
    wrong.command(&["backup", "--to", text(&backup)]);
    let new = recovered(text(&backup));
    assert_eq!(connect(&format!("{}&at={}", new.uri("shop"), old.time)).unwrap().version(), old.version);
}

#[test]
fn a_restart_with_a_date_that_is_ahead_refuses_nothing_as_expired() {
    let mut machine = Machine::ahead_by(0);
    let record = Record::new(&machine.server, &["shop"]);
    machine.command(&["retention", "shop", "4m"]);
    let replaced = record.add(&machine.server, "shop");
    record.add(&machine.server, "shop");
    machine.server.stop();
    machine.clock.set_ahead_by(3600);
    machine.server.start();
    machine.command(&["verify", "shop", "--at", &replaced.time]);
}

#[test]
fn a_backup_after_a_jump_of_the_date_answers_for_no_commit_that_it_lacks() {
    let (source, new) = (Machine::ahead_by(0), Machine::ahead_by(7200));
    let (record, backup) = (Record::new(&source.server, &["shop"]), source.server.path("backup"));
    source.clock.set_ahead_by(3600);
    source.command(&["backup", "--to", text(&backup)]);
    source.clock.set_ahead_by(0);
    let lost = record.add(&source.server, "shop");
    new.command(&["recover", "--from", text(&backup)]);
    assert!(complaint(&new.server, &["verify", "shop", "--at", &lost.time]).contains("was lost"));
}

#[test]
fn a_backup_after_downtime_answers_up_to_its_start_and_for_no_later_commit_if_the_clock_is_then_trimmed() {
    let (mut source, new) = (Machine::ahead_by(-3600), Machine::ahead_by(3600));
    let (record, backup) = (Record::new(&source.server, &["shop"]), source.server.path("backup"));
    source.server.stop();
    source.clock.set_ahead_by(120);
    source.clock.reboot();
    source.server.start();
    let moment = now();
    source.command(&["backup", "--to", text(&backup)]);
    source.clock.set_ahead_by(0);
    let lost = record.add(&source.server, "shop");
    new.command(&["recover", "--from", text(&backup)]);
    new.command(&["verify", "shop", "--at", &moment]);
    assert!(complaint(&new.server, &["verify", "shop", "--at", &lost.time]).contains("was lost"));
}

#[test]
fn a_drop_after_a_restart_drags_later_commits_along_only_if_the_clock_was_slightly_ahead() {
    for (ahead, is_dragged) in [(TWO_YEARS, false), (240, true)] {
        let mut machine = Machine::ahead_by(-3600);
        let record = Record::new(&machine.server, &["shop"]);
        machine.server.stop();
        machine.clock.set_ahead_by(ahead);
        machine.server.start();
        let dropped = in_seconds(240);
        machine.command(&["drop", "shop"]);
        machine.clock.set_ahead_by(0);
        machine.command(&["undrop", "shop"]);
        assert_eq!(record.add(&machine.server, "shop").time >= dropped, is_dragged);
    }
}

#[test]
fn an_old_cluster_whose_clock_is_behind_has_stopped_serving_a_database_once_it_is_recovered() {
    let old = Machine::ahead_by(-600);
    Record::new(&old.server, &["shop"]);
    old.command(&["gc", "shop"]);
    let db = old.server.open("shop");
    recover(&serve_on(&packs_of(&old.server)), &[ACCEPT]);
    assert!(db.execute_batch("INSERT INTO ledger VALUES (1, 1, 1)").is_err());
}

#[test]
fn a_backup_after_a_restart_with_a_clock_that_is_ahead_dates_no_later_commit_here_or_in_a_copy() {
    let mut machine = Machine::ahead_by(0);
    let (record, backup) = (Record::new(&machine.server, &["shop"]), machine.server.path("backup"));
    machine.server.stop();
    machine.clock.set_ahead_by(TWO_YEARS);
    machine.server.start();
    machine.command(&["backup", "--to", text(&backup)]);
    machine.clock.set_ahead_by(0);
    let lost = record.add(&machine.server, "shop");
    assert!(lost.time < in_seconds(2));

    let new = recovered(text(&backup));
    assert!(complaint(&new, &["verify", "shop", "--at", &lost.time]).contains("was lost"));
    assert!(record.add(&new, "shop").time < in_seconds(2));
}

#[test]
fn a_dropped_database_is_recovered_though_the_source_and_the_new_machine_are_both_ahead() {
    let (source, new) = (Machine::ahead_by(0), Machine::ahead_by(TWO_YEARS));
    let (record, backup) = (Record::new(&source.server, &["shop", "dropped"]), source.server.path("backup"));
    source.command(&["drop", "dropped"]);
    source.command(&["backup", "--to", text(&backup)]);
    source.clock.set_ahead_by(TWO_YEARS);
    record.add(&source.server, "shop");
    Record::new(&source.server, &["later"]);
    source.command(&["backup", "--to", text(&backup)]);
    new.command(&["recover", "--from", text(&backup)]);
    new.command(&["undrop", "dropped"]);
}

#[test]
fn a_container_whose_date_and_uptime_are_ahead_ends_no_window_in_a_backup() {
    const CONTAINER: [&str; 4] = ["--map-root-user", "--time", "--boottime=63072000", "--fork"];
    if !Command::new("unshare").args(CONTAINER).arg("true").status().is_ok_and(|it| it.success()) {
        return pagefold_tests::skip("there are no time namespaces");
    }
    let (real, wrong) = (Pagefold::serve(), Machine::ahead_by(TWO_YEARS));
    let backup = real.path("backup");
    let back_up = ["backup", "--to", text(&backup)];
    real.open("shop").run("CREATE TABLE t(x)");
    real.command(&["drop", "shop"]);
    real.command(&back_up);
    output(wrong.server.client("unshare").args(CONTAINER).arg(wrong.clock.program()).args(back_up));
    assert_eq!(names(&recovered(text(&backup)), &["--dropped"]), ["shop"]);
}

#[test]
fn a_recovery_before_the_date_of_an_earlier_one_uses_no_version_twice() {
    let (first, second) = (Pagefold::serve(), Machine::ahead_by(3600));
    let (record, backup) = (Record::new(&first, &["shop"]), first.path("backup"));
    first.command(&["backup", "--to", text(&backup)]);
    second.command(&["recover", "--from", text(&backup)]);
    second.clock.set_ahead_by(0);
    record.add(&second.server, "shop");
    second.command(&["backup", "--to", text(&backup)]);
    let lost = [(); 2].map(|()| record.add(&second.server, "shop"));

    let third = recovered(text(&backup));
    let new = record.add(&third, "shop");
    for lost in lost {
        assert!(new.version > lost.version);
        let version = lost.version.to_string();
        assert!(complaint(&third, &["verify", "shop", "--version", &version]).contains("was lost"));
    }
    let log = json(&third, &["log", "shop"]);
    third.command(&["verify", "shop", "--all", "--digest", log[0]["digest"].as_str().unwrap()]);
}

#[test]
fn a_drop_that_is_dated_ahead_is_not_taken_for_the_last_of_its_name() {
    let machine = Machine::ahead_by(TWO_YEARS);
    let pagefold = &machine.server;
    let create_and_drop = || {
        Record::new(pagefold, &["shop"]);
        let id = id_of(pagefold, "shop");
        pagefold.command(&["drop", "shop"]);
        id
    };
    create_and_drop();
    let second = create_and_drop();
    // While the server's date stays, the order is not in doubt.
    pagefold.command(&["undrop", "shop"]);
    assert_eq!(id_of(pagefold, "shop"), second);
    pagefold.command(&["drop", "shop"]);

    machine.clock.set_ahead_by(0);
    let last = create_and_drop();
    assert!(complaint(pagefold, &["drop", "shop", "--forever", "--yes"]).contains("--id"));
    assert_eq!(names(pagefold, &["--dropped"]).len(), 3);
    pagefold.command(&["undrop", "shop"]);
    assert_eq!(id_of(pagefold, "shop"), last);
    pagefold.command(&["drop", "shop"]);

    // Drops that a recovery has brought have only their dates.
    let new = serve_on(&packs_of(pagefold));
    recover(&new, &[ACCEPT]);
    assert!(complaint(&new, &["undrop", "shop"]).contains("--id"));
    assert_eq!(names(&new, &["--dropped"]).len(), 3);
    let dropped = admin(&new).list_dropped().unwrap().whole().unwrap();
    let last = dropped.iter().min_by_key(|it| it.at).unwrap().listing.id.to_string();
    new.command(&["undrop", "shop", "--id", &last]);
    assert_eq!(id_of(&new, "shop"), last);
}

#[test]
fn undrop_takes_the_last_drop_though_an_earlier_one_has_a_later_date_that_has_come() {
    let machine = Machine::ahead_by(0);
    let pagefold = &machine.server;
    for (table, ahead) in [("first", 0), ("second", -3600)] {
        machine.clock.set_ahead_by(ahead);
        pagefold.open("shop").run(&format!("CREATE TABLE {table}(x)"));
        pagefold.command(&["drop", "shop"]);
    }
    machine.clock.set_ahead_by(0);
    pagefold.command(&["undrop", "shop"]);
    pagefold.open("shop").run("SELECT * FROM second");
}

#[test]
fn recoveries_of_an_idle_database_before_the_date_of_its_backup_use_no_version_twice() {
    let mut first = Machine::ahead_by(-86_400);
    let (record, backup) = (Record::new(&first.server, &["shop"]), first.server.path("backup"));
    first.server.kill();
    first.clock.set_ahead_by(0);
    first.server.start();
    first.server.open("shop").run("SELECT * FROM sqlite_schema");
    first.command(&["backup", "--to", text(&backup)]);

    // Only the servers' date is behind. The leaps are random, and two are equal once in ten million times.
    let [one, other] = [(); 2].map(|()| {
        let machine = Machine::ahead_by(-3600);
        machine.server.command(&["recover", "--from", text(&backup)]);
        record.add(&machine.server, "shop").version
    });
    assert_ne!(one, other);
}
