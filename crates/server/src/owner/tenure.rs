//! How an owner vouches for its reader: by its epoch and its lease.

use std::sync::{Arc, Weak};

use futures::future::BoxFuture;
use pagefold_format::Epoch;
use pagefold_history::{Commit, History};
use pagefold_protocol::{At, Refusal};

use super::Owner;
use crate::ownership::Lease;
use crate::reader::Authority;
use crate::request::expiry::FirstExpiry;
use crate::request::refusal;

pub struct Tenure {
    pub owner: Weak<Owner>,
    pub history: Arc<History>,
    pub lease: Arc<Lease>,
    pub first_expiry: Arc<FirstExpiry>,
}

impl Authority for Tenure {
    fn epoch(&self) -> Epoch {
        self.history.epoch()
    }

    fn confirm(&self) -> Result<(), Refusal> {
        self.lease.check()
    }

    fn check_settled(&self) -> Result<(), Refusal> {
        if self.first_expiry.has_passed() {
            return Err(Refusal::Later("the commit store has yet to settle an earlier commit".into()));
        }
        Ok(())
    }

    fn check_present(&self) -> Result<(), Refusal> {
        self.history.checkpoints().unless_superseded().map_err(refusal::of)
    }

    fn note_deposed(&self) {
        self.owner.upgrade().inspect(|owner| owner.heed(&Refusal::NotOwner));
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
        At::Time(time) => history.times().version_at(time).await.map_err(refusal::of),
        At::Version(version) => {
            let oldest = history.times().oldest().await.map_err(refusal::of)?.version;
            if !(oldest..=head.version).contains(&version) {
                let why = if version < oldest { "has expired" } else { "is in the future" };
                let range = format!("versions {oldest} to {} can be opened", head.version);
                return Err(Refusal::OutOfRange(format!("version {version} {why}; {range}")));
            }
            history.versions().commit(version).await.map_err(refusal::of)
        }
    }
}
