//! Which servers are of the cluster that a URL stands for. See [`pagefold_protocol::identity`].
//!
//! The URL decides. The first server that answers at one of its addresses is of the cluster, and so is any that knows one
//! that is. Any other is a *stranger*, and is sent nothing. Once strangers answer at most of the URL's addresses, the URL
//! stands for another cluster, as after a recovery or a fresh start.

use std::collections::{HashMap, HashSet, VecDeque};

use pagefold_protocol::identity::{Identity, Introduction, MOST_KNOWN, ProcessId, ServerId};

/// What a process has found at the addresses that it has dialled.
pub struct Acquaintance {
    process: ProcessId,
    seeds: HashSet<String>,
    /// Some servers of the cluster, the last that was met first.
    known: VecDeque<ServerId>,
    /// The server of the cluster that last answered at each of the URL's addresses.
    at_seeds: HashMap<String, Identity>,
    /// The URL's addresses at which a stranger last answered.
    strange_seeds: HashSet<String>,
}

/// Why a server may be used.
#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    SameCluster,
    /// All that the process has learned of addresses and names is void.
    NewCluster,
}

/// With no source of randomness it is zeros, and the handles alone tell such processes apart.
fn random_process() -> ProcessId {
    let mut process = ProcessId::default();
    _ = getrandom::fill(&mut process.0);
    process
}

impl Acquaintance {
    pub fn new(seeds: impl IntoIterator<Item = String>) -> Self {
        Self {
            process: random_process(),
            seeds: seeds.into_iter().collect(),
            known: VecDeque::new(),
            at_seeds: HashMap::new(),
            strange_seeds: HashSet::new(),
        }
    }

    pub fn process(&self) -> ProcessId {
        self.process
    }

    /// What to show the server at an address. Those of the URL come first, since every client shows them, and so most
    /// servers know them by heart.
    pub fn introduction(&self) -> Introduction {
        let mut known: Vec<_> = self.at_seeds.values().map(|it| it.server).take(MOST_KNOWN / 2).collect();
        for server in &self.known {
            if known.len() < MOST_KNOWN && !known.contains(server) {
                known.push(*server);
            }
        }
        Introduction { known, process: self.process }
    }

    /// Judges the server at an address by what it has answered. `None` if another was
    /// met meanwhile, so that it has to be asked again.
    pub fn admit(
        &mut self,
        address: &str,
        shown: &Introduction,
        identity: &Identity,
    ) -> Result<Option<Admission>, String> {
        let is_seed = self.seeds.contains(address);
        let is_ours = match identity {
            // It is in no other server's records, but for those that it has copied.
            _ if identity.is_alone && !is_seed => false,
            _ if self.known.is_empty() => true,
            _ if !shown.known.iter().any(|it| self.knows(*it)) => return Ok(None),
            _ => identity.knows_any.clone().map_err(|why| format!("{address} is unwell: {why}"))?,
        };
        let admission = match (is_ours, is_seed) {
            (true, _) => Admission::SameCluster,
            (false, true) if self.is_replaced_at(address) => {
                *self = Self { process: self.process, ..Self::new(std::mem::take(&mut self.seeds)) };
                Admission::NewCluster
            }
            (false, true) => {
                return Err(format!(
                    "the server at {address} is of another cluster than this process has used under that URL; if \
                     that is the one that you mean, restart the process"
                ));
            }
            (false, false) => {
                return Err(format!(
                    "the server at {address} is of another cluster than the one that gave that address; see \
                     `pagefold serve --advertise`"
                ));
            }
        };
        self.note(address, identity);
        Ok(Some(admission))
    }

    /// The address of the URL, other than its own, at which the server that advertises `address` has answered.
    pub fn way_to(&self, address: &str) -> Option<(&str, &Identity)> {
        let mut found = self.at_seeds.iter().filter(|(_, identity)| identity.address == address);
        let (seed, identity) = found.next().filter(|_| !self.seeds.contains(address))?;
        Some((seed, identity))
    }

    /// The address under which the cluster knows the server that was dialled at `address`.
    pub fn advertised<'a>(&'a self, address: &'a str) -> &'a str {
        self.at_seeds.get(address).map_or(address, |identity| &identity.address)
    }

    fn knows(&self, server: ServerId) -> bool {
        self.known.contains(&server) || self.at_seeds.values().any(|it| it.server == server)
    }

    /// Notes a stranger at an address of the URL, and says whether the URL now stands for its cluster. A lone server is all
    /// of its own, whatever other addresses the URL has.
    fn is_replaced_at(&mut self, seed: &str) -> bool {
        self.strange_seeds.insert(seed.into());
        2 * self.strange_seeds.len() > self.seeds.len()
            || self.at_seeds.get(seed).is_some_and(|it| it.is_alone)
    }

    fn note(&mut self, address: &str, identity: &Identity) {
        self.strange_seeds.remove(address);
        self.known.retain(|known| known.position != identity.server.position);
        self.known.push_front(identity.server);
        self.known.truncate(MOST_KNOWN);
        if self.seeds.contains(address) {
            self.at_seeds.insert(address.into(), identity.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Admission::{NewCluster, SameCluster};
    use super::*;

    fn server(run: u64, knows_any: bool) -> Identity {
        let (server, knows_any) = (ServerId { position: run, run }, Ok(knows_any));
        Identity { server, address: format!("own{run}"), is_alone: false, admits_nameless: false, knows_any }
    }

    fn having_met(seeds: &[&str], first: Identity) -> Acquaintance {
        let mut it = Acquaintance::new(seeds.iter().map(|seed| seed.to_string()));
        assert_eq!(meet(&mut it, seeds[0], first), Some(SameCluster));
        it
    }

    fn meet(it: &mut Acquaintance, address: &str, identity: Identity) -> Option<Admission> {
        it.admit(address, &it.introduction(), &identity).ok().map(Option::unwrap)
    }

    #[test]
    fn a_url_stands_for_another_cluster_only_once_most_of_its_addresses_do() {
        let mut it = having_met(&["a", "b", "c"], server(1, false));
        for _ in 0..3 {
            assert_eq!(meet(&mut it, "b", server(2, false)), None);
            assert_eq!(meet(&mut it, "learned", server(3, false)), None);
        }
        assert_eq!(meet(&mut it, "c", server(4, false)), Some(NewCluster));
        assert_eq!(it.introduction().known, [server(4, false).server]);
    }

    #[test]
    fn a_lone_server_counts_only_at_the_url_and_may_be_replaced_there() {
        let lone = |run| Identity { is_alone: true, ..server(run, true) };
        let mut it = having_met(&["a", "dead"], lone(1));
        assert_eq!(it.way_to("own1").unwrap().0, "a");
        assert_eq!(meet(&mut it, "own1", lone(2)), None);
        assert_eq!(meet(&mut it, "a", Identity { knows_any: Ok(false), ..lone(3) }), Some(NewCluster));
    }

    #[test]
    fn of_two_servers_that_are_met_at_once_the_second_is_asked_about_the_first() {
        let mut it = having_met(&["a", "b"], server(1, false));
        assert_eq!(it.admit("b", &Introduction::default(), &server(2, false)), Ok(None));
    }

    #[test]
    fn a_server_that_cannot_tell_is_neither_used_nor_taken_for_a_new_cluster() {
        let mut it = having_met(&["a"], server(1, false));
        assert_eq!(meet(&mut it, "a", Identity { knows_any: Err("down".into()), ..server(2, true) }), None);
        assert_eq!(it.introduction().known, [server(1, false).server]);
    }
}
