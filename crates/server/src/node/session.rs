//! One client process's requests, each passed to whoever carries it out.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagefold_access::Access;
use pagefold_format::DatabaseId;
use pagefold_protocol::admin::Cluster;
use pagefold_protocol::frame::Frame;
use pagefold_protocol::{Answer, At, ProtocolVersion, Refusal, Request};
use pagefold_protocol::{recovery, transaction};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Node;
use crate::authorization::{Authorization, Requester, Security, allow, needed_to_manage, needed_to_transact};
use crate::chores::{Kind, LineId};
use crate::overload::{AdmissionQueue, Arrival, may_wait_for_writers};
use crate::owner::Owner;
use crate::owner_table::OwnerEntry;
use crate::reply::{Caller, Peer, PeerId, Reply};
use crate::sight::Sight;
use crate::throttle::{give_way, measure};
use crate::{actions, refusal};

/// The most requests that one process may have waiting.
const MAX_UNANSWERED: usize = 4096;
/// A request that holds less than this is not charged for, which keeps shared counters off the usual path.
const SMALL_BYTES: usize = 1024;
/// A connection's own charge covers this many small requests. Each further one is charged for a task and a page.
const FEW_UNANSWERED: usize = 16;
const WAITING_BYTES: usize = 32 << 10;
/// One that waits for other writers has neither, only its places in the sequencer.
const WAITER_BYTES: usize = 4 << 10;
/// Telling a connection's owners that it is alive takes each one's lock, so it is done no more often than this.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);
const LEAVING_SLICE: Duration = Duration::from_millis(1);

type OwnerEntries = BTreeMap<DatabaseId, Weak<OwnerEntry>>;

