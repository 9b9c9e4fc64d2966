//! What happens when a server is asked for more than it can do.
//!
//! Work that has begun is finished, since it holds turns that others wait for. New transactions wait at the
//! [`AdmissionQueue`], and are refused if that takes long. A database's [`DatabaseQuota`] says how much
//! of the server's unfinished work is its own, and keeps its large requests from crowding out its neighbours.
//!
//! Nothing here measures speed, so a slow machine with few clients refuses nobody.

mod admission_queue;
mod lines;
mod quota;

use std::sync::Arc;

use pagefold_protocol::transaction::Request;
use pagefold_protocol::{At, Refusal};

pub use self::admission_queue::AdmissionQueue;
pub use self::quota::{Backlog, DatabaseQuota, Work, WorkPermit};
use crate::limits::Limits;
use crate::monitor::REFUSED;
use crate::owner::Owner;
use crate::reply::{Caller, Reply};

/// A database or a process that has one part in this many of a queue is taken to be its cause, and others may pass it.
/// Short of that, all are treated alike: equal shares for all would favour the many databases that are
/// seldom used, whose pages no cache has.
const DOMINANT: usize = 4;

/// A request on its way to an owner.
pub struct Arrival {
    pub owner: Arc<Owner>,
    pub share: Arc<DatabaseQuota>,
    pub caller: Caller,
    pub limits: Limits,
    pub request: Request,
    pub reply: Reply,
}

/// Whether a step asks for a turn, a lock or ids.
fn is_for_turn(request: &Request) -> bool {
    matches!(
        request,
        Request::Begin { at: At::Latest, writer_hints: Some(_), .. }
            | Request::AdvisoryLock(..)
            | Request::BeginWriting { .. }
            | Request::Acquire(_)
            | Request::PredicateLock(_)
            | Request::Lock { .. }
            | Request::ConvertLock { .. }
    )
}

/// Whether a step goes to the sequencer, where it may stay for as long as another's transaction lasts.
pub fn may_wait_for_writers(request: &Request) -> bool {
    is_for_turn(request)
        || matches!(request, Request::Commit(_) | Request::CommitRows(..) | Request::CommitLocked(..))
}

fn refuse(arrivals: Vec<Arrival>) {
    if !arrivals.is_empty() {
        REFUSED.inc_by(arrivals.len() as u64);
        Reply::refuse_all(arrivals.into_iter().map(|arrival| arrival.reply).collect(), Refusal::Overloaded);
    }
}
