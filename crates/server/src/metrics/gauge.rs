//! Reading from Linux how much processor time this server uses, waits for, and could still have, and how full its link is.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZero;
use std::path::Path;
use std::time::{Duration, Instant};

use procfs::net::{DeviceStatus, dev_status};
use procfs::process::{Process, Task};
use procfs::{CurrentSI, KernelStats};
use rustix::thread::sched_getaffinity;
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64;

use crate::placement::Usage;

/// Says what has gone on since it was last asked, if it can. A server that can't say is neither relieved nor given more.
pub type Gauge = Box<dyn FnMut() -> Option<Usage> + Send>;

/// What `net::reactors` calls its threads.
const REACTOR: &str = "lane";

/// The gauge of this process and its machine. Unless it is given the link's bytes a second, it goes by the network card's.
/// If it `is_supervised`, its parent's other children are the cluster's too.
pub fn of_this_process(is_supervised: bool, link_speed: Option<f32>) -> Gauge {
    let mut last = Counters::read(is_supervised);
    Box::new(move || {
        let before = std::mem::replace(&mut last, Counters::read(is_supervised))?;
        Some(last.as_ref()?.since(&before, link_speed))
    })
}

struct Counters {
    read: Instant,
    used: Duration,
    /// The part of that which requests could have had.
    spare: Duration,
    /// For each core that the process may run on, how long it has been idle, how long busy, and how long kept waiting by the host.
    cores: BTreeMap<usize, [Duration; 3]>,
    /// What each of the supervisor's children has used.
    nodes: HashMap<u32, Duration>,
    /// For each reactor, how long it has run and how long it has waited for a core.
    reactors: HashMap<i32, [Duration; 2]>,
    interfaces: HashMap<String, DeviceStatus>,
}

impl Counters {
    fn read(is_supervised: bool) -> Option<Self> {
        let (allowed, cores) = (sched_getaffinity(None).ok()?, KernelStats::current().ok()?.cpu_time);
        let cores = cores.iter().enumerate().filter(|(number, _)| allowed.is_set(*number));
        let times = |it: &procfs::CpuTime| {
            let interrupts = it.irq.unwrap_or_default() + it.softirq.unwrap_or_default();
            let (idle, busy) = (it.idle + it.iowait.unwrap_or_default(), it.user + it.nice + it.system);
            [idle, busy + interrupts, it.steal.unwrap_or_default()].map(time_of)
        };
        let of_reactor = |task: Task| {
            let times = task.stat().is_ok_and(|it| it.comm == REACTOR).then(|| task.schedstat())?.ok()?;
            Some((task.tid, [times.sum_exec_runtime, times.run_delay].map(Duration::from_nanos)))
        };
        Some(Self {
            read: Instant::now(),
            used: clock_gettime(ClockId::ProcessCPUTime).try_into().ok()?,
            spare: pagefold_history::spare_time_used(),
            cores: cores.map(|(number, core)| (number, times(core))).collect(),
            nodes: is_supervised.then(other_nodes).flatten().unwrap_or_default(),
            reactors: Process::myself().ok()?.tasks().ok()?.flatten().filter_map(of_reactor).collect(),
            interfaces: dev_status().unwrap_or_default(),
        })
    }