/// A connected client. Dropping it tells the owners that it has gone.
pub struct ClientSession {
    node: Arc<Node>,
    id: PeerId,
    pub authorization: Authorization,
    peer: Arc<dyn Peer>,
    admission_queue: Arc<AdmissionQueue>,
    /// The owners that it has used. Looking here first keeps the node's table off a transaction's path.
    owner_entries: Arc<Mutex<OwnerEntries>>,
    /// Whether the client has closed the connection in good order, as its kernel does when it dies.
    pub has_closed: bool,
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
        let (id, authorization) =
            (PeerId(node.client_sessions.fetch_add(1, Relaxed)), Authorization::new(security, &node.tenants));
        Self {
            id,
            authorization,
            node,
            peer,
            admission_queue,
            owner_entries: Arc::default(),
            has_closed: false,
            next_progress: Instant::now(),
        }
    }

    /// Carries out a request, or starts to. It does not wait. `version` is what the client understands.
    pub fn handle(
        &mut self,
        Frame { id, length, message: request }: Frame<Request>,
        version: ProtocolVersion,
    ) {
        let (mut reply, peer) = (Reply::new(self.peer.clone(), id, version), self.id);
        if version < ProtocolVersion::OLDEST {
            return reply.refuse(Refusal::Invalid(format!(
                "this program speaks protocol version {version}, and the server needs {} or later; \
                 upgrade libpagefold and the pagefold command on this machine",
                ProtocolVersion::OLDEST
            )));
        }
        let request = match self.take_note(request, &mut reply) {
            Ok(request) => request,
            Err(refusal) => return reply.refuse(refusal),
        };
        let owner_entry = match self.admit(&request, length, &mut reply) {
            Ok(owner_entry) => owner_entry,
            Err(refusal) => return reply.refuse(refusal),
        };
        let line = self.line_for(&request);
        match (request, owner_entry) {
            (Request::Authenticate(token), _) => self.authorization.show(token, &self.node.tenants),
            (Request::Transaction(_, handle, request), Some(owner_entry)) => {
                owner_entry.count_request();
                if request.may_commit() {
                    reply.author.subject = self.authorization.subject.clone();
                }
                let (owner, share, caller) =
                    (owner_entry.owner.clone(), owner_entry.share.clone(), Caller { peer, handle });
                reply.throttle = self.authorization.tenant.throttle.clone();
                let limits = self.node.gaps.restrict(self.authorization.limits, &owner, &request);
                self.pass_on(Arrival { owner, share, caller, limits, request, reply });
            }
            (Request::Pin(_, handle, snapshot), Some(owner_entry)) => {
                // An owner whose clients only read old snapshots must still find out if it is deposed.
                let held = owner_entry.owner.reader().pin_snapshot(
                    Caller { peer, handle },
                    snapshot,
                    &self.authorization.budget,
                );
                reply.send(held.and(owner_entry.owner.lease().check()).map(|()| Answer::Done));
            }
            (Request::Probe(_), owner_entry) => {
                let lease = owner_entry
                    .as_ref()
                    .map(|owner_entry| owner_entry.owner.lease())
                    .inspect(|lease| lease.note_use());
                reply.send(lease.map_or(Ok(()), |lease| lease.fitness()).map(|()| Answer::Done));
            }
            (Request::Manage(_, request), Some(owner_entry)) => {
                let owner = owner_entry.owner.clone();
                self.start_chore(line, reply, async move |node, requester| {
                    let work = node.manage(&requester, &owner, request);
                    requester.tenant.on_one_thread(work).await.inspect_err(|refusal| owner.heed(refusal))
                });
            }
            (Request::Cluster(request), _) => self.start_chore(line, reply, async move |node, requester| {
                node.answer(&requester, request).await.map(Answer::from)
            }),
            (Request::Manage(database, request), None) => {
                self.start_chore(line, reply, async move |node, requester| {
                    node.manage_unopened(&requester.grant, database, &request).await
                })
            }
            (Request::Transaction(database, ..) | Request::Pin(database, ..), None) => {
                let refusal = |requester: Requester| self.node.quarantine.refusal(&requester.grant, database);
                reply.refuse(self.authorization.requester().map_or_else(|denial| denial, refusal));
            }
            (Request::Noted(..), _) => unreachable!("the note has been taken off"),
        }
    }

    /// Notes that part of a request has come. On a slow link that can go on for long, with the probes and the renewals
    /// behind it.
    pub fn note_progress(&mut self) {
        if Instant::now() < self.next_progress {
            return;
        }
        self.next_progress = Instant::now() + PROGRESS_INTERVAL;
        self.owner_entries
            .lock()
            .values()
            .filter_map(Weak::upgrade)
            .for_each(|owner_entry| owner_entry.owner.note_progress(self.id));
    }

    /// Whether any of the process's writers has a reservation here.
    pub fn has_reservation(&self) -> bool {
        has_holder_on(&self.owner_entries, self.id)
    }

    /// See [`Authorization::end_of_grant`].
    pub fn end_of_grant(&self) -> impl Future<Output = ()> + use<> {
        let (owner_entries, peer) = (self.owner_entries.clone(), self.id);
        self.authorization.end_of_grant(move || has_holder_on(&owner_entries, peer))
    }

    /// Refuses a request that there was no memory to read.
    pub fn refuse_unread(&self, id: u32, version: ProtocolVersion) {
        Reply::new(self.peer.clone(), id, version)
            .refuse(self.authorization.denial().unwrap_or(Refusal::NoRoom));
    }

    /// Ends all that the client has under way, and its locks, since its grant has ended.
    pub fn expel(&mut self) {
        self.leave_owners(true);
        self.authorization.leave_tenant(&self.node.tenants);
    }

    /// Tells the owners that it has gone. A client can have thousands of writers with each, so what takes more than a
    /// moment is left to a task, in its tenant's time.
    fn leave_owners(&mut self, has_closed: bool) {
        self.admission_queue.withdraw(|caller| caller.peer == self.id);
        let (peer, throttle, began) = (self.id, self.authorization.tenant.throttle.clone(), Instant::now());
        let mut left =
            std::mem::take(&mut *self.owner_entries.lock()).into_values().filter_map(|it| it.upgrade());
        while began.elapsed() < LEAVING_SLICE {
            let Some(entry) = left.next() else { return };
            measure(throttle.as_deref(), || entry.owner.disconnected(peer, has_closed));
        }
        // There is none if the server is stopping.
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        runtime.spawn(async move {
            for entry in left {
                give_way(throttle.as_deref()).await;
                measure(throttle.as_deref(), || entry.owner.disconnected(peer, has_closed));
            }
        });
    }

    /// Takes the note off a request and puts it on the reply, where the commit will find it.
    fn take_note(&self, request: Request, reply: &mut Reply) -> Result<Request, Refusal> {
        let Request::Noted(database, handle, note, step) = request else { return Ok(request) };
        reply.author.note = Some(note);
        Ok(Request::Transaction(database, handle, step))
    }

    /// The line in which a request waits, if it is a chore.
    fn line_for(&self, request: &Request) -> LineId {
        let group_of = |database: &DatabaseId| self.node.groups.known(*database).map(|group| group.number);
        match request {
            Request::Cluster(Cluster::Open { name, .. }) => {
                (Kind::Finding, Some(self.node.likely_group(name)))
            }
            Request::Cluster(Cluster::Route { database, .. }) => (Kind::Finding, group_of(database)),
            Request::Manage(database, _) => (Kind::Other, group_of(database)),
            _ => (Kind::Other, None),
        }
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
        tokio::spawn(async move {
            let tenant = requester.tenant.clone();
            // Boxed, so that a task is small for as long as it waits.
            let work = async move { Box::pin(work(node, requester)).await };
            reply.send(match tenant.chores.clone() {
                Some(chores) => chores.run(line, work).await,
                None => work.await,
            });
        });
    }

    fn pass_on(&self, arrival: Arrival) {
        match arrival.request {
            transaction::Request::Begin { at: At::Latest, .. }
            | transaction::Request::BeginWriting { .. }
            | transaction::Request::Lock { position: None, .. } => {
                return self.admission_queue.enter(arrival);
            }
            transaction::Request::GiveUp => self.admission_queue.withdraw(|caller| caller == arrival.caller),
            _ => {}
        }
        arrival.proceed();
    }

    /// The one way to a database's owner: it checks the token, and that there is room for the request.
    fn admit(
        &mut self,
        request: &Request,
        length: usize,
        reply: &mut Reply,
    ) -> Result<Option<Arc<OwnerEntry>>, Refusal> {
        use transaction::Request::{Lock, PredicateLock};
        let (database, needed) = match request {
            Request::Authenticate(_) => return Ok(None),
            Request::Transaction(database, _, request) | Request::Noted(database, _, _, request) => {
                (Some(*database), needed_to_transact(request))
            }
            Request::Pin(database, ..) => (Some(*database), Access::Read),
            Request::Manage(database, request) => (Some(*database), needed_to_manage(request)),
            Request::Probe(database) => (*database, Access::Read),
            Request::Cluster(_) => (None, Access::Read),
        };
        let owner_entry = database.and_then(|database| self.owner_entry(database));
        let grant = match self.authorization.grant(&self.node.tenants) {
            Ok(grant) => grant,
            Err(denial) => {
                let is_owed =
                    |_: &_| owner_entry.as_ref().is_some_and(|it| is_owed(request, &it.owner, self.id));
                self.authorization.grant_in_overtime().filter(is_owed).ok_or(denial)?
            }
        };
        reply.is_operator = grant.databases.is_everything();
        if let Some(owner_entry) = &owner_entry {
            allow(grant, &owner_entry.owner.ownership().listing.name, needed)?;
            Sight::of(owner_entry.owner.history(), &grant.databases).admit(request)?;
            if let Request::Transaction(_, _, Lock { .. } | PredicateLock(_)) = request {
                reply.grant = Some(grant.clone());
            }
            if needs_the_present(request) {
                owner_entry.owner.history().unless_superseded().map_err(refusal::of)?;
            }
        }
        self.charge(owner_entry.as_ref().map(|owner_entry| &*owner_entry.owner), request, length, reply)?;
        Ok(owner_entry)
    }

    /// Finds room for a request. Those who wait for a reservation's holder must never leave it without.
    fn charge(
        &self,
        owner: Option<&Owner>,
        request: &Request,
        length: usize,
        reply: &mut Reply,
    ) -> Result<(), Refusal> {
        let step = match (request, owner) {
            (Request::Transaction(_, handle, step), Some(owner)) => {
                Some((owner, Caller { peer: self.id, handle: *handle }, step))
            }
            _ => None,
        };
        let is_holder = || step.is_some_and(|(owner, caller, _)| owner.has_reservation(caller));
        // Every unanswered request holds a reference to the peer.
        let unanswered = if is_immediate(request) { 0 } else { Arc::strong_count(&self.peer) };
        if unanswered > MAX_UNANSWERED && !is_holder() {
            return Err(Refusal::Later("this process has too many requests under way".into()));
        }
        let answer = step.map_or(0, |(owner, _, step)| owner.cost_of_answer(step));
        let besides = if step.is_some_and(|(.., step)| may_wait_for_writers(step)) {
            reply.answer_bytes = answer;
            WAITER_BYTES
        } else {
            answer + if unanswered > FEW_UNANSWERED { WAITING_BYTES } else { 0 }
        };
        let (bytes, budget) = (length + besides + cost(owner, request), &self.authorization.budget);
        if bytes > budget.limit {
            return Err(Refusal::Invalid("the transaction touches too many pages at once; split it".into()));
        }
        if bytes < SMALL_BYTES {
            return Ok(());
        }
        reply.charge = budget.charge_for(bytes, is_holder);
        if let (None, Some((owner, caller, transaction::Request::Stage(_)))) = (&reply.charge, step) {
            // Or uploads that are each half done could hold all of the room, and wait for each other.
            owner.abandon_upload(caller);
        }
        reply.charge.as_ref().map(drop).ok_or(Refusal::NoRoom)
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
                .inspect(|owner_entry| drop(owner_entries.insert(database, Arc::downgrade(owner_entry))))
        })
    }
}

