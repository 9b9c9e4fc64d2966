//! The other servers. All of this is advice on where to put a database, and on when to complete an upgrade; no
//! promise rests on it.
//!
//! Each server has a *home* among the groups, and reports there. Those at home in one group are its *server pool*, and
//! get its databases. So a server usually has one lease and one log writer, and a group hears from its server pool
//! alone. A server looks at a fixed number of others, so its cost does not grow with the cluster.

mod record;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagefold_format::Timestamp;
use pagefold_history::{Archive, Clock};
use pagefold_protocol::{ProtocolVersion, Refusal};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::groups::Group;
use crate::keys::Key;
use crate::single_flight::SingleFlight;

/// How often a server reports its load and looks at others'.
pub const HEARTBEAT: Duration = Duration::from_secs(3);
/// The same, while databases are being placed. On older figures, all would go to the same few servers.
pub const QUICK_BEAT: Duration = Duration::from_millis(200);
/// The most that a live server takes between two reports.
const LONGEST_BEAT: Duration = Duration::from_secs(5);
/// A server that has not reported for this long is given no databases.
pub const STALE: Duration = Duration::from_secs(10);
/// After this long `status` stops asking for it.
pub const FORGOTTEN: Duration = Duration::from_secs(3600);
const SAMPLE: usize = 16;
const MAX_MEMBERS: usize = 10_000;

/// What a server says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "record::StoredMember", into = "record::StoredMember")]
pub struct Member {
    pub address: String,
    /// Requests a second. A starved server of version 4 does not say, and has 0.
    pub load: u64,
    /// Whether it gets too little processor time, so that any other is to be preferred.
    pub is_starved: bool,
    pub databases: u64,
    pub reported: Timestamp,
    pub version: ProtocolVersion,
}

/// A changing sample of each server pool that this server has needed to know.
pub struct Members {
    pub home: Arc<Group>,
    samples: Mutex<BTreeMap<u16, (Instant, Vec<Member>)>>,
    sampling: SingleFlight<u16, Result<(), Refusal>>,
    started: Instant,
    clock: Arc<dyn Clock>,
    /// For its trusted clock. By one that is ahead, all the others would be forgotten, and could not overrule it.
    archive: Arc<Archive>,
}

fn key(home: &Group, position: u64) -> Key<'_, Member> {
    Key::new(&home.records, format!("member/{position:016x}"))
}

/// Where a server comes in the order of keys.
pub fn position(address: &str) -> u64 {
    xxh3_64(address.as_bytes())
}

/// Every member of a server pool that has not left.
pub async fn all(group: &Group) -> Result<Vec<Member>, Refusal> {
    key(group, 0).following(MAX_MEMBERS).await
}

impl Members {
    pub fn new(home: Arc<Group>, clock: Arc<dyn Clock>, archive: Arc<Archive>) -> Self {
        Self {
            home,
            samples: Mutex::default(),
            sampling: SingleFlight::default(),
            started: Instant::now(),
            clock,
            archive,
        }
    }

    pub async fn report(
        &self,
        address: &str,
        load: u64,
        is_starved: bool,
        databases: u64,
    ) -> Result<(), Refusal> {
        let (reported, version) = (self.clock.wall(), ProtocolVersion::CURRENT);
        let member = Member { address: address.into(), load, is_starved, databases, reported, version };
        key(&self.home, position(address)).set(Some(&member)).await
    }

    pub async fn leave(&self, address: &str) -> Result<(), Refusal> {
        key(&self.home, position(address)).set(None).await
    }

    /// For a server that can have no peers. The others are its own earlier addresses, or the original that it is a copy of.
    pub async fn forget_all_but(&self, address: &str) -> Result<(), Refusal> {
        for other in all(&self.home).await?.iter().filter(|member| member.address != address) {
            self.leave(&other.address).await?;
        }
        Ok(())
    }

    /// Whether a server is alive under this address. If it has reported lately, this waits for its next heartbeat.
    pub async fn goes_on_reporting(&self, address: &str) -> Result<bool, Refusal> {
        let (key, began) = (key(&self.home, position(address)), Instant::now());
        let Some(first) = key.get().await?.filter(|it| !self.is_silent(it, STALE)) else { return Ok(false) };
        while began.elapsed() < LONGEST_BEAT {
            sleep(QUICK_BEAT).await;
            match key.get().await? {
                Some(last) if last.reported == first.reported => {}
                last => return Ok(last.is_some()),
            }
        }
        Ok(false)
    }

