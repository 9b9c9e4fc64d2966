//! Finishing a rolling upgrade: shutting out older releases, so that new records and features can be used.
//!
//! All servers store only what the oldest release among the members can read. Once no member is older than a release,
//! any server takes these steps for it, each in every group before the next. All are safe to repeat, and to do side by
//! side. A store that is new, or older than [`ProtocolVersion::OLDEST`], is taken to that release before a server serves
//! from it, so no code has to ask about the features of that one.
//!
//! 1. It puts the marker, which an old server trips over as it starts. New servers now write the new format.
//! 2. It rewrites the existing records. An old server that is running after all, because it was paused for an hour
//!    or was just starting, can now neither renew a lease nor read an ownership record.
//! 3. It notes in the marker that the upgrade is complete.

use std::time::Duration;

use futures::future::try_join_all;
use pagefold_protocol::{ProtocolVersion, Refusal};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::commit_store::groups::Groups;
use crate::commit_store::keys::{Marker, Upgrade};
use crate::ownership::OwnershipRecord;
use crate::peers::members::{FORGOTTEN, Member, Members, STALE};

/// How often a server looks whether the upgrade has been completed, until it has.
const POLL_EVERY: Duration = Duration::from_millis(500);
/// On how many of those occasions, on average, it looks whether it could do so itself.
const POLLS_BETWEEN_TRIES: u32 = 4;

/// A server that is stopping leaves the list of members first, and answers clients for less than this afterwards.
const STOPPING: Duration = Duration::from_secs(20);

/// Looks at the list that are further apart than this may have missed an old server that came and went.
const LONGEST_GAP: Duration = Duration::from_secs(15);

/// Which releases one server has found to be gone from the list of members, and for how long.
///
/// To shut out a server that is still handing over its databases would have it tell its clients that they are damaged.
/// An old release stores no sign of having stopped, so all that can be done is to give it time. No data rests on that.
#[derive(Default)]
pub struct OldestRunning(Mutex<Option<Sighting>>);

struct Sighting {
    /// The oldest release among the members.
    listed: ProtocolVersion,
    first: Instant,
    last: Instant,
}

impl OldestRunning {
    /// Takes the oldest release among the members, and says whether any older server has had time to stop.
    fn has_settled(&self, listed: ProtocolVersion) -> bool {
        let (mut seen, now) = (self.0.lock(), Instant::now());
        let unbroken = seen.take().filter(|seen| seen.listed == listed && now <= seen.last + LONGEST_GAP);
        let first = unbroken.map_or(now, |seen| seen.first);
        *seen = Some(Sighting { listed, first, last: now });
        now >= first + STOPPING
    }
}

/// Completes the upgrade, or learns that it is complete.
pub struct Upgrader<'a> {
    pub upgrade: &'a Upgrade,
    pub groups: &'a Groups,
    pub members: &'a Members,
    pub oldest: &'a OldestRunning,
    pub address: &'a str,
}

impl Upgrader<'_> {
    /// Completes the upgrade to [`ProtocolVersion::OLDEST`]. Fails while a server of an earlier release is running.
    pub async fn reach_oldest(&self) -> Result<(), Refusal> {
        let oldest = ProtocolVersion::OLDEST;
        if self.upgrade.is_complete(oldest) {
            return Ok(());
        }
        // Or servers that have all crashed, and start again under this release, would each wait for the others.
        self.members.leave(self.address).await?;
        for Member { address, version, .. } in self.old_servers(STALE).await? {
            if version < oldest {
                return Err(Refusal::Unavailable(format!(
                    "{address} has protocol version {version}, and this release cannot run beside it; upgrade every \
                     server to 0.2.0 first, or stop them all"
                )));
            }
        }
        self.complete(oldest).await
    }

    /// Goes on until this server's home says that the upgrade is complete, since that is where its server pool looks.
    ///
    /// Only a cluster that has no database yet, or no other server, completes it as it starts.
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
            let server_pool = self.members.server_pool(&self.members.home).await;
            let is_first = server_pool.iter().all(|member| *member.address >= *self.address);
            if is_first && server_pool.iter().all(|member| member.version >= next) {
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
        let old = self.old_servers(FORGOTTEN).await.unwrap_or_default();
        let old = old.into_iter().map(|member| member.address);
        match Vec::from_iter(old) {
            old if old.is_empty() => Err(refusal.to_string()),
            old => Err(format!("{refusal}; still to do: {}", old.join(", "))),
        }
    }

    /// Completes the upgrade to the oldest release that a server still runs.
    pub async fn try_to_complete(&self) -> Result<(), Refusal> {
        self.groups.refresh().await?;
        for release in releases_after(self.members.home.records.learn_stage().await?) {
            if self.upgrade.oldest_admitted() < release && self.may_run_before(release).await? {
                break;
            }
            self.complete(release).await?;
        }
        Ok(())
    }

    async fn complete(&self, release: ProtocolVersion) -> Result<(), Refusal> {
        let groups = self.groups.all();
        try_join_all(groups.iter().map(|group| group.records.mark(Marker::fencing(release)))).await?;
        try_join_all(groups.iter().map(|group| group.records.rewrite_all(release))).await?;
        try_join_all(groups.iter().map(|group| group.records.mark(Marker::complete(release)))).await?;
        tracing::debug!(%release, "no server is older than this release");
        Ok(())
    }

    /// Whether a server of an earlier release than this is a member, or may still be answering clients as it stops.
    async fn may_run_before(&self, release: ProtocolVersion) -> Result<bool, Refusal> {
        let listed = self.old_servers(FORGOTTEN).await?.iter().map(|member| member.version).min();
        let listed = listed.unwrap_or(ProtocolVersion::CURRENT);
        let has_settled = self.oldest.has_settled(listed) || self.groups.are_private();
        Ok(listed < release || !has_settled && self.has_databases().await?)
    }

    async fn has_databases(&self) -> Result<bool, Refusal> {
        for group in self.groups.all() {
            if !OwnershipRecord::key(&group, group.database_id(0)).following(1).await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The servers of earlier releases that have not left, and have reported within `time`.
    async fn old_servers(&self, time: Duration) -> Result<Vec<Member>, Refusal> {
        if self.groups.are_private() {
            // Whatever members they list are earlier runs of this server.
            return Ok(Vec::new());
        }
        let groups = self.groups.all();
        let server_pools =
            try_join_all(groups.iter().map(|group| self.members.heard_within(group, time))).await?;
        let admitted = self.upgrade.oldest_admitted()..ProtocolVersion::CURRENT;
        let old = server_pools.into_iter().flatten().filter(|member| admitted.contains(&member.version));
        Ok(old.collect())
    }
}

/// The releases whose upgrade a marker does not call complete, oldest first.
fn releases_after(marker: Marker) -> impl Iterator<Item = ProtocolVersion> {
    let releases =
        (marker.version.max(ProtocolVersion::OLDEST).0..=ProtocolVersion::CURRENT.0).map(ProtocolVersion);
    releases.filter(move |release| Marker::complete(*release) > marker)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_release_counts_as_running_until_its_last_server_has_had_time_to_stop() {
        let (v4, v5, oldest) = (ProtocolVersion::V4, ProtocolVersion::V5, OldestRunning::default());
        for (listed, has_settled) in [(v4, false), (v4, false), (v5, false), (v5, false), (v5, true)] {
            assert_eq!(oldest.has_settled(listed), has_settled);
            tokio::time::sleep(STOPPING / 2).await;
        }
        tokio::time::sleep(LONGEST_GAP).await;
        assert!(!oldest.has_settled(v5), "an old server may have come back, and be leaving again");
    }
}
