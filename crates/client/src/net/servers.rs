//! Which servers to ask, and which have failed lately.

use std::collections::{HashMap, VecDeque};
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use foldhash::quality::FixedState;
use pagefold_protocol::Name;

use super::failure::Fault;

/// How many servers to remember, beyond those of the URL.
const MAX_LEARNED: usize = 16;
/// For how long the cluster is told of a server's failure.
const SUSPECT_FOR: Duration = Duration::from_secs(5);
/// And for how long the server is not asked what another can answer as well.
const SHUN_FOR: Duration = Duration::from_secs(600);
/// When a rack is lost, a question must not grow with its machines.
const MOST_SUSPECTS: usize = 16;

pub struct Servers {
    seeds: Vec<String>,
    /// Those to ask, best first. One that fails goes to the back.
    queue: VecDeque<String>,
    failures: HashMap<String, (Instant, Fault)>,
}

impl Servers {
    pub fn new(seeds: Vec<String>) -> Self {
        let mut queue = VecDeque::from(seeds.clone());
        // Processes with one URL should not all start with one server, and in containers they all have one id.
        queue.rotate_left(getrandom::u32().unwrap_or_default() as usize % seeds.len());
        Self { seeds, queue, failures: HashMap::new() }
    }

    /// All of them, starting with the one that has gone longest without failing.
    pub fn best_first(&self) -> impl Iterator<Item = &String> {
        self.queue.iter()
    }

    /// The server that every process with this URL asks for a name, and that therefore knows it by heart.
    pub fn for_name(&self, name: &Name) -> Option<String> {
        let well = self.seeds.iter().filter(|seed| self.last_fault(seed).is_none());
        well.max_by_key(|seed| FixedState::default().hash_one((name, seed))).cloned()
    }

    /// Whom to ask about a group once servers have said that they wait for their store. It may be a slow one, and each
    /// server that is asked adds to its work. So all processes go through them in the same order.
    pub fn for_slow_group(&self, group: u16, is_fit: impl Fn(&str) -> bool) -> Option<String> {
        let is_waiting =
            |it: &String| self.has_just_failed(it) && self.last_fault(it) == Some(Fault::Elsewhere);
        self.failures.keys().any(is_waiting).then_some(())?;
        let is_well = |it: &&String| !self.has_just_failed(it) && self.last_fault(it) != Some(Fault::Server);
        let well = self.queue.iter().filter(is_well).filter(|it| is_fit(it));
        well.max_by_key(|it| FixedState::default().hash_one((group, it))).cloned()
    }

    pub fn learn(&mut self, addresses: impl Iterator<Item = String>) {
        for address in addresses.take(MAX_LEARNED) {
            if self.queue.contains(&address) {
                continue;
            }
            if self.queue.len() >= self.seeds.len() + MAX_LEARNED
                && let Some(worst) = self.queue.iter().rposition(|known| !self.seeds.contains(known))
            {
                self.queue.remove(worst);
            }
            let place = if self.last_fault(&address) == Some(Fault::Server) { self.queue.len() } else { 1 };
            self.queue.insert(place, address);
        }
    }

    pub fn forget_learned(&mut self) {
        self.queue.retain(|known| self.seeds.contains(known));
        self.failures.clear();
    }

    pub fn note_failure(&mut self, address: &str, fault: Fault) {
        self.failures.insert(address.into(), (Instant::now(), fault));
        self.queue.make_contiguous().sort_by_key(|known| known == address);
    }

    pub fn note_success(&mut self, address: &str) {
        self.failures.remove(address);
    }

    pub fn last_fault(&self, address: &str) -> Option<Fault> {
        self.failures.get(address).filter(|(at, _)| at.elapsed() < SHUN_FOR).map(|(_, fault)| *fault)
    }

    pub fn has_just_failed(&self, address: &str) -> bool {
        self.failures.get(address).is_some_and(|(at, _)| at.elapsed() < SUSPECT_FOR)
    }

    pub fn have_all_seeds_failed(&self) -> bool {
        self.seeds.iter().all(|seed| self.failures.contains_key(seed))
    }

    /// Those that have just failed by a fault of their own, the latest first.
    pub fn suspects(&mut self) -> Vec<String> {
        self.failures.retain(|_, (at, _)| at.elapsed() < SHUN_FOR);
        let is_recent =
            |(at, fault): &(Instant, Fault)| *fault == Fault::Server && at.elapsed() < SUSPECT_FOR;
        let mut recent: Vec<_> = self.failures.iter().filter(|(_, it)| is_recent(it)).collect();
        recent.sort_unstable_by_key(|(_, (at, _))| *at);
        recent.into_iter().rev().take(MOST_SUSPECTS).map(|(address, _)| address.clone()).collect()
    }
}

#[cfg(test)]
#[test]
fn all_processes_ask_the_same_few_servers_about_a_slow_group() {
    let fleet = Vec::from_iter((0..70).map(|number| format!("server{number}:7433")));
    let asked = || {
        let mut servers = Servers::new(fleet.clone());
        assert_eq!(servers.for_slow_group(1, |_| true), None);
        servers.note_failure("neighbour:7433", Fault::Elsewhere);
        [(); 3].map(|()| {
            let next = servers.for_slow_group(1, |_| true).unwrap();
            servers.note_failure(&next, Fault::Elsewhere);
            next
        })
    };
    let first = asked();
    assert!(first[0] != first[1] && first[1] != first[2]);
    assert!((0..20).all(|_| asked() == first));
}
