//! One client process's requests, each passed to whoever carries it out.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use pagefold_format::DatabaseId;
use pagefold_protocol::{Answer, Refusal, Request};

use super::{Node, Seat};
use crate::reply::{Caller, Peer, PeerId, Reply};

/// The most requests that one process may have waiting.
const MAX_UNANSWERED: usize = 4096;

/// A connected client. Dropping it tells the owners that it has gone.
pub struct Visitor {
    node: Arc<Node>,
    id: PeerId,
    peer: Arc<dyn Peer>,
    /// The owners that it has used. Looking here first keeps the node's table off a transaction's path.
    seats: BTreeMap<DatabaseId, Weak<Seat>>,
}

impl Visitor {
    pub fn new(node: Arc<Node>, peer: Arc<dyn Peer>) -> Self {
        Self { id: PeerId(node.visitors.fetch_add(1, Relaxed)), node, peer, seats: BTreeMap::new() }
    }

    /// Carries out a request, or starts to. It does not wait.
    pub fn handle(&mut self, id: u32, request: Request) {
        let (reply, peer) = (Reply::new(self.peer.clone(), id), self.id);
        // Every unanswered request holds a reference to the peer.
        if Arc::strong_count(&self.peer) > MAX_UNANSWERED && !matches!(request, Request::Probe(_)) {
            return reply.refuse(Refusal::Later("this process has too many requests under way".into()));
        }
        match request {
            Request::Transaction(database, handle, request) => {
                let Some(seat) = self.seat(database) else { return reply.refuse(Refusal::NotOwner) };
                seat.requests.fetch_add(1, Relaxed);
                seat.owner.handle(Caller { peer, handle }, request, reply);
            }
            Request::Hold(database, handle, snapshot) => {
                let Some(seat) = self.seat(database) else { return reply.refuse(Refusal::NotOwner) };
                // An owner whose clients only read old snapshots must still find out if it is deposed.
                let held = seat.owner.hold(Caller { peer, handle }, snapshot);
                reply.send(held.and(seat.owner.lease().check()).map(|()| Answer::Done));
            }
            Request::Probe(database) => {
                let seat = database.and_then(|database| self.seat(database));
                let lease = seat.as_ref().map(|seat| seat.owner.lease()).inspect(|lease| lease.note_use());
                reply.send(lease.map_or(Ok(()), |lease| lease.health()).map(|()| Answer::Done));
            }
            Request::Manage(database, request) => {
                let Some(seat) = self.seat(database) else { return reply.refuse(Refusal::NotOwner) };
                let (node, owner) = (self.node.clone(), seat.owner.clone());
                tokio::spawn(async move { reply.send(node.manage(&owner, request).await) });
            }
            Request::Cluster(request) => {
                let node = self.node.clone();
                tokio::spawn(async move { reply.send(node.answer(request).await) });
            }
        }
    }

    fn seat(&mut self, database: DatabaseId) -> Option<Arc<Seat>> {
        let known = self.seats.get(&database).and_then(Weak::upgrade).filter(|seat| seat.is_serving());
        known.or_else(|| {
            self.seats.remove(&database);
            self.node.seat(database).inspect(|seat| drop(self.seats.insert(database, Arc::downgrade(seat))))
        })
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        self.seats.values().filter_map(Weak::upgrade).for_each(|seat| seat.owner.disconnected(self.id));
    }
}
