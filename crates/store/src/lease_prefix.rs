//! What a server and its supervisor agree on about the keys of the server's leases.

use std::ops::Range;

use bytes::Bytes;

/// The high 48 bits of the ids of one process's leases. It counts them in the rest.
#[derive(Clone, Copy, Default)]
pub struct LeasePrefix(u64);

impl From<u64> for LeasePrefix {
    fn from(id: u64) -> Self {
        Self(id & !0xffff)
    }
}

impl LeasePrefix {
    /// The key of any lease.
    pub fn key_of(id: u64) -> String {
        format!("lease/{id:016x}")
    }

    /// The id of the process's first lease.
    pub fn first_id(self) -> u64 {
        self.0
    }

    /// The keys of its leases.
    pub fn keys(self) -> Range<Bytes> {
        Self::key_of(self.0).into()..Self::key_of(self.0 | 0xffff).into()
    }
}
