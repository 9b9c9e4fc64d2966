//! One client process's requests, each passed to whoever carries it out.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use pagefold_access::Access;
use pagefold_format::{DatabaseId, Version};
use pagefold_protocol::admin::{self, Cluster, Manage};
use pagefold_protocol::frame::{self, Frame};
use pagefold_protocol::identity::{Comparison, OwnerId, ProcessId};
use pagefold_protocol::{Answer, Change, Handle, ProtocolVersion, Refusal, Request, Response, transaction};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Node;
use super::continuity::Compared;
use crate::access::authorization::{Authorization, Requester, Security, allow};
use crate::access::caller::{Caller, PeerId};
use crate::access::chores::{KIND, Kind, LineId};
use crate::access::overload::{AdmissionQueue, Arrival, DatabaseQuota};
use crate::access::sight::Bound;
use crate::access::throttle::{give_way, measure};
use crate::naming::counts::Counting::{self, Given, Uncounted};
use crate::node::handler::Handler;
use crate::owner::{Owner, start_here};
use crate::ownership::owner_table::OwnerEntry;
use crate::ownership::roster::Told;
use crate::relay::{self, RelayState};
use crate::request::expiry::Expiry;
use crate::request::reply::{Peer, Reply};
use crate::request::{CommitStep, Notice, Owed, Profile, Read, Sought, Step, Turn, WAITING_BYTES, Wait};
use crate::served::Served;

/// The most requests that one process may have waiting.
const MAX_UNANSWERED: usize = 4096;
/// A request that holds less than this is not charged for, which keeps shared counters off the usual path.
const SMALL_BYTES: usize = 1024;
/// A connection's own charge covers this many small requests. Each further one is charged for a task and a page.
const FEW_UNANSWERED: usize = 16;
/// One that waits for other writers has neither, only its places in the sequencer.
const WAITER_BYTES: usize = 4 << 10;
/// Telling a connection's owners that it is alive takes each one's lock, so it is done no more often than this.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);
const LEAVING_SLICE: Duration = Duration::from_millis(1);

type OwnerEntries = BTreeMap<DatabaseId, Weak<OwnerEntry>>;
type RelayClients = BTreeMap<DatabaseId, Arc<relay::Client>>;

/// A database that this server answers for.
struct Found {
    handler: Handler,
    share: Arc<DatabaseQuota>,
    /// Where its requests are counted, if it is owned here.
    entry: Option<Arc<OwnerEntry>>,
}

/// A connected client. Dropping it tells the owners that it has gone.
pub struct ClientSession {
    node: Arc<Node>,
    id: PeerId,
    /// Known once it has introduced itself.
    pub process: Option<ProcessId>,
    /// For a relay's client, the owner that its relay is attached to. Nobody else may answer it: the relay adds its own head to
    /// an answer, and only this owner has pushed it all commits before that.
    pub sole_owner: Option<Arc<OwnerEntry>>,
    pub authorization: Authorization,
    peer: Arc<dyn Peer>,
    admission_queue: Arc<AdmissionQueue>,
    /// The owners that it has used. Looking here first keeps the node's table off a transaction's path.
    owner_entries: Arc<Mutex<OwnerEntries>>,
    /// The databases that it uses through a relay here.
    relayed: Arc<Mutex<RelayClients>>,
    compared: Arc<Compared>,
    /// What it has been told of relays.
    told: Told,
    /// Whether the request in hand has passed others that are held back.
    is_out_of_turn: bool,
    /// When the owners are next to hear that a long request is still coming.
    next_progress: Instant,
}

impl ClientSession {
    pub fn new(
        node: Arc<Node>,
        peer: Arc<dyn Peer>,
        admission_queue: Arc<AdmissionQueue>,
        security: &Security,
    ) -> Self {
        let (id, authorization) = (
            PeerId(node.client_sessions.fetch_add(1, Relaxed)),
            Authorization::new(security, &node.tenants, node.archive.clone()),
        );
        Self {
            id,
            process: None,
            sole_owner: None,
            authorization,
            node,
            peer,
            admission_queue,
            owner_entries: Arc::default(),
            relayed: Arc::default(),
            compared: Arc::default(),
            told: Told::default(),
            is_out_of_turn: false,
            next_progress: Instant::now(),
        }
    }

