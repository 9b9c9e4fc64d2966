//! Keeping a cluster's identity and ties through the loss of its commit store.
//!
//! They are kept in every group's cell of the pack store. A recovery in place reads them before it brings a database back, and
//! until then none is created. The cluster is then the same follower, or the same source and one that has been down.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::{DatabaseId, Locator};
use pagefold_history::{Archive, Folder};
use pagefold_protocol::Refusal;
use pagefold_protocol::region::Ties;
use pagefold_store::{PackError, PackStore};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;
use crate::node::Node;
use crate::ownership::OwnershipRecord;
use crate::region::Region;
use crate::request::refusal;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The ties are put back this soon after the pack store has been replaced.
const RENEW_EVERY: Duration = Duration::from_secs(60);

/// Who a cluster is to another region.
#[derive(Serialize, Deserialize)]
pub struct StoredTies {
    identity: u64,
    pub(super) ties: Ties,
}

/// What the last recovery has found in the pack store, if the commit store had lost it.
pub(super) fn key(first: &Group) -> Key<'_, StoredTies> {
    Key::new(&first.records, "region-recovered".into())
}

fn folder(group: u16) -> String {
    format!("regions/{}", Locator::start_of(group))
}

fn later(error: PackError) -> Refusal {
    Refusal::Later(format!("the pack store's record of the regions is out of reach: {error}"))
}

/// The newest ties of each cluster that has used a group's cell.
async fn read_stored(store: &dyn PackStore, group: u16) -> Result<Vec<StoredTies>, Refusal> {
    let (objects, mut stored) =
        (store.list_own(&folder(group)).await.map_err(later)?, Vec::<StoredTies>::new());
    for object in objects.iter().rev().filter(|it| !it.is_unfinished()) {
        if stored.iter().any(|newer| object.name.contains(&format!("/{:016x}-", newer.identity))) {
            continue;
        }
        let bytes = store.get(&object.name).await.map_err(later)?;
        stored.push(postcard::from_bytes(&bytes).map_err(|_| {
            let name = &object.name;
            refusal::damaged(format!(
                "{name} is unreadable; delete it if no follower of this cluster was promoted"
            ))
        })?);
    }
    Ok(stored)
}

