//! Which servers are a database's relays, and telling its clients.
//!
//! The owner writes the *roster*, which outlasts it, so relays stay through a failover. Each relay reads it when the owner tells of a
//! change, and stops once it is no longer named. All of this is advice: a relay that a client should not use refuses, or is merely slow.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pagefold_format::DatabaseId;
pub use pagefold_protocol::placement::PostState;
use pagefold_protocol::placement::{ListedRelay, RelayList};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;

/// The record of a database's relays.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// As in [`RelayList`].
    pub edition: u64,
    pub posts: Vec<Post>,
}

/// One server's place in a roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Post {
    pub address: String,
    /// The group in which it reports.
    pub home: u16,
    /// As in [`ListedRelay`].
    pub fault_domain: u32,
    pub state: PostState,
}

impl Roster {
    pub fn key(group: &Group, database: DatabaseId) -> Key<'_, Self> {
        Key::new(&group.records, format!("relays/{database}"))
    }

    pub fn post(&self, address: &str) -> Option<&Post> {
        self.posts.iter().find(|it| it.address == address)
    }

    pub fn serving(&self) -> impl Iterator<Item = &Post> {
        self.posts.iter().filter(|it| it.state == PostState::Serving)
    }

    fn list(&self) -> RelayList {
        let list = |it: &Post| ListedRelay { address: it.address.clone(), fault_domain: it.fault_domain };
        RelayList { edition: self.edition, relays: self.serving().map(list).collect() }
    }
}

/// A server's part in a database. It has both for a moment as it takes over.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    Owner,
    Relay,
}

/// The rosters of the databases that this server owns or relays, as it last saw them.
#[derive(Default)]
pub struct Rosters {
    all: RwLock<BTreeMap<(DatabaseId, Part), Arc<Roster>>>,
    /// Those that a relay is to read again.
    changed: Mutex<BTreeSet<DatabaseId>>,
}

/// Keeps a roster among those, until it is dropped.
pub struct Kept<'a> {
    rosters: &'a Rosters,
    key: (DatabaseId, Part),
}

/// The edition of each list that one connection has been sent, and when.
#[derive(Default)]
pub struct Told(BTreeMap<DatabaseId, (u64, Instant)>);

impl Rosters {
    /// Makes room for a roster. `None` if one is being kept for that part already.
    pub fn keep(&self, database: DatabaseId, part: Part) -> Option<Kept<'_>> {
        let (mut all, key) = (self.all.write(), (database, part));
        (!all.contains_key(&key)).then(|| {
            all.insert(key, Arc::default());
            Kept { rosters: self, key }
        })
    }

    pub fn get(&self, database: DatabaseId) -> Option<Arc<Roster>> {
        let all = self.all.read();
        let kept = all.range((database, Part::Owner)..=(database, Part::Relay));
        kept.map(|(_, roster)| roster).max_by_key(|it| it.edition).filter(|it| it.edition > 0).cloned()
    }

    pub fn note_change(&self, database: DatabaseId) {
        self.changed.lock().insert(database);
    }

    /// Whether that has been called since this last was.
    pub fn take_change(&self, database: DatabaseId) -> bool {
        self.changed.lock().remove(&database)
    }

    /// The databases in which this server has a part.
    pub fn databases(&self, part: Part) -> Vec<DatabaseId> {
        self.all.read().keys().filter(|(_, it)| *it == part).map(|(database, _)| *database).collect()
    }

    /// The list that is due to a connection which is using a database, if one is.
    pub fn news(&self, database: DatabaseId, told: &mut Told) -> Option<RelayList> {
        let (roster, now) = (self.get(database)?, Instant::now());
        let is_known = |(edition, at): &(u64, Instant)| {
            *edition == roster.edition && now < *at + RelayList::REPEATED_EVERY
        };
        (!told.0.get(&database).is_some_and(is_known)).then(|| {
            told.0.insert(database, (roster.edition, now));
            roster.list()
        })
    }
}

impl Kept<'_> {
    pub fn set(&self, roster: Roster) {
        self.rosters.all.write().insert(self.key, roster.into());
    }
}

impl Drop for Kept<'_> {
    fn drop(&mut self) {
        self.rosters.all.write().remove(&self.key);
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_connection_hears_of_the_serving_relays_at_each_change_and_now_and_then() {
    let (rosters, database, mut told) = (Rosters::default(), DatabaseId(1), Told::default());
    let kept = rosters.keep(database, Part::Owner).unwrap();
    assert!(rosters.keep(database, Part::Owner).is_none());
    let mut news = || rosters.news(database, &mut told).map(|it| it.relays.len());
    assert_eq!(news(), None);
    for (edition, state, listed) in [(1, PostState::Serving, 1), (2, PostState::Leaving, 0)] {
        kept.set(Roster {
            edition,
            posts: vec![Post { address: "a".into(), home: 0, fault_domain: 0, state }],
        });
        assert_eq!([news(), news()], [Some(listed), None]);
    }
    tokio::time::sleep(RelayList::REPEATED_EVERY).await;
    assert_eq!(news(), Some(0));
    drop(kept);
    assert!(rosters.get(database).is_none());
}
