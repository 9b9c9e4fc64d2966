//! Finishing a rolling upgrade: shutting out the previous release, so that new records and features can be used.
//!
//! While any server of the previous release is a member, all servers store only what it can read. Once none is, any
//! server takes these steps, each in every group before the next. All are safe to repeat, and to do side by side.
//!
//! 1. It puts the marker, which an old server trips over as it starts. New servers now write the new format.
//! 2. It rewrites the existing records. An old server that is running after all, because it was paused for an hour
//!    or was just starting, can now neither renew a lease nor read a deed.
//! 3. It notes in the marker that the upgrade is complete.

use std::time::Duration;

use futures::future::try_join_all;
use pagefold_protocol::{ProtocolVersion, Refusal};

use crate::groups::Groups;
use crate::keys::{Stage, Upgrade};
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
                Ok(Stage::Complete) => return,
                Ok(Stage::Mixed | Stage::Fencing) => {}
                Err(refusal) => tracing::debug!(%refusal, "could not complete the upgrade"),
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }

    async fn poll(&self) -> Result<Stage, Refusal> {
        let stage = self.members.home.records.learn_stage().await?;
        if stage < Stage::Complete && fastrand::u32(..POLLS_BETWEEN_TRIES) == 0 {
            // A try lists every server, so it is left to a few, who see no old one nearby.
            let crew = self.members.crew(&self.members.home).await;
            let is_first = crew.iter().all(|member| *member.address >= *self.address);
            if is_first && crew.iter().all(|member| member.version >= ProtocolVersion::CURRENT) {
                self.try_to_complete().await?;
            }
        }
        Ok(stage)
    }

    /// Fails, and says what it waits for, until the upgrade is complete.
    pub async fn check(&self) -> Result<(), String> {
        let Err(refusal) = self.upgrade.require("what is new in this release") else { return Ok(()) };
        match self.old_servers().await.unwrap_or_default() {
            old if old.is_empty() => Err(refusal.to_string()),
            old => Err(format!("{refusal}; still to do: {}", old.join(", "))),
        }
    }

    /// Completes the upgrade, unless a server still runs the previous release.
    pub async fn try_to_complete(&self) -> Result<(), Refusal> {
        self.groups.refresh().await?;
        let groups = self.groups.all();
        if self.upgrade.stage() == Stage::Mixed && !self.old_servers().await?.is_empty() {
            return Ok(());
        }
        try_join_all(groups.iter().map(|group| group.records.mark(Stage::Fencing))).await?;
        try_join_all(groups.iter().map(|group| group.records.rewrite_all())).await?;
        try_join_all(groups.iter().map(|group| group.records.mark(Stage::Complete))).await?;
        tracing::debug!(version = %ProtocolVersion::CURRENT, "every server has this release");
        Ok(())
    }

    /// The servers of the previous release that have neither left nor been forgotten.
    async fn old_servers(&self) -> Result<Vec<String>, Refusal> {
        if self.groups.are_private() {
            // Whatever members they list are earlier runs of this server.
            return Ok(Vec::new());
        }
        let groups = self.groups.all();
        let crews = try_join_all(groups.iter().map(|group| self.members.remembered(group))).await?;
        let old = crews.into_iter().flatten().filter(|member| member.version < ProtocolVersion::CURRENT);
        Ok(old.map(|member| member.address).collect())
    }
}
