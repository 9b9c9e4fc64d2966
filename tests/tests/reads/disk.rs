use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use pagefold_tests::{Pagefold, Sql};

use crate::shell;

const DIGEST: &str = "SELECT hex(sha3_query('SELECT * FROM t'))";

/// A server with 30 MB in its packs and next to nothing in memory, and the digest of those.
fn loaded(disk_cache: &str) -> (Pagefold, String) {
    let pagefold = Pagefold::serve_with(&["--cache", "1MB", "--disk-cache", disk_cache]);
    pagefold.open("db").run(
        "CREATE TABLE t(body);
         WITH RECURSIVE each(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM each LIMIT 10000)
         INSERT INTO t SELECT randomblob(3000) FROM each",
    );
    pagefold.command(&["gc", "db"]);
    let digest = read(&pagefold);
    (pagefold, digest)
}

fn read(pagefold: &Pagefold) -> String {
    shell(pagefold, "1MB", &pagefold.uri("db"), DIGEST)
}

fn copies(pagefold: &Pagefold) -> Vec<PathBuf> {
    fs::read_dir(pagefold.data().join("cache"))
        .into_iter()
        .flatten()
        .map(|entry| entry.unwrap().path())
        .collect()
}

fn size(files: &[PathBuf]) -> u64 {
    files.iter().filter_map(|file| file.metadata().ok()).map(|about| about.len()).sum()
}

fn eventually(mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done() {
        assert!(Instant::now() < deadline, "it did not happen");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Whether a copy is the same as its pack.
fn is_sound(pagefold: &Pagefold, copy: &Path) -> bool {
    let name = copy.file_name().unwrap().to_string_lossy().replace('+', "/");
    fs::read(copy).ok() == fs::read(pagefold.data().join("packs").join(name)).ok()
}

fn wait_until_warm(pagefold: &Pagefold, digest: &str) {
    eventually(|| {
        assert_eq!(read(pagefold), digest);
        let copies = copies(pagefold);
        size(&copies) > 30_000_000 && copies.iter().all(|copy| is_sound(pagefold, copy))
    });
}

#[test]
fn a_restarted_server_reads_its_own_disk_and_verify_does_not() {
    let (mut pagefold, digest) = loaded("1GB");
    wait_until_warm(&pagefold, &digest);
    pagefold.stop();
    pagefold.start();
    wait_until_warm(&pagefold, &digest);
    fs::rename(pagefold.data().join("packs"), pagefold.path("away")).unwrap();
    assert_eq!(read(&pagefold), digest);
    assert!(
        !pagefold.client(pagefold_tests::binary()).args(["verify", "db"]).output().unwrap().status.success()
    );
}

#[test]
fn damaged_and_lost_copies_change_no_answer_and_are_made_again() {
    let (mut pagefold, digest) = loaded("1GB");
    wait_until_warm(&pagefold, &digest);
    let large = copies(&pagefold).into_iter().filter(|copy| size(std::slice::from_ref(copy)) > 1_000_000);
    for (number, copy) in large.enumerate() {
        let mut bytes = fs::read(&copy).unwrap();
        if number % 2 == 0 {
            // The table's first half megabyte stays in the server's memory, so damage there would never be met.
            let middle = bytes.len() / 2;
            bytes[middle] ^= 1
        } else {
            bytes.truncate(500_000)
        }
        fs::write(copy, bytes).unwrap();
    }
    wait_until_warm(&pagefold, &digest);
    // The file of current pages outlasts its folder, and no copy is wanted while that answers. A restart empties it.
    pagefold.stop();
    pagefold.start();
    fs::remove_dir_all(pagefold.data().join("cache")).unwrap();
    wait_until_warm(&pagefold, &digest);
    pagefold.command(&["drop", "db", "--forever", "--yes"]);
    eventually(|| copies(&pagefold).is_empty());
}

#[test]
fn the_copies_stay_within_their_room() {
    let (pagefold, digest) = loaded("15MB");
    assert_eq!(read(&pagefold), digest);
    eventually(|| (1..=15_000_000).contains(&size(&copies(&pagefold))));
}
