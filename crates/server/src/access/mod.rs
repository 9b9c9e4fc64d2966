//! What a caller may do, and how much of a server it may take.

pub(crate) mod authorization;
pub(crate) mod budget;
pub(crate) mod caller;
pub(crate) mod chores;
pub(crate) mod limits;
pub(crate) mod overload;
pub(crate) mod sight;
pub(crate) mod tenant;
pub(crate) mod throttle;
pub(crate) mod uploads;
