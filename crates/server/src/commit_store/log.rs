//! Group commit: one writer for each group of the commit store.
//!
//! Whatever was ordered during one write goes in the next, across databases. When that starts depends on the
//! most [`Urgency`] among them. Each write is guarded by the version before it, so one that overtakes another
//! fails, and is made again in its turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, maybe_done};
use futures::stream::FuturesOrdered;
use pagefold_format::DatabaseId;
use pagefold_store::{CommitStore, MAX_WRITE_BYTES, MAX_WRITE_OPS, StoreError, Write, pressing_if};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::bustle::Bustle;
use crate::metrics::counters::LOG_WRITES;
use crate::owner::{Acknowledgement, Batch, Owner};

/// The writer wakes some eight times for a write, and on a small, busy machine would wait for a core each time.
const NICENESS: i32 = -10;
const FEW_CORES: usize = 4;
/// How long a write is tried again: enough for the store to replace its leader a few times.
const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_REST: Duration = Duration::from_millis(5);
/// From the start of one write to that of the next, for each database in the first.
const PERIOD_FOR_A_DATABASE: Duration = Duration::from_millis(2);
const LONGEST_PERIOD: Duration = Duration::from_millis(10);
const MOST_IN_FLIGHT: usize = 3;
/// Sending more acknowledgements than this takes longer than waking another thread to do it.
const FEW: usize = 2;
/// And sending so many takes longer than waking each one's reactor.
const MANY: usize = 12;

/// How soon a commit should be written.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// It holds up nothing but its own transaction. A log that serves many databases spaces such writes out.
    #[default]
    Low,
    /// As soon as the write under way is done, since more commits are waiting for it.
    Usual,
    /// At once, beside that write, since it holds the page that holds its database back.
    High,
}

/// What became of a write.
#[derive(Clone)]
pub enum Fate {
    /// It is durable.
    Durable,
    /// It was not made, and never will be.
    Refused(StoreError),
    /// Only the next owner, having fenced this one, can tell.
    Unknown,
}

/// The way to a group's writer, which ends when the last of these is dropped.
#[derive(Clone)]
pub struct Log {
    ready: mpsc::UnboundedSender<Arc<Owner>>,
    hurries: mpsc::UnboundedSender<Urgency>,
}

/// The writer's ends of those. They are apart so that it is not woken for each commit while it could do nothing for it.
struct Notices {
    ready: mpsc::UnboundedReceiver<Arc<Owner>>,
    hurries: mpsc::UnboundedReceiver<Urgency>,
}

impl Log {
    /// Starts a writer on a thread of its own, where no request can delay it.
    pub fn on_own_thread(store: Arc<dyn CommitStore>) -> Self {
        let (log, writer) = Self::new(store);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("the log writer needs a few file descriptors");
        let thread = std::thread::Builder::new().name("log".into()).spawn(move || {
            // On Linux this is for one thread. Without the privilege it only waits longer for a core.
            if std::thread::available_parallelism().is_ok_and(|cores| cores.get() <= FEW_CORES) {
                _ = rustix::process::nice(NICENESS);
            }
            runtime.block_on(pagefold_store::vital(writer))
        });
        thread.expect("the log writer needs a thread");
        log
    }

    /// A log, and the writer that must be run for it.
    pub fn new(store: Arc<dyn CommitStore>) -> (Self, impl Future<Output = ()>) {
        let (ready, hurries) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let notices = Notices { ready: ready.1, hurries: hurries.1 };
        (Self { ready: ready.0, hurries: hurries.0 }, run(store, notices, Handle::current()))
    }

    /// Says that an owner has something to write. It must not say so again until it has been asked for its
    /// batch, which is what bounds the queue.
    pub fn submit(&self, owner: &Arc<Owner>) {
        if self.ready.send(owner.clone()).is_err() {
            owner.stop();
        }
    }

    /// Says that what has been submitted is urgent.
    pub fn hurry(&self, urgency: Urgency) {
        // If the writer is gone, `submit` has dealt with it.
        let _ = self.hurries.send(urgency);
    }
}

