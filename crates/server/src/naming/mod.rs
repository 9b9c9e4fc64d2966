//! Which database a name stands for, from its creation to its drop.

pub(crate) mod catalog;
mod coming;
pub(crate) mod counts;
pub(crate) mod creation;
pub(crate) mod dropped;
pub(crate) mod names;
pub(crate) mod working_copies;
