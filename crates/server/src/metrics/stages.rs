//! How long requests spend in each stage of their way through a server. It is always on.
//!
//! A request's [`StageTimer`] rides on its reply, and each stage lasts until the next is entered. So a request's stages add up
//! to all the time from its decoding to its answer. One that enters a stage again, as after a page had to be loaded for the
//! sequencer, counts there again.
//!
//! The library's histogram has one lock, which every thread would take several times for each request, and some of those under an
//! owner's lock. These counts are atomic instead, and each thread has a copy that it seldom shares.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

/// The first ends at a microsecond and each later one at twice the last, up to 17 s. One more has the rest.
const BUCKETS: usize = 26;
const SHARDS: usize = 16;
/// The histogram of whole requests follows those of their stages.
const WHOLE: usize = Stage::COUNT;

/// The way that a request takes.
#[derive(Clone, Copy)]
pub enum Path {
    /// It needs only the reader.
    Read,
    /// It asks for a turn, a lock or ids.
    Turn,
    Commit,
}

/// They are in the order in which requests pass them.
#[derive(Clone, Copy)]
pub enum Stage {
    /// Its token and its memory are checked. A new transaction waits here while the server is busy.
    Admit,
    /// The pages that the sequencer will need are brought into memory, and a commit's deltas are applied.
    Prepare,
    /// It waits for a thread to hand it to the sequencer.
    Queue,
    /// The sequencer has it. That is validation, and any wait for other writers.
    Order,
    /// The pages for its answer are found, in memory or in packs.
    Pages,
    /// It has a version, and waits for the log writer to take it.
    Batch,
    /// The commit store makes it durable.
    Write,
    /// It enters the history, and those who waited for it are served.
    Apply,
    /// Its answer is encoded, and given to the socket.
    Answer,
}

impl Path {
    const ALL: [Self; 3] = [Self::Read, Self::Turn, Self::Commit];

    fn label(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Turn => "turn",
            Self::Commit => "commit",
        }
    }

    fn stages(self) -> &'static [Stage] {
        use Stage::*;
        match self {
            Self::Read => &[Admit, Pages, Answer],
            Self::Turn => &[Admit, Prepare, Queue, Order, Pages, Answer],
            Self::Commit => &[Admit, Prepare, Queue, Order, Batch, Write, Apply, Answer],
        }
    }
}

impl Stage {
    const COUNT: usize = Self::Answer as usize + 1;

    fn label(self) -> &'static str {
        match self {
            Self::Admit => "admit",
            Self::Prepare => "prepare",
            Self::Queue => "queue",
            Self::Order => "order",
            Self::Pages => "pages",
            Self::Batch => "batch",
            Self::Write => "write",
            Self::Apply => "apply",
            Self::Answer => "answer",
        }
    }
}

/// Times one request. Its last stage ends when this is dropped.
pub struct StageTimer {
    /// Nothing is counted for a request that takes none of the paths, or is refused before it reaches an owner.
    path: Option<Path>,
    stage: Stage,
    since: Instant,
    began: Instant,
}

impl StageTimer {
    /// For a request that has just been decoded.
    pub fn start() -> Self {
        let began = Instant::now();
        Self { path: None, stage: Stage::Admit, since: began, began }
    }

    /// Says that the request has been admitted, and where it goes.
    pub fn set_out(&mut self, path: Path) {
        self.path = Some(path);
        self.enter(path.stages()[1]);
    }

    pub fn enter(&mut self, stage: Stage) {
        if self.path.is_some() {
            self.enter_at(stage, Instant::now());
        }
    }

    /// The same, for many requests at once, or for a moment at which the request was not at hand.
    pub fn enter_at(&mut self, stage: Stage, at: Instant) {
        if let Some(path) = self.path {
            let shard = &HISTOGRAMS[SHARD.with(|shard| *shard)];
            shard[path as usize][self.stage as usize].observe(at.saturating_duration_since(self.since));
            (self.stage, self.since) = (stage, at);
        }
    }
}

