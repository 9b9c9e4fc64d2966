//! Which servers a database's relays should be on.
//!
//! They are on machines of their own, in as many racks as there are, and not beside etcd's leaders.

use super::choice::{ALIKE, lot};
use super::round::FITS;
use super::{Demand, Server, host};

/// What the choice is made from.
pub struct Field<'a> {
    pub demand: &'a Demand,
    pub owner: &'a Server,
    pub servers: &'a [Server],
    /// Those that have lately failed as this database's relays.
    pub avoided: &'a [String],
}

/// What is wrong with a relay, the worst first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Flaws {
    is_starved: bool,
    has_failed: bool,
    /// How many of the owner and the other relays are on its machine.
    shares_machine: usize,
    is_full: bool,
    is_beside_leader: bool,
    /// The standby has the pages already, and is to take over with a relay's cache.
    is_not_standby: bool,
    /// As `shares_machine`.
    shares_rack: usize,
    is_in_other_cell: bool,
}

impl<'a> Field<'a> {
    /// The best server to join some relays.
    pub fn best_to_add(&self, relays: &[String]) -> Option<&'a Server> {
        let free = self
            .servers
            .iter()
            .filter(|it| it.address != self.owner.address && !relays.contains(&it.address));
        let judged = free.map(|server| {
            let cost = server.fullness(server.report.load).min(1.0) + ALIKE * lot(self.demand.id, server);
            (server, self.flaws(server, relays), cost)
        });
        judged.min_by(|one, other| one.1.cmp(&other.1).then(one.2.total_cmp(&other.2))).map(|it| it.0)
    }

    /// The one of some relays that would be missed least. One that no longer reports is the first.
    pub fn best_to_remove<'r>(&self, relays: &'r [String]) -> Option<&'r String> {
        relays.iter().max_by_key(|address| {
            let flaws = self.find(address).map(|server| self.flaws(server, relays));
            (flaws.is_none(), flaws)
        })
    }

    fn find(&self, address: &str) -> Option<&'a Server> {
        self.servers.iter().find(|it| it.address == address)
    }

    fn flaws(&self, server: &Server, relays: &[String]) -> Flaws {
        let others = relays.iter().filter(|it| **it != server.address).filter_map(|it| self.find(it));
        let others = Vec::from_iter(others.chain([self.owner]));
        Flaws {
            is_starved: server.is_starved,
            has_failed: self.avoided.contains(&server.address),
            shares_machine: others.iter().filter(|it| host(&it.address) == host(&server.address)).count(),
            is_full: server.report.headroom.is_some() && server.fullness(server.report.load) > FITS / 2.0,
            is_beside_leader: !server.report.leads.is_empty(),
            is_not_standby: self.demand.standby != Some(server.key),
            shares_rack: others.iter().filter(|it| it.fault_domain() == server.fault_domain()).count(),
            is_in_other_cell: server.key.home != self.demand.group,
        }
    }
}
