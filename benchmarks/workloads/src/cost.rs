//! The CPU time that processes use while a run is measured.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Instant;

use procfs::process::{Stat, all_processes};
use serde::Deserialize;

/// The role of the workers. Every other role is on the server side.
pub(crate) const CLIENT: &str = "client";

/// A process on this machine whose CPU time counts, as a cluster's `nodes.json` lists it.
#[derive(Clone, Deserialize)]
pub struct Process {
    /// What it is, such as `server` or `etcd`.
    pub role: String,
    /// Its id, while it runs.
    pub pid: Option<u32>,
    /// Whether it has children to do its work.
    #[serde(default)]
    pub forks: bool,
}

/// Sleeps through the period, and returns the CPU seconds that each role used in it.
pub(crate) fn cpu_during(processes: &[Process], start: Instant, end: Instant) -> BTreeMap<String, f64> {
    let ticks_at = |moment: Instant| -> Vec<Option<u64>> {
        sleep(moment.saturating_duration_since(Instant::now()));
        processes.iter().map(Process::ticks).collect()
    };
    let (before, after) = (ticks_at(start), ticks_at(end));
    let mut by_role = BTreeMap::new();
    for (process, (before, after)) in processes.iter().zip(before.into_iter().zip(after)) {
        let used = after.zip(before).map_or(0, |(after, before)| after.saturating_sub(before));
        *by_role.entry(process.role.clone()).or_default() += used as f64 / procfs::ticks_per_second() as f64;
    }
    by_role
}

impl Process {
    fn ticks(&self) -> Option<u64> {
        let pid = self.pid?.try_into().ok()?;
        let stat = || procfs::process::Process::new(pid).ok()?.stat().ok();
        let own = |stat: &Stat| stat.utime + stat.stime;
        let of_reaped = |stat: &Stat| (stat.cutime + stat.cstime) as u64;
        if !self.forks {
            return stat().as_ref().map(own);
        }
        // A child that is reaped during the walk would be counted twice, or not at all.
        loop {
            let before = stat()?;
            let all = all_processes().ok()?.flatten().flat_map(|process| process.stat());
            let of_living: u64 = all.filter(|stat| stat.ppid == pid).map(|stat| own(&stat)).sum();
            if of_reaped(&stat()?) == of_reaped(&before) {
                return Some(own(&before) + of_reaped(&before) + of_living);
            }
        }
    }
}