/// Whether the commit store has no ties and no database, as after its loss.
async fn is_blank(groups: &Groups) -> Result<bool, Refusal> {
    for group in groups.all() {
        let databases = OwnershipRecord::key(&group, group.database_id(0)).following(1).await?;
        if !databases.is_empty() || super::key(&group).get().await?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Fails if the commit store is blank, and the pack store is that of a source or a follower.
pub async fn unless_ties_are_lost(groups: &Groups, store: &dyn PackStore) -> Result<(), Refusal> {
    if store.list(&folder(0)).await.map_err(later)?.is_empty() || !is_blank(groups).await? {
        return Ok(());
    }
    let stored = read_stored(store, 0).await?;
    let peer = stored.iter().find_map(|it| it.ties.followed().or(it.ties.follower.as_ref()));
    peer.map_or(Ok(()), |peer| {
        Err(Refusal::Invalid(format!(
            "the commit store is empty, and the pack store is that of a region which is paired with {}; run \
             `pagefold recover`, or `pagefold promote --forget-follower` to end the pairing of a source",
            peer.url
        )))
    })
}

/// The pack store's copy of the cluster's ties.
#[derive(Clone, Copy)]
pub struct KeptTies<'a> {
    archive: &'a Arc<Archive>,
    groups: &'a Arc<Groups>,
    region: &'a Arc<Region>,
}

impl<'a> KeptTies<'a> {
    pub fn of(node: &'a Node) -> Self {
        Self { archive: &node.archive, groups: &node.groups, region: &node.region }
    }

    /// What another region knows this cluster by.
    pub(super) async fn region_identity(self) -> Result<u64, Refusal> {
        let first = self.groups.first();
        let key = key(&first);
        let (secret, recovered) = futures::try_join!(self.groups.identity(), key.get())?;
        let hash = blake3::derive_key("pagefold region", &secret.to_le_bytes());
        let own = u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        Ok(recovered.map_or(own, |it| it.identity))
    }

    /// It stores them in all the cells that it can, even if it fails.
    pub(super) async fn store_ties(self) -> Result<(), Refusal> {
        let kept = StoredTies { identity: self.region_identity().await?, ties: self.region.ties() };
        let bytes = postcard::to_extend(&kept, Vec::new()).expect("our own types can be encoded");
        let name = |group| format!("{}/{:016x}-{:016x}", folder(group), kept.identity, kept.ties.serial);
        let names = Vec::from_iter(self.groups.all().iter().map(|group| name(group.number)));
        let puts = names.iter().map(|name| self.archive.pack_store().put(name, bytes.clone().into()));
        join_all(puts).await.into_iter().try_for_each(|put| put.map_err(later))
    }

    /// Keeps the pack store's ties as new as the commit store's, and the other way round, until it is cancelled.
    pub async fn keep_ties_stored(self) {
        let mut last = None::<((u64, usize), Instant)>;
        loop {
            let state = (self.region.ties().serial, self.groups.all().len());
            let is_due =
                |(done, at): (_, Instant)| done != state || state.0 > 0 && at.elapsed() > RENEW_EVERY;
            if last.is_none_or(is_due) {
                match self.compare_stored_ties().await {
                    Ok(()) => last = Some((state, Instant::now())),
                    Err(refusal) => tracing::debug!(%refusal, "could not store the ties to the other region"),
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// For a takeover. A commit store without ties may be a copy from before them, so some cell must have been asked.
    pub async fn look_for_ties(self, group: u16) -> Result<(), Refusal> {
        if self.region.ties().serial > 0 || self.region.has_compared_ties.load(SeqCst) {
            return Ok(());
        }
        self.compare_ties_in(group).await
    }

    async fn compare_ties_in(self, number: u16) -> Result<(), Refusal> {
        let compare = async {
            let stored = read_stored(self.archive.pack_store(), number).await?;
            if stored.is_empty() && self.region.ties().serial == 0 {
                return Ok(());
            }
            let (identity, ties) = (self.region_identity().await?, self.region.refresh().await?);
            // Ties that a running server has put back in a new commit store are stored under the old identity.
            match stored.iter().find(|it| it.identity == identity && it.ties.serial > ties.serial) {
                Some(newer) => self.take_on(newer).await,
                None if ties.serial == 0 || stored.iter().any(|it| it.ties == ties) => Ok(()),
                None => self.store_ties().await,
            }
        };
        compare.await.inspect(|()| self.region.has_compared_ties.store(true, SeqCst))
    }

    async fn compare_stored_ties(self) -> Result<(), Refusal> {
        let count = if self.region.ties().serial == 0 { 1 } else { usize::MAX };
        let numbers = Vec::from_iter(self.groups.all().iter().take(count).map(|group| group.number));
        join_all(numbers.into_iter().map(|number| self.compare_ties_in(number))).await.into_iter().collect()
    }

    /// Before a `lost` database comes back from this pack store, takes on the ties of the cluster that had it.
    pub(super) async fn recover_ties(self, lost: DatabaseId) -> Result<(), Refusal> {
        let store = self.archive.pack_store();
        let mut stored = read_stored(store, self.groups.number_of(lost)).await?;
        if stored.is_empty() {
            return Ok(());
        }
        let found =
            async { Folder::list(store, lost).await?.read(store).await }.await.map_err(refusal::of)?;
        let Some(newest) = found.checkpoints.first() else { return Ok(()) };
        // A follower has only copies, so any other database is from another cluster on this pack store.
        stored.retain(|it| it.ties.followed().is_none() || newest.mirrored_through().is_some());
        self.take_on_own(&stored).await
    }

    /// The same for a blank commit store, before an operator's word on its follower.
    pub(super) async fn recover_ties_if_blank(self) -> Result<(), Refusal> {
        if !is_blank(self.groups).await? {
            return Ok(());
        }
        self.take_on_own(&read_stored(self.archive.pack_store(), 0).await?).await
    }

    /// The same at the end of a recovery in a pack store that has no database to bring back.
    pub async fn recover_ties_without_databases(self) -> Result<(), Refusal> {
        let store = self.archive.pack_store();
        if unless_ties_are_lost(self.groups, store).await.is_ok() {
            return Ok(());
        }
        let (folders, now) =
            (Folder::read_all(store).await.map_err(refusal::of)?, self.archive.trusted_clock().now());
        let are_gone = folders
            .values()
            .filter_map(|(_, found)| found.checkpoints.first())
            .all(|it| it.dropped().is_some_and(|dropped| dropped.until <= now));
        if are_gone { self.recover_ties_if_blank().await } else { Ok(()) }
    }

    async fn take_on_own(self, stored: &[StoredTies]) -> Result<(), Refusal> {
        let (identity, ties) = (self.region_identity().await?, self.region.ties());
        let peers =
            |ties: &Ties| [&ties.source, &ties.follower].map(|peer| peer.as_ref().map(|it| it.identity));
        let is_ours = |it: &&StoredTies| {
            it.identity == identity
                || peers(&it.ties) != [None; 2] && (ties.serial == 0 || peers(&it.ties) == peers(&ties))
        };
        let Some(kept) =
            stored.iter().filter(is_ours).max_by_key(|it| (it.identity == identity, it.ties.is_fenced))
        else {
            return Ok(());
        };
        if kept.identity != identity || kept.ties.serial > ties.serial {
            return self.take_on(kept).await;
        }
        self.tell_groups().await
    }

    async fn take_on(self, kept: &StoredTies) -> Result<(), Refusal> {
        let first = self.groups.first();
        // The pack store does not say whether a promotion counts on the fence.
        if kept.ties.is_fenced {
            super::seal(&first).set(Some(&kept.ties.serial)).await?;
        }
        key(&first).set(Some(kept)).await?;
        self.region.learn(&kept.ties, None);
        self.tell_groups().await
    }

    async fn tell_groups(self) -> Result<(), Refusal> {
        // A group that is down gets no database either.
        join_all(self.groups.all().iter().map(|group| self.region.tell(group))).await.swap_remove(0)
    }
}
