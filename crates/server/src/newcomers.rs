//! Keeping a copy of a stopped cluster from deleting the original's history.
//!
//! Servers on such a copy read what the original's would after a restart, but their disks are new. So a server is a
//! *newcomer* until it has run beside one that is not, or an operator has said that the earlier ones are gone. A newcomer
//! does everything but delete, inside its window, the history of a database that was there before it.
//! See journal/copies-of-a-cluster.md.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use pagefold_format::Timestamp;
use pagefold_protocol::admin::Listing;
use pagefold_protocol::{ProtocolVersion, Refusal};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::groups::Groups;
use crate::members;
use crate::members::cache::{By, Cache, OwnCache};

const LOOK_EVERY: Duration = Duration::from_secs(3);
const UPGRADE_POLL: Duration = Duration::from_millis(200);
const TO_CONNECT: Duration = Duration::from_secs(1);
const MOST_PROBES: usize = 16;

/// Whether this server is one.
pub struct Newcomer<'a> {
    groups: &'a Groups,
    own: Option<&'a Cache>,
    /// The date at this server's start.
    started: Timestamp,
}

impl<'a> Newcomer<'a> {
    pub fn new(groups: &'a Groups, cache: &'a OwnCache) -> Self {
        Self { groups, own: cache.disk.get(), started: cache.since }
    }

    /// Ends once it is none.
    pub async fn settle_in(self) {
        while !self.groups.upgrade().is_complete(ProtocolVersion::V7) {
            sleep(UPGRADE_POLL).await;
        }
        while !self.is_known().await.unwrap_or(false) {
            sleep(LOOK_EVERY).await;
        }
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
        let Some(own) = self.disk() else { return Ok(()) };
        By::Known.key(&self.groups.first(), Some(own)).set(Some(own)).await
    }

    /// A lone server has none to be known by, since its commit store is on it.
    fn disk(&self) -> Option<&Cache> {
        self.own.filter(|_| self.groups.upgrade().is_complete(ProtocolVersion::V7))
    }

    async fn is_known(&self) -> Result<bool, Refusal> {
        let (first, Some(own)) = (self.groups.first(), self.disk()) else { return Ok(true) };
        match By::Known.key(&first, Some(own)).get().await? {
            Some(noted) if noted == *own => return Ok(true),
            Some(_) => return self.accept().await.map(|()| true),
            None => {}
        }
        let known = By::Known.all(&first).await?;
        // Or the next newcomer would take this server for the one that had its address.
        for earlier in known.iter().filter(|it| it.address == own.address) {
            let nowhere = Cache { place: earlier.place, address: String::new() };
            By::Known.key(&first, Some(earlier)).swap(Some(earlier), Some(&nowhere)).await?;
        }
        let is_first = known.is_empty();
        let others = known.into_iter().map(|it| it.address).filter(|it| *it != own.address);
        if !is_first && !self.runs_any(others.collect()).await? {
            return Ok(false);
        }
        self.accept().await.map(|()| true)
    }

    /// Whether a server runs at one of these addresses. One that has crashed is still a member.
    async fn runs_any(&self, addresses: BTreeSet<String>) -> Result<bool, Refusal> {
        let groups = self.groups.all();
        let pools = join_all(groups.iter().map(|group| members::all(group))).await;
        let mut others = Vec::from_iter(pools.into_iter().flatten().flatten().map(|it| it.address));
        others.retain(|it| addresses.contains(it));
        fastrand::shuffle(&mut others);
        others.truncate(MOST_PROBES);
        let probes = others.into_iter().map(|it| timeout(TO_CONNECT, TcpStream::connect(it)));
        Ok(join_all(probes).await.iter().any(|it| matches!(it, Ok(Ok(_)))))
    }
}
