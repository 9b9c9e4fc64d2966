//! Databases that another cluster says it has recovered.
//!
//! The server that is [called](super::calls) notes them in their groups, where their owners and all later ones find that.
//! Such a *suspension* counts as a fence until this cluster's own pack store shows that there is none. That happens if
//! the other cluster has only a copy of the store, which has the same contacts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefold_format::DatabaseId;
use pagefold_history::{Archive, Folder};
use pagefold_protocol::Refusal;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::commit_store::groups::{Group, Groups};
use crate::commit_store::keys::Key;
use crate::node::Node;
use crate::owner::Owner;
use crate::ownership::owner_table::OwnerTable;
use crate::request::refusal;

/// With the next, it is well within the time for which a recovery waits.
const LOOK_EVERY: Duration = Duration::from_secs(3);
const TO_ASK_PACK_STORE: Duration = Duration::from_secs(2);
const AT_ONCE: usize = 64;

/// One call's databases in one group.
#[derive(Clone, Serialize, Deserialize)]
pub struct Suspension {
    /// Random, and never 0.
    number: u64,
    databases: BTreeSet<DatabaseId>,
}

fn key(group: &Group, number: u64) -> Key<'_, Suspension> {
    Key::new(&group.records, format!("suspended/{number:016x}"))
}

async fn all_in(group: &Group) -> Result<Vec<Suspension>, Refusal> {
    key(group, 0).following(usize::MAX).await
}

/// The groups' notes of suspended databases.
#[derive(Clone, Copy)]
pub struct Suspensions<'a> {
    archive: &'a Arc<Archive>,
    groups: &'a Arc<Groups>,
    owners: &'a Arc<OwnerTable>,
}

impl<'a> Suspensions<'a> {
    pub fn of(node: &'a Node) -> Self {
        Self { archive: &node.archive, groups: &node.groups, owners: &node.owners }
    }

    /// Makes sure that no server acknowledges another commit to these databases, unless they have no fence.
    pub(super) async fn suspend(self, mut ids: BTreeSet<DatabaseId>) -> Result<(), Refusal> {
        let fences = self.look_for_fences(&ids).await;
        ids.retain(|id| fences.get(id) != Some(&false));
        let mut by_group = BTreeMap::<_, BTreeSet<_>>::new();
        ids.into_iter().for_each(|id| _ = by_group.entry(self.groups.number_of(id)).or_default().insert(id));
        for databases in by_group.into_values() {
            let group = match self.groups.of(*databases.first().expect("it has one")).await {
                Err(Refusal::NoDatabase) => continue,
                group => group?,
            };
            let suspension = Suspension { number: fastrand::u64(1..), databases };
            key(&group, suspension.number).set(Some(&suspension)).await?;
            // An owner elsewhere may be paused, and commit as it wakes.
            let stop = async |id| match self.owners.get(id) {
                Some(owner) => {
                    owner.history().checkpoints().presume_fenced();
                    Ok(())
                }
                None => self.archive.depose(id).await.map_err(refusal::of),
            };
            let stops: Vec<_> = suspension.databases.iter().map(|id| stop(*id).boxed()).collect();
            stream::iter(stops).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        }
        Ok(())
    }

    /// Has this server's owners follow the suspensions, until it is cancelled.
    pub async fn keep_to_suspensions(self) {
        let mut fenced = BTreeSet::new();
        loop {
            sleep(LOOK_EVERY).await;
            let mut groups = self.groups.all();
            // An idle lease costs no traffic. Its owners can't commit past a suspension, since that has deposed them.
            let has_fenced = !super::superseded(self.owners).is_empty();
            groups.retain(|group| group.leases.own().is_some_and(|lease| has_fenced || lease.is_in_term()));
            let found = join_all(groups.iter().map(|group| self.review(group, &fenced))).await;
            fenced.extend(found.into_iter().flatten().flatten());
        }
    }

    /// Returns the databases here that have turned out to be fenced, which is for good.
    async fn review(self, group: &Group, fenced: &BTreeSet<DatabaseId>) -> Result<Vec<DatabaseId>, Refusal> {
        let suspensions = all_in(group).await?;
        let ids = suspensions.iter().flat_map(|it| &it.databases).filter(|id| !fenced.contains(id));
        let owners: BTreeMap<_, _> = ids.filter_map(|id| Some((*id, self.owners.get(*id)?))).collect();
        let fences = self.look_for_fences(&owners.keys().copied().collect()).await;
        for (id, owner) in owners {
            if fences.get(&id) != Some(&false) {
                owner.history().checkpoints().presume_fenced();
            } else if owner.history().checkpoints().unless_superseded().is_err() {
                // The next request opens it anew.
                owner.stop();
            }
        }
        for old in suspensions {
            let mut new = old.clone();
            new.databases.retain(|id| fences.get(id) != Some(&false));
            if new.databases != old.databases {
                let new = Some(&new).filter(|it| !it.databases.is_empty());
                key(group, old.number).swap(Some(&old), new).await?;
            }
        }
        Ok(fences.into_iter().filter(|(_, is_fenced)| *is_fenced).map(|(id, _)| id).collect())
    }

    /// For an owner that is about to serve. One that was a standby has not looked at the pack store.
    pub async fn heed_suspensions(self, group: &Group, owner: &Arc<Owner>) -> Result<(), Refusal> {
        let id = owner.ownership().listing.id;
        if all_in(group).await?.iter().any(|it| it.databases.contains(&id))
            && self.look_for_fences(&[id].into()).await.get(&id) != Some(&false)
        {
            owner.history().checkpoints().presume_fenced();
        }
        Ok(())
    }

    /// Whether each is fenced, for those of which the cluster's own pack store says so in time.
    async fn look_for_fences(self, ids: &BTreeSet<DatabaseId>) -> BTreeMap<DatabaseId, bool> {
        let look =
            async |id| Some((id, Folder::list_own(self.archive.pack_store(), id).await.ok()?.is_fenced()));
        let looks: Vec<_> = ids.iter().map(|id| look(*id).boxed()).collect();
        let answers = stream::iter(looks).buffer_unordered(AT_ONCE).take_until(sleep(TO_ASK_PACK_STORE));
        answers.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }
}
