//! What a cluster's pack store says of the databases that its commit store does not list. Only a tombstone there tells a
//! database that was dropped for good from one that was lost.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{DatabaseLabel, Dropped, Folder};
use pagefold_protocol::admin::Listing;
use pagefold_protocol::recovery::State;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Cluster, Error};

/// Each search lists every checkpoint.
const SEARCH_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Remains {
    /// The ids that the cluster had at the last census.
    listed: RefCell<BTreeSet<DatabaseId>>,
    /// When the last search began, and what the newest checkpoint of each other id says.
    found: Mutex<(Option<Instant>, BTreeMap<DatabaseId, Trace>)>,
}

struct Trace {
    label: DatabaseLabel,
    dropped: Option<Dropped>,
}

impl Trace {
    fn erased_at(&self) -> Option<Timestamp> {
        self.dropped.filter(|it| it.until.is_none()).map(|it| it.at)
    }
}

impl Remains {
    pub fn note(&self, inventory: &[(Listing, State)]) {
        let kept = inventory.iter().filter(|(_, state)| *state != State::Destroyed);
        self.listed.replace(kept.map(|(listing, _)| listing.id).collect());
    }

    /// If the cluster has by now deleted a database with this one's name and date of creation, the date of its last drop.
    pub async fn erased_at(&self, cluster: &Cluster, twin: &Listing) -> Result<Option<Timestamp>, Error> {
        let asked = Instant::now();
        let (searched, traces) = &mut *self.found.lock().await;
        if *searched < Some(asked) {
            sleep_until(searched.map_or(asked, |it| it + SEARCH_EVERY)).await;
            let began = Instant::now();
            let mut known = self.listed.borrow().clone();
            known.extend(traces.iter().filter(|(_, it)| it.erased_at().is_some()).map(|(id, _)| id));
            let folders = Folder::read_all_but(cluster, &known).await?;
            traces.retain(|_, it| it.erased_at().is_some());
            for (id, (folder, found)) in folders {
                // What a recovery has fenced goes on under another id.
                let newest = found
                    .checkpoints
                    .into_iter()
                    .next()
                    .filter(|it| it.is_tombstone() || !folder.is_fenced());
                traces.extend(newest.map(|it| (id, Trace { dropped: it.dropped(), label: it.label })));
            }
            *searched = Some(began);
        }
        let is_it = |it: &&Trace| it.label.name == twin.name.as_str() && it.label.created == twin.created;
        let is_lost = traces.values().filter(is_it).any(|it| it.dropped.is_none());
        Ok(traces.values().filter(is_it).filter_map(Trace::erased_at).max().filter(|_| !is_lost))
    }
}
