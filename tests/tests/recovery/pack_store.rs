//! A new cluster on the pack store of an old one.

use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use pagefold_history::Checkpoint;
use pagefold_protocol::recovery::{Answer, Request, State};
use pagefold_tests::{Pagefold, Sql, binary, connect};

use crate::record::Record;
use crate::*;

#[test]
fn the_pack_store_alone_brings_back_names_settings_forks_and_history() {
    let mut old = Pagefold::serve();
    let record = Record::new(&old, &["shop", "eu/orders", "held"]);
    let until = in_seconds(3600);
    let (forked, folded) = record.under_load(&old.url.clone(), || {
        old.command(&["retention", "shop", "7d"]);
        old.command(&["set", "shop", "validation", "pages"]);
        old.command(&["set", "shop", "ids", "declared"]);
        old.command(&["hold", "held", "--until", &until]);
        let forked = record.of("shop").pop().unwrap();
        for fork in ["trial", "dropped", "gone"] {
            old.command(&["fork", "shop", fork, "--version", &forked.version.to_string()]);
        }
        old.command(&["drop", "dropped"]);
        old.command(&["drop", "gone", "--forever", "--yes"]);
        let folded = now();
        record.progress();
        for name in ["shop", "eu/orders", "held"] {
            old.command(&["gc", name]);
        }
        record.progress();
        lose_commit_store(&mut old);
        (forked, folded)
    });

    let new = serve_on(&packs_of(&old));
    let before = packs_in(&packs_of(&old));
    assert!(connect(&new.uri("shop")).is_err(), "an application made an empty database in its place");
    let times = recover(&new, &[ACCEPT, "--from", text(&packs_of(&old))]);
    assert_eq!(packs_in(&packs_of(&old)), before, "packs were copied");
    assert_eq!(names(&new, &[]), ["eu/orders", "held", "shop", "trial"]);
    assert_eq!(names(&new, &["--dropped"]), ["dropped"]);
    for name in ["shop", "eu/orders", "held"] {
        assert!(times[name] >= folded);
        record.check(&new, name, "", &times[name]);
    }
    let info = json(&new, &["info", "shop"]);
    assert_eq!([&info["retention"], &info["validation"], &info["ids"]], ["7d", "pages", "declared"]);
    assert!(complaint(&new, &["drop", "held"]).contains(&format!("held until {until}")));
    new.command(&["undrop", "dropped"]);
    for fork in ["trial", "dropped"] {
        assert_eq!(new.open(fork).number("SELECT max(number) FROM ledger"), forked.number);
    }
    let log = json(&new, &["log", "shop", "--limit", "5"]);
    assert_eq!(log.as_array().unwrap().len(), 5, "the log ends at the gap");
    assert!(recover(&new, &[]).is_empty());
}

#[test]
fn an_idle_database_is_recovered_up_to_well_after_its_last_commit() {
    let mut old = Pagefold::serve();
    let record = Record::new(&old, &["shop"]);
    let last = record.add(&old, "shop");
    old.command(&["gc", "shop"]);
    let (later, watermarks) = (now(), packs_of(&old).join("watermarks"));
    sleep(Duration::from_secs(6));
    let before = files(&watermarks);
    eventually("the watermark rose", || {
        files(&watermarks)
            .iter()
            .any(|it| !before.contains(it) && it.extension().is_none() && !text(it).contains('#'))
    });
    old.kill();

    let new = serve_on(&packs_of(&old));
    assert!(recover(&new, &[])["shop"] > later);
    let past = connect(&format!("{}&at={later}", new.uri("shop"))).unwrap();
    assert_eq!(past.number("SELECT max(number) FROM ledger"), last.number);
}

#[test]
fn a_connection_that_saw_a_lost_version_gets_an_error_and_a_new_one_gets_the_recovered_database() {
    let mut pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(x, y); INSERT INTO t VALUES (1, zeroblob(100000))");
    pagefold.command(&["gc", "shop"]);
    db.run("UPDATE t SET x = 2, y = randomblob(100000)");
    let lost = db.version();
    let snapshot = connect(&format!("{}&version={lost}", pagefold.uri("shop"))).unwrap();
    lose_commit_store(&mut pagefold);
    recover(&pagefold, &[]);

    let fresh = pagefold.open("shop");
    assert_eq!(fresh.number("SELECT x FROM t WHERE y = zeroblob(100000)"), 1);
    (0..3).for_each(|_| fresh.run("UPDATE t SET x = x + 10"));
    for statement in ["SELECT * FROM t", "UPDATE t SET x = 3"] {
        assert!(db.execute_batch(statement).is_err());
        assert!(db.text("PRAGMA pagefold_error").contains("has been recovered"));
    }
    // What it has cached of its own version is still right.
    let seen =
        snapshot.query_row("SELECT x FROM t WHERE y != zeroblob(100000)", [], |row| row.get::<_, i64>(0));
    assert!(!matches!(seen, Ok(1 | 3..) | Err(rusqlite::Error::QueryReturnedNoRows)), "{seen:?}");
}

