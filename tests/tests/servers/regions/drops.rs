//! Holds, drops and erasures reach a follower in order, also after `follow` has been down. A loss is none of those.

use std::time::Duration;

use pagefold_history::Checkpoint;
use pagefold_protocol::recovery;
use pagefold_protocol::region::{Answer, Request, Step};
use pagefold_tests::{Following, Pagefold, Sql, binary, connect};

use super::{attempt, commits, followed, names, now, run, sum};
use crate::admin;
use crate::copies::{copy_running, restart_on};

#[test]
fn a_follower_collects_nothing_that_a_hold_of_which_it_has_not_heard_may_cover() {
    let [source, follower] = followed();
    run(&source.url, "retention shop 10s");
    let moment = now();
    source.open("shop").run("UPDATE t SET a = 2");
    Following::start(&source.url, &follower.url).catch_up();
    run(&source.url, "hold shop --until 2099-01-01");
    std::thread::sleep(Duration::from_secs(11));
    run(&follower.url, "gc shop");
    let purged = attempt(&follower.url, "gc shop --purge");
    run(&follower.url, "promote");
    let then = connect(&format!("{}&at={moment}", follower.uri("shop"))).unwrap();
    assert_eq!(then.number("SELECT a FROM t"), 1);
    assert!(purged.unwrap_err().contains("behind its source"));
}

#[test]
fn a_copy_that_has_missed_commits_before_a_drop_for_good_comes_back_with_a_gap() {
    for has_seen_a_drop in [false, true] {
        let [source, follower] = followed();
        if has_seen_a_drop {
            run(&source.url, "drop shop");
            Following::start(&source.url, &follower.url).catch_up();
            run(&source.url, "undrop shop");
        }
        source.open("shop").run("INSERT INTO t VALUES (2)");
        let missed = now();
        run(&source.url, "drop shop --forever --yes");
        run(&follower.url, "promote");
        let (fresh, backup) = (Pagefold::serve(), follower.path("backup"));
        run(&follower.url, &format!("backup --to {}", backup.display()));
        run(&fresh.url, &format!("recover --from {}", backup.display()));
        for cluster in [&follower, &fresh] {
            run(&cluster.url, "undrop shop");
            assert_eq!(sum(cluster, "shop"), 1);
            assert!(connect(&format!("{}&at={missed}", cluster.uri("shop"))).is_err());
        }
    }
}

#[test]
fn a_copy_that_was_whole_at_its_drop_comes_back_without_a_gap() {
    let [source, follower] = followed();
    let history = commits(&source.url, "shop");
    run(&source.url, "drop shop");
    run(&follower.url, "promote");
    run(&follower.url, "undrop shop");
    assert_eq!(commits(&follower.url, "shop"), history);
}

#[test]
fn drops_that_are_followed_late_keep_their_order() {
    for first in ["drop shop --forever --yes", "drop shop"] {
        let [source, follower] = followed();
        run(&source.url, first);
        crate::copies::afresh(&source.url).run("CREATE TABLE t AS SELECT 2 AS a");
        run(&source.url, "drop shop");
        let is_first_dropped_again = first == "drop shop";
        if is_first_dropped_again {
            Following::start(&source.url, &follower.url).catch_up();
            let dropped = admin(&source.url).list_dropped().unwrap().found;
            let id = dropped.iter().min_by_key(|it| it.at).unwrap().listing.id;
            run(&source.url, &format!("undrop shop --id {id}"));
            run(&source.url, "drop shop");
        }
        run(&follower.url, "promote");
        run(&follower.url, "undrop shop");
        assert_eq!(sum(&follower, "shop"), if is_first_dropped_again { 1 } else { 2 });
    }
}

#[test]
fn the_lag_counts_a_dropped_database_that_has_yet_to_be_copied() {
    let [source, follower] = followed();
    source.open("brief").run("CREATE TABLE t AS SELECT randomblob(500000)");
    let written = now();
    run(&source.url, "drop brief");
    source.packs().iter().for_each(|pack| _ = std::fs::remove_file(pack));
    let following = Following::start(&source.url, &follower.url);
    let line =
        following.until(|line| line["problems"].to_string().contains("brief") && line["slowest"] != "shop");
    assert!(line["through"].as_str() < Some(&written));
}

#[test]
fn a_database_that_is_erased_in_the_follower_first_stays_erased() {
    let [source, follower] = followed();
    let following = Following::start(&source.url, &follower.url);
    run(&source.url, "drop shop");
    crate::eventually("it was erased", || attempt(&follower.url, "drop shop --forever --yes").is_ok());
    (0..2).for_each(|_| _ = following.catch_up());
    run(&source.url, "drop shop --forever --yes");
    run(&follower.url, "promote");
    assert!(attempt(&follower.url, "undrop shop").unwrap_err().contains("no such"));
}

#[test]
fn a_copy_of_a_database_that_the_source_has_lost_is_dropped_only_on_the_operators_word() {
    let [mut source, follower] = followed();
    let old = source.path("old");
    copy_running(&source, &old);
    source.open("wiki").run("CREATE TABLE t AS SELECT 2 AS a");
    Following::start(&source.url, &follower.url).catch_up();
    restart_on(&mut source, &old);
    assert!(attempt(&follower.url, "promote").unwrap_err().contains("--replace-diverged"));
    assert_eq!(sum(&follower, "wiki"), 2);
    let _following =
        Following::start_as(follower.client(binary()).args(["follow", "--replace-diverged"]), &source.url);
    crate::eventually("it was dropped", || names(&follower) == ["shop"]);
}

