//! A follower takes its source's place, under load.

use pagefold_protocol::region::{Answer, Request};
use pagefold_tests::{Following, Pagefold, Sql, connect};
use rusqlite::Connection;
use serde_json::Value;

use super::load::{Load, NAMES};
use super::{
    assert_fails, assert_in_doubt, assert_read_only, attempt_within, commits, is_rerun_with_short_timeout,
    json, now, open, run, verify,
};
use crate::rack::Rack;
use crate::{admin, eventually, uri};

fn url_of(rack: &Rack) -> String {
    Vec::from_iter(rack.servers.iter().map(|(server, _)| server.address())).join(",")
}

#[test]
fn a_promotion_under_load_loses_nothing_though_servers_of_both_regions_have_failed() {
    let mut racks = [Rack::of(3), Rack::of(3)];
    let [source, follower] = racks.each_ref().map(url_of);
    let mut early = None;
    let load = Load::run(&source, &follower, |load| {
        let following = Following::start(&source, &follower);
        load.progress();
        early = Some(open(&follower, NAMES[0]));
        drop(following);
        let following = Following::start(&source, &follower);
        for rack in &mut racks {
            rack.servers.remove(rack.owner(NAMES[0]));
            load.progress();
        }
        assert!(run(&follower, "promote").contains("with every commit"));
        assert!(following.end());
    });
    let promoted = json(&follower, "promote");
    for (database, name) in NAMES.into_iter().enumerate() {
        load.assert_all_in(&open(&follower, name), database);
        assert_read_only(&open(&source, name), "DELETE FROM t");
        let history = commits(&source, name);
        assert!(commits(&follower, name) == history);
        assert_eq!(promoted[database]["version"], history[0]["version"]);
        open(&follower, name).run("UPDATE total SET n = -1");
        verify(&follower, name);
    }
    early.unwrap().run("DELETE FROM t");
    assert_fails(&source, "create late", "fenced");
    assert_fails(&source, "status", "region");
}

#[test]
fn a_promotion_takes_what_no_follow_has_carried_and_the_new_source_can_be_followed() {
    let [source, follower, third] = [(); 3].map(|()| Pagefold::serve());
    source.open("shop").run("CREATE TABLE t AS SELECT 1 AS a");
    source.open("old").run("CREATE TABLE t AS SELECT 1 AS a");
    Following::start(&source.url, &follower.url).catch_up();
    for name in ["shop", "old"] {
        source.open(name).run("INSERT INTO t VALUES (2)");
    }
    run(&source.url, "fork shop unopened");
    run(&source.url, "drop old");
    run(&follower.url, "promote");
    run(&follower.url, "undrop old");

    let following = Following::start(&follower.url, &third.url);
    for name in ["shop", "unopened", "old"] {
        follower.open(name).run("INSERT INTO t VALUES (4)");
        following.catch_up();
        assert_eq!(third.open(name).number("SELECT sum(a) FROM t"), 7, "{name}");
    }
    assert_fails(&follower.url, &format!("follow --from {}", source.url), "cannot follow");
}

