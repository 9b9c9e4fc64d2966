//! Who carries out the steps of a database's transactions on this server.

use std::sync::Arc;

use pagefold_protocol::Refusal;

use crate::access::caller::Caller;
use crate::access::limits::Limits;
use crate::owner::Owner;
use crate::relay;
use crate::request::Step;
use crate::request::reply::Reply;
use crate::served::Served;

#[derive(Clone)]
pub enum Handler {
    Owner(Arc<Owner>),
    /// It answers reads. Other steps are [passed on](relay::Client::forward), and wait in no queue here.
    Relay(Arc<relay::Client>),
}

impl Handler {
    pub fn served(&self) -> &Arc<Served> {
        match self {
            Self::Owner(owner) => &owner.served,
            Self::Relay(client) => client.served(),
        }
    }

    pub fn owner(&self) -> Option<&Arc<Owner>> {
        if let Self::Owner(owner) = self { Some(owner) } else { None }
    }

    pub fn relay(&self) -> Option<&Arc<relay::Client>> {
        if let Self::Relay(client) = self { Some(client) } else { None }
    }

    /// Whether a caller has the exclusive lock or a predicate lock.
    pub fn has_reservation(&self, caller: Caller) -> bool {
        match self {
            Self::Owner(owner) => owner.status().has_reservation(caller),
            Self::Relay(client) => client.has_reservation(caller.handle),
        }
    }

    /// A relay does not tell the kinds apart. What depends on the kind goes on to the owner, which does.
    pub fn has_predicate_lock(&self, caller: Caller) -> bool {
        self.owner().map_or_else(|| self.has_reservation(caller), |it| it.status().has_predicate_lock(caller))
    }

    /// The same for a caller that has been asked to describe its predicate lock.
    pub fn has_invited(&self, caller: Caller) -> bool {
        self.owner().map_or_else(|| self.has_reservation(caller), |it| it.status().has_invited(caller))
    }

    /// Carries out a step, or starts to. It does not wait.
    pub fn handle(&self, caller: Caller, limits: Limits, step: Step, reply: Reply) {
        match (self, step) {
            (Self::Owner(owner), step) => owner.handle(caller, limits, step, reply),
            (Self::Relay(client), Step::Read(read)) => client.read(caller, read, reply),
            (Self::Relay(_), _) => reply.refuse(Refusal::NotOwner),
        }
    }
}
