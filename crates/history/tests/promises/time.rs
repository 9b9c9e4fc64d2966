//! A time always opens the same version, whatever the clocks do.

use std::time::Duration;

use pagefold_format::{Timestamp, Version};
use pagefold_history::{Clock, Commit, Error};
use pagefold_store::CommitStore;

use crate::world::{DAY, Database, HOUR, World};

const HOUR_IN_MICROS: i64 = HOUR.as_micros() as i64;
const SECOND: Duration = Duration::from_secs(1);

#[tokio::test]
async fn an_answered_time_stays_answered_under_an_owner_whose_clock_is_behind() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    world.clock.pass(HOUR);
    let time = world.clock.wall();
    let answer = db.history.times().version_at(time).await.unwrap();

    world.clock.jump(-2 * HOUR_IN_MICROS);
    db.move_to(world.server()).await;
    assert!(db.edit([1]).await.time > time);
    assert_eq!(db.history.times().version_at(time).await.unwrap(), answer);
}

#[tokio::test]
async fn a_question_about_the_present_waits_for_commits_that_have_their_time() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    world.clock.pass(HOUR);
    let prepared = db.prepare_edit([1]).await;
    world.clock.pass(HOUR);

    let (history, time) = (db.history.clone(), world.clock.wall());
    let answer = tokio::spawn(async move { history.times().version_at(time).await });
    tokio::time::sleep(Duration::from_millis(20)).await;
    let commit = db.log(prepared).await;
    assert_eq!(answer.await.unwrap().unwrap(), commit);
}

#[tokio::test]
async fn expired_and_future_times_are_refused_with_the_range_that_can_be_opened() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    world.clock.pass(31 * DAY);
    let range = "times from 2027-01-16T08:00:00.000000Z to 2027-02-15T08:00:00.000000Z can be opened";
    for (time, why) in [(db.head().time, "has expired"), (Timestamp(u64::MAX), "is in the future")] {
        let Err(Error::OutOfRange(message)) = db.history.times().version_at(time).await else {
            panic!("{why}")
        };
        assert!(message.contains(why) && message.ends_with(range), "{message}");
    }
}

#[tokio::test]
async fn a_database_idle_for_longer_than_the_window_opens_at_any_time_inside_it() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    db.edit(1..=10).await;
    world.clock.pass(100 * DAY);
    db.history.collect_now().await.unwrap();
    for days in [0, 15, 30] {
        let time = Timestamp(world.clock.wall().0 - (days * DAY).as_micros() as u64);
        assert_eq!(db.history.times().version_at(time).await.unwrap(), db.head());
    }
    db.check_window().await;
}

#[tokio::test]
async fn a_clock_that_jumps_forward_does_not_eat_the_window() {
    jump_forward(1, false).await;
    jump_forward(100, false).await;
}

#[tokio::test]
async fn nor_does_it_when_an_operator_reads_the_same_clock() {
    jump_forward(1, true).await;
    jump_forward(100, true).await;
}

/// Each commit after the jump changes this many pages.
async fn jump_forward(pages: u32, is_vouched_for: bool) {
    let world = World::new();
    let mut db = world.create(1).await;
    for _ in 0..5 {
        world.clock.pass(DAY);
        db.load(100).await;
        db.history.fold().await.unwrap();
    }
    world.clock.jump(10_000 * HOUR_IN_MICROS);
    let collect = async |db: &Database| {
        if is_vouched_for {
            db.history.times().vouch_for(world.clock.wall());
        }
        db.history.collect_now().await.unwrap();
    };
    for _ in 0..3 {
        match pages {
            1 => _ = db.edit([1]).await,
            _ => db.load(pages).await,
        }
        collect(&db).await;
        db.move_to(world.server()).await;
    }
    let first = db.versions[1].0;
    assert_eq!(db.history.times().version_at(first.time).await.unwrap(), first);
    db.check(Version(1)).await;

    // What came before the step expires by the time that passes. The rest does once somebody vouches for it.
    let fresh = db.history.usage().pack_bytes / if pages == 1 { 5 } else { 8 };
    for _ in 0..2 {
        world.clock.pass(31 * DAY);
        collect(&db).await;
    }
    assert!(db.history.versions().pin(Version(4)).is_err());
    if !is_vouched_for {
        db.check(Version(5)).await;
        db.history.times().vouch_for(world.clock.wall());
        collect(&db).await;
    }
    assert_eq!(db.history.times().oldest().await.unwrap(), db.head());
    assert!(matches!(db.history.times().version_at(db.versions[7].0.time).await, Err(Error::OutOfRange(_))));
    assert!(world.pack_bytes().await * 10 <= fresh * 13);
    // Three small commits on their own are not worth rewriting the database for.
    assert!(db.history.versions().pin(Version(7)).is_err() || (pages, is_vouched_for) == (1, false));
}

