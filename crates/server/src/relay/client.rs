//! One client connection's use of one attachment. The owner has a session for it, as for a connection of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pagefold_format::{PageNo, Version};
use pagefold_protocol::identity::Comparison;
use pagefold_protocol::transaction::{self, AbortReason, Snapshot};
use pagefold_protocol::trunk::{self, ClientNo, Up};
use pagefold_protocol::{Answer, Handle, ProtocolVersion, Refusal, Request, Response};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::forwarding::{Kept, precheck, retime};
use super::uplink::{Forwarded, HeldRead, Uplink};
use crate::access::caller::{Caller, PeerId};
use crate::access::overload::WorkPermit;
use crate::metrics::counters::RELAYED_COMMITS;
use crate::metrics::stages::Path;
use crate::request::reply::Reply;
use crate::request::{Notice, Read, Step, Turn};
use crate::served::{Asker, Decider, Served};

/// A client that keeps taking snapshots is named to the owner this often.
const UNSETTLE_EVERY: Duration = Duration::from_millis(500);
/// So many of a connection's reservations are remembered.
const MOST_HOLDERS: usize = 256;

pub struct Client {
    pub uplink: Arc<Uplink>,
    pub(super) number: ClientNo,
    peer: PeerId,
    /// Whether the owner has found what the client has seen in its history, and still has its session.
    is_compared: AtomicBool,
    is_closed: AtomicBool,
    /// How far its cache was right at its last begin. A writer that has waited need not be told of that again.
    seen: AtomicU64,
    /// When the owner was last told that it is taking snapshots.
    unsettled: Mutex<Option<Instant>>,
    /// Those whom the owner has last told that they have a reservation. This only lets them read on a token that has just
    /// expired, and draw on the memory that is kept for holders. The owner checks all else.
    holders: Mutex<Vec<Handle>>,
}

impl Client {
    pub(super) fn new(uplink: Arc<Uplink>, number: ClientNo, peer: PeerId) -> Self {
        let (is_compared, is_closed, seen, unsettled, holders) = Default::default();
        Self { uplink, number, peer, is_compared, is_closed, seen, unsettled, holders }
    }

    pub fn served(&self) -> &Arc<Served> {
        &self.uplink.served
    }

    /// Whether its steps are carried out. Otherwise it has to compare.
    pub fn is_served(&self) -> bool {
        self.is_compared.load(Relaxed) && self.is_open()
    }

    /// False once its attachment has been replaced, or the owner has no session for it any more.
    pub fn is_open(&self) -> bool {
        !self.is_closed.load(Relaxed) && self.served().reader.is_serving()
    }

    /// Tells the owner that it has gone.
    pub fn close(&self) {
        if !self.is_closed.swap(true, Relaxed) {
            self.served().reader.settle(self.peer);
            self.uplink.close_client(self.number);
        }
    }

    pub fn has_reservation(&self, handle: Handle) -> bool {
        self.holders.lock().contains(&handle)
    }

    pub fn has_holder(&self) -> bool {
        !self.holders.lock().is_empty()
    }

    /// Notes that part of a request has come, with its renewals behind it.
    pub fn note_progress(&self) {
        self.uplink.tell(&Up::Progress(self.number));
    }

    pub fn compare(self: &Arc<Self>, seen: Vec<Snapshot>, reply: Reply) {
        self.ask(Request::CompareVia(self.served().listing.id, seen), Kept::Comparison, reply);
    }

    pub fn pin(self: &Arc<Self>, handle: Handle, snapshot: Version, reply: Reply) {
        self.ask(Request::Pin(self.served().listing.id, handle, snapshot), Kept::Nothing, reply);
    }

    /// Answers a read, once the owner has vouched for it if it needs the newest version or one that has yet to come.
    pub fn read(self: &Arc<Self>, caller: Caller, read: Read, mut reply: Reply) {
        let unsettled = match read {
            Read::Begin { seen, .. } => {
                self.note_seen(seen);
                (self.uplink.check_heard().is_ok() && self.is_to_be_named()).then_some(self.number)
            }
            _ if self.uplink.has(read.known()) => {
                return self.served().read(caller, read, reply);
            }
            _ => None,
        };
        reply.permit.iter_mut().for_each(WorkPermit::defer);
        self.uplink.hold(HeldRead { caller, read, reply }, unsettled);
    }

    /// Passes a step on. `request` is what [`for_owner`](super::for_owner) has made of it, and `version` is what the
    /// owner is sure to understand.
    pub fn forward(
        self: &Arc<Self>,
        caller: Caller,
        mut request: transaction::Request,
        step: Step,
        reply: Reply,
        version: ProtocolVersion,
    ) {
        let Some((step, mut reply)) = self.pass(caller, step, reply) else { return };
        match step {
            Step::Notice(Notice::End { .. }) if caller.handle == Handle::PROCESS => {
                *self.unsettled.lock() = None;
                self.served().end(caller);
            }
            Step::Notice(Notice::End { .. } | Notice::PassLock(_)) => self.note_holder(caller.handle, false),
            Step::Turn(_) => reply.timer.set_out(Path::Turn),
            Step::Commit(_) => retime(&mut request, self.uplink.offset()),
            Step::Read(_) | Step::Notice(_) => {}
        }
        let (hold, note) = (reply.hold.filter(|_| version >= ProtocolVersion::V8), reply.author.note.take());
        let request = Request::step(self.served().listing.id, caller.handle, hold, note, request);
        let precheck = precheck(&step, self.served().reader.versions());
        match Kept::of(caller, step) {
            Some(kept) => {
                self.uplink.forward(request, precheck, Forwarded { client: self.clone(), kept, reply })
            }
            None if request.since() <= version => self.uplink.notify(self.number, request),
            None => {}
        }
    }