#[test]
fn a_promotion_names_a_copy_for_which_the_old_one_has_made_way() {
    let [mut source, follower] = followed();
    copy_without_naming(&source, &follower);
    admin(&follower.url).region_step(&"shop".parse().unwrap(), None, Step::SetAside(None)).unwrap();
    source.kill();
    run(&follower.url, "promote --source-is-down --accept-two-histories");
    assert_eq!(names(&follower), ["shop"]);
    follower.open("shop").run("INSERT INTO t VALUES (2)");
    assert_eq!(sum(&follower, "shop"), 3);
}

#[test]
fn a_recovery_that_has_failed_in_the_source_holds_up_no_promotion() {
    let [source, follower] = followed();
    let (name, lost) = ("wiki".parse().unwrap(), pagefold_format::DatabaseId(7));
    let reserve = recovery::Request::Reserve { name, created: Default::default(), lost };
    admin(&source.url).recovery_step(reserve).unwrap();
    run(&follower.url, "promote");
    assert_eq!(names(&follower), ["shop"]);
}

#[test]
fn a_purge_reaches_the_follower_or_fails_and_names_it() {
    let [source, mut follower] = followed();
    assert!(attempt(&source.url, "gc shop --purge").unwrap_err().contains(&follower.url));
    let following = Following::start(&source.url, &follower.url);
    following.catch_up();
    assert!(run(&source.url, "gc shop --purge").contains("was purged too"));
    follower.kill();
    super::assert_fails(&source.url, "gc shop --purge", &follower.url);
    run(&source.url, "gc shop --purge --this-region-only");
}

#[test]
fn a_dropped_copy_that_is_deleted_is_made_afresh_until_its_original_is_deleted_too() {
    let [source, follower] = followed();
    let following = Following::start(&source.url, &follower.url);
    let dropped = || admin(&follower.url).list_dropped().unwrap().found.len();
    run(&source.url, "drop shop");
    crate::eventually("the drop was followed", || dropped() == 1);
    following.catch_up();
    drop(following);
    run(&follower.url, "drop shop --forever --yes");
    let _following = Following::start(&source.url, &follower.url);
    crate::eventually("it was copied afresh", || dropped() == 1);
    run(&source.url, "drop shop --forever --yes");
    crate::eventually("it was deleted", || dropped() == 0);
}

#[test]
fn the_sources_erasure_is_not_taken_for_one_in_the_other_region() {
    let [source, follower] = followed();
    run(&source.url, "drop shop --forever --yes");
    run(&follower.url, "promote");
    assert!(run(&follower.url, "log --cluster").contains("for good"));
    run(&follower.url, "drop shop --forever --yes");
}

/// Does what a `follow` does that is killed before it has named a new copy of `shop`.
fn copy_without_naming(source: &Pagefold, follower: &Pagefold) {
    run(&source.url, "gc shop");
    let (from, to, name) = (admin(&source.url), admin(&follower.url), "shop".parse().unwrap());
    let original = from.info("shop").unwrap().listing;
    let Ok(Answer::Checkpoint(bytes)) = from.region_step(&name, None, Step::Lend) else { panic!() };
    let reserve = Request::Reserve { original, unfit: to.info("shop").ok().map(|it| it.listing.id) };
    let Ok(Answer::Reserved(id)) = to.ask_region(None, reserve) else { panic!() };
    let checkpoint = Checkpoint::decode(&bytes).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let [packs, copies] =
            [&source, &follower].map(|it| pagefold_store::Objects::folder(&it.data().join("packs")).unwrap());
        let supply = pagefold_history::Supply { store: &packs, checkpoints: &[&checkpoint], copied: &|_| () };
        checkpoint.moved_to(id).fill(&copies, Some(supply), &|_| false).await.unwrap();
    });
    to.ask_region(None, Request::Adopt(id, bytes)).unwrap();
}

#[test]
fn a_copy_that_was_never_named_is_dropped_though_a_later_database_has_its_name() {
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    Following::start(&source.url, &follower.url).catch_up();
    source.open("shop").run("CREATE TABLE t AS SELECT 1 AS a");
    copy_without_naming(&source, &follower);
    run(&source.url, "drop shop");
    run(&source.url, "create shop");
    copy_without_naming(&source, &follower);
    let to = admin(&follower.url);
    let (later, _) = to.inventory().unwrap().found.into_iter().max_by_key(|(it, _)| it.created).unwrap();
    to.ask_region(None, Request::Publish(later.id)).unwrap();
    run(&follower.url, "promote");
    let (fresh, place) = (Pagefold::serve(), follower.path("backup").display().to_string());
    run(&follower.url, &format!("backup --to {place}"));
    run(&fresh.url, &format!("recover --from {place}"));
    for cluster in [&follower, &fresh] {
        run(&cluster.url, "undrop shop --replace");
        assert_eq!(sum(cluster, "shop"), 1);
    }
}