#[tokio::test]
async fn a_clock_that_is_wrong_for_longer_than_the_window_does_not_eat_the_present() {
    for pause in [SECOND, HOUR, 100 * DAY] {
        let world = World::new();
        let (mut db, server) = (world.create(1).await, world.server());
        db.move_to(server.clone()).await;
        db.history.times().set_retention(20 * SECOND).await.unwrap();
        db.load(100).await;
        world.clock.jump(120_000_000);
        let true_time = || Timestamp(world.clock.wall().0 - 120_000_000);
        for _ in 0..60 {
            db.load(100).await;
            world.clock.pass(pause);
            db.history.times().vouch_for(true_time());
            server.trusted_clock().set(true_time());
            db.history.collect_now().await.unwrap();
        }
        db.load(100).await;
        world.clock.pass(30 * SECOND);
        db.history.collect_now().await.unwrap();
        world.clock.jump(-120_000_000);
        db.move_to(world.server()).await;
        let now = world.clock.wall();
        let (expected, _) = db.versions.iter().rfind(|(commit, _)| commit.time <= now).unwrap();
        // Every commit had been made by now, so that one is no answer. But it is inside the window.
        assert!(is_unknown(db.history.times().version_at(now).await));
        assert!(db.history.times().oldest().await.unwrap().version <= expected.version);
        db.check(expected.version).await;
    }
}

#[tokio::test]
async fn an_old_step_of_the_clock_lets_nobody_vouch_for_a_new_one() {
    let world = World::new();
    let mut db = world.create(1).await;
    world.clock.pass(HOUR);
    db.move_to(world.server()).await;
    world.clock.pass(40 * DAY);
    db.load(100).await;
    db.load(100).await;
    world.clock.jump(10_000 * HOUR_IN_MICROS);
    for (days, is_kept) in [(0, true), (29, true), (2, false)] {
        world.clock.pass(days * DAY);
        db.history.times().vouch_for(world.clock.wall());
        db.history.collect_now().await.unwrap();
        assert_eq!(db.history.versions().pin(Version(1)).is_ok(), is_kept);
    }
}

#[tokio::test]
async fn vouching_for_a_clock_that_is_overruled_does_not_eat_the_window() {
    let (world, error) = (World::new(), 10_000 * HOUR_IN_MICROS);
    let server = world.server();
    let mut db = world.create_on(server.clone(), 1).await;
    world.clock.jump(error);
    db.history.collect_now().await.unwrap();
    world.clock.pass(40 * DAY);
    let true_time = Timestamp(world.clock.wall().0 - error as u64);
    server.trusted_clock().compare_with(vec![true_time, true_time]);
    db.load(100).await;
    db.load(100).await;
    db.history.times().vouch_for(world.clock.wall());
    db.history.collect_now().await.unwrap();
    db.check(Version(1)).await;
}

#[tokio::test]
async fn nor_does_it_after_a_crash_with_commits_that_are_not_folded() {
    let (world, error) = (World::new(), 10_000 * HOUR_IN_MICROS);
    let server = world.server();
    let mut db = world.create_on(server.clone(), 1).await;
    world.clock.jump(error);
    db.history.collect_now().await.unwrap();
    world.clock.pass(40 * DAY);
    db.history.times().set_retention(30 * DAY).await.unwrap();
    let true_time = Timestamp(world.clock.wall().0 - error as u64);
    server.trusted_clock().compare_with(vec![true_time, true_time]);
    db.load(100).await;
    db.load(100).await;
    db.move_to(server).await;
    db.history.times().vouch_for(world.clock.wall());
    db.history.collect_now().await.unwrap();
    db.check(Version(1)).await;
}

#[tokio::test]
async fn an_outage_that_another_clock_has_made_up_for_cannot_be_vouched_for_again() {
    for has_moved in [false, true] {
        let world = World::new();
        let (mut db, server) = (world.create(1).await, world.server());
        world.clock.pass(40 * DAY);
        db.move_to(server.clone()).await;
        db.load(100).await;
        db.load(100).await;
        db.history.fold().await.unwrap();
        let true_time = world.clock.wall();
        world.clock.jump(10_000 * HOUR_IN_MICROS);
        server.trusted_clock().second(true_time);
        if has_moved {
            db.move_to(server).await;
        }
        for (days, is_kept) in [(0, true), (29, true), (2, false)] {
            world.clock.pass(days * DAY);
            db.history.times().vouch_for(world.clock.wall());
            db.history.collect_now().await.unwrap();
            assert_eq!(db.history.versions().pin(Version(1)).is_ok(), is_kept);
        }
    }
}

