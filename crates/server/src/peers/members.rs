//! The other servers. All of this is advice on where to put a database, and on when to complete an upgrade; no
//! promise rests on it.
//!
//! Each server has a *home* among the groups, and reports there. Those at home in one group are its *server pool*, and
//! get its databases. So a server usually has one lease and one log writer, and a group hears from its server pool
//! alone. A server looks at a fixed number of others, so its cost does not grow with the cluster.

pub mod cache;
mod heard;
mod keyrings;
mod record;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pagefold_access::KeyringSummary;
use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::{Archive, Clock};
use pagefold_protocol::{ProtocolVersion, Refusal};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

pub use self::heard::{Heard, Reports};
use crate::access::authorization::Security;
use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;
use crate::placement::{Report, Server, ServerKey};
use crate::single_flight::SingleFlight;

/// How often a server reports its load and looks at others'.
pub const HEARTBEAT: Duration = Duration::from_secs(3);
/// The same, while databases are being placed. On older figures, all would go to the same few servers.
pub const QUICK_BEAT: Duration = Duration::from_millis(200);
/// The most that a live server takes between two reports.
pub const LONGEST_BEAT: Duration = Duration::from_secs(5);
/// A server that has not reported for this long is given no databases.
pub const STALE: Duration = Duration::from_secs(10);
/// After this long `status` stops asking for it.
pub const FORGOTTEN: Duration = Duration::from_secs(3600);
/// A sample has all of the largest cell.
const SAMPLE: usize = 64;
/// How many members are read at a time to find the next few, and how many a client is told of.
const FEW: usize = 16;
/// A commit store can't be copied, used and put back in less than this.
const LATELY: Duration = Duration::from_secs(15);
/// After a power cut, the servers that start first wait this long for the others.
const TO_START_AGAIN: Duration = Duration::from_secs(15);
/// A server that takes this long to make its first report has found the commit store down too, however short its own absence was.
const SLOW_START: Duration = Duration::from_secs(1);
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
    /// A server of version 4 has an empty one.
    pub report: Arc<Report>,
    /// A server of version 5 or earlier does not say.
    pub keyring: Option<KeyringSummary>,
}

/// Some of a server pool.
struct Sample {
    taken: Instant,
    members: Vec<Member>,
    /// For those that have been seen to report, a time after which they did so.
    active_after: BTreeMap<String, Instant>,
    /// Since when samples have followed each other without a gap.
    unbroken_since: Instant,
}

impl Sample {
    fn after(last: Option<Self>, members: Vec<Member>, taken: Instant) -> Self {
        let mut new = Self { taken, members, active_after: BTreeMap::new(), unbroken_since: taken };
        let Some(last) = last else { return new };
        let before = BTreeMap::from_iter(last.members.iter().map(|it| (&it.address, it.reported)));
        for Member { address, reported, .. } in &new.members {
            let after = match before.get(address).map(|before| before.cmp(reported)) {
                Some(Ordering::Less) => Some(last.taken),
                Some(Ordering::Equal) => last.active_after.get(address).copied(),
                Some(Ordering::Greater) | None => None,
            };
            new.active_after.extend(after.map(|after| (address.clone(), after)));
        }
        if taken < last.taken + LONGEST_BEAT {
            new.unbroken_since = last.unbroken_since;
        }
        new
    }
}

/// A changing sample of each server pool that this server has needed to know.
pub struct Members {
    pub home: Arc<Group>,
    pub heard: Mutex<Heard>,
    /// How this server guards itself.
    pub security: OnceLock<Security>,
    samples: Mutex<BTreeMap<u16, Sample>>,
    sampling: SingleFlight<u16, Result<(), Refusal>>,
    started: Instant,
    /// The date of this server's last report before an outage, if there was one, and the date at which it started again.
    outage: OnceLock<Option<(Timestamp, Timestamp)>>,
    clock: Arc<dyn Clock>,
    /// For its trusted clock. By one that is ahead, all the others would be forgotten, and could not overrule it.
    archive: Arc<Archive>,
}

pub fn key(home: &Group, position: u64) -> Key<'_, Member> {
    Key::new(&home.records, format!("member/{position:016x}"))
}

