//! Gates: interior pages that are claimed as if they were leaves.
//!
//! Appends all queue for a tree's last leaf. When that leaf fills, its parent changes, and everyone in the queue
//! has read the parent and loses. So when most of those who pass through a page are bound for its last child,
//! the queue moves up to that page. They would have gone one at a time anyway.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;

/// A gate lifts once nobody has had to wait there for this long.
const LIFETIME: Duration = Duration::from_secs(1);
const MEMORY: f32 = 16.0;
const FIRST_SHARE: f32 = 0.5;
const GATE_SHARE: f32 = 0.65;

/// The parents of last leaves that writers have lately waited for.
#[derive(Default)]
pub struct Gates(HashMap<PageNo, Parent>);

struct Parent {
    /// How many of its recent visitors went to its last child.
    share: f32,
    last_wait: Instant,
}

impl Gates {
    /// Notes that a writer went through `parent` to a leaf.
    pub fn passed(&mut self, parent: PageNo, to_last_child: bool) {
        if let Some(parent) = self.0.get_mut(&parent) {
            parent.share += (f32::from(to_last_child) - parent.share) / MEMORY;
        }
    }

    /// Notes that a writer had to wait for the last child of `parent`, or for its gate.
    pub fn waited(&mut self, parent: PageNo, now: Instant) {
        self.0.entry(parent).or_insert(Parent { share: FIRST_SHARE, last_wait: now }).last_wait = now;
    }

    pub fn contains(&self, page: PageNo) -> bool {
        self.0.get(&page).is_some_and(|parent| parent.share > GATE_SHARE)
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.0.keys().copied().filter(|page| self.contains(*page))
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|_, parent| now < parent.last_wait + LIFETIME);
    }
}