    pub fn peer_id(&self) -> PeerId {
        self.id
    }

    /// Carries out a request, or starts to. It does not wait. `version` is what the client understands.
    pub fn handle(
        &mut self,
        Frame { id, length, message: request }: Frame<Request>,
        version: ProtocolVersion,
    ) {
        let mut reply = Reply::new(self.peer.clone(), id, version);
        if version < ProtocolVersion::OLDEST {
            return reply.refuse(Refusal::Invalid(format!(
                "this program speaks protocol version {version}, and the server needs {} or later; \
                 upgrade libpagefold and the pagefold command on this machine to 0.2.0 or later",
                ProtocolVersion::OLDEST
            )));
        }
        match request {
            Request::Authenticate(token) => self.authorization.show(token, &self.node.tenants),
            Request::Transaction(database, handle, request) => {
                self.take_step(database, handle, request, length, reply)
            }
            Request::Noted(database, handle, note, request) => {
                reply.author.note = Some(note);
                self.take_step(database, handle, request, length, reply)
            }
            Request::Named(database, handle, hold, note, request) => {
                (reply.hold, reply.author.note) = (Some(hold), note);
                self.take_step(database, handle, request, length, reply)
            }
            Request::Pin(database, handle, snapshot) => self.pin(database, handle, snapshot, length, reply),
            Request::Probe(database) => {
                let fitness = self.probe(database, length, &mut reply);
                reply.send(fitness.map(|()| Answer::Done));
            }
            Request::Compare(database, seen) => {
                self.compare(database, seen, length, reply, |it, _| Answer::Compared(it))
            }
            Request::CompareVia(database, seen) if let Some(uplink) = self.uplink(database) => {
                self.compare_through(&uplink, seen, length, reply)
            }
            Request::CompareVia(database, seen) => {
                self.compare(database, seen, length, reply, Answer::ComparedBy)
            }
            Request::Manage(database, request) => {
                self.manage(database, request, (Uncounted, Expiry::NEVER), length, reply)
            }
            Request::Cluster(request) => self.answer(request, (Uncounted, Expiry::NEVER), length, reply),
            Request::Counted(count, Change::Manage(database, request)) => {
                self.manage(database, request, (Given(count), Expiry::NEVER), length, reply)
            }
            Request::Counted(count, Change::ManageBy(database, request, limit)) => {
                self.manage(database, request, (Given(count), Expiry::at(limit)), length, reply)
            }
            Request::Counted(count, Change::ClusterBy(request, limit)) => {
                self.answer(request, (Given(count), Expiry::at(limit)), length, reply)
            }
            Request::Counted(count, Change::Cluster(request)) => {
                self.answer(request, (Given(count), Expiry::NEVER), length, reply)
            }
        }
    }

    /// Whether a request is one of those by which a holder finds its owner and keeps its lock.
    pub fn is_claim(&mut self, request: &Request) -> bool {
        use transaction::Request::{ConfirmReservation, PredicateLock, Reclaim, ReclaimOn, Renew};
        match request {
            Request::Cluster(Cluster::Route { .. } | Cluster::RouteHolder { .. })
            | Request::Compare(..)
            | Request::CompareVia(..)
            | Request::Probe(_) => true,
            Request::Transaction(_, _, Reclaim(_) | ReclaimOn(..) | Renew | ConfirmReservation)
            | Request::Named(.., Reclaim(_) | ReclaimOn(..)) => true,
            Request::Transaction(database, handle, PredicateLock(_))
            | Request::Named(database, handle, .., PredicateLock(_)) => {
                let caller = Caller { peer: self.id, handle: *handle };
                self.find_compared(*database).is_some_and(|found| found.handler.has_invited(caller))
            }
            _ => false,
        }
    }

