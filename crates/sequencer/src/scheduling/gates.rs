//! Gates: interior pages that are claimed as if they were leaves.
//!
//! Those who wait for a leaf have read its parent, and lose if that changes. There are two cases in which it is
//! better that they wait for the parent instead.
//!
//! Appends all queue for a tree's last leaf, and its parent changes whenever it fills. So when most who pass
//! through a page are bound for its last child, it becomes a gate. They would have gone one at a time anyway.
//!
//! And a page that keeps costing attempts although few writers are let in at once is one that nearly every
//! transaction changes, as in a full-text index. It becomes a gate for a while, and is then tried without.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use pagefold_format::PageNo;

use super::window::LossRate;

/// A gate lifts once nobody has had to wait there for this long.
const LIFETIME: Duration = Duration::from_secs(1);
/// A client says which page is a leaf's parent, and every gate is named in every grant.
const MOST_PARENTS: usize = 1024;
const MEMORY: f32 = 16.0;
const FIRST_SHARE: f32 = 0.5;
const GATE_SHARE: f32 = 0.65;
/// This many losses within one `LIFETIME` make a page a gate, for `SENTENCE`.
const CULPRIT_LOSSES: u32 = 4;
const SENTENCE: Duration = Duration::from_secs(60);
/// If the database still loses this share of attempts with one of a class at a time, windows can't help.
const LOSSES_WHEN_BEATEN: f32 = 0.07;
/// That is judged over this many attempts, in which the class must lose twice that share, so that a passing
/// burst is not taken for it.
const TRIAL: u32 = 128;

/// The pages that are gates, or may become so.
#[derive(Default)]
pub struct Gates {
    /// The parents of last leaves that writers have lately waited for.
    parents: HashMap<PageNo, Parent>,
    culprits: HashMap<PageNo, Culprit>,
    /// For the classes whose windows are shut.
    trials: HashMap<PageNo, Trial>,
}

#[derive(Default)]
struct Trial {
    attempts: u32,
    losses: u32,
    failed_last: bool,
}

struct Culprit {
    losses: u32,
    until: Instant,
}

struct Parent {
    /// How many of its recent visitors went to its last child.
    share: f32,
    last_wait: Instant,
}

impl Gates {
    /// Notes that a writer went through `parent` to a leaf.
    pub fn passed(&mut self, parent: PageNo, to_last_child: bool) {
        if let Some(parent) = self.parents.get_mut(&parent) {
            parent.share += (f32::from(to_last_child) - parent.share) / MEMORY;
        }
    }

    /// Notes that a writer had to wait for the last child of `parent`, or for its gate.
    pub fn waited(&mut self, parent: PageNo, now: Instant) {
        if self.parents.len() < MOST_PARENTS || self.parents.contains_key(&parent) {
            self.parents.entry(parent).or_insert(Parent { share: FIRST_SHARE, last_wait: now }).last_wait =
                now;
        }
    }

    /// Notes how an attempt of a class ended, and whether that left its window shut.
    pub fn attempted(&mut self, class: PageNo, lost: bool, is_shut: bool) {
        if !is_shut {
            self.trials.remove(&class);
            return;
        }
        let trial = self.trials.entry(class).or_default();
        trial.attempts += 1;
        trial.losses += u32::from(lost);
        if trial.attempts == TRIAL {
            let failed_last = trial.losses as f32 > 2.0 * LOSSES_WHEN_BEATEN * TRIAL as f32;
            *trial = Trial { failed_last, ..Trial::default() };
        }
    }

    /// Notes that a page cost an attempt. It counts only if a smaller window would not have saved that.
    pub fn blamed(&mut self, page: PageNo, class: PageNo, overall: &LossRate, now: Instant) {
        if overall.0 <= LOSSES_WHEN_BEATEN || !self.trials.get(&class).is_some_and(|trial| trial.failed_last)
        {
            return;
        }
        let culprit = self.culprits.entry(page).or_insert(Culprit { losses: 0, until: now + LIFETIME });
        culprit.losses += 1;
        if culprit.losses == CULPRIT_LOSSES {
            culprit.until = now + SENTENCE;
        }
    }

    pub fn contains(&self, page: PageNo) -> bool {
        self.is_for_appends(page)
            || self.culprits.get(&page).is_some_and(|culprit| culprit.losses >= CULPRIT_LOSSES)
    }

    pub fn is_for_appends(&self, page: PageNo) -> bool {
        self.parents.get(&page).is_some_and(|parent| parent.share > GATE_SHARE)
    }

    pub fn pages(&self) -> impl Iterator<Item = PageNo> {
        self.parents.keys().chain(self.culprits.keys()).copied().filter(|page| self.contains(*page))
    }

    pub fn expire(&mut self, now: Instant) {
        self.parents.retain(|_, parent| now < parent.last_wait + LIFETIME);
        self.culprits.retain(|_, culprit| now < culprit.until);
    }
}
