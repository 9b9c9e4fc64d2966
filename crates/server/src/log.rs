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
    if pagefold_format::knob!("DEPTH", 1) > 1 {
        return run_overlapping(store, ready).await;
    }
    let (mut n, mut t_idle, mut t_linger, mut t_write, mut t_settle, mut t_bytes, mut t_late) =
        (0u32, Duration::ZERO, Duration::ZERO, Duration::ZERO, Duration::ZERO, 0, 0);
    let mut ended = std::time::Instant::now();
    while let Some(first) = ready.recv().await {
        let woke = std::time::Instant::now();
        let budget = Duration::from_micros(if pagefold_format::knob!("ACKS", 1) == 2 {
            0
        } else {
            pagefold_format::knob!("LINGER", 800)
        });
        while first.heirs.load(std::sync::atomic::Ordering::Relaxed) && ended.elapsed() < budget {
            std::thread::yield_now();
        }
        t_late += u32::from(first.heirs.load(std::sync::atomic::Ordering::Relaxed));
        let began = std::time::Instant::now();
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
            let durable = write(&*store, batch).await;
            (t_idle, t_linger, t_write, t_settle) = (
                t_idle + (woke - ended),
                t_linger + (began - woke),
                t_write + (durable - began),
                t_settle + durable.elapsed(),
            );
            (n, t_bytes) = (n + 1, t_bytes + bytes);
            ended = std::time::Instant::now();
            if n == 1000 {
                eprintln!(
                    "ROUND idle {:?} linger {:?} write {:?} settle {:?} bytes {} late {t_late}",
                    t_idle / n,
                    t_linger / n,
                    t_write / n,
                    t_settle / n,
                    t_bytes / 1000
                );
                (n, t_idle, t_linger, t_write, t_settle, t_bytes, t_late) = Default::default();
            }
            LOG_WRITES.observe(began.elapsed().as_secs_f64());
        }
    }
}

/// Sends the same writes until their fate is known. Each is guarded by the version before it, so a repeat
/// changes nothing, and no version is given to anything else meanwhile.
async fn write(store: &dyn CommitStore, batch: Vec<(Arc<Owner>, Write)>) -> std::time::Instant {
    let (give_up, mut in_doubt) = (Instant::now() + PATIENCE, false);
    let error = loop {
        match store.write(batch.iter().map(|(_, write)| write.clone()).collect()).await {
            Ok(held) => {
                let durable = std::time::Instant::now();
                for ((owner, _), held) in batch.into_iter().zip(held) {
                    if held {
                        owner.settle(Fate::Durable);
                    } else {
                        tokio::spawn(owner.investigate());
                    }
                }
                return durable;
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
    std::time::Instant::now()
}

/// Experiment: a commit that others queue behind starts a write of its own while another is under way.
async fn run_overlapping(store: Arc<dyn CommitStore>, mut ready: mpsc::UnboundedReceiver<Arc<Owner>>) {
    use futures::StreamExt;
    let mut flights = futures::stream::FuturesOrdered::new();
    let (mut n, mut redone, mut time, mut since) = (0, 0, Duration::ZERO, Instant::now());
    let mut ended = Instant::now();
    loop {
        tokio::select! {
            biased;
            Some(done) = flights.next() => {
                let (owner, write, mut held, began): (Arc<Owner>, Write, bool, Instant) = done;
                if !held {
                    redone += 1;
                    held = store.write(vec![write]).await.is_ok_and(|held| held[0]);
                }
                (n, time) = (n + 1, time + began.elapsed());
                owner.settle(if held { Fate::Durable } else { Fate::Unknown });
                ended = Instant::now();
                if n == 1000 {
                    eprintln!("ROUND every {:?} write {:?} redone {redone}", since.elapsed() / n, time / n);
                    (n, redone, time, since) = (0, 0, Duration::ZERO, Instant::now());
                }
            }
            owner = ready.recv() => {
                let Some(owner) = owner else { return };
                let budget = Duration::from_micros(pagefold_format::knob!("LINGER", 800));
                while flights.is_empty() && owner.heirs.load(std::sync::atomic::Ordering::Relaxed) && ended.elapsed() < budget {
                    std::thread::yield_now();
                }
                let Some(write) = owner.next_write() else { continue };
                let (store, began) = (store.clone(), Instant::now());
                flights.push_back(async move {
                    let held = store.write(vec![write.clone()]).await.is_ok_and(|held| held[0]);
                    (owner, write, held, began)
                });
            }
        }
    }
}