    /// Carries out such a request ahead of its turn.
    pub fn handle_claim(&mut self, frame: Frame<Request>, version: ProtocolVersion) {
        self.is_out_of_turn = true;
        self.handle(frame, version);
        self.is_out_of_turn = false;
    }

    fn take_step(
        &mut self,
        database: DatabaseId,
        handle: Handle,
        request: transaction::Request,
        length: usize,
        mut reply: Reply,
    ) {
        let Some(Found { handler, share, entry }) = self.find_compared(database) else {
            let refusal = self.not_owned(database, &mut reply);
            return reply.refuse(refusal);
        };
        let (served, owner) = (handler.served(), handler.owner());
        let forwarded = handler.relay().and_then(|client| Some((client, relay::for_owner(&request)?)));
        let (caller, (mut step, profile)) = (Caller { peer: self.id, handle }, Step::of(request, served));
        if let Err(refusal) = self.admit(Some(served), Some((&handler, caller)), profile, length, &mut reply)
        {
            if refusal == Refusal::NoRoom && matches!(step, Step::Commit(CommitStep::Stage { .. })) {
                // Or uploads that are each half done could hold all of the room, and wait for each other.
                owner.inspect(|owner| owner.abandon_upload(caller));
            }
            return reply.refuse(refusal);
        }
        entry.inspect(|entry| entry.count_request());
        self.tell_of_relays(database);
        reply.traffic.insert(served.traffic.clone()).request_bytes.fetch_add(length as u64, Relaxed);
        if let Step::Read(Read::Begin { .. }) = step {
            served.traffic.reads.fetch_add(1, Relaxed);
        }
        reply.process = self.process;
        if let Step::Commit(_) = step {
            reply.author.subject = self.authorization.subject.clone();
        }
        if let Step::Notice(Notice::GiveUp) = step {
            self.admission_queue.withdraw(|waiting| waiting == caller);
        }
        if profile.is_timed {
            // Only a lock's description can take long, and what has passed one throttle must count in the other.
            let is_described = self.is_out_of_turn && matches!(step, Step::Turn(Turn::PredicateLock(_)));
            let tenant = &self.authorization.tenant;
            reply.throttle =
                tenant.claims.as_ref().filter(|_| is_described).unwrap_or(tenant).throttle.clone();
        }
        if let Some((client, request)) = forwarded {
            // A trunk does not say what its owner understands.
            let version = match self.node.upgrade.is_complete(ProtocolVersion::CURRENT) {
                true => ProtocolVersion::CURRENT,
                false => ProtocolVersion::OLDEST,
            };
            return client.forward(caller, request, step, reply, version);
        }
        let mut limits = self.authorization.limits;
        if let Some(owner) = owner {
            let Some(screened) = self.node.region.screen(owner, step, reply) else { return };
            (step, reply) = screened;
            if profile.may_grow_file {
                limits = self.node.gaps.restrict(limits, owner, step.footprint());
            }
        }
        let arrival = Arrival { handler, share, caller, limits, step, work: profile.work, reply };
        if profile.begins { self.admission_queue.enter(arrival) } else { arrival.proceed() }
    }

    /// For a client that has been admitted to a database.
    fn tell_of_relays(&mut self, database: DatabaseId) {
        if let Some(list) = self.node.rosters.news(database, &mut self.told) {
            let news: Response = Ok(Answer::Relays(database, list));
            self.peer.send(&frame::encode(frame::ONE_WAY, &news).expect("a list fits in a frame"));
        }
    }

    fn pin(
        &mut self,
        database: DatabaseId,
        handle: Handle,
        snapshot: Version,
        length: usize,
        mut reply: Reply,
    ) {
        let Some(Found { handler, .. }) = self.find_compared(database) else {
            let refusal = self.not_owned(database, &mut reply);
            return reply.refuse(refusal);
        };
        let (served, wait) =
            (handler.served(), if handler.relay().is_some() { Wait::ForData } else { Wait::Never });
        let profile = Profile { wait, ..Profile::AT_ONCE.at(snapshot) };
        if let Err(refusal) = self.admit(Some(served), None, profile, length, &mut reply) {
            return reply.refuse(refusal);
        }
        if let Some(client) = handler.relay() {
            return client.pin(handle, snapshot, reply);
        }
        let pinned = served
            .reader
            .pin_snapshot(Caller { peer: self.id, handle }, snapshot, &self.authorization.budget)
            // An owner whose clients only read old snapshots must still find out if it is deposed.
            .and(served.reader.authority().confirm());
        reply.send(pinned.map(|()| Answer::Done));
    }

