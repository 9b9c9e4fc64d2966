//! Whom to ask about an owner that has failed: one of its *neighbours*, the other owners in its database's group.
//!
//! The server that is asked watches the owner's lease, which costs that group's etcd some fifty writes a second. All processes pick
//! the same two neighbours for an owner, so that cost does not grow with the cluster.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, Weak};

use foldhash::quality::FixedState;

use super::link::Link;
use crate::lock;

pub struct Neighbours {
    groups: Mutex<HashMap<u16, Vec<Weak<Link>>>>,
    /// Which of the two this process asks.
    side: bool,
}

impl Default for Neighbours {
    fn default() -> Self {
        Self { groups: Mutex::default(), side: getrandom::u32().unwrap_or_default().is_multiple_of(2) }
    }
}

impl Neighbours {
    /// Notes that a link leads to the owner of one of a group's databases.
    pub fn add(&self, group: u16, link: &Arc<Link>) {
        let (mut groups, link) = (lock(&self.groups), Arc::downgrade(link));
        let links = groups.entry(group).or_default();
        links.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&link));
        links.push(link);
    }

    pub fn forget_all(&self) {
        lock(&self.groups).clear();
    }

    /// The one to ask about `owner`, of those that answer and are `fit`.
    pub fn choose(&self, group: u16, owner: &str, fit: impl Fn(&str) -> bool) -> Option<String> {
        let links = lock(&self.groups).get(&group)?.clone();
        let links = links.iter().filter_map(Weak::upgrade).filter(|it| !it.leads_to(owner));
        let well = links.filter(|it| !it.is_broken() && it.suspicion(None).is_none() && fit(&it.address));
        let rank = |address: &String| FixedState::default().hash_one((owner, address, self.side));
        well.map(|it| it.address.clone()).max_by_key(rank)
    }
}
