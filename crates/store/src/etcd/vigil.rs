//! Telling that a group has run without a break, and so can't have been put back from a copy.
//!
//! Nothing that etcd stores can show that, since a copy has the same. A connection must still answer. That may end at a proxy
//! which outlasts the members, whatever its address. So the group must have had no election either, or the member's metrics must
//! show that it is still the same process.
//!
//! A member's funnel is such a proxy, and is asked in its place. It must always name the same process, since a copy can come to
//! the same term. One that is only slow is not dialled again for a while, and is then passed over.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::channel::Channel;
use super::funnel::{FUNNELS, Look, View};
use super::member::Metrics;
use super::tls::Credentials;
use super::wire::{StatusRequest, StatusResponse};
use crate::StoreError;

const TO_CONNECT: Duration = Duration::from_millis(1500);
const TO_ANSWER: Duration = Duration::from_secs(5);
const HEAD_START: Duration = Duration::from_millis(20);
const ASK_EVERY: Duration = Duration::from_millis(100);
/// A connection that has been silent for this long may be dead.
const REDIAL_AFTER: Duration = Duration::from_secs(10);

/// Keeps a connection to each member of a group.
pub struct Vigil {
    urls: String,
    funnels: String,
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
    informant: Informant,
    /// The last answer that is known to have come with no break before it.
    last: Arc<Mutex<Progress>>,
    /// When that was, or when another connection was last tried.
    renewed: Arc<Mutex<Instant>>,
}

/// A member, or its funnel.
#[derive(Clone)]
struct Informant {
    channel: Arc<Channel>,
    is_funnel: bool,
}

/// Why an informant tells nothing.
#[derive(PartialEq)]
enum Silence {
    /// Its first connection has ended, or it declines.
    ForGood,
    ForNow,
}

/// How far one member has come.
#[derive(Clone, Copy)]
struct Progress {
    member: u64,
    term: u64,
    index: u64,
    /// The process that answered, if it has told its start.
    process: Option<Process>,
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
    fn of(member: u64, metrics: String) -> Option<Self> {
        Some(Self { member, started: Metrics(metrics).start_of(member)? })
    }
}

impl Connection {
    async fn make(channel: Arc<Channel>) -> Option<Self> {
        let mut informant = Informant { is_funnel: channel.entrance.is_some(), channel };
        let mut first = informant.progress(TO_CONNECT, false).await;
        if informant.is_funnel && !first.as_ref().is_ok_and(|it| it.process.is_some()) {
            informant.is_funnel = false;
            first = informant.progress(TO_CONNECT, false).await;
        }
        let first = first.ok()?;
        let first = Progress { process: informant.process(first, TO_CONNECT).await.unwrap_or(None), ..first };
        Some(Self { informant, last: Arc::new(first.into()), renewed: Arc::new(Instant::now().into()) })
    }

    async fn stands(&self, limit: Duration, is_unhurried: bool) -> Result<(), Silence> {
        let last = *self.last.lock();
        let now = self.informant.progress(limit, is_unhurried).await?;
        let is_same_process =
            async || Ok(last.process.is_some() && self.informant.process(now, limit).await? == last.process);
        let needs_same_process = self.informant.is_funnel || !now.goes_on_from(last);
        if needs_same_process && !is_same_process().await? {
            return Err(Silence::ForGood);
        }
        *self.last.lock() = Progress { process: last.process, ..now };
        *self.renewed.lock() = Instant::now();
        Ok(())
    }

    fn is_due_for_redial(&self) -> bool {
        let mut renewed = self.renewed.lock();
        let is_due = renewed.elapsed() > REDIAL_AFTER;
        *renewed = if is_due { Instant::now() } else { *renewed };
        is_due
    }
}

impl Informant {
    /// Fails unless the member names a leader over the first connection that was made. One that has none may have been left
    /// behind when the others were put back.
    async fn progress(&self, limit: Duration, is_unhurried: bool) -> Result<Progress, Silence> {
        let progress = async {
            let mut look = Look { known: None, wants_facts: true, is_unhurried };
            loop {
                let (status, facts) = self.status(look).await?;
                if status.leader != 0 {
                    let member = status.header.ok_or(Silence::ForGood)?.member_id;
                    let process = facts.and_then(|it| Process::of(member, it));
                    return Ok(Progress {
                        member,
                        term: status.raft_term,
                        index: status.raft_index,
                        process,
                    });
                }
                look = Look { known: Some(View::from(&status)), is_unhurried: false, ..look };
                sleep(ASK_EVERY).await;
            }
        };
        timeout(limit, progress).await.unwrap_or(Err(Silence::ForNow))
    }