    /// The attachment by which a database is relayed here, unless it is owned here.
    fn uplink(&mut self, database: DatabaseId) -> Option<Arc<relay::Uplink>> {
        self.node
            .relays
            .uplink(database)
            .filter(|_| self.sole_owner.is_none() && self.owner_entry(database).is_none())
    }

    /// Passes a comparison on to the owner. That is how a client starts to use a relay.
    fn compare_through(
        &mut self,
        uplink: &Arc<relay::Uplink>,
        seen: Vec<transaction::Snapshot>,
        length: usize,
        mut reply: Reply,
    ) {
        let (database, bytes) = (uplink.served.listing.id, size_of_val(&seen[..]));
        let profile = Profile { bytes, wait: Wait::ForData, may_reclaim: true, ..Profile::AT_ONCE };
        let admitted = self.admit(Some(&uplink.served), None, profile, length, &mut reply);
        if let Err(refusal) = admitted.and_then(|()| uplink.check_heard()) {
            return reply.refuse(refusal);
        }
        // Or an owner that came to this server would take it for a client that has seen nothing.
        self.compared.forget(database);
        let mut relayed = self.relayed.lock();
        relayed.retain(|_, client| client.is_open());
        let open = || uplink.open_client(self.id, reply.version, self.process, self.authorization.token());
        relayed.entry(database).or_insert_with(open).compare(seen, reply);
    }

    fn compare(
        &mut self,
        database: DatabaseId,
        seen: Vec<transaction::Snapshot>,
        length: usize,
        mut reply: Reply,
        answer: fn(Comparison, OwnerId) -> Answer,
    ) {
        let Some(entry) = self.owner_entry(database) else {
            let refusal = self.not_owned(database, &mut reply);
            return reply.refuse(refusal);
        };
        let profile =
            seen.iter().map(|it| it.version).min().map_or(Profile::AT_ONCE, |it| Profile::AT_ONCE.at(it));
        let (compared, owner) = (self.compared.clone(), entry.owner.clone());
        if let Err(refusal) = self.admit(Some(&owner.served), None, profile, length, &mut reply) {
            return reply.refuse(refusal);
        }
        let id = OwnerId { server: self.node.run.id(), epoch: owner.history().epoch() };
        // As a rule it takes no I/O, and a holder that is reclaiming its lock must not wait for room or behind chores.
        if let Some(comparison) = compared.compare(&owner, &seen).now_or_never() {
            return reply.send(comparison.map(|it| answer(it, id)));
        }
        let profile =
            Profile { bytes: WAITING_BYTES + size_of_val(&seen[..]), wait: Wait::ForData, ..profile };
        match self.admit(Some(&owner.served), None, profile, length, &mut reply) {
            Ok(()) => self.start_chore((Kind::Other, self.group_of(database)), reply, async move |_, _| {
                compared.compare(&owner, &seen).await.map(|it| answer(it, id))
            }),
            Err(refusal) => reply.refuse(refusal),
        }
    }

    fn probe(
        &mut self,
        database: Option<DatabaseId>,
        length: usize,
        reply: &mut Reply,
    ) -> Result<(), Refusal> {
        let entry = database.and_then(|database| self.owner_entry(database));
        let owner = entry.as_ref().map(|entry| &*entry.owner);
        self.admit(owner.map(|it| &*it.served), None, Profile::AT_ONCE, length, reply)?;
        if owner.is_none() {
            return database.map_or(Ok(()), |database| self.check_attached(database));
        }
        owner.map(Owner::lease).inspect(|lease| lease.note_use()).map_or(Ok(()), |lease| lease.fitness())
    }

