//! Giving the catalog the names that the pack store has, in case the commit store has been lost or put back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::DatabaseId;
use pagefold_history::{Archive, Checkpoint, Folder};
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::Listing;
use pagefold_protocol::recovery::Condition;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::catalog::{Catalog, key};
use crate::chores::AwaitingTakeover;
use crate::groups::Groups;
use crate::keys::Key;
use crate::ownership::{LeaseId, OwnershipRecord, OwnershipState};
use crate::recovery::examine;
use crate::single_flight::SingleFlight;

/// A folder that is empty and no database's, so that listing it asks every cell for nothing.
const IN_ALL_CELLS: &str = "nothing";
const TO_HEAR_FROM_ALL_CELLS: Duration = Duration::from_secs(2);
/// A pack store that gives only errors, or no answer, for this long is down.
const TO_HEAR_FROM_PACK_STORE: Duration = Duration::from_secs(5);
const BETWEEN_PROBES: Duration = Duration::from_secs(1);
/// For how long creations then don't ask it again.
const OUTAGE_LASTS: Duration = Duration::from_secs(10);
const PARALLEL_NAMES: usize = 32;

pub struct Seeder {
    groups: Arc<Groups>,
    catalog: Arc<Catalog>,
    archive: Arc<Archive>,
    seeding: SingleFlight<LeaseId, Result<(), Refusal>>,
    /// The lease in the first group under which this server last gave the catalog the pack store's names.
    pub seeded_under: Mutex<Option<LeaseId>>,
    /// When it last went on without them, because the pack store was down.
    seeding_put_off: Mutex<Option<Instant>>,
}

impl Seeder {
    pub fn new(groups: Arc<Groups>, catalog: Arc<Catalog>, archive: Arc<Archive>) -> Self {
        let (seeding, seeded_under, seeding_put_off) = Default::default();
        Self { groups, catalog, archive, seeding, seeded_under, seeding_put_off }
    }

    /// Before the catalog gives out a name, it takes those that the pack store has. Otherwise an application would
    /// create an empty database in place of its own, if it came before the recovery.
    ///
    /// An old copy of a catalog says that this has been done. So a server does it again under each of its leases, none of
    /// which lasts while a copy is put back. That is put off while the pack store is down, which must not stop creation.
    pub async fn seed_if_due(&self, new: DatabaseId) -> Result<(), Refusal> {
        let first = self.groups.first();
        let (seeded, lease) = (Key::new(&first.records, "catalog".into()), first.leases.take().await?.id);
        let was_seeded = seeded.get().await?.is_some();
        let is_put_off = self.seeding_put_off.lock().is_some_and(|at| at.elapsed() < OUTAGE_LASTS);
        if was_seeded && (is_put_off || *self.seeded_under.lock() == Some(lease)) {
            return Ok(());
        }
        // Like a takeover it waits for the pack store, which must not hold up the tenant's other opens.
        let _waiting = AwaitingTakeover::in_group(self.groups.number_of(new))?;
        let seed = async {
            self.seed().await?;
            seeded.set(Some(&())).await?;
            *self.seeded_under.lock() = Some(lease);
            Ok(())
        };
        if !was_seeded {
            return self.seeding.share(lease, seed).await;
        }
        let seed_again = async {
            self.hear_from_cell_of(new).await;
            if self.is_any_cell_down().await { Ok(()) } else { self.seeding.share(lease, seed).await }
        };
        let outage = async {
            while timeout(TO_HEAR_FROM_PACK_STORE, self.hear_from_cell_of(new)).await.is_ok() {
                sleep(BETWEEN_PROBES).await;
            }
        };
        tokio::select! {
            biased;
            seeded = seed_again => seeded,
            () = outage => {
                *self.seeding_put_off.lock() = Some(Instant::now());
                Ok(())
            }
        }
    }

    /// Waits until the pack store answers for this id.
    async fn hear_from_cell_of(&self, id: DatabaseId) {
        while Folder::list(self.archive.pack_store(), id).await.is_err() {
            sleep(BETWEEN_PROBES).await;
        }
    }

