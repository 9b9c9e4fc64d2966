//! Drops that can be undone, and holds.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::Duration;

use pagefold_protocol::Request;
use pagefold_protocol::frame::Decoder;
use pagefold_tests::{Pagefold, Release, Sql, binary, connect};

use crate::record::Record;
use crate::*;

#[test]
fn a_drop_under_load_frees_the_name_and_is_undone_with_every_commit() {
    let mut pagefold = Pagefold::serve();
    let record = Record::new(&pagefold, &["shop"]);
    record.under_load(&pagefold.url, || pagefold.command(&["drop", "shop"]));
    assert!(names(&pagefold, &[]).is_empty());
    pagefold.open("shop").run("CREATE TABLE other(x)");
    pagefold.kill();
    pagefold.start();

    assert_eq!(names(&pagefold, &["--dropped"]), ["shop"]);
    assert!(complaint(&pagefold, &["undrop", "shop"]).contains("--replace"));
    pagefold.command(&["undrop", "shop", "--replace"]);
    record.check(&pagefold, "shop", "", &now());
    let advice = complaint(&pagefold, &["undrop", "shop", "--replace"]);
    pagefold.command(&["undrop", "shop", "--replace", "--id", advice.split_whitespace().last().unwrap()]);
    pagefold.open("shop").run("SELECT * FROM other");

    // The pack store knows which of the two is dropped.
    pagefold.kill();
    let new = serve_on(&packs_of(&pagefold));
    recover(&new, &[]);
    new.open("shop").run("SELECT * FROM other");
    assert_eq!(names(&new, &["--dropped"]), ["shop"]);
}

#[test]
fn drops_and_undrops_that_race_never_lose_the_database_or_its_name() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(x)");
    thread::scope(|scope| {
        for verb in ["drop", "undrop", "info", "drop", "undrop"] {
            let pagefold = &pagefold;
            scope.spawn(move || {
                (0..25).for_each(|_| _ = pagefold.client(binary()).args([verb, "shop"]).output())
            });
        }
    });
    if names(&pagefold, &["--dropped"]) == ["shop"] {
        pagefold.command(&["undrop", "shop"]);
    }
    assert_eq!((names(&pagefold, &[]), names(&pagefold, &["--dropped"])), (vec!["shop".into()], vec![]));
    pagefold.open("shop").run("SELECT * FROM t");
}

#[test]
fn an_undrop_that_is_read_late_does_not_undo_a_later_drop() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(x)");
    pagefold.command(&["drop", "shop"]);
    let admin = admin(&pagefold);
    let first = admin.list_dropped().unwrap().found.remove(0);
    admin.undrop(&first).unwrap();
    admin.undrop(&first).expect("it is safe to repeat");
    pagefold.command(&["drop", "shop"]);

    // The same request, as a server reads it that was paused until now.
    assert!(admin.undrop(&first).unwrap_err().to_string().contains("dropped again"));
    assert!(names(&pagefold, &[]).is_empty());
    pagefold.command(&["undrop", "shop"]);
    pagefold.open("shop").run("SELECT * FROM t");
}

/// Passes on a connection's requests, and calls `before` ahead of each.
fn relay(near: TcpStream, pagefold: &Pagefold, before: impl Fn()) {
    let far = TcpStream::connect(pagefold.url.rsplit('/').next().unwrap()).unwrap();
    [&near, &far].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
    thread::scope(|scope| {
        scope.spawn(|| io::copy(&mut &far, &mut &near));
        let (mut decoder, mut bytes) = (Decoder::default(), [0; 4096]);
        while let Ok(count @ 1..) = (&near).read(&mut bytes) {
            decoder.extend(&bytes[..count]);
            while decoder.frame::<Request>().unwrap().is_some() {
                before();
            }
            _ = (&far).write_all(&bytes[..count]);
        }
        _ = far.shutdown(Shutdown::Both);
    });
}

