//! Finishing a rolling upgrade: shutting out older releases, so that new records and features can be used.
//!
//! All servers store only what the oldest release among the members can read. Once no member is older than a release,
//! any server takes these steps for it, each in every group before the next. All are safe to repeat, and to do side by
//! side. A cluster that has skipped a release takes them for that one first.
//!
//! 1. It puts the marker, which an old server trips over as it starts. New servers now write the new format.
//! 2. It rewrites the existing records. An old server that is running after all, because it was paused for an hour
//!    or was just starting, can now neither renew a lease nor read a deed.
//! 3. It notes in the marker that the upgrade is complete.

use std::time::Duration;

use futures::future::try_join_all;
use pagefold_protocol::{ProtocolVersion, Refusal};

use crate::groups::Groups;
use crate::keys::{Marker, Upgrade};
use crate::members::Members;

/// How often a server looks whether the upgrade has been completed, until it has.
const POLL_EVERY: Duration = Duration::from_millis(500);
/// On how many of those occasions, on average, it looks whether it could do so itself.
const POLLS_BETWEEN_TRIES: u32 = 4;

/// Completes the upgrade, or learns that it is complete.
pub struct Upgrader<'a> {
    pub upgrade: &'a Upgrade,
    pub groups: &'a Groups,
    pub members: &'a Members,
    pub address: &'a str,
}

impl Upgrader<'_> {
    /// Goes on until this server's home says that the upgrade is complete, since that is where its crew looks.
    ///
    /// The last server to be upgraded usually completes it as it starts. This is for when the last old server was
    /// removed instead, or a store was down.
    pub async fn keep_trying(&self) {
        loop {
            match self.poll().await {
                Ok(marker) if marker == Marker::complete(ProtocolVersion::CURRENT) => return,
                Ok(_) => {}
                Err(refusal) => tracing::debug!(%refusal, "could not complete the upgrade"),
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    async fn poll(&self) -> Result<Marker, Refusal> {
        let marker = self.members.home.records.learn_stage().await?;
        if let Some(next) = releases_after(marker).next()
            && fastrand::u32(..POLLS_BETWEEN_TRIES) == 0
        {
            // A try lists every server, so it is left to a few, who see no old one nearby.
            let crew = self.members.crew(&self.members.home).await;
            let is_first = crew.iter().all(|member| *member.address >= *self.address);
            if is_first && crew.iter().all(|member| member.version >= next) {
                self.try_to_complete().await?;
            }
        }
        Ok(marker)
    }

    /// Fails, and says what it waits for, until the upgrade to this release is complete.
    pub async fn check(&self) -> Result<(), String> {
        let release = ProtocolVersion::CURRENT;
        let Err(refusal) = self.upgrade.require(release, "what is new in this release") else {
            return Ok(());
        };
        match self.servers_older_than(release).await.unwrap_or_default() {
            old if old.is_empty() => Err(refusal.to_string()),
            old => Err(format!("{refusal}; still to do: {}", old.join(", "))),
        }
    }

    /// Completes the upgrade to the oldest release that a server still runs.
    pub async fn try_to_complete(&self) -> Result<(), Refusal> {
        self.groups.refresh().await?;
        let groups = self.groups.all();
        for release in releases_after(self.members.home.records.learn_stage().await?) {
            if self.upgrade.oldest_admitted() < release && !self.servers_older_than(release).await?.is_empty()
            {
                break;
            }
            try_join_all(groups.iter().map(|group| group.records.mark(Marker::fencing(release)))).await?;
            try_join_all(groups.iter().map(|group| group.records.rewrite_all(release))).await?;
            try_join_all(groups.iter().map(|group| group.records.mark(Marker::complete(release)))).await?;
            tracing::debug!(%release, "no server is older than this release");
        }
        Ok(())
    }

    /// Those that have neither left nor been forgotten.
    async fn servers_older_than(&self, release: ProtocolVersion) -> Result<Vec<String>, Refusal> {
        if self.groups.are_private() {
            // Whatever members they list are earlier runs of this server.
            return Ok(Vec::new());
        }
        let groups = self.groups.all();
        let crews = try_join_all(groups.iter().map(|group| self.members.remembered(group))).await?;
        let old = crews.into_iter().flatten().filter(|member| member.version < release);
        Ok(old.map(|member| member.address).collect())
    }
}

/// The releases whose upgrade a marker does not call complete, oldest first.
fn releases_after(marker: Marker) -> impl Iterator<Item = ProtocolVersion> {
    let releases = (marker.version.0..=ProtocolVersion::CURRENT.0).map(ProtocolVersion);
    releases.filter(move |release| Marker::complete(*release) > marker)
}