#[test]
fn a_promotion_without_the_source_says_what_it_has_and_the_rest_can_be_exported() {
    if is_rerun_with_short_timeout() {
        return;
    }
    let [mut source, mut follower] = [(); 2].map(|()| Pagefold::serve());
    let urls = [source.url.clone(), follower.url.clone()];
    source.open("unused").run("CREATE TABLE t AS SELECT 7");
    let (mut followed, mut lost) = Default::default();
    let load = Load::run(&urls[0], &urls[1], |load| {
        let following = Following::start(&urls[0], &urls[1]);
        load.progress();
        followed = now();
        (0..3).for_each(|_| _ = following.catch_up());
        drop(following);
        load.progress_at_source();
        lost = now();
        source.kill();
    });
    assert_fails(&follower.url, "promote", "--source-is-down");
    assert_fails(&follower.url, "promote --source-is-down", "--accept-two-histories");
    assert_read_only(&follower.open(NAMES[0]), "DELETE FROM t");
    let promoted: Value =
        attempt_within("3s", &urls[1], "promote --source-is-down --accept-two-histories --json")
            .unwrap()
            .parse()
            .unwrap();
    follower.kill();
    follower.start();
    source.start();
    assert_in_doubt(&source.url, NAMES[0]);

    let rows = |url: &str, name, when: String| {
        connect(&format!("{}&{when}", uri(name, url))).map(|db| db.number("SELECT count(*) FROM t"))
    };
    assert_eq!(rows(&urls[1], "unused", format!("at={followed}")), Ok(1));
    for (database, name) in NAMES.into_iter().enumerate() {
        let (last, new) = (&promoted[database], follower.open(name));
        let through = format!("at={}", last["whole_through"].as_str().unwrap());
        for (url, when) in
            urls.iter().flat_map(|it| [(it, through.clone()), (it, format!("version={}", last["version"]))])
        {
            assert_eq!(rows(url, name, when), Ok(new.number("SELECT count(*) FROM t")));
        }
        assert!(rows(&urls[1], name, format!("at={lost}")).is_err());
        new.run("INSERT INTO t VALUES (-1, 0)");
        assert!(Some(new.version()) > commits(&source.url, name)[0]["version"].as_u64());
        run(&follower.url, &format!("gc {name}"));
        verify(&follower.url, name);

        let file = source.path(&format!("{database}.db"));
        run(&source.url, &format!("export {name} {}", file.display()));
        load.assert_all_in(&Connection::open(file).unwrap(), database);
        assert!(
            run(&source.url, &format!("diff {name} --from {} --to now --sql", last["version"]))
                .contains("INSERT")
        );
    }
    assert_eq!(json(&follower.url, "promote"), promoted);
    assert_read_only(&source.open(NAMES[0]), "DELETE FROM t");
}

#[test]
fn only_a_follow_that_has_lost_the_source_and_still_runs_attests_that_it_has_stopped() {
    let [mut source, follower] = [(); 2].map(|()| Pagefold::serve());
    source.open("shop").run("CREATE TABLE t AS SELECT 1");
    let attested = || match admin(&follower.url).ask_region(None, Request::NewestTerm(None)).unwrap() {
        Answer::Issued(newest) => newest,
        other => panic!("{other:?}"),
    };
    let following = Following::start(&source.url, &follower.url);
    following.catch_up();
    eventually("it had attested", || attested().is_some());
    // It is only the command that does not find the source.
    let elsewhere = Pagefold::serve();
    assert_fails(&follower.url, &format!("promote --source-is-down --from {}", elsewhere.url), "last ran at");

    source.kill();
    eventually("the lease had run out", || attested().is_some_and(|it| it.attestations > 0));
    drop(following);
    let _too_late = Following::start(&source.url, &follower.url);
    assert_fails(&follower.url, "promote --source-is-down", "last ran at");
    assert_read_only(&follower.open("shop"), "DELETE FROM t");
}

#[test]
fn a_source_that_is_said_to_be_down_is_fenced_as_soon_as_it_answers() {
    for is_down in [false, true] {
        let [mut source, follower] = [(); 2].map(|()| Pagefold::serve());
        source.open("shop").run("CREATE TABLE t AS SELECT 1");
        let following = Following::start(&source.url, &follower.url);
        following.catch_up();
        is_down.then(|| source.kill());
        let said = attempt_within("3s", &follower.url, "promote --source-is-down").unwrap();
        assert_eq!(said.contains("with every commit"), !is_down, "{said}");
        is_down.then(|| source.start());
        assert!(following.end());
        eventually("it could be read", || connect(&source.uri("shop")).is_ok());
        assert_read_only(&source.open("shop"), "DELETE FROM t");
    }
}
