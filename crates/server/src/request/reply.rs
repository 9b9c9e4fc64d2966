//! The right, and the duty, to answer one request.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use pagefold_access::Grant;
use pagefold_format::{Author, Version};
use pagefold_history::Reservation;
use pagefold_history::witness::WriterDate;
use pagefold_protocol::identity::ProcessId;
use pagefold_protocol::{Answer, ProtocolVersion, Refusal, Response, frame, transaction, trunk};

use crate::access::budget::Charge;
use crate::access::overload::WorkPermit;
use crate::access::throttle::Throttle;
use crate::metrics::stages::{Stage, StageTimer};
use crate::metrics::traffic::Traffic;
use crate::region::LastCheck;
use crate::request::expiry::Expiry;
use crate::trunk::RelayedClient;

/// A thread keeps no larger buffer for its next answer.
const LARGEST_KEPT: usize = 128 << 10;

thread_local! {
    /// An answer is copied to the socket at once, so the next can use the same memory, which the processor still has.
    static FRAME: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The way back to one client process.
pub trait Peer: Send + Sync {
    /// Sends whole frames without blocking. If the client is gone, or too far behind, it is dropped.
    fn send(&self, frames: &[u8]);

    /// Where its connection comes from, if that is known.
    fn address(&self) -> Option<std::net::SocketAddr> {
        None
    }

    /// Present if it is behind a relay, which has the pages itself.
    fn as_relayed(&self) -> Option<&RelayedClient> {
        None
    }
}

/// Answers a request, now or later, from any thread.
///
/// Dropping it says [`Refusal::Abandoned`], which promises nothing. So an owner that stops, or a task that
/// is cancelled, neither leaves a client waiting nor tells it anything untrue.
pub struct Reply {
    peer: Arc<dyn Peer>,
    id: u32,
    /// What the client understands.
    pub version: ProtocolVersion,
    /// Whether its token is for all databases. Nobody else is told a store's own words.
    pub is_operator: bool,
    /// Its token may not learn what changed before this version.
    pub first_in_sight: Version,
    /// The memory that the request holds until it is answered.
    pub charge: Option<Charge>,
    /// What its answer may take besides, if that is charged only once it has stopped waiting.
    pub answer_bytes: usize,
    /// Its part in the server's backlog.
    pub permit: Option<WorkPermit>,
    /// Where its time counts, if it is a step of a transaction.
    pub throttle: Option<Arc<Throttle>>,
    /// If it is for a reservation, what must last until that has been used.
    pub grant: Option<Arc<Grant>>,
    /// Whose step it is, if the client has said.
    pub process: Option<ProcessId>,
    /// Which of its connection's holds the step is for, if the client has said.
    pub hold: Option<transaction::HoldNo>,
    /// Who is asking, for the commit that the request may make.
    pub author: Author,
    /// And, for a commit, its room in the log.
    pub reservation: Option<Reservation>,
    /// When it is too late to order that commit.
    pub expiry: Expiry,
    /// What its writer's clock showed.
    pub writer_date: Option<WriterDate>,
    /// A commit is acknowledged only if this allows it.
    pub last_check: Option<LastCheck>,
    /// What a relay has worked out for it.
    pub precheck: Option<Box<trunk::Precheck>>,
    pub timer: StageTimer,
    /// Where the size of its answer counts.
    pub traffic: Option<Arc<Traffic>>,
}

impl Reply {
    pub fn new(peer: Arc<dyn Peer>, id: u32, version: ProtocolVersion) -> Self {
        Self {
            precheck: peer.as_relayed().and_then(|client| client.precheck.lock().take()),
            peer,
            id,
            version,
            is_operator: false,
            first_in_sight: Version(0),
            charge: None,
            answer_bytes: 0,
            permit: None,
            throttle: None,
            grant: None,
            process: None,
            hold: None,
            reservation: None,
            expiry: Expiry::NEVER,
            writer_date: None,
            last_check: None,
            timer: StageTimer::start(),
            traffic: None,
            author: Author::default(),
        }
    }

    /// Its client, without counting as a request of that client's.
    pub fn weak_peer(&self) -> std::sync::Weak<dyn Peer> {
        Arc::downgrade(&self.peer)
    }

    /// Charges for the answer that is about to be put together, and says whether there was room. Others wait for
    /// whoever has been given a turn, so this draws on the reserve.
    pub fn charge_for_answer(&mut self) -> bool {
        let Some(charge) = self.charge.take_if(|_| self.answer_bytes > 0) else { return true };
        let (budget, bytes) =
            (charge.budget().clone(), charge.bytes() + std::mem::take(&mut self.answer_bytes));
        drop(charge);
        self.charge = budget.charge_for(bytes, || true);
        self.charge.is_some()
    }

    pub fn is_relayed(&self) -> bool {
        self.peer.as_relayed().is_some()
    }

    /// Leaves the answer to the relay that it has come through.
    pub fn decide(mut self, decision: trunk::Decision) {
        self.timer.enter(Stage::Answer);
        if let Some(client) = self.peer.as_relayed().filter(|_| self.id != frame::ONE_WAY) {
            client.decide(std::mem::replace(&mut self.id, frame::ONE_WAY), decision);
        }
    }

    pub fn answer(self, answer: impl Into<Answer>) {
        self.send(Ok(answer));
    }

    pub fn refuse(self, refusal: Refusal) {
        self.send(Err::<Answer, _>(refusal));
    }

    /// Refuses many requests with one write to each client, since the write is most of what a refusal costs.
    pub fn refuse_all(mut replies: Vec<Self>, refusal: Refusal) {
        replies.retain(|reply| reply.id != frame::ONE_WAY);
        replies.sort_by_key(|reply| Arc::as_ptr(&reply.peer).addr());
        for same in replies.chunk_by_mut(|one, other| Arc::ptr_eq(&one.peer, &other.peer)) {
            let response: Response = Err(same[0].fit(refusal.clone()));
            let ids = same.iter_mut().map(|reply| std::mem::replace(&mut reply.id, frame::ONE_WAY));
            let frames: Vec<_> =
                ids.flat_map(|id| frame::encode(id, &response).expect("a refusal fits in a frame")).collect();
            same[0].peer.send(&frames);
        }
    }

    pub fn send(mut self, result: Result<impl Into<Answer>, Refusal>) {
        let response = match result.map(Into::<Answer>::into) {
            Ok(answer) if answer.since() > self.version => {
                // It would break the connection that all of the client's threads share.
                tracing::error!(version = %self.version, "an answer was too new for its client");
                Err(Refusal::Abandoned)
            }
            Ok(Answer::Transaction(transaction::Answer::Saved { .. }))
                if let Some(refusal) = self.last_check.as_ref().and_then(LastCheck::refusal) =>
            {
                Err(refusal)
            }
            Ok(Answer::Transaction(mut answer)) => {
                crate::access::sight::censor_changes(&mut answer, self.first_in_sight);
                Ok(answer.into())
            }
            response => response.map_err(|refusal| self.fit(refusal)),
        };
        self.respond(&response);
    }

    /// A refusal as this client may hear it.
    fn fit(&self, refusal: Refusal) -> Refusal {
        if self.is_operator { refusal } else { crate::request::refusal::for_tenant(refusal) }
    }

    fn respond(&mut self, response: &Response) {
        if self.id == frame::ONE_WAY {
            return;
        }
        self.timer.enter(Stage::Answer);
        let mut frame = FRAME.try_with(Cell::take).unwrap_or_default();
        match frame::encode_into(&mut frame, self.id, response) {
            Ok(()) => {
                self.traffic.iter().for_each(|it| _ = it.answer_bytes.fetch_add(frame.len() as u64, Relaxed));
                // What the socket does not take at once is charged anew, and must find this room free.
                (self.id, self.charge) = (frame::ONE_WAY, None);
                self.peer.send(&frame);
            }
            Err(error) => tracing::warn!(%error, "an answer was not sent"),
        }
        if frame.capacity() <= LARGEST_KEPT {
            _ = FRAME.try_with(|kept| kept.set(frame));
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        self.respond(&Err(Refusal::Abandoned));
    }
}