#[tokio::test]
async fn restarts_of_a_lone_server_do_not_keep_an_outage_from_being_vouched_for() {
    let world = World::new();
    let mut db = world.create(1).await;
    world.clock.pass(100 * DAY);
    let outage = 100 * DAY.as_micros() as u64;
    for day in 0..33 {
        let server = world.server();
        server.trusted_clock().set(Timestamp(world.clock.wall().0 - outage));
        db.move_to(server).await;
        world.clock.pass(DAY - HOUR);
        db.load(100).await;
        db.history.fold().await.unwrap();
        db.load(100).await;
        if day < 32 {
            world.clock.pass(HOUR);
        }
    }
    db.history.times().vouch_for(world.clock.wall());
    db.history.collect_now().await.unwrap();
    assert!(matches!(db.history.times().version_at(db.versions[1].0.time).await, Err(Error::OutOfRange(_))));
    db.check_window().await;
}

#[tokio::test]
async fn a_trusted_clock_lets_a_new_owner_count_the_time_before_it_came() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.history.times().set_retention(HOUR).await.unwrap();
    db.load(100).await;
    db.load(100).await;
    db.history.close();
    world.clock.pass(DAY);
    let server = world.server();
    // The other machine's clock is the wrong one.
    server.trusted_clock().set(Timestamp(u64::MAX));
    db.move_to(server).await;
    assert!(matches!(db.history.times().version_at(db.head().time).await, Err(Error::OutOfRange(_))));
    db.load(100).await;
    db.history.collect_now().await.unwrap();
    assert!(db.history.versions().pin(Version(1)).is_err());
    db.check(Version(2)).await;
}

#[tokio::test]
async fn an_outage_is_believed_after_one_window_if_another_clock_agrees() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.history.times().set_retention(HOUR).await.unwrap();
    world.clock.pass(DAY);
    db.move_to(world.server()).await;
    db.load(100).await;
    db.load(100).await;
    world.clock.pass(2 * HOUR);
    db.history.collect_now().await.unwrap();
    assert!(db.history.versions().pin(Version(1)).is_ok());

    db.history.times().vouch_for(world.clock.wall());
    db.history.collect_now().await.unwrap();
    assert!(db.history.versions().pin(Version(1)).is_err());
}

#[tokio::test]
async fn a_clock_that_has_been_behind_does_not_eat_the_window() {
    for has_restarted in [false, true] {
        let world = World::new();
        let (mut db, mut server) = (world.create(1).await, world.server());
        db.load(100).await;
        world.clock.pass(40 * DAY);
        let tally = world.clock.wall();
        server.trusted_clock().set(tally);
        world.clock.jump(-1000 * HOUR_IN_MICROS);
        if has_restarted {
            server = world.server();
            server.trusted_clock().compare_with(vec![tally]);
        }
        db.move_to(server).await;
        db.load(100).await;
        db.load(100).await;
        db.history.fold().await.unwrap();

        world.clock.jump(1000 * HOUR_IN_MICROS);
        for (days, is_kept) in [(29, true), (2, false)] {
            world.clock.pass(days * DAY);
            let next = world.server();
            next.trusted_clock().second(world.clock.wall());
            db.move_to(next).await;
            db.history.collect_now().await.unwrap();
            assert_eq!(db.history.versions().pin(Version(2)).is_ok(), is_kept);
        }
    }
}

#[tokio::test]
async fn nor_does_it_if_its_owner_dies_before_the_fold() {
    let world = World::new();
    let (mut db, server) = (world.create(1).await, world.server());
    db.load(100).await;
    world.clock.pass(40 * DAY);
    server.trusted_clock().set(world.clock.wall());
    world.clock.jump(-1000 * HOUR_IN_MICROS);
    db.move_to(server).await;
    db.load(100).await;
    db.load(100).await;

    world.clock.jump(1000 * HOUR_IN_MICROS);
    let next = world.server();
    next.trusted_clock().second(world.clock.wall());
    db.move_to(next).await;
    db.history.fold().await.unwrap();
    db.history.collect_now().await.unwrap();
    assert!(db.history.versions().pin(Version(2)).is_ok(), "collected inside the window");
}

#[tokio::test]
async fn nor_if_the_next_owners_die_too_and_the_window_still_ends_on_time() {
    let world = World::new();
    let (mut db, server) = (world.create(1).await, world.server());
    db.load(100).await;
    world.clock.pass(40 * DAY);
    server.trusted_clock().set(world.clock.wall());
    world.clock.jump(-600 * HOUR_IN_MICROS);
    db.move_to(server).await;
    db.load(100).await;
    db.history.fold().await.unwrap();
    // The manifest now has a note, but of a smaller error.
    world.clock.pass(300 * HOUR);
    world.clock.jump(-300 * HOUR_IN_MICROS);
    db.load(100).await;
    db.load(100).await;

    world.clock.jump(900 * HOUR_IN_MICROS);
    db.move_to(world.server()).await;
    for (days, is_kept) in [(29, true), (2, false)] {
        world.clock.pass(days * DAY);
        let next = world.server();
        next.trusted_clock().second(world.clock.wall());
        db.move_to(next).await;
        db.history.collect_now().await.unwrap();
        assert_eq!(db.history.versions().pin(Version(3)).is_ok(), is_kept);
    }
}

