//! Showing each server of a source that `follow` still reaches it.
//!
//! A source takes no writes once this has fallen silent without closing its connections. So it needs connections of its own, and
//! waits for nothing else: neither a slow link nor a follower that is down may hold it up.

use std::collections::HashMap;
use std::time::Duration;

use pagefold_protocol::region::Request;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, sleep};

use crate::Cluster;

const EVERY: Duration = Duration::from_millis(200);
const LIST_EVERY: Duration = Duration::from_secs(10);
/// A server that has failed for so long is left until it is listed again.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

/// Goes on until it is cancelled.
pub async fn keep_in_touch(source: &Cluster) {
    let mut tasks = HashMap::<String, JoinHandle<()>>::new();
    loop {
        let servers = source.call(|admin| admin.servers()).await;
        tasks.retain(|_, task| !task.is_finished());
        for server in servers.into_iter().flatten() {
            tasks.entry(server.clone()).or_insert_with(|| spawn_local(with_one(source.clone(), server)));
        }
        sleep(LIST_EVERY).await;
    }
}

async fn with_one(source: Cluster, server: String) {
    let mut answered = Instant::now();
    while answered.elapsed() < GIVE_UP_AFTER {
        if source.ask_server(&server, Request::KeepInTouch).await.is_ok() {
            answered = Instant::now();
        }
        sleep(EVERY).await;
    }
}
