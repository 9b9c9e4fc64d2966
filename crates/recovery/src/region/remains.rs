//! What a cluster's pack store says of the databases that its commit store does not list. Only a tombstone there tells a
//! database that was dropped for good from one that was lost.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagefold_client::Name;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Checkpoint, Folder};
use pagefold_protocol::admin::Listing;
use pagefold_protocol::recovery::State;
use pagefold_protocol::region::Request;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::Pair;
use super::census::Original;
use crate::{Cluster, Error, copy_shared};

/// Each search lists every checkpoint.
const SEARCH_EVERY: Duration = Duration::from_secs(1);
const PARALLEL_TOMBSTONES: usize = 32;

#[derive(Default)]
pub struct Remains {
    /// The ids that the cluster had at the last census.
    listed: RefCell<BTreeSet<DatabaseId>>,
    /// When the last search began, and the newest checkpoint of each other id.
    found: Mutex<(Option<Instant>, Vec<Checkpoint>)>,
}

impl Remains {
    pub fn note(&self, inventory: &[(Listing, State)]) {
        let kept = inventory.iter().filter(|(_, state)| *state != State::Destroyed);
        self.listed.replace(kept.map(|(listing, _)| listing.id).collect());
    }

    /// Those that are wanted, as of some moment after the call.
    async fn search(
        &self,
        cluster: &Cluster,
        is_wanted: impl Fn(&Checkpoint) -> bool,
    ) -> Result<Vec<Checkpoint>, Error> {
        let asked = Instant::now();
        let (searched, newest) = &mut *self.found.lock().await;
        if *searched < Some(asked) {
            sleep_until(searched.map_or(asked, |it| it + SEARCH_EVERY)).await;
            let began = Instant::now();
            let mut known = self.listed.borrow().clone();
            known.extend(newest.iter().filter(|it| it.is_tombstone()).map(|it| it.id));
            let folders = Folder::read_all_but(cluster, &known).await?;
            newest.retain(Checkpoint::is_tombstone);
            for (folder, found) in folders.into_values() {
                // What a recovery has fenced goes on under another id.
                newest.extend(
                    found
                        .checkpoints
                        .into_iter()
                        .next()
                        .filter(|it| it.is_tombstone() || !folder.is_fenced()),
                );
            }
            *searched = Some(began);
        }
        Ok(newest.iter().filter(|it| is_wanted(it)).cloned().collect())
    }

    /// If the cluster has by now deleted a database with this one's name and date of creation, the date of its last drop.
    pub async fn erased_at(&self, cluster: &Cluster, twin: &Listing) -> Result<Option<Timestamp>, Error> {
        let found = self.search(cluster, |it| has_label_of(it, twin)).await?;
        let is_lost = found.iter().any(|it| it.dropped().is_none());
        let drops = found.iter().filter(|it| it.is_tombstone()).filter_map(Checkpoint::dropped);
        Ok(drops.map(|it| it.at).max().filter(|_| !is_lost))
    }
}

impl Pair {
    /// Whether the follower has a tombstone of a twin that was dropped `at` this time, other than those that the source has.
    pub(super) async fn has_own_tombstone(&self, twin: &Listing, at: Timestamp) -> Result<bool, Error> {
        let is_it = |it: &Checkpoint| it.is_tombstone() && has_label_of(it, twin);
        let mut ours = self.in_follower.search(&self.follower, is_it).await?;
        ours.retain(|it| it.dropped().is_some_and(|dropped| dropped.at == at));
        let theirs = self.in_source.search(&self.source, is_it).await?;
        Ok(ours.iter().any(|own| theirs.iter().all(|it| it.id != own.id)))
    }

    /// Copies what belongs to no copy: the source's log of actions, and its word on the databases that it lacks.
    pub(super) async fn copy_the_rest(&self, source: u64) -> Result<(), Error> {
        self.copy_absences(source).await.and(copy_shared(&self.source, &self.follower).await)
    }

    /// Has the follower keep just those names that the source has yet to recover, or an application could create them anew.
    pub(super) async fn copy_lost_names(&self, source: u64) -> Result<(), Error> {
        let (own_names, own_lost) = names_and_lost(&self.follower).await?;
        let (names, lost) = names_and_lost(&self.source).await?;
        self.source_with(source).await?;
        let to_free = own_lost.into_iter().filter(|it| !names.contains(&it.name)).map(Request::FreeLost);
        let to_keep = lost.into_iter().filter(|it| !own_names.contains(&it.name)).map(Request::KeepLost);
        let ask = async |request| self.follower.ask(request).await.map(drop);
        stream::iter(to_free.chain(to_keep))
            .map(ask)
            .buffer_unordered(PARALLEL_TOMBSTONES)
            .try_collect()
            .await
    }

    /// Copies those names, and the source's tombstones. Only by these does a backup learn of their drops, if it goes on from the
    /// follower.
    pub(super) async fn copy_absences(&self, source: u64) -> Result<(), Error> {
        let tombstones = async {
            let (subjects, _) = self.census(source).await?;
            let theirs = self.in_source.search(&self.source, Checkpoint::is_tombstone).await?;
            let ours = self.in_follower.search(&self.follower, Checkpoint::is_tombstone).await?;
            let ours = BTreeSet::from_iter(ours.iter().map(|it| it.id));
            let originals =
                subjects.iter().map(|((name, created), it)| ((name.as_str(), *created), &it.original));
            let originals = BTreeMap::from_iter(originals);
            // A twin that is live, or was dropped later, speaks for the database.
            let is_last_word =
                |it: &Checkpoint| match originals.get(&(it.label.name.as_str(), it.label.created)) {
                    Some(Original::Live(_) | Original::Lost) => false,
                    Some(Original::Dropped(_, (at, _))) => it.dropped().is_some_and(|own| own.at > *at),
                    Some(Original::Erased(_) | Original::Unlisted) | None => true,
                };
            let missing = theirs.iter().filter(|it| !ours.contains(&it.id) && is_last_word(it));
            let keep = async |it: &Checkpoint| {
                self.follower.ask(Request::KeepTombstone(it.encode())).await.map(drop)
            };
            stream::iter(missing).map(keep).buffer_unordered(PARALLEL_TOMBSTONES).try_collect::<()>().await
        };
        self.copy_lost_names(source).await.and(tombstones.await)
    }
}

fn has_label_of(checkpoint: &Checkpoint, twin: &Listing) -> bool {
    checkpoint.label.name == twin.name.as_str() && checkpoint.label.created == twin.created
}

async fn names_and_lost(cluster: &Cluster) -> Result<(BTreeSet<Name>, Vec<Listing>), Error> {
    // In this order, a name without a database is one that is lost.
    let listed = cluster.call(|admin| admin.list()).await?;
    let inventory = cluster.call(|admin| admin.inventory()?.whole()).await?;
    let ids = BTreeSet::from_iter(inventory.iter().map(|(listing, _)| listing.id));
    let names = listed.iter().map(|it| it.name.clone()).collect();
    Ok((names, listed.into_iter().filter(|it| !ids.contains(&it.id)).collect()))
}