#[tokio::test]
async fn two_machines_overrule_a_third_and_one_does_not() {
    for hours in [-10_000, 10_000] {
        let (world, error) = (World::new(), hours * HOUR_IN_MICROS);
        let (server, time) = (world.server(), world.clock.wall());
        let wrong = Timestamp(time.0.strict_add_signed(error));
        for others in [vec![wrong], vec![wrong, time]] {
            server.trusted_clock().compare_with(others);
            assert_eq!(server.trusted_clock().date(), time);
        }
        world.clock.jump(error);
        server.trusted_clock().compare_with(vec![time, time]);
        // The next look misses one of them.
        server.trusted_clock().compare_with(vec![time]);
        let mut db = world.create_on(server, 1).await;
        db.load(1).await;
        assert_eq!(db.head().time.0, time.0 + 1);
    }
}

#[tokio::test]
async fn an_overruled_clock_that_another_is_ahead_of_neither_eats_the_window_nor_drags_commits() {
    let world = World::new();
    let (server, time) = (world.server(), world.clock.wall());
    let mut db = world.create_on(server.clone(), 1).await;
    db.load(100).await;
    db.load(100).await;
    world.clock.jump(1000 * HOUR_IN_MICROS);
    let further = Timestamp(time.0 + 10_000 * HOUR_IN_MICROS as u64);
    server.trusted_clock().compare_with(vec![time, time, time, further]);
    server.trusted_clock().second(further);
    assert_eq!(server.trusted_clock().now(), Some(time));
    assert!(db.history.times().sure_time().0 < time.0 + 1_000_000);
    db.history.collect_now().await.unwrap();
    db.check(Version(1)).await;
}

#[tokio::test]
async fn dead_servers_reports_that_bear_out_a_slow_clock_do_not_eat_the_window() {
    let world = World::new();
    let (mut db, server, died) = (world.create(1).await, world.server(), world.clock.wall());
    db.load(100).await;
    world.clock.pass(40 * DAY);
    world.clock.jump(-960 * HOUR_IN_MICROS);
    server.trusted_clock().check_against([died, died]);
    world.clock.jump(960 * HOUR_IN_MICROS);
    assert_eq!((server.trusted_clock().date(), server.trusted_clock().latest()), (died, world.clock.wall()));
    db.move_to(server.clone()).await;
    db.load(100).await;
    db.load(100).await;
    db.history.fold().await.unwrap();

    world.clock.pass(HOUR);
    assert_eq!(server.trusted_clock().date(), world.clock.wall());
    let next = world.server();
    next.trusted_clock().second(world.clock.wall());
    db.move_to(next).await;
    db.history.collect_now().await.unwrap();
    assert!(db.history.versions().pin(Version(2)).is_ok(), "collected inside the window");
}

#[tokio::test]
async fn a_clock_that_was_once_ahead_does_not_stop_collection() {
    let world = World::new();
    let server = world.server();
    server.trusted_clock().recall(Timestamp(world.clock.wall().0 + 10_000 * HOUR_IN_MICROS as u64));
    let mut db = world.create_on(server, 1).await;
    db.load(100).await;
    db.load(100).await;
    world.clock.pass(31 * DAY);
    db.history.collect_now().await.unwrap();
    assert!(db.history.versions().pin(Version(1)).is_err());
}

fn is_unknown(answer: Result<Commit, Error>) -> bool {
    matches!(answer, Err(Error::OutOfRange(why)) if why.contains("a server's clock was wrong"))
}

#[tokio::test]
async fn the_times_of_commits_that_a_wrong_date_has_dragged_ahead_are_refused_for_good() {
    for is_read in [false, true] {
        let world = World::new();
        let mut db = world.create(1).await;
        db.load(10).await;
        let sound = db.head();
        world.clock.pass(HOUR);
        let before = world.clock.wall();

        world.clock.jump(48 * HOUR_IN_MICROS);
        match is_read {
            true => _ = db.history.times().version_at(world.clock.wall()).await.unwrap(),
            false => _ = db.edit([1]).await,
        }
        world.clock.jump(-48 * HOUR_IN_MICROS);
        let dragged = db.edit([1]).await;
        world.clock.pass(HOUR);
        let after = world.clock.wall();
        assert!(is_unknown(db.history.times().version_at(after).await));

        // The wrong date has come, and the owner and its fork's are new.
        world.clock.pass(3 * DAY);
        db.move_to(world.server()).await;
        let later = db.edit([1]).await;
        let fork = db.fork(later.version, 2, world.server()).await;
        for history in [&db.history, &fork.history] {
            assert!(is_unknown(history.times().version_at(after).await));
            assert_eq!(history.times().version_at(before).await.unwrap(), sound);
            assert_eq!(history.times().version_at(dragged.time).await.unwrap(), dragged);
            assert_eq!(history.times().version_at(Timestamp(later.time.0 - 1)).await.unwrap(), dragged);
        }
        db.check(dragged.version).await;
    }
}

