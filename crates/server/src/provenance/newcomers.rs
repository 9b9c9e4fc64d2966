//! Keeping a copy of a stopped cluster from deleting the original's history.
//!
//! Servers on such a copy read what the original's would after a restart, but their disks are new. So a server is a
//! *newcomer* until it has run beside one that is not, or an operator has said that the earlier ones are gone. A newcomer
//! does everything but delete or collect the history of a database that was there before it.
//! See journal/copies-of-a-cluster.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::Timestamp;
use pagefold_history::History;
use pagefold_protocol::Refusal;
use pagefold_protocol::admin::{Listing, NodeStatus};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::commit_store::groups::Groups;
use crate::peers::members;
use crate::peers::members::cache::{By, Cache, OwnCache};

const LOOK_EVERY: Duration = Duration::from_secs(3);
const TO_CONNECT: Duration = Duration::from_secs(1);
const TO_TAKE_ADDRESS: Duration = Duration::from_secs(2);
const MOST_PROBES: usize = 16;

/// Whether this server is one.
pub struct Newcomer<'a> {
    groups: &'a Groups,
    /// A lone server has no disk to be known by, since its commit store is on it.
    own: Option<&'a Cache>,
    /// The date at this server's start.
    started: Timestamp,
    was_known: &'a Arc<Mutex<Option<bool>>>,
}

impl<'a> Newcomer<'a> {
    pub fn new(groups: &'a Groups, cache: &'a OwnCache) -> Self {
        Self { groups, own: cache.disk.get(), started: cache.since, was_known: &cache.is_disk_known }
    }

    /// Ends once it is none.
    pub async fn settle_in(self) {
        while *self.was_known.lock() != Some(true) {
            if let Ok(is_known) = self.is_known().await {
                self.note(is_known);
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn note(&self, is_known: bool) {
        let mut was_known = self.was_known.lock();
        *was_known = Some(is_known).max(*was_known);
    }

    /// Whether a database's history may be the original's too, as far as this server knows.
    pub fn spares(&self, listing: &Listing) -> bool {
        self.own.is_some() && listing.created < self.started && *self.was_known.lock() != Some(true)
    }

    /// For a database that this server has just taken over.
    pub fn spare(&self, listing: &Listing, history: &History) {
        if self.spares(listing) {
            let was_known = self.was_known.clone();
            history.collector().spare_while(Box::new(move || *was_known.lock() != Some(true)));
        }
    }

    /// A line of the status. All is served meanwhile, and the pack store's own line says when that is filling.
    pub fn status(&self) -> Option<NodeStatus> {
        let detail = "the cluster has started again on new disks alone, so it may be a copy, and frees no history of its earlier \
            databases. If the earlier servers will never start again, run `pagefold gc NAME --forget-stopped-servers --purge` once";
        (*self.was_known.lock() == Some(false)).then(|| NodeStatus {
            name: "disks".into(),
            role: "cluster".into(),
            healthy: true,
            detail: detail.into(),
        })
    }

    /// Fails unless this server may cut a database's history short.
    pub async fn allow_deletion(&self, Listing { name, created, .. }: &Listing) -> Result<(), Refusal> {
        if *created >= self.started || self.is_known().await? {
            return Ok(());
        }
        Err(Refusal::Invalid(format!(
            "nothing of {name} was deleted: this cluster has started again on new disks alone, so it may be a copy that \
             shares its original's pack store. A plain `drop` works, and can be undone. If the earlier servers will never \
             start again, say so with `pagefold gc NAME --purge --forget-stopped-servers` on any database"
        )))
    }

    /// Makes it none.
    pub async fn accept(&self) -> Result<(), Refusal> {
        let Some(own) = self.own else { return Ok(()) };
        let noted = By::Known.key(&self.groups.first(), Some(own)).set(Some(own)).await;
        noted.inspect(|()| self.note(true))
    }

    async fn is_known(&self) -> Result<bool, Refusal> {
        let (first, Some(own)) = (self.groups.first(), self.own) else { return Ok(true) };
        match By::Known.key(&first, Some(own)).get().await? {
            Some(noted) if noted == *own => return Ok(true),
            Some(_) => return self.accept().await.map(|()| true),
            None => {}
        }
        let known = self.take_address().await?;
        if !known.is_empty() {
            let others = known.into_iter().map(|it| it.address).filter(|it| *it != own.address);
            let running = self.running_at(others.collect()).await;
            // A newcomer that has answered there had taken the address before.
            if !By::Known.all(&first).await?.iter().any(|it| running.contains(&it.address)) {
                return Ok(false);
            }
        }
        self.accept().await.map(|()| true)
    }

    /// For a server that is about to answer, so that no newcomer takes it for the one that had its address.
    pub async fn before_serving(&self) {
        if self.own.is_some() {
            _ = timeout(TO_TAKE_ADDRESS, self.take_address()).await;
        }
    }

    /// Takes this server's address from the other known disks, and returns all as they were.
    async fn take_address(&self) -> Result<Vec<Cache>, Refusal> {
        let first = self.groups.first();
        let known = By::Known.all(&first).await?;
        let had_it =
            |it: &&Cache| self.own.is_some_and(|own| it.address == own.address && it.place != own.place);
        for earlier in known.iter().filter(had_it) {
            let nowhere = Cache { place: earlier.place, address: String::new() };
            By::Known.key(&first, Some(earlier)).swap(Some(earlier), Some(&nowhere)).await?;
        }
        Ok(known)
    }

    /// Some of these addresses at which a server runs. One that has crashed is still a member.
    async fn running_at(&self, addresses: BTreeSet<String>) -> BTreeSet<String> {
        let groups = self.groups.all();
        let pools = join_all(groups.iter().map(|group| members::all(group))).await;
        let mut others = Vec::from_iter(pools.into_iter().flatten().flatten().map(|it| it.address));
        others.retain(|it| addresses.contains(it));
        fastrand::shuffle(&mut others);
        others.truncate(MOST_PROBES);
        let probe =
            |it: String| async move { timeout(TO_CONNECT, hang_up_on(&it)).await.ok()?.ok().map(|_| it) };
        join_all(others.into_iter().map(probe)).await.into_iter().flatten().collect()
    }
}

/// Ends once the server has seen the call. One that is still starting listens, but takes none.
async fn hang_up_on(address: &str) -> std::io::Result<usize> {
    let mut stream = TcpStream::connect(address).await?;
    stream.shutdown().await?;
    stream.read(&mut [0]).await
}
