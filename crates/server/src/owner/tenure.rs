//! How an owner vouches for its reader: by its epoch and its lease.

use std::sync::Arc;

use futures::future::BoxFuture;
use pagefold_format::Epoch;
use pagefold_history::{Commit, History};
use pagefold_protocol::{At, Refusal};

use crate::ownership::Lease;
use crate::reader::Authority;
use crate::refusal;

pub struct Tenure {
    history: Arc<History>,
    lease: Arc<Lease>,
}

impl Tenure {
    pub fn new(history: &Arc<History>, lease: &Arc<Lease>) -> Self {
        Self { history: history.clone(), lease: lease.clone() }
    }
}

impl Authority for Tenure {
    fn epoch(&self) -> Epoch {
        self.history.epoch()
    }

    fn confirm(&self) -> Result<(), Refusal> {
        self.lease.check()
    }

    fn locate(&self, at: At) -> BoxFuture<'_, Result<Commit, Refusal>> {
        Box::pin(locate(&self.history, at))
    }
}

/// The commit that a user means by `at`.
pub async fn locate(history: &History, at: At) -> Result<Commit, Refusal> {
    let head = history.head();
    match at {
        At::Latest => Ok(head),
        At::Time(time) => history.version_at(time).await.map_err(refusal::of),
        At::Version(version) => {
            let oldest = history.oldest().await.map_err(refusal::of)?.version;
            if !(oldest..=head.version).contains(&version) {
                let why = if version < oldest { "has expired" } else { "is in the future" };
                let range = format!("versions {oldest} to {} can be opened", head.version);
                return Err(Refusal::OutOfRange(format!("version {version} {why}; {range}")));
            }
            history.versions().commit(version).await.map_err(refusal::of)
        }
    }
}