/// Runs `recover --verify`, and `meanwhile` ahead of its request with this number. Also says whether it made that many.
fn repair_with(
    pagefold: &Pagefold,
    moment: usize,
    meanwhile: impl Fn() + Sync,
) -> (std::process::Output, bool) {
    let (listener, requests) = (TcpListener::bind("127.0.0.1:0").unwrap(), AtomicUsize::new(0));
    listener.set_nonblocking(true).unwrap();
    let act_if_due = || {
        if requests.fetch_add(1, Relaxed) + 1 == moment {
            meanwhile();
        }
    };
    let mut repair = pagefold.client(binary());
    repair.env("PAGEFOLD_URL", format!("pagefold://{}", listener.local_addr().unwrap()));
    let result = thread::scope(|scope| {
        let repair = scope.spawn(|| repair.args(["recover", "--verify"]).output().unwrap());
        while !repair.is_finished() {
            match listener.accept() {
                Ok((near, _)) => _ = scope.spawn(|| relay(near, pagefold, act_if_due)),
                Err(_) => sleep(Duration::from_millis(5)),
            }
        }
        repair.join().unwrap()
    });
    (result, requests.into_inner() >= moment)
}

#[test]
fn a_repair_does_not_fail_for_a_database_that_is_dropped_for_good_meanwhile() {
    for moment in 1.. {
        let pagefold = Pagefold::serve();
        pagefold.open("shop").run("CREATE TABLE t(x)");
        pagefold.command(&["gc", "shop"]);
        let (result, has_acted) =
            repair_with(&pagefold, moment, || _ = pagefold.command(&["drop", "shop", "--forever", "--yes"]));
        assert!(result.status.success(), "at request {moment}: {result:?}");
        if !has_acted {
            break;
        }
        assert!(names(&pagefold, &[]).is_empty(), "at request {moment}");
    }
}

#[test]
fn a_repair_finds_the_damage_that_a_fork_takes_over_meanwhile() {
    for moment in 1.. {
        let pagefold = Pagefold::serve();
        pagefold.open("shop").run("CREATE TABLE t AS SELECT randomblob(300000)");
        pagefold.command(&["gc", "shop"]);
        flip(&packs_in(&packs_of(&pagefold))[0]);
        let (result, has_acted) = repair_with(&pagefold, moment, || {
            pagefold.command(&["fork", "shop", "trial"]);
            pagefold.command(&["drop", "shop", "--forever", "--yes"]);
        });
        assert!(
            String::from_utf8_lossy(&result.stderr).contains("not repaired"),
            "at request {moment}: {result:?}"
        );
        if !has_acted {
            break;
        }
    }
}

#[test]
fn forever_fails_if_it_leaves_a_database_of_that_name_and_says_which() {
    let pagefold = Pagefold::serve();
    pagefold.open("leaver").run("CREATE TABLE guests(email)");
    let real = id_of(&pagefold, "leaver");
    pagefold.command(&["drop", "leaver"]);
    // A late request makes an empty one.
    shell(&pagefold, "leaver", "SELECT * FROM guests");
    assert!(complaint(&pagefold, &["drop", "leaver", "--forever", "--yes"]).contains(&real));
    assert!(names(&pagefold, &[]).is_empty());
    assert!(pagefold.command(&["drop", "leaver", "--forever", "--yes", "--id", &real]).contains("for good"));
    complaint(&pagefold, &["undrop", "leaver"]);
}

/// Whether any pack has been stored under this id.
fn has_packs(pagefold: &Pagefold, id: &str) -> bool {
    pagefold.packs().iter().any(|pack| pack.to_string_lossy().contains(id))
}

#[test]
fn forever_says_that_a_live_database_of_that_name_is_left() {
    let pagefold = Pagefold::serve();
    pagefold.open("leaver").run("CREATE TABLE guests(email)");
    let first = id_of(&pagefold, "leaver");
    pagefold.command(&["drop", "leaver"]);
    pagefold.open("leaver").run("CREATE TABLE guests(email)");
    let said = pagefold.command(&["drop", "leaver", "--forever", "--yes", "--id", &first]);
    assert!(said.contains("Another database has the name"), "{said}");
    assert!(!pagefold.command(&["drop", "leaver", "--forever", "--yes"]).contains("Another"));
}

#[test]
fn forever_leaves_no_drop_of_that_name_whose_time_is_up() {
    let pagefold = Pagefold::serve();
    pagefold.open("leaver").run("CREATE TABLE guests(email)");
    let first = id_of(&pagefold, "leaver");
    pagefold.command(&["retention", "leaver", "1s"]);
    pagefold.command(&["drop", "leaver"]);
    pagefold.open("leaver").run("CREATE TABLE guests(email)");
    eventually("its time was up", || names(&pagefold, &["--dropped"]).is_empty());
    pagefold.command(&["drop", "leaver", "--forever", "--yes"]);
    assert!(!has_packs(&pagefold, &first));
}

