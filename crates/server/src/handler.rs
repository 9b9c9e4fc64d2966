//! Who carries out the steps of a database's transactions on this server.

use std::sync::Arc;

use pagefold_protocol::Refusal;

use crate::caller::Caller;
use crate::limits::Limits;
use crate::owner::Owner;
use crate::reply::Reply;
use crate::request::{Notice, Step};
use crate::served::Served;

#[derive(Clone)]
pub enum Handler {
    Owner(Arc<Owner>),
    /// It answers reads, and sends writers to the owner.
    Reader(Arc<Served>),
}

impl Handler {
    pub fn served(&self) -> &Arc<Served> {
        match self {
            Self::Owner(owner) => &owner.served,
            Self::Reader(served) => served,
        }
    }

    pub fn owner(&self) -> Option<&Arc<Owner>> {
        if let Self::Owner(owner) = self { Some(owner) } else { None }
    }

    /// Carries out a step, or starts to. It does not wait.
    pub fn handle(&self, caller: Caller, limits: Limits, step: Step, reply: Reply) {
        match (self, step) {
            (Self::Owner(owner), step) => owner.handle(caller, limits, step, reply),
            (Self::Reader(served), Step::Read(read)) => served.read(caller, read, reply),
            (Self::Reader(served), Step::Notice(Notice::End { .. })) => served.end(caller),
            (Self::Reader(_), _) => reply.refuse(Refusal::NotOwner),
        }
    }
}
