//! The part of a checkpoint that changes while its database is idle.
//!
//! A backup keeps that for all idle databases in one record, and leaves their checkpoints as they are.

use pagefold_format::Timestamp;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::Checkpoint;
use crate::time::Believed;

/// A checkpoint's sequence number and times.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clocks {
    sequence: u64,
    through: Timestamp,
    closed_time: Timestamp,
    believed: Believed,
}

impl Clocks {
    /// Whether these may stand in for `earlier`.
    pub fn follow(&self, earlier: &Self) -> bool {
        self.sequence >= earlier.sequence && self.through >= earlier.through
    }
}

impl Checkpoint {
    /// Its own.
    pub fn clocks(&self) -> Clocks {
        let (manifest, through) = (&self.manifest, self.through);
        Clocks {
            sequence: manifest.sequence,
            through,
            closed_time: manifest.closed_time,
            believed: manifest.believed,
        }
    }

    /// The same checkpoint with others.
    pub fn with_clocks(&self, Clocks { sequence, through, closed_time, believed }: Clocks) -> Self {
        let mut other = Self { through, ..self.clone() };
        (other.manifest.sequence, other.manifest.closed_time, other.manifest.believed) =
            (sequence, closed_time, believed);
        other
    }

    /// A hash of all the rest.
    pub fn substance(&self) -> u128 {
        let never = Timestamp(0);
        let stopped =
            Clocks { sequence: 0, through: never, closed_time: never, believed: Believed::new(never) };
        xxh3_128(&self.with_clocks(stopped).encode())
    }
}
