//! The local file of current pages saves reads of the packs, and changes no answer.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagefold_format::{PageNo, Version};
use pagefold_history::{Archive, DiskCache, Follower, Presents, Versions};
use tokio::time::sleep;

use crate::world::{Database, World};

const PAGES: u32 = 400;
/// Longer than the file takes to catch up.
const A_WHILE: Duration = Duration::from_secs(5);

/// A server with memory for a few dozen pages, and a folder for the present alone.
fn server(world: &mut World, folder: &Path) -> Arc<Archive> {
    server_with_memory(world, folder, 32 << 10)
}

fn server_with_memory(world: &mut World, folder: &Path, bytes: u64) -> Arc<Archive> {
    server_with_disk(world, folder, bytes, 64 << 20)
}

fn server_with_disk(world: &mut World, folder: &Path, bytes: u64, disk: u64) -> Arc<Archive> {
    let presents = Presents::within(DiskCache::open(folder.into(), disk).unwrap());
    (world.options.presents, world.options.cache_bytes) = (Some(presents), bytes);
    let server = world.server();
    world.options.presents = None;
    server
}

/// The files without names that this process has open on a folder's disk, and that are not empty.
fn files(folder: &Path) -> Vec<PathBuf> {
    let is_in_folder = |link: &PathBuf| {
        fs::read_link(link).is_ok_and(|it| it.parent() == Some(folder) && !it.exists())
            && fs::metadata(link).is_ok_and(|it| it.len() > 0)
    };
    fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path()).filter(is_in_folder).collect()
}

/// Reads and checks each page of the head by itself, and returns how many requests that has made to the pack store.
async fn read_each(world: &World, db: &Database, versions: &Versions) -> u64 {
    let (before, version) = (world.stores.gets.load(SeqCst), versions.head().version);
    for (page, content) in &db.versions[version.0 as usize].1 {
        assert_eq!(versions.read(PageNo(*page), version).await.unwrap().unwrap().page, content);
    }
    world.stores.gets.load(SeqCst) - before
}

/// A database whose pages have changed in several layers, and whose owner has filled its file.
async fn aged(world: &mut World, folder: &Path) -> (Database, Arc<Archive>) {
    let server = server(world, folder);
    aged_on(world, server).await
}

async fn aged_on(world: &mut World, server: Arc<Archive>) -> (Database, Arc<Archive>) {
    let mut db = world.create_on(server.clone(), 1).await;
    db.history.close();
    db.load(PAGES).await;
    for round in 0..4 {
        db.edit((1..=PAGES).step_by(round + 2)).await;
        db.history.fold().await.unwrap();
    }
    assert!(read_each(world, &db, db.history.versions()).await > 50);
    sleep(A_WHILE).await;
    (db, server)
}

/// Has another server own the database while the first one is stopped.
async fn stop_owner(world: &World, db: &mut Database) {
    db.move_to(world.server()).await;
    sleep(A_WHILE).await;
}

