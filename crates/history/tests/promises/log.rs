//! The log has one writer, no gaps and no forks.

use pagefold_format::{PageNo, Version};
use pagefold_history::{Change, Error, Pressure, Record};
use pagefold_store::{CommitStore, Op, Write};

use crate::world::World;

#[tokio::test]
async fn a_deposed_owner_can_neither_log_nor_fold() {
    let world = World::new();
    let mut old = world.create(1).await;
    old.load(10).await;
    let mut new = old.clone();
    new.move_to(world.server()).await;

    let write = old.clone().history.log_write(&[old.prepare_edit([1]).await.record]);
    assert_eq!(world.stores.write(vec![write]).await.unwrap(), [false]);
    assert!(matches!(old.history.logged().await, Err(Error::Deposed)));
    assert!(matches!(old.history.fold().await, Err(Error::Deposed)));
    new.edit([2]).await;
    new.check_window().await;
}

#[tokio::test]
async fn a_write_that_is_early_or_repeated_changes_nothing() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    let first = db.prepare_edit([1]).await.record;
    let mut second = first.clone();
    second.commit.version = Version(3);
    let [first, second] = [first, second].map(|record| db.history.log_write(&[record]));

    for (write, held) in [(&second, false), (&first, true), (&first, false), (&second, true), (&first, false)]
    {
        assert_eq!(world.stores.write(vec![write.clone()]).await.unwrap(), [held]);
    }
    assert_eq!(db.history.logged().await.unwrap(), Version(3));
}

#[tokio::test]
async fn fold_empties_the_log_and_keeps_commit_ids() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    let commit = db.edit([3]).await;
    db.history.fold().await.unwrap();
    assert!(!world.keys().await.iter().any(|key| key.contains("/log/")));

    db.move_to(world.server()).await;
    assert_eq!(db.history.versions().find(commit.id, Version(1)).await.unwrap(), Some(commit));
}

#[tokio::test]
async fn a_busy_page_does_not_push_live_pages_out_of_the_cache() {
    let mut world = World::new();
    world.options.cache_bytes = 1 << 20;
    let mut db = world.create(1).await;
    db.load(100).await;
    db.check(Version(1)).await;
    for _ in 0..5000 {
        db.edit([1]).await;
    }
    let head = db.head().version;
    assert!((1..=100).all(|page| db.history.versions().cached(PageNo(page), head).is_some()));
    assert!(db.history.versions().cached(PageNo(1), Version(head.0 - 1)).is_some());
}

#[tokio::test]
async fn a_dropped_database_stays_dropped() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    world.server().destroy(db.id, None).await.unwrap();
    assert!(matches!(db.history.logged().await, Err(Error::Dropped)));
    assert!(matches!(world.server().take_over(db.id, None).await, Err(Error::Dropped)));
    assert_eq!(world.pack_bytes().await, 0);
}

#[tokio::test]
async fn a_billion_unwritten_pages_cost_next_to_nothing_and_hide_what_was_there() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(100).await;
    let mut commit = db.head();
    let mut history = db.history;
    for page_count in [10, 1 << 30, 5, 1 << 30] {
        commit.version = commit.version.next();
        (commit.time, commit.shape.page_count) = (history.times().stamp(commit.version), page_count);
        let record = Record { commit, changes: Vec::new(), staged: None, author: Default::default() };
        assert_eq!(
            world.stores.write(vec![history.log_write(std::slice::from_ref(&record))]).await.unwrap(),
            [true]
        );
        history.append(record, Vec::new());
    }
    // From the memtable, from the log, and from the packs.
    for round in 0..3 {
        assert_eq!(history.pressure(), Pressure::None);
        for (version, kept) in [(Version(3), 10), (Version(5), 5)] {
            let pages = [kept, kept + 1, 100, 1 << 29].map(PageNo);
            let found = history.versions().read_many(&pages, version).await.unwrap();
            assert_eq!(found.iter().map(Option::is_some).collect::<Vec<_>>(), [true, false, false, false]);
            let free = history.versions().free_pages(version).await.unwrap();
            assert_eq!(free.len(), (1 << 30) - u64::from(kept) - 1, "all but the lock page");
            assert!(free.serialized_size() < 1 << 20);
        }
        if round == 1 {
            history.fold().await.unwrap();
        }
        history = world.server().take_over(db.id, None).await.unwrap();
    }
    assert!(world.pack_bytes().await < 1 << 20);
}