#[test]
fn an_old_cluster_that_is_alive_is_fenced_and_neither_deletes_what_the_other_needs() {
    let old = Pagefold::serve();
    let record = Record::new(&old, &["shop"]);
    old.command(&["retention", "shop", "1s"]);
    let new = serve_on(&packs_of(&old));
    let (through, at_recovery) = record.under_load(&old.url, || {
        old.command(&["gc", "shop"]);
        old.command(&["fork", "shop", "trial"]);
        record.progress();
        let through = recover(&new, &[ACCEPT]).remove("shop").unwrap();
        let at_recovery = packs_in(&packs_of(&old).join(id_of(&old, "shop")));
        let export = || old.client(binary()).args(["export", "shop", &now()]).output().unwrap().stderr;
        eventually("the old cluster noticed", || {
            String::from_utf8_lossy(&export()).contains("recovered elsewhere")
        });
        (through, at_recovery)
    });
    assert!(connect(&old.uri("shop")).and_then(|db| db.execute_batch("SELECT * FROM ledger")).is_err());
    complaint(&old, &["status"]);
    assert!(complaint(&old, &["gc", "shop"]).contains("recovered elsewhere"));
    old.command(&["drop", "trial", "--forever", "--yes"]);

    // The new one rewrites all that it was given, and the old one's last commits can still be had.
    let (last, kept) =
        (record.of("shop").pop().unwrap(), new.open("shop").number("SELECT max(number) FROM ledger"));
    assert_eq!(record.of("shop").iter().rfind(|commit| commit.time <= through).unwrap().number, kept);
    for name in ["shop", "trial"] {
        new.open(name).run("UPDATE ledger SET filling = randomblob(300)");
    }
    sleep(Duration::from_secs(2));
    for name in ["shop", "trial"] {
        new.command(&["gc", name]);
        new.command(&["verify", name]);
    }
    assert!(at_recovery.iter().all(|pack| pack.exists()));
    old.command(&["verify", "shop", "--version", &last.version.to_string()]);
    old.command(&["export", "shop", "file", "--version", &last.version.to_string()]);

    recover(&new, &["--release"]);
    assert!(!at_recovery.iter().any(|pack| pack.exists()), "the old cluster's packs are never freed");
    new.command(&["verify", "shop"]);
    new.command(&["verify", "trial"]);
}

#[test]
fn a_recovery_that_is_killed_is_completed_by_the_next_and_can_itself_be_recovered_from() {
    let mut old = Pagefold::serve();
    let all: Vec<_> = (0..40).map(|number| format!("shop{number:02}")).collect();
    for (number, name) in all.iter().enumerate() {
        match number % 4 {
            0 => old.open(name).run("CREATE TABLE t AS SELECT randomblob(50000) AS x"),
            _ => _ = old.command(&["fork", &all[number - 1], name]),
        }
    }
    old.stop();
    let size = |folder: &std::path::Path| {
        packs_in(folder).iter().map(|it| it.metadata().unwrap().len()).sum::<u64>()
    };

    // Once with the packs in place, and once into another pack store.
    let source = packs_of(&old);
    for mut new in [serve_on(&source), Pagefold::serve()] {
        let start = || {
            let mut command = new.client(binary());
            command.args(["recover", "--from", text(&source)]).stdout(Stdio::null()).spawn().unwrap()
        };
        for millis in (0..200).step_by(8) {
            let mut child = start();
            sleep(Duration::from_millis(millis));
            child.kill().unwrap();
            child.wait().unwrap();
        }
        // In place it first waits for the old cluster, so these kills are timed by what it has done.
        let admin = admin(&new);
        let count = |wanted| match admin.recovery_step(Request::Inventory { after: None }).unwrap() {
            Answer::Databases(listed, _) => listed.iter().filter(|(_, state)| *state == wanted).count(),
            other => panic!("{other:?}"),
        };
        for state in [State::Recovering, State::Live, State::Live] {
            let (before, give_up) = (count(state), Instant::now() + Duration::from_secs(180));
            let mut child = start();
            while count(state) <= before && child.try_wait().unwrap().is_none() && Instant::now() < give_up {
                sleep(Duration::from_millis(1));
            }
            child.kill().unwrap();
            child.wait().unwrap();
        }
        recover(&new, &["--from", text(&source)]);
        assert_eq!(names(&new, &[]), all);
        for name in &all {
            assert_eq!(new.open(name).number("SELECT length(x) FROM t"), 50000);
            new.command(&["verify", name]);
        }
        assert!(size(&packs_of(&new)) < 2 * 10 * 50000, "forks no longer share their packs");
        new.kill();
    }
}