#[test]
fn forever_says_that_packs_from_before_a_recovery_are_left_and_how_to_delete_them() {
    let mut pagefold = Pagefold::serve();
    let names = ["lost", "recovered"];
    let ids = names.map(|name| {
        pagefold.open(name).run("CREATE TABLE guests(email)");
        pagefold.command(&["gc", name]);
        id_of(&pagefold, name)
    });
    lose_commit_store(&mut pagefold);
    // This has the catalog take the pack store's names.
    assert!(complaint(&pagefold, &["create", "new"]).contains("pagefold recover"));
    for (name, id) in names.into_iter().zip(&ids) {
        let said = pagefold.command(&["drop", name, "--forever", "--yes"]);
        assert!(has_packs(&pagefold, id) && said.contains("recover --release"), "{said}");
        recover(&pagefold, &[]);
    }
    recover(&pagefold, &["--release"]);
    assert!(!ids.iter().any(|id| has_packs(&pagefold, id)));
    pagefold.open("new").run("CREATE TABLE t(x)");
    assert!(!pagefold.command(&["drop", "new", "--forever", "--yes"]).contains("--release"));
}

#[test]
fn a_backup_does_not_fail_for_a_database_that_is_undropped_meanwhile() {
    for moment in 1.. {
        let pagefold = Pagefold::serve();
        pagefold.open("shop").run("CREATE TABLE t(x)");
        pagefold.command(&["drop", "shop"]);
        let (listener, requests) = (TcpListener::bind("127.0.0.1:0").unwrap(), AtomicUsize::new(0));
        listener.set_nonblocking(true).unwrap();
        let undrop_if_due = || {
            if requests.fetch_add(1, Relaxed) + 1 == moment {
                pagefold.command(&["undrop", "shop"]);
                pagefold.command(&["gc", "shop"]);
            }
        };
        let mut backup = pagefold.client(binary());
        backup.env("PAGEFOLD_URL", format!("pagefold://{}", listener.local_addr().unwrap()));
        let result = thread::scope(|scope| {
            let backup = scope.spawn(|| backup.args(["backup", "--to", "backup"]).output().unwrap());
            while !backup.is_finished() {
                match listener.accept() {
                    Ok((near, _)) => _ = scope.spawn(|| relay(near, &pagefold, undrop_if_due)),
                    Err(_) => sleep(Duration::from_millis(5)),
                }
            }
            backup.join().unwrap()
        });
        assert!(result.status.success(), "at request {moment}: {result:?}");
        if requests.into_inner() < moment {
            break;
        }
    }
}

