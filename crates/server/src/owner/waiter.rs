//! What goes with a request while the sequencer has it.

use pagefold_format::{CommitId, PageSet, Version};
use pagefold_history::{History, Staged};
use pagefold_protocol::rows::{Acquire, Needs, ValidationMode};
use pagefold_protocol::transaction::{LockHints, Lookup, WriterHints};

use super::activity::Form;
use crate::access::budget::Charge;
use crate::access::caller::Caller;
use crate::access::limits::Limits;
use crate::access::overload::WorkPermit;
use crate::owner::mailbox::Mailbox;
use crate::request::reply::Reply;

/// A request that is with the sequencer.
pub struct Waiter {
    pub caller: Caller,
    pub reply: Reply,
    /// The reactor that it has come through. A relay's answers take no work, and so have none.
    pub home: Option<Mailbox>,
    /// How far the client's cache is right.
    pub seen: Option<Version>,
    /// What to look up once it may read.
    pub lookups: Vec<Lookup>,
    pub statement: Option<WaitingStatement>,
    /// How many pages have had to be read from packs to judge it.
    pub loads: u16,
    /// The room in the log that its commit will need.
    pub room: u64,
    /// Its memory's place among that of its tenant's waiters, once it has had to wait.
    pub parked: Option<Charge>,
    /// What its token allows, if it asks for a reservation.
    pub limits: Limits,
    /// Whether it asks for an exclusive lock that outlasts this owner.
    pub is_reclaimable: bool,
}

/// The statement for which a writer that is validated by rows is waiting.
pub enum WaitingStatement {
    /// It begins a transaction. The lock hints and the validation mode are known once it has passed the entry queue.
    First {
        needs: Box<Needs>,
        writer_hints: WriterHints,
        lock_hints: Option<LockHints>,
        validation_mode: Option<ValidationMode>,
    },
    Later(Box<Acquire>),
}

impl Waiter {
    pub fn new(caller: Caller, reply: Reply, seen: Option<Version>) -> Self {
        let (lookups, statement, loads, room, parked, limits, is_reclaimable) = Default::default();
        let home = if reply.is_relayed() { None } else { Mailbox::own() };
        Self { caller, reply, home, seen, lookups, statement, loads, room, parked, limits, is_reclaimable }
    }

    /// Readies it to wait, whatever for, and says whether it may. It must hold nothing meanwhile that others need. So it
    /// leaves the backlog, and has neither room in the log nor memory for its answer until its turn has come.
    pub fn park(&mut self) -> bool {
        self.reply.permit.iter_mut().for_each(WorkPermit::defer);
        let Some(charge) = &self.reply.charge else { return true };
        self.parked = self.parked.take().or_else(|| charge.count_as_waiting());
        self.parked.is_some()
    }

    /// Takes what a commit needs in order to be saved, and says whether there was room in the log.
    pub fn take_room(&mut self, history: &History) -> bool {
        self.reply.permit.iter_mut().for_each(WorkPermit::resume);
        self.reply.reservation = history.reserve(self.room, 0, false);
        self.reply.reservation.is_some()
    }
}

/// What the log needs of a commit and the sequencer does not.
pub struct Cargo {
    /// The pages whose unused bytes may have been cleared.
    pub zeroed: PageSet,
    pub id: CommitId,
    pub staged: Option<Staged>,
    pub form: Form,
}
