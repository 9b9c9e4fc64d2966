//! The lines in which one tenant's requests to find, list or look after databases wait.
//!
//! Only so many are carried out at once, and one whose store is down keeps its place for long. So each group has lines of
//! its own, and so has each kind of work. For example, a request to open a database that turns out to need a takeover
//! leaves the line for finding databases, and those behind it go on while the pack store is down.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use pagefold_protocol::Refusal;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::access::budget::{Budget, Charge};

/// How many of a line's requests are carried out at once.
const AT_ONCE: usize = 64;
/// How many requests all lines may hold. Clients give up and ask again, which must not use up the tenant's memory.
/// One line has no more than it leaves free for the others.
const MOST_IN_LINES: usize = 4096;

tokio::task_local! {
    /// The lines of the tenant whose chore this task is, and the place that it has while it is finding a database.
    static FINDER: (Arc<Chores>, RefCell<Option<(Charge, OwnedSemaphorePermit)>>);
    /// The kind of chore that this task is, even if its tenant has no lines.
    pub static KIND: Kind;
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Kind {
    /// Opening a name, or asking for the way to a database.
    Finding,
    /// The same for the holder of a reservation. A new owner waits only 3 s for it, and after a failover the line of all
    /// the other clients can be longer than that.
    FindingForHolder,
    TakingOver,
    /// Waiting for commits, which takes a second when there are none.
    Watching,
    Other,
}

/// A kind of work, and the number of the group that it is for if that is one which this server knows.
pub type LineId = (Kind, Option<u16>);

/// The room for those in a line, and the places of those whose turn it is.
type Line = (Arc<Budget>, Arc<Semaphore>);

/// One tenant's lines.
pub struct Chores {
    /// It counts requests, not bytes.
    room: Arc<Budget>,
    lines: Mutex<HashMap<LineId, Line>>,
}

impl Default for Chores {
    fn default() -> Self {
        Self { room: Budget::new(MOST_IN_LINES, None), lines: Mutex::default() }
    }
}

impl Chores {
    /// Does some work once it is its turn, unless the line is full.
    pub async fn run<T>(
        self: Arc<Self>,
        line: LineId,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let (room, places) = self.join(line)?;
        let place = (room, take(places).await);
        match line {
            (Kind::Finding | Kind::FindingForHolder, _) => {
                FINDER.scope((self, Some(place).into()), work).await
            }
            _ => work.await,
        }
    }

    fn join(&self, line: LineId) -> Result<(Charge, Arc<Semaphore>), Refusal> {
        let new = || (Budget::new(MOST_IN_LINES, Some(self.room.clone())), Semaphore::new(AT_ONCE).into());
        let (room, places) = self.lines.lock().entry(line).or_insert_with(new).clone();
        let full = || Refusal::Later("too many of this tenant's requests are waiting for a store".into());
        Ok((room.charge(1).ok_or_else(full)?, places))
    }
}

/// Whether this task is finding a database for a client that holds no reservation.
pub fn is_plain_search() -> bool {
    KIND.try_with(|kind| *kind == Kind::Finding).unwrap_or(false)
}

/// A request in the line for takeovers. If it only waits for another's, it needs no place there.
pub struct AwaitingTakeover(Option<(Charge, Arc<Semaphore>)>);

impl AwaitingTakeover {
    /// Moves this task there, if it is finding a database for a tenant.
    pub fn in_group(group: u16) -> Result<Self, Refusal> {
        let joined = FINDER.try_with(|(chores, place)| {
            place.take();
            chores.join((Kind::TakingOver, Some(group)))
        });
        joined.ok().transpose().map(Self)
    }

    /// Carries out the takeover once it is its turn.
    pub async fn lead<T>(&self, takeover: impl Future<Output = T>) -> T {
        let _place = match &self.0 {
            Some((_, places)) => Some(take(places.clone()).await),
            None => None,
        };
        takeover.await
    }
}

async fn take(places: Arc<Semaphore>) -> OwnedSemaphorePermit {
    places.acquire_owned().await.expect("a line is never closed")
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn requests_for_a_dead_group_are_bounded_and_leave_room_for_the_other_groups() {
        for takes_over in [false, true] {
            let (chores, running) = (Arc::<Chores>::default(), Arc::new(AtomicUsize::new(0)));
            let flood = std::iter::repeat_with(|| {
                let running = running.clone();
                let hang = async move {
                    running.fetch_add(1, Relaxed);
                    pending::<Result<(), Refusal>>().await
                };
                tokio::spawn(chores.clone().run((Kind::Finding, Some(1)), async move {
                    if takes_over { AwaitingTakeover::in_group(1)?.lead(hang).await } else { hang.await }
                }))
            });
            let flood: Vec<_> = flood.take(10_000).collect();
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert_eq!(running.load(Relaxed), AT_ONCE);
            assert!(flood.iter().filter(|it| !it.is_finished()).count() <= MOST_IN_LINES / 2);
            let other = async { AwaitingTakeover::in_group(0)?.lead(async { Ok(()) }).await };
            assert_eq!(chores.run((Kind::Finding, Some(0)), other).now_or_never(), Some(Ok(())));
        }
    }
}