async fn run(store: Arc<dyn CommitStore>, mut notices: Notices, shared: Handle) {
    // Whether a write under way has failed. Those that follow it fail too, and if more were sent beside them, that would never end.
    let has_failed = &AtomicBool::new(false);
    let (store, mut flights) = (&*store, FuturesOrdered::new());
    // What each of those carries.
    let mut carried = VecDeque::<Vec<Batch>>::new();
    let (mut ready, mut urgency, mut pace) = (VecDeque::new(), Urgency::Low, Pace::default());
    let mut bustle = Bustle::default();
    loop {
        let (mut durable, resume) = (None, pace.resume_at(&ready).filter(|_| flights.is_empty()));
        let is_idle = flights.is_empty() && ready.is_empty();
        tokio::select! {
            biased;
            Some(outcome) = flights.next() => {
                let batches = carried.pop_front().expect("each write has its batches");
                pace.ended(batches.len());
                if is_whole(&outcome) {
                    durable = Some(batches);
                } else {
                    land(store, batches, outcome, &shared).await;
                }
            }
            asked = notices.hurries.recv() => match asked {
                Some(asked) => urgency = urgency.max(asked),
                None => return,
            },
            Some(owner) = notices.ready.recv(), if is_idle => ready.push_back(owner),
            () = sleep_until(resume.unwrap_or_else(Instant::now)), if resume.is_some() => {}
        }
        urgency = std::iter::from_fn(|| notices.hurries.try_recv().ok()).fold(urgency, Urgency::max);
        ready.extend(std::iter::from_fn(|| notices.ready.try_recv().ok()));
        has_failed.fetch_and(!flights.is_empty(), Relaxed);
        let is_due = match urgency {
            Urgency::Low => {
                flights.is_empty() && pace.resume_at(&ready).is_none_or(|at| at <= Instant::now())
            }
            Urgency::Usual => flights.is_empty(),
            Urgency::High => flights.len() < MOST_IN_FLIGHT && !has_failed.load(Relaxed),
        };
        let mut has_launched = false;
        if is_due {
            pace.began(&ready);
            let batches = gather(&mut ready);
            urgency = if ready.is_empty() { Urgency::Low } else { Urgency::Usual };
            if !batches.is_empty() {
                let (writes, began) = (writes_of(&batches), Instant::now());
                let is_busy = |it: &&Batch| bustle.note(it.owner.ownership().listing.id, it.commits(), began);
                let is_pressing = batches.iter().filter(is_busy).count() > 0;
                carried.push_back(batches);
                has_launched = true;
                flights.push_back(
                    launch(async move {
                        let outcome = pressing_if(is_pressing, send(store, writes)).await;
                        has_failed.fetch_or(!is_whole(&outcome), Relaxed);
                        outcome
                    })
                    .await,
                );
            }
        }
        // Only now, so that the store works on the next write meanwhile.
        settle(durable.into_iter().flatten().map(|batch| (batch, Fate::Durable)), &shared);
        carried.back().filter(|_| has_launched).into_iter().flatten().for_each(Batch::prepare);
    }
}

/// Whether all of a write is plainly durable.
fn is_whole(outcome: &Result<Vec<bool>, StoreError>) -> bool {
    outcome.as_ref().is_ok_and(|held| !held.contains(&false))
}

/// Starts a write, and returns the rest of it once the store's connection, which runs on this thread too, has sent it.
async fn launch<T>(write: impl Future<Output = T>) -> impl Future<Output = T> {
    let mut write = Box::pin(maybe_done(write));
    if futures::poll!(write.as_mut()).is_pending() {
        tokio::task::yield_now().await;
    }
    async move {
        write.as_mut().await;
        write.as_mut().take_output().expect("it is done")
    }
}

/// A write costs etcd as much processor time as forty requests cost a server, whatever it holds. So after each,
/// the log rests for as long as it took, and lets commits gather. After one for many databases it rests for longer.
#[derive(Default)]
struct Pace {
    /// When the last write began, and one of its databases.
    last: Option<(Instant, DatabaseId)>,
    rests_until: Option<Instant>,
}

impl Pace {
    fn began(&mut self, ready: &VecDeque<Arc<Owner>>) {
        self.last = ready.back().map(|owner| (Instant::now(), owner.ownership().listing.id)).or(self.last);
    }

