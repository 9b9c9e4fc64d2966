//! Whether a database has several writers, and whether its schema is being changed among them.
//!
//! A writer that takes itself to be alone goes by pages, and loses to whoever overlaps it. On a quiet site that happens
//! to a few requests in a hundred, so other writers are remembered for minutes, or until one has long been alone.
//! See journal/few-busy-errors.md.

use std::time::Instant;

use super::tuning::{CONTENTION_MEMORY, LONE_COMMITS, OVERLAP_MEMORY, SCHEMA_MEMORY};

#[derive(Default)]
pub struct Contention {
    /// When there was last reason to think that writers were about to overlap, and when two last did.
    suspected: Option<Instant>,
    overlap: Option<Instant>,
    /// The last two processes to commit that are still connected, the later first.
    committers: [Option<(u64, Instant)>; 2],
    /// How many commits the later has made since there was any sign of another writer.
    lone_commits: u32,
    schema_change: Option<Instant>,
}

impl Contention {
    pub fn is_expected(&self, now: Instant) -> bool {
        let known = self.overlap.max(self.committers[1].map(|(_, at)| at));
        known.is_some_and(|at| now < at + OVERLAP_MEMORY)
            || self.suspected.is_some_and(|at| now < at + CONTENTION_MEMORY)
    }

    pub fn suspect(&mut self, now: Instant) {
        self.suspected = Some(now);
    }

    pub fn note_overlap(&mut self, now: Instant) {
        (self.overlap, self.lone_commits) = (Some(now), 0);
    }

    pub fn note_commit(&mut self, link: u64, now: Instant) {
        if let Some(other) = self.committers[0].replace((link, now)).filter(|(other, _)| *other != link) {
            (self.committers[1], self.lone_commits) = (Some(other), 0);
        }
        self.lone_commits = self.lone_commits.saturating_add(1);
        if self.lone_commits >= LONE_COMMITS {
            (self.overlap, self.committers[1]) = (None, None);
        }
    }

    /// Scripts that run one after the other are each alone.
    pub fn forget(&mut self, link: u64) {
        let mut others = self.committers.into_iter().flatten().filter(|(other, _)| *other != link);
        self.committers = [others.next(), others.next()];
    }

    pub fn note_schema_change(&mut self, now: Instant) {
        if self.overlap.is_some_and(|at| now < at + CONTENTION_MEMORY) {
            self.schema_change = Some(now);
        }
    }

    /// A migration has many steps.
    pub fn expects_schema_change(&self, now: Instant) -> bool {
        self.schema_change.is_some_and(|at| now < at + SCHEMA_MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processes_that_never_overlap_are_expected_for_as_long_as_both_are_there() {
        let (mut contention, now) = (Contention::default(), Instant::now());
        let later = now + OVERLAP_MEMORY / 2;
        [1, 1].into_iter().for_each(|link| contention.note_commit(link, now));
        assert!(!contention.is_expected(now));
        [2, 2].into_iter().for_each(|link| contention.note_commit(link, now));
        assert!(contention.is_expected(later) && !contention.is_expected(now + OVERLAP_MEMORY));
        contention.forget(1);
        assert!(!contention.is_expected(later));
    }

    #[test]
    fn a_process_is_alone_again_after_an_unbroken_run_of_commits() {
        let (mut contention, now) = (Contention::default(), Instant::now());
        let nearly_enough = |it: &mut Contention| (1..LONE_COMMITS).for_each(|_| it.note_commit(1, now));
        nearly_enough(&mut contention);
        contention.note_commit(2, now);
        nearly_enough(&mut contention);
        assert!(contention.is_expected(now));
        contention.note_overlap(now);
        nearly_enough(&mut contention);
        assert!(contention.is_expected(now));
        contention.note_commit(1, now);
        assert!(!contention.is_expected(now));
    }
}
