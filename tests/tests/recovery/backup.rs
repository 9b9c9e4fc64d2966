//! Backups.

use std::process::{Child, Stdio};
use std::thread::{self, sleep};
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, binary, connect, repository};

use crate::record::Record;
use crate::*;

const BACKUP: [&str; 3] = ["backup", "--to", "backup"];

/// A backup that runs again and again, until it is dropped and thereby killed.
struct Running(Child);

impl Running {
    fn start(pagefold: &Pagefold) -> Self {
        let mut command = pagefold.client(binary());
        Self(command.args(BACKUP).args(["--every", "5ms"]).stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A new server, with all that is in another's backup.
fn restored(source: &Pagefold) -> (Pagefold, std::collections::BTreeMap<String, String>) {
    let new = Pagefold::serve();
    let times = recover(&new, &["--from", text(&source.path("backup"))]);
    (new, times)
}

#[test]
fn one_that_succeeds_has_every_earlier_commit_under_traffic_and_collection() {
    let mut source = Pagefold::serve();
    let record = Record::new(&source, &["shop", "brief"]);
    source.command(&["retention", "brief", "1s"]);
    let began = record.under_load(&source.url.clone(), || {
        let began = thread::scope(|scope| {
            let collector = scope.spawn(|| source.command(&["gc", "brief"]));
            let _rival = Running::start(&source);
            loop {
                let began = now();
                source.command(&BACKUP);
                if collector.is_finished() {
                    break began;
                }
            }
        });
        record.progress();
        lose_commit_store(&mut source);
        began
    });
    let (new, times) = restored(&source);
    assert!(times.values().all(|time| *time >= began));
    record.check(&new, "shop", "", &times["shop"]);
    let last = record.of("brief").into_iter().rfind(|commit| commit.time <= times["brief"]).unwrap();
    assert_eq!(new.open("brief").number("SELECT max(number) FROM ledger"), last.number);
    new.command(&["verify", "brief"]);
}

#[test]
fn whenever_it_is_killed_the_backup_can_be_recovered() {
    let source = Pagefold::serve();
    let record = Record::new(&source, &["shop", "brief"]);
    source.command(&["retention", "brief", "1s"]);
    let began = now();
    source.command(&BACKUP);
    record.under_load(&source.url, || {
        for millis in (0..120).step_by(10) {
            let backup = Running::start(&source);
            sleep(Duration::from_millis(millis));
            drop(backup);
            let (new, times) = restored(&source);
            for name in ["shop", "brief"] {
                assert!(times[name] >= began);
                new.command(&["verify", name]);
                let rows = new.open(name).number("SELECT count(*) FROM ledger");
                record.progress();
                let earlier = record.of(name).iter().filter(|commit| commit.time <= times[name]).count();
                assert_eq!(rows, earlier as i64);
            }
            // A run that was killed while deleting would keep the next waiting for 20 s.
            std::fs::remove_dir_all(source.path("backup/backup/locks")).ok();
        }
    });
}

#[test]
fn it_copies_only_what_is_new_and_the_cluster_knows_its_age() {
    let source = Pagefold::serve_with(&["--metrics=+1"]);
    let db = source.open("shop");
    db.run("CREATE TABLE t AS SELECT randomblob(20000000) AS x");
    source.command(&["fork", "shop", "trial"]);
    assert!(!source.monitor("/metrics").contains("backup_age"));
    let report = source.command(&BACKUP);
    assert!(report.contains("of which 20."), "{report}");
    db.run("INSERT INTO t VALUES (1)");
    let report = source.command(&BACKUP);
    assert!(!report.contains("MB"), "{report}");
    assert!(source.command(&BACKUP).contains(" 0 B was new"));
    assert!(source.monitor("/metrics").contains("\npagefold_backup_age_seconds "));
    assert!(source.command(&["status"]).contains(" s old, in backup"));
    assert!(complaint(&source, &["backup", "--to", text(&packs_of(&source))]).contains("a place of its own"));
    let (new, _) = restored(&source);
    assert_eq!(new.open("trial").number("SELECT length(x) FROM t"), 20_000_000);
}

#[test]
fn an_idle_database_has_nothing_stored_for_it_and_is_recovered_up_to_the_last_run() {
    let source = Pagefold::serve();
    (0..20).for_each(|number| source.open(&format!("shop{number}")).run("CREATE TABLE t AS SELECT 1 AS x"));
    source.command(&BACKUP);
    let objects = || {
        let mut objects = [source.path("backup"), packs_of(&source)].map(|folder| files(&folder)).concat();
        objects.retain(|file| text(file).ends_with(".pack") || text(file).contains("/checkpoints/"));
        std::collections::BTreeSet::from_iter(objects)
    };
    let (before, meanwhile) = (objects(), now());
    source.command(&BACKUP);
    // Each database's checkpoint is stored again once a week, in two copies.
    assert!(before.len() >= 100 && objects().difference(&before).count() <= 2);
    restored(&source).0.command(&["verify", "shop7", "--at", &meanwhile]);
}

#[test]
fn neither_a_drop_nor_a_shortened_window_reaches_it() {
    let source = Pagefold::serve();
    let record = Record::new(&source, &["shortened", "deleted"]);
    record.under_load(&source.url, || record.progress());
    source.command(&BACKUP);

    source.command(&["drop", "deleted", "--forever", "--yes"]);
    source.command(&["retention", "shortened", "1s"]);
    let unseen = record.add(&source, "shortened");
    // Without garbage after it, it is not worth collecting once what came before it has been.
    source.open("shortened").run("CREATE TABLE garbage AS SELECT randomblob(200000); DROP TABLE garbage");
    let last = record.add(&source, "shortened");
    sleep(Duration::from_secs(2));
    source.command(&["gc", "shortened"]);
    assert!(
        complaint(&source, &["verify", "shortened", "--at", &record.of("shortened")[0].time])
            .contains("expired")
    );
    source.command(&BACKUP);
    source.command(&BACKUP);

    let (new, times) = restored(&source);
    assert_eq!(json(&new, &["info", "shortened"])["retention"], "30d");
    for commit in record.of("shortened") {
        let past = connect(&format!("{}&at={}", new.uri("shortened"), commit.time));
        // The source collected this one before any backup could see it.
        let expected = (commit.version != unseen.version).then_some(commit.number);
        assert_eq!(past.ok().map(|past| past.number("SELECT max(number) FROM ledger")), expected);
    }
    assert!(times["shortened"] > last.time);
    let digest = json(&new, &["log", "shortened"])[0]["digest"].as_str().unwrap().to_owned();
    assert!(complaint(&new, &["verify", "shortened", "--digest", &digest, "--all"]).contains("were lost"));
    assert_eq!(names(&new, &["--dropped"]), ["deleted"]);
    new.command(&["undrop", "deleted"]);
    record.check(&new, "deleted", "", &times["deleted"]);

    // The cluster that dropped it can have it back as well.
    assert!(recover(&source, &["--from", "backup"]).keys().eq(["deleted"]));
    source.command(&["undrop", "deleted"]);
    source.command(&["verify", "deleted"]);
}

#[test]
fn nobody_is_blamed_for_what_changed_in_a_lost_interval() {
    // A database, what else happens in the interval, and the first commit after it.
    let cases = [
        ("near", "", "UPDATE t SET v = 6 WHERE id = 2"),
        ("far", "", "INSERT INTO garbage VALUES (1)"),
        ("altered", "CREATE TABLE brief(v); DROP TABLE brief", "UPDATE t SET v = 6 WHERE id = 2"),
    ];
    let source = Pagefold::serve();
    for (name, ..) in cases {
        let db = source.open(name);
        db.run("CREATE TABLE garbage(v)");
        db.run("PRAGMA pagefold_note = 'first'; CREATE TABLE t(id INTEGER PRIMARY KEY, v); INSERT INTO t VALUES (1, 5), (2, 5)");
    }
    source.command(&BACKUP);
    for (name, lost, innocent) in cases {
        let db = source.open(name);
        source.command(&["retention", name, "1s"]);
        db.run(&format!("UPDATE t SET v = 1 WHERE id = 1; {lost}"));
        db.run("INSERT INTO garbage VALUES (randomblob(200000)); DELETE FROM garbage");
        db.run(&format!("PRAGMA pagefold_note = 'innocent'; {innocent}"));
    }
    let collect = |name| {
        let last = source.open(name).version();
        eventually("the source collected", || {
            source.command(&["gc", name]);
            json(&source, &["info", name])["oldest_version"] == last
        });
    };
    thread::scope(|scope| cases.map(|(name, ..)| drop(scope.spawn(move || collect(name)))));
    source.command(&BACKUP);
    let (new, _) = restored(&source);
    for (name, ..) in cases {
        let changes = json(&new, &["blame", name, "t", "1"]);
        assert!(changes[0]["note"].is_null() && changes[0]["earlier_commits_lost"] == true, "{changes}");
        assert_eq!(changes[1]["note"], "first");
    }
}

#[test]
fn once_the_old_window_has_passed_it_lets_go_too() {
    let source = Pagefold::serve();
    source.open("shop").run("CREATE TABLE t(x)");
    source.command(&["retention", "shop", "2s"]);
    source.command(&BACKUP);
    source.command(&["drop", "shop", "--forever", "--yes"]);
    eventually("the backup was empty", || {
        source.command(&BACKUP);
        packs_in(&source.path("backup")).is_empty()
    });
    assert!(restored(&source).1.is_empty());
}

#[test]
fn a_name_that_has_been_taken_meanwhile_is_not_overwritten() {
    let (source, new) = (Pagefold::serve(), Pagefold::serve());
    source.open("shop").run("CREATE TABLE t AS SELECT 'old' AS x");
    source.command(&BACKUP);
    new.open("shop").run("CREATE TABLE t AS SELECT 'new' AS x");
    let Recovery { times, complaint } = try_to_recover(&new, &["--from", text(&source.path("backup"))]);
    let spare = times.keys().next().unwrap();
    assert!(complaint.unwrap().contains(&format!("shop is recovered as {spare}")));
    assert_eq!([spare, "shop"].map(|name| new.open(name).text("SELECT x FROM t")), ["old", "new"]);
}

#[test]
fn a_recovery_from_one_that_was_never_completed_says_what_is_missing() {
    let source = Pagefold::serve();
    for name in ["copied", "damaged"] {
        source.open(name).run("CREATE TABLE t(x)");
        source.command(&["gc", name]);
    }
    flip(&packs_in(&packs_of(&source).join(id_of(&source, "damaged")))[0]);
    complaint(&source, &BACKUP);
    let Recovery { times, complaint } =
        try_to_recover(&Pagefold::serve(), &["--from", text(&source.path("backup"))]);
    let complaint = complaint.expect("it looked whole");
    assert!(complaint.contains("damaged is not recovered") && complaint.contains("no record"), "{complaint}");
    assert!(times.keys().eq(["copied"]));
}

#[test]
fn damage_in_it_is_mended_at_once_by_verify_and_in_time_by_any_run() {
    let source = Pagefold::serve();
    source.open("large").run("CREATE TABLE t AS SELECT randomblob(20000000) AS x");
    source.command(&["retention", "large", "9d"]);
    source.command(&BACKUP);
    let spoiled =
        [packs_in(&source.path("backup")).remove(0), files(&source.path("backup/actions")).remove(0)];
    let read = || spoiled.each_ref().map(|file| fs::read(file).unwrap());
    let sound = read();
    spoiled.iter().for_each(|file| flip(file));
    let (is_done, printed) = attempt(&source, &[&BACKUP[..], &["--verify"]].concat());
    assert!(is_done && read() == sound && printed.contains("0.pack fails its checksum"), "{printed}");

    let other = tempfile::tempdir().unwrap();
    let small = Pagefold::serve();
    small.open("shop").run("CREATE TABLE t(x)");
    small.command(&["retention", "shop", "9d"]);
    small.command(&["backup", "--to", text(other.path())]);
    flip(&packs_in(other.path())[0]);
    flip(&files(&other.path().join("actions"))[0]);
    assert!(attempt(&small, &["backup", "--to", text(other.path())]).1.contains("copied again"));
    recover(&Pagefold::serve(), &["--from", text(other.path())]);
}

#[test]
fn a_drop_whose_time_is_up_does_not_keep_the_backups_copy_out() {
    let source = Pagefold::serve();
    let record = Record::new(&source, &["shop"]);
    record.add(&source, "shop");
    source.command(&BACKUP);
    source.command(&["retention", "shop", "1s"]);
    source.command(&["drop", "shop"]);
    eventually("its time was up", || names(&source, &["--dropped"]).is_empty());
    let times = recover(&source, &["--from", "backup"]);
    source.command(&["undrop", "shop"]);
    record.check(&source, "shop", "", &times["shop"]);
}

#[test]
fn one_that_version_3_made_is_recovered_and_added_to() {
    recover_and_add_to("backup-of-version-3");
}

#[test]
fn one_that_version_4_made_is_recovered_and_added_to() {
    recover_and_add_to("backup-of-version-4");
}

#[test]
fn one_that_version_5_made_is_recovered_and_added_to() {
    recover_and_add_to("backup-of-version-5");
}

#[test]
fn one_that_version_6_made_is_recovered_and_added_to() {
    recover_and_add_to("backup-of-version-6");
}

#[test]
fn one_that_version_7_made_is_recovered_and_added_to() {
    recover_and_add_to("backup-of-version-7");
}

/// No server of this release serves their commands, but with an old server those could still write to the place.
#[test]
fn it_has_the_fences_at_which_versions_3_and_4_refuse_to_back_up() {
    let source = Pagefold::serve();
    source.command(&BACKUP);
    for fence in ["0000000000000000", "+000000000000001"] {
        assert!(source.path(&format!("backup/checkpoints/{fence}/fence")).is_file(), "{fence}");
    }
}

/// Each has `shop` with two rows and its fork `trial`, and then both again after a recovery and one more row.
fn recover_and_add_to(backup: &str) {
    let new = Pagefold::serve();
    let old = repository().join("tests/tests/recovery").join(backup);
    output(Command::new("cp").arg("-r").arg(old).arg(new.path("backup")));
    assert!(recover(&new, &["--from", "backup"]).keys().eq(["shop", "trial"]));
    new.open("shop").run("INSERT INTO t(text) VALUES ('new')");
    let (is_done, printed) = attempt(&new, &[&BACKUP[..], &["--verify"]].concat());
    assert!(is_done && printed.lines().count() == 1, "{printed}");
    let (newer, _) = restored(&new);
    assert!(newer.command(&["info", "shop"]).contains("exact"), "an old database took the new default");
    let rows = |uri: String| connect(&uri).unwrap().number("SELECT count(*) FROM t");
    assert_eq!(
        [newer.uri("shop"), newer.uri("trial"), newer.uri("shop") + "&version=2"].map(rows),
        [4, 2, 1]
    );
}

#[test]
fn locks_that_were_left_while_the_date_was_ahead_run_out() {
    let source = Pagefold::serve();
    source.command(&BACKUP);
    let lock = source.path("backup/backup/locks/copying-0");
    fs::create_dir_all(lock.parent().unwrap()).unwrap();
    let next_year = std::time::SystemTime::now() + Duration::from_secs(365 * 86_400);
    fs::File::create(&lock).unwrap().set_modified(next_year).unwrap();
    source.command(&BACKUP);
    assert!(lock.metadata().unwrap().modified().unwrap() <= std::time::SystemTime::now());
}

#[test]
fn a_clusters_own_pack_store_is_refused_though_it_was_once_a_backup() {
    let folder = tempfile::tempdir().unwrap();
    let back_up = ["backup", "--to", text(folder.path())];
    Pagefold::serve().command(&back_up);
    assert!(complaint(&serve_on(folder.path()), &back_up).contains("a place of its own"));
}
