//! Acting on what one relay sends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use pagefold_format::DatabaseId;
use pagefold_history::Commit;
use pagefold_protocol::frame::{self, Frame};
use pagefold_protocol::trunk::{Ask, Attachment, ClientNo, Down, Precheck, Up, Vouch};
use pagefold_protocol::{ProtocolVersion, Refusal, Request};

use super::gap::gap;
use super::{RelayedClient, Trunk};
use crate::access::authorization::Security;
use crate::access::caller::Caller;
use crate::access::overload::AdmissionQueue;
use crate::node::{ClientSession, Node};
use crate::ownership::owner_table::OwnerEntry;
use crate::reader::snapshot_of;
use crate::request::expiry;
use crate::request::reply::{Peer, Reply};
use crate::served::Decider;

/// One relay, as its owner knows it. Dropping it ends the trunk, and tells the owner that the relay's clients have gone.
pub struct OwnerEnd {
    node: Arc<Node>,
    admission_queue: Arc<AdmissionQueue>,
    security: Security,
    entry: Arc<OwnerEntry>,
    trunk: Arc<Trunk>,
    clients: BTreeMap<ClientNo, Client>,
    /// The sequence number of the last manifest that it was sent.
    manifest: Option<u64>,
    /// How many this server has. It is one in a simulation, which must replay anywhere.
    pub cores: usize,
}

struct Client {
    session: ClientSession,
    peer: Arc<RelayedClient>,
    version: ProtocolVersion,
}

impl OwnerEnd {
    /// Answers [`Up::Attach`], from a relay that has proved to be a server of this database's cluster.
    pub fn attach(
        node: &Arc<Node>,
        admission_queue: Arc<AdmissionQueue>,
        security: Security,
        (database, relay): (DatabaseId, String),
        wire: Arc<dyn Peer>,
    ) -> Option<Self> {
        let add = |entry: Arc<OwnerEntry>| {
            let owner = &entry.owner;
            if owner.region.is_read_only() {
                return Err(Refusal::ReadOnly);
            }
            let origins = owner.served.origins.iter().map(|it| (it.name.clone(), it.last, it.time)).collect();
            let attached = |head: &Commit| {
                Down::Attached(Box::new(Attachment {
                    listing: owner.served.listing.clone(),
                    origins,
                    owner: node.run.id(),
                    epoch: owner.history().epoch(),
                    head: snapshot_of(head),
                    stopwatch: expiry::reading(),
                }))
            };
            Ok((owner.trunks.add(relay, wire.clone(), attached)?, entry))
        };
        match node.owners.entry(database).ok_or(Refusal::NotOwner).and_then(add) {
            Ok((trunk, entry)) => {
                trunk.is_current.store(node.upgrade.is_complete(ProtocolVersion::V8), Relaxed);
                trunk.flush();
                entry.owner.trunks.warmth.preload(entry.owner.history().versions());
                let (node, clients) = (node.clone(), BTreeMap::new());
                Some(Self {
                    node,
                    admission_queue,
                    security,
                    entry,
                    trunk,
                    clients,
                    manifest: None,
                    cores: 1,
                })
            }
            Err(why) => {
                wire.send(&frame::encode(frame::ONE_WAY, &Down::Detached(why)).expect("it fits in a frame"));
                None
            }
        }
    }

    /// Whoever calls [`Self::handle`] also runs its [`Trunk::keep_flushing`].
    pub fn trunk(&self) -> &Arc<Trunk> {
        &self.trunk
    }

    /// Acts on messages that have come together, and sends what they bring about in one write. It does not wait.
    pub fn handle(&mut self, messages: impl IntoIterator<Item = Frame<Up>>) {
        self.trunk.cork();
        for Frame { length, message, .. } in messages {
            // A later owner on this server must get no request whose answer is lost for certain.
            if self.entry.owner.is_stopped() {
                return self.trunk.end(Refusal::NotOwner);
            }
            self.handle_one(message, length);
        }
        self.trunk.flush();
    }

