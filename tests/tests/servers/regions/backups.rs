//! A backup's place holds one history of each database, whichever region it is made from.

use pagefold_tests::{Following, Pagefold, Sql, connect};

use super::{assert_fails, attempt, json, lose_commit_store, names, now, run, sum};
use crate::eventually;

/// A source with these databases, its follower, and the path of a backup of the source.
fn backed_up(names: &[&str]) -> ([Pagefold; 2], String) {
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    names.iter().for_each(|name| source.open(name).run("CREATE TABLE t AS SELECT 1 AS a"));
    let backup = source.path("backup").display().to_string();
    run(&source.url, &format!("backup --to {backup}"));
    Following::start(&source.url, &follower.url).catch_up();
    ([source, follower], backup)
}

#[test]
fn a_backup_that_goes_on_after_a_promotion_gives_back_the_new_regions_state() {
    let ([_source, follower], backup) = backed_up(&["dropped", "erased", "idle", "shop"]);
    for words in ["promote", "drop dropped", "drop erased --forever --yes", "set idle ids loose"] {
        run(&follower.url, words);
    }
    follower.open("shop").run("INSERT INTO t VALUES (2)");
    run(&follower.url, &format!("backup --to {backup}"));
    let fresh = Pagefold::serve();
    for cluster in [&fresh, &fresh, &follower] {
        run(&cluster.url, &format!("recover --from {backup}"));
        assert_eq!(names(cluster), ["idle", "shop"]);
        assert_eq!(sum(cluster, "shop"), 3);
        assert_eq!(json(&cluster.url, "info idle")["ids"], "loose");
    }

    fresh.open("shop").run("INSERT INTO t VALUES (4)");
    run(&fresh.url, &format!("backup --to {backup}"));
    let last = Pagefold::serve();
    run(&last.url, &format!("recover --from {backup}"));
    assert_eq!((names(&last).len(), sum(&last, "shop")), (2, 7));
}

#[test]
fn a_backup_learns_from_the_new_region_of_the_drop_of_a_database_that_never_had_a_copy() {
    let ([source, follower], backup) = backed_up(&["shop"]);
    ["brief", "dropped"].iter().for_each(|name| source.open(name).run("CREATE TABLE t(a)"));
    run(&source.url, &format!("backup --to {backup}"));
    run(&source.url, "drop brief --forever --yes");
    run(&source.url, "drop dropped");
    run(&follower.url, "promote");
    run(&follower.url, &format!("backup --to {backup}"));
    let fresh = Pagefold::serve();
    run(&fresh.url, &format!("recover --from {backup}"));
    assert_eq!(names(&fresh), ["shop"]);
}

#[test]
fn the_old_regions_backup_takes_nothing_from_a_new_region_that_has_its_packs() {
    let ([_source, mut follower], backup) = backed_up(&["dropped", "shop"]);
    run(&follower.url, "promote");
    follower.open("shop").run("INSERT INTO t VALUES (2)");
    run(&follower.url, "gc shop");
    run(&follower.url, "drop dropped");
    lose_commit_store(&mut follower);
    run(&follower.url, &format!("recover --yes --from {backup}"));
    assert_eq!((names(&follower).len(), sum(&follower, "shop")), (1, 3));
}

#[test]
fn a_backup_lets_go_of_the_old_regions_packs_after_a_window() {
    let ([source, follower], backup) = backed_up(&[]);
    source.open("shop").run("CREATE TABLE t AS SELECT 1 AS a, randomblob(500000)");
    run(&source.url, "retention shop 1s");
    run(&source.url, &format!("backup --to {backup}"));
    let old = source.path("backup").join(json(&source.url, "info shop")["id"].as_str().unwrap());
    let has_packs = || old.exists() && !pagefold_tests::files_in(&old).is_empty();
    assert!(has_packs());
    run(&follower.url, "promote");
    // Until then the two share their packs in the backup.
    follower.open("shop").run("DROP TABLE t; CREATE TABLE t AS SELECT 1 AS a; VACUUM");
    eventually("they were deleted", || {
        run(&follower.url, "gc shop --purge");
        run(&follower.url, &format!("backup --to {backup}"));
        !has_packs()
    });
    let fresh = Pagefold::serve();
    run(&fresh.url, &format!("recover --from {backup}"));
    assert_eq!(sum(&fresh, "shop"), 1);
}

