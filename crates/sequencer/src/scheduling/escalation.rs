//! Lock escalation: interior pages that are locked as if they were leaves.
//!
//! Those who wait for a leaf have read its parent, and lose if that changes. Some interior pages are changed by a large share
//! of all commits, as in a full-text index, and then it is better that they wait for the parent instead. One that has cost
//! attempts has an escalated lock for as long as that goes on. A root that seldom changes never has, however many lose when it does.

use std::time::Instant;

use foldhash::HashMap;
use pagefold_format::PageNo;

use super::tuning::escalated_locks::{CHURN_MEMORY, CHURN_SHARE, CULPRIT_LOSSES, SENTENCE};

/// Each commit goes through all of these, and every escalated lock is named in every grant.
const MOST_CULPRITS: usize = 64;

/// The pages that have escalated locks, or may get them.
#[derive(Default)]
pub struct EscalatedLocks {
    /// The pages that have lately cost attempts.
    culprits: HashMap<PageNo, Culprit>,
}

struct Culprit {
    losses: u32,
    /// The share of the last commits that have rewritten it as an interior page.
    churn: f32,
    until: Instant,
}

impl EscalatedLocks {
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
        self.culprits.get(&page).is_some_and(is_guilty)
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.culprits.keys().copied().filter(|page| self.contains(*page))
    }

    pub fn expire(&mut self, now: Instant) {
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
}
