//! A server that finds another folder where its pack store should be.

use pagefold_tests::Sql;

use crate::*;

const WRONG: &str = "it is not this cluster's";

/// Leaves a bare mount point.
fn unmount(pagefold: &Pagefold) {
    // A running server may make the folder again at any moment.
    fs::rename(packs_of(pagefold), pagefold.path("real")).unwrap();
    fs::create_dir_all(packs_of(pagefold)).unwrap();
}

fn mount(pagefold: &mut Pagefold) {
    pagefold.kill();
    fs::remove_dir_all(packs_of(pagefold)).unwrap();
    fs::rename(pagefold.path("real"), packs_of(pagefold)).unwrap();
    pagefold.start();
}

#[test]
fn commits_stay_in_the_log_while_the_mount_is_missing() {
    for is_restarted in [true, false] {
        let mut pagefold = Pagefold::serve();
        pagefold.open("shop").run("CREATE TABLE t AS SELECT 7");
        if is_restarted {
            pagefold.kill();
        }
        unmount(&pagefold);
        if is_restarted {
            pagefold.start();
        }
        pagefold.open("new").run("CREATE TABLE t AS SELECT 8");
        assert!(complaint(&pagefold, &["gc", "new"]).contains(WRONG));
        assert!(!attempt(&pagefold, &["status"]).0);
        mount(&mut pagefold);
        for (name, value) in [("shop", 7), ("new", 8)] {
            pagefold.command(&["gc", name]);
            assert_eq!(pagefold.open(name).number("SELECT * FROM t"), value);
        }
        pagefold.command(&["status"]);
    }
}

#[test]
fn a_bare_mount_point_does_not_get_the_first_mark_of_a_cluster_that_has_packs() {
    let mut pagefold = Pagefold::serve();
    pagefold.open("shop").run("CREATE TABLE t AS SELECT 7");
    pagefold.command(&["gc", "shop"]);
    pagefold.stop();
    // As an earlier release leaves it.
    fs::remove_dir_all(packs_of(&pagefold).join("marks")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        use pagefold_store::{CommitStore, Embedded, Op, Write};
        let ops = vec![Op::Delete("pack-store".into().."pack-storf".into())];
        let store = Embedded::open(&pagefold.data().join("commits")).unwrap();
        store.write(vec![Write { guards: Vec::new(), ops }]).await.unwrap();
    });
    unmount(&pagefold);
    pagefold.start();
    pagefold.open("new").run("CREATE TABLE t AS SELECT 8");
    assert!(complaint(&pagefold, &["gc", "new"]).contains(WRONG));
    mount(&mut pagefold);
    pagefold.command(&["gc", "new"]);
    pagefold.command(&["verify", "shop"]);
}
