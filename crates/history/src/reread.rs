//! Reads that lose a race with the deletion of a pack.
//!
//! A reader's references stop only this owner's sweep. A fork that lets go of a layer, a successor and a drop
//! all go by what the commit store says, so each may delete a layer that a reader here is still using.
//! That is not damage: the layer has been rewritten, or the database is no longer this owner's.

use crate::{Error, History};

/// Each attempt after the second takes a rewrite of its own to defeat.
const MOST_ATTEMPTS: usize = 8;

impl History {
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
                    let sequence = Box::pin(self.settled()).await.map(|_| self.manifest().sequence)?;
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
            Error::Damaged(_) => self.confirm_ownership().await.err().unwrap_or(error),
            _ => error,
        }
    }
}
