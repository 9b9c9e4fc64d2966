//! Steps of a writer that want no lock and no id, and so need not wait for the sequencer. All of this is advice.

use pagefold_format::PageNo;
use serde::{Deserialize, Serialize};

use crate::rows::ValidationMode;
use crate::transaction::LockHints;

/// What any writer would be told as it began. An owner has one only while all of its writers work side by side.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenEntry {
    /// The same for all.
    pub lock_hints: LockHints,
    /// The database's.
    pub validation_mode: ValidationMode,
    /// A transaction that reads one of these trees first must ask the sequencer, since it may have to wait for a permit.
    pub limited: Vec<PageNo>,
    /// So must one that has read in one of these, since it is given locks on that.
    pub costly: Vec<PageNo>,
}

/// Tells the sequencer of a step that has been answered without it, so that it counts the writer in and renews its lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Passage {
    /// A transaction has begun.
    Begin,
    /// It has been given a statement's pages. This is the first tree that it has read.
    Statement(Option<PageNo>),
}
