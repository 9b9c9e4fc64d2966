//! The other servers. All of this is advice on where to put a database; no promise rests on it.
//!
//! A server looks at a fixed number of others, so its cost does not grow with the cluster.

use std::sync::Arc;
use std::time::Duration;

use pagefold_format::{DatabaseId, Timestamp};
use pagefold_history::Clock;
use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::groups::Group;
use crate::keys::Key;

/// How often a server reports its load and looks at others'.
pub const HEARTBEAT: Duration = Duration::from_secs(3);
/// A server that has not reported for this long is given no databases.
const STALE: Duration = Duration::from_secs(10);
/// After this long `status` stops asking for it.
const FORGOTTEN: Duration = Duration::from_secs(3600);
const SAMPLE: usize = 16;
const MAX_MEMBERS: usize = 10_000;
/// Loads closer than this, in requests a second, count as equal.
const LOAD_STEP: u64 = 1000;

/// What a server says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub address: String,
    /// Requests a second.
    pub load: u64,
    pub reported: Timestamp,
}

/// A changing sample of the cluster's servers.
pub struct Members {
    sample: Mutex<Vec<Member>>,
    /// When it was last taken for a client.
    shown: Mutex<Option<Instant>>,
    clock: Arc<dyn Clock>,
}

fn key(first: &Group, position: u64) -> Key<'_, Member> {
    Key::new(&*first.store, format!("member/{position:016x}"))
}

fn position(address: &str) -> u64 {
    xxh3_64(address.as_bytes())
}

/// Every server that has not left.
pub async fn all(first: &Group) -> Result<Vec<Member>, Refusal> {
    key(first, 0).following(MAX_MEMBERS).await
}

impl Members {
    pub fn new(clock: Arc<dyn Clock>) -> Self {
        Self { sample: Mutex::default(), shown: Mutex::default(), clock }
    }

    /// Reports a server's load, or with `None` takes it off the list.
    pub async fn report(&self, first: &Group, address: &str, load: Option<u64>) -> Result<(), Refusal> {
        let member = load.map(|load| Member { address: address.into(), load, reported: self.clock.wall() });
        key(first, position(address)).set(member.as_ref()).await
    }

    /// Takes a new sample.
    pub async fn refresh(&self, first: &Group) -> Result<(), Refusal> {
        let mut sample = key(first, fastrand::u64(..)).following(SAMPLE).await?;
        if sample.len() < SAMPLE {
            sample.extend(key(first, 0).following(SAMPLE - sample.len()).await?);
        }
        sample.sort_by(|a, b| a.address.cmp(&b.address));
        sample.dedup_by(|a, b| a.address == b.address);
        for gone in sample.iter().filter(|member| self.is_silent(member, FORGOTTEN)) {
            key(first, position(&gone.address)).swap(Some(gone), None).await?;
        }
        *self.sample.lock() = sample;
        Ok(())
    }

    /// Takes a new sample for a client that may know of no server but this one, unless another just had one.
    pub async fn refresh_for_client(&self, first: &Group) {
        let is_due = self.shown.lock().is_none_or(|shown| shown.elapsed() > HEARTBEAT / 3);
        if is_due && self.refresh(first).await.is_ok() {
            *self.shown.lock() = Some(Instant::now());
        }
    }

    /// Whether a server has reported lately.
    pub async fn is_reporting(&self, first: &Group, address: &str) -> Result<bool, Refusal> {
        Ok(key(first, position(address)).get().await?.is_some_and(|member| !self.is_silent(&member, STALE)))
    }

    pub fn addresses(&self) -> Vec<String> {
        self.sample.lock().iter().map(|member| member.address.clone()).collect()
    }

    /// The servers that have reported lately.
    pub fn fresh(&self) -> Vec<Member> {
        self.sample.lock().iter().filter(|member| !self.is_silent(member, STALE)).cloned().collect()
    }

    /// A home for a database: the less loaded of two servers that its id picks. Always taking the least
    /// loaded would send all of a dead server's databases to one survivor.
    pub fn choose(&self, database: DatabaseId, avoid: &[String]) -> Option<String> {
        let mut members = self.fresh();
        members.retain(|member| !avoid.contains(&member.address));
        members.sort_by_key(|member| xxh3_64_with_seed(member.address.as_bytes(), database.0));
        members.into_iter().take(2).min_by_key(|member| member.load / LOAD_STEP).map(|member| member.address)
    }

    fn is_silent(&self, member: &Member, limit: Duration) -> bool {
        Duration::from_micros(self.clock.wall().0.saturating_sub(member.reported.0)) > limit
    }
}
