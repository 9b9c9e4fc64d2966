//! The connections that have yet to show a good token.
//!
//! Every client starts as one, so a new connection is never turned away. When there are too many, the oldest from the
//! address that has the most is closed. A client shows its token within a few round trips, and so is never old.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::oneshot;

const MOST_UNAUTHENTICATED: u64 = 2048;
/// They may have no more than one in this many of the server's file descriptors.
const SHARE_OF_FILES: u64 = 4;

/// A server's unauthenticated connections.
pub struct UnauthenticatedPeers {
    most: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By their numbers, which rise. Dropping a sender evicts its connection.
    by_source: HashMap<IpAddr, BTreeMap<u64, oneshot::Sender<()>>>,
    count: usize,
    next_number: u64,
}

/// One connection's place among them, until it is dropped.
pub struct UnauthenticatedPeer {
    all: Arc<UnauthenticatedPeers>,
    source: IpAddr,
    number: u64,
    eviction: oneshot::Receiver<()>,
}

impl UnauthenticatedPeers {
    pub fn new() -> Arc<Self> {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Arc::new(Self {
            most: MOST_UNAUTHENTICATED.min(files / SHARE_OF_FILES) as usize,
            state: Mutex::default(),
        })
    }

    pub fn admit(self: &Arc<Self>, address: IpAddr) -> UnauthenticatedPeer {
        let (mut state, source) = (self.state.lock(), source_of(address));
        if state.count >= self.most {
            state.evict();
        }
        let (number, (sender, eviction)) = (state.next_number, oneshot::channel());
        state.by_source.entry(source).or_default().insert(number, sender);
        (state.next_number, state.count) = (number + 1, state.count + 1);
        UnauthenticatedPeer { all: self.clone(), source, number, eviction }
    }
}

impl State {
    fn evict(&mut self) {
        let oldest = self.by_source.iter().filter_map(|(source, all)| {
            all.keys().next().map(|number| (all.len(), Reverse(*number), *source))
        });
        if let Some((_, Reverse(number), source)) = oldest.max() {
            self.remove(source, number);
        }
    }

    fn remove(&mut self, source: IpAddr, number: u64) {
        let Some(all) = self.by_source.get_mut(&source) else { return };
        self.count -= usize::from(all.remove(&number).is_some());
        if all.is_empty() {
            self.by_source.remove(&source);
        }
    }
}

impl UnauthenticatedPeer {
    /// Returns once the connection must make room for a newer one.
    pub async fn evicted(&mut self) {
        _ = (&mut self.eviction).await;
    }
}

impl Drop for UnauthenticatedPeer {
    fn drop(&mut self) {
        self.all.state.lock().remove(self.source, self.number);
    }
}

/// One machine can have a whole IPv6 network of 64 bits.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_flood_from_one_network_evicts_only_its_own_oldest() {
        let unauthenticated_peers = UnauthenticatedPeers::new();
        let mut slow_client = unauthenticated_peers.admit([10, 0, 0, 1].into());
        let mut flood: Vec<_> = (0..3 * MOST_UNAUTHENTICATED)
            .map(|host| unauthenticated_peers.admit(Ipv6Addr::from_bits(1 << 100 | u128::from(host)).into()))
            .collect();
        let is_evicted = |unauthenticated_peer: &mut UnauthenticatedPeer| {
            unauthenticated_peer.evicted().now_or_never().is_some()
        };
        assert!(!is_evicted(&mut slow_client));
        assert_eq!(
            flood.iter_mut().map(is_evicted).position(|is| !is),
            Some(flood.len() + 1 - unauthenticated_peers.most)
        );
    }
}
