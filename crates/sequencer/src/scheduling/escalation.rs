//! Lock escalation: interior pages that are locked as if they were leaves.
//!
//! Those who wait for a leaf have read its parent, and lose if that changes. There are two cases in which it is
//! better that they wait for the parent instead.
//!
//! Appends all queue for a tree's last leaf, and its parent changes whenever it fills. So when most who pass
//! through a page are bound for its last child, it gets an escalated lock. They would have gone one at a time anyway.
//!
//! And some pages are changed by a large share of all commits, as in a full-text index. One that has cost attempts
//! has an escalated lock for as long as that goes on. A root that seldom changes never is, however many lose when it does.

use std::time::Instant;

use foldhash::HashMap;
use pagefold_format::PageNo;

use super::tuning::escalated_locks::{
    APPEND_MEMORY, APPEND_SHARE, CHURN_MEMORY, CHURN_SHARE, CULPRIT_LOSSES, FIRST_APPEND_SHARE, LIFETIME,
    SENTENCE,
};

/// A client says which page is a leaf's parent, and every escalated lock is named in every grant.
const MOST_PARENTS: usize = 1024;
/// Each commit goes through all of these.
const MOST_CULPRITS: usize = 64;

/// The pages that have escalated locks, or may get them.
#[derive(Default)]
pub struct EscalatedLocks {
    /// The parents of last leaves that writers have lately waited for.
    parents: HashMap<PageNo, Parent>,
    /// The pages that have lately cost attempts.
    culprits: HashMap<PageNo, Culprit>,
}

struct Culprit {
    losses: u32,
    /// The share of the last commits that have rewritten it as an interior page.
    churn: f32,
    until: Instant,
}

struct Parent {
    /// How many of its recent users went to its last child.
    share: f32,
    last_wait: Instant,
}

impl EscalatedLocks {
    /// Notes that a writer went through `parent` to a leaf.
    pub fn passed(&mut self, parent: PageNo, to_last_child: bool) {
        if let Some(parent) = self.parents.get_mut(&parent) {
            parent.share += (f32::from(to_last_child) - parent.share) / APPEND_MEMORY;
        }
    }

    /// Notes that a writer had to wait for the last child of `parent`, or for its escalated lock.
    pub fn waited(&mut self, parent: PageNo, now: Instant) {
        if self.parents.len() < MOST_PARENTS || self.parents.contains_key(&parent) {
            let first = Parent { share: FIRST_APPEND_SHARE, last_wait: now };
            self.parents.entry(parent).or_insert(first).last_wait = now;
        }
    }

    /// Notes that a page cost an attempt.
    pub fn blamed(&mut self, page: PageNo, now: Instant) {
        if self.culprits.len() == MOST_CULPRITS && !self.culprits.contains_key(&page) {
            self.culprits.retain(|_, culprit| culprit.churn > CHURN_SHARE);
        }
        if self.culprits.len() < MOST_CULPRITS || self.culprits.contains_key(&page) {
            self.culprits
                .entry(page)
                .or_insert(Culprit { losses: 0, churn: 0.0, until: now + SENTENCE })
                .losses += 1;
        }
    }

    /// Notes which interior pages a commit has rewritten.
    pub fn committed(&mut self, interior_pages: &[PageNo]) {
        for (page, culprit) in &mut self.culprits {
            culprit.churn += (f32::from(interior_pages.contains(page)) - culprit.churn) / CHURN_MEMORY;
        }
    }

    pub fn contains(&self, page: PageNo) -> bool {
        let is_guilty = |culprit: &Culprit| culprit.losses >= CULPRIT_LOSSES && culprit.churn > CHURN_SHARE;
        self.is_for_appends(page) || self.culprits.get(&page).is_some_and(is_guilty)
    }

    pub fn is_for_appends(&self, page: PageNo) -> bool {
        self.parents.get(&page).is_some_and(|parent| parent.share > APPEND_SHARE)
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        let others = self.culprits.keys().filter(|page| !self.parents.contains_key(page));
        self.parents.keys().chain(others).copied().filter(|page| self.contains(*page))
    }

    pub fn expire(&mut self, now: Instant) {
        self.parents.retain(|_, parent| now < parent.last_wait + LIFETIME);
        for culprit in self.culprits.values_mut().filter(|it| it.until <= now && it.churn > CHURN_SHARE) {
            culprit.until = now + SENTENCE;
            culprit.losses = 0;
        }
        self.culprits.retain(|_, culprit| now < culprit.until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: PageNo = PageNo(7);

    /// A hundred commits, one in `period` of which rewrites the page.
    fn commit(escalated_locks: &mut EscalatedLocks, period: usize) {
        for number in 1..=100 {
            escalated_locks.committed(if number % period == 0 { &[PAGE] } else { &[] });
        }
    }

    fn blame(escalated_locks: &mut EscalatedLocks, now: Instant) {
        (0..CULPRIT_LOSSES).for_each(|_| escalated_locks.blamed(PAGE, now));
    }

    #[test]
    fn a_page_that_seldom_changes_has_no_escalated_lock_however_many_lose_on_it() {
        let (mut escalated_locks, now) = (EscalatedLocks::default(), Instant::now());
        (0..100).for_each(|_| blame(&mut escalated_locks, now));
        commit(&mut escalated_locks, 50);
        assert!(!escalated_locks.contains(PAGE));
    }

    #[test]
    fn a_page_that_costs_attempts_has_an_escalated_lock_only_while_many_commits_change_it() {
        let (mut escalated_locks, now) = (EscalatedLocks::default(), Instant::now());
        blame(&mut escalated_locks, now);
        commit(&mut escalated_locks, 2);
        assert!(escalated_locks.pages().eq([PAGE]));
        commit(&mut escalated_locks, 1000);
        assert!(!escalated_locks.contains(PAGE));
    }

    #[test]
    fn an_escalated_lock_is_tried_without_now_and_then_and_closes_again_at_once() {
        let (mut escalated_locks, now) = (EscalatedLocks::default(), Instant::now());
        blame(&mut escalated_locks, now);
        commit(&mut escalated_locks, 1);
        escalated_locks.expire(now + SENTENCE);
        assert!(!escalated_locks.contains(PAGE));
        blame(&mut escalated_locks, now + SENTENCE);
        assert!(escalated_locks.contains(PAGE));
    }

    #[test]
    fn a_parent_has_an_escalated_lock_while_writers_wait_to_append_under_it() {
        let (mut escalated_locks, now) = (EscalatedLocks::default(), Instant::now());
        escalated_locks.waited(PAGE, now);
        (0..16).for_each(|_| escalated_locks.passed(PAGE, true));
        assert!(escalated_locks.is_for_appends(PAGE));
        (0..16).for_each(|_| escalated_locks.passed(PAGE, false));
        assert!(!escalated_locks.contains(PAGE), "most now go elsewhere");
        (0..32).for_each(|_| escalated_locks.passed(PAGE, true));
        escalated_locks.expire(now + LIFETIME);
        assert!(!escalated_locks.contains(PAGE), "nobody has waited");
    }
}
