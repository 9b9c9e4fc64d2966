//! Telling that a group has run without a break, and so can't have been put back from a copy.
//!
//! Nothing that etcd stores can show that, since a copy has the same. A connection that still answers does. One to a proxy
//! may outlast the members, so there the group must have had no election either.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::channel::Channel;
use super::tls::Credentials;
use super::wire::{MemberListRequest, StatusRequest};
use crate::StoreError;

const TO_CONNECT: Duration = Duration::from_millis(1500);
const TO_ANSWER: Duration = Duration::from_secs(5);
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
    /// The term in which it was made, unless its address is a member's own.
    term: Option<u64>,
}

impl Connection {
    async fn make(channel: Arc<Channel>) -> Option<Self> {
        let term = leaders_term(&channel, TO_CONNECT).await?;
        let members = timeout(TO_CONNECT, channel.call(&MemberListRequest {})).await.ok()?.ok()?.members;
        // etcd's own proxy lists itself as a member, with no id.
        let mut urls = members.iter().filter(|it| it.id != 0).flat_map(|it| &it.client_urls);
        let is_direct = urls.any(|url| url.split_once("://").is_some_and(|(_, it)| it == channel.address));
        Some(Self { channel, term: (!is_direct).then_some(term) })
    }

    async fn stands(&self, limit: Duration) -> bool {
        leaders_term(&self.channel, limit).await.is_some_and(|now| self.term.is_none_or(|term| term == now))
    }
}

/// The term, if a member names a leader over the first connection that was made to it. One that has none may have been left
/// behind when the others were put back.
async fn leaders_term(channel: &Channel, limit: Duration) -> Option<u64> {
    let term = async {
        while let Ok(status) = channel.call(&StatusRequest {}).await
            && channel.connections_made() == 1
        {
            if status.leader != 0 {
                return Some(status.raft_term);
            }
            sleep(ASK_EVERY).await;
        }
        None
    };
    timeout(limit, term).await.ok()?
}

impl Watch {
    async fn is_unbroken(&self) -> bool {
        let calls = self.connections.iter().flatten().map(|it| it.stands(TO_ANSWER));
        FuturesUnordered::from_iter(calls).any(ready).await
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
        let renew = async |(place, new): (usize, Arc<Channel>)| {
            if let Some(Some(kept)) = old.connections.get(place)
                && kept.stands(TO_CONNECT).await
            {
                return None;
            }
            Connection::make(new).await
        };
        let members = Channel::for_group(&self.urls, &Credentials::from_env())?;
        let renewed = join_all(members.into_iter().enumerate().map(renew)).await;
        // Only now, or the break could lie between this and the new connections.
        let is_unbroken = old.is_unbroken().await;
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
