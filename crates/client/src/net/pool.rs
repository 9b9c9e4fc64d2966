//! A process's links, and the bound on their number.
//!
//! A cluster can have more servers than a process may have open files. So all of a process's clients together keep at most
//! half of that limit, and close the link that has been idle longest to make room for another. A link on which a
//! transaction is open is never closed.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};

use super::dial::Dial;
use super::link::Link;
use super::{Network, socket};
use crate::lock;

/// A server's addresses are remembered for this long after it was last dialled.
const FORGET_AFTER: Duration = Duration::from_secs(3600);
/// This part of the bound is freed at a time, since finding the idle links means looking at all.
const PARTS: usize = 32;

/// Every network, with the process that made it. Not a mutex, which a fork could leave locked for ever.
static NETWORKS: ArcSwapOption<Vec<(u32, Weak<Network>)>> = ArcSwapOption::const_empty();

/// One network's links.
#[derive(Default)]
pub struct Pool {
    dials: HashMap<String, Arc<Dial>>,
    /// Those to a cluster that the URL stood for earlier. Open connections keep them while they last.
    former: Vec<Arc<Link>>,
}

impl Pool {
    pub fn dial(&mut self, address: &str) -> Arc<Dial> {
        self.find(address).unwrap_or_else(|| self.dials.entry(address.into()).or_default().clone())
    }

    pub fn find(&self, address: &str) -> Option<Arc<Dial>> {
        self.dials.get(address).cloned()
    }

    pub fn links(&self) -> Vec<Arc<Link>> {
        self.dials.values().filter_map(|dial| dial.link()).chain(self.former.clone()).collect()
    }

    /// Forgets every server but one.
    pub fn start_afresh(&mut self, kept: &str) {
        self.former = self.links();
        self.dials.retain(|address, _| address == kept);
    }

    pub fn tidy(&mut self) {
        self.former.retain(|link| !link.is_broken());
        self.dials.retain(|_, dial| {
            dial.tidy().is_none_or(|dialled| dialled.elapsed() < FORGET_AFTER) || Arc::strong_count(dial) > 1
        });
    }
}

/// Lets other networks of the process close this one's idle links.
pub fn register(network: &Arc<Network>) {
    let pid = crate::process_id();
    NETWORKS.rcu(|known| {
        let alive = known.iter().flat_map(|it| it.iter()).filter(|it| it.0 == pid && it.1.strong_count() > 0);
        Some(Arc::new(alive.cloned().chain([(pid, Arc::downgrade(network))]).collect()))
    });
}

/// Opens a socket, after closing others if there are too many or the system says so.
pub fn with_room_for_socket<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let half = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize / 2);
    let most = half.min(socket::MOST);
    if let Some(excess) = socket::count().checked_sub(most) {
        close_idle_links(excess + 1 + most / PARTS);
    }
    open().or_else(|error| match Errno::from_io_error(&error) {
        // The application is short of them too.
        Some(Errno::MFILE | Errno::NFILE) if close_idle_links(socket::count().div_ceil(2)) => open(),
        _ => Err(error),
    })
}

/// Says whether there were any.
fn close_idle_links(count: usize) -> bool {
    let (pid, known) = (crate::process_id(), NETWORKS.load_full().unwrap_or_default());
    let networks: Vec<_> = known.iter().filter(|it| it.0 == pid).filter_map(|it| it.1.upgrade()).collect();
    let mut idle = Vec::new();
    for network in &networks {
        let courses = [network.open_snapshots.courses(), network.heartbeat.courses()].concat();
        let used: HashSet<_> =
            courses.iter().filter_map(|it| it.current()).map(|it| Arc::as_ptr(&it)).collect();
        let links = lock(&network.pool).links().into_iter().filter(|it| !used.contains(&Arc::as_ptr(it)));
        idle.extend(links.filter_map(|link| Some((link.idle_since()?, link))));
    }
    idle.sort_unstable_by_key(|(since, _)| *since);
    let closed = idle.into_iter().take(count).map(|(_, link)| link.retire()).fold(false, |_, ()| true);
    networks.iter().for_each(|network| lock(&network.pool).tidy());
    closed
}
