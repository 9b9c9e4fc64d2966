//! The streams that wait for their next request, and the limits on how many there are and how long they wait.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use pagefold_web::{Limiter, Permit};
use parking_lot::Mutex;
use tokio::task::coop::unconstrained;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::address::Address;
use crate::baton::Position;
use crate::callers::Caller;
use crate::failure::{Failure, Kind};
use crate::session::Session;
use crate::stream::Stream;

/// A tenant may have a quarter of them.
pub const MOST: usize = 1024;
const WAIT_FOR_PLACE: Duration = Duration::from_secs(1);
/// For one that has no transaction.
const LONGEST_IDLE: Duration = Duration::from_secs(300);

pub struct Streams {
    places: Limiter,
    idle_transaction: Duration,
    /// By baton.
    waiting: Mutex<HashMap<String, Waiting>>,
}

struct Waiting {
    stream: Stream,
    until: Instant,
}

impl Streams {
    pub fn new(idle_transaction: Duration) -> Self {
        Self { places: Limiter::new(MOST), idle_transaction, waiting: Mutex::default() }
    }

    /// A place for a new stream. Callers often leave theirs open, so the idlest that has no transaction makes way.
    pub async fn place_for(&self, caller: &Caller) -> Result<Permit, Failure> {
        let acquire = || self.places.acquire(Some(&caller.tenant));
        if let Some(permit) = unconstrained(acquire()).now_or_never() {
            return Ok(permit);
        }
        let idlest = self.take_idlest(|tenant| tenant == caller.tenant);
        let idlest = idlest.or_else(|| self.places.is_full().then(|| self.take_idlest(|_| true))?);
        spawn_blocking(|| drop(idlest));
        let refusal =
            |_| Kind::TooMany.because("the tenant or the gateway has as many streams as it may; try again");
        timeout(WAIT_FOR_PLACE, acquire()).await.map_err(refusal)
    }

    fn take_idlest(&self, is_of: impl Fn(&str) -> bool) -> Option<Waiting> {
        let mut waiting = self.waiting.lock();
        let own = waiting
            .iter()
            .filter(|(_, it)| is_of(&it.stream.caller.tenant) && !it.stream.is_in_transaction());
        let baton = own.min_by_key(|(_, it)| it.until)?.0.clone();
        waiting.remove(&baton)
    }

    /// A baton serves once, and only with the token and the address that its stream was opened with.
    pub fn take(&self, baton: &str, caller: &Arc<Caller>, address: &Address) -> Result<Stream, Failure> {
        let mut waiting = self.waiting.lock();
        let is_own = |it: &Waiting| Arc::ptr_eq(&it.stream.caller, caller) && it.stream.address == *address;
        let found = waiting.get(baton).is_some_and(is_own).then(|| waiting.remove(baton)).flatten();
        if let Some(found) = found {
            return Ok(found.stream);
        }
        let failure = Kind::StreamEnded.because(format!(
            "this gateway has no such stream for this token, so nothing of this request was run. A transaction is rolled \
             back once it has been idle for {:?}",
            self.idle_transaction
        ));
        match Position::of(baton) {
            // At an HTTP error a client drops its baton, and its next statement opens another stream.
            Position::NoTransaction => Err(failure),
            position => {
                Ok(Stream::new(caller.clone(), address.clone(), Session::Ended(position, failure), None))
            }
        }
    }

    /// Returns the baton for the stream's next request. One that a failure has ended is not kept, and gets a baton all the same.
    pub fn put(&self, stream: Stream) -> Option<String> {
        let baton = stream.position()?.new_baton();
        if stream.is_open() {
            let until = Instant::now()
                + if stream.is_in_transaction() { self.idle_transaction } else { LONGEST_IDLE };
            self.waiting.lock().insert(baton.clone(), Waiting { stream, until });
        }
        Some(baton)
    }

    /// Those that have waited too long. Dropping one rolls it back.
    pub fn take_abandoned(&self) -> Vec<Stream> {
        let now = Instant::now();
        self.waiting.lock().extract_if(|_, it| it.until <= now).map(|(_, it)| it.stream).collect()
    }
}