#[test]
fn a_recovery_says_what_came_back_even_if_its_release_fails() {
    let mut pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(x)");
    for arguments in [&["gc", "shop"][..], &["fork", "shop", "trial"], &["gc", "trial"]] {
        pagefold.command(arguments);
    }
    let trial = packs_of(&pagefold).join("checkpoints").join(id_of(&pagefold, "trial"));
    lose_commit_store(&mut pagefold);
    // The command does not see the fork, and the server that is to release its parent's packs does.
    let aside = pagefold.path("aside");
    fs::rename(&trial, &aside).unwrap();
    let show_if_due = || {
        if !names(&pagefold, &[]).is_empty() {
            _ = fs::rename(&aside, &trial);
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let mut recovery = pagefold.client(binary());
    recovery.env("PAGEFOLD_URL", format!("pagefold://{}", listener.local_addr().unwrap()));
    let result = thread::scope(|scope| {
        let recovery = scope.spawn(|| recovery.args(["recover", "--release"]).output().unwrap());
        while !recovery.is_finished() {
            match listener.accept() {
                Ok((near, _)) => _ = scope.spawn(|| relay(near, &pagefold, show_if_due)),
                Err(_) => sleep(Duration::from_millis(5)),
            }
        }
        recovery.join().unwrap()
    });
    assert!(String::from_utf8_lossy(&result.stderr).contains("trial needs packs"), "{result:?}");
    assert!(!result.status.success());
    assert!(String::from_utf8_lossy(&result.stdout).contains("Recovered 1 database"), "{result:?}");
}

#[test]
fn forever_asks_first_and_a_drop_becomes_final_when_the_window_has_passed() {
    let pagefold = Pagefold::serve();
    for name in ["brief", "purged", "deleted"] {
        pagefold.open(name).run("CREATE TABLE t(x)");
    }
    assert!(complaint(&pagefold, &["drop", "deleted", "--forever"]).contains("--yes"));
    pagefold.command(&["retention", "brief", "1s"]);
    for arguments in
        [&["brief"][..], &["purged"], &["purged", "--forever", "--yes"], &["deleted", "--forever", "--yes"]]
    {
        pagefold.command(&[&["drop"], arguments].concat());
    }
    eventually("no pack was left", || packs_in(&packs_of(&pagefold)).is_empty());
    assert!(names(&pagefold, &["--dropped"]).is_empty());
    assert!(complaint(&pagefold, &["undrop", "brief"]).contains("list --dropped"));
}

#[test]
fn under_a_hold_nothing_is_collected_or_dropped_and_it_cannot_be_shortened() {
    let mut pagefold = Pagefold::serve();
    let record = Record::new(&pagefold, &["shop"]);
    let until = in_seconds(3600);
    pagefold.command(&["hold", "shop", "--until", &until]);
    pagefold.command(&["retention", "shop", "1s"]);
    record.under_load(&pagefold.url, || sleep(Duration::from_secs(2)));
    pagefold.command(&["gc", "shop"]);
    pagefold.kill();
    pagefold.start();

    assert!(
        complaint(&pagefold, &["hold", "shop", "--until", &in_seconds(60)]).contains("only be lengthened")
    );
    for more in [&[][..], &["--forever", "--yes"]] {
        assert!(complaint(&pagefold, &[&["drop", "shop"], more].concat()).contains(&until));
    }
    record.check(&pagefold, "shop", "", &now());
    assert_eq!(json(&pagefold, &["info", "shop"])["held_until"], until);
    pagefold.command(&["fork", "shop", "trial"]);
    pagefold.command(&["drop", "trial", "--forever", "--yes"]);
    connect(&format!("{}&version=1", pagefold.uri("shop"))).unwrap().check();
}

#[test]
fn a_hold_ends() {
    let pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t(x)");
    assert!(complaint(&pagefold, &["hold", "shop", "--until", &now()]).contains("has passed"));
    pagefold.command(&["hold", "shop", "--until", &in_seconds(5)]);
    eventually("the hold ended", || pagefold.command(&["hold", "shop"]).contains("not held"));
    pagefold.command(&["drop", "shop"]);
}

#[test]
fn a_lost_database_that_is_dropped_for_good_stays_so_and_a_held_one_cannot_be() {
    let mut pagefold = Pagefold::serve();
    let record = Record::new(&pagefold, &["erased", "held"]);
    let until = in_seconds(3600);
    pagefold.command(&["hold", "held", "--until", &until]);
    ["erased", "held"].into_iter().for_each(|name| _ = pagefold.command(&["gc", name]));
    let erased = packs_of(&pagefold).join(id_of(&pagefold, "erased"));
    lose_commit_store(&mut pagefold);
    assert!(complaint(&pagefold, &["create", "other"]).contains("pagefold recover"));
    pagefold.command(&["drop", "erased", "--forever", "--yes"]);
    assert!(complaint(&pagefold, &["drop", "held", "--forever", "--yes"]).contains(&until));
    assert!(recover(&pagefold, &["--release"]).keys().eq(["held"]));
    assert!(packs_in(&erased).is_empty());
    record.add(&pagefold, "held");
}

#[test]
fn a_dropped_database_is_recovered_up_to_its_drop() {
    let mut pagefold = Pagefold::serve();
    let last = Record::new(&pagefold, &["shop"]).add(&pagefold, "shop");
    let idle = now();
    pagefold.command(&["drop", "shop"]);
    lose_commit_store(&mut pagefold);
    assert!(recover(&pagefold, &[])["shop"] > idle);
    pagefold.command(&["undrop", "shop"]);
    assert_eq!(connect(&format!("{}&at={idle}", pagefold.uri("shop"))).unwrap().version(), last.version);
}

#[test]
fn a_drop_that_a_backup_first_sees_after_a_recovery_is_recovered_as_a_drop() {
    let mut pagefold = Pagefold::serve();
    let backup = pagefold.path("backup");
    let record = Record::new(&pagefold, &["shop", "gone"]);
    record.add(&pagefold, "shop");
    pagefold.command(&["drop", "shop"]);
    shell(&pagefold, "shop", "CREATE TABLE stray(x)").unwrap();
    pagefold.command(&["backup", "--to", text(&backup)]);
    pagefold.command(&["undrop", "shop", "--replace"]);
    pagefold.command(&["drop", "gone"]);
    pagefold.command(&["gc", "shop"]);
    lose_commit_store(&mut pagefold);
    recover(&pagefold, &[]);
    pagefold.command(&["backup", "--to", text(&backup)]);

    let new = recovered(text(&backup));
    assert_eq!(names(&new, &[]), ["shop"]);
    assert_eq!(shell(&new, "shop", "SELECT count(*) FROM ledger").unwrap(), "1");
    new.command(&["undrop", "gone"]);
    // Nor does the drop outlast its undoing.
    new.command(&["backup", "--to", text(&backup)]);
    assert_eq!(names(&recovered(text(&backup)), &[]), ["gone", "shop"]);
}

#[test]
fn a_pack_that_is_deleted_is_gone_from_the_disk_before_the_drop_is_done() {
    const SPY: &str = r#"#include <stdio.h>
        #include <unistd.h>
        int fsync(int file) {
            char link[40], path[4096] = "";
            sprintf(link, "/proc/self/fd/%d", file);
            readlink(link, path, sizeof path - 1);
            return dprintf(2, "synced %s\n", path) < 0;
        }"#;
    let folder = tempfile::tempdir().unwrap();
    let [library, program] = ["spy.so", "pagefold"].map(|name| folder.path().join(name));
    let script = format!("#!/bin/sh\nLD_PRELOAD={} exec {} \"$@\"\n", text(&library), binary().display());
    fs::write(folder.path().join("spy.c"), SPY).unwrap();
    fs::write(folder.path().join("script"), script).unwrap();
    let build = "cc -shared -fPIC -o spy.so spy.c && install script pagefold";
    output(Command::new("sh").args(["-c", build]).current_dir(&folder));
    let pagefold = Pagefold::serve_release(&Release { binary: program, ..Release::current() }, &[]);
    pagefold.open("shop").run("CREATE TABLE t(x)");
    pagefold.command(&["gc", "shop"]);

    let log = || fs::read_to_string(pagefold.path("log")).unwrap();
    let before = log().len();
    pagefold.command(&["drop", "shop", "--forever", "--yes"]);
    // Its own folders have gone with it.
    let synced = format!("synced {}\n", text(&packs_of(&pagefold).canonicalize().unwrap()));
    assert!(packs_in(&packs_of(&pagefold)).is_empty() && log()[before..].contains(&synced));
}

/// Only their dates tell their order, and a clock may have been wrong.
#[test]
fn forever_never_guesses_among_the_dropped_databases_of_a_name() {
    let pagefold = Pagefold::serve();
    let [first, _] = ["first", "second"].map(|table| {
        pagefold.open("shop").run(&format!("CREATE TABLE {table}(x)"));
        let id = id_of(&pagefold, "shop");
        pagefold.command(&["drop", "shop"]);
        id
    });
    assert!(complaint(&pagefold, &["drop", "shop", "--forever", "--yes"]).contains("--id"));
    assert_eq!(names(&pagefold, &["--dropped"]).len(), 2);

    pagefold.command(&["drop", "shop", "--forever", "--yes", "--id", &first]);
    pagefold.command(&["undrop", "shop"]);
    pagefold.open("shop").run("SELECT * FROM second");
}

#[test]
fn a_drop_whose_time_was_up_when_the_commit_store_was_lost_is_ended_by_the_recovery() {
    // Until the commit store is lost before the orphan scan has come by.
    let (pagefold, packs) = std::iter::repeat_with(|| {
        let mut pagefold = Pagefold::serve();
        for name in ["shop", "old"] {
            try_shell(&pagefold, name, "CREATE TABLE t AS SELECT 1").unwrap();
        }
        pagefold.command(&["retention", "old", "2s"]);
        let packs = packs_of(&pagefold).join(id_of(&pagefold, "old"));
        pagefold.command(&["backup", "--to", "backup"]);
        pagefold.command(&["drop", "old"]);
        sleep(Duration::from_secs(3));
        try_shell(&pagefold, "shop", "INSERT INTO t VALUES (2)").unwrap();
        pagefold.command(&["gc", "shop"]);
        lose_commit_store(&mut pagefold);
        (pagefold, packs)
    })
    .find(|(_, packs)| !packs_in(packs).is_empty())
    .unwrap();
    recover(&pagefold, &[]);
    pagefold.command(&["backup", "--to", "backup"]);
    assert_eq!(names(&recovered(text(&pagefold.path("backup"))), &[]), ["shop"]);
    recover(&pagefold, &["--release"]);
    assert_eq!(packs_in(&packs), Vec::<PathBuf>::new());
}
