//! What a server measures of itself, and shows over HTTP.

pub(crate) mod counters;
pub(crate) mod gauge;
pub(crate) mod monitor;
pub(crate) mod stages;
pub(crate) mod traffic;
pub(crate) mod work_time;
