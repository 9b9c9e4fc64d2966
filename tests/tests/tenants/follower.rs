//! The feed and `query` on a follower.

use pagefold_tests::{Following, Pagefold, Sql, binary, output};

use crate::assert_fails;

#[test]
fn a_query_is_refused_while_the_follower_may_lack_tenants() {
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    Following::start(&source.url, &follower.url).catch_up();
    let db = source.open("tenants/a");
    db.run("CREATE TABLE t AS SELECT 1 AS v");
    let mut query = follower.client(binary());
    query.args(["query", "tenants/*", "SELECT v FROM t", "--csv", "--at", &db.text("PRAGMA pagefold_time")]);
    assert_fails(&mut query, "may lack some databases");
    let following = Following::start(&source.url, &follower.url);
    following.catch_up();
    crate::eventually("it was answered", || query.output().unwrap().stdout == b"database,v\ntenants/a,1\n");
}

#[test]
fn a_feed_on_a_follower_tells_of_a_drop_at_once() {
    let [source, follower] = [(); 2].map(|()| Pagefold::serve());
    let following = Following::start(&source.url, &follower.url);
    let write_and_read = || {
        source.open("tenants/a").run("CREATE TABLE t(v)");
        following.catch_up();
        let lines = output(
            follower.client(binary()).args("changes tenants/* --from 0 --cursor cursor --json".split(' ')),
        );
        Vec::from_iter(lines.lines().map(|line| line.contains("dropped")))
    };
    assert_eq!(write_and_read(), [false]);
    source.command(&["drop", "tenants/a"]);
    assert_eq!(write_and_read(), [true, false]);
}
