//! A checksum of a whole database that a commit can update from its own pages.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::PageNo;

/// The XOR of a hash of every stored page and its number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum(pub u64);

impl Checksum {
    /// Adds a page to the checksum, or takes it out if it is already in.
    pub fn toggle(&mut self, number: PageNo, page: &[u8]) {
        self.0 ^= xxh3_64_with_seed(page, number.0.into());
    }
}

impl fmt::Display for Checksum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