    /// Answers a statement that wants only pages, and gives any other step back. A transaction's first needs the owner's word.
    fn pass(self: &Arc<Self>, caller: Caller, step: Step, reply: Reply) -> Option<(Step, Reply)> {
        let may_pass = matches!(step, Step::Turn(Turn::Acquire(_))) && !self.has_reservation(caller.handle);
        match (may_pass.then(|| self.uplink.open_entry()).flatten(), step) {
            (Some(entry), Step::Turn(turn)) => {
                let note = |passage| self.uplink.tell(&Up::Passage(self.number, caller.handle, passage));
                let (turn, reply) = self.served().pass((caller, turn, reply), &entry, self, note)?;
                Some((Step::Turn(turn), reply))
            }
            (_, step) => Some((step, reply)),
        }
    }

    fn ask(self: &Arc<Self>, request: Request, kept: Kept, reply: Reply) {
        self.uplink.forward(request, None, Forwarded { client: self.clone(), kept, reply });
    }

    /// Adds the pages to what the owner has granted a writer.
    pub(super) fn complete(self: Arc<Self>, kept: Kept, decision: trunk::Decision, mut reply: Reply) {
        let Some((decision, asker)) = kept.join(decision) else { return };
        if !reply.charge_for_answer() {
            return reply.refuse(Refusal::NoRoom);
        }
        let asker = Asker { seen: self.since(asker.seen), ..asker };
        self.served().complete(decision, asker, self.clone(), reply);
    }

    /// Hands the owner's answer on.
    pub(super) fn answer(&self, kept: Kept, mut response: Response, reply: Reply) {
        use transaction::Answer::{Locked, NotSaved, PredicateLocked, Reserved, Saved};
        match (kept, &mut response) {
            (Kept::Comparison, Ok(Answer::ComparedBy(comparison, _))) => {
                self.is_compared.store(!matches!(comparison, Comparison::Diverged(_)), Relaxed);
            }
            (Kept::Reservation(handle) | Kept::NewReservation(handle), Ok(Answer::Transaction(answer))) => {
                // A new owner says "not saved" to the holder of a predicate lock that it wants described.
                let is_held =
                    matches!(answer, Locked { .. } | PredicateLocked | Reserved(true) | NotSaved(_));
                self.note_holder(handle, is_held);
            }
            (Kept::Commit(handle, seen), Ok(Answer::Transaction(Saved { snapshot, changes, .. }))) => {
                RELAYED_COMMITS.inc();
                self.note_holder(handle, false);
                *changes = self.served().reader.changes(self.since(seen), snapshot.version);
            }
            _ => {}
        }
        reply.send(response.map_err(super::uplink::for_client));
    }

    fn note_holder(&self, handle: Handle, is_held: bool) {
        let mut holders = self.holders.lock();
        holders.retain(|other| *other != handle);
        if is_held {
            holders.insert(0, handle);
            holders.truncate(MOST_HOLDERS);
        }
    }

    fn note_seen(&self, seen: Option<Version>) {
        let known = seen.filter(|seen| self.served().reader.check_known(*seen).is_ok());
        self.seen.store(known.unwrap_or_default().0, Relaxed);
    }

    /// How far its cache is right by now, that was right up to `seen` when a request was sent.
    fn since(&self, seen: Option<Version>) -> Option<Version> {
        seen.map(|seen| seen.max(Version(self.seen.load(Relaxed))))
    }

    fn is_to_be_named(&self) -> bool {
        let (mut named, now) = (self.unsettled.lock(), Instant::now());
        let is_due = named.is_none_or(|at| now >= at + UNSETTLE_EVERY);
        *named = if is_due { Some(now) } else { *named };
        is_due
    }
}

impl Decider for Client {
    /// The owner completes page locks itself.
    fn take_if_free(&self, _: Caller, _: &[(PageNo, PageNo)], _: Version) -> bool {
        false
    }

    fn lose(&self, caller: Caller, reason: AbortReason) {
        self.uplink.tell(&Up::Lose(self.number, caller.handle, reason));
    }

    fn is_far(&self) -> bool {
        true
    }

    fn note_answer(&self, answer: &transaction::Answer) {
        use transaction::Answer::{Acquired, BegunWriting};
        if let BegunWriting { pages, grant, .. } | Acquired { pages, grant, .. } = answer
            && self.uplink.wants_pages.load(Relaxed)
            && !(pages.is_empty() && grant.kept.is_empty())
        {
            let sent = pages.iter().map(|(page, _)| *page);
            self.uplink.tell(&Up::Warm(sent.chain(grant.kept.iter().copied()).collect()));
        }
    }
}
