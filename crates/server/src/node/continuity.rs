//! Holding what a client has seen of a database against its history. See [`pagefold_protocol::identity`].

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use pagefold_format::DatabaseId;
use pagefold_history::{Error, History};
use pagefold_protocol::Refusal;
use pagefold_protocol::identity::Comparison;
use pagefold_protocol::transaction::Snapshot;
use parking_lot::Mutex;

use crate::owner::Owner;
use crate::request::refusal;
use crate::served::Served;

/// A process names one commit, and one more for each inherited connection that is just starting to use it.
const MOST_SEEN: usize = 256;

/// What served each database when one connection compared it, or else first used it. A database can leave this server
/// and come back with another history, while the connection stays.
#[derive(Default)]
pub struct Compared(Mutex<BTreeMap<DatabaseId, Weak<Served>>>);

impl Compared {
    /// False if the client has yet to compare what it has seen with this.
    pub fn allows(&self, served: &Arc<Served>) -> bool {
        self.0.lock().entry(served.listing.id).or_insert_with(|| Arc::downgrade(served)).as_ptr()
            == Arc::as_ptr(served)
    }

    /// Has the client compare before it uses any owner of a database here.
    pub fn forget(&self, database: DatabaseId) {
        self.0.lock().insert(database, Weak::new());
    }

    /// Lets the client use this owner, unless it has seen another history.
    pub async fn compare(&self, owner: &Arc<Owner>, seen: &[Snapshot]) -> Result<Comparison, Refusal> {
        if seen.len() > MOST_SEEN {
            return Err(Refusal::Invalid(format!(
                "no more than {MOST_SEEN} commits can be compared at once"
            )));
        }
        let mut worst = Comparison::Continues;
        for snapshot in seen {
            worst = worst.max(compare(owner.history(), snapshot).await.map_err(refusal::of)?);
        }
        if !matches!(worst, Comparison::Diverged(_)) {
            self.0.lock().insert(owner.ownership().listing.id, Arc::downgrade(&owner.served));
        }
        Ok(worst)
    }
}

/// Two histories never give one version the same time, down to the microsecond.
async fn compare(history: &History, seen: &Snapshot) -> Result<Comparison, Error> {
    if seen.version > history.head().version {
        // An owner that has been deposed is behind too, and this fails for it.
        history.logged().await?;
        return Ok(Comparison::Diverged(seen.version));
    }
    match history.versions().commit(seen.version).await {
        Ok(commit) if (commit.time, commit.shape) == (seen.time, seen.shape) => Ok(Comparison::Continues),
        Ok(_) => Ok(Comparison::Diverged(seen.version)),
        Err(Error::OutOfRange(_) | Error::Damaged(_)) => Ok(Comparison::Forgotten(seen.version)),
        Err(error) => Err(error),
    }
}
