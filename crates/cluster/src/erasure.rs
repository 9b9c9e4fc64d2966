//! Whether a stopped node's folder may be erased, so that the node starts afresh.
//!
//! A folder with data is erased only on proof that it is of no use, and only if the others have all that it had.
//! A failed start is no proof: a taken port, a new release or a wrong setting fails a sound folder just as well.
//!
//! The roles gather the facts and act on the answer, but only [`judge`] decides: nothing can be erased without the
//! [`Erasure`] that it gives. This module does no I/O and imports no other, which `scripts/check-core` holds it to.
//! journal/erasure.md has the reasons.

use std::time::Duration;

/// How many of an etcd member's earlier stores are kept, and for how long after they have been searched.
const MOST_KEPT_STORES: usize = 2;
const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

/// What is known of a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// It has no data.
    Empty,
    /// Nothing proves it damaged, whether or not its node runs with it.
    Unproven,
    /// It belongs to another node or another cluster.
    Foreign,
    /// Its group has given up the identity that it has, so it can never run again.
    Disowned,
    /// Its files fail a check, or it fails a [`Trial`].
    Damaged,
}

/// Whether the others need what is in a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cover {
    /// They are known to have all that it had, or there never was anything.
    Spare,
    /// It may have the only copy of something.
    Needed,
}

/// Leave to erase one folder.
#[derive(Debug)]
pub struct Erasure(());

/// How a node's latest starts have ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Failures {
    /// How many in a row came to nothing.
    pub count: u32,
    pub last: Option<Failure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Its process gave up by itself.
    Crashed,
    /// It did not catch up in time.
    Slow,
    /// Its data was shown to be wrong while it ran.
    Wrong,
}

/// Blames a folder for a crash only if nothing else can be to blame.
///
/// After each crash comes a *control*: the same program, with the same settings, on a new folder on the same disk.
/// A crash between two controls that pass is the folder's fault. One control would not do, since whatever caused the
/// crash may have gone just before it.
#[derive(Debug, Default)]
pub struct Trial {
    /// After which failure the control last passed.
    passed_after: Option<u32>,
}

/// A store that an etcd member has had before.
#[derive(Clone, Copy, Debug)]
pub struct KeptStore {
    /// Whether every commit that its group lacked has been put back from it.
    pub is_searched: bool,
    pub age: Duration,
}

impl Cover {
    pub fn spare_if(is_spare: bool) -> Self {
        if is_spare { Self::Spare } else { Self::Needed }
    }
}

impl Failures {
    /// After one more start, which may have gone well.
    pub fn then(self, last: Option<Failure>) -> Self {
        Self { count: last.map_or(0, |_| self.count + 1), last }
    }
}

impl Trial {
    /// Is told of every start, and may be told of one several times.
    pub fn evidence(&mut self, failures: Failures, has_control_passed: bool) -> Evidence {
        let is_cleared = failures.last == Some(Failure::Crashed) && has_control_passed;
        let was_cleared = self.passed_after.is_some_and(|count| count + 1 == failures.count);
        if failures.last == Some(Failure::Wrong) || is_cleared && was_cleared {
            return Evidence::Damaged;
        }
        self.passed_after = is_cleared.then_some(failures.count);
        Evidence::Unproven
    }
}

/// Gives leave to erase a folder, or nothing if it must be kept.
pub fn judge(evidence: Evidence, cover: Cover) -> Option<Erasure> {
    let may_erase = match evidence {
        Evidence::Empty => true,
        Evidence::Unproven | Evidence::Foreign => false,
        Evidence::Disowned | Evidence::Damaged => cover == Cover::Spare,
    };
    may_erase.then_some(Erasure(()))
}

/// Which of a member's kept stores goes next, if any. The oldest comes first.
///
/// One that has not been searched goes only to keep their number down. That is never the oldest, which is the likeliest
/// to be no copy of another's, nor the newest.
pub fn surplus_store(stores: &[KeptStore], is_short_of_room: bool) -> Option<usize> {
    let are_too_many = stores.len() > MOST_KEPT_STORES;
    let may_go =
        |store: &KeptStore| store.is_searched && (are_too_many || is_short_of_room || store.age > KEPT_FOR);
    stores.iter().position(may_go).or(are_too_many.then_some(1))
}

#[cfg(test)]
mod tests {
    use super::Failure::{Crashed, Slow, Wrong};
    use super::*;

    #[test]
    fn a_folder_with_data_is_erased_only_on_proof_and_if_the_others_can_spare_it() {
        let table = [
            (Evidence::Empty, [true, true]),
            (Evidence::Unproven, [false, false]),
            (Evidence::Foreign, [false, false]),
            (Evidence::Disowned, [true, false]),
            (Evidence::Damaged, [true, false]),
        ];
        for (evidence, expected) in table {
            let erased = [Cover::Spare, Cover::Needed].map(|cover| judge(evidence, cover).is_some());
            assert_eq!(erased, expected, "{evidence:?}");
        }
    }

    #[test]
    fn two_stores_are_kept_at_most_and_one_that_is_not_searched_goes_last() {
        let store =
            |is_searched, days: u64| KeptStore { is_searched, age: Duration::from_secs(days * 24 * 3600) };
        let (new, searched) = (store(false, 30), store(true, 6));
        let table: [(&[KeptStore], [Option<usize>; 2]); 6] = [
            (&[], [None, None]),
            (&[new, new], [None, None]),
            (&[new, searched], [None, Some(1)]),
            (&[store(true, 8), searched], [Some(0), Some(0)]),
            (&[new, new, searched], [Some(2), Some(2)]),
            (&[new, new, new], [Some(1), Some(1)]),
        ];
        for (stores, expected) in table {
            assert_eq!([false, true].map(|is_short| surplus_store(stores, is_short)), expected, "{stores:?}");
        }
    }

    /// How a start ended, and whether the control after it passed.
    type Start = (Option<Failure>, bool);

    #[test]
    fn only_a_crash_between_two_controls_that_pass_proves_damage() {
        let (cleared, excused, well) = ((Some(Crashed), true), (Some(Crashed), false), (None, false));
        let table: [(&[Start], bool); 9] = [
            (&[cleared], false),
            (&[cleared, cleared], true),
            (&[excused; 9], false),
            (&[excused, excused, cleared], false),
            (&[cleared, excused, cleared], false),
            (&[excused, cleared, cleared], true),
            (&[cleared, well, excused, cleared], false),
            (&[(Some(Slow), true); 9], false),
            (&[(Some(Wrong), false)], true),
        ];
        for (starts, is_damaged) in table {
            let (mut trial, mut failures, mut found) = (Trial::default(), Failures::default(), Vec::new());
            for (ending, has_control_passed) in starts {
                failures = failures.then(*ending);
                found.push(
                    [(); 2].map(|()| trial.evidence(failures, *has_control_passed) == Evidence::Damaged),
                );
            }
            assert_eq!(found.pop(), Some([is_damaged; 2]), "{starts:?}");
            assert!(!found.concat().contains(&true), "{starts:?}");
        }
    }
}
