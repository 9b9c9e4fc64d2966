//! Keeping a source's identity and ties through the loss of its commit store.
//!
//! Each change of them is stored in every group's cell of the pack store. A recovery in place reads them before it brings a
//! database back. The cluster is then the same source, and one that has been down.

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

/// Who a source is.
#[derive(Serialize, Deserialize)]
pub struct Source {
    identity: u64,
    pub(super) ties: Ties,
}

/// What the last recovery has found in the pack store, if the commit store had lost it.
pub(super) fn key(first: &Group) -> Key<'_, Source> {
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
        let source = Source { identity: self.region_identity().await?, ties: self.region.ties() };
        let bytes = postcard::to_extend(&source, Vec::new()).expect("our own types can be encoded");
        let name = |group| format!("{}/{:016x}-{:016x}", folder(group), source.identity, source.ties.serial);
        let names = Vec::from_iter(self.groups.all().iter().map(|group| name(group.number)));
        let puts = names.iter().map(|name| self.archive.pack_store().put(name, bytes.clone().into()));
        join_all(puts).await.into_iter().try_for_each(|put| put.map_err(later))
    }

    /// Before a `lost` database comes back from this pack store, takes on the ties of the cluster that had it.
    pub(super) async fn recover_ties(&self, lost: DatabaseId) -> Result<(), Refusal> {
        let (store, mut sources) = (self.archive.pack_store(), Vec::<Source>::new());
        let objects = store.list(&folder(self.groups.number_of(lost))).await.map_err(later)?;
        let found = async { Folder::list(store, lost).await?.read(store).await };
        if objects.is_empty() || found.await.map_err(refusal::of)?.checkpoints.is_empty() {
            return Ok(());
        }
        for object in objects.iter().rev().filter(|it| !it.is_unfinished()) {
            if sources.iter().any(|newer| object.name.contains(&format!("/{:016x}-", newer.identity))) {
                continue;
            }
            let bytes = store.get(&object.name).await.map_err(later)?;
            sources.push(postcard::from_bytes(&bytes).map_err(|_| {
                let name = &object.name;
                refusal::damaged(format!(
                    "{name} is unreadable; delete it if no follower of this cluster was promoted"
                ))
            })?);
        }
        let (identity, ties) = (self.region_identity().await?, self.region.ties());
        let follower = |ties: &Ties| ties.follower.as_ref().map(|it| it.identity);
        let is_ours = |it: &&Source| {
            it.identity == identity
                || it.ties.follower.is_some() && (ties.serial == 0 || follower(&it.ties) == follower(&ties))
        };
        let Some(source) =
            sources.iter().filter(is_ours).max_by_key(|it| (it.identity == identity, it.ties.is_fenced))
        else {
            return Ok(());
        };
        if source.identity != identity || source.ties.serial > ties.serial {
            key(&self.groups.first()).set(Some(source)).await?;
            self.region.learn(&source.ties, None);
        }
        // A group that is down gets no database either.
        join_all(self.groups.all().iter().map(|group| self.region.tell(group))).await.swap_remove(0)
    }
}