#[tokio::test]
async fn commits_under_way_cannot_overfill_the_log_or_shut_out_a_short_memtable() {
    let world = World::new();
    let server = world.server();
    let (greedy, modest) = (world.create_on(server.clone(), 1).await, world.create_on(server, 2).await);
    let sizes = [256 << 20, 16 << 20, 2 << 20];
    let held = sizes.map(|size| {
        std::iter::from_fn(|| greedy.history.reserve(size, 0, false)).take(1000).collect::<Vec<_>>()
    });
    let total: u64 = held.iter().zip(sizes).map(|(held, size)| held.len() as u64 * size).sum();
    assert!(held[0].len() == 1 && total < world.options.log_bytes);
    assert!(modest.history.reserve(64 << 10, 0, false).is_some());
    drop(held);
    assert!(greedy.history.reserve(256 << 20, 0, false).is_some());
}

#[tokio::test]
async fn a_log_that_needs_too_much_memory_is_not_opened_and_can_be_dropped() {
    let mut world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    db.edit(1..10).await;
    world.options.replay_bytes = 1000;
    assert!(matches!(world.server().take_over(db.id, None).await, Err(Error::Invalid(_))));
    world.server().destroy(db.id, None).await.unwrap();
    assert_eq!(world.pack_bytes().await, 0);
}

#[tokio::test]
async fn long_memtables_that_have_overfilled_the_log_stop_no_short_one() {
    let mut world = World::new();
    world.options.log_bytes = 1_000_000;
    let server = world.server();
    let modest = world.create_on(server.clone(), 0).await;
    let mut greedy = [world.create_on(server.clone(), 1).await, world.create_on(server, 2).await];
    for db in &mut greedy {
        db.load(100).await;
    }
    world.stores.packs_down.store(true, std::sync::atomic::Ordering::SeqCst);
    for db in &mut greedy {
        for _ in 0..100 {
            db.edit(1..=100).await;
        }
    }
    assert!(greedy.iter().all(|db| db.history.pressure() == Pressure::Refuse));
    assert_eq!(modest.history.pressure(), Pressure::None);
    assert!(modest.history.reserve(512, 0, false).is_some());
}

#[tokio::test]
async fn a_log_that_has_lost_its_last_record_is_damaged_and_not_merely_shorter() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    db.edit([3]).await;
    let last = world.keys().await.into_iter().rfind(|key| key.contains("/log/")).unwrap();
    let ops = vec![Op::Delete(last.clone().into()..format!("{last}0").into())];
    world.stores.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
    // The first try must not take away what the second goes by.
    for _ in 0..2 {
        assert!(matches!(world.server().take_over(db.id, None).await, Err(Error::Damaged(_))));
    }
}

#[tokio::test]
async fn a_commit_that_is_prepared_shows_only_once_it_is_appended() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    for is_cold in [false, true] {
        if is_cold {
            db.history.fold().await.unwrap();
            db.move_to(world.server()).await;
        }
        let (head, next) = (db.head(), db.prepare_edit([2, 3]).await);
        let image = |(page, change): &(PageNo, Change)| match change {
            Change::Delta(delta) => {
                (*page, delta.apply(&db.versions[head.version.0 as usize].1[&page.0]).unwrap())
            }
            _ => panic!("an edit is a delta"),
        };
        db.history
            .prepare(std::slice::from_ref(&next.record), &[next.record.changes.iter().map(image).collect()]);
        db.history.fold().await.unwrap();

        let (versions, commit) = (db.history.versions().clone(), next.record.commit);
        assert_eq!(db.history.head(), head);
        assert!(versions.cached(PageNo(2), commit.version).is_none());
        assert!(versions.read(PageNo(2), commit.version).await.is_err());
        assert_eq!(versions.find(commit.id, Version(1)).await.unwrap(), None);
        // What a cold reader brings from the packs now must not stay in the cache as the newest.
        db.check(head.version).await;

        db.log(next).await;
        db.check(commit.version).await;
        db.check(head.version).await;
    }
    db.history.fold().await.unwrap();
    db.move_to(world.server()).await;
    db.check_window().await;
}