#[tokio::test(start_paused = true)]
async fn an_owner_and_a_follower_read_the_present_without_the_packs_as_it_changes() {
    let (mut world, folders) = (World::new(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let (mut db, _server) = aged(&mut world, folders[0].path()).await;
    let mut follower = Follower::new(&server(&mut world, folders[1].path()), db.id);
    while !follower.step().await.unwrap() {}
    let followed = follower.versions().unwrap().clone();
    read_each(&world, &db, &followed).await;
    sleep(A_WHILE).await;
    for round in 0..6 {
        db.edit((1 + round..=PAGES).step_by(3)).await;
        while followed.head() != db.head() {
            follower.step().await.unwrap();
        }
        for versions in [db.history.versions(), &followed] {
            assert_eq!(read_each(&world, &db, versions).await, 0, "round {round}");
        }
        sleep(A_WHILE * (round % 2)).await;
        if round % 2 == 1 {
            db.history.fold().await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_pages_that_are_damaged_come_from_the_packs() {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    // So little that it can't stand in for the file.
    let server = server_with_memory(&mut world, folder.path(), 4 << 10);
    let (db, server) = aged_on(&mut world, server).await;
    let file = fs::File::options().write(true).open(&files(folder.path())[0]).unwrap();
    file.write_all_at(b"damage", 300 * 512).unwrap();

    assert!((1..20).contains(&read_each(&world, &db, db.history.versions()).await));
    assert!(server.presents().unwrap().reads() > u64::from(PAGES) - 10);
}

#[tokio::test(start_paused = true)]
async fn a_file_with_room_for_only_some_pages_has_those_that_are_read() {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    let server = server_with_disk(&mut world, folder.path(), 4 << 10, u64::from(PAGES) * 512 / 2);
    let (db, server) = aged_on(&mut world, server).await;
    let (versions, head) = (db.history.versions(), db.head().version);
    for wanted in [PAGES - 99..=PAGES, 1..=100, 171..=270] {
        let mut from_file = 0;
        for _ in 0..3 {
            let before = server.presents().unwrap().reads();
            for (page, content) in db.versions[head.0 as usize].1.iter().filter(|it| wanted.contains(it.0)) {
                assert_eq!(versions.read(PageNo(*page), head).await.unwrap().unwrap().page, content);
            }
            from_file = server.presents().unwrap().reads() - before;
            sleep(A_WHILE).await;
        }
        assert!(from_file >= 80, "{from_file} of {wanted:?}");
    }
    assert!(server.presents().unwrap().bytes() <= u64::from(PAGES) * 512 / 2);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_not_read_stops_being_written_until_it_is_read_again() {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    let server = server_with_memory(&mut world, folder.path(), 64 << 10);
    let (mut db, server) = aged_on(&mut world, server).await;
    let held = || server.presents().unwrap().bytes() / 512;
    assert_eq!(held(), u64::from(PAGES));
    for _ in 0..200 {
        db.edit(1..=20).await;
        sleep(Duration::from_millis(300)).await;
    }
    assert_eq!(held(), u64::from(PAGES) - 20);
    read_each(&world, &db, db.history.versions()).await;
    db.edit(1..=20).await;
    sleep(A_WHILE).await;
    assert_eq!(held(), u64::from(PAGES));
}

#[tokio::test(start_paused = true)]
async fn no_file_has_a_name_and_those_of_an_earlier_release_are_deleted() {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    fs::create_dir(folder.path().join("present")).unwrap();
    fs::write(folder.path().join("present/0000000000000001.pages"), "an erased row").unwrap();
    let _running = aged(&mut world, folder.path()).await;
    assert_eq!(files(folder.path()).len(), 1);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_file_is_not_believed_by_another_history_with_the_same_numbers() {
    let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
    let (mut first, _) = aged(&mut world, folder.path()).await;
    stop_owner(&world, &mut first).await;
    assert!(files(folder.path()).is_empty());

    let mut world = World::new();
    let mut db = world.create(1).await;
    db.rng.seed(99);
    db.load(PAGES).await;
    while db.head().version <= first.head().version {
        db.edit([1]).await;
    }
    db.history.fold().await.unwrap();
    db.move_to(server(&mut world, folder.path())).await;
    for _ in 0..3 {
        read_each(&world, &db, db.history.versions()).await;
        sleep(A_WHILE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_leaves_no_file_whether_it_is_open_or_not() {
    for is_open in [true, false] {
        let (mut world, folder) = (World::new(), tempfile::tempdir().unwrap());
        let (mut db, server) = aged(&mut world, folder.path()).await;
        if !is_open {
            stop_owner(&world, &mut db).await;
        }
        assert_eq!(files(folder.path()).len(), usize::from(is_open));
        server.forget_deleted_packs(Some(&[db.id])).await.unwrap();
        sleep(2 * 60 * A_WHILE).await;
        assert_eq!(files(folder.path()), [""; 0].map(PathBuf::from));
        read_each(&world, &db, db.history.versions()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn every_version_is_right_through_any_commits_folds_collections_and_moves() {
    // The last six have room for only some of the pages, or for all only at times.
    for (seed, disk) in (0..).zip([64 << 10; 6].into_iter().chain([64, 80, 96, 112, 136, 160])) {
        let (mut world, folders) = (World::new(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let start =
            |folder: &tempfile::TempDir| server_with_disk(&mut world, folder.path(), 32 << 10, disk << 10);
        let (mut rng, servers) = (fastrand::Rng::with_seed(seed), folders.each_ref().map(start));
        let (mut db, mut owner) = (world.create_on(servers[0].clone(), seed).await, 0);
        db.load(200).await;
        *world.stores.delays.lock() = Some(rng.fork());
        let mut follower = Follower::new(&servers[1], db.id);
        for _ in 0..500 {
            match rng.u32(..100) {
                0 => {
                    db.history = servers[1 - owner].take_over_from(follower, None).await.unwrap();
                    (follower, owner) = (Follower::new(&servers[owner], db.id), 1 - owner);
                }
                1..5 => db.history.fold().await.unwrap(),
                5 => db.history.collect_now().await.unwrap(),
                6..20 => sleep(Duration::from_millis(rng.u64(..400))).await,
                20..30 => drop(follower.step().await),
                30..50 => {
                    let versions =
                        follower.versions().filter(|_| rng.bool()).unwrap_or(db.history.versions());
                    if rng.u32(..4) == 0 {
                        read_each(&world, &db, versions).await;
                    }
                    let back = rng.u64(..4) * rng.u64(..4);
                    db.check_in(versions, Version(versions.head().version.0.saturating_sub(back))).await;
                }
                _ => db.churn().await,
            }
        }
        assert!(servers.iter().map(|it| it.presents().unwrap().reads()).sum::<u64>() > 200, "seed {seed}");
    }
}
