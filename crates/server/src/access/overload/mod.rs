//! What happens when a server is asked for more than it can do.
//!
//! Work that has begun is finished, since it holds turns that others wait for. New transactions wait at the
//! [`AdmissionQueue`], and are refused if that takes long. A database's [`DatabaseQuota`] says how much
//! of the server's unfinished work is its own, and keeps its large requests from crowding out its neighbours.
//!
//! Nothing here measures speed, so a slow machine with few clients refuses nobody.

mod absence;
mod admission_queue;
mod lines;
mod quota;

use std::sync::Arc;
use std::time::Duration;

use pagefold_protocol::{Crowding, Refusal};

pub use self::admission_queue::AdmissionQueue;
pub use self::quota::{Backlog, DatabaseQuota, Size, Work, WorkPermit};
use crate::access::caller::Caller;
use crate::access::limits::Limits;
use crate::metrics::counters::REFUSED;
use crate::node::handler::Handler;
use crate::request::Step;
use crate::request::reply::Reply;

/// A database or a process that has one part in this many of a queue is taken to be its cause, and others may pass it.
/// Short of that, all are treated alike: equal shares for all would favour the many databases that are
/// seldom used, whose pages no cache has.
const DOMINANT: usize = 4;

/// A request on its way to whoever carries it out.
pub struct Arrival {
    pub handler: Handler,
    pub share: Arc<DatabaseQuota>,
    pub caller: Caller,
    pub limits: Limits,
    pub step: Step,
    /// What it adds to the backlog.
    pub work: Option<(Work, Size)>,
    pub reply: Reply,
}

/// Their processes are told to stay away for `absence`.
fn refuse(arrivals: Vec<Arrival>, absence: Duration) {
    if !arrivals.is_empty() {
        REFUSED.inc_by(arrivals.len() as u64);
        Reply::refuse_all(
            arrivals.into_iter().map(|arrival| arrival.reply).collect(),
            Refusal::Crowded(Crowding::Requests, absence),
        );
    }
}
