//! Reads that lose a race with the deletion of a pack.
//!
//! A reader's references stop only this owner's sweep. A fork that lets go of a layer, a successor and a drop
//! all go by what the commit store says, so each may delete a layer that a reader here is still using.
//! That is not damage: the layer has been rewritten, or the database is no longer this owner's.

use std::sync::{Arc, Weak};

use futures::future::BoxFuture;

use crate::{Error, Versions};

/// Each attempt after the second takes a rewrite of its own to defeat.
const MOST_ATTEMPTS: usize = 8;

/// Whoever writes the manifest or follows it, and so knows when a layer is gone for a reason.
pub(crate) trait Keeper: Send + Sync {
    /// The manifest's sequence number, once the one in memory is the one in the store.
    fn settled_sequence(&self) -> BoxFuture<'_, Result<u64, Error>>;

    /// Succeeds if nobody had taken over from it at some moment during the call.
    fn confirm(&self) -> BoxFuture<'_, Result<(), Error>>;
}

fn unsure(damage: &Error) -> Error {
    Error::Unavailable(format!("either this follower is behind, or {damage}"))
}

impl Versions {
    /// Runs `read`, which takes the manifest afresh each time, until it has an answer or meets real damage.
    pub(crate) async fn reread<T, F>(&self, read: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut tried = None;
        for _ in 0..MOST_ATTEMPTS {
            match read().await {
                Err(damage @ Error::Damaged(_)) => {
                    // The store may have had the new manifest for a while before this owner hears so.
                    let sequence = self.keeper(&damage)?.settled_sequence().await?;
                    if tried.replace(sequence) == Some(sequence) {
                        return Err(self.unless_deposed(damage).await);
                    }
                }
                outcome => return outcome,
            }
        }
        Err(Error::Unavailable("the packs keep being rewritten under this read; try again".into()))
    }

    /// Only an owner can tell damage from what its successor has deleted.
    pub(crate) async fn unless_deposed(&self, error: Error) -> Error {
        match error {
            Error::Damaged(_) if self.keeper.get().is_none() => unsure(&error),
            Error::Damaged(_) => async { self.keeper(&error)?.confirm().await }.await.err().unwrap_or(error),
            _ => error,
        }
    }

    /// The one to ask about what looks like `damage`.
    fn keeper(&self, damage: &Error) -> Result<Arc<dyn Keeper>, Error> {
        match self.keeper.get() {
            Some(owner) => owner.upgrade().ok_or(Error::Deposed),
            None => self.follower.get().and_then(Weak::upgrade).ok_or_else(|| unsure(damage)),
        }
    }
}
