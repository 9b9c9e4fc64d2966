//! Going down a tree for a client, which would otherwise make a round trip for each level.

use pagefold_format::btree::Node;
use pagefold_format::{PageNo, Version};
use pagefold_protocol::transaction::{Changes, Fetched, Lookup, MOST_LOOKUPS};

use super::Owner;
use crate::reply::Caller;

/// However many levels and cycles the trees have.
pub const MOST_PAGES: usize = 2 * MOST_LOOKUPS;

/// A page on the way to a key.
pub struct Found {
    tree: PageNo,
    pub number: PageNo,
    pub page: Fetched,
}

impl From<Found> for (PageNo, Fetched) {
    fn from(found: Found) -> Self {
        (found.number, found.page)
    }
}

/// Leaves out the lookups whose leaves the client has, and will still have after `changes`.
pub fn still_needed(mut lookups: Vec<Lookup>, changes: Option<&Changes>) -> Vec<Lookup> {
    let is_lost =
        |page| changes.is_some_and(|changes| changes.from.is_none() || changes.pages.contains(&page));
    lookups.truncate(MOST_LOOKUPS);
    lookups.retain(|lookup| !lookup.is_cached || is_lost(lookup.from));
    lookups
}

impl Owner {
    /// Every page on the way to each key, once. The searches go side by side, and so do their reads.
    pub(super) async fn look_up(&self, mut lookups: Vec<Lookup>, snapshot: Version) -> Vec<Found> {
        let (mut found, mut steps) = (Vec::<Found>::new(), 0);
        while !lookups.is_empty() && steps + lookups.len() <= MOST_PAGES {
            steps += lookups.len();
            let pages = self.read_some(lookups.iter().map(|lookup| lookup.from).collect(), snapshot).await;
            let deeper = lookups.into_iter().zip(pages).filter_map(|(lookup, page)| {
                let (number, page) = page?;
                let node = Node::guess(number, &page.content);
                let key = Some(lookup.key.values()).filter(|key| node.is_interior() && !key.is_empty());
                let next = key.and_then(|key| node.child(node.seek(&key)?));
                if found.iter().all(|other| other.number != number) {
                    found.push(Found { tree: lookup.tree, number, page });
                }
                Some(Lookup { from: next?, ..lookup })
            });
            lookups = deeper.collect();
        }
        found
    }

    /// Gives a writer its turn on the leaves, or else leaves them out: to hold one while it waited for another
    /// would invite a cycle.
    pub(super) fn hand_over(&self, caller: Caller, snapshot: Version, found: &mut Vec<Found>) {
        let is_interior = |it: &Found| Node::guess(it.number, &it.page.content).is_interior();
        let leaves: Vec<_> =
            found.iter().filter(|it| !is_interior(it)).map(|it| (it.number, it.tree)).collect();
        if !leaves.is_empty() && !self.state.lock().sequencer.take_if_free(caller.into(), &leaves, snapshot) {
            found.retain(is_interior);
        }
    }
}
