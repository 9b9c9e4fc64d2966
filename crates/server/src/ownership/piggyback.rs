//! Renewing a lease in a write that the log makes anyway.
//!
//! A write costs etcd some twenty times what one more key in it does. So a renewal that has time waits a moment for the log's
//! next write, and goes by itself only if none comes.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use pagefold_store::{CommitStore, Entries, MAX_WRITE_OPS, StoreError, Write};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// A larger write of the log would make the renewal late.
const LARGEST_CARRIER: usize = 128 << 10;

type Outcome = Result<Vec<bool>, StoreError>;
/// A renewal's write, and where to say at what uptime it was sent and what came of it.
type Waiting = (Vec<Write>, oneshot::Sender<(Duration, Outcome)>);

tokio::task_local! {
    static RENEWAL: Cell<Stage>;
}

#[derive(Clone, Copy)]
enum Stage {
    MayWait(Duration),
    /// Nothing was sent before this uptime.
    Sent(Duration),
}

/// Makes a renewal, whose first write may wait for so long. If it has waited, says until what uptime.
pub async fn waiting_up_to<T>(time: Duration, renewal: impl Future<Output = T>) -> (T, Option<Duration>) {
    let renew = async {
        match (renewal.await, RENEWAL.with(Cell::get)) {
            (outcome, Stage::Sent(at)) => (outcome, Some(at)),
            (outcome, Stage::MayWait(_)) => (outcome, None),
        }
    };
    RENEWAL.scope(Cell::new(Stage::MayWait(time)), renew).await
}

/// Joins the connections of a group's log and of its renewals, and returns them in that order.
pub fn join(stores: [Arc<dyn CommitStore>; 2], uptime: fn() -> Duration) -> [Arc<dyn CommitStore>; 2] {
    let ([log, renewals], waiting) = (stores, Arc::<Mutex<_>>::default());
    [(log, true), (renewals, false)]
        .map(|(store, is_log)| Arc::new(Joined { store, is_log, uptime, waiting: waiting.clone() }) as _)
}

struct Joined {
    store: Arc<dyn CommitStore>,
    is_log: bool,
    uptime: fn() -> Duration,
    waiting: Arc<Mutex<Option<Waiting>>>,
}

impl Joined {
    async fn carry(&self, mut writes: Vec<Write>) -> Outcome {
        let has_room = |_: &mut Waiting| {
            writes.iter().map(Write::bytes).sum::<usize>() <= LARGEST_CARRIER
                && writes.iter().map(Write::op_count).sum::<usize>() <= MAX_WRITE_OPS / 2
        };
        let waiting = self.waiting.lock().take_if(has_room).filter(|(_, tell)| !tell.is_closed());
        let Some((renewal, tell)) = waiting else { return self.store.write(writes).await };
        let (own, sent) = (writes.len(), (self.uptime)());
        writes.extend(renewal);
        let mut outcome = self.store.write(writes).await;
        _ = tell
            .send((sent, outcome.as_mut().map(|held| held.split_off(own)).map_err(|error| error.clone())));
        outcome
    }

    async fn renew(&self, writes: Vec<Write>) -> Outcome {
        let time = match RENEWAL.try_with(Cell::get) {
            Ok(Stage::MayWait(time)) if !time.is_zero() => time,
            _ => return self.store.write(writes).await,
        };
        let (tell, mut told) = oneshot::channel();
        *self.waiting.lock() = Some((writes.clone(), tell));
        let carried = match timeout(time, &mut told).await {
            Ok(carried) => carried,
            Err(_) if self.waiting.lock().take_if(|(waiting, _)| *waiting == writes).is_some() => {
                Ok(((self.uptime)(), self.store.write(writes).await))
            }
            Err(_) => told.await,
        };
        let (sent, outcome) =
            carried.map_err(|_| StoreError::Unknown("the log's write was given up".into()))?;
        RENEWAL.with(|stage| stage.set(Stage::Sent(sent)));
        outcome
    }
}

#[async_trait]
impl CommitStore for Joined {
    async fn get(&self, key: Bytes) -> Result<Option<Bytes>, StoreError> {
        self.store.get(key).await
    }

    async fn scan(&self, range: Range<Bytes>, limit: usize) -> Result<Entries, StoreError> {
        self.store.scan(range, limit).await
    }

    fn scan_replicas(
        &self,
        range: Range<Bytes>,
        limit: usize,
        with_values: bool,
    ) -> BoxStream<'_, Result<Entries, StoreError>> {
        self.store.scan_replicas(range, limit, with_values)
    }

    fn group_id(&self) -> Option<u64> {
        self.store.group_id()
    }

    fn is_exclusive(&self) -> bool {
        self.store.is_exclusive()
    }

    fn leader(&self) -> Option<&str> {
        self.store.leader()
    }

    async fn write(&self, writes: Vec<Write>) -> Outcome {
        if self.is_log { self.carry(writes).await } else { self.renew(writes).await }
    }
}