    async fn status(&self, look: Look) -> Result<(StatusResponse, Option<String>), Silence> {
        match self.channel.entrance.as_ref().filter(|_| self.is_funnel) {
            Some(funnel) => {
                let sighting = funnel.look(look).await.ok().filter(|_| funnel.connections_made() == 1);
                let sighting = sighting.ok_or(Silence::ForGood)?;
                Ok((sighting.status.ok_or(Silence::ForNow)?, sighting.facts))
            }
            None => {
                let status = self.channel.call(&StatusRequest {}).await.ok();
                Ok((status.filter(|_| self.channel.connections_made() == 1).ok_or(Silence::ForGood)?, None))
            }
        }
    }

    /// The one that has just given this answer.
    async fn process(&self, answer: Progress, limit: Duration) -> Result<Option<Process>, Silence> {
        if self.is_funnel {
            return Ok(answer.process);
        }
        let metrics = timeout(limit, self.channel.metrics()).await.map_err(|_| Silence::ForNow)?;
        Ok(metrics.ok().and_then(|it| Process::of(answer.member, it)))
    }
}

impl Watch {
    /// One member's word will do. The others are asked only if that is late, or no good.
    async fn is_unbroken(&self) -> bool {
        let mut connections = Vec::from_iter(self.connections.iter().flatten());
        fastrand::shuffle(&mut connections);
        let Some(first) = connections.pop() else { return false };
        let mut calls = FuturesUnordered::from_iter([first.stands(TO_ANSWER, false)]);
        if timeout(HEAD_START, calls.next()).await == Ok(Some(Ok(()))) {
            return true;
        }
        calls.extend(connections.into_iter().map(|it| it.stands(TO_ANSWER, false)));
        calls.any(|it| ready(it.is_ok())).await
    }
}

impl Vigil {
    /// Takes the same URLs as [`Etcd::new`](super::Etcd::new).
    pub fn new(urls: String) -> Self {
        Self::with_funnels(urls, std::env::var(FUNNELS).unwrap_or_default())
    }

    /// The same, with a list such as [`FUNNELS`] has.
    pub fn with_funnels(urls: String, funnels: String) -> Self {
        Self { urls, funnels, watch: Mutex::default() }
    }

    /// A number that is the same as at an earlier call only if some member has been running at every moment between.
    pub async fn breaks(&self) -> Result<u64, StoreError> {
        let watch = self.watch.lock().clone();
        if watch.is_unbroken().await { Ok(watch.breaks) } else { self.renew(true).await }
    }

    /// The same, and connects to the members that have restarted. Called often, this makes a rolling restart no break.
    pub async fn reconnect(&self) -> Result<u64, StoreError> {
        self.renew(false).await
    }

    /// Only if it `is_needed` now does it give up on a silent connection at once.
    async fn renew(&self, is_needed: bool) -> Result<u64, StoreError> {
        let old = self.watch.lock().clone();
        let standing = AtomicUsize::new(0);
        let renew = async |(place, new): (usize, Arc<Channel>)| {
            if let Some(Some(kept)) = old.connections.get(place) {
                let outcome = kept.stands(TO_CONNECT, !is_needed).await;
                standing.fetch_add(outcome.is_ok().into(), Relaxed);
                if outcome.is_ok()
                    || outcome == Err(Silence::ForNow) && !is_needed && !kept.is_due_for_redial()
                {
                    return None;
                }
            }
            Connection::make(new).await
        };
        let members = Channel::for_group(&self.urls, &self.funnels, &Credentials::from_env())?;
        let renewed = join_all(members.into_iter().enumerate().map(renew)).await;
        // Only now, or the break could lie between this and the new connections.
        let has_new = renewed.iter().any(Option::is_some);
        let is_unbroken = !has_new && standing.into_inner() > 0 || old.is_unbroken().await;
        if !is_unbroken && !has_new {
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
