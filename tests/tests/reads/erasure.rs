//! What is left of a deleted row.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use pagefold_tests::{Pagefold, Sql, files_in};
use serde_json::Value;

const SECRET: &str = "Ottilie Quarrington";

/// The packs, and the disk cache's copies, that have the secret.
fn traces(pagefold: &Pagefold) -> usize {
    let packs =
        files_in(&pagefold.data()).into_iter().filter(|file| file.extension().is_some_and(|it| it == "pack"));
    let contents = packs.filter_map(|file| Some(zstd::decode_all(&fs::read(file).ok()?[8..]).unwrap()));
    contents.filter(|bytes| has_secret(bytes)).count()
}

fn has_secret(bytes: &[u8]) -> bool {
    bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes())
}

fn purge_all_but_the_head(pagefold: &Pagefold) -> String {
    pagefold.command(&["retention", "shop", "1s"]);
    sleep(Duration::from_millis(1100));
    pagefold.command(&["gc", "shop", "--purge"])
}

#[test]
fn a_purge_leaves_nothing_of_an_expired_row_in_packs_forks_or_any_servers_disk() {
    let mut pagefold = Pagefold::serve_with(&["--disk-cache", "1GB"]);
    let db = pagefold.open("shop");
    db.run("PRAGMA secure_delete = ON; CREATE TABLE guests(name); INSERT INTO guests VALUES (randomblob(3000000))");
    db.run("INSERT INTO guests VALUES ('somebody')");
    let before = db.version().to_string();
    db.run(&format!("INSERT INTO guests VALUES ('{SECRET}')"));
    // It never had the row, but shares a pack that does.
    pagefold.command(&["fork", "shop", "trial", "--version", &before]);
    db.run(&format!("DELETE FROM guests WHERE name = '{SECRET}'"));
    let deleted = db.text("PRAGMA pagefold_time");
    pagefold.command(&["gc", "shop", "--purge"]);
    assert!(traces(&pagefold) >= 2, "it is still inside the window");
    let copies: Vec<_> = files_in(&pagefold.data().join("cache"))
        .into_iter()
        .filter_map(|file| Some((fs::read(&file).ok()?, file)))
        .collect();

    assert!(purge_all_but_the_head(&pagefold).contains(&deleted));
    assert_eq!(traces(&pagefold), 0);
    assert_eq!(
        pagefold.command(&["info", "shop", "--json"]).parse::<Value>().unwrap()["oldest_bytes"],
        deleted
    );
    for name in ["shop", "trial"] {
        pagefold.command(&["verify", name]);
    }

    // A server that was away meanwhile.
    pagefold.stop();
    copies.into_iter().for_each(|(content, file)| fs::write(file, content).unwrap());
    pagefold.start();
    assert!((0..600).any(|_| (sleep(Duration::from_millis(100)), traces(&pagefold)).1 == 0));
}

#[test]
fn a_database_with_secure_delete_zeroes_what_any_program_deletes() {
    for (setting, filler, writers) in
        [("off", 10, "many"), ("on", 10, "many"), ("on", 10, "one"), ("on", 3_000_000, "many")]
    {
        let pagefold = Pagefold::serve();
        let db = pagefold_tests::connect(&format!("{}&writers={writers}", pagefold.uri("shop"))).unwrap();
        db.run("PRAGMA secure_delete = OFF; CREATE TABLE guests(name, notes); CREATE INDEX names ON guests(name)");
        pagefold.command(&["set", "shop", "secure_delete", setting]);
        let secrets = format!("replace(hex(zeroblob(1000)), '00', '{SECRET}')");
        for number in 0..200 {
            let name = if number % 3 == 0 { SECRET } else { "somebody else" };
            db.run(&format!(
                "INSERT INTO guests VALUES ('{number} {name}', iif({number} = 99, {secrets}, ''))"
            ));
        }
        let mut open = db.prepare("SELECT 1 FROM sqlite_schema").unwrap();
        let mut cursor = open.raw_query();
        if writers == "one" {
            cursor.next().unwrap();
        }
        // The long value's pages are used again, the last of them only in part.
        db.run(&format!(
            "BEGIN; DELETE FROM guests WHERE name LIKE '%{SECRET}'; INSERT INTO guests VALUES (zeroblob(1100), 1);
             INSERT INTO guests VALUES (1, randomblob({filler})); COMMIT"
        ));
        // SQLite still has its own copies of those pages, and so does the process's cache.
        db.run("UPDATE guests SET notes = 'more' WHERE rowid % 5 = 0; INSERT INTO guests VALUES (2, 2)");
        drop(cursor);
        let file = pagefold.path("export.db");
        pagefold.command(&["export", "shop", file.to_str().unwrap()]);
        assert_eq!(has_secret(&fs::read(&file).unwrap()), setting == "off");
        let export = rusqlite::Connection::open(file).unwrap();
        assert_eq!(
            (export.text("PRAGMA integrity_check"), export.number("SELECT count(*) FROM guests")),
            ("ok".into(), 136)
        );
        pagefold.command(&["verify", "shop"]);
        assert_eq!(db.execute_batch("PRAGMA auto_vacuum = FULL; VACUUM").is_ok(), setting == "off");
    }
}