#[tokio::test(start_paused = true)]
async fn they_are_though_nobody_asks_until_that_date_has_come_and_another_owner_dated_them() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    world.clock.jump(48 * HOUR_IN_MICROS);
    db.edit([1]).await;
    world.clock.jump(-48 * HOUR_IN_MICROS);
    db.move_to(world.server()).await;
    world.clock.pass(HOUR);
    let after = world.clock.wall();
    tokio::time::sleep(Duration::from_secs(120)).await;
    world.clock.pass(3 * DAY);
    assert!(is_unknown(db.history.times().version_at(after).await));
}

#[tokio::test]
async fn a_date_that_is_only_behind_puts_no_time_in_doubt() {
    for hours in [48, 400_000] {
        let world = World::new();
        let mut db = world.create(1).await;
        db.load(10).await;
        let (first, time) = (db.head(), Timestamp(world.clock.wall().0 + HOUR_IN_MICROS as u64));
        world.clock.pass(DAY);
        db.edit([1]).await;
        db.history.fold().await.unwrap();
        world.clock.jump(-hours * HOUR_IN_MICROS);
        db.move_to(world.server()).await;
        db.edit([1]).await;
        assert_eq!(db.history.times().version_at(time).await.unwrap(), first);
    }
}

#[tokio::test]
async fn a_date_that_jumps_ahead_refuses_nothing_as_expired() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.history.times().set_retention(200 * SECOND).await.unwrap();
    db.load(10).await;
    let first = db.head();
    db.edit([1]).await;
    world.clock.jump(250_000_000);
    for (seconds, is_open) in [(199, true), (2, false)] {
        world.clock.pass(seconds * SECOND);
        assert_eq!(db.history.times().version_at(first.time).await.is_ok(), is_open);
    }
}

#[tokio::test]
async fn nor_does_one_that_is_put_right_after_a_restart() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.history.times().set_retention(25 * SECOND).await.unwrap();
    db.load(10).await;
    world.clock.jump(-50_000_000);
    world.clock.pass(30 * SECOND);
    db.move_to(world.server()).await;
    let replaced = db.edit([1]).await;
    db.edit([1]).await;
    world.clock.jump(50_000_000);
    assert!(db.history.times().oldest().await.unwrap().version <= replaced.version);
}

#[tokio::test]
async fn what_a_slow_clock_dates_has_its_whole_window_though_the_others_word_is_old() {
    // The second server has never had the right date, and the first is too little behind for the others to show it.
    for (behind, has_started_behind) in [(4_000_000, false), (50_000_000, true)] {
        let world = World::new();
        let (mut db, mut server) = (world.create(1).await, world.server());
        db.history.times().set_retention(40 * SECOND).await.unwrap();
        db.load(10).await;
        world.clock.pass(HOUR);
        let word = Timestamp(world.clock.wall().0 - 5_000_000);
        world.clock.jump(-behind);
        if has_started_behind {
            server = world.server();
        }
        server.trusted_clock().compare_with(vec![word, word]);
        db.move_to(server).await;
        let replaced = db.edit([1]).await;
        db.edit([1]).await;
        world.clock.jump(behind);

        for (seconds, is_open) in [(39, true), (61, false)] {
            world.clock.pass(seconds * SECOND);
            let next = world.server();
            next.trusted_clock().second(world.clock.wall());
            db.move_to(next).await;
            assert_eq!(db.history.times().oldest().await.unwrap().version <= replaced.version, is_open);
        }
    }
}

#[tokio::test]
async fn all_the_times_at_which_the_date_was_ahead_are_refused_though_some_of_those_dates_have_come() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    let mut sound = Vec::new();
    for _ in 0..2 {
        world.clock.pass(3 * HOUR);
        let commit = db.edit([1]).await;
        sound.push((Timestamp(commit.time.0 + 1), commit));
        world.clock.jump(HOUR_IN_MICROS);
        let mut doubtful = Vec::new();
        for _ in 0..4 {
            world.clock.pass(HOUR);
            db.edit([1]).await;
            doubtful.push(Timestamp(world.clock.wall().0 - HOUR_IN_MICROS as u64 / 2));
        }
        world.clock.jump(-HOUR_IN_MICROS);
        for time in doubtful {
            assert!(is_unknown(db.history.times().version_at(time).await));
        }
    }
    for (time, commit) in sound {
        assert_eq!(db.history.times().version_at(time).await.unwrap(), commit);
    }
}