    fn since(&self, before: &Self, link_speed: Option<f32>) -> Usage {
        let rate = |now: Duration, then| now.saturating_sub(then).div_duration_f32(self.read - before.read);
        let reactors = self.reactors.iter().map(|(thread, now)| {
            let then = before.reactors.get(thread).copied().unwrap_or_default();
            (rate(now[0], then[0]), rate(now[1], then[1]))
        });
        let (running, waiting) =
            reactors.max_by(|a, b| (a.0 + a.1).total_cmp(&(b.0 + b.1))).unwrap_or_default();
        let links = self.interfaces.iter().filter(|(name, _)| *name != "lo").filter_map(|(name, now)| {
            let then = before.interfaces.get(name)?;
            let bytes = now
                .sent_bytes
                .checked_sub(then.sent_bytes)?
                .max(now.recv_bytes.checked_sub(then.recv_bytes)?);
            (bytes > 0).then(|| (link_speed.or_else(|| speed_of_card(name)), bytes))
        });
        let (link_speed, bytes) =
            links.max_by_key(|(speed, bytes)| (speed.is_some(), *bytes)).unwrap_or_default();
        let [idle, busy, stolen] = [0, 1, 2].map(|at| -> f32 {
            self.cores.iter().filter_map(|(core, now)| Some(rate(now[at], before.cores.get(core)?[at]))).sum()
        });
        let nodes: f32 =
            self.nodes.iter().filter_map(|(id, now)| Some(rate(*now, *before.nodes.get(id)?))).sum();
        let used = rate(self.used, before.used);
        // A merge fills whatever is idle for as long as it lasts, which is no reason to move anything.
        let spare = rate(self.spare, before.spare).min(used);
        // Unlike the set of cores, this heeds a quota.
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let usage = Usage {
            link_speed: link_speed.unwrap_or(f32::INFINITY),
            carried: bytes as f32 / (self.read - before.read).as_secs_f32(),
            foreign: (busy - used - nodes).max(0.0),
            cores: cores as f32,
            core_set: self.core_set(cores < self.cores.len()),
            used: used - spare,
            idle: idle + spare,
            running,
            waiting,
            stolen: 0.0,
            speed: speed(),
        };
        usage.slowed(busy, stolen, (used + nodes - busy).max(0.0))
    }

    /// A quota is shared by the processes of one control group.
    fn core_set(&self, has_quota: bool) -> u64 {
        let group = has_quota.then(|| std::fs::read_to_string("/proc/self/cgroup").ok());
        xxh3_64(format!("{:?} {group:?}", self.cores.keys()).as_bytes())
    }
}

/// Times some 0.05 ms of branches and loads, like a server's own work. The best of a few tries has met no interrupt.
fn speed() -> Option<f32> {
    let processor_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok();
    let time = |seed| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (numbers, began) = ([(); 512].map(|()| rng.u32(..)), processor_time()?);
        std::hint::black_box(BTreeMap::from_iter(numbers.map(|it| (it.to_string(), it))));
        processor_time()?.checked_sub(began).filter(|it| !it.is_zero())
    };
    Some((0..3).filter_map(time).min()?.as_secs_f32().recip())
}

fn time_of(ticks: u64) -> Duration {
    Duration::from_millis(ticks * 1000 / procfs::ticks_per_second())
}

fn other_nodes() -> Option<HashMap<u32, Duration>> {
    let threads = Process::new(std::os::unix::process::parent_id() as i32).ok()?.tasks().ok()?;
    let children = threads.flatten().flat_map(|thread| thread.children().unwrap_or_default());
    let used =
        |id: u32| Process::new(id as i32).ok()?.stat().ok().map(|it| (id, time_of(it.utime + it.stime)));
    Some(children.filter(|id| *id != std::process::id()).filter_map(used).collect())
}

/// In bytes a second. A tunnel or a bridge names a speed too, which means nothing.
fn speed_of_card(name: &str) -> Option<f32> {
    let folder = Path::new("/sys/class/net").join(name);
    let speed = folder.join("device").exists().then(|| std::fs::read_to_string(folder.join("speed")))?;
    Some(speed.ok()?.trim().parse::<NonZero<u32>>().ok()?.get() as f32 * 1e6 / 8.0)
}

#[cfg(test)]
#[tokio::test]
async fn a_reactor_that_works_is_seen_to() {
    let (mut reactors, mut gauge) = (crate::net::Reactors::default(), of_this_process(false, None));
    let (done, is_done) = tokio::sync::oneshot::channel();
    let work = async move |_, _| {
        while clock_gettime(ClockId::ThreadCPUTime).tv_nsec < 50_000_000 {}
        done.send(()).unwrap();
    };
    reactors.spawn(work).unwrap();
    is_done.await.unwrap();
    let usage = gauge().unwrap();
    assert!(usage.running > 0.0 && usage.used > 0.0, "{usage:?}");
}
