//! Digests, and what `verify` makes of them.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Duration;

use pagefold_format::{Checksum, PageNo};
use pagefold_tests::*;
use rusqlite::Connection;

use crate::{assert_refused, each, json, run};

const FILL: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, price, padding);
    WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 600)
    INSERT INTO t SELECT n, 100, randomblob(500) FROM s; DELETE FROM t WHERE id > 550";

fn digest(pagefold: &Pagefold, name: &str) -> String {
    json(pagefold, &format!("log {name} -n 1"))[0]["digest"].as_str().unwrap().into()
}

#[test]
fn a_file_passes_only_if_it_is_that_version() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(FILL);
    run(&pagefold, "export shop good");
    let (time, digest) = (db.text("PRAGMA pagefold_time"), digest(&pagefold, "shop"));
    db.run("UPDATE t SET price = 101 WHERE id = 7");
    assert!(run(&pagefold, "verify shop --file good --version 3").contains(&digest));
    run(&pagefold, &format!("verify shop --file good --at {time}"));
    run(&pagefold, &format!("verify shop --file good --digest {digest}"));
    assert_refused(&pagefold, "verify shop --file good", "not version 4");

    let good = fs::read(pagefold.path("good")).unwrap();
    let places =
        (0..100).step_by(4).map(|at| at + 3).chain((100..good.len()).step_by(9001)).chain([good.len() - 1]);
    for at in places {
        fs::write(pagefold.path("bad"), &good).unwrap();
        fs::File::options()
            .write(true)
            .open(pagefold.path("bad"))
            .unwrap()
            .write_at(&[good[at] ^ 1], at as u64)
            .unwrap();
        assert_refused(&pagefold, "verify shop --file bad --version 3", "not version 3");
    }
    for bad in [&good[..good.len() - 4096], &[&good[..], &[0]].concat(), &forged(&good)] {
        fs::write(pagefold.path("bad"), bad).unwrap();
        assert_refused(&pagefold, "verify shop --file bad --version 3", "not version 3");
    }
    let file = Connection::open(pagefold.path("good")).unwrap();
    file.run("BEGIN; UPDATE t SET price = 1");
    assert_refused(&pagefold, "verify shop --file good --version 3", "-journal");
}

/// The file with a bit flipped in each of some pages, which are chosen so that its checksum stays the same.
fn forged(file: &[u8]) -> Vec<u8> {
    let (mut forged, mut basis) = (file.to_vec(), Vec::<(u64, u128)>::new());
    let flip = |file: &mut [u8], page: usize| file[4096 * page + 4000] ^= 1;
    for page in 3..70 {
        let mut change = Checksum::default();
        for _ in 0..2 {
            change.toggle(PageNo(page as u32 + 1), &forged[4096 * page..][..4096]);
            flip(&mut forged, page);
        }
        let reduce = |(rest, pages): (u64, u128), (row, its): &(u64, u128)| {
            if rest ^ row < rest { (rest ^ row, pages ^ its) } else { (rest, pages) }
        };
        match basis.iter().fold((change.0, 1 << page), reduce) {
            (0, pages) => {
                (0..70).filter(|page| pages >> page & 1 == 1).for_each(|page| flip(&mut forged, page));
                return forged;
            }
            row => basis.push(row),
        }
    }
    unreachable!("any 65 hashes of 64 bits have a subset that cancels out")
}

#[test]
fn the_chain_goes_on_through_restarts_forks_restores_and_collection() {
    let mut pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run(FILL);
    let early = digest(&pagefold, "shop");
    db.run("UPDATE t SET price = 1; VACUUM");
    let log = json(&pagefold, "log shop");
    pagefold.kill();
    pagefold.start();
    assert_eq!(json(&pagefold, "log shop"), log);

    run(&pagefold, "fork shop trial --version 3 --same-tenant");
    assert_eq!(digest(&pagefold, "trial"), early);
    pagefold.open("trial").run("UPDATE t SET price = 2 WHERE id = 1");
    run(&pagefold, "restore shop --version 3");
    for name in ["shop", "trial"] {
        run(&pagefold, &format!("verify {name} --digest {early}"));
        let latest = digest(&pagefold, name);
        assert!(
            run(&pagefold, &format!("verify {name} --digest {latest} --version 2 --all"))
                .contains("versions 1 to")
        );
        run(&pagefold, &format!("retention {name} 1s"));
        thread::sleep(Duration::from_millis(1100));
        run(&pagefold, &format!("gc {name}"));
        run(&pagefold, &format!("retention {name} 1d"));
        pagefold.open(name).run("UPDATE t SET price = 3 WHERE id = 2");
        run(&pagefold, &format!("verify {name} --digest {latest} --all"));
        run(&pagefold, &format!("export {name} {name}.db"));
        run(&pagefold, &format!("verify {name} --file {name}.db"));
    }
}