#[tokio::test]
async fn they_are_refused_too_if_the_date_leapt_while_no_server_ran() {
    #[derive(Debug)]
    enum Then {
        Commits,
        StaysIdle,
        Reopens,
        Restarts,
    }
    for then in [Then::Commits, Then::StaysIdle, Then::Reopens, Then::Restarts] {
        let world = World::new();
        let mut db = world.create(1).await;
        db.load(10).await;
        let sound = db.head();
        world.clock.pass(2 * HOUR);
        db.history.fold().await.unwrap();

        world.clock.jump(HOUR_IN_MICROS);
        let (mut server, mut doubtful) = (world.server(), Vec::new());
        for _ in 0..4 {
            server = world.server();
            db.move_to(server.clone()).await;
            world.clock.pass(HOUR);
            db.edit([1]).await;
            db.history.fold().await.unwrap();
            doubtful.push(Timestamp(world.clock.wall().0 - HOUR_IN_MICROS as u64 / 2));
        }
        if let Then::StaysIdle | Then::Reopens = then {
            world.clock.pass(3 * HOUR);
        }
        world.clock.jump(-HOUR_IN_MICROS);
        match then {
            Then::Commits => _ = db.edit([1]).await,
            Then::StaysIdle => {}
            Then::Reopens => db.move_to(server).await,
            Then::Restarts => db.move_to(world.server()).await,
        }
        for time in doubtful {
            assert!(is_unknown(db.history.times().version_at(time).await), "{then:?}");
        }

        world.clock.pass(2 * HOUR);
        let later = db.edit([1]).await;
        world.clock.pass(2 * HOUR);
        for commit in [sound, later] {
            let time = Timestamp(commit.time.0 + HOUR_IN_MICROS as u64);
            assert_eq!(db.history.times().version_at(time).await.unwrap(), commit, "{then:?}");
        }
    }
}

#[tokio::test]
async fn a_downtime_puts_no_time_in_doubt_and_neither_does_a_later_jump_that_dates_nothing() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    world.clock.pass(DAY);
    db.move_to(world.server()).await;
    let commit = db.edit([1]).await;
    for hours in [0, 2, -2] {
        world.clock.pass(HOUR);
        world.clock.jump(hours * HOUR_IN_MICROS);
        assert_eq!(db.history.times().version_at(Timestamp(commit.time.0 + 1)).await.unwrap(), commit);
    }
}

#[tokio::test]
async fn after_any_steps_that_end_at_the_right_date_a_time_is_exact_or_refused() {
    for seed in 0..300 {
        let (world, mut random) = (World::new(), fastrand::Rng::with_seed(seed));
        let server = world.server();
        server.trusted_clock().set(world.clock.wall());
        let mut db = world.create_on(server.clone(), 1).await;
        db.load(10).await;
        let (mut error, mut truths) = (0, Vec::new());
        for round in 0..6 {
            let size = [7, 30, 120, 3600, 86_400][random.usize(..5)] * 1_000_000;
            let next = if round == 0 || round == 5 { 0 } else { size * random.i64(-1..=1) };
            world.clock.jump(next - std::mem::replace(&mut error, next));
            for left in (0..random.u32(1..4)).rev() {
                world.clock.pass(random.u32(1..200) * SECOND);
                db.edit([1]).await;
                // A commit's own date opens that commit, so no such time is asked for.
                world.clock.pass(Duration::from_micros(random.u64(1..200_000_000)));
                truths.push((
                    Timestamp(world.clock.wall().0.strict_add_signed(-error)),
                    db.head(),
                    round == 0 && left > 0,
                ));
            }
            if random.bool() {
                db.move_to(server.clone()).await;
            }
        }
        world.clock.pass(2 * DAY);
        db.move_to(world.server()).await;
        truths.push((world.clock.wall(), db.head(), true));
        for (time, commit, must_open) in truths {
            match db.history.times().version_at(time).await {
                Ok(answer) => assert_eq!(answer, commit, "seed {seed}"),
                Err(refusal) if must_open => panic!("seed {seed}: {refusal}"),
                refusal => assert!(is_unknown(refusal), "seed {seed}"),
            }
        }
    }
}