    /// Whether there are several cells, and not all answer. That must not stop the others.
    async fn is_any_cell_down(&self) -> bool {
        let store = self.archive.pack_store();
        self.groups.numbers().len() > 1
            && !matches!(timeout(TO_HEAR_FROM_ALL_CELLS, store.list(IN_ALL_CELLS)).await, Ok(Ok(_)))
    }

    async fn seed(&self) -> Result<(), Refusal> {
        // As a rule no name is missing, and the checkpoints of the databases that have one need not be read.
        let named = self.catalog.read_all().await?;
        let names: BTreeSet<_> = named.iter().map(|it| &it.name).collect();
        let others = self.live_in_pack_store(&named.iter().map(|it| it.id).collect()).await?;
        if others.iter().all(|it| names.contains(&it.name)) {
            return Ok(());
        }
        // One that was left out may be what a recovery has made of one of those.
        let live = if named.is_empty() { others } else { self.live_in_pack_store(&BTreeSet::new()).await? };
        let take = |listing: Listing| {
            async move {
                match self.seed_name(&listing).await {
                    // One damaged record must not stop all creation.
                    Err(Refusal::Damaged(_)) => Ok(()),
                    taken => taken,
                }
            }
            .boxed()
        };
        let takes: Vec<_> = live.into_iter().filter(|it| !names.contains(&it.name)).map(take).collect();
        stream::iter(takes).buffer_unordered(PARALLEL_NAMES).try_collect().await
    }

    /// The databases that are not dropped, by the checkpoints of all ids but some.
    async fn live_in_pack_store(&self, left_out: &BTreeSet<DatabaseId>) -> Result<Vec<Listing>, Refusal> {
        let folders =
            Folder::read_all_but(self.archive.pack_store(), left_out).await.map_err(crate::refusal::of)?;
        let mut all: Vec<_> = folders.into_values().flat_map(|(_, found)| found.checkpoints).collect();
        all.sort_by_key(Checkpoint::sequence);
        let mut newest = BTreeMap::<DatabaseId, Checkpoint>::new();
        newest.extend(all.into_iter().map(|checkpoint| (checkpoint.origin(), checkpoint)));
        let listing = |Checkpoint { id, label, .. }: Checkpoint| {
            Some(Listing {
                name: label.name.parse().ok()?,
                id,
                group: self.groups.number_of(id),
                created: label.created,
            })
        };
        Ok(newest.into_values().filter(|it| it.dropped().is_none()).filter_map(listing).collect())
    }

    async fn seed_name(&self, listing: &Listing) -> Result<(), Refusal> {
        // First, or a name that a drop frees meanwhile would be put back.
        if self.catalog.listed(&listing.name).await?.is_some() {
            return Ok(());
        }
        let is_due = match OwnershipRecord::of(&self.groups, listing.id).await? {
            // The drop was undone after the copy. With its name it is live again, and refused until it is recovered.
            Some(OwnershipRecord { state: OwnershipState::Discarded(dropped), listing: known }) => {
                let is_back = known.name == listing.name
                    && self.archive.has_gone_back_to_drop(listing.id).await.map_err(crate::refusal::of)?;
                if is_back {
                    self.catalog.free_name_once(&known, dropped.at).await?;
                }
                is_back
            }
            // It can't have gone back without its name. One that has vanished is left to `is_used`, which asks every replica.
            Some(_) if listing.group == 0 => false,
            Some(ownership) => {
                ownership.listing.name == listing.name
                    && matches!(ownership.state, OwnershipState::Vacant { .. } | OwnershipState::Held { .. })
            }
            None => examine(&self.groups, &self.archive, listing.id).await? == Condition::Lost,
        };
        if is_due {
            key(&self.groups.first(), listing.name.as_str()).swap(None, Some(listing)).await?;
        }
        Ok(())
    }
}
