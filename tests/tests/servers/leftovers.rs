//! What only time, and no request, brings to an end.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::executor::block_on;
use pagefold_client::{Admin, At, Client, Settings};
use pagefold_store::CommitStore;
use pagefold_tests::{Sql, connect};

use crate::rack::Rack;
use crate::{admin, eventually, uri};

#[test]
fn a_fork_that_never_got_its_name_and_a_put_after_a_drop_leave_nothing() {
    let rack = Rack::of(1);
    let admin = admin(rack.address(0));
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x); INSERT INTO t VALUES (7)");
    admin.fork_for_same_tenant("shop", "kept", At::Latest).unwrap();
    rack.cable(0).nameless.store(true, SeqCst);
    let hasty = Settings { timeout: Duration::from_secs(2), ..Settings::new(rack.address(0)) };
    assert!(
        Admin::new(Client::new(hasty).unwrap()).fork_for_same_tenant("shop", "lost", At::Latest).is_err()
    );

    let folder = admin.info("shop").unwrap().listing.id.to_string();
    admin.drop("shop").unwrap();
    block_on(rack.packs.put(&format!("{folder}/1-99/0.pack"), "late".into())).unwrap();
    let holds_one_ownership_record = || {
        rack.clock.seconds_passed.fetch_add(60, SeqCst);
        block_on(rack.store.scan("deed/".into().."deed0".into(), 1000)).unwrap().len() == 1
    };
    eventually("only the named fork had an ownership record", holds_one_ownership_record);
    assert_eq!(connect(&uri("kept", rack.address(0))).unwrap().number("SELECT x FROM t"), 7);
    admin.drop("kept").unwrap();
    assert_eq!(block_on(rack.packs.list(&folder)).unwrap(), []);
}

#[test]
fn the_time_that_a_database_was_idle_still_counts_after_a_restart() {
    let mut rack = Rack::of(1);
    connect(&uri("shop", rack.address(0))).unwrap().run("CREATE TABLE t(x)");
    let created = admin(rack.address(0)).info("shop").unwrap().head.time;
    admin(rack.address(0)).collect("shop").unwrap();
    rack.clock.seconds_passed.store(31 * 24 * 3600, SeqCst);
    for _ in 0..2 {
        let tally = || block_on(rack.store.get("clock".into())).unwrap();
        let before = tally();
        eventually("the time was noted", || tally() != before);
    }
    rack.servers.clear();
    rack.add();
    let admin = admin(rack.address(0));
    eventually(
        "it had expired",
        || matches!(admin.verify("shop", At::Time(created)), Err(error) if error.to_string().contains("expired")),
    );
}
