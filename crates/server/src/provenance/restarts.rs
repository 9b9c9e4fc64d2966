//! When a group's etcd was last found to have been down whole, and so may have been put back from a copy.
//!
//! A takeover that is kept waiting by the pack store goes on without it only if that was before the two stores were last compared.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagefold_store::etcd::Vigil;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::commit_store::groups::Group;

const LOOK_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Restarts(Mutex<BTreeMap<u16, Arc<Watched>>>);

struct Watched {
    vigil: Vigil,
    /// The vigil's count, and when it was seen to rise. Its first connections make it 1.
    breaks: Mutex<(u64, Option<Instant>)>,
}

impl Watched {
    fn note(&self, count: u64) -> Option<Instant> {
        let mut breaks = self.breaks.lock();
        if count > breaks.0 {
            *breaks = (count, Some(Instant::now()));
        }
        breaks.1
    }
}

impl Restarts {
    /// Watches each group from when it is first `wanted`, until this is cancelled.
    pub async fn keep_watching(&self, wanted: impl Fn() -> Vec<Arc<Group>>) {
        loop {
            for group in wanted().into_iter().filter(|it| !it.urls.is_empty()) {
                let new =
                    || Watched { vigil: Vigil::new(group.urls.join(",")), breaks: (1, None).into() }.into();
                self.0.lock().entry(group.number).or_insert_with(new);
            }
            let all = Vec::from_iter(self.0.lock().values().cloned());
            let look = async |it: Arc<Watched>| it.vigil.reconnect().await.map(|count| it.note(count));
            join_all(all.into_iter().map(look)).await;
            sleep(LOOK_EVERY).await;
        }
    }

    /// It is the present if that can't be told.
    pub async fn last(&self, group: &Group) -> Option<Instant> {
        let watched = self.0.lock().get(&group.number).cloned();
        match watched {
            Some(it) => it.vigil.breaks().await.map_or_else(|_| Some(Instant::now()), |count| it.note(count)),
            None => (!group.urls.is_empty()).then(Instant::now),
        }
    }
}