#[tokio::test]
async fn a_date_that_goes_wrongly_back_after_a_downtime_costs_no_time_once_it_is_put_right() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    world.clock.pass(DAY);
    db.move_to(world.server()).await;
    let first = db.edit([1]).await;
    world.clock.pass(DAY);
    db.edit([1]).await;
    let time = Timestamp(first.time.0 + 1);
    world.clock.jump(-HOUR_IN_MICROS);
    assert!(is_unknown(db.history.times().version_at(time).await));
    world.clock.jump(HOUR_IN_MICROS);
    assert_eq!(db.history.times().version_at(time).await.unwrap(), first);
    db.move_to(world.server()).await;
    assert_eq!(db.history.times().version_at(time).await.unwrap(), first);
}

#[tokio::test]
async fn a_date_that_was_ahead_from_the_creation_puts_all_in_doubt_and_one_that_has_drifted_does_not() {
    for (seconds, is_drift) in [(3600, false), (8, true)] {
        let world = World::new();
        let mut db = world.create(1).await;
        db.load(10).await;
        let time = Timestamp(db.head().time.0 + 1);
        world.clock.pass(DAY);
        db.edit([1]).await;
        world.clock.pass(DAY);
        world.clock.jump(-seconds * 1_000_000);
        let answer = db.history.times().version_at(time).await;
        assert!(if is_drift { answer.is_ok() } else { is_unknown(answer) });
    }
}

#[tokio::test]
async fn a_date_that_steps_all_the_time_does_not_grow_the_manifest() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    for _ in 0..500 {
        world.clock.pass(30 * SECOND);
        world.clock.jump(2_000_000);
        db.edit([1]).await;
    }
    db.history.fold().await.unwrap();
    let stored = world.stores.commits.scan(vec![0].into()..vec![0xff].into(), 1000).await.unwrap();
    let largest = stored.iter().map(|(_, value)| value.len()).max().unwrap();
    assert!(largest < 16_000, "{largest}");
}

#[tokio::test]
async fn reports_that_are_held_up_overrule_no_right_clock() {
    let world = World::new();
    let server = world.server();
    let lead_after_word = |late: u64| {
        world.clock.pass(Duration::from_secs(3));
        let wall = world.clock.wall().0;
        server
            .trusted_clock()
            .compare_within(vec![Timestamp(wall - late * 1_000_000); 2], Duration::from_millis(50));
        (wall - server.trusted_clock().date().0) / 1_000_000
    };
    assert_eq!([0, 5, 9, 5, 0, 5, 5, 0].map(lead_after_word), [0; 8]);
    assert_eq!([5; 6].map(lead_after_word), [0, 0, 0, 0, 5, 5], "word that stays behind is believed");
}

/// Commits twice, an hour apart. Returns times just after each, and one between them that is far from both.
async fn two_commits(world: &World, db: &mut Database) -> ([Timestamp; 2], (Timestamp, Commit)) {
    let mut commits = Vec::new();
    for _ in 0..2 {
        world.clock.pass(HOUR);
        commits.push(db.edit([1]).await);
    }
    let after = |at: usize, seconds: u64| Timestamp(commits[at].time.0 + seconds * 1_000_000);
    world.clock.pass(HOUR);
    ([after(0, 2), after(1, 2)], (after(0, 600), commits[0]))
}

#[tokio::test]
async fn a_date_that_was_behind_from_a_boot_bars_the_times_just_after_its_commits() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    let (sound, before) = (db.head(), Timestamp(db.head().time.0 + 1));
    world.clock.pass(DAY);
    db.move_to(world.server()).await;
    let (near, (far, commit)) = two_commits(&world, &mut db).await;
    world.clock.jump(60_000_000);
    let later = db.edit([1]).await;
    for _ in 0..2 {
        world.clock.pass(HOUR);
        for time in near {
            assert!(is_unknown(db.history.times().version_at(time).await));
        }
        for (time, commit) in [(before, sound), (far, commit), (Timestamp(later.time.0 + 1), later)] {
            assert_eq!(db.history.times().version_at(time).await.unwrap(), commit);
        }
        db.move_to(world.server()).await;
    }
}

#[tokio::test]
async fn a_step_ahead_bars_no_earlier_time_if_it_is_taken_back_or_sets_the_date_or_is_drift() {
    for (start, steps) in [(0, &[60, -60][..]), (0, &[4]), (-86_400, &[86_400 + 60])] {
        let world = World::new();
        let mut db = world.create(1).await;
        db.load(10).await;
        let (near, _) = two_commits(&world, &mut db).await;
        if start != 0 {
            db.history.fold().await.unwrap();
            world.clock.jump(start * 1_000_000);
            db.move_to(world.server()).await;
        }
        for seconds in steps {
            world.clock.jump(seconds * 1_000_000);
            db.history.times().oldest().await.unwrap();
        }
        for time in near {
            assert!(db.history.times().version_at(time).await.is_ok(), "{steps:?}");
        }
    }
}

