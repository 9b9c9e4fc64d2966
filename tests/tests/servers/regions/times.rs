//! The times that a source closes, so that its follower can answer for them.

use pagefold_protocol::region::{Answer, BATCH_BYTES, Change, Request, Step};
use pagefold_tests::{Following, Pagefold, Sql, WrongClock, connect};

use super::{attempt_within, now, run};
use crate::cells::{TwoCells, group_of};
use crate::{admin, eventually};

#[test]
fn a_group_that_is_added_to_a_source_closes_times_too() {
    let (cells, follower) = (TwoCells::new(), Pagefold::serve());
    let first = cells.serve_first();
    let following = Following::start(&first.url, &follower.url);
    following.catch_up();
    let second = cells.serve([0, 0]);
    let create = |name: &String| second.open(name).run("CREATE TABLE t(a)");
    let mut names = (0..).map(|number| format!("shop{number}")).inspect(create);
    let name = names.find(|name| group_of(&second, name) == 1).unwrap();
    let idle = format!("{}&at={}", follower.uri(&name), now());
    eventually("that time had come", || connect(&idle).is_ok());
}

#[test]
fn a_promotion_that_is_called_off_has_vouched_for_no_time_that_a_later_commit_gets() {
    let clock = WrongClock::right();
    let (source, follower) = (clock.serve(&[]), Pagefold::serve());
    source.open("shop").run("CREATE TABLE t(a)");
    Following::start(&source.url, &follower.url).catch_up();
    let step = |url, step| admin(url).region_step(&"shop".parse().unwrap(), None, step).unwrap();
    let Ok(Answer::Overview(own)) = admin(&follower.url).ask_region(None, Request::Describe) else {
        panic!()
    };
    admin(&source.url).ask_region(None, Request::Change(Change::Fence(own.identity))).unwrap();
    let Answer::Holding(before) = step(&follower.url, Step::Append(None)) else { panic!() };
    let last = Step::Read { after: before.place, most_bytes: BATCH_BYTES, is_last: true };
    let Answer::Sent(sent) = step(&source.url, last) else { panic!() };
    let Answer::Holding(after) = step(&follower.url, Step::Append(Some(sent.batch))) else { panic!() };

    clock.set_ahead_by(-30);
    run(&source.url, "promote --follower-was-not-promoted");
    source.open("shop").run("INSERT INTO t VALUES (1)");
    let time = super::commits(&source.url, "shop").remove(0)["time"].take();
    assert!(time.as_str() > Some(&pagefold_format::words::time(after.through)));
}

#[test]
fn a_source_answers_for_no_time_by_which_its_follower_may_have_commits_of_its_own() {
    for is_down in [false, true] {
        let (mut source, follower) = (Pagefold::serve(), Pagefold::serve());
        source.open("shop").run("CREATE TABLE t AS SELECT 1");
        let (following, mut before) = (Following::start(&source.url, &follower.url), now());
        eventually("it had come", || connect(&format!("{}&at={before}", follower.uri("shop"))).is_ok());
        drop(following);
        if is_down {
            source.kill();
            attempt_within("3s", &follower.url, "promote --source-is-down --accept-two-histories").unwrap();
            source.start();
        } else {
            before = now();
            run(&follower.url, "promote");
        }
        follower.open("shop").run("DELETE FROM t");
        let (uri, after) = (source.uri("shop"), now());
        let rows = |time| {
            connect(&format!("{uri}&at={time}&timeout=2s")).ok().map(|db| db.number("SELECT count(*) FROM t"))
        };
        assert_eq!([&before, &after].map(rows), [Some(1), None]);
        run(&follower.url, "promote");
        source.kill();
        source.start();
        assert_eq!([&before, &after].map(rows), [Some(1), None]);
    }
}
