//! Group commit: one writer for each group of the commit store.
//!
//! There is no timer. Whatever was ordered during one write goes in the next, across databases.

use std::sync::Arc;
use std::time::Duration;

use pagefold_store::{CommitStore, MAX_WRITE_BYTES, MAX_WRITE_OPS, StoreError, Write};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::monitor::LOG_WRITES;
use crate::owner::Owner;

/// How long a write is tried again: enough for the store to replace its leader a few times.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// What became of a write.
pub enum Fate {
    /// It is durable.
    Durable,
    /// It was not made, and never will be.
    Refused(String),
    /// Only the next owner, having fenced this one, can tell.
    Unknown,
}

/// The way to a group's writer, which ends when the last of these is dropped.
#[derive(Clone)]
pub struct Log(mpsc::UnboundedSender<Arc<Owner>>);

impl Log {
    /// Starts a writer on a thread of its own, where no request can delay it.
    pub fn on_own_thread(store: Arc<dyn CommitStore>) -> Self {
        let (log, writer) = Self::new(store);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("the log writer needs a few file descriptors");
        let thread = std::thread::Builder::new().name("log".into()).spawn(move || runtime.block_on(writer));
        thread.expect("the log writer needs a thread");
        log
    }

    /// A log, and the writer that must be run for it.
    pub fn new(store: Arc<dyn CommitStore>) -> (Self, impl Future<Output = ()>) {
        let (sender, ready) = mpsc::unbounded_channel();
        (Self(sender), run(store, ready))
    }

    /// Says that an owner has something to write. It must not say so again until that is settled, which
    /// is what bounds the queue.
    pub fn submit(&self, owner: Arc<Owner>) {
        if let Err(mpsc::error::SendError(owner)) = self.0.send(owner) {
            tokio::spawn(async move { owner.stop() });
        }
    }
}

async fn run(store: Arc<dyn CommitStore>, mut ready: mpsc::UnboundedReceiver<Arc<Owner>>) {
    while let Some(first) = ready.recv().await {
        let (mut batch, mut bytes, mut ops) = (Vec::new(), 0, 0);
        for owner in [first].into_iter().chain(std::iter::from_fn(|| ready.try_recv().ok())) {
            let Some(write) = owner.next_write() else { continue };
            (bytes, ops) = (bytes + write.bytes(), ops + write.op_count());
            batch.push((owner, write));
            if bytes > MAX_WRITE_BYTES / 2 || ops > MAX_WRITE_OPS / 2 {
                break;
            }
        }
        if !batch.is_empty() {
            let began = Instant::now();
            write(&*store, batch).await;
            LOG_WRITES.observe(began.elapsed().as_secs_f64());
        }
    }
}

/// Sends the same writes until their fate is known. Each is guarded by the version before it, so a repeat
/// changes nothing, and no version is given to anything else meanwhile.
async fn write(store: &dyn CommitStore, batch: Vec<(Arc<Owner>, Write)>) {
    let (give_up, mut in_doubt) = (Instant::now() + PATIENCE, false);
    let error = loop {
        match store.write(batch.iter().map(|(_, write)| write.clone()).collect()).await {
            Ok(held) => {
                for ((owner, _), held) in batch.into_iter().zip(held) {
                    if held {
                        owner.settle(Fate::Durable);
                    } else {
                        tokio::spawn(owner.investigate());
                    }
                }
                return;
            }
            Err(error) => {
                in_doubt |= matches!(error, StoreError::Unknown(_));
                if Instant::now() > give_up {
                    break error;
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    };
    tracing::warn!(%error, "gave up on a write to the log");
    for (owner, _) in batch {
        owner.settle(if in_doubt { Fate::Unknown } else { Fate::Refused(error.to_string()) });
    }
}
