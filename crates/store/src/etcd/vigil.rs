//! Telling that a group has run without a break, and so can't have been put back from a copy.
//!
//! Nothing that etcd stores can show that, since a copy has the same. A connection must still answer. That may end at a proxy
//! which outlasts the members, whatever its address. So the group must have had no election either, or the member's metrics must
//! show that it is still the same process.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::channel::Channel;
use super::member::Metrics;
use super::tls::Credentials;
use super::wire::StatusRequest;
use crate::StoreError;

const TO_CONNECT: Duration = Duration::from_millis(1500);
const TO_ANSWER: Duration = Duration::from_secs(5);
const HEAD_START: Duration = Duration::from_millis(20);
const ASK_EVERY: Duration = Duration::from_millis(100);

/// Keeps a connection to each member of a group.
pub struct Vigil {
    urls: String,
    watch: Mutex<Watch>,
}

#[derive(Clone, Default)]
struct Watch {
    breaks: u64,
    /// Each was made while an earlier one still stood, back to the last break.
    connections: Vec<Option<Connection>>,
}

#[derive(Clone)]
struct Connection {
    channel: Arc<Channel>,
    /// The last answer that is known to have come with no break before it.
    last: Arc<Mutex<Progress>>,
    /// The process that first answered, if it told its start.
    process: Option<Process>,
}

/// How far one member has come.
#[derive(Clone, Copy)]
struct Progress {
    member: u64,
    term: u64,
    index: u64,
}

#[derive(Clone, Copy, PartialEq)]
struct Process {
    member: u64,
    started: f64,
}

impl Progress {
    /// No group starts without an election. One that is made from a snapshot counts its terms and its entries anew.
    fn goes_on_from(self, earlier: Self) -> bool {
        self.term == earlier.term && (self.member != earlier.member || self.index >= earlier.index)
    }
}

impl Process {
    /// `None` unless the metrics at that address are this member's own, and not a proxy's.
    async fn of(member: u64, channel: &Channel, limit: Duration) -> Option<Self> {
        let metrics = Metrics(timeout(limit, channel.metrics()).await.ok()?.ok()?);
        metrics.get(&format!("etcd_server_id{{server_id=\"{member:x}\"}}"))?;
        Some(Self { member, started: metrics.get("process_start_time_seconds")? })
    }
}

impl Connection {
    async fn make(channel: Arc<Channel>) -> Option<Self> {
        let first = progress(&channel, TO_CONNECT).await?;
        let process = Process::of(first.member, &channel, TO_CONNECT).await;
        Some(Self { channel, last: Arc::new(first.into()), process })
    }

    async fn stands(&self, limit: Duration) -> bool {
        let last = *self.last.lock();
        let Some(now) = progress(&self.channel, limit).await else { return false };
        let stands = now.goes_on_from(last)
            || self.process.is_some() && Process::of(now.member, &self.channel, limit).await == self.process;
        if stands {
            *self.last.lock() = now;
        }
        stands
    }
}

/// `None` unless a member names a leader over the first connection that was made to it. One that has none may have been left
/// behind when the others were put back.
async fn progress(channel: &Channel, limit: Duration) -> Option<Progress> {
    let progress = async {
        while let Ok(status) = channel.call(&StatusRequest {}).await
            && channel.connections_made() == 1
        {
            if status.leader != 0 {
                let member = status.header?.member_id;
                return Some(Progress { member, term: status.raft_term, index: status.raft_index });
            }
            sleep(ASK_EVERY).await;
        }
        None
    };
    timeout(limit, progress).await.ok()?
}

impl Watch {
    /// One member's word will do. The others are asked only if that is late, or no good.
    async fn is_unbroken(&self) -> bool {
        let mut connections = Vec::from_iter(self.connections.iter().flatten());
        fastrand::shuffle(&mut connections);
        let Some(first) = connections.pop() else { return false };
        let mut calls = FuturesUnordered::from_iter([first.stands(TO_ANSWER)]);
        if timeout(HEAD_START, calls.next()).await == Ok(Some(true)) {
            return true;
        }
        calls.extend(connections.into_iter().map(|it| it.stands(TO_ANSWER)));
        calls.any(ready).await
    }
}

impl Vigil {
    /// Takes the same URLs as [`Etcd::new`](super::Etcd::new).
    pub fn new(urls: String) -> Self {
        Self { urls, watch: Mutex::default() }
    }

    /// A number that is the same as at an earlier call only if some member has been running at every moment between.
    pub async fn breaks(&self) -> Result<u64, StoreError> {
        let watch = self.watch.lock().clone();
        if watch.is_unbroken().await { Ok(watch.breaks) } else { self.reconnect().await }
    }

    /// The same, and connects to the members that have restarted. Called often, this makes a rolling restart no break.
    pub async fn reconnect(&self) -> Result<u64, StoreError> {
        let old = self.watch.lock().clone();
        let standing = AtomicUsize::new(0);
        let renew = async |(place, new): (usize, Arc<Channel>)| {
            if let Some(Some(kept)) = old.connections.get(place)
                && kept.stands(TO_CONNECT).await
            {
                standing.fetch_add(1, Relaxed);
                return None;
            }
            Connection::make(new).await
        };
        let members = Channel::for_group(&self.urls, "", &Credentials::from_env())?;
        let renewed = join_all(members.into_iter().enumerate().map(renew)).await;
        // Only now, or the break could lie between this and the new connections.
        let is_unbroken = standing.into_inner() == renewed.len() || old.is_unbroken().await;
        if !is_unbroken && renewed.iter().all(Option::is_none) {
            // The group may only be paused or cut off, and then the old connections will answer again.
            return Err(StoreError::Unreached("no member of etcd answers and has a leader".into()));
        }
        let mut watch = self.watch.lock();
        if watch.breaks == old.breaks && is_unbroken {
            for (kept, new) in watch.connections.iter_mut().zip(renewed) {
                *kept = new.or(kept.take());
            }
        } else if watch.breaks == old.breaks {
            *watch = Watch { breaks: old.breaks + 1, connections: renewed };
        }
        Ok(watch.breaks)
    }
}
