//! A source that has been down takes no writes until it hears that its follower was not promoted.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use pagefold_protocol::region::{Answer, Change, DOWN_AFTER, Peer, Promotion, Request};
use pagefold_tests::{Following, Pagefold, Sql, binary, retry};
use rustix::process::Signal;

use super::{assert_fails, assert_in_doubt, is_rerun_with_short_timeout, open, run};
use crate::rack::Rack;

fn write(url: &str) {
    let db = open(url, "shop");
    retry(&db, || db.execute_batch("CREATE TABLE IF NOT EXISTS t(a); INSERT INTO t VALUES (1)"));
}

#[test]
fn a_source_that_restarts_goes_on_at_the_word_of_follow_or_of_an_operator() {
    if is_rerun_with_short_timeout() {
        return;
    }
    let [mut source, follower] = [(); 2].map(|()| Pagefold::serve());
    let (url, following) = (source.url.clone(), Following::start(&source.url, &follower.url));
    let mut restart = || {
        source.kill();
        source.start();
    };
    following.catch_up();
    restart();
    write(&url);
    following.catch_up();
    drop(following);

    restart();
    assert_in_doubt(&url, "shop");
    assert_fails(&url, "promote", "is a source");
    run(&url, "promote --follower-was-not-promoted");
    write(&url);
    run(&url, "promote --forget-follower");
    restart();
    write(&url);

    // A follower that has been forgotten can be promoted for a drill, and the source goes on.
    assert_fails(&follower.url, "promote", "forget this follower");
    run(&follower.url, "promote --source-is-down --accept-two-histories");
    [&url, &follower.url].into_iter().for_each(|url| write(url));
}

#[test]
fn a_follow_that_restarts_does_not_bring_back_a_forgotten_follower() {
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    let following = Following::start(&source.url, &follower.url);
    crate::eventually("it followed", || run(&follower.url, "status").contains("with a lag"));
    run(&source.url, "promote --forget-follower");
    assert!(!following.end());
    assert!(!Following::start(&source.url, &follower.url).end());
    assert!(!run(&source.url, "status").contains("is followed"));
    Following::start_as(follower.client(binary()).args(["follow", "--rejoin"]), &source.url).catch_up();
}

#[test]
fn nor_one_that_was_forgotten_during_its_first_copy() {
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    let ask = |it: &Pagefold, request| crate::admin(&it.url).ask_region(None, request).unwrap();
    let peer = |it: &Pagefold| {
        let Answer::Overview(overview) = ask(it, Request::Describe) else { panic!() };
        Peer { identity: overview.identity, url: it.url.clone() }
    };
    ask(&follower, Request::Change(Change::Follow(peer(&source))));
    ask(&source, Request::Change(Change::AddFollower(peer(&follower))));
    run(&source.url, "promote --forget-follower");
    assert!(!Following::start(&source.url, &follower.url).end());
    assert!(!run(&source.url, "status").contains("is followed"));
}

#[test]
fn a_follow_that_restarts_after_a_promotion_still_fences_the_source() {
    let [mut source, follower] = [(); 2].map(|()| Pagefold::serve());
    write(&source.url);
    Following::start(&source.url, &follower.url).catch_up();
    source.kill();
    crate::admin(&follower.url)
        .ask_region(None, Request::Change(Change::Promote(Promotion::Partial)))
        .unwrap();
    let following = Following::start(&source.url, &follower.url);
    source.start();
    assert!(following.end());
    assert_fails(&source.url, "create late", "fenced");
}

#[test]
fn a_source_needs_no_word_while_any_of_its_servers_has_stayed_up_with_its_store() {
    if is_rerun_with_short_timeout() {
        return;
    }
    let (mut source, follower) = (Rack::of(1), Rack::of(1));
    write(source.address(0));
    // This one owns nothing, and is not in the URL.
    source.add();
    Following::start(source.address(0), follower.address(0)).catch_up();
    source.servers.remove(0);
    write(source.address(0));

    source.add();
    crate::eventually("the new server had heard the other", || {
        let Ok(Answer::Heads(_, doubt)) = crate::admin(source.address(1)).ask_region(None, Request::Heads)
        else {
            return false;
        };
        doubt.is_none()
    });
    source.servers.remove(0);
    write(source.address(0));
    assert_eq!(open(source.address(0), "shop").number("SELECT count(*) FROM t"), 3);

    source.cable(0).cut.store(true, SeqCst);
    std::thread::sleep(Duration::from_secs(10));
    source.cable(0).cut.store(false, SeqCst);
    assert_in_doubt(source.address(0), "shop");
}

#[test]
fn a_source_that_was_paused_all_through_a_promotion_takes_no_writes_when_it_wakes() {
    if is_rerun_with_short_timeout() {
        return;
    }
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    write(&source.url);
    Following::start(&source.url, &follower.url).catch_up();
    source.signal(Signal::STOP);
    run(&follower.url, "promote --source-is-down --accept-two-histories");
    source.signal(Signal::CONT);
    assert!(open(&source.url, "shop").execute_batch("DELETE FROM t").is_err());
    assert_fails(&source.url, "status", "region");
}

#[test]
fn a_source_stops_for_a_follow_that_falls_silent_and_not_for_one_that_ends_or_loses_its_follower() {
    if is_rerun_with_short_timeout() {
        return;
    }
    let (source, follower) = (Rack::of(2), Pagefold::serve());
    let (url, outlast) = (source.address(0), || std::thread::sleep(DOWN_AFTER.mul_f64(1.1)));
    let follow = || {
        let following = Following::start(url, &follower.url);
        (0..2).for_each(|_| _ = following.catch_up());
        following
    };
    write(url);
    let frozen = follow();
    frozen.signal(Signal::STOP);
    outlast();
    assert_in_doubt(url, "shop");
    frozen.signal(Signal::CONT);
    write(url);
    (0..2).for_each(|_| _ = frozen.catch_up());

    frozen.signal(Signal::STOP);
    outlast();
    drop(frozen);
    assert_in_doubt(url, "shop");
    run(url, "promote --follower-was-not-promoted");
    outlast();
    write(url);

    let following = follow();
    follower.signal(Signal::STOP);
    outlast();
    write(url);
    follower.signal(Signal::CONT);
    drop(following);
    outlast();
    write(url);
}
