//! Decides which commits may be saved, with no I/O and no clock.
//!
//! These are plain page checks: a commit is stale if any page that it read has changed since its snapshot.
//! Every transaction reads page 1, and every commit changes the counter in it. So one rule covers them all,
//! and with it the pages that SQLite takes from its own cache, which the storage layer never sees read.

use pagefold_format::{PageNo, PageSet, Version};

/// Orders one database's commits.
pub struct Sequencer {
    last: Version,
    last_writes: PageSet,
}

impl Sequencer {
    /// Goes on from the newest version.
    pub fn new(last: Version) -> Self {
        Self { last, last_writes: PageSet::new() }
    }

    /// Passes a commit, or names a page that it read and that has changed.
    pub fn validate(&self, snapshot: Version, reads: &PageSet) -> Result<(), PageNo> {
        if snapshot == self.last {
            return Ok(());
        }
        Err((reads & &self.last_writes).max().map_or(PageNo::FIRST, PageNo))
    }

    /// Gives a commit that has just passed its version.
    pub fn order(&mut self, writes: PageSet) -> Version {
        (self.last, self.last_writes) = (self.last.next(), writes);
        self.last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_commits_from_one_snapshot_only_the_first_passes() {
        let mut sequencer = Sequencer::new(Version(7));
        assert_eq!(sequencer.validate(Version(7), &[1, 4].into()), Ok(()));
        assert_eq!(sequencer.order([1, 4].into()), Version(8));
        assert_eq!(sequencer.validate(Version(7), &[1, 4].into()), Err(PageNo(4)));
        assert_eq!(sequencer.validate(Version(7), &[5].into()), Err(PageNo::FIRST));
    }
}