fn has_holder_on(owner_entries: &Mutex<OwnerEntries>, peer: PeerId) -> bool {
    owner_entries.lock().values().filter_map(Weak::upgrade).any(|entry| entry.owner.has_holder_on(peer))
}

/// Whether a request is a step toward saving rows that a reservation's holder has handed out. A commit that insists on the
/// exclusive lock is none, since its application hears if it fails.
fn is_owed(request: &Request, owner: &Owner, peer: PeerId) -> bool {
    use transaction::Request::*;
    let Request::Transaction(_, handle, step) = request else { return false };
    let caller = Caller { peer, handle: *handle };
    match step {
        CommitLocked(..) | ConvertLock { .. } => owner.has_predicate_lock(caller),
        Commit(_)
        | CommitRows(..)
        | Stage(_)
        | Fetch { .. }
        | FreePages(_)
        | Renew
        | ConfirmReservation
        | End { .. } => owner.has_reservation(caller),
        _ => false,
    }
}

/// Whether a request takes the newest version for the database's, as it is not once a recovery has replaced it.
fn needs_the_present(request: &Request) -> bool {
    use transaction::Request::{Begin, Resolve};
    match request {
        Request::Transaction(_, _, Begin { at, .. }) => *at == At::Latest,
        Request::Transaction(_, _, Resolve { .. }) => false,
        Request::Transaction(_, _, step) => {
            needed_to_transact(step) == Access::Write && !is_immediate(request)
        }
        _ => false,
    }
}

