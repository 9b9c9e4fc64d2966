//! Keeping a cluster's identity and ties through the loss of its commit store.
//!
//! Each change of them is stored in every group's cell of the pack store. A recovery in place reads them before it brings a
//! database back. The cluster is then the same follower, or the same source and one that has been down.

use futures::future::join_all;
use pagefold_format::{DatabaseId, Locator};
use pagefold_history::Folder;
use pagefold_protocol::Refusal;
use pagefold_protocol::region::Ties;
use pagefold_store::PackError;
use serde::{Deserialize, Serialize};

use crate::groups::Group;
use crate::keys::Key;
use crate::node::Node;
use crate::refusal;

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

impl Node {
    /// What another region knows this cluster by.
    pub(super) async fn region_identity(&self) -> Result<u64, Refusal> {
        let first = self.groups.first();
        let key = key(&first);
        let (secret, recovered) = futures::try_join!(self.groups.identity(), key.get())?;
        let hash = blake3::derive_key("pagefold region", &secret.to_le_bytes());
        let own = u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        Ok(recovered.map_or(own, |it| it.identity))
    }

    /// It stores them in all the cells that it can, even if it fails.
    pub(super) async fn store_ties(&self) -> Result<(), Refusal> {
        let kept = StoredTies { identity: self.region_identity().await?, ties: self.region.ties() };
        let bytes = postcard::to_extend(&kept, Vec::new()).expect("our own types can be encoded");
        let name = |group| format!("{}/{:016x}-{:016x}", folder(group), kept.identity, kept.ties.serial);
        let names = Vec::from_iter(self.groups.all().iter().map(|group| name(group.number)));
        let puts = names.iter().map(|name| self.archive.pack_store().put(name, bytes.clone().into()));
        join_all(puts).await.into_iter().try_for_each(|put| put.map_err(later))
    }

    /// Before a `lost` database comes back from this pack store, takes on the ties of the cluster that had it.
    pub(super) async fn recover_ties(&self, lost: DatabaseId) -> Result<(), Refusal> {
        let (store, mut stored) = (self.archive.pack_store(), Vec::<StoredTies>::new());
        let objects = store.list(&folder(self.groups.number_of(lost))).await.map_err(later)?;
        if objects.is_empty() {
            return Ok(());
        }
        let found =
            async { Folder::list(store, lost).await?.read(store).await }.await.map_err(refusal::of)?;
        let Some(newest) = found.checkpoints.first() else { return Ok(()) };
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
        let (identity, ties) = (self.region_identity().await?, self.region.ties());
        // A follower has only copies, so any other database is from another cluster on this pack store.
        stored.retain(|it| it.ties.followed().is_none() || newest.mirrored_through().is_some());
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
            key(&self.groups.first()).set(Some(kept)).await?;
            self.region.learn(&kept.ties, None);
        }
        // A group that is down gets no database either.
        join_all(self.groups.all().iter().map(|group| self.region.tell(group))).await.swap_remove(0)
    }
}
