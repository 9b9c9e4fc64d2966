//! Whether a stopped node's folder may be erased, so that the node starts afresh.
//!
//! The roles gather the facts and act on the answer, but only [`judge`] decides: nothing can be erased without the
//! [`Erasure`] that it gives. This module does no I/O and imports nothing, which `scripts/check-core` holds it to.

/// What is known of a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// It has no data.
    Empty,
    /// Nothing speaks against it.
    Sound,
    /// Its node has failed to start, and nobody knows why.
    Suspected,
    /// Its node can't run with it.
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

impl Cover {
    pub fn spare_if(is_spare: bool) -> Self {
        if is_spare { Self::Spare } else { Self::Needed }
    }
}

/// Gives leave to erase a folder, or nothing if it must be kept.
pub fn judge(evidence: Evidence, cover: Cover) -> Option<Erasure> {
    let may_erase = match evidence {
        Evidence::Empty => true,
        Evidence::Sound => false,
        Evidence::Suspected | Evidence::Damaged => cover == Cover::Spare,
    };
    may_erase.then_some(Erasure(()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_with_data_is_erased_only_if_it_fails_and_the_others_can_spare_it() {
        let table = [
            (Evidence::Empty, [true, true]),
            (Evidence::Sound, [false, false]),
            (Evidence::Suspected, [true, false]),
            (Evidence::Damaged, [true, false]),
        ];
        for (evidence, expected) in table {
            let erased = [Cover::Spare, Cover::Needed].map(|cover| judge(evidence, cover).is_some());
            assert_eq!(erased, expected, "{evidence:?}");
        }
    }
}
