//! Which of a server's databases have a new head, for the consumers of change feeds.
//!
//! Each name is listed once, under the sequence number of its last news. So the list does not grow with the commits, and a
//! consumer reads only the part that it has not seen. A database is watched only from when somebody reads its entry until its
//! next commit. An idle one therefore takes no time, and nor does a busy one that nobody follows.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagefold_protocol::Name;
use pagefold_protocol::feed::Position;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::owner::Owner;
use crate::reader::snapshot_of;

/// A consumer hears this often that the server is still well.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// News of other names has a waiting consumer look no more often than this.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// With the longest names, so many take half a megabyte.
const MOST_HEADS: usize = 2000;

type Heads = Vec<(Name, Option<Position>)>;

#[derive(Default)]
pub struct Bulletin {
    list: Mutex<List>,
    posted: Notify,
}

#[derive(Default)]
struct List {
    entries: BTreeMap<u64, Entry>,
    sequences: HashMap<Name, u64>,
    last: u64,
}

struct Entry {
    name: Name,
    owner: Weak<Owner>,
    /// Whether a task waits to post it again.
    is_watched: bool,
}

impl Bulletin {
    /// Tells of a database that this server has begun to own.
    pub fn add(&self, owner: &Arc<Owner>) {
        self.list.lock().post(&owner.ownership().listing.name, Some(Arc::downgrade(owner)));
        self.posted.notify_waiters();
    }

    /// Waits for news after a sequence number, and returns it with the number from which to go on.
    pub async fn wait(self: &Arc<Self>, mut after: u64, is_wanted: impl Fn(&Name) -> bool) -> (Heads, u64) {
        let deadline = Instant::now() + LONGEST_WAIT;
        loop {
            let posted = self.posted.notified();
            let heads = self.read(&mut after, &is_wanted);
            if !heads.is_empty() || Instant::now() >= deadline {
                return (heads, after);
            }
            tokio::time::sleep(LOOK_EVERY).await;
            _ = timeout_at(deadline, posted).await;
        }
    }

    fn read(self: &Arc<Self>, after: &mut u64, is_wanted: impl Fn(&Name) -> bool) -> Heads {
        let mut found = Vec::new();
        for (sequence, entry) in self.list.lock().entries.range_mut(after.saturating_add(1)..) {
            if found.len() == MOST_HEADS {
                break;
            }
            *after = *sequence;
            if is_wanted(&entry.name) {
                let was_watched = std::mem::replace(&mut entry.is_watched, true);
                found.push((entry.name.clone(), entry.owner.upgrade(), was_watched));
            }
        }
        let head = |(name, owner, was_watched): (Name, Option<Arc<Owner>>, bool)| {
            let Some(owner) = owner.filter(|owner| owner.is_serving()) else { return (name, None) };
            let head = owner.history().head();
            if !was_watched {
                let (bulletin, history, name) = (self.clone(), owner.history().clone(), name.clone());
                tokio::spawn(async move {
                    history.moved_from(head.version).await;
                    bulletin.list.lock().post(&name, None);
                    bulletin.posted.notify_waiters();
                });
            }
            (name, Some(snapshot_of(&head).into()))
        };
        found.into_iter().map(head).collect()
    }
}

impl List {
    /// Moves a name to the end. It keeps its owner unless it is given another.
    fn post(&mut self, name: &Name, owner: Option<Weak<Owner>>) {
        self.last += 1;
        let old = self.sequences.insert(name.clone(), self.last).and_then(|old| self.entries.remove(&old));
        let owner = owner.or(old.map(|old| old.owner)).unwrap_or_default();
        self.entries.insert(self.last, Entry { name: name.clone(), owner, is_watched: false });
    }
}
