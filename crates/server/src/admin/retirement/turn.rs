//! Only one step of a retirement runs at a time in a cluster. The pack store has no compare-and-swap, so the turn is a lease
//! in the first commit group.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures::future::{Either, select};
use pagefold_protocol::Refusal;
use pagefold_protocol::storage::Retirement;
use pagefold_store::gauge::ASK_EVERY;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout_at};

use crate::commit_store::groups::Group;
use crate::commit_store::keys::Key;

const RENEW_EVERY: Duration = Duration::from_millis(500);
const LASTS: Duration = Duration::from_secs(10);
/// After a step was broken off, its last changes get this long to arrive, and to be known to every server.
const TO_SETTLE: Duration = ASK_EVERY.saturating_add(Duration::from_secs(2));
/// A waiting step that has not seen the turn for this long may have missed a later one, which it must not undo. Closing a cell takes longer.
const LONGEST_BLINK: Duration = ASK_EVERY.saturating_sub(Duration::from_secs(2));

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Lease {
    holder: u64,
    renewals: u64,
    cell: u16,
    is_cancelled: bool,
}

/// The right to take a step.
pub struct Turn {
    first: Arc<Group>,
    holder: u64,
    is_cancelled: AtomicBool,
}

fn key(first: &Group) -> Key<'_, Lease> {
    Key::new(&first.records, "retiring".into())
}

impl Turn {
    pub fn new(first: Arc<Group>) -> Self {
        Self { first, holder: fastrand::u64(..), is_cancelled: false.into() }
    }

    /// Waits for the turn, and does the work for as long as it has that.
    pub async fn run(
        &self,
        step: Retirement,
        work: impl Future<Output = Result<(), Refusal>>,
    ) -> Result<(), Refusal> {
        let taken = self.take(step).await?;
        // In this order, a server that wakes from a pause does no more of the work.
        match select(pin!(self.keep(taken)), pin!(work)).await {
            Either::Left(_) => Err(held_up()),
            Either::Right((outcome, _)) => {
                _ = give_back(&self.first, self.holder).await;
                outcome
            }
        }
    }

    /// Whether a step waits that will open this one's cell again.
    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(SeqCst)
    }

    async fn take(&self, step: Retirement) -> Result<Instant, Refusal> {
        let (Retirement::Close { cell, .. } | Retirement::Copy { cell, .. } | Retirement::Reopen(cell)) =
            step;
        let own = Lease { holder: self.holder, renewals: 0, cell, is_cancelled: false };
        let (key, mut last, mut since) = (key(&self.first), None, Instant::now());
        let unless_blind =
            |since: Instant| (since.elapsed() < LONGEST_BLINK).then_some(()).ok_or_else(held_up);
        let mut looked = Instant::now();
        loop {
            let (asked, found, now) = (Instant::now(), key.get().await?, Instant::now());
            unless_blind(std::mem::replace(&mut looked, asked))?;
            if found != last {
                (last, since) = (found, now);
            }
            if found.is_none() || now > since + LASTS + TO_SETTLE {
                if key.swap(found.as_ref(), Some(&own)).await? {
                    return unless_blind(asked).map(|()| now);
                }
            } else if let (Retirement::Reopen(_), Some(other)) = (step, found)
                && other.cell == cell
                && !other.is_cancelled
            {
                key.swap(Some(&other), Some(&Lease { is_cancelled: true, ..other })).await?;
            }
            sleep(RENEW_EVERY).await;
        }
    }

    /// Ends when the turn may be lost.
    async fn keep(&self, mut renewed: Instant) {
        loop {
            sleep(RENEW_EVERY).await;
            let asked = Instant::now();
            match timeout_at(renewed + LASTS, self.renew()).await {
                Ok(Ok(true)) if renewed.elapsed() < LASTS => renewed = asked,
                Ok(Err(_)) if renewed.elapsed() < LASTS => {}
                _ => return,
            }
        }
    }

    async fn renew(&self) -> Result<bool, Refusal> {
        let key = key(&self.first);
        while let Some(old) = key.get().await?.filter(|it| it.holder == self.holder) {
            self.is_cancelled.store(old.is_cancelled, SeqCst);
            if key.swap(Some(&old), Some(&Lease { renewals: old.renewals + 1, ..old })).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn held_up() -> Refusal {
    Refusal::Unavailable(
        "the server was held up, or cut off from the first etcd group; run this again".into(),
    )
}

async fn give_back(first: &Group, holder: u64) -> Result<(), Refusal> {
    while let Some(old) = key(first).get().await?.filter(|it| it.holder == holder) {
        key(first).swap(Some(&old), None).await?;
    }
    Ok(())
}

/// A step is dropped halfway if its client leaves.
impl Drop for Turn {
    fn drop(&mut self) {
        let (first, holder) = (Arc::downgrade(&self.first), self.holder);
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn(async move {
                sleep(TO_SETTLE).await;
                give_back(&*first.upgrade()?, holder).await.ok()
            });
        }
    }
}