    fn manage(
        &mut self,
        database: DatabaseId,
        request: Manage,
        (counting, expiry): (Counting, Expiry),
        length: usize,
        mut reply: Reply,
    ) {
        let (owner, mut profile) =
            (self.owner_entry(database).map(|entry| entry.owner.clone()), Profile::of_chore(&request));
        if owner.is_none() {
            profile.bytes = WAITING_BYTES;
        }
        if let Err(refusal) =
            self.admit(owner.as_ref().map(|it| &*it.served), None, profile, length, &mut reply)
        {
            return reply.refuse(refusal);
        }
        // Looking at a database's load must not add to it.
        reply.traffic =
            owner.as_ref().filter(|_| matches!(request, Manage::Feed(_))).map(|it| it.served.traffic.clone());
        let line = (Kind::Other, self.group_of(database));
        match owner {
            Some(owner) => self.start_chore(line, reply, async move |node, requester| {
                let requester = Requester { counting, expiry, ..requester };
                let work = node.manage(&requester, &owner, request);
                requester.tenant.on_one_thread(work).await.inspect_err(|refusal| owner.heed(refusal))
            }),
            None => self.start_chore(line, reply, async move |node, requester| {
                node.manage_unopened(&Requester { counting, expiry, ..requester }, database, &request).await
            }),
        }
    }

    fn answer(
        &mut self,
        request: Cluster,
        (counting, expiry): (Counting, Expiry),
        length: usize,
        mut reply: Reply,
    ) {
        if let Cluster::Region(request) = &request
            && let Some(answer) = self.node.region.take_farewell(request, self.node.run.number())
        {
            return reply.answer(admin::Answer::Region(answer));
        }
        let (profile, sought) = Profile::of_cluster(&request);
        if let Err(refusal) = self.admit(None, None, profile, length, &mut reply) {
            return reply.refuse(refusal);
        }
        if let Cluster::Region(request) = &request
            && let Ok(Requester { grant, .. }) = self.authorization.requester()
            && grant.databases.is_everything()
            && grant.access == Access::Admin
            && let Some(answer) = self.node.region.take_sign(request, self.id, self.node.run.number())
        {
            return reply.answer(admin::Answer::Region(answer));
        }
        let line = match sought {
            Some(Sought::Name(name)) => (Kind::Finding, Some(self.node.likely_group(name))),
            Some(Sought::Id(database)) => (Kind::Finding, self.group_of(database)),
            Some(Sought::Held(database)) => (Kind::FindingForHolder, self.group_of(database)),
            Some(Sought::News) => (Kind::Watching, None),
            None => (Kind::Other, None),
        };
        self.start_chore(line, reply, async move |node, requester| {
            node.answer(&Requester { counting, expiry, ..requester }, request).await.map(Answer::from)
        });
    }

    /// The refusal for a request that only the owner of a database can answer, when that is not here.
    fn not_owned(&mut self, database: DatabaseId, reply: &mut Reply) -> Refusal {
        let requester =
            self.admit(None, None, Profile::AT_ONCE, 0, reply).and_then(|()| self.authorization.requester());
        match requester.and_then(|it| self.check_attached(database).map(|()| it)) {
            Ok(requester) => self.node.quarantine.refusal(&requester.grant, database),
            Err(refusal) => refusal,
        }
    }

    /// Fails if a database is relayed here, and its owner is not heard.
    fn check_attached(&self, database: DatabaseId) -> Result<(), Refusal> {
        match self.node.relays.state(database) {
            Some(RelayState::Detached) if self.node.owner(database).is_none() => Err(Refusal::Detached),
            _ => Ok(()),
        }
    }

    /// Notes that part of a request has come. On a slow link that can go on for long, with the probes and the renewals
    /// behind it.
    pub fn note_progress(&mut self) {
        if Instant::now() < self.next_progress {
            return;
        }
        self.next_progress = Instant::now() + PROGRESS_INTERVAL;
        self.relayed.lock().values().for_each(|client| client.note_progress());
        self.owner_entries
            .lock()
            .values()
            .filter_map(Weak::upgrade)
            .for_each(|owner_entry| owner_entry.owner.note_progress(self.id));
    }

