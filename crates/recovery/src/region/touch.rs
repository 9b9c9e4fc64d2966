//! Showing each server of a source that `follow` still reaches it.
//!
//! A source takes no writes once this has fallen silent without closing its connections. So it has a thread and connections
//! of its own, which no slow link, no follower that is down and no unread output can hold up.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use pagefold_client::{Admin, Touch};
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{Instant, sleep};

use crate::Cluster;

const EVERY: Duration = Duration::from_millis(200);
/// Each takes a thread while it is asked.
const MOST_SERVERS: usize = 4096;
const LIST_EVERY: Duration = Duration::from_secs(10);
/// A server that has failed for so long is left until it is listed again.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

/// When any server last took a sign, if one has, and none has refused the token since.
#[derive(Clone, Default)]
pub struct LastTouch(Arc<Mutex<Option<Instant>>>);

impl LastTouch {
    pub fn silence(&self) -> Option<Duration> {
        self.0.lock().expect("nothing panics under it").map(|it| it.elapsed())
    }

    fn note(&self, taken: Option<Instant>) {
        *self.0.lock().expect("nothing panics under it") = taken;
    }
}

/// Goes on until the result is dropped.
pub fn keep_in_touch(source: Cluster, last: LastTouch) -> io::Result<oneshot::Sender<()>> {
    let (runtime, (keep, dropped)) = (
        Builder::new_current_thread().enable_time().max_blocking_threads(MOST_SERVERS).build()?,
        oneshot::channel(),
    );
    thread::Builder::new().spawn(move || {
        let tasks = LocalSet::new();
        tasks.spawn_local(with_all(source, last));
        _ = tasks.block_on(&runtime, dropped);
        runtime.shutdown_background();
    })?;
    Ok(keep)
}

async fn with_all(source: Cluster, last: LastTouch) {
    let mut tasks = HashMap::<String, JoinHandle<()>>::new();
    loop {
        let servers = source.call(|admin| admin.servers()).await;
        tasks.retain(|_, task| !task.is_finished());
        for server in servers.into_iter().flatten() {
            tasks
                .entry(server.clone())
                .or_insert_with(|| spawn_local(with_one(source.clone(), server, last.clone())));
        }
        sleep(LIST_EVERY).await;
    }
}

async fn with_one(source: Cluster, server: String, last: LastTouch) {
    let (mut answered, touch) = (Instant::now(), Arc::new(Mutex::new(Touch::new(server))));
    while answered.elapsed() < GIVE_UP_AFTER {
        let touch = touch.clone();
        let give =
            move |admin: &Admin| admin.keep_in_touch(&mut touch.lock().expect("the client does not panic"));
        match source.call(give).await {
            Ok(true) => {
                answered = Instant::now();
                last.note(Some(answered));
            }
            Ok(false) => {}
            // A server takes the end of a token for the end of `follow`, and goes on.
            Err(_) => last.note(None),
        }
        sleep(EVERY).await;
    }
}
