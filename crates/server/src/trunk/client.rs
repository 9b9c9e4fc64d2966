//! A relay's client, as the owner answers it.

use std::sync::Arc;

use bytes::Bytes;
use pagefold_protocol::trunk::{ClientNo, Decision, Down, Precheck};
use parking_lot::Mutex;

use super::Trunk;
use crate::request::reply::Peer;

pub struct RelayedClient {
    trunk: Arc<Trunk>,
    number: ClientNo,
    /// What came with the request in hand, until that has its [`Reply`](crate::request::reply::Reply).
    pub precheck: Mutex<Option<Box<Precheck>>>,
}

impl RelayedClient {
    pub(super) fn new(trunk: Arc<Trunk>, number: ClientNo) -> Arc<Self> {
        Arc::new(Self { trunk, number, precheck: Mutex::default() })
    }

    pub fn decide(&self, id: u32, decision: Decision) {
        self.trunk.put(&Down::Decided(self.number, id, decision));
    }
}

impl Peer for RelayedClient {
    fn send(&self, frames: &[u8]) {
        self.trunk.put(&Down::Answers(self.number, Bytes::copy_from_slice(frames)));
    }

    fn as_relayed(&self) -> Option<&RelayedClient> {
        Some(self)
    }
}