    /// Whether any of the process's writers has a reservation here.
    pub fn has_reservation(&self) -> bool {
        has_holder_on(&self.owner_entries, &self.relayed, self.id)
    }

    /// See [`Authorization::end_of_grant`].
    pub fn end_of_grant(&self) -> impl Future<Output = ()> + use<> {
        let (owner_entries, relayed, peer) = (self.owner_entries.clone(), self.relayed.clone(), self.id);
        self.authorization.end_of_grant(move || has_holder_on(&owner_entries, &relayed, peer))
    }

    /// Refuses a request that there was no memory to read.
    pub fn refuse_unread(&self, id: u32, version: ProtocolVersion) {
        Reply::new(self.peer.clone(), id, version)
            .refuse(self.authorization.denial().unwrap_or(Refusal::NoRoom));
    }

    /// Ends all that the client has under way, since its grant has ended. It has a moment to reclaim its locks with a new one.
    pub fn expel(&mut self) {
        self.leave_owners();
        self.authorization.leave_tenant(&self.node.tenants);
    }

    /// Tells the owners that it has gone. A client can have thousands of writers with each, so what takes more than a
    /// moment is left to a task, in its tenant's time.
    fn leave_owners(&mut self) {
        self.admission_queue.withdraw(|caller| caller.peer == self.id);
        std::mem::take(&mut *self.relayed.lock()).values().for_each(|client| client.close());
        let (peer, throttle, began) = (self.id, self.authorization.tenant.throttle.clone(), Instant::now());
        let mut left =
            std::mem::take(&mut *self.owner_entries.lock()).into_values().filter_map(|it| it.upgrade());
        while began.elapsed() < LEAVING_SLICE {
            let Some(entry) = left.next() else { return };
            measure(throttle.as_deref(), || entry.owner.disconnected(peer));
        }
        // There is none if the server is stopping.
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        runtime.spawn(async move {
            for entry in left {
                give_way(throttle.as_deref()).await;
                measure(throttle.as_deref(), || entry.owner.disconnected(peer));
            }
        });
    }

    fn group_of(&self, database: DatabaseId) -> Option<u16> {
        self.node.groups.known(database).map(|group| group.number)
    }

    /// Answers from a task of its own, once few enough of the tenant's other such requests are under way.
    fn start_chore<F>(
        &self,
        line: LineId,
        reply: Reply,
        work: impl FnOnce(Arc<Node>, Requester) -> F + Send + 'static,
    ) where
        F: Future<Output = Result<Answer, Refusal>> + Send + 'static,
    {
        let (node, requester) = match self.authorization.requester() {
            Ok(requester) => (self.node.clone(), requester),
            Err(denial) => return reply.refuse(denial),
        };
        let chore = async move {
            let tenant = requester.tenant.clone();
            // Boxed, so that a task is small for as long as it waits.
            let work = KIND.scope(line.0, async move { Box::pin(work(node, requester)).await });
            reply.send(match tenant.chores.clone() {
                Some(chores) => chores.run(line, work).await,
                None => work.await,
            });
        };
        // Every process asks where each of its databases is, and as a rule that is remembered.
        if line.0 == Kind::Finding { start_here(chore) } else { drop(tokio::spawn(chore)) }
    }

