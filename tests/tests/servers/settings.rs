//! What `pagefold set` changes stays changed.

use pagefold_client::{DatabaseSettings, Ids, Validation};
use pagefold_tests::{Sql, binary};
use rustix::process::Signal;

use crate::admin;
use crate::failover::Cluster;

#[test]
fn settings_outlive_their_owner_and_pass_to_a_fork() {
    let cluster = Cluster::with(&[]);
    let (pagefold, admin) = (&cluster.pagefold, admin(&cluster.pagefold.url));
    let shop = pagefold.open("shop");
    shop.run("CREATE TABLE t(x)");
    let first = DatabaseSettings { validation: Validation::Columns, ids: Ids::Exact };
    assert_eq!(admin.settings("shop").unwrap(), first);
    pagefold.command(&["fork", "shop", "early"]);
    assert_eq!(admin.settings("early").unwrap(), first);

    shop.run("BEGIN; INSERT INTO t VALUES (1)");
    assert_eq!(pagefold.command(&["set", "shop", "ids", "loose"]), "shop has ids loose.\n");
    pagefold.command(&["set", "shop", "validation", "pages"]);
    let changed = DatabaseSettings { validation: Validation::Pages, ids: Ids::Loose };
    assert_eq!(admin.settings("shop").unwrap(), changed);
    shop.run("COMMIT");

    cluster.signal(&cluster.owner("shop"), Signal::KILL);
    assert_eq!(admin.settings("shop").unwrap(), changed);

    pagefold.command(&["fork", "shop", "trial"]);
    assert_eq!(admin.settings("trial").unwrap(), changed);
    pagefold.command(&["set", "trial", "ids", "exact"]);
    assert_eq!(admin.settings("shop").unwrap(), changed);
    let info: serde_json::Value =
        serde_json::from_str(&pagefold.command(&["info", "trial", "--json"])).unwrap();
    assert_eq!([&info["validation"], &info["ids"]], ["pages", "exact"]);

    let refused = pagefold.client(binary()).args(["set", "shop", "ids", "rows"]).output().unwrap();
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("`ids loose`"));
}