#[tokio::test]
async fn nor_does_it_bar_one_at_which_two_other_machines_bore_the_date_out() {
    let world = World::new();
    let server = world.server();
    let mut db = world.create_on(server.clone(), 1).await;
    db.load(10).await;
    let mut times = Vec::new();
    for _ in 0..10 {
        world.clock.pass(20 * SECOND);
        server.trusted_clock().compare_with(vec![world.clock.wall(); 2]);
        times.push(Timestamp(db.edit([1]).await.time.0 + 1));
    }
    world.clock.jump(30_000_000);
    server.trusted_clock().compare_with(vec![world.clock.wall(); 2]);
    assert!(db.history.times().version_at(times[0]).await.is_ok());
    assert!(is_unknown(db.history.times().version_at(times[9]).await));
}

#[tokio::test]
async fn a_date_that_was_put_back_costs_after_a_reboot_only_the_times_just_after_commits() {
    let world = World::new();
    let mut db = world.create(1).await;
    db.load(10).await;
    world.clock.pass(HOUR);
    world.clock.jump(-8_000_000);
    db.history.times().oldest().await.unwrap();
    let (near, (far, commit)) = two_commits(&world, &mut db).await;
    for _ in 0..2 {
        db.move_to(world.server()).await;
        for time in near {
            assert!(is_unknown(db.history.times().version_at(time).await));
        }
        assert_eq!(db.history.times().version_at(far).await.unwrap(), commit);
        db.history.fold().await.unwrap();
    }
}

#[tokio::test]
async fn a_commit_of_a_passing_owner_that_the_others_say_is_slow_shows_at_no_earlier_time() {
    for (others, has_started_slow) in [(2, false), (1, false), (2, true)] {
        let world = World::new();
        let (mut db, mut slow) = (world.create(1).await, world.server());
        db.load(10).await;
        world.clock.pass(HOUR);
        let (word, age) = (vec![world.clock.wall(); others], Duration::from_millis(50));
        slow.trusted_clock().compare_within(word.clone(), age);
        slow.trusted_clock().watch();
        world.clock.jump(-40_000_000);
        if has_started_slow {
            slow = world.server();
            slow.trusted_clock().compare_within(word.clone(), age);
        }
        db.move_to(slow).await;
        let commit = db.edit([1]).await;
        db.move_to(world.server()).await;
        world.clock.jump(40_000_000);
        world.clock.pass(HOUR);
        db.move_to(world.server()).await;
        assert!(is_unknown(db.history.times().version_at(Timestamp(word[0].0 - 1)).await));
        assert_eq!(db.history.times().version_at(Timestamp(word[0].0 + 5_000_000)).await.unwrap(), commit);
    }
}

#[tokio::test]
async fn a_commit_of_a_new_owner_whose_date_has_just_stepped_ahead_is_missing_at_no_later_time() {
    let world = World::new();
    let (mut db, fast) = (world.create(1).await, world.server());
    db.load(10).await;
    world.clock.pass(HOUR);
    let made = world.clock.wall();
    fast.trusted_clock().compare_within(vec![made; 2], Duration::from_millis(50));
    fast.trusted_clock().watch();
    world.clock.jump(40_000_000);
    db.move_to(fast).await;
    let commit = db.edit([1]).await;
    world.clock.jump(-40_000_000);
    world.clock.pass(HOUR);
    db.move_to(world.server()).await;
    assert!(is_unknown(db.history.times().version_at(Timestamp(made.0 + 1)).await));
    assert_eq!(db.history.times().version_at(Timestamp(made.0 + 45_000_000)).await.unwrap(), commit);
}

#[tokio::test]
async fn a_time_after_a_step_waits_for_the_other_machines_to_judge_that() {
    for is_common in [false, true] {
        let world = World::new();
        let server = world.server();
        let mut db = world.create_on(server.clone(), 1).await;
        db.load(10).await;
        let hear = |behind: u64| {
            let word = vec![Timestamp(world.clock.wall().0 - behind); 2];
            server.trusted_clock().compare_within(word, Duration::from_millis(50));
        };
        hear(0);
        world.clock.pass(SECOND);
        world.clock.jump(8_000_000);
        let commit = db.edit([1]).await;
        let time = Timestamp(commit.time.0 + 1);
        for _ in 0..3 {
            world.clock.pass(3 * SECOND);
            assert!(matches!(db.history.times().version_at(time).await, Err(Error::Unavailable(_))));
            hear(8_000_000 * u64::from(!is_common));
            if is_common {
                break;
            }
        }
        assert_eq!(db.history.times().version_at(time).await.unwrap(), commit);
        let true_time = Timestamp(commit.time.0 - 7_000_000);
        assert!(is_unknown(db.history.times().version_at(true_time).await));
    }
}