    fn handle_one(&mut self, message: Up, length: usize) {
        match message {
            Up::Attach { .. } => self.trunk.end(Refusal::Invalid("the relay is attached already".into())),
            Up::Serving => self.trunk.is_serving.store(true, SeqCst),
            Up::Open { client, version, process, token } => {
                let peer = RelayedClient::new(self.trunk.clone(), client);
                let queue = self.admission_queue.clone();
                let mut session = ClientSession::new(self.node.clone(), peer.clone(), queue, &self.security);
                (session.process, session.sole_owner) = (process, Some(self.entry.clone()));
                token.into_iter().for_each(|token| session.authorization.show(token, &self.node.tenants));
                self.clients.insert(client, Client { session, peer, version });
            }
            Up::Close(client) => drop(self.clients.remove(&client)),
            Up::Request { client, id, request, precheck } => {
                self.pass(client, Frame { id, length, message: request }, precheck)
            }
            Up::Lose(client, handle, reason) => {
                if let Some(Client { session, .. }) = self.clients.get(&client) {
                    self.entry.owner.lose(Caller { peer: session.peer_id(), handle }, reason);
                }
            }
            Up::Passage(client, handle, passage) => {
                if let Some(Client { session, .. }) = self.clients.get(&client) {
                    self.entry.owner.note_passage(Caller { peer: session.peer_id(), handle }, passage);
                }
            }
            Up::Warm(pages) => {
                self.entry.owner.trunks.warmth.read(self.entry.owner.history().versions(), pages)
            }
            Up::Progress(client) => {
                self.clients.get_mut(&client).into_iter().for_each(|it| it.session.note_progress())
            }
            Up::Ask(ask) => {
                self.send_manifest();
                self.trunk.put(&Down::Vouch(self.vouch(ask)));
            }
            Up::Done(job, outcome) => self.trunk.jobs.finish(job, outcome),
            Up::Echo => self.trunk.echoes.lock().hear(tokio::time::Instant::now()),
        }
    }

    fn pass(&mut self, client: ClientNo, frame: Frame<Request>, precheck: Option<Precheck>) {
        let Some(Client { session, peer, version }) = self.clients.get_mut(&client) else {
            // It has been expelled. Dropping the reply says that the request was abandoned.
            let peer = RelayedClient::new(self.trunk.clone(), client);
            return drop(Reply::new(peer, frame.id, ProtocolVersion::CURRENT));
        };
        if database_of(&frame.message) != Some(self.entry.id()) {
            return Reply::new(peer.clone(), frame.id, *version).refuse(Refusal::NotOwner);
        }
        *peer.precheck.lock() = precheck.map(Box::new);
        session.handle(frame, *version);
    }

    fn vouch(&self, Ask { readers, unsettled }: Ask) -> Result<Vouch, Refusal> {
        let (owner, reader) = (&self.entry.owner, self.entry.owner.reader());
        (0..readers).for_each(|_| self.entry.count_request());
        owner.served.traffic.reads.fetch_add(readers.into(), Relaxed);
        for client in unsettled.iter().filter_map(|client| self.clients.get(client)) {
            reader.unsettle(client.session.peer_id());
        }
        self.node.region.unless_outdated(owner)?;
        reader.authority().check_present()?;
        reader.authority().check_settled()?;
        // Pins for nobody would keep an idle database's past from being collected.
        let head = match readers {
            0 => owner.lease().check_idly().map(|()| owner.history().head().version),
            _ => owner.vouch(),
        };
        let head = head.inspect_err(|refusal| owner.heed(refusal))?;
        Ok(Vouch {
            head,
            gap: gap(owner.trunks.count(), self.cores),
            stopwatch: expiry::reading(),
            entry: owner.open_entry(),
            wants_pages: owner.trunks.warmth.wants_pages(),
            roster: self.node.rosters.get(self.entry.id()).map_or(0, |it| it.edition),
        })
    }

    fn send_manifest(&mut self) {
        if let Some((sequence, stored)) = self.entry.owner.history().versions().manifest_after(self.manifest)
        {
            self.manifest = Some(sequence);
            self.trunk.put(&Down::Manifest(stored));
        }
    }

    /// Ends the sessions whose grants have ended, though their relay has not seen that. Call it every second.
    pub fn tick(&mut self) {
        if self.entry.owner.is_stopped() {
            return self.trunk.end(Refusal::NotOwner);
        }
        self.trunk.is_current.store(self.node.upgrade.is_complete(ProtocolVersion::V8), Relaxed);
        self.entry.owner.trunks.warmth.preload(self.entry.owner.history().versions());
        let has_ended = |_: &ClientNo, Client { session, .. }: &mut Client| {
            session.authorization.grant(&self.node.tenants).is_err()
                && !(session.authorization.grant_in_overtime().is_some() && session.has_reservation())
        };
        for (number, client) in self.clients.extract_if(.., has_ended) {
            drop(client);
            self.trunk.put(&Down::Expelled(number));
        }
    }
}

impl Drop for OwnerEnd {
    fn drop(&mut self) {
        self.trunk.end(Refusal::Abandoned);
        self.entry.owner.trunks.remove(&self.trunk);
    }
}

/// The database that a request is for, if it is of a kind that a relay passes on.
fn database_of(request: &Request) -> Option<DatabaseId> {
    match request {
        Request::Transaction(database, ..)
        | Request::Noted(database, ..)
        | Request::Named(database, ..)
        | Request::Pin(database, ..)
        | Request::Compare(database, _)
        | Request::CompareVia(database, _) => Some(*database),
        Request::Probe(database) => *database,
        Request::Manage(..) | Request::Cluster(_) | Request::Authenticate(_) | Request::Counted(..) => None,
    }
}