fn apart(one: Timestamp, other: Timestamp) -> Duration {
    Duration::from_micros(one.0.abs_diff(other.0))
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
            heard: Mutex::default(),
            security: OnceLock::new(),
            samples: Mutex::default(),
            sampling: SingleFlight::default(),
            started: Instant::now(),
            outage: OnceLock::new(),
            clock,
            archive,
        }
    }

    pub fn date(&self) -> Timestamp {
        self.clock.wall()
    }

    pub fn own_cache(&self, address: &str) -> cache::OwnCache {
        cache::OwnCache::new(self.archive.cache_folder(), address.into())
    }

    /// Reports this server, which has so many requests a second.
    pub async fn report(&self, server: Server, load: u64) -> Result<(), Refusal> {
        let Server { address, count: databases, is_starved, report, .. } = server;
        let (reported, version) = (self.clock.wall(), ProtocolVersion::CURRENT);
        let member = Member {
            address,
            load,
            is_starved,
            databases,
            reported,
            version,
            report,
            keyring: self.keyring(),
        };
        let key = key(&self.home, position(&member.address));
        if self.outage.get().is_none() {
            let last = match key.get().await {
                Err(Refusal::Damaged(_)) => None,
                last => last?,
            };
            let is_outage = |down: &Timestamp| {
                apart(*down, reported) > LONGEST_BEAT || self.started.elapsed() > SLOW_START
            };
            _ = self.outage.set(last.map(|it| it.reported).filter(is_outage).map(|down| (down, reported)));
        }
        key.set(Some(&member)).await
    }

    /// When this server fell silent and when it started again, if it has only just done so after more than a moment.
    pub fn recent_outage(&self) -> Option<(Timestamp, Timestamp)> {
        self.outage.get()?.filter(|(_, up)| apart(*up, self.clock.wall()) < TO_START_AGAIN)
    }

    /// Whether another server fell silent at the start of that outage with a database in use, and still is.
    pub async fn went_down_together(&self, home: &Group, other: &str, database: DatabaseId) -> bool {
        let Some((down, up)) = self.recent_outage() else { return false };
        let Ok(Some(Member { reported, report, .. })) = key(home, position(other)).get().await else {
            return false;
        };
        apart(reported, down) < LONGEST_BEAT
            && reported < up
            && report.databases.iter().any(|it| it.id == database && it.is_in_use)
    }

    /// False if a server's last report shows that it does not follow a database, or may be from before a power cut.
    pub fn may_follow(&self, address: &str, database: DatabaseId) -> bool {
        let samples = self.samples.lock();
        let member = samples.values().flat_map(|sample| &sample.members).find(|it| it.address == address);
        self.recent_outage().is_none()
            && member.is_none_or(|it| it.report.follows.iter().any(|(id, _)| *id == database))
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
    pub async fn goes_on_reporting(&self, group: &Group, address: &str) -> Result<bool, Refusal> {
        let (key, began) = (key(group, position(address)), Instant::now());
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
                let members = key(group, after).following(FEW).await?;
                for member in members.iter().filter(|it| position(&it.address) < end) {
                    count -= usize::from(fit(member) && !self.is_silent(member, STALE));
                    if count == 0 {
                        return Ok(Some(position(&member.address)));
                    }
                }
                match members.get(FEW - 1).map(|last| position(&last.address)) {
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
            let (began, mut sample) = (Instant::now(), Vec::new());
            if self.samples.lock().get(&group.number).is_some_and(|last| last.members.len() >= SAMPLE) {
                sample = key(group, fastrand::u64(..)).following(SAMPLE).await?;
            }
            if sample.len() < SAMPLE {
                sample.extend(key(group, 0).following(SAMPLE - sample.len()).await?);
            }
            self.keep(group, sample, began).await
        };
        self.sampling.share(group.number, work).await
    }

    /// The same with all of it, however large it is.
    pub async fn read_whole(&self, group: &Group) -> Result<(), Refusal> {
        let began = Instant::now();
        self.keep(group, all(group).await?, began).await
    }

    async fn keep(&self, group: &Group, mut members: Vec<Member>, taken: Instant) -> Result<(), Refusal> {
        members.sort_by(|a, b| a.address.cmp(&b.address));
        members.dedup_by(|a, b| a.address == b.address);
        // Not by an overruled date that is ahead, which only these reports can put right.
        let now = self.archive.trusted_clock().earliest();
        for gone in members.iter().filter(|it| it.reported < now && apart(it.reported, now) > FORGOTTEN) {
            key(group, position(&gone.address)).swap(Some(gone), None).await?;
        }
        members.retain(|member| group.records.admits(member.version));
        if members.len() > FEW {
            fastrand::shuffle(&mut members);
        }
        let mut samples = self.samples.lock();
        let sample = Sample::after(samples.remove(&group.number), members, taken);
        samples.insert(group.number, sample);
        Ok(())
    }

    /// Takes a sample unless the last is younger than `age`. If the group cannot say, that one has to do.
    async fn refresh_after(&self, group: &Group, age: Duration) {
        let last = self.samples.lock().get(&group.number).map(|sample| sample.taken.elapsed());
        match last {
            Some(last) if last < age => {}
            // The heartbeat keeps this sample young, and a home that is down must not delay other groups' databases.
            Some(_) if group.number == self.home.number => _ = timeout(QUICK_BEAT, self.refresh(group)).await,
            _ => _ = self.refresh(group).await,
        }
    }

    fn sampled(&self, group: &Group, heard_within: Duration) -> Vec<Member> {
        let sample = self.samples.lock().get(&group.number).map(|sample| sample.members.clone());
        sample.into_iter().flatten().filter(|member| !self.is_silent(member, heard_within)).collect()
    }

    /// Those of a server pool that have reported lately.
    pub async fn server_pool(&self, group: &Group) -> Vec<Member> {
        self.refresh_after(group, QUICK_BEAT).await;
        self.sampled(group, STALE)
    }

    /// The same as placement sees them, from a sample of up to this age.
    pub async fn servers(&self, group: &Group, age: Duration) -> Vec<Server> {
        self.refresh_after(group, age).await;
        self.known_servers(group)
    }

    /// The same from the last sample.
    pub fn known_servers(&self, group: &Group) -> Vec<Server> {
        self.servers_heard_within(group, STALE)
    }

    pub fn servers_heard_within(&self, group: &Group, time: Duration) -> Vec<Server> {
        let describe = |Member { address, is_starved, databases, report, .. }| Server {
            key: ServerKey::new(group.number, &address),
            address,
            count: databases,
            is_starved,
            report,
        };
        self.sampled(group, time).into_iter().map(describe).collect()
    }

    /// Whether this server has been reading its home for so long that any other which is alive has reported meanwhile.
    pub fn is_in_touch(&self) -> bool {
        let is_good =
            |it: &Sample| it.taken.elapsed() < LONGEST_BEAT && it.taken > it.unbroken_since + LONGEST_BEAT;
        self.samples.lock().get(&self.home.number).is_some_and(is_good)
    }

    /// Whether this server has seen another report a moment ago that it serves a database. It goes by no date, since an old
    /// copy of the commit store has such reports too.
    pub async fn has_seen_serving(&self, home: u16, address: &str, database: DatabaseId) -> bool {
        let seen = self.samples.lock().get(&home).and_then(|sample| {
            sample.active_after.get(address).filter(|after| after.elapsed() < LATELY)?;
            sample.members.iter().find(|it| it.address == address).map(|it| it.reported)
        });
        let Some(seen) = seen.filter(|_| home == self.home.number) else { return false };
        let Ok(Some(stored)) = key(&self.home, position(address)).get().await else { return false };
        stored.reported >= seen && stored.report.databases.iter().any(|it| it.id == database && it.is_current)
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

    /// Whether it has done so since it lost a database. A report that still names it may be a dead server's last.
    pub async fn reports_without(
        &self,
        home: &Group,
        address: &str,
        database: DatabaseId,
    ) -> Result<bool, Refusal> {
        let member =
            key(home, position(address)).get().await?.filter(|member| !self.is_silent(member, LONGEST_BEAT));
        Ok(member.is_some_and(|it| it.report.databases.iter().all(|it| it.id != database)))
    }

    /// Whether a sample shows that a server has lately said so.
    pub fn is_starved(&self, address: &str) -> bool {
        let samples = self.samples.lock();
        let mut members = samples.values().flat_map(|sample| &sample.members);
        members.any(|member| member.address == address && member.is_starved && !self.is_silent(member, STALE))
    }

    /// Some of this server's own server pool.
    pub fn addresses(&self) -> Vec<String> {
        let samples = self.samples.lock();
        let sample = samples.get(&self.home.number).into_iter().flat_map(|sample| &sample.members);
        sample.take(FEW).map(|member| member.address.clone()).collect()
    }

    /// What the clocks of some of this server's own server pool have shown, and when that was read.
    pub fn reports(&self) -> Option<(Instant, BTreeMap<String, Timestamp>)> {
        let samples = self.samples.lock();
        let Sample { taken, members, .. } = samples.get(&self.home.number)?;
        Some((*taken, members.iter().map(|member| (member.address.clone(), member.reported)).collect()))
    }

    pub fn is_silent(&self, member: &Member, limit: Duration) -> bool {
        Duration::from_micros(self.archive.trusted_clock().date().0.saturating_sub(member.reported.0)) > limit
    }
}
