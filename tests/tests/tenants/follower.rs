//! The feed and `query` on a follower.

use pagefold_tests::{Following, Pagefold, Sql, binary};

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