#[test]
fn a_digest_that_was_written_down_shows_a_rewritten_history() {
    let copy = |from: &Path, to: &Path| output(Command::new("cp").arg("-aT").args([from, to]));
    let mut pagefold = Pagefold::serve();
    pagefold.open("shop").run(FILL);
    let before = digest(&pagefold, "shop");
    pagefold.stop();
    copy(&pagefold.data(), &pagefold.path("earlier"));
    pagefold.start();
    pagefold.open("shop").run("UPDATE t SET price = 5 WHERE id = 1; UPDATE t SET price = 9 WHERE id = 1");
    let written_down = digest(&pagefold, "shop");
    pagefold.stop();

    // Someone with the disks makes another past that ends in the same rows.
    fs::remove_dir_all(pagefold.data()).unwrap();
    copy(&pagefold.path("earlier"), &pagefold.data());
    pagefold.start();
    let rewrite = "UPDATE t SET price = 6 WHERE id = 1; UPDATE t SET price = 9 WHERE id = 1";
    connect(&pagefold.uri("shop").replace("127.0.0.1", "localhost")).unwrap().run(rewrite);
    assert_refused(&pagefold, &format!("verify shop --digest {written_down}"), "has been rewritten");
    assert_refused(&pagefold, &format!("verify shop --digest {before} --version 4"), "not for version 4");
    run(&pagefold, &format!("verify shop --digest {before}"));
}

/// Passes bytes on, with every honest price made a false one.
fn falsify(mut from: TcpStream, mut to: TcpStream) {
    let mut buffer = vec![0; 1 << 20];
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        while let Some(at) = buffer[..count].windows(6).position(|bytes| bytes == b"honest") {
            buffer[at..][..6].copy_from_slice(b"forged");
        }
        let _ = to.write_all(&buffer[..count]);
    }
}

#[test]
fn a_digest_shows_a_false_page_in_a_version_that_nobody_named() {
    let ports = Ports::claim();
    let relay = TcpListener::bind(("127.0.0.1", ports.first)).unwrap();
    let pagefold = Pagefold::serve_with(&["--advertise", &relay.local_addr().unwrap().to_string()]);
    let port = pagefold.port();
    thread::spawn(move || {
        for mut client in relay.incoming().map_while(Result::ok) {
            let Ok(mut server) = TcpStream::connect(("127.0.0.1", port)) else { return };
            let back = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut client, &mut server));
            thread::spawn(|| falsify(back.0, back.1));
        }
    });
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(id INTEGER PRIMARY KEY, price); INSERT INTO t VALUES (1, 'honest')");
    db.run("UPDATE t SET price = 'latest'; INSERT INTO t VALUES (2, 'other')");
    assert!(run(&pagefold, "blame shop t 1").contains("forged"));

    let verify = format!("verify shop --digest {}", digest(&pagefold, "shop"));
    assert!(run(&pagefold, &verify).contains("were not read"));
    assert_refused(&pagefold, &format!("{verify} --all"), "version 2 does not match its digest");
}

#[test]
fn the_chain_the_authors_and_the_clusters_log_go_on_through_a_recovery() {
    let (old, new) = (Pagefold::serve(), Pagefold::serve());
    let db = old.open("shop");
    db.run(&format!(
        "PRAGMA pagefold_note = 'before'; {FILL}; UPDATE t SET padding = zeroblob(9000) WHERE id = 1"
    ));
    let (version, written_down) = (db.version(), digest(&old, "shop"));
    let backup = old.path("backup");
    run(&old, &format!("backup --to {}", backup.display()));
    run(&new, &format!("recover --from {}", backup.display()));

    new.open("shop").run("PRAGMA pagefold_note = 'after'; UPDATE t SET price = 7 WHERE id = 1");
    run(&new, &format!("verify shop --digest {written_down}"));
    run(&new, "export shop file");
    assert!(
        run(&new, &format!("verify shop --all --file file --digest {}", digest(&new, "shop")))
            .contains("versions 1 to")
    );
    assert_eq!(each(&json(&new, "blame shop t 1"), "note"), ["after", "before", "before"]);
    assert_eq!(each(&json(&new, &format!("diff shop --from {version}"))["rows"], "change"), ["update"]);
    assert_eq!(json(&new, "log --cluster")[0]["action"], "recover");
}

#[test]
fn all_of_a_history_passes_while_its_oldest_versions_are_expiring() {
    let pagefold = Pagefold::serve();
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(n)");
    run(&pagefold, "retention shop 2s");
    let began = std::time::Instant::now();
    while began.elapsed() < Duration::from_secs(2) {
        db.run("INSERT INTO t VALUES (1)");
        thread::sleep(Duration::from_millis(2));
    }
    let verify = format!("verify shop --all --digest {}", digest(&pagefold, "shop"));
    while json(&pagefold, "info shop")["oldest_version"] != db.version() {
        run(&pagefold, &verify);
    }
}