#[test]
fn a_recovery_asks_which_history_is_meant_if_a_promotion_has_lost_what_the_backup_has() {
    let ([mut source, follower], backup) = backed_up(&["shop"]);
    source.open("shop").run("INSERT INTO t VALUES (2)");
    run(&source.url, &format!("backup --to {backup}"));
    source.kill();
    run(&follower.url, "promote --source-is-down --accept-two-histories");
    follower.open("shop").run("INSERT INTO t VALUES (4)");
    run(&follower.url, &format!("backup --to {backup}"));
    source.start();
    assert_fails(&source.url, &format!("backup --to {backup}"), "was not promoted");
    let fresh = Pagefold::serve();
    assert!(attempt(&fresh.url, &format!("recover --from {backup}")).unwrap_err().contains("2 histories"));
    run(&fresh.url, &format!("recover --from {backup} --history last"));
    assert_eq!((names(&fresh).len(), sum(&fresh, "shop")), (1, 5));
}

#[test]
fn the_backup_of_a_fenced_source_fails_and_claims_no_later_time() {
    let ([source, follower], backup) = backed_up(&["shop"]);
    run(&follower.url, "promote");
    follower.open("shop").run("INSERT INTO t VALUES (2)");
    let later = now();
    assert!(attempt(&source.url, &format!("backup --to {backup}")).unwrap_err().contains("new place"));
    let backup = source.path("new").display().to_string();
    assert!(attempt(&source.url, &format!("backup --to {backup}")).unwrap_err().contains("fenced"));
    let fresh = Pagefold::serve();
    assert!(attempt(&fresh.url, &format!("recover --from {backup}")).unwrap_err().contains("was completed"));
    assert_eq!(sum(&fresh, "shop"), 1);
    assert!(connect(&format!("{}&at={later}", fresh.uri("shop"))).is_err());
}

#[test]
fn the_backup_of_a_follower_succeeds_only_with_all_that_the_source_had_acknowledged() {
    let ([source, follower], _) = backed_up(&["shop"]);
    let backup = follower.path("backup").display().to_string();
    source.open("shop").run("INSERT INTO t VALUES (2)");
    assert!(attempt(&follower.url, &format!("backup --to {backup}")).unwrap_err().contains("may lack"));
    let _following = Following::start(&source.url, &follower.url);
    source.open("wiki").run("CREATE TABLE t AS SELECT 4 AS a");
    run(&follower.url, &format!("backup --to {backup}"));
    let fresh = Pagefold::serve();
    run(&fresh.url, &format!("recover --from {backup}"));
    assert_eq!([sum(&fresh, "shop"), sum(&fresh, "wiki")], [3, 4]);
}

#[test]
fn of_two_checkpoints_of_an_idle_database_a_backup_keeps_the_later() {
    let ([source, follower], _) = backed_up(&["a", "b", "c", "d", "e", "f", "g", "h"]);
    let (following, place) = (Following::start(&source.url, &follower.url), follower.path("backup"));
    let back_up = |more: &str| {
        (0..2).for_each(|_| _ = following.catch_up());
        run(&follower.url, &format!("backup --to {}{more}", place.display()));
        let files = pagefold_tests::files_in(&place.join("checkpoints"));
        Vec::from_iter(files.into_iter().map(|file| (std::fs::read(&file).unwrap(), file)))
    };
    let (earlier, later) = (back_up(""), back_up(" --verify"));
    // As if the second run had yet to delete them.
    earlier.iter().for_each(|(bytes, file)| std::fs::write(file, bytes).unwrap());
    back_up("");
    assert!(later.iter().all(|(_, file)| file.exists()));
}
