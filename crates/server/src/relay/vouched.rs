//! How a relay vouches for its reader.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::future::{BoxFuture, ready};
use pagefold_format::Epoch;
use pagefold_history::Commit;
use pagefold_protocol::{At, Refusal};

use crate::reader::Authority;

/// The authority of a reader that is asked for a snapshot only after the owner has vouched for that request, or decided on it.
/// The owner has then checked its lease, its expiries and its recoveries.
pub struct Vouched {
    pub epoch: Epoch,
    /// Cleared before the head may move by any other way than the trunk.
    pub is_attached: Arc<AtomicBool>,
}

impl Authority for Vouched {
    fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// A head that is read from the commit store may be one that the owner has yet to show.
    fn confirm(&self) -> Result<(), Refusal> {
        self.is_attached.load(SeqCst).then_some(()).ok_or(Refusal::Detached)
    }

    fn check_settled(&self) -> Result<(), Refusal> {
        Ok(())
    }

    fn check_present(&self) -> Result<(), Refusal> {
        Ok(())
    }

    fn note_deposed(&self) {}

    /// The past is opened by the owner.
    fn locate(&self, _: At) -> BoxFuture<'_, Result<Commit, Refusal>> {
        Box::pin(ready(Err(Refusal::NotOwner)))
    }
}
