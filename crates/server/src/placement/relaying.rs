//! How many relays a database should have, and on which servers.
//!
//! A relay adds a hop to each of a writer's requests. So a database gets relays only once it half fills its owner, and more
//! whenever they are half full. They leave slowly. They are on machines of their own, in as many racks as there are, and not
//! beside etcd's leaders.

use std::time::Duration;

use super::choice::{ALIKE, lot};
use super::{Demand, Server, Strain, host};

/// A stall takes as long again to drain at this fullness, and six times as long at 85%.
const HALF_FULL: f32 = 0.5;
/// Relays are added until they would be this full.
const AIMED_AT: f32 = 0.4;
/// Below this part of a machine, a database is not what fills that, and could do with less.
const QUARTER: f32 = 0.25;
/// A server that is fuller with other work gets a relay only for want of another.
const HAS_ROOM: f32 = 0.3;
/// With fewer a second, its work is more likely an import or a scan, which one client makes and a relay would not share out.
const FEWEST_REQUESTS: f32 = 500.0;
/// Each client has two.
const FEWEST: usize = 2;
const MOST: usize = 32;
/// How long a reason has to last. A fold fills a small machine for a second or two.
const UNTIL_ADDED: Duration = Duration::from_secs(3);
const UNTIL_REPLACED: Duration = Duration::from_secs(10);
const UNTIL_REMOVED: Duration = Duration::from_secs(300);
/// How long it takes for a change to show in the reports.
const UNTIL_REPORTED: Duration = Duration::from_secs(5);
/// Once one has been removed, another may follow after this long.
const BETWEEN_REMOVALS: Duration = Duration::from_secs(30);

/// What to do about a database's relays.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Have so many.
    Resize(usize),
    /// Have another server in this one's place.
    Replace(String),
}

/// What is carried from one look at a database to the next. A new owner starts afresh.
#[derive(Default)]
pub struct Sizer {
    /// The change that has been called for, and when it is due.
    pending: Option<(Urge, Duration)>,
    quiet_until: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Urge {
    More,
    Other,
    Fewer,
}

impl Sizer {
    /// The change that is due now, if any. `is_warming` if one of the relays is not yet serving.
    pub fn next(
        &mut self,
        now: Duration,
        field: &Field<'_>,
        relays: &[String],
        is_warming: bool,
    ) -> Option<Change> {
        if is_warming {
            self.quiet_until = now + UNTIL_REPORTED;
        }
        let Some((urge, change)) = field.called_for(relays) else {
            self.pending = None;
            return None;
        };
        self.pending.take_if(|(pending, _)| *pending != urge);
        let wait = match urge {
            Urge::More => UNTIL_ADDED,
            Urge::Other => UNTIL_REPLACED,
            Urge::Fewer => UNTIL_REMOVED,
        };
        let (_, due) = *self.pending.get_or_insert((urge, now + wait));
        // Relays that never attach must not be tried for ever.
        (now >= due && (urge == Urge::Fewer || now >= self.quiet_until)).then(|| {
            self.pending = (urge == Urge::Fewer).then_some((urge, now + BETWEEN_REMOVALS));
            self.quiet_until = now + UNTIL_REPORTED;
            change
        })
    }
}

/// Whether a database with so many requests a second, and cores, may need relays. Its owner has `supply` to give.
pub fn is_candidate((requests, cores): (f32, f32), supply: f32) -> bool {
    requests >= FEWEST_REQUESTS && cores >= (QUARTER * supply).max(QUARTER)
}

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
    is_too_full: bool,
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
    /// What the reports call for, as they are now.
    fn called_for(&self, relays: &[String]) -> Option<(Urge, Change)> {
        let (id, owner, count) = (self.demand.id, self.owner.report.headroom?, relays.len());
        let is_saturated = |it: &Server| it.report.headroom.is_some_and(|it| it.strain == Strain::Saturated);
        if count == 0 {
            // It is the machine that has to be full. Relays do nothing for one thread that is.
            let is_pressed = is_candidate((self.demand.requests, self.demand.cores), owner.supply)
                && self.owner.report.load >= HALF_FULL * owner.supply;
            let wanted = if is_saturated(self.owner) { 2 * FEWEST } else { FEWEST };
            // It may have lost all that it had, and would otherwise go on replacing them.
            return Some(if is_pressed {
                (Urge::More, Change::Resize(wanted))
            } else {
                (Urge::Fewer, Change::Resize(0))
            });
        }
        let servers = Vec::from_iter(relays.iter().filter_map(|it| self.find(it)));
        let sum = |of: &dyn Fn(&Server) -> f32| servers.iter().map(|it| of(it)).sum::<f32>();
        let known = servers.len().max(1) as f32;
        let fullness =
            sum(&|it| it.fullness(it.report.load).max(it.link_fullness(it.report.traffic)).min(1.0)) / known;
        let own_part = sum(&|it| it.fullness(it.relaying(id))) / known;
        if self.owner.report.load + sum(&|it| it.relaying(id)) < QUARTER * owner.supply {
            return Some((Urge::Fewer, Change::Resize(0)));
        }
        if count < FEWEST || fullness > HALF_FULL && own_part > QUARTER && count < MOST {
            // What a saturated server is asked for can't be seen.
            let growth =
                if servers.iter().any(|it| is_saturated(it)) { 2.0 } else { (fullness / AIMED_AT).min(2.0) };
            let wanted = ((count as f32 * growth).ceil() as usize).clamp(FEWEST, MOST);
            return Some((Urge::More, Change::Resize(wanted)));
        }
        if let Some(crowded) = servers.iter().find(|it| !self.can_bear(it))
            && self.best_to_add(relays).is_some_and(|it| self.has_room(it))
        {
            return Some((Urge::Other, Change::Replace(crowded.address.clone())));
        }
        (own_part < QUARTER && count > FEWEST).then(|| (Urge::Fewer, Change::Resize(count - 1)))
    }

    /// Whether a server would be of any use as this database's relay.
    pub fn can_bear(&self, server: &Server) -> bool {
        !server.is_starved && self.other_work(server) <= HALF_FULL
    }

    fn has_room(&self, server: &Server) -> bool {
        !server.is_starved && self.other_work(server) <= HAS_ROOM
    }

    /// How full a server is without this database's relay.
    fn other_work(&self, server: &Server) -> f32 {
        let load = server.report.load - server.relaying(self.demand.id);
        server.report.headroom.map_or(0.0, |_| server.fullness(load))
    }

    /// The best server to join some relays.
    pub fn best_to_add(&self, relays: &[String]) -> Option<&'a Server> {
        let free = self
            .servers
            .iter()
            .filter(|it| it.address != self.owner.address && !relays.contains(&it.address));
        let judged = free.map(|server| {
            let cost = self.other_work(server).min(1.0) + ALIKE * lot(self.demand.id, server);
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
            is_too_full: !self.can_bear(server),
            has_failed: self.avoided.contains(&server.address),
            shares_machine: others.iter().filter(|it| host(&it.address) == host(&server.address)).count(),
            is_full: !self.has_room(server),
            is_beside_leader: !server.report.leads.is_empty(),
            is_not_standby: self.demand.standby != Some(server.key),
            shares_rack: others.iter().filter(|it| it.fault_domain() == server.fault_domain()).count(),
            is_in_other_cell: server.key.home != self.demand.group,
        }
    }
}