    /// The one way to a database: it checks the token, and that there is room for the request. A `writer` may have a
    /// reservation with its owner.
    fn admit(
        &mut self,
        served: Option<&Served>,
        writer: Option<(&Handler, Caller)>,
        profile: Profile,
        length: usize,
        reply: &mut Reply,
    ) -> Result<(), Refusal> {
        let grant = match self.authorization.grant(&self.node.tenants) {
            Ok(grant) => grant,
            Err(denial) => {
                let is_owed = |(handler, caller): (&Handler, Caller)| match profile.owed {
                    Owed::Never => false,
                    Owed::ToPredicateHolder => handler.has_predicate_lock(caller),
                    Owed::ToAnyHolder => handler.has_reservation(caller),
                };
                self.authorization
                    .grant_in_overtime()
                    .filter(|_| writer.is_some_and(is_owed))
                    .ok_or(denial)?
            }
        };
        reply.is_operator = grant.databases.is_everything();
        if let Some(served) = served {
            allow(grant, &served.listing.name, profile.access)?;
            let sight = Bound::of(&served.origins, &grant.databases);
            sight.admit(profile.reads)?;
            reply.first_in_sight = sight.first();
            if profile.reserves {
                reply.grant = Some(grant.clone());
            }
            if profile.needs_the_present {
                served.reader.authority().check_present()?;
            }
        }
        self.charge(
            profile,
            length,
            || {
                writer.is_some_and(|(handler, caller)| {
                    handler.has_reservation(caller) || handler.has_invited(caller)
                })
            },
            reply,
        )
    }

    /// Finds room for a request. Those who wait for a reservation's holder must never leave it without.
    fn charge(
        &self,
        profile: Profile,
        length: usize,
        is_holder: impl Fn() -> bool,
        reply: &mut Reply,
    ) -> Result<(), Refusal> {
        // Every unanswered request holds a reference to the peer.
        let unanswered = if profile.wait == Wait::Never { 0 } else { Arc::strong_count(&self.peer) };
        if unanswered > MAX_UNANSWERED && !is_holder() {
            return Err(Refusal::Later("this process has too many requests under way".into()));
        }
        let besides = if profile.wait == Wait::ForWriters {
            reply.answer_bytes = profile.answer_bytes;
            WAITER_BYTES
        } else {
            profile.answer_bytes + if unanswered > FEW_UNANSWERED { WAITING_BYTES } else { 0 }
        };
        let (bytes, budget) = (length + besides + profile.bytes, &self.authorization.budget);
        if bytes > budget.limit {
            return Err(Refusal::Invalid("the transaction touches too many pages at once; split it".into()));
        }
        if bytes >= SMALL_BYTES {
            reply.charge =
                Some(budget.charge_for(bytes, || profile.may_reclaim || is_holder()).ok_or(Refusal::NoRoom)?);
        }
        Ok(())
    }

    /// Who carries out a database's steps here, unless the client has yet to compare what it has seen with that.
    fn find_compared(&mut self, database: DatabaseId) -> Option<Found> {
        if let Some(entry) = self.owner_entry(database) {
            let (handler, share) = (Handler::Owner(entry.owner.clone()), entry.share.clone());
            return self.compared.allows(handler.served()).then_some(Found {
                handler,
                share,
                entry: Some(entry),
            });
        }
        let client = self.relayed.lock().get(&database).filter(|client| client.is_served())?.clone();
        Some(Found { share: client.uplink.share.clone(), handler: Handler::Relay(client), entry: None })
    }

    fn owner_entry(&mut self, database: DatabaseId) -> Option<Arc<OwnerEntry>> {
        let mut owner_entries = self.owner_entries.lock();
        let known = owner_entries
            .get(&database)
            .and_then(Weak::upgrade)
            .filter(|owner_entry| owner_entry.is_serving());
        known.or_else(|| {
            owner_entries.remove(&database);
            self.node
                .owners
                .entry(database)
                .filter(|owner_entry| self.sole_owner.as_ref().is_none_or(|it| Arc::ptr_eq(it, owner_entry)))
                .inspect(|owner_entry| drop(owner_entries.insert(database, Arc::downgrade(owner_entry))))
        })
    }
}

fn has_holder_on(owner_entries: &Mutex<OwnerEntries>, relayed: &Mutex<RelayClients>, peer: PeerId) -> bool {
    relayed.lock().values().any(|client| client.has_holder())
        || owner_entries
            .lock()
            .values()
            .filter_map(Weak::upgrade)
            .any(|entry| entry.owner.status().has_holder_on(peer))
}

impl Drop for ClientSession {
    fn drop(&mut self) {
        self.leave_owners();
    }
}