#[test]
fn commits_that_a_crashed_owner_left_reach_the_pack_store_though_nobody_asks_for_them() {
    let mut pagefold = Pagefold::serve();
    for number in 0..600 {
        pagefold.open(&format!("shop{number}")).run("CREATE TABLE t(x)");
    }
    pagefold.kill();
    pagefold.start();
    // The orphan scan alone takes 32 at a time, at random.
    eventually("each had a pack", || packs_in(&packs_of(&pagefold)).len() == 600);
}

#[test]
fn digests_and_the_log_of_actions_go_on_through_a_recovery() {
    let (source, new) = (Pagefold::serve(), Pagefold::serve());
    let record = Record::new(&source, &["shop"]);
    record.add(&source, "shop");
    let digest =
        |pagefold: &Pagefold| json(pagefold, &["log", "shop"])[0]["digest"].as_str().unwrap().to_owned();
    source.command(&["retention", "shop", "9d"]);
    let before = digest(&source);
    source.command(&["backup", "--to", "backup"]);

    recover(&new, &["--from", text(&source.path("backup"))]);
    record.add(&new, "shop");
    new.command(&["verify", "shop", "--digest", &before]);
    assert!(new.command(&["verify", "shop", "--digest", &digest(&new)]).contains("digests of versions 1 to"));
    let actions = new.command(&["log", "--cluster"]);
    assert!(actions.contains("9d") && actions.contains("recover"), "{actions}");
}

#[test]
fn a_recovery_reports_no_loss_in_a_sound_cluster_where_databases_are_being_created() {
    let pagefold = Pagefold::serve();
    std::thread::scope(|scope| {
        let creator =
            scope.spawn(|| (0..300).for_each(|number| drop(pagefold.open(&format!("shop{number}")))));
        while !creator.is_finished() {
            assert!(recover(&pagefold, &[]).is_empty());
        }
    });
}

#[test]
fn a_long_blame_goes_on_across_the_lost_versions() {
    const COMMITS: usize = 5000;
    let mut pagefold = Pagefold::serve();
    let count = |pagefold: &Pagefold| pagefold.open("shop").run(&"UPDATE t SET n = n + 1;".repeat(COMMITS));
    pagefold.open("shop").run("CREATE TABLE t(n); INSERT INTO t VALUES (0)");
    count(&pagefold);
    pagefold.command(&["gc", "shop"]);
    lose_commit_store(&mut pagefold);
    recover(&pagefold, &[]);
    count(&pagefold);
    let blame = json(&pagefold, &["blame", "shop", "t", "1"]);
    let values = blame.as_array().unwrap().iter().map(|change| change["row"]["n"].as_u64().unwrap() as usize);
    assert!(values.eq((0..=2 * COMMITS).rev()));
}

#[test]
fn an_old_cluster_that_is_alive_has_stopped_serving_a_database_once_it_is_recovered() {
    let old = Pagefold::serve();
    Record::new(&old, &["shop"]);
    old.command(&["gc", "shop"]);
    recover(&serve_on(&packs_of(&old)), &[ACCEPT]);
    assert!(try_shell(&old, "shop", "INSERT INTO ledger VALUES (1, 1, 1)").is_err());
}

#[test]
fn so_it_has_when_the_recovery_was_killed_before_it_had_waited_and_is_run_again() {
    let old = Pagefold::serve();
    Record::new(&old, &["shop"]);
    let bytes = admin(&old).borrow_checkpoint("shop").unwrap();
    let Checkpoint { id: lost, label, .. } = Checkpoint::decode(&bytes).unwrap();
    let new = serve_on(&packs_of(&old));
    let step = |request| admin(&new).recovery_step(request).unwrap();
    step(Request::Fence(lost));
    step(Request::Announce);
    let reserve = Request::Reserve { name: label.name.parse().unwrap(), created: label.created, lost };
    let Answer::Reserved(database) = step(reserve) else { panic!("no id was reserved") };
    step(Request::Adopt { database, checkpoint: bytes.into(), copied_to: None });
    assert!(recover(&new, &[]).contains_key("shop"));
    assert!(try_shell(&old, "shop", "INSERT INTO ledger VALUES (1, 1, 1)").is_err());
}

#[test]
fn the_time_of_a_commit_that_the_old_cluster_took_during_a_recovery_is_refused_as_lost() {
    let old = Pagefold::serve();
    let record = Record::new(&old, &["shop"]);
    let new = serve_on(&packs_of(&old));
    let through = record.under_load(&old.url, || {
        old.command(&["gc", "shop"]);
        record.progress();
        recover(&new, &[ACCEPT]).remove("shop").unwrap()
    });
    record.check(&new, "shop", "", &through);
}
