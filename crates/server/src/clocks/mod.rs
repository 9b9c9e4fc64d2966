//! Whether this machine's date can be trusted.

pub(crate) mod trusted_clock;
pub(crate) mod witnesses;
