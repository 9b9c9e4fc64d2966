//! Telling the cluster's own stores from copied, moved, lost or wrong ones, so that no history forks and no copy
//! deletes its original's packs.

pub(crate) mod contact;
pub(crate) mod echoes;
pub(crate) mod identity;
pub(crate) mod marks;
pub(crate) mod newcomers;
pub(crate) mod restarts;
pub(crate) mod seeding;
pub(crate) mod sole_use;
pub(crate) mod stamps;
pub(crate) mod whereabouts;