    /// Every member of a server pool that has neither left nor been silent for longer than `time`.
    pub async fn heard_within(&self, group: &Group, time: Duration) -> Result<Vec<Member>, Refusal> {
        let mut server_pool = all(group).await?;
        server_pool.retain(|member| !self.is_silent(member, time));
        Ok(server_pool)
    }

    /// The place of the `count`th member after `address`, going round a server pool in order, of those that have
    /// reported lately and `fit`. It reads no further than that one.
    pub async fn nth_after(
        &self,
        group: &Group,
        address: &str,
        mut count: usize,
        mut fit: impl FnMut(&Member) -> bool,
    ) -> Result<Option<u64>, Refusal> {
        let own = position(address);
        for (mut after, end) in [(own, u64::MAX), (0, own)] {
            loop {
                let members = key(group, after).following(SAMPLE).await?;
                for member in members.iter().filter(|it| position(&it.address) < end) {
                    count -= usize::from(fit(member) && !self.is_silent(member, STALE));
                    if count == 0 {
                        return Ok(Some(position(&member.address)));
                    }
                }
                match members.get(SAMPLE - 1).map(|last| position(&last.address)) {
                    Some(last) if last < end => after = last,
                    _ => break,
                }
            }
        }
        Ok(None)
    }

    /// Takes a new sample of a server pool.
    pub async fn refresh(&self, group: &Group) -> Result<(), Refusal> {
        let work = async {
            let mut sample = key(group, fastrand::u64(..)).following(SAMPLE).await?;
            if sample.len() < SAMPLE {
                sample.extend(key(group, 0).following(SAMPLE - sample.len()).await?);
            }
            sample.sort_by(|a, b| a.address.cmp(&b.address));
            sample.dedup_by(|a, b| a.address == b.address);
            for gone in sample.iter().filter(|member| self.is_silent(member, FORGOTTEN)) {
                key(group, position(&gone.address)).swap(Some(gone), None).await?;
            }
            sample.retain(|member| group.records.admits(member.version));
            self.samples.lock().insert(group.number, (Instant::now(), sample));
            Ok(())
        };
        self.sampling.share(group.number, work).await
    }

    /// Those of a server pool that have reported lately. If its group cannot say, the last sample will do.
    pub async fn server_pool(&self, group: &Group) -> Vec<Member> {
        let age = self.samples.lock().get(&group.number).map(|(taken, _)| taken.elapsed());
        match age {
            Some(age) if age < QUICK_BEAT => {}
            // The heartbeat keeps this sample young, and a home that is down must not delay other groups' databases.
            Some(_) if group.number == self.home.number => _ = timeout(QUICK_BEAT, self.refresh(group)).await,
            _ => _ = self.refresh(group).await,
        }
        let sample = self.samples.lock().get(&group.number).map(|(_, sample)| sample.clone());
        sample.into_iter().flatten().filter(|member| !self.is_silent(member, STALE)).collect()
    }

    /// Looks for other servers on behalf of a client that may know of no other server. Those that started a moment
    /// after this one would otherwise go unmentioned until the next heartbeat.
    pub async fn meet_for_client(&self) {
        if self.started.elapsed() < 2 * HEARTBEAT || self.addresses().len() < 2 {
            self.server_pool(&self.home).await;
        }
    }

    /// Whether a server has reported lately.
    pub async fn is_reporting(&self, home: &Group, address: &str) -> Result<bool, Refusal> {
        Ok(key(home, position(address)).get().await?.is_some_and(|member| !self.is_silent(&member, STALE)))
    }

    /// Whether a sample shows that a server has lately said so.
    pub fn is_starved(&self, address: &str) -> bool {
        let samples = self.samples.lock();
        let mut members = samples.values().flat_map(|(_, sample)| sample);
        members.any(|member| member.address == address && member.is_starved && !self.is_silent(member, STALE))
    }

    /// Some of this server's own server pool.
    pub fn addresses(&self) -> Vec<String> {
        let samples = self.samples.lock();
        let sample = samples.get(&self.home.number).into_iter().flat_map(|(_, sample)| sample);
        sample.map(|member| member.address.clone()).collect()
    }

    /// What the clocks of some of this server's own server pool have shown, and when that was read.
    pub fn reports(&self) -> Option<(Instant, BTreeMap<String, Timestamp>)> {
        let samples = self.samples.lock();
        let (taken, sample) = samples.get(&self.home.number)?;
        Some((*taken, sample.iter().map(|member| (member.address.clone(), member.reported)).collect()))
    }

    fn is_silent(&self, member: &Member, limit: Duration) -> bool {
        Duration::from_micros(self.archive.trusted_clock().date().0.saturating_sub(member.reported.0)) > limit
    }
}