/// Whether a request is over as soon as it has been read, and so can't pile up.
fn is_immediate(request: &Request) -> bool {
    use transaction::Request::{End, GiveUp, Heartbeat, Renew, Report};
    matches!(
        request,
        Request::Probe(_)
            | Request::Pin(..)
            | Request::Transaction(_, _, Renew | Heartbeat | GiveUp | End { .. } | Report(_))
    )
}

/// The memory that a request can take on top of its own bytes.
fn cost(owner: Option<&Owner>, request: &Request) -> usize {
    match (request, owner) {
        (Request::Transaction(_, _, step), Some(owner)) => owner.cost_of_step(step),
        (Request::Manage(_, chore), Some(owner)) => owner.cost_of_chore(chore),
        (Request::Cluster(Cluster::Recovery(recovery::Request::ReadPack { .. })), _) => {
            recovery::READ_BYTES as usize
        }
        (Request::Cluster(Cluster::Route { suspects, .. }), _) => WAITING_BYTES + size_of_val(&suspects[..]),
        (
            Request::Cluster(Cluster::Actions { .. } | Cluster::ActionLog { .. } | Cluster::DigestActionLog),
            _,
        ) => actions::READING_BYTES,
        // These can wait for their turn long after their connection has closed.
        (Request::Cluster(_) | Request::Manage(..), _) => WAITING_BYTES,
        _ => 0,
    }
}

impl Drop for ClientSession {
    fn drop(&mut self) {
        self.leave_owners(self.has_closed);
    }
}
