//! Reading from Linux how much processor time this server uses, waits for, and could still have.

use std::collections::HashMap;
use std::num::NonZero;
use std::time::{Duration, Instant};

use procfs::process::{Process, Task};
use procfs::{CurrentSI, KernelStats};
use rustix::thread::sched_getaffinity;
use rustix::time::{ClockId, clock_gettime};

use crate::placement::Usage;

/// Says what has gone on since it was last asked, if it can. A server that can't say is neither relieved nor given more.
pub type Gauge = Box<dyn FnMut() -> Option<Usage> + Send>;

/// What `net::reactors` calls its threads.
const REACTOR: &str = "lane";

/// The gauge of this process and its machine.
pub fn of_this_process() -> Gauge {
    let mut last = Counters::read();
    Box::new(move || {
        let before = std::mem::replace(&mut last, Counters::read())?;
        Some(last.as_ref()?.since(&before))
    })
}

struct Counters {
    read: Instant,
    used: Duration,
    /// For each core that the process may run on.
    idle: HashMap<usize, Duration>,
    /// For each reactor, how long it has run and how long it has waited for a core.
    reactors: HashMap<i32, [Duration; 2]>,
}

impl Counters {
    fn read() -> Option<Self> {
        let (allowed, cores) = (sched_getaffinity(None).ok()?, KernelStats::current().ok()?.cpu_time);
        let cores = cores.iter().enumerate().filter(|(number, _)| allowed.is_set(*number));
        let idle = |it: &procfs::CpuTime| it.idle_duration() + it.iowait_duration().unwrap_or_default();
        let of_reactor = |task: Task| {
            let times = task.stat().is_ok_and(|it| it.comm == REACTOR).then(|| task.schedstat())?.ok()?;
            Some((task.tid, [times.sum_exec_runtime, times.run_delay].map(Duration::from_nanos)))
        };
        Some(Self {
            read: Instant::now(),
            used: clock_gettime(ClockId::ProcessCPUTime).try_into().ok()?,
            idle: cores.map(|(number, core)| (number, idle(core))).collect(),
            reactors: Process::myself().ok()?.tasks().ok()?.flatten().filter_map(of_reactor).collect(),
        })
    }

    fn since(&self, before: &Self) -> Usage {
        let rate = |now: Duration, then| now.saturating_sub(then).div_duration_f32(self.read - before.read);
        let reactors = self.reactors.iter().map(|(thread, now)| {
            let then = before.reactors.get(thread).copied().unwrap_or_default();
            (rate(now[0], then[0]), rate(now[1], then[1]))
        });
        let (running, waiting) =
            reactors.max_by(|a, b| (a.0 + a.1).total_cmp(&(b.0 + b.1))).unwrap_or_default();
        Usage {
            // Unlike the set of cores, this heeds a quota.
            cores: std::thread::available_parallelism().map_or(1, NonZero::get) as f32,
            used: rate(self.used, before.used),
            idle: self.idle.iter().filter_map(|(core, now)| Some(rate(*now, *before.idle.get(core)?))).sum(),
            running,
            waiting,
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_reactor_that_works_is_seen_to() {
    let (mut reactors, mut gauge) = (crate::net::Reactors::default(), of_this_process());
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
