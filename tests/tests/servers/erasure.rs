//! A purge that succeeds has left no byte of an erased row on any disk, whatever came before it.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use pagefold_tests::{Pagefold, Sql, files_in};

use crate::eventually;
use crate::retirements::{Site, attempt, run};

const MARKER: &str = "passport-7Q4X-of-ann";
const ZSTD_FRAME: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

/// The files that have the marker, plainly or in any compressed block.
fn traces(folder: &Path) -> Vec<PathBuf> {
    let has_it = |bytes: &[u8]| String::from_utf8_lossy(bytes).contains(MARKER);
    let is_in_frame = |rest: &[u8]| {
        let length = zstd::zstd_safe::find_frame_compressed_size(rest);
        length.is_ok_and(|length| zstd::decode_all(&rest[..length]).is_ok_and(|block| has_it(&block)))
    };
    let mut files = files_in(folder);
    files.retain(|file| {
        let bytes = fs::read(file).unwrap_or_default();
        let mut frames = (0..bytes.len()).map(|at| &bytes[at..]).filter(|it| it.starts_with(&ZSTD_FRAME));
        has_it(&bytes) || frames.any(is_in_frame)
    });
    files
}

/// Makes `shop`, whose version 1 is from before the marker.
fn write_marker(pagefold: &Pagefold) {
    let db = pagefold.open("shop");
    db.run("CREATE TABLE t(v)");
    run(pagefold, "set shop secure_delete on");
    db.run(&format!("INSERT INTO t VALUES ('{MARKER}')"));
}

fn expire_marker(pagefold: &Pagefold, name: &str) {
    pagefold.open(name).run(&format!("DELETE FROM t WHERE v = '{MARKER}'"));
    run(pagefold, &format!("retention {name} 1s"));
    thread::sleep(Duration::from_secs(2));
}

fn erase_after_random_steps(seed: u64) {
    let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(seed));
    let (first, mut second) = (site.serve([0, 1, 2], "0"), site.serve([0, 1, 2], "0"));
    let hand_to = |name: &str, server: &Pagefold| {
        let address = server.url.rsplit('/').next().unwrap();
        eventually("it moved", || crate::admin(&first.url).move_to(name, address).is_ok());
    };
    write_marker(&first);
    let (mut name, mut forks) = ("shop".to_owned(), Vec::new());
    let mut steps = ["fork", "fork", "rename", "move", "move forks", "restore", "large", "stop"];
    rng.shuffle(&mut steps);
    println!("{steps:?}");
    for (number, step) in steps.into_iter().enumerate() {
        let new = format!("db{number}");
        let mut move_cell = |name: &String| _ = run(&first, &format!("move {name} --cell {}", rng.u8(..3)));
        match step {
            "fork" => {
                run(&first, &format!("fork {name} {new} --version 1"));
                forks.push(new);
            }
            "rename" => {
                run(&first, &format!("fork {name} {new}"));
                run(&first, &format!("drop {name} --forever --yes"));
                name = new;
            }
            "move" => move_cell(&name),
            "move forks" => forks.iter().for_each(move_cell),
            "restore" => {
                first.open(&name).run("DELETE FROM t");
                run(&first, &format!("restore {name} --version 2"));
            }
            "large" => first.open(&name).run("INSERT INTO t VALUES (zeroblob(3000000))"),
            _ => {
                hand_to(&name, &second);
                run(&first, &format!("gc {name}"));
                run(&first, &format!("verify {name}"));
                hand_to(&name, &first);
                second.stop();
            }
        }
    }
    assert!(!traces(site.folder.path()).is_empty());
    expire_marker(&first, &name);
    let purge = format!("gc {name} --purge");
    let refused = first
        .client(pagefold_tests::binary())
        .env("PAGEFOLD_TIMEOUT", "5")
        .args(purge.split(' '))
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains(&format!(":{}", second.port())), "{refused:?}");
    second.start();
    run(&first, &purge);
    for folder in [site.folder.path(), &first.data(), &second.data()] {
        assert_eq!(traces(folder), Vec::<PathBuf>::new());
    }
    for each in forks.iter().chain([&name]) {
        run(&first, &format!("verify {each}"));
    }
}

#[test]
fn nothing_is_left_after_forks_moves_restores_large_commits_and_a_stopped_server_in_any_order() {
    thread::scope(|scope| (1..=4).for_each(|seed| _ = scope.spawn(move || erase_after_random_steps(seed))));
}

#[test]
fn a_stopped_server_fails_every_purge_until_it_is_forgotten() {
    let site = Site::new();
    let (first, mut second) = (site.serve([0; 3], "0"), site.serve([0; 3], "0"));
    write_marker(&first);
    expire_marker(&first, "shop");
    second.stop();
    assert!(!attempt(&first, "gc shop --purge").status.success());
    run(&first, "gc shop --purge --forget-stopped-servers");
    run(&first, "gc shop --purge");
}

#[test]
fn a_fork_that_is_moved_takes_none_of_its_parents_later_versions_along() {
    let site = Site::new();
    let pagefold = site.serve([0, 1, 2], "0");
    write_marker(&pagefold);
    run(&pagefold, "gc shop");
    run(&pagefold, "fork shop audit --version 1");
    run(
        &pagefold,
        &format!("move audit --cell {}", u8::from(crate::cells::group_of(&pagefold, "shop") == 0)),
    );
    expire_marker(&pagefold, "shop");
    run(&pagefold, "gc shop --purge");
    assert_eq!(traces(site.folder.path()), Vec::<PathBuf>::new());
}

/// A late put brings a checkpoint back in this way, and a delete that the disk has refused leaves a copy in the cache.
#[test]
fn a_purge_finds_what_its_server_takes_for_deleted() {
    let pagefold = Pagefold::serve_with(&["--disk-cache=1GB"]);
    write_marker(&pagefold);
    run(&pagefold, "gc shop");
    let files = || ["cache", "packs/checkpoints"].map(|folder| files_in(&pagefold.data().join(folder)));
    eventually("both have files", || files().iter().all(|it| !it.is_empty()));
    let old = Vec::from_iter(files().concat().into_iter().filter_map(|it| Some((fs::read(&it).ok()?, it))));
    expire_marker(&pagefold, "shop");
    run(&pagefold, "gc shop --purge");
    old.iter().for_each(|(content, file)| fs::write(file, content).unwrap());
    run(&pagefold, "gc shop --purge");
    assert_eq!(old.iter().map(|(_, file)| file).find(|file| file.exists()), None);
}

#[test]
fn a_first_large_commit_keeps_nothing_of_what_it_deletes() {
    let pagefold = Pagefold::serve();
    run(&pagefold, "create shop");
    run(&pagefold, "set shop secure_delete on");
    let rows = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 600)";
    pagefold.open("shop").run(&format!(
        "PRAGMA secure_delete = OFF; BEGIN; CREATE TABLE staging(v); CREATE TABLE photos(v);
         {rows} INSERT INTO staging SELECT replace(hex(zeroblob(400)), '00', '{MARKER}') FROM n; DELETE FROM staging;
         {rows} INSERT INTO photos SELECT randomblob(4200) FROM n, (VALUES (1), (2)); COMMIT"
    ));
    run(&pagefold, "gc shop");
    assert_eq!(traces(&pagefold.data().join("packs")), Vec::<PathBuf>::new());
}