    fn ended(&mut self, databases: usize) {
        let period = (PERIOD_FOR_A_DATABASE * databases as u32).min(LONGEST_PERIOD);
        self.rests_until = self
            .last
            .map(|(began, _)| (Instant::now() + began.elapsed().min(LONGEST_REST)).max(began + period));
    }

    /// When to make a write that is not urgent. A database that has the log to itself never waits.
    fn resume_at(&self, ready: &VecDeque<Arc<Owner>>) -> Option<Instant> {
        let (_, last) = self.last?;
        self.rests_until.filter(|_| ready.iter().any(|owner| owner.ownership().listing.id != last))
    }
}

/// As many owners' batches as fit one write.
fn gather(ready: &mut VecDeque<Arc<Owner>>) -> Vec<Batch> {
    let (mut batches, mut bytes, mut ops) = (Vec::new(), 0, 0);
    while bytes <= MAX_WRITE_BYTES / 2
        && ops <= MAX_WRITE_OPS / 2
        && let Some(owner) = ready.pop_front()
    {
        if let Some(batch) = owner.contain(|| owner.clone().next_batch()) {
            (bytes, ops) = (bytes + batch.write.bytes(), ops + batch.write.op_count());
            batches.push(batch);
        }
    }
    batches
}

fn writes_of(batches: &[Batch]) -> Vec<Write> {
    batches.iter().map(|batch| batch.write.clone()).collect()
}

async fn send(store: &dyn CommitStore, writes: Vec<Write>) -> Result<Vec<bool>, StoreError> {
    let began = Instant::now();
    let outcome = store.write(writes).await;
    LOG_WRITES.observe(began.elapsed().as_secs_f64());
    outcome
}

/// Settles a write, now that all earlier ones are settled. Batches that are not plainly durable are sent again.
async fn land(
    store: &dyn CommitStore,
    batches: Vec<Batch>,
    outcome: Result<Vec<bool>, StoreError>,
    shared: &Handle,
) {
    let (mut durable, mut unsettled) = (Vec::new(), Vec::new());
    for (index, batch) in batches.into_iter().enumerate() {
        match &outcome {
            Ok(held) if held[index] => durable.push((batch, Fate::Durable)),
            _ => unsettled.push(batch),
        }
    }
    settle(durable, shared);
    if !unsettled.is_empty() {
        let fates = insist(store, &unsettled, matches!(outcome, Err(StoreError::Unknown(_)))).await;
        settle(unsettled.into_iter().zip(fates), shared);
    }
}

/// Sends the same batches until their fate is known. Their guards make a repeat change nothing, and no version
/// is given to anything else meanwhile.
async fn insist(store: &dyn CommitStore, batches: &[Batch], mut in_doubt: bool) -> Vec<Fate> {
    let give_up = Instant::now() + TIMEOUT;
    loop {
        match send(store, writes_of(batches)).await {
            Ok(held) => {
                let fate = async |(batch, held): (&Batch, bool)| {
                    if held || batch.has_landed().await { Fate::Durable } else { Fate::Unknown }
                };
                return join_all(batches.iter().zip(held).map(fate)).await;
            }
            Err(error) => {
                in_doubt |= matches!(error, StoreError::Unknown(_));
                if Instant::now() > give_up {
                    tracing::warn!(%error, "gave up on a write to the log");
                    return vec![if in_doubt { Fate::Unknown } else { Fate::Refused(error) }; batches.len()];
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

fn settle(batches: impl IntoIterator<Item = (Batch, Fate)>, shared: &Handle) {
    // The requests that this wakes must not run on the log's thread, where one that waits for a disk would stop all commits.
    let _shared = shared.enter();
    let acknowledgements = Vec::from_iter(batches.into_iter().flat_map(|(batch, fate)| batch.settle(fate)));
    if acknowledgements.len() >= MANY {
        return Acknowledgement::post_all(acknowledgements);
    }
    let is_quick = acknowledgements.len() <= FEW;
    let send_all = move || acknowledgements.into_iter().for_each(Acknowledgement::send);
    if is_quick {
        send_all();
    } else {
        shared.spawn(async { send_all() });
    }
}