impl Drop for StageTimer {
    fn drop(&mut self) {
        self.enter(self.stage);
        if let Some(path) = self.path {
            HISTOGRAMS[SHARD.with(|shard| *shard)][path as usize][WHOLE].observe(self.since - self.began);
        }
    }
}

/// Its alignment keeps it out of its neighbours' cache lines.
#[repr(align(64))]
struct Histogram {
    nanoseconds: AtomicU64,
    buckets: [AtomicU64; BUCKETS],
}

static HISTOGRAMS: [[[Histogram; WHOLE + 1]; Path::ALL.len()]; SHARDS] =
    [const { [const { [const { Histogram::new() }; _] }; _] }; _];

thread_local! {
    static SHARD: usize = {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        THREADS.fetch_add(1, Relaxed) % SHARDS
    };
}

impl Histogram {
    const fn new() -> Self {
        Self { nanoseconds: AtomicU64::new(0), buckets: [const { AtomicU64::new(0) }; BUCKETS] }
    }

    fn observe(&self, time: Duration) {
        let nanoseconds = time.as_nanos() as u64;
        self.nanoseconds.fetch_add(nanoseconds, Relaxed);
        let bucket = nanoseconds.div_ceil(1000).next_power_of_two().ilog2() as usize;
        self.buckets[bucket.min(BUCKETS - 1)].fetch_add(1, Relaxed);
    }
}

/// The sum of some histograms: their seconds, and each bucket's upper bound and count.
fn total<'a>(shards: impl Iterator<Item = &'a Histogram> + Clone) -> (f64, [(f64, u64); BUCKETS]) {
    let seconds = shards.clone().map(|it| it.nanoseconds.load(Relaxed) as f64 / 1e9).sum();
    let bound = |bucket| if bucket == BUCKETS - 1 { f64::INFINITY } else { f64::from(1 << bucket) / 1e6 };
    let count = |bucket: usize| shards.clone().map(|it| it.buckets[bucket].load(Relaxed)).sum();
    (seconds, std::array::from_fn(|bucket| (bound(bucket), count(bucket))))
}

/// The histograms of all of this process's requests, as metrics.
#[derive(Debug)]
pub struct StageMetrics;

impl Collector for StageMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let encode = |mut metric: MetricEncoder, path: Path, index: usize| {
            let (seconds, buckets) = total(HISTOGRAMS.iter().map(|it| &it[path as usize][index]));
            let count = buckets.iter().map(|(_, count)| count).sum();
            metric.encode_histogram::<NoLabelSet>(seconds, count, &buckets, None)
        };
        let help = "How long requests spent in each stage";
        let mut family = encoder.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
        for path in Path::ALL {
            for &stage in path.stages() {
                let labels = [("request", path.label()), ("stage", stage.label())];
                encode(family.encode_family(&labels)?, path, stage as usize)?;
            }
        }
        let help = "How long requests took, from their decoding to their answers";
        let mut family = encoder.encode_descriptor("request_seconds", help, None, MetricType::Histogram)?;
        for path in Path::ALL {
            encode(family.encode_family(&[("request", path.label())])?, path, WHOLE)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_counts_in_the_first_bucket_that_it_does_not_exceed() {
        let shards = [Histogram::new(), Histogram::new()];
        for (place, nanoseconds) in [0, 1000, 1001, 4000, 3_600_000_000_000].into_iter().enumerate() {
            shards[place % 2].observe(Duration::from_nanos(nanoseconds));
        }
        let (seconds, buckets) = total(shards.iter());
        let used = Vec::from_iter(buckets.into_iter().filter(|(_, count)| *count > 0));
        assert_eq!(used, [(1e-6, 2), (2e-6, 1), (4e-6, 1), (f64::INFINITY, 1)]);
        assert!((seconds - 3_600.000_006_001).abs() < 1e-9);
    }
}
